//! The router's view of the revocation log, with honest, stale and lying relays.

mod lockouts;

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::routing::revocations::RevocationStatus::{self, NotRevoked, Revoked, Unknown};
use gullwing_client::routing::revocations::{
    get_revocation_status, get_upgrade_epoch, list_unknown_revocations, take_new_revocations, unwatch_revocation,
    watch_revocation,
};
use gullwing_client::routing::{RoutingError, RoutingOptions};
use gullwing_client::tokens::TokenError;
use gullwing_protocol::directory::{Direction, GuardHalf, RelayIndex};
use gullwing_protocol::identity::{RecoveryCode, Revocation, RevocationId};
use gullwing_protocol::revocation_log::MAX_SEGMENT_LENGTH;
use gullwing_transport::cell::MAX_SUFFIX_ENTRY_COUNT;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep};

use crate::device::{Device, find_route};
use crate::network::{DEVICE_ROUND_TRIP_TIME, DatagramDelivery, FIRST_EPOCH, TestNetwork};
use crate::revocation_log::LogFault;

pub const CONTACT_ID: RevocationId = RevocationId([1; 16]);
const OTHER_ID: RevocationId = RevocationId([2; 16]);
const MINUTE: Duration = Duration::from_secs(60);
/// More entries than a client downloads.
const LONG_LOG_LENGTH: usize = MAX_SEGMENT_LENGTH as usize + 1;

fn generate_ids(count: usize, seed: u64) -> Vec<RevocationId> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..count).map(|_| RevocationId(rng.random())).collect()
}

/// Returns a network with datagrams, whose log has `entry_count` entries.
pub fn create_network(entry_count: usize) -> TestNetwork {
    let network = TestNetwork::new();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    network.certify_revocations(&generate_ids(entry_count, 0));
    network
}

fn sign_revocation(network: &TestNetwork) -> Revocation {
    let key = RecoveryCode::generate(&mut StdRng::seed_from_u64(0)).derive_default_recovery_key();
    key.sign_revocation(&network.genesis.compute_network_id(), 1)
}

impl TestNetwork {
    /// Makes `guard` serve the current log and directory from now on.
    fn freeze_guard(&self, guard: RelayIndex) {
        let mut state = self.lock();
        let (replica, directory) = (state.nodes.log.replica.clone(), state.nodes.directory.clone());
        state.nodes.log.faults.insert(guard, LogFault::Stale(Box::new(replica)));
        state.faults.stale_directories.insert(guard, directory);
    }

    pub fn set_fault_everywhere(&self, fault: &LogFault) {
        let relays = self.genesis.directory.relays.iter().map(|relay| (relay.index, fault.clone()));
        self.lock().nodes.log.faults = relays.collect();
    }

    fn list_observers(&self, id: RevocationId) -> BTreeSet<RelayIndex> {
        self.lock().nodes.log.observers.get(&id).cloned().unwrap_or_default()
    }
}

impl Device {
    /// Returns a device that has sent through the first half, and knows that [`CONTACT_ID`] is not revoked.
    pub async fn with_contact(network: &TestNetwork, token_count: usize) -> Self {
        let device = Self::new(network, token_count);
        device.router.set_default_guard_half(GuardHalf(false));
        assert!(!device.router.look_up_revocation(CONTACT_ID, Direction::Send).await.unwrap());
        device.router.wait_for_synchronization().await;
        device
    }

    pub fn get_status(&self, id: RevocationId) -> RevocationStatus {
        self.store.read(|transaction| get_revocation_status(transaction, &id)).unwrap()
    }

    fn take_revocations(&self) -> Vec<RevocationId> {
        self.store.write(take_new_revocations).unwrap()
    }

    /// Returns for how long a seal would wait.
    pub async fn prepare_seal(&self) -> Duration {
        let started_at = Instant::now();
        self.router.connect_for_send(GuardHalf(false), true).await.unwrap();
        assert!(self.router.is_revocation_log_confirmed());
        started_at.elapsed()
    }

    async fn submit(&self, revocation: &Revocation) -> Result<(), TokenError> {
        self.router.submit_revocation(revocation, |token_count| self.wallet.take_tokens(token_count)).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_send_learns_the_newest_entries_from_the_greeting() {
    for earlier_count in [0, 100, LONG_LOG_LENGTH] {
        let network = create_network(earlier_count);
        let device = Device::with_contact(&network, 0).await.restart();
        sleep(15 * MINUTE).await;
        network.certify_revocations(&[vec![CONTACT_ID], generate_ids(MAX_SUFFIX_ENTRY_COUNT - 1, 1)].concat());
        assert_eq!(device.prepare_seal().await, DEVICE_ROUND_TRIP_TIME);
        assert_eq!(device.get_status(CONTACT_ID), Revoked);
        assert_eq!((device.take_revocations(), device.take_revocations()), (vec![CONTACT_ID], vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_on_an_idle_link_confirms_the_log_in_the_round_trip_of_its_probe() {
    let network = create_network(100);
    let device = Device::with_contact(&network, 0).await;
    network.certify_revocations(&[CONTACT_ID]);
    sleep(Duration::from_secs(80)).await;
    assert!(device.router.is_revocation_log_confirmed());
    sleep(Duration::from_secs(10)).await;
    assert!(!device.router.is_revocation_log_confirmed());
    assert_eq!(device.prepare_seal().await, DEVICE_ROUND_TRIP_TIME);
    assert_eq!(device.get_status(CONTACT_ID), Revoked);
}

#[tokio::test(start_paused = true)]
async fn the_directory_updates_of_a_receive_guard_keep_the_log_confirmed() {
    let network = create_network(100);
    let device = Device::with_contact(&network, 0).await;
    device.router.synchronize().await.unwrap();
    for minute in 0..6 {
        sleep(MINUTE).await;
        network.certify_revocations(&[]);
        device.router.synchronize().await.unwrap();
        assert!(device.router.is_revocation_log_confirmed(), "minute={minute}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_directory_or_one_with_new_entries_confirms_nothing() {
    for (ids, delay) in [(&[][..], Duration::from_secs(80)), (&[CONTACT_ID], Duration::ZERO)] {
        let network = create_network(100);
        let device = Device::with_contact(&network, 0).await;
        device.router.synchronize().await.unwrap();
        sleep(2 * MINUTE).await;
        network.certify_revocations(ids);
        sleep(delay).await;
        device.router.synchronize().await.unwrap();
        assert!(!device.router.is_revocation_log_confirmed(), "delay={delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_receive_guard_is_asked_for_a_suffix_whether_or_not_the_client_has_just_sent() {
    for has_sent in [false, true] {
        let network = create_network(100);
        let device = Device::with_contact(&network, 0).await;
        device.router.confirm_revocations(Direction::Receive).await.unwrap();
        sleep(Duration::from_secs(90)).await;
        if has_sent {
            device.prepare_seal().await;
        }
        for expected_duration in [DEVICE_ROUND_TRIP_TIME, Duration::ZERO] {
            let started_at = Instant::now();
            device.router.confirm_revocations(Direction::Receive).await.unwrap();
            assert_eq!(started_at.elapsed(), expected_duration, "has_sent={has_sent}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sleep_of_the_device_ends_the_confirmation() {
    let device = Device::with_contact(&create_network(1), 0).await;
    assert!(device.router.is_revocation_log_confirmed());
    device.set_clock_error_ms(3_600_000);
    assert!(!device.router.is_revocation_log_confirmed());
}

#[tokio::test(start_paused = true)]
async fn a_longer_absence_takes_one_more_round_trip_and_does_not_reveal_the_cursor() {
    let mut requested_lengths = BTreeSet::new();
    for missed_count in [1_050, 1_100, 1_250] {
        let network = create_network(LONG_LOG_LENGTH);
        let device = Device::with_contact(&network, 0).await.restart();
        network.certify_revocations(&[vec![CONTACT_ID], generate_ids(missed_count, 1)].concat());
        assert_eq!(device.prepare_seal().await, 2 * DEVICE_ROUND_TRIP_TIME);
        assert_eq!(device.get_status(CONTACT_ID), Revoked);
        requested_lengths.insert(network.lock().nodes.log.segment_lengths.clone());
    }
    assert_eq!(requested_lengths, [vec![1_280]].into());
}

#[tokio::test(start_paused = true)]
async fn a_new_device_downloads_a_short_log_and_names_no_id() {
    let network = create_network(0);
    network.lock().nodes.log.upgrade_epoch = Some(FIRST_EPOCH);
    network.certify_revocations(&[vec![CONTACT_ID], generate_ids(LONG_LOG_LENGTH - 2, 1)].concat());
    let device = Device::new(&network, 0);
    assert_eq!(device.store.write(|transaction| watch_revocation(transaction, &CONTACT_ID)).unwrap(), Unknown);
    assert!(!device.router.look_up_revocation(OTHER_ID, Direction::Send).await.unwrap());
    assert_eq!(device.take_revocations(), [CONTACT_ID]);
    assert_eq!(device.store.read(get_upgrade_epoch).unwrap(), Some(FIRST_EPOCH));
    assert!(network.lock().nodes.log.observers.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_new_device_looks_up_an_earlier_entry_of_a_long_log_at_32_kbit_per_second() {
    let network = create_network(0);
    network.certify_revocations(&[vec![CONTACT_ID], generate_ids(100_000, 1)].concat());
    network.lock().faults.byte_duration = Duration::from_micros(250);
    let (device, started_at) = (Device::new(&network, 0), Instant::now());
    assert!(device.router.look_up_revocation(CONTACT_ID, Direction::Send).await.unwrap());
    assert!(started_at.elapsed() < Duration::from_secs(3), "elapsed={:?}", started_at.elapsed());
    assert_eq!(device.get_status(OTHER_ID), Unknown);
    assert!(!device.router.look_up_revocation(OTHER_ID, Direction::Receive).await.unwrap());
    assert!(network.lock().nodes.log.segment_lengths.is_empty());

    device.store.write(|transaction| unwatch_revocation(transaction, &CONTACT_ID)).unwrap();
    assert_eq!((device.get_status(CONTACT_ID), device.take_revocations()), (Unknown, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_lookup_fails_unless_a_relay_proves_its_answer_for_the_cursor() {
    let network = create_network(LONG_LOG_LENGTH);
    let old_replica = Box::new(network.lock().nodes.log.replica.clone());
    sleep(Duration::from_secs(1)).await;
    network.certify_revocations(&[vec![OTHER_ID], generate_ids(100, 1)].concat());
    let device = Device::with_contact(&network, 0).await;
    for fault in [LogFault::WrongProof, LogFault::Stale(old_replica)] {
        network.set_fault_everywhere(&fault);
        let result = device.router.look_up_revocation(OTHER_ID, Direction::Send).await;
        assert!(matches!(result, Err(RoutingError::NoRevocationProof)), "result={result:?}");
        assert_eq!(device.store.read(list_unknown_revocations).unwrap(), [OTHER_ID]);
    }
    network.lock().nodes.log.faults.retain(|relay, _| relay.0 % 4 == 0);
    assert!(device.router.look_up_revocation(OTHER_ID, Direction::Send).await.unwrap());
    assert!(device.store.read(list_unknown_revocations).unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_forges_or_withholds_entries_is_replaced() {
    let guard = find_route().await.guard;
    let faults = [Some(LogFault::ForgedSuffix), Some(LogFault::ForgedSegment), Some(LogFault::Silent), None];
    for (case_index, fault) in faults.into_iter().enumerate() {
        for is_link_open in [false, true] {
            let network = create_network(100);
            let device = Device::with_contact(&network, 0).await;
            let device = if is_link_open { device } else { device.restart() };
            match fault.clone() {
                Some(fault) => _ = network.lock().nodes.log.faults.insert(guard, fault),
                None => network.freeze_guard(guard),
            }
            network.certify_revocations(&[vec![CONTACT_ID], generate_ids(50, 1)].concat());
            sleep(2 * MINUTE).await;
            network.certify_revocations(&[]);
            device.prepare_seal().await;
            assert_eq!(device.take_revocations(), [CONTACT_ID], "case_index={case_index} is_link_open={is_link_open}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sealed_while_a_certified_head_has_entries_that_no_guard_serves() {
    let network = create_network(100);
    let device = Device::with_contact(&network, 1).await.restart();
    network.certify_revocations(&generate_ids(50, 1));
    network.set_fault_everywhere(&LogFault::ForgedSegment);
    assert!(device.send_bytes(0, 10).await.is_err());
    assert_eq!(device.wallet.get_token_count().unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_send_without_validators_asks_one_spare_guard_and_proceeds() {
    let network = create_network(100);
    let device = Device::with_contact(&network, 2).await.restart();
    sleep(30 * MINUTE).await;
    assert_eq!(device.prepare_seal().await, 2 * DEVICE_ROUND_TRIP_TIME);
    device.save_message(0).await;
    sleep(Duration::from_secs(30)).await;
    assert!(!device.router.is_revocation_log_confirmed());
    device.save_message(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_that_lost_entries_neither_undoes_nor_hides_a_revocation() {
    for earlier_count in [0, 100, LONG_LOG_LENGTH] {
        let network = create_network(earlier_count);
        network.certify_revocations(&[OTHER_ID]);
        let device = Device::with_contact(&network, 0).await;
        assert!(device.router.look_up_revocation(OTHER_ID, Direction::Send).await.unwrap());
        sleep(2 * MINUTE).await;
        let entries = [generate_ids(earlier_count, 0), vec![CONTACT_ID], generate_ids(30, 1)].concat();
        network.lock().nodes.replace_log(&entries, network.get_time());
        assert!(device.router.look_up_revocation(CONTACT_ID, Direction::Send).await.unwrap());
        assert_eq!(device.get_status(OTHER_ID), Revoked);
    }
}

#[tokio::test(start_paused = true)]
async fn a_submission_pays_the_price_once_at_relays_that_never_meet_the_client() {
    let network = create_network(LONG_LOG_LENGTH);
    network.lock().nodes.log.surcharge = 4;
    network.certify_revocations(&[]);
    let (device, revocation) = (Device::new(&network, 8), sign_revocation(&network));
    for _ in 0..2 {
        device.submit(&revocation).await.unwrap();
        assert!(network.lock().nodes.log.replica.log().contains(&revocation.compute_id()));
        assert_eq!(device.wallet.get_token_count().unwrap(), 3);
    }
    device.save_message(0).await;
    let (observers, state) = (network.list_observers(revocation.compute_id()), network.lock());
    let forwarders = state.nodes.observations.iter().flat_map(|observation| [observation.guard, observation.middle]);
    let others =
        forwarders.chain(state.hellos.iter().chain(&state.connections).chain(state.nodes.fragments.keys()).copied());
    assert!(!observers.is_empty() && observers.is_disjoint(&others.collect()));
}

#[tokio::test(start_paused = true)]
async fn a_submission_fails_without_validators_and_later_succeeds_with_the_same_token() {
    let network = create_network(1);
    network.lock().nodes.log.is_ledger_stopped = true;
    let (device, revocation) = (Device::new(&network, 2), sign_revocation(&network));
    let result = device.submit(&revocation).await;
    assert!(matches!(result, Err(TokenError::Routing(RoutingError::NotCertified))), "result={result:?}");
    assert_eq!(device.get_status(revocation.compute_id()), NotRevoked);

    network.lock().nodes.log.is_ledger_stopped = false;
    let device = device.restart();
    device.submit(&revocation).await.unwrap();
    assert_eq!((device.get_status(revocation.compute_id()), device.wallet.get_token_count().unwrap()), (Revoked, 1));
}

#[tokio::test(start_paused = true)]
async fn a_submission_outlasts_dropped_payments_spent_tokens_and_a_rising_price() {
    let network = create_network(1);
    let (device, revocation) = (Device::with_contact(&network, 8).await, sign_revocation(&network));
    let tokens = device.wallet.take_tokens(8).await.unwrap();
    device.wallet.import_tokens(&tokens).unwrap();
    network.lock().nodes.log.payments.extend(tokens[..2].iter().map(|token| (token.token().compute_id(), OTHER_ID)));
    network.lock().nodes.log.surcharge = 1;
    network.set_fault_everywhere(&LogFault::DroppedPayment);
    let repair_relays = async {
        sleep(MINUTE / 2).await;
        network.lock().nodes.log.faults.clear();
    };
    tokio::join!(device.submit(&revocation), repair_relays).0.unwrap();
    assert!(network.lock().nodes.log.replica.log().contains(&revocation.compute_id()));
}

/// Two processes share a store. Versions, entries, sleeps of any length, restarts and a lagging guard occur at random.
#[tokio::test(start_paused = true)]
async fn a_confirmed_status_has_every_entry_that_was_certified_two_minutes_earlier() {
    let guard = find_route().await.guard;
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let network = create_network([0, 4_000, 5_000][seed as usize % 3]);
        let first_device = Device::with_contact(&network, 0).await;
        let mut devices = [first_device.start_process(RoutingOptions::default()), first_device];
        let ids = generate_ids(24, seed + 100);
        let mut certification_times = Vec::new();
        for _ in 0..60 {
            let device = &mut devices[rng.random_range(0..2)];
            match rng.random_range(0..10) {
                0 => *device = device.start_process(RoutingOptions::default()),
                1 => network.freeze_guard(guard),
                2 => {
                    network.lock().nodes.log.faults.clear();
                    network.lock().faults.stale_directories.clear();
                }
                3..6 => {
                    let id = ids.get(certification_times.len()).copied();
                    let later_ids = generate_ids([0, 5, 30, 300, 4_200][rng.random_range(0..5)], rng.random());
                    network.certify_revocations(&[id.as_slice(), &later_ids].concat());
                    certification_times.extend(id.map(|_| Instant::now()));
                }
                _ => {}
            }
            sleep(Duration::from_millis(rng.random_range(1..70_000))).await;
            device.router.set_default_guard_half(GuardHalf(false));
            let index = rng.random_range(0..ids.len().min(certification_times.len() + 2));
            let is_due = certification_times.get(index).is_some_and(|time| time.elapsed() >= 2 * MINUTE);
            let is_revoked = device.router.look_up_revocation(ids[index], Direction::Send).await.unwrap();
            assert!(is_revoked || !is_due, "seed={seed} index={index}: a revocation was missed");
            assert!(!is_revoked || index < certification_times.len(), "seed={seed} index={index}: a false revocation");
        }
    }
}
