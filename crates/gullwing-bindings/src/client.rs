//! The client object.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::{BroadcastList, ContactLink, HistoryQuery, PollMode, Retirement, SendOptions};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::error::GullwingError;
use crate::events::{Dispatcher, EventHandler, EventListener, EventPage, ListenerAdapter, convert_page};
use crate::records::{Contact, Mailbox, Message, OutboxEntry, PollReport, RecipientReport, SendReport, Status};

/// One identity on one network.
#[derive(uniffi::Object)]
pub struct Client {
    pub(crate) inner: gullwing_client::Client,
    dispatcher: Arc<Dispatcher>,
    suspension: Notify,
    /// Whether no call has started since the last `suspend`.
    is_suspended: Mutex<bool>,
}

/// The client for one call that uses the network. `suspend` ends its sends, whenever they start.
pub(crate) struct NetworkCall<'a> {
    inner: gullwing_client::Client,
    is_suspended: &'a Mutex<bool>,
}

impl Deref for NetworkCall<'_> {
    type Target = gullwing_client::Client;

    fn deref(&self) -> &Self::Target {
        &self.inner
    }
}

impl Drop for NetworkCall<'_> {
    /// A call on another thread can open a connection before it notices the suspension.
    fn drop(&mut self) {
        let is_suspended = self.is_suspended.lock();
        if *is_suspended {
            self.inner.suspend();
        }
    }
}

impl From<gullwing_client::Client> for Client {
    fn from(inner: gullwing_client::Client) -> Self {
        let client =
            Self { inner, dispatcher: Arc::default(), suspension: Notify::new(), is_suspended: Mutex::default() };
        let (dispatcher, network_id) = (client.dispatcher.clone(), client.inner.network_id());
        client.inner.set_event_handler(move |event| dispatcher.dispatch_event(event, &network_id));
        client
    }
}

impl Client {
    pub(crate) fn start_call(&self) -> NetworkCall<'_> {
        let mut is_suspended = self.is_suspended.lock();
        *is_suspended = false;
        NetworkCall { inner: self.inner.bind_interruption(), is_suspended: &self.is_suspended }
    }

    /// Returns the output of `future`, or `None` if `suspend` is called first.
    pub(crate) async fn run_until_suspended<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let (suspension, _call) = (self.suspension.notified(), self.start_call());
        tokio::select! {
            biased;
            () = suspension => None,
            output = future => Some(output),
        }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Returns the identity, contacts and history, encrypted under `passphrase`.
    pub async fn create_backup(&self, passphrase: String) -> Result<Vec<u8>, GullwingError> {
        Ok(self.inner.create_backup(&passphrase).await?)
    }

    /// Sends at most 64 KiB. A message that is not saved within `timeout` stays in the outbox.
    pub async fn send(&self, contact: String, body: Vec<u8>, timeout: Duration) -> Result<SendReport, GullwingError> {
        Ok(self.start_call().send(&contact, &body, timeout).await?.into())
    }

    /// Sends to the contact `name`, or to each member of the list or group `name`, within one `timeout`. A message that fails
    /// stays in the history for `resend_message`. A later call with the same `idempotency_key` continues this one.
    #[uniffi::method(default(requests_confirmation = false, idempotency_key = None))]
    pub async fn send_message(
        &self,
        name: String,
        body: Vec<u8>,
        timeout: Duration,
        requests_confirmation: bool,
        idempotency_key: Option<String>,
    ) -> Result<Vec<RecipientReport>, GullwingError> {
        let options = SendOptions { requests_confirmation, idempotency_key };
        Ok(self.start_call().send_message(&name, &body, &options, timeout).await?.into_iter().map(Into::into).collect())
    }

    /// Sends a failed or unconfirmed message again. Its recipient gets it at most once.
    pub async fn resend_message(&self, id: String, timeout: Duration) -> Result<SendReport, GullwingError> {
        Ok(self
            .start_call()
            .resend_message(id.parse().map_err(GullwingError::from_parse_error)?, timeout)
            .await?
            .into())
    }

    /// Fetches the waiting messages and tries the outbox once. `timeout` does not count the wait of a full poll.
    /// With `mailbox` it asks only that one, and reports no message as missing.
    #[uniffi::method(default(mailbox = None))]
    pub async fn poll(
        &self,
        mode: PollMode,
        timeout: Duration,
        mailbox: Option<String>,
    ) -> Result<PollReport, GullwingError> {
        let poll = async {
            match &mailbox {
                Some(name) => self.inner.poll_mailbox(name, mode, timeout).await,
                None => self.inner.poll(mode, timeout).await,
            }
        };
        let deliveries = self.dispatcher.collect_deliveries();
        let Some(report) = self.run_until_suspended(poll).await.transpose()? else {
            let (delivered, retry_deadline) =
                (std::mem::take(&mut *deliveries.lock()), self.inner.get_retry_deadline().ok());
            return Ok(gullwing_client::PollReport { delivered, retry_deadline, ..Default::default() }.into());
        };
        let reported_ids: BTreeSet<_> = report.delivered.iter().map(|delivery| delivery.message.id).collect();
        deliveries.lock().retain(|delivery| !reported_ids.contains(&delivery.message.id));
        Ok(report.into())
    }

    /// Passes messages to the event handler as they arrive, and retries the outbox, until `suspend` is called.
    pub async fn follow(&self) -> Result<(), GullwingError> {
        Ok(self.run_until_suspended(self.inner.follow()).await.unwrap_or(Ok(()))?)
    }

    /// Checks `voucher` with its issuer, stores it unless it is unknown or exhausted, and fetches tokens.
    pub async fn redeem_voucher(&self, voucher: String) -> Result<(), GullwingError> {
        let voucher = voucher.parse().map_err(GullwingError::from_parse_error)?;
        let result = self.run_until_suspended(self.inner.redeem_voucher(&voucher)).await;
        Ok(result.ok_or_else(GullwingError::from_suspension)??)
    }

    /// Fetches a batch of tokens if few are left, so that sends do not depend on an issuer.
    pub async fn refill_tokens(&self) -> Result<(), GullwingError> {
        Ok(self.run_until_suspended(self.inner.refill_tokens()).await.unwrap_or(Ok(()))?)
    }

    /// Returns a random time until the next background poll. A fixed period would identify the client across days.
    /// It is short after a poll that has failed or left work, so call it after each poll.
    pub fn draw_poll_delay(&self, mean_interval: Duration) -> Duration {
        self.inner.draw_poll_delay(mean_interval)
    }

    /// Ends all running calls and closes all connections. A poll then reports that it is incomplete, and a send that it
    /// is pending. The next async call reconnects.
    pub fn suspend(&self) {
        let mut is_suspended = self.is_suspended.lock();
        *is_suspended = true;
        self.suspension.notify_waiters();
        self.inner.interrupt_sends();
        self.inner.suspend();
    }

    /// Replaces the event handler or listener.
    pub fn set_event_handler(&self, handler: Arc<dyn EventHandler>) {
        *self.dispatcher.handler.lock() = Some(handler);
    }

    /// Replaces the event handler or listener.
    pub fn set_event_listener(&self, listener: Arc<dyn EventListener>) {
        self.set_event_handler(Arc::new(ListenerAdapter(listener)));
    }

    /// Makes every process of this identity log its events from now on, and returns the cursor of the newest.
    pub fn open_event_log(&self) -> Result<u64, GullwingError> {
        Ok(self.inner.open_event_log()?)
    }

    /// Returns at most `limit` of the logged events after `cursor`.
    pub fn read_event_log(&self, cursor: u64, limit: u32) -> Result<EventPage, GullwingError> {
        Ok(convert_page(self.inner.read_event_log(Some(cursor), limit)?, &self.inner.network_id()))
    }

    /// Returns the tokens, the vouchers' quotas, the outbox and the time of the last complete poll.
    pub fn get_status(&self) -> Result<Status, GullwingError> {
        Ok(Status::new(self.inner.get_status()?, self.list_outbox()?, self.inner.has_unchecked_contacts()?))
    }

    /// Stores a voucher, from which tokens are fetched as needed.
    pub fn add_voucher(&self, voucher: &str) -> Result<(), GullwingError> {
        Ok(self.inner.add_voucher(&voucher.parse().map_err(GullwingError::from_parse_error)?)?)
    }

    /// Returns the link with which others write to `mailbox`, or to the default mailbox.
    #[uniffi::method(default(mailbox = None))]
    pub fn get_link(&self, mailbox: Option<String>) -> Result<String, GullwingError> {
        Ok(self.inner.get_link(mailbox.as_deref())?.encode(&self.inner.network_id()))
    }

    /// Gives `name` to the owner of `link`. If `mailbox` is given, messages to the contact always come from it.
    /// Otherwise a published link gets a new mailbox, so that two tip lines cannot recognize one source.
    #[uniffi::method(default(mailbox = None))]
    pub fn add_contact(&self, name: &str, link: &str, mailbox: Option<String>) -> Result<(), GullwingError> {
        let link = ContactLink::parse(link, &self.inner.network_id()).map_err(GullwingError::from_parse_error)?;
        Ok(self.inner.add_contact_to_mailbox(name, &link, mailbox.as_deref())?)
    }

    /// Changes the name of a contact, in the history too.
    pub fn rename_contact(&self, name: &str, new_name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.rename_contact(name, new_name)?)
    }

    /// Makes `contact` write to `mailbox` from now on. The next poll sends the notice.
    pub fn move_contact(&self, contact: &str, mailbox: &str) -> Result<(), GullwingError> {
        Ok(self.inner.move_contact(contact, mailbox)?)
    }

    /// Erases a contact with its history and its pending messages.
    pub fn remove_contact(&self, name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.remove_contact(name)?)
    }

    /// Discards the later messages of a contact, who is not told.
    pub fn block_contact(&self, name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.block_contact(name)?)
    }

    /// Receives the later messages of a blocked contact again.
    pub fn unblock_contact(&self, name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.unblock_contact(name)?)
    }

    /// Returns 60 digits that are equal at both ends if each has the other's mailbox.
    pub fn get_safety_number(&self, name: &str) -> Result<String, GullwingError> {
        Ok(self.inner.get_safety_number(name)?)
    }

    /// Returns the contacts in the order in which they were added.
    pub fn list_contacts(&self) -> Result<Vec<Contact>, GullwingError> {
        let network_id = self.inner.network_id();
        Ok(self.inner.list_contacts()?.into_iter().map(|contact| Contact::new(contact, &network_id)).collect())
    }

    /// Records that the user has seen the contacts of a restored identity, whose backup may predate a block. Until then,
    /// polls send only to the contacts to which the user has written since.
    pub fn confirm_contact_list(&self) -> Result<(), GullwingError> {
        Ok(self.inner.confirm_contact_list()?)
    }

    /// Creates a list to which `send_message` can write. Its members do not learn of each other.
    pub fn create_broadcast_list(&self, name: &str, members: Vec<String>) -> Result<(), GullwingError> {
        Ok(self.inner.create_broadcast_list(name, &members)?)
    }

    /// Adds `contact` to the list `name`.
    pub fn add_list_member(&self, name: &str, contact: &str) -> Result<(), GullwingError> {
        Ok(self.inner.add_list_member(name, contact)?)
    }

    /// Removes `contact` from the list `name`.
    pub fn remove_list_member(&self, name: &str, contact: &str) -> Result<(), GullwingError> {
        Ok(self.inner.remove_list_member(name, contact)?)
    }

    /// Removes a list. Its members and their messages stay.
    pub fn remove_broadcast_list(&self, name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.remove_broadcast_list(name)?)
    }

    /// Returns the list `name`, or all lists.
    #[uniffi::method(default(name = None))]
    pub fn list_broadcast_lists(&self, name: Option<String>) -> Result<Vec<BroadcastList>, GullwingError> {
        Ok(self.inner.list_broadcast_lists(name.as_deref())?)
    }

    /// Returns the messages exchanged with `contact`, or with everyone, oldest first. `limit` selects the newest of
    /// those before the message `before`.
    #[uniffi::method(default(contact = None, limit = None, before = None))]
    pub fn list_history(
        &self,
        contact: Option<String>,
        limit: Option<u32>,
        before: Option<String>,
    ) -> Result<Vec<Message>, GullwingError> {
        query_history(&self.inner, None, contact, limit, before)
    }

    /// Like `list_history`, with only the texts that contain `text`, whatever their case and accents.
    #[uniffi::method(default(contact = None, limit = None, before = None))]
    pub fn search_history(
        &self,
        text: String,
        contact: Option<String>,
        limit: Option<u32>,
        before: Option<String>,
    ) -> Result<Vec<Message>, GullwingError> {
        query_history(&self.inner, Some(text), contact, limit, before)
    }

    /// Returns the messages that are not saved yet, oldest first.
    pub fn list_outbox(&self) -> Result<Vec<OutboxEntry>, GullwingError> {
        Ok(self.inner.list_outbox()?.into_iter().map(Into::into).collect())
    }

    /// Erases a message from the local store, and stops sending it if it is pending.
    pub fn delete_message(&self, id: &str) -> Result<(), GullwingError> {
        Ok(self.inner.delete_message(id.parse().map_err(GullwingError::from_parse_error)?)?)
    }

    /// Erases every message exchanged with `contact`, and returns their number.
    pub fn delete_conversation(&self, contact: &str) -> Result<u64, GullwingError> {
        Ok(self.inner.delete_conversation(contact)? as u64)
    }

    /// Returns the mailboxes, oldest first.
    pub fn list_mailboxes(&self) -> Result<Vec<Mailbox>, GullwingError> {
        Ok(self.inner.list_mailboxes()?.into_iter().map(Into::into).collect())
    }

    /// Creates a mailbox that shares no key with the others, and returns its link.
    pub fn create_mailbox(&self, name: &str) -> Result<String, GullwingError> {
        Ok(self.inner.create_mailbox(name)?.encode(&self.inner.network_id()))
    }

    /// Marks a mailbox as public and returns its link. `voucher` pays for senders that have no tokens. The
    /// call fails, and changes nothing, unless the issuer confirms that the link's voucher can pay.
    #[uniffi::method(default(voucher = None))]
    pub async fn check_and_publish_mailbox(
        &self,
        name: String,
        voucher: Option<String>,
    ) -> Result<String, GullwingError> {
        let voucher = voucher.map(|text| text.parse()).transpose().map_err(GullwingError::from_parse_error)?;
        let result = self.run_until_suspended(self.inner.check_and_publish_mailbox(&name, voucher)).await;
        Ok(result.ok_or_else(GullwingError::from_suspension)??.encode(&self.inner.network_id()))
    }

    /// Like `check_and_publish_mailbox`, without a new voucher and without the network.
    pub fn publish_mailbox(&self, name: &str) -> Result<String, GullwingError> {
        Ok(self.inner.publish_mailbox(name)?.encode(&self.inner.network_id()))
    }

    /// Retires a mailbox, and moves its contacts to `successor`, if any. The next poll sends the notices. It fails if
    /// `requires_recovery`.
    pub fn retire_mailbox(
        &self,
        name: &str,
        successor: Option<String>,
        retirement: Retirement,
    ) -> Result<(), GullwingError> {
        Ok(self.inner.retire_mailbox(name, successor.as_deref(), retirement)?)
    }

    /// Sets whether `mailbox` asks its contacts, after a long absence, to repeat the messages that expired. Only the
    /// default one does unless this is called, because a contact of two mailboxes could relate them by it.
    pub fn set_automatic_reports(&self, mailbox: &str, is_enabled: bool) -> Result<(), GullwingError> {
        Ok(self.inner.set_automatic_reports(mailbox, is_enabled)?)
    }

    /// Verifies and adopts a directory file, for a client that can reach none of the relays that it knows.
    pub fn import_directory(&self, file: Vec<u8>) -> Result<(), GullwingError> {
        Ok(self.inner.import_directory(&file)?)
    }

    /// Returns the newest certified directory as a file for `import_directory`.
    pub fn export_directory(&self) -> Vec<u8> {
        self.inner.export_directory()
    }
}

fn query_history(
    client: &gullwing_client::Client,
    search: Option<String>,
    contact: Option<String>,
    limit: Option<u32>,
    before: Option<String>,
) -> Result<Vec<Message>, GullwingError> {
    let before = before.map(|id| id.parse()).transpose().map_err(GullwingError::from_parse_error)?;
    let query = HistoryQuery { contact, before, after: None, search, limit: limit.map(|limit| limit as usize) };
    Ok(client.query_history(&query)?.into_iter().map(Into::into).collect())
}
