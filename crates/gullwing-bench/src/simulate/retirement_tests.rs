//! Retirements and other departures of the holders of a message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::directory::{DirectoryView, PlacementGroup};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::Calendar;
use gullwing_relay::replication::run_replication;
use gullwing_relay::store::list_stored_tokens;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::seq::SliceRandom as _;
use tokio::time::sleep;

use super::scenario::ORIGIN;
use super::world::{World, WorldPlan, run_simulation};

const TIMEOUT: Duration = Duration::from_secs(60);

async fn run_retirements(seed: u64) {
    let calendar = Calendar::new(ORIGIN, 86_400_000);
    let parameters = Parameters { group_count: 1, directory_interval_ms: 20_000, ..Parameters::new(calendar) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, 39, 2)).unwrap();
    let retirements = Arc::new(Mutex::new(BTreeMap::new()));
    let recorded_retirements = Arc::clone(&retirements);
    world.replication_hook = Arc::new(move |index, context| {
        recorded_retirements.lock().insert(Machine::Relay(index), context.retirement.clone());
        Box::pin(run_replication(context))
    });
    world.start_all_machines();
    let ([sender, recipient], mut rng) = ([0, 1].map(|device| world.get_client(device).unwrap()), world.fork_rng());
    sender.add_voucher(&world.create_voucher(1)).unwrap();
    sender.add_contact("recipient", &world.get_link(1)).unwrap();
    let holder_ids = sender.send("recipient", b"text", TIMEOUT).await.unwrap().relays;
    let relays = world.genesis.directory.relays.iter().filter(|relay| holder_ids.contains(&relay.node.id));
    let mut holders: Vec<_> = relays.map(|relay| Machine::Relay(relay.index.0)).collect();
    holders.shuffle(&mut rng);
    let (retiring_holders, stopped_holders) = holders.split_at(1 + seed as usize % 3);
    stopped_holders.iter().for_each(|&machine| world.crash_machine(machine));
    for machine in retiring_holders {
        sleep(Duration::from_secs(rng.random_range(0..90))).await;
        retirements.lock()[machine].cancel();
    }
    sleep(Duration::from_secs(rng.random_range(0..240))).await;
    // The first stopped holder never returns.
    stopped_holders[1..].iter().for_each(|&machine| world.start_machine(machine));
    sleep(Duration::from_secs(180)).await;
    for &machine in retiring_holders {
        world.crash_machine(machine);
        assert_eq!(list_stored_tokens(&world.get_disk(machine)).unwrap(), [], "seed={seed}: {machine}");
    }
    assert_eq!(recipient.poll(PollMode::Full, TIMEOUT).await.unwrap().delivered.len(), 1, "seed={seed}");
}

#[test]
fn a_message_survives_retirements_during_an_outage_of_its_other_holders() {
    (0..9).for_each(|seed| run_simulation(seed, run_retirements(seed)));
}

/// Stops the holders of a message in groups of `group_sizes`, far apart. Returns whether the recipient's poll is
/// complete, and its number of deliveries.
async fn poll_after_departures(seed: u64, group_sizes: &[usize], is_repair_blocked: bool) -> (bool, usize) {
    let calendar = Calendar::new(ORIGIN, 86_400_000);
    let parameters = Parameters { group_count: 1, directory_interval_ms: 60_000, ..Parameters::new(calendar) };
    let mut world = World::new(&WorldPlan::new(seed, parameters, 36, 2)).unwrap();
    world.start_all_machines();
    let ([sender, recipient], mut rng) = ([0, 1].map(|device| world.get_client(device).unwrap()), world.fork_rng());
    sender.add_voucher(&world.create_voucher(1)).unwrap();
    sender.add_contact("recipient", &world.get_link(1)).unwrap();
    sender.send("recipient", b"text", TIMEOUT).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let relays = &world.genesis.directory.relays;
    let phase = calendar.get_epoch(ORIGIN).phase();
    let machines = relays.iter().filter(|relay| relay.class.phase == phase).map(|relay| Machine::Relay(relay.index.0));
    let (mut holders, spares): (Vec<_>, Vec<_>) =
        machines.partition(|&machine| !list_stored_tokens(&world.get_disk(machine)).unwrap().is_empty());
    let cut_holders = holders.clone();
    world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
        let is_cut = |first, second| cut_holders.contains(first) && spares.contains(second);
        if is_repair_blocked && (is_cut(&route.source, &route.destination) || is_cut(&route.destination, &route.source))
        {
            transit.copy_count = 0;
        }
    });
    holders.shuffle(&mut rng);
    for &size in group_sizes {
        sleep(Duration::from_secs(rng.random_range(330..420))).await;
        holders.drain(..size).for_each(|machine| world.crash_machine(machine));
    }
    assert_eq!(holders, []);
    // The last holder is still listed after the shorter delay.
    sleep(Duration::from_secs([5, 420][seed as usize % 2])).await;
    let report = recipient.poll(PollMode::Full, TIMEOUT).await.unwrap();
    (report.is_complete, report.delivered.len())
}

#[test]
fn a_poll_after_staggered_departures_is_complete_only_if_they_were_repaired() {
    let cases: [&[usize]; 4] = [&[2, 2, 1], &[2, 2, 1], &[1, 1, 1, 1, 1], &[1, 2, 2]];
    for (seed, group_sizes) in (0..).zip(cases) {
        assert_eq!(run_simulation(seed, poll_after_departures(seed, group_sizes, true)), (false, 0), "seed={seed}");
    }
    assert_eq!(run_simulation(1, poll_after_departures(1, &[2, 2, 1], false)), (true, 1));
}

#[test]
fn a_poll_is_complete_with_two_holders_down_after_six_repaired_departures() {
    for seed in 0..2 {
        run_simulation(seed, async {
            let calendar = Calendar::new(ORIGIN, 86_400_000);
            let parameters = Parameters { group_count: 1, directory_interval_ms: 60_000, ..Parameters::new(calendar) };
            let mut world = World::new(&WorldPlan::new(seed, parameters, 42, 2)).unwrap();
            world.start_all_machines();
            let [sender, recipient] = [0, 1].map(|device| world.get_client(device).unwrap());
            sender.add_voucher(&world.create_voucher(1)).unwrap();
            sender.add_contact("recipient", &world.get_link(1)).unwrap();
            let directory = DirectoryView::from_genesis(&world.genesis);
            let members = &directory.get_placement(calendar.get_epoch(ORIGIN), PlacementGroup(0)).members;
            for (step, relays) in members[..8].chunks(2).enumerate() {
                sleep(Duration::from_secs(420)).await;
                // The group is empty during the first two departures.
                if step == 1 {
                    sender.send("recipient", b"text", TIMEOUT).await.unwrap();
                }
                relays.iter().for_each(|relay| world.crash_machine(Machine::Relay(relay.0)));
            }
            sleep(Duration::from_secs(70 * seed)).await;
            let report = recipient.poll(PollMode::Full, TIMEOUT).await.unwrap();
            assert_eq!((report.is_complete, report.delivered.len()), (true, 1), "seed={seed}");
        });
    }
}

#[test]
fn a_routine_poll_finds_a_message_that_unread_holders_have_handed_over() {
    run_simulation(0, async {
        let calendar = Calendar::new(ORIGIN, 600_000);
        let parameters = Parameters { group_count: 1, directory_interval_ms: 20_000, ..Parameters::new(calendar) };
        let mut world = World::new(&WorldPlan::new(0, parameters, 36, 2)).unwrap();
        world.start_all_machines();
        let [sender, recipient] = [0, 1].map(|device| world.get_client(device).unwrap());
        sender.add_voucher(&world.create_voucher(1)).unwrap();
        sender.add_contact("recipient", &world.get_link(1)).unwrap();
        let holder_ids = sender.send("recipient", b"text", TIMEOUT).await.unwrap().relays;
        let relays = world.genesis.directory.relays.iter().filter(|relay| holder_ids[..3].contains(&relay.node.id));
        let holders: Vec<_> = relays.map(|relay| relay.index.0).collect();
        sleep(Duration::from_secs(700)).await;
        holders.iter().for_each(|&index| world.crash_machine(Machine::Relay(index)));
        assert_eq!(recipient.poll(PollMode::Immediate, Duration::from_secs(8)).await.unwrap().delivered, []);
        for &index in &holders {
            world.start_machine(Machine::Relay(index));
            world.retire_relay(index);
        }
        sleep(Duration::from_secs(120)).await;
        let directory =
            world.ledger.fetch_directory(&DirectoryView::from_genesis(&world.genesis)).await.unwrap().unwrap();
        assert!(holders.iter().all(|&index| directory.directory().relays[index as usize].has_handed_over()));
        recipient.import_directory(&directory.encode_file()).unwrap();
        assert_eq!(recipient.poll(PollMode::Routine, TIMEOUT).await.unwrap().delivered.len(), 1);
    });
}
