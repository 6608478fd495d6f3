//! Private messaging over untrusted relays: command line, daemon and local network.

pub mod cli;
mod daemon;
pub mod founding;
pub mod localnet;
pub mod monitoring_client;
pub mod ports;
pub mod process;
pub mod provision;
mod records;
