//! Groups.

mod removals;

use gullwing_client::PollMode::Full;
use gullwing_client::{
    ClientError, DeliveryState, GroupState, Message, MessageDirection, Notice, RecoveryCode, SendOptions, SendStatus,
};
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::moves::{deliver_envelopes, get_contact, has_mailbox, retire_mailbox, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

pub const NAMES: [&str; 6] = ["gusta", "bob", "carol", "dave", "erin", "frank"];
pub const CONFIRMED: SendOptions = SendOptions { requests_confirmation: true, idempotency_key: None };

pub fn get_code(index: usize) -> RecoveryCode {
    RecoveryCode::generate(&mut StdRng::seed_from_u64(index as u64))
}

/// Returns Gusta, and users that know only her. All have a recovery code and tokens.
pub fn create_users<const N: usize>(network: &TestNetwork) -> [User; N] {
    let users: [User; N] = std::array::from_fn(|index| User::new(network, index as u64 + 1));
    for (index, user) in users.iter().enumerate() {
        user.set_first_recovery_code(&get_code(index)).unwrap();
        user.mint_tokens(40);
    }
    for (user, name) in users.iter().zip(NAMES).skip(1) {
        users[0].add_contact(name, &user.get_link(None).unwrap()).unwrap();
        user.add_contact("gusta", &users[0].get_link(None).unwrap()).unwrap();
    }
    users
}

pub async fn poll_users(users: &[&User]) {
    for user in users {
        user.run_poll(Full).await;
    }
}

/// Returns users that have all accepted Gusta's group `team`, and know each other through it.
pub async fn create_team<const N: usize>(network: &TestNetwork) -> [User; N] {
    let users = create_users::<N>(network);
    users[0].create_group("team", &NAMES[1..N], TIMEOUT).await.unwrap();
    for user in &users[1..] {
        user.run_poll(Full).await;
        user.accept_group("team", TIMEOUT).await.unwrap();
    }
    poll_users(&users.each_ref()).await;
    users
}

/// Returns the number of members for which `text` is saved.
pub async fn write_to_team(user: &User, text: &str) -> usize {
    let reports = user.send_message("team", text.as_bytes(), &SendOptions::default(), TIMEOUT).await.unwrap();
    reports.iter().filter(|report| report.result.as_ref().unwrap().status == SendStatus::Saved).count()
}

pub fn list_team_texts(user: &User) -> Vec<String> {
    let messages = user.list_history(Some("team")).unwrap_or_default().into_iter();
    let texts = messages.filter(|message| message.direction == MessageDirection::Incoming && message.notice.is_none());
    texts.map(|message| String::from_utf8(message.body).unwrap()).collect()
}

/// Returns what Gusta calls the members that `user` knows, except invitees.
pub fn list_members(user: &User) -> Vec<String> {
    let members = user.list_groups(Some("team")).unwrap().remove(0).members.into_iter();
    let mut names = Vec::from_iter(
        members.filter(|other| !other.is_invited).map(|other| other.suggested_name.unwrap_or(other.name)),
    );
    names.sort();
    names
}

pub fn get_state(user: &User) -> Option<GroupState> {
    user.list_groups(Some("team")).ok().map(|groups| groups[0].state)
}

fn get_last_message(user: &User) -> Message {
    user.list_history(Some("team")).unwrap().pop().unwrap()
}

#[tokio::test(start_paused = true)]
async fn members_write_to_each_other_and_an_invitee_neither_learns_nor_discloses_a_link() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_users(&network);
    gusta.create_group("team", &NAMES[1..4], TIMEOUT).await.unwrap();
    assert_eq!(write_to_team(&gusta, "welcome").await, 3);
    poll_users(&[&bob, &carol, &dave]).await;
    assert_eq!(get_last_message(&dave).notice, Some(Notice::GroupInvitation));
    let result = dave.send_message("team", b"early", &SendOptions::default(), TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::NotMember { state: GroupState::Invited, .. })), "{result:?}");
    bob.accept_group("team", TIMEOUT).await.unwrap();
    carol.accept_group("team", TIMEOUT).await.unwrap();
    poll_users(&[&gusta, &bob]).await;
    assert_eq!(write_to_team(&bob, "hello").await, 2);
    poll_users(&[&gusta, &carol, &dave]).await;

    assert_eq!([&gusta, &carol, &dave].map(list_team_texts), [vec!["hello"], vec!["welcome", "hello"], vec![]]);
    assert_eq!([&bob, &carol, &dave].map(|user| user.list_contacts().unwrap().len()), [2, 2, 1]);
    let hello = carol.list_history(Some("team")).unwrap().into_iter().find(|other| other.body == b"hello").unwrap();
    assert!(hello.contact.starts_with("stranger-") && hello.suggested_name.as_deref() == Some("bob"));
    assert_eq!(carol.list_history(Some(&carol.accept_contact("bob").unwrap())).unwrap(), []);
    assert!(matches!(bob.remove_group_member("team", "gusta", TIMEOUT).await, Err(ClientError::NotAdministrator(_))));
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_gets_no_pending_message_and_only_its_earlier_messages_are_shown() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    write_to_team(&carol, "before").await;
    let earlier_envelopes = take_envelopes(&network);
    network.lock().faults.is_device_offline = true;
    assert_eq!(write_to_team(&gusta, "pending").await, 0);
    let withdrawn_id = get_last_message(&gusta).copies[1].id;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    network.lock().faults.is_device_offline = false;
    sleep(HOUR).await;
    network.publish_directory(&[]);
    poll_users(&[&gusta, &bob]).await;
    assert_eq!((write_to_team(&carol, "after").await, write_to_team(&bob, "secret").await), (2, 1));
    poll_users(&[&gusta, &bob, &carol]).await;
    deliver_envelopes(&network, &bob, &earlier_envelopes).await;

    assert_eq!(list_team_texts(&bob), ["pending", "before"]);
    assert_eq!((get_state(&carol), list_team_texts(&carol)), (Some(GroupState::Removed), vec![]));
    let pending = gusta.list_history(Some("team")).unwrap().into_iter().find(|other| other.body == b"pending").unwrap();
    assert_eq!(
        (pending.is_failed, Vec::from_iter(pending.copies.iter().map(|copy| &*copy.contact))),
        (false, vec!["bob"])
    );
    assert!(matches!(gusta.resend_message(withdrawn_id, TIMEOUT).await, Err(ClientError::EndedMembership(_))));
}

#[tokio::test(start_paused = true)]
async fn a_send_also_saves_a_pending_removal_and_one_that_a_removal_ends_names_it() {
    let network = TestNetwork::new();
    let [gusta, bob, _carol] = create_team(&network).await;
    network.lock().faults.is_device_offline = true;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    network.lock().faults.is_device_offline = false;
    sleep(HOUR).await;
    write_to_team(&gusta, "text").await;
    bob.run_poll(Full).await;
    assert_eq!(list_members(&bob), ["gusta"]);

    network.lock().faults.is_device_offline = true;
    let leave_group = async {
        bob.leave_group("team", TIMEOUT / 100).await.unwrap();
        network.lock().faults.is_device_offline = false;
    };
    let (reports, ()) =
        futures::future::join(bob.send_message("team", b"text", &CONFIRMED, TIMEOUT), leave_group).await;
    assert!(matches!(reports.unwrap()[0].result, Err(ClientError::EndedMembership(_))));
    assert!(get_last_message(&bob).is_failed);
}

#[tokio::test(start_paused = true)]
async fn the_sender_sees_who_has_confirmed_and_an_immediate_confirmation_leaves_in_the_same_poll() {
    let network = TestNetwork::new();
    let [_gusta, bob, carol, dave] = create_team(&network).await;
    carol.set_immediate_confirmations("team", true).unwrap();
    bob.send_message("team", b"alert", &CONFIRMED, TIMEOUT).await.unwrap();
    for user in [&carol, &dave, &bob] {
        user.poll(Full, HOUR / 180).await.unwrap();
    }
    let count_confirmations =
        || get_last_message(&bob).copies.iter().filter(|copy| copy.delivery == DeliveryState::Confirmed).count();
    assert_eq!((count_confirmations(), get_last_message(&bob).copies.len()), (1, 3));
    sleep(HOUR).await;
    poll_users(&[&dave, &bob]).await;
    assert_eq!(count_confirmations(), 2);
    bob.leave_group("team", TIMEOUT).await.unwrap();
    assert_eq!(count_confirmations(), 2);
    bob.delete_message(get_last_message(&bob).copies[0].id).unwrap();
    assert!(get_last_message(&bob).notice.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_recovered_administrator_drops_the_additions_of_its_thief_and_learns_of_its_own_removals() {
    let network = TestNetwork::new();
    let [thief, bob, carol, dave] = create_team(&network).await;
    let (backup, mallory) = (thief.copy_identity(20), User::new(&network, 21));
    thief.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    thief.add_contact("mallory", &mallory.get_link(None).unwrap()).unwrap();
    thief.add_group_member("team", "mallory", TIMEOUT).await.unwrap();
    mallory.mint_tokens(1);
    mallory.run_poll(Full).await;
    mallory.accept_group("team", TIMEOUT).await.unwrap();
    poll_users(&[&thief, &bob, &carol]).await;
    assert_eq!(list_members(&bob), ["carol", "gusta", "mallory"]);

    let gusta = backup.recover_identity(&get_code(0), 22).await;
    gusta.mint_tokens(20);
    poll_users(&[&gusta, &bob, &carol, &gusta]).await;
    assert_eq!([&gusta, &bob].map(list_members), [["bob", "carol"], ["carol", "gusta"]]);
    thief.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    poll_users(&[&bob]).await;
    assert_eq!(write_to_team(&bob, "safe").await, 2);
    poll_users(&[&thief, &mallory, &dave, &gusta, &carol]).await;
    assert_eq!([&thief, &mallory, &dave, &gusta, &carol].map(|user| list_team_texts(user).len()), [0, 0, 0, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_member_cannot_act_as_the_administrator() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    // Bob's record of the group keeps its id, name and local end, and gets Gusta's role with all its secrets.
    let read_record =
        |user: &User| user.store.read(|transaction| transaction.list_records("groups", 1)).unwrap().remove(0);
    let ((key, own_record), (_, stolen_record)) = (read_record(&bob), read_record(&gusta));
    let role_offset = 16 + (4 + "team".len()) + 16 + size_of::<gullwing_delivery::inbox::MailboxId>() + 1;
    let record = [&own_record[..role_offset], &stolen_record[role_offset..]].concat();
    bob.store.write(|transaction| transaction.put_record("groups", &key, &record)).unwrap();
    let reports = bob.remove_group_member("team", &bob.accept_contact("carol").unwrap(), TIMEOUT).await.unwrap();
    assert_eq!(Vec::from_iter(reports.iter().map(|report| report.status)), [SendStatus::Saved]);
    assert_eq!(carol.run_poll(Full).await.delivered, []);
    assert_eq!(get_state(&carol), Some(GroupState::Member));
}

#[tokio::test(start_paused = true)]
async fn a_group_changes_no_name_and_does_not_select_the_identity_of_direct_replies() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_users(&network);
    bob.create_mailbox("private").unwrap();
    bob.add_contact_to_mailbox("team", &carol.get_link(None).unwrap(), Some("private")).unwrap();
    gusta.create_group("team", &NAMES[1..3], TIMEOUT).await.unwrap();
    for (user, name) in [(&bob, "team 2"), (&carol, "team")] {
        user.run_poll(Full).await;
        user.accept_group(name, TIMEOUT).await.unwrap();
    }
    poll_users(&[&gusta, &carol]).await;
    sleep(HOUR).await;
    write_to_team(&carol, "hello").await;
    bob.run_poll(Full).await;
    assert!(
        bob.list_history(Some("team 2")).unwrap().iter().any(|other| other.contact == "team" && other.body == b"hello")
    );
    assert_eq!(get_contact(&bob, "team").mailbox, "private");
    let result = bob.create_group("mixed", &["gusta", "team"], TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::MixedIdentities(_))), "{result:?}");
    assert_eq!(bob.list_groups(None).unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn blocking_removes_a_member_and_leaving_closes_the_group_of_an_administrator() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    gusta.block_contact("dave").unwrap();
    carol.leave_group("team", TIMEOUT).await.unwrap();
    poll_users(&[&gusta, &bob, &dave]).await;
    assert_eq!((list_members(&bob), get_state(&dave)), (vec!["gusta".into()], Some(GroupState::Removed)));
    assert!(matches!(bob.delete_group("team"), Err(ClientError::NotMember { .. })));
    gusta.leave_group("team", TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    assert_eq!(get_last_message(&bob).notice, Some(Notice::RemovedFromGroup));
    bob.delete_group("team").unwrap();
    assert_eq!((bob.count_messages().unwrap(), get_state(&bob)), (0, None));
}

#[tokio::test(start_paused = true)]
async fn refuses_a_101st_member_before_any_token_is_spent_and_edits_a_list() {
    let network = TestNetwork::new();
    let (gusta, other) = (User::new(&network, 1), User::new(&network, 2));
    let names = Vec::from_iter((0..101).map(|number| format!("member {number}")));
    names.iter().for_each(|name| gusta.add_contact(name, &other.create_mailbox(name).unwrap()).unwrap());
    assert!(matches!(gusta.create_group("team", &names, TIMEOUT).await, Err(ClientError::FullGroup(_))));
    assert_eq!((gusta.list_outbox().unwrap().len(), get_state(&gusta)), (0, None));

    gusta.create_broadcast_list("team", &names[..2]).unwrap();
    gusta.add_list_member("team", &names[2]).unwrap();
    gusta.remove_list_member("team", &names[0]).unwrap();
    assert!(matches!(gusta.remove_list_member("team", &names[0]), Err(ClientError::UnknownMember(_))));
    assert_eq!(gusta.list_broadcast_lists(None).unwrap()[0].members, names[1..3]);
}

#[tokio::test(start_paused = true)]
async fn a_recovered_member_gives_its_new_link_to_the_members_and_not_to_one_that_was_removed_after_its_backup() {
    let network = TestNetwork::new();
    let [gusta, lost_device, carol, dave] = create_team(&network).await;
    let backup = lost_device.copy_identity(20);
    gusta.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    lost_device.run_poll(Full).await;
    let bob = backup.recover_identity(&get_code(1), 21).await;
    bob.mint_tokens(10);
    poll_users(&[&bob, &gusta, &bob, &carol, &dave]).await;
    let knows_link = |user: &User| {
        user.list_contacts().unwrap().iter().any(|other| has_mailbox(other, &bob.get_link(None).unwrap()))
    };
    assert_eq!([&gusta, &carol, &dave].map(knows_link), [true, true, false]);
    assert_eq!(list_members(&bob), ["carol", "gusta"]);
}

#[tokio::test(start_paused = true)]
async fn the_members_follow_a_retirement_and_a_member_that_blocks_the_administrator_has_left() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    carol.accept_contact("bob").unwrap();
    let link = retire_mailbox(&bob, "default", "new").await;
    carol.run_poll(Full).await;
    assert!(has_mailbox(&get_contact(&carol, "bob"), &link));

    bob.block_contact("gusta").unwrap();
    let result = bob.send_message("team", b"text", &SendOptions::default(), TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::NotMember { state: GroupState::Left, .. })), "{result:?}");
    poll_users(&[&bob, &gusta, &carol]).await;
    assert_eq!([&gusta, &carol].map(list_members), [["carol"], ["gusta"]]);
    // A blocked administrator cannot provoke a second message.
    let token_count = bob.count_tokens().unwrap();
    retire_mailbox(&gusta, "default", "new").await;
    poll_users(&[&bob, &bob]).await;
    assert_eq!(bob.count_tokens().unwrap(), token_count);
}

#[tokio::test(start_paused = true)]
async fn an_invitee_that_declines_confirms_no_message() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_users(&network);
    gusta.create_group("team", &["bob", "carol"], TIMEOUT).await.unwrap();
    gusta.send_message("team", b"evacuate", &CONFIRMED, TIMEOUT).await.unwrap();
    poll_users(&[&bob, &carol]).await;
    bob.accept_group("team", TIMEOUT).await.unwrap();
    carol.leave_group("team", TIMEOUT).await.unwrap();
    gusta.run_poll(Full).await;
    let copies = gusta.list_history(Some("team")).unwrap().into_iter().flat_map(|message| message.copies);
    let confirmed_copies = copies.filter(|copy| copy.delivery == DeliveryState::Confirmed);
    assert_eq!(Vec::from_iter(confirmed_copies.map(|copy| copy.contact)), ["bob"]);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_recovers_after_its_administrator_writes_only_once_it_has_the_new_list() {
    let network = TestNetwork::new();
    let [lost_administrator, lost_device, carol] = create_team(&network).await;
    let backup = lost_device.copy_identity(20);
    lost_administrator.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    let gusta = lost_administrator.copy_identity(21).recover_identity(&get_code(0), 22).await;
    gusta.mint_tokens(10);
    poll_users(&[&gusta, &lost_device]).await;
    let bob = backup.recover_identity(&get_code(1), 23).await;
    bob.mint_tokens(10);
    poll_users(&[&bob, &gusta, &bob]).await;
    let result = bob.send_message("team", b"text", &SendOptions::default(), TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::RevokedAdministrator(_))), "{result:?}");

    bob.add_contact("gusta", &gusta.get_link(None).unwrap()).unwrap();
    gusta.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    poll_users(&[&bob, &gusta, &bob]).await;
    assert_eq!(write_to_team(&bob, "text").await, 1);
    carol.run_poll(Full).await;
    assert!(!carol.list_contacts().unwrap().iter().any(|other| has_mailbox(other, &bob.get_link(None).unwrap())));
}

#[tokio::test(start_paused = true)]
async fn an_update_that_changes_the_members_and_the_timer_has_both_notices() {
    let network = TestNetwork::new();
    let [lost_device, bob, carol] = create_users(&network);
    lost_device.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    bob.accept_group("team", TIMEOUT).await.unwrap();
    lost_device.run_poll(Full).await;
    let backup = lost_device.copy_identity(20);
    lost_device.add_group_member("team", "carol", TIMEOUT).await.unwrap();
    lost_device.set_timer("team", Some(600), TIMEOUT).await.unwrap();
    carol.run_poll(Full).await;
    carol.accept_group("team", TIMEOUT).await.unwrap();
    poll_users(&[&lost_device, &bob]).await;
    let gusta = backup.restore_identity(21);
    gusta.confirm_contact_list().unwrap();
    gusta.mint_tokens(10);
    gusta.run_poll(Full).await;
    let notices = Vec::from_iter(bob.run_poll(Full).await.delivered.into_iter().flat_map(|other| other.message.notice));
    assert!(
        matches!(notices[..], [Notice::TimerChanged { seconds: None }, Notice::MembersChanged { .. }]),
        "{notices:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn the_save_event_of_a_copy_keeps_its_relays_until_its_own_message_is_deleted() {
    let [gusta, _bob] = create_team(&TestNetwork::new()).await;
    let cursor = gusta.open_event_log().unwrap();
    let direct_id = gusta.send("bob", b"direct", TIMEOUT).await.unwrap().id;
    let mut reports = gusta.send_message("team", b"text", &SendOptions::default(), TIMEOUT).await.unwrap();
    let report = reports.remove(0).result.unwrap();
    let list_relays = || {
        Vec::from_iter(gusta.read_event_log(Some(cursor), 99).unwrap().events.into_iter().filter_map(|(_, event)| {
            if let gullwing_client::Event::Saved(saved) = event { Some(saved.relays) } else { None }
        }))
    };
    gusta.delete_message(direct_id).unwrap();
    assert_eq!(list_relays(), [report.relays]);
    gusta.delete_message(report.id).unwrap();
    assert!(list_relays().is_empty());
}
