//! A thread of the agent that holds the datagrams between relays until they arrive.
//!
//! In a relay's own process, the timers would count as its CPU time, and its pauses would lengthen the delay. The relay
//! still makes one system call for each send and each reception.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use tokio_util::sync::{CancellationToken, DropGuard};

use super::get_unix_time_us;

/// The resolution of the delay, which is that of Tokio's timers.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The longest time between two reads while no datagram is due. It bounds what waits in the socket's buffer.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(10);
const SOCKET_BUFFER_LENGTH: usize = 16 << 20;
/// The datagrams that are read in each interval.
const MAX_READ_COUNT: usize = 1024;

/// Appends the instruction for a delay line to `datagram`.
pub(super) fn append_route(datagram: &mut Vec<u8>, destination: SocketAddr, delay: Duration) {
    let ip = match destination.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    datagram.extend(ip.octets());
    datagram.extend(destination.port().to_le_bytes());
    datagram.extend((get_unix_time_us() + delay.as_micros() as u64).to_le_bytes());
}

/// Returns the original datagram, its destination, and its arrival time in microseconds since 1970.
fn split_route(datagram: &[u8]) -> Option<(&[u8], SocketAddr, u64)> {
    let (datagram, &arrival_us) = datagram.split_last_chunk()?;
    let (datagram, &port) = datagram.split_last_chunk()?;
    let (datagram, &ip) = datagram.split_last_chunk::<16>()?;
    let destination = SocketAddr::new(Ipv6Addr::from(ip).to_canonical(), u16::from_le_bytes(port));
    Some((datagram, destination, u64::from_le_bytes(arrival_us)))
}

fn bind_socket(ip: IpAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_LENGTH)?;
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_LENGTH)?;
    Ok(socket)
}

/// Forwards datagrams until it is dropped.
pub(crate) struct DelayLine {
    /// A loopback address, so that no other machine can use the line.
    pub input_address: SocketAddr,
    _shutdown: DropGuard,
}

impl DelayLine {
    /// Starts a line for relays that listen on `listen_ip`, from which it sends too. No datagram's delay is below
    /// `min_delay`.
    pub(crate) fn start(listen_ip: IpAddr, min_delay: Duration) -> io::Result<Self> {
        let input = bind_socket(match listen_ip {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
        })?;
        let (output, shutdown) = (bind_socket(listen_ip)?, CancellationToken::new());
        let line = Self { input_address: input.local_addr()?, _shutdown: shutdown.clone().drop_guard() };
        std::thread::Builder::new()
            .name("delay-line".to_owned())
            .spawn(move || forward_datagrams(&input, &output, min_delay, &shutdown))?;
        Ok(line)
    }
}

fn forward_datagrams(input: &UdpSocket, output: &UdpSocket, min_delay: Duration, shutdown: &CancellationToken) {
    let (mut in_flight, mut read_count, mut buffer) = (BTreeMap::new(), 0_u64, vec![0; usize::from(u16::MAX)]);
    while !shutdown.is_cancelled() {
        for _ in 0..MAX_READ_COUNT {
            let Ok(length) = input.recv(&mut buffer) else { break };
            if let Some((datagram, destination, arrival_us)) = split_route(&buffer[..length]) {
                read_count += 1;
                in_flight.insert((arrival_us, read_count), (datagram.to_vec(), destination));
            }
        }
        for (_, (datagram, destination)) in in_flight.extract_if(..(get_unix_time_us(), u64::MAX), |_, _| true) {
            output.send_to(&datagram, destination).ok();
        }
        let arrival_us = in_flight.first_key_value().map_or(u64::MAX, |(&(arrival_us, _), _)| arrival_us);
        let idle_time = Duration::from_micros(arrival_us.saturating_sub(get_unix_time_us())).min(min_delay / 2);
        std::thread::sleep(idle_time.clamp(POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
}
