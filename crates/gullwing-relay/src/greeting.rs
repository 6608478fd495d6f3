//! The status with which a relay greets clients and answers probes.

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_runtime::clock::Clock;
use gullwing_transport::cell::{Cell, MAX_GREETING_LENGTH, RelaySet};
use gullwing_transport::link::Greeting;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::admission::AdmissionControl;
use crate::revocations::RevocationService;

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
        Cell::Status { time: self.clock.now(), directory_version, queueing_delay_ms, silent_relays, revocations: None }
    }

    /// The greeting has as many of the newest revocations as arrive with a datagram handshake.
    pub(crate) fn into_greeting(self, service: RevocationService) -> Greeting {
        Arc::new(move || {
            self.admission.admit_connection()?;
            let mut status = self.build_status();
            let spare_length = MAX_GREETING_LENGTH - borsh::object_length(&status).expect("a cell's length fits usize");
            if let Cell::Status { revocations, .. } = &mut status {
                *revocations = service.build_suffix(spare_length);
            }
            Ok(status.encode())
        })
    }
}
