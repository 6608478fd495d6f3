//! Samples of the store and backup formats, which every later release must open.

mod legacy_envelope;
mod waiting_envelopes;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use gullwing_client::PollMode::{Full, Immediate};
use gullwing_client::store::{AccessMode, MemoryStore, SqliteStore, Store, StoreError};
use gullwing_client::{Client, ClientOptions, ContactLink, DirectoryCache, Environment, Event};
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::mailbox::MailboxSecret;
use tempfile::TempDir;

use crate::indexes::observed_store::ObservedStore;
use crate::network::TestNetwork;
use crate::storage::StorageFault;
use crate::store::{PASSPHRASE, restore_backup};
use crate::user::User;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn open_user(network: &TestNetwork, directory: &Path) -> User {
    User::open(network, Arc::new(SqliteStore::open(directory, PASSPHRASE).unwrap()), rand::random())
}

/// Returns the contact of the version 1 fixture, with the key chain whose key she has advertised to it.
fn create_alice(network: &TestNetwork) -> User {
    const SEED: &str = "9ddbc6d78885fe117312322d2dc3e67176bb02529cec4cb3c748b8e56d994028";
    const KEY_CHAIN: &str = "640000005430bc4c3bd5b796e86f87740a3a51153b16ff45c90c1e6212aff2fb50c578f9";
    let (secret, store) =
        (MailboxSecret::from_bytes(hex::FromHex::from_hex(SEED).unwrap()), Arc::new(MemoryStore::default()));
    Client::with_mailbox(build_environment(network, store.clone()), secret.clone()).unwrap();
    let (id, secrets) =
        (compute_mailbox_id(&secret), [encode_value(&secret), hex::decode(KEY_CHAIN).unwrap()].concat());
    <dyn Store>::write(&*store, |transaction| transaction.put_record("mailbox_secrets", &id, &secrets)).unwrap();
    User::open(network, store, 11)
}

fn compute_mailbox_id(secret: &MailboxSecret) -> [u8; 32] {
    compute_hash("gullwing/v1/mailbox-id", secret.keys())
}

fn build_environment(network: &TestNetwork, store: Arc<dyn Store>) -> Environment {
    Environment {
        clock: Arc::new(network.clone()),
        network: Arc::new(network.clone()),
        store,
        rng: rand::make_rng(),
        directory_cache: DirectoryCache::new(network.genesis.clone()),
        routing_options: Default::default(),
    }
}

fn copy_store(path: &Path) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::copy(path, directory.path().join("client.db")).unwrap();
    directory
}

/// Bob has the contact Alice, in his mailbox `second`. He has her question, an unsent
/// acknowledgement of it, and a pending answer.
#[tokio::test(start_paused = true)]
async fn opens_the_version_1_store_and_backup() {
    let [copied, restored] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    fs::copy(get_fixture_path("client-v1.db"), copied.path().join("client.db")).unwrap();
    restore_backup(restored.path(), &fs::read(get_fixture_path("backup-v1")).unwrap()).await.unwrap();
    for directory in [copied, restored] {
        let client = Client::open(directory.path(), PASSPHRASE, ClientOptions::default()).await.unwrap();
        let history = client.list_history(Some("alice")).unwrap();
        let entries: Vec<_> = history.iter().map(|message| (message.body.as_slice(), message.is_pending)).collect();
        assert_eq!(entries, [(b"question".as_slice(), false), (b"answer", true)]);

        let network = TestNetwork::new();
        let (alice, bob) = (create_alice(&network), open_user(&network, directory.path()));
        // The network id differs between runs, so the stored acknowledgement cannot verify here.
        let relays: Vec<_> = network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
        network.set_storage_fault(&relays, StorageFault::RefusesAcknowledgements);
        assert_eq!(bob.list_contacts().unwrap()[0].link, alice.get_link(None).ok());
        bob.confirm_contact_list().unwrap();
        bob.mint_tokens(1);
        bob.run_poll(Immediate).await;
        assert_eq!(network.lock().nodes.storage.acknowledgement_count, 1);
        assert_eq!(alice.receive_texts(Full).await, ["answer"]);
    }
}

/// The fixture has the NFD passphrase "contraseña", the NFD mailbox "buzón", and a contact "José" in each form.
#[tokio::test]
async fn opens_a_version_1_backup_with_an_nfd_passphrase_and_names() {
    for passphrase in ["contrase\u{f1}a", "contrasen\u{303}a"] {
        let (directory, backup) = (tempfile::tempdir().unwrap(), fs::read(get_fixture_path("backup-v1-nfd")).unwrap());
        let client =
            Client::restore_backup(directory.path(), passphrase, backup, ClientOptions::default()).await.unwrap();
        let names = client.list_contacts().unwrap().into_iter().map(|contact| contact.name);
        assert_eq!(Vec::from_iter(names), ["Jos\u{e9}-2", "Jos\u{e9}"]);
        // A restore gives the mailbox's link a new revision.
        let link = client.get_link(Some("buz\u{f3}n")).unwrap();
        let original = ContactLink::from_mailbox(link.mailbox());
        assert_eq!(client.list_recipients("Jos\u{e9}-2").unwrap()[0].link, Some(original));
        assert!(link.certificate() == original.certificate() && link.voucher.is_none() && !link.is_published);
        SqliteStore::open(directory.path(), "contrase\u{f1}a").unwrap();
    }
}

/// The command line of commit 5404910 wrote these. Bob sent three long messages and lost his phone, which divided one
/// between him and a stranger. He was then moved to `work`. Carol wrote to `default` and then to `tips`.
#[tokio::test]
async fn opens_the_version_2_store_and_backup_and_recovers_a_divided_message() {
    let [copied, restored] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    fs::copy(get_fixture_path("client-v2.db"), copied.path().join("client.db")).unwrap();
    let backup = fs::read(get_fixture_path("backup-v2")).unwrap();
    Client::restore_backup(restored.path(), "passphrase", backup, ClientOptions::default()).await.unwrap();
    for directory in [copied, restored] {
        let client = Client::open(directory.path(), "passphrase", ClientOptions::default()).await.unwrap();
        let mut bodies = Vec::from_iter(client.list_history(None).unwrap().into_iter().map(|message| message.body));
        bodies.sort();
        assert!(bodies == [&[b'a'; 6000][..], &[b'b'; 6000], &[b'c'; 6000], b"hello", b"hello", b"private", b"tip"]);
        let events = client.list_retained_events(directory.path()).unwrap();
        assert!(matches!(&events[..], [retained] if matches!(retained.event, Event::Delivered(_))));
        let mailboxes = client.list_contacts().unwrap().into_iter().map(|contact| contact.mailbox);
        assert_eq!(Vec::from_iter(mailboxes), ["work", "tips", "default"]);
        client.retire_mailbox("default", Some("work"), gullwing_client::Retirement::Graceful).unwrap();
        assert_eq!(Vec::from_iter(client.list_outbox().unwrap().into_iter().map(|entry| entry.contact)), ["carol"]);
    }
}

#[tokio::test]
async fn an_interrupted_migration_loses_nothing() {
    let fixture_path = get_fixture_path("client-v2.db");
    let (network, original) = (TestNetwork::new(), copy_store(&fixture_path));
    let key = Client::export_store_key(original.path(), "passphrase").await.unwrap();
    let list_state = |directory: &TempDir| {
        let client = Client::open_with_key(directory.path(), &key, ClientOptions::default()).unwrap();
        (client.list_history(None).unwrap(), client.list_contacts().unwrap(), client.list_mailboxes().unwrap())
    };
    let expected = list_state(&original);
    for failing_index in (0..).step_by(37) {
        let (directory, crashed) = (copy_store(&fixture_path), tempfile::tempdir().unwrap());
        let store = SqliteStore::open(directory.path(), "passphrase").unwrap();
        let ([source, target], write_count) =
            ([&directory, &crashed].map(|other| other.path().to_owned()), AtomicUsize::new(0));
        // The copies are the files that a power loss would leave.
        let store = ObservedStore::new(Arc::new(store), move |mode, _, _| {
            if mode == AccessMode::Read || write_count.fetch_add(1, Ordering::Relaxed) < failing_index {
                return Ok(());
            }
            for name in ["client.db", "client.db-wal"] {
                fs::copy(source.join(name), target.join(name)).unwrap();
            }
            Err(StoreError::Backend("interrupted".into()))
        });
        let result = Client::new(build_environment(&network, Arc::new(store)));
        if result.is_ok() {
            assert!(failing_index > 100, "failing_index={failing_index}");
            break;
        }
        assert!(
            list_state(&directory) == expected && list_state(&crashed) == expected,
            "failing_index={failing_index}"
        );
    }
}

/// The tables that a migration leaves unchanged must enter the catalog without a write.
#[tokio::test]
async fn the_backup_of_a_migrated_store_has_every_table_of_the_released_backup() {
    let (copied, backup) =
        (copy_store(&get_fixture_path("client-v2.db")), fs::read(get_fixture_path("backup-v2")).unwrap());
    let [from_released, from_migrated] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let client = Client::open(copied.path(), "passphrase", ClientOptions::default()).await.unwrap();
    for (directory, backup) in
        [(&from_released, backup), (&from_migrated, client.create_backup("passphrase").await.unwrap())]
    {
        Client::restore_backup(directory.path(), "passphrase", backup, ClientOptions::default()).await.unwrap();
    }
    let [expected, actual] = [from_released, from_migrated].map(|directory| {
        let store = SqliteStore::open(directory.path(), "passphrase").unwrap();
        let mut transaction = store.begin_transaction(AccessMode::Read).unwrap();
        let tables = gullwing_runtime::store::BACKUP_CATALOG.list(transaction.as_mut()).unwrap().into_iter();
        let counts = tables.map(|(table, ())| (transaction.count_records(&table).unwrap(), table));
        std::collections::BTreeSet::from_iter(counts.filter(|(count, _)| *count > 0).map(|(_, table)| table))
    });
    assert!(expected.contains("delivered_ids") && expected.contains("vouchers"), "{expected:?}");
    assert!(actual.is_superset(&expected), "{:?}", expected.difference(&actual));
}
