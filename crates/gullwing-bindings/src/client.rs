//! The client object.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::{ClientOptions, ContactLink, Event, Genesis, PollMode, Retirement};
use tokio::sync::Notify;

use crate::error::GullwingError;
use crate::records::{Contact, Mailbox, Message, MissingMessage, OutboxEntry, PollReport, SendReport};

/// Receives events right after their commit. Its methods must return quickly and must not throw.
#[uniffi::export(with_foreign)]
pub trait EventListener: Send + Sync {
    /// A message was added to the history.
    fn on_delivered(&self, message: Message);
    /// A message is known to exist and can no longer arrive.
    fn on_missing(&self, message: MissingMessage);
    /// A poll waits for `duration` before it asks the last relay. Without `may_deliver_messages`, only receipts and
    /// deletions are left.
    fn on_waiting(&self, duration: Duration, may_deliver_messages: bool);
    /// A message of the outbox was saved.
    fn on_saved(&self, report: SendReport);
}

/// One identity on one network.
#[derive(uniffi::Object)]
pub struct Client {
    inner: gullwing_client::Client,
    suspension: Notify,
}

impl From<gullwing_client::Client> for Client {
    fn from(inner: gullwing_client::Client) -> Self {
        Self { inner, suspension: Notify::new() }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Creates an identity on the network whose `network.toml` has the content `network`. Never overwrites one.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn create(
        data_directory: String,
        passphrase: String,
        network: String,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let genesis = Genesis::from_toml(&network).map_err(GullwingError::from_parse_error)?;
        let options = ClientOptions { socks5_proxy, is_tcp_only };
        Ok(gullwing_client::Client::create(Path::new(&data_directory), &passphrase, genesis, options).await?.into())
    }

    /// Opens the identity in `data_directory`.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn open(
        data_directory: String,
        passphrase: String,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let options = ClientOptions { socks5_proxy, is_tcp_only };
        Ok(gullwing_client::Client::open(Path::new(&data_directory), &passphrase, options).await?.into())
    }

    /// Creates the identity of `backup` in `data_directory`, under the backup's passphrase.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn restore_backup(
        data_directory: String,
        passphrase: String,
        backup: Vec<u8>,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let (directory, options) = (Path::new(&data_directory), ClientOptions { socks5_proxy, is_tcp_only });
        Ok(gullwing_client::Client::restore_backup(directory, &passphrase, backup, options).await?.into())
    }

    /// Returns the identity, contacts and history, encrypted under `passphrase`.
    pub async fn create_backup(&self, passphrase: String) -> Result<Vec<u8>, GullwingError> {
        Ok(self.inner.create_backup(&passphrase).await?)
    }

    /// Sends at most 64 KiB. A message that is not saved within `timeout` stays in the outbox.
    pub async fn send(&self, contact: String, body: Vec<u8>, timeout: Duration) -> Result<SendReport, GullwingError> {
        Ok(self.inner.send(&contact, &body, timeout).await?.into())
    }

    /// Fetches the waiting messages and tries the outbox once. `timeout` does not count the wait of a full poll.
    pub async fn poll(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, GullwingError> {
        Ok(self.inner.poll(mode, timeout).await?.into())
    }

    /// Passes messages to the event listener as they arrive, and retries the outbox, until `suspend` is called.
    pub async fn follow(&self) -> Result<(), GullwingError> {
        tokio::select! {
            biased;
            () = self.suspension.notified() => Ok(()),
            result = self.inner.follow() => Ok(result?),
        }
    }

    /// Checks `voucher` with its issuer, stores it unless it is unknown or exhausted, and fetches tokens.
    pub async fn redeem_voucher(&self, voucher: String) -> Result<(), GullwingError> {
        Ok(self.inner.redeem_voucher(&voucher.parse().map_err(GullwingError::from_parse_error)?).await?)
    }

    /// Fetches a batch of tokens if few are left, so that sends do not depend on an issuer.
    pub async fn refill_tokens(&self) -> Result<(), GullwingError> {
        Ok(self.inner.refill_tokens().await?)
    }

    /// Returns a random time until the next background poll. A fixed period would identify the client across days.
    pub fn draw_poll_delay(&self, mean_interval: Duration) -> Duration {
        self.inner.draw_poll_delay(mean_interval)
    }

    /// Ends `follow` and closes all connections. The next async call reconnects.
    pub fn suspend(&self) {
        self.suspension.notify_waiters();
        self.inner.suspend();
    }

    /// Replaces the event listener.
    pub fn set_event_listener(&self, listener: Arc<dyn EventListener>) {
        self.inner.set_event_handler(move |event| match event {
            Event::Delivered(delivery) => listener.on_delivered(delivery.message.into()),
            Event::Missing(message) => listener.on_missing(message.into()),
            Event::Saved(report) => listener.on_saved(report.into()),
            Event::Waiting(wait) => listener.on_waiting(wait.duration, wait.may_deliver_messages),
            Event::Pending(_) => {}
        });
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

    /// Returns the contacts in the order in which they were added.
    pub fn list_contacts(&self) -> Result<Vec<Contact>, GullwingError> {
        let convert_contact = |gullwing_client::Contact { name, link, mailbox }| Contact {
            name,
            link: link.encode(&self.inner.network_id()),
            mailbox,
        };
        Ok(self.inner.list_contacts()?.into_iter().map(convert_contact).collect())
    }

    /// Returns the messages exchanged with `contact`, or with everyone, oldest first.
    #[uniffi::method(default(contact = None))]
    pub fn list_history(&self, contact: Option<String>) -> Result<Vec<Message>, GullwingError> {
        Ok(self.inner.list_history(contact.as_deref())?.into_iter().map(Into::into).collect())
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

    /// Marks a mailbox as public and returns its link. `voucher` pays for senders that have no tokens.
    #[uniffi::method(default(voucher = None))]
    pub fn publish_mailbox(&self, name: &str, voucher: Option<String>) -> Result<String, GullwingError> {
        let voucher = voucher.map(|text| text.parse()).transpose().map_err(GullwingError::from_parse_error)?;
        Ok(self.inner.publish_mailbox(name, voucher)?.encode(&self.inner.network_id()))
    }

    /// Retires a mailbox, and moves its contacts to `successor`, if any. The next poll sends the notices.
    pub fn retire_mailbox(
        &self,
        name: &str,
        successor: Option<String>,
        retirement: Retirement,
    ) -> Result<(), GullwingError> {
        Ok(self.inner.retire_mailbox(name, successor.as_deref(), retirement)?)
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
