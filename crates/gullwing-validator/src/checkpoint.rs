//! The ledger's state before and after its certification.

use std::sync::Arc;

use gullwing_ledger::Ledger;
use gullwing_ledger::report::StateReport;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::GroupSignature;
use tokio::time::Instant;

/// What is due for a signature after one block.
pub(crate) struct Checkpoint {
    pub(crate) height: u64,
    pub(crate) report: StateReport,
    pub(crate) directory: Arc<DirectoryView>,
    pub(crate) beacon_rounds: Vec<u64>,
}

impl Checkpoint {
    pub(crate) fn new(ledger: &Ledger) -> Self {
        Self {
            height: ledger.height(),
            report: ledger.build_report(),
            directory: Arc::clone(ledger.directory()),
            beacon_rounds: ledger.list_pending_beacons(),
        }
    }
}

pub(crate) struct CertifiedState {
    pub(crate) height: u64,
    pub(crate) report: StateReport,
    pub(crate) signature: GroupSignature,
    pub(crate) certified_at: Instant,
}
