//! Acknowledgements, loss detection and the congestion window of a session between relays.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

/// The initial and smallest window, which holds the puts of a 4 kB message.
/// What exceeds the window uses TCP, and so the kernel's congestion control.
pub const MIN_WINDOW_PACKET_COUNT: usize = 32;
/// The largest window. It fits a receive buffer of 208 kB.
pub const MAX_WINDOW_PACKET_COUNT: usize = 64;
/// An unacknowledged packet occupies the window for at most this long.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(2);

/// The latest packet numbers that one end has received.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Acknowledgement {
    /// One more than the highest number, modulo 2^16.
    end: u16,
    /// Bit `i` is set if the packet `end - 1 - i` has arrived.
    mask: u32,
}

impl Acknowledgement {
    pub(super) fn add_packet(&mut self, number: u32) {
        let end = (number as u16).wrapping_add(1);
        match u32::try_from(end.wrapping_sub(self.end).cast_signed()) {
            Ok(advance) => *self = Self { end, mask: self.mask.unbounded_shl(advance) | 1 },
            Err(_) => self.mask |= 1_u32.unbounded_shl(self.end.wrapping_sub(end).into()),
        }
    }

    /// Returns one more than the highest received number, of the `sent_count` packets that the other end has sent.
    pub(super) fn get_end(self, sent_count: u32) -> u32 {
        sent_count.saturating_sub((sent_count as u16).wrapping_sub(self.end).into())
    }

    /// Returns whether packet `number` has arrived, if the mask covers it.
    pub(super) fn has_packet(self, number: u32, sent_count: u32) -> Option<bool> {
        Some(self.mask.checked_shr(self.get_end(sent_count).checked_sub(number + 1)?)? & 1 == 1)
    }
}

/// The recent packet loss on all of an endpoint's sessions. One session alone has too few packets for an estimate.
pub(in crate::datagram) struct LossRate(f32);

impl LossRate {
    /// The number of packets over which the rate is averaged.
    const SAMPLE_COUNT: f32 = 2048.0;
    /// Above this rate, more than 1% of sends lose one of their 16 packets between relays.
    const SIGNIFICANT_RATE: f32 = 0.0006;
    /// Bounds the time in which an outage is forgotten.
    const MAX_RATE: f32 = 0.01;

    fn add_sample(&mut self, is_lost: bool) {
        self.0 = Self::MAX_RATE.min(self.0 + (f32::from(is_lost) - self.0) / Self::SAMPLE_COUNT);
    }

    pub(in crate::datagram) fn is_significant(&self) -> bool {
        self.0 > Self::SIGNIFICANT_RATE
    }
}

impl Default for LossRate {
    /// Assumes loss until about 1,000 packets have arrived.
    fn default() -> Self {
        Self(0.001)
    }
}

struct SentPacket {
    number: u32,
    /// Whether a later packet was acknowledged without it.
    is_missing: bool,
    sent_at: Instant,
}

/// Grows by one packet per window while it is used, and halves once per window with a loss.
pub(super) struct SendWindow {
    /// The unacknowledged packets with cells, oldest first.
    packets: VecDeque<SentPacket>,
    limit: f32,
    /// The loss of an earlier packet does not reduce `limit` again.
    recovery_number: u32,
}

impl SendWindow {
    pub(super) fn new() -> Self {
        Self { packets: VecDeque::new(), limit: MIN_WINDOW_PACKET_COUNT as f32, recovery_number: 0 }
    }

    pub(super) fn has_capacity(&self, packet_count: usize, now: Instant) -> bool {
        let expired_count = self.packets.partition_point(|packet| packet.sent_at + IN_FLIGHT_TIMEOUT <= now);
        self.packets.len() - expired_count + packet_count <= self.limit as usize
    }

    pub(super) fn add_packet(&mut self, number: u32, now: Instant) {
        if self.packets.len() >= MAX_WINDOW_PACKET_COUNT {
            self.packets.pop_front();
        }
        self.packets.push_back(SentPacket { number, is_missing: false, sent_at: now });
    }

    /// Returns when the packet `number` was sent, if it is unacknowledged and has cells.
    pub(super) fn get_send_time(&self, number: u32) -> Option<Instant> {
        Some(self.packets[self.packets.binary_search_by_key(&number, |packet| packet.number).ok()?].sent_at)
    }

    /// A missing packet is lost if it was sent before `overdue_time`, or once the mask no longer covers it.
    pub(super) fn apply_acknowledgement(
        &mut self,
        acknowledgement: Acknowledgement,
        sent_count: u32,
        overdue_time: Option<Instant>,
        loss_rate: &mut LossRate,
    ) {
        let (end, is_used) = (acknowledgement.get_end(sent_count), 2 * self.packets.len() >= self.limit as usize);
        self.packets.retain_mut(|packet| {
            let is_lost = match acknowledgement.has_packet(packet.number, sent_count) {
                _ if packet.number >= end => return true,
                Some(false) if Some(packet.sent_at) >= overdue_time => {
                    packet.is_missing = true;
                    return true;
                }
                Some(has_arrived) => !has_arrived,
                None => packet.is_missing,
            };
            loss_rate.add_sample(is_lost);
            if is_lost && packet.number >= self.recovery_number {
                (self.limit, self.recovery_number) = (self.limit / 2.0, sent_count);
            } else if !is_lost && is_used {
                self.limit += self.limit.recip();
            }
            false
        });
        self.limit = self.limit.clamp(MIN_WINDOW_PACKET_COUNT as f32, MAX_WINDOW_PACKET_COUNT as f32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledges_reordered_packets_across_a_wrap_of_the_number() {
        let mut acknowledgement = Acknowledgement::default();
        [30_000, 60_000, 65_537, 65_534].into_iter().for_each(|number| acknowledgement.add_packet(number));
        let results = [60_000, 65_534, 65_536, 65_537, 65_538].map(|number| acknowledgement.has_packet(number, 65_540));
        assert_eq!(results, [None, Some(true), Some(false), Some(true), None]);
    }

    #[test]
    fn grows_while_it_is_used_and_halves_once_for_the_losses_of_one_flight() {
        let (mut window, mut acknowledgement, mut sent_count) = (SendWindow::new(), Acknowledgement::default(), 0);
        let now = Instant::now();
        let mut send_flight = |lost_count: u32| {
            let first_number = sent_count;
            while window.has_capacity(1, now) {
                window.add_packet(sent_count, now);
                sent_count += 1;
            }
            let numbers = (first_number..sent_count - 1 - lost_count).chain([sent_count - 1]);
            numbers.for_each(|number| acknowledgement.add_packet(number));
            window.apply_acknowledgement(
                acknowledgement,
                sent_count,
                Some(now + IN_FLIGHT_TIMEOUT),
                &mut LossRate::default(),
            );
            sent_count - first_number
        };
        assert_eq!((0..100).map(|_| send_flight(0)).max(), Some(64));
        assert_eq!([3, 0].map(send_flight), [64, 32]);
    }
}
