//! Creating, publishing and retiring mailboxes, and moving contacts between them.

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::voucher::Voucher;

use crate::identities::{self, MailboxRecord, Retirement};
use crate::messaging::time_corrections::export_link;
use crate::messaging::{lifecycle, moves};
use crate::{Client, ClientError, contacts, migration};

/// A mailbox, as the application sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Mailbox {
    /// The local name.
    pub name: String,
    /// Whether it is used when no mailbox is named.
    pub is_default: bool,
    /// Whether its link is public.
    pub is_published: bool,
    /// If it is retired, the last epoch whose messages are received.
    pub last_epoch: Option<Epoch>,
    /// Whether it is retired and a notice to one of its contacts is not saved yet. Until then `last_epoch` advances.
    pub has_pending_notices: bool,
}

impl Client {
    /// Returns the link with which others write to `mailbox`, or to the default mailbox.
    pub fn get_link(&self, mailbox: Option<&str>) -> Result<ContactLink, ClientError> {
        let published_link = self.store().read(|transaction| {
            let is_published = identities::find_unpublished_binding(transaction, mailbox)?.is_none();
            is_published.then(|| identities::build_link(transaction, mailbox)).transpose()
        })?;
        published_link
            .map_or_else(|| self.store().write(|transaction| export_link(self.router(), transaction, mailbox)), Ok)
    }

    /// Returns the mailboxes, oldest first. A retired one is listed until its keys are erased.
    pub fn list_mailboxes(&self) -> Result<Vec<Mailbox>, ClientError> {
        let (calendar, now) = (&self.parameters().calendar, self.router().now());
        self.store().read(|transaction| {
            let records = identities::list_mailboxes(transaction)?;
            let default_id = identities::find_default_mailbox(transaction)?.map(|mailbox| mailbox.id);
            let retirements = identities::list_pending_retirements(transaction)?;
            let build_mailbox = |MailboxRecord { id, name, is_published, last_epoch, .. }| {
                let pending = retirements.iter().find(|(other_id, _)| *other_id == id).map(|(_, pending)| pending);
                let conversation_ids = pending.map_or(&[][..], |pending| &pending.conversation_ids);
                Ok(Mailbox {
                    name,
                    is_default: Some(id) == default_id,
                    is_published,
                    last_epoch: pending.map(|pending| pending.retirement.get_last_epoch(calendar, now)).or(last_epoch),
                    has_pending_notices: moves::has_pending_announcement(transaction, conversation_ids)?,
                })
            };
            records.into_iter().map(build_mailbox).collect()
        })
    }

    /// Creates a mailbox with an identity that shares no key with the others, and returns its link. Each mailbox is
    /// polled separately.
    pub fn create_mailbox(&self, name: &str) -> Result<ContactLink, ClientError> {
        let secret = MailboxSecret::generate(&mut self.router().fork_rng());
        self.store().write(|transaction| {
            let mailbox = identities::create_mailbox(self.router(), transaction, name, secret)?;
            identities::build_link(transaction, Some(&mailbox.name))
        })
    }

    /// Marks a mailbox as public and returns its link. Any relay can then recognize its addresses, so it is only
    /// polled: a push would let a relay time a message to find the recipient.
    pub fn publish_mailbox(&self, name: &str) -> Result<ContactLink, ClientError> {
        self.save_publication(name, None)
    }

    /// Like [`Client::publish_mailbox`]. `voucher` becomes part of the link, and pays for senders that have no tokens.
    /// Anyone can spend it. If it replaces another, each contact gets it with the next message to that contact.
    ///
    /// Changes nothing unless the issuer confirms that the link's voucher has quota left. That is `voucher`, or else the
    /// one that the mailbox was published with. The issuer gives it a daily allowance. Without either, it needs no network.
    pub async fn check_and_publish_mailbox(
        &self,
        name: &str,
        voucher: Option<Voucher>,
    ) -> Result<ContactLink, ClientError> {
        let mailbox = self.store().read(|transaction| identities::find_mailbox_in_use(transaction, Some(name)))?;
        if let Some(voucher) = voucher.or(mailbox.voucher) {
            self.wallet().publish_voucher(voucher).await?;
        }
        self.save_publication(name, voucher)
    }

    fn save_publication(&self, name: &str, voucher: Option<Voucher>) -> Result<ContactLink, ClientError> {
        self.store().write(|transaction| {
            let mailbox = identities::find_mailbox_in_use(transaction, Some(name))?;
            let voucher = voucher.or(mailbox.voucher);
            if mailbox.is_published && voucher != mailbox.voucher {
                identities::record_voucher_replacement(transaction, mailbox.id, self.router().now())?;
            }
            identities::save_mailbox(transaction, &MailboxRecord { is_published: true, voucher, ..mailbox })?;
            export_link(self.router(), transaction, Some(name))
        })
    }

    /// Makes `contact` write to `mailbox` from now on, without a new invitation. It keeps the identity that it knows.
    /// The notice is queued in the outbox, and later messages repeat it.
    pub fn move_contact(&self, contact: &str, mailbox: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mailbox_id = identities::find_move_target(transaction, mailbox)?.id;
            let mut contact = contacts::find_contact(transaction, contact)?;
            if contact.is_blocked {
                return Err(ClientError::BlockedContact(contact.name));
            }
            let index = contact.get_reply_index();
            lifecycle::confirm_conversation(transaction, contact.conversations[index].id)?;
            Ok(moves::move_conversation(self.router(), transaction, &mut contact, index, mailbox_id)?)
        })
    }

    /// Retires a mailbox, and erases its keys once its last messages have expired. Its contacts are moved to
    /// `successor` as by [`Client::move_contact`], except strangers, and blocked ones until their unblock. Without a
    /// successor none is told. The successor of the default mailbox becomes the default.
    ///
    /// This locks out no other copy of the keys, so it fails if [`Client::requires_recovery`], and with
    /// [`ClientError::AmbiguousRetirement`] if the store cannot tell that.
    pub fn retire_mailbox(
        &self,
        name: &str,
        successor: Option<&str>,
        retirement: Retirement,
    ) -> Result<(), ClientError> {
        if self.requires_recovery(name, successor, retirement)? {
            return Err(ClientError::RecoveryRequired(name.to_owned()));
        }
        self.store().write(|transaction| {
            let mailbox = identities::find_mailbox_in_use(transaction, Some(name))?;
            let successor = successor.map(|name| identities::find_move_target(transaction, name)).transpose()?;
            if successor.is_some()
                && retirement == Retirement::Immediate
                && migration::predates_restore_records(transaction, mailbox.id)?
                && identities::get_seed(transaction)?.is_none()
            {
                return Err(ClientError::AmbiguousRetirement(mailbox.name));
            }
            moves::retire_mailbox(self.router(), transaction, mailbox, successor, retirement)
        })
    }
}
