//! A committee after a clock step, and with stored state that the current rules would refuse.

use std::sync::atomic::Ordering;

use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::membership::CommitteeChange;
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_ledger::{Ledger, Rules};
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::files::{create_file, read_identity};
use gullwing_transport::host::Host;
use gullwing_validator::{Administrator, sign_with_shares};

use crate::committee::{ALL, TestCommittee, TestValidator, wait_until};

impl TestCommittee {
    async fn decide_change(&self, voter_indexes: &[usize], change: CommitteeChange) {
        for &index in voter_indexes {
            let administrator = Administrator::open(self.validators[index].path(), Host::default()).unwrap();
            administrator.vote_for_change(change.clone()).await.unwrap();
        }
    }

    /// Makes every validator start from `ledger`, through a handover file of version 1.
    fn write_handovers(&self, ledger: &Ledger) {
        let state = ledger.encode_snapshot();
        let (term, length, hash) = (0, state.len() as u64, compute_hash("gullwing/v1/handover", &state[..]));
        let message = Statement::Handover { term, length, hash }.compute_message(ledger.directory().network_id());
        let directories = Vec::from_iter(self.validators.iter().map(|validator| validator.path().to_owned()));
        let signature = sign_with_shares(&directories, message).unwrap();
        let content = encode_value(&(*b"gullwing-handover-v1:", term, length, hash, signature, state));
        ALL.iter().for_each(|&index| create_file(&self.get_path(index, "handover"), &content).unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_committee_removes_a_stored_candidate_whose_id_is_not_a_key() {
    let mut committee = TestCommittee::new().await;
    let (mut ledger, id) = (Ledger::new(&committee.genesis), NodeId([2; 32]));
    let change =
        CommitteeChange { removed: [].into(), added: vec![ValidatorEntry { id, ..TestValidator::new().entry }] };
    let action = Action::Vote(Proposal { nonce: 0, decision: Decision::ChangeCommittee(change) });
    let votes = Vec::from_iter(committee.validators.iter().map(|validator| {
        Transaction::sign(action.clone(), &read_identity(validator.path()).unwrap(), ledger.directory().network_id())
    }));
    ledger.apply_block_with_rules(Rules::V2, ledger.timestamp(), &votes, &SerialExecutor);
    assert!(ledger.membership().is_player(&id));
    committee.write_handovers(&ledger);

    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.decide_change(&ALL[..3], CommitteeChange { removed: [id].into(), added: Vec::new() }).await;
    committee.wait_for_field(ALL, "term", 1).await;
    committee.stop_validators(ALL).await;
}

/// The engine's own timers read the system's clock, which a test cannot set, so this checks that the engine restarts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_validators_whose_clocks_step_back_vote_with_new_engines() {
    let mut committee = TestCommittee::new().await;
    committee.validators[..2].iter().for_each(|validator| validator.clock.0.store(3_600_000, Ordering::Relaxed));
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.wait_for_field(ALL, "first_vote_height", 0).await;
    committee.wait_for_block(ALL).await;
    let height = committee.fetch_field(0, "certified_height").await.unwrap();

    committee.validators[..2].iter().for_each(|validator| validator.clock.0.store(0, Ordering::Relaxed));
    committee.wait_for_field(&ALL[..1], "first_vote_height", height).await;
    committee.wait_for_block(ALL).await;
    assert_eq!(committee.fetch_field(3, "equivocation_count").await, Some(0));
    committee.stop_validators(ALL).await;
}

/// The engine takes this lock and then calls `syncfs`, which a test cannot delay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_wait_for_its_file_system_and_no_replay() {
    let mut committee = TestCommittee::new().await;
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.stop_validators(&[0]).await;
    let lock = std::fs::File::open(committee.get_path(0, "state/consensus/.hold")).unwrap();
    lock.lock().unwrap();
    committee.start_validators(&[0]);
    let is_waiting = async || committee.fetch_page(0, "/health").await.contains("for its file system to write");
    wait_until("the validator names the cause of its wait", is_waiting).await;
    drop(lock);
    committee.wait_for_block(ALL).await;
    committee.stop_validators(ALL).await;
}
