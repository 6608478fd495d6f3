//! Linux socket options that save wake-ups.

#![expect(unsafe_code, reason = "these options have no safe binding")]

use std::io;
use std::os::fd::{AsFd, AsRawFd as _};

use libc::{c_int, sock_filter};

/// Has `listener` report a connection together with its first bytes.
pub(super) fn defer_accept(listener: &impl AsFd) -> io::Result<()> {
    const TIMEOUT_S: c_int = 10;
    set_option(listener, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, &TIMEOUT_S)
}

/// Binds a second socket to the address of `first`. The second receives the datagrams whose first byte is odd.
pub(super) fn bind_odd_socket(first: &socket2::Socket) -> io::Result<socket2::Socket> {
    let mut instructions = [
        (libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0),
        (libc::BPF_ALU | libc::BPF_AND | libc::BPF_K, 1),
        (libc::BPF_RET | libc::BPF_A, 0),
    ]
    .map(|(code, k)| sock_filter { code: code as u16, jt: 0, jf: 0, k });
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    first.set_reuse_port(true)?;
    let second = socket2::Socket::new(first.domain()?, socket2::Type::DGRAM, None)?;
    second.set_reuse_port(true)?;
    second.bind(&first.local_addr()?)?;
    set_option(&second, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)?;
    Ok(second)
}

fn set_option<T>(socket: &impl AsFd, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `socket` keeps the descriptor open, and `pointer` is valid for `length` bytes. The kernel only reads the
    // value and what it points to, and only during the call.
    let result = unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, name, pointer, length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
