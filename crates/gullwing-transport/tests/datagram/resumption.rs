//! Sessions that start with a ticket. Durations are simulated.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{SinkExt as _, StreamExt as _};
use gullwing_transport::cell::Congestion;
use gullwing_transport::link::DatagramLink;
use tokio::time::{Instant, sleep, timeout};

use crate::clients::{
    OTHER_ADDRESS, build_greeting, build_loss_filter, check_echo, download_frames, open_session, start_idle_session,
};
use crate::path::{ONE_WAY_DELAY, OPTIONS, Path, ROUND_TRIP_TIME};

/// Ends `session`, and opens the next with its ticket.
async fn resume_session(path: &Path, session: DatagramLink) -> DatagramLink {
    let ticket = session.next_ticket.take_ticket().unwrap();
    drop(session);
    sleep(Duration::from_secs(900)).await;
    path.take_datagrams();
    path.connect_with(OPTIONS, Some(ticket)).await.unwrap()
}

/// Sends a request, reads the greeting and the response, and returns the duration.
async fn exchange_request(session: &mut DatagramLink) -> io::Result<Duration> {
    let start = Instant::now();
    session.link.sink.send(vec![9; 500].into()).await?;
    for expected in [vec![7; 20], vec![9; 500]] {
        assert_eq!(session.link.stream.next().await.unwrap()?, expected);
    }
    Ok(start.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_request_takes_one_round_trip_and_one_datagram_each_way_without_a_repeated_identifier() {
    let ((path, _guard, mut session), mut previous_requests) = (start_idle_session().await, Vec::new());
    for is_left_open in [false, true, false] {
        session = resume_session(&path, session).await;
        assert_eq!(exchange_request(&mut session).await.unwrap(), ROUND_TRIP_TIME);
        assert!(!is_left_open || session.link.stream.next().await.is_none());
        session.link.stream = futures::stream::empty().boxed();
        session.link.sink = Box::pin(futures::sink::drain().sink_map_err(io::Error::other));
        sleep(Duration::from_secs(60)).await;
        let [requests, responses] = path.take_datagrams();
        assert_eq!((requests.len(), responses.len()), (1, 1));
        assert!(requests[0].windows(12).all(|bytes| previous_requests.windows(12).all(|other| other != bytes)));
        previous_requests.extend_from_slice(&requests[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replayed_request_opens_no_session_and_a_refusal_is_reported() {
    let greeting_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&greeting_count);
    let greeting =
        move || (counter.fetch_add(1, Ordering::Relaxed) < 2).then(|| vec![7; 20].into()).ok_or(Congestion::Mild);
    let (path, _guard) = Path::start(Arc::new(greeting)).await;
    let mut session = resume_session(&path, open_session(&path).await).await;
    exchange_request(&mut session).await.unwrap();
    let (request, client_address) = (path.take_datagrams()[0].remove(0), path.0.lock().client_address);
    // The response is a reset of 9 bytes, or none while the session lasts.
    for (source, expected_length) in [(client_address, 0), (OTHER_ADDRESS.into(), 9), (client_address, 9)] {
        path.send_from(source, request.clone());
        sleep(Duration::from_secs(60)).await;
        assert_eq!(path.take_datagrams()[1].concat().len(), expected_length);
    }
    assert_eq!(greeting_count.load(Ordering::Relaxed), 2);
    let error = exchange_request(&mut resume_session(&path, session).await).await.unwrap_err();
    assert_eq!(error.downcast::<Congestion>().unwrap(), Congestion::Mild);
}

#[tokio::test(start_paused = true)]
async fn a_forged_packet_does_not_spend_the_ticket() {
    let (path, _guard, session) = start_idle_session().await;
    let mut session = resume_session(&path, session).await;
    let send_forgery = async {
        sleep(ONE_WAY_DELAY / 2).await;
        let mut request = path.take_datagrams()[0].remove(0);
        *request.last_mut().unwrap() ^= 1;
        path.send_from(OTHER_ADDRESS.into(), request);
    };
    assert_eq!(tokio::join!(exchange_request(&mut session), send_forgery).0.unwrap(), ROUND_TRIP_TIME);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_guard_rejects_a_ticket_in_one_round_trip_and_so_does_any_guard_after_a_day() {
    for is_restart in [false, true] {
        let (path, mut _guard, session) = start_idle_session().await;
        match is_restart {
            true => _guard = path.start_guard(build_greeting(20)).await,
            false => sleep(Duration::from_hours(24)).await,
        }
        let (mut session, start) = (resume_session(&path, session).await, Instant::now());
        assert_eq!(exchange_request(&mut session).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        assert_eq!(start.elapsed(), ROUND_TRIP_TIME);
        assert!(session.next_ticket.take_ticket().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn sends_a_new_address_at_most_three_times_the_received_bytes_until_the_nonce_is_repeated() {
    let (path, _guard, session) = start_idle_session().await;
    path.0.lock().client_address = OTHER_ADDRESS.into();
    let mut session = resume_session(&path, session).await;
    // Only the client's datagrams start with a control message, so it receives nothing.
    path.0.lock().filter =
        Box::new(|datagram| vec![(ONE_WAY_DELAY, datagram.to_vec()); usize::from(datagram[..4] == [0; 4])]);
    session.link.sink.feed(vec![9; 900].into()).await.unwrap();
    assert!(download_frames(&mut session.link, 100).await.is_err());
    let [received_length, sent_length] = path.take_datagrams().map(|datagrams| datagrams.concat().len());
    assert!((2000..=3 * received_length).contains(&sent_length), "{received_length}, {sent_length}");
}

#[tokio::test(start_paused = true)]
async fn a_long_response_needs_no_further_round_trip_only_with_the_proof_for_the_same_ip_address() {
    const PROOF_OFFSET: usize = 41;
    let (path, _guard, mut session) = start_idle_session().await;
    let steps = [(1, true, 1), (1, true, 1), (2, true, 2), (2, true, 1), (2, false, 2), (2, true, 1), (1, true, 2)];
    for (port, (host, is_proof_intact, round_trip_count)) in (1..).zip(steps) {
        path.0.lock().client_address = ([192, 0, 2, host], port).into();
        path.0.lock().filter = Box::new(move |datagram| {
            let mut copy = datagram.to_vec();
            if !is_proof_intact && datagram[..4] == [0; 4] {
                copy[PROOF_OFFSET] ^= 1;
            }
            vec![(ONE_WAY_DELAY, copy)]
        });
        session = resume_session(&path, session).await;
        let duration = download_frames(&mut session.link, 5).await.unwrap();
        assert_eq!(duration, ROUND_TRIP_TIME * round_trip_count, "port={port}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_response_survives_the_loss_of_any_two_datagrams_and_keeps_the_session_open() {
    let loss_masks = (0..256_u64).filter(|mask| mask.count_ones() <= 2);
    for (loss_mask, is_new_address) in loss_masks.flat_map(|mask| [(mask, false), (mask, true)]) {
        let (path, _guard, session) = start_idle_session().await;
        if is_new_address {
            path.0.lock().client_address = OTHER_ADDRESS.into();
        }
        let mut session = resume_session(&path, session).await;
        path.0.lock().filter = build_loss_filter(loss_mask);
        let duration = download_frames(&mut session.link, 1 + loss_mask as u16 % 5).await.unwrap();
        assert!(
            duration <= ROUND_TRIP_TIME * (2 + 4 * loss_mask.count_ones()),
            "loss_mask={loss_mask}, is_new_address={is_new_address}: {duration:?}"
        );
        assert!(timeout(Duration::from_secs(60), session.link.stream.next()).await.is_err());
        path.0.lock().filter = build_loss_filter(0);
        assert_eq!(check_echo(&mut session.link, 1, 9).await.unwrap(), ROUND_TRIP_TIME);
    }
}

#[tokio::test(start_paused = true)]
async fn greets_a_client_that_has_no_request() {
    let (path, _guard, session) = start_idle_session().await;
    let mut session = resume_session(&path, session).await;
    let greeting = timeout(ROUND_TRIP_TIME * 5 / 4, session.link.stream.next()).await.unwrap();
    assert_eq!(greeting.unwrap().unwrap(), vec![7; 20]);
}
