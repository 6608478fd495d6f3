//! Corked frames and implicit acknowledgements, with random requests, delays and losses.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_transport::datagram::stream::{PathSummary, ReliableStream, SegmentBudget};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::Instant;

use crate::path::{ONE_WAY_DELAY, ROUND_TRIP_TIME};

const STEP: Duration = Duration::from_millis(5);
const REQUEST_COUNT: u8 = 12;
/// The period at which a client that lacks a response sends a probe, as routing does after a timeout.
const PROBE_PERIOD: Duration = Duration::from_secs(2);
const PROBE: u8 = u8::MAX;

/// Runs one session, in which the guard answers each request after a random delay. Returns the longest time from the
/// write of a response to its arrival.
fn run_session(seed: u64, loss_probability: f64, wait: Duration) -> Duration {
    let (mut rng, start) = (StdRng::seed_from_u64(seed), Instant::now());
    let path = PathSummary { round_trip_time: ROUND_TRIP_TIME, is_bandwidth_limited: false };
    let mut ends = [
        ReliableStream::for_client(path, seed.is_multiple_of(3), start),
        ReliableStream::for_guard(ROUND_TRIP_TIME, SegmentBudget::new(100), start),
    ];
    ends[0].set_response_wait(wait);
    let (mut packets, mut responses, mut write_times) = (Vec::new(), Vec::new(), BTreeMap::new());
    let (mut sent_count, mut received_count, mut max_delay, mut probe_time) = (0, 0, Duration::ZERO, start);
    for now in (0..24_000).map(|index| start + STEP * index) {
        if sent_count < REQUEST_COUNT && rng.random_bool(0.005) {
            ends[0].write_frame(&vec![sent_count; rng.random_range(1..1374)]).unwrap();
            (sent_count, probe_time) = (sent_count + 1, now + PROBE_PERIOD);
        } else if received_count < sent_count && now >= probe_time {
            ends[0].write_frame(&[PROBE]).unwrap();
            probe_time = now + PROBE_PERIOD;
        }
        for (_, end_index, content) in packets.extract_if(.., |(time, ..): &mut (_, usize, Vec<u8>)| *time <= now) {
            ends[end_index].handle_packet(&content, now).unwrap();
        }
        while let Some(frame) = ends[1].read_frame().unwrap() {
            responses.push((now + STEP * if frame[0] == PROBE { 0 } else { rng.random_range(0..150) }, frame[0]));
        }
        for (_, id) in responses.extract_if(.., |(time, _)| *time <= now) {
            let is_corked = id != PROBE && rng.random();
            let write_frame = if is_corked { ReliableStream::write_corked_frame } else { ReliableStream::write_frame };
            write_frame(&mut ends[1], &vec![id; rng.random_range(1..1374)]).unwrap();
            write_times.insert(id, now);
        }
        while let Some(frame) = ends[0].read_frame().unwrap() {
            if frame[0] != PROBE {
                max_delay = max_delay.max(now - write_times.remove(&frame[0]).expect("a response arrives once"));
                received_count += 1;
            }
        }
        for (end_index, end) in ends.iter_mut().enumerate() {
            while let Some(packet) = end.poll_packet(1100, now).unwrap() {
                let mut content = Vec::new();
                packet.encode(&mut content);
                packets.extend((!rng.random_bool(loss_probability)).then_some((
                    now + ONE_WAY_DELAY,
                    1 - end_index,
                    content,
                )));
            }
            assert!(end.get_deadline(now).is_none_or(|time| time > now), "seed={seed}: a deadline has passed");
        }
        if received_count == REQUEST_COUNT && ends.iter().all(|end| end.get_deadline(now).is_none()) {
            return max_delay;
        }
    }
    panic!("seed={seed}: received_count={received_count} of {sent_count}, or a timer still runs");
}

#[test]
fn a_corked_frame_waits_at_most_as_long_as_the_client_allows() {
    for (seed, wait_ms) in (0..200).zip([100, 300, 600].into_iter().cycle()) {
        let wait = Duration::from_millis(wait_ms);
        let delay = run_session(seed, 0.0, wait);
        assert!(delay <= ONE_WAY_DELAY + wait + STEP, "seed={seed}: {delay:?}");
    }
}

#[test]
fn every_response_arrives_and_all_timers_end_despite_loss() {
    for seed in 0..600 {
        run_session(seed, 0.1, Duration::from_millis(300));
    }
}
