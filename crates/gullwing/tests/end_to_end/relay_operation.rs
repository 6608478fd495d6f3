//! What an operator does with a relay: inspect, move, restart and retire it.

use std::io::Write as _;
use std::net::TcpStream;
use std::process::{Command, Output};
use std::time::Duration;

use futures::SinkExt as _;
use gullwing::process::raise_file_limit;
use gullwing::provision::Role;
use gullwing_protocol::signature::NodeId;
use gullwing_relay::membership::load_directory;
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::STATE_DIRECTORY_NAME;
use gullwing_transport::host::Host;
use gullwing_transport::link::{LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{BackgroundProcess, TestNetwork, assert_error, build_command, parse_records, wait_until};

fn run_relay_command(network: &TestNetwork, id: NodeId, name: &str) -> Output {
    let data_directory = &network.get_node(id).node.data_directory;
    build_command().arg("--data-dir").arg(data_directory).args(["--json", "relay", name]).output().unwrap()
}

fn get_status(network: &TestNetwork, id: NodeId) -> Value {
    parse_records(&run_relay_command(network, id, "status"), 0).remove(0)
}

fn stop_relay(network: &mut TestNetwork, id: NodeId) {
    network.signal_nodes(&[id], Signal::TERM);
    network.wait_for_exit(id);
}

#[test]
fn serves_its_fragments_at_a_new_address() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (alice, bob) = network.create_contacts();
    let holders = alice.send_text("bob", "text");
    let status = get_status(&network, holders[0]);
    assert_eq!((&status["state"], &status["storage"]["fragment_count"]), (&"serving".into(), &1.into()));
    assert_error(&run_relay_command(&network, holders[0], "run"), "another process");

    stop_relay(&mut network, holders[0]);
    assert_error(&run_relay_command(&network, holders[0], "status"), "does not answer");
    // With two more holders gone no repair is possible, so delivery needs the moved relay.
    network.kill_nodes(&holders[1..3]);
    let address = network.change_relay_port(holders[0], 7400);
    network.restart_nodes(&holders[..1]);

    wait_until("the directory lists the address", || get_status(&network, holders[0])["address"] == address);
    wait_until("the message arrives", || bob.receive_texts() == ["text"]);
    assert_eq!(get_status(&network, holders[0])["storage"]["receipt_count"], 1);
}

#[test]
fn keeps_a_message_whose_holders_all_retire() {
    let mut network = TestNetwork::start(&["--relays", "36", "--epoch-seconds", "1200"]);
    let (alice, bob) = network.create_contacts();
    let holders = alice.send_text("bob", "text");
    for &id in &holders {
        parse_records(&run_relay_command(&network, id, "retire"), 0);
    }
    holders.iter().for_each(|&id| network.wait_for_exit(id));
    assert!(network.sum_relay_metric("stored_fragments") >= 5);
    assert_eq!(bob.receive_texts(), ["text"]);
    assert_eq!(parse_records(&run_relay_command(&network, holders[0], "claim"), 0)[0]["pending_credit"], 0);
}

#[test]
fn a_poll_is_complete_after_three_holders_have_retired() {
    let mut network = TestNetwork::start(&["--relays", "36", "--epoch-seconds", "1200"]);
    let (alice, bob) = network.create_contacts();
    let holders = &alice.send_text("bob", "text")[..3];
    for &id in holders {
        parse_records(&run_relay_command(&network, id, "retire"), 0);
    }
    holders.iter().for_each(|&id| network.wait_for_exit(id));
    assert!(bob.get_output(&["receive"]).status.success(), "the poll is incomplete after orderly retirements");
}

#[test]
fn holders_that_return_with_an_old_directory_help_to_repair_without_validators() {
    let mut network = TestNetwork::start(&["--relays", "36", "--epoch-seconds", "1200"]);
    let (alice, _bob) = network.create_contacts();
    alice.send_text("bob", "text");
    let relays = network.list_ids(Role::Relay);
    let count_holders = |network: &TestNetwork, ids: &[NodeId]| {
        ids.iter().filter(|&&id| network.get_relay_metric(id, "stored_fragments") > 0).count()
    };
    // A hedge may have added a holder. All but two are stopped.
    let stopped = relays.iter().copied().filter(|&id| count_holders(&network, &[id]) == 1).skip(2).collect::<Vec<_>>();
    let others = relays.iter().copied().filter(|id| !stopped.contains(id)).collect::<Vec<_>>();
    network.kill_nodes(&stopped);
    let has_directory_without_holders = |network: &TestNetwork, id: &NodeId| {
        let disk = SystemDisk::open(&network.get_node(*id).node.data_directory.join(STATE_DIRECTORY_NAME)).unwrap();
        let directory = load_directory(&network.genesis, &disk).unwrap();
        stopped.iter().all(|id| !directory.find_relay(id).unwrap().is_active())
    };
    wait_until("the holders are unlisted", || others.iter().all(|id| has_directory_without_holders(&network, id)));
    network.kill_nodes(&network.list_ids(Role::Validator));
    network.spawn_nodes(&stopped);
    wait_until("the holders know it", || stopped.iter().all(|id| has_directory_without_holders(&network, id)));
    wait_until("listed relays have five fragments", || count_holders(&network, &others) >= 5);
}

#[test]
fn loses_nothing_in_a_rolling_restart_under_load() {
    let mut network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let mut expected_texts = Vec::new();
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            for id in network.list_ids(Role::Relay) {
                stop_relay(&mut network, id);
                network.restart_nodes(&[id]);
            }
        });
        while !restarts.is_finished() {
            let text = format!("message {:04}", expected_texts.len());
            assert_eq!(alice.send_text("bob", &text).len(), 5);
            expected_texts.push(text);
        }
    });
    let mut texts = bob.receive_texts();
    texts.sort();
    assert!(!texts.is_empty());
    assert_eq!(texts, expected_texts);
}

#[test]
fn opens_files_while_more_clients_connect_than_its_descriptor_limit_allows() {
    const CONNECTION_COUNT: usize = 600;
    raise_file_limit();
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let relays = network.list_ids(Role::Relay);
    let (id, data_directory) = (relays[0], network.get_node(relays[0]).node.data_directory.clone());
    stop_relay(&mut network, id);
    let log_path = network.path().join("limited-relay.log");
    let mut command = Command::new("prlimit");
    command.args(["--nofile=512", env!("CARGO_BIN_EXE_gullwing"), "--data-dir"]).arg(&data_directory);
    let _relay =
        BackgroundProcess::spawn(command.args(["relay", "run"]).stderr(std::fs::File::create(&log_path).unwrap()));
    wait_until("the relay is healthy", || network.get_node(id).check_health().is_ok());
    let assert_no_exhaustion = |phase: &str| {
        let log = std::fs::read_to_string(&log_path).unwrap();
        assert_eq!(log.lines().find(|line| line.contains("Too many open files")), None, "phase={phase}");
    };

    let address = gullwing_relay::read_config(&data_directory).unwrap().listen_address;
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), TlsNetwork::for_client(Host::default().sockets));
    let open_link = async || {
        let mut link = client.connect(id, &address, LinkProtocol::Cells).await.ok()?;
        link.sink.flush().await.ok().map(|()| link)
    };
    let mut links = Vec::new();
    // Admission control can refuse a connection on a loaded machine.
    wait_until("every client has connected", || {
        while links.len() < CONNECTION_COUNT
            && let Ok(Some(link)) =
                runtime.block_on(async { tokio::time::timeout(Duration::from_secs(5), open_link()).await })
        {
            links.push(link);
        }
        assert_no_exhaustion("established links");
        links.len() == CONNECTION_COUNT
    });
    let mut stalled_handshakes = Vec::from_iter((0..CONNECTION_COUNT).map(|_| TcpStream::connect(&address).unwrap()));
    // The first byte of a TLS handshake record. The relay may have closed the connection already.
    stalled_handshakes.iter_mut().for_each(|stream| drop(stream.write_all(&[22])));

    network.kill_nodes(&relays[1..2]);
    let disk = SystemDisk::open(&data_directory.join(STATE_DIRECTORY_NAME)).unwrap();
    wait_until("the relay saves a newer directory", || {
        !load_directory(&network.genesis, &disk).unwrap().find_relay(&relays[1]).unwrap().is_active()
    });
    assert_no_exhaustion("stalled handshakes");
}

#[test]
fn status_names_the_registered_operator_after_the_key_file_is_replaced() {
    let mut network = TestNetwork::start(&[]);
    let ids = network.list_ids(Role::Relay);
    let [own_path, other_path] =
        [0, 1].map(|index| network.get_node(ids[index]).node.data_directory.join("operator.key"));
    network.kill_nodes(&ids[..1]);
    std::fs::copy(other_path, own_path).unwrap();
    network.restart_nodes(&ids[..1]);
    let url = network.get_node(ids[0]).metrics_url.replace("/metrics", "/status");
    let status: serde_json::Value =
        serde_json::from_str(&gullwing::monitoring_client::fetch_text(&url).unwrap()).unwrap();
    let entry = network.genesis.directory.relays.iter().find(|entry| entry.node.id == ids[0]).unwrap();
    assert_eq!(status["operator"], entry.operator.to_string());
}
