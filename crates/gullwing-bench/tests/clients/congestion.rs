//! The recovery of a network whose relays share links with long queues.
//!
//! With `--nocapture`, each test prints the links' load by cause.

mod site_links;
mod sockets;
mod validator_probes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::{Client, PollMode, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, sleep, sleep_until};

use self::site_links::{MAX_QUEUEING_DELAY, SiteLinks};

const DAY: Duration = Duration::from_secs(86_400);
const MINUTE: Duration = Duration::from_secs(60);
const CLIENT_COUNT: u32 = 40;
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// From the start of the servers to the trigger.
const TRIGGER_TIME: Duration = Duration::from_secs(240);
const MAX_RECOVERY_MINUTES: usize = 8;
const MIN_SUCCESS_PERCENT: usize = 90;

#[derive(Clone, Copy)]
enum Call {
    Send,
    Poll,
}

/// Returns whether `call` has succeeded.
async fn run_call(client: &Client, call: Call) -> bool {
    match call {
        Call::Send => client.send("peer", b"text", MINUTE / 2).await.unwrap().status == SendStatus::Saved,
        Call::Poll => client.poll(PollMode::Immediate, MINUTE / 3).await.unwrap().is_complete,
    }
}

/// Followers that also send every minute and poll every 20 s, which needs 500 to 900 kbit/s at all sites together.
struct Fixture {
    world: World,
    links: SiteLinks,
    /// Whether each call since the last measurement has succeeded.
    outcomes: Arc<Mutex<Vec<bool>>>,
}

impl Fixture {
    /// Returns at [`TRIGGER_TIME`], when the calendar is at `trigger_offset`.
    async fn start(relay_count: u32, site_count: usize, bit_rate: u32, trigger_offset: Duration) -> Self {
        let fixture = Self::start_with_seed(0, relay_count, SiteLinks::new(site_count, bit_rate), trigger_offset).await;
        let success_percent = fixture.measure_success_percent().await;
        assert!(success_percent >= MIN_SUCCESS_PERCENT, "success_percent={success_percent} before the trigger");
        fixture
    }

    /// Returns a minute before [`TRIGGER_TIME`].
    async fn start_with_seed(seed: u64, relay_count: u32, links: SiteLinks, trigger_offset: Duration) -> Self {
        let calendar = Calendar::new(Timestamp(86_400_000), DAY.as_millis() as u64);
        let parameters = Parameters { group_count: 36, ..Parameters::new(calendar) };
        let mut world = World::new(&WorldPlan::new(seed, parameters, relay_count, CLIENT_COUNT)).unwrap();
        world.clock.advance_calendar(trigger_offset - TRIGGER_TIME);
        world.start_all_machines();
        let start_time = Instant::now();
        let mut fixture = Self { world, links, outcomes: Arc::default() };
        sleep(MINUTE).await;
        for index in 0..CLIENT_COUNT {
            fixture.start_client(index).await;
        }
        sleep_until(start_time + TRIGGER_TIME - MINUTE).await;
        fixture.world.network.add_tap(fixture.links.clone());
        fixture
    }

    async fn start_client(&mut self, index: u32) {
        let (world, machine) = (&mut self.world, Machine::Client(index));
        let client = world.get_client(index).unwrap();
        client.add_contact("peer", &world.get_link((index + 1) % CLIENT_COUNT)).unwrap();
        client.redeem_voucher(&world.create_voucher(1000)).await.unwrap();
        for (call, interval) in [(Call::Send, MINUTE), (Call::Poll, MINUTE / 3)] {
            let (client, outcomes) = (client.clone(), Arc::clone(&self.outcomes));
            let mut call_time = Instant::now() + interval.mul_f64(world.fork_rng().random());
            world.spawn_task(machine, async move {
                loop {
                    sleep_until(call_time).await;
                    call_time = Instant::now() + interval;
                    let is_success = run_call(&client, call).await;
                    outcomes.lock().push(is_success);
                }
            });
        }
        world.spawn_task(machine, async move { client.follow().await.unwrap() });
    }

    async fn print_reports(&self, duration: Duration) {
        for _ in 0..duration.as_secs() / REPORT_INTERVAL.as_secs() {
            let start_index = self.outcomes.lock().len();
            sleep(REPORT_INTERVAL).await;
            let outcomes = &self.outcomes.lock()[start_index..];
            let success_count = outcomes.iter().filter(|&&is_success| is_success).count();
            println!("calls={success_count}/{} {}", outcomes.len(), self.links.take_report(REPORT_INTERVAL));
        }
    }

    /// Returns the percentage of the next minute's calls that succeed.
    async fn measure_success_percent(&self) -> usize {
        self.outcomes.lock().clear();
        self.print_reports(MINUTE).await;
        let outcomes = self.outcomes.lock();
        100 * outcomes.iter().filter(|&&is_success| is_success).count() / outcomes.len()
    }

    /// Asserts that nearly all calls of one of the next minutes succeed.
    async fn assert_recovery(&self) {
        let mut percents = Vec::new();
        while percents.last() < Some(&MIN_SUCCESS_PERCENT) {
            assert!(percents.len() < MAX_RECOVERY_MINUTES, "the network has not recovered: percents={percents:?}");
            percents.push(self.measure_success_percent().await);
        }
        println!("percents={percents:?}");
    }
}

#[test]
fn recovers_from_the_calls_of_all_clients_at_the_daily_rollover() {
    run_simulation(0, async {
        let mut fixture = Fixture::start(60, 1, 3_100_000, DAY).await;
        for index in 0..CLIENT_COUNT {
            for call in [Call::Poll, Call::Send, Call::Send, Call::Send] {
                let client = fixture.world.get_client(index).unwrap();
                fixture.world.spawn_task(Machine::Client(index), async move { _ = run_call(&client, call).await });
            }
        }
        fixture.assert_recovery().await;
    });
}

#[test]
fn recovers_after_the_queue_of_one_shared_link_was_full() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 1, 1_750_000, DAY / 2).await;
        fixture.links.fill_queues();
        fixture.assert_recovery().await;
    });
}

#[test]
fn directory_recoveries_do_not_prolong_congestion_into_the_third_minute() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 1, 1_750_000, DAY / 2).await;
        fixture.links.fill_queues();
        sleep(2 * MINUTE).await;
        let success_percent = fixture.measure_success_percent().await;
        assert!(success_percent >= MIN_SUCCESS_PERCENT, "success_percent={success_percent} in the third minute");
    });
}

#[test]
fn recovers_after_the_queues_of_five_sites_were_full() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 5, 440_000, DAY / 2).await;
        fixture.links.fill_queues();
        fixture.assert_recovery().await;
    });
}

#[test]
fn recovers_on_a_link_that_is_two_thirds_full_in_normal_use() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 1, 800_000, DAY / 2).await;
        fixture.links.fill_queues();
        fixture.assert_recovery().await;
    });
}

/// Limits one shared link so that the load of an uncongested minute fills `fill_percent` of it. Returns the percentage of
/// calls that succeed in each of three minutes, and in two more from a minute after a full queue could have drained.
fn measure_success_percents(seed: u64, fill_percent: u64) -> Vec<usize> {
    run_simulation(seed, async {
        let fixture = Fixture::start_with_seed(seed, 36, SiteLinks::new(1, u32::MAX), DAY / 2).await;
        sleep(MINUTE).await;
        let bit_rate = fixture.links.take_bit_count() / MINUTE.as_secs() * 100 / fill_percent;
        fixture.links.set_bit_rate(bit_rate as u32);
        let mut percents = Vec::new();
        for minute_index in 0..5 {
            if minute_index == 3 {
                fixture.links.fill_queues();
                fixture.print_reports(MAX_QUEUEING_DELAY + MINUTE).await;
            }
            percents.push(fixture.measure_success_percent().await);
        }
        println!("seed={seed} fill_percent={fill_percent} bit_rate={bit_rate} percents={percents:?}");
        percents
    })
}

fn assert_stability_and_recovery(seed: u64, fill_percent: u64) {
    let percents = measure_success_percents(seed, fill_percent);
    assert!(
        percents.iter().all(|&percent| percent >= MIN_SUCCESS_PERCENT),
        "calls fail: seed={seed} percents={percents:?}"
    );
}

#[test]
fn is_stable_and_recovers_within_a_minute_at_50_percent_load() {
    (1..4).for_each(|seed| assert_stability_and_recovery(seed, 50));
}

/// These seeds start with a burst of sends, whose queue lasts for most of a minute.
#[test]
fn guards_serve_polls_through_the_queue_of_a_burst_at_50_percent_load() {
    [6, 9].into_iter().for_each(|seed| assert_stability_and_recovery(seed, 50));
}

#[test]
#[should_panic(expected = "calls fail")]
fn is_stable_and_recovers_within_a_minute_at_90_percent_load() {
    (3..6).for_each(|seed| assert_stability_and_recovery(seed, 90));
}

#[test]
fn does_not_collapse_at_70_or_90_percent_load() {
    for (seed, fill_percent, min_percent) in [(1, 70, 60), (2, 70, 60), (1, 90, 30), (2, 90, 30)] {
        let percents = measure_success_percents(seed, fill_percent);
        assert!(
            percents[2].min(percents[4]) >= min_percent,
            "seed={seed} fill_percent={fill_percent} percents={percents:?}"
        );
    }
}

/// A relay that lacks CPU time answers every packet late, so its peers also dial it, and dial again at each timeout.
#[test]
fn relays_that_respond_late_from_their_start_accumulate_no_links() {
    const RELAY_COUNT: u32 = 60;
    for delay_ms in [500, 1000] {
        run_simulation(0, async {
            let calendar = Calendar::new(Timestamp(86_400_000), DAY.as_millis() as u64);
            let parameters = Parameters { group_count: 36, ..Parameters::new(calendar) };
            let mut world = World::new(&WorldPlan::new(0, parameters, RELAY_COUNT, 0)).unwrap();
            let routes = Arc::new(Mutex::new(BTreeMap::new()));
            let dial_times = Arc::new(Mutex::new(BTreeMap::new()));
            let tap_dial_times = Arc::clone(&dial_times);
            let (tap_routes, end_time) = (Arc::clone(&routes), Instant::now() + 5 * MINUTE);
            world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
                if matches!([route.source, route.destination], [Machine::Relay(_), Machine::Relay(_)]) {
                    transit.delay += Duration::from_millis(delay_ms) * (Instant::now() < end_time).into();
                    match packet {
                        Packet::Frame(_) => _ = tap_routes.lock().entry(route.link_id).or_insert(Some(route)),
                        Packet::Handshake => {
                            _ = tap_dial_times.lock().entry(route.link_id).or_insert((route, Instant::now()))
                        }
                        Packet::Close => _ = tap_routes.lock().insert(route.link_id, None),
                        _ => {}
                    }
                }
            });
            world.start_all_machines();
            while Instant::now() < end_time {
                sleep(MINUTE / 12).await;
                let routes = routes.lock();
                let ends = routes.values().flatten().flat_map(|route| [route.source, route.destination]);
                let link_count = ends.counts().into_values().max().unwrap_or(0);
                // Both ends of a pair may dial.
                assert!(link_count < 2 * RELAY_COUNT as usize, "delay_ms={delay_ms}: link_count={link_count}");
            }
            // A dial that never carries a frame costs a socket too, so the same limit applies to each minute's dials.
            let dials = Vec::from_iter(dial_times.lock().values().copied());
            let get_minute = |time: Instant| end_time.saturating_duration_since(time).as_secs() / 60;
            let ends = dials
                .iter()
                .flat_map(|(route, time)| [route.source, route.destination].map(|end| (end, get_minute(*time))));
            let dial_count = ends.counts().into_values().max().unwrap_or(0);
            println!("dial_count={dial_count}");
            assert!(
                (1..2 * RELAY_COUNT as usize).contains(&dial_count),
                "delay_ms={delay_ms}: dial_count={dial_count}"
            );
            // A session may take 10 minutes to replace a link, which closes after 10 idle minutes.
            sleep(21 * MINUTE).await;
            let link_count = routes.lock().values().flatten().count();
            assert!(
                link_count < 2 * RELAY_COUNT as usize,
                "delay_ms={delay_ms}: the network keeps link_count={link_count}"
            );
        });
    }
}
