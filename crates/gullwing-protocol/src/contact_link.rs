//! The string that lets its holder write to an identity.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::encode_value;
use crate::identity::{Certificate, SignedRoute};
use crate::mailbox::MailboxKeys;
use crate::network_id::NetworkId;
use crate::text_code::{TextCode, TextCodeError, TextForm};
use crate::voucher::Voucher;

/// Detects a link of another network by mistake. Addresses depend on the whole network id.
const NETWORK_PREFIX_LENGTH: usize = 4;
const BASE_LENGTH: usize = NETWORK_PREFIX_LENGTH + MailboxKeys::LENGTH;
const LINK_CODE: TextCode = TextCode {
    prefix: "gwlink",
    payload_lengths: &[BASE_LENGTH, BASE_LENGTH + Voucher::LENGTH],
    newest_form: TextForm::LengthPrefixed,
};

/// An invitation to write to an identity. The Borsh decoder is only for authenticated local storage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactLink {
    /// The identity, and the mailbox at which it receives.
    pub route: SignedRoute,
    /// Pays for the messages of a sender that has no voucher.
    pub voucher: Option<Voucher>,
    /// Whether the link is meant for the public, whose members should each write from an identity of their own.
    pub is_published: bool,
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
    /// No secret yields these keys, or someone has altered the link.
    #[error("invalid contact link: a key or signature is invalid, so it may have been altered. Ask for the link again")]
    InvalidKey,
}

impl From<SignedRoute> for ContactLink {
    fn from(route: SignedRoute) -> Self {
        Self { route, voucher: None, is_published: false }
    }
}

impl ContactLink {
    /// Returns the private link of the mailbox with `keys`, as an identity without a recovery code.
    pub fn from_mailbox(keys: &MailboxKeys) -> Self {
        SignedRoute::from_mailbox(keys).into()
    }

    /// Returns the identity's certificate.
    pub fn certificate(&self) -> &Certificate {
        self.route.certificate()
    }

    /// Returns the mailbox to write to.
    pub fn mailbox(&self) -> &MailboxKeys {
        &self.route.route().mailbox
    }

    /// Returns the link in lower case. In upper case it fits a QR code's alphanumeric mode.
    pub fn encode(&self, network_id: &NetworkId) -> String {
        let (form, fields) = if self.route.is_implicit() && self.is_published == self.voucher.is_some() {
            let voucher = self.voucher.as_ref().map(encode_value).unwrap_or_default();
            (TextForm::Fixed, [encode_value(self.mailbox()), voucher].concat())
        } else {
            (TextForm::LengthPrefixed, encode_value(self))
        };
        LINK_CODE.encode_payload(form, &[&network_id.0[..NETWORK_PREFIX_LENGTH], &fields].concat())
    }

    /// Finds the link in `text`, which may have been wrapped, quoted or embedded in a sentence, and verifies it.
    pub fn parse(text: &str, network_id: &NetworkId) -> Result<Self, LinkError> {
        let (form, payload) = LINK_CODE.decode_payload(text).map_err(LinkError::Text)?;
        let mut fields = payload.strip_prefix(&network_id.0[..NETWORK_PREFIX_LENGTH]).ok_or(LinkError::WrongNetwork)?;
        let link = match form {
            TextForm::Fixed => MailboxKeys::deserialize(&mut fields).ok().map(|keys| {
                let voucher = borsh::from_slice(fields).ok();
                Self { route: SignedRoute::from_mailbox(&keys), voucher, is_published: voucher.is_some() }
            }),
            TextForm::LengthPrefixed => borsh::from_slice::<Self>(fields).ok().filter(|link| link.route.is_valid()),
        };
        link.ok_or(LinkError::InvalidKey)
    }
}
