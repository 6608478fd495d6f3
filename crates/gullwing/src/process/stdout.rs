//! Whether output that cannot be repeated has reached anyone.

use std::io;
use std::os::fd::AsRawFd as _;
use std::time::{Duration, Instant};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, stat};

/// For how long a pipe's reader is awaited. One that keeps the pipe open may read only after this process has exited.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL_MS: libc::c_int = 5;

/// Fails if stdout is `/dev/null`, which the Rust runtime also opens in place of a closed stdout, or if it is read-only.
/// The standard library reports no failed write to that.
pub(crate) fn check_stdout_is_kept() -> io::Result<()> {
    if !fcntl_getfl(io::stdout())?.intersects(OFlags::WRONLY | OFlags::RDWR) {
        return Err(io::Error::other("stdout is not open for writing"));
    }
    let status = fstat(io::stdout())?;
    let is_device = FileType::from_raw_mode(status.st_mode) == FileType::CharacterDevice;
    match is_device && stat("/dev/null").is_ok_and(|null_status| null_status.st_rdev == status.st_rdev) {
        true => Err(io::Error::other("stdout is closed or /dev/null")),
        false => Ok(()),
    }
}

/// Fails if stdout is a pipe whose reader closes it with unread bytes, or a file that cannot be synchronized.
pub(crate) fn check_stdout_is_read() -> io::Result<()> {
    match FileType::from_raw_mode(fstat(io::stdout())?.st_mode) {
        FileType::RegularFile => return Ok(rustix::fs::fsync(io::stdout())?),
        FileType::Fifo => {}
        _ => return Ok(()),
    }
    let deadline = Instant::now() + READER_TIMEOUT;
    loop {
        let is_closed = poll_stdout_for_error();
        if rustix::io::ioctl_fionread(io::stdout())? == 0 {
            return Ok(());
        } else if is_closed {
            return Err(io::Error::other("the reader of stdout has exited without reading it"));
        } else if Instant::now() >= deadline {
            return Ok(());
        }
    }
}

#[expect(unsafe_code, reason = "rustix is built without its feature `event`")]
fn poll_stdout_for_error() -> bool {
    let mut descriptor = libc::pollfd { fd: io::stdout().as_raw_fd(), events: 0, revents: 0 };
    // SAFETY: `descriptor` is the one entry that the call reads and writes.
    unsafe { libc::poll(&mut descriptor, 1, POLL_INTERVAL_MS) > 0 }
}
