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
