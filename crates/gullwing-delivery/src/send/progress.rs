//! The durable record of a sealed message and its acknowledgements.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::fragment::{EnvelopeId, Fragment, Manifest};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::store::{StoreError, Table, Transaction};

pub(super) const PROGRESS: Table<MessageId, UploadState> = Table::local("send_progress");
/// Marks the assignment of a spare, which only a middle can have sent the fragment, and none has reported it.
const SPARE_FLAG: u8 = 0x80;
/// Marks a spare until the upload that assigned it has stored its middles' reports. If that process is killed, the mark
/// stays, and the spare counts as sent.
const UNREPORTED_FLAG: u8 = 0x40;
const INDEX_MASK: u8 = !(SPARE_FLAG | UNREPORTED_FLAG);

/// The acknowledgements of a message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Saved {
    /// The epoch of all its envelopes.
    pub epoch: Epoch,
    /// The distinct relays that acknowledged a fragment.
    pub relays: Vec<NodeId>,
    /// Its envelopes, in order.
    pub envelopes: Vec<SavedEnvelope>,
}

/// The acknowledgements of one envelope.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedEnvelope {
    /// The hash of its public manifest.
    pub id: EnvelopeId,
    /// One distinct relay per acknowledged fragment, in index order.
    pub relays: Vec<NodeId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct UploadState {
    pub epoch: Epoch,
    /// Never empty.
    pub envelopes: Vec<EnvelopeProgress>,
    /// The start of the first upload of this seal.
    #[borsh(deserialize_with = "deserialize_first_put_time")]
    pub first_put_time: Option<Timestamp>,
}

/// An older record ends before this field.
fn deserialize_first_put_time(reader: &mut impl io::Read) -> io::Result<Option<Timestamp>> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 { Ok(None) } else { borsh::from_slice(&bytes) }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EnvelopeProgress {
    pub fragments: Vec<Fragment>,
    /// The fragment index that each relay was last assigned, with the flags of a spare. It is stored before the put.
    pub assignments: Vec<(RelayIndex, u8)>,
    /// By fragment index, the relay that counts for it. No relay appears twice.
    pub holders: Vec<Option<NodeId>>,
}

impl EnvelopeProgress {
    pub(crate) fn record_acknowledgement(&mut self, fragment_index: u8, relay: NodeId) {
        if !self.is_holder(relay) {
            self.holders[usize::from(fragment_index)].get_or_insert(relay);
        }
    }

    pub(crate) fn is_holder(&self, relay: NodeId) -> bool {
        self.holders.contains(&Some(relay))
    }

    pub(crate) fn is_acknowledged(&self, fragment_index: u8) -> bool {
        self.holders[usize::from(fragment_index)].is_some()
    }

    pub(crate) fn get_assignment(&self, relay: RelayIndex) -> Option<u8> {
        self.assignments.iter().find(|&&(other_relay, _)| other_relay == relay).map(|&(_, index)| index & INDEX_MASK)
    }

    pub(crate) fn assign_spare(&mut self, fragment_index: u8, relay: RelayIndex) {
        self.assign_fragment(fragment_index | SPARE_FLAG | UNREPORTED_FLAG, relay);
    }

    pub(crate) fn has_spares(&self) -> bool {
        self.assignments.iter().any(|(_, index)| index & SPARE_FLAG != 0)
    }

    /// Makes the assignments of `relays` permanent, because a middle has sent them their fragments as spares.
    pub(crate) fn confirm_spares(&mut self, relays: &[RelayIndex]) {
        let assignments = self.assignments.iter_mut().filter(|(relay, _)| relays.contains(relay));
        assignments.for_each(|(_, index)| *index &= INDEX_MASK);
    }

    /// Records that the upload that assigned the spares has confirmed all of which it will get a report.
    pub(crate) fn end_spare_reports(&mut self) {
        self.assignments.iter_mut().for_each(|(_, index)| *index &= !UNREPORTED_FLAG);
    }

    /// Returns the unconfirmed spares whose fragment the relay of its first put has acknowledged, in any attempt.
    /// `has_reports` says whether the caller is the upload that assigned them.
    pub(crate) fn list_unused_spares(&self, directory: &DirectoryView, has_reports: bool) -> Vec<RelayIndex> {
        // An envelope with spares starts with the assignments of its n first puts, in index order.
        let is_at_first_relay = |index: usize| {
            let holder = self.holders[index].and_then(|id| directory.find_relay(&id));
            holder.is_some_and(|holder| holder.index == self.assignments[index].0)
        };
        let spares = self
            .assignments
            .iter()
            .filter(|(_, index)| index & SPARE_FLAG != 0 && (has_reports || index & UNREPORTED_FLAG == 0));
        spares.filter(|(_, index)| is_at_first_relay((index & INDEX_MASK).into())).map(|&(relay, _)| relay).collect()
    }

    pub(crate) fn remove_unused_spares(&mut self, directory: &DirectoryView, has_reports: bool) {
        let relays = self.list_unused_spares(directory, has_reports);
        self.assignments.retain(|(relay, _)| !relays.contains(relay));
    }

    pub(crate) fn assign_fragment(&mut self, fragment_index: u8, relay: RelayIndex) {
        match self.assignments.iter_mut().find(|(other_relay, _)| *other_relay == relay) {
            Some((_, index)) => *index = fragment_index,
            None => self.assignments.push((relay, fragment_index)),
        }
    }
}

impl UploadState {
    pub(crate) fn new(epoch: Epoch, envelopes: Vec<Vec<Fragment>>) -> Self {
        let build_envelope = |fragments: Vec<Fragment>| EnvelopeProgress {
            holders: vec![None; fragments.len()],
            assignments: Vec::new(),
            fragments,
        };
        Self { epoch, envelopes: envelopes.into_iter().map(build_envelope).collect(), first_put_time: None }
    }

    /// Returns the first envelope's manifest. The others have the same address and placement group.
    pub(crate) fn get_first_manifest(&self) -> &Manifest {
        &self.envelopes[0].fragments[0].manifest
    }

    pub(crate) fn has_suspended_token(&self, directory: &DirectoryView) -> bool {
        let mut tokens = self.envelopes.iter().map(|envelope| &envelope.fragments[0].manifest.public.token);
        tokens.any(|token| directory.get_issuer_key(&token.issuer_key_id).is_some_and(|key| key.is_suspended))
    }

    /// Discards the acknowledgements of the relays that are not active in `directory`.
    pub(crate) fn remove_departed_holders(&mut self, directory: &DirectoryView) {
        for holder in self.envelopes.iter_mut().flat_map(|envelope| &mut envelope.holders) {
            holder.take_if(|id| !directory.find_relay(id).is_some_and(RelayEntry::is_active));
        }
    }

    /// Replaces the assignments by those of `source`, which has the same seal. Returns whether they differed.
    pub(crate) fn copy_assignments(&mut self, source: &Self) -> bool {
        self.first_put_time = source.first_put_time.or(self.first_put_time);
        let mut is_changed = false;
        for (envelope, source) in self.envelopes.iter_mut().zip(&source.envelopes) {
            is_changed |= envelope.assignments != source.assignments;
            envelope.assignments.clone_from(&source.assignments);
        }
        is_changed
    }

    /// Adds the assignments and acknowledgements that another process has stored for the same seal.
    pub(crate) fn merge_progress(&mut self, stored: Self) {
        self.copy_assignments(&stored);
        for (envelope, stored) in self.envelopes.iter_mut().zip(stored.envelopes) {
            for (fragment_index, holder) in (0..).zip(stored.holders) {
                holder.into_iter().for_each(|holder| envelope.record_acknowledgement(fragment_index, holder));
            }
        }
    }

    /// Returns the lowest number of acknowledged fragments of an envelope.
    pub(crate) fn get_acknowledged_count(&self) -> usize {
        self.envelopes.iter().map(|envelope| envelope.holders.iter().flatten().count()).min().unwrap_or(0)
    }

    pub(crate) fn build_summary(&self) -> Saved {
        let summarize_envelope = |envelope: &EnvelopeProgress| SavedEnvelope {
            id: EnvelopeId::from(&envelope.fragments[0].manifest.public),
            relays: envelope.holders.iter().flatten().copied().collect(),
        };
        let envelopes: Vec<_> = self.envelopes.iter().map(summarize_envelope).collect();
        let mut relays = Vec::new();
        for relay in envelopes.iter().flat_map(|envelope| &envelope.relays) {
            if !relays.contains(relay) {
                relays.push(*relay);
            }
        }
        Saved { epoch: self.epoch, relays, envelopes }
    }
}

/// Returns the acknowledgements that the finished attempts of a pending message obtained.
pub fn read_progress(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Saved>, StoreError> {
    Ok(PROGRESS.get(transaction, &id)?.map(|progress| progress.build_summary()))
}

/// Erases the sealed fragments of a message that is saved or cancelled.
pub fn delete_progress(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    PROGRESS.delete(transaction, &id).map(drop)
}
