//! Converts the plaintext of an envelope of the formats 1 to 3, which can wait at relays during an upgrade.
//!
//! ```text
//! sender MAC (16) | previous sender MAC, or zeros (16) | content | earlier senders | zero padding
//! ```

use std::io;

use borsh::BorshDeserialize;

use super::EnvelopeContent;
use super::plaintext::{Mac, verify_mac};
use crate::coding::Coding;
use crate::hash::compute_hash;
use crate::identity::{Certificate, SignedRoute};
use crate::key_chain::AdvertisedKey;
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::message::{
    AcknowledgedRange, ConversationHeader, MessageKind, MessagePart, MessageReference, MessageSeed, PartFormat,
    StreamAcknowledgement, StreamId,
};
use crate::time::Timestamp;

/// The bytes of an envelope that were not available to the body.
const ENVELOPE_OVERHEAD: usize = 343;
const CONFIRMATION_FLAG: u8 = 1;

/// The content before its optional header.
#[derive(BorshDeserialize)]
struct Content {
    sender: MailboxKeys,
    previous_sender: Option<MailboxKeys>,
    advertised_key: Option<AdvertisedKey>,
    seed: MessageSeed,
    is_control: bool,
    sent_at: Timestamp,
    part_index: u16,
    part_count: u16,
    body: Vec<u8>,
}

/// The header before its lists.
#[derive(BorshDeserialize)]
struct Header {
    sequence: u32,
    previous: Option<MessageReference>,
    saved_sequence: u32,
    move_count: u8,
    flags: u8,
    range_count: u8,
    unsaved_count: u8,
    run_count: u8,
    _requested_sequence: Option<u32>,
}

fn read_items<T: BorshDeserialize>(reader: &mut &[u8], item_count: u8) -> io::Result<Vec<T>> {
    (0..item_count).map(|_| T::deserialize(reader)).collect()
}

/// Reads the lists that follow `header`. Each prefix of a range becomes a range.
fn read_acknowledgement(reader: &mut &[u8], header: &Header) -> io::Result<StreamAcknowledgement> {
    let entries = read_items::<(AcknowledgedRange, u8)>(reader, header.range_count)?;
    read_items::<(u32, u32)>(reader, header.unsaved_count)?;
    let mut ranges = Vec::from_iter(entries.iter().map(|(range, _)| *range));
    for _ in 0..header.run_count {
        let (range_index, highest_sequence, prefix_count) = <(u8, u32, u8)>::deserialize(reader)?;
        let prefixes = (0..=highest_sequence).rev().zip(read_items(reader, prefix_count)?);
        let (range, _) = entries.get(usize::from(range_index)).ok_or(io::ErrorKind::InvalidData)?;
        ranges.extend(prefixes.map(|(last_sequence, id_checksum)| AcknowledgedRange {
            last_sequence,
            id_checksum,
            ..*range
        }));
    }
    let missing_ranges =
        (entries.iter().filter(|(range, missing_count)| *missing_count > 0 && range.first_sequence > 0))
            .map(|(range, missing_count)| {
                range.first_sequence.saturating_sub((*missing_count).into())..=range.first_sequence - 1
            })
            .collect();
    Ok(StreamAcknowledgement { stream_id: StreamId::LEGACY, omitted_sequence: u32::MAX, ranges, missing_ranges })
}

/// Returns the converted header, and how often its sender had moved.
fn read_header(reader: &mut &[u8]) -> io::Result<(ConversationHeader, u8)> {
    let header = Header::deserialize(reader)?;
    let acknowledgement = read_acknowledgement(reader, &header)?;
    let saved_sequence = header.previous.map_or(0, |previous| previous.sequence.min(header.saved_sequence));
    let converted = ConversationHeader {
        sequence: header.sequence,
        previous: header.previous,
        requests_confirmation: header.flags & CONFIRMATION_FLAG != 0,
        saved_ranges: Vec::from_iter((saved_sequence > 0).then_some(1..=saved_sequence)),
        acknowledgements: Vec::from_iter((header.range_count > 0).then_some(acknowledgement)),
        ..ConversationHeader::default()
    };
    Ok((converted, header.move_count))
}

/// Returns the content, if `plaintext` is of one of the earlier formats and all its MACs verify.
pub(super) fn decode_plaintext(
    plaintext: &[u8],
    info: &[u8; 32],
    coding: Coding,
    recipient: &MailboxSecret,
) -> Option<EnvelopeContent> {
    let mut reader = plaintext;
    let [mac, previous_mac] = <[Mac; 2]>::deserialize(&mut reader).ok()?;
    let content_start = reader;
    let Content { sender, previous_sender, advertised_key, seed, is_control, sent_at, part_index, part_count, body } =
        Content::deserialize(&mut reader).ok()?;
    // Format 1 has no header, and its MAC does not cover the padding byte that marks that.
    let (header, move_count) = match reader.strip_prefix(&[1]) {
        Some(remainder) => {
            reader = remainder;
            read_header(&mut reader).ok()?
        }
        None => (ConversationHeader::default(), 0),
    };
    let content_bytes = UnprefixedBytes(&content_start[..content_start.len() - reader.len()]);
    let digest = compute_hash("gullwing/v1/envelope-content", &(info, recipient.keys(), content_bytes));
    let verify_sender = |keys: MailboxKeys, digest: [u8; 32], mac: Mac| {
        let key = recipient.compute_shared_secret(keys.encryption_key()).derive_secret("gullwing/v1/sender-mac-key");
        verify_mac(&key, &digest, &mac).ok().map(|()| keys)
    };
    let route = SignedRoute::from_mailbox(&verify_sender(sender, digest, mac)?);
    let mut former_senders = Vec::new();
    if let Some(keys) = previous_sender {
        former_senders.push(verify_sender(keys, digest, previous_mac)?);
        for index in 0..reader.split_off_first().filter(|_| move_count > 1).map_or(0, |count| *count) {
            let (keys, mac) = BorshDeserialize::deserialize(&mut reader).ok()?;
            former_senders.push(verify_sender(
                keys,
                compute_hash("gullwing/v1/earlier-sender", &(digest, index)),
                mac,
            )?);
        }
    }

    let (kind, body) = if is_control { (MessageKind::CONTROL, Vec::new()) } else { (MessageKind::TEXT, body) };
    let part = MessagePart { seed, kind, sent_at, part_index, part_count, body, header, format: PartFormat::Legacy };
    part.is_valid(coding.envelope_length() - ENVELOPE_OVERHEAD).then(|| EnvelopeContent {
        certificate: *route.certificate(),
        endorsement: None,
        route_revision: 0,
        route: Some(route),
        recipient_id: Certificate::from_mailbox(recipient.keys()).identity_id(),
        route_proof: None,
        former_senders,
        advertised_key,
        part,
    })
}

struct UnprefixedBytes<'a>(&'a [u8]);

impl borsh::BorshSerialize for UnprefixedBytes<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

/// Anyone can still seal these formats, so their decoder must reject what the released one did.
#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::envelope::plaintext::compute_mac;
    use crate::hash::encode_value;

    const CODING: Coding = Coding { required_count: 3, fragment_count: 5 };
    const INFO: [u8; 32] = [0; 32];
    /// The index, the count and the body length of a valid part.
    const VALID_PART: (u16, u16, usize) = (0, 1, 4);

    fn create_mailbox(seed_byte: u8) -> MailboxSecret {
        MailboxSecret::from_bytes([seed_byte; 32])
    }

    /// Returns a plaintext of format 3 in which mailbox 1 claims to be the sender, the previous sender and an earlier one.
    fn encode_plaintext(
        senders: [MailboxKeys; 3],
        (part_index, part_count, body_length): (u16, u16, usize),
    ) -> Vec<u8> {
        let recipient = *create_mailbox(2).keys();
        let key = create_mailbox(1).compute_shared_secret(recipient.encryption_key());
        let key = key.derive_secret("gullwing/v1/sender-mac-key");
        let part = (MessageSeed([0; 16]), false, Timestamp(0), part_index, part_count, vec![0u8; body_length]);
        let header = (1u32, None::<MessageReference>, 0u32, 2u8, [0u8; 5]);
        let content = encode_value(&(senders[0], Some(senders[1]), None::<AdvertisedKey>, part, Some(header)));
        let digest = compute_hash("gullwing/v1/envelope-content", &(INFO, recipient, UnprefixedBytes(&content)));
        let earlier_mac = compute_mac(&key, &compute_hash("gullwing/v1/earlier-sender", &(digest, 0u8)));
        let macs = [compute_mac(&key, &digest); 2];
        [encode_value(&macs), content, encode_value(&(1u8, senders[2], earlier_mac))].concat()
    }

    fn decode_as_recipient(plaintext: &[u8]) -> Option<EnvelopeContent> {
        decode_plaintext(plaintext, &INFO, CODING, &create_mailbox(2))
    }

    #[test]
    fn rejects_any_sender_that_the_author_does_not_hold_or_whose_root_key_has_a_low_order() {
        let author = *create_mailbox(1).keys();
        assert_eq!(
            decode_as_recipient(&encode_plaintext([author; 3], VALID_PART)).unwrap().former_senders,
            [author; 2]
        );
        let bytes = [&[0; 32], &encode_value(&author)[32..]].concat();
        for keys in [*create_mailbox(3).keys(), MailboxKeys::deserialize_unchecked(&mut bytes.as_slice()).unwrap()] {
            for index in 0..3 {
                let mut senders = [author; 3];
                senders[index] = keys;
                assert_eq!(decode_as_recipient(&encode_plaintext(senders, VALID_PART)), None, "index={index}");
            }
        }
    }

    #[test]
    fn rejects_parts_of_no_valid_message() {
        for part in [(0, 0, 1), (2, 2, 1), (0, 63, 1), (61, 62, 450), (0, 1, 1068)] {
            assert_eq!(decode_as_recipient(&encode_plaintext([*create_mailbox(1).keys(); 3], part)), None, "{part:?}");
        }
    }

    /// A MAC proves only the encryption key.
    #[test]
    fn the_other_keys_of_a_victim_do_not_give_its_identity() {
        let [author, victim] = [1, 3].map(|byte| *create_mailbox(byte).keys());
        let mut bytes = encode_value(&victim);
        bytes[32..64].copy_from_slice(&encode_value(&author)[32..64]);
        let plaintext = encode_plaintext([borsh::from_slice(&bytes).unwrap(); 3], VALID_PART);
        let content = decode_as_recipient(&plaintext).unwrap();
        assert_ne!(content.certificate.identity_id(), Certificate::from_mailbox(&victim).identity_id());
    }

    proptest! {
        /// No MAC covers the list of earlier senders, so a change there can omit one or name another mailbox.
        #[test]
        fn rejects_any_changed_or_truncated_plaintext(index: prop::sample::Index, difference in 1u8..) {
            let author = *create_mailbox(1).keys();
            let mut plaintext = encode_plaintext([author; 3], VALID_PART);
            let (offset, original) = (index.index(plaintext.len()), decode_as_recipient(&plaintext).unwrap());
            let list_offset = plaintext.len() - encode_value(&(1u8, author, Mac::default())).len();
            let truncated = decode_as_recipient(&plaintext[..offset]);
            plaintext[offset] ^= difference;
            for content in truncated.into_iter().chain(decode_as_recipient(&plaintext)) {
                prop_assert!(offset >= list_offset && content.former_senders != original.former_senders);
            }
        }
    }
}
