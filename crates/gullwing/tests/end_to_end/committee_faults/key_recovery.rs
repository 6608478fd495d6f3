//! The recovery of the ledger after two of four validators are destroyed, as `docs/ledger-recovery.md` describes it.

use std::fs;
use std::process::{Child, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gullwing::provision::Role;
use gullwing_runtime::files::NETWORK_FILE_NAME;
use serde_json::Value;

use super::changes::ACCOUNT;
use super::{ALL, TestCommittee};
use crate::harness::{TestClient, assert_error, build_command, parse_records, wait_until};

const DELAY: Duration = Duration::from_secs(10);

/// Sets the flag on drop, so that a failed assertion ends the load.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl TestCommittee {
    /// Runs `gullwing --json ARGUMENTS` in the network's directory.
    fn spawn_command(&self, arguments: &str) -> Child {
        let mut command = build_command();
        command.current_dir(self.network.path()).arg("--json").args(arguments.split_whitespace());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn get_output(&self, arguments: &str) -> Output {
        self.spawn_command(arguments).wait_with_output().unwrap()
    }

    fn spawn_on_validator(&self, index: usize, arguments: &str) -> Child {
        self.spawn_command(&format!("--data-dir {} validator {arguments}", self.get_data_directory(index).display()))
    }

    fn run_on_validators(&self, indexes: &[usize], arguments: &str) -> Vec<Output> {
        let processes = Vec::from_iter(indexes.iter().map(|&index| self.spawn_on_validator(index, arguments)));
        processes.into_iter().map(|process| process.wait_with_output().unwrap()).collect()
    }

    /// Returns the id that the command prints on every validator.
    #[track_caller]
    fn agree_on_id(&self, indexes: &[usize], arguments: &str) -> String {
        let outputs = self.run_on_validators(indexes, arguments);
        let mut ids = Vec::from_iter(outputs.iter().map(|output| parse_records(output, 0)[0]["id"].take()));
        ids.dedup();
        let [Value::String(id)] = &ids[..] else { panic!("expected one id: {ids:?}") };
        id.clone()
    }

    fn adopt_quorum(&self) {
        assert_eq!(self.read_ledger("committee")[0]["recovery_quorum"], Value::Null);
        let create_key = |index| self.get_output(&format!("network create-recovery-key member-{index}.key"));
        let keys = [0, 1, 2].map(|index| parse_records(&create_key(index), 0)[0]["key"].as_str().unwrap().to_owned());
        assert_eq!(parse_records(&create_key(0), 0)[0]["key"], keys[0]);
        let vote = format!("set-recovery-quorum {} --nonce 0", keys.join(" "));
        assert_error(
            &self.run_on_validators(&[0], &format!("{vote} --threshold 1"))[0],
            "more than half of the 3 keys",
        );
        assert_error(&self.run_on_validators(&[0], &format!("{vote} {}", keys[0]))[0], "more than once");
        let vote = format!("{vote} --delay-seconds {}", DELAY.as_secs());
        self.decide_proposal(&ALL[..3], &Vec::from_iter(vote.split(' ')));
        wait_until("the quorum is certified", || self.read_ledger("committee")[0]["recovery_quorum"]["threshold"] == 2);
    }

    /// Destroys the last two of `members`, and replaces them in `members` by new validators. Stops all of them, and returns
    /// the command that prepares their recovery.
    fn destroy_two_validators(&mut self, members: &mut [usize; 4]) -> String {
        self.network.kill_nodes(&[self.ids[members[2]], self.ids[members[3]]]);
        for index in &mut members[2..] {
            fs::remove_dir_all(self.get_data_directory(*index)).unwrap();
            *index = self.ids.len();
            self.start_candidate();
        }
        std::thread::sleep(DELAY + Duration::from_secs(1));
        let mut command = "prepare-recovery".to_owned();
        for &index in members.iter() {
            let mut describe = build_command();
            describe.arg("--data-dir").arg(self.get_data_directory(index)).args(["network", "describe", "validator"]);
            fs::write(self.network.path().join(format!("next-{index}.toml")), describe.output().unwrap().stdout)
                .unwrap();
            command += &format!(" next-{index}.toml");
        }
        assert_error(&self.run_on_validators(&members[..1], &command)[0], "another process is using");
        self.network.kill_nodes(&members.map(|index| self.ids[index]));
        command
    }

    fn approve_request(&self, member_index: usize, options: &str) -> Output {
        self.get_output(&format!(
            "network approve-recovery recovery.request --network {NETWORK_FILE_NAME} --key member-{member_index}.key \
             --output {member_index}.approval {options}"
        ))
    }

    fn complete_request(&mut self, members: &[usize; 4], id: &str) {
        for member_index in [0, 1] {
            assert_eq!(
                parse_records(&self.approve_request(member_index, &format!("--id {id}")), 0)[0]["is_approved"],
                true
            );
        }
        assert_eq!(self.agree_on_id(members, "complete-recovery 0.approval 1.approval"), id);
        self.network.restart_nodes(&members.map(|index| self.ids[index]));
        self.observer.wait_for_blocks(members, 2);
    }

    /// Starts the command on `members`, and kills all of them after each of several delays.
    fn interrupt_command(&self, members: &[usize], arguments: &str, delays_ms: impl Iterator<Item = u64>) {
        for delay_ms in delays_ms {
            let processes = Vec::from_iter(members.iter().map(|&index| self.spawn_on_validator(index, arguments)));
            std::thread::sleep(Duration::from_millis(delay_ms));
            processes
                .into_iter()
                .for_each(|mut process| process.kill().and_then(|()| process.wait().map(drop)).unwrap());
        }
    }

    /// Recovers the ledger with every mistake and interruption that an operator can add.
    fn recover_with_mistakes(&mut self, members: &mut [usize; 4]) {
        let prepare = self.destroy_two_validators(members);
        let run_alone = |arguments: &str| self.run_on_validators(&members[..1], arguments).remove(0);
        assert_error(&run_alone("complete-recovery"), "no recovery is prepared");
        assert_error(&run_alone(&format!("{prepare} --output member-0.key")), "exists and has other content");
        assert_error(&run_alone("prepare-recovery next-1.toml"), "is not a member");
        let abandoned_id = self.agree_on_id(&members[..3], prepare.rsplit_once(' ').unwrap().0);
        parse_records(&self.approve_request(0, &format!("--id {abandoned_id}")), 0);

        self.interrupt_command(members, &prepare, (200..2_000).step_by(300));
        let id = self.agree_on_id(members, &prepare);
        assert_eq!(self.agree_on_id(members, &prepare), id);
        assert_error(&run_alone("complete-recovery 0.approval"), "is not the recovery quorum's for request");
        assert_error(&run_alone("complete-recovery member-0.key"), "expected a file that `network approve-recovery`");
        assert_eq!(parse_records(&self.approve_request(1, ""), 0)[0]["is_approved"], false);
        assert_error(&self.approve_request(1, &format!("--id {abandoned_id}")), "do not approve it");
        assert!(!self.network.path().join("1.approval").exists());
        parse_records(&self.get_output("network create-recovery-key member-3.key"), 0);
        assert_error(&self.approve_request(3, &format!("--id {id}")), "is not in the request's recovery quorum");
        assert_error(&self.approve_request(0, &format!("--id {id}")), "would split the network");
        parse_records(&self.approve_request(0, &format!("--id {id} --replace {abandoned_id}")), 0);
        for output in self.run_on_validators(members, "complete-recovery 0.approval") {
            assert_error(&output, "has 1 valid approvals");
        }
        parse_records(&self.approve_request(2, &format!("--id {id}")), 0);
        self.interrupt_command(members, "complete-recovery 0.approval 2.approval", (20..400).step_by(20));
        self.complete_request(members, &id);
    }
}

/// Sends and receives until `stop` is set, and returns the texts that were saved.
fn exchange_messages(alice: &TestClient, bob: &TestClient, stop: &AtomicBool) -> Vec<String> {
    let mut texts = Vec::new();
    while !stop.load(Ordering::Relaxed) {
        texts.push(format!("message {}", texts.len()));
        alice.send_text("bob", texts.last().unwrap());
        // A poll is incomplete while the ledger is stopped.
        assert!(matches!(bob.get_output(&["receive"]).status.code(), Some(0 | 3)));
    }
    texts
}

#[test]
fn the_network_follows_two_recoveries_under_load_and_so_do_nodes_and_clients_that_were_offline() {
    let mut committee = TestCommittee::start("60");
    let (alice, bob) = committee.network.create_contacts();
    // Carol's last directory has no recovery quorum.
    let carol = committee.network.create_client("carol");
    carol.add_contact(&bob);
    carol.receive_texts();
    let offline_ids = [committee.network.list_ids(Role::Relay)[0]];
    committee.network.kill_nodes(&offline_ids);
    committee.adopt_quorum();
    committee.decide_proposal(&ALL[..3], &["grant", ACCOUNT, "10", "--nonce", "0"]);

    let (stop, mut members) = (AtomicBool::new(false), [0, 1, 2, 3]);
    let mut expected_texts = std::thread::scope(|scope| {
        let (load, stop_guard) = (scope.spawn(|| exchange_messages(&alice, &bob, &stop)), StopGuard(&stop));
        committee.recover_with_mistakes(&mut members);
        committee.wait_for_issuer_key();
        // No founder is left after the second recovery, which the issuer misses.
        committee.network.kill_nodes(&committee.network.list_ids(Role::Issuer));
        members.rotate_left(2);
        let prepare = committee.destroy_two_validators(&mut members);
        committee.complete_request(&members, &committee.agree_on_id(&members, &prepare));
        committee.network.restart_nodes(&committee.network.list_ids(Role::Issuer));
        drop(stop_guard);
        load.join().unwrap()
    });
    committee.network.restart_nodes(&offline_ids);
    let version = committee.read_ledger("status")[0]["directory_version"].as_u64().unwrap();
    committee.wait_for_directory(&committee.network.list_ids(Role::Relay), version);
    committee.wait_for_issuer_key();

    // Dave has only the genesis.
    let dave = committee.network.create_client("dave");
    dave.add_contact(&bob);
    for sender in [&carol, &dave] {
        sender.send_text("bob", &sender.name);
        expected_texts.push(sender.name.clone());
    }
    bob.receive_texts();
    let mut texts = bob.list_received_texts();
    [&mut texts, &mut expected_texts].into_iter().for_each(|texts| texts.sort());
    assert_eq!(texts, expected_texts);
    assert_eq!(committee.read_ledger("committee")[0]["recovery_count"], 2);
    assert_eq!(
        parse_records(&committee.run_command(members[0], &["grant", ACCOUNT, "10", "--nonce", "0"]), 0)[0]["is_decided"],
        true
    );
    assert_eq!(committee.read_balance(), 10);
    committee.assert_supply_is_conserved();
    committee.assert_no_equivocation(&members);
}

#[test]
fn claims_that_are_open_during_a_recovery_are_paid_once() {
    let mut committee = TestCommittee::start("4");
    committee.adopt_quorum();
    let (alice, bob) = committee.network.create_contacts();
    alice.send_text("bob", "a paid message");
    assert_eq!(bob.receive_texts(), ["a paid message"]);
    let receipt_count = u64::from(committee.network.genesis.parameters.coding.fragment_count);
    wait_until("the relays have their receipts", || {
        committee.network.sum_relay_metric("stored_receipts") >= receipt_count
    });
    wait_until("a relay publishes a claim", || {
        committee.read_ledger("status")[0]["settlements"].as_array().unwrap().iter().any(|key| key["claim_count"] != 0)
    });

    let mut members = [0, 1, 2, 3];
    let prepare = committee.destroy_two_validators(&mut members);
    let stored_count = committee.network.sum_relay_metric("stored_receipts");
    assert!(stored_count >= receipt_count, "the claims were settled before the validators were destroyed");
    committee.complete_request(&members, &committee.agree_on_id(&members, &prepare));
    wait_until("the relays erase their receipts", || committee.network.sum_relay_metric("stored_receipts") == 0);
    let claims = committee.read_ledger("claims");
    assert!(claims.iter().all(|claim| claim["state"]["name"] == "paid"), "{claims:?}");
    let sum_field = |records: &[Value], pointer: &str| -> u64 {
        records.iter().map(|record| record.pointer(pointer).and_then(Value::as_u64).unwrap()).sum()
    };
    assert_eq!(sum_field(&claims, "/leaf_count"), stored_count);
    assert_eq!(sum_field(&committee.read_ledger("relays"), "/settled_credit"), sum_field(&claims, "/state/credit"));
    committee.assert_supply_is_conserved();
}
