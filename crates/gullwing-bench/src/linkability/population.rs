//! Pairs of clients that converse, go offline and reconnect.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::future::OptionFuture;
use gullwing_client::{Client, Event, PollMode, RoutingOptions, SendOptions};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::key_rotation::rotate_onion_keys;
use super::observer::{Observer, Record};
use super::{Experiment, LinkabilityOptions, Rule};
use crate::random::draw_exponential;
use crate::simulate::world::{World, WorldPlan};

const PARTNER_NAME: &str = "partner";
/// The name of a second mailbox, and of the contact that writes to the partner's.
const SECOND_NAME: &str = "second";
const TIMEOUT: Duration = Duration::from_secs(25);
const MEAN_POLL_INTERVAL_S: f64 = 180.0;
const PHONE_POLL_INTERVAL_S: f64 = 900.0;
const CONNECTED_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MEAN_REPLY_DELAY_S: f64 = 15.0;
/// Gives conversations of four messages on average.
const REPLY_PROBABILITY: f64 = 0.75;
const CONVERSATIONS_PER_EPOCH: f64 = 1.0;
/// The common outages, in epochs: one across a rollover, and one that leaves three epochs to catch up on.
const OUTAGES: [Range<f64>; 2] = [1.8..2.2, 3.7..5.3];
/// The common absence, in epochs before the end of a run. It ends in the last epoch that retains the first one.
const ABSENCE: Range<f64> = 0.95..7.3;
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
    /// Like `following`, but the clients poll every 5 s.
    Connected,
    /// Like `polling`, but each phone has its own offline periods.
    Intermittent,
    /// Like `polling`, but every poll is a full one, as `gullwing receive` makes it.
    Explicit,
    /// Phones that all stop polling for a week while messages keep arriving, and then catch up with routine polls.
    Absent,
    /// Like `absent`, with full polls.
    AbsentExplicit,
    /// Like `absent`, with the polls of `gullwing receive --no-wait`. Only a large network keeps their addresses apart.
    AbsentImmediate,
    /// Like `absent`, with clients that stay connected for pushes.
    AbsentFollowing,
    /// Like `polling`, with two mailboxes per client that both get messages.
    Mailboxes,
    /// Like `following`, with two such mailboxes.
    MailboxesFollowing,
    /// Like `polling`, with a grace that is long enough for phones to prepare the next address and to pause the last one.
    /// They wake when `draw_poll_delay` says, and so early after a failure.
    Rollover,
}

impl Population {
    /// Shorter than a day to bound the run time. No timer of the clients is shortened.
    fn get_epoch_duration(self) -> Duration {
        Duration::from_mins(if self.is_following() || self == Self::Connected { 16 } else { 48 })
    }

    fn is_following(self) -> bool {
        matches!(self, Self::Following | Self::AbsentFollowing | Self::MailboxesFollowing)
    }

    pub(super) fn has_second_mailbox(self) -> bool {
        matches!(self, Self::Mailboxes | Self::MailboxesFollowing)
    }

    fn get_poll_mode(self) -> PollMode {
        match self {
            Self::Explicit | Self::AbsentExplicit => PollMode::Full,
            Self::AbsentImmediate => PollMode::Immediate,
            _ => PollMode::Routine,
        }
    }

    /// Returns whether the clients make no poll during [`ABSENCE`]. They still send, so that no one else is needed to.
    pub(super) fn has_absence(self) -> bool {
        matches!(self, Self::Absent | Self::AbsentExplicit | Self::AbsentImmediate | Self::AbsentFollowing)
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
    let routing_options = RoutingOptions {
        avoids_overlaps: experiment.removed_rule != Some(Rule::AvoidOverlaps),
        max_deferral_delay: options
            .max_deferral_seconds
            .map_or(RoutingOptions::default().max_deferral_delay, |seconds| Duration::from_secs(seconds.into())),
        mean_cover_interval: RoutingOptions::default()
            .mean_cover_interval
            .filter(|_| experiment.removed_rule != Some(Rule::OneClassPerOperator)),
        ..RoutingOptions::default()
    };
    let plan = plan_world(experiment.population, options.relay_count, options.pair_count, routing_options, seed);
    let mut world = World::new(&plan)?;
    let observer = Arc::new(Mutex::new(Observer::new(&mut world, experiment)));
    let tap = Arc::clone(&observer);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        tap.lock().inspect_packet(route, packet, transit)
    });
    start_clients(&mut world, experiment.population, plan.client_count)?;
    for index in 0..plan.client_count {
        observer.lock().add_mailboxes(index, &get_client(&world, index)?, Epoch(options.epoch_count))?;
    }
    let key_rotation = experiment.is_active.then(|| rotate_onion_keys(&mut world));
    tokio::select! {
        biased;
        Some(error) = OptionFuture::from(key_rotation) => return Err(error),
        result = run_users(&mut world, experiment.population, plan.client_count, options.epoch_count, options.confirm) => result?,
    };
    Ok(observer.lock().take_records())
}

pub(super) fn plan_world(
    population: Population,
    relay_count: u32,
    pair_count: u32,
    routing_options: RoutingOptions,
    seed: u64,
) -> WorldPlan {
    let epoch_duration = population.get_epoch_duration();
    let mut calendar = Calendar::new(Timestamp(0) + epoch_duration, epoch_duration.as_millis() as u64);
    if population == Population::Rollover {
        calendar.grace_ms = calendar.epoch_ms / 3;
    }
    let group_count = relay_count.saturating_mul(3);
    let parameters = Parameters { group_count, directory_interval_ms: 60_000, ..Parameters::new(calendar) };
    let mut plan = WorldPlan::new(seed, parameters, relay_count, 2 * pair_count);
    // This gives each poll as much cover as a real phone's.
    let scale_interval = |interval: Duration| interval.mul_f64(MEAN_POLL_INTERVAL_S / PHONE_POLL_INTERVAL_S);
    plan.routing_options = RoutingOptions {
        mean_cover_interval: routing_options.mean_cover_interval.map(scale_interval),
        ..routing_options
    };
    plan
}

/// A message that a client saved or received.
pub(super) struct MessageEvent {
    pub client: u32,
    pub direction: Direction,
    pub time: Instant,
}

fn get_client(world: &World, index: u32) -> anyhow::Result<Client> {
    world.get_client(index).with_context(|| format!("client {index} did not start"))
}

/// Starts `world`, and gives each client its voucher, mailboxes and contacts.
pub(super) fn start_clients(world: &mut World, population: Population, client_count: u32) -> anyhow::Result<()> {
    world.start_all_machines();
    for index in 0..client_count {
        let client = get_client(world, index)?;
        client.add_voucher(&world.create_voucher(u32::MAX.into()))?;
        client.add_contact(PARTNER_NAME, &world.get_link(get_partner(index)))?;
        if population.has_second_mailbox() {
            get_client(world, get_partner(index))?.add_contact(SECOND_NAME, &client.create_mailbox(SECOND_NAME)?)?;
        }
    }
    Ok(())
}

/// Runs the users of the started `world` for `epoch_count` epochs.
pub(super) async fn run_users(
    world: &mut World,
    population: Population,
    client_count: u32,
    epoch_count: u32,
    requests_confirmation: bool,
) -> anyhow::Result<Vec<MessageEvent>> {
    let run_end = Instant::now() + population.get_epoch_duration() * epoch_count;
    let events = Arc::default();
    for index in 0..client_count {
        let mut user = User::new(world, index, population, run_end, Arc::clone(&events))?;
        user.send_options.requests_confirmation = requests_confirmation;
        let offline_periods = population.draw_offline_periods(epoch_count, &mut user.rng);
        world.spawn_task(Machine::Client(index), user.run(offline_periods));
    }
    sleep_until(run_end).await;
    ensure!(world.list_node_failures().is_empty(), "{:?}", world.list_node_failures());
    let events = std::mem::take(&mut *events.lock());
    let delivery_count = events.iter().filter(|event| event.direction == Direction::Receive).count() as u32;
    // Without replies, a client sends one message per epoch on average.
    let min_delivery_count = client_count * epoch_count / if population.has_absence() { 2 } else { 1 };
    ensure!(delivery_count >= min_delivery_count, "only {delivery_count} messages were delivered");
    Ok(events)
}

struct User {
    client: Client,
    population: Population,
    send_options: SendOptions,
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
        events: Arc<Mutex<Vec<MessageEvent>>>,
    ) -> anyhow::Result<Self> {
        let client = get_client(world, index)?;
        let deliveries = Arc::new(Notify::new());
        let notifier = Arc::clone(&deliveries);
        client.set_event_handler(move |event| {
            let direction = match event {
                Event::Saved(_) => Direction::Send,
                Event::Delivered(_) => {
                    notifier.notify_one();
                    Direction::Receive
                }
                _ => return,
            };
            events.lock().push(MessageEvent { client: index, direction, time: Instant::now() });
        });
        Ok(Self {
            client,
            population,
            send_options: SendOptions::default(),
            deliveries,
            run_end,
            rng: world.fork_rng(),
        })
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
        if self.population.is_following() {
            // Each user notices the network's return at another time.
            sleep(draw_exponential(&mut self.rng, MEAN_REPLY_DELAY_S)).await;
            let (absence, return_delay) = (self.get_absence(), draw_exponential(&mut self.rng, MEAN_POLL_INTERVAL_S));
            let follow_while_present = async {
                if let Some(absence) = absence {
                    let _elapsed = timeout_at(absence.start, client.follow()).await;
                    sleep_until(absence.end + return_delay).await;
                }
                client.follow().await
            };
            let (result, ()) = tokio::join!(follow_while_present, self.converse());
            result.expect("a store in memory does not fail");
        } else {
            self.converse().await;
        }
    }

    async fn converse(&mut self) {
        let is_polling = !self.population.is_following();
        let conversation_gap_s = self.population.get_epoch_duration().as_secs_f64() / CONVERSATIONS_PER_EPOCH;
        let (mut poll_time, mut send_time) = (self.draw_time(MEAN_POLL_INTERVAL_S), self.draw_time(conversation_gap_s));
        let is_connected = self.population == Population::Connected;
        if is_connected {
            poll_time = self.draw_time(MEAN_REPLY_DELAY_S);
        }
        loop {
            // A failed send or poll is part of the experiment: the next poll retries what is pending.
            tokio::select! {
                () = self.deliveries.notified() => {
                    if self.rng.random_bool(REPLY_PROBABILITY) {
                        send_time = send_time.min(self.draw_time(MEAN_REPLY_DELAY_S));
                    }
                }
                () = sleep_until(send_time) => {
                    self.send_message().await;
                    send_time = self.draw_time(conversation_gap_s);
                }
                () = sleep_until(poll_time), if is_polling => {
                    if self.get_absence().is_none_or(|absence| !absence.contains(&Instant::now())) {
                        let _report = self.client.poll(self.population.get_poll_mode(), TIMEOUT).await;
                    }
                    poll_time = match self.population {
                        Population::Rollover => {
                            Instant::now() + self.client.draw_poll_delay(Duration::from_secs_f64(MEAN_POLL_INTERVAL_S))
                        }
                        Population::Connected => {
                            let delay = (poll_time + CONNECTED_POLL_INTERVAL).saturating_duration_since(Instant::now());
                            Instant::now() + delay.min(self.client.draw_poll_delay(Duration::MAX))
                        }
                        _ => self.draw_time(MEAN_POLL_INTERVAL_S),
                    };
                }
            }
            if is_polling && !is_connected {
                self.client.suspend();
            }
        }
    }

    async fn send_message(&mut self) {
        let is_second = self.population.has_second_mailbox() && self.rng.random();
        let contact = if is_second { SECOND_NAME } else { PARTNER_NAME };
        let _reports = self.client.send_message(contact, b"message", &self.send_options, TIMEOUT).await;
    }

    fn get_absence(&self) -> Option<Range<Instant>> {
        let get_time = |epochs| self.run_end - self.population.get_epoch_duration().mul_f64(epochs);
        self.population.has_absence().then(|| get_time(ABSENCE.end)..get_time(ABSENCE.start))
    }

    fn draw_time(&mut self, mean_delay_s: f64) -> Instant {
        Instant::now() + draw_exponential(&mut self.rng, mean_delay_s)
    }
}
