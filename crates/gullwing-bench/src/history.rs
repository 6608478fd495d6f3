//! The record of what clients sent and got back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_client::{PollReport, SendReport};
use gullwing_protocol::fragment::{EnvelopeId, PublicManifest};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_relay::store::{StoreError, list_stored_manifests};
use gullwing_runtime::disk::Disk;

use crate::time::Time;
use crate::timeline::RelayInstance;

/// A 64-bit hash of a message id, envelope id or payload, so that millions of records fit in memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// Hashes `value`.
    pub fn new(value: &(impl BorshSerialize + ?Sized)) -> Self {
        let hash = compute_hash("gullwing/v1/bench-digest", value);
        Self(u64::from_le_bytes(std::array::from_fn(|index| hash[index])))
    }
}

impl From<&PublicManifest> for Digest {
    fn from(manifest: &PublicManifest) -> Self {
        Self::new(&EnvelopeId::from(manifest))
    }
}

/// One envelope of a saved message.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedEnvelope {
    /// The envelope id.
    pub id: Digest,
    /// The epoch of the mailbox address.
    pub epoch: Epoch,
    /// The relays that acknowledged a fragment.
    pub relays: Box<[RelayInstance]>,
}

/// A client's report that a message is saved.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Save {
    /// When the client reported it.
    pub time: Time,
    /// The message id.
    pub id: Digest,
    /// The message's envelopes.
    pub envelopes: Box<[SavedEnvelope]>,
}

impl Save {
    /// Converts the `report` of a send that is saved at `time`. A relay that is not in `relays` is omitted.
    pub fn new(time: Time, report: &SendReport, relays: &BTreeMap<NodeId, RelayInstance>) -> Self {
        let envelopes = report.envelopes.iter().map(|envelope| SavedEnvelope {
            id: Digest::new(&envelope.id),
            epoch: envelope.epoch,
            relays: envelope.relays.iter().filter_map(|id| relays.get(id).copied()).collect(),
        });
        Self { time, id: Digest::new(&report.id), envelopes: envelopes.collect() }
    }
}

/// A scheduled message and the result of its send.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SentMessage {
    /// The scheduled time.
    pub time: Time,
    /// The sending device.
    pub sender: u32,
    /// The receiving device.
    pub recipient: u32,
    /// The payload.
    pub payload: Digest,
    /// `None` if the send failed, is unfinished, or its record was lost with its machine.
    pub save: Option<Save>,
}

impl SentMessage {
    /// Returns the time from the scheduled send to the save.
    pub fn get_save_latency(&self) -> Option<Duration> {
        self.save.as_ref().map(|save| save.time - self.time)
    }
}

/// A message that a client returned.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// When the client returned it.
    pub time: Time,
    /// The receiving device.
    pub device: u32,
    /// The message id.
    pub id: Digest,
    /// The payload.
    pub payload: Digest,
    /// The ids of the envelopes from which it was rebuilt.
    pub envelopes: Box<[Digest]>,
}

impl Delivery {
    /// Converts a `delivery` that the client of `device` returned at `time`.
    pub fn new(time: Time, device: u32, delivery: &gullwing_client::Delivery) -> Self {
        let (id, payload) = (Digest::new(&delivery.message.id), Digest::new(&delivery.message.body));
        Self { time, device, id, payload, envelopes: delivery.envelope_ids.iter().map(Digest::new).collect() }
    }
}

/// An explicit poll that reported itself complete.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompletePoll {
    /// The polling device.
    pub device: u32,
    /// When it started.
    pub start: Time,
    /// When it returned.
    pub end: Time,
    /// The number of messages that it reported as pending.
    pub pending_count: u32,
}

impl CompletePoll {
    /// Converts the `report` of a poll that ran in `interval`, if it is complete.
    pub fn new(device: u32, interval: Range<Time>, report: &PollReport) -> Option<Self> {
        let (Range { start, end }, pending_count) = (interval, report.pending.len() as u32);
        report.is_complete.then_some(Self { device, start, end, pending_count })
    }
}

/// The fragments that a running relay holds at the end of the drain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The relay's workload index.
    pub relay: u32,
    /// The envelope id and the index of each fragment.
    pub fragments: Vec<(Digest, u8)>,
}

impl Inventory {
    /// Lists the fragments in the files on `disk`, which belongs to `relay`.
    pub fn read(relay: u32, disk: &dyn Disk) -> Result<Self, StoreError> {
        let fragments =
            list_stored_manifests(disk)?.iter().map(|(manifest, index)| (manifest.into(), *index)).collect();
        Ok(Self { relay, fragments })
    }
}

/// Everything observed during the load and drain stages.
#[derive(Debug, Clone, Default)]
pub struct History {
    /// Every scheduled message.
    pub messages: Vec<SentMessage>,
    /// Every delivery. Those of one device are in time order.
    pub deliveries: Vec<Delivery>,
    /// Every explicit poll that reported itself complete.
    pub complete_polls: Vec<CompletePoll>,
    /// One per relay that runs at the end.
    pub inventories: Vec<Inventory>,
}
