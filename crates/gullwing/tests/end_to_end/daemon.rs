//! The JSON-RPC daemon.

use std::collections::VecDeque;
use std::fs;
use std::io::{BufRead as _, BufReader, Write as _};
use std::os::unix::fs::PermissionsExt as _;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use gullwing::provision::Role;
use gullwing_client::store::{AccessMode, SqliteStore, Store as _};
use serde_json::{Value, json};

use crate::harness::{BackgroundProcess, PASSPHRASE, TestClient, TestNetwork, WAIT_TIMEOUT, assert_error, wait_until};

pub struct Connection {
    reader: BufReader<UnixStream>,
    notifications: VecDeque<Value>,
}

impl Connection {
    fn open(path: &Path) -> Self {
        let stream = UnixStream::connect(path).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        Self { reader: BufReader::new(stream), notifications: VecDeque::new() }
    }

    fn read_value(&mut self) -> Value {
        serde_json::from_str(&(&mut self.reader).lines().next().unwrap().unwrap()).unwrap()
    }

    pub fn get_response(&mut self, method: &str, parameters: Value) -> Value {
        writeln!(
            self.reader.get_mut(),
            "{}",
            json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
        )
        .unwrap();
        loop {
            match self.read_value() {
                response if response["id"] == 1 => return response,
                notification => self.notifications.push_back(notification),
            }
        }
    }

    #[track_caller]
    pub fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        let response = self.get_response(method, parameters);
        response.get("result").unwrap_or_else(|| panic!("{method}: {response}")).clone()
    }

    pub fn wait_for_delivery(&mut self) -> Value {
        std::iter::repeat_with(|| self.wait_for_notification("receive"))
            .find(|record| record["status"] == "delivered")
            .unwrap()
    }

    pub fn wait_for_notification(&mut self, method: &str) -> Value {
        loop {
            let mut notification = self.notifications.pop_front().unwrap_or_else(|| self.read_value());
            if notification["method"] == method {
                return notification["params"].take();
            }
        }
    }
}

pub fn start_daemon(client: &TestClient) -> (BackgroundProcess, Connection) {
    start_daemon_with_options(client, &[])
}

pub fn start_daemon_with_options(client: &TestClient, options: &[&str]) -> (BackgroundProcess, Connection) {
    let daemon = BackgroundProcess::spawn(&mut client.build_command(&[options, &["daemon"]].concat()));
    let connection = Connection::open(Path::new(daemon.read_record()["socket"].as_str().unwrap()));
    (daemon, connection)
}

#[test]
fn exchanges_messages_on_an_owner_only_socket() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = (network.create_client("alice"), network.create_client("bob"));
    let socket_path = bob.data_directory.join("daemon.sock");
    // A killed daemon leaves such a socket.
    drop(UnixListener::bind(&socket_path).unwrap());
    assert_error(
        &bob.get_output(&["daemon", "--socket", network.get_network_file().to_str().unwrap()]),
        "cannot listen",
    );
    let mut daemon = BackgroundProcess::spawn(&mut bob.build_command(&["daemon"]));
    assert_eq!(daemon.read_record(), json!({"socket": socket_path}));
    assert_eq!(fs::metadata(&socket_path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_error(&bob.get_output(&["daemon"]), "second daemon");

    let (mut observer, mut connection) = (Connection::open(&socket_path), Connection::open(&socket_path));
    assert_eq!(connection.call_method("contact.add", json!({"name": "alice", "link": alice.get_link()})), Value::Null);
    alice.run_command(&[
        "contact",
        "add",
        "bob",
        connection.call_method("invite", json!({}))["link"].as_str().unwrap(),
    ]);
    alice.send_text("bob", "hello");
    let message = connection.wait_for_delivery();
    assert_eq!([&message["from"], &message["text"]], ["alice", "hello"]);
    assert_eq!(observer.wait_for_delivery(), message);

    assert_eq!(connection.call_method("send", json!({"name": "alice", "base64": "/w=="}))["status"], "saved");
    assert_eq!(alice.run_command(&["receive"])[0]["base64"], "/w==");
    for method in ["history", "outbox", "contact.list", "mailbox.list"] {
        assert_eq!(
            connection.call_method(method, json!({})),
            json!(bob.run_command(&Vec::from_iter(method.split('.'))))
        );
    }
    connection.call_method("history.delete", json!({"id": message["id"]}));
    assert_eq!(connection.call_method("receive", json!({}))["delivered"], json!([]));
    assert!(bob.list_received_texts().is_empty());

    check_error_codes(&mut connection);
    assert_eq!(daemon.terminate(), Some(0));
    assert!(!socket_path.exists());
}

fn check_error_codes(connection: &mut Connection) {
    for (method, parameters, expected_code) in [
        ("unknown", json!({"name": "alice"}), -32601),
        ("outbox", json!({"name": "alice"}), -32602),
        ("send", json!({"name": "alice"}), -32602),
        ("send", json!({"name": "alice", "text": "", "timeout": -1}), -32602),
        ("send", json!({"name": "carol", "text": ""}), -32000),
        ("list.create", json!({"name": "alice", "contacts": ["alice"]}), -32001),
        ("mailbox.create", json!({"name": ""}), -32002),
        ("mailbox.retire", json!({"name": "default"}), -32003),
    ] {
        assert_eq!(connection.get_response(method, parameters)["error"]["code"], expected_code, "{method}");
    }
    connection.reader.get_mut().write_all(&vec![b' '; (1 << 20) + 1]).unwrap();
    assert_eq!(connection.read_value()["error"]["code"], -32700);
}

#[test]
fn resumes_notifications_and_idempotent_sends_after_a_restart_and_reports_an_outage() {
    let mut network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let request = json!({"name": "alice", "text": "once", "idempotency_key": "key"});
    let (daemon, mut connection) = start_daemon(&bob);
    let result = connection.call_method("send", request.clone());
    let cursor = connection.wait_for_notification("saved")["cursor"].take();
    drop(daemon);
    alice.send_text("bob", "fetched by another process");
    bob.receive_texts();

    let (_daemon, mut connection) = start_daemon(&bob);
    assert_eq!(connection.get_response("subscribe", json!({"cursor": 99}))["error"]["code"], -32000);
    connection.call_method("subscribe", json!({"cursor": cursor}));
    assert_eq!(connection.wait_for_delivery()["text"], "fetched by another process");
    assert_eq!(connection.call_method("send", request), result);
    assert_eq!(alice.receive_texts(), ["once"]);

    let relays = network.list_ids(Role::Relay);
    network.kill_nodes(&relays);
    assert_eq!(connection.wait_for_notification("connection")["is_connected"], false);
    assert_eq!(connection.call_method("status", json!({}))["is_connected"], false);
    network.spawn_nodes(&relays);
    assert_eq!(connection.wait_for_notification("connection")["is_connected"], true);
}

#[test]
fn outlasts_a_process_that_holds_the_lock_of_the_store() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let (mut daemon, mut connection) = start_daemon(&bob);
    connection.call_method("status", json!({}));
    let store = SqliteStore::open(&bob.data_directory, PASSPHRASE).unwrap();
    let transaction = store.begin_transaction(AccessMode::Write).unwrap();
    alice.send_text("bob", "during the lock");
    let error = connection.get_response("mailbox.create", json!({"name": "new"}))["error"].take();
    assert!(error["code"] == -32006 && error["message"].as_str().unwrap().contains("locked"), "{error}");
    assert_eq!(connection.call_method("history", json!({})), json!(bob.run_command(&["history"])));
    drop(transaction);
    assert_eq!(connection.wait_for_delivery()["text"], "during the lock");
    assert_eq!(daemon.terminate(), Some(0));
}

#[test]
fn runs_every_request_of_a_closed_connection() {
    let network = TestNetwork::start(&[]);
    let (alice, _bob) = network.create_contacts();
    let (_daemon, mut connection) = start_daemon(&alice);
    let request = json!({"jsonrpc": "2.0", "id": 1, "method": "send", "params": {"name": "bob", "text": "text"}});
    let mut stream = UnixStream::connect(alice.data_directory.join("daemon.sock")).unwrap();
    stream.write_all(format!("{request}\n").repeat(100).as_bytes()).unwrap();
    drop(stream);
    wait_until("every send has run", || connection.call_method("history", json!({})).as_array().unwrap().len() == 100);
}

#[test]
fn survives_its_descriptor_limit() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let mut command = std::process::Command::new("prlimit");
    command.args(["--nofile=128", env!("CARGO_BIN_EXE_gullwing")]).args(bob.build_command(&["daemon"]).get_args());
    let daemon = BackgroundProcess::spawn(command.env("GULLWING_PASSPHRASE", PASSPHRASE));
    let record = daemon.read_record();
    let mut connections =
        Vec::from_iter((0..150).map(|_| Connection::open(Path::new(record["socket"].as_str().unwrap()))));
    connections[0].call_method("status", json!({}));
    alice.send_text("bob", "hello");
    assert_eq!(connections[0].wait_for_delivery()["text"], "hello");
    connections.drain(..149);
    assert_eq!(connections[0].call_method("history", json!({}))[0]["text"], "hello");
}

#[test]
fn refuses_a_backup_under_another_passphrase() {
    let network = TestNetwork::start(&[]);
    let client = network.create_client("alice");
    let (_daemon, mut connection) = start_daemon(&client);
    assert_eq!(connection.get_response("backup", json!({"passphrase": "mistyped"}))["error"]["code"], -32007);
    assert!(connection.call_method("backup", json!({"passphrase": PASSPHRASE}))["base64"].is_string());
}

#[test]
fn a_follower_prints_the_disappearing_messages_that_the_daemon_fetches() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.run_command(&["timer", "set", "bob", "1"]);
    bob.use_library(async |client| {
        client.enable_event_retention();
        client.poll(gullwing_client::PollMode::Full, WAIT_TIMEOUT).await.unwrap();
    });
    // The follower reaches no relay, so the daemon fetches every message.
    let follower =
        BackgroundProcess::spawn(&mut bob.build_command(&["--socks5", "127.0.0.1:1", "receive", "--follow"]));
    assert_eq!(follower.read_record()["status"], "notice");
    let _daemon = start_daemon(&bob);
    let texts = ["1", "2", "3", "4", "5", "6"];
    // A send can find its message erased before it reports the save.
    texts.iter().for_each(|text| _ = alice.get_output(&["send", "bob", text]));
    texts.iter().for_each(|text| assert_eq!(follower.read_record()["text"], *text));
    wait_until("the printed messages are erased", || bob.run_command(&["history"]).len() == 1);
}

#[test]
fn a_follower_prints_what_the_daemon_fetches_only_while_it_runs() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "probe");
    bob.use_library(async |client| {
        client.enable_event_retention();
        client.poll(gullwing_client::PollMode::Full, WAIT_TIMEOUT).await.unwrap();
    });
    // The follower reaches no relay, so the daemon fetches every message.
    let arguments = ["--socks5", "127.0.0.1:1", "receive", "--follow"];
    let mut follower = BackgroundProcess::spawn(&mut bob.build_command(&arguments));
    assert_eq!(follower.read_record()["text"], "probe");
    let (_daemon, mut connection) = start_daemon(&bob);
    for text in ["first", "second"] {
        alice.send_text("bob", text);
        assert_eq!(connection.wait_for_delivery()["text"], text);
        assert_eq!(follower.read_record()["text"], text);
    }
    follower.stop_with_signal(rustix::process::Signal::KILL);
    alice.send_text("bob", "third");
    assert_eq!(connection.wait_for_delivery()["text"], "third");
    assert!(bob.receive_texts().is_empty());
}
