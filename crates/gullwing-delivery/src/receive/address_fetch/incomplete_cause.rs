//! Why a fetch is incomplete.

use super::AddressFetch;
use super::source::{FetchSource, SourceState};
use crate::receive::report::IncompleteCause;

impl AddressFetch<'_> {
    /// Call it only for an incomplete fetch.
    pub(super) fn find_incomplete_cause(&self) -> IncompleteCause {
        let is_silent = |source: &FetchSource| {
            source.is_candidate
                && source.started_at.is_some()
                && (source.state != SourceState::Asked || source.has_work())
        };
        if !self.has_enough_responses() || self.has_departed_holders() {
            let has_loss = self.has_departed_holders()
                || self.find_departures().unconfirmed_count > 0
                || self.sources.iter().any(|source| source.is_finished() && !source.has_complete_listing());
            match self.count_sources(is_silent) < self.plan.coding().required_count.into() && self.has_response() {
                true if self.has_unknown_key(&self.plan.directory) => IncompleteCause::UnknownIssuerKey,
                true if has_loss => IncompleteCause::UnrepairedLoss,
                _ => IncompleteCause::SilentRelays,
            }
        } else if self.assembler.has_overflowed() || self.has_unreported_envelopes {
            IncompleteCause::TooManyPendingEnvelopes
        } else if self.list_envelope_lookups().next().is_some() {
            IncompleteCause::UnknownRevocation
        } else if self.has_unerased_envelope(false) {
            IncompleteCause::UnconfirmedDeletion
        } else {
            IncompleteCause::SilentRelays
        }
    }
}
