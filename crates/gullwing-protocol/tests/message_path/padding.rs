//! What an envelope carries beside a body of each length.

use gullwing_protocol::envelope::{SealError, SealInput, has_room_for_route, seal_envelope};
use gullwing_protocol::identity::Route;
use gullwing_protocol::message::{
    AcknowledgedRange, ConversationHeader, GroupId, MessageId, MessagePart, MessageReference, StreamAcknowledgement,
    StreamEnd, StreamId,
};

use crate::fixture::{EPOCH, Fixture, create_rng};
use crate::identity::list_credentials;

/// Returns a header with more acknowledged ranges than fit, and with every optional field if `is_longest`.
fn build_header(is_longest: bool) -> ConversationHeader {
    let (stream_id, range) =
        (StreamId([1; 8]), AcknowledgedRange { first_sequence: 1, last_sequence: 1, id_checksum: 1 });
    let acknowledgement =
        StreamAcknowledgement { stream_id, omitted_sequence: 0, ranges: vec![range; 300], missing_ranges: Vec::new() };
    ConversationHeader {
        previous: Some(MessageReference { sequence: 1, id: MessageId([1; 16]) }),
        predecessor: is_longest.then_some(StreamEnd { stream_id, sequence: 1 }),
        group_id: is_longest.then_some(GroupId([1; 16])),
        timer_seconds: is_longest.then_some(1),
        saved_ranges: vec![1..=1],
        acknowledgements: vec![acknowledgement],
        ..ConversationHeader::default()
    }
}

#[test]
fn every_certificate_and_header_fits_beside_a_body_of_1024_bytes() {
    let fixture = Fixture::new();
    let (coding, advertised_key) = (fixture.parameters.coding, fixture.key_chain.advertise_key(EPOCH));
    assert_eq!(coding.body_capacity(), 1024);
    for sender in &list_credentials(&fixture.sender) {
        let sender_route = &sender.sign_route(Route { revision: 5, mailbox: *fixture.sender.keys() });
        for (body_length, is_longest) in (0..=1024).step_by(32).flat_map(|length| [(length, false), (length, true)]) {
            let part =
                &MessagePart { body: vec![1; body_length], header: build_header(is_longest), ..fixture.part.clone() };
            let route_proof = Some(sender_route.compute_proof());
            let input = SealInput { sender, sender_route, advertised_key, part, route_proof, ..fixture.build_input() };
            let opened = fixture.open_fragments(&fixture.seal_input(input)).unwrap();
            let (header, context) = (&opened.part.header, format!("{sender_route:?}, body_length={body_length}"));

            assert_eq!((&opened.certificate, opened.route_revision), (sender.certificate(), 5), "{context}");
            assert_eq!(opened.route_proof, route_proof, "{context}");
            assert_eq!((&opened.part.body, header.group_id), (&part.body, part.header.group_id), "{context}");
            assert_eq!(
                opened.route,
                has_room_for_route(sender_route, part, coding).then_some(*sender_route),
                "{context}"
            );
            if sender.certificate().generation() < 2 {
                assert_eq!(opened.endorsement.as_ref(), sender.endorsement(), "{context}");
            }
            if !is_longest {
                assert!(!header.saved_ranges.is_empty() && !header.acknowledgements[0].ranges.is_empty(), "{context}");
            }
            if body_length <= 704 {
                assert!(opened.route.is_some() && opened.advertised_key == advertised_key, "{context}");
            }
        }
    }
}

#[test]
fn omits_an_acknowledged_route_and_refuses_that_of_other_credentials() {
    let fixture = Fixture::new();
    let fragments = fixture.seal_input(SealInput { is_route_included: false, ..fixture.build_input() });
    assert_eq!(fixture.open_fragments(&fragments).unwrap().route, None);
    let input = SealInput { sender: &list_credentials(&fixture.sender)[1], ..fixture.build_input() };
    assert_eq!(seal_envelope(&input, &fixture.token, &mut create_rng()).err(), Some(SealError::ForeignRoute));
}
