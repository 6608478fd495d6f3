//! The verification of fragments and their grouping by envelope.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::compact::{CompactFragment, TokenPrefix};
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::envelope::{OpenedEnvelope, UnverifiedEnvelope};
use gullwing_protocol::fragment::{EnvelopeId, Fragment, Manifest, VerifiedFragment, verify_put};
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::mailbox::EpochKey;
use gullwing_protocol::token::TokenId;
use itertools::Itertools as _;
use tokio::time::Instant;

use super::acknowledgement::{Acknowledgement, COVER_TOKEN_ID};
use super::progress::PendingEnvelope;

/// The most verified, unopened envelopes in memory, at about 4 kB each. Past it some are dropped, and a later poll
/// fetches them again.
const MAX_ASSEMBLY_COUNT: usize = 2048;

/// The most envelopes of one token in memory from one relay. An honest relay accepts one and may repair another, but
/// the owner of a token can sign any number.
const MAX_ENVELOPES_PER_TOKEN: usize = 2;

/// The id of an envelope whose manifest is unknown. No hash has this value.
const UNVERIFIED_ID: EnvelopeId = EnvelopeId([0; 32]);

/// Why a fragment was skipped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rejection {
    /// It is corrupt, unpaid or addressed to another mailbox.
    Invalid,
    /// Its token is forged, or the directory is out of date.
    UnknownIssuerKey,
}

/// The fragments of one envelope that a fetch has seen.
pub(crate) struct Assembly {
    pub id: EnvelopeId,
    /// Only its prefix is known while the envelope is unverified.
    pub token_id: TokenId,
    /// Empty for a cover envelope and for an unverified one.
    pub fragments: Vec<VerifiedFragment>,
    /// Empty unless the envelope is unverified.
    pub compact_fragments: Vec<CompactFragment>,
    /// Set to k - 1 while no k of `compact_fragments` open an envelope.
    pub max_index_count: Option<usize>,
    /// Whether the holders that had listed past it have been asked for it again.
    pub is_requested_again: bool,
    /// The result of opening `fragments`, if it is already known.
    pub content: Option<Box<OpenedEnvelope>>,
    /// The relay that served each fragment.
    pub relays: Vec<RelayIndex>,
    /// Whether a fragment arrived since the inbox last examined the envelope.
    pub is_modified: bool,
    /// The number of `fragments` whose acknowledgement is stored. Zero until the envelope is opened.
    pub committed_count: usize,
    /// Sent when the search ends: a tombstone that spread earlier would cost the other holders their receipts.
    pub acknowledgements: Vec<Acknowledgement>,
    /// Whether `acknowledgements` wait for the last part of its message.
    pub is_withheld: bool,
    /// The id whose unknown status has kept the inbox from accepting the envelope, which has k fragments.
    pub required_lookup: Option<RevocationId>,
    /// From when further relays are asked for the missing indexes, if at all.
    pub search_start: Option<Instant>,
}

impl Assembly {
    fn new(id: EnvelopeId, token_id: TokenId) -> Self {
        Self {
            id,
            token_id,
            fragments: Vec::new(),
            compact_fragments: Vec::new(),
            max_index_count: None,
            is_requested_again: false,
            content: None,
            relays: Vec::new(),
            is_modified: false,
            committed_count: 0,
            acknowledgements: Vec::new(),
            is_withheld: false,
            required_lookup: None,
            search_start: None,
        }
    }

    fn record_relay(&mut self, relay: RelayIndex, search_start: Option<Instant>) {
        self.relays.push(relay);
        (self.is_modified, self.max_index_count) = (true, None);
        self.search_start = self.search_start.or(search_start);
    }

    pub(crate) fn remove_relay(&mut self, relay: RelayIndex) {
        // One of the two lists of fragments is empty.
        let mut relays = self.relays.iter();
        self.fragments.retain(|_| relays.next() != Some(&relay));
        self.compact_fragments.retain(|_| relays.next() != Some(&relay));
        self.relays.retain(|other| *other != relay);
    }

    fn list_indexes(&self) -> impl Iterator<Item = u8> {
        let compact_indexes = self.compact_fragments.iter().map(|fragment| fragment.index);
        self.fragments.iter().map(|fragment| fragment.index).chain(compact_indexes)
    }

    fn has_fragment(&self, relay: RelayIndex, index: u8) -> bool {
        self.relays.iter().zip(self.list_indexes()).any(|served| served == (&relay, index))
    }

    /// Returns whether it has only compact fragments, which a relay may have invented.
    pub(crate) fn is_unverified(&self) -> bool {
        self.id == UNVERIFIED_ID
    }

    /// Returns whether it is unverified, or is cover that stands for an unverified envelope.
    pub(crate) fn lacks_manifest(&self) -> bool {
        self.fragments.is_empty() && !self.is_opened()
    }

    pub(crate) fn is_cover(&self) -> bool {
        self.token_id == COVER_TOKEN_ID
    }

    pub(crate) fn is_opened(&self) -> bool {
        self.committed_count > 0
    }

    fn is_pending(&self) -> bool {
        !self.is_opened() && !self.lacks_manifest()
    }

    /// Counts the distinct indexes that may be intact.
    pub(crate) fn count_indexes(&self) -> usize {
        if self.is_cover() {
            return self.relays.len();
        }
        let is_first = |&(position, index): &(usize, u8)| !self.list_indexes().take(position).contains(&index);
        self.list_indexes().enumerate().filter(is_first).count().min(self.max_index_count.unwrap_or(usize::MAX))
    }
}

#[derive(Default)]
pub(crate) struct Assembler {
    assemblies: BTreeMap<(TokenPrefix, EnvelopeId), Assembly>,
    /// The tokens of which a relay has served several indexes of one opened envelope. It may serve no more of them,
    /// because it could complete any number of envelopes by itself, and each is stored until it expires.
    exhausted_tokens: BTreeSet<(TokenPrefix, RelayIndex)>,
    has_overflowed: bool,
}

impl Assembler {
    /// Verifies and keeps a fragment for the address of `key`, and returns its token id.
    ///
    /// The token is verified too, so that a relay cannot invent pending envelopes or pages at no cost.
    pub(crate) fn add_fragment(
        &mut self,
        relay: RelayIndex,
        fragment: Fragment,
        key: &EpochKey,
        directory: &DirectoryView,
        search_start: Option<Instant>,
    ) -> Result<TokenId, Rejection> {
        let manifest = &fragment.manifest;
        if manifest.public.epoch != key.epoch() || manifest.private.address != key.address() {
            return Err(Rejection::Invalid);
        }
        let id = EnvelopeId::from(&manifest.public);
        let token_id = manifest.public.token.compute_id();
        let is_sibling = |assembly: &&Assembly| assembly.id != id && assembly.relays.contains(&relay);
        if self.list_assemblies(token_id.into()).filter(is_sibling).count() >= MAX_ENVELOPES_PER_TOKEN
            || self.exhausted_tokens.contains(&(token_id.into(), relay))
        {
            return Err(Rejection::Invalid);
        }
        let fragment = if let Some(assembly) = self.assemblies.get(&(token_id.into(), id)) {
            assembly.fragments[0].verify_sibling(fragment, directory.parameters().coding)
        } else {
            let issuer_key =
                directory.get_issuer_key(&manifest.public.token.issuer_key_id).ok_or(Rejection::UnknownIssuerKey)?;
            verify_put(fragment, &issuer_key.verifier, directory.parameters()).map(VerifiedFragment::from)
        };
        let fragment = fragment.map_err(|_| Rejection::Invalid)?;

        let assembly = self.get_or_insert_assembly(id, token_id);
        if !assembly.has_fragment(relay, fragment.index) {
            assembly.fragments.push(fragment);
            assembly.record_relay(relay, search_start);
        }
        Ok(token_id)
    }

    fn get_or_insert_assembly(&mut self, id: EnvelopeId, token_id: TokenId) -> &mut Assembly {
        self.assemblies.entry((token_id.into(), id)).or_insert_with(|| Assembly::new(id, token_id))
    }

    /// Returns false if `relay` has served another fragment with the same token and index. Only the manifests can tell
    /// the envelopes of a reused token apart.
    pub(crate) fn add_compact_fragment(
        &mut self,
        relay: RelayIndex,
        fragment: CompactFragment,
        search_start: Instant,
    ) -> bool {
        let assembly = self.get_or_insert_assembly(UNVERIFIED_ID, fragment.token_prefix.to_lower_bound());
        if assembly.has_fragment(relay, fragment.index) {
            return assembly.relays.iter().zip(&assembly.compact_fragments).contains(&(&relay, &fragment));
        }
        assembly.compact_fragments.push(fragment);
        assembly.record_relay(relay, Some(search_start));
        true
    }

    /// Returns the manifest of a verified envelope with `prefix`.
    pub(crate) fn find_manifest(&self, prefix: TokenPrefix) -> Option<&Manifest> {
        self.list_assemblies(prefix).find_map(|assembly| Some(&assembly.fragments.first()?.manifest))
    }

    pub(crate) fn list_assemblies(&self, prefix: TokenPrefix) -> impl Iterator<Item = &Assembly> {
        let keys = (prefix, UNVERIFIED_ID)..=(prefix, EnvelopeId([u8::MAX; 32]));
        self.assemblies.range(keys).map(|(_, assembly)| assembly)
    }

    /// Removes and returns the unverified envelopes that have a new fragment, or whose manifest has arrived.
    pub(crate) fn take_modified_unverified(&mut self) -> Vec<Assembly> {
        let mut keys = Vec::new();
        for (&key @ (prefix, _), assembly) in &self.assemblies {
            if assembly.is_unverified() && (assembly.is_modified || self.find_manifest(prefix).is_some()) {
                keys.push(key);
            }
        }
        keys.iter().filter_map(|key| self.assemblies.remove(key)).collect()
    }

    /// Reinserts a result of [`Self::take_modified_unverified`] that needs more fragments.
    pub(crate) fn restore_unverified(&mut self, assembly: Assembly) {
        if !assembly.relays.is_empty() {
            self.assemblies
                .insert((assembly.token_id.into(), assembly.id), Assembly { is_modified: false, ..assembly });
        }
    }

    /// Keeps the content of `envelope` for the inbox, if its manifest has been verified.
    pub(crate) fn add_content(&mut self, envelope: UnverifiedEnvelope) {
        let manifest = &envelope.manifest().public;
        if let Some(assembly) = self.assemblies.get_mut(&(manifest.token.compute_id().into(), manifest.into())) {
            assembly.content = envelope.verify_content(&assembly.fragments[0]).map(Box::new);
        }
    }

    /// Drops the fragments that `relay` has served of envelopes that [lack a manifest](Assembly::lacks_manifest).
    pub(crate) fn discard_unverified_fragments(&mut self, relay: RelayIndex) {
        self.assemblies.retain(|_, assembly| {
            if assembly.lacks_manifest() {
                assembly.remove_relay(relay);
            }
            !assembly.relays.is_empty()
        });
    }

    /// Drops the compact fragment with `prefix` that `relay` has served, if it is unverified. Returns whether it did.
    pub(crate) fn discard_unverified_fragment(&mut self, relay: RelayIndex, prefix: TokenPrefix) -> bool {
        let key = (prefix, UNVERIFIED_ID);
        let assembly = self.assemblies.get_mut(&key).filter(|assembly| assembly.relays.contains(&relay));
        let Some(assembly) = assembly else { return false };
        assembly.remove_relay(relay);
        if assembly.relays.is_empty() {
            self.assemblies.remove(&key);
        }
        true
    }

    pub(crate) fn add_cover_fragment(&mut self, relay: RelayIndex, id: EnvelopeId, search_start: Instant) {
        let assembly = self.get_or_insert_assembly(id, COVER_TOKEN_ID);
        if !assembly.relays.contains(&relay) {
            assembly.record_relay(relay, Some(search_start));
        }
    }

    pub(crate) fn remove_assembly(&mut self, id: EnvelopeId, token_id: TokenId) {
        self.assemblies.remove(&(token_id.into(), id));
    }

    /// Drops the unopened cover envelopes for which `should_discard`.
    pub(crate) fn discard_cover(&mut self, should_discard: impl Fn(&Assembly) -> bool) {
        self.assemblies.retain(|_, assembly| !assembly.is_cover() || assembly.is_opened() || !should_discard(assembly));
    }

    /// Reduces the unopened envelopes to [`MAX_ASSEMBLY_COUNT`], in ascending order of `get_priority`. It drops only
    /// fragments of the relay that has served the most of them, so that no relay can displace those of another.
    pub(crate) fn enforce_capacity<T: Ord>(&mut self, get_priority: impl Fn(&Assembly) -> T) {
        while self.assemblies.len() > MAX_ASSEMBLY_COUNT
            && let pending_count = self.iter().filter(|assembly| assembly.is_pending()).count()
            && pending_count > MAX_ASSEMBLY_COUNT
            && let Some(relay) = self.find_most_frequent_relay(Assembly::is_pending)
        {
            self.iter_mut()
                .filter(|assembly| assembly.is_pending() && assembly.relays.contains(&relay))
                .sorted_by_cached_key(|assembly| get_priority(assembly))
                .take(pending_count - MAX_ASSEMBLY_COUNT)
                .for_each(|assembly| assembly.remove_relay(relay));
            self.assemblies.retain(|_, assembly| !assembly.relays.is_empty());
            self.has_overflowed = true;
        }
    }

    /// Returns the relay that has served the most fragments of the envelopes that satisfy `predicate`.
    pub(crate) fn find_most_frequent_relay(&self, predicate: impl Fn(&Assembly) -> bool) -> Option<RelayIndex> {
        let mut fragment_counts = BTreeMap::<_, usize>::new();
        for &relay in self.iter().filter(|assembly| predicate(assembly)).flat_map(|assembly| &assembly.relays) {
            *fragment_counts.entry(relay).or_default() += 1;
        }
        fragment_counts.into_iter().max_by_key(|&(_, count)| count).map(|(relay, _)| relay)
    }

    /// Returns whether an unopened envelope was dropped.
    pub(crate) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Assembly> {
        self.assemblies.values()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Assembly> {
        self.assemblies.values_mut()
    }

    /// Removes and returns the opened envelopes for which `is_search_finished`.
    pub(crate) fn take_finished_assemblies(&mut self, is_search_finished: impl Fn(&Assembly) -> bool) -> Vec<Assembly> {
        let finished =
            self.assemblies.extract_if(.., |_, assembly| assembly.is_opened() && is_search_finished(assembly));
        let assemblies: Vec<_> = finished.map(|(_, assembly)| assembly).collect();
        for Assembly { token_id, relays, .. } in &assemblies {
            self.exhausted_tokens.extend(relays.iter().duplicates().map(|&relay| ((*token_id).into(), relay)));
        }
        assemblies
    }

    pub(crate) fn list_pending_envelopes(&self) -> Vec<PendingEnvelope> {
        let build_envelope = |assembly: &Assembly| {
            let fragments = assembly.fragments.iter().cloned().map(VerifiedFragment::into_inner);
            PendingEnvelope(assembly.relays.iter().copied().zip(fragments).collect())
        };
        self.iter().filter(|assembly| assembly.is_pending()).map(build_envelope).collect()
    }
}
