//! Onion layers: round trips, lengths and rejection.

use bytes::Bytes;
use gullwing_protocol::directory::{OnionKey, RelayIndex};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::request::{FragmentForm, Response};
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::cell::{Cell, CircuitTag, Destination, Forward, MAX_CELL_LENGTH, Reply};
use gullwing_transport::onion::*;

const DESTINATION: Destination = Destination::Relay(RelayIndex(7));

fn generate_secret() -> OnionSecret {
    OnionSecret::derive(&SigningKey::generate(&mut rand::rng()))
}

fn build_forward(length: usize) -> Forward {
    Forward { destination: DESTINATION, layer: vec![1; length].into() }
}

fn accept_channel<L: Layer>(secret: &OnionSecret, layer: &[u8]) -> Result<ServerChannel<L>, OnionError> {
    ServerChannel::accept(secret, &ServerChannel::<MiddleLayer>::read_channel_id(layer)?)
}

fn seal_first_request(secret: &OnionSecret, forwards: &Vec<Forward>) -> (ClientChannel<MiddleLayer>, Bytes) {
    let mut client = ClientChannel::new(&secret.public_key(), &mut rand::rng()).unwrap();
    let (_, layer) = client.seal_request(forwards).unwrap();
    (client, layer)
}

#[test]
fn opens_a_later_request_when_the_first_was_lost() {
    let (secret, forwards) = (generate_secret(), vec![build_forward(200)]);
    let (mut client, _) = seal_first_request(&secret, &forwards);
    let (number, layer) = client.seal_request(&forwards).unwrap();
    let mut server = accept_channel::<MiddleLayer>(&secret, &layer).unwrap();
    assert_eq!(server.open_request(&layer), Ok((number, forwards)));
    assert_eq!(server.open_request(&layer), Err(OnionError::Replayed));
    assert_eq!(server.binding(), client.binding());
}

#[test]
fn rejects_every_single_bit_change_of_a_request() {
    let secret = generate_secret();
    let (_, layer) = seal_first_request(&secret, &vec![build_forward(200)]);
    for bit_index in 0..layer.len() * 8 {
        let mut changed = layer.to_vec();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        let opened =
            accept_channel::<MiddleLayer>(&secret, &changed).and_then(|mut server| server.open_request(&changed));
        assert!(opened.is_err(), "bit {bit_index}");
    }
}

#[test]
fn separates_keys_by_node_and_by_layer() {
    let secret = generate_secret();
    let (client, layer) = seal_first_request(&secret, &vec![]);
    let mut other_node = accept_channel::<MiddleLayer>(&generate_secret(), &layer).unwrap();
    assert_eq!(other_node.open_request(&layer), Err(OnionError::Unauthentic));
    assert_ne!(accept_channel::<DestinationLayer>(&secret, &layer).unwrap().binding(), client.binding());
}

#[test]
fn uses_a_new_response_nonce_after_a_replayed_first_request() {
    let secret = generate_secret();
    let (_, layer) = seal_first_request(&secret, &vec![]);
    let [first, second] = [(); 2].map(|()| {
        let server = accept_channel::<DestinationLayer>(&secret, &layer).unwrap();
        server.seal_response(&(SequenceNumber(0), Response::Saved), &mut rand::rng()).unwrap()
    });
    assert_ne!(first[..12], second[..12]);
}

#[test]
fn rejects_a_low_order_onion_key() {
    let channel = ClientChannel::<MiddleLayer>::new(&OnionKey([0; 32]), &mut rand::rng());
    assert_eq!(channel.err(), Some(OnionError::InvalidKey));
}

#[test]
fn carries_the_largest_destination_layer_in_one_cell_each_way() {
    let secret = generate_secret();
    let forward = build_forward(*DestinationLayer::REQUEST_LENGTHS.last().unwrap());
    let replies = vec![Reply { destination: DESTINATION, layer: Ok(forward.layer.clone()) }];
    let (client, layer) = seal_first_request(&secret, &vec![forward]);
    let server = accept_channel::<MiddleLayer>(&secret, &layer).unwrap();
    assert_eq!(Cell::ToGuard { tag: CircuitTag(1), middle: RelayIndex(2), layer }.encode().len(), MAX_CELL_LENGTH);
    assert_eq!(client.open_response(&server.seal_response(&replies, &mut rand::rng()).unwrap()), Ok(replies));
}

#[test]
fn packs_entries_up_to_the_middle_layer_length() {
    for (length, expected) in [(184, vec![6, 1]), (416, vec![3, 3, 1]), (1292, vec![1; 7])] {
        let lists = pack_entries(vec![build_forward(length); 7]);
        assert_eq!(lists.map(|list| list.len()).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn carries_two_compact_fragments_of_the_default_coding_in_one_cell() {
    let secret = generate_secret();
    let (_, layer) = seal_first_request(&secret, &vec![]);
    let cover = FragmentForm::Compact.build_cover(0, Coding { required_count: 3, fragment_count: 5 });
    let storage = accept_channel::<DestinationLayer>(&secret, &layer).unwrap();
    let push = storage.seal_response(&(SequenceNumber(0), Response::Push(cover)), &mut rand::rng()).unwrap();
    let lists: Vec<_> = pack_entries(vec![Reply { destination: DESTINATION, layer: Ok(push) }; 5]).collect();
    assert_eq!(lists.iter().map(Vec::len).collect::<Vec<_>>(), [2, 2, 1]);
    accept_channel::<MiddleLayer>(&secret, &layer).unwrap().seal_response(&lists[0], &mut rand::rng()).unwrap();
}
