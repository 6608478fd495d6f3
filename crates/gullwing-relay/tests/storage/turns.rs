//! Anti-entropy among relays that store many groups, and so share their rounds.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use gullwing_relay::replication::wire::{Message, Request, Response};
use gullwing_relay::store::{Inventory, KeyRange};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::*;
use crate::fixture::*;

const RELAY_COUNT: usize = 14;
const GROUP_COUNT: u32 = 12;
/// The envelopes of each group that are stored at the start. The first nine also have a hedged put.
const STORED_COUNT: usize = 24;

/// Returns the cluster and each group's `envelope_count` envelopes, of which the first `stored_count` are stored. Every
/// member of every group has a fragment.
async fn start_cluster(seed: u64, envelope_count: usize, stored_count: usize) -> (Cluster, Vec<Vec<Envelope>>) {
    let cluster = Cluster::start_with_groups(RELAY_COUNT, GROUP_COUNT, seed).await;
    let groups = seal_group_envelopes(GROUP_COUNT, envelope_count);
    for envelopes in &groups {
        put_at_first_choices(&cluster, &envelopes[..stored_count]).await;
        for (envelope, &rank) in envelopes.iter().zip(&cluster.list_group_ranks(envelopes[0].get_group())[5..]) {
            cluster.put_fragments(slice::from_ref(envelope), 4, rank).await;
        }
    }
    sleep_seconds(300 + seed * 7).await;
    (cluster, groups)
}

async fn put_at_first_choices(cluster: &Cluster, envelopes: &[Envelope]) {
    for (index, rank) in cluster.list_group_ranks(envelopes[0].get_group()).into_iter().take(5).enumerate() {
        cluster.put_fragments(envelopes, index, rank).await;
    }
}

/// Returns the seconds until `condition` holds.
async fn measure_delay_s(condition: impl Fn() -> bool) -> u64 {
    for delay_s in 0..3600 {
        if condition() {
            return delay_s;
        }
        sleep_seconds(1).await;
    }
    panic!("the condition did not hold within an hour");
}

/// Returns the requests and responses per group and minute, in all and by kind of request. With `has_traffic`, each
/// group gets a put and a deletion every 30 s.
async fn count_messages(has_traffic: bool) -> (f64, BTreeMap<String, f64>) {
    const MINUTE_COUNT: usize = 64;
    let envelope_count = STORED_COUNT + 2 * MINUTE_COUNT * usize::from(has_traffic);
    let (cluster, groups) = start_cluster(get_test_seed(), envelope_count, STORED_COUNT).await;
    let counts = Arc::new(Mutex::new(BTreeMap::<String, f64>::new()));
    let recorded_counts = Arc::clone(&counts);
    cluster.set_filter(move |_, _, message| {
        if let Message::Request { request, .. } = message {
            let count = 2.0 / (GROUP_COUNT as f64 * MINUTE_COUNT as f64);
            *recorded_counts.lock().entry(get_request_kind(request)).or_default() += count;
        }
        true
    });
    for position in STORED_COUNT..STORED_COUNT + 2 * MINUTE_COUNT {
        for envelopes in groups.iter().filter(|_| has_traffic) {
            put_at_first_choices(&cluster, &envelopes[position..=position]).await;
            let ranks = cluster.list_group_ranks(envelopes[0].get_group());
            cluster.acknowledge_envelopes(&envelopes[position - 1..position], &ranks[..5]).await;
        }
        sleep_seconds(30).await;
    }
    let counts = counts.lock().clone();
    (counts.values().sum(), counts)
}

/// Cuts one relay off for `outage_s`. Only the first six relays of each group have fragments, and each group gets a put
/// every 5 s. Returns the requests of each kind per group in the 3 minutes from the cut, for the groups in which that relay
/// is among the first five, and for the others.
async fn count_outage_requests(seed: u64, outage_s: u64) -> [BTreeMap<String, f64>; 2] {
    const PUT_COUNT: usize = 36;
    let cluster = Cluster::start_with_groups(RELAY_COUNT, GROUP_COUNT, seed).await;
    let groups = seal_group_envelopes(GROUP_COUNT, STORED_COUNT + PUT_COUNT);
    for envelopes in &groups {
        put_at_first_choices(&cluster, &envelopes[1..STORED_COUNT]).await;
        let ranks = cluster.list_group_ranks(envelopes[0].get_group());
        for (index, rank) in [0, 1, 2, 3, 5].into_iter().enumerate() {
            cluster.put_fragments(&envelopes[..1], index, ranks[rank]).await;
        }
    }
    sleep_seconds(300 + seed * 7).await;
    let find_class = |envelopes: &Vec<Envelope>| {
        let group = envelopes[0].get_group();
        (group, usize::from(!cluster.list_group_ranks(group)[..5].contains(&0)))
    };
    let classes: BTreeMap<_, _> = groups.iter().map(find_class).collect();
    let counts = Arc::new(Mutex::new([BTreeMap::<String, f64>::new(), BTreeMap::new()]));
    let (recorded_counts, end_time) = (Arc::clone(&counts), Instant::now() + Duration::from_secs(outage_s));
    cluster.set_filter(move |sender, receiver, message| {
        let is_cut_off = Instant::now() < end_time;
        if let Message::Request { request, group, .. } = message
            && sender != 0
        {
            let class = classes[&group.group];
            let group_count = classes.values().filter(|&&other| other == class).count();
            *recorded_counts.lock()[class].entry(get_request_kind(request)).or_default() += 1.0 / group_count as f64;
        }
        !is_cut_off || (sender != 0 && receiver != 0)
    });
    for position in STORED_COUNT..STORED_COUNT + PUT_COUNT {
        for envelopes in &groups {
            let ranks = cluster.list_group_ranks(envelopes[0].get_group()).into_iter();
            for (index, rank) in ranks.filter(|&rank| rank != 0 || Instant::now() >= end_time).take(5).enumerate() {
                cluster.put_fragments(&envelopes[position..=position], index, rank).await;
            }
        }
        sleep_seconds(5).await;
    }
    counts.lock().clone()
}

fn get_request_kind(request: &Request) -> String {
    format!("{request:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement: see docs/replication.md"]
async fn measure_outage() {
    for outage_s in [0, 20, 35, 60, 180] {
        let mut totals = [BTreeMap::<String, f64>::new(), BTreeMap::new()];
        for seed in 0..8 {
            for (total, counts) in totals.iter_mut().zip(count_outage_requests(seed, outage_s).await) {
                counts.into_iter().for_each(|(kind, count)| *total.entry(kind).or_default() += count / 8.0);
            }
        }
        for (name, counts) in ["holder", "other member"].into_iter().zip(totals) {
            println!("outage_s={outage_s}, {name}: {:.0} requests, {counts:.0?}", counts.values().sum::<f64>());
        }
    }
}

/// Returns the seconds from a departure, which the directory never shows, until every envelope has five indexes.
async fn measure_repair_s(seed: u64) -> u64 {
    let (mut cluster, groups) = start_cluster(seed, STORED_COUNT, STORED_COUNT).await;
    cluster.stop_relay(cluster.list_group_ranks(GROUP.group)[seed as usize % 5]);
    measure_delay_s(|| groups.iter().flatten().all(|envelope| cluster.count_indexes(envelope, &[]) == 5)).await
}

/// Cuts four relays off for `partition_s`, and at its start deletes envelopes with a hedged put at the other first
/// choices. Returns the seconds from its end until no fragment remains.
async fn measure_deletion_s(seed: u64, stored_count: usize, partition_s: u64) -> u64 {
    let (cluster, groups) = start_cluster(seed, stored_count, stored_count).await;
    cluster.cut_links(0..4, 4..RELAY_COUNT);
    for envelopes in &groups {
        let ranks = cluster.list_group_ranks(envelopes[0].get_group()).into_iter().take(5).filter(|&rank| rank >= 4);
        cluster.acknowledge_envelopes(&envelopes[..3], &Vec::from_iter(ranks)).await;
    }
    sleep_seconds(partition_s).await;
    cluster.cut_links(0..0, 0..0);
    let deleted_envelopes = groups.iter().flat_map(|envelopes| &envelopes[..3]);
    measure_delay_s(|| deleted_envelopes.clone().all(|envelope| cluster.find_holders(envelope).is_empty())).await
}

#[tokio::test(start_paused = true)]
async fn a_settled_group_costs_a_fleet_under_100_000_messages_a_second() {
    let (count, counts) = count_messages(false).await;
    assert!(count * 8.0 * 8192.0 / 60.0 < 100_000.0, "counts={counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_seconds_late_for_minutes_causes_few_further_packets() {
    let mut packet_counts = Vec::new();
    for delay_s in [0, 1, 3, 6] {
        let mut packet_count = 0;
        for seed in 0..4 {
            let (cluster, _) = start_cluster(seed, STORED_COUNT, STORED_COUNT).await;
            let initial_count = cluster.read_counter("replication_sent_packets");
            for delay_s in [delay_s, 0] {
                cluster.set_sender_delay(0, Duration::from_secs(delay_s));
                sleep_seconds(120).await;
            }
            packet_count += cluster.read_counter("replication_sent_packets") - initial_count;
        }
        packet_counts.push(packet_count);
    }
    assert!(packet_counts.iter().all(|&count| count < packet_counts[0] * 3 / 2), "packet_counts={packet_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_departure_is_repaired_in_every_group_within_a_minute() {
    for seed in 0..5 {
        let delay_s = measure_repair_s(seed).await;
        assert!(delay_s <= 60, "seed={seed}, delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_20_seconds_starts_rounds_only_at_the_members_that_a_repair_would_need() {
    let mut totals = [0.0; 2];
    for seed in 0..4 {
        for (total, counts) in totals.iter_mut().zip(count_outage_requests(seed, 20).await) {
            *total += counts.values().sum::<f64>() / 4.0;
        }
    }
    assert!(totals[0] < 450.0 && totals[1] < 350.0, "requests per group with and without fragments: {totals:?}");
}

#[tokio::test(start_paused = true)]
async fn digests_that_conceal_a_departure_delay_its_repair_by_one_departure_timeout() {
    for seed in 0..5 {
        let (mut cluster, groups) = start_cluster(seed, STORED_COUNT, STORED_COUNT).await;
        let (departed_rank, lying_rank) = (seed as usize, RELAY_COUNT - 1);
        let (store, mut requested_groups) = (Arc::clone(&cluster.relays[&departed_rank].store), BTreeMap::new());
        cluster.stop_relay(departed_rank);
        cluster.set_filter(move |sender, receiver, message| {
            match message {
                Message::Request { id, group, .. } => _ = requested_groups.insert((sender, *id), *group),
                Message::Response { id, response: Response::Summary(summary) } if sender == lying_rank => {
                    let group = requested_groups[&(receiver, *id)];
                    let digest = store.replica().compute_digest(group, Inventory::Fragments, KeyRange::ALL);
                    summary.fragments.sum = summary.fragments.sum.wrapping_add(digest.sum);
                }
                Message::Response { .. } => {}
            }
            true
        });
        let is_repaired = |envelope| cluster.count_indexes(envelope, &[]) == 5;
        let delay_s = measure_delay_s(|| groups.iter().flatten().all(is_repaired)).await;
        assert!(delay_s <= 90, "seed={seed}, delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn missed_deletions_finish_within_one_round_interval() {
    for (seed, (stored_count, partition_s)) in (0..).zip([(24, 0), (120, 0), (24, 20), (24, 300)]) {
        let delay_s = measure_deletion_s(seed, stored_count, partition_s).await;
        assert!(delay_s <= 62, "stored_count={stored_count}, partition_s={partition_s}, delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_ends_its_turns_early_delays_a_deletion_by_one_turn() {
    for seed in 0..5 {
        let (cluster, groups) = start_cluster(seed, STORED_COUNT, STORED_COUNT).await;
        let ranks = cluster.list_group_ranks(GROUP.group);
        let lying_rank = ranks[seed as usize];
        cluster.set_filter(move |sender, _, message| {
            sender != lying_rank || !matches!(message, Message::Request { request: Request::StartRound { .. }, .. })
        });
        cluster.acknowledge_envelopes(&groups[0][..1], &ranks[..5]).await;
        let delay_s = measure_delay_s(|| cluster.find_holders(&groups[0][0]).is_empty()).await;
        assert!(delay_s <= 122, "seed={seed}, delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_no_turn_reaches_runs_its_own_rounds() {
    let (cluster, groups) = start_cluster(get_test_seed(), STORED_COUNT, STORED_COUNT).await;
    let ranks = cluster.list_group_ranks(GROUP.group);
    let hedged_rank = ranks[5];
    cluster
        .set_filter(move |_, receiver, message| receiver != hedged_rank || !matches!(message, Message::Request { .. }));
    sleep_seconds(120).await;
    cluster.acknowledge_envelopes(&groups[0][..1], &ranks[..5]).await;
    let delay_s = measure_delay_s(|| cluster.find_holders(&groups[0][0]).is_empty()).await;
    assert!(delay_s <= 62, "delay_s={delay_s}");
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement: see docs/replication.md"]
async fn measure_anti_entropy() {
    for has_traffic in [false, true] {
        println!("has_traffic={has_traffic}, messages per group and minute: {:.1?}", count_messages(has_traffic).await);
    }
    let mut delays_s = BTreeMap::<_, Vec<_>>::new();
    for seed in 0..10 {
        delays_s.entry("repair".to_owned()).or_default().push(measure_repair_s(seed).await);
        for partition_s in [0, 20, 300] {
            let delay_s = measure_deletion_s(seed, STORED_COUNT, partition_s).await;
            delays_s.entry(format!("deletion, partition_s={partition_s}")).or_default().push(delay_s);
        }
    }
    delays_s.iter().for_each(|(name, delays_s)| println!("{name}: {delays_s:?} s"));
}

#[tokio::test(start_paused = true)]
async fn skips_no_round_for_an_ordinary_round_of_the_member_whose_turn_is_due() {
    let (cluster, _groups) = start_cluster(get_test_seed(), STORED_COUNT, STORED_COUNT).await;
    cluster.set_filter(|_, _, message| {
        if let Message::Request { request: request @ Request::StartTurn, .. } = message {
            *request = Request::GetSummary;
        }
        true
    });
    sleep_seconds(120).await;
    let initial_count = cluster.read_counter("replication_rounds");
    sleep_seconds(600).await;
    // Each of the first five also skips the round after its own turn, or two.
    let round_count = (cluster.read_counter("replication_rounds") - initial_count) / u64::from(GROUP_COUNT) / 10;
    assert!(round_count >= RELAY_COUNT as u64 - 1, "round_count={round_count} per group and minute");
}
