//! Cells, and the onion layers in them as a node and a client open them.

use gullwing_protocol::signature::SigningKey;
use gullwing_transport::cell::{Cell, Forward, Reply};
use gullwing_transport::onion::{
    ClientChannel, DestinationLayer, Layer, MiddleLayer, OnionError, OnionSecret, ServerChannel,
};

use crate::samples::read_bytes;
use crate::{create_rng, decode_canonical};

fn open_layer<L: Layer>(layer: &[u8]) -> Result<(), OnionError> {
    let secret = OnionSecret::derive(&SigningKey::from_seed(&[9; 32]));
    assert!(ClientChannel::<L>::new(&secret.public_key(), &mut create_rng())?.open_response(layer).is_err());
    ServerChannel::<L>::accept(&secret, &ServerChannel::<L>::read_channel_id(layer)?)?.open_request(layer).map(drop)
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    decode_canonical::<Vec<Forward>>(bytes);
    decode_canonical::<Vec<Reply>>(bytes);
    let cell = decode_canonical(bytes);
    assert_eq!(Cell::from_frame(bytes.to_vec().into()).ok(), cell);
    assert!(cell.clone().is_none_or(|cell| cell.into_frame() == bytes));
    if let Some(Cell::ToMiddle { layer, .. } | Cell::ToDestination { layer, .. }) = &cell {
        let _ = (open_layer::<MiddleLayer>(layer), open_layer::<DestinationLayer>(layer));
    }
    cell.is_some()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    vec![read_bytes("request_cell")]
}
