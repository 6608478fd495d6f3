//! TLS links on loopback.

use std::future::poll_fn;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::cell::Congestion;
use gullwing_transport::link::{Link, LinkProtocol, Network, SessionOptions, VersionMismatch};
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::{Sockets as _, SystemSockets};
use gullwing_transport::tls::TlsNetwork;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

fn create_node() -> (NodeId, TlsNetwork) {
    let key = SigningKey::generate(&mut rand::rng());
    (NodeId(key.public_key()), TlsNetwork::for_node(Arc::new(SystemSockets::default()), &key))
}

fn allocate_address() -> String {
    gullwing_runtime::ports::allocate_address([127, 0, 0, 1].into()).unwrap().to_string()
}

async fn start_server() -> (NodeId, String, JoinHandle<Link>) {
    let (id, network) = create_node();
    let address = allocate_address();
    let mut links = network.listen(&address, LinkProtocol::Cells, None).await.unwrap();
    (id, address, tokio::spawn(async move { links.next().await.unwrap() }))
}

#[tokio::test]
async fn identifies_a_node_and_not_a_client() {
    let (node_id, node) = create_node();
    let client = TlsNetwork::for_client(Arc::new(SystemSockets::default()));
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
    for network in [&network, &TlsNetwork::for_client(Arc::new(SystemSockets::default()))] {
        let error = network.connect(id, &address, LinkProtocol::Ledger).await.err().unwrap();
        assert_eq!(error.downcast::<VersionMismatch>().unwrap(), VersionMismatch(LinkProtocol::Ledger));
    }
    assert!(network.connect(id, &address, LinkProtocol::Cells).await.is_ok());
}

#[tokio::test]
async fn an_unspecified_address_accepts_tcp_and_udp_of_each_family_of_the_host() {
    let ((id, server), sockets) = (create_node(), SystemSockets::default());
    let port = gullwing_runtime::ports::allocate_address([0, 0, 0, 0].into()).unwrap().port();
    tokio::spawn(server.listen(&format!("0.0.0.0:{port}"), LinkProtocol::Cells, None).await.unwrap().count());
    let mut socket = sockets.bind_datagrams(&format!("0.0.0.0:{port}")).await.unwrap().unwrap();
    for host in ["127.0.0.1", "[::1]"] {
        let peer = match tokio::net::UdpSocket::bind(format!("{host}:0")).await {
            Err(_) if host == "[::1]" => continue,
            peer => peer.unwrap(),
        };
        create_node().1.connect(id, &format!("{host}:{port}"), LinkProtocol::Cells).await.unwrap();
        let peer_address = socket.resolve_address(&peer.local_addr().unwrap().to_string()).await.unwrap();
        socket.send_to(&[2], peer_address);
        socket.flush();
        peer.send_to(&[2], peer.recv_from(&mut [0]).await.unwrap().1).await.unwrap();
        let source = poll_fn(|context| socket.poll_receive(context, &mut ReadBuf::new(&mut [0]))).await.unwrap();
        assert_eq!(source, peer_address);
    }
}

#[tokio::test]
async fn greets_a_client_before_reading_the_end_of_its_handshake() {
    let (id, server) = create_node();
    let address = allocate_address();
    let greeting = Arc::new(|| Ok(Bytes::from_static(b"greeting")));
    let mut links = server.listen(&address, LinkProtocol::Cells, Some(greeting)).await.unwrap();
    let client = TlsNetwork::for_client(Arc::new(SystemSockets::default()));
    // The server is not polled after the client has sent its last handshake message.
    let mut link = tokio::select! {
        link = client.connect(id, &address, LinkProtocol::Cells) => link.unwrap(),
        _ = links.next() => panic!("the server finished its handshake first"),
    };
    let frame = tokio::time::timeout(Duration::from_secs(30), link.stream.next()).await.unwrap();
    assert_eq!(frame.unwrap().unwrap(), b"greeting".as_slice());
}

#[tokio::test]
async fn tells_a_refused_client_the_congestion_and_never_refuses_a_node() {
    for congestion in [Congestion::Mild, Congestion::Severe] {
        let ((id, server), address) = (create_node(), allocate_address());
        let greeting = Arc::new(move || Err(congestion));
        tokio::spawn(server.listen(&address, LinkProtocol::Cells, Some(greeting)).await.unwrap().count());
        let client = TlsNetwork::for_client(Arc::new(SystemSockets::default()));
        let error = client.connect(id, &address, LinkProtocol::Cells).await.err().unwrap();
        assert_eq!(error.downcast::<Congestion>().unwrap(), congestion);
        assert!(create_node().1.connect(id, &address, LinkProtocol::Cells).await.is_ok());
    }
}

#[tokio::test]
async fn sends_a_datagram_only_without_a_proxy() {
    let guard = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (address, mut buffer) = (guard.local_addr().unwrap().to_string(), [0; 1]);
    let node = build_descriptor(&SigningKey::from_seed(&[1; 32]), &address);
    let options = SessionOptions { hello_timeout: Duration::from_secs(60), is_redundant: false };
    for (socks5_proxy, expected_error) in [(Some(allocate_address()), Some(ErrorKind::Unsupported)), (None, None)] {
        let client = TlsNetwork::for_client(Arc::new(SystemSockets { socks5_proxy }));
        let error = tokio::select! {
            result = client.connect_datagrams(&node, options, None) => result.err(),
            _ = guard.recv(&mut buffer) => None,
        };
        assert_eq!(error.map(|error| error.kind()), expected_error);
    }
}

/// A relay of 0.2.0 cannot replicate with this release, so it must fail the handshake.
#[test]
fn shares_no_protocol_name_with_an_earlier_release() {
    for name in [LinkProtocol::Cells, LinkProtocol::Ledger].map(LinkProtocol::name) {
        assert!(!name.ends_with("/1") && !name.ends_with("/2"), "{name}");
    }
}

#[tokio::test]
async fn names_no_protocol_in_either_cleartext_flight() {
    let (id, address, _accepted) = start_server().await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    for network in [create_node().1, TlsNetwork::for_client(Arc::new(SystemSockets::default()))] {
        let record_flights = async {
            let (mut client, mut server) =
                (proxy.accept().await.unwrap().0, TcpStream::connect(&address).await.unwrap());
            let (mut hello, mut response) = (Vec::with_capacity(4096), Vec::with_capacity(4096));
            client.read_buf(&mut hello).await.unwrap();
            server.write_all(&hello).await.unwrap();
            server.read_buf(&mut response).await.unwrap();
            [hello, response]
        };
        let (_, flights) = tokio::join!(network.connect(id, &proxy_address, LinkProtocol::Cells), record_flights);
        for flight in flights {
            assert!(flight.len() > 100, "flight_length={}", flight.len());
            assert!(!String::from_utf8_lossy(&flight).contains("gullwing"));
        }
    }
}

/// A listener with wire version 3 responds to any other ALPN identifier with this alert.
#[tokio::test]
async fn reports_a_mismatch_with_a_listener_that_expects_the_version_in_the_hello() {
    const NO_APPLICATION_PROTOCOL_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let (listener, (id, network)) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), create_node());
    let address = listener.local_addr().unwrap().to_string();
    let refuse_hello = async {
        let mut stream = listener.accept().await.unwrap().0;
        stream.write_all(&NO_APPLICATION_PROTOCOL_ALERT).await.unwrap();
        stream
    };
    let (result, _stream) = tokio::join!(network.connect(id, &address, LinkProtocol::Cells), refuse_hello);
    assert_eq!(result.err().unwrap().downcast::<VersionMismatch>().unwrap(), VersionMismatch(LinkProtocol::Cells));
}
