//! The content of an envelope, and the deniable authentication of its sender.
//!
//! ```text
//! sender MAC (16) | previous sender MAC, or zeros (16) | borsh(Content) | earlier senders | zero padding
//! ```
//!
//! A MAC's key is the X25519 agreement of the sender's and the recipient's mailboxes. The recipient could have
//! computed it too, so it proves nothing to a third party.

use std::io::{self, Read as _};

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq as _;

use super::authenticator::derive_mac_key;
use super::{OpenError, SealInput};
use crate::encryption::SEAL_OVERHEAD;
use crate::genesis::Coding;
use crate::hash::{compute_hash, encode_value};
use crate::key_chain::AdvertisedKey;
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::message::{ConversationHeader, IdPrefix, MessagePart};
use crate::secret::Secret;
use crate::verification::check_condition;

type Mac = [u8; 16];

const ADVERTISED_KEY_LENGTH: usize = 36;
const ACKNOWLEDGED_RANGE_LENGTH: usize = 17;
const PART_HEADER_LENGTH: usize = 33;
const EARLIER_SENDER_LENGTH: usize = MailboxKeys::LENGTH + size_of::<Mac>();
/// Earlier senders leave room for this many acknowledged ranges, as a full body does.
const RESERVED_RANGE_COUNT: usize = 3;

/// The length of a plaintext with a previous sender, an advertised key, an empty body and no conversation header.
pub(super) const MAX_HEADER_LENGTH: usize = 2 * size_of::<Mac>()
    + MailboxKeys::LENGTH
    + (1 + MailboxKeys::LENGTH)
    + (1 + ADVERTISED_KEY_LENGTH)
    + PART_HEADER_LENGTH;

/// Returns how many predecessors a notice can list beside `earlier_count` earlier senders and `range_count` ranges.
pub fn get_predecessor_capacity(coding: Coding, earlier_count: usize, range_count: usize) -> usize {
    let header_length =
        encode_value(&Some(ConversationHeader::default())).len() + range_count * ACKNOWLEDGED_RANGE_LENGTH;
    // The list has a tag, and the earlier senders have a count.
    coding.body_capacity().saturating_sub(header_length + earlier_count * EARLIER_SENDER_LENGTH + 2)
        / size_of::<IdPrefix>()
}

#[derive(BorshSerialize)]
pub(super) struct Content {
    pub(super) sender: MailboxKeys,
    pub(super) previous_sender: Option<MailboxKeys>,
    pub(super) advertised_key: Option<AdvertisedKey>,
    pub(super) part: MessagePart,
}

impl Content {
    /// Reads the Borsh encoding. The keys of a sender are checked once for all its envelopes to `recipient`.
    fn decode(reader: &mut impl io::Read, recipient: &MailboxSecret) -> io::Result<Self> {
        let sender = MailboxKeys::deserialize_unchecked(reader)?;
        let previous_sender =
            bool::deserialize_reader(reader)?.then(|| MailboxKeys::deserialize_unchecked(reader)).transpose()?;
        if !previous_sender
            .iter()
            .chain([&sender])
            .all(|keys| recipient.cache.has_shared_secret(keys) || keys.is_valid())
        {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (advertised_key, part) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { sender, previous_sender, advertised_key, part })
    }

    /// Returns whether this proves a move other than the first, so that earlier senders may follow it.
    fn has_earlier_moves(&self) -> bool {
        self.previous_sender.is_some() && self.part.header.as_ref().is_some_and(|header| header.move_count > 1)
    }

    /// Returns how many earlier senders fit beside this content in `max_length` bytes.
    fn get_earlier_sender_capacity(&self, max_length: usize) -> usize {
        let Some(header) = self.part.header.as_ref().filter(|_| self.has_earlier_moves()) else { return 0 };
        let reserved_count = header.acknowledged_ranges.len().min(RESERVED_RANGE_COUNT);
        let length = self.get_length_without_lists() + reserved_count * ACKNOWLEDGED_RANGE_LENGTH;
        max_length.saturating_sub(length + 1) / EARLIER_SENDER_LENGTH
    }

    fn get_length_without_lists(&self) -> usize {
        let mut part = self.part.clone();
        part.header.iter_mut().for_each(|header| header.truncate_lists(0));
        Self { part, ..*self }.encode().len()
    }

    /// Drops the header's lists, and then the advertised key, until the encoding has at most `max_length` bytes. A
    /// header without lists is no longer than that key, so it never costs an envelope.
    fn truncate_to_length(&mut self, max_length: usize) {
        let length = self.get_length_without_lists();
        if let Some(header) = &mut self.part.header {
            header.truncate_lists(max_length.saturating_sub(length));
            self.advertised_key.take_if(|_| length > max_length);
        }
    }

    /// A version 1 content ends after its body, so the byte that marks an absent header counts as padding.
    fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_value(self);
        bytes.pop_if(|_| self.part.header.is_none());
        bytes
    }

    /// Covers the recipient, so that a message cannot be reflected to its sender.
    fn compute_digest(&self, info: &[u8; 32], recipient: &MailboxKeys) -> [u8; 32] {
        compute_hash("gullwing/v1/envelope-content", &(info, recipient, UnprefixedBytes(&self.encode())))
    }
}

struct UnprefixedBytes<'a>(&'a [u8]);

impl BorshSerialize for UnprefixedBytes<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

fn compute_mac(key: &Secret, digest: &[u8; 32]) -> Mac {
    let key = hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes());
    *hmac::sign(&key, digest).as_ref().first_chunk().expect("HMAC-SHA256 yields 32 bytes")
}

/// Returns what the MAC of the earlier sender with `index` covers.
fn compute_earlier_digest(digest: &[u8; 32], index: u8) -> [u8; 32] {
    compute_hash("gullwing/v1/earlier-sender", &(digest, index))
}

fn verify_mac(recipient: &MailboxSecret, sender: &MailboxKeys, digest: &[u8; 32], mac: &Mac) -> Result<(), OpenError> {
    check_condition(compute_mac(&derive_mac_key(recipient, sender), digest).ct_eq(mac).into(), OpenError::SenderForged)
}

pub(super) fn encode_plaintext(input: &SealInput<'_>, info: &[u8; 32]) -> Vec<u8> {
    let plaintext_length = input.coding.envelope_length() - SEAL_OVERHEAD;
    let sender_key = input.sender.derive_sender_key(input.recipient);
    let previous_key = input.previous_sender.map(|mailbox| mailbox.derive_sender_key(input.recipient));
    let mut content = Content {
        sender: sender_key.sender,
        previous_sender: previous_key.as_ref().map(|key| key.sender),
        advertised_key: input.advertised_key,
        part: input.part.clone(),
    };
    let max_length = plaintext_length - size_of::<[Mac; 2]>();
    let earlier_count = input.earlier_senders.len().min(content.get_earlier_sender_capacity(max_length));
    content.truncate_to_length(max_length - earlier_count * EARLIER_SENDER_LENGTH - usize::from(earlier_count > 0));
    let digest = content.compute_digest(info, input.recipient);
    let macs = [Some(sender_key), previous_key]
        .map(|key| key.map(|key| compute_mac(&key.mac_key, &digest)).unwrap_or_default());
    let mut plaintext = encode_value(&(macs, content));
    // A count of 0 is padding, which a full envelope lacks.
    plaintext.push(earlier_count.try_into().expect("an envelope has room for fewer than 256 earlier senders"));
    for (index, key) in (0..).zip(&input.earlier_senders[..earlier_count]) {
        plaintext
            .extend(encode_value(&(key.sender, compute_mac(&key.mac_key, &compute_earlier_digest(&digest, index)))));
    }
    plaintext.resize(plaintext_length, 0);
    plaintext
}

/// Returns the content and the earlier senders.
pub(super) fn decode_plaintext(
    plaintext: &[u8],
    info: &[u8; 32],
    coding: Coding,
    recipient: &MailboxSecret,
) -> Result<(Content, Vec<MailboxKeys>), OpenError> {
    // The appended byte can only mark the absent header of a full version 1 content.
    let mut reader = plaintext.chain([0].as_slice());
    let macs = <[Mac; 2]>::deserialize_reader(&mut reader).map_err(|_| OpenError::Malformed)?;
    let content = Content::decode(&mut reader, recipient).map_err(|_| OpenError::Malformed)?;
    check_condition(content.part.header.is_none() || !reader.get_ref().1.is_empty(), OpenError::Malformed)?;
    let has_unusable_key = content.advertised_key.is_some_and(|advertised| advertised.key.is_low_order());
    check_condition(content.part.is_valid(coding) && !has_unusable_key, OpenError::Malformed)?;
    let digest = content.compute_digest(info, recipient.keys());
    for (sender, mac) in std::iter::once(&content.sender).chain(&content.previous_sender).zip(macs) {
        verify_mac(recipient, sender, &digest, &mac)?;
    }
    let (mut remainder, mut earlier_senders) = (reader.into_inner().0, Vec::new());
    let earlier_count = remainder.split_off_first().copied().filter(|_| content.has_earlier_moves());
    for index in 0..earlier_count.unwrap_or(0) {
        let (sender, mac) = <(MailboxKeys, Mac)>::deserialize(&mut remainder).map_err(|_| OpenError::Malformed)?;
        verify_mac(recipient, &sender, &compute_earlier_digest(&digest, index), &mac)?;
        earlier_senders.push(sender);
    }
    Ok((content, earlier_senders))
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

    fn build_content(sender: &MailboxSecret, previous_sender: &MailboxSecret) -> Content {
        let mut part =
            split_message(MessageSeed([0; 16]), MessageKind::Content, Timestamp(0), b"text", CODING).unwrap().remove(0);
        part.header = Some(Default::default());
        Content { sender: *sender.keys(), previous_sender: Some(*previous_sender.keys()), advertised_key: None, part }
    }

    fn encode_as(author: &MailboxSecret, content: &Content, recipient: &MailboxSecret) -> Vec<u8> {
        encode_value(&(
            [compute_mac(&derive_mac_key(author, recipient.keys()), &content.compute_digest(&INFO, recipient.keys()));
                2],
            content,
        ))
    }

    #[test]
    fn rejects_a_header_without_its_last_byte() {
        let [author, _, recipient] = create_mailboxes();
        let mut plaintext = encode_as(&author, &build_content(&author, &author), &recipient);
        assert_eq!(plaintext.pop(), Some(0));
        assert!(decode_plaintext(&plaintext, &INFO, CODING, &recipient).is_err());
    }

    #[test]
    fn rejects_a_sender_or_previous_sender_that_the_author_does_not_hold() {
        let [author, victim, recipient] = create_mailboxes();
        for content in [build_content(&victim, &author), build_content(&author, &victim)] {
            let result = decode_plaintext(&encode_as(&author, &content, &recipient), &INFO, CODING, &recipient);
            assert_eq!(result.err(), Some(OpenError::SenderForged));
        }
    }

    #[test]
    fn rejects_an_earlier_sender_that_the_author_does_not_hold() {
        let [author, victim, recipient] = create_mailboxes();
        let mut content = build_content(&author, &author);
        content.part.header.as_mut().unwrap().move_count = 2;
        let digest = compute_earlier_digest(&content.compute_digest(&INFO, recipient.keys()), 0);
        let mac = compute_mac(&derive_mac_key(&author, recipient.keys()), &digest);
        for (sender, expected) in [(&author, Ok(vec![*author.keys()])), (&victim, Err(OpenError::SenderForged))] {
            let plaintext =
                [encode_as(&author, &content, &recipient), encode_value(&(1u8, sender.keys(), mac))].concat();
            assert_eq!(decode_plaintext(&plaintext, &INFO, CODING, &recipient).map(|(_, senders)| senders), expected);
            assert!(decode_plaintext(&plaintext[..plaintext.len() - 1], &INFO, CODING, &recipient).is_err());
        }
    }

    #[test]
    fn rejects_a_low_order_root_key_beside_the_encryption_key_of_a_known_sender() {
        let [author, _, recipient] = create_mailboxes();
        let valid_plaintext = encode_as(&author, &build_content(&author, &author), &recipient);
        assert!(decode_plaintext(&valid_plaintext, &INFO, CODING, &recipient).is_ok());
        let bytes = [&[0; 32], &encode_value(author.keys())[32..]].concat();
        let keys = MailboxKeys::deserialize_unchecked(&mut bytes.as_slice()).unwrap();
        for (sender, previous_sender) in [(keys, None), (*author.keys(), Some(keys)), (keys, None)] {
            let content = Content { sender, previous_sender, ..build_content(&author, &author) };
            let result = decode_plaintext(&encode_as(&author, &content, &recipient), &INFO, CODING, &recipient);
            assert_eq!(result.err(), Some(OpenError::Malformed));
        }
    }

    #[test]
    fn rejects_parts_of_no_valid_message() {
        let [author, _, recipient] = create_mailboxes();
        for (part_index, part_count, body_length) in [(0, 0, 1), (2, 2, 1), (0, 63, 1), (61, 62, 450), (0, 1, 1068)] {
            let mut content = build_content(&author, &author);
            content.part = MessagePart { part_index, part_count, body: vec![0; body_length], ..content.part };
            let result = decode_plaintext(&encode_as(&author, &content, &recipient), &INFO, CODING, &recipient);
            assert_eq!(result.err(), Some(OpenError::Malformed));
        }
    }

    proptest! {
        #[test]
        fn rejects_any_changed_or_truncated_plaintext(index: prop::sample::Index, difference in 1u8..) {
            let [author, _, recipient] = create_mailboxes();
            let is_accepted = |plaintext: &[u8]| decode_plaintext(plaintext, &INFO, CODING, &recipient).is_ok();
            let mut plaintext = encode_as(&author, &build_content(&author, &author), &recipient);
            let offset = index.index(plaintext.len());
            prop_assert!(is_accepted(&plaintext) && !is_accepted(&plaintext[..offset]));
            plaintext[offset] ^= difference;
            prop_assert!(!is_accepted(&plaintext));
        }
    }
}
