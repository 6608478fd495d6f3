//! Clients against production relays over the default transport. Each seed gives other keys, and so another placement.

use std::time::Duration;

use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use rand::RngExt as _;
use tokio::time::{Instant, sleep};

use super::credentials::get_signer;
use super::scenario::ORIGIN;
use super::world::{World, WorldPlan, run_simulation};

const SEED_COUNT: u64 = 24;
const RELAY_COUNT: u32 = 60;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the latency of a new client's first send after `inject_fault`, and asserts that it is delivered once.
async fn measure_send_latency(seed: u64, inject_fault: fn(&mut World)) -> Duration {
    let parameters = Parameters { group_count: 36, ..Parameters::new(Calendar::new(ORIGIN, 86_400_000)) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, RELAY_COUNT, 2)).unwrap();
    world.start_all_machines();
    sleep(Duration::from_secs(2)).await;
    inject_fault(&mut world);
    let [sender, recipient] = [0, 1].map(|index| world.get_client(index).unwrap());
    sender.import_tokens(vec![get_signer(Epoch(0)).mint_token(&mut world.fork_rng())]).unwrap();
    sender.add_contact("recipient", &world.get_link(1)).unwrap();
    let start = Instant::now();
    let report = sender.send("recipient", b"text", OPERATION_TIMEOUT).await.unwrap();
    let latency = start.elapsed();
    assert_eq!(report.status, SendStatus::Saved, "seed={seed}");
    for expected_count in [1, 0] {
        let report = recipient.poll(PollMode::Full, OPERATION_TIMEOUT).await.unwrap();
        assert_eq!(report.delivered.len(), expected_count, "seed={seed}");
    }
    latency
}

fn assert_saves_within(max_latency: Duration, inject_fault: fn(&mut World)) {
    let latencies: Vec<_> =
        (0..SEED_COUNT).map(|seed| run_simulation(seed, measure_send_latency(seed, inject_fault))).collect();
    assert!(
        latencies.iter().all(|&latency| latency <= max_latency),
        "latencies by seed: {latencies:?}, expected at most {max_latency:?}"
    );
}

/// Each hop takes a handshake and a request: 2 × (150 + 50 + 50) ms. A further device round trip exceeds the bound.
#[test]
fn saves_in_two_round_trips_per_hop_without_faults() {
    assert_saves_within(Duration::from_millis(550), |_| {});
}

#[test]
fn bounds_the_send_latency_after_a_tenth_of_the_relays_crash() {
    assert_saves_within(Duration::from_millis(2500), |world| {
        for index in rand::seq::index::sample(&mut world.fork_rng(), RELAY_COUNT as usize, RELAY_COUNT as usize / 10) {
            world.crash_machine(Machine::Relay(index as u32));
        }
    });
}

#[test]
fn bounds_the_send_latency_when_five_percent_of_datagrams_are_lost() {
    assert_saves_within(Duration::from_millis(1200), |world| {
        let mut rng = world.fork_rng();
        world.network.add_tap(move |_: Route, packet: Packet<'_>, transit: &mut Transit| {
            if matches!(packet, Packet::Datagram { .. }) && rng.random_bool(0.05) {
                transit.copy_count = 0;
            }
        });
    });
}
