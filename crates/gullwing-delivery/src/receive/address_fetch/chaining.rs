//! The polls whose first requests travel from holder to holder (`journal/holder-chains.md`).

use gullwing_protocol::compact::{ProofNonce, TokenPrefix};
use gullwing_protocol::request::{FIRST_PAGE_LENGTH, FragmentForm, Request};
use gullwing_routing::Exchange;
use gullwing_transport::cell::Destination;
use rand::RngExt as _;

use super::AddressFetch;
use super::source::{FetchSource, SourceState};
use crate::receive::plan::Scope;

impl FetchSource {
    /// Takes an empty page that has answered its conditional request as the first page of a listing that has just
    /// started. The middle has then asked it in place of an unreachable relay.
    pub(super) fn claim_empty_page(&mut self, exchange: &mut Exchange) {
        self.ranges[0].request_id = exchange.claim_conditional_response(Destination::Relay(self.relay), 0);
    }
}

impl AddressFetch<'_> {
    /// Chains the requests of a routine poll that has asked the top n - k + 1 relays, and has had no event yet.
    ///
    /// Each relay of a chain sees the others. Any other choice would tell it which relay the client avoids, and so
    /// about the client's guards or its other addresses.
    pub(super) fn chain_first_pages(&mut self) {
        let coding = self.plan.coding();
        let relay_count = usize::from(coding.fragment_count - coding.required_count + 1);
        if self.plan.scope != Scope::Top(relay_count) || self.has_response() || self.has_failure {
            return;
        }
        let top_relays = self.plan.placement.preference_list.iter().take(relay_count);
        let asked_sources = self.sources.iter().filter(|source| source.state == SourceState::Asked);
        if asked_sources.clone().map(|source| &source.relay).eq(top_relays)
            && asked_sources.clone().all(|source| source.overlap.is_none())
        {
            let request_ids: Vec<_> = asked_sources.filter_map(|source| source.ranges.first()?.request_id).collect();
            self.exchange.chain_requests(&request_ids);
            self.request_conditional_proofs();
        }
    }

    /// Lets the chain ask the other first choices for their proofs if it finds a fragment, which saves a delivery one
    /// round. The middle also uses these requests in place of those to unreachable relays.
    fn request_conditional_proofs(&mut self) {
        let is_further = |source: &FetchSource| source.is_first_choice && source.state != SourceState::Asked;
        let is_available = |source: &FetchSource| {
            source.state == SourceState::Unqueried && source.overlap.is_none() && source.proof_nonce.is_none()
        };
        if self.is_resuming() || !self.sources.iter().filter(|source| is_further(source)).all(is_available) {
            return;
        }
        let mut rng = self.receiver.router().fork_rng();
        for source in self.sources.iter_mut().filter(|source| is_further(source)) {
            let form = FragmentForm::Proof(*source.proof_nonce.insert(ProofNonce(rng.random())));
            let (key, cover) = (self.plan.key.clone(), source.cover.without_pushes());
            let (start, last_byte, limit) = (TokenPrefix::MIN, u8::MAX, FIRST_PAGE_LENGTH);
            self.exchange.submit_conditional(Destination::Relay(source.relay), move |binding| {
                let authorization = key.sign_authorization(&binding);
                Request::Fetch { authorization, start, last_byte, limit, lease_s: 0, cover, form }
            });
        }
    }
}
