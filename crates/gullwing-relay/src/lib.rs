//! The Gullwing relay: guard, middle and storage.

pub mod claims;
pub mod membership;
pub mod replication;
pub mod store;
