//! A network definition, envelopes for it, and stores on memory disks.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, LazyLock};

use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::envelope::{SealInput, seal_envelope};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, NetworkId, Parameters, build_genesis,
};
use gullwing_protocol::identity::{Certificate, Credentials, SignedRoute};
use gullwing_protocol::mailbox::{MailboxAddress, MailboxSecret};
use gullwing_protocol::message::{MessageKind, MessageSeed, split_message};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::{Receipt, ReceiptKey, ReceiptPreimage, ReceiptRecord};
use gullwing_protocol::signature::{AccountId, Signature, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::{IssuerKeyId, SpendableToken, TokenId};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use gullwing_relay::store::{GroupId, Page, PutOutcome, SlotStore, Store, StoreError, StoreLimits, TombstoneSource};
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_transport::onion::build_descriptor;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

pub const EPOCH: Epoch = Epoch(20);
/// The network has one placement group.
pub const GROUP: GroupId = GroupId { epoch: EPOCH, group: PlacementGroup(0) };
/// A third of them store [`EPOCH`]. A week of departures needs about 95 of those.
pub const RELAY_COUNT: u32 = 450;
const NETWORK_ID: NetworkId = NetworkId([1; 32]);

static SIGNER: LazyLock<TokenSigner> = LazyLock::new(|| load_signer(EPOCH));

/// The keys of two epochs have different ids.
pub fn load_signer(epoch: Epoch) -> TokenSigner {
    TokenSigner::from_pkcs8(epoch, include_bytes!("../../../gullwing-protocol/tests/message_path/test-issuer-key.der"))
        .unwrap()
}

pub static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| {
    let calendar = Calendar::new(Timestamp(0), 86_400_000);
    let mut nodes =
        (0..=RELAY_COUNT).map(|number| build_descriptor(&derive_identity(number), &format!("node{number}.invalid:1")));
    let issuer = FoundingIssuer {
        node: nodes.next_back().unwrap(),
        keys: vec![SIGNER.public_key().clone()],
        escrow: 1000,
        balance: 0,
    };
    let plan = GenesisPlan {
        relays: nodes.map(|node| FoundingRelay { operator: AccountId(node.id.0), node }).collect(),
        issuers: vec![issuer],
        validators: Vec::new(),
        parameters: Parameters { group_count: 1, preference_list_length: 10, ..Parameters::new(calendar) },
        timestamp: calendar.get_start(EPOCH) + calendar.grace(),
        group_key: GroupKey([0; 96]),
        treasury: 0,
    };
    Arc::new(build_genesis(plan).unwrap())
});

pub fn derive_identity(number: u32) -> SigningKey {
    SigningKey::generate(&mut StdRng::seed_from_u64(number.into()))
}

pub fn get_issuer_key_id() -> IssuerKeyId {
    SIGNER.public_key().compute_id()
}

pub struct Envelope {
    pub token: SpendableToken,
    pub id: TokenId,
    pub address: MailboxAddress,
    pub fragments: Vec<Fragment>,
    pub tombstone: Tombstone,
}

impl Envelope {
    pub fn seal(mailbox_number: u8, token: SpendableToken, rng: &mut StdRng) -> Self {
        Self::seal_for_groups(mailbox_number, 1, token, rng)
    }

    fn seal_for_groups(mailbox_number: u8, group_count: u32, token: SpendableToken, rng: &mut StdRng) -> Self {
        let secret = MailboxSecret::from_bytes([mailbox_number; 32]);
        let key = secret.derive_epoch_key(&NETWORK_ID, EPOCH);
        let coding = GENESIS.parameters.coding;
        let input = SealInput {
            part: &split_message(MessageSeed(rng.random()), MessageKind::TEXT, Timestamp(0), b"text", coding).unwrap()
                [0],
            network_id: &NETWORK_ID,
            sender: &Credentials::from_mailbox(&secret),
            recipient: secret.keys(),
            epoch: EPOCH,
            group: compute_placement_group(EPOCH, &key.address(), group_count),
            coding,
            sender_route: &SignedRoute::from_mailbox(secret.keys()),
            is_route_included: true,
            recipient_id: Certificate::from_mailbox(secret.keys()).identity_id(),
            route_proof: None,
            advertised_key: None,
            recipient_key: None,
        };
        let id = token.token().compute_id();
        let fragments = seal_envelope(&input, &token, rng).unwrap();
        let tombstone = key.sign_tombstone((&fragments[0].manifest.public).into());
        Self { token, id, address: key.address(), fragments, tombstone }
    }

    pub fn get_group(&self) -> PlacementGroup {
        self.fragments[0].manifest.public.group
    }

    /// Returns a receipt of the right shape. The store does not verify receipts.
    pub fn build_receipt(&self) -> ReceiptRecord {
        let receipt = Receipt {
            index: 0,
            preimage: ReceiptPreimage([1; 32]),
            key: ReceiptKey([2; 32]),
            signature: Signature([3; 64]),
        };
        ReceiptRecord { manifest: self.fragments[0].manifest.public.clone(), receipt }
    }

    /// Returns another envelope with this token, for the mailbox with `mailbox_number`.
    pub fn reuse_token(&self, mailbox_number: u8) -> Self {
        Self::seal(mailbox_number, self.token.clone(), &mut StdRng::from_seed(self.id.0))
    }

    /// Returns the tombstone that a recipient of version 1 signs, which names only the token.
    pub fn sign_version_1_tombstone(&self, mailbox_number: u8) -> Tombstone {
        let key = MailboxSecret::from_bytes([mailbox_number; 32]).derive_epoch_key(&NETWORK_ID, EPOCH);
        key.sign_tombstone(TombstoneTarget(self.id.0))
    }

    pub fn forge_tombstone(&self, signature_byte: u8) -> Tombstone {
        Tombstone { target: self.tombstone.target, signature: Signature([signature_byte; 64]) }
    }

    /// Adds the recipient's tombstone and receipt, without a commit.
    pub fn acknowledge_at(&self, store: &dyn Store) -> Result<bool, StoreError> {
        store.add_tombstone(EPOCH, self.get_group(), &self.tombstone, TombstoneSource::Owner(self.address))?;
        store.add_receipt(&self.build_receipt())
    }
}

/// Returns envelopes that depend only on `mailbox_number` and their position.
pub fn seal_envelopes(mailbox_number: u8, count: usize) -> Vec<Envelope> {
    let mut rng = StdRng::seed_from_u64(mailbox_number.into());
    (0..count).map(|_| Envelope::seal(mailbox_number, SIGNER.mint_token(&mut rng), &mut rng)).collect()
}

/// Returns `count` envelopes for each of `group_count` groups, in the order of the groups.
pub fn seal_group_envelopes(group_count: u32, count: usize) -> Vec<Vec<Envelope>> {
    let (mut rng, mut groups) = (StdRng::seed_from_u64(0), BTreeMap::new());
    for mailbox_number in 0..=u8::MAX {
        let address = MailboxSecret::from_bytes([mailbox_number; 32]).derive_epoch_key(&NETWORK_ID, EPOCH).address();
        let seal_envelope =
            |_| Envelope::seal_for_groups(mailbox_number, group_count, SIGNER.mint_token(&mut rng), &mut rng);
        let group = compute_placement_group(EPOCH, &address, group_count);
        groups.entry(group).or_insert_with(|| (0..count).map(seal_envelope).collect());
    }
    assert_eq!(groups.len(), group_count as usize);
    groups.into_values().collect()
}

pub async fn open_limited_store(disk: &MemoryDisk, capacity_bytes: u64) -> Result<SlotStore, StoreError> {
    SlotStore::open(Arc::new(disk.clone()), &GENESIS.parameters, StoreLimits { capacity_bytes }).await
}

pub async fn open_store(disk: &MemoryDisk) -> SlotStore {
    open_limited_store(disk, 1 << 40).await.unwrap()
}

/// Returns a new store that durably holds fragment 0 of each of `envelopes`.
pub async fn create_store(envelopes: &[Envelope]) -> (MemoryDisk, SlotStore) {
    let disk = MemoryDisk::default();
    let store = open_store(&disk).await;
    for envelope in envelopes {
        assert_eq!(store.put_fragment(&envelope.fragments[0]).unwrap(), PutOutcome::Stored);
    }
    store.commit().await.unwrap();
    (disk, store)
}

pub fn read_mailbox(store: &dyn Store, address: &MailboxAddress) -> Page {
    store.read_page(EPOCH, address, &TokenId([0; 32]), usize::MAX).unwrap()
}

/// Returns whether any file has 12 consecutive bytes of `secret`.
pub fn contains_part_of(disk: &MemoryDisk, secret: &[u8]) -> bool {
    let parts: HashSet<_> = secret.windows(12).collect();
    disk.read_files().values().any(|content| content.windows(12).any(|window| parts.contains(window)))
}
