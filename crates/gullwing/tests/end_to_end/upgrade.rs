//! A network and clients that version 0.1.0 wrote. `../fixtures/write-network` has their history.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use gullwing_runtime::clock::{Clock as _, SystemClock};
use serde_json::Value;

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
fn rerun_at_stop_time() {
    let directory = tempfile::tempdir().unwrap();
    extract_network(directory.path());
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

fn extract_network(directory: &Path) {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/network-v1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive, "-C"]).arg(directory).status().unwrap().success());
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
        return rerun_at_stop_time();
    };
    let directory = tempfile::tempdir().unwrap();
    extract_network(directory.path());
    let network = TestNetwork::start_in(directory, &[]);
    let [alice, bob] = ["alice", "bob"].map(|name| TestClient {
        name: name.to_owned(),
        data_directory: network.path().join(format!("client-{name}")),
    });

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
    let mut claims = Vec::<Value>::new();
    wait_until("every claim is paid", || {
        advance_clocks(&offset_file, 3 * HOUR_S);
        std::thread::sleep(Duration::from_secs(1));
        claims = list_claims(&network).iter().map(|claim| claim["state"].clone()).collect();
        !claims.is_empty() && claims.iter().all(|claim| claim["name"] == "paid")
    });
    // Ten envelopes were delivered, one of them before the upgrade.
    assert_eq!(sum_field(&claims, "unique_leaf_count"), 50);
    assert!(sum_field(&claims, "credit") > 0);
    let balances = read_ledger(&network.get_network_file(), &["balances"]);
    assert_eq!(Some(sum_field(&balances, "balance")), network.genesis.compute_supply());
}
