//! The clock, disk, configuration files and monitoring endpoint of Gullwing nodes.
//!
//! Role crates reach the calendar and their data only through [`clock::Clock`] and [`disk::Disk`], so that the
//! binary, the load generator and the simulator run the same code. Monotonic time is `tokio::time`.

pub mod backoff;
pub mod blocking;
pub mod bootstrap;
pub mod clock;
pub mod config;
pub mod disk;
pub mod files;
pub mod ledger_health;
pub mod median_filter;
#[cfg(feature = "simulation")]
pub mod memory_disk;
pub mod monitoring;
pub mod ports;
pub mod revocation_file;
pub mod round_trip;
pub mod store;
pub mod traffic_budget;
pub mod volume;
