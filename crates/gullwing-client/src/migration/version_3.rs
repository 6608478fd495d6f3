//! The reader of format 3.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageReference};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::released::{
    Contact, Log, LogId, OutboxRecord, OutgoingState, ReceivedRange, ReleasedStore, VERSION_1_DEPARTURE,
};
use super::{take_keys, take_table};
use crate::model::ids::{ContactId, MailboxId};
use crate::store::{StoreError, Transaction};

#[derive(BorshDeserialize)]
struct Departure {
    _local_mailbox: MailboxId,
    move_count: u8,
    last_sequence: u32,
    _last_id: Option<MessageId>,
    notice_predecessor: Option<MessageReference>,
    epoch: Epoch,
    _announced_at: Timestamp,
    _version_1_time: Option<Timestamp>,
    _target_id: Option<MailboxId>,
    /// Whether the user has vouched only for a later mailbox.
    precedes_added_link: bool,
}

#[derive(BorshDeserialize)]
struct MoveProof {
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    keys: MailboxKeys,
    _departure: Departure,
    _is_latest_move: bool,
}

#[derive(BorshDeserialize)]
struct SentLog {
    highest_sequence: u32,
    _last_message: Option<MessageReference>,
    _pending_and_named_sequences: [BTreeSet<u32>; 2],
    revoked_sequences: BTreeSet<u32>,
    key_change_sequence: u32,
    replacement_sequence: u32,
    confirmation_ids: [Option<MessageId>; 2],
    _acknowledgement_hash: Option<[u8; 32]>,
    _monotonic_times: BTreeMap<u32, Timestamp>,
    _requested_sequence: Option<u32>,
    _unanswered_count: u8,
}

#[derive(BorshDeserialize)]
struct ReceivedLog {
    new_ranges: Vec<ReceivedRange>,
    _stored_range_count: usize,
    _highest_sequence: u32,
    ignored_sequence: u32,
    untracked_sequence: u32,
    generation: u32,
}

pub(super) fn take_records(transaction: &mut dyn Transaction) -> Result<ReleasedStore, StoreError> {
    let contacts = take_table::<ContactId, Contact>(transaction, "contacts_v3")?;
    let states = take_table::<MessageId, (OutgoingState, _)>(transaction, "outgoing_states_v3")?.into_iter();
    let mut released = ReleasedStore {
        contacts: contacts.into_iter().map(|(_, contact)| contact).collect(),
        reported_claims: take_keys(transaction, "reported_claims")?,
        logs: take_logs(transaction)?,
        history: take_table(transaction, "history_v2")?,
        outgoing_states: states.map(|(id, (state, mailbox_id))| (id, OutgoingState { mailbox_id, ..state })).collect(),
        pending_reasons: take_table(transaction, "pending_reasons")?.into_iter().collect(),
        confirmations: take_table(transaction, "confirmations")?.into_iter().collect(),
        former_mailbox_saves: take_keys(transaction, "former_mailbox_saves")?,
        unreported_saves: take_keys(transaction, "unreported_saves")?,
        partial_messages: take_table(transaction, "partial_messages_v3")?,
        recovered_ids: take_keys(transaction, "recovered_ids")?,
        ..ReleasedStore::default()
    };
    take_sent_records(transaction, &mut released)?;
    for (_, notices) in take_table::<ContactId, Vec<OutboxRecord>>(transaction, "suspended_notices")? {
        released.outbox.extend(notices);
    }
    take_moves(transaction, &mut released).map(|()| released)
}

/// Takes the tables that version 2 has in the same form.
pub(super) fn take_sent_records(
    transaction: &mut dyn Transaction,
    released: &mut ReleasedStore,
) -> Result<(), StoreError> {
    for ((id, sequence), entry) in take_table::<(LogId, u32), _>(transaction, "sent_messages")? {
        released.logs.entry(id).or_default().sent_entries.insert(sequence, entry);
    }
    released.awaited_confirmations = take_keys(transaction, "awaited_confirmations")?;
    released.outbox.extend(
        take_table::<MessageId, _>(transaction, "outbox_v2")?.into_iter().map(|(_, record): (_, OutboxRecord)| record),
    );
    Ok(())
}

fn take_logs(transaction: &mut dyn Transaction) -> Result<BTreeMap<LogId, Log>, StoreError> {
    let mut stored_ranges = BTreeMap::from_iter(take_table::<LogId, Vec<_>>(transaction, "received_ranges")?);
    let mut logs = BTreeMap::new();
    for (id, (_, sent, received)) in
        take_table::<LogId, (LogId, SentLog, ReceivedLog)>(transaction, "conversations_v3")?
    {
        let log = Log {
            highest_sequence: sent.highest_sequence,
            revoked_sequences: sent.revoked_sequences,
            key_change_sequence: sent.key_change_sequence,
            replacement_sequence: sent.replacement_sequence,
            confirmation_ids: sent.confirmation_ids.into_iter().flatten().collect(),
            received_ranges: stored_ranges.remove(&id).into_iter().flatten().chain(received.new_ranges).collect(),
            ignored_sequence: received.ignored_sequence,
            untracked_sequence: received.untracked_sequence,
            generation: received.generation,
            ..Log::default()
        };
        logs.insert(id, log);
    }
    type ReceivedMessage = (Option<MessageId>, Option<MessageReference>);
    for ((id, sequence), messages) in
        take_table::<(LogId, u32), Vec<ReceivedMessage>>(transaction, "received_messages")?
    {
        let messages =
            messages.into_iter().filter_map(|(id, previous)| Some((MessageReference { sequence, id: id? }, previous)));
        logs.entry(id).or_default().received_messages.extend(messages);
    }
    Ok(logs)
}

fn take_moves(transaction: &mut dyn Transaction, released: &mut ReleasedStore) -> Result<(), StoreError> {
    let awaits_version_1_messages = transaction.count_records("awaits_version_1_messages")? > 0;
    let get_end = |departure: &Departure| match departure {
        Departure { precedes_added_link: true, .. } => (Epoch(0), 0),
        Departure { move_count: 0, .. } if awaits_version_1_messages => VERSION_1_DEPARTURE,
        &Departure { epoch, last_sequence, notice_predecessor, .. } => {
            (epoch, last_sequence.max(notice_predecessor.map_or(0, |message| message.sequence)))
        }
    };
    for (id, (_, departures)) in
        take_table::<MailboxId, (ContactId, Vec<Departure>)>(transaction, "former_mailboxes_v3")?
    {
        let end = departures.iter().map(get_end).reduce(|first, second| (first.0.max(second.0), first.1.max(second.1)));
        released.departures.extend(end.map(|end| (id, end)));
    }
    // The proofs of a blocked contact are reported at its unblock.
    let mut unreviewed_ids: BTreeSet<MailboxId> = take_keys(transaction, "unreviewed_mailboxes")?;
    unreviewed_ids
        .extend(released.contacts.iter().filter(|contact| contact.is_blocked).flat_map(Contact::list_mailbox_ids));
    for (id, proofs) in take_table::<MailboxId, Vec<MoveProof>>(transaction, "pending_proofs")? {
        if unreviewed_ids.contains(&id) {
            released.unreported_moves.insert(id, proofs.into_iter().map(|proof| proof.keys).collect());
        }
    }
    Ok(())
}
