//! The newest certified payments and retirements. They are kept outside `state/`, so that a restart can repeat them.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use gullwing_ledger::report::CertifiedCredits;
use gullwing_protocol::genesis::{GroupKey, NetworkId};
use gullwing_protocol::hash::encode_value;
use gullwing_runtime::files::{self, FileError, WithPath as _};
use parking_lot::Mutex;

const FILE_NAME: &str = "credits";
const FILE_PREFIX: [u8; 20] = *b"gullwing-credits-v1:";

/// Returns `None` unless `bytes` are well-formed and certified.
pub(super) fn decode_credits(bytes: &[u8], network_id: &NetworkId, group_key: &GroupKey) -> Option<CertifiedCredits> {
    borsh::from_slice::<CertifiedCredits>(bytes).ok().filter(|credits| credits.verify(network_id, group_key).is_ok())
}

pub(super) struct CreditsFile {
    path: PathBuf,
    /// The durable content.
    credits: Mutex<Option<Arc<CertifiedCredits>>>,
    /// Orders the writes, without blocking a reader of `credits`.
    write_lock: Mutex<()>,
}

impl CreditsFile {
    /// Reads the file in `data_directory`. The next certified state replaces a missing or damaged one.
    pub(super) fn open(data_directory: &Path, network_id: &NetworkId, group_key: &GroupKey) -> Result<Self, FileError> {
        let path = data_directory.join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap_or_default();
        let credits = bytes.strip_prefix(&FILE_PREFIX).and_then(|bytes| decode_credits(bytes, network_id, group_key));
        if credits.is_none() && path.try_exists().with_path(&path)? {
            tracing::warn!(path = %path.display(), "ignoring an unreadable or damaged file");
        }
        Ok(Self { path, credits: Mutex::new(credits.map(Arc::new)), write_lock: Mutex::default() })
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
