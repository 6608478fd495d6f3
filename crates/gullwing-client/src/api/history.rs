//! Reading and deleting the history.

use std::ops::Bound;

use gullwing_protocol::message::{FileDescriptor, MessageId, MessageKind};

use crate::contacts::find_contact;
use crate::conversations::is_disowned;
use crate::history::{self, HistoryKey};
use crate::messaging::deletion::{delete_entry, delete_send_records, delete_thread};
use crate::messaging::messages::{NameCache, build_message};
use crate::messaging::reassembly::delete_contact_parts;
use crate::messaging::sent_messages::describe_sent_message;
use crate::model::ids::ContactId;
use crate::model::message::{Message, MessageDirection};
use crate::routing::Router;
use crate::scheduler::{erase_before_read, erase_expired_messages};
use crate::search::SearchText;
use crate::store::{Order, StoreError, Transaction};
use crate::{Client, ClientError, groups, unlisted};

/// The messages that a search reads in one transaction, during which other calls of the client wait.
const SEARCH_BATCH_LENGTH: usize = 512;

/// A page of the history. The default selects all messages.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HistoryQuery {
    /// Only the messages exchanged with this contact, or those of this group.
    pub contact: Option<String>,
    /// Only the messages before this one.
    pub before: Option<MessageId>,
    /// Only the messages after this one.
    pub after: Option<MessageId>,
    /// Only the texts and file names that contain this one. Case, accents and the kind of white space do not count.
    pub search: Option<String>,
    /// Only this many of the messages that remain: the oldest with `after`, and otherwise the newest. There is one more
    /// if that is the other copy of a message to oneself, because an id cannot name the boundary between them.
    pub limit: Option<usize>,
}

impl Client {
    /// Erases the disappearing messages whose time has passed, as a poll and each read of the history do. Unless a guard
    /// has checked the time, the device's clock decides. If that may have been set forward, as at a reboot, they are only
    /// hidden until a poll or a follower has tried the guards, or for 10 minutes.
    pub fn erase_expired_messages(&self) -> Result<(), ClientError> {
        Ok(erase_expired_messages(self)?)
    }

    /// Returns the messages exchanged with `contact`, or with everyone, oldest first.
    pub fn list_history(&self, contact: Option<&str>) -> Result<Vec<Message>, ClientError> {
        self.query_history(&HistoryQuery { contact: contact.map(str::to_owned), ..HistoryQuery::default() })
    }

    /// Returns the messages of `query` in the order in which this device wrote and received them. One that arrived
    /// late precedes those that its sender wrote after it. The two copies of a message to oneself are adjacent.
    pub fn query_history(&self, query: &HistoryQuery) -> Result<Vec<Message>, ClientError> {
        let hiding_time = erase_before_read(self);
        let is_shown = |message: &Message| {
            self.is_listed(message) && message.expires_at.zip(hiding_time).is_none_or(|(expiry, now)| now < expiry)
        };
        let (contact_id, mut range) = self.store().read(|transaction| {
            let contact_id = query.contact.as_ref().map(|name| find_thread_id(transaction, name)).transpose()?;
            let mut find_bound = |id: Option<MessageId>| match id {
                Some(id) => {
                    Ok(Bound::Excluded(history::find_start(transaction, id)?.ok_or(ClientError::UnknownMessage(id))?))
                }
                None => Ok::<_, ClientError>(Bound::Unbounded),
            };
            Ok::<_, ClientError>((contact_id, (find_bound(query.after)?, find_bound(query.before)?)))
        })?;
        let order = if query.after.is_some() { Order::Ascending } else { Order::Descending };
        let (search_text, limit) = (query.search.as_deref().map(SearchText::new), query.limit.unwrap_or(usize::MAX));
        // Only a search is split, so every other page is one snapshot.
        let batch_length = if search_text.is_some() { SEARCH_BATCH_LENGTH } else { limit.saturating_add(2) };
        let mut messages = Vec::<Message>::new();
        while let Some(last_entry) = self.store().read(|transaction| {
            let mut entries = history::list_entries(transaction, contact_id, range.clone(), order, batch_length)?;
            let names = &mut NameCache::new();
            for key @ (_, id) in entries.iter().map(history::Entry::get_key) {
                if messages.len() >= limit && messages.last().is_none_or(|last| last.id != id) {
                    return Ok(None);
                }
                if Some(id) != query.after
                    && search_text.as_ref().map_or(Ok(true), |text| is_match(transaction, key, text))?
                {
                    messages.extend(load_message(self.router(), transaction, key, names)?.filter(is_shown));
                }
            }
            Ok::<_, StoreError>(if entries.len() == batch_length { entries.pop() } else { None })
        })? {
            *(if query.after.is_some() { &mut range.0 } else { &mut range.1 }) = Bound::Excluded(last_entry);
        }
        if query.after.is_none() {
            messages.reverse();
        }
        Ok(messages)
    }

    /// Returns the number of messages in the history.
    pub fn count_messages(&self) -> Result<usize, ClientError> {
        Ok(self.store().read(history::count_messages)?)
    }

    /// Returns whether the user has written the message `id`. [`crate::Event::Saved`] also reports automatic ones.
    pub fn has_sent_message(&self, id: MessageId) -> Result<bool, ClientError> {
        self.store().read(|transaction| {
            let key = (MessageDirection::Outgoing, crate::unlisted::find_entry_id(transaction, id)?);
            Ok(history::get_record(transaction, key)?.is_some())
        })
    }

    /// Erases a message from the local store, and stops sending it if it is pending. Only its id remains, so that
    /// it is not delivered again.
    pub fn delete_message(&self, id: MessageId) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let id = unlisted::find_entry_id(transaction, id)?;
            let was_received = delete_entry(self.router(), transaction, (MessageDirection::Incoming, id))?;
            let was_sent = delete_entry(self.router(), transaction, (MessageDirection::Outgoing, id))?;
            // A control message is only in the outbox.
            let was_queued = !was_sent && !was_received && delete_send_records(self.router(), transaction, &[id])?;
            if was_received || was_sent || was_queued { Ok(()) } else { Err(ClientError::UnknownMessage(id)) }
        })
    }

    /// Applies [`Client::delete_message`] to every message of the contact or group `contact`, and returns their number.
    pub fn delete_conversation(&self, contact: &str) -> Result<usize, ClientError> {
        self.store().erase(|transaction| {
            let id = find_thread_id(transaction, contact)?;
            delete_contact_parts(transaction, id)?;
            Ok(delete_thread(self.router(), transaction, id)?)
        })
    }
}

fn is_match(transaction: &mut dyn Transaction, key: HistoryKey, search_text: &SearchText) -> Result<bool, StoreError> {
    let body = history::get_body(transaction, key)?.unwrap_or_default();
    if let Some(descriptor) = FileDescriptor::decode(&body) {
        return Ok(search_text.occurs_in(&descriptor.name));
    }
    Ok(str::from_utf8(&body).is_ok_and(|text| search_text.occurs_in(text))
        && history::get_record(transaction, key)?.is_some_and(|record| record.kind == MessageKind::TEXT))
}

/// Returns the message with `key`, with the fields that depend on what has happened since it was stored.
pub(super) fn load_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    key: HistoryKey,
    name_cache: &mut NameCache,
) -> Result<Option<Message>, StoreError> {
    let Some(record) = history::get_record(transaction, key)? else { return Ok(None) };
    let Some(mut message) = build_message(transaction, key, &record, name_cache)? else { return Ok(None) };
    match record.origin {
        Some(_) => message.may_be_forged |= is_disowned(transaction, key.1, &record)?,
        None if record.notice.is_some() => {}
        None => describe_sent_message(router, transaction, &mut message)?,
    }
    Ok(Some(message))
}

/// Returns the id under which the history lists the messages of the contact or group `name`.
pub(crate) fn find_thread_id(transaction: &mut dyn Transaction, name: &str) -> Result<ContactId, ClientError> {
    match groups::find_id(transaction, name)? {
        Some(id) => Ok(groups::derive_thread_id(id)),
        None => Ok(find_contact(transaction, name)?.id),
    }
}
