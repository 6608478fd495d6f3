//! The update of the revocation log that precedes the commit of an envelope, whose attribution depends on that log.
//!
//! A cover envelope causes the same requests and the same wait, and an empty poll causes none.

use futures::{StreamExt as _, TryStreamExt as _, stream};
use gullwing_protocol::directory::Direction;
use gullwing_routing::RoutingError;
use tokio::time::{Instant, timeout_at};

use super::AddressFetch;
use super::source::SourceState;
use crate::receive::assembler::Assembly;

/// Their proofs take 27 kB, which is 7 s at 32 kbit/s.
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// The result of [`AddressFetch::update_revocations`].
#[derive(PartialEq)]
pub(super) enum LogUpdate {
    Complete,
    /// No guard has served the log. Envelopes are opened with the stored one, so that guards cannot stop a delivery.
    Unconfirmed,
    /// The cursor has skipped entries that may revoke a contact. Each proof is stored, so later polls complete that.
    LacksProofs,
}

impl AddressFetch<'_> {
    /// Returns the real and cover envelopes that the next commit opens.
    fn list_complete_envelopes(&self) -> impl Iterator<Item = &Assembly> {
        let required_count = usize::from(self.plan.coding().required_count);
        self.assembler.iter().filter(move |assembly| {
            assembly.is_modified && !assembly.is_opened() && assembly.count_indexes() >= required_count
        })
    }

    pub(super) fn has_complete_envelope(&self) -> bool {
        self.list_complete_envelopes().next().is_some()
    }

    /// Leaves those envelopes at their holders, whose listings then count as unfinished.
    pub(super) fn abandon_complete_envelopes(&mut self) {
        let keys = Vec::from_iter(self.list_complete_envelopes().map(|assembly| (assembly.id, assembly.token_id)));
        keys.into_iter().for_each(|(id, token_id)| self.assembler.remove_assembly(id, token_id));
        for source in self.sources.iter_mut().filter(|source| source.state == SourceState::Asked) {
            source.start_listing(&mut self.exchange);
        }
    }

    /// Confirms the log and makes the inbox's lookups, until `deadline`.
    pub(super) async fn update_revocations(&self, deadline: Instant) -> LogUpdate {
        let (receiver, mut update) = (self.receiver, LogUpdate::Unconfirmed);
        let run_requests = async {
            self.exchange.confirm_revocations().await?;
            update = LogUpdate::LacksProofs;
            // The result of one lookup can require another.
            loop {
                let ids = receiver.store().read(|transaction| receiver.inbox.list_required_lookups(transaction))?;
                if ids.is_empty() {
                    update = LogUpdate::Complete;
                    return Ok(());
                }
                let look_up_id =
                    async |id| receiver.router().look_up_revocation(id, Direction::Receive).await.map(drop);
                stream::iter(ids).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, look_up_id).await?;
            }
        };
        if let Err(error) = timeout_at(deadline, run_requests).await.unwrap_or(Err(RoutingError::Timeout)) {
            tracing::debug!(%error, "cannot update the revocation log");
        }
        update
    }
}
