//! The Gullwing client library.

mod cipher;
pub mod store;
