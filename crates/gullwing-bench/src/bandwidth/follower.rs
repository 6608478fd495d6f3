//! The bytes of an idle client that stays connected, and its connection attempts in an outage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use gullwing_protocol::mailbox::MailboxKeys;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::device::{DeviceMeter, Outage};
use super::fleet::Fleet;
use super::{BandwidthOptions, DAY};
use crate::simulate::world::run_simulation;

const MINUTE: Duration = Duration::from_mins(1);
const OUTAGE_MINUTES: u32 = 20;
/// The time in which the client reconnects between two outages.
const RECOVERY_MINUTES: u32 = 5;

/// The result of `gullwing-bench bandwidth --follow-hours`.
#[derive(Debug, Serialize)]
pub struct FollowerReport {
    /// TCP and UDP payload bytes in both directions, scaled to a day.
    pub total_bytes: u64,
    /// `total_bytes` by kind, as in [`super::DailyBytes`].
    pub bytes_by_kind: BTreeMap<String, u64>,
    /// The mean rate of connection attempts in each kind of outage.
    pub connections_per_minute: BTreeMap<Outage, f64>,
}

/// Simulates a client that follows an empty mailbox for `hour_count` hours from noon, and then loses its network.
pub fn measure_follower(options: &BandwidthOptions, hour_count: u32) -> anyhow::Result<FollowerReport> {
    run_simulation(options.seed, async {
        let fleet = Fleet::start(options.relay_count, options.seed).await?;
        fleet.advance_calendar(DAY / 2).await?;
        fleet.start_revocation_log(options.revocations_per_year, options.seed);
        let meter = Arc::default();
        let phone = super::device::create_client(&fleet, 0, options, &meter)?;
        phone.import_directory(&fleet.get_directory().encode_file())?;
        let mailbox = *phone.get_link(None)?.mailbox();
        fleet.start_storage(&mailbox).await;
        tokio::select! {
            biased;
            Err(error) = phone.follow() => Err(error.into()),
            report = observe_follower(&fleet, &mailbox, &meter, hour_count) => report,
        }
    })
}

async fn observe_follower(
    fleet: &Fleet,
    mailbox: &MailboxKeys,
    meter: &DeviceMeter,
    hour_count: u32,
) -> anyhow::Result<FollowerReport> {
    run_fleet(fleet, mailbox, hour_count * 60).await?;
    let mut bytes_by_kind = meter.take_bytes_by_kind();
    bytes_by_kind.values_mut().for_each(|bytes| *bytes = *bytes * 24 / u64::from(hour_count));
    let mut connections_per_minute = BTreeMap::new();
    for outage in [Outage::Silent, Outage::Refusing] {
        meter.connection_count.store(0, Ordering::Relaxed);
        meter.outage.send_replace(Some(outage));
        run_fleet(fleet, mailbox, OUTAGE_MINUTES).await?;
        let connection_count = meter.connection_count.load(Ordering::Relaxed);
        connections_per_minute.insert(outage, connection_count as f64 / f64::from(OUTAGE_MINUTES));
        meter.outage.send_replace(None);
        run_fleet(fleet, mailbox, RECOVERY_MINUTES).await?;
    }
    Ok(FollowerReport { total_bytes: bytes_by_kind.values().sum(), bytes_by_kind, connections_per_minute })
}

/// Publishes the directories of `minute_count` minutes, and starts the storage of `mailbox` in each.
async fn run_fleet(fleet: &Fleet, mailbox: &MailboxKeys, minute_count: u32) -> anyhow::Result<()> {
    let start = Instant::now();
    for minute in 1..=minute_count {
        sleep_until(start + MINUTE * minute).await;
        fleet.advance_calendar(Duration::ZERO).await?;
        fleet.start_storage(mailbox).await;
    }
    Ok(())
}
