use gullwing_protocol::time::Epoch;
use gullwing_runtime::memory_disk::MemoryDisk;
use proptest::prelude::{prop_assert, proptest};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Duration, timeout};

use super::*;
use crate::VoucherId;

const VOUCHER_ID: VoucherId = VoucherId([1; 32]);
/// A snapshot with one debit, and two frames with one debit each.
const SAMPLE_FILE: &[u8] = include_bytes!("accounts-v1.bin");

fn record_debit(journal: &Journal, digest: u64) {
    journal.lock_state().record_change(Change::Debit {
        voucher_id: VOUCHER_ID,
        epoch: Epoch(3),
        digests: [digest].into(),
    });
}

fn get_spent_count(journal: &Journal) -> u64 {
    journal.lock_state().accounts().get_spent_count(&VOUCHER_ID)
}

#[tokio::test(start_paused = true)]
async fn committed_debits_survive_cancellation_disk_errors_and_power_loss() {
    let mut rng = StdRng::seed_from_u64(1);
    let (mut disk, mut committed_count) = (Arc::new(MemoryDisk::default()), 0);
    disk.set_sync_latency(Duration::from_millis(10));
    for _ in 0..300 {
        let journal = Journal::open(disk.clone()).unwrap();
        assert!(get_spent_count(&journal) >= committed_count);
        for _ in 0..rng.random_range(1..8) {
            disk.set_capacity(rng.random_bool(0.2).then_some(0));
            disk.fail_next_syncs(rng.random_bool(0.1).into());
            record_debit(&journal, rng.random());
            if let Ok(Ok(())) = timeout(Duration::from_millis(rng.random_range(0..40)), journal.commit_changes()).await
            {
                committed_count = get_spent_count(&journal);
            }
        }
        disk = Arc::new(disk.copy_after_power_loss(&mut rng));
    }
    assert!(committed_count > 300);
}

#[test]
fn opens_the_sample_file_and_rejects_a_newer_version() {
    let accounts = decode_file(SAMPLE_FILE).unwrap();
    assert_eq!(accounts.get_spent_count(&VOUCHER_ID), 3);
    assert_eq!(accounts.debited_count(), 3);
    assert_eq!([0, 1, 2, 3].map(|digest| accounts.is_debited(Epoch(3), digest)), [true, true, true, false]);
    let mut bytes = SAMPLE_FILE.to_vec();
    bytes[MAGIC.len()] = 3;
    assert!(decode_file(&bytes).err().unwrap().to_string().contains("format version 3"));
}

proptest! {
    #[test]
    fn never_applies_a_damaged_frame(offset in 0..SAMPLE_FILE.len(), difference in 1u8..) {
        let mut bytes = SAMPLE_FILE.to_vec();
        bytes[offset] ^= difference;
        prop_assert!(decode_file(&bytes).ok().is_none_or(|accounts| accounts.get_spent_count(&VOUCHER_ID) < 3));
    }
}
