//! The content of an envelope, and the deniable authentication of its sender.
//!
//! ```text
//! MAC (16) | borsh(Content) | zero padding
//! ```
//!
//! The MAC's key is the X25519 agreement of the sender's device key and the recipient's mailbox. The recipient could
//! have computed it too, so it proves nothing to a third party.

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq as _;

use super::{EnvelopeContent, OpenError, SealInput};
use crate::coding::Coding;
use crate::encryption::SEAL_OVERHEAD;
use crate::hash::{compute_hash, encode_value};
use crate::identity::{Certificate, Credentials, Endorsement, IdentityId, Route, RouteProof, SignedRoute};
use crate::key_chain::AdvertisedKey;
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::message::MessagePart;
use crate::secret::Secret;
use crate::signature::Signature;
use crate::verification::check_condition;

pub(super) type Mac = [u8; 16];

/// The bytes of a plaintext that are not available to the body. With 3 of 5, they leave it 1,024.
pub(super) const MAX_HEADER_LENGTH: usize = 338;
/// Only the mandatory fields leave the header's lists fewer bytes. It holds one saved and one acknowledged range.
const RESERVED_LIST_LENGTH: usize = 38;
const ADVERTISED_KEY_LENGTH: usize = 36;

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    certificate: Certificate,
    recipient_id: IdentityId,
    route_revision: u32,
    endorsement: Option<Endorsement>,
    route: Option<RouteFields>,
    advertised_key: Option<AdvertisedKey>,
    part: MessagePart,
    /// Zeros if absent. Format 4 has its padding here, of which a full envelope may have fewer bytes.
    #[borsh(deserialize_with = "read_route_proof")]
    route_proof: RouteProof,
}

fn read_route_proof(reader: &mut impl std::io::Read) -> std::io::Result<RouteProof> {
    Ok(RouteProof::deserialize_reader(reader).unwrap_or_default())
}

/// The fields of a [`SignedRoute`] that are not elsewhere in a [`Content`].
#[derive(BorshSerialize, BorshDeserialize)]
struct RouteFields {
    #[borsh(deserialize_with = "MailboxKeys::deserialize_unchecked")]
    mailbox: MailboxKeys,
    signature: Option<Signature>,
}

impl Content {
    /// Returns the content without the advertised key and the header's lists.
    fn new(route: &SignedRoute, recipient_id: IdentityId, part: &MessagePart) -> Self {
        let SignedRoute { certificate, endorsement, route: Route { revision, mailbox }, signature } = *route;
        let (route, mut part) = (Some(RouteFields { mailbox, signature }), part.clone());
        part.header.truncate_lists(0);
        let (advertised_key, route_proof) = (None, RouteProof::default());
        Self {
            certificate,
            recipient_id,
            route_revision: revision,
            endorsement,
            route,
            advertised_key,
            part,
            route_proof,
        }
    }

    /// Returns how many bytes of padding this leaves, if it fits.
    fn get_free_length(&self, coding: Coding) -> Option<usize> {
        get_plaintext_length(coding).checked_sub(size_of::<Mac>() + encode_value(self).len())
    }

    fn has_room_for_lists(&self, coding: Coding) -> bool {
        self.get_free_length(coding).is_some_and(|length| length >= RESERVED_LIST_LENGTH)
    }
}

fn get_plaintext_length(coding: Coding) -> usize {
    coding.envelope_length() - SEAL_OVERHEAD
}

/// Returns whether an envelope with `part` can carry `route`. One with an empty body always can.
pub fn has_room_for_route(route: &SignedRoute, part: &MessagePart, coding: Coding) -> bool {
    Content::new(route, IdentityId([0; 16]), part).has_room_for_lists(coding)
}

/// Covers the recipient, so that a message cannot be reflected to its sender.
fn compute_digest(info: &[u8; 32], recipient: &MailboxKeys, padded_content: &[u8]) -> [u8; 32] {
    compute_hash("gullwing/v4/envelope-content", &(info, recipient, padded_content))
}

pub(super) fn compute_mac(key: &Secret, digest: &[u8; 32]) -> Mac {
    let key = hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes());
    *hmac::sign(&key, digest).as_ref().first_chunk().expect("HMAC-SHA256 yields 32 bytes")
}

pub(super) fn verify_mac(key: &Secret, digest: &[u8; 32], mac: &Mac) -> Result<(), OpenError> {
    check_condition(compute_mac(key, digest).ct_eq(mac).into(), OpenError::SenderForged)
}

fn derive_mac_key(shared_secret: &Secret) -> Secret {
    shared_secret.derive_secret("gullwing/v4/sender-mac-key")
}

/// Returns the plaintext, unless the mandatory fields of `input.part` are too long.
pub(super) fn encode_plaintext(input: &SealInput<'_>, info: &[u8; 32]) -> Option<Vec<u8>> {
    let mut content = Content::new(input.sender_route, input.recipient_id, input.part);
    content.route_proof = input.route_proof.unwrap_or_default();
    if !input.is_route_included || !content.has_room_for_lists(input.coding) {
        content.route = None;
    }
    if content.certificate.generation() > 1 && !content.has_room_for_lists(input.coding) {
        content.endorsement = None;
    }
    let mut free_length = content.get_free_length(input.coding)?;
    let min_header_length = encode_value(&content.part.header).len();
    content.part.header = input.part.header.clone();
    content.part.header.truncate_lists(min_header_length + free_length);
    let list_length = encode_value(&content.part.header).len() - min_header_length;
    if input.advertised_key.is_some() && free_length >= list_length.min(RESERVED_LIST_LENGTH) + ADVERTISED_KEY_LENGTH {
        content.advertised_key = input.advertised_key;
        free_length -= ADVERTISED_KEY_LENGTH;
        content.part.header.truncate_lists(min_header_length + free_length);
    }
    Some(authenticate_content(&content, input.sender, info, input.coding, input.recipient))
}

fn authenticate_content(
    content: &Content,
    sender: &Credentials,
    info: &[u8; 32],
    coding: Coding,
    recipient: &MailboxKeys,
) -> Vec<u8> {
    let mut bytes = encode_value(content);
    bytes.resize(get_plaintext_length(coding) - size_of::<Mac>(), 0);
    let key = derive_mac_key(&sender.secret.compute_shared_secret(recipient));
    [compute_mac(&key, &compute_digest(info, recipient, &bytes)).as_slice(), &bytes].concat()
}

/// Decodes `plaintext`, and verifies its MAC, keys and signatures.
pub(super) fn decode_plaintext(
    plaintext: &[u8],
    info: &[u8; 32],
    coding: Coding,
    recipient: &MailboxSecret,
) -> Result<EnvelopeContent, OpenError> {
    let (mac, bytes) = plaintext.split_first_chunk().ok_or(OpenError::Malformed)?;
    let Content { certificate, recipient_id, route_revision, endorsement, route, advertised_key, part, route_proof } =
        Content::deserialize(&mut &*bytes).map_err(|_| OpenError::Malformed)?;
    let is_certified =
        recipient.cache.verify_once(&(certificate, endorsement), || certificate.is_valid_with(endorsement.as_ref()));
    check_condition(is_certified && part.is_valid(coding.body_capacity()), OpenError::Malformed)?;
    let key = derive_mac_key(&recipient.compute_shared_secret(&certificate.device_key().to_encryption_key()));
    verify_mac(&key, &compute_digest(info, recipient.keys(), bytes), mac)?;
    let route = route.map(|RouteFields { mailbox, signature }| SignedRoute {
        certificate,
        endorsement,
        route: Route { revision: route_revision, mailbox },
        signature,
    });
    let is_route_valid = route.is_none_or(|route| recipient.cache.verify_once(&route, || route.is_route_valid()));
    check_condition(is_route_valid, OpenError::SenderForged)?;
    let former_senders = Vec::new();
    Ok(EnvelopeContent {
        certificate,
        endorsement,
        route_revision,
        route,
        recipient_id,
        route_proof: (route_proof != RouteProof::default()).then_some(route_proof),
        former_senders,
        advertised_key,
        part,
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::message::{MessageKind, MessageSeed, split_message};
    use crate::time::Timestamp;

    const CODING: Coding = Coding { required_count: 3, fragment_count: 5 };
    const INFO: [u8; 32] = [0; 32];

    fn create_mailboxes() -> [MailboxSecret; 3] {
        [1, 2, 3].map(|byte| MailboxSecret::from_bytes([byte; 32]))
    }

    fn build_content(sender: &MailboxSecret) -> Content {
        let parts = split_message(MessageSeed([0; 16]), MessageKind::TEXT, Timestamp(0), b"text", CODING).unwrap();
        Content::new(&SignedRoute::from_mailbox(sender.keys()), IdentityId([0; 16]), &parts[0])
    }

    fn encode_as(author: &MailboxSecret, content: &Content, recipient: &MailboxSecret) -> Vec<u8> {
        authenticate_content(content, &Credentials::from_mailbox(author), &INFO, CODING, recipient.keys())
    }

    fn get_error(author: &MailboxSecret, content: &Content, recipient: &MailboxSecret) -> Option<OpenError> {
        decode_plaintext(&encode_as(author, content, recipient), &INFO, CODING, recipient).err()
    }

    #[test]
    fn rejects_a_certificate_that_the_author_does_not_hold() {
        let [author, victim, recipient] = create_mailboxes();
        assert_eq!(get_error(&victim, &build_content(&victim), &recipient), None);
        assert_eq!(get_error(&author, &build_content(&victim), &recipient), Some(OpenError::SenderForged));
    }

    /// The thief of a mailbox can compute every MAC to it, so a MAC must not be enough to set a route.
    #[test]
    fn rejects_a_route_that_only_the_mac_authenticates() {
        let [sender, thief, recipient] = create_mailboxes();
        let thief_route = Credentials::from_mailbox(&thief).sign_route(Route { revision: 1, mailbox: *thief.keys() });
        for (route_revision, mailbox, signature) in
            [(0, thief.keys(), None), (1, sender.keys(), None), (1, thief.keys(), thief_route.signature)]
        {
            let route = Some(RouteFields { mailbox: *mailbox, signature });
            let content = Content { route_revision, route, ..build_content(&sender) };
            assert_eq!(get_error(&sender, &content, &recipient), Some(OpenError::SenderForged));
        }
    }

    #[test]
    fn opens_a_plaintext_of_format_4_with_any_length_of_padding() {
        let [author, _, recipient] = create_mailboxes();
        let mut content = build_content(&author);
        content.part.body = vec![1; CODING.body_capacity()];
        content.part.header.saved_ranges = vec![1..=1; 255];
        content.part.header.truncate_lists(255);
        while content.get_free_length(CODING).is_none() {
            content.part.header.saved_ranges.pop();
        }
        for extra_range_count in [0, 1] {
            content.part.header.saved_ranges.extend(vec![1..=1; extra_range_count]);
            // The zeros of the absent proof are cut off with the padding.
            assert_eq!(content.get_free_length(CODING).is_none(), extra_range_count > 0);
            let opened =
                decode_plaintext(&encode_as(&author, &content, &recipient), &INFO, CODING, &recipient).unwrap();
            assert_eq!((opened.route_proof, &opened.part), (None, &content.part));
        }
    }

    #[test]
    fn rejects_a_device_key_or_a_mailbox_key_of_low_order() {
        let [author, _, recipient] = create_mailboxes();
        let certificate = borsh::from_slice(&[0; 33]).unwrap();
        let content = Content { certificate, route: None, ..build_content(&author) };
        assert_eq!(get_error(&author, &content, &recipient), Some(OpenError::Malformed));

        let bytes = [&[0; 32], &encode_value(author.keys())[32..]].concat();
        let mailbox = MailboxKeys::deserialize_unchecked(&mut bytes.as_slice()).unwrap();
        let route = Credentials::from_mailbox(&author).sign_route(Route { revision: 1, mailbox });
        let content = Content::new(&route, IdentityId([0; 16]), &build_content(&author).part);
        assert_eq!(get_error(&author, &content, &recipient), Some(OpenError::SenderForged));
    }

    #[test]
    fn rejects_parts_of_no_valid_message() {
        let [author, _, recipient] = create_mailboxes();
        for (part_index, part_count, body_length) in [(0, 0, 1), (2, 2, 1), (0, 65, 1), (0, 1, 1025)] {
            let mut content = build_content(&author);
            content.part = MessagePart { part_index, part_count, body: vec![0; body_length], ..content.part };
            assert_eq!(get_error(&author, &content, &recipient), Some(OpenError::Malformed));
        }
    }

    proptest! {
        #[test]
        fn rejects_any_changed_or_truncated_plaintext(index: prop::sample::Index, difference in 1u8..) {
            let [author, _, recipient] = create_mailboxes();
            let is_accepted = |plaintext: &[u8]| decode_plaintext(plaintext, &INFO, CODING, &recipient).is_ok();
            let mut plaintext = encode_as(&author, &build_content(&author), &recipient);
            let offset = index.index(plaintext.len());
            prop_assert!(is_accepted(&plaintext) && !is_accepted(&plaintext[..offset]));
            plaintext[offset] ^= difference;
            prop_assert!(!is_accepted(&plaintext));
        }
    }
}
