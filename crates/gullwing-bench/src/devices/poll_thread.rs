//! The thread on which a worker's devices poll.
//!
//! Thousands of simulated phones share a process. A send must not wait behind the polls of other phones, which no real
//! one does, so sends keep the main thread, which is nearly idle.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

/// The thread waits for input at most once in this fraction of the devices' round trip, and in [`MAX_BATCH_INTERVAL`].
/// Waking costs more than most of what a wake-up does. The wait counts in the polls' latency (`journal/device-cpu.md`).
const BATCH_INTERVAL_DIVISOR: u32 = 15;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// Lets every other thread preempt the calling one at once, which no nice value does.
#[expect(unsafe_code, reason = "sched_setscheduler has no safe binding")]
fn set_idle_policy() {
    // SAFETY: The call only reads its parameter, which outlives it.
    let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 }) };
    assert_eq!(result, 0, "a thread may lower its own priority");
}

/// Starts a runtime that runs until the process exits. It has the priority of the sends, unless `is_idle` confines it
/// to idle cores.
pub(super) fn start_poll_thread(round_trip_time: Duration, is_idle: bool) -> io::Result<Handle> {
    let (interval, next_batch_time) =
        (MAX_BATCH_INTERVAL.min(round_trip_time / BATCH_INTERVAL_DIVISOR), Mutex::new(Instant::now()));
    let wait_for_batch = move || {
        let mut next_batch_time = next_batch_time.lock();
        std::thread::sleep(next_batch_time.saturating_duration_since(Instant::now()));
        *next_batch_time = Instant::now() + interval;
    };
    let runtime = Builder::new_current_thread().enable_all().on_thread_park(wait_for_batch).build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name("bench-polls".to_owned()).spawn(move || {
        if is_idle {
            set_idle_policy();
        }
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_policy() -> i32 {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        // The policy is field 41, and the thread's name is field 2.
        status.rsplit_once(") ").unwrap().1.split(' ').nth(41 - 3).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn gives_only_an_idle_poll_thread_the_idle_policy() {
        let caller_policy = read_policy();
        for (is_idle, expected) in [(false, caller_policy), (true, libc::SCHED_IDLE)] {
            let runtime = start_poll_thread(Duration::ZERO, is_idle).unwrap();
            assert_eq!(runtime.spawn(async { read_policy() }).await.unwrap(), expected);
            assert_eq!(read_policy(), caller_policy);
        }
    }
}
