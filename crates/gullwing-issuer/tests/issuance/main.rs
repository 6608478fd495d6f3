//! Redeems vouchers at an issuer with real files and TLS links, while no validator runs.

mod catch_up;
mod restore;
mod terms;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_issuer::{
    Credentials, IssuerConfig, IssuerError, IssuerInputs, VoucherId, VoucherTerms, create_token_key, create_voucher,
    init_issuer, load_token_signer, revoke_voucher, run_issuer, run_node,
};
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::report::Query;
use gullwing_protocol::directory::{NodeDescriptor, OnionKey};
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, GenesisPlan, GroupKey, Parameters, ValidatorEntry, build_genesis,
};
use gullwing_protocol::genesis::{Genesis, GenesisBalance};
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::{BlindedToken, IssuerKeyId, PendingToken, TokenVerifier};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::voucher::Voucher;
use gullwing_runtime::clock::{Clock, SystemClock};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{CONFIG_FILE_NAME, NETWORK_FILE_NAME, read_genesis, read_identity, read_toml};
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::network::{Machine, SimulatedNetwork};
use gullwing_transport::cell::{Cell, CircuitTag};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::{Link, LinkProtocol, Network};
use gullwing_transport::onion::{ClientChannel, DestinationLayer};
use gullwing_transport::tls::TlsNetwork;
use gullwing_validator::{ProbeInputs, Sequencer, ServiceInputs, SoloKey};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

const TIMEOUT: Duration = Duration::from_secs(60);
const ESCROWED_TOKEN_COUNT: u64 = 20;
const CURRENT_EPOCH: Epoch = Epoch(7);

/// The genesis lists the identities of the seed bytes 1 to 24.
fn derive_identity(seed_byte: u8) -> SigningKey {
    SigningKey::from_seed(&[seed_byte; 32])
}

struct TestValidator {
    genesis: Arc<Genesis>,
    sequencer: Sequencer,
    task: AbortOnDropHandle<()>,
}

impl TestValidator {
    /// Starts the validator of `genesis`. At `pause` it stops responding for as long as a failover takes.
    fn start(genesis: Arc<Genesis>, sequencer: Sequencer, pause: CancellationToken) -> Self {
        let (Host { clock, sockets }, identity) = (Host::default(), derive_identity(99));
        let inputs = ServiceInputs {
            genesis: Arc::clone(&genesis),
            listen_address: genesis.validators[0].address.clone(),
            clock,
            network: Arc::new(TlsNetwork::for_node(Arc::clone(&sockets), &identity)),
            identity,
            probes: ProbeInputs::new(sockets),
            executor: Arc::new(SerialExecutor),
        };
        let task_sequencer = sequencer.clone();
        let task = tokio::spawn(async move {
            let mut run = std::pin::pin!(async { task_sequencer.run(inputs).await.unwrap() });
            pause.run_until_cancelled(&mut run).await;
            sleep(Duration::from_secs(5)).await;
            run.await
        });
        Self { genesis, sequencer, task: AbortOnDropHandle::new(task) }
    }

    /// Keeps the ledger and loses the debit log, so that a restored issuer has only its checkpoint.
    async fn restart(self) -> Self {
        self.task.abort();
        assert!(self.task.await.unwrap_err().is_cancelled());
        while std::net::TcpListener::bind(&self.genesis.validators[0].address).is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        Self::start(self.genesis, self.sequencer, CancellationToken::new())
    }
}

struct TestIssuer {
    directory: Arc<TempDir>,
    node: NodeDescriptor,
    verifier: TokenVerifier,
    expired_key_id: IssuerKeyId,
}

impl TestIssuer {
    fn new() -> Self {
        let directory = Arc::new(tempfile::tempdir().unwrap());
        let [address, metrics] =
            [(); 2].map(|()| gullwing_runtime::ports::allocate_address([127, 0, 0, 1].into()).unwrap().to_string());
        let addresses = NodeAddresses { metrics, ..NodeAddresses::from_address(&address) };
        let node = init_issuer(directory.path(), &addresses).unwrap();
        let keys = [Epoch(0), CURRENT_EPOCH].map(|epoch| create_token_key(directory.path(), epoch).unwrap());
        // Every node has the issuer's own address, at which a ledger link fails its handshake.
        let build_relay = |byte| FoundingRelay {
            node: NodeDescriptor {
                id: NodeId(derive_identity(byte).public_key()),
                onion_key: OnionKey([byte; 32]),
                address: address.clone(),
            },
            operator: AccountId([byte; 32]),
        };
        let timestamp = Host::default().clock.now();
        let plan = GenesisPlan {
            parameters: Parameters::new(Calendar::new(
                timestamp - Duration::from_hours(24) * CURRENT_EPOCH.0,
                86_400_000,
            )),
            timestamp,
            group_key: GroupKey(blst::min_sig::SecretKey::key_gen(&[1; 32], &[]).unwrap().sk_to_pk().compress()),
            validators: vec![ValidatorEntry {
                id: NodeId([99; 32]),
                address: address.clone(),
                consensus_address: address.clone(),
            }],
            relays: (1..=24).map(build_relay).collect(),
            issuers: vec![FoundingIssuer {
                node: node.clone(),
                keys: keys.to_vec(),
                escrow: 2 * 5 * ESCROWED_TOKEN_COUNT,
                balance: 0,
            }],
            treasury: 0,
        };
        std::fs::write(directory.path().join(NETWORK_FILE_NAME), build_genesis(plan).unwrap().to_toml()).unwrap();
        Self { directory, node, verifier: TokenVerifier::new(&keys[1]).unwrap(), expired_key_id: keys[0].compute_id() }
    }

    fn start_node(&self) -> AbortOnDropHandle<()> {
        let directory = Arc::clone(&self.directory);
        AbortOnDropHandle::new(tokio::spawn(async move {
            run_issuer(directory.path(), Host::default(), CancellationToken::new()).await.unwrap()
        }))
    }

    /// Replaces the genesis by one with a running validator, and with `balance` for the issuer.
    fn start_validator(&self, balance: u64) -> TestValidator {
        // A checkpoint is then due every few seconds.
        self.start_validator_with_interval(balance, 4_000)
    }

    fn start_validator_with_interval(&self, balance: u64, directory_interval_ms: u64) -> TestValidator {
        let (key, identity) = (SoloKey::generate(&mut rand::make_rng()), derive_identity(99));
        let network_path = self.directory.path().join(NETWORK_FILE_NAME);
        let mut genesis = read_genesis(&network_path).unwrap();
        let address = gullwing_runtime::ports::allocate_address([127, 0, 0, 1].into()).unwrap().to_string();
        (genesis.validators[0].id, genesis.validators[0].address) = (NodeId(identity.public_key()), address.clone());
        genesis.group_key = key.get_group_key();
        genesis.balances = vec![GenesisBalance { account: AccountId(self.node.id.0), balance }];
        genesis.parameters.directory_interval_ms = directory_interval_ms;
        std::fs::write(network_path, genesis.to_toml()).unwrap();
        TestValidator::start(Arc::new(genesis), Sequencer::new(key), CancellationToken::new())
    }

    /// Returns once the ledger has a checkpoint that was prepared after the call.
    async fn wait_for_checkpoint(&self) {
        let genesis = read_genesis(&self.directory.path().join(NETWORK_FILE_NAME)).unwrap();
        let (ledger, mut checkpoints) =
            (LedgerClient::without_identity(Arc::new(genesis), Host::default()), Vec::new());
        let poll_ledger = async {
            while checkpoints.len() < 3 {
                let answer = ledger.query_state(Query::Summary).await;
                checkpoints.extend(answer.map(|answer| answer.summary.issuers[0].checkpoint));
                checkpoints.dedup();
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(TIMEOUT, poll_ledger).await.expect("the issuer renews its checkpoint");
    }

    fn create_voucher(&self, token_count: u64) -> Voucher {
        create_voucher(self.directory.path(), token_count).unwrap()
    }

    fn blind_tokens(&self, token_count: usize) -> Vec<PendingToken> {
        (0..token_count).map(|_| self.verifier.blind_token(&mut rand::rng()).unwrap()).collect()
    }

    async fn send_request(&self, request: Request) -> Response {
        let network = TlsNetwork::for_node(Host::default().sockets, &SigningKey::generate(&mut rand::rng()));
        let mut channel = ClientChannel::<DestinationLayer>::new(&self.node, &mut rand::rng()).unwrap();
        let cell = Cell::ToDestination { tag: CircuitTag(1), layer: channel.seal_request(&request).unwrap().1 };
        let exchange = async {
            loop {
                if let Ok(mut link) = network.connect(self.node.id, &self.node.address, LinkProtocol::Cells).await {
                    link.sink.send(cell.encode()).await.unwrap();
                    return Cell::decode(&link.stream.next().await.unwrap().unwrap()).unwrap();
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        match timeout(TIMEOUT, exchange).await.unwrap() {
            Cell::FromDestination { tag: CircuitTag(1), layer: Ok(layer) } => channel.open_response(&layer).unwrap().1,
            cell => panic!("unexpected cell {cell:?}"),
        }
    }

    /// Returns the HTTP response of a monitoring page, or an empty string if the issuer does not listen yet.
    async fn fetch_page(&self, path: &str) -> String {
        let config: IssuerConfig = read_toml(&self.directory.path().join(CONFIG_FILE_NAME)).unwrap();
        let mut response = String::new();
        if let Ok(mut stream) = tokio::net::TcpStream::connect(config.metrics_address).await {
            let _ = stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await;
            let _ = stream.read_to_string(&mut response).await;
        }
        response
    }

    /// Verifies each signature, and returns the remaining quota.
    async fn redeem_voucher(&self, voucher: Voucher, tokens: &[PendingToken]) -> Result<u64, Refusal> {
        let blinded_tokens = tokens.iter().map(PendingToken::blinded_token).collect();
        match self
            .send_request(Request::IssueTokens {
                voucher: voucher.secret,
                issuer_key_id: self.verifier.id(),
                blinded_tokens,
            })
            .await
        {
            Response::Tokens { signatures, remaining_count, .. } if signatures.len() == tokens.len() => {
                assert!(
                    tokens
                        .iter()
                        .zip(&signatures)
                        .all(|(token, signature)| self.verifier.finalize_token(token, signature).is_ok())
                );
                Ok(remaining_count)
            }
            Response::Refused(refusal) => Err(refusal),
            response => panic!("unexpected response {response:?}"),
        }
    }
}

#[tokio::test]
async fn debits_each_token_once_across_retries_and_a_crash() {
    let issuer = TestIssuer::new();
    let node = issuer.start_node();
    let (voucher, tokens) = (issuer.create_voucher(5), issuer.blind_tokens(6));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..4]).await, Ok(1));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..4]).await, Ok(1));
    node.abort();
    assert!(node.await.unwrap_err().is_cancelled());

    let _node = issuer.start_node();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[4..]).await, Err(Refusal::VoucherExhausted));
    assert_eq!(issuer.redeem_voucher(voucher, &[]).await, Ok(1));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[2..5]).await, Ok(0));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..4]).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_requests_exceed_neither_quota_nor_escrow() {
    let issuer = TestIssuer::new();
    let _node = issuer.start_node();
    for (quota, expected_count, refusal) in
        [(12, 12, Refusal::VoucherExhausted), (100, ESCROWED_TOKEN_COUNT - 12, Refusal::Overloaded)]
    {
        let (voucher, tokens) = (issuer.create_voucher(quota), issuer.blind_tokens(30));
        let results =
            futures::future::join_all(tokens.chunks(1).map(|tokens| issuer.redeem_voucher(voucher, tokens))).await;
        assert_eq!(results.iter().flatten().count() as u64, expected_count);
        assert!(results.iter().all(|result| result.is_ok() || *result == Err(refusal)));
    }
}

/// The system's clock plus a duration.
struct AdvancedClock(Duration);

impl Clock for AdvancedClock {
    fn now(&self) -> Timestamp {
        SystemClock.now() + self.0
    }
}

async fn wait_for_health(issuer: &TestIssuer, expected_text: &str) {
    let poll_health = async {
        while !issuer.fetch_page("/health").await.contains(expected_text) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let result = timeout(TIMEOUT, poll_health).await;
    assert!(result.is_ok(), "expected {expected_text:?} in {:?}", issuer.fetch_page("/health").await);
}

#[tokio::test]
async fn signs_by_the_validators_time_and_warns_only_of_its_fast_clock() {
    let issuer = TestIssuer::new();
    let network_path = issuer.directory.path().join(NETWORK_FILE_NAME);
    let mut genesis = read_genesis(&network_path).unwrap();
    // This key is valid by the issuer's clock, but no client requests it yet.
    genesis.directory.issuers[0].keys.push(create_token_key(issuer.directory.path(), CURRENT_EPOCH + 1).unwrap());
    std::fs::write(network_path, genesis.to_toml()).unwrap();
    let _validator = issuer.start_validator(0);
    let host = Host { clock: Arc::new(AdvancedClock(Duration::from_hours(7 * 24))), ..Host::default() };
    let check_issuer = async {
        wait_for_health(&issuer, "ok\nwarning: the system clock is").await;
        assert!(issuer.fetch_page("/status").await.contains(r#""is_stopped":false"#));
        assert_eq!(issuer.redeem_voucher(issuer.create_voucher(5), &issuer.blind_tokens(4)).await, Ok(1));
    };
    tokio::select! {
        result = run_issuer(issuer.directory.path(), host, CancellationToken::new()) => panic!("exited: {result:?}"),
        () = check_issuer => {}
    }
}

#[tokio::test]
async fn is_unhealthy_until_the_directory_lists_its_escrowed_key() {
    let issuer = TestIssuer::new();
    let network_path = issuer.directory.path().join(NETWORK_FILE_NAME);
    let mut genesis = read_genesis(&network_path).unwrap();
    genesis.directory.issuers[0].keys.retain(|key| key.epoch != CURRENT_EPOCH);
    std::fs::write(network_path, genesis.to_toml()).unwrap();
    let (_validator, _node) = (issuer.start_validator_with_interval(1 << 30, 3_600_000), issuer.start_node());
    wait_for_health(&issuer, "the directory lists no token key for epoch 7 yet").await;
}

#[tokio::test]
async fn refuses_invalid_requests_without_a_debit() {
    let issuer = TestIssuer::new();
    let _node = issuer.start_node();
    let (voucher, key_id, token) = (issuer.create_voucher(9), issuer.verifier.id(), BlindedToken([1; 256]));
    for (issuer_key_id, blinded_tokens, refusal) in [
        (IssuerKeyId([0; 16]), vec![token], Refusal::UnknownIssuerKey),
        (issuer.expired_key_id, vec![token], Refusal::TokenExpired),
        (key_id, vec![token, BlindedToken([255; 256])], Refusal::Invalid),
    ] {
        let request = Request::IssueTokens { voucher: voucher.secret, issuer_key_id, blinded_tokens };
        assert_eq!(issuer.send_request(request).await, Response::Refused(refusal));
    }
    assert_eq!(issuer.redeem_voucher(voucher, &[]).await, Ok(9));
    revoke_voucher(issuer.directory.path(), &voucher).unwrap();
    revoke_voucher(issuer.directory.path(), &voucher).unwrap();
    assert!(matches!(revoke_voucher(issuer.directory.path(), VoucherId([7; 32])), Err(IssuerError::UnknownVoucher)));
    assert_eq!(issuer.redeem_voucher(voucher, &[]).await, Err(Refusal::UnknownVoucher));
    assert!(matches!(create_voucher(issuer.directory.path(), 0), Err(IssuerError::EmptyVoucher)));
}

#[tokio::test]
async fn funds_its_signed_tokens_again_after_the_ledger_loses_their_escrow() {
    let (issuer, key, identity) = (TestIssuer::new(), SoloKey::generate(&mut rand::make_rng()), derive_identity(99));
    let network_path = issuer.directory.path().join(NETWORK_FILE_NAME);
    let mut genesis = gullwing_runtime::files::read_genesis(&network_path).unwrap();
    let address = gullwing_runtime::ports::allocate_address([127, 0, 0, 1].into()).unwrap().to_string();
    (genesis.validators[0].id, genesis.validators[0].address) = (NodeId(identity.public_key()), address.clone());
    genesis.group_key = key.get_group_key();
    genesis.balances = vec![GenesisBalance { account: AccountId(issuer.node.id.0), balance: 5_000 }];
    std::fs::write(network_path, genesis.to_toml()).unwrap();
    let genesis = Arc::new(genesis);

    // Each run has a new ledger, which starts from the genesis.
    for token_count in [100, 0] {
        let Host { clock, sockets } = Host::default();
        let inputs = ServiceInputs {
            genesis: Arc::clone(&genesis),
            identity: identity.clone(),
            listen_address: address.clone(),
            clock,
            network: Arc::new(TlsNetwork::for_node(Arc::clone(&sockets), &identity)),
            probes: ProbeInputs::new(sockets),
            executor: Arc::new(SerialExecutor),
        };
        let (sequencer, node) = (Sequencer::new(key.clone()), issuer.start_node());
        let wait_for_escrow = async {
            let voucher = issuer.create_voucher(100);
            for tokens in issuer.blind_tokens(token_count).chunks(4) {
                while issuer.redeem_voucher(voucher, tokens).await.is_err() {
                    sleep(Duration::from_millis(50)).await;
                }
            }
            let ledger = LedgerClient::without_identity(Arc::clone(&genesis), Host::default());
            while !ledger.query_state(Query::Summary).await.is_ok_and(|answer| {
                answer.summary.settlements.iter().any(|key| key.epoch == CURRENT_EPOCH && key.escrow >= 5 * 100)
            }) {
                sleep(Duration::from_millis(50)).await;
            }
            // With over half of its reserve of 64 tokens recorded, only the loss can cause the next run's top-up.
            let is_reserve_full = |key: &serde_json::Value| {
                key["epoch"] == CURRENT_EPOCH.0 && key["escrowed_token_count"].as_u64() > Some(100 + 32)
            };
            loop {
                let response = issuer.fetch_page("/status").await;
                let status = serde_json::from_str::<serde_json::Value>(response.split_once("\r\n\r\n").unwrap().1);
                if status.unwrap()["keys"].as_array().unwrap().iter().any(is_reserve_full) {
                    break;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            result = sequencer.run(inputs) => panic!("the sequencer stopped: {result:?}"),
            result = timeout(TIMEOUT, wait_for_escrow) => result.expect("the escrow covers every signed token"),
        }
        node.abort();
        assert!(node.await.unwrap_err().is_cancelled());
        while std::net::TcpListener::bind(&address).is_err() {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn is_unhealthy_while_it_cannot_write_or_has_no_escrow_for_a_batch() {
    let issuer = TestIssuer::new();
    let (voucher, tokens) = (issuer.create_voucher(100), issuer.blind_tokens(ESCROWED_TOKEN_COUNT as usize - 1));
    // The first commit writes this file.
    let temporary_path = issuer.directory.path().join("vouchers/accounts.new");
    std::fs::create_dir(&temporary_path).unwrap();
    let _node = issuer.start_node();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..4]).await, Err(Refusal::StorageFailure));
    assert!(issuer.fetch_page("/health").await.contains("cannot write vouchers/accounts"));

    std::fs::remove_dir(temporary_path).unwrap();
    for batch in tokens.chunks(4) {
        issuer.redeem_voucher(voucher, batch).await.unwrap();
        assert_eq!(issuer.fetch_page("/health").await.contains("200 OK"), batch.len() == 4);
    }
    assert!(issuer.fetch_page("/health").await.contains("is exhausted"));
}

#[tokio::test]
async fn names_an_unreadable_voucher_file_and_reports_no_overload() {
    let issuer = TestIssuer::new();
    let (voucher, _node) = (issuer.create_voucher(5), issuer.start_node());
    let path = issuer.directory.path().join(format!("vouchers/{}.toml", VoucherId::from(&voucher.secret)));
    let content = std::fs::read(&path).unwrap();
    // A directory is unreadable for every user, including root.
    std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
    assert_eq!(issuer.redeem_voucher(voucher, &[]).await, Err(Refusal::StorageFailure));
    assert!(issuer.fetch_page("/health").await.contains(path.to_str().unwrap()));
    std::fs::remove_dir(&path).and_then(|()| std::fs::write(&path, content)).unwrap();
    assert!(issuer.fetch_page("/health").await.contains("200 OK"));
}

#[tokio::test]
async fn keeps_a_voucher_spent_after_a_shutdown_and_a_restore() {
    let (issuer, key, identity) = (TestIssuer::new(), SoloKey::generate(&mut rand::make_rng()), derive_identity(99));
    let (network_path, path) =
        (issuer.directory.path().join(NETWORK_FILE_NAME), issuer.directory.path().join("vouchers/accounts"));
    let mut genesis = read_genesis(&network_path).unwrap();
    let address = gullwing_runtime::ports::allocate_address([127, 0, 0, 1].into()).unwrap().to_string();
    (genesis.validators[0].id, genesis.validators[0].address) = (NodeId(identity.public_key()), address.clone());
    genesis.group_key = key.get_group_key();
    std::fs::write(network_path, genesis.to_toml()).unwrap();
    let (voucher, tokens, shutdown) = (issuer.create_voucher(5), issuer.blind_tokens(9), CancellationToken::new());
    let validator = TestValidator::start(Arc::new(genesis), Sequencer::new(key), shutdown.clone());
    let spend_voucher = async {
        assert_eq!(issuer.redeem_voucher(voucher, &tokens[..1]).await, Ok(4));
        let copy = std::fs::read(&path).unwrap();
        assert_eq!(issuer.redeem_voucher(voucher, &tokens[1..5]).await, Ok(0));
        shutdown.cancel();
        copy
    };
    let (result, copy) =
        tokio::join!(run_issuer(issuer.directory.path(), Host::default(), shutdown.clone()), spend_voucher);
    result.unwrap();
    let _validator = validator.restart().await;
    std::fs::write(path, copy).unwrap();
    let _node = issuer.start_node();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[5..]).await, Err(Refusal::Overloaded));
}

async fn check_restored_revocations(revoked_indexes: &[usize], has_checksum_collision: bool, expected_count: u64) {
    let issuer = TestIssuer::new();
    let (validator, node, path) = (issuer.start_validator(5_000), issuer.start_node(), issuer.directory.path());
    let (mut vouchers, tokens) = ([(); 3].map(|()| issuer.create_voucher(50)), issuer.blind_tokens(3));
    if has_checksum_collision {
        let get_id = |voucher: &Voucher| VoucherId::from(&voucher.secret).to_string();
        let get_path = |voucher: &Voucher| path.join(format!("vouchers/{}.toml", get_id(voucher)));
        let issuer_id = gullwing_issuer::describe_issuer(path).unwrap().id;
        let mut candidates = std::iter::repeat_with(|| Voucher::generate(&issuer_id, &mut rand::rng()));
        let voucher = candidates.find(|voucher| get_id(voucher)[..4] == get_id(&vouchers[0])[..4]).unwrap();
        std::fs::rename(get_path(&vouchers[1]), get_path(&voucher)).unwrap();
        vouchers[1] = voucher;
    }
    issuer.wait_for_checkpoint().await;
    let names = ["accounts".to_owned(), format!("{}.toml", VoucherId::from(&vouchers[0].secret))];
    let paths = names.map(|name| path.join("vouchers").join(name));
    let copies = paths.map(|path| (std::fs::read(&path).unwrap(), path));
    revoke_voucher(path, &vouchers[0]).unwrap();
    issuer.redeem_voucher(vouchers[2], &tokens).await.unwrap();
    issuer.wait_for_checkpoint().await;
    node.abort();
    assert!(node.await.unwrap_err().is_cancelled());

    let _validator = validator.restart().await;
    copies.iter().for_each(|(content, path)| std::fs::write(path, content).unwrap());
    revoked_indexes.iter().for_each(|&index| revoke_voucher(path, &vouchers[index]).unwrap());
    let _node = issuer.start_node();
    issuer.wait_for_checkpoint().await;
    let status = issuer.fetch_page("/status").await;
    assert!(
        status.contains(&format!(r#""lost_debit_count":{expected_count},"#)),
        "expected {expected_count} lost debits: {status}"
    );
}

#[tokio::test]
async fn a_restored_revocation_offsets_lost_debits_only_if_the_checkpoint_includes_it() {
    tokio::join!(
        check_restored_revocations(&[0], false, 3),
        check_restored_revocations(&[1], false, 53),
        check_restored_revocations(&[0, 1], false, 3)
    );
}

/// The ids of the published and the unpublished revocation have the same first 16 bits.
#[tokio::test]
async fn an_unpublished_revocation_with_a_colliding_checksum_hides_no_lost_debits() {
    check_restored_revocations(&[1], true, 53).await;
}

#[tokio::test]
async fn renews_its_checkpoint_and_escrow_although_the_next_key_cannot_be_created() {
    let issuer = TestIssuer::new();
    std::fs::create_dir(issuer.directory.path().join(format!("token-keys/{}.der", CURRENT_EPOCH + 1))).unwrap();
    let (_validator, _node, voucher) = (issuer.start_validator(5_000), issuer.start_node(), issuer.create_voucher(100));
    issuer.wait_for_checkpoint().await;
    for tokens in issuer.blind_tokens(ESCROWED_TOKEN_COUNT as usize + 4).chunks(4) {
        issuer.redeem_voucher(voucher, tokens).await.unwrap();
    }
}

/// A limit in `docs/issuer.md`: no validator runs, so nothing but the lost disk has a trace of the debits.
#[tokio::test]
#[should_panic(expected = "the spent voucher paid again")]
async fn keeps_a_voucher_spent_after_a_restore_without_any_validator() {
    let issuer = TestIssuer::new();
    let (voucher, tokens, node) = (issuer.create_voucher(5), issuer.blind_tokens(9), issuer.start_node());
    let path = issuer.directory.path().join("vouchers/accounts");
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..1]).await, Ok(4));
    let copy = std::fs::read(&path).unwrap();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[1..5]).await, Ok(0));
    node.abort();
    assert!(node.await.unwrap_err().is_cancelled());
    std::fs::write(path, copy).unwrap();
    let _node = issuer.start_node();
    assert!(issuer.redeem_voucher(voucher, &tokens[5..]).await.is_err(), "the spent voucher paid again");
}

#[tokio::test]
async fn signs_with_a_key_file_that_returns_while_no_validator_runs() {
    let issuer = TestIssuer::new();
    let path = issuer.directory.path().join(format!("token-keys/{CURRENT_EPOCH}.der"));
    std::fs::rename(&path, path.with_extension("copy")).unwrap();
    let (voucher, tokens, _node) = (issuer.create_voucher(5), issuer.blind_tokens(1), issuer.start_node());
    assert_eq!(issuer.redeem_voucher(voucher, &tokens).await, Err(Refusal::UnknownIssuerKey));
    // Lost debits are charged only to keys with an account.
    assert!(issuer.fetch_page("/status").await.contains(&format!(r#"{{"epoch":{CURRENT_EPOCH},"signed_token_count""#)));
    std::fs::rename(path.with_extension("copy"), &path).unwrap();
    assert!(issuer.fetch_page("/health").await.contains("200 OK"));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens).await, Ok(4));
}

struct EmptyCredentials;

#[async_trait]
impl Credentials for EmptyCredentials {
    fn find_terms(&self, _: &VoucherId) -> Result<Option<VoucherTerms>, IssuerError> {
        Ok(None)
    }

    fn find_signer(&self, _: Epoch) -> Result<Option<Arc<TokenSigner>>, IssuerError> {
        Ok(None)
    }

    async fn create_signer(&self, epoch: Epoch) -> Result<Arc<TokenSigner>, IssuerError> {
        Ok(Arc::new(TokenSigner::generate(epoch)))
    }

    fn remove_signer(&self, _: Epoch) -> Result<(), IssuerError> {
        Ok(())
    }
}

/// An issuer on a simulated network, on which its validator is unreachable.
struct SimulatedIssuer {
    id: NodeId,
    network: Arc<SimulatedNetwork>,
    peer_count: u32,
    _node: AbortOnDropHandle<Result<(), IssuerError>>,
}

impl SimulatedIssuer {
    async fn start(issuer: &TestIssuer) -> Self {
        let (path, network) = (issuer.directory.path(), Arc::new(SimulatedNetwork::default()));
        network.disable_datagrams();
        let identity = read_identity(path).unwrap();
        let inputs = IssuerInputs {
            genesis: Arc::new(read_genesis(&path.join(NETWORK_FILE_NAME)).unwrap()),
            config: read_toml(&path.join(CONFIG_FILE_NAME)).unwrap(),
            clock: Host::default().clock,
            network: network.start_machine(Machine::Issuer, Some(&identity)),
            identity,
            disk: Arc::new(MemoryDisk::default()),
            credentials: Arc::new(EmptyCredentials),
            rng: rand::make_rng(),
            monitoring_listener: None,
        };
        let _node = AbortOnDropHandle::new(tokio::spawn(run_node(inputs, CancellationToken::new())));
        // Paused time advances only once the node is idle, and therefore listening.
        sleep(Duration::from_millis(1)).await;
        Self { id: issuer.node.id, network, peer_count: 0, _node }
    }

    /// Opens a link from a new machine with `identity`.
    async fn open_link(&mut self, identity: &SigningKey) -> Link {
        self.peer_count += 1;
        let network = self.network.start_machine(Machine::Relay(self.peer_count), Some(identity));
        let handshake = network.dial(self.id, &Machine::Issuer.get_address(), LinkProtocol::Cells).await.unwrap();
        handshake.await.unwrap()
    }
}

async fn is_link_served(link: &mut Link) -> bool {
    link.sink.send(Cell::StatusRequest.encode()).await.is_ok() && link.stream.next().await.is_some()
}

/// The requests stay in progress while the issuer waits for the ledger.
#[tokio::test(start_paused = true)]
async fn serves_a_relay_while_unlisted_identities_and_another_relay_flood_it_with_requests() {
    let issuer = TestIssuer::new();
    let mut node = SimulatedIssuer::start(&issuer).await;
    let (voucher, issuer_key_id) = (issuer.create_voucher(1).secret, issuer.verifier.id());
    let request = Request::IssueTokens { voucher, issuer_key_id, blinded_tokens: Vec::new() };
    let mut channel = ClientChannel::<DestinationLayer>::new(&issuer.node, &mut rand::rng()).unwrap();
    let frame = Cell::ToDestination { tag: CircuitTag(1), layer: channel.seal_request(&request).unwrap().1 }.encode();
    let read_cell = async |link: &mut Link| Cell::decode(&link.stream.next().await.unwrap().unwrap()).unwrap();
    let mut flooding_links = Vec::new();
    for seed_byte in (100..116).chain([1]) {
        flooding_links.push(node.open_link(&derive_identity(seed_byte)).await);
    }
    for link in &mut flooding_links {
        link.sink.send_all(&mut futures::stream::repeat(frame.clone()).take(1_100).map(Ok)).await.unwrap();
        assert!(matches!(read_cell(link).await, Cell::FromDestination { layer: Err(_), .. }));
    }
    let mut link = node.open_link(&derive_identity(2)).await;
    link.sink.send(frame).await.unwrap();
    assert!(matches!(read_cell(&mut link).await, Cell::FromDestination { layer: Ok(_), .. }));
}

#[tokio::test(start_paused = true)]
async fn serves_relays_while_unregistered_identities_exceed_the_link_limit() {
    let mut node = SimulatedIssuer::start(&TestIssuer::new()).await;
    let mut earlier_relay_link = node.open_link(&derive_identity(1)).await;
    let mut unregistered_links = Vec::new();
    for _ in 0..10_000 {
        unregistered_links.push(node.open_link(&SigningKey::from_seed(&rand::random())).await);
    }
    assert!(is_link_served(&mut node.open_link(&derive_identity(2)).await).await);
    assert!(is_link_served(&mut earlier_relay_link).await);
    // A relay that registered after the issuer's newest directory version is served too.
    assert!(is_link_served(unregistered_links.last_mut().unwrap()).await);
    assert!(!is_link_served(&mut unregistered_links[0]).await);
}
