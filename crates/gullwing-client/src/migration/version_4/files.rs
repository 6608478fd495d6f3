//! The incomplete files of release 0.4.0, which acknowledged a descriptor at its arrival.

use gullwing_protocol::message::{FileDescriptor, MessageId, MessageKind, MessageReference};

use crate::conversations::ConversationLog;
use crate::files::is_intact;
use crate::messaging::headers::build_absence;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::withheld;

/// Acknowledges each such descriptor only once its file is shown, so that its sender can repeat what is erased before.
pub(super) fn revoke_descriptor_acknowledgements(
    router: &Router,
    transaction: &mut dyn Transaction,
) -> Result<(), StoreError> {
    for (id, message) in withheld::list_messages(transaction)? {
        if message.record.kind == MessageKind::FILE
            && let Some((key, origin)) = message.record.file_key.zip(message.record.origin)
            && let Some(descriptor) = FileDescriptor::decode(&message.body)
            && !is_intact(transaction, key, &descriptor)?
        {
            let mut log = ConversationLog::load(transaction, origin.conversation_id)?;
            let reference = (origin.order.stream_id, MessageReference { sequence: origin.order.sequence, id });
            // A repeat of the descriptor is withheld under the file's key.
            log.revoke_acknowledgement(
                transaction,
                reference,
                &[id, MessageId(key.0)],
                build_absence(router, message.arrival.1),
            )?;
            log.save(transaction)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::hash::encode_value;
    use gullwing_protocol::message::{ConversationHeader, StreamId};

    use super::*;
    use crate::history::{HistoryRecord, Origin};
    use crate::messaging::accept::tests::create_client;
    use crate::model::ids::FileKey;
    use crate::model::order::SenderOrder;
    use crate::model::stream::Search;
    use crate::withheld::WithheldMessage;
    use crate::{ClientError, contacts};

    /// The descriptor is the second of three messages, which release 0.4.0 has acknowledged.
    #[test]
    fn acknowledges_a_partly_fetched_file_only_at_its_completion() {
        let client = create_client(&[]);
        let (router, stream_id, key) = (client.router(), StreamId([7; _]), FileKey([9; 16]));
        let build_reference = |sequence: u32| MessageReference { sequence, id: MessageId([sequence as u8; 16]) };
        let check_conversion = |transaction: &mut dyn Transaction| {
            let contact = contacts::find_contact(transaction, "bob")?;
            let (conversation_id, identity_id) = (contact.conversations[0].id, contact.conversations[0].identity_id);
            let mut log = ConversationLog::load(transaction, conversation_id)?;
            let stream = log.open_received_log(transaction, None, stream_id, None)?;
            for sequence in 1..=3 {
                let previous = (sequence > 1).then(|| build_reference(sequence - 1));
                stream.insert_message(transaction, build_reference(sequence), previous, None)?;
            }
            log.save(transaction)?;
            let header = ConversationHeader { stream_id, sequence: 2, ..ConversationHeader::default() };
            let order = SenderOrder::new(&header, router.now(), false);
            let record = HistoryRecord {
                file_key: Some(key),
                origin: Some(Origin { conversation_id, order, previous_id: None, is_forgeable: false }),
                kind: MessageKind::FILE,
                ..HistoryRecord::new(contact.id, "default".into(), router.now())
            };
            let body =
                encode_value(&FileDescriptor { name: "a".into(), media_type: "a/b".into(), length: 1, hash: [0; _] });
            let arrival = (identity_id, router.get_current_epoch());
            WithheldMessage { record, body, arrival, requests_confirmation: false, expires_at: router.now() }
                .insert(transaction, build_reference(2).id)?;

            revoke_descriptor_acknowledgements(router, transaction)?;
            let mut log = ConversationLog::load(transaction, conversation_id)?;
            let search = Search { start_time: router.now(), has_pending_envelopes: false };
            assert_eq!(log.record_search(transaction, search)?, []);
            for expected in [(vec![3..=3, 1..=1], vec![2..=2]), (vec![3..=3, 2..=2, 1..=1], vec![])] {
                let acknowledgement = log.list_acknowledgements(transaction)?.0.remove(0);
                let ranges = acknowledgement.ranges.iter().map(|range| range.first_sequence..=range.last_sequence);
                assert_eq!((Vec::from_iter(ranges), acknowledgement.missing_ranges), expected);
                log.acknowledge_message(transaction, MessageId(key.0))?;
            }
            Ok::<_, ClientError>(())
        };
        client.store().write(check_conversion).unwrap();
    }
}
