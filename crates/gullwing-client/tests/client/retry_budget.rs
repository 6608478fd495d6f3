//! The connection attempts of a device during an outage, and its return.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::directory::{Direction, DirectoryView, RelayIndex};
use tokio::time::{Instant, sleep};

use crate::network::{DatagramDelivery, Faults, TestNetwork};
use crate::user::{User, create_conversation};

const MESSAGE_COUNT: usize = 200;
const MEASURED_MINUTES: u64 = 10;

#[derive(Debug, Clone, Copy)]
enum Outage {
    ClosedPorts,
    LostPackets,
    RefusingGuards,
}

impl Outage {
    const ALL: [Self; 3] = [Self::ClosedPorts, Self::LostPackets, Self::RefusingGuards];

    fn start(self, network: &TestNetwork) {
        let relays: BTreeSet<RelayIndex> = network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
        let faults = &mut network.lock().faults;
        match self {
            Self::ClosedPorts => faults.stopped_guards = relays,
            Self::LostPackets => faults.is_device_offline = true,
            Self::RefusingGuards => faults.guards_refusing_connections = relays,
        }
    }
}

/// Asserts that `user` dials about six times a minute during `outage`, and has an empty outbox soon after its end.
async fn assert_budgeted_dials(network: &TestNetwork, user: &User, outage: Outage) {
    sleep(Duration::from_mins(2)).await;
    network.lock().connections.clear();
    sleep(Duration::from_mins(MEASURED_MINUTES)).await;
    let dials_per_minute = network.lock().connections.len() as f64 / MEASURED_MINUTES as f64;
    network.lock().faults = Faults::default();
    let ended_at = Instant::now();
    while !user.list_outbox().unwrap().is_empty() {
        assert!(ended_at.elapsed() < Duration::from_secs(50), "outage={outage:?}: the outbox is not empty");
        sleep(Duration::from_secs(1)).await;
    }
    println!("outage={outage:?}: dials_per_minute={dials_per_minute}, drain_duration={:?}", ended_at.elapsed());
    assert!(dials_per_minute <= 8.0, "outage={outage:?}: dials_per_minute={dials_per_minute}");
}

#[tokio::test(start_paused = true)]
async fn the_pending_messages_of_a_follower_share_six_dials_a_minute() {
    for outage in Outage::ALL {
        let (network, alice, _bob) = create_conversation();
        alice.mint_tokens(MESSAGE_COUNT);
        outage.start(&network);
        (0..MESSAGE_COUNT).for_each(|_| _ = alice.enqueue_message("bob", b"text").unwrap());
        tokio::select! {
            result = alice.follow() => panic!("follow returned {result:?}"),
            () = assert_budgeted_dials(&network, &alice, outage) => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_sends_share_six_dials_a_minute() {
    for outage in Outage::ALL {
        let (network, alice, _bob) = create_conversation();
        alice.mint_tokens(20);
        outage.start(&network);
        let sends = join_all((0..20).map(|_| alice.send("bob", b"text", Duration::from_mins(20))));
        let (reports, ()) = tokio::join!(sends, assert_budgeted_dials(&network, &alice, outage));
        assert!(reports.into_iter().all(|report| report.unwrap().status == SendStatus::Saved));
    }
}

#[tokio::test(start_paused = true)]
async fn one_retry_of_a_long_outbox_makes_one_burst_of_dials() {
    let (network, alice, _bob) = create_conversation();
    alice.mint_tokens(MESSAGE_COUNT);
    Outage::ClosedPorts.start(&network);
    (0..MESSAGE_COUNT).for_each(|_| _ = alice.enqueue_message("bob", b"text").unwrap());
    assert_eq!(alice.retry_outbox(Duration::from_secs(60)).await.unwrap().len(), MESSAGE_COUNT);
    let dial_count = network.lock().connections.len();
    assert!(dial_count <= 24, "dial_count={dial_count}");
}

#[tokio::test(start_paused = true)]
async fn a_new_operation_connects_at_once_after_refused_dials_have_spent_the_budget() {
    let (network, alice, bob) = create_conversation();
    alice.mint_tokens(2);
    Outage::ClosedPorts.start(&network);
    alice.send("bob", b"first", Duration::from_mins(5)).await.unwrap();
    for _ in 0..10 {
        bob.run_poll(PollMode::Routine).await;
    }
    network.lock().faults = Faults::default();
    assert_eq!(alice.send("bob", b"second", Duration::from_secs(1)).await.unwrap().status, SendStatus::Saved);
    assert!(bob.poll(PollMode::Routine, Duration::from_secs(2)).await.unwrap().answer_count > 0);
}

/// Returns the guard of each connection that `user` opens while it follows its mailboxes for `duration`.
async fn list_follower_connections(network: &TestNetwork, user: &User, duration: Duration) -> Vec<RelayIndex> {
    tokio::select! {
        result = user.follow() => panic!("follow returned {result:?}"),
        () = sleep(duration) => std::mem::take(&mut network.lock().connections),
    }
}

#[tokio::test(start_paused = true)]
async fn an_evicted_follower_moves_to_its_next_guard() {
    for seed in 0..8 {
        let network = TestNetwork::new();
        let user = User::new(&network, seed);
        let guard = list_follower_connections(&network, &user, Duration::from_secs(5)).await[0];
        user.suspend();
        network.lock().faults.link_lifetimes.insert(guard, Duration::from_secs(5));
        let guards = list_follower_connections(&network, &user, Duration::from_mins(MEASURED_MINUTES)).await;
        // The second guard is that of the other half.
        assert!(
            guards.len() == 3 && guards[0] == guard && !guards[1..].contains(&guard),
            "seed={seed}, guards={guards:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_every_guard_evicts_dials_within_the_budget_and_receives() {
    let cases = [(2, 1), (2, 8), (5, 1), (15, 8), (130, 1)];
    for ((lifetime_s, mailbox_count), has_halves) in itertools::iproduct!(cases, [false, true]) {
        let network = if has_halves { TestNetwork::new() } else { TestNetwork::without_halves() };
        let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        alice.mint_tokens(1);
        (1..mailbox_count).for_each(|index| _ = bob.create_mailbox(&format!("mailbox-{index}")).unwrap());
        let relays = network.genesis.directory.relays.iter();
        network.lock().faults.link_lifetimes =
            relays.map(|relay| (relay.index, Duration::from_secs(lifetime_s))).collect();
        let send_text = async {
            sleep(Duration::from_mins(MEASURED_MINUTES - 2)).await;
            alice.save_text("bob", "text").await
        };
        let (mut guards, _) =
            tokio::join!(list_follower_connections(&network, &bob, Duration::from_mins(MEASURED_MINUTES)), send_text);
        let directory = DirectoryView::from_genesis(&network.genesis);
        guards.retain(|&guard| directory.get_relay(guard).unwrap().class.direction == Direction::Receive);
        let case = format!("lifetime_s={lifetime_s}, mailbox_count={mailbox_count}, guards={guards:?}");
        assert!(guards.len() as u64 <= 4 * MEASURED_MINUTES, "{case}");
        // An eviction neither enlarges the sample, nor moves a link that has lasted.
        let (guard_count, expected_count) = (BTreeSet::from_iter(guards).len(), if lifetime_s < 120 { 5 } else { 1 });
        assert!((expected_count..=expected_count << u8::from(has_halves)).contains(&guard_count), "{case}");
        assert_eq!(bob.list_received_texts(), ["text"], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_only_its_second_half_evicts_dials_within_the_budget() {
    let (network, _, bob) = create_conversation();
    let guard = list_follower_connections(&network, &bob, Duration::from_secs(5)).await[0];
    bob.suspend();
    let relays = &network.genesis.directory.relays;
    let other_half = relays.iter().filter(|relay| relay.guard_half != relays[guard.0 as usize].guard_half);
    network.lock().faults.link_lifetimes = other_half.map(|relay| (relay.index, Duration::from_secs(2))).collect();
    let guards = list_follower_connections(&network, &bob, Duration::from_mins(MEASURED_MINUTES)).await;
    assert!(guards.len() as u64 <= 4 * MEASURED_MINUTES, "guards={guards:?}");
}

#[tokio::test(start_paused = true)]
async fn routine_polls_rarely_dial_tcp_after_a_timeout_and_still_find_a_network_that_blocks_datagrams() {
    for (datagrams, max_duration_s) in [(DatagramDelivery::Complete, 30), (DatagramDelivery::Blocked, 75)] {
        let (network, alice, bob) = create_conversation();
        network.lock().faults.datagrams = DatagramDelivery::Complete;
        alice.save_text("bob", "text").await;
        network.lock().faults.is_device_offline = true;
        let poll_for = async |duration| {
            let end_time = Instant::now() + duration;
            while Instant::now() < end_time && bob.receive_texts(PollMode::Routine).await.is_empty() {
                sleep(Duration::from_secs(5)).await;
            }
        };
        poll_for(Duration::from_mins(2)).await;
        network.lock().connections.clear();
        poll_for(Duration::from_mins(MEASURED_MINUTES)).await;
        let dial_count = network.lock().connections.len() as u64;
        assert!(dial_count <= 2 * MEASURED_MINUTES, "dial_count={dial_count}");
        network.lock().faults = Faults { datagrams, ..Faults::default() };
        poll_for(Duration::from_secs(max_duration_s)).await;
        assert_eq!(bob.list_received_texts(), ["text"], "max_duration_s={max_duration_s}");
        println!("dial_count={dial_count}");
    }
}
