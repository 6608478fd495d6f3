//! The relay's copy of the revocation log, which it serves to clients as a guard and at the end of a circuit.

mod follower;
mod payments;
mod recent_heads;

use std::sync::Arc;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::request::{Refusal, Response};
use gullwing_protocol::revocation_log::{LogReplica, LogSegment, LogSuffix, RevocationPayment, SegmentQuery};
use gullwing_protocol::time::Timestamp;
use parking_lot::RwLock;

pub(crate) use self::follower::follow_revocations;
pub(crate) use self::payments::{PaymentQueue, submit_payments};
use self::recent_heads::RecentHeads;

/// Clones share the log and the queue.
#[derive(Clone, Default)]
pub(crate) struct RevocationService {
    replica: Arc<RwLock<LogReplica>>,
    recent_heads: Arc<RwLock<RecentHeads>>,
    payments: Arc<PaymentQueue>,
}

impl RevocationService {
    pub(crate) fn new(replica: LogReplica) -> Self {
        Self { replica: Arc::new(RwLock::new(replica)), ..Self::default() }
    }

    /// Returns the newest certified entries, in at most `max_length` bytes unless there are none.
    pub(crate) fn build_suffix(&self, max_length: usize) -> Option<Box<LogSuffix>> {
        let entry_count = max_length.saturating_sub(LogSuffix::MAX_OVERHEAD_LENGTH) / size_of::<RevocationId>();
        let entry_count = entry_count.min(self.recent_heads.read().count_suffix_entries());
        self.replica.read().build_suffix(entry_count).map(Box::new)
    }

    pub(crate) fn get_segment(&self, query: SegmentQuery) -> Option<LogSegment> {
        self.replica.read().log().get_segment(query)
    }

    pub(crate) fn look_up_id(&self, id: &RevocationId) -> Result<Response, Refusal> {
        let proof = self.replica.read().build_proof(id).ok_or(Refusal::CatchingUp)?;
        Ok(Response::RevocationProof(Box::new(proof)))
    }

    /// Queues a valid `payment` for the ledger, unless the log has its entry.
    pub(crate) fn accept_payment(
        &self,
        payment: Box<RevocationPayment>,
        directory: &DirectoryView,
        now: Timestamp,
    ) -> Result<Response, Refusal> {
        let id = payment.revocation.compute_id();
        if !self.replica.read().log().contains(&id) {
            payment.verify(directory, directory.parameters().calendar.get_epoch(now))?;
            self.payments.insert_payment(payment)?;
        }
        self.look_up_id(&id)
    }
}
