//! The recovery of the ledger with a new group key. No relay runs, so the validators have only their own files.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gullwing_ledger::report::{Query, StateSummary};
use gullwing_ledger::transaction::{Decision, Proposal};
use gullwing_protocol::key_recovery::{RecoveryError, RecoveryKey, RecoveryQuorum};
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use gullwing_runtime::revocation_file::decode_revocation_file;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_validator::{
    Administrator, Approvals, PreparedRecovery, ValidatorError, cast_vote, complete_recovery, prepare_recovery,
};
use tokio::time::{sleep, timeout};

use crate::committee::{ALL, TestCommittee, wait_until};
use crate::restart::{LOST_BLOCKS, copy_directory};

const DELAY: Duration = Duration::from_secs(10);

struct FixedClock(Timestamp);

impl Clock for FixedClock {
    fn now(&self) -> Timestamp {
        self.0
    }
}

fn derive_member_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[40 + index; 32])
}

fn sign_approvals(prepared: &PreparedRecovery, member_indexes: &[u8]) -> Approvals {
    let keys = member_indexes.iter().copied().map(derive_member_key);
    keys.map(|key| (RecoveryKey(key.public_key()), prepared.compute_id().sign_approval(&key))).collect()
}

#[track_caller]
fn assert_refusals<T: std::fmt::Debug>(results: Vec<Result<T, ValidatorError>>, expected_text: &str) {
    for result in results {
        let text = result.unwrap_err().to_string();
        assert!(text.contains(expected_text), "expected {expected_text:?} in: {text}");
    }
}

impl TestCommittee {
    /// Adopts the quorum of any two of three keys, and waits until each validator has saved that directory.
    async fn adopt_quorum(&self) {
        let keys = (0..3).map(|index| RecoveryKey(derive_member_key(index).public_key())).collect();
        let quorum = RecoveryQuorum { keys, threshold: 2, delay_s: DELAY.as_secs() as u32 };
        for validator in &self.validators[..3] {
            let proposal = Proposal { nonce: 0, decision: Decision::SetRecoveryQuorum(quorum.clone()) };
            cast_vote(validator.path(), Host::default(), proposal).await.unwrap();
        }
        let view = self.wait_for_directory(|view| view.directory().settings.recovery.is_some()).await;
        self.wait_for_field(ALL, "directory_version", view.version() + 1).await;
    }

    async fn start_with_quorum() -> Self {
        let mut committee = Self::new().await;
        committee.start_validators(ALL);
        committee.wait_for_block(ALL).await;
        committee.adopt_quorum().await;
        committee
    }

    /// Stops `lost` and then `survivors`, and returns once the ledger has been stopped for the delay.
    async fn lose_validators(&mut self, lost: &[usize], survivors: &[usize]) {
        self.stop_validators(lost).await;
        self.wait_for_common_height(survivors, 1).await;
        self.stop_validators(survivors).await;
        sleep(DELAY).await;
    }

    async fn prepare_recoveries(
        &self,
        indexes: &[usize],
        height: Option<u64>,
    ) -> Vec<Result<PreparedRecovery, ValidatorError>> {
        let members = Vec::from_iter(indexes.iter().map(|&index| self.validators[index].entry.clone()));
        let paths = indexes.iter().map(|&index| self.validators[index].path());
        join_all(paths.map(|path| prepare_recovery(path, Host::default(), &members, height))).await
    }

    async fn prepare_request(&self, indexes: &[usize], height: Option<u64>) -> PreparedRecovery {
        let results = self.prepare_recoveries(indexes, height).await;
        let mut requests = Vec::from_iter(results.into_iter().map(Result::unwrap));
        requests.dedup();
        assert_eq!(requests.len(), 1);
        requests.remove(0)
    }

    /// Only the first validator gets `approvals`.
    async fn complete_recoveries(
        &self,
        indexes: &[usize],
        mut approvals: Approvals,
    ) -> Vec<Result<(), ValidatorError>> {
        let paths = indexes.iter().map(|&index| self.validators[index].path());
        let results =
            join_all(paths.map(|path| complete_recovery(path, Host::default(), std::mem::take(&mut approvals))));
        results.await.into_iter().map(|result| result.map(drop)).collect()
    }

    async fn complete_request(&self, indexes: &[usize], approvals: Approvals) {
        self.complete_recoveries(indexes, approvals).await.into_iter().for_each(Result::unwrap);
    }

    async fn recover_ledger(&mut self, indexes: &[usize]) {
        let prepared = self.prepare_request(indexes, None).await;
        self.complete_request(indexes, sign_approvals(&prepared, &[0, 2])).await;
        self.start_validators(indexes);
        self.wait_for_block(indexes).await;
    }

    /// Asserts that `indexes` certify no block in three times the time that a start has taken.
    async fn assert_no_block(&mut self, indexes: &[usize], start_duration: Duration) {
        self.start_validators(indexes);
        let result = timeout(Duration::from_secs(15).max(3 * start_duration), self.wait_for_block(indexes)).await;
        assert!(result.is_err(), "validators {indexes:?} certified a block");
    }

    async fn measure_start(&mut self, indexes: &[usize]) -> Duration {
        let started_at = tokio::time::Instant::now();
        self.start_validators(indexes);
        self.wait_for_block(indexes).await;
        started_at.elapsed()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_resumes_after_two_validators_are_restored_from_before_a_resharing() {
    let (mut committee, backups) = (TestCommittee::new().await, tempfile::tempdir().unwrap());
    let get_backup = |index: usize| backups.path().join(index.to_string());
    (0..2).for_each(|index| copy_directory(committee.validators[index].path(), &get_backup(index)));
    committee.start_and_reshare().await;
    committee.adopt_quorum().await;
    committee.grant_unit(&ALL[1..], 0).await;
    let StateSummary { treasury, timestamp, .. } = committee.fetch_summary().await;
    committee.lose_validators(&ALL[..2], &ALL[2..]).await;
    for index in 0..2 {
        fs::remove_dir_all(committee.validators[index].path()).unwrap();
        copy_directory(&get_backup(index), committee.validators[index].path());
    }
    committee.recover_ledger(ALL).await;

    let host = Host { clock: Arc::new(FixedClock(timestamp)), ..Host::default() };
    let result = LedgerClient::without_identity(committee.genesis.clone(), host).query_state(Query::Summary).await;
    assert!(result.is_err(), "a node accepted the recovery before the delay had passed on its clock");
    // The same proposal is not paid again, and a reader with only the genesis verifies the answer.
    committee.grant_unit(&ALL[1..], 0).await;
    assert_eq!(committee.fetch_summary().await.treasury, treasury);
    Administrator::open(committee.validators[1].path(), Host::default()).unwrap().start_resharing().await.unwrap();
    committee.wait_for_field(ALL, "term", 3).await;
    committee.wait_for_block(ALL).await;
    let has_pending_share = |index| committee.get_path(index, "recovery.key").exists();
    wait_until("the recovery's shares are erased", async || !ALL.iter().copied().any(has_pending_share)).await;
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn two_recoveries_and_a_restart_keep_every_revocation() {
    let (mut committee, mut entries) = (TestCommittee::start_with_quorum().await, Vec::new());
    let signer = committee.admit_issuer().await;
    committee.append_entry(&signer, &mut entries).await;
    let balances = committee.connect_client().query_state(Query::Balances).await.unwrap().balances;
    // Validator 0 stays, since a client with only the genesis has no relay to ask.
    let mut members = ALL.to_vec();
    for _ in 0..2 {
        committee.lose_validators(&members[2..], &members[..2]).await;
        members = vec![0, committee.add_candidate(), committee.add_candidate(), members[1]];
        committee.recover_ledger(&members).await;
        assert_eq!(committee.connect_client().query_state(Query::Balances).await.unwrap().balances, balances);
        committee.append_entry(&signer, &mut entries).await;
    }
    let lost_view = committee.wait_for_directory(|view| view.version() > 0).await;
    committee.wait_for_field(&members, "directory_version", lost_view.version() + 1).await;

    committee.stop_validators(&members).await;
    committee.erase_states(&members);
    committee.start_validators(&members);
    committee.wait_for_health(&members, LOST_BLOCKS).await;
    let height = committee.wait_for_common_height(&members, 1).await;
    committee.request_restart(&members, height).await;
    let view =
        committee.wait_for_directory(|view| view.directory().settings.restarted_at > lost_view.timestamp()).await;
    assert_eq!(view.directory().recoveries().len(), 2);
    committee.append_entry(&signer, &mut entries).await;
    committee.stop_validators(&members).await;
}

/// Validators 2 and 3 are only cut off, and keep their shares.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_recovery_leaves_the_old_chain_without_a_quorum_and_can_be_repeated() {
    let mut committee = TestCommittee::start_with_quorum().await;
    committee.stop_validators(ALL).await;
    let start_duration = committee.measure_start(ALL).await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    let prepared = committee.prepare_request(&members, None).await;
    assert_eq!(committee.prepare_request(&members, None).await, prepared);
    let results = committee.complete_recoveries(&members, sign_approvals(&prepared, &[1])).await;
    assert_refusals(results, "has 1 valid approvals");

    // Only validator 4 had saved the handover when all were killed.
    committee.complete_request(&members, sign_approvals(&prepared, &[1, 2])).await;
    [0, 1, 5].into_iter().for_each(|index| fs::remove_file(committee.get_path(index, "handover")).unwrap());
    committee.assert_no_block(ALL, start_duration).await;
    committee.wait_for_health(&ALL[..2], "complete-recovery").await;
    committee.stop_validators(&ALL[..2]).await;

    // The repetition has other approvals, and validator 1 misses its end again.
    committee.complete_request(&members, sign_approvals(&prepared, &[0, 1, 2])).await;
    fs::remove_file(committee.get_path(1, "handover")).unwrap();
    committee.start_validators(&members);
    committee.wait_for_block(&members).await;
    assert_eq!(committee.fetch_field(1, "term").await, Some(1), "validator 1 has lost its share");
    let has_old_share = |index| committee.get_path(index, "key-share.key").exists();
    wait_until("the former validators erase their shares", async || !has_old_share(2) && !has_old_share(3)).await;
    committee.wait_for_health(&ALL[2..], "not a member of the committee").await;
    committee.stop_validators(&[0, 1, 2, 3, 4, 5]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_approved_recovery_lapses_if_the_ledger_continues() {
    let mut committee = TestCommittee::start_with_quorum().await;
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    committee.stop_validators(&ALL[..1]).await;
    let entries = members.map(|index| committee.validators[index].entry.clone());
    let result = prepare_recovery(committee.validators[0].path(), Host::default(), &entries, None).await;
    assert!(matches!(result, Err(ValidatorError::Recovery(RecoveryError::TooEarly { .. }))), "{result:?}");
    committee.start_validators(&ALL[..1]);
    committee.wait_for_block(ALL).await;

    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    assert_refusals(committee.prepare_recoveries(&[0, 4, 5], None).await, "include 1 current validators");
    assert_refusals(committee.prepare_recoveries(&members, Some(1)).await, "--height must be");
    let prepared = committee.prepare_request(&members, None).await;
    let pending = fs::read(committee.get_path(0, "recovery.key")).unwrap();
    committee.start_validators(&[0, 2, 3]);
    committee.wait_for_block(&[0, 2, 3]).await;
    wait_until("the request is discarded", async || !committee.get_path(0, "recovery.key").exists()).await;
    committee.stop_validators(ALL).await;
    // Validator 0 is stopped before it discards the request.
    gullwing_runtime::files::create_file(&committee.get_path(0, "recovery.key"), &pending).unwrap();
    let results = committee.complete_recoveries(&members, sign_approvals(&prepared, &[0, 1])).await;
    assert_refusals(results, "has applied blocks since the preparation");
    committee.start_validators(&ALL[..3]);
    committee.wait_for_block(&ALL[..3]).await;
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loses_blocks_only_with_the_operators_consent_and_keeps_their_revocations() {
    let (mut committee, mut entries) = (TestCommittee::start_with_quorum().await, Vec::new());
    let signer = committee.admit_issuer().await;
    Administrator::open(committee.validators[0].path(), Host::default()).unwrap().start_resharing().await.unwrap();
    committee.wait_for_field(ALL, "term", 1).await;
    committee.append_entry(&signer, &mut entries).await;
    committee.wait_for_block(ALL).await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    committee.erase_states(&[0]);
    assert_refusals(committee.prepare_recoveries(&members, None).await, "no 2 have the same state");

    committee.erase_states(&[1]);
    let error = committee.prepare_recoveries(&members, None).await.remove(0).unwrap_err().to_string();
    let height = error.split_once("--height ").unwrap().1.split(' ').next().unwrap().parse().unwrap();
    let prepared = committee.prepare_request(&members, Some(height)).await;
    committee.complete_request(&members, sign_approvals(&prepared, &[0, 1])).await;
    committee.start_validators(&members);
    committee.wait_for_block(&members).await;
    committee.append_entry(&signer, &mut entries).await;
    committee.stop_validators(&members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivors_without_key_shares_keep_every_block() {
    let mut committee = TestCommittee::start_with_quorum().await;
    committee.grant_unit(&ALL[1..], 0).await;
    let StateSummary { treasury, height, .. } = committee.fetch_summary().await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    for index in 2..4 {
        fs::remove_dir_all(committee.get_path(index, "state")).unwrap();
    }
    for index in 0..4 {
        fs::remove_file(committee.get_path(index, "key-share.key")).unwrap();
        fs::remove_file(committee.get_path(index, "credits")).unwrap();
    }
    assert!(committee.prepare_request(ALL, None).await.request.height >= height);
    committee.recover_ledger(ALL).await;
    assert_eq!(committee.fetch_summary().await.treasury, treasury);
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_file_from_before_a_recovery_stays_valid_unless_it_is_damaged() {
    let (mut committee, mut entries) = (TestCommittee::start_with_quorum().await, Vec::new());
    committee.append_entry(&committee.admit_issuer().await, &mut entries).await;
    committee.wait_for_block(ALL).await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    let mut content = fs::read(committee.get_path(0, "revocations")).unwrap();
    committee.recover_ledger(ALL).await;
    let view = committee.wait_for_directory(|view| view.directory().recoveries().len() == 1).await;
    committee.stop_validators(ALL).await;

    let replica = decode_revocation_file(&content, &view);
    assert_eq!(replica.log().entries(), entries);
    replica.certificate().unwrap().verify(&view).unwrap();
    *content.last_mut().unwrap() ^= 1;
    assert!(decode_revocation_file(&content, &view).certificate().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_participant_with_the_greatest_restart_number_can_only_abort_a_recovery() {
    let mut committee = TestCommittee::start_with_quorum().await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    let height = committee.prepare_request(&members, None).await.request.height;
    fs::write(committee.get_path(members[3], "watermark"), format!("gullwing-watermark-v2 0 - {}", u64::MAX)).unwrap();
    let mut results = committee.prepare_recoveries(&members, Some(height)).await;
    assert!(results.iter().all(Result::is_err), "a validator adopted the restart number");
    assert_refusals(results.split_off(3), "cannot supersede this validator's restart_number");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_recovery_needs_only_identity_keys_and_the_directory() {
    assert_eq!(recover_twice(false).await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_recovery_keeps_the_balances_of_credits_from_before_the_first() {
    assert_eq!(recover_twice(true).await, 1);
}

/// Grants a unit, and loses nearly every file between two recoveries. Returns the units that stay granted.
async fn recover_twice(restores_credits: bool) -> u64 {
    let mut committee = TestCommittee::start_with_quorum().await;
    let initial_treasury = committee.fetch_summary().await.treasury;
    committee.grant_unit(&ALL[..3], 1).await;
    committee.wait_for_field(ALL, "height", committee.fetch_summary().await.height + 2).await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    let credits = fs::read(committee.get_path(0, "credits")).unwrap();
    committee.recover_ledger(ALL).await;
    let view = committee.wait_for_directory(|view| view.directory().recoveries().len() == 1).await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    committee.erase_states(&ALL[..2]);
    for index in 0..2 {
        fs::remove_dir_all(committee.get_path(index, "debit-logs")).unwrap();
        for entry in fs::read_dir(committee.validators[index].path()).unwrap().map(Result::unwrap) {
            if !["identity.key", "config.toml", "network.toml"].iter().any(|name| entry.file_name() == *name) {
                fs::remove_file(entry.path()).unwrap();
            }
        }
        fs::write(committee.get_path(index, "network.directory"), view.encode_file()).unwrap();
    }
    if restores_credits {
        fs::write(committee.get_path(0, "credits"), credits).unwrap();
    }
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    let prepared = committee.prepare_request(&members, Some(0)).await;
    committee.complete_request(&members, sign_approvals(&prepared, &[0, 1])).await;
    committee.start_validators(&members);
    let new_view = committee.wait_for_directory(|view| view.directory().recoveries().len() == 2).await;
    assert!(new_view.version() > view.version() && new_view.directory().relays.len() == view.directory().relays.len());
    view.check_successor(&new_view, Timestamp(u64::MAX / 2)).unwrap();
    let ledger = LedgerClient::without_identity(committee.genesis.clone(), Host::default());
    ledger.adopt_directory(&new_view);
    let treasury = ledger.query_state(Query::Summary).await.unwrap().summary.treasury;
    committee.grant_unit(&members[1..], 0).await;
    committee.stop_validators(&members).await;
    initial_treasury - treasury
}

/// Only validator 0 had saved the handover when a new validator was lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_resumes_after_only_one_former_validator_has_completed_a_recovery() {
    let (mut committee, members) = interrupt_recovery().await;
    committee.start_validators(&members[..3]);
    committee.wait_for_block(&members[..3]).await;
    committee.stop_validators(&members[..3]).await;
}

/// Both new validators are lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_can_be_repeated_after_only_one_former_validator_has_completed_it() {
    let (mut committee, _) = interrupt_recovery().await;
    committee.start_validators(&ALL[..2]);
    wait_until("validator 1 has the handover", async || committee.get_path(1, "handover").exists()).await;
    committee.stop_validators(&ALL[..2]).await;
    sleep(DELAY).await;
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    committee.recover_ledger(&members).await;
    committee.stop_validators(&members).await;
}

/// Returns the members of a recovery whose handover only validator 0 has.
async fn interrupt_recovery() -> (TestCommittee, [usize; 4]) {
    let mut committee = TestCommittee::start_with_quorum().await;
    committee.lose_validators(&ALL[2..], &ALL[..2]).await;
    let members = [0, 1, committee.add_candidate(), committee.add_candidate()];
    let prepared = committee.prepare_request(&members, None).await;
    committee.complete_request(&members, sign_approvals(&prepared, &[0, 1])).await;
    members[1..].iter().for_each(|&index| fs::remove_file(committee.get_path(index, "handover")).unwrap());
    (committee, members)
}
