//! The reasons for which a transaction has no effect.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::address_prefix::MAX_RELAYS_PER_PREFIX;
use gullwing_protocol::time::Epoch;

use crate::membership::MIN_START_INTERVAL;
use crate::transaction::{MAX_MIRROR_COUNT, MAX_TRANSACTION_LENGTH};

/// The reason that a transaction did not change the ledger.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum Rejection {
    #[error("the transaction was already applied")]
    AlreadyApplied,
    #[error("the transaction has {length} bytes, expected at most {MAX_TRANSACTION_LENGTH}")]
    TooLong { length: u64 },
    #[error("a signature in the transaction is invalid for this network")]
    InvalidSignature,
    #[error("the signer is not authorized for this action")]
    Unauthorized,
    #[error("sequence={sequence} was already used: expected at least {next_sequence}")]
    StaleSequence { sequence: u64, next_sequence: u64 },
    #[error("the account has balance={balance}, but the transaction needs {amount}")]
    InsufficientBalance { balance: u64, amount: u64 },
    #[error("{0}")]
    InvalidAddress(String),
    #[error("the node id belongs to another node or operator, or to a retired relay")]
    NodeIdInUse,
    #[error("the relay is not registered")]
    UnknownRelay,
    #[error("the beacon round has not opened")]
    UnknownBeaconRound,
    #[error("the issuer key is not a valid RSA-2048 key")]
    InvalidIssuerKey,
    #[error("the issuer key has epoch={epoch}, expected {first_epoch} to {last_epoch}")]
    KeyEpochOutOfRange { epoch: Epoch, first_epoch: Epoch, last_epoch: Epoch },
    #[error("the issuer already has another key for epoch {epoch}")]
    KeyEpochInUse { epoch: Epoch },
    #[error("the issuer key is unknown or has settled")]
    UnknownIssuerKey,
    #[error("the settlement is not in the phase that accepts this action")]
    WrongPhase,
    #[error("a claim needs at least one leaf")]
    EmptyClaim,
    #[error("the relay already published another claim for this issuer key")]
    ConflictingClaim,
    #[error("the audit response is not for this settlement's challenge and the relay's published claim")]
    WrongAuditSubject,
    #[error("the action does not exist in the ledger's current version of the rules")]
    UnsupportedAction,
    #[error("a node's onion key cannot change")]
    OnionKeyChanged,
    #[error("the node has changed its address too often: the next change is accepted in {delay_s} s")]
    TooManyAddressChanges { delay_s: u64 },
    #[error("the operator has reached its limit of {limit} relays: retire one, or ask the validators to raise it")]
    OperatorLimit { limit: u32 },
    #[error("the address prefix {0} has reached its limit of {MAX_RELAYS_PER_PREFIX} relays")]
    PrefixLimit(String),
    #[error("the issuer key has escrow={escrow}, expected at least {token_cost}, the cost of one token")]
    InsufficientEscrow { escrow: u64, token_cost: u64 },
    #[error("the issuer is not admitted")]
    UnknownIssuer,
    #[error("the validators have suspended the issuer")]
    IssuerSuspended,
    #[error("the account has no relay and has received no grant")]
    UnknownAccount,
    #[error("the issuer's checkpoint has changed since the issuer read it")]
    StaleCheckpoint,
    #[error("invalid change of the committee: {0}")]
    InvalidCommittee(String),
    #[error("the step is for resharing round {round}, which is not in progress: the current number is {current_round}")]
    WrongResharingRound { round: u64, current_round: u64 },
    #[error("the validator already started a resharing in the last {MIN_START_INTERVAL:?}")]
    ResharingTooSoon,
    #[error("the decision names more than {MAX_MIRROR_COUNT} mirrors")]
    TooManyMirrors,
    #[error("invalid id {0}: it is not an Ed25519 public key, so compare it with its owner's description")]
    InvalidId(String),
    #[error("this proposal was decided before, and a later decision has replaced it: vote with another nonce")]
    UsedNonce,
    #[error("the onion key is a low-order point, to which nothing can be encrypted")]
    InvalidOnionKey,
    #[error("the relay has reported stranded fragments too often within an epoch")]
    TooManyReports,
    #[error("the token is not valid in the current epoch")]
    TokenExpired,
    #[error("the token has paid for another revocation")]
    TokenSpent,
    #[error("as many tokens of the issuer key have paid for revocations as its escrow covers")]
    EscrowExceeded,
    #[error("invalid recovery quorum: {0}")]
    InvalidRecoveryQuorum(String),
    #[error(
        "the account's last transfer has nonce={last_nonce}: a new transfer needs a greater one, and one with a lower nonce may have been paid"
    )]
    StaleNonce { last_nonce: u64 },
    #[error("a transfer needs another account and at least one unit")]
    EmptyTransfer,
}

/// Returns `rejection` unless `condition` holds.
pub(crate) fn require_condition(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    condition.then_some(()).ok_or(rejection)
}
