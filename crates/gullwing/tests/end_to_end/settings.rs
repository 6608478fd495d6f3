//! A setting that protects the user applies at once, or fails.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt as _;
use std::process::{Command, Stdio};

use gullwing::ports::PortAllocator;
use gullwing::provision::Role;
use serde_json::json;

use crate::daemon::start_daemon;
use crate::harness::{BackgroundProcess, TestClient, TestNetwork, WAIT_TIMEOUT, assert_error, wait_until};

/// Returns a proxy that accepts connections and answers none, and its address.
fn start_silent_proxy() -> (TcpListener, String) {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    (proxy, address)
}

#[test]
fn a_running_daemon_sends_nothing_around_a_new_proxy() {
    let network = TestNetwork::start(&[]);
    let bob = network.create_client("bob");
    for (name, transport_options) in [("udp", &[][..]), ("tcp", &["--tcp-only"])] {
        let voucher = network.read_voucher();
        let alice = network.create_client_with_options(name, &[&["--voucher", &voucher], transport_options].concat());
        alice.add_contact(&bob);
        let ((_daemon, mut connection), (proxy, address)) = (start_daemon(&alice), start_silent_proxy());
        let mut send_text = |text: &str, timeout_s: u64| {
            connection.call_method("send", json!({"name": "bob", "text": text, "timeout": timeout_s}))
        };
        assert_eq!(send_text("direct", WAIT_TIMEOUT.as_secs())["status"], "saved");
        alice.run_command(&["proxy", "set", &address]);
        let report = send_text("held", 3);
        assert_eq!((&report["status"], &report["relays"]), (&json!("pending"), &json!([])));
        wait_until("the daemon dials the proxy", || proxy.accept().is_ok());
        assert_eq!(bob.receive_texts(), ["direct"]);

        drop(proxy);
        alice.run_command(&["proxy", "clear"]);
        wait_until("the outbox is empty", || connection.call_method("outbox", json!({})) == json!([]));
        assert_eq!(bob.receive_texts(), ["held"]);
    }
}

fn start_follower(sender: &TestClient, recipient: &TestClient) -> BackgroundProcess {
    let follower = BackgroundProcess::spawn(&mut recipient.build_command(&["receive", "--follow"]));
    sender.send_text(&recipient.name, "direct");
    assert_eq!(follower.read_record()["text"], "direct");
    follower
}

#[test]
fn a_running_follower_receives_nothing_around_a_proxy_in_the_configuration_file() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), (proxy, address)) = (network.create_contacts(), start_silent_proxy());
    let mut follower = start_follower(&alice, &bob);
    std::fs::write(bob.data_directory.join("config.toml"), format!("socks5_proxy = {address:?}")).unwrap();
    alice.send_text("bob", "held");
    wait_until("the follower dials the proxy", || proxy.accept().is_ok());
    assert_eq!(follower.terminate(), Some(0));
    assert_eq!(bob.list_received_texts(), ["direct"]);
    bob.run_command(&["proxy", "clear"]);
    assert_eq!(bob.receive_texts(), ["held"]);
}

#[test]
#[ignore = "needs the microsocks program; .ci/run installs it and runs this test"]
fn a_running_follower_continues_through_a_new_socks5_proxy() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let address = PortAllocator::new(Ipv4Addr::LOCALHOST.into()).allocate_address().unwrap();
    let (host, port) = address.split_once(':').unwrap();
    let _proxy =
        BackgroundProcess::spawn(Command::new("microsocks").args(["-i", host, "-p", port]).stderr(Stdio::null()));
    wait_until("the proxy listens", || TcpStream::connect(&address).is_ok());
    let follower = start_follower(&alice, &bob);
    bob.run_command(&["proxy", "set", &address]);
    alice.send_text("bob", "through the proxy");
    assert_eq!(follower.read_record()["text"], "through the proxy");
}

#[test]
fn publishes_a_voucher_only_if_its_issuer_confirms_that_it_can_pay() {
    let mut network = TestNetwork::start(&[]);
    let newsroom = network.create_client("newsroom");
    let issuer_id = network.list_ids(Role::Issuer)[0];
    let issuer =
        TestClient { name: "issuer".into(), data_directory: network.get_node(issuer_id).node.data_directory.clone() };
    let [revoked_voucher, exhausted_voucher, voucher] =
        [100, 1, 100].map(|token_count| network.create_voucher(token_count));
    issuer.run_command(&["issuer", "revoke", &revoked_voucher]);
    network.create_client_with_options("spender", &["--voucher", &exhausted_voucher]);
    newsroom.run_command(&["mailbox", "create", "tips"]);
    let (daemon, mut connection) = start_daemon(&newsroom);
    for code in [&revoked_voucher, &exhausted_voucher] {
        assert_error(&newsroom.get_output(&["mailbox", "publish", "tips", "--voucher", code]), "voucher");
        let response = connection.get_response("mailbox.publish", json!({"name": "tips", "voucher": code}));
        assert_eq!(response["error"]["code"], -32004);
    }
    drop(daemon);
    assert_eq!(newsroom.run_command(&["mailbox", "list"])[1]["is_published"], false);

    let link = newsroom.run_command(&["mailbox", "publish", "tips", "--voucher", &voucher])[0]["link"].take();
    assert_eq!(newsroom.run_command(&["status"])[0]["vouchers"].as_array().unwrap().len(), 1);
    let source = network.create_client_with_options("source", &[]);
    source.run_command(&["contact", "add", "tips", link.as_str().unwrap()]);
    source.send_text("tips", "a tip");
    issuer.run_command(&["issuer", "revoke", &voucher]);
    assert_error(&newsroom.get_output(&["mailbox", "publish", "tips"]), "voucher");

    let unchecked_voucher = network.create_voucher(100);
    network.kill_nodes(&[issuer_id]);
    assert_error(&newsroom.get_output(&["mailbox", "publish", "tips", "--voucher", &unchecked_voucher]), "not reached");
    assert_eq!(newsroom.run_command(&["invite", "--mailbox", "tips"])[0]["link"], link);
}

#[test]
fn a_send_to_a_list_skips_a_blocked_member() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), former) = (network.create_contacts(), network.create_client("former"));
    alice.add_contact(&former);
    alice.run_command(&["list", "create", "team", "former", "bob"]);
    let (daemon, mut connection) = start_daemon(&alice);
    let request = json!({"name": "team", "text": "before", "idempotency_key": "1", "timeout": WAIT_TIMEOUT.as_secs()});
    assert_eq!(connection.call_method("send", request).as_array().unwrap().len(), 2);
    alice.run_command(&["contact", "block", "former"]);
    let reports =
        connection.call_method("send", json!({"name": "team", "text": "daemon", "timeout": WAIT_TIMEOUT.as_secs()}));
    assert_eq!((reports.as_array().unwrap().len(), &reports[0]["to"]), (1, &json!("bob")));
    drop(daemon);
    let output = alice.get_output(&["send", "team", "command", "--timeout", "180"]);
    let [record] = crate::harness::parse_records(&output, 0).try_into().unwrap();
    assert_eq!((&record["to"], &record["status"]), (&json!("bob"), &json!("saved")));
    assert!(String::from_utf8_lossy(&output.stderr).contains("Skipped former"));

    alice.run_command(&["contact", "block", "bob"]);
    assert_error(&alice.get_output(&["send", "team", "nobody"]), "0 members");
    alice.run_command(&["contact", "unblock", "former"]);
    alice.run_command(&["receive"]);
    assert_eq!(alice.run_command(&["history", "--contact", "former"]).len(), 1);
    assert_eq!(former.receive_texts(), ["before"]);
    assert_eq!(bob.receive_texts(), ["before", "daemon", "command"]);
}

/// Under `nohup`, `command` would otherwise inherit an ignored SIGHUP.
#[allow(unsafe_code, reason = "the standard library cannot set a child's signal disposition")]
fn reset_hangup_signal(command: &mut Command) {
    // SAFETY: `signal` is async-signal-safe, and the closure uses no memory of the parent.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGHUP, libc::SIG_DFL);
            Ok(())
        });
    }
}

#[test]
fn a_running_daemon_names_an_invalid_configuration_file_and_stops_on_sighup() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), log_path) = (network.create_contacts(), network.path().join("daemon.log"));
    let mut command = alice.build_command(&["daemon"]);
    reset_hangup_signal(&mut command);
    let mut daemon = BackgroundProcess::spawn(command.stderr(std::fs::File::create(&log_path).unwrap()));
    let socket_path = std::path::PathBuf::from(daemon.read_record()["socket"].as_str().unwrap());
    std::fs::write(alice.data_directory.join("config.toml"), "socks5_proxy = 127.0.0.1:9050").unwrap();
    bob.send_text("alice", "causes a read on each open connection");
    wait_until("the log names the file", || std::fs::read_to_string(&log_path).unwrap().contains("config.toml"));
    assert_eq!(daemon.stop_with_signal(rustix::process::Signal::HUP), Some(0));
    assert!(!socket_path.exists());
}

/// Only root can open another user's store, so only root can make this mistake.
#[test]
fn root_leaves_no_unreadable_settings_in_another_users_identity() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let network = TestNetwork::start(&[]);
    let alice = network.create_client("alice");
    std::os::unix::fs::chown(alice.data_directory.join("client.db"), Some(65_534), None).unwrap();
    let output = alice.build_command(&["proxy", "set", "127.0.0.1:1"]).output().unwrap();
    assert_error(&output, "client.db: the identity belongs to uid 65534");
    assert!(!alice.data_directory.join("config.toml").exists());
}

#[test]
fn a_message_keeps_the_options_of_its_command_beside_a_daemon() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), (proxy, address)) = (network.create_contacts(), start_silent_proxy());
    let (daemon, mut connection) = start_daemon(&alice);
    let output = alice.get_output(&["--socks5", &address, "send", "bob", "proxied", "--timeout", "0"]);
    let [record] = crate::harness::parse_records(&output, 3).try_into().unwrap();
    let report = connection.call_method("resend", json!({"id": record["id"], "timeout": WAIT_TIMEOUT.as_secs()}));
    assert_eq!(report["status"], "pending");
    assert!(report["reason"].as_str().unwrap().contains(&address), "{report}");
    assert_eq!(connection.call_method("outbox", json!({}))[0]["reason"], report["reason"]);
    drop((daemon, proxy));
    alice.run_command(&["receive"]);
    alice.send_text("bob", "direct");
    assert_eq!(bob.receive_texts(), ["direct"]);

    let output = alice.get_output(&["--tcp-only", "send", "bob", "without datagrams", "--timeout", "0"]);
    crate::harness::parse_records(&output, 3);
    alice.run_command(&["receive"]);
    assert_eq!(alice.run_command(&["outbox"]).len(), 2);
    alice.run_command(&["--tcp-only", "receive"]);
    assert_eq!(bob.receive_texts(), ["without datagrams"]);
    alice.run_command(&["proxy", "clear"]);
    alice.run_command(&["receive"]);
    assert_eq!(bob.receive_texts(), ["proxied"]);
}

#[test]
fn a_running_daemon_stores_the_proxy_of_the_configuration_file() {
    use base64::prelude::{BASE64_STANDARD, Engine as _};

    let network = TestNetwork::start(&[]);
    let (alice, (_proxy, address)) = (network.create_client("alice"), start_silent_proxy());
    let ((_daemon, mut connection), path) = (start_daemon(&alice), alice.data_directory.join("config.toml"));
    std::fs::write(&path, format!("socks5_proxy = {address:?}")).unwrap();
    let backup = connection.call_method("backup", json!({"passphrase": crate::harness::PASSPHRASE}));
    std::fs::write(&path, "").unwrap();
    assert_eq!(connection.call_method("proxy.show", json!({}))["address"], address);

    let backup_path = network.path().join("backup");
    std::fs::write(&backup_path, BASE64_STANDARD.decode(backup["base64"].as_str().unwrap()).unwrap()).unwrap();
    let restored = TestClient { name: "restored".into(), data_directory: network.path().join("restored") };
    restored.run_command(&["restore", backup_path.to_str().unwrap()]);
    let options = restored.use_library(async |client| client.read_options(&restored.data_directory).unwrap());
    assert_eq!(options.socks5_proxy, Some(address));
}

#[test]
fn a_command_that_runs_a_validator_refuses_a_proxy() {
    for arguments in
        [&["prepare-recovery", "description", "--output", "request"][..], &["complete-recovery", "approval"]]
    {
        let mut command = crate::harness::build_command();
        let output = command.args(["--socks5", "127.0.0.1:1", "validator"]).args(arguments).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("'--socks5' cannot be used"), "{output:?}");
    }
}
