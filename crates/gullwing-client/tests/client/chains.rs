//! Which requests a client chains, and what a lying relay of a chain achieves.

use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Routine};
use gullwing_protocol::directory::RelayIndex;
use gullwing_transport::cell::Destination;
use itertools::{Itertools as _, iproduct};
use tokio::time::sleep;

use crate::network::TestNetwork;
use crate::storage::StorageFault;
use crate::user::{User, create_conversation};

/// It exceeds the interval below which a poll asks one holder.
const POLL_INTERVAL: Duration = Duration::from_secs(20);

/// Returns Alice, Bob and the holders of his address, after a delivery.
async fn create_used_conversation() -> (TestNetwork, User, User, Vec<RelayIndex>) {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "first").await;
    assert_eq!(bob.receive_texts(Full).await, ["first"]);
    (network, alice, bob, holders)
}

/// Returns the relays of each chain of one poll.
async fn list_chains(network: &TestNetwork, user: &User, mode: PollMode) -> Vec<Vec<Destination>> {
    sleep(POLL_INTERVAL).await;
    network.lock().nodes.observations.clear();
    assert_eq!(user.run_poll(mode).await.retry_deadline, None);
    let observations = std::mem::take(&mut network.lock().nodes.observations);
    observations.into_iter().filter(|cell| cell.is_chained).map(|cell| cell.destinations).collect()
}

#[tokio::test(start_paused = true)]
async fn chains_only_the_top_three_relays_of_a_routine_poll() {
    let (network, _, bob, holders) = create_used_conversation().await;
    let expected = [holders[..3].iter().copied().map(Destination::Relay).collect_vec()];
    assert_eq!(list_chains(&network, &bob, Routine).await, expected);
    assert!(list_chains(&network, &bob, Full).await.is_empty());
    network.lock().faults.silent_relays.insert(holders[1]);
    network.lock().faults.is_silence_detected = true;
    assert_eq!(list_chains(&network, &bob, Routine).await, expected);
    // The other relays must not learn which one the client now avoids.
    assert!(list_chains(&network, &bob, Routine).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_forged_chain_and_a_second_liar_hide_no_message_and_cost_no_honest_holder_its_receipts() {
    for (forger, liar, is_refused) in iproduct!(0..3, 0..5, [false, true]).filter(|(forger, liar, _)| forger != liar) {
        let (network, alice, bob, holders) = create_used_conversation().await;
        network.lock().faults.chain_forger = Some(holders[forger]);
        network.lock().faults.is_chain_refused = is_refused;
        network.set_storage_fault(&[holders[forger], holders[liar]], StorageFault::ReturnsEmptyPages);
        for (index, text) in ["second", "third"].into_iter().enumerate() {
            sleep(POLL_INTERVAL).await;
            alice.save_text("bob", text).await;
            assert_eq!(bob.receive_texts(Routine).await, [text], "forger={forger}, liar={liar}");
            assert_eq!(network.lock().nodes.storage.receipts.len(), 8 + 3 * index, "forger={forger}, liar={liar}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_circuit_uses_no_chain_for_two_minutes_after_a_forged_one() {
    for is_refused in [false, true] {
        let (network, _, bob, holders) = create_used_conversation().await;
        network.lock().faults.chain_forger = Some(holders[2]);
        network.lock().faults.is_chain_refused = is_refused;
        let mut chain_counts = Vec::new();
        for _ in 0..7 {
            chain_counts.push(list_chains(&network, &bob, Routine).await.len());
        }
        assert_eq!(chain_counts, [1, 0, 0, 0, 0, 0, 1]);
    }
}
