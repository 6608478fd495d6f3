//! Measurements of a relay's store: a full one in a relay process, and the slot file against SQLite.

pub mod comparison;
pub mod full_store;
mod sqlite;
pub(crate) mod synthetic;
