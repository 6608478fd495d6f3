//! The `demo` and `localnet` commands.

use gullwing::provision::Role;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::clock::{Clock as _, SystemClock};

use crate::harness::{TestNetwork, assert_error, build_command, parse_records, read_ledger, wait_until};

#[test]
fn demo_carries_a_message_to_settled_credit_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let records =
        parse_records(&build_command().args(["--json", "demo"]).env("TMPDIR", directory.path()).output().unwrap(), 0);
    let steps: Vec<_> = records.iter().map(|record| &record["step"]).take(8).collect();
    assert_eq!(steps, ["started", "saved", "killed", "delivered", "erased", "credited", "credited", "credited"]);
    assert_eq!(records[2]["relays"].as_array().unwrap().len(), 2);
    assert_eq!(records[3]["text"], records[1]["text"]);
    assert!(records[5..].iter().map(|record| record["credit"].as_u64().unwrap()).sum::<u64>() >= 2);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn stops_every_node_and_resumes_with_the_saved_messages() {
    let mut network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "hello");
    let mut second_start = build_command();
    second_start.args(["localnet", "start", "--relays", "30", "--dir"]).arg(network.path());
    assert_error(&second_start.output().unwrap(), "another process");

    assert_eq!(network.stop(), Some(0));
    assert!(network.nodes.iter().all(|node| node.check_health().is_err()));
    assert_error(&second_start.output().unwrap(), "created with --relays 24");
    assert_error(&bob.get_output(&["receive", "--timeout", "2"]), "no relay answered");

    network.resume();
    assert_eq!(bob.receive_texts(), ["hello"]);
}

#[cfg(target_os = "linux")]
#[test]
fn no_node_can_write_a_core_dump() {
    let network = TestNetwork::start(&[]);
    for node in &network.nodes {
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", node.pid)).unwrap();
        let values = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
        assert_eq!(Vec::from_iter(values.split_whitespace()), ["0", "0", "bytes"]);
    }
}

#[test]
fn relay_claim_imports_the_network_directory_while_the_metrics_port_is_in_use() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "5"]);
    let id = network.list_ids(Role::Relay)[0];
    let data_directory = network.get_node(id).node.data_directory.clone();
    network.kill_nodes(&[id]);
    let (path, cache_path) = (data_directory.join("network.directory"), data_directory.join("state/directory"));
    wait_until("the directory is newer than the genesis", || {
        std::fs::remove_file(&path).ok();
        read_ledger(&network.get_network_file(), &["directory", "--output", path.to_str().unwrap()]);
        DirectoryView::decode_file(&network.genesis, &std::fs::read(&path).unwrap()).unwrap().version() > 0
    });
    std::fs::remove_file(&cache_path).ok();
    let metrics_address = gullwing_relay::read_config(&data_directory).unwrap().metrics_address;
    let _listener = std::net::TcpListener::bind(metrics_address).unwrap();
    let output = build_command().arg("--data-dir").arg(&data_directory).args(["--json", "relay", "claim"]).output();
    assert_eq!(parse_records(&output.unwrap(), 0)[0]["pending_credit"], 0);
    assert!(cache_path.exists(), "network.directory was not imported");
}

#[test]
fn a_relay_starts_with_a_network_directory_that_it_cannot_cache() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "5"]);
    let id = network.list_ids(Role::Relay)[0];
    let data_directory = network.get_node(id).node.data_directory.clone();
    network.kill_nodes(&[id]);
    let path = data_directory.join("network.directory");
    wait_until("the directory is newer than the genesis", || {
        std::fs::remove_file(&path).ok();
        read_ledger(&network.get_network_file(), &["directory", "--output", path.to_str().unwrap()]);
        DirectoryView::decode_file(&network.genesis, &std::fs::read(&path).unwrap()).unwrap().version() > 0
    });
    // A file system directory in place of the temporary file fails each write of the cache.
    let temporary_path = data_directory.join("state/directory.new");
    std::fs::remove_file(data_directory.join("state/directory")).ok();
    std::fs::remove_file(&temporary_path).ok();
    std::fs::create_dir(&temporary_path).unwrap();
    parse_records(&run_node_command(&network, id, &["relay", "claim"]), 0);
    network.restart_nodes(&[id]);
}

fn run_node_command(network: &TestNetwork, id: NodeId, arguments: &[&str]) -> std::process::Output {
    let data_directory = &network.get_node(id).node.data_directory;
    build_command().arg("--data-dir").arg(data_directory).arg("--json").args(arguments).output().unwrap()
}

#[test]
fn resumes_without_a_retired_relay_an_ejected_relay_and_a_suspended_issuer() {
    let mut network = TestNetwork::start(&["--relays", "36", "--epoch-seconds", "1200"]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "hello");
    let (relays, issuer) = (network.list_ids(Role::Relay), network.list_ids(Role::Issuer)[0].to_string());
    parse_records(&run_node_command(&network, relays[0], &["relay", "retire"]), 0);
    for &id in &network.list_ids(Role::Validator)[..3] {
        parse_records(&run_node_command(&network, id, &["validator", "eject-relay", &relays[1].to_string()]), 0);
        parse_records(&run_node_command(&network, id, &["validator", "suspend-issuer", &issuer, "--nonce", "1"]), 0);
    }
    network.wait_for_exit(relays[0]);
    network.stop();
    network.resume();
    wait_until("the message is printed", || {
        let output = bob.get_output(&["receive"]);
        // A poll is incomplete until the relays have caught up.
        let expected_code = if output.status.success() { 0 } else { 3 };
        parse_records(&output, expected_code).iter().any(|record| record["text"] == "hello")
    });
    assert_eq!(bob.list_received_texts(), ["hello"]);
    assert!(bob.receive_texts().is_empty());
}

#[test]
fn refuses_to_start_while_a_node_of_an_earlier_start_runs() {
    let mut network = TestNetwork::start(&[]);
    network.stop();
    let nodes_path = network.path().join("nodes.json");
    let nodes = std::fs::read(&nodes_path).unwrap();
    let _lock = gullwing_runtime::files::lock_directory(&network.nodes[0].node.data_directory).unwrap();
    let output = build_command().args(["localnet", "start", "--dir"]).arg(network.path()).output();
    assert_error(&output.unwrap(), "stop the nodes of the earlier start");
    assert_eq!(std::fs::read(nodes_path).unwrap(), nodes);
}

#[test]
fn is_ready_after_the_expiry_of_every_token_key_only_once_the_relays_list_a_new_one() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "2"]);
    network.stop();
    network.wait_for_epoch(network.get_epoch() + network.genesis.parameters.token_lifetime_epochs + 8);
    network.resume();
    network.create_client("alice");
}

#[test]
fn relay_claim_reports_no_settled_credit_that_it_has_not_read() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let directory = network.path().join("unregistered");
    let run_command = |arguments: &[&str]| {
        build_command().arg("--data-dir").arg(&directory).args(["--json", "relay"]).args(arguments).output().unwrap()
    };
    parse_records(&run_command(&["init", "--advertise", "127.0.0.1:1"]), 0);
    std::fs::copy(network.get_network_file(), directory.join("network.toml")).unwrap();
    assert_eq!(parse_records(&run_command(&["claim"]), 0)[0].get("settled_credit"), Some(&serde_json::Value::Null));
    network.stop();
    assert_error(&run_command(&["claim"]), "the settled credit is unknown");
}

#[test]
fn relay_status_reports_no_credit_or_balance_that_it_has_not_read() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let id = network.list_ids(Role::Relay)[0];
    let directory = network.get_node(id).node.data_directory.clone();
    let read_status =
        || build_command().arg("--data-dir").arg(&directory).args(["--json", "relay", "status"]).output().unwrap();
    let read_amounts = || {
        let status = parse_records(&read_status(), 0).remove(0);
        [status["claims"]["settled_credit"].as_u64(), status["membership"]["operator_balance"].as_u64()]
    };
    wait_until("the relay has read the ledger", || read_amounts().iter().all(Option::is_some));
    network.kill_nodes(&[network.list_ids(Role::Validator), vec![id]].concat());
    network.spawn_nodes(&[id]);
    wait_until("the relay answers", || read_status().status.success());
    assert_eq!(read_amounts(), [None; 2]);
}

#[test]
fn is_ready_after_a_long_stop_only_once_the_relays_have_a_current_directory() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "43200"]);
    network.stop();
    let stopped_at = SystemClock.now();
    std::thread::sleep(network.genesis.parameters.directory_interval());
    network.resume();
    for id in network.list_ids(Role::Relay) {
        let age_s = network.get_relay_metric(id, "directory_age_seconds");
        let elapsed_s = SystemClock.now().saturating_duration_since(stopped_at).as_secs();
        assert!(age_s < elapsed_s, "directory_age_seconds={age_s}, but the network stopped {elapsed_s} s ago");
    }
}
