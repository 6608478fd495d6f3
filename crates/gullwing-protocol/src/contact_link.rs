//! The string that lets its holder write to a mailbox.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::genesis::NetworkId;
use crate::hash::encode_value;
use crate::mailbox::MailboxKeys;
use crate::text_code::{TextCode, TextCodeError};
use crate::voucher::Voucher;

/// Detects a link of another network by mistake. Addresses depend on the whole network id.
const NETWORK_PREFIX_LENGTH: usize = 4;
const BASE_LENGTH: usize = NETWORK_PREFIX_LENGTH + MailboxKeys::LENGTH;
const LINK_CODE: TextCode =
    TextCode { prefix: "gwlink", payload_lengths: &[BASE_LENGTH, BASE_LENGTH + Voucher::LENGTH] };

/// An invitation to write to a mailbox.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactLink {
    /// The mailbox.
    pub keys: MailboxKeys,
    /// Pays for the messages of a sender that has no voucher.
    pub voucher: Option<Voucher>,
}

/// Text that is not a usable contact link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The text is damaged.
    #[error("invalid contact link: {0}")]
    Text(TextCodeError),
    /// The link was made on another network.
    #[error("the contact link belongs to another network")]
    WrongNetwork,
    /// No mailbox secret yields these keys.
    #[error("invalid contact link: a key is not in the prime-order subgroup")]
    InvalidKey,
}

impl ContactLink {
    /// Returns the link in lower case. In upper case it fits a QR code's alphanumeric mode.
    pub fn encode(&self, network_id: &NetworkId) -> String {
        let voucher = self.voucher.as_ref().map(encode_value).unwrap_or_default();
        LINK_CODE
            .encode_payload(&[&network_id.0[..NETWORK_PREFIX_LENGTH], &encode_value(&self.keys), &voucher].concat())
    }

    /// Finds the link in `text`, which may have been wrapped, quoted or embedded in a sentence.
    pub fn parse(text: &str, network_id: &NetworkId) -> Result<Self, LinkError> {
        let payload = LINK_CODE.decode_payload(text).map_err(LinkError::Text)?;
        let mut fields = payload.strip_prefix(&network_id.0[..NETWORK_PREFIX_LENGTH]).ok_or(LinkError::WrongNetwork)?;
        let keys = MailboxKeys::deserialize(&mut fields).map_err(|_| LinkError::InvalidKey)?;
        Ok(Self { keys, voucher: borsh::from_slice(fields).ok() })
    }
}
