//! Ordering, threshold signatures and recovery.

use std::time::Duration;

use futures::future::{join_all, select_all};

use crate::harness::TestCommittee;
use crate::key_generation::VALIDATOR_COUNT;

/// More blocks than the validators retain.
const PRUNED_BLOCK_COUNT: u64 = 200;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn signs_a_message_only_once_a_quorum_approves_it() {
    let mut committee = TestCommittee::start().await;
    let sign_message = |index| committee.get_committee(index).sign_message([5; 32]);
    assert!(tokio::time::timeout(Duration::from_secs(1), select_all((0..2).map(sign_message))).await.is_err());
    let signature = sign_message(2).await;
    assert_eq!(join_all((0..VALIDATOR_COUNT).map(sign_message)).await, [signature; VALIDATOR_COUNT]);
    committee.stop_validators().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn downloads_a_snapshot_when_the_needed_blocks_are_pruned() {
    let mut committee = TestCommittee::start().await;
    committee.stop_validator(0).await;
    let mut height = committee.wait_for_blocks(PRUNED_BLOCK_COUNT).await;
    let disk_faults: [fn(&mut TestCommittee); 3] = [
        |_| {},
        |committee| committee.erase_disk(0),
        |committee| committee.snapshot_stores[0].0.lock().as_mut().unwrap()[100] ^= 1,
    ];
    for inject_fault in disk_faults {
        committee.stop_validator(0).await;
        inject_fault(&mut committee);
        committee.start_validator(0);
        let missed_height = std::mem::replace(&mut height, committee.wait_for_blocks(10).await);
        let status = committee.get_committee(0).get_status();
        assert!(status.snapshot_transfer_count >= 1 && status.first_vote_height >= Some(missed_height), "{status:?}");
    }
    committee.stop_validator(1).await;
    committee.wait_for_blocks(10).await;
    committee.stop_validators().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_after_repeated_restarts_of_all_validators_or_of_a_bare_quorum() {
    let mut committee = TestCommittee::start().await;
    let mut height = committee.wait_for_blocks(60).await;
    for restarted_count in [4, 4, 3, 4] {
        committee.stop_validators().await;
        (0..restarted_count).for_each(|index| committee.start_validator(index));
        let previous_height = std::mem::replace(&mut height, committee.wait_for_blocks(5).await);
        assert!(height > previous_height);
    }
    committee.stop_validators().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_without_equivocation_when_the_quorum_needs_a_validator_with_an_empty_disk() {
    let mut committee = TestCommittee::start().await;
    committee.stop_validator(0).await;
    committee.stop_validator(1).await;
    committee.erase_disk(1);
    committee.start_validator(1);
    committee.wait_for_blocks(10).await;
    committee.stop_validators().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn runs_with_host_names_of_which_one_is_malformed() {
    let hosts = ["localhost", "localhost", "localhost", "validator..invalid"];
    TestCommittee::start_with_hosts("0.0.0.0", hosts).await.stop_validators().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepts_both_address_families_on_the_default_listen_host() {
    let host = if std::net::TcpListener::bind("[::1]:0").is_ok() { "[::1]" } else { "127.0.0.1" };
    TestCommittee::start_with_hosts("0.0.0.0", [host; VALIDATOR_COUNT]).await.stop_validators().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_a_downloaded_snapshot_with_its_certificate() {
    let mut committee = TestCommittee::start().await;
    committee.stop_validator(0).await;
    committee.wait_for_blocks(PRUNED_BLOCK_COUNT).await;
    // Without a quorum there is no later snapshot before validator 0 has downloaded this one.
    committee.stop_validator(3).await;
    committee.erase_disk(0);
    committee.start_validator(0);
    committee.wait_for_blocks(0).await;
    committee.stop_validators().await;
    assert!(committee.snapshot_stores[0].0.lock().as_ref().unwrap().starts_with(b"gullwing-certified-snapshot"));
}

/// Returns whether the first leader of a new chain proposes another block in the same view after a restart of all
/// validators. A proposal is a notarize vote.
async fn has_second_proposal(committee: &mut TestCommittee, is_disk_lost: bool) -> bool {
    (0..4).for_each(|index| committee.erase_disk(index));
    let (first, first_view) = committee.run_until_proposal().await;
    if is_disk_lost {
        committee.erase_disk(first[0].into());
    }
    let (second, second_view) = committee.run_until_proposal().await;
    second[0] == first[0] && second != first && second_view == first_view
}

/// No running peer has the lost vote.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_second_vote_in_one_view_after_the_loss_of_its_disk() {
    let mut committee = TestCommittee::start().await;
    committee.stop_validators().await;
    assert!(!has_second_proposal(&mut committee, false).await, "the control has two proposals");
    // The view can time out before the second proposal.
    for _ in 0..20 {
        assert!(!has_second_proposal(&mut committee, true).await, "the validator voted for two blocks in one view");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn starts_despite_a_hidden_file_in_each_storage_directory() {
    let mut committee = TestCommittee::start().await;
    committee.stop_validator(0).await;
    for entry in committee.get_storage_directory(0).read_dir().unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            std::fs::write(entry.path().join(".DS_Store"), "").unwrap();
        }
    }
    committee.start_validator(0);
    committee.wait_for_blocks(10).await;
    committee.stop_validators().await;
}
