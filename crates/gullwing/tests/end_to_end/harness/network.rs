//! A `gullwing localnet`, and faults of its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Child;

use gullwing::localnet::{LOG_FILE_NAME, LocalNode, VOUCHER_FILE_NAME, read_nodes};
use gullwing::monitoring_client::fetch_metric;
use gullwing::provision::Role;
use gullwing_client::{ContactLink, Genesis};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{CONFIG_FILE_NAME, NETWORK_FILE_NAME, read_genesis};
use rustix::process::{Pid, Signal, test_kill_process};
use tempfile::TempDir;

use super::{BackgroundProcess, TestClient, build_command, parse_records, send_signal, wait_until};

pub struct TestNetwork {
    supervisor: BackgroundProcess,
    directory: TempDir,
    pub genesis: Genesis,
    pub nodes: Vec<LocalNode>,
    restarted: BTreeMap<NodeId, Child>,
    killed: BTreeSet<NodeId>,
}

fn start_supervisor(directory: &Path, options: &[&str]) -> BackgroundProcess {
    let mut command = build_command();
    command.args(["localnet", "start", "--dir"]).arg(directory).args(options);
    let supervisor =
        BackgroundProcess::spawn(command.env("GULLWING_LOG", "error,gullwing=info,gullwing::localnet=error"));
    assert_eq!(supervisor.read_line(), "ready");
    supervisor
}

impl TestNetwork {
    /// Runs `localnet start` with `options`.
    pub fn start(options: &[&str]) -> Self {
        // With its own loopback address, a network cannot take the port of another's stopped node.
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random()).to_string();
        let size: &[_] = if options.contains(&"--relays") { &[] } else { &["--relays", "24"] };
        Self::start_in(tempfile::tempdir().unwrap(), &[options, size, &["--host", &host]].concat())
    }

    /// Creates or resumes the network in `directory`.
    pub fn start_in(directory: TempDir, options: &[&str]) -> Self {
        let supervisor = start_supervisor(directory.path(), options);
        let genesis = read_genesis(&directory.path().join(NETWORK_FILE_NAME)).unwrap();
        let nodes = read_nodes(directory.path()).unwrap();
        Self { supervisor, directory, genesis, nodes, restarted: BTreeMap::new(), killed: BTreeSet::new() }
    }

    /// Stops every node, and returns the exit code of `localnet start`.
    pub fn stop(&mut self) -> Option<i32> {
        for mut process in std::mem::take(&mut self.restarted).into_values() {
            process.kill().and_then(|()| process.wait()).unwrap();
        }
        self.supervisor.terminate()
    }

    /// Starts the stopped network again.
    pub fn resume(&mut self) {
        self.supervisor = start_supervisor(self.path(), &[]);
        self.nodes = read_nodes(self.path()).unwrap();
        self.killed.clear();
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_network_file(&self) -> PathBuf {
        self.path().join(NETWORK_FILE_NAME)
    }

    pub fn get_node(&self, id: NodeId) -> &LocalNode {
        self.nodes.iter().find(|local| local.node.id == id).unwrap()
    }

    pub fn list_ids(&self, role: Role) -> Vec<NodeId> {
        self.nodes.iter().filter(|local| local.node.role == role).map(|local| local.node.id).collect()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.genesis.parameters.calendar.get_epoch(SystemClock.now())
    }

    pub fn wait_for_epoch(&self, epoch: Epoch) {
        std::thread::sleep(
            self.genesis.parameters.calendar.get_start(epoch).saturating_duration_since(SystemClock.now()),
        );
    }

    /// Returns the current epoch's preference list for `recipient` according to the genesis directory.
    pub fn get_preference_list(&self, recipient: &TestClient) -> Vec<NodeId> {
        let (view, epoch) = (DirectoryView::from_genesis(&self.genesis), self.get_epoch());
        let network_id = self.genesis.compute_network_id();
        let address = ContactLink::parse(&recipient.get_link(), &network_id)
            .unwrap()
            .mailbox()
            .derive_address(&network_id, epoch);
        let placement =
            view.get_placement(epoch, compute_placement_group(epoch, &address, self.genesis.parameters.group_count));
        placement.preference_list.iter().map(|&index| view.get_relay(index).unwrap().node.id).collect()
    }

    pub fn read_voucher(&self) -> String {
        std::fs::read_to_string(self.path().join(VOUCHER_FILE_NAME)).unwrap()
    }

    pub fn create_voucher(&self, token_count: u64) -> String {
        let mut command = build_command();
        command.arg("--data-dir").arg(&self.get_node(self.list_ids(Role::Issuer)[0]).node.data_directory);
        command.args(["--json", "issuer", "voucher", "--tokens", &token_count.to_string()]);
        parse_records(&command.output().unwrap(), 0)[0]["voucher"].as_str().unwrap().to_owned()
    }

    /// Creates an identity with the network's voucher.
    pub fn create_client(&self, name: &str) -> TestClient {
        self.create_client_with_options(name, &["--voucher", &self.read_voucher()])
    }

    pub fn create_client_with_options(&self, name: &str, options: &[&str]) -> TestClient {
        let client = TestClient { name: name.to_owned(), data_directory: self.path().join(format!("client-{name}")) };
        client.run_command(&[&["init", "--network", self.get_network_file().to_str().unwrap()], options].concat());
        client
    }

    /// Creates `alice` and `bob`, each a contact of the other.
    pub fn create_contacts(&self) -> (TestClient, TestClient) {
        let (alice, bob) = (self.create_client("alice"), self.create_client("bob"));
        alice.add_contact(&bob);
        bob.add_contact(&alice);
        (alice, bob)
    }

    pub fn get_process_id(&self, id: NodeId) -> u32 {
        assert!(!self.killed.contains(&id), "{id} is not running");
        self.restarted.get(&id).map_or(self.get_node(id).pid, Child::id)
    }

    /// Pauses nodes with `Signal::STOP`, or resumes them with `Signal::CONT`.
    pub fn signal_nodes(&self, ids: &[NodeId], signal: Signal) {
        ids.iter().for_each(|&id| send_signal(self.get_process_id(id), signal).unwrap());
    }

    /// Sends SIGKILL to the nodes and waits until they are gone.
    pub fn kill_nodes(&mut self, ids: &[NodeId]) {
        self.signal_nodes(ids, Signal::KILL);
        ids.iter().for_each(|&id| self.wait_for_exit(id));
    }

    pub fn wait_for_exit(&mut self, id: NodeId) {
        let pid = Pid::from_raw(self.get_process_id(id).cast_signed()).unwrap();
        match self.restarted.remove(&id) {
            Some(mut process) => wait_until("the node exits", || process.try_wait().unwrap().is_some()),
            None => wait_until("the node exits", || test_kill_process(pid).is_err()),
        }
        self.killed.insert(id);
    }

    /// Edits the configuration of a stopped relay, and returns its new address.
    pub fn change_relay_port(&self, id: NodeId, port: u16) -> String {
        let data_directory = &self.get_node(id).node.data_directory;
        let mut config = gullwing_relay::read_config(data_directory).unwrap();
        config.listen_address = format!("{}:{port}", config.listen_address.rsplit_once(':').unwrap().0);
        config.advertised_address = config.listen_address.clone();
        std::fs::write(data_directory.join(CONFIG_FILE_NAME), config.to_commented_toml()).unwrap();
        config.advertised_address
    }

    /// Runs a node that the local network did not create.
    pub fn add_node(&mut self, local: LocalNode) {
        self.restarted.insert(local.node.id, local.build_command().unwrap().spawn().unwrap());
        self.nodes.push(local);
    }

    /// Runs the `argv` of killed nodes.
    pub fn spawn_nodes(&mut self, ids: &[NodeId]) {
        for &id in ids {
            assert!(self.killed.remove(&id), "{id} is running");
            self.restarted.insert(id, self.get_node(id).build_command().unwrap().spawn().unwrap());
        }
    }

    /// Runs the `argv` of killed nodes, and waits until they are healthy.
    pub fn restart_nodes(&mut self, ids: &[NodeId]) {
        self.spawn_nodes(ids);
        wait_until("the nodes are healthy", || ids.iter().all(|&id| self.get_node(id).check_health().is_ok()));
    }

    /// Returns the sum of the metric `gullwing_relay_{name}` over the relays that were not killed.
    pub fn sum_relay_metric(&self, name: &str) -> u64 {
        let ids = self.list_ids(Role::Relay).into_iter().filter(|id| !self.killed.contains(id));
        ids.map(|id| self.get_relay_metric(id, name)).sum()
    }

    pub fn get_relay_metric(&self, id: NodeId, name: &str) -> u64 {
        fetch_metric(&self.get_node(id).metrics_url, &format!("gullwing_relay_{name}")).unwrap()
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for directory in self.nodes.iter().map(|local| &local.node.data_directory) {
                let log = std::fs::read_to_string(directory.join(LOG_FILE_NAME)).unwrap_or_default();
                for line in log.lines().filter(|line| !line.contains(" INFO ")).take(5) {
                    eprintln!("{}: {line}", directory.display());
                }
            }
        }
        self.stop();
    }
}
