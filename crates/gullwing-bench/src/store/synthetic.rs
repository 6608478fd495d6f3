//! Records of the real shape with random content. A store verifies no signature of its relay's own requests.

use gullwing_protocol::fragment::{Fragment, FragmentHash, Manifest, PrivateManifest, PublicManifest};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::{Receipt, ReceiptHash, ReceiptKey, ReceiptPreimage, ReceiptRecord};
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, Token};
use gullwing_protocol::tombstone::Tombstone;
use gullwing_relay::store::{Store, StoreError, TombstoneSource};
use rand::Rng as _;
use rand::rngs::StdRng;

pub(super) fn generate_bytes<const LENGTH: usize>(rng: &mut StdRng) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    rng.fill_bytes(&mut bytes);
    bytes
}

pub(super) fn generate_fragment(
    parameters: &Parameters,
    epoch: Epoch,
    address: MailboxAddress,
    issuer_key_id: IssuerKeyId,
    rng: &mut StdRng,
) -> Fragment {
    let indexes = 0..parameters.coding.fragment_count;
    let public = PublicManifest {
        token: Token { issuer_key_id, one_time_key: generate_bytes(rng), signature: generate_bytes(rng) },
        epoch,
        group: compute_placement_group(epoch, &address, parameters.group_count),
        receipt_hashes: indexes.clone().map(|_| ReceiptHash(generate_bytes(rng))).collect(),
        private_hash: generate_bytes(rng),
        signature: Signature(generate_bytes(rng)),
    };
    let private = PrivateManifest {
        address,
        fragment_hashes: indexes.map(|_| FragmentHash(generate_bytes(rng))).collect(),
        seal_tag: SealTag(generate_bytes(rng)),
    };
    let mut data = vec![0; parameters.coding.shard_length()];
    rng.fill_bytes(&mut data);
    Fragment { manifest: Manifest { public, private }, index: 0, data }
}

fn build_receipt(manifest: PublicManifest) -> ReceiptRecord {
    let receipt = Receipt {
        index: 0,
        preimage: ReceiptPreimage(manifest.private_hash),
        key: ReceiptKey(manifest.token.one_time_key),
        signature: manifest.signature,
    };
    ReceiptRecord { manifest, receipt }
}

/// Does what a relay does on a recipient's acknowledgement of the stored `fragment`.
pub(super) fn acknowledge_fragment(store: &dyn Store, fragment: &Fragment) -> Result<bool, StoreError> {
    delete_fragment(store, fragment)?.map_or(Ok(false), |manifest| store.add_receipt(&build_receipt(manifest)))
}

fn delete_fragment(store: &dyn Store, fragment: &Fragment) -> Result<Option<PublicManifest>, StoreError> {
    let Manifest { public, private } = &fragment.manifest;
    let tombstone = Tombstone { target: public.into(), signature: public.signature };
    store.add_tombstone(public.epoch, public.group, &tombstone, TombstoneSource::Owner(private.address))
}

/// Stores `record`, after the put and the deletion of an empty fragment with its public manifest.
pub(crate) fn store_receipt(store: &dyn Store, record: &ReceiptRecord) -> Result<bool, StoreError> {
    let private =
        PrivateManifest { address: MailboxAddress([0; _]), fragment_hashes: Vec::new(), seal_tag: SealTag([0; _]) };
    let fragment =
        Fragment { manifest: Manifest { public: record.manifest.clone(), private }, index: 0, data: Vec::new() };
    store.put_fragment(&fragment)?;
    delete_fragment(store, &fragment)?;
    store.add_receipt(record)
}
