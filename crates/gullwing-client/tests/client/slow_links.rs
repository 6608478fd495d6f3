//! Sends and polls on links with little bandwidth or a long round trip.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::{PollMode, SendOptions, SendStatus};
use gullwing_protocol::directory::Direction;
use itertools::Itertools as _;
use tokio::time::{Instant, sleep};

use crate::device::{Device, find_route};
use crate::moves::retire_mailbox;
use crate::network::{DatagramDelivery, TestNetwork};
use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::{User, create_conversation, create_mutual_contacts};

fn limit_link(network: &TestNetwork, bit_rate: u32, delay_ms: u64) {
    let faults = &mut network.lock().faults;
    (faults.byte_duration, faults.device_delay) = (Duration::from_secs(8) / bit_rate, Duration::from_millis(delay_ms));
}

fn take_guard_count(network: &TestNetwork) -> usize {
    let state = &mut *network.lock();
    state.connections.drain(..).chain(state.hellos.drain(..)).collect::<BTreeSet<_>>().len()
}

#[tokio::test(start_paused = true)]
async fn a_long_send_fills_a_slow_link_without_repeating_puts_or_meeting_more_guards() {
    let network = TestNetwork::new();
    Device::new(&network, 30).send_bytes(0, 30_000).await.unwrap();
    let min_length = network.lock().uplink_length;
    for datagrams in [DatagramDelivery::Unsupported, DatagramDelivery::Complete] {
        for (bit_rate, delay_ms) in [(32_000, 550), (32_000, 0), (64_000, 0), (256_000, 100)] {
            let network = TestNetwork::new();
            network.lock().faults.datagrams = datagrams;
            limit_link(&network, bit_rate, delay_ms);
            let (device, started_at) = (Device::new(&network, 30), Instant::now());
            device.assert_stored(&device.send_bytes(0, 30_000).await.unwrap());
            let (length, duration) = (network.lock().uplink_length, started_at.elapsed());
            let transfer_time = Duration::from_secs(8) * min_length as u32 / bit_rate;
            let case = format!(
                "bit_rate={bit_rate}, delay_ms={delay_ms}: length={length} of {min_length}, duration={duration:?}"
            );
            assert!(length <= min_length * 105 / 100 && duration < transfer_time + Duration::from_secs(4), "{case}");
            assert_eq!(take_guard_count(&network), 2, "{case}");
            // The leader is last, so that the middle forwards the five puts together.
            assert_eq!(network.lock().nodes.observations.last().unwrap().destinations.len(), 1, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_timeout_of_a_send_restarts_with_each_saved_envelope() {
    let (network, alice, _bob) = create_conversation();
    let (body, timeout) = ([0; 30_000], Duration::from_secs(10));
    alice.mint_tokens(60);
    limit_link(&network, 32_000, 550);
    assert_eq!(alice.send("bob", &body, timeout).await.unwrap().status, SendStatus::Saved);

    let (started_at, stall_delay) = (Instant::now(), Duration::from_secs(15));
    let stall_link = async {
        sleep(stall_delay).await;
        limit_link(&network, 1, 550);
    };
    let (report, ()) = tokio::join!(alice.send("bob", &body, timeout), stall_link);
    assert_eq!(report.unwrap().status, SendStatus::Pending);
    let duration = started_at.elapsed();
    assert!(duration.abs_diff(stall_delay + timeout) < Duration::from_secs(2), "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_short_message_overtakes_a_long_one() {
    let network = TestNetwork::new();
    limit_link(&network, 32_000, 550);
    let device = Device::new(&network, 60);
    let save_short_message = async {
        sleep(Duration::from_secs(10)).await;
        device.save_message(1).await
    };
    let (result, duration) = tokio::join!(device.send_bytes(0, 50_000), save_short_message);
    device.assert_stored(&result.unwrap());
    assert!(duration < Duration::from_secs(7), "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_send_on_a_slow_link_replaces_a_silent_middle_and_a_silent_holder() {
    let (route, network) = (find_route().await, TestNetwork::new());
    limit_link(&network, 64_000, 100);
    network.set_silent_relays(&[route.middle, route.preference_list[1]]);
    let (device, started_at) = (Device::new(&network, 30), Instant::now());
    device.assert_stored(&device.send_bytes(0, 30_000).await.unwrap());
    assert!(started_at.elapsed() < Duration::from_secs(27), "duration={:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_restarted_client_remembers_a_long_round_trip() {
    let network = TestNetwork::new();
    limit_link(&network, 1_000_000, 1100);
    let device = Device::new(&network, 2);
    device.save_message(0).await;
    take_guard_count(&network);
    device.restart().save_message(1).await;
    assert_eq!(take_guard_count(&network), 2);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_acknowledged_in_batches_and_singly_at_a_relay_that_refuses_them() {
    for refusing_count in [0, 1] {
        let ((network, alice, bob), mut holders) = (create_conversation(), Vec::new());
        for index in 0..40 {
            holders = alice.save_text("bob", &index.to_string()).await;
        }
        limit_link(&network, 32_000, 650);
        network.set_storage_fault(&holders[..refusing_count], StorageFault::EvictsChannels);
        assert_eq!(bob.receive_texts(PollMode::Full).await.len(), 40);
        let state = network.lock();
        assert_eq!((state.nodes.count_fragments(), state.nodes.storage.receipts.len()), (0, 200));
        assert!(state.nodes.storage.batch_count >= 35, "batch_count={}", state.nodes.storage.batch_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_on_a_slow_link_repeats_no_request() {
    let (network, alice, bob) = create_conversation();
    for index in 0..40 {
        alice.save_text("bob", &index.to_string()).await;
    }
    limit_link(&network, 32_000, 650);
    network.lock().nodes.observations.clear();
    assert_eq!(bob.receive_texts(PollMode::Full).await.len(), 40);
    // Every retry takes another path.
    let observations = &network.lock().nodes.observations;
    let paths: BTreeSet<_> = observations.iter().map(|observation| (observation.guard, observation.middle)).collect();
    assert_eq!(paths.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_timeout_of_an_immediate_poll_restarts_with_each_envelope() {
    for mode in [PollMode::Full, PollMode::Immediate] {
        let (network, alice, bob) = create_conversation();
        for _ in 0..30 {
            alice.save_text("bob", "text").await;
        }
        limit_link(&network, 32_000, 0);
        let report = bob.poll(mode, Duration::from_secs(20)).await.unwrap();
        assert_eq!((report.delivered.len(), report.is_complete), (30, true), "{mode:?}");
        assert_acknowledged(&network, 30);
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_routine_poll_keeps_the_fragments_of_pages_that_are_still_arriving() {
    let (network, alice, bob) = create_conversation();
    for _ in 0..20 {
        alice.save_text("bob", "text").await;
    }
    limit_link(&network, 32_000, 0);
    assert!(!bob.poll(PollMode::Routine, Duration::from_secs(5)).await.unwrap().delivered.is_empty());
}

#[tokio::test(start_paused = true)]
async fn interrupted_directory_downloads_add_up_to_an_update() {
    for is_restarted in [false, true] {
        let network = TestNetwork::new();
        let mut device = Device::new(&network, 0);
        limit_link(&network, 32_000, 0);
        sleep(Duration::from_secs(30)).await;
        // The update takes about half a minute.
        network
            .publish_changes(|relay, time| relay.updated_at = if relay.index.0 < 40 { time } else { relay.updated_at });
        for _ in 0..20 {
            tokio::time::timeout(Duration::from_secs(10), device.router.synchronize()).await.ok();
            if is_restarted {
                device = device.restart();
            } else {
                device.router.suspend();
            }
            sleep(Duration::from_secs(20)).await;
            network.publish_directory(&[]);
        }
        let version = device.router.get_directory().version();
        device.router.synchronize().await.unwrap();
        assert_eq!(device.router.get_directory().version(), 21, "is_restarted={is_restarted}");
        assert!(version > 0, "no interrupted download was continued: is_restarted={is_restarted}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_poll_completes_a_directory_update_over_tcp_at_10_kbit_per_second() {
    let (network, _alice, bob) = crate::user::create_conversation();
    limit_link(&network, 10_000, 0);
    // A full cell with the headers of TLS, TCP and IP, which the simulated link omits.
    network.lock().nodes.chunk_length = 1_550;
    sleep(Duration::from_secs(30)).await;
    network.publish_changes(|relay, time| relay.updated_at = time);
    let old_directory = bob.export_directory();
    assert!(old_directory.len() < 25_000, "one poll is too short for byte_count={}", old_directory.len());
    let report = bob.poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
    assert!(report.is_complete && bob.export_directory() != old_directory, "the update never completes");
    let guards = &network.lock().nodes.directory_request_guards;
    assert!(guards.iter().all_unique(), "a request was repeated: guards={guards:?}");
}

#[tokio::test(start_paused = true)]
async fn polls_adapt_to_slow_connections_across_suspensions_and_restarts() {
    for (mode, delay_s, is_restarted) in
        itertools::iproduct!([PollMode::Routine, PollMode::Full], [11, 20, 45], [false, true])
    {
        let (network, alice, mut bob) = create_conversation();
        let relays = network.genesis.directory.relays.iter();
        for poll_index in 0..8 {
            network.lock().faults.handshake_delays.clear();
            alice.save_text("bob", "text").await;
            network.lock().faults.handshake_delays =
                relays.clone().map(|relay| (relay.index, Duration::from_secs(delay_s))).collect();
            let report = bob.poll(mode, Duration::from_secs(delay_s + 15)).await.unwrap();
            assert!(
                poll_index == 0 || !report.delivered.is_empty(),
                "mode={mode:?}, delay_s={delay_s}, is_restarted={is_restarted}, poll_index={poll_index}"
            );
            bob.suspend();
            if is_restarted {
                bob = User::open(&network, bob.store.clone(), poll_index);
            }
            sleep(Duration::from_secs(60)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_download_ends_with_its_link_and_dials_no_spare_guard() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 0);
    sleep(Duration::from_secs(30)).await;
    network.publish_directory(&[]);
    network.lock().faults.datagrams = DatagramDelivery::ResetAfterHandshake;
    // The greeting starts a download in the background, and the reset follows it.
    tokio::time::timeout(Duration::from_millis(200), device.router.synchronize()).await.unwrap_err();
    tokio::time::timeout(Duration::from_secs(1), device.router.wait_for_synchronization()).await.unwrap();
    assert_eq!(take_guard_count(&network), 1);
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_on_a_slow_link_leaves_the_receipt_of_a_silent_holder_to_a_later_one() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "text").await;
    network.set_storage_fault(&holders[..1], StorageFault::DropsAcknowledgements);
    limit_link(&network, 1_000_000, 850);
    network.lock().faults.reported_queueing_delay_ms = 100;
    for expected_count in [1, 0, 0] {
        let started_at = Instant::now();
        assert_eq!(bob.receive_texts(PollMode::Routine).await.len(), expected_count);
        assert!(started_at.elapsed() < Duration::from_secs(16), "duration={:?}", started_at.elapsed());
        bob.suspend();
        sleep(Duration::from_secs(900)).await;
    }
    network.lock().nodes.storage.faults.clear();
    bob.run_poll(PollMode::Routine).await;
    assert_acknowledged(&network, 1);
}

#[tokio::test(start_paused = true)]
async fn the_timeout_of_a_poll_restarts_while_a_directory_update_fills_the_link() {
    for (bit_rate, padding_length) in itertools::iproduct!([6_000, 10_000], [0, 180, 400, 600]) {
        let (_network, bob) = prepare_directory_update(bit_rate, padding_length).await;
        let report = bob.poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
        assert_eq!(report.delivered.len(), 1, "bit_rate={bit_rate}, padding_length={padding_length}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_times_out_after_its_directory_update_has_stalled() {
    let (network, bob) = prepare_directory_update(6_000, 600).await;
    let (started_at, stall_delay, timeout) = (Instant::now(), Duration::from_secs(15), Duration::from_secs(20));
    let stall_link = async {
        sleep(stall_delay).await;
        limit_link(&network, 1, 0);
    };
    let (report, ()) = tokio::join!(bob.poll(PollMode::Full, timeout), stall_link);
    assert_eq!(report.unwrap().answer_count, 0);
    let duration = started_at.elapsed();
    assert!(duration.abs_diff(stall_delay + timeout) < Duration::from_secs(3), "duration={duration:?}");
}

/// Returns a recipient with one message, whose directory update has `padding_length` further bytes per send relay.
async fn prepare_directory_update(bit_rate: u32, padding_length: usize) -> (TestNetwork, User) {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    limit_link(&network, bit_rate, 0);
    network.lock().nodes.chunk_length = 1_550;
    sleep(Duration::from_secs(30)).await;
    network.publish_changes(|relay, time| {
        relay.updated_at = time;
        if relay.class.direction == Direction::Send {
            relay.node.address.insert_str(0, &"a.".repeat(padding_length / 2));
        }
    });
    (network, bob)
}

#[tokio::test(start_paused = true)]
async fn each_saved_envelope_restarts_the_timeout_of_all_members_of_a_list() {
    let network = TestNetwork::new();
    let (alice, names) = (User::new(&network, 0), Vec::from_iter((1..=60).map(|seed| format!("member-{seed}"))));
    for (seed, name) in (1..).zip(&names) {
        alice.add_contact(name, &User::new(&network, seed).get_link(None).unwrap()).unwrap();
    }
    alice.create_broadcast_list("team", &names).unwrap();
    alice.mint_tokens(names.len());
    limit_link(&network, 32_000, 0);
    let reports = alice.send_message("team", b"alert", &SendOptions::default(), Duration::from_secs(30)).await.unwrap();
    let statuses = reports.into_iter().map(|report| report.result.unwrap().status);
    assert_eq!(statuses.filter(|status| *status == SendStatus::Saved).count(), names.len());
}

#[tokio::test(start_paused = true)]
async fn an_explicit_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout() {
    assert_polls_send_outbox(&[PollMode::Full, PollMode::Immediate]).await;
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout() {
    assert_polls_send_outbox(&[PollMode::Routine]).await;
}

#[tokio::test(start_paused = true)]
async fn polls_with_the_default_timeout_deliver_although_each_connection_takes_25_seconds() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_secs(25))).collect();
    for seed in 0..5 {
        User::open(&network, bob.store.clone(), seed).poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
    }
    assert_eq!(bob.list_received_texts(), ["text"], "no poll has outlasted its connection");
}

fn delay_handshakes(network: &TestNetwork, delay_s: u64) {
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_secs(delay_s))).collect();
}

#[tokio::test(start_paused = true)]
async fn the_first_explicit_poll_receives_and_sends_with_any_connection_time_below_a_minute() {
    let transports = [DatagramDelivery::Unsupported, DatagramDelivery::Complete];
    for (datagrams, delay_s) in itertools::iproduct!(transports, (1..60).step_by(3)) {
        let (network, alice, bob) = create_mutual_contacts();
        alice.save_text("bob", "question").await;
        bob.suspend();
        bob.mint_tokens(1);
        delay_handshakes(&network, delay_s);
        network.lock().faults.datagrams = datagrams;
        bob.send("alice", b"pending", Duration::ZERO).await.unwrap();
        bob.suspend();
        let bob = User::open(&network, bob.store.clone(), 3);
        let report = bob.poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
        let result = (report.delivered.len(), report.is_complete, bob.list_outbox().unwrap().len());
        assert_eq!(result, (1, true, 0), "delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_without_any_connection_waits_for_a_bounded_time() {
    for (mode, timeout_s, max_duration_s) in
        [(PollMode::Routine, 20, 20), (PollMode::Full, 8, 32), (PollMode::Full, 20, 66)]
    {
        let ((network, _alice, bob), started_at) = (create_conversation(), Instant::now());
        delay_handshakes(&network, 1_000);
        assert_eq!(bob.poll(mode, Duration::from_secs(timeout_s)).await.unwrap().answer_count, 0);
        assert!(started_at.elapsed().as_secs() <= max_duration_s, "{mode:?}: duration={:?}", started_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_with_slow_connections_opens_a_notice_before_it_sends_the_outbox() {
    for delay_s in [2, 6, 9, 12, 15] {
        let ((network, alice, thief), timeout) = (create_mutual_contacts(), Duration::from_secs(20));
        let bob = thief.copy_identity(3);
        alice.suspend();
        delay_handshakes(&network, delay_s);
        alice.run_poll(PollMode::Full).await;
        alice.suspend();
        alice.mint_tokens(2);
        alice.send("bob", b"secret", Duration::ZERO).await.unwrap();
        alice.suspend();
        delay_handshakes(&network, 0);
        retire_mailbox(&bob, "default", "new").await;
        delay_handshakes(&network, delay_s);
        limit_link(&network, 1_000_000, 200);
        // The new mailbox can need the guards of the other half, which only the second poll dials in advance.
        for _ in 0..2 {
            let started_at = Instant::now();
            alice.poll(PollMode::Routine, timeout).await.unwrap();
            assert!(started_at.elapsed() <= timeout, "delay_s={delay_s}");
            alice.suspend();
        }
        delay_handshakes(&network, 0);
        assert_eq!(thief.receive_texts(PollMode::Full).await, [""; 0], "delay_s={delay_s}");
        assert_eq!(bob.receive_texts(PollMode::Full).await, ["secret"], "delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_explicit_poll_with_slow_connections_opens_a_notice_before_it_sends_the_outbox() {
    for delay_s in (1..25).chain([35, 50]) {
        let (network, alice, thief) = create_mutual_contacts();
        let bob = thief.copy_identity(3);
        alice.suspend();
        alice.mint_tokens(2);
        alice.send("bob", b"secret", Duration::ZERO).await.unwrap();
        alice.suspend();
        retire_mailbox(&bob, "default", "new").await;
        delay_handshakes(&network, delay_s);
        User::open(&network, alice.store.clone(), 4).poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
        delay_handshakes(&network, 0);
        assert_eq!(thief.receive_texts(PollMode::Full).await, [""; 0], "delay_s={delay_s}");
        assert_eq!(bob.receive_texts(PollMode::Full).await, ["secret"], "delay_s={delay_s}");
    }
}

/// Returns a sender with a pending message and a waiting notice, and the lost phone.
async fn queue_message_before_move() -> (TestNetwork, User, User) {
    let (network, alice, thief) = create_mutual_contacts();
    alice.suspend();
    alice.mint_tokens(2);
    alice.send("bob", b"secret", Duration::ZERO).await.unwrap();
    alice.suspend();
    retire_mailbox(&thief.copy_identity(3), "default", "new").await;
    let alice = User::open(&network, alice.store.clone(), 4);
    (network, alice, thief)
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_ends_during_an_explicit_poll_sends_nothing_to_a_lost_phone() {
    for outage_s in (1..90).step_by(3) {
        let (network, alice, thief) = queue_message_before_move().await;
        delay_handshakes(&network, 1_000);
        let end_outage = async {
            sleep(Duration::from_secs(outage_s)).await;
            delay_handshakes(&network, 0);
        };
        tokio::join!(alice.poll(PollMode::Full, Duration::from_secs(20)), end_outage).0.unwrap();
        assert_eq!(thief.receive_texts(PollMode::Full).await, [""; 0], "outage_s={outage_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_guard_that_was_dialed_in_advance_gets_no_put_before_the_fetch_succeeds() {
    let (network, alice, thief) = queue_message_before_move().await;
    let get_delay = |direction| Duration::from_secs(if direction == Direction::Send { 7 } else { 1_000 });
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.handshake_delays =
        relays.map(|relay| (relay.index, get_delay(relay.class.direction))).collect();
    alice.poll(PollMode::Routine, Duration::from_secs(12)).await.unwrap();
    delay_handshakes(&network, 0);
    assert_eq!(thief.receive_texts(PollMode::Full).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_catch_up_with_slow_connections_sends_nothing_to_a_revoked_device() {
    for delay_s in 8..16 {
        let (network, alice, thief, code) = crate::user::create_recoverable_contacts();
        alice.suspend();
        sleep(2 * crate::network::DAY).await;
        network.publish_directory(&[]);
        alice.mint_tokens(2);
        alice.send("bob", b"secret", Duration::ZERO).await.unwrap();
        alice.suspend();
        thief.recover_identity(&code, 3).await;
        delay_handshakes(&network, delay_s);
        User::open(&network, alice.store.clone(), 4).poll(PollMode::Full, Duration::from_secs(20)).await.unwrap();
        delay_handshakes(&network, 0);
        assert_eq!(
            thief.receive_texts(PollMode::Full).await,
            [""; 0],
            "the lost phone got the message: delay_s={delay_s}"
        );
    }
}

/// Asserts that a poll of 20 s in each of `modes` saves a pending message, while each connection takes 12 s.
async fn assert_polls_send_outbox(modes: &[PollMode]) {
    for &mode in modes {
        let ((network, alice, bob), timeout) = (create_conversation(), Duration::from_secs(20));
        let relays = network.genesis.directory.relays.iter();
        network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_secs(12))).collect();
        alice.save_text("bob", "first").await;
        alice.suspend();
        alice.mint_tokens(1);
        assert_eq!(alice.send("bob", b"second", Duration::ZERO).await.unwrap().status, SendStatus::Pending);
        User::open(&network, alice.store.clone(), 3).poll(mode, timeout).await.unwrap();
        network.lock().faults.handshake_delays.clear();
        assert_eq!(
            bob.receive_texts(PollMode::Full).await,
            ["first", "second"],
            "the poll has not sent the outbox: mode={mode:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn polls_that_each_get_25_pages_add_up_to_four_long_messages() {
    let (network, alice, bob) = create_conversation();
    for _ in 0..4 {
        alice.save_text("bob", &"x".repeat(60_000)).await;
    }
    for seed in 0..12 {
        network.lock().faults.shedding_guards.clear();
        network.lock().nodes.storage.fetch_count = 0;
        let start_refusals = async {
            while network.lock().nodes.storage.fetch_count < 25 {
                sleep(Duration::from_millis(1)).await;
            }
            let relays = network.genesis.directory.relays.iter();
            network.lock().faults.shedding_guards = relays.map(|relay| relay.index).collect();
            std::future::pending().await
        };
        let user = User::open(&network, bob.store.clone(), seed);
        tokio::select! {
            biased;
            () = start_refusals => {}
            result = user.poll(PollMode::Full, Duration::from_secs(20)) => drop(result.unwrap()),
        }
    }
    assert_eq!(bob.list_received_texts().len(), 4, "the interrupted polls do not add up");
}

#[tokio::test(start_paused = true)]
async fn short_polls_download_a_backlog_little_more_than_once() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = crate::files::build_file(2 << 20);
    let id = crate::files::save_file(&alice, "bob", &file).await;
    let fragment_count = network.lock().nodes.count_fragments();
    limit_link(&network, 2_000_000, 75);
    for poll_count in 0.. {
        assert!(poll_count < 30);
        let previous_served_count = network.lock().nodes.storage.served_count;
        bob.poll(PollMode::Routine, Duration::from_secs(6)).await.unwrap();
        bob.suspend();
        sleep(Duration::from_secs(20)).await;
        let (has_file, nodes) = (bob.read_file(id).is_ok(), &mut network.lock().nodes);
        if has_file && nodes.storage.served_count == previous_served_count {
            // An interrupted search acknowledges only the k or more holders that it has found. Anti-entropy erases the
            // rest, and runs here only after the download, so that it lowers no count.
            let receipt_counts = nodes.storage.receipts.iter().map(|&(id, ..)| id).counts();
            let required_count = network.genesis.parameters.coding.required_count.into();
            let is_erased = |id| receipt_counts.get(&id).is_some_and(|&count| count >= required_count);
            for fragments in nodes.fragments.values_mut() {
                fragments.retain(|fragment| !is_erased(fragment.manifest.public.token.compute_id()));
            }
        }
        if nodes.count_fragments() == 0 {
            break;
        }
    }
    assert!(bob.read_file(id).unwrap() == file.content);
    let served_count = network.lock().nodes.storage.served_count;
    assert!(served_count < fragment_count * 3 / 2, "served_count={served_count}, fragment_count={fragment_count}");
}
