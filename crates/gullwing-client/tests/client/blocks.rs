//! What a blocked contact is sent, and what a block in a group costs the other members.

mod listed_routes;

use gullwing_client::PollMode::Full;
use gullwing_client::{GroupState, Retirement};

use crate::consent::{exchange_messages, knows_mailbox, restore_backup};
use crate::convergence::used_routes::{exchange_automatic_messages, pass_retirements, refill_tokens};
use crate::files::count_records;
use crate::group_delivery::accept_invitation;
use crate::groups::{
    create_team, create_users, get_code, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::moves::{find_sender, get_contact, retire_mailbox};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_conversation};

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

/// Returns Gusta, Bob, Carol and Dave. Bob has blocked the member Carol and retired his mailbox, and Dave has then joined.
async fn join_after_withheld_move(network: &TestNetwork) -> [User; 4] {
    let users = create_users::<4>(network);
    let [gusta, bob, carol, dave] = &users;
    gusta.create_group("team", &["bob", "carol"], TIMEOUT).await.unwrap();
    for user in [bob, carol] {
        accept_invitation(user).await;
    }
    poll_users(&[gusta, bob, carol]).await;
    bob.block_contact(&bob.accept_contact("carol").unwrap()).unwrap();
    retire_mailbox(bob, "default", "new").await;
    pass_retirements(network, &[bob, gusta, carol, dave]).await;
    refill_tokens(network, gusta);
    gusta.add_group_member("team", "dave", TIMEOUT).await.unwrap();
    refill_tokens(network, dave);
    accept_invitation(dave).await;
    exchange_automatic_messages(network, &[gusta, dave]).await;
    users
}

async fn assert_delivery_to_bob(network: &TestNetwork, [gusta, bob, carol, dave]: &[User; 4]) {
    dave.send_message("team", b"text", &Default::default(), TIMEOUT).await.unwrap();
    exchange_automatic_messages(network, &[bob, dave, gusta, carol]).await;
    assert!(!knows_mailbox(carol, bob));
    assert_eq!(list_team_texts(bob), ["text"], "the message went to the retired mailbox");
}

#[tokio::test(start_paused = true)]
async fn a_new_member_is_told_the_route_that_a_block_keeps_out_of_the_list() {
    let network = TestNetwork::new();
    let users = join_after_withheld_move(&network).await;
    exchange_automatic_messages(&network, &[&users[1], &users[3]]).await;
    assert_delivery_to_bob(&network, &users).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_member_reaches_one_with_a_withheld_route_that_has_not_polled_since() {
    let network = TestNetwork::new();
    assert_delivery_to_bob(&network, &join_after_withheld_move(&network).await).await;
}

#[tokio::test(start_paused = true)]
async fn the_members_follow_a_move_of_the_administrator_that_a_block_keeps_out_of_the_list() {
    let network = TestNetwork::new();
    let users = create_team::<4>(&network).await;
    let [gusta, bob, carol, dave] = &users;
    bob.block_contact(&bob.accept_contact("carol").unwrap()).unwrap();
    bob.create_mailbox("new").unwrap();
    bob.move_contact("gusta", "new").unwrap();
    bob.retire_mailbox("default", None, Retirement::Graceful).unwrap();
    pass_retirements(&network, &[bob, gusta, carol, dave]).await;
    assert_delivery_to_bob(&network, &users).await;
}

#[tokio::test(start_paused = true)]
async fn a_block_ends_a_membership_even_if_a_recovery_follows_before_the_other_end_polls() {
    for is_administrator in [false, true] {
        let network = TestNetwork::new();
        let [gusta, bob] = create_team(&network).await;
        let (user, other, name) = if is_administrator { (&gusta, &bob, "bob") } else { (&bob, &gusta, "gusta") };
        user.block_contact(name).unwrap();
        user.send_move_notices(TIMEOUT).await.unwrap();
        user.run_recovery(&get_code(usize::from(!is_administrator)), &Default::default()).await;
        tokio::time::sleep(crate::lost_devices::REVOCATION_DELAY).await;
        exchange_messages(&[user, other]).await;
        assert_eq!(list_members(&gusta), [""; 0], "is_administrator={is_administrator}");
        assert_ne!(get_state(&bob), Some(GroupState::Member), "is_administrator={is_administrator}");
        assert!(!knows_mailbox(other, user), "is_administrator={is_administrator}");
        assert_eq!(user.list_outbox().unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_does_not_end_the_memberships_of_two_identities_at_once() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_team(&network).await;
    gusta.add_contact("pseudonym", &bob.create_mailbox("other").unwrap()).unwrap();
    gusta.create_group("second", &["pseudonym"], TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    bob.accept_group("second", TIMEOUT).await.unwrap();
    exchange_messages(&[&gusta, &bob]).await;
    let count_members = || gusta.list_groups(None).unwrap().iter().map(|group| group.members.len()).sum::<usize>();
    assert_eq!(count_members(), 2);
    bob.block_contact("gusta").unwrap();
    bob.send_move_notices(TIMEOUT).await.unwrap();
    gusta.run_poll(Full).await;
    assert_eq!(count_members(), 1);
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!(count_members(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_membership_outlasts_the_removal_of_its_contact() {
    for (is_administrator, ending) in itertools::iproduct!([false, true], ["block", "attempted block", "leave"]) {
        let (network, case) = (TestNetwork::new(), format!("is_administrator={is_administrator}, ending={ending}"));
        let [gusta, bob] = create_team(&network).await;
        let (user, other, name) = if is_administrator { (&gusta, &bob, "bob") } else { (&bob, &gusta, "gusta") };
        write_to_team(other, "text").await;
        user.run_poll(Full).await;
        user.create_mailbox("new").unwrap();
        user.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
        network.lock().faults.is_device_offline = true;
        match ending {
            "leave" => _ = user.leave_group("team", TIMEOUT).await.unwrap(),
            _ => user.block_contact(name).unwrap(),
        }
        if ending == "attempted block" {
            user.send_move_notices(TIMEOUT).await.unwrap();
        }
        user.remove_contact(name).unwrap();
        assert_eq!((user.list_contacts().unwrap(), list_team_texts(user)), (vec![], vec![]), "{case}");
        network.lock().faults.is_device_offline = false;
        user.run_poll(Full).await;
        let tables = ["outbox_v4", "removed_conversations", "conversation_logs", "unlisted_messages"];
        assert_eq!(tables.map(|table| count_records(user, table)), [0; 4], "{case}");
        other.run_poll(Full).await;
        assert!(get_state(other) == Some(GroupState::Removed) || list_members(other).is_empty(), "not told: {case}");
        assert!(!knows_mailbox(other, user), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_ending_of_a_removed_contact_waits_for_the_check_of_the_contact_list() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_team(&network).await;
    bob.block_contact("gusta").and_then(|()| bob.remove_contact("gusta")).unwrap();
    let bob = bob.restore_identity(20);
    bob.mint_tokens(5);
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!(list_members(&gusta), ["bob"]);
    bob.confirm_contact_list().unwrap();
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!((list_members(&gusta).len(), count_records(&bob, "removed_conversations")), (0, 0));
}

/// A row of `docs/known-issues.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the administrator lacks the acceptance")]
async fn an_offline_acceptance_outlasts_the_removal_of_the_administrators_contact() {
    let network = TestNetwork::new();
    let [gusta, bob] = crate::groups::create_users(&network);
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    exchange_messages(&[&bob]).await;
    network.lock().faults.is_device_offline = true;
    bob.accept_group("team", TIMEOUT).await.unwrap();
    bob.remove_contact("gusta").unwrap();
    network.lock().faults.is_device_offline = false;
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!(list_members(&gusta), ["bob"], "the administrator lacks the acceptance");
}

/// A row of `docs/known-issues.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the member was not told")]
async fn a_member_is_told_when_the_administrator_removes_its_contact_without_a_block() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_team(&network).await;
    let member_state = crate::groups::get_state(&bob);
    gusta.remove_contact("bob").unwrap();
    exchange_messages(&[&gusta, &bob]).await;
    assert_ne!(crate::groups::get_state(&bob), member_state, "the member was not told");
}

/// A row of `docs/known-issues.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the expired removal was not repeated")]
async fn an_expired_removal_is_repeated_after_the_removal_of_the_contact() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_team(&network).await;
    let member_state = crate::groups::get_state(&bob);
    gusta.remove_group_member("team", "bob", TIMEOUT).await.unwrap();
    gusta.remove_contact("bob").unwrap();
    crate::absences::skip_days(&network, 10).await;
    for _ in 0..3 {
        [&gusta, &bob].into_iter().for_each(|user| crate::absences::refill_tokens(&network, user, 20));
        bob.send_message("team", b"text", &Default::default(), TIMEOUT).await.ok();
        exchange_messages(&[&gusta, &bob]).await;
    }
    assert_ne!(crate::groups::get_state(&bob), member_state, "the expired removal was not repeated");
}

#[tokio::test(start_paused = true)]
async fn a_removed_contact_that_has_recovered_leaves_nothing_in_the_outbox() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_team(&network).await;
    bob.block_contact("gusta").and_then(|()| bob.remove_contact("gusta")).unwrap();
    gusta.run_recovery(&get_code(0), &Default::default()).await;
    tokio::time::sleep(crate::lost_devices::REVOCATION_DELAY).await;
    exchange_messages(&[&bob]).await;
    assert_eq!((bob.list_outbox().unwrap(), count_records(&bob, "removed_conversations")), (vec![], 0));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the removal is lost")]
async fn a_removed_member_that_recovers_and_is_blocked_learns_of_its_removal() {
    let network = TestNetwork::new();
    let [gusta, lost_device] = create_team(&network).await;
    let backup = lost_device.copy_identity(20);
    gusta.remove_group_member("team", "bob", TIMEOUT).await.unwrap();
    lost_device.run_poll(Full).await;
    let bob = backup.recover_identity(&get_code(1), 21).await;
    bob.mint_tokens(20);
    gusta.block_contact("bob").unwrap();
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!(get_state(&bob), Some(GroupState::Removed), "the removal is lost");
}
