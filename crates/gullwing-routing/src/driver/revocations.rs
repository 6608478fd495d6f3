//! Follows the revocation log through guards.

use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::revocation_log::{LogHead, LogPosition, LogSegment, LogSuffix, SegmentQuery};
use gullwing_transport::cell::Cell;
use gullwing_transport::directory_download::download_segment;
use rand::RngExt as _;
use tokio::time::timeout;

use super::shared::Shared;
use crate::clock::ClockReading;
use crate::context::{Context, Task};
use crate::error::RoutingError;
use crate::guard_link::{LinkId, LinkPlan};
use crate::guard_set::GuardSet;
use crate::revocations::confirmation::{ConfirmationScope, Offer};
use crate::revocations::cursor::{Progress, advance_cursor, load_cursor};
use crate::revocations::record_first_head;

/// The time that a download is allowed for each entry, which is that of 8 kbit/s.
const ENTRY_TIMEOUT: Duration = Duration::from_millis(16);
/// The most times that a confirmation asks for a suffix: twice at each of three guards.
const MAX_ATTEMPT_COUNT: usize = 6;

impl Shared {
    /// Applies the suffix in `cell`, if it is a greeting or a [`Cell::Suffix`]. Call it before the state handles `cell`,
    /// so that an operation that waits for a status or a response finds the cursor advanced.
    pub(super) fn receive_suffix(&self, plan: &LinkPlan, cell: &mut Cell, is_greeting: bool) {
        let (link_id, scope) = (plan.id, plan.set.into());
        let suffix = match cell {
            Cell::Status { revocations, .. } if is_greeting => revocations.take(),
            Cell::Suffix(suffix) => suffix.take(),
            _ => return,
        };
        let received_at = self.update_context(|context| {
            if let Some(link) = context.links.get_link_mut(link_id) {
                link.suffix_requested_at = None;
            }
            context.get_clock_reading()
        });
        let result = match suffix {
            Some(suffix) => self.apply_suffix(link_id, scope, *suffix, received_at),
            None => self.apply_missing_suffix(scope, received_at),
        };
        self.report_result(link_id, result);
    }

    fn report_result(&self, link_id: LinkId, result: Result<(), RoutingError>) {
        match result {
            Ok(()) => {}
            Err(RoutingError::Store(error)) => {
                tracing::warn!(%error, "the revocation log was not saved");
                self.state.lock().revocation_error = Some(error);
            }
            Err(error) => {
                let error = self.reject_guard(link_id, error);
                tracing::debug!(%error, "a guard's revocation log failed");
            }
        }
    }

    /// The guard has no certified log. If no earlier guard had one either, the log is empty as far as anyone knows.
    fn apply_missing_suffix(&self, scope: ConfirmationScope, received_at: ClockReading) -> Result<(), RoutingError> {
        let cursor = load_cursor(&*self.store)?;
        if cursor.is_none() && self.get_directory().directory().revocations.is_none() {
            let segment = LogSegment { start: LogPosition::default(), entries: Vec::new() };
            advance_cursor(&*self.store, &LogHead::default(), &segment)?;
        }
        // The cursor's age would show a receive guard when another guard last responded.
        let head = cursor.filter(|cursor| *cursor != LogHead::default() && scope == ConfirmationScope::Send);
        self.update_context(|context| context.revocations.record_response(scope, received_at, head));
        Ok(())
    }

    fn apply_suffix(
        &self,
        link_id: LinkId,
        scope: ConfirmationScope,
        suffix: LogSuffix,
        received_at: ClockReading,
    ) -> Result<(), RoutingError> {
        let (directory, now) = self.update_context(|context| (context.directory.clone(), context.get_time()));
        let head = match suffix.verify(&directory) {
            // The guard's directory may have a new group key. `confirm_log` downloads it and asks again.
            Err(_) if directory.may_be_recovered(now) => return Ok(()),
            result => result?,
        };
        let offer = Offer { link_id, scope, received_at, head, segment: suffix.segment };
        if self.apply_offer(&offer)?.is_some() {
            self.update_context(|context| {
                context.revocations.record_offer(head);
                if context.revocations.download_task.is_none()
                    && let Some(link) = context.links.get_link_mut(link_id)
                {
                    link.is_selected = true;
                    context.revocations.download_task =
                        Some((context.start_task)(Task::DownloadRevocations(Box::new(offer))));
                }
            });
        }
        Ok(())
    }

    /// Returns the number of entries before `offer` that are needed, or `None` once the cursor has reached it.
    fn apply_offer(&self, offer: &Offer) -> Result<Option<u32>, RoutingError> {
        let epoch = self.update_context(|context| context.get_epoch());
        record_first_head(&*self.store, &offer.head, epoch, self.get_directory().parameters())?;
        match advance_cursor(&*self.store, &offer.head, &offer.segment)? {
            Progress::Incomplete { entry_count } => return Ok(Some(entry_count)),
            Progress::Reached { has_new_revocations: true } => self.revocation_arrivals.notify_one(),
            Progress::Reached { has_new_revocations: false } => {}
        }
        self.update_context(|context| {
            context.certified_time.record_timestamp(offer.head.timestamp, context.now);
            context.revocations.record_response(offer.scope, offer.received_at, Some(offer.head))
        });
        Ok(None)
    }

    pub(super) async fn run_revocation_download(&self, mut offer: Offer) {
        let result = self.download_entries(&mut offer).await;
        self.report_result(offer.link_id, result);
        self.update_context(|context| (context.revocations.download_task, context.has_changed) = (None, true));
    }

    async fn download_entries(&self, offer: &mut Offer) -> Result<(), RoutingError> {
        // On a slow link, the chunks of a concurrent download would make this one time out.
        let _download_guard = self.download_lock.lock().await;
        let link_id = offer.link_id;
        while let Some(entry_count) = self.apply_offer(offer)? {
            let (end, mut receiver) = (offer.segment.start, self.register_download(link_id));
            let request_id = self.update_context(|context| context.rng.random());
            let download = download_segment(
                request_id,
                SegmentQuery { end_length: end.length, entry_count },
                |cell| self.request_chunks(link_id, cell),
                self.receive_chunks(link_id, &mut receiver),
            );
            let allowance = self.read_context(|context| context.links.network.get_connection_timeout());
            let result = timeout(2 * allowance + ENTRY_TIMEOUT * entry_count, download).await;
            self.unregister_download(link_id);
            let mut segment = result.ok().and_then(Result::ok).ok_or(RoutingError::Timeout)?;
            segment.verify(end, entry_count)?;
            segment.entries.append(&mut offer.segment.entries);
            offer.segment = segment;
        }
        Ok(())
    }

    /// Waits until [`Context::is_log_confirmed`] holds, by asking the guards of `set`.
    pub async fn confirm_log(&self, set: GuardSet) -> Result<(), RoutingError> {
        let (scope, mut last_link_id) = (set.into(), None);
        for _ in 0..MAX_ATTEMPT_COUNT {
            if self.update_context(|context| context.is_log_confirmed(scope)) {
                return Ok(());
            }
            self.update_context(|context| context.request_suffixes(set));
            let status = self.wait_for_status(set, set.get_dial_count(), |_, _| false).await?;
            let link_id = status.link_id;
            self.wait_for_entries(scope).await?;
            let (has_suffix, needs_spare) =
                self.update_context(|context| (context.has_recent_suffix(scope), context.needs_spare_suffix(scope)));
            if has_suffix && needs_spare {
                self.ask_spare_guard(set, link_id).await?;
            } else if !has_suffix && last_link_id.replace(link_id) == Some(link_id) {
                self.reject_guard(link_id, RoutingError::Timeout);
            } else if !has_suffix
                && self.update_context(|context| context.directory.may_be_recovered(context.get_time()))
                && let Err(error) = Box::pin(self.update_directory(status)).await
            {
                tracing::debug!(%error, "a guard served neither a valid suffix nor a directory");
            }
        }
        self.update_context(|context| context.is_log_confirmed(scope)).then_some(()).ok_or(RoutingError::Timeout)
    }

    /// Waits for the end of a download. Fails if the store has failed, which another guard would not change.
    async fn wait_for_entries(&self, scope: ConfirmationScope) -> Result<(), RoutingError> {
        self.wait_until(|context| context.revocations.download_task.is_none()).await;
        let error = self
            .update_state(|state| state.revocation_error.take().filter(|_| !state.context.has_recent_suffix(scope)));
        error.map_or(Ok(()), |error| Err(RoutingError::Store(error)))
    }

    /// Obtains the suffix of the guard that follows that of `link_id` in the same half, unless it is late.
    async fn ask_spare_guard(&self, set: GuardSet, link_id: LinkId) -> Result<(), RoutingError> {
        if let Some((excluded_guards, delay)) = self.update_context(|context| context.prepare_spare_query(set, link_id))
        {
            let _ = timeout(delay, self.wait_for_other_status(set, 1, &excluded_guards, |_, _| false)).await;
            self.wait_for_entries(set.into()).await?;
        }
        self.update_context(|context| context.revocations.spare_asked_at = Some(context.now));
        Ok(())
    }
}

impl Context {
    /// Returns the guards of `set` that are no spares for link `link_id`, and the time allowed for a spare, unless there is
    /// none. Asks the spares that are connected.
    fn prepare_spare_query(&mut self, set: GuardSet, link_id: LinkId) -> Option<(Vec<RelayIndex>, Duration)> {
        let link = self.links.get_link(link_id)?;
        let (guard, delay, now) = (link.guard, link.get_download_hedge_delay(), self.now);
        let (spares, others): (Vec<_>, _) =
            self.samples.get_guards(&self.directory, set).into_iter().partition(|&other| {
                other != guard && set.contains(&self.directory, other) && !self.links.has_recent_failure(other, now)
            });
        let links = self.links.iter_mut().filter(|link| link.opened_at.is_some() && spares.contains(&link.guard));
        links.for_each(|link| link.request_suffix(now));
        (!spares.is_empty()).then_some((others, delay))
    }
}
