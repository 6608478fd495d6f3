//! Routing, sending and token redemption against a scripted network, on simulated time.

mod device;
mod failover;
mod network;
mod nodes;
mod privacy;
mod synchronization;
mod tokens;
