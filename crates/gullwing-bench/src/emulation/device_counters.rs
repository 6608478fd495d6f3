//! The datagrams of the devices of one process.

use std::sync::atomic::{AtomicU64, Ordering};

/// What a device's datagram counts as.
#[derive(Clone, Copy)]
pub(super) enum DatagramKind {
    Sent,
    Received,
    /// The first one that is sent on a socket. It is also [`Self::Sent`].
    First,
}

/// In the order of [`DatagramKind`].
const COUNTER_NAMES: [&str; 3] = ["device_sent_datagrams", "device_received_datagrams", "device_sessions"];

/// The counts of the sessions with one guard.
#[derive(Default)]
pub(crate) struct DeviceCounters([AtomicU64; COUNTER_NAMES.len()]);

impl DeviceCounters {
    pub(super) fn count_datagram(&self, kind: DatagramKind) {
        self.0[kind as usize].fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the name and value of each counter that is not zero, and resets it.
    pub(crate) fn take_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counts = COUNTER_NAMES.into_iter().zip(self.0.iter().map(|count| count.swap(0, Ordering::Relaxed)));
        counts.filter(|(_, count)| *count > 0)
    }
}
