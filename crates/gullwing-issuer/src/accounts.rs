//! What each voucher has spent, and what each key has signed and escrowed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::time::{Epoch, Timestamp};

use super::archive::Segment;
use crate::{VoucherId, VoucherTerms};

/// The entries of `spent_counts` for debits whose vouchers are unknown. No secret has either hash.
const LOST_ID: VoucherId = VoucherId([0; 32]);
const WRITTEN_OFF_ID: VoucherId = VoucherId([0xff; 32]);

/// A hash of a blinded token under a secret key, so that a requester cannot search for a collision.
pub(crate) type TokenDigest = u64;

/// Identifies one start of the issuer: its time in seconds, and 4 random bytes. Before release 0.5.0 all were random.
pub(crate) type RunId = [u8; 8];

fn get_start_time(run_id: RunId) -> u32 {
    u32::from_be_bytes(*run_id.first_chunk().expect("an id has 8 bytes"))
}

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
    /// The unspent `token_count` of a revoked voucher is debited, so that the checkpoint covers the revocation.
    Revocation { voucher_id: VoucherId, token_count: u64 },
    /// The issuer has started.
    Start { run_id: RunId },
    /// The ledger holds a checkpoint of the current run, so the escrow of every key is known.
    Confirmation,
    /// The network has admitted the issuer.
    Admission { network_id: NetworkId },
    /// A key's previous generation of digests is durable in its archive, and a new generation starts.
    Rotation { epoch: Epoch },
    /// A [`Self::Revocation`] that these accounts lack, and that an earlier run's checkpoint includes.
    PublishedRevocation { voucher_id: VoucherId, token_count: u64 },
    /// The validators' debit log has a later state of a voucher than these accounts.
    Recovery(VoucherState),
    /// A voucher with an allowance makes its first debit of the calendar's `epoch`.
    AllowanceStart { voucher_id: VoucherId, epoch: Epoch },
    /// The validators' debit log shows that the voucher had spent `spent_count` tokens before its allowance of `epoch`.
    AllowanceRecovery { voucher_id: VoucherId, epoch: Epoch, spent_count: u64 },
}

/// What is known of one voucher. Neither field ever decreases, so two states merge in any order.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoucherState {
    pub(crate) id: VoucherId,
    pub(crate) spent_count: u64,
    pub(crate) is_revoked: bool,
}

/// The totals of one key.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyUsage {
    pub(crate) signed_token_count: u64,
    pub(crate) escrowed_token_count: u64,
}

impl KeyUsage {
    pub(crate) fn count_available_tokens(self) -> u64 {
        self.escrowed_token_count.saturating_sub(self.signed_token_count)
    }

    /// Counts `token_count` tokens that any key may have signed. No key has signed more than its escrow.
    fn add_unassigned_tokens(self, token_count: u64) -> Self {
        Self { signed_token_count: self.signed_token_count + self.count_available_tokens().min(token_count), ..self }
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyAccount {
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
    /// The runs since the last [`Change::Confirmation`], oldest first, each with the number of its debits.
    unconfirmed_runs: Vec<(RunId, u64)>,
    revoked_ids: BTreeSet<VoucherId>,
    pub(crate) network_id: Option<NetworkId>,
    /// Each key's generations of digests that precede its `recent_digests`, oldest first.
    archives: BTreeMap<Epoch, Vec<Arc<Segment>>>,
    /// The epoch of each voucher's last allowance, and its spent count before it. A snapshot has it next.
    #[borsh(skip)]
    pub(crate) allowances: BTreeMap<VoucherId, (Epoch, u64)>,
    /// The recovered and lost debits since the last [`Change::Confirmation`]. They also count against escrow and keys
    /// that these accounts do not have yet. A snapshot has it after `allowances`.
    #[borsh(skip)]
    pub(crate) unassigned_count: u64,
    /// The time in the newest run's id. A snapshot has it last.
    #[borsh(skip)]
    pub(crate) last_start_time: u32,
    /// The sum of `spent_counts`.
    #[borsh(skip)]
    debited_count: u64,
}

/// The layout of [`Accounts`] in version 1 of the journal.
pub(crate) type AccountsV1 = (BTreeMap<VoucherId, u64>, BTreeMap<Epoch, KeyAccount>);

impl From<AccountsV1> for Accounts {
    fn from((spent_counts, keys): AccountsV1) -> Self {
        let mut accounts = Self { spent_counts, keys, ..Self::default() };
        accounts.sum_spent_counts();
        accounts
    }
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

    fn add_current_debits(&mut self, voucher_id: VoucherId, token_count: u64) {
        self.add_debits(voucher_id, token_count);
        if let Some((_, debit_count)) = self.unconfirmed_runs.last_mut() {
            *debit_count = debit_count.saturating_add(token_count);
        }
    }

    fn add_lost_debits(&mut self, voucher_id: VoucherId, token_count: u64) {
        self.add_debits(voucher_id, token_count);
        self.unassigned_count = self.unassigned_count.saturating_add(token_count);
    }

    pub(crate) fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Debit { voucher_id, epoch, digests } => {
                self.add_current_debits(*voucher_id, digests.len() as u64);
                let KeyAccount { usage, recent_digests: [current, _] } = self.keys.entry(*epoch).or_default();
                usage.signed_token_count += digests.len() as u64;
                current.extend(digests);
            }
            Change::Escrow { epoch, token_count } => {
                self.keys.entry(*epoch).or_default().usage.escrowed_token_count = *token_count;
            }
            Change::Expiry { epoch } => drop((self.keys.remove(epoch), self.archives.remove(epoch))),
            Change::Rotation { epoch } => {
                let offset = self.get_archive_length(*epoch);
                let [current, previous] = &mut self.keys.entry(*epoch).or_default().recent_digests;
                let archived = std::mem::replace(previous, std::mem::take(current));
                if !archived.is_empty() {
                    self.archives.entry(*epoch).or_default().push(Arc::new(Segment::new(offset, &archived)));
                }
            }
            Change::Loss { token_count } => self.add_lost_debits(LOST_ID, *token_count),
            Change::PublishedRevocation { voucher_id, token_count } => {
                self.revoked_ids.insert(*voucher_id);
                self.add_lost_debits(*voucher_id, *token_count);
            }
            Change::Recovery(VoucherState { id, spent_count, is_revoked }) => {
                self.revoked_ids.extend(is_revoked.then_some(*id));
                let token_count = spent_count.saturating_sub(self.get_spent_count(id));
                // An earlier start may have recorded these debits as lost. If those were others, the checkpoint shows it.
                let moved_count = token_count.min(self.get_lost_count());
                self.spent_counts.entry(LOST_ID).and_modify(|lost_count| *lost_count -= moved_count);
                self.debited_count -= moved_count;
                self.add_debits(*id, moved_count);
                self.add_lost_debits(*id, token_count - moved_count);
            }
            Change::AllowanceStart { voucher_id, epoch } => {
                self.allowances.insert(*voucher_id, (*epoch, self.get_spent_count(voucher_id)));
            }
            Change::AllowanceRecovery { voucher_id, epoch, spent_count } => {
                self.allowances.insert(*voucher_id, (*epoch, *spent_count));
            }
            Change::WriteOff => {
                let lost_count = self.spent_counts.remove(&LOST_ID).unwrap_or(0);
                self.debited_count -= lost_count;
                self.add_debits(WRITTEN_OFF_ID, lost_count);
            }
            Change::Revocation { voucher_id, token_count } => {
                self.revoked_ids.insert(*voucher_id);
                self.add_current_debits(*voucher_id, *token_count);
            }
            Change::Start { run_id } => {
                self.unconfirmed_runs.push((*run_id, 0));
                self.last_start_time = get_start_time(*run_id);
            }
            Change::Confirmation => {
                self.unconfirmed_runs.clear();
                let token_count = std::mem::take(&mut self.unassigned_count);
                self.keys.values_mut().for_each(|key| key.usage = key.usage.add_unassigned_tokens(token_count));
            }
            Change::Admission { network_id } => self.network_id = Some(*network_id),
        }
    }

    /// Returns what the voucher had spent before its allowance of `epoch`, if that has started.
    pub(crate) fn get_allowance_start(&self, voucher_id: &VoucherId, epoch: Epoch) -> Option<u64> {
        self.allowances.get(voucher_id).filter(|(other, _)| *other == epoch).map(|&(_, spent_count)| spent_count)
    }

    /// Returns the rest of the voucher's allowance for `epoch`, if `terms` have one.
    pub(crate) fn count_allowed_tokens(
        &self,
        voucher_id: &VoucherId,
        terms: &VoucherTerms,
        epoch: Epoch,
    ) -> Option<u64> {
        let start_count = self.get_allowance_start(voucher_id, epoch);
        let drawn_count = start_count.map_or(0, |count| self.get_spent_count(voucher_id).saturating_sub(count));
        Some(terms.daily_token_count?.saturating_sub(drawn_count))
    }

    pub(crate) fn is_revoked(&self, voucher_id: &VoucherId) -> bool {
        self.revoked_ids.contains(voucher_id)
    }

    pub(crate) fn revoked_ids(&self) -> &BTreeSet<VoucherId> {
        &self.revoked_ids
    }

    pub(crate) fn is_run_confirmed(&self) -> bool {
        self.unconfirmed_runs.is_empty()
    }

    /// Orders the recorded runs, whose ids are from before release 0.5.0 and have no time, before every unknown run.
    pub(crate) fn end_untimed_runs(&mut self) {
        self.last_start_time = 0;
        if !self.is_run_confirmed() {
            // `count_debits_through` compares no start time beyond this empty run, whose own is 0.
            self.unconfirmed_runs.push((RunId::default(), 0));
        }
    }

    /// Returns the id of a run that starts at `now`. Its time exceeds that of each run in these accounts.
    pub(crate) fn create_run_id(&self, now: Timestamp, random_bits: u32) -> RunId {
        let start_time = u32::try_from(now.0 / 1000).unwrap_or(u32::MAX).max(self.last_start_time.saturating_add(1));
        (u64::from(start_time) << u32::BITS | u64::from(random_bits)).to_be_bytes()
    }

    /// Returns the number of debits that a checkpoint of the earlier run `run_id` can include: all but those of later
    /// runs. After a restore `run_id` may be unknown, and then the start times order the runs.
    pub(crate) fn count_debits_through(&self, run_id: RunId) -> u64 {
        let is_known = self.unconfirmed_runs.iter().any(|(id, _)| *id == run_id);
        let is_later = |(age, (id, _)): &(usize, &(RunId, u64))| match is_known {
            true => *id != run_id,
            false => *age == 0 || get_start_time(*id) >= get_start_time(run_id),
        };
        let later_runs = self.unconfirmed_runs.iter().rev().enumerate().take_while(is_later).map(|(_, run)| run);
        later_runs.fold(self.debited_count, |count, (_, debit_count)| count.saturating_sub(*debit_count))
    }

    /// Returns the number of tokens that were ever debited.
    pub(crate) fn debited_count(&self) -> u64 {
        self.debited_count
    }

    /// Returns the number of debits that any voucher may have made besides its recorded ones.
    pub(crate) fn get_lost_count(&self) -> u64 {
        self.get_spent_count(&LOST_ID)
    }

    /// Returns the number of debits whose vouchers are known.
    pub(crate) fn count_attributed_debits(&self) -> u64 {
        self.debited_count.saturating_sub(self.get_lost_count()).saturating_sub(self.get_spent_count(&WRITTEN_OFF_ID))
    }

    /// Returns the state of the voucher `id`. That of a reserved id is empty.
    pub(crate) fn get_voucher_state(&self, id: VoucherId) -> VoucherState {
        let spent_count = if [LOST_ID, WRITTEN_OFF_ID].contains(&id) { 0 } else { self.get_spent_count(&id) };
        VoucherState { id, spent_count, is_revoked: self.is_revoked(&id) }
    }

    /// Returns the debited voucher that follows `previous_id` in cyclic order.
    pub(crate) fn find_next_voucher(&self, previous_id: Option<VoucherId>) -> Option<VoucherId> {
        let later_entries = self.spent_counts.range((previous_id.map_or(Unbounded, Excluded), Unbounded));
        later_entries.chain(&self.spent_counts).next().map(|(id, _)| *id)
    }

    pub(crate) fn get_spent_count(&self, voucher_id: &VoucherId) -> u64 {
        self.spent_counts.get(voucher_id).copied().unwrap_or(0)
    }

    /// Returns the current and the previous generation of the digests of the key of `epoch`.
    pub(crate) fn get_recent_digests(&self, epoch: Epoch) -> Option<&[BTreeSet<TokenDigest>; 2]> {
        self.keys.get(&epoch).map(|key| &key.recent_digests)
    }

    pub(crate) fn get_segments(&self, epoch: Epoch) -> &[Arc<Segment>] {
        self.archives.get(&epoch).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn get_archive_length(&self, epoch: Epoch) -> u64 {
        self.get_segments(epoch).last().map_or(0, |segment| segment.end_offset)
    }

    /// Returns whether `digest` is in a recent generation. [`Self::get_segments`] has the earlier ones.
    pub(crate) fn is_debited(&self, epoch: Epoch, digest: TokenDigest) -> bool {
        self.keys.get(&epoch).is_some_and(|key| key.recent_digests.iter().any(|digests| digests.contains(&digest)))
    }

    pub(crate) fn get_usage(&self, epoch: Epoch) -> KeyUsage {
        self.keys.get(&epoch).map(|key| key.usage.add_unassigned_tokens(self.unassigned_count)).unwrap_or_default()
    }

    pub(crate) fn list_usage(&self) -> BTreeMap<Epoch, KeyUsage> {
        self.keys.keys().map(|&epoch| (epoch, self.get_usage(epoch))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_debits(accounts: &mut Accounts, digests: std::ops::Range<u64>) {
        let (voucher_id, digests) = (VoucherId([1; 32]), digests.collect());
        accounts.apply_change(&Change::Debit { voucher_id, epoch: Epoch(0), digests });
    }

    #[test]
    fn compares_a_checkpoint_only_with_the_debits_of_its_own_and_earlier_runs() {
        let accounts = &mut Accounts::default();
        for (run_number, digests) in [(1, 0..1), (2, 10..20), (3, 100..200)] {
            accounts.apply_change(&Change::Start { run_id: [run_number; 8] });
            record_debits(accounts, digests);
            if run_number == 1 {
                accounts.apply_change(&Change::Confirmation);
            }
        }
        let counts = [0, 1, 2, 3, 9].map(|run_number| accounts.count_debits_through([run_number; 8]));
        assert_eq!(counts, [1, 1, 11, 111, 11]);
    }

    #[test]
    fn orders_a_run_after_its_predecessor_although_the_clock_steps_back() {
        let accounts = &mut Accounts::default();
        let run_ids = [9_000, 5_000, 1_000].map(|time| {
            let run_id = accounts.create_run_id(Timestamp(time), 0);
            accounts.apply_change(&Change::Start { run_id });
            run_id
        });
        assert_eq!(run_ids.map(get_start_time), [9, 10, 11]);
    }
}
