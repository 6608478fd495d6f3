//! The cost to a relay of building one claim from its store.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use gullwing_protocol::directory::{DirectoryView, RelayEntry};
use gullwing_relay::claims::ClaimSnapshot;
use gullwing_relay::store::{SlotStore, Store, StoreLimits};
use gullwing_runtime::disk::SystemDisk;
use serde::Serialize;

use super::receipts::DeliveryFactory;

/// The number of receipts between the store's checkpoints.
const FLUSH_RECEIPT_COUNT: u64 = 4096;

#[derive(Debug, Serialize)]
pub(super) struct ClaimBuildReport {
    receipt_count: u64,
    duration_s: f64,
    /// The part of `duration_s` that the durable copy of the receipts takes.
    copy_s: f64,
    /// Of the whole process, including the store's index.
    peak_resident_bytes: u64,
    /// The longest time between two yields to the relay's event loop.
    longest_step_ms: f64,
}

pub(super) async fn measure_claim_build(
    store_directory: &Path,
    view: &DirectoryView,
    factory: &DeliveryFactory,
    receipt_count: u64,
) -> anyhow::Result<ClaimBuildReport> {
    let disk = Arc::new(SystemDisk::open(store_directory)?);
    let store =
        Arc::new(SlotStore::open(disk.clone(), view.parameters(), StoreLimits { capacity_bytes: 1 << 40 }).await?);
    let relay = &view.directory().relays[0];
    fill_store(&*store, view, relay, factory, receipt_count).await?;

    // Resets this process's peak resident size to the current one.
    fs::write("/proc/self/clear_refs", "5")?;
    let (started_at, mut longest_step) = (Instant::now(), Duration::ZERO);
    let mut build = std::pin::pin!(async {
        let snapshot = ClaimSnapshot::open(store, &*disk, factory.key_id, view).await?;
        anyhow::Ok((started_at.elapsed().as_secs_f64(), snapshot.build_trie(&relay.node.id, view).await?.root()))
    });
    let (copy_s, root) = std::future::poll_fn(|context| {
        let polled_at = Instant::now();
        let result = build.as_mut().poll(context);
        longest_step = longest_step.max(polled_at.elapsed());
        result
    })
    .await?;
    ensure!(u64::from(root.leaf_count) == receipt_count, "leaf_count={}, expected {receipt_count}", root.leaf_count);
    Ok(ClaimBuildReport {
        receipt_count,
        duration_s: started_at.elapsed().as_secs_f64(),
        copy_s,
        peak_resident_bytes: read_peak_resident_bytes()?,
        longest_step_ms: longest_step.as_secs_f64() * 1e3,
    })
}

async fn fill_store(
    store: &dyn Store,
    view: &DirectoryView,
    relay: &RelayEntry,
    factory: &DeliveryFactory,
    receipt_count: u64,
) -> anyhow::Result<()> {
    let groups = view.get_relay_groups(factory.key_epoch, relay.index);
    let first_group = *groups.first().context("the first relay stores no group")?;
    let mut record = factory.create_delivery(1, factory.key_epoch, first_group).sign_record(0, relay.node.id);
    for (stored_count, group) in (1..=receipt_count).zip(groups.iter().cycle()) {
        (record.manifest.group, record.manifest.token.one_time_key) = (*group, rand::random());
        crate::store::synthetic::store_receipt(store, &record)?;
        if stored_count % FLUSH_RECEIPT_COUNT == 0 || stored_count == receipt_count {
            store.flush_receipts(&factory.key_id).await?;
        }
    }
    Ok(())
}

fn read_peak_resident_bytes() -> anyhow::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(1024 * field.context("/proc/self/status has no VmHWM")?.trim().parse::<u64>()?)
}
