//! Two contacts on a running network.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use gullwing_bench::simulate::credentials::get_signer;
use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::{Client, Event, PollMode, SendReport, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use rand::rngs::StdRng;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::time::{Instant, sleep, timeout};

const SEED_COUNT: u64 = 24;
pub const DAY_MS: u64 = 86_400_000;
pub const RELAY_COUNT: u32 = 60;
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Alice has the contact `bob`, and Bob has `alice`.
pub struct Fixture {
    pub world: World,
    pub alice: Client,
    pub bob: Client,
}

/// Runs `test` with every seed, each on its own thread, which is named after the seed.
pub fn run_all_seeds(test: impl AsyncFn(Fixture) + Sync) {
    run_seeds(true, test);
}

/// Like [`run_all_seeds`], with all operators in one half, so that each poll is a single fetch.
pub fn run_without_halves(test: impl AsyncFn(Fixture) + Sync) {
    run_seeds(false, test);
}

fn run_seeds(has_guard_halves: bool, test: impl AsyncFn(Fixture) + Sync) {
    let run_seed = |seed| run_simulation(seed, async { test(Fixture::start(seed, has_guard_halves).await).await });
    let failed_seeds: Vec<_> = std::thread::scope(|scope| {
        let spawn_thread = |seed| {
            let find_failure = move || catch_unwind(AssertUnwindSafe(|| run_seed(seed))).is_err().then_some(seed);
            std::thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, find_failure).unwrap()
        };
        let threads: Vec<_> = (0..SEED_COUNT).map(spawn_thread).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
}

impl Fixture {
    async fn start(seed: u64, has_guard_halves: bool) -> Self {
        let parameters = Parameters { group_count: 36, ..Parameters::new(Calendar::new(Timestamp(DAY_MS), DAY_MS)) };
        let plan = WorldPlan { has_guard_halves, ..WorldPlan::new(seed, parameters, RELAY_COUNT, 2) };
        let mut world = World::new(&plan).unwrap();
        world.start_all_machines();
        sleep(Duration::from_secs(2)).await;
        let [alice, bob] = [0, 1].map(|index| world.get_client(index).unwrap());
        alice.add_contact("bob", &world.get_link(1)).unwrap();
        bob.add_contact("alice", &world.get_link(0)).unwrap();
        for client in [&alice, &bob] {
            let tokens = std::iter::repeat_with(|| get_signer(Epoch(0)).mint_token(&mut world.fork_rng()));
            client.import_tokens(tokens.take(16).collect()).unwrap();
        }
        Self { world, alice, bob }
    }

    /// Lets `impair_packet` change the delivery of each packet on a device's link.
    pub fn impair_access_links(
        &mut self,
        mut impair_packet: impl FnMut(Route, Packet<'_>, &mut Transit, &mut StdRng) + Send + 'static,
    ) {
        let mut rng = self.world.fork_rng();
        self.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            let has_device = [route.source, route.destination].iter().any(|end| matches!(end, Machine::Client(_)));
            if has_device && !matches!(packet, Packet::SessionFrame(_)) {
                impair_packet(route, packet, transit, &mut rng);
            }
        });
    }

    pub fn find_machine(&self, relay: NodeId) -> Machine {
        let entry = self.world.genesis.directory.relays.iter().find(|entry| entry.node.id == relay).unwrap();
        Machine::Relay(entry.index.0)
    }

    /// Asserts that Alice saves `text` for Bob within `max_latency`.
    pub async fn save_text(&self, text: &str, max_latency: Duration) -> SendReport {
        let start_time = Instant::now();
        let report = self.alice.send("bob", text.as_bytes(), TIMEOUT).await.unwrap();
        assert_eq!(report.status, SendStatus::Saved, "pending_reason={:?}", report.pending_reason);
        let latency = start_time.elapsed();
        assert!(latency <= max_latency, "latency={latency:?}, expected at most {max_latency:?}");
        report
    }

    /// Asserts that Bob's next poll delivers `expected_texts`, and the one after it nothing.
    pub async fn assert_delivered_once(&self, expected_texts: &[&str]) {
        for expected_texts in [expected_texts, &[]] {
            let deliveries = self.bob.poll(PollMode::Full, TIMEOUT).await.unwrap().delivered;
            let texts = deliveries.into_iter().map(|delivery| String::from_utf8(delivery.message.body).unwrap());
            assert_eq!(Vec::from_iter(texts), expected_texts);
        }
    }

    /// Asserts that a short message is saved within `max_latency_ms`, and delivered once.
    pub async fn assert_saved_and_delivered(&self, max_latency_ms: u64) {
        self.save_text("text", Duration::from_millis(max_latency_ms)).await;
        self.assert_delivered_once(&["text"]).await;
    }

    /// Makes both clients follow their mailboxes, and returns the events of Alice and of Bob.
    pub fn follow_mailboxes(&mut self) -> [EventQueue; 2] {
        [0, 1].map(|index| {
            let (client, (sender, events)) = (self.world.get_client(index).unwrap(), mpsc::unbounded_channel());
            client.set_event_handler(move |event| drop(sender.send(event)));
            self.world.spawn_task(Machine::Client(index), async move { client.follow().await.unwrap() });
            EventQueue(events)
        })
    }
}

pub struct EventQueue(UnboundedReceiver<Event>);

impl EventQueue {
    /// Returns the first value that `select_value` finds in an event within `duration`.
    pub async fn find_event<T>(&mut self, duration: Duration, select_value: impl Fn(Event) -> Option<T>) -> Option<T> {
        let search = async {
            loop {
                if let Some(value) = select_value(self.0.recv().await.unwrap()) {
                    return value;
                }
            }
        };
        timeout(duration, search).await.ok()
    }

    /// Returns the next message that is delivered within `duration`.
    pub async fn receive_text(&mut self, duration: Duration) -> Option<String> {
        let select_text = |event| match event {
            Event::Delivered(delivery) => Some(String::from_utf8(delivery.message.body).unwrap()),
            _ => None,
        };
        self.find_event(duration, select_text).await
    }
}
