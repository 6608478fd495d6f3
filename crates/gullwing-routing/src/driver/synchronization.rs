//! Directory updates and clock correction through guards. No request waits for either.

use futures::StreamExt as _;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::{Direction, GuardHalf, OperatorClass, RelayIndex};
use gullwing_runtime::store::Table;
use tokio::time::{Instant, timeout_at};

use super::shared::Shared;
use crate::budget::Priority;
use crate::clock::ClockSample;
use crate::context::{Task, UpdateSources};
use crate::error::RoutingError;
use crate::guard_link::GuardStatus;
use crate::guard_set::GuardSet;
use crate::timers::Timers;

/// The directory version with which the first spares were asked, unless the remaining ones were asked since.
const OVERDUE_VERSION: Table<(), Option<u64>> = Table::local("overdue_directory_version");
/// The most spares that one poll asks for the directory. Each of them learns the time of that poll.
const SPARE_QUERY_COUNT: usize = 2;

impl Shared {
    /// Asks a guard of `class` for its status, and several if that leaves the clock or the directory in doubt.
    pub async fn synchronize_in_class(&self, class: OperatorClass) -> Result<(), RoutingError> {
        let status = self.query_status(class).await;
        let has_budget =
            self.update_context(|context| context.links.budget.get_dial_time(Priority::Send, context.now).is_none());
        if matches!(status, Err(RoutingError::Overloaded)) || (status.is_err() && !has_budget) {
            return status.map(drop);
        }
        if let Ok(status) = status
            && self.read_context(|context| context.agrees_with_clock(&status))
            && self.update_directory(status).await.is_ok()
            && self.update_context(|context| !context.is_directory_stale() || context.is_clock_confirmed(&status))
        {
            return Ok(());
        }
        self.compare_guards().await
    }

    pub(super) async fn run_clock_comparison(&self) {
        let result = self.compare_clocks().await;
        let statuses = result.inspect_err(|error| tracing::debug!(%error, "the clock offset was not saved"));
        self.update_context(|context| {
            if let (Ok(statuses), None) = (statuses, &context.synchronization_task) {
                let task = Task::Synchronize(UpdateSources::Comparison(statuses));
                context.synchronization_task = Some((context.start_task)(task));
            }
            (context.clock_task, context.has_changed) = (None, true);
        });
    }

    pub(super) async fn run_synchronization(&self, sources: UpdateSources) {
        let result = match sources {
            UpdateSources::Guard(status) => self.update_directory(status).await,
            UpdateSources::Comparison(statuses) => self.update_from_guards(&statuses).await,
        };
        if let Err(error) = result {
            tracing::debug!(%error, "the background synchronization failed");
        }
        self.update_context(|context| (context.synchronization_task, context.has_changed) = (None, true));
    }

    /// Returns a new status from the first working guard of `class`.
    async fn query_status(&self, class: OperatorClass) -> Result<GuardStatus, RoutingError> {
        self.wait_for_status(GuardSet::new(class, self.read_context(|context| context.guard_half)), 1, |_, _| true)
            .await
    }

    /// Takes the newest directory of the two send guards of the forwarding phase, which stores no recent epoch.
    pub async fn compare_directories(&self) -> Result<(), RoutingError> {
        let class = self.update_context(|context| context.select_class(context.get_epoch(), Direction::Send));
        let queries =
            [false, true].map(|half| self.wait_for_status(GuardSet::new(class, GuardHalf(half)), 1, |_, _| true));
        let statuses: Vec<GuardStatus> = join_all(queries).await.into_iter().flatten().collect();
        self.update_from_guards(&statuses).await
    }

    /// Asks up to [`SPARE_QUERY_COUNT`] spares of the first working guard of `class` in turn, while the directory
    /// `is_overdue`. Calls with the same version alternate between the first spares and the remaining ones.
    pub async fn update_from_spare_guard(
        &self,
        class: OperatorClass,
        is_overdue: impl Fn() -> bool,
    ) -> Result<(), RoutingError> {
        let set = GuardSet::new(class, self.read_context(|context| context.guard_half));
        let get_guard = |status: GuardStatus| {
            let guard = self.read_context(|context| context.links.get_link(status.link_id).map(|link| link.guard));
            guard.ok_or(RoutingError::Timeout)
        };
        let list_spares = |excluded_guards: &[RelayIndex]| {
            self.update_context(|context| {
                let mut guards = context.samples.get_guards(&context.directory, set);
                guards.retain(|&guard| {
                    !excluded_guards.contains(&guard) && !context.links.has_recent_failure(guard, context.now)
                });
                guards
            })
        };
        let mut excluded_guards = vec![get_guard(self.wait_for_status(set, 1, |_, _| false).await?)?];
        let (spares, version) = (list_spares(&excluded_guards), self.get_directory().version());
        let is_repetition = self.store.write(|transaction| {
            let is_repetition = OVERDUE_VERSION.get(transaction, &())?.flatten() == Some(version);
            OVERDUE_VERSION.put(transaction, &(), &(!is_repetition).then_some(version)).map(|()| is_repetition)
        })?;
        if is_repetition && spares.len() > SPARE_QUERY_COUNT {
            excluded_guards.extend(&spares[..SPARE_QUERY_COUNT]);
        }
        let mut result = Ok(());
        for _ in 0..SPARE_QUERY_COUNT {
            let status = self.wait_for_other_status(set, 1, &excluded_guards, |_, _| true).await?;
            excluded_guards.push(get_guard(status)?);
            result = self.update_directory(status).await;
            // A query without a spare would enlarge the sample.
            if !is_overdue() || list_spares(&excluded_guards).is_empty() {
                break;
            }
        }
        result
    }

    /// Takes the time and the directory from several guards.
    pub(super) async fn compare_guards(&self) -> Result<(), RoutingError> {
        self.update_from_guards(&self.compare_clocks().await?).await
    }

    /// Sets the clock to the median of one guard per class, which have distinct operators, and returns their statuses.
    /// The current epoch's storage is left out, because a request follows.
    async fn compare_clocks(&self) -> Result<Vec<GuardStatus>, RoutingError> {
        let storage_phase = self.update_context(|context| context.get_epoch().phase());
        let classes = OperatorClass::ALL.into_iter().filter(|class| class.phase != storage_phase);
        let mut queries: FuturesUnordered<_> = classes.map(|class| self.query_status(class)).collect();
        let (start_time, mut statuses, mut deadline) = (Instant::now(), Vec::new(), None);
        // A silent class must not outlast a short poll, whose suspension would discard the samples.
        while let Some(result) = match deadline {
            Some(deadline) => timeout_at(deadline, queries.next()).await.unwrap_or_default(),
            None => queries.next().await,
        } {
            statuses.extend(result);
            let samples: Vec<_> = statuses.iter().map(|status: &GuardStatus| status.clock_sample).collect();
            if self.read_context(|context| ClockSample::count_agreeing(&samples, context.calendar())) > 1 {
                deadline.get_or_insert(Instant::now() + start_time.elapsed().max(Timers::CLOCK_COMPARISON_DELAY));
            }
        }
        if let Some(offset) = self.update_context(|context| context.correct_clock(&statuses)) {
            offset.save(&*self.store)?;
        }
        Ok(statuses)
    }

    /// Takes the newest directory that the guard of one of `statuses` serves.
    async fn update_from_guards(&self, statuses: &[GuardStatus]) -> Result<(), RoutingError> {
        let mut result = Err(self.update_context(|context| context.refusals.get_connection_error(context.now)));
        for &status in statuses {
            result = result.or(self.update_directory(status).await);
        }
        self.update_context(|context| {
            // The only guard that responds may be withholding newer versions.
            if (statuses.len() < 2 || result.is_err()) && context.is_directory_stale() {
                context.start_recovery();
            }
        });
        result
    }
}
