//! The tag by which a recipient recognizes the envelopes of a delivered message without opening them.
//!
//! A message is sealed again for each epoch in which it is pending. An envelope of which fewer than k fragments exist
//! never opens, so without a tag its fragments and its address would stay on the relays until they expire.

use subtle::ConstantTimeEq as _;

use crate::define_bytes_type;
use crate::hash::compute_truncated_hash;
use crate::token::TokenId;

define_bytes_type!(
    /// A pseudorandom function of an envelope's token. Without the key, two tags of one message are unrelated.
    redacted SealTag, 16
);
define_bytes_type!(
    /// The key of the tags of one message. Neither it nor the message id can be computed from the other.
    redacted SealTagKey, 16
);

impl SealTagKey {
    /// Returns the tag of the envelope that `token_id` pays for.
    pub fn compute_tag(&self, token_id: &TokenId) -> SealTag {
        SealTag(compute_truncated_hash("gullwing/v1/seal-tag", &(self, token_id)))
    }

    /// Returns whether the envelope with `token_id` and `tag` belongs to this key's message.
    pub fn matches_tag(&self, token_id: &TokenId, tag: &SealTag) -> bool {
        u128::from_le_bytes(self.compute_tag(token_id).0).ct_eq(&u128::from_le_bytes(tag.0)).into()
    }
}
