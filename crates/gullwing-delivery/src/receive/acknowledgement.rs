//! The stored tombstones and receipts that relays have yet to get. They are signed when they are sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, PublicManifest};
use gullwing_protocol::receipt::Receipt;
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::Tombstone;
use gullwing_runtime::store::{StoreError, Table, Transaction};

use super::address::AddressId;
use super::retry_schedule::RetrySchedule;

pub(crate) const ACKNOWLEDGEMENTS: AcknowledgementTable =
    AcknowledgementTable(Table::backed_up("envelope_acknowledgements"));

/// Marks the assemblies and acknowledgements of cover envelopes. No hash has this value.
pub(super) const COVER_TOKEN_ID: TokenId = TokenId([u8::MAX; 32]);

type AcknowledgementKey = (EnvelopeId, RelayIndex);

/// What the client owes one relay for one envelope.
#[derive(Clone)]
pub(crate) struct Acknowledgement {
    pub envelope_id: EnvelopeId,
    pub relay: RelayIndex,
    pub address: AddressId,
    pub token_prefix: TokenPrefix,
    /// The manifest and the index of the relay's fragment. Absent if another relay was paid for that index.
    pub receipt: Option<(Arc<PublicManifest>, u8)>,
    pub retry: RetrySchedule,
    /// Present once it is about to be sent. They are not stored.
    pub signatures: Option<Box<(Tombstone, Option<Receipt>)>>,
}

impl Acknowledgement {
    /// Returns an acknowledgement without a receipt.
    pub(super) fn new(
        envelope_id: EnvelopeId,
        relay: RelayIndex,
        address: AddressId,
        token_prefix: TokenPrefix,
    ) -> Self {
        Self {
            envelope_id,
            relay,
            address,
            token_prefix,
            receipt: None,
            retry: RetrySchedule::default(),
            signatures: None,
        }
    }

    pub(crate) fn key(&self) -> AcknowledgementKey {
        (self.envelope_id, self.relay)
    }

    pub(super) fn is_cover(&self) -> bool {
        self.token_prefix == COVER_TOKEN_ID.into()
    }
}

/// The acknowledgements of one envelope. Its manifest is most of their length.
#[derive(BorshSerialize, BorshDeserialize)]
struct EnvelopeAcknowledgements {
    address: AddressId,
    token_prefix: TokenPrefix,
    manifest: Option<PublicManifest>,
    /// Each with the index of its receipt. Never empty.
    relays: BTreeMap<RelayIndex, (Option<u8>, RetrySchedule)>,
}

impl EnvelopeAcknowledgements {
    fn into_entries(self, envelope_id: EnvelopeId) -> impl Iterator<Item = Acknowledgement> {
        let manifest = self.manifest.map(Arc::new);
        self.relays.into_iter().map(move |(relay, (index, retry))| Acknowledgement {
            receipt: manifest.clone().zip(index),
            retry,
            ..Acknowledgement::new(envelope_id, relay, self.address, self.token_prefix)
        })
    }
}

/// A table of acknowledgements, with one record per envelope.
pub(crate) struct AcknowledgementTable(Table<EnvelopeId, EnvelopeAcknowledgements>);

impl AcknowledgementTable {
    pub(crate) fn list_envelope_entries(
        &self,
        transaction: &mut dyn Transaction,
        id: EnvelopeId,
    ) -> Result<Vec<Acknowledgement>, StoreError> {
        Ok(self.0.get(transaction, &id)?.into_iter().flat_map(|record| record.into_entries(id)).collect())
    }

    pub(crate) fn contains(
        &self,
        transaction: &mut dyn Transaction,
        (id, relay): &AcknowledgementKey,
    ) -> Result<bool, StoreError> {
        Ok(self.0.get(transaction, id)?.is_some_and(|record| record.relays.contains_key(relay)))
    }

    /// Inserts or replaces `entries`, which are of one envelope.
    pub(crate) fn put_entries(
        &self,
        transaction: &mut dyn Transaction,
        entries: &[Acknowledgement],
    ) -> Result<(), StoreError> {
        let Some(&Acknowledgement { envelope_id, address, token_prefix, .. }) = entries.first() else { return Ok(()) };
        let new_record = EnvelopeAcknowledgements { address, token_prefix, manifest: None, relays: BTreeMap::new() };
        let mut record = self.0.get(transaction, &envelope_id)?.unwrap_or(new_record);
        for Acknowledgement { relay, receipt, retry, .. } in entries {
            record.manifest = record.manifest.or_else(|| Some(PublicManifest::clone(&receipt.as_ref()?.0)));
            record.relays.insert(*relay, (receipt.as_ref().map(|(_, index)| *index), *retry));
        }
        self.0.put(transaction, &envelope_id, &record)
    }

    pub(crate) fn delete(
        &self,
        transaction: &mut dyn Transaction,
        (id, relay): &AcknowledgementKey,
    ) -> Result<(), StoreError> {
        let Some(mut record) = self.0.get(transaction, id)? else { return Ok(()) };
        record.relays.remove(relay);
        if record.relays.is_empty() {
            self.0.delete(transaction, id).map(drop)
        } else {
            self.0.put(transaction, id, &record)
        }
    }

    /// Returns all entries, the oldest envelope's first.
    pub(crate) fn list_values(&self, transaction: &mut dyn Transaction) -> Result<Vec<Acknowledgement>, StoreError> {
        let records = self.0.list(transaction)?.into_iter();
        Ok(records.flat_map(|(id, record)| record.into_entries(id)).collect())
    }

    /// Deletes the envelopes of which an entry satisfies `predicate`.
    pub(crate) fn delete_matching(
        &self,
        transaction: &mut dyn Transaction,
        predicate: impl Fn(&AcknowledgementKey, &Acknowledgement) -> bool,
    ) -> Result<(), StoreError> {
        let ids = self.0.filter_map(transaction, |id, record| {
            record.into_entries(id).any(|entry| predicate(&entry.key(), &entry)).then_some(id)
        })?;
        ids.iter().try_for_each(|id| self.0.delete(transaction, id).map(drop))
    }
}
