//! Onion layers: round trips, lengths and rejection.

use bytes::Bytes;
use gullwing_protocol::compact::ProofNonce;
use gullwing_protocol::cover::Padding;
use gullwing_protocol::directory::{NodeDescriptor, OnionKey, RelayIndex};
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::{Receipt, ReceiptKey, ReceiptPreimage};
use gullwing_protocol::request::{FragmentForm, MAX_PAYLOAD_LENGTH, MailboxAuthorization, Request, Response};
use gullwing_protocol::signature::{Signature, SigningKey};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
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

/// Seals `requests` as one batch.
fn seal_batch(secret: &OnionSecret, requests: &[LongRequest]) -> Vec<Forward> {
    let (key, mut batch) = (EphemeralKey::generate(&mut rand::rng()), RequestBatch::default());
    let mut channel = ClientChannel::<LongLayer>::with_key(&secret.build_descriptor(""), &key).unwrap();
    let seal_request =
        |request| Forward::new(DESTINATION, channel.seal_batched_request(request, &mut batch).unwrap().1);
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

/// Returns a leader and a restored follower, each with its request, its spare and that relay's secret.
fn seal_puts_with_spares() -> [(LongRequest, Forward, Forward, OnionSecret); 2] {
    let (key, mut batch, mut table) =
        (EphemeralKey::generate(&mut rand::rng()), RequestBatch::default(), PrefixTable::default());
    let open_channel =
        |secret: &OnionSecret| ClientChannel::<LongLayer>::with_key(&secret.build_descriptor(""), &key).unwrap();
    [0, 1].map(|index| {
        let (request, secret) = (build_long_request(0, index), generate_secret());
        let (_, layer) = open_channel(&generate_secret()).seal_batched_request(&request, &mut batch).unwrap();
        let put = table.restore_followers(1, vec![Forward::new(DESTINATION, layer)]).remove(0);
        let (_, layer) = open_channel(&secret).seal_spare(&batch).unwrap().unwrap();
        (request, put, Forward::new(DESTINATION, layer), secret)
    })
}

#[test]
fn a_spare_opens_its_own_put_and_no_other_or_modified_one() {
    let puts = seal_puts_with_spares();
    for (index, (request, put, spare, secret)) in puts.iter().enumerate() {
        assert!(spare.is_spare() && !put.is_spare() && spare.get_put_id() == put.get_put_id());
        let layer = put.restore_spare(spare).layer;
        assert!(Cell::ToDestination { tag: CircuitTag(0), layer: layer.clone() }.encode().len() <= MAX_CELL_LENGTH);
        assert_eq!(open_destination_layer(secret, &layer), Ok(*request));
        let other_layer = puts[1 - index].1.restore_spare(spare).layer;
        assert_eq!(open_destination_layer(secret, &other_layer), Err(OnionError::Unauthentic));
        for offset in 0..layer.len() {
            let mut changed = layer.to_vec();
            changed[offset] ^= 1;
            assert!(open_destination_layer(secret, &changed).is_err(), "index={index}, offset={offset}");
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

fn build_acknowledgement(envelope_byte: u8, index: u8) -> Request {
    let tombstone = Tombstone { target: TombstoneTarget([envelope_byte; _]), signature: Signature([envelope_byte; _]) };
    let (preimage, key, signature) =
        (ReceiptPreimage([index; _]), ReceiptKey([envelope_byte; _]), Signature([index; _]));
    Request::AcknowledgeCompact(tombstone, Box::new(Receipt { index, preimage, key, signature }))
}

/// Sends each of `requests` to one of five relays in turn, asserts that it arrives, and returns the lengths of the cells'
/// middle layers.
fn measure_cell_lengths(requests: &[Request]) -> Vec<usize> {
    let (secrets, key) = ([(); 6].map(|()| generate_secret()), EphemeralKey::generate(&mut rand::rng()));
    let mut channels = secrets
        .each_ref()
        .map(|secret| ClientChannel::<DestinationLayer>::with_key(&secret.build_descriptor(""), &key).unwrap());
    let seal_request =
        |(index, request): (usize, _)| Forward::new(DESTINATION, channels[index % 5].seal_request(request).unwrap().1);
    let (mut lengths, mut opened_requests) = (Vec::new(), Vec::new());
    for entries in pack_entries(requests.iter().enumerate().map(seal_request).collect()) {
        let (_, layer) = seal_first_request(&secrets[5], &entries);
        lengths.push(layer.len());
        let (_, forwards) = accept_channel::<MiddleLayer>(&secrets[5], &layer).unwrap().open_request(&layer).unwrap();
        for Forward { layer, .. } in forwards {
            let id = ServerChannel::<DestinationLayer>::read_channel_id(&layer).unwrap();
            let mut server =
                ServerChannel::<DestinationLayer>::accept(&secrets[opened_requests.len() % 5], &id).unwrap();
            opened_requests.push(server.open_request(&layer).unwrap().1);
        }
    }
    assert_eq!(opened_requests, requests);
    lengths
}

#[test]
fn the_acknowledgements_of_an_envelope_fit_one_datagram_and_have_the_lengths_of_cover() {
    for (envelope_count, expected) in [(1, vec![932]), (2, vec![1244, 932]), (3, vec![1244, 1244, 932])] {
        let list_requests = |build_request: &dyn Fn(u8, u8) -> Request| {
            Vec::from_iter((0..5 * envelope_count).map(|index| build_request(index / 5, index % 5)))
        };
        let build_cover = |byte, _| Request::AcknowledgeCover(None, Padding::new(EnvelopeId([byte; _])));
        assert_eq!(measure_cell_lengths(&list_requests(&build_acknowledgement)), expected);
        assert_eq!(measure_cell_lengths(&list_requests(&build_cover)), expected);
    }
}

#[test]
fn the_requests_of_a_poll_send_their_authorization_once_and_a_cell_has_at_most_13() {
    let authorization =
        MailboxAuthorization { epoch: Epoch(1), address: MailboxAddress([2; _]), signature: Signature([3; _]) };
    let build_request = |index: u8| {
        let form = if index < 3 { FragmentForm::Compact } else { FragmentForm::Proof(ProofNonce([index; _])) };
        Request::FetchFirstPage { authorization: authorization.clone(), cover: Default::default(), form }
    };
    for (request_count, expected) in [(1, vec![252]), (3, vec![354]), (5, vec![464]), (14, vec![932, 252])] {
        assert_eq!(measure_cell_lengths(&Vec::from_iter((0..request_count).map(build_request))), expected);
    }
}

#[test]
fn a_common_part_is_authenticated_and_differs_between_paths() {
    let secret = generate_secret();
    let [layer, other_layer] = [(); 2].map(|()| {
        let mut client =
            ClientChannel::<DestinationLayer>::new(&secret.build_descriptor(""), &mut rand::rng()).unwrap();
        client.seal_request(&build_acknowledgement(1, 2)).unwrap().1
    });
    assert_ne!(layer.last_chunk::<16>(), other_layer.last_chunk());
    let id = ServerChannel::<DestinationLayer>::read_channel_id(&layer).unwrap();
    let mut server = ServerChannel::<DestinationLayer>::accept(&secret, &id).unwrap();
    for bit_index in 32 * 8..layer.len() * 8 {
        let mut changed = layer.to_vec();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_eq!(server.open_request(&changed), Err(OnionError::Unauthentic), "bit_index={bit_index}");
    }
}
