//! The restart of the ledger after the loss of a quorum's `state/`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use gullwing_ledger::report::{Query, RelayState, StateSummary};
use gullwing_ledger::transaction::{Decision, Proposal};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_validator::{cast_vote, prepare_restart, sign_with_shares};
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::committee::{ALL, TestCommittee, wait_until};
use crate::derive_test_account;

pub const LOST_BLOCKS: &str = "waiting for blocks that this validator has lost";

/// Runs no child process, which would hold the other tests' directory locks and sockets until its `exec`.
pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_directory(&entry.path(), &target.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), target.join(entry.file_name())).unwrap()),
        }
    }
}

impl TestCommittee {
    pub async fn grant_unit(&self, voter_indexes: &[usize], nonce: u64) {
        let proposal = Proposal { nonce, decision: Decision::Grant { account: derive_test_account(), amount: 1 } };
        for &index in voter_indexes {
            cast_vote(self.validators[index].path(), Host::default(), proposal.clone()).await.unwrap();
        }
    }

    pub async fn fetch_summary(&self) -> StateSummary {
        let ledger = LedgerClient::without_identity(self.genesis.clone(), Host::default());
        let mut summaries = Vec::new();
        // Each call starts with another validator, and accepts no older state than the one before.
        for _ in ALL {
            summaries.push(ledger.query_state(Query::Summary).await.unwrap().summary);
        }
        assert!(summaries.iter().all(|summary| Some(summary.supply) == self.genesis.compute_supply()));
        summaries.pop().unwrap()
    }

    /// Commits a stopped validator to a restart from height 0, and returns the path of that commitment.
    fn write_genesis_commitment(&self, index: usize) -> PathBuf {
        let state = gullwing_ledger::Ledger::new(&self.genesis).encode_snapshot();
        let header = (0_u64, state.len() as u64, compute_hash("gullwing/v1/handover", &state[..]), 1_u64, true);
        let (path, committed_at) = (self.get_path(index, "restart"), Host::default().clock.now());
        fs::write(&path, encode_value(&(*b"gullwing-restart-v1:", header, 0_u64, committed_at, state))).unwrap();
        path
    }

    pub fn erase_states(&self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| fs::remove_dir_all(self.get_path(index, "state")).unwrap());
    }

    pub async fn wait_for_health(&self, indexes: &[usize], expected_text: &str) {
        for &index in indexes {
            wait_until(expected_text, async || self.fetch_page(index, "/health").await.contains(expected_text)).await;
        }
    }

    /// Returns the height of `indexes` once it is equal, constant and at least `min_height`.
    pub async fn wait_for_common_height(&self, indexes: &[usize], min_height: u64) -> u64 {
        let fetch_heights = async || join_all(indexes.iter().map(|&index| self.fetch_field(index, "height"))).await;
        wait_until("the heights are equal", async || {
            let height = fetch_heights().await[0];
            sleep(Duration::from_secs(3)).await;
            height >= Some(min_height) && fetch_heights().await.iter().all(|other| *other == height)
        })
        .await;
        fetch_heights().await[0].unwrap()
    }

    pub async fn request_restart(&mut self, indexes: &[usize], height: u64) {
        self.stop_validators(indexes).await;
        for &index in indexes {
            prepare_restart(self.validators[index].path(), height).unwrap();
        }
        self.start_validators(indexes);
    }

    /// Returns a committee in which validator 0 is stopped and has every block, and the others run and have none.
    async fn start_with_lost_states() -> Self {
        let mut committee = Self::new().await;
        committee.start_validators(ALL);
        committee.wait_for_block(ALL).await;
        committee.grant_unit(&ALL[1..], 0).await;
        committee.stop_validators(&ALL[3..]).await;
        committee.wait_for_block(&ALL[..3]).await;
        committee.stop_validators(&ALL[2..]).await;
        committee.wait_for_common_height(&ALL[..2], 1).await;
        committee.stop_validators(ALL).await;
        committee.erase_states(&ALL[1..]);
        committee.start_validators(&ALL[1..]);
        committee.wait_for_health(&ALL[1..], LOST_BLOCKS).await;
        committee
    }
}

/// The bits of `seed` select the backup and the fourth validator's state, so that every combination occurs.
async fn check_restarts(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut committee, backups) = (TestCommittee::new().await, tempfile::tempdir().unwrap());
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    for restart_index in 0..2 {
        let (has_backup, keeps_lost_blocks) = ((seed + restart_index) & 1 == 1, seed & 2 == 2);
        let mut indexes = ALL.to_vec();
        indexes.shuffle(rng);
        let ((quorum, absent), backup) = (indexes.split_at(3), backups.path().join(restart_index.to_string()));
        // Without lost blocks of its own, the validator outside the quorum holds the backup.
        let (holder, running) = if keeps_lost_blocks { (quorum[0], quorum) } else { (absent[0], ALL) };
        let backup_height = committee.fetch_field(holder, "certified_height").await.unwrap();
        committee.stop_validators(&[holder]).await;
        copy_directory(&committee.get_path(holder, "state"), &backup);
        committee.start_validators(&[holder]);
        committee.grant_unit(quorum, 2 * restart_index).await;
        committee.wait_for_field(ALL, "certified_height", committee.fetch_summary().await.height).await;
        let lost = committee.fetch_summary().await;

        committee.stop_validators(ALL).await;
        committee.erase_states(if keeps_lost_blocks { quorum } else { ALL });
        if has_backup {
            copy_directory(&backup, &committee.get_path(holder, "state"));
        }
        committee.start_validators(running);
        committee.wait_for_health(running, LOST_BLOCKS).await;
        let height = committee.wait_for_common_height(running, if has_backup { backup_height } else { 0 }).await;
        committee.request_restart(quorum, height).await;
        sleep(Duration::from_millis(rng.random_range(2_000..5_000))).await;
        let interrupted = &quorum[rng.random_range(0..3)..];
        committee.stop_validators(interrupted).await;
        committee.start_validators(interrupted);

        committee.wait_for_block(quorum).await;
        committee.grant_unit(quorum, 2 * restart_index + 1).await;
        let restarted = committee.fetch_summary().await;
        assert!(restarted.height > lost.timestamp.0 && restarted.directory_version > lost.timestamp.0, "seed={seed}");
        assert_eq!(restarted.treasury, lost.treasury - 1, "seed={seed}: a grant is lost or repeated");
        if keeps_lost_blocks {
            committee.start_validators(absent);
        }
        committee.wait_for_block(&indexes).await;
        committee.wait_for_field(ALL, "certified_height", restarted.height + 1).await;
        let current = committee.fetch_summary().await;
        assert!(
            current.height > restarted.height && current.treasury == restarted.treasury,
            "seed={seed}: blocks were undone: restarted={restarted:?}, current={current:?}"
        );
    }
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_quorum_restarts_from_any_backup_and_a_returning_validator_follows() {
    join_all((0..4).map(check_restarts)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_requests_of_a_minority_lapse_when_a_complete_copy_returns() {
    let mut committee = TestCommittee::start_with_lost_states().await;
    committee.request_restart(&ALL[2..], 0).await;
    committee.wait_for_health(&ALL[2..], "waiting for a quorum to restart the ledger from height 0").await;
    committee.start_validators(&ALL[..1]);
    committee.wait_for_block(ALL).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);

    // A height that the stored blocks exceed restarts nothing, and one that they never reached is refused.
    committee.request_restart(ALL, 0).await;
    committee.wait_for_block(ALL).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);
    committee.stop_validators(ALL).await;
    let error = prepare_restart(committee.validators[0].path(), 1 << 40).unwrap_err().to_string();
    assert!(error.contains("is not on this validator's chain"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_that_alone_committed_to_a_restart_votes_again_once_the_others_continue() {
    let mut committee = TestCommittee::new().await;
    let path = committee.write_genesis_commitment(0);
    committee.start_validators(&ALL[..3]);
    committee.wait_for_health(&ALL[..1], "waiting for a quorum to restart the ledger").await;
    assert_eq!(committee.wait_for_common_height(&ALL[..3], 0).await, 0, "a committed validator voted");

    committee.start_validators(&ALL[3..]);
    committee.wait_for_block(ALL).await;
    assert!(!path.exists());
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_with_an_old_share_requests_a_restart_and_obtains_a_new_share() {
    let mut committee = TestCommittee::new().await;
    let old_share = fs::read(committee.get_path(3, "key-share.key")).unwrap();
    committee.start_and_reshare().await;
    committee.stop_validators(ALL).await;
    committee.erase_states(ALL);
    fs::write(committee.get_path(3, "key-share.key"), old_share).unwrap();
    committee.start_validators(ALL);
    let height = committee.wait_for_common_height(ALL, 1).await;
    committee.request_restart(ALL, height).await;
    committee.wait_for_field(ALL, "term", 2).await;
    committee.wait_for_block(ALL).await;
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bare_quorum_restarts_from_a_copy_whose_blocks_are_newer_than_its_other_files() {
    let (mut committee, backups) = (TestCommittee::new().await, tempfile::tempdir().unwrap());
    let (quorum, backup) = (&ALL[..3], backups.path().join("state"));
    committee.start_validators(quorum);
    committee.wait_for_block(quorum).await;
    committee.stop_validators(&ALL[..1]).await;
    copy_directory(&committee.get_path(0, "state"), &backup);
    committee.start_validators(&ALL[..1]);
    committee.wait_for_block(quorum).await;
    committee.grant_unit(quorum, 0).await;
    committee.stop_validators(quorum).await;
    for partition in ["consensus/blocks-keys", "consensus/blocks-values"] {
        fs::remove_dir_all(backup.join(partition)).unwrap();
        copy_directory(&committee.get_path(0, "state").join(partition), &backup.join(partition));
    }

    committee.erase_states(quorum);
    copy_directory(&backup, &committee.get_path(0, "state"));
    committee.start_validators(quorum);
    let height = committee.wait_for_common_height(quorum, 1).await;
    committee.request_restart(quorum, height).await;
    committee.wait_for_block(quorum).await;
    committee.stop_validators(quorum).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_from_a_greater_height_supersedes_one_that_only_an_absent_validator_completed() {
    let (mut committee, backups) = (TestCommittee::start_with_lost_states().await, tempfile::tempdir().unwrap());
    committee.stop_validators(ALL).await;
    for &index in &ALL[1..] {
        committee.write_genesis_commitment(index);
        copy_directory(committee.validators[index].path(), &backups.path().join(index.to_string()));
    }
    committee.start_validators(&ALL[1..]);
    committee.wait_for_field(&ALL[3..], "height", 1).await;
    committee.stop_validators(ALL).await;
    // Validators 1 and 2 return as if they had crashed before they saved the handover.
    for index in [1, 2] {
        fs::remove_dir_all(committee.validators[index].path()).unwrap();
        copy_directory(&backups.path().join(index.to_string()), committee.validators[index].path());
    }
    committee.start_validators(&ALL[..3]);
    let height = committee.wait_for_common_height(&ALL[..3], 1).await;
    committee.request_restart(&ALL[..3], height).await;
    committee.wait_for_block(&ALL[..3]).await;

    committee.start_validators(&ALL[3..]);
    committee.wait_for_block(&[3, 0, 1, 2]).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1, "blocks were undone");
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_is_repeated_after_the_handover_does_not_stop_a_bare_quorum() {
    let (mut committee, quorum) = (TestCommittee::new().await, &ALL[..3]);
    for &index in quorum {
        committee.write_genesis_commitment(index);
    }
    committee.start_validators(quorum);
    wait_until("the handover is saved", async || committee.get_path(0, "handover").exists()).await;
    let handover = fs::read(committee.get_path(0, "handover")).unwrap();
    committee.stop_validators(quorum).await;
    // Each validator returns as if it had stopped directly after the handover.
    committee.erase_states(quorum);
    for &index in quorum {
        fs::remove_file(committee.get_path(index, "watermark")).unwrap();
        fs::write(committee.get_path(index, "handover"), &handover).unwrap();
    }
    committee.start_validators(&quorum[..1]);
    committee.wait_for_health(&quorum[..1], "quorum").await;
    committee.request_restart(&quorum[..1], 0).await;
    committee.start_validators(&quorum[1..]);
    committee.wait_for_block(quorum).await;
    committee.stop_validators(quorum).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_resumes_from_a_complete_copy_that_is_restored_on_another_validator() {
    let mut committee = TestCommittee::start_with_lost_states().await;
    committee.stop_validators(ALL).await;
    committee.erase_states(&[3]);
    fs::rename(committee.get_path(0, "state"), committee.get_path(3, "state")).unwrap();
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_starts_from_a_copy_whose_metadata_is_newer_than_its_blocks() {
    let (mut committee, backups) = (TestCommittee::new().await, tempfile::tempdir().unwrap());
    let backup = backups.path().join("state");
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.stop_validators(&ALL[..1]).await;
    copy_directory(&committee.get_path(0, "state"), &backup);
    committee.start_validators(&ALL[..1]);
    // The metadata changes once a section of 32 blocks is complete.
    for nonce in 0..14 {
        committee.grant_unit(&ALL[1..], nonce).await;
    }
    committee.wait_for_field(ALL, "height", 40).await;
    committee.stop_validators(&ALL[..1]).await;
    for partition in ["consensus/blocks-keys", "consensus/blocks-values"] {
        let path = committee.get_path(0, "state").join(partition);
        fs::remove_dir_all(&path).unwrap();
        copy_directory(&backup.join(partition), &path);
    }
    committee.start_validators(&ALL[..1]);
    committee.wait_for_block(ALL).await;
    committee.stop_validators(ALL).await;
}

/// A file has 32 blocks. The first after the snapshot is lost, and no later snapshot is taken without that validator.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bare_quorum_resumes_after_one_validator_has_lost_a_file_of_blocks() {
    let (mut committee, quorum, mut nonces) = (TestCommittee::new().await, &ALL[..3], 0..);
    committee.start_validators(quorum);
    committee.wait_for_block(quorum).await;
    let losses = [(36, "blocks-values/0000000000000000"), (100, "blocks-keys/0000000000000040"), (0, "blocks-keys")];
    for (min_height, name) in losses {
        while committee.fetch_field(0, "height").await < Some(min_height) {
            committee.grant_unit(quorum, nonces.next().unwrap()).await;
        }
        committee.stop_validators(&[0]).await;
        let path = committee.get_path(0, "state/consensus").join(name);
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
        committee.start_validators(&[0]);
        committee.wait_for_block(&[1, 2, 0]).await;
    }
    committee.stop_validators(quorum).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_lost_blocks_only_after_it_has_replayed_the_stored_ones() {
    let (mut committee, backups) = (TestCommittee::new().await, tempfile::tempdir().unwrap());
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    let backup_height = committee.fetch_field(0, "height").await.unwrap();
    committee.stop_validators(&[0]).await;
    copy_directory(&committee.get_path(0, "state"), &backups.path().join("state"));
    committee.start_validators(&[0]);
    committee.wait_for_block(ALL).await;
    committee.wait_for_block(ALL).await;
    committee.stop_validators(ALL).await;
    committee.erase_states(&[0]);
    copy_directory(&backups.path().join("state"), &committee.get_path(0, "state"));

    // The engine applies no block until it has read this FIFO.
    let path = committee.get_path(0, "state/snapshot");
    let snapshot = fs::read(&path).inspect(|_| fs::remove_file(&path).unwrap()).unwrap_or_default();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    committee.start_validators(&[0]);
    let mut fifo = fs::File::options().write(true).open(path).unwrap();
    let health = committee.fetch_page(0, "/health").await;
    std::io::Write::write_all(&mut fifo, &snapshot).unwrap();
    drop(fifo);
    assert!(health.contains("replaying the stored blocks"), "{health}");
    committee.wait_for_health(&[0], LOST_BLOCKS).await;
    assert!(committee.fetch_field(0, "height").await >= Some(backup_height));
    committee.stop_validators(ALL).await;
}

/// Release 0.2.0 restarted the ledger with a second history on the same chain, and a vote.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_with_the_lost_history_follows_a_restart_of_an_earlier_release() {
    let mut committee = TestCommittee::new().await;
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.stop_validators(ALL).await;
    let quorum = &ALL[1..];
    committee.erase_states(quorum);
    quorum.iter().for_each(|&index| fs::remove_file(committee.get_path(index, "watermark")).unwrap());
    committee.start_validators(quorum);
    committee.wait_for_block(quorum).await;
    let (proposal, restart_time) = (Proposal { nonce: 0, decision: Decision::Restart }, Host::default().clock.now());
    for &index in quorum {
        cast_vote(committee.validators[index].path(), Host::default(), proposal.clone()).await.unwrap();
    }
    committee.wait_for_field(quorum, "certified_height", restart_time.0).await;
    committee.wait_for_block(quorum).await;
    committee.grant_unit(quorum, 0).await;

    committee.start_validators(&[0]);
    committee.wait_for_block(&[1, 2, 3, 0]).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);
    committee.stop_validators(ALL).await;
}

/// No directory shows an ejection, so only the credits can restore it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_uses_the_credits_of_the_only_validator_that_has_the_newest() {
    let mut committee = TestCommittee::new().await;
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    let old_credits = fs::read(committee.get_path(1, "credits")).unwrap();
    let relay = committee.genesis.directory.relays[0].node.id;
    for validator in &committee.validators[..3] {
        let proposal = Proposal { nonce: 0, decision: Decision::EjectRelay(relay) };
        cast_vote(validator.path(), Host::default(), proposal).await.unwrap();
    }
    committee.wait_for_field(ALL, "certified_height", committee.fetch_summary().await.height + 1).await;
    committee.stop_validators(ALL).await;
    committee.erase_states(ALL);
    fs::write(committee.get_path(1, "credits"), &old_credits).unwrap();
    fs::write(committee.get_path(2, "credits"), &old_credits[..old_credits.len() / 2]).unwrap();
    fs::remove_file(committee.get_path(3, "credits")).unwrap();
    committee.request_restart(ALL, 0).await;
    committee.wait_for_block(ALL).await;
    let ledger = LedgerClient::without_identity(committee.genesis.clone(), Host::default());
    let answer = ledger.query_state(Query::Relays(KeyPrefix::from_key(relay.0))).await.unwrap();
    assert_eq!(answer.relays[0].state, RelayState::Retired);
    committee.stop_validators(ALL).await;
}

const RESTART_TIME_PATH: &str = "state/consensus/restart-time";

/// Returns stopped validators with the files that a restart of release 0.2.0 leaves. Validator 0 has the lost history,
/// and the others a second one on the same chain, with a grant and the deciding vote.
async fn create_two_histories(lost_grant_count: u64) -> TestCommittee {
    let (mut committee, quorum) = (TestCommittee::new().await, &ALL[1..]);
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    for nonce in 0..lost_grant_count {
        committee.grant_unit(quorum, nonce).await;
    }
    committee.wait_for_field(ALL, "height", 3 * lost_grant_count).await;
    let lost_height = committee.fetch_field(0, "height").await.unwrap();
    committee.stop_validators(ALL).await;
    committee.erase_states(quorum);
    quorum.iter().for_each(|&index| fs::remove_file(committee.get_path(index, "watermark")).unwrap());
    committee.start_validators(quorum);
    committee.wait_for_block(quorum).await;
    // Without lost grants, the second history is the longer one.
    committee.wait_for_field(quorum, "height", if lost_grant_count == 0 { lost_height } else { 0 }).await;
    committee.grant_unit(quorum, 0).await;
    // A validator that cannot save the handover exits, and stays on the chain.
    let mut votes = tokio::task::JoinSet::new();
    for &index in quorum {
        fs::create_dir(committee.get_path(index, "handover")).unwrap();
        let (path, proposal) = (committee.get_path(index, ""), Proposal { nonce: 0, decision: Decision::Restart });
        votes.spawn(async move { cast_vote(&path, Host::default(), proposal).await });
    }
    committee.stop_after_first_exit().await;
    votes.shutdown().await;
    quorum.iter().for_each(|&index| fs::remove_dir(committee.get_path(index, "handover")).unwrap());
    ALL.iter().for_each(|&index| fs::remove_file(committee.get_path(index, RESTART_TIME_PATH)).unwrap());
    committee
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_validator_that_missed_a_restart_of_an_earlier_release_starts_in_any_order() {
    let check_order = async |indexes: &[usize]| {
        let mut committee = create_two_histories(0).await;
        for &index in indexes {
            committee.start_validators(&[index]);
            sleep(Duration::from_secs(2)).await;
        }
        committee.wait_for_block(indexes).await;
        assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1, "indexes={indexes:?}");
        committee.stop_validators(ALL).await;
    };
    join_all([ALL, &[0, 1, 2], &[1, 2, 0]].map(check_order)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_handover_of_the_lost_history_does_not_undo_a_restart_of_an_earlier_release() {
    let mut committee = create_two_histories(0).await;
    let state = gullwing_ledger::Ledger::new(&committee.genesis).encode_snapshot();
    let (term, length, hash) = (1, state.len() as u64, compute_hash("gullwing/v1/handover", &state[..]));
    let message = Statement::Handover { term, length, hash }.compute_message(&committee.genesis.compute_network_id());
    let paths = Vec::from_iter(ALL.iter().map(|&index| committee.get_path(index, "")));
    let handover = (*b"gullwing-handover-v1:", term, length, hash, sign_with_shares(&paths, message).unwrap(), state);
    fs::write(committee.get_path(0, "handover"), encode_value(&handover)).unwrap();
    committee.start_validators(&ALL[..3]);
    sleep(Duration::from_secs(3)).await;
    committee.start_validators(&ALL[3..]);
    committee.wait_for_block(ALL).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);
    committee.stop_validators(ALL).await;
}

/// Validator 0 has pruned its first blocks, so validator 1 downloads its snapshot.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_that_misreports_its_history_reverts_no_other_during_the_upgrade() {
    let mut committee = create_two_histories(46).await;
    let paths = [0, 1].map(|index| committee.get_path(index, RESTART_TIME_PATH));
    committee.start_validators(&[1]);
    wait_until("the history is identified", async || paths[1].exists()).await;
    fs::copy(&paths[1], &paths[0]).unwrap();
    let read_snapshot = |committee: &TestCommittee, index| fs::read(committee.get_path(index, "state/snapshot")).ok();
    let own_snapshot = read_snapshot(&committee, 1);
    committee.start_validators(&[0]);
    let is_reverted = || read_snapshot(&committee, 1) != own_snapshot;
    wait_until("the snapshot is downloaded", async || committee.has_exited(1) || is_reverted()).await;
    assert!(!is_reverted(), "validator 1 adopted the lost history");
    committee.stop_after_first_exit().await;

    committee.erase_states(&[1]);
    committee.start_validators(&ALL[1..]);
    committee.wait_for_block(&ALL[1..]).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);
    committee.stop_validators(ALL).await;
}

/// A known issue: the certificates of release 0.2.0 do not name their history.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "validator 1 exited")]
async fn a_validator_that_misreports_its_history_stops_no_other_during_the_upgrade() {
    let mut committee = create_two_histories(18).await;
    let paths = [0, 1].map(|index| committee.get_path(index, RESTART_TIME_PATH));
    committee.start_validators(&[1]);
    wait_until("the history is identified", async || paths[1].exists()).await;
    fs::copy(&paths[1], &paths[0]).unwrap();
    committee.start_validators(&[0]);
    for _ in 0..120 {
        committee.fetch_page(1, "/health").await;
        sleep(Duration::from_secs(1)).await;
    }
    committee.stop_validators(&[1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bare_quorum_restarts_from_a_copy_whose_blocks_are_older_than_its_other_files() {
    let (mut committee, backups, quorum) = (TestCommittee::new().await, tempfile::tempdir().unwrap(), &ALL[..3]);
    let (directory, partitions) = (committee.get_path(0, "state/consensus"), ["blocks-keys", "blocks-values"]);
    committee.start_validators(quorum);
    committee.wait_for_block(quorum).await;
    committee.stop_validators(&ALL[..1]).await;
    partitions.iter().for_each(|name| copy_directory(&directory.join(name), &backups.path().join(name)));
    committee.start_validators(&ALL[..1]);
    committee.wait_for_block(quorum).await;
    committee.grant_unit(quorum, 0).await;
    committee.stop_validators(&ALL[..1]).await;
    committee.start_validators(&ALL[3..]);
    committee.wait_for_block(&[3, 1, 2]).await;
    committee.stop_validators(ALL).await;

    committee.erase_states(&ALL[1..]);
    for name in partitions {
        fs::remove_dir_all(directory.join(name)).unwrap();
        copy_directory(&backups.path().join(name), &directory.join(name));
    }
    committee.start_validators(quorum);
    let height = committee.wait_for_common_height(quorum, 1).await;
    committee.request_restart(quorum, height).await;
    committee.wait_for_block(quorum).await;
    committee.stop_validators(quorum).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validators_follow_a_slowly_replayed_copy_whose_votes_are_newer_than_its_blocks() {
    let (mut committee, backups, quorum) = (TestCommittee::new().await, tempfile::tempdir().unwrap(), &ALL[..3]);
    let (state, backup) = (committee.get_path(0, "state"), backups.path().join("state"));
    committee.start_validators(quorum);
    committee.wait_for_block(quorum).await;
    committee.stop_validators(&[0]).await;
    copy_directory(&state, &backup);
    committee.start_validators(&[0]);
    committee.wait_for_block(quorum).await;
    committee.grant_unit(quorum, 0).await;
    committee.stop_validators(quorum).await;
    fs::remove_dir_all(backup.join("consensus/votes")).unwrap();
    copy_directory(&state.join("consensus/votes"), &backup.join("consensus/votes"));
    committee.erase_states(quorum);
    copy_directory(&backup, &state);

    // The engine answers the first requests of its peers, and applies no block, until this FIFO is closed.
    rustix::fs::mkfifoat(rustix::fs::CWD, state.join("snapshot"), rustix::fs::Mode::RWXU).unwrap();
    committee.start_validators(quorum);
    let fifo = fs::File::options().write(true).open(state.join("snapshot")).unwrap();
    sleep(Duration::from_secs(5)).await;
    drop(fifo);
    committee.wait_for_common_height(quorum, 1).await;
    committee.stop_validators(quorum).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_with_an_abandoned_request_of_an_earlier_release_votes_once_the_others_continue() {
    let mut committee = TestCommittee::new().await;
    fs::write(committee.get_path(0, "watermark"), "gullwing-watermark-v1 0 0").unwrap();
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_with_blocks_of_both_histories_waits_for_the_others() {
    let mut committee = create_two_histories(0).await;
    let paths = [0, 1].map(|index| committee.get_path(index, RESTART_TIME_PATH));
    committee.start_validators(&[1]);
    wait_until("the history is identified", async || paths[1].exists()).await;
    fs::copy(&paths[1], &paths[0]).unwrap();
    committee.start_validators(&[0]);
    committee.stop_after_first_exit().await;
    fs::remove_file(&paths[0]).unwrap();

    committee.start_validators(&[0]);
    sleep(Duration::from_secs(5)).await;
    committee.start_validators(&[2, 3]);
    committee.wait_for_block(&[0, 2, 3]).await;
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validators_that_downloaded_the_lost_history_follow_one_complete_copy() {
    let mut committee = create_two_histories(0).await;
    committee.erase_states(&[2, 3]);
    for index in [2, 3] {
        let watermark = format!("gullwing-watermark-v1 {} -", Host::default().clock.now().0);
        fs::write(committee.get_path(index, "watermark"), watermark).unwrap();
        let _ = fs::remove_file(committee.get_path(index, "network.directory"));
    }
    committee.start_validators(&[0, 2, 3]);
    committee.wait_for_field(&[2, 3], "height", 1).await;
    committee.start_validators(&[1]);
    committee.wait_for_block(ALL).await;
    assert_eq!(committee.fetch_summary().await.treasury, committee.genesis.treasury - 1);
    committee.stop_validators(ALL).await;
}

/// A known issue: that validator cannot tell whether it has lost blocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the ledger needed another restart")]
async fn a_bare_quorum_resumes_despite_an_abandoned_request_of_an_earlier_release() {
    let (mut committee, quorum) = (TestCommittee::new().await, &ALL[..3]);
    fs::write(committee.get_path(0, "watermark"), "gullwing-watermark-v1 0 0").unwrap();
    committee.start_validators(quorum);
    let height = committee.wait_for_common_height(quorum, 0).await;
    let result = tokio::time::timeout(Duration::from_secs(15), committee.wait_for_block(quorum)).await;
    committee.request_restart(quorum, height).await;
    committee.wait_for_block(quorum).await;
    committee.stop_validators(quorum).await;
    assert!(result.is_ok(), "the ledger needed another restart");
}

/// Validators 0 to 2 have the files of `a_bare_quorum_resumes_despite_an_abandoned_request_of_an_earlier_release`, but
/// validator 2 conceals the blocks that it has certified with validators 0 and 3.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_abandoned_request_of_an_earlier_release_and_one_dishonest_validator_cause_no_fork() {
    let (mut committee, quorum) = (TestCommittee::new().await, &ALL[..3]);
    committee.start_validators(&[0, 2, 3]);
    committee.wait_for_block(&[0, 2, 3]).await;
    committee.stop_validators(ALL).await;
    committee.erase_states(&[0, 2]);
    for name in ["watermark", "credits", "network.directory"] {
        [0, 2].iter().for_each(|&index| drop(fs::remove_file(committee.get_path(index, name))));
    }
    fs::write(committee.get_path(0, "watermark"), "gullwing-watermark-v1 0 0").unwrap();
    committee.start_validators(quorum);
    committee.wait_for_health(&[0], "waiting for a quorum to restart the ledger").await;
    let result = tokio::time::timeout(Duration::from_secs(15), committee.wait_for_field(&[1], "height", 1)).await;
    committee.stop_validators(quorum).await;
    assert!(result.is_err(), "two blocks were finalized at height 1");
}

/// A row of `docs/known-issues.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the validator without a share serves no block")]
async fn the_ledger_resumes_from_a_complete_copy_without_a_key_share() {
    let mut committee = TestCommittee::start_with_lost_states().await;
    fs::remove_file(committee.get_path(0, "key-share.key")).unwrap();
    committee.start_validators(&ALL[..1]);
    let result = tokio::time::timeout(Duration::from_secs(60), committee.wait_for_block(&ALL[1..])).await;
    committee.stop_validators(ALL).await;
    result.expect("the validator without a share serves no block");
}
