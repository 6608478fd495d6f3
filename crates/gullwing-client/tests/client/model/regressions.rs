//! Directed tests of the bugs that the model has found.

use std::time::Duration;

use gullwing_client::PollMode::Immediate;
use gullwing_client::{Event, GroupState, Notice};
use itertools::Itertools as _;

use super::run_steps;
use super::scenario::Operation::{BackUp, Recover, Restore};
use super::scenario::Step;
use crate::consent::{knows_mailbox, restore_backup};
use crate::convergence::used_routes::{exchange_automatic_messages, refill_tokens};
use crate::group_delivery::restore_envelopes;
use crate::groups::{create_team, create_users, get_code, get_state, list_team_texts, poll_users, write_to_team};
use crate::moves::{get_contact, retire_mailbox, send_delayed_messages, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User};

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_restored_twice_gets_back_its_timer_in_every_order_of_arrival() {
    for order in (0..3).permutations(3) {
        let network = TestNetwork::new();
        let [gusta, backup] = create_users(&network);
        let restore_backup = |seed| {
            let device = backup.restore_identity(seed);
            device.confirm_contact_list().unwrap();
            refill_tokens(&network, &device);
            device
        };
        let lost_device = restore_backup(20);
        send_delayed_messages(&lost_device).await;
        let first_notice = take_envelopes(&network);
        lost_device.set_timer("gusta", Some(3600), TIMEOUT).await.unwrap();
        let (timer, bob) = (take_envelopes(&network), restore_backup(21));
        send_delayed_messages(&bob).await;
        let envelopes = [first_notice, timer, take_envelopes(&network)];
        for &index in &order {
            restore_envelopes(&network, envelopes[index].clone());
            poll_users(&[&gusta]).await;
        }
        exchange_automatic_messages(&network, &[&gusta, &bob]).await;
        let timers = [get_contact(&gusta, "bob"), get_contact(&bob, "gusta")].map(|contact| contact.timer_seconds);
        assert_eq!(timers, [Some(3600); 2], "the timers differ: order={order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_is_fetched_during_a_block_applies_before_the_next_message() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    bob.set_timer("gusta", Some(3600), TIMEOUT).await.unwrap();
    gusta.block_contact("bob").unwrap();
    poll_users(&[&gusta]).await;
    assert_eq!((get_contact(&gusta, "bob").timer_seconds, gusta.count_messages().unwrap()), (None, 0));
    gusta.unblock_contact("bob").unwrap();
    assert_eq!(get_contact(&gusta, "bob").timer_seconds, Some(3600), "the timers differ");
    assert_eq!(gusta.list_history(None).unwrap()[0].notice, Some(Notice::TimerChanged { seconds: Some(3600) }));
    assert_eq!(gusta.list_outbox().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_restored_during_its_block_gets_back_the_timer_at_the_unblock() {
    let network = TestNetwork::new();
    let [gusta, lost_device] = create_users(&network);
    let backup = lost_device.copy_identity(20);
    lost_device.set_timer("gusta", Some(3600), TIMEOUT).await.unwrap();
    poll_users(&[&gusta]).await;
    gusta.block_contact("bob").unwrap();
    let bob = restore_backup(&backup, 21);
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    assert_eq!(get_contact(&bob, "gusta").timer_seconds, None);
    gusta.unblock_contact("bob").unwrap();
    exchange_automatic_messages(&network, &[&gusta, &bob]).await;
    assert_eq!(get_contact(&bob, "gusta").timer_seconds, Some(3600));
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_recovers_during_a_block_causes_no_missing_report() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    gusta.save_text("bob", "opens the stream").await;
    poll_users(&[&bob]).await;
    for text in ["discarded, and named by no later header", "discarded"] {
        gusta.save_text("bob", text).await;
    }
    let text = take_envelopes(&network);
    bob.block_contact("gusta").unwrap();
    let gusta = gusta.recover_identity(&get_code(0), 20).await;
    poll_users(&[&bob]).await;
    restore_envelopes(&network, text);
    poll_users(&[&bob]).await;
    bob.unblock_contact("gusta").unwrap();
    gusta.save_text("bob", "asks about the earlier messages").await;
    let events = bob.record_events();
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    assert!(!events.try_iter().any(|event| matches!(event, Event::Missing(_))), "a false report of a missing message");
}

#[tokio::test(start_paused = true)]
async fn a_late_confirmation_of_the_former_device_does_not_cancel_the_timer_of_a_restored_contact() {
    let network = TestNetwork::new();
    let [gusta, lost_device] = create_users(&network);
    let backup = lost_device.copy_identity(20);
    gusta.set_timer("bob", Some(3600), TIMEOUT).await.unwrap();
    poll_users(&[&lost_device]).await;
    lost_device.save_text("gusta", "confirms the timer").await;
    let confirmation = take_envelopes(&network);
    gusta.save_text("bob", "states that the timer is saved").await;
    let bob = restore_backup(&backup, 21);
    poll_users(&[&bob]).await;
    send_delayed_messages(&bob).await;
    gusta.poll(Immediate, Duration::from_secs(20)).await.unwrap();
    restore_envelopes(&network, confirmation);
    exchange_automatic_messages(&network, &[&gusta, &bob]).await;
    assert_eq!(get_contact(&bob, "gusta").timer_seconds, Some(3600));
}

/// The backup has an unsent report with the former generation's route. The seeds vary the order of arrival.
#[test]
fn a_report_from_before_a_recovery_does_not_keep_the_revoked_route_listed() {
    for seed in (1000..1080).step_by(10) {
        let build_step = |((operation, user), seed)| Step { operation, user, seed };
        let operations = [(Restore, 1), (BackUp, 1), (Recover, 2), (Recover, 1)];
        let violations = run_steps(&operations.into_iter().zip(seed..).map(build_step).collect_vec()).violations;
        assert!(violations.is_empty(), "seed={seed}: {violations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_loses_its_removal_during_a_block_learns_it_at_the_unblock() {
    for is_recovery in [false, true] {
        let network = TestNetwork::new();
        let [gusta, lost_device] = create_team(&network).await;
        let backup = lost_device.copy_identity(20);
        gusta.block_contact("bob").unwrap();
        exchange_automatic_messages(&network, &[&gusta, &lost_device]).await;
        let bob =
            if is_recovery { backup.recover_identity(&get_code(1), 21).await } else { restore_backup(&backup, 21) };
        exchange_automatic_messages(&network, &[&bob, &gusta]).await;
        assert_eq!(get_state(&bob), Some(GroupState::Member));
        gusta.unblock_contact("bob").unwrap();
        exchange_automatic_messages(&network, &[&gusta, &bob]).await;
        assert_eq!(get_state(&bob), Some(GroupState::Removed), "is_recovery={is_recovery}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_blocked_just_after_a_restore_gets_the_route_at_the_unblock() {
    let network = TestNetwork::new();
    let [gusta, lost_device] = create_users(&network);
    let backup = lost_device.copy_identity(20);
    retire_mailbox(&lost_device, "default", "new").await;
    poll_users(&[&gusta]).await;
    let bob = restore_backup(&backup, 21);
    bob.block_contact("gusta").unwrap();
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    assert!(!knows_mailbox(&gusta, &bob));
    bob.unblock_contact("gusta").unwrap();
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    assert!(knows_mailbox(&gusta, &bob));
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_restored_before_it_has_answered_a_move_is_told_again() {
    let network = TestNetwork::new();
    let [gusta, lost_device] = create_users(&network);
    let backup = lost_device.copy_identity(20);
    retire_mailbox(&gusta, "default", "new").await;
    poll_users(&[&lost_device]).await;
    let bob = restore_backup(&backup, 21);
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    assert!(knows_mailbox(&bob, &gusta));
}

#[tokio::test(start_paused = true)]
async fn the_timer_of_a_blocked_contact_does_not_apply_to_the_link_that_replaces_it() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    gusta.block_contact("bob").unwrap();
    bob.set_timer("gusta", Some(5), TIMEOUT).await.unwrap();
    poll_users(&[&gusta]).await;
    gusta.add_contact("bob", &User::new(&network, 20).get_link(None).unwrap()).unwrap();
    gusta.unblock_contact("bob").unwrap();
    assert_eq!(get_contact(&gusta, "bob").timer_seconds, None);
}

#[tokio::test(start_paused = true)]
async fn a_block_only_delays_the_message_that_tells_a_member_which_route_is_used() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    bob.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    carol.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    bob.create_mailbox("work").unwrap();
    bob.move_contact("gusta", "work").unwrap();
    poll_users(&[&bob, &gusta, &carol]).await;
    carol.block_contact("bob").unwrap();
    assert_eq!(carol.list_outbox().unwrap(), []);
    carol.unblock_contact("bob").unwrap();
    exchange_automatic_messages(&network, &[&carol, &bob]).await;
    assert_eq!(carol.get_safety_number("bob").unwrap(), bob.get_safety_number("carol").unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_follows_a_listed_route_during_its_block_has_the_same_safety_number_afterwards() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    bob.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    carol.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    carol.create_mailbox("work").unwrap();
    carol.move_contact("gusta", "work").unwrap();
    poll_users(&[&carol, &gusta]).await;
    carol.block_contact("bob").unwrap();
    carol.leave_group("team", TIMEOUT).await.unwrap();
    exchange_automatic_messages(&network, &[&bob, &carol]).await;
    carol.unblock_contact("bob").unwrap();
    exchange_automatic_messages(&network, &[&carol, &bob]).await;
    assert_eq!(carol.get_safety_number("bob").unwrap(), bob.get_safety_number("carol").unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_timer_returns_after_both_ends_are_restored_in_turn() {
    let network = TestNetwork::new();
    let [lost_device, lost_phone] = create_users(&network);
    let first_backup = lost_device.copy_identity(20);
    lost_device.set_timer("bob", Some(3600), TIMEOUT).await.unwrap();
    poll_users(&[&lost_phone]).await;
    let (second_backup, gusta) = (lost_phone.copy_identity(21), restore_backup(&first_backup, 22));
    send_delayed_messages(&gusta).await;
    poll_users(&[&lost_phone]).await;
    let bob = restore_backup(&second_backup, 23);
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    assert_eq!(get_contact(&gusta, "bob").timer_seconds, Some(3600));
}

#[tokio::test(start_paused = true)]
async fn an_administrator_that_is_restored_during_its_block_learns_the_leave_at_the_unblock() {
    let network = TestNetwork::new();
    let [lost_device, _bob, carol] = create_team(&network).await;
    let backup = lost_device.copy_identity(20);
    carol.block_contact("gusta").unwrap();
    exchange_automatic_messages(&network, &[&carol, &lost_device]).await;
    let gusta = restore_backup(&backup, 21);
    exchange_automatic_messages(&network, &[&gusta, &carol]).await;
    carol.unblock_contact("gusta").unwrap();
    exchange_automatic_messages(&network, &[&carol, &gusta]).await;
    assert_eq!(crate::groups::list_members(&gusta), ["bob"]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_copy_is_no_duplicate_for_a_member_that_was_added_again() {
    let network = TestNetwork::new();
    let [gusta, bob, first_device] = create_team(&network).await;
    let lost_device = restore_backup(&first_device, 20);
    assert_eq!(write_to_team(&lost_device, "text").await, 1);
    let backup = lost_device.copy_identity(21);
    exchange_automatic_messages(&network, &[&lost_device, &gusta, &bob]).await;
    assert_eq!(list_team_texts(&bob), ["text"]);
    gusta.remove_group_member("team", "bob", TIMEOUT).await.unwrap();
    gusta.add_group_member("team", "bob", TIMEOUT).await.unwrap();
    crate::group_delivery::accept_invitation(&bob).await;
    exchange_automatic_messages(&network, &[&gusta, &bob, &lost_device]).await;
    let carol = restore_backup(&backup, 22);
    exchange_automatic_messages(&network, &[&carol, &gusta, &bob]).await;
    assert_eq!(list_team_texts(&bob), ["text"], "the text is shown twice");
    assert_eq!(carol.list_outbox().unwrap(), []);
}
