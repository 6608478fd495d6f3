//! The revocation log: payment, price, certification, upgrade and restart.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::transaction::{Action, Decision};
use gullwing_ledger::{Ledger, Rejection, RestartEvidence, Rules};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{RecoveryCode, Revocation, RevocationId};
use gullwing_protocol::request::{MAX_PAYLOAD_LENGTH, Response};
use gullwing_protocol::revocation_log::{
    LogCertificate, LogReplica, LogSuffix, LogSummary, RevocationLog, RevocationPayment, SegmentQuery,
};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::SpendableToken;
use gullwing_protocol::token_signer::TokenSigner;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::{EPOCH, HOUR, ISSUER_BALANCE, MINUTE, Network, Party, SIGNERS, build_plan};
use crate::receipts::{Claimant, Settlement, create_deliveries, get_storage_operator, get_storage_relay};

/// The number of entries in a burst after which the price rises.
const PRICE_STEP: u16 = 256;

fn create_network() -> Network {
    let mut network = Network::new(build_plan(24));
    network.fund_key(Party::Issuer(0), &SIGNERS[0], ISSUER_BALANCE / 2).unwrap();
    network.advance_time(MINUTE);
    network
}

fn mint_token() -> SpendableToken {
    SIGNERS[0].mint_token(&mut rand::rng())
}

impl Network {
    fn sign_revocation(&self, generation: u16) -> Revocation {
        let key = RecoveryCode::generate(&mut StdRng::seed_from_u64(0)).derive_default_recovery_key();
        key.sign_revocation(self.ledger.directory().network_id(), generation)
    }

    fn build_payment(&self, generation: u16, token: &SpendableToken) -> RevocationPayment {
        RevocationPayment::new(self.sign_revocation(generation), token, self.ledger.directory().network_id())
    }

    fn submit_payment(&mut self, payment: RevocationPayment) -> Result<(), Rejection> {
        self.apply_action(Party::Relay(0), Action::PayRevocation(Box::new(payment)))
    }

    fn pay_revocation(&mut self, generation: u16, token: &SpendableToken) -> Result<(), Rejection> {
        self.submit_payment(self.build_payment(generation, token))
    }

    fn is_revoked(&self, generation: u16) -> bool {
        self.ledger.revocation_log().contains(&self.sign_revocation(generation).compute_id())
    }

    fn get_log_summary(&self) -> LogSummary {
        self.ledger.directory().directory().revocations.unwrap()
    }

    /// Returns what a relay has of the newest directory version.
    fn replicate_log(&self) -> LogReplica {
        let entries = &self.ledger.revocation_log().entries()[..self.get_log_summary().end.length as usize];
        LogReplica::new(entries, LogCertificate::from_directory(&self.certify_directory()))
    }

    fn reload_snapshot(&mut self) {
        let snapshot = self.ledger.encode_snapshot();
        self.ledger = Ledger::decode_snapshot(&self.genesis, &snapshot).unwrap();
        assert!(self.ledger.encode_snapshot() == snapshot);
    }
}

#[test]
fn one_token_appends_an_entry_that_the_next_early_version_certifies() {
    let mut network = create_network();
    let (base, id) = (network.certify_directory(), network.sign_revocation(1).compute_id());
    network.pay_revocation(1, &mint_token()).unwrap();
    assert_eq!(network.pay_revocation(1, &mint_token()), Err(Rejection::AlreadyApplied));
    assert_eq!(
        network.replicate_log().build_proof(&id).unwrap().verify(&id, &base).map(|(_, is_present)| is_present),
        Ok(false)
    );

    network.advance_time(MINUTE / 4);
    let view = base.apply_update(&network.certify_directory().encode_update(base.timestamp()).unwrap()).unwrap();
    let view = DirectoryView::decode_file(&network.genesis, &view.encode_file()).unwrap();
    let (head, is_present) = network.replicate_log().build_proof(&id).unwrap().verify(&id, &base).unwrap();
    assert!(is_present);
    assert_eq!((head.timestamp, head.end), (view.timestamp(), view.directory().revocations.unwrap().end));
    assert_eq!(network.replicate_log().build_suffix(5).unwrap().verify(&base), Ok(head));
    assert_eq!(head.upgrade_epoch, None);
}

#[test]
fn refuses_a_payment_with_a_wrong_signature_or_an_unusable_token() {
    let (mut network, token) = (create_network(), mint_token());
    let changes: [fn(&mut RevocationPayment); 4] = [
        |payment| payment.revocation.generation += 1,
        |payment| payment.revocation.signature.0[0] ^= 1,
        |payment| payment.token.signature[0] ^= 1,
        |payment| payment.signature.0[0] ^= 1,
    ];
    for change_payment in changes {
        let mut payment = network.build_payment(1, &token);
        change_payment(&mut payment);
        assert_eq!(network.submit_payment(payment), Err(Rejection::InvalidSignature));
    }
    let diverted = RevocationPayment { revocation: network.sign_revocation(2), ..network.build_payment(1, &token) };
    assert_eq!(network.submit_payment(diverted), Err(Rejection::InvalidSignature));
    let foreign_token = TokenSigner::generate(Epoch(0)).mint_token(&mut rand::rng());
    assert_eq!(network.pay_revocation(1, &foreign_token), Err(Rejection::UnknownIssuerKey));
    assert_eq!(network.pay_revocation(1, &SIGNERS[1].mint_token(&mut rand::rng())), Err(Rejection::TokenExpired));

    network.pay_revocation(1, &token).unwrap();
    network.reload_snapshot();
    assert_eq!(network.pay_revocation(2, &token), Err(Rejection::TokenSpent));
    let mut later_network = network.clone();
    later_network.advance_time(7 * EPOCH);
    assert_eq!(later_network.pay_revocation(2, &token), Err(Rejection::TokenExpired));
    network.approve_decision(Decision::SuspendIssuer(Party::Issuer(0).derive_id()));
    assert_eq!(network.pay_revocation(2, &mint_token()), Err(Rejection::IssuerSuspended));
    assert_eq!(network.ledger.revocation_log().entries().len(), 1);
}

#[test]
fn an_issuer_pays_for_no_more_entries_than_it_has_escrowed_tokens() {
    let mut network = create_network();
    network.fund_key(Party::Issuer(0), &SIGNERS[1], 10).unwrap();
    network.advance_time(EPOCH);
    let outcomes =
        [1, 2, 3].map(|generation| network.pay_revocation(generation, &SIGNERS[1].mint_token(&mut rand::rng())));
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(Rejection::EscrowExceeded)]);
    network.pay_revocation(3, &mint_token()).unwrap();
}

#[test]
fn a_flood_raises_the_price_and_blocks_nobody() {
    let mut network = create_network();
    let mut token_count = 0;
    for generation in 0..2 * PRICE_STEP + 32 {
        while !network.is_revoked(generation) {
            network.pay_revocation(generation, &mint_token()).unwrap();
            token_count += 1;
        }
    }
    assert_eq!(token_count, PRICE_STEP + 2 * PRICE_STEP + 3 * 32);
    network.advance_time(MINUTE);
    assert_eq!(network.get_log_summary().price, 3);
    for (generation, paid_count) in [(1_000, 3), (1_001, 2), (1_002, 1)] {
        (0..paid_count).for_each(|_| network.pay_revocation(generation, &mint_token()).unwrap());
    }
    network.reload_snapshot();
    for (delay, price, expected) in
        [(MINUTE, 3, [true, false, false]), (HOUR, 2, [true, true, false]), (2 * HOUR, 1, [true; 3])]
    {
        network.advance_time(delay);
        assert_eq!(network.get_log_summary().price, price);
        assert_eq!([1_000, 1_001, 1_002].map(|generation| network.is_revoked(generation)), expected);
    }
}

#[test]
fn tokens_that_also_pay_for_revocations_change_no_balance_and_no_claim() {
    let deliveries = create_deliveries(20, 0);
    let claimants = Vec::from_iter((0..5).map(|rank| Claimant::new(get_storage_relay(rank), &deliveries, rank as u8)));
    let results = [0, 20].map(|revocation_count| {
        let (mut settlement, mut token_rng) = (Settlement::new(100, 0, 0), StdRng::seed_from_u64(u64::MAX));
        settlement.network.advance_time(MINUTE);
        for generation in 0..revocation_count {
            settlement.network.pay_revocation(generation, &SIGNERS[0].mint_token(&mut token_rng)).unwrap();
        }
        settlement.settle_claims(&claimants);
        let claims = Vec::from_iter(claimants.iter().map(|claimant| settlement.query_claim(claimant.relay)));
        let network = &settlement.network;
        (claims, network.sum_balances((0..5).map(get_storage_operator)), network.sum_balances([Party::Issuer(0)]))
    });
    assert_eq!(results[0], results[1]);
    assert_eq!(results[1].1, 90);
}

#[test]
fn certifies_the_epoch_in_which_an_earlier_ledger_adopted_the_log() {
    let mut network = Network::new(build_plan(24));
    let funding = Action::build_funding(&SIGNERS[0], &Party::Issuer(0).derive_id(), 100);
    let payment = Action::PayRevocation(Box::new(network.build_payment(1, &mint_token())));
    let transactions = [network.sign_action(Party::Issuer(0), funding), network.sign_action(Party::Relay(0), payment)];
    let time = network.ledger.timestamp() + EPOCH;
    let outcomes = network.ledger.apply_block_with_rules(Rules::V3, time, &transactions, &SerialExecutor);
    assert_eq!(outcomes, [Ok(()), Err(Rejection::UnsupportedAction)]);
    assert_eq!(network.ledger.directory().directory().revocations, None);
    network.reload_snapshot();
    let old_network = network.clone();
    for _ in 0..2 {
        network.advance_time(2 * EPOCH);
        network.reload_snapshot();
        assert_eq!(network.get_log_summary().upgrade_epoch, Some(Epoch(3)));
    }
    // A restart from before the upgrade keeps its epoch. One that precedes it is the upgrade.
    for (lost, expected_epoch) in [(&network, Epoch(3)), (&old_network, Epoch(5))] {
        for mut ledger in [old_network.ledger.clone(), Ledger::new(&network.genesis)] {
            ledger.apply_restart_block(network.ledger.timestamp(), Some(lost.ledger.directory().directory()), None);
            assert_eq!(ledger.directory().directory().revocations.unwrap().upgrade_epoch, Some(expected_epoch));
        }
    }
}

#[test]
fn snapshots_and_restarts_from_any_backup_keep_every_certified_entry_in_order() {
    for seed in 0..16 {
        let (rng, mut network) = (&mut StdRng::seed_from_u64(seed), create_network());
        let (mut backups, mut certified_entries) = (vec![Ledger::new(&network.genesis)], Vec::new());
        for generation in 0..60 {
            match rng.random_range(0..10) {
                0 => network.reload_snapshot(),
                1 => backups.push(network.ledger.clone()),
                2 => {
                    let backup = backups.swap_remove(rng.random_range(0..backups.len()));
                    let missing_count = certified_entries.len().saturating_sub(backup.revocation_log().entries().len());
                    let suffix = network.replicate_log().build_suffix(missing_count + rng.random_range(0..3));
                    let lost = std::mem::replace(&mut network.ledger, backup);
                    let directory = Some(lost.directory().directory());
                    let evidence = RestartEvidence { directory, credits: None, revocations: suffix.as_ref() };
                    network.ledger.apply_restart_block_with_rules(Rules::CURRENT, lost.timestamp() + MINUTE, evidence);
                    let _ = network.fund_key(Party::Issuer(0), &SIGNERS[0], ISSUER_BALANCE / 2);
                    backups = vec![network.ledger.clone()];
                }
                3..6 => network.advance_time(Duration::from_secs(rng.random_range(1..40))),
                _ => network.pay_revocation(generation, &mint_token()).unwrap(),
            }
            let replica = network.replicate_log();
            assert!(replica.certificate().is_some(), "seed={seed}");
            assert!(replica.log().entries().starts_with(&certified_entries), "seed={seed} generation={generation}");
            assert_eq!(replica.log().build_summary(1, None), network.get_log_summary(), "seed={seed}");
            certified_entries = replica.log().entries().to_vec();
        }
        assert!(
            !certified_entries.is_empty() && BTreeSet::from_iter(&certified_entries).len() == certified_entries.len()
        );
        network.sum_balances([]);
    }
}

/// Returns the log of `entries` with a certificate of `network`.
fn certify_entries(network: &Network, entries: &[RevocationId]) -> LogReplica {
    let mut directory = network.ledger.directory().directory().clone();
    directory.revocations = Some(RevocationLog::from_entries(entries).build_summary(1, Some(Epoch(1))));
    let signature = network.sign_statement(directory.compute_statement());
    let view = network.ledger.directory().trust_successor(directory, Some(signature));
    LogReplica::new(entries, LogCertificate::from_directory(&view))
}

#[test]
fn every_proof_is_right_and_has_one_length_whichever_ids_are_chosen() {
    let (network, rng) = (create_network(), &mut StdRng::seed_from_u64(0));
    let target = RevocationId(rng.random());
    let offset_id =
        |id: RevocationId, offset: u128| RevocationId(u128::from_be_bytes(id.0).wrapping_add(offset).to_be_bytes());
    for entry_count in [0, 1, 24, 25, 500, 5_000] {
        let random_ids = Vec::from_iter((0..entry_count).map(|_| RevocationId(rng.random())));
        let adjacent_ids = Vec::from_iter((1..=entry_count).map(|offset| offset_id(target, 2 * offset)));
        let extreme_ids = Vec::from_iter((0..entry_count).map(|offset| offset_id(RevocationId([0xff; 16]), offset)));
        for entries in [random_ids, adjacent_ids, extreme_ids] {
            let (replica, entry_set) = (certify_entries(&network, &entries), BTreeSet::from_iter(&entries));
            let neighbours = entries.iter().flat_map(|id| [u128::MAX, 0, 1].map(|offset| offset_id(*id, offset)));
            let check_proof = |id: RevocationId| {
                let proof = replica.build_proof(&id).unwrap();
                assert_eq!(proof.verify(&id, network.ledger.directory()).unwrap().1, entry_set.contains(&id));
                encode_value(&proof).len()
            };
            assert_eq!(BTreeSet::from_iter(neighbours.chain([target]).map(check_proof)).len(), 1);

            let mut log = RevocationLog::default();
            entries.chunks(7).for_each(|chunk| log.append_entries(chunk));
            assert_eq!(log.build_summary(1, None), replica.log().build_summary(1, None));
        }
    }
}

#[test]
fn no_changed_byte_of_a_proof_or_suffix_verifies_with_another_meaning() {
    let (network, rng) = (create_network(), &mut StdRng::seed_from_u64(0));
    let entries = Vec::from_iter((0..100).map(|_| RevocationId(rng.random())));
    let (replica, view, id) = (certify_entries(&network, &entries), network.ledger.directory(), entries[0]);
    let proof = encode_value(&Response::RevocationProof(Box::new(replica.build_proof(&id).unwrap())));
    // The tree of this log has 3 levels, and one with 21 must fit too, after a sequence number.
    assert!(4 + proof.len() + (21 - 3) * 32 <= MAX_PAYLOAD_LENGTH, "length={}", proof.len());
    let flip_bit = |bytes: &[u8], index: usize| [&bytes[..index], &[bytes[index] ^ 1], &bytes[index + 1..]].concat();
    for index in 0..proof.len() {
        if let Ok(Response::RevocationProof(proof)) = borsh::from_slice(&flip_bit(&proof, index)) {
            let expected = (replica.certificate().unwrap().head, true);
            assert!(proof.verify(&id, view).ok().is_none_or(|result| result == expected), "index={index}");
        }
    }
    assert_eq!(encode_value(&replica.build_suffix(0).unwrap()).len(), LogSuffix::MAX_OVERHEAD_LENGTH);
    let suffix = encode_value(&replica.build_suffix(3).unwrap());
    for index in 0..suffix.len() {
        let changed = borsh::from_slice::<LogSuffix>(&flip_bit(&suffix, index));
        assert!(changed.ok().is_none_or(|suffix| suffix.verify(view).is_err()), "index={index}");
    }
    for (end_length, entry_count) in [(100, 17), (33, 33), (5, 100), (0, 1)] {
        let mut segment = replica.log().get_segment(SegmentQuery { end_length, entry_count }).unwrap();
        let end = RevocationLog::from_entries(&entries[..end_length as usize]).end();
        assert_eq!(segment.verify(end, entry_count), Ok(()));
        segment.entries.push(id);
        assert!(segment.verify(end, entry_count + 1).is_err());
    }
}
