//! The checks that turn a request into an operation on the store.

use std::sync::Arc;

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::{Direction, DirectoryView, ListedIssuerKey, OperatorClass, RelayEntry};
use gullwing_protocol::fragment::{Fragment, PublicManifest, VerifiedPut, prepare_put};
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::mailbox::{VerifiedAuthorization, prepare_authorization};
use gullwing_protocol::placement::Placement;
use gullwing_protocol::receipt::{Receipt, ReceiptRecord, VerifiedReceipt, prepare_receipt};
use gullwing_protocol::request::{
    ChannelBinding, FIRST_PAGE_LENGTH, FragmentForm, MailboxAuthorization, Refusal, Request,
};
use gullwing_protocol::revocation_log::RevocationPayment;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::TokenVerifier;
use gullwing_protocol::tombstone::{Tombstone, VerifiedTombstone, prepare_tombstone};
use gullwing_protocol::verification::{Prepared, SignatureBatch};

use super::authorization_cache::AuthorizationCache;
use crate::context::RelayContext;

/// A mailbox authorization, which is verified once per channel.
pub(super) enum Authorization {
    Cached(VerifiedAuthorization),
    New(Prepared<VerifiedAuthorization>),
}

/// The part of a mailbox that a page may contain. See [`Request::Fetch`].
pub(super) struct PageBounds {
    pub start: TokenPrefix,
    pub last_byte: u8,
    pub limit: u16,
}

/// A request that has passed every check except its Ed25519 equations.
pub(super) enum Operation {
    Put(Prepared<VerifiedPut>),
    Fetch {
        authorization: Authorization,
        bounds: PageBounds,
        lease_s: u16,
        cover: CoverRequest,
        form: FragmentForm,
    },
    Acknowledge {
        authorization: Authorization,
        envelopes: Vec<(Prepared<VerifiedTombstone>, Option<Receipt>)>,
    },
    SubmitReceipt(Prepared<VerifiedReceipt>),
    AcknowledgeCover(Authorization),
    LookUpRevocation(RevocationId),
    /// Not verified.
    PayRevocation(Box<RevocationPayment>),
}

impl Operation {
    /// Adds the signatures of a mailbox's key to `batch`: those of a new authorization and of tombstones.
    pub(super) fn add_mailbox_signatures<'a>(&'a mut self, batch: &mut SignatureBatch<'a>) {
        let authorization = match self {
            Self::Fetch { authorization, .. } | Self::AcknowledgeCover(authorization) => authorization,
            Self::Acknowledge { authorization, envelopes } => {
                envelopes.iter_mut().for_each(|(tombstone, _)| batch.add(tombstone));
                authorization
            }
            _ => return,
        };
        if let Authorization::New(authorization) = authorization {
            batch.add(authorization);
        }
    }
}

/// What the checks of one request depend on.
pub(super) struct RequestChecker<'a> {
    pub(super) directory: &'a DirectoryView,
    pub(super) own_entry: &'a RelayEntry,
    pub(super) middle_class: OperatorClass,
    pub(super) time: Timestamp,
    pub(super) binding: ChannelBinding,
    /// The authorization that was last verified on the request's channel.
    pub(super) authorization_cache: &'a AuthorizationCache,
}

impl RequestChecker<'_> {
    pub(super) fn prepare_operation(&self, request: Request) -> Result<Operation, Refusal> {
        match request {
            Request::Put(fragment) => self.prepare_put(*fragment).map(Operation::Put),
            request @ Request::FetchFirstPage { .. } => self.prepare_operation(request.expand()),
            Request::RenewLease { lease_s, cover } => Ok(Operation::Fetch {
                authorization: self.prepare_authorization(self.get_cached_authorization()?)?,
                bounds: PageBounds { start: TokenPrefix::MIN, last_byte: u8::MAX, limit: FIRST_PAGE_LENGTH },
                lease_s,
                cover,
                form: FragmentForm::Compact,
            }),
            Request::Fetch { authorization, start, last_byte, limit, lease_s, cover, form } => Ok(Operation::Fetch {
                authorization: self.prepare_authorization(&authorization)?,
                bounds: PageBounds { start, last_byte, limit },
                lease_s,
                cover,
                form,
            }),
            Request::Acknowledge { authorization, tombstone, receipt } => {
                self.prepare_deletions(&authorization, [(tombstone, receipt.map(|receipt| *receipt))])
            }
            Request::AcknowledgeCover(authorization, _) => {
                let authorization = authorization.as_ref().map_or_else(|| self.get_cached_authorization(), Ok)?;
                self.prepare_authorization(authorization).map(Operation::AcknowledgeCover)
            }
            Request::AcknowledgeCompact(tombstone, receipt) => {
                self.prepare_deletions(self.get_cached_authorization()?, [(tombstone, Some(*receipt))])
            }
            Request::AcknowledgeBatch(batch) => self.prepare_deletions(
                self.get_cached_authorization()?,
                batch.map(|(tombstone, receipt)| (tombstone, Some(receipt))),
            ),
            Request::SubmitReceipt(record) => {
                self.check_receive_epoch(record.manifest.epoch)?;
                let verifier = check_eligibility(self.directory, self.own_entry, &record.manifest)?;
                let receipt = prepare_receipt(*record, &self.own_entry.node.id, verifier, self.directory.parameters())?;
                Ok(Operation::SubmitReceipt(receipt))
            }
            Request::LookUpRevocation(id) => Ok(Operation::LookUpRevocation(id)),
            Request::PayRevocation(payment) => Ok(Operation::PayRevocation(payment)),
            Request::IssueTokens { .. } | Request::GetAllowance { .. } => Err(Refusal::Invalid),
        }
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

    fn prepare_put(&self, fragment: Fragment) -> Result<Prepared<VerifiedPut>, Refusal> {
        let manifest = &fragment.manifest.public;
        let parameters = self.directory.parameters();
        self.check_roles(manifest.epoch, Direction::Send)?;
        let calendar = &parameters.calendar;
        if !(calendar.get_put_opening(manifest.epoch)..calendar.get_put_cutoff(manifest.epoch)).contains(&self.time) {
            return Err(Refusal::EpochClosed);
        }
        // Polls do not ask an inactive relay whose departure is repaired, and the sender's directory may not show it.
        let placement = get_placement(self.directory, manifest)?;
        if !self.own_entry.is_active() || !placement.put_candidates.contains(&self.own_entry.index) {
            return Err(Refusal::NotCandidate);
        }
        let key = get_issuer_key(self.directory, manifest)?;
        if key.is_suspended {
            return Err(Refusal::IssuerSuspended);
        }
        Ok(prepare_put(fragment, &key.verifier, parameters)?)
    }

    fn prepare_deletions(
        &self,
        authorization: &MailboxAuthorization,
        envelopes: impl IntoIterator<Item = (Tombstone, Option<Receipt>)>,
    ) -> Result<Operation, Refusal> {
        let prepare_envelope = |(tombstone, receipt)| (prepare_tombstone(tombstone, &authorization.address), receipt);
        Ok(Operation::Acknowledge {
            authorization: self.prepare_authorization(authorization)?,
            envelopes: envelopes.into_iter().map(prepare_envelope).collect(),
        })
    }

    fn get_cached_authorization(&self) -> Result<&MailboxAuthorization, Refusal> {
        self.authorization_cache.get_recent().map(|cached| &**cached).ok_or(Refusal::Unauthorized)
    }

    fn prepare_authorization(&self, authorization: &MailboxAuthorization) -> Result<Authorization, Refusal> {
        self.check_receive_epoch(authorization.epoch)?;
        Ok(match self.authorization_cache.find_verified(authorization) {
            Some(cached) => Authorization::Cached(cached),
            None => Authorization::New(prepare_authorization(authorization, &self.binding)?),
        })
    }
}

fn get_issuer_key<'a>(directory: &'a DirectoryView, manifest: &PublicManifest) -> Result<&'a ListedIssuerKey, Refusal> {
    directory.get_issuer_key(&manifest.token.issuer_key_id).ok_or(Refusal::UnknownIssuerKey)
}

fn get_placement(directory: &DirectoryView, manifest: &PublicManifest) -> Result<Arc<Placement>, Refusal> {
    if manifest.group.0 >= directory.parameters().group_count {
        return Err(Refusal::Invalid);
    }
    Ok(directory.get_placement(manifest.epoch, manifest.group))
}

/// Checks that an audit would let `relay` claim a fragment of `manifest`, and returns its token's verifier.
fn check_eligibility<'a>(
    directory: &'a DirectoryView,
    relay: &RelayEntry,
    manifest: &PublicManifest,
) -> Result<&'a TokenVerifier, Refusal> {
    if !get_placement(directory, manifest)?.members.contains(&relay.index) {
        return Err(Refusal::NotCandidate);
    }
    Ok(&get_issuer_key(directory, manifest)?.verifier)
}

/// Checks an acknowledgement's receipt, whose manifest is that of the fragment that it erased. Its signature is verified
/// once, before the claim.
pub(super) fn check_acknowledged_receipt(context: &RelayContext, record: &ReceiptRecord) -> Result<(), Refusal> {
    let own_entry = context.get_own_entry().ok_or(Refusal::NotCandidate)?;
    check_eligibility(&context.directory, own_entry, &record.manifest)?;
    Ok(record.verify_preimage()?)
}
