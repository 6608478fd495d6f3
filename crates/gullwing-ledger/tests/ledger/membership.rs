//! Changes of the committee, open votes and restarts.

use gullwing_ledger::executor::ThreadExecutor;
use gullwing_ledger::membership::{CommitteeChange, ResharingStep, SharingId};
use gullwing_ledger::report::{CommitteeReport, Query};
use gullwing_ledger::transaction::{Action, Decision, MAX_MIRROR_COUNT, Proposal};
use gullwing_ledger::{Rejection, Rules};
use gullwing_protocol::directory::{MAX_ADDRESS_LENGTH, Mirror};
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::signature::NodeId;

use crate::network::{HOUR, MINUTE, Network, Party, build_plan};

fn describe_validator(party: Party) -> ValidatorEntry {
    let node = party.describe_node();
    ValidatorEntry { id: node.id, consensus_address: node.address.clone(), address: node.address }
}

fn build_change(removed: &[u32], added: &[u32]) -> Decision {
    Decision::ChangeCommittee(CommitteeChange {
        removed: removed.iter().map(|&index| Party::Validator(index).derive_id()).collect(),
        added: added.iter().map(|&index| describe_validator(Party::Validator(index))).collect(),
    })
}

fn build_grant() -> Decision {
    Decision::Grant { account: Party::Operator(0).derive_account(), amount: 1 }
}

impl Network {
    fn cast_vote(&mut self, index: u32, nonce: u64, decision: &Decision) -> Result<(), Rejection> {
        self.apply_action(Party::Validator(index), Action::Vote(Proposal { nonce, decision: decision.clone() }))
    }

    fn approve_change(&mut self, removed: &[u32], added: &[u32]) {
        let nonce = self.ledger.membership().change_count;
        (1..4).for_each(|index| self.cast_vote(index, nonce, &build_change(removed, added)).unwrap());
    }

    fn take_step(&mut self, index: u32, step: ResharingStep) -> Result<(), Rejection> {
        self.apply_action(Party::Validator(index), Action::Reshare { round: self.ledger.membership().round, step })
    }

    fn confirm_shares(&mut self, indexes: impl IntoIterator<Item = u32>, sharing_byte: u8) {
        let step = ResharingStep::Confirm(SharingId([sharing_byte; 32]));
        indexes.into_iter().for_each(|index| self.take_step(index, step.clone()).unwrap());
    }

    fn query_committee(&self) -> CommitteeReport {
        self.query_state(Query::Committee).committee.unwrap()
    }
}

#[test]
fn a_term_ends_only_when_every_player_confirms_the_same_sharing_in_one_round() {
    let mut network = Network::new(build_plan(24));
    assert_eq!(network.take_step(4, ResharingStep::Start), Err(Rejection::Unauthorized));
    network.approve_change(&[0], &[4]);
    assert_eq!(network.take_step(0, ResharingStep::Start), Err(Rejection::Unauthorized));
    assert_eq!(network.take_step(4, ResharingStep::Log(vec![1])), Err(Rejection::Unauthorized));
    assert!(matches!(network.take_step(0, ResharingStep::Log(vec![1; 5000])), Err(Rejection::TooLong { .. })));
    network.confirm_shares(1..4, 1);
    network.confirm_shares([4], 2);
    network.take_step(4, ResharingStep::Start).unwrap();
    assert_eq!(network.take_step(4, ResharingStep::Start), Err(Rejection::ResharingTooSoon));
    network.confirm_shares(2..5, 1);
    assert_eq!(network.ledger.membership().term, 0);
    network.confirm_shares([1], 1);
    assert_eq!(network.ledger.membership().term, 1);

    assert_eq!(network.cast_vote(0, 0, &build_grant()), Err(Rejection::Unauthorized));
    network.cast_vote(4, 0, &build_grant()).unwrap();
    network.advance_time(MINUTE / 60);
    assert_eq!(network.ledger.directory().validators(), network.ledger.membership().members);
    assert!(network.ledger.directory().validators().contains(&describe_validator(Party::Validator(4))));
}

#[test]
fn a_larger_committee_keeps_each_relay_active_or_inactive() {
    let mut network = Network::new(build_plan(24));
    let [active, inactive] = [0, 1].map(|index| Party::Relay(index).derive_id());
    network.attest_relays([2, 3], &[(active, false)]);
    network.attest_relays([0, 2, 3], &[(inactive, false)]);
    network.approve_change(&[0], &[4, 5, 6, 7]);
    network.confirm_shares(1..8, 1);
    network.advance_time(MINUTE);
    let is_active = |network: &Network, id| network.ledger.directory().find_relay(&id).unwrap().is_active();
    assert!(is_active(&network, active) && !is_active(&network, inactive));
    network.attest_relays([1, 4, 5], &[(active, false)]);
    network.advance_time(MINUTE);
    assert!(!is_active(&network, active));
}

#[test]
fn lists_open_votes_until_they_are_decided_or_lapse() {
    let mut network = Network::new(build_plan(24));
    network.cast_vote(1, 7, &build_grant()).unwrap();
    network.cast_vote(1, 0, &build_change(&[], &[5])).unwrap();
    assert_eq!(network.query_committee().open_proposals.len(), 2);
    network.approve_change(&[], &[4]);
    assert!(matches!(network.cast_vote(2, 0, &build_change(&[], &[5])), Err(Rejection::InvalidCommittee(_))));
    let CommitteeReport { open_proposals, recently_decided, .. } = network.query_committee();
    let [open] = &open_proposals[..] else { panic!("{open_proposals:?}") };
    assert_eq!(open.proposal, Some(Proposal { nonce: 7, decision: build_grant() }));
    assert_eq!(open.voters, [Party::Validator(1).derive_id()]);
    assert_eq!(recently_decided, [Proposal { nonce: 0, decision: build_change(&[], &[4]) }.compute_id()]);
    network.confirm_shares(0..5, 1);
    assert_eq!(network.query_committee().open_proposals, []);
}

#[test]
fn a_quorum_can_withdraw_a_candidate_that_never_starts() {
    let mut network = Network::new(build_plan(24));
    network.approve_change(&[0], &[4]);
    network.approve_change(&[4], &[5]);
    network.confirm_shares([1, 2, 3, 5], 1);
    assert!(network.ledger.membership().is_member(&Party::Validator(5).derive_id()));
}

#[test]
fn rejects_an_invalid_change() {
    let mut network = Network::new(build_plan(24));
    let build_addition = |entry| Decision::ChangeCommittee(CommitteeChange { removed: [].into(), added: vec![entry] });
    for (decision, expected_text) in [
        (build_change(&[0, 1, 2], &[4, 5, 6]), "leaves 1 current validators"),
        (build_change(&[9], &[4]), "is not a validator"),
        (build_change(&[0], &[0]), "both adds and removes"),
        (build_change(&[], &[4; 9]), "at most 8"),
        (build_addition(describe_validator(Party::Relay(0))), "belongs to another node"),
        (
            build_addition(ValidatorEntry { address: "host".into(), ..describe_validator(Party::Validator(4)) }),
            "host:port",
        ),
    ] {
        let error = network.cast_vote(0, 0, &decision).unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn a_restart_skips_the_numbers_of_lost_blocks_and_updates_their_directories() {
    let mut restarted = Network::new(build_plan(24));
    let mut lost = restarted.clone();
    let open_beacon_round = |network: &mut Network, index| {
        network.register_relay(Party::Relay(index), Party::Operator(index));
        network.attest_relays(0..4, &[(Party::Relay(index).derive_id(), true)]);
        network.ledger.list_pending_beacons()[0]
    };
    let lost_round = open_beacon_round(&mut lost, 30);
    lost.publish_beacons();
    (0..5).for_each(|_| lost.advance_time(MINUTE));

    restarted.advance_time(HOUR);
    restarted.approve_decision(Decision::Restart);
    assert!(open_beacon_round(&mut restarted, 31) > lost_round);
    restarted.advance_time(MINUTE);
    assert!(restarted.ledger.height() > lost.ledger.height());
    let base = lost.certify_directory();
    let updated = base.apply_update(&restarted.certify_directory().encode_update(base.timestamp()).unwrap()).unwrap();
    assert_eq!((base.directory().relays.len(), updated.directory().relays.len()), (25, 24));
}

#[test]
fn names_the_invalid_field_of_a_new_validator_and_replays_an_earlier_vote_for_it() {
    let valid = describe_validator(Party::Validator(4));
    let addresses = ["v_5.test:1", "v5.test.:1", "-v5.test:1", "v5..test:1", "::1:1", "[v5]:1"];
    let entries = addresses.map(|address| {
        (ValidatorEntry { consensus_address: address.into(), ..valid.clone() }, "invalid consensus_address")
    });
    for (entry, expected_text) in
        entries.into_iter().chain([(ValidatorEntry { id: NodeId([2; 32]), ..valid }, "invalid id")])
    {
        let mut network = Network::new(build_plan(24));
        let decision = Decision::ChangeCommittee(CommitteeChange { removed: [].into(), added: vec![entry] });
        let vote =
            network.sign_action(Party::Validator(1), Action::Vote(Proposal { nonce: 0, decision: decision.clone() }));
        let outcomes = network.ledger.apply_block_with_rules(
            Rules::V2,
            network.ledger.timestamp(),
            &[vote],
            &ThreadExecutor::default(),
        );
        assert_eq!(outcomes, [Ok(())]);
        let error = network.cast_vote(0, 0, &decision).unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn one_validators_open_votes_neither_fill_the_report_nor_displace_those_of_others() {
    let mut network = Network::new(build_plan(24));
    network.cast_vote(1, 0, &build_grant()).unwrap();
    let mirror = Mirror { id: NodeId([1; 32]), address: format!("{:a>MAX_ADDRESS_LENGTH$}", ".invalid:1") };
    let build_proposal =
        |nonce| Proposal { nonce, decision: Decision::SetMirrors(vec![mirror.clone(); MAX_MIRROR_COUNT]) };
    let votes = Vec::from_iter(
        (0..3_400).map(|nonce| network.sign_action(Party::Validator(0), Action::Vote(build_proposal(nonce)))),
    );
    network.ledger.apply_block(network.ledger.timestamp(), &votes, &ThreadExecutor::default());

    let report = network.query_committee();
    let length = borsh::object_length(&report).unwrap();
    assert!(length < 1 << 20, "the report has {length} bytes");
    let is_open = |proposal: Proposal| report.open_proposals.iter().any(|open| open.id == proposal.compute_id());
    assert!(is_open(build_proposal(3_399)) && is_open(Proposal { nonce: 0, decision: build_grant() }));
}
