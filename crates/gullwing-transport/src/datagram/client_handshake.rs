//! A client's handshake with its guard.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt as _, stream};
use gullwing_protocol::directory::NodeDescriptor;
use tokio::time::{Instant, timeout};

use super::client_session::ClientSession;
use super::noise::Initiator;
use super::packet::{ControlMessage, MAX_HELLO_COUNT, Packet, SessionId};
use super::stream::ReliableStream;
use crate::link::{DatagramLink, LossMonitor};
use crate::socket::DatagramChannel;

/// Opens a session with the guard `peer`. The hello is repeated at intervals that double from
/// `retransmission_timeout`.
pub(crate) async fn connect_to_guard(
    mut channel: Box<dyn DatagramChannel>,
    peer: &NodeDescriptor,
    retransmission_timeout: Duration,
) -> io::Result<DatagramLink> {
    let build_error = || io::Error::new(io::ErrorKind::InvalidData, format!("the handshake with {} failed", peer.id));
    // The packets of an even id are not deferrable.
    let id = SessionId::new(rand::random_range(1..=u32::MAX / 2) * 2).expect("the id is at least 2");
    let (initiator, first_flight) = Initiator::start(None, id, peer).ok_or_else(build_error)?;
    let (flight, round_trip_time) = exchange_hellos(&mut *channel, id, &first_flight, retransmission_timeout).await?;
    let (cipher, payload) = initiator.finish(&flight).ok_or_else(build_error)?;
    let greeting: Option<Bytes> = borsh::from_slice(&payload)?;

    let mut session =
        ClientSession::new(id, channel, cipher, ReliableStream::for_client(round_trip_time, Instant::now()));
    let round_trip_ms = round_trip_time.as_millis().try_into().unwrap_or(u16::MAX);
    session.finish_prefix = ControlMessage::ClientFinish { round_trip_ms }.encode(id);
    let loss = session.loss_monitor.insert(LossMonitor::default()).clone();
    if greeting.is_none() {
        // A long greeting follows the handshake, whose end must therefore be retransmitted.
        session.stream.write_frame(&[])?;
    }
    let mut link = session.into_link(Some(peer.id));
    link.stream = stream::iter(greeting.map(Ok)).chain(link.stream).boxed();
    Ok(DatagramLink { link, round_trip_time, loss })
}

/// Returns the guard's flight and the round-trip time.
async fn exchange_hellos(
    channel: &mut dyn DatagramChannel,
    id: SessionId,
    first_flight: &[u8],
    mut retransmission_timeout: Duration,
) -> io::Result<(Vec<u8>, Duration)> {
    let (mut cookie, mut send_times) = (None, Vec::new());
    for attempt_index in 0..MAX_HELLO_COUNT {
        send_times.push(Instant::now());
        channel
            .send(&ControlMessage::ClientHello { attempt_index, cookie, flight: first_flight.to_vec() }.encode(id))?;
        let Ok(answer) = timeout(retransmission_timeout, receive_message(channel, id)).await else {
            retransmission_timeout *= 2;
            continue;
        };
        match answer? {
            ControlMessage::ClientAccept { attempt_index, flight } => {
                return Ok((flight, send_times.get(usize::from(attempt_index)).unwrap_or(&send_times[0]).elapsed()));
            }
            ControlMessage::Retry(new_cookie) => cookie = Some(new_cookie),
            ControlMessage::Refuse(congestion) => return Err(congestion.into()),
            _ => return Err(io::ErrorKind::ConnectionRefused.into()),
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

async fn receive_message(channel: &mut dyn DatagramChannel, expected_id: SessionId) -> io::Result<ControlMessage> {
    loop {
        let datagram = std::future::poll_fn(|context| channel.poll_receive(context)).await?;
        if let Some(Packet::Control(id, message, _)) = Packet::parse(&datagram)
            && id == expected_id
        {
            return Ok(message);
        }
    }
}
