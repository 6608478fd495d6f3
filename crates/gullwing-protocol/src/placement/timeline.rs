//! The occupancy of one preference list over time.

use std::ops::Range;

use crate::registry::RelayEntry;
use crate::time::Timestamp;

/// A period in which the list has free slots.
struct FreeSlots {
    period: Range<Timestamp>,
    slot_count: usize,
}

/// Fills a preference list at every instant of a window, from relays offered in rank order.
pub(super) struct Timeline<'a> {
    /// Disjoint and ascending.
    free_slots: Vec<FreeSlots>,
    listed_relays: Vec<&'a RelayEntry>,
}

impl<'a> Timeline<'a> {
    pub(super) fn new(window: Range<Timestamp>, slot_count: usize) -> Self {
        let free_slots = Vec::from_iter((!window.is_empty()).then_some(FreeSlots { period: window, slot_count }));
        Self { free_slots, listed_relays: Vec::new() }
    }

    pub(super) fn is_full(&self) -> bool {
        self.free_slots.is_empty()
    }

    /// Returns whether the list has a free slot at some instant before `time`.
    pub(super) fn has_free_slot_before(&self, time: Timestamp) -> bool {
        self.free_slots.first().is_some_and(|slots| slots.period.start < time)
    }

    /// Gives `relay` a slot whenever one is free, it is active, and no better-ranked relay of its operator is.
    /// Returns the range from the first to the last such time.
    pub(super) fn offer_relay(&mut self, relay: &'a RelayEntry) -> Option<Range<Timestamp>> {
        // After heavy churn most relays are inactive whenever a slot is free. They must not cost an allocation.
        let span = self.free_slots.first()?.period.start..self.free_slots.last()?.period.end;
        if get_activity(relay, &span) == (false, span.end) {
            return None;
        }
        let siblings: Vec<_> = self.listed_relays.iter().filter(|other| other.operator == relay.operator).collect();
        let mut listed_span: Option<Range<Timestamp>> = None;
        let mut remaining = Vec::with_capacity(self.free_slots.len() + relay.activity_changes.len());
        for FreeSlots { mut period, slot_count } in self.free_slots.drain(..) {
            while !period.is_empty() {
                let (mut is_listed, mut end) = get_activity(relay, &period);
                for (is_active, sibling_end) in siblings.iter().map(|sibling| get_activity(sibling, &period)) {
                    is_listed &= !is_active;
                    end = end.min(sibling_end);
                }
                if is_listed {
                    listed_span.get_or_insert(period.start..end).end = end;
                }
                let slot_count = slot_count - usize::from(is_listed);
                if slot_count > 0 {
                    remaining.push(FreeSlots { period: period.start..end, slot_count });
                }
                period.start = end;
            }
        }
        self.free_slots = remaining;
        self.listed_relays.extend(listed_span.as_ref().map(|_| relay));
        listed_span
    }
}

/// Returns whether `relay` is active at the start of `period`, and the time within `period` until which that holds.
fn get_activity(relay: &RelayEntry, period: &Range<Timestamp>) -> (bool, Timestamp) {
    let change_count = relay.activity_changes.partition_point(|time| *time <= period.start);
    let next_change = relay.activity_changes.get(change_count).filter(|time| period.contains(time));
    (change_count % 2 == 1, *next_change.unwrap_or(&period.end))
}
