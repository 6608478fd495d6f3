//! The fields of an envelope: whatever a sender can seal opens to the same part, or is rejected.

use std::sync::LazyLock;

use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::envelope::{Authenticator as _, OpenError, SealInput, SenderKey, open_envelope, seal_envelope};
use gullwing_protocol::fragment::verify_fragment;
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::message::{
    AcknowledgedRange, ConversationHeader, MessageKind, MessagePart, MessageSeed, split_message,
};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::SpendableToken;

use crate::samples::{GENESIS, SIGNER};
use crate::{create_rng, decode_canonical};

static TOKEN: LazyLock<SpendableToken> = LazyLock::new(|| SIGNER.mint_token(&mut create_rng()));
static MAILBOX: LazyLock<MailboxSecret> = LazyLock::new(|| MailboxSecret::from_bytes([1; 32]));
/// More than fit in an envelope.
static EARLIER_SENDERS: LazyLock<Vec<SenderKey>> = LazyLock::new(|| {
    (2..34).map(|byte| MailboxSecret::from_bytes([byte; 32]).derive_sender_key(MAILBOX.keys())).collect()
});

pub(super) fn check_input(bytes: &[u8]) -> bool {
    decode_canonical::<MailboxKeys>(bytes);
    let Some((coding, advertised_key, part, earlier_count)) = decode_canonical::<(_, _, _, u8)>(bytes) else {
        return false;
    };
    let earlier_senders = &EARLIER_SENDERS[..EARLIER_SENDERS.len().min(earlier_count.into())];
    let input = SealInput {
        network_id: &NetworkId([3; 32]),
        coding,
        epoch: Epoch(0),
        group: PlacementGroup(0),
        sender: &*MAILBOX,
        previous_sender: Some(&*MAILBOX),
        earlier_senders,
        advertised_key,
        recipient: MAILBOX.keys(),
        recipient_key: None,
        part: &part,
    };
    let Ok(fragments) = seal_envelope(&input, &TOKEN, &mut create_rng()) else { return false };
    let fragments: Vec<_> =
        fragments.into_iter().skip(1).map(|fragment| verify_fragment(fragment, coding).unwrap()).collect();
    match open_envelope(&fragments, coding, &MAILBOX, &KeyChain::generate(Epoch(0), &mut create_rng())) {
        Ok(opened) => {
            let mut expected_part = part.clone();
            let mut expected_key = advertised_key;
            // A header gives up its ranges, and then displaces the advertised key, where the body leaves no space.
            if let Some((header, opened_header)) = expected_part.header.as_mut().zip(opened.part.header.as_ref()) {
                header.acknowledged_ranges.truncate(opened_header.acknowledged_ranges.len());
                header.unsaved_ranges.truncate(opened_header.unsaved_ranges.len());
                header.requested_sequence.take_if(|_| opened_header.requested_sequence.is_none());
                let prefixes = &opened_header.acknowledged_prefixes;
                assert!(prefixes.iter().all(|prefix| header.acknowledged_prefixes.contains(prefix)));
                header.acknowledged_prefixes.clone_from(prefixes);
                expected_key.take_if(|_| header.acknowledged_ranges.is_empty() && opened.advertised_key.is_none());
            }
            assert_eq!((opened.part, opened.advertised_key), (expected_part, expected_key));
            // The earliest senders are omitted where the body leaves no space.
            let expected_senders = Vec::from_iter(earlier_senders.iter().map(|key| key.sender));
            assert!(expected_senders.starts_with(&opened.earlier_senders));
            // Every sample must be accepted, so one with earlier senders cannot silently lose all of them.
            opened.earlier_senders.is_empty() == expected_senders.is_empty()
        }
        Err(error) => {
            assert!(error == OpenError::Malformed && advertised_key.is_some());
            true
        }
    }
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let coding = GENESIS.parameters.coding;
    let parts = split_message(MessageSeed([7; 16]), MessageKind::Content, Timestamp(9), &[1; 2000], coding).unwrap();
    let advertised_key = KeyChain::generate(Epoch(0), &mut create_rng()).advertise_key(Epoch(0));
    let range = AcknowledgedRange { first_sequence: 1, last_sequence: 2, id_checksum: 3, missing_count: 0 };
    let header =
        ConversationHeader { sequence: 1, move_count: 40, acknowledged_ranges: vec![range; 8], ..Default::default() };
    let moved_parts = [(4, 1), (4, 32), (850, 3)].map(|(body_length, earlier_count)| {
        (MessagePart { header: Some(header.clone()), body: vec![1; body_length], ..parts[1].clone() }, earlier_count)
    });
    let samples = parts.into_iter().map(|part| (part, 0u8)).chain(moved_parts);
    samples.map(|(part, earlier_count)| encode_value(&(coding, advertised_key, part, earlier_count))).collect()
}
