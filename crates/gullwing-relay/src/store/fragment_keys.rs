//! The fields by which a fragment is indexed.

use std::hash::{BuildHasher as _, RandomState};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::fragment::{Fragment, FragmentHash, Manifest};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptHash;
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::token::{IssuerKeyId, MODULUS_LENGTH, TokenId, compute_token_id};
use siphasher::sip::SipHasher13;

use super::inventory::truncate_hash;
use super::{EnvelopeKey, EnvelopeTag, GroupId, TokenPrefix};

/// The secret key of a store's mailbox tags. Senders choose the addresses, and must not be able to make tags collide.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct MailboxHasher([u64; 2]);

impl MailboxHasher {
    pub(crate) fn new() -> Self {
        Self([0, 1].map(|half| RandomState::new().hash_one(half)))
    }

    pub(crate) fn compute_tag(self, address: &MailboxAddress) -> u32 {
        SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(&address.0) as u32
    }
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct FragmentKeys {
    pub prefix: TokenPrefix,
    pub envelope: EnvelopeTag,
    pub issuer_key_id: IssuerKeyId,
    pub group: GroupId,
    pub mailbox_tag: u32,
    pub index: u8,
}

impl FragmentKeys {
    pub(crate) const ENCODED_LENGTH: usize = 41;

    pub(crate) fn new(token_id: &TokenId, fragment: &Fragment, hasher: MailboxHasher) -> Self {
        let Manifest { public, private } = &fragment.manifest;
        let (issuer_key_id, mailbox_tag) = (public.token.issuer_key_id, hasher.compute_tag(&private.address));
        Self {
            prefix: token_id.into(),
            envelope: (&fragment.manifest).into(),
            issuer_key_id,
            group: public.into(),
            mailbox_tag,
            index: fragment.index,
        }
    }

    pub(crate) fn get_envelope_key(&self) -> EnvelopeKey {
        EnvelopeKey { prefix: self.prefix, tag: self.envelope }
    }

    /// Reads the keys of an encoded [`Fragment`], without copying or allocating its other fields.
    pub(crate) fn decode(mut bytes: &[u8], hasher: MailboxHasher) -> io::Result<Self> {
        let bytes = &mut bytes;
        let (issuer_key_id, one_time_key) = BorshDeserialize::deserialize(bytes)?;
        skip_values::<[u8; MODULUS_LENGTH]>(1, bytes)?;
        let group = GroupId::deserialize(bytes)?;
        skip_values::<ReceiptHash>(u32::deserialize(bytes)?, bytes)?;
        let envelope = EnvelopeTag(truncate_hash(BorshDeserialize::deserialize(bytes)?));
        skip_values::<Signature>(1, bytes)?;
        let mailbox_tag = hasher.compute_tag(&MailboxAddress::deserialize(bytes)?);
        skip_values::<FragmentHash>(u32::deserialize(bytes)?, bytes)?;
        skip_values::<SealTag>(1, bytes)?;
        let prefix = (&compute_token_id(&issuer_key_id, &one_time_key)).into();
        Ok(Self { prefix, envelope, issuer_key_id, group, mailbox_tag, index: u8::deserialize(bytes)? })
    }
}

/// Skips `count` values of `T`, which consists of byte arrays.
fn skip_values<T>(count: u32, bytes: &mut &[u8]) -> io::Result<()> {
    *bytes = bytes.get(size_of::<T>().saturating_mul(count as usize)..).ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(())
}
