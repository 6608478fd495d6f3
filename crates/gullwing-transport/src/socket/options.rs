//! Linux socket options that save wake-ups, and the error queue.

#![expect(unsafe_code, reason = "these options have no safe binding")]

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd as _};

use libc::c_int;

use super::channel::DatagramPrefix;

/// Has `listener` report a connection together with its first bytes.
#[cfg(target_os = "linux")]
pub(super) fn defer_accept(listener: &impl AsFd) -> io::Result<()> {
    const TIMEOUT_S: c_int = 10;
    set_option(listener, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, &TIMEOUT_S)
}

/// Binds a second socket to the address of `first`. The second receives the datagrams whose first byte is odd.
#[cfg(target_os = "linux")]
pub(super) fn bind_odd_socket(first: &socket2::Socket) -> io::Result<socket2::Socket> {
    let mut instructions = [
        (libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0),
        (libc::BPF_ALU | libc::BPF_AND | libc::BPF_K, 1),
        (libc::BPF_RET | libc::BPF_A, 0),
    ]
    .map(|(code, k)| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k });
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    first.set_reuse_port(true)?;
    let second = socket2::Socket::new(first.domain()?, socket2::Type::DGRAM, None)?;
    second.set_reuse_port(true)?;
    second.bind(&first.local_addr()?)?;
    set_option(&second, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)?;
    Ok(second)
}

/// Turns off the control messages that `quinn_udp` requests and that a relay does not use: each datagram's local
/// address, traffic class and timestamp. An IPv4 socket refuses the options of IPv6.
#[cfg(target_os = "linux")]
pub(super) fn disable_packet_metadata(socket: &impl AsFd) {
    for (level, name) in [
        (libc::IPPROTO_IP, libc::IP_PKTINFO),
        (libc::IPPROTO_IP, libc::IP_RECVTOS),
        (libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO),
        (libc::IPPROTO_IPV6, libc::IPV6_RECVTCLASS),
        (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS),
    ] {
        set_option(socket, level, name, &c_int::from(false)).ok();
    }
}

/// Has `socket`, which is connected to `address`, keep the datagrams that ICMP errors quote.
pub(super) fn enable_error_queue(socket: &impl AsFd, address: SocketAddr) -> io::Result<()> {
    let (level, name) =
        if address.is_ipv4() { (libc::IPPROTO_IP, libc::IP_RECVERR) } else { (libc::IPPROTO_IPV6, libc::IPV6_RECVERR) };
    set_option(socket, level, name, &c_int::from(true))
}

/// Returns the start of the datagram that the next ICMP error quotes, padded with zeros.
pub(super) fn read_error_queue(socket: &impl AsFd) -> io::Result<DatagramPrefix> {
    let (descriptor, mut prefix) = (socket.as_fd().as_raw_fd(), DatagramPrefix::default());
    // SAFETY: `socket` keeps the descriptor open, and the kernel writes at most `prefix.len()` bytes.
    let result = unsafe { libc::recv(descriptor, prefix.as_mut_ptr().cast(), prefix.len(), libc::MSG_ERRQUEUE) };
    if result >= 0 { Ok(prefix) } else { Err(io::Error::last_os_error()) }
}

fn set_option<T>(socket: &impl AsFd, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `socket` keeps the descriptor open, and `pointer` is valid for `length` bytes. The kernel only reads the
    // value and what it points to, and only during the call.
    let result = unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, name, pointer, length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
