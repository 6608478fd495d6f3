//! The recovery of a network whose relays share links with long queues.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::{Client, PollMode, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Tap, Transit};
use gullwing_transport::link::LinkProtocol;
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, sleep, sleep_until};

const DAY: Duration = Duration::from_secs(86_400);
const MINUTE: Duration = Duration::from_secs(60);
const CLIENT_COUNT: u32 = 40;
/// Packets that would wait longer are dropped.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(30);
/// From the start of the servers to the trigger.
const TRIGGER_TIME: Duration = Duration::from_secs(240);
const MAX_RECOVERY_MINUTES: usize = 8;
const MIN_SUCCESS_PERCENT: usize = 90;

/// When each site's queue is empty. Relay `i` is at site `i` modulo their number.
type Queues = Arc<Mutex<Vec<Instant>>>;

/// Queues each packet of a relay at its destination's site, or else at its source's, unless both share one of several.
struct SiteLinks {
    queues: Queues,
    bit_rate: u32,
    /// The handshake packets that each TCP link has delivered.
    flight_counts: BTreeMap<u64, usize>,
}

impl Tap for SiteLinks {
    fn inspect_packet(&mut self, route: Route, packet: Packet<'_>, transit: &mut Transit) {
        let (mut queues, now) = (self.queues.lock(), Instant::now());
        let sites = [route.destination, route.source].map(|machine| match machine {
            Machine::Relay(index) => Some(index as usize % queues.len()),
            _ => None,
        });
        let is_local = queues.len() > 1 && sites[0] == sites[1];
        let Some(site) = sites[0].or(sites[1]).filter(|_| !is_local && route.protocol == LinkProtocol::Cells) else {
            return;
        };
        let delay = queues[site] - now;
        // The kernel repeats a late packet. A dial's copies are answered and reset too, as captures of real ones show.
        let repeat_count = (2 * delay).as_secs().min(6) as u32;
        let length = match packet {
            Packet::SessionFrame(_) => return,
            Packet::Datagram { .. } | Packet::Handshake if delay >= MAX_QUEUEING_DELAY => {
                return transit.copy_count = 0;
            }
            Packet::Datagram { length, .. } => length as u32 + 42,
            Packet::Handshake => {
                match self.flight_counts.entry(route.link_id).and_modify(|count| *count += 1).or_insert(1) {
                    1 => 74 + 400 * repeat_count,
                    2 => 74,
                    _ => 700 * (1 + repeat_count.min(2)),
                }
            }
            Packet::Frame(frame) => (frame.len() as u32 + 150) * (1 + repeat_count.min(1)),
            Packet::Close => 132,
        };
        queues[site] = now + delay + Duration::from_secs(8) * length / self.bit_rate;
        transit.delay += queues[site] - now;
    }
}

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
    queues: Queues,
    /// Whether each call since the last measurement has succeeded.
    outcomes: Arc<Mutex<Vec<bool>>>,
}

impl Fixture {
    /// Returns at [`TRIGGER_TIME`], when the calendar is at `trigger_offset`.
    async fn start(relay_count: u32, site_count: usize, bit_rate: u32, trigger_offset: Duration) -> Self {
        let calendar = Calendar::new(Timestamp(86_400_000), DAY.as_millis() as u64);
        let parameters = Parameters { group_count: 36, ..Parameters::new(calendar) };
        let mut world = World::new(&WorldPlan::new(0, parameters, relay_count, CLIENT_COUNT)).unwrap();
        world.clock.advance_calendar(trigger_offset - TRIGGER_TIME);
        world.start_all_machines();
        let start_time = Instant::now();
        let mut fixture =
            Self { world, queues: Arc::new(Mutex::new(vec![start_time; site_count])), outcomes: Arc::default() };
        sleep(MINUTE).await;
        for index in 0..CLIENT_COUNT {
            fixture.start_client(index).await;
        }
        sleep_until(start_time + TRIGGER_TIME - MINUTE).await;
        let queues = Arc::clone(&fixture.queues);
        fixture.world.network.add_tap(SiteLinks { queues, bit_rate, flight_counts: BTreeMap::new() });
        let success_percent = fixture.measure_success_percent().await;
        assert!(success_percent >= MIN_SUCCESS_PERCENT, "success_percent={success_percent} before the trigger");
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

    /// Returns the percentage of the next minute's calls that succeed.
    async fn measure_success_percent(&self) -> usize {
        self.outcomes.lock().clear();
        sleep(MINUTE).await;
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

    fn fill_queues(&self) {
        self.queues.lock().fill(Instant::now() + MAX_QUEUEING_DELAY);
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
        fixture.fill_queues();
        fixture.assert_recovery().await;
    });
}

#[test]
fn directory_recoveries_do_not_prolong_congestion_into_the_third_minute() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 1, 1_750_000, DAY / 2).await;
        fixture.fill_queues();
        sleep(2 * MINUTE).await;
        let success_percent = fixture.measure_success_percent().await;
        assert!(success_percent >= MIN_SUCCESS_PERCENT, "success_percent={success_percent} in the third minute");
    });
}

#[test]
fn recovers_after_the_queues_of_five_sites_were_full() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 5, 440_000, DAY / 2).await;
        fixture.fill_queues();
        fixture.assert_recovery().await;
    });
}

#[test]
#[should_panic(expected = "before the trigger")]
fn recovers_on_a_link_that_is_two_thirds_full_in_normal_use() {
    run_simulation(0, async {
        let fixture = Fixture::start(36, 1, 800_000, DAY / 2).await;
        fixture.fill_queues();
        fixture.assert_recovery().await;
    });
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
            let (tap_routes, end_time) = (Arc::clone(&routes), Instant::now() + 5 * MINUTE);
            world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
                if matches!([route.source, route.destination], [Machine::Relay(_), Machine::Relay(_)]) {
                    transit.delay += Duration::from_millis(delay_ms) * (Instant::now() < end_time).into();
                    match packet {
                        Packet::Frame(_) => _ = tap_routes.lock().entry(route.link_id).or_insert(Some(route)),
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
            assert!(!routes.lock().is_empty(), "no relay has dialed: delay_ms={delay_ms}");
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
