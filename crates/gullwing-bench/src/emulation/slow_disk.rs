//! A relay's disk under `slow_disk` events.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use gullwing_runtime::disk::{Disk, File};
use tokio::time::Instant;

use super::Emulator;
use crate::timeline::Endpoint;
use crate::workload::EventKind;

/// The queue of all syncs of one relay.
struct SyncQueue {
    emulator: Arc<Emulator>,
    endpoint: Endpoint,
    lock: tokio::sync::Mutex<()>,
}

impl SyncQueue {
    async fn run_sync(&self, sync: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        if !self.emulator.is_active(self.endpoint, EventKind::SlowDisk) {
            return sync.await;
        }
        let _guard = self.lock.lock().await;
        let events = self.emulator.list_active_events(self.endpoint, EventKind::SlowDisk, Instant::now());
        let delay = events.map(|event| Duration::from_secs_f64(event.value / 1e3)).sum();
        tokio::time::sleep(delay).await;
        sync.await
    }
}

/// A disk or file whose syncs pass through a [`SyncQueue`].
struct Slow<T: ?Sized> {
    inner: Arc<T>,
    queue: Arc<SyncQueue>,
}

impl Emulator {
    /// Applies the `slow_disk` events of `endpoint` to `disk`, if the workload has any.
    pub(crate) fn wrap_disk(self: &Arc<Self>, endpoint: Endpoint, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        if !self.plan.workload.has_event(EventKind::SlowDisk) {
            return disk;
        }
        let queue = Arc::new(SyncQueue { emulator: Arc::clone(self), endpoint, lock: tokio::sync::Mutex::default() });
        Arc::new(Slow { inner: disk, queue })
    }
}

#[async_trait]
impl Disk for Slow<dyn Disk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Slow { inner: self.inner.open_file(name)?, queue: Arc::clone(&self.queue) }))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.inner.rename_file(source, target)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.queue.run_sync(self.inner.sync_directory()).await
    }
}

#[async_trait]
impl File for Slow<dyn File> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_uncached_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    async fn sync_data(&self) -> io::Result<()> {
        self.queue.run_sync(self.inner.sync_data()).await
    }
}
