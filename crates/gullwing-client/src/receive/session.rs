//! One visit to one address, on that address's circuit.

mod compact;
mod deferred_work;
mod selection;

use std::mem;
use std::time::Duration;

use futures::FutureExt as _;
use gullwing_protocol::cover::{CoverFragment, CoverRequest};
use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::request::ServedFragment;
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use tokio::time::{Instant, timeout_at};

use super::acknowledgements::AcknowledgementQueue;
use super::assembler::{Assembler, Assembly, Rejection};
use super::cover;
use super::inbox::{commit_assembly, discard_seals};
use super::plan::{Plan, Scope};
use super::progress::PendingEnvelope;
use super::retry_schedule::RetrySchedule;
use super::sources::{PAGE_LENGTH, Source, SourceState, list_sources};
use super::superseded::record_pending_envelopes;
use crate::Client;
use crate::event::{Delivery, Event};
use crate::history::sort_deliveries;
use crate::routing::{self, CircuitKey, EventKind, Exchange, Overlap, Priority};
use crate::store::StoreError;

/// How long the other pushes of an envelope may take before more relays are asked. It covers a sender's hedge.
const PUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// With this many envelopes in memory, only the relay that is furthest behind is asked for its next page.
const PAGING_WINDOW: usize = 4 * PAGE_LENGTH as usize;

/// The most events that share one transaction.
const MAX_BATCH_LENGTH: usize = 512;

/// The most pending envelopes that are stored per address, at up to k-1 fragments each. With more, no answer counts
/// as final, so the epoch stays open and later polls fetch them again.
const MAX_STORED_PENDING_COUNT: usize = 256;

pub(crate) struct Session<'a> {
    client: &'a Client,
    plan: Plan,
    exchange: Exchange,
    sources: Vec<Source>,
    assembler: Assembler,
    acknowledgements: AcknowledgementQueue,
    delivered: Vec<Delivery>,
    has_unknown_issuer_key: bool,
    /// Whether a relay has answered any request.
    has_response: bool,
    /// Whether any request has failed or been late.
    has_failure: bool,
}

impl<'a> Session<'a> {
    /// Selects the circuit, and sends nothing yet.
    pub(crate) fn open(client: &'a Client, plan: Plan) -> Self {
        let circuit_key = CircuitKey::Mailbox {
            epoch: plan.address.epoch,
            direction: Direction::Receive,
            address: plan.key.address(),
        };
        let priority = if plan.is_explicit || plan.is_near_expiry() {
            Priority::Foreground
        } else {
            plan.progress.starvation.get_priority(plan.now)
        };
        let exchange = match plan.forwarding_phase {
            Some(phase) => client.router().open_exchange_in_phase(circuit_key, phase),
            None => client.router().open_exchange(circuit_key),
        };
        Self {
            client,
            plan,
            exchange: exchange.with_priority(priority),
            sources: Vec::new(),
            assembler: Assembler::default(),
            acknowledgements: AcknowledgementQueue::default(),
            delivered: Vec::new(),
            has_unknown_issuer_key: false,
            has_response: false,
            has_failure: false,
        }
    }

    pub(crate) fn plan(&self) -> &Plan {
        &self.plan
    }

    pub(crate) fn plan_mut(&mut self) -> &mut Plan {
        &mut self.plan
    }

    /// Returns the other role in which the operator of `relay` has just met this client, or is about to.
    pub(crate) fn get_overlap(&self, relay: RelayIndex) -> Option<Overlap> {
        self.exchange.get_overlap(relay)
    }

    /// Fetches, commits and acknowledges what the relays hold now. A subscription will be kept for `push_duration`.
    pub(crate) async fn fetch_messages(
        &mut self,
        deadline: Instant,
        push_duration: Duration,
    ) -> Result<Vec<Delivery>, StoreError> {
        self.load_pending_fragments();
        self.sources = list_sources(&self.exchange, &self.plan);
        self.assign_cover(push_duration)?;
        self.queue_stored_acknowledgements();
        self.run_until_idle(deadline).await?;
        Ok(mem::take(&mut self.delivered))
    }

    fn load_pending_fragments(&mut self) {
        let Plan { progress, key, directory, is_retrying_pending, .. } = &mut self.plan;
        let search_start = is_retrying_pending.then(Instant::now);
        for (relay, fragment) in progress.pending.iter().flat_map(|envelope| envelope.0.clone()) {
            // The fragment is rejected if this directory lacks its issuer key. It must then be fetched again.
            if self.assembler.add_fragment(relay, fragment, key, directory, search_start).is_err() {
                progress.final_relays.remove(&relay);
            }
        }
    }

    /// Returns whether a session with the current directory may find more than this one did.
    pub(crate) fn is_stale(&self) -> bool {
        let placement = self.client.router().get_directory().get_placement(self.plan.address.epoch, self.plan.group);
        let unknown_count = placement
            .preference_list
            .iter()
            .filter(|relay| !self.plan.placement.preference_list.contains(relay))
            .count();
        // A saved message is still seen if the poll overlooked no more relays than may be lost.
        let coding = self.plan.coding();
        let tolerated_count = if self.has_enough_answers() && self.plan.progress.pending.is_empty() {
            coding.fragment_count - coding.required_count
        } else {
            0
        };
        self.has_unknown_issuer_key || unknown_count > tolerated_count.into()
    }

    /// Handles pushes after [`Session::fetch_messages`]. Returns before `deadline` if the link is lost or an
    /// envelope stays incomplete, since both call for a new fetch.
    pub(crate) async fn receive_pushes(&mut self, deadline: Instant) -> Result<(), StoreError> {
        self.acknowledgements.start_batching();
        let pending_count = self.plan.progress.pending.len();
        while self.plan.progress.pending.len() <= pending_count
            && Instant::now() < deadline
            && let Ok(Some(event)) = timeout_at(deadline, self.exchange.wait_for_push()).await
        {
            self.handle_event(event);
            self.run_until_idle(deadline).await?;
        }
        Ok(())
    }

    async fn run_until_idle(&mut self, deadline: Instant) -> Result<(), StoreError> {
        loop {
            self.verify_compact_fragments()?;
            self.commit_changes()?;
            let now = Instant::now();
            self.submit_requests(now, deadline);
            let next_search =
                self.assembler.iter().filter_map(|assembly| assembly.search_start).filter(|start| *start > now).min();
            if now >= deadline || (next_search.is_none() && !self.is_awaiting_answers()) {
                break;
            }
            let timers = next_search
                .into_iter()
                .chain(self.acknowledgements.get_batch_time(now))
                .chain(self.get_fallback_time(now, deadline));
            match timeout_at(timers.fold(deadline, Instant::min), self.wait_for_event()).await {
                Ok(Some(event)) => self.handle_event(event),
                Ok(None) => break,
                Err(_elapsed) => {}
            }
            for _ in 1..MAX_BATCH_LENGTH {
                let Some(Some(event)) = self.wait_for_event().now_or_never() else { break };
                self.handle_event(event);
            }
        }
        self.abandon_unverified_envelopes();
        self.acknowledgements.abandon_requests();
        self.commit_changes()?;
        self.save_deferral()?;
        self.save_progress()
    }

    async fn wait_for_event(&mut self) -> Option<routing::Event> {
        if self.plan.is_subscription { self.exchange.wait_for_push().await } else { self.exchange.next_event().await }
    }

    fn handle_event(&mut self, routing::Event { request_id, destination, kind }: routing::Event) {
        self.has_response |= matches!(kind, EventKind::Completed(_));
        self.has_failure |= matches!(kind, EventKind::Late | EventKind::Failed(_));
        match (destination, kind) {
            (Destination::Relay(relay), EventKind::Fragment(fragment)) => match fragment {
                ServedFragment::Compact(fragment) => self.handle_compact_fragment(relay, fragment),
                ServedFragment::Full(fragment) => self.handle_fragment(relay, *fragment),
                ServedFragment::Cover(fragment) => self.handle_cover_fragment(relay, &fragment),
            },
            (_, kind) => {
                self.sources.iter_mut().for_each(|source| source.handle_event(request_id, &kind));
                self.acknowledgements.handle_event(request_id, &kind);
            }
        }
    }

    fn handle_fragment(&mut self, relay: RelayIndex, fragment: Fragment) {
        let Some(source) = self.sources.iter_mut().find(|source| source.relay == relay) else { return };
        let search_start = get_search_start(&self.plan, source);
        let result =
            self.assembler.add_fragment(relay, fragment, &self.plan.key, &self.plan.directory, Some(search_start));
        source.record_fragment(result.ok().map(Into::into));
        self.has_unknown_issuer_key |= result == Err(Rejection::UnknownIssuerKey);
    }

    fn assign_cover(&mut self, push_duration: Duration) -> Result<(), StoreError> {
        let cover = cover::plan_cover(self.client, &self.plan, push_duration)?;
        // Cover is collected from all its holders like a message, and is not worth a request to an overlapping relay.
        let mut holders = self.sources.iter().filter(|source| source.is_first_choice);
        if holders.all(|source| !source.is_deferred() && self.get_overlap(source.relay).is_none()) {
            self.sources.iter_mut().filter(|source| source.is_first_choice).for_each(|source| source.cover = cover);
        }
        Ok(())
    }

    fn handle_cover_fragment(&mut self, relay: RelayIndex, fragment: &CoverFragment) {
        if let Some(source) =
            self.sources.iter().find(|source| source.relay == relay && source.cover.includes(fragment))
        {
            let id = cover::compute_envelope_id(&self.plan, fragment);
            self.assembler.add_cover_fragment(relay, id, get_search_start(&self.plan, source));
        }
    }

    /// A relay that lacks a real envelope pads its page where the holders do not. That fragment starts no search.
    fn discard_incomplete_cover(&mut self, now: Instant) {
        self.assembler.discard_cover(|assembly| {
            let cover_sources = self.sources.iter().take(self.plan.coding().fragment_count.into());
            let expected_count =
                cover_sources.filter(|source| !source.has_answered && source.may_serve(assembly)).count();
            assembly.search_start <= Some(now)
                && assembly.count_indexes() + expected_count < self.plan.coding().required_count.into()
        });
    }

    /// Commits the new fragments and the results of acknowledgements in one transaction, then reports deliveries.
    fn commit_changes(&mut self) -> Result<(), StoreError> {
        if !self.acknowledgements.should_save_results() && !self.assembler.iter().any(|assembly| assembly.is_modified) {
            return Ok(());
        }
        let now = self.client.router().now();
        let events: Vec<Event> = self.client.store().write(|transaction| {
            self.acknowledgements.save_results(transaction, now)?;
            let modified = self.assembler.iter_mut().filter(|assembly| assembly.is_modified);
            modified
                .map(|assembly| commit_assembly(self.client, transaction, &self.plan, assembly))
                .flatten_ok()
                .try_collect()
        })?;
        let mut deliveries = Vec::new();
        for event in events {
            match event {
                Event::Delivered(delivery) => deliveries.push(delivery),
                event => self.client.emit_event(|| event),
            }
        }
        if !deliveries.is_empty()
            && !self.plan.avoids_reply_guards
            && let Err(error) = self.client.router().record_delivery(self.plan.address.epoch)
        {
            tracing::warn!(%error, "the time of a delivery was not saved");
        }
        sort_deliveries(&mut deliveries);
        for delivery in &deliveries {
            self.client.emit_event(|| Event::Delivered(delivery.clone()));
        }
        if !self.plan.is_subscription {
            self.delivered.extend(deliveries);
        }
        Ok(())
    }

    fn submit_requests(&mut self, now: Instant, deadline: Instant) {
        self.discard_incomplete_cover(now);
        self.select_sources(now);
        self.request_missing_manifests(now, deadline);
        let fragment_count = usize::from(self.plan.coding().fragment_count);
        let assemblies = self.assembler.take_finished_assemblies(|assembly| {
            let is_expected = self.sources.iter().any(|source| source.is_responsive() && source.may_serve(assembly));
            assembly.count_indexes() == fragment_count
                || assembly.search_start.is_none_or(|start| start <= now && !is_expected)
        });
        self.acknowledge_assemblies(assemblies);
        self.acknowledgements.submit_requests(&mut self.exchange, &self.plan, now);
        self.request_next_pages();
    }

    fn request_next_pages(&mut self) {
        if self.acknowledgements.is_full() {
            return;
        }
        // A late relay with a backlog holds the others back too, or its envelopes would overflow the assembler.
        let paging =
            self.sources.iter().filter(|source| source.is_responsive() || (source.is_late() && source.has_backlog()));
        let lowest_cursor = paging.map(|source| source.cursor).min();
        // An unverified envelope counts only for its holders, so invented ones pause no other relay.
        let is_window_open = |relay| {
            let is_counted = |assembly: &&Assembly| !assembly.is_unverified() || assembly.relays.contains(&relay);
            self.assembler.iter().filter(is_counted).count() < PAGING_WINDOW
        };
        for source in self.sources.iter_mut().filter(|source| source.state == SourceState::Paused) {
            if Some(source.cursor) == lowest_cursor || is_window_open(source.relay) {
                source.request_page(&mut self.exchange, &self.plan);
            }
        }
    }

    /// Returns whether to keep waiting. Late relays are awaited only if their answers could change the result.
    fn is_awaiting_answers(&self) -> bool {
        if !self.acknowledgements.is_empty() || self.sources.iter().any(Source::is_responsive) {
            return true;
        }
        let required_count = usize::from(self.plan.coding().required_count);
        let can_be_completed = |assembly: &Assembly| {
            let late_count = self.count_sources(|source| source.is_late() && source.may_serve(assembly));
            assembly.search_start.is_some() && assembly.count_indexes() + late_count >= required_count
        };
        match self.count_sources(Source::is_late) {
            0 => false,
            late_count => {
                late_count >= required_count
                    || !self.has_enough_answers()
                    || self.may_have_hidden_messages()
                    || self.assembler.iter().any(can_be_completed)
            }
        }
    }

    /// Returns whether an honest holder of every saved envelope has listed all its fragments, or is deferred.
    pub(crate) fn has_enough_answers(&self) -> bool {
        match self.plan.scope {
            Scope::Top(relay_count) => self.count_sources(Source::is_finished) >= self.limit_top_count(relay_count),
            Scope::All => self.count_unanswered_candidates() < self.plan.coding().required_count.into(),
        }
    }

    /// Returns whether every envelope that enough relays have listed is also delivered or reported as pending.
    pub(crate) fn is_complete(&self) -> bool {
        self.has_enough_answers() && !self.assembler.has_overflowed()
    }

    fn count_unanswered_candidates(&self) -> usize {
        self.plan.departures.recent_count
            + self.count_sources(|source| source.is_candidate && !source.is_finished() && !source.is_deferred())
    }

    pub(crate) fn count_answers(&self) -> usize {
        self.count_sources(|source| source.has_answered)
    }

    fn count_sources(&self, predicate: impl Fn(&Source) -> bool) -> usize {
        self.sources.iter().filter(|source| predicate(source)).count()
    }

    fn save_progress(&mut self) -> Result<(), StoreError> {
        let plan = &self.plan;
        if plan.scope == Scope::Top(0) {
            return Ok(());
        }
        if self.has_enough_answers() && self.sources.iter().any(|source| source.cover != CoverRequest::default()) {
            cover::record_cover(self.client, plan.address)?;
        }
        let mut progress = plan.progress.clone();
        progress.pending = self.assembler.list_pending_envelopes();
        if self.assembler.has_overflowed() || progress.pending.len() > MAX_STORED_PENDING_COUNT {
            progress.pending.truncate(MAX_STORED_PENDING_COUNT);
            progress.final_relays.clear();
        } else if plan.is_past_cutoff() {
            progress
                .final_relays
                .extend(self.sources.iter().filter(|source| source.has_final_answer()).map(|source| source.relay));
        }
        if progress.pending.is_empty() {
            progress.pending_retry = RetrySchedule::default();
        } else if plan.is_retrying_pending {
            progress.pending_retry.record_attempt(plan.now);
        }
        progress.starvation.record_poll(self.has_enough_answers(), plan.now);
        if plan.scope == Scope::All && self.has_enough_answers() && !self.may_have_hidden_messages() {
            progress.last_full_poll = Some(plan.now);
        }
        if progress.pending != plan.progress.pending {
            self.discard_superseded_envelopes(&mut progress.pending)?;
        }
        let plan = &mut self.plan;
        for envelope in progress.pending.iter().filter(|envelope| !plan.progress.pending.contains(envelope)) {
            self.client.emit_event(|| Event::Pending(envelope.build_report(plan.address.epoch, plan.coding())));
        }
        plan.is_retrying_pending = false;
        plan.save_progress(self.client, progress)
    }

    /// Removes the `pending` envelopes whose messages are delivered. The next visit sends their tombstones.
    fn discard_superseded_envelopes(&mut self, pending: &mut Vec<PendingEnvelope>) -> Result<(), StoreError> {
        let seals = self.client.store().write(|transaction| {
            let seals = record_pending_envelopes(transaction, self.plan.address, pending)?;
            discard_seals(transaction, &self.plan, &seals).map(|()| seals)
        })?;
        for seal in seals {
            self.assembler.remove_assembly(seal.envelope_id, seal.token_id);
            pending.retain(|envelope| envelope.compute_id() != Some(seal.envelope_id));
        }
        Ok(())
    }
}

/// Returns when to ask further relays for an envelope of which `source` has just sent a fragment.
fn get_search_start(plan: &Plan, source: &Source) -> Instant {
    let is_push = plan.is_subscription && source.is_finished();
    Instant::now() + if is_push { PUSH_TIMEOUT } else { Duration::ZERO }
}
