//! The checks that turn a request into an operation on the store.

use std::sync::Arc;

use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, RelayEntry};
use gullwing_protocol::fragment::{Fragment, PublicManifest, VerifiedPut, prepare_put};
use gullwing_protocol::mailbox::{VerifiedAuthorization, prepare_authorization};
use gullwing_protocol::placement::Placement;
use gullwing_protocol::receipt::{Receipt, ReceiptRecord, VerifiedReceipt, prepare_receipt, prepare_stored_receipt};
use gullwing_protocol::request::{ChannelBinding, MailboxAuthorization, Refusal, Request};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::{TokenId, TokenVerifier};
use gullwing_protocol::tombstone::{Tombstone, VerifiedTombstone, prepare_tombstone};
use gullwing_protocol::verification::{Prepared, SignatureBatch};

use crate::store::Store;

/// A mailbox authorization, which is verified once per channel.
pub(super) enum Authorization {
    Cached(VerifiedAuthorization),
    New(Prepared<VerifiedAuthorization>),
}

/// A request that has passed every check except its Ed25519 equations.
#[expect(
    clippy::large_enum_variant,
    reason = "an operation lives for one batch, and the large ones are the common ones"
)]
pub(super) enum Operation {
    Put(Prepared<VerifiedPut>),
    Fetch {
        authorization: Authorization,
        start: TokenId,
        limit: u16,
        lease_s: u16,
        cover: CoverRequest,
    },
    Acknowledge {
        authorization: Authorization,
        tombstone: Prepared<VerifiedTombstone>,
        /// Absent if the request has none or it is already stored. A refused receipt does not prevent the deletion.
        receipt: Option<Result<Prepared<VerifiedReceipt>, Refusal>>,
    },
    SubmitReceipt(Prepared<VerifiedReceipt>),
    AcknowledgeCover(Authorization),
}

impl Authorization {
    fn add_signatures<'a>(&'a mut self, batch: &mut SignatureBatch<'a>) {
        if let Self::New(authorization) = self {
            batch.add(authorization);
        }
    }
}

impl Operation {
    pub(super) fn add_signatures<'a>(&'a mut self, batch: &mut SignatureBatch<'a>) {
        match self {
            Self::Put(fragment) => batch.add(fragment),
            Self::Fetch { authorization, .. } | Self::AcknowledgeCover(authorization) => {
                authorization.add_signatures(batch)
            }
            Self::Acknowledge { authorization, tombstone, receipt } => {
                authorization.add_signatures(batch);
                batch.add(tombstone);
                receipt.iter_mut().flatten().for_each(|receipt| batch.add(receipt));
            }
            Self::SubmitReceipt(receipt) => batch.add(receipt),
        }
    }
}

/// What the checks of one request depend on.
pub(super) struct RequestChecker<'a> {
    pub(super) directory: &'a DirectoryView,
    pub(super) own_entry: &'a RelayEntry,
    pub(super) middle_class: OperatorClass,
    pub(super) time: Timestamp,
    pub(super) store: &'a dyn Store,
    pub(super) binding: ChannelBinding,
    /// The authorization that was last verified on the request's channel.
    pub(super) cached_authorization: Option<&'a VerifiedAuthorization>,
}

impl RequestChecker<'_> {
    pub(super) fn prepare_operation(&self, request: Request) -> Result<Operation, Refusal> {
        match request {
            Request::Put(fragment) => self.prepare_put(*fragment).map(Operation::Put),
            Request::Fetch { authorization, start, limit, lease_s, cover } => Ok(Operation::Fetch {
                authorization: self.prepare_authorization(&authorization)?,
                start,
                limit,
                lease_s,
                cover,
            }),
            Request::Acknowledge { authorization, tombstone, receipt } => {
                self.prepare_acknowledgement(&authorization, tombstone, receipt)
            }
            Request::AcknowledgeCover(authorization, _) => {
                let authorization = authorization.as_ref().or(self.cached_authorization.map(|cached| &**cached));
                self.prepare_authorization(authorization.ok_or(Refusal::Unauthorized)?).map(Operation::AcknowledgeCover)
            }
            Request::AcknowledgeCompact(tombstone, receipt) => {
                let authorization = self.cached_authorization.ok_or(Refusal::Unauthorized)?;
                self.prepare_acknowledgement(authorization, tombstone, Some(receipt))
            }
            Request::SubmitReceipt(record) => {
                let verifier = self.check_eligibility(&record.manifest)?;
                let receipt = prepare_receipt(*record, &self.own_entry.node.id, verifier, self.directory.parameters())?;
                Ok(Operation::SubmitReceipt(receipt))
            }
            Request::IssueTokens { .. } => Err(Refusal::Invalid),
        }
    }

    fn prepare_acknowledgement(
        &self,
        authorization: &MailboxAuthorization,
        tombstone: Tombstone,
        receipt: Option<Box<Receipt>>,
    ) -> Result<Operation, Refusal> {
        Ok(Operation::Acknowledge {
            authorization: self.prepare_authorization(authorization)?,
            receipt: receipt
                .filter(|_| !self.store.has_receipt(&tombstone.token_id))
                .map(|receipt| self.prepare_stored_receipt(&tombstone.token_id, *receipt)),
            tombstone: prepare_tombstone(tombstone, &authorization.address)?,
        })
    }

    /// Checks that this relay stores for `epoch`, and that the middle forwards in `direction` for it.
    fn check_roles(&self, epoch: Epoch, direction: Direction) -> Result<(), Refusal> {
        let has_roles = self.own_entry.class.phase == epoch.phase() && self.middle_class.can_forward(epoch, direction);
        if has_roles { Ok(()) } else { Err(Refusal::NotCandidate) }
    }

    /// Checks that a recipient may use `epoch`. The next epoch is allowed for a client whose clock is ahead.
    fn check_receive_epoch(&self, epoch: Epoch) -> Result<(), Refusal> {
        self.check_roles(epoch, Direction::Receive)?;
        let calendar = &self.directory.parameters().calendar;
        let is_open = self.time < calendar.get_expiry(epoch) && epoch <= calendar.get_epoch(self.time) + 1;
        if is_open { Ok(()) } else { Err(Refusal::EpochClosed) }
    }

    fn get_token_verifier(&self, manifest: &PublicManifest) -> Result<&TokenVerifier, Refusal> {
        Ok(&self.directory.get_issuer_key(&manifest.token.issuer_key_id).ok_or(Refusal::UnknownIssuerKey)?.verifier)
    }

    fn prepare_put(&self, fragment: Fragment) -> Result<Prepared<VerifiedPut>, Refusal> {
        let manifest = &fragment.manifest.public;
        let parameters = self.directory.parameters();
        self.check_roles(manifest.epoch, Direction::Send)?;
        let calendar = &parameters.calendar;
        if !(calendar.get_put_opening(manifest.epoch)..calendar.get_put_cutoff(manifest.epoch)).contains(&self.time) {
            return Err(Refusal::EpochClosed);
        }
        if !self.get_placement(manifest)?.put_candidates.contains(&self.own_entry.index) {
            return Err(Refusal::NotCandidate);
        }
        let verifier = self.get_token_verifier(manifest)?;
        Ok(prepare_put(fragment, verifier, parameters)?)
    }

    fn get_placement(&self, manifest: &PublicManifest) -> Result<Arc<Placement>, Refusal> {
        if manifest.group.0 >= self.directory.parameters().group_count {
            return Err(Refusal::Invalid);
        }
        Ok(self.directory.get_placement(manifest.epoch, manifest.group))
    }

    fn prepare_authorization(&self, authorization: &MailboxAuthorization) -> Result<Authorization, Refusal> {
        self.check_receive_epoch(authorization.epoch)?;
        Ok(match self.cached_authorization {
            Some(cached) if **cached == *authorization => Authorization::Cached(cached.clone()),
            _ => Authorization::New(prepare_authorization(authorization, &self.own_entry.node.id, &self.binding)?),
        })
    }

    /// Checks that an audit would let this relay claim a fragment of `manifest`, and returns its token's verifier.
    fn check_eligibility(&self, manifest: &PublicManifest) -> Result<&TokenVerifier, Refusal> {
        self.check_receive_epoch(manifest.epoch)?;
        if !self.get_placement(manifest)?.members.contains(&self.own_entry.index) {
            return Err(Refusal::NotCandidate);
        }
        self.get_token_verifier(manifest)
    }

    fn prepare_stored_receipt(
        &self,
        token_id: &TokenId,
        receipt: Receipt,
    ) -> Result<Prepared<VerifiedReceipt>, Refusal> {
        let fragment = self.store.read_fragments(token_id).map_err(|error| error.to_refusal())?.pop();
        let manifest = fragment.ok_or(Refusal::UnknownManifest)?.manifest.public;
        self.check_eligibility(&manifest)?;
        Ok(prepare_stored_receipt(ReceiptRecord { manifest, receipt }, &self.own_entry.node.id)?)
    }
}
