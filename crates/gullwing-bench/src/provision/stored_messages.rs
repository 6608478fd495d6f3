//! The undelivered messages of every retained epoch that the relays of a used network hold at its start.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{DirectoryView, PlacementGroup};
use gullwing_protocol::fragment::{Fragment, Manifest, PrivateManifest, compute_fragment_hash, sign_manifest};
use gullwing_protocol::genesis::{Genesis, Parameters};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::ReceiptHash;
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_relay::store::{Replica as _, SlotStore, StoreLimits};
use gullwing_runtime::disk::SystemDisk;
use rayon::prelude::*;

/// One relay's fragments, as their indexes and manifests. Every shard is zero, which is a codeword of any linear code,
/// so the fragments pass audits and can be repaired.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StoredFragments(Vec<(u8, Manifest)>);

impl StoredFragments {
    /// Creates a store in `state_directory` that has these fragments, and has never been lost.
    pub(crate) async fn write_store(&self, state_directory: &Path, parameters: &Parameters) -> anyhow::Result<()> {
        let (disk, limits) = (Arc::new(SystemDisk::open(state_directory)?), StoreLimits { capacity_bytes: u64::MAX });
        let store = SlotStore::open(disk, parameters, limits).await?;
        store.initialize_intact_epoch(Epoch(0));
        store.update_start_time(parameters.calendar.origin);
        for (index, manifest) in self.0.iter().cloned() {
            // Unlike a sender's put, a repair is accepted for a closed epoch.
            store.put_repaired_fragment(&Fragment {
                manifest,
                index,
                data: vec![0; parameters.coding.shard_length()],
            })?;
        }
        // Unlike a commit, this also stores the intact epoch.
        Ok(store.run_maintenance(parameters.calendar.origin).await?)
    }
}

/// Adds a token key to `genesis` for each half of the epochs that are retained at its time, and returns their signers.
/// A repair verifies its envelope's token.
pub(super) fn add_past_keys(genesis: &mut Genesis, issuer_directory: &Path) -> anyhow::Result<Vec<TokenSigner>> {
    let (calendar, time) = (genesis.parameters.calendar, genesis.directory.timestamp);
    let oldest_epoch = calendar.get_oldest_retained_epoch(time);
    let issuer = genesis.directory.issuers.first_mut().context("the network has no issuer")?;
    let (key_escrow, mut signers) = (issuer.escrow / issuer.keys.len() as u64, Vec::new());
    for epoch in [oldest_epoch, oldest_epoch + calendar.retention_epochs.div_ceil(2)] {
        issuer.keys.insert(signers.len(), gullwing_issuer::create_token_key(issuer_directory, epoch)?);
        issuer.escrow += key_escrow;
        signers.push(gullwing_issuer::load_token_signer(issuer_directory, epoch)?);
    }
    Ok(signers)
}

fn build_manifest(parameters: &Parameters, epoch: Epoch, address: MailboxAddress, signer: &TokenSigner) -> Manifest {
    let (coding, group) = (parameters.coding, compute_placement_group(epoch, &address, parameters.group_count));
    let fragment_hashes = vec![compute_fragment_hash(&vec![0; coding.shard_length()]); coding.fragment_count.into()];
    let receipt_hashes = (0..coding.fragment_count).map(|_| ReceiptHash(rand::random())).collect();
    let private = PrivateManifest { address, fragment_hashes, seal_tag: SealTag(rand::random()) };
    sign_manifest(&signer.mint_token(&mut rand::rng()), epoch, group, receipt_hashes, private)
}

/// Returns `message_count` random addresses for each group of `epoch`.
fn draw_addresses(parameters: &Parameters, epoch: Epoch, message_count: u32) -> Vec<(PlacementGroup, MailboxAddress)> {
    let mut counts = vec![0; parameters.group_count as usize];
    let addresses = std::iter::repeat_with(|| MailboxAddress(rand::random()));
    let entries = addresses.map(|address| (compute_placement_group(epoch, &address, parameters.group_count), address));
    let entries = entries.filter(|(group, _)| {
        counts[group.0 as usize] += 1;
        counts[group.0 as usize] <= message_count
    });
    entries.take(parameters.group_count as usize * message_count as usize).collect()
}

/// Places `message_count` messages in each group of each retained epoch, on the best-ranked relays that are `is_running`.
pub(super) fn place_messages(
    genesis: &Genesis,
    signers: &[TokenSigner],
    message_count: u32,
    is_running: impl Fn(&NodeId) -> bool,
) -> anyhow::Result<BTreeMap<NodeId, StoredFragments>> {
    let (parameters, time, directory) =
        (&genesis.parameters, genesis.directory.timestamp, DirectoryView::from_genesis(genesis));
    let mut fragments_by_relay = BTreeMap::<_, StoredFragments>::new();
    for epoch in
        (parameters.calendar.get_oldest_retained_epoch(time).0..=parameters.calendar.get_epoch(time).0).map(Epoch)
    {
        let signer = signers.iter().rfind(|signer| signer.public_key().epoch <= epoch);
        let signer = signer.with_context(|| format!("no token key precedes epoch {epoch}"))?;
        let addresses = draw_addresses(parameters, epoch, message_count).into_par_iter();
        let manifests: Vec<_> =
            addresses.map(|(group, address)| (group, build_manifest(parameters, epoch, address, signer))).collect();
        for (group, manifest) in manifests {
            let placement = directory.get_placement(epoch, group);
            let relays =
                placement.preference_list.iter().filter_map(|&index| Some(directory.get_relay(index)?.node.id));
            for (index, relay) in (0..parameters.coding.fragment_count).zip(relays.filter(&is_running)) {
                fragments_by_relay.entry(relay).or_default().0.push((index, manifest.clone()));
            }
        }
    }
    Ok(fragments_by_relay)
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::time::{Calendar, Timestamp};
    use gullwing_relay::store::Store as _;

    use super::*;

    /// A store that may replace a lost one gives no final response, so no device could close yesterday's epoch.
    #[tokio::test]
    async fn a_written_store_has_its_fragment_and_is_intact() {
        let (directory, epoch) = (tempfile::tempdir().unwrap(), Epoch(93));
        let parameters = Parameters::new(Calendar::new(Timestamp(0), 86_400_000));
        let manifest = build_manifest(&parameters, epoch, MailboxAddress([1; _]), &TokenSigner::generate(epoch));
        StoredFragments(vec![(2, manifest)]).write_store(directory.path(), &parameters).await.unwrap();
        let (disk, limits) =
            (Arc::new(SystemDisk::open(directory.path()).unwrap()), StoreLimits { capacity_bytes: u64::MAX });
        let store = SlotStore::open(disk, &parameters, limits).await.unwrap();
        assert!(
            store.find_unrepaired_loss(store.list_groups().pop_first().unwrap()).is_none()
                && store.get_statistics().fragment_count == 1
        );
    }
}
