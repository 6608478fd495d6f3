//! Byzantine fault tolerant ordering and threshold signatures for Gullwing validators.
//!
//! The founders run [`generate_key_share`] once. Each validator then runs an [`Engine`], which orders the opaque
//! payloads of an [`Application`] with commonware's Simplex, and gives it a [`Committee`] for threshold signatures.
//! A [`ResharingRound`] deals the same group key to the next committee, which runs a new engine.
//! No commonware type appears in this API.

mod archive;
mod block;
mod engine;
mod execution;
mod gate;
mod host_names;
mod key_generation;
mod key_share;
mod network;
mod progress;
mod proposal;
mod recovery;
mod resharing;
mod scheme;
mod snapshot;
mod threshold;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

pub use crate::engine::{Config, Engine, EngineError, replay_stored_blocks};
pub use crate::key_generation::{KeyGenerationError, RoundExchange, generate_key_share};
pub use crate::key_share::KeyShare;
pub use crate::resharing::{Dealer, Dealing, ResharingRound};
pub use crate::threshold::{sign_with_committee, sign_with_shares};

/// The length in bytes of the largest payload.
pub const MAX_PAYLOAD_LENGTH: usize = 4 << 20;

/// A validator's Ed25519 identity key.
pub type ValidatorKey = [u8; 32];

/// A BLS12-381 signature in G1 under the committee's group key.
pub type ThresholdSignature = [u8; 48];

/// The replicated state machine. The genesis block has height 0 and an empty payload, and is never applied.
#[async_trait]
pub trait Application: Send + Sync + 'static {
    /// Returns the payload of a new block, within [`MAX_PROPOSAL_DELAY`]. `ancestors` has the parent's payload,
    /// followed by those of the earlier blocks that are not yet applied.
    async fn build_payload(&self, ancestors: &[Bytes]) -> Bytes;
    /// Returns whether this validator votes for `payload` as the successor of `parent`.
    async fn verify_payload(&self, parent: &Bytes, payload: &Bytes) -> bool;
    /// Applies the next finalized block. It must be deterministic. This and the next two methods may block the thread.
    async fn apply_block(&self, height: u64, payload: &Bytes);
    /// Returns the state, or `None` to skip this snapshot. The result must be the same at every validator.
    async fn encode_state(&self) -> Option<Vec<u8>>;
    /// Replaces the state by the result of [`Application::encode_state`] at `height`.
    async fn restore_state(&self, height: u64, state: &[u8]) -> io::Result<()>;
    /// Fails if a downloaded `state`, although it is certified, cannot follow the applied blocks. It may block the thread.
    async fn check_downloaded_state(&self, _state: &[u8]) -> io::Result<()> {
        Ok(())
    }
    /// Returns whether this validator once applied a block that its state now lacks. It then does not vote.
    async fn has_lost_blocks(&self) -> bool {
        false
    }
    /// Handles a message that another validator passed to [`Committee::broadcast_message`].
    fn handle_message(&self, message: Bytes);
}

/// The longest that [`Application::build_payload`] may wait without risking the leader timeout.
pub const MAX_PROPOSAL_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

/// The services of the committee to one validator's application.
#[async_trait]
pub trait Committee: Send + Sync + 'static {
    /// Releases this validator's partial signature of `message`, and waits until a quorum has done the same.
    async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature;
    /// Sends `message`, of at most [`MAX_PAYLOAD_LENGTH`] bytes, to the other validators. It may be lost.
    fn broadcast_message(&self, message: Bytes);
    /// Returns this validator's progress.
    fn get_status(&self) -> Status;
}

/// Durable storage for one snapshot. Its methods may block the thread.
pub trait SnapshotStore: Send + Sync + 'static {
    /// Returns the bytes that were saved last.
    fn load_snapshot(&self) -> io::Result<Option<Vec<u8>>>;
    /// Atomically and durably replaces the saved bytes.
    fn save_snapshot(&self, snapshot: &[u8]) -> io::Result<()>;
}

/// One validator's progress.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Status {
    /// Whether it has caught up and signs votes.
    pub is_voting: bool,
    /// Whether it has locked its directory and synchronized that whole file system, which precedes the replay.
    pub has_opened_storage: bool,
    /// Whether it has applied the snapshot and the blocks on its own disk.
    pub has_replayed: bool,
    /// The height of the last applied block.
    pub applied_height: u64,
    /// The digest of the last applied block, which covers all earlier blocks.
    pub applied_digest: [u8; 32],
    /// The greatest height known to be final.
    pub finalized_height: u64,
    /// The value of `applied_height` when this process signed its first vote.
    pub first_vote_height: Option<u64>,
    /// The view of the first block that this process proposed.
    pub first_proposal_view: Option<u64>,
    /// The snapshots that this process has downloaded.
    pub snapshot_transfer_count: u64,
    /// The pairs of conflicting votes that this process has received.
    pub equivocation_count: u64,
    /// How often this process has disconnected a validator for a conflicting proposal or an invalid message.
    pub misbehavior_count: u64,
}
