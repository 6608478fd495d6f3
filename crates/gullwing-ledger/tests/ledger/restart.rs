//! What a restart from an older state keeps of the lost blocks.

use std::sync::LazyLock;

use gullwing_ledger::report::{CertifiedCredits, Query, RelayState};
use gullwing_ledger::transaction::{Action, Decision, IssuerCheckpoint};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_ledger::{Ledger, Rejection};
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::{EPOCH, HOUR, MINUTE, Network, Party, SIGNERS, build_plan};
use crate::receipts::{Claimant, Settlement, create_deliveries, get_storage_operator, get_storage_relay};

/// One key per issuer. The genesis has neither.
static LATER_SIGNERS: LazyLock<[TokenSigner; 2]> = LazyLock::new(|| [Epoch(2); 2].map(TokenSigner::generate));

impl Network {
    fn certify_credits(&self) -> CertifiedCredits {
        let report = Ledger::decode_snapshot(&self.genesis, &self.ledger.encode_snapshot()).unwrap().build_report();
        report.certify_credits(self.sign_statement(self.ledger.build_report().compute_statement()))
    }

    /// Restarts from this state, with what the validators keep of `lost`.
    pub fn restart_after_loss(&mut self, lost: &Self) {
        let view = lost.ledger.directory();
        let credits: CertifiedCredits = borsh::from_slice(&borsh::to_vec(&lost.certify_credits()).unwrap()).unwrap();
        credits.verify(view.network_id(), view.group_key()).unwrap();
        self.ledger.apply_restart_block(lost.ledger.timestamp() + MINUTE, Some(view.directory()), Some(&credits));
    }

    /// Returns the beacon round of the relay's salt.
    fn activate_new_relay(&mut self, index: u32, operator_index: u32) -> u64 {
        self.register_relay(Party::Relay(index), Party::Operator(operator_index));
        self.attest_relays(0..4, &[(Party::Relay(index).derive_id(), true)]);
        let round = self.ledger.list_pending_beacons()[0];
        self.publish_beacons();
        round
    }
}

#[test]
fn a_restart_from_any_backup_keeps_placements_keys_and_supply_and_repeats_no_number() {
    for seed in 0..32 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut network, mut rounds) = (Network::new(build_plan(24)), Vec::new());
        let mut relay_count = 24;
        for _ in 0..2 {
            let mut backups = Vec::new();
            for _ in 0..12 {
                backups.push(network.clone());
                match rng.random_range(0..4) {
                    0 | 1 => {
                        rounds.push(network.activate_new_relay(relay_count, rng.random_range(20..40)));
                        relay_count += 1;
                    }
                    2 => network.attest_relays(
                        0..4,
                        &[(Party::Relay(rng.random_range(0..relay_count)).derive_id(), rng.random())],
                    ),
                    _ => {
                        let index = rng.random_range(0..2);
                        let issuer = Party::Issuer(index);
                        if network.ledger.directory().find_issuer(&issuer.derive_id()).is_none() {
                            network.approve_decision(Decision::AdmitIssuer(issuer.describe_node()));
                        }
                        network.approve_decision(Decision::Grant { account: issuer.derive_account(), amount: 100_000 });
                        let escrow =
                            network.query_state(Query::Summary).summary.settlements.iter().map(|key| key.escrow).max();
                        network.fund_key(issuer, &LATER_SIGNERS[index as usize], escrow.unwrap() + 500).unwrap();
                    }
                }
                network.advance_time(HOUR * rng.random_range(1..4));
            }

            let lost = std::mem::replace(&mut network, backups.swap_remove(rng.random_range(0..backups.len())));
            let base = lost.certify_directory();
            network.ledger.apply_restart_block(lost.ledger.timestamp() + MINUTE, Some(base.directory()), None);
            assert!(
                network.ledger.height() > lost.ledger.height() && network.ledger.directory().version() > base.version()
            );
            network.advance_time(MINUTE);
            network.sum_balances([]);

            let view =
                base.apply_update(&network.certify_directory().encode_update(base.timestamp()).unwrap()).unwrap();
            assert_eq!(view.directory().relays, base.directory().relays, "seed={seed}");
            for (epoch, group) in
                (0..3).flat_map(|epoch| (0..8).map(move |group| (Epoch(epoch), PlacementGroup(group))))
            {
                assert_eq!(view.get_placement(epoch, group).members, base.get_placement(epoch, group).members);
            }
            for issuer in &base.directory().issuers {
                assert_eq!(view.get_issuer(issuer.index).map(|entry| &entry.keys), Some(&issuer.keys), "seed={seed}");
            }
        }
        assert!(rounds.is_sorted_by(|first, second| first < second), "seed={seed}: {rounds:?}");
        assert_eq!(network.ledger.directory().directory().relays.len(), relay_count as usize, "seed={seed}");
    }
}

#[test]
fn a_restart_keeps_a_completed_retirement_and_returns_the_bond() {
    let (mut network, relay) = (Network::new(build_plan(25)), Party::Relay(0));
    let mut lost = network.clone();
    lost.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).unwrap();
    lost.apply_action(relay, Action::CompleteHandOver).unwrap();
    lost.advance_time(MINUTE);
    network.ledger.apply_restart_block(lost.ledger.timestamp(), Some(lost.ledger.directory().directory()), None);
    assert_eq!(network.query_relay(relay).state, RelayState::Retired);
    (0..25 * 8).for_each(|_| network.advance_time(EPOCH / 8));
    assert_eq!(network.sum_balances([Party::Operator(0)]), network.genesis.parameters.relay_bond);
}

#[test]
fn a_restart_gives_no_unexpired_key_the_lost_escrow_of_another() {
    let (mut backup, issuer) = (Network::new(build_plan(24)), Party::Issuer(1));
    let (busy_signer, unused_signer) = (&LATER_SIGNERS[0], &TokenSigner::generate(Epoch(3)));
    backup.approve_decision(Decision::AdmitIssuer(issuer.describe_node()));
    backup.approve_decision(Decision::Grant { account: issuer.derive_account(), amount: 3_800 });
    backup.fund_key(issuer, busy_signer, 400).unwrap();
    let mut lost = backup.clone();
    let fund_keys = |network: &mut Network| {
        [(busy_signer, 3_480), (unused_signer, 320)].map(|(signer, escrow)| network.fund_key(issuer, signer, escrow))
    };
    assert_eq!(fund_keys(&mut lost), [Ok(()), Ok(())]);
    lost.advance_time(MINUTE);
    let restart_after = |delay| {
        let mut network = backup.clone();
        network.ledger.apply_restart_block(
            lost.ledger.timestamp() + delay,
            Some(lost.ledger.directory().directory()),
            None,
        );
        network
    };
    assert_eq!(fund_keys(&mut restart_after(MINUTE)), [Ok(()), Ok(())]);

    // The issuer has erased an expired key, and cannot fund it again.
    let settlements = restart_after(EPOCH * 11).query_state(Query::Summary).summary.settlements;
    let expired = settlements.iter().find(|key| key.key_id == unused_signer.public_key().compute_id());
    assert_eq!(expired.unwrap().escrow, (3_800 - 400) / 2);
}

#[test]
fn a_restart_takes_no_time_from_a_claim_window() {
    let mut settlement = Settlement::new(500, 0, 0);
    settlement.open_claim_window();
    let network = &mut settlement.network;
    let settlements = network.query_state(Query::Summary).summary.settlements;
    network.ledger.apply_restart_block(network.ledger.timestamp() + EPOCH * 7, None, None);
    assert_eq!(network.query_state(Query::Summary).summary.settlements, settlements);
}

/// Retires `relay` in lost blocks, and restarts the ledger without credits, which release 0.2.0 did not save.
fn restart_after_lost_retirement(network: &mut Network, relay: Party) {
    let mut lost = network.clone();
    lost.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).unwrap();
    lost.apply_action(relay, Action::CompleteHandOver).unwrap();
    lost.advance_time(MINUTE);
    assert!(lost.ledger.directory().find_relay(&relay.derive_id()).is_none());
    network.ledger.apply_restart_block(lost.ledger.timestamp(), Some(lost.ledger.directory().directory()), None);
}

/// Loses the retirement of the relay `index`, and waits for as long as a bond can be held.
fn assert_bond_returns_after_lost_retirement(mut network: Network, index: u32) {
    let relay = Party::Relay(index);
    restart_after_lost_retirement(&mut network, relay);
    (0..25 * 8).for_each(|_| network.advance_time(EPOCH / 8));
    let balance = network.sum_balances([Party::Operator(index)]);
    assert_eq!(balance, network.genesis.parameters.relay_bond, "the restart undid the retirement");
    let validator = network.genesis.validators[0].id;
    assert!(network.ledger.list_attestations(&validator).all(|(node, _)| node.id != relay.derive_id()));
}

#[test]
fn a_restart_keeps_the_retirement_of_a_relay_that_was_never_listed() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(30));
    network.register_relay(relay, Party::Operator(30));
    let mut lost = network.clone();
    lost.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).unwrap();
    lost.apply_action(relay, Action::CompleteHandOver).unwrap();
    lost.advance_time(MINUTE);
    assert!(lost.ledger.directory().find_relay(&relay.derive_id()).is_none());
    network.restart_after_loss(&lost);
    let reports = network.query_state(Query::Relays(KeyPrefix::from_key(relay.derive_id().0))).relays;
    let state = reports.into_iter().next().map(|report| report.state);
    assert_eq!(state, Some(RelayState::Retired), "the restart undid the retirement");
    (0..25 * 8).for_each(|_| network.advance_time(EPOCH / 8));
    let operator = Party::Operator(30);
    assert_eq!(network.sum_balances([operator]), network.genesis.parameters.relay_bond);
    assert_eq!(
        network.apply_action(operator, network.build_registration(relay, operator)),
        Err(Rejection::NodeIdInUse)
    );
}

#[test]
fn a_restart_returns_the_bond_of_a_retired_relay_that_was_never_listed() {
    let mut network = Network::new(build_plan(24));
    network.register_relay(Party::Relay(30), Party::Operator(30));
    assert_bond_returns_after_lost_retirement(network, 30);
}

#[test]
fn a_restart_returns_the_bond_of_a_retired_relay_whose_entry_has_expired() {
    let mut network = Network::new(build_plan(25));
    network.attest_relays(0..4, &[(Party::Relay(0).derive_id(), false)]);
    (0..25 * 8).for_each(|_| network.advance_time(EPOCH / 8));
    assert_bond_returns_after_lost_retirement(network, 0);
}

#[test]
fn an_unlisted_relay_registers_again_after_a_restart_without_another_grant() {
    let (mut network, relay, operator) = (Network::new(build_plan(24)), Party::Relay(30), Party::Operator(30));
    network.register_relay(relay, operator);
    let newest = network.ledger.directory().directory().clone();
    network.ledger.apply_restart_block(network.ledger.timestamp() + MINUTE, Some(&newest), None);
    network.apply_action(operator, network.build_registration(relay, operator)).unwrap();
    network.attest_relays(0..4, &[(relay.derive_id(), true)]);
    network.publish_beacons();
    network.advance_time(MINUTE);
    assert_eq!((network.query_relay(relay).state, network.sum_balances([operator])), (RelayState::Active, 0));
}

#[test]
fn a_registration_that_a_restart_cancelled_cannot_be_replayed() {
    let (mut network, relay, operator) = (Network::new(build_plan(24)), Party::Relay(30), Party::Operator(30));
    let mut registrations = vec![network.build_registration(relay, operator)];
    network.register_relay(relay, operator);
    for _ in 0..2 {
        restart_after_lost_retirement(&mut network, relay);
        for registration in registrations.clone() {
            let result = network.apply_action(operator, registration);
            assert!(matches!(result, Err(Rejection::StaleSequence { .. })), "{result:?}");
        }
        assert_eq!(network.sum_balances([operator]), network.genesis.parameters.relay_bond);
        let registration = network.build_registration(relay, operator);
        network.apply_action(operator, registration.clone()).unwrap();
        assert_eq!(network.apply_action(operator, registration.clone()), Err(Rejection::AlreadyApplied));
        registrations.push(registration);
    }
}

#[test]
fn an_address_change_that_a_restart_kept_cannot_be_replayed() {
    for party in [Party::Relay(0), Party::Issuer(0)] {
        let build_update = |sequence| {
            let mut node = party.describe_node();
            node.address = format!("host-{sequence}.example:7400");
            Action::UpdateNode { node, sequence }
        };
        let mut network = Network::new(build_plan(24));
        let mut lost = network.clone();
        (0..2).for_each(|sequence| lost.apply_action(party, build_update(sequence)).unwrap());
        lost.advance_time(MINUTE);
        network.ledger.apply_restart_block(lost.ledger.timestamp(), Some(lost.ledger.directory().directory()), None);
        let result = network.apply_action(party, build_update(0));
        assert!(matches!(result, Err(Rejection::StaleSequence { .. })), "{result:?}");
        network.apply_action(party, build_update(network.ledger.get_next_sequence(&party.derive_id()))).unwrap();
    }
}

#[test]
fn a_restart_with_credits_keeps_an_unlisted_registration() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(30));
    network.register_relay(relay, Party::Operator(30));
    network.restart_after_loss(&network.clone());
    assert_eq!(network.query_relay(relay).state, RelayState::Probing);
}

/// Returns the states of a settlement that pays 18 and 9 units, from the escrow until the removal of the second relay,
/// and the index of the first state with the payments.
fn record_settlement_states() -> (Vec<Network>, usize) {
    let (mut settlement, deliveries) = (Settlement::new(500, 0, 0), create_deliveries(20, 0));
    let claimants = [
        Claimant::new(get_storage_relay(0), &deliveries, 0),
        Claimant::new(get_storage_relay(1), &deliveries[..10], 1),
    ];
    let mut states = vec![settlement.network.clone()];
    settlement.publish_claims(&claimants);
    states.push(settlement.network.clone());
    let relay = claimants[1].relay;
    settlement.network.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).unwrap();
    let challenge = settlement.draw_challenge();
    for claimant in &claimants {
        states.push(settlement.network.clone());
        settlement.respond_to_audit(claimant, challenge);
    }
    let (paid_index, mut network) = (states.len(), settlement.network);
    // The directory of this state still lists the settled key.
    states.push(network.clone());
    for block_count in [1, 25 * 8, 1] {
        (0..block_count).for_each(|_| network.advance_time(EPOCH / 8));
        states.push(network.clone());
    }
    assert!(network.query_state(Query::Relays(KeyPrefix::from_key(relay.derive_id().0))).relays.is_empty());
    (states, paid_index)
}

#[test]
fn pays_a_relay_again_after_the_loss_of_the_blocks_that_paid_it() {
    let (states, paid_index) = record_settlement_states();
    for (lost_index, lost) in states.iter().enumerate().skip(paid_index) {
        assert_eq!(lost.sum_balances([get_storage_operator(0)]), 18);
        for (backup_index, backup) in states[..=lost_index].iter().enumerate() {
            let mut restarted = backup.clone();
            restarted.restart_after_loss(lost);
            // A second restart can lose the first one's block, or keep it.
            let mut networks = [backup.clone(), restarted.clone(), restarted.clone()];
            networks[..2].iter_mut().for_each(|network| network.restart_after_loss(&restarted));
            for network in networks {
                assert!(
                    network.query_state(Query::Balances).balances == lost.query_state(Query::Balances).balances,
                    "the undone payment was not repeated exactly: backup_index={backup_index}, lost_index={lost_index}"
                );
                assert_eq!(network.query_relay(get_storage_relay(0)).settled_credit, 18);
            }
        }
    }
}

#[test]
fn a_restart_repeats_a_payment_whose_escrow_was_lost_although_the_treasury_is_empty() {
    let mut plan = build_plan(90);
    (plan.parameters.preference_list_length, plan.treasury) = (30, 0);
    let mut settlement = Settlement::from_plan(plan, 500);
    settlement.settle_claims(&[Claimant::new(get_storage_relay(0), &create_deliveries(20, 0), 0)]);
    let mut network = Network { ledger: Ledger::new(&settlement.network.genesis), ..settlement.network.clone() };
    network.restart_after_loss(&settlement.network);
    assert_eq!(network.sum_balances([get_storage_operator(0)]), 18);
    assert!(network.fund_key(Party::Issuer(0), &SIGNERS[0], 500).is_err(), "a settled key was published again");
}

#[test]
fn a_restart_keeps_a_key_that_is_newer_than_its_credits() {
    let mut network = Network::new(build_plan(24));
    let mut lost = network.clone();
    lost.advance_time(MINUTE);
    let credits = lost.certify_credits();
    lost.fund_key(Party::Issuer(0), &LATER_SIGNERS[0], 500).unwrap();
    lost.advance_time(MINUTE);
    network.ledger.apply_restart_block(
        lost.ledger.timestamp(),
        Some(lost.ledger.directory().directory()),
        Some(&credits),
    );
    assert!(network.ledger.directory().get_issuer_key(&LATER_SIGNERS[0].public_key().compute_id()).is_some());
}

#[test]
fn a_restart_keeps_the_newest_checkpoint_of_an_issuer() {
    let (mut lost, mut backups) = (Network::new(build_plan(24)), Vec::new());
    // The first block changes the rules, and with them the report.
    lost.advance_time(MINUTE);
    let [first, second] = [1, 2].map(|byte| IssuerCheckpoint([byte; _]));
    for (previous, checkpoint) in [(None, first), (Some(first), second)] {
        let saved_credits = lost.certify_credits();
        lost.advance_time(MINUTE);
        assert!(saved_credits.has_equal_report(&lost.certify_credits()));
        backups.push(lost.clone());
        lost.apply_action(Party::Issuer(0), Action::Checkpoint { previous, checkpoint }).unwrap();
        assert!(!saved_credits.has_equal_report(&lost.certify_credits()), "a validator would not save the checkpoint");
    }
    for mut network in backups {
        network.restart_after_loss(&lost);
        assert_eq!(network.query_state(Query::Summary).summary.issuers[0].checkpoint, Some(second));
    }
}

#[test]
fn refuses_credits_with_any_changed_byte() {
    let network = record_settlement_states().0.pop().unwrap();
    let (view, bytes) = (network.ledger.directory(), borsh::to_vec(&network.certify_credits()).unwrap());
    for index in 0..bytes.len() {
        let mut bytes = bytes.clone();
        bytes[index] ^= 1;
        let credits = borsh::from_slice::<CertifiedCredits>(&bytes);
        assert!(
            !credits.is_ok_and(|credits| credits.verify(view.network_id(), view.group_key()).is_ok()),
            "index={index}"
        );
    }
}

/// A known issue: release 0.2.0 saved no credits, and the relay has erased its receipts.
#[test]
#[should_panic(expected = "the undone payment was not repeated")]
fn a_restart_without_credits_repeats_a_lost_payment() {
    let (mut states, paid_index) = record_settlement_states();
    let (lost, network) = (states.remove(paid_index + 1), &mut states[0]);
    network.ledger.apply_restart_block(lost.ledger.timestamp(), Some(lost.ledger.directory().directory()), None);
    (0..5 * 8).for_each(|_| network.advance_time(EPOCH / 8));
    assert_eq!(network.sum_balances([get_storage_operator(0)]), 18, "the undone payment was not repeated");
}

#[test]
fn an_operator_that_joined_in_lost_blocks_can_get_a_relay_limit() {
    let mut network = Network::new(build_plan(24));
    let mut lost = network.clone();
    lost.activate_new_relay(30, 30);
    lost.advance_time(MINUTE);
    network.restart_after_loss(&lost);
    network
        .approve_decision(Decision::SetRelayLimit { operator: Party::Operator(30).derive_account(), relay_count: 0 });
}

#[test]
fn a_restart_pays_a_bond_with_the_one_that_lost_blocks_returned() {
    let (mut network, relay, operator) = (Network::new(build_plan(25)), Party::Relay(30), Party::Operator(0));
    let mut lost = network.clone();
    lost.apply_action(operator, Action::RetireRelay { relay: Party::Relay(0).derive_id() }).unwrap();
    (0..25 * 8).for_each(|_| lost.advance_time(EPOCH / 8));
    lost.apply_action(operator, lost.build_registration(relay, operator)).unwrap();
    lost.attest_relays(0..4, &[(relay.derive_id(), true)]);
    lost.publish_beacons();
    lost.advance_time(MINUTE);
    network.restart_after_loss(&lost);
    assert_eq!((network.query_relay(relay).state, network.sum_balances([operator])), (RelayState::Active, 0));
}

/// A known issue: no directory has a trace of a relay that was never listed.
#[test]
#[should_panic(expected = "the restart undid the retirement")]
fn a_restart_without_credits_keeps_the_retirement_of_an_unlisted_relay() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(30));
    network.register_relay(relay, Party::Operator(30));
    restart_after_lost_retirement(&mut network, relay);
    let reports = network.query_state(Query::Relays(KeyPrefix::from_key(relay.derive_id().0))).relays;
    let state = reports.into_iter().next().map(|report| report.state);
    assert_eq!(state, Some(RelayState::Retired), "the restart undid the retirement");
}

/// A known issue: only the credits have the checkpoints of lost blocks.
#[test]
#[should_panic(expected = "the restart undid the checkpoint")]
fn a_restart_without_credits_keeps_the_checkpoint_of_an_issuer() {
    let mut network = Network::new(build_plan(24));
    let (mut lost, checkpoint) = (network.clone(), IssuerCheckpoint([1; _]));
    lost.apply_action(Party::Issuer(0), Action::Checkpoint { previous: None, checkpoint }).unwrap();
    lost.advance_time(HOUR);
    network.ledger.apply_restart_block(lost.ledger.timestamp(), Some(lost.ledger.directory().directory()), None);
    let issuers = network.query_state(Query::Summary).summary.issuers;
    assert_eq!(issuers[0].checkpoint, Some(checkpoint), "the restart undid the checkpoint");
}
