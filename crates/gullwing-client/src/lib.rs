//! The Gullwing client library.

mod cipher;
pub mod routing;
pub mod send;
pub mod store;
pub mod tokens;
