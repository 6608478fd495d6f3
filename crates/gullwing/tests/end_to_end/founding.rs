//! Founds a network with the commands of `docs/deployment.md`, then adds a relay and an issuer to it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Command;

use gullwing::ports::PortAllocator;
use gullwing_protocol::directory::DirectoryView;
use gullwing_runtime::files::{CONFIG_FILE_NAME, NETWORK_FILE_NAME, read_genesis};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{
    BackgroundProcess, TestClient, assert_error, build_command, parse_records, read_ledger, wait_until,
};

const VALIDATORS: [&str; 4] = ["validator-0", "validator-1", "validator-2", "validator-3"];
const NEW_RELAY: &str = "relay-new";

/// A working directory with one data directory `ROLE-SUFFIX` and one description `ROLE-SUFFIX.toml` per node.
struct Deployment {
    processes: BTreeMap<String, BackgroundProcess>,
    directory: TempDir,
    ports: PortAllocator,
}

fn get_role(name: &str) -> &str {
    name.split('-').next().unwrap()
}

fn list_descriptions<'a>(names: impl Iterator<Item = &'a str>) -> String {
    names.map(|name| format!("{name}.toml")).collect::<Vec<_>>().join(" ")
}

impl Deployment {
    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self, name: &str, arguments: &str) -> Command {
        let mut command = build_command();
        command.current_dir(&self.directory).args(["--data-dir", name]).args(arguments.split_whitespace());
        command
    }

    #[track_caller]
    fn run_command(&self, name: &str, arguments: &str) -> Value {
        parse_records(&self.build_command(name, arguments).arg("--json").output().unwrap(), 0).pop().unwrap_or_default()
    }

    /// Redirects the command's output to `{name}.toml`.
    fn save_output(&self, name: &str, arguments: &str) {
        let file = File::create(self.get_path(name).with_extension("toml")).unwrap();
        assert!(self.build_command(name, arguments).stdout(file).status().unwrap().success());
    }

    /// Initializes and describes a node, and returns its address.
    fn init_node(&mut self, name: &str) -> String {
        let [address, metrics, consensus] = [(); 3].map(|()| self.ports.allocate_address().unwrap());
        let role = get_role(name);
        let mut arguments = format!("{role} init --listen {address} --advertise {address} --metrics {metrics}");
        if role == "validator" {
            arguments += &format!(" --consensus-listen {consensus} --consensus-advertise {consensus}");
        }
        self.run_command(name, &arguments);
        self.save_output(name, &format!("network describe {role}"));
        address
    }

    fn start_node(&mut self, name: &str) {
        fs::copy(self.get_path(NETWORK_FILE_NAME), self.get_path(name).join(NETWORK_FILE_NAME)).unwrap();
        let mut command = self.build_command(name, &format!("{} run", get_role(name)));
        command.stderr(File::create(self.get_path(name).with_extension("log")).unwrap());
        self.processes.insert(name.to_owned(), BackgroundProcess::spawn(&mut command));
    }

    fn found_network() -> Self {
        let ports = PortAllocator::new(Ipv4Addr::new(127, 0, rand::random_range(1..255), rand::random()).into());
        let mut deployment = Self { processes: BTreeMap::new(), directory: tempfile::tempdir().unwrap(), ports };
        let relays: Vec<_> = (0..24).map(|index| format!("relay-{index}")).collect();
        let names = || VALIDATORS.into_iter().chain(["issuer-0"]).chain(relays.iter().map(String::as_str));
        deployment.save_output("plan", "network plan --epoch-seconds 3600");
        names().for_each(|name| drop(deployment.init_node(name)));

        let assemble = format!("network assemble --plan plan.toml {}", list_descriptions(names()));
        let assert_refused =
            |arguments: &str, text| assert_error(&deployment.build_command(".", arguments).output().unwrap(), text);
        assert_refused(&assemble, "has no group key");
        let generate_key = format!("validator generate-key {}", list_descriptions(VALIDATORS.into_iter()));
        std::thread::scope(|scope| {
            for name in &VALIDATORS {
                scope.spawn(|| {
                    let output = deployment.build_command(name, &generate_key).output().unwrap();
                    let advice = String::from_utf8_lossy(&output.stdout);
                    assert!(output.status.success() && advice.contains("Keep no copy of key-share.key"), "{output:?}");
                    deployment.save_output(name, "network describe validator");
                });
            }
        });
        assert_refused(&assemble.replace("validator-3.toml", ""), "the 3 described validators are not the 4");
        assert_refused(&assemble, "has no token key");
        deployment.save_output("issuer-0", "network describe issuer --plan plan.toml");
        assert_refused(&assemble.replace("relay-0.toml", ""), "needs 24 relay operators");

        let reversed =
            format!("network assemble --plan plan.toml --output copy.toml {}", list_descriptions(names().rev()));
        assert_eq!(deployment.run_command(".", &assemble), deployment.run_command(".", &reversed));
        names().for_each(|name| deployment.start_node(name));
        deployment.wait_for_ledger();
        deployment
    }

    fn wait_for_ledger(&self) {
        wait_until("the ledger answers", || {
            self.build_command(".", "ledger status --network network.toml").output().unwrap().status.success()
        });
    }

    fn wait_until_relay_sees_its_address(&self, address: &str) {
        wait_until("the new relay's directory lists its address", || {
            String::from_utf8_lossy(&self.build_command(NEW_RELAY, "relay status").output().unwrap().stdout)
                .contains(address)
        });
    }

    fn read_ledger(&self, arguments: &[&str]) -> Vec<Value> {
        read_ledger(&self.get_path(NETWORK_FILE_NAME), arguments)
    }

    fn cast_votes(&self, validators: &[&str], vote: &str) {
        validators.iter().for_each(|name| drop(self.run_command(name, &format!("validator {vote}"))));
    }

    #[track_caller]
    fn wait_for_relay(&self, address: &str, state: &str) -> Value {
        let mut relay = None;
        wait_until(&format!("the relay at {address} is {state}"), || {
            relay = self
                .read_ledger(&["relays"])
                .into_iter()
                .find(|relay| relay["address"] == address && relay["state"] == state);
            relay.is_some()
        });
        relay.unwrap()
    }

    /// Sends a message that a voucher of `issuer` pays for.
    fn exchange_message(&self, issuer: &str) {
        let voucher = self.run_command(issuer, "issuer voucher")["voucher"].take();
        let [alice, bob] = ["alice", "bob"].map(|name| {
            let directory_name = format!("{name}-of-{issuer}");
            self.run_command(
                &directory_name,
                &format!("init --network network.toml --voucher {}", voucher.as_str().unwrap()),
            );
            TestClient { name: name.to_owned(), data_directory: self.get_path(&directory_name) }
        });
        alice.add_contact(&bob);
        alice.send_text("bob", "hello");
        assert_eq!(bob.receive_texts(), ["hello"]);
    }

    /// Returns the address of a new relay, once it is active.
    fn add_relay(&mut self) -> String {
        let address = self.init_node(NEW_RELAY);
        self.start_node(NEW_RELAY);
        let operator = self.run_command(NEW_RELAY, "network describe relay")["relays"][0]["operator"].take();
        let grant = format!("grant {} 100000 --nonce 1", operator.as_str().unwrap());
        self.cast_votes(&VALIDATORS[..2], &grant);
        assert!(self.read_ledger(&["balances"]).iter().all(|entry| entry["account"] != operator));
        assert_eq!(self.read_ledger(&["relays"]).len(), 24);
        self.cast_votes(&VALIDATORS[2..], &grant);
        let id = self.wait_for_relay(&address, "active")["id"].as_str().unwrap().parse().unwrap();

        self.run_command(".", "ledger directory --network network.toml --output directory");
        let genesis = read_genesis(&self.get_path(NETWORK_FILE_NAME)).unwrap();
        let view = DirectoryView::decode_file(&genesis, &fs::read(self.get_path("directory")).unwrap()).unwrap();
        let entry = view.find_relay(&id).unwrap();
        assert!(view.get_active_relays(entry.class).contains(&entry.index));
        address
    }

    /// Restarts the new relay after replacing the first text of each pair by the second in its configuration, in order.
    fn reconfigure_relay(&mut self, replacements: &[(&str, &str)]) {
        self.processes.remove(NEW_RELAY);
        let path = self.get_path(NEW_RELAY).join(CONFIG_FILE_NAME);
        let replace_text = |text: String, (old_text, new_text): &(&str, &str)| text.replace(old_text, new_text);
        fs::write(&path, replacements.iter().fold(fs::read_to_string(&path).unwrap(), replace_text)).unwrap();
        self.start_node(NEW_RELAY);
    }
}

#[test]
fn a_relay_joins_a_founded_network_goes_silent_moves_and_retires() {
    let mut deployment = Deployment::found_network();
    let old_address = deployment.add_relay();
    deployment.processes.remove(NEW_RELAY);
    // The relay is inactive before the slowest validator has withdrawn its vote.
    wait_until("every vote is withdrawn", || {
        deployment.wait_for_relay(&old_address, "inactive")["reachable_vote_count"] == 0
    });

    // It sends heartbeats but does not listen on its new advertised address, so it fails the probe. It leaves the old
    // address too, where a probe could succeed before the ledger has the new one.
    let [new_address, unadvertised_address] = [(); 2].map(|()| deployment.ports.allocate_address().unwrap());
    let [old_line, new_line] =
        [&old_address, &new_address].map(|address| format!("advertised_address = \"{address}\""));
    deployment.reconfigure_relay(&[(&old_line, &new_line), (&old_address, &unadvertised_address)]);
    deployment.wait_for_relay(&new_address, "inactive");
    let assert_no_vote = |deployment: &Deployment| {
        let read_version = || deployment.read_ledger(&["status"])[0]["directory_version"].as_u64().unwrap();
        let version = read_version();
        wait_until("two directory versions have passed", || read_version() >= version + 2);
        assert_eq!(deployment.wait_for_relay(&new_address, "inactive")["reachable_vote_count"], 0);
    };
    assert_no_vote(&deployment);
    // Now that the ledger has the new address, answering at the old one earns no vote.
    deployment.reconfigure_relay(&[(&unadvertised_address, &old_address)]);
    assert_no_vote(&deployment);

    deployment.reconfigure_relay(&[(&old_address, &new_address)]);
    assert_eq!(deployment.wait_for_relay(&new_address, "active")["index"], 24);

    // Only its cached directory lists the relay when it restarts without validators.
    deployment.wait_until_relay_sees_its_address(&new_address);
    deployment.processes.retain(|name, _| name != NEW_RELAY && get_role(name) != "validator");
    deployment.start_node(NEW_RELAY);
    deployment.wait_until_relay_sees_its_address(&new_address);
    VALIDATORS.iter().for_each(|name| deployment.start_node(name));
    deployment.wait_for_ledger();
    deployment.run_command(NEW_RELAY, "relay retire");
    deployment.wait_for_relay(&new_address, "retired");
}

#[test]
fn a_founded_network_carries_messages_paid_by_its_founding_issuer_and_by_an_admitted_one() {
    let mut deployment = Deployment::found_network();
    deployment.exchange_message("issuer-0");

    deployment.init_node("issuer-new");
    deployment.start_node("issuer-new");
    let id = deployment.run_command("issuer-new", "network describe issuer")["issuers"][0]["node"]["id"].take();
    deployment.cast_votes(&VALIDATORS, "admit-issuer issuer-new.toml");
    // Like an issuer that `restart-ledger` has kept, a founder is admitted without a recorded decision.
    assert_eq!(deployment.run_command(VALIDATORS[0], "validator admit-issuer issuer-0.toml")["is_decided"], true);
    deployment.cast_votes(&VALIDATORS[1..], &format!("grant {} 100000000 --nonce 1", id.as_str().unwrap()));
    let mut funded_version = None;
    wait_until("the directory lists the new issuer's key", || {
        let status = deployment.read_ledger(&["status"]).remove(0);
        let version = status["directory_version"].as_u64().unwrap();
        status["settlements"].as_array().unwrap().iter().any(|settlement| settlement["issuer"] == 1)
            && version > *funded_version.get_or_insert(version)
    });
    deployment.exchange_message("issuer-new");
}
