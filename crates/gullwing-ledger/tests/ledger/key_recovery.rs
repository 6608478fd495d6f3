//! Which group key a holder of the directory accepts after recoveries, and after attempts to forge one.

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::membership::{CommitteeChange, ResharingStep, SharingId};
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Decision, Proposal};
use gullwing_ledger::{Ledger, Rejection, Rules};
use gullwing_protocol::directory::{CertifiedDirectory, DirectoryError, DirectoryView, UpdateCache};
use gullwing_protocol::genesis::{GroupKey, ValidatorEntry};
use gullwing_protocol::key_recovery::{
    Recovery, RecoveryBasis, RecoveryError, RecoveryKey, RecoveryQuorum, RecoveryRequest, RecoverySettings,
};
use gullwing_protocol::time::Timestamp;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::{HOUR, MINUTE, Network, Party, build_plan, derive_group_secret};

const DELAY: Duration = Duration::from_secs(6 * 3_600);

fn derive_recovery_key(index: u32) -> RecoveryKey {
    RecoveryKey(Party::RecoveryMember(index).derive_id().0)
}

/// Returns the quorum of any three of the five members from `first_index`.
fn build_quorum(first_index: u32) -> RecoveryQuorum {
    let keys = (first_index..first_index + 5).map(derive_recovery_key).collect();
    RecoveryQuorum { keys, threshold: 3, delay_s: DELAY.as_secs() as u32 }
}

fn describe_validator(index: u32) -> ValidatorEntry {
    let node = Party::Validator(index).describe_node();
    ValidatorEntry { id: node.id, consensus_address: node.address.clone(), address: node.address }
}

fn create_network() -> Network {
    let mut network = Network::new(build_plan(24));
    network.approve_decision(Decision::SetRecoveryQuorum(build_quorum(0)));
    network.advance_time(MINUTE);
    network
}

impl Network {
    /// Returns the recovery from the current directory that the members and validators with these indexes have signed.
    fn sign_recovery(&self, member_indexes: &[u32], validator_indexes: &[u32]) -> Recovery {
        let view = self.certify_directory();
        let request = RecoveryRequest {
            basis: RecoveryBasis::from_directory(&view).unwrap(),
            group_key: GroupKey(derive_group_secret(view.directory().recoveries().len() + 1).sk_to_pk().to_bytes()),
            validators: [].into(),
            height: self.ledger.height(),
            state_hash: [0; 32],
        };
        let id = request.compute_id(view.network_id());
        let approve =
            |&index: &u32| (derive_recovery_key(index), id.sign_approval(&Party::RecoveryMember(index).derive_key()));
        let endorsers = validator_indexes.iter().copied().map(Party::Validator);
        let endorsements = endorsers.map(|party| (party.derive_id(), id.sign_endorsement(&party.derive_key())));
        Recovery {
            request,
            approvals: member_indexes.iter().map(approve).collect(),
            endorsements: endorsements.collect(),
        }
    }

    /// Returns the network after `recovery`, with validators 0, 1, 2 and `fourth_index`.
    fn apply_recovery(&self, recovery: Recovery, fourth_index: u32) -> Self {
        let (mut ledger, directory) = (self.ledger.clone(), self.ledger.directory().directory());
        ledger.apply_restart_block(ledger.timestamp() + DELAY, Some(directory), None);
        ledger.replace_committee([0, 1, 2, fourth_index].map(describe_validator).into(), SharingId([1; 32]));
        ledger.record_recoveries([directory.recoveries(), &[recovery]].concat());
        let ledger = Ledger::decode_snapshot(&self.genesis, &ledger.encode_snapshot()).unwrap();
        let mut network = Self { genesis: self.genesis.clone(), ledger };
        network.advance_time(MINUTE);
        network
    }

    /// Returns what the holder of `view` has after this network's update at the time `now`.
    fn update_view(&self, view: &DirectoryView, now: Timestamp) -> Result<Arc<DirectoryView>, RecoveryError> {
        let next = match view.apply_update(&self.certify_directory().encode_update(view.timestamp()).unwrap()) {
            Err(DirectoryError::Recovery(error)) => return Err(error),
            result => result.unwrap(),
        };
        view.check_successor(&next, now).map(|()| next)
    }

    fn replace_validator(&mut self, removed_index: u32, added_index: u32) {
        let removed = [Party::Validator(removed_index).derive_id()].into();
        let decision =
            Decision::ChangeCommittee(CommitteeChange { removed, added: vec![describe_validator(added_index)] });
        let vote = Action::Vote(Proposal { nonce: self.ledger.membership().change_count, decision });
        (0..3).for_each(|index| self.apply_action(Party::Validator(index), vote.clone()).unwrap());
        let step =
            Action::Reshare { round: self.ledger.membership().round, step: ResharingStep::Confirm(SharingId([2; 32])) };
        for index in [0, 1, 2, added_index] {
            self.apply_action(Party::Validator(index), step.clone()).unwrap();
        }
    }
}

/// The quorum and the committee change at random, so most versions do not know the signers of the next recovery.
#[test]
fn every_earlier_version_follows_any_sequence_of_recoveries() {
    for seed in 0..6 {
        let (rng, mut network) = (&mut StdRng::seed_from_u64(seed), create_network());
        let mut views = vec![DirectoryView::from_genesis(&network.genesis)];
        let (mut first_member, mut fourth_index) = (0, 3);
        for step_index in 0..8 {
            views.push(network.certify_directory());
            match rng.random_range(0..3) {
                0 if step_index < 7 => {
                    first_member += 5;
                    network.approve_decision(Decision::SetRecoveryQuorum(build_quorum(first_member)));
                }
                1 if step_index < 7 => {
                    network.replace_validator(fourth_index, fourth_index + 1);
                    fourth_index += 1;
                }
                _ => {
                    let recovery =
                        network.sign_recovery(&[0, 2, 4].map(|index| first_member + index), &[1, fourth_index]);
                    let balances = network.query_state(Query::Balances).balances;
                    fourth_index += 1;
                    network = network.apply_recovery(recovery, fourth_index);
                    assert_eq!(network.query_state(Query::Balances).balances, balances, "seed={seed}");
                }
            }
            network.advance_time(MINUTE);
        }
        let newest = network.certify_directory();
        for view in views {
            let next = network.update_view(&view, newest.timestamp()).unwrap();
            assert_eq!((next.directory(), next.group_key()), (newest.directory(), newest.group_key()), "seed={seed}");
        }
        assert_ne!(*newest.group_key(), network.genesis.group_key);
        let stored = DirectoryView::decode_file(&network.genesis, &newest.encode_file()).unwrap();
        assert_eq!(stored.group_key(), newest.group_key());
    }
}

#[test]
fn needs_a_recovery_quorum_and_more_than_f_validators() {
    let network = create_network();
    let (view, now) = (network.certify_directory(), network.ledger.timestamp() + 2 * DELAY);
    let follow = |recovery| network.apply_recovery(recovery, 4).update_view(&view, now).map(drop);
    assert_eq!(follow(network.sign_recovery(&[0, 1, 2], &[2, 3])), Ok(()));
    let too_few_approvals = Err(RecoveryError::Approvals { count: 2, required_count: 3 });
    assert_eq!(follow(network.sign_recovery(&[0, 1, 5], &[0, 1, 2, 3])), too_few_approvals);
    let too_few_endorsements = Err(RecoveryError::Endorsements { count: 1, required_count: 2 });
    assert_eq!(follow(network.sign_recovery(&[0, 1, 2, 3, 4], &[0, 4])), too_few_endorsements);
    let mut altered = network.sign_recovery(&[0, 1, 2], &[2, 3]);
    altered.request.state_hash[0] ^= 1;
    assert_eq!(follow(altered), Err(RecoveryError::Approvals { count: 0, required_count: 3 }));
}

#[test]
fn accepts_no_recovery_with_one_altered_bit() {
    let network = create_network();
    let (view, bytes) =
        (network.certify_directory(), borsh::to_vec(&network.sign_recovery(&[0, 1, 2], &[2, 3])).unwrap());
    let is_valid = |bytes: &[u8]| borsh::from_slice(bytes).is_ok_and(|other| view.verify_recoveries(&[other]).is_ok());
    assert!(is_valid(&bytes));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        assert!(!is_valid(&altered), "index={index}");
    }
}

#[test]
fn a_recovery_cannot_take_over_a_running_network() {
    let mut network = create_network();
    let fork = network.apply_recovery(network.sign_recovery(&[0, 1, 2, 3, 4], &[2, 3]), 4);
    let initial = DirectoryView::from_genesis(&network.genesis);
    let result = fork.update_view(&initial, network.ledger.timestamp() + (DELAY - HOUR));
    assert_eq!(result.map(drop), Err(RecoveryError::TooEarly { remaining_s: 3_600 }));
    // The basis is old enough now, but the ledger has continued.
    network.advance_time(DELAY - MINUTE);
    let (view, now) = (network.certify_directory(), network.ledger.timestamp() + HOUR);
    assert_eq!(fork.update_view(&view, now).map(drop), Err(RecoveryError::TooEarly { remaining_s: 5 * 3_600 }));
    // It has then stopped, after a last version that the recovery does not know.
    assert!(fork.update_view(&view, view.timestamp() + DELAY).is_ok());
}

#[test]
fn a_replaced_quorum_or_committee_recovers_nobody_who_knows_of_the_replacement() {
    let replace_quorum = |network: &mut Network| network.approve_decision(Decision::SetRecoveryQuorum(build_quorum(5)));
    for replace_signers in [replace_quorum, |network: &mut Network| network.replace_validator(3, 4)] {
        let mut network = create_network();
        let fork = network.apply_recovery(network.sign_recovery(&[0, 1, 2], &[2, 3]), 3);
        replace_signers(&mut network);
        network.advance_time(MINUTE);
        let result = fork.update_view(&network.certify_directory(), network.ledger.timestamp() + 100 * DELAY);
        assert_eq!(result.map(drop), Err(RecoveryError::OutdatedBasis));
    }
}

#[test]
fn neither_the_old_key_nor_a_competing_recovery_follows_a_known_recovery() {
    let mut network = create_network();
    let view = network.apply_recovery(network.sign_recovery(&[0, 1, 2], &[0, 1]), 4).certify_directory();
    network.advance_time(HOUR);
    let competitor = network.apply_recovery(network.sign_recovery(&[2, 3, 4], &[2, 3]), 5);
    network.ledger.apply_restart_block(view.timestamp() + DELAY, None, None);
    let now = view.timestamp() + 100 * DELAY;
    for other in [&network, &competitor] {
        let file = other.certify_directory().encode_file();
        let imported = DirectoryView::decode_file(&network.genesis, &file).unwrap();
        assert!(imported.version() > view.version() && !view.precedes(&imported));
        assert_eq!(view.check_successor(&imported, now), Err(RecoveryError::Superseded));
        assert_eq!(other.update_view(&view, now).map(drop), Err(RecoveryError::Superseded));
    }
    // The old key cannot sign a version that lists the recovery either.
    let mut directory = view.directory().clone();
    directory.version += 1;
    let signature = network.sign_statement(directory.compute_statement());
    let result = view.verify_successor(CertifiedDirectory { directory, signature });
    assert!(matches!(result, Err(DirectoryError::Certificate(_))));
}

#[test]
fn the_certificate_of_an_earlier_format_does_not_cover_an_added_quorum() {
    let mut network = Network::new(build_plan(24));
    network.ledger.apply_restart_block_with_rules(Rules::V3, network.ledger.timestamp() + HOUR, Default::default());
    let mut directory = network.ledger.directory().directory().clone();
    let (initial, signature) =
        (DirectoryView::from_genesis(&network.genesis), network.sign_statement(directory.compute_statement()));
    assert!(initial.verify_successor(CertifiedDirectory { directory: directory.clone(), signature }).is_ok());
    directory.settings.recovery = Some(RecoverySettings { quorum: build_quorum(0), recoveries: Vec::new() });
    assert!(initial.verify_successor(CertifiedDirectory { directory, signature }).is_err());
}

#[test]
fn ordinary_updates_do_not_grow_after_an_adoption_or_a_recovery() {
    let measure_update = |mut network: Network| {
        network.advance_time(MINUTE);
        let since = network.ledger.timestamp();
        network.advance_time(MINUTE);
        UpdateCache::default().get_update(&network.certify_directory(), since).unwrap().len()
    };
    let mut original = Network::new(build_plan(24));
    original.advance_time(MINUTE);
    let (network, expected_length) = (create_network(), measure_update(original));
    assert_eq!(measure_update(network.apply_recovery(network.sign_recovery(&[0, 1, 2], &[0, 1]), 4)), expected_length);
    assert_eq!(measure_update(network), expected_length);
}

#[test]
fn refuses_a_vote_for_an_unusable_quorum() {
    let (mut network, valid) = (create_network(), build_quorum(0));
    for (quorum, expected_text) in [
        (RecoveryQuorum { threshold: 2, ..valid.clone() }, "threshold=2"),
        (RecoveryQuorum { threshold: 6, ..valid.clone() }, "threshold=6"),
        (RecoveryQuorum { delay_s: 7_199, ..valid.clone() }, "expected 7200 to"),
        (RecoveryQuorum { keys: [].into(), ..valid.clone() }, "key_count=0"),
        (RecoveryQuorum { keys: [RecoveryKey([2; 32])].into(), threshold: 1, ..valid }, "not an Ed25519 public key"),
    ] {
        let vote = Action::Vote(Proposal { nonce: 9, decision: Decision::SetRecoveryQuorum(quorum) });
        let result = network.apply_action(Party::Validator(0), vote);
        assert!(
            matches!(&result, Err(Rejection::InvalidRecoveryQuorum(text)) if text.contains(expected_text)),
            "{result:?}"
        );
    }
}

#[test]
fn a_restart_keeps_a_quorum_that_a_lost_block_adopted() {
    let network = create_network();
    let mut ledger = Ledger::new(&network.genesis);
    ledger.apply_restart_block(network.ledger.timestamp() + HOUR, Some(network.ledger.directory().directory()), None);
    assert_eq!(ledger.directory().directory().settings.recovery.as_ref().unwrap().quorum, build_quorum(0));
}
