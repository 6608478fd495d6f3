//! Builds and verifies blocks for Simplex.

use std::sync::Arc;

use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::simplex::types::Context;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{Digested, Digestible as _};
use commonware_runtime::tokio::Context as Runtime;
use futures::StreamExt as _;

use crate::block::Block;
use crate::progress::{MAX_UNAPPLIED_BLOCKS, Progress, SharedProgress};
use crate::scheme::GatedScheme;
use crate::{Application, MAX_PAYLOAD_LENGTH};

#[derive(Clone)]
pub(crate) struct Proposer {
    pub(crate) application: Arc<dyn Application>,
    pub(crate) progress: SharedProgress,
}

/// Leaves half of `MAX_UNAPPLIED_BLOCKS` for blocks in flight, so that backpressure delays a vote before the
/// voting gate would discard it.
fn can_accept_block(progress: &Progress) -> bool {
    progress.is_voting() && progress.finalized_height <= progress.applied.height + MAX_UNAPPLIED_BLOCKS / 2
}

impl commonware_consensus::Application<Runtime> for Proposer {
    type SigningScheme = GatedScheme;
    type Context = Context<Digest, PublicKey>;
    type Block = Block;
    type Input = ();

    async fn propose(
        &mut self,
        (_, context): (Runtime, Self::Context),
        mut ancestry: impl Ancestry<Block>,
        _: (),
    ) -> Option<Digested<Block>> {
        self.progress.wait_until(can_accept_block).await;
        let view = context.round.view().get();
        // An earlier process may have proposed another block. Without a proposal, Simplex nullifies the view at once.
        if view <= self.progress.get().last_unsafe_view {
            return None;
        }
        let parent = ancestry.next().await?;
        let unapplied_count = parent.inner().height.saturating_sub(self.progress.get().applied.height + 1);
        let mut ancestors = vec![parent.inner().payload.clone()];
        for _ in 0..unapplied_count.min(MAX_UNAPPLIED_BLOCKS) {
            ancestors.push(ancestry.next().await?.inner().payload.clone());
        }
        let payload = self.application.build_payload(&ancestors).await;
        assert!(payload.len() <= MAX_PAYLOAD_LENGTH, "payload length {} exceeds {MAX_PAYLOAD_LENGTH}", payload.len());
        if self.progress.get().first_proposal_view.is_none() {
            self.progress.update(|progress| progress.first_proposal_view = Some(view));
        }
        Some(Block { height: parent.inner().height + 1, view, parent: parent.digest(), payload }.into_digested())
    }

    async fn verify(&mut self, (_, context): (Runtime, Self::Context), mut ancestry: impl Ancestry<Block>) -> bool {
        self.progress.wait_until(can_accept_block).await;
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else { return false };
        block.inner().view == context.round.view().get()
            && self.application.verify_payload(&parent.inner().payload, &block.inner().payload).await
    }
}
