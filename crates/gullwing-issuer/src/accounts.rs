//! What each voucher has spent, and what each key has signed and escrowed.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;
use serde::Serialize;

use crate::VoucherId;

/// A retry is free while its token is among the last one to two generations of its key. A full generation
/// takes about 60 MB.
const RETRY_GENERATION_SIZE: usize = 1 << 22;

/// A hash of a blinded token under a secret key, so that a requester cannot search for a collision.
pub(crate) type TokenDigest = u64;

/// One change of the [`Accounts`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    /// A voucher paid for tokens that had not been signed before.
    Debit { voucher_id: VoucherId, epoch: Epoch, digests: BTreeSet<TokenDigest> },
    /// The ledger holds escrow for `token_count` tokens of a key.
    Escrow { epoch: Epoch, token_count: u64 },
    /// A key's tokens have expired.
    Expiry { epoch: Epoch },
}

/// The totals of one key.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize, Serialize)]
pub(crate) struct KeyUsage {
    pub(crate) signed_token_count: u64,
    pub(crate) escrowed_token_count: u64,
}

impl KeyUsage {
    pub(crate) fn count_available_tokens(self) -> u64 {
        self.escrowed_token_count.saturating_sub(self.signed_token_count)
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct KeyAccount {
    usage: KeyUsage,
    /// The current and the previous generation.
    recent_digests: [BTreeSet<TokenDigest>; 2],
}

/// The issuer's durable state.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts {
    spent_counts: BTreeMap<VoucherId, u64>,
    keys: BTreeMap<Epoch, KeyAccount>,
}

impl Accounts {
    pub(crate) fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Debit { voucher_id, epoch, digests } => {
                *self.spent_counts.entry(*voucher_id).or_default() += digests.len() as u64;
                let KeyAccount { usage, recent_digests: [current, previous] } = self.keys.entry(*epoch).or_default();
                usage.signed_token_count += digests.len() as u64;
                if current.len() >= RETRY_GENERATION_SIZE {
                    *previous = std::mem::take(current);
                }
                current.extend(digests);
            }
            Change::Escrow { epoch, token_count } => {
                self.keys.entry(*epoch).or_default().usage.escrowed_token_count = *token_count;
            }
            Change::Expiry { epoch } => drop(self.keys.remove(epoch)),
        }
    }

    pub(crate) fn get_spent_count(&self, voucher_id: &VoucherId) -> u64 {
        self.spent_counts.get(voucher_id).copied().unwrap_or(0)
    }

    pub(crate) fn is_debited(&self, epoch: Epoch, digest: TokenDigest) -> bool {
        self.keys.get(&epoch).is_some_and(|key| key.recent_digests.iter().any(|digests| digests.contains(&digest)))
    }

    pub(crate) fn get_usage(&self, epoch: Epoch) -> KeyUsage {
        self.keys.get(&epoch).map(|key| key.usage).unwrap_or_default()
    }

    pub(crate) fn list_usage(&self) -> BTreeMap<Epoch, KeyUsage> {
        self.keys.iter().map(|(epoch, key)| (*epoch, key.usage)).collect()
    }
}
