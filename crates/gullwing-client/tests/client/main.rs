//! The client against a scripted network, on simulated time.

mod catch_up;
mod compact;
mod connectivity;
mod contacts;
mod cover;
mod delivery;
mod device;
mod failover;
mod fixtures;
mod guard_samples;
mod identity;
mod network;
mod nodes;
mod overload;
mod privacy;
mod receive;
mod slow_links;
mod storage;
mod store;
mod superseded;
mod synchronization;
mod token_reuse;
mod tokens;
mod transports;
mod user;
