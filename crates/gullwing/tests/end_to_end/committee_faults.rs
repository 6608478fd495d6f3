//! The ledger while validators fail.

mod changes;
mod key_recovery;
mod observer;
mod proxy;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use gullwing::localnet::LocalNode;
use gullwing::monitoring_client::{fetch_metric, fetch_text};
use gullwing::ports::PortAllocator;
use gullwing::provision::Role;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{CONFIG_FILE_NAME, STATE_DIRECTORY_NAME, read_toml, write_toml};
use rustix::process::Signal;

use self::observer::ChainObserver;
use self::proxy::Partition;
use crate::harness::{BackgroundProcess, TestNetwork, build_command, parse_records, read_ledger, wait_until};

const ALL: &[usize] = &[0, 1, 2, 3];
/// The validators other than validator 0, which is the one that fails.
const HEALTHY: &[usize] = &[1, 2, 3];
/// More blocks than the validators retain.
const PRUNED_BLOCK_COUNT: u64 = 200;

struct TestCommittee {
    network: TestNetwork,
    ids: Vec<NodeId>,
    observer: ChainObserver,
}

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-pR").args([source, target]).status().unwrap().success());
}

fn edit_config(data_directory: &Path, edit: impl FnOnce(&mut toml::Table)) {
    let path = data_directory.join(CONFIG_FILE_NAME);
    let mut config = read_toml(&path).unwrap();
    edit(&mut config);
    write_toml(&path, &config).unwrap();
}

fn set_peer_address(data_directory: &Path, peer: NodeId, address: &str) {
    edit_config(data_directory, |config| {
        config["peer_addresses"].as_table_mut().unwrap().insert(peer.to_string(), address.into());
    });
}

impl TestCommittee {
    fn start(epoch_seconds: &str) -> Self {
        let network = TestNetwork::start(&["--epoch-seconds", epoch_seconds]);
        let ids: Vec<_> = network.genesis.validators.iter().map(|validator| validator.id).collect();
        let mut observer = ChainObserver::default();
        observer
            .status_urls
            .extend(ids.iter().map(|&id| network.get_node(id).metrics_url.replace("/metrics", "/status")));
        observer.wait_for_blocks(ALL, 2);
        Self { network, ids, observer }
    }

    fn get_data_directory(&self, index: usize) -> PathBuf {
        self.network.get_node(self.ids[index]).node.data_directory.clone()
    }

    fn get_consensus_address(&self, index: usize) -> &str {
        &self.network.genesis.validators[index].consensus_address
    }

    fn create_port_allocator(&self) -> PortAllocator {
        PortAllocator::new(self.get_consensus_address(0).parse::<SocketAddr>().unwrap().ip())
    }

    /// Kills validator 0, lets the others finalize `missed_count` blocks, applies `change_disk` to its `state/` and
    /// restarts it. Asserts that it catches up before it votes, and returns the number of snapshots it downloaded.
    fn crash_validator(&mut self, missed_count: u64, change_disk: impl FnOnce(&Path)) -> u64 {
        self.network.kill_nodes(&self.ids[..1]);
        let missed_height = self.observer.wait_for_blocks(HEALTHY, missed_count);
        change_disk(&self.get_data_directory(0).join(STATE_DIRECTORY_NAME));
        self.network.restart_nodes(&self.ids[..1]);
        self.observer.wait_for_blocks(ALL, 0);
        self.observer.wait_for_blocks(ALL, 8);
        let status = self.observer.fetch_status(0).unwrap();
        assert!(status.first_vote_height >= Some(missed_height), "missed_height={missed_height}: {status:?}");
        status.snapshot_transfer_count
    }

    fn assert_no_equivocation(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let status = self.observer.fetch_status(index).unwrap();
            assert_eq!((status.equivocation_count, status.misbehavior_count), (0, 0), "seen by validator {index}");
        }
    }

    fn assert_supply_is_conserved(&self) {
        let balances = read_ledger(&self.network.get_network_file(), &["balances"]);
        let sum = balances.iter().map(|entry| entry["balance"].as_u64().unwrap()).sum();
        assert_eq!(Some(sum), self.network.genesis.compute_supply());
    }
}

#[test]
fn a_validator_with_its_own_an_empty_or_an_old_disk_catches_up_before_it_votes() {
    let mut committee = TestCommittee::start("2");
    let backup = committee.network.path().join("backup");
    committee.crash_validator(10, |state| copy_directory(state, &backup));
    let backup_height = committee.observer.wait_for_blocks(ALL, 0);
    committee.crash_validator(0, |state| fs::remove_dir_all(state).unwrap());

    let height = committee.observer.wait_for_blocks(ALL, 0);
    let missed_count = (backup_height + PRUNED_BLOCK_COUNT).saturating_sub(height);
    let restore_backup = |state: &Path| fs::remove_dir_all(state).and_then(|()| fs::rename(&backup, state)).unwrap();
    assert!(committee.crash_validator(missed_count, restore_backup) >= 1);
    assert!(committee.crash_validator(0, |state| fs::remove_dir_all(state).unwrap()) >= 1);
    committee.assert_no_equivocation(HEALTHY);

    // Certification now needs validator 0, so its restored state must equal the others'.
    committee.network.kill_nodes(&committee.ids[3..]);
    committee.observer.wait_for_blocks(&ALL[..3], 5);
    committee.assert_supply_is_conserved();
}

#[test]
fn the_ledger_survives_a_restart_of_all_validators_and_one_that_is_paused_or_partitioned() {
    let mut committee = TestCommittee::start("2");
    committee.observer.wait_for_blocks(ALL, 10);
    committee.network.kill_nodes(&committee.ids);
    let partition = Partition::default();
    for (source, target) in HEALTHY.iter().flat_map(|&index| [(0, index), (index, 0)]) {
        let proxy_address = partition.start_proxy(committee.get_consensus_address(target));
        set_peer_address(&committee.get_data_directory(source), committee.ids[target], &proxy_address);
    }
    committee.network.restart_nodes(&committee.ids);
    committee.observer.wait_for_blocks(ALL, 5);

    committee.network.signal_nodes(&committee.ids[..1], Signal::STOP);
    committee.observer.wait_for_blocks(HEALTHY, 20);
    committee.assert_supply_is_conserved();
    committee.network.signal_nodes(&committee.ids[..1], Signal::CONT);
    committee.observer.wait_for_blocks(ALL, 5);

    partition.set_active(true);
    let isolated = committee.network.get_node(committee.ids[0]);
    wait_until("the isolated validator reports that it is unhealthy", || isolated.check_health().is_err());
    let height = committee.observer.wait_for_blocks(HEALTHY, 20);
    assert!(committee.observer.fetch_status(0).unwrap().height + 10 < height);
    partition.set_active(false);
    committee.observer.wait_for_blocks(ALL, 5);
    committee.assert_no_equivocation(ALL);
}

#[test]
fn twins_with_one_key_equivocate_without_forking_the_ledger() {
    let mut committee = TestCommittee::start("2");
    committee.network.kill_nodes(&committee.ids);
    let (original, twin) = (committee.get_data_directory(0), committee.network.path().join("twin"));
    copy_directory(&original, &twin);
    let mut ports = committee.create_port_allocator();
    let [api_address, metrics_address, twin_address, closed_address] =
        [(); 4].map(|()| ports.allocate_address().unwrap());
    edit_config(&twin, |config| {
        config["listen_address"] = api_address.into();
        config["metrics_address"] = metrics_address.into();
        config["consensus_listen_address"] = twin_address.as_str().into();
    });
    // Validators 1 and 2 dial the original, and validator 3 dials the twin. The twin also dials validator 2, which
    // it needs to pass its voting gate before the original starts.
    set_peer_address(&original, committee.ids[3], &closed_address);
    set_peer_address(&twin, committee.ids[1], &closed_address);
    set_peer_address(&committee.get_data_directory(3), committee.ids[0], &twin_address);
    let partition = Partition::default();
    set_peer_address(&twin, committee.ids[2], &partition.start_proxy(committee.get_consensus_address(2)));

    let _twin = BackgroundProcess::spawn(build_command().arg("--data-dir").arg(&twin).args(["validator", "run"]));
    committee.network.restart_nodes(&committee.ids[2..]);
    committee.network.restart_nodes(&committee.ids[1..2]);
    partition.set_active(true);
    committee.network.restart_nodes(&committee.ids[..1]);
    wait_until("validator 3 sees conflicting proposals", || {
        committee.observer.wait_for_blocks(HEALTHY, 1);
        committee.observer.fetch_status(3).unwrap().misbehavior_count > 0
    });
    committee.observer.wait_for_blocks(HEALTHY, 12);
    committee.assert_supply_is_conserved();
}

#[test]
fn messages_flow_without_validators_and_issuer_and_no_relay_loses_its_claim_window() {
    let mut committee = TestCommittee::start("4");
    let network = &mut committee.network;
    let carol = network.create_client_with_options("carol", &[]);
    let (alice, bob) = network.create_contacts();
    alice.add_contact(&carol);
    // A save during the outage needs a certified time from before it.
    wait_until("Alice has a current directory", || alice.get_output(&["receive"]).status.success());
    // A mailbox starts at epoch 0, which expires 32 s after the calendar's origin, however long the setup takes. While
    // no directory certifies the expiry of an unread address, polls are incomplete. Bob has one, and Carol has none.
    wait_until("Carol has read her past addresses", || carol.get_output(&["receive"]).status.success());
    let control_plane = [committee.ids.clone(), network.list_ids(Role::Issuer)].concat();
    network.kill_nodes(&control_plane);
    let (last_key_epoch, parameters) = (network.get_epoch(), &network.genesis.parameters);
    alice.send_text("carol", "hello");
    assert_eq!(carol.receive_texts(), ["hello"]);
    let mut may_have_skipped_address = true;
    for text in ["first", "second"] {
        alice.send_text("bob", text);
        let output = bob.get_output(&["receive"]);
        may_have_skipped_address &= !output.status.success();
        let has_expiry = SystemClock.now() >= parameters.calendar.get_expiry(Epoch(0));
        let records = parse_records(&output, if has_expiry && may_have_skipped_address { 3 } else { 0 });
        assert_eq!(Vec::from_iter(records.iter().filter_map(|record| record["text"].as_str())), [text]);
    }

    // The outage lasts until, by the calendar, the claim and audit windows of every spent token are over.
    let opening = parameters.calendar.get_epoch(gullwing_ledger::get_claim_opening(parameters, last_key_epoch));
    network.wait_for_epoch(opening + parameters.claim_window_epochs + parameters.audit_window_epochs + 1);
    let receipt_count = network.sum_relay_metric("stored_receipts");
    assert_eq!(receipt_count, 15);
    network.restart_nodes(&control_plane);
    wait_until("every receipt is paid", || {
        let claims = read_ledger(&network.get_network_file(), &["claims"]);
        assert!(claims.iter().all(|claim| claim["state"]["name"] != "failed"), "{claims:?}");
        claims.iter().filter_map(|claim| claim["state"]["unique_leaf_count"].as_u64()).sum::<u64>() == receipt_count
    });
    committee.assert_supply_is_conserved();
}

#[test]
fn relays_and_issuers_report_a_stopped_ledger_and_the_remaining_time() {
    let mut committee = TestCommittee::start("60");
    let network = &mut committee.network;
    let nodes = [Role::Relay, Role::Issuer].map(|role| network.get_node(network.list_ids(role)[0]).clone());
    let read_metric = |local: &LocalNode, name| {
        fetch_metric(&local.metrics_url, &format!("gullwing_{}_{name}", local.node.role.as_str())).unwrap()
    };
    let read_health = |local: &LocalNode| fetch_text(&local.metrics_url.replace("/metrics", "/health")).unwrap();
    network.kill_nodes(&committee.ids[2..]);
    for local in &nodes {
        wait_until("the node reports the outage", || read_metric(local, "ledger_stopped") == 1);
        assert!(read_health(local).contains("the ledger is stopped") && read_health(local).contains("messaging lasts"));
        // The newest key is one to three epochs ahead, and is valid for seven.
        assert!((5 * 60..=10 * 60).contains(&read_metric(local, "messaging_remaining_seconds")));
    }
    network.restart_nodes(&committee.ids[2..]);
    wait_until("the warnings end", || {
        nodes.iter().all(|local| read_health(local) == "ok\n" && read_metric(local, "ledger_stopped") == 0)
    });
}
