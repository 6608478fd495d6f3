//! Directory updates and clock correction through guards. No request waits for either.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::time::Epoch;
use gullwing_transport::cell::Cell;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::clock::ClockReading;
use super::guard_link::{GuardStatus, LinkId};
use super::{Core, Router, RoutingError, State};

/// For how long after several guards agreed with the clock one guard cannot make the client ask them again.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
/// The age, in directory intervals, at which a guard is suspected of withholding newer versions.
const STALE_INTERVAL_COUNT: u32 = 60;

#[derive(Default)]
pub(super) struct SynchronizationState {
    task: Option<AbortOnDropHandle<()>>,
    /// When several guards last agreed with the clock.
    clock_confirmed_at: Option<ClockReading>,
    /// The receiver of the chunks of the download in progress.
    pub download: Option<(LinkId, mpsc::WeakSender<Cell>)>,
}

impl SynchronizationState {
    pub(crate) fn stop_task(&mut self) {
        self.task = None;
    }

    pub(crate) fn handle_chunk(&self, link_id: LinkId, chunk: Cell) {
        let download = self.download.as_ref().filter(|(download_link_id, _)| *download_link_id == link_id);
        if let Some(sender) = download.and_then(|(_, sender)| sender.upgrade()) {
            // A full queue is equivalent to a lost cell.
            let _ = sender.try_send(chunk);
        }
    }
}

impl Router {
    /// Asks a guard for its status, corrects the clock and updates the directory. The same happens in the
    /// background whenever a guard link is in use.
    pub async fn synchronize(&self) -> Result<(), RoutingError> {
        self.synchronize_through(Direction::Receive).await
    }

    /// Waits for the end of a background synchronization, which [`Self::suspend`] would abort. Starts none.
    pub async fn wait_for_synchronization(&self) {
        let mut link_changes = self.core().link_changes.subscribe();
        let is_running = |state: &State| state.synchronization.task.is_some() || state.recovery.is_running();
        while is_running(&self.core().state.lock()) {
            let _ = link_changes.changed().await;
        }
    }

    /// Like [`Self::synchronize`], through the current epoch's guard for `direction`.
    pub(crate) async fn synchronize_through(&self, direction: Direction) -> Result<(), RoutingError> {
        self.synchronize_in_class(self.get_current_class(direction)).await
    }

    /// Like [`Self::synchronize`], through a guard that stores neither the current epoch nor `other_epoch`.
    pub(crate) async fn synchronize_outside_storage(&self, other_epoch: Option<Epoch>) -> Result<(), RoutingError> {
        let epochs: Vec<_> = other_epoch.into_iter().chain([self.get_current_epoch()]).collect();
        let phase = self.genesis().parameters.calendar.select_forwarding_phase(self.now(), &epochs);
        let phase = phase.expect("two epochs exclude at most two phases");
        self.synchronize_in_class(OperatorClass { phase, direction: Direction::Receive }).await
    }

    async fn synchronize_in_class(&self, class: OperatorClass) -> Result<(), RoutingError> {
        let core = self.core();
        let status = core.query_status(class).await;
        if matches!(status, Err(RoutingError::Overloaded)) {
            return Err(RoutingError::Overloaded);
        }
        if let Ok(status) = status
            && agrees_with_clock(&core.state.lock(), &status)
            && core.update_directory(status).await.is_ok()
        {
            let state = core.state.lock();
            if !core.is_directory_stale(&state) || is_clock_confirmed(&state, &status) {
                return Ok(());
            }
        }
        core.synchronize_with_non_storage_classes().await
    }
}

fn agrees_with_clock(state: &State, status: &GuardStatus) -> bool {
    status.clock_sample.agrees_with(state.clock_offset, &state.directory.parameters().calendar)
}

/// Returns whether several guards agreed with the clock shortly before `status` arrived.
fn is_clock_confirmed(state: &State, GuardStatus { received_at, .. }: &GuardStatus) -> bool {
    state.synchronization.clock_confirmed_at.is_some_and(|confirmed_at| {
        received_at.instant < confirmed_at.instant + CONFIRMATION_LIFETIME
            && !received_at.has_jumped_since(&confirmed_at, &state.directory.parameters().calendar)
    })
}

pub(super) fn is_clock_disputed(state: &State, status: &GuardStatus) -> bool {
    !agrees_with_clock(state, status) && !is_clock_confirmed(state, status)
}

impl Core {
    pub(super) fn is_directory_stale(&self, state: &State) -> bool {
        let age = self.get_time(state).saturating_duration_since(state.directory.timestamp());
        age > Duration::from_millis(state.directory.parameters().directory_interval_ms) * STALE_INTERVAL_COUNT
    }

    /// Starts a background synchronization if `status` contradicts the clock or announces a newer directory.
    pub(super) fn handle_status(self: &Arc<Self>, state: &mut State, status: GuardStatus) {
        if !self.is_directory_stale(state) {
            state.recovery.record_connection(status.received_at.device_time);
        }
        let is_clock_disputed = is_clock_disputed(state, &status);
        let has_newer_directory = status.directory_version > state.directory.version();
        if state.synchronization.task.is_some() || !(is_clock_disputed || has_newer_directory) {
            return;
        }
        let core = self.clone();
        state.synchronization.task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let result = if is_clock_disputed {
                Box::pin(core.synchronize_with_non_storage_classes()).await
            } else {
                core.update_directory(status).await
            };
            if let Err(error) = result {
                tracing::debug!(%error, "the background synchronization failed");
            }
            core.state.lock().synchronization.stop_task();
            core.link_changes.send_replace(());
        })));
    }

    /// Returns a new status from the first working guard of `class`.
    async fn query_status(self: &Arc<Self>, class: OperatorClass) -> Result<GuardStatus, RoutingError> {
        let started_at = Instant::now();
        self.wait_for_link(self.get_default_guard_set(class), 1, |link| {
            link.status.take_if(|status| status.received_at.instant <= started_at);
            link.get_or_request_status()
        })
        .await
    }

    /// Sets the clock to the median of one guard per class, which have distinct operators, and takes the newest
    /// directory that one of them serves. The current epoch's storage is left out, because a request follows.
    async fn synchronize_with_non_storage_classes(self: &Arc<Self>) -> Result<(), RoutingError> {
        let time = self.get_time(&self.state.lock());
        let storage_phase = self.directory_cache.genesis().parameters.calendar.get_epoch(time).phase();
        let classes = OperatorClass::ALL.into_iter().filter(|class| class.phase != storage_phase);
        let queries = classes.map(|class| self.query_status(class));
        let statuses: Vec<GuardStatus> = join_all(queries).await.into_iter().flatten().collect();
        self.correct_clock(&statuses)?;
        let mut result = Err(RoutingError::NoGuard);
        for &status in &statuses {
            result = result.or(self.update_directory(status).await);
        }
        let state = &mut *self.state.lock();
        if (statuses.len() < 2 || result.is_err()) && self.is_directory_stale(state) {
            // The only guard that answers may be withholding newer versions.
            self.start_recovery(state);
        }
        result
    }

    fn correct_clock(&self, statuses: &[GuardStatus]) -> Result<(), RoutingError> {
        let samples: Vec<_> = statuses.iter().map(|status| status.clock_sample).collect();
        let offset = {
            let mut state = self.state.lock();
            let offset = state.clock_offset.compute_median(&samples, &state.directory.parameters().calendar);
            if offset == state.clock_offset {
                let is_confirmed = statuses.iter().filter(|status| agrees_with_clock(&state, status)).count() > 1;
                state.synchronization.clock_confirmed_at = is_confirmed.then(|| ClockReading::new(&*self.clock));
                return Ok(());
            }
            state.clock_offset = offset;
            offset
        };
        Ok(offset.save(&*self.store)?)
    }
}
