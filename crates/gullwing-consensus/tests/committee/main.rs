//! Runs whole committees in one process, over loopback connections and real files.

mod harness;
mod key_generation;
mod ordering;
mod resharing;
