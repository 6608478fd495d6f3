//! The Gullwing relay: guard, middle and storage.
//!
//! [`init_relay`] creates a data directory and [`run_relay`] serves from it. [`run_node`] is the same relay on
//! any clock, network and disk.
//!
//! One event loop handles every cell and calls the three roles. Beside it run [`replication`], which repairs
//! and deletes with the other storage relays, and [`membership`] and [`claims`], which use the ledger.

mod admission;
mod cache;
mod chain;
mod channels;
pub mod claims;
pub mod config;
mod context;
mod cpu_priority;
mod data_directory;
mod directory_server;
mod error;
mod event_loop;
mod guard;
mod handshake_status;
mod host_health;
mod links;
mod mailbox;
pub mod membership;
mod metrics;
mod middle;
mod node;
mod pacer;
mod rate_limit;
pub mod replication;
mod request_queue;
mod revocations;
pub mod status;
pub mod store;
#[cfg(test)]
mod test_fixture;

pub use self::cpu_priority::{CpuPriority, PrioritySetter};
pub use self::data_directory::{
    RelayIdentity, describe_relay, init_relay, open_relay, open_relay_without_monitoring, read_config,
    request_retirement, run_relay,
};
pub use self::error::RelayError;
pub use self::node::{RelayInputs, StoreWrapper, claim_receipts, publish_hand_over, run_node};
pub use self::pacer::ThreadSleep;
