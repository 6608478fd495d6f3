//! Timers and `wipe`.

use std::fs;
use std::time::Duration;

use gullwing_client::{ErrorKind, Event, PollMode};
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::json;

use crate::daemon::start_daemon;
use crate::harness::{TestNetwork, WAIT_TIMEOUT, assert_error, wait_until};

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

#[test]
fn a_daemon_outlives_its_store_until_it_has_answered_its_own_wipe() {
    let network = TestNetwork::start(&[]);
    let (_, bob) = network.create_contacts();
    let (mut daemon, mut connection) = start_daemon(&bob);
    // After the database's header, the wipe waits for a reader of this FIFO, as it would for the disk of a large store.
    let [database_path, log_path] = ["client.db", "client.db-wal"].map(|name| bob.data_directory.join(name));
    fs::remove_file(&log_path).unwrap();
    mkfifoat(CWD, &log_path, Mode::RWXU).unwrap();
    let caller = std::thread::spawn(move || connection.get_response("wipe", json!({"yes": true})));
    wait_until("the header is overwritten", || fs::read(&database_path).unwrap()[0] == 0);
    fs::remove_file(&database_path).unwrap();
    // The reception ends within 1 s, and the shutdown waits for another.
    std::thread::sleep(Duration::from_secs(4));
    assert!(!daemon.has_exited());

    fs::read(&log_path).unwrap();
    let response = caller.join().unwrap();
    // A FIFO cannot be synchronized.
    assert!(response["error"]["message"].as_str().unwrap().contains("client.db-wal"), "{response}");
    wait_until("the daemon has stopped", || daemon.has_exited());
}

#[test]
fn an_open_client_returns_neither_an_expired_message_nor_a_wiped_one() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "kept");
    alice.run_command(&["timer", "set", "bob", "1"]);
    alice.send_text("bob", "secret");
    bob.use_library(async |client| {
        let cursor = client.open_event_log().unwrap();
        client.poll(PollMode::Full, WAIT_TIMEOUT).await.unwrap();
        let list_bodies = || {
            let events = client.read_event_log(Some(cursor), 100).unwrap().events.into_iter();
            Vec::from_iter(events.filter_map(|(_, event)| match event {
                Event::Delivered(delivery) if !delivery.message.body.is_empty() => Some(delivery.message.body),
                _ => None,
            }))
        };
        wait_until("the log lacks the expired message", || list_bodies() == [b"kept"]);
        assert!(!client.list_history(None).unwrap().is_empty());
        bob.run_command(&["wipe", "--yes"]);
        assert_eq!(client.list_history(None).unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(client.enqueue_message("alice", b"lost").unwrap_err().kind(), ErrorKind::NotFound);
    });
}

#[test]
fn the_history_omits_an_expired_message_that_a_suspended_writer_keeps_from_being_erased() {
    use gullwing_client::store::{AccessMode, SqliteStore, Store as _};

    let network = TestNetwork::start(&[]);
    let (alice, _bob) = network.create_contacts();
    let store = SqliteStore::open(&alice.data_directory, crate::harness::PASSPHRASE).unwrap();
    alice.use_library(async |client| {
        client.send("bob", b"kept", WAIT_TIMEOUT).await.unwrap();
        client.set_timer("bob", Some(1), WAIT_TIMEOUT).await.unwrap();
        client.send("bob", b"secret", WAIT_TIMEOUT).await.unwrap();
        let _transaction = store.begin_transaction(AccessMode::Write).unwrap();
        let list_bodies = || Vec::from_iter(client.list_history(None).unwrap().into_iter().map(|message| message.body));
        wait_until("the history lacks the expired message", || list_bodies() == [b"kept"]);
    });
}
