//! Senders whose data directory is replaced by an older copy. Unlike a restore, that keeps the stream and reuses numbers.

use std::time::Duration;

use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::Event;
use gullwing_client::PollMode::{Full, Routine};
use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::delivery::{list_delivery_states, lose_text};
use crate::move_backlogs::deliver_backlog;
use crate::moves::{send_delayed_messages, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{User, create_mutual_contacts};

const SCENARIO_COUNT: u64 = 16;
const MAX_EXCHANGE_COUNT: usize = 3;

/// [`User::copy_identity`] or [`User::restore_identity`].
type Rollback = fn(&User, u64) -> User;

/// Returns Alice, who has gone back to her latest backup and lost messages at random, and Bob.
pub async fn create_random_branches(roll_back: Rollback, seed: u64) -> (TestNetwork, User, User) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (network, mut alice, bob) = create_mutual_contacts();
    let mut backup = alice.copy_identity(10);
    for index in 0..24 {
        match rng.random_range(0..8) {
            0 => backup = alice.copy_identity(100 + index),
            1 => alice = roll_back(&backup, 200 + index),
            _ => {}
        }
        if rng.random_ratio(1, 3) {
            lose_text(&network, &alice, "lost").await;
        } else {
            alice.save_text("bob", "delivered").await;
            bob.run_poll(Routine).await;
        }
    }
    for _ in 0..64 {
        alice.save_text("bob", "delivered").await;
    }
    (network, alice, bob)
}

/// Returns Alice, who has forgotten messages, then lost some and then saved 70, and Bob.
pub async fn create_fork_below_gap(
    roll_back: Rollback,
    forgotten_count: usize,
    lost_count: usize,
) -> (TestNetwork, User, User) {
    let (network, alice, bob) = create_mutual_contacts();
    for _ in 0..2 {
        alice.save_text("bob", "in the backup").await;
    }
    let restored = roll_back(&alice, 3);
    for _ in 0..forgotten_count {
        alice.save_text("bob", "forgotten").await;
    }
    bob.run_poll(Full).await;
    for _ in 0..lost_count {
        lose_text(&network, &restored, "lost").await;
    }
    for _ in 0..70 {
        restored.save_text("bob", "after the gap").await;
    }
    (network, restored, bob)
}

/// Lets Bob reply, and Alice answer, until all her messages are confirmed. Asserts that none is confirmed before its
/// delivery, and that it takes at most `MAX_EXCHANGE_COUNT` replies.
async fn assert_exact_confirmations(network: &TestNetwork, alice: &User, bob: &User, context: &str) {
    for _ in 0..MAX_EXCHANGE_COUNT {
        bob.run_poll(Full).await;
        bob.save_text("alice", "reply").await;
        for user in [alice, bob, alice] {
            network.publish_directory(&[]);
            user.run_poll(Full).await;
            let received = bob.list_history(None).unwrap();
            for message in alice.list_history(None).unwrap() {
                assert!(
                    message.delivery != Some(Confirmed) || received.iter().any(|other| other.id == message.id),
                    "false confirmation: {context}"
                );
            }
            send_delayed_messages(user).await;
        }
        if list_delivery_states(alice).iter().all(|state| *state == Confirmed) {
            return;
        }
        alice.save_text("bob", "answer").await;
    }
    panic!("unconfirmed messages: {context}: {:?}", list_delivery_states(alice));
}

#[tokio::test(start_paused = true)]
async fn exactly_the_delivered_messages_are_confirmed_after_rollbacks_and_losses() {
    for seed in 0..SCENARIO_COUNT {
        let (network, alice, bob) = create_random_branches(User::copy_identity, seed).await;
        assert_exact_confirmations(&network, &alice, &bob, &format!("seed={seed}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_confirmed_although_the_successors_of_its_last_message_are_lost() {
    for (forgotten_count, lost_count) in [(2, 40), (70, 1), (25, 25), (40, 40)] {
        let (network, copy, bob) = create_fork_below_gap(User::copy_identity, forgotten_count, lost_count).await;
        let context = format!("forgotten_count={forgotten_count}, lost_count={lost_count}");
        assert_exact_confirmations(&network, &copy, &bob, &context).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_forgotten_messages_above_gaps_is_confirmed() {
    for (gap_count, forgotten_count) in [(1, 50), (1, 62), (10, 53), (20, 43)] {
        let (network, alice, bob) = create_mutual_contacts();
        for _ in 0..gap_count {
            alice.save_text("bob", "below a gap").await;
            bob.run_poll(Full).await;
            lose_text(&network, &alice, "lost").await;
        }
        alice.save_text("bob", "in the copy").await;
        let copy = alice.copy_identity(3);
        for _ in 0..forgotten_count {
            alice.save_text("bob", "forgotten").await;
        }
        let context = format!("gap_count={gap_count}, forgotten_count={forgotten_count}");
        assert_exact_confirmations(&network, &copy, &bob, &context).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_arrival_order_after_rollbacks_causes_a_false_report_or_prevents_a_confirmation() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, mut alice, bob) = create_mutual_contacts();
        let (mut copies, mut texts) = (vec![alice.copy_identity(10)], Vec::new());
        for index in 0..12 {
            match rng.random_range(0..4) {
                0 => copies.push(alice.copy_identity(20 + index)),
                1 => alice = copies.choose(&mut rng).unwrap().copy_identity(40 + index),
                _ => {}
            }
            texts.push(format!("{index:02}"));
            alice.save_text("bob", texts.last().unwrap()).await;
            sleep(Duration::from_secs(5)).await;
        }
        let (mut envelopes, events) = (take_envelopes(&network), bob.record_events());
        envelopes.shuffle(&mut rng);
        deliver_backlog(&network, &bob, &envelopes).await;
        assert_eq!(bob.list_received_texts(), texts, "seed={seed}");
        assert!(!events.try_iter().any(|event| matches!(event, Event::Missing(_))), "seed={seed}");
        assert_exact_confirmations(&network, &alice, &bob, &format!("seed={seed}")).await;
    }
}

/// Bob has the numbers 1 and 4 of the first copy, and 2 of the second.
#[tokio::test(start_paused = true)]
async fn the_messages_of_two_copies_without_a_common_number_are_ordered_by_time() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "1").await;
    bob.run_poll(Full).await;
    let copy = alice.copy_identity(3);
    for _ in 0..2 {
        lose_text(&network, &alice, "lost").await;
    }
    alice.save_text("bob", "2").await;
    copy.save_text("bob", "3").await;
    bob.run_poll(Full).await;
    assert_eq!(bob.list_received_texts(), ["1", "2", "3"], "the history is out of order");
}

/// The same as above, and then the numbers 2 and 3 of the first copy arrive, which show the fork.
#[tokio::test(start_paused = true)]
async fn a_common_number_orders_the_earlier_arrivals_of_two_copies_by_time() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "1").await;
    bob.run_poll(Full).await;
    let (copy, mut envelopes) = (alice.copy_identity(3), Vec::new());
    for (sender, text) in [(&alice, "2"), (&alice, "3"), (&alice, "4"), (&copy, "5")] {
        sender.save_text("bob", text).await;
        envelopes.extend(take_envelopes(&network));
    }
    envelopes.rotate_right(2);
    deliver_backlog(&network, &bob, &envelopes).await;
    assert_eq!(bob.list_received_texts(), ["1", "2", "3", "4", "5"], "the history is out of order");
}

/// Bob loses three messages by going back in time. Alice has forgotten either the one that shows it, or three earlier ones.
#[tokio::test(start_paused = true)]
async fn the_messages_that_a_recipient_has_lost_are_repeated_although_their_sender_went_back_too() {
    for (is_restore, is_sender_first) in iproduct!([true, false], [false, true]) {
        let (network, mut alice, bob) = create_mutual_contacts();
        let take_snapshot = |user: &User, seed| {
            let snapshot = if is_restore { user.restore_identity(seed) } else { user.copy_identity(seed) };
            snapshot.confirm_contact_list().map(|()| snapshot).unwrap()
        };
        let texts = ["first", "second", "third"];
        if is_sender_first {
            let snapshot = take_snapshot(&alice, 3);
            for _ in texts {
                alice.save_text("bob", "earlier").await;
            }
            bob.run_poll(Full).await;
            alice = snapshot;
        }
        let old_bob = take_snapshot(&bob, 4);
        for text in texts {
            alice.save_text("bob", text).await;
        }
        assert_eq!(bob.receive_texts(Full).await, texts);
        let snapshot = take_snapshot(&alice, 5);
        alice.save_text("bob", "fourth").await;
        let alice = if is_sender_first { alice } else { snapshot };
        let context = format!("is_restore={is_restore}, is_sender_first={is_sender_first}");
        network.publish_directory(&[]);
        assert_eq!(old_bob.run_poll(Full).await.missing.len(), texts.len(), "{context}");
        assert_exact_confirmations(&network, &alice, &old_bob, &context).await;
    }
}
