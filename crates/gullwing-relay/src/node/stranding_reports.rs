//! Tells the ledger that departures have left one of this relay's envelopes with fewer than k indexes.

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::placement::REPAIR_DURATION;
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const RETRY_DELAY: Duration = Duration::from_secs(10);
/// The time in which rounds find the other groups of one departure. They need no further report.
const SHARING_PERIOD: Duration = Duration::from_secs(60);

/// Submits a report after each notification of `stranding_detected`. Never returns.
pub(super) async fn report_strandings(identity: SigningKey, ledger: LedgerClient, stranding_detected: Arc<Notify>) {
    loop {
        stranding_detected.notified().await;
        tracing::warn!("departures have left a stored envelope with too few fragments for a repair");
        let repeat_submission = async {
            while let Err(error) = submit_report(&identity, &ledger).await {
                tracing::debug!(%error, "cannot report the stranded fragments");
                sleep(RETRY_DELAY).await;
            }
        };
        // Clients relate a report only to the departures of this period.
        timeout(REPAIR_DURATION, repeat_submission).await.ok();
        sleep(SHARING_PERIOD).await;
        futures::FutureExt::now_or_never(stranding_detected.notified());
    }
}

async fn submit_report(identity: &SigningKey, ledger: &LedgerClient) -> Result<(), LedgerError> {
    let query = Query::Relays(KeyPrefix::from_key(identity.public_key()));
    let Some(report) = ledger.query_state(query).await?.relays.pop() else { return Ok(()) };
    let action = Action::ReportStrandedFragments { sequence: report.next_sequence };
    ledger.submit_transaction(&Transaction::sign(action, identity, ledger.network_id())).await
}
