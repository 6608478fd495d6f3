//! Who gets the messages that a client sends by itself, and which identity a message leaves from.

use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::{ClientError, GroupState, RecoveryOptions, Retirement, SendOptions, SendStatus};
use tokio::time::{sleep, timeout};

use crate::groups::{
    CONFIRMED, create_team, create_users, get_code, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::identity::receive_message;
use crate::moves::{
    create_tip_line, deliver_envelopes, find_sender, flush_outbox, get_contact, has_mailbox, take_envelopes,
};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

pub fn restore_backup(backup: &User, seed: u64) -> User {
    let device = backup.restore_identity(seed);
    device.confirm_contact_list().unwrap();
    device.mint_tokens(30);
    device
}

/// Lets `users` poll until their delayed messages have been sent and answered.
pub async fn exchange_messages(users: &[&User]) {
    for _ in 0..3 {
        poll_users(users).await;
        sleep(HOUR / 4).await;
    }
}

pub fn knows_mailbox(user: &User, owner: &User) -> bool {
    user.list_contacts().unwrap().iter().any(|contact| has_mailbox(contact, &owner.get_link(None).unwrap()))
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_invites_removes_and_restores_gets_no_answer() {
    let (_network, stranger, bob) = create_conversation();
    [&stranger, &bob].iter().for_each(|user| user.mint_tokens(10));
    stranger.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    let backup = stranger.copy_identity(3);
    bob.run_poll(Full).await;
    stranger.remove_group_member("team", "bob", TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    exchange_messages(&[&restore_backup(&backup, 4), &bob]).await;
    assert_eq!((bob.count_tokens().unwrap(), bob.list_outbox().unwrap()), (10, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_declined_invitation_of_a_stranger_is_answered_once() {
    let (_network, stranger, bob) = create_conversation();
    [&stranger, &bob].iter().for_each(|user| user.mint_tokens(10));
    stranger.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    bob.leave_group("team", TIMEOUT).await.unwrap();
    let backup = stranger.copy_identity(3);
    stranger.run_poll(Full).await;
    exchange_messages(&[&restore_backup(&backup, 4), &bob]).await;
    assert_eq!(bob.count_tokens().unwrap(), 9);
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_that_is_no_contact_provokes_no_answer() {
    let network = TestNetwork::new();
    let [gusta, dave] = create_team(&network).await;
    let backup = dave.copy_identity(20);
    gusta.remove_group_member("team", "bob", TIMEOUT).await.unwrap();
    exchange_messages(&[&dave, &gusta]).await;
    gusta.remove_contact("bob").unwrap();
    let (token_count, dave) = (gusta.count_tokens().unwrap(), restore_backup(&backup, 21));
    write_to_team(&dave, "hello").await;
    exchange_messages(&[&dave, &gusta]).await;
    assert_eq!(gusta.count_tokens().unwrap(), token_count);
}

#[tokio::test(start_paused = true)]
async fn a_member_gets_no_pending_announcement_after_its_removal() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
    bob.list_groups(None).unwrap();
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    exchange_messages(&[&bob, &gusta, &carol]).await;
    assert_eq!([&gusta, &carol].map(|user| knows_mailbox(user, &bob)), [true, false]);
}

#[tokio::test(start_paused = true)]
async fn no_command_for_one_contact_writes_to_another_that_is_unchecked() {
    let network = TestNetwork::new();
    let [device, bob, carol] = create_users(&network);
    network.lock().faults.is_device_offline = true;
    device.create_group("team", &["carol"], TIMEOUT).await.unwrap();
    network.lock().faults.is_device_offline = false;
    let gusta = device.restore_identity(20);
    gusta.mint_tokens(10);
    let link = gusta.create_mailbox("work").unwrap();
    gusta.move_contact("bob", "work").unwrap();
    gusta.send_move_notices(TIMEOUT).await.unwrap();
    gusta.retry_outbox(TIMEOUT).await.unwrap();
    poll_users(&[&bob, &carol]).await;
    assert_eq!((has_mailbox(&get_contact(&bob, "gusta"), &link), get_state(&carol)), (true, None));
    gusta.confirm_contact_list().unwrap();
    poll_users(&[&gusta, &carol]).await;
    assert_eq!(get_state(&carol), Some(GroupState::Invited));
}

#[tokio::test(start_paused = true)]
async fn no_copy_is_sealed_once_the_connection_of_its_send_has_revealed_that_the_administrator_is_revoked() {
    let network = TestNetwork::new();
    let [_thief, bob, mallory] = create_team(&network).await;
    User::new(&network, 20).run_recovery(&get_code(0), &RecoveryOptions::default()).await;
    sleep(HOUR).await;
    assert_eq!(write_to_team(&bob, "secret").await, 0);
    exchange_messages(&[&bob, &mallory]).await;
    assert_eq!(list_team_texts(&mallory), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_saved_only_after_the_removal_that_precedes_it() {
    let network = TestNetwork::new();
    let [device, bob, _carol] = create_team(&network).await;
    device.block_contact("carol").unwrap();
    let gusta = device.copy_without_tokens(20);
    network.lock().faults.is_device_offline = true;
    gusta.mint_tokens(1);
    assert_eq!(write_to_team(&gusta, "carol is out").await, 0);
    network.lock().faults.is_device_offline = false;
    sleep(HOUR).await;
    // The only token must pay for the removal.
    let copy_id = gusta.list_history(Some("team")).unwrap().pop().unwrap().copies[0].id;
    gusta.transmit_message(copy_id, TIMEOUT).await.ok();
    deliver_envelopes(&network, &bob, &take_envelopes(&network)).await;
    assert_eq!((list_members(&bob), list_team_texts(&bob)), (vec!["gusta".into()], vec![]));
}

#[tokio::test(start_paused = true)]
async fn an_administrator_passes_a_new_link_to_no_blocked_member() {
    for (is_recovery, is_removed) in [(false, false), (false, true), (true, false)] {
        let network = TestNetwork::new();
        let [gusta, mut bob, carol] = create_team(&network).await;
        bob.block_contact(&bob.accept_contact("carol").unwrap()).unwrap();
        if is_recovery {
            bob = bob.recover_identity(&get_code(1), 20).await;
            bob.mint_tokens(10);
        } else {
            bob.create_mailbox("new").unwrap();
            bob.retire_mailbox("default", Some("new"), Retirement::Immediate).unwrap();
        }
        let report = bob.send("gusta", b"text", TIMEOUT).await.unwrap();
        assert_eq!(report.status, SendStatus::Saved);
        exchange_messages(&[&bob, &gusta, &carol]).await;
        assert_eq!([&gusta, &carol].map(|user| knows_mailbox(user, &bob)), [true, false], "is_recovery={is_recovery}");
        match is_removed {
            true => gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap(),
            false => bob.leave_group("team", TIMEOUT).await.unwrap(),
        };
        exchange_messages(&[&bob, &gusta, &carol]).await;
        assert_eq!([&gusta, &carol].map(|user| knows_mailbox(user, &bob)), [true, false], "is_recovery={is_recovery}");
        assert_eq!(find_sender(&gusta, "text").as_deref(), Some("bob"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_contact_cannot_make_a_reply_leave_from_a_tip_line() {
    let (_network, bob, mallory) = create_mutual_contacts();
    bob.create_mailbox("tips").unwrap();
    mallory.add_contact_to_mailbox("tip-line", &bob.publish_mailbox("tips").unwrap(), Some("default")).unwrap();
    mallory.mint_tokens(1);
    mallory.set_timer("tip-line", None, TIMEOUT).await.unwrap();
    assert_eq!(bob.run_poll(Full).await.delivered, []);
    bob.save_text("bob", "first").await;
    assert_eq!(receive_message(&mallory).await.contact, "alice");

    mallory.save_text("tip-line", "visible").await;
    bob.run_poll(Full).await;
    let result = bob.send("bob", b"second", TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::AmbiguousMailbox(_))), "{result:?}");
    bob.add_contact_to_mailbox("bob", &mallory.get_link(None).unwrap(), Some("tips")).unwrap();
    bob.save_text("bob", "third").await;
    assert_eq!(receive_message(&mallory).await.contact, "tip-line");
}

#[tokio::test(start_paused = true)]
async fn a_source_accepts_the_invitation_of_a_tip_line_to_another_identity_only_after_choosing_that() {
    let network = TestNetwork::new();
    let (source, newsroom) = (User::new(&network, 1), User::new(&network, 2));
    let link = newsroom.publish_mailbox("default").unwrap();
    source.add_contact("news", &link).unwrap();
    newsroom.add_contact("suspect", &source.get_link(None).unwrap()).unwrap();
    [&source, &newsroom].iter().for_each(|user| user.mint_tokens(5));
    newsroom.create_group("team", &["suspect"], TIMEOUT).await.unwrap();
    source.run_poll(Full).await;
    let result = source.accept_group("team", TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::AmbiguousMailbox(_))), "{result:?}");
    source.add_contact_to_mailbox("news", &link, Some("default")).unwrap();
    assert_eq!(source.accept_group("team", TIMEOUT).await.unwrap()[0].status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn the_pending_and_resent_messages_for_a_replaced_link_leave_from_its_new_pseudonym() {
    let network = TestNetwork::new();
    let [source, first, second] = [1, 2, 3].map(|seed| User::new(&network, seed));
    source.add_contact("news", &first.publish_mailbox("default").unwrap()).unwrap();
    source.mint_tokens(5);
    let saved_id = source.send_message("news", b"saved", &SendOptions::default(), TIMEOUT).await.unwrap()[0].id;
    source.enqueue_message("news", b"pending").unwrap();
    source.add_contact("news", &second.publish_mailbox("default").unwrap()).unwrap();
    flush_outbox(&source).await;
    source.resend_message(saved_id, TIMEOUT).await.unwrap();
    poll_users(&[&first, &second]).await;
    let [first_contacts, second_contacts] = [&first, &second].map(|user| user.list_contacts().unwrap());
    assert_eq!((second.list_received_texts().len(), second_contacts.len()), (2, 1));
    assert_ne!(first_contacts[0].link, second_contacts[0].link);
}

#[tokio::test(start_paused = true)]
async fn a_restore_delays_the_group_reports_of_all_but_the_default_identity() {
    let network = TestNetwork::new();
    let [gusta, device] = create_team(&network).await;
    let carol = User::new(&network, 20);
    carol.mint_tokens(10);
    carol.add_contact("bob", &device.create_mailbox("cover").unwrap()).unwrap();
    carol.create_group("other", &["bob"], TIMEOUT).await.unwrap();
    device.run_poll(Full).await;
    device.accept_group("other", TIMEOUT).await.unwrap();
    exchange_messages(&[&carol, &device]).await;
    let list_links = || [&gusta, &carol].map(|user| get_contact(user, "bob").link);
    let (previous_links, bob) = (list_links(), restore_backup(&device, 21));
    for (duration, is_changed) in [(Duration::from_secs(30), [true, false]), (HOUR, [true, true])] {
        timeout(duration, bob.follow()).await.unwrap_err();
        poll_users(&[&gusta, &carol]).await;
        assert_eq!([0, 1].map(|index| list_links()[index] != previous_links[index]), is_changed);
    }
}

#[tokio::test(start_paused = true)]
async fn immediate_confirmations_apply_only_to_the_identity_that_has_chosen_them() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    alice.set_immediate_confirmations("bob", true).unwrap();
    alice.add_contact_to_mailbox("bob", &bob.get_link(None).unwrap(), Some("tips")).unwrap();
    [&alice, &bob].iter().for_each(|user| user.mint_tokens(2));
    bob.send_message("tip-line", b"text", &CONFIRMED, TIMEOUT).await.unwrap();
    alice.poll(Full, HOUR / 180).await.unwrap();
    assert_eq!((alice.list_outbox().unwrap().len(), get_contact(&alice, "bob").confirms_immediately), (1, false));
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_for_a_revoked_member_leaves_the_outbox_with_its_removal() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    carol.send_message("team", b"text", &CONFIRMED, TIMEOUT).await.unwrap();
    bob.poll(Full, HOUR / 180).await.unwrap();
    assert_eq!(bob.list_outbox().unwrap().len(), 1);
    User::new(&network, 20).run_recovery(&get_code(2), &RecoveryOptions::default()).await;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    sleep(HOUR).await;
    exchange_messages(&[&bob]).await;
    assert_eq!(bob.list_outbox().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_restored_contact_gets_back_the_timer_that_its_restore_has_overtaken() {
    let network = TestNetwork::new();
    let [gusta, old_device] = create_users(&network);
    let backup = old_device.copy_identity(20);
    old_device.set_timer("gusta", Some(3600), TIMEOUT).await.unwrap();
    let (timer_envelopes, bob) = (take_envelopes(&network), restore_backup(&backup, 21));
    exchange_messages(&[&bob, &gusta]).await;
    deliver_envelopes(&network, &gusta, &timer_envelopes).await;
    exchange_messages(&[&gusta, &bob]).await;
    assert_eq!(get_contact(&bob, "gusta").timer_seconds, Some(3600));
}

#[tokio::test(start_paused = true)]
async fn an_unnamed_member_cannot_make_a_reply_leave_from_a_tip_line() {
    let network = TestNetwork::new();
    let [_gusta, bob, carol] = create_team(&network).await;
    let name = bob.list_contacts().unwrap().into_iter().find(|contact| contact.is_stranger).unwrap().name;
    bob.save_text(&name, "first").await;
    bob.create_mailbox("tips").unwrap();
    carol.add_contact_to_mailbox("tip-line", &bob.publish_mailbox("tips").unwrap(), Some("default")).unwrap();
    carol.save_text("tip-line", "hello").await;
    bob.run_poll(Full).await;
    let result = bob.send(&name, b"second", TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::AmbiguousMailbox(_))), "{result:?}");
    let result = bob.send(&bob.accept_contact("carol").unwrap(), b"second", TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::AmbiguousMailbox(_))), "{result:?}");
}
