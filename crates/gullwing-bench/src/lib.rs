//! Gullwing's load generator, fault injector, history checker and simulator.
//!
//! A [`workload`] file determines a [`schedule`] of sends and polls and a [`timeline`] of faults. Executing
//! them yields a [`history`], from which the [`checker`] computes the [`report`].

pub mod checker;
pub mod histogram;
pub mod history;
pub mod random;
pub mod report;
pub mod schedule;
pub mod time;
pub mod timeline;
pub mod workload;
