//! Replays a workload with the production relay and client on simulated time.
//!
//! `journal/backlog.md` uses it. At commit f00bd8eb, copy it to `crates/gullwing-bench/examples`, and
//! pass a workload file and optionally a seed. There is no validator,
//! no CPU time and no fsync, a relay that departs keeps its disk, and a device without incoming messages does not poll.
//! A poll's packets are rounded up to the relays' batching interval. `GULLWING_SIMULATION_LOG` enables the log.
#![allow(missing_docs)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_bench::random::{Stream, derive_rng};
use gullwing_bench::schedule::{MessageSchedule, PollKind, ScheduledMessage, draw_polls};
use gullwing_bench::simulate::credentials::get_signer;
use gullwing_bench::simulate::world::run_simulation;
use gullwing_bench::time::Time;
use gullwing_bench::timeline::{Endpoint, Timeline};
use gullwing_bench::workload::{EventKind, Workload};
use gullwing_client::store::MemoryStore;
use gullwing_client::{Client, ContactLink, DirectoryCache, Environment, Event, PollMode, RoutingOptions, SendStatus};
use gullwing_protocol::directory::{Direction, DirectoryView};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::genesis::*;
use gullwing_protocol::mailbox::{MailboxAddress, MailboxSecret};
use gullwing_protocol::signature::{AccountId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::TokenId;
use gullwing_relay::store::*;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::clock::WorldClock;
use gullwing_testnet::network::{Machine, Packet, Route, SimulatedNetwork, Transit};
use gullwing_transport::onion::build_descriptor;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tracing::Instrument as _;

const TIMEOUT: Duration = Duration::from_secs(30);

struct DishonestStore(Arc<dyn Store>, Box<dyn Fn(EventKind) -> bool + Send + Sync>);

impl StoreDecorator for DishonestStore {
    fn inner(&self) -> &dyn Store {
        &*self.0
    }

    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        if self.1(EventKind::DiscardWrites) { Ok(PutOutcome::Stored) } else { self.0.put_fragment(fragment) }
    }

    fn read_page(
        &self,
        epoch: Epoch,
        address: &MailboxAddress,
        start: &TokenId,
        limit: usize,
    ) -> Result<Page, StoreError> {
        let mut page = self.0.read_page(epoch, address, start, limit)?;
        page.fragments.iter_mut().for_each(|fragment| fragment.data[7] ^= u8::from(self.1(EventKind::CorruptReads)));
        Ok(page)
    }
}

#[derive(Clone, Default)]
struct Record {
    saved: Option<Time>,
    holders: Vec<u32>,
    delivered: Option<Time>,
}

fn print_percentiles(name: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let get = |share: f64| values.get(((values.len() as f64 * share).ceil() as usize).max(1) - 1).unwrap_or(&0.0);
    let (count, slow_count) = (values.len(), values.iter().filter(|value| **value > 3.0).count());
    println!(
        "{name} count={count} p50={:.2} p90={:.2} p99={:.2} p999={:.2} over_3s={slow_count}",
        get(0.5),
        get(0.9),
        get(0.99),
        get(0.999)
    );
}

fn main() -> anyhow::Result<()> {
    let mut workload = Workload::read(std::env::args().nth(1).unwrap().as_ref())?;
    workload.seed = std::env::args().nth(2).map_or(Ok(workload.seed), |seed| seed.parse())?;
    run_simulation(workload.seed, replay_workload(Arc::new(workload)))
}

async fn replay_workload(workload: Arc<Workload>) -> anyhow::Result<()> {
    let day_ms = (workload.day_length_s * 1000.0) as u64;
    let (timeline, mut rng) = (Arc::new(Timeline::new(&workload)), StdRng::seed_from_u64(workload.seed));
    let start = Instant::now() + Duration::from_secs(10);
    let (get_time, to_instant) =
        (move || Time::ZERO + (Instant::now() - start), move |time| start + (time - Time::ZERO));
    let timestamp = Timestamp(2 * day_ms - (workload.get_first_rollover_s() * 1000.0) as u64 - 10_000);
    let signer = get_signer(Epoch(0));
    let keys: Vec<_> = (0..workload.relay_count).map(|_| [(); 2].map(|()| SigningKey::generate(&mut rng))).collect();
    let [validator, issuer] = [Machine::Validator, Machine::Issuer]
        .map(|machine| build_descriptor(&SigningKey::generate(&mut rng), &machine.get_address()));
    let build_relay = |(index, [identity, operator]): (u32, &[SigningKey; 2])| FoundingRelay {
        node: build_descriptor(identity, &Machine::Relay(index).get_address()),
        operator: AccountId(operator.public_key()),
    };
    let genesis = Arc::new(build_genesis(GenesisPlan {
        timestamp,
        parameters: Parameters {
            group_count: workload.relay_count * 3,
            ..Parameters::new(Calendar::new(Timestamp(day_ms), day_ms))
        },
        group_key: gullwing_validator::SoloKey::generate(&mut rng).get_group_key(),
        validators: vec![ValidatorEntry {
            id: validator.id,
            consensus_address: validator.address.clone(),
            address: validator.address,
        }],
        relays: (0..).zip(&keys).map(build_relay).collect(),
        issuers: vec![FoundingIssuer {
            node: issuer,
            keys: vec![signer.public_key().clone()],
            escrow: 1 << 30,
            balance: 1 << 40,
        }],
        treasury: 1 << 40,
    })?);
    let (clock, network) = (Arc::new(WorldClock::new(timestamp)), Arc::new(SimulatedNetwork::default()));
    let (faults, relays, mut tap_rng) =
        (timeline.clone(), genesis.directory.relays.clone(), StdRng::from_rng(&mut rng));
    // By device and direction: when its link is free, and its packets and bytes.
    let links = Arc::new(Mutex::new(BTreeMap::<(u32, bool), (Time, usize, usize)>::new()));
    let tap_links = links.clone();
    network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        if matches!(packet, Packet::SessionFrame(_)) {
            return;
        }
        let ends @ [source, destination] = [route.source, route.destination].map(|machine| match machine {
            Machine::Relay(index) => Endpoint::Relay(index),
            Machine::Client(index) => Endpoint::Device(index),
            _ => Endpoint::Service,
        });
        let (time, device) = (get_time(), ends.iter().find_map(|end| if let Endpoint::Device(index) = end { Some(*index) } else { None }));
        let get_value = |kind| faults.sum_values(source, kind, time);
        let mut delay_ms = if device.is_some() { 75 } else { 25 } + get_value(EventKind::Delay) as u64;
        delay_ms += tap_rng.random_range(0..=get_value(EventKind::Jitter) as u64);
        let forwards_polls = |end: &Endpoint| matches!(*end, Endpoint::Relay(index) if relays[index as usize].class.direction == Direction::Receive);
        if let (Endpoint::Relay(index), true) = (destination, ends.iter().any(forwards_polls)) {
            let arrival_ms = time.0 / 1000 + delay_ms + u64::from(index) * 7;
            delay_ms += arrival_ms.next_multiple_of(if forwards_polls(&destination) { 26 } else { 41 }) - arrival_ms;
        }
        let mut is_lost = matches!(packet, Packet::Datagram { .. }) && tap_rng.random_bool(get_value(EventKind::Loss).abs());
        transit.delay = Duration::from_millis(delay_ms);
        if let Some(device) = device {
            let length = 28 + if let Packet::Datagram { length, .. } = packet { length } else { packet.list_frames().first().map_or(0, |frame| frame.len()) };
            let (mut links, endpoint) = (tap_links.lock(), Endpoint::Device(device));
            let (free_time, packet_count, byte_count) = links.entry((device, source == endpoint)).or_default();
            (*packet_count, *byte_count) = (*packet_count + 1, *byte_count + length);
            if let Some(kbit_s) = faults.list_active_events(endpoint, EventKind::Bandwidth, time).map(|event| event.value).reduce(f64::min) {
                is_lost |= (*free_time - time).as_secs_f64() * kbit_s / 8.0 > 64.0;
                if !is_lost {
                    *free_time = time.max(*free_time) + Duration::from_secs_f64(length as f64 * 0.008 / kbit_s);
                    transit.delay += *free_time - time;
                }
            }
            is_lost |= !faults.is_online(device, &time.to_interval());
        }
        let is_down = |&end: &Endpoint| faults.has_event(end, &EventKind::DEPARTURES, &time.to_interval());
        let is_partitioned = faults.list_partitions(source, destination).any(|interval| interval.contains(&time));
        transit.copy_count = (!(is_lost || is_partitioned || ends.iter().any(is_down))).into();
    });
    let stores = Arc::new(Mutex::new(BTreeMap::new()));
    for (index, [identity, operator_key]) in (0..).zip(keys) {
        let (machine, disk, faults, stores) =
            (Machine::Relay(index), Arc::new(MemoryDisk::default()), timeline.clone(), stores.clone());
        let store = SlotStore::open(disk.clone(), &genesis.parameters, StoreLimits { capacity_bytes: 1 << 30 }).await?;
        store.initialize_intact_epoch(Epoch(0));
        store.run_maintenance(timestamp).await?;
        drop(store);
        let is_active = move |kind| faults.is_active(Endpoint::Relay(index), kind, get_time());
        let is_dropping = is_active.clone();
        let inputs = gullwing_relay::RelayInputs {
            genesis: genesis.clone(),
            network: network.start_machine(machine, Some(&identity)),
            identity,
            operator_key,
            config: gullwing_relay::config::RelayConfig::new(gullwing_runtime::config::NodeAddresses::from_address(
                &machine.get_address(),
            )),
            clock: clock.clone(),
            disk,
            is_forwarding: Arc::new(move || !is_dropping(EventKind::DropForwarding)),
            bootstrap_directory: None,
            wrap_store: Box::new(move |store| {
                stores.lock().insert(index, store.clone());
                Arc::new(DishonestStore(store, Box::new(is_active)))
            }),
            run_replication: Box::new(|context| Box::pin(gullwing_relay::replication::run_replication(context))),
            rng: StdRng::from_rng(&mut rng),
            retirement: Default::default(),
            sleep_thread: None,
            monitoring_listener: None,
            lock: None,
        };
        tokio::spawn(async { gullwing_relay::run_node(inputs, Default::default()).await.unwrap() });
    }

    let messages: Vec<_> = MessageSchedule::new(&workload, &timeline).collect();
    let records = Arc::new(Mutex::new(vec![Record::default(); messages.len()]));
    let mut devices = BTreeMap::<u32, [Vec<ScheduledMessage>; 2]>::new();
    for &message in &messages {
        devices.entry(message.sender).or_default()[0].push(message);
        devices.entry(message.recipient).or_default()[1].push(message);
    }
    let derive_mailbox = |device| MailboxSecret::from_bytes(derive_rng(1, Stream::Mailbox, device).random());
    let cache = DirectoryCache::new(genesis.clone());
    for (index, [sends, incoming]) in devices {
        let (clock, network, cache, deliveries) = (clock.clone(), network.clone(), cache.clone(), records.clone());
        let mut device_rng = StdRng::from_rng(&mut rng);
        let mut start_client = move |store: Arc<MemoryStore>| {
            let environment = Environment {
                clock: clock.clone(),
                network: network.start_machine(Machine::Client(index), None),
                store,
                rng: StdRng::from_rng(&mut device_rng),
                directory_cache: cache.clone(),
                routing_options: RoutingOptions { persist_directory: false, ..RoutingOptions::default() },
            };
            let (client, deliveries) =
                (Client::with_mailbox(environment, derive_mailbox(index)).unwrap(), deliveries.clone());
            client.set_event_handler(move |event| {
                if let Event::Delivered(delivery) = event {
                    let index = u32::from_le_bytes(*delivery.message.body.first_chunk().unwrap()) as usize;
                    tracing::debug!(index, "delivered");
                    deliveries.lock()[index].delivered.get_or_insert(get_time());
                }
            });
            client
        };
        let store = Arc::new(MemoryStore::default());
        let mut client = start_client(store.clone());
        client.import_tokens(
            sends.iter().flat_map(|send| 0..=send.length / 950).map(|_| signer.mint_token(&mut rng)).collect(),
        )?;
        enum Operation {
            Poll(PollKind),
            Send(ScheduledMessage),
            TakeBackup,
            RestoreBackup,
        }
        let schedule = draw_polls(&workload, &timeline, index);
        let mut operations: Vec<_> =
            schedule.polls.iter().map(|poll| (poll.time, Operation::Poll(poll.kind))).collect();
        operations.retain(|_| !incoming.is_empty());
        operations.extend(sends.into_iter().map(|send| (send.time, Operation::Send(send))));
        for interval in timeline.list_rollbacks(Endpoint::Device(index)) {
            operations.extend([(interval.start, Operation::TakeBackup), (interval.end, Operation::RestoreBackup)]);
        }
        operations.sort_by_key(|&(time, _)| time);
        let (records, genesis) = (records.clone(), genesis.clone());
        tokio::spawn(async move {
            let (mut last_time, mut backup, mut termination) = (Time::ZERO, None, CancellationToken::new());
            for (time, operation) in operations {
                if time - last_time > TIMEOUT && schedule.is_suspended_app {
                    sleep_until(to_instant(last_time + TIMEOUT)).await;
                    client.suspend();
                }
                sleep_until(to_instant(time)).await;
                let is_delivered =
                    |message: &ScheduledMessage| records.lock()[message.index as usize].delivered.is_some();
                match operation {
                    Operation::Poll(PollKind::Drain) if backup.is_none() && incoming.iter().all(is_delivered) => {
                        continue;
                    }
                    Operation::TakeBackup => backup = Some(MemoryStore::clone(&store)),
                    Operation::RestoreBackup => {
                        std::mem::take(&mut termination).cancel();
                        client.suspend();
                        client = start_client(Arc::new(backup.clone().unwrap()));
                    }
                    _ => last_time = time,
                }
                let (client, records, genesis) = (client.clone(), records.clone(), genesis.clone());
                let span = tracing::info_span!("device", index, at = time.as_seconds() as u32);
                tokio::spawn(
                    termination
                        .clone()
                        .run_until_cancelled_owned(async move {
                            let message = match operation {
                                Operation::Poll(kind) => {
                                    tracing::debug!(?kind, "poll starts");
                                    let mode = if kind == PollKind::Drain { PollMode::Full } else { PollMode::Routine };
                                    let report = client.poll(mode, TIMEOUT).await.unwrap();
                                    return tracing::debug!(has_failed = report.retry_deadline.is_some(), "poll ends");
                                }
                                Operation::Send(message) => message,
                                _ => return,
                            };
                            let name = format!("device-{}", message.recipient);
                            client
                                .add_contact(
                                    &name,
                                    &ContactLink::from_mailbox(derive_mailbox(message.recipient).keys()),
                                )
                                .unwrap();
                            let mut body = message.index.to_le_bytes().to_vec();
                            body.resize(message.length.max(4).into(), 0);
                            let report = client.send(&name, &body, TIMEOUT).await.unwrap();
                            let holders =
                                genesis.directory.relays.iter().filter(|relay| report.relays.contains(&relay.node.id));
                            let record = &mut records.lock()[message.index as usize];
                            record.holders = holders.map(|relay| relay.index.0).collect();
                            record.saved = (report.status == SendStatus::Saved).then(get_time);
                        })
                        .instrument(span),
                );
            }
        });
    }
    sleep_until(to_instant(workload.get_drain_end())).await;
    let mut latencies = BTreeMap::<String, Vec<f64>>::new();
    for (message, Record { saved, holders, delivered }) in messages.iter().zip(&*records.lock()) {
        let qualifies = |&time: &Time| {
            let (window, device) =
                (time..time + Duration::from_secs_f64(workload.drain_s / 2.0), Endpoint::Device(message.recipient));
            let is_intact = |&&relay: &&u32| {
                let relay = Endpoint::Relay(relay);
                !timeline.has_event(relay, &EventKind::DEPARTURES, &window)
                    && !timeline.has_event(
                        relay,
                        &[EventKind::CorruptReads, EventKind::DiscardWrites],
                        &(message.time..window.end),
                    )
            };
            saved.is_some_and(|saved| time > saved)
                && holders.iter().filter(is_intact).count() >= 3
                && !timeline.list_rollbacks(device).any(|interval| window.contains(&interval.end))
        };
        let poll =
            draw_polls(&workload, &timeline, message.recipient).polls.iter().map(|poll| poll.time).find(qualifies);
        latencies
            .entry("send".into())
            .or_default()
            .push(saved.map_or(f64::INFINITY, |time| (time - message.time).as_secs_f64()));
        let Some(poll) =
            poll.filter(|&poll| poll < workload.get_load_end() && delivered.is_none_or(|time| time > poll))
        else {
            continue;
        };
        let latency = delivered.map_or(f64::INFINITY, |time| (time - poll).as_secs_f64());
        let ranges = workload.list_device_ranges().into_iter().filter(|range| range.contains(&message.recipient));
        ranges
            .map(|range| format!("poll {range:?}"))
            .chain(["poll".into()])
            .for_each(|name| latencies.entry(name).or_default().push(latency));
        if latency > 2.5 {
            println!(
                "SLOW {latency:.2} device={} poll={:.3} index={} sent={:.1} holders={holders:?}",
                message.recipient,
                poll.as_seconds(),
                message.index,
                message.time.as_seconds()
            );
        }
    }
    latencies.into_iter().for_each(|(name, values)| print_percentiles(&name, values));
    // The envelopes of the recipients that have all their messages.
    let mut undeleted_counts = BTreeMap::<usize, usize>::new();
    let (records, directory) = (records.lock(), DirectoryView::from_genesis(&genesis));
    for device in 0..workload.device_count {
        if messages
            .iter()
            .all(|message| message.recipient != device || records[message.index as usize].delivered.is_some())
        {
            let mut holder_counts = BTreeMap::<_, usize>::new();
            for epoch in (0..=workload.list_rollovers().count() as u32).map(Epoch) {
                let address = derive_mailbox(device).derive_epoch_key(directory.network_id(), epoch).address();
                for (_, store) in stores.lock().iter().filter(|(index, _)| {
                    !timeline.has_event(Endpoint::Relay(**index), &EventKind::DEPARTURES, &(Time::ZERO..Time::MAX))
                }) {
                    for fragment in store
                        .read_page(epoch, &address, &TokenId([0; 32]), 10_000)
                        .map(|page| page.fragments)
                        .unwrap_or_default()
                    {
                        *holder_counts.entry(fragment.manifest.public.token.compute_id()).or_default() += 1;
                    }
                }
            }
            if !holder_counts.is_empty() {
                println!("UNDELETED device={device} {:?}", holder_counts.values());
            }
            holder_counts.into_values().for_each(|count| *undeleted_counts.entry(count).or_default() += 1);
        }
    }
    println!("undeleted envelopes by holder count: {undeleted_counts:?}");
    for range in workload.list_device_ranges().into_iter().chain([0..workload.device_count]) {
        let sum = |is_uplink| {
            links
                .lock()
                .iter()
                .filter(|(key, _)| range.contains(&key.0) && key.1 == is_uplink)
                .fold((0, 0), |sum, (_, link)| (sum.0 + link.1, sum.1 + link.2))
        };
        let message_count = messages.iter().filter(|message| range.contains(&message.recipient)).count();
        println!(
            "devices {range:?}: messages={message_count} (packets, bytes) up={:?} down={:?}",
            sum(true),
            sum(false)
        );
    }
    std::process::exit(0)
}
