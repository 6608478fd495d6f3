//! The Gullwing relay: guard, middle and storage.

pub mod replication;
pub mod store;
