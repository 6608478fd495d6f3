//! Tests of the `gullwing` binary on local networks, with each node its own process.

mod bad_input;
mod daemon;
mod harness;
mod local_network;
mod mailboxes;
mod messaging;
mod receive_faults;
mod send_faults;
