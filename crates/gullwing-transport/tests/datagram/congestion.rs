//! The congestion control and the redundancy of a client's session. Durations are simulated.

use std::time::Duration;

use futures::StreamExt as _;
use gullwing_transport::datagram::stream::REDUNDANCY_DELAY;
use gullwing_transport::link::{DatagramLink, SessionOptions};
use tokio::time::{Instant, timeout};

use crate::clients::{build_greeting, build_loss_filter, check_echo, download_frames, start_idle_session};
use crate::path::{ONE_WAY_DELAY, OPTIONS, Path, ROUND_TRIP_TIME};

async fn open_redundant_session(path: &Path) -> DatagramLink {
    let mut session = path.connect_with(SessionOptions { is_redundant: true, ..OPTIONS }, None).await.unwrap();
    session.link.stream.next().await.unwrap().unwrap();
    session
}

/// Returns the bytes that the client sends without an acknowledgement, after an idle period.
async fn measure_first_flight(path: &Path, mut session: DatagramLink) -> usize {
    assert!(timeout(Duration::from_secs(60), session.link.stream.next()).await.is_err());
    path.take_datagrams();
    assert!(timeout(ONE_WAY_DELAY, check_echo(&mut session.link, 100, 1000)).await.is_err());
    path.take_datagrams()[0].concat().len()
}

#[tokio::test(start_paused = true)]
async fn repairs_the_loss_of_any_one_datagram_of_a_redundant_exchange_without_a_round_trip() {
    for lost_index in 0..14 {
        let ((path, _guard), start) = (Path::start(build_greeting(20)).await, Instant::now());
        path.0.lock().filter = build_loss_filter(1 << lost_index);
        let mut session = open_redundant_session(&path).await;
        // The guard discards the empty frames, which make the request four segments long.
        for _ in 0..1800 {
            futures::SinkExt::feed(&mut session.link.sink, Default::default()).await.unwrap();
        }
        check_echo(&mut session.link, 1, 200).await.unwrap();
        assert!(start.elapsed() <= ROUND_TRIP_TIME * 2 + REDUNDANCY_DELAY, "lost_index={lost_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovered_segment_reduces_the_window_and_idleness_does_not_restore_it() {
    let mut flight_lengths = Vec::new();
    for loss_mask in [0, 2] {
        let (path, _guard) = Path::start(build_greeting(20)).await;
        let (mut session, start) = (open_redundant_session(&path).await, Instant::now());
        path.0.lock().filter = build_loss_filter(loss_mask);
        assert!(check_echo(&mut session.link, 4, 1000).await.unwrap() <= ROUND_TRIP_TIME + REDUNDANCY_DELAY);
        assert!(!session.loss.has_loss_since(start, Instant::now()));
        flight_lengths.push(measure_first_flight(&path, session).await);
    }
    assert!(flight_lengths[0] > 13_000 && flight_lengths[1] < 12_000, "{flight_lengths:?}");
}

#[tokio::test(start_paused = true)]
async fn sends_no_parity_once_bandwidth_is_known_to_limit_the_link() {
    for (byte_duration_us, has_parity) in [(1, true), (125, false)] {
        let ((path, _guard), mut idle_time) = (Path::start(build_greeting(20)).await, Instant::now());
        path.0.lock().filter = Box::new(move |datagram| {
            idle_time = idle_time.max(Instant::now()) + Duration::from_micros(byte_duration_us) * datagram.len() as u32;
            vec![(idle_time - Instant::now() + ONE_WAY_DELAY, datagram.to_vec())]
        });
        let mut session = open_redundant_session(&path).await;
        for _ in 0..2 {
            path.take_datagrams();
            check_echo(&mut session.link, 4, 1000).await.unwrap();
            assert!(timeout(Duration::from_secs(5), session.link.stream.next()).await.is_err());
        }
        let long_count = path.take_datagrams()[0].iter().filter(|datagram| datagram.len() > 500).count();
        assert_eq!(long_count, 4 + usize::from(has_parity));
    }
}

#[tokio::test(start_paused = true)]
async fn fills_a_fast_link_and_restarts_from_the_initial_window() {
    let (path, _guard, mut session) = start_idle_session().await;
    let duration = download_frames(&mut session.link, 5000).await.unwrap();
    assert!(duration < Duration::from_secs(2), "{duration:?}");
    assert!(check_echo(&mut session.link, 250, 1000).await.unwrap() < ROUND_TRIP_TIME * 7);
    assert!(measure_first_flight(&path, session).await <= 14_600);
}

#[tokio::test(start_paused = true)]
async fn paces_a_large_window_over_the_round_trip() {
    let (_path, _guard, mut session) = start_idle_session().await;
    download_frames(&mut session.link, 5000).await.unwrap();
    let duration = download_frames(&mut session.link, 1000).await.unwrap();
    assert!(ROUND_TRIP_TIME * 5 / 4 < duration && duration < ROUND_TRIP_TIME * 2, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn acknowledges_about_every_fourth_segment_on_a_slow_link() {
    let ((path, _guard, mut session), mut idle_time) = (start_idle_session().await, Instant::now());
    let get_transfer_time = |length: usize| Duration::from_micros(125) * length as u32;
    // The short datagrams are the client's, and do not share the queue of the guard's.
    path.0.lock().filter = Box::new(move |datagram| {
        if datagram.len() < 100 {
            return vec![(ONE_WAY_DELAY, datagram.to_vec())];
        }
        idle_time = idle_time.max(Instant::now()) + get_transfer_time(datagram.len());
        vec![(idle_time - Instant::now() + ONE_WAY_DELAY, datagram.to_vec())]
    });
    path.take_datagrams();
    let duration = download_frames(&mut session.link, 1000).await.unwrap();
    let [acknowledgements, segments] = path.take_datagrams();
    assert!(acknowledgements.len() < segments.len() / 3, "{} of {}", acknowledgements.len(), segments.len());
    assert!(duration < get_transfer_time(segments.concat().len()) + ROUND_TRIP_TIME * 2, "{duration:?}");
}
