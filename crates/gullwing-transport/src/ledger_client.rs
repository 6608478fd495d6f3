//! Calls the validators' API, with failover and verification.

mod connection;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;
use std::{fmt, io};

use gullwing_ledger::Rejection;
use gullwing_ledger::api::{Request, Response, get_directory_poll_timeout, get_heartbeat_interval};
use gullwing_ledger::report::{Answer, Query};
use gullwing_ledger::transaction::Transaction;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

use self::connection::ValidatorConnection;
use crate::host::Host;
use crate::link::Network;
use crate::tls::TlsNetwork;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers a wait behind a full mempool of audit responses.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);

/// The reason that a ledger call failed.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// More than a third of the validators refused the transaction.
    #[error("the ledger rejected the transaction: {0}")]
    Rejected(Rejection),
    /// No validator gave a usable answer. A submitted transaction may still be applied. Retry after a delay.
    #[error("none of the {validator_count} validators gave a usable answer; the last failure: {last_failure}")]
    Unavailable {
        /// The number of validators tried.
        validator_count: usize,
        /// The last validator's address and failure.
        last_failure: String,
    },
}

/// A handle to the committee, with at most one link per validator. Clones share the links.
#[derive(Clone)]
pub struct LedgerClient(Arc<Shared>);

struct Shared {
    genesis: Arc<Genesis>,
    network_id: NetworkId,
    validators: Vec<ValidatorConnection>,
    /// Each kind of call rotates by itself, so that no pattern of calls pins one kind to a faulty validator.
    submission_cursor: AtomicUsize,
    query_cursor: AtomicUsize,
    directory_cursor: AtomicUsize,
    /// The greatest height of a verified answer.
    certified_height: AtomicU64,
    /// The greatest height, not verified, reported for a submission since the last query.
    submitted_height: AtomicU64,
}

impl LedgerClient {
    /// Returns a client of the validators in `genesis`. It connects on first use.
    pub fn new(genesis: Arc<Genesis>, network: Arc<dyn Network>, rng: &mut StdRng) -> Self {
        let entries = genesis.validators.iter().cloned();
        let mut draw_cursor = || AtomicUsize::new(rng.random::<u16>().into());
        Self(Arc::new(Shared {
            network_id: genesis.compute_network_id(),
            validators: entries.map(|entry| ValidatorConnection::new(entry, Arc::clone(&network))).collect(),
            genesis,
            submission_cursor: draw_cursor(),
            query_cursor: draw_cursor(),
            directory_cursor: draw_cursor(),
            certified_height: AtomicU64::new(0),
            submitted_height: AtomicU64::new(0),
        }))
    }

    /// Returns a client whose links present no identity, as a command line tool needs.
    pub fn without_identity(genesis: Arc<Genesis>, host: Host) -> Self {
        Self::new(genesis, Arc::new(TlsNetwork::for_client(host.sockets)), &mut rand::make_rng())
    }

    /// Returns the id for which transactions must be signed.
    pub fn network_id(&self) -> &NetworkId {
        &self.0.network_id
    }

    /// Returns once a validator reports that a finalized block, now or earlier, applied `transaction`. A faulty
    /// validator can report that falsely, so confirm an effect that matters with [`Self::query_state`].
    pub async fn submit_transaction(&self, transaction: &Transaction) -> Result<(), LedgerError> {
        let fault_tolerance = self.0.validators.len().saturating_sub(1) / 3;
        let mut rejection_count = 0;
        let request = Request::Submit(Box::new(transaction.clone()));
        let check_response = |response| match response {
            Response::Outcome { height, result: Ok(()) | Err(Rejection::AlreadyApplied) } => {
                self.0.submitted_height.fetch_max(height, Ordering::Relaxed);
                Ok(Ok(()))
            }
            Response::Outcome { result: Err(rejection), .. } if rejection_count < fault_tolerance => {
                rejection_count += 1;
                Err(io::Error::other(rejection))
            }
            Response::Outcome { result: Err(rejection), .. } => Ok(Err(LedgerError::Rejected(rejection))),
            response => Err(describe_refusal(&response)),
        };
        self.call_validators(&self.0.submission_cursor, &request, SUBMISSION_TIMEOUT, check_response).await?
    }

    /// Returns verified state that is no older than any answer that this client returned before the call.
    pub async fn query_state(&self, query: Query) -> Result<Answer, LedgerError> {
        let Shared { genesis, network_id, query_cursor, certified_height, submitted_height, .. } = &*self.0;
        let (required_height, hint) =
            (certified_height.load(Ordering::Relaxed), submitted_height.load(Ordering::Relaxed));
        let request = Request::Query { query, min_height: required_height.max(hint) };
        let check_response = |response| {
            let Response::Answer(answer) = response else { return Err(describe_refusal(&response)) };
            let answer = answer.verify(&query, network_id, &genesis.group_key).map_err(io::Error::other)?;
            let height = answer.summary.height;
            if height < required_height {
                return Err(io::Error::other(format!(
                    "the answer has height={height}, expected at least {required_height}"
                )));
            }
            Ok(answer)
        };
        let answer = self.call_validators(query_cursor, &request, REQUEST_TIMEOUT, check_response).await;
        // The hint may be false, so it delays one query at most.
        let _ = submitted_height.compare_exchange(hint, 0, Ordering::Relaxed, Ordering::Relaxed);
        let answer = answer?;
        certified_height.fetch_max(answer.summary.height, Ordering::Relaxed);
        Ok(answer)
    }

    /// Waits for a verified directory that is newer than `current`. Returns `None` if the validator that was asked
    /// had none within its poll timeout. The next call asks another.
    pub async fn fetch_directory(&self, current: &DirectoryView) -> Result<Option<Arc<DirectoryView>>, LedgerError> {
        let timeout = get_directory_poll_timeout(current.parameters()) + REQUEST_TIMEOUT;
        let request = Request::GetDirectory { since: current.timestamp() };
        let check_response = |response| match response {
            Response::Directory(update) => {
                update.map(|update| current.apply_update(&update)).transpose().map_err(io::Error::other)
            }
            response => Err(describe_refusal(&response)),
        };
        self.call_validators(&self.0.directory_cursor, &request, timeout, check_response).await
    }

    /// Sends each newer certified version to `directory`, until the future is dropped.
    pub async fn follow_directory(
        &self,
        directory: &watch::Sender<Arc<DirectoryView>>,
        retry_delay: Duration,
        log_error: fn(LedgerError),
    ) {
        loop {
            let current = Arc::clone(&directory.borrow());
            match self.fetch_directory(&current).await {
                Ok(Some(newer)) => drop(directory.send_replace(newer)),
                Ok(None) => {}
                Err(error) => {
                    log_error(error);
                    tokio::time::sleep(retry_delay).await;
                }
            }
        }
    }

    /// Sends a relay's heartbeats to every validator until the future is dropped.
    pub async fn send_heartbeats(&self) {
        let loops = self.0.validators.iter().map(|validator| async {
            let mut timer = tokio::time::interval(get_heartbeat_interval(&self.0.genesis.parameters));
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                timer.tick().await;
                if let Err(error) = validator.send_request(&Request::Heartbeat, REQUEST_TIMEOUT).await {
                    tracing::debug!(%error, validator = validator.address(), "a heartbeat failed");
                }
            }
        });
        futures::future::join_all(loops).await;
        std::future::pending().await
    }

    /// Returns one future per validator, which reads its clock.
    pub fn fetch_times(&self) -> Vec<impl Future<Output = Option<Timestamp>>> {
        let requests = self.0.validators.iter().map(|validator| async {
            match validator.send_request(&Request::GetTime, REQUEST_TIMEOUT).await {
                Ok(Response::Time(time)) => Some(time),
                _ => None,
            }
        });
        requests.collect()
    }

    /// Returns the number of validators to which a link is open.
    pub fn count_connected_validators(&self) -> usize {
        self.0.validators.iter().filter(|validator| validator.is_connected()).count()
    }

    /// Asks each validator in turn, those that recently failed last, until `check_response` accepts a response.
    async fn call_validators<T>(
        &self,
        cursor: &AtomicUsize,
        request: &Request,
        timeout: Duration,
        mut check_response: impl FnMut(Response) -> io::Result<T>,
    ) -> Result<T, LedgerError> {
        let mut validators: Vec<_> = self.0.validators.iter().collect();
        let validator_count = validators.len();
        validators.rotate_left(cursor.fetch_add(1, Ordering::Relaxed) % validator_count.max(1));
        validators.sort_by_cached_key(|validator| validator.has_failed_recently());
        let mut last_failure = "the network has no validator".to_owned();
        for validator in validators {
            match validator.send_request(request, timeout).await.and_then(&mut check_response) {
                Ok(value) => return Ok(value),
                Err(error) => last_failure = format!("{}: {error}", validator.address()),
            }
        }
        Err(LedgerError::Unavailable { validator_count, last_failure })
    }
}

impl fmt::Debug for LedgerClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LedgerClient").field("network_id", self.network_id()).finish_non_exhaustive()
    }
}

fn describe_refusal(response: &Response) -> io::Error {
    io::Error::other(match response {
        Response::CatchingUp => "the validator is catching up, or the committee has no quorum",
        Response::Overloaded => "the validator's mempool is full",
        _ => "the response does not match the request",
    })
}
