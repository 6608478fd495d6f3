//! Relays that near their monthly transfer limit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_ledger::report::{Query, RelayState};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::Calendar;
use gullwing_testnet::network::Machine;
use gullwing_transport::socket::TransferMeter;
use tokio::time::{Instant, sleep, sleep_until};

use super::scenario::ORIGIN;
use super::world::{World, WorldPlan, run_simulation};

const TIMEOUT: Duration = Duration::from_secs(60);
const LIMIT_BYTES: u64 = 1_000_000_000;
const RELAY_COUNT: u32 = 48;
const TIME_TO_NEXT_MONTH: Duration = Duration::from_mins(12);

async fn list_inactive_relays(world: &World) -> BTreeSet<u32> {
    let relays = world.ledger.query_state(Query::Relays(KeyPrefix::ALL)).await.unwrap().relays;
    relays.iter().filter(|relay| relay.state != RelayState::Active).map(|relay| relay.index.unwrap().0).collect()
}

/// All holders of a message and one relay of each other class use `used_percent` of their limits at once.
async fn run_month_end(seed: u64, used_percent: u64) {
    let calendar = Calendar::new(ORIGIN - TIME_TO_NEXT_MONTH, 86_400_000);
    let parameters = Parameters { group_count: 1, ..Parameters::new(calendar) };
    let (mut world, start) = (World::new(&WorldPlan::new(seed, parameters, RELAY_COUNT, 2)).unwrap(), Instant::now());
    let meters = Vec::from_iter((0..RELAY_COUNT).map(|_| Arc::<TransferMeter>::default()));
    let installed_meters = meters.clone();
    world.inputs_hook = Arc::new(move |index, inputs| {
        inputs.config.monthly_transfer_limit = Some(LIMIT_BYTES.to_string().parse().unwrap());
        inputs.transfer_meter = Arc::clone(&installed_meters[index as usize]);
    });
    world.start_all_machines();
    let [sender, recipient] = [0, 1].map(|device| world.get_client(device).unwrap());
    sender.add_voucher(&world.create_voucher(100)).unwrap();
    sender.add_contact("recipient", &world.get_link(1)).unwrap();
    let holder_ids = sender.send("recipient", b"text", TIMEOUT).await.unwrap().relays;
    let relays = &world.genesis.directory.relays;
    let holders = relays.iter().filter(|relay| holder_ids.contains(&relay.node.id));
    let storage_phase = calendar.get_epoch(world.genesis.directory.timestamp).phase();
    let forwarders = relays.iter().skip(6 * seed as usize).take(6).filter(|relay| relay.class.phase != storage_phase);
    let paused: BTreeSet<_> = holders.chain(forwarders).map(|relay| relay.index.0).collect();
    paused.iter().for_each(|&index| meters[index as usize].add_sent_bytes(LIMIT_BYTES / 100 * used_percent));

    for _ in 0..12 {
        sleep(Duration::from_secs(15)).await;
        let send_start = Instant::now();
        sender.send("recipient", b"text", TIMEOUT).await.unwrap();
        let max_duration = Duration::from_millis(if used_percent < 95 { 1_000 } else { 3_000 });
        assert!(send_start.elapsed() < max_duration, "seed={seed}: a send took {:?}", send_start.elapsed());
    }
    let restarted = Machine::Relay(*paused.first().unwrap());
    world.crash_machine(restarted);
    world.start_machine(restarted);
    sleep(Duration::from_mins(3)).await;
    assert_eq!(list_inactive_relays(&world).await, paused, "seed={seed}");
    let report = recipient.poll(PollMode::Full, TIMEOUT).await.unwrap();
    assert_eq!((report.delivered.len(), report.is_complete), (13, true), "seed={seed}");

    // An exclusion would last 10 minutes.
    sleep_until(start + TIME_TO_NEXT_MONTH + Duration::from_mins(2)).await;
    assert_eq!(list_inactive_relays(&world).await, [].into(), "seed={seed}");
}

#[test]
fn a_relay_near_its_limit_leaves_without_losing_a_message_and_returns_in_the_next_month() {
    for (seed, used_percent) in (0..).zip([91, 91, 91, 96, 96, 150]) {
        run_simulation(seed, run_month_end(seed, used_percent));
    }
}
