//! Detects and logs the faults of the host that an operator must repair: a full or failing disk, and a wrong clock.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::store::{PutOutcome, Store, StoreDecorator, StoreError, StoreStatistics};

/// By how much the clock may differ from the certified time, in addition to one directory interval.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(30);
/// A store with less free capacity counts as full.
const MIN_FREE_BYTES: u64 = 4096;
/// For how long a failed put is reported if no other follows. A relay gets no puts in two of three epochs.
const PUT_ERROR_LIFETIME: Duration = Duration::from_secs(600);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Observations {
    put_error: Option<(String, Instant)>,
    commit_error: Option<String>,
    /// The timestamps of the last two directory versions that arrived, each with its time of arrival.
    directory_arrivals: [Option<(Timestamp, Instant)>; 2],
    last_warning_time: Option<Instant>,
}

/// Observes the clock, and the writes to the store that it decorates.
pub(crate) struct HostHealth {
    store: Arc<dyn Store>,
    clock: Arc<dyn Clock>,
    directory: watch::Receiver<Arc<DirectoryView>>,
    observations: Mutex<Observations>,
}

impl HostHealth {
    pub(crate) fn new(
        store: Arc<dyn Store>,
        clock: Arc<dyn Clock>,
        directory: watch::Receiver<Arc<DirectoryView>>,
    ) -> Self {
        Self { store, clock, directory, observations: Mutex::default() }
    }

    /// Describes each current fault.
    pub(crate) fn list_faults(&self) -> Vec<String> {
        let StoreStatistics { used_bytes, capacity_bytes, .. } = self.store.get_statistics();
        let limit_fault = (used_bytes + MIN_FREE_BYTES > capacity_bytes)
            .then(|| format!("the store is full: it uses {used_bytes} bytes, and disk_limit is {capacity_bytes}"));
        let observations = self.observations.lock();
        let put_error = observations.put_error.as_ref().filter(|(_, time)| time.elapsed() < PUT_ERROR_LIFETIME);
        let write_error = observations.commit_error.as_ref().or(put_error.map(|(error, _)| error));
        let disk_fault = write_error.map(|error| format!("the disk refuses writes: {error}"));
        [limit_fault, disk_fault, self.check_clock(&observations)].into_iter().flatten().collect()
    }

    /// A certified timestamp is only a lower bound on the time, so two versions must arrive late by the local clock
    /// before it counts as ahead.
    fn check_clock(&self, observations: &Observations) -> Option<String> {
        let (directory, now) = (self.directory.borrow(), self.clock.now());
        let tolerance = CLOCK_TOLERANCE + Duration::from_millis(directory.parameters().directory_interval_ms);
        let leads = observations.directory_arrivals.map(|arrival| {
            arrival
                .map_or(Duration::ZERO, |(timestamp, time)| now.saturating_duration_since(timestamp + time.elapsed()))
        });
        let offsets =
            [(leads[0].min(leads[1]), "ahead of"), (directory.timestamp().saturating_duration_since(now), "behind")];
        let (offset, relation) = offsets.into_iter().find(|(offset, _)| *offset > tolerance)?;
        Some(format!("the system clock is {} s {relation} the validators' certified time", offset.as_secs()))
    }

    fn log_faults(&self) {
        if self.observations.lock().last_warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            for fault in self.list_faults() {
                tracing::warn!("{fault}");
                self.observations.lock().last_warning_time = Some(Instant::now());
            }
        }
    }

    /// Checks the host whenever a directory version arrives, until the future is dropped.
    pub(crate) async fn watch_directory(self: Arc<Self>) {
        let mut directory = self.directory.clone();
        while directory.changed().await.is_ok() {
            let arrival = Some((directory.borrow_and_update().timestamp(), Instant::now()));
            let [previous_arrival, _] = self.observations.lock().directory_arrivals;
            self.observations.lock().directory_arrivals = [arrival, previous_arrival];
            self.log_faults();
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

#[cfg(test)]
mod tests {
    use gullwing_runtime::memory_disk::MemoryDisk;

    use super::*;
    use crate::store::{SlotStore, StoreLimits};
    use crate::test_fixture::build_test_genesis;

    struct FixedClock;

    impl Clock for FixedClock {
        fn now(&self) -> Timestamp {
            Timestamp(1_000_000)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reports_a_wrong_clock_but_not_one_late_directory() {
        let genesis = build_test_genesis();
        let limits = StoreLimits { capacity_bytes: 1 << 20 };
        let store = SlotStore::open(Arc::new(MemoryDisk::default()), &genesis.parameters, limits).await.unwrap();
        let (sender, receiver) = watch::channel(DirectoryView::from_genesis(&genesis));
        let health = Arc::new(HostHealth::new(Arc::new(store), Arc::new(FixedClock), receiver));
        let mut watcher = std::pin::pin!(Arc::clone(&health).watch_directory());
        for (certified_s, expected) in
            [(100, None), (101, Some("899 s ahead of")), (990, None), (1100, Some("100 s behind"))]
        {
            let mut directory = genesis.directory.clone();
            directory.timestamp = Timestamp(certified_s * 1000);
            sender.send_modify(|view| *view = view.trust_successor(directory, None));
            assert!(futures::poll!(&mut watcher).is_pending());
            let expected =
                expected.map(|offset| format!("the system clock is {offset} the validators' certified time"));
            assert_eq!(health.list_faults().pop(), expected);
        }
    }
}
