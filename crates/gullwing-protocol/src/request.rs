//! The end-to-end messages between a client and a storage relay or issuer. Every request is idempotent.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::coding::Coding;
pub use crate::coding::MAX_PAYLOAD_LENGTH;
pub use crate::compact::FragmentForm;
use crate::compact::{CompactFragment, PossessionProof, TokenPrefix};
use crate::cover::{CoverFragment, CoverRequest, Padding, PageCover};
use crate::fragment::Fragment;
use crate::identity::RevocationId;
pub use crate::mailbox::{ChannelBinding, MailboxAuthorization};
use crate::receipt::{Receipt, ReceiptRecord};
pub use crate::refusal::Refusal;
use crate::revocation_log::{LogProof, RevocationPayment};
use crate::time::{Calendar, Epoch, Timestamp};
use crate::token::{BlindSignature, BlindedToken, IssuerKeyId, VoucherSecret};
use crate::token_reuse::ReuseProof;
use crate::tombstone::Tombstone;
use crate::voucher::Audience;

/// The most tokens in one [`Request::IssueTokens`].
pub const MAX_TOKENS_PER_REQUEST: usize = 4;

/// The number of envelopes in one [`Request::AcknowledgeBatch`].
pub const ACKNOWLEDGEMENT_BATCH_LENGTH: usize = 5;

/// The number of fragments in the first page of a listing. It is small, so that a slow link delivers a message early.
pub const FIRST_PAGE_LENGTH: u16 = 8;

/// The most proofs in a [`Response::ProofPage`].
pub const MAX_PROOF_PAGE_LENGTH: usize = 16;

/// The `next_start` of a page from which a [`crate::cover::HalfFilter`] has removed a fragment. No next page starts there.
pub const OTHER_HALF_START: TokenPrefix = TokenPrefix::MIN;

/// A client's request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Stores a fragment. Answered by [`Response::Saved`].
    Put(Box<Fragment>),
    /// Lists a mailbox in token id order. Answered by [`Response::Fragment`]s and one [`Response::FetchEnd`].
    Fetch {
        /// The mailbox to list.
        authorization: MailboxAuthorization,
        /// The inclusive lower bound of the page.
        start: TokenPrefix,
        /// The greatest first byte of a token id in the page, so that ranges of a backlog can be fetched in parallel.
        last_byte: u8,
        /// The most fragments in the page.
        limit: u16,
        /// For how long new fragments are sent as [`Response::Push`]. Zero does not subscribe.
        lease_s: u16,
        /// The cover fragments to add to the page and to the pushes, and the half to which those are limited.
        cover: CoverRequest,
        /// The form of the page's fragments and of the pushes.
        form: FragmentForm,
    },
    /// Deletes a delivered envelope and pays for it. Answered by [`Response::Saved`].
    Acknowledge {
        /// The mailbox that held the envelope.
        authorization: MailboxAuthorization,
        /// The deletion order.
        tombstone: Tombstone,
        /// Present if this relay served its fragment intact.
        receipt: Option<Box<Receipt>>,
    },
    /// Pays a relay that answered [`Refusal::UnknownManifest`]. Answered by [`Response::Saved`].
    SubmitReceipt(Box<ReceiptRecord>),
    /// Redeems part of a voucher at an issuer. Answered by [`Response::Tokens`].
    IssueTokens {
        /// The voucher to debit. A repeated request is debited once.
        voucher: VoucherSecret,
        /// The key for which the tokens were blinded.
        issuer_key_id: IssuerKeyId,
        /// At most [`MAX_TOKENS_PER_REQUEST`]. An empty list only reads the remaining quota.
        blinded_tokens: Vec<BlindedToken>,
    },
    /// A [`Request::Acknowledge`] under the authorization that the relay last verified on this channel. Refused as
    /// [`Refusal::Unauthorized`] if the relay has none.
    AcknowledgeCompact(
        Tombstone,
        #[borsh(serialize_with = "write_key_first", deserialize_with = "read_key_first")] Box<Receipt>,
    ),
    /// Has no effect. Authorized and answered like a [`Request::Acknowledge`], or without an authorization like a
    /// [`Request::AcknowledgeCompact`], so that a guard cannot recognize it by forcing a retry on another channel.
    AcknowledgeCover(Option<MailboxAuthorization>, Padding),
    /// A [`Request::Fetch`] of the first [`FIRST_PAGE_LENGTH`] compact fragments, authorized like a
    /// [`Request::AcknowledgeCompact`]. It halves the bytes that an idle subscriber sends.
    RenewLease {
        /// See [`Request::Fetch`].
        lease_s: u16,
        /// See [`Request::Fetch`].
        cover: CoverRequest,
    },
    /// Several [`Request::AcknowledgeCompact`] with one response, which is a refusal if any of them is refused. Cover
    /// has no such form, so it is only for a backlog of more than one page.
    AcknowledgeBatch(Box<[(Tombstone, Receipt); ACKNOWLEDGEMENT_BATCH_LENGTH]>),
    /// Asks any relay whether the revocation log has an id. Answered by [`Response::RevocationProof`].
    LookUpRevocation(RevocationId),
    /// Asks any relay to submit a payment to the ledger. Answered like the [`Request::LookUpRevocation`] of its entry,
    /// without waiting for the ledger.
    PayRevocation(Box<RevocationPayment>),
    /// A [`Request::Fetch`] of the first [`FIRST_PAGE_LENGTH`] fragments, without a lease or pushes. The requests of two
    /// addresses then fit one datagram.
    FetchFirstPage {
        /// The mailbox to list.
        authorization: MailboxAuthorization,
        /// See [`Request::Fetch`].
        cover: PageCover,
        /// The form of the page's fragments.
        form: FragmentForm,
    },
    /// Asks an issuer for a voucher's daily allowance. Answered by [`Response::Allowance`].
    GetAllowance {
        /// The voucher.
        voucher: VoucherSecret,
        /// Replaces a narrower audience. [`Audience::Public`] also sets an allowance, unless the sponsor has decided on one.
        audience: Audience,
    },
}

/// Writes `receipt` with its key first, which the acknowledgements of one envelope have in common like the tombstone.
fn write_key_first(receipt: &Receipt, writer: &mut impl io::Write) -> io::Result<()> {
    (receipt.key, receipt.index, receipt.preimage, receipt.signature).serialize(writer)
}

fn read_key_first(reader: &mut impl io::Read) -> io::Result<Box<Receipt>> {
    let (key, index, preimage, signature) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(Box::new(Receipt { index, preimage, key, signature }))
}

impl Request {
    /// Returns the [`Request::FetchFirstPage`] that stands for this request, if there is one.
    #[must_use]
    pub fn abbreviate(self) -> Self {
        match self {
            Self::Fetch {
                authorization,
                start: TokenPrefix::MIN,
                last_byte: u8::MAX,
                limit: FIRST_PAGE_LENGTH,
                lease_s: 0,
                cover,
                form,
            } if cover == cover.without_pushes() => Self::FetchFirstPage { authorization, cover: cover.page, form },
            request => request,
        }
    }

    /// Reverses [`Self::abbreviate`].
    #[must_use]
    pub fn expand(self) -> Self {
        let Self::FetchFirstPage { authorization, cover, form } = self else { return self };
        let (start, cover) = (TokenPrefix::MIN, cover.into());
        Self::Fetch { authorization, start, last_byte: u8::MAX, limit: FIRST_PAGE_LENGTH, lease_s: 0, cover, form }
    }
}

/// An entry of a page, or a push.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServedFragment {
    /// About half as long as the full form, but verifiable only with k - 1 others.
    Compact(CompactFragment),
    /// The fragment as it was put.
    Full(Box<Fragment>),
    /// Padding of the length of the requested form.
    Cover(CoverFragment),
    /// Earns a receipt without adding to the envelope.
    Proof(PossessionProof),
}

impl FragmentForm {
    /// Returns `fragment` in this form.
    pub fn convert_fragment(self, fragment: &Fragment, coding: Coding) -> ServedFragment {
        match self {
            Self::Compact => ServedFragment::Compact(CompactFragment::new(fragment, coding)),
            Self::Full => ServedFragment::Full(Box::new(fragment.clone())),
            Self::Proof(nonce) => ServedFragment::Proof(PossessionProof::new(fragment, nonce)),
        }
    }

    /// Returns a fragment in this form of the cover envelope with `envelope_index`.
    pub fn build_cover(self, envelope_index: u8, coding: Coding) -> ServedFragment {
        ServedFragment::Cover(CoverFragment::new(envelope_index, self, coding))
    }
}

/// One response to a [`Request`]. Responses may be lost, repeated or reordered.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The request's effect is durable.
    Saved,
    /// One fragment of a page.
    Fragment(ServedFragment),
    /// The summary of a page. The page is complete once `fragment_count` distinct fragments have arrived.
    FetchEnd {
        /// The number of fragments in the page.
        fragment_count: u16,
        /// The `start` of the next page if there is one, or [`OTHER_HALF_START`].
        #[borsh(serialize_with = "write_next_start", deserialize_with = "read_next_start")]
        next_start: Option<TokenPrefix>,
        /// What the relay knew of the mailbox's group before it read the page.
        status: GroupStatus,
        /// The seconds since a relay outside the first n of the preference list last reported a fragment of the
        /// mailbox, or since this relay started. It is zero if this relay is not among the first n, and
        /// [`HintStatus`](crate::hint::HintStatus) defines its large values.
        hint_age_s: u16,
    },
    /// A fragment that arrived during a subscription's lease, or cover that the fetch scheduled.
    Push(ServedFragment),
    /// An issuer's signatures, in request order.
    Tokens {
        /// One per blinded token.
        signatures: Vec<BlindSignature>,
        /// What the voucher can draw after this request.
        remaining_count: u64,
        /// If present, `remaining_count` is an upper bound from before that epoch's draws, which it conceals from the
        /// voucher's other holders.
        bound_epoch: Option<Epoch>,
    },
    /// The request was not completed.
    Refused(Refusal),
    /// Sent during a lease, when a relay outside the first n has reported a new fragment of the mailbox.
    Hint,
    /// Shows whether the relay's newest certified revocation log has the requested id.
    RevocationProof(Box<LogProof>),
    /// A whole page in [`FragmentForm::Proof`], with the fields of its [`Response::FetchEnd`].
    #[expect(missing_docs)]
    ProofPage {
        proofs: Vec<ServedFragment>,
        #[borsh(serialize_with = "write_next_start", deserialize_with = "read_next_start")]
        next_start: Option<TokenPrefix>,
        status: GroupStatus,
        hint_age_s: u16,
    },
    /// The most tokens that a voucher can draw on a later day, unless its quota is what limits it now.
    Allowance(Option<u64>),
    /// The acknowledgement waits behind a stalled commit, so repeating it is useless. Its final response follows.
    Queued,
    /// A [`Refusal::TokenReused`] with its evidence.
    TokenReused(Box<ReuseProof>),
}

/// Writes [`OTHER_HALF_START`] as short as `None`, so that a guard cannot distinguish them.
fn write_next_start(start: &Option<TokenPrefix>, writer: &mut impl io::Write) -> io::Result<()> {
    if *start == Some(OTHER_HALF_START) { 2_u8.serialize(writer) } else { start.serialize(writer) }
}

fn read_next_start(reader: &mut impl io::Read) -> io::Result<Option<TokenPrefix>> {
    let start = match u8::deserialize_reader(reader)? {
        0 => return Ok(None),
        1 => Some(TokenPrefix::deserialize_reader(reader)?).filter(|&start| start != OTHER_HALF_START),
        2 => Some(OTHER_HALF_START),
        _ => None,
    };
    start.map(Some).ok_or(io::ErrorKind::InvalidData.into())
}

impl Response {
    /// Returns the responses that a [`Response::ProofPage`] stands for, and any other response unchanged.
    pub fn split_page(self) -> impl Iterator<Item = Self> {
        let (proofs, last_response) = match self {
            Self::ProofPage { proofs, next_start, status, hint_age_s } => {
                let fragment_count = proofs.len() as u16;
                (proofs, Self::FetchEnd { fragment_count, next_start, status, hint_age_s })
            }
            response => (Vec::new(), response),
        };
        proofs.into_iter().map(Self::Fragment).chain([last_response])
    }

    /// Returns whether this is sent during a lease, and not as part of a request's response.
    pub fn is_push(&self) -> bool {
        matches!(self, Self::Push(_) | Self::Hint)
    }
}

/// What a relay's listing of a mailbox proves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreState {
    /// The relay may accept further puts for the epoch.
    Open,
    /// It has durably stopped accepting them.
    Final,
    /// It may have lost fragments of the group, whose repair is not confirmed.
    Lost,
}

/// Two values in 16 bits, so that [`Response::FetchEnd`] fits the shortest layer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupStatus(u16);

impl GroupStatus {
    const STATES: [StoreState; 3] = [StoreState::Open, StoreState::Final, StoreState::Lost];
    const STATE_COUNT: u16 = Self::STATES.len() as u16;
    const MAX_STEP_COUNT: u64 = (u16::MAX / Self::STATE_COUNT - 1) as u64;

    /// Rounds `repair_time` down, by at most 32 s with the default calendar.
    pub fn new(state: StoreState, repair_time: Timestamp, calendar: Calendar, epoch: Epoch) -> Self {
        let (start_ms, step_ms) = Self::compute_scale(calendar, epoch);
        let step_count = (repair_time.0.saturating_sub(start_ms) / step_ms).min(Self::MAX_STEP_COUNT);
        Self(step_count as u16 * Self::STATE_COUNT + state as u16)
    }

    /// Returns what the listing proves.
    pub fn get_store_state(self) -> StoreState {
        Self::STATES[usize::from(self.0 % Self::STATE_COUNT)]
    }

    /// Returns whether the relay had durably stopped accepting puts for the epoch, and reports no loss.
    pub fn is_final(self) -> bool {
        self.get_store_state() == StoreState::Final
    }

    /// Returns the directory time up to which the relay knows the departures of the group's members to be repaired.
    pub fn get_repair_time(self, calendar: Calendar, epoch: Epoch) -> Timestamp {
        let (start_ms, step_ms) = Self::compute_scale(calendar, epoch);
        Timestamp(start_ms.saturating_add(u64::from(self.0 / Self::STATE_COUNT) * step_ms))
    }

    fn compute_scale(calendar: Calendar, epoch: Epoch) -> (u64, u64) {
        let start_ms = calendar.get_put_opening(epoch).0.saturating_sub(1);
        (start_ms, (calendar.get_expiry(epoch).0.saturating_sub(start_ms) / Self::MAX_STEP_COUNT) + 1)
    }
}
