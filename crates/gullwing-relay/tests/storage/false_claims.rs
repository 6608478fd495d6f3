//! A member that chooses, for each message and receiver, which index of a token it claims.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_relay::replication::wire::{Message, Request, Response};
use gullwing_relay::store::{EnvelopeKey, InventoryEntry};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::*;
use crate::fixture::*;

const LYING_RANK: usize = 9;
/// The longest time from a request for a term until the response to the probe that it causes.
const TERM_PROBE_DELAY: Duration = Duration::from_millis(100);

/// What the lying member knows when it answers about one token.
struct Query {
    is_listing: bool,
    /// The index that the asking relay has.
    receiver_index: Option<u8>,
    /// The index of the term that the asking relay is about to compute.
    requested_index: Option<u8>,
    /// An index that no honest relay has. If there are several, it differs between the receivers.
    missing_index: Option<u8>,
    /// Whether a summary has named the token, so that a claim can be detected.
    is_reported: bool,
}

type Strategy = fn(&Query) -> Option<u8>;
type Holders = BTreeMap<EnvelopeKey, BTreeMap<usize, u8>>;

fn install_byzantine_member(cluster: &Cluster, holders: Arc<Mutex<Holders>>, strategy: Strategy) {
    let (mut requests, mut requested_indexes) = (BTreeMap::new(), BTreeMap::new());
    let (mut digest_sums, mut reported_keys) = (BTreeMap::new(), BTreeSet::new());
    cluster.set_filter(move |sender, receiver, message| {
        let (id, response) = match message {
            Message::Request { id, request, .. } => {
                if let Request::GetTerm(term) = request {
                    requested_indexes.insert((receiver, term.key), (term.missing_index, Instant::now()));
                }
                if receiver == LYING_RANK {
                    requests.insert((sender, *id), request.clone());
                }
                // If it took over a repair, its claim would become true.
                return sender != LYING_RANK;
            }
            Message::Response { id, response } => (*id, response),
        };
        if sender != LYING_RANK {
            if let Response::Summary(summary) = response {
                digest_sums.insert(sender, summary.fragments.sum);
                reported_keys.extend(summary.gaps.iter().map(|gap| gap.key));
            }
            return true;
        }
        let holders = holders.lock();
        let select_claim = |key: EnvelopeKey, is_listing: bool| {
            let missing = Vec::from_iter((0..5).filter(|index| !holders[&key].values().any(|held| held == index)));
            strategy(&Query {
                is_listing,
                receiver_index: holders[&key].get(&receiver).copied(),
                requested_index: requested_indexes
                    .get(&(receiver, key))
                    .filter(|(_, time)| !is_listing && time.elapsed() < TERM_PROBE_DELAY)
                    .map(|&(index, _)| index),
                missing_index: receiver.checked_rem(missing.len()).map(|position| missing[position]),
                is_reported: reported_keys.contains(&key),
            })
        };
        match (requests.remove(&(receiver, id)), response) {
            (Some(Request::ProbeEnvelope(key)), response) => {
                if let Some(index) = select_claim(key, false) {
                    let (grants, tentative_grants) = Default::default();
                    *response =
                        Response::Holding { index, index_mask: 1 << index, grants, tentative_grants, reserved_mask: 0 };
                }
            }
            (_, Response::Fragments(entries)) => {
                let build_entry = |&key| Some(InventoryEntry { key, index: select_claim(key, true)?, age_s: 255 });
                *entries = holders.keys().filter_map(build_entry).collect();
            }
            (_, Response::Summary(summary)) => {
                digest_sums.retain(|rank, _| holders.values().any(|indexes| indexes.contains_key(rank)));
                summary.fragments.count = holders.len() as u32;
                summary.fragments.sum = digest_sums.values().fold(0, |sum: u64, other| sum.wrapping_sub(*other));
            }
            _ => {}
        }
        true
    });
}

/// Lets three holders depart, `interval_s` apart. Returns the fewest honest indexes of an envelope after each interval.
async fn count_surviving_indexes(strategy: Strategy, interval_s: u64) -> Vec<usize> {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(40).await;
    let list_holders = |cluster: &Cluster| -> Holders {
        envelopes.iter().map(|envelope: &Envelope| (envelope.get_key(), cluster.find_holders(envelope))).collect()
    };
    let holders = Arc::new(Mutex::new(list_holders(&cluster)));
    install_byzantine_member(&cluster, Arc::clone(&holders), strategy);
    let mut index_counts = Vec::new();
    for rank in 0..3 {
        cluster.stop_relay(rank);
        for elapsed_s in (0..interval_s).step_by(5) {
            *holders.lock() = list_holders(&cluster);
            if elapsed_s == 90 {
                cluster.toggle_activity(rank).await;
            }
            sleep_seconds(5).await;
        }
        index_counts.extend(envelopes.iter().map(|envelope| cluster.count_indexes(envelope, &[LYING_RANK])).min());
    }
    index_counts
}

#[tokio::test(start_paused = true)]
async fn repairs_although_a_member_claims_each_requested_index_towards_helpers() {
    assert_eq!(count_surviving_indexes(|query| query.requested_index, 360).await, [5, 5, 5]);
}

#[tokio::test(start_paused = true)]
async fn repairs_although_a_member_lies_only_in_the_probes_of_candidates() {
    let strategy: Strategy =
        |query| query.missing_index.filter(|_| query.receiver_index.is_none() && !query.is_listing);
    assert_eq!(count_surviving_indexes(strategy, 360).await, [5, 5, 5]);
}

#[tokio::test(start_paused = true)]
async fn repairs_although_a_member_lies_in_every_response_to_candidates() {
    let strategy: Strategy = |query| query.missing_index.filter(|_| query.receiver_index.is_none());
    assert_eq!(count_surviving_indexes(strategy, 360).await, [5, 5, 5]);
}

#[tokio::test(start_paused = true)]
async fn repairs_although_a_member_lists_the_missing_index_and_claims_the_index_of_each_auditor() {
    let strategy: Strategy = |query| match query.is_listing {
        true => query.missing_index,
        false => query.requested_index.or(query.receiver_index).or(query.missing_index),
    };
    assert_eq!(count_surviving_indexes(strategy, 3600).await, [5, 5, 5]);
}

/// No rule can do better, since a member can also obtain one index honestly and withhold it from the recipient.
#[tokio::test(start_paused = true)]
async fn a_member_that_evades_detection_withholds_at_most_one_index() {
    let strategy: Strategy = |query| query.requested_index.or(query.missing_index).filter(|_| !query.is_reported);
    let index_counts = count_surviving_indexes(strategy, 180).await;
    assert!(index_counts.iter().all(|&count| count >= 4), "index_counts={index_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn the_only_candidate_repairs_although_no_other_relay_hears_the_false_claim() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    for rank in [6, 7, 8, 0] {
        sleep_seconds(120).await;
        cluster.stop_relay(rank);
    }
    let holders = Holders::from([(envelopes[0].get_key(), cluster.find_holders(&envelopes[0]))]);
    let strategy: Strategy = |query| query.missing_index.filter(|_| query.receiver_index.is_none());
    install_byzantine_member(&cluster, Arc::new(Mutex::new(holders)), strategy);
    sleep_seconds(360).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

/// Collects the suspects of all later summaries, and prevents all repairs for `blocked_duration_s`.
fn record_suspects(cluster: &Cluster, blocked_duration_s: u64) -> Arc<Mutex<BTreeSet<RelayIndex>>> {
    let (suspects, end) =
        (Arc::new(Mutex::new(BTreeSet::new())), Instant::now() + Duration::from_secs(blocked_duration_s));
    let reported_suspects = Arc::clone(&suspects);
    cluster.set_filter(move |_, _, message| {
        match message {
            Message::Response { response: Response::Summary(summary), .. } => {
                reported_suspects.lock().extend(summary.suspects.iter().copied())
            }
            Message::Request { request: Request::GetTerm(term), .. } if Instant::now() < end => term.helpers.clear(),
            _ => {}
        }
        true
    });
    suspects
}

#[tokio::test(start_paused = true)]
async fn nobody_suspects_the_holder_of_another_envelope_of_the_token() {
    let (cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    let suspects = record_suspects(&cluster, 600);
    cluster.put_fragments(&[envelopes[0].reuse_token(1)], 0, 0).await;
    for index in 2..5 {
        cluster.put_fragments(&envelopes, index, index).await;
    }
    sleep_seconds(600).await;
    assert_eq!(*suspects.lock(), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn nobody_suspects_a_holder_that_the_directory_lists_as_inactive() {
    let (mut cluster, _) = Cluster::start_with_envelopes(1).await;
    let suspects = record_suspects(&cluster, 600);
    cluster.toggle_activity(0).await;
    sleep_seconds(600).await;
    assert_eq!(*suspects.lock(), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn holders_that_have_stopped_scanning_withdraw_their_gaps() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let suspects = record_suspects(&cluster, 310);
    cluster.remove_relay(4).await;
    sleep_seconds(180).await;
    cluster.toggle_activity(0).await;
    cluster.toggle_activity(1).await;
    sleep_seconds(600).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[0, 1]), 5);
    assert_eq!(*suspects.lock(), BTreeSet::new());
}
