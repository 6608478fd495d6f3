//! The client rules that keep one relay from linking addresses.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_client::routing::{CircuitKey, Overlap};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::directory::{Direction, IssuerEntry, IssuerIndex};
use gullwing_protocol::mailbox::{MailboxAddress, MailboxSecret};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_transport::cell::Destination;
use gullwing_transport::onion::ChannelId;
use tokio::time::sleep;

use crate::device::{Device, find_route};
use crate::network::{DatagramDelivery, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::create_conversation;

fn take_channel_ids(network: &TestNetwork) -> BTreeSet<ChannelId> {
    network.lock().nodes.observations.drain(..).flat_map(|observation| observation.channel_ids).collect()
}

#[tokio::test(start_paused = true)]
async fn channels_outlive_a_connection_but_not_a_change_of_path_or_address() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let mut device = Device::new(&network, 4);
    device.save_message(0).await;
    let channel_ids = take_channel_ids(&network);

    device.router.suspend();
    device.save_message(1).await;
    assert_eq!(take_channel_ids(&network), channel_ids);

    let recipient = std::mem::replace(&mut device.recipient, MailboxSecret::generate(&mut rand::rng()));
    device.save_message(2).await;
    assert!(take_channel_ids(&network).is_disjoint(&channel_ids));

    device.recipient = recipient;
    network.lock().faults.silent_relays.insert(route.middle);
    device.save_message(3).await;
    assert!(take_channel_ids(&network).is_disjoint(&channel_ids));
}

#[tokio::test(start_paused = true)]
async fn the_holders_share_a_channel_id_that_the_guard_does_not_see() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    bob.run_poll(gullwing_client::PollMode::Full).await;
    let mut destination_ids = std::collections::BTreeMap::new();
    for observation in &network.lock().nodes.observations {
        let (middle_id, ids) = observation.channel_ids.split_last().unwrap();
        let expected_id = *destination_ids.entry(*middle_id).or_insert(ids[0]);
        assert!(ids.iter().all(|id| *id == expected_id));
    }
    let ids: BTreeSet<_> = destination_ids.keys().chain(destination_ids.values()).collect();
    assert!(destination_ids.len() > 1 && ids.len() == 2 * destination_ids.len());
}

#[tokio::test(start_paused = true)]
async fn guard_and_middle_survive_restarts_and_directory_versions() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let mut device = Device::new(&network, 5);
    for id in 0..5 {
        device = device.restart();
        device.save_message(id).await;
        sleep(HOUR).await;
        network.publish_directory(&[]);
    }
    let observations = &network.lock().nodes.observations;
    assert!(
        observations.iter().all(|observation| (observation.guard, observation.middle) == (route.guard, route.middle))
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_relay_is_avoided_only_on_the_circuit_where_it_was_silent() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let (device, relay) = (Device::new(&network, 2), route.preference_list[0]);
    network.lock().faults.silent_relays.insert(relay);
    device.save_message(0).await;
    network.lock().nodes.observations.clear();
    device.save_message(1).await;
    assert!(
        network
            .lock()
            .nodes
            .observations
            .iter()
            .all(|observation| observation.destinations != [Destination::Relay(relay)])
    );

    let other_key =
        CircuitKey::Mailbox { epoch: FIRST_EPOCH, direction: Direction::Send, address: MailboxAddress([1; 32]) };
    assert!(!device.router.open_exchange(other_key).is_silent(relay));
}

#[tokio::test(start_paused = true)]
async fn a_guard_or_middle_overlaps_with_the_storage_of_the_next_epoch_for_a_short_time() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 1);
    device.save_message(0).await;
    let key =
        CircuitKey::Mailbox { epoch: FIRST_EPOCH + 1, direction: Direction::Send, address: MailboxAddress([1; 32]) };
    let exchange = device.router.open_exchange(key);
    assert_eq!(
        [route.guard, route.middle].map(|relay| exchange.get_overlap(relay)),
        [Some(Overlap::Guard), Some(Overlap::Middle)]
    );
    sleep(Duration::from_secs(60)).await;
    assert_eq!(exchange.get_overlap(route.middle), None);
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_was_only_asked_for_its_status_overlaps() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 0);
    device.router.synchronize().await.unwrap();
    let key =
        CircuitKey::Mailbox { epoch: FIRST_EPOCH - 2, direction: Direction::Receive, address: MailboxAddress([1; 32]) };
    let guard = network.lock().connections[0];
    assert_eq!(device.router.open_exchange(key).get_overlap(guard), Some(Overlap::Guard));
}

#[tokio::test(start_paused = true)]
async fn each_identity_and_guard_sample_has_its_own_proxy_credentials() {
    let (network, alice, bob) = create_conversation();
    for _ in 0..2 {
        alice.save_text("bob", "text").await;
        for user in [&alice, &bob] {
            user.run_poll(PollMode::Routine).await;
            user.suspend();
        }
        assert_eq!(network.lock().isolation_keys.len(), 3);
    }
}

/// Covers only the token format: the key id in a stored fragment identifies the issuer. Each wallet imports one token
/// of a fixed issuer, so no change to how a wallet obtains or selects tokens can affect the result.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the issuer links the addresses of two days")]
async fn the_issuer_key_of_a_single_sender_does_not_link_two_addresses() {
    let network = TestNetwork::new();
    let (devices, mut days) = ([(); 2].map(|()| Device::new(&network, 0)), Vec::new());
    let [first_device, mut second_device] = devices;
    second_device.recipient = MailboxSecret::generate(&mut rand::rng());
    for id in 0..2 {
        // Each sender has its own issuer, and each issuer a new key every day.
        let epoch = first_device.router.get_current_epoch();
        let signers = [(); 2].map(|()| TokenSigner::generate(epoch));
        let directory = network.publish_version(|directory| {
            let build_issuer = |(index, signer): (u32, &TokenSigner)| IssuerEntry {
                index: IssuerIndex(index),
                keys: vec![signer.public_key().clone()],
                updated_at: directory.timestamp,
                ..directory.issuers[0].clone()
            };
            directory.issuers = (0..).zip(&signers).map(build_issuer).collect();
        });
        let mut issuers = Vec::new();
        for (device, signer) in [&first_device, &second_device].into_iter().zip(&signers) {
            device.router.import_directory(&directory.encode_file()).unwrap();
            device.wallet.import_tokens(&[signer.mint_token(&mut rand::rng())]).unwrap();
            device.save_message(id).await;
            let fragment = std::mem::take(&mut network.lock().nodes.fragments).into_values().flatten().next().unwrap();
            issuers.push(directory.get_issuer_key(&fragment.manifest.public.token.issuer_key_id).map(|key| key.issuer));
        }
        days.push(issuers);
        sleep(72 * HOUR).await;
    }
    assert!(days[0] != days[1] || days[0][0] == days[0][1], "the issuer links the addresses of two days");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the send used a guard of the correspondent's half")]
async fn a_send_keeps_to_its_half_of_a_small_class_whose_guards_have_failed() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let own_guards = list_same_half(&network, route.guard);
    network.lock().faults.stopped_guards = own_guards.clone();
    // A send that fails also keeps to its half.
    Device::new(&network, 1).send_bytes(0, 10).await.ok();
    let guards: BTreeSet<_> = network.lock().nodes.observations.iter().map(|observation| observation.guard).collect();
    assert!(guards.is_subset(&own_guards), "the send used a guard of the correspondent's half");
}

#[tokio::test(start_paused = true)]
async fn a_send_keeps_to_its_half_of_a_small_class_whose_guards_are_only_late() {
    let route = find_route().await;
    for (datagrams, delay_s) in itertools::iproduct!([DatagramDelivery::Unsupported, DatagramDelivery::Complete], 1..=4)
    {
        let network = TestNetwork::new();
        let own_guards = list_same_half(&network, route.guard);
        network.lock().faults.datagrams = datagrams;
        network.lock().faults.handshake_delays =
            own_guards.iter().map(|&guard| (guard, Duration::from_secs(delay_s))).collect();
        Device::new(&network, 1).save_message(0).await;
        let state = network.lock();
        let guards: BTreeSet<_> = state.connections.iter().chain(&state.hellos).copied().collect();
        assert!(guards.is_subset(&own_guards), "the send dialed the correspondent's half: delay_s={delay_s}");
    }
}

fn list_same_half(network: &TestNetwork, guard: RelayIndex) -> BTreeSet<RelayIndex> {
    let directory = &network.genesis.directory;
    let get_half = |index| directory.get_relay(index).map(|relay| (relay.class, relay.guard_half));
    directory.relays.iter().map(|relay| relay.index).filter(|&index| get_half(index) == get_half(guard)).collect()
}
