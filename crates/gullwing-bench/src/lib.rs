//! Gullwing's load generator, fault injector, history checker and simulator.
//!
//! A [`workload`] file determines a [`schedule`] of sends and polls and a [`timeline`] of faults. Executing
//! them yields a [`history`], from which the [`checker`] computes the [`report`].

mod affinity;
pub mod agent;
pub mod bandwidth;
pub mod capacity;
mod channel;
pub mod checker;
pub mod daemon;
mod devices;
mod emulation;
pub mod histogram;
pub mod history;
mod host_usage;
mod huge_pages;
pub mod linkability;
mod load_series;
mod machine;
mod machine_series;
mod node;
mod phases;
mod plan;
pub mod process;
mod provision;
pub mod random;
mod records;
pub mod report;
pub mod run;
pub mod schedule;
pub mod settlement;
pub mod simulate;
pub mod store;
pub mod time;
pub mod timeline;
pub mod workload;

pub use self::plan::rehearsal;
