//! A routine poll finds every message that was saved before it, whichever epoch the two devices' clocks show.

use std::sync::Arc;
use std::time::Duration;

use gullwing_client::store::MemoryStore;
use gullwing_client::{Client, DirectoryCache, Environment, PollMode, RoutingOptions, SendStatus};
use gullwing_testnet::clock::MachineClock;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::network::{FIRST_EPOCH, Faults, HOUR, TOKEN_SIGNER, TestNetwork};
use crate::user::TIMEOUT;

struct Phone {
    client: Client,
    clock: Arc<MachineClock<TestNetwork>>,
}

impl Phone {
    fn new(network: &TestNetwork, seed: u64) -> Self {
        let clock = Arc::new(MachineClock::new(Arc::new(network.clone())));
        let environment = Environment {
            clock: clock.clone(),
            network: Arc::new(network.clone()),
            store: Arc::new(MemoryStore::default()),
            rng: StdRng::seed_from_u64(seed),
            directory_cache: DirectoryCache::new(network.genesis.clone()),
            routing_options: RoutingOptions::default(),
        };
        Self { client: Client::new(environment).unwrap(), clock }
    }

    fn set_clock_error(&self, error_s: i64) {
        self.clock.set_skew(error_s * 1000);
    }

    fn mint_tokens(&self, token_count: usize) {
        let tokens = (0..token_count).map(|_| TOKEN_SIGNER.mint_token(&mut rand::rng()));
        self.client.import_tokens(tokens.collect()).unwrap();
    }

    async fn send_message(&self) -> SendStatus {
        self.mint_tokens(2);
        self.client.send("bob", b"hello", TIMEOUT).await.unwrap().status
    }

    /// Returns the number of messages that a routine poll delivers.
    async fn poll_messages(&self) -> usize {
        self.client.poll(PollMode::Routine, TIMEOUT).await.unwrap().delivered.len()
    }
}

/// Returns a network at `offset_s` from its first rollover, with Alice, who has the contact `bob`, and Bob.
async fn create_phones(seed: u64, offset_s: i64) -> (TestNetwork, Phone, Phone) {
    let network = TestNetwork::new();
    let (alice, bob) = (Phone::new(&network, 2 * seed), Phone::new(&network, 2 * seed + 1));
    alice.client.add_contact("bob", &bob.client.get_link(None).unwrap()).unwrap();
    wait_for_offset(&network, offset_s).await;
    network.publish_directory(&[]);
    (network, alice, bob)
}

async fn wait_for_offset(network: &TestNetwork, offset_s: i64) {
    let rollover_ms = network.genesis.parameters.calendar.get_start(FIRST_EPOCH + 1).0;
    sleep(Duration::from_millis(rollover_ms.saturating_add_signed(offset_s * 1000) - network.get_time().0)).await;
}

#[tokio::test(start_paused = true)]
async fn finds_a_message_although_uncorrected_errors_put_the_clocks_in_different_epochs() {
    let (_, alice, bob) = create_phones(0, -5).await;
    alice.set_clock_error(9);
    bob.set_clock_error(-9);
    assert_eq!(alice.send_message().await, SendStatus::Saved);
    assert_eq!(bob.poll_messages().await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_sender_whose_clock_is_corrected_seals_once_and_for_the_current_epoch() {
    for error_s in [45, 1800] {
        let (network, alice, bob) = create_phones(0, 15 - error_s).await;
        alice.set_clock_error(error_s);
        assert_eq!(alice.send_message().await, SendStatus::Saved);
        let mut fragments = network.lock().nodes.fragments.clone().into_values().flatten();
        assert!(fragments.all(|fragment| fragment.manifest.public.epoch == FIRST_EPOCH), "error_s={error_s}");
        assert_eq!((alice.client.count_tokens().unwrap(), bob.poll_messages().await), (1, 1), "error_s={error_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_connected_recipient_notices_that_its_clock_was_set_back() {
    let (network, alice, bob) = create_phones(0, -200).await;
    alice.set_clock_error(9);
    bob.set_clock_error(-9);
    for offset_s in (-62..=-6).step_by(4) {
        wait_for_offset(&network, offset_s).await;
        bob.poll_messages().await;
    }
    // By Bob's clock, the status of the first poll is then still less than a directory interval away.
    bob.set_clock_error(-124);
    assert_eq!(alice.send_message().await, SendStatus::Saved);
    assert_eq!(bob.poll_messages().await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_returns_to_its_confirmed_time_is_corrected_again() {
    let (network, alice, bob) = create_phones(0, -1500).await;
    // One fast guard makes Alice ask the others, which confirm her clock.
    alice.poll_messages().await;
    let guard = network.lock().nodes.observations[0].guard;
    network.lock().faults.clock_advances.insert(guard, Duration::from_secs(18));
    alice.client.suspend();
    alice.poll_messages().await;
    for error_s in [-3 * 3600, 0] {
        alice.set_clock_error(error_s);
        assert_eq!(alice.send_message().await, SendStatus::Saved);
        assert_eq!(bob.poll_messages().await, 1, "error_s={error_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_seal_for_an_epoch_that_has_not_started_is_replaced_before_the_save() {
    let (network, alice, bob) = create_phones(0, -1500).await;
    // The seal is made while the guards share Alice's error, and is put again before any has corrected it.
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.clock_advances = relays.map(|relay| (relay.index, HOUR / 2)).collect();
    network.lock().faults.storage_delays =
        network.genesis.directory.relays.iter().map(|relay| (relay.index, HOUR)).collect();
    alice.set_clock_error(1800);
    alice.mint_tokens(2);
    let id = alice.client.send("bob", b"early", Duration::from_secs(1)).await.unwrap().id;
    alice.client.suspend();
    network.lock().faults = Faults::default();
    assert_eq!(alice.client.transmit_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
    assert_eq!(bob.poll_messages().await, 1);
}

#[tokio::test(start_paused = true)]
async fn fast_relays_save_no_message_under_an_epoch_that_only_accepts_puts() {
    let (network, alice, bob) = create_phones(0, -1500).await;
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.clock_advances = relays.map(|relay| (relay.index, HOUR / 2)).collect();
    alice.poll_messages().await;
    assert_eq!(alice.send_message().await, SendStatus::Pending);
    network.lock().faults = Faults::default();
    alice.client.suspend();
    alice.client.poll(PollMode::Full, TIMEOUT).await.unwrap();
    assert!(alice.client.list_outbox().unwrap().is_empty());
    assert_eq!(bob.poll_messages().await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_asks_the_next_epoch_only_to_prepare_it_and_in_the_last_two_minutes() {
    let (network, _, bob) = create_phones(0, -3000).await;
    for (offset_s, is_asked) in [(-2999, false), (-2105, false), (-1500, true), (-125, false), (-115, true)] {
        network.lock().nodes.storage.fetched_epochs.clear();
        wait_for_offset(&network, offset_s).await;
        bob.poll_messages().await;
        let epochs = network.lock().nodes.storage.fetched_epochs.clone();
        assert_eq!(epochs.values().flatten().any(|&epoch| epoch > FIRST_EPOCH), is_asked, "offset_s={offset_s}");
    }
}

/// Runs random sends, polls, suspensions and steps of both clocks. Returns the number of saved messages.
async fn run_random_operations(seed: u64) -> usize {
    const ERRORS_S: [i64; 9] = [0, 9, 25, 45, 90, 300, 1800, 3 * 3600, 30 * 3600];
    let mut rng = StdRng::seed_from_u64(seed);
    // The rollover, the start of polls for the next epoch, the opening of its puts and the cutoff of the last one.
    let boundary_s = *[0, 0, 0, -120, -1500, -3600, 3600].choose(&mut rng).unwrap();
    let (network, alice, bob) = create_phones(seed, boundary_s - rng.random_range(0..60)).await;
    let (has_validators, mut saved_count, mut delivered_count) = (rng.random_bool(0.75), 0, 0);
    // The scripted relays can only be fast, so a slow device stands for a device with slow guards.
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.clock_advances =
        relays.map(|relay| (relay.index, Duration::from_secs(*[0, 0, 9, 18].choose(&mut rng).unwrap()))).collect();
    for step in 0..40 {
        let phone = *[&alice, &bob].choose(&mut rng).unwrap();
        match rng.random_range(0..10) {
            0..3 => phone.set_clock_error(ERRORS_S.choose(&mut rng).unwrap() * [-1, 1].choose(&mut rng).unwrap()),
            3 => phone.client.suspend(),
            4 if has_validators => drop(network.publish_directory(&[])),
            4..7 => {
                // Without validators, a device whose clock is in the last epoch cannot confirm that the next has started.
                let is_saved = alice.send_message().await == SendStatus::Saved;
                assert!(is_saved || !has_validators, "seed={seed} step={step}");
                saved_count += usize::from(is_saved);
            }
            _ => {
                delivered_count += bob.poll_messages().await;
                assert!(delivered_count >= saved_count, "a poll missed a saved message: seed={seed} step={step}");
            }
        }
        sleep(Duration::from_millis(rng.random_range(0..4000))).await;
    }
    saved_count
}

#[tokio::test(start_paused = true)]
async fn every_routine_poll_finds_the_messages_that_were_saved_before_it() {
    let mut saved_count = 0;
    // The last two found a confirmation of the clock that outlasted its offset.
    for seed in (0..60).chain([2574, 2695]) {
        saved_count += run_random_operations(seed).await;
    }
    assert!(saved_count > 200, "saved_count={saved_count}");
}
