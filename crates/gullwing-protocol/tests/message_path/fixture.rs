//! A sender, a recipient and an issuer with fixed keys.

use gullwing_protocol::envelope::{OpenError, OpenedEnvelope, SealInput, open_envelope, seal_envelope};
use gullwing_protocol::fragment::{Fragment, sign_manifest, verify_fragment};
use gullwing_protocol::genesis::{NetworkId, Parameters};
use gullwing_protocol::identity::{Certificate, Credentials, SignedRoute};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::message::{MessageKind, MessagePart, MessageSeed, split_message};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::{SpendableToken, TokenVerifier};
use gullwing_protocol::token_signer::TokenSigner;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

pub const NETWORK_ID: NetworkId = NetworkId([3; 32]);
pub const RELAY_ID: NodeId = NodeId([4; 32]);
pub const EPOCH: Epoch = Epoch(20);

pub fn create_rng() -> StdRng {
    StdRng::seed_from_u64(1)
}

pub struct Fixture {
    pub parameters: Parameters,
    pub signer: TokenSigner,
    pub verifier: TokenVerifier,
    pub token: SpendableToken,
    pub sender: MailboxSecret,
    pub credentials: Credentials,
    pub route: SignedRoute,
    pub recipient: MailboxSecret,
    pub key_chain: KeyChain,
    pub part: MessagePart,
}

impl Fixture {
    pub fn new() -> Self {
        let parameters = Parameters::new(Calendar::new(Timestamp(0), 86_400_000));
        let signer = TokenSigner::from_pkcs8(EPOCH, include_bytes!("test-issuer-key.der")).unwrap();
        let parts = split_message(MessageSeed([7; 16]), MessageKind::TEXT, Timestamp(9), b"hello", parameters.coding);
        let sender = MailboxSecret::from_bytes([2; 32]);
        Self {
            verifier: TokenVerifier::new(signer.public_key()).unwrap(),
            token: signer.mint_token(&mut create_rng()),
            credentials: Credentials::from_mailbox(&sender),
            route: SignedRoute::from_mailbox(sender.keys()),
            sender,
            recipient: MailboxSecret::from_bytes([1; 32]),
            key_chain: KeyChain::generate(Epoch(0), &mut create_rng()),
            part: parts.unwrap().remove(0),
            parameters,
            signer,
        }
    }

    pub fn build_input(&self) -> SealInput<'_> {
        let address = self.recipient.keys().derive_address(&NETWORK_ID, EPOCH);
        SealInput {
            network_id: &NETWORK_ID,
            coding: self.parameters.coding,
            epoch: EPOCH,
            group: compute_placement_group(EPOCH, &address, self.parameters.group_count),
            sender: &self.credentials,
            sender_route: &self.route,
            is_route_included: true,
            advertised_key: None,
            recipient_id: Certificate::from_mailbox(self.recipient.keys()).identity_id(),
            route_proof: None,
            recipient: self.recipient.keys(),
            recipient_key: None,
            part: &self.part,
        }
    }

    pub fn seal_input(&self, input: SealInput<'_>) -> Vec<Fragment> {
        seal_envelope(&input, &self.token, &mut create_rng()).unwrap()
    }

    pub fn seal_part(&self) -> Vec<Fragment> {
        self.seal_input(self.build_input())
    }

    pub fn open_fragments(&self, fragments: &[Fragment]) -> Result<OpenedEnvelope, OpenError> {
        let coding = self.parameters.coding;
        let verified: Vec<_> =
            fragments.iter().map(|fragment| verify_fragment(fragment.clone(), coding).unwrap()).collect();
        open_envelope(&verified, coding, &self.recipient, &self.key_chain)
    }

    /// Signs the edited manifest of the first fragment, as a malicious sender can, and gives it to all.
    pub fn sign_edited_manifest(&self, fragments: &mut [Fragment]) {
        let edited = fragments[0].manifest.clone();
        let manifest = sign_manifest(
            &self.token,
            edited.public.epoch,
            edited.public.group,
            edited.public.receipt_hashes,
            edited.private,
        );
        fragments.iter_mut().for_each(|fragment| fragment.manifest = manifest.clone());
    }

    pub fn build_record(&self) -> ReceiptRecord {
        let fragments = self.seal_part();
        let receipt = self.open_fragments(&fragments).unwrap().receipt_signer.sign_receipt(2, &RELAY_ID);
        ReceiptRecord { manifest: fragments[0].manifest.public.clone(), receipt }
    }
}

/// Returns every subset of `items` with `size` elements.
pub fn list_subsets<T: Clone>(items: &[T], size: u8) -> Vec<Vec<T>> {
    let select_items =
        |mask: u32| (0..items.len()).filter(|index| mask >> index & 1 == 1).map(|index| items[index].clone()).collect();
    (0..1u32 << items.len()).filter(|mask| mask.count_ones() == u32::from(size)).map(select_items).collect()
}
