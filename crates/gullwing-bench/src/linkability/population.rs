//! Pairs of clients that converse, go offline and reconnect.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, Event, PollMode};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::observer::{Observer, Record};
use super::{Experiment, LinkabilityOptions, Rule};
use crate::random::draw_exponential;
use crate::simulate::network::{Machine, Packet, Route, Transit};
use crate::simulate::world::{World, WorldPlan};

const PARTNER_NAME: &str = "partner";
const TIMEOUT: Duration = Duration::from_secs(25);
const MEAN_POLL_INTERVAL_S: f64 = 180.0;
const MEAN_REPLY_DELAY_S: f64 = 15.0;
/// Gives conversations of four messages on average.
const REPLY_PROBABILITY: f64 = 0.75;
const CONVERSATIONS_PER_EPOCH: f64 = 1.0;
/// The common outages, in epochs: one across a rollover, and one that leaves three epochs to catch up on.
const OUTAGES: [Range<f64>; 2] = [1.8..2.2, 3.7..5.3];
/// The common absence, in epochs before the end of a run. It ends in the last epoch that retains the first one.
const ABSENCE: Range<f64> = 0.95..7.5;
/// The workloads' pattern: offline a quarter of the time, for a third of an epoch on average.
const MEAN_OFFLINE_EPOCHS: f64 = 1.0 / 3.0;
const MEAN_ONLINE_EPOCHS: f64 = 1.0;

/// The habits that all clients of a run share.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Population {
    /// Phones that wake at random times to poll. All lose their network at once, twice.
    Polling,
    /// Clients that stay connected for pushes. All lose their network at once, twice.
    Following,
    /// Like `polling`, but each phone has its own offline periods.
    Intermittent,
    /// Like `polling`, but every poll is a full one, as `gullwing receive` makes it.
    Explicit,
    /// Phones that all stop polling for a week while messages keep arriving, and then catch up with routine polls.
    Absent,
    /// Like `absent`, with full polls.
    AbsentExplicit,
}

impl Population {
    /// Shorter than a day to bound the run time. No timer of the clients is shortened.
    fn get_epoch_duration(self) -> Duration {
        Duration::from_mins(if self == Self::Following { 16 } else { 48 })
    }

    fn get_poll_mode(self) -> PollMode {
        if matches!(self, Self::Explicit | Self::AbsentExplicit) { PollMode::Full } else { PollMode::Routine }
    }

    /// Returns whether the clients make no poll during [`ABSENCE`]. They still send, so that no one else is needed to.
    pub(super) fn has_absence(self) -> bool {
        matches!(self, Self::Absent | Self::AbsentExplicit)
    }

    /// Returns a client's offline periods, in epochs.
    fn draw_offline_periods(self, epoch_count: u32, rng: &mut StdRng) -> Vec<Range<f64>> {
        if self.has_absence() {
            return Vec::new();
        }
        if self != Self::Intermittent {
            return OUTAGES.to_vec();
        }
        let mut time = 0.0;
        let mut advance_time = |mean| {
            time += draw_exponential(rng, mean).as_secs_f64();
            time
        };
        let periods = std::iter::repeat_with(|| advance_time(MEAN_ONLINE_EPOCHS)..advance_time(MEAN_OFFLINE_EPOCHS));
        periods.take_while(|period| period.start < epoch_count.into()).collect()
    }
}

pub(super) fn get_partner(client: u32) -> u32 {
    client ^ 1
}

pub(super) fn get_conversation_index(client: u32) -> usize {
    client as usize / 2
}

/// Runs the population of `experiment`, and returns the operators' records.
pub(super) async fn record_population(
    options: &LinkabilityOptions,
    experiment: Experiment,
    seed: u64,
) -> anyhow::Result<Vec<Record>> {
    let epoch_duration = experiment.population.get_epoch_duration();
    let calendar = Calendar::new(Timestamp(0) + epoch_duration, epoch_duration.as_millis() as u64);
    let group_count = options.relay_count.saturating_mul(3);
    let parameters = Parameters { group_count, directory_interval_ms: 60_000, ..Parameters::new(calendar) };
    let mut plan = WorldPlan::new(seed, parameters, options.relay_count, 2 * options.pair_count);
    plan.routing_options.avoids_overlaps = experiment.removed_rule != Some(Rule::AvoidOverlaps);
    let mut world = World::new(&plan)?;
    let observer = Arc::new(Mutex::new(Observer::new(&mut world, experiment, Epoch(options.epoch_count))));
    let tap = Arc::clone(&observer);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        tap.lock().inspect_packet(route, packet, transit)
    });
    world.start_all_machines();

    let run_end = Instant::now() + epoch_duration * options.epoch_count;
    let delivery_count = Arc::new(AtomicU32::new(0));
    for index in 0..plan.client_count {
        let mut user = User::new(&mut world, index, experiment.population, run_end, Arc::clone(&delivery_count))?;
        let offline_periods = experiment.population.draw_offline_periods(options.epoch_count, &mut user.rng);
        world.spawn_task(Machine::Client(index), user.run(offline_periods));
    }
    sleep_until(run_end).await;
    ensure!(world.list_node_failures().is_empty(), "{:?}", world.list_node_failures());
    let delivery_count = delivery_count.load(Ordering::Relaxed);
    // Without replies, a client sends one message per epoch on average.
    let min_delivery_count =
        plan.client_count * options.epoch_count / if experiment.population.has_absence() { 2 } else { 1 };
    ensure!(delivery_count >= min_delivery_count, "only {delivery_count} messages were delivered");
    Ok(observer.lock().take_records())
}

struct User {
    client: Client,
    population: Population,
    deliveries: Arc<Notify>,
    run_end: Instant,
    rng: StdRng,
}

impl User {
    fn new(
        world: &mut World,
        index: u32,
        population: Population,
        run_end: Instant,
        delivery_count: Arc<AtomicU32>,
    ) -> anyhow::Result<Self> {
        let client = world.get_client(index).context("a client did not start")?;
        client.add_voucher(&world.create_voucher(u32::MAX.into()))?;
        client.add_contact(PARTNER_NAME, &world.get_link(get_partner(index)))?;
        let deliveries = Arc::new(Notify::new());
        let notifier = Arc::clone(&deliveries);
        client.set_event_handler(move |event| {
            if let Event::Delivered(_) = event {
                delivery_count.fetch_add(1, Ordering::Relaxed);
                notifier.notify_one();
            }
        });
        Ok(Self { client, population, deliveries, run_end, rng: world.fork_rng() })
    }

    async fn run(mut self, offline_periods: Vec<Range<f64>>) {
        let (start, epoch_duration) = (Instant::now(), self.population.get_epoch_duration());
        for period in offline_periods {
            let _elapsed = timeout_at(start + epoch_duration.mul_f64(period.start), self.stay_online()).await;
            self.client.suspend();
            sleep_until(start + epoch_duration.mul_f64(period.end)).await;
        }
        self.stay_online().await;
    }

    async fn stay_online(&mut self) {
        let client = self.client.clone();
        if self.population == Population::Following {
            // Each user notices the network's return at another time.
            sleep(draw_exponential(&mut self.rng, MEAN_REPLY_DELAY_S)).await;
            let (result, ()) = tokio::join!(client.follow(), self.converse());
            result.expect("a store in memory does not fail");
        } else {
            self.converse().await;
        }
    }

    async fn converse(&mut self) {
        let is_polling = self.population != Population::Following;
        let conversation_gap_s = self.population.get_epoch_duration().as_secs_f64() / CONVERSATIONS_PER_EPOCH;
        let (mut poll_time, mut send_time) = (self.draw_time(MEAN_POLL_INTERVAL_S), self.draw_time(conversation_gap_s));
        loop {
            // A failed send or poll is part of the experiment: the next poll retries what is pending.
            tokio::select! {
                () = self.deliveries.notified() => {
                    if self.rng.random_bool(REPLY_PROBABILITY) {
                        send_time = send_time.min(self.draw_time(MEAN_REPLY_DELAY_S));
                    }
                }
                () = sleep_until(send_time) => {
                    let _report = self.client.send(PARTNER_NAME, b"message", TIMEOUT).await;
                    send_time = self.draw_time(conversation_gap_s);
                }
                () = sleep_until(poll_time), if is_polling => {
                    if !self.is_absent() {
                        let _report = self.client.poll(self.population.get_poll_mode(), TIMEOUT).await;
                    }
                    poll_time = self.draw_time(MEAN_POLL_INTERVAL_S);
                }
            }
            if is_polling {
                self.client.suspend();
            }
        }
    }

    fn is_absent(&self) -> bool {
        let remaining_epochs = (self.run_end - Instant::now()).div_duration_f64(self.population.get_epoch_duration());
        self.population.has_absence() && ABSENCE.contains(&remaining_epochs)
    }

    fn draw_time(&mut self, mean_delay_s: f64) -> Instant {
        Instant::now() + draw_exponential(&mut self.rng, mean_delay_s)
    }
}
