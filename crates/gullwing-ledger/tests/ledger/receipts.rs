//! Receipts from real envelopes, and the steps that settle them.

use std::convert::Infallible;

use gullwing_ledger::audit::{AuditPlan, AuditResponse, Challenge};
use gullwing_ledger::get_claim_opening;
use gullwing_ledger::report::{ClaimState, Phase, Query};
use gullwing_ledger::transaction::Action;
use gullwing_ledger::trie::{Key, Trie, TrieBuilder, TrieLeaf as _};
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::envelope::{SealInput, open_envelope, seal_envelope};
use gullwing_protocol::fragment::{PublicManifest, verify_fragment};
use gullwing_protocol::genesis::{Coding, GenesisPlan, NetworkId};
use gullwing_protocol::identity::{Certificate, Credentials, SignedRoute};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::message::{MessageKind, MessageSeed, split_message};
use gullwing_protocol::receipt::{ReceiptRecord, ReceiptSigner};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKey, IssuerKeyId, SpendableToken};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use crate::network::{HOUR, Network, ORIGIN, Party, SIGNERS, build_plan};

/// An opened envelope of epoch 2, in which the tokens of both founding keys are valid.
pub struct Delivery {
    manifest: PublicManifest,
    signer: ReceiptSigner,
}

impl Delivery {
    pub fn new(token: &SpendableToken, rng: &mut StdRng) -> Self {
        let (coding, epoch) = (Coding { required_count: 3, fragment_count: 5 }, Epoch(2));
        let mailbox = MailboxSecret::generate(rng);
        let parts = split_message(MessageSeed([0; 16]), MessageKind::TEXT, ORIGIN, b"text", coding).unwrap();
        let input = SealInput {
            network_id: &NetworkId([0; 32]),
            coding,
            epoch,
            group: PlacementGroup(0),
            sender: &Credentials::from_mailbox(&mailbox),
            sender_route: &SignedRoute::from_mailbox(mailbox.keys()),
            is_route_included: true,
            recipient_id: Certificate::from_mailbox(mailbox.keys()).identity_id(),
            route_proof: None,
            advertised_key: None,
            recipient: mailbox.keys(),
            recipient_key: None,
            part: &parts[0],
        };
        let fragments = seal_envelope(&input, token, rng).unwrap().into_iter().take(3);
        let fragments: Vec<_> = fragments.map(|fragment| verify_fragment(fragment, coding).unwrap()).collect();
        let opened = open_envelope(&fragments, coding, &mailbox, &KeyChain::generate(epoch, rng)).unwrap();
        Self { manifest: fragments[0].manifest.public.clone(), signer: opened.receipt_signer }
    }

    pub fn sign_leaf(&self, index: u8, relay: Party) -> Leaf {
        let record = ReceiptRecord {
            manifest: self.manifest.clone(),
            receipt: self.signer.sign_receipt(index, &relay.derive_id()),
        };
        (record.compute_key(), record)
    }
}

/// Spends the first `token_count` tokens of the key of epoch 0. Another `seed` spends them on other envelopes.
pub fn create_deliveries(token_count: usize, seed: u64) -> Vec<Delivery> {
    let (mut token_rng, mut rng) = (StdRng::seed_from_u64(u64::MAX), StdRng::seed_from_u64(seed));
    (0..token_count).map(|_| Delivery::new(&SIGNERS[0].mint_token(&mut token_rng), &mut rng)).collect()
}

/// A record and the key at which a relay inserts it.
pub type Leaf = (Key, ReceiptRecord);

/// Returns the founding relay with `rank` among those that store epoch 2.
pub const fn get_storage_relay(rank: u32) -> Party {
    Party::Relay(3 * rank + 2)
}

/// Returns the operator of [`get_storage_relay`].
pub const fn get_storage_operator(rank: u32) -> Party {
    Party::Operator(3 * rank + 2)
}

#[derive(Clone)]
pub struct Claimant {
    pub relay: Party,
    pub leaves: Vec<Leaf>,
}

impl Claimant {
    pub fn new(relay: Party, deliveries: &[Delivery], fragment_index: u8) -> Self {
        Self { relay, leaves: deliveries.iter().map(|delivery| delivery.sign_leaf(fragment_index, relay)).collect() }
    }

    pub fn build_trie(&self) -> Trie<&ReceiptRecord> {
        let mut builder = TrieBuilder::default();
        self.leaves.iter().for_each(|(key, record)| builder.insert_leaf(*key, record, record));
        builder.finish()
    }
}

/// The settlement of one key, on a network where all 30 storage relays are eligible for every group.
#[derive(Clone)]
pub struct Settlement {
    pub network: Network,
    pub key: IssuerKey,
    pub key_id: IssuerKeyId,
}

impl Settlement {
    /// Escrows `escrow` for the key of epoch 0. Each `beacon_seed` gives other beacon values.
    pub fn new(escrow: u64, bucket_bit_count: u8, beacon_seed: u64) -> Self {
        let mut plan = build_plan(90);
        plan.parameters.preference_list_length = 30;
        plan.parameters.audit_budget = escrow.div_ceil(1 << bucket_bit_count);
        plan.treasury += beacon_seed;
        Self::from_plan(plan, escrow)
    }

    pub fn from_plan(plan: GenesisPlan, escrow: u64) -> Self {
        let (mut network, key) = (Network::new(plan), SIGNERS[0].public_key().clone());
        network.fund_key(Party::Issuer(0), &SIGNERS[0], escrow).unwrap();
        Self { network, key_id: key.compute_id(), key }
    }

    pub fn query_phase(&self) -> Option<Phase> {
        let settlements = self.network.query_state(Query::Summary).summary.settlements;
        settlements.iter().find(|settlement| settlement.key_id == self.key_id).map(|settlement| settlement.phase)
    }

    pub fn open_claim_window(&mut self) {
        let opening = get_claim_opening(&self.network.genesis.parameters, self.key.epoch);
        self.network.advance_time(opening.saturating_duration_since(self.network.ledger.timestamp()));
    }

    pub fn publish_claims(&mut self, claimants: &[Claimant]) {
        self.open_claim_window();
        for claimant in claimants {
            let root = claimant.build_trie().root();
            self.network.apply_action(claimant.relay, Action::Claim { key_id: self.key_id, root }).unwrap();
        }
    }

    pub fn close_window(&mut self) {
        (0..16).for_each(|_| self.network.advance_time(3 * HOUR));
    }

    pub fn draw_challenge(&mut self) -> Challenge {
        self.close_window();
        self.network.publish_beacons();
        let Some(Phase::Auditing { challenge, .. }) = self.query_phase() else { panic!("the audit did not open") };
        challenge
    }

    pub fn build_responses(&self, claimant: &Claimant, challenge: Challenge) -> Vec<AuditResponse> {
        let parameters = &self.network.genesis.parameters;
        let plan =
            AuditPlan::new(claimant.build_trie(), claimant.relay.derive_id(), self.key_id, challenge, parameters);
        let build_response = |index| plan.build_response(index, |&record| Ok::<_, Infallible>(record.clone())).unwrap();
        (0..plan.count_parts()).map(build_response).collect()
    }

    pub fn respond_to_audit(&mut self, claimant: &Claimant, challenge: Challenge) {
        for response in self.build_responses(claimant, challenge) {
            self.network.apply_action(claimant.relay, Action::Audit(response)).unwrap();
        }
    }

    pub fn settle_claims(&mut self, claimants: &[Claimant]) -> Challenge {
        self.publish_claims(claimants);
        let challenge = self.draw_challenge();
        claimants.iter().for_each(|claimant| self.respond_to_audit(claimant, challenge));
        assert_eq!(self.query_phase(), None);
        challenge
    }

    pub fn query_claim(&self, relay: Party) -> ClaimState {
        self.network.query_relay(relay).claims.iter().find(|claim| claim.key_id == self.key_id).unwrap().state
    }
}
