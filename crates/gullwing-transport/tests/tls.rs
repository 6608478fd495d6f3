//! TLS links on loopback.

use std::sync::Arc;

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::link::{Link, LinkProtocol, Network};
use gullwing_transport::socket::TcpSockets;
use gullwing_transport::tls::TlsNetwork;
use tokio::task::JoinHandle;

fn create_node() -> (NodeId, TlsNetwork) {
    let key = SigningKey::generate(&mut rand::rng());
    (NodeId(key.public_key()), TlsNetwork::for_node(Arc::new(TcpSockets::default()), &key))
}

async fn start_server() -> (NodeId, String, JoinHandle<Link>) {
    let (id, network) = create_node();
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let mut links = network.listen(&address, LinkProtocol::Cells).await.unwrap();
    (id, address, tokio::spawn(async move { links.next().await.unwrap() }))
}

#[tokio::test]
async fn identifies_a_node_and_not_a_client() {
    let (node_id, node) = create_node();
    let client = TlsNetwork::for_client(Arc::new(TcpSockets::default()));
    for (network, expected_peer) in [(node, Some(node_id)), (client, None)] {
        let (id, address, accepted) = start_server().await;
        let mut link = network.connect(id, &address, LinkProtocol::Cells).await.unwrap();
        link.sink.send(Bytes::from_static(b"frame")).await.unwrap();
        let mut accepted = accepted.await.unwrap();
        assert_eq!(accepted.peer, expected_peer);
        assert_eq!(accepted.stream.next().await.unwrap().unwrap(), b"frame".as_slice());
    }
}

#[tokio::test]
async fn rejects_another_identity_or_protocol() {
    let (id, address, _accepted) = start_server().await;
    let (other_id, network) = create_node();
    assert!(network.connect(other_id, &address, LinkProtocol::Cells).await.is_err());
    assert!(network.connect(id, &address, LinkProtocol::Ledger).await.is_err());
    assert!(network.connect(id, &address, LinkProtocol::Cells).await.is_ok());
}
