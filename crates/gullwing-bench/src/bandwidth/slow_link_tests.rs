//! The duration and the IP bytes of a long send and of a backlog, over a datagram session on a slow link.

use gullwing_testnet::network::{Machine, Packet, Route, Transit};

use super::tests::parse_options;
use super::*;

const UDP_AND_IP_HEADER_LENGTH: u64 = 28;

struct Fixture {
    fleet: Arc<Fleet>,
    meter: Arc<DeviceMeter>,
    phone: Client,
    peer: Client,
}

impl Fixture {
    async fn start(seed: u64) -> Self {
        let (fleet, meter) = (Fleet::start(60, seed).await.unwrap(), Arc::default());
        fleet.advance_calendar(DAY / 2).await.unwrap();
        let (phone, peer) = create_clients(&fleet, &parse_options(""), &meter, 60).unwrap();
        phone.import_directory(&fleet.get_directory().encode_file()).unwrap();
        phone.refill_tokens().await.unwrap();
        phone.suspend();
        Self { fleet, meter, phone, peer }
    }

    /// Gives each relay a delay of up to `max_delay_ms` towards the others.
    fn set_relay_delays(&self, max_delay_ms: u64) {
        let (mut delays, mut rng) = (BTreeMap::new(), self.fleet.fork_rng());
        self.fleet.datagram_network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
            if matches!([route.source, route.destination], [Machine::Relay(_), Machine::Relay(_)])
                && !transit.delay.is_zero()
            {
                let delay_ms = delays.entry(route.source).or_insert_with(|| rng.random_range(0..=max_delay_ms));
                transit.delay = Duration::from_millis(*delay_ms);
            }
        });
    }

    /// Returns the duration and the IP bytes of `operation`, with the phone behind a link of `bit_rate` each way.
    async fn measure_operation(&self, bit_rate: u32, round_trip_ms: u64, operation: impl Future) -> (Duration, u64) {
        // The link shapes only datagrams, so a fallback to TCP would win every race.
        self.meter.is_tcp_blocked.store(true, Ordering::Relaxed);
        let mut idle_times = [Instant::now(); 2];
        self.fleet.datagram_network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if let Packet::Datagram { length, .. } = packet
                && let Some(index) = [route.source, route.destination].iter().position(|&end| end == Machine::Client(0))
            {
                let transfer_time = Duration::from_secs(8 * (length as u64 + UDP_AND_IP_HEADER_LENGTH)) / bit_rate;
                idle_times[index] = idle_times[index].max(Instant::now()) + transfer_time;
                transit.delay = idle_times[index] - Instant::now() + Duration::from_millis(round_trip_ms / 2);
            }
        });
        self.meter.take_bytes_by_kind();
        self.meter.datagram_count.store(0, Ordering::Relaxed);
        let start = Instant::now();
        operation.await;
        let (bytes_by_kind, datagram_count) = (self.meter.take_bytes_by_kind(), &self.meter.datagram_count);
        let header_bytes = datagram_count.load(Ordering::Relaxed) * UDP_AND_IP_HEADER_LENGTH;
        let result = (start.elapsed(), header_bytes + bytes_by_kind.values().sum::<u64>());
        println!("{result:?}: {bytes_by_kind:?}");
        result
    }
}

#[test]
fn sends_60_kb_at_64_kbit_s_within_45_s_and_its_byte_budget() {
    let measure_send = async |seed, round_trip_ms| {
        let fixture = Fixture::start(seed).await;
        fixture.set_relay_delays(1);
        let send = async {
            send_message(&fixture.fleet, &fixture.phone, "contact-0", &[0; 60_000]).await.unwrap();
            fixture.phone.refill_tokens().await.unwrap();
        };
        fixture.measure_operation(64_000, round_trip_ms, send).await
    };
    let cases = (0..).zip([50, 150, 300, 700]);
    let results: Vec<_> = cases.map(|(seed, time)| run_simulation(seed, measure_send(seed, time))).collect();
    // The message has 59 envelopes.
    assert!(results.iter().all(|&(duration, bytes)| duration.as_secs() < 45 && bytes <= 59 * 5_473), "{results:?}");
}

/// The budget is for the median, because a receipt that anti-entropy overtakes is sent again with its manifest.
#[test]
fn one_poll_receives_60_messages_at_32_kbit_s_within_100_s_and_its_byte_budget() {
    let measure_poll = async |seed, max_relay_delay_ms| {
        let fixture = Fixture::start(seed).await;
        for _ in 0..60 {
            send_message(&fixture.fleet, &fixture.peer, "phone", b"text").await.unwrap();
        }
        fixture.set_relay_delays(max_relay_delay_ms);
        let poll = async {
            let report = fixture.phone.poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
            assert_eq!((report.delivered.len(), report.is_complete), (60, true), "seed={seed}");
        };
        fixture.measure_operation(32_000, 800, poll).await
    };
    let cases = (0..12).zip([1, 150].into_iter().cycle());
    let mut results: Vec<_> = cases.map(|(seed, delay)| run_simulation(seed, measure_poll(seed, delay))).collect();
    results.sort_by_key(|&(_, bytes)| bytes);
    assert!(results.iter().all(|(duration, _)| duration.as_secs() < 100), "{results:?}");
    assert!(results[results.len() / 2].1 <= 365_000, "{results:?}");
}
