//! The inputs that a process gives to the node or client that it runs.

use std::sync::Arc;

use gullwing_runtime::clock::{Clock, SystemClock};

use crate::socket::{Sockets, SystemSockets};

/// A machine's calendar clock and sockets.
#[derive(Clone)]
pub struct Host {
    /// The calendar clock.
    pub clock: Arc<dyn Clock>,
    /// The byte streams that links run on.
    pub sockets: Arc<dyn Sockets>,
}

impl Default for Host {
    fn default() -> Self {
        Self { clock: Arc::new(SystemClock), sockets: Arc::new(SystemSockets::default()) }
    }
}
