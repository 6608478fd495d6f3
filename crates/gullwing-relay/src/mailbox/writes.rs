//! Puts, deletions and receipts, whose responses wait for a commit.

use std::time::Duration;

use gullwing_protocol::fragment::VerifiedPut;
use gullwing_protocol::mailbox::VerifiedAuthorization;
use gullwing_protocol::receipt::{Receipt, ReceiptRecord};
use gullwing_protocol::request::{Refusal, Response};
use gullwing_protocol::token_reuse::ReuseProof;
use gullwing_protocol::tombstone::VerifiedTombstone;
use gullwing_protocol::verification::{Prepared, SignatureBatch, VerifyError};

use super::commit::WriteKind;
use super::operation::check_acknowledged_receipt;
use super::{FragmentRoute, MailboxService, RequestId, compute_group};
use crate::context::RelayContext;
use crate::store::{PutOutcome, TombstoneSource};

/// An acknowledgement that waits for such a commit, and then for its own, is likely to exceed the client's timeout of 2 s.
const STALLED_COMMIT_AGE: Duration = Duration::from_secs(1);
/// The most signatures that the refusal of one put verifies. The most credible tombstones come first.
const MAX_PROOF_COUNT: usize = 2;

impl MailboxService {
    /// Verifies the signatures of the waiting puts together, and stores the valid ones.
    pub(super) fn apply_puts(&mut self, context: &mut RelayContext) {
        let mut puts = std::mem::take(&mut self.put_batch.puts);
        let mut batch = SignatureBatch::default();
        puts.iter_mut().for_each(|(_, fragment)| batch.add(fragment));
        batch.verify(self.verifier, &mut self.verifier_rng);
        for (id, fragment) in puts.drain(..) {
            let result = fragment.finish().map_err(|error| Response::Refused(error.into())).and_then(|fragment| {
                self.put_fragment(context, &fragment).map_err(|refusal| self.build_refusal(context, &fragment, refusal))
            });
            match result {
                Ok(()) => self.commit.defer_response(id, Response::Saved, WriteKind::Put, context.now),
                Err(response) => self.send_response(context, id, response),
            }
        }
        self.put_batch.puts = puts;
    }

    /// Adds a proof to the refusal of a reused token, unless the other envelope is deleted and had another address.
    fn build_refusal(&self, context: &RelayContext, fragment: &VerifiedPut, refusal: Refusal) -> Response {
        if refusal != Refusal::TokenReused {
            return Response::Refused(refusal);
        }
        let (manifest, token_id) = (&fragment.manifest, fragment.manifest.public.token.compute_id());
        let fragments = self.store.read_fragments(&token_id).unwrap_or_default();
        let tombstones =
            self.store.replica().find_tombstones((&manifest.public).into(), (&token_id).into()).unwrap_or_default();
        let manifests = fragments.into_iter().map(|fragment| ReuseProof::Manifest(fragment.manifest.public));
        let proofs = manifests.chain(tombstones.into_iter().map(ReuseProof::Tombstone));
        let coding = context.directory.parameters().coding;
        let proof = proofs.take(MAX_PROOF_COUNT).find(|proof| proof.proves_reuse(manifest, coding));
        proof.map_or(Response::Refused(refusal), |proof| Response::TokenReused(Box::new(proof)))
    }

    fn put_fragment(&mut self, context: &mut RelayContext, fragment: &VerifiedPut) -> Result<(), Refusal> {
        let outcome = self.store.put_fragment(fragment).map_err(|error| error.to_refusal())?;
        context.metrics.puts.inc();
        if matches!(outcome, PutOutcome::Stored) {
            let mailbox = (fragment.manifest.public.epoch, fragment.manifest.private.address);
            let half = fragment.manifest.private.get_receive_half();
            let routes = self.subscriptions.get_subscribers(mailbox, context.now);
            for FragmentRoute { request, form, .. } in routes.filter(|route| route.push_half != Some(!half)) {
                let push = Response::Push(form.convert_fragment(fragment, context.directory.parameters().coding));
                self.channels.send_response(context, request.channel, &(request.number, push));
                context.metrics.served_fragments.inc();
            }
        }
        Ok(())
    }

    /// Erases `envelopes`, whether or not their receipts are valid. Erases none if a tombstone is invalid: the other
    /// holders would reject it, and repair the fragment.
    pub(super) fn delete_envelopes(
        &mut self,
        context: &mut RelayContext,
        id: RequestId,
        mailbox: &VerifiedAuthorization,
        envelopes: Vec<(Prepared<VerifiedTombstone>, Option<Receipt>)>,
    ) -> Result<(), Refusal> {
        let (group, source) = (compute_group(context, mailbox), TombstoneSource::Owner(mailbox.address));
        let envelopes = envelopes.into_iter().map(|(tombstone, receipt)| Ok((tombstone.finish()?, receipt)));
        let envelopes: Vec<_> = envelopes.collect::<Result<_, VerifyError>>().map_err(|_| Refusal::Unauthorized)?;
        let mut result = Ok(());
        for (ref tombstone, receipt) in envelopes {
            let manifest = self
                .store
                .add_tombstone(mailbox.epoch, group, tombstone, source)
                .map_err(|error| error.to_refusal())?;
            context.metrics.deletions.inc();
            let receipt_result = match (receipt, manifest) {
                (Some(receipt), Some(manifest)) => {
                    let record = ReceiptRecord { manifest, receipt };
                    check_acknowledged_receipt(context, &record).and_then(|()| self.store_receipt(context, &record))
                }
                (Some(_), None) if !self.store.has_receipt(&tombstone.target.token_prefix().to_lower_bound()) => {
                    Err(Refusal::UnknownManifest)
                }
                _ => Ok(()),
            };
            result = result.and(receipt_result);
        }
        // Even a refusal tells the client that the deletion is durable.
        let response = result.map_or_else(Response::Refused, |()| Response::Saved);
        self.defer_acknowledgement(context, id, response, WriteKind::Acknowledgement);
        Ok(())
    }

    /// Sends `response` after the next commit. If the running one has stalled, tells the client not to repeat the request.
    pub(super) fn defer_acknowledgement(
        &mut self,
        context: &mut RelayContext,
        id: RequestId,
        response: Response,
        kind: WriteKind,
    ) {
        if self.commit.get_commit_age(context.now) >= STALLED_COMMIT_AGE {
            self.send_response(context, id, Response::Queued);
        }
        self.commit.defer_response(id, response, kind, context.now);
    }

    pub(super) fn store_receipt(&self, context: &RelayContext, record: &ReceiptRecord) -> Result<(), Refusal> {
        let is_new = self.store.add_receipt(record).map_err(|error| error.to_refusal())?;
        context.metrics.accepted_receipts.inc_by(is_new.into());
        Ok(())
    }
}
