//! The queued acknowledgements of the formats 1 to 4, which had one record for each relay, with its own copy of the manifest.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, PublicManifest};
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::tombstone::Tombstone;

use crate::migration::take_table;
use crate::model::ids::MailboxId;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

type Address = (MailboxId, Epoch);
/// The time of the last attempt, and the number of attempts.
type RetrySchedule = (Timestamp, u8);
/// The record of format 5. Each relay has the index of its receipt.
type EnvelopeRecord = (Address, TokenPrefix, Option<PublicManifest>, BTreeMap<RelayIndex, (Option<u8>, RetrySchedule)>);

const ENVELOPE_RECORDS: Table<EnvelopeId, EnvelopeRecord> = Table::backed_up("envelope_acknowledgements");

#[derive(BorshDeserialize)]
struct ReleasedAcknowledgement {
    envelope_id: EnvelopeId,
    relay: RelayIndex,
    address: Address,
    tombstone: Tombstone,
    receipt: Option<ReceiptRecord>,
    retry: RetrySchedule,
}

/// Joins the records of each envelope. Their signatures are made again when they are sent.
pub(in crate::migration) fn convert_acknowledgements(
    _: &Router,
    transaction: &mut dyn Transaction,
) -> Result<(), StoreError> {
    for (_, entry) in take_table::<(EnvelopeId, RelayIndex), ReleasedAcknowledgement>(transaction, "acknowledgements")?
    {
        let record = ENVELOPE_RECORDS.get(transaction, &entry.envelope_id)?;
        let (manifest, mut relays) = record.map(|(_, _, manifest, relays)| (manifest, relays)).unwrap_or_default();
        relays.insert(entry.relay, (entry.receipt.as_ref().map(|record| record.receipt.index), entry.retry));
        let manifest = manifest.or(entry.receipt.map(|record| record.manifest));
        let record = (entry.address, entry.tombstone.target.token_prefix(), manifest, relays);
        ENVELOPE_RECORDS.put(transaction, &entry.envelope_id, &record)?;
    }
    Ok(())
}
