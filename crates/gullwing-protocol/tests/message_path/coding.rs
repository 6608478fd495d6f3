use gullwing_protocol::coding::{CodingError, compute_repair_coefficients, multiply_shard, validate_coding};
use gullwing_protocol::envelope::{OpenError, SealInput};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::message::{
    AcknowledgedPrefix, AcknowledgedRange, ConversationHeader, MAX_MESSAGE_LENGTH, MessageReference, MessageTooLong,
    split_message,
};
use gullwing_protocol::request::{MAX_PAYLOAD_LENGTH, Request};

use crate::fixture::{EPOCH, Fixture, list_subsets};

fn build_coding((required_count, fragment_count): (u8, u8)) -> Coding {
    Coding { required_count, fragment_count }
}

#[test]
fn opens_a_full_envelope_from_any_k_fragments_and_no_fewer() {
    let mut fixture = Fixture::new();
    let previous_sender = MailboxSecret::from_bytes([9; 32]);
    for coding in [(2, 3), (2, 4), (3, 5), (4, 7), (5, 6)].map(build_coding) {
        fixture.parameters.coding = coding;
        fixture.part.body = vec![0xab; coding.body_capacity()];
        let advertised_key = fixture.key_chain.advertise_key(EPOCH);
        let fragments = fixture.seal_input(SealInput {
            previous_sender: Some(&previous_sender),
            advertised_key,
            ..fixture.build_input()
        });
        assert_eq!(encode_value(&Request::Put(fragments[0].clone().into())).len(), MAX_PAYLOAD_LENGTH);
        for subset in list_subsets(&fragments, coding.required_count) {
            let opened = fixture.open_fragments(&subset).unwrap();
            assert_eq!((&opened.part, opened.advertised_key), (&fixture.part, advertised_key));
            assert_eq!(
                (&opened.sender, opened.previous_sender),
                (fixture.sender.keys(), Some(*previous_sender.keys()))
            );
            let repeated = [&subset[1..], &subset[1..]].concat();
            assert!(matches!(fixture.open_fragments(&repeated), Err(OpenError::Incomplete { .. })));
        }
    }
}

#[test]
fn fits_a_header_beside_any_body() {
    let (mut fixture, previous_sender) = (Fixture::new(), MailboxSecret::from_bytes([9; 32]));
    let range = AcknowledgedRange { first_sequence: 1, last_sequence: 2, id_checksum: 3, missing_count: 4 };
    let previous = Some(MessageReference { sequence: 5, id: fixture.part.seed.derive_id() });
    let build_header = |range_count| {
        Some(ConversationHeader {
            sequence: 6,
            previous,
            acknowledged_ranges: vec![range; range_count],
            ..Default::default()
        })
    };
    for (body_length, is_moving, expected_range_count, has_key) in [
        (0, false, 64, true),
        (1067, false, 3, true),
        (1014, true, 1, true),
        (1031, true, 0, true),
        (1032, true, 0, false),
        (1067, true, 0, false),
    ] {
        (fixture.part.body, fixture.part.header) = (vec![0xab; body_length], build_header(64));
        let input = SealInput {
            previous_sender: is_moving.then_some(&previous_sender),
            advertised_key: fixture.key_chain.advertise_key(EPOCH),
            ..fixture.build_input()
        };
        let opened = fixture.open_fragments(&fixture.seal_input(input)).unwrap();
        assert_eq!((&opened.part.body, opened.part.header), (&fixture.part.body, build_header(expected_range_count)));
        assert_eq!(opened.advertised_key.is_some(), has_key);
    }
}

#[test]
fn a_version_2_header_keeps_its_encoding() {
    let range = AcknowledgedRange { first_sequence: 1, last_sequence: 2, id_checksum: 3, missing_count: 4 };
    let bytes = borsh::to_vec(&(6u32, None::<MessageReference>, 5u32, 1u8, true, vec![range; 64])).unwrap();
    let header = ConversationHeader {
        sequence: 6,
        saved_sequence: 5,
        move_count: 1,
        requests_confirmation: true,
        acknowledged_ranges: vec![range; 64],
        ..Default::default()
    };
    assert_eq!(borsh::from_slice::<ConversationHeader>(&bytes).unwrap(), header);
    assert_eq!(borsh::to_vec(&header).unwrap(), bytes);
}

#[test]
fn a_truncated_header_fits_its_length_and_has_one_encoding() {
    let range = AcknowledgedRange { first_sequence: 1, last_sequence: 50, id_checksum: 3, missing_count: 4 };
    let build_prefix = |index: u8| AcknowledgedPrefix {
        range_index: index % 2,
        last_sequence: u32::from(index) * 5 % 23,
        id_checksum: 7,
    };
    let full_header = ConversationHeader {
        acknowledged_ranges: vec![range; 2],
        has_monotonic_time: true,
        is_latest_move: true,
        unsaved_ranges: vec![1..=2, 4..=4],
        requested_sequence: Some(9),
        acknowledged_prefixes: (0..30).map(build_prefix).collect(),
        ..Default::default()
    };
    for max_length in 0..400 {
        let mut header = full_header.clone();
        header.truncate_lists(max_length);
        let bytes = borsh::to_vec(&header).unwrap();
        assert!(bytes.len() <= borsh::object_length(&ConversationHeader::default()).unwrap() + max_length);
        assert_eq!(borsh::from_slice::<ConversationHeader>(&bytes).unwrap(), header);
        for bit_index in 0..8 * bytes.len() {
            let mut changed_bytes = bytes.clone();
            changed_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Ok(header) = borsh::from_slice::<ConversationHeader>(&changed_bytes) {
                assert_eq!(borsh::to_vec(&header).unwrap(), changed_bytes);
            }
        }
    }
}

#[test]
fn rejects_unsupported_codings() {
    for coding in [(0, 0), (1, 3), (3, 3), (5, 3)].map(build_coding) {
        assert_eq!(validate_coding(coding), Err(CodingError::InvalidCounts(coding)));
    }
    for coding in [(2, 8), (10, 12), (200, 255)].map(build_coding) {
        assert_eq!(validate_coding(coding), Err(CodingError::EnvelopeTooSmall(coding)));
    }
}

#[test]
fn splits_messages_up_to_the_length_limit() {
    let fixture = Fixture::new();
    let part = &fixture.part;
    let split_body = |body: &[u8]| split_message(part.seed, part.kind, part.sent_at, body, fixture.parameters.coding);
    let body: Vec<u8> = (0..=250).cycle().take(MAX_MESSAGE_LENGTH + 1).collect();
    assert_eq!(split_body(&body), Err(MessageTooLong { length: MAX_MESSAGE_LENGTH + 1 }));
    for (length, expected_count) in [(0, 1), (1024, 1), (1067, 1), (1068, 2), (MAX_MESSAGE_LENGTH, 62)] {
        let parts = split_body(&body[..length]).unwrap();
        assert_eq!(parts.len(), expected_count);
        let transfer_part = |part| {
            fixture.open_fragments(&fixture.seal_input(SealInput { part, ..fixture.build_input() })).unwrap().part.body
        };
        assert_eq!(parts.iter().flat_map(transfer_part).collect::<Vec<_>>(), body[..length]);
    }
}

#[test]
fn repair_terms_sum_to_the_missing_shard() {
    let fixture = Fixture::new();
    let (coding, fragments) = (fixture.parameters.coding, fixture.seal_part());
    for mut holders in list_subsets(&fragments, 3) {
        holders.rotate_left(1);
        let indexes: Vec<_> = holders.iter().map(|holder| holder.index).collect();
        for missing in &fragments {
            let mut sum = vec![0; coding.shard_length()];
            for (holder, coefficient) in
                holders.iter().zip(compute_repair_coefficients(coding, &indexes, missing.index).unwrap())
            {
                sum.iter_mut().zip(multiply_shard(coefficient, &holder.data)).for_each(|(byte, term)| *byte ^= term);
            }
            assert_eq!(sum, missing.data);
        }
    }
    for (indexes, missing_index) in [(&[0, 1][..], 2), (&[0, 1, 1], 2), (&[0, 1, 5], 2), (&[0, 1, 2], 5)] {
        assert_eq!(
            compute_repair_coefficients(coding, indexes, missing_index),
            Err(CodingError::InvalidShards(coding))
        );
    }
}
