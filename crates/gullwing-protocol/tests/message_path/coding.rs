use gullwing_protocol::coding::{CodingError, compute_repair_coefficients, multiply_shard, validate_coding};
use gullwing_protocol::envelope::{OpenError, SealInput};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::message::{MAX_MESSAGE_LENGTH, MessageTooLong, split_message};
use gullwing_protocol::request::{MAX_PAYLOAD_LENGTH, Request};

use crate::fixture::{EPOCH, Fixture, list_subsets};

fn build_coding((required_count, fragment_count): (u8, u8)) -> Coding {
    Coding { required_count, fragment_count }
}

#[test]
fn opens_a_full_envelope_from_any_k_fragments_and_no_fewer() {
    let mut fixture = Fixture::new();
    for coding in [(2, 3), (2, 4), (3, 5), (4, 7), (5, 6)].map(build_coding) {
        fixture.parameters.coding = coding;
        fixture.part.body = vec![0xab; coding.body_capacity()];
        let advertised_key = fixture.key_chain.advertise_key(EPOCH);
        let fragments = fixture.seal_input(SealInput { advertised_key, ..fixture.build_input() });
        assert_eq!(encode_value(&Request::Put(fragments[0].clone().into())).len(), MAX_PAYLOAD_LENGTH);
        for subset in list_subsets(&fragments, coding.required_count) {
            let opened = fixture.open_fragments(&subset).unwrap();
            assert_eq!((&opened.part, opened.advertised_key), (&fixture.part, advertised_key));
            assert_eq!(opened.route, Some(fixture.route));
            let repeated = [&subset[1..], &subset[1..]].concat();
            assert!(matches!(fixture.open_fragments(&repeated), Err(OpenError::Incomplete { .. })));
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
    for (length, expected_count) in [(0, 1), (1024, 1), (1025, 2), (MAX_MESSAGE_LENGTH, 64)] {
        let parts = split_body(&body[..length]).unwrap();
        assert_eq!(parts.len(), expected_count);
        let transfer_part = |part| {
            fixture
                .open_fragments(&fixture.seal_input(SealInput { part, ..fixture.build_input() }))
                .unwrap()
                .content
                .part
                .body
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
