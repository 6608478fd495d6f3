//! The reports that follow a poll or a round.

use gullwing_delivery::receive::{count_lost_envelopes, take_lost_envelopes};

use crate::event::{Event, MissingMessage};
use crate::event_log::append_events;
use crate::store::StoreError;
use crate::{Client, incoming};

/// Reports each envelope and long message that was still pending when it expired. Only a complete poll shows that
/// no later seal of it is waiting.
pub(super) fn report_lost_envelopes(client: &Client) -> Result<Vec<MissingMessage>, StoreError> {
    let oldest_epoch = client.receive_state().get_oldest_certified_epoch();
    let has_reports = client.store().read(|transaction| {
        let messages = incoming::PARTIAL_MESSAGES.list_values(transaction)?;
        let seal_count = count_lost_envelopes(transaction)?;
        Ok::<_, StoreError>(seal_count > 0 || messages.iter().any(|message| message.newest_epoch < oldest_epoch))
    })?;
    if !has_reports {
        return Ok(Vec::new());
    }
    let messages = client.store().erase(|transaction| {
        let epochs = take_lost_envelopes(transaction)?.into_iter();
        let mut messages: Vec<_> =
            epochs.map(|epoch| MissingMessage { id: None, contact: None, epoch: Some(epoch) }).collect();
        messages.extend(incoming::take_expired_messages(transaction, oldest_epoch)?);
        append_events(client, transaction, messages.iter().cloned().map(Event::Missing).collect()).map(|_| messages)
    })?;
    messages.iter().for_each(|message| client.emit_event(|| Event::Missing(message.clone())));
    Ok(messages)
}
