//! The history entries of the user's own changes, which only an application that shows a conversation needs.

use std::sync::atomic::Ordering;

use gullwing_protocol::message::MessageId;
use rand::RngExt as _;

use super::history::find_thread_id;
use crate::history::{self, HistoryRecord};
use crate::messaging::routes::get_mailbox_name;
use crate::store::Transaction;
use crate::{Client, ClientError, Message, MessageDirection, Notice, contacts, groups, identities};

impl Client {
    /// Makes this client add an outgoing notice to the history when it changes a timer, removes a member or joins by an
    /// invitation. Only such a client lists them.
    pub fn enable_own_notices(&self) {
        self.has_own_notices().store(true, Ordering::Relaxed);
    }

    /// Returns whether this client lists `message`.
    pub(super) fn is_listed(&self, message: &Message) -> bool {
        message.notice.is_none()
            || message.direction == MessageDirection::Incoming
            || self.has_own_notices().load(Ordering::Relaxed)
    }

    /// Adds `notice` to the conversation with the contact or group `name`, unless it has one with `id`.
    pub(super) fn insert_own_notice(
        &self,
        transaction: &mut dyn Transaction,
        (name, id): (&str, Option<MessageId>),
        notice: Notice,
    ) -> Result<(), ClientError> {
        if !self.has_own_notices().load(Ordering::Relaxed) {
            return Ok(());
        }
        let id = id.unwrap_or_else(|| MessageId(self.router().fork_rng().random()));
        let (group_id, mailbox) = match groups::find_by_name(transaction, name)? {
            Some(group) => {
                let mailbox = identities::get_mailbox(transaction, group.mailbox_id)?;
                (Some(group.id), mailbox.map(|mailbox| mailbox.name).unwrap_or_default())
            }
            None => {
                let conversation_id = contacts::find_contact(transaction, name)?.get_reply_conversation().id;
                (None, get_mailbox_name(transaction, conversation_id)?)
            }
        };
        let record = HistoryRecord::new(find_thread_id(transaction, name)?, mailbox, self.router().now());
        if history::get_record(transaction, (MessageDirection::Outgoing, id))?.is_none() {
            history::insert_message(
                transaction,
                id,
                HistoryRecord { group_id, notice: Some(notice), ..record },
                &Vec::new(),
            )?;
        }
        Ok(())
    }
}
