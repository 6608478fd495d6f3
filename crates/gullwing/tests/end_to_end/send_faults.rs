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
    check_pending_send_across_rollover("8", false);
}

#[test]
fn delivers_a_pending_send_once_after_a_restart_and_a_rollover_with_an_overdue_directory() {
    check_pending_send_across_rollover("20", true);
}

/// The validators are down throughout, so the last directory version is overdue after 46 s.
fn check_pending_send_across_rollover(epoch_seconds: &str, is_directory_overdue: bool) {
    let mut network = TestNetwork::start(&["--epoch-seconds", epoch_seconds]);
    let (alice, bob) = network.create_contacts();
    network.kill_nodes(&network.list_ids(Role::Validator));
    let outage_start = std::time::Instant::now();
    // The four send relays of each phase remain: enough for a circuit, too few for n acknowledgements.
    let relays = &network.genesis.directory.relays;
    let dead: Vec<_> =
        relays.iter().filter(|relay| relay.class.direction == Direction::Receive).map(|relay| relay.node.id).collect();
    network.kill_nodes(&dead);
    parse_records(&alice.get_output(&["send", "bob", "hello", "--timeout", "8"]), 3);

    network.wait_for_epoch(network.get_epoch() + 2);
    if is_directory_overdue {
        std::thread::sleep(std::time::Duration::from_secs(48).saturating_sub(outage_start.elapsed()));
    }
    network.restart_nodes(&dead);
    let parse_texts = |output: std::process::Output| -> Vec<String> {
        let records = parse_records(&output, if is_directory_overdue { 3 } else { 0 });
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(stderr.contains("no current relay directory"), is_directory_overdue, "{stderr}");
        records.iter().filter_map(|record| record["text"].as_str().map(str::to_owned)).collect()
    };
    wait_until("the outbox is empty", || {
        parse_texts(alice.get_output(&["receive"]));
        alice.run_command(&["outbox"]).is_empty()
    });
    assert_eq!(parse_texts(bob.get_output(&["receive"])), ["hello"]);
    assert!(parse_texts(bob.get_output(&["receive"])).is_empty());
    assert_eq!(bob.list_received_texts(), ["hello"]);
}
