//! The fields by which a fragment is indexed.

use std::io;

use borsh::BorshDeserialize;
use gullwing_protocol::fragment::{Fragment, FragmentHash, Manifest};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptHash;
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::token::{IssuerKeyId, MODULUS_LENGTH, TokenId, compute_token_id};

use super::GroupId;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct FragmentKeys {
    pub token_id: TokenId,
    pub issuer_key_id: IssuerKeyId,
    pub group: GroupId,
    pub address: MailboxAddress,
    pub index: u8,
}

impl FragmentKeys {
    pub(crate) fn new(token_id: TokenId, fragment: &Fragment) -> Self {
        let Manifest { public, private } = &fragment.manifest;
        let issuer_key_id = public.token.issuer_key_id;
        Self { token_id, issuer_key_id, group: public.into(), address: private.address, index: fragment.index }
    }

    /// Reads the keys of an encoded [`Fragment`], without copying or allocating its other fields.
    pub(crate) fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let bytes = &mut bytes;
        let (issuer_key_id, one_time_key) = BorshDeserialize::deserialize(bytes)?;
        skip_values::<[u8; MODULUS_LENGTH]>(1, bytes)?;
        let group = GroupId::deserialize(bytes)?;
        skip_values::<ReceiptHash>(u32::deserialize(bytes)?, bytes)?;
        skip_values::<([u8; 32], Signature)>(1, bytes)?;
        let address = MailboxAddress::deserialize(bytes)?;
        skip_values::<FragmentHash>(u32::deserialize(bytes)?, bytes)?;
        skip_values::<SealTag>(1, bytes)?;
        let token_id = compute_token_id(&issuer_key_id, &one_time_key);
        Ok(Self { token_id, issuer_key_id, group, address, index: u8::deserialize(bytes)? })
    }
}

/// Skips `count` values of `T`, which consists of byte arrays.
fn skip_values<T>(count: u32, bytes: &mut &[u8]) -> io::Result<()> {
    *bytes = bytes.get(size_of::<T>().saturating_mul(count as usize)..).ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(())
}
