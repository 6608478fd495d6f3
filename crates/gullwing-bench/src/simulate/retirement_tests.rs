//! Retirements of some holders of a message during an outage of the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::Calendar;
use gullwing_relay::replication::run_replication;
use gullwing_relay::store::list_stored_tokens;
use gullwing_testnet::network::Machine;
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
