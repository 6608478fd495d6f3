//! The UniFFI interface of [`gullwing_client`], from which the Kotlin, Swift and Python bindings are generated.
//!
//! This crate only converts types: links, vouchers and ids cross the boundary as strings.

mod client;
mod data_directory;
mod error;
mod events;
mod files;
mod groups;
mod invitations;
mod records;
mod recovery;

uniffi::setup_scaffolding!("gullwing");
