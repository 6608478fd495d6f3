//! The unrelated mailboxes of one identity.

mod retirement;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use gullwing_delivery::inbox::{MailboxId, MailboxSecrets};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::directory::Directory;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::voucher::Voucher;
use rand::rngs::StdRng;

pub use self::retirement::Retirement;
use self::retirement::has_pending_notice;
pub(crate) use self::retirement::{PENDING_RETIREMENTS, SUCCESSORS, complete_retirements};
use crate::contacts::CONTACTS;
use crate::names::{Namespace, find_by_name, index_name, release_name, reserve_name};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

/// The name of the mailbox that a new identity has.
pub(crate) const FIRST_MAILBOX_NAME: &str = "default";

pub(crate) const MAILBOXES: Table<MailboxId, MailboxRecord> = Table::new("mailboxes");
/// Separate from [`MAILBOXES`], because decoding a secret derives its public keys.
pub(crate) const MAILBOX_SECRETS: Table<MailboxId, MailboxSecrets> = Table::new("mailbox_secrets");
/// The mailbox to which the contacts of the last default mailbox were moved.
pub(crate) const DEFAULT_MAILBOX: Table<(), MailboxId> = Table::new("default_mailbox");

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MailboxRecord {
    pub id: MailboxId,
    pub name: String,
    pub created_at: Timestamp,
    /// No earlier epoch can hold a message.
    pub first_epoch: Epoch,
    /// The last epoch that is polled, if the mailbox is retired. Unbounded while the retirement is pending.
    pub last_epoch: Option<Epoch>,
    pub is_published: bool,
    voucher: Option<Voucher>,
}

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

/// Returns the oldest epoch that may still accept puts. It comes from the certified time of `directory`, because a
/// device clock that is ahead would make a new mailbox overlook its first messages.
pub(crate) fn get_first_open_epoch(parameters: &Parameters, directory: &Directory) -> Epoch {
    parameters.calendar.get_epoch(directory.timestamp - parameters.calendar.grace())
}

pub(crate) fn insert_mailbox(
    transaction: &mut dyn Transaction,
    name: &str,
    secret: MailboxSecret,
    first_epoch: Epoch,
    now: Timestamp,
    rng: &mut StdRng,
) -> Result<(), StoreError> {
    let id = secret.keys().into();
    let name = name.to_owned();
    let record =
        MailboxRecord { id, name, created_at: now, first_epoch, last_epoch: None, is_published: false, voucher: None };
    index_name(transaction, Namespace::Mailbox, &record.name)?;
    MAILBOXES.put(transaction, &id, &record)?;
    MAILBOX_SECRETS.put(transaction, &id, &MailboxSecrets { secret, key_chain: KeyChain::generate(first_epoch, rng) })
}

/// The default mailbox is the successor of the last one, or else the oldest in use. It is not published unless all are.
fn find_default_mailbox(transaction: &mut dyn Transaction) -> Result<Option<MailboxRecord>, StoreError> {
    let successor_id = DEFAULT_MAILBOX.get(transaction, &())?;
    let mailboxes = MAILBOXES.list_values(transaction)?.into_iter().filter(|mailbox| mailbox.last_epoch.is_none());
    Ok(mailboxes.min_by_key(|mailbox| (mailbox.is_published, Some(mailbox.id) != successor_id)))
}

/// Returns the mailbox with `name`, or the default one, unless it is retired.
pub(crate) fn find_mailbox_in_use(
    transaction: &mut dyn Transaction,
    name: Option<&str>,
) -> Result<MailboxRecord, ClientError> {
    let mailbox = match name {
        Some(name) => {
            let mailboxes = MAILBOXES.list_values(transaction)?;
            find_by_name(name, |name| {
                Ok::<_, StoreError>(mailboxes.iter().find(|mailbox| mailbox.name == *name).cloned())
            })?
        }
        None => find_default_mailbox(transaction)?,
    };
    match mailbox {
        Some(mailbox) if mailbox.last_epoch.is_none() => Ok(mailbox),
        Some(mailbox) => Err(ClientError::RetiredMailbox(mailbox.name)),
        None => Err(ClientError::UnknownMailbox(name.unwrap_or(FIRST_MAILBOX_NAME).to_owned())),
    }
}

/// Erases the keys that open only envelopes older than `oldest_epoch`, and retired mailboxes with no later epoch.
pub(crate) fn erase_expired_keys(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    let is_expired = |_: &_, mailbox: &MailboxRecord| mailbox.last_epoch.is_some_and(|epoch| epoch < oldest_epoch);
    for (id, mailbox) in MAILBOXES.list(transaction)? {
        if is_expired(&id, &mailbox) {
            release_name(transaction, Namespace::Mailbox, &mailbox.name)?;
        }
    }
    let erased_ids = MAILBOXES.delete_matching(transaction, is_expired)?;
    let remaining_ids = Vec::from_iter(MAILBOXES.list(transaction)?.into_iter().map(|(id, _)| id));
    let mut awaited_ids = Vec::new();
    for mut contact in CONTACTS.list_values(transaction)? {
        let mut has_changed = false;
        for endpoint in &mut contact.endpoints {
            let awaits_move = contact.is_blocked
                && !contact.is_stranger
                && SUCCESSORS.contains(transaction, &endpoint.get_mailbox())?;
            awaited_ids.extend(awaits_move.then(|| endpoint.get_mailbox()));
            has_changed |= endpoint
                .retain_sender_keys(transaction, &contact.link.keys, awaits_move, |id| !remaining_ids.contains(id))?;
        }
        if has_changed {
            contact.save(transaction)?;
        }
    }
    for id in erased_ids {
        MAILBOX_SECRETS.delete(transaction, &id)?;
    }
    SUCCESSORS.delete_matching(transaction, |id, _| !remaining_ids.contains(id) && !awaited_ids.contains(id))?;
    for (id, mut secrets) in MAILBOX_SECRETS.list(transaction)? {
        secrets.key_chain.erase_keys_before(oldest_epoch);
        MAILBOX_SECRETS.put(transaction, &id, &secrets)?;
    }
    Ok(())
}

impl Client {
    /// Returns the link with which others write to `mailbox`, or to the default mailbox.
    pub fn get_link(&self, mailbox: Option<&str>) -> Result<ContactLink, ClientError> {
        self.store().read(|transaction| {
            let mailbox = find_mailbox_in_use(transaction, mailbox)?;
            let secrets =
                MAILBOX_SECRETS.get(transaction, &mailbox.id)?.ok_or(ClientError::UnknownMailbox(mailbox.name))?;
            Ok(ContactLink { keys: *secrets.secret.keys(), voucher: mailbox.voucher })
        })
    }

    /// Returns the mailboxes, oldest first. A retired one is listed until its keys are erased.
    pub fn list_mailboxes(&self) -> Result<Vec<Mailbox>, ClientError> {
        self.store().read(|transaction| {
            let records = MAILBOXES.list_values(transaction)?;
            let default_id = find_default_mailbox(transaction)?.map(|mailbox| mailbox.id);
            let build_mailbox = |MailboxRecord { id, name, is_published, last_epoch, .. }| {
                let pending_retirement = PENDING_RETIREMENTS.get(transaction, &id)?;
                let earliest_last_epoch = pending_retirement
                    .map(|retirement| retirement.get_last_epoch(&self.parameters().calendar, self.router().now()));
                Ok(Mailbox {
                    name,
                    is_default: Some(id) == default_id,
                    is_published,
                    last_epoch: earliest_last_epoch.or(last_epoch),
                    has_pending_notices: pending_retirement.is_some() && has_pending_notice(transaction, id)?,
                })
            };
            records.into_iter().map(build_mailbox).collect()
        })
    }

    /// Creates a mailbox that shares no key with the others, and returns its link. Each mailbox is polled separately.
    pub fn create_mailbox(&self, name: &str) -> Result<ContactLink, ClientError> {
        let first_epoch = get_first_open_epoch(self.parameters(), self.router().get_directory().directory());
        let (now, mut rng) = (self.router().now(), self.router().fork_rng());
        self.store().write(|transaction| {
            let name = reserve_name(transaction, Namespace::Mailbox, name)?;
            if MAILBOXES.list_values(transaction)?.iter().any(|mailbox| mailbox.name == name) {
                return Err(ClientError::DuplicateMailbox(name));
            }
            Ok(insert_mailbox(transaction, &name, MailboxSecret::generate(&mut rng), first_epoch, now, &mut rng)?)
        })?;
        self.get_link(Some(name))
    }

    /// Marks a mailbox as public and returns its link. Any relay can then recognize its addresses, so it is only
    /// polled: a push would let a relay time a message to find the recipient.
    ///
    /// `voucher` becomes part of the link, and pays for senders that have no tokens. Anyone can spend it. This
    /// call uses no network, so prefer [`Client::check_and_publish_mailbox`], which refuses a voucher that cannot pay.
    pub fn publish_mailbox(&self, name: &str, voucher: Option<Voucher>) -> Result<ContactLink, ClientError> {
        self.store().write(|transaction| {
            let mut mailbox = find_mailbox_in_use(transaction, Some(name))?;
            mailbox.is_published = true;
            mailbox.voucher = voucher.or(mailbox.voucher);
            MAILBOXES.put(transaction, &mailbox.id, &mailbox).map_err(ClientError::from)
        })?;
        self.get_link(Some(name))
    }
}
