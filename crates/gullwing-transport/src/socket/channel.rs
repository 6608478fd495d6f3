//! A client's connected UDP socket.
//!
//! The kernel reports an ICMP error that names the socket's two addresses, whatever else it quotes. TCP also checks
//! the quoted sequence number. So that a forgery is no easier here, an error counts only if it quotes the start of a
//! recent datagram, which has the session id. Where the quotation is not available, no ICMP error counts.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::StreamExt as _;
use futures::stream::{self, BoxStream};
use socket2::{Domain, Socket, Type};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Ready};

use super::DatagramChannel;
use crate::datagram::MAX_DATAGRAM_LENGTH;

/// The number of datagrams that an ICMP error can quote: more than a session's first flight.
const RECENT_DATAGRAM_COUNT: usize = 16;
/// Holds the longest burst of a backlog on a fast link.
const RECEIVE_BUFFER_LENGTH: usize = 1 << 20;
const INTEREST: Interest = Interest::READABLE.add(Interest::ERROR);

pub(super) type DatagramPrefix = [u8; 8];

enum Input {
    Datagram(Vec<u8>),
    #[cfg_attr(not(any(target_os = "linux", target_os = "android")), expect(dead_code))]
    IcmpError(DatagramPrefix),
}

pub(super) struct UdpChannel {
    socket: Arc<AsyncFd<UdpSocket>>,
    inputs: BoxStream<'static, io::Result<Input>>,
    recent_prefixes: VecDeque<DatagramPrefix>,
}

impl UdpChannel {
    pub(super) fn connect(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        // Some systems refuse a size above their limit instead of reducing it. The default size then applies.
        let _ = socket.set_recv_buffer_size(RECEIVE_BUFFER_LENGTH);
        socket.connect(&address.into())?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        super::options::enable_error_queue(&socket, address)?;
        #[expect(deprecated, reason = "sound for an owned socket that is never replaced")]
        let socket = Arc::new(AsyncFd::with_interest(socket.into(), INTEREST)?);
        let inputs = stream::unfold(Arc::clone(&socket), |socket| async { Some((read_input(&socket).await, socket)) });
        Ok(Self { socket, inputs: inputs.boxed(), recent_prefixes: VecDeque::new() })
    }
}

async fn read_input(socket: &AsyncFd<UdpSocket>) -> io::Result<Input> {
    loop {
        let mut readiness = socket.ready(INTEREST).await?;
        if readiness.ready().is_readable() {
            let mut buffer = [0; MAX_DATAGRAM_LENGTH];
            match socket.get_ref().recv(&mut buffer) {
                Ok(length) => return Ok(Input::Datagram(buffer[..length].to_vec())),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    readiness.clear_ready_matching(Ready::READABLE);
                }
                Err(error) if may_be_icmp_error(&error) => {}
                Err(error) => return Err(error),
            }
            continue;
        }
        #[cfg(any(target_os = "linux", target_os = "android"))]
        if let Ok(prefix) = super::options::read_error_queue(socket) {
            return Ok(Input::IcmpError(prefix));
        }
        readiness.clear_ready();
    }
}

/// Returns whether `error` may be the kernel's unverified report of an ICMP error, which fails one call.
fn may_be_icmp_error(error: &io::Error) -> bool {
    use libc::{EACCES, ECONNREFUSED, EHOSTDOWN, EHOSTUNREACH, EMSGSIZE, ENETUNREACH, ENOPROTOOPT, EOPNOTSUPP, EPROTO};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    if error.raw_os_error() == Some(libc::ENONET) {
        return true;
    }
    [EACCES, ECONNREFUSED, EHOSTDOWN, EHOSTUNREACH, EMSGSIZE, ENETUNREACH, ENOPROTOOPT, EOPNOTSUPP, EPROTO]
        .contains(&error.raw_os_error().unwrap_or_default())
}

impl DatagramChannel for UdpChannel {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        self.recent_prefixes.truncate(RECENT_DATAGRAM_COUNT - 1);
        datagram.first_chunk().inspect(|&&prefix| self.recent_prefixes.push_front(prefix));
        let socket = self.socket.get_ref();
        // An error that persists, such as the loss of the local address, is not from an ICMP packet.
        match socket.send(datagram).or_else(|_| socket.send(datagram)).or_else(|_| socket.send(datagram)) {
            Err(error) if !matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ENOBUFS)) => Err(error),
            _ => Ok(()),
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        loop {
            match ready!(self.inputs.poll_next_unpin(context)).expect("the stream is endless")? {
                Input::Datagram(datagram) => return Poll::Ready(Ok(datagram)),
                Input::IcmpError(prefix) if self.recent_prefixes.contains(&prefix) => {
                    return Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()));
                }
                Input::IcmpError(_) => {}
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use super::*;

    async fn receive_datagram(channel: &mut UdpChannel, timeout: Duration) -> io::Result<Vec<u8>> {
        tokio::time::timeout(timeout, std::future::poll_fn(|context| channel.poll_receive(context))).await?
    }

    #[tokio::test]
    async fn reports_only_an_icmp_error_that_quotes_a_sent_datagram() {
        // A socket that is connected to itself refuses every other source.
        let server = UdpSocket::bind("127.0.0.1:0").unwrap();
        server.connect(server.local_addr().unwrap()).unwrap();
        let mut channel = UdpChannel::connect(server.local_addr().unwrap()).unwrap();
        channel.socket.get_ref().send(b"other datagram").unwrap();
        let error = receive_datagram(&mut channel, Duration::from_millis(50)).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        channel.send(b"own datagram").unwrap();
        let error = receive_datagram(&mut channel, Duration::from_secs(60)).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
