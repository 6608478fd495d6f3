//! The key generation over in-memory channels.

use std::collections::BTreeMap;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography::{Signer as _, ed25519};
use gullwing_consensus::{
    KeyGenerationError, KeyShare, RoundExchange, ValidatorKey, generate_key_share, sign_with_shares,
};
use tokio::sync::mpsc;

pub const VALIDATOR_COUNT: usize = 4;
const ROUND_COUNT: usize = 4;

pub fn get_identity_seed(index: usize) -> [u8; 32] {
    [index as u8; 32]
}

pub fn get_validator_key(index: usize) -> ValidatorKey {
    let identity = ed25519::PrivateKey::decode(Copying(&get_identity_seed(index))).unwrap();
    identity.public_key().as_ref().try_into().unwrap()
}

#[derive(Default)]
struct MemoryExchange {
    senders: BTreeMap<ValidatorKey, mpsc::UnboundedSender<Bytes>>,
    receivers: BTreeMap<ValidatorKey, mpsc::UnboundedReceiver<Bytes>>,
    round: usize,
    /// The round in which the last byte of each outgoing message is changed.
    corrupted_round: Option<usize>,
}

#[async_trait]
impl RoundExchange for MemoryExchange {
    async fn exchange_messages(
        &mut self,
        outgoing: BTreeMap<ValidatorKey, Bytes>,
    ) -> io::Result<BTreeMap<ValidatorKey, Bytes>> {
        for (peer, message) in outgoing {
            let mut message = message.to_vec();
            *message.last_mut().unwrap() ^= u8::from(self.corrupted_round == Some(self.round));
            let _ = self.senders[&peer].send(message.into());
        }
        self.round += 1;
        let mut incoming = BTreeMap::new();
        for (peer, receiver) in &mut self.receivers {
            incoming.insert(*peer, receiver.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?);
        }
        Ok(incoming)
    }
}

/// Returns each validator's result. Validator 0 corrupts its messages of `corrupted_round`.
async fn run_key_generation(corrupted_round: Option<usize>) -> Vec<Result<KeyShare, KeyGenerationError>> {
    let keys: &Vec<_> = &(0..VALIDATOR_COUNT).map(get_validator_key).collect();
    let mut exchanges: [MemoryExchange; VALIDATOR_COUNT] = Default::default();
    exchanges[0].corrupted_round = corrupted_round;
    for source in 0..VALIDATOR_COUNT {
        for target in (0..VALIDATOR_COUNT).filter(|target| *target != source) {
            let (sender, receiver) = mpsc::unbounded_channel();
            exchanges[source].senders.insert(keys[target], sender);
            exchanges[target].receivers.insert(keys[source], receiver);
        }
    }
    let runs = exchanges.into_iter().enumerate().map(|(index, mut exchange)| async move {
        generate_key_share(&get_identity_seed(index), keys, &mut exchange).await
    });
    futures::future::join_all(runs).await
}

pub async fn generate_key_shares() -> Vec<KeyShare> {
    run_key_generation(None).await.into_iter().map(Result::unwrap).collect()
}

#[tokio::test]
async fn any_three_of_four_shares_make_the_same_signature_and_two_make_none() {
    let shares = generate_key_shares().await;
    assert!(shares.iter().all(|share| share.get_group_key() == shares[0].get_group_key()));
    let signature = sign_with_shares(&shares[..3], [1; 32]).unwrap();
    assert_eq!(sign_with_shares(&shares[1..], [1; 32]), Some(signature));
    assert_eq!(sign_with_shares(&shares[..2], [1; 32]), None);
}

#[tokio::test]
async fn aborts_on_a_corrupt_message_in_any_round() {
    for round in 0..ROUND_COUNT {
        for result in &run_key_generation(Some(round)).await[1..] {
            assert!(matches!(result, Err(KeyGenerationError::Message { .. })), "round {round}: {result:?}");
        }
    }
}

#[test]
fn rejects_a_damaged_or_newer_key_share_file() {
    let share = KeyShare::derive_for_single_validator([1; 32]);
    let mut bytes = share.encode_file();
    assert_eq!(KeyShare::decode_file(&bytes).unwrap().get_group_key(), share.get_group_key());
    *bytes.last_mut().unwrap() ^= 1;
    assert!(KeyShare::decode_file(&bytes).unwrap_err().to_string().contains("does not match"));
    assert!(KeyShare::decode_file(b"gullwing-key-share-v3:").unwrap_err().to_string().contains("unsupported"));
}
