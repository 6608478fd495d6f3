//! A ledger together with every party's private key.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use blst::min_sig::SecretKey;
use gullwing_ledger::executor::{SerialExecutor, ThreadExecutor};
use gullwing_ledger::report::{Answer, Query, RelayReport};
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_ledger::{Ledger, Rejection};
use gullwing_protocol::certificate::{SIGNATURE_DOMAIN, Statement};
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor, OnionKey};
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, GroupSignature, Parameters, ValidatorEntry,
    build_genesis,
};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token_signer::TokenSigner;

pub const MINUTE: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(3_600);
pub const EPOCH: Duration = Duration::from_secs(86_400);
pub const ORIGIN: Timestamp = Timestamp(1_800_000_000_000);
pub const ISSUER_BALANCE: u64 = 1_000_000;
pub const TREASURY: u64 = 1_000_000_000;

/// The founding issuer's keys of epochs 0 and 1.
pub static SIGNERS: LazyLock<[TokenSigner; 2]> = LazyLock::new(|| [0, 1].map(Epoch).map(TokenSigner::generate));

/// The holder of a deterministic Ed25519 key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, borsh::BorshSerialize)]
pub enum Party {
    Validator(u32),
    Relay(u32),
    Operator(u32),
    Issuer(u32),
    RecoveryMember(u32),
}

impl Party {
    pub fn derive_key(self) -> SigningKey {
        SigningKey::from_seed(&compute_hash("test/party", &self))
    }

    pub fn derive_id(self) -> NodeId {
        NodeId(self.derive_key().public_key())
    }

    pub fn derive_account(self) -> AccountId {
        AccountId(self.derive_id().0)
    }

    pub fn describe_node(self) -> NodeDescriptor {
        NodeDescriptor { id: self.derive_id(), onion_key: OnionKey([9; 32]), address: "192.0.2.100:4433".into() }
    }
}

/// Returns the secret of the group key after `recovery_count` recoveries.
pub fn derive_group_secret(recovery_count: usize) -> SecretKey {
    SecretKey::key_gen(&[7 + recovery_count as u8; 32], &[]).unwrap()
}

pub fn build_plan(relay_count: u32) -> GenesisPlan {
    let validators = (0..4).map(|index| Party::Validator(index).describe_node());
    let build_relay = |index| FoundingRelay {
        node: Party::Relay(index).describe_node(),
        operator: Party::Operator(index).derive_account(),
    };
    let keys = SIGNERS.iter().map(|signer| signer.public_key().clone()).collect();
    GenesisPlan {
        parameters: Parameters {
            group_count: 3 * relay_count,
            preference_list_length: 10,
            ..Parameters::new(Calendar::new(ORIGIN, EPOCH.as_millis() as u64))
        },
        timestamp: ORIGIN,
        group_key: GroupKey(derive_group_secret(0).sk_to_pk().to_bytes()),
        validators: validators
            .map(|node| ValidatorEntry { id: node.id, consensus_address: node.address.clone(), address: node.address })
            .collect(),
        relays: (0..relay_count).map(build_relay).collect(),
        issuers: vec![FoundingIssuer {
            node: Party::Issuer(0).describe_node(),
            keys,
            escrow: 0,
            balance: ISSUER_BALANCE,
        }],
        treasury: TREASURY,
    }
}

#[derive(Clone)]
pub struct Network {
    pub genesis: Genesis,
    pub ledger: Ledger,
}

impl Network {
    pub fn new(plan: GenesisPlan) -> Self {
        let genesis = build_genesis(plan).unwrap();
        Self { ledger: Ledger::new(&genesis), genesis }
    }

    pub fn sign_statement(&self, statement: Statement) -> GroupSignature {
        let message = statement.compute_message(self.ledger.directory().network_id());
        let secret = derive_group_secret(self.ledger.directory().directory().recoveries().len());
        GroupSignature(secret.sign(&message, SIGNATURE_DOMAIN, &[]).to_bytes())
    }

    pub fn certify_directory(&self) -> Arc<DirectoryView> {
        let view = self.ledger.directory();
        view.trust_successor(view.directory().clone(), Some(self.sign_statement(view.directory().compute_statement())))
    }

    pub fn sign_action(&self, party: Party, action: Action) -> Transaction {
        Transaction::sign(action, &party.derive_key(), self.ledger.directory().network_id())
    }

    /// Applies the transaction twice in one block, and checks that the second copy has no effect.
    pub fn apply_action(&mut self, party: Party, action: Action) -> Result<(), Rejection> {
        let transactions = vec![self.sign_action(party, action); 2];
        let mut outcomes = self.ledger.apply_block(self.ledger.timestamp(), &transactions, &ThreadExecutor::default());
        assert!(outcomes[1].is_err(), "a replay was applied");
        outcomes.remove(0)
    }

    /// Applies one empty block.
    pub fn advance_time(&mut self, duration: Duration) {
        self.ledger.apply_block(self.ledger.timestamp() + duration, &[], &SerialExecutor);
    }

    pub fn publish_beacons(&mut self) {
        for round in self.ledger.list_pending_beacons() {
            let signature = self.sign_statement(Statement::Beacon { round });
            self.apply_action(Party::Validator(0), Action::Beacon { round, signature }).unwrap();
        }
    }

    pub fn attest_relays(&mut self, validator_indexes: impl IntoIterator<Item = u32>, changes: &[(NodeId, bool)]) {
        for validator in validator_indexes.into_iter().map(Party::Validator) {
            let sequence = self.ledger.get_next_sequence(&validator.derive_id());
            self.apply_action(validator, Action::Attest { sequence, changes: changes.to_vec() }).unwrap();
        }
    }

    pub fn fund_key(&mut self, issuer: Party, signer: &TokenSigner, total_escrow: u64) -> Result<(), Rejection> {
        self.apply_action(issuer, Action::build_funding(signer, &issuer.derive_id(), total_escrow))
    }

    pub fn approve_decision(&mut self, decision: Decision) {
        let proposal = Proposal { nonce: self.ledger.height(), decision };
        (0..3).for_each(|index| self.apply_action(Party::Validator(index), Action::Vote(proposal.clone())).unwrap());
    }

    pub fn build_registration(&self, relay: Party, operator: Party) -> Action {
        let view = self.ledger.directory();
        Action::build_registration(relay.describe_node(), &relay.derive_key(), operator.derive_account(), view)
    }

    pub fn register_relay(&mut self, relay: Party, operator: Party) {
        self.approve_decision(Decision::Grant {
            account: operator.derive_account(),
            amount: self.genesis.parameters.relay_bond,
        });
        self.apply_action(operator, self.build_registration(relay, operator)).unwrap();
    }

    pub fn query_state(&self, query: Query) -> Answer {
        let report = self.ledger.build_report();
        let answer = report.answer_query(&query, self.sign_statement(report.compute_statement()));
        answer.verify(&query, self.ledger.directory().network_id(), self.ledger.directory().group_key()).unwrap()
    }

    pub fn query_relay(&self, relay: Party) -> RelayReport {
        self.query_state(Query::Relays(KeyPrefix::from_key(relay.derive_id().0))).relays.remove(0)
    }

    /// Returns the sum of the balances of `parties`, and checks that all holdings sum to the genesis supply.
    pub fn sum_balances(&self, parties: impl IntoIterator<Item = Party>) -> u64 {
        let balances = self.query_state(Query::Balances).balances;
        assert_eq!(Some(balances.iter().map(|entry| entry.balance).sum()), self.genesis.compute_supply());
        let accounts: Vec<_> = parties.into_iter().map(|party| party.derive_account().to_string()).collect();
        balances.iter().filter(|entry| accounts.contains(&entry.account)).map(|entry| entry.balance).sum()
    }
}
