use std::path::{Path, PathBuf};

use futures::FutureExt as _;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_relay::store::{
    Grant, Inventory, KeyRange, PutOutcome, Replica as _, SlotStore, Store as _, StoreError, TokenPrefix,
    list_stored_tokens,
};
use gullwing_runtime::disk::{Disk as _, read_file};
use gullwing_runtime::memory_disk::MemoryDisk;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use crate::fixture::*;

const SAMPLE_GRANT: Grant = Grant { operator_tag: [1, 2, 3], index: 4 };
const INDEX_FILE_NAME: &str = "fragments-v3.index";

fn get_sample_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/storage/store-v1")
}

/// Returns a disk with the checked-in sample of format version 1.
pub fn load_sample_disk() -> MemoryDisk {
    let disk = MemoryDisk::default();
    for entry in std::fs::read_dir(get_sample_directory()).unwrap().map(Result::unwrap) {
        let file = disk.open_file(entry.file_name().to_str().unwrap()).unwrap();
        file.write_all_at(&std::fs::read(entry.path()).unwrap(), 0).unwrap();
    }
    disk
}

#[tokio::test]
#[ignore = "writes the sample; run it once for each new format version"]
async fn write_format_sample() {
    let envelopes = seal_envelopes(1, 3);
    let (disk, store) = create_store(&envelopes).await;
    store.set_grants(GROUP, envelopes[2].get_key(), &[SAMPLE_GRANT]).unwrap();
    envelopes[0].acknowledge_at(&store).unwrap();
    store.flush_receipts(&get_issuer_key_id()).await.unwrap();
    envelopes[1].acknowledge_at(&store).unwrap();
    store.initialize_intact_epoch(Epoch(0));
    store.run_maintenance(GENESIS.parameters.calendar.get_put_cutoff(EPOCH)).await.unwrap();
    std::fs::create_dir(get_sample_directory()).unwrap();
    for (name, mut content) in disk.read_files() {
        content.truncate(64 + 5 * 1344);
        std::fs::write(get_sample_directory().join(name), content).unwrap();
    }
}

#[tokio::test]
async fn opens_the_sample_of_format_version_1() {
    let store = open_store(&load_sample_disk()).await;
    let statistics = store.get_statistics();
    assert_eq!(
        [
            statistics.fragment_count,
            statistics.tombstone_count,
            statistics.receipt_count,
            statistics.damaged_record_count
        ],
        [1, 2, 2, 0]
    );
    let key = store.list_fragments(GROUP, KeyRange::ALL, 1)[0].key;
    let held = store.read_held_fragment(GROUP, key).unwrap().unwrap();
    assert_eq!(held.grants, [SAMPLE_GRANT]);
    assert!(read_mailbox(&store, &held.fragment.manifest.private.address).is_final);
    let record_count = store.flush_receipts(&get_issuer_key_id()).await.unwrap();
    let receipts = store.read_receipts(&get_issuer_key_id(), 0..record_count).unwrap();
    assert_eq!(receipts.len(), 2);
    // The sample's tombstones name only tokens, and still keep their own envelopes deleted.
    for (_, receipt) in receipts {
        let mut fragment = held.fragment.clone();
        fragment.manifest.public = receipt.manifest;
        assert_eq!(store.put_repaired_fragment(&fragment).unwrap(), PutOutcome::AlreadyDeleted);
    }
}

#[tokio::test]
async fn raises_the_format_version_so_that_earlier_releases_refuse_the_store() {
    for version in [1, 2] {
        let disk = load_sample_disk();
        assert_eq!(disk.read_files()["fragments.slots"][12], 1);
        let header = build_header(&disk, "fragments.slots", version);
        disk.open_file("fragments.slots").unwrap().write_all_at(&header, 0).unwrap();
        let store = open_limited_store(&disk, 1 << 30).await.unwrap();
        assert_eq!(disk.read_files()["fragments.slots"][12], 3, "version={version}");
        assert_eq!(store.list_fragments(GROUP, KeyRange::ALL, 2).len(), 1, "version={version}");
    }
}

/// Returns the header of the file `name` with another format `version`.
fn build_header(disk: &MemoryDisk, name: &str, version: u8) -> Vec<u8> {
    let mut header = disk.read_files()[name][..64].to_vec();
    header[12] = version;
    let checksum = crc32fast::hash(&header[4..]);
    header[..4].copy_from_slice(&checksum.to_le_bytes());
    header
}

#[tokio::test]
async fn refuses_a_newer_format_and_changes_nothing() {
    for name in load_sample_disk().list_files().unwrap() {
        let disk = load_sample_disk();
        let header = build_header(&disk, &name, 4);
        disk.open_file("fragments.slots").unwrap().write_all_at(&[0xff; 4000], 0).unwrap();
        disk.open_file(&name).unwrap().write_all_at(&header, 0).unwrap();
        let files = disk.read_files();
        let result = open_limited_store(&disk, 1 << 30).await;
        assert!(
            matches!(result, Err(StoreError::UnsupportedVersion { version: 4, file_name, .. }) if file_name == name)
        );
        assert!(disk.read_files() == files);
    }
}

#[tokio::test]
async fn erases_only_the_damaged_fragment_when_reading_and_when_opening() {
    let envelopes = seal_envelopes(1, 5);
    let (disk, _) = create_store(&envelopes).await;
    let (store, file) = (open_store(&disk).await, disk.open_file("fragments.slots").unwrap());
    let one_time_key = envelopes[0].token.token().one_time_key;
    let offset = disk.read_files()["fragments.slots"].windows(32).position(|bytes| bytes == one_time_key).unwrap();
    file.write_all_at(&[0xff; 8], offset as u64).unwrap();
    file.write_all_at(&[0xff; 8], 8).unwrap();
    let other_disk = disk.copy_disk();
    for (store, disk) in [(open_store(&other_disk).await, other_disk), (store, disk)] {
        assert_eq!(read_mailbox(&store, &envelopes[0].address).fragments.len(), 4);
        assert_eq!(store.get_statistics().damaged_record_count, 1);
        store.commit().await.unwrap();
        assert!(!contains_part_of(&disk, &envelopes[0].fragments[0].data));
    }
}

#[tokio::test]
async fn rewrites_a_retried_request_after_a_failed_sync_and_a_process_restart() {
    let envelopes = seal_envelopes(1, 9);
    let (disk, store) = create_store(&envelopes[..8]).await;
    let apply_requests = |store: &dyn gullwing_relay::store::Store| {
        store.put_fragment(&envelopes[8].fragments[0]).unwrap();
        envelopes[0].acknowledge_at(store).unwrap();
    };
    apply_requests(&store);
    disk.fail_next_syncs(1);
    assert!(store.commit().await.is_err());
    let store = open_store(&disk).await;
    apply_requests(&store);
    store.commit().await.unwrap();
    let store = open_store(&disk.copy_after_power_loss(&mut StdRng::seed_from_u64(0))).await;
    assert_eq!(store.read_fragments(&envelopes[8].id).unwrap(), envelopes[8].fragments[..1]);
    assert!(store.has_receipt(&envelopes[0].id));
}

/// Commits `fragment_count` fragments of distinct tokens, and returns their ids.
pub async fn fill_store(store: &SlotStore, fragment_count: u32) -> Vec<TokenId> {
    let (mut fragment, mut token_ids) = (seal_envelopes(1, 1)[0].fragments[0].clone(), Vec::new());
    for number in 0..fragment_count {
        fragment.manifest.public.token.one_time_key[..4].copy_from_slice(&number.to_le_bytes());
        token_ids.push(fragment.manifest.public.token.compute_id());
        store.put_fragment(&fragment).unwrap();
    }
    store.commit().await.unwrap();
    token_ids
}

/// Returns a store that is large enough for concurrent readers and an index file, with its token ids.
async fn create_large_store() -> (MemoryDisk, SlotStore, Vec<TokenId>) {
    let (disk, store) = create_store(&[]).await;
    let token_ids = fill_store(&store, 10_001).await;
    (disk, store, token_ids)
}

#[tokio::test]
async fn an_index_file_gives_the_same_store_without_reading_its_fragments() {
    let ((disk, store, token_ids), envelopes) = (create_large_store().await, seal_envelopes(2, 3));
    envelopes[..2].iter().for_each(|envelope| _ = store.put_fragment(&envelope.fragments[0]).unwrap());
    store.put_fragment(&envelopes[1].fragments[1]).unwrap();
    envelopes[0].acknowledge_at(&store).unwrap();
    store.save_index().await.unwrap();
    let damaged_disk = disk.copy_disk();
    damaged_disk.open_file("fragments.slots").unwrap().write_all_at(&[0xff; 8], 64 + 5000 * 1344).unwrap();
    assert_eq!(open_store(&damaged_disk).await.get_statistics(), store.get_statistics());
    damaged_disk.remove_file(INDEX_FILE_NAME).unwrap();
    assert_eq!(open_store(&damaged_disk).await.get_statistics().damaged_record_count, 1);

    disk.open_file("fragments-v2.index").unwrap();
    let reopened = open_store(&disk).await;
    assert_eq!(disk.list_files().unwrap(), [INDEX_FILE_NAME, "fragments.slots"]);
    let describe_store = |store: &SlotStore| {
        let digest = store.compute_digest(GROUP, Inventory::Fragments, KeyRange::ALL);
        (digest, read_mailbox(store, &envelopes[1].address), store.has_receipt(&envelopes[0].id))
    };
    assert_eq!(describe_store(&reopened), describe_store(&store));
    reopened.put_fragment(&envelopes[2].fragments[0]).unwrap();
    assert!(token_ids.iter().all(|token_id| reopened.read_fragments(token_id).unwrap().len() == 1));
}

#[tokio::test]
async fn ignores_an_index_file_that_is_stale_or_truncated() {
    let ((disk, mut store, _), envelopes) = (create_large_store().await, seal_envelopes(2, 2));
    for (envelope, is_restarted) in envelopes.iter().zip([false, true]) {
        store.save_index().await.unwrap();
        let content = disk.read_files().remove(INDEX_FILE_NAME).unwrap();
        if is_restarted {
            store = open_store(&disk).await;
        }
        store.put_fragment(&envelope.fragments[0]).unwrap();
        store.commit().await.unwrap();
        disk.open_file(INDEX_FILE_NAME).unwrap().write_all_at(&content, 0).unwrap();
        store = open_store(&disk).await;
        assert_eq!(store.read_fragments(&envelope.id).unwrap().len(), 1, "is_restarted={is_restarted}");
    }
    store.save_index().await.unwrap();
    disk.open_file(INDEX_FILE_NAME).unwrap().set_length(100_000).unwrap();
    let statistics = open_store(&disk).await.get_statistics();
    assert_eq!((statistics.fragment_count, statistics.damaged_record_count), (10_003, 0));
}

#[tokio::test]
async fn an_index_file_survives_a_power_loss_and_never_describes_a_deleted_fragment() {
    let (envelopes, mut summarized_count) = (seal_envelopes(2, 2), 0);
    let (saved_disk, store) = create_store(&envelopes[..1]).await;
    fill_store(&store, 10_000).await;
    store.save_index().await.unwrap();
    let prefix = TokenPrefix::from(&envelopes[0].id).0.to_le_bytes();
    let has_prefix = |disk: &MemoryDisk| {
        read_file(disk, INDEX_FILE_NAME).unwrap().windows(prefix.len()).any(|bytes| bytes == prefix)
    };
    assert!(has_prefix(&saved_disk));
    // Each of a commit's two synchronizations takes one poll.
    for (seed, (poll_count, failure_count, _)) in (0..).zip(itertools::iproduct!(1..=3, 0..2, 0..4)) {
        let disk = saved_disk.copy_disk();
        let store = open_store(&disk).await;
        envelopes[0].acknowledge_at(&store).unwrap();
        store.put_fragment(&envelopes[1].fragments[0]).unwrap();
        disk.fail_next_syncs(failure_count);
        assert!(failure_count == 0 || store.commit().await.is_err());
        let mut commit = store.commit();
        let is_committed = (0..poll_count).any(|_| (&mut commit).now_or_never().is_some());
        assert_eq!(is_committed, poll_count == 3);

        let disk = disk.copy_after_power_loss(&mut StdRng::seed_from_u64(seed));
        let is_described = has_prefix(&disk);
        let store = open_store(&disk).await;
        let [is_kept, is_added] = [0, 1].map(|index| !store.read_fragments(&envelopes[index].id).unwrap().is_empty());
        assert!(is_kept || !is_described, "seed={seed}");
        assert!(!is_committed || (!is_kept && is_added && store.has_receipt(&envelopes[0].id)), "seed={seed}");
        assert_eq!(
            store.get_statistics().fragment_count,
            list_stored_tokens(&disk).unwrap().len() as u64,
            "seed={seed}"
        );
        summarized_count += usize::from(is_committed && disk.list_files().unwrap()[0] == INDEX_FILE_NAME);
    }
    assert_eq!(summarized_count, 8);
}

#[tokio::test]
async fn maintenance_summarizes_the_least_recently_written_slots_of_a_running_store() {
    let (disk, store) = create_store(&[]).await;
    fill_store(&store, 135_000).await;
    store.run_maintenance(GENESIS.directory.timestamp).await.unwrap();
    for (slot_number, expected_damaged_count) in [(1000, 0), (130_000, 1)] {
        disk.open_file("fragments.slots").unwrap().write_all_at(&[0xff; 8], 64 + slot_number * 1344).unwrap();
        assert_eq!(open_store(&disk).await.get_statistics().damaged_record_count, expected_damaged_count);
    }
}

#[tokio::test]
async fn erases_a_summarized_fragment_whose_deletion_is_only_in_a_newer_log() {
    let envelopes = seal_envelopes(2, 1);
    let (disk, store) = create_store(&envelopes).await;
    fill_store(&store, 10_000).await;
    store.save_index().await.unwrap();
    let old_files = disk.read_files();
    envelopes[0].acknowledge_at(&store).unwrap();
    store.flush_receipts(&get_issuer_key_id()).await.unwrap();
    old_files.iter().for_each(|(name, content)| disk.open_file(name).unwrap().write_all_at(content, 0).unwrap());
    assert_eq!(open_store(&disk).await.get_statistics().fragment_count, 10_000);
    assert_eq!(list_stored_tokens(&disk).unwrap().len(), 10_000);
}

#[tokio::test]
async fn recovers_every_fragment_of_a_store_that_is_read_concurrently() {
    let (disk, store, token_ids) = create_large_store().await;
    let reopened = open_store(&disk).await;
    assert_eq!(reopened.get_statistics(), store.get_statistics());
    assert!(token_ids.iter().all(|token_id| reopened.read_fragments(token_id).unwrap().len() == 1));
}

#[tokio::test]
async fn counts_for_the_same_index_of_a_token_after_a_restart() {
    let envelopes = seal_envelopes(1, 3);
    let (disk, store) = create_store(&envelopes).await;
    envelopes[1..].iter().for_each(|envelope| _ = store.put_fragment(&envelope.fragments[2]).unwrap());
    store.commit().await.unwrap();
    let [digest, expected] = [open_store(&disk).await, store]
        .map(|store| store.replica().compute_digest(GROUP, Inventory::Fragments, KeyRange::ALL));
    assert_eq!((digest, digest.count), (expected, 5));
}
