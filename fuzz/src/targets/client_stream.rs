//! The plaintexts that an authenticated client sends to a guard's stream, which has frames in flight.
//!
//! Each is preceded by its length, and by the time since the previous one in units of 10 ms.

use std::io;
use std::time::Duration;

use gullwing_transport::cell::MAX_CELL_LENGTH;
use gullwing_transport::datagram::stream::{PathSummary, REDUNDANCY_DELAY, ReliableStream, SegmentBudget};
use tokio::time::Instant;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(150);
const SEGMENT_LENGTH: usize = 16;
/// More than the window that the acknowledgements of one cell can open.
const MAX_BURST_LENGTH: usize = 65;

fn take_packets(stream: &mut ReliableStream, now: Instant) -> io::Result<Vec<Vec<u8>>> {
    let mut packets = Vec::new();
    while let Some(packet) = stream.poll_packet(SEGMENT_LENGTH, now)? {
        packet.encode(packets.push_mut(Vec::new()));
        assert!(packets.len() <= MAX_BURST_LENGTH);
    }
    assert!(stream.get_deadline(now).is_none_or(|deadline| deadline > now));
    Ok(packets)
}

fn handle_packets(mut bytes: &[u8]) -> io::Result<()> {
    let mut now = Instant::now();
    let mut stream = ReliableStream::for_guard(ROUND_TRIP_TIME, SegmentBudget::new(20), now);
    stream.write_frame(&[0; MAX_CELL_LENGTH])?;
    while let Some(&[length, delay]) = bytes.split_off(..2) {
        take_packets(&mut stream, now)?;
        now += Duration::from_millis(10) * delay.into();
        stream.handle_packet(bytes.split_off(..usize::from(length)).ok_or(io::ErrorKind::UnexpectedEof)?, now)?;
        while let Some(frame) = stream.read_frame()? {
            assert!((1..=MAX_CELL_LENGTH).contains(&frame.len()));
        }
    }
    take_packets(&mut stream, now).map(drop)
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    handle_packets(bytes).is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let now = Instant::now();
    let path = PathSummary { round_trip_time: ROUND_TRIP_TIME, is_bandwidth_limited: false };
    let mut stream = ReliableStream::for_client(path, true, now);
    (0..8).for_each(|index| stream.write_frame(&[index; 11]).unwrap());
    let flights = [now, now + REDUNDANCY_DELAY].map(|time| take_packets(&mut stream, time).unwrap());
    let packets = flights.into_iter().flatten();
    let records = packets.map(|packet| [vec![packet.len() as u8, 9], packet].concat());
    vec![records.clone().flatten().collect(), records.rev().flatten().collect()]
}
