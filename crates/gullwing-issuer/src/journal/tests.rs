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

fn record_debits(journal: &Journal, digests: impl IntoIterator<Item = u64>) {
    let digests = digests.into_iter().collect();
    journal.lock_state().record_change(Change::Debit { voucher_id: VOUCHER_ID, epoch: Epoch(3), digests });
}

fn count_new_digests(journal: &Journal, digests: impl IntoIterator<Item = u64>) -> usize {
    let mut digests = digests.into_iter().collect();
    drop(journal.remove_debited_digests(Epoch(3), &mut digests));
    digests.len()
}

#[tokio::test]
async fn recognizes_a_retry_after_two_generations_of_other_tokens() {
    let (disk, size) = (Arc::new(MemoryDisk::default()), RETRY_GENERATION_SIZE as u64);
    let journal = Journal::open(disk.clone()).unwrap();
    for digests in [0..size, size..2 * size, 2 * size..2 * size + 1] {
        record_debits(&journal, digests);
        journal.rotate_full_generations().await.unwrap();
    }
    assert!(!journal.lock_state().accounts().is_debited(Epoch(3), 0), "the first generation is still in memory");
    assert_eq!(count_new_digests(&journal, [0, size - 1, size, 2 * size]), 0, "a late retry is debited again");
    assert_eq!(count_new_digests(&journal, [2 * size + 1]), 1);
    journal.remove_key(Epoch(3)).unwrap();
    assert_eq!(disk.list_files().unwrap(), [FILE_NAME]);
}

#[tokio::test(start_paused = true)]
async fn committed_digests_survive_interrupted_rotations() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut disk, mut committed_digests) = (Arc::new(MemoryDisk::default()), Vec::new());
        for _ in 0..12 {
            disk.set_sync_latency(Duration::from_millis(10));
            let journal = Journal::open(disk.clone()).unwrap();
            assert_eq!(count_new_digests(&journal, committed_digests.clone()), 0, "seed={seed}");
            for _ in 0..3 {
                let digests: Vec<u64> = (0..rng.random_range(1..700)).map(|_| rng.random()).collect();
                assert_eq!(count_new_digests(&journal, digests.clone()), digests.len(), "seed={seed}");
                record_debits(&journal, digests.clone());
                if rng.random_bool(0.7) && journal.commit_changes().await.is_ok() {
                    committed_digests.extend(digests);
                }
                disk.set_capacity(rng.random_bool(0.1).then_some(0));
                disk.fail_next_syncs(rng.random_bool(0.1).into());
                let rotation_timeout = Duration::from_millis(rng.random_range(0..80));
                timeout(rotation_timeout, journal.rotate_generation(Epoch(3))).await.ok();
            }
            disk = Arc::new(disk.copy_after_power_loss(&mut rng));
        }
        assert!(Journal::open(disk).unwrap().lock_state().accounts().get_segments(Epoch(3)).len() > 1, "seed={seed}");
    }
}

#[tokio::test]
async fn a_lost_archive_costs_only_its_own_digests() {
    let disk = Arc::new(MemoryDisk::default());
    let journal = Journal::open(disk.clone()).unwrap();
    for digest in 1..=4 {
        record_debit(&journal, digest);
        journal.rotate_generation(Epoch(3)).await.unwrap();
        if digest == 2 {
            disk.remove_file(&archive::get_file_name(Epoch(3))).unwrap();
        }
    }
    assert_eq!([1, 2, 3, 4, 5].map(|digest| count_new_digests(&journal, [digest])), [1, 0, 0, 0, 1]);
}

#[test]
fn opens_the_sample_file_and_rejects_a_newer_version() {
    let accounts = decode_file(SAMPLE_FILE).unwrap();
    assert_eq!(accounts.get_spent_count(&VOUCHER_ID), 3);
    assert_eq!(accounts.debited_count(), 3);
    assert_eq!([0, 1, 2, 3].map(|digest| accounts.is_debited(Epoch(3), digest)), [true, true, true, false]);
    let mut bytes = SAMPLE_FILE.to_vec();
    bytes[MAGIC.len()] = 5;
    assert!(decode_file(&bytes).err().unwrap().to_string().contains("format version 5"));
}

#[test]
fn opens_a_version_2_file() {
    let accounts = decode_file(include_bytes!("accounts-v2.bin")).unwrap();
    assert_eq!((accounts.debited_count(), accounts.revoked_ids().len()), (1_032, 1));
}

/// Release 0.4.0 wrote the file, with random run ids.
#[test]
fn opens_a_version_3_file() {
    let accounts = decode_file(include_bytes!("accounts-v3.bin")).unwrap();
    let id = "47aa251e168bb04c3e7f6d0eaefc51cc49b31dacafaac171459e1fae6db0dee7".parse().unwrap();
    assert_eq!((accounts.get_spent_count(&id), accounts.unassigned_count, accounts.last_start_time), (200, 0, 0));
}

#[tokio::test]
async fn orders_the_unconfirmed_runs_of_a_version_3_file_before_any_unknown_run() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..50 {
        let mut accounts = Accounts::default();
        for digest in 0..2 {
            accounts.apply_change(&Change::Start { run_id: rng.random() });
            accounts.apply_change(&Change::Debit { voucher_id: VOUCHER_ID, epoch: Epoch(3), digests: [digest].into() });
        }
        let bytes = [encode_value(&(MAGIC, 3_u32)), encode_frame(&(&accounts, &accounts.allowances))].concat();
        let disk = Arc::new(MemoryDisk::default());
        replace_file(&*disk, FILE_NAME, &bytes).await.unwrap();
        // The second start reads version 4.
        for digest in 2..4 {
            let journal = Journal::open(disk.clone()).unwrap();
            journal.lock_state().record_change(Change::Start { run_id: [0xff, 0xff, 0xff, digest, 0, 0, 0, 0] });
            record_debit(&journal, digest.into());
            journal.commit_changes().await.unwrap();
            assert_eq!(journal.lock_state().accounts().count_debits_through(rng.random()), 2);
        }
    }
}

#[tokio::test]
async fn charges_lost_debits_to_escrow_that_is_recorded_after_a_restart_but_before_the_confirmation() {
    let disk = Arc::new(MemoryDisk::default());
    let escrow = |token_count| Change::Escrow { epoch: Epoch(3), token_count };
    let changes = [escrow(10), Change::Loss { token_count: 90 }, escrow(70), Change::Confirmation, escrow(200)];
    for (change, expected_count) in changes.into_iter().zip([0, 10, 70, 70, 70]) {
        let journal = Journal::open(disk.clone()).unwrap();
        journal.lock_state().record_change(change);
        journal.commit_changes().await.unwrap();
        assert_eq!(journal.lock_state().accounts().get_usage(Epoch(3)).signed_token_count, expected_count);
    }
}

proptest! {
    #[test]
    fn never_applies_a_damaged_frame(offset in 0..SAMPLE_FILE.len(), difference in 1u8..) {
        let mut bytes = SAMPLE_FILE.to_vec();
        bytes[offset] ^= difference;
        prop_assert!(decode_file(&bytes).ok().is_none_or(|accounts| accounts.get_spent_count(&VOUCHER_ID) < 3));
    }
}

#[test]
fn leaves_a_header_that_the_first_release_refuses_at_its_journal_path() {
    let directory = tempfile::tempdir().unwrap();
    let [former_path, path] = ["state/accounts", "vouchers/accounts"].map(|name| directory.path().join(name));
    let open_disk = || crate::data_directory::open_journal_disk(directory.path()).unwrap();
    // The second start must not take the header for a journal.
    for _ in 0..2 {
        open_disk();
        assert_eq!(std::fs::read(&former_path).unwrap(), b"GWISSUER\x02\0\0\0");
        assert!(!path.exists());
    }
    for content in [SAMPLE_FILE, b"the journal of a later start of 0.1.0"] {
        std::fs::write(&former_path, content).unwrap();
        open_disk();
        assert_eq!(std::fs::read(&former_path).unwrap(), b"GWISSUER\x02\0\0\0");
        assert_eq!(std::fs::read(&path).unwrap(), SAMPLE_FILE);
    }
}
