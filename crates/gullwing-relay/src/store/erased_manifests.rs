//! The public manifests of the fragments that peers' tombstones erased last, in memory only.
//!
//! On a slow link, anti-entropy can bring a tombstone before its recipient's acknowledgement. The receipt in that
//! acknowledgement needs the manifest, which the recipient would otherwise have to upload.

use std::collections::VecDeque;

use gullwing_protocol::fragment::{Manifest, PublicManifest};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::tombstone::TombstoneTarget;

/// About 200 kB. The oldest manifest is then forgotten.
const MAX_MANIFEST_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct ErasedManifests(VecDeque<([u8; 32], PublicManifest)>);

/// The key is a hash, so that the address of a deleted envelope does not stay in memory.
fn compute_key(address: &MailboxAddress, target: TombstoneTarget) -> [u8; 32] {
    compute_hash("gullwing/v1/erased-manifest", &(address, target))
}

impl ErasedManifests {
    pub(super) fn insert_manifest(&mut self, manifest: &Manifest) {
        self.0.truncate(MAX_MANIFEST_COUNT - 1);
        self.0.push_front((compute_key(&manifest.private.address, (&manifest.public).into()), manifest.public.clone()));
    }

    /// Returns the manifest of `target` once, and only if the envelope was sent to `address`. Its sender could
    /// otherwise occupy the token's receipt with an invalid signature.
    pub(super) fn take_manifest(
        &mut self,
        address: &MailboxAddress,
        target: TombstoneTarget,
    ) -> Option<PublicManifest> {
        let expected_key = compute_key(address, target);
        let index = self.0.iter().position(|(key, _)| *key == expected_key)?;
        self.0.remove(index).map(|(_, manifest)| manifest)
    }
}
