//! The status with which a relay greets clients and answers probes.

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_runtime::clock::Clock;
use gullwing_transport::cell::{Cell, RelaySet};
use gullwing_transport::link::Greeting;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::admission::AdmissionControl;

/// Builds [`Cell::Status`]. The listener uses it outside the event loop, during handshakes.
#[derive(Clone)]
pub(crate) struct StatusSource {
    clock: Arc<dyn Clock>,
    directory: watch::Receiver<Arc<DirectoryView>>,
    admission: AdmissionControl,
    silent_relays: Arc<Mutex<RelaySet>>,
}

impl StatusSource {
    pub(crate) fn new(
        clock: Arc<dyn Clock>,
        directory: watch::Receiver<Arc<DirectoryView>>,
        admission: AdmissionControl,
    ) -> Self {
        Self { clock, directory, admission, silent_relays: Arc::default() }
    }

    pub(crate) fn set_silent_relays(&self, relays: impl Iterator<Item = RelayIndex>) {
        *self.silent_relays.lock() = relays.collect();
    }

    pub(crate) fn build_status(&self) -> Cell {
        let (directory_version, silent_relays) = (self.directory.borrow().version(), self.silent_relays.lock().clone());
        let queueing_delay_ms = self.admission.get_queueing_delay_ms();
        Cell::Status { time: self.clock.now(), directory_version, queueing_delay_ms, silent_relays }
    }

    pub(crate) fn into_greeting(self) -> Greeting {
        Arc::new(move || self.admission.admit_connection().map(|()| self.build_status().encode()))
    }
}
