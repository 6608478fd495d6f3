//! Replays a workload's sends, and the polls that find messages, with the production relay and client on simulated time.
//!
//! `journal/latency-tails.md` and `journal/late-polls.md` use it. Copy it to `crates/gullwing-bench/examples`, and pass a
//! workload file. There is no validator, no CPU time and no fsync. The network rounds a poll's
//! packets up to the relays' batching interval. Each message is printed with its send, save, poll and delivery times,
//! and its recipient's number of polls.
#![allow(unused, missing_docs)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::ContactLink;
use gullwing_client::routing::{DirectoryCache, RoutingOptions};
use gullwing_client::store::MemoryStore;
use gullwing_client::{Client, Environment, Event, PollMode, SendStatus};
use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::genesis::*;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::signature::{AccountId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_relay::store::{Replica as _, SlotStore, StoreLimits};
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::clock::WorldClock;
use gullwing_testnet::network::*;
use gullwing_transport::onion::build_descriptor;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep_until};

use gullwing_bench::random::*;
use gullwing_bench::schedule::*;
use gullwing_bench::time::Time;
use gullwing_bench::timeline::{Endpoint, Timeline};
use gullwing_bench::workload::{EventKind, Workload};

const MEAN_OUTAGE_S: f64 = 0.01;

fn is_in_outage(seed: u64, fraction: f64, time: Time) -> bool {
    let slot_length = Time::from_seconds(MEAN_OUTAGE_S * (1.0 - fraction)).max(Time(1));
    let find_last_state = |slot_index: u64| {
        let mut rng = derive_rng(seed, Stream::Outages, slot_index as u32);
        let (mut point, end) = (Time(slot_index * slot_length.0), time.min(Time((slot_index + 1) * slot_length.0)));
        let states = std::iter::from_fn(|| {
            point = point + draw_exponential(&mut rng, slot_length.as_seconds());
            (point < end).then(|| rng.random_bool(fraction))
        });
        states.last()
    };
    (0..=time.0 / slot_length.0).rev().find_map(find_last_state).unwrap_or(fraction > 0.5)
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> anyhow::Result<()> {
    const DAY_MS: u64 = 86_400_000;
    let workload: Arc<Workload> =
        Arc::new(toml::from_str(&std::fs::read_to_string(std::env::args().nth(1).unwrap())?)?);
    let (timeline, mut rng) = (Arc::new(Timeline::new(&workload)), StdRng::seed_from_u64(workload.seed));
    let start = Instant::now() + Duration::from_secs(5);
    let (get_time, to_instant) =
        (move || Time::ZERO + (Instant::now() - start), move |time| start + (time - Time::ZERO));
    let timestamp = Timestamp(2 * DAY_MS - (workload.list_rollovers().next().unwrap().0 / 1000) - 5000);
    let signer = gullwing_bench::simulate::credentials::get_signer(Epoch(0));
    let keys: Vec<_> = (0..workload.relay_count).map(|_| [(); 2].map(|()| SigningKey::generate(&mut rng))).collect();
    let [validator, issuer] = [Machine::Validator, Machine::Issuer]
        .map(|machine| build_descriptor(&SigningKey::generate(&mut rng), &machine.get_address()));
    let genesis = Arc::new(build_genesis(GenesisPlan {
        timestamp,
        parameters: Parameters {
            group_count: workload.relay_count * 3,
            ..Parameters::new(Calendar::new(Timestamp(DAY_MS), DAY_MS))
        },
        group_key: gullwing_validator::SoloKey::generate(&mut rng).get_group_key(),
        validators: vec![ValidatorEntry {
            id: validator.id,
            consensus_address: validator.address.clone(),
            address: validator.address,
        }],
        relays: (0..)
            .zip(&keys)
            .map(|(index, [identity, operator])| FoundingRelay {
                node: build_descriptor(identity, &Machine::Relay(index).get_address()),
                operator: AccountId(operator.public_key()),
            })
            .collect(),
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
    network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        if matches!(packet, Packet::SessionFrame(_)) {
            return;
        }
        let ends @ [source, destination] = [route.source, route.destination].map(|machine| match machine {
            Machine::Relay(index) => Endpoint::Relay(index),
            Machine::Client(index) => Endpoint::Device(index),
            _ => Endpoint::Service,
        });
        let (time, has_device) = (get_time(), ends.iter().any(|end| matches!(end, Endpoint::Device(_))));
        let get_value = |kind| faults.sum_values(source, kind, time);
        let mut delay_ms = if has_device { 75 } else { 25 } + tap_rng.random_range(0..=get_value(EventKind::Jitter) as u64);
        let forwards_polls = |end: &Endpoint| matches!(*end, Endpoint::Relay(index) if { let class = relays[index as usize].class; class.direction == Direction::Receive && class.phase == Epoch(2).phase() });
        if let (Endpoint::Relay(index), true) = (destination, ends.iter().any(forwards_polls)) {
            let (arrival_ms, interval_ms) = (time.0 / 1000 + delay_ms + u64::from(index) * 7, if forwards_polls(&destination) { 26 } else { 41 });
            delay_ms += arrival_ms.next_multiple_of(interval_ms) - arrival_ms;
        }
        let seed = match source { Endpoint::Relay(index) => u64::from(!index), Endpoint::Device(index) => index.into(), _ => 0 };
        let is_lost = matches!(packet, Packet::Datagram { .. })
            && (tap_rng.random_bool(get_value(EventKind::Loss).abs()) || (get_value(EventKind::BurstLoss) > 0.0 && is_in_outage(seed, get_value(EventKind::BurstLoss), time)));
        let is_down = |&end: &Endpoint| faults.has_event(end, &EventKind::DEPARTURES, &time.to_interval());
        let is_partitioned = faults.list_partitions(source, destination).any(|interval| interval.contains(&time));
        transit.delay = Duration::from_millis(delay_ms);
        transit.copy_count = (!(is_lost || is_partitioned || ends.iter().any(is_down))).into();
    });
    for (index, [identity, operator_key]) in (0..).zip(keys) {
        let (machine, disk) = (Machine::Relay(index), Arc::new(MemoryDisk::default()));
        gullwing_relay::store::mark_first_store(&*disk)?;
        let faults = timeline.clone();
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
            is_forwarding: Arc::new(move || !faults.is_active(Endpoint::Relay(index), EventKind::DropForwarding, get_time())),
            bootstrap_directory: None,
            set_priority: Box::new(drop),
            wrap_store: Box::new(|store| store),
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
    // The save time, the holders and the delivery time.
    let records = Arc::new(Mutex::new(vec![(None::<Time>, Vec::<u32>::new(), None::<Time>); messages.len()]));
    let mut devices = BTreeMap::<u32, [Vec<ScheduledMessage>; 2]>::new();
    for &message in &messages {
        devices.entry(message.sender).or_default()[0].push(message);
        devices.entry(message.recipient).or_default()[1].push(message);
    }
    let derive_mailbox = |device| MailboxSecret::from_bytes(derive_rng(1, Stream::Mailbox, device).random());
    let (cache, mut tasks) = (DirectoryCache::new(genesis.clone()), Vec::new());
    for (index, [sends, incoming]) in devices {
        let store = Arc::new(MemoryStore::default());
        let environment = Environment {
            clock: clock.clone(),
            network: network.start_machine(Machine::Client(index), None),
            store,
            rng: StdRng::from_rng(&mut rng),
            directory_cache: cache.clone(),
            routing_options: RoutingOptions { persist_directory: false, ..RoutingOptions::default() },
        };
        let (client, deliveries) =
            (Arc::new(Client::with_mailbox(environment, derive_mailbox(index))?), records.clone());
        client.import_tokens(
            sends.iter().flat_map(|send| 0..=send.length / 800).map(|_| signer.mint_token(&mut rng)).collect(),
        )?;
        client.set_event_handler(move |event| {
            if let Event::Delivered(delivery) = event {
                deliveries.lock()[u32::from_le_bytes(*delivery.message.body.first_chunk().unwrap()) as usize].2 =
                    Some(get_time());
            }
        });
        let schedule = draw_polls(&workload, &timeline, index);
        let polls = schedule.polls.iter().filter(|poll| poll.time < workload.get_load_end() + Duration::from_secs(5));
        // A foreground device also makes the polls before each message, which open its link and start the rotation.
        let lead_time = Duration::from_secs(if schedule.polls.len() > 15 { 10 } else if schedule.is_suspended_app { 0 } else { 60 });
        let mut operations: Vec<_> = polls
            .map(|poll| (poll.time, Err(poll.kind)))
            .chain(sends.into_iter().map(|send| (send.time, Ok(send))))
            .collect();
        operations.sort_by_key(|&(time, _)| time);
        let (records, genesis, load_end) = (records.clone(), genesis.clone(), workload.get_load_end());
        tasks.push(tokio::spawn(async move {
            let mut last_time = Time::ZERO;
            for (time, operation) in operations {
                sleep_until(to_instant(time)).await;
                let horizon = time + lead_time;
                let is_waiting = |message: &ScheduledMessage| {
                    message.time < horizon && records.lock()[message.index as usize].2.is_none()
                };
                if operation.is_err() && (time > load_end || !incoming.iter().any(is_waiting)) {
                    continue;
                }
                if time - std::mem::replace(&mut last_time, time) > Duration::from_secs(30) && schedule.is_suspended_app
                {
                    client.suspend();
                }
                let (client, records, genesis, timeout) =
                    (client.clone(), records.clone(), genesis.clone(), Duration::from_secs(30));
                tokio::spawn(async move {
                    let Ok(message) = operation else {
                        client.poll(PollMode::Routine, timeout).await.unwrap();
                        return drop(client.draw_poll_delay(Duration::MAX));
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
                    let report = client.send(&name, &body, timeout).await.unwrap();
                    let holders =
                        genesis.directory.relays.iter().filter(|relay| report.relays.contains(&relay.node.id));
                    records.lock()[message.index as usize].1 = holders.map(|relay| relay.index.0).collect();
                    records.lock()[message.index as usize].0 = (report.status == SendStatus::Saved).then(get_time);
                });
            }
        }));
    }
    sleep_until(to_instant(workload.get_load_end() + Duration::from_secs(8))).await;
    for (message, (saved, holders, delivered)) in messages.iter().zip(&*records.lock()) {
        let polls = draw_polls(&workload, &timeline, message.recipient).polls;
        let has_holders = |time: Time| {
            let is_reachable = |&&relay: &&u32| {
                let mut partitions =
                    timeline.list_partitions(Endpoint::Relay(relay), Endpoint::Device(message.recipient));
                !partitions.any(|interval| gullwing_bench::time::has_overlap(interval, &(time..time + Duration::from_secs(5))))
            };
            holders.iter().filter(is_reachable).count() >= 3
        };
        let poll = polls
            .iter()
            .map(|poll| poll.time)
            .find(|&time| Some(time) > *saved && has_holders(time) && time < workload.get_load_end());
        let [saved, delivered] = [saved, delivered].map(|time| time.map_or(999.0, Time::as_seconds));
        println!(
            "MSG {} {} {} {saved} {} {delivered} {}",
            message.sender,
            message.recipient,
            message.time.as_seconds(),
            poll.map_or(-1.0, Time::as_seconds),
            polls.len()
        );
    }
    std::process::exit(0)
}
