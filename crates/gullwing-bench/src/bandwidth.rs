//! The bytes that one phone transfers in a day.
//!
//! A production client uses its real datagram sessions and TLS links with production relays and an issuer, on simulated
//! time. The directory lists a whole fleet under churn, of which only the relays that a client needs are started.
//! The phone closes its connections after every poll and every send, which is the worst case.

mod cells;
#[cfg(test)]
mod datagram_tests;
mod device;
mod directory;
mod fleet;
mod follower;
mod probe_responder;
#[cfg(test)]
mod resumption_tests;
mod seeded_network;
#[cfg(test)]
mod slow_link_tests;
mod sockets;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;
use gullwing_client::{Client, PollMode, SendStatus};
use gullwing_protocol::time::Epoch;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use serde::Serialize;
use tokio::time::{Instant, advance, sleep, sleep_until};

pub use self::device::Outage;
use self::device::{DeviceMeter, create_client};
use self::fleet::Fleet;
pub use self::follower::{FollowerReport, measure_follower};
use crate::plan::UdpAccess;
use crate::simulate::credentials::get_signer;
use crate::simulate::world::run_simulation;

const DAY: Duration = Duration::from_secs(86_400);
const CONTACT_COUNT: u32 = 15;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for which the phone stays connected after an operation, so that a token refill can finish.
const BACKGROUND_TIME: Duration = Duration::from_secs(5);
/// The time for which the nodes run before an operation, in which they repeat the requests that a skip has timed out.
const WARM_UP_TIME: Duration = Duration::from_secs(35);

/// The phone's day.
#[derive(Debug, Clone, clap::Args)]
pub struct BandwidthOptions {
    /// The number of relays in the directory.
    #[arg(long, default_value_t = 3000)]
    pub relay_count: u32,
    /// The time between polls.
    #[arg(long, default_value_t = 900, value_parser = clap::value_parser!(u64).range(60..=3600))]
    pub poll_interval_s: u64,
    /// The number of messages that the active phone sends, and that it receives.
    #[arg(long, default_value_t = 62)]
    pub message_count: usize,
    /// The length of each message in bytes.
    #[arg(long, default_value_t = 256)]
    pub message_length: usize,
    /// Whether the phone can use UDP.
    #[arg(long, default_value = "on")]
    device_udp: UdpAccess,
    /// The percentage of the phone's datagrams that are lost, in each direction.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=20))]
    pub loss_percent: u32,
    /// Requests no cover envelopes, which shows what they cost.
    #[arg(long)]
    pub without_cover: bool,
    /// The growth of the revocation log. Zero means a network without one, which shows what it costs.
    #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub revocations_per_year: u32,
    /// The duration of a polling phone's run. Its counts are not scaled to a day.
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u64).range(1..=24))]
    pub poll_hours: u64,
    /// Measures instead an idle client that follows its mailbox for this many hours, and then loses its network.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=24))]
    pub follow_hours: Option<u32>,
    /// Seeds the keys, the churn and the schedule.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// TCP and UDP payload bytes in both directions, from noon to noon.
#[derive(Debug, Default, Serialize)]
pub struct DailyBytes {
    /// The connections that the phone started.
    pub connection_count: u64,
    /// Those that started with a ticket.
    pub resumption_count: u64,
    /// The datagrams in both directions. Each has 28 bytes of UDP and IPv4 headers that the byte counts omit.
    pub datagram_count: u64,
    /// The sum of the next two.
    pub total_bytes: u64,
    /// During polls, with the messages and directory updates that they fetched.
    pub poll_bytes: u64,
    /// During sends, with the tokens and directory updates that they fetched.
    pub send_bytes: u64,
    /// `total_bytes` by operation and kind. Requests and responses are named by the length of their onion layer, and
    /// `transport` is handshakes, packet headers, acknowledgements of packets, parity and retransmissions.
    pub bytes_by_kind: BTreeMap<String, u64>,
    /// The messages that the phone received.
    pub delivered_count: usize,
}

/// The result of `gullwing-bench bandwidth`.
#[derive(Debug, Serialize)]
pub struct BandwidthReport {
    /// A phone that only polls.
    pub idle: DailyBytes,
    /// A phone that also sends and receives.
    pub active: DailyBytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Send { contact_index: u32 },
    ContactSends,
    Poll,
}

/// Simulates the day of an idle and of an active phone.
pub fn measure_bandwidth(options: &BandwidthOptions) -> anyhow::Result<BandwidthReport> {
    let measure_day = |message_count| run_simulation(options.seed, simulate_day(options, message_count));
    std::thread::scope(|scope| {
        let idle = scope.spawn(|| measure_day(0));
        let active = measure_day(options.message_count)?;
        Ok(BandwidthReport { idle: idle.join().expect("the simulation does not panic")?, active })
    })
}

/// Returns the actions of one day, by their time since its start. The last one is a poll.
fn build_schedule(options: &BandwidthOptions, message_count: usize) -> Vec<(Duration, Action)> {
    let mut rng = StdRng::seed_from_u64(options.seed);
    let duration = Duration::from_hours(options.poll_hours);
    let poll_times_s = (1..=duration.as_secs()).rev().step_by(options.poll_interval_s as usize);
    let mut schedule: Vec<_> = poll_times_s.map(|time_s| (Duration::from_secs(time_s), Action::Poll)).collect();
    for _ in 0..message_count {
        let send = Action::Send { contact_index: rng.random_range(0..CONTACT_COUNT) };
        schedule
            .extend([send, Action::ContactSends].map(|action| (rng.random_range(Duration::ZERO..duration), action)));
    }
    schedule.sort_unstable();
    schedule
}

/// Returns the phone, and one client whose mailboxes are all its contacts.
fn create_clients(
    fleet: &Arc<Fleet>,
    options: &BandwidthOptions,
    meter: &Arc<DeviceMeter>,
    message_count: usize,
) -> anyhow::Result<(Client, Client)> {
    let phone = create_client(fleet, 0, options, meter)?;
    let peer = create_client(fleet, 1, options, &Arc::default())?;
    for name in (0..CONTACT_COUNT).map(format_contact_name) {
        phone.add_contact(&name, &peer.create_mailbox(&name)?)?;
    }
    peer.add_contact("phone", &phone.get_link(None)?)?;
    let mut rng = fleet.fork_rng();
    peer.import_tokens((0..message_count).map(|_| get_signer(Epoch(0)).mint_token(&mut rng)).collect())?;
    phone.add_voucher(&fleet.create_voucher())?;
    Ok((phone, peer))
}

fn format_contact_name(contact_index: u32) -> String {
    format!("contact-{contact_index}")
}

async fn send_message(fleet: &Fleet, sender: &Client, contact_name: &str, body: &[u8]) -> anyhow::Result<()> {
    for contact in sender.list_contacts()?.iter().filter(|contact| contact.name == contact_name) {
        fleet.start_storage(contact.link.expect("the contact was added by its link").mailbox()).await;
    }
    let report = sender.send(contact_name, body, OPERATION_TIMEOUT).await?;
    ensure!(report.status == SendStatus::Saved, "a message was not saved: {:?}", report.pending_reason);
    Ok(())
}

/// Advances the timers to `time`. Until [`WARM_UP_TIME`] before it no task runs, which omits most of the relays' idle
/// ticks.
async fn skip_idle_period(time: Instant) {
    advance(time.saturating_duration_since(Instant::now() + WARM_UP_TIME)).await;
    sleep_until(time).await;
}

async fn simulate_day(options: &BandwidthOptions, message_count: usize) -> anyhow::Result<DailyBytes> {
    let fleet = Fleet::start(options.relay_count, options.seed).await?;
    fleet.advance_calendar(DAY / 2).await?;
    fleet.start_revocation_log(options.revocations_per_year, options.seed);
    let meter = Arc::default();
    let (phone, peer) = create_clients(&fleet, options, &meter, message_count)?;
    phone.import_directory(&fleet.get_directory().encode_file())?;
    let (mut result, body) = (DailyBytes::default(), vec![0; options.message_length]);
    let start = Instant::now();
    for (time, action) in build_schedule(options, message_count) {
        skip_idle_period(start + time).await;
        fleet.advance_calendar(DAY / 2 + time).await?;
        match action {
            Action::Send { contact_index } => {
                send_message(&fleet, &phone, &format_contact_name(contact_index), &body).await?
            }
            Action::ContactSends => send_message(&fleet, &peer, "phone", &body).await?,
            Action::Poll => {
                fleet.start_storage(phone.get_link(None)?.mailbox()).await;
                result.delivered_count += phone.poll(PollMode::Routine, OPERATION_TIMEOUT).await?.delivered.len();
            }
        }
        sleep(BACKGROUND_TIME).await;
        [&phone, &peer].into_iter().for_each(Client::suspend);
        fleet.stop_other_relays(phone.get_link(None)?.mailbox());
        let (operation, total) =
            if action == Action::Poll { ("poll", &mut result.poll_bytes) } else { ("send", &mut result.send_bytes) };
        let bytes_by_kind = meter.take_bytes_by_kind();
        tracing::debug!(message_count, ?action, ?bytes_by_kind, "an action has ended");
        for (kind, bytes) in bytes_by_kind {
            *total += bytes;
            *result.bytes_by_kind.entry(format!("{operation}_{kind}")).or_default() += bytes;
        }
    }
    ensure!(
        result.delivered_count == message_count,
        "delivered_count={}, expected {message_count}",
        result.delivered_count
    );
    let [connection_count, resumption_count, datagram_count] =
        [&meter.connection_count, &meter.resumption_count, &meter.datagram_count]
            .map(|count| count.load(Ordering::Relaxed));
    Ok(DailyBytes {
        connection_count,
        resumption_count,
        datagram_count,
        total_bytes: result.poll_bytes + result.send_bytes,
        ..result
    })
}
