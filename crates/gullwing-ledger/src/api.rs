//! The validators' request and response API. Each frame of a ledger link is one Borsh-encoded [`Frame`].

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::address_prefix::MAX_RELAYS_PER_PREFIX;
use gullwing_protocol::genesis::{Genesis, Parameters};
use gullwing_protocol::revocation_log::{LogSegment, SegmentQuery};
use gullwing_protocol::time::Timestamp;

use crate::Rejection;
use crate::report::{CertifiedAnswer, Query};
use crate::transaction::Transaction;

/// The most requests of one link that a validator processes at a time. It reads further ones as it answers.
pub const MAX_CONCURRENT_REQUESTS: usize = 256;
/// A validator closes a link that has no request for this long.
pub const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// The bytes of one issuer's newest records that a validator keeps.
pub const MAX_DEBIT_LOG_LENGTH: usize = 16 << 20;
/// The bytes of records from which a [`DebitLogPage`] is full.
pub const DEBIT_LOG_PAGE_LENGTH: usize = 64 << 10;

/// Returns the time between a relay's heartbeats to each validator.
pub fn get_heartbeat_interval(parameters: &Parameters) -> Duration {
    Duration::from_millis((parameters.directory_interval_ms / 4).clamp(1_000, 15_000))
}

/// Returns how long a validator holds a [`Request::GetDirectory`] while it has no newer version.
pub fn get_directory_poll_timeout(parameters: &Parameters) -> Duration {
    2 * get_heartbeat_interval(parameters)
}

/// A request or a response. Responses can arrive in any order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frame<T> {
    /// Chosen by the caller, and repeated in the response.
    pub request_id: u64,
    /// A [`Request`] or a [`Response`].
    pub body: T,
}

/// A call to one validator.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Orders a transaction, and waits for its outcome.
    Submit(Box<Transaction>),
    /// Reports that the relay that authenticated the link is running.
    Heartbeat,
    /// Tests the link.
    Ping,
    /// Waits for a certified directory that is newer than the caller's.
    GetDirectory {
        /// The timestamp of the caller's version.
        since: Timestamp,
    },
    /// Reads certified state.
    Query {
        /// What to read.
        query: Query,
        /// A height that the validator waits for, if it is only a few blocks behind.
        min_height: u64,
    },
    /// Reads the validator's clock. It needs no quorum.
    GetTime,
    /// A request of another validator, about a handover or a resharing.
    Peer(Vec<u8>),
    /// Reads entries of the revocation log. It needs no quorum.
    GetRevocations(SegmentQuery),
    /// Stores an encrypted record in memory, for the issuer that authenticated the link. It needs no quorum.
    AppendDebitLog(Vec<u8>),
    /// Reads the records of the issuer that authenticated the link. It needs no quorum.
    ReadDebitLog {
        /// The page has the newest records before this position.
        end_position: u64,
    },
    /// Reads the genesis, for a client that has only its hash. It needs no quorum.
    GetGenesis,
}

/// A validator's answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The result of [`Request::Submit`]. It is not certified.
    Outcome {
        /// The height at which the result was determined.
        height: u64,
        /// Whether a finalized block applied the transaction.
        result: Result<(), Rejection>,
    },
    /// The validator received the heartbeat or ping.
    Acknowledged,
    /// A directory update, or `None` if no newer version appeared within the poll timeout.
    Directory(Option<Vec<u8>>),
    /// The result of [`Request::Query`].
    Answer(Box<CertifiedAnswer>),
    /// The validator is behind the committee, or the committee has no quorum.
    CatchingUp,
    /// The validator's mempool is full.
    Overloaded,
    /// The result of [`Request::GetTime`]. It is not certified.
    Time(Timestamp),
    /// The validator received the heartbeat, but does not vote for the relay.
    Fault(RelayFault),
    /// The result of [`Request::Peer`].
    Peer(Result<Vec<u8>, String>),
    /// The result of [`Request::GetRevocations`]. The caller verifies it against a certified directory.
    Revocations(LogSegment),
    /// The result of [`Request::ReadDebitLog`].
    DebitLog(DebitLogPage),
    /// The result of [`Request::GetGenesis`]. The caller verifies it against the network's id.
    Genesis(Box<Genesis>),
}

/// Consecutive records of an issuer.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DebitLogPage {
    /// The records, newest first.
    pub records: Vec<Vec<u8>>,
    /// The position of the oldest of them.
    pub start_position: u64,
}

/// The reason that a validator does not vote for a running relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum RelayFault {
    #[error(
        "the advertised address does not accept TCP connections for this relay over IPv4: check the address, the firewall and the port forwarding"
    )]
    Unreachable,
    #[error("the advertised address has no IPv4 address, so peers without IPv6 cannot reach it")]
    NoIpv4Address,
    #[error("the address prefix already has {MAX_RELAYS_PER_PREFIX} relays")]
    PrefixFull,
    #[error("requests through this relay get no response: check that it reaches other relays, and that they reach it")]
    NotForwarding,
    #[error("the advertised host does not resolve, or is a private or carrier-grade NAT address")]
    NoPublicAddress,
}
