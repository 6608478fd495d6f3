//! Divides the machine's cores between the servers and the devices.

use std::num::NonZero;

use anyhow::ensure;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// By default the servers get one core in this many, so that they saturate before the devices do.
const SERVER_CORE_DIVISOR: usize = 4;
/// More cores would need a higher rate than the one device of the busiest mailbox can receive.
const MAX_DEFAULT_SERVER_CORE_COUNT: usize = 3;

/// Confines the processes `server_ids` to `server_core_count` cores, and this process to the other cores. A count of
/// zero confines nothing.
pub(crate) fn partition_cores(server_ids: &[u32], server_core_count: Option<usize>) -> anyhow::Result<()> {
    let cores = list_allowed_cores()?;
    let server_core_count =
        server_core_count.unwrap_or(MAX_DEFAULT_SERVER_CORE_COUNT.min(cores.len() / SERVER_CORE_DIVISOR));
    if server_core_count == 0 {
        return Ok(());
    }
    let (server_cores, device_cores) = split_cores(&cores, server_core_count)?;
    server_ids.iter().try_for_each(|&process_id| confine_process(process_id, server_cores))?;
    confine_process(std::process::id(), device_cores)
}

/// Confines this process to the first `relay_core_count` cores if it is a relay, and otherwise to the other cores.
pub(crate) fn enter_partition(relay_core_count: Option<NonZero<u16>>, is_relay: bool) -> anyhow::Result<()> {
    let Some(relay_core_count) = relay_core_count else { return Ok(()) };
    let cores = list_allowed_cores()?;
    let (relay_cores, other_cores) = split_cores(&cores, relay_core_count.get().into())?;
    confine_process(std::process::id(), if is_relay { relay_cores } else { other_cores })
}

fn list_allowed_cores() -> anyhow::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

fn split_cores(cores: &[usize], server_core_count: usize) -> anyhow::Result<(&[usize], &[usize])> {
    ensure!(
        server_core_count < cores.len(),
        "server_core_count={server_core_count}, expected fewer than {}",
        cores.len()
    );
    Ok(cores.split_at(server_core_count))
}

fn confine_process(process_id: u32, cores: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    for thread in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
        match sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), &set) {
            // The thread has ended since it was listed.
            Err(rustix::io::Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}
