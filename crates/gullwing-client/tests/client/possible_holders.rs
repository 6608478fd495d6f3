//! Polls for messages that repair has moved, or whose holders are not listed as active.

mod churn;
mod closure;

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Immediate, Routine};
use gullwing_client::PollReport;
use gullwing_protocol::directory::OnionKey;
use gullwing_protocol::directory::{Direction, OperatorClass, RelayIndex};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::placement::{Placement, compute_placement_group};
use gullwing_protocol::token_signer::TokenSigner;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

pub fn get_placement(network: &TestNetwork, user: &User) -> Placement {
    let address = user.get_link(None).unwrap().mailbox().derive_address(&user.network_id(), FIRST_EPOCH);
    let group = compute_placement_group(FIRST_EPOCH, &address, network.genesis.parameters.group_count);
    Placement::clone(&network.lock().nodes.directory.get_placement(FIRST_EPOCH, group))
}

pub fn move_fragments(network: &TestNetwork, sources: &[RelayIndex], targets: &[RelayIndex]) {
    let fragments = &mut network.lock().nodes.fragments;
    for (source, target) in std::iter::zip(sources, targets) {
        let moved_fragments = fragments.remove(source).unwrap();
        fragments.insert(*target, moved_fragments);
    }
}

/// Stops and unlists `holders[index]` an hour later, and repairs its fragment at the best listed relay without one.
async fn replace_holder(network: &TestNetwork, recipient: &User, holders: &mut [RelayIndex], index: usize) {
    recipient.suspend();
    sleep(HOUR).await;
    network.lock().faults.silent_relays.insert(holders[index]);
    network.publish_directory(&[holders[index]]);
    let relays = get_placement(network, recipient).preference_list;
    let target = relays.into_iter().find(|relay| !holders.contains(relay)).unwrap();
    move_fragments(network, &[std::mem::replace(&mut holders[index], target)], &[target]);
}

#[tokio::test(start_paused = true)]
async fn finds_fragments_that_were_repaired_at_relays_with_a_final_response() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let mut holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.publish_directory(&[]);
        network.set_silent_relays(&holders);
        assert!(bob.run_poll(mode).await.retry_deadline.is_some());
        network.set_silent_relays(&[]);
        for index in 0..5 {
            replace_holder(&network, &bob, &mut holders, index).await;
        }
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn asks_repair_targets_that_are_no_longer_on_the_list() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.publish_directory(&holders);
        move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list[5..]);
        sleep(HOUR).await;
        network.publish_directory(&holders);
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn receives_from_running_holders_that_are_listed_as_inactive() {
    for (mode, delay) in [Routine, Full].into_iter().flat_map(|mode| [HOUR, DAY].map(|delay| (mode, delay))) {
        let (network, alice, bob) = create_conversation();
        network.publish_directory(&alice.save_text("bob", "hello").await);
        sleep(delay).await;
        network.publish_directory(&[]);
        let report = bob.run_poll(mode).await;
        assert_eq!((report.delivered.len(), report.retry_deadline), (1, None), "{mode:?}, delay={delay:?}");
        assert_acknowledged(&network, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_an_epoch_open_for_holders_that_left_when_its_oldest_valid_key_was_published() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    let parameters = &network.genesis.parameters;
    let partition_time = parameters.calendar.get_start(FIRST_EPOCH - parameters.token_lifetime_epochs) + HOUR;
    sleep(DAY).await;
    network.set_silent_relays(&holders);
    let directory = network.publish_changes(|relay, _| {
        relay.activity_changes = vec![partition_time - DAY];
        relay.activity_changes.extend(holders.contains(&relay.index).then_some(partition_time));
    });
    bob.import_directory(&directory.encode_file()).unwrap();
    assert!(!bob.run_poll(Full).await.is_complete);
    sleep(HOUR).await;
    network.set_silent_relays(&[]);
    network.publish_directory(&holders);
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn no_sequence_of_partial_polls_and_repairs_hides_a_message() {
    for seed in 0..40 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let mut holders = alice.save_text("bob", "hello").await;
        alice.suspend();
        sleep(HOUR * rng.random_range(10..90)).await;
        for index in (0..5).cycle().take(rng.random_range(3..9)) {
            let departed_relays = network.lock().faults.silent_relays.clone();
            let members = get_placement(&network, &bob).members.into_iter();
            let outage = members.filter(|relay| rng.random_bool(if holders.contains(relay) { 0.9 } else { 0.2 }));
            network.lock().faults.silent_relays.extend(outage);
            let mode = *[Routine, Full, Immediate].choose(&mut rng).unwrap();
            if let Ok(report) = tokio::time::timeout(Duration::from_mins(3), bob.run_poll(mode)).await {
                let is_seen = !report.pending.is_empty() || !bob.list_received_texts().is_empty();
                assert!(is_seen || report.retry_deadline.is_some(), "seed={seed}: {report:?}");
            }
            network.lock().faults.silent_relays = departed_relays;
            replace_holder(&network, &bob, &mut holders, index).await;
        }
        bob.run_poll(Full).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn finds_fragments_that_unread_holders_handed_over_to_relays_with_a_final_response() {
    // With one unread holder, the first poll has seen the envelope, and left it pending.
    for (lost_count, unread_count) in [(0, 5), (0, 3), (2, 1)] {
        for mode in [Routine, Full] {
            let (network, alice, bob) = create_conversation();
            let holders = alice.save_text("bob", "hello").await;
            let (lost_holders, unread_holders) = (&holders[5 - lost_count..], &holders[..unread_count]);
            network.lock().nodes.fragments.retain(|relay, _| !lost_holders.contains(relay));
            sleep(DAY).await;
            network.publish_directory(&[]);
            network.set_silent_relays(unread_holders);
            assert!(bob.run_poll(mode).await.delivered.is_empty());
            move_fragments(&network, unread_holders, &get_placement(&network, &bob).preference_list[5..]);
            sleep(HOUR).await;
            // Their successors on the list would count as outstanding, as in any network with spare relays.
            let members = get_placement(&network, &bob).members;
            let directory = network.publish_changes(|relay, time| {
                if unread_holders.contains(&relay.index) {
                    (relay.node.onion_key, relay.updated_at) = (OnionKey::WITHDRAWN, time);
                    relay.activity_changes.push(time);
                } else if relay.class.phase == FIRST_EPOCH.phase() && !members.contains(&relay.index) {
                    relay.activity_changes.clear();
                }
            });
            bob.import_directory(&directory.encode_file()).unwrap();
            assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}, unread_count={unread_count}");
            bob.run_poll(mode).await;
            network.lock().nodes.storage.fetched_epochs.clear();
            bob.run_poll(Full).await;
            assert!(network.lock().nodes.storage.fetched_epochs.values().all(|epochs| !epochs.contains(&FIRST_EPOCH)));
        }
    }
}

/// Saves a text at relays beyond the recipient's list, while the recipient's guards get no new directory for `delay`.
async fn poll_in_partition(delay: Duration) -> PollReport {
    let (network, alice, bob) = create_conversation();
    let old_directory = network.lock().nodes.directory.clone();
    let directory = network.publish_directory(&get_placement(&network, &bob).preference_list);
    alice.import_directory(&directory.encode_file()).unwrap();
    network.set_silent_relays(&alice.save_text("bob", "hello").await);
    network.lock().nodes.directory = old_directory;
    sleep(delay).await;
    bob.run_poll(Full).await
}

#[tokio::test(start_paused = true)]
async fn a_poll_with_a_stale_directory_is_incomplete_if_other_relays_may_be_on_the_list() {
    let report = poll_in_partition(2 * HOUR).await;
    assert!(!report.is_complete && report.retry_deadline.is_some(), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_just_after_a_partition_from_the_validators() {
    assert!(
        !poll_in_partition(TIMEOUT).await.is_complete,
        "a complete poll missed a message behind a recent partition"
    );
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_in_a_partition_that_is_younger_than_a_directory_interval() {
    let report = poll_in_partition(Duration::from_secs(50)).await;
    assert!(!report.is_complete, "a complete poll missed a message before the next directory was due");
}

/// Saves a text just after `new_count` relays have joined at the top of the list. The recipient's guards get no newer
/// directory, and it polls after `delay`. Returns the duration of the send, and the report.
async fn poll_after_growth(new_count: usize, is_small: bool, delay: Duration) -> (Duration, PollReport) {
    let (network, alice, bob) = create_conversation();
    let new_relays = get_placement(&network, &bob).preference_list[..new_count].to_vec();
    network.publish_changes(|relay, _| relay.activity_changes.retain(|_| !new_relays.contains(&relay.index)));
    let members = get_placement(&network, &bob).members;
    let old_directory = network.publish_changes(|relay, _| {
        if is_small && relay.class.phase == FIRST_EPOCH.phase() && !members.contains(&relay.index) {
            relay.activity_changes.clear();
        }
    });
    bob.import_directory(&old_directory.encode_file()).unwrap();
    sleep(Duration::from_secs(15)).await;
    let directory = network.publish_directory(&new_relays);
    alice.import_directory(&directory.encode_file()).unwrap();
    let started_at = tokio::time::Instant::now();
    alice.save_text("bob", "hello").await;
    let send_duration = started_at.elapsed();
    network.lock().nodes.directory = old_directory;
    sleep(delay).await;
    (send_duration, bob.run_poll(Full).await)
}

#[tokio::test(start_paused = true)]
async fn a_send_after_growth_is_prompt_and_visible_with_the_previous_directory() {
    for new_count in 1..=7 {
        let (send_duration, report) = poll_after_growth(new_count, false, Duration::ZERO).await;
        assert!(send_duration < Duration::from_secs(2), "new_count={new_count}: {send_duration:?}");
        assert_eq!(report.delivered.len(), 1, "new_count={new_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_in_a_partition_of_a_small_network_that_has_grown() {
    let (_, report) = poll_after_growth(10, true, HOUR).await;
    assert!(!report.is_complete || !report.delivered.is_empty(), "a complete poll missed a message at new relays");
}

#[tokio::test(start_paused = true)]
async fn a_send_is_prompt_after_the_return_of_relays_that_had_left_together() {
    let (network, alice, bob) = create_conversation();
    let relays = get_placement(&network, &bob).preference_list;
    network.publish_directory(&relays);
    sleep(HOUR).await;
    alice.import_directory(&network.publish_directory(&relays).encode_file()).unwrap();
    let holders = tokio::time::timeout(Duration::from_secs(2), alice.save_text("bob", "hello")).await.unwrap();
    assert_eq!(holders, relays[..5]);
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_arrives_after_the_listing_does_not_make_the_poll_complete() {
    let (network, alice, bob) = create_mutual_contacts();
    let old_directory = network.lock().nodes.directory.clone();
    let directory = network.publish_directory(&get_placement(&network, &bob).preference_list);
    alice.import_directory(&directory.encode_file()).unwrap();
    alice.save_text("bob", "hello").await;
    network.lock().faults.is_device_offline = true;
    bob.mint_tokens(1);
    bob.send("alice", b"pending", TIMEOUT).await.unwrap();
    network.lock().faults.is_device_offline = false;
    sleep(Duration::from_mins(10)).await;
    let directory = network.publish_directory(&[]);
    network.lock().nodes.directory = old_directory;
    // Slow send guards make the retry of the outbox outlast the listing.
    let guards = network.genesis.directory.relays.iter().filter(|relay| relay.class.direction == Direction::Send);
    network.lock().faults.handshake_delays = guards.map(|relay| (relay.index, Duration::from_secs(5))).collect();
    let install_directory = async {
        sleep(Duration::from_secs(4)).await;
        bob.import_directory(&directory.encode_file()).unwrap();
    };
    let (report, ()) = tokio::join!(bob.run_poll(Full), install_directory);
    assert!(report.delivered.is_empty() && !report.is_complete && report.retry_deadline.is_some(), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_poll_with_an_overdue_directory_is_incomplete_if_three_of_six_holders_may_be_beyond_the_list() {
    // A third relay may have joined since an overdue version that has two beyond the list.
    for (other_count, age_minutes, is_complete) in [(2, 0, true), (3, 0, true), (2, 3, false), (3, 3, false)] {
        let network = TestNetwork::with_parameters(|parameters| {
            parameters.coding = Coding { required_count: 4, fragment_count: 6 };
            parameters.preference_list_length = 12;
        });
        let bob = User::new(&network, 2);
        let members = get_placement(&network, &bob).members;
        let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == FIRST_EPOCH.phase());
        let other_relays: Vec<_> = relays.map(|relay| relay.index).filter(|relay| !members.contains(relay)).collect();
        bob.import_directory(&network.publish_directory(&other_relays[other_count..]).encode_file()).unwrap();
        network.set_silent_relays(&members[..3]);
        sleep(Duration::from_mins(age_minutes)).await;
        let report = bob.run_poll(Full).await;
        assert_eq!(report.is_complete, is_complete, "other_count={other_count}: {report:?}");
        assert_eq!(report.is_directory_overdue, !is_complete);
    }
}

/// Polls 3 minutes after a first poll, whose guard has had no directory since if `is_lagging`. Returns the report and
/// the other guards that were dialed.
async fn poll_after_three_minutes(mode: PollMode, is_lagging: bool) -> (PollReport, BTreeSet<RelayIndex>) {
    let (network, _alice, bob) = create_conversation();
    assert!(bob.run_poll(Full).await.is_complete);
    bob.suspend();
    let guard = network.lock().nodes.observations.last().unwrap().guard;
    let old_directory = network.lock().nodes.directory.clone();
    network.lock().faults.stale_directories.extend(is_lagging.then_some((guard, old_directory)));
    sleep(Duration::from_mins(3)).await;
    network.publish_directory(&[]);
    network.lock().connections.clear();
    network.lock().hellos.clear();
    let report = bob.run_poll(mode).await;
    let receive_relays = list_receive_forwarders(&network);
    let state = network.lock();
    assert!(state.nodes.observations.iter().all(|observation| observation.guard == guard), "a spare got a request");
    let mut guards: BTreeSet<_> = state.connections.iter().chain(&state.hellos).copied().collect();
    assert!(guards.iter().all(|guard| receive_relays.contains(guard)), "another class was dialed: guards={guards:?}");
    guards.remove(&guard);
    (report, guards)
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_complete_although_the_directory_of_its_guard_lags_by_three_minutes() {
    for mode in [Full, Immediate] {
        let (report, other_guards) = poll_after_three_minutes(mode, true).await;
        assert!(report.is_complete, "{mode:?}: {report:?}");
        assert_eq!(other_guards.len(), 1, "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_complete_although_its_guard_and_the_spare_lag() {
    let (network, _alice, bob) = create_conversation();
    let old_directory = network.lock().nodes.directory.clone();
    sleep(Duration::from_mins(3)).await;
    assert!(bob.run_poll(Full).await.is_directory_overdue);
    bob.suspend();
    let (connections, hellos) = {
        let state = network.lock();
        (state.connections.clone(), state.hellos.clone())
    };
    let guards = connections.into_iter().chain(hellos);
    network.lock().faults.stale_directories = guards.map(|guard| (guard, old_directory.clone())).collect();
    network.publish_directory(&[]);
    assert!(bob.run_poll(Full).await.is_complete, "two lagging guards made the poll incomplete");
}

/// Makes the first `lagging_count` guards of a sample lag. Returns which of four polls, each by a new process, are
/// complete.
async fn poll_with_lagging_guards(lagging_count: usize) -> Vec<bool> {
    let (network, _alice, bob) = create_conversation();
    let old_directory = network.publish_directory(&[]);
    bob.import_directory(&old_directory.encode_file()).unwrap();
    sleep(Duration::from_mins(3)).await;
    let run_polls = async || {
        let mut results = Vec::new();
        for seed in 0..4 {
            let connection_count = network.lock().connections.len();
            results.push(User::open(&network, bob.store.clone(), seed).run_poll(Full).await.is_complete);
            assert!(network.lock().connections.len() <= connection_count + 3, "a poll dialed over three guards");
        }
        results
    };
    run_polls().await;
    let guards = Vec::from_iter(itertools::Itertools::unique(network.lock().connections.iter().copied()));
    assert_eq!(guards.len(), 5, "an outage of the validators must not enlarge the sample");
    let lagging_guards = guards[..lagging_count].iter();
    network.lock().faults.stale_directories = lagging_guards.map(|&guard| (guard, old_directory.clone())).collect();
    network.publish_directory(&[]);
    run_polls().await
}

#[tokio::test(start_paused = true)]
async fn two_polls_find_the_current_directory_at_any_guard_of_the_sample() {
    for lagging_count in 0..5 {
        let expected = [lagging_count < 3, true, true, true];
        assert_eq!(poll_with_lagging_guards(lagging_count).await, expected, "lagging_count={lagging_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_whose_guards_all_lag_delivers_and_names_the_directory_as_its_doubt() {
    let (network, alice, bob) = create_conversation();
    let old_directory = network.publish_directory(&[]);
    sleep(Duration::from_mins(3)).await;
    network.publish_directory(&[]);
    alice.save_text("bob", "hello").await;
    let guards = list_receive_forwarders(&network).into_iter();
    network.lock().faults.stale_directories = guards.map(|guard| (guard, old_directory.clone())).collect();
    bob.import_directory(&old_directory.encode_file()).unwrap();
    let report = bob.run_poll(Full).await;
    assert!(report.delivered.len() == 1 && !report.is_complete && report.is_directory_overdue, "{report:?}");
    network.lock().faults.stale_directories.clear();
    assert!(bob.run_poll(Full).await.is_complete);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_was_only_offline_asks_no_other_guard_for_the_directory() {
    for mode in [Routine, Full, Immediate] {
        let (report, other_guards) = poll_after_three_minutes(mode, false).await;
        assert_eq!((report.retry_deadline, other_guards), (None, BTreeSet::new()), "{mode:?}");
    }
}

/// Returns the relays from which the polls of [`FIRST_EPOCH`] take their guards and middles.
fn list_receive_forwarders(network: &TestNetwork) -> Vec<RelayIndex> {
    let class = OperatorClass { phase: (FIRST_EPOCH + 1).phase(), direction: Direction::Receive };
    network.lock().nodes.directory.get_active_relays(class).to_vec()
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_if_its_directory_lacks_the_issuer_key_of_a_message() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    let key = include_bytes!("../../../gullwing-protocol/tests/message_path/test-issuer-key.der");
    let token = TokenSigner::from_pkcs8(FIRST_EPOCH - 1, key).unwrap().mint_token(&mut rand::rng());
    for fragment in network.lock().nodes.fragments.values_mut().flatten() {
        fragment.manifest.public.token.issuer_key_id = token.token().issuer_key_id;
    }
    for mode in [Routine, Full] {
        assert!(bob.run_poll(mode).await.retry_deadline.is_some(), "{mode:?}");
    }
}

/// Polls for a message whose issuer key the recipient's directory lacks, as does that of the receive guards if
/// `is_withheld`. Asserts that it is delivered, and returns the send guards that the poll dialed.
async fn poll_with_new_issuer_key(is_withheld: bool) -> BTreeSet<RelayIndex> {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    alice.suspend();
    let publish_keys = |keys| {
        network.publish_version(|directory| {
            (directory.issuers[0].keys, directory.issuers[0].updated_at) = (keys, directory.timestamp);
        })
    };
    let old_directory = publish_keys(Vec::new());
    bob.import_directory(&old_directory.encode_file()).unwrap();
    sleep(Duration::from_mins(10)).await;
    let directory = publish_keys(network.genesis.directory.issuers[0].keys.clone());
    let guards = list_receive_forwarders(&network).into_iter().filter(|_| is_withheld);
    network.lock().faults.stale_directories = guards.map(|guard| (guard, old_directory.clone())).collect();
    network.lock().connections.clear();
    network.lock().hellos.clear();
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
    let class = OperatorClass { phase: (FIRST_EPOCH + 1).phase(), direction: Direction::Send };
    let state = network.lock();
    let guards = state.connections.iter().chain(&state.hellos).copied();
    guards.filter(|guard| directory.get_active_relays(class).contains(guard)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_poll_dials_no_send_guard_if_the_receive_guard_supplies_the_issuer_key() {
    assert_eq!(poll_with_new_issuer_key(false).await, BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn a_poll_takes_the_issuer_key_from_the_send_guards_if_the_receive_guard_withholds_it() {
    assert_eq!(poll_with_new_issuer_key(true).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn takes_the_directory_from_other_guards_if_that_of_the_receive_guard_is_stale() {
    for is_following in [false, true] {
        let (network, alice, bob) = create_conversation();
        let relays = get_placement(&network, &bob).preference_list;
        // In this version the best relays have not joined yet.
        let stale_directory =
            network.publish_changes(|relay, _| relay.activity_changes.retain(|_| !relays.contains(&relay.index)));
        bob.import_directory(&stale_directory.encode_file()).unwrap();
        let guards = list_receive_forwarders(&network).into_iter().map(|guard| (guard, stale_directory.clone()));
        network.lock().faults.stale_directories.extend(guards);
        sleep(2 * HOUR).await;
        network.publish_changes(|relay, time| {
            if relays.contains(&relay.index) {
                (relay.activity_changes, relay.updated_at) = (vec![time], time);
            }
        });
        alice.save_text("bob", "hello").await;
        match is_following {
            true => drop(tokio::time::timeout(TIMEOUT, bob.follow()).await),
            false => drop(bob.run_poll(Routine).await),
        }
        assert_eq!(bob.list_received_texts(), ["hello"], "is_following={is_following}");
    }
}

#[tokio::test(start_paused = true)]
async fn polls_through_another_phase_if_the_receive_class_has_one_relay() {
    for mode in [Routine, Full, Immediate] {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "hello").await;
        let stopped_relays = &list_receive_forwarders(&network)[1..];
        network.set_silent_relays(stopped_relays);
        bob.import_directory(&network.publish_directory(stopped_relays).encode_file()).unwrap();
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}");
    }
}

/// Saves a text outside the first five relays of the list.
async fn save_displaced_text(network: &TestNetwork, alice: &User, bob: &User) {
    let holders = alice.save_text("bob", "hello").await;
    move_fragments(network, &holders, &get_placement(network, bob).preference_list[5..]);
}

fn add_hint(network: &TestNetwork) {
    let time = network.get_time();
    network.lock().nodes.storage.hint_time = Some(time);
}

#[tokio::test(start_paused = true)]
async fn a_full_poll_with_a_fast_clock_does_not_hide_later_hints() {
    let (network, alice, bob) = create_conversation();
    sleep(TIMEOUT).await;
    add_hint(&network);
    let bob = bob.restart_with_clock_advance(HOUR / 4);
    bob.run_poll(Routine).await;
    sleep(TIMEOUT).await;
    save_displaced_text(&network, &alice, &bob).await;
    add_hint(&network);
    sleep(HOUR / 4).await;
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_before_the_hint_of_a_displaced_message_is_incomplete() {
    let (network, alice, bob) = create_conversation();
    save_displaced_text(&network, &alice, &bob).await;
    let report = bob.run_poll(Routine).await;
    assert!(!report.is_complete || report.delivered.len() == 1, "a complete routine poll missed a saved message");
    assert_eq!(report.retry_deadline, None);
    add_hint(&network);
    let report = bob.run_poll(Routine).await;
    assert_eq!((report.delivered.len(), report.is_complete), (1, true));
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_does_not_report_a_displaced_message_as_missing_before_its_hint() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "first").await;
    bob.run_poll(Full).await;
    let holders = alice.save_text("bob", "hello").await;
    let displaced_fragments = std::mem::take(&mut network.lock().nodes.fragments);
    alice.save_text("bob", "last").await;
    assert_eq!(bob.receive_texts(Routine).await, ["last"]);
    network.lock().nodes.fragments = displaced_fragments;
    move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list[5..]);
    let report = bob.run_poll(Routine).await;
    assert_eq!((report.delivered.len(), report.missing), (1, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn false_hints_do_not_delay_a_displaced_message() {
    let (network, alice, bob) = create_conversation();
    for index in 0..20 {
        sleep(TIMEOUT).await;
        if index >= 18 {
            save_displaced_text(&network, &alice, &bob).await;
        }
        add_hint(&network);
        assert_eq!(bob.receive_texts(Routine).await.len(), usize::from(index >= 18), "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_lying_relay_does_not_widen_every_routine_poll() {
    let faults = [(StorageFault::ReportsFalseHints, 4), (StorageFault::InventsOneFragment, 5)];
    for ((fault, expected_count), rank) in itertools::iproduct!(faults, 0..3) {
        let (network, alice, bob) = create_conversation();
        // An invented fragment is a modified copy of another mailbox's.
        alice.add_contact("carol", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
        alice.save_text("carol", "hello").await;
        network.set_storage_fault(&[get_placement(&network, &bob).preference_list[rank]], fault);
        for _ in 0..20 {
            sleep(TIMEOUT).await;
            assert_eq!(bob.run_poll(Routine).await.retry_deadline, None);
        }
        let relay_count = network.lock().nodes.storage.fetched_epochs.len();
        assert_eq!(relay_count, expected_count, "{fault:?}: rank={rank}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_finds_a_displaced_message_whichever_two_first_choices_deny_its_hint() {
    for (first_rank, second_rank) in itertools::iproduct!(0..5, 0..5).filter(|(first, second)| first < second) {
        let (network, alice, bob) = create_conversation();
        sleep(TIMEOUT).await;
        save_displaced_text(&network, &alice, &bob).await;
        let mut relays = get_placement(&network, &bob).preference_list[..5].to_vec();
        relays.remove(second_rank);
        relays.remove(first_rank);
        network.set_storage_fault(&relays, StorageFault::ReportsFalseHints);
        assert_eq!(bob.receive_texts(Routine).await, ["hello"], "ranks={first_rank}, {second_rank}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_hint_reveals_a_message_with_one_displaced_and_two_lying_holders() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "hello").await;
    let relays = get_placement(&network, &bob).preference_list.clone();
    move_fragments(&network, &holders[..1], &relays[5..]);
    network.set_storage_fault(&relays[1..3], StorageFault::ReturnsEmptyPages);
    assert!(bob.receive_texts(Routine).await.is_empty());
    add_old_hint(&network);
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

/// Makes the relays report a repeated hint, after one that preceded the epoch.
fn add_old_hint(network: &TestNetwork) {
    let time = network.get_time() - DAY;
    let storage = &mut network.lock().nodes.storage;
    (storage.hint_time, storage.has_repeated_hint) = (Some(time), true);
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_after_staggered_departures_without_repair() {
    let (network, alice, bob) = create_conversation();
    for holder in alice.save_text("bob", "hello").await {
        sleep(HOUR).await;
        network.lock().faults.silent_relays.insert(holder);
        network.publish_directory(&[holder]);
    }
    assert!(!bob.run_poll(Full).await.is_complete, "a complete poll missed a message whose repair was blocked");
}

#[tokio::test(start_paused = true)]
async fn the_first_poll_receives_from_running_holders_that_were_unlisted_apart_without_repair() {
    for (mode, delay) in itertools::iproduct!([Routine, Full], [HOUR, DAY]) {
        let (network, alice, bob) = create_conversation();
        for holder in alice.save_text("bob", "hello").await {
            sleep(HOUR / 4).await;
            network.publish_directory(&[holder]);
        }
        sleep(delay).await;
        network.publish_directory(&[]);
        let report = bob.run_poll(mode).await;
        assert_eq!((report.delivered.len(), report.retry_deadline), (1, None), "{mode:?}, delay={delay:?}");
    }
}

/// The network has eight relays per phase.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "messages are left behind deferred relays")]
async fn a_catch_up_that_is_interrupted_at_its_wait_delivers_every_message() {
    let (network, alice, bob) = create_conversation();
    let genesis_directory = network.lock().nodes.directory.clone();
    let directory = network.publish_changes(|relay, _| {
        relay.activity_changes.retain(|_| genesis_directory.get_active_relays(relay.class)[..4].contains(&relay.index))
    });
    [&alice, &bob].iter().for_each(|user| user.import_directory(&directory.encode_file()).unwrap());
    crate::receive::save_daily_texts(&alice, 7).await;
    let events = bob.record_events();
    tokio::time::timeout(Duration::from_secs(5), bob.run_poll(Full)).await.ok();
    let has_waited = events.try_iter().any(|event| matches!(event, gullwing_client::Event::Waiting(_)));
    let delivered_count = bob.list_received_texts().len();
    assert!(has_waited || delivered_count == 7, "the poll was interrupted before its wait");
    assert_eq!(delivered_count, 7, "messages are left behind deferred relays");
}

/// Polls after four holders have left together, for a mailbox that was created with a clock that was an hour ahead.
async fn poll_mailbox_of_fast_clock(is_clock_set_back: bool) -> PollReport {
    let (network, alice, bob) = create_conversation();
    let mut bob = bob.restart_with_clock_advance(HOUR);
    bob.create_mailbox("new").unwrap();
    alice.add_contact("new", &bob.get_link(Some("new")).unwrap()).unwrap();
    let holders = alice.save_text("new", "hello").await;
    network.set_silent_relays(&holders);
    network.publish_directory(&holders[..4]);
    sleep(2 * HOUR).await;
    network.publish_directory(&[]);
    if is_clock_set_back {
        bob = bob.restart_with_clock_advance(Duration::ZERO);
    }
    bob.run_poll(Full).await
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_at_the_creation_of_a_mailbox_hides_no_departure() {
    assert!(!poll_mailbox_of_fast_clock(false).await.is_complete);
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_that_is_set_back_after_the_creation_of_a_mailbox_hides_no_departure() {
    let report = poll_mailbox_of_fast_clock(true).await;
    assert!(!report.is_complete, "a complete poll missed departures before the recorded creation");
}

#[tokio::test(start_paused = true)]
async fn finds_fragments_that_were_repaired_after_a_poll_without_their_holders() {
    for (mode, is_polling_meanwhile) in itertools::iproduct!([Routine, Full], [false, true]) {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.set_silent_relays(&holders);
        network.publish_directory(&holders);
        assert!(bob.run_poll(Full).await.retry_deadline.is_some());
        // Three holders return, unreachable for the recipient, and leave again after a repair.
        for (step, &holder) in holders[..3].iter().cycle().take(6).enumerate() {
            sleep(HOUR).await;
            network.publish_directory(&[holder]);
            if step == 3 {
                move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list[2..]);
            }
            if is_polling_meanwhile {
                let report = bob.run_poll(mode).await;
                assert!(report.retry_deadline.is_some() || !bob.list_received_texts().is_empty(), "step={step}");
            }
        }
        bob.run_poll(mode).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "{mode:?}, is_polling_meanwhile={is_polling_meanwhile}");
    }
}

#[tokio::test(start_paused = true)]
async fn finds_fragments_that_were_repaired_at_deferred_relays_with_a_final_response() {
    for mailbox_index in 0..6 {
        let (network, alice, bob) = create_conversation();
        let genesis_directory = network.lock().nodes.directory.clone();
        let directory = network.publish_changes(|relay, _| {
            relay
                .activity_changes
                .retain(|_| genesis_directory.get_active_relays(relay.class)[..5].contains(&relay.index))
        });
        [&alice, &bob].iter().for_each(|user| user.import_directory(&directory.encode_file()).unwrap());
        let links = Vec::from_iter((0..6).map(|index| bob.create_mailbox(&format!("mailbox-{index}")).unwrap()));
        alice.add_contact("target", &links[mailbox_index]).unwrap();
        let holders = alice.save_text("target", "hello").await;
        sleep(DAY).await;
        network.set_silent_relays(&holders);
        let directory = network.publish_directory(&holders);
        bob.import_directory(&directory.encode_file()).unwrap();
        assert!(bob.run_poll(Immediate).await.retry_deadline.is_some());
        let address = links[mailbox_index].mailbox().derive_address(&bob.network_id(), FIRST_EPOCH);
        let group = compute_placement_group(FIRST_EPOCH, &address, network.genesis.parameters.group_count);
        move_fragments(&network, &holders, &directory.get_placement(FIRST_EPOCH, group).preference_list);
        bob.suspend();
        for &holder in holders[..3].iter().cycle().take(6) {
            sleep(HOUR).await;
            bob.import_directory(&network.publish_directory(&[holder]).encode_file()).unwrap();
        }
        bob.run_poll(Full).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "mailbox_index={mailbox_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn holders_that_return_briefly_or_without_their_disks_hide_no_joint_departure() {
    for (is_before_opening, wiped_count, flapping_count) in [(true, 1, 0), (true, 2, 0), (true, 0, 1), (false, 0, 3)] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        let opening = network.genesis.parameters.calendar.get_put_opening(FIRST_EPOCH);
        let departure_time = if is_before_opening { opening - HOUR } else { network.get_time() };
        sleep(4 * HOUR).await;
        network.lock().nodes.fragments.retain(|relay, _| !holders[..wiped_count].contains(relay));
        network.set_silent_relays(&holders[wiped_count..]);
        let directory = network.publish_changes(|relay, time| {
            relay.activity_changes = vec![opening - DAY];
            let Some(index) = holders.iter().position(|&holder| holder == relay.index) else { return };
            let return_time = time - HOUR * (index as u32 + 1);
            relay.activity_changes.push(departure_time);
            relay.activity_changes.extend((index < wiped_count + flapping_count).then_some(return_time));
            relay.activity_changes.extend((index < flapping_count).then_some(return_time + Duration::from_mins(1)));
        });
        bob.import_directory(&directory.encode_file()).unwrap();
        assert!(!bob.run_poll(Full).await.is_complete, "wiped_count={wiped_count}, flapping_count={flapping_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_has_just_returned_ends_a_joint_departure_only_if_it_answers() {
    for is_silent in [true, false] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        network.publish_directory(&holders);
        sleep(HOUR).await;
        network.lock().nodes.fragments.retain(|relay, _| !holders[..2].contains(relay));
        network.publish_directory(&holders[..3]);
        network.set_silent_relays(&holders[if is_silent { 2 } else { 3 }..]);
        let report = bob.run_poll(Full).await;
        assert_eq!((report.is_complete, report.pending.is_empty()), (!is_silent, is_silent));
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_with_an_overdue_directory_reports_no_message_as_missing() {
    for (mode, is_lost) in itertools::iproduct!([Routine, Full], [false, true]) {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "first").await;
        // Its holders are behind a partition, and only a newer directory lists them.
        let fragments = std::mem::take(&mut network.lock().nodes.fragments);
        alice.save_text("bob", "second").await;
        for _ in 0..2 {
            sleep(HOUR).await;
            let report = bob.run_poll(mode).await;
            assert!(report.is_directory_overdue && report.missing.is_empty(), "mode={mode:?}: {report:?}");
        }
        if !is_lost {
            network.lock().nodes.fragments = fragments;
        }
        bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
        let report = bob.run_poll(mode).await;
        assert_eq!((report.delivered.len(), report.missing.len()), (usize::from(!is_lost), usize::from(is_lost)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_poll_names_its_cause() {
    use gullwing_client::IncompleteCause::{SilentRelays, UncertifiedExpiry, UnconfirmedDeletion, UnrepairedLoss};
    type Fault = fn(&TestNetwork, &[RelayIndex]);
    let faults: [(Fault, _); 6] = [
        (|_, _| {}, None),
        (|network, holders| network.set_silent_relays(holders), Some(SilentRelays)),
        (|network, holders| network.lock().nodes.storage.lost_stores.extend(holders), Some(UnrepairedLoss)),
        (
            |network, holders| {
                network.set_silent_relays(holders);
                network.publish_directory(holders);
            },
            Some(UnrepairedLoss),
        ),
        (
            |network, holders| network.set_storage_fault(holders, StorageFault::RefusesAcknowledgements),
            Some(UnconfirmedDeletion),
        ),
        (|network, _| network.advance_calendar(10 * DAY), Some(UncertifiedExpiry)),
    ];
    for (index, (apply_fault, expected_cause)) in faults.into_iter().enumerate() {
        let (network, alice, bob) = create_conversation();
        apply_fault(&network, &alice.save_text("bob", "hello").await);
        let report = bob.run_poll(Full).await;
        assert_eq!((report.incomplete_cause, report.is_complete), (expected_cause, index == 0), "index={index}");
    }
}
