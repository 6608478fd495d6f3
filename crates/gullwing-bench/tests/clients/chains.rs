//! The requests of a routine poll travel from holder to holder.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::Epoch;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::{Cell, CircuitTag};
use gullwing_transport::link::LinkProtocol;
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, TIMEOUT, run_all_seeds, run_without_halves};

/// It exceeds the interval below which a poll asks one holder.
const POLL_INTERVAL: Duration = Duration::from_secs(20);

const BOB: Machine = Machine::Client(1);

type CellLog = Arc<Mutex<Vec<(Route, Cell)>>>;

/// Returns the first three holders of Bob's address, after the polls that precede his routine ones.
async fn prepare_routine_polls(fixture: &Fixture) -> [Machine; 3] {
    // The validator's probes are chains too.
    fixture.world.network.add_tap(|route: Route, _: Packet<'_>, transit: &mut Transit| {
        transit.copy_count *= u8::from(route.source != Machine::Validator || route.protocol == LinkProtocol::Ledger);
    });
    fixture.bob.poll(PollMode::Full, TIMEOUT).await.unwrap();
    sleep(POLL_INTERVAL).await;
    let (directory, epoch) = (DirectoryView::from_genesis(&fixture.world.genesis), Epoch(0));
    let address = fixture.bob.get_link(None).unwrap().mailbox().derive_address(directory.network_id(), epoch);
    let group = compute_placement_group(epoch, &address, directory.parameters().group_count);
    std::array::from_fn(|rank| Machine::Relay(directory.get_placement(epoch, group).preference_list[rank].0))
}

/// Records every cell, and drops the packets that have one which satisfies `is_dropped`.
fn record_cells(fixture: &Fixture, is_dropped: impl Fn(Route, &Cell) -> bool + Send + 'static) -> CellLog {
    let (log, cells) = (CellLog::default(), |packet: Packet<'_>| {
        packet.list_frames().iter().flat_map(|frame| Cell::decode(frame)).collect::<Vec<_>>()
    });
    let shared_log = Arc::clone(&log);
    fixture.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        let cells = cells(packet);
        transit.copy_count *= u8::from(!cells.iter().any(|cell| is_dropped(route, cell)));
        shared_log.lock().extend(cells.into_iter().map(|cell| (route, cell)));
    });
    log
}

/// Returns the tag of a cell beyond the middle.
fn get_storage_tag(cell: &Cell) -> Option<CircuitTag> {
    match *cell {
        Cell::ToDestination { tag, .. }
        | Cell::FromDestination { tag, .. }
        | Cell::ToChain { tag, .. }
        | Cell::FromChain { tag, .. } => Some(tag),
        _ => None,
    }
}

fn is_chain_cell(cell: &Cell) -> bool {
    matches!(cell, Cell::ToChain { .. } | Cell::FromChain { .. })
}

/// Returns the number of messages that a successful routine poll delivers within `max_duration_ms`.
async fn count_deliveries(fixture: &Fixture, max_duration_ms: u64) -> usize {
    let start_time = Instant::now();
    let report = fixture.bob.poll(PollMode::Routine, TIMEOUT).await.unwrap();
    let duration = start_time.elapsed();
    assert!(
        report.retry_deadline.is_none() && duration <= Duration::from_millis(max_duration_ms),
        "{duration:?}: {report:?}"
    );
    report.delivered.len()
}

#[test]
fn an_empty_poll_takes_four_cells_beyond_the_middle() {
    run_all_seeds(async |fixture| {
        let holders = prepare_routine_polls(&fixture).await;
        let log = record_cells(&fixture, |_, _| false);
        // Cover adds cells to some polls.
        let mut destination_lists = Vec::new();
        for _ in 0..4 {
            log.lock().clear();
            assert_eq!(count_deliveries(&fixture, 2000).await, 0);
            let cells = std::mem::take(&mut *log.lock());
            let tag = get_storage_tag(&cells.iter().find(|(_, cell)| is_chain_cell(cell)).unwrap().1);
            let cells = cells.iter().filter(|(_, cell)| get_storage_tag(cell) == tag);
            destination_lists.push(cells.map(|(route, _)| route.destination).collect::<Vec<_>>());
            sleep(POLL_INTERVAL).await;
        }
        let shortest = destination_lists.iter().min_by_key(|list| list.len()).unwrap();
        assert_eq!((shortest.len(), &shortest[..3]), (4, &holders[..]));
    });
}

async fn poll_past_two_holders(mut fixture: Fixture, max_duration_ms: u64) {
    let holders = prepare_routine_polls(&fixture).await;
    fixture.save_text("text", TIMEOUT).await;
    let honest = holders[fixture.world.fork_rng().random_range(0..3)];
    record_cells(&fixture, move |route, cell| {
        get_storage_tag(cell).is_some() && holders.contains(&route.source) && route.source != honest
    });
    assert_eq!(count_deliveries(&fixture, max_duration_ms).await, 1);
}

#[test]
fn one_poll_delivers_although_two_holders_drop_every_chain_and_response() {
    run_without_halves(async |fixture| poll_past_two_holders(fixture, 3000).await);
    // A message of the second half takes a connection and two fetches, which each wait for those holders.
    run_all_seeds(async |fixture| poll_past_two_holders(fixture, 500 + 2 * 3000).await);
}

#[test]
#[should_panic(expected = "failed_seeds=")]
fn a_poll_with_halves_delivers_past_two_dropping_holders_within_three_seconds() {
    run_all_seeds(async |fixture| poll_past_two_holders(fixture, 3000).await);
}

#[test]
fn a_holder_that_drops_chains_moves_the_circuit_to_no_other_middle_or_guard() {
    run_all_seeds(async |mut fixture| {
        let liar = prepare_routine_polls(&fixture).await[fixture.world.fork_rng().random_range(0..3)];
        let log = record_cells(&fixture, move |route, cell| route.source == liar && is_chain_cell(cell));
        for _ in 0..30 {
            assert_eq!(count_deliveries(&fixture, 2500).await, 0);
            sleep(POLL_INTERVAL).await;
        }
        let log = log.lock();
        let get_path = |(route, cell): &(Route, Cell)| match cell {
            Cell::ToGuard { middle, .. } if route.source == BOB => Some((route.destination, *middle)),
            _ => None,
        };
        let paths: BTreeSet<_> = log.iter().filter_map(get_path).collect();
        let dropped_count = log.iter().filter(|(route, cell)| route.source == liar && is_chain_cell(cell)).count();
        assert_eq!(paths.len(), 1, "paths={paths:?}");
        assert!((1..=15).contains(&dropped_count), "dropped_count={dropped_count}");
    });
}

/// Returns the guards of a delivery during which the first holder drops chains and responds late.
async fn list_guards_with_late_holder(mut fixture: Fixture) -> BTreeSet<Machine> {
    let liar = prepare_routine_polls(&fixture).await[0];
    assert_eq!(count_deliveries(&fixture, 2000).await, 0);
    fixture.save_text("text", TIMEOUT).await;
    sleep(POLL_INTERVAL).await;
    let log = record_cells(&fixture, move |route, cell| route.source == liar && is_chain_cell(cell));
    let delay = Duration::from_millis(fixture.world.fork_rng().random_range(130..165));
    fixture.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        transit.delay += delay * u32::from(route.source == liar && !packet.list_frames().is_empty());
    });
    assert_eq!(count_deliveries(&fixture, 4000).await, 1);
    BTreeSet::from_iter(log.lock().iter().filter(|(route, _)| route.source == BOB).map(|(route, _)| route.destination))
}

#[test]
fn a_holder_that_drops_a_chain_and_responds_just_before_the_notice_moves_no_circuit() {
    run_without_halves(async |fixture| assert_eq!(list_guards_with_late_holder(fixture).await.len(), 1));
}

#[test]
fn a_holder_that_drops_a_chain_and_responds_just_before_the_notice_moves_no_circuit_with_halves() {
    run_all_seeds(async |fixture| {
        let directory = DirectoryView::from_genesis(&fixture.world.genesis);
        let guards = list_guards_with_late_holder(fixture).await;
        let get_half = |guard: &Machine| match *guard {
            Machine::Relay(index) => directory.get_relay(RelayIndex(index)).unwrap().guard_half.0,
            other => panic!("{other:?} is no guard"),
        };
        assert!(guards.iter().map(get_half).all_unique(), "guards={guards:?}");
    });
}

#[test]
fn a_poll_completes_although_holders_cannot_reach_each_other() {
    run_all_seeds(async |fixture| {
        let holders = prepare_routine_polls(&fixture).await;
        fixture.world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
            transit.copy_count *= u8::from(!(holders.contains(&route.source) && holders.contains(&route.destination)));
        });
        assert_eq!(count_deliveries(&fixture, 2500).await, 0);
        fixture.save_text("text", TIMEOUT).await;
        sleep(POLL_INTERVAL).await;
        assert_eq!(count_deliveries(&fixture, 2500).await, 1);
    });
}

#[test]
fn a_middle_finds_the_holder_that_has_broken_a_chain() {
    run_all_seeds(async |mut fixture| {
        let holder = prepare_routine_polls(&fixture).await[fixture.world.fork_rng().random_range(1..3)];
        let log = record_cells(&fixture, |_, _| false);
        let probers = Arc::new(Mutex::new(BTreeSet::new()));
        let shared_probers = Arc::clone(&probers);
        fixture.world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
            shared_probers.lock().extend((route.destination == holder).then_some(route.source));
            transit.copy_count *= u8::from(route.destination != holder);
        });
        let poll = fixture.bob.poll(PollMode::Routine, TIMEOUT);
        assert_eq!(tokio::join!(poll, sleep(Duration::from_secs(2))).0.unwrap().retry_deadline, None);
        let middle = log.lock().iter().find(|(_, cell)| is_chain_cell(cell)).unwrap().0.source;
        assert!(probers.lock().contains(&middle));
    });
}

/// Asserts that a delivery pays every holder, and returns its number of requests.
async fn count_delivery_requests(fixture: Fixture, drops_conditional_requests: bool) -> usize {
    let holders = prepare_routine_polls(&fixture).await;
    fixture.save_text("text", TIMEOUT).await;
    let log = record_cells(&fixture, move |route, cell| {
        drops_conditional_requests && matches!(cell, Cell::ToChain { .. }) && !holders.contains(&route.destination)
    });
    assert_eq!(count_deliveries(&fixture, 2000).await, 1);
    let log = log.lock();
    let get_paid_holder = |(route, cell): &(Route, Cell)| {
        matches!(cell, Cell::ToDestination { layer, .. } if layer.len() == 295).then_some(route.destination)
    };
    assert_eq!(BTreeSet::from_iter(log.iter().filter_map(get_paid_holder)).len(), 5);
    log.iter().filter(|(route, cell)| route.source == BOB && matches!(cell, Cell::ToGuard { .. })).count()
}

#[test]
fn a_delivery_takes_two_requests_and_pays_every_holder_even_if_its_conditional_requests_are_dropped() {
    for drops_conditional_requests in [false, true] {
        run_without_halves(async |fixture| {
            let request_count = count_delivery_requests(fixture, drops_conditional_requests).await;
            assert_eq!(request_count, 2 + usize::from(drops_conditional_requests));
        });
    }
}

#[test]
fn a_delivery_with_halves_pays_every_holder_even_if_its_conditional_requests_are_dropped() {
    for drops_conditional_requests in [false, true] {
        run_all_seeds(async |fixture| _ = count_delivery_requests(fixture, drops_conditional_requests).await);
    }
}

#[test]
#[should_panic(expected = "failed_seeds=")]
fn a_delivery_with_halves_takes_two_requests() {
    run_all_seeds(async |fixture| assert_eq!(count_delivery_requests(fixture, false).await, 2));
}
