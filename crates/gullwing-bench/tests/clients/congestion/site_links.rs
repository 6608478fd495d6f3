//! Links of limited rate with long queues, which count their bytes by cause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_testnet::network::{Machine, Packet, Route, Tap, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::link::LinkProtocol;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Packets that would wait longer are dropped.
pub const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(30);

/// Queues each packet of a relay at its destination's site, or else at its source's, unless both share one of several.
#[derive(Clone)]
pub struct SiteLinks(Arc<Mutex<LinkState>>);

struct LinkState {
    /// When each site's queue is empty. Relay `i` is at site `i` modulo their number.
    queues: Vec<Instant>,
    bit_rate: u32,
    /// The handshake packets that each TCP link has delivered.
    flight_counts: BTreeMap<u64, usize>,
    /// The bytes since the last report, by endpoint and cause.
    lengths: BTreeMap<(&'static str, &'static str), u64>,
    max_delay: Duration,
}

impl SiteLinks {
    pub fn new(site_count: usize, bit_rate: u32) -> Self {
        Self(Arc::new(Mutex::new(LinkState {
            queues: vec![Instant::now(); site_count],
            bit_rate,
            flight_counts: BTreeMap::new(),
            lengths: BTreeMap::new(),
            max_delay: Duration::ZERO,
        })))
    }

    pub fn set_bit_rate(&self, bit_rate: u32) {
        self.0.lock().bit_rate = bit_rate;
    }

    /// Returns the bits since the last report, and starts the next one.
    pub fn take_bit_count(&self) -> u64 {
        8 * std::mem::take(&mut self.0.lock().lengths).values().sum::<u64>()
    }

    pub fn fill_queues(&self) {
        self.0.lock().queues.fill(Instant::now() + MAX_QUEUEING_DELAY);
    }

    /// Describes the load since the last call, which was `duration` ago, in kbit/s.
    pub fn take_report(&self, duration: Duration) -> String {
        let state = &mut *self.0.lock();
        let (lengths, max_delay) = (std::mem::take(&mut state.lengths), std::mem::take(&mut state.max_delay));
        let get_rate = |length: u64| 8 * length / duration.as_millis() as u64;
        let causes = lengths.iter().filter(|(_, length)| get_rate(**length) > 0);
        let mut causes = causes.map(|((endpoint, cause), &length)| format!("{endpoint}.{cause}={}", get_rate(length)));
        format!("max_delay={max_delay:.1?} total={} {}", get_rate(lengths.values().sum()), causes.join(" "))
    }
}

fn classify_packet(route: Route, packet: Packet<'_>) -> (&'static str, &'static str) {
    let endpoint = match [route.source, route.destination] {
        [Machine::Relay(_), Machine::Relay(_)] => "relay",
        [Machine::Client(_), _] | [_, Machine::Client(_)] => "client",
        _ => "service",
    };
    let cause = match (packet, packet.list_frames().first().map(|frame| Cell::decode(frame).unwrap())) {
        (_, Some(Cell::ToGuard { .. } | Cell::ToMiddle { .. } | Cell::ToDestination { .. } | Cell::ToChain { .. })) => {
            "request"
        }
        (
            _,
            Some(
                Cell::FromGuard { .. }
                | Cell::FromMiddle { .. }
                | Cell::FromDestination { .. }
                | Cell::FromChain { .. },
            ),
        ) => "response",
        (_, Some(Cell::Peer(_))) => "replication",
        (_, Some(Cell::StatusRequest | Cell::Status { .. } | Cell::StatusUpdate { .. } | Cell::FailureHint(_))) => {
            "status"
        }
        (_, Some(_)) => "directory",
        (Packet::Datagram { .. }, None) if endpoint != "relay" => "datagram",
        (Packet::Datagram { length: MAX_DATAGRAM_LENGTH, .. }, None) => "hello",
        (Packet::Datagram { .. }, None) => "probe",
        (_, None) => "dial",
    };
    (endpoint, cause)
}

impl Tap for SiteLinks {
    fn inspect_packet(&mut self, route: Route, packet: Packet<'_>, transit: &mut Transit) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        let sites = [route.destination, route.source].map(|machine| match machine {
            Machine::Relay(index) => Some(index as usize % state.queues.len()),
            _ => None,
        });
        let is_local = state.queues.len() > 1 && sites[0] == sites[1];
        let Some(site) = sites[0].or(sites[1]).filter(|_| !is_local && route.protocol == LinkProtocol::Cells) else {
            return;
        };
        let delay = state.queues[site] - now;
        // The kernel repeats a late packet. A dial's copies are answered and reset too, as captures of real ones show.
        let repeat_count = (2 * delay).as_secs().min(6) as u32;
        let length = match packet {
            Packet::SessionFrame(_) => return,
            Packet::Datagram { .. } | Packet::Handshake if delay >= MAX_QUEUEING_DELAY => {
                return transit.copy_count = 0;
            }
            Packet::Datagram { length, .. } => length as u32 + 42,
            Packet::Handshake => {
                match state.flight_counts.entry(route.link_id).and_modify(|count| *count += 1).or_insert(1) {
                    1 => 74 + 400 * repeat_count,
                    2 => 74,
                    _ => 700 * (1 + repeat_count.min(2)),
                }
            }
            Packet::Frame(frame) => (frame.len() as u32 + 150) * (1 + repeat_count.min(1)),
            Packet::Close => 132,
        };
        state.queues[site] = now + delay + Duration::from_secs(8) * length / state.bit_rate;
        transit.delay += state.queues[site] - now;
        *state.lengths.entry(classify_packet(route, packet)).or_default() += u64::from(length);
        state.max_delay = state.max_delay.max(delay);
    }
}
