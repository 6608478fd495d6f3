//! Timers and `wipe`.

use std::fs;

use crate::daemon::start_daemon;
use crate::harness::{TestNetwork, assert_error, wait_until};

#[test]
fn a_message_is_printed_and_then_disappears_at_both_ends() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.run_command(&["timer", "set", "bob", "1"]);
    alice.send_text("bob", "secret");
    alice.run_command(&["timer", "clear", "bob"]);
    alice.send_text("bob", "kept");
    assert_eq!(bob.receive_texts(), ["secret", "kept"]);
    wait_until("the message has disappeared", || {
        bob.list_received_texts() == ["kept"] && alice.run_command(&["history"]).len() == 1
    });
}

#[test]
fn wipe_overwrites_the_store_without_a_passphrase_and_stops_the_daemon() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let (mut daemon, mut connection) = start_daemon(&bob);
    alice.send_text("bob", "secret");
    connection.wait_for_delivery();
    // A second name keeps the database's blocks readable after its deletion.
    let link_path = network.path().join("link");
    fs::hard_link(bob.data_directory.join("client.db"), &link_path).unwrap();
    assert_eq!(bob.get_output(&["wipe"]).status.code(), Some(2));

    let output = bob.build_command(&["wipe", "--yes"]).env_remove("GULLWING_PASSPHRASE").output().unwrap();
    assert!(output.status.success() && !bob.data_directory.exists(), "{output:?}");
    wait_until("the daemon has stopped", || daemon.has_exited());
    assert!(fs::read(&link_path).unwrap().iter().all(|byte| *byte == 0));
    assert!(!bob.data_directory.exists());
    assert_error(&bob.get_output(&["wipe", "--yes"]), "no identity");
}
