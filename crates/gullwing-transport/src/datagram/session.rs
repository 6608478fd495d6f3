//! The state that two relays share: keys, packet numbers, the send window, and the packets that are repeated.

mod mtu;
mod window;

use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::round_trip::RoundTripEstimator;
use gullwing_runtime::traffic_budget::{PathBaseline, SAMPLE_LIFETIME};
use tokio::time::Instant;

use self::mtu::{MtuMonitor, MtuProbe};
pub(super) use self::window::LossRate;
use self::window::{Acknowledgement, SendWindow};
pub use self::window::{MAX_WINDOW_PACKET_COUNT, MIN_WINDOW_PACKET_COUNT};
use super::Delivery;
use super::cipher::{PacketCipher, Side};
use super::packet::SessionId;
use crate::cell::{Cell, MAX_CELL_LENGTH};
use crate::onion::replay::ReplayWindow;
use crate::socket::DatagramSocket;

/// The age at which a session stops sending. It bounds the recorded traffic that a seized relay's memory reveals.
pub(super) const SESSION_LIFETIME: Duration = Duration::from_secs(3600);
/// A random share of this shortens it. The sessions that open when the guards change, an hour before the rollover, would
/// otherwise all end at the rollover.
const LIFETIME_JITTER_S: u32 = 900;
/// The encoded length of a [`Header`].
pub(super) const HEADER_LENGTH: usize = 8;
/// For how long the responder may send after a packet. The initiator's firewall or NAT may drop later packets.
const RESPONSE_PERIOD: Duration = Duration::from_secs(20);
/// For how long a suspended session is only probed. A handshake has 40 times the bytes of a probe, and a peer that has
/// lost the session responds to a probe with a reset.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(60);
/// The received packets with cells after which an acknowledgement is sent without waiting for a cell. Its mask covers them.
const MAX_UNACKNOWLEDGED_COUNT: u8 = 24;
/// A packet that follows the previous one within [`BURST_INTERVAL`] counts as this many, so that a quarter of the smallest
/// window is acknowledged. Rarer packets leave the window by its timeout.
const BURST_PACKET_WEIGHT: u8 = MAX_UNACKNOWLEDGED_COUNT / (MIN_WINDOW_PACKET_COUNT as u8 / 4);
const BURST_INTERVAL: Duration = Duration::from_millis(60);
/// A protected packet is sent twice at once, and again after one and after two more retransmission timeouts.
const TRANSMISSION_COUNT: usize = 4;
/// The content of an MTU probe. No cell starts with this byte.
const PADDING: [u8; MAX_CELL_LENGTH] = [u8::MAX; MAX_CELL_LENGTH];

/// Precedes the cells of a data packet.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    acknowledgement: Acknowledgement,
    flags: u8,
    /// This packet's number minus that of the first packet with the same cells.
    copy_distance: u8,
}

impl Header {
    const REQUESTS_ACKNOWLEDGEMENT: u8 = 1;
    /// The sender's links have a queueing delay, so it needs no copies.
    const IS_CONGESTED: u8 = 2;
    /// The other bits are the time since the sender received its last packet, in this unit.
    const HOLD_TIME_UNIT: Duration = Duration::from_millis(32);
    const HOLD_TIME_SHIFT: u8 = 2;
    /// Stands for any longer time.
    const MAX_HOLD_TIME_COUNT: u8 = u8::MAX >> Self::HOLD_TIME_SHIFT;

    fn encode_hold_time(duration: Duration) -> u8 {
        let unit_count = duration.as_millis() / Self::HOLD_TIME_UNIT.as_millis();
        (unit_count.min(Self::MAX_HOLD_TIME_COUNT.into()) as u8) << Self::HOLD_TIME_SHIFT
    }

    fn get_hold_time(&self) -> Option<Duration> {
        let unit_count = self.flags >> Self::HOLD_TIME_SHIFT;
        (unit_count < Self::MAX_HOLD_TIME_COUNT).then(|| Self::HOLD_TIME_UNIT * unit_count.into())
    }
}

/// Cells that are repeated until one of their packets is acknowledged.
struct ProtectedPacket {
    frames: Vec<Bytes>,
    /// Of each transmission so far.
    numbers: Vec<u32>,
    sent_at: Instant,
    next_copy_time: Instant,
}

/// Where a session's packets go.
pub(super) struct Output<'a> {
    pub socket: &'a mut dyn DatagramSocket,
    pub buffer: &'a mut Vec<u8>,
    /// Whether the endpoint's links have a queueing delay.
    pub is_congested: bool,
    pub now: Instant,
}

pub(super) struct Session {
    id: SessionId,
    pub peer: NodeId,
    pub address: SocketAddr,
    pub cipher: PacketCipher,
    pub created_at: Instant,
    pub received_at: Instant,
    /// While set, no cell is sent until the packet with this number, or a later one, is acknowledged. The time is
    /// the start of the suspension.
    suspension: Option<(u32, Instant)>,
    /// The frames sent since the last packet arrived. They are sent again if the peer has lost the session.
    pub unacknowledged_frames: Vec<Bytes>,
    window: SendWindow,
    protected_packets: Vec<ProtectedPacket>,
    round_trip: RoundTripEstimator<10, 20>,
    received_packets: Acknowledgement,
    /// The numbers of the first transmissions whose cells were delivered.
    delivered_packets: ReplayWindow,
    unacknowledged_count: u8,
    mtu: MtuMonitor,
    /// The number and time of the oldest unacknowledged probe.
    pending_probe: Option<(u32, Instant)>,
    pub baseline: PathBaseline,
    /// The queueing delay of the last round trip, and when that ended.
    queueing_delay: (Duration, Instant),
    /// The duration of that round trip, until the endpoint takes it.
    new_round_trip_time: Option<Duration>,
    is_peer_congested: bool,
}

impl Session {
    pub(super) fn new(id: SessionId, peer: NodeId, address: SocketAddr, cipher: PacketCipher, now: Instant) -> Self {
        Self {
            id,
            peer,
            address,
            cipher,
            created_at: now,
            received_at: now,
            suspension: None,
            unacknowledged_frames: Vec::new(),
            window: SendWindow::new(),
            protected_packets: Vec::new(),
            round_trip: RoundTripEstimator::new(Duration::ZERO),
            received_packets: Acknowledgement::default(),
            delivered_packets: ReplayWindow::default(),
            unacknowledged_count: 0,
            mtu: MtuMonitor::default(),
            pending_probe: None,
            new_round_trip_time: None,
            baseline: PathBaseline::default(),
            queueing_delay: (Duration::ZERO, now),
            is_peer_congested: false,
        }
    }

    pub(super) fn record_handshake(&mut self, duration: Duration) {
        self.round_trip = RoundTripEstimator::new(duration);
        self.baseline.add_sample(duration, self.created_at);
    }

    pub(super) fn get_round_trip_time(&self) -> Duration {
        self.round_trip.smoothed()
    }

    pub(super) fn suspend(&mut self, now: Instant) {
        self.suspension = Some((self.cipher.sent_count(), self.suspension.map_or(now, |(_, start)| start)));
    }

    pub(super) fn is_suspended(&self) -> bool {
        self.suspension.is_some()
    }

    /// Returns whether the path drops the longest packets. The session then carries no more cells.
    pub(super) fn has_low_mtu(&self) -> bool {
        self.mtu.is_too_low()
    }

    /// Checks the MTU with the next long packet.
    pub(super) fn suspect_mtu(&mut self) {
        self.mtu.is_suspected = true;
    }

    /// Removes the cells that a low MTU may have dropped.
    pub(super) fn take_long_frames(&mut self) -> Vec<Bytes> {
        self.mtu.take_frames()
    }

    pub(super) fn get_queueing_delay(&self, now: Instant) -> Duration {
        let (delay, measured_at) = self.queueing_delay;
        delay * (now < measured_at + delay + SAMPLE_LIFETIME).into()
    }

    /// Returns the queueing delay of the last round trip, if that ended after `time`.
    pub(super) fn get_queueing_delay_after(&self, time: Instant) -> Option<Duration> {
        let (delay, measured_at) = self.queueing_delay;
        (measured_at > time).then_some(delay)
    }

    /// Returns the round-trip time and the queueing delay that the last packet has shown, if any.
    pub(super) fn take_delay_sample(&mut self) -> Option<(Duration, Duration)> {
        Some((self.new_round_trip_time.take()?, self.queueing_delay.0))
    }

    /// Returns whether the path or the peer's own links have a queueing delay.
    pub(super) fn is_congested(&self, now: Instant) -> bool {
        self.is_peer_congested || !self.get_queueing_delay(now).is_zero()
    }

    /// Returns whether the session carries cells.
    pub(super) fn is_usable(&self, now: Instant) -> bool {
        self.suspension.is_none() && self.is_current(now)
    }

    /// Returns whether the session carries no cells, and a probe is unlikely to change that.
    pub(super) fn needs_replacement(&self, now: Instant) -> bool {
        !self.is_current(now) || self.suspension.is_some_and(|(_, start)| now >= start + SUSPENSION_TIMEOUT)
    }

    /// Returns whether the session would carry cells without a suspension.
    pub(super) fn is_current(&self, now: Instant) -> bool {
        // Both ends have the id.
        let jitter = Duration::from_secs((self.id.get() % LIFETIME_JITTER_S).into());
        !self.has_low_mtu()
            && !self.cipher.is_exhausted()
            && now + jitter < self.created_at + SESSION_LIFETIME
            && (self.cipher.side == Side::Initiator || now < self.received_at + RESPONSE_PERIOD)
    }

    pub(super) fn can_send(&self, packet_count: usize, now: Instant) -> bool {
        self.is_usable(now) && self.window.has_capacity(packet_count, now)
    }

    /// Sends `frames`, which fit one packet. The caller has checked [`Self::can_send`].
    pub(super) fn send_packet(&mut self, frames: &[Bytes], delivery: Delivery, output: &mut Output<'_>) {
        let is_protected = delivery > Delivery::BestEffort;
        let (number, now) = (self.cipher.sent_count(), output.now);
        self.transmit_packet(frames, is_protected, 0, output);
        self.mtu.record_packet(number, output.buffer.len(), frames);
        if self.unacknowledged_frames.len() < MAX_WINDOW_PACKET_COUNT {
            // A guard that has lost the session has also lost the circuit. A middle can have a new one, whose chain has
            // arrived through another relay.
            self.unacknowledged_frames.extend(frames.iter().filter(|frame| !Cell::is_middle_response(frame)).cloned());
        }
        if is_protected {
            // Only an urgent packet gets an immediate copy. For any other, `number` also fills that copy's entry.
            let (numbers, next_copy_time) = match delivery {
                Delivery::Urgent => (vec![number], now),
                _ => (vec![number; 2], now + self.round_trip.get_timeout()),
            };
            self.protected_packets.push(ProtectedPacket {
                frames: frames.to_vec(),
                numbers,
                sent_at: now,
                next_copy_time,
            });
        }
    }

    /// Sends a packet without cells, which the peer acknowledges at once even if the session is suspended.
    pub(super) fn send_probe(&mut self, output: &mut Output<'_>) {
        self.pending_probe.get_or_insert((self.cipher.sent_count(), output.now));
        self.transmit_packet(&[], true, 0, output);
    }

    pub(super) fn has_pending_probe(&self) -> bool {
        self.pending_probe.is_some()
    }

    fn send_mtu_probe(&mut self, probe: MtuProbe, output: &mut Output<'_>) {
        if probe == MtuProbe::Padded && !self.cipher.is_exhausted() {
            self.mtu.record_padded_probe(self.cipher.sent_count());
            self.seal_packet(&[Bytes::from_static(&PADDING)], false, 0, output);
            output.socket.send_to(output.buffer, self.address);
        }
        self.send_probe(output);
    }

    fn transmit_packet(
        &mut self,
        frames: &[Bytes],
        requests_acknowledgement: bool,
        copy_distance: u8,
        output: &mut Output<'_>,
    ) {
        if self.cipher.is_exhausted() {
            return;
        }
        if !frames.is_empty() {
            self.window.add_packet(self.cipher.sent_count(), output.now);
        }
        self.seal_packet(frames, requests_acknowledgement, copy_distance, output);
        output.socket.send_frames_to(output.buffer, frames, self.address);
    }

    fn seal_packet(
        &mut self,
        frames: &[Bytes],
        requests_acknowledgement: bool,
        copy_distance: u8,
        Output { buffer, is_congested, now, .. }: &mut Output<'_>,
    ) {
        let flags = Header::REQUESTS_ACKNOWLEDGEMENT * u8::from(requests_acknowledgement)
            + Header::IS_CONGESTED * u8::from(*is_congested)
            + Header::encode_hold_time(*now - self.received_at);
        let header = Header { acknowledgement: self.received_packets, flags, copy_distance };
        self.unacknowledged_count = 0;
        buffer.clear();
        self.cipher.seal_packet(self.id, buffer, |content| {
            header.serialize(content).expect("a vector accepts every write");
            frames.iter().for_each(|frame| content.extend_from_slice(frame));
        });
    }

    /// Returns when [`Self::send_due_packets`] must next be called.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        if self.unacknowledged_count >= MAX_UNACKNOWLEDGED_COUNT || self.mtu.due_probe.is_some() {
            return Some(self.received_at);
        }
        self.protected_packets.iter().map(|packet| packet.next_copy_time).min()
    }

    /// Sends the copies and the acknowledgement that are due. A copy is skipped during congestion, or if it
    /// does not fit the window.
    pub(super) fn send_due_packets(&mut self, output: &mut Output<'_>) {
        let mut packets = std::mem::take(&mut self.protected_packets);
        packets.retain_mut(|packet| {
            if packet.next_copy_time > output.now {
                return true;
            }
            let Ok(copy_distance) = u8::try_from(self.cipher.sent_count() - packet.numbers[0]) else { return false };
            packet.next_copy_time = output.now + self.round_trip.get_timeout() * packet.numbers.len() as u32;
            // A duplicate leaves room for new cells and for retransmissions.
            let required_capacity = if packet.numbers.len() == 1 { MIN_WINDOW_PACKET_COUNT / 2 } else { 1 };
            if !output.is_congested
                && !self.is_congested(output.now)
                && self.window.has_capacity(required_capacity, output.now)
            {
                packet.numbers.push(self.cipher.sent_count());
                self.transmit_packet(&packet.frames, true, copy_distance, output);
            } else {
                packet.numbers.push(packet.numbers[0]);
            }
            packet.numbers.len() < TRANSMISSION_COUNT
        });
        self.protected_packets = packets;
        if let Some(probe) = self.mtu.due_probe.take() {
            self.send_mtu_probe(probe, output);
        }
        if self.unacknowledged_count >= MAX_UNACKNOWLEDGED_COUNT {
            self.unacknowledged_count = 0;
            self.transmit_packet(&[], false, 0, output);
        }
    }

    /// Opens the `body` that follows the session id, and returns its cells, or none if it is a copy of earlier ones.
    pub(super) fn open_packet<'a>(
        &mut self,
        body: &'a mut [u8],
        source: SocketAddr,
        now: Instant,
        loss_rate: &mut LossRate,
    ) -> Option<&'a [u8]> {
        let (number, mut cells) = self.cipher.open_packet(body)?;
        let header = Header::deserialize(&mut cells).ok()?;
        self.received_packets.add_packet(number);
        self.measure_round_trip(&header, now);
        self.is_peer_congested = header.flags & Header::IS_CONGESTED != 0;
        // The drops of one overloaded peer's queue must not cause copies for all others.
        let loss_rate = if self.is_congested(now) { &mut LossRate::default() } else { loss_rate };
        self.apply_acknowledgement(header.acknowledgement, now, loss_rate);
        let requests_acknowledgement = header.flags & Header::REQUESTS_ACKNOWLEDGEMENT != 0;
        let weight = match cells {
            _ if requests_acknowledgement => MAX_UNACKNOWLEDGED_COUNT,
            [] => 0,
            _ if now < self.received_at + BURST_INTERVAL => BURST_PACKET_WEIGHT,
            _ => 1,
        };
        self.unacknowledged_count = self.unacknowledged_count.saturating_add(weight);
        self.received_at = now;
        self.unacknowledged_frames.clear();
        // A NAT may change the initiator's port. Only the handshake validates an IP address.
        if self.cipher.side == Side::Responder && source.ip() == self.address.ip() {
            self.address = source;
        }
        let is_new = self.delivered_packets.insert(number.checked_sub(header.copy_distance.into())?);
        Some(if is_new { cells } else { &[] })
    }

    /// Takes a sample from a probe, or else from the newest packet with cells that `header` acknowledges.
    fn measure_round_trip(&mut self, header: &Header, now: Instant) {
        let (acknowledgement, sent_count) = (header.acknowledgement, self.cipher.sent_count());
        let end = acknowledgement.get_end(sent_count);
        let probe = self.pending_probe.take_if(|(number, _)| *number < end);
        let probe = probe.filter(|&(number, _)| acknowledgement.has_packet(number, sent_count) == Some(true));
        self.new_round_trip_time = probe
            .map(|(_, sent_at)| now - sent_at)
            .or_else(|| (now - self.window.get_send_time(end.checked_sub(1)?)?).checked_sub(header.get_hold_time()?));
        if let Some(round_trip_time) = self.new_round_trip_time {
            self.queueing_delay = (self.baseline.add_sample(round_trip_time, now), now);
        }
    }

    fn apply_acknowledgement(&mut self, acknowledgement: Acknowledgement, now: Instant, loss_rate: &mut LossRate) {
        let (sent_count, overdue_time) = (self.cipher.sent_count(), now.checked_sub(self.round_trip.get_timeout() * 2));
        self.window.apply_acknowledgement(acknowledgement, sent_count, overdue_time, loss_rate);
        self.suspension.take_if(|(number, _)| *number < acknowledgement.get_end(sent_count));
        let has_arrived = |number: &u32| acknowledgement.has_packet(*number, sent_count) == Some(true);
        self.mtu.apply_acknowledgement(acknowledgement, sent_count);
        for packet in self.protected_packets.extract_if(.., |packet| packet.numbers.iter().any(has_arrived)) {
            if has_arrived(&packet.numbers[0]) {
                self.round_trip.add_sample(now - packet.sent_at);
            }
        }
    }
}
