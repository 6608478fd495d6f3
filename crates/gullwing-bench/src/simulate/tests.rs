use std::collections::BTreeSet;
use std::sync::Arc;

use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch};
use gullwing_relay::store::{Store, StoreDecorator, StoreError, list_stored_tokens};
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::link::LinkProtocol;
use tokio::time::sleep;

use super::durability::{DurabilityOptions, measure_durability};
use super::world::{World, WorldPlan, run_simulation};
use super::*;
use crate::plan::Defect;

/// Seeds whose violations were fixed. `journal/simulator.md` describes each.
const REGRESSION_SEEDS: [u64; 3] = [735, 1714, 6871];

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise() {
    let report = run_seeds(&SimulateOptions { first_seed: 0, seed_count: 32, seed: None, thread_count: None });
    assert_eq!(report.failed_seeds, BTreeMap::new());
    let Totals { delivered, credited_fragments, failed_claims, .. } = report.counts;
    assert!(delivered > 200 && credited_fragments > delivered && failed_claims > 0, "{report:?}");
}

#[test]
fn seeds_with_retirements_and_operators_of_several_relays_keep_every_promise() {
    let first_seed = scenario_extensions::FIRST_MEMBERSHIP_SEED;
    let report = run_seeds(&SimulateOptions { first_seed, seed_count: 16, seed: None, thread_count: None });
    assert_eq!(report.failed_seeds, BTreeMap::new());
}

#[test]
fn seeds_in_which_all_holders_fail_together_keep_every_promise() {
    let first_seed = holder_losses::FIRST_HOLDER_LOSS_SEED;
    let report = run_seeds(&SimulateOptions { first_seed, seed_count: 24, seed: None, thread_count: None });
    assert_eq!(report.failed_seeds, BTreeMap::new());
}

#[test]
fn regression_seeds_have_no_violation() {
    for seed in REGRESSION_SEEDS {
        assert_eq!(supervise_seed(seed).violations, Vec::<String>::new(), "seed {seed}");
        let outcome = evaluation::run_scenario(seed, |_| Ok(()), None, |_| {}).unwrap();
        assert_eq!(outcome.violations, Vec::<String>::new(), "seed {seed} without extensions");
        let outcome =
            evaluation::run_scenario(seed, |_| Ok(()), None, |world| world.network.disable_datagrams()).unwrap();
        assert_eq!(outcome.violations, Vec::<String>::new(), "seed {seed} without datagrams");
    }
}

#[test]
fn a_follower_replaces_the_directory_of_an_outage() {
    assert_eq!(supervise_seed(1780).violations, Vec::<String>::new());
}

#[test]
fn reservations_and_a_forgers_failed_flush_cause_no_violation() {
    for seed in [11104, 11117] {
        assert_eq!(supervise_seed(seed).violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn a_retiring_holder_is_replaced_within_90_seconds() {
    assert_eq!(supervise_seed(11479).violations, Vec::<String>::new());
}

#[test]
#[should_panic(expected = "unrepaired")]
fn a_retiring_holder_is_replaced_after_both_spare_relays_have_lost_other_indexes() {
    assert_eq!(supervise_seed(11545).violations, Vec::<String>::new());
}

/// These seeds have 4-of-7 on eight or nine relays.
#[test]
fn hedges_leave_a_relay_for_repair_on_a_short_list() {
    for seed in [1557, 9270, 9279] {
        assert_eq!(supervise_seed(seed).violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn a_seed_determines_every_packet() {
    let [first, repeated, other] = [10, 10, 11].map(supervise_seed);
    assert_eq!(first, repeated);
    assert_ne!(first.trace_hash, other.trace_hash);
}

fn assert_detects(kind: &str, defect: Option<Defect>, alter_world: fn(&mut World)) {
    let mut violations = (0..64).flat_map(|seed| run_seed(seed, defect, alter_world).unwrap().violations);
    assert!(violations.any(|violation| violation.starts_with(kind)), "no seed reports {kind}");
}

fn drop_frames(world: &mut World, is_dropped: fn(Route, &[u8]) -> bool) {
    world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        if packet.list_frames().iter().any(|frame| is_dropped(route, frame)) {
            transit.copy_count = 0;
        }
    });
}

#[test]
fn detects_relays_that_drop_fragments_or_ignore_tombstones() {
    assert_detects("lost", Some(Defect::DropFragments), |_| {});
    assert_detects("late_deletion", Some(Defect::IgnoreTombstones), |_| {});
}

#[test]
fn detects_an_acknowledgement_without_synchronization() {
    struct UnsynchronizedStore(Arc<dyn Store>);

    #[async_trait::async_trait]
    impl StoreDecorator for UnsynchronizedStore {
        fn inner(&self) -> &dyn Store {
            &*self.0
        }

        async fn commit(&self) -> Result<(), StoreError> {
            Ok(())
        }
    }
    assert_detects("unsynchronized_save", None, |world| {
        let wrap_store = Arc::clone(&world.store_hook);
        world.store_hook = Arc::new(move |relay, store| Arc::new(UnsynchronizedStore(wrap_store(relay, store))));
    });
}

#[test]
fn detects_missing_repairs() {
    assert_detects("unrepaired", None, |world| {
        drop_frames(world, |_, frame| matches!(Cell::decode(frame), Ok(Cell::Peer(_))))
    });
}

#[test]
fn detects_unsaved_messages_and_unpaid_claims() {
    assert_detects("unsaved", None, |world| drop_frames(world, |route, _| route.destination == Machine::Issuer));
    assert_detects("unpaid_claim", None, |world| {
        drop_frames(world, |route, frame| route.destination == Machine::Validator && frame.len() > 900)
    });
}

/// Delivers one message on a network that drops the packets of the message path for which `is_dropped` holds.
fn assert_delivers_without(is_dropped: fn(Packet<'_>) -> bool) {
    run_simulation(0, async {
        let parameters = Parameters { group_count: 1, ..Parameters::new(Calendar::new(scenario::ORIGIN, 86_400_000)) };
        let mut world = World::new(&WorldPlan::new(0, parameters, 24, 2)).unwrap();
        world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if route.protocol == LinkProtocol::Cells && is_dropped(packet) {
                transit.copy_count = 0;
            }
        });
        world.start_all_machines();
        let ([sender, recipient], timeout) =
            ([0, 1].map(|index| world.get_client(index).unwrap()), Duration::from_secs(10));
        sender.import_tokens(vec![credentials::get_signer(Epoch(0)).mint_token(&mut world.fork_rng())]).unwrap();
        sender.add_contact("recipient", &world.get_link(1)).unwrap();
        assert_eq!(sender.send("recipient", b"text", timeout).await.unwrap().status, SendStatus::Saved);
        assert_eq!(recipient.poll(PollMode::Full, timeout).await.unwrap().delivered.len(), 1);
    });
}

#[test]
fn datagrams_alone_and_links_alone_each_deliver_a_message() {
    assert_delivers_without(|packet| packet == Packet::Handshake);
    assert_delivers_without(|packet| matches!(packet, Packet::Datagram { .. }));
}

#[test]
fn cells_return_to_datagrams_although_a_link_from_a_one_way_outage_never_opens() {
    run_simulation(0, async {
        let calendar = Calendar::new(scenario::ORIGIN, 86_400_000);
        let parameters = Parameters { group_count: 1, directory_interval_ms: 20_000, ..Parameters::new(calendar) };
        let mut world = World::new(&WorldPlan::new(0, parameters, 24, 2)).unwrap();
        world.start_all_machines();
        let sender = world.get_client(0).unwrap();
        sender.add_voucher(&world.create_voucher(1)).unwrap();
        sender.add_contact("recipient", &world.get_link(1)).unwrap();
        let holder_ids = sender.send("recipient", b"text", Duration::from_secs(60)).await.unwrap().relays;
        let relays = world.genesis.directory.relays.iter().filter(|relay| holder_ids.contains(&relay.node.id));
        let holders: Vec<_> = relays.map(|relay| relay.index.0).collect();
        sleep(Duration::from_secs(60)).await;

        let (start, working_pairs) = (tokio::time::Instant::now(), Arc::new(Mutex::new(BTreeSet::new())));
        let pairs = Arc::clone(&working_pairs);
        world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            let (Machine::Relay(source), Machine::Relay(destination)) = (route.source, route.destination) else {
                return;
            };
            let elapsed_s = start.elapsed().as_secs();
            if packet == Packet::Handshake || (source < destination && elapsed_s < 120) {
                transit.copy_count = 0;
            } else if elapsed_s >= 150 && !packet.list_frames().is_empty() {
                pairs.lock().insert((source, destination));
            }
        });
        sleep(Duration::from_secs(210)).await;
        for pair in itertools::iproduct!(holders.clone(), holders).filter(|(source, destination)| source != destination)
        {
            assert!(working_pairs.lock().contains(&pair), "no cell between the relays {pair:?}");
        }
    });
}

#[test]
fn messages_survive_departures_only_with_repair() {
    let options = DurabilityOptions {
        seed: 1,
        relay_count: 24,
        recipient_count: 5,
        messages_per_recipient: 2,
        offline_hours: 72,
        compression: 30,
    };
    let report = measure_durability(options).unwrap();
    assert!(report.with_repair.delivered == 10 && report.without_repair.delivered < 5, "{report:?}");
}

#[test]
fn a_relay_that_returns_epochs_later_to_replaced_peers_erases_its_stale_copy_within_two_minutes() {
    run_simulation(0, async {
        let calendar = Calendar::new(scenario::ORIGIN, 600_000);
        let parameters = Parameters { group_count: 2, directory_interval_ms: 60_000, ..Parameters::new(calendar) };
        let mut world = World::new(&WorldPlan::new(0, parameters, 24, 2)).unwrap();
        world.start_all_machines();
        let ([sender, recipient], timeout) =
            ([0, 1].map(|device| world.get_client(device).unwrap()), Duration::from_secs(60));
        sender.add_voucher(&world.create_voucher(1)).unwrap();
        sender.add_contact("recipient", &world.get_link(1)).unwrap();
        let holder_id = sender.send("recipient", b"text", timeout).await.unwrap().relays[0];
        let relays = world.genesis.directory.relays.clone();
        let holder = relays.iter().find(|relay| relay.node.id == holder_id).unwrap();
        let machine = Machine::Relay(holder.index.0);
        world.crash_machine(machine);
        assert_eq!(recipient.poll(PollMode::Full, timeout).await.unwrap().delivered.len(), 1);
        for peer in relays.iter().filter(|peer| peer.class.phase == holder.class.phase && peer.index != holder.index) {
            sleep(Duration::from_secs(300)).await;
            world.crash_machine(Machine::Relay(peer.index.0));
            world.replace_relay(peer.index.0);
            world.start_machine(Machine::Relay(peer.index.0));
        }
        sleep(Duration::from_secs(300)).await;
        assert_eq!(list_stored_tokens(&world.get_disk(machine)).unwrap().len(), 1);
        world.start_machine(machine);
        sleep(Duration::from_secs(120)).await;
        assert_eq!(list_stored_tokens(&world.get_disk(machine)).unwrap(), []);
        assert_eq!(recipient.poll(PollMode::Full, timeout).await.unwrap().delivered, []);
    });
}

#[test]
fn the_issuer_rotates_two_second_keys_and_resumes_after_many_epochs() {
    run_simulation(0, async {
        let parameters = Parameters { group_count: 2, ..Parameters::new(Calendar::new(scenario::ORIGIN, 2_000)) };
        let mut world =
            World::new(&WorldPlan { device_rtt: Duration::ZERO, ..WorldPlan::new(0, parameters, 24, 4) }).unwrap();
        world.start_all_machines();
        let send_with_new_tokens = async |world: &mut World, device| {
            let client = world.get_client(device).unwrap();
            client.add_voucher(&world.create_voucher(100)).unwrap();
            client.add_contact("recipient", &world.get_link(3)).unwrap();
            let report = client.send("recipient", b"text", Duration::from_secs(60)).await.unwrap();
            assert_eq!(report.status, SendStatus::Saved, "device {device}: {report:?}");
        };
        sleep(Duration::from_secs(30)).await;
        send_with_new_tokens(&mut world, 0).await;

        world.crash_machine(Machine::Issuer);
        sleep(Duration::from_secs(80)).await;
        world.start_machine(Machine::Issuer);
        sleep(Duration::from_secs(5)).await;
        send_with_new_tokens(&mut world, 1).await;

        // The escrow that an earlier run recorded suffices without a validator.
        world.crash_machine(Machine::Validator);
        world.crash_machine(Machine::Issuer);
        world.start_machine(Machine::Issuer);
        send_with_new_tokens(&mut world, 2).await;
    });
}
