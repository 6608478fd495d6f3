//! The newest certified payments and retirements. They are kept outside `state/`, so that a restart can repeat them.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use gullwing_ledger::report::CertifiedCredits;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::encode_value;
use gullwing_runtime::files::{self, FileError, WithPath as _};
use parking_lot::Mutex;

const FILE_NAME: &str = "credits";
const FILE_PREFIX: [u8; 20] = *b"gullwing-credits-v1:";

/// Returns `None` unless `bytes` are well-formed and certified with a key of `view`. A recovery raises the height to
/// its time in milliseconds, so a replaced key, which may be stolen, counts only for a state from before its replacement.
pub(super) fn decode_credits(bytes: &[u8], view: &DirectoryView) -> Option<CertifiedCredits> {
    let credits = borsh::from_slice::<CertifiedCredits>(bytes).ok()?;
    let replaced_keys = view.list_replaced_keys().filter(|(_, replaced_at)| credits.summary().height < replaced_at.0);
    let mut keys = [view.group_key()].into_iter().chain(replaced_keys.map(|(key, _)| key));
    let is_certified = keys.any(|key| credits.verify(view.network_id(), key).is_ok());
    drop(keys);
    is_certified.then_some(credits)
}

pub(super) struct CreditsFile {
    path: PathBuf,
    /// The durable content.
    credits: Mutex<Option<Arc<CertifiedCredits>>>,
    /// Orders the writes, without blocking a reader of `credits`.
    write_lock: Mutex<()>,
}

impl CreditsFile {
    pub(super) fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join(FILE_NAME), credits: Mutex::default(), write_lock: Mutex::default() }
    }

    /// Reads the file. The next certified state replaces one that is missing, damaged or of a key that `view` lacks.
    pub(super) fn load_credits(&self, view: &DirectoryView) -> Result<(), FileError> {
        let (_guard, path) = (self.write_lock.lock(), &self.path);
        let bytes = std::fs::read(path).unwrap_or_default();
        let credits = bytes.strip_prefix(&FILE_PREFIX).and_then(|bytes| decode_credits(bytes, view));
        if credits.is_none() && path.try_exists().with_path(path)? {
            tracing::warn!(path = %path.display(), "ignoring a file that is unreadable, damaged or of another group key");
        }
        *self.credits.lock() = credits.map(Arc::new);
        Ok(())
    }

    pub(super) fn get_credits(&self) -> Option<Arc<CertifiedCredits>> {
        self.credits.lock().clone()
    }

    /// Blocks until the file has the report of `credits`, or a later one.
    pub(super) fn save_credits(&self, credits: CertifiedCredits) -> Result<(), FileError> {
        let _guard = self.write_lock.lock();
        let is_outdated = |saved: Arc<CertifiedCredits>| {
            saved.summary().height < credits.summary().height && !saved.has_equal_report(&credits)
        };
        if self.get_credits().is_none_or(is_outdated) {
            files::replace_file(&self.path, &encode_value(&(FILE_PREFIX, &credits)))?;
            *self.credits.lock() = Some(Arc::new(credits));
        }
        Ok(())
    }
}
