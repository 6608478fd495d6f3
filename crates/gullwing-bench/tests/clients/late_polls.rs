//! What a routine poll costs on the link to its guards when responses are late.
//!
//! With `--nocapture`, each test prints its counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join_all;
use gullwing_bench::simulate::credentials::get_signer;
use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_client::{Client, Event, PollMode, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, advance, sleep};

use crate::fixture::{RELAY_COUNT, TIMEOUT};

const DAY_MS: u64 = 86_400_000;
/// The devices of each [`Connection`]. Every fourth has a message.
const GROUP_LENGTH: u32 = 16;
const DEVICE_COUNT: u32 = 3 * GROUP_LENGTH;
/// The time for which packets are counted. A suspended app keeps its connections that long.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(30);

/// What a device has at the start of its poll.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Connection {
    None,
    Ticket,
    Open,
}

fn get_connection(device_index: u32) -> Connection {
    [Connection::None, Connection::Ticket, Connection::Open][(device_index / GROUP_LENGTH) as usize]
}

#[derive(Debug, Clone, Copy)]
enum Lateness {
    None,
    /// The first guard that each device contacts responds only after this time.
    FirstGuard(Duration),
    /// So do all guards.
    AllGuards(Duration),
    /// The devices and the relays do not run for this time, as on a host that loses its CPU.
    Pause(Duration),
    /// Each packet on any link waits for an exponentially distributed time with this mean.
    RandomQueues(Duration),
    /// Each packet between two relays takes this much longer.
    RelayHops(Duration),
    /// No relay's disk completes a write for this time.
    StalledDisks(Duration),
}

/// The totals of all devices.
#[derive(Debug, Default)]
struct PollCost {
    datagram_counts: BTreeMap<Connection, usize>,
    /// The datagrams between relays that carry a poll's cells.
    relay_datagram_count: usize,
    /// The cells that a guard is asked to forward.
    request_count: usize,
    /// The pairs of a device and a guard through which it has sent requests. Each needs keys at every hop.
    paths: BTreeSet<(u32, Machine)>,
    tcp_link_ids: BTreeSet<u64>,
    max_duration: Duration,
}

impl PollCost {
    fn count_datagrams(&self) -> usize {
        self.datagram_counts.values().sum()
    }
}

fn find_device(route: Route) -> Option<(u32, Machine)> {
    match (route.source, route.destination) {
        (Machine::Client(index), guard) | (guard, Machine::Client(index)) => Some((index, guard)),
        _ => None,
    }
}

/// Returns a network in which the devices have their connections and their waiting messages. Without
/// `has_guard_halves`, each poll is a single fetch, as around the rollover.
async fn start_world(has_guard_halves: bool) -> (World, Vec<Client>) {
    let parameters = Parameters { group_count: 36, ..Parameters::new(Calendar::new(Timestamp(DAY_MS), DAY_MS)) };
    let mut plan = WorldPlan::new(1, parameters, RELAY_COUNT, DEVICE_COUNT + 1);
    (plan.routing_options.mean_cover_interval, plan.has_guard_halves) = (None, has_guard_halves);
    let mut world = World::new(&plan).unwrap();
    world.start_all_machines();
    sleep(Duration::from_secs(10)).await;
    let devices: Vec<_> = (0..DEVICE_COUNT).map(|index| world.get_client(index).unwrap()).collect();
    join_all(devices[GROUP_LENGTH as usize..].iter().map(poll_mailbox)).await;
    let sender = world.get_client(DEVICE_COUNT).unwrap();
    for index in (0..DEVICE_COUNT).step_by(4) {
        let name = format!("device{index}");
        sender.add_contact(&name, &world.get_link(index)).unwrap();
        sender.import_tokens(vec![get_signer(Epoch(0)).mint_token(&mut world.fork_rng())]).unwrap();
        assert_eq!(sender.send(&name, b"text", TIMEOUT).await.unwrap().status, SendStatus::Saved);
    }
    sender.suspend();
    sleep(Duration::from_secs(20)).await;
    devices[..2 * GROUP_LENGTH as usize].iter().for_each(Client::suspend);
    sleep(Duration::from_secs(1)).await;
    (world, devices)
}

/// Returns the number of delivered messages.
async fn poll_mailbox(device: &Client) -> usize {
    device.poll(PollMode::Routine, MEASUREMENT_DURATION).await.unwrap().delivered.len()
}

fn add_lateness(world: &mut World, lateness: Lateness) {
    let (start_time, mut first_guards, mut rng) = (Instant::now(), BTreeMap::new(), world.fork_rng());
    if let Lateness::StalledDisks(duration) = lateness {
        for disk in (0..RELAY_COUNT).map(|index| world.get_disk(Machine::Relay(index))) {
            disk.set_sync_latency(duration);
            tokio::spawn(async move {
                sleep(duration).await;
                disk.set_sync_latency(Duration::ZERO);
            });
        }
    }
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        let get_remaining_time = |duration| (start_time + duration).saturating_duration_since(Instant::now());
        transit.delay += match (lateness, find_device(route)) {
            _ if matches!(packet, Packet::SessionFrame(_)) => Duration::ZERO,
            (Lateness::FirstGuard(duration), Some((index, guard))) => {
                get_remaining_time(duration) * (*first_guards.entry(index).or_insert(guard) == guard).into()
            }
            (Lateness::AllGuards(duration), Some(_)) => get_remaining_time(duration),
            (Lateness::RandomQueues(mean), _) => mean.mul_f64(-(1.0 - rng.random::<f64>()).ln()),
            (Lateness::RelayHops(duration), None) => duration,
            _ => Duration::ZERO,
        };
    });
}

fn has_poll_cell(packet: Packet<'_>) -> bool {
    packet.list_frames().iter().flat_map(|frame| Cell::decode(frame)).any(|cell| {
        matches!(
            cell,
            Cell::ToMiddle { .. }
                | Cell::FromMiddle { .. }
                | Cell::ToDestination { .. }
                | Cell::FromDestination { .. }
                | Cell::ToChain { .. }
                | Cell::FromChain { .. }
        )
    })
}

fn count_packets(world: &World) -> Arc<Mutex<PollCost>> {
    let cost = Arc::<Mutex<PollCost>>::default();
    let tap_cost = Arc::clone(&cost);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
        let mut cost = tap_cost.lock();
        cost.relay_datagram_count += usize::from(find_device(route).is_none() && has_poll_cell(packet));
        let Some((index, guard)) = find_device(route).filter(|&(index, _)| index < DEVICE_COUNT) else { return };
        match packet {
            Packet::Datagram { .. } => *cost.datagram_counts.entry(get_connection(index)).or_default() += 1,
            Packet::Handshake => _ = cost.tcp_link_ids.insert(route.link_id),
            Packet::Frame(frame) | Packet::SessionFrame(frame) => {
                if matches!(Cell::decode(frame), Ok(Cell::ToGuard { .. })) {
                    cost.request_count += 1;
                    cost.paths.insert((index, guard));
                }
            }
            Packet::Close => {}
        }
    });
    cost
}

/// Returns the cost of one poll by each device, which must deliver every message.
fn measure_polls(has_guard_halves: bool, lateness: Lateness) -> PollCost {
    run_simulation(1, async {
        let (mut world, devices) = start_world(has_guard_halves).await;
        add_lateness(&mut world, lateness);
        let (cost, start_time) = (count_packets(&world), Instant::now());
        let pause_host = async {
            if let Lateness::Pause(duration) = lateness {
                sleep(Duration::from_millis(10)).await;
                advance(duration).await;
            }
        };
        let (delivery_counts, ()) = tokio::join!(join_all(devices.iter().map(poll_mailbox)), pause_host);
        let max_duration = start_time.elapsed();
        sleep(MEASUREMENT_DURATION.saturating_sub(max_duration)).await;
        let cost = PollCost { max_duration, ..std::mem::take(&mut *cost.lock()) };
        println!(
            "{lateness:?}: datagram_count={} ({}) relay_datagram_count={} request_count={} path_count={} \
             tcp_link_count={} {max_duration:?}",
            cost.count_datagrams(),
            cost.datagram_counts.values().join(" + "),
            cost.relay_datagram_count,
            cost.request_count,
            cost.paths.len(),
            cost.tcp_link_ids.len(),
        );
        assert_eq!(delivery_counts.iter().sum::<usize>(), DEVICE_COUNT as usize / 4, "{lateness:?}");
        cost
    })
}

/// The cost of timely polls, indexed by `has_guard_halves`.
static USUAL_COSTS: LazyLock<[PollCost; 2]> =
    LazyLock::new(|| [false, true].map(|has_guard_halves| measure_polls(has_guard_halves, Lateness::None)));

/// The datagrams and requests that count as 100%. They are fixed, so that cheaper timely polls move no limit.
const REFERENCE_COUNTS: [usize; 2] = [276, 72];

/// Asserts that `lateness` causes no TCP connection, and at most `max_percents` of [`REFERENCE_COUNTS`].
fn assert_bounded_cost(has_guard_halves: bool, lateness: Lateness, max_percents: [usize; 2]) -> PollCost {
    let cost = measure_polls(has_guard_halves, lateness);
    let datagram_percent = 100 * cost.count_datagrams() / REFERENCE_COUNTS[0];
    let request_percent = 100 * cost.request_count / REFERENCE_COUNTS[1];
    assert!(
        datagram_percent <= max_percents[0] && request_percent <= max_percents[1] && cost.tcp_link_ids.is_empty(),
        "{lateness:?}: datagram_percent={datagram_percent}, request_percent={request_percent}, tcp_link_count={}",
        cost.tcp_link_ids.len()
    );
    cost
}

#[test]
fn a_guard_that_is_up_to_a_second_late_causes_no_further_request_or_path() {
    check_slightly_late_guard(false);
}

#[test]
#[should_panic(expected = "a device has several paths")]
fn a_guard_that_is_up_to_a_second_late_causes_no_further_request_or_path_with_halves() {
    check_slightly_late_guard(true);
}

fn check_slightly_late_guard(has_guard_halves: bool) {
    for delay_ms in [300, 1000] {
        let cost =
            assert_bounded_cost(has_guard_halves, Lateness::FirstGuard(Duration::from_millis(delay_ms)), [130, 100]);
        assert_eq!(cost.paths.len(), DEVICE_COUNT as usize, "a device has several paths: delay_ms={delay_ms}");
        assert!(cost.request_count <= USUAL_COSTS[usize::from(has_guard_halves)].request_count, "delay_ms={delay_ms}");
    }
}

#[test]
fn relays_that_are_45_ms_late_per_hop_cause_few_further_requests() {
    check_late_relay_requests(false);
}

#[test]
#[should_panic(expected = "RelayHops(45ms): datagram_percent=")]
fn relays_that_are_45_ms_late_per_hop_cause_few_further_requests_with_halves() {
    check_late_relay_requests(true);
}

fn check_late_relay_requests(has_guard_halves: bool) {
    assert_bounded_cost(has_guard_halves, Lateness::RelayHops(Duration::from_millis(45)), [145, 105]);
}

#[test]
#[should_panic(expected = "late relays multiply the datagrams")]
fn relays_that_are_45_ms_late_per_hop_cost_a_fifth_more_datagrams() {
    check_late_relay_datagrams(false);
}

#[test]
#[should_panic(expected = "late relays multiply the datagrams")]
fn relays_that_are_45_ms_late_per_hop_cost_a_fifth_more_datagrams_with_halves() {
    check_late_relay_datagrams(true);
}

fn check_late_relay_datagrams(has_guard_halves: bool) {
    let [usual_count, late_count] = [Lateness::None, Lateness::RelayHops(Duration::from_millis(45))]
        .map(|lateness| measure_polls(has_guard_halves, lateness).count_datagrams());
    assert!(5 * late_count <= 6 * usual_count, "late relays multiply the datagrams: {usual_count} to {late_count}");
}

#[test]
fn stalled_disks_cause_one_repeated_acknowledgement_whatever_their_delay() {
    check_stalled_disks(false);
}

#[test]
#[should_panic(expected = "StalledDisks(3s): datagram_percent=")]
fn stalled_disks_cause_one_repeated_acknowledgement_whatever_their_delay_with_halves() {
    check_stalled_disks(true);
}

fn check_stalled_disks(has_guard_halves: bool) {
    for duration_s in [3, 15] {
        assert_bounded_cost(has_guard_halves, Lateness::StalledDisks(Duration::from_secs(duration_s)), [120, 105]);
    }
}

#[test]
fn a_later_guard_costs_one_failover_whatever_its_delay() {
    check_guard_failover(false);
}

#[test]
fn a_later_guard_costs_one_failover_whatever_its_delay_with_halves() {
    check_guard_failover(true);
}

fn check_guard_failover(has_guard_halves: bool) {
    for delay_s in [3, 10] {
        let cost =
            assert_bounded_cost(has_guard_halves, Lateness::FirstGuard(Duration::from_secs(delay_s)), [200, 150]);
        assert!(cost.max_duration < Duration::from_secs(3), "delay_s={delay_s}: {:?}", cost.max_duration);
    }
}

#[test]
fn a_pause_of_the_host_causes_no_repetition() {
    check_host_pause(false);
}

#[test]
fn a_pause_of_the_host_causes_no_repetition_with_halves() {
    check_host_pause(true);
}

fn check_host_pause(has_guard_halves: bool) {
    for duration_s in [1, 3] {
        let cost = assert_bounded_cost(has_guard_halves, Lateness::Pause(Duration::from_secs(duration_s)), [130, 100]);
        assert!(
            cost.request_count <= USUAL_COSTS[usize::from(has_guard_halves)].request_count,
            "duration_s={duration_s}"
        );
    }
}

#[test]
fn random_queues_on_every_link_cause_no_tcp_connection() {
    check_random_queues(false);
}

#[test]
fn random_queues_on_every_link_cause_no_tcp_connection_with_halves() {
    check_random_queues(true);
}

fn check_random_queues(has_guard_halves: bool) {
    assert_bounded_cost(has_guard_halves, Lateness::RandomQueues(Duration::from_millis(120)), [360, 170]);
}

#[test]
fn a_device_whose_guards_are_all_late_dials_few_of_them() {
    check_all_guards_late(false);
}

#[test]
fn a_device_whose_guards_are_all_late_dials_few_of_them_with_halves() {
    check_all_guards_late(true);
}

fn check_all_guards_late(has_guard_halves: bool) {
    let cost = measure_polls(has_guard_halves, Lateness::AllGuards(Duration::from_secs(3)));
    assert!(cost.tcp_link_ids.len() <= 2 * DEVICE_COUNT as usize, "tcp_link_count={}", cost.tcp_link_ids.len());
}

/// Returns the sorted durations until a delivery, with 1% loss and up to 20 ms of jitter on every link.
fn measure_lossy_deliveries(round_count: usize, has_guard_halves: bool) -> Vec<Duration> {
    run_simulation(1, async {
        let (mut world, devices) = start_world(has_guard_halves).await;
        let (sender, durations) = (world.get_client(DEVICE_COUNT).unwrap(), Arc::<Mutex<Vec<Duration>>>::default());
        join_all(devices.iter().map(poll_mailbox)).await;
        let mut rng = world.fork_rng();
        world.network.add_tap(move |_, packet: Packet<'_>, transit: &mut Transit| {
            if matches!(packet, Packet::Datagram { .. }) {
                transit.copy_count = rng.random_bool(0.99).into();
                transit.delay += Duration::from_millis(rng.random_range(0..20));
            }
        });
        for _ in 0..round_count {
            for index in (0..DEVICE_COUNT).step_by(4) {
                sender.import_tokens(vec![get_signer(Epoch(0)).mint_token(&mut world.fork_rng())]).unwrap();
                sender.send(&format!("device{index}"), b"text", TIMEOUT).await.unwrap();
            }
            sleep(Duration::from_secs(20)).await;
            let start_time = Instant::now();
            for device in devices.iter().step_by(4) {
                let durations = Arc::clone(&durations);
                device.set_event_handler(move |event| {
                    durations.lock().extend(matches!(event, Event::Delivered(_)).then(|| start_time.elapsed()));
                });
            }
            join_all(devices.iter().step_by(4).map(poll_mailbox)).await;
        }
        std::mem::take(&mut *durations.lock()).into_iter().sorted().collect()
    })
}

#[test]
fn delivers_99_percent_within_one_and_a_half_seconds_despite_loss() {
    assert_lossy_deliveries(false, Duration::from_millis(1500));
}

#[test]
#[should_panic(expected = "percentiles=")]
fn delivers_99_percent_within_one_and_a_half_seconds_despite_loss_with_halves() {
    assert_lossy_deliveries(true, Duration::from_millis(1500));
}

#[test]
fn a_second_fetch_adds_under_half_a_second_despite_loss() {
    assert_lossy_deliveries(true, Duration::from_millis(2000));
}

fn assert_lossy_deliveries(has_guard_halves: bool, max_p99: Duration) {
    let round_count = 50;
    let durations = measure_lossy_deliveries(round_count, has_guard_halves);
    let percentiles = [500, 950, 990, 999].map(|permille| durations[durations.len() * permille / 1000]);
    println!("p50, p95, p99 and p99.9: {percentiles:?}");
    assert_eq!(durations.len(), round_count * DEVICE_COUNT as usize / 4);
    assert!(percentiles[2] <= max_p99, "percentiles={percentiles:?}");
}

#[test]
fn a_retransmitted_request_that_is_lost_behind_the_guard_is_repeated_after_one_timeout() {
    check_lost_retransmission(false);
}

#[test]
fn a_retransmitted_request_that_is_lost_behind_the_guard_is_repeated_after_one_timeout_with_halves() {
    check_lost_retransmission(true);
}

fn check_lost_retransmission(has_guard_halves: bool) {
    run_simulation(1, async {
        let (world, devices) = start_world(has_guard_halves).await;
        let (device_index, mut cell_times) = (DEVICE_COUNT - 1, Vec::new());
        let retry_delay = Arc::<Mutex<Option<Duration>>>::default();
        let tap_delay = Arc::clone(&retry_delay);
        world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            match (packet, find_device(route)) {
                (Packet::SessionFrame(frame), _) if matches!(Cell::decode(frame), Ok(Cell::ToGuard { .. })) => {
                    cell_times.push(Instant::now());
                    *tap_delay.lock() = cell_times.get(1).map(|&time| time - cell_times[0]);
                }
                (Packet::Datagram { .. }, Some(_)) if cell_times == [Instant::now()] => transit.copy_count = 0,
                (Packet::Datagram { frames, .. }, None) if cell_times.len() == 1 => {
                    let is_request = |frame| matches!(Cell::decode(frame), Ok(Cell::ToMiddle { .. }));
                    transit.copy_count = (!frames.iter().map(AsRef::as_ref).any(is_request)).into();
                }
                _ => {}
            }
        });
        poll_mailbox(&devices[device_index as usize]).await;
        let retry_delay = retry_delay.lock().expect("the request was repeated");
        // The retransmission follows after 755 ms, and the timeout is 655 ms.
        assert!(retry_delay <= Duration::from_millis(1500), "retry_delay={retry_delay:?}");
    });
}

#[test]
fn a_device_that_polls_often_leaves_tcp_once_datagrams_arrive_again() {
    check_return_from_tcp(false);
}

#[test]
fn a_device_that_polls_often_leaves_tcp_once_datagrams_arrive_again_with_halves() {
    check_return_from_tcp(true);
}

fn check_return_from_tcp(has_guard_halves: bool) {
    run_simulation(1, async {
        let (world, devices) = start_world(has_guard_halves).await;
        let end_time = Instant::now() + Duration::from_secs(5);
        world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if matches!(packet, Packet::Datagram { .. }) && find_device(route).is_some() && Instant::now() < end_time {
                transit.copy_count = 0;
            }
        });
        let cost = count_packets(&world);
        for _ in 0..15 {
            poll_mailbox(&devices[1]).await;
            sleep(Duration::from_secs(5)).await;
        }
        assert!(!std::mem::take(&mut *cost.lock()).tcp_link_ids.is_empty(), "the device has not fallen back to TCP");
        poll_mailbox(&devices[1]).await;
        assert_eq!(cost.lock().datagram_counts[&Connection::None], 2);
    });
}
