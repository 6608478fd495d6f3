//! The interface through which a [`crate::receive::Receiver`] reaches the owner of the mailboxes.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::CheckedTime;
use gullwing_runtime::store::{StoreError, Transaction};

/// The owner of the mailboxes. A method without a `transaction` is called outside of any.
pub trait Inbox: Sync {
    /// Returns the mailboxes to poll, oldest first.
    fn list_mailboxes(&self, transaction: &mut dyn Transaction) -> Result<Vec<Mailbox>, StoreError>;

    /// Returns the result of [`Self::list_mailboxes`] with `id`.
    fn find_mailbox(&self, transaction: &mut dyn Transaction, id: MailboxId) -> Result<Option<Mailbox>, StoreError> {
        Ok(self.list_mailboxes(transaction)?.into_iter().find(|mailbox| mailbox.id == id))
    }

    /// Returns whether [`Self::list_mailboxes`] omits none. Only then can its poll serve a concurrent one.
    fn has_all_mailboxes(&self) -> bool {
        true
    }

    /// Returns the keys of the mailbox `id`, unless they are erased.
    fn get_secrets(
        &self,
        transaction: &mut dyn Transaction,
        id: MailboxId,
    ) -> Result<Option<MailboxSecrets>, StoreError>;

    /// Returns the mailboxes that need a *search*, each with a due time that is not after `now`. A poll of such a
    /// mailbox asks every relay, until one that started after that time has done so.
    fn list_due_searches(
        &self,
        transaction: &mut dyn Transaction,
        now: Timestamp,
    ) -> Result<Vec<(MailboxId, Timestamp)>, StoreError>;

    /// Returns the ids whose status is unknown and that are looked up before any envelope is opened. They must not
    /// depend on an unread envelope: its lookup would show the guard that it was not cover.
    fn list_required_lookups(&self, transaction: &mut dyn Transaction) -> Result<Vec<RevocationId>, StoreError>;

    /// Returns the destination of the envelopes of one fetch to an address of the mailbox `id`.
    fn open_sink(&self, id: MailboxId) -> Box<dyn EnvelopeSink + '_>;

    /// Erases the keys and records of the epochs before `oldest_epoch`, which the certified time has confirmed.
    fn delete_expired_records(&self, transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError>;

    /// Reacts to `event`. An error ends the poll or the follower.
    fn handle_event(&self, event: ReceiveEvent) -> Result<(), StoreError>;
}

/// The destination of the envelopes of one fetch. It is dropped if a transaction fails.
pub trait EnvelopeSink: Send + Sync {
    /// Returns an id of unknown status on which the attribution of `envelope` depends. The envelope then stays pending.
    fn find_required_lookup(
        &self,
        transaction: &mut dyn Transaction,
        envelope: &ReceivedEnvelope<'_>,
    ) -> Result<Option<RevocationId>, StoreError>;

    /// Applies `envelope` in the `transaction` that queues its acknowledgements. Each envelope is committed once.
    fn accept_envelope(
        &mut self,
        transaction: &mut dyn Transaction,
        envelope: &ReceivedEnvelope<'_>,
    ) -> Result<Acceptance, StoreError>;

    /// Returns whether [`Self::report_envelopes`] will report a message, to which the user may reply.
    fn has_unreported_delivery(&self) -> bool;

    /// Reports the accepted envelopes, whose transaction has been committed.
    fn report_envelopes(&mut self);

    /// Marks the start of a listing, whose envelopes arrive in random order.
    fn start_listing(&mut self);

    /// Marks that no further page is expected. It may be repeated, and is omitted if the fetch is dropped.
    fn end_listing(&mut self);
}

define_bytes_type!(
    /// The hash of a mailbox's public keys.
    redacted MailboxId, 32
);

impl From<&MailboxKeys> for MailboxId {
    fn from(keys: &MailboxKeys) -> Self {
        Self(compute_hash("gullwing/v1/mailbox-id", keys))
    }
}

/// What polling a mailbox needs, apart from its keys.
#[derive(Debug, Clone, Copy)]
pub struct Mailbox {
    /// The hash of its public keys.
    pub id: MailboxId,
    /// The time of its creation, by a clock that may have been wrong.
    pub created_at: Timestamp,
    /// No earlier epoch can hold an envelope.
    pub first_epoch: Epoch,
    /// The last epoch that is polled, if the mailbox is retired.
    pub last_epoch: Option<Epoch>,
    /// Whether its link is public, so that it gets no pushes.
    pub is_published: bool,
}

/// The keys of a mailbox.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct MailboxSecrets {
    /// Derives its addresses, and authorizes fetches and deletions.
    pub secret: MailboxSecret,
    /// The decryption keys of the retained epochs.
    pub key_chain: KeyChain,
}

/// An authenticated envelope.
pub struct ReceivedEnvelope<'a> {
    /// The hash of its public manifest.
    pub id: EnvelopeId,
    /// The epoch of its address.
    pub epoch: Epoch,
    /// Its plaintext.
    pub content: &'a OpenedEnvelope,
}

/// The result of [`EnvelopeSink::accept_envelope`].
pub struct Acceptance {
    /// Whether this envelope has delivered its message. The message's other parts are then acknowledged.
    pub has_delivered: bool,
    /// Whether its message needs no further envelope. The message's incomplete seals are then deleted.
    pub is_complete: bool,
    /// The other mailboxes that the sender knows to have the same owner. Those seals are deleted there too.
    pub related_mailbox_ids: Vec<MailboxId>,
}

/// The argument of [`Inbox::handle_event`].
pub enum ReceiveEvent {
    /// More fragments of an envelope arrived, but fewer than k.
    Pending(PendingMessage),
    /// A poll waits for its deferred relays.
    Waiting(OverlapWait),
    /// A round has ended at this time.
    ClockChecked(CheckedTime),
    /// A follower's round has reached the network, or failed to.
    ConnectionTested {
        /// Whether a relay answered.
        is_connected: bool,
    },
    /// A follower's round that a relay answered has ended.
    RoundAnswered,
    /// A follower's round has ended, and the last round of each mailbox has missed no envelope.
    MailboxesListed {
        /// The end of that round, during which the device's clock has not jumped.
        time: CheckedTime,
        /// Whether an envelope may be at relays that the directory lacks.
        is_directory_overdue: bool,
        /// Whether no mailbox was due for its next round when this one started.
        is_current: bool,
    },
}

/// The wait of a poll for its deferred relays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OverlapWait {
    /// The time until the last of them is asked.
    pub duration: Duration,
    /// Whether more messages may follow. Otherwise only receipts and deletions are left.
    pub may_deliver_messages: bool,
}

/// A message that cannot be rebuilt yet. Later polls try again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PendingMessage {
    /// The id, if one of several envelopes has been opened. The counts are then of envelopes, otherwise of fragments.
    pub id: Option<MessageId>,
    /// The epoch in which it was sent.
    pub epoch: Epoch,
    /// How many have arrived intact.
    pub available_count: usize,
    /// How many are needed.
    pub required_count: usize,
}
