//! Runs the service as a committee of one, without threads, sockets or files, for deterministic simulation.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use gullwing_consensus::{Application as _, Committee, KeyShare, Status, ThresholdSignature, sign_with_shares};
use gullwing_protocol::genesis::GroupKey;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;

use crate::startup::start_service;
use crate::{ServiceInputs, ValidatorError};

/// A whole group key.
#[derive(Debug, Clone)]
pub struct SoloKey(KeyShare);

impl SoloKey {
    /// Generates a key.
    pub fn generate(rng: &mut StdRng) -> Self {
        Self(KeyShare::derive_for_single_validator(rng.random()))
    }

    /// Returns the key for the genesis.
    pub fn get_group_key(&self) -> GroupKey {
        GroupKey(self.0.get_group_key())
    }
}

#[async_trait]
impl Committee for SoloKey {
    async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature {
        sign_with_shares(std::slice::from_ref(&self.0), message).expect("one share is a quorum of one")
    }

    fn broadcast_message(&self, _: Bytes) {}

    fn get_status(&self) -> Status {
        Status { is_voting: true, ..Status::default() }
    }
}

/// Finalizes each block as it is built. Clones share the chain, which outlives each [`Sequencer::run`].
#[derive(Debug, Clone)]
pub struct Sequencer {
    key: Arc<SoloKey>,
    payloads: Arc<Mutex<Vec<Bytes>>>,
}

impl Sequencer {
    /// Returns a sequencer with an empty chain.
    pub fn new(key: SoloKey) -> Self {
        Self { key: Arc::new(key), payloads: Arc::default() }
    }

    /// Replays the chain and extends it until the future is dropped. The genesis must list `inputs.identity` as its
    /// only validator.
    pub async fn run(&self, inputs: ServiceInputs) -> Result<(), ValidatorError> {
        let max_block_delay = Duration::from_millis(inputs.genesis.parameters.directory_interval_ms / 4);
        let (service, _tasks) = start_service(inputs, self.key.clone(), max_block_delay, Default::default()).await?;
        let mut parent = Bytes::new();
        let mut height = 0;
        loop {
            let stored_payload = self.payloads.lock().get(height).cloned();
            parent = match stored_payload {
                Some(payload) => payload,
                None => {
                    let payload = service.build_payload(&[parent]).await;
                    self.payloads.lock().push(payload.clone());
                    payload
                }
            };
            height += 1;
            service.apply_block(height as u64, &parent).await;
        }
    }
}
