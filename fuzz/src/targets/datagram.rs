//! The handshake and data packets of a datagram session.
//!
//! The first two bytes select a datagram and a number of bytes to cut from its end, and the others are XORed into it.
//! The changed copy arrives before the original. The input is also sent whole, by an authenticated peer.

#[allow(dead_code)]
#[path = "../../../crates/gullwing-transport/tests/datagram/node.rs"]
mod node;

use bytes::Bytes;
use gullwing_transport::cell::{MAX_CELL_LENGTH, MAX_CHUNK_LENGTH};
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;

use self::node::{Node, build_frames, connect_nodes};
use crate::run_future;

/// Three flights of the handshake, and two data packets.
const DATAGRAM_COUNT: u8 = 5;

pub(super) fn change_datagram(datagram: &[u8], cut_length: u8, mask: &[u8]) -> Vec<u8> {
    let mut copy = datagram[..datagram.len().saturating_sub(cut_length.into())].to_vec();
    copy.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    copy
}

/// Returns whether every frame arrived.
async fn check_changed_datagram(bytes: &[u8]) -> bool {
    let [changed_number, cut_length, mask @ ..] = bytes else { return false };
    let mut numbers = 0..;
    let mut add_changed_copy = |mut datagrams: Vec<Vec<u8>>| {
        if let Some(index) = (0..datagrams.len()).find(|_| numbers.next() == Some(changed_number % DATAGRAM_COUNT)) {
            datagrams.insert(index, change_datagram(&datagrams[index], *cut_length, mask));
        }
        datagrams
    };
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    let mut missing_frames = build_frames(2, MAX_CHUNK_LENGTH);
    assert!(initiator.try_send(&missing_frames));
    for _ in 0..2 {
        for frame in responder.receive_frames(add_changed_copy(initiator.take_datagrams())) {
            let index = missing_frames.iter().position(|sent| *sent == frame);
            missing_frames.remove(index.expect("a frame was forged or accepted twice"));
        }
        assert!(initiator.receive_frames(add_changed_copy(responder.take_datagrams())).is_empty());
    }
    missing_frames.is_empty()
}

async fn check_authenticated_content(bytes: &[u8]) {
    let (mut initiator, mut responder) = connect_nodes().await;
    assert!(initiator.try_send(&[Bytes::copy_from_slice(&bytes[..bytes.len().min(MAX_CELL_LENGTH)])]));
    assert!(bytes.starts_with(&initiator.deliver_frames(&mut responder).concat()));
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    run_future(async {
        check_authenticated_content(bytes).await;
        check_changed_datagram(bytes).await
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    (0..DATAGRAM_COUNT).map(|number| [vec![number, 0], vec![0; MAX_DATAGRAM_LENGTH]].concat()).collect()
}
