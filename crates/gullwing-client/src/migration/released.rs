//! The content of an earlier release's store. The encoded types are those of version 3, and must never change.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageReference, MessageSeed};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::voucher::Voucher;

use crate::history::HistoryKey;
use crate::model::ids::{ContactId, MailboxId};

/// After a move of version 1, the former mailbox's messages without a number keep the contact's name.
pub(super) const VERSION_1_DEPARTURE: (Epoch, u32) = (Epoch(u32::MAX), 0);

#[derive(Default)]
pub(super) struct ReleasedStore {
    pub contacts: Vec<Contact>,
    /// The mailboxes that contacts have left by a move, each with the last epoch and number of their messages there.
    pub departures: BTreeMap<MailboxId, (Epoch, u32)>,
    /// Each contact and claimant whose conflict has been reported, even if the user has resolved it.
    pub reported_claims: BTreeSet<[ContactId; 2]>,
    /// The targets of the moves from each mailbox that were neither followed nor reported.
    pub unreported_moves: BTreeMap<MailboxId, Vec<MailboxKeys>>,
    pub logs: BTreeMap<LogId, Log>,
    /// In the order of their commits.
    pub history: Vec<(HistoryKey, HistoryRecord)>,
    pub outgoing_states: BTreeMap<MessageId, OutgoingState>,
    /// With the suspended notices to blocked contacts.
    pub outbox: Vec<OutboxRecord>,
    pub pending_reasons: BTreeMap<MessageId, String>,
    pub awaited_confirmations: BTreeSet<MessageId>,
    /// The highest acknowledged number of each message's confirmation, also after a report that it is missing.
    pub confirmations: BTreeMap<MessageId, u32>,
    /// The messages that were unconfirmed when their recipient left the mailbox of their last save.
    pub former_mailbox_saves: BTreeSet<MessageId>,
    /// Those of which the user has not been told.
    pub unreported_saves: BTreeSet<MessageId>,
    pub partial_messages: Vec<(PartialKey, PartialMessage)>,
    /// The messages of `history` that a migration has joined from their parts, and that are still to be reported.
    pub recovered_ids: Vec<MessageId>,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct Link {
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    pub keys: MailboxKeys,
    pub voucher: Option<Voucher>,
}

impl From<Link> for ContactLink {
    fn from(Link { keys, voucher }: Link) -> Self {
        Self { route: SignedRoute::from_mailbox(&keys), voucher, is_published: voucher.is_some() }
    }
}

#[derive(BorshDeserialize)]
pub(super) struct Contact {
    pub id: ContactId,
    pub name: String,
    pub is_stranger: bool,
    pub is_blocked: bool,
    /// The parties of an unresolved conflict. It is the contact itself if version 2 reported that.
    pub claimant_ids: Vec<ContactId>,
    pub link: Link,
    /// The link before the moves that the contact has made while it was blocked.
    pub last_reported_link: Option<Link>,
    pub former_mailboxes: Vec<MailboxId>,
    /// Never empty.
    pub endpoints: Vec<Endpoint>,
}

impl Contact {
    pub(super) fn get_mailbox_id(&self) -> MailboxId {
        (&self.link.keys).into()
    }

    pub(super) fn list_mailbox_ids(&self) -> impl Iterator<Item = MailboxId> {
        self.former_mailboxes.iter().copied().chain([self.get_mailbox_id()])
    }

    /// Returns the endpoints, from the one that was last written to, which is that of new messages.
    pub(super) fn rank_endpoints(&self) -> Vec<&Endpoint> {
        let mut endpoints = Vec::from_iter(&self.endpoints);
        endpoints.sort_by_key(|endpoint| (endpoint.last_written_at, endpoint.mailboxes[0]));
        endpoints.reverse();
        endpoints
    }
}

/// The local mailboxes that a contact knows to have one owner.
#[derive(BorshDeserialize)]
pub(super) struct Endpoint {
    pub log_id: LogId,
    /// The logs of merged strangers.
    pub merged_log_ids: Vec<LogId>,
    /// The first mailbox, and the target of each move.
    pub mailboxes: Vec<MailboxId>,
    /// The index of the latest of `mailboxes` to which the contact has written.
    pub acknowledged_index: usize,
    _move_sequence: u32,
    /// When a move last led back to one of `mailboxes`.
    pub returned_at: Timestamp,
    _notice_epoch: Epoch,
    pub is_accepted: bool,
    /// Whether no unblock moves the contact to the successor of a retired mailbox.
    pub withholds_successor: bool,
    /// Whether only a link that the user has replaced has written here.
    pub precedes_link: bool,
    _has_exchanged_links: bool,
    pub advertised_key: Option<AdvertisedKey>,
    pub last_written_at: Timestamp,
    /// Both mailboxes, the guard half and the MAC key for the proof of a move from an erased mailbox.
    _retained_keys: Vec<([[u8; 96]; 2], u8, [u8; 32])>,
}

impl Endpoint {
    pub(super) fn new(contact_id: ContactId, mailboxes: Vec<MailboxId>) -> Self {
        Self {
            log_id: LogId { contact_id, first_mailbox: mailboxes[0] },
            merged_log_ids: Vec::new(),
            mailboxes,
            acknowledged_index: 0,
            _move_sequence: 0,
            returned_at: Timestamp(0),
            _notice_epoch: Epoch(0),
            is_accepted: false,
            withholds_successor: false,
            precedes_link: false,
            _has_exchanged_links: false,
            advertised_key: None,
            last_written_at: Timestamp(0),
            _retained_keys: Vec::new(),
        }
    }

    pub(super) fn list_log_ids(&self) -> impl Iterator<Item = LogId> {
        std::iter::once(self.log_id).chain(self.merged_log_ids.iter().copied())
    }
}

/// Identifies the numbering of the messages between a contact and one endpoint.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct LogId {
    pub contact_id: ContactId,
    pub first_mailbox: MailboxId,
}

/// Identifies the received messages of one log that have one numbering.
pub(super) type NumberingId = [u8; 8];

impl LogId {
    /// `generation` counts the replacements of the contact's link. It is absent for the messages without a number.
    pub(super) fn compute_numbering_id(self, generation: Option<u32>) -> NumberingId {
        compute_truncated_hash("gullwing/v1/stream-id", &(self, generation))
    }
}

#[derive(Default)]
pub(super) struct Log {
    pub highest_sequence: u32,
    pub sent_entries: BTreeMap<u32, SentEntry>,
    /// The confirmed messages that were then reported as missing.
    pub revoked_sequences: BTreeSet<u32>,
    /// The messages up to here were written to another mailbox of the contact.
    pub key_change_sequence: u32,
    /// The messages up to here were written to a link that the user has replaced.
    pub replacement_sequence: u32,
    pub confirmation_ids: Vec<MessageId>,
    pub received_ranges: Vec<ReceivedRange>,
    /// Each received message whose id is known, with its predecessor.
    pub received_messages: Vec<(MessageReference, Option<MessageReference>)>,
    /// No received message up to here counts as missing.
    pub ignored_sequence: u32,
    /// The messages up to here may have arrived in another log.
    pub untracked_sequence: u32,
    pub generation: u32,
}

impl Log {
    /// Gives the message `id` the next number of this log, which is `log_id`.
    pub(super) fn append_message(&mut self, log_id: LogId, id: MessageId) -> Position {
        let last_entry = self.sent_entries.last_key_value();
        let previous = last_entry.map(|(&sequence, entry)| MessageReference { sequence, id: entry.id });
        let cumulative_checksum = last_entry.map_or(0, |(_, entry)| entry.cumulative_checksum) ^ id.get_checksum_term();
        self.highest_sequence += 1;
        self.sent_entries.insert(self.highest_sequence, SentEntry { id, cumulative_checksum, confirmed_from: None });
        Position { log_id, sequence: self.highest_sequence, previous }
    }
}

#[derive(BorshDeserialize)]
pub(super) struct SentEntry {
    pub id: MessageId,
    pub cumulative_checksum: u64,
    pub confirmed_from: Option<u32>,
}

#[derive(BorshDeserialize)]
pub(super) struct ReceivedRange {
    pub first_sequence: u32,
    pub last_message: MessageReference,
    pub id_checksum: u64,
    pub previous: Option<MessageReference>,
    /// Present if no range contains `previous`.
    pub gap: Option<Gap>,
    /// Whether this stands for one message that its sender has withdrawn.
    pub is_withdrawal: bool,
    /// No message of the gap up to here counts as missing.
    pub ignored_sequence: u32,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct Gap {
    pub last_message: MessageReference,
    /// It precedes `expiry` if the sender has stated that the gap's messages are saved.
    pub deadline: Timestamp,
    pub expiry: Timestamp,
    pub is_searched: bool,
    pub reported_from: Option<u32>,
}

#[derive(BorshDeserialize)]
pub(super) struct HistoryRecord {
    pub contact_id: ContactId,
    pub mailbox: String,
    pub timestamp: Timestamp,
    /// Present for a received message, unless version 1 stored it.
    pub order: Option<SenderOrder>,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct SenderOrder {
    pub numbering_id: NumberingId,
    pub message: MessageReference,
    pub previous_id: Option<MessageId>,
    pub written_at: Timestamp,
    pub follows_fork: bool,
    pub monotonic_time: Option<Timestamp>,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct Position {
    pub log_id: LogId,
    pub sequence: u32,
    pub previous: Option<MessageReference>,
}

/// The fields that versions 2 and 3 share.
#[derive(Default, BorshDeserialize)]
pub(super) struct OutgoingState {
    pub seed: Option<MessageSeed>,
    pub position: Option<Position>,
    pub list: Option<String>,
    pub requests_confirmation: bool,
    pub last_save: Option<(Epoch, Vec<NodeId>)>,
    pub automatic_resend_count: u8,
    pub is_confirmed: bool,
    /// The local mailbox in which it was written, unless only its name was stored and it is erased.
    #[borsh(skip)]
    pub mailbox_id: Option<MailboxId>,
}

#[derive(BorshDeserialize)]
pub(super) struct OutboxRecord {
    pub seed: MessageSeed,
    pub position: Position,
    pub due_at: Option<Timestamp>,
    pub payload: Payload,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) enum Payload {
    /// With the device's and the certified time of writing, until the timestamp is final.
    Content(Option<(Timestamp, Timestamp)>),
    Control {
        sender: MailboxId,
        previous_sender: Option<MailboxId>,
        _move_count: u8,
    },
    Withdrawal {
        _id: MessageId,
    },
    Answer {
        _senders: [MailboxId; 2],
        _move_count: u8,
        _claimant: [u8; 96],
    },
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) struct PartialKey {
    pub sender_id: MailboxId,
    pub mailbox_id: MailboxId,
    pub id: MessageId,
    pub part_count: u16,
}

#[derive(Clone, Default, BorshDeserialize)]
pub(super) struct PartialMessage {
    pub newest_epoch: Epoch,
    pub parts: BTreeMap<u16, (EnvelopeId, Vec<u8>)>,
}
