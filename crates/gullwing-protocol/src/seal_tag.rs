//! The tag by which a recipient recognizes the envelopes of a delivered message without opening them.
//!
//! A message is sealed again for each epoch in which it is pending. An envelope of which fewer than k fragments exist
//! never opens, so without a tag its fragments and its address would stay on the relays until they expire.
//!
//! The end of the tag shows that the sender has the mailbox's link. A relay knows only the address, so the recipient can
//! tell an envelope that a relay has invented from a message that has lost its holders.

use subtle::ConstantTimeEq as _;

use crate::define_bytes_type;
use crate::hash::compute_truncated_hash;
use crate::mailbox::MailboxKeys;
use crate::token::TokenId;

/// The bytes of a tag that identify the message. A forger of the others gets one guess for each token that it spends.
const MESSAGE_PART_LENGTH: usize = 12;

define_bytes_type!(
    /// A pseudorandom function of an envelope's token. Without the key, two tags of one message are unrelated.
    redacted SealTag, 16
);
define_bytes_type!(
    /// The key of the tags of one message. Neither it nor the message id can be computed from the other.
    redacted SealTagKey, 16
);

impl SealTagKey {
    /// Returns the tag of the envelope for `recipient` that `token_id` pays for.
    pub fn compute_tag(&self, token_id: &TokenId, recipient: &MailboxKeys) -> SealTag {
        let mut tag = self.compute_message_hash(token_id);
        tag[MESSAGE_PART_LENGTH..].copy_from_slice(&compute_link_mark(token_id, recipient));
        SealTag(tag)
    }

    /// Returns whether the envelope with `token_id` and `tag` belongs to this key's message.
    pub fn matches_tag(&self, token_id: &TokenId, tag: &SealTag) -> bool {
        self.compute_message_hash(token_id)[..MESSAGE_PART_LENGTH].ct_eq(&tag.0[..MESSAGE_PART_LENGTH]).into()
    }

    /// Releases up to 0.4.0 used all of it as the tag.
    fn compute_message_hash(&self, token_id: &TokenId) -> [u8; 16] {
        compute_truncated_hash("gullwing/v1/seal-tag", &(self, token_id))
    }
}

impl SealTag {
    /// Returns whether the sender of the envelope with `token_id` knew the keys of `recipient`.
    pub fn has_link_mark(&self, token_id: &TokenId, recipient: &MailboxKeys) -> bool {
        self.0[MESSAGE_PART_LENGTH..].ct_eq(&compute_link_mark(token_id, recipient)).into()
    }
}

fn compute_link_mark(token_id: &TokenId, recipient: &MailboxKeys) -> [u8; 16 - MESSAGE_PART_LENGTH] {
    compute_truncated_hash("gullwing/v1/seal-mark", &(recipient, token_id))
}
