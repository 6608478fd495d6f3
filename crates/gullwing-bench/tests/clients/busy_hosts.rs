//! Relays are late, as on hosts that are short of CPU time. That must not cause the packets that make them later.

use std::sync::Arc;
use std::time::Duration;

use gullwing_bench::simulate::credentials::get_signer;
use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use crate::fixture::{DAY_MS, TIMEOUT};

/// The datagrams between relays.
#[derive(Debug, Default)]
struct DatagramCounts {
    /// Probes and acknowledgements.
    empty: usize,
    hints: usize,
    /// The last cell of each chain.
    returned_chains: usize,
    unchained_requests: usize,
    /// The statuses that have reported a queueing delay to a device.
    delay_reports: usize,
}

async fn start_world(seed: u64, relay_count: u32, client_count: u32) -> World {
    let parameters = Parameters { group_count: 36, ..Parameters::new(Calendar::new(Timestamp(DAY_MS), DAY_MS)) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, relay_count, client_count)).unwrap();
    world.start_all_machines();
    sleep(Duration::from_secs(10)).await;
    world
}

fn delay_relays(world: &mut World, draw_delay_ms: fn(Route, &mut StdRng) -> u64) {
    let mut rng = world.fork_rng();
    world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
        if matches!([route.source, route.destination], [Machine::Relay(_), Machine::Relay(_)]) {
            transit.delay += Duration::from_millis(draw_delay_ms(route, &mut rng));
        }
    });
}

/// Counts the datagrams of the next minute.
async fn count_datagrams(world: &World) -> DatagramCounts {
    let counts = Arc::new(Mutex::new(DatagramCounts::default()));
    let shared_counts = Arc::clone(&counts);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
        if let (Machine::Client(_), Packet::SessionFrame(frame)) = (route.destination, packet)
            && let Ok(Cell::Status { queueing_delay_ms: 1.., .. } | Cell::StatusUpdate { queueing_delay_ms: 1.., .. }) =
                Cell::decode(frame)
        {
            shared_counts.lock().delay_reports += 1;
        }
        if let (Machine::Relay(_), Machine::Relay(_), Packet::Datagram { frames, .. }) =
            (route.source, route.destination, packet)
        {
            let counts = &mut *shared_counts.lock();
            match frames.first().map(|frame| Cell::decode(frame).unwrap()) {
                None => counts.empty += 1,
                Some(Cell::FailureHint(_)) => counts.hints += 1,
                Some(Cell::FromChain { .. }) => counts.returned_chains += 1,
                Some(Cell::ToDestination { .. }) => counts.unchained_requests += 1,
                Some(_) => {}
            }
        }
    });
    sleep(Duration::from_secs(60)).await;
    std::mem::take(&mut *counts.lock())
}

#[test]
fn occasional_delays_of_every_relay_cause_few_hints_and_probes() {
    for seed in 0..2 {
        run_simulation(seed, async {
            let mut world = start_world(seed, 120, 0).await;
            let usual = count_datagrams(&world).await;
            delay_relays(&mut world, |_, rng| 130 * u64::from(rng.random_bool(0.05)));
            let counts = count_datagrams(&world).await;
            assert!(counts.empty + counts.hints < usual.empty * 3 / 2, "seed={seed} usual={usual:?} counts={counts:?}");
        });
    }
}

#[test]
fn polls_wait_for_chains_that_are_often_late() {
    const CLIENT_COUNT: u32 = 90;
    run_simulation(0, async {
        let mut world = start_world(0, 36, CLIENT_COUNT).await;
        for index in 0..CLIENT_COUNT {
            let client = world.get_client(index).unwrap();
            world.spawn_task(Machine::Client(index), async move {
                sleep(Duration::from_secs(20) * index / CLIENT_COUNT).await;
                loop {
                    client.poll(PollMode::Routine, TIMEOUT).await.ok();
                    sleep(Duration::from_secs(20)).await;
                }
            });
        }
        sleep(Duration::from_secs(60)).await;
        let usual = count_datagrams(&world).await;
        delay_relays(&mut world, |route, rng| {
            let is_busy = matches!(route.source, Machine::Relay(index) if index % 5 == 0);
            rng.random_range(0..if is_busy { 300 } else { 60 })
        });
        // A circuit uses no chain for two minutes after a timeout.
        sleep(Duration::from_secs(180)).await;
        let counts = count_datagrams(&world).await;
        assert!(counts.returned_chains > usual.returned_chains * 3 / 4, "usual={usual:?} counts={counts:?}");
        // A holder could recognize a guard whose status follows the chains.
        assert!(counts.delay_reports < CLIENT_COUNT as usize / 2, "counts={counts:?}");
        assert!(counts.unchained_requests < counts.returned_chains, "usual={usual:?} counts={counts:?}");
    });
}

/// Returns the sorted milliseconds of 400 sends that start 10 s after one of 20 senders' forwarders and two of 40 storage
/// relays have become `delay_ms` late. Each is on a new circuit, and about half need a handshake.
async fn measure_sends_ms(seed: u64, delay_ms: u64) -> Vec<u128> {
    const CLIENT_COUNT: u32 = 100;
    const SEND_COUNT: u32 = 4;
    let mut world = start_world(seed, 120, CLIENT_COUNT).await;
    // A guard can tell a delay from distance only if it has had an earlier round trip.
    sleep(Duration::from_secs(240)).await;
    let phase = world.genesis.parameters.calendar.get_forwarding_phase(world.genesis.directory.timestamp);
    let relays = world.genesis.directory.relays.iter();
    let forwarders =
        relays.clone().filter(|relay| (relay.class.phase, relay.class.direction) == (phase, Direction::Send));
    let holders = relays.filter(|relay| relay.class.phase == Epoch(0).phase());
    let machines: Vec<_> =
        forwarders.take(1).chain(holders.take(2)).map(|relay| Machine::Relay(relay.index.0)).collect();
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        let is_late = machines.contains(&route.source) && !matches!(packet, Packet::SessionFrame(_));
        transit.delay += Duration::from_millis(delay_ms) * is_late.into();
    });
    let durations_ms = Arc::new(Mutex::new(Vec::new()));
    for index in 0..CLIENT_COUNT {
        let (client, durations_ms) = (world.get_client(index).unwrap(), Arc::clone(&durations_ms));
        for offset in 1..=SEND_COUNT {
            client.add_contact(&format!("contact{offset}"), &world.get_link((index + offset) % CLIENT_COUNT)).unwrap();
        }
        let tokens = (0..SEND_COUNT).map(|_| get_signer(Epoch(0)).mint_token(&mut world.fork_rng()));
        client.import_tokens(tokens.collect()).unwrap();
        world.spawn_task(Machine::Client(index), async move {
            sleep(Duration::from_secs(10) * index / CLIENT_COUNT).await;
            for offset in 1..=SEND_COUNT {
                client.suspend();
                sleep(Duration::from_secs(10)).await;
                let start_time = Instant::now();
                let report = client.send(&format!("contact{offset}"), b"text", TIMEOUT).await.unwrap();
                assert_eq!(report.status, SendStatus::Saved);
                durations_ms.lock().push(start_time.elapsed().as_millis());
            }
        });
    }
    sleep(Duration::from_secs(70)).await;
    let mut durations_ms = std::mem::take(&mut *durations_ms.lock());
    assert_eq!(durations_ms.len() as u32, CLIENT_COUNT * SEND_COUNT);
    durations_ms.sort_unstable();
    durations_ms
}

#[test]
fn nearly_all_sends_take_under_650_ms_although_a_twentieth_of_the_relays_are_late() {
    for (seed, delay_ms) in (1..).zip([300, 1000, 3000]) {
        let durations_ms = run_simulation(seed, measure_sends_ms(seed, delay_ms));
        let slowest_ms = &durations_ms[durations_ms.len() * 98 / 100..];
        assert!(slowest_ms[0] < 650, "delay_ms={delay_ms} slowest_ms={slowest_ms:?}");
    }
}
