//! Onion layers: round trips, lengths and rejection.

use bytes::Bytes;
use gullwing_protocol::directory::{NodeDescriptor, OnionKey, RelayIndex};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::request::{FragmentForm, MAX_PAYLOAD_LENGTH, Response};
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::cell::{Cell, CircuitTag, Destination, Forward, MAX_CELL_LENGTH, ResponseEntry};
use gullwing_transport::onion::*;

const DESTINATION: Destination = Destination::Relay(RelayIndex(7));

fn generate_secret() -> OnionSecret {
    OnionSecret::derive(&SigningKey::generate(&mut rand::rng()))
}

fn build_forward(length: usize) -> Forward {
    Forward::new(DESTINATION, vec![1; length].into())
}

fn accept_channel<L: Layer>(secret: &OnionSecret, layer: &[u8]) -> Result<ServerChannel<L>, OnionError> {
    ServerChannel::accept(secret, &ServerChannel::<MiddleLayer>::read_channel_id(layer)?)
}

fn seal_first_request(secret: &OnionSecret, forwards: &Vec<Forward>) -> (ClientChannel<MiddleLayer>, Bytes) {
    let mut client = ClientChannel::new(&secret.build_descriptor(""), &mut rand::rng()).unwrap();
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
    let (_, layer) = seal_first_request(&secret, &vec![]);
    let mut other_node = accept_channel::<MiddleLayer>(&generate_secret(), &layer).unwrap();
    assert_eq!(other_node.open_request(&layer), Err(OnionError::Unauthentic));
    let mut other_layer = accept_channel::<RelabeledLayer>(&secret, &layer).unwrap();
    assert_eq!(other_layer.open_request(&layer), Err(OnionError::Unauthentic));
}

struct RelabeledLayer;

impl Layer for RelabeledLayer {
    const LABEL: &'static str = DestinationLayer::LABEL;
    const REQUEST_LENGTHS: &'static [usize] = MiddleLayer::REQUEST_LENGTHS;
    const RESPONSE_LENGTHS: &'static [usize] = MiddleLayer::RESPONSE_LENGTHS;
    type Request = Vec<Forward>;
    type Response = ();
}

#[test]
fn separates_the_channels_of_one_ephemeral_key_even_if_a_node_lists_the_onion_key_of_another() {
    let (key, secret) = (EphemeralKey::generate(&mut rand::rng()), generate_secret());
    let (node, other) = (secret.build_descriptor(""), generate_secret().build_descriptor(""));
    let impostor = NodeDescriptor { onion_key: node.onion_key, ..other.clone() };
    let results = [node, other, impostor].map(|node| {
        let mut client = ClientChannel::<MiddleLayer>::with_key(&node, &key).unwrap();
        let (_, layer) = client.seal_request(&vec![]).unwrap();
        (client.binding(), accept_channel::<MiddleLayer>(&secret, &layer).unwrap().open_request(&layer).is_ok())
    });
    assert_eq!(results, [true, false, false].map(|is_opened| (results[0].0, is_opened)));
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
    let node = NodeDescriptor { onion_key: OnionKey([0; 32]), ..generate_secret().build_descriptor("") };
    let channel = ClientChannel::<MiddleLayer>::new(&node, &mut rand::rng());
    assert_eq!(channel.err(), Some(OnionError::InvalidKey));
}

#[test]
fn carries_the_largest_destination_layer_in_one_cell_each_way() {
    let secret = generate_secret();
    let forward = build_forward(*DestinationLayer::RESPONSE_LENGTHS.last().unwrap());
    let responses = vec![ResponseEntry { destination: DESTINATION, layer: Ok(forward.layer.clone()) }];
    let (client, layer) = seal_first_request(&secret, &vec![forward]);
    let server = accept_channel::<MiddleLayer>(&secret, &layer).unwrap();
    assert_eq!(Cell::ToGuard { tag: CircuitTag(1), middle: RelayIndex(2), layer }.encode().len(), MAX_CELL_LENGTH);
    assert_eq!(client.open_response(&server.seal_response(&responses, &mut rand::rng()).unwrap()), Ok(responses));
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
    let lists: Vec<_> = pack_entries(vec![ResponseEntry { destination: DESTINATION, layer: Ok(push) }; 5]).collect();
    assert_eq!(lists.iter().map(Vec::len).collect::<Vec<_>>(), [2, 2, 1]);
    accept_channel::<MiddleLayer>(&secret, &layer).unwrap().seal_response(&lists[0], &mut rand::rng()).unwrap();
}

/// The destination's layer, with arbitrary bytes in place of a put.
struct LongLayer;
type LongRequest = [[u8; MAX_PAYLOAD_LENGTH / 4]; 4];

impl Layer for LongLayer {
    const LABEL: &'static str = DestinationLayer::LABEL;
    const REQUEST_LENGTHS: &'static [usize] = DestinationLayer::REQUEST_LENGTHS;
    const RESPONSE_LENGTHS: &'static [usize] = DestinationLayer::RESPONSE_LENGTHS;
    type Request = LongRequest;
    type Response = ();
}

/// Returns a request of the longest length whose prefix depends only on `prefix_byte`.
fn build_long_request(prefix_byte: u8, remainder_byte: u8) -> LongRequest {
    [prefix_byte, 0, 0, remainder_byte].map(|byte| [byte; _])
}

/// Seals `requests` as one batch, each on its own channel.
fn seal_batch(secret: &OnionSecret, requests: &[LongRequest]) -> Vec<Forward> {
    let mut batch = RequestBatch::default();
    let seal_request = |request| {
        let mut channel = ClientChannel::<LongLayer>::new(&secret.build_descriptor(""), &mut rand::rng()).unwrap();
        Forward::new(DESTINATION, channel.seal_batched_request(request, &mut batch).unwrap().1)
    };
    requests.iter().map(seal_request).collect()
}

fn open_destination_layer(secret: &OnionSecret, layer: &[u8]) -> Result<LongRequest, OnionError> {
    let id = ServerChannel::<LongLayer>::read_channel_id(layer)?;
    Ok(ServerChannel::<LongLayer>::accept(secret, &id)?.open_request(layer)?.1)
}

#[test]
fn sends_five_requests_with_one_prefix_in_three_cells_that_may_arrive_in_any_order() {
    let secret = generate_secret();
    let requests: Vec<_> = (0..10).map(|index| build_long_request(index / 5, index)).collect();
    let cells: Vec<_> = pack_entries(seal_batch(&secret, &requests)).collect();
    assert_eq!(cells.iter().map(Vec::len).collect::<Vec<_>>(), [1, 2, 2, 1, 2, 2]);
    for order in [[0, 1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0], [1, 3, 2, 0, 5, 4]] {
        let mut table = PrefixTable::default();
        let forwards = order.iter().flat_map(|&index| table.restore_followers(1, cells[index].clone()));
        let opened: Vec<_> = forwards.map(|forward| open_destination_layer(&secret, &forward.layer).unwrap()).collect();
        assert!(opened.len() == 10 && requests.iter().all(|request| opened.contains(request)), "order={order:?}");
    }
}

#[test]
fn rejects_a_leader_or_follower_with_any_modified_byte() {
    let secret = generate_secret();
    let forwards = seal_batch(&secret, &[0, 1].map(|index| build_long_request(0, index)));
    for Forward { layer, .. } in PrefixTable::default().restore_followers(1, forwards) {
        for offset in 0..layer.len() {
            let mut changed = layer.to_vec();
            changed[offset] ^= 1;
            assert!(open_destination_layer(&secret, &changed).is_err(), "length={}, offset={offset}", layer.len());
        }
    }
}

#[test]
fn encrypts_the_prefix_of_a_retry_under_a_new_key() {
    let mut channel =
        ClientChannel::<LongLayer>::new(&generate_secret().build_descriptor(""), &mut rand::rng()).unwrap();
    let [first, second] = [(); 2].map(|()| channel.seal_request(&build_long_request(0, 0)).unwrap().1);
    assert_ne!(first.last_chunk::<16>(), second.last_chunk());
}

#[test]
fn restores_no_follower_from_another_channel_or_an_evicted_prefix() {
    let forwards = seal_batch(&generate_secret(), &[0, 1].map(|index| build_long_request(0, index)));
    let mut table = PrefixTable::default();
    (0..5000).for_each(|channel| drop(table.restore_followers(channel, forwards[..1].to_vec())));
    let restored_counts = [0, 4999, 5000].map(|channel| table.restore_followers(channel, forwards[1..].to_vec()).len());
    assert_eq!(restored_counts, [0, 1, 0]);
}
