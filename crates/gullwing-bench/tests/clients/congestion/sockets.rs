//! The TCP links that relays keep after their peers were late, while UDP works.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, sleep, sleep_until};

use super::{DAY, MINUTE};

const RELAY_COUNT: u32 = 60;

#[derive(Default)]
struct LinkState {
    has_frame: bool,
    is_closed: bool,
}

/// Starts the relays within `start_period`, and delays the packets of every fifth by a random time in `delays_ms` for the
/// first minute. Returns the number of links between relays that have carried a frame, and of those that are open a minute later.
fn count_links(seed: u64, start_period: Duration, delays_ms: Range<u64>) -> [usize; 2] {
    run_simulation(seed, async {
        let calendar = Calendar::new(Timestamp(86_400_000), DAY.as_millis() as u64);
        let parameters = Parameters { group_count: 36, ..Parameters::new(calendar) };
        let mut world = World::new(&WorldPlan::new(seed, parameters, RELAY_COUNT, 0)).unwrap();
        let links = Arc::new(Mutex::new(BTreeMap::<u64, LinkState>::new()));
        let (tap_links, end_time, mut rng) = (Arc::clone(&links), Instant::now() + MINUTE, world.fork_rng());
        world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            let [Machine::Relay(source), Machine::Relay(destination)] = [route.source, route.destination] else {
                return;
            };
            if (source % 5 == 0 || destination % 5 == 0) && Instant::now() < end_time {
                transit.delay += Duration::from_millis(rng.random_range(delays_ms.clone()));
            }
            match packet {
                Packet::Frame(_) => tap_links.lock().entry(route.link_id).or_default().has_frame = true,
                Packet::Close => tap_links.lock().entry(route.link_id).or_default().is_closed = true,
                _ => {}
            }
        });
        [Machine::Validator, Machine::Issuer].into_iter().for_each(|machine| world.start_machine(machine));
        for index in 0..RELAY_COUNT {
            world.start_machine(Machine::Relay(index));
            sleep(start_period / RELAY_COUNT).await;
        }
        sleep_until(end_time + MINUTE).await;
        let links = links.lock();
        let used_links = || links.values().filter(|link| link.has_frame);
        [used_links().count(), used_links().filter(|link| !link.is_closed).count()]
    })
}

#[test]
fn a_late_handshake_replaces_the_link_that_was_dialed_for_it() {
    for seed in 0..3 {
        assert_eq!(count_links(seed, Duration::ZERO, 200..300), [0, 0], "seed={seed}");
    }
}

#[test]
fn relays_that_start_one_after_another_keep_no_link() {
    for seed in 0..3 {
        assert_eq!(count_links(seed, Duration::from_secs(10), 0..1)[1], 0, "seed={seed}");
    }
}

#[test]
fn no_link_outlasts_the_delay_that_caused_it_by_a_minute() {
    for seed in 0..3 {
        let [used_count, open_count] = count_links(seed, Duration::ZERO, 0..1500);
        assert!(used_count > 0 && open_count == 0, "seed={seed} used_count={used_count} open_count={open_count}");
    }
}
