//! An issuer that crashes and is restored, beside a validator on a simulated network.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use gullwing_testnet::network::{Packet, Route, Transit};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::Instant;

use super::*;

const QUOTA: u64 = 12;

/// The revoked vouchers that the validator may lack, each with its last quota.
type PendingRevocations = Arc<Mutex<Vec<(VoucherId, u64)>>>;

/// Every voucher has [`QUOTA`], and only the current key exists.
struct UniformCredentials(Arc<TokenSigner>, PendingRevocations);

#[async_trait]
impl Credentials for UniformCredentials {
    fn find_terms(&self, _: &VoucherId) -> Result<Option<VoucherTerms>, IssuerError> {
        Ok(Some(VoucherTerms::from_quota(QUOTA)))
    }

    fn list_revocations(&self) -> Result<Vec<(VoucherId, u64)>, IssuerError> {
        Ok(self.1.lock().clone())
    }

    fn remove_revocation(&self, voucher_id: &VoucherId) -> Result<(), IssuerError> {
        self.1.lock().retain(|(id, _)| id != voucher_id);
        Ok(())
    }

    fn find_signer(&self, epoch: Epoch) -> Result<Option<Arc<TokenSigner>>, IssuerError> {
        Ok((epoch == CURRENT_EPOCH).then(|| Arc::clone(&self.0)))
    }

    async fn create_signer(&self, _: Epoch) -> Result<Arc<TokenSigner>, IssuerError> {
        unreachable!("the issuer has no balance for another key")
    }

    fn remove_signer(&self, _: Epoch) -> Result<(), IssuerError> {
        Ok(())
    }
}

struct World {
    issuer: TestIssuer,
    genesis: Arc<Genesis>,
    network: Arc<SimulatedNetwork>,
    relay_network: Arc<dyn Network>,
    sequencer: Sequencer,
    disk: Arc<MemoryDisk>,
    revocations: PendingRevocations,
    rng: StdRng,
    issuer_task: Option<AbortOnDropHandle<Result<(), IssuerError>>>,
    validator_task: Option<AbortOnDropHandle<()>>,
}

impl World {
    async fn start(seed: u64) -> Self {
        let (issuer, mut rng) = (TestIssuer::new(), StdRng::seed_from_u64(seed));
        let (key, network) = (SoloKey::generate(&mut rng), Arc::new(SimulatedNetwork::default()));
        network.disable_datagrams();
        let mut genesis = read_genesis(&issuer.directory.path().join(NETWORK_FILE_NAME)).unwrap();
        genesis.validators[0].id = NodeId(derive_identity(99).public_key());
        (genesis.validators[0].address, genesis.group_key) = (Machine::Validator.get_address(), key.get_group_key());
        genesis.directory.issuers[0].escrow = 1 << 20;
        let mut world = Self {
            issuer,
            genesis: Arc::new(genesis),
            relay_network: network.start_machine(Machine::Relay(0), Some(&derive_identity(1))),
            network,
            sequencer: Sequencer::new(key),
            disk: Arc::default(),
            revocations: Arc::default(),
            rng,
            issuer_task: None,
            validator_task: None,
        };
        world.restart_validator().await;
        world.restart_issuer(MemoryDisk::default()).await;
        world
    }

    async fn restart_validator(&mut self) {
        self.validator_task = None;
        self.network.stop_machine(Machine::Validator);
        let network = self.network.start_machine(Machine::Validator, Some(&derive_identity(99)));
        let inputs = ServiceInputs {
            genesis: Arc::clone(&self.genesis),
            identity: derive_identity(99),
            listen_address: Machine::Validator.get_address(),
            clock: Host::default().clock,
            probes: ProbeInputs { resolver: None, client_network: Arc::clone(&network), seed: self.rng.random() },
            network,
            executor: Arc::new(SerialExecutor),
        };
        let sequencer = self.sequencer.clone();
        let task = tokio::spawn(async move { sequencer.run(inputs).await.unwrap() });
        self.validator_task = Some(AbortOnDropHandle::new(task));
        sleep(Duration::from_millis(1)).await;
    }

    /// Ends the issuer as a crash would, and starts it with `disk`.
    async fn restart_issuer(&mut self, disk: MemoryDisk) {
        self.issuer_task = None;
        self.network.stop_machine(Machine::Issuer);
        self.disk = Arc::new(disk);
        let path = self.issuer.directory.path();
        let identity = read_identity(path).unwrap();
        let config: IssuerConfig = read_toml(&path.join(CONFIG_FILE_NAME)).unwrap();
        let inputs = IssuerInputs {
            genesis: Arc::clone(&self.genesis),
            config,
            clock: Host::default().clock,
            network: self.network.start_machine(Machine::Issuer, Some(&identity)),
            identity,
            disk: self.disk.clone(),
            credentials: Arc::new(UniformCredentials(
                Arc::new(load_token_signer(path, CURRENT_EPOCH).unwrap()),
                Arc::clone(&self.revocations),
            )),
            rng: StdRng::from_rng(&mut self.rng),
            monitoring_listener: None,
        };
        self.issuer_task = Some(AbortOnDropHandle::new(tokio::spawn(run_node(inputs, CancellationToken::new()))));
        sleep(Duration::from_millis(1)).await;
    }

    fn create_vouchers(&mut self, voucher_count: usize) -> Vec<Voucher> {
        (0..voucher_count).map(|_| Voucher::generate(&self.issuer.node.id, &mut self.rng)).collect()
    }

    fn create_tokens(&mut self, token_count: u64) -> Vec<BlindedToken> {
        let create_token =
            |_| BlindedToken(std::array::from_fn(|index| if index == 0 { 0 } else { self.rng.random() }));
        (0..token_count).map(create_token).collect()
    }

    /// Returns the remaining quota.
    async fn redeem_voucher(&self, voucher: Voucher, blinded_tokens: Vec<BlindedToken>) -> Result<u64, Refusal> {
        let node = &self.issuer.node;
        let request =
            Request::IssueTokens { voucher: voucher.secret, issuer_key_id: self.issuer.verifier.id(), blinded_tokens };
        let mut channel = ClientChannel::<DestinationLayer>::new(node, &mut rand::rng()).unwrap();
        let cell = Cell::ToDestination { tag: CircuitTag(1), layer: channel.seal_request(&request).unwrap().1 };
        let address = Machine::Issuer.get_address();
        let mut link = self.relay_network.connect(node.id, &address, LinkProtocol::Cells).await.unwrap();
        link.sink.send(cell.encode()).await.unwrap();
        let cell = Cell::decode(&link.stream.next().await.unwrap().unwrap()).unwrap();
        let Cell::FromDestination { layer: Ok(layer), .. } = cell else { panic!("unexpected cell {cell:?}") };
        match channel.open_response(&layer).unwrap().1 {
            Response::Tokens { remaining_count, .. } => Ok(remaining_count),
            Response::Refused(refusal) => Err(refusal),
            response => panic!("unexpected response {response:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_voucher_draws_exactly_its_quota_across_crashes_and_restores() {
    for seed in 0..6 {
        let mut world = World::start(seed).await;
        let (vouchers, mut backups) = (world.create_vouchers(12), vec![MemoryDisk::default()]);
        let mut remaining_counts = vec![QUOTA; vouchers.len()];
        for step in 0..120 {
            match world.rng.random_range(0..16) {
                0 => backups.push(world.disk.copy_disk()),
                1 | 2 => {
                    let backup = backups[world.rng.random_range(0..backups.len())].copy_disk();
                    world.restart_issuer(backup).await;
                }
                3 => {
                    let disk = world.disk.copy_after_power_loss(&mut world.rng);
                    world.restart_issuer(disk).await;
                }
                4 => {
                    // The issuer has recovered once it responds, and then refills the empty log.
                    world.redeem_voucher(vouchers[0], Vec::new()).await.unwrap();
                    world.restart_validator().await;
                    sleep(Duration::from_secs(5)).await;
                }
                // After over 300 records, the log has several pages.
                5 => sleep(Duration::from_secs(world.rng.random_range(0..100))).await,
                _ => {
                    let (index, token_count) =
                        (world.rng.random_range(0..vouchers.len()), world.rng.random_range(1..=4));
                    let expected = remaining_counts[index].checked_sub(token_count).ok_or(Refusal::VoucherExhausted);
                    let tokens = world.create_tokens(token_count);
                    assert_eq!(
                        world.redeem_voucher(vouchers[index], tokens).await,
                        expected,
                        "seed={seed}, step={step}"
                    );
                    remaining_counts[index] = expected.unwrap_or(remaining_counts[index]);
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_more_vouchers_than_one_page_holds_after_a_long_idle_period() {
    let mut world = World::start(0).await;
    let vouchers = world.create_vouchers(2_000);
    for vouchers in vouchers.chunks(4) {
        let tokens = world.create_tokens(4);
        let requests = vouchers.iter().zip(tokens).map(|(voucher, token)| world.redeem_voucher(*voucher, vec![token]));
        futures::future::try_join_all(requests).await.unwrap();
    }
    sleep(Duration::from_mins(10)).await;
    world.restart_issuer(MemoryDisk::default()).await;
    for voucher in vouchers {
        assert_eq!(world.redeem_voucher(voucher, Vec::new()).await, Ok(QUOTA - 1));
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_revocations_without_a_debit_that_precede_the_newest_page() {
    let mut world = World::start(0).await;
    let vouchers = world.create_vouchers(2_000);
    for vouchers in vouchers.chunks(4) {
        let tokens = world.create_tokens(4);
        let requests = vouchers.iter().zip(tokens).map(|(voucher, token)| world.redeem_voucher(*voucher, vec![token]));
        futures::future::try_join_all(requests).await.unwrap();
    }
    let backup = world.disk.copy_disk();
    for revoked_vouchers in vouchers[..48].chunks(12) {
        // Each has spent its last quota of 1, so its revocation debits nothing.
        world.revocations.lock().extend(revoked_vouchers.iter().map(|voucher| (VoucherId::from(voucher), 1)));
        sleep(Duration::from_secs(world.rng.random_range(45..200))).await;
        assert!(world.revocations.lock().is_empty());
        world.restart_issuer(backup.copy_disk()).await;
        for voucher in revoked_vouchers {
            assert_eq!(world.redeem_voucher(*voucher, Vec::new()).await, Err(Refusal::UnknownVoucher));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neither_the_records_nor_the_response_times_depend_on_when_a_voucher_is_redeemed() {
    let mut world = World::start(0).await;
    sleep(Duration::from_secs(1)).await;
    let records = Arc::new(Mutex::new(Vec::new()));
    let tap_records = Arc::clone(&records);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
        if let (Machine::Issuer, LinkProtocol::Ledger, Packet::Frame(frame)) = (route.source, route.protocol, packet) {
            tap_records.lock().push((Instant::now(), frame.len()));
        }
    });
    let mut response_times = BTreeSet::new();
    for voucher in world.create_vouchers(20) {
        sleep(Duration::from_millis(world.rng.random_range(0..700))).await;
        let (tokens, started_at) = (world.create_tokens(4), Instant::now());
        world.redeem_voucher(voucher, tokens).await.unwrap();
        response_times.insert(started_at.elapsed());
    }
    assert_eq!(response_times.len(), 1, "{response_times:?}");
    let records = records.lock();
    let shapes: BTreeSet<_> = records.windows(2).map(|pair| (pair[1].0 - pair[0].0, pair[1].1)).collect();
    assert!(records.len() > 40 && shapes.len() == 1, "intervals and lengths: {shapes:?}");
}

#[tokio::test(start_paused = true)]
async fn signs_within_two_seconds_while_the_validator_is_silent() {
    let mut world = World::start(0).await;
    sleep(Duration::from_secs(1)).await;
    world.network.add_tap(|route: Route, _: Packet<'_>, transit: &mut Transit| {
        if route.source == Machine::Validator {
            transit.delay = Duration::from_hours(1);
        }
    });
    for voucher in world.create_vouchers(30) {
        let tokens = world.create_tokens(4);
        assert_eq!(timeout(Duration::from_secs(2), world.redeem_voucher(voucher, tokens)).await, Ok(Ok(QUOTA - 4)));
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_the_debits_of_a_validator_that_was_unreachable_at_the_start() {
    for seed in 0..4 {
        let (mut world, is_silent) = (World::start(seed).await, Arc::new(AtomicBool::new(false)));
        let tap_is_silent = Arc::clone(&is_silent);
        world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
            if route.source == Machine::Validator && tap_is_silent.load(Ordering::Relaxed) {
                transit.delay = Duration::from_hours(1);
            }
        });
        let (voucher, tokens) = (world.create_vouchers(1)[0], world.create_tokens(4));
        assert_eq!(world.redeem_voucher(voucher, tokens).await, Ok(QUOTA - 4));
        is_silent.store(true, Ordering::Relaxed);
        world.restart_issuer(MemoryDisk::default()).await;
        sleep(Duration::from_secs(world.rng.random_range(4..200))).await;
        is_silent.store(false, Ordering::Relaxed);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(world.redeem_voucher(voucher, Vec::new()).await, Ok(QUOTA - 4), "seed={seed}");
    }
}
