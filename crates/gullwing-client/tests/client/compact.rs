//! Fragments that travel without their manifest, under forgery and loss.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::Event;
use gullwing_client::PollMode::{Full, Routine};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::{User, create_conversation};

/// The time from a request to its storage relay's response.
pub const ROUND_TRIP_TIME: Duration = Duration::from_millis(250);

/// Runs a routine poll, and returns the simulated time until its last delivery.
pub async fn measure_delivery_time(user: &User) -> Duration {
    let (start, delivery_time) = (Instant::now(), Arc::new(Mutex::new(Duration::MAX)));
    let recorded_time = delivery_time.clone();
    user.set_event_handler(move |event| {
        assert!(matches!(event, Event::Delivered(_)), "{event:?}");
        *recorded_time.lock() = start.elapsed();
    });
    user.run_poll(Routine).await;
    *delivery_time.lock()
}

#[tokio::test(start_paused = true)]
async fn requests_no_manifest_from_honest_holders_even_if_one_responds_in_a_later_poll() {
    let (network, alice, bob) = create_conversation();
    network.set_silent_relays(&alice.save_text("bob", "hello").await[..1]);
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
    network.set_silent_relays(&[]);
    User::open(&network, bob.store.clone(), 3).run_poll(Full).await;
    assert_acknowledged(&network, 1);
    assert_eq!(network.lock().nodes.storage.full_fetch_count, 0);
}

#[tokio::test(start_paused = true)]
async fn any_two_forging_holders_cost_at_most_two_round_trips_and_get_no_receipt() {
    let (_network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    let max_time = measure_delivery_time(&bob).await + 2 * ROUND_TRIP_TIME;
    for fault in [
        StorageFault::CorruptsFragments,
        StorageFault::CorruptsSignatures,
        StorageFault::FalsifiesIndexes,
        StorageFault::InventsEnvelopes,
    ] {
        for indexes in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
            let (network, alice, bob) = create_conversation();
            let holders = alice.save_text("bob", "hello").await;
            let forging_holders = indexes.map(|index| holders[index]);
            network.set_storage_fault(&forging_holders, fault);
            let time = measure_delivery_time(&bob).await;
            assert!(time <= max_time, "{fault:?}, indexes={indexes:?}: time={time:?}, max_time={max_time:?}");
            assert_eq!(bob.list_received_texts(), ["hello"]);
            assert_eq!(bob.count_discarded_envelopes().unwrap(), 0);
            let storage = &network.lock().nodes.storage;
            let paid_relays: BTreeSet<_> = storage.receipts.iter().map(|&(.., relay)| relay).collect();
            let honest_holders = holders.into_iter().filter(|relay| !forging_holders.contains(relay));
            assert_eq!(paid_relays, honest_holders.collect(), "{fault:?}, indexes={indexes:?}");
            assert!(storage.fetch_count <= 24, "{fault:?}: fetch_count={}", storage.fetch_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn invented_envelopes_do_not_pause_the_paging_of_other_holders() {
    let mut times = Vec::new();
    for fault in [StorageFault::ReturnsEmptyPages, StorageFault::InventsEnvelopesAndStalls] {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", &"x".repeat(64 << 10)).await;
        let holders = alice.save_text("bob", &"y".repeat(64 << 10)).await;
        network.set_storage_fault(&holders[..2], fault);
        times.push(measure_delivery_time(&bob).await);
        assert_eq!(bob.list_received_texts().len(), 2);
    }
    assert!(times[1] <= times[0] + ROUND_TRIP_TIME, "times={times:?}");
}

#[tokio::test(start_paused = true)]
async fn one_lost_cell_of_a_send_moves_at_most_one_fragment_out_of_the_routinely_polled_relays() {
    for cell_index in 0..6 {
        let (network, alice, _bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        network.lock().nodes.fragments.values_mut().for_each(Vec::clear);
        network.lock().nodes.cells_until_loss = Some(cell_index);
        alice.save_text("bob", &"x".repeat(2000)).await;
        let nodes = &network.lock().nodes;
        let polled_count: usize = holders[..3].iter().map(|relay| nodes.fragments[relay].len()).sum();
        assert_eq!(nodes.cells_until_loss, None);
        assert!(polled_count >= 5, "cell_index={cell_index}: polled_count={polled_count}, expected at least 5 of 6");
    }
}
