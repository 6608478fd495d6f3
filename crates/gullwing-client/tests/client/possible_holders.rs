//! Polls for messages that repair has moved, or whose holders are not listed as active.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::placement::{Placement, compute_placement_group};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::receive::assert_acknowledged;
use crate::user::{User, create_conversation};

pub fn get_placement(network: &TestNetwork, user: &User) -> Placement {
    let address = user.get_link(None).unwrap().keys.derive_address(&user.network_id(), FIRST_EPOCH);
    let group = compute_placement_group(FIRST_EPOCH, &address, network.genesis.parameters.group_count);
    Placement::clone(&network.lock().nodes.directory.get_placement(FIRST_EPOCH, group))
}

pub fn move_fragments(network: &TestNetwork, sources: &[RelayIndex], targets: &[RelayIndex]) {
    let fragments = &mut network.lock().nodes.fragments;
    for (source, target) in std::iter::zip(sources, targets) {
        let moved_fragments = fragments.remove(source).unwrap();
        fragments.insert(*target, moved_fragments);
    }
}

/// Stops and unlists `holders[index]` an hour later, and repairs its fragment at the best listed relay without one.
async fn replace_holder(network: &TestNetwork, recipient: &User, holders: &mut [RelayIndex], index: usize) {
    recipient.suspend();
    sleep(HOUR).await;
    network.lock().faults.silent_relays.insert(holders[index]);
    network.publish_directory(&[holders[index]]);
    let relays = get_placement(network, recipient).preference_list;
    let target = relays.into_iter().find(|relay| !holders.contains(relay)).unwrap();
    move_fragments(network, &[std::mem::replace(&mut holders[index], target)], &[target]);
}

#[tokio::test(start_paused = true)]
async fn finds_fragments_that_were_repaired_at_relays_with_a_final_response() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let mut holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.publish_directory(&[]);
        network.set_silent_relays(&holders);
        assert!(!bob.run_poll(mode).await.is_complete);
        network.set_silent_relays(&[]);
        for index in 0..5 {
            replace_holder(&network, &bob, &mut holders, index).await;
        }
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn asks_repair_targets_that_are_no_longer_on_the_list() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.publish_directory(&holders);
        move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list[5..]);
        sleep(HOUR).await;
        network.publish_directory(&holders);
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn receives_from_running_holders_that_are_listed_as_inactive() {
    for (mode, delay) in [Routine, Full].into_iter().flat_map(|mode| [HOUR, DAY].map(|delay| (mode, delay))) {
        let (network, alice, bob) = create_conversation();
        network.publish_directory(&alice.save_text("bob", "hello").await);
        sleep(delay).await;
        network.publish_directory(&[]);
        let report = bob.run_poll(mode).await;
        assert_eq!((report.delivered.len(), report.is_complete), (1, true), "{mode:?}, delay={delay:?}");
        assert_acknowledged(&network, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_an_epoch_open_for_holders_that_left_when_its_oldest_valid_key_was_published() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    let parameters = &network.genesis.parameters;
    let partition_time = parameters.calendar.get_start(FIRST_EPOCH - parameters.token_lifetime_epochs) + HOUR;
    sleep(DAY).await;
    network.set_silent_relays(&holders);
    let directory = network.publish_changes(|relay, _| {
        relay.activity_changes = vec![partition_time - DAY];
        relay.activity_changes.extend(holders.contains(&relay.index).then_some(partition_time));
    });
    bob.import_directory(&directory.encode_file()).unwrap();
    assert!(!bob.run_poll(Full).await.is_complete);
    sleep(HOUR).await;
    network.set_silent_relays(&[]);
    network.publish_directory(&holders);
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn no_sequence_of_partial_polls_and_repairs_hides_a_message() {
    for seed in 0..40 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let mut holders = alice.save_text("bob", "hello").await;
        alice.suspend();
        sleep(HOUR * rng.random_range(10..90)).await;
        for index in (0..5).cycle().take(rng.random_range(3..9)) {
            let departed_relays = network.lock().faults.silent_relays.clone();
            let members = get_placement(&network, &bob).members.into_iter();
            let outage = members.filter(|relay| rng.random_bool(if holders.contains(relay) { 0.9 } else { 0.2 }));
            network.lock().faults.silent_relays.extend(outage);
            let mode = *[Routine, Full, Immediate].choose(&mut rng).unwrap();
            if let Ok(report) = tokio::time::timeout(Duration::from_mins(3), bob.run_poll(mode)).await {
                let is_seen = !report.pending.is_empty() || !bob.list_received_texts().is_empty();
                assert!(is_seen || !report.is_complete, "seed={seed}: {report:?}");
            }
            network.lock().faults.silent_relays = departed_relays;
            replace_holder(&network, &bob, &mut holders, index).await;
        }
        bob.run_poll(Full).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "seed={seed}");
    }
}
