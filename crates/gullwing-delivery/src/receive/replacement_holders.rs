//! Tombstones for the relays that have replaced an envelope's holders.
//!
//! An acknowledgement names the relay that served a fragment. If k of those leave first, repair has moved the envelope
//! to relays that no acknowledgement names, and a closed address is never listed again.

use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::{StoreError, Table, Transaction};
use itertools::Itertools as _;

use super::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use super::receiver::Receiver;
use super::withheld_parts::list_released_acknowledgements;

/// For each envelope, how many of its acknowledgements named inactive relays when it was last redirected. Those stay
/// queued, because a relay that returns has earned its receipt.
pub(super) const REDIRECTIONS: Table<EnvelopeId, (Epoch, usize)> = Table::local("acknowledgement_redirections");

/// Queues a tombstone for the first n relays of the list, for each envelope that has lost k more unacknowledged holders.
pub(super) fn redirect_acknowledgements(receiver: &Receiver<'_>) -> Result<(), StoreError> {
    if receiver.store().read(|transaction| list_due_redirections(receiver, transaction))?.is_empty() {
        return Ok(());
    }
    let directory = receiver.router().get_directory();
    receiver.store().write(|transaction| {
        for (inactive_count, entry) in list_due_redirections(receiver, transaction)? {
            let Acknowledgement { envelope_id, address, token_prefix, .. } = entry;
            REDIRECTIONS.put(transaction, &envelope_id, &(address.epoch, inactive_count))?;
            let Some(secrets) = receiver.inbox.get_secrets(transaction, address.mailbox_id)? else { continue };
            let key = secrets.secret.derive_epoch_key(directory.network_id(), address.epoch);
            let group = compute_placement_group(address.epoch, &key.address(), directory.parameters().group_count);
            let placement = directory.get_placement(address.epoch, group);
            for &relay in placement.preference_list.iter().take(directory.parameters().coding.fragment_count.into()) {
                let entry = Acknowledgement::new(envelope_id, relay, address, token_prefix);
                if !ACKNOWLEDGEMENTS.contains(transaction, &entry.key())? {
                    ACKNOWLEDGEMENTS.put_entries(transaction, &[entry])?;
                }
            }
        }
        Ok(())
    })
}

/// Returns one acknowledgement of each envelope that needs a redirection, with the number that name inactive relays.
fn list_due_redirections(
    receiver: &Receiver<'_>,
    transaction: &mut dyn Transaction,
) -> Result<Vec<(usize, Acknowledgement)>, StoreError> {
    let (directory, mut redirections) = (receiver.router().get_directory(), Vec::new());
    let mut entries = list_released_acknowledgements(transaction)?;
    entries.retain(|entry| !entry.is_cover() && !directory.is_relay_active(entry.relay));
    entries.sort_unstable_by_key(Acknowledgement::key);
    for (count, entry) in entries.into_iter().dedup_by_with_count(|left, right| left.envelope_id == right.envelope_id) {
        let (_, redirected_count) = REDIRECTIONS.get(transaction, &entry.envelope_id)?.unwrap_or_default();
        if count >= redirected_count + usize::from(directory.parameters().coding.required_count) {
            redirections.push((count, entry));
        }
    }
    Ok(redirections)
}
