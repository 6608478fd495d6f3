//! The entries of the history that a send creates.

use gullwing_protocol::message::{MAX_MESSAGE_LENGTH, MessageId, MessageKind, MessageSeed, MessageTooLong};
use rand::RngExt as _;

use super::file_sending::insert_chunks;
use super::late_copies;
use super::members::list_writable_members;
use super::routes::get_mailbox_name;
use crate::contacts::ContactRecord;
use crate::conversations::SentMessage;
use crate::groups::{self, GroupRecord};
use crate::history::{self, HistoryRecord};
use crate::model::ids::FileKey;
use crate::provisional_times::{TimeKind, record_time};
use crate::routing::Router;
use crate::store::Transaction;
use crate::unlisted::{Audience, BodySource, UnlistedMessage};
use crate::{ClientError, files, identities, timers};

/// What the user sends.
#[derive(Clone, Copy)]
pub(crate) struct Draft<'a> {
    pub body: &'a [u8],
    /// If `body` is a descriptor, the key and the bytes of its file.
    pub file: Option<(FileKey, &'a [u8])>,
}

impl<'a> Draft<'a> {
    pub(crate) fn from_text(body: &'a [u8]) -> Self {
        Self { body, file: None }
    }

    /// Stores this as the sent message `id`, with the other fields of `record`.
    fn insert_entry(
        self,
        router: &Router,
        transaction: &mut dyn Transaction,
        id: MessageId,
        mut record: HistoryRecord,
    ) -> Result<(), ClientError> {
        if self.body.len() > MAX_MESSAGE_LENGTH {
            return Err(MessageTooLong { length: self.body.len() }.into());
        }
        if let Some((key, content)) = self.file {
            (record.kind, record.file_key) = (MessageKind::FILE, Some(key));
            insert_chunks(transaction, key, content)?;
            files::add_reference(transaction, key)?;
        }
        record.expires_at = timers::compute_transfer_expiry(record.timer_seconds, record.timestamp);
        record.expires_at.map(|time| record_time(router, transaction, TimeKind::OutgoingExpiry, time)).transpose()?;
        Ok(history::insert_message(transaction, id, record, &self.body.to_vec()).map(drop)?)
    }

    /// Adds a message to the history of `contact`. Returns its id, and its state for the caller to save.
    pub(crate) fn insert_message(
        self,
        router: &Router,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
    ) -> Result<(MessageId, SentMessage), ClientError> {
        let (seed, conversation_id) = (MessageSeed(router.fork_rng().random()), contact.get_reply_conversation().id);
        let record = HistoryRecord {
            timer_seconds: timers::get_setting(transaction, conversation_id)?.seconds,
            ..HistoryRecord::new(contact.id, get_mailbox_name(transaction, conversation_id)?, router.now())
        };
        self.insert_entry(router, transaction, seed.derive_id(), record)?;
        Ok((seed.derive_id(), SentMessage::new(conversation_id, seed)))
    }

    /// Adds one entry to the history of `group`. Returns each member's name, and the id and the unsaved state of its copy.
    pub(crate) fn insert_group_message(
        self,
        router: &Router,
        transaction: &mut dyn Transaction,
        group: &GroupRecord,
    ) -> Result<Vec<(String, MessageId, SentMessage)>, ClientError> {
        let (members, mut rng) = (list_writable_members(transaction, group)?, router.fork_rng());
        let (entry_id, timestamp) = (MessageId(rng.random()), router.now());
        let mailbox = identities::get_mailbox(transaction, group.mailbox_id)?.map(|mailbox| mailbox.name);
        let record = HistoryRecord {
            group_id: Some(group.id),
            timer_seconds: group.role.settings().timer_seconds,
            ..HistoryRecord::new(groups::derive_thread_id(group.id), mailbox.unwrap_or_default(), timestamp)
        };
        self.insert_entry(router, transaction, entry_id, record)?;
        late_copies::record_entry(router, transaction, group, entry_id)?;
        let insert_copy = |(membership_id, contact, index): (_, ContactRecord, usize)| {
            let seed = MessageSeed(rng.random());
            let audience = Some(Audience { group_id: group.id, membership_id: Some(membership_id) });
            UnlistedMessage { timestamp, audience, source: BodySource::Copy(entry_id) }
                .save(transaction, seed.derive_id())?;
            Ok((contact.name, seed.derive_id(), SentMessage::new(contact.conversations[index].id, seed)))
        };
        members.into_iter().map(insert_copy).collect()
    }
}
