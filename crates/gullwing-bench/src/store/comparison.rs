//! The cost of a durable put, read and deletion in each store implementation, and what a deletion leaves behind.

use std::collections::{HashSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::IssuerKeyId;
use gullwing_relay::store::{PutOutcome, SlotStore, Store, StoreLimits};
use gullwing_runtime::disk::SystemDisk;
use rand::RngExt as _;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use super::sqlite::SqliteStore;
use super::synthetic::{acknowledge_fragment, generate_fragment};
use crate::histogram::Histogram;
use crate::report::Percentiles;

const FILTER_LENGTH: usize = 1 << 20;
const MAILBOX_COUNT: f64 = 100_000.0;
/// The share of deletions that concern a uniformly drawn fragment. The others concern the newest one.
const OLD_DELETION_SHARE: f64 = 0.2;

/// The options of `gullwing-bench compare-stores`.
#[derive(Debug, clap::Args)]
pub struct ComparisonOptions {
    /// The number of fragments that are stored throughout.
    #[arg(long, default_value_t = 100_000)]
    pub fragment_count: usize,
    /// The numbers of puts, and of deletions, per commit.
    #[arg(long, value_delimiter = ',', default_value = "1,16,256")]
    pub batch_lengths: Vec<usize>,
    /// The number of batches in one run.
    #[arg(long, default_value_t = 300)]
    pub batch_count: usize,
    /// The number of alternating runs of each store at each batch length.
    #[arg(long, default_value_t = 3)]
    pub repeat_count: usize,
    /// The implementations to run.
    #[arg(long, value_delimiter = ',', default_values = ["slot-file", "sqlite", "sqlite-with-log-truncation"])]
    stores: Vec<StoreKind>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum StoreKind {
    SlotFile,
    Sqlite,
    SqliteWithLogTruncation,
}

/// One run of one store.
#[derive(Debug, Serialize)]
pub struct Measurement {
    store: StoreKind,
    batch_length: usize,
    cpu_us_per_cycle: f64,
    commit_latency_ms: Percentiles,
    /// Deleted fragments whose bytes were found in the files after the run.
    unerased_count: usize,
}

struct MeasuredStore {
    kind: StoreKind,
    store: Box<dyn Store>,
    parameters: Parameters,
    stored_fragments: VecDeque<Fragment>,
    rng: StdRng,
    directory: tempfile::TempDir,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl MeasuredStore {
    async fn create(kind: StoreKind, fragment_count: usize) -> anyhow::Result<Self> {
        let (directory, parameters) = (tempfile::tempdir()?, Parameters::new(Calendar::new(Timestamp(0), 86_400_000)));
        let parameters = Parameters { group_count: 55, ..parameters };
        let slot_store = SlotStore::open(
            Arc::new(SystemDisk::open(directory.path())?),
            &parameters,
            StoreLimits { capacity_bytes: u64::MAX },
        )
        .await?;
        let store: Box<dyn Store> = match kind {
            StoreKind::SlotFile => Box::new(slot_store),
            _ => Box::new(SqliteStore::create(
                &directory.path().join("store.sqlite"),
                slot_store,
                kind == StoreKind::SqliteWithLogTruncation,
            )?),
        };
        let mut measured_store =
            Self { kind, store, parameters, stored_fragments: VecDeque::new(), rng: rand::make_rng(), directory };
        for fragment in measured_store.generate_fragments(fragment_count) {
            measured_store.put_fragment(fragment)?;
        }
        measured_store.store.commit().await?;
        Ok(measured_store)
    }

    /// Mailbox popularity follows a Zipf distribution with exponent 0.5.
    fn generate_fragments(&mut self, count: usize) -> Vec<Fragment> {
        let generate = |_| {
            let rank = (self.rng.random::<f64>().powi(2) * MAILBOX_COUNT) as u64;
            let address = MailboxAddress(compute_hash("gullwing/v1/benchmark-mailbox", &rank));
            generate_fragment(&self.parameters, Epoch(0), address, IssuerKeyId([0; 16]), &mut self.rng)
        };
        (0..count).map(generate).collect()
    }

    fn put_fragment(&mut self, fragment: Fragment) -> anyhow::Result<()> {
        ensure!(
            self.store.put_fragment(&fragment)? == PutOutcome::Stored,
            "{:?} did not store a new fragment",
            self.kind
        );
        self.stored_fragments.push_back(fragment);
        Ok(())
    }

    /// Reads and deletes one fragment, and returns its marker.
    fn deliver_fragment(&mut self) -> anyhow::Result<Marker> {
        let count = self.stored_fragments.len();
        let position =
            if self.rng.random_bool(OLD_DELETION_SHARE) { self.rng.random_range(0..count) } else { count - 1 };
        let fragment = self.stored_fragments.swap_remove_back(position).expect("position is below the length");
        let page = self.store.read_page(
            Epoch(0),
            &fragment.manifest.private.address,
            &fragment.manifest.public.token.compute_id(),
            1,
        )?;
        ensure!(page.fragments.first() == Some(&fragment), "{:?} returned a wrong page", self.kind);
        ensure!(acknowledge_fragment(self.store.as_ref(), &fragment)?, "{:?} did not accept a receipt", self.kind);
        Ok(get_marker(&fragment))
    }

    async fn record_commit(&self, histogram: &mut Histogram) -> anyhow::Result<()> {
        let start = Instant::now();
        self.store.commit().await?;
        histogram.record_latency(Some(start.elapsed()));
        Ok(())
    }

    async fn measure_batches(&mut self, batch_length: usize, batch_count: usize) -> anyhow::Result<Measurement> {
        let mut new_fragments = self.generate_fragments(batch_length * batch_count).into_iter();
        let (mut histogram, mut markers) = (Histogram::default(), Vec::new());
        let initial_cpu_time = read_cpu_time();
        for _ in 0..batch_count {
            new_fragments.by_ref().take(batch_length).try_for_each(|fragment| self.put_fragment(fragment))?;
            self.record_commit(&mut histogram).await?;
            for _ in 0..batch_length {
                markers.push(self.deliver_fragment()?);
            }
            self.record_commit(&mut histogram).await?;
            self.store.replica().run_maintenance(Timestamp(0)).await?;
        }
        let cpu_us_per_cycle = (read_cpu_time() - initial_cpu_time).as_secs_f64() * 1e6 / markers.len() as f64;
        let unerased_count = count_markers(self.directory.path(), markers)?;
        Ok(Measurement {
            store: self.kind,
            batch_length,
            cpu_us_per_cycle,
            commit_latency_ms: histogram.compute_percentiles(),
            unerased_count,
        })
    }
}

/// The first bytes of a fragment's shard.
type Marker = [u8; 8];

fn get_marker(fragment: &Fragment) -> Marker {
    *fragment.data.first_chunk().expect("a shard is longer than a marker")
}

/// Returns how many of `markers` occur in the files of `directory`.
fn count_markers(directory: &Path, markers: Vec<Marker>) -> anyhow::Result<usize> {
    // Hashing every window would take far longer than the measurement.
    let get_bucket = |marker: &Marker| u64::from_le_bytes(*marker) as usize % FILTER_LENGTH;
    let mut filter = vec![false; FILTER_LENGTH];
    markers.iter().for_each(|marker| filter[get_bucket(marker)] = true);
    let (mut markers, mut found_count) = (HashSet::<_>::from_iter(markers), 0);
    for entry in std::fs::read_dir(directory)? {
        found_count += std::fs::read(entry?.path())?
            .array_windows()
            .filter(|&window| filter[get_bucket(window)] && markers.remove(window))
            .count();
    }
    Ok(found_count)
}

/// Runs the stores alternately.
pub async fn compare_stores(options: &ComparisonOptions) -> anyhow::Result<Vec<Measurement>> {
    let mut measured_stores = Vec::new();
    for &kind in &options.stores {
        measured_stores.push(MeasuredStore::create(kind, options.fragment_count).await?);
    }
    let mut measurements = Vec::new();
    for &batch_length in
        options.batch_lengths.iter().flat_map(|length| std::iter::repeat_n(length, options.repeat_count))
    {
        for measured_store in &mut measured_stores {
            measurements.push(measured_store.measure_batches(batch_length, options.batch_count).await?);
        }
    }
    Ok(measurements)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn finds_deleted_fragments_only_in_an_untruncated_write_ahead_log() {
        let stores = <StoreKind as clap::ValueEnum>::value_variants().to_vec();
        let options =
            ComparisonOptions { stores, fragment_count: 10, batch_lengths: vec![4], batch_count: 3, repeat_count: 1 };
        for measurement in compare_stores(&options).await.unwrap() {
            assert_eq!(measurement.unerased_count > 0, measurement.store == StoreKind::Sqlite, "{measurement:?}");
        }
    }
}
