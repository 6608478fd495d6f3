//! Divides the machine's cores between the servers and the devices.

use anyhow::ensure;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// By default the servers get one core in this many, so that they saturate before the devices do.
const SERVER_CORE_DIVISOR: usize = 4;
/// More cores would need a higher rate than the one device of the busiest mailbox can receive.
const MAX_DEFAULT_SERVER_CORE_COUNT: usize = 3;

/// Confines the processes `server_ids` to `server_core_count` cores, and this process to the other cores. A count of
/// zero confines nothing.
pub(super) fn partition_cores(server_ids: &[u32], server_core_count: Option<usize>) -> anyhow::Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let server_core_count =
        server_core_count.unwrap_or(MAX_DEFAULT_SERVER_CORE_COUNT.min(cores.len() / SERVER_CORE_DIVISOR));
    if server_core_count == 0 {
        return Ok(());
    }
    ensure!(
        server_core_count < cores.len(),
        "server_core_count={server_core_count}, expected fewer than {}",
        cores.len()
    );
    let (server_cores, device_cores) = cores.split_at(server_core_count);
    server_ids.iter().try_for_each(|&process_id| confine_process(process_id, server_cores))?;
    confine_process(std::process::id(), device_cores)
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
