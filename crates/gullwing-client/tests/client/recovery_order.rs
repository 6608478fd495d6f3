//! The property that thieves, stale backups and the order of envelopes and log entries change no contact's result.

mod flags;

use std::collections::BTreeSet;

use gullwing_client::PollMode::Immediate;
use gullwing_client::{Contact, ContactLink, SendStatus};
use gullwing_protocol::identity::RevocationId;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::lost_devices::REVOCATION_DELAY;
use crate::move_backlogs::move_to_mailbox;
use crate::moves::{Envelope, deliver_envelopes, flush_outbox, get_contact, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

const SCENARIO_COUNT: u64 = 12;
const ACTION_COUNT: u64 = 10;
const ORDER_COUNT: u64 = 4;

#[derive(Clone)]
enum Input {
    Envelope(Envelope),
    Entry(RevocationId),
}

/// What Bob's devices have sent to Alice and to the log.
struct Scenario {
    /// Copies of Alice from different times, none of which has seen the log.
    backups: Vec<User>,
    /// Each device of Bob. The last is his own, and thieves have the others.
    devices: Vec<User>,
    inputs: Vec<Input>,
}

/// Returns the generation of the device that has written `text`.
fn parse_generation(text: &[u8]) -> u16 {
    String::from_utf8_lossy(text).trim().parse().unwrap()
}

fn get_link(device: &User) -> ContactLink {
    device.get_link(None).unwrap()
}

/// Bob writes, moves, makes backups, and recovers from any of them. The thieves of his devices write and move too.
async fn build_scenario(seed: u64, rng: &mut StdRng) -> (TestNetwork, Scenario) {
    let (network, alice, bob, code) = match seed % 3 {
        0 => {
            let (network, alice, bob) = create_mutual_contacts();
            let code = bob.create_recovery_code().unwrap();
            flush_outbox(&bob).await;
            alice.run_poll(Immediate).await;
            (network, alice, bob, code)
        }
        _ => create_recoverable_contacts(),
    };
    let (mut bob_backups, mut backups) = (vec![bob.copy_identity(10)], vec![alice.copy_identity(11)]);
    let (mut devices, mut inputs) = (vec![bob], Vec::new());
    for index in 0..ACTION_COUNT {
        let device = devices.choose(rng).unwrap();
        match rng.random_range(0..6) {
            action if action == 0 || index == ACTION_COUNT / 2 => {
                devices.push(bob_backups.choose(rng).unwrap().recover_identity(&code, 20 + index).await);
            }
            1 => bob_backups.push(devices.last().unwrap().copy_identity(40 + index)),
            2 => move_to_mailbox(device, ["default", "work", "travel"].choose(rng).unwrap()).await,
            _ => {
                let (generation, length) =
                    (get_link(device).certificate().generation(), *[1, 1024].choose(rng).unwrap());
                device.save_text("alice", &format!("{generation:length$}")).await;
                flush_outbox(device).await;
            }
        }
        let envelopes = take_envelopes(&network);
        if devices.len() == 1 && rng.random() {
            deliver_envelopes(&network, &alice, &envelopes).await;
            backups.push(alice.copy_identity(60 + index));
        }
        inputs.extend(envelopes.into_iter().map(Input::Envelope));
    }
    inputs.extend(network.lock().nodes.log.replica.log().entries().iter().copied().map(Input::Entry));
    (network, Scenario { backups, devices, inputs })
}

/// Gives `inputs` to `alice` in their order. After each, she polls and writes to Bob. Returns her contact of Bob.
async fn check_order(network: &TestNetwork, alice: &User, scenario: &Scenario, context: &str) -> Contact {
    let (mut entries, mut highest_generation) = (Vec::new(), 0);
    network.lock().nodes.replace_log(&entries, network.get_time());
    for input in &scenario.inputs {
        network.lock().nodes.fragments.clear();
        match input {
            Input::Envelope(envelope) => network.lock().nodes.fragments = envelope.clone(),
            Input::Entry(id) => entries.push(*id),
        }
        let time = network.get_time();
        network.lock().nodes.replace_log(&entries, time);
        sleep(REVOCATION_DELAY).await;
        let links = scenario.devices.iter().map(get_link);
        let revoked_links = links.filter(|link| entries.contains(&link.certificate().revocation_id()));
        let revoked_generations = BTreeSet::from_iter(revoked_links.map(|link| link.certificate().generation()));
        if matches!(input, Input::Envelope(_)) {
            for delivery in alice.run_poll(Immediate).await.delivered {
                let (generation, message) = (parse_generation(&delivery.message.body), delivery.message);
                let is_revoked = revoked_generations.contains(&generation) || generation < highest_generation;
                let expected = (!is_revoked, is_revoked.then_some("bob"));
                assert_eq!((message.contact == "bob", message.revoked_contact.as_deref()), expected, "{context}");
                highest_generation = highest_generation.max(if is_revoked { 0 } else { generation });
            }
            highest_generation =
                highest_generation.max(get_contact(alice, "bob").link.unwrap().certificate().generation());
        }
        // The send follows a new entry without a poll. Each device then looks for what was sealed to it.
        alice.mint_tokens(1);
        let report = alice.send("bob", b"secret", TIMEOUT).await.unwrap();
        let envelopes = take_envelopes(network);
        assert_eq!(envelopes.is_empty(), report.status == SendStatus::Pending, "{context}");
        let mut reader_generations = Vec::new();
        for (envelope, device) in itertools::iproduct!(&envelopes, &scenario.devices) {
            network.lock().nodes.fragments = envelope.clone();
            let deliveries = device.copy_identity(7).run_poll(Immediate).await.delivered;
            // A device also has the revoked mailboxes of its backup.
            if deliveries.iter().any(|delivery| !delivery.message.may_be_forged) {
                reader_generations.push(get_link(device).certificate().generation());
            }
        }
        let is_current =
            |generation: &u16| !revoked_generations.contains(generation) && *generation >= highest_generation;
        assert!(
            reader_generations.len() == usize::from(!envelopes.is_empty()) && reader_generations.iter().all(is_current),
            "reader_generations={reader_generations:?}, {context}"
        );
        alice.delete_message(report.id).unwrap();
    }
    get_contact(alice, "bob")
}

#[tokio::test(start_paused = true)]
async fn every_order_of_envelopes_and_log_entries_gives_one_state_and_seals_nothing_to_a_revoked_device() {
    for seed in 0..SCENARIO_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (network, mut scenario) = build_scenario(seed, rng).await;
        let mut contacts = Vec::new();
        for order in 0..ORDER_COUNT {
            scenario.inputs.shuffle(rng);
            let alice = scenario.backups.choose(rng).unwrap().restore_identity(100 + order);
            contacts.push(check_order(&network, &alice, &scenario, &format!("seed={seed}, order={order}")).await);
        }
        let bob = scenario.devices.last().unwrap();
        let expected_link = bob.get_link(Some(&get_contact(bob, "alice").mailbox)).unwrap();
        let Contact { link, has_conflict, is_revoked, .. } = contacts[0];
        assert!(contacts.iter().all(|contact| *contact == contacts[0]), "seed={seed}: {contacts:?}");
        assert!(!has_conflict && !is_revoked, "seed={seed}");
        assert_eq!(link.unwrap().certificate(), get_link(bob).certificate(), "seed={seed}");
        assert_eq!(link.unwrap().mailbox(), expected_link.mailbox(), "seed={seed}");
    }
}
