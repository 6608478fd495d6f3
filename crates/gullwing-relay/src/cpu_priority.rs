//! Lowers the priority of a relay's process while its role carries no sends.
//!
//! On a host that is short of CPU time, a send would otherwise wait at each hop behind the polls of other relays.
//! `journal/send-priority.md` has the measurements.

use std::time::Duration;

use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::time::{Calendar, Timestamp};

/// How long before its epoch a storage relay returns to the normal priority. It exceeds the time between two ticks.
const STORAGE_LEAD_TIME: Duration = Duration::from_secs(5);

/// The priority of a relay's process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CpuPriority {
    /// The one with which it was started.
    Normal,
    /// That of a relay which carries only polls and repair.
    Low,
}

/// Called when the priority must change.
pub type PrioritySetter = Box<dyn Fn(CpuPriority) + Send>;

impl CpuPriority {
    /// Returns the priority of a relay of `class` at `time`.
    pub(crate) fn for_class(class: OperatorClass, calendar: &Calendar, time: Timestamp) -> Self {
        let forwards_sends = class.direction == Direction::Send && class.phase == calendar.get_forwarding_phase(time);
        let stores_sends =
            [time, time + STORAGE_LEAD_TIME].iter().any(|&time| class.phase == calendar.get_epoch(time).phase());
        if forwards_sends || stores_sends { Self::Normal } else { Self::Low }
    }
}

/// Returns a function that sets the nice value of this process. It has no effect unless the process may also restore that
/// value, which needs `RLIMIT_NICE` or `CAP_SYS_NICE`.
#[cfg(target_os = "linux")]
pub(crate) fn create_priority_setter() -> PrioritySetter {
    use rustix::process::{Pid, getpriority_process, setpriority_process};

    /// Half of the normal weight. With a much smaller one, sends take all the CPU time in ever smaller batches.
    const NICE_INCREMENT: i32 = 3;

    // Each thread has its own value, so the trial leaves no trace.
    let trial = std::thread::spawn(|| {
        let nice = getpriority_process(None)?;
        setpriority_process(None, nice + NICE_INCREMENT)?;
        setpriority_process(None, nice).map(|()| nice)
    });
    let Ok(Ok(normal_nice)) = trial.join() else { return Box::new(drop) };
    Box::new(move |priority| {
        let nice = normal_nice + if priority == CpuPriority::Low { NICE_INCREMENT } else { 0 };
        let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        for id in threads.filter_map(|thread| Pid::from_raw(thread.file_name().to_str()?.parse().ok()?)) {
            // The thread may have ended.
            setpriority_process(Some(id), nice).ok();
        }
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn create_priority_setter() -> PrioritySetter {
    Box::new(drop)
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::time::Epoch;

    use super::CpuPriority::{Low, Normal};
    use super::*;

    #[test]
    fn only_senders_forwarders_and_the_current_storage_have_the_normal_priority() {
        let calendar = Calendar::new(Timestamp(0), 86_400_000);
        let rollover = calendar.get_start(Epoch(4));
        for (time, expected) in [
            (rollover - Duration::from_hours(12), [[Normal, Normal], [Normal, Low], [Low, Low]]),
            (rollover - Duration::from_mins(30), [[Normal, Normal], [Low, Low], [Normal, Low]]),
            (rollover - Duration::from_secs(3), [[Normal, Normal], [Normal, Normal], [Normal, Low]]),
            (rollover, [[Low, Low], [Normal, Normal], [Normal, Low]]),
        ] {
            let priorities = [3, 4, 5].map(|epoch| {
                [Direction::Send, Direction::Receive].map(|direction| {
                    CpuPriority::for_class(OperatorClass { phase: Epoch(epoch).phase(), direction }, &calendar, time)
                })
            });
            assert_eq!(priorities, expected, "time={time:?}");
        }
    }
}
