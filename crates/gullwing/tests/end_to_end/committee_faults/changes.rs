//! Changes of the committee, resharings, and the loss of a quorum's ledger state, as operators handle them.

use std::fs;
use std::process::{Output, Stdio};

use gullwing::localnet::LocalNode;
use gullwing::monitoring_client::fetch_text;
use gullwing::provision::{ProvisionedNode, Role};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{NETWORK_FILE_NAME, STATE_DIRECTORY_NAME};
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::{Value, json};

use super::{ALL, HEALTHY, TestCommittee, copy_directory, edit_config};
use crate::harness::{TestClient, assert_error, build_command, parse_records, read_ledger, wait_until};

pub(super) const ACCOUNT: &str = "ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c";
const KEY_SHARE_FILE_NAME: &str = "key-share.key";

impl TestCommittee {
    pub(super) fn run_command(&self, index: usize, arguments: &[&str]) -> Output {
        let mut command = build_command();
        command.arg("--data-dir").arg(self.get_data_directory(index)).args(["--json", "validator"]).args(arguments);
        command.output().unwrap()
    }

    /// Asserts that exactly the last of the votes decides the proposal.
    #[track_caller]
    pub(super) fn decide_proposal(&self, voter_indexes: &[usize], arguments: &[&str]) {
        for index in voter_indexes {
            let outcome = parse_records(&self.run_command(*index, arguments), 0).remove(0);
            assert_eq!(outcome["is_decided"], voter_indexes.last() == Some(index), "{outcome}");
        }
    }

    pub(super) fn read_ledger(&self, command: &str) -> Vec<Value> {
        read_ledger(&self.network.get_network_file(), &[command])
    }

    pub(super) fn read_balance(&self) -> Value {
        self.read_ledger("balances").into_iter().find(|entry| entry["account"] == ACCOUNT).unwrap()["balance"].take()
    }

    fn read_key_share(&self, index: usize) -> Option<Vec<u8>> {
        fs::read(self.get_data_directory(index).join(KEY_SHARE_FILE_NAME)).ok()
    }

    fn erase_state(&self, index: usize) {
        fs::remove_dir_all(self.get_data_directory(index).join(STATE_DIRECTORY_NAME)).unwrap();
    }

    fn wait_for_health_error(&self, index: usize, expected_text: &str) {
        let node = self.network.get_node(self.ids[index]);
        wait_until(expected_text, || {
            node.check_health().is_err_and(|error| format!("{error:#}").contains(expected_text))
        });
    }

    fn wait_for_term(&mut self, indexes: &[usize], term: u64) {
        wait_until(&format!("validators {indexes:?} enter term {term}"), || {
            indexes.iter().all(|&index| self.observer.fetch_status(index).is_some_and(|status| status.term >= term))
        });
        self.observer.wait_for_blocks(indexes, 2);
    }

    pub(super) fn wait_for_directory(&self, relays: &[NodeId], version: u64) {
        let fetch_version = |&id| {
            let status = fetch_text(&self.network.get_node(id).metrics_url.replace("/metrics", "/status")).ok()?;
            serde_json::from_str::<Value>(&status).unwrap()["directory_version"].as_u64()
        };
        wait_until(&format!("the relays have directory version {version}"), || {
            relays.iter().all(|id| fetch_version(id) >= Some(version))
        });
    }

    pub(super) fn wait_for_issuer_key(&self) {
        let read_newest_epoch = || self.read_ledger("status")[0]["settlements"].as_array()?.last()?["epoch"].as_u64();
        let epoch = read_newest_epoch();
        wait_until("the issuer funds another key", || read_newest_epoch() > epoch);
    }

    /// Asserts that the first poll of `bob` delivers `text` from `alice`, and that his later polls are complete.
    fn assert_deliveries(&self, alice: &TestClient, bob: &TestClient, text: &str) {
        alice.send_text("bob", text);
        // One of Bob's unread addresses expires every 2 s, and a poll that may have missed it is incomplete.
        let parameters = &self.network.genesis.parameters;
        let get_oldest_epoch = |time| parameters.calendar.get_oldest_retained_epoch(time);
        let certified_time = Timestamp(self.read_ledger("status")[0]["timestamp"].as_u64().unwrap());
        let output = bob.get_output(&["receive"]);
        let has_expiry =
            get_oldest_epoch(certified_time - parameters.directory_interval()) < get_oldest_epoch(SystemClock.now());
        assert!(!String::from_utf8_lossy(&output.stderr).contains("no current relay directory"), "{output:?}");
        let records = parse_records(&output, if has_expiry && !output.status.success() { 3 } else { 0 });
        assert_eq!(Vec::from_iter(records.iter().filter_map(|record| record["text"].as_str())), [text]);
        assert!(bob.receive_texts().is_empty());

        // Bob has now read every address that expires soon, so this poll must be complete.
        alice.send_text("bob", "a second message");
        assert_eq!(bob.receive_texts(), ["a second message"]);
    }

    /// Creates and starts a validator that is not a member, and returns the path of its description.
    pub(super) fn start_candidate(&mut self) -> String {
        let data_directory = self.network.path().join(format!("validator-{}", self.ids.len()));
        let addresses = self.create_port_allocator().allocate_validator_addresses().unwrap();
        let (api, consensus, metrics) = (addresses.node.listen, addresses.consensus_listen, addresses.node.metrics);
        let run_command = |arguments: &str| {
            build_command().arg("--data-dir").arg(&data_directory).args(arguments.split(' ')).output().unwrap()
        };
        let output = run_command(&format!(
            "--json validator init --listen {api} --advertise {api} --consensus-listen {consensus} \
             --consensus-advertise {consensus} --metrics {metrics}"
        ));
        let id = serde_json::from_value(parse_records(&output, 0)[0]["id"].take()).unwrap();
        let description_path = data_directory.with_extension("toml");
        fs::write(&description_path, run_command("network describe validator").stdout).unwrap();
        fs::copy(self.network.get_network_file(), data_directory.join(NETWORK_FILE_NAME)).unwrap();

        let mut argv = self.network.get_node(self.ids[0]).argv.clone();
        argv[2].clone_from(&data_directory);
        let node = ProvisionedNode { role: Role::Validator, id, data_directory };
        self.network.add_node(LocalNode { node, pid: 0, argv, metrics_url: format!("http://{metrics}/metrics") });
        self.observer.status_urls.push(format!("http://{metrics}/status"));
        self.ids.push(id);
        description_path.to_str().unwrap().to_owned()
    }
}

#[test]
fn every_founder_is_replaced_and_nodes_that_were_offline_follow() {
    // A mailbox starts at the genesis's epoch, and a poll around the expiry of an unread address is incomplete.
    replace_every_founder("30", |committee, alice, bob| {
        alice.send_text("bob", "after the change");
        assert_eq!(bob.receive_texts(), ["after the change"]);
        // Carol has only the genesis, and Dave needs tokens from the issuer that was offline.
        let (carol, dave) =
            (committee.network.create_client_with_options("carol", &[]), committee.network.create_client("dave"));
        dave.add_contact(&carol);
        dave.send_text("carol", "after the change");
        assert_eq!(carol.receive_texts(), ["after the change"]);
    });
}

#[test]
fn every_founder_is_replaced_across_settlements_and_the_expiry_of_tokens() {
    replace_every_founder("2", |committee, alice, bob| committee.assert_deliveries(alice, bob, "after the change"));
}

fn replace_every_founder(epoch_seconds: &str, assert_deliveries: fn(&mut TestCommittee, &TestClient, &TestClient)) {
    let mut committee = TestCommittee::start(epoch_seconds);
    let (alice, bob) = committee.network.create_contacts();
    let offline_ids = [Role::Relay, Role::Issuer].map(|role| committee.network.list_ids(role)[0]);
    committee.network.kill_nodes(&offline_ids);
    for index in 0..4 {
        // The last founder still runs when it is replaced. The others are gone for good.
        if index < 3 {
            committee.network.kill_nodes(&[committee.ids[index]]);
        }
        let arguments = ["replace", &committee.ids[index].to_string(), &committee.start_candidate()];
        committee.decide_proposal(&[index + 1, index + 2, index + 3], &arguments);
        committee.wait_for_term(&[index + 1, index + 2, index + 3, index + 4], index as u64 + 1);
        assert_eq!(parse_records(&committee.run_command(index + 4, &arguments), 0)[0]["is_decided"], true);
    }
    wait_until("the replaced validator erases its share", || committee.read_key_share(3).is_none());
    committee.wait_for_health_error(3, "not a member of the committee");
    assert_error(&committee.run_command(3, &["grant", ACCOUNT, "1", "--nonce", "0"]), "not authorized");
    let version = committee.read_ledger("status")[0]["directory_version"].as_u64();
    let path = committee.network.path().join("saved.directory");
    let saved = read_ledger(&committee.network.get_network_file(), &["directory", "--output", path.to_str().unwrap()]);
    assert!(saved[0]["version"].as_u64() >= version, "the replaced validator's directory was saved");
    committee.network.kill_nodes(&[committee.ids[3]]);

    committee.network.restart_nodes(&offline_ids);
    committee.wait_for_issuer_key();
    wait_until("the new committee reaches every relay", || {
        committee.read_ledger("relays").iter().all(|relay| relay["reachable_vote_count"] == 4)
    });
    assert_deliveries(&mut committee, &alice, &bob);
    committee.assert_no_equivocation(&[4, 5, 6, 7]);
    committee.assert_supply_is_conserved();

    // With no node of the genesis left, the issuer has its own copy of the directory, and others need one.
    let [relay_directory, issuer_directory] =
        offline_ids.map(|id| committee.network.get_node(id).node.data_directory.clone());
    committee.network.kill_nodes(&[Role::Relay, Role::Issuer].map(|role| committee.network.list_ids(role)).concat());
    fs::remove_dir_all(relay_directory.join(STATE_DIRECTORY_NAME)).unwrap();
    for directory in [&relay_directory, committee.network.path()] {
        fs::copy(issuer_directory.join("network.directory"), directory.join("network.directory")).unwrap();
    }
    let version = committee.read_ledger("status")[0]["directory_version"].as_u64().unwrap();
    committee.network.spawn_nodes(&offline_ids);
    committee.wait_for_directory(&offline_ids[..1], version + 1);
    committee.wait_for_issuer_key();

    // A validator without its handover finds the others through its `network.directory`.
    committee.network.kill_nodes(&committee.ids[4..]);
    fs::remove_file(committee.get_data_directory(4).join("handover")).unwrap();
    committee.network.restart_nodes(&committee.ids[4..7]);
}

#[test]
fn votes_are_listed_and_the_committee_grows_and_shrinks() {
    let mut committee = TestCommittee::start("2");
    let description_path = committee.start_candidate();
    let outcome = parse_records(&committee.run_command(0, &["add", &description_path]), 0);
    assert_eq!(outcome, [json!({"status": "recorded", "is_decided": false, "vote_count": 1, "quorum": 3})]);
    let [vote] = &committee.read_ledger("votes")[..] else { panic!("expected one open vote") };
    assert_eq!(vote["decision"]["change_committee"]["added"][0]["id"], json!(committee.ids[4]));
    assert_eq!(vote["voters"], json!([committee.ids[0]]));
    committee.decide_proposal(&[1, 2], &["add", &description_path]);
    committee.wait_for_term(&[0, 1, 2, 3, 4], 1);
    assert_eq!(committee.read_ledger("committee")[0]["quorum"], 4);
    assert_eq!(committee.read_ledger("votes"), Vec::<Value>::new());

    assert_error(&committee.run_command(0, &["remove", ACCOUNT]), "is not a validator");
    committee.network.kill_nodes(&committee.ids[..1]);
    committee.decide_proposal(&[1, 2, 3, 4], &["remove", &committee.ids[0].to_string()]);
    committee.wait_for_term(&[1, 2, 3, 4], 2);
}

#[test]
fn shares_are_replaced_on_request_after_a_restore_of_an_old_disk_and_on_a_schedule() {
    let mut committee = TestCommittee::start("2");
    let (data_directory, backup) = (committee.get_data_directory(0), committee.network.path().join("backup"));
    committee.crash_validator(0, |_| copy_directory(&data_directory, &backup));
    let leaked_share = committee.read_key_share(0);
    assert_eq!(parse_records(&committee.run_command(1, &["reshare"]), 0), [json!({"term": 1})]);
    committee.wait_for_term(ALL, 1);
    assert_ne!(committee.read_key_share(0), leaked_share);
    let sign_message = |first_directory| {
        let directories = [first_directory, committee.get_data_directory(1), committee.get_data_directory(2)];
        gullwing_validator::sign_with_shares(&directories, [1; 32])
    };
    assert!(sign_message(data_directory.clone()).is_ok() && sign_message(backup.clone()).is_err());

    committee.network.kill_nodes(&committee.ids[..1]);
    fs::remove_dir_all(&data_directory).and_then(|()| fs::rename(&backup, &data_directory)).unwrap();
    committee.network.restart_nodes(&committee.ids[..1]);
    committee.wait_for_term(ALL, 2);
    committee.network.kill_nodes(&committee.ids[3..]);
    committee.observer.wait_for_blocks(&ALL[..3], 2);

    edit_config(&committee.get_data_directory(3), |config| config["resharing_interval_s"] = 1.into());
    committee.network.restart_nodes(&committee.ids[3..]);
    committee.wait_for_term(ALL, 3);
}

#[test]
fn three_wiped_validators_wait_for_the_fourth_and_recover_from_it() {
    let mut committee = TestCommittee::start("2");
    committee.decide_proposal(HEALTHY, &["grant", ACCOUNT, "10", "--nonce", "0"]);
    // After the second snapshot, the first blocks are pruned.
    wait_until("the chain passes two snapshots", || committee.observer.wait_for_blocks(ALL, 1) > 130);
    // Without validator 3, no block is final without validator 0. Without validator 2, no further one is.
    committee.network.kill_nodes(&committee.ids[3..]);
    committee.network.kill_nodes(&committee.ids[2..3]);
    committee.network.kill_nodes(&committee.ids[..2]);
    HEALTHY.iter().for_each(|&index| committee.erase_state(index));
    committee.network.spawn_nodes(&committee.ids[1..]);
    HEALTHY
        .iter()
        .for_each(|&index| committee.wait_for_health_error(index, "waiting for blocks that this validator has lost"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(committee.observer.fetch_status(1).is_none(), "the wiped validators started a second history");

    committee.network.spawn_nodes(&committee.ids[..1]);
    committee.observer.wait_for_blocks(ALL, 5);
    assert_eq!(committee.read_balance(), 10);
    assert!(committee.observer.fetch_status(1).unwrap().snapshot_transfer_count >= 1);
    committee.assert_no_equivocation(ALL);
}

#[test]
fn reshare_returns_only_once_the_next_term_certifies_blocks() {
    let mut committee = TestCommittee::start("2");
    // The engine of term 1 applies no block until it has read this FIFO.
    let fifo_paths = Vec::from_iter(ALL.iter().map(|&index| {
        let directory = committee.get_data_directory(index).join(STATE_DIRECTORY_NAME).join("term-1");
        fs::create_dir(&directory).unwrap();
        mkfifoat(CWD, directory.join("snapshot"), Mode::RWXU).unwrap();
        directory.join("snapshot")
    }));
    let mut command = build_command();
    command.arg("--data-dir").arg(committee.get_data_directory(0)).args(["--json", "validator", "reshare"]);
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the validators enter term 1", || {
        ALL.iter().all(|&index| committee.observer.fetch_status(index).is_some_and(|status| status.term == 1))
    });
    std::thread::sleep(std::time::Duration::from_secs(4));
    let early_status = process.try_wait().unwrap();
    fifo_paths.iter().for_each(|path| fs::write(path, "").and_then(|()| fs::remove_file(path)).unwrap());
    assert_eq!(parse_records(&process.wait_with_output().unwrap(), 0), [json!({"term": 1})]);
    assert_eq!(early_status, None, "`reshare` returned before term 1 had a block");
}

#[test]
fn the_ledger_restarts_from_a_backup_when_every_validator_has_lost_later_blocks() {
    restart_from_backup("2", |committee, alice, bob| committee.assert_deliveries(alice, bob, "after the restart"));
}

#[test]
fn the_first_poll_after_a_restart_from_a_backup_is_complete() {
    restart_from_backup("30", |_, alice, bob| {
        alice.send_text("bob", "after the restart");
        assert_eq!(bob.receive_texts(), ["after the restart"]);
    });
}

fn restart_from_backup(epoch_seconds: &str, assert_deliveries: fn(&TestCommittee, &TestClient, &TestClient)) {
    let mut committee = TestCommittee::start(epoch_seconds);
    let (alice, bob) = committee.network.create_contacts();
    parse_records(&committee.run_command(0, &["reshare"]), 0);
    committee.decide_proposal(HEALTHY, &["grant", ACCOUNT, "10", "--nonce", "0"]);
    committee.observer.wait_for_blocks(ALL, 1);
    let backup = committee.network.path().join("backup");
    committee.crash_validator(0, |state| copy_directory(state, &backup));
    committee.decide_proposal(HEALTHY, &["grant", ACCOUNT, "5", "--nonce", "0"]);
    let lost_version = committee.read_ledger("status")[0]["directory_version"].as_u64().unwrap();

    committee.network.kill_nodes(&committee.ids);
    ALL.iter().for_each(|&index| committee.erase_state(index));
    fs::rename(&backup, committee.get_data_directory(0).join(STATE_DIRECTORY_NAME)).unwrap();
    committee.network.spawn_nodes(&committee.ids);
    let read_restored_height = |index: usize| {
        let error = format!("{:#}", committee.network.get_node(committee.ids[index]).check_health().err()?);
        let (_, fields) = error.split_once("waiting for blocks that this validator has lost: height=")?;
        Some(fields.split_once(',')?.0.to_owned())
    };
    let mut height = None;
    wait_until("every validator has the restored blocks", || {
        height = read_restored_height(0);
        height.is_some() && HEALTHY.iter().all(|&index| read_restored_height(index) == height)
    });
    let arguments = ["restart-ledger", "--height", &height.unwrap()];
    assert_error(&committee.run_command(0, &arguments), "another process is using this data directory");
    committee.network.kill_nodes(&committee.ids);
    for &index in ALL {
        assert!(parse_records(&committee.run_command(index, &arguments), 0)[0]["lost_block_count"].as_u64() > Some(0));
    }
    committee.network.restart_nodes(&committee.ids);

    assert_eq!(committee.read_balance(), 15);
    committee.assert_supply_is_conserved();
    committee.wait_for_directory(&committee.network.list_ids(Role::Relay), 1000 + lost_version);
    assert_deliveries(&committee, &alice, &bob);
}

#[test]
fn a_saved_message_arrives_after_a_restart_from_before_its_issuer_key() {
    let mut committee = TestCommittee::start("20");
    let founding_keys = &committee.network.genesis.directory.issuers[0].keys;
    committee.network.wait_for_epoch(founding_keys.last().unwrap().epoch + 1);
    let (alice, bob) = committee.network.create_contacts();
    alice.send_text("bob", "before the restart");

    committee.network.kill_nodes(&committee.ids);
    for &index in HEALTHY {
        committee.erase_state(index);
        parse_records(&committee.run_command(index, &["restart-ledger", "--height", "0"]), 0);
        // The keys must come from the relays' directory.
        fs::remove_file(committee.get_data_directory(index).join("network.directory")).unwrap();
    }
    committee.network.restart_nodes(&committee.ids[1..]);
    committee.network.restart_nodes(&committee.ids[..1]);
    let version = committee.read_ledger("status")[0]["directory_version"].as_u64().unwrap();
    committee.wait_for_directory(&committee.network.list_ids(Role::Relay), version);

    assert_eq!(bob.receive_texts(), ["before the restart"]);
    alice.send_text("bob", "after the restart");
    assert_eq!(bob.receive_texts(), ["after the restart"]);
    committee.assert_supply_is_conserved();
}

#[test]
fn a_restart_repeats_each_payment_of_the_lost_blocks_once() {
    let mut committee = TestCommittee::start("4");
    let (alice, bob) = committee.network.create_contacts();
    alice.send_text("bob", "a paid message");
    assert_eq!(bob.receive_texts(), ["a paid message"]);
    committee.network.wait_for_epoch(committee.network.get_epoch() + 14);
    wait_until("the relays erase their receipts", || committee.network.sum_relay_metric("stored_receipts") == 0);
    let read_credits = |committee: &TestCommittee| {
        Vec::from_iter(committee.read_ledger("balances").into_iter().filter(|entry| entry["role"] == "operator"))
    };
    let expected_credits = read_credits(&committee);
    assert!(expected_credits.iter().any(|entry| entry["balance"] != 0), "no relay was paid");

    committee.network.kill_nodes(&committee.ids);
    for &index in ALL {
        committee.erase_state(index);
        parse_records(&committee.run_command(index, &["restart-ledger", "--height", "0"]), 0);
    }
    committee.network.restart_nodes(&committee.ids);
    assert_eq!(read_credits(&committee), expected_credits);
    // That covers a claim window and an audit window.
    committee.network.wait_for_epoch(committee.network.get_epoch() + 5);
    assert_eq!(read_credits(&committee), expected_credits);
    committee.assert_supply_is_conserved();
}

#[test]
fn a_restored_issuer_recovers_its_debits_from_validators_that_its_backup_does_not_list() {
    let mut committee = TestCommittee::start("1200");
    let (issuer, voucher) = (committee.network.list_ids(Role::Issuer), committee.network.create_voucher(1));
    let directory = committee.network.get_node(issuer[0]).node.data_directory.clone();
    let backup_directory = committee.network.path().join("issuer-backup");
    committee.network.kill_nodes(&issuer);
    copy_directory(&directory, &backup_directory);
    committee.network.restart_nodes(&issuer);
    for index in 0..4 {
        let arguments = ["replace", &committee.ids[index].to_string(), &committee.start_candidate()];
        committee.decide_proposal(&[index + 1, index + 2, index + 3], &arguments);
        committee.wait_for_term(&[index + 1, index + 2, index + 3, index + 4], index as u64 + 1);
    }
    committee.network.kill_nodes(&committee.ids[..4]);
    let version = committee.read_ledger("status")[0]["directory_version"].as_u64().unwrap();
    committee.wait_for_directory(&committee.network.list_ids(Role::Relay), version);
    committee.network.create_client_with_options("alice", &["--voucher", &voucher]);

    committee.network.kill_nodes(&issuer);
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(&backup_directory, &directory)).unwrap();
    committee.network.restart_nodes(&issuer);
    let bob = committee.network.create_client_with_options("bob", &[]);
    assert_error(&bob.get_output(&["voucher", "add", &voucher]), "exhausted");
}
