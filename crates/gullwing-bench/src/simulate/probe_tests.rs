//! Which relays the validator's forwarding probes remove from the directory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt as _;
use gullwing_ledger::report::{Query, RelayState};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::Direction;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::Calendar;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::link::LinkProtocol;
use rand::RngExt as _;
use tokio::time::Instant;

use super::scenario::ORIGIN;
use super::world::{World, WorldPlan, run_simulation};

fn start_world(seed: u64) -> World {
    let parameters = Parameters { group_count: 36, ..Parameters::new(Calendar::new(ORIGIN, 86_400_000)) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, 36, 0)).unwrap();
    world.start_all_machines();
    world
}

/// Drops the requests between two relays that `is_dropped` selects.
fn drop_requests(world: &World, mut is_dropped: impl FnMut(u32, u32, &Cell) -> bool + Send + 'static) {
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        let mut cells = packet.list_frames().iter().filter_map(|frame| Cell::decode(frame).ok());
        if let Route {
            protocol: LinkProtocol::Cells,
            source: Machine::Relay(source),
            destination: Machine::Relay(destination),
            ..
        } = route
            && let Some(request) = cells.find(|cell| matches!(cell, Cell::ToMiddle { .. } | Cell::ToDestination { .. }))
            && is_dropped(source, destination, &request)
        {
            transit.copy_count = 0;
        }
    });
}

async fn list_inactive_relays_after(world: &World, minute_count: u64) -> BTreeSet<u32> {
    tokio::time::sleep(Duration::from_mins(minute_count)).await;
    let relays = world.ledger.query_state(Query::Relays(KeyPrefix::ALL)).await.unwrap().relays;
    relays.iter().filter(|relay| relay.state != RelayState::Active).map(|relay| relay.index.unwrap().0).collect()
}

#[test]
fn unlists_exactly_the_relays_that_fail_in_a_role_until_they_are_repaired() {
    for seed in 0..3 {
        run_simulation(seed, async {
            let (world, is_repaired) = (start_world(seed), Arc::new(AtomicBool::new(false)));
            let is_repaired_in_tap = Arc::clone(&is_repaired);
            // Relays 1 and 7 share a class. No guard reaches relay 5.
            drop_requests(&world, move |source, destination, cell| {
                let is_faulty = matches!(
                    (source, destination, cell),
                    (1 | 7, _, _)
                        | (2, _, Cell::ToMiddle { .. })
                        | (3, _, Cell::ToDestination { .. })
                        | (_, 5, Cell::ToMiddle { .. })
                );
                // A layer's sequence number follows its channel id.
                let is_later_request = matches!(cell, Cell::ToDestination { layer, .. } if layer[32] > 0);
                (is_faulty || (source == 4 && is_later_request)) && !is_repaired_in_tap.load(Ordering::Relaxed)
            });
            assert_eq!(list_inactive_relays_after(&world, 9).await, [1, 2, 3, 4, 5, 7].into(), "seed={seed}");
            is_repaired.store(true, Ordering::Relaxed);
            assert_eq!(list_inactive_relays_after(&world, 11).await, [].into(), "seed={seed}");
        });
    }
}

#[test]
fn unlists_nobody_when_every_relay_loses_requests() {
    run_simulation(0, async {
        let mut world = start_world(0);
        let mut rng = world.fork_rng();
        drop_requests(&world, move |_, _, _| rng.random_bool(0.2));
        for _ in 0..6 {
            assert_eq!(list_inactive_relays_after(&world, 10).await, [].into());
        }
    });
}

#[test]
fn an_unlisted_send_guard_reports_itself_to_clients() {
    run_simulation(0, async {
        let world = start_world(0);
        let mut relays = world.genesis.directory.relays.iter();
        let guard = relays.find(|relay| relay.class.direction == Direction::Send).unwrap();
        let guard_index = guard.index;
        drop_requests(&world, move |source, _, _| source == guard_index.0);
        assert_eq!(list_inactive_relays_after(&world, 11).await, [guard_index.0].into());
        let network = world.network.start_machine(Machine::Client(0), None);
        let handshake = network.dial(guard.node.id, &guard.node.address, LinkProtocol::Cells).await.unwrap();
        let greeting = handshake.await.unwrap().stream.next().await.unwrap().unwrap();
        let Ok(Cell::Status { silent_relays, .. }) = Cell::decode(&greeting) else { panic!("expected a status") };
        assert_eq!(Vec::from_iter(silent_relays.iter()), [guard_index]);
    });
}

#[test]
#[should_panic(expected = "the guard that serves only probes stays listed")]
fn unlists_a_guard_that_serves_only_the_address_of_the_probes() {
    run_simulation(0, async {
        let world = start_world(0);
        world.network.add_tap(|route: Route, _: Packet<'_>, transit: &mut Transit| {
            if matches!((route.source, route.destination), (Machine::Client(_), Machine::Relay(0))) {
                transit.copy_count = 0;
            }
        });
        let (network, guard) =
            (world.network.start_machine(Machine::Client(0), None), &world.genesis.directory.relays[0].node);
        let connection = network.connect(guard.id, &guard.address, LinkProtocol::Cells);
        assert!(tokio::time::timeout(Duration::from_mins(1), connection).await.is_err());
        assert_eq!(
            list_inactive_relays_after(&world, 11).await,
            [0].into(),
            "the guard that serves only probes stays listed"
        );
    });
}

#[test]
fn lists_a_relay_again_soon_after_a_second_flood() {
    run_simulation(0, async {
        let (world, is_flooded) = (start_world(0), Arc::new(AtomicBool::new(false)));
        let is_flooded_in_tap = Arc::clone(&is_flooded);
        // A flooded relay sheds requests, and still sends heartbeats.
        drop_requests(&world, move |_, destination, _| destination == 5 && is_flooded_in_tap.load(Ordering::Relaxed));
        let run_flood = async || {
            is_flooded.store(true, Ordering::Relaxed);
            assert_eq!(list_inactive_relays_after(&world, 9).await, [5].into());
            is_flooded.store(false, Ordering::Relaxed);
            list_inactive_relays_after(&world, 11).await
        };
        assert_eq!(run_flood().await, [].into());
        assert_eq!(run_flood().await, [].into(), "the exclusion outlasts the flood");
    });
}

/// Returns the duration of each listing, within 4 hours, of a relay that forwards only while it is unlisted.
async fn measure_listing_durations(seed: u64) -> Vec<Duration> {
    let (world, is_listed) = (start_world(seed), Arc::new(AtomicBool::new(true)));
    let is_listed_in_tap = Arc::clone(&is_listed);
    drop_requests(&world, move |source, _, _| source == 5 && is_listed_in_tap.load(Ordering::Relaxed));
    let (mut directory, start) = (world.ledger.get_directory(), Instant::now());
    while start.elapsed() < Duration::from_hours(4) {
        match world.ledger.fetch_directory(&directory).await {
            Ok(newer) => directory = newer.unwrap_or(directory),
            Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
        is_listed.store(directory.directory().relays[5].is_active(), Ordering::Relaxed);
    }
    let listings = directory.directory().relays[5].activity_changes.chunks(2);
    listings.map(|times| times[1].saturating_duration_since(times[0])).collect()
}

#[test]
fn lists_a_relay_that_forwards_only_while_unlisted_for_under_11_minutes_in_4_hours() {
    // A failed trial takes two timeouts of 3 s, 1.25 s for connections, and a scheduler period of up to 3.75 s.
    // The sixth excludes the relay from the next directory, which follows within 60 s.
    let exclusion_delay = 6 * Duration::from_secs(11) + Duration::from_mins(1);
    // The first trial is due within 5 minutes, and each of the other five within 22.5 s.
    let max_first_duration = Duration::from_mins(5) + 5 * Duration::from_millis(22_500) + exclusion_delay;
    // In probation, the first trial is due within 7.5 s, and the others at once.
    let max_probation_duration = Duration::from_millis(7_500) + exclusion_delay;
    for seed in 0..3 {
        let durations = run_simulation(seed, measure_listing_durations(seed));
        let context = format!("seed={seed}, durations={durations:?}");
        println!("{context}");
        // Exclusions of 10, 10 and 80 minutes end within the 4 hours, and that of 240 minutes does not.
        assert_eq!(durations.len(), 4, "{context}");
        assert!(durations[0] <= max_first_duration, "{context}");
        assert!(durations[1..].iter().all(|duration| *duration <= max_probation_duration), "{context}");
        // Together, the listings in probation are shorter than one trial period and one directory interval.
        assert!(durations[1..].iter().sum::<Duration>() < Duration::from_mins(6), "{context}");
        // Exclusions of 10, 80 and 640 minutes without probation listed the relay for 11 minutes.
        assert!(durations.iter().sum::<Duration>() < Duration::from_mins(11), "{context}");
    }
}
