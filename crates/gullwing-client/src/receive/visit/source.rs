//! The storage relays of one visit, and the paging of each.

use std::time::Duration;

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::request::{FragmentForm, MailboxAuthorization, Refusal, Request, Response};
use gullwing_transport::cell::Destination;

use crate::receive::assembler::Assembly;
use crate::receive::plan::Plan;
use crate::routing::{EventKind, Exchange, Overlap, RequestId};

/// The number of fragments requested per page.
pub(crate) const PAGE_LENGTH: u16 = 32;

/// For how long a relay pushes after a fetch. It is the same for all clients, so that it identifies none.
const LEASE_S: u16 = 60;

/// How many pages without a valid fragment in their range a relay may send. Every other page advances past a
/// paid token, so a lying relay cannot prolong a visit at no cost. A compact fragment counts as valid until it
/// makes the visit [restart](Source::restart_in_full_form) the listing, which happens at most once.
const MAX_INVALID_PAGE_COUNT: u8 = 3;

/// How far past the first n relays the holders of an already opened envelope are searched for. A fragment lies
/// further down only after more hedges than this, and anti-entropy deletes it there.
const HEDGE_DEPTH: usize = 2;

/// Submits a request that proves posvisit of the mailbox. Returns `None` if `relay` has left the directory.
pub(crate) fn submit_authorized_request(
    exchange: &mut Exchange,
    plan: &Plan,
    relay: RelayIndex,
    build_request: impl Fn(MailboxAuthorization) -> Request + Send + Sync + 'static,
) -> Option<RequestId> {
    let (key, relay_id) = (plan.key.clone(), plan.directory.get_relay(relay)?.node.id);
    Some(
        exchange.submit(Destination::Relay(relay), move |binding| {
            build_request(key.sign_authorization(&relay_id, &binding))
        }),
    )
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SourceState {
    Unasked,
    /// It is in the deferral of the address, so this visit never asks it.
    Deferred,
    Fetching(RequestId),
    /// The response is overdue, so other relays are asked as if it will not come.
    Late(RequestId),
    /// There is a next page, which has not been requested.
    Paused,
    Finished,
    /// It refused the fetch for lack of capacity. Asking a substitute in an empty poll would multiply the load.
    Overloaded,
    Failed,
}

pub(crate) struct Source {
    pub relay: RelayIndex,
    pub state: SourceState,
    /// Whether a full poll asks it.
    pub is_candidate: bool,
    /// The role in which its operator has just met the client for another address.
    pub overlap: Option<Overlap>,
    /// Whether it is among the first n relays, which hold every envelope that was not hedged.
    pub is_first_choice: bool,
    /// Whether it was recently late or unreachable.
    pub is_silent: bool,
    /// Whether it is worth asking only to give it a receipt and a tombstone.
    pub is_likely_holder: bool,
    /// Whether it has sent a page or a refusal.
    pub has_responded: bool,
    /// The least age in its pages of a hint that a relay outside the first n has a fragment.
    pub hint_age: Option<Duration>,
    /// The cover that its first page asks for.
    pub cover: CoverRequest,
    /// The form in which it is asked to serve fragments.
    pub form: FragmentForm,
    /// All token ids below this one have been listed.
    pub cursor: TokenPrefix,
    /// The lowest valid token prefix from `cursor` that the current page has contained.
    lowest_prefix: Option<TokenPrefix>,
    invalid_page_count: u8,
    /// Whether every page was final and every fragment valid. A put can land behind the cursor until a page is
    /// final, and a fragment that was corrupted in one response may be intact in the next.
    is_final: bool,
}

/// Returns the sources of `plan`, the most likely holders first.
pub(crate) fn list_sources(exchange: &Exchange, plan: &Plan) -> Vec<Source> {
    let fragment_count = usize::from(plan.coding().fragment_count);
    let build_source = |(rank, relay)| Source {
        relay,
        state: if plan.is_deferred(relay) { SourceState::Deferred } else { SourceState::Unasked },
        is_candidate: plan.is_candidate(relay),
        overlap: None,
        is_first_choice: rank < fragment_count,
        is_silent: exchange.is_silent(relay),
        is_likely_holder: rank < fragment_count + HEDGE_DEPTH && !exchange.is_silent(relay),
        has_responded: false,
        hint_age: None,
        cover: CoverRequest::default(),
        form: FragmentForm::Compact,
        cursor: TokenPrefix::MIN,
        lowest_prefix: None,
        invalid_page_count: 0,
        is_final: true,
    };
    plan.list_relays().into_iter().enumerate().map(build_source).collect()
}

impl Source {
    pub(crate) fn request_page(&mut self, exchange: &mut Exchange, plan: &Plan) {
        let (start, form, lease_s) = (self.cursor, self.form, if plan.is_subscription() { LEASE_S } else { 0 });
        let cover = match form {
            _ if start != TokenPrefix::MIN => CoverRequest::default(),
            FragmentForm::Compact => self.cover,
            // The relay still has the pushes that the compact fetch requested.
            FragmentForm::Full => self.cover.without_pushes(),
        };
        let build_request =
            move |authorization| Request::Fetch { authorization, start, limit: PAGE_LENGTH, lease_s, cover, form };
        let request_id = submit_authorized_request(exchange, plan, self.relay, build_request);
        self.state = request_id.map_or(SourceState::Failed, SourceState::Fetching);
    }

    /// Discards the listing so far, so that the mailbox is listed again with manifests.
    pub(crate) fn restart_in_full_form(&mut self, exchange: &mut Exchange) {
        if let SourceState::Fetching(request_id) | SourceState::Late(request_id) = self.state {
            exchange.cancel(request_id);
        }
        (self.form, self.state) = (FragmentForm::Full, SourceState::Paused);
        (self.cursor, self.lowest_prefix) = (TokenPrefix::MIN, None);
    }

    /// Records a fragment, with its token prefix if it is valid.
    pub(crate) fn record_fragment(&mut self, prefix: Option<TokenPrefix>) {
        self.is_final &= prefix.is_some();
        let unlisted_prefix = prefix.filter(|prefix| *prefix >= self.cursor);
        self.lowest_prefix = self.lowest_prefix.into_iter().chain(unlisted_prefix).min();
    }

    /// Handles the event of a request, if it is this source's fetch.
    pub(crate) fn handle_event(&mut self, request_id: RequestId, kind: &EventKind) {
        if self.state != SourceState::Fetching(request_id) && self.state != SourceState::Late(request_id) {
            return;
        }
        self.has_responded |= matches!(kind, EventKind::Completed(_));
        self.state = match *kind {
            EventKind::Fragment(_) => self.state,
            EventKind::Late => SourceState::Late(request_id),
            EventKind::Completed(Response::FetchEnd { next_start, is_final, hint_age_s, .. }) => {
                self.hint_age = (hint_age_s < u16::MAX).then(|| Duration::from_secs(hint_age_s.into()));
                self.is_final &= is_final;
                next_start.map_or(SourceState::Finished, |next_start| self.advance_cursor(next_start))
            }
            EventKind::Completed(Response::Refused(Refusal::Overloaded)) => SourceState::Overloaded,
            EventKind::Completed(_) | EventKind::Failed(_) => SourceState::Failed,
        };
    }

    fn advance_cursor(&mut self, next_start: TokenPrefix) -> SourceState {
        if self.lowest_prefix.take().is_none_or(|prefix| prefix >= next_start) {
            self.invalid_page_count += 1;
        }
        if next_start <= self.cursor || self.invalid_page_count > MAX_INVALID_PAGE_COUNT {
            return SourceState::Failed;
        }
        self.cursor = next_start;
        SourceState::Paused
    }

    /// Returns whether more of its response is expected soon.
    pub(crate) fn is_responsive(&self) -> bool {
        matches!(self.state, SourceState::Fetching(_) | SourceState::Paused)
    }

    /// Returns whether it has responded in full or is expected to.
    pub(crate) fn is_usable(&self) -> bool {
        self.is_responsive() || self.is_finished()
    }

    pub(crate) fn is_deferred(&self) -> bool {
        self.state == SourceState::Deferred
    }

    pub(crate) fn is_late(&self) -> bool {
        matches!(self.state, SourceState::Late(_))
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.state == SourceState::Finished
    }

    pub(crate) fn has_final_response(&self) -> bool {
        self.is_finished() && self.is_final
    }

    /// Returns whether it has sent only valid pages and has more.
    pub(crate) fn has_backlog(&self) -> bool {
        self.cursor != TokenPrefix::MIN && self.invalid_page_count == 0 && !self.is_finished()
    }

    /// Returns whether its remaining pages may add a fragment to `assembly`.
    pub(crate) fn may_serve(&self, assembly: &Assembly) -> bool {
        self.cursor <= assembly.token_id.into() && !assembly.relays.contains(&self.relay)
    }
}
