//! Sessions between a client and its guard. Durations are simulated.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _, TryStreamExt as _, stream};
use gullwing_protocol::revocation_log::LogSuffix;
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::{Cell, Congestion, MAX_CELL_LENGTH, MAX_GREETING_LENGTH, RelaySet};
use gullwing_transport::datagram::MAX_CLIENT_DATAGRAM_LENGTH;
use gullwing_transport::datagram::stream::{DEFAULT_RESPONSE_WAIT, PathSummary, ReliableStream, SegmentBudget};
use gullwing_transport::link::{DatagramLink, Greeting, Link, SessionOptions};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::path::{CLOSE_REQUEST, DOWNLOAD_REQUEST, Filter, ONE_WAY_DELAY, OPTIONS, Path, ROUND_TRIP_TIME};

/// The retransmission timeout after one round-trip sample (RFC 6298).
const TCP_TIMEOUT: Duration = ROUND_TRIP_TIME.saturating_mul(3);
pub const OTHER_ADDRESS: ([u8; 4], u16) = ([192, 0, 2, 2], 2);

pub fn build_greeting(length: usize) -> Greeting {
    Arc::new(move || Ok(vec![7; length].into()))
}

/// Drops the datagrams, counted in both directions from now, whose bits are set in `mask`.
pub fn build_loss_filter(mut mask: u64) -> Filter {
    Box::new(move |datagram| {
        let is_lost = mask & 1 == 1;
        mask >>= 1;
        vec![(ONE_WAY_DELAY, datagram.to_vec()); usize::from(!is_lost)]
    })
}

pub async fn open_session(path: &Path) -> DatagramLink {
    let mut session = path.connect_client().await.unwrap();
    assert_eq!(session.link.stream.next().await.unwrap().unwrap()[0], 7);
    session
}

/// Returns a session in which everything is acknowledged.
pub async fn start_idle_session() -> (Path, JoinSet<()>, DatagramLink) {
    let (path, guard) = Path::start(build_greeting(20)).await;
    let mut session = open_session(&path).await;
    check_echo(&mut session.link, 1, 9).await.unwrap();
    assert!(timeout(Duration::from_secs(20), session.link.stream.next()).await.is_err());
    (path, guard, session)
}

/// Sends distinct frames, checks that they return in order, and returns the duration.
pub async fn check_echo(link: &mut Link, frame_count: usize, length: usize) -> io::Result<Duration> {
    let (frames, start): (Vec<Bytes>, _) =
        ((0..frame_count).map(|index| vec![index as u8; length].into()).collect(), Instant::now());
    let mut source = stream::iter(frames.clone()).map(Ok);
    let ((), echoes) = tokio::try_join!(
        link.sink.send_all(&mut source),
        link.stream.by_ref().take(frame_count).try_collect::<Vec<_>>()
    )?;
    assert_eq!(echoes, frames);
    Ok(start.elapsed())
}

/// Has the guard send `frame_count` frames of 1,000 bytes, and returns the duration.
pub async fn download_frames(link: &mut Link, frame_count: u16) -> io::Result<Duration> {
    let start = Instant::now();
    link.sink.send([DOWNLOAD_REQUEST, &frame_count.to_le_bytes()].concat().into()).await?;
    let frames = link.stream.by_ref().try_filter(|frame| std::future::ready(frame.len() == 1000));
    assert_eq!(frames.take(frame_count.into()).try_collect::<Vec<_>>().await?.len(), usize::from(frame_count));
    Ok(start.elapsed())
}

fn list_datagram_lengths(path: &Path) -> Vec<usize> {
    let state = path.0.lock();
    state.client_datagrams.iter().chain(state.guard_datagrams.values().flatten()).map(Vec::len).collect()
}

#[tokio::test(start_paused = true)]
async fn responds_to_a_request_in_two_round_trips_and_four_datagrams() {
    let ((path, _guard), start) = (Path::start(build_greeting(20)).await, Instant::now());
    let mut session = open_session(&path).await;
    check_echo(&mut session.link, 1, 1000).await.unwrap();
    assert_eq!((start.elapsed(), session.round_trip_time), (ROUND_TRIP_TIME * 2, ROUND_TRIP_TIME));
    assert!(!session.loss.has_loss_since(start, Instant::now()));
    assert!(timeout(Duration::from_secs(60), session.link.stream.next()).await.is_err());
    drop(session);
    sleep(Duration::from_secs(600)).await;
    assert_eq!(list_datagram_lengths(&path).len(), 4);
}

#[tokio::test(start_paused = true)]
async fn an_idle_session_ends_without_a_packet_at_the_client_and_then_at_the_guard() {
    let (path, _guard, mut session) = start_idle_session().await;
    let start = Instant::now();
    check_echo(&mut session.link, 1, 9).await.unwrap();
    let request = path.take_datagrams()[0].pop().unwrap();
    assert!(session.link.stream.next().await.is_none());
    assert_eq!(start.elapsed().as_secs(), 90);
    drop(session);
    // A guard ignores a replay, and resets a session that it does not have.
    for (delay_s, expected_count) in [(8, 0), (8, 1)] {
        sleep(Duration::from_secs(delay_s)).await;
        let client_address = path.0.lock().client_address;
        path.send_from(client_address, request.clone());
        sleep(ROUND_TRIP_TIME).await;
        assert_eq!(path.take_datagrams().map(|datagrams| datagrams.len()), [0, expected_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_leaves_during_a_download_stops_it() {
    let (path, _guard, mut session) = start_idle_session().await;
    assert!(timeout(ROUND_TRIP_TIME * 5 / 2, download_frames(&mut session.link, 500)).await.is_err());
    drop(session);
    sleep(ROUND_TRIP_TIME).await;
    path.take_datagrams();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(path.take_datagrams().map(|datagrams| datagrams.len()), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_guard_acknowledges_an_unanswered_request_after_the_wait_that_its_client_has_chosen() {
    for (wait_ms, expected_ms) in [(100, 100), (450, 450), (5000, 1000)] {
        let (path, _guard, mut session) = start_idle_session().await;
        path.take_datagrams();
        session.loss.limit_response_wait(Duration::from_millis(wait_ms));
        // The guard discards an empty frame.
        session.link.sink.send(Bytes::new()).await.unwrap();
        for (duration_ms, expected_counts) in [(74 + expected_ms, [1, 0]), (200, [0, 1])] {
            assert!(timeout(Duration::from_millis(duration_ms), session.link.stream.next()).await.is_err());
            assert_eq!(path.take_datagrams().map(|datagrams| datagrams.len()), expected_counts, "wait_ms={wait_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_next_request_acknowledges_a_short_flight_of_responses() {
    let (path, _guard, mut session) = start_idle_session().await;
    for (frame_count, has_acknowledgement) in [(2, false), (7, false), (1, false), (11, true)] {
        path.take_datagrams();
        download_frames(&mut session.link, frame_count).await.unwrap();
        assert!(timeout(Duration::from_secs(60), session.link.stream.next()).await.is_err());
        let [requests, responses] = path.take_datagrams();
        assert_eq!(requests.len() > 1, has_acknowledgement, "frame_count={frame_count}");
        assert!(responses.len() <= frame_count.into(), "frame_count={frame_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn repairs_any_losses_in_a_short_flight_of_responses_without_another_request() {
    for loss_mask in 0..256 {
        let (path, _guard, mut session) = start_idle_session().await;
        path.0.lock().filter = build_loss_filter(loss_mask);
        let result = timeout(Duration::from_secs(120), download_frames(&mut session.link, 4)).await;
        // A session ends after 20 s without an acknowledgement.
        assert!(result.is_ok_and(|result| result.is_ok() || loss_mask.count_ones() > 5), "loss_mask={loss_mask:#b}");
    }
}

#[test]
fn repairs_the_loss_of_a_response_that_follows_the_acknowledgement_of_its_request() {
    let (path, start) = (PathSummary { round_trip_time: ROUND_TRIP_TIME, is_bandwidth_limited: false }, Instant::now());
    let mut client = ReliableStream::for_client(path, false, start);
    let mut guard = ReliableStream::for_guard(ROUND_TRIP_TIME, SegmentBudget::new(0), start);
    let transfer_packets = |source: &mut ReliableStream, destination: &mut ReliableStream, now| {
        while let Some(packet) = source.poll_packet(1000, now).unwrap() {
            let mut content = Vec::new();
            packet.encode(&mut content);
            destination.handle_packet(&content, now).unwrap();
        }
    };
    client.write_frame(b"request").unwrap();
    // An earlier response crosses the request.
    guard.write_frame(&[]).unwrap();
    let mut earlier_response = Vec::new();
    guard.poll_packet(1000, start).unwrap().unwrap().encode(&mut earlier_response);
    transfer_packets(&mut client, &mut guard, start);
    client.handle_packet(&earlier_response, start).unwrap();
    for time_ms in 0..1000 {
        let now = start + Duration::from_millis(time_ms);
        if time_ms == 300 {
            guard.write_frame(b"response").unwrap();
            assert!(guard.poll_packet(1000, now).unwrap().is_some());
        }
        transfer_packets(&mut client, &mut guard, now);
        transfer_packets(&mut guard, &mut client, now);
    }
    assert_eq!(client.read_frame().unwrap().as_deref(), Some(&b"response"[..]));
}

#[test]
fn acknowledges_up_to_seven_requests_with_their_first_response_and_three_on_a_slow_link() {
    for (is_bandwidth_limited, request_count, expected_delay) in [
        (false, 1, DEFAULT_RESPONSE_WAIT),
        (false, 7, DEFAULT_RESPONSE_WAIT),
        (false, 8, Duration::ZERO),
        (true, 3, DEFAULT_RESPONSE_WAIT),
        (true, 4, Duration::ZERO),
    ] {
        let (path, now) = (PathSummary { round_trip_time: ROUND_TRIP_TIME, is_bandwidth_limited }, Instant::now());
        let mut client = ReliableStream::for_client(path, false, now);
        let mut guard = ReliableStream::for_guard(ROUND_TRIP_TIME, SegmentBudget::new(0), now);
        (0..request_count).for_each(|_| client.write_frame(&[0; 900]).unwrap());
        while let Some(packet) = client.poll_packet(1000, now).unwrap() {
            let mut content = Vec::new();
            packet.encode(&mut content);
            guard.handle_packet(&content, now).unwrap();
        }
        assert_eq!(guard.get_deadline(now), Some(now + expected_delay), "request_count={request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn repairs_the_loss_of_any_one_datagram_within_the_time_of_a_tcp_timeout() {
    for (frame_count, lost_index) in
        [1, 5].into_iter().flat_map(|count| (0..3 + 2 * count).map(move |index| (count, index)))
    {
        let ((path, _guard), start) = (Path::start(build_greeting(20)).await, Instant::now());
        path.0.lock().filter = build_loss_filter(1 << lost_index);
        let mut session = open_session(&path).await;
        check_echo(&mut session.link, frame_count, 1100).await.unwrap();
        let delay = start.elapsed() - ROUND_TRIP_TIME * 2;
        assert!(delay < TCP_TIMEOUT, "frame_count={frame_count} lost_index={lost_index}: {delay:?}");
        assert_eq!(session.round_trip_time, ROUND_TRIP_TIME);
        assert!(lost_index != 2 || session.loss.has_loss_since(start, Instant::now()));
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_lost_segment_as_a_loss_but_not_jitter_or_a_lost_acknowledgement() {
    for (delay_ms, is_loss) in [(Some(20), false), (None, true)] {
        let ((path, _guard, mut session), mut indexes) = (start_idle_session().await, 0..);
        path.0.lock().filter = Box::new(move |datagram| {
            let delay_ms = if indexes.next() == Some(1) { delay_ms } else { Some(0) };
            Vec::from_iter(
                delay_ms.map(|delay_ms| (ONE_WAY_DELAY + Duration::from_millis(delay_ms), datagram.to_vec())),
            )
        });
        let start = Instant::now();
        download_frames(&mut session.link, 3).await.unwrap();
        assert_eq!(session.loss.has_loss_since(start, Instant::now()), is_loss);
    }
    let ((path, _guard, mut session), start) = (start_idle_session().await, Instant::now());
    path.0.lock().filter = build_loss_filter(0b100);
    // The guard discards the empty frames, which fill two segments.
    session.link.sink.send_all(&mut stream::repeat(Bytes::new()).take(900).map(Ok)).await.unwrap();
    assert!(timeout(Duration::from_secs(1), session.link.stream.next()).await.is_err());
    assert!(!session.loss.has_loss_since(start, Instant::now()));
}

#[tokio::test(start_paused = true)]
async fn repairs_a_redundant_flight_that_is_lost_with_its_parity_without_a_timeout() {
    let (path, _guard) = Path::start(build_greeting(20)).await;
    let mut session = path.connect_with(SessionOptions { is_redundant: true, ..OPTIONS }, None).await.unwrap();
    session.link.stream.next().await.unwrap().unwrap();
    path.0.lock().filter = build_loss_filter(0b11111);
    let duration = check_echo(&mut session.link, 4, 1000).await.unwrap();
    assert!(duration < ROUND_TRIP_TIME * 3, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn delivers_every_frame_once_and_in_order_despite_loss_repetition_and_reordering() {
    for (seed, loss_probability) in [0.0, 0.02, 0.1, 0.2].repeat(5).into_iter().enumerate() {
        let ((path, _guard), mut rng) = (Path::start(build_greeting(20)).await, StdRng::seed_from_u64(seed as u64));
        path.0.lock().filter = Box::new(move |datagram| {
            let copy_count = usize::from(!rng.random_bool(loss_probability)) + usize::from(rng.random_bool(0.02));
            (0..copy_count).map(|_| (ONE_WAY_DELAY.mul_f64(rng.random_range(1.0..1.2)), datagram.to_vec())).collect()
        });
        check_echo(&mut open_session(&path).await.link, 200, MAX_CELL_LENGTH).await.unwrap();
        let lengths = list_datagram_lengths(&path);
        assert!(lengths.iter().all(|&length| length <= MAX_CLIENT_DATAGRAM_LENGTH));
        let overhead = lengths.iter().sum::<usize>() as f64 / (400 * MAX_CELL_LENGTH) as f64;
        assert!(overhead < 1.1 + 3.0 * loss_probability, "overhead={overhead}");
    }
}

#[tokio::test(start_paused = true)]
async fn fills_a_link_of_50_kilobits_per_second_with_a_buffer_of_ten_packets() {
    const BYTE_DURATION: Duration = Duration::from_micros(160);
    let ((path, _guard), mut idle_time) = (Path::start(build_greeting(20)).await, Instant::now());
    path.0.lock().filter = Box::new(move |datagram| {
        let end_time = idle_time.max(Instant::now()) + BYTE_DURATION * datagram.len() as u32;
        if end_time > Instant::now() + Duration::from_secs(2) {
            return Vec::new();
        }
        idle_time = end_time;
        vec![(end_time - Instant::now() + ONE_WAY_DELAY, datagram.to_vec())]
    });
    let duration = check_echo(&mut open_session(&path).await.link, 200, 1000).await.unwrap();
    let utilization = (BYTE_DURATION * 400_000).div_duration_f64(duration);
    assert!(utilization > 0.8, "utilization={utilization}");
    let sent_length = list_datagram_lengths(&path).iter().sum::<usize>();
    assert!(sent_length < 600_000, "sent_length={sent_length}");
}

#[tokio::test(start_paused = true)]
async fn backs_off_and_fails_when_nothing_is_acknowledged() {
    let (path, _guard, mut session) = start_idle_session().await;
    let previous_count = list_datagram_lengths(&path).len();
    path.0.lock().filter = build_loss_filter(u64::MAX);
    assert_eq!(check_echo(&mut session.link, 100, 1000).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert!(list_datagram_lengths(&path).len() - previous_count < 12 + 10);
}

#[tokio::test(start_paused = true)]
async fn follows_a_new_port_at_once_and_ignores_a_replay_from_another() {
    let (path, _guard, mut session) = start_idle_session().await;
    path.0.lock().client_address.set_port(2);
    let replay_request = async {
        sleep(ONE_WAY_DELAY + Duration::from_millis(1)).await;
        let request = path.0.lock().client_datagrams.last().unwrap().clone();
        path.send_from(SocketAddr::from(([192, 0, 2, 1], 3)), request);
    };
    assert_eq!(tokio::join!(check_echo(&mut session.link, 1, 9), replay_request).0.unwrap(), ROUND_TRIP_TIME);
    session.link.sink.send(CLOSE_REQUEST.into()).await.unwrap();
    assert!(session.link.stream.next().await.is_none());
    assert_eq!(path.0.lock().guard_datagrams.keys().map(SocketAddr::port).collect::<Vec<_>>(), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn fails_in_one_round_trip_after_a_restart_of_the_guard_or_a_change_of_ip_address() {
    for is_restart in [false, true] {
        let (path, _guard, mut session) = start_idle_session().await;
        let _new_guard = match is_restart {
            true => path.start_guard(build_greeting(20)).await,
            false => {
                path.0.lock().client_address = OTHER_ADDRESS.into();
                JoinSet::new()
            }
        };
        let start = Instant::now();
        assert_eq!(check_echo(&mut session.link, 1, 9).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        assert_eq!(start.elapsed(), ROUND_TRIP_TIME);
    }
}

#[tokio::test(start_paused = true)]
async fn ends_the_stream_when_the_guard_closes_the_link() {
    let (_path, _guard, mut session) = start_idle_session().await;
    session.link.sink.send(CLOSE_REQUEST.into()).await.unwrap();
    assert!(session.link.stream.next().await.is_none());
}

#[tokio::test(start_paused = true)]
async fn reports_a_refusal_and_rejects_another_identity() {
    let (path, _guard) = Path::start(Arc::new(|| Err(Congestion::Severe))).await;
    assert_eq!(path.connect_client().await.err().unwrap().downcast::<Congestion>().unwrap(), Congestion::Severe);
    let _guard = path.start_guard(build_greeting(20)).await;
    let error = path.connect_to_identity(&SigningKey::from_seed(&[2; 32]), OPTIONS, None).await.err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
}

#[tokio::test(start_paused = true)]
async fn rejects_a_flight_whose_greeting_was_cut_off() {
    const FLIGHT_LENGTH_OFFSET: usize = 10;
    let ((path, _guard), mut numbers) = (Path::start(build_greeting(20)).await, 0..);
    path.0.lock().filter = Box::new(move |datagram| {
        let mut copy = datagram.to_vec();
        copy[FLIGHT_LENGTH_OFFSET] -= u8::from(numbers.next() == Some(1));
        vec![(ONE_WAY_DELAY, copy)]
    });
    assert_eq!(path.connect_client().await.err().unwrap().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test(start_paused = true)]
async fn sends_an_unvalidated_address_at_most_three_times_its_bytes() {
    let silent_relays = RelaySet::default();
    let status = Cell::Status {
        time: Timestamp(0),
        directory_version: 0,
        queueing_delay_ms: 0,
        silent_relays,
        revocations: None,
    };
    let max_status_length = status.encode().len() + RelaySet::MAX_LENGTH + LogSuffix::MAX_OVERHEAD_LENGTH;
    for (greeting_length, round_trip_count) in
        [(20, 1), (max_status_length, 1), (MAX_GREETING_LENGTH, 1), (MAX_GREETING_LENGTH + 1, 2), (MAX_CELL_LENGTH, 2)]
    {
        let ((path, _guard), start) = (Path::start(build_greeting(greeting_length)).await, Instant::now());
        let mut session = path.connect_client().await.unwrap();
        assert_eq!(session.link.stream.next().await.unwrap().unwrap().len(), greeting_length);
        assert_eq!(start.elapsed(), ROUND_TRIP_TIME * round_trip_count);
        check_echo(&mut session.link, 1, 1).await.unwrap();
        let datagrams = path.0.lock().client_datagrams.clone();
        for datagram in datagrams.iter().flat_map(|datagram| [&datagram[..], &datagram[..datagram.len() * 3 / 4]]) {
            path.send_from(OTHER_ADDRESS.into(), datagram.to_vec());
            sleep(Duration::from_secs(60)).await;
            let responses = path.0.lock().guard_datagrams.remove(&OTHER_ADDRESS.into()).unwrap_or_default();
            assert!(responses.concat().len() <= 3 * datagram.len());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn responds_to_a_repeated_hello_eight_times() {
    let (path, _guard, _session) = start_idle_session().await;
    let hello = path.0.lock().client_datagrams[0].clone();
    (0..300).for_each(|_| path.send_from(OTHER_ADDRESS.into(), hello.clone()));
    sleep(ROUND_TRIP_TIME).await;
    assert_eq!(path.0.lock().guard_datagrams[&OTHER_ADDRESS.into()].len(), 8);
}

#[tokio::test(start_paused = true)]
async fn bounds_unfinished_handshakes_and_admits_a_client_with_a_cookie() {
    const COOKIE_OFFSET: usize = 10;
    let handshake_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&handshake_count);
    let (path, _guard) =
        Path::start(Arc::new(move || Ok(vec![7, counter.fetch_add(1, Ordering::Relaxed) as u8].into()))).await;
    check_echo(&mut open_session(&path).await.link, 1, 9).await.unwrap();
    let hello = path.0.lock().client_datagrams[0].clone();
    for index in 0..1500_u32 {
        path.send_from(SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, index as u16], 1)), hello.clone());
    }
    let start = Instant::now();
    check_echo(&mut open_session(&path).await.link, 1, 9).await.unwrap();
    assert_eq!(start.elapsed(), ROUND_TRIP_TIME * 3);
    let has_cookie = |datagram: &&Vec<u8>| datagram.len() == hello.len() && datagram[COOKIE_OFFSET] == 1;
    let hello_with_cookie = path.0.lock().client_datagrams.iter().find(has_cookie).unwrap().clone();
    // The first replaces the finished handshake. The cookie in the second is for another address.
    [hello, hello_with_cookie].into_iter().for_each(|datagram| path.send_from(OTHER_ADDRESS.into(), datagram));
    sleep(ROUND_TRIP_TIME).await;
    assert_eq!(handshake_count.load(Ordering::Relaxed), 1 + 1024 + 2);
}
