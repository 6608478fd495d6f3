//! The transaction that turns fragments into accepted envelopes and queued acknowledgements.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::envelope::open_envelope;
use gullwing_protocol::fragment::{EnvelopeId, Manifest};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::message::MessageKind;
use gullwing_protocol::receipt::ReceiptSigner;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::{StoreError, Table, Transaction};

use super::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use super::address::AddressId;
use super::assembler::Assembly;
use super::deferral::defer_acknowledgements;
use super::plan::Plan;
use super::progress::PROGRESS;
use super::receiver::Receiver;
use super::superseded::{self, IncompleteSeal};
use super::{cover, withheld_parts};
use crate::inbox::{Acceptance, EnvelopeSink, PendingMessage, ReceivedEnvelope};

/// Backed up like the acknowledgements and the withheld parts, so that a restored client pays for nothing twice, and
/// erases no part of an incomplete message.
const ENVELOPES: Table<EnvelopeId, EnvelopeRecord> = Table::backed_up("envelopes");
/// A cache of verified manifests, without which a late or repeated compact fragment would need the full form. It
/// omits those of a file's acknowledged parts, which are as long as the file.
pub(super) const MANIFESTS: Table<(AddressId, TokenPrefix), Manifest> = Table::local("manifests");
const DISCARDED_COUNT: Table<(), u64> = Table::local("discarded_count");

/// An opened envelope, remembered until it expires so that a late or stale fragment is only acknowledged.
#[derive(BorshSerialize, BorshDeserialize)]
struct EnvelopeRecord {
    epoch: Epoch,
    /// Absent if the envelope was discarded unread.
    receipt_signer: Option<ReceiptSigner>,
    paid_relays: BTreeMap<u8, RelayIndex>,
}

impl EnvelopeRecord {
    fn new(address: AddressId, receipt_signer: Option<ReceiptSigner>) -> Self {
        Self { epoch: address.epoch, receipt_signer, paid_relays: BTreeMap::new() }
    }

    /// Returns the index of the one receipt of `relay`, unless another relay was paid for `index`.
    fn assign_receipt(&mut self, relay: RelayIndex, index: u8) -> Option<u8> {
        self.receipt_signer.as_ref()?;
        let paid_index = self.paid_relays.iter().find_map(|(index, paid)| (*paid == relay).then_some(*index));
        let index = paid_index.unwrap_or(index);
        (*self.paid_relays.entry(index).or_insert(relay) == relay).then_some(index)
    }
}

/// Returns the signer of the receipts of the opened envelope `id`.
pub(super) fn load_receipt_signer(
    transaction: &mut dyn Transaction,
    id: EnvelopeId,
) -> Result<Option<ReceiptSigner>, StoreError> {
    Ok(ENVELOPES.get(transaction, &id)?.and_then(|record| record.receipt_signer))
}

/// Decrypts the envelope of `assembly` if [`commit_assembly`] will open it, and returns whether it changes a group.
pub(crate) fn has_group_instruction(
    transaction: &mut dyn Transaction,
    plan: &Plan,
    assembly: &mut Assembly,
) -> Result<bool, StoreError> {
    if assembly.content.is_none()
        && !assembly.is_opened()
        && assembly.count_indexes() >= plan.coding().required_count.into()
        && !assembly.is_cover()
        && !ENVELOPES.contains(transaction, &assembly.id)?
    {
        let secrets = &plan.secrets;
        assembly.content =
            open_envelope(&assembly.fragments, plan.coding(), &secrets.secret, &secrets.key_chain).ok().map(Box::new);
    }
    let part = assembly.content.as_ref().map(|envelope| &envelope.part);
    Ok(part.is_some_and(|part| part.kind == MessageKind::INSTRUCTION && part.header.group_id.is_some()))
}

/// Opens the envelope of `assembly` if it is new and has k fragments, and queues the acknowledgements of an
/// opened one. Adds the parts that it releases to `released_ids`.
pub(crate) fn commit_assembly(
    receiver: &Receiver<'_>,
    sink: &mut dyn EnvelopeSink,
    transaction: &mut dyn Transaction,
    plan: &Plan,
    assembly: &mut Assembly,
    released_ids: &mut Vec<EnvelopeId>,
) -> Result<(), StoreError> {
    (assembly.is_modified, assembly.required_lookup) = (false, None);
    let manifest_key = (plan.address, assembly.token_id.into());
    if let Some(fragment) = assembly.fragments.first().filter(|_| !assembly.is_opened())
        && !MANIFESTS.contains(transaction, &manifest_key)?
    {
        MANIFESTS.put(transaction, &manifest_key, &fragment.manifest)?;
    }
    let stored_record = ENVELOPES.get(transaction, &assembly.id)?;
    let is_new = stored_record.is_none();
    let mut record = match stored_record {
        Some(record) => {
            // The fetch that opened the envelope has searched for its holders.
            assembly.search_start = assembly.search_start.filter(|_| assembly.is_opened());
            record
        }
        None if assembly.count_indexes() < plan.coding().required_count.into() => return Ok(()),
        None if assembly.is_cover() => EnvelopeRecord::new(plan.address, None),
        None => match open_assembly(receiver, sink, transaction, plan, assembly, released_ids)? {
            Some(record) => record,
            None => return Ok(()),
        },
    };
    assembly.is_withheld = withheld_parts::is_withheld(transaction, assembly.id)?;
    if is_new {
        cover::record_envelope(transaction, plan.address)?;
    }
    let manifest = assembly.fragments.first().map(|fragment| Arc::new(fragment.manifest.public.clone()));
    let stored_count = assembly.acknowledgements.len();
    for (position, &relay) in assembly.relays.iter().enumerate().skip(assembly.committed_count) {
        let index = assembly.fragments.get(position).and_then(|fragment| record.assign_receipt(relay, fragment.index));
        let entry = Acknowledgement::new(assembly.id, relay, plan.address, assembly.token_id.into());
        assembly.acknowledgements.push(Acknowledgement { receipt: manifest.clone().zip(index), ..entry });
    }
    ACKNOWLEDGEMENTS.put_entries(transaction, &assembly.acknowledgements[stored_count..])?;
    assembly.committed_count = assembly.relays.len();
    ENVELOPES.put(transaction, &assembly.id, &record)
}

/// Returns `None` if the envelope has a [`Assembly::required_lookup`].
fn open_assembly(
    receiver: &Receiver<'_>,
    sink: &mut dyn EnvelopeSink,
    transaction: &mut dyn Transaction,
    plan: &Plan,
    assembly: &mut Assembly,
    released_ids: &mut Vec<EnvelopeId>,
) -> Result<Option<EnvelopeRecord>, StoreError> {
    let content = match assembly.content.take() {
        Some(content) => Ok(*content),
        None => open_envelope(&assembly.fragments, plan.coding(), &plan.secrets.secret, &plan.secrets.key_chain),
    };
    let receipt_signer = match content {
        Ok(envelope) => {
            let id = assembly.id;
            let received = &ReceivedEnvelope { id, epoch: plan.address.epoch, content: &envelope };
            assembly.required_lookup = sink.find_required_lookup(transaction, received)?;
            if assembly.required_lookup.is_some() {
                return Ok(None);
            }
            let Acceptance { has_delivered, is_complete, related_mailbox_ids } =
                sink.accept_envelope(transaction, received)?;
            let mut seals = superseded::record_opened_part(
                transaction,
                plan.address,
                &envelope.part,
                is_complete,
                &related_mailbox_ids,
            )?;
            seals.retain(|seal| seal.envelope_id != id);
            discard_seals(receiver, transaction, &seals)?;
            for (id, address) in
                withheld_parts::record_part(transaction, plan.address, assembly.id, &envelope.part, has_delivered)?
            {
                match address == plan.address {
                    true => released_ids.push(id),
                    false => defer_acknowledgements(receiver, transaction, address)?,
                }
            }
            if envelope.part.kind == MessageKind::FILE_CHUNK && !withheld_parts::is_withheld(transaction, id)? {
                MANIFESTS.delete(transaction, &(plan.address, assembly.token_id.into()))?;
            }
            Some(envelope.receipt_signer)
        }
        Err(error) => {
            tracing::debug!(%error, "discarding an envelope");
            let discarded_count = count_discarded_envelopes(transaction)? + 1;
            DISCARDED_COUNT.put(transaction, &(), &discarded_count)?;
            None
        }
    };
    Ok(Some(EnvelopeRecord::new(plan.address, receipt_signer)))
}

/// Queues the tombstones of `seals`, which are of any address, and marks them as opened.
///
/// A deferred fetch to each address sends them. Sending them at once would relate the two seals by their timing.
pub(super) fn discard_seals(
    receiver: &Receiver<'_>,
    transaction: &mut dyn Transaction,
    seals: &[IncompleteSeal],
) -> Result<(), StoreError> {
    for &IncompleteSeal { address, envelope_id, token_id, ref relays, .. } in seals {
        // The queued acknowledgements of an envelope that has opened meanwhile carry receipts.
        if is_envelope_committed(transaction, envelope_id)?
            || receiver.inbox.get_secrets(transaction, address.mailbox_id)?.is_none()
        {
            continue;
        }
        ENVELOPES.put(transaction, &envelope_id, &EnvelopeRecord::new(address, None))?;
        let entries = relays.iter().map(|&relay| Acknowledgement::new(envelope_id, relay, address, token_id.into()));
        ACKNOWLEDGEMENTS.put_entries(transaction, &Vec::from_iter(entries))?;
        defer_acknowledgements(receiver, transaction, address)?;
    }
    Ok(())
}

/// Makes the next poll open the parts `ids` again, whose bodies are erased, if the relays still have them.
pub fn delete_parts(transaction: &mut dyn Transaction, ids: &BTreeSet<EnvelopeId>) -> Result<(), StoreError> {
    for (id, address) in withheld_parts::take_parts(transaction, ids)? {
        ENVELOPES.delete(transaction, &id)?;
        if let Some(mut progress) = PROGRESS.get(transaction, &address)? {
            progress.final_relays.clear();
            (progress.last_full_poll, progress.final_listing_time) = (None, None);
            PROGRESS.put(transaction, &address, &progress)?;
        }
    }
    Ok(())
}

/// Returns whether the envelope `id` has been opened or discarded.
pub(super) fn is_envelope_committed(transaction: &mut dyn Transaction, id: EnvelopeId) -> Result<bool, StoreError> {
    ENVELOPES.contains(transaction, &id)
}

/// Reports the pending envelopes of all addresses that are still open, without those that were discarded.
pub(crate) fn list_pending_envelopes(
    transaction: &mut dyn Transaction,
    coding: Coding,
) -> Result<Vec<PendingMessage>, StoreError> {
    let (mut reports, mut reported_ids) = (Vec::new(), BTreeSet::new());
    for (address, progress) in PROGRESS.list(transaction)? {
        for envelope in progress.pending {
            if let Some(id) = envelope.compute_id()
                && !is_envelope_committed(transaction, id)?
            {
                reported_ids.insert(id);
                reports.push(envelope.build_report(address.epoch, coding));
            }
        }
    }
    // Of an envelope whose fragments are not stored, only the holders are known.
    for IncompleteSeal { address, envelope_id, relays, .. } in superseded::list_incomplete_seals(transaction)? {
        if !reported_ids.contains(&envelope_id) && !is_envelope_committed(transaction, envelope_id)? {
            let required_count = usize::from(coding.required_count);
            let available_count = relays.len().min(required_count - 1);
            reports.push(PendingMessage { id: None, epoch: address.epoch, available_count, required_count });
        }
    }
    Ok(reports)
}

/// Returns how many envelopes were deleted unread because they did not decrypt or authenticate.
pub fn count_discarded_envelopes(transaction: &mut dyn Transaction) -> Result<u64, StoreError> {
    Ok(DISCARDED_COUNT.get(transaction, &())?.unwrap_or(0))
}

pub(crate) fn delete_expired_records(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    // This reads `ENVELOPES`.
    superseded::delete_expired_records(transaction, oldest_epoch)?;
    ENVELOPES.delete_matching(transaction, |_, record| record.epoch < oldest_epoch)?;
    MANIFESTS.delete_matching(transaction, |(address, _), _| address.epoch < oldest_epoch)?;
    withheld_parts::delete_expired_records(transaction, oldest_epoch)
}
