//! The service on a single sequencer, through the real client and TLS, and the validator's data directory.

mod api;
mod committee;
mod data_directory;
mod key_recovery;
mod recovery;
mod restart;
mod revocations;
mod uplinks;

use gullwing_protocol::directory::{NodeDescriptor, OnionKey};
use gullwing_protocol::genesis::{
    FoundingRelay, Genesis, GenesisPlan, GroupKey, Parameters, ValidatorEntry, build_genesis,
};
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::Calendar;
use gullwing_transport::host::Host;

/// Returns a port on a loopback address that no other test uses.
fn allocate_address() -> String {
    let host = std::net::Ipv4Addr::new(127, 2, rand::random(), rand::random_range(1..255));
    std::net::TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string()
}

fn derive_test_account() -> AccountId {
    AccountId(SigningKey::from_seed(&[7; 32]).public_key())
}

/// Returns a genesis whose relays never run.
fn build_test_genesis(group_key: GroupKey, validators: Vec<ValidatorEntry>) -> Genesis {
    let timestamp = Host::default().clock.now();
    let relays = (100..124).map(|index| FoundingRelay {
        node: NodeDescriptor { id: NodeId([index; 32]), onion_key: OnionKey([index; 32]), address: allocate_address() },
        operator: AccountId([index; 32]),
    });
    let parameters = Parameters::new(Calendar::new(timestamp, 60_000));
    let plan = GenesisPlan {
        parameters,
        timestamp,
        group_key,
        validators,
        relays: relays.collect(),
        issuers: Vec::new(),
        treasury: 1000,
    };
    build_genesis(plan).unwrap()
}
