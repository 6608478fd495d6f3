//! Cells, and the onion layers in them as a node and a client open them.
#![no_main]

use gullwing_fuzz::{create_rng, decode_canonical};
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::cell::{Cell, Forward, Reply};
use gullwing_transport::onion::{
    ClientChannel, DestinationLayer, Layer, MiddleLayer, OnionError, OnionSecret, ServerChannel,
};

fn open_layer<L: Layer>(layer: &[u8]) -> Result<(), OnionError> {
    let secret = OnionSecret::derive(&SigningKey::from_seed(&[9; 32]));
    assert!(ClientChannel::<L>::new(&secret.public_key(), &mut create_rng())?.open_response(layer).is_err());
    ServerChannel::<L>::accept(&secret, &ServerChannel::<L>::read_channel_id(layer)?)?.open_request(layer).map(drop)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<Vec<Forward>>(bytes);
    decode_canonical::<Vec<Reply>>(bytes);
    if let Some(Cell::ToMiddle { layer, .. } | Cell::ToDestination { layer, .. }) = decode_canonical(bytes) {
        let _ = (open_layer::<MiddleLayer>(&layer), open_layer::<DestinationLayer>(&layer));
    }
});
