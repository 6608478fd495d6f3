//! The update of the revocation log that precedes the commit of an envelope, whose attribution depends on that log.
//!
//! A cover envelope causes the same requests and the same wait, and an empty poll causes none.

use gullwing_protocol::directory::Direction;
use gullwing_routing::RoutingError;
use tokio::time::{Instant, timeout_at};

use super::AddressFetch;
use crate::receive::assembler::Assembly;

impl AddressFetch<'_> {
    /// Returns whether the next commit opens a real or cover envelope.
    pub(super) fn has_complete_envelope(&self) -> bool {
        let required_count = usize::from(self.plan.coding().required_count);
        let is_complete = |assembly: &Assembly| {
            assembly.is_modified && !assembly.is_opened() && assembly.count_indexes() >= required_count
        };
        self.assembler.iter().any(is_complete)
    }

    /// Confirms the log and makes the inbox's lookups, and returns whether that has succeeded by `deadline`. Otherwise
    /// the envelope is committed with the stored log, because a device with only brief connections must still receive.
    pub(super) async fn update_revocations(&self, deadline: Instant) -> bool {
        let (receiver, exchange) = (self.receiver, &self.exchange);
        let update = async {
            exchange.confirm_revocations().await?;
            // The result of one lookup can require another.
            loop {
                let ids = receiver.store().read(|transaction| receiver.inbox.list_required_lookups(transaction))?;
                if ids.is_empty() {
                    return Ok(());
                }
                for id in ids {
                    receiver.router().look_up_revocation(id, Direction::Receive).await?;
                }
            }
        };
        let result = timeout_at(deadline, update).await.unwrap_or(Err(RoutingError::Timeout));
        result.inspect_err(|error| tracing::debug!(%error, "opening envelopes with the stored revocation log")).is_ok()
    }
}
