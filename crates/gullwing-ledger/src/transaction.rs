//! The signed inputs of the ledger. A transaction never expires, and applying it again has no effect.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::directory::{DirectoryView, Mirror, NodeDescriptor};
use gullwing_protocol::genesis::{GroupSignature, NetworkId};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::key_recovery::RecoveryQuorum;
use gullwing_protocol::revocation_log::RevocationPayment;
use gullwing_protocol::signature::{AccountId, NodeId, Signature, SignatureError, SigningKey, verify_signature};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::{IssuerKey, IssuerKeyId, PossessionProof};
use gullwing_protocol::token_signer::TokenSigner;
use serde::{Deserialize, Serialize};

use crate::audit::AuditResponse;
use crate::membership::{CommitteeChange, ResharingStep};
use crate::trie::Commitment;

/// The longest encoded transaction in bytes.
pub const MAX_TRANSACTION_LENGTH: usize = 1 << 20;
/// The most mirrors in a [`Decision::SetMirrors`]. A recovering client dials all of them before most relays.
pub const MAX_MIRROR_COUNT: usize = 16;

const TRANSACTION_LABEL: &str = "gullwing/v1/transaction";
const REGISTRATION_LABEL: &str = "gullwing/v1/registration";

define_bytes_type!(
    /// The hash of a [`Transaction`].
    public TransactionId, 32
);

define_bytes_type!(
    /// The number of tokens that an issuer has debited, encrypted so that only that issuer can read it.
    public IssuerCheckpoint, 36
);

/// A change that needs a quorum of validators.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// Lists a new issuer.
    AdmitIssuer(NodeDescriptor),
    /// Moves units from the treasury.
    Grant {
        /// The recipient.
        account: AccountId,
        /// The number of units.
        amount: u64,
    },
    /// Makes relays refuse new fragments with an issuer's tokens. Stored fragments and receipts stay valid.
    SuspendIssuer(NodeId),
    /// Ends an issuer's suspension.
    ResumeIssuer(NodeId),
    /// Retires a relay without its consent. It can still claim.
    EjectRelay(NodeId),
    /// Sets the number of unretired relays from which an operator can register no more.
    SetRelayLimit {
        /// The operator.
        operator: AccountId,
        /// The limit.
        relay_count: u32,
    },
    /// Starts a resharing to another committee. The proposal's nonce is the number of earlier changes.
    ChangeCommittee(CommitteeChange),
    /// Skips every height, directory version, beacon round and resharing round that lost blocks may have used.
    Restart,
    /// Replaces the mirrors that the directory lists besides the validators.
    SetMirrors(Vec<Mirror>),
    /// Adopts or replaces the offline keys that can approve a new group key.
    SetRecoveryQuorum(RecoveryQuorum),
}

/// A decision on which validators vote. It takes effect at most once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Distinguishes proposals with equal decisions.
    pub nonce: u64,
    /// The change.
    pub decision: Decision,
}

define_bytes_type!(
    /// The hash of a [`Proposal`].
    public ProposalId, 32
);

impl Proposal {
    /// Returns the proposal's id.
    pub fn compute_id(&self) -> ProposalId {
        ProposalId(compute_hash("gullwing/v1/proposal", self))
    }
}

/// A payment from the signer's account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Transfer {
    /// Greater than that of the signer's last transfer.
    pub nonce: u64,
    /// An existing account.
    pub recipient: AccountId,
    /// The number of units.
    pub amount: u64,
}

/// What a transaction does.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// An operator bonds a new relay. See [`Action::build_registration`].
    RegisterRelay {
        /// The relay's keys and address.
        node: NodeDescriptor,
        /// The relay's signature of `node` and the operator.
        node_signature: Signature,
    },
    /// A relay or issuer changes its address.
    UpdateNode {
        /// The new descriptor, with the signer's id and onion key.
        node: NodeDescriptor,
        /// Greater than any sequence that the signer has used.
        sequence: u64,
    },
    /// A relay or its operator removes the relay from the draw for good. The relay can still claim.
    RetireRelay {
        /// The relay.
        relay: NodeId,
    },
    /// A validator changes its votes on which relays are reachable.
    Attest {
        /// Greater than any sequence that the signer has used.
        sequence: u64,
        /// The new votes. Unknown and retired relays are ignored.
        changes: Vec<(NodeId, bool)>,
    },
    /// A validator votes for a proposal.
    Vote(Proposal),
    /// Anyone publishes the value of an open beacon round.
    Beacon {
        /// The round.
        round: u64,
        /// The validators' signature of the round.
        signature: GroupSignature,
    },
    /// An issuer publishes a token key, or raises its escrow. See [`Action::build_funding`].
    FundKey {
        /// The key.
        key: IssuerKey,
        /// Prevents another issuer from copying `key` out of a pending transaction and publishing it first.
        possession_proof: Box<PossessionProof>,
        /// The key's escrow after this transaction.
        total_escrow: u64,
    },
    /// A relay commits to its receipts for one issuer key.
    Claim {
        /// The key.
        key_id: IssuerKeyId,
        /// The root of the trie of receipts.
        root: Commitment,
    },
    /// A relay opens part of its claim.
    Audit(AuditResponse),
    /// An issuer replaces the value by which it recognizes an old copy of its own files.
    Checkpoint {
        /// The value that the ledger must hold.
        previous: Option<IssuerCheckpoint>,
        /// The new value, which the issuer has not used before.
        checkpoint: IssuerCheckpoint,
    },
    /// A current or future validator takes part in a resharing.
    Reshare {
        /// The value of [`crate::membership::Membership::round`].
        round: u64,
        /// The contribution.
        step: ResharingStep,
    },
    /// A retired relay states that other relays hold all that it held. That withdraws its onion key.
    CompleteHandOver,
    /// Sets the `updated_at` of a relay's entry. No relay submits it, but the stored blocks of earlier releases have it.
    ReportStrandedFragments {
        /// Greater than any sequence that the signer has used.
        sequence: u64,
    },
    /// Like [`Self::RegisterRelay`], and also valid for a relay whose registration a restart has cancelled.
    RegisterAfterRestart {
        /// The relay's keys and address.
        node: NodeDescriptor,
        /// The relay's signature of `node` and the operator.
        node_signature: Signature,
        /// The time of the last restart, which is the next sequence of a relay that it cancelled.
        restarted_at: Timestamp,
    },
    /// Anyone submits a token towards an entry of the revocation log.
    PayRevocation(Box<RevocationPayment>),
    /// An operator or issuer pays another.
    Transfer(Transfer),
}

impl Action {
    /// Returns the registration of the relay with `node` and `identity_key`, for `operator` to sign. It has no effect
    /// once a restart that is later than `view` has cancelled it.
    pub fn build_registration(
        node: NodeDescriptor,
        identity_key: &SigningKey,
        operator: AccountId,
        view: &DirectoryView,
    ) -> Self {
        let node_signature = identity_key.sign_value(REGISTRATION_LABEL, &(view.network_id(), &node, operator));
        match view.directory().settings.restarted_at {
            Timestamp(0) => Self::RegisterRelay { node, node_signature },
            restarted_at => Self::RegisterAfterRestart { node, node_signature, restarted_at },
        }
    }

    /// Returns the funding of the key of `token_signer`, for `issuer` to sign.
    pub fn build_funding(token_signer: &TokenSigner, issuer: &NodeId, total_escrow: u64) -> Self {
        let possession_proof = Box::new(token_signer.prove_possession(issuer));
        Self::FundKey { key: token_signer.public_key().clone(), possession_proof, total_escrow }
    }
}

/// A signed action.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// The Ed25519 key of a node or account.
    pub signer: [u8; 32],
    /// What the transaction does.
    pub action: Action,
    /// The signer's signature of the network id and the action.
    pub signature: Signature,
}

impl Transaction {
    /// Signs `action` with `key`.
    pub fn sign(action: Action, key: &SigningKey, network_id: &NetworkId) -> Self {
        let signature = key.sign_value(TRANSACTION_LABEL, &(network_id, &action));
        Self { signer: key.public_key(), action, signature }
    }

    /// Returns the transaction's id.
    pub fn compute_id(&self) -> TransactionId {
        TransactionId(compute_hash("gullwing/v1/transaction-id", self))
    }

    pub(crate) fn verify_signatures(&self, network_id: &NetworkId) -> Result<(), SignatureError> {
        if let Action::RegisterRelay { node, node_signature }
        | Action::RegisterAfterRestart { node, node_signature, .. } = &self.action
        {
            verify_signature(&node.id.0, REGISTRATION_LABEL, &(network_id, node, self.signer), node_signature)?;
        }
        verify_signature(&self.signer, TRANSACTION_LABEL, &(network_id, &self.action), &self.signature)
    }
}
