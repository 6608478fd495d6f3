//! What each voucher has spent, and what each key has signed and escrowed.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;
use serde::Serialize;

use crate::VoucherId;

/// A retry is free while its token is among the last one to two generations of its key. A full generation
/// takes about 60 MB.
const RETRY_GENERATION_SIZE: usize = 1 << 22;

/// The entries of `spent_counts` for debits whose vouchers are unknown. No secret has either hash.
const LOST_ID: VoucherId = VoucherId([0; 32]);
const WRITTEN_OFF_ID: VoucherId = VoucherId([0xff; 32]);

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
    /// The ledger's checkpoint shows `token_count` debits that these accounts lack.
    Loss { token_count: u64 },
    /// The sponsor accepts that vouchers draw the lost debits again.
    WriteOff,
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
#[borsh(init = sum_spent_counts)]
pub(crate) struct Accounts {
    spent_counts: BTreeMap<VoucherId, u64>,
    keys: BTreeMap<Epoch, KeyAccount>,
    /// The sum of `spent_counts`.
    #[borsh(skip)]
    debited_count: u64,
}

impl Accounts {
    fn sum_spent_counts(&mut self) {
        self.debited_count = self.spent_counts.values().copied().fold(0, u64::saturating_add);
    }

    fn add_debits(&mut self, voucher_id: VoucherId, token_count: u64) {
        for count in [self.spent_counts.entry(voucher_id).or_default(), &mut self.debited_count] {
            *count = count.saturating_add(token_count);
        }
    }

    pub(crate) fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Debit { voucher_id, epoch, digests } => {
                self.add_debits(*voucher_id, digests.len() as u64);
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
            Change::Loss { token_count } => {
                self.add_debits(LOST_ID, *token_count);
                // Any key may have signed them.
                for KeyAccount { usage, .. } in self.keys.values_mut() {
                    usage.signed_token_count += usage.count_available_tokens().min(*token_count);
                }
            }
            Change::WriteOff => {
                let lost_count = self.spent_counts.remove(&LOST_ID).unwrap_or(0);
                self.debited_count -= lost_count;
                self.add_debits(WRITTEN_OFF_ID, lost_count);
            }
        }
    }

    /// Returns the number of tokens that were ever debited.
    pub(crate) fn debited_count(&self) -> u64 {
        self.debited_count
    }

    /// Returns the number of debits that any voucher may have made besides its recorded ones.
    pub(crate) fn get_lost_count(&self) -> u64 {
        self.get_spent_count(&LOST_ID)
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
