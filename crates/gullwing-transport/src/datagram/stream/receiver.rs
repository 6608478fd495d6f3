//! The reassembly of segments into frames.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::{Buf as _, Bytes, BytesMut};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::{Acknowledgement, AcknowledgementMode, MAX_WINDOW_LENGTH, SegmentBudget};
use crate::cell::MAX_CELL_LENGTH;
use crate::link::check_frame_length;

pub(super) struct Receiver {
    /// When an acknowledgement is due, unless another packet carries it earlier.
    pub acknowledgement_time: Option<Instant>,
    /// When a segment last arrived out of order or again.
    pub reordered_at: Option<Instant>,
    pub last_transmission_id: u8,
    acknowledgement_delay: Duration,
    first_missing_index: u16,
    later_segments: BTreeMap<u16, (Vec<u8>, OwnedSemaphorePermit)>,
    unread_bytes: BytesMut,
    budget: SegmentBudget,
}

impl Receiver {
    pub(super) fn new(acknowledgement_delay: Duration, budget: SegmentBudget) -> Self {
        Self {
            acknowledgement_time: None,
            reordered_at: None,
            last_transmission_id: 0,
            acknowledgement_delay,
            first_missing_index: 0,
            later_segments: BTreeMap::new(),
            unread_bytes: BytesMut::new(),
            budget,
        }
    }

    pub(super) fn handle_segment(&mut self, index: u16, segment: &[u8], mode: AcknowledgementMode, now: Instant) {
        let is_in_order = index == self.first_missing_index && self.later_segments.is_empty();
        if !is_in_order {
            self.reordered_at = Some(now);
        }
        self.acknowledgement_time = match if is_in_order { mode } else { AcknowledgementMode::Immediate } {
            AcknowledgementMode::Immediate => Some(now),
            AcknowledgementMode::Delayed => self.acknowledgement_time.or(Some(now + self.acknowledgement_delay)),
            AcknowledgementMode::Implicit => self.acknowledgement_time,
        };
        match index.checked_sub(self.first_missing_index).map(|offset| offset as usize) {
            Some(0) => {
                self.append_segment(segment);
                while let Some((segment, _)) = self.later_segments.remove(&self.first_missing_index) {
                    self.append_segment(&segment);
                }
            }
            Some(1..MAX_WINDOW_LENGTH) => {
                if let Some(permit) = self.budget.try_reserve_segment(self.later_segments.len()) {
                    self.later_segments.entry(index).or_insert_with(|| (segment.to_vec(), permit));
                }
            }
            _ => {}
        }
    }

    fn append_segment(&mut self, segment: &[u8]) {
        self.unread_bytes.extend_from_slice(segment);
        self.first_missing_index = self.first_missing_index.saturating_add(1);
    }

    pub(super) fn take_acknowledgement(&mut self) -> Acknowledgement {
        self.acknowledgement_time = None;
        let received_mask = self
            .later_segments
            .keys()
            .map(|index| 1 << (index - self.first_missing_index))
            .reduce(std::ops::BitOr::bitor);
        Acknowledgement {
            first_missing_index: self.first_missing_index,
            received_mask,
            transmission_id: self.last_transmission_id,
        }
    }

    pub(super) fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        while let Some((&prefix, rest)) = self.unread_bytes.split_first_chunk() {
            let length = check_frame_length(u16::from_le_bytes(prefix).into(), MAX_CELL_LENGTH)?;
            if length > rest.len() {
                break;
            }
            self.unread_bytes.advance(prefix.len());
            let frame = self.unread_bytes.split_to(length).freeze();
            if self.unread_bytes.is_empty() {
                // An idle stream keeps no buffer.
                self.unread_bytes = BytesMut::new();
            }
            if !frame.is_empty() {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }
}
