//! The relay's claim worker, with its real store, against a validator on loopback.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gullwing::ports::PortAllocator;
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::get_claim_opening;
use gullwing_ledger::report::{Answer, ClaimState, Phase, Query};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor, OnionKey, PlacementGroup};
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, Parameters, ValidatorEntry, build_genesis,
};
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_relay::claims::{ClaimsContext, ClaimsStatus, finish_claims, run_claims};
use gullwing_relay::publish_hand_over;
use gullwing_relay::store::{SlotStore, Store, StoreLimits};
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::socket::SystemSockets;
use gullwing_transport::tls::TlsNetwork;
use gullwing_validator::{ProbeInputs, Sequencer, ServiceInputs, SoloKey};
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::committee::SteppedClock;
use super::receipts::DeliveryFactory;

const TIMEOUT: Duration = Duration::from_secs(120);
const CALENDAR_STEP: Duration = Duration::from_secs(1);
const RELAY_SEED: u8 = 0;
const VALIDATOR_SEED: u8 = 100;
const ISSUER_SEED: u8 = 101;
/// Enough for two audit responses.
const RECEIPT_COUNT: u64 = 300;
const FULL_CREDIT: u64 = 270;

fn derive_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn derive_id(seed: u8) -> NodeId {
    NodeId(derive_key(seed).public_key())
}

/// Every node advertises the validator's `address`.
fn create_genesis(address: &str, group_key: &SoloKey, signer: &TokenSigner) -> Arc<Genesis> {
    let describe_node =
        |seed| NodeDescriptor { id: derive_id(seed), onion_key: OnionKey([9; 32]), address: address.into() };
    let defaults = Parameters::new(Calendar::new(Timestamp(0), 8_000));
    let keys = vec![signer.public_key().clone()];
    let plan = GenesisPlan {
        parameters: Parameters {
            preference_list_length: 12,
            claim_window_epochs: 1,
            audit_window_epochs: 1,
            ..defaults
        },
        timestamp: Timestamp(0),
        group_key: group_key.get_group_key(),
        validators: vec![ValidatorEntry {
            id: derive_id(VALIDATOR_SEED),
            address: address.into(),
            consensus_address: address.into(),
        }],
        relays: (0..24)
            .map(|seed| FoundingRelay { node: describe_node(seed), operator: AccountId([seed; 32]) })
            .collect(),
        issuers: vec![FoundingIssuer { node: describe_node(ISSUER_SEED), keys, escrow: 5_000, balance: 0 }],
        treasury: 0,
    };
    Arc::new(build_genesis(plan).unwrap())
}

fn derive_group_key() -> SoloKey {
    SoloKey::generate(&mut StdRng::seed_from_u64(VALIDATOR_SEED.into()))
}

/// Starts the validator in the genesis state, and returns its task and a client.
fn spawn_validator(genesis: &Arc<Genesis>, clock: &Arc<SteppedClock>) -> (AbortOnDropHandle<()>, LedgerClient) {
    let sockets = Arc::new(SystemSockets::default());
    let inputs = ServiceInputs {
        genesis: Arc::clone(genesis),
        identity: derive_key(VALIDATOR_SEED),
        listen_address: genesis.validators[0].address.clone(),
        clock: clock.clone(),
        network: Arc::new(TlsNetwork::for_node(sockets.clone(), &derive_key(VALIDATOR_SEED))),
        probes: ProbeInputs::new(sockets.clone()),
        executor: Arc::new(SerialExecutor),
    };
    let task = tokio::spawn(async { Sequencer::new(derive_group_key()).run(inputs).await.unwrap() });
    let network = Arc::new(TlsNetwork::for_client(sockets));
    (
        AbortOnDropHandle::new(task),
        LedgerClient::new(Arc::clone(genesis), network, clock.clone(), &mut rand::make_rng()),
    )
}

struct Scenario {
    genesis: Arc<Genesis>,
    clock: Arc<SteppedClock>,
    ledger: LedgerClient,
    factory: DeliveryFactory,
    disk: MemoryDisk,
    status: watch::Sender<ClaimsStatus>,
    _validator: AbortOnDropHandle<()>,
}

impl Scenario {
    /// Starts at the opening of the claim window, with `RECEIPT_COUNT` receipts that survived a power loss.
    async fn start() -> Self {
        let address = PortAllocator::new(Ipv4Addr::LOCALHOST.into()).allocate_address().unwrap();
        let (group_key, signer) = (derive_group_key(), TokenSigner::generate(Epoch(0)));
        let (genesis, clock) = (create_genesis(&address, &group_key, &signer), Arc::new(SteppedClock::default()));
        clock.set_time(get_claim_opening(&genesis.parameters, Epoch(0)));
        let (validator, ledger) = spawn_validator(&genesis, &clock);
        let mut scenario = Self {
            ledger,
            factory: DeliveryFactory::new(&signer, genesis.parameters.coding),
            genesis,
            clock,
            disk: MemoryDisk::default(),
            status: watch::Sender::default(),
            _validator: validator,
        };
        scenario.add_receipts(1..RECEIPT_COUNT + 1, Epoch(0)).await;
        scenario.wait_until(Duration::ZERO, |answer| answer.summary.directory_version > 0).await;
        scenario
    }

    fn cut_power(&mut self) {
        self.disk = self.disk.copy_after_power_loss(&mut rand::rng());
    }

    async fn open_store(&self) -> Arc<dyn Store> {
        let limits = StoreLimits { capacity_bytes: 1 << 30 };
        Arc::new(SlotStore::open(Arc::new(self.disk.clone()), &self.genesis.parameters, limits).await.unwrap())
    }

    async fn add_receipts(&mut self, scalars: Range<u64>, epoch: Epoch) {
        let store = self.open_store().await;
        for delivery in scalars.map(|scalar| self.factory.create_delivery(scalar, epoch, PlacementGroup(0))) {
            crate::store::synthetic::store_receipt(&*store, &delivery.sign_record(0, derive_id(RELAY_SEED))).unwrap();
        }
        store.commit().await.unwrap();
        self.cut_power();
    }

    async fn flush_receipts(&self) {
        let store = self.open_store().await;
        store.flush_receipts(&self.factory.key_id).await.unwrap();
        store.commit().await.unwrap();
    }

    /// Overwrites the slots after the first block, which has the metadata. A start could otherwise restore a damaged
    /// receipt from its released journal slot.
    fn damage_journal(&self) {
        let (file, offset) = (self.disk.open_file("fragments.slots").unwrap(), 4096);
        file.write_all_at(&vec![0xa5; (file.get_length().unwrap() - offset) as usize], offset).unwrap();
    }

    /// Inverts one byte in each of ten records, from `first_position` on. A second call restores them.
    fn invert_record_bytes(&self, file_prefix: &str, first_position: u64) {
        let file = self.disk.open_file(&format!("{file_prefix}-{}.log", self.factory.key_id)).unwrap();
        let record_length = file.get_length().unwrap() / RECEIPT_COUNT;
        for position in first_position..first_position + 10 {
            let (offset, mut byte) = (position * record_length + record_length / 2, [0]);
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[!byte[0]], offset).unwrap();
        }
    }

    async fn spawn_worker(&self) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(tokio::spawn(finish_claims(self.build_context().await)))
    }

    async fn build_context(&self) -> ClaimsContext {
        ClaimsContext {
            identity: derive_key(RELAY_SEED),
            store: self.open_store().await,
            disk: Arc::new(self.disk.clone()),
            ledger: self.ledger.clone(),
            directory: watch::channel(DirectoryView::from_genesis(&self.genesis)).1,
            status: self.status.clone(),
            rng: rand::make_rng(),
        }
    }

    /// Keeps the calendar `step` ahead of the ledger until `is_expected` accepts the relay's state.
    async fn wait_until(&self, step: Duration, is_expected: impl Fn(&Answer) -> bool) -> Answer {
        let query = Query::Relays(KeyPrefix::from_key(derive_id(RELAY_SEED).0));
        let poll_ledger = async {
            loop {
                match self.ledger.query_state(query).await {
                    Ok(answer) if is_expected(&answer) => return answer,
                    Ok(answer) if !step.is_zero() => self.clock.set_time(answer.summary.timestamp + step),
                    _ => {}
                }
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(TIMEOUT, poll_ledger).await.unwrap()
    }

    /// Runs the worker until its claim is published, cuts the power, and closes the claim window.
    async fn publish_claim(&mut self) {
        let worker = self.spawn_worker().await;
        self.wait_until(Duration::ZERO, |answer| !answer.relays[0].claims.is_empty()).await;
        drop(worker);
        self.cut_power();
        self.wait_until(CALENDAR_STEP, |answer| matches!(answer.summary.settlements[0].phase, Phase::Auditing { .. }))
            .await;
    }

    /// Runs the worker with `sync_latency`, and returns the operator's balance after the settlement. The calendar stops
    /// until the claim is published or `claim_timeout` has passed, and during the audit of a claim.
    async fn measure_credit(&self, sync_latency: Duration, claim_timeout: Duration) -> u64 {
        let context = self.build_context().await;
        self.disk.set_sync_latency(sync_latency);
        let _worker = AbortOnDropHandle::new(tokio::spawn(finish_claims(context)));
        let has_claim = |answer: &Answer| !answer.relays[0].claims.is_empty();
        let is_settled = |answer: &Answer| answer.summary.settlements.is_empty();
        timeout(claim_timeout, self.wait_until(Duration::ZERO, has_claim)).await.ok();
        let is_audited = |answer: &Answer| {
            has_claim(answer) && matches!(answer.summary.settlements[0].phase, Phase::Auditing { .. })
        };
        self.wait_until(CALENDAR_STEP, |answer| is_settled(answer) || is_audited(answer)).await;
        self.wait_until(Duration::ZERO, is_settled).await.relays[0].operator_balance
    }

    /// Runs the worker until it has removed the receipts, and checks the operator's balance.
    async fn assert_settled_credit(&self, expected_credit: u64) {
        timeout(TIMEOUT, self.spawn_worker().await).await.unwrap().unwrap();
        assert_eq!(self.wait_until(Duration::ZERO, |_| true).await.relays[0].operator_balance, expected_credit);
        let status = self.status.borrow();
        assert_eq!(
            (status.settled_credit, status.pending_credit, &status.last_error),
            (Some(expected_credit), 0, &None)
        );
        assert!(self.disk.list_files().unwrap().iter().all(|name| !name.contains(&self.factory.key_id.to_string())));
    }
}

#[tokio::test]
async fn is_paid_once_despite_power_losses_at_every_stage() {
    let mut scenario = Scenario::start().await;
    for delay_ms in (0..200).step_by(10) {
        scenario.disk.set_sync_latency(Duration::from_millis(10));
        let worker = scenario.spawn_worker().await;
        sleep(Duration::from_millis(delay_ms)).await;
        drop(worker);
        scenario.cut_power();
    }
    scenario.publish_claim().await;
    let backup = scenario.disk.copy_disk();
    scenario.assert_settled_credit(FULL_CREDIT).await;
    scenario.disk = backup;
    scenario.assert_settled_credit(FULL_CREDIT).await;
}

#[tokio::test]
async fn passes_the_audit_despite_ineligible_and_late_receipts() {
    let mut scenario = Scenario::start().await;
    scenario.add_receipts(1_000..1_010, Epoch(1)).await;
    scenario.publish_claim().await;
    scenario.add_receipts(2_000..2_010, Epoch(0)).await;
    scenario.assert_settled_credit(FULL_CREDIT).await;
}

#[tokio::test]
async fn loses_only_the_receipts_that_were_damaged_before_the_claim() {
    let mut scenario = Scenario::start().await;
    scenario.flush_receipts().await;
    scenario.damage_journal();
    scenario.invert_record_bytes("receipts", 0);
    scenario.publish_claim().await;
    scenario.invert_record_bytes("receipts", 100);
    scenario.invert_record_bytes("claim", 200);
    scenario.assert_settled_credit(FULL_CREDIT - 9).await;
}

#[tokio::test]
async fn is_paid_for_damaged_receipts_that_the_journal_still_has() {
    for (is_disk_full, becomes_readable) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scenario = Scenario::start().await;
        scenario.flush_receipts().await;
        scenario.disk.set_capacity(is_disk_full.then_some(0));
        scenario.invert_record_bytes("receipts", 200);
        scenario.publish_claim().await;
        if becomes_readable {
            scenario.invert_record_bytes("receipts", 200);
        }
        scenario.assert_settled_credit(FULL_CREDIT).await;
    }
}

#[tokio::test]
async fn excludes_a_receipt_that_becomes_readable_after_the_claim() {
    let mut scenario = Scenario::start().await;
    scenario.flush_receipts().await;
    scenario.damage_journal();
    scenario.invert_record_bytes("receipts", 0);
    scenario.publish_claim().await;
    scenario.invert_record_bytes("receipts", 0);
    scenario.assert_settled_credit(FULL_CREDIT - 9).await;
}

#[tokio::test]
async fn reports_a_receipt_that_is_damaged_in_both_files() {
    let mut scenario = Scenario::start().await;
    // Otherwise the power loss can leave a third copy in the journal.
    scenario.flush_receipts().await;
    scenario.publish_claim().await;
    scenario.invert_record_bytes("receipts", 0);
    scenario.invert_record_bytes("claim", 0);
    let (_worker, mut status) = (scenario.spawn_worker().await, scenario.status.subscribe());
    let has_error =
        |status: &ClaimsStatus| status.last_error.iter().any(|text| text.contains("leaf_count=290, expected 300"));
    timeout(TIMEOUT, status.wait_for(has_error)).await.unwrap().unwrap();
}

#[tokio::test]
async fn reports_the_failure_of_a_claim_whose_receipts_are_lost() {
    let mut scenario = Scenario::start().await;
    scenario.publish_claim().await;
    (scenario.disk, scenario.status) = Default::default();
    let (sender, directory) = watch::channel(DirectoryView::from_genesis(&scenario.genesis));
    let context = ClaimsContext { directory, ..scenario.build_context().await };
    let _worker = AbortOnDropHandle::new(tokio::spawn(async move {
        let ledger = context.ledger.clone();
        tokio::join!(ledger.follow_directory(&sender, CALENDAR_STEP, drop), run_claims(context))
    }));
    let mut status = scenario.status.subscribe();
    let is_published = |status: &ClaimsStatus| status.claims.iter().any(|claim| claim.state == ClaimState::Published);
    timeout(TIMEOUT, status.wait_for(is_published)).await.unwrap().unwrap();
    scenario.wait_until(CALENDAR_STEP, |_| matches!(status.borrow().claims[0].state, ClaimState::Failed { .. })).await;
}

#[tokio::test]
async fn claims_with_a_full_disk() {
    let mut scenario = Scenario::start().await;
    scenario.flush_receipts().await;
    scenario.disk.set_capacity(Some(scenario.disk.read_files().values().map(Vec::len).sum()));
    scenario.publish_claim().await;
    scenario.assert_settled_credit(FULL_CREDIT).await;
}

#[tokio::test]
async fn claims_the_receipts_that_a_full_disk_keeps_in_the_journal() {
    for is_freed_before_audit in [false, true] {
        let mut scenario = Scenario::start().await;
        scenario.flush_receipts().await;
        scenario.add_receipts(1_000..1_010, Epoch(0)).await;
        scenario.disk.set_capacity(Some(0));
        scenario.publish_claim().await;
        scenario.disk.set_capacity((!is_freed_before_audit).then_some(0));
        scenario.assert_settled_credit(FULL_CREDIT + 9).await;
    }
}

#[tokio::test]
async fn passes_the_audit_with_a_truncated_copy_and_late_receipts() {
    let mut scenario = Scenario::start().await;
    scenario.publish_claim().await;
    scenario.add_receipts(2_000..2_010, Epoch(0)).await;
    let copy = scenario.disk.open_file(&format!("claim-{}.log", scenario.factory.key_id)).unwrap();
    copy.set_length(copy.get_length().unwrap() - 1).unwrap();
    scenario.assert_settled_credit(FULL_CREDIT).await;
}

#[tokio::test]
async fn erases_expired_records_while_it_claims_for_a_stopped_relay() {
    let mut scenario = Scenario::start().await;
    scenario.publish_claim().await;
    scenario.assert_settled_credit(FULL_CREDIT).await;
    assert_eq!(scenario.open_store().await.get_statistics().used_bytes, 0);
}

/// The clock stands still, so no directory lists the statement.
#[tokio::test]
async fn repeats_a_hand_over_statement_that_the_ledger_has_lost() {
    let mut scenario = Scenario::start().await;
    let (identity, ledger) = (derive_key(RELAY_SEED), scenario.ledger.clone());
    let (_sender, directory) = watch::channel(DirectoryView::from_genesis(&scenario.genesis));
    let retirement =
        Transaction::sign(Action::RetireRelay { relay: derive_id(RELAY_SEED) }, &identity, ledger.network_id());
    let _relay =
        AbortOnDropHandle::new(tokio::spawn(async move { publish_hand_over(&identity, &ledger, directory).await }));
    let has_statement = |answer: &Answer| answer.relays[0].node.onion_key == OnionKey::WITHDRAWN;
    scenario.ledger.submit_transaction(&retirement).await.unwrap();
    scenario.wait_until(Duration::ZERO, has_statement).await;
    sleep(Duration::from_secs(1)).await;

    scenario._validator.abort();
    (&mut scenario._validator).await.unwrap_err();
    while std::net::TcpListener::bind(&scenario.genesis.validators[0].address).is_err() {
        sleep(Duration::from_millis(20)).await;
    }
    (scenario._validator, scenario.ledger) = spawn_validator(&scenario.genesis, &scenario.clock);
    scenario.wait_until(Duration::ZERO, |answer| !has_statement(answer)).await;
    scenario.ledger.submit_transaction(&retirement).await.unwrap();
    scenario.wait_until(Duration::ZERO, has_statement).await;
}

#[tokio::test]
async fn claims_for_a_retired_relay() {
    let mut scenario = Scenario::start().await;
    let retirement = Action::RetireRelay { relay: derive_id(RELAY_SEED) };
    let transaction = Transaction::sign(retirement, &derive_key(RELAY_SEED), scenario.ledger.network_id());
    scenario.ledger.submit_transaction(&transaction).await.unwrap();
    scenario.publish_claim().await;
    assert_eq!(scenario.status.borrow().pending_credit, FULL_CREDIT);
    scenario.assert_settled_credit(FULL_CREDIT).await;
}

/// The window lasts 8 s here, and no synchronization finishes before the settlement.
#[tokio::test]
async fn pays_a_relay_whose_disk_is_overloaded_for_the_whole_claim_window() {
    let (control, started_at) = (Scenario::start().await, Instant::now());
    assert_eq!(control.measure_credit(Duration::ZERO, TIMEOUT).await, FULL_CREDIT, "the control was not paid");
    // The worker gets as much real time as the control needed, and a whole window more.
    let claim_timeout = started_at.elapsed() + control.genesis.parameters.calendar.epoch_duration();
    let credit = Scenario::start().await.measure_credit(10 * TIMEOUT, claim_timeout).await;
    assert_eq!(credit, FULL_CREDIT, "the overloaded relay was not paid");
}

#[tokio::test]
async fn a_full_disk_keeps_a_claim_whose_omitted_receipts_become_readable() {
    let mut scenario = Scenario::start().await;
    scenario.flush_receipts().await;
    scenario.damage_journal();
    scenario.disk.set_capacity(Some(0));
    scenario.invert_record_bytes("receipts", 100);
    scenario.publish_claim().await;
    scenario.invert_record_bytes("receipts", 100);
    scenario.assert_settled_credit(FULL_CREDIT * (RECEIPT_COUNT - 10) / RECEIPT_COUNT).await;
}

/// One party has spent a sponsor's tokens, and signed the receipts as their recipient. No envelope was ever sent.
#[tokio::test]
#[should_panic(expected = "invented traffic has earned the sponsor's escrow")]
async fn pays_nothing_for_the_receipts_that_a_voucher_holder_signs_for_its_own_relay() {
    let mut scenario = Scenario::start().await;
    scenario.publish_claim().await;
    timeout(TIMEOUT, scenario.spawn_worker().await).await.unwrap().unwrap();
    let balance = scenario.wait_until(Duration::ZERO, |_| true).await.relays[0].operator_balance;
    assert_eq!(balance, 0, "invented traffic has earned the sponsor's escrow");
}

/// A known issue: the ledger cannot distinguish this relay from one that is down.
#[tokio::test]
#[should_panic(expected = "the starved relay was not paid")]
async fn pays_a_relay_that_gets_no_cpu_time_for_the_whole_claim_window() {
    let scenario = Scenario::start().await;
    let worker = finish_claims(scenario.build_context().await);
    let is_closed = |answer: &Answer| {
        answer.summary.settlements.iter().all(|key| !matches!(key.phase, Phase::Collecting | Phase::Claiming { .. }))
    };
    scenario.wait_until(CALENDAR_STEP, is_closed).await;
    timeout(TIMEOUT, worker).await.unwrap();
    let balance = scenario.wait_until(Duration::ZERO, |_| true).await.relays[0].operator_balance;
    assert_eq!(balance, FULL_CREDIT, "the starved relay was not paid");
}
