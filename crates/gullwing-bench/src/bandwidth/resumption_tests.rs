//! A production client's use of tickets with production relays, on simulated time.

use gullwing_testnet::network::{Machine, Packet, Route, Transit};

use super::tests::parse_options;
use super::*;

/// A phone that has sent one message, at 23:30, when the next epoch's guards are already in use.
struct Fixture {
    fleet: Arc<Fleet>,
    meter: Arc<DeviceMeter>,
    phone: Client,
}

impl Fixture {
    async fn start() -> Self {
        let (fleet, meter) = (Fleet::start(60, 1).await.unwrap(), Arc::default());
        fleet.advance_calendar(DAY - Duration::from_mins(30)).await.unwrap();
        let options = parse_options("");
        let phone = create_client(&fleet, 0, &options, &meter).unwrap();
        let peer = create_client(&fleet, 1, &options, &Arc::default()).unwrap();
        phone.add_contact("peer", &peer.get_link(None).unwrap()).unwrap();
        phone.import_directory(&fleet.get_directory().encode_file()).unwrap();
        phone.import_tokens((0..10).map(|_| get_signer(Epoch(0)).mint_token(&mut fleet.fork_rng())).collect()).unwrap();
        let fixture = Self { fleet, meter, phone };
        assert_eq!(fixture.measure_send().await.1, 0);
        fixture
    }

    /// Applies `impair_packet` to the packets from the first guard to which the phone sends more than a hello: its puts,
    /// or the padding with which it awaits the greeting.
    fn impair_resumed_guard(&self, impair_packet: fn(&mut Transit)) {
        let mut resumed_guard = None;
        self.fleet.datagram_network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if route.source == Machine::Client(0) && matches!(packet, Packet::Datagram { length: 250.., .. }) {
                resumed_guard.get_or_insert(route.destination);
            }
            if resumed_guard == Some(route.source) {
                impair_packet(transit);
            }
        });
    }

    /// Sends a message without an open connection. Returns the duration and the number of resumed connections.
    async fn measure_send(&self) -> (Duration, u64) {
        self.fleet.start_storage(self.phone.list_contacts().unwrap()[0].link.unwrap().mailbox()).await;
        let start = Instant::now();
        send_message(&self.fleet, &self.phone, "peer", b"text").await.unwrap();
        let duration = start.elapsed();
        self.phone.suspend();
        sleep(Duration::from_secs(20)).await;
        (duration, self.meter.resumption_count.swap(0, Ordering::Relaxed))
    }
}

fn run_with_fixture(test: impl AsyncFn(Fixture)) {
    run_simulation(1, async { test(Fixture::start().await).await });
}

#[test]
fn a_send_resumes_with_one_guard_in_one_round_trip_until_the_guards_change() {
    run_with_fixture(async |fixture| {
        fixture.meter.connection_count.store(0, Ordering::Relaxed);
        let (duration, resumption_count) = fixture.measure_send().await;
        assert!(duration < Duration::from_millis(290), "{duration:?}");
        assert_eq!((resumption_count, fixture.meter.connection_count.load(Ordering::Relaxed)), (1, 1));
        fixture.fleet.advance_calendar(DAY).await.unwrap();
        assert_eq!(fixture.measure_send().await.1, 1);
        fixture.fleet.advance_calendar(2 * DAY - Duration::from_hours(1)).await.unwrap();
        assert_eq!([fixture.measure_send().await.1, fixture.measure_send().await.1], [0, 1]);
    });
}

#[test]
fn a_restarted_guard_is_not_replaced_for_its_lost_ticket() {
    run_with_fixture(async |fixture| {
        let guards = std::mem::take(&mut *fixture.fleet.guards.lock());
        fixture.fleet.stop_other_relays(fixture.phone.list_contacts().unwrap()[0].link.unwrap().mailbox());
        for &guard in &guards {
            fixture.fleet.start_relay(guard).await;
        }
        sleep(Duration::from_secs(10)).await;
        let (duration, resumption_count) = fixture.measure_send().await;
        assert!(duration < Duration::from_millis(900) && resumption_count == 1, "{duration:?}, {resumption_count}");
        assert!(fixture.fleet.guards.lock().is_subset(&guards));
        assert_eq!(fixture.measure_send().await.1, 1);
    });
}

#[test]
fn an_offline_phone_seals_nothing_and_one_that_cannot_know_it_seals_one_message() {
    for (outage, expected_token_count) in [(Outage::Refusing, 9), (Outage::Silent, 8)] {
        run_with_fixture(async |Fixture { meter, phone, .. }| {
            meter.outage.send_replace(Some(outage));
            for _ in 0..3 {
                let sends = [(); 2].map(|()| phone.send("peer", b"text", Duration::from_secs(2)));
                for report in futures::future::try_join_all(sends).await.unwrap() {
                    assert_eq!(report.status, SendStatus::Pending);
                }
                phone.suspend();
            }
            assert_eq!(phone.count_tokens().unwrap(), expected_token_count, "{outage:?}");
        });
    }
}

#[test]
fn a_resumed_send_with_an_old_directory_has_a_spare_guard() {
    run_with_fixture(async |fixture| {
        fixture.fleet.advance_calendar(DAY - Duration::from_mins(25)).await.unwrap();
        fixture.impair_resumed_guard(|transit| transit.copy_count = 0);
        let (duration, resumption_count) = fixture.measure_send().await;
        assert!(duration < Duration::from_millis(550) && resumption_count == 1, "{duration:?}, {resumption_count}");
    });
}

#[test]
fn a_resumed_send_updates_its_directory_although_the_spare_guard_responds_first() {
    run_with_fixture(async |fixture| {
        fixture.fleet.advance_calendar(DAY - Duration::from_mins(25)).await.unwrap();
        fixture.impair_resumed_guard(|transit| transit.delay += Duration::from_millis(60));
        send_message(&fixture.fleet, &fixture.phone, "peer", b"text").await.unwrap();
        sleep(BACKGROUND_TIME).await;
        assert!(fixture.phone.export_directory() == fixture.fleet.get_directory().encode_file());
    });
}

#[test]
fn the_hedge_of_a_send_resumes_with_the_spare_guard() {
    run_with_fixture(async |fixture| {
        let mut resumed_guard = None;
        fixture.fleet.datagram_network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if route.source == Machine::Client(0) && matches!(packet, Packet::Datagram { length: 1000.., .. }) {
                resumed_guard.get_or_insert(route.destination);
            }
            if resumed_guard == Some(route.source) && route.destination != Machine::Client(0) {
                transit.copy_count = 0;
            }
        });
        let (duration, resumption_count) = fixture.measure_send().await;
        assert!(duration < Duration::from_millis(850) && resumption_count == 2, "{duration:?}, {resumption_count}");
    });
}

#[test]
fn a_send_resumes_with_the_spare_of_a_guard_that_has_failed() {
    for has_open_session in [false, true] {
        run_with_fixture(async |fixture| {
            if has_open_session {
                send_message(&fixture.fleet, &fixture.phone, "peer", b"text").await.unwrap();
                sleep(Duration::from_secs(5)).await;
            }
            fixture.impair_resumed_guard(|transit| transit.copy_count = 0);
            let (duration, resumption_count) = fixture.measure_send().await;
            let case = format!("has_open_session={has_open_session}, duration={duration:?}");
            assert!(duration < Duration::from_millis(520) && resumption_count == 2, "{case}, {resumption_count}");
        });
    }
}

#[test]
fn a_send_with_tickets_falls_back_to_tcp_once_datagrams_are_blocked() {
    run_with_fixture(async |fixture| {
        fixture.fleet.datagram_network.add_tap(|route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if route.source == Machine::Client(0) && matches!(packet, Packet::Datagram { .. }) {
                transit.copy_count = 0;
            }
        });
        let (duration, _) = fixture.measure_send().await;
        assert!(duration < Duration::from_millis(1050), "{duration:?}");
    });
}
