//! The routing state behind its lock, with the clock, network and store.

use std::ops::Deref;
use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryError, DirectoryView, RelayIndex};
use gullwing_protocol::hash::compute_hash;
use gullwing_runtime::clock::Clock;
use gullwing_runtime::store::{Store, StoreError};
use gullwing_transport::link::Network;
use gullwing_transport::socket::IsolationKey;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::budget::Priority;
use crate::clock::ClockReading;
use crate::context::Context;
use crate::directory::{DirectoryCache, get_stored_version, load_directory, save_directory};
use crate::error::RoutingError;
use crate::guard_link::GuardStatus;
use crate::guard_selection::{LinkQuery, LinkSelection};
use crate::guard_set::GuardSet;
use crate::options::RoutingOptions;
use crate::state::State;
use crate::suspension::TaskSpawner;

pub(crate) struct Shared {
    pub clock: Arc<dyn Clock>,
    pub network: Arc<dyn Network>,
    pub store: Arc<dyn Store>,
    pub directory_cache: Arc<DirectoryCache>,
    pub options: RoutingOptions,
    /// Callers lock this inside store transactions, so its holder must not start a transaction.
    pub state: Mutex<State>,
    /// Signals [`Context::has_changed`].
    pub changes: Notify,
    /// Signals that a watched id has become revoked.
    pub revocation_arrivals: Notify,
    pub download_lock: tokio::sync::Mutex<()>,
    pub spawner: TaskSpawner,
}

/// Stops the tasks, which hold references to the [`Shared`], when no router or exchange is left.
pub(crate) struct SharedOwner(pub Arc<Shared>);

impl Deref for SharedOwner {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Drop for SharedOwner {
    fn drop(&mut self) {
        self.update_context(Context::stop_tasks);
    }
}

impl Shared {
    /// Runs `handle_event` at the current time, and then wakes every operation if it asks for that.
    pub fn update_state<T>(&self, handle_event: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        (state.context.now, state.context.device_time) = (Instant::now(), self.clock.now());
        let output = handle_event(&mut state);
        if std::mem::take(&mut state.context.has_changed) {
            state.wake_exchanges();
            self.changes.notify_waiters();
        }
        output
    }

    pub fn update_context<T>(&self, handle_event: impl FnOnce(&mut Context) -> T) -> T {
        self.update_state(|state| handle_event(&mut state.context))
    }

    /// Like [`Self::update_context`], for a value that does not depend on the time.
    pub fn read_context<T>(&self, get_value: impl FnOnce(&Context) -> T) -> T {
        get_value(&self.state.lock().context)
    }

    pub fn get_directory(&self) -> Arc<DirectoryView> {
        self.read_context(|context| context.directory.clone())
    }

    /// Returns the key that separates, at a proxy, this identity's connections to the guards of `set` in this epoch
    /// from all others. A directory recovery has no set.
    pub fn derive_isolation_key(&self, set: Option<GuardSet>) -> IsolationKey {
        let input = self.update_context(|context| (context.samples.secret, context.get_epoch(), set));
        IsolationKey(compute_hash("gullwing/v1/proxy-isolation", &input))
    }

    /// Makes `directory` current unless it is not newer. `update` leads to it from the current version.
    pub fn install_directory(
        &self,
        directory: Arc<DirectoryView>,
        update: Option<Vec<u8>>,
    ) -> Result<(), RoutingError> {
        let (current, now) = self.update_context(|context| (context.directory.clone(), context.get_time()));
        if directory.version() > current.version() {
            current.check_successor(&directory, now).map_err(DirectoryError::from)?;
        }
        Ok(self.replace_directory(directory, update)?)
    }

    fn replace_directory(&self, directory: Arc<DirectoryView>, update: Option<Vec<u8>>) -> Result<(), StoreError> {
        let is_newer = self.update_context(|context| {
            context.has_changed = context.directory.precedes(&directory);
            if context.has_changed {
                let is_active = |view: &DirectoryView, guard| view.is_relay_active(guard);
                // A guard that has been unlisted may respond to probes, and forward nothing.
                context.links.close_matching(|link| {
                    is_active(&context.directory, link.guard) && !is_active(&directory, link.guard)
                });
                context.directory = directory.clone();
            }
            context.has_changed
        });
        if is_newer && self.options.persist_directory {
            self.store.write(|transaction| save_directory(transaction, &directory, update))?;
        }
        Ok(())
    }

    /// Installs the stored directory if another process has saved a newer one.
    pub fn reload_directory(&self) -> Result<(), StoreError> {
        if self.options.persist_directory && self.store.read(get_stored_version)? > self.get_directory().version() {
            self.replace_directory(load_directory(&*self.store, &self.directory_cache)?, None)?;
        }
        Ok(())
    }

    /// Calls `condition` now and after each change, until it returns true.
    pub async fn wait_until(&self, condition: impl Fn(&mut Context) -> bool) {
        loop {
            let change = self.changes.notified();
            if self.update_context(&condition) {
                return;
            }
            change.await;
        }
    }

    /// Returns the status of the best guard of `set`. One from before the call is requested again if `is_outdated`.
    pub async fn wait_for_status(
        &self,
        set: GuardSet,
        parallel_count: usize,
        is_outdated: impl Fn(&ClockReading, &ClockReading) -> bool,
    ) -> Result<GuardStatus, RoutingError> {
        self.wait_for_other_status(set, parallel_count, &[], is_outdated).await
    }

    /// Like [`Self::wait_for_status`], without the `excluded_guards`.
    pub async fn wait_for_other_status(
        &self,
        set: GuardSet,
        parallel_count: usize,
        excluded_guards: &[RelayIndex],
        is_outdated: impl Fn(&ClockReading, &ClockReading) -> bool,
    ) -> Result<GuardStatus, RoutingError> {
        let (priority, started_at) = (Priority::for_direction(set.class.direction), Instant::now());
        let query = LinkQuery { set, priority, started_at, parallel_count, excluded_guards };
        loop {
            let mut retry_time = started_at;
            let change = self.changes.notified();
            let status = self.update_context(|context| match context.select_link(&query)? {
                LinkSelection::Ready(_) if context.now >= context.get_query_deadline(&query) => {
                    Err(RoutingError::NoGuard)
                }
                LinkSelection::Waiting(time) => {
                    retry_time = time;
                    Ok(None)
                }
                LinkSelection::Ready(link_id) => {
                    let now = context.get_clock_reading();
                    let link = context.links.get_link_mut(link_id).expect("a selected link exists");
                    link.status.take_if(|status| {
                        status.received_at.instant <= started_at && is_outdated(&status.received_at, &now)
                    });
                    let status = link.get_or_request_status(now.instant);
                    retry_time = link.get_probe_deadline().unwrap_or(now.instant + link.get_probe_timeout());
                    Ok(status)
                }
            })?;
            if let Some(status) = status {
                return Ok(status);
            }
            let _ = timeout_at(retry_time, change).await;
        }
    }
}
