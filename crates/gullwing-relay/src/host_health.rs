//! Detects and logs the faults of the host that an operator must repair: a full or failing disk, and a wrong clock.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use gullwing_protocol::fragment::Fragment;
use gullwing_runtime::disk::Disk;
use gullwing_transport::corrected_clock::CorrectedClock;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::store::{PutOutcome, Store, StoreDecorator, StoreError, StoreStatistics};

/// A store with less free capacity counts as full.
const MIN_FREE_BYTES: u64 = 4096;
/// A file system with less free space counts as full. Most refuse writes while they still report a few blocks.
const MIN_AVAILABLE_BYTES: u64 = 256 << 10;
/// For how long a failed put is reported if no other follows. A relay gets no puts in two of three epochs.
const PUT_ERROR_LIFETIME: Duration = Duration::from_secs(600);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Observations {
    put_error: Option<(String, Instant)>,
    commit_error: Option<String>,
    last_warning_time: Option<Instant>,
}

/// Observes the clock, and the writes to the store that it decorates.
pub(crate) struct HostHealth {
    store: Arc<dyn Store>,
    disk: Arc<dyn Disk>,
    pub(crate) clock: Arc<CorrectedClock>,
    observations: Mutex<Observations>,
}

impl HostHealth {
    pub(crate) fn new(store: Arc<dyn Store>, disk: Arc<dyn Disk>, clock: Arc<CorrectedClock>) -> Self {
        Self { store, disk, clock, observations: Mutex::default() }
    }

    /// Describes each current fault.
    pub(crate) fn list_faults(&self) -> Vec<String> {
        let StoreStatistics { used_bytes, capacity_bytes, .. } = self.store.get_statistics();
        let limit_fault = (used_bytes + MIN_FREE_BYTES > capacity_bytes)
            .then(|| format!("the store is full: it uses {used_bytes} bytes, and disk_limit is {capacity_bytes}"));
        // The errors of writes are lost at a restart, and a relay without puts has none.
        let available_bytes = self.disk.get_available_bytes().filter(|bytes| *bytes < MIN_AVAILABLE_BYTES);
        let space_fault =
            available_bytes.map(|bytes| format!("the file system is full: state/ has {bytes} bytes left"));
        let observations = self.observations.lock();
        let put_error = observations.put_error.as_ref().filter(|(_, time)| time.elapsed() < PUT_ERROR_LIFETIME);
        let write_error = observations.commit_error.as_ref().or(put_error.map(|(error, _)| error));
        let disk_fault = write_error.map(|error| format!("the disk refuses writes: {error}"));
        let faults = [limit_fault, disk_fault, space_fault, self.clock.describe_fault()].into_iter().flatten();
        faults.chain(self.store.replica().list_faults()).collect()
    }

    fn log_faults(&self) {
        if self.observations.lock().last_warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            for fault in self.list_faults() {
                tracing::warn!("{fault}");
                self.observations.lock().last_warning_time = Some(Instant::now());
            }
        }
    }

    /// Logs the faults that no write reveals, until the future is dropped.
    pub(crate) async fn run_checks(self: Arc<Self>) {
        loop {
            self.log_faults();
            tokio::time::sleep(WARNING_INTERVAL / 4).await;
        }
    }
}

#[async_trait]
impl StoreDecorator for HostHealth {
    fn inner(&self) -> &dyn Store {
        &*self.store
    }

    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        let result = self.store.put_fragment(fragment);
        match &result {
            Ok(PutOutcome::Stored) => self.observations.lock().put_error = None,
            Err(StoreError::Io(error)) => {
                self.observations.lock().put_error = Some((error.to_string(), Instant::now()))
            }
            _ => {}
        }
        result.inspect_err(|error| {
            if matches!(error, StoreError::Io(_) | StoreError::Full) {
                self.log_faults();
            }
        })
    }

    async fn commit(&self) -> Result<(), StoreError> {
        let result = self.store.commit().await;
        self.observations.lock().commit_error = result.as_ref().err().map(ToString::to_string);
        result
    }
}
