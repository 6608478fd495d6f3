//! The revocation log across a resharing and a restart of the ledger.

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::{Request, Response};
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor, OnionKey};
use gullwing_protocol::identity::{RecoveryCode, RevocationId};
use gullwing_protocol::revocation_log::RevocationPayment;
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::tls::TlsNetwork;
use gullwing_validator::{Administrator, cast_vote};

use crate::allocate_address;
use crate::committee::{ALL, TestCommittee, wait_until};
use crate::restart::LOST_BLOCKS;

const ESCROW: u64 = 500;

impl TestCommittee {
    pub fn connect_client(&self) -> LedgerClient {
        LedgerClient::without_identity(self.genesis.clone(), Host::default())
    }

    /// Admits an issuer, and returns its funded key.
    pub async fn admit_issuer(&self) -> TokenSigner {
        let key = SigningKey::from_seed(&[8; 32]);
        let node =
            NodeDescriptor { id: NodeId(key.public_key()), onion_key: OnionKey([9; 32]), address: allocate_address() };
        let grant = Decision::Grant { account: AccountId(node.id.0), amount: ESCROW };
        for decision in [Decision::AdmitIssuer(node.clone()), grant] {
            for validator in &self.validators[..3] {
                cast_vote(validator.path(), Host::default(), Proposal { nonce: 0, decision: decision.clone() })
                    .await
                    .unwrap();
            }
        }
        let signer = TokenSigner::generate(self.genesis.parameters.calendar.get_epoch(Host::default().clock.now()));
        let funding = Action::build_funding(&signer, &node.id, ESCROW);
        let funding = Transaction::sign(funding, &key, &self.genesis.compute_network_id());
        wait_until("the key is funded", async || self.connect_client().submit_transaction(&funding).await.is_ok())
            .await;
        signer
    }

    pub async fn wait_for_directory(&self, condition: impl Fn(&DirectoryView) -> bool) -> Arc<DirectoryView> {
        let (ledger, mut view) = (self.connect_client(), DirectoryView::from_genesis(&self.genesis));
        wait_until("the directory is certified", async || {
            view = ledger.fetch_directory(&view).await.ok().flatten().unwrap_or_else(|| view.clone());
            condition(&view)
        })
        .await;
        view
    }

    /// Adds an entry to the log and to `entries`, and checks that a certified version has exactly those.
    pub async fn append_entry(&self, signer: &TokenSigner, entries: &mut Vec<RevocationId>) {
        let (ledger, network_id) = (self.connect_client(), self.genesis.compute_network_id());
        let revocation =
            RecoveryCode::generate(&mut rand::rng()).derive_default_recovery_key().sign_revocation(&network_id, 1);
        let payment = RevocationPayment::new(revocation, &signer.mint_token(&mut rand::rng()), &network_id);
        let payment =
            Transaction::sign(Action::PayRevocation(Box::new(payment)), &SigningKey::from_seed(&[9; 32]), &network_id);
        wait_until("the payment is applied", async || ledger.submit_transaction(&payment).await.is_ok()).await;
        entries.push(revocation.compute_id());
        let get_end =
            |view: &DirectoryView| view.directory().revocations.map(|summary| summary.end).unwrap_or_default();
        let view = self.wait_for_directory(|view| get_end(view).length as usize >= entries.len()).await;
        assert_eq!(ledger.fetch_revocations(get_end(&view), 0, |_| false).await.unwrap().entries, *entries);
        assert_eq!(view.directory().revocations.unwrap().upgrade_epoch, None);
    }
}

/// No relay runs, and only one validator keeps its copy of the log.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_resharing_and_a_restart_without_a_backup_keep_every_certified_entry() {
    let (mut committee, mut entries) = (TestCommittee::new().await, Vec::new());
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    let signer = committee.admit_issuer().await;
    committee.append_entry(&signer, &mut entries).await;
    Administrator::open(committee.validators[0].path(), Host::default()).unwrap().start_resharing().await.unwrap();
    committee.wait_for_field(ALL, "term", 1).await;
    for _ in 0..3 {
        committee.append_entry(&signer, &mut entries).await;
    }
    let lost_view = committee.wait_for_directory(|view| view.version() > 0).await;
    committee.wait_for_field(ALL, "directory_version", lost_view.version() + 1).await;

    committee.stop_validators(ALL).await;
    committee.erase_states(ALL);
    ALL[1..].iter().for_each(|&index| std::fs::remove_file(committee.get_path(index, "revocations")).unwrap());
    committee.start_validators(ALL);
    committee.wait_for_health(ALL, LOST_BLOCKS).await;
    let height = committee.wait_for_common_height(ALL, 1).await;
    committee.request_restart(ALL, height).await;
    let view = committee.wait_for_directory(|view| view.directory().settings.restarted_at.0 > 0).await;
    assert_eq!(view.directory().revocations.unwrap().end.length as usize, entries.len());
    committee.append_entry(&signer, &mut entries).await;
    committee.stop_validators(ALL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_that_restarts_without_a_quorum_stores_the_debit_log_of_an_admitted_issuer() {
    let mut committee = TestCommittee::new().await;
    committee.start_validators(ALL);
    committee.wait_for_block(ALL).await;
    committee.admit_issuer().await;
    let view = committee
        .wait_for_directory(|view| view.directory().issuers.len() > committee.genesis.directory.issuers.len())
        .await;
    committee.wait_for_field(ALL, "directory_version", view.version() + 1).await;
    let height = committee.fetch_field(0, "height").await.unwrap();
    committee.stop_validators(ALL).await;
    committee.start_validators(&[0]);
    committee.wait_for_field(&[0], "height", height).await;

    for (seed_byte, is_issuer) in [(8, true), (77, false)] {
        let Host { clock, sockets } = Host::default();
        let network = Arc::new(TlsNetwork::for_node(sockets, &SigningKey::from_seed(&[seed_byte; 32])));
        let validators =
            LedgerClient::new(committee.genesis.clone(), network, clock, &mut rand::make_rng()).get_connections();
        let validator =
            validators.iter().find(|validator| *validator.entry() == committee.validators[0].entry).unwrap();
        let response =
            validator.send_request(&Request::AppendDebitLog(vec![1]), Duration::from_secs(60)).await.unwrap();
        assert_eq!(matches!(response, Response::Acknowledged), is_issuer);
    }
    committee.stop_validators(&[0]).await;
}
