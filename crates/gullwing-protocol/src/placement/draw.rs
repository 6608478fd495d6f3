//! Rendezvous hashing of one epoch's storage relays.
//!
//! A relay's score in a group is `AES-128(epoch key, salt XOR group)`, as a little-endian integer. The lowest
//! score ranks best. One key serves every group, so that blocks are encrypted in batches.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use aes::cipher::{BlockCipherEncrypt as _, KeyInit as _};
use aes::{Aes128Enc, Block};

use super::timeline::Timeline;
use super::{DrawInputs, Placement, get_candidacy_start, get_directory_lag, get_history_start, get_partition_start};
use crate::hash::compute_hash;
use crate::registry::{PlacementGroup, RelayEntry, RelaySalt};
use crate::time::{Epoch, Timestamp};

/// The number of relays that are scored, or sorted, at a time.
const BATCH_LENGTH: usize = 64;

pub(super) struct EpochDraw {
    cipher: Aes128Enc,
    list_length: usize,
    history_start: Timestamp,
    partition_start: Timestamp,
    put_cutoff: Timestamp,
    /// The period in which being on the list makes a relay a member.
    window: Range<Timestamp>,
    /// The earlier period whose lists a partitioned sender may still use. It is empty if no relay left in it.
    stale_window: Range<Timestamp>,
    /// For how long before its deactivation a partitioned relay may have had no new directory.
    directory_lag: Duration,
    /// For each storage relay, its position among the directory's relays.
    positions: Vec<usize>,
    salts: Vec<RelaySalt>,
    /// For each storage relay, the 64ths of `window` throughout which it is active.
    activity_masks: Vec<u64>,
}

impl EpochDraw {
    pub(super) fn new(inputs: DrawInputs<'_>, epoch: Epoch) -> Self {
        let (parameters, relays) = (inputs.parameters, inputs.relays);
        let hash = compute_hash("gullwing/v1/draw-key", &(inputs.network_id, epoch));
        let key: [u8; 16] = std::array::from_fn(|index| hash[index]);
        // Before the first relay became active the list is empty, and filling it would visit every relay.
        let first_activation = relays.iter().filter_map(|relay| relay.activity_changes.first().copied()).min();
        let start = get_candidacy_start(parameters, epoch).max(first_activation.unwrap_or_default());
        let window = start..parameters.calendar.get_expiry(epoch);
        let positions: Vec<_> =
            (0..relays.len()).filter(|&position| relays[position].class.phase == epoch.phase()).collect();
        let mut draw = Self {
            cipher: Aes128Enc::new(&key.into()),
            list_length: parameters.preference_list_length.into(),
            history_start: get_history_start(parameters, epoch),
            partition_start: get_partition_start(parameters, epoch),
            put_cutoff: parameters.calendar.get_put_cutoff(epoch),
            salts: positions.iter().map(|&position| relays[position].salt).collect(),
            activity_masks: compute_activity_masks(relays, &positions, &window),
            stale_window: start..start,
            directory_lag: get_directory_lag(parameters),
            positions,
            window,
        };
        let departures = draw.positions.iter().filter_map(|&position| draw.find_stale_departure(&relays[position]));
        if let Some(first_departure) = departures.min() {
            let known_since = inputs.history_start.max(first_activation.unwrap_or_default());
            draw.stale_window.start = (first_departure - draw.directory_lag).max(known_since).min(start);
        }
        draw
    }

    fn compute_scores(&self, salts: &[RelaySalt], group: PlacementGroup) -> impl Iterator<Item = u128> + use<> {
        let build_block = |salt: &RelaySalt| (u128::from_le_bytes(salt.0) ^ u128::from(group.0)).to_le_bytes().into();
        let mut blocks: Vec<Block> = salts.iter().map(build_block).collect();
        self.cipher.encrypt_blocks(&mut blocks);
        blocks.into_iter().map(|block| u128::from_le_bytes(block.into()))
    }

    /// Yields the storage relays' positions in rank order, sorting only as many as are consumed.
    fn rank_relays(&self, group: PlacementGroup) -> impl Iterator<Item = usize> {
        let mut scores: Vec<_> = self.compute_scores(&self.salts, group).zip(self.positions.iter().copied()).collect();
        (0..scores.len()).map(move |rank| {
            if rank % BATCH_LENGTH == 0 {
                let unsorted = &mut scores[rank..];
                unsorted.select_nth_unstable(BATCH_LENGTH.min(unsorted.len()) - 1).0.sort_unstable();
            }
            scores[rank].1
        })
    }

    /// `relays` are the entries from which this draw was made.
    pub(super) fn compute_placement(&self, relays: &[RelayEntry], group: PlacementGroup) -> Placement {
        let mut placement = Placement::default();
        let mut timeline = Timeline::new(self.window.clone(), self.list_length);
        let mut stale_timeline = Timeline::new(self.stale_window.clone(), self.list_length);
        let mut listed_operators = Vec::with_capacity(self.list_length);
        for relay in self.rank_relays(group).map(|position| &relays[position]) {
            let is_list_full = listed_operators.len() == self.list_length;
            if is_list_full && timeline.is_full() && stale_timeline.is_full() {
                break;
            }
            if !is_list_full && relay.is_active() && !listed_operators.contains(&relay.operator) {
                listed_operators.push(relay.operator);
                placement.preference_list.push(relay.index);
            }
            let departure = self.find_stale_departure(relay);
            // The relay would be on the list but for its departure, or it was on the last list that it knows.
            let has_listed_rank = departure.is_some() && timeline.has_free_slot_before(self.put_cutoff);
            let stale_span = stale_timeline.offer_relay(relay);
            let is_on_stale_list = has_listed_rank
                || stale_span.zip(departure).is_some_and(|(span, time)| span.end > time - self.directory_lag);
            let first_listed_at = timeline.offer_relay(relay).map(|span| span.start);
            if is_on_stale_list || first_listed_at.is_some_and(|time| time < self.put_cutoff) {
                placement.put_candidates.push(relay.index);
            }
            if (is_on_stale_list || first_listed_at.is_some()) && !relay.has_handed_over() {
                placement.members.push(relay.index);
            }
            if first_listed_at.is_some() || (has_listed_rank && departure > Some(self.history_start)) {
                placement.paid_members.push(relay.index);
            }
        }
        placement
    }

    /// Returns when `relay` became inactive, if it still is at the start of the window, and a partition since then can
    /// have left senders with tokens.
    fn find_stale_departure(&self, relay: &RelayEntry) -> Option<Timestamp> {
        let last_period = relay.list_active_periods().take_while(|period| period.start <= self.window.start).last();
        last_period.map(|period| period.end).filter(|&end| self.partition_start < end && end <= self.window.start)
    }

    /// Returns a predicate that holds for every group of which `relay` is a member, and for few others.
    pub(super) fn build_group_filter<'a>(
        &'a self,
        relays: &[RelayEntry],
        relay: &'a RelayEntry,
    ) -> impl Fn(&PlacementGroup) -> bool + use<'a> {
        let stale_period = self.find_stale_departure(relay).map(|time| time - self.directory_lag..time);
        let stale_masks = stale_period.map(|period| compute_activity_masks(relays, &self.positions, &period));
        move |&group| {
            let mut masks = [&self.activity_masks].into_iter().chain(&stale_masks);
            !masks.all(|masks| self.is_always_outranked(&relay.salt, group, masks))
        }
    }

    /// Returns `true` only if the relay with `salt` is never on the list of `group` in the period of `masks`,
    /// because relays with better scores fill it. For most groups a few batches show that.
    fn is_always_outranked(&self, salt: &RelaySalt, group: PlacementGroup, masks: &[u64]) -> bool {
        let own_score = self.compute_scores(&[*salt], group).sum();
        // Bit `i` of `filled_masks[slot]` is set if more than `slot` better relays cover part `i` of the window.
        let mut filled_masks = vec![0; self.list_length];
        self.salts.chunks(BATCH_LENGTH).zip(masks.chunks(BATCH_LENGTH)).any(|(salts, masks)| {
            for (_, &mask) in self.compute_scores(salts, group).zip(masks).filter(|(score, _)| *score < own_score) {
                let mut carry = mask;
                for filled_mask in &mut filled_masks {
                    (*filled_mask, carry) = (*filled_mask | carry, *filled_mask & carry);
                }
            }
            filled_masks.last() == Some(&u64::MAX)
        })
    }
}

/// Returns the mask of each of the `relays` at `positions`. The masks of one operator's relays are disjoint.
fn compute_activity_masks(relays: &[RelayEntry], positions: &[usize], window: &Range<Timestamp>) -> Vec<u64> {
    let mut operator_masks = HashMap::<_, u64>::new();
    let compute_mask = |&position: &usize| {
        let operator_mask = operator_masks.entry(relays[position].operator).or_default();
        let mask = compute_activity_mask(&relays[position], window) & !*operator_mask;
        *operator_mask |= mask;
        mask
    };
    positions.iter().map(compute_mask).collect()
}

/// Sets bit `i` if `relay` is active throughout part `i` of 64 equal parts that cover `window`.
fn compute_activity_mask(relay: &RelayEntry, window: &Range<Timestamp>) -> u64 {
    let get_offset_ms = |time: Timestamp| time.0.saturating_sub(window.start.0);
    let part_ms = get_offset_ms(window.end + Duration::from_millis(1)).div_ceil(u64::BITS.into()).max(1);
    let mask_below = |part_index: u64| if part_index < u64::BITS.into() { (1 << part_index) - 1 } else { u64::MAX };
    relay.list_active_periods().fold(0, |mask, period| {
        mask | mask_below(get_offset_ms(period.end) / part_ms)
            & !mask_below(get_offset_ms(period.start).div_ceil(part_ms))
    })
}
