//! Datagram sessions between two endpoints, over sockets whose packets the tests deliver.

mod clients;
mod congestion;
mod corking;
mod node;
mod path;
mod resumption;
mod sparse_links;

use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;
use gullwing_runtime::traffic_budget::{SampleSource, TrafficBudget};
use gullwing_transport::cell::MAX_CHUNK_LENGTH;
use gullwing_transport::datagram::{Delivery, MAX_DATAGRAM_LENGTH, MIN_WINDOW_PACKET_COUNT, ProbeCause};
use tokio::time::Instant;

use crate::node::{Node, build_frames, connect_nodes};

#[tokio::test(start_paused = true)]
async fn delivers_the_first_short_cells_in_the_third_datagram() {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    assert!(initiator.try_send(&build_frames(4, 200)));
    let [hello] = initiator.take_datagrams().try_into().unwrap();
    responder.receive_frames(vec![hello[..MAX_DATAGRAM_LENGTH - 1].to_vec()]);
    assert!(responder.take_datagrams().is_empty(), "an answer to a short hello would amplify");
    responder.receive_frames(vec![hello; 9]);
    let [accept, _, _] = responder.take_datagrams().try_into().unwrap();
    initiator.receive_frames(vec![accept; 2]);
    let [packet] = initiator.take_datagrams().try_into().unwrap();
    assert_eq!(responder.receive_frames(vec![packet; 2]), build_frames(4, 200));
}

#[tokio::test(start_paused = true)]
async fn returns_the_frames_if_either_identity_is_unexpected() {
    for (seed, peer_seed) in [(3, 1), (2, 3)] {
        let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(seed, peer_seed).await);
        assert!(initiator.try_send(&build_frames(1, 9)));
        assert!(initiator.deliver_frames(&mut responder).is_empty());
        assert_eq!(initiator.take_returned_frames(), build_frames(1, 9));
        assert!(!initiator.try_send(&build_frames(1, 9)));
        assert_eq!(responder.endpoint.count_peers(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn starts_a_session_only_with_an_unchanged_data_packet() {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    initiator.try_send(&[]);
    responder.receive_frames(initiator.take_datagrams());
    initiator.receive_frames(responder.take_datagrams());
    let [packet] = initiator.take_datagrams().try_into().unwrap();
    let (last_byte, truncated) = packet.split_last().unwrap();
    responder.receive_frames(vec![truncated.to_vec(), [truncated, &[last_byte ^ 1]].concat()]);
    assert_eq!((responder.endpoint.count_peers(), responder.take_datagrams().len()), (0, 0));
    responder.receive_frames(vec![packet]);
    assert_eq!(responder.endpoint.count_peers(), 1);
}

#[tokio::test(start_paused = true)]
async fn completes_the_handshake_with_any_data_packet_but_not_with_a_replay() {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    let frames = build_frames(2, MAX_CHUNK_LENGTH);
    initiator.try_send(&frames);
    let [hello] = initiator.take_datagrams().try_into().unwrap();
    responder.receive_frames(vec![hello.clone()]);
    initiator.receive_frames(responder.take_datagrams());
    let [_lost_packet, packet] = initiator.take_datagrams().try_into().unwrap();
    assert_eq!(responder.receive_frames(vec![packet.clone()]), frames[1..]);
    let mut restarted_responder = Node::start(2, 1).await;
    assert!(restarted_responder.receive_frames(vec![hello, packet]).is_empty());
    assert_eq!(restarted_responder.endpoint.count_peers(), 0);
}

#[tokio::test(start_paused = true)]
async fn waits_only_once_for_a_peer_whose_datagrams_are_blocked() {
    let (mut initiator, frames) = (Node::start(1, 2).await, build_frames(1, 9));
    assert!(initiator.try_send(&frames));
    initiator.take_datagrams();
    initiator.advance_time(1).await;
    assert_eq!(initiator.take_returned_frames(), frames);
    assert!(!initiator.try_send(&frames) && initiator.take_datagrams().is_empty());
    initiator.advance_time(60).await;
    assert!(!initiator.try_send(&frames));
    assert!(initiator.deliver_frames(&mut Node::start(2, 1).await).is_empty());
    assert!(initiator.try_send(&frames));
}

#[tokio::test(start_paused = true)]
async fn extends_its_timeouts_only_while_most_handshakes_are_slow() {
    let (mut initiator, frames) = (Node::start(1, 2).await, build_frames(1, 9));
    for seed in 2..7 {
        assert!(initiator.endpoint.get_timeout_extension().is_zero());
        initiator.try_send(&[]);
        initiator.advance_time(1).await;
        initiator.deliver_frames(&mut Node::start(seed, 1).await);
        initiator.peer = Node::start(1, seed + 1).await.peer;
    }
    assert!(initiator.try_send(&frames));
    initiator.advance_time(3).await;
    assert!(initiator.take_returned_frames().is_empty());
    initiator.advance_time(1).await;
    assert_eq!(initiator.take_returned_frames(), frames);
    initiator.advance_time(60).await;
    assert!(initiator.endpoint.get_timeout_extension().as_millis() <= 400);
}

#[tokio::test(start_paused = true)]
async fn loses_nothing_to_a_restart_of_the_peer() {
    let ((mut initiator, _), frames) = (connect_nodes().await, build_frames(2, 9));
    let mut responder = Node::start(2, 1).await;
    initiator.advance_time(10).await;
    assert!(initiator.try_send(&frames));
    assert!(initiator.deliver_frames(&mut responder).is_empty());
    assert_eq!(initiator.take_returned_frames(), frames);
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}

#[tokio::test(start_paused = true)]
async fn lost_packets_do_not_stay_in_the_window() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    for _ in 0..100 {
        while initiator.try_send(&frames) {}
        let mut datagrams = initiator.take_datagrams();
        assert!(datagrams.len().abs_diff(MIN_WINDOW_PACKET_COUNT) <= 1, "packet_count={}", datagrams.len());
        assert_eq!(responder.receive_frames(datagrams.split_off(1))[..1], frames);
        responder.deliver_frames(&mut initiator);
        initiator.advance_time(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn delivers_protected_cells_once_whichever_of_their_copies_are_lost() {
    let cases = [(Delivery::Urgent, 2, 4), (Delivery::Retransmitted, 1, 3)];
    for ((delivery, min_count, max_count), lost_count) in (0..=4).flat_map(|count| cases.map(|case| (case, count))) {
        let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
        initiator.delivery = delivery;
        assert!(initiator.try_send(&frames));
        let (mut packet_count, mut received_frames) = (0, Vec::new());
        for _ in 0..9 {
            for datagram in initiator.take_datagrams() {
                packet_count += 1;
                received_frames
                    .extend(responder.receive_frames(Vec::from_iter((packet_count > lost_count).then_some(datagram))));
            }
            initiator.receive_frames(responder.take_datagrams());
            initiator.advance_time(1).await;
        }
        assert_eq!(packet_count, (lost_count + 1).clamp(min_count, max_count));
        assert_eq!(received_frames, frames[..usize::from(lost_count < max_count)]);
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_urgent_cells_only_while_packets_are_lost() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    initiator.delivery = Delivery::Urgent;
    for (loss_period, expected_count) in [(usize::MAX, 1), (100, 2)] {
        let mut packet_count = 0;
        for number in 1..1000 {
            assert!(initiator.try_send(&frames));
            let mut datagrams = initiator.take_datagrams();
            packet_count = datagrams.len();
            responder.receive_frames(datagrams.split_off((number % loss_period == 0).into()));
            initiator.receive_frames(responder.take_datagrams());
            initiator.advance_time(1).await;
        }
        assert_eq!(packet_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn the_losses_of_a_late_peer_do_not_count_as_those_of_the_network() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    for (loss_period, delay_s, expected) in [(usize::MAX, 0, false), (10, 2, false), (10, 0, true)] {
        for number in 1..1200 {
            assert!(initiator.try_send(&frames));
            let datagrams = initiator.take_datagrams().split_off((number % loss_period == 0).into());
            initiator.advance_time(delay_s).await;
            responder.receive_frames(datagrams);
            assert!(responder.try_send(&frames));
            initiator.receive_frames(responder.take_datagrams());
        }
        assert_eq!(initiator.endpoint.has_significant_loss(), expected, "loss_period={loss_period} delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_a_hello_whose_response_is_lost() {
    let (mut initiator, mut responder, frames) = (Node::start(1, 2).await, Node::start(2, 1).await, build_frames(1, 9));
    assert!(initiator.try_send(&frames));
    responder.receive_frames(initiator.take_datagrams());
    responder.take_datagrams();
    tokio::time::advance(Duration::from_millis(200)).await;
    initiator.advance_time(0).await;
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}

#[tokio::test(start_paused = true)]
async fn sends_no_cell_in_a_suspended_session_until_a_probe_is_acknowledged() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    initiator.endpoint.suspend_sessions(&initiator.peer.id);
    responder.try_send(&frames);
    responder.deliver_frames(&mut initiator);
    assert!(!initiator.try_send(&frames), "a packet from the peer proves only one direction");
    assert!(!initiator.endpoint.send_probe(&initiator.peer.id, ProbeCause::Silence, tokio::time::Instant::now()));
    initiator.deliver_frames(&mut responder);
    assert!(initiator.endpoint.drain_responsive_peers().eq([initiator.peer.id]));
    assert!(initiator.try_send(&frames));
}

#[tokio::test(start_paused = true)]
async fn erases_the_keys_of_an_expired_session() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    initiator.try_send(&frames);
    let recorded_datagrams = initiator.take_datagrams();
    for seconds in [3600, 60] {
        responder.advance_time(seconds).await;
    }
    assert!(responder.receive_frames(recorded_datagrams).is_empty());
    responder.take_datagrams();
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}

#[tokio::test(start_paused = true)]
async fn sessions_that_start_together_end_at_different_times() {
    for (age_s, expected_counts) in [(2699, 0..=0), (3150, 1..=39), (3600, 40..=40)] {
        let mut ended_count = 0;
        for _ in 0..40 {
            let (mut initiator, _responder) = connect_nodes().await;
            initiator.advance_time(age_s).await;
            assert!(initiator.try_send(&build_frames(1, 9)));
            ended_count += usize::from(initiator.endpoint.is_dialing());
        }
        assert!(expected_counts.contains(&ended_count), "age_s={age_s} ended_count={ended_count}");
    }
}

/// Exchanges the datagrams of ten round trips that satisfy `arrives`, and returns the frames that `receiver` gets.
fn exchange_datagrams(sender: &mut Node, receiver: &mut Node, mut arrives: impl FnMut(&Vec<u8>) -> bool) -> Vec<Bytes> {
    let run_round_trip = |_| {
        let frames = receiver.receive_frames(sender.take_datagrams().into_iter().filter(&mut arrives).collect());
        sender.receive_frames(receiver.take_datagrams());
        frames
    };
    (0..10).flat_map(run_round_trip).collect()
}

#[tokio::test(start_paused = true)]
async fn returns_the_long_frames_and_stops_using_a_session_whose_mtu_has_fallen() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(2, MAX_CHUNK_LENGTH));
    assert!(initiator.try_send(&frames));
    initiator.endpoint.send_probe(&initiator.peer.id, ProbeCause::Silence, Instant::now());
    assert!(exchange_datagrams(&mut initiator, &mut responder, |datagram| datagram.len() <= 1252).is_empty());
    assert!(initiator.take_returned_frames() == frames, "the dropped frames were not returned");
    assert!(!initiator.try_send(&frames));
    initiator.advance_time(10).await;
    initiator.try_send(&[]);
    initiator.deliver_frames(&mut responder);
    assert!(initiator.try_send(&frames), "a handshake shows that the MTU has risen again");
}

#[tokio::test(start_paused = true)]
async fn keeps_a_session_that_loses_a_few_long_packets() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, MAX_CHUNK_LENGTH));
    for _ in 0..3 {
        let mut losses = 0..3;
        assert!(initiator.try_send(&frames));
        initiator.endpoint.send_probe(&initiator.peer.id, ProbeCause::Silence, Instant::now());
        let arrives = |datagram: &Vec<u8>| datagram.len() <= 1252 || losses.next().is_none();
        assert!(exchange_datagrams(&mut initiator, &mut responder, arrives).is_empty());
    }
    assert!(initiator.take_returned_frames().is_empty() && initiator.try_send(&frames));
}

#[tokio::test(start_paused = true)]
async fn keeps_a_session_whose_short_packets_overtake_the_long_ones() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, MAX_CHUNK_LENGTH));
    assert!(initiator.try_send(&frames));
    initiator.endpoint.send_probe(&initiator.peer.id, ProbeCause::Silence, Instant::now());
    let mut received_frames = Vec::new();
    for _ in 0..10 {
        // Each flight arrives in reverse order, and is acknowledged packet by packet.
        for datagram in initiator.take_datagrams().into_iter().rev() {
            received_frames.extend(responder.receive_frames(vec![datagram]));
            initiator.receive_frames(responder.take_datagrams());
        }
    }
    assert!(received_frames == frames && initiator.take_datagrams().is_empty());
    assert!(initiator.try_send(&frames), "reordering without loss was classified as a low MTU");
    assert!(initiator.take_returned_frames().is_empty());
}

#[tokio::test(start_paused = true)]
async fn detects_a_low_mtu_when_a_padded_probe_leaves_the_acknowledgement_mask_before_its_loss_is_confirmed() {
    let (mut initiator, mut responder) = connect_nodes().await;
    assert!(initiator.try_send(&build_frames(1, MAX_CHUNK_LENGTH)));
    for _ in 0..10 {
        // The mask of 32 packets covers one such flight, but not two.
        (0..20).for_each(|_| _ = initiator.try_send(&build_frames(1, 9)));
        responder
            .receive_frames(initiator.take_datagrams().into_iter().filter(|packet| packet.len() <= 1252).collect());
        initiator.receive_frames(responder.take_datagrams());
    }
    assert!(!initiator.try_send(&build_frames(1, 9)));
}

#[tokio::test(start_paused = true)]
async fn probes_a_suspended_session_for_a_minute_before_it_sends_one_hello() {
    let (mut initiator, _) = connect_nodes().await;
    let mut hello_times_s = Vec::new();
    for time_s in 0..65 {
        initiator.endpoint.suspend_sessions(&initiator.peer.id);
        initiator.try_send(&[]);
        hello_times_s.extend(initiator.take_datagrams().iter().map(|_| time_s));
        initiator.advance_time(1).await;
    }
    assert_eq!(hello_times_s, [60]);
}

#[tokio::test(start_paused = true)]
async fn sends_no_copy_while_either_end_or_the_link_has_a_queueing_delay() {
    for congested_index in 0..4 {
        let (initiator, responder) = connect_nodes().await;
        let (mut nodes, frames) = ([initiator, responder], build_frames(1, 9));
        if let Some(node) = nodes.get_mut(congested_index) {
            let budget = TrafficBudget::default();
            (0..3).for_each(|index| {
                budget.record_round_trip(SampleSource::Probe, RelayIndex(index), Duration::from_secs(2))
            });
            node.endpoint.set_budget(budget);
            node.advance_time(0).await;
        }
        let [initiator, responder] = &mut nodes;
        initiator.endpoint.send_probe(&initiator.peer.id, ProbeCause::Silence, Instant::now());
        initiator.advance_time(if congested_index == 2 { 2 } else { 0 }).await;
        initiator.deliver_frames(responder);
        initiator.delivery = Delivery::Urgent;
        assert!(initiator.try_send(&frames));
        assert_eq!(
            initiator.take_datagrams().len(),
            1 + usize::from(congested_index == 3),
            "congested_index={congested_index}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn measures_a_queueing_delay_from_ordinary_responses_once_most_peers_are_late() {
    let (mut initiator, frames) = (Node::start(1, 2).await, build_frames(1, 9));
    for (seed, expected_delay_ms) in [(2, 0), (3, 0), (4, 900), (5, 900)] {
        let mut responder = Node::start(seed, 1).await;
        initiator.peer = Node::start(1, seed).await.peer;
        initiator.try_send(&[]);
        initiator.deliver_frames(&mut responder);
        assert!(initiator.try_send(&frames));
        let requests = initiator.take_datagrams();
        initiator.advance_time(1).await;
        responder.receive_frames(requests);
        // The time for which the responder holds the request is no delay of the network.
        tokio::time::advance(Duration::from_millis(640)).await;
        assert!(responder.try_send(&frames));
        initiator.receive_frames(responder.take_datagrams());
        initiator.advance_time(0).await;
        assert!(initiator.endpoint.get_queueing_delay().as_millis().abs_diff(expected_delay_ms) <= 1, "seed={seed}");
    }
    initiator.advance_time(10).await;
    assert_eq!(initiator.endpoint.get_queueing_delay(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn repeats_a_failed_handshake_every_minute_unless_a_link_is_open() {
    for (has_open_link, expected_counts) in [(false, 30..=40), (true, 8..=12)] {
        let (mut initiator, mut hello_count) = (Node::start(1, 2).await, 0);
        for _ in 0..1800 {
            initiator.endpoint.try_send(&initiator.peer, &[], Delivery::BestEffort, has_open_link, Instant::now());
            hello_count += initiator.take_datagrams().len();
            initiator.advance_time(1).await;
        }
        assert!(expected_counts.contains(&hello_count), "has_open_link={has_open_link}, hello_count={hello_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn completes_a_handshake_whose_name_lookup_takes_longer_than_its_timeout() {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    initiator.set_lookup_duration(Duration::from_secs(8));
    initiator.try_send(&[]);
    for _ in 0..8 {
        assert!(initiator.take_datagrams().is_empty());
        initiator.advance_time(1).await;
    }
    initiator.deliver_frames(&mut responder);
    let frames = build_frames(1, 10);
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}
