//! Datagram links on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::cell::MAX_CELL_LENGTH;
use gullwing_transport::datagram::DatagramEndpoint;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::socket::TcpSockets;
use gullwing_transport::tls::TlsNetwork;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::InspectReader;

const ROUND_TRIP_COUNT: usize = 200;

async fn create_node(udp_address: Option<&str>) -> (NodeId, TlsNetwork) {
    let key = SigningKey::generate(&mut rand::rng());
    let mut network = TlsNetwork::for_node(Arc::new(TcpSockets::default()), &key);
    if let Some(address) = udp_address {
        network = network.with_datagrams(DatagramEndpoint::bind(address).await.unwrap());
    }
    (NodeId(key.public_key()), network)
}

/// Forwards one connection to `target`, and returns its byte count.
async fn forward_connection(proxy: TcpListener, target: String) -> usize {
    let byte_count = AtomicUsize::new(0);
    let streams = [proxy.accept().await.unwrap().0, TcpStream::connect(target).await.unwrap()];
    let count_bytes = |bytes: &[u8]| _ = byte_count.fetch_add(bytes.len(), Ordering::Relaxed);
    let [mut near, mut far] = streams.map(|stream| InspectReader::new(stream, count_bytes));
    tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
    byte_count.load(Ordering::Relaxed)
}

/// Echoes cells on a new link, closes it, and returns how many of them TCP carried.
async fn count_tcp_cells(select_udp_address: impl FnOnce(&str) -> Option<&str>) -> usize {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let (id, listener) = create_node(select_udp_address(&address)).await;
    let (_, dialer) = create_node(Some("127.0.0.1:0")).await;
    let target = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let mut links = listener.listen(&target, LinkProtocol::Cells, None).await.unwrap();
    let byte_count = tokio::spawn(forward_connection(proxy, target));
    let (near, far) = tokio::join!(dialer.connect(id, &address, LinkProtocol::Cells), links.next());
    let (mut near, mut far) = (near.unwrap(), far.unwrap());
    for index in 0..ROUND_TRIP_COUNT {
        let cell = Bytes::from(vec![index as u8; MAX_CELL_LENGTH]);
        near.sink.send(cell.clone()).await.unwrap();
        far.sink.send(far.stream.next().await.unwrap().unwrap()).await.unwrap();
        assert_eq!(near.stream.next().await.unwrap().unwrap(), cell);
    }
    drop(near);
    assert!(!matches!(far.stream.next().await, Some(Ok(_))));
    drop(far);
    byte_count.await.unwrap() / MAX_CELL_LENGTH
}

#[tokio::test]
async fn moves_both_directions_to_udp() {
    assert!(count_tcp_cells(|address| Some(address)).await < ROUND_TRIP_COUNT);
}

#[tokio::test]
async fn stays_on_tls_if_the_peer_has_no_datagrams_or_they_do_not_arrive() {
    assert!(count_tcp_cells(|_| None).await >= 2 * ROUND_TRIP_COUNT);
    let mut unread_sockets = Vec::new();
    let cell_count = count_tcp_cells(|address| {
        unread_sockets.push(std::net::UdpSocket::bind(address).unwrap());
        Some("127.0.0.1:0")
    });
    assert!(cell_count.await >= 2 * ROUND_TRIP_COUNT);
}
