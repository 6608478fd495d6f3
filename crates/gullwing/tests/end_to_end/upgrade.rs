//! Networks and clients that released versions wrote. The scripts in `../fixtures` have their histories.

mod conversations;
mod issued_routes;
mod successive_releases;
mod teams;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use gullwing_runtime::clock::{Clock as _, SystemClock};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{TestClient, TestNetwork, build_command, parse_records, read_ledger, wait_until};

/// Names the file from which libfaketime reads the offset of every process's calendar clock.
const OFFSET_FILE_VARIABLE: &str = "FAKETIME_TIMESTAMP_FILE";
const HOUR_S: i64 = 3600;

fn advance_clocks(offset_file: &Path, duration_s: i64) {
    let offset_s = std::fs::read_to_string(offset_file).map_or(0, |text| text.parse::<i64>().unwrap());
    let new_file = offset_file.with_extension("new");
    std::fs::write(&new_file, format!("{:+}", offset_s + duration_s)).unwrap();
    std::fs::rename(new_file, offset_file).unwrap();
}

/// Runs the current test again, in a process whose clock continues from the moment at which the network stopped.
fn rerun_at_stop_time(fixture_name: &str) {
    let directory = extract_network(fixture_name);
    let stop_time_s: i64 = std::fs::read_to_string(directory.path().join("stop-time")).unwrap().trim().parse().unwrap();
    let offset_file = directory.path().join("clock-offset");
    advance_clocks(&offset_file, stop_time_s + 10 - SystemClock.now().0.cast_signed() / 1000);
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--ignored", "--exact", std::thread::current().name().unwrap()]);
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1").env(OFFSET_FILE_VARIABLE, offset_file);
    let output = command.env("FAKETIME_CACHE_DURATION", "1").env("DONT_FAKE_MONOTONIC", "1").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

fn extract_network(fixture_name: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/fixtures/{fixture_name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive, "-C"]).arg(directory.path()).status().unwrap().success());
    directory
}

fn get_client(network: &TestNetwork, name: &str) -> TestClient {
    TestClient { name: name.to_owned(), data_directory: network.path().join(format!("client-{name}")) }
}

/// Returns the claims, or none while the validators' clocks lag behind a step.
fn list_claims(network: &TestNetwork) -> Vec<Value> {
    let mut command = build_command();
    let output = command.args(["--json", "ledger", "claims", "--network"]).arg(network.get_network_file()).output();
    output.iter().filter(|output| output.status.success()).flat_map(|output| parse_records(output, 0)).collect()
}

fn sum_field(records: &[Value], field: &str) -> u64 {
    records.iter().filter_map(|record| record[field].as_u64()).sum()
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn a_released_network_carries_on_and_settles() {
    let Some(offset_file) = std::env::var_os(OFFSET_FILE_VARIABLE).map(PathBuf::from) else {
        return rerun_at_stop_time("network-v1");
    };
    let network = TestNetwork::start_in(extract_network("network-v1"), &[]);
    let [alice, bob] = ["alice", "bob"].map(|name| get_client(&network, name));

    assert_eq!(alice.receive_texts(), ["waiting reply"]);
    alice.send_text("bob", "sent with an old token");
    let carol = network.create_client("carol");
    carol.run_command(&["contact", "add", "bob", &std::fs::read_to_string(network.path().join("link-bob")).unwrap()]);
    carol.send_text("bob", "sent with an old link and voucher");
    bob.receive_texts();
    let mut texts = bob.list_received_texts();
    texts.sort();
    let expected_texts = [
        "delivered before the upgrade",
        "in the outbox",
        &"long".repeat(1000),
        "sent with an old link and voucher",
        "sent with an old token",
        "waiting",
    ];
    assert_eq!(texts, expected_texts);
    wait_until("every fragment is erased", || network.sum_relay_metric("stored_fragments") == 0);

    advance_clocks(&offset_file, 13 * 24 * HOUR_S);
    // Ten envelopes were delivered, one of them before the upgrade.
    assert_eq!(settle_claims(&network, &offset_file), 50);
}

/// Advances the clocks until every claim is paid, and returns the number of their receipts.
fn settle_claims(network: &TestNetwork, offset_file: &Path) -> u64 {
    let mut claims = Vec::<Value>::new();
    wait_until("every claim is paid", || {
        advance_clocks(offset_file, 3 * HOUR_S);
        std::thread::sleep(Duration::from_secs(1));
        claims = list_claims(network).iter().map(|claim| claim["state"].clone()).collect();
        !claims.is_empty() && claims.iter().all(|claim| claim["name"] == "paid")
    });
    assert!(sum_field(&claims, "credit") > 0);
    let balances = read_ledger(&network.get_network_file(), &["balances"]);
    assert_eq!(Some(sum_field(&balances, "balance")), network.genesis.compute_supply());
    sum_field(&claims, "unique_leaf_count")
}

/// Lets `clients` exchange the reports that follow a restore, which must deliver nothing.
fn wait_for_empty_relays(network: &TestNetwork, clients: &[&TestClient]) {
    wait_until("every fragment is erased", || {
        for client in clients {
            assert_eq!(client.run_command(&["receive"]), [Value::Null; 0], "{}", client.name);
        }
        network.sum_relay_metric("stored_fragments") == 0
    });
}

fn check_used_network(fixture_name: &str) {
    let Some(offset_file) = std::env::var_os(OFFSET_FILE_VARIABLE).map(PathBuf::from) else {
        return rerun_at_stop_time(fixture_name);
    };
    let network = TestNetwork::start_in(extract_network(fixture_name), &[]);
    let [alice, carol, bob, restored] = ["alice", "carol", "bob", "restored"].map(|name| get_client(&network, name));
    let list_messages = |client: &TestClient| {
        let records = client.run_command(&["history"]).into_iter().filter(|record| record["status"] == "delivered");
        let describe =
            |record: Value| ["from", "mailbox", "text"].map(|field| record[field].as_str().unwrap().to_owned());
        let mut messages = Vec::from_iter(records.map(describe));
        messages.sort();
        messages
    };
    restored.run_command(&["restore", network.path().join("backup-bob").to_str().unwrap()]);
    assert_eq!(restored.run_command(&["history"]), bob.run_command(&["history"]));
    assert_eq!(restored.run_command(&["contact", "list"]), bob.run_command(&["contact", "list"]));

    assert_eq!(alice.receive_texts(), ["waiting reply"]);
    carol.receive_texts();
    carol.send_text("bob", "sent after the move");
    restored.receive_texts();
    let expected_messages = [
        ["alice", "default", "claimed before the upgrade"],
        ["alice", "new", "in the outbox"],
        ["alice", "new", &"long".repeat(1000)],
        ["carol", "default", "sent to the retired mailbox"],
        ["carol", "new", "sent after the move"],
    ];
    assert_eq!(list_messages(&restored), expected_messages);
    restored.send_text("alice", "last reply");
    alice.receive_texts();
    assert_eq!(list_messages(&alice), [["bob", "default", "last reply"], ["bob", "default", "waiting reply"]]);
    wait_for_empty_relays(&network, &[&alice, &carol, &restored]);
    // The claims that were open at the upgrade are those of the first message.
    assert_eq!(settle_claims(&network, &offset_file), 5);
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn a_used_network_of_version_0_1_0_keeps_its_moves_backups_and_open_claims() {
    check_used_network("used-network-v1");
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn a_used_network_of_version_0_2_0_keeps_its_moves_backups_and_open_claims() {
    check_used_network("used-network-v2");
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn a_used_network_of_format_3_keeps_its_moves_backups_and_open_claims() {
    check_used_network("used-network-v3");
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn a_used_network_of_version_0_4_0_keeps_its_moves_backups_and_open_claims() {
    check_used_network("used-network-v4");
}
