//! The source of calendar time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;

/// A calendar clock. It may be wrong, and may jump in either direction, so a wait for a calendar time must
/// read the clock again at short intervals.
pub trait Clock: Send + Sync + 'static {
    /// Returns the current calendar time.
    fn now(&self) -> Timestamp;

    /// Returns the device's [`BootTime`], or `None` if it has no such clock.
    fn read_boot_time(&self) -> Option<BootTime> {
        None
    }
}

/// A reading of a clock that nobody can set, that all processes share, and that runs while the device sleeps. It stops
/// in a paused virtual machine, so an interval on it is a lower bound.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct BootTime {
    /// Identifies the boot of the device.
    pub boot_id: u128,
    /// The time since that boot.
    pub uptime_ms: u64,
}

impl BootTime {
    /// Returns the time since `earlier`, or `None` if that is not an earlier reading of the same boot.
    pub fn checked_duration_since(self, earlier: Self) -> Option<Duration> {
        self.uptime_ms
            .checked_sub(earlier.uptime_ms)
            .filter(|_| self.boot_id == earlier.boot_id)
            .map(Duration::from_millis)
    }
}

/// The operating system's clock.
#[derive(Debug, Clone, Copy, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Timestamp {
        Timestamp(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn read_boot_time(&self) -> Option<BootTime> {
        static BOOT_ID: std::sync::LazyLock<Option<u128>> = std::sync::LazyLock::new(|| {
            let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()
        });
        let uptime = Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Boottime)).ok()?;
        Some(BootTime { boot_id: (*BOOT_ID)?, uptime_ms: uptime.as_millis() as u64 })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_boot_time_measures_an_interval_within_one_boot_only() {
        let (start, interval) = (SystemClock.read_boot_time().unwrap(), Duration::from_millis(20));
        std::thread::sleep(interval);
        let end = SystemClock.read_boot_time().unwrap();
        assert!(end.checked_duration_since(start) >= Some(interval));
        assert_eq!(BootTime { boot_id: !end.boot_id, ..end }.checked_duration_since(start), None);
    }
}
