//! The confirmations of release 0.4.0. Immediate ones applied to all of a contact's conversations.

use crate::contacts::set_immediate_confirmations;
use crate::groups::find_recipient;
use crate::migration::take_table;
use crate::model::ids::ContactId;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{BodySource, UnlistedMessage, mark_unconfirmable};

const RELEASED_TABLE: &str = "immediate_confirmations";

/// Keeps each setting for the identity of the contact's replies.
pub(super) fn convert_immediate_confirmations(_: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let records = take_table::<ContactId, ()>(transaction, RELEASED_TABLE)?;
    records.into_iter().try_for_each(|(id, ())| set_immediate_confirmations(transaction, id, true))
}

/// Keeps the copies for former members unconfirmed, because 0.4.0 acknowledged what it discarded after a removal.
pub(super) fn mark_former_members_copies(_: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (id, message) in UnlistedMessage::list_all(transaction)? {
        if let (BodySource::Copy(_), Some(membership)) = (&message.source, message.get_membership())
            && find_recipient(transaction, membership)?.is_none()
        {
            mark_unconfirmable(transaction, id)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messaging::accept::tests::create_client;
    use crate::{ClientError, contacts};

    #[test]
    fn keeps_the_setting_of_a_contact() {
        let client = create_client(&[]);
        let convert_record = |transaction: &mut dyn Transaction| {
            let id = contacts::find_contact(transaction, "bob")?.id;
            transaction.put_record(RELEASED_TABLE, &id.0, &[])?;
            Ok::<_, ClientError>(convert_immediate_confirmations(client.router(), transaction)?)
        };
        client.store().write(convert_record).unwrap();
        assert!(client.list_contacts().unwrap()[0].confirms_immediately);
    }
}
