//! One fetch to one address, on that address's circuit.

mod acknowledgement_queue;
mod chaining;
mod commit;
mod compact;
mod cursor;
mod deferred_work;
mod failure;
mod halves;
mod incomplete_cause;
mod interrupted_searches;
mod paging;
mod proofs;
mod range_window;
mod repeated_listings;
mod revocations;
mod rotation;
mod selection;
mod source;
mod stored_progress;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt as _;
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverFragment;
use gullwing_protocol::directory::{Direction, DirectoryView, RelayIndex};
use gullwing_protocol::fragment::{Fragment, VerifiedFragment};
use gullwing_protocol::request::{Response, ServedFragment};
use gullwing_protocol::time::{Phase, Timestamp};
use gullwing_routing::{CircuitKey, Event, EventKind, Exchange, Overlap, RoutingError};
use gullwing_runtime::store::StoreError;
use gullwing_transport::cell::Destination;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::acknowledgement_queue::AcknowledgementQueue;
use self::halves::Halves;
pub(super) use self::halves::receive_pushes;
use self::interrupted_searches::InterruptedSearches;
use self::range_window::RangeWindow;
use self::revocations::LogUpdate;
use self::source::{FetchSource, MAX_RANGE_COUNT, SourceState, list_sources};
use super::assembler::{Assembler, Assembly, Rejection};
use super::cover;
use super::departures::{Departures, has_just_returned};
use super::plan::{Plan, Scope};
use super::poll_gate::MAX_SERIAL_WAIT;
use super::receiver::Receiver;
use super::reply_phase::ReplyPhase;
use super::report::FetchReport;
use super::time_limit::TimeLimit;
use super::withheld_parts::LISTING_CURSORS;
use crate::inbox::EnvelopeSink;

/// How long the other pushes of an envelope may take before more relays are asked. It covers a sender's hedge.
const PUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// The time without a new envelope after which the search that a push started ends.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(30);

/// The time without a response after which a fetch leaves its acknowledgements to a poll that it blocks.
const ACKNOWLEDGEMENT_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The time from the start of its listing for which a poll waits for a late holder of an opened envelope. One that
/// has just failed prolongs the poll by as much.
const LATE_HOLDER_TIMEOUT: Duration = Duration::from_millis(1800);

/// The most events that share one transaction.
const MAX_BATCH_LENGTH: usize = 256;

pub(crate) struct AddressFetch<'a> {
    receiver: &'a Receiver<'a>,
    pub plan: Plan,
    opened_at: Instant,
    /// The repair time from which the departures of `plan` are.
    planned_repair_time: Option<Timestamp>,
    exchange: Exchange,
    halves: Halves<'a>,
    sources: Vec<FetchSource>,
    range_window: RangeWindow,
    /// Present while the listing waits for stored acknowledgements, which it does at most until then.
    listing_time: Option<Instant>,
    /// For each relay, the envelopes that it has proved to have and has then not served.
    erased_proof_counts: BTreeMap<RelayIndex, usize>,
    /// The stored cursor, or the start of the mailbox.
    cursor: TokenPrefix,
    /// The withheld parts that the current listing has contained.
    withheld_prefixes: BTreeSet<TokenPrefix>,
    /// Present while a backlog is being fetched or acknowledged.
    backlog_guard: Option<OwnedMutexGuard<()>>,
    /// The relays that have served a fragment or saved an acknowledgement since the last progress. Any k count as
    /// progress, so that a slow link causes no timeout, and fewer cannot prolong the fetch.
    active_relays: BTreeSet<Destination>,
    assembler: Assembler,
    /// The fragments of envelopes whose search has ended without the proof of a late holder.
    finished_envelopes: BTreeMap<TokenPrefix, Vec<VerifiedFragment>>,
    acknowledgements: AcknowledgementQueue,
    interrupted_searches: InterruptedSearches,
    sink: Box<dyn EnvelopeSink + 'a>,
    reply_phase: ReplyPhase,
    /// When a subscription that pushes keep busy is interrupted, so that the next round renews its lease.
    renewal_time: Option<Instant>,
    /// Whether the directory lacked a middle.
    needs_newer_directory: bool,
    /// When a relay last responded to any request.
    pub last_response_at: Option<Instant>,
    /// Whether any request has failed or been late.
    has_failure: bool,
    /// Whether no guard has accepted or refused a connection for one of its requests.
    pub is_offline: bool,
    /// Whether a first choice has reported that other relays may have fragments.
    has_new_hint: bool,
    /// Whether there were more pending envelopes than can be stored.
    has_unreported_envelopes: bool,
}

impl<'a> AddressFetch<'a> {
    /// Selects the circuit, through `forwarding_phase` or the default one, and sends nothing yet.
    pub(super) fn open(
        receiver: &'a Receiver<'a>,
        plan: Plan,
        forwarding_phase: Option<Phase>,
        reply_phase: ReplyPhase,
    ) -> Self {
        let circuit_key = CircuitKey::Mailbox {
            epoch: plan.address.epoch,
            direction: Direction::Receive,
            address: plan.key.address(),
        };
        let exchange = match forwarding_phase {
            Some(phase) => receiver.router().open_exchange_in_phase(circuit_key, phase),
            None => receiver.router().open_exchange(circuit_key),
        };
        Self::new(receiver, plan, exchange, reply_phase)
    }

    fn new(receiver: &'a Receiver<'a>, plan: Plan, mut exchange: Exchange, reply_phase: ReplyPhase) -> Self {
        exchange.set_priority(plan.get_priority());
        Self {
            receiver,
            sink: receiver.inbox.open_sink(plan.address.mailbox_id),
            renewal_time: plan.push_duration.map(|duration| Instant::now() + duration + 5 * PUSH_TIMEOUT),
            planned_repair_time: plan.progress.repair_time,
            plan,
            opened_at: Instant::now(),
            exchange,
            halves: Halves::default(),
            reply_phase,
            sources: Vec::new(),
            range_window: RangeWindow::default(),
            listing_time: None,
            erased_proof_counts: BTreeMap::new(),
            cursor: TokenPrefix::MIN,
            withheld_prefixes: BTreeSet::new(),
            backlog_guard: None,
            active_relays: BTreeSet::new(),
            assembler: Assembler::default(),
            finished_envelopes: BTreeMap::new(),
            acknowledgements: AcknowledgementQueue::default(),
            interrupted_searches: InterruptedSearches::default(),
            needs_newer_directory: false,
            last_response_at: None,
            has_failure: false,
            is_offline: false,
            has_new_hint: false,
            has_unreported_envelopes: false,
        }
    }

    /// Returns the other role in which the operator of `relay` has just met this client, or is about to.
    pub(crate) fn get_overlap(&self, relay: RelayIndex) -> Option<Overlap> {
        self.exchange.get_overlap(relay)
    }

    /// Fetches, commits and acknowledges what the relays serve on its own circuit.
    async fn list_envelopes(&mut self, limit: TimeLimit) -> Result<(), StoreError> {
        if !self.halves.is_push_only {
            self.sink.start_listing();
        }
        self.wait_for_other_backlog(limit.deadline).await;
        self.load_pending_fragments();
        let cursor = self.receiver.store().read(|transaction| LISTING_CURSORS.get(transaction, &self.plan.address))?;
        self.cursor = cursor.unwrap_or(TokenPrefix::MIN);
        self.sources = list_sources(&self.exchange, &self.plan, self.cursor);
        self.omit_recent_sources();
        self.postpone_listed_sources();
        self.assign_cover()?;
        let entries = mem::take(&mut self.plan.acknowledgements);
        self.queue_stored_acknowledgements(entries);
        self.postpone_listing(limit.deadline);
        self.run_until_idle(limit).await?;
        self.record_listings();
        Ok(())
    }

    pub(super) fn build_report(&self) -> FetchReport {
        let is_settled = self.has_settled_envelopes() && !self.has_departed_holders();
        let is_complete = is_settled && self.has_enough_responses();
        let is_searched = is_complete
            || (is_settled
                && self.plan.scope == Scope::All
                && self.has_few_candidates_except(FetchSource::is_finished));
        let answer_count = self.count_sources(|source| source.has_responded);
        let incomplete_cause = (!is_complete).then(|| self.find_incomplete_cause());
        FetchReport { is_complete, is_searched, incomplete_cause, answer_count, ..FetchReport::default() }
    }

    /// Returns whether a fetch with the current directory and progress may find more than this one did.
    pub(crate) fn is_stale(&self) -> bool {
        let placement = self.receiver.router().get_directory().get_placement(self.plan.address.epoch, self.plan.group);
        let is_unknown = |relay: &&RelayIndex| !self.plan.placement.preference_list.contains(relay);
        let unknown_count = placement.preference_list.iter().filter(is_unknown).count();
        // A saved message is still seen if the poll overlooked no more relays than may be lost.
        let coding = self.plan.coding();
        let tolerated_count = if self.has_enough_responses() && self.plan.progress.pending.is_empty() {
            coding.fragment_count - coding.required_count
        } else {
            0
        };
        // A fetch without a relay to ask has met no guard, and so has not heard of a newer directory.
        self.sources.is_empty()
            || self.needs_newer_directory
            || (self.plan.progress.repair_time.is_some() && !self.plan.departures.may_hide_messages)
            || self.has_unknown_key(&self.plan.directory)
            || unknown_count > tolerated_count.into()
    }

    pub(super) fn has_response(&self) -> bool {
        self.last_response_at.is_some()
    }

    /// Returns whether both `directory` and that of the plan lack the issuer key of a served fragment.
    pub(super) fn has_unknown_key(&self, directory: &DirectoryView) -> bool {
        self.sources.iter().flat_map(|source| &source.unknown_key_ids).any(|id| directory.get_issuer_key(id).is_none())
    }

    /// Handles the pushes of a subscription until `end` completes. Returns earlier if the link is lost or an envelope
    /// stays incomplete, since both call for a new fetch.
    async fn receive_own_pushes(&mut self, end: impl Future<Output = ()>) -> Result<(), StoreError> {
        let (pending_count, mut end) = (self.plan.progress.pending.len(), pin!(end));
        while self.plan.is_subscription() && self.plan.progress.pending.len() <= pending_count {
            let event = tokio::select! {
                biased;
                () = &mut end => None,
                event = self.exchange.wait_for_push() => event,
            };
            let Some(event) = event else { break };
            self.acknowledgements.start_batching();
            self.handle_event(event);
            Box::pin(self.run_until_idle(TimeLimit::new(SEARCH_TIMEOUT, true))).await?;
        }
        Ok(())
    }

    async fn run_until_idle(&mut self, mut limit: TimeLimit) -> Result<(), StoreError> {
        let (mut saved_deferral, mut log_update, mut is_busy) = (None, LogUpdate::Complete, false);
        let mut deferral_time =
            self.plan.deferral.as_ref().map(|deferral| Instant::now() + deferral.get_remaining_delay(self.receiver));
        loop {
            self.verify_compact_fragments().await?;
            self.verify_proofs();
            if self.has_complete_envelope() {
                if log_update == LogUpdate::Complete {
                    log_update = Box::pin(self.update_revocations(&mut limit)).await;
                }
                if !self.prepare_commit(log_update) {
                    break;
                }
            }
            if self.commit_changes()? || self.active_relays.len() >= self.plan.coding().required_count.into() {
                self.active_relays.clear();
                limit.record_progress();
            }
            if log_update == LogUpdate::Complete && self.retry_unattributed_envelopes() {
                continue;
            }
            self.enforce_capacity();
            self.lock_backlog(limit.deadline).await;
            let (now, deadline) = (Instant::now(), limit.deadline);
            self.submit_requests(now, deadline, is_busy)?;
            if !self.expects_backlog() {
                self.sink.end_listing();
            }
            let next_search =
                self.assembler.iter().filter_map(|assembly| assembly.search_start).filter(|start| *start > now).min();
            let is_renewal_due = self.renewal_time.is_some_and(|time| time <= now)
                && !self.sources.iter().any(FetchSource::is_responsive);
            let receipt_deadline = self.find_receipt_deadline().filter(|time| *time > now);
            let is_idle = receipt_deadline.is_none()
                && next_search.is_none()
                && self.acknowledgements.is_empty()
                && !self.is_awaiting_pages();
            if is_idle && self.restart_resumed_listing() {
                continue;
            }
            let stall_time = self.get_stall_time().filter(|_| next_search.is_none());
            let is_blocking = stall_time.is_some_and(|time| time <= now) && self.receiver.poll_gate.has_blocked_poll();
            let hand_off_time = self.get_hand_off_time();
            if now >= deadline.min(hand_off_time.unwrap_or(deadline)) || is_renewal_due || is_idle || is_blocking {
                break;
            }
            let batch_time = self.acknowledgements.get_batch_time(now);
            let gate_check_time = stall_time.map(|time| time.max(now + MAX_SERIAL_WAIT));
            // The deferred fetch must not wait for the late relays of this one.
            if !self.sources.iter().any(FetchSource::is_responsive)
                && deferral_time.take_if(|time| *time <= now).is_some()
            {
                self.save_deferral()?;
                saved_deferral = self.plan.deferral.clone().filter(|deferral| !deferral.withholds_acknowledgements);
            }
            let deferral_time = deferral_time.filter(|time| *time > now);
            let timers = [
                deferral_time,
                next_search,
                receipt_deadline,
                batch_time,
                self.listing_time,
                gate_check_time,
                hand_off_time,
                self.get_fallback_time(now, deadline),
                is_busy.then_some(now),
            ];
            let wake_time = timers.into_iter().flatten().fold(deadline, Instant::min);
            match timeout_at(wake_time, self.wait_for_event()).await {
                Ok(Some(event)) => self.handle_event(event),
                Ok(None) if is_busy => {}
                Ok(None) if batch_time.is_some() && !self.plan.is_subscription() => sleep_until(wake_time).await,
                Ok(None) => break,
                Err(_elapsed) => {}
            }
            is_busy = (1..MAX_BATCH_LENGTH).all(|_| {
                self.wait_for_event().now_or_never().flatten().map(|event| self.handle_event(event)).is_some()
            });
        }
        self.acknowledgements.abandon_requests(self.interrupted_searches.take_entries());
        self.commit_changes()?;
        self.save_unfinished_manifests()?;
        self.abandon_unverified_envelopes();
        self.restart_resumed_listing();
        if !self.expects_other_half() {
            self.sink.end_listing();
        }
        (self.backlog_guard, self.listing_time) = (None, None);
        self.finished_envelopes.clear();
        // A pushed envelope is treated like cover, even after a backlog.
        self.sources.iter_mut().for_each(|source| source.has_backlog = false);
        // A partial fetch does not complete a deferral that has ended.
        let may_save_deferral = self.plan.deferral.is_some() || !self.is_partial();
        if may_save_deferral && (saved_deferral.is_none() || saved_deferral != self.plan.deferral) {
            self.save_deferral()?;
        }
        self.save_progress()
    }

    async fn wait_for_event(&mut self) -> Option<Event> {
        if self.plan.is_subscription() { self.exchange.wait_for_push().await } else { self.exchange.next_event().await }
    }

    fn handle_event(&mut self, Event { request_id, destination, kind }: Event) {
        if matches!(kind, EventKind::Completed(_)) && self.last_response_at.replace(Instant::now()).is_none() {
            // A failure before the first response may have been that of the guard or the middles.
            let failed_sources = self.sources.iter_mut().filter(|source| source.state == SourceState::Failed);
            failed_sources.for_each(|source| source.state = SourceState::Unqueried);
        }
        if matches!(kind, EventKind::Fragment(_) | EventKind::Completed(Response::Saved)) {
            self.active_relays.insert(destination);
        }
        self.has_failure |= matches!(kind, EventKind::Late | EventKind::Failed(_));
        self.end_omissions_after_failure();
        self.is_offline |= matches!(kind, EventKind::Failed(RoutingError::NoGuard | RoutingError::Version(_)));
        self.needs_newer_directory |= matches!(kind, EventKind::Failed(RoutingError::NoMiddle));
        if matches!(&kind, EventKind::Failed(error) if error.is_guard_failure()) {
            // A request to a substitute would dial the same guards again.
            let unqueried_sources = self.sources.iter_mut().filter(|source| source.state == SourceState::Unqueried);
            unqueried_sources.for_each(|source| source.state = SourceState::Failed);
        }
        match (destination, kind) {
            (Destination::Relay(relay), EventKind::Fragment(fragment)) => match fragment {
                ServedFragment::Compact(fragment) => self.handle_compact_fragment(relay, fragment),
                ServedFragment::Full(fragment) => self.handle_fragment(relay, *fragment),
                ServedFragment::Proof(proof) => self.handle_proof(relay, proof),
                ServedFragment::Cover(fragment) => self.handle_cover_fragment(relay, &fragment),
            },
            (_, kind) => {
                for source in self.sources.iter_mut().filter(|source| Destination::Relay(source.relay) == destination) {
                    source.handle_event(&mut self.exchange, request_id, &kind);
                }
                let router = self.receiver.router();
                self.acknowledgements.handle_event(router, &mut self.exchange, &self.plan, request_id, &kind);
            }
        }
    }

    fn handle_fragment(&mut self, relay: RelayIndex, fragment: Fragment) {
        let Some(source) = self.sources.iter_mut().find(|source| source.relay == relay) else { return };
        let search_start = get_search_start(&self.plan, source, fragment.manifest.public.token.compute_id().into());
        let key_id = fragment.manifest.public.token.issuer_key_id;
        let result =
            self.assembler.add_fragment(relay, fragment, &self.plan.key, &self.plan.directory, Some(search_start));
        source.record_fragment(result.ok().map(Into::into));
        source.has_verified_fragment = result.is_ok();
        source.unknown_key_ids.extend((result == Err(Rejection::UnknownIssuerKey)).then_some(key_id));
    }

    fn handle_cover_fragment(&mut self, relay: RelayIndex, fragment: &CoverFragment) {
        if let Some(source) =
            self.sources.iter().find(|source| source.relay == relay && source.cover.includes(fragment))
        {
            let id = cover::compute_envelope_id(&self.plan, self.halves.cover_half, fragment);
            self.assembler.add_cover_fragment(relay, id, get_search_start(&self.plan, source, TokenPrefix::MIN));
        }
    }

    /// A relay that lacks a real envelope pads its page where the holders do not. That fragment starts no search.
    fn discard_incomplete_cover(&mut self, now: Instant) {
        self.assembler.discard_cover(|assembly| {
            let cover_sources = self.sources.iter().take(self.plan.coding().fragment_count.into());
            let expected_count = cover_sources
                .filter(|source| source.page_count == 0 && !assembly.relays.contains(&source.relay))
                .count();
            assembly.search_start <= Some(now)
                && assembly.count_indexes() + expected_count < self.plan.coding().required_count.into()
        });
    }

    /// Keeps the envelopes that the running listings can still complete in preference to the others.
    fn enforce_capacity(&mut self) {
        let required_count = usize::from(self.plan.coding().required_count);
        self.assembler.enforce_capacity(|assembly| {
            let sources = self.sources.iter().filter(|source| source.may_serve(assembly));
            [sources.clone().count(), sources.filter(|source| source.is_responsive()).count()]
                .map(|expected_count| required_count.min(assembly.count_indexes() + expected_count))
        });
    }

    /// If `is_busy`, events are waiting for the CPU.
    fn submit_requests(&mut self, now: Instant, deadline: Instant, is_busy: bool) -> Result<(), StoreError> {
        if self.update_postponement(now) {
            return self.acknowledgements.submit_requests(
                self.receiver,
                &mut self.exchange,
                &self.plan,
                (false, false),
                now,
            );
        }
        self.discard_incomplete_cover(now);
        self.request_passed_envelopes();
        self.select_sources(now);
        self.request_missing_manifests(now, deadline);
        let (fragment_count, is_rebuilding) = (usize::from(self.plan.coding().fragment_count), self.is_rebuilding(now));
        let assemblies = self.assembler.take_finished_assemblies(|assembly| {
            let is_expected = (is_rebuilding && self.sources.iter().any(FetchSource::is_unasked_holder))
                || self.sources.iter().any(|source| source.is_responsive() && source.may_serve(assembly));
            assembly.count_indexes() == fragment_count
                || assembly.search_start.is_none_or(|start| start <= now && !is_expected)
        });
        // Cover counts too, or a middle could recognize a message by delaying one page.
        for assembly in assemblies.iter().filter(|assembly| assembly.count_indexes() < fragment_count) {
            for source in self.sources.iter_mut().filter(|source| source.is_likely_holder && source.may_serve(assembly))
            {
                source.may_earn_receipt = true;
            }
        }
        self.keep_finished_envelopes(&assemblies);
        self.acknowledge_assemblies(assemblies);
        self.continue_searches();
        let is_paging = self.sources.iter().any(|source| source.has_backlog && source.is_responsive());
        // Signing them takes a third of the CPU time of a backlog, so deliveries come first.
        if !(is_paging && is_busy) {
            let is_link_fast = self.range_window.range_count >= MAX_RANGE_COUNT;
            self.acknowledgements.submit_requests(
                self.receiver,
                &mut self.exchange,
                &self.plan,
                (is_paging, is_link_fast),
                now,
            )?;
        }
        self.backlog_guard.take_if(|_| !is_paging && !self.acknowledgements.has_unsent_entries());
        self.request_next_pages(now, deadline);
        Ok(())
    }

    /// Returns from when a poll counts as stalled, if only acknowledgements are outstanding. Those to holders that have
    /// just failed are repeated until the timeout.
    fn get_stall_time(&self) -> Option<Instant> {
        let is_acknowledging = !self.plan.is_subscription() && !self.is_awaiting_pages();
        is_acknowledging.then(|| self.last_response_at.unwrap_or(self.opened_at) + ACKNOWLEDGEMENT_STALL_TIMEOUT)
    }

    /// Returns until when a poll waits for late holders. Their peers' tombstones erase their fragments before the next
    /// poll, and a relay gets a receipt only for a fragment that it has served. A subscription receives the page anyway.
    fn find_receipt_deadline(&self) -> Option<Instant> {
        let late_sources = self.sources.iter().filter(|source| source.is_late() && source.may_earn_receipt);
        let start_time = late_sources.filter_map(|source| source.started_at).max()?;
        (!self.plan.is_subscription()).then(|| start_time + LATE_HOLDER_TIMEOUT)
    }

    /// Returns whether a listing is unfinished. Late relays are awaited only if their responses could change the result.
    fn is_awaiting_pages(&self) -> bool {
        if self.sources.iter().any(FetchSource::is_responsive) {
            return true;
        }
        let required_count = usize::from(self.plan.coding().required_count);
        match self.count_sources(FetchSource::is_late) {
            0 => false,
            late_count => {
                let can_become_complete =
                    !(self.sources.iter().any(|source| source.is_postponed) && self.has_departed_holders());
                late_count >= required_count
                    || (can_become_complete && (!self.has_enough_responses() || self.may_have_hidden_messages()))
                    || self.can_late_sources_complete_envelope()
            }
        }
    }

    /// Returns whether further messages are likely, so that a follower should withhold the others for their order. Members
    /// that are silent while others respond are no such sign.
    fn expects_backlog(&self) -> bool {
        let may_be_delayed = || {
            !self.has_response()
                || self.sources.iter().any(|source| source.is_late() && source.has_backlog)
                || self.can_late_sources_complete_envelope()
        };
        self.sources.iter().any(FetchSource::is_responsive)
            || self.is_resuming()
            || self.expects_other_half()
            || self.listing_time.is_some()
            || (!self.has_enough_responses() && may_be_delayed())
    }

    fn can_late_sources_complete_envelope(&self) -> bool {
        self.assembler.iter().filter(|assembly| assembly.search_start.is_some()).any(|assembly| {
            let late_count = self.count_sources(|source| source.is_late() && source.may_serve(assembly));
            assembly.count_indexes() + late_count >= self.plan.coding().required_count.into()
        })
    }

    /// Returns whether an honest holder of every saved envelope has listed all its fragments, now or recently, or is deferred.
    fn has_enough_responses(&self) -> bool {
        match self.plan.scope {
            Scope::Top(relay_count) => {
                self.count_sources(FetchSource::has_complete_listing) + self.count_omitted_sources()
                    >= self.limit_top_count(relay_count)
            }
            Scope::All => self.has_few_candidates_except(FetchSource::has_complete_listing),
        }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.has_enough_responses() && self.has_settled_envelopes()
    }

    /// Returns whether no envelope is omitted, and every listed one is delivered and erased, or reported as pending.
    fn has_settled_envelopes(&self) -> bool {
        !self.is_partial()
            && !self.assembler.has_overflowed()
            && !self.has_unreported_envelopes
            && !self.has_unerased_envelope(false)
            && self.list_envelope_lookups().next().is_none()
    }

    /// Returns whether k holders of an envelope have not confirmed its deletion. Cover counts, or a guard could drop the
    /// acknowledgements and recognize a message by the retry.
    pub(super) fn has_failed_acknowledgements(&self) -> bool {
        self.has_unerased_envelope(true)
    }

    /// That includes an opened envelope whose acknowledgements are not queued, because the time ended during its search.
    fn has_unerased_envelope(&self, includes_cover: bool) -> bool {
        let is_searched = |assembly: &Assembly| {
            assembly.is_opened() && !assembly.is_withheld && (includes_cover || !assembly.is_cover())
        };
        self.acknowledgements.has_unerased_envelope(&self.plan, includes_cover)
            || self.assembler.iter().any(is_searched)
    }

    /// Examines the inactive members that have not listed their fragments.
    fn find_departures(&self) -> Departures {
        self.find_departures_except(FetchSource::has_complete_listing)
    }

    fn find_departures_except(&self, predicate: impl Fn(&FetchSource) -> bool) -> Departures {
        let sources = self.sources.iter().filter(|source| !source.is_candidate && predicate(source));
        let directory = &self.plan.directory;
        let silent_sources = self.sources.iter().filter(|source| {
            !(source.state == SourceState::Unqueried || source.is_deferred() || source.has_complete_listing())
                && directory.get_relay(source.relay).is_some_and(|entry| has_just_returned(directory, entry))
        });
        let repair_time = self.find_repair_time();
        if sources.clone().chain(silent_sources.clone()).next().is_none() && repair_time == self.planned_repair_time {
            return self.plan.departures;
        }
        self.plan.find_departures(
            |relay| sources.clone().any(|source| source.relay == relay),
            |relay| silent_sources.clone().any(|source| source.relay == relay),
            repair_time,
        )
    }

    /// Returns the greatest repair time that two operators have reported, or that of the only one.
    fn find_repair_time(&self) -> Option<Timestamp> {
        if !self.plan.departures.needs_repair_time {
            return None;
        }
        let get_operator =
            |source: &FetchSource| self.plan.directory.get_relay(source.relay).map(|entry| entry.operator);
        let (calendar, epoch) = (self.plan.directory.parameters().calendar, self.plan.address.epoch);
        let reports = self
            .sources
            .iter()
            .filter_map(|source| Some((source.group_status?.get_repair_time(calendar, epoch), get_operator(source))));
        let Some((greatest_time, operator)) = reports.clone().max() else { return self.planned_repair_time };
        reports.filter(|report| report.1 != operator).map(|(time, _)| time).max().or(Some(greatest_time))
    }

    /// Returns whether inactive members may hide a message, whatever the deferred ones answer.
    pub(super) fn has_departed_holders(&self) -> bool {
        self.find_departures_except(|source| source.has_complete_listing() || source.is_deferred()).may_hide_messages
    }

    /// Returns whether fewer than k possible holders are neither `is_listed` nor deferred.
    fn has_few_candidates_except(&self, is_listed: impl Fn(&FetchSource) -> bool) -> bool {
        self.count_unlisted_candidates(is_listed) < self.plan.coding().required_count.into()
    }

    fn count_unlisted_candidates(&self, is_listed: impl Fn(&FetchSource) -> bool) -> usize {
        self.find_departures().unconfirmed_count
            + self.count_sources(|source| source.is_candidate && !is_listed(source) && !source.is_deferred())
    }

    fn count_sources(&self, predicate: impl Fn(&FetchSource) -> bool) -> usize {
        self.sources.iter().filter(|source| predicate(source)).count()
    }
}

/// Returns when to ask further relays for the envelope with `prefix`, of which `source` has just sent a fragment.
fn get_search_start(plan: &Plan, source: &FetchSource, prefix: TokenPrefix) -> Instant {
    let is_push = plan.is_subscription() && source.find_range(prefix).is_none();
    Instant::now() + if is_push { PUSH_TIMEOUT } else { Duration::ZERO }
}
