//! The short directory updates that a guard sends with its responses, and the time from which a client asks for changes.

use std::collections::BTreeMap;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::{Cell, PushedUpdate};
use tokio::time::Instant;

use crate::context::Context;
use crate::guard_link::{GuardStatus, LinkId};

/// A request's `since` is rounded down to a multiple of this many directory intervals, because the exact timestamp
/// would identify the connection that served it. Only the guard of that connection gets the exact one, in the same
/// epoch.
const ROUNDING_INTERVAL_COUNT: u64 = 16;

/// The state of one link's subscription.
#[derive(Default)]
pub(crate) enum Subscription {
    #[default]
    Absent,
    /// It was sent at this time, and no push has arrived.
    Requested(Instant),
    /// With the last push, until a download has taken it.
    Active(Option<Box<PushedUpdate>>),
}

/// What each guard knows about the client's directory.
pub(crate) struct ServedVersions {
    genesis_timestamp: Timestamp,
    /// The timestamp of the last directory that each guard has served, by the epoch in which that link started.
    timestamps: BTreeMap<(RelayIndex, Epoch), Timestamp>,
}

impl ServedVersions {
    pub fn new(genesis_timestamp: Timestamp) -> Self {
        Self { genesis_timestamp, timestamps: BTreeMap::new() }
    }

    /// Returns the `since` of a request for the changes after `base`, for a source that has served no version.
    pub fn round_base_time(&self, base: &DirectoryView) -> Timestamp {
        let period_ms = base.parameters().directory_interval_ms * ROUNDING_INTERVAL_COUNT;
        Timestamp(base.timestamp().0 / period_ms * period_ms).max(self.genesis_timestamp)
    }

    /// Returns the same for `source`.
    pub fn select_base_time(&self, source: (RelayIndex, Epoch), base: &DirectoryView) -> Timestamp {
        let served_timestamp = self.timestamps.get(&source).copied().unwrap_or_default();
        self.round_base_time(base).max(served_timestamp.min(base.timestamp()))
    }

    /// Records the `timestamp` that `source` has served, or forgets it, and forgets those of earlier epochs.
    pub fn set_timestamp(&mut self, source: (RelayIndex, Epoch), timestamp: Option<Timestamp>) {
        self.timestamps.retain(|&other, _| other.1 >= source.1 && other != source);
        self.timestamps.extend(timestamp.map(|timestamp| (source, timestamp)));
    }
}

impl Context {
    /// Subscribes to the updates of the guard of link `link_id`, ahead of a request. During a download, which may
    /// bring the same update, that is left to a later request.
    pub fn subscribe_to_directory(&mut self, link_id: LinkId) {
        let is_downloading = self.synchronization_task.is_some() || self.links.iter().any(|link| link.is_downloading);
        let Some(link) = self.links.get_link_mut(link_id) else { return };
        if matches!(link.subscription, Subscription::Absent) && !is_downloading {
            // A guard that has announced the client's version learns that from the absence of a request too.
            let since = match link.status.is_some_and(|status| status.directory_version == self.directory.version()) {
                true => self.directory.timestamp(),
                false => self.served_versions.select_base_time((link.guard, link.epoch), &self.directory),
            };
            link.send_cell(Cell::DirectorySubscription { since }, self.now);
            link.subscription = Subscription::Requested(self.now);
        }
    }

    pub fn handle_directory_push(&mut self, link_id: LinkId, update: Option<Box<PushedUpdate>>) {
        let Some(link) = self.links.get_link_mut(link_id) else { return };
        self.has_changed |= matches!(link.subscription, Subscription::Requested(_));
        if !matches!(link.subscription, Subscription::Absent) {
            link.subscription = Subscription::Active(update.filter(|update| update.version > self.directory.version()));
        }
    }

    /// Returns until when the first push on link `link_id` may still follow a status, unless it has arrived.
    pub fn get_push_deadline(&self, link_id: LinkId) -> Option<Instant> {
        let link = self.links.get_link(link_id)?;
        let Subscription::Requested(time) = link.subscription else { return None };
        Some(time + link.get_download_hedge_delay() / 2)
    }

    /// Removes the last push on the link of `status`. Returns it if it leads from `base` to the announced version.
    pub fn take_pushed_update(&mut self, status: &GuardStatus, base: &DirectoryView) -> Option<Box<PushedUpdate>> {
        let Subscription::Active(update) = &mut self.links.get_link_mut(status.link_id)?.subscription else {
            return None;
        };
        update.take().filter(|update| update.since <= base.timestamp() && update.version >= status.directory_version)
    }
}
