//! Reads an engine's files without a key share, and so without its peers.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use commonware_cryptography::sha256::Digest;
use commonware_runtime::tokio::{Config as RuntimeConfig, Runner};
use commonware_runtime::{Runner as _, Supervisor as _};
use commonware_storage::archive::{Archive as _, Identifier, prunable};
use tokio::sync::oneshot;

use super::actors::{BLOCK_ARCHIVE_NAME, build_archive_config, create_page_cache};
use super::{EngineError, restored_files};
use crate::block::Block;
use crate::execution::{apply_next_block, read_snapshot};
use crate::progress::Position;
use crate::{Application, SnapshotStore};

/// Gives `application`, which must be in its genesis state, the stored snapshot and the finalized blocks that follow it.
/// The parameters are those of [`super::Config`], and no engine may be running with them.
pub async fn replay_stored_blocks(
    chain_id: [u8; 32],
    storage_directory: PathBuf,
    snapshot_store: Arc<dyn SnapshotStore>,
    application: Arc<dyn Application>,
) -> Result<(), EngineError> {
    let (sender, receiver) = oneshot::channel();
    // The runner creates a Tokio runtime, and so cannot run inside another.
    std::thread::Builder::new().name("replay".to_owned()).spawn(move || {
        let runner = Runner::new(RuntimeConfig::new().with_storage_directory(&storage_directory));
        let _ = sender.send(runner.start(|runtime| async move {
            restored_files::remove_archive_metadata(&storage_directory)?;
            restored_files::remove_hidden_files(&storage_directory)?;
            let mut applied = Position::from(&Block::build_genesis(chain_id).into_digested());
            if let Some((snapshot, state)) = read_snapshot(&*snapshot_store)? {
                applied = snapshot.id.position;
                application.restore_state(applied.height, &state).await?;
            }
            let config = build_archive_config(BLOCK_ARCHIVE_NAME, &create_page_cache());
            let archive = prunable::Archive::<_, _, Digest, Block>::init(runtime.child("blocks"), config);
            let archive = archive.await.map_err(io::Error::other)?;
            while let Some(block) =
                archive.get(Identifier::Index(applied.height + 1)).await.map_err(io::Error::other)?
            {
                applied = apply_next_block(&*application, applied, &block.into_digested()).await?;
            }
            io::Result::Ok(())
        }));
    })?;
    Ok(receiver.await.map_err(|_| EngineError::Stopped)??)
}
