//! The bursts of a validator's probes, each of which can fill a link that relays share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gullwing_bench::simulate::world::{World, WorldPlan, run_simulation};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::link::LinkProtocol;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{DAY, MINUTE};

const RELAY_COUNT: u32 = 60;
const INTERVAL_S: u64 = 5;

#[test]
fn a_validator_probes_few_relays_at_once_also_after_an_outage_between_them() {
    for seed in 0..3 {
        run_simulation(seed, async {
            let calendar = Calendar::new(Timestamp(86_400_000), DAY.as_millis() as u64);
            let parameters = Parameters { group_count: 36, ..Parameters::new(calendar) };
            let mut world = World::new(&WorldPlan::new(seed, parameters, RELAY_COUNT, 0)).unwrap();
            let outage = Instant::now() + 2 * MINUTE..Instant::now() + 6 * MINUTE;
            let probed_relays = Arc::new(Mutex::new(BTreeMap::<_, BTreeSet<_>>::new()));
            let tap_relays = Arc::clone(&probed_relays);
            world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
                let (now, is_session) = (Instant::now(), matches!(packet, Packet::Datagram { .. }));
                match [route.source, route.destination] {
                    [Machine::Relay(_), Machine::Relay(_)] if outage.contains(&now) => transit.copy_count = 0,
                    [Machine::Validator | Machine::Observer, Machine::Relay(index)]
                        if now >= outage.end && route.protocol == LinkProtocol::Cells =>
                    {
                        let interval_index = (now - outage.end).as_secs() / INTERVAL_S;
                        tap_relays.lock().entry((is_session, interval_index)).or_default().insert(index);
                    }
                    _ => {}
                }
            });
            world.start_all_machines();
            sleep(12 * MINUTE).await;
            let probed_relays = probed_relays.lock();
            let max_counts = [false, true].map(|is_session| {
                let intervals = probed_relays.iter().filter(|(key, _)| key.0 == is_session);
                intervals.map(|(_, relays)| relays.len()).max().unwrap()
            });
            assert!(max_counts.iter().all(|&count| count <= 20), "seed={seed} max_counts={max_counts:?}");
        });
    }
}
