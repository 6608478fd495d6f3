use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use gullwing_transport::socket::{ByteStream, Sockets as _};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::TcpListener;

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
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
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

#[tokio::test]
async fn skews_the_selected_calendars_only() {
    let Fixture { emulator, .. } =
        start_fixture("event = [{kind = 'clock_skew', device_range = [0, 1], value = -24}]").await;
    let calendar = emulator.plan.build_parameters().calendar;
    let epochs = [0, 1].map(|device| calendar.get_epoch(emulator.build_clock(Endpoint::Device(device)).now()).0);
    assert_eq!(epochs, [99, 100]);
    assert_eq!([43_199.999, 43_200.0].map(|time_s| emulator.plan.get_epoch(Time::from_seconds(time_s)).0), [100, 101]);
}
