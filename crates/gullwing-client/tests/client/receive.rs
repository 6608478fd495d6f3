//! Polls under silent and lying relays, crashes and long gaps.

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::store::{AccessMode, Store, StoreError, Transaction};
use gullwing_client::{Event, MissingMessage, PollReport};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::assignments::assert_acknowledged_by_asked_holders;
use crate::network::DatagramDelivery::{Complete, Unsupported};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_conversation};

fn list_pending_counts(report: &PollReport) -> Vec<(usize, usize)> {
    report.pending.iter().map(|pending| (pending.available_count, pending.required_count)).collect()
}

pub fn assert_acknowledged(network: &TestNetwork, envelope_count: usize) {
    let nodes = &network.lock().nodes;
    assert_eq!((nodes.count_fragments(), nodes.storage.receipts.len()), (0, 5 * envelope_count));
}

/// Saves one text for Bob at the start of each of `day_count` days.
pub async fn save_daily_texts(alice: &User, day_count: usize) -> Vec<String> {
    let texts: Vec<_> = (0..day_count).map(|day| format!("day {day}")).collect();
    for text in &texts {
        alice.save_text("bob", text).await;
        alice.suspend();
        sleep(DAY).await;
    }
    texts
}

/// Returns the fetches of a routine poll on a new connection, which omits no recently asked holder.
async fn count_routine_fetches(network: &TestNetwork, user: &User) -> usize {
    user.suspend();
    network.lock().nodes.storage.fetch_count = 0;
    assert!(user.run_poll(Routine).await.retry_deadline.is_none());
    network.lock().nodes.storage.fetch_count
}

#[tokio::test(start_paused = true)]
async fn sends_one_cell_for_an_empty_routine_poll_and_widens_after_a_gap() {
    let (network, _, bob) = create_conversation();
    assert_eq!(count_routine_fetches(&network, &bob).await, 3);
    assert_eq!(network.lock().nodes.observations.len(), 1);
    sleep(12 * HOUR - 2 * TIMEOUT).await;
    // At 23:56 the poll also prepares the next address.
    assert_eq!(count_routine_fetches(&network, &bob).await, 10 + 3);
    assert_eq!(count_routine_fetches(&network, &bob).await, 3);
}

#[tokio::test(start_paused = true)]
async fn asks_no_substitutes_for_overloaded_relays() {
    let (network, alice, bob) = create_conversation();
    network.set_storage_fault(&alice.save_text("bob", "hello").await, StorageFault::RefusesFetches);
    // This timeout leaves no time for a retry.
    assert!(bob.poll(Routine, Duration::from_millis(1500)).await.unwrap().retry_deadline.is_some());
    assert_eq!(network.lock().nodes.storage.fetch_count, 3);
}

#[tokio::test(start_paused = true)]
async fn sends_each_holder_one_fetch_and_one_acknowledgement() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    assert_eq!(count_routine_fetches(&network, &bob).await, 5);
    assert_eq!(network.lock().nodes.storage.acknowledgement_count, 5);
    assert_eq!(bob.list_received_texts(), ["hello"]);
    assert_acknowledged(&network, 1);
}

#[tokio::test(start_paused = true)]
async fn delivers_within_the_simulated_latency_target_whichever_relay_is_silent() {
    for relay in TestNetwork::new().genesis.directory.relays.iter().map(|relay| relay.index) {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "hello").await;
        network.set_silent_relays(&[relay]);
        let (start, latencies) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
        let recorded_latencies = latencies.clone();
        bob.set_event_handler(move |event| {
            assert!(matches!(event, Event::Delivered(_)));
            recorded_latencies.lock().push(start.elapsed());
        });
        bob.run_poll(Routine).await;
        assert!(
            matches!(latencies.lock()[..], [latency] if latency <= Duration::from_millis(1500)),
            "{relay:?}: {latencies:?}"
        );
        assert!(start.elapsed() <= Duration::from_millis(2500), "{relay:?}: {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn one_poll_delivers_despite_any_two_lying_holders() {
    let faults = [StorageFault::ReturnsEmptyPages, StorageFault::CorruptsFragments, StorageFault::PagesEndlessly];
    for (mode, fault) in [Routine, Full].into_iter().flat_map(|mode| faults.map(|fault| (mode, fault))) {
        for indexes in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
            let (network, alice, bob) = create_conversation();
            let holders = alice.save_text("bob", "hello").await;
            network.set_storage_fault(&indexes.map(|index| holders[index]), fault);
            assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}, {fault:?}, indexes={indexes:?}");
            let storage = &network.lock().nodes.storage;
            assert_eq!(storage.receipts.len(), if fault == StorageFault::PagesEndlessly { 5 } else { 3 });
            assert!(storage.fetch_count <= 16, "{fault:?}: fetch_count={}", storage.fetch_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_pending_fragments_across_a_restart_and_the_cutoff() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    network.set_silent_relays(&holders[..3]);
    assert_eq!(list_pending_counts(&bob.run_poll(Routine).await), [(2, 3)]);
    bob.suspend();
    sleep(DAY).await;
    network.publish_directory(&[]);
    assert_eq!(list_pending_counts(&bob.run_poll(Full).await), [(2, 3)]);

    network.set_silent_relays(&holders[1..]);
    let report = User::open(&network, bob.store.clone(), 3).run_poll(Routine).await;
    assert_eq!((report.delivered.len(), report.pending.len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn keeps_an_epoch_open_while_the_honest_holders_are_inactive() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    network.set_storage_fault(&holders[3..], StorageFault::ReturnsEmptyPages);
    sleep(DAY).await;
    network.set_silent_relays(&holders[..3]);
    network.publish_directory(&holders[..3]);
    assert!(bob.receive_texts(Full).await.is_empty());
    bob.suspend();
    sleep(DAY).await;
    network.set_silent_relays(&[]);
    network.publish_directory(&holders[..3]);
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn reports_an_incomplete_poll_while_all_holders_are_inactive() {
    for delay in [Duration::ZERO, DAY] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        network.set_silent_relays(&holders);
        network.publish_directory(&holders);
        sleep(delay + HOUR).await;
        network.publish_directory(&[]);
        for _ in 0..2 {
            let report = bob.run_poll(Full).await;
            assert!(
                report.retry_deadline.is_some() && report.delivered.is_empty() && report.answer_count > 0,
                "{report:?}"
            );
            assert_eq!(report.retry_deadline, Some(network.genesis.parameters.calendar.get_expiry(FIRST_EPOCH)));
        }
        sleep(HOUR).await;
        network.set_silent_relays(&[]);
        network.publish_directory(&holders);
        let report = bob.run_poll(Full).await;
        assert_eq!((report.is_complete, report.delivered.len(), report.retry_deadline), (true, 1, None));
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_complete_poll_after_departures_that_left_time_for_repairs() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
    for holder in holders {
        sleep(HOUR).await;
        network.publish_directory(&[holder]);
    }
    assert!(bob.run_poll(Full).await.is_complete);
}

#[tokio::test(start_paused = true)]
async fn reports_a_pending_message_as_missing_once_when_its_epoch_expires() {
    for are_holders_wiped in [true, false] {
        let (network, alice, bob) = create_conversation();
        let lost_holders = &alice.save_text("bob", "hello").await[..3];
        match are_holders_wiped {
            true => network.lock().nodes.fragments.retain(|relay, _| !lost_holders.contains(relay)),
            false => network.set_silent_relays(lost_holders),
        }
        for delay in [DAY, 8 * DAY] {
            let report = bob.run_poll(Full).await;
            assert_eq!((report.pending.len(), report.missing.len()), (1, 0));
            bob.suspend();
            sleep(delay).await;
            network.publish_directory(&[]);
        }
        let report = bob.run_poll(Full).await;
        assert_eq!(report.missing, [MissingMessage { id: None, contact: None, epoch: Some(FIRST_EPOCH) }]);
        assert!(report.pending.is_empty() && bob.run_poll(Full).await.missing.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_updates_a_directory_that_lists_no_active_storage_relay() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    let storage = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == FIRST_EPOCH.phase());
    let storage: Vec<_> = storage.map(|relay| relay.index).collect();
    bob.import_directory(&network.publish_directory(&storage).encode_file()).unwrap();
    sleep(HOUR).await;
    network.publish_directory(&storage);
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn does_not_accept_a_corrupt_response_as_final() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    sleep(DAY).await;
    network.publish_directory(&[]);
    network.set_storage_fault(&holders, StorageFault::CorruptsFragments);
    assert!(bob.receive_texts(Full).await.is_empty());
    network.lock().nodes.storage.faults.clear();
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn receives_seven_epochs_in_one_poll_and_then_asks_only_for_the_current_one() {
    for (has_validators, mode) in [(true, Routine), (false, Routine), (true, Full)] {
        let (network, alice, bob) = create_conversation();
        let texts = save_daily_texts(&alice, 7).await;
        if has_validators {
            network.publish_directory(&[]);
        }
        assert_eq!(bob.receive_texts(mode).await, texts);
        match mode {
            Routine => assert_acknowledged_by_asked_holders(&network, texts.len()),
            _ => assert_acknowledged(&network, texts.len()),
        }
        // The current epoch may have deferred the relays that it shares with past ones.
        network.lock().nodes.storage.fetched_epochs.clear();
        sleep(HOUR / 6).await;
        bob.run_poll(Routine).await;
        assert!(network.lock().nodes.storage.fetched_epochs.values().flatten().all(|&epoch| epoch == FIRST_EPOCH + 7));
        assert_eq!(count_routine_fetches(&network, &bob).await, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn pages_a_backlog_with_a_silent_holder_and_lost_cells() {
    let (network, alice, bob) = create_conversation();
    let texts: Vec<_> = (0..8).map(|index| index.to_string().repeat(64 << 10)).collect();
    let mut holders = Vec::new();
    for text in &texts {
        holders = alice.save_text("bob", text).await;
    }
    network.set_silent_relays(&holders[..1]);
    network.lock().faults.loss_probability = 0.01;
    assert!(bob.receive_texts(Routine).await == texts);
}

#[tokio::test(start_paused = true)]
async fn a_follower_emits_a_backlog_of_several_pages_and_epochs_in_order() {
    let (_network, alice, bob) = create_conversation();
    let texts: Vec<_> = (0..100).map(|index| index.to_string()).collect();
    for (index, text) in texts.iter().enumerate() {
        alice.save_text("bob", text).await;
        sleep(if index == 70 { DAY } else { Duration::ZERO }).await;
    }
    let emitted_texts = Arc::new(Mutex::new(Vec::new()));
    let recorded_texts = Arc::clone(&emitted_texts);
    bob.set_event_handler(move |event| {
        if let Event::Delivered(delivery) = event {
            recorded_texts.lock().push(String::from_utf8(delivery.message.body).unwrap());
        }
    });
    tokio::time::timeout(Duration::from_secs(10), bob.follow()).await.unwrap_err();
    assert_eq!(*emitted_texts.lock(), texts);
}

#[tokio::test(start_paused = true)]
async fn a_complete_poll_emits_its_messages_although_a_follower_is_still_waiting() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    bob.set_event_handler(move |event| drop(sender.send(event)));
    network.lock().faults.queueing_delay = HOUR;
    // The follower's fetch is not polled again, like one that waits for lost cells.
    let mut follower = std::pin::pin!(bob.follow());
    tokio::time::timeout(Duration::from_millis(400), &mut follower).await.unwrap_err();
    network.lock().faults.queueing_delay = Duration::ZERO;
    assert!(bob.run_poll(Full).await.is_complete);
    assert!(matches!(events.try_recv(), Ok(Event::Delivered(_))));
}

#[tokio::test(start_paused = true)]
async fn continues_a_backlog_over_polls_with_short_timeouts() {
    let (_network, alice, bob) = create_conversation();
    let text = "x".repeat(64 << 10);
    alice.save_text("bob", &text).await;
    let timeout = Duration::from_millis(1200);
    let report = bob.poll(Routine, timeout / 2).await.unwrap();
    assert!(
        report.retry_deadline.is_some()
            && report.delivered.is_empty()
            && report.pending.iter().any(|pending| pending.id.is_some())
    );
    for _ in 0..4 {
        bob.suspend();
        let start = Instant::now();
        bob.poll(Routine, timeout).await.unwrap();
        assert!(start.elapsed() <= timeout);
    }
    assert!(bob.list_received_texts() == [text]);
}

#[tokio::test(start_paused = true)]
async fn neither_delivers_nor_pays_twice_for_stale_and_copied_fragments() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    let fragments = network.lock().nodes.fragments.clone();
    bob.delete_message(bob.run_poll(Full).await.delivered[0].message.id).unwrap();
    let rotated = (0..5).map(|index| (holders[index], fragments[&holders[(index + 1) % 5]].clone()));
    network.lock().nodes.fragments = rotated.collect();
    assert_eq!(bob.run_poll(Full).await, PollReport { is_complete: true, answer_count: 10, ..PollReport::default() });
    assert_acknowledged(&network, 1);
}

#[tokio::test(start_paused = true)]
async fn repeats_an_acknowledgement_with_the_authorization_that_a_holder_lacks() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    network.set_storage_fault(&holders[..2], StorageFault::EvictsChannels);
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
    assert_acknowledged(&network, 1);
    assert_eq!(network.lock().nodes.storage.acknowledgement_count, 7);
}

#[tokio::test(start_paused = true)]
async fn pays_a_holder_after_a_restart_even_if_it_has_deleted_the_fragment() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    network.set_storage_fault(&holders[..1], StorageFault::RefusesAcknowledgements);
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
    assert_eq!(network.lock().nodes.storage.receipts.len(), 4);
    network.lock().nodes.storage.faults.clear();
    network.lock().nodes.fragments.clear();
    sleep(TIMEOUT).await;
    User::open(&network, bob.store.clone(), 3).run_poll(Routine).await;
    assert_acknowledged(&network, 1);
}

#[tokio::test(start_paused = true)]
async fn delivers_once_to_overlapping_polls_of_two_clients_on_one_store() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "hello").await;
        let second_process = User::open(&network, bob.store.clone(), 3);
        let polls = [&bob, &bob, &bob, &second_process].map(|user| user.receive_texts(mode));
        assert_eq!(futures::future::join_all(polls).await.concat(), ["hello"]);
        assert_acknowledged(&network, 1);
    }
}

/// Fails every write transaction after the first `remaining_count`, as if the process had been killed.
struct FailingStore {
    inner: Arc<dyn Store>,
    remaining_count: AtomicIsize,
}

impl Store for FailingStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        if mode == AccessMode::Write && self.remaining_count.fetch_sub(1, Ordering::Relaxed) <= 0 {
            return Err(StoreError::Backend("injected failure".into()));
        }
        self.inner.begin_transaction(mode)
    }
}

#[tokio::test(start_paused = true)]
async fn stores_each_message_once_after_a_crash_at_any_transaction() {
    let texts = ["short".to_owned(), "long ".repeat(400)];
    for write_count in 1.. {
        let (network, alice, bob) = create_conversation();
        for text in &texts {
            alice.save_text("bob", text).await;
        }
        let store = Arc::new(FailingStore { inner: bob.store.clone(), remaining_count: isize::MAX.into() });
        let crashing_process = User::open(&network, store.clone(), 3);
        store.remaining_count.store(write_count - 1, Ordering::Relaxed);
        let has_finished = crashing_process.poll(Routine, TIMEOUT).await.is_ok();
        drop(crashing_process);

        bob.run_poll(Full).await;
        assert_eq!(bob.list_received_texts(), texts, "write_count={write_count}");
        let capacity = network.genesis.parameters.coding.body_capacity();
        let envelope_count: usize = texts.iter().map(|text| text.len().div_ceil(capacity)).sum();
        assert_acknowledged(&network, envelope_count);
        if has_finished {
            assert!(write_count > 3, "the poll made only {write_count} writes");
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn holders_with_unreadable_slots_serve_their_whole_backlog_and_leave_the_poll_incomplete() {
    let (network, alice, bob) = create_conversation();
    for index in 0..200 {
        let holders = alice.save_text("bob", &index.to_string()).await.into_iter();
        network.lock().nodes.storage.faults.extend(holders.map(|relay| (relay, StorageFault::RefusesLowRanges)));
    }
    network.publish_directory(&[]);
    let report = bob.run_poll(gullwing_client::PollMode::Full).await;
    assert_eq!((report.delivered.len(), report.is_complete), (200, false));
}

#[tokio::test(start_paused = true)]
async fn a_follower_reports_a_silent_outage() {
    for (datagrams, is_published, start_s) in itertools::iproduct!([Unsupported, Complete], [false, true], [0, 5, 70]) {
        let (network, _alice, bob) = create_conversation();
        network.lock().faults.datagrams = datagrams;
        if is_published {
            bob.publish_mailbox("default").unwrap();
        }
        let relays = Vec::from_iter(network.genesis.directory.relays.iter().map(|relay| relay.index));
        let toggle_outage = async {
            sleep(Duration::from_secs(start_s)).await;
            for (silent_relays, is_connected) in [(&relays[..], false), (&[], true)] {
                network.set_silent_relays(silent_relays);
                let start_time = Instant::now();
                while bob.is_connected() != Some(is_connected) {
                    assert!(start_time.elapsed() < TIMEOUT, "is_connected={is_connected}, start_s={start_s}");
                    sleep(Duration::from_secs(1)).await;
                }
            }
        };
        tokio::select! {
            result = bob.follow() => panic!("{result:?}"),
            () = toggle_outage => {}
        }
    }
}
