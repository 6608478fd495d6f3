//! How far this validator has followed the chain.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::{Digested, Digestible as _};
use tokio::sync::watch;

use crate::Status;
use crate::block::Block;

/// The most blocks by which ordering may lead execution. A validator that is further behind neither proposes nor
/// votes, which limits the chain to the execution speed of a quorum.
pub(crate) const MAX_UNAPPLIED_BLOCKS: u64 = 8;

/// The identity of a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub(crate) height: u64,
    pub(crate) view: u64,
    pub(crate) digest: [u8; 32],
}

impl From<&Digested<Block>> for Position {
    fn from(block: &Digested<Block>) -> Self {
        Self { height: block.inner().height, view: block.inner().view, digest: block.digest().0 }
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Progress {
    /// The last applied block.
    pub(crate) applied: Position,
    pub(crate) has_opened_storage: bool,
    /// Whether the stored snapshot and blocks are applied.
    pub(crate) has_replayed: bool,
    /// The height up to which the archive has no gap.
    pub(crate) stored_height: u64,
    pub(crate) finalized_height: u64,
    pub(crate) finalized_view: u64,
    /// The lowest view in which this process may vote, or `None` until it has caught up.
    pub(crate) first_voting_view: Option<u64>,
    /// The highest view in which an earlier process may have cast a vote that this one does not know.
    pub(crate) last_unsafe_view: u64,
    pub(crate) first_vote_height: Option<u64>,
    pub(crate) first_proposal_view: Option<u64>,
    pub(crate) snapshot_transfer_count: u64,
    pub(crate) equivocation_count: u64,
    pub(crate) misbehavior_count: u64,
}

impl Progress {
    pub(crate) fn is_voting(&self) -> bool {
        self.first_voting_view.is_some() && self.finalized_height <= self.applied.height + MAX_UNAPPLIED_BLOCKS
    }

    /// Returns the height up to which the archive has the blocks and a finalization. A copy of a running validator's
    /// archive may have further blocks, which no other validator would accept.
    pub(crate) fn get_provable_height(&self) -> u64 {
        self.stored_height.min(self.finalized_height)
    }

    pub(crate) fn to_status(self) -> Status {
        Status {
            is_voting: self.is_voting(),
            has_opened_storage: self.has_opened_storage,
            has_replayed: self.has_replayed,
            applied_height: self.applied.height,
            applied_digest: self.applied.digest,
            finalized_height: self.finalized_height.max(self.applied.height),
            first_vote_height: self.first_vote_height,
            first_proposal_view: self.first_proposal_view,
            snapshot_transfer_count: self.snapshot_transfer_count,
            equivocation_count: self.equivocation_count,
            misbehavior_count: self.misbehavior_count,
        }
    }
}

/// The [`Progress`] that the engine's tasks share.
#[derive(Debug, Clone, Default)]
pub(crate) struct SharedProgress(watch::Sender<Progress>);

impl SharedProgress {
    pub(crate) fn get(&self) -> Progress {
        *self.0.borrow()
    }

    pub(crate) fn update(&self, modify: impl FnOnce(&mut Progress)) {
        self.0.send_modify(modify);
    }

    pub(crate) async fn wait_until(&self, condition: impl FnMut(&Progress) -> bool) {
        self.0.subscribe().wait_for(condition).await.expect("self holds a sender");
    }
}
