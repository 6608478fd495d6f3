//! Sends while relays are dead or silent.

use std::collections::BTreeSet;

use gullwing::provision::Role;
use gullwing_protocol::directory::Direction;
use rustix::process::Signal;

use crate::harness::{TestNetwork, parse_records, wait_until};

#[test]
fn saves_on_five_relays_when_two_listed_relays_are_silent_or_dead() {
    let mut network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let failed = &network.get_preference_list(&bob)[..2];
    let assert_saved_elsewhere = |text| {
        let holders = BTreeSet::from_iter(alice.send_text("bob", text));
        assert_eq!(holders.len(), 5);
        assert!(failed.iter().all(|id| !holders.contains(id)));
    };
    network.signal_nodes(failed, Signal::STOP);
    assert_saved_elsewhere("silent");
    network.kill_nodes(failed);
    assert_saved_elsewhere("dead");
    assert_eq!(bob.receive_texts(), ["silent", "dead"]);
}

#[test]
fn reports_four_acknowledgements_as_pending_until_a_fifth_relay_returns() {
    let mut network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    // Without validators, no other relay can join the preference list.
    network.kill_nodes(&network.list_ids(Role::Validator));
    let dead = &network.get_preference_list(&bob)[4..];
    network.kill_nodes(dead);
    let report = parse_records(&alice.get_output(&["send", "bob", "hello", "--timeout", "15"]), 3).remove(0);
    assert_eq!(report["status"], "pending");
    assert_eq!(report["relays"].as_array().unwrap().len(), 4);
    assert_eq!(alice.run_command(&["outbox"])[0]["id"], report["id"]);
    assert_eq!(alice.run_command(&["history"])[0]["status"], "pending");

    network.restart_nodes(&dead[..1]);
    alice.receive_texts_in_outage();
    assert!(alice.run_command(&["outbox"]).is_empty());
    assert_eq!(bob.receive_texts_in_outage(), ["hello"]);
}

#[test]
fn delivers_a_pending_send_once_after_a_restart_and_a_rollover() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "20"]);
    let (alice, bob) = network.create_contacts();
    network.kill_nodes(&network.list_ids(Role::Validator));
    // The four send relays of each phase remain: enough for a circuit, too few for n acknowledgements.
    let relays = &network.genesis.directory.relays;
    let dead: Vec<_> =
        relays.iter().filter(|relay| relay.class.direction == Direction::Receive).map(|relay| relay.node.id).collect();
    network.kill_nodes(&dead);
    parse_records(&alice.get_output(&["send", "bob", "hello", "--timeout", "8"]), 3);

    network.wait_for_epoch(network.get_epoch() + 2);
    network.restart_nodes(&dead);
    wait_until("the outbox is empty", || {
        alice.run_command(&["receive"]);
        alice.run_command(&["outbox"]).is_empty()
    });
    assert_eq!(bob.receive_texts(), ["hello"]);
    assert!(bob.receive_texts().is_empty());
    assert_eq!(bob.list_received_texts(), ["hello"]);
}
