//! Guard samples on a network whose operators have several relays.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::device::Device;
use crate::network::TestNetwork;

#[tokio::test(start_paused = true)]
async fn sends_after_any_relays_of_one_operator_have_left_and_returned() {
    let network = TestNetwork::new();
    let (mut device, mut rng) = (Device::new(&network, 20), StdRng::seed_from_u64(0));
    let relays = &network.genesis.directory.relays;
    // Each half of a class has two operators, so no sample can be filled.
    network.publish_changes(|relay, _| {
        let half = relays.iter().filter(|other| (other.class, other.guard_half) == (relay.class, relay.guard_half));
        relay.operator = half.take(2).filter(|other| other.index <= relay.index).last().unwrap().operator;
    });
    for id in (0..20).step_by(2) {
        let forwarders = relays.iter().filter(|relay| relay.class.phase != device.router.get_current_epoch().phase());
        let changed_relays: Vec<_> = forwarders.map(|relay| relay.index).filter(|_| rng.random_bool(0.3)).collect();
        for id in [id, id + 1] {
            sleep(Duration::from_mins(1)).await;
            device.router.import_directory(&network.publish_directory(&changed_relays).encode_file()).unwrap();
            device.save_message(id).await;
            device = device.restart();
        }
    }
}
