//! Cells, and the onion layers in them as a node and a client open them.

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::{Cell, Forward, RelaySet, ResponseEntry};
use gullwing_transport::onion::{
    ClientChannel, DestinationLayer, Layer, MiddleLayer, OnionError, OnionSecret, ServerChannel,
};

use crate::samples::read_bytes;
use crate::{create_rng, decode_canonical};

fn open_layer<L: Layer>(layer: &[u8]) -> Result<(), OnionError> {
    let secret = OnionSecret::derive(&SigningKey::from_seed(&[9; 32]));
    assert!(ClientChannel::<L>::new(&secret.build_descriptor(""), &mut create_rng())?.open_response(layer).is_err());
    ServerChannel::<L>::accept(&secret, &ServerChannel::<L>::read_channel_id(layer)?)?.open_request(layer).map(drop)
}

/// Checks that `set` decodes to ascending indexes, and that encoding them again keeps a prefix.
fn check_relay_set(set: &RelaySet) {
    let relays = Vec::from_iter(set.iter());
    assert!(relays.is_sorted_by(|first, second| first < second));
    assert!(relays.starts_with(&Vec::from_iter(RelaySet::from_iter(set.iter()).iter())));
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    decode_canonical::<Vec<Forward>>(bytes);
    decode_canonical::<Vec<ResponseEntry>>(bytes);
    let cell = decode_canonical(bytes);
    assert_eq!(Cell::from_frame(bytes.to_vec().into()).ok(), cell);
    assert!(cell.as_ref().is_none_or(|cell| cell.encode() == bytes));
    if let Some(Cell::ToMiddle { layer, .. } | Cell::ToDestination { layer, .. }) = &cell {
        let _ = (open_layer::<MiddleLayer>(layer), open_layer::<DestinationLayer>(layer));
    }
    if let Some(Cell::Status { silent_relays, .. }) = &cell {
        check_relay_set(silent_relays);
    }
    cell.is_some()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let silent_relays = (0..100).map(|index| RelayIndex(index * index)).collect();
    let status = Cell::Status {
        time: Timestamp(0),
        directory_version: 1,
        queueing_delay_ms: 0,
        silent_relays,
        revocations: None,
    };
    vec![read_bytes("request_cell"), status.encode().into()]
}
