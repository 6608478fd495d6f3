//! The local store and backups.

use std::fs;
use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use gullwing_client::store::{AccessMode, MemoryStore, SqliteStore, Store, StoreError, Transaction};
use gullwing_client::{Client, ClientError, ClientOptions, Event, PollMode, SendOptions, SendStatus, StoreKey};
use itertools::iproduct;
use tokio::time::{sleep, timeout};

use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

pub const PASSPHRASE: &str = "fixture passphrase";

fn create_store(directory: &Path) -> Box<dyn Store> {
    Box::new(SqliteStore::create(directory, PASSPHRASE, |_| Ok(())).unwrap())
}

fn read_all_files(directory: &Path) -> Vec<u8> {
    fs::read_dir(directory).unwrap().flat_map(|entry| fs::read(entry.unwrap().path()).unwrap()).collect()
}

fn contains_bytes(content: &[u8], pattern: &[u8]) -> bool {
    content.windows(pattern.len()).any(|window| window == pattern)
}

fn open_database(directory: &Path) -> rusqlite::Connection {
    rusqlite::Connection::open(directory.join("client.db")).unwrap()
}

pub async fn create_client(directory: &Path) -> Result<Client, ClientError> {
    Client::create(directory, PASSPHRASE, (*TestNetwork::new().genesis).clone(), ClientOptions::default()).await
}

pub async fn restore_backup(directory: &Path, backup: &[u8]) -> Result<Client, ClientError> {
    Client::restore_backup(directory, PASSPHRASE, backup.to_vec(), ClientOptions::default()).await
}

#[test]
fn both_stores_keep_insertion_order_and_roll_back() {
    let directory = tempfile::tempdir().unwrap();
    for store in [Box::new(MemoryStore::default()), create_store(directory.path())] {
        let mut transaction = store.begin_transaction(AccessMode::Write).unwrap();
        for (table, key, value) in [("a", 3, 0), ("b", 1, 0), ("a", 2, 0), ("a", 1, 0), ("a", 3, 9)] {
            transaction.put_record(table, &[key], &[value]).unwrap();
        }
        assert!(transaction.delete_record("a", &[2]).unwrap() && !transaction.delete_record("a", &[2]).unwrap());
        transaction.commit().unwrap();

        let mut transaction = store.begin_transaction(AccessMode::Write).unwrap();
        transaction.delete_record("a", &[3]).unwrap();
        transaction.put_record("a", &[3], &[7]).unwrap();
        transaction.put_record("b", &[4], &[7]).unwrap();
        drop(transaction);

        let mut transaction = store.begin_transaction(AccessMode::Read).unwrap();
        assert_eq!(transaction.list_records("a", 9).unwrap(), [(vec![3], vec![9].into()), (vec![1], vec![0].into())]);
        assert_eq!((transaction.list_records("a", 1).unwrap().len(), transaction.count_records("b").unwrap()), (1, 1));
    }
}

#[test]
fn a_transaction_reads_its_own_writes_of_short_and_long_values() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path());
    let mut transaction = store.begin_transaction(AccessMode::Write).unwrap();
    for length in [None, Some(1), Some(2), Some(10_000), Some(3), None, Some(10_000), None] {
        let value = length.map(|length| vec![7; length]);
        match &value {
            Some(value) => transaction.put_record("a", &[1], value).unwrap(),
            None => _ = transaction.delete_record("a", &[1]).unwrap(),
        }
        assert_eq!(transaction.get_record("a", &[1]).unwrap(), value.map(Into::into));
        assert_eq!(transaction.get_record("b", &[1]).unwrap(), None);
    }
}

#[test]
fn serializes_the_transactions_of_two_connections() {
    let directory = tempfile::tempdir().unwrap();
    let stores = [create_store(directory.path()), Box::new(SqliteStore::open(directory.path(), PASSPHRASE).unwrap())];
    let increment_counter = |store: &dyn Store| {
        store.write(|transaction| {
            let count = transaction.get_record("counter", &[])?.map_or(0, |value| value[0]);
            transaction.put_record("counter", &[], &[count + 1]).map(|()| count)
        })
    };
    std::thread::scope(|scope| {
        for store in &stores {
            scope.spawn(|| (0..50).try_for_each(|_| increment_counter(store.as_ref()).map(drop)).unwrap());
        }
    });
    assert_eq!(increment_counter(stores[0].as_ref()).unwrap(), 100);
}

#[tokio::test]
async fn stores_no_plaintext_and_erases_the_ciphertext_of_a_deleted_message() {
    let directory = tempfile::tempdir().unwrap();
    let client = create_client(directory.path()).await.unwrap();
    client.add_contact("confidential name", &client.get_link(None).unwrap()).unwrap();
    let id = client.enqueue_message("confidential name", "confidential text".repeat(1000).as_bytes()).unwrap();
    let query = "SELECT ciphertext FROM records ORDER BY length(ciphertext) DESC";
    let ciphertext: Vec<u8> = open_database(directory.path()).query_row(query, [], |row| row.get(0)).unwrap();
    let _second_process = SqliteStore::open(directory.path(), PASSPHRASE).unwrap();
    let count_stored_chunks = || {
        let content = read_all_files(directory.path());
        assert!(!contains_bytes(&content, b"confidential") && !contains_bytes(&content, b"history"));
        ciphertext.chunks_exact(32).step_by(8).filter(|chunk| contains_bytes(&content, chunk)).count()
    };
    assert!(count_stored_chunks() > 50);
    client.delete_message(id).unwrap();
    assert_eq!(count_stored_chunks(), 0);
    assert!(client.list_outbox().unwrap().is_empty());
    for entry in fs::read_dir(directory.path()).unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[tokio::test]
async fn deleted_messages_free_their_space_in_a_new_and_in_a_migrated_store() {
    let [new, migrated] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_client(new.path()).await.unwrap();
    let fixture_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/client-v1.db");
    fs::copy(fixture_path, migrated.path().join("client.db")).unwrap();
    for directory in [new.path(), migrated.path()] {
        let client = Client::open(directory, PASSPHRASE, ClientOptions::default()).await.unwrap();
        let _second_process = SqliteStore::open(directory, PASSPHRASE).unwrap();
        for name in ["kept", "cleared"] {
            client.add_contact(name, &client.create_mailbox(name).unwrap()).unwrap();
        }
        // The first round converts the migrated file, and the second uses the mode that it then has.
        for _ in 0..2 {
            for _ in 0..40 {
                client.enqueue_message("cleared", &[1; 60_000]).unwrap();
                client.enqueue_message("kept", b"text").unwrap();
            }
            client.delete_conversation("cleared").unwrap();
            let length = read_all_files(directory).len();
            assert!(length < 600_000, "length={length}");
        }
        assert_eq!(client.list_history(Some("kept")).unwrap().len(), 80);
    }
}

#[tokio::test]
async fn refuses_to_overwrite_an_identity_or_to_modify_a_newer_format() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = |passphrase| SqliteStore::open(directory.path(), passphrase);
    assert!(matches!(open_store(PASSPHRASE), Err(StoreError::NotFound(_))));
    assert!(
        SqliteStore::create(directory.path(), PASSPHRASE, |_| Err(StoreError::Backend("interrupted".into()))).is_err()
    );
    let backup = create_client(directory.path()).await.unwrap().create_backup(PASSPHRASE).await.unwrap();

    let content = read_all_files(directory.path());
    for result in [create_client(directory.path()).await, restore_backup(directory.path(), &backup).await] {
        assert!(matches!(result, Err(ClientError::Store(StoreError::AlreadyExists(_)))));
    }
    assert!(matches!(open_store("another passphrase"), Err(StoreError::IncorrectPassphrase)));
    assert!(read_all_files(directory.path()) == content);

    open_database(directory.path()).pragma_update(None, "user_version", 6).unwrap();
    let content = read_all_files(directory.path());
    assert!(matches!(open_store(PASSPHRASE), Err(StoreError::UnsupportedVersion { version: 6, .. })));
    assert!(read_all_files(directory.path()) == content);
}

#[tokio::test]
async fn upgrades_the_format_only_after_an_earlier_release_has_closed_the_store() {
    let directory = tempfile::tempdir().unwrap();
    create_client(directory.path()).await.unwrap();
    let key = Client::export_store_key(directory.path(), PASSPHRASE).await.unwrap();
    let open_client = || Client::open_with_key(directory.path(), &key, ClientOptions::default());
    let read_version = || open_database(directory.path()).pragma_query_value(None, "user_version", |row| row.get(0));

    let idle_daemon = open_database(directory.path());
    idle_daemon.pragma_update(None, "user_version", 2).unwrap();
    let error = open_client().err().expect("the store opened beside an earlier release");
    assert!(error.to_string().contains("earlier release"), "{error}");
    assert_eq!(read_version(), Ok(2));
    idle_daemon.execute_batch("BEGIN IMMEDIATE; COMMIT").unwrap();
    drop(idle_daemon);

    // Each client stays open until all have opened.
    let barrier = std::sync::Barrier::new(16);
    std::thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                barrier.wait();
                let result = open_client();
                barrier.wait();
                result.unwrap();
            });
        }
    });
    assert_eq!(read_version(), Ok(5));
}

#[tokio::test]
async fn rejects_a_damaged_backup_and_creates_nothing() {
    let [original, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let backup = create_client(original.path()).await.unwrap().create_backup(PASSPHRASE).await.unwrap();
    for (index, expected_error) in [(0, "not a Gullwing backup"), (17, "newer"), (backup.len() - 1, "damaged")] {
        let mut damaged = backup.clone();
        damaged[index] ^= 1;
        let error = restore_backup(directory.path(), &damaged).await.err().unwrap().to_string();
        assert!(error.contains(expected_error), "{error}");
    }
    let mut forged = backup[..backup.len() - 32].to_vec();
    *forged.last_mut().unwrap() ^= 1;
    forged.extend(gullwing_protocol::hash::compute_hash("gullwing/v3/backup-checksum", &forged));
    assert!(restore_backup(directory.path(), &forged).await.err().unwrap().to_string().contains("authentication"));
    assert!(restore_backup(directory.path(), &backup[..30]).await.is_err());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_new_passphrase_replaces_the_old_one_and_keeps_the_store_key() {
    let directory = tempfile::tempdir().unwrap();
    let link = create_client(directory.path()).await.unwrap().get_link(None).unwrap();
    let key = Client::export_store_key(directory.path(), PASSPHRASE).await.unwrap();
    let query = "SELECT substr(content, 1, 16) FROM key_header";
    let salt: Vec<u8> = open_database(directory.path()).query_row(query, [], |row| row.get(0)).unwrap();
    for [passphrase, new_passphrase] in [[PASSPHRASE, "second"], ["second", "third"]] {
        Client::change_passphrase(directory.path(), passphrase, new_passphrase).await.unwrap();
        assert!(matches!(SqliteStore::open(directory.path(), passphrase), Err(StoreError::IncorrectPassphrase)));
    }
    assert!(Client::change_passphrase(directory.path(), "third", "").await.is_err());
    assert!(!contains_bytes(&read_all_files(directory.path()), &salt));
    SqliteStore::open(directory.path(), "third").unwrap();
    let open_client = |key| Client::open_with_key(directory.path(), &key, ClientOptions::default());
    assert_eq!(open_client(key).unwrap().get_link(None).unwrap(), link);
    assert!(matches!(
        open_client(StoreKey::from_bytes([0; 32])),
        Err(ClientError::Store(StoreError::IncorrectPassphrase))
    ));
}

#[tokio::test(start_paused = true)]
async fn frequent_empty_routine_polls_commit_only_every_30_seconds() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    let user = User::create_on_disk(&network, directory.path());
    let read_database = || fs::read(directory.path().join("client.db")).unwrap();
    user.run_poll(PollMode::Routine).await;
    user.run_poll(PollMode::Routine).await;
    for (delay_s, is_commit_expected) in [(5, false), (5, false), (30, true)] {
        let content = read_database();
        tokio::time::sleep(Duration::from_secs(delay_s)).await;
        assert!(user.run_poll(PollMode::Routine).await.retry_deadline.is_none());
        assert_eq!(read_database() != content, is_commit_expected, "delay_s={delay_s}");
    }
}

#[test]
fn a_shared_commit_keeps_only_the_successful_transactions_and_precedes_their_return() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path());
    let write_record = |key: [u8; 2]| {
        let result = store.write(|transaction| {
            transaction.put_record("records", &key, &[])?;
            if key[1].is_multiple_of(2) { Ok(()) } else { Err(StoreError::Backend("interrupted".into())) }
        });
        assert_eq!(
            store.read(|transaction| transaction.get_record("records", &key)).unwrap().is_some(),
            result.is_ok()
        );
    };
    std::thread::scope(|scope| {
        for thread_index in 0..40 {
            scope.spawn(move || (0..20).for_each(|index| write_record([thread_index, index])));
        }
        store.purge_deleted_records().unwrap();
    });
    assert_eq!(store.read(|transaction| transaction.count_records("records")).unwrap(), 400);
}

#[tokio::test]
async fn a_committed_change_succeeds_although_a_reader_delays_its_purge() {
    let directory = tempfile::tempdir().unwrap();
    let user = User::create_on_disk(&TestNetwork::new(), directory.path());
    user.add_contact("self", &user.get_link(None).unwrap()).unwrap();
    let reader = SqliteStore::open(directory.path(), PASSPHRASE).unwrap();
    let mut snapshot = reader.begin_transaction(AccessMode::Read).unwrap();
    snapshot.count_records("records").unwrap();
    Client::change_passphrase(directory.path(), PASSPHRASE, "new").await.unwrap();
    SqliteStore::open(directory.path(), "new").unwrap();
    user.remove_contact("self").unwrap();
}

#[tokio::test]
async fn a_damaged_backup_is_not_blamed_on_the_passphrase() {
    let backup = User::new(&TestNetwork::new(), 1).create_backup(PASSPHRASE).await.unwrap();
    for offset in [24, 60, backup.len() - 1] {
        let (directory, mut backup) = (tempfile::tempdir().unwrap(), backup.clone());
        backup[offset] ^= 1;
        let result = Client::restore_backup(directory.path(), PASSPHRASE, backup, ClientOptions::default()).await;
        assert!(matches!(result, Err(ClientError::Store(StoreError::Corrupt(_)))), "offset={offset}");
    }
}

/// Fails each write once `remaining_write_count` is 0, as a full disk does.
struct LimitedStore {
    store: Arc<dyn Store>,
    remaining_write_count: AtomicUsize,
}

impl Store for LimitedStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        if mode == AccessMode::Write
            && self.remaining_write_count.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_err()
        {
            return Err(StoreError::Backend("the disk is full".into()));
        }
        self.store.begin_transaction(mode)
    }
}

#[tokio::test(start_paused = true)]
async fn reads_and_backups_omit_the_expired_messages_that_a_full_disk_keeps() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "kept").await;
    alice.mint_tokens(1);
    alice.set_timer("bob", Some(60), TIMEOUT).await.unwrap();
    alice.save_text("bob", "secret").await;
    bob.enable_event_retention();
    bob.open_event_log().unwrap();
    bob.run_poll(PollMode::Full).await;
    bob.save_draft("alice", "draft".into()).unwrap();
    sleep(Duration::from_secs(120)).await;
    let user =
        User::open(&network, Arc::new(LimitedStore { store: bob.store.clone(), remaining_write_count: 0.into() }), 3);
    let (summaries, events) = (user.list_conversations().unwrap(), user.read_event_log(Some(0), 100).unwrap());
    assert_eq!(user.list_group_conversations().unwrap(), []);
    let (backup, directory) = (user.create_backup(PASSPHRASE).await.unwrap(), tempfile::tempdir().unwrap());
    let restored =
        Client::restore_backup(directory.path(), PASSPHRASE, backup, ClientOptions::default()).await.unwrap();
    assert_eq!(restored.count_messages().unwrap() + 1, user.count_messages().unwrap());

    assert_eq!((summaries[0].unread_count, &summaries[0].draft), (2, &None));
    assert_eq!((summaries, events), (bob.list_conversations().unwrap(), bob.read_event_log(Some(0), 100).unwrap()));
}

fn list_logged_texts(user: &User) -> Vec<String> {
    let select_text = |(_, event)| match event {
        Event::Delivered(delivery) => Some(String::from_utf8(delivery.message.body).unwrap()),
        _ => None,
    };
    user.read_event_log(Some(0), 100).unwrap().events.into_iter().filter_map(select_text).collect()
}

#[tokio::test(start_paused = true)]
async fn a_follower_logs_each_delivery_after_its_disk_was_full_at_any_write() {
    for write_count in 0..16 {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "text").await;
        bob.open_event_log().unwrap();
        let store = Arc::new(LimitedStore { store: bob.store.clone(), remaining_write_count: write_count.into() });
        let follower = User::open(&network, store.clone(), 3);
        let free_space = async {
            sleep(Duration::from_secs(3)).await;
            store.remaining_write_count.store(usize::MAX, SeqCst);
        };
        tokio::join!(timeout(Duration::from_secs(30), follower.follow()), free_space).0.unwrap_err();
        assert_eq!(list_logged_texts(&bob), ["text"], "write_count={write_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delivery_to_another_mailbox_does_not_reorder_the_log_of_a_backlog() {
    let (network, alice, bob) = create_conversation();
    let carol = User::new(&network, 3);
    carol.add_contact("tips", &bob.create_mailbox("tips").unwrap()).unwrap();
    carol.save_text("tips", "tip").await;
    let texts = Vec::from_iter((0..60).map(|index| index.to_string()));
    for text in &texts {
        alice.save_text("bob", text).await;
    }
    bob.open_event_log().unwrap();
    network.lock().faults.byte_duration = Duration::from_secs(8) / 64_000;
    timeout(Duration::from_secs(110), bob.follow()).await.unwrap_err();
    assert_eq!(list_logged_texts(&bob), [vec!["tip".to_owned()], texts].concat());
}

#[tokio::test(start_paused = true)]
async fn a_send_whose_disk_is_full_at_any_write_fails_only_if_nothing_is_delivered() {
    for (write_count, keeps_message) in iproduct!(0..10, [false, true]) {
        let (network, alice, bob) = create_conversation();
        alice.mint_tokens(1);
        let store = Arc::new(LimitedStore { store: alice.store.clone(), remaining_write_count: write_count.into() });
        let sender = User::open(&network, store.clone(), 3);
        let result = match keeps_message {
            true => (sender.send_message("bob", b"text", &SendOptions::default(), TIMEOUT).await)
                .and_then(|mut reports| reports.remove(0).result),
            false => sender.send("bob", b"text", TIMEOUT).await,
        };
        store.remaining_write_count.store(usize::MAX, SeqCst);
        sender.retry_outbox(TIMEOUT).await.unwrap();
        let delivered_count = bob.receive_texts(PollMode::Full).await.len();
        assert_eq!(delivered_count, usize::from(result.is_ok()), "write_count={write_count}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_takes_one_write_each_for_its_submission_its_seal_and_its_save() {
    let (network, alice, _bob) = create_conversation();
    alice.mint_tokens(2);
    let store = Arc::new(LimitedStore { store: alice.store.clone(), remaining_write_count: usize::MAX.into() });
    let sender = User::open(&network, store.clone(), 3);
    sender.save_text("bob", "connects").await;
    let initial_count = store.remaining_write_count.load(SeqCst);
    assert_eq!(sender.send("bob", b"text", TIMEOUT).await.unwrap().status, SendStatus::Saved);
    assert_eq!(initial_count - store.remaining_write_count.load(SeqCst), 3);
}

#[tokio::test]
async fn a_restored_identity_logs_events_from_cursor_0_if_its_log_was_open() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (network, original) = (TestNetwork::new(), create_client(directories[0].path()).await.unwrap());
    let links = [1, 2, 3].map(|seed| User::new(&network, seed).get_link(None).unwrap());
    original.open_event_log().unwrap();
    links[..2].iter().for_each(|link| original.add_contact("bob", link).unwrap());
    let backup = original.create_backup(PASSPHRASE).await.unwrap();
    let restored = restore_backup(directories[1].path(), &backup).await.unwrap();
    restored.add_contact("bob", &links[2]).unwrap();
    assert_eq!(restored.open_event_log().unwrap(), 1);
}
