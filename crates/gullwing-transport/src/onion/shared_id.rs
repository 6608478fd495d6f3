//! The chained entries of a middle layer share their channel id, so only the first carries it. The others are recognized
//! by their length, which no whole layer has.

use super::{CHANNEL_ID_LENGTH, DestinationLayer, Layer as _};
use crate::cell::Forward;

/// The longest layer that is abbreviated. The lengths of longer ones are less than a channel id apart.
const MAX_LAYER_LENGTH: usize = 416;

fn is_short_layer(length: usize) -> bool {
    length <= MAX_LAYER_LENGTH && DestinationLayer::REQUEST_LENGTHS.contains(&length)
}

/// Returns the id of the first of `forwards`, if that is chained and others follow.
fn get_shared_id(forwards: &[Forward]) -> Option<[u8; CHANNEL_ID_LENGTH]> {
    let [first, _, ..] = forwards else { return None };
    first.layer.first_chunk().copied().filter(|_| first.is_chained && is_short_layer(first.layer.len()))
}

pub(super) fn omit_channel_ids(forwards: &[Forward]) -> Option<Vec<Forward>> {
    let (id, mut forwards) = (get_shared_id(forwards)?, forwards.to_vec());
    for Forward { layer, .. } in &mut forwards[1..] {
        if is_short_layer(layer.len()) && layer.starts_with(&id) {
            *layer = layer.slice(CHANNEL_ID_LENGTH..);
        }
    }
    Some(forwards)
}

pub(super) fn restore_channel_ids(forwards: &mut [Forward]) {
    let Some(id) = get_shared_id(forwards) else { return };
    for Forward { layer, .. } in &mut forwards[1..] {
        if is_short_layer(layer.len() + CHANNEL_ID_LENGTH) {
            *layer = [&id, &layer[..]].concat().into();
        }
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::RelayIndex;

    use super::*;
    use crate::cell::Destination;

    #[test]
    fn restores_a_layer_of_any_length_with_the_same_or_another_id() {
        let build_forward = |byte, length| Forward {
            destination: Destination::Relay(RelayIndex(0)),
            is_chained: true,
            layer: vec![byte; length].into(),
        };
        for &length in DestinationLayer::REQUEST_LENGTHS {
            let expected = vec![build_forward(1, 88), build_forward(1, length), build_forward(2, length)];
            let mut forwards = omit_channel_ids(&expected).unwrap();
            assert_eq!(forwards[1].layer.len() < length, length <= MAX_LAYER_LENGTH);
            restore_channel_ids(&mut forwards);
            assert_eq!(forwards, expected);
        }
    }
}
