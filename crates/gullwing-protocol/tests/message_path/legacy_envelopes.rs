//! Envelopes that the released formats sealed. The file has the first three fragments of each, from the `Fixture`'s
//! sender to its recipient, as written by a67b550.

use gullwing_protocol::envelope::EnvelopeContent;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::message::{
    AcknowledgedRange, ConversationHeader, MessageId, MessageKind, MessagePart, MessageReference, PartFormat,
    StreamAcknowledgement, StreamId,
};

use crate::fixture::{EPOCH, Fixture};

fn build_converted_header(sequence: u32) -> ConversationHeader {
    let ranges = [(5, 77), (4, 66), (3, 55)].map(|(last_sequence, id_checksum)| AcknowledgedRange {
        first_sequence: 3,
        last_sequence,
        id_checksum,
    });
    ConversationHeader {
        sequence,
        previous: Some(MessageReference { sequence: 8, id: MessageId([8; 16]) }),
        requests_confirmation: true,
        saved_ranges: vec![1..=6],
        acknowledgements: vec![StreamAcknowledgement {
            stream_id: StreamId::LEGACY,
            omitted_sequence: u32::MAX,
            ranges: ranges.into(),
            missing_ranges: vec![2..=2],
        }],
        ..ConversationHeader::default()
    }
}

#[test]
fn opens_each_kind_of_released_envelope_as_generation_0() {
    let fixture = Fixture::new();
    let text = MessagePart { format: PartFormat::Legacy, ..fixture.part.clone() };
    let full_text = MessagePart { body: vec![5; 1067], part_count: 2, ..text.clone() };
    let numbered_text = MessagePart { header: build_converted_header(9), ..text.clone() };
    let build_control = |sequence| MessagePart {
        kind: MessageKind::CONTROL,
        body: Vec::new(),
        header: build_converted_header(sequence),
        ..text.clone()
    };
    let [previous, earlier] = [3, 4].map(|byte| *MailboxSecret::from_bytes([byte; 32]).keys());
    let expected_contents: [(MessagePart, &[MailboxKeys], bool); 6] = [
        (text.clone(), &[], false),
        (full_text, &[previous], true),
        (numbered_text.clone(), &[], true),
        (build_control(0), &[previous, earlier], true),
        (build_control(9), &[], false),
        (numbered_text, &[previous], false),
    ];
    let envelopes: Vec<Vec<Fragment>> = borsh::from_slice(include_bytes!("envelopes-v3.bin")).unwrap();
    assert_eq!(envelopes.len(), expected_contents.len());
    for (fragments, (part, former_senders, has_advertised_key)) in envelopes.iter().zip(expected_contents) {
        let expected = EnvelopeContent {
            certificate: *fixture.credentials.certificate(),
            endorsement: None,
            route_revision: 0,
            route: Some(fixture.route),
            recipient_id: fixture.build_input().recipient_id,
            route_proof: None,
            former_senders: former_senders.into(),
            advertised_key: fixture.key_chain.advertise_key(EPOCH).filter(|_| has_advertised_key),
            part,
        };
        assert_eq!(fixture.open_fragments(fragments).unwrap().content, expected);
    }
}
