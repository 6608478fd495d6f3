//! Groups whose members or administrator come back from a backup.

mod memberships;

use gullwing_client::{GroupState, Notice, RecoveryOptions};
use tokio::time::sleep;

use crate::absences::skip_days;
use crate::group_delivery::{accept_invitation, poll_notices, restore_envelopes};
use crate::groups::{
    CONFIRMED, create_team, create_users, get_code, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::moves::{deliver_envelopes, has_mailbox, send_delayed_messages, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

/// Returns a device with tokens that has restored `backup`, and whose user has checked the contacts.
fn restore_backup(backup: &User) -> User {
    let device = backup.restore_identity(30);
    device.confirm_contact_list().unwrap();
    device.mint_tokens(30);
    device
}

async fn recover_backup(backup: &User, index: usize) -> User {
    let device = backup.recover_identity(&get_code(index), 40 + index as u64).await;
    device.mint_tokens(30);
    device
}

fn has_link(user: &User, other: &User) -> bool {
    user.list_contacts().unwrap().iter().any(|contact| has_mailbox(contact, &other.get_link(None).unwrap()))
}

#[tokio::test(start_paused = true)]
async fn a_restored_member_writes_to_the_other_members_only_once_it_has_their_list() {
    let network = TestNetwork::new();
    let [gusta, old_device, carol, dave] = create_team(&network).await;
    let backup = old_device.copy_identity(20);
    gusta.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    poll_users(&[&old_device]).await;
    let bob = restore_backup(&backup);
    assert_eq!(write_to_team(&bob, "secret").await, 1);
    let reasons = Vec::from_iter(bob.list_outbox().unwrap().into_iter().filter_map(|entry| entry.pending_reason));
    assert!(reasons.len() == 2 && reasons[0].contains("from a backup"), "{reasons:?}");
    poll_users(&[&bob, &gusta, &bob, &bob, &carol, &dave]).await;
    assert_eq!([&gusta, &carol].map(list_team_texts), [["secret"]; 2]);
    let copies = bob.list_history(Some("team")).unwrap().into_iter().flat_map(|message| message.copies);
    assert_eq!(copies.count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_restored_administrator_writes_to_a_member_once_another_has_answered_or_it_is_added_again() {
    let network = TestNetwork::new();
    let [old_device, bob, carol, _dave] = create_team(&network).await;
    let backup = old_device.copy_identity(20);
    old_device.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    let gusta = restore_backup(&backup);
    assert_eq!(write_to_team(&gusta, "secret").await, 0);
    poll_users(&[&gusta, &bob, &gusta, &gusta, &bob]).await;
    let list_states = || {
        let copies = gusta.list_history(Some("team")).unwrap().into_iter().flat_map(|message| message.copies);
        Vec::from_iter(copies.map(|copy| copy.is_pending))
    };
    assert_eq!(list_states(), [true, false]);
    gusta.add_group_member("team", "bob", TIMEOUT).await.unwrap();
    poll_users(&[&gusta, &bob, &carol]).await;
    assert_eq!([&bob, &carol].map(list_team_texts), [["secret"]; 2]);
}

#[tokio::test(start_paused = true)]
async fn members_that_the_backup_of_the_administrator_lacks_are_told_and_can_be_added_again() {
    let network = TestNetwork::new();
    let ([old_device, bob, carol], dave) = (create_users(&network), User::new(&network, 21));
    old_device.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    let backup = old_device.copy_identity(20);
    dave.mint_tokens(10);
    old_device.add_contact("dave", &dave.get_link(None).unwrap()).unwrap();
    for name in ["carol", "dave"] {
        old_device.add_group_member("team", name, TIMEOUT).await.unwrap();
    }
    for user in [&bob, &carol, &dave] {
        accept_invitation(user).await;
    }
    poll_users(&[&old_device, &bob, &carol, &dave]).await;

    // Carol is a contact of the backup. Dave is not, and learns of it by writing.
    let gusta = restore_backup(&backup);
    send_delayed_messages(&gusta).await;
    write_to_team(&dave, "hello").await;
    poll_users(&[&bob, &carol, &gusta, &bob, &carol, &dave]).await;
    assert_eq!([&carol, &dave].map(get_state), [Some(GroupState::Removed); 2]);
    let notices = gusta.list_history(Some("team")).unwrap().into_iter().filter_map(|message| message.notice);
    let is_removal = |notice: &Notice| matches!(notice, Notice::MembersChanged { removed, .. } if removed.len() == 1);
    assert_eq!(notices.filter(is_removal).count(), 2);

    gusta.add_group_member("team", "carol", TIMEOUT).await.unwrap();
    accept_invitation(&carol).await;
    poll_users(&[&gusta, &carol]).await;
    assert_eq!(list_members(&carol), ["bob", "gusta"]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_predates_the_group_invites_a_member_again_and_closes_the_group_of_an_administrator() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    let backups = [&gusta, &bob].map(|user| user.copy_identity(20));
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    accept_invitation(&bob).await;
    poll_users(&[&gusta, &bob]).await;

    let bob = restore_backup(&backups[1]);
    write_to_team(&gusta, "hello").await;
    send_delayed_messages(&bob).await;
    poll_users(&[&gusta]).await;
    accept_invitation(&bob).await;
    assert_eq!(list_team_texts(&bob), ["hello"]);

    poll_users(&[&gusta, &bob]).await;
    let gusta = restore_backup(&backups[0]);
    send_delayed_messages(&gusta).await;
    poll_users(&[&bob, &gusta, &bob]).await;
    assert_eq!([&gusta, &bob].map(get_state), [None, Some(GroupState::Removed)]);
}

#[tokio::test(start_paused = true)]
async fn a_member_gives_a_recovered_administrator_the_link_of_one_that_recovered_after_the_backup() {
    let network = TestNetwork::new();
    let [lost_administrator, lost_device, carol] = create_team(&network).await;
    let backup = lost_administrator.copy_identity(20);
    let bob = recover_backup(&lost_device, 1).await;
    poll_users(&[&bob, &lost_administrator, &bob, &carol]).await;
    let gusta = recover_backup(&backup, 0).await;
    poll_users(&[&gusta, &carol, &gusta, &gusta, &bob, &gusta, &bob]).await;
    assert_eq!((write_to_team(&bob, "text").await, write_to_team(&gusta, "text").await), (2, 2));
}

#[tokio::test(start_paused = true)]
async fn a_member_that_recovers_after_its_administrator_reaches_it_through_a_named_member_only() {
    let network = TestNetwork::new();
    let [lost_administrator, lost_device, carol, dave] = create_team(&network).await;
    let backup = lost_device.copy_identity(20);
    lost_administrator.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    let gusta = recover_backup(&lost_administrator, 0).await;
    poll_users(&[&gusta, &lost_device, &carol]).await;
    let bob = recover_backup(&backup, 1).await;
    poll_users(&[&bob, &bob]).await;
    bob.accept_contact("carol").unwrap();
    poll_users(&[&bob, &carol, &gusta, &bob, &gusta, &bob, &dave]).await;
    assert_eq!(write_to_team(&bob, "text").await, 2);
    assert!(!has_link(&dave, &bob));
}

#[tokio::test(start_paused = true)]
async fn a_member_that_has_left_gives_its_new_link_to_no_administrator_that_it_has_not_named() {
    let network = TestNetwork::new();
    let [gusta, lost_device] = create_users(&network);
    lost_device.remove_contact("gusta").unwrap();
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    accept_invitation(&lost_device).await;
    lost_device.leave_group("team", TIMEOUT).await.unwrap();
    let bob = recover_backup(&lost_device, 1).await;
    poll_users(&[&bob, &bob, &gusta]).await;
    assert!(!has_link(&gusta, &bob) && bob.list_outbox().unwrap().is_empty());
}

/// Lets each of `users` write to the group, and all of them poll, for some rounds.
async fn exchange_texts(users: &[&User]) {
    for _ in 0..3 {
        for user in users {
            user.mint_tokens(10);
            write_to_team(user, "text").await;
            sleep(HOUR).await;
            poll_users(users).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_administrator_with_an_old_disk_learns_of_its_removal() {
    let network = TestNetwork::new();
    let [device, bob, carol, _dave] = create_team(&network).await;
    let gusta = device.copy_without_tokens(20);
    device.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    poll_users(&[&bob, &carol]).await;
    exchange_texts(&[&gusta, &bob, &carol]).await;
    assert_eq!([&gusta, &bob].map(list_members), [["bob", "carol"], ["carol", "gusta"]]);
    assert_eq!(write_to_team(&gusta, "text").await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_member_with_an_old_disk_gets_the_changes_that_it_has_confirmed() {
    // Only a numbered confirmation shows the old copy that another has existed.
    for is_numbered in [true, false] {
        let network = TestNetwork::new();
        let [gusta, device, carol] = create_users(&network);
        gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
        accept_invitation(&device).await;
        poll_users(&[&gusta, &device]).await;
        let bob = device.copy_without_tokens(20);
        gusta.add_group_member("team", "carol", TIMEOUT).await.unwrap();
        accept_invitation(&carol).await;
        poll_users(&[&gusta, &carol]).await;
        gusta.send_message("bob", b"text", &CONFIRMED, TIMEOUT).await.unwrap();
        poll_users(&[&device]).await;
        if is_numbered {
            write_to_team(&device, "text").await;
        }
        send_delayed_messages(&device).await;
        poll_users(&[&gusta]).await;
        write_to_team(&carol, "from carol").await;
        exchange_texts(&[&gusta, &bob]).await;
        assert_eq!(list_members(&bob), ["carol", "gusta"], "is_numbered={is_numbered}");
        assert!(list_team_texts(&bob).contains(&"from carol".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_removal_that_is_fetched_only_after_the_administrators_recovery_is_permanent() {
    let network = TestNetwork::new();
    let [lost_device, bob, carol, dave] = create_team(&network).await;
    let backup = lost_device.copy_identity(20);
    lost_device.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    let gusta = recover_backup(&backup, 0).await;
    poll_users(&[&bob, &carol, &gusta, &bob, &carol, &gusta, &bob]).await;
    assert_eq!([&gusta, &bob].map(list_members), [["bob", "carol"], ["carol", "gusta"]]);
    assert_eq!((write_to_team(&gusta, "secret").await, write_to_team(&bob, "secret").await), (2, 2));
    poll_users(&[&dave]).await;
    assert_eq!(list_team_texts(&dave), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_thief_removes_nobody_after_the_epoch_of_the_recovery() {
    let network = TestNetwork::new();
    let [thief, bob, _carol] = create_team(&network).await;
    let gusta = recover_backup(&thief, 0).await;
    poll_users(&[&gusta]).await;
    skip_days(&network, 1).await;
    crate::absences::refill_tokens(&network, &thief, 5);
    let reports = thief.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    assert!(reports.iter().all(|report| report.status == gullwing_client::SendStatus::Saved));
    poll_users(&[&bob]).await;
    assert!(!bob.list_groups(None).unwrap()[0].is_administrator_revoked);
    assert_eq!(list_members(&bob), ["carol", "gusta"]);
}

/// Returns Gusta and the members of her group, who have all named each other.
async fn create_team_without_codes(network: &TestNetwork) -> [User; 3] {
    let users = [1, 2, 3].map(|seed| User::new(network, seed));
    for (user, name) in users.iter().zip(["gusta", "bob", "carol"]) {
        user.mint_tokens(30);
        for other in users.iter().filter(|other| !std::ptr::eq(*other, user)) {
            other.add_contact(name, &user.get_link(None).unwrap()).unwrap();
        }
    }
    users[0].create_group("team", &["bob", "carol"], TIMEOUT).await.unwrap();
    for user in &users[1..] {
        accept_invitation(user).await;
    }
    poll_users(&users.each_ref()).await;
    users
}

#[tokio::test(start_paused = true)]
async fn a_thief_that_has_endorsed_a_successor_first_loses_the_group_when_the_true_link_is_added() {
    let network = TestNetwork::new();
    let [thief, bob, carol] = create_team_without_codes(&network).await;
    let gusta = thief.restore_identity(20);
    thief.create_recovery_code().unwrap();
    thief.set_timer("team", Some(600), TIMEOUT).await.unwrap();
    poll_users(&[&thief, &bob, &carol]).await;
    gusta.run_recovery(&gusta.create_recovery_code().unwrap(), &RecoveryOptions::default()).await;
    gusta.mint_tokens(30);
    poll_users(&[&gusta]).await;
    sleep(HOUR).await;
    // The thief's era is the later one.
    let thief = restore_backup(&thief);
    poll_users(&[&thief, &bob, &carol]).await;
    for member in [&bob, &carol] {
        member.add_contact("gusta", &gusta.get_link(None).unwrap()).unwrap();
    }
    poll_users(&[&bob, &carol, &gusta, &bob]).await;
    write_to_team(&bob, "secret").await;
    poll_users(&[&gusta, &carol, &thief]).await;
    assert_eq!([&gusta, &carol, &thief].map(|user| list_team_texts(user).len()), [1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn the_instructions_of_a_recovery_without_a_code_apply_once_its_link_is_added() {
    for lost_index in [0, 1] {
        let network = TestNetwork::new();
        let mut users = create_team_without_codes(&network).await;
        let device = users[lost_index].restore_identity(20);
        device.run_recovery(&device.create_recovery_code().unwrap(), &RecoveryOptions::default()).await;
        device.mint_tokens(30);
        poll_users(&[&device]).await;
        sleep(HOUR).await;
        users[lost_index] = device;
        poll_users(&[users.each_ref(); 2].concat()).await;
        assert_eq!(users.each_ref().map(get_state), [Some(GroupState::Member); 3]);

        let link = users[lost_index].get_link(None).unwrap();
        for index in [1 - lost_index, 2] {
            users[index].add_contact(["gusta", "bob"][lost_index], &link).unwrap();
        }
        poll_users(&[users.each_ref(); 2].concat()).await;
        assert_eq!(write_to_team(&users[1], "text").await, 2, "lost_index={lost_index}");
        poll_users(&users.each_ref()).await;
        assert_eq!([&users[0], &users[2]].map(list_team_texts), [["text"]; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_era_hides_no_earlier_message_of_a_former_member() {
    let network = TestNetwork::new();
    let [old_device, bob, carol] = create_team(&network).await;
    write_to_team(&carol, "report").await;
    let envelopes = take_envelopes(&network);
    old_device.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    poll_users(&[&restore_backup(&old_device), &bob]).await;
    deliver_envelopes(&network, &bob, &envelopes).await;
    assert_eq!((list_members(&bob), list_team_texts(&bob)), (vec!["gusta".into()], vec!["report".into()]));
}

#[tokio::test(start_paused = true)]
async fn a_list_that_arrives_in_parts_reports_no_removal_and_loses_no_recipient() {
    let network = TestNetwork::new();
    let users: [User; 24] = std::array::from_fn(|index| User::new(&network, 100 + index as u64));
    let (old_device, bob) = (&users[0], &users[1]);
    let names = Vec::from_iter((1..users.len()).map(|number| format!("member {number}")));
    for (name, user) in names.iter().zip(&users[1..]) {
        old_device.add_contact(name, &user.get_link(None).unwrap()).unwrap();
        user.mint_tokens(1);
    }
    old_device.mint_tokens(200);
    old_device.create_group("team", &names, TIMEOUT).await.unwrap();
    for user in &users[1..] {
        accept_invitation(user).await;
    }
    poll_users(&[old_device, bob]).await;
    take_envelopes(&network);
    let gusta = restore_backup(old_device);
    gusta.mint_tokens(200);
    poll_users(&[&gusta]).await;
    bob.mint_tokens(30);
    let mut envelopes = take_envelopes(&network);
    while !envelopes.is_empty() {
        restore_envelopes(&network, envelopes.drain(..envelopes.len().min(8)));
        assert_eq!((poll_notices(bob).await, list_members(bob).len()), (vec![], names.len()));
    }
    assert_eq!(write_to_team(bob, "text").await, names.len());
}

#[tokio::test(start_paused = true)]
async fn a_member_that_has_deleted_the_group_repeats_its_leave_to_a_restored_administrator() {
    let network = TestNetwork::new();
    let [old_device, bob, _carol] = create_team(&network).await;
    let backup = old_device.copy_identity(20);
    bob.leave_group("team", TIMEOUT).await.unwrap();
    bob.delete_group("team").unwrap();
    poll_users(&[&old_device]).await;
    let gusta = restore_backup(&backup);
    poll_users(&[&gusta, &bob]).await;
    send_delayed_messages(&bob).await;
    poll_users(&[&gusta]).await;
    assert_eq!((list_members(&gusta), get_state(&bob)), (vec!["carol".into()], None));
}
