//! The verification of compact fragments, and the fallback to the full form (`journal/compact-fragments.md`).
//!
//! A compact fragment either becomes a verified fragment, or is dropped together with its relay's listing. Until then
//! it only steers the search. The fallback happens once per relay and fetch, which bounds the work of any lie.

use std::time::Duration;

use gullwing_protocol::compact::{CompactFragment, TokenPrefix};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::envelope::{UnverifiedEnvelope, open_compact_fragments};
use gullwing_protocol::fragment::Manifest;
use gullwing_protocol::request::{FIRST_PAGE_LENGTH, FragmentForm};
use gullwing_routing::Exchange;
use gullwing_runtime::store::StoreError;
use itertools::Itertools as _;
use tokio::time::Instant;

use super::paging::PAGING_WINDOW;
use super::source::{FetchSource, SourceState};
use super::{AddressFetch, get_search_start};
use crate::receive::assembler::Assembly;
use crate::receive::envelopes::MANIFESTS;
use crate::receive::plan::Plan;

/// With more unverified envelopes in memory, the relay that has served the most falls back to the full form.
pub(super) const MAX_UNVERIFIED_COUNT: usize = 2 * PAGING_WINDOW;
/// The envelopes that are opened, in about 2 ms, before the link's task gets the thread. A fast link would otherwise
/// overflow its socket's buffer, and the guard would take the loss for congestion.
const ENVELOPES_PER_YIELD: usize = 8;
/// The most subsets of k fragments that are tried after each new fragment of an envelope: all of them up to 4 of 7.
const MAX_SUBSET_COUNT: usize = 35;
/// The most envelopes of one relay that are being requested again from others, and the most whose manifests it is asked
/// for singly. It bounds what invented ones cost.
const MAX_LOOKUP_COUNT: usize = 64;
/// While the first pages arrive with shorter gaps, the link is slow, and a fallback would only queue behind them.
const MAX_ARRIVAL_GAP: Duration = Duration::from_secs(1);

impl AddressFetch<'_> {
    pub(super) fn handle_compact_fragment(&mut self, relay: RelayIndex, fragment: CompactFragment) {
        let source = self.sources.iter_mut().find(|source| source.relay == relay);
        // The listing in full form includes whatever was pushed before it.
        let Some(source) = source.filter(|source| source.form == FragmentForm::Compact) else { return };
        if fragment.has_valid_shape(self.plan.coding()) {
            source.record_fragment(Some(fragment.token_prefix));
            source.proofs.remove(&fragment.token_prefix);
            if source.arrival_times.len() < FIRST_PAGE_LENGTH.into() {
                source.arrival_times.push(Instant::now());
            }
            let search_start = get_search_start(&self.plan, source, fragment.token_prefix);
            if !self.assembler.add_compact_fragment(relay, fragment, search_start) {
                self.restart_sources(vec![relay]);
            }
        } else {
            source.record_fragment(None);
        }
    }

    /// Verifies the compact fragments whose manifest is known, or can be computed from k of them.
    pub(super) async fn verify_compact_fragments(&mut self) -> Result<(), StoreError> {
        let (mut suspect_relays, mut opened_count) = (Vec::new(), 0);
        let required_count = usize::from(self.plan.coding().required_count);
        for mut assembly in self.assembler.take_modified_unverified() {
            suspect_relays.iter().for_each(|&relay| assembly.remove_relay(relay));
            if let Some(manifest) = self.find_manifest(assembly.token_id.into())? {
                suspect_relays.extend(self.attach_manifest(assembly, &manifest));
                continue;
            }
            if assembly.count_indexes() < required_count {
                self.assembler.restore_unverified(assembly);
                continue;
            }
            if let Some(envelope) = self.open_any_subset(&assembly.compact_fragments) {
                suspect_relays.extend(self.attach_manifest(assembly, envelope.manifest()));
                self.assembler.add_content(envelope);
            } else {
                // A relay could invent any number of envelopes with several indexes.
                suspect_relays.extend(assembly.relays.iter().duplicates());
                self.assembler.restore_unverified(Assembly { max_index_count: Some(required_count - 1), ..assembly });
            }
            opened_count += 1;
            if opened_count % ENVELOPES_PER_YIELD == 0 {
                tokio::task::yield_now().await;
            }
        }
        self.restart_sources(suspect_relays);
        while let Some(relay) = self.find_flooding_relay() {
            self.restart_sources(vec![relay]);
        }
        Ok(())
    }

    fn find_manifest(&self, prefix: TokenPrefix) -> Result<Option<Manifest>, StoreError> {
        match self.assembler.find_manifest(prefix) {
            Some(manifest) => Ok(Some(manifest.clone())),
            None => self.receiver.store().read(|transaction| MANIFESTS.get(transaction, &(self.plan.address, prefix))),
        }
    }

    /// Computes the manifest from k of `fragments`. The others may be forged.
    fn open_any_subset(&self, fragments: &[CompactFragment]) -> Option<UnverifiedEnvelope> {
        let (Plan { key, group, secrets, .. }, coding) = (&self.plan, self.plan.coding());
        let mut subsets = fragments.iter().cloned().combinations(coding.required_count.into()).take(MAX_SUBSET_COUNT);
        subsets.find_map(|subset| {
            open_compact_fragments(&subset, coding, key, *group, &secrets.secret, &secrets.key_chain)
        })
    }

    /// Verifies each fragment of `assembly` as if it had come with `manifest`. Returns the relays of those that fail.
    fn attach_manifest(&mut self, assembly: Assembly, manifest: &Manifest) -> Vec<RelayIndex> {
        let (Plan { key, directory, .. }, mut suspect_relays) = (&self.plan, Vec::new());
        for (relay, fragment) in assembly.relays.into_iter().zip(assembly.compact_fragments) {
            let is_valid = fragment.attach_manifest(manifest, self.plan.coding()).is_some_and(|fragment| {
                self.assembler.add_fragment(relay, fragment, key, directory, assembly.search_start).is_ok()
            });
            if let Some(source) = self.sources.iter_mut().find(|source| source.relay == relay) {
                source.has_verified_fragment = is_valid;
            }
            suspect_relays.extend((!is_valid).then_some(relay));
        }
        suspect_relays
    }

    fn find_flooding_relay(&self) -> Option<RelayIndex> {
        self.assembler.iter().filter(|assembly| assembly.is_unverified()).nth(MAX_UNVERIFIED_COUNT)?;
        self.assembler.find_most_frequent_relay(Assembly::is_unverified)
    }

    /// Asks the holders of a backlog once more for each envelope that would not reach k fragments. Their pages are read at
    /// different times, so one that arrives during the listing is missing from the earlier ones. Cover has no backlog.
    pub(super) fn request_passed_envelopes(&mut self) {
        if !self.has_backlog() {
            return;
        }
        let mut lookup_counts = self.list_holders(|assembly| assembly.is_requested_again).into_iter().counts();
        for assembly in self.assembler.iter_mut().filter(|assembly| assembly.is_unverified()) {
            let expected_sources = self.sources.iter().filter(|source| source.is_responsive());
            let expected_count = expected_sources.filter(|source| source.may_serve(assembly)).count();
            if assembly.is_requested_again
                || assembly.count_indexes() + expected_count >= self.plan.coding().required_count.into()
                || assembly.relays.iter().all(|relay| lookup_counts.get(relay) >= Some(&MAX_LOOKUP_COUNT))
            {
                continue;
            }
            assembly.is_requested_again = true;
            assembly.relays.iter().for_each(|&relay| *lookup_counts.entry(relay).or_default() += 1);
            for source in self.sources.iter_mut().filter(|source| source.is_paging() && source.is_usable()) {
                if !assembly.relays.contains(&source.relay) && !source.may_serve(assembly) {
                    source.request_fragment(&mut self.exchange, &self.plan, assembly.token_id.into(), source.form);
                }
            }
        }
    }

    /// Falls back for the envelopes that will not reach k fragments, which can then be stored as pending. The cover
    /// of a page is included, or a middle could recognize it by withholding the responses of some relays.
    pub(super) fn request_missing_manifests(&mut self, now: Instant, deadline: Instant) {
        self.discard_erased_fragments();
        let (has_backlog, mut relays) = (self.has_backlog(), Vec::new());
        for assembly in self.assembler.iter() {
            let Some(fallback_time) = self.compute_fallback_time(assembly, deadline) else { continue };
            let expected_count = self.count_sources(|source| source.has_work() && source.may_serve(assembly));
            let is_incomplete = assembly.search_start <= Some(now)
                && assembly.count_indexes() + expected_count < self.plan.coding().required_count.into();
            let needs_fallback = match has_backlog && assembly.is_unverified() {
                true => {
                    // One that is only waiting for its pages at the end of a poll is left to the next.
                    let is_expected = |source: &FetchSource| source.is_responsive() && source.may_serve(assembly);
                    let is_overdue = fallback_time <= now
                        && assembly.count_indexes() + self.count_sources(is_expected)
                            < self.plan.coding().required_count.into();
                    (is_overdue || (is_incomplete && assembly.is_requested_again))
                        && !request_manifest(&mut self.sources, &mut self.exchange, &self.plan, assembly)
                }
                false => fallback_time <= now || is_incomplete,
            };
            relays.extend(assembly.relays.iter().filter(|_| needs_fallback));
        }
        self.restart_sources(relays);
    }

    /// Drops each unverified fragment whose relay has been asked for its manifest and has not served it. A tombstone of an
    /// earlier poll may have reached that relay meanwhile. Its listing is then not final.
    fn discard_erased_fragments(&mut self) {
        for source in self.sources.iter_mut().filter(|source| source.state == SourceState::Asked) {
            let prefixes = source.manifest_lookups.iter().filter(|prefix| !source.lookups.contains_key(prefix));
            if prefixes.filter(|prefix| self.assembler.discard_unverified_fragment(source.relay, **prefix)).count() > 0
            {
                source.record_fragment(None);
            }
        }
    }

    /// Returns when [`Self::request_missing_manifests`] must next be called if no event arrives.
    pub(super) fn get_fallback_time(&self, now: Instant, deadline: Instant) -> Option<Instant> {
        let times = self.assembler.iter().filter_map(|assembly| self.compute_fallback_time(assembly, deadline));
        times.filter(|time| *time > now).min()
    }

    /// Ensures that no response with an unverified fragment counts as complete or final.
    pub(super) fn abandon_unverified_envelopes(&mut self) {
        self.restart_sources(self.list_holders(Assembly::is_unverified));
    }

    fn list_holders(&self, predicate: impl Fn(&Assembly) -> bool) -> Vec<RelayIndex> {
        let assemblies = self.assembler.iter().filter(|assembly| predicate(assembly));
        assemblies.flat_map(|assembly| &assembly.relays).copied().collect()
    }

    pub(super) fn restart_sources(&mut self, relays: Vec<RelayIndex>) {
        for source in &mut self.sources {
            if source.form == FragmentForm::Compact && relays.contains(&source.relay) {
                source.form = FragmentForm::Full;
                source.start_listing(&mut self.exchange);
                self.assembler.discard_unverified_fragments(source.relay);
            }
        }
    }

    /// Returns the middle of the time that the search for `assembly` has, if it lacks a manifest. Without that limit,
    /// relays that never finish their responses could keep the fragments of the others from being stored.
    fn compute_fallback_time(&self, assembly: &Assembly, deadline: Instant) -> Option<Instant> {
        // Cover with k fragments only waits for its commit, like a verified envelope.
        let is_incomplete = assembly.count_indexes() < self.plan.coding().required_count.into();
        let start = assembly.search_start.filter(|_| assembly.lacks_manifest() && is_incomplete)?;
        let idle_times = self.sources.iter().filter_map(|source| Some(*source.arrival_times.last()? + MAX_ARRIVAL_GAP));
        Some(idle_times.fold(start + deadline.saturating_duration_since(start) / 2, Instant::max))
    }
}

/// Asks one holder of `assembly` for its full form, once, which spares all of them the repetition of a backlog. Returns
/// whether that request is outstanding.
fn request_manifest(sources: &mut [FetchSource], exchange: &mut Exchange, plan: &Plan, assembly: &Assembly) -> bool {
    let prefix = assembly.token_id.into();
    if let Some(holder) = sources
        .iter()
        .find(|source| assembly.relays.contains(&source.relay) && source.manifest_lookups.contains(&prefix))
    {
        return holder.lookups.contains_key(&prefix);
    }
    let mut holders = sources.iter_mut().filter(|source| assembly.relays.contains(&source.relay));
    let Some(holder) = holders.find(|source| source.is_usable() && source.manifest_lookups.len() < MAX_LOOKUP_COUNT)
    else {
        return false;
    };
    holder.manifest_lookups.push(prefix);
    holder.request_fragment(exchange, plan, prefix, FragmentForm::Full);
    true
}
