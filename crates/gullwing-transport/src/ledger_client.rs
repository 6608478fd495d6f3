//! Calls the validators' API, with failover and verification.

mod committee;
mod connection;
mod revocations;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;
use std::{fmt, io};

use gullwing_ledger::Rejection;
use gullwing_ledger::api::{Request, Response, get_directory_poll_timeout, get_heartbeat_interval};
use gullwing_ledger::report::{Answer, AnswerError, Query};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior};

use self::committee::{Connections, KnownCommittee};
pub use self::connection::ValidatorConnection;
use crate::host::Host;
use crate::link::Network;
use crate::tls::TlsNetwork;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers a wait behind a full mempool of audit responses.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);
/// A call that has reached no validator after this long asks the relays for the committee meanwhile.
const SEARCH_DELAY: Duration = Duration::from_secs(1);
/// How long a command waits for validators that are catching up. It covers a validator that abstains when another
/// fails: 10 s until it votes, and 4 s for each block request or view that times out.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);
/// Validators whose state is older than this many directory intervals may have left the committee.
const STALE_INTERVAL_COUNT: u64 = 4;
/// Relays are asked for a directory version that is this late. A client's poll is incomplete if its guards lag by 45 s.
const MAX_VERSION_DELAY: Duration = Duration::from_secs(15);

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

/// A handle to the committee, with at most one link per validator. It follows the committee's changes. Clones share
/// the links.
#[derive(Clone)]
pub struct LedgerClient(Arc<Shared>);

struct Shared {
    genesis: Arc<Genesis>,
    network_id: NetworkId,
    committee: KnownCommittee,
    /// For how long a call is repeated if a validator was catching up.
    catch_up_timeout: Duration,
    /// Each kind of call rotates by itself, so that no pattern of calls pins one kind to a faulty validator.
    submission_cursor: AtomicUsize,
    query_cursor: AtomicUsize,
    directory_cursor: AtomicUsize,
    revocation_cursor: AtomicUsize,
    /// The greatest height of a verified answer.
    certified_height: AtomicU64,
    /// The greatest height, not verified, reported for a submission since the last query.
    submitted_height: AtomicU64,
}

impl LedgerClient {
    /// Returns a client that starts with the validators in `genesis`. It connects on first use.
    pub fn new(genesis: Arc<Genesis>, network: Arc<dyn Network>, clock: Arc<dyn Clock>, rng: &mut StdRng) -> Self {
        Self::with_catch_up_timeout(genesis, network, clock, rng, Duration::ZERO)
    }

    fn with_catch_up_timeout(
        genesis: Arc<Genesis>,
        network: Arc<dyn Network>,
        clock: Arc<dyn Clock>,
        rng: &mut StdRng,
        catch_up_timeout: Duration,
    ) -> Self {
        let directory = DirectoryView::from_genesis(&genesis);
        let cursors: [u16; 3] = std::array::from_fn(|_| rng.random());
        // Like the cursors, the order of a search only spreads the load.
        let search_seed = cursors.iter().fold(0, |seed, &cursor| seed << u16::BITS | u64::from(cursor));
        let [submission_cursor, query_cursor, directory_cursor] = cursors.map(|cursor| AtomicUsize::new(cursor.into()));
        Self(Arc::new(Shared {
            network_id: *directory.network_id(),
            committee: KnownCommittee::new(directory, network, clock, search_seed),
            genesis,
            submission_cursor,
            query_cursor,
            directory_cursor,
            revocation_cursor: AtomicUsize::new(cursors[2].into()),
            certified_height: AtomicU64::new(0),
            submitted_height: AtomicU64::new(0),
            catch_up_timeout,
        }))
    }

    /// Returns a client for a command line tool. Its links present no identity. Such a tool does not retry, so each
    /// call waits while the validators are catching up, as all do briefly at the end of a resharing.
    pub fn without_identity(genesis: Arc<Genesis>, host: Host) -> Self {
        let network = Arc::new(TlsNetwork::for_client(host.sockets));
        Self::with_catch_up_timeout(genesis, network, host.clock, &mut rand::make_rng(), HANDOVER_TIMEOUT)
    }

    /// Returns the id for which transactions must be signed.
    pub fn network_id(&self) -> &NetworkId {
        &self.0.network_id
    }

    /// Uses the validators of the trusted `directory` from now on, unless a newer version is known.
    pub fn adopt_directory(&self, directory: &Arc<DirectoryView>) {
        self.0.committee.adopt_directory(directory);
    }

    /// Asks relays for their directory, unless that was done recently, and returns the newest known version.
    pub async fn search_directory(&self) -> Arc<DirectoryView> {
        self.0.committee.search_relays().await;
        self.get_directory()
    }

    /// Returns the newest known version, whose group key verifies the answers.
    pub fn get_directory(&self) -> Arc<DirectoryView> {
        Arc::clone(&self.0.committee.directory.lock())
    }

    fn get_stale_age(&self) -> Duration {
        Duration::from_millis(self.0.genesis.parameters.directory_interval_ms * STALE_INTERVAL_COUNT)
    }

    /// Returns once a validator reports that a finalized block, now or earlier, applied `transaction`. A faulty
    /// validator can report that falsely, so confirm an effect that matters with [`Self::query_state`].
    pub async fn submit_transaction(&self, transaction: &Transaction) -> Result<(), LedgerError> {
        let (mut rejecting_validators, mut confirming_validators) = (BTreeSet::new(), BTreeSet::new());
        let is_one_third = |validators: &BTreeSet<_>| 3 * validators.len() >= self.0.committee.get_connections().len();
        let request = Request::Submit(Box::new(transaction.clone()));
        let check_response = |validator, response| match response {
            Response::Outcome { height, result: result @ (Ok(()) | Err(Rejection::AlreadyApplied)) } => {
                // A validator that is behind does not know that a later decision has replaced a vote's effect.
                if result.is_err() && matches!(transaction.action, Action::Vote(_)) {
                    confirming_validators.insert(validator);
                    if !is_one_third(&confirming_validators) {
                        return Err(io::Error::other(Rejection::AlreadyApplied));
                    }
                }
                self.0.submitted_height.fetch_max(height, Ordering::Relaxed);
                Ok(Ok(()))
            }
            Response::Outcome { result: Err(rejection), .. } => {
                rejecting_validators.insert(validator);
                match is_one_third(&rejecting_validators) {
                    true => Ok(Err(LedgerError::Rejected(rejection))),
                    false => Err(io::Error::other(rejection)),
                }
            }
            response => Err(describe_refusal(&response)),
        };
        self.call_validators(&self.0.submission_cursor, &request, SUBMISSION_TIMEOUT, check_response).await?
    }

    /// Returns verified state that is no older than any answer that this client returned before the call.
    pub async fn query_state(&self, query: Query) -> Result<Answer, LedgerError> {
        let (directory, mut has_unknown_key) = (self.get_directory(), false);
        let result = self.query_validators(query, &mut has_unknown_key).await;
        if result.is_ok() || !has_unknown_key {
            return result;
        }
        // A recovery may have replaced the group key.
        if self.get_directory().group_key() == directory.group_key() {
            let _ = tokio::time::timeout(REQUEST_TIMEOUT, self.fetch_directory(&directory)).await;
        }
        match self.get_directory().group_key() == directory.group_key() {
            true => result,
            false => self.query_validators(query, &mut has_unknown_key).await,
        }
    }

    /// Sets `has_unknown_key` if the signature of an answer does not verify.
    async fn query_validators(&self, query: Query, has_unknown_key: &mut bool) -> Result<Answer, LedgerError> {
        let Shared { network_id, query_cursor, certified_height, submitted_height, .. } = &*self.0;
        let (required_height, hint) =
            (certified_height.load(Ordering::Relaxed), submitted_height.load(Ordering::Relaxed));
        let request = Request::Query { query, min_height: required_height.max(hint) };
        let check_response = |_, response| {
            let Response::Answer(answer) = response else { return Err(describe_refusal(&response)) };
            let result = answer.verify(&query, network_id, self.get_directory().group_key());
            *has_unknown_key |= matches!(result, Err(AnswerError::Certificate(_)));
            let answer = result.map_err(io::Error::other)?;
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

    /// Like [`Self::query_state`], but looks for another committee if the answer is much older than `now`. For a caller
    /// that does not follow the directory.
    pub async fn query_recent_state(&self, query: Query, now: Timestamp) -> Result<Answer, LedgerError> {
        let (answer, connections) = (self.query_state(query).await?, self.0.committee.get_connections());
        if answer.summary.timestamp + self.get_stale_age() < now {
            self.0.committee.search_relays().await;
        }
        if self.0.committee.has_changed_since(&connections) { self.query_state(query).await } else { Ok(answer) }
    }

    /// Waits for a verified directory that is newer than `current`. Returns `None` if the validator that was asked
    /// had none within its poll timeout. The next call asks another.
    pub async fn fetch_directory(&self, current: &DirectoryView) -> Result<Option<Arc<DirectoryView>>, LedgerError> {
        let timeout = get_directory_poll_timeout(current.parameters()) + REQUEST_TIMEOUT;
        let request = Request::GetDirectory { since: current.timestamp() };
        let check_response = |_, response| match response {
            Response::Directory(update) => {
                update.map(|update| self.0.committee.apply_update(current, &update)).transpose()
            }
            response => Err(describe_refusal(&response)),
        };
        self.call_validators(&self.0.directory_cursor, &request, timeout, check_response).await
    }

    /// Sends each newer certified version to `directory`, until the future is dropped. A version that no validator
    /// serves in time comes from relays.
    pub async fn follow_directory(
        &self,
        directory: &watch::Sender<Arc<DirectoryView>>,
        retry_delay: Duration,
        log_error: fn(LedgerError),
    ) {
        let max_age = self.get_stale_age().min(self.0.genesis.parameters.directory_interval() + MAX_VERSION_DELAY);
        // An upper bound of the time at which the validators published the current version.
        let mut published_at = Instant::now();
        loop {
            self.adopt_directory(&directory.borrow());
            let current = self.get_directory();
            if current.version() > directory.borrow().version() {
                let previous = directory.send_replace(Arc::clone(&current));
                let interval = current.timestamp().saturating_duration_since(previous.timestamp());
                published_at = Instant::now().min(published_at + interval);
            }
            let poll_validators = async {
                while !self.0.committee.has_version_after(&current) {
                    match self.fetch_directory(&current).await {
                        Ok(Some(_)) => return Some(Instant::now()),
                        Err(error) if !self.0.committee.has_version_after(&current) => {
                            log_error(error);
                            tokio::time::sleep(retry_delay).await;
                        }
                        _ => {}
                    }
                }
                None
            };
            tokio::select! {
                biased;
                received_at = poll_validators => published_at = received_at.unwrap_or(published_at),
                () = self.0.committee.search_next_version(&current, published_at + max_age) => {}
            }
        }
    }

    /// Sends a relay's heartbeats to every validator until the future is dropped.
    pub async fn send_heartbeats(&self) {
        let mut changes = self.0.committee.connections.subscribe();
        loop {
            let connections = Arc::clone(&changes.borrow_and_update());
            let loops = futures::future::join_all(connections.iter().map(|validator| self.repeat_heartbeat(validator)));
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                _ = loops, if !connections.is_empty() => {}
            }
        }
    }

    async fn repeat_heartbeat(&self, validator: &ValidatorConnection) {
        let mut timer = tokio::time::interval(get_heartbeat_interval(&self.0.genesis.parameters));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last_fault = None;
        loop {
            timer.tick().await;
            match validator.send_request(&Request::Heartbeat, REQUEST_TIMEOUT).await {
                Ok(Response::Fault(fault)) => {
                    if last_fault.replace(fault) != Some(fault) {
                        tracing::warn!(
                            validator = validator.address(),
                            "a validator does not list this relay: {fault}"
                        );
                    }
                }
                Ok(_) => last_fault = None,
                Err(error) => tracing::debug!(%error, validator = validator.address(), "a heartbeat failed"),
            }
        }
    }

    /// Returns one future per validator, which reads its clock.
    pub fn fetch_times(&self) -> Vec<impl Future<Output = Option<Timestamp>>> {
        let fetch_time = async |validator: Arc<ValidatorConnection>| match validator
            .send_request(&Request::GetTime, REQUEST_TIMEOUT)
            .await
        {
            Ok(Response::Time(time)) => Some(time),
            _ => None,
        };
        self.0.committee.get_connections().iter().cloned().map(fetch_time).collect()
    }

    /// Returns the connection to each current validator.
    pub fn get_connections(&self) -> Arc<[Arc<ValidatorConnection>]> {
        self.0.committee.get_connections()
    }

    /// Returns the number of validators to which a link is open.
    pub fn count_connected_validators(&self) -> usize {
        self.0.committee.get_connections().iter().filter(|validator| validator.is_connected()).count()
    }

    /// Asks the known committee, and then each newer one that the relays name, until `check_response` accepts a
    /// response.
    async fn call_validators<T>(
        &self,
        cursor: &AtomicUsize,
        request: &Request,
        timeout: Duration,
        mut check_response: impl FnMut(NodeId, Response) -> io::Result<T>,
    ) -> Result<T, LedgerError> {
        let (committee, catch_up_deadline) = (&self.0.committee, Instant::now() + self.0.catch_up_timeout);
        loop {
            let mut is_catching_up = false;
            let mut inspect_response = |validator, response| {
                is_catching_up |= matches!(response, Response::CatchingUp);
                check_response(validator, response)
            };
            let connections = committee.get_connections();
            let search_early = async {
                tokio::time::sleep(SEARCH_DELAY).await;
                if self.count_connected_validators() == 0 {
                    committee.search_relays().await;
                }
                committee.has_changed_since(&connections)
            };
            let error = tokio::select! {
                biased;
                result = call_in_turn(&connections, cursor, request, timeout, &mut inspect_response) => match result {
                    Ok(value) => return Ok(value),
                    Err(error) => error,
                },
                true = search_early => continue,
            };
            // Slow relays must not delay a call to validators that were only briefly unavailable.
            let repeat_call = async {
                loop {
                    tokio::time::sleep(SEARCH_DELAY).await;
                    if let Ok(value) = call_in_turn(&connections, cursor, request, timeout, &mut check_response).await {
                        return value;
                    }
                }
            };
            let search_committee = async {
                committee.search_relays().await;
                if is_catching_up && !committee.has_changed_since(&connections) {
                    tokio::time::sleep_until(catch_up_deadline).await;
                }
            };
            tokio::select! {
                biased;
                () = search_committee => {}
                value = repeat_call => return Ok(value),
            }
            if !committee.has_changed_since(&connections) {
                return Err(error);
            }
        }
    }
}

/// Asks each validator, those that recently failed last, until `check_response` accepts a response.
async fn call_in_turn<T>(
    connections: &Connections,
    cursor: &AtomicUsize,
    request: &Request,
    timeout: Duration,
    check_response: &mut impl FnMut(NodeId, Response) -> io::Result<T>,
) -> Result<T, LedgerError> {
    let (mut validators, validator_count) = (connections.to_vec(), connections.len());
    validators.rotate_left(cursor.fetch_add(1, Ordering::Relaxed) % validator_count.max(1));
    validators.sort_by_cached_key(|validator| validator.has_failed_recently());
    let mut last_failure = "the network has no validator".to_owned();
    for validator in validators {
        let response = validator.send_request(request, timeout).await;
        match response.and_then(|response| check_response(validator.entry().id, response)) {
            Ok(value) => return Ok(value),
            Err(error) => last_failure = format!("{}: {error}", validator.address()),
        }
    }
    Err(LedgerError::Unavailable { validator_count, last_failure })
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
