//! The network of `write-upgraded-network`, which every released executable has run in turn.

use std::path::PathBuf;

use serde_json::Value;

use super::{OFFSET_FILE_VARIABLE, extract_network, get_client, list_claims, rerun_at_stop_time, settle_claims};
use crate::harness::{TestNetwork, assert_error, build_command, parse_records, read_ledger, wait_until};

const FIXTURE_NAME: &str = "upgraded-network-v3";

fn read_text(network: &TestNetwork, file_name: &str) -> String {
    std::fs::read_to_string(network.path().join(file_name)).unwrap().trim().to_owned()
}

/// Returns the records that the last release printed for `ledger LISTING`.
fn read_released_listing(network: &TestNetwork, listing: &str) -> Vec<Value> {
    read_text(network, &format!("{listing}.jsonl")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn check_ledger(network: &TestNetwork) {
    let grantee = read_text(network, "grantee");
    let get_granted_balance = || {
        let balances = read_ledger(&network.get_network_file(), &["balances"]);
        balances.iter().find(|record| record["account"] == grantee).unwrap()["balance"].clone()
    };
    assert_eq!(get_granted_balance(), 10 + 100 + 1000);
    let claims = list_claims(network);
    let (paid_claims, open_claims): (Vec<_>, Vec<_>) =
        read_released_listing(network, "claims").into_iter().partition(|claim| claim["state"]["name"] == "paid");
    assert_eq!((paid_claims.len(), open_claims.len()), (5, 5));
    assert!(paid_claims.iter().all(|claim| claims.contains(claim)), "{claims:?}");

    // Two of the three votes were cast under the last release.
    let mut command = build_command();
    command.args(["--json", "--data-dir"]).arg(network.path().join("validator-2"));
    parse_records(&command.args(["validator", "grant", &grantee, "10000", "--nonce", "1"]).output().unwrap(), 0);
    wait_until("the grant is paid", || get_granted_balance() == 11_110);
}

fn check_vouchers(network: &TestNetwork) {
    let client = network.create_client("erin");
    for (file_name, error) in [("spent-voucher", "exhausted"), ("revoked-voucher", "unknown")] {
        assert_error(&client.get_output(&["voucher", "add", &read_text(network, file_name)]), error);
    }
}

fn check_messages(network: &TestNetwork) {
    let delivered_texts = ["paid before the upgrades", "claimed before the upgrades"];
    for release in 1..=3 {
        let client = get_client(network, &format!("restored-{release}"));
        client.run_command(&["restore", network.path().join(format!("backup-{release}")).to_str().unwrap()]);
        assert_eq!(client.list_received_texts(), delivered_texts);
    }
    let [alice, bob] = ["alice", "bob"].map(|name| get_client(network, name));
    alice.send_text("bob", "after the upgrades");
    bob.run_command(&["receive", "--no-wait"]);
    let waiting_texts = ["waiting since release 1", "waiting since release 2", "waiting since release 3"];
    assert_eq!(bob.list_received_texts(), [&delivered_texts[..], &waiting_texts, &["after the upgrades"]].concat());
    bob.send_text("alice", "reply");
    alice.run_command(&["receive", "--no-wait"]);
    assert_eq!(alice.list_received_texts(), ["reply"]);
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn a_network_that_every_release_has_run_keeps_its_messages_vouchers_votes_and_claims() {
    let Some(offset_file) = std::env::var_os(OFFSET_FILE_VARIABLE).map(PathBuf::from) else {
        return rerun_at_stop_time(FIXTURE_NAME);
    };
    let network = TestNetwork::start_in(extract_network(FIXTURE_NAME), &[]);
    check_ledger(&network);
    check_vouchers(&network);
    check_messages(&network);
    settle_claims(&network, &offset_file);
    let claims = list_claims(&network);
    for claim in read_released_listing(&network, "claims").iter().filter(|claim| claim["state"]["name"] != "paid") {
        let is_same = |other: &&Value| other["relay"] == claim["relay"] && other["key_id"] == claim["key_id"];
        assert_eq!(claims.iter().find(is_same).unwrap()["state"]["unique_leaf_count"], claim["leaf_count"]);
    }
}
