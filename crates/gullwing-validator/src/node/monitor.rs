//! Adds the term, the resharing and the watermark to the service's health, metrics and status.

use gullwing_consensus::Committee as _;
use gullwing_runtime::monitoring::Monitor;
use prometheus_client::registry::Registry;
use serde_json::json;

use super::Node;

impl Node {
    /// Returns a cause of the service's failure that the service does not know.
    fn find_failure_cause(&self) -> Option<String> {
        let term = self.current_term.get_term()?;
        let (number, status) = (term.membership.term, term.get_status());
        let watermark = self.watermark.lock().get_record();
        if term.is_abandoned() {
            Some("waiting for the interrupted recovery: run `validator complete-recovery` on all validators".to_owned())
        } else if !term.membership.is_member(&self.service.get_id()) {
            Some(format!("not a member of the committee in term {number}"))
        } else if term.committee.get().is_none() {
            Some(format!("no key share of term {number}: waiting for a resharing"))
        } else if term.commitment.is_some() || watermark.restart_height == Some(status.applied_height) {
            let height = watermark.restart_height.max(term.commitment.as_ref().map(|commitment| commitment.height))?;
            Some(format!("waiting for a quorum to restart the ledger from height {height}"))
        } else if !status.has_opened_storage {
            Some("waiting to lock state/, and for its file system to write the cached data of all programs".to_owned())
        } else if !status.has_replayed {
            Some("replaying the stored blocks".to_owned())
        } else if status.finalized_height < watermark.height {
            let (height, watermark) = (status.applied_height, watermark.get_known_height());
            let watermark = watermark.map_or("unknown".to_owned(), |height| height.to_string());
            Some(format!("waiting for blocks that this validator has lost: height={height}, watermark={watermark}"))
        } else {
            None
        }
    }

    fn get_term_number(&self) -> u64 {
        self.handover.borrow().as_ref().map_or(0, |handover| handover.certificate.header.term)
    }
}

impl Monitor for Node {
    fn check_health(&self) -> Result<(), String> {
        self.service.check_health().map_err(|reason| self.find_failure_cause().unwrap_or(reason))
    }

    fn collect_metrics(&self) -> &Registry {
        let pending_s = self.resharing_status.lock().as_ref().map_or(0, |status| status.pending_s);
        self.service.metrics.term.set(self.get_term_number() as i64);
        self.service.metrics.resharing_pending_seconds.set(pending_s as i64);
        self.service.collect_metrics()
    }

    fn get_status_json(&self) -> String {
        let mut status = self.service.build_status();
        status["term"] = json!(self.get_term_number());
        status["watermark"] = json!(self.watermark.lock().get_record().get_known_height());
        status["resharing"] = json!(*self.resharing_status.lock());
        status.to_string()
    }
}
