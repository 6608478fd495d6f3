//! Recipients that make no explicit full poll, after outages of their relays.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt as _;
use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::{Client, Event, PollMode, SendStatus};
use gullwing_protocol::directory::{Direction, DirectoryView, PlacementGroup, RelayEntry};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::link::LinkProtocol;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::fixture::TIMEOUT;

/// Outlasts a lease, and the time that the directory takes to list a change.
const SETTLING_TIME: Duration = Duration::from_secs(240);

/// A network whose only preference list has 2n relays.
struct Fixture {
    world: World,
    sender: Client,
    recipient: Client,
    preference_list: Vec<Machine>,
    isolated_machines: Arc<Mutex<Vec<Machine>>>,
}

impl Fixture {
    fn start() -> Self {
        let parameters =
            Parameters { group_count: 1, ..Parameters::new(Calendar::new(Timestamp(1_798_761_600_000), 86_400_000)) };
        let mut world = World::new(&WorldPlan::new(0, parameters, 30, 2)).unwrap();
        let isolated_machines = Arc::new(Mutex::new(Vec::new()));
        let machines = Arc::clone(&isolated_machines);
        world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
            if machines.lock().iter().any(|machine| [route.source, route.destination].contains(machine)) {
                transit.copy_count = 0;
            }
        });
        world.start_all_machines();
        let [sender, recipient] = [0, 1].map(|device| world.get_client(device).unwrap());
        sender.add_voucher(&world.create_voucher(8)).unwrap();
        sender.add_contact("recipient", &world.get_link(1)).unwrap();
        let placement = DirectoryView::from_genesis(&world.genesis).get_placement(Epoch(0), PlacementGroup(0));
        let preference_list = placement.preference_list.iter().map(|relay| Machine::Relay(relay.0)).collect();
        Self { world, sender, recipient, preference_list, isolated_machines }
    }

    /// Makes a routine poll once the directory has had time to list exactly `isolated_machines` as inactive.
    async fn count_deliveries_without(&self, isolated_machines: Vec<Machine>) -> usize {
        *self.isolated_machines.lock() = isolated_machines;
        sleep(SETTLING_TIME).await;
        self.recipient.poll(PollMode::Routine, TIMEOUT).await.unwrap().delivered.len()
    }

    /// Returns the relays without which the recipient has a guard and a relay to ask, but no middle.
    fn list_all_but_one_guard_and_one_member(&self) -> Vec<Machine> {
        let relays = &self.world.genesis.directory.relays;
        let is_guard =
            |relay: &&RelayEntry| (relay.class.phase, relay.class.direction) == (Epoch(1).phase(), Direction::Receive);
        let exceptions = [self.preference_list[9], Machine::Relay(relays.iter().find(is_guard).unwrap().index.0)];
        relays
            .iter()
            .map(|relay| Machine::Relay(relay.index.0))
            .filter(|machine| !exceptions.contains(machine))
            .collect()
    }

    /// Returns the counter of the recipient's deliveries.
    fn start_following(&mut self) -> Arc<AtomicUsize> {
        let (recipient, delivery_count) = (self.recipient.clone(), Arc::new(AtomicUsize::new(0)));
        let counter = Arc::clone(&delivery_count);
        recipient.set_event_handler(move |event| {
            counter.fetch_add(matches!(event, Event::Delivered(_)).into(), Ordering::Relaxed);
        });
        self.world.spawn_task(Machine::Client(1), async move { recipient.follow().await.unwrap() });
        delivery_count
    }

    async fn save_displaced_message(&self) {
        *self.isolated_machines.lock() = self.preference_list[..5].to_vec();
        assert_eq!(self.sender.send("recipient", b"text", TIMEOUT).await.unwrap().status, SendStatus::Saved);
        // The middle must give up the puts that wait for a link.
        sleep(Duration::from_secs(20)).await;
        self.isolated_machines.lock().clear();
    }
}

#[test]
fn a_follower_gets_a_displaced_message_before_its_next_renewal() {
    run_simulation(0, async {
        let mut fixture = Fixture::start();
        let delivery_count = fixture.start_following();
        for expected_count in 1..=3 {
            sleep(SETTLING_TIME).await;
            fixture.save_displaced_message().await;
            sleep(Duration::from_secs(25)).await;
            assert_eq!(delivery_count.load(Ordering::Relaxed), expected_count);
        }
    });
}

#[test]
fn a_routine_poll_finds_a_displaced_message_whose_holders_were_inactive_when_its_hint_was_read() {
    run_simulation(0, async {
        let fixture = Fixture::start();
        fixture.save_displaced_message().await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(fixture.count_deliveries_without(fixture.preference_list[5..].to_vec()).await, 0);
        assert_eq!(fixture.count_deliveries_without(Vec::new()).await, 1);
    });
}

#[test]
fn a_routine_poll_replaces_a_directory_that_lists_no_middle() {
    run_simulation(0, async {
        let fixture = Fixture::start();
        fixture.sender.send("recipient", b"text", TIMEOUT).await.unwrap();
        assert_eq!(fixture.count_deliveries_without(fixture.list_all_but_one_guard_and_one_member()).await, 0);
        assert_eq!(fixture.count_deliveries_without(Vec::new()).await, 1);
    });
}

#[test]
fn a_follower_in_backoff_uses_a_newer_directory_at_once() {
    run_simulation(0, async {
        let mut fixture = Fixture::start();
        fixture.sender.send("recipient", b"text", TIMEOUT).await.unwrap();
        assert_eq!(fixture.count_deliveries_without(fixture.list_all_but_one_guard_and_one_member()).await, 0);
        let delivery_count = fixture.start_following();
        sleep(3 * SETTLING_TIME).await;
        fixture.isolated_machines.lock().clear();
        let genesis_directory = DirectoryView::from_genesis(&fixture.world.genesis);
        let fetch_directory = async || fixture.world.ledger.fetch_directory(&genesis_directory).await.unwrap().unwrap();
        while !fetch_directory().await.directory().relays.iter().all(RelayEntry::is_active) {
            sleep(Duration::from_secs(1)).await;
        }
        // The longest renewal interval, and one round.
        sleep(Duration::from_secs(110)).await;
        assert_eq!(delivery_count.load(Ordering::Relaxed), 1);
    });
}

/// A poll through guards that lag by 45 s is incomplete.
#[test]
fn guards_that_reach_no_validator_serve_each_directory_version_in_time() {
    const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
    const MAX_LAG: Duration = Duration::from_secs(30);
    run_simulation(0, async {
        let Fixture { world, .. } = Fixture::start();
        world.network.enable_anonymous_links();
        sleep(SETTLING_TIME).await;
        world.network.add_tap(|route: Route, _: Packet<'_>, transit: &mut Transit| {
            if let [Machine::Validator, Machine::Relay(..10)] | [Machine::Relay(..10), Machine::Validator] =
                [route.source, route.destination]
            {
                transit.copy_count = 0;
            }
        });
        let network = world.network.start_machine(Machine::Client(2), None);
        let read_version = async |RelayEntry { node, .. }: &RelayEntry| {
            let mut link = network.connect(node.id, &node.address, LinkProtocol::Cells).await.unwrap();
            let greeting = Cell::decode(&link.stream.next().await.unwrap().unwrap());
            let Ok(Cell::Status { directory_version, .. }) = greeting else { panic!("greeting={greeting:?}") };
            directory_version
        };
        let (mut timer, mut current_versions, mut max_lag) =
            (tokio::time::interval(SAMPLE_INTERVAL), Vec::new(), Duration::ZERO);
        for _ in 0..120 {
            timer.tick().await;
            let mut versions =
                futures::future::join_all(world.genesis.directory.relays[..=10].iter().map(&read_version)).await;
            current_versions.extend(versions.pop());
            let late_count = current_versions.iter().filter(|&version| Some(version) > versions.iter().min()).count();
            max_lag = max_lag.max(SAMPLE_INTERVAL * late_count as u32);
        }
        assert!(current_versions[119] >= current_versions[0] + 9, "current_versions={current_versions:?}");
        println!("max_lag={max_lag:?}");
        assert!(max_lag <= MAX_LAG, "max_lag={max_lag:?}, expected at most {MAX_LAG:?}");
    });
}
