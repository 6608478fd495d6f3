//! Relays that lie, emulated by rewriting their messages.

use std::sync::Arc;

use gullwing_protocol::repair::combine_terms;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use gullwing_relay::replication::wire::{Header, Message, Request, Response, Summary, TermRequest};
use gullwing_relay::store::{Digest, Grant, Inventory, KeyRange};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;

const REQUEST_ID: u32 = 7;

fn rewrite_responses(cluster: &Cluster, rank: usize, mut rewrite_response: impl FnMut(&mut Response) + Send + 'static) {
    cluster.set_filter(move |sender, _, message| {
        if let Message::Response { response, .. } = message
            && sender == rank
        {
            rewrite_response(response);
        }
        true
    });
}

fn corrupt_terms(cluster: &Cluster, rank: usize) {
    rewrite_responses(cluster, rank, |response| match response {
        Response::Term(term) => term[0] ^= 1,
        Response::Manifest(manifest) => manifest.private.address.0[0] ^= 1,
        _ => {}
    });
}

/// Asks `helpers`, each a rank and an index, for `missing_index` as the relay at `rank`, whose store never admits to
/// the result. Returns whether that yields the shard. Until the filter is replaced, no honest repair succeeds.
async fn obtain_shard(
    cluster: &Cluster,
    rank: usize,
    envelope: &Envelope,
    missing_index: u8,
    helpers: [(usize, u8); 3],
) -> bool {
    let terms = Arc::new(Mutex::new(Vec::new()));
    let received_terms = Arc::clone(&terms);
    cluster.set_filter(move |_, _, message| {
        if let Message::Response { id: REQUEST_ID, response: Response::Term(term) } = message {
            received_terms.lock().push(term.clone());
        }
        !matches!(message, Message::Request { request: Request::GetTerm(_), .. })
    });
    let request = Request::GetTerm(TermRequest {
        key: envelope.get_key(),
        missing_index,
        helpers: helpers.map(|(rank, index)| (get_ranked_relay(rank), index)).into(),
        nonce: [0; 16],
        overrides_claims: true,
        is_dry_run: false,
    });
    let packet =
        pack_messages(Header::default(), &[Message::Request { id: REQUEST_ID, group: GROUP, request }]).remove(0);
    for (helper, _) in helpers {
        cluster.inject_packet(rank, helper, packet.clone()).await;
    }
    sleep_seconds(3).await;
    combine_terms(GENESIS.parameters.coding, &terms.lock()) == envelope.fragments[usize::from(missing_index)].data
}

#[tokio::test(start_paused = true)]
async fn a_requester_obtains_only_one_index_and_only_a_missing_one() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let (envelope, helpers) = (&envelopes[0], [(2, 2), (3, 3), (4, 4)]);
    assert!(!obtain_shard(&cluster, 9, envelope, 0, helpers).await, "index 0 is not missing");
    cluster.stop_relay(0);
    cluster.stop_relay(1);
    assert!(!obtain_shard(&cluster, 10, envelope, 0, helpers).await, "rank 10 is not a member");
    assert!(obtain_shard(&cluster, 9, envelope, 0, helpers).await);
    for rank in 2..5 {
        let disk = cluster.stop_relay(rank);
        cluster.start_relay(rank, disk).await;
    }
    assert!(!obtain_shard(&cluster, 9, envelope, 1, helpers).await, "rank 9 has had index 0");
    assert!(obtain_shard(&cluster, 8, envelope, 1, helpers).await);
}

#[tokio::test(start_paused = true)]
async fn a_requester_that_reaches_both_sides_of_a_partition_obtains_one_index() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let (envelope, sides) = (&envelopes[0], [[(0, 0), (1, 1), (2, 2)], [(3, 3), (4, 4), (5, 2)]]);
    cluster.put_fragments(&envelopes, 2, 5).await;
    cluster.relays[&9].disk.set_capacity(Some(0));
    cluster.cut_links(0..3, 3..9);
    assert!(!obtain_shard(&cluster, 9, envelope, 3, sides[0]).await);
    assert!(obtain_shard(&cluster, 9, envelope, 0, sides[1]).await);
    sleep_seconds(600).await;
    assert!(!obtain_shard(&cluster, 9, envelope, 3, sides[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_false_reservation_delays_only_a_takeover_and_only_for_a_time() {
    for (full_rank, expected_rank, delay_s) in [(6, 5, 0), (5, 6, 200)] {
        let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
        cluster.relays[&full_rank].disk.set_capacity(Some(0));
        rewrite_responses(&cluster, 1, |response| {
            if let Response::Holding { reserved_mask, .. } = response {
                *reserved_mask = u16::MAX;
            }
        });
        cluster.remove_relay(0).await;
        sleep_seconds(delay_s).await;
        cluster.assert_holders(&envelopes, &[1, 2, 3, 4, expected_rank]);
    }
}

async fn obtain_manifest(cluster: &Cluster, rank: usize, holder_rank: usize, envelope: &Envelope) -> bool {
    let has_manifest = Arc::new(Mutex::new(false));
    let result = Arc::clone(&has_manifest);
    cluster.set_filter(move |_, _, message| {
        *result.lock() |= matches!(message, Message::Response { id: REQUEST_ID, response: Response::Manifest(_) });
        !matches!(message, Message::Request { request: Request::GetTerm(_), .. })
    });
    let message = Message::Request { id: REQUEST_ID, group: GROUP, request: Request::GetManifest(envelope.get_key()) };
    cluster.inject_packet(rank, holder_rank, pack_messages(Header::default(), &[message]).remove(0)).await;
    sleep_seconds(1).await;
    *has_manifest.lock()
}

#[tokio::test(start_paused = true)]
async fn a_member_obtains_a_manifest_only_after_a_granted_repair() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    assert!(!obtain_manifest(&cluster, 9, 2, &envelopes[0]).await);
    cluster.stop_relay(0);
    assert!(obtain_shard(&cluster, 9, &envelopes[0], 0, [(2, 2), (3, 3), (4, 4)]).await);
    assert!(obtain_manifest(&cluster, 9, 2, &envelopes[0]).await);
    assert!(!obtain_manifest(&cluster, 8, 2, &envelopes[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_grant_outlives_the_helpers_that_made_it() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.relays[&9].disk.set_capacity(Some(0));
    cluster.stop_relay(0);
    assert!(obtain_shard(&cluster, 9, &envelopes[0], 0, [(2, 2), (3, 3), (4, 4)]).await);
    cluster.set_filter(|_, _, _| true);
    cluster.toggle_activity(0).await;
    for rank in 1..5 {
        cluster.remove_relay(rank).await;
    }
    let mut holders = Vec::from_iter(cluster.find_holders(&envelopes[0]));
    holders.retain(|&(_, index)| index != 0);
    let (lost_rank, lost_index) = holders.pop().unwrap();
    cluster.stop_relay(lost_rank);
    let helpers = holders.try_into().unwrap();
    assert!(!obtain_shard(&cluster, 9, &envelopes[0], lost_index, helpers).await);
    assert!(obtain_shard(&cluster, 14, &envelopes[0], lost_index, helpers).await);
}

#[tokio::test(start_paused = true)]
async fn repairs_around_a_helper_that_sends_wrong_terms() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(50).await;
    corrupt_terms(&cluster, 1);
    cluster.remove_relay(0).await;
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5));
}

#[tokio::test(start_paused = true)]
async fn replaces_a_holder_that_claims_fragments_which_it_cannot_produce() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(50).await;
    sleep_seconds(3600).await;
    assert!(cluster.read_counter("repair_sent_bytes") > 0 && cluster.read_counter("failed_possession_audits") == 0);
    corrupt_terms(&cluster, 1);
    sleep_seconds(3600).await;
    assert_eq!(cluster.read_counter("repaired_fragments"), 50);
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[1]) == 5));
}

#[tokio::test(start_paused = true)]
async fn repairs_although_a_member_cancels_the_missing_digest() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(50).await;
    let missing_digest = cluster.relays[&0].store.replica().compute_digest(GROUP, Inventory::Fragments, KeyRange::ALL);
    rewrite_responses(&cluster, 9, move |response| {
        if let Response::Summary(summary) = response {
            summary.fragments.sum = missing_digest.sum;
        }
    });
    cluster.remove_relay(0).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn repairs_although_a_member_claims_the_missing_index_when_probed() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(10).await;
    // If it could take over the repair, its claim would become true.
    cluster.relays[&9].disk.set_capacity(Some(0));
    let mut probe_ids = std::collections::BTreeSet::new();
    cluster.set_filter(move |sender, receiver, message| {
        if let (9, Message::Request { id, request: Request::ProbeEnvelope(_), .. }) = (receiver, &*message) {
            probe_ids.insert((sender, *id));
        } else if let (9, Message::Response { id, response }) = (sender, message)
            && probe_ids.contains(&(receiver, *id))
        {
            *response = Response::Holding {
                index: 0,
                index_mask: 1,
                grants: Vec::new(),
                tentative_grants: Vec::new(),
                reserved_mask: 0,
            };
        }
        true
    });
    cluster.remove_relay(0).await;
    sleep_seconds(180).await;
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[9]) == 5));
}

#[tokio::test(start_paused = true)]
async fn repairs_although_two_members_fail_their_listings_in_turn() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(10).await;
    let mut summary_counts = std::collections::BTreeMap::<_, usize>::new();
    cluster.set_filter(move |sender, receiver, message| {
        if let (5 | 6, Message::Response { response, .. }) = (sender, message) {
            let summary_count = summary_counts.entry((sender, receiver)).or_default();
            match response {
                Response::Summary(summary) => (summary.fragments.count, *summary_count) = (1, *summary_count + 1),
                Response::Fragments(_) if *summary_count % 2 == sender % 2 => *response = Response::Refused,
                _ => {}
            }
        }
        true
    });
    (5..7).for_each(|rank| cluster.relays[&rank].disk.set_capacity(Some(0)));
    cluster.remove_relay(0).await;
    sleep_seconds(120).await;
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[5, 6]) == 5));
}

#[tokio::test(start_paused = true)]
async fn repairs_although_two_members_report_a_new_suspect_in_every_round() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(10).await;
    let mut summary_counts = std::collections::BTreeMap::<_, usize>::new();
    cluster.set_filter(move |sender, receiver, message| {
        if let (8 | 9, Message::Response { response: Response::Summary(summary), .. }) = (sender, message) {
            let summary_count = summary_counts.entry((sender, receiver)).or_default();
            *summary_count += 1;
            summary.suspects = vec![get_ranked_relay(8 + *summary_count % 2)];
        }
        true
    });
    (8..10).for_each(|rank| cluster.relays[&rank].disk.set_capacity(Some(0)));
    cluster.remove_relay(0).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
    let previous_count = cluster.read_counter("replication_rounds");
    sleep_seconds(600).await;
    let round_count = cluster.read_counter("replication_rounds") - previous_count;
    assert!(round_count <= 100, "round_count={round_count}");
}

#[tokio::test(start_paused = true)]
async fn forged_tombstones_are_neither_obeyed_nor_forwarded() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(12).await;
    let forgeries: Vec<_> = envelopes.iter().map(|envelope| envelope.forge_tombstone(1)).collect();
    let mut rng = StdRng::seed_from_u64(0);
    rewrite_responses(&cluster, 0, move |response| match response {
        Response::Summary(Summary { tombstones, .. }) => *tombstones = Digest { count: 13, sum: rng.random() },
        Response::Tombstones(tombstones) => {
            *tombstones = forgeries.clone();
            tombstones.push(Tombstone { target: TombstoneTarget(rng.random()), signature: Signature([0; 64]) });
        }
        _ => {}
    });
    let disk = cluster.remove_relay(1).await;
    cluster.assert_holders(&envelopes, &[0, 2, 3, 4, 5]);
    cluster.acknowledge_envelopes(&envelopes, &[2, 3, 4]).await;
    for rank in 2..10 {
        cluster.remove_relay(rank).await;
    }
    assert_eq!(cluster.relays[&10].store.replica().list_tombstones(GROUP, KeyRange::ALL, 99).unwrap().len(), 12);
    cluster.start_relay(1, disk).await;
    sleep_seconds(5).await;
    cluster.assert_holders(&envelopes, &[]);
}

#[tokio::test(start_paused = true)]
async fn a_helper_that_finds_a_tombstone_erases_the_fragment_from_its_files() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.acknowledge_envelopes(&envelopes, &[0]).await;
    assert!(!obtain_shard(&cluster, 9, &envelopes[0], 0, [(2, 2), (3, 3), (4, 4)]).await);
    for rank in 2..5 {
        assert!(!contains_part_of(&cluster.relays[&rank].disk, &envelopes[0].address.0), "rank {rank}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a relay obtained a second index")]
async fn a_relay_that_conceals_its_fragment_obtains_no_second_index() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    cluster.put_envelopes(&envelopes).await;
    // Rank 4 keeps its disk with index 4, and answers from an empty one.
    let concealed_store = open_store(&cluster.stop_relay(4)).await;
    cluster.start_relay(4, Default::default()).await;
    cluster.stop_relay(0);
    assert_eq!(read_mailbox(&concealed_store, &envelopes[0].address).fragments, envelopes[0].fragments[4..]);
    let has_index_0 = obtain_shard(&cluster, 4, &envelopes[0], 0, [(1, 1), (2, 2), (3, 3)]).await;
    assert!(!has_index_0, "a relay obtained a second index");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "false grants blocked the repair")]
async fn two_colluding_operators_cannot_block_a_repair() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let build_grant = |rank| {
        let operator = GENESIS.directory.relays[get_ranked_relay(rank).0 as usize].operator;
        Grant::new((&envelopes[0].id).into(), &operator, 4)
    };
    let false_grants: Vec<_> = (5..12).map(build_grant).collect();
    cluster.set_filter(move |sender, _, message| {
        if let Message::Response { response: Response::Holding { grants, .. }, .. } = message
            && [1, 2].contains(&sender)
        {
            grants.clone_from(&false_grants);
        }
        true
    });
    cluster.remove_relay(0).await;
    sleep_seconds(600).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5, "false grants blocked the repair");
}
