//! Measures what polls report and ask while relays leave for good, and nothing else fails.
//!
//! The calendar and the departure rate can be compressed. Every timer of detection and repair keeps its production
//! value, so compression only makes departures overlap more often.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, Event, PollMode};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::TokenId;
use gullwing_relay::store::{Page, Store, StoreDecorator, StoreError};
use gullwing_runtime::clock::Clock as _;
use gullwing_testnet::clock::WorldClock;
use gullwing_testnet::network::Machine;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use serde::Serialize;
use tokio::time::sleep;

use super::churn::replace_relays;
use super::scenario::ORIGIN;
use super::world::{World, WorldPlan, run_simulation};
use crate::random::draw_exponential;

const MAX_INCOMPLETE_SHARE: f64 = 0.005;
/// The mean times between a device's polls, and between its sends, in hours.
const POLL_INTERVAL_HOURS: f64 = 0.5;
const SEND_INTERVAL_HOURS: f64 = 8.0;
/// One in this many polls is a full one.
const FULL_POLL_PERIOD: u32 = 3;
/// The time from an epoch's put cutoff until relays and clients have a later directory version.
const FINALITY_DELAY: Duration = Duration::from_mins(3);
/// The age in epochs from which a closed address is relisted.
const FIRST_RELISTING_AGE: u32 = 4;
/// The age in epochs of its second relisting.
const SECOND_RELISTING_AGE: u32 = 7;
/// The most polls for one relisting: one that starts it, and one that asks its deferred relays.
const MAX_RELISTING_POLL_COUNT: u32 = 2;
const TIMEOUT: Duration = Duration::from_secs(30);

/// The size of the scenario.
#[derive(Debug, Clone, Copy, clap::Args, Serialize)]
pub struct CompletenessOptions {
    /// Determines the keys, the departures and the times of sends and polls.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of relays. A new one joins whenever one leaves.
    #[arg(long, default_value_t = 48)]
    pub relay_count: u32,
    /// The number of devices. Each writes to the next.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(2..=10_000))]
    pub device_count: u32,
    /// The simulated duration.
    #[arg(long, default_value_t = 168, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub hours: u32,
    /// Shortens epochs and the times between departures, sends and polls by this factor, but no timer.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=60))]
    pub compression: u32,
}

/// What happened in one run.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct CompletenessCounts {
    /// The relays that left.
    pub departures: u32,
    /// The saved messages.
    pub saved: u32,
    /// The full polls.
    pub full_polls: u32,
    /// Those that were incomplete, for any reason.
    pub incomplete_polls: u32,
    /// Those that were complete, although a message that was saved before them was neither delivered nor pending.
    pub false_complete_polls: u32,
    /// The routine polls.
    pub routine_polls: u32,
    /// Those that fetched from an epoch which a complete full poll had listed after its put cutoff, before its first
    /// relisting could be due.
    pub polls_of_closed_epochs: u32,
    /// Those that did so later.
    pub relistings: u32,
    /// Their fetches beyond two for each address and relisting, and beyond one new relisting for each poll.
    pub excess_relistings: u32,
}

/// The result of `gullwing-bench completeness`.
#[derive(Debug, Clone, Serialize)]
pub struct CompletenessReport {
    /// The scenario.
    pub options: CompletenessOptions,
    /// Its result.
    pub counts: CompletenessCounts,
}

impl CompletenessReport {
    /// Counts the falsely complete polls, those of closed epochs and the excess relistings, plus 1 if
    /// 0.5% of the full polls were incomplete.
    pub fn count_violations(&self) -> u64 {
        let counts = self.counts;
        let is_often_incomplete =
            f64::from(counts.incomplete_polls) >= MAX_INCOMPLETE_SHARE * f64::from(counts.full_polls.max(1));
        u64::from(counts.false_complete_polls + counts.polls_of_closed_epochs + counts.excess_relistings)
            + u64::from(is_often_incomplete)
    }
}

#[derive(Default)]
struct Observations {
    counts: CompletenessCounts,
    /// The addresses that relays have listed since their owner's last poll.
    fetched_addresses: BTreeSet<MailboxAddress>,
    /// The recipient of each saved message.
    saved_messages: BTreeMap<MessageId, u32>,
    delivered_ids: BTreeSet<MessageId>,
    relistings: RelistingCounts,
}

/// The routine polls that have fetched each closed address, by whether its second relisting could be due.
#[derive(Default)]
struct RelistingCounts(BTreeMap<(MailboxAddress, bool), u32>);

impl RelistingCounts {
    /// Records one poll's `fetches`, each of an address and its age in epochs. Returns how many exceed a limit.
    fn record_poll(&mut self, fetches: impl Iterator<Item = (MailboxAddress, u32)>) -> u32 {
        let (mut new_count, mut excess_count) = (0_u32, 0);
        for (address, age) in fetches {
            let poll_count = self.0.entry((address, age >= SECOND_RELISTING_AGE)).or_default();
            *poll_count += 1;
            new_count += u32::from(*poll_count == 1);
            excess_count += u32::from(*poll_count > MAX_RELISTING_POLL_COUNT);
        }
        excess_count + new_count.saturating_sub(1)
    }
}

struct ObservedStore {
    inner: Arc<dyn Store>,
    observations: Arc<Mutex<Observations>>,
}

impl StoreDecorator for ObservedStore {
    fn inner(&self) -> &dyn Store {
        &*self.inner
    }

    fn read_page(
        &self,
        epoch: Epoch,
        address: &MailboxAddress,
        start: &TokenId,
        limit: usize,
    ) -> Result<Page, StoreError> {
        self.observations.lock().fetched_addresses.insert(*address);
        self.inner.read_page(epoch, address, start, limit)
    }
}

/// Runs the scenario of `options`.
pub fn measure_completeness(options: CompletenessOptions) -> anyhow::Result<CompletenessReport> {
    Ok(CompletenessReport { options, counts: run_simulation(options.seed, run_scenario(options))? })
}

async fn run_scenario(options: CompletenessOptions) -> anyhow::Result<CompletenessCounts> {
    let CompletenessOptions { seed, relay_count, device_count, hours, compression } = options;
    let hour = Duration::from_hours(1) / compression;
    let calendar = Calendar::new(ORIGIN, 24 * hour.as_millis() as u64);
    // More groups would be empty, and computing their placements would take most of the run.
    let parameters = Parameters { group_count: device_count, ..Parameters::new(calendar) };
    let parameters = Parameters { directory_interval_ms: 60_000, ..parameters };
    let mut world = World::new(&WorldPlan::new(seed, parameters, relay_count, device_count))?;
    let observations = install_observers(&mut world, device_count);
    world.start_all_machines();
    for index in 0..device_count {
        let client = world.get_client(index).context("a device did not start")?;
        client.add_voucher(&world.create_voucher(hours.into()))?;
        client.add_contact("next", &world.get_link((index + 1) % device_count))?;
        let (keys, network_id) = (*world.get_link(index).mailbox(), client.network_id());
        let epochs = (calendar.get_epoch(ORIGIN).0..).take(hours as usize / 24 + 2).map(Epoch);
        let device = Device {
            index,
            client,
            addresses: epochs
                .map(|epoch| (calendar.get_put_cutoff(epoch), keys.derive_address(&network_id, epoch)))
                .collect(),
            calendar,
            clock: Arc::clone(&world.clock),
            observations: Arc::clone(&observations),
        };
        let rng = world.fork_rng();
        world.spawn_task(Machine::Client(index), device.run_operations(hour, rng));
    }
    let departures = replace_relays(&mut world, seed, hour, hours).await;
    let failures = world.list_node_failures();
    ensure!(failures.is_empty(), "nodes have failed: {failures:?}");
    let observations = observations.lock();
    Ok(CompletenessCounts { departures, saved: observations.saved_messages.len() as u32, ..observations.counts })
}

fn install_observers(world: &mut World, device_count: u32) -> Arc<Mutex<Observations>> {
    let observations = Arc::<Mutex<Observations>>::default();
    let (store_observations, event_observations) = (Arc::clone(&observations), Arc::clone(&observations));
    world.store_hook =
        Arc::new(move |_, inner| Arc::new(ObservedStore { inner, observations: Arc::clone(&store_observations) }));
    world.event_hook = Arc::new(move |device, event| match event {
        Event::Saved(report) => {
            event_observations.lock().saved_messages.insert(report.id, (device + 1) % device_count);
        }
        Event::Delivered(delivery) => _ = event_observations.lock().delivered_ids.insert(delivery.message.id),
        _ => {}
    });
    observations
}

struct Device {
    index: u32,
    client: Client,
    /// The address of each epoch, after its put cutoff.
    addresses: Vec<(Timestamp, MailboxAddress)>,
    calendar: Calendar,
    clock: Arc<WorldClock>,
    observations: Arc<Mutex<Observations>>,
}

impl Device {
    /// Sends and polls at random times, and has no connection in between. Never returns.
    async fn run_operations(self, hour: Duration, mut rng: StdRng) {
        let mut last_complete_time = ORIGIN;
        loop {
            self.client.suspend();
            sleep(draw_exponential(&mut rng, POLL_INTERVAL_HOURS * hour.as_secs_f64())).await;
            if rng.random_bool(POLL_INTERVAL_HOURS / SEND_INTERVAL_HOURS)
                && let Err(error) = self.client.send("next", b"text", TIMEOUT).await
            {
                tracing::debug!(%error, "a send failed");
            }
            let start_time = self.clock.now();
            if !rng.random_ratio(1, FULL_POLL_PERIOD) {
                self.run_routine_poll(last_complete_time).await;
            } else if self.run_full_poll().await {
                last_complete_time = start_time;
            }
        }
    }

    /// Returns whether the poll was complete, and left nothing pending.
    async fn run_full_poll(&self) -> bool {
        let mut saved_messages = self.observations.lock().saved_messages.clone();
        let report = self.client.poll(PollMode::Full, TIMEOUT).await.unwrap_or_default();
        let Observations { counts, delivered_ids, .. } = &mut *self.observations.lock();
        saved_messages.retain(|id, recipient| *recipient == self.index && !delivered_ids.contains(id));
        counts.full_polls += 1;
        counts.incomplete_polls += u32::from(!report.is_complete);
        counts.false_complete_polls += u32::from(report.is_complete && saved_messages.len() > report.pending.len());
        if !report.is_complete {
            tracing::info!(device = self.index, ?report, "a full poll was incomplete");
        }
        report.is_complete && report.pending.is_empty()
    }

    async fn run_routine_poll(&self, last_complete_time: Timestamp) {
        let closed_addresses =
            self.addresses.iter().filter(|(cutoff, _)| *cutoff + FINALITY_DELAY <= last_complete_time);
        let closed_addresses: BTreeSet<_> = closed_addresses.map(|&(_, address)| address).collect();
        self.observations.lock().fetched_addresses.retain(|address| !closed_addresses.contains(address));
        if let Err(error) = self.client.poll(PollMode::Routine, TIMEOUT).await {
            tracing::debug!(%error, "a routine poll failed");
        }
        let Observations { counts, fetched_addresses, relistings, .. } = &mut *self.observations.lock();
        counts.routine_polls += 1;
        // The cutoff is in the epoch after that of the address.
        let get_epoch = |time| self.calendar.get_epoch(time);
        let get_age = |cutoff| get_epoch(self.clock.now()).0 + 1 - get_epoch(cutoff).0;
        let is_old = |cutoff| get_age(cutoff) >= FIRST_RELISTING_AGE;
        let fetches = self
            .addresses
            .iter()
            .filter(|(_, address)| closed_addresses.contains(address) && fetched_addresses.contains(address));
        counts.relistings += u32::from(fetches.clone().any(|&(cutoff, _)| is_old(cutoff)));
        let old_fetches = fetches.clone().filter(|&&(cutoff, _)| is_old(cutoff));
        counts.excess_relistings +=
            relistings.record_poll(old_fetches.map(|&(cutoff, address)| (address, get_age(cutoff))));
        if fetches.clone().any(|&(cutoff, _)| !is_old(cutoff)) {
            tracing::info!(device = self.index, "a routine poll asked a closed epoch");
            counts.polls_of_closed_epochs += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_repeated_and_simultaneous_relistings_as_excess() {
        let mut counts = RelistingCounts::default();
        let mut record_poll = |fetches: &[(u8, u32)]| {
            counts.record_poll(fetches.iter().map(|&(byte, age)| (MailboxAddress([byte; _]), age)))
        };
        assert_eq!([4, 4, 5, 7, 7, 7].map(|age| record_poll(&[(0, age)])), [0, 0, 1, 0, 0, 1]);
        assert_eq!([record_poll(&[(1, 4), (2, 7)]), record_poll(&[(1, 4), (3, 7)])], [1, 0]);
    }

    #[test]
    fn polls_are_complete_and_ask_no_closed_epoch_under_churn() {
        let options = CompletenessOptions { seed: 1, relay_count: 30, device_count: 3, hours: 36, compression: 12 };
        let counts = measure_completeness(options).unwrap().counts;
        assert!(
            counts.departures > 30 && counts.saved > 0 && counts.incomplete_polls < counts.full_polls / 4,
            "{counts:?}"
        );
        assert_eq!((counts.false_complete_polls, counts.polls_of_closed_epochs), (0, 0), "{counts:?}");
    }
}
