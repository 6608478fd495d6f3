//! The network of the unit tests.

use gullwing_protocol::directory::{NodeDescriptor, OnionKey};
use gullwing_protocol::genesis::{FoundingRelay, Genesis, GenesisPlan, GroupKey, Parameters, build_genesis};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::{Calendar, Timestamp};

pub(crate) fn build_test_genesis() -> Genesis {
    let relays = (0..24).map(|index| FoundingRelay {
        node: NodeDescriptor {
            id: NodeId([index; 32]),
            onion_key: OnionKey([index; 32]),
            address: "relay.invalid:1".to_owned(),
        },
        operator: AccountId([index; 32]),
    });
    let plan = GenesisPlan {
        parameters: Parameters::new(Calendar::new(Timestamp(0), 60_000)),
        timestamp: Timestamp(0),
        group_key: GroupKey([0; 96]),
        validators: Vec::new(),
        relays: relays.collect(),
        issuers: Vec::new(),
        treasury: 0,
    };
    build_genesis(plan).unwrap()
}
