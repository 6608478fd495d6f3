//! The local mailboxes, and the identities that receive in each.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_delivery::inbox::MailboxSecrets;
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::identity::{Credentials, Route};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::voucher::Voucher;

use super::{
    IdentityRecord, delete_mailbox_routes, get_identity, get_seed, list_issued_routes, record_route, save_identity,
};
use crate::ClientError;
use crate::model::ids::{ConversationId, LocalIdentityId, MailboxId};
use crate::names::{self, Namespace};
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

/// The name of the mailbox that a new data directory has.
pub(crate) const FIRST_MAILBOX_NAME: &str = "default";

const MAILBOXES: Table<MailboxId, MailboxRecord> = Table::backed_up("mailboxes");
/// Separate from [`MAILBOXES`], so that a listing decrypts no secret.
const MAILBOX_SECRETS: Table<MailboxId, MailboxSecrets> = Table::backed_up("mailbox_secrets");
const BINDINGS: Table<MailboxId, Binding> = Table::backed_up("mailbox_bindings");
/// The successor of the last default mailbox.
const DEFAULT_MAILBOX: Table<(), MailboxId> = Table::backed_up("default_mailbox");
/// The latest successor of each retired mailbox, for the contacts that were blocked or strangers at the retirement.
const SUCCESSORS: Table<MailboxId, MailboxId> = Table::backed_up("mailbox_successors");
/// The mailboxes that a lost device has, and that its recovery has omitted.
const EXPOSED_MAILBOXES: Table<MailboxId, ()> = Table::backed_up("exposed_mailboxes");
/// When the voucher of a published link was last replaced or added.
const VOUCHER_REPLACEMENTS: Table<MailboxId, Timestamp> = Table::backed_up("voucher_replacements");
/// The retired mailboxes that keep receiving, because a contact has not been told where else to write.
const PENDING_RETIREMENTS: Table<MailboxId, PendingRetirement> = Table::backed_up("pending_retirements_v4");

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
    pub voucher: Option<Voucher>,
}

/// The identities that a mailbox's links have named.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Binding {
    /// The last is that of the current link. Never empty.
    pub identity_ids: Vec<LocalIdentityId>,
    /// The revision of the current link's route.
    pub revision: u32,
    /// Whether its identity may be one for writing to a published link, so that it never becomes the default by itself.
    pub is_pseudonym: bool,
    /// Whether it is from a backup, so that another device may have its secret.
    pub is_restored: bool,
    /// Whether a recovery has replaced it. Its thief can forge any sender in it.
    pub is_revoked: bool,
}

impl Binding {
    pub(crate) fn new(identity_id: LocalIdentityId) -> Self {
        Self {
            identity_ids: vec![identity_id],
            revision: 0,
            is_pseudonym: false,
            is_restored: false,
            is_revoked: false,
        }
    }

    /// Returns the identity of the current link.
    pub(crate) fn get_identity_id(&self) -> LocalIdentityId {
        *self.identity_ids.last().expect("a mailbox has an identity")
    }
}

/// When a retired mailbox stops receiving, counted from when the last notice to its contacts is saved.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Retirement {
    /// After the retention period, so that a contact that is offline now loses no message.
    #[default]
    Graceful,
    /// After the current epoch, for a mailbox that is being flooded.
    Immediate,
}

impl Retirement {
    pub(crate) fn get_last_epoch(self, calendar: &Calendar, now: Timestamp) -> Epoch {
        calendar.get_newest_open_epoch(now) + if self == Self::Graceful { calendar.retention_epochs } else { 0 }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingRetirement {
    pub retirement: Retirement,
    /// The conversations whose announcements it waits for.
    pub conversation_ids: Vec<ConversationId>,
}

/// Returns the mailboxes, oldest first.
pub(crate) fn list_mailboxes(transaction: &mut dyn Transaction) -> Result<Vec<MailboxRecord>, StoreError> {
    MAILBOXES.list_values(transaction)
}

pub(crate) fn get_mailbox(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Option<MailboxRecord>, StoreError> {
    MAILBOXES.get(transaction, &id)
}

/// Returns whether the mailbox `id` is neither retired nor erased.
pub(crate) fn is_in_use(transaction: &mut dyn Transaction, id: MailboxId) -> Result<bool, StoreError> {
    Ok(get_mailbox(transaction, id)?.is_some_and(|mailbox| mailbox.last_epoch.is_none()))
}

pub(crate) fn save_mailbox(transaction: &mut dyn Transaction, mailbox: &MailboxRecord) -> Result<(), StoreError> {
    MAILBOXES.put(transaction, &mailbox.id, mailbox)
}

pub(crate) fn get_secrets(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Option<MailboxSecrets>, StoreError> {
    MAILBOX_SECRETS.get(transaction, &id)
}

/// Returns the binding of the mailbox `id`, which must not be erased.
pub(crate) fn get_binding(transaction: &mut dyn Transaction, id: MailboxId) -> Result<Binding, StoreError> {
    BINDINGS.get(transaction, &id)?.ok_or_else(|| StoreError::Corrupt("a mailbox has no identity".into()))
}

pub(crate) fn list_bindings(transaction: &mut dyn Transaction) -> Result<Vec<(MailboxId, Binding)>, StoreError> {
    BINDINGS.list(transaction)
}

pub(crate) fn save_binding(
    transaction: &mut dyn Transaction,
    id: MailboxId,
    binding: &Binding,
) -> Result<(), StoreError> {
    record_route(transaction, (binding.get_identity_id(), id), binding.revision)?;
    BINDINGS.put(transaction, &id, binding)
}

/// Stores a mailbox under the reserved `name`. The caller gives it a [`Binding`].
pub(crate) fn insert_mailbox(
    router: &Router,
    transaction: &mut dyn Transaction,
    name: String,
    secret: MailboxSecret,
) -> Result<MailboxRecord, StoreError> {
    // A device clock that is ahead would make the mailbox overlook its first messages, so this is from certified time.
    let calendar = &router.genesis().parameters.calendar;
    let first_epoch = calendar.get_epoch(router.get_directory().timestamp() - calendar.grace());
    let (id, created_at) = (secret.keys().into(), router.now());
    let mailbox =
        MailboxRecord { id, name, created_at, first_epoch, last_epoch: None, is_published: false, voucher: None };
    let key_chain = KeyChain::generate(first_epoch, &mut router.fork_rng());
    MAILBOX_SECRETS.put(transaction, &id, &MailboxSecrets { secret, key_chain })?;
    save_mailbox(transaction, &mailbox).map(|()| mailbox)
}

/// Makes `credentials` a new identity, and that of the mailbox `id`.
pub(crate) fn bind_new_identity(
    transaction: &mut dyn Transaction,
    id: MailboxId,
    credentials: Credentials,
) -> Result<LocalIdentityId, StoreError> {
    let identity = IdentityRecord::new(credentials);
    save_identity(transaction, &identity)?;
    save_binding(transaction, id, &Binding::new(identity.id)).map(|()| identity.id)
}

/// Creates the mailbox of `secret` with a new identity, which the recovery code recovers if there is one.
pub(crate) fn create_mailbox(
    router: &Router,
    transaction: &mut dyn Transaction,
    name: &str,
    secret: MailboxSecret,
) -> Result<MailboxRecord, ClientError> {
    if let Some(mailbox) = find_mailbox(transaction, name)? {
        return Err(ClientError::DuplicateMailbox(mailbox.name));
    }
    let credentials = match get_seed(transaction)? {
        Some(seed) => seed.generate_credentials(&mut router.fork_rng()),
        None => Credentials::from_mailbox(&secret),
    };
    let name = names::reserve_name(transaction, Namespace::Mailbox, name)?;
    let mailbox = insert_mailbox(router, transaction, name, secret)?;
    bind_new_identity(transaction, mailbox.id, credentials)?;
    Ok(mailbox)
}

/// Returns the first of `prefix-1`, `prefix-2` and so on that no mailbox has.
pub(crate) fn find_unused_name(transaction: &mut dyn Transaction, prefix: &str) -> Result<String, StoreError> {
    let mailboxes = list_mailboxes(transaction)?;
    for name in (1..).map(|number| format!("{prefix}-{number}")) {
        if mailboxes.iter().all(|mailbox| mailbox.name != name)
            && !names::has_similar_name(transaction, Namespace::Mailbox, &name)?
        {
            return Ok(name);
        }
    }
    unreachable!("the numbers are unbounded")
}

pub(crate) fn find_mailbox(transaction: &mut dyn Transaction, name: &str) -> Result<Option<MailboxRecord>, StoreError> {
    let mailboxes = list_mailboxes(transaction)?;
    names::find_by_name(name, |name| Ok(mailboxes.iter().find(|mailbox| mailbox.name == *name).cloned()))
}

/// The default mailbox is the successor of the last one, or else the oldest in use. It is neither published nor a
/// pseudonym unless all are.
pub(crate) fn find_default_mailbox(transaction: &mut dyn Transaction) -> Result<Option<MailboxRecord>, StoreError> {
    let (successor_id, bindings) = (DEFAULT_MAILBOX.get(transaction, &())?, list_bindings(transaction)?);
    let is_pseudonym = |id| bindings.iter().any(|(other_id, binding)| *other_id == id && binding.is_pseudonym);
    let mailboxes = list_mailboxes(transaction)?.into_iter().filter(|mailbox| mailbox.last_epoch.is_none());
    Ok(mailboxes
        .min_by_key(|mailbox| (is_pseudonym(mailbox.id), mailbox.is_published, Some(mailbox.id) != successor_id)))
}

pub(crate) fn set_default_mailbox(transaction: &mut dyn Transaction, id: MailboxId) -> Result<(), StoreError> {
    DEFAULT_MAILBOX.put(transaction, &(), &id)
}

/// Returns the mailbox with `name`, or the default one, unless it is retired.
pub(crate) fn find_mailbox_in_use(
    transaction: &mut dyn Transaction,
    name: Option<&str>,
) -> Result<MailboxRecord, ClientError> {
    let mailbox = match name {
        Some(name) => find_mailbox(transaction, name)?,
        None => find_default_mailbox(transaction)?,
    };
    match mailbox {
        Some(mailbox) if mailbox.last_epoch.is_none() => Ok(mailbox),
        Some(mailbox) => Err(ClientError::RetiredMailbox(mailbox.name)),
        None => Err(ClientError::UnknownMailbox(name.unwrap_or(FIRST_MAILBOX_NAME).to_owned())),
    }
}

pub(crate) fn mark_exposed(transaction: &mut dyn Transaction, id: MailboxId) -> Result<(), StoreError> {
    EXPOSED_MAILBOXES.put(transaction, &id, &())
}

pub(crate) fn is_exposed(transaction: &mut dyn Transaction, id: MailboxId) -> Result<bool, StoreError> {
    EXPOSED_MAILBOXES.contains(transaction, &id)
}

/// Returns the mailbox with `name`, if contacts may be moved to it.
pub(crate) fn find_move_target(transaction: &mut dyn Transaction, name: &str) -> Result<MailboxRecord, ClientError> {
    let mailbox = find_mailbox_in_use(transaction, Some(name))?;
    if is_exposed(transaction, mailbox.id)? { Err(ClientError::ExposedMailbox(mailbox.name)) } else { Ok(mailbox) }
}

/// Returns the identity of the link of the mailbox with `name`, or of the default one.
pub(crate) fn find_identity_id(
    transaction: &mut dyn Transaction,
    name: Option<&str>,
) -> Result<LocalIdentityId, ClientError> {
    let mailbox = find_mailbox_in_use(transaction, name)?;
    Ok(get_binding(transaction, mailbox.id)?.get_identity_id())
}

/// Returns the identities that receive in the mailbox `id`, except those that only the link of another one names.
pub(crate) fn list_mailbox_identities(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Vec<LocalIdentityId>, StoreError> {
    let routes = list_issued_routes(transaction)?.into_iter().filter(|((_, mailbox_id), _)| *mailbox_id == id);
    let mut identity_ids = Vec::from_iter(routes.map(|((identity_id, _), _)| identity_id));
    let own_ids = get_binding(transaction, id)?.identity_ids;
    for (other_id, binding) in list_bindings(transaction)? {
        if is_in_use(transaction, other_id)? {
            identity_ids.retain(|id| own_ids.contains(id) || !binding.identity_ids.contains(id));
        }
    }
    Ok(identity_ids)
}

/// Returns the link of the mailbox with `name`, or of the default one.
pub(crate) fn build_link(transaction: &mut dyn Transaction, name: Option<&str>) -> Result<ContactLink, ClientError> {
    let MailboxRecord { id, name, is_published, voucher, .. } = find_mailbox_in_use(transaction, name)?;
    let mailbox = *get_secrets(transaction, id)?.ok_or(ClientError::UnknownMailbox(name))?.secret.keys();
    let binding = get_binding(transaction, id)?;
    let credentials = get_identity(transaction, binding.get_identity_id())?.credentials;
    Ok(ContactLink {
        route: credentials.sign_route(Route { revision: binding.revision, mailbox }),
        voucher,
        is_published,
    })
}

/// Records that the published link of the mailbox `id` has another voucher from `now` on. The recorded times increase.
pub(crate) fn record_voucher_replacement(
    transaction: &mut dyn Transaction,
    id: MailboxId,
    now: Timestamp,
) -> Result<(), StoreError> {
    let time = VOUCHER_REPLACEMENTS.get(transaction, &id)?.map_or(now, |time| now.max(Timestamp(time.0 + 1)));
    VOUCHER_REPLACEMENTS.put(transaction, &id, &time)
}

/// Returns the voucher of the mailbox `id` and the time of its replacement, if an earlier published link lacks it.
pub(crate) fn find_replacement_voucher(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Option<(Timestamp, Voucher)>, StoreError> {
    let Some(time) = VOUCHER_REPLACEMENTS.get(transaction, &id)? else { return Ok(None) };
    Ok(get_mailbox(transaction, id)?.and_then(|mailbox| Some((time, mailbox.voucher?))))
}

pub(crate) fn get_successor(transaction: &mut dyn Transaction, id: MailboxId) -> Result<Option<MailboxId>, StoreError> {
    SUCCESSORS.get(transaction, &id)
}

/// Returns the retired mailboxes whose latest successor is the mailbox `id`.
pub(crate) fn list_predecessors(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Vec<MailboxId>, StoreError> {
    Ok(SUCCESSORS.list(transaction)?.into_iter().filter(|(_, other_id)| *other_id == id).map(|(id, _)| id).collect())
}

/// Makes `successor_id` the successor of the mailbox `id`, and of all its predecessors.
pub(crate) fn set_successor(
    transaction: &mut dyn Transaction,
    id: MailboxId,
    successor_id: MailboxId,
) -> Result<(), StoreError> {
    let mut ids = list_predecessors(transaction, id)?.into_iter().chain([id]);
    ids.try_for_each(|id| SUCCESSORS.put(transaction, &id, &successor_id))
}

pub(crate) fn list_pending_retirements(
    transaction: &mut dyn Transaction,
) -> Result<Vec<(MailboxId, PendingRetirement)>, StoreError> {
    PENDING_RETIREMENTS.list(transaction)
}

/// Retires `mailbox`, which keeps receiving until [`complete_retirement`].
pub(crate) fn begin_retirement(
    transaction: &mut dyn Transaction,
    mailbox: MailboxRecord,
    retirement: &PendingRetirement,
) -> Result<(), StoreError> {
    PENDING_RETIREMENTS.put(transaction, &mailbox.id, retirement)?;
    save_mailbox(transaction, &MailboxRecord { last_epoch: Some(Epoch(u32::MAX)), ..mailbox })
}

pub(crate) fn complete_retirement(
    transaction: &mut dyn Transaction,
    id: MailboxId,
    last_epoch: Epoch,
) -> Result<(), StoreError> {
    PENDING_RETIREMENTS.delete(transaction, &id)?;
    let mailbox = get_mailbox(transaction, id)?;
    mailbox
        .map_or(Ok(()), |mailbox| save_mailbox(transaction, &MailboxRecord { last_epoch: Some(last_epoch), ..mailbox }))
}

/// Erases `mailbox` with its secret. Its identities stay.
pub(crate) fn erase_mailbox(transaction: &mut dyn Transaction, mailbox: &MailboxRecord) -> Result<(), StoreError> {
    names::release_name(transaction, Namespace::Mailbox, &mailbox.name)?;
    MAILBOX_SECRETS.delete(transaction, &mailbox.id)?;
    BINDINGS.delete(transaction, &mailbox.id)?;
    delete_mailbox_routes(transaction, mailbox.id)?;
    EXPOSED_MAILBOXES.delete(transaction, &mailbox.id)?;
    VOUCHER_REPLACEMENTS.delete(transaction, &mailbox.id)?;
    MAILBOXES.delete(transaction, &mailbox.id).map(drop)
}

/// Erases the keys that open only envelopes older than `oldest_epoch`, and the retired mailboxes with no later epoch.
/// Returns whether it erased a mailbox.
pub(crate) fn erase_expired_keys(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<bool, StoreError> {
    let mut mailboxes = list_mailboxes(transaction)?;
    mailboxes.retain(|mailbox| mailbox.last_epoch.is_some_and(|epoch| epoch < oldest_epoch));
    mailboxes.iter().try_for_each(|mailbox| erase_mailbox(transaction, mailbox))?;
    for (id, mut secrets) in MAILBOX_SECRETS.list(transaction)? {
        secrets.key_chain.erase_keys_before(oldest_epoch);
        MAILBOX_SECRETS.put(transaction, &id, &secrets)?;
    }
    Ok(!mailboxes.is_empty())
}
