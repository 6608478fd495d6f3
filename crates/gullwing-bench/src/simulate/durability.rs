//! Measures how many messages survive a recipient's week offline while relays leave for good.
//!
//! The calendar and the departure rate can be compressed. Every timer of detection and repair keeps its production
//! value, so compression only lowers the survival.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::Calendar;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::link::LinkProtocol;
use serde::Serialize;

use super::churn::replace_relays;
use super::scenario::ORIGIN;
use super::storage_checks::count_recoverable_envelopes;
use super::world::{World, WorldPlan, run_simulation};

const REQUIRED_SURVIVAL: f64 = 0.999;
const TIMEOUT: Duration = Duration::from_secs(120);

/// The size of the durability scenario.
#[derive(Debug, Clone, Copy, clap::Args, Serialize)]
pub struct DurabilityOptions {
    /// Determines the keys and the departures.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of relays. A new one joins whenever one leaves.
    #[arg(long, default_value_t = 30)]
    pub relay_count: u32,
    /// The number of offline recipients.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub recipient_count: u32,
    /// The number of messages to each.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub messages_per_recipient: u32,
    /// For how long the recipients are offline.
    #[arg(long, default_value_t = 168, value_parser = clap::value_parser!(u32).range(1..=168))]
    pub offline_hours: u32,
    /// Shortens epochs and the time between departures by this factor, but no timer of detection or repair.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=60))]
    pub compression: u32,
}

/// The result of one week.
#[derive(Debug, Clone, Serialize)]
pub struct DurabilityOutcome {
    /// The number of relays that left.
    pub departures: u32,
    /// The number of saved messages.
    pub saved: u32,
    /// The number of those that still had k fragments at the end.
    pub recoverable: usize,
    /// The number that were delivered intact.
    pub delivered: u32,
    /// The bytes of anti-entropy and repair cells that a relay sent per epoch.
    pub replication_bytes_per_relay_day: u64,
}

/// The same messages and departures, with and without repair.
#[derive(Debug, Clone, Serialize)]
pub struct DurabilityReport {
    /// The scenario.
    pub options: DurabilityOptions,
    /// The production behaviour.
    pub with_repair: DurabilityOutcome,
    /// With every cell between storage relays dropped.
    pub without_repair: DurabilityOutcome,
}

impl DurabilityReport {
    /// Returns 1 if fewer than 99.9% of the messages survived with repair, and otherwise 0.
    pub fn count_violations(&self) -> u64 {
        (f64::from(self.with_repair.delivered) < REQUIRED_SURVIVAL * f64::from(self.with_repair.saved)).into()
    }
}

/// Runs both weeks, each on its own thread.
pub fn measure_durability(options: DurabilityOptions) -> anyhow::Result<DurabilityReport> {
    let [with_repair, without_repair] = [true, false]
        .map(|has_repair| std::thread::spawn(move || run_simulation(options.seed, run_week(options, has_repair))))
        .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
    Ok(DurabilityReport { options, with_repair: with_repair?, without_repair: without_repair? })
}

async fn run_week(options: DurabilityOptions, has_repair: bool) -> anyhow::Result<DurabilityOutcome> {
    let hour = Duration::from_hours(1) / options.compression;
    let calendar = Calendar::new(ORIGIN, 24 * hour.as_millis() as u64);
    // More groups would be empty, and computing their placements would take most of the run.
    let parameters =
        Parameters { group_count: options.recipient_count, directory_interval_ms: 60_000, ..Parameters::new(calendar) };
    let mut world =
        World::new(&WorldPlan::new(options.seed, parameters, options.relay_count, options.recipient_count + 1))?;
    // The control drops single cells, which can share a datagram with others.
    world.network.disable_datagrams();
    world.start_all_machines();
    send_messages(&mut world, &options).await?;

    let replication_bytes = Arc::new(AtomicU64::new(0));
    let counter = Arc::clone(&replication_bytes);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        if let (LinkProtocol::Cells, Packet::Frame(frame)) = (route.protocol, packet)
            && let Ok(Cell::Peer(_)) = Cell::decode(frame)
        {
            transit.copy_count = has_repair.into();
            counter.fetch_add(frame.len() as u64 * u64::from(has_repair), Ordering::Relaxed);
        }
    });
    let departures = replace_relays(&mut world, options.seed, hour, options.offline_hours).await;
    let relay_hours = u64::from(options.relay_count) * u64::from(options.offline_hours);
    Ok(DurabilityOutcome {
        departures,
        replication_bytes_per_relay_day: replication_bytes.load(Ordering::Relaxed) * 24 / relay_hours,
        saved: options.recipient_count * options.messages_per_recipient,
        recoverable: count_recoverable_envelopes(world.genesis.parameters.coding, &world.disks)?,
        delivered: receive_messages(&mut world, &options).await?,
    })
}

fn build_body(recipient: u32, message_index: u32) -> Vec<u8> {
    format!("message {message_index} to {recipient}").into_bytes()
}

/// The last device saves every message, and then all devices are turned off.
async fn send_messages(world: &mut World, options: &DurabilityOptions) -> anyhow::Result<()> {
    let sender = world.get_client(options.recipient_count).context("the sender did not start")?;
    sender.add_voucher(&world.create_voucher(u32::MAX.into()))?;
    for recipient in 0..options.recipient_count {
        let name = Machine::Client(recipient).to_string();
        sender.add_contact(&name, &world.get_link(recipient))?;
        for message_index in 0..options.messages_per_recipient {
            let report = sender.send(&name, &build_body(recipient, message_index), TIMEOUT).await?;
            ensure!(report.status == SendStatus::Saved, "a message is pending: {:?}", report.pending_reason);
        }
    }
    (0..=options.recipient_count).for_each(|device| world.crash_machine(Machine::Client(device)));
    Ok(())
}

/// Returns the number of distinct intact messages that the recipients receive. Every relay that a recipient knew
/// has probably left, so it starts from a certified directory file.
async fn receive_messages(world: &mut World, options: &DurabilityOptions) -> anyhow::Result<u32> {
    let genesis_directory = gullwing_protocol::directory::DirectoryView::from_genesis(&world.genesis);
    let directory = world.ledger.fetch_directory(&genesis_directory).await?.context("no directory is certified")?;
    let mut delivered_count = 0;
    for recipient in 0..options.recipient_count {
        world.start_machine(Machine::Client(recipient));
        let client = world.get_client(recipient).context("a recipient did not start")?;
        client.import_directory(&directory.encode_file())?;
        let deliveries = client.poll(PollMode::Full, TIMEOUT).await?.delivered;
        let bodies: BTreeSet<_> = deliveries.into_iter().map(|delivery| delivery.message.body).collect();
        delivered_count += (0..options.messages_per_recipient)
            .filter(|&index| bodies.contains(&build_body(recipient, index)))
            .count() as u32;
        world.crash_machine(Machine::Client(recipient));
    }
    Ok(delivered_count)
}
