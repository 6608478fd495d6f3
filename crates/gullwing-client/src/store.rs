//! The client's transactional record store.
//!
//! [`Store`] is the client's only access to persistent state. Applications use the encrypted [`SqliteStore`];
//! simulated devices use [`MemoryStore`].

mod memory;
mod overlay;
mod sqlite;
mod wipe;

pub use gullwing_runtime::store::{
    AccessMode, Index, Order, PartitionedTable, Store, StoreError, Table, Transaction, Value, WriteOperation,
};

pub use self::memory::MemoryStore;
pub(crate) use self::overlay::Overlay;
pub(crate) use self::sqlite::FILE_NAME;
pub use self::sqlite::SqliteStore;
pub(crate) use self::wipe::{CONSUMER_LOCK_FILE_NAME, PROXY_MARKER_FILE_NAME, SEND_MARKER_PREFIX, wipe_directory};
