//! The worker that publishes a relay's claims and answers their audits.
//!
//! It keeps no progress of its own. Each pass compares the stored receipts with certified ledger state and
//! submits what is missing, so a crash at any point costs only time.

mod snapshot;
mod status;
mod verification;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::signature::SigningKey;
use gullwing_runtime::disk::Disk;
use gullwing_transport::ledger_client::LedgerClient;
use rand::rngs::StdRng;
use tokio::sync::watch;

pub use self::snapshot::{ClaimSnapshot, RECORD_BATCH_LENGTH};
pub use self::status::{ClaimsStatus, PendingReceipts};
pub(crate) use self::verification::VerifyingStore;
pub use self::verification::select_valid_receipts;
use self::worker::ClaimWorker;
pub use crate::mailbox::select_verifier;
use crate::store::Store;

const DIRECTORY_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What the claim worker takes from its relay.
pub struct ClaimsContext {
    /// The relay's identity key.
    pub identity: SigningKey,
    /// The relay's receipts.
    pub store: Arc<dyn Store>,
    /// The directory for claim snapshots, whose names start with `claim-`.
    pub disk: Arc<dyn Disk>,
    /// The validators.
    pub ledger: LedgerClient,
    /// The certified directory. Its timestamps are the worker's only calendar.
    pub directory: watch::Receiver<Arc<DirectoryView>>,
    /// Receives the worker's status.
    pub status: watch::Sender<ClaimsStatus>,
    /// The source of jitter.
    pub rng: StdRng,
}

/// Claims, answers audits and removes settled receipts until the future is dropped.
pub async fn run_claims(context: ClaimsContext) {
    let mut worker = ClaimWorker::new(context);
    loop {
        worker.run_step().await;
        worker.wait_for_work().await;
    }
}

/// Does the work of [`run_claims`] for a relay that is not running, and returns once all its receipts have
/// settled. It fetches the directory versions after `context.directory` itself, and erases what expires meanwhile.
pub async fn finish_claims(mut context: ClaimsContext) {
    let sender = watch::Sender::new(Arc::clone(&context.directory.borrow()));
    context.directory = sender.subscribe();
    let (ledger, store) = (context.ledger.clone(), Arc::clone(&context.store));
    ledger.adopt_directory(&sender.borrow());
    let mut worker = ClaimWorker::new(context);
    worker.request_pass();
    let (time_sender, mut certified_times) = watch::channel(sender.borrow().timestamp());
    let settle_receipts = async {
        loop {
            worker.run_step().await;
            time_sender.send_replace(sender.borrow().timestamp());
            if store.list_receipt_keys().is_empty() {
                break;
            }
            worker.wait_for_work().await;
        }
        worker.finish_disk_tasks().await;
        drop(time_sender);
    };
    // Expiry waits for the disk, so it must not delay the worker.
    let erase_expired_records = async {
        loop {
            let is_last = certified_times.changed().await.is_err();
            let certified_time = *certified_times.borrow_and_update();
            if let Err(error) = store.replica().run_expiry(certified_time).await {
                tracing::warn!(%error, "cannot erase the expired records");
            }
            if is_last {
                break;
            }
        }
    };
    let log_error = |error| tracing::warn!(%error, "cannot fetch the directory");
    tokio::select! {
        () = ledger.follow_directory(&sender, DIRECTORY_RETRY_DELAY, log_error) => {}
        _ = futures::future::join(settle_receipts, erase_expired_records) => {}
    }
}
