//! Gullwing's links, cells and circuits.
//!
//! From the bottom up: [`socket`] provides byte streams, [`tls`] turns them into the authenticated frame
//! [`link`]s of a [`link::Network`], each frame on the message path is a [`cell`], and cells carry the two
//! [`onion`] layers of a circuit. Relays send most cells to each other in [`datagram`] sessions instead of links.
//! The load generator substitutes the sockets; the simulator, the network.

pub mod cell;
pub mod corrected_clock;
pub mod datagram;
pub mod descriptor_budget;
mod dialer;
pub mod directory_download;
pub mod genesis_download;
pub mod host;
pub mod late_timer;
pub mod ledger_client;
pub mod link;
pub mod link_tasks;
pub mod onion;
pub mod socket;
pub mod tls;
