//! Clients that cannot reach the relays in their network file directly.

use std::net::{Ipv4Addr, TcpStream};
use std::process::{Command, Stdio};

use gullwing::ports::PortAllocator;
use gullwing::provision::Role;
use gullwing_protocol::directory::DirectoryView;

use crate::harness::{BackgroundProcess, TestNetwork, assert_error, wait_until};

#[test]
#[ignore = "needs the microsocks program; .ci/run installs it and runs this test"]
fn uses_the_socks5_proxy_of_init_and_never_connects_directly_or_over_udp() {
    let mut network = TestNetwork::start(&[]);
    // Relays count the validators' probes as clients.
    network.kill_nodes(&network.list_ids(Role::Validator));
    let address = PortAllocator::new(Ipv4Addr::LOCALHOST.into()).allocate_address().unwrap();
    let (host, port) = address.split_once(':').unwrap();
    let proxy =
        BackgroundProcess::spawn(Command::new("microsocks").args(["-i", host, "-p", port]).stderr(Stdio::null()));
    wait_until("the proxy listens", || TcpStream::connect(&address).is_ok());
    let probe_count = network.sum_relay_metric("datagram_connections_total");
    let alice =
        network.create_client_with_options("alice", &["--voucher", &network.read_voucher(), "--socks5", &address]);
    let bob = network.create_client_with_options("bob", &["--tcp-only"]);
    alice.add_contact(&bob);
    alice.send_text("bob", "through the proxy");
    assert_eq!(bob.receive_texts(), ["through the proxy"]);

    drop(proxy);
    assert_error(&alice.get_output(&["receive", "--timeout", "5"]), "no relay answered");
    assert_eq!(network.sum_relay_metric("datagram_connections_total"), probe_count);
    network.create_client("carol").receive_texts();
    assert!(network.sum_relay_metric("datagram_connections_total") > probe_count);
}

#[test]
fn starts_from_a_mirror_or_a_directory_file_when_every_bootstrap_address_is_gone() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let relays = network.list_ids(Role::Relay);
    network.kill_nodes(&relays);
    let addresses: Vec<_> = relays.iter().zip(7400..).map(|(&id, port)| network.change_relay_port(id, port)).collect();
    network.spawn_nodes(&relays);
    let [alice, bob] = ["alice", "bob"].map(|name| network.create_client_with_options(name, &[]));
    let [network_file, ledger_file, exported_file] =
        ["network.toml", "from-ledger", "from-alice"].map(|name| network.path().join(name).display().to_string());
    wait_until("the directory lists every new address", || {
        let _not_found = std::fs::remove_file(&ledger_file);
        alice.run_command(&["ledger", "directory", "--network", &network_file, "--output", &ledger_file]);
        let view = DirectoryView::decode_file(&network.genesis, &std::fs::read(&ledger_file).unwrap()).unwrap();
        view.directory().relays.iter().all(|relay| relay.is_active() && addresses.contains(&relay.node.address))
    });
    wait_until("the relays are healthy", || network.nodes.iter().all(|node| node.check_health().is_ok()));
    let (carol, dave) = (network.create_client("carol"), network.create_client_with_options("dave", &[]));
    carol.add_contact(&dave);
    carol.send_text("dave", "through a mirror");
    assert_eq!(dave.receive_texts(), ["through a mirror"]);
    network.kill_nodes(&network.list_ids(Role::Validator));
    assert_error(&bob.get_output(&["receive", "--timeout", "5"]), "no relay answered");

    assert_error(&alice.get_output(&["directory", "import", &network_file]), "rejected");
    alice.run_command(&["directory", "import", &ledger_file]);
    alice.run_command(&["directory", "export", &exported_file]);
    bob.run_command(&["directory", "import", &exported_file]);
    alice.run_command(&["voucher", "add", &network.read_voucher()]);
    alice.add_contact(&bob);
    alice.send_text("bob", "hello");
    assert_eq!(bob.receive_texts(), ["hello"]);

    std::fs::copy(&exported_file, network.path().join("network.directory")).unwrap();
    network.create_client("erin").receive_texts();
}

#[test]
fn a_ledger_command_uses_the_stored_proxy_without_a_configuration_file() {
    let network = TestNetwork::start(&[]);
    let alice = network.create_client("alice");
    alice.run_command(&["proxy", "set", "127.0.0.1:1"]);
    std::fs::remove_file(alice.data_directory.join("config.toml")).unwrap();
    let output = alice.get_output(&["ledger", "status", "--network", network.get_network_file().to_str().unwrap()]);
    assert!(!output.status.success(), "`ledger` has connected directly");
    alice.run_command(&["proxy", "clear"]);
    std::fs::remove_file(alice.data_directory.join("config.toml")).unwrap();
    let mut command = alice.build_command(&["ledger", "status", "--network"]);
    assert!(command.arg(network.get_network_file()).env_remove("GULLWING_PASSPHRASE").status().unwrap().success());
}

#[test]
fn a_ledger_command_uses_the_proxy_of_its_data_directory() {
    let network = TestNetwork::start(&[]);
    let alice = network.create_client("alice");
    alice.run_command(&["proxy", "set", "127.0.0.1:1"]);
    let path = network.get_network_file();
    let output = alice.get_output(&["ledger", "status", "--network", path.to_str().unwrap()]);
    assert!(!output.status.success(), "`ledger` has connected directly");
}

#[test]
fn a_notice_that_waits_for_a_proxy_holds_no_confirmation() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.run_command(&["mailbox", "create", "other"]);
    alice.get_output(&["--socks5", "127.0.0.1:1", "mailbox", "move", "bob", "other"]);
    bob.run_command(&["send", "alice", "alert", "--confirm"]);
    let is_confirmed = (0..4).any(|_| {
        alice.get_output(&["receive"]);
        bob.run_command(&["receive"]);
        bob.run_command(&["history"]).iter().any(|record| record["delivery"] == "confirmed")
    });
    assert!(is_confirmed, "the confirmation is held");
}
