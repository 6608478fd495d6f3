//! The download of a directory update from a guard, and from its spares if that is late.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::maybe_done;
use futures::{Stream, StreamExt as _, stream};
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::Cell;
use gullwing_transport::directory_download::{download_page, download_update};
use gullwing_transport::late_timer::sleep_with_postponement;
use rand::RngExt as _;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::shared::Shared;
use crate::context::Context;
use crate::error::RoutingError;
use crate::guard_link::{GuardStatus, LinkId};
use crate::page_log::PageLog;
use crate::timers::Timers;

/// The chunks of two requests.
const CHUNK_QUEUE_CAPACITY: usize = 128;
/// The timeout grows by the age of the client's directory divided by this. A week of changes can take 20 minutes on a
/// slow link.
const DOWNLOAD_AGE_DIVISOR: u32 = 256;
/// The spare guards that are asked when a download is late.
const HEDGE_COUNT: usize = 2;
/// The length of a connection's first page, which fits one cell.
const MIN_PAGE_LENGTH: u16 = 1024;

impl Shared {
    /// Downloads, verifies and installs the directory that `status` announces, if it is newer. A guard can announce
    /// any version and serve it at any rate, so spare guards can end the wait.
    pub async fn update_directory(&self, status: GuardStatus) -> Result<(), RoutingError> {
        if status.directory_version <= self.get_directory().version() {
            return Ok(());
        }
        let _download_guard = self.download_lock.lock().await;
        let is_abandoned = |(link_id, time): (LinkId, Instant)| {
            link_id == status.link_id && status.received_at.instant < time + Timers::DOWNLOAD_HEDGE_TIMEOUT
        };
        if self.state.lock().abandoned_download.is_some_and(is_abandoned) {
            return Ok(());
        }
        tokio::select! {
            biased;
            result = self.download_from_guard(status) => result,
            Some(()) = Box::pin(self.hedge_download(status.link_id)) => {
                self.update_state(|state| state.abandoned_download = Some((status.link_id, state.context.now)));
                Ok(())
            }
        }
    }

    /// Waits until the download on `link_id` is late, and then updates the directory from the next guards of its
    /// sample. Succeeds if one of them has no newer version than a current directory, or two none than a stale one.
    async fn hedge_download(&self, link_id: LinkId) -> Option<()> {
        let get_link = |id| {
            self.read_context(|context| {
                context.links.get_link(id).map(|link| (link.guard, link.set, link.get_download_hedge_delay()))
            })
        };
        let (guard, set, hedge_delay) = get_link(link_id)?;
        sleep_with_postponement(hedge_delay).await;
        let (mut asked_guards, mut confirmation_count) = (vec![guard], 0);
        for _ in 0..HEDGE_COUNT {
            let status = self.wait_for_other_status(set, 1, &asked_guards, |_, _| true).await.ok()?;
            asked_guards.push(get_link(status.link_id)?.0);
            // If this download is slow too, so is the device's link.
            if timeout(Timers::DOWNLOAD_HEDGE_TIMEOUT, self.download_from_guard(status)).await.ok()?.is_ok() {
                confirmation_count += 1;
                if confirmation_count == HEDGE_COUNT || !self.update_context(|context| context.is_directory_stale()) {
                    return Some(());
                }
            }
        }
        None
    }

    async fn download_from_guard(&self, status: GuardStatus) -> Result<(), RoutingError> {
        let link_id = status.link_id;
        if let Some(deadline) = self.read_context(|context| context.get_push_deadline(link_id)) {
            timeout_at(deadline, self.wait_until(|context| context.get_push_deadline(link_id).is_none())).await.ok();
        }
        let base = self.get_directory();
        if status.directory_version <= base.version() {
            return Ok(());
        }
        let (source, pushed_update) = self.update_context(|context| {
            let source = context.links.get_link(link_id).map(|link| (link.guard, link.epoch));
            (source, context.take_pushed_update(&status, &base))
        });
        let source = source.ok_or(RoutingError::Timeout)?;
        let (directory, update) = match pushed_update {
            Some(update) => {
                let result = self.directory_cache.apply_update(&base, update.version, &update.bytes);
                (result.map_err(|error| self.reject_guard(link_id, error.into()))?, Some(update.bytes.into()))
            }
            None => Box::pin(self.request_update(link_id, source, &base)).await?,
        };
        self.update_context(|context| context.served_versions.set_timestamp(source, Some(directory.timestamp())));
        self.install_directory(directory, update)?;
        self.update_context(|context| context.confirm_log_by_directory(link_id));
        Ok(())
    }

    /// Returns the guard's directory, and the update from `base` to it unless pages were needed.
    async fn request_update(
        &self,
        link_id: LinkId,
        source: (RelayIndex, Epoch),
        base: &DirectoryView,
    ) -> Result<(Arc<DirectoryView>, Option<Vec<u8>>), RoutingError> {
        let mut receiver = self.register_download(link_id);
        let (rounded_since, since) = self.update_context(|Context { served_versions, .. }| {
            let times = (served_versions.round_base_time(base), served_versions.select_base_time(source, base));
            served_versions.set_timestamp(source, None);
            times
        });
        let mut log = PageLog::load(&*self.store, source, base, rounded_since)?;
        let download = async {
            self.download_pages(link_id, &mut log, &mut receiver).await?;
            let has_pages = log.partial.get_pass_count() > 0;
            let since = if has_pages { log.partial.get_query().since } else { since };
            let (version, update) = self.download_whole_update(link_id, since, &log, &mut receiver).await?;
            Ok(match has_pages {
                true => (base.apply_update_after_pages(&log.partial, &update)?, None),
                false => (self.directory_cache.apply_update(base, version, &update)?, Some(update)),
            })
        };
        let result = timeout(get_download_timeout(base, self.clock.now()), download).await;
        self.unregister_download(link_id);
        match result.map_err(|_| self.reject_guard(link_id, RoutingError::Timeout))? {
            Err(error @ RoutingError::Directory(_)) => {
                log.clear_pages()?;
                Err(self.reject_guard(link_id, error))
            }
            result => result,
        }
    }

    /// Returns the receiver of the chunks that arrive on link `link_id`, until it is dropped.
    pub(super) fn register_download(&self, link_id: LinkId) -> mpsc::Receiver<Cell> {
        let (sender, receiver) = mpsc::channel(CHUNK_QUEUE_CAPACITY);
        self.update_state(|state| {
            state.downloads.retain(|(_, sender)| !sender.is_closed());
            state.downloads.push((link_id, sender));
            state.context.links.get_link_mut(link_id).into_iter().for_each(|link| link.is_downloading = true);
        });
        receiver
    }

    pub(super) fn unregister_download(&self, link_id: LinkId) {
        self.update_state(|state| {
            state.downloads.retain(|(other_id, _)| *other_id != link_id);
            state.context.links.get_link_mut(link_id).into_iter().for_each(|link| link.is_downloading = false);
        });
    }

    /// Sends `cell`, and returns the time allowed for each chunk, unless the link is closed.
    pub(super) fn request_chunks(&self, link_id: LinkId, cell: Cell) -> Option<Duration> {
        self.update_context(|context| {
            let link = context.links.get_link_mut(link_id)?;
            link.send_cell(cell, context.now);
            Some(link.get_probe_timeout() + Timers::CHUNK_TIMEOUT)
        })
    }

    /// Returns the chunks of `receiver`, until none is left and link `link_id` is closed.
    pub(super) fn receive_chunks(
        &self,
        link_id: LinkId,
        receiver: &mut mpsc::Receiver<Cell>,
    ) -> impl Stream<Item = Cell> + Unpin {
        let mut closure =
            Box::pin(maybe_done(self.wait_until(move |context| context.links.get_link(link_id).is_none())));
        stream::poll_fn(move |context| match receiver.poll_recv(context) {
            Poll::Pending => closure.as_mut().poll(context).map(|()| None),
            chunk => chunk,
        })
    }

    /// Returns the guard's version and the update to it. An interruption loses all of it, so `log` records a slow one.
    async fn download_whole_update(
        &self,
        link_id: LinkId,
        since: Timestamp,
        log: &PageLog<'_>,
        receiver: &mut mpsc::Receiver<Cell>,
    ) -> Result<(u64, Vec<u8>), RoutingError> {
        let mut slow_time = Some(Instant::now() + Timers::PAGE_DURATION);
        let chunks = self.receive_chunks(link_id, receiver).inspect(|_| {
            if slow_time.take_if(|time| *time <= Instant::now()).is_some()
                && let Err(error) = log.record_slow_update()
            {
                tracing::warn!(%error, "the progress of a directory download was not saved");
            }
        });
        let result = download_update(since, |cell| self.request_chunks(link_id, cell), chunks).await;
        result.map_err(|_| RoutingError::Timeout)
    }

    /// Completes the pass that `log` needs, with pages that take about [`Timers::PAGE_DURATION`] each.
    async fn download_pages(
        &self,
        link_id: LinkId,
        log: &mut PageLog<'_>,
        receiver: &mut mpsc::Receiver<Cell>,
    ) -> Result<(), RoutingError> {
        let mut length = MIN_PAGE_LENGTH;
        while log.needs_page {
            let (query, started_at) = (log.partial.get_query(), Instant::now());
            let request_id = self.update_context(|context| context.rng.random());
            let chunks = self.receive_chunks(link_id, receiver);
            let result = download_page(request_id, query, length, |cell| self.request_chunks(link_id, cell), chunks);
            log.add_page(result.await.map_err(|_| RoutingError::Timeout)?)?;
            let is_fast = started_at.elapsed() < Timers::PAGE_DURATION;
            length = if is_fast { length.saturating_mul(2) } else { MIN_PAGE_LENGTH.max(length - length / 4) };
        }
        Ok(())
    }

    /// Closes the link of a guard that served an invalid or endless update, and returns `error`.
    pub(super) fn reject_guard(&self, link_id: LinkId, error: RoutingError) -> RoutingError {
        self.update_context(|context| {
            context.links.fail_link(link_id, context.now);
            context.has_changed = true;
        });
        error
    }
}

/// Returns the time allowed for the whole update from `base`.
pub(crate) fn get_download_timeout(base: &DirectoryView, device_time: Timestamp) -> Duration {
    Timers::DOWNLOAD_TIMEOUT + device_time.saturating_duration_since(base.timestamp()) / DOWNLOAD_AGE_DIVISOR
}
