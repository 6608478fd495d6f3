//! Creation, durability, shutdown and retirement.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytesize::ByteSize;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_ledger::api;
use gullwing_protocol::directory::Direction;
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_relay::config::RelayConfig;
use gullwing_relay::{RelayInputs, init_relay, read_config};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::disk::{Disk, File};
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_transport::link::{LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::circuit::wait_until;
use crate::envelope::Mailbox;
use crate::network::TestNetwork;

#[derive(Clone, Copy, PartialEq)]
enum SyncMode {
    Succeed,
    Block,
    Fail,
}

/// A disk or file whose `sync_data` follows a [`SyncMode`].
struct ControlledSync<T: ?Sized>(Arc<T>, watch::Receiver<SyncMode>);

#[async_trait]
impl Disk for ControlledSync<dyn Disk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ControlledSync(self.0.open_file(name)?, self.1.clone())))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.rename_file(source, target)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory().await
    }
}

#[async_trait]
impl File for ControlledSync<dyn File> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    async fn sync_data(&self) -> io::Result<()> {
        let mode = *self.1.clone().wait_for(|mode| *mode != SyncMode::Block).await.map_err(io::Error::other)?;
        if mode == SyncMode::Fail { Err(io::ErrorKind::StorageFull.into()) } else { self.0.sync_data().await }
    }
}

async fn start_with_controlled_sync() -> (TestNetwork, Mailbox, watch::Sender<SyncMode>) {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let (mode, receiver) = watch::channel(SyncMode::Succeed);
    network
        .restart_relay(&mailbox.storage, |inputs| inputs.disk = Arc::new(ControlledSync(inputs.disk.clone(), receiver)))
        .await;
    network.target.store_envelope(&mailbox).await;
    (network, mailbox, mode)
}

#[tokio::test]
async fn acknowledges_only_after_fsync_and_also_during_shutdown() {
    let (mut network, mailbox, mode) = start_with_controlled_sync().await;
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await.len(), 1);
    let fragment = network.target.seal_envelope(&mailbox).fragments.remove(0);
    mode.send_replace(SyncMode::Block);
    sender.send_request(&Request::Put(Box::new(fragment.clone()))).await;
    wait_until(async || owner.fetch_fragments(&mailbox.key).await.contains(&fragment).then_some(())).await;
    assert!(tokio::time::timeout(Duration::from_millis(300), sender.receive_response()).await.is_err());

    tokio::join!(network.stop_relay(&mailbox.storage), async { mode.send_replace(SyncMode::Succeed) });
    assert_eq!(sender.receive_response().await, Ok(Response::Saved));
}

#[tokio::test]
async fn refuses_a_put_whose_fsync_fails_and_saves_its_retry() {
    let (network, mailbox, mode) = start_with_controlled_sync().await;
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let fragment = network.target.seal_envelope(&mailbox).fragments.remove(0);
    mode.send_replace(SyncMode::Fail);
    for _ in 0..2 {
        assert!(matches!(sender.put_fragment(&fragment).await, Ok(Response::Refused(_))));
    }
    mode.send_replace(SyncMode::Succeed);
    assert_eq!(sender.put_fragment(&fragment).await, Ok(Response::Saved));
}

#[tokio::test]
async fn refuses_puts_and_serves_fetches_while_retiring() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let envelope = network.target.store_envelope(&mailbox).await;
    network.restart_relay(&mailbox.storage, |inputs| inputs.retirement.cancel()).await;
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    assert_eq!(sender.put_fragment(&envelope.fragments[1]).await, Ok(Response::Refused(Refusal::NotCandidate)));
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
}

#[tokio::test]
async fn a_clock_that_is_ahead_of_the_certified_time_expires_and_closes_nothing() {
    let mut network = TestNetwork::start().await;
    let (mailbox, time) = (network.target.create_mailbox(), network.calendar.get_start(network.target.epoch));
    let envelope = network.target.store_envelope(&mailbox).await;
    network.set_time(network.calendar.get_expiry(network.target.epoch));
    network.restart_relay(&mailbox.storage, |_| {}).await;
    // The store's maintenance runs when the relay starts.
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.certify_time(&mailbox.storage, time).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.set_time(time);
    network.restart_relay(&mailbox.storage, |_| {}).await;
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
    network.target.store_envelope(&mailbox).await;
}

#[tokio::test(start_paused = true)]
async fn starts_with_the_time_of_the_validators_in_its_cached_directory() {
    let mut network = TestNetwork::start().await;
    let (relay, calendar, epoch) = (network.target.create_mailbox().storage, network.calendar, network.target.epoch);
    let (identity, address) = (SigningKey::from_seed(&[99; 32]), String::from("192.0.2.1:1"));
    let validator_network = TlsNetwork::for_node(network.sockets.clone(), &identity);
    let links = validator_network.listen(&address, LinkProtocol::Ledger, None).await.unwrap();
    tokio::spawn(links.for_each_concurrent(None, move |mut link| async move {
        while let Some(Ok(bytes)) = link.stream.next().await {
            if let api::Frame { request_id, body: api::Request::GetTime } = borsh::from_slice(&bytes).unwrap() {
                let response = api::Frame { request_id, body: api::Response::Time(calendar.get_start(epoch)) };
                link.sink.send(encode_value(&response).into()).await.ok();
            }
        }
    }));
    let validator = ValidatorEntry { id: NodeId(identity.public_key()), consensus_address: address.clone(), address };
    network.certify_directory(&relay, |directory| directory.settings.validators = vec![validator]).await;

    network.set_time(calendar.get_start(epoch + 2));
    let (sender, mut start_times) = tokio::sync::mpsc::unbounded_channel();
    let report_start_time = |inputs: &mut RelayInputs| {
        inputs.run_replication = Box::new(move |context| {
            sender.send(context.clock.now()).unwrap();
            Box::pin(gullwing_relay::replication::run_replication(context))
        });
    };
    network.restart_relay(&relay, report_start_time).await;
    assert_eq!(calendar.get_epoch(start_times.recv().await.unwrap()), epoch);
}

async fn fetch_health(address: SocketAddr) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn is_unhealthy_while_its_disk_or_its_store_is_full() {
    let mut network = TestNetwork::start().await;
    let (mailbox, disk) = (network.target.create_mailbox(), MemoryDisk::default());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let configure = |inputs: &mut RelayInputs| {
        (inputs.disk, inputs.monitoring_listener) = (Arc::new(disk.clone()), Some(listener));
        inputs.config.disk_limit = ByteSize::kib(5);
    };
    network.restart_relay(&mailbox.storage, configure).await;
    wait_until(async || fetch_health(address).await.ends_with("ok\n").then_some(())).await;
    disk.set_capacity(Some(disk.read_files().values().map(Vec::len).sum()));
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let fragment = network.target.seal_envelope(&mailbox).fragments.remove(0);
    assert_eq!(sender.put_fragment(&fragment).await, Ok(Response::Refused(Refusal::StorageFull)));
    let response = fetch_health(address).await;
    assert!(response.contains(" 503 ") && response.contains("the disk refuses writes"), "{response}");

    disk.set_capacity(None);
    assert_eq!(sender.put_fragment(&fragment).await, Ok(Response::Saved));
    let response = fetch_health(address).await;
    assert!(response.ends_with("and disk_limit is 5120\n"), "{response}");
}

#[tokio::test]
async fn is_unhealthy_after_a_restart_on_a_full_file_system() {
    let mut network = TestNetwork::start().await;
    let (mailbox, disk) = (network.target.create_mailbox(), MemoryDisk::default());
    network.restart_relay(&mailbox.storage, |inputs| inputs.disk = Arc::new(disk.clone())).await;
    disk.set_capacity(Some(disk.read_files().values().map(Vec::len).sum::<usize>() + 4096));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let configure = |inputs: &mut RelayInputs| {
        (inputs.disk, inputs.monitoring_listener) = (Arc::new(disk.clone()), Some(listener));
    };
    network.restart_relay(&mailbox.storage, configure).await;
    let response = fetch_health(address).await;
    assert!(response.contains(" 503 ") && response.contains("the file system is full"), "{response}");
    disk.set_capacity(None);
    wait_until(async || fetch_health(address).await.ends_with("ok\n").then_some(())).await;
}

fn build_addresses(advertised: &str) -> NodeAddresses {
    NodeAddresses { listen: "127.0.0.1:1".into(), advertised: advertised.into(), metrics: "127.0.0.1:2".into() }
}

#[test]
fn writes_the_default_configuration_once_and_shares_an_operator_key() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| directory.path().join(name));
    let addresses = build_addresses("relay.invalid:3");
    let identity = init_relay(&first, &addresses, None).unwrap();
    assert!(init_relay(&first, &addresses, None).unwrap_err().to_string().contains("already holds a node"));
    let expected = RelayConfig::new(addresses);
    assert_eq!(read_config(&first).unwrap(), expected);

    let other = init_relay(&second, &build_addresses("relay.invalid:4"), Some(&first.join("operator.key"))).unwrap();
    assert_eq!(other.operator, identity.operator);
    assert_ne!(other.node.id, identity.node.id);
}

#[test]
fn completes_an_interrupted_creation_and_overwrites_no_key() {
    let (directory, addresses) = (tempfile::tempdir().unwrap(), build_addresses("relay.invalid:3"));
    let [path, other_path] = ["first", "second"].map(|name| directory.path().join(name));
    let [created, _] = [&path, &other_path].map(|path| init_relay(path, &addresses, None).unwrap());
    for missing_names in [&["config.toml"][..], &["config.toml", "operator.key"]] {
        missing_names.iter().for_each(|name| std::fs::remove_file(path.join(name)).unwrap());
        let completed = init_relay(&path, &addresses, None).unwrap();
        assert_eq!(completed.node, created.node);
        assert_eq!(completed.operator != created.operator, missing_names.contains(&"operator.key"));
    }

    std::fs::remove_file(path.join("config.toml")).unwrap();
    let error = init_relay(&path, &addresses, Some(&other_path.join("operator.key"))).unwrap_err();
    assert!(error.to_string().contains("operator.key: the data directory already holds a node"), "{error}");
    std::fs::create_dir(path.join("state")).unwrap();
    let error = init_relay(&path, &addresses, None).unwrap_err();
    assert!(error.to_string().contains("state: the data directory already holds a node"), "{error}");
}

#[test]
fn creates_nothing_for_an_invalid_advertised_address() {
    let directory = tempfile::tempdir().unwrap();
    for address in ["0.0.0.0:3", "relay.invalid", "a\"b:3"] {
        let error = init_relay(directory.path(), &build_addresses(address), None).unwrap_err();
        assert!(error.to_string().contains("advertised_address"), "{error}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn uses_the_default_of_each_omitted_setting() {
    let (directory, addresses) = (tempfile::tempdir().unwrap(), build_addresses("relay.invalid:3"));
    init_relay(directory.path(), &addresses, None).unwrap();
    let path = directory.path().join("config.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, Vec::from_iter(text.lines().filter(|line| line.contains("_address = "))).join("\n")).unwrap();
    assert_eq!(read_config(directory.path()).unwrap(), RelayConfig::new(addresses));
}

#[test]
fn rejects_an_empty_data_directory_and_that_of_another_role() {
    let directory = tempfile::tempdir().unwrap();
    let get_error = || read_config(directory.path()).unwrap_err().to_string();
    assert!(get_error().contains("not a relay's data directory: it has no config.toml"));
    std::fs::write(directory.path().join("config.toml"), "consensus_listen_address = '127.0.0.1:1'").unwrap();
    assert!(get_error().contains("not a relay's data directory: it has no operator.key"));
}

#[tokio::test]
async fn refuses_fetches_after_its_hand_over() {
    let mut network = TestNetwork::start().await;
    let (mailbox, retirement) = (network.target.create_mailbox(), tokio_util::sync::CancellationToken::new());
    network.restart_relay(&mailbox.storage, |inputs| inputs.retirement = retirement.clone()).await;
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, []);
    retirement.cancel();
    let request = owner.build_fetch(&mailbox.key, gullwing_protocol::compact::TokenPrefix::MIN, 0);
    let refusal = Ok(Response::Refused(Refusal::CatchingUp));
    wait_until(async || (owner.exchange_request(&request).await == refusal).then_some(())).await;
}
