//! The storage relays of one fetch, and the paging of each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_protocol::compact::{PossessionProof, ProofNonce, TokenPrefix};
use gullwing_protocol::cover::{CoverRequest, HalfFilter};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::hint::HintStatus;
use gullwing_protocol::placement::Listing;
use gullwing_protocol::request::{
    FIRST_PAGE_LENGTH, FragmentForm, GroupStatus, MailboxAuthorization, OTHER_HALF_START, Refusal, Request, Response,
    StoreState,
};
use gullwing_protocol::token::IssuerKeyId;
use gullwing_routing::{EventKind, Exchange, Overlap, RequestId};
use gullwing_transport::cell::Destination;
use tokio::time::Instant;

use super::halves::COMPANION_ROUND_COUNT;
use crate::receive::assembler::Assembly;
use crate::receive::plan::Plan;

/// The most fragments in a page after the first: 3 s of a 32 kbit/s link. It does not depend on the link, whose
/// rate could otherwise mark a client.
pub(crate) const PAGE_LENGTH: u16 = 16;

/// The most ranges of one relay that are fetched in parallel.
pub(super) const MAX_RANGE_COUNT: usize = 64;

/// The expected number of envelopes in each part of a divided range. Nine in ten such parts fit one page.
const MIN_RANGE_LENGTH: f64 = 12.0;

/// For how long a relay pushes for each round. It is the same for all clients, so it identifies none.
const LEASE_S: u16 = 120;

/// How many pages without a valid fragment in their range a relay may send. Every other page advances past a
/// paid token, so a lying relay cannot prolong a fetch at no cost. A compact fragment counts as valid until it
/// makes the fetch restart the listing, which happens at most once.
const MAX_INVALID_PAGE_COUNT: u8 = 3;

/// How far past the first n relays the holders of an already opened envelope are searched for. A fragment lies
/// further down only after more hedges than this, and anti-entropy deletes it there.
const HEDGE_DEPTH: usize = 2;

/// Submits a request that proves possession of the mailbox. Returns `None` if `relay` has left the directory.
pub(crate) fn submit_authorized_request(
    exchange: &mut Exchange,
    plan: &Plan,
    relay: RelayIndex,
    rank: u8,
    build_request: impl Fn(MailboxAuthorization) -> Request + Send + Sync + 'static,
) -> Option<RequestId> {
    let key = plan.directory.get_relay(relay).map(|_| plan.key.clone())?;
    Some(exchange.submit_with_rank(Destination::Relay(relay), rank, move |binding| {
        build_request(key.sign_authorization(&binding))
    }))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SourceState {
    Unqueried,
    /// It is in the deferral of the address, so this fetch never asks it.
    Deferred,
    /// It has listed all but its remaining ranges.
    Asked,
    /// It refused a request for lack of capacity. Asking a substitute in an empty poll would multiply the load.
    Overloaded,
    Failed,
}

/// Consecutive token ids that one relay has yet to list.
pub(crate) struct TokenRange {
    pub start: TokenPrefix,
    /// The first byte of the last token id.
    pub last_byte: u8,
    pub request_id: Option<RequestId>,
    /// Whether the response is overdue, so that other relays are asked as if it will not come.
    is_late: bool,
    /// The lowest valid token prefix in the range that the current page has contained.
    lowest_prefix: Option<TokenPrefix>,
}

impl TokenRange {
    fn new(start: TokenPrefix, last_byte: u8) -> Self {
        Self { start, last_byte, request_id: None, is_late: false, lowest_prefix: None }
    }

    fn estimate_length(&self, density: f64) -> f64 {
        density * (f64::from(self.last_byte) + 1.0 - get_position(self.start))
    }
}

pub(crate) struct FetchSource {
    pub relay: RelayIndex,
    pub state: SourceState,
    /// Whether it is active, so that every full poll asks it.
    pub is_candidate: bool,
    /// Whether it is asked only in a search, or once the other responses show that the fetch can become complete.
    pub is_postponed: bool,
    /// The role in which its operator has just met the client for another address.
    pub overlap: Option<Overlap>,
    /// Whether it is among the first n relays, which hold every envelope that was not hedged.
    pub is_first_choice: bool,
    /// Whether its listing in an earlier poll counts as its response, unless it is asked again.
    pub is_omitted: bool,
    /// Whether it was recently late or unreachable.
    pub is_silent: bool,
    /// Whether it is worth asking only to give it a receipt and a tombstone.
    pub is_likely_holder: bool,
    /// Whether it may have a fragment of an envelope whose search has ended without it.
    pub may_earn_receipt: bool,
    /// When its listing started.
    pub started_at: Option<Instant>,
    /// Whether it has sent a page or a refusal.
    pub has_responded: bool,
    /// The age of its newest hint that a relay outside the first n has a fragment.
    pub hint_age: Option<Duration>,
    /// Whether it has reported a hint since the last full poll.
    pub has_new_hint: bool,
    /// See [`HintStatus::has_repeated_hint`].
    pub has_repeated_hint: bool,
    /// That of its first page.
    pub group_status: Option<GroupStatus>,
    /// The cover and the filter that its first page asks for.
    pub cover: CoverRequest,
    /// Whether that filter has removed a fragment.
    pub has_other_half: bool,
    /// The form in which it is asked to serve fragments.
    pub form: FragmentForm,
    /// Whether the relay is expected to have the authorization of this channel from an earlier subscription.
    is_renewal: bool,
    /// Where its listing begins.
    pub origin: TokenPrefix,
    /// Ascending and disjoint. Empty unless it is [`SourceState::Asked`].
    pub ranges: Vec<TokenRange>,
    /// Whether it has announced a second page.
    pub has_backlog: bool,
    pub page_count: usize,
    /// The fragments per first byte of a token id, in its last page that has announced another.
    density: f64,
    /// The outstanding requests for single envelopes that are behind its listing, each with whether it is late.
    pub lookups: BTreeMap<TokenPrefix, (RequestId, bool)>,
    /// The envelopes that it has been asked for singly in the full form.
    pub manifest_lookups: Vec<TokenPrefix>,
    /// Whether a request has become late since its last response. Its others may only be waiting for the window.
    is_stalled: bool,
    /// Whether the last fragment of this listing that could be checked was intact.
    pub has_verified_fragment: bool,
    /// Whether k other relays serve the fragments, so that its pages are requested as proofs.
    pub is_prover: bool,
    /// The challenge of those pages.
    pub proof_nonce: Option<ProofNonce>,
    /// Those that are neither verified nor followed by their fragment yet, each with whether that has been requested.
    pub proofs: BTreeMap<TokenPrefix, (PossessionProof, bool)>,
    /// When each compact fragment of its first page arrived.
    pub arrival_times: Vec<Instant>,
    invalid_page_count: u8,
    /// Whether a range of this listing has ended with `CatchingUp`. The source fails once its other ranges have ended.
    has_refused_range: bool,
    /// Whether every page was final and every fragment valid. A put can land behind the cursor until a page is
    /// final, and a fragment that was corrupted in one response may be intact in the next.
    is_final: bool,
    /// Whether a page has reported an unrepaired loss. Its fragments are used, but its listing proves no absence.
    has_loss: bool,
    /// The issuer keys of its fragments that the plan's directory lacks. Such a fragment may be of a saved envelope,
    /// so its listing does not count as finished.
    pub unknown_key_ids: BTreeSet<IssuerKeyId>,
}

/// Returns the sources of `plan`, the most likely holders first. Their listings begin at `origin`.
pub(crate) fn list_sources(exchange: &Exchange, plan: &Plan, origin: TokenPrefix) -> Vec<FetchSource> {
    let fragment_count = usize::from(plan.coding().fragment_count);
    let is_active = |relay| plan.directory.is_relay_active(relay);
    let build_source = |(rank, relay)| FetchSource {
        relay,
        state: if plan.is_deferred(relay) { SourceState::Deferred } else { SourceState::Unqueried },
        is_candidate: is_active(relay),
        is_postponed: plan.is_postponed(relay),
        overlap: None,
        is_first_choice: rank < fragment_count && is_active(relay),
        is_omitted: false,
        is_silent: exchange.is_silent(relay),
        is_likely_holder: rank < fragment_count + HEDGE_DEPTH && is_active(relay) && !exchange.is_silent(relay),
        may_earn_receipt: false,
        started_at: None,
        has_responded: false,
        hint_age: None,
        has_new_hint: false,
        has_repeated_hint: false,
        group_status: None,
        cover: CoverRequest::default(),
        has_other_half: false,
        form: FragmentForm::Compact,
        is_renewal: plan.is_renewal && rank < fragment_count && origin == TokenPrefix::MIN,
        origin,
        ranges: Vec::new(),
        has_backlog: false,
        page_count: 0,
        density: 0.0,
        lookups: BTreeMap::new(),
        manifest_lookups: Vec::new(),
        is_stalled: false,
        has_verified_fragment: false,
        is_prover: false,
        proof_nonce: None,
        proofs: BTreeMap::new(),
        arrival_times: Vec::new(),
        invalid_page_count: 0,
        has_refused_range: false,
        is_final: true,
        has_loss: false,
        unknown_key_ids: BTreeSet::new(),
    };
    plan.list_relays().into_iter().enumerate().map(build_source).collect()
}

impl FetchSource {
    /// Starts or restarts the listing with its first page. A restart asks for fragments.
    pub(crate) fn start_listing(&mut self, exchange: &mut Exchange) {
        self.is_prover &= self.state == SourceState::Unqueried;
        self.cancel_requests(exchange, SourceState::Asked);
        (self.ranges, self.page_count) = (vec![TokenRange::new(self.origin, u8::MAX)], 0);
        (self.has_refused_range, self.started_at) = (false, Some(Instant::now()));
    }

    /// Takes the response to its conditional request as the first page of a listing that has just started, unless that lacks
    /// one of `envelope_count` proofs. The put of such an envelope may have been on its way, so the relay is asked again.
    pub(crate) fn claim_conditional_page(&mut self, exchange: &mut Exchange, envelope_count: usize) {
        let min_proof_count = if self.is_prover { envelope_count } else { usize::MAX };
        self.ranges[0].request_id =
            exchange.claim_conditional_response(Destination::Relay(self.relay), min_proof_count);
    }

    fn cancel_requests(&mut self, exchange: &mut Exchange, state: SourceState) {
        self.ranges.drain(..).filter_map(|range| range.request_id).for_each(|id| exchange.cancel(id));
        std::mem::take(&mut self.lookups).into_values().for_each(|(id, _)| exchange.cancel(id));
        self.proofs.clear();
        (self.state, self.is_stalled, self.has_verified_fragment) = (state, false, false);
    }

    /// Only the first page asks for cover and for a lease.
    pub(crate) fn request_page(&mut self, exchange: &mut Exchange, plan: &Plan, range_index: usize) {
        let Some(range) = self.ranges.get_mut(range_index) else { return };
        let (start, last_byte) = (range.start, range.last_byte);
        let form = self.proof_nonce.filter(|_| self.is_prover).map_or(self.form, FragmentForm::Proof);
        let lease_s = match plan.push_duration {
            Some(duration) if duration.as_secs() >= LEASE_S.into() => LEASE_S * COMPANION_ROUND_COUNT,
            Some(_) => LEASE_S,
            None => 0,
        };
        // The link's window counts `limit` fragments, so a page asks for few more than it probably has.
        let expected_count = match self.page_count {
            0 if self.is_first_choice => PAGE_LENGTH.into(),
            0 => 0.0,
            _ => range.estimate_length(self.density),
        };
        let limit = PAGE_LENGTH.min((1.5 * expected_count + 4.0) as u16);
        let (limit, lease_s, cover) = match form {
            _ if start != TokenPrefix::MIN => (limit, 0, CoverRequest::default()),
            FragmentForm::Compact => (FIRST_PAGE_LENGTH, lease_s, self.cover),
            // The relay still has the pushes that the compact request asked for.
            _ => (FIRST_PAGE_LENGTH, lease_s, self.cover.without_pushes()),
        };
        range.request_id = match self.is_renewal && form == FragmentForm::Compact {
            true => {
                Some(exchange.submit(Destination::Relay(self.relay), move |_| Request::RenewLease { lease_s, cover }))
            }
            // On a slow link, pages then leave in token order and after the acknowledgements.
            false => submit_authorized_request(exchange, plan, self.relay, start.0[0], move |authorization| {
                Request::Fetch { authorization, start, last_byte, limit, lease_s, cover, form }
            }),
        };
        if range.request_id.is_none() {
            self.cancel_requests(exchange, SourceState::Failed);
        }
    }

    /// Requests the fragment with `prefix`, which the listing has passed.
    pub(crate) fn request_fragment(
        &mut self,
        exchange: &mut Exchange,
        plan: &Plan,
        prefix: TokenPrefix,
        form: FragmentForm,
    ) {
        let (last_byte, cover) = (prefix.0[0], CoverRequest::default());
        let request_id = submit_authorized_request(exchange, plan, self.relay, 0, move |authorization| {
            Request::Fetch { authorization, start: prefix, last_byte, limit: 1, lease_s: 0, cover, form }
        });
        self.lookups.extend(request_id.map(|id| (prefix, (id, false))));
    }

    /// Divides each range that is not being fetched and probably exceeds a page, up to [`MAX_RANGE_COUNT`] ranges.
    pub(crate) fn split_ranges(&mut self) {
        if self.page_count == 0 || self.invalid_page_count > 0 {
            return;
        }
        for index in (0..self.ranges.len()).rev() {
            let TokenRange { start, last_byte, request_id, .. } = self.ranges[index];
            let envelope_count = self.ranges[index].estimate_length(self.density);
            if request_id.is_none() && envelope_count > PAGE_LENGTH.into() {
                let byte_count = usize::from(last_byte - start.0[0]) + 1;
                let max_count = byte_count.min(MAX_RANGE_COUNT.saturating_sub(self.ranges.len()) + 1);
                let part_count = max_count.min((envelope_count / MIN_RANGE_LENGTH).ceil() as usize);
                let get_first_byte = |part: usize| usize::from(start.0[0]) + part * byte_count / part_count;
                let parts = (0..part_count).map(|part| {
                    let mut part_start = TokenPrefix::MIN;
                    part_start.0[0] = get_first_byte(part) as u8;
                    TokenRange::new(part_start.max(start), (get_first_byte(part + 1) - 1) as u8)
                });
                self.ranges.splice(index..=index, parts);
            }
        }
    }

    /// Ends a range with the tokens that start with `last_byte`, unless those are listed or are being fetched.
    pub(crate) fn divide_range(&mut self, last_byte: u8) {
        let index = self.ranges.partition_point(|range| range.last_byte < last_byte);
        if let Some(range) = self.ranges.get_mut(index).filter(|range| range.request_id.is_none())
            && (range.start.0[0]..range.last_byte).contains(&last_byte)
            && self.page_count > 0
            && self.invalid_page_count == 0
        {
            let lower_range = TokenRange::new(std::mem::replace(&mut range.start, TokenPrefix::MIN), last_byte);
            range.start.0[0] = last_byte + 1;
            self.ranges.insert(index, lower_range);
        }
    }

    /// Returns the index of the range that contains `prefix`.
    pub(crate) fn find_range(&self, prefix: TokenPrefix) -> Option<usize> {
        let index = self.ranges.partition_point(|range| range.last_byte < prefix.0[0]);
        self.ranges.get(index).is_some_and(|range| range.start <= prefix).then_some(index)
    }

    /// Records a fragment, with its token prefix if it is valid.
    pub(crate) fn record_fragment(&mut self, prefix: Option<TokenPrefix>) {
        self.is_final &= prefix.is_some();
        self.is_stalled = false;
        if let Some(index) = prefix.and_then(|prefix| self.find_range(prefix)) {
            let lowest_prefix = &mut self.ranges[index].lowest_prefix;
            *lowest_prefix = lowest_prefix.iter().copied().chain(prefix).min();
        }
    }

    /// Handles the event of a request, if it is one of this source's pages or subscriptions.
    pub(crate) fn handle_event(&mut self, exchange: &mut Exchange, request_id: RequestId, kind: &EventKind) {
        if matches!(kind, EventKind::Completed(Response::Hint)) {
            self.hint_age = Some(Duration::ZERO);
        }
        if let Some((&prefix, (_, is_late))) = self.lookups.iter_mut().find(|(_, lookup)| lookup.0 == request_id) {
            match kind {
                EventKind::Late => (*is_late, self.is_stalled) = (true, true),
                EventKind::Completed(Response::FetchEnd { .. } | Response::Refused(Refusal::CatchingUp)) => {
                    self.lookups.remove(&prefix);
                    self.is_stalled = false;
                }
                _ => self.cancel_requests(exchange, SourceState::Failed),
            }
        }
        let Some(index) = self.ranges.iter().position(|range| range.request_id == Some(request_id)) else { return };
        let range = &mut self.ranges[index];
        self.is_stalled = matches!(kind, EventKind::Late);
        if self.is_stalled {
            range.is_late = true;
            return;
        }
        let lowest_prefix = std::mem::replace(range, TokenRange::new(range.start, range.last_byte)).lowest_prefix;
        if std::mem::take(&mut self.is_renewal)
            && matches!(kind, EventKind::Completed(Response::Refused(Refusal::Unauthorized)))
        {
            return;
        }
        self.has_responded |= matches!(kind, EventKind::Completed(_));
        match *kind {
            EventKind::Completed(Response::FetchEnd { fragment_count, next_start, status, hint_age_s }) => {
                self.group_status.get_or_insert(status);
                HintStatus { age: self.hint_age, has_repeated_hint: self.has_repeated_hint } =
                    HintStatus::decode(hint_age_s);
                self.is_final &= status.is_final();
                self.has_loss |= status.get_store_state() == StoreState::Lost;
                self.page_count += 1;
                let is_filtered =
                    next_start == Some(OTHER_HALF_START) && matches!(self.cover.filter(), HalfFilter::PageAndPushes(_));
                self.has_other_half |= is_filtered;
                let Some(next_start) = next_start.filter(|start| !is_filtered && start.0[0] <= range.last_byte) else {
                    self.end_range(index);
                    return;
                };
                self.has_backlog = true;
                self.density = f64::from(fragment_count) / (get_position(next_start) - get_position(range.start));
                self.invalid_page_count += u8::from(lowest_prefix.is_none_or(|prefix| prefix >= next_start));
                if std::mem::replace(&mut range.start, next_start) >= next_start
                    || self.invalid_page_count > MAX_INVALID_PAGE_COUNT
                {
                    self.cancel_requests(exchange, SourceState::Failed);
                }
            }
            EventKind::Completed(Response::Refused(Refusal::Overloaded)) => {
                self.cancel_requests(exchange, SourceState::Overloaded)
            }
            // A relay with an unreadable slot still serves the readable fragments of its other ranges.
            EventKind::Completed(Response::Refused(Refusal::CatchingUp)) => {
                self.has_refused_range = true;
                self.end_range(index);
            }
            _ => self.cancel_requests(exchange, SourceState::Failed),
        }
    }

    fn end_range(&mut self, index: usize) {
        self.ranges.remove(index);
        if self.has_refused_range && self.ranges.is_empty() {
            self.state = SourceState::Failed;
        }
    }

    /// Returns whether more of its listing is expected soon.
    pub(crate) fn is_responsive(&self) -> bool {
        let pages = self.ranges.iter().filter(|range| range.request_id.is_some()).map(|range| range.is_late);
        let mut late_flags = pages.chain(self.lookups.values().map(|&(_, is_late)| is_late)).peekable();
        self.has_work() && !self.is_stalled && (late_flags.peek().is_none() || late_flags.any(|is_late| !is_late))
    }

    /// Returns whether it has yet to serve a part of its listing.
    pub(crate) fn has_work(&self) -> bool {
        !(self.ranges.is_empty() && self.lookups.is_empty() && self.proofs.is_empty())
    }

    /// Returns whether it has listed everything or is expected to.
    pub(crate) fn is_usable(&self) -> bool {
        self.is_responsive() || self.is_finished()
    }

    /// Returns whether the search for an opened envelope can still ask it.
    pub(crate) fn is_unasked_holder(&self) -> bool {
        self.state == SourceState::Unqueried && self.is_likely_holder
    }

    pub(crate) fn is_deferred(&self) -> bool {
        self.state == SourceState::Deferred
    }

    /// Returns whether its remaining pages are overdue.
    pub(crate) fn is_late(&self) -> bool {
        self.has_work() && !self.is_responsive()
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.state == SourceState::Asked && !self.has_work() && self.unknown_key_ids.is_empty()
    }

    pub(crate) fn get_listing(&self) -> Listing {
        match (self.is_finished(), self.has_loss) {
            (false, _) => Listing::Missing,
            (true, true) => Listing::AfterLoss,
            (true, false) => Listing::Complete,
        }
    }

    pub(crate) fn has_complete_listing(&self) -> bool {
        self.get_listing() == Listing::Complete
    }

    /// Returns whether its listing is complete or is expected to be.
    pub(crate) fn may_complete_listing(&self) -> bool {
        self.is_usable() && !self.has_loss
    }

    pub(crate) fn has_final_response(&self) -> bool {
        self.is_finished() && self.is_final
    }

    /// Returns whether its remaining pages may add a fragment to `assembly`.
    pub(crate) fn may_serve(&self, assembly: &Assembly) -> bool {
        self.may_list(assembly.token_id.into()) && !assembly.relays.contains(&self.relay)
    }

    /// Returns whether its remaining pages may have a fragment with `prefix`.
    pub(crate) fn may_list(&self, prefix: TokenPrefix) -> bool {
        self.find_range(prefix).is_some() || self.lookups.contains_key(&prefix) || self.proofs.contains_key(&prefix)
    }

    /// Returns whether the other holders can rely on it for the fragments of a backlog.
    pub(crate) fn can_serve_backlog(&self) -> bool {
        self.is_paging() && self.is_usable() && self.has_verified_fragment
    }

    /// Returns whether it has announced a second page, and has not failed.
    pub(crate) fn is_paging(&self) -> bool {
        self.has_backlog && self.state == SourceState::Asked
    }
}

/// Returns the first byte of `prefix`, with the others as its fraction.
fn get_position(prefix: TokenPrefix) -> f64 {
    u128::from_be_bytes(prefix.0) as f64 / 2_f64.powi(120)
}
