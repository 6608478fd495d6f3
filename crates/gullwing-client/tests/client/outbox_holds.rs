//! Pending messages whose recipient has lost its device.

use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Immediate, Routine};
use gullwing_client::{RecoveryCode, SendStatus};
use gullwing_protocol::directory::{Direction, RelayIndex};
use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout};

use crate::network::{DAY, Faults, HOUR, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

const POLL_TIMEOUT: Duration = Duration::from_secs(20);
const MINUTE: Duration = Duration::from_mins(1);
/// `None` stands for a follower.
const MODES: [Option<PollMode>; 4] = [Some(Routine), Some(Full), Some(Immediate), None];

/// Alice has a pending message for Bob, whose announcement of his recovery waits at `holders`.
struct PendingRecovery {
    network: TestNetwork,
    alice: User,
    bob: User,
    lost_phone: User,
    holders: Vec<RelayIndex>,
}

impl PendingRecovery {
    /// Bob recovers after `epoch_counts[0]` epochs, and `epoch_counts[1]` epochs before Alice's device starts with `seed`.
    async fn new(epoch_counts: [u32; 2], seed: u64) -> Self {
        let network = TestNetwork::new();
        let (alice, lost_phone) = (User::new(&network, 100 + seed), User::new(&network, 2));
        let code = RecoveryCode::generate(&mut StdRng::seed_from_u64(seed));
        lost_phone.set_first_recovery_code(&code).unwrap();
        alice.add_contact("bob", &lost_phone.get_link(None).unwrap()).unwrap();
        lost_phone.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        sleep(epoch_counts[0] * DAY).await;
        network.publish_directory(&[]);
        let bob = lost_phone.recover_identity(&code, 3).await;
        let holders = network.lock().nodes.fragments.keys().copied().collect();
        sleep(epoch_counts[1] * DAY).await;
        network.publish_directory(&[]);
        alice.mint_tokens(2);
        alice.enqueue_message("bob", b"secret").unwrap();
        Self { network, alice, bob, lost_phone, holders }
    }

    /// Ends all faults, and asserts that only Bob's new phone gets the message.
    async fn assert_redirection(&self, mode: Option<PollMode>, case: &str) {
        self.network.lock().faults = Faults::default();
        self.network.lock().nodes.storage.faults.clear();
        let start_time = Instant::now();
        while !self.alice.list_outbox().unwrap().is_empty() && start_time.elapsed() < HOUR / 2 {
            self.network.publish_directory(&[]);
            run_client(&self.alice, mode, if mode.is_some() { Duration::ZERO } else { 4 * MINUTE }).await;
            sleep(self.alice.draw_poll_delay(2 * MINUTE)).await;
        }
        assert_eq!(self.lost_phone.receive_texts(Immediate).await, [""; 0], "the lost phone got the message: {case}");
        assert_eq!(self.bob.receive_texts(Immediate).await, ["secret"], "{case}");
    }
}

/// Follows for `duration`, or polls once and returns after at least `duration`.
async fn run_client(user: &User, mode: Option<PollMode>, duration: Duration) {
    match mode {
        Some(mode) => drop(tokio::join!(user.poll(mode, POLL_TIMEOUT), sleep(duration)).0.unwrap()),
        None => drop(timeout(duration, user.follow()).await.unwrap_err()),
    }
}

#[tokio::test(start_paused = true)]
async fn no_combination_of_delays_and_faults_lets_the_outbox_reach_a_revoked_device() {
    for seed in 0..96 {
        let (mut rng, mode) = (StdRng::seed_from_u64(seed), MODES[seed as usize % MODES.len()]);
        let mut state = PendingRecovery::new([rng.random_range(0..3), rng.random_range(0..4)], seed).await;
        state.holders.shuffle(&mut rng);
        let PendingRecovery { network, alice, holders, .. } = &state;
        if rng.random_bool(0.3) {
            alice.create_mailbox("second").unwrap();
        }
        let handshake_delay = Duration::from_secs(if rng.random() { rng.random_range(1..16) } else { 0 });
        let relays = network.genesis.directory.relays.iter();
        network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, handshake_delay)).collect();
        let fault_count = rng.random_range(0..=5);
        let max_link_period = *[Duration::from_secs(2), POLL_TIMEOUT, DAY].choose(&mut rng).unwrap();
        for &relay in &holders[..fault_count] {
            let state = &mut *network.lock();
            match rng.random_range(0..5) {
                0 => _ = state.nodes.storage.faults.insert(relay, StorageFault::ReturnsEmptyPages),
                1 => _ = state.nodes.storage.faults.insert(relay, StorageFault::CorruptsFragments),
                2 => _ = state.faults.silent_relays.insert(relay),
                3 => _ = state.faults.storage_delays.insert(relay, Duration::from_secs(rng.random_range(1..40))),
                _ => _ = state.nodes.storage.faults.insert(relay, StorageFault::RefusesFetches),
            }
        }
        let toggle_link = async {
            loop {
                sleep(max_link_period.mul_f64(rng.random())).await;
                network.lock().faults.is_device_offline ^= true;
            }
        };
        let run_twice = async {
            run_client(alice, mode, MINUTE).await;
            run_client(alice, mode, MINUTE).await;
        };
        tokio::select! {
            biased;
            () = toggle_link => {}
            () = run_twice => {}
        }
        state.assert_redirection(mode, &format!("mode={mode:?}, seed={seed}")).await;
    }
}

/// Returns Alice with a pending message for Bob, who has not moved, and the first relays of her current address.
async fn queue_message() -> (TestNetwork, User, Vec<RelayIndex>) {
    let (network, alice, bob) = create_mutual_contacts();
    let holders = bob.save_text("alice", "question").await;
    alice.mint_tokens(1);
    alice.enqueue_message("bob", b"text").unwrap();
    (network, alice, holders)
}

#[tokio::test(start_paused = true)]
async fn two_faulty_relays_do_not_hold_the_outbox() {
    use StorageFault::*;
    let faults = [
        RefusesFetches,
        RefusesLowRanges,
        CorruptsFragments,
        FalsifiesIndexes,
        InventsEnvelopes,
        InventsEnvelopesAndStalls,
        PagesEndlessly,
        DropsAcknowledgements,
    ];
    let faults = faults.map(Some).into_iter().chain([None]);
    for (mode, fault, is_empty) in iproduct!([Some(Routine), Some(Full), None], faults, [false, true]) {
        let (network, alice, holders) = queue_message().await;
        network.lock().nodes.fragments.retain(|_, _| !is_empty);
        match fault {
            Some(fault) => network.set_storage_fault(&holders[..2], fault),
            None => network.set_silent_relays(&holders[..2]),
        }
        run_client(&alice, mode, POLL_TIMEOUT).await;
        assert_eq!(alice.list_outbox().unwrap(), [], "mode={mode:?}, fault={fault:?}, is_empty={is_empty}");
    }
}

#[tokio::test(start_paused = true)]
async fn failures_of_the_own_mailboxs_holders_or_of_all_receive_guards_do_not_hold_the_outbox() {
    for (mode, has_receive_guards) in iproduct!(MODES, [true, false]) {
        let (network, alice, holders) = queue_message().await;
        network.set_storage_fault(&holders, StorageFault::RefusesFetches);
        let relays = network.genesis.directory.relays.iter();
        let guards = relays.filter(|relay| !has_receive_guards && relay.class.direction == Direction::Receive);
        network.lock().faults.shedding_guards = guards.map(|relay| relay.index).collect();
        run_client(&alice, mode, MINUTE).await;
        assert_eq!(alice.list_outbox().unwrap(), [], "mode={mode:?}, has_receive_guards={has_receive_guards}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_follower_ends_a_hold_once_it_has_the_new_route() {
    for fault_duration in [5 * MINUTE, 2 * HOUR] {
        let state = PendingRecovery::new([0, 0], 0).await;
        state.network.set_storage_fault(&state.holders, StorageFault::RefusesFetches);
        let end_fault = async {
            sleep(fault_duration).await;
            assert!(state.alice.list_outbox().unwrap()[0].pending_reason.as_ref().unwrap().contains("revoked"));
            state.network.lock().nodes.storage.faults.clear();
        };
        timeout(fault_duration + 3 * MINUTE, async { tokio::join!(state.alice.follow(), end_fault) })
            .await
            .unwrap_err();
        assert_eq!(state.alice.list_outbox().unwrap(), [], "fault_duration={fault_duration:?}");
        state.assert_redirection(None, "").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_revoked_contact_does_not_hold_the_messages_to_another() {
    let PendingRecovery { network, alice, holders, .. } = PendingRecovery::new([0, 0], 0).await;
    let carol = User::new(&network, 3);
    alice.create_mailbox("work").unwrap();
    alice.add_contact_to_mailbox("carol", &carol.get_link(None).unwrap(), Some("work")).unwrap();
    alice.mint_tokens(1);
    alice.enqueue_message("carol", b"text").unwrap();
    network.set_storage_fault(&holders, StorageFault::RefusesFetches);
    alice.run_poll(Full).await;
    assert_eq!(Vec::from_iter(alice.list_outbox().unwrap().into_iter().map(|entry| entry.contact)), ["bob"]);
}

#[tokio::test(start_paused = true)]
async fn polls_without_a_connection_do_not_end_a_hold() {
    for mode in MODES {
        let state = PendingRecovery::new([0, 0], 0).await;
        state.network.set_storage_fault(&state.holders, StorageFault::RefusesFetches);
        for is_offline in [false, true, true, true, false] {
            state.network.lock().faults.is_device_offline = is_offline;
            run_client(&state.alice, mode, if is_offline { HOUR / 2 } else { MINUTE }).await;
        }
        state.assert_redirection(mode, &format!("mode={mode:?}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_outbox_waits_for_a_notice_whose_holders_are_unlisted() {
    for (mode, holder_count) in iproduct!(MODES, 3..=5) {
        let mut state = PendingRecovery::new([0, 0], 0).await;
        state.holders.truncate(holder_count);
        state.network.set_silent_relays(&state.holders);
        state.network.publish_directory(&state.holders);
        for _ in 0..2 {
            run_client(&state.alice, mode, 10 * MINUTE).await;
            state.network.publish_directory(&[]);
        }
        state.network.publish_directory(&state.holders);
        state.assert_redirection(mode, &format!("mode={mode:?}, holder_count={holder_count}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_outbox_waits_for_a_notice_whose_holders_fail_for_over_an_hour() {
    let state = PendingRecovery::new([0, 0], 0).await;
    state.network.set_storage_fault(&state.holders, StorageFault::RefusesFetches);
    for _ in 0..3 {
        run_client(&state.alice, Some(Full), HOUR).await;
    }
    state.assert_redirection(Some(Full), "").await;
}

#[tokio::test(start_paused = true)]
async fn the_outbox_waits_for_a_notice_whose_responding_holders_all_conceal_it() {
    let state = PendingRecovery::new([0, 0], 0).await;
    state.network.set_storage_fault(&state.holders[..2], StorageFault::ReturnsEmptyPages);
    state.network.set_silent_relays(&state.holders[2..]);
    run_client(&state.alice, Some(Full), MINUTE).await;
    state.assert_redirection(Some(Full), "").await;
}

#[tokio::test(start_paused = true)]
async fn four_failed_relays_of_an_empty_mailbox_do_not_hold_the_outbox() {
    for (mode, is_unlisted) in iproduct!(MODES, [false, true]) {
        let (network, alice, holders) = queue_message().await;
        network.lock().nodes.fragments.clear();
        network.lock().faults.is_silence_detected = true;
        network.set_silent_relays(&holders[..4]);
        network.publish_directory(if is_unlisted { &holders[..4] } else { &[] });
        run_client(&alice, mode, MINUTE).await;
        assert_eq!(alice.list_outbox().unwrap(), [], "mode={mode:?}, is_unlisted={is_unlisted}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_outbox_waits_for_a_pending_notice_between_two_searches() {
    for (mode, index) in iproduct!(MODES, 0..5) {
        let mut state = PendingRecovery::new([0, 0], 0).await;
        state.holders.rotate_left(index);
        state.network.set_storage_fault(&state.holders[..2], StorageFault::ReturnsEmptyPages);
        state.network.lock().nodes.storage.faults.insert(state.holders[2], StorageFault::RefusesFetches);
        for _ in 0..8 {
            run_client(&state.alice, mode, POLL_TIMEOUT).await;
        }
        state.assert_redirection(mode, &format!("mode={mode:?}, index={index}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_to_a_revoked_device_is_pending_with_a_reason_and_costs_no_token() {
    let state = PendingRecovery::new([0, 0], 0).await;
    let (alice, start_time) = (&state.alice, Instant::now());
    let id = alice.list_outbox().unwrap()[0].id;
    let report = alice.transmit_message(id, TIMEOUT).await.unwrap();
    assert!(report.status == SendStatus::Pending && report.pending_reason.unwrap().contains("revoked"));
    assert!(start_time.elapsed() < Duration::from_secs(5) && alice.count_tokens().unwrap() == 2);
    alice.run_poll(Full).await;
    assert_eq!(alice.list_outbox().unwrap(), [], "the poll that fetched the route did not send the message");
    state.assert_redirection(Some(Full), "").await;
}

/// Alice's links stay open, or she resumes her session. Her message is either new or sealed before the revocation.
#[tokio::test(start_paused = true)]
async fn nothing_is_put_for_a_device_that_was_revoked_two_minutes_earlier() {
    for (is_sealed, is_suspended) in iproduct!([false, true], [false, true]) {
        let (network, alice, lost_phone, code) = create_recoverable_contacts();
        crate::outbox::silence_storage_relays(&network, &alice, &lost_phone, if is_sealed { 0 } else { 5 }).await;
        alice.mint_tokens(2);
        let id = alice.enqueue_message("bob", b"secret").unwrap();
        if is_sealed {
            alice.transmit_message(id, Duration::from_secs(5)).await.unwrap();
            assert_eq!(alice.count_tokens().unwrap(), 1);
        }
        sleep(MINUTE).await;
        network.set_silent_relays(&[]);
        if is_suspended {
            alice.suspend();
        }
        lost_phone.recover_identity(&code, 3).await;
        network.lock().nodes.fragments.clear();
        sleep(2 * MINUTE).await;
        let report = alice.transmit_message(id, TIMEOUT).await.unwrap();
        let case = format!("is_sealed={is_sealed}, is_suspended={is_suspended}");
        assert_eq!((report.status, network.lock().nodes.count_fragments()), (SendStatus::Pending, 0), "{case}");
    }
}
