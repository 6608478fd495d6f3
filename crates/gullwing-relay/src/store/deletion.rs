//! The rules for tombstones and receipts.
//!
//! A deletion overwrites the fragment's slot with a journal record of the tombstone and the receipt. So one write
//! erases the fragment and makes both durable, and a checkpoint later moves them to their logs.

use gullwing_protocol::compact;
use gullwing_protocol::fragment::{Manifest, PublicManifest};
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget, verify_tombstone};

use super::admission::IssuerTag;
use super::record_log::{LogName, RecordLog, TOMBSTONE_RECORD_LENGTH, get_receipt_record_length};
use super::slot_file::{JournalRecord, Slot, SlotRecord};
use super::state::{ReceiptTable, State, StoredFragment};
use super::tombstone_table::{Evidence, TombstoneRecord, TombstoneTable};
use super::{GroupId, StoreError, TombstoneSource};

/// The most tombstones per epoch that only clients, or only one given peer, vouch for: 8 MiB of disk and 2 MiB of
/// memory. Corroboration by a second peer releases the first one's quota.
pub(super) const UNCORROBORATED_QUOTA: u32 = 1 << 16;
/// The most tombstones per epoch that one peer can corroborate.
const CORROBORATED_QUOTA: u32 = 1 << 19;
/// The most unverified tombstones of one token prefix with the same evidence. It bounds the disk reads of a lookup.
const MAX_VARIANT_COUNT: usize = 2;
/// The most records of one epoch that wait for a checkpoint before unverified tombstones are refused: 16 MiB of
/// memory, reached when the disk is full.
const MAX_TAIL_RECORD_COUNT: usize = 1 << 17;

/// Returns the evidence after `source` has sent a tombstone with `previous` evidence, or `None` if it is unchanged.
fn upgrade_evidence(previous: Option<Evidence>, source: TombstoneSource) -> Option<Evidence> {
    match (previous, source) {
        (None, TombstoneSource::Owner(_)) => Some(Evidence::Client),
        (None | Some(Evidence::Client), TombstoneSource::Peer(peer)) => Some(Evidence::Peer(peer)),
        (Some(Evidence::Peer(first)), TombstoneSource::Peer(second)) if first != second => {
            Some(Evidence::Corroborated(second))
        }
        _ => None,
    }
}

impl State {
    pub(crate) fn get_tombstone_table(&mut self, epoch: Epoch) -> &mut TombstoneTable {
        self.tombstones.entry(epoch).or_insert_with(|| {
            let log = RecordLog::new(LogName::Tombstones(epoch), TOMBSTONE_RECORD_LENGTH);
            TombstoneTable::load(log, &mut self.damaged_record_count)
        })
    }

    pub(crate) fn get_receipt_table(&mut self, key_id: IssuerKeyId) -> &mut ReceiptTable {
        self.receipts.entry(key_id).or_insert_with(|| ReceiptTable {
            log: RecordLog::new(LogName::Receipts(key_id), get_receipt_record_length(self.parameters.coding)),
            journal_slots: Vec::new(),
            surplus_count: 0,
            needs_recount: false,
        })
    }

    /// Returns the records of a token in every epoch, of all envelopes that have used it.
    pub(crate) fn find_tombstone_records(&self, token: compact::TokenPrefix) -> Vec<TombstoneRecord> {
        let mut records = Vec::new();
        for table in self.tombstones.values() {
            records.extend(table.find_records((&token.to_lower_bound()).into()));
        }
        records.retain(|record| record.target.token_prefix() == token);
        records
    }

    /// Fails if the token of `manifest` has paid for another envelope, which is deleted.
    pub(crate) fn check_token_reuse(&self, manifest: &PublicManifest) -> Result<(), StoreError> {
        let records = self.find_tombstone_records(manifest.token.compute_id().into());
        let mut digests = records.iter().filter_map(|record| record.evidence.get_manifest_digest());
        if digests.any(|digest| digest != manifest.into()) { Err(StoreError::TokenReused) } else { Ok(()) }
    }

    /// Returns whether the recipient has deleted the envelope of `manifest`.
    pub(crate) fn check_deletion(&mut self, token_id: &TokenId, manifest: &Manifest) -> bool {
        let records = self.find_tombstone_records((*token_id).into());
        if records.is_empty() {
            return false;
        }
        let (digest, target) = ((&manifest.public).into(), TombstoneTarget::from(&manifest.public));
        let evidence = Evidence::Verified(digest);
        if records.iter().any(|record| record.evidence == evidence && record.signature.is_some()) {
            return true;
        }
        let is_valid = |tombstone| verify_tombstone(tombstone, &manifest.private.address).is_ok();
        let mut records = records.into_iter().filter(|record| record.target == target || record.is_deletion_of(digest));
        let Some(record) = records.find(|record| record.to_tombstone().is_some_and(is_valid)) else {
            return false;
        };
        let (group, issuer) = (GroupId::from(&manifest.public), self.admission.get_issuer_tag(&manifest.public));
        self.get_tombstone_table(group.epoch).write_record(&TombstoneRecord { group, evidence, ..record }, issuer);
        true
    }

    pub(crate) fn add_tombstone(
        &mut self,
        group: GroupId,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Option<PublicManifest>, StoreError> {
        let mut fragments = self.find_fragments(tombstone.target.token_prefix());
        let is_target = |stored: &StoredFragment| tombstone.target == (&stored.fragment.manifest.public).into();
        if let TombstoneSource::Owner(address) = source {
            let is_foreign = |stored: &&StoredFragment| stored.fragment.manifest.private.address != address;
            let owns_no_fragment = fragments.iter().all(|stored| is_foreign(&stored));
            if fragments.iter().filter(is_foreign).any(|stored| owns_no_fragment || is_target(stored)) {
                return Err(StoreError::ForeignTombstone);
            }
            self.erase_unreadable_fragments(&address, tombstone.target.into());
        }
        fragments.retain(is_target);
        let Some(StoredFragment { slot_number, fragment, .. }) = fragments.pop() else {
            return match (self.add_unverified_tombstone(group, tombstone, source), source) {
                // There is nothing to erase, and the relays that held the envelope keep its tombstone.
                (Ok(()) | Err(StoreError::Full), TombstoneSource::Owner(address)) => {
                    Ok(self.erased_manifests.take_manifest(&address, tombstone.target))
                }
                (result, _) => result.map(|()| None),
            };
        };
        let evidence = self.authenticate_deletion(&fragment.manifest, tombstone, source)?;
        if let TombstoneSource::Peer(_) = source {
            self.erased_manifests.insert_manifest(&fragment.manifest);
            self.erase_unreadable_fragments(&fragment.manifest.private.address, tombstone.target.into());
        }
        let public = fragment.manifest.public;
        let record = build_record((&public).into(), tombstone, evidence);
        let issuer = self.admission.get_issuer_tag(&public);
        self.get_tombstone_table(public.epoch).write_record(&record, issuer);
        self.write_journal_record(slot_number, record)?;
        self.open_journal_slots.insert(tombstone.target, slot_number);
        self.unindex_fragment(slot_number, &public);
        for other in fragments {
            self.unindex_fragment(other.slot_number, &other.fragment.manifest.public);
            self.slots.erase_slot(other.slot_number);
        }
        Ok(Some(public))
    }

    /// Erases the envelope in `slot_number` if its mailbox has signed a tombstone of version 1 for its token.
    pub(crate) fn apply_version_1_tombstone(&mut self, slot_number: u32) -> Option<()> {
        let prefix = self.fragments.get_prefix(slot_number);
        let records: Vec<_> = self.tombstones.values().flat_map(|table| table.find_records(prefix)).collect();
        let StoredFragment { token_id, fragment, .. } =
            records.first().and_then(|_| self.read_fragment(slot_number))?;
        records
            .iter()
            .filter(|record| record.target == TombstoneTarget(token_id.0))
            .find_map(|record| verify_tombstone(record.to_tombstone()?, &fragment.manifest.private.address).ok())?;
        let fragments = self.find_fragments(token_id.into()).into_iter();
        for stored in fragments.filter(|stored| stored.fragment.manifest == fragment.manifest) {
            self.unindex_fragment(stored.slot_number, &stored.fragment.manifest.public);
            self.slots.erase_slot(stored.slot_number);
        }
        Some(())
    }

    /// Checks that the recipient of the stored envelope with `manifest` has ordered its deletion.
    fn authenticate_deletion(
        &self,
        manifest: &Manifest,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Evidence, StoreError> {
        let digest = (&manifest.public).into();
        if let TombstoneSource::Owner(_) = source {
            // Only the first deletion is unchecked, so invalid signatures cause at most one repair per relay and token.
            let records = self.find_tombstone_records(tombstone.target.token_prefix());
            if !records.iter().any(TombstoneRecord::is_verified_deletion) {
                return Ok(Evidence::Authorized(digest));
            }
        }
        verify_tombstone(tombstone.clone(), &manifest.private.address).map_err(|_| StoreError::ForeignTombstone)?;
        Ok(Evidence::Verified(digest))
    }

    pub(crate) fn unindex_fragment(&mut self, slot_number: u32, manifest: &PublicManifest) {
        self.fragments.remove(slot_number, Some(manifest.into()));
        self.admission.remove_fragment(manifest);
    }

    fn write_journal_record(&mut self, slot_number: u32, tombstone: TombstoneRecord) -> Result<(), StoreError> {
        let epoch = tombstone.group.epoch;
        self.slots.write_slot(slot_number, encode_journal_record(tombstone, None)?);
        self.journal_slots.push((slot_number, epoch));
        Ok(())
    }

    fn add_unverified_tombstone(
        &mut self,
        group: GroupId,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<(), StoreError> {
        // No token pays for such a tombstone, so a client's may only take idle space.
        let has_capacity =
            self.check_total_capacity().is_ok_and(|is_busy| !is_busy || matches!(source, TombstoneSource::Peer(_)));
        let table = self.get_tombstone_table(group.epoch);
        let records = table.find_records(tombstone.target.into());
        if records.iter().any(|record| record.target == tombstone.target && record.is_verified_deletion()) {
            return Ok(());
        }
        let previous =
            records.iter().find(|record| record.group == group && record.to_tombstone().as_ref() == Some(tombstone));
        let Some(evidence) = upgrade_evidence(previous.map(|record| record.evidence), source) else { return Ok(()) };
        let quota =
            if matches!(evidence, Evidence::Corroborated(_)) { CORROBORATED_QUOTA } else { UNCORROBORATED_QUOTA };
        if !has_capacity
            || table.count_unverified(evidence) >= quota
            || table.count_tail_records() >= MAX_TAIL_RECORD_COUNT
            || records.iter().filter(|record| record.evidence == evidence).count() >= MAX_VARIANT_COUNT
        {
            return Err(StoreError::Full);
        }
        let record = build_record(group, tombstone, evidence);
        table.write_record(&record, IssuerTag::default());
        if let Evidence::Corroborated(_) = evidence {
            self.erase_unreadable_token(group.epoch, tombstone.target.into());
        }
        // A peer's tombstone needs no journal record: after a crash, anti-entropy fetches it again.
        if evidence == Evidence::Client {
            let slot_number = self.slots.allocate_slot().map_err(|_| StoreError::Full)?;
            self.write_journal_record(slot_number, record)?;
        }
        Ok(())
    }

    pub(crate) fn add_receipt(&mut self, receipt: &ReceiptRecord) -> Result<bool, StoreError> {
        let manifest = &receipt.manifest;
        let records = self.find_tombstone_records(manifest.token.compute_id().into());
        if records.iter().any(|record| record.has_receipt) {
            return Ok(false);
        }
        let digest = manifest.into();
        let deletions = records.into_iter().filter(|record| record.is_deletion_of(digest));
        let record = match deletions.max_by_key(|record| record.evidence) {
            Some(record) => TombstoneRecord { has_receipt: true, ..record },
            None => {
                let fragments = self.find_fragments(manifest.token.compute_id().into());
                if fragments.iter().all(|stored| stored.fragment.manifest.public != *manifest) {
                    return Err(StoreError::UnknownManifest);
                }
                let (target, evidence) = (manifest.into(), Evidence::Verified(digest));
                TombstoneRecord { group: manifest.into(), target, signature: None, evidence, has_receipt: true }
            }
        };
        let max_length = get_receipt_record_length(self.parameters.coding);
        if manifest.receipt_hashes.len() > self.parameters.coding.fragment_count.into() {
            return Err(StoreError::RecordTooLong { max_length });
        }
        let slot = encode_journal_record(record.clone(), Some(receipt.clone()))?;
        let slot_number = match self.open_journal_slots.remove(&record.target) {
            Some(slot_number) => slot_number,
            None => {
                // Only a receipt that takes its fragment's slot needs no capacity.
                self.check_issuer_capacity(manifest)?;
                let slot_number = self.slots.allocate_reserved_slot()?;
                self.journal_slots.push((slot_number, record.group.epoch));
                slot_number
            }
        };
        let issuer = self.admission.get_issuer_tag(manifest);
        self.get_tombstone_table(record.group.epoch).write_record(&record, issuer);
        self.slots.write_slot(slot_number, slot);
        self.get_receipt_table(manifest.token.issuer_key_id).journal_slots.push(slot_number);
        Ok(true)
    }
}

fn build_record(group: GroupId, tombstone: &Tombstone, evidence: Evidence) -> TombstoneRecord {
    TombstoneRecord {
        group,
        target: tombstone.target,
        signature: Some(tombstone.signature),
        evidence,
        has_receipt: false,
    }
}

fn encode_journal_record(tombstone: TombstoneRecord, receipt: Option<ReceiptRecord>) -> Result<Slot, StoreError> {
    Slot::encode(&SlotRecord::Journal(Box::new(JournalRecord { tombstone, receipt })))
}
