//! The verification, sharing and persistence of directory versions.

use std::collections::VecDeque;
use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryError, DirectoryView};
use gullwing_protocol::genesis::{Genesis, NetworkId};
use parking_lot::Mutex;

use super::{Core, Router, RoutingError};
use crate::store::{Store, StoreError, Table, Transaction};

/// A certified directory file.
pub(super) const SNAPSHOT: Table<(), Vec<u8>> = Table::new("directory_snapshot");
/// The updates that follow the snapshot, by version.
pub(super) const UPDATES: Table<u64, Vec<u8>> = Table::new("directory_updates");

/// The most updates stored after a snapshot. Each costs one signature verification when the client opens.
const MAX_STORED_UPDATE_COUNT: usize = 24;
/// The number of recent versions that a cache keeps. Guards lag each other by one or two.
const CACHED_VERSION_COUNT: usize = 3;

/// The verified directory versions of one network. Clients that share a cache verify and hold each version once,
/// but each still downloads its own updates.
pub struct DirectoryCache {
    genesis: Arc<Genesis>,
    genesis_directory: Arc<DirectoryView>,
    recent_versions: Mutex<VecDeque<Arc<DirectoryView>>>,
}

impl DirectoryCache {
    /// Creates a cache that holds directory version 0.
    pub fn new(genesis: Arc<Genesis>) -> Arc<Self> {
        let genesis_directory = DirectoryView::from_genesis(&genesis);
        Arc::new(Self { genesis, genesis_directory, recent_versions: Mutex::default() })
    }

    /// Returns the network's founding document.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Returns the network's id.
    pub fn network_id(&self) -> NetworkId {
        *self.genesis_directory.network_id()
    }

    /// Returns the cached directory `version`, or else the verified result of applying `update` to `base`.
    pub(super) fn apply_update(
        &self,
        base: &DirectoryView,
        version: u64,
        update: &[u8],
    ) -> Result<Arc<DirectoryView>, DirectoryError> {
        let mut recent_versions = self.recent_versions.lock();
        if let Some(directory) = recent_versions.iter().find(|directory| directory.version() == version) {
            return Ok(directory.clone());
        }
        let directory = base.apply_update(update)?;
        recent_versions.truncate(CACHED_VERSION_COUNT - 1);
        recent_versions.push_front(directory.clone());
        Ok(directory)
    }
}

/// Returns the newest stored directory. A record that does not verify is skipped, because guards serve it again.
pub(super) fn load_directory(store: &dyn Store, cache: &DirectoryCache) -> Result<Arc<DirectoryView>, StoreError> {
    let (snapshot, updates) =
        store.read(|transaction| Ok::<_, StoreError>((SNAPSHOT.get(transaction, &())?, UPDATES.list(transaction)?)))?;
    let base = snapshot
        .and_then(|file| DirectoryView::decode_file(&cache.genesis, &file).ok())
        .unwrap_or_else(|| cache.genesis_directory.clone());
    Ok(updates.iter().fold(base, |directory, (_, update)| directory.apply_update(update).unwrap_or(directory)))
}

fn save_directory(
    transaction: &mut dyn Transaction,
    directory: &DirectoryView,
    update: Option<Vec<u8>>,
) -> Result<(), StoreError> {
    if let Some(update) = update
        && UPDATES.count(transaction)? < MAX_STORED_UPDATE_COUNT
    {
        return UPDATES.put(transaction, &directory.version(), &update);
    }
    for (version, _) in UPDATES.list(transaction)? {
        UPDATES.delete(transaction, &version)?;
    }
    SNAPSHOT.put(transaction, &(), &directory.encode_file())
}

impl From<DirectoryError> for RoutingError {
    fn from(error: DirectoryError) -> Self {
        Self::Directory(Arc::new(error))
    }
}

impl From<StoreError> for RoutingError {
    fn from(error: StoreError) -> Self {
        Self::Store(Arc::new(error))
    }
}

impl Core {
    pub(super) fn get_directory(&self) -> Arc<DirectoryView> {
        self.state.lock().directory.clone()
    }

    /// Makes `directory` current unless it is not newer. `update` leads to it from the current version.
    pub(super) fn install_directory(
        &self,
        directory: Arc<DirectoryView>,
        update: Option<Vec<u8>>,
    ) -> Result<(), StoreError> {
        {
            let mut state = self.state.lock();
            if directory.version() <= state.directory.version() {
                return Ok(());
            }
            state.directory = directory.clone();
        }
        if self.options.persist_directory {
            self.store.write(|transaction| save_directory(transaction, &directory, update))?;
        }
        Ok(())
    }
}

impl Router {
    /// Verifies a certified directory file, and uses it if it is newer than the current directory.
    pub fn import_directory(&self, file: &[u8]) -> Result<(), RoutingError> {
        Ok(self.core().install_directory(DirectoryView::decode_file(self.genesis(), file)?, None)?)
    }

    /// Returns the current directory as a certified file.
    pub fn export_directory(&self) -> Vec<u8> {
        self.get_directory().encode_file()
    }
}
