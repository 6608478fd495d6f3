//! What one validator sends to another's service: a block's payload, or a gossip message.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use gullwing_consensus::Application as _;
use gullwing_ledger::executor::SerialExecutor;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::SigningKey;
use gullwing_testnet::clock::WorldClock;
use gullwing_validator::SoloKey;

use crate::environment::OfflineNetwork;
use crate::reachability::ProbeInputs;
use crate::samples::{GENESIS, read_sample_file};
use crate::service::{Gossip, ServiceInputs};
use crate::startup::start_service;
use crate::{create_rng, decode_canonical, run_future};

static GROUP_KEY: LazyLock<Arc<SoloKey>> = LazyLock::new(|| Arc::new(SoloKey::generate(&mut create_rng())));

pub(super) fn check_input(bytes: &[u8]) -> bool {
    run_future(async {
        let inputs = ServiceInputs {
            genesis: Arc::new(GENESIS.clone()),
            identity: SigningKey::from_seed(&[1; 32]),
            listen_address: String::new(),
            clock: Arc::new(WorldClock::new(GENESIS.directory.timestamp)),
            network: Arc::new(OfflineNetwork),
            probes: ProbeInputs { resolver: None, client_network: Arc::new(OfflineNetwork), seed: [0; 32] },
            executor: Arc::new(SerialExecutor),
        };
        let (service, mut tasks) =
            start_service(inputs, GROUP_KEY.clone(), Duration::from_secs(1), Default::default()).await.unwrap();
        let message = Bytes::copy_from_slice(bytes);
        service.handle_message(message.clone());
        let is_payload = service.verify_payload(&Bytes::new(), &message).await;
        if is_payload {
            service.apply_block(1, &message).await;
        }
        let parent = if is_payload { message } else { Bytes::new() };
        let successor = service.build_payload(std::slice::from_ref(&parent)).await;
        assert!(service.verify_payload(&parent, &successor).await, "the chain cannot continue");
        assert!(tasks.try_join_next().is_none(), "a task of the service has ended");
        decode_canonical::<Gossip>(bytes).is_some() || is_payload
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let transaction = read_sample_file("gullwing-ledger/tests/fixtures/audit-transaction-v1.bin");
    vec![
        encode_value(&Gossip::Backlog),
        encode_value(&Gossip::Transaction(borsh::from_slice(&transaction).unwrap())),
        encode_value(&(GENESIS.directory.timestamp, vec![transaction, vec![0]])),
    ]
}
