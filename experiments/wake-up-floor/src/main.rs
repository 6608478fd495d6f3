//! The CPU time of one wake-up: a ring of processes passes one datagram around. See `journal/wake-up-cost.md`.
//!
//! Usage: `wake-up-floor blocking|epoll|epoll-timeout|epoll-drain|tokio [LINE_COUNT STRIDE]`. Each wake-up also reads
//! `LINE_COUNT` cache lines that are `STRIDE` bytes apart. With
//! `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` they are in huge pages.

use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsFd as _, OwnedFd};
use std::process::{Command, Stdio};

use rustix::time::{ClockId, clock_gettime};

const PROCESS_COUNT: usize = 12;
const ROUND_COUNT: usize = 1500;

fn read_cpu_time_us() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn forward_datagrams(mode: &str, socket: UdpSocket, port: u16, mut read_lines: impl FnMut()) -> io::Result<()> {
    let (mut buffer, next) = ([0; 200], std::net::SocketAddr::from(([127, 0, 0, 1], port)));
    let mut forward_datagram = || {
        socket.recv_from(&mut buffer)?;
        read_lines();
        socket.send_to(&buffer, next).map(drop)
    };
    socket.set_nonblocking(mode != "blocking")?;
    match mode {
        "blocking" => (0..ROUND_COUNT).try_for_each(|_| forward_datagram()),
        "tokio" => tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            #[allow(deprecated)]
            let registration = tokio::io::unix::AsyncFd::with_interest(socket.as_fd(), tokio::io::Interest::READABLE)?;
            for _ in 0..ROUND_COUNT {
                registration.readable().await?.clear_ready();
                forward_datagram()?;
            }
            Ok(())
        }),
        _ => {
            let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(8));
            let mut source = mio::net::UdpSocket::from_std(socket.try_clone()?);
            poll.registry().register(&mut source, mio::Token(0), mio::Interest::READABLE)?;
            (0..ROUND_COUNT).try_for_each(|_| {
                poll.poll(&mut events, (mode == "epoll-timeout").then_some(std::time::Duration::from_millis(100)))?;
                forward_datagram()?;
                if mode == "epoll-drain" {
                    let _ = socket.peek_from(&mut [0]);
                }
                Ok(())
            })
        }
    }
}

fn main() -> io::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if let Ok(port) = std::env::var("NEXT_PORT") {
        let [line_count, stride] = [1, 2].map(|index| arguments.get(index).map_or(1, |text| text.parse().unwrap()));
        let memory = vec![1_u8; line_count * stride];
        let read_next_line = |index: usize, _| (index * 5 + usize::from(memory[index * stride])) % line_count;
        let start_us = read_cpu_time_us();
        let socket = io::stdin().as_fd().try_clone_to_owned()?.into();
        let read_lines = || _ = std::hint::black_box((0..line_count).fold(0, read_next_line));
        forward_datagrams(&arguments[0], socket, port.parse().unwrap(), read_lines)?;
        print!("{}", (read_cpu_time_us() - start_us) / ROUND_COUNT as f64);
        return Ok(());
    }
    let sockets = (0..PROCESS_COUNT).map(|_| UdpSocket::bind("127.0.0.1:0")).collect::<io::Result<Vec<_>>>()?;
    let mut children = Vec::new();
    for (socket, next) in sockets.iter().zip(sockets.iter().cycle().skip(1)) {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&arguments).env("NEXT_PORT", next.local_addr()?.port().to_string());
        children.push(command.stdin(OwnedFd::from(socket.try_clone()?)).stdout(Stdio::piped()).spawn()?);
    }
    sockets[0].send_to(&[0], sockets[0].local_addr()?)?;
    let mut total_us = 0.0;
    for child in children {
        total_us += String::from_utf8_lossy(&child.wait_with_output()?.stdout).parse::<f64>().unwrap();
    }
    println!("{}: {:.1} us per wake-up", arguments.join(" "), total_us / PROCESS_COUNT as f64);
    Ok(())
}
