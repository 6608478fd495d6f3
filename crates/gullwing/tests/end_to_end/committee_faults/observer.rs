//! Reads the validators' `/status`, and checks every observation for a fork.

use std::collections::BTreeMap;

use gullwing::monitoring_client::fetch_text;
use serde::Deserialize;

use crate::harness::wait_until;

#[derive(Debug, Default, Deserialize)]
pub struct ValidatorStatus {
    pub is_voting: bool,
    pub term: u64,
    pub height: u64,
    pub block_digest: String,
    pub certified_height: Option<u64>,
    pub first_vote_height: Option<u64>,
    pub snapshot_transfer_count: u64,
    pub equivocation_count: u64,
    pub misbehavior_count: u64,
}

#[derive(Default)]
pub struct ChainObserver {
    /// By validator index.
    pub status_urls: Vec<String>,
    digests: BTreeMap<u64, String>,
}

impl ChainObserver {
    fn record_status(&mut self, status: &ValidatorStatus) {
        let digest = self.digests.entry(status.height).or_insert_with(|| status.block_digest.clone());
        assert_eq!(*digest, status.block_digest, "the chain forked at or below height {}", status.height);
    }

    /// Returns the status of a validator that is running and has applied a block.
    pub fn fetch_status(&mut self, index: usize) -> Option<ValidatorStatus> {
        let status: ValidatorStatus = serde_json::from_str(&fetch_text(&self.status_urls[index]).ok()?).unwrap();
        (status.height > 0).then_some(status).inspect(|status| self.record_status(status))
    }

    /// Waits until the validators with `indexes` vote, have certified `block_count` blocks beyond every earlier
    /// observation, and report one height, at which their digests are compared. Returns that height.
    #[track_caller]
    pub fn wait_for_blocks(&mut self, indexes: &[usize], block_count: u64) -> u64 {
        let target_height = self.digests.keys().next_back().unwrap_or(&0) + block_count;
        let mut height = None;
        wait_until(&format!("validators {indexes:?} certify height {target_height}"), || {
            height = None;
            indexes.iter().all(|&index| {
                self.fetch_status(index).is_some_and(|status| {
                    status.is_voting
                        && status.certified_height >= Some(target_height)
                        && *height.get_or_insert(status.height) == status.height
                })
            })
        });
        height.unwrap()
    }
}

#[test]
#[should_panic(expected = "the chain forked")]
fn detects_two_blocks_at_one_height() {
    let mut observer = ChainObserver::default();
    for digest in ["first", "second"] {
        observer.record_status(&ValidatorStatus { height: 1, block_digest: digest.to_owned(), ..Default::default() });
    }
}
