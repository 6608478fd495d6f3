//! Builds a [`History`] from what simulated clients send and report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gullwing_client::{Event, MessageId};
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::tombstone::Tombstone;
use gullwing_relay::store::{PutOutcome, Store, StoreDecorator, StoreError, TombstoneSource};
use parking_lot::Mutex;

use crate::history::{Delivery, Digest, History, Save, SentMessage};
use crate::time::Time;
use crate::timeline::RelayInstance;

#[derive(Default)]
pub(super) struct Recorder {
    pub(super) history: History,
    /// Every founding and replacement relay.
    pub(super) relays: BTreeMap<NodeId, RelayInstance>,
    /// Why each message was last left pending.
    pub(super) pending_reasons: BTreeMap<usize, String>,
    /// The violations that were found during the run.
    pub(super) violations: Vec<String>,
    /// The relay and the envelope id of each fragment that a tombstone has erased, or kept from being stored.
    pub(super) erasures: BTreeSet<(u32, Digest)>,
    message_indexes: BTreeMap<MessageId, usize>,
}

impl Recorder {
    pub(super) fn add_relay(&mut self, index: u32, id: NodeId) {
        let generation = self.relays.values().filter(|instance| instance.index == index).count() as u32;
        self.relays.insert(id, RelayInstance { index, generation });
    }

    pub(super) fn record_send(&mut self, id: MessageId, message: SentMessage) {
        self.message_indexes.insert(id, self.history.messages.len());
        self.history.messages.push(message);
    }

    pub(super) fn record_pending_reason(&mut self, id: MessageId, reason: Option<String>) {
        self.pending_reasons.extend(self.message_indexes.get(&id).copied().zip(reason));
    }

    pub(super) fn record_event(&mut self, time: Time, device: u32, event: Event) {
        match event {
            Event::Delivered(delivery) => {
                tracing::debug!(device, id = ?delivery.message.id, "delivered");
                self.history.deliveries.push(Delivery::new(time, device, &delivery));
            }
            Event::Saved(report) => {
                tracing::debug!(device, id = ?report.id, "saved");
                // A client also saves control messages of its own, which deliver nothing.
                if let Some(&index) = self.message_indexes.get(&report.id) {
                    self.history.messages[index].save.get_or_insert_with(|| Save::new(time, &report, &self.relays));
                }
            }
            _ => {}
        }
    }
}

/// Adds the erasures of one relay to [`Recorder::erasures`].
pub(super) struct RecordingStore {
    pub(super) inner: Arc<dyn Store>,
    pub(super) relay: u32,
    pub(super) recorder: Arc<Mutex<Recorder>>,
}

impl StoreDecorator for RecordingStore {
    fn inner(&self) -> &dyn Store {
        &*self.inner
    }

    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        let outcome = self.inner.put_fragment(fragment)?;
        if outcome == PutOutcome::AlreadyDeleted {
            self.recorder.lock().erasures.insert((self.relay, Digest::from(&fragment.manifest.public)));
        }
        Ok(outcome)
    }

    fn add_tombstone(
        &self,
        epoch: Epoch,
        group: PlacementGroup,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Option<PublicManifest>, StoreError> {
        let manifest = self.inner.add_tombstone(epoch, group, tombstone, source)?;
        self.recorder.lock().erasures.extend(manifest.as_ref().map(|manifest| (self.relay, Digest::from(manifest))));
        Ok(manifest)
    }
}
