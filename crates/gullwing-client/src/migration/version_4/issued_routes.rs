//! Fills the table of issued routes, which release 0.4.0 lacked.

use crate::contacts;
use crate::identities::{self, record_route};
use crate::messaging::moves::renew_outranked_routes;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// Records the routes of all links and conversations, and renews those that a retired mailbox outranks.
pub(super) fn write_issued_routes(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (mailbox_id, binding) in identities::list_bindings(transaction)? {
        binding.identity_ids.iter().try_for_each(|id| record_route(transaction, (*id, mailbox_id), 0))?;
        record_route(transaction, (binding.get_identity_id(), mailbox_id), binding.revision)?;
    }
    for conversation in contacts::list_contacts(transaction)?.into_iter().flat_map(|contact| contact.conversations) {
        let (identity_id, revision) = (conversation.identity_id, conversation.revision);
        record_route(transaction, (identity_id, conversation.mailbox_id), revision)?;
        // The revision of a former route is not stored, and is lower than the current one.
        for mailbox_id in conversation.former_mailbox_ids {
            if identities::get_issued_revision(transaction, (identity_id, mailbox_id))?.is_none() && revision > 0 {
                record_route(transaction, (identity_id, mailbox_id), revision - 1)?;
            }
        }
    }
    renew_outranked_routes(router, transaction)
}
