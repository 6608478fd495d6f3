//! The slowest sends on a network whose relays are late at random, for shorter than their detection takes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gullwing_bench::simulate::credentials::get_signer;
use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::SendStatus;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use crate::fixture::{DAY_MS, TIMEOUT};
use crate::spare_puts::MIN_PUT_LENGTH;

/// The time in which the relays open their sessions, and the clients make a first send.
const WARM_UP_DURATION: Duration = Duration::from_secs(90);
const MEAN_EPISODE_DURATION: Duration = Duration::from_millis(1500);
/// An application is suspended after this time without an operation.
const SUSPENSION_DELAY: Duration = Duration::from_secs(30);
const CONTACT_COUNT: u32 = 8;

#[derive(Debug, Clone, Copy)]
struct Scenario {
    relay_count: u32,
    client_count: u32,
    duration: Duration,
    mean_send_interval: Duration,
    /// The mean of the exponential delay that is added to every packet.
    mean_jitter: Duration,
    /// The share of the time in which a relay's packets leave 100 ms to 2 s late.
    late_share: f64,
    /// The share of the relays that are silent for the last 35 s, in which alone sends are then measured.
    failed_share: f64,
}

/// The first hop of a send that was late or silent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Guard,
    Middle,
    Holder,
    None,
}

#[derive(Default)]
struct Measurements {
    /// The milliseconds of each send, its cause, and whether its first put left without a round trip.
    sends: Vec<(u128, Cause, bool)>,
    /// The first guard and middle that each client has addressed in its current send, and when it first put a fragment.
    paths: BTreeMap<u32, (u32, Option<(u32, Instant)>)>,
    /// The last bytes of the tag of each put between relays, so that its copies count once.
    put_ids: BTreeSet<[u8; 8]>,
    relay_datagram_count: usize,
    device_datagram_count: usize,
    device_byte_count: usize,
}

/// By relay: the intervals in which it is late, and by how much.
type Episodes = Vec<Vec<(Range<Instant>, Duration)>>;

fn draw_exponential(mean: Duration, rng: &mut StdRng) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

fn draw_episodes(scenario: Scenario, period: &Range<Instant>, rng: &mut StdRng) -> Episodes {
    let failed_count = (scenario.failed_share * f64::from(scenario.relay_count)).round() as usize;
    let failed_indexes = rand::seq::index::sample(rng, scenario.relay_count as usize, failed_count).into_vec();
    let draw_relay_episodes = |index: u32| {
        let (mut episodes, mut time) = (Vec::new(), period.start);
        if failed_indexes.contains(&(index as usize)) {
            episodes.push((period.end - Duration::from_secs(35)..period.end + TIMEOUT, Duration::MAX));
        }
        while scenario.late_share > 0.0 && time < period.end {
            let start = time + draw_exponential(MEAN_EPISODE_DURATION.div_f64(scenario.late_share), rng);
            time = start + draw_exponential(MEAN_EPISODE_DURATION, rng);
            // Each doubling halves the probability.
            episodes.push((start..time, Duration::from_millis(100).div_f64(rng.random_range(0.05..1.0))));
        }
        episodes
    };
    (0..scenario.relay_count).map(draw_relay_episodes).collect()
}

fn find_delay(episodes: &Episodes, relay: u32, period: Range<Instant>) -> Option<Duration> {
    let is_overlapping = |episode: &Range<Instant>| episode.start <= period.end && period.start < episode.end;
    episodes[relay as usize].iter().find(|(episode, _)| is_overlapping(episode)).map(|&(_, delay)| delay)
}

async fn measure_sends(seed: u64, scenario: Scenario) -> Measurements {
    let Scenario { relay_count, client_count, .. } = scenario;
    let parameters =
        Parameters { group_count: relay_count, ..Parameters::new(Calendar::new(Timestamp(DAY_MS), DAY_MS)) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, relay_count, client_count)).unwrap();
    world.start_all_machines();
    let end = Instant::now() + WARM_UP_DURATION + scenario.duration;
    let episodes = Arc::new(draw_episodes(scenario, &(end - scenario.duration..end), &mut world.fork_rng()));
    let period = end - if scenario.failed_share > 0.0 { Duration::from_secs(35) } else { scenario.duration }..end;
    let measurements = Arc::new(Mutex::new(Measurements::default()));
    let (tap_episodes, tap_period, counts) = (Arc::clone(&episodes), period.clone(), Arc::clone(&measurements));
    let mut rng = world.fork_rng();
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        let (now, counts) = (Instant::now(), &mut *counts.lock());
        let cells = || packet.list_frames().iter().flat_map(|frame| Cell::decode(frame));
        if let (Machine::Client(client), Machine::Relay(guard)) = (route.source, route.destination) {
            let (_, middle) = counts.paths.entry(client).or_insert((guard, None));
            if let Some(Cell::ToGuard { middle: index, .. }) = cells().next() {
                middle.get_or_insert((index.0, now));
            }
        }
        if matches!(packet, Packet::SessionFrame(_)) {
            return;
        }
        let get_delay = |machine| match machine {
            Machine::Relay(index) => find_delay(&tap_episodes, index, now..now).unwrap_or_default(),
            _ => Duration::ZERO,
        };
        match [route.source, route.destination].map(get_delay) {
            [Duration::MAX, _] | [_, Duration::MAX] => transit.copy_count = 0,
            [delay, _] => transit.delay += delay + draw_exponential(scenario.mean_jitter, &mut rng),
        }
        if let (Packet::Datagram { length, .. }, true) = (packet, tap_period.contains(&now)) {
            if [route.source, route.destination].iter().any(|end| matches!(end, Machine::Client(_))) {
                counts.device_datagram_count += 1;
                counts.device_byte_count += length;
            } else {
                counts.relay_datagram_count += 1;
                counts.put_ids.extend(cells().filter_map(|cell| match cell {
                    Cell::ToDestination { layer, .. } if layer.len() >= MIN_PUT_LENGTH => {
                        layer[44..].first_chunk().copied()
                    }
                    _ => None,
                }));
            }
        }
    });
    let directory = Arc::new(DirectoryView::from_genesis(&world.genesis));
    sleep(Duration::from_secs(20)).await;
    for index in 0..client_count {
        let (client, mut rng) = (world.get_client(index).unwrap(), world.fork_rng());
        let links: Vec<_> = (1..=CONTACT_COUNT).map(|offset| world.get_link((index + offset) % client_count)).collect();
        for (position, link) in links.iter().enumerate() {
            client.add_contact(&format!("contact{position}"), link).unwrap();
        }
        let (episodes, period, measurements) = (Arc::clone(&episodes), period.clone(), Arc::clone(&measurements));
        let directory = Arc::clone(&directory);
        world.spawn_task(Machine::Client(index), async move {
            let mut contact_index = 0;
            loop {
                let interval = draw_exponential(scenario.mean_send_interval, &mut rng);
                sleep(interval.min(SUSPENSION_DELAY)).await;
                if interval > SUSPENSION_DELAY {
                    client.suspend();
                    contact_index = rng.random_range(0..links.len());
                    sleep(interval - SUSPENSION_DELAY).await;
                }
                client.import_tokens(vec![get_signer(Epoch(0)).mint_token(&mut rng)]).unwrap();
                measurements.lock().paths.remove(&index);
                let start = Instant::now();
                let report = client.send(&format!("contact{contact_index}"), b"text", TIMEOUT).await.unwrap();
                assert_eq!(report.status, SendStatus::Saved, "seed={seed} index={index}");
                let (guard, middle) = measurements.lock().paths[&index];
                let (middle, put_time) = middle.unwrap();
                let address = links[contact_index].mailbox().derive_address(directory.network_id(), Epoch(0));
                let placement =
                    directory.get_placement(Epoch(0), compute_placement_group(Epoch(0), &address, relay_count));
                let is_late =
                    |relay| find_delay(&episodes, relay, start..put_time + Duration::from_millis(250)).is_some();
                let cause = match () {
                    () if is_late(guard) => Cause::Guard,
                    () if is_late(middle) => Cause::Middle,
                    () if placement.preference_list[..5].iter().any(|relay| is_late(relay.0)) => Cause::Holder,
                    () => Cause::None,
                };
                if period.contains(&start) {
                    let is_immediate = put_time < start + Duration::from_millis(100);
                    measurements.lock().sends.push((start.elapsed().as_millis(), cause, is_immediate));
                }
            }
        });
    }
    tokio::time::sleep_until(end + Duration::from_secs(10)).await;
    std::mem::take(&mut *measurements.lock())
}

fn format_percentiles(durations_ms: impl Iterator<Item = u128>) -> String {
    let sorted = durations_ms.sorted().collect_vec();
    let get_percentile = |permille: usize| sorted.get(sorted.len() * permille / 1000).copied().unwrap_or_default();
    let slow_count = sorted.iter().filter(|&&duration_ms| duration_ms > 650).count();
    let [p50, p90, p99, p999] = [500, 900, 990, 999].map(get_percentile);
    format!("count={} p50={p50} p90={p90} p99={p99} p999={p999} over_650={slow_count}", sorted.len())
}

fn print_measurements(name: &str, measurements: &Measurements) {
    let Measurements { sends, put_ids, relay_datagram_count, device_datagram_count, device_byte_count, .. } =
        measurements;
    let counts = [&put_ids.len(), relay_datagram_count, device_datagram_count, device_byte_count];
    let [puts, relay_datagrams, device_datagrams, device_bytes] =
        counts.map(|&count| count as f64 / sends.len() as f64);
    let mut lines = vec![format!("{name}: {}", format_percentiles(sends.iter().map(|send| send.0)))];
    lines.push(format!(
        "  per send: puts={puts:.2} relay_datagrams={relay_datagrams:.1} device_datagrams={device_datagrams:.1} \
         device_bytes={device_bytes:.0}"
    ));
    for is_immediate in [true, false] {
        let sends = || sends.iter().filter(|send| send.2 == is_immediate);
        lines.push(format!("  is_immediate={is_immediate}: {}", format_percentiles(sends().map(|send| send.0))));
        for cause in [Cause::Guard, Cause::Middle, Cause::Holder, Cause::None] {
            let durations_ms = sends().filter(|send| send.1 == cause).map(|send| send.0);
            lines.push(format!("    {cause:?}: {}", format_percentiles(durations_ms)));
        }
    }
    println!("{}", lines.join("\n"));
}

#[test]
#[ignore = "a measurement, for journal/send-tail.md"]
fn measure_send_tail() {
    let base = Scenario {
        relay_count: 180,
        client_count: 1500,
        duration: Duration::from_secs(120),
        mean_send_interval: Duration::from_secs(25),
        mean_jitter: Duration::from_millis(10),
        late_share: 0.0,
        failed_share: 0.0,
    };
    let scenarios = [
        ("jitter", Scenario { duration: Duration::from_secs(40), ..base }),
        ("late", Scenario { late_share: 0.03, ..base }),
        ("failures", Scenario { late_share: 0.03, failed_share: 0.033, duration: Duration::from_secs(35), ..base }),
    ];
    std::thread::scope(|scope| {
        for (name, scenario) in scenarios {
            scope.spawn(move || print_measurements(name, &run_simulation(1, measure_sends(1, scenario))));
        }
    });
}
