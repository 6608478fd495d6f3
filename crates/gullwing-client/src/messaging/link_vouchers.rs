//! The voucher with which a published link's owner has replaced the one in that link.

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::voucher::Voucher;

use crate::contacts::{self, ContactRecord};
use crate::model::ids::ConversationId;
use crate::received_ids::{is_message_delivered, record_delivered_id};
use crate::store::{StoreError, Transaction};

/// Returns the id that marks `voucher` as replaced by `contact`. It reveals nothing once that contact is erased.
fn derive_replacement_id(contact: &ContactRecord, voucher: &Voucher) -> MessageId {
    MessageId(compute_truncated_hash("gullwing/v5/replaced-voucher", &(contact.conversations[0].id, voucher)))
}

/// Gives `contact` the `voucher` of a link that the user adds, unless the contact has replaced it. The caller saves it.
pub(super) fn adopt_link_voucher(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    voucher: Option<Voucher>,
) -> Result<(), StoreError> {
    if let Some(voucher) = voucher
        && !is_message_delivered(transaction, derive_replacement_id(contact, &voucher))?
    {
        contact.voucher = Some(voucher);
    }
    Ok(())
}

/// Adopts the `voucher` of `time` from the peer of the conversation `id`, if the user has added its published link.
pub(super) fn adopt_voucher(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    time: Timestamp,
    voucher: Voucher,
) -> Result<(), StoreError> {
    match contacts::find_by_conversation(transaction, id)? {
        Some(mut contact) if contact.is_published && contact.voucher_time < Some(time) => {
            if let Some(previous) = contact.voucher.filter(|previous| *previous != voucher) {
                record_delivered_id(transaction, derive_replacement_id(&contact, &previous))?;
            }
            (contact.voucher, contact.voucher_time) = (Some(voucher), Some(time));
            contacts::save_contact(transaction, &contact)
        }
        _ => Ok(()),
    }
}
