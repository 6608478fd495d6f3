//! Tests of the store and of replication, on simulated disks, links and time.

mod cluster;
mod crashes;
mod decoders;
mod dishonest_relays;
mod disk_faults;
mod false_claims;
mod fixture;
mod hints;
mod late_peers;
mod losses;
mod recovery;
mod repair;
mod repair_times;
mod retirement;
mod store;
mod survival;
mod token_reuse;
mod tombstones;
mod turns;
