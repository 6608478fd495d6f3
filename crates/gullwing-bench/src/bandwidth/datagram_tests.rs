//! The datagrams between a production client and its guards in each common situation, on simulated time.

use gullwing_runtime::clock::Clock as _;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use parking_lot::Mutex;

use super::tests::parse_options;
use super::*;

const RELAY_COUNT: u32 = 90;
/// A time at which a poll asks one address for the next 23 minutes.
const EVENING: Duration = Duration::from_mins(23 * 60 + 1);
/// The time after an operation for which a suspended app keeps its connections.
const SUSPENSION_DELAY: Duration = Duration::from_secs(30);

/// The datagrams that the phone has sent, and those that it has received.
type DatagramCounts = [usize; 2];

/// A suspended phone whose guards have changed since its last poll, in a network with a growing revocation log.
struct Fixture {
    fleet: Arc<Fleet>,
    phone: Client,
    peer: Client,
    counts: Arc<Mutex<DatagramCounts>>,
}

impl Fixture {
    /// Starts at `time` of the second day, after 23:00. A relay that started after its epoch had opened would cause full polls.
    async fn start(time: Duration) -> Self {
        let fleet = Fleet::start(RELAY_COUNT, 1).await.unwrap();
        fleet.start_all_relays().await;
        skip_idle_period(Instant::now() + 2 * DAY - Duration::from_mins(90)).await;
        fleet.advance_calendar(Duration::ZERO).await.unwrap();
        fleet.start_revocation_log(400_000, 1);
        advance_fleet(&fleet, Duration::from_mins(22)).await;
        let options = parse_options("--without-cover");
        let [phone, peer] = [0, 1].map(|index| create_client(&fleet, index, &options, &Arc::default()).unwrap());
        for (client, other) in [(&phone, &peer), (&peer, &phone)] {
            client.add_contact("contact", &other.get_link(None).unwrap()).unwrap();
            client.import_directory(&fleet.get_directory().encode_file()).unwrap();
            let tokens = (0..40).map(|_| get_signer(Epoch(0)).mint_token(&mut fleet.fork_rng()));
            client.import_tokens(tokens.collect()).unwrap();
        }
        let counts = Arc::<Mutex<DatagramCounts>>::default();
        let tap_counts = Arc::clone(&counts);
        fleet.datagram_network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
            let direction = [route.source, route.destination].iter().position(|&end| end == Machine::Client(0));
            if let (Packet::Datagram { .. }, Some(direction)) = (packet, direction) {
                tap_counts.lock()[direction] += 1;
            }
        });
        assert!(phone.poll(PollMode::Full, OPERATION_TIMEOUT).await.unwrap().is_complete);
        phone.suspend();
        let start_time = fleet.genesis.parameters.calendar.origin + DAY + time - Duration::from_mins(3);
        advance_fleet(&fleet, start_time.saturating_duration_since(fleet.clock.now())).await;
        phone.import_directory(&fleet.get_directory().encode_file()).unwrap();
        advance_fleet(&fleet, Duration::from_mins(3)).await;
        *counts.lock() = [0, 0];
        Self { fleet, phone, peer, counts }
    }

    /// Polls after `delay_s`, and returns the datagrams since the last call. The poll leaves the directory current.
    async fn poll_mailbox(&self, delay_s: u64, expected_count: usize) -> DatagramCounts {
        advance_fleet(&self.fleet, Duration::from_secs(delay_s)).await;
        let report = self.phone.poll(PollMode::Routine, OPERATION_TIMEOUT).await.unwrap();
        assert_eq!(report.delivered.len(), expected_count);
        assert!(delay_s < 10 || self.phone.export_directory() == self.fleet.get_directory().encode_file());
        self.take_counts().await
    }

    async fn send_to_peer(&self, delay_s: u64) -> DatagramCounts {
        advance_fleet(&self.fleet, Duration::from_secs(delay_s)).await;
        send_message(&self.fleet, &self.phone, "contact", b"text").await.unwrap();
        self.take_counts().await
    }

    async fn suspend_phone(&self) -> DatagramCounts {
        sleep(SUSPENSION_DELAY).await;
        self.phone.suspend();
        self.take_counts().await
    }

    async fn take_counts(&self) -> DatagramCounts {
        sleep(Duration::from_secs(2)).await;
        std::mem::take(&mut self.counts.lock())
    }
}

/// Waits for `duration`, and publishes the directory versions of that time.
async fn advance_fleet(fleet: &Fleet, duration: Duration) {
    skip_idle_period(Instant::now() + duration).await;
    fleet.advance_calendar(Duration::ZERO).await.unwrap();
}

#[test]
fn an_empty_poll_takes_one_datagram_each_way_and_a_handshake_one_more() {
    run_simulation(1, async {
        let fixture = Fixture::start(EVENING).await;
        assert_eq!(fixture.poll_mailbox(0, 0).await, [2, 2]);
        // The session is open until the fourth, before which both ends have forgotten it.
        for delay_s in [3, 60, 60, 300, 3] {
            assert_eq!(fixture.poll_mailbox(delay_s, 0).await, [1, 1], "delay_s={delay_s}");
        }
        assert_eq!(fixture.suspend_phone().await, [0, 0]);
        assert_eq!(fixture.poll_mailbox(800, 0).await, [1, 1]);
    });
}

#[test]
fn two_addresses_share_a_datagram_each_way() {
    run_simulation(1, async {
        let fixture = Fixture::start(DAY - Duration::from_secs(100)).await;
        assert_eq!(fixture.poll_mailbox(0, 0).await, [2, 2]);
        assert_eq!(fixture.poll_mailbox(3, 0).await, [1, 1]);
        assert_eq!(fixture.poll_mailbox(60, 0).await, [1, 1]);
        assert_eq!(fixture.suspend_phone().await, [0, 0]);
        assert_eq!(fixture.poll_mailbox(120, 0).await, [1, 1]);
    });
}

#[test]
fn a_delivery_and_a_send_stay_within_their_datagram_budgets() {
    run_simulation(1, async {
        let fixture = Fixture::start(EVENING).await;
        let mut totals = Vec::new();
        fixture.poll_mailbox(0, 0).await;
        for delay_s in [60, 900] {
            send_message(&fixture.fleet, &fixture.peer, "contact", b"text").await.unwrap();
            totals.push(fixture.poll_mailbox(delay_s, 1).await.iter().sum::<usize>());
        }
        for delay_s in [0, 15, 900] {
            totals.push(fixture.send_to_peer(delay_s).await.iter().sum());
        }
        assert!(totals.iter().zip([13, 13, 23, 16, 26]).all(|(total, budget)| *total <= budget), "{totals:?}");
    });
}

#[test]
fn the_response_acknowledges_the_receipts_of_four_envelopes() {
    run_simulation(1, async {
        let fixture = Fixture::start(EVENING).await;
        fixture.poll_mailbox(0, 0).await;
        for _ in 0..4 {
            send_message(&fixture.fleet, &fixture.peer, "contact", b"text").await.unwrap();
        }
        let counts = fixture.poll_mailbox(900, 4).await;
        assert!(counts.iter().sum::<usize>() <= 21, "counts={counts:?}");
    });
}
