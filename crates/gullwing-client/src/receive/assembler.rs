//! The verification of fragments and their grouping by envelope.

use std::collections::BTreeMap;

use gullwing_protocol::define_bytes_type;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::fragment::{Fragment, PublicManifest, VerifiedFragment, verify_put};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::EpochKey;
use gullwing_protocol::token::TokenId;
use tokio::time::Instant;

use super::acknowledgements::Acknowledgement;
use super::cover::COVER_TOKEN_ID;
use super::progress::{PendingEnvelope, count_distinct};

/// The most envelopes in memory, at about 4 kB each. Past it unopened ones are dropped, and a later poll
/// fetches them again.
const MAX_ASSEMBLY_COUNT: usize = 1024;

define_bytes_type!(
    /// The hash of a manifest. Unlike a token id, it differs between envelopes that reuse one token.
    redacted EnvelopeId, 32
);

impl From<&PublicManifest> for EnvelopeId {
    fn from(manifest: &PublicManifest) -> Self {
        Self(compute_hash("gullwing/v1/envelope-id", manifest))
    }
}

/// Why a fragment was skipped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rejection {
    /// It is corrupt, unpaid or addressed to another mailbox.
    Invalid,
    /// Its token is forged, or the directory is out of date.
    UnknownIssuerKey,
}

/// The fragments of one envelope that a session has seen.
pub(crate) struct Assembly {
    pub id: EnvelopeId,
    pub token_id: TokenId,
    /// Empty for a cover envelope.
    pub fragments: Vec<VerifiedFragment>,
    /// The relay that served each of `fragments`.
    pub relays: Vec<RelayIndex>,
    /// Whether a fragment arrived since the inbox last examined the envelope.
    pub is_modified: bool,
    /// The number of `fragments` whose acknowledgement is stored. Zero until the envelope is opened.
    pub committed_count: usize,
    /// Sent when the search ends: a tombstone that spread earlier would cost the other holders their receipts.
    pub acknowledgements: Vec<Acknowledgement>,
    /// From when further relays are asked for the missing indexes, if at all.
    pub search_start: Option<Instant>,
}

impl Assembly {
    fn new(id: EnvelopeId, token_id: TokenId) -> Self {
        Self {
            id,
            token_id,
            fragments: Vec::new(),
            relays: Vec::new(),
            is_modified: false,
            committed_count: 0,
            acknowledgements: Vec::new(),
            search_start: None,
        }
    }

    fn record_relay(&mut self, relay: RelayIndex, search_start: Option<Instant>) {
        self.relays.push(relay);
        self.is_modified = true;
        self.search_start = self.search_start.or(search_start);
    }

    pub(crate) fn is_cover(&self) -> bool {
        self.token_id == COVER_TOKEN_ID
    }

    pub(crate) fn is_opened(&self) -> bool {
        self.committed_count > 0
    }

    pub(crate) fn count_indexes(&self) -> usize {
        if self.is_cover() {
            self.relays.len()
        } else {
            count_distinct(self.fragments.iter().map(|fragment| fragment.index))
        }
    }
}

#[derive(Default)]
pub(crate) struct Assembler {
    assemblies: BTreeMap<EnvelopeId, Assembly>,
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
        let fragment = if let Some(assembly) = self.assemblies.get(&id) {
            assembly.fragments[0].verify_sibling(fragment, directory.parameters().coding)
        } else {
            let issuer_key =
                directory.get_issuer_key(&manifest.public.token.issuer_key_id).ok_or(Rejection::UnknownIssuerKey)?;
            verify_put(fragment, &issuer_key.verifier, directory.parameters()).map(VerifiedFragment::from)
        };
        let fragment = fragment.map_err(|_| Rejection::Invalid)?;

        let assembly = self.assemblies.entry(id).or_insert_with(|| Assembly::new(id, token_id));
        let mut served = assembly.relays.iter().zip(&assembly.fragments);
        if !served.any(|(holder, held)| (*holder, held.index) == (relay, fragment.index)) {
            assembly.fragments.push(fragment);
            assembly.record_relay(relay, search_start);
        }
        self.enforce_capacity();
        Ok(token_id)
    }

    pub(crate) fn add_cover_fragment(&mut self, relay: RelayIndex, id: EnvelopeId, search_start: Instant) {
        let assembly = self.assemblies.entry(id).or_insert_with(|| Assembly::new(id, COVER_TOKEN_ID));
        if !assembly.relays.contains(&relay) {
            assembly.record_relay(relay, Some(search_start));
        }
    }

    pub(crate) fn remove_assembly(&mut self, id: EnvelopeId) {
        self.assemblies.remove(&id);
    }

    /// Drops the unopened cover envelopes for which `should_discard`.
    pub(crate) fn discard_cover(&mut self, should_discard: impl Fn(&Assembly) -> bool) {
        self.assemblies.retain(|_, assembly| !assembly.is_cover() || assembly.is_opened() || !should_discard(assembly));
    }

    /// Pages ascend by token id, so the lowest unopened envelope is the least likely to be completed.
    fn enforce_capacity(&mut self) {
        if self.assemblies.len() > MAX_ASSEMBLY_COUNT
            && let Some((_, id)) =
                self.iter().filter(|entry| !entry.is_opened()).map(|entry| (entry.token_id, entry.id)).min()
        {
            self.assemblies.remove(&id);
            self.has_overflowed = true;
        }
    }

    /// Returns whether an unopened envelope was dropped.
    pub(crate) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &Assembly> {
        self.assemblies.values()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Assembly> {
        self.assemblies.values_mut()
    }

    /// Removes and returns the opened envelopes for which `is_search_finished`.
    pub(crate) fn take_finished_assemblies(&mut self, is_search_finished: impl Fn(&Assembly) -> bool) -> Vec<Assembly> {
        let finished =
            self.assemblies.extract_if(.., |_, assembly| assembly.is_opened() && is_search_finished(assembly));
        finished.map(|(_, assembly)| assembly).collect()
    }

    pub(crate) fn list_pending_envelopes(&self) -> Vec<PendingEnvelope> {
        let build_envelope = |assembly: &Assembly| {
            let fragments = assembly.fragments.iter().cloned().map(VerifiedFragment::into_inner);
            PendingEnvelope(assembly.relays.iter().copied().zip(fragments).collect())
        };
        self.iter().filter(|assembly| !assembly.is_opened() && !assembly.is_cover()).map(build_envelope).collect()
    }
}
