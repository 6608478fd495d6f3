//! The Gullwing relay: guard, middle and storage.

pub mod store;
