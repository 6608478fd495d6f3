//! The ledger API, and a client's defences against a validator that lies.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{SinkExt as _, StreamExt as _, TryStreamExt as _};
use gullwing_ledger::api::{Frame, MAX_CONCURRENT_REQUESTS, Request, Response};
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_ledger::{Ledger, Rejection};
use gullwing_protocol::directory::{Directory, DirectoryView};
use gullwing_protocol::genesis::{Genesis, GroupSignature, ValidatorEntry};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use gullwing_transport::link::{Link, LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;
use gullwing_validator::{ProbeInputs, Sequencer, ServiceInputs, SoloKey};
use tokio::task::JoinHandle;

use crate::{allocate_address, build_test_genesis};

const FORGED_VERSION: u64 = 1 << 40;

fn get_identity(index: usize) -> SigningKey {
    SigningKey::from_seed(&[index as u8; 32])
}

fn build_network(index: usize) -> Arc<TlsNetwork> {
    Arc::new(TlsNetwork::for_node(Host::default().sockets, &get_identity(index)))
}

struct Fixture {
    genesis: Arc<Genesis>,
    sequencer: Sequencer,
    client: LedgerClient,
}

impl Fixture {
    fn new(validator_count: usize) -> Self {
        let key = SoloKey::generate(&mut rand::make_rng());
        let validators = (0..validator_count).map(|index| ValidatorEntry {
            id: NodeId(get_identity(index).public_key()),
            address: allocate_address(),
            consensus_address: allocate_address(),
        });
        let genesis = Arc::new(build_test_genesis(key.get_group_key(), validators.collect()));
        Self {
            client: LedgerClient::without_identity(genesis.clone(), Host::default()),
            genesis,
            sequencer: Sequencer::new(key),
        }
    }

    /// Runs validator 0, and waits until it answers.
    async fn start_sequencer(&self) -> JoinHandle<()> {
        let inputs = ServiceInputs {
            genesis: self.genesis.clone(),
            identity: get_identity(0),
            listen_address: self.genesis.validators[0].address.clone(),
            clock: Host::default().clock,
            network: build_network(0),
            probes: ProbeInputs::new(Host::default().sockets),
            executor: Arc::new(SerialExecutor),
        };
        let sequencer = self.sequencer.clone();
        let task = tokio::spawn(async move { sequencer.run(inputs).await.unwrap() });
        let wait_for_response = async {
            while self.client.query_state(Query::Summary).await.is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wait_for_response).await.unwrap();
        task
    }

    async fn submit_grant(&self, nonce: u64, amount: u64) -> Result<(), LedgerError> {
        let vote = Action::Vote(Proposal {
            nonce,
            decision: Decision::Grant { account: crate::derive_test_account(), amount },
        });
        self.client.submit_transaction(&Transaction::sign(vote, &get_identity(0), self.client.network_id())).await
    }

    async fn fetch_treasury(&self) -> u64 {
        self.client.query_state(Query::Summary).await.unwrap().summary.treasury
    }
}

#[tokio::test]
async fn applies_concurrent_and_repeated_submissions_once_and_keeps_them_across_a_crash() {
    let fixture = Fixture::new(1);
    let task = fixture.start_sequencer().await;
    let grant_count = MAX_CONCURRENT_REQUESTS as u64 + 44;
    try_join_all((0..2 * grant_count).map(|index| fixture.submit_grant(index / 2, 1))).await.unwrap();
    assert_eq!(fixture.fetch_treasury().await, 700);

    task.abort();
    task.await.unwrap_err();
    assert!(matches!(fixture.submit_grant(1000, 1).await, Err(LedgerError::Unavailable { .. })));
    fixture.start_sequencer().await;
    fixture.submit_grant(0, 1).await.unwrap();
    assert_eq!(fixture.fetch_treasury().await, 700);
}

#[tokio::test]
async fn names_the_reason_of_a_rejection_and_closes_a_link_with_a_malformed_frame() {
    let fixture = Fixture::new(1);
    fixture.start_sequencer().await;
    let ValidatorEntry { id, address, .. } = &fixture.genesis.validators[0];
    let mut link = build_network(9).connect(*id, address, LinkProtocol::Ledger).await.unwrap();
    link.sink.send(Bytes::from_static(&[0xff; 20])).await.unwrap();
    assert!(!matches!(link.stream.next().await, Some(Ok(_))));
    let result = fixture.submit_grant(0, 1001).await;
    assert!(matches!(
        result,
        Err(LedgerError::Rejected(Rejection::InsufficientBalance { balance: 1000, amount: 1001 }))
    ));
}

#[tokio::test]
async fn responds_to_every_since_of_an_anonymous_link_from_a_few_cached_updates() {
    let fixture = Fixture::new(1);
    fixture.start_sequencer().await;
    let (ValidatorEntry { id, address, .. }, initial) =
        (&fixture.genesis.validators[0], DirectoryView::from_genesis(&fixture.genesis));
    let network = TlsNetwork::for_client(Host::default().sockets);
    let mut link = network.connect(*id, address, LinkProtocol::Ledger).await.unwrap();
    let (mut updates, mut versions) = (BTreeSet::new(), BTreeSet::new());
    for request_id in 0..200 {
        let body = Request::GetDirectory { since: initial.timestamp() - Duration::from_millis(request_id) };
        link.sink.send(encode_value(&Frame { request_id, body }).into()).await.unwrap();
        let response: Frame<Response> = borsh::from_slice(&link.stream.next().await.unwrap().unwrap()).unwrap();
        if let Response::Directory(Some(update)) = response.body {
            versions.insert(initial.apply_update(&update).unwrap().version());
            updates.insert(update);
        }
    }
    assert!((1..=3 * versions.len()).contains(&updates.len()), "{} updates for {versions:?}", updates.len());
}

/// Rejects every transaction, and forges state and directories.
async fn serve_forgeries(genesis: Arc<Genesis>, mut link: Link) -> io::Result<()> {
    let (ledger, signature) = (Ledger::new(&genesis), GroupSignature([0; 48]));
    let directory = Directory { version: FORGED_VERSION, ..genesis.directory.clone() };
    let view = ledger.directory().trust_successor(directory, Some(signature));
    while let Some(bytes) = link.stream.try_next().await? {
        let Frame { request_id, body } = borsh::from_slice(&bytes)?;
        let body = match body {
            Request::GetDirectory { since } => Response::Directory(view.encode_update(since)),
            Request::Query { query, .. } => {
                Response::Answer(Box::new(ledger.build_report().answer_query(&query, signature)))
            }
            _ => Response::Outcome { height: 0, result: Err(Rejection::Unauthorized) },
        };
        link.sink.send(encode_value(&Frame { request_id, body }).into()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn fails_over_from_dead_and_lying_validators() {
    let fixture = Fixture::new(4);
    let genesis = fixture.genesis.clone();
    let links = build_network(1).listen(&genesis.validators[1].address, LinkProtocol::Ledger, None).await.unwrap();
    tokio::spawn(links.map(move |link| tokio::spawn(serve_forgeries(genesis.clone(), link))).count());
    let initial = DirectoryView::from_genesis(&fixture.genesis);
    assert!(matches!(fixture.submit_grant(0, 1).await, Err(LedgerError::Unavailable { .. })));
    assert!(fixture.client.query_state(Query::Summary).await.is_err());
    assert!(fixture.client.fetch_directory(&initial).await.is_err());

    fixture.start_sequencer().await;
    for nonce in 0..4 {
        fixture.submit_grant(nonce, 1).await.unwrap();
        assert!(fixture.client.query_state(Query::Summary).await.unwrap().summary.height > nonce);
        let view = fixture.client.fetch_directory(&initial).await.unwrap();
        assert!(view.is_none_or(|view| view.version() < FORGED_VERSION));
    }
}

async fn reject_requests(rejection: Rejection, mut link: Link) -> io::Result<()> {
    while let Some(bytes) = link.stream.try_next().await? {
        let Frame::<Request> { request_id, .. } = borsh::from_slice(&bytes)?;
        let body = Response::Outcome { height: 0, result: Err(rejection.clone()) };
        link.sink.send(encode_value(&Frame { request_id, body }).into()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn one_lagging_validator_does_not_confirm_a_superseded_vote() {
    let fixture = Fixture::new(4);
    for (index, validator) in fixture.genesis.validators.iter().enumerate() {
        let rejection = if index == 0 { Rejection::AlreadyApplied } else { Rejection::UsedNonce };
        let links = build_network(index as _).listen(&validator.address, LinkProtocol::Ledger, None).await.unwrap();
        tokio::spawn(links.map(move |link| tokio::spawn(reject_requests(rejection.clone(), link))).count());
    }
    // Each submission starts with another validator.
    for _ in 0..4 {
        assert!(matches!(fixture.submit_grant(0, 1).await, Err(LedgerError::Rejected(Rejection::UsedNonce))));
    }
}

/// Once a quorum needs an abstaining validator, it votes after 10 s, and after 4 s more for each block request that it
/// has sent to the failed one.
#[tokio::test]
async fn a_vote_waits_for_the_end_of_an_abstention() {
    let fixture = Fixture::new(1);
    let resumption_time = std::time::Instant::now() + Duration::from_secs(18);
    let address = &fixture.genesis.validators[0].address;
    let links = build_network(0).listen(address, LinkProtocol::Ledger, None).await.unwrap();
    tokio::spawn(links.for_each_concurrent(None, move |mut link| async move {
        while let Some(Ok(bytes)) = link.stream.next().await {
            let Frame::<Request> { request_id, .. } = borsh::from_slice(&bytes).unwrap();
            let body = match std::time::Instant::now() < resumption_time {
                true => Response::CatchingUp,
                false => Response::Outcome { height: 1, result: Ok(()) },
            };
            link.sink.send(encode_value(&Frame { request_id, body }).into()).await.ok();
        }
    }));
    fixture.submit_grant(0, 1).await.unwrap();
}

/// A network on which no name lookup returns. It counts them.
#[derive(Clone, Default)]
struct SilentResolver(Arc<std::sync::atomic::AtomicUsize>);

#[async_trait::async_trait]
impl gullwing_transport::link::Network for SilentResolver {
    async fn prefetch_address(&self, _: &str) -> std::io::Result<()> {
        self.0.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        std::future::pending().await
    }

    async fn dial(&self, _: NodeId, _: &str, _: LinkProtocol) -> std::io::Result<gullwing_transport::link::Handshake> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    fn without_identity(&self) -> Option<Arc<dyn gullwing_transport::link::Network>> {
        Some(Arc::new(self.clone()))
    }

    async fn listen(
        &self,
        _: &str,
        _: LinkProtocol,
        _: Option<gullwing_transport::link::Greeting>,
    ) -> std::io::Result<futures::stream::BoxStream<'static, Link>> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_passes_over_relays_whose_names_never_resolve() {
    let (key, address) = (SoloKey::generate(&mut rand::make_rng()), allocate_address());
    let entry =
        ValidatorEntry { id: NodeId(get_identity(0).public_key()), consensus_address: address.clone(), address };
    let (genesis, network) = (build_test_genesis(key.get_group_key(), vec![entry]), SilentResolver::default());
    LedgerClient::new(Arc::new(genesis), Arc::new(network.clone()), Host::default().clock, &mut rand::make_rng())
        .search_directory()
        .await;
    assert_eq!(network.0.load(std::sync::atomic::Ordering::Relaxed), 16);
}
