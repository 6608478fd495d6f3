//! Files whose transfer is interrupted, or whose recipient erases a part.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::store::{AccessMode, SqliteStore};
use gullwing_client::{Client, ClientOptions, DeliveryState, Event, MessageId, OutgoingFile, SendOptions, SendStatus};
use gullwing_protocol::message::CHUNK_LENGTH;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::{build_file, count_records, get_last_message, save_file};
use crate::absences::{exchange_messages, refill_tokens, skip_days};
use crate::groups::create_team;
use crate::indexes::observed_store::ObservedStore;
use crate::moves::{Envelope, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::store::PASSPHRASE;
use crate::user::{TIMEOUT, User, create_mutual_contacts};

pub fn restore_envelopes(network: &TestNetwork, envelopes: impl IntoIterator<Item = Envelope>) {
    for (relay, fragments) in envelopes.into_iter().flatten() {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
}

/// Lets `user` fetch the first `fraction` of the current epoch's envelopes, in the order of `rng` if there is one.
pub async fn fetch_fraction(network: &TestNetwork, user: &User, fraction: f64, rng: Option<&mut StdRng>) {
    let epoch = network.genesis.parameters.calendar.get_epoch(network.get_time());
    let is_current =
        |envelope: &Envelope| envelope.values().flatten().all(|other| other.manifest.public.epoch == epoch);
    let (mut envelopes, earlier_envelopes): (Vec<_>, Vec<_>) =
        take_envelopes(network).into_iter().partition(is_current);
    rng.into_iter().for_each(|rng| envelopes.shuffle(rng));
    let later_envelopes = envelopes.split_off((envelopes.len() as f64 * fraction) as usize);
    restore_envelopes(network, earlier_envelopes.into_iter().chain(envelopes));
    user.run_poll(Full).await;
    restore_envelopes(network, later_envelopes);
}

/// Starts sending `file` to `bob` on a slow link, and stops after `duration`. Returns the id of its message.
async fn interrupt_send(network: &TestNetwork, user: &User, file: &OutgoingFile, duration: Duration) -> MessageId {
    user.mint_tokens(user.compute_file_cost("bob", file.content.len()).unwrap());
    network.lock().faults.byte_duration = Duration::from_micros(20);
    timeout(duration, user.send_file("bob", file, &SendOptions::default(), TIMEOUT)).await.ok();
    user.suspend();
    network.lock().faults.byte_duration = Duration::ZERO;
    get_last_message(user).id
}

async fn resend_file(network: &TestNetwork, user: &User, id: MessageId) {
    skip_days(network, 0).await;
    refill_tokens(network, user, 140);
    assert_eq!(user.resend_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
}

/// Returns the `delivery` of the message `id` of `alice`, once she has a new header of `bob`.
async fn query_delivery(network: &TestNetwork, [alice, bob]: [&User; 2], id: MessageId) -> DeliveryState {
    skip_days(network, 0).await;
    refill_tokens(network, bob, 3);
    assert_eq!(bob.send("alice", b"reply", TIMEOUT).await.unwrap().status, SendStatus::Saved);
    alice.run_poll(Full).await;
    alice.list_history(None).unwrap().into_iter().find(|message| message.id == id).unwrap().delivery.unwrap()
}

#[derive(Debug, Clone, Copy)]
enum Erasure {
    ClearHistory,
    RemoveContact,
    ReplaceLink,
    RestoreBackup,
}

const ERASURES: [Erasure; 4] =
    [Erasure::ClearHistory, Erasure::RemoveContact, Erasure::ReplaceLink, Erasure::RestoreBackup];

/// Separates `bob` from the chunks that he has, which have a timer. Returns the directory of his new store, if any.
async fn apply_erasure(network: &TestNetwork, alice: &User, bob: &mut User, erasure: Erasure) -> Option<TempDir> {
    match erasure {
        Erasure::ClearHistory => _ = bob.delete_conversation("alice").unwrap(),
        Erasure::RemoveContact => {
            bob.remove_contact("alice").unwrap();
            bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        }
        Erasure::ReplaceLink => {
            let name = format!("work-{}", bob.list_mailboxes().unwrap().len());
            bob.create_mailbox(&name).unwrap();
            alice.add_contact("bob", &bob.get_link(Some(&name)).unwrap()).unwrap();
        }
        Erasure::RestoreBackup => {
            let (directory, backup) = (tempfile::tempdir().unwrap(), bob.create_backup(PASSPHRASE).await.unwrap());
            let path = directory.path().join("restored");
            Client::restore_backup(&path, PASSPHRASE, backup, ClientOptions::default()).await.unwrap();
            let seed = network.get_time().0;
            *bob = User::open(network, Arc::new(SqliteStore::open(&path, PASSPHRASE).unwrap()), seed);
            bob.confirm_contact_list().unwrap();
            return Some(directory);
        }
    }
    None
}

async fn create_timed_contacts(seconds: u32) -> (TestNetwork, User, User) {
    let (network, alice, bob) = create_mutual_contacts();
    alice.mint_tokens(2);
    alice.set_timer("bob", Some(seconds), TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    (network, alice, bob)
}

#[tokio::test(start_paused = true)]
async fn one_resend_completes_a_file_of_which_the_recipient_has_erased_acknowledged_chunks() {
    for (erasure, has_descriptor) in itertools::iproduct!(ERASURES, [false, true]) {
        let (network, alice, mut bob) = create_timed_contacts(u32::MAX).await;
        let (file, context) = (build_file(4 * CHUNK_LENGTH), format!("{erasure:?}, has_descriptor={has_descriptor}"));
        let id = save_file(&alice, "bob", &file).await;
        let mut envelopes = take_envelopes(&network);
        let later_envelopes = Vec::from_iter(envelopes.drain(40..65 - usize::from(has_descriptor)));
        restore_envelopes(&network, envelopes);
        bob.run_poll(Full).await;
        assert!(count_records(&bob, "file_chunks") > 0, "{context}");
        let _directory = apply_erasure(&network, &alice, &mut bob, erasure).await;
        if !matches!(erasure, Erasure::ReplaceLink) {
            restore_envelopes(&network, later_envelopes);
        }
        bob.run_poll(Full).await;
        assert_ne!(query_delivery(&network, [&alice, &bob], id).await, DeliveryState::Confirmed, "{context}");
        resend_file(&network, &alice, id).await;
        bob.run_poll(Full).await;
        assert!(bob.read_file(id).is_ok_and(|content| content == file.content), "{context}");
        assert_eq!(query_delivery(&network, [&alice, &bob], id).await, DeliveryState::Confirmed, "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_file_is_deliverable_for_the_whole_retention_after_its_save() {
    for day_count in [1, 6] {
        let (network, alice, bob) = create_mutual_contacts();
        let file = build_file(8 * CHUNK_LENGTH);
        let id = interrupt_send(&network, &alice, &file, Duration::from_secs(7)).await;
        assert!(get_last_message(&alice).saved_length.unwrap() > 0);
        skip_days(&network, day_count).await;
        resend_file(&network, &alice, id).await;
        skip_days(&network, 7).await;
        bob.run_poll(Full).await;
        assert!(bob.read_file(id).is_ok_and(|content| content == file.content), "day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_needs_more_than_a_day_arrives_and_is_saved_at_its_confirmation() {
    for has_moved in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        let file = build_file(8 * CHUNK_LENGTH);
        let id = interrupt_send(&network, &alice, &file, Duration::from_secs(5)).await;
        for _ in 0..6 {
            skip_days(&network, 1).await;
            refill_tokens(&network, &alice, 140);
            network.lock().faults.byte_duration = Duration::from_micros(20);
            timeout(Duration::from_secs(7), alice.retry_outbox(TIMEOUT)).await.ok();
            alice.suspend();
        }
        network.lock().faults.byte_duration = Duration::ZERO;
        bob.run_poll(Full).await;
        assert!(get_last_message(&alice).is_pending && bob.read_file(id).unwrap() == file.content);
        has_moved.then(|| bob.create_mailbox("new").and_then(|_| bob.move_contact("alice", "new")).unwrap());
        assert_eq!(query_delivery(&network, [&alice, &bob], id).await, DeliveryState::Confirmed);
        alice.retry_outbox(TIMEOUT).await.unwrap();
        assert_eq!(alice.list_outbox().unwrap(), [], "has_moved={has_moved}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_does_not_shorten_the_wait_for_saved_chunks() {
    let (network, alice, bob) = create_timed_contacts(3600).await;
    let file = build_file(4 * CHUNK_LENGTH);
    let id = interrupt_send(&network, &alice, &file, Duration::from_secs(4)).await;
    bob.run_poll(Full).await;
    assert!(count_records(&bob, "file_chunks") > 0 && bob.read_file(id).is_err());
    resend_file(&network, &alice, id).await;
    skip_days(&network, 7).await;
    bob.list_history(None).unwrap();
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).unwrap() == file.content);
}

#[tokio::test(start_paused = true)]
async fn a_complete_poll_erases_a_timed_file_that_its_sender_has_withdrawn() {
    let (network, alice, bob) = create_timed_contacts(3600).await;
    interrupt_send(&network, &alice, &build_file(4 * CHUNK_LENGTH), Duration::from_secs(4)).await;
    let events = bob.record_events();
    for (day_count, has_chunks) in [(0, true), (2, false)] {
        skip_days(&network, day_count).await;
        bob.run_poll(Full).await;
        assert_eq!(count_records(&bob, "file_chunks") > 0, has_chunks, "day_count={day_count}");
    }
    assert!(events.try_iter().any(|event| matches!(event, Event::Missing(_))));
}

#[tokio::test(start_paused = true)]
async fn only_the_first_parts_of_a_backlog_of_chunks_stay_at_the_relays() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(64 * CHUNK_LENGTH);
    let id = save_file(&alice, "bob", &file).await;
    fetch_fraction(&network, &bob, 0.5, Some(&mut StdRng::seed_from_u64(0))).await;
    assert!(count_records(&bob, "envelope_acknowledgements") <= 256 && count_records(&bob, "manifests") <= 257);
    let envelopes = take_envelopes(&network);
    assert!(envelopes.len() <= 513 + 256, "envelope_count={}", envelopes.len());
    restore_envelopes(&network, envelopes);
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).unwrap() == file.content);
    assert_eq!((count_records(&bob, "envelope_acknowledgements"), take_envelopes(&network).len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_device_that_is_lost_before_it_has_a_chunk_leaves_a_short_file_to_its_successor() {
    let (network, alice, lost_device) = create_mutual_contacts();
    let (file, bob) = (build_file(12 * CHUNK_LENGTH), lost_device.restore_identity(9));
    let id = save_file(&alice, "bob", &file).await;
    let mut envelopes = take_envelopes(&network);
    let descriptor = envelopes.pop();
    restore_envelopes(&network, envelopes);
    fetch_fraction(&network, &lost_device, 0.5, Some(&mut StdRng::seed_from_u64(0))).await;
    restore_envelopes(&network, descriptor);
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).unwrap() == file.content);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_one_identity_has_shown_is_confirmed_by_another_only_with_its_chunks_and_is_shown_once() {
    let (network, alice, mut bob) = create_mutual_contacts();
    let id = save_file(&alice, "bob", &build_file(2 * CHUNK_LENGTH)).await;
    bob.run_poll(Full).await;
    apply_erasure(&network, &alice, &mut bob, Erasure::ReplaceLink).await;
    resend_file(&network, &alice, id).await;
    let mut envelopes = take_envelopes(&network);
    let chunk_envelopes = Vec::from_iter(envelopes.drain(8..24));
    for (envelopes, expected_count) in [(envelopes, 1), (chunk_envelopes, 0)] {
        restore_envelopes(&network, envelopes);
        assert_eq!(bob.run_poll(Full).await.delivered, []);
        assert_eq!(count_records(&bob, "unacknowledged_messages"), expected_count);
    }
    assert_eq!((count_records(&bob, "file_chunks"), count_records(&bob, "withheld_messages")), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn erased_chunks_are_repeated_without_a_resend() {
    let erasures = [Erasure::ClearHistory, Erasure::RemoveContact, Erasure::RestoreBackup];
    for (erasure, has_descriptor) in itertools::iproduct!(erasures, [false, true]) {
        let (network, alice, mut bob) = create_timed_contacts(u32::MAX).await;
        let (file, context) = (build_file(4 * CHUNK_LENGTH), format!("{erasure:?}, has_descriptor={has_descriptor}"));
        let id = save_file(&alice, "bob", &file).await;
        let mut envelopes = take_envelopes(&network);
        let later_envelopes = Vec::from_iter(envelopes.drain(40..65 - usize::from(has_descriptor)));
        restore_envelopes(&network, envelopes);
        bob.run_poll(Full).await;
        let _directory = apply_erasure(&network, &alice, &mut bob, erasure).await;
        restore_envelopes(&network, later_envelopes);
        skip_days(&network, 1).await;
        // A chunk that lacks a part is repeated first, and the confirmed ones once it has arrived.
        for _ in 0..2 {
            refill_tokens(&network, &alice, 70);
            exchange_messages(&network, [&bob, &alice]).await;
            query_delivery(&network, [&alice, &bob], id).await;
            exchange_messages(&network, [&alice, &bob]).await;
        }
        assert!(bob.read_file(id).is_ok_and(|content| content == file.content), "the file needs a resend: {context}");
        assert_eq!(query_delivery(&network, [&alice, &bob], id).await, DeliveryState::Confirmed, "{context}");
    }
}

/// Returns whether a group's file arrives after its recipient has restored a backup that lacks a part of it.
async fn repeat_erased_group_file(is_sender_removed: bool) -> bool {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    let (backup, file) = (carol.copy_identity(20), build_file(4 * CHUNK_LENGTH));
    save_file(&bob, "team", &file).await;
    gusta.run_poll(Full).await;
    fetch_fraction(&network, &carol, 0.5, None).await;
    if is_sender_removed {
        gusta.remove_group_member("team", "bob", TIMEOUT).await.unwrap();
    }
    let carol = backup.restore_identity(21);
    carol.confirm_contact_list().unwrap();
    let copies = get_last_message(&bob).copies;
    skip_days(&network, 1).await;
    for user in [&gusta, &bob, &carol] {
        refill_tokens(&network, user, 140);
    }
    exchange_messages(&network, [&carol, &bob]).await;
    for copy in copies {
        // It fails for a confirmed copy, and after the removal.
        let _result = bob.resend_message(copy.id, TIMEOUT).await;
    }
    exchange_messages(&network, [&bob, &carol]).await;
    let messages = carol.list_history(None).unwrap();
    messages.iter().any(|message| carol.read_file(message.id).is_ok_and(|content| content == file.content))
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the former member's file has not arrived")]
async fn erased_chunks_are_repeated_after_the_removal_of_their_sender() {
    assert!(repeat_erased_group_file(false).await, "the member's file has not arrived");
    assert!(repeat_erased_group_file(true).await, "the former member's file has not arrived");
}

#[tokio::test(start_paused = true)]
async fn the_chunks_of_an_interrupted_send_are_repeated_after_their_erasure() {
    let (network, alice, bob) = create_mutual_contacts();
    let id = interrupt_send(&network, &alice, &build_file(4 * CHUNK_LENGTH), Duration::from_secs(4)).await;
    bob.run_poll(Full).await;
    bob.delete_conversation("alice").unwrap();
    resend_file(&network, &alice, id).await;
    exchange_messages(&network, [&bob, &alice]).await;
    query_delivery(&network, [&alice, &bob], id).await;
    exchange_messages(&network, [&alice, &bob]).await;
    assert!(bob.read_file(id).is_ok(), "the file needs a resend");
}

#[tokio::test(start_paused = true)]
async fn a_lost_chunk_is_repeated_without_the_others() {
    let (network, alice, bob) = create_mutual_contacts();
    let id = save_file(&alice, "bob", &build_file(4 * CHUNK_LENGTH)).await;
    restore_envelopes(&network, take_envelopes(&network).into_iter().skip(16));
    for _ in 0..2 {
        bob.run_poll(Full).await;
    }
    query_delivery(&network, [&alice, &bob], id).await;
    assert_eq!(count_records(&alice, "outbox_v4"), 2);
}

#[tokio::test(start_paused = true)]
async fn clearing_incomplete_chunks_lists_the_acknowledgements_once() {
    let (network, alice, bob) = create_mutual_contacts();
    save_file(&alice, "bob", &build_file(12 * CHUNK_LENGTH)).await;
    fetch_fraction(&network, &bob, 0.5, Some(&mut StdRng::seed_from_u64(0))).await;
    let (stored_count, read_count) = (count_records(&bob, "envelope_acknowledgements"), Arc::new(AtomicUsize::new(0)));
    let counter = read_count.clone();
    let store = ObservedStore::new(bob.store.clone(), move |mode, table, record_count| {
        if matches!(mode, AccessMode::Read) && table == "envelope_acknowledgements" {
            counter.fetch_add(record_count, Ordering::Relaxed);
        }
        Ok(())
    });
    let bob = User::open(&network, Arc::new(store), 9);
    read_count.store(0, Ordering::Relaxed);
    bob.delete_conversation("alice").unwrap();
    assert!(stored_count > 80 && count_records(&bob, "partial_messages_v4") == 0);
    assert_eq!(read_count.load(Ordering::Relaxed), stored_count);
}

#[tokio::test(start_paused = true)]
async fn the_repeat_of_an_erased_chunk_is_not_deleted_while_it_lacks_fragments() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(2 * CHUNK_LENGTH);
    let id = save_file(&alice, "bob", &file).await;
    restore_envelopes(&network, take_envelopes(&network).into_iter().take(24));
    bob.run_poll(Full).await;
    assert_eq!(count_records(&bob, "file_chunks"), 1);
    bob.delete_conversation("alice").unwrap();
    resend_file(&network, &alice, id).await;
    let mut fragments = std::mem::take(&mut network.lock().nodes.fragments);
    fragments.retain(|_, fragments| !fragments.is_empty());
    restore_envelopes(&network, [Envelope::from_iter(fragments.pop_first())]);
    bob.run_poll(Full).await;
    restore_envelopes(&network, [fragments]);
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).is_ok_and(|content| content == file.content));
}

/// Runs one transfer with random interruptions, orders of arrival, absences and erasures.
async fn check_transfer(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (network, alice, mut bob) = create_timed_contacts(u32::MAX).await;
    let file = build_file(rng.random_range(1..5 * CHUNK_LENGTH));
    let id = interrupt_send(&network, &alice, &file, Duration::from_millis(rng.random_range(500..8000))).await;
    let (mut steps, mut directories, mut remaining_day_count, mut is_erased) = (Vec::new(), Vec::new(), 7, false);
    let is_pending = || alice.list_history(None).unwrap().iter().any(|other| other.id == id && other.is_pending);
    while steps.len() < 8 && bob.read_file(id).is_err() {
        let step = rng.random_range(0..12);
        match step {
            0..4 => fetch_fraction(&network, &bob, rng.random_range(0.4..1.0), Some(rng)).await,
            4 | 5 if is_pending() => {
                resend_file(&network, &alice, id).await;
                remaining_day_count = 7;
            }
            4..7 => {
                let day_count = rng.random_range(0..=remaining_day_count);
                skip_days(&network, day_count).await;
                remaining_day_count -= day_count;
            }
            7 | 8 => {
                let state = query_delivery(&network, [&alice, &bob], id).await;
                assert_ne!(state, DeliveryState::Confirmed, "seed={seed}, steps={steps:?}");
            }
            _ => {
                let erasure = ERASURES[rng.random_range(0..10) / 3];
                directories.extend(apply_erasure(&network, &alice, &mut bob, erasure).await);
                is_erased = true;
            }
        }
        steps.push(step);
    }
    let context = format!("seed={seed}, steps={steps:?}");
    if is_pending() {
        resend_file(&network, &alice, id).await;
        remaining_day_count = 7;
    }
    skip_days(&network, remaining_day_count).await;
    bob.run_poll(Full).await;
    if bob.read_file(id).is_err() {
        assert!(is_erased, "a saved file has not arrived: {context}");
        assert_ne!(query_delivery(&network, [&alice, &bob], id).await, DeliveryState::Confirmed, "{context}");
        resend_file(&network, &alice, id).await;
        bob.run_poll(Full).await;
    }
    assert!(bob.read_file(id).is_ok_and(|content| content == file.content), "{context}");
    assert_eq!(bob.list_history(None).unwrap().iter().filter(|other| other.file.is_some()).count(), 1, "{context}");
    sleep(HOUR).await;
    bob.delete_conversation("alice").unwrap();
    for table in ["file_chunks", "files", "withheld_messages"] {
        assert_eq!(count_records(&bob, table), 0, "table={table}, {context}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_file_arrives_once_and_after_an_erasure_needs_at_most_one_resend() {
    // In seed 132, two identities have parts of one chunk.
    let seed_count = std::env::var("FILE_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    for seed in (0..seed_count).chain([132]) {
        check_transfer(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn attempts_that_save_nothing_do_not_end_the_renewal_of_chunks() {
    for has_failed_attempts in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        let file = build_file(4 * CHUNK_LENGTH);
        let id = interrupt_send(&network, &alice, &file, Duration::from_secs(4)).await;
        for _ in 0..4 {
            skip_days(&network, 1).await;
            refill_tokens(&network, &alice, 140);
            if has_failed_attempts {
                network.lock().faults.byte_duration = Duration::from_millis(1);
                timeout(Duration::from_secs(10), alice.resend_message(id, TIMEOUT)).await.ok();
                alice.suspend();
                network.lock().faults.byte_duration = Duration::ZERO;
            }
        }
        skip_days(&network, 1).await;
        resend_file(&network, &alice, id).await;
        skip_days(&network, 4).await;
        bob.run_poll(Full).await;
        assert!(bob.read_file(id).is_ok(), "has_failed_attempts={has_failed_attempts}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_good_link_renews_every_chunk_after_days_of_partial_renewals() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(8 * CHUNK_LENGTH);
    let id = interrupt_send(&network, &alice, &file, Duration::from_secs(7)).await;
    for _ in 0..5 {
        skip_days(&network, 1).await;
        refill_tokens(&network, &alice, 140);
        network.lock().faults.byte_duration = Duration::from_micros(20);
        timeout(Duration::from_secs(5), alice.retry_outbox(TIMEOUT)).await.ok();
        alice.suspend();
        let renewal_epochs = alice.store.read(|transaction| transaction.list_records("chunk_renewal_epochs", 1));
        if renewal_epochs.unwrap().first().is_some_and(|(_, epochs)| epochs[0] == 3) {
            break;
        }
    }
    network.lock().faults.byte_duration = Duration::ZERO;
    assert!(get_last_message(&alice).is_pending);
    skip_days(&network, 1).await;
    resend_file(&network, &alice, id).await;
    assert_eq!(alice.list_outbox().unwrap().len(), 0);
    skip_days(&network, 7).await;
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).is_ok_and(|content| content == file.content));
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_renewal_exceeds_the_tokens_arrives_and_stays_pending() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(8 * CHUNK_LENGTH);
    let id = interrupt_send(&network, &alice, &file, Duration::from_secs(7)).await;
    let saved_count = get_last_message(&alice).saved_length.unwrap() as usize / CHUNK_LENGTH;
    skip_days(&network, 1).await;
    // They pay for the other chunks, the descriptor and one renewal.
    refill_tokens(&network, &alice, 16 * (8 - saved_count) + 1 + 16 - alice.count_tokens().unwrap());
    let report = alice.resend_message(id, TIMEOUT).await.unwrap();
    assert!(report.pending_reason.unwrap().contains("more token(s) are needed"));
    assert!(saved_count > 1 && get_last_message(&alice).is_pending);
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).is_ok_and(|content| content == file.content));
    assert_eq!(alice.count_tokens().unwrap(), 16);
    resend_file(&network, &alice, id).await;
    assert_eq!(bob.run_poll(Full).await.delivered, []);
}

#[tokio::test(start_paused = true)]
async fn a_short_file_does_not_wait_for_the_chunks_of_a_list() {
    let (network, alice, _bob) = create_mutual_contacts();
    let names = Vec::from_iter((0..12).map(|index| format!("member-{index}")));
    for (seed, name) in (100..).zip(&names) {
        alice.add_contact(name, &User::new(&network, seed).get_link(None).unwrap()).unwrap();
    }
    alice.create_broadcast_list("team", &names).unwrap();
    let (long_file, options) = (build_file(16 * CHUNK_LENGTH), SendOptions::default());
    alice.mint_tokens(700);
    network.lock().faults.byte_duration = Duration::from_micros(20);
    let send_short_file = async {
        sleep(Duration::from_secs(5)).await;
        alice.send_file("bob", &build_file(2 * CHUNK_LENGTH), &options, Duration::from_secs(30)).await.unwrap()
    };
    tokio::select! {
        biased;
        reports = alice.send_prepared_file("team", &long_file, false, &options, TIMEOUT) => panic!("{reports:?}"),
        reports = send_short_file => assert_eq!(reports[0].result.as_ref().unwrap().status, SendStatus::Saved),
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_renewals_never_complete_is_not_saved_and_stops_costing_tokens() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(8 * CHUNK_LENGTH);
    let id = interrupt_send(&network, &alice, &file, Duration::from_secs(5)).await;
    let mut daily_costs = Vec::new();
    for _ in 0..16 {
        skip_days(&network, 1).await;
        refill_tokens(&network, &alice, 140);
        let token_count = alice.count_tokens().unwrap();
        network.lock().faults.byte_duration = Duration::from_micros(20);
        timeout(Duration::from_secs(7), alice.retry_outbox(TIMEOUT)).await.ok();
        alice.suspend();
        assert!(get_last_message(&alice).is_pending, "it is saved with an old chunk: daily_costs={daily_costs:?}");
        daily_costs.push(token_count - alice.count_tokens().unwrap());
    }
    assert_eq!(daily_costs[8..], [0; 8], "daily_costs={daily_costs:?}");
    assert!(alice.list_outbox().unwrap()[0].pending_reason.as_ref().unwrap().contains("resend it"));
    network.lock().faults.byte_duration = Duration::ZERO;
    resend_file(&network, &alice, id).await;
    skip_days(&network, 7).await;
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).is_ok_and(|content| content == file.content));
}
