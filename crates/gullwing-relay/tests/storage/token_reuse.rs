//! Several envelopes of one token at one relay.

use std::collections::BTreeSet;
use std::slice;

use gullwing_protocol::request::Refusal;
use gullwing_relay::store::{EnvelopeKey, Inventory, KeyRange, PutOutcome, Replica as _, Store as _, TombstoneSource};
use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;

impl Envelope {
    /// Returns the key that distinguishes it from the other envelopes of its token.
    pub fn get_key(&self) -> EnvelopeKey {
        (&self.fragments[0].manifest).into()
    }
}

/// Returns the indexes of `envelope` at the running relays. Panics if one relay has two.
fn list_indexes(cluster: &Cluster, envelope: &Envelope) -> BTreeSet<u8> {
    let masks = cluster.relays.values().map(|relay| relay.store.replica().get_index_mask(envelope.get_key()));
    let masks = masks.filter(|&mask| mask != 0).inspect(|mask| assert_eq!(mask.count_ones(), 1, "mask={mask:b}"));
    masks.map(|mask| mask.trailing_zeros() as u8).collect()
}

#[tokio::test(start_paused = true)]
async fn repairs_both_envelopes_of_a_token_although_every_member_has_one() {
    for seed in 0..6 {
        let (mut cluster, mut rng) = (Cluster::start_with_seed(seed).await, StdRng::seed_from_u64(seed));
        cluster.truncate_ranking(10).await;
        let first = seal_envelopes(1, 1).remove(0);
        let envelopes = [first.reuse_token(rng.random_range(1..3)), first];
        for (envelope_index, index) in iproduct!(0..2, 0..5) {
            cluster.put_fragments(slice::from_ref(&envelopes[envelope_index]), index, 5 * envelope_index + index).await;
        }
        sleep_seconds(61).await;
        for step in 0..4 {
            let [restarted_rank, removed_rank] = [0; 2].map(|_| *cluster.relays.keys().choose(&mut rng).unwrap());
            let disk = cluster.stop_relay(restarted_rank);
            cluster.start_relay(restarted_rank, disk).await;
            cluster.remove_relay(removed_rank).await;
            let index_counts = envelopes.each_ref().map(|envelope| list_indexes(&cluster, envelope).len());
            assert_eq!(index_counts, [5, 5], "seed={seed}, step={step}");
        }
        let ranks = Vec::from_iter(cluster.relays.keys().copied());
        let has_fragment =
            |rank: &&usize| cluster.relays[rank].store.replica().has_fragment(GROUP, envelopes[0].get_key());
        cluster.acknowledge_envelopes(&envelopes[..1], &[*ranks.iter().find(has_fragment).unwrap()]).await;
        sleep_seconds(130).await;
        assert_eq!(envelopes.each_ref().map(|envelope| list_indexes(&cluster, envelope).len()), [0, 5], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn serves_and_deletes_each_envelope_of_a_token_by_itself() {
    for (mailbox_number, is_index_saved) in iproduct!([1, 2], [false, true]) {
        let first = seal_envelopes(1, 1).remove(0);
        let second = first.reuse_token(mailbox_number);
        let (disk, store) = create_store(slice::from_ref(&first)).await;
        assert_eq!(store.put_fragment(&second.fragments[0]).unwrap_err().to_refusal(), Refusal::TokenReused);
        assert_eq!(store.put_repaired_fragment(&second.fragments[0]).unwrap(), PutOutcome::Stored);
        assert_eq!(store.put_repaired_fragment(&second.fragments[1]).unwrap(), PutOutcome::Duplicate);
        assert_eq!(store.put_fragment(&first.fragments[1]).unwrap(), PutOutcome::Stored);
        if is_index_saved { store.save_index().await } else { store.commit().await }.unwrap();
        let digest = store.compute_digest(GROUP, Inventory::Fragments, KeyRange::ALL);
        drop(store);

        let store = open_store(&disk).await;
        assert_eq!(store.compute_digest(GROUP, Inventory::Fragments, KeyRange::ALL), digest);
        let entries = store.list_fragments(GROUP, KeyRange::ALL, usize::MAX);
        let entries = BTreeSet::from_iter(entries.iter().map(|entry| (entry.key, entry.index)));
        assert_eq!(entries, [(first.get_key(), 0), (second.get_key(), 0)].into());
        for envelope in [&first, &second] {
            assert!(read_mailbox(&store, &envelope.address).fragments.contains(&envelope.fragments[0]));
        }
        store.add_tombstone(EPOCH, GROUP.group, &first.tombstone, TombstoneSource::Owner(first.address)).unwrap();
        store.commit().await.unwrap();
        drop(store);
        assert_eq!(open_store(&disk).await.read_fragments(&first.id).unwrap(), second.fragments[..1]);
    }
}
