//! What an application lists beside a conversation: the last messages, the unread counts, the drafts and the open warnings.
//!
//! A message is unread, and a warning is open, while its event is [retained](Client::enable_event_retention).

use std::collections::BTreeMap;

use gullwing_protocol::message::MessageId;

use super::contacts::{Contact, build_contacts};
use super::events::load_event;
use super::groups::{Group, build_group};
use super::history::{find_thread_id, load_message};
use crate::event_log::{self, Entry};
use crate::history::{self, HistoryRecord};
use crate::messaging::messages::NameCache;
use crate::model::ids::ContactId;
use crate::scheduler::{read_unexpired, synchronize_groups};
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError, Event, Message, MessageDirection, contacts, groups, unsent_texts};

/// One row of a list of conversations.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ConversationSummary {
    /// The other party.
    pub contact: Contact,
    /// The newest message of the history.
    pub last_message: Option<Message>,
    /// The number of received messages that [`Client::mark_read`] has not covered.
    pub unread_count: usize,
    /// The oldest of those.
    pub first_unread_id: Option<MessageId>,
    /// The text of [`Client::save_draft`].
    pub draft: Option<String>,
    /// Whether the timer erased the last draft, and nothing has saved or erased one since.
    pub is_draft_expired: bool,
    /// An opaque value that no rename changes. It is the argument of [`Client::get_conversation_name`].
    pub id: String,
}

/// Like [`ConversationSummary`], for a group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupSummary {
    /// The group.
    pub group: Group,
    /// The newest message of the history.
    pub last_message: Option<Message>,
    /// The number of received messages that [`Client::mark_read`] has not covered.
    pub unread_count: usize,
    /// The oldest of those.
    pub first_unread_id: Option<MessageId>,
    /// The text of [`Client::save_draft`].
    pub draft: Option<String>,
    /// Whether the timer erased the last draft, and nothing has saved or erased one since.
    pub is_draft_expired: bool,
    /// An opaque value that no rename changes. It is the argument of [`Client::get_conversation_name`].
    pub id: String,
}

/// An [`Event::Missing`] or [`Event::ContactChanged`] that the user has not dismissed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Warning {
    /// The argument of [`Client::dismiss_warning`].
    pub key: u64,
    /// The event, with the name that its contact has now.
    pub event: Event,
}

/// A retained delivery. `record` is absent if the message has been deleted.
struct UnreadMessage {
    key: u64,
    id: MessageId,
    record: Option<HistoryRecord>,
}

/// Returns the retained deliveries in the order of the history.
fn list_unread_messages(transaction: &mut dyn Transaction) -> Result<Vec<UnreadMessage>, StoreError> {
    let mut messages = Vec::new();
    for (key, entry) in event_log::list_retained_entries(transaction)? {
        if let Entry::Delivered(id) = entry {
            let record = history::get_record(transaction, (MessageDirection::Incoming, id))?;
            messages.push(UnreadMessage { key, id, record });
        }
    }
    messages.sort_by_key(|message| message.record.as_ref().map(|record| record.position));
    Ok(messages)
}

/// Returns the thread whose summary has `id`, and its name.
fn find_thread(transaction: &mut dyn Transaction, id: &str) -> Result<(ContactId, String), ClientError> {
    let build_error = || ClientError::UnknownContact(id.to_owned());
    let thread_id = ContactId(hex::FromHex::from_hex(id).map_err(|_| build_error())?);
    if let Some(contact) = contacts::get_contact(transaction, thread_id)? {
        return Ok((thread_id, contact.name));
    }
    let group =
        groups::list_groups(transaction)?.into_iter().find(|group| groups::derive_thread_id(group.id) == thread_id);
    Ok((thread_id, group.ok_or_else(build_error)?.name))
}

/// The fields that [`ConversationSummary`] and [`GroupSummary`] share.
struct ThreadSummary {
    last_message: Option<Message>,
    unread_count: usize,
    first_unread_id: Option<MessageId>,
    draft: Option<String>,
    is_draft_expired: bool,
    id: String,
}

impl Client {
    /// Returns a summary per contact, in the order in which they were added.
    pub fn list_conversations(&self) -> Result<Vec<ConversationSummary>, ClientError> {
        Ok(read_unexpired(self, |transaction| {
            let records = contacts::list_contacts(transaction)?;
            let threads = self.summarize_threads(transaction, records.iter().map(|record| record.id))?;
            let build_summary = |(contact, thread)| {
                let ThreadSummary { last_message, unread_count, first_unread_id, draft, is_draft_expired, id } = thread;
                ConversationSummary {
                    contact,
                    last_message,
                    unread_count,
                    first_unread_id,
                    draft,
                    is_draft_expired,
                    id,
                }
            };
            Ok::<_, StoreError>(
                build_contacts(transaction, records)?.into_iter().zip(threads).map(build_summary).collect(),
            )
        })?)
    }

    /// Returns a summary per group, oldest first.
    pub fn list_group_conversations(&self) -> Result<Vec<GroupSummary>, ClientError> {
        // A full disk must not prevent the read.
        if let Err(error) = synchronize_groups(self, true) {
            tracing::debug!(%error, "the groups are listed without their pending changes");
        }
        read_unexpired(self, |transaction| {
            let records = groups::list_groups(transaction)?;
            let threads =
                self.summarize_threads(transaction, records.iter().map(|record| groups::derive_thread_id(record.id)))?;
            let build_summary = |(record, thread)| {
                let ThreadSummary { last_message, unread_count, first_unread_id, draft, is_draft_expired, id } = thread;
                Ok(GroupSummary {
                    group: build_group(transaction, record)?,
                    last_message,
                    unread_count,
                    first_unread_id,
                    draft,
                    is_draft_expired,
                    id,
                })
            };
            records.into_iter().zip(threads).map(build_summary).collect()
        })
    }

    fn summarize_threads(
        &self,
        transaction: &mut dyn Transaction,
        ids: impl Iterator<Item = ContactId>,
    ) -> Result<Vec<ThreadSummary>, StoreError> {
        let mut unread_ids = BTreeMap::<_, Vec<_>>::new();
        for UnreadMessage { id, record, .. } in list_unread_messages(transaction)? {
            record.inspect(|record| unread_ids.entry(record.get_thread_id()).or_default().push(id));
        }
        let summarize_thread = |id| {
            let last_key = history::find_last_key(transaction, id)?;
            let load_last_message = |key| load_message(self.router(), transaction, key, &mut NameCache::new());
            let unread_ids = unread_ids.remove(&id).unwrap_or_default();
            let last_message = last_key.map_or(Ok(None), load_last_message)?;
            Ok(ThreadSummary {
                last_message,
                unread_count: unread_ids.len(),
                first_unread_id: unread_ids.first().copied(),
                draft: unsent_texts::get_text(transaction, id)?,
                is_draft_expired: unsent_texts::is_expired(transaction, id)?,
                id: hex::encode(id.0),
            })
        };
        ids.map(summarize_thread).collect()
    }

    /// Returns the current name of the contact or group whose summary has `id`.
    pub fn get_conversation_name(&self, id: &str) -> Result<String, ClientError> {
        self.store().read(|transaction| Ok(find_thread(transaction, id)?.1))
    }

    /// Replaces the unsent text of the contact or group `name`. An empty `text` erases it. So does the deletion of the
    /// conversation, and its timer, which starts at this call. No backup has it.
    pub fn save_draft(&self, name: &str, text: String) -> Result<(), ClientError> {
        self.write_draft(text, |transaction| find_thread_id(transaction, name))
    }

    /// Like [`Client::save_draft`], for the conversation whose summary has `id`. No concurrent rename affects it.
    pub fn save_draft_by_id(&self, id: &str, text: String) -> Result<(), ClientError> {
        self.write_draft(text, |transaction| Ok(find_thread(transaction, id)?.0))
    }

    fn write_draft(
        &self,
        text: String,
        find_id: impl FnOnce(&mut dyn Transaction) -> Result<ContactId, ClientError> + Send,
    ) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let id = find_id(transaction)?;
            Ok::<_, ClientError>(match text.is_empty() {
                true => unsent_texts::delete_text(transaction, id),
                false => unsent_texts::save_text(self.router(), transaction, id, &text),
            }?)
        })?;
        if text.is_empty() {
            self.store().purge_after_commit();
        }
        Ok(())
    }

    /// Marks the message `id` and the earlier ones of its conversation as read. Their senders are not told.
    pub fn mark_read(&self, id: MessageId) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let last = match history::get_record(transaction, (MessageDirection::Incoming, id))? {
                None => history::get_record(transaction, (MessageDirection::Outgoing, id))?,
                record => record,
            };
            let last = last.ok_or(ClientError::UnknownMessage(id))?;
            let is_read = |record: HistoryRecord| {
                record.get_thread_id() == last.get_thread_id() && record.position <= last.position
            };
            for UnreadMessage { key, record, .. } in list_unread_messages(transaction)? {
                if record.is_none_or(is_read) {
                    event_log::delete_retained_entry(transaction, key)?;
                }
            }
            Ok(())
        })
    }

    /// Returns the open warnings.
    pub fn list_warnings(&self) -> Result<Vec<Warning>, ClientError> {
        Ok(self.store().read(|transaction| {
            let mut warnings = Vec::new();
            for (key, mut entry) in event_log::list_retained_entries(transaction)? {
                if let Entry::ContactChanged(Some(id), change) = &mut entry
                    && let Some(contact) = contacts::get_contact(transaction, *id)?
                {
                    change.name = contact.name;
                }
                if matches!(entry, Entry::Missing(..) | Entry::ContactChanged(..)) {
                    warnings.extend(load_event(self.router(), transaction, entry)?.map(|event| Warning { key, event }));
                }
            }
            Ok::<_, StoreError>(warnings)
        })?)
    }

    /// Closes the warning with `key`, if it is open.
    pub fn dismiss_warning(&self, key: u64) -> Result<(), ClientError> {
        Ok(self.store().write(|transaction| event_log::delete_retained_entry(transaction, key))?)
    }
}
