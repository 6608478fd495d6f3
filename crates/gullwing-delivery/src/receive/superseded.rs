//! The deletion of envelopes that have fewer than k fragments, once another seal of their message has been delivered.
//!
//! Either may be seen first, so both are stored until they expire, and each pair is tested once, when its second half
//! arrives. No deletion depends on another mailbox, unless the sender was moved there: it could otherwise test whether
//! two have one owner.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::MessagePart;
use gullwing_protocol::seal_tag::{SealTag, SealTagKey};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_runtime::store::{StoreError, Table, Transaction};

use super::address::AddressId;
use super::envelopes::is_envelope_committed;
use super::progress::PendingEnvelope;
use super::receiver::Receiver;
use crate::inbox::MailboxId;

/// The most keys per mailbox, and so the most hashes for one incomplete envelope. The oldest key is overwritten, and
/// the other seals of its message are left to expire.
const MAX_KEY_COUNT: u16 = 4096;

/// The most incomplete seals per address. A poll that sees more is incomplete.
const MAX_SEAL_COUNT: usize = 2048;

/// A ring buffer per mailbox of the keys of delivered messages, each with the newest epoch of its message.
const TAG_KEYS: Table<(MailboxId, u16), (Epoch, SealTagKey)> = Table::local("tag_keys");
const NEXT_KEY_INDEXES: Table<MailboxId, (Epoch, u16)> = Table::local("next_tag_key_indexes");
/// The indexes of the opened parts, by mailbox, key and part count, until the key moves to [`TAG_KEYS`]. Unlike the
/// inbox's partial messages, this includes a message that another mailbox has already delivered.
const OPENED_PARTS: Table<(MailboxId, SealTagKey, u16), (Epoch, BTreeSet<u16>)> = Table::local("opened_parts");
/// The pending envelopes of each address, also after it is closed. Their number bounds the hashes for one delivery.
const INCOMPLETE_SEALS: Table<AddressId, Vec<IncompleteSeal>> = Table::local("incomplete_seals");
/// The incomplete seals that version 2 has reported as missing.
const LOST_ENVELOPES: Table<EnvelopeId, Epoch> = Table::local("lost_envelopes");
/// The incomplete seals of expired addresses, until a complete poll has searched for later seals of their messages.
const EXPIRED_SEALS: Table<EnvelopeId, (Epoch, TokenId, SealTag)> = Table::local("expired_seals");
/// The first epoch whose envelopes cannot have been sealed by release 0.4.0, which wrote no link mark.
const FIRST_MARKED_EPOCH: Table<(), Epoch> = Table::local("first_marked_epoch");

/// What recognizing and deleting an unopened envelope needs.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct IncompleteSeal {
    pub address: AddressId,
    pub envelope_id: EnvelopeId,
    pub token_id: TokenId,
    pub relays: Vec<RelayIndex>,
    tag: SealTag,
}

impl IncompleteSeal {
    fn new(address: AddressId, PendingEnvelope(fragments): &PendingEnvelope) -> Option<Self> {
        let manifest = &fragments.first()?.1.manifest;
        Some(Self {
            address,
            envelope_id: EnvelopeId::from(&manifest.public),
            token_id: manifest.public.token.compute_id(),
            relays: fragments.iter().map(|(relay, _)| *relay).collect(),
            tag: manifest.private.seal_tag,
        })
    }

    fn matches_key(&self, key: &SealTagKey) -> bool {
        key.matches_tag(&self.token_id, &self.tag)
    }
}

/// Records that `part` was opened at `address`. If the message `is_delivered` and this mailbox has had all its parts,
/// returns its incomplete seals there and in `former_ids` for deletion.
pub(super) fn record_opened_part(
    transaction: &mut dyn Transaction,
    address: AddressId,
    part: &MessagePart,
    is_delivered: bool,
    former_ids: &[MailboxId],
) -> Result<Vec<IncompleteSeal>, StoreError> {
    let (mailbox_id, key) = (address.mailbox_id, part.seed.derive_tag_key());
    let parts_key = (mailbox_id, key, part.part_count);
    let (epoch, mut indexes) = OPENED_PARTS.get(transaction, &parts_key)?.unwrap_or_default();
    let epoch = epoch.max(address.epoch);
    indexes.insert(part.part_index);
    if !is_delivered || indexes.len() < part.part_count.into() {
        return OPENED_PARTS.put(transaction, &parts_key, &(epoch, indexes)).map(|()| Vec::new());
    }
    OPENED_PARTS.delete(transaction, &parts_key)?;
    EXPIRED_SEALS.delete_matching(transaction, |_, (_, token_id, tag)| key.matches_tag(token_id, tag))?;
    let mailbox_ids = BTreeSet::from_iter(former_ids.iter().copied().chain([mailbox_id]));
    for &mailbox_id in &mailbox_ids {
        let (newest_epoch, index) = NEXT_KEY_INDEXES.get(transaction, &mailbox_id)?.unwrap_or_default();
        NEXT_KEY_INDEXES.put(
            transaction,
            &mailbox_id,
            &(newest_epoch.max(epoch), index.wrapping_add(1) % MAX_KEY_COUNT),
        )?;
        TAG_KEYS.put(transaction, &(mailbox_id, index), &(epoch, key))?;
    }

    let mut superseded = Vec::new();
    for (address, mut seals) in INCOMPLETE_SEALS.list(transaction)? {
        let seal_count = seals.len();
        superseded
            .extend(seals.extract_if(.., |seal| mailbox_ids.contains(&address.mailbox_id) && seal.matches_key(&key)));
        if seals.len() < seal_count {
            save_seals(transaction, address, seals)?;
        }
    }
    Ok(superseded)
}

/// Stops deleting the incomplete seals of the messages that the mailboxes `ids` have had, because one is needed again.
pub fn delete_tag_keys(transaction: &mut dyn Transaction, ids: &[MailboxId]) -> Result<(), StoreError> {
    TAG_KEYS.delete_matching(transaction, |(id, _), _| ids.contains(id)).map(drop)
}

/// The result of [`record_pending_envelopes`].
pub(super) struct SealChanges {
    /// The seals of delivered messages, for deletion.
    pub superseded_seals: Vec<IncompleteSeal>,
    /// The other envelopes that are new, or have a new holder.
    pub changed_ids: BTreeSet<EnvelopeId>,
    /// Whether [`MAX_SEAL_COUNT`] was exceeded.
    pub is_truncated: bool,
}

/// Adds `envelopes` to the incomplete seals of `address`, and removes the others that `is_committed`.
pub(super) fn record_pending_envelopes(
    transaction: &mut dyn Transaction,
    address: AddressId,
    envelopes: &[PendingEnvelope],
    is_committed: impl Fn(&mut dyn Transaction, EnvelopeId) -> Result<bool, StoreError>,
) -> Result<SealChanges, StoreError> {
    let tested_seals = INCOMPLETE_SEALS.get(transaction, &address)?.unwrap_or_default();
    let mut tested_seals: BTreeMap<_, _> = tested_seals.into_iter().map(|seal| (seal.envelope_id, seal)).collect();
    let (mut seals, mut new_seals): (Vec<_>, Vec<_>) = envelopes
        .iter()
        .filter_map(|envelope| IncompleteSeal::new(address, envelope))
        .partition(|seal| tested_seals.remove(&seal.envelope_id).as_ref() == Some(seal));
    for (id, seal) in tested_seals {
        if !is_committed(transaction, id)? {
            seals.push(seal);
        }
    }
    let mut keys = if new_seals.is_empty() { Vec::new() } else { TAG_KEYS.list(transaction)? };
    keys.retain(|((mailbox_id, _), _)| *mailbox_id == address.mailbox_id);
    let superseded_seals =
        new_seals.extract_if(.., |seal| keys.iter().any(|(_, (_, key))| seal.matches_key(key))).collect();
    let is_truncated = seals.len() + new_seals.len() > MAX_SEAL_COUNT;
    new_seals.truncate(MAX_SEAL_COUNT.saturating_sub(seals.len()));
    let changed_ids = new_seals.iter().map(|seal| seal.envelope_id).collect();
    seals.extend(new_seals);
    save_seals(transaction, address, seals)?;
    Ok(SealChanges { superseded_seals, changed_ids, is_truncated })
}

pub(super) fn list_incomplete_seals(transaction: &mut dyn Transaction) -> Result<Vec<IncompleteSeal>, StoreError> {
    Ok(INCOMPLETE_SEALS.list_values(transaction)?.into_iter().flatten().collect())
}

/// Deletes the [`EXPIRED_SEALS`] whose message any mailbox has delivered.
fn delete_delivered_seals(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let keys = if EXPIRED_SEALS.count(transaction)? == 0 { Vec::new() } else { TAG_KEYS.list_values(transaction)? };
    EXPIRED_SEALS
        .delete_matching(transaction, |_, (_, token_id, tag)| {
            keys.iter().any(|(_, key)| key.matches_tag(token_id, tag))
        })
        .map(drop)
}

/// Returns the length of the result of [`take_lost_envelopes`].
pub fn count_lost_envelopes(transaction: &mut dyn Transaction) -> Result<usize, StoreError> {
    EXPIRED_SEALS.count(transaction)
}

/// Returns the epoch of each envelope that was still pending when it expired, once. Call it only after a complete poll,
/// which shows that no later seal of its message is waiting.
pub fn take_lost_envelopes(transaction: &mut dyn Transaction) -> Result<Vec<Epoch>, StoreError> {
    let seals = EXPIRED_SEALS.list_values(transaction)?.into_iter();
    EXPIRED_SEALS.delete_matching(transaction, |_, _| true)?;
    Ok(seals.map(|(epoch, ..)| epoch).collect())
}

fn save_seals(
    transaction: &mut dyn Transaction,
    address: AddressId,
    seals: Vec<IncompleteSeal>,
) -> Result<(), StoreError> {
    if seals.is_empty() {
        INCOMPLETE_SEALS.delete(transaction, &address).map(drop)
    } else {
        INCOMPLETE_SEALS.put(transaction, &address, &seals)
    }
}

/// Forgets the incomplete seals before `oldest_epoch` whose senders lacked the mailbox's link. None was a message.
pub(super) fn delete_invented_seals(
    receiver: &Receiver<'_>,
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<(), StoreError> {
    let Some(first_epoch) = FIRST_MARKED_EPOCH.get(transaction, &())? else {
        let epoch = receiver.parameters().calendar.get_newest_open_epoch(receiver.router().now()) + 1;
        return FIRST_MARKED_EPOCH.put(transaction, &(), &epoch);
    };
    for (address, mut seals) in INCOMPLETE_SEALS.list(transaction)? {
        if (first_epoch..oldest_epoch).contains(&address.epoch)
            && let Some(secrets) = receiver.inbox.get_secrets(transaction, address.mailbox_id)?
        {
            seals.retain(|seal| seal.tag.has_link_mark(&seal.token_id, secrets.secret.keys()));
            save_seals(transaction, address, seals)?;
        }
    }
    Ok(())
}

pub(super) fn delete_expired_records(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    for IncompleteSeal { address, envelope_id, token_id, tag, .. } in list_incomplete_seals(transaction)? {
        if address.epoch < oldest_epoch
            && !LOST_ENVELOPES.contains(transaction, &envelope_id)?
            && !is_envelope_committed(transaction, envelope_id)?
        {
            EXPIRED_SEALS.put(transaction, &envelope_id, &(address.epoch, token_id, tag))?;
        }
    }
    delete_delivered_seals(transaction)?;
    LOST_ENVELOPES.delete_matching(transaction, |_, epoch| *epoch < oldest_epoch)?;
    TAG_KEYS.delete_matching(transaction, |_, (epoch, _)| *epoch < oldest_epoch)?;
    NEXT_KEY_INDEXES.delete_matching(transaction, |_, (epoch, _)| *epoch < oldest_epoch)?;
    OPENED_PARTS.delete_matching(transaction, |_, (epoch, _)| *epoch < oldest_epoch)?;
    INCOMPLETE_SEALS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch).map(drop)
}

#[cfg(test)]
mod tests {
    use gullwing_client::store::MemoryStore;
    use gullwing_protocol::message::{MessageKind, MessageSeed};
    use gullwing_protocol::time::Timestamp;
    use gullwing_runtime::store::{AccessMode, Store as _};

    use super::*;

    #[test]
    fn bounds_the_keys_of_a_flooded_mailbox_and_keeps_those_of_another() {
        let store = MemoryStore::default();
        let mut transaction = store.begin_transaction(AccessMode::Write).unwrap();
        for index in 0..2 * u128::from(MAX_KEY_COUNT) {
            let address = AddressId { mailbox_id: MailboxId([u8::from(index > 0); _]), epoch: Epoch(0) };
            let (seed, kind) = (MessageSeed(index.to_le_bytes()), MessageKind::TEXT);
            let part = MessagePart {
                seed,
                kind,
                sent_at: Timestamp(0),
                part_index: 0,
                part_count: 1,
                body: Vec::new(),
                header: Default::default(),
                format: Default::default(),
            };
            record_opened_part(transaction.as_mut(), address, &part, true, &[]).unwrap();
        }
        assert_eq!(TAG_KEYS.count(transaction.as_mut()).unwrap(), usize::from(MAX_KEY_COUNT) + 1);
    }
}
