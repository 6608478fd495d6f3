//! Private messaging over untrusted relays: command line, daemon and local network.

pub mod cli;
pub mod daemon;
pub mod monitoring_client;
pub mod process;
pub mod records;
