//! The single-use link with which a newcomer finds a network, pays on it, and introduces itself to its inviter.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::contact_link::ContactLink;
use crate::define_bytes_type;
use crate::hash::encode_value;
use crate::network_id::NetworkId;
use crate::registry::Mirror;
use crate::text_code::{TextCode, TextCodeError, TextForm};
use crate::voucher::Voucher;

const PREFIX: &str = "gwjoin";
const INVITATION_CODE: TextCode =
    TextCode { prefix: PREFIX, payload_lengths: &[Invitation::MAX_LENGTH], newest_form: TextForm::LengthPrefixed };

/// Each further source makes the QR code harder to scan.
const MAX_SOURCE_COUNT: usize = 3;

define_bytes_type!(
    /// Tells an inviter which of its invitations a sender has.
    redacted InvitationSecret, 16
);

/// All that a person without an identity needs to write to the inviter.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invitation {
    /// The hash of the network's genesis.
    pub network_id: NetworkId,
    /// The inviter.
    pub link: ContactLink,
    /// The inviter honours it once.
    pub secret: InvitationSecret,
    /// Becomes a voucher of the invitee.
    pub voucher: Option<Voucher>,
    /// Servers of the genesis, which need not be trusted.
    pub sources: Vec<Mirror>,
}

/// Text that is not a usable invitation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvitationError {
    /// The text is damaged.
    #[error("invalid invitation: {0}")]
    Text(TextCodeError),
    /// No secret yields these keys, or someone has altered the invitation.
    #[error("invalid invitation: a key or signature is invalid, so it may have been altered. Ask for another")]
    InvalidKey,
}

impl Invitation {
    const MAX_LENGTH: usize = TextCode::compute_max_payload_length(PREFIX);

    /// Adds the first of `sources` for which the text has room.
    pub fn add_sources(&mut self, sources: impl IntoIterator<Item = Mirror>) {
        for source in sources {
            self.sources.push(source);
            if self.sources.len() > MAX_SOURCE_COUNT || encode_value(self).len() > Self::MAX_LENGTH {
                self.sources.pop();
            }
        }
    }

    /// Returns the invitation in lower case. In upper case it fits a QR code's alphanumeric mode.
    ///
    /// # Panics
    ///
    /// If it has more sources than [`Self::add_sources`] would add.
    pub fn encode(&self) -> String {
        INVITATION_CODE.encode_payload(TextForm::LengthPrefixed, &encode_value(self))
    }

    /// Finds the invitation in `text`, which may have been wrapped, quoted or embedded in a sentence, and verifies it.
    pub fn parse(text: &str) -> Result<Self, InvitationError> {
        let (_, payload) = INVITATION_CODE.decode_payload(text).map_err(InvitationError::Text)?;
        let invitation = borsh::from_slice::<Self>(&payload).ok();
        invitation.filter(|invitation| invitation.link.route.is_valid()).ok_or(InvitationError::InvalidKey)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::MAX_ADDRESS_LENGTH;
    use crate::mailbox::MailboxSecret;
    use crate::signature::NodeId;

    fn build_invitation(address_length: usize) -> Invitation {
        let mut invitation = Invitation {
            network_id: NetworkId([1; 32]),
            link: ContactLink::from_mailbox(MailboxSecret::from_bytes([2; 32]).keys()),
            secret: InvitationSecret([3; 16]),
            voucher: None,
            sources: Vec::new(),
        };
        invitation
            .add_sources((0..9).map(|byte| Mirror { id: NodeId([byte; 32]), address: "a".repeat(address_length) }));
        invitation
    }

    #[test]
    fn has_the_sources_that_fit_and_survives_pasting() {
        for address_length in 1..=MAX_ADDRESS_LENGTH {
            let invitation = build_invitation(address_length);
            assert!((2..=MAX_SOURCE_COUNT).contains(&invitation.sources.len()), "address_length={address_length}");
            let text = invitation.encode().to_uppercase();
            assert_eq!(Invitation::parse(&format!("Use <{}\n> {}>.", &text[..70], &text[70..])), Ok(invitation));
        }
    }

    #[test]
    fn rejects_a_truncated_text_and_an_altered_route() {
        let invitation = build_invitation(20);
        let result = Invitation::parse(&invitation.encode()[..200]);
        assert!(matches!(result, Err(InvitationError::Text(TextCodeError::Truncated { .. }))), "{result:?}");
        let mut altered = invitation;
        altered.link.route.route.mailbox = *MailboxSecret::from_bytes([4; 32]).keys();
        assert_eq!(Invitation::parse(&altered.encode()), Err(InvitationError::InvalidKey));
    }
}
