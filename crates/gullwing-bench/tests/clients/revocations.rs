//! The revocation log, from the production ledger through production relays to a router.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gullwing_bench::simulate::credentials::get_signer;
use gullwing_bench::simulate::world::{Backup, World, WorldPlan, run_simulation};
use gullwing_client::routing::revocations::{RevocationStatus, get_revocation_status};
use gullwing_client::routing::{Router, RoutingError};
use gullwing_client::store::{MemoryStore, Store};
use gullwing_client::{DirectoryCache, Environment, RoutingOptions};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::directory::{Direction, GuardHalf};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::identity::{RecoveryCode, Revocation, RevocationId};
use gullwing_protocol::revocation_log::RevocationPayment;
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use tokio::time::{Instant, sleep};

const DAY_MS: u64 = 86_400_000;
const RELAY_COUNT: u32 = 36;
const DEVICE_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);
const MINUTE: Duration = Duration::from_secs(60);

struct Device {
    router: Router,
    store: Arc<dyn Store>,
}

impl Device {
    /// Starts a process with `store` on a client machine.
    fn start(world: &mut World, index: u32, store: Arc<dyn Store>) -> Self {
        let environment = Environment {
            clock: world.clock.clone(),
            network: world.network.start_machine(Machine::Client(index), None),
            store: store.clone(),
            rng: world.fork_rng(),
            directory_cache: DirectoryCache::new(world.genesis.clone()),
            routing_options: RoutingOptions::default(),
        };
        let router = Router::open(environment).unwrap();
        router.set_default_guard_half(GuardHalf(false));
        Self { router, store }
    }

    fn create(world: &mut World, index: u32) -> Self {
        Self::start(world, index, Arc::new(MemoryStore::default()))
    }

    async fn submit_revocation(&self, revocation: &Revocation) -> Result<(), RoutingError> {
        let mint_token = |_| get_signer(Epoch(0)).mint_token(&mut self.router.fork_rng());
        self.router.submit_revocation(revocation, async |count| Ok((0..count).map(mint_token).collect())).await
    }

    /// Returns for how long a seal would wait, and whether it would then see `id` as revoked.
    async fn prepare_seal(&self, id: RevocationId) -> (Duration, bool) {
        let started_at = Instant::now();
        self.router.connect_for_send(GuardHalf(false), true).await.unwrap();
        let status = self.store.read(|transaction| get_revocation_status(transaction, &id)).unwrap();
        assert_ne!(status, RevocationStatus::Unknown);
        (started_at.elapsed(), status == RevocationStatus::Revoked)
    }
}

async fn start_world(seed: u64, delay: Duration) -> World {
    let parameters = Parameters { group_count: 36, ..Parameters::new(Calendar::new(Timestamp(DAY_MS), DAY_MS)) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, RELAY_COUNT, 0)).unwrap();
    world.network.enable_anonymous_links();
    world.start_all_machines();
    sleep(delay).await;
    world
}

fn generate_revocation(world: &mut World) -> Revocation {
    let key = RecoveryCode::generate(&mut world.fork_rng()).derive_default_recovery_key();
    key.sign_revocation(world.ledger.network_id(), 1)
}

/// Appends `entry_count` entries at a price of one token, waits for their version, and returns the first.
async fn append_entries(world: &mut World, entry_count: usize) -> RevocationId {
    let revocations = Vec::from_iter((0..entry_count).map(|_| generate_revocation(world)));
    let mut rng = world.fork_rng();
    let submit_payment = |revocation: &Revocation| {
        let (token, network_id) = (get_signer(Epoch(0)).mint_token(&mut rng), world.ledger.network_id());
        let action = Action::PayRevocation(Box::new(RevocationPayment::new(*revocation, &token, network_id)));
        let (ledger, transaction) =
            (world.ledger.clone(), Transaction::sign(action, &SigningKey::generate(&mut rng), network_id));
        async move { ledger.submit_transaction(&transaction).await.unwrap() }
    };
    join_all(revocations.iter().map(submit_payment)).await;
    sleep(MINUTE / 2).await;
    revocations[0].compute_id()
}

#[test]
fn a_submitted_entry_reaches_a_new_a_resumed_and_an_open_link_in_one_round_trip() {
    for seed in 0..4 {
        run_simulation(seed, async {
            let mut world = start_world(seed, MINUTE).await;
            append_entries(&mut world, 30).await;
            let revocation = generate_revocation(&mut world);
            let [owner, restarted, suspended, connected] = [0, 1, 2, 3].map(|index| Device::create(&mut world, index));
            for device in [&restarted, &suspended, &connected] {
                assert!(!device.prepare_seal(revocation.compute_id()).await.1);
                device.router.wait_for_synchronization().await;
            }
            suspended.router.suspend();
            restarted.router.suspend();

            let started_at = Instant::now();
            owner.submit_revocation(&revocation).await.unwrap();
            assert!(started_at.elapsed() < Duration::from_secs(35), "seed={seed} elapsed={:?}", started_at.elapsed());
            sleep(Duration::from_secs(90)).await;
            let restarted = Device::start(&mut world, 1, restarted.store);
            for (index, device) in [restarted, suspended, connected].iter().enumerate() {
                let (duration, is_revoked) = device.prepare_seal(revocation.compute_id()).await;
                assert!(is_revoked, "seed={seed} index={index}");
                assert!(duration < DEVICE_ROUND_TRIP_TIME * 5 / 4, "seed={seed} index={index} duration={duration:?}");
            }
        });
    }
}

#[test]
fn relays_that_reach_no_validator_serve_an_entry_within_the_two_minutes() {
    run_simulation(0, async {
        let mut world = start_world(0, MINUTE).await;
        world.network.add_tap(|route: Route, _: Packet<'_>, transit: &mut Transit| {
            if let [Machine::Validator, Machine::Relay(..10)] | [Machine::Relay(..10), Machine::Validator] =
                [route.source, route.destination]
            {
                transit.copy_count = 0;
            }
        });
        let devices = Vec::from_iter((0..12).map(|index| Device::create(&mut world, index)));
        for _ in 0..4 {
            let id = append_entries(&mut world, 25).await;
            // The entry was certified at most half a minute ago. Each device confirms its log until the last moment.
            for _ in 0..9 {
                join_all(devices.iter().map(|device| device.prepare_seal(id))).await;
                sleep(Duration::from_secs(10)).await;
            }
            assert!(join_all(devices.iter().map(|device| device.prepare_seal(id))).await.iter().all(|result| result.1));
        }
    });
}

#[test]
fn the_log_outlasts_the_validator_a_power_loss_of_every_relay_and_empty_disks() {
    run_simulation(0, async {
        let mut world = start_world(0, MINUTE).await;
        let id = append_entries(&mut world, 100).await;
        sleep(MINUTE).await;
        world.crash_machine(Machine::Validator);
        let relays = || (0..RELAY_COUNT).map(Machine::Relay);
        relays().for_each(|relay| world.crash_machine(relay));
        relays().skip(6).for_each(|relay| world.restore_backup(relay, Backup::default()));
        relays().for_each(|relay| world.start_machine(relay));
        sleep(5 * MINUTE).await;
        for index in 0..6 {
            let (duration, is_revoked) = Device::create(&mut world, index).prepare_seal(id).await;
            assert!(is_revoked && duration < Duration::from_secs(2), "index={index} duration={duration:?}");
        }

        let (owner, revocation) = (Device::create(&mut world, 6), generate_revocation(&mut world));
        assert!(matches!(owner.submit_revocation(&revocation).await, Err(RoutingError::NotCertified)));
        world.start_machine(Machine::Validator);
        sleep(2 * MINUTE).await;
        owner.submit_revocation(&revocation).await.unwrap();
        let contact = Device::create(&mut world, 7);
        assert!(contact.router.look_up_revocation(revocation.compute_id(), Direction::Send).await.unwrap());
        assert!(world.list_node_failures().is_empty());
    });
}

#[test]
fn a_submission_waits_for_the_first_version_of_a_new_network() {
    run_simulation(0, async {
        let mut world = start_world(0, Duration::from_secs(2)).await;
        let (owner, revocation) = (Device::create(&mut world, 0), generate_revocation(&mut world));
        owner.submit_revocation(&revocation).await.unwrap();
    });
}

#[test]
fn the_first_certified_directory_of_a_network_costs_a_connected_device_no_round_trip() {
    for seed in 0..4 {
        run_simulation(seed, async {
            let mut world = start_world(seed, Duration::ZERO).await;
            world.crash_machine(Machine::Validator);
            sleep(Duration::from_secs(2)).await;
            let (device, id) = (Device::create(&mut world, 0), generate_revocation(&mut world).compute_id());
            device.router.synchronize().await.unwrap();
            device.prepare_seal(id).await;
            assert_eq!(device.router.get_directory().version(), 0, "seed={seed}");
            world.start_machine(Machine::Validator);
            while device.router.get_directory().version() == 0 {
                sleep(Duration::from_secs(5)).await;
                device.router.synchronize().await.unwrap();
            }
            assert_eq!(device.prepare_seal(id).await, (Duration::ZERO, false), "seed={seed}");
        });
    }
}
