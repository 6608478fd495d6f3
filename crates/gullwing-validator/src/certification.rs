//! Obtains the committee's signatures of the state, the directory and the beacon rounds after each block.
//!
//! A [`Checkpoint`] is taken from applied, and so finalized, state only. That is what keeps a beacon value unknown
//! until the claims that it audits can no longer change.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use futures::{StreamExt as _, stream};
use gullwing_ledger::report::StateReport;
use gullwing_ledger::transaction::Action;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::GroupSignature;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::checkpoint::{CertifiedState, Checkpoint};
use crate::service::Service;

/// After this long a checkpoint is abandoned. Later checkpoints repeat whatever is still unsigned.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(2);
/// Enough for `SIGNING_TIMEOUT` at the highest block rate. Each holds a report of about 2 kB per relay.
const MAX_CONCURRENT_CHECKPOINTS: usize = 40;

pub(crate) async fn certify_checkpoints(service: Arc<Service>, mut queue: mpsc::Receiver<Checkpoint>) {
    let service = &*service;
    let certify_checkpoint = |Checkpoint { height, report, directory, beacon_rounds }| async move {
        let beacons = join_all(beacon_rounds.into_iter().map(|round| service.release_beacon(round)));
        let signatures = join3(service.certify_directory(&directory), service.certify_state(height, report), beacons);
        if tokio::time::timeout(SIGNING_TIMEOUT, signatures).await.is_err() {
            tracing::debug!(height, "no quorum signed a checkpoint");
        }
    };
    stream::poll_fn(|context| queue.poll_recv(context))
        .for_each_concurrent(MAX_CONCURRENT_CHECKPOINTS, certify_checkpoint)
        .await;
}

impl Service {
    async fn sign_statement(&self, statement: Statement) -> GroupSignature {
        GroupSignature(self.committee.sign_message(statement.compute_message(&self.network_id)).await)
    }

    async fn certify_state(&self, height: u64, report: StateReport) {
        let signature = self.sign_statement(report.compute_statement()).await;
        // A relay that reads this state erases the receipts that it has settled.
        if let Some(write_credits) = self.credits_writer.get().cloned() {
            let credits = report.certify_credits(signature);
            let result = tokio::task::spawn_blocking(move || write_credits(credits)).await;
            if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
                return tracing::warn!(height, %error, "cannot save the credits, so this state is not served");
            }
        }
        if self.certified_state.borrow().as_ref().is_none_or(|state| state.height < height) {
            let state = CertifiedState { height, report, signature, certified_at: Instant::now() };
            self.certified_state.send_replace(Some(Arc::new(state)));
        }
    }

    async fn certify_directory(&self, view: &DirectoryView) {
        let is_newer = || view.version() > self.certified_directory.borrow().version();
        if is_newer() {
            let signature = self.sign_statement(view.directory().compute_statement()).await;
            let view = view.trust_successor(view.directory().clone(), Some(signature));
            // A client that sees its entry in this version stops submitting it.
            if let Some(archive) = self.revocation_archive.get()
                && let Err(error) = archive.save_entries(&view, &self.ledger).await
            {
                return tracing::warn!(%error, "cannot save the revocation log, so this directory is not served");
            }
            if is_newer() {
                self.certified_directory.send_replace(view);
            }
        }
    }

    async fn release_beacon(&self, round: u64) {
        let signature = self.sign_statement(Statement::Beacon { round }).await;
        // Every validator obtains the same signature, so none forwards it.
        self.admit_transaction(self.sign_action(Action::Beacon { round, signature }), false).await;
    }
}
