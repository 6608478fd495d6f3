//! The assignment of a sealed message's fragments to storage relays.
//!
//! An assignment is stored before its put is submitted, in the transaction that reads the earlier ones. So every attempt
//! knows which index a relay may have, also after a crash and beside another process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, RelayIndex};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::placement::Placement;
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::{CircuitKey, Event, EventKind, Exchange, RequestId, Router};
use gullwing_runtime::store::{Store, StoreError, Transaction};
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::candidates::{Candidate, rank_candidates};
use super::progress::{EnvelopeProgress, PROGRESS, UploadState, delete_progress};
use super::{OutgoingMessage, PutError, Saved, SendError, is_epoch_usable};
use crate::receive::visibility::{get_max_unknown_count, list_unknown_relays};

/// The time from a seal's first put until the first of the n-k reserved relays may get a duplicate. It leaves a send
/// with the default timeout the time to use that relay.
const FIRST_RELEASE_DELAY: Duration = Duration::from_secs(25);
/// The time until each further one may.
const RELEASE_INTERVAL: Duration = Duration::from_secs(15);
/// The time from the start of an attempt until an unused spare may get another index. A dishonest middle may have sent it
/// its own, but by then the puts that this middle has withheld have been repeated through others.
const SPARE_RELEASE_DELAY: Duration = Duration::from_secs(2);
/// The time between the hedges of an upload that starts after the last release, with k holders of each envelope.
const RESUMED_HEDGE_INTERVAL: Duration = Duration::from_secs(3);
/// The time with fewer than k indexes after which an envelope's holders may mark it as an abandoned seal, with a margin.
const STALL_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct FragmentPosition {
    envelope_index: usize,
    fragment_index: u8,
}

#[derive(Debug, Clone, Copy)]
struct Put {
    position: FragmentPosition,
    relay: Candidate,
    is_late: bool,
    /// Whether no earlier put of the envelope, in any attempt, went to `relay`.
    is_first: bool,
    /// The relay to which the middle sends it if `relay` is late.
    spare: Option<Candidate>,
}

pub(super) enum UploadOutcome {
    Saved(Saved),
    /// The seal is discarded, because a token had paid for another envelope.
    TokenReused,
    /// A relay that had acknowledged a fragment became inactive during the upload.
    HolderDeparted,
}

/// One attempt's puts. Dropping it before the message is saved stores the acknowledgements so far.
pub(super) struct Upload<'a> {
    router: &'a Router,
    store: &'a dyn Store,
    message: &'a OutgoingMessage<'a>,
    progress: UploadState,
    /// False until [`Self::store_seal`] has committed a new seal.
    is_stored: bool,
    coding: Coding,
    exchange: Exchange,
    directory: Arc<DirectoryView>,
    /// When `directory` may be outdated, by the calendar clock, which also advances while the device is suspended.
    staleness_time: Timestamp,
    placement: Arc<Placement>,
    /// See [`list_unknown_relays`].
    unknown_relays: BTreeMap<RelayIndex, Instant>,
    puts: BTreeMap<RequestId, Put>,
    /// The indexes of the envelopes that may need further puts.
    due_envelopes: BTreeSet<usize>,
    /// The envelope indexes and relays of the puts that failed in this attempt.
    failures: BTreeSet<(usize, RelayIndex)>,
    /// The envelope indexes and relays of the puts that have left no fragment: the relay refused, or the guard had
    /// reported it as silent before its first put.
    unstored_puts: BTreeSet<(usize, RelayIndex)>,
    /// The spares that by their middle's account have been sent their fragment in this attempt.
    sent_spares: Vec<RelayIndex>,
    /// Whether this upload has assigned the spares, and so gets those accounts.
    has_spare_reports: bool,
    /// Until when the unused spares stay assigned.
    spare_release_time: Option<Instant>,
    /// When each relay that is still reserved for repairs is released, the latest first.
    release_times: Vec<Instant>,
    relays_refusing_token: BTreeSet<RelayIndex>,
    /// Whether more of those than may be dishonest suffice to discard the seal: one has proved that its token was reused,
    /// or the other relays are too few to save it.
    trusts_token_refusals: bool,
    /// See [`RESUMED_HEDGE_INTERVAL`].
    resumed_hedge_time: Option<Instant>,
    /// The relays that have refused a fragment because they have reserved another index for a repair.
    reserving_relays: BTreeSet<RelayIndex>,
    /// For each envelope that has not had k acknowledgements, from when it counts as stalled. `None` before the first.
    stall_times: BTreeMap<usize, Option<Instant>>,
    last_error: PutError,
}

impl<'a> Upload<'a> {
    pub(crate) fn new(
        router: &'a Router,
        store: &'a dyn Store,
        message: &'a OutgoingMessage<'a>,
        mut progress: UploadState,
    ) -> Self {
        let (epoch, manifest, directory) = (progress.epoch, progress.get_first_manifest(), router.get_directory());
        let key = CircuitKey::Mailbox { epoch, direction: Direction::Send, address: manifest.private.address };
        let exchange = router.open_exchange_in_half(key, message.guard_half);
        let placement = directory.get_placement(epoch, manifest.public.group);
        let (now, coding) = (router.now(), directory.parameters().coding);
        let genesis_time = router.genesis().directory.timestamp;
        let unknown_relays = list_unknown_relays(&directory, epoch, manifest.public.group, genesis_time, now)
            .into_iter()
            .map(|(relay, time)| (relay, Instant::now() + time.saturating_duration_since(now)))
            .collect();
        progress.remove_departed_holders(&directory);
        // A time in the future is from a clock that has been corrected since.
        let first_put_time = progress.first_put_time.unwrap_or(now).min(now);
        progress.first_put_time = Some(first_put_time);
        let release_times: Vec<_> = (0..coding.fragment_count - coding.required_count)
            .rev()
            .map(|position| first_put_time + FIRST_RELEASE_DELAY + RELEASE_INTERVAL * position.into())
            .filter(|&time| time > now)
            .map(|time| Instant::now() + time.saturating_duration_since(now))
            .collect();
        let has_enough_holders =
            |envelope: &EnvelopeProgress| envelope.holders.iter().flatten().count() >= coding.required_count.into();
        let resumed_hedge_time = (release_times.is_empty() && progress.envelopes.iter().all(has_enough_holders))
            .then(|| Instant::now() + RESUMED_HEDGE_INTERVAL);
        let stall_time = Instant::now() + (first_put_time + STALL_DURATION).saturating_duration_since(now);
        let stall_times = (progress.envelopes.iter().enumerate())
            .filter(|(_, envelope)| !has_enough_holders(envelope))
            .map(|(index, envelope)| (index, envelope.holders.iter().any(Option::is_some).then_some(stall_time)))
            .collect();
        // If every address has the same relays, most reused tokens have paid for another one, which leaves no proof.
        let count_relays =
            |direction| directory.get_active_relays(OperatorClass { phase: epoch.phase(), direction }).len();
        let relay_count = count_relays(Direction::Send) + count_relays(Direction::Receive);
        let trusts_token_refusals = relay_count <= placement.preference_list.len();
        let spare_release_time = progress.envelopes[0].has_spares().then(|| Instant::now() + SPARE_RELEASE_DELAY);
        Self {
            router,
            store,
            message,
            due_envelopes: (0..progress.envelopes.len()).collect(),
            progress,
            is_stored: true,
            coding,
            exchange,
            staleness_time: now + directory.parameters().directory_interval(),
            directory,
            placement,
            unknown_relays,
            puts: BTreeMap::new(),
            failures: BTreeSet::new(),
            unstored_puts: BTreeSet::new(),
            sent_spares: Vec::new(),
            has_spare_reports: false,
            spare_release_time,
            release_times,
            resumed_hedge_time,
            relays_refusing_token: BTreeSet::new(),
            trusts_token_refusals,
            reserving_relays: BTreeSet::new(),
            stall_times,
            last_error: PutError::TooFewRelays,
        }
    }

    /// Stores a new seal with its first assignments, in one transaction, and submits their puts. Returns `None` unless
    /// `accept_seal` returns true in that transaction.
    pub(crate) fn store_seal(
        mut self,
        accept_seal: impl FnOnce(&mut dyn Transaction) -> Result<bool, SendError> + Send,
    ) -> Result<Option<Self>, SendError> {
        let (positions, candidates) = (self.take_due_positions(), self.rank_candidates());
        let mut new_puts = self.assign_fragments(positions, &candidates);
        self.assign_spares(&mut new_puts, &candidates);
        (self.is_stored, self.has_spare_reports) = (false, true);
        self.is_stored = self.store.write(|transaction| {
            let is_accepted = accept_seal(transaction)?;
            is_accepted.then(|| PROGRESS.put(transaction, &self.message.id, &self.progress)).transpose()?;
            Ok::<_, SendError>(is_accepted)
        })?;
        Ok(self.is_stored.then(|| {
            self.submit_puts(new_puts);
            self
        }))
    }

    /// Returns [`UploadOutcome::TokenReused`] only if `allows_reseal`.
    pub(crate) async fn run(mut self, allows_reseal: bool) -> Result<UploadOutcome, SendError> {
        let has_earlier_holders =
            self.progress.envelopes.iter().flat_map(|envelope| &envelope.holders).any(Option::is_some);
        self.submit_missing_fragments()?;
        let mut has_reuse_report = false;
        while !self.is_saved()
            && !self.is_epoch_closed()
            && let Some(event) = self.wait_for_event().await?
        {
            self.handle_event(event);
            has_reuse_report |= matches!(self.last_error, PutError::Refused(Refusal::TokenReused));
            if allows_reseal && has_reuse_report && self.is_token_refused() {
                break;
            }
        }
        self.trusts_token_refusals |= !self.is_saved();
        if allows_reseal && has_reuse_report && self.is_token_refused() {
            self.save_progress()?;
            return Ok(UploadOutcome::TokenReused);
        }
        if self.is_saved() {
            if let Some(time) = self.find_visibility_time() {
                self.save_progress()?;
                sleep_until(time).await;
            }
            if has_earlier_holders || self.router.now() >= self.staleness_time {
                self.save_progress()?;
                self.update_directory().await?;
            }
            self.progress.remove_departed_holders(&self.router.get_directory());
            let summary = self.progress.build_summary();
            return Ok(if self.is_saved() { UploadOutcome::Saved(summary) } else { UploadOutcome::HolderDeparted });
        }
        Err(SendError::Unacknowledged {
            acknowledged_count: self.progress.get_acknowledged_count(),
            fragment_count: self.coding.fragment_count,
            cause: self.last_error.clone(),
        })
    }

    /// Returns until when a complete poll could miss an envelope, because it omits too many of the holders.
    fn find_visibility_time(&self) -> Option<Instant> {
        let find_time = |envelope: &EnvelopeProgress| {
            let holders = envelope.holders.iter().flatten().filter_map(|id| self.directory.find_relay(id));
            let times = holders.filter_map(|entry| self.unknown_relays.get(&entry.index).copied());
            times.sorted().nth_back(get_max_unknown_count(self.coding))
        };
        self.progress.envelopes.iter().filter_map(find_time).max()
    }

    /// Waits until the directory is current or is the guard's, so that it shows which earlier holders have left.
    async fn update_directory(&mut self) -> Result<(), SendError> {
        let directory = self.router.get_directory();
        if self.router.now() < directory.timestamp() + directory.parameters().directory_interval() {
            return Ok(());
        }
        self.router.synchronize_through(Direction::Send).await.map_err(|error| SendError::Unacknowledged {
            acknowledged_count: self.progress.get_acknowledged_count(),
            fragment_count: self.coding.fragment_count,
            cause: PutError::Routing(error),
        })
    }

    /// Returns the exchange's next event. Meanwhile it submits the due puts, and hedges at each reserved relay that is
    /// released.
    async fn wait_for_event(&mut self) -> Result<Option<Event>, SendError> {
        loop {
            // The substitutes for simultaneous events share a transaction.
            if let Some(event) = self.exchange.next_event().now_or_never().flatten() {
                return Ok(Some(event));
            }
            self.submit_missing_fragments()?;
            let release_time = self.spare_release_time.or(self.release_times.last().copied());
            let Some(hedge_time) = release_time.or(self.resumed_hedge_time) else {
                return Ok(self.exchange.next_event().await);
            };
            match timeout_at(hedge_time, self.exchange.next_event()).await {
                // Otherwise attempts that fail sooner than `SPARE_RELEASE_DELAY` would never release a spare.
                Ok(None) if self.is_spare_release_pending() => sleep_until(hedge_time).await,
                Ok(event) => return Ok(event),
                Err(_) => {}
            }
            if self.spare_release_time.take().is_some() {
                self.update_spares();
                self.schedule_substitutes(0);
                continue;
            }
            self.release_times.pop();
            self.resumed_hedge_time = self.resumed_hedge_time.map(|_| Instant::now() + RESUMED_HEDGE_INTERVAL);
            // The exchange does not call a put late while several silent relays owe a response. With k acknowledgements,
            // the envelope is not just waiting for a slow link.
            for put in self.puts.values_mut() {
                let holders = self.progress.envelopes[put.position.envelope_index].holders.iter().flatten();
                put.is_late |= holders.count() >= self.coding.required_count.into();
            }
            (0..self.progress.envelopes.len()).for_each(|envelope_index| self.schedule_substitutes(envelope_index));
        }
    }

    /// Returns whether a relay and the clock agree that only a new seal can be saved.
    fn is_epoch_closed(&self) -> bool {
        matches!(self.last_error, PutError::Refused(Refusal::EpochClosed))
            && !is_epoch_usable(self.router, self.progress.epoch)
    }

    /// Returns whether n relays have refused a token, or more than may be dishonest and that is credible.
    fn is_token_refused(&self) -> bool {
        let Coding { fragment_count, required_count } = self.coding;
        let min_count = if self.trusts_token_refusals { fragment_count - required_count + 1 } else { fragment_count };
        self.relays_refusing_token.len() >= min_count.into() && !self.is_saved()
    }

    /// Returns whether more relays than may be dishonest wait for a repair that has too few holders to succeed. They
    /// refuse every other index of this seal until the epoch closes.
    fn is_blocked_by_reservations(&self) -> bool {
        self.reserving_relays.len() > usize::from(self.coding.fragment_count - self.coding.required_count)
            && self.progress.get_acknowledged_count() < self.coding.required_count.into()
    }

    fn is_saved(&self) -> bool {
        self.progress.get_acknowledged_count() == usize::from(self.coding.fragment_count)
    }

    fn handle_event(&mut self, Event { request_id, destination, kind }: Event) {
        let Some(put) = self.puts.get_mut(&request_id) else { return };
        let position = put.position;
        let relay = put.spare.filter(|spare| Destination::Relay(spare.index) == destination).unwrap_or(put.relay);
        match kind {
            EventKind::Fragment(_) => return,
            EventKind::Late => put.is_late = true,
            EventKind::Completed(Response::Saved) => self.handle_acknowledgement(request_id, position, relay),
            EventKind::Completed(Response::Refused(refusal)) => {
                self.handle_failure(request_id, PutError::Refused(refusal))
            }
            EventKind::Completed(Response::TokenReused(proof)) => {
                let manifest = &self.progress.envelopes[position.envelope_index].fragments[0].manifest;
                self.trusts_token_refusals |= proof.proves_reuse(manifest, self.coding);
                self.handle_failure(request_id, PutError::Refused(Refusal::TokenReused))
            }
            EventKind::Completed(_) => self.handle_failure(request_id, PutError::Refused(Refusal::Invalid)),
            EventKind::Failed(error) => self.handle_failure(request_id, PutError::Routing(error)),
        }
        self.update_spares();
        self.schedule_substitutes(position.envelope_index);
    }

    fn schedule_substitutes(&mut self, envelope_index: usize) {
        // After a refusal of a token, the other responses decide whether spare relays should see this seal at all.
        let is_token_undecided = !self.relays_refusing_token.is_empty()
            && self.puts.values().any(|put| put.position.envelope_index == envelope_index && !put.is_late);
        if !is_token_undecided && !matches!(&self.last_error, PutError::Routing(error) if error.is_guard_failure()) {
            self.due_envelopes.insert(envelope_index);
        } else {
            self.due_envelopes.remove(&envelope_index);
        }
    }

    fn handle_acknowledgement(&mut self, request_id: RequestId, position: FragmentPosition, relay: Candidate) {
        self.puts.remove(&request_id);
        let envelope = &mut self.progress.envelopes[position.envelope_index];
        envelope.record_acknowledgement(position.fragment_index, relay.id);
        if envelope.is_acknowledged(position.fragment_index) {
            for (hedge_id, _) in self.puts.extract_if(.., |_, put| put.position == position) {
                self.exchange.cancel(hedge_id);
            }
        }
        if (0..self.coding.fragment_count).all(|index| envelope.is_acknowledged(index)) {
            (self.message.record_progress)();
        }
        self.discard_stalled_acknowledgements(position.envelope_index, relay);
    }

    /// Makes the earlier holders of a stalled envelope get their puts again, once `relay` has the k-th index. They would
    /// otherwise take it for an abandoned seal if its other holders left, and confirm a repair that lacks it.
    fn discard_stalled_acknowledgements(&mut self, envelope_index: usize, relay: Candidate) {
        let Some(stall_time) = self.stall_times.get_mut(&envelope_index) else { return };
        let stall_time = *stall_time.get_or_insert(Instant::now() + STALL_DURATION);
        let holders = &mut self.progress.envelopes[envelope_index].holders;
        if holders.iter().flatten().count() >= self.coding.required_count.into() {
            self.stall_times.remove(&envelope_index);
            if stall_time <= Instant::now() {
                holders.iter_mut().for_each(|holder| *holder = holder.filter(|&id| id == relay.id));
            }
        }
    }

    fn handle_failure(&mut self, request_id: RequestId, error: PutError) {
        let Some(put) = self.puts.remove(&request_id) else { return };
        self.failures.insert((put.position.envelope_index, put.relay.index));
        if matches!(error, PutError::Refused(_)) {
            self.unstored_puts.insert((put.position.envelope_index, put.relay.index));
        }
        if matches!(error, PutError::Refused(Refusal::TokenForged | Refusal::TokenExpired | Refusal::TokenReused)) {
            self.relays_refusing_token.insert(put.relay.index);
        }
        if matches!(error, PutError::Refused(Refusal::IndexReserved)) {
            self.reserving_relays.insert(put.relay.index);
        }
        self.last_error = error;
    }

    /// Empties `due_envelopes`, and returns their fragments that need a put.
    fn take_due_positions(&mut self) -> Vec<FragmentPosition> {
        std::mem::take(&mut self.due_envelopes)
            .into_iter()
            .cartesian_product(0..self.coding.fragment_count)
            .map(|(envelope_index, fragment_index)| FragmentPosition { envelope_index, fragment_index })
            .filter(|&position| self.needs_put(position))
            .collect()
    }

    /// Submits the puts that `due_envelopes` need, after storing their assignments.
    fn submit_missing_fragments(&mut self) -> Result<(), SendError> {
        let positions = self.take_due_positions();
        if positions.is_empty() {
            return Ok(());
        }
        // The guard's report may have changed since the last put.
        let candidates = self.rank_candidates();
        if positions.iter().all(|&position| self.select_relay(position, &candidates, &[], true).is_none()) {
            return Ok(());
        }
        let new_puts = self.store.write(|transaction| {
            let mut stored = PROGRESS
                .get(transaction, &self.message.id)?
                .filter(|stored| stored.get_first_manifest() == self.progress.get_first_manifest())
                .ok_or(SendError::NotQueued)?;
            self.progress.copy_assignments(&stored);
            self.update_spares();
            let new_puts = self.assign_fragments(positions, &candidates);
            if stored.copy_assignments(&self.progress) {
                PROGRESS.put(transaction, &self.message.id, &stored)?;
            }
            Ok::<_, SendError>(new_puts)
        })?;
        self.submit_puts(new_puts);
        Ok(())
    }

    /// The assignments of `new_puts` must have been stored.
    fn submit_puts(&mut self, new_puts: Vec<Put>) {
        for put @ Put { position, relay, .. } in new_puts {
            let fragments = &self.progress.envelopes[position.envelope_index].fragments;
            let request = Request::Put(Box::new(fragments[usize::from(position.fragment_index)].clone()));
            let request_id = self.exchange.submit(Destination::Relay(relay.index), move |_| request.clone());
            put.spare.into_iter().for_each(|spare| self.exchange.set_spare(request_id, spare.index));
            self.puts.insert(request_id, put);
        }
    }

    /// Returns whether the fragment at `position` is unacknowledged, and its puts are all late or failed.
    fn needs_put(&self, position: FragmentPosition) -> bool {
        !self.progress.envelopes[position.envelope_index].is_acknowledged(position.fragment_index)
            && self.puts.values().all(|put| put.position != position || put.is_late)
    }

    /// Assigns each of `positions` for which one of `candidates` is available, and returns the puts in that order.
    fn assign_fragments(&mut self, mut positions: Vec<FragmentPosition>, candidates: &[Candidate]) -> Vec<Put> {
        let mut new_puts = Vec::new();
        // A relay gets a second index only if the first pass has not needed it for its own.
        for allows_second_index in [false, true] {
            positions.retain(|&position| {
                let Some(relay) = self.select_relay(position, candidates, &new_puts, allows_second_index) else {
                    return true;
                };
                if self.count_unused_relays(position, candidates) <= self.release_times.len() {
                    self.cancel_unforwarded_put(position);
                }
                let envelope = &mut self.progress.envelopes[position.envelope_index];
                let is_first = envelope.get_assignment(relay.index).is_none();
                if is_first && !self.exchange.list_reported_relays(&[relay.index]).is_empty() {
                    self.unstored_puts.insert((position.envelope_index, relay.index));
                }
                envelope.assign_fragment(position.fragment_index, relay.index);
                new_puts.push(Put { position, relay, is_late: false, is_first, spare: None });
                false
            });
        }
        new_puts.sort_by_key(|put| (put.position.envelope_index, put.position.fragment_index));
        new_puts
    }

    /// Gives each of the first `puts` of a message of one envelope a spare of its own, so that no relay can get a second
    /// index from the middle. The reserved relays stay unused.
    fn assign_spares(&mut self, puts: &mut [Put], candidates: &[Candidate]) {
        let [envelope] = &mut self.progress.envelopes[..] else { return };
        let unused_relays =
            candidates.iter().filter(|relay| envelope.get_assignment(relay.index).is_none()).collect_vec();
        if unused_relays.len() < puts.len() + self.release_times.len() {
            return;
        }
        let indexes = unused_relays.iter().map(|relay| relay.index).collect_vec();
        let reported_relays = self.exchange.list_reported_relays(&indexes);
        let is_usable = |&&Candidate { index, .. }: &&Candidate| {
            !(reported_relays.contains(&index)
                || self.unknown_relays.contains_key(&index)
                || self.exchange.is_silent(index))
                && self.exchange.get_overlap(index).is_none()
        };
        for (put, &spare) in puts.iter_mut().zip(unused_relays.into_iter().filter(is_usable)) {
            envelope.assign_spare(put.position.fragment_index, spare.index);
            (put.spare, self.spare_release_time) = (Some(spare), Some(Instant::now() + SPARE_RELEASE_DELAY));
        }
    }

    /// Confirms the spares that a middle has reported, and after `spare_release_time` releases the unused ones.
    fn update_spares(&mut self) {
        self.sent_spares.extend(self.exchange.take_sent_spares());
        let envelope = &mut self.progress.envelopes[0];
        envelope.confirm_spares(&self.sent_spares);
        if self.spare_release_time.is_none() {
            envelope.remove_unused_spares(&self.directory, self.has_spare_reports);
        }
    }

    fn is_spare_release_pending(&self) -> bool {
        self.spare_release_time.is_some()
            && !self.progress.envelopes[0].list_unused_spares(&self.directory, self.has_spare_reports).is_empty()
    }

    /// Returns the request of a put for `position` that no middle has forwarded. First puts take precedence.
    fn find_unforwarded_put(&self, position: FragmentPosition) -> Option<RequestId> {
        let puts = self.puts.iter().filter(|(id, put)| put.position == position && self.exchange.is_unforwarded(**id));
        puts.max_by_key(|(_, put)| put.is_first).map(|(&id, _)| id)
    }

    /// Ends the retries of such a put, so that its relay stays free for a repair when it returns.
    fn cancel_unforwarded_put(&mut self, position: FragmentPosition) {
        if let Some((id, put)) = self.find_unforwarded_put(position).and_then(|id| self.puts.remove_entry(&id)) {
            self.exchange.cancel(id);
            self.failures.insert((position.envelope_index, put.relay.index));
        }
    }

    /// Counts the `candidates` that have never been assigned a fragment of the envelope at `position`.
    fn count_unused_relays(&self, position: FragmentPosition, candidates: &[Candidate]) -> usize {
        let envelope = &self.progress.envelopes[position.envelope_index];
        candidates.iter().filter(|relay| envelope.get_assignment(relay.index).is_none()).count()
    }

    fn rank_candidates(&self) -> Vec<Candidate> {
        let is_unknown = |relay| self.unknown_relays.contains_key(&relay);
        rank_candidates(&self.exchange, &self.directory, &self.placement.preference_list, is_unknown)
    }

    /// Returns the best candidate that has not been sent another fragment of the envelope. As the last resort, a
    /// relay whose other fragment does not count gets this one too, if `allows_second_index`. `new_puts` count as
    /// submitted.
    ///
    /// Only a relay without a fragment of the envelope can repair it, and a put that is late or has failed is often
    /// stored nonetheless. So a fragment that a relay may already have goes to a reserved relay only in exchange for
    /// one that its put has not reached.
    fn select_relay(
        &self,
        position: FragmentPosition,
        candidates: &[Candidate],
        new_puts: &[Put],
        allows_second_index: bool,
    ) -> Option<Candidate> {
        let FragmentPosition { envelope_index, fragment_index } = position;
        let envelope = &self.progress.envelopes[envelope_index];
        let envelope_puts =
            || self.puts.values().chain(new_puts).filter(|put| put.position.envelope_index == envelope_index);
        let mut idle_relays = candidates.iter().copied().filter(|relay| {
            !envelope.is_holder(relay.id)
                && !self.failures.contains(&(envelope_index, relay.index))
                && envelope_puts().all(|put| put.relay.index != relay.index)
        });
        let is_hedge = envelope_puts().any(|put| put.position == position);
        let unused_count = self.count_unused_relays(position, candidates);
        let may_have_fragment = |&(relay, index): &(RelayIndex, u8)| {
            index == fragment_index && !self.unstored_puts.contains(&(envelope_index, relay))
        };
        let may_be_duplicate = is_hedge || envelope.assignments.iter().any(may_have_fragment);
        let allows_unused = !may_be_duplicate
            || unused_count > self.release_times.len()
            || self.find_unforwarded_put(position).is_some_and(|id| self.puts[&id].is_first);
        let last_resort = idle_relays
            .clone()
            .next()
            .filter(|_| allows_second_index && !is_hedge && (allows_unused || unused_count == 0));
        idle_relays
            .find(|relay| envelope.get_assignment(relay.index).map_or(allows_unused, |index| index == fragment_index))
            .or(last_resort)
    }

    /// Stores the acknowledgements, unless the message was cancelled or sealed again. If [`Self::is_token_refused`],
    /// or reservations block the seal, it is discarded, so that the next attempt uses new tokens.
    fn save_progress(&mut self) -> Result<(), StoreError> {
        self.store.write(|transaction| match PROGRESS.get(transaction, &self.message.id)? {
            Some(stored) if stored.get_first_manifest() != self.progress.get_first_manifest() => Ok(()),
            Some(_) if self.is_token_refused() || self.is_blocked_by_reservations() => {
                delete_progress(transaction, self.message.id)
            }
            Some(stored) => {
                self.progress.merge_progress(stored);
                self.update_spares();
                if self.has_spare_reports {
                    self.progress.envelopes[0].end_spare_reports();
                }
                PROGRESS.put(transaction, &self.message.id, &self.progress)
            }
            None => Ok(()),
        })
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        // A message stays pending while nothing confirms its epoch, and its next attempt must not repeat the puts.
        let certified_epoch =
            self.directory.parameters().calendar.get_newest_saveable_epoch(self.directory.timestamp());
        if self.is_stored
            && (!self.is_saved() || self.progress.epoch > certified_epoch)
            && let Err(error) = self.save_progress()
        {
            tracing::warn!(%error, "the progress of a pending message was not saved");
        }
    }
}
