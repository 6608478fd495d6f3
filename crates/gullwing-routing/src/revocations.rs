//! What a client knows of the revocation log.
//!
//! A client stores a *cursor*, which is the newest certified head that it has processed, and the status of each id that
//! it *watches*. Every status holds as of the cursor. It stores the entries only while the whole log is short.
//!
//! The generations of an identity enter the log in ascending order. So a client that knows the status of one derives
//! those of the later ones, and makes no lookup whose time would show its guard that an entry concerns it.

pub(crate) mod confirmation;
pub(crate) mod cursor;
mod lookup;
mod submission;

use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::identity::{Certificate, RevocationId};
use gullwing_protocol::revocation_log::LogHead;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::{Store, StoreError, Table, Transaction};

const CURSOR: Table<(), LogHead> = Table::backed_up("revocation_cursor");
/// Present if the first certified head reached this client after the epoch of the validators' upgrade. Until then the
/// relays and its contacts may have run the earlier release.
const LATE_UPGRADE_EPOCH: Table<(), Epoch> = Table::backed_up("late_upgrade_epoch");
/// Every entry, while the cursor is at most at [`cursor::MAX_DOWNLOAD_LENGTH`].
const WHOLE_LOG: Table<(), Vec<RevocationId>> = Table::backed_up("revocation_log");
const WATCHED_IDS: Table<RevocationId, RevocationStatus> = Table::backed_up("watched_revocations");
/// The watched ids whose revocation passes the watch to the next generation, each with a certificate of its identity.
const CERTIFICATES: Table<RevocationId, Certificate> = Table::backed_up("watched_certificates");
/// The watched ids whose status is [`RevocationStatus::Unknown`].
const UNKNOWN_IDS: Table<RevocationId, ()> = Table::backed_up("unknown_revocations");
/// The watched ids whose status is [`RevocationStatus::Revoked`].
const REVOKED_IDS: Table<RevocationId, ()> = Table::backed_up("known_revocations");
/// The watched ids that are revoked, until [`take_new_revocations`] returns them.
const NEW_IDS: Table<RevocationId, ()> = Table::backed_up("new_revocations");

/// A certificate that skips more generations needs a lookup.
const MAX_SKIPPED_GENERATION_COUNT: usize = 64;

/// Whether the revocation log has an id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum RevocationStatus {
    /// It has. The status of a watched id never changes again.
    Revoked,
    /// It had not at the cursor. [`crate::Router::confirm_revocations`] advances that.
    NotRevoked,
    /// The id may be among the entries that this client has not seen. [`crate::Router::look_up_revocation`] decides.
    Unknown,
}

impl RevocationStatus {
    fn from_presence(is_present: bool) -> Self {
        if is_present { Self::Revoked } else { Self::NotRevoked }
    }
}

/// Returns the status of `id`, watched or not.
pub fn get_revocation_status(
    transaction: &mut dyn Transaction,
    id: &RevocationId,
) -> Result<RevocationStatus, StoreError> {
    if let Some(status) = WATCHED_IDS.get(transaction, id)? {
        return Ok(status);
    }
    let entries = WHOLE_LOG.get(transaction, &())?;
    Ok(entries.map_or(RevocationStatus::Unknown, |entries| RevocationStatus::from_presence(entries.contains(id))))
}

/// Keeps the status of `id` from now on, and returns it.
pub fn watch_revocation(transaction: &mut dyn Transaction, id: &RevocationId) -> Result<RevocationStatus, StoreError> {
    let status = get_revocation_status(transaction, id)?;
    set_status(transaction, id, status).map(|_| status)
}

/// Watches the generation of `certificate`, and after its revocation the later ones up to the first that is not revoked.
pub fn watch_generations(transaction: &mut dyn Transaction, certificate: &Certificate) -> Result<(), StoreError> {
    let id = certificate.revocation_id();
    let status = get_generation_status(transaction, certificate)?;
    set_status(transaction, &id, status)?;
    CERTIFICATES.put(transaction, &id, certificate)
}

/// Returns the status of the generation of `certificate`, which is not revoked if a watched earlier one is not.
pub fn get_generation_status(
    transaction: &mut dyn Transaction,
    certificate: &Certificate,
) -> Result<RevocationStatus, StoreError> {
    let status = get_revocation_status(transaction, &certificate.revocation_id())?;
    if status == RevocationStatus::Unknown {
        for earlier_id in certificate.list_earlier_revocation_ids().take(MAX_SKIPPED_GENERATION_COUNT) {
            if WATCHED_IDS.get(transaction, &earlier_id)? == Some(RevocationStatus::NotRevoked) {
                return Ok(RevocationStatus::NotRevoked);
            }
        }
    }
    Ok(status)
}

/// Watches the successor of the watched generation `id`, whose entry the cursor is passing, so that it has no earlier one.
fn watch_successor(transaction: &mut dyn Transaction, id: &RevocationId) -> Result<(), StoreError> {
    let Some(certificate) = CERTIFICATES.get(transaction, id)? else { return Ok(()) };
    let ids = std::iter::once(certificate.revocation_id()).chain(certificate.list_later_revocation_ids());
    let Some(next_id) = ids.skip_while(|other| other != id).nth(1) else { return Ok(()) };
    set_status(transaction, &next_id, RevocationStatus::NotRevoked)?;
    CERTIFICATES.put(transaction, &next_id, &certificate)
}

/// Deletes every record of `id`.
pub fn unwatch_revocation(transaction: &mut dyn Transaction, id: &RevocationId) -> Result<(), StoreError> {
    WATCHED_IDS.delete(transaction, id)?;
    CERTIFICATES.delete(transaction, id)?;
    UNKNOWN_IDS.delete(transaction, id)?;
    REVOKED_IDS.delete(transaction, id)?;
    NEW_IDS.delete(transaction, id).map(drop)
}

/// Returns the watched ids whose status has become [`RevocationStatus::Revoked`] since the last call.
pub fn take_new_revocations(transaction: &mut dyn Transaction) -> Result<Vec<RevocationId>, StoreError> {
    NEW_IDS.delete_matching(transaction, |_, ()| true)
}

/// Returns whether [`take_new_revocations`] would return an id. It needs no write transaction.
pub fn has_new_revocations(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(!NEW_IDS.list_first(transaction, 1)?.is_empty())
}

/// Returns the watched ids whose status is [`RevocationStatus::Unknown`].
pub fn list_unknown_revocations(transaction: &mut dyn Transaction) -> Result<Vec<RevocationId>, StoreError> {
    Ok(UNKNOWN_IDS.list(transaction)?.into_iter().map(|(id, ())| id).collect())
}

/// Returns the watched ids whose status is [`RevocationStatus::Revoked`].
pub fn list_known_revocations(transaction: &mut dyn Transaction) -> Result<Vec<RevocationId>, StoreError> {
    Ok(REVOKED_IDS.list(transaction)?.into_iter().map(|(id, ())| id).collect())
}

/// Returns the last epoch in which an earlier release can have sealed an envelope. It is `None` if the network was
/// founded with the log, and until the log is first confirmed. It is unbounded while the guards have no certified log,
/// because the validators have then yet to certify the upgrade.
pub fn get_upgrade_epoch(transaction: &mut dyn Transaction) -> Result<Option<Epoch>, StoreError> {
    let get_epoch =
        |cursor: LogHead| if cursor == LogHead::default() { Some(Epoch(u32::MAX)) } else { cursor.upgrade_epoch };
    Ok(CURSOR.get(transaction, &())?.and_then(get_epoch).max(LATE_UPGRADE_EPOCH.get(transaction, &())?))
}

/// Records that a guard has served `head` in `epoch`, before the cursor advances to it.
pub(crate) fn record_first_head(
    store: &dyn Store,
    head: &LogHead,
    epoch: Epoch,
    parameters: &Parameters,
) -> Result<(), StoreError> {
    if let Some(upgrade_epoch) = head.upgrade_epoch.filter(|upgrade_epoch| *upgrade_epoch < epoch)
        && cursor::load_cursor(store)?.unwrap_or_default() == LogHead::default()
    {
        // The last issuer key that an earlier release's relay knows is that of the epoch after the validators' upgrade.
        let last_epoch = epoch.min(upgrade_epoch + parameters.token_lifetime_epochs + 1);
        store.write(|transaction| LATE_UPGRADE_EPOCH.put(transaction, &(), &last_epoch))?;
    }
    Ok(())
}

/// Watches `id` with `status`, unless it is watched and revoked. Returns whether it has become revoked.
fn set_status(
    transaction: &mut dyn Transaction,
    id: &RevocationId,
    status: RevocationStatus,
) -> Result<bool, StoreError> {
    let old_status = WATCHED_IDS.get(transaction, id)?;
    if old_status.is_some_and(|old_status| [status, RevocationStatus::Revoked].contains(&old_status)) {
        return Ok(false);
    }
    WATCHED_IDS.put(transaction, id, &status)?;
    UNKNOWN_IDS.delete(transaction, id)?;
    match status {
        RevocationStatus::Revoked => {
            REVOKED_IDS.put(transaction, id, &())?;
            NEW_IDS.put(transaction, id, &())?;
        }
        RevocationStatus::Unknown => UNKNOWN_IDS.put(transaction, id, &())?,
        RevocationStatus::NotRevoked => {}
    }
    Ok(status == RevocationStatus::Revoked)
}
