//! Property tests and test vectors of cells and onion layers.

#[path = "../../gullwing-protocol/tests/message_path/specification.rs"]
mod specification;

use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::request::Request;
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::{IssuerKeyId, VoucherSecret};
use gullwing_transport::cell::{
    Cell, Chain, ChainEntry, CircuitTag, Destination, Forward, ForwardFailure, FrameArena, ResponseEntry,
};
use gullwing_transport::onion::{
    ClientChannel, DestinationLayer, Layer, MiddleLayer, OnionError, OnionSecret, ServerChannel,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use self::specification::read_bytes;

fn derive_secret() -> OnionSecret {
    OnionSecret::derive(&SigningKey::from_seed(&[9; 32]))
}

fn open_first_request<L: Layer>(layer: &[u8]) -> Result<(ServerChannel<L>, L::Request), OnionError> {
    let mut channel = ServerChannel::<L>::accept(&derive_secret(), &ServerChannel::<L>::read_channel_id(layer)?)?;
    let (_, request) = channel.open_request(layer)?;
    Ok((channel, request))
}

/// Returns `bytes` with one byte changed, truncated, and extended.
fn list_corruptions(bytes: &[u8], index: Index, difference: u8) -> [Vec<u8>; 3] {
    let (mut changed, offset) = (bytes.to_vec(), index.index(bytes.len()));
    changed[offset] ^= difference;
    [changed, bytes[..offset].to_vec(), [bytes, &[difference]].concat()]
}

proptest! {
    #[test]
    fn decodes_only_canonical_cells(number: u64, payload: Vec<u8>, index: Index, difference in 1u8..) {
        let (tag, time, layer) = (CircuitTag(number), Timestamp(number), || Bytes::from(payload.clone()));
        let entries = || vec![ChainEntry { relay: RelayIndex(2), layer: layer() }];
        for cell in [
            Cell::ToGuard { tag, middle: RelayIndex(1), layer: layer() },
            Cell::ToMiddle { tag, layer: layer() },
            Cell::ToDestination { tag, layer: layer() },
            Cell::FromDestination { tag, layer: Ok(layer()) },
            Cell::FromMiddle { tag, layer: Err(ForwardFailure::Overloaded) },
            Cell::FromGuard { tag, layer: Ok(layer()) },
            Cell::StatusRequest,
            Cell::Status { time, directory_version: number, queueing_delay_ms: number as u16, silent_relays: [RelayIndex(number as u32)].into_iter().collect(), revocations: None },
            Cell::DirectoryRequest { since: time, first_chunk_index: 1 },
            Cell::DirectoryChunk { version: number, chunk_index: 1, chunk_count: 2, bytes: layer() },
            Cell::Peer(layer()),
            Cell::ToChain { tag, layer: layer(), chain: Box::new(Chain { middle: RelayIndex(1), requests: entries(), conditional_requests: entries(), responses: entries() }) },
            Cell::FromChain { tag, responses: entries() },
        ] {
            let [changed, truncated, extended] = list_corruptions(&cell.encode(), index, difference);
            prop_assert_eq!(FrameArena::default().encode_cell(&cell), cell.encode());
            prop_assert_eq!(&Cell::from_frame(cell.encode()).unwrap(), &cell);
            prop_assert_eq!(Cell::decode(&cell.encode()).unwrap(), cell);
            prop_assert!(Cell::decode(&truncated).is_err() && Cell::decode(&extended).is_err());
            for frame in [&changed, &payload] {
                prop_assert!(Cell::decode(frame).ok().is_none_or(|cell| cell.encode() == frame));
                let cell = Cell::from_frame(frame.to_vec().into()).ok();
                prop_assert_eq!(&cell, &Cell::decode(frame).ok());
                prop_assert!(cell.is_none_or(|cell| cell.encode() == frame));
            }
        }
    }

    #[test]
    fn opens_only_intact_layers(payloads in vec(vec(any::<u8>(), 0..300), 0..5), index: Index, difference in 1u8..) {
        // The middle expands these pairs as abbreviations. Neither 46 nor 134 is in `DestinationLayer::REQUEST_LENGTHS`.
        prop_assume!(!payloads.windows(2).any(|pair| matches!((pair[0].len(), pair[1].len()), (179, 46) | (295, 134))));
        let destination = Destination::Relay(RelayIndex(1));
        let forwards: Vec<_> = payloads.into_iter().map(|payload| Forward { destination, is_chained: payload.len() % 3 == 0, is_conditional: payload.len() % 3 == 1, layer: payload.into() }).collect();
        let responses: Vec<_> = forwards.iter().map(|forward| ResponseEntry { destination, layer: Ok(forward.layer.clone()) }).collect();
        let mut client = ClientChannel::<MiddleLayer>::new(&derive_secret().build_descriptor(""), &mut rand::rng()).unwrap();

        let (_, request_layer) = client.seal_request(&forwards).unwrap();
        let (server, opened) = open_first_request::<MiddleLayer>(&request_layer).unwrap();
        prop_assert_eq!(opened, forwards);
        for layer in list_corruptions(&request_layer, index, difference) {
            prop_assert!(open_first_request::<MiddleLayer>(&layer).is_err() && open_first_request::<DestinationLayer>(&layer).is_err());
        }

        let response_layer = server.seal_response(&responses, &mut rand::rng()).unwrap();
        prop_assert_eq!(client.open_response(&response_layer), Ok(responses));
        for layer in list_corruptions(&response_layer, index, difference) {
            prop_assert!(client.open_response(&layer).is_err());
        }
    }
}

#[test]
fn opens_the_specified_request_cell() {
    assert_eq!(read_bytes("onion_key"), derive_secret().public_key().0);
    let Ok(Cell::ToDestination { tag: CircuitTag(10), layer }) = Cell::decode(&read_bytes("request_cell")) else {
        panic!("expected a ToDestination cell with tag 10");
    };
    let (_, request) = open_first_request::<DestinationLayer>(&layer).unwrap();
    let (voucher, issuer_key_id) = (VoucherSecret([8; 16]), IssuerKeyId([0; 16]));
    assert_eq!(request, Request::IssueTokens { voucher, issuer_key_id, blinded_tokens: Vec::new() });
}

#[test]
#[ignore = "prints a new request_cell for docs/protocol.md, after a change of the onion layers"]
fn prints_a_new_request_cell() {
    let mut channel =
        ClientChannel::<DestinationLayer>::new(&derive_secret().build_descriptor(""), &mut rand::rng()).unwrap();
    let (voucher, issuer_key_id) = (VoucherSecret([8; 16]), IssuerKeyId([0; 16]));
    let (_, layer) =
        channel.seal_request(&Request::IssueTokens { voucher, issuer_key_id, blinded_tokens: Vec::new() }).unwrap();
    println!("request_cell:");
    let frame = Cell::ToDestination { tag: CircuitTag(10), layer }.encode();
    frame.chunks(56).for_each(|line| println!("  {}", hex::encode(line)));
}

#[test]
fn decodes_a_layer_in_the_buffer_of_its_frame() {
    let (tag, layer) = (CircuitTag(1), bytes::Bytes::from(vec![2; 80]));
    for cell in [
        Cell::ToGuard { tag, middle: RelayIndex(3), layer: layer.clone() },
        Cell::ToMiddle { tag, layer: layer.clone() },
        Cell::FromMiddle { tag, layer: Ok(layer) },
    ] {
        let frame = cell.encode();
        let expected_address = frame[frame.len() - 80..].as_ptr();
        let (Cell::ToGuard { layer, .. } | Cell::ToMiddle { layer, .. } | Cell::FromMiddle { layer: Ok(layer), .. }) =
            Cell::from_frame(frame).unwrap()
        else {
            panic!("expected {cell:?}")
        };
        assert_eq!(layer.as_ptr(), expected_address);
    }
}
