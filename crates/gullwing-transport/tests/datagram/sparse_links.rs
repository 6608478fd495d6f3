//! Pairs of relays that exchange a cell only now and then.

use gullwing_transport::datagram::ProbeCause;
use tokio::time::Instant;

use crate::node::{Node, build_frames, connect_nodes};

#[tokio::test(start_paused = true)]
async fn waits_for_a_session_again_after_the_handshake_of_a_peer_that_had_not_responded() {
    let (mut early_node, mut late_node, frames) =
        (Node::start(1, 2).await, Node::start(2, 1).await, build_frames(1, 9));
    early_node.try_send(&[]);
    early_node.take_datagrams();
    early_node.advance_time(1).await;
    assert!(!early_node.try_send(&frames));
    assert!(late_node.try_send(&frames));
    assert_eq!(late_node.deliver_frames(&mut early_node), frames);
    assert_eq!(early_node.endpoint.pop_connected_peer(), Some(early_node.peer.id));
    for _ in 0..30 {
        early_node.advance_time(1).await;
    }
    assert!(early_node.try_send(&frames), "the frames were left to a link");
    assert_eq!(early_node.deliver_frames(&mut late_node), frames);
}

#[tokio::test(start_paused = true)]
async fn acknowledges_rare_packets_less_often_than_a_burst() {
    for (interval_s, expected_count) in [(0, 12), (1, 4)] {
        let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
        let mut acknowledgement_count = 0;
        for _ in 0..96 {
            initiator.advance_time(interval_s).await;
            assert!(initiator.try_send(&frames));
            assert_eq!(responder.receive_frames(initiator.take_datagrams()), frames);
            let acknowledgements = responder.take_datagrams();
            acknowledgement_count += acknowledgements.len();
            initiator.receive_frames(acknowledgements);
        }
        assert_eq!(acknowledgement_count, expected_count, "interval_s={interval_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn probes_a_silent_peer_only_in_the_session_that_can_carry_cells() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    responder.advance_time(30).await;
    assert!(responder.try_send(&frames));
    assert_eq!(responder.deliver_frames(&mut initiator), frames);
    initiator.advance_time(30).await;
    for _ in 0..3 {
        initiator.endpoint.send_probe(&initiator.peer.id, ProbeCause::Silence, Instant::now());
        assert_eq!(initiator.take_datagrams().len(), 1);
    }
}
