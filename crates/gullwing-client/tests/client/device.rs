//! A device with a router, a wallet and a sender.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use gullwing_client::routing::{DirectoryCache, Environment, Router, RoutingOptions};
use gullwing_client::send::{OutgoingMessage, Saved, SendError, Sender};
use gullwing_client::store::{MemoryStore, Store};
use gullwing_client::tokens::TokenWallet;
use gullwing_protocol::directory::GuardHalf;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::envelope::{SealInput, seal_envelope};
use gullwing_protocol::identity::{Credentials, SignedRoute};
use gullwing_protocol::mailbox::{MailboxAddress, MailboxSecret};
use gullwing_protocol::message::{MessageId, MessageKind, MessageSeed, split_message};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::SpendableToken;
use gullwing_testnet::clock::MachineClock;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::network::{FIRST_EPOCH, TOKEN_SIGNER, TestNetwork};

pub struct Device {
    pub router: Router,
    pub wallet: TokenWallet,
    pub store: Arc<dyn Store>,
    pub recipient: MailboxSecret,
    network: TestNetwork,
    clock: Arc<MachineClock<TestNetwork>>,
}

/// The relays that a device uses for its recipient when none fails.
pub struct Route {
    pub guard: RelayIndex,
    pub middle: RelayIndex,
    pub preference_list: Vec<RelayIndex>,
}

impl Device {
    /// Creates a device with `token_count` tokens. Every device has the same samples and recipient.
    pub fn new(network: &TestNetwork, token_count: usize) -> Self {
        let clock = Arc::new(MachineClock::new(Arc::new(network.clone())));
        let device = Self::open(
            network.clone(),
            clock,
            Arc::new(MemoryStore::default()),
            StdRng::seed_from_u64(1),
            RoutingOptions::default(),
        );
        let tokens: Vec<_> = (0..token_count).map(|_| TOKEN_SIGNER.mint_token(&mut rand::rng())).collect();
        device.wallet.import_tokens(&tokens).unwrap();
        device
    }

    fn open(
        network: TestNetwork,
        clock: Arc<MachineClock<TestNetwork>>,
        store: Arc<dyn Store>,
        rng: StdRng,
        options: RoutingOptions,
    ) -> Self {
        let environment = Environment {
            clock: clock.clone(),
            network: Arc::new(network.clone()),
            store: store.clone(),
            rng,
            directory_cache: DirectoryCache::new(network.genesis.clone()),
            routing_options: options,
        };
        let router = Router::open(environment).unwrap();
        let recipient = MailboxSecret::generate(&mut StdRng::seed_from_u64(2));
        Self { wallet: TokenWallet::open(router.clone(), store.clone()), router, store, recipient, network, clock }
    }

    /// Keeps only the store.
    pub fn restart(self) -> Self {
        self.restart_with(RoutingOptions::default())
    }

    pub fn restart_with(self, options: RoutingOptions) -> Self {
        self.start_process(options)
    }

    /// Returns another process with the same store.
    pub fn start_process(&self, options: RoutingOptions) -> Self {
        Self::open(self.network.clone(), self.clock.clone(), self.store.clone(), self.router.fork_rng(), options)
    }

    pub fn set_clock_error_ms(&self, error_ms: i64) {
        self.clock.set_skew(error_ms);
    }

    pub fn derive_address(&self, epoch: Epoch) -> MailboxAddress {
        self.recipient.keys().derive_address(&self.router.network_id(), epoch)
    }

    /// Makes one attempt to send message `id` with `length` bytes.
    pub async fn send_bytes(&self, id: u8, length: usize) -> Result<Saved, SendError> {
        let (id, parameters) = (MessageId([id; 16]), &self.router.genesis().parameters);
        let parts =
            split_message(MessageSeed(id.0), MessageKind::TEXT, Timestamp(0), &vec![0; length], parameters.coding)
                .unwrap();
        let route = SignedRoute::from_mailbox(self.recipient.keys());
        let seal = |epoch, tokens: &[SpendableToken]| {
            let seal_part = |(part, token)| {
                let input = SealInput {
                    network_id: &self.router.network_id(),
                    coding: parameters.coding,
                    epoch,
                    group: compute_placement_group(epoch, &self.derive_address(epoch), parameters.group_count),
                    sender: &Credentials::from_mailbox(&self.recipient),
                    sender_route: &route,
                    is_route_included: false,
                    recipient_id: route.certificate().identity_id(),
                    route_proof: None,
                    advertised_key: None,
                    recipient: self.recipient.keys(),
                    recipient_key: None,
                    part,
                };
                seal_envelope(&input, token, &mut rand::rng())
            };
            parts.iter().zip(tokens).map(seal_part).collect()
        };
        let sender = Sender::new(self.router.clone(), self.wallet.clone(), self.store.clone());
        sender
            .send(&OutgoingMessage {
                id,
                envelope_count: parts.len(),
                recipient: self.recipient.keys(),
                is_queued: &|_| Ok(true),
                guard_half: GuardHalf(false),
                seal: &seal,
                commit_seal: &|_| Ok(true),
                record_progress: &|| {},
            })
            .await
    }

    /// Stores the seal of the short message `id`. Its puts go to a separate network, so this device's links stay idle.
    pub async fn store_seal(&self, id: u8) {
        let (clock, store, rng) = (self.clock.clone(), self.store.clone(), StdRng::seed_from_u64(1));
        let process = Self::open(TestNetwork::new(), clock, store, rng, RoutingOptions::default());
        let token_count = self.wallet.get_token_count().unwrap();
        process.router.connect_for_send(GuardHalf(false), false).await.unwrap();
        assert!(process.send_bytes(id, 10).now_or_never().is_none());
        assert_eq!(self.wallet.get_token_count().unwrap(), token_count - 1, "no seal was stored: id={id}");
    }

    /// Sends a short message, checks that it is stored, and returns the simulated time that it took.
    pub async fn save_message(&self, id: u8) -> Duration {
        let started_at = Instant::now();
        self.assert_stored(&self.send_bytes(id, 10).await.unwrap());
        started_at.elapsed()
    }

    /// Asserts that five distinct relays hold the five fragments of each envelope, as `saved` reports.
    pub fn assert_stored(&self, saved: &Saved) {
        let nodes = &self.network.lock().nodes;
        for envelope in &saved.envelopes {
            assert_eq!(BTreeSet::from_iter(&envelope.relays).len(), 5);
            for (index, relay) in (0..).zip(&envelope.relays) {
                let mut fragments = nodes.fragments[&nodes.directory.find_relay(relay).unwrap().index].iter();
                assert!(
                    fragments
                        .any(|fragment| envelope.id == (&fragment.manifest.public).into() && fragment.index == index)
                );
            }
        }
    }
}

/// Observes a send on a separate network without faults.
pub async fn find_route() -> Route {
    let network = TestNetwork::new();
    let device = Device::new(&network, 1);
    device.save_message(0).await;
    let group = compute_placement_group(
        FIRST_EPOCH,
        &device.derive_address(FIRST_EPOCH),
        network.genesis.parameters.group_count,
    );
    let preference_list = device.router.get_directory().get_placement(FIRST_EPOCH, group).preference_list.clone();
    let observation = network.lock().nodes.observations[0].clone();
    Route { guard: observation.guard, middle: observation.middle, preference_list }
}
