//! What the receive guards of two correspondents carry.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::directory::Direction;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::onion::COMPACT_FRAGMENT_RESPONSE_LENGTH;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::sleep;

use crate::fixture::{Fixture, TIMEOUT, run_all_seeds};

const PUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// A cell between a client and a receive guard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GuardCell {
    client: u32,
    guard: u32,
    half: bool,
    is_from_client: bool,
    length: usize,
}

#[derive(Clone, Default)]
struct CellLog(Arc<Mutex<Vec<GuardCell>>>);

impl CellLog {
    fn start(fixture: &mut Fixture) -> Self {
        let (log, relays) = (Self::default(), fixture.world.genesis.directory.relays.clone());
        let cells = Arc::clone(&log.0);
        fixture.world.network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
            let (client, guard, is_from_client) = match (route.source, route.destination) {
                (Machine::Client(client), Machine::Relay(guard)) => (client, guard, true),
                (Machine::Relay(guard), Machine::Client(client)) => (client, guard, false),
                _ => return,
            };
            let entry = &relays[guard as usize];
            for frame in packet.list_frames().iter().filter(|_| entry.class.direction == Direction::Receive) {
                if let Ok(Cell::ToGuard { layer, .. } | Cell::FromGuard { layer: Ok(layer), .. }) = Cell::decode(frame)
                {
                    let (half, length) = (entry.guard_half.0, layer.len());
                    cells.lock().push(GuardCell { client, guard, half, is_from_client, length });
                }
            }
        });
        log
    }

    fn take_cells(&self) -> Vec<GuardCell> {
        std::mem::take(&mut *self.0.lock())
    }

    /// Returns the half of the guards that have passed a fragment to `client` since the last call, which must be one.
    fn take_fragment_half(&self, client: u32) -> bool {
        let is_fragment = |cell: &GuardCell| !cell.is_from_client && cell.length > COMPACT_FRAGMENT_RESPONSE_LENGTH;
        let cells = self.take_cells().into_iter().filter(|cell| cell.client == client && is_fragment(cell));
        let halves = BTreeSet::from_iter(cells.map(|cell| cell.half));
        assert_eq!(halves.len(), 1, "client={client}, halves={halves:?}");
        halves.contains(&true)
    }
}

async fn poll_routinely(fixture: &Fixture, client: u32, expected_count: usize) {
    let client = fixture.world.get_client(client).unwrap();
    let report = client.poll(PollMode::Routine, TIMEOUT).await.unwrap();
    assert_eq!((report.retry_deadline, report.delivered.len()), (None, expected_count));
    client.suspend();
}

#[test]
fn a_pushed_message_and_its_reply_pass_opposite_halves() {
    run_all_seeds(async |mut fixture| {
        let log = CellLog::start(&mut fixture);
        let [mut alice_events, mut bob_events] = fixture.follow_mailboxes();
        // The message falls into any of the rounds that one subscription of the second half lasts.
        sleep(Duration::from_secs(fixture.world.fork_rng().random_range(10..600))).await;
        log.take_cells();
        fixture.save_text("question", TIMEOUT).await;
        assert_eq!(bob_events.receive_text(PUSH_TIMEOUT).await.as_deref(), Some("question"));
        sleep(PUSH_TIMEOUT).await;
        let half = log.take_fragment_half(1);
        fixture.bob.send("alice", b"answer", TIMEOUT).await.unwrap();
        assert_eq!(alice_events.receive_text(PUSH_TIMEOUT).await.as_deref(), Some("answer"));
        assert_eq!(log.take_fragment_half(0), !half);
    });
}

#[test]
fn a_polled_message_and_its_reply_pass_opposite_halves() {
    run_all_seeds(async |mut fixture| {
        let log = CellLog::start(&mut fixture);
        fixture.save_text("question", TIMEOUT).await;
        poll_routinely(&fixture, 1, 1).await;
        let half = log.take_fragment_half(1);
        fixture.bob.send("alice", b"answer", TIMEOUT).await.unwrap();
        poll_routinely(&fixture, 0, 1).await;
        assert_eq!(log.take_fragment_half(0), !half);
    });
}

#[test]
fn the_first_guard_sees_an_empty_poll_if_the_message_has_the_other_half() {
    let divided_count = Mutex::new(0);
    run_all_seeds(async |mut fixture| {
        let log = CellLog::start(&mut fixture);
        // The first poll also waits for the links between relays.
        poll_routinely(&fixture, 1, 0).await;
        log.take_cells();
        poll_routinely(&fixture, 1, 0).await;
        let empty_poll = log.take_cells();
        fixture.save_text("text", TIMEOUT).await;
        poll_routinely(&fixture, 1, 1).await;
        let (first_cells, second_cells): (Vec<_>, Vec<_>) =
            log.take_cells().into_iter().partition(|cell| cell.guard == empty_poll[0].guard);
        if !second_cells.is_empty() {
            assert_eq!(first_cells, empty_poll);
            *divided_count.lock() += 1;
        }
    });
    assert!((6..=18).contains(&divided_count.into_inner()));
}

/// Makes the receive guards unreachable for Bob that have the other half than his first one.
async fn block_second_half(fixture: &mut Fixture) {
    let log = CellLog::start(fixture);
    poll_routinely(fixture, 1, 0).await;
    let (half, relays) = (log.take_cells()[0].half, fixture.world.genesis.directory.relays.clone());
    fixture.world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
        if let (Machine::Client(1), Machine::Relay(guard)) = (route.source, route.destination) {
            let entry = &relays[guard as usize];
            transit.copy_count *= u8::from(entry.class.direction == Direction::Send || entry.guard_half.0 == half);
        }
    });
}

#[test]
fn a_poll_is_complete_although_the_second_half_is_unreachable() {
    run_all_seeds(async |mut fixture| {
        block_second_half(&mut fixture).await;
        fixture.save_text("text", TIMEOUT).await;
        poll_routinely(&fixture, 1, 1).await;
    });
}

#[test]
fn a_follower_gets_its_pushes_although_the_second_half_is_unreachable() {
    run_all_seeds(async |mut fixture| {
        block_second_half(&mut fixture).await;
        let [_, mut events] = fixture.follow_mailboxes();
        sleep(Duration::from_secs(15)).await;
        fixture.save_text("text", TIMEOUT).await;
        assert_eq!(events.receive_text(PUSH_TIMEOUT).await.as_deref(), Some("text"));
    });
}

#[test]
fn no_poll_is_complete_without_the_message_whatever_its_timeout() {
    run_all_seeds(async |fixture| {
        fixture.save_text("text", TIMEOUT).await;
        for (timeout_ms, mode) in (20..2000).step_by(20).zip([PollMode::Routine, PollMode::Full].into_iter().cycle()) {
            let report = fixture.bob.poll(mode, Duration::from_millis(timeout_ms)).await.unwrap();
            if !report.delivered.is_empty() {
                return;
            }
            assert!(report.retry_deadline.is_some(), "timeout_ms={timeout_ms}");
            fixture.bob.suspend();
            sleep(Duration::from_secs(60)).await;
        }
        panic!("no poll has delivered the message");
    });
}
