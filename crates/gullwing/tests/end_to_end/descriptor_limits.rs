//! Validators and issuers with more connections than their limit on open files allows.

use std::io::Write as _;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use futures::SinkExt as _;
use gullwing::process::raise_file_limit;
use gullwing::provision::Role;
use gullwing_protocol::signature::SigningKey;
use gullwing_runtime::files::{CONFIG_FILE_NAME, read_toml};
use gullwing_transport::host::Host;
use gullwing_transport::link::{LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;

use crate::harness::{BackgroundProcess, TestNetwork, wait_until};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const LINK_COUNT: usize = 1100;
const HANDSHAKE_COUNT: usize = 600;

fn assert_descriptors_remain(role: Role, command_name: &str, protocol: LinkProtocol) {
    raise_file_limit();
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let id = network.list_ids(role)[0];
    let data_directory = network.get_node(id).node.data_directory.clone();
    network.kill_nodes(&[id]);
    let log_path = network.path().join("limited-node.log");
    let mut command = Command::new("prlimit");
    command.args(["--nofile=1024", env!("CARGO_BIN_EXE_gullwing"), "--data-dir"]).arg(&data_directory);
    let _node =
        BackgroundProcess::spawn(command.args([command_name, "run"]).stderr(std::fs::File::create(&log_path).unwrap()));
    let is_healthy = || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        assert_eq!(log.lines().find(|line| line.contains("Too many open files")), None);
        network.get_node(id).check_health().is_ok()
    };
    wait_until("the node is healthy", is_healthy);

    let config: toml::Table = read_toml(&data_directory.join(CONFIG_FILE_NAME)).unwrap();
    let address = config["listen_address"].as_str().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let peer = TlsNetwork::for_node(Host::default().sockets, &SigningKey::from_seed(&[1; 32]));
    let open_link = async || {
        let mut link = tokio::time::timeout(CONNECT_TIMEOUT, peer.connect(id, address, protocol)).await.ok()?.ok()?;
        link.sink.flush().await.ok().map(|()| link)
    };
    let mut links = Vec::new();
    wait_until("every link was opened", || {
        links.extend((links.len()..LINK_COUNT).map_while(|_| runtime.block_on(open_link())));
        is_healthy() && links.len() == LINK_COUNT
    });
    let mut handshakes = Vec::from_iter((0..HANDSHAKE_COUNT).map(|_| TcpStream::connect(address).unwrap()));
    // The first byte of a TLS handshake record. The node may have closed the connection already.
    handshakes.iter_mut().for_each(|stream| drop(stream.write_all(&[22])));
    wait_until("the node accepts a further link", || {
        let link = runtime.block_on(open_link());
        is_healthy() && link.is_some()
    });
}

#[test]
fn a_validator_keeps_descriptors_for_its_files() {
    assert_descriptors_remain(Role::Validator, "validator", LinkProtocol::Ledger);
}

#[test]
fn an_issuer_keeps_descriptors_for_its_files() {
    assert_descriptors_remain(Role::Issuer, "issuer", LinkProtocol::Cells);
}
