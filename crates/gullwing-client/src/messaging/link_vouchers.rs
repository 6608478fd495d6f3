//! The voucher with which a published link's owner has replaced the one in that link.

use gullwing_protocol::time::Timestamp;
use gullwing_protocol::voucher::Voucher;

use crate::contacts;
use crate::model::ids::ConversationId;
use crate::store::{StoreError, Transaction};

/// Adopts the `voucher` of `time` from the peer of the conversation `id`, if the user has added its published link.
pub(super) fn adopt_voucher(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    time: Timestamp,
    voucher: Voucher,
) -> Result<(), StoreError> {
    match contacts::find_by_conversation(transaction, id)? {
        Some(mut contact) if contact.is_published && contact.voucher_time < Some(time) => {
            (contact.voucher, contact.voucher_time) = (Some(voucher), Some(time));
            contacts::save_contact(transaction, &contact)
        }
        _ => Ok(()),
    }
}
