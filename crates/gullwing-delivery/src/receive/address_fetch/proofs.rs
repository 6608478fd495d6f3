//! The holders that only prove that they have their fragments (`journal/possession-proofs.md`).
//!
//! k fragments rebuild an envelope, and with it the other shards. So the first k holders that respond serve theirs, and
//! the others earn their receipts with a hash. A proof is like an unverified fragment: until it is verified or replaced
//! by its fragment, the listing of its relay is unfinished.

use gullwing_protocol::compact::{PossessionProof, ProofNonce, TokenPrefix};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::request::FragmentForm;
use rand::RngExt as _;

use super::AddressFetch;
use super::compact::MAX_UNVERIFIED_COUNT;
use super::source::{FetchSource, SourceState};
use crate::receive::assembler::Assembly;
use crate::receive::plan::Scope;

/// The most fragments that are being requested from one relay in place of its proofs.
const MAX_LOOKUP_COUNT: usize = 256;
/// The most of those that a relay may fail to serve before it falls back to the full form.
const MAX_ERASED_COUNT: usize = 64;
/// The most envelopes, of about 4 kB each, that are kept for late proofs.
const MAX_FINISHED_COUNT: usize = 256;

impl AddressFetch<'_> {
    pub(super) fn handle_proof(&mut self, relay: RelayIndex, proof: PossessionProof) {
        let is_asked = |source: &&mut FetchSource| {
            source.relay == relay && source.proof_nonce.is_some() && source.form == FragmentForm::Compact
        };
        if let Some(source) = self.sources.iter_mut().find(is_asked) {
            source.record_fragment(Some(proof.token_prefix));
            source.proofs.entry(proof.token_prefix).or_insert((proof, false));
        }
    }

    /// Turns each proof into a verified fragment, or requests that if the other relays will not rebuild its envelope. A
    /// relay falls back to the full form if it fails either.
    pub(super) fn verify_proofs(&mut self) {
        self.select_provers();
        let mut suspect_relays = Vec::new();
        for index in 0..self.sources.len() {
            let prefixes: Vec<_> = self.sources[index].proofs.keys().copied().collect();
            if prefixes.len() > MAX_UNVERIFIED_COUNT || !prefixes.iter().all(|prefix| self.check_proof(index, *prefix))
            {
                suspect_relays.push(self.sources[index].relay);
            }
        }
        self.restart_sources(suspect_relays);
    }

    fn select_provers(&mut self) {
        let (mut server_count, needs_only_receipts) = (0, self.needs_only_receipts());
        for source in &mut self.sources {
            source.is_prover = source.form == FragmentForm::Compact
                && match source.state {
                    SourceState::Unqueried => needs_only_receipts && source.is_likely_holder,
                    _ if source.page_count == 0 => source.is_prover,
                    _ => source.has_backlog && server_count >= self.plan.coding().required_count,
                };
            server_count += u8::from(!source.is_prover && source.can_serve_backlog());
            if source.is_prover {
                source.proof_nonce.get_or_insert_with(|| ProofNonce(self.receiver.router().fork_rng().random()));
            }
        }
    }

    /// Returns whether further holders would be asked only in order to pay them. Every envelope must have k fragments: a real
    /// proof could otherwise need its fragment, and one of cover never does.
    fn needs_only_receipts(&self) -> bool {
        let is_rebuilt = |assembly: &Assembly| assembly.count_indexes() >= self.plan.coding().required_count.into();
        matches!(self.plan.scope, Scope::Top(_))
            && !self.plan.is_subscription()
            && self.assembler.iter().next().is_some()
            && self.assembler.iter().all(is_rebuilt)
    }

    /// Keeps the fragments of those of the finished `assemblies` for which a late proof may arrive. It would otherwise
    /// need a request for its fragment, by which a middle could tell the envelope from cover.
    pub(super) fn keep_finished_envelopes(&mut self, assemblies: &[Assembly]) {
        let required_count = usize::from(self.plan.coding().required_count);
        for assembly in assemblies.iter().filter(|assembly| assembly.count_indexes() >= required_count) {
            if self.finished_envelopes.len() < MAX_FINISHED_COUNT
                && self.sources.iter().any(|source| source.is_prover && source.may_serve(assembly))
            {
                self.finished_envelopes.insert(assembly.token_id.into(), assembly.fragments.clone());
            }
        }
    }

    /// Returns false if the proof with `prefix` of the source at `index` has failed.
    fn check_proof(&mut self, index: usize, prefix: TokenPrefix) -> bool {
        let (source, coding) = (&self.sources[index], self.plan.coding());
        let (relay, (proof, is_requested)) = (source.relay, &source.proofs[&prefix]);
        if *is_requested {
            if source.lookups.contains_key(&prefix) {
                return true;
            }
            // A tombstone of an earlier poll may have reached the relay since its proof.
            self.sources[index].proofs.remove(&prefix);
            self.sources[index].record_fragment(None);
            let erased_count = self.erased_proof_counts.entry(relay).or_default();
            *erased_count += 1;
            return *erased_count <= MAX_ERASED_COUNT;
        }
        let required_count = usize::from(coding.required_count);
        let assembly = self.assembler.list_assemblies(prefix).max_by_key(|assembly| assembly.count_indexes());
        let index_count = assembly.map_or(0, Assembly::count_indexes);
        let siblings = assembly.filter(|_| index_count >= required_count).map(|assembly| &assembly.fragments);
        if let Some((siblings, nonce)) = siblings.or(self.finished_envelopes.get(&prefix)).zip(source.proof_nonce) {
            let fragment = proof.rebuild_fragment(nonce, siblings, coding);
            self.sources[index].proofs.remove(&prefix);
            let (key, directory) = (&self.plan.key, &self.plan.directory);
            return fragment
                .is_some_and(|fragment| self.assembler.add_fragment(relay, fragment, key, directory, None).is_ok());
        }
        // The first k holders lack this envelope, so it needs its manifest. One listing also bounds what invented proofs cost.
        if !self.has_backlog() {
            return false;
        }
        let expected_count = self.count_sources(|other| {
            (other.lookups.contains_key(&prefix) || (!other.is_prover && other.find_range(prefix).is_some()))
                && other.relay != relay
                && other.is_responsive()
                && !assembly.is_some_and(|assembly| assembly.relays.contains(&other.relay))
        });
        let source = &mut self.sources[index];
        if index_count + expected_count < required_count && source.lookups.len() < MAX_LOOKUP_COUNT {
            source.proofs.entry(prefix).and_modify(|(_, is_requested)| *is_requested = true);
            source.request_fragment(&mut self.exchange, &self.plan, prefix, source.form);
        }
        true
    }
}
