//! What a blocked contact is sent, and what a block in a group costs the other members.

use gullwing_client::PollMode::Full;
use gullwing_client::{GroupState, Retirement};

use crate::consent::{exchange_messages, knows_mailbox, restore_backup};
use crate::groups::{
    create_team, create_users, get_code, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::moves::{find_sender, get_contact};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, create_conversation};

#[tokio::test(start_paused = true)]
async fn a_block_does_not_answer_an_invitation() {
    let (_network, stranger, bob) = create_conversation();
    [&stranger, &bob].iter().for_each(|user| user.mint_tokens(10));
    stranger.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    bob.block_contact(&bob.list_contacts().unwrap()[0].name).unwrap();
    exchange_messages(&[&bob, &stranger]).await;
    assert_eq!((bob.count_tokens().unwrap(), bob.list_outbox().unwrap()), (10, vec![]));
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_membership_gives_a_blocked_contact_no_new_link() {
    for (is_administrator, is_attempted) in [(true, false), (false, false), (true, true), (false, true)] {
        let network = TestNetwork::new();
        let [gusta, bob] = create_team(&network).await;
        let (user, other, name) = if is_administrator { (&gusta, &bob, "bob") } else { (&bob, &gusta, "gusta") };
        user.create_mailbox("new").unwrap();
        user.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
        if is_attempted {
            network.lock().faults.is_device_offline = true;
            user.leave_group("team", TIMEOUT).await.unwrap();
            network.lock().faults.is_device_offline = false;
        }
        user.block_contact(name).unwrap();
        exchange_messages(&[user, other]).await;
        assert!(!knows_mailbox(other, user), "is_administrator={is_administrator}, is_attempted={is_attempted}");
        assert!(get_state(other) == Some(GroupState::Removed) || list_members(other).is_empty());
        assert_eq!(user.list_outbox().unwrap(), []);
        user.unblock_contact(name).unwrap();
        exchange_messages(&[user, other]).await;
        assert!(knows_mailbox(other, user));
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovered_member_learns_the_removal_of_a_member_that_it_has_blocked() {
    for is_backup_stale in [false, true] {
        let network = TestNetwork::new();
        let [gusta, lost_device, carol, dave] = create_team(&network).await;
        lost_device.block_contact(&lost_device.accept_contact("carol").unwrap()).unwrap();
        let backup = lost_device.copy_identity(20);
        if is_backup_stale {
            gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
            lost_device.run_poll(Full).await;
        }
        let bob = backup.recover_identity(&get_code(1), 21).await;
        bob.mint_tokens(20);
        bob.send("gusta", b"direct", TIMEOUT).await.unwrap();
        exchange_messages(&[&bob, &gusta, &carol, &dave]).await;
        if !is_backup_stale {
            gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
        }
        write_to_team(&gusta, "text").await;
        exchange_messages(&[&bob, &gusta, &carol, &dave]).await;
        assert_eq!((find_sender(&gusta, "direct"), list_team_texts(&bob)), (Some("bob".into()), vec!["text".into()]));
        assert_eq!([&gusta, &carol, &dave].map(|user| knows_mailbox(user, &bob)), [true, false, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_report_that_was_queued_before_a_block_gives_the_blocked_member_no_new_link() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
    bob.list_groups(None).unwrap();
    bob.block_contact(&bob.accept_contact("carol").unwrap()).unwrap();
    exchange_messages(&[&bob, &gusta, &carol]).await;
    assert_eq!([&gusta, &carol].map(|user| knows_mailbox(user, &bob)), [true, false]);
    assert_eq!(bob.list_outbox().unwrap(), []);
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    exchange_messages(&[&bob, &gusta, &carol]).await;
    assert_eq!((knows_mailbox(&carol, &bob), bob.list_outbox().unwrap()), (false, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_link_from_another_group_is_not_passed_on_to_a_blocked_member() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    carol.accept_contact("bob").unwrap();
    carol.create_group("second", &["bob", "gusta"], TIMEOUT).await.unwrap();
    for user in [&bob, &gusta] {
        user.run_poll(Full).await;
        user.accept_group("second", TIMEOUT).await.unwrap();
    }
    poll_users(&[&carol, &bob, &gusta]).await;
    bob.block_contact(&bob.accept_contact("dave").unwrap()).unwrap();
    bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
    exchange_messages(&[&bob, &carol, &gusta, &dave]).await;
    assert_eq!([&gusta, &carol, &dave].map(|user| knows_mailbox(user, &bob)), [true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_a_block_or_a_restore_has_discarded_is_repeated() {
    for is_restored in [false, true] {
        let network = TestNetwork::new();
        let [gusta, mut bob] = create_users(&network);
        let backup = bob.copy_identity(20);
        if !is_restored {
            bob.block_contact("gusta").unwrap();
        }
        gusta.set_timer("bob", Some(86_400), TIMEOUT).await.unwrap();
        bob.run_poll(Full).await;
        match is_restored {
            true => bob = restore_backup(&backup, 21),
            false => bob.unblock_contact("gusta").unwrap(),
        }
        bob.save_text("gusta", "text").await;
        exchange_messages(&[&gusta, &bob]).await;
        assert_eq!(get_contact(&bob, "gusta").timer_seconds, Some(86_400), "is_restored={is_restored}");
    }
}
