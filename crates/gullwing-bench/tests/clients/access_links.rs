//! The devices' own links are slow, lossy, filtered or down.

use std::time::Duration;

use gullwing_testnet::network::{Machine, Packet, Route};
use rand::RngExt as _;
use tokio::time::{Instant, sleep};

use crate::fixture::{TIMEOUT, run_all_seeds};

/// Asserts that messages of one and of several envelopes arrive although the datagrams of `is_dropped` do not.
fn assert_passes_filter(max_latency: Duration, is_dropped: fn(Route, usize) -> bool) {
    run_all_seeds(async |mut fixture| {
        fixture.impair_access_links(move |route, packet, transit, _| {
            if matches!(packet, Packet::Datagram { length, .. } if is_dropped(route, length)) {
                transit.copy_count = 0;
            }
        });
        for text in ["short", &"long".repeat(1000), "last"] {
            fixture.save_text(text, max_latency).await;
            fixture.assert_delivered_once(&[text]).await;
            [&fixture.alice, &fixture.bob].iter().for_each(|client| client.suspend());
        }
    });
}

#[test]
fn passes_a_filter_that_drops_every_datagram() {
    assert_passes_filter(Duration::from_millis(1500), |_, _| true);
}

#[test]
fn passes_a_filter_that_drops_incoming_datagrams() {
    assert_passes_filter(Duration::from_millis(1500), |route, _| matches!(route.destination, Machine::Client(_)));
}

#[test]
fn passes_a_path_that_drops_long_datagrams() {
    assert_passes_filter(Duration::from_secs(4), |_, length| length > 576);
}

#[test]
fn passes_a_path_that_drops_long_incoming_datagrams() {
    assert_passes_filter(Duration::from_secs(4), |route, length| {
        length > 576 && matches!(route.destination, Machine::Client(_))
    });
}

#[test]
fn uses_tcp_when_a_filter_starts_after_the_first_message() {
    run_all_seeds(async |mut fixture| {
        fixture.assert_saved_and_delivered(550).await;
        fixture.impair_access_links(|_, packet, transit, _| {
            transit.copy_count = u8::from(!matches!(packet, Packet::Datagram { .. }));
        });
        fixture.assert_saved_and_delivered(3000).await;
    });
}

#[test]
fn saves_within_four_round_trips_of_a_second() {
    run_all_seeds(async |mut fixture| {
        fixture.impair_access_links(|_, _, transit, _| transit.delay = Duration::from_millis(500));
        fixture.assert_saved_and_delivered(4000).await;
    });
}

#[test]
fn delivers_a_long_message_despite_loss_duplication_and_reordering() {
    run_all_seeds(async |mut fixture| {
        fixture.impair_access_links(|_, packet, transit, rng| {
            if matches!(packet, Packet::Datagram { .. }) {
                transit.copy_count = u8::from(rng.random_bool(0.8)) + u8::from(rng.random_bool(0.1));
                transit.delay += Duration::from_millis(rng.random_range(0..100));
            }
        });
        let text = "long".repeat(2000);
        fixture.save_text(&text, Duration::from_secs(15)).await;
        fixture.assert_delivered_once(&[&text]).await;
    });
}

#[test]
fn following_clients_complete_a_send_that_started_while_both_were_offline() {
    run_all_seeds(async |mut fixture| {
        let [_, mut events] = fixture.follow_mailboxes();
        sleep(Duration::from_secs(10)).await;
        let reconnection_time = Instant::now() + Duration::from_secs(30);
        fixture.impair_access_links(move |_, _, transit, _| {
            transit.copy_count = u8::from(Instant::now() >= reconnection_time);
        });
        fixture.save_text("text", TIMEOUT).await;
        assert_eq!(events.receive_text(TIMEOUT).await.as_deref(), Some("text"));
        assert_eq!(events.receive_text(TIMEOUT).await, None);
    });
}
