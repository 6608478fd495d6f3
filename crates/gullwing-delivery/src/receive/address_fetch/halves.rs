//! The division of an address between two receive guards (`journal/receive-halves.md`).
//!
//! A message and its reply have opposite receive halves, and a guard carries only the envelopes of its own half, so no
//! guard sees both. The *first* fetch uses the usual guard. Its holders omit the other half and report whether that has
//! a fragment, in a response of the same length. Only then, or for cover or pushes, does a *second* fetch follow,
//! through a guard of the other half.
//!
//! **A fetch from which a holder has omitted a fragment is partial: it is never complete and stores no progress.** The
//! second fetch then lists both halves and replaces it, so completeness never rests on a combination of two listings.

use std::mem;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::HalfFilter;
use gullwing_protocol::directory::GuardHalf;
use gullwing_protocol::time::Timestamp;
use gullwing_routing::Exchange;
use gullwing_runtime::store::StoreError;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::source::FetchSource;
use super::{ACKNOWLEDGEMENT_STALL_TIMEOUT, AddressFetch};
use crate::receive::cover::{CoverPlan, plan_cover};
use crate::receive::plan::{Plan, Scope};
use crate::receive::time_limit::TimeLimit;

/// The longest time without any response after which the first guard takes the second fetch over, on a fast network.
const SECOND_FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The rounds of a follower for which the subscription of the second half lasts. Renewing it in each would double an idle
/// follower's bytes. If it is lost, the next first fetch reports its envelopes.
pub(super) const COMPANION_ROUND_COUNT: u16 = 3;

#[derive(Default)]
pub(super) struct Halves<'a> {
    filter: HalfFilter,
    /// The half whose cover it requests, or `None` for both.
    pub cover_half: Option<GuardHalf>,
    /// That of both halves, which the first fetch plans.
    pub cover: Option<CoverPlan>,
    /// The half of the second fetch, until that has started.
    next_half: Option<GuardHalf>,
    /// The exchange of that fetch, if it is certain to follow.
    next_exchange: Option<Exchange>,
    /// When a second fetch ends unless it has a response.
    response_deadline: Option<Instant>,
    /// Whether it is only the subscription of one half, beside the fetch whose listing counts.
    pub is_push_only: bool,
    /// That subscription.
    pub companion: Option<Box<AddressFetch<'a>>>,
}

impl<'a> AddressFetch<'a> {
    /// Makes this a first fetch, unless its class has no halves. A poll that follows a failure takes a single round,
    /// because its timeout may be too short for two.
    pub(in crate::receive) fn divide_halves(&mut self) {
        let follows_failure = self.plan.failure_period.is_some_and(|period| !period.was_offline);
        if self.plan.scope == Scope::Top(0) || (follows_failure && !self.plan.is_subscription()) {
            return;
        }
        let Some(half) = self.exchange.find_receive_half() else { return };
        self.halves = Halves {
            filter: HalfFilter::PageAndPushes(half),
            cover_half: Some(half),
            next_half: Some(!half),
            // Opening it records its guard and middle, which the other addresses of the round then avoid.
            next_exchange: self.plan.is_subscription().then(|| self.exchange.open_in_half(!half)),
            ..Halves::default()
        };
    }

    /// Continues the second subscription of `previous`, a fetch of the last round, if it covers this round too.
    pub(in crate::receive) fn adopt_companion(&mut self, previous: &mut Self) {
        let (plan, next_half) = (&self.plan, self.halves.next_half);
        let is_usable = |companion: &mut Box<Self>| {
            let (old_plan, interval) = (&companion.plan, plan.push_duration.unwrap_or_default());
            let has_same_role = |source: &FetchSource| source.is_deferred() == plan.is_deferred(source.relay);
            old_plan.address == plan.address
                && plan.is_subscription()
                && companion.halves.filter.get_push_half() == next_half
                && companion.is_subscribed_at(plan.now + interval / 2)
                && old_plan.placement.preference_list == plan.placement.preference_list
                && companion.sources.iter().all(has_same_role)
        };
        let Some(mut companion) = previous.halves.companion.take_if(is_usable) else { return };
        let Plan { now, push_duration, scope, .. } = companion.plan;
        companion.plan = plan.clone();
        (companion.plan.now, companion.plan.push_duration, companion.plan.scope) = (now, push_duration, scope);
        companion.renewal_time = self.renewal_time;
        self.halves.companion = Some(companion);
    }

    /// Returns whether its second subscription covers another round of the same length.
    pub(in crate::receive) fn has_lasting_companion(&self) -> bool {
        let next_time = self.plan.now + self.plan.push_duration.unwrap_or_default() * 3 / 2;
        self.halves.companion.as_ref().is_some_and(|companion| companion.is_subscribed_at(next_time))
    }

    fn is_subscribed_at(&self, time: Timestamp) -> bool {
        self.plan.push_duration.is_some_and(|duration| (self.plan.now..self.plan.now + duration).contains(&time))
    }

    /// Fetches, commits and acknowledges what the relays hold now.
    pub(in crate::receive) async fn fetch_messages(&mut self, limit: TimeLimit) -> Result<(), StoreError> {
        if let Some(mut companion) = self.halves.companion.take() {
            Box::pin(self.list_beside_subscription(&mut companion, limit)).await?;
            self.halves.companion = Some(companion);
        } else {
            self.list_envelopes(limit).await?;
        }
        self.fetch_other_half(limit).await
    }

    /// Lists the address, while `other` handles its pushes.
    async fn list_beside_subscription(&mut self, other: &mut Self, limit: TimeLimit) -> Result<(), StoreError> {
        let listing_end = CancellationToken::new();
        let list_envelopes = async {
            let _end_guard = listing_end.drop_guard_ref();
            self.list_envelopes(limit).await
        };
        let receive_pushes = async {
            // The next listing has started, so the messages of both halves are reported together, in their order.
            other.sink.end_listing();
            other.receive_own_pushes(listing_end.cancelled()).await
        };
        try_join(list_envelopes, receive_pushes).await.map(drop)
    }

    /// Gives each source its filter, and the first choices their cover.
    pub(super) fn assign_cover(&mut self) -> Result<(), StoreError> {
        if self.cursor != TokenPrefix::MIN {
            // A resumed listing is part of a backlog, whose pages have both halves.
            self.halves.filter = self.halves.filter.get_push_half().map_or(HalfFilter::None, HalfFilter::Pushes);
        }
        // Cover is collected from all its holders like a message, and is not worth a request to an overlapping relay.
        let mut holders = self.sources.iter().filter(|source| source.is_first_choice);
        let has_cover = holders.all(|source| !source.is_deferred() && self.get_overlap(source.relay).is_none());
        let push_duration = self.plan.push_duration.unwrap_or_default();
        let plan = match self.halves.cover.take() {
            _ if !has_cover => CoverPlan::default(),
            Some(plan) => plan,
            None => plan_cover(self.receiver, &self.plan, push_duration * COMPANION_ROUND_COUNT.into())?,
        };
        let cover = self.halves.cover.insert(plan).build_request(self.halves.cover_half, push_duration);
        for source in &mut self.sources {
            source.cover = if source.is_first_choice { cover } else { source.cover }.with_filter(self.halves.filter);
        }
        Ok(())
    }

    fn has_omitted_fragments(&self) -> bool {
        self.sources.iter().any(|source| source.has_other_half)
    }

    /// Returns whether a second fetch is about to bring further envelopes.
    pub(super) fn expects_other_half(&self) -> bool {
        self.halves.next_half.is_some() && self.has_omitted_fragments()
    }

    /// Returns whether a second fetch has yet to list the address. Due cover counts like an envelope, except beside a backlog.
    pub(super) fn needs_second_listing(&self) -> bool {
        let Halves { next_half: Some(half), cover, .. } = &self.halves else { return false };
        self.has_omitted_fragments()
            || (cover.as_ref().is_some_and(|cover| cover.has_due_envelope(*half))
                && self.sources.iter().any(FetchSource::is_finished)
                && !self.sources.iter().any(|source| source.has_backlog))
    }

    /// Returns whether its listing does not count, because another fetch has to list the address.
    pub(super) fn is_partial(&self) -> bool {
        self.halves.is_push_only || self.has_omitted_fragments() || self.needs_second_listing()
    }

    /// Returns when it leaves the rest to the fetch that follows it, which repeats whatever is unfinished.
    pub(super) fn get_hand_off_time(&self) -> Option<Instant> {
        let Some(response_time) = self.last_response_at else { return self.halves.response_deadline };
        match self.needs_second_listing() {
            true if self.sources.iter().any(|source| source.has_backlog) => Some(response_time),
            true if !self.sources.iter().any(FetchSource::is_responsive) => {
                Some(response_time + ACKNOWLEDGEMENT_STALL_TIMEOUT)
            }
            _ => None,
        }
    }

    /// Makes the second fetch if one is due. Afterwards, `self` is the fetch whose listing counts.
    pub(super) async fn fetch_other_half(&mut self, mut limit: TimeLimit) -> Result<(), StoreError> {
        let needs_listing = self.needs_second_listing();
        let Some((half, response_time)) = self.halves.next_half.zip(self.last_response_at) else { return Ok(()) };
        limit.record_progress_at(response_time);
        let needs_subscription = self.plan.is_subscription() && self.halves.companion.is_none();
        if !(needs_listing || needs_subscription) || limit.get_remaining_time().is_zero() {
            self.sink.end_listing();
            // Fragments that a later search omits are then left to the subscription of their half.
            self.halves.next_half.take_if(|_| !needs_listing && self.plan.is_subscription());
            return Ok(());
        }
        Box::pin(self.run_second_fetch(half, needs_listing, limit)).await
    }

    async fn run_second_fetch(
        &mut self,
        half: GuardHalf,
        needs_listing: bool,
        limit: TimeLimit,
    ) -> Result<(), StoreError> {
        let timeout = SECOND_FETCH_TIMEOUT + self.receiver.router().get_connection_allowance();
        let exchange = self.halves.next_exchange.take().unwrap_or_else(|| self.exchange.open_in_half(half));
        let mut second = self.open_successor(exchange, half);
        second.halves.response_deadline = Some(Instant::now() + timeout.min(limit.get_remaining_time() / 2));
        if needs_listing {
            second.halves.filter = HalfFilter::Pushes(half);
        } else {
            (second.halves.filter, second.halves.is_push_only) = (HalfFilter::PageAndPushes(half), true);
            second.plan.scope = Scope::Top(self.plan.coding().fragment_count.into());
            second.plan.push_duration = self.plan.push_duration.map(|duration| duration * COMPANION_ROUND_COUNT.into());
        }
        (self.halves.next_half, self.halves.is_push_only, self.halves.companion) = (None, needs_listing, None);
        second.list_beside_subscription(self, limit).await?;
        if !second.has_response() {
            // Delivery takes precedence, so a device that reaches only one half gets everything through it.
            drop(second);
            *self = *self.open_successor(self.exchange.reopen(), half);
            return self.list_envelopes(limit).await;
        }
        if needs_listing {
            mem::swap(self, &mut second);
        }
        self.halves.companion = self.plan.is_subscription().then_some(second);
        Ok(())
    }

    /// Returns an unfiltered fetch with the same plan, and the cover of `half`.
    fn open_successor(&self, exchange: Exchange, half: GuardHalf) -> Box<Self> {
        let mut fetch = Box::new(Self::new(self.receiver, self.plan.clone(), exchange, self.reply_phase.clone()));
        fetch.halves = Halves { cover_half: Some(half), cover: self.halves.cover.clone(), ..Halves::default() };
        fetch
    }
}

/// Handles the pushes of both halves of `fetches`, until `end` completes or one subscription needs a new fetch.
pub(in crate::receive) async fn receive_pushes(
    fetches: &mut [AddressFetch<'_>],
    end: impl Future<Output = ()>,
) -> Result<(), StoreError> {
    let stop = &CancellationToken::new();
    let mut companions = Vec::from_iter(fetches.iter_mut().map(|fetch| fetch.halves.companion.take()));
    let subscriptions = fetches.iter_mut().chain(companions.iter_mut().flatten().map(AsMut::as_mut));
    let subscriptions = subscriptions.map(|fetch| async move {
        let _stop_guard = stop.drop_guard_ref();
        fetch.receive_own_pushes(stop.cancelled()).await
    });
    let stop_at_end = async {
        stop.run_until_cancelled(end).await;
        stop.cancel();
    };
    let (result, ()) = tokio::join!(try_join_all(subscriptions.collect::<Vec<_>>()), stop_at_end);
    fetches.iter_mut().zip(companions).for_each(|(fetch, companion)| fetch.halves.companion = companion);
    result.map(drop)
}
