//! The content of an envelope, and the deniable authentication of its sender.
//!
//! ```text
//! sender MAC (16) | previous sender MAC, or zeros (16) | borsh(Content) | zero padding
//! ```
//!
//! A MAC's key is the X25519 agreement of the sender's and the recipient's mailboxes. The recipient could have
//! computed it too, so it proves nothing to a third party.

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq as _;

use super::{OpenError, SealInput};
use crate::encryption::SEAL_OVERHEAD;
use crate::genesis::Coding;
use crate::hash::{compute_hash, encode_value};
use crate::key_chain::AdvertisedKey;
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::message::MessagePart;
use crate::verification::check_condition;

type Mac = [u8; 16];

const ADVERTISED_KEY_LENGTH: usize = 36;
const PART_HEADER_LENGTH: usize = 33;

/// The length of a plaintext with every optional field and an empty body.
pub(super) const MAX_HEADER_LENGTH: usize = 2 * size_of::<Mac>()
    + MailboxKeys::LENGTH
    + (1 + MailboxKeys::LENGTH)
    + (1 + ADVERTISED_KEY_LENGTH)
    + PART_HEADER_LENGTH;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Content {
    pub(super) sender: MailboxKeys,
    pub(super) previous_sender: Option<MailboxKeys>,
    pub(super) advertised_key: Option<AdvertisedKey>,
    pub(super) part: MessagePart,
}

impl Content {
    /// Covers the recipient, so that a message cannot be reflected to its sender.
    fn compute_digest(&self, info: &[u8; 32], recipient: &MailboxKeys) -> [u8; 32] {
        compute_hash("gullwing/v1/envelope-content", &(info, recipient, self))
    }
}

fn compute_mac(local: &MailboxSecret, remote: &MailboxKeys, digest: &[u8; 32]) -> Mac {
    let shared_secret = remote.encryption_key().compute_shared_secret(&local.derive_decryption_key());
    let key = hmac::Key::new(hmac::HMAC_SHA256, shared_secret.derive_secret("gullwing/v1/sender-mac-key").as_bytes());
    *hmac::sign(&key, digest).as_ref().first_chunk().expect("HMAC-SHA256 yields 32 bytes")
}

pub(super) fn encode_plaintext(input: &SealInput<'_>, info: &[u8; 32]) -> Vec<u8> {
    let content = Content {
        sender: *input.sender.keys(),
        previous_sender: input.previous_sender.map(|mailbox| *mailbox.keys()),
        advertised_key: input.advertised_key,
        part: input.part.clone(),
    };
    let digest = content.compute_digest(info, input.recipient);
    let macs = [Some(input.sender), input.previous_sender]
        .map(|mailbox| mailbox.map(|mailbox| compute_mac(mailbox, input.recipient, &digest)).unwrap_or_default());
    let mut plaintext = encode_value(&(macs, content));
    plaintext.resize(input.coding.envelope_length() - SEAL_OVERHEAD, 0);
    plaintext
}

pub(super) fn decode_plaintext(
    mut plaintext: &[u8],
    info: &[u8; 32],
    coding: Coding,
    recipient: &MailboxSecret,
) -> Result<Content, OpenError> {
    let (macs, content) = <([Mac; 2], Content)>::deserialize(&mut plaintext).map_err(|_| OpenError::Malformed)?;
    let has_unusable_key = content.advertised_key.is_some_and(|advertised| advertised.key.is_low_order());
    check_condition(content.part.is_valid(coding) && !has_unusable_key, OpenError::Malformed)?;
    let digest = content.compute_digest(info, recipient.keys());
    for (sender, mac) in std::iter::once(&content.sender).chain(&content.previous_sender).zip(macs) {
        check_condition(compute_mac(recipient, sender, &digest).ct_eq(&mac).into(), OpenError::SenderForged)?;
    }
    Ok(content)
}
