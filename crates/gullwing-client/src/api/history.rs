//! Reading and deleting the history.

use gullwing_protocol::message::MessageId;

use crate::contacts::find_contact;
use crate::conversations::ConversationLog;
use crate::history::{self, HistoryKey};
use crate::messaging::messages::{NameCache, build_message};
use crate::messaging::reassembly::{delete_contact_parts, delete_message_parts};
use crate::messaging::sent_messages::describe_sent_message;
use crate::messaging::submission::delete_sent_messages;
use crate::model::ids::ContactId;
use crate::model::message::{Message, MessageDirection};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError, event_log};

/// A page of the history. The default selects all messages.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HistoryQuery {
    /// Only the messages exchanged with this contact.
    pub contact: Option<String>,
    /// Only the messages before this one.
    pub before: Option<MessageId>,
    /// Only this many of the newest messages that remain, and one more if that is the other copy of a message to oneself.
    pub limit: Option<usize>,
}

impl Client {
    /// Returns the messages exchanged with `contact`, or with everyone, oldest first.
    pub fn list_history(&self, contact: Option<&str>) -> Result<Vec<Message>, ClientError> {
        self.query_history(&HistoryQuery { contact: contact.map(str::to_owned), ..HistoryQuery::default() })
    }

    /// Returns the messages of `query` in the order in which this device wrote and received them. One that arrived
    /// late precedes those that its sender wrote after it. The two copies of a message to oneself are adjacent.
    pub fn query_history(&self, query: &HistoryQuery) -> Result<Vec<Message>, ClientError> {
        self.store().read(|transaction| {
            let contact = query.contact.as_ref().map(|name| find_contact(transaction, name)).transpose()?;
            let end =
                query.before.map(|id| history::find_start(transaction, id)?.ok_or(ClientError::UnknownMessage(id)));
            let (contact_id, limit) = (contact.map(|contact| contact.id), query.limit.unwrap_or(usize::MAX));
            let keys = history::list_page(transaction, contact_id, end.transpose()?, limit)?;
            let names = &mut NameCache::new();
            let messages =
                keys.into_iter().filter_map(|key| load_message(self.router(), transaction, key, names).transpose());
            Ok(messages.collect::<Result<_, _>>()?)
        })
    }

    /// Returns the number of messages in the history.
    pub fn count_messages(&self) -> Result<usize, ClientError> {
        Ok(self.store().read(history::count_messages)?)
    }

    /// Erases a message from the local store, and stops sending it if it is pending. Only its id remains, so that
    /// it is not delivered again.
    pub fn delete_message(&self, id: MessageId) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let was_received = history::delete_message(transaction, (MessageDirection::Incoming, id))?;
            let was_sent = history::delete_message(transaction, (MessageDirection::Outgoing, id))?;
            if was_received {
                delete_message_parts(transaction, id)?;
            }
            // A control message is only in the outbox.
            let was_queued = (was_sent || !was_received) && delete_send_records(self.router(), transaction, &[id])?;
            if was_received || was_sent || was_queued { Ok(()) } else { Err(ClientError::UnknownMessage(id)) }
        })
    }

    /// Applies [`Client::delete_message`] to every message exchanged with `contact`, and returns their number.
    pub fn delete_conversation(&self, contact: &str) -> Result<usize, ClientError> {
        self.store().erase(|transaction| {
            let contact = find_contact(transaction, contact)?;
            delete_contact_parts(transaction, contact.id)?;
            Ok(delete_contact_history(self.router(), transaction, contact.id)?)
        })
    }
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
        Some(origin) => {
            let order = origin.order;
            message.may_be_forged |= ConversationLog::load(transaction, origin.conversation_id)?
                .is_after_stream_end(order.stream_id, order.sequence);
        }
        None => describe_sent_message(router, transaction, &mut message)?,
    }
    Ok(Some(message))
}

/// Deletes the messages exchanged with `contact_id`, and returns their number.
pub(super) fn delete_contact_history(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<usize, StoreError> {
    let keys = history::delete_contact_messages(transaction, contact_id)?;
    let sent_keys = keys.iter().filter(|(direction, _)| *direction == MessageDirection::Outgoing);
    delete_send_records(router, transaction, &Vec::from_iter(sent_keys.map(|(_, id)| *id)))?;
    Ok(keys.len())
}

/// Deletes everything else about the sent messages `ids`. Returns whether one was in the outbox.
fn delete_send_records(
    router: &Router,
    transaction: &mut dyn Transaction,
    ids: &[MessageId],
) -> Result<bool, StoreError> {
    event_log::delete_save_events(transaction, ids)?;
    delete_sent_messages(router, transaction, ids)
}
