//! Detects that a path no longer carries the longest packets, which its handshake had shown it to carry.
//!
//! Short packets and probes still arrive on such a path, so the failure detector does not notice it.

use bytes::Bytes;

use super::window::{Acknowledgement, MAX_WINDOW_PACKET_COUNT};
use crate::datagram::MAX_CLIENT_DATAGRAM_LENGTH;

/// The consecutive lost MTU probes after which the MTU counts as too low.
const MAX_LOST_PROBE_COUNT: u8 = 3;

/// The next packet that the detector needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MtuProbe {
    /// A probe whose acknowledgement shows whether the preceding long packets have arrived.
    Short,
    /// The same after a packet of the greatest length.
    Padded,
}

#[derive(Default)]
pub(super) struct MtuMonitor {
    /// The unacknowledged packets that exceed the minimum MTU of IPv6, by number.
    long_packets: Vec<(u32, Vec<Bytes>)>,
    /// The number of the padded packet that is in flight.
    probe_number: Option<u32>,
    /// The number of the first packet sent after an acknowledgement omitted `probe_number`. That omission can be due
    /// to reordering, so the padded packet is lost only if it is still missing when this or a later one has arrived.
    confirmation_number: Option<u32>,
    lost_probe_count: u8,
    pub due_probe: Option<MtuProbe>,
    /// Whether another session has found a low MTU, which may be that of this host.
    pub is_suspected: bool,
}

impl MtuMonitor {
    pub(super) fn is_too_low(&self) -> bool {
        self.lost_probe_count >= MAX_LOST_PROBE_COUNT
    }

    /// Records the first transmission of `frames`, in a datagram of `length` bytes.
    pub(super) fn record_packet(&mut self, number: u32, length: usize, frames: &[Bytes]) {
        if length > MAX_CLIENT_DATAGRAM_LENGTH && self.long_packets.len() < MAX_WINDOW_PACKET_COUNT {
            self.long_packets.push((number, frames.to_vec()));
            self.due_probe = self.due_probe.max(std::mem::take(&mut self.is_suspected).then_some(MtuProbe::Short));
        }
    }

    pub(super) fn record_padded_probe(&mut self, number: u32) {
        self.probe_number = Some(number);
    }

    pub(super) fn apply_acknowledgement(&mut self, acknowledgement: Acknowledgement, sent_count: u32) {
        let end = acknowledgement.get_end(sent_count);
        let is_missing = |number| acknowledgement.has_packet(number, sent_count) == Some(false);
        if let Some(probe_number) = self.probe_number.filter(|&number| number < end) {
            match (acknowledgement.has_packet(probe_number, sent_count), self.confirmation_number) {
                (Some(true), _) | (None, None) => {
                    (self.probe_number, self.confirmation_number, self.lost_probe_count) = (None, None, 0);
                    self.long_packets.retain(|&(number, _)| number >= end);
                }
                (Some(false), None) => {
                    (self.confirmation_number, self.due_probe) = (Some(sent_count), Some(MtuProbe::Short));
                }
                (_, Some(number)) if number < end => {
                    (self.probe_number, self.confirmation_number) = (None, None);
                    self.lost_probe_count += 1;
                }
                (_, Some(_)) => {}
            }
        }
        self.long_packets.retain(|&(number, _)| number >= end || is_missing(number));
        let has_loss = self.lost_probe_count > 0 || self.long_packets.first().is_some_and(|&(number, _)| number < end);
        if has_loss && self.probe_number.is_none() && !self.is_too_low() {
            self.due_probe = Some(MtuProbe::Padded);
        }
    }

    /// Removes the cells of the long packets that are not known to have arrived.
    pub(super) fn take_frames(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.long_packets).into_iter().flat_map(|(_, frames)| frames).collect()
    }
}
