//! Relays and the links between them fail.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::Epoch;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::sleep;

use crate::fixture::{RELAY_COUNT, TIMEOUT, run_all_seeds};

/// Each hop takes a handshake and a request: 2 × (150 + 50 + 50) ms. A further device round trip exceeds the bound.
#[test]
fn saves_in_two_round_trips_per_hop_without_faults() {
    run_all_seeds(async |fixture| fixture.assert_saved_and_delivered(550).await);
}

#[test]
fn saves_in_one_round_trip_per_hop_after_a_suspension() {
    run_all_seeds(async |fixture| {
        fixture.save_text("first", TIMEOUT).await;
        fixture.alice.suspend();
        sleep(Duration::from_secs(5)).await;
        fixture.save_text("second", Duration::from_millis(300)).await;
        fixture.assert_delivered_once(&["first", "second"]).await;
    });
}

#[test]
fn bounds_the_send_latency_after_a_tenth_of_the_relays_crash() {
    run_all_seeds(async |mut fixture| {
        let relay_count = RELAY_COUNT as usize;
        for index in rand::seq::index::sample(&mut fixture.world.fork_rng(), relay_count, relay_count / 10) {
            fixture.world.crash_machine(Machine::Relay(index as u32));
        }
        fixture.assert_saved_and_delivered(2500).await;
    });
}

#[test]
fn bounds_the_send_latency_when_five_percent_of_datagrams_are_lost() {
    run_all_seeds(async |mut fixture| {
        let mut rng = fixture.world.fork_rng();
        fixture.world.network.add_tap(move |_: Route, packet: Packet<'_>, transit: &mut Transit| {
            if matches!(packet, Packet::Datagram { .. }) && rng.random_bool(0.05) {
                transit.copy_count = 0;
            }
        });
        fixture.assert_saved_and_delivered(1200).await;
    });
}

#[test]
fn delivers_after_any_two_holders_are_seized() {
    run_all_seeds(async |mut fixture| {
        let holders = fixture.save_text("text", TIMEOUT).await.relays;
        for index in rand::seq::index::sample(&mut fixture.world.fork_rng(), holders.len(), 2) {
            fixture.world.crash_machine(fixture.find_machine(holders[index]));
        }
        fixture.assert_delivered_once(&["text"]).await;
    });
}

#[test]
fn replaces_guards_that_crash_while_they_are_connected() {
    run_all_seeds(async |mut fixture| {
        let guards = Arc::new(Mutex::new(BTreeSet::new()));
        let observed_guards = Arc::clone(&guards);
        fixture.world.network.add_tap(move |route: Route, _: Packet<'_>, _: &mut Transit| {
            observed_guards.lock().extend((route.source == Machine::Client(0)).then_some(route.destination));
        });
        fixture.save_text("first", TIMEOUT).await;
        let guards = guards.lock().clone();
        guards.into_iter().for_each(|guard| fixture.world.crash_machine(guard));
        fixture.save_text("second", Duration::from_secs(3)).await;
        fixture.assert_delivered_once(&["first", "second"]).await;
    });
}

#[derive(Default)]
struct SlowRelayTap {
    slow_machines: BTreeSet<Machine>,
    last_middle: Option<Machine>,
    /// The relays in the last status that Alice has got.
    listed_machines: BTreeSet<Machine>,
}

/// The slow relays are the first holder, the last holder and the middle of an earlier send. A resumed send puts before
/// it has a status, so it takes a round trip to the guard longer than the usual 255 ms.
#[test]
fn sends_avoid_slow_relays_within_seconds_and_guards_notice_their_recovery() {
    for delay in [150, 400, 2000].map(Duration::from_millis) {
        run_all_seeds(async |fixture| {
            let state = Arc::new(Mutex::new(SlowRelayTap::default()));
            let tap_state = Arc::clone(&state);
            fixture.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
                let state = &mut *tap_state.lock();
                for cell in packet.list_frames().iter().flat_map(|frame| Cell::decode(frame)) {
                    match cell {
                        Cell::ToGuard { middle, .. } if route.source == Machine::Client(0) => {
                            state.last_middle = Some(Machine::Relay(middle.0))
                        }
                        Cell::Status { silent_relays, .. } | Cell::StatusUpdate { silent_relays, .. }
                            if route.destination == Machine::Client(0) =>
                        {
                            state.listed_machines = silent_relays.iter().map(|relay| Machine::Relay(relay.0)).collect();
                        }
                        _ => {}
                    }
                }
                transit.delay += delay * state.slow_machines.contains(&route.source).into();
            });
            // A guard can tell a delay from distance only if it has had an earlier round trip.
            sleep(Duration::from_secs(90)).await;
            let holders = fixture.save_text("first", TIMEOUT).await.relays;
            let middle = state.lock().last_middle.unwrap();
            let machines = BTreeSet::from([fixture.find_machine(holders[0]), fixture.find_machine(holders[4]), middle]);
            for (text, slow_machines, wait_s) in
                [("second", &machines, 8), ("third", &machines, 20), ("fourth", &BTreeSet::new(), 15)]
            {
                state.lock().slow_machines.clone_from(slow_machines);
                fixture.alice.suspend();
                sleep(Duration::from_secs(wait_s)).await;
                fixture.save_text(text, Duration::from_millis(460)).await;
                assert_eq!(state.lock().listed_machines, *slow_machines, "delay={delay:?} text={text}");
            }
            fixture.assert_delivered_once(&["first", "second", "third", "fourth"]).await;
        });
    }
}

#[test]
fn links_replace_sessions_within_seconds_when_udp_between_relays_is_blocked() {
    run_all_seeds(async |fixture| {
        fixture.assert_saved_and_delivered(550).await;
        sleep(Duration::from_secs(30)).await;
        fixture.world.network.add_tap(|route: Route, packet: Packet<'_>, transit: &mut Transit| {
            let is_between_relays = matches!([route.source, route.destination], [Machine::Relay(_), Machine::Relay(_)]);
            if is_between_relays && matches!(packet, Packet::Datagram { .. }) {
                transit.copy_count = 0;
            }
        });
        fixture.save_text("first", Duration::from_secs(3)).await;
        fixture.assert_delivered_once(&["first"]).await;
    });
}

/// The middle knows that one of Bob's first three holders is down, and Bob's restarted client does not.
#[test]
fn an_empty_poll_takes_one_request_although_a_holder_is_down() {
    run_all_seeds(async |mut fixture| {
        const BOB: Machine = Machine::Client(1);
        let (directory, epoch) = (DirectoryView::from_genesis(&fixture.world.genesis), Epoch(0));
        let address = fixture.bob.get_link(None).unwrap().mailbox().derive_address(directory.network_id(), epoch);
        let group = compute_placement_group(epoch, &address, directory.parameters().group_count);
        let rank = fixture.world.fork_rng().random_range(0..3);
        fixture.bob.poll(PollMode::Full, TIMEOUT).await.unwrap();
        fixture.world.crash_machine(Machine::Relay(directory.get_placement(epoch, group).preference_list[rank].0));
        let cell_counts = Arc::new(Mutex::new([0; 2]));
        let recorded_counts = Arc::clone(&cell_counts);
        fixture.world.network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
            for cell in packet.list_frames().iter().flat_map(|frame| Cell::decode(frame)) {
                match cell {
                    Cell::ToGuard { .. } if route.source == BOB => recorded_counts.lock()[0] += 1,
                    Cell::FromGuard { .. } if route.destination == BOB => recorded_counts.lock()[1] += 1,
                    _ => {}
                }
            }
        });
        // The first poll lets the middle find the failure, and cover adds cells to some others.
        let mut poll_counts = Vec::new();
        for poll_index in 0..6 {
            if poll_index == 5 {
                fixture.save_text("text", TIMEOUT).await;
            }
            fixture.world.crash_machine(BOB);
            sleep(Duration::from_secs(3)).await;
            fixture.world.start_machine(BOB);
            *cell_counts.lock() = [0; 2];
            let report = fixture.world.get_client(1).unwrap().poll(PollMode::Routine, TIMEOUT).await.unwrap();
            assert_eq!((report.delivered.len(), report.retry_deadline), (usize::from(poll_index == 5), None));
            poll_counts.push(*cell_counts.lock());
        }
        assert!(poll_counts.contains(&[1, 1]), "requests and responses of each poll: {poll_counts:?}");
    });
}
