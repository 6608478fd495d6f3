//! The packets between storage relays.

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::Manifest;
use gullwing_protocol::hash::encode_value;
use gullwing_relay::replication::wire::{
    Header, Message, Request, Response, TermRequest, decode_packet, encode_packets,
};
use gullwing_relay::store::{Inventory, KeyRange, TokenPrefix};

use crate::samples::read_value;

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let Ok((_, messages)) = decode_packet(bytes) else { return false };
    assert!(bytes.ends_with(&messages.iter().flat_map(encode_value).collect::<Vec<_>>()));
    true
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let (manifest, prefix) = (read_value::<Manifest>("manifest"), TokenPrefix(1));
    let requests = [
        Request::SplitRange(Inventory::Tombstones, KeyRange::ALL),
        Request::FindTombstones(vec![prefix]),
        Request::GetTerm(TermRequest {
            key: (&manifest).into(),
            missing_index: 4,
            helpers: vec![(RelayIndex(1), 2)],
            nonce: [0; 16],
            overrides_claims: true,
            is_dry_run: false,
        }),
    ]
    .map(|request| Message::Request { id: 1, group: (&manifest.public).into(), request });
    let responses = [Response::Tombstones(vec![read_value("tombstone")]), Response::Manifest(manifest.into())];
    let messages = requests.into_iter().chain(responses.map(|response| Message::Response { id: 1, response }));
    messages.flat_map(|message| encode_packets(Header::default(), &[encode_value(&message)])).map(Vec::from).collect()
}
