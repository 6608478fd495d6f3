use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::socket::{ByteStream, DatagramChannel, DatagramSocket, Sockets as _};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _, ReadBuf};

use super::*;
use crate::plan::HostEntry;
use crate::time::Time;
use crate::workload::Workload;

struct Fixture {
    emulator: Arc<Emulator>,
    /// Device 0.
    sockets: EmulatedSockets,
    /// Relay 0, which is an echo server.
    address: String,
    byte_count: Arc<AtomicU64>,
}

async fn start_fixture(workload_text: &str) -> Fixture {
    let listener = crate::agent::bind_private_loopback().await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut reader, mut writer) = stream.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
        }
    });
    let host = HostEntry { port: address.port() - 1, ..HostEntry::from_address(address) };
    let emulator = Emulator::new(RunPlan::new(Workload::parse_partial(workload_text).unwrap(), vec![host])).unwrap();
    emulator.clock.set_stages(Stages { load_start_unix_us: get_unix_time_us(), settle_start: None });
    let byte_count = Arc::default();
    let sockets = EmulatedSockets::new(Arc::clone(&emulator), Endpoint::Device(0), Arc::clone(&byte_count));
    Fixture { emulator, sockets, address: address.to_string(), byte_count }
}

async fn exchange_byte(stream: &mut Box<dyn ByteStream>) -> std::io::Result<u8> {
    stream.write_u8(7).await?;
    stream.flush().await?;
    stream.read_u8().await
}

#[tokio::test]
async fn delays_the_handshake_and_both_directions() {
    let fixture = start_fixture("event = [{kind = 'delay', relay_range = [0, 1], value = 100}]").await;
    let mut stream = fixture.sockets.connect(&fixture.address).await.unwrap();
    let connected_at = fixture.emulator.clock.now();
    assert!(connected_at >= Time::from_seconds(0.25));
    assert_eq!(exchange_byte(&mut stream).await.unwrap(), 7);
    assert!(fixture.emulator.clock.now() - connected_at >= Duration::from_millis(250));
    assert_eq!(fixture.byte_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn is_silent_until_a_partition_ends() {
    let fixture = start_fixture("event = [{kind = 'partition', device_range = [0, 1], end_s = 0.9}]").await;
    fixture.sockets.connect(&fixture.address).await.unwrap();
    assert!(fixture.emulator.clock.now() >= Time::from_seconds(0.9));
}

#[tokio::test]
async fn breaks_connections_while_disconnected() {
    let Fixture { sockets, address, .. } = start_fixture("device_rtt_ms = 0").await;
    let mut stream = sockets.connect(&address).await.unwrap();
    sockets.disconnect();
    assert!(sockets.connect(&address).await.is_err());
    sockets.reconnect();
    assert!(exchange_byte(&mut stream).await.is_err());
    assert_eq!(exchange_byte(&mut sockets.connect(&address).await.unwrap()).await.unwrap(), 7);
}

async fn bind_relay_socket(fixture: &Fixture) -> Box<dyn DatagramSocket> {
    let sockets = fixture.emulator.build_server_host(Endpoint::Relay(0)).sockets;
    sockets.bind_datagrams(&fixture.address).await.unwrap().unwrap()
}

/// Returns the next datagram, and sends it back.
async fn echo_datagram(socket: &mut dyn DatagramSocket) -> Vec<u8> {
    let mut storage = [0; 16];
    let mut buffer = ReadBuf::new(&mut storage);
    let source = poll_fn(|context| socket.poll_receive(context, &mut buffer)).await.unwrap();
    socket.send_to(buffer.filled(), source);
    socket.flush();
    buffer.filled().to_vec()
}

async fn receive_datagram(channel: &mut dyn DatagramChannel) -> std::io::Result<Vec<u8>> {
    poll_fn(|context| channel.poll_receive(context)).await
}

#[tokio::test]
async fn delays_a_datagram_between_relays_without_its_sender() {
    let fixture = start_fixture("relay_rtt_ms = 200").await;
    let line = DelayLine::start(fixture.address.parse::<SocketAddr>().unwrap().ip(), Duration::ZERO).unwrap();
    fixture.emulator.delay_line_address.set(line.input_address).unwrap();
    let mut receiver = bind_relay_socket(&fixture).await;
    let mut servers = fixture.emulator.servers_by_address.iter();
    let (sender_address, _) = servers.find(|(_, server)| server.endpoint == Endpoint::Relay(1)).unwrap();
    let sockets = fixture.emulator.build_server_host(Endpoint::Relay(1)).sockets;
    let mut sender = sockets.bind_datagrams(sender_address).await.unwrap().unwrap();
    let (destination, sent_at) = (sender.resolve_address(&fixture.address).await.unwrap(), Instant::now());
    sender.send_to(&[2; MAX_DATAGRAM_LENGTH], destination);
    sender.flush();
    drop(sender);

    let mut storage = [0; MAX_DATAGRAM_LENGTH];
    let mut buffer = ReadBuf::new(&mut storage);
    let source = poll_fn(|context| receiver.poll_receive(context, &mut buffer)).await.unwrap();
    assert_eq!((buffer.filled(), &source.to_string()), (&[2; MAX_DATAGRAM_LENGTH][..], sender_address));
    assert!(sent_at.elapsed() >= Duration::from_millis(99));
}

#[tokio::test]
async fn delays_and_counts_datagrams_in_both_directions() {
    for workload_text in ["relay_rtt_ms = 0", "relay_rtt_ms = 50"] {
        let fixture = start_fixture(workload_text).await;
        let mut socket = bind_relay_socket(&fixture).await;
        let mut channel = fixture.sockets.connect_datagrams(&fixture.address).await.unwrap();
        let sent_at = Instant::now();
        channel.send(&[2, 3]).unwrap();
        assert_eq!(echo_datagram(&mut *socket).await, [2, 3]);
        assert!(sent_at.elapsed() >= Duration::from_millis(75));
        assert_eq!(receive_datagram(&mut *channel).await.unwrap(), [2, 3]);
        assert!(sent_at.elapsed() >= Duration::from_millis(150));

        channel.send(&[4]).unwrap();
        drop(channel);
        assert_eq!(echo_datagram(&mut *socket).await, [4]);
        assert_eq!(fixture.byte_count.load(Ordering::Relaxed), 5);
    }
}

#[tokio::test]
async fn drops_datagrams_silently_across_a_partition_and_to_a_stopped_relay() {
    let partitioned = start_fixture("device_rtt_ms = 0\nevent = [{kind = 'partition', device_range = [0, 1]}]").await;
    let mut socket = bind_relay_socket(&partitioned).await;
    tokio::spawn(async move { echo_datagram(&mut *socket).await });
    for fixture in [partitioned, start_fixture("device_rtt_ms = 0").await] {
        let mut channel = fixture.sockets.connect_datagrams(&fixture.address).await.unwrap();
        channel.send(&[2]).unwrap();
        let result = tokio::time::timeout(Duration::from_millis(200), receive_datagram(&mut *channel)).await;
        assert!(result.is_err(), "{result:?}");
    }
}

#[tokio::test]
async fn breaks_datagram_channels_while_disconnected() {
    let Fixture { sockets, address, .. } = start_fixture("").await;
    let mut channel = sockets.connect_datagrams(&address).await.unwrap();
    sockets.disconnect();
    assert!(sockets.connect_datagrams(&address).await.is_err());
    sockets.reconnect();
    assert!(channel.send(&[2]).is_err());
    assert!(receive_datagram(&mut *channel).await.is_err());
    assert!(sockets.connect_datagrams(&address).await.is_ok());
}

#[tokio::test]
async fn skews_the_selected_calendars_only() {
    let Fixture { emulator, .. } =
        start_fixture("event = [{kind = 'clock_skew', device_range = [0, 1], value = -24}]").await;
    let calendar = emulator.plan.build_parameters().calendar;
    let epochs = [0, 1].map(|device| calendar.get_epoch(emulator.build_clock(Endpoint::Device(device)).now()).0);
    assert_eq!(epochs, [99, 100]);
    assert_eq!([43_199.999, 43_200.0].map(|time_s| emulator.plan.get_epoch(Time::from_seconds(time_s)).0), [100, 101]);
}
