//! The loss and delay of each packet in one direction between two endpoints.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt as _;
use tokio::time::Instant;

use super::Emulator;
use super::access_link::AccessLink;
use crate::plan::UdpAccess;
use crate::random::{Stream, derive_rng, draw_exponential};
use crate::time::Time;
use crate::timeline::Endpoint;
use crate::workload::{Event, EventKind};

/// IPv4 and UDP.
const DATAGRAM_HEADER_LENGTH: usize = 28;
const MEAN_OUTAGE_S: f64 = 0.01;

/// An endpoint that this process runs. Only this process knows the queues of its link.
pub(super) struct LocalEndpoint {
    pub emulator: Arc<Emulator>,
    pub endpoint: Endpoint,
    uplink: AccessLink,
    downlink: AccessLink,
}

impl LocalEndpoint {
    pub(super) fn new(emulator: Arc<Emulator>, endpoint: Endpoint) -> Arc<Self> {
        Arc::new(Self { emulator, endpoint, uplink: AccessLink::default(), downlink: AccessLink::default() })
    }

    /// Returns the outbound and the inbound path. Without a `peer` they consist of the local link only, because the
    /// peer's process emulates the rest.
    pub(super) fn build_paths(self: &Arc<Self>, peer: Option<Endpoint>) -> [Path; 2] {
        [true, false].map(|is_outbound| Path { local: Arc::clone(self), peer, is_outbound })
    }
}

/// One direction of a connection.
pub(super) struct Path {
    local: Arc<LocalEndpoint>,
    peer: Option<Endpoint>,
    is_outbound: bool,
}

impl Path {
    fn get_route(&self, instant: Instant) -> Option<Route<'_>> {
        let (emulator, local, peer) = (&*self.local.emulator, self.local.endpoint, self.peer?);
        let (source, destination) = if self.is_outbound { (local, peer) } else { (peer, local) };
        Some(Route { emulator, source, destination, instant })
    }

    /// Returns the round trip without jitter and queueing.
    pub(super) fn get_round_trip(&self, instant: Instant) -> Duration {
        self.get_route(instant).map_or(Duration::ZERO, |route| route.get_delay()) + self.get_return_delay(instant)
    }

    /// Returns the delay of the opposite direction without jitter and queueing.
    pub(super) fn get_return_delay(&self, instant: Instant) -> Duration {
        let Some(route) = self.get_route(instant) else { return Duration::ZERO };
        Route { source: route.destination, destination: route.source, ..route }.get_delay()
    }

    /// Returns the arrival time of a datagram with `payload_length` bytes, unless it is lost.
    pub(super) fn draw_datagram_arrival(&self, sent_at: Instant, payload_length: usize) -> Option<Instant> {
        if self.get_route(sent_at).is_some_and(|route| route.is_udp_blocked()) {
            return None;
        }
        self.draw_packet_arrival(sent_at, DATAGRAM_HEADER_LENGTH + payload_length)
    }

    /// Returns the arrival time of an IP packet of `length` bytes, unless it is lost.
    pub(super) fn draw_packet_arrival(&self, sent_at: Instant, length: usize) -> Option<Instant> {
        let route_delay = self.get_route(sent_at).map_or(Some(Duration::ZERO), |route| route.draw_delay());
        // A lost packet has used its sender's link, but does not reach its receiver's.
        if route_delay.is_none() && !self.is_outbound {
            return None;
        }
        Some(sent_at + self.enqueue_packet(sent_at, length)? + route_delay?)
    }

    fn enqueue_packet(&self, sent_at: Instant, length: usize) -> Option<Duration> {
        let LocalEndpoint { emulator, endpoint, uplink, downlink } = &*self.local;
        let rates = emulator.list_active_events(*endpoint, EventKind::Bandwidth, sent_at).map(|event| event.value);
        let Some(kbit_per_s) = rates.reduce(f64::min) else { return Some(Duration::ZERO) };
        (if self.is_outbound { uplink } else { downlink }).enqueue_packet(sent_at, length, kbit_per_s)
    }
}

/// The network between the links of two endpoints, at one instant.
#[derive(Clone, Copy)]
struct Route<'a> {
    emulator: &'a Emulator,
    source: Endpoint,
    destination: Endpoint,
    instant: Instant,
}

impl Route<'_> {
    fn list_source_events(&self, kind: EventKind) -> impl Iterator<Item = &Event> {
        self.emulator.list_active_events(self.source, kind, self.instant)
    }

    fn has_device(&self) -> bool {
        [self.source, self.destination].iter().any(|endpoint| matches!(endpoint, Endpoint::Device(_)))
    }

    fn is_udp_blocked(&self) -> bool {
        let has_event =
            |endpoint| self.emulator.list_active_events(endpoint, EventKind::BlockUdp, self.instant).count() > 0;
        (self.has_device() && self.emulator.plan.device_network.udp == UdpAccess::Blocked)
            || [self.source, self.destination].into_iter().any(has_event)
    }

    fn get_delay(&self) -> Duration {
        let workload = &self.emulator.plan.workload;
        let round_trip_ms = if self.has_device() { workload.device_rtt_ms } else { workload.relay_rtt_ms };
        let added_ms: f64 = self.list_source_events(EventKind::Delay).map(|event| event.value).sum();
        Duration::from_secs_f64((round_trip_ms / 2.0 + added_ms) / 1e3)
    }

    /// Returns the delay of one packet, unless it is lost.
    fn draw_delay(&self) -> Option<Duration> {
        let jitter = self.list_source_events(EventKind::Jitter);
        let jitter = jitter.map(|event| Duration::from_secs_f64(rand::random::<f64>() * event.value / 1e3));
        (!self.draw_loss()).then(|| self.get_delay() + jitter.sum::<Duration>())
    }

    fn draw_loss(&self) -> bool {
        let Emulator { plan, timeline, clock, .. } = self.emulator;
        if self.has_device() && rand::random_bool(plan.device_network.loss_fraction) {
            return true;
        }
        let Some(time) = clock.get_time(self.instant) else { return false };
        timeline.list_partitions(self.source, self.destination).any(|interval| interval.contains(&time))
            || self.list_source_events(EventKind::Loss).any(|event| rand::random_bool(event.value))
            || (0..).zip(self.list_source_events(EventKind::BurstLoss)).any(|(event_index, event)| {
                is_in_outage(derive_outage_seed(plan.workload.seed, self.source, event_index), event.value, time)
            })
    }
}

fn derive_outage_seed(workload_seed: u64, sender: Endpoint, event_index: u64) -> u64 {
    let sender_index = match sender {
        Endpoint::Relay(index) => !index,
        Endpoint::Device(index) => index,
        Endpoint::Service => unreachable!("no event selects a service"),
    };
    derive_rng(workload_seed, Stream::Outages, sender_index).random::<u64>() ^ event_index
}

/// Samples a process whose outages are exponential with mean [`MEAN_OUTAGE_S`] and cover `fraction` of the time.
///
/// It has no state, so all processes that emulate one sender's packets agree. The state is drawn anew at each point of
/// a Poisson process, and the points are derived per time slot, so only the last point before `time` is needed.
fn is_in_outage(seed: u64, fraction: f64, time: Time) -> bool {
    let slot_length = Time::from_seconds(MEAN_OUTAGE_S * (1.0 - fraction)).max(Time(1));
    let find_last_state = |slot_index: u64| {
        let mut rng = derive_rng(seed, Stream::Outages, slot_index as u32);
        let (mut point, end) = (Time(slot_index * slot_length.0), time.min(Time((slot_index + 1) * slot_length.0)));
        let states = std::iter::from_fn(|| {
            point = point + draw_exponential(&mut rng, slot_length.as_seconds());
            (point < end).then(|| rng.random_bool(fraction))
        });
        states.last()
    };
    (0..=time.0 / slot_length.0).rev().find_map(find_last_state).unwrap_or(fraction > 0.5)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outages_cover_the_fraction_and_last_10_ms_on_average() {
        for fraction in [0.05, 0.5] {
            let states: Vec<_> = (0..400_000).map(|step| is_in_outage(1, fraction, Time(step * 500))).collect();
            let outage_ms = states.iter().filter(|state| **state).count() as f64 / 2.0;
            let outage_count = states.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
            assert!((0.85..1.15).contains(&(outage_ms / 200_000.0 / fraction)), "{fraction}: {outage_ms} ms");
            assert!((9.0..11.5).contains(&(outage_ms / outage_count)), "{fraction}: {outage_count} outages");
        }
        assert!((0..100).all(|time| is_in_outage(1, 1.0, Time(time)) && !is_in_outage(1, 0.0, Time(time))));
    }
}
