//! Claims of full size in which only the leaves that a known challenge opens exist.
//!
//! Every other subtree is a random hash with its expected leaf count, which validators cannot tell from a real one.

use std::ops::Range;

use anyhow::{Context as _, ensure};
use gullwing_ledger::audit::{AuditPlan, Challenge};
use gullwing_ledger::executor::{ThreadExecutor, map_items};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::{Commitment, KeyPrefix, SubtreeHash, Trie, TrieBuilder, TrieLeaf as _};
use gullwing_protocol::directory::{DirectoryView, PlacementGroup};
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::signature::{NodeId, SigningKey};

use super::keys::{KeySearch, ScalarTable};
use super::receipts::{Delivery, DeliveryFactory};

/// Tokens are spent evenly over this many epochs. It is a multiple of three, so all phases store equally.
const SPENDING_EPOCH_COUNT: u32 = 6;

/// One relay's signed transactions.
pub(super) struct PreparedClaim {
    pub leaf_count: u32,
    pub claim: Transaction,
    pub responses: Vec<Transaction>,
}

/// A delivery in the bucket, and the index of the fragment that one relay served.
type Holding<'a> = (&'a Delivery, u8);

pub(super) struct ClaimGenerator<'a> {
    pub view: &'a DirectoryView,
    pub factory: &'a DeliveryFactory,
    pub challenge: Challenge,
}

impl ClaimGenerator<'_> {
    /// Returns a claim for each of `relay_keys`, which are in directory order. The draw assigns the receipts.
    pub(crate) fn generate_claims(&self, relay_keys: &[SigningKey]) -> anyhow::Result<Vec<PreparedClaim>> {
        let (executor, parameters) = (ThreadExecutor::default(), self.view.parameters());
        let Challenge { token_count, bucket_bit_count, .. } = self.challenge;
        let mut search = KeySearch::new(self.factory.key_id);
        let scalars = search.find_scalars(&self.challenge.compute_bucket(), (token_count >> bucket_bit_count) as usize);
        let deliveries = map_items(&executor, &scalars, |&scalar| {
            let epoch = self.factory.key_epoch + rand::random_range(0..SPENDING_EPOCH_COUNT);
            self.factory.create_delivery(scalar, epoch, PlacementGroup(rand::random_range(0..parameters.group_count)))
        });
        let mut relays: Vec<(_, Vec<Holding>)> = relay_keys.iter().map(|key| (key, Vec::new())).collect();
        for delivery in &deliveries {
            let placement = self.view.get_placement(delivery.manifest.epoch, delivery.manifest.group);
            for (index, relay) in (0..parameters.coding.fragment_count).zip(&placement.preference_list) {
                relays[relay.0 as usize].1.push((delivery, index));
            }
        }
        let longest_bucket = relays.iter().map(|(_, holdings)| holdings.len()).max().unwrap_or(0);
        let table = search.build_table(longest_bucket.next_power_of_two().ilog2() + u32::from(bucket_bit_count));
        map_items(&executor, &relays, |(key, holdings)| self.prepare_claim(key, holdings, &table)).into_iter().collect()
    }

    fn prepare_claim(
        &self,
        key: &SigningKey,
        holdings: &[Holding],
        table: &ScalarTable,
    ) -> anyhow::Result<PreparedClaim> {
        let (relay, key_id) = (NodeId(key.public_key()), self.factory.key_id);
        ensure!(!holdings.is_empty(), "a relay has no receipt in the bucket; raise --receipts or --audit-budget");
        let trie = self.build_trie(relay, holdings, table);
        let sign_action = |action| Transaction::sign(action, key, self.view.network_id());
        let (leaf_count, claim) = (trie.root().leaf_count, sign_action(Action::Claim { key_id, root: trie.root() }));
        let plan = AuditPlan::new(trie, relay, key_id, self.challenge, self.view.parameters());
        let responses = (0..plan.count_parts()).map(|part_index| {
            let response =
                plan.build_response(part_index, |record| record.clone().context("an opened leaf is missing"));
            response.map(Action::Audit).map(sign_action)
        });
        Ok(PreparedClaim { leaf_count, claim, responses: responses.collect::<Result<_, _>>()? })
    }

    fn build_trie(&self, relay: NodeId, holdings: &[Holding], table: &ScalarTable) -> Trie<Option<ReceiptRecord>> {
        let bucket = self.challenge.compute_bucket();
        let leaf_count = (holdings.len() as u32) << bucket.bit_count;
        let spot_checks: Vec<_> = self.challenge.draw_spot_checks(relay, leaf_count, self.view.parameters()).collect();
        let mut records: Vec<_> =
            holdings.iter().map(|(delivery, index)| delivery.sign_record(*index, relay)).collect();
        let mut builder = TrieBuilder::default();
        let mut subtrees: Vec<(_, Range<u32>)> = vec![(KeyPrefix::ALL, 0..leaf_count)];
        while let Some((path, ranks)) = subtrees.pop() {
            let has_bucket = path.contains(&bucket.key);
            if has_bucket && path.bit_count == bucket.bit_count {
                continue;
            }
            if !has_bucket && !spot_checks.iter().any(|rank| ranks.contains(rank)) {
                let commitment = Commitment { hash: SubtreeHash(rand::random()), leaf_count: ranks.len() as u32 };
                builder.insert_commitment(path.key, commitment, None);
            } else if ranks.len() == 1 {
                let (Delivery { manifest, .. }, index) = holdings[rand::random_range(0..holdings.len())];
                let delivery = self.factory.create_delivery(table.get_scalar(&path), manifest.epoch, manifest.group);
                records.push(delivery.sign_record(index, relay));
            } else {
                let middle = ranks.start.midpoint(ranks.end);
                let paths = (0..2).filter_map(|bit| path.append_bit(bit));
                subtrees.extend(paths.zip([ranks.start..middle, middle..ranks.end]));
            }
        }
        for record in records {
            builder.insert_commitment(record.compute_key(), Commitment::from_leaf(&record), Some(record));
        }
        builder.finish()
    }
}
