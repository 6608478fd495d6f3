//! Clients against production relays over the default transport, on simulated time.
//!
//! Every test runs with many seeds. Each seed gives other keys, and so other guards, middles and holders.

mod access_links;
mod busy_hosts;
mod chains;
mod congestion;
mod conversations;
mod fixture;
mod follower;
mod late_polls;
mod outages;
mod receive_halves;
mod relay_failures;
mod revocations;
mod send_tail;
mod spare_puts;
