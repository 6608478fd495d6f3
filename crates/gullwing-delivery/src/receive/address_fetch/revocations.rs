//! The update of the revocation log that precedes the commit of an envelope, whose attribution depends on that log.
//!
//! A cover envelope causes the same requests and the same wait, and an empty poll causes none.

use std::collections::BTreeSet;
use std::mem;

use futures::{StreamExt as _, stream};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::identity::RevocationId;
use gullwing_routing::RoutingError;
use tokio::time::timeout_at;

use super::AddressFetch;
use super::source::SourceState;
use crate::receive::assembler::Assembly;
use crate::receive::time_limit::TimeLimit;

/// Their proofs take 27 kB, which is 7 s at 32 kbit/s.
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// The result of [`AddressFetch::update_revocations`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LogUpdate {
    Complete,
    /// No guard has served the log. Envelopes are opened with the stored one, unless it is known to lack entries.
    Unconfirmed,
    /// A lookup has failed, and the envelopes that need it stay pending. Each proof is stored, so later polls need fewer.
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
    fn abandon_complete_envelopes(&mut self) {
        let keys = Vec::from_iter(self.list_complete_envelopes().map(|assembly| (assembly.id, assembly.token_id)));
        keys.into_iter().for_each(|(id, token_id)| self.assembler.remove_assembly(id, token_id));
        for source in self.sources.iter_mut().filter(|source| source.state == SourceState::Asked) {
            source.start_listing(&mut self.exchange);
        }
    }

    /// Returns the ids that complete envelopes wait for.
    pub(super) fn list_envelope_lookups(&self) -> impl Iterator<Item = RevocationId> {
        self.assembler.iter().filter_map(|assembly| assembly.required_lookup)
    }

    /// Makes the next update and commit cover the envelopes that wait for a lookup. Returns whether there is one.
    pub(super) fn retry_unattributed_envelopes(&mut self) -> bool {
        let assemblies = self.assembler.iter_mut().filter(|assembly| assembly.required_lookup.is_some());
        assemblies.for_each(|assembly| assembly.is_modified = true);
        self.list_envelope_lookups().next().is_some()
    }

    /// Drops the envelopes that must not be committed after `update`. Returns false if the fetch must end.
    pub(super) fn prepare_commit(&mut self, update: LogUpdate) -> bool {
        match update {
            // Any stored status may be outdated.
            LogUpdate::Unconfirmed if self.receiver.router().has_unread_revocations() => {
                self.abandon_complete_envelopes();
                return false;
            }
            // A guard that drops lookups would otherwise recognize a real envelope by its missing acknowledgements.
            LogUpdate::LacksProofs => self.assembler.discard_cover(|assembly| assembly.id.0[0] % 2 == 0),
            LogUpdate::Complete | LogUpdate::Unconfirmed => {}
        }
        true
    }

    /// Confirms the log and makes the lookups of the inbox and the envelopes, within `limit`.
    pub(super) async fn update_revocations(&self, limit: &mut TimeLimit) -> LogUpdate {
        let (receiver, mut update) = (self.receiver, LogUpdate::Unconfirmed);
        let run_requests = async {
            self.exchange.confirm_revocations().await?;
            update = LogUpdate::LacksProofs;
            let (mut ids, mut attempted_ids) = (BTreeSet::from_iter(self.list_envelope_lookups()), BTreeSet::new());
            let mut result = Ok(());
            // The result of one lookup can require another.
            loop {
                ids.extend(receiver.store().read(|transaction| receiver.inbox.list_required_lookups(transaction))?);
                ids.retain(|id| attempted_ids.insert(*id));
                if ids.is_empty() {
                    return result.map(|()| update = LogUpdate::Complete);
                }
                let look_up_id = |id| receiver.router().look_up_revocation(id, Direction::Receive);
                let lookups =
                    stream::iter(mem::take(&mut ids)).map(look_up_id).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
                result =
                    lookups.collect::<Vec<_>>().await.into_iter().try_for_each(|result| result.map(drop)).and(result);
            }
        };
        let mut run_requests = Box::pin(run_requests);
        let result = loop {
            match timeout_at(limit.deadline, &mut run_requests).await {
                Ok(result) => break result,
                // A segment is not resumed, so a poll that ends during its download would repeat it for ever.
                Err(_) if limit.record_download_progress(receiver.router()) => {}
                Err(_) => break Err(RoutingError::Timeout),
            }
        };
        drop(run_requests);
        if let Err(error) = result {
            tracing::debug!(%error, "cannot update the revocation log");
        }
        update
    }
}
