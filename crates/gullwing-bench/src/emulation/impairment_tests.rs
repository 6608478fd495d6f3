//! Tests of the packet, TCP and disk models, on simulated time and without sockets.

use std::future::poll_fn;
use std::time::Duration;

use gullwing_runtime::disk::SystemDisk;
use tokio::sync::mpsc;

use super::path::{LocalEndpoint, Path};
use super::tcp_flow::TcpFlow;
use super::*;
use crate::plan::parse_hosts;
use crate::time::Time;
use crate::workload::Workload;

async fn start_emulator(events: &str) -> Arc<Emulator> {
    let workload = Workload::parse_partial(&format!("duration_s = 1e5\nevent = [{events}]")).unwrap();
    let emulator = Emulator::new(RunPlan::new(workload, parse_hosts("host.test:1").unwrap())).unwrap();
    emulator.clock.set_stages(Stages { load_start_unix_us: get_unix_time_us(), settle_start: None });
    emulator.clock.wait_until(Time::from_seconds(1.0)).await;
    emulator
}

/// Returns the paths of device 0 to and from relay 0.
async fn build_device_paths(events: &str) -> [Path; 2] {
    LocalEndpoint::new(start_emulator(events).await, Endpoint::Device(0)).build_paths(Some(Endpoint::Relay(0)))
}

/// Sends `count` IP packets of 1,000 bytes at once, and returns the delays of those that arrive.
fn draw_delays_ms(path: &Path, count: usize) -> Vec<u128> {
    let now = Instant::now();
    (0..count).filter_map(|_| path.draw_datagram_arrival(now, 972)).map(|arrival| (arrival - now).as_millis()).collect()
}

/// Returns the time that each of `count` consecutive writes of `length` bytes takes to arrive.
async fn measure_writes_ms(path: Path, count: usize, length: usize) -> Vec<u128> {
    let (writer, writes) = mpsc::channel(1);
    let (mut flow, mut durations_ms) = (TcpFlow::new(path, writes), Vec::new());
    let content: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
    for _ in 0..count {
        let (written_at, mut received) = (Instant::now(), Vec::new());
        writer.send((written_at, content.clone().into())).await.unwrap();
        while received.len() < length {
            received.extend(poll_fn(|context| flow.poll_arrival(context)).await.unwrap());
        }
        assert_eq!(received, content);
        durations_ms.push(written_at.elapsed().as_millis());
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    durations_ms
}

#[tokio::test(start_paused = true)]
async fn jitter_reorders_the_datagrams_of_the_selected_sender_only() {
    let [outbound, inbound] = build_device_paths("{kind = 'jitter', device_range = [0, 1], value = 20}").await;
    let delays_ms = draw_delays_ms(&outbound, 2000);
    assert_eq!((delays_ms.iter().min(), delays_ms.iter().max()), (Some(&75), Some(&94)));
    assert!(!delays_ms.is_sorted());
    assert_eq!(draw_delays_ms(&inbound, 100), [75; 100]);
}

#[tokio::test(start_paused = true)]
async fn overlapping_losses_are_independent_and_apply_to_the_sender() {
    let [outbound, inbound] =
        build_device_paths(&"{kind = 'loss', relay_range = [0, 1], value = 0.5},".repeat(2)).await;
    assert!((2200..2800).contains(&draw_delays_ms(&inbound, 10_000).len()));
    assert_eq!(draw_delays_ms(&outbound, 100).len(), 100);
}

#[tokio::test(start_paused = true)]
async fn an_outage_loses_the_packets_of_one_sender_to_every_receiver() {
    let emulator = start_emulator("{kind = 'burst_loss', relay_range = [0, 2], value = 0.2}").await;
    let list_losses = |device, relay| {
        let [_, path] = LocalEndpoint::new(Arc::clone(&emulator), Endpoint::Device(device)).build_paths(Some(relay));
        let times = (0..20_000).map(|step| Instant::now() + Duration::from_millis(5 * step));
        times.map(|time| path.draw_datagram_arrival(time, 1).is_none()).collect::<Vec<_>>()
    };
    let losses = list_losses(0, Endpoint::Relay(0));
    assert!((3400..4600).contains(&losses.iter().filter(|is_lost| **is_lost).count()));
    assert_eq!(losses, list_losses(1, Endpoint::Relay(0)));
    assert_ne!(losses, list_losses(0, Endpoint::Relay(1)));
}

#[tokio::test(start_paused = true)]
async fn the_lowest_bandwidth_applies_to_each_direction_and_is_shared_by_all_peers() {
    let events = [80, 800].map(|value| format!("{{kind = 'bandwidth', relay_range = [0, 1], value = {value}}}"));
    let relay = LocalEndpoint::new(start_emulator(&events.join(",")).await, Endpoint::Relay(0));
    for (device_path, relay_path) in relay.build_paths(None).iter().zip(&relay.build_paths(Some(Endpoint::Relay(1)))) {
        assert_eq!(draw_delays_ms(device_path, 2), [100, 200]);
        let delays_ms = draw_delays_ms(relay_path, 100);
        assert_eq!((delays_ms.len(), delays_ms[0], delays_ms[61]), (62, 325, 6425));
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_datagrams_in_both_directions_but_not_tcp() {
    for range in ["device_range", "relay_range"] {
        for path in build_device_paths(&format!("{{kind = 'block_udp', {range} = [0, 1]}}")).await {
            assert!(draw_delays_ms(&path, 10).is_empty());
            assert!(measure_writes_ms(path, 1, 1).await[0] <= 76);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn loss_and_jitter_delay_a_stream_without_reordering_it() {
    let [lossy, _] = build_device_paths("{kind = 'loss', device_range = [0, 1], value = 0.1}").await;
    let durations_ms = measure_writes_ms(lossy, 2000, 100).await;
    let retransmitted_count = durations_ms.iter().filter(|duration_ms| **duration_ms >= 425).count();
    assert!((120..280).contains(&retransmitted_count), "{retransmitted_count}");
    assert_eq!(durations_ms.iter().filter(|duration_ms| **duration_ms <= 76).count(), 2000 - retransmitted_count);

    // The last of 9 segments arrives after 9/10 of the jitter on average.
    let [jittery, _] = build_device_paths("{kind = 'jitter', device_range = [0, 1], value = 100}").await;
    let mean_ms = measure_writes_ms(jittery, 200, 13_000).await.iter().sum::<u128>() / 200;
    assert!((160..=170).contains(&mean_ms), "{mean_ms}");
}

#[tokio::test(start_paused = true)]
async fn a_long_write_starts_slowly_and_fills_a_limited_link() {
    let [unlimited, _] = build_device_paths("").await;
    assert!((375..380).contains(&measure_writes_ms(unlimited, 1, 100_000).await[0]));
    // With its headers the write needs 38.9 s.
    let [limited, _] = build_device_paths("{kind = 'bandwidth', device_range = [0, 1], value = 64}").await;
    let duration_ms = measure_writes_ms(limited, 1, 300_000).await[0];
    assert!((38_800..42_000).contains(&duration_ms), "{duration_ms}");
}

#[tokio::test(start_paused = true)]
async fn delays_and_serializes_the_syncs_of_the_selected_relays() {
    let emulator = start_emulator("{kind = 'slow_disk', relay_range = [0, 1], value = 40}").await;
    for (relay, expected_ms) in [(0, 120..125), (1, 0..1)] {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(SystemDisk::open(&directory.path().join("state")).unwrap());
        let disk = emulator.wrap_disk(Endpoint::Relay(relay), disk);
        let (start, [first, second]) = (Instant::now(), ["first", "second"].map(|name| disk.open_file(name).unwrap()));
        tokio::try_join!(first.sync_data(), second.sync_data(), disk.sync_directory()).unwrap();
        assert!(expected_ms.contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    }
}
