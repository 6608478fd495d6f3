//! The outbox, and the messages that a client sends by itself.

use std::time::Duration;

use gullwing_delivery::compute_deadline;

use crate::message_options::find_options_mismatch;
use crate::messaging::compose::find_hold;
use crate::messaging::lifecycle::{confirm_contact_list, has_unchecked_contacts};
use crate::messaging::outbox::OutboxRecord;
use crate::messaging::reports::set_automatic_reports;
use crate::scheduler::{attempt_messages, synchronize_groups};
use crate::send::read_progress;
use crate::store::StoreError;
use crate::unlisted::UnlistedMessage;
use crate::{Client, ClientError, OutboxEntry, SendReport, contacts, identities};

impl Client {
    /// Returns the pending messages, oldest first.
    pub fn list_outbox(&self) -> Result<Vec<OutboxEntry>, ClientError> {
        let mut entries = self.store().read(|transaction| {
            let records = OutboxRecord::list_roots(transaction)?;
            let build_entry = |(id, OutboxRecord { conversation_id, pending_reason, .. })| {
                let contact = contacts::find_by_conversation(transaction, conversation_id)?.map(|contact| contact.name);
                let relays = read_progress(transaction, id)?.map(|progress| progress.relays).unwrap_or_default();
                let pending_reason = find_hold(transaction, id)?.map(|hold| hold.to_string()).or(pending_reason);
                Ok(OutboxEntry { id, contact: contact.unwrap_or_default(), relays, pending_reason })
            };
            records.into_iter().map(build_entry).collect::<Result<Vec<_>, ClientError>>()
        })?;
        for entry in &mut entries {
            entry.pending_reason = find_options_mismatch(self, entry.id)?.or(entry.pending_reason.take());
        }
        Ok(entries)
    }

    /// Makes one attempt, within `timeout`, for each pending message that no other call is sending, and returns the
    /// state of every one. Confirmations, reports and automatic repeats are left to polls.
    pub async fn retry_outbox(&self, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        self.attempt_due_messages(false, timeout).await
    }

    /// Like [`Client::retry_outbox`], for the announcements of moves and recoveries, and the changes of groups, only.
    pub async fn send_move_notices(&self, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        self.attempt_due_messages(true, timeout).await
    }

    async fn attempt_due_messages(
        &self,
        is_limited_to_notices: bool,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        synchronize_groups(self, false)?;
        let messages = self.store().read(|transaction| {
            let mut messages = Vec::new();
            for (id, record) in
                OutboxRecord::list_roots(transaction)?.into_iter().filter(|(_, other)| other.due_at.is_none())
            {
                let is_instruction = |message: UnlistedMessage| message.get_parent_id().is_none();
                let is_notice =
                    record.is_announcement() || UnlistedMessage::load(transaction, id)?.is_some_and(is_instruction);
                messages.extend((is_notice || !is_limited_to_notices).then_some((id, Duration::ZERO)));
            }
            Ok::<_, StoreError>(messages)
        })?;
        Ok(attempt_messages(self, messages, compute_deadline(timeout)).await?)
    }

    /// Returns whether the identity was restored, and polls send nothing until [`Client::confirm_contact_list`].
    pub fn has_unchecked_contacts(&self) -> Result<bool, ClientError> {
        Ok(self.store().read(has_unchecked_contacts)?)
    }

    /// Records that the user has seen the contacts of a restored identity, whose backup may predate a block or a removal.
    /// Until then, polls and [`Client::follow`] send only to the contacts to which the user has written since.
    pub fn confirm_contact_list(&self) -> Result<(), ClientError> {
        if self.get_unfinished_setup()? == Some(crate::UnfinishedSetup::Restore) {
            self.set_unfinished_setup(None)?;
        }
        if self.has_unchecked_contacts()? {
            synchronize_groups(self, true)?;
            self.store().write(|transaction| confirm_contact_list(self.router(), transaction))?;
        }
        Ok(())
    }

    /// Sets whether the identity of `mailbox` tells its named contacts what it has after an absence or a restore, so that
    /// they repeat the rest. Only the default identity does unless this is called: the reports of two identities
    /// coincide, which can show a contact of both that they have one owner.
    pub fn set_automatic_reports(&self, mailbox: &str, is_enabled: bool) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mailbox_id = identities::find_mailbox_in_use(transaction, Some(mailbox))?.id;
            let identity_ids = identities::list_mailbox_identities(transaction, mailbox_id)?;
            Ok(identity_ids.into_iter().try_for_each(|id| set_automatic_reports(transaction, id, is_enabled))?)
        })
    }
}
