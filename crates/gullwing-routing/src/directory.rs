//! The verification, sharing and persistence of directory versions.

use std::collections::VecDeque;
use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryError, DirectoryView};
use gullwing_protocol::genesis::{Genesis, GroupSignature, NetworkId};
use gullwing_runtime::store::{Store, StoreError, Table, Transaction};
use parking_lot::Mutex;

use crate::page_log::delete_obsolete_pages;

/// A certified directory file.
pub(crate) const SNAPSHOT: Table<(), Vec<u8>> = Table::backed_up("directory_snapshot");
/// The updates that follow the snapshot, by version.
pub(crate) const UPDATES: Table<u64, Vec<u8>> = Table::backed_up("directory_updates");
/// The version to which the snapshot and the updates lead. Earlier releases and backups lack it.
const VERSION: Table<(), u64> = Table::local("directory_version");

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
    pub(crate) fn apply_update(
        &self,
        base: &DirectoryView,
        version: u64,
        update: &[u8],
    ) -> Result<Arc<DirectoryView>, DirectoryError> {
        let mut recent_versions = self.recent_versions.lock();
        let has_same_key = |directory: &DirectoryView| directory.group_key() == base.group_key();
        if let Some(directory) = recent_versions.iter().find(|other| other.version() == version && has_same_key(other))
        {
            return Ok(directory.clone());
        }
        let directory = base.apply_update(update)?;
        // A client may refuse a recovery, which must then not hide the valid version with the same number.
        if has_same_key(&directory) {
            recent_versions.truncate(CACHED_VERSION_COUNT - 1);
            recent_versions.push_front(directory.clone());
        }
        Ok(directory)
    }
}

/// Returns the newest stored directory. A record that does not verify is skipped, because guards serve it again.
pub(crate) fn load_directory(store: &dyn Store, cache: &DirectoryCache) -> Result<Arc<DirectoryView>, StoreError> {
    let (snapshot, updates) =
        store.read(|transaction| Ok::<_, StoreError>((SNAPSHOT.get(transaction, &())?, UPDATES.list(transaction)?)))?;
    let base = snapshot
        .and_then(|file| DirectoryView::decode_file(&cache.genesis, &file).ok())
        .unwrap_or_else(|| cache.genesis_directory.clone());
    Ok(updates.iter().fold(base, |directory, (_, update)| {
        let mut results = (0..=2).map(|field_count| directory.apply_update(&insert_absent_fields(update, field_count)));
        results.find_map(Result::ok).unwrap_or(directory)
    }))
}

/// Inserts `field_count` absent fields before the signature of a stored update. Those of earlier releases lack
/// `revocations` and the last field of any `settings`, and those of release 0.1.0 all `settings`.
fn insert_absent_fields(update: &[u8], field_count: usize) -> Vec<u8> {
    let (fields, signature) = update.split_at(update.len().saturating_sub(size_of::<GroupSignature>()));
    [fields, &vec![0; field_count], signature].concat()
}

/// Returns the version that a process has stored last, or zero.
pub(crate) fn get_stored_version(transaction: &mut dyn Transaction) -> Result<u64, StoreError> {
    Ok(VERSION.get(transaction, &())?.unwrap_or_default())
}

/// Stores `directory`, unless another process has stored that version or a newer one.
pub(crate) fn save_directory(
    transaction: &mut dyn Transaction,
    directory: &DirectoryView,
    update: Option<Vec<u8>>,
) -> Result<(), StoreError> {
    if directory.version() <= get_stored_version(transaction)? {
        return Ok(());
    }
    VERSION.put(transaction, &(), &directory.version())?;
    delete_obsolete_pages(transaction, directory.version())?;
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
