//! A client's handshake with its guard.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt as _, stream};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_runtime::backoff::Backoff;
use tokio::time::Instant;

use super::cipher::Side;
use super::client_session::ClientSession;
use super::noise::Initiator;
use super::packet::{ControlMessage, MAX_HELLO_COUNT, Packet, SessionId};
use super::sealed_stream::SealedStream;
use super::stream::{PathSummary, REDUNDANCY_DELAY, ReliableStream};
use super::ticket::{Ticket, TicketSecret};
use crate::late_timer::run_with_timeout;
use crate::link::{DatagramLink, SessionOptions};
use crate::socket::{DatagramChannel, Sockets};

/// The packets of an even id are not deferrable.
fn draw_session_id() -> SessionId {
    SessionId::new(rand::random_range(1..=u32::MAX / 2) * 2).expect("the id is at least 2")
}

fn get_round_trip_ms(path: PathSummary) -> u16 {
    path.round_trip_time.as_millis().try_into().unwrap_or(u16::MAX)
}

/// Opens a session with the guard `peer` at the resolved `address`.
pub(crate) async fn connect_to_guard(
    sockets: &dyn Sockets,
    peer: &NodeDescriptor,
    address: String,
    options: SessionOptions,
) -> io::Result<DatagramLink> {
    let build_error = || io::Error::new(io::ErrorKind::InvalidData, format!("the handshake with {} failed", peer.id));
    let (id, mut channel) = (draw_session_id(), sockets.connect_datagrams(&address).await?);
    let (initiator, first_flight) = Initiator::start(None, id, peer).ok_or_else(build_error)?;
    let (flight, round_trip_time) = exchange_hellos(&mut *channel, id, &first_flight, options).await?;
    let (cipher, payload) = initiator.finish(&flight).ok_or_else(build_error)?;
    let (address_proof, greeting): (_, Option<Bytes>) = borsh::from_slice(&payload)?;

    let path = PathSummary { round_trip_time, is_bandwidth_limited: false };
    let ticket = Ticket { secret: TicketSecret::from_handshake(&cipher), address_proof, address, path };
    let mut stream = ReliableStream::for_client(path, options.is_redundant, Instant::now());
    if greeting.is_none() {
        // A long greeting follows the handshake, whose end must therefore be retransmitted.
        stream.write_frame(&[])?;
    }
    let opening = ControlMessage::ClientFinish { round_trip_ms: get_round_trip_ms(path) };
    let mut session =
        ClientSession::open_link(peer.id, channel, SealedStream::new(id, cipher, stream), &opening, ticket);
    session.link.stream = stream::iter(greeting.map(Ok)).chain(session.link.stream).boxed();
    Ok(session)
}

/// Spends `ticket` on a session with the guard `peer`, without waiting for it.
pub(crate) async fn resume_session(
    sockets: &dyn Sockets,
    peer: &NodeDescriptor,
    ticket: Ticket,
    options: SessionOptions,
) -> io::Result<DatagramLink> {
    let channel = sockets.connect_datagrams(&ticket.address).await?;
    let (id, nonce) = (draw_session_id(), rand::random());
    let mut stream = ReliableStream::for_client(ticket.path, options.is_redundant, Instant::now());
    stream.mark_path_unconfirmed();
    // The start of the session is retransmitted even if no frame follows.
    stream.write_corked_frame(&[])?;
    let sealed = SealedStream::new(id, ticket.secret.derive_cipher(Side::Initiator, id, &nonce), stream);
    let (ticket_id, round_trip_ms) = (ticket.secret.derive_id(), get_round_trip_ms(ticket.path));
    let opening = ControlMessage::ClientResume { ticket_id, nonce, address_proof: ticket.address_proof, round_trip_ms };
    Ok(ClientSession::open_link(peer.id, channel, sealed, &opening, ticket))
}

/// Returns the guard's flight and the round-trip time.
async fn exchange_hellos(
    channel: &mut dyn DatagramChannel,
    id: SessionId,
    first_flight: &[u8],
    SessionOptions { hello_timeout, is_redundant }: SessionOptions,
) -> io::Result<(Vec<u8>, Duration)> {
    let (mut cookie, mut send_times) = (None, Vec::new());
    let mut backoff = Backoff::new(hello_timeout, Duration::MAX);
    for attempt_index in 0..MAX_HELLO_COUNT {
        send_times.push(Instant::now());
        channel
            .send(&ControlMessage::ClientHello { attempt_index, cookie, flight: first_flight.to_vec() }.encode(id))?;
        let is_copied = is_redundant && attempt_index == 0;
        let delay = if is_copied { REDUNDANCY_DELAY } else { backoff.next_upper_bound() };
        let Some(response) = run_with_timeout(delay, receive_message(channel, id)).await else {
            continue;
        };
        match response? {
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
