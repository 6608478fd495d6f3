//! The messages of a key generation. The first byte selects a round, and the others are XORed into one founder's
//! message of that round and extend it. The messages are random, so the fuzzer could not supply whole ones.

use std::collections::BTreeMap;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use gullwing_consensus::{RoundExchange, ValidatorKey, generate_key_share};
use gullwing_protocol::signature::SigningKey;
use tokio::sync::mpsc;

use crate::run_future;

const ROUND_COUNT: u8 = 4;
const IDENTITY_SEEDS: [[u8; 32]; 2] = [[1; 32], [2; 32]];

type Messages = BTreeMap<ValidatorKey, Bytes>;

struct Exchange<'a> {
    sender: mpsc::UnboundedSender<Bytes>,
    receiver: mpsc::UnboundedReceiver<Bytes>,
    /// The round and the mask of the change.
    change: Option<(usize, &'a [u8])>,
    sent_lengths: &'a mut Vec<usize>,
}

#[async_trait]
impl RoundExchange for Exchange<'_> {
    async fn exchange_messages(&mut self, mut outgoing: Messages) -> io::Result<Messages> {
        let (peer, message) = outgoing.pop_first().unwrap();
        let mut message = Vec::from(message);
        if let Some((_, mask)) = self.change.filter(|(round, _)| *round == self.sent_lengths.len()) {
            message.resize(message.len().max(mask.len()), 0);
            message.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
        self.sent_lengths.push(message.len());
        self.sender.send(message.into()).map_err(io::Error::other)?;
        Ok([(peer, self.receiver.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?)].into())
    }
}

async fn generate_group_key(identity_seed: [u8; 32], mut exchange: Exchange<'_>) -> Option<[u8; 96]> {
    let committee = IDENTITY_SEEDS.map(|seed| SigningKey::from_seed(&seed).public_key());
    Some(generate_key_share(&identity_seed, &committee, &mut exchange).await.ok()?.get_group_key())
}

/// Returns both founders' results, and the length of the first one's message in each round.
fn run_key_generation(change: Option<(usize, &[u8])>) -> ([Option<[u8; 96]>; 2], Vec<usize>) {
    let (forward, backward) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let mut sent_lengths = Vec::new();
    let group_keys = run_future(futures::future::join(
        generate_group_key(
            IDENTITY_SEEDS[0],
            Exchange { sender: forward.0, receiver: backward.1, change, sent_lengths: &mut sent_lengths },
        ),
        generate_group_key(
            IDENTITY_SEEDS[1],
            Exchange { sender: backward.0, receiver: forward.1, change: None, sent_lengths: &mut Vec::new() },
        ),
    ));
    (group_keys.into(), sent_lengths)
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let Some((round, mask)) = bytes.split_first() else { return false };
    let ([first_key, second_key], _) = run_key_generation(Some(((round % ROUND_COUNT).into(), mask)));
    assert!(second_key.is_none() || second_key == first_key, "the honest founder accepted another group key");
    second_key.is_some()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    (0..).zip(run_key_generation(None).1).map(|(round, length)| [vec![round], vec![0; length]].concat()).collect()
}
