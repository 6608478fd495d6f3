//! The public draw: which relays store which mailboxes.
//!
//! A placement depends only on the relays' entries. For times after a directory's timestamp it assumes that
//! every relay keeps its current state.

mod absence;
mod draw;
mod timeline;

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::RwLock;

pub use self::absence::{Listing, UnrepairedPeriod};
use self::draw::EpochDraw;
use crate::hash::compute_hash;
use crate::mailbox::MailboxAddress;
use crate::network_id::NetworkId;
use crate::parameters::Parameters;
use crate::registry::{PlacementGroup, RelayEntry, RelayIndex, RelaySalt};
use crate::signature::NodeId;
use crate::time::{Epoch, Timestamp};

/// The most cached placements, of about 300 bytes each.
const MAX_CACHED_PLACEMENTS: usize = 1 << 16;
/// The most cached per-epoch values, of at most 32 bytes per relay or 4 bytes per group each.
const MAX_CACHED_EPOCHS: usize = 64;
/// The number of directory versions by which a sender may lag when an epoch opens, with its whole preference
/// list still among the put candidates.
const STALE_VERSION_COUNT: u64 = 4;

/// The time within which a departed relay's fragments are assumed to be rebuilt: four times the measured one.
pub const REPAIR_DURATION: Duration = Duration::from_mins(5);

/// The relays of one placement group in one epoch. Each list is in rank order, best first.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Placement {
    /// The best-ranked active relays, at most one per operator.
    pub preference_list: Vec<RelayIndex>,
    /// The relays that accept puts: those on the preference list at any time while puts are open. It includes a
    /// relay that would have been on the list but for a recent deactivation, or was on it just before, since it may
    /// have been partitioned from the validators together with senders.
    pub put_candidates: Vec<RelayIndex>,
    /// The relays that may hold fragments: the put candidates, and those on the preference list at any later time
    /// before the epoch expires, unless they have handed their fragments over.
    pub members: Vec<RelayIndex>,
    /// The members, also after a hand-over, that can be paid. It omits those whose membership depends on activity before
    /// [`get_history_start`], which the ledger may forget before the audit, or only on the list at their departure.
    pub paid_members: Vec<RelayIndex>,
}

/// Returns the group of the mailbox with `address` in `epoch`. `group_count` is positive.
pub fn compute_placement_group(epoch: Epoch, address: &MailboxAddress, group_count: u32) -> PlacementGroup {
    let hash = compute_hash("gullwing/v1/placement-group", &(epoch, address));
    let value = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
    PlacementGroup((value % u64::from(group_count)) as u32)
}

/// Returns the salt of the relay `id`, from `randomness` that was unknown when the relay registered.
pub fn derive_salt(randomness: &[u8], id: &NodeId) -> RelaySalt {
    let hash = compute_hash("gullwing/v1/relay-salt", &(randomness, id));
    RelaySalt(std::array::from_fn(|index| hash[index]))
}

/// Returns the time from which being on a preference list makes a relay a put candidate of `epoch`.
fn get_candidacy_start(parameters: &Parameters, epoch: Epoch) -> Timestamp {
    parameters.calendar.get_put_opening(epoch) - get_directory_lag(parameters)
}

fn get_directory_lag(parameters: &Parameters) -> Duration {
    Duration::from_millis(parameters.directory_interval_ms.saturating_mul(STALE_VERSION_COUNT))
}

/// Returns the earliest start of a partition in which a sender can still have a token for `epoch`. An issuer publishes
/// each key one epoch ahead.
fn get_partition_start(parameters: &Parameters, epoch: Epoch) -> Timestamp {
    get_history_start(parameters, epoch - 1)
}

/// Returns the time from which relay activity affects who can be paid for `epoch`.
pub fn get_history_start(parameters: &Parameters, epoch: Epoch) -> Timestamp {
    get_candidacy_start(parameters, epoch + 1 - parameters.token_lifetime_epochs)
}

/// Memoized results of a pure function. It is emptied when it reaches `CAPACITY`.
struct MemoTable<K, V, const CAPACITY: usize>(RwLock<HashMap<K, V>>);

impl<K, V, const CAPACITY: usize> Default for MemoTable<K, V, CAPACITY> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<K: Eq + Hash, V: Clone, const CAPACITY: usize> MemoTable<K, V, CAPACITY> {
    fn get_or_compute(&self, key: K, compute_value: impl FnOnce() -> V) -> V {
        if let Some(value) = self.0.read().get(&key) {
            return value.clone();
        }
        let value = compute_value();
        let mut values = self.0.write();
        if values.len() >= CAPACITY {
            values.clear();
        }
        values.insert(key, value.clone());
        value
    }
}

/// The parts of a directory version from which its placements follow.
#[derive(Clone, Copy)]
pub(crate) struct DrawInputs<'a> {
    pub(crate) network_id: &'a NetworkId,
    pub(crate) parameters: &'a Parameters,
    pub(crate) relays: &'a [RelayEntry],
    pub(crate) history_start: Timestamp,
}

/// The placements of one list of relay entries.
#[derive(Default)]
pub(crate) struct PlacementCache {
    draws: MemoTable<Epoch, Arc<EpochDraw>, MAX_CACHED_EPOCHS>,
    placements: MemoTable<(Epoch, PlacementGroup), Arc<Placement>, MAX_CACHED_PLACEMENTS>,
    departure_times: MemoTable<(Epoch, PlacementGroup), Arc<[Timestamp]>, MAX_CACHED_PLACEMENTS>,
    relay_groups: MemoTable<(Epoch, RelayIndex), Arc<[PlacementGroup]>, MAX_CACHED_EPOCHS>,
}

impl PlacementCache {
    fn get_draw(&self, inputs: DrawInputs<'_>, epoch: Epoch) -> Arc<EpochDraw> {
        self.draws.get_or_compute(epoch, || Arc::new(EpochDraw::new(inputs, epoch)))
    }

    pub(crate) fn get_placement(&self, inputs: DrawInputs<'_>, epoch: Epoch, group: PlacementGroup) -> Arc<Placement> {
        if group.0 >= inputs.parameters.group_count {
            return Arc::default();
        }
        self.placements.get_or_compute((epoch, group), || {
            Arc::new(self.get_draw(inputs, epoch).compute_placement(inputs.relays, group))
        })
    }

    pub(crate) fn get_departure_times(
        &self,
        epoch: Epoch,
        group: PlacementGroup,
        compute_times: impl FnOnce() -> Arc<[Timestamp]>,
    ) -> Arc<[Timestamp]> {
        self.departure_times.get_or_compute((epoch, group), compute_times)
    }

    pub(crate) fn get_relay_groups(
        &self,
        inputs: DrawInputs<'_>,
        epoch: Epoch,
        relay: &RelayEntry,
    ) -> Arc<[PlacementGroup]> {
        if relay.class.phase != epoch.phase() {
            return Arc::default();
        }
        self.relay_groups.get_or_compute((epoch, relay.index), || {
            let draw = self.get_draw(inputs, epoch);
            (0..inputs.parameters.group_count)
                .map(PlacementGroup)
                .filter(draw.build_group_filter(inputs.relays, relay))
                .filter(|&group| self.get_placement(inputs, epoch, group).members.contains(&relay.index))
                .collect()
        })
    }
}
