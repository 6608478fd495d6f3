//! The fields of an envelope: whatever a sender can seal opens to the same part, or is rejected.

use std::sync::LazyLock;

use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::envelope::{OpenError, SealInput, has_room_for_route, open_envelope, seal_envelope};
use gullwing_protocol::fragment::verify_fragment;
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{Credentials, RecoveryCode, Route, SignedRoute};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::message::{
    AcknowledgedRange, ConversationHeader, MessageKind, MessagePart, MessageSeed, StreamAcknowledgement, StreamId,
    split_message,
};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::SpendableToken;

use crate::samples::{GENESIS, SIGNER};
use crate::{create_rng, decode_canonical};

static TOKEN: LazyLock<SpendableToken> = LazyLock::new(|| SIGNER.mint_token(&mut create_rng()));
static MAILBOX: LazyLock<MailboxSecret> = LazyLock::new(|| MailboxSecret::from_bytes([1; 32]));
/// One sender of each generation from 0 to 2.
static SENDERS: LazyLock<[(Credentials, SignedRoute); 3]> = LazyLock::new(|| {
    let (code, predecessor) = (RecoveryCode::generate(&mut create_rng()), Credentials::from_mailbox(&MAILBOX));
    let recovered = code.derive_default_recovery_key().issue_successor(1, &mut create_rng()).unwrap();
    [code.derive_successor(&predecessor), recovered.with_predecessor(&predecessor), predecessor].map(|credentials| {
        let route = credentials.sign_route(Route { revision: 0, mailbox: *MAILBOX.keys() });
        (credentials, route)
    })
});

pub(super) fn check_input(bytes: &[u8]) -> bool {
    decode_canonical::<MailboxKeys>(bytes);
    if let Some(route) = decode_canonical::<SignedRoute>(bytes) {
        return route.is_valid();
    }
    let Some((coding, advertised_key, part, sender_index)) = decode_canonical::<(_, _, _, u8)>(bytes) else {
        return false;
    };
    let (sender, sender_route) = &SENDERS[usize::from(sender_index) % SENDERS.len()];
    let input = SealInput {
        network_id: &NetworkId([3; 32]),
        coding,
        epoch: Epoch(0),
        group: PlacementGroup(0),
        sender,
        sender_route,
        is_route_included: true,
        advertised_key,
        recipient_id: sender.certificate().identity_id(),
        route_proof: None,
        recipient: MAILBOX.keys(),
        recipient_key: None,
        part: &part,
    };
    let Ok(fragments) = seal_envelope(&input, &TOKEN, &mut create_rng()) else { return false };
    let fragments: Vec<_> =
        fragments.into_iter().skip(1).map(|fragment| verify_fragment(fragment, coding).unwrap()).collect();
    match open_envelope(&fragments, coding, &MAILBOX, &KeyChain::generate(Epoch(0), &mut create_rng())) {
        Ok(opened) => {
            // The route, the advertised key and the header's lists are omitted where the body leaves no space.
            let mut expected_part = part.clone();
            expected_part.header.truncate_lists(encode_value(&opened.part.header).len());
            assert_eq!((&opened.part, &opened.certificate), (&expected_part, sender.certificate()));
            assert_eq!(opened.route, has_room_for_route(sender_route, &part, coding).then_some(*sender_route));
            assert!(opened.advertised_key.is_none() || opened.advertised_key == advertised_key);
        }
        Err(error) => assert!(error == OpenError::Malformed && advertised_key.is_some()),
    }
    true
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let coding = GENESIS.parameters.coding;
    let parts = split_message(MessageSeed([7; 16]), MessageKind::TEXT, Timestamp(9), &[1; 1100], coding).unwrap();
    let advertised_key = KeyChain::generate(Epoch(0), &mut create_rng()).advertise_key(Epoch(0));
    let ranges = vec![AcknowledgedRange { first_sequence: 1, last_sequence: 2, id_checksum: 3 }; 8];
    let acknowledgement =
        StreamAcknowledgement { stream_id: StreamId([1; 8]), omitted_sequence: 0, ranges, missing_ranges: vec![3..=4] };
    let header = ConversationHeader { sequence: 1, acknowledgements: vec![acknowledgement], ..Default::default() };
    let mut samples = Vec::from_iter(SENDERS.iter().map(|(_, route)| encode_value(route)));
    for part in parts.into_iter().map(|part| MessagePart { header: header.clone(), ..part }) {
        samples.extend((0..3u8).map(|sender_index| encode_value(&(coding, advertised_key, &part, sender_index))));
    }
    samples
}
