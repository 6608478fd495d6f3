//! Makes files usable that were copied from another validator, or from a running one.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use commonware_codec::Read;
use commonware_codec::varint::UInt;
use commonware_consensus::simplex::types::{Artifact, Attributable as _, Certificate};
use commonware_cryptography::sha256::Digest;
use commonware_runtime::ReadOptions;
use commonware_runtime::tokio::Context as Runtime;
use commonware_storage::archive::Archive;
use commonware_storage::journal::Error;
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::sequence::U64;
use gullwing_runtime::files::WithPath as _;
use tokio::task::spawn_blocking;

use crate::SnapshotStore;
use crate::recovery::EvidenceRecorder;
use crate::scheme::GatedScheme;
use crate::snapshot::Snapshot;

type Entry = Artifact<GatedScheme, Digest>;

/// Removes each archive's record of its durable length. In a copy of a running validator, that record can exceed the
/// entries, which is fatal. Without it, an archive validates each entry and keeps the intact ones.
pub(super) fn remove_archive_metadata(directory: &Path) -> io::Result<()> {
    for entry in directory.read_dir().with_path(directory)? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        let Some(archive_name) = name.strip_suffix("-metadata") else { continue };
        // Marshal has further metadata, which belongs to no archive.
        let suffixes = ["key", "keys", "value", "values"];
        if suffixes.iter().any(|suffix| directory.join(format!("{archive_name}-{suffix}")).exists()) {
            fs::remove_dir_all(&path).with_path(&path)?;
        }
    }
    Ok(())
}

/// Returns the height before the first block that a replay needs and `blocks` lacks, or the last one in `blocks` if
/// that is lower.
pub(super) async fn find_contiguous_height(blocks: &impl Archive, store: Arc<dyn SnapshotStore>) -> io::Result<u64> {
    let find_range_end = |base_height: u64| blocks.next_gap(base_height + 1).0.unwrap_or(base_height);
    let last_height = blocks.last_index().unwrap_or(0);
    if find_range_end(0) == last_height {
        return Ok(last_height);
    }
    let bytes = spawn_blocking(move || store.load_snapshot()).await??;
    let snapshot = bytes.and_then(|bytes| Snapshot::decode_file(bytes.into()).ok());
    Ok(last_height.min(find_range_end(snapshot.map_or(0, |(snapshot, _)| snapshot.id.position.height))))
}

/// Lowers marshal's processed height to `last_block_height`. It can be higher after the loss of a file, or in a copy of
/// a running validator, and marshal stores no block at or below it. Marshal has no call for that, so this uses the
/// layout of the pinned version.
pub(super) async fn limit_processed_height(runtime: Runtime, last_block_height: u64) -> Result<(), metadata::Error> {
    const HEIGHT_KEY: U64 = U64::new(0xff);
    let config = metadata::Config { partition: "marshal-application-metadata".to_owned(), codec_config: () };
    let mut metadata = Metadata::<_, U64, UInt<u64>>::init(runtime, config).await?;
    if let Some(&UInt(processed_height)) = metadata.get(&HEIGHT_KEY).filter(|height| height.0 > last_block_height) {
        tracing::warn!(processed_height, last_block_height, "state/ lacks blocks: fetching them again");
        // Marshal derives the other entries, which hold the last processed view, from the height.
        metadata.clear();
        metadata.put(HEIGHT_KEY, UInt(last_block_height));
        metadata.sync().await?;
    }
    Ok(())
}

/// Removes the votes that `scheme` did not sign, on which Simplex would panic. The certificates stay, because the
/// committee may have no other copy of them. They go to `recorder`, whose first report can precede Simplex's replay.
pub(super) async fn remove_foreign_votes(
    runtime: Runtime,
    config: Config<<Entry as Read>::Cfg>,
    scheme: &GatedScheme,
    recorder: &EvidenceRecorder,
) -> Result<(), Error> {
    let buffer_length = config.write_buffer;
    let journal = Journal::<_, Entry>::init(runtime, config).await?;
    let mut replay = journal.replay(0, 0, buffer_length, ReadOptions::default()).await?;
    let (mut kept_entries, mut foreign_count) = (Vec::new(), 0);
    while let Some(result) = replay.next().await {
        let (section, _, _, entry) = result?;
        let certificate = match &entry {
            Artifact::Notarization(certificate) => Some(Certificate::Notarization(certificate.clone())),
            Artifact::Nullification(certificate) => Some(Certificate::Nullification(certificate.clone())),
            Artifact::Finalization(certificate) => Some(Certificate::Finalization(certificate.clone())),
            _ => None,
        };
        certificate.inspect(|certificate| recorder.record_certificate(certificate));
        let signer = match &entry {
            Artifact::Notarize(vote) => Some(vote.signer()),
            Artifact::Nullify(vote) => Some(vote.signer()),
            Artifact::Finalize(vote) => Some(vote.signer()),
            _ => None,
        };
        match signer.is_none_or(|signer| signer == scheme.get_own_index()) {
            true => kept_entries.push((section, entry)),
            false => foreign_count += 1,
        }
    }
    let mut journal = replay.finish()?;
    if foreign_count > 0 {
        tracing::warn!(foreign_count, "state/ is a copy of another validator's: removing its votes");
        journal = journal.clear().await?;
        for (section, entry) in &kept_entries {
            (journal, _, _) = journal.append(*section, entry).await?;
        }
    }
    journal.sync_all().await.map(drop)
}

/// Removes the hidden files, such as `.DS_Store`, that other programs have left in a partition, which commonware refuses.
pub(super) fn remove_hidden_files(directory: &Path) -> io::Result<()> {
    for partition in directory.read_dir().with_path(directory)? {
        let path = partition?.path();
        for entry in path.is_dir().then(|| path.read_dir()).transpose().with_path(&path)?.into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(b".") && entry.file_type()?.is_file() {
                fs::remove_file(entry.path()).with_path(&entry.path())?;
            }
        }
    }
    Ok(())
}
