//! Holders become late or silent just before a send, so that no relay has detected it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_relay::store::Store;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, RELAY_COUNT, TIMEOUT, run_all_seeds};

/// Longer than any other request.
pub const MIN_PUT_LENGTH: usize = 1292;

/// Saves a first message, and then delays the packets of `late_count` of its holders. Returns the distinct puts that each
/// relay is sent afterwards, and those holders.
async fn delay_holders(
    fixture: &mut Fixture,
    late_count: usize,
    delay: Duration,
) -> (Arc<Mutex<BTreeMap<Machine, BTreeSet<Bytes>>>>, Vec<Machine>) {
    let holders = fixture.save_text("first", TIMEOUT).await.relays;
    sleep(Duration::from_secs(2)).await;
    let indexes = rand::seq::index::sample(&mut fixture.world.fork_rng(), holders.len(), late_count);
    let machines = Vec::from_iter(indexes.iter().map(|index| fixture.find_machine(holders[index])));
    let puts = Arc::new(Mutex::new(BTreeMap::<_, BTreeSet<_>>::new()));
    // The validator's probes have puts too, through other middles.
    let (tap_puts, late_machines, mut middles) = (Arc::clone(&puts), machines.clone(), BTreeSet::new());
    fixture.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        transit.delay += delay * late_machines.contains(&route.source).into();
        for cell in packet.list_frames().iter().flat_map(|frame| Cell::decode(frame)) {
            match cell {
                Cell::ToGuard { middle, .. } if route.source == Machine::Client(0) => {
                    middles.insert(Machine::Relay(middle.0));
                }
                Cell::ToDestination { layer, .. }
                    if middles.contains(&route.source) && layer.len() >= MIN_PUT_LENGTH =>
                {
                    tap_puts.lock().entry(route.destination).or_default().insert(layer);
                }
                _ => {}
            }
        }
    });
    (puts, machines)
}

/// A send without a fault takes 255 ms, and one with a hedge of the client 585.
#[test]
fn each_late_holder_costs_one_put_and_no_round_trip_of_the_client() {
    for (late_count, delay_ms) in [(0, 0), (1, 300), (2, 2000), (3, 60_000)] {
        run_all_seeds(async |mut fixture| {
            let (puts, late_machines) = delay_holders(&mut fixture, late_count, Duration::from_millis(delay_ms)).await;
            let holders = fixture.save_text("second", Duration::from_millis(450)).await.relays;
            let holders = BTreeSet::from_iter(holders.into_iter().map(|id| fixture.find_machine(id)));
            assert!(holders.len() == 5 && late_machines.iter().all(|machine| !holders.contains(machine)));
            sleep(Duration::from_secs(1)).await;
            let put_counts = Vec::from_iter(puts.lock().values().map(BTreeSet::len));
            assert_eq!(put_counts, vec![1; 5 + late_count], "late_count={late_count}");
        });
    }
}

#[test]
fn a_message_that_spares_have_saved_survives_the_loss_of_the_late_holders_and_of_two_others() {
    run_all_seeds(async |mut fixture| {
        let (_, late_machines) = delay_holders(&mut fixture, 2, Duration::from_secs(2)).await;
        fixture.assert_delivered_once(&["first"]).await;
        let holders = fixture.save_text("second", Duration::from_secs(1)).await.relays;
        let indexes = rand::seq::index::sample(&mut fixture.world.fork_rng(), holders.len(), 2);
        let lost_machines = Vec::from_iter(indexes.iter().map(|index| fixture.find_machine(holders[index])));
        late_machines.into_iter().chain(lost_machines).for_each(|machine| fixture.world.crash_machine(machine));
        fixture.assert_delivered_once(&["second"]).await;
    });
}

/// The late holders store their fragments too, and are the ones that a routine poll asks in some seeds.
#[test]
fn routine_polls_find_fragments_at_spares_and_every_copy_is_erased() {
    for late_count in [2, 3] {
        run_all_seeds(async |mut fixture| {
            let stores = Arc::new(Mutex::new(Vec::new()));
            let hook_stores = Arc::clone(&stores);
            fixture.world.store_hook = Arc::new(move |_, store| Arc::clone(hook_stores.lock().push_mut(store)));
            for machine in (0..RELAY_COUNT).map(Machine::Relay) {
                fixture.world.crash_machine(machine);
                fixture.world.start_machine(machine);
            }
            sleep(Duration::from_secs(30)).await;
            delay_holders(&mut fixture, late_count, Duration::from_millis(400)).await;
            fixture.save_text("second", Duration::from_secs(1)).await;
            let address =
                fixture.world.get_link(1).mailbox().derive_address(fixture.world.ledger.network_id(), Epoch(0));
            let count_fragments = || {
                let read_page = |store: &Arc<dyn Store>| store.read_page(Epoch(0), &address, &TokenId([0; _]), 8);
                stores.lock().iter().flat_map(read_page).map(|page| page.fragments.len()).sum::<usize>()
            };
            assert_eq!(count_fragments(), 10 + late_count);
            assert_eq!(fixture.bob.poll(PollMode::Routine, TIMEOUT).await.unwrap().delivered.len(), 2);
            sleep(Duration::from_secs(150)).await;
            assert_eq!(count_fragments(), 0, "late_count={late_count}");
        });
    }
}

fn silence_next_relays(fixture: &mut Fixture, puts: &Arc<Mutex<BTreeMap<Machine, BTreeSet<Bytes>>>>) {
    let (tap_puts, mut silent_machines) = (Arc::clone(puts), BTreeSet::new());
    fixture.world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
        // Each of the next five relays falls silent at its first put.
        let puts = tap_puts.lock();
        if (6..=10).contains(&puts.len()) && puts.len() - 5 > silent_machines.len() {
            silent_machines.insert(route.destination);
        }
        transit.copy_count *= u8::from(!silent_machines.contains(&route.source));
    });
}

/// Beside the five spares and the two reserved relays, a list of 14 has only two for such hedges.
#[test]
fn unused_spares_serve_the_hedges_of_other_fragments() {
    run_all_seeds(async |mut fixture| {
        let (puts, _) = delay_holders(&mut fixture, 1, TIMEOUT).await;
        silence_next_relays(&mut fixture, &puts);
        fixture.save_text("second", Duration::from_secs(4)).await;
        assert_eq!(puts.lock().len(), 11);
    });
}

/// The first attempt ends before any response, so only the second can learn which spares are unused.
#[test]
fn unused_spares_of_an_interrupted_attempt_serve_the_hedges_of_the_next() {
    run_all_seeds(async |mut fixture| {
        let (puts, _) = delay_holders(&mut fixture, 1, TIMEOUT).await;
        silence_next_relays(&mut fixture, &puts);
        let report = fixture.alice.send("bob", b"second", Duration::from_millis(100)).await.unwrap();
        assert_eq!(report.status, SendStatus::Pending);
        let reports = fixture.alice.retry_outbox(Duration::from_secs(6)).await.unwrap();
        assert_eq!(Vec::from_iter(reports.iter().map(|report| report.status)), [SendStatus::Saved]);
        assert_eq!(puts.lock().len(), 11);
        fixture.assert_delivered_once(&["first", "second"]).await;
    });
}

#[test]
fn unused_spares_serve_hedges_after_the_first_puts_were_lost() {
    run_all_seeds(async |mut fixture| {
        let (puts, _) = delay_holders(&mut fixture, 1, TIMEOUT).await;
        silence_next_relays(&mut fixture, &puts);
        let end_time = Instant::now() + Duration::from_millis(700);
        fixture.impair_access_links(move |_, _, transit, _| transit.copy_count *= u8::from(Instant::now() >= end_time));
        fixture.save_text("second", Duration::from_secs(8)).await;
    });
}
