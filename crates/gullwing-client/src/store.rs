//! The client's transactional record store.
//!
//! [`Store`] is the client's only access to persistent state. Applications use the encrypted [`SqliteStore`];
//! simulated devices use [`MemoryStore`].

mod memory;
mod sqlite;

pub(crate) use gullwing_runtime::store::Table;
pub use gullwing_runtime::store::{AccessMode, Store, StoreError, Transaction, Value};

pub use self::memory::MemoryStore;
pub use self::sqlite::SqliteStore;
