//! Which messages of a group are shown, pending and confirmed, in any order of arrival.

use std::time::Duration;

use gullwing_client::DeliveryState::{Confirmed, Unconfirmed};
use gullwing_client::PollMode::Full;
use gullwing_client::{DeliveryState, GroupState, Message, MessageDirection, Notice};
use itertools::Itertools as _;
use tokio::time::sleep;

use crate::absences::skip_days;
use crate::groups::{
    NAMES, create_team, create_users, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::moves::{Envelope, deliver_envelopes, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User};

/// Lets later polls see `envelopes`.
pub fn restore_envelopes(network: &TestNetwork, envelopes: impl IntoIterator<Item = Envelope>) {
    for (relay, fragments) in envelopes.into_iter().flatten() {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
}

fn get_last_sent_message(user: &User) -> Message {
    let mut messages = user.list_history(Some("team")).unwrap().into_iter();
    messages.rfind(|message| message.direction == MessageDirection::Outgoing).unwrap()
}

/// Returns the state of the copy for `contact` of the last message that `user` has written to the group.
fn get_delivery(user: &User, contact: &str) -> DeliveryState {
    get_last_sent_message(user).copies.iter().find(|copy| copy.contact == contact).unwrap().delivery
}

pub async fn accept_invitation(user: &User) {
    user.run_poll(Full).await;
    user.accept_group("team", TIMEOUT).await.unwrap();
}

pub async fn poll_notices(user: &User) -> Vec<Notice> {
    user.run_poll(Full).await.delivered.into_iter().filter_map(|delivery| delivery.message.notice).collect()
}

/// Returns the total length of the values in `table`.
fn get_table_length(user: &User, table: &str) -> usize {
    let records = user.store.read(|transaction| transaction.list_records(table, usize::MAX)).unwrap();
    records.iter().map(|(_, value)| value.len()).sum()
}

/// Returns Gusta, Bob and Carol, and the update that tells Bob of Carol, which has not reached him.
async fn create_team_with_late_update(network: &TestNetwork) -> ([User; 3], Vec<Envelope>) {
    let [gusta, bob, carol] = create_users(network);
    bob.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    carol.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    gusta.create_group("team", &NAMES[1..3], TIMEOUT).await.unwrap();
    for user in [&bob, &carol] {
        accept_invitation(user).await;
        poll_users(&[&gusta, user]).await;
    }
    ([gusta, bob, carol], take_envelopes(network))
}

#[tokio::test(start_paused = true)]
async fn a_message_that_overtakes_the_update_with_its_sender_is_confirmed_only_once_it_is_shown() {
    let network = TestNetwork::new();
    let ([_gusta, bob, carol], update) = create_team_with_late_update(&network).await;
    write_to_team(&carol, "early").await;
    carol.save_text("bob", "direct").await;
    let report = bob.run_poll(Full).await;
    assert_eq!((report.delivered.len(), report.pending.len(), report.missing.len()), (1, 1, 0));
    bob.save_text("carol", "any news?").await;
    carol.run_poll(Full).await;
    assert_eq!(get_delivery(&carol, "bob"), Unconfirmed);

    restore_envelopes(&network, update);
    assert_eq!(bob.run_poll(Full).await.pending, []);
    bob.save_text("carol", "thanks").await;
    carol.run_poll(Full).await;
    assert_eq!((list_team_texts(&bob), get_delivery(&carol, "bob")), (vec!["early".into()], Confirmed));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_listed_in_the_order_of_writing_and_a_later_poll_follows_it() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    bob.accept_contact("dave").unwrap();
    write_to_team(&carol, "late").await;
    let late_envelopes = take_envelopes(&network);
    let texts = Vec::from_iter((0..12).map(|number| number.to_string()));
    for (text, writer) in texts.iter().zip([&gusta, &bob, &gusta].into_iter().cycle()) {
        write_to_team(writer, text).await;
        bob.save_text("dave", "direct").await;
        sleep(Duration::from_secs(1)).await;
    }
    let deliveries = dave.run_poll(Full).await.delivered.into_iter().filter(|other| other.message.group.is_some());
    assert_eq!(Vec::from_iter(deliveries.map(|other| String::from_utf8(other.message.body).unwrap())), texts);

    // A sender could otherwise hide a message among those that the user has read.
    restore_envelopes(&network, late_envelopes);
    dave.run_poll(Full).await;
    assert_eq!(list_team_texts(&dave), [texts, vec!["late".into()]].concat());
}

#[tokio::test(start_paused = true)]
async fn a_message_whose_sender_is_never_listed_is_reported_as_missing() {
    let network = TestNetwork::new();
    let ([_gusta, bob, carol], _update) = create_team_with_late_update(&network).await;
    write_to_team(&carol, "early").await;
    bob.run_poll(Full).await;
    skip_days(&network, 41).await;
    let events = bob.record_events();
    assert_eq!(bob.run_poll(Full).await.pending, []);
    let is_report =
        |event| matches!(event, gullwing_client::Event::Missing(other) if other.contact.as_deref() == Some("carol"));
    assert!(events.try_iter().any(is_report));
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_written_just_after_joining_reaches_every_member_once() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_users(&network);
    gusta.create_group("team", &NAMES[1..4], TIMEOUT).await.unwrap();
    for user in [&carol, &dave, &bob] {
        accept_invitation(user).await;
    }
    for text in ["first", "deleted", "second"] {
        assert_eq!(write_to_team(&bob, text).await, 1);
        assert!(get_last_sent_message(&bob).is_pending);
        if text == "deleted" {
            bob.delete_message(get_last_sent_message(&bob).id).unwrap();
        }
    }
    let restored_bob = bob.restore_identity(20);
    poll_users(&[&gusta, &bob, &carol, &dave]).await;
    let message = get_last_sent_message(&bob);
    assert_eq!((message.is_pending, message.is_failed, message.copies.len()), (false, false, 3));

    restored_bob.confirm_contact_list().unwrap();
    restored_bob.mint_tokens(20);
    poll_users(&[&restored_bob, &gusta, &restored_bob, &carol, &dave]).await;
    assert!(!get_last_sent_message(&restored_bob).is_pending);
    assert_eq!([&carol, &dave].map(list_team_texts), [["first", "second"]; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_message_between_an_acceptance_and_a_leave_is_shown_in_every_order_of_arrival() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    accept_invitation(&bob).await;
    write_to_team(&bob, "last report").await;
    bob.leave_group("team", TIMEOUT).await.unwrap();
    for envelopes in take_envelopes(&network).into_iter().permutations(3) {
        let device = gusta.copy_without_tokens(20);
        deliver_envelopes(&network, &device, &envelopes).await;
        assert_eq!(list_team_texts(&device), ["last report"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_precedes_the_end_of_the_users_membership_is_shown_and_a_later_one_is_discarded() {
    for is_removed in [false, true] {
        let network = TestNetwork::new();
        let [gusta, bob, carol] = create_team(&network).await;
        write_to_team(&carol, "before").await;
        let envelopes = take_envelopes(&network);
        match is_removed {
            true => gusta.remove_group_member("team", "bob", TIMEOUT).await.unwrap(),
            false => bob.leave_group("team", TIMEOUT).await.unwrap(),
        };
        bob.run_poll(Full).await;
        sleep(Duration::from_secs(1)).await;
        write_to_team(&carol, "after").await;
        assert_eq!(bob.run_poll(Full).await.pending, []);
        assert_eq!(get_table_length(&bob, "withheld_messages"), 0);
        gusta.run_poll(Full).await;
        gusta.add_group_member("team", "bob", TIMEOUT).await.unwrap();
        bob.run_poll(Full).await;
        deliver_envelopes(&network, &bob, &envelopes).await;
        assert_eq!((get_state(&bob), list_team_texts(&bob)), (Some(GroupState::Invited), vec!["before".into()]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_invited_again_writes_to_nobody_that_was_removed_meanwhile() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    bob.leave_group("team", TIMEOUT).await.unwrap();
    gusta.run_poll(Full).await;
    gusta.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
    gusta.add_group_member("team", "bob", TIMEOUT).await.unwrap();
    accept_invitation(&bob).await;
    assert_eq!((list_members(&bob), write_to_team(&bob, "secret").await), (vec!["gusta".into()], 1));
    poll_users(&[&gusta, &bob, &carol, &dave]).await;
    assert_eq!([&gusta, &carol, &dave].map(|user| list_team_texts(user).len()), [1, 1, 0]);
    assert_eq!(get_last_sent_message(&bob).copies.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_the_administrator_removes_replaces_or_blocks_is_no_member_whatever_follows() {
    for command in ["remove", "replace", "block"] {
        let network = TestNetwork::new();
        let [gusta, bob, carol] = create_team(&network).await;
        write_to_team(&carol, "anything new?").await;
        match command {
            "remove" => gusta.remove_contact("carol").unwrap(),
            "replace" => gusta.add_contact("carol", &User::new(&network, 20).get_link(None).unwrap()).unwrap(),
            _ => gusta.block_contact("carol").and_then(|()| gusta.unblock_contact("carol")).unwrap(),
        }
        poll_users(&[&gusta, &bob]).await;
        assert_eq!([&gusta, &bob].map(list_members), [["bob"], ["gusta"]], "{command}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_group_returns_only_with_a_new_invitation_and_keeps_no_message() {
    let network = TestNetwork::new();
    let [gusta, bob, _carol] = create_team(&network).await;
    bob.leave_group("team", TIMEOUT).await.unwrap();
    bob.delete_group("team").unwrap();
    gusta.set_timer("team", Some(600), TIMEOUT).await.unwrap();
    write_to_team(&gusta, "crossing").await;
    let report = bob.run_poll(Full).await;
    assert_eq!((report.delivered, report.pending, get_state(&bob)), (vec![], vec![], None));
    assert_eq!(get_table_length(&bob, "withheld_messages"), 0);

    gusta.run_poll(Full).await;
    gusta.add_group_member("team", "bob", TIMEOUT).await.unwrap();
    let invitation = take_envelopes(&network);
    write_to_team(&gusta, "welcome back").await;
    restore_envelopes(&network, invitation);
    accept_invitation(&bob).await;
    assert_eq!(list_team_texts(&bob), ["welcome back"]);
}

#[tokio::test(start_paused = true)]
async fn deleting_a_group_erases_the_member_lists_that_were_sent() {
    let network = TestNetwork::new();
    let [gusta, ..] = create_team::<3>(&network).await;
    let has_text = |text: &[u8]| {
        let records = gusta.store.read(|transaction| transaction.list_records("unlisted_messages", usize::MAX));
        records.unwrap().iter().any(|(_, value)| value.windows(text.len()).any(|other| other == text))
    };
    assert!(has_text(b"carol") && has_text(b"team"));
    gusta.leave_group("team", TIMEOUT).await.unwrap();
    gusta.delete_group("team").unwrap();
    assert!(!has_text(b"carol") && !has_text(b"team"));
}

#[tokio::test(start_paused = true)]
async fn the_withheld_messages_of_a_stranger_are_pending_up_to_its_quota_and_missing_beyond() {
    let network = TestNetwork::new();
    let [stranger, bob] = create_users(&network);
    bob.remove_contact("gusta").unwrap();
    stranger.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    let (text, mut missing_count) = ("x".repeat(64 << 10), 0);
    for _ in 0..66 {
        stranger.mint_tokens(64);
        write_to_team(&stranger, &text).await;
        missing_count += bob.run_poll(Full).await.missing.len();
    }
    assert_eq!((bob.run_poll(Full).await.pending.len(), missing_count), (63, 3));
    assert!(get_table_length(&bob, "withheld_messages") <= 4 << 20);

    bob.accept_group("team", TIMEOUT).await.unwrap();
    stranger.run_poll(Full).await;
    assert_eq!((list_team_texts(&bob).len(), get_table_length(&bob, "withheld_lengths")), (63, 0));
    let message = stranger.list_history(Some("team")).unwrap().into_iter().rfind(|other| other.notice.is_none());
    stranger.mint_tokens(64);
    stranger.resend_message(message.unwrap().id, TIMEOUT).await.unwrap();
    assert_eq!(bob.receive_texts(Full).await, [text]);
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_invitation_gives_up_its_name_to_the_user_and_not_to_another_invitation() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_users(&network);
    let list_names = || Vec::from_iter(bob.list_groups(None).unwrap().into_iter().map(|group| group.name));
    carol.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    for administrator in [&gusta, &carol] {
        administrator.create_group("team", &["bob"], TIMEOUT).await.unwrap();
        bob.run_poll(Full).await;
    }
    assert_eq!(list_names(), ["team", "team 2"]);
    bob.add_contact("team", &carol.get_link(None).unwrap()).unwrap();
    assert_eq!(list_names(), ["team 3", "team 2"]);
    bob.accept_group("team 2", TIMEOUT).await.unwrap();
    bob.rename_contact("team", "team 2").unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn an_invitee_is_told_of_changed_settings() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    gusta.set_timer("team", Some(600), TIMEOUT).await.unwrap();
    assert_eq!(poll_notices(&bob).await, [Notice::TimerChanged { seconds: Some(600) }]);
    gusta.set_immediate_confirmations("team", true).unwrap();
    gusta.run_poll(Full).await;
    assert_eq!(poll_notices(&bob).await, [Notice::GroupInvitation]);
}

#[tokio::test(start_paused = true)]
async fn the_timer_of_a_message_that_is_written_just_after_joining_starts_with_its_last_copy() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_users(&network);
    gusta.create_group("team", &NAMES[1..3], TIMEOUT).await.unwrap();
    gusta.set_timer("team", Some(600), TIMEOUT).await.unwrap();
    for user in [&carol, &bob] {
        accept_invitation(user).await;
    }
    write_to_team(&bob, "timed").await;
    sleep(Duration::from_hours(1)).await;
    poll_users(&[&gusta, &bob, &carol]).await;
    assert_eq!(list_team_texts(&carol), ["timed"]);
    sleep(Duration::from_secs(601)).await;
    bob.run_poll(Full).await;
    assert!(bob.list_history(Some("team")).unwrap().iter().all(|message| message.notice.is_some()));
}

#[tokio::test(start_paused = true)]
async fn the_timer_of_a_message_to_an_invitee_starts_at_the_acceptance() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    gusta.set_timer("team", Some(3600), TIMEOUT).await.unwrap();
    write_to_team(&gusta, "timed").await;
    bob.run_poll(Full).await;
    skip_days(&network, 2).await;
    accept_invitation(&bob).await;
    assert_eq!(list_team_texts(&bob), ["timed"]);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_written_just_after_joining_reaches_the_members_of_all_updates_of_one_poll() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_users(&network);
    gusta.create_group("team", &NAMES[1..4], TIMEOUT).await.unwrap();
    accept_invitation(&dave).await;
    accept_invitation(&bob).await;
    gusta.run_poll(Full).await;
    accept_invitation(&carol).await;
    poll_users(&[&gusta, &carol, &dave]).await;
    let updates = take_envelopes(&network);
    write_to_team(&bob, "report").await;
    // The seed of a device and the order of the listing determine the order of arrival.
    for (seed, envelopes) in (20..).zip(updates.into_iter().permutations(2).cycle().take(8)) {
        take_envelopes(&network);
        restore_envelopes(&network, envelopes);
        let (device, recipient) = (bob.copy_without_tokens(seed), carol.copy_without_tokens(seed + 10));
        device.mint_tokens(5);
        poll_users(&[&device, &recipient]).await;
        assert_eq!(list_team_texts(&recipient), ["report"], "seed={seed}");
        assert!(!get_last_sent_message(&device).is_pending);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_written_just_after_joining_reaches_only_those_who_were_invited_by_then() {
    for (is_restored, is_offline) in [(false, false), (true, false), (true, true)] {
        let (network, case) = (TestNetwork::new(), format!("is_restored={is_restored}, is_offline={is_offline}"));
        let [gusta, mut bob, carol, dave] = create_users(&network);
        gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
        accept_invitation(&bob).await;
        gusta.add_group_member("team", "carol", TIMEOUT).await.unwrap();
        accept_invitation(&carol).await;
        network.lock().faults.is_device_offline = is_offline;
        write_to_team(&bob, "early").await;
        network.lock().faults.is_device_offline = false;
        let backup = bob.copy_without_tokens(20);
        gusta.add_group_member("team", "dave", TIMEOUT).await.unwrap();
        accept_invitation(&dave).await;
        if is_restored {
            bob = crate::consent::restore_backup(&backup, 21);
        }
        crate::consent::exchange_messages(&[&bob, &gusta, &carol, &dave]).await;
        assert!(!get_last_sent_message(&bob).is_pending, "{case}");
        write_to_team(&bob, "late").await;
        poll_users(&[&carol, &dave]).await;
        assert_eq!([&carol, &dave].map(list_team_texts), [&["early", "late"][..], &["late"]], "{case}");
    }
}
