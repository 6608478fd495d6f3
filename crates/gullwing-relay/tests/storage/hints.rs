use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use gullwing_relay::replication::wire::{Header, Message, Request, Response};
use parking_lot::Mutex;

use crate::cluster::*;
use crate::fixture::*;

/// Returns the age of the hint for the mailbox of `envelope` at each of the first five relays.
fn list_hint_ages_s(cluster: &Cluster, envelope: &Envelope) -> Vec<u16> {
    let (address, now) = (envelope.fragments[0].manifest.private.address, tokio::time::Instant::now());
    (0..5).map(|rank| cluster.relays[&rank].catch_up.hints().get_age_s(GROUP, &address, now)).collect()
}

#[tokio::test(start_paused = true)]
async fn the_first_five_relays_get_one_hint_for_what_was_stored_while_they_were_cut_off() {
    // With 200 envelopes the hint covers the whole group.
    for (envelope_count, is_other_mailbox_hinted) in [(1, false), (200, true)] {
        let (cluster, other_envelopes) = Cluster::start_with_envelopes(1).await;
        let envelopes = seal_envelopes(2, envelope_count);
        cluster.cut_links(0..5, 5..cluster.relays.len());
        for index in 0..5 {
            cluster.put_fragments(&envelopes, index, 5 + index).await;
        }
        sleep_seconds(300).await;
        cluster.cut_links(0..0, 0..0);
        sleep_seconds(200).await;
        let ages_s = list_hint_ages_s(&cluster, &envelopes[0]);
        assert!(ages_s.iter().all(|age_s| (180..=200).contains(age_s)), "ages_s={ages_s:?}");
        let ages_s = list_hint_ages_s(&cluster, &other_envelopes[0]);
        assert!(ages_s.iter().all(|&age_s| (age_s <= 200) == is_other_mailbox_hinted), "ages_s={ages_s:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn envelopes_that_a_routine_poll_would_miss_are_hinted_within_two_seconds() {
    let (cluster, _) = Cluster::start_with_envelopes(1).await;
    sleep_seconds(100).await;
    for seed in 2..16 {
        let envelopes = seal_envelopes(seed, 1);
        for index in 0..5 {
            cluster.put_fragments(&envelopes, index, 3 + index).await;
        }
        sleep_seconds(2).await;
        let ages_s = list_hint_ages_s(&cluster, &envelopes[0]);
        // The first regular round, within 10 s, starts the urgent ones.
        assert!(seed < 8 || ages_s.iter().all(|&age_s| age_s <= 2), "seed={seed}, ages_s={ages_s:?}");
    }
}

/// Returns a cluster with one envelope on the first five relays, and `displaced_count` of another mailbox whose
/// index 4 is at rank 7.
async fn start_with_displaced_envelopes(displaced_count: usize) -> (Cluster, Envelope, Envelope) {
    let (cluster, mut envelopes) = Cluster::start_with_envelopes(1).await;
    let mut displaced_envelopes = seal_envelopes(2, displaced_count);
    for (index, rank) in [0, 1, 2, 3, 7].into_iter().enumerate() {
        cluster.put_fragments(&displaced_envelopes, index, rank).await;
    }
    sleep_seconds(100).await;
    (cluster, envelopes.remove(0), displaced_envelopes.remove(0))
}

async fn restart_relay(cluster: &mut Cluster, rank: usize) {
    let disk = cluster.stop_relay(rank);
    cluster.start_relay(rank, disk).await;
    sleep_seconds(5).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_relay_has_hints_only_for_the_displaced_mailboxes() {
    // With 200 envelopes the hint covers the whole group.
    for (displaced_count, expected_other_age_s) in [(1, u16::MAX), (200, 5)] {
        let (mut cluster, other_envelope, envelope) = start_with_displaced_envelopes(displaced_count).await;
        restart_relay(&mut cluster, 0).await;
        assert_eq!(list_hint_ages_s(&cluster, &envelope)[0], 5);
        assert_eq!(list_hint_ages_s(&cluster, &other_envelope)[0], expected_other_age_s);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_counts_as_a_hint_while_an_active_member_has_not_answered() {
    let (mut cluster, other_envelope, envelope) = start_with_displaced_envelopes(1).await;
    cluster.cut_links(0..1, 7..8);
    restart_relay(&mut cluster, 0).await;
    assert_eq!([&envelope, &other_envelope].map(|envelope| list_hint_ages_s(&cluster, envelope)[0]), [5, 5]);
    cluster.cut_links(0..0, 0..0);
    sleep_seconds(15).await;
    assert_eq!([&envelope, &other_envelope].map(|envelope| list_hint_ages_s(&cluster, envelope)[0]), [20, u16::MAX]);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_relay_gets_the_hints_of_a_member_that_was_inactive() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    cluster.put_fragments(&envelopes, 0, 7).await;
    sleep_seconds(100).await;
    cluster.cut_links(0..7, 7..8);
    cluster.toggle_activity(7).await;
    restart_relay(&mut cluster, 0).await;
    sleep_seconds(300).await;
    assert_eq!(list_hint_ages_s(&cluster, &envelopes[0])[0], u16::MAX);
    cluster.cut_links(0..0, 0..0);
    cluster.toggle_activity(7).await;
    sleep_seconds(5).await;
    assert_eq!(list_hint_ages_s(&cluster, &envelopes[0])[0], 310);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_five_relays_may_list_the_displaced_mailboxes() {
    let (cluster, _, envelope) = start_with_displaced_envelopes(1).await;
    let responses = Arc::new(Mutex::new(BTreeMap::new()));
    let recorded_responses = Arc::clone(&responses);
    cluster.set_filter(move |_, receiver, message| {
        if let Message::Response { id: 0, response } = message {
            recorded_responses.lock().insert(receiver, response.clone());
        }
        true
    });
    let request = Message::Request { id: 0, group: GROUP, request: Request::ListHints };
    for rank in [4, 5] {
        cluster.inject_packet(rank, 7, pack_messages(Header::default(), slice::from_ref(&request)).remove(0)).await;
    }
    sleep_seconds(1).await;
    let expected_hints = Response::Hints(Some(vec![(&envelope.address).into()]));
    assert_eq!(*responses.lock(), BTreeMap::from([(4, expected_hints), (5, Response::Refused)]));
}

#[tokio::test(start_paused = true)]
async fn a_fragment_is_hinted_however_long_its_commit_takes() {
    for (rank, commit_duration_s) in itertools::iproduct!([5, 7], [0, 3, 13, 25, 300]) {
        let (cluster, _) = Cluster::start_with_envelopes(1).await;
        // An earlier fragment gives the holder its targets.
        cluster.put_fragments(&seal_envelopes(2, 1), 0, rank).await;
        sleep_seconds(200).await;
        let envelopes = seal_envelopes(3, 1);
        cluster.relays[&rank].disk.set_sync_latency(std::time::Duration::from_secs(commit_duration_s));
        cluster.put_fragments(&envelopes, 0, rank).await;
        sleep_seconds(11).await;
        let ages_s = list_hint_ages_s(&cluster, &envelopes[0]);
        let case = format!("rank={rank}, commit_duration_s={commit_duration_s}, ages_s={ages_s:?}");
        assert!(ages_s.iter().all(|&age_s| u64::from(age_s) <= 11 + commit_duration_s), "{case}");
    }
}
