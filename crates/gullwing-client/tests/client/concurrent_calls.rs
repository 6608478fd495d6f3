//! Calls that must not wait for each other, or outlast an interruption.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::store::{AccessMode, SqliteStore, Store, StoreError, Transaction, Value};
use gullwing_client::{Event, OutgoingFile, Retirement, SendOptions, SendStatus};
use tokio::time::{sleep, timeout};

use crate::groups::CONFIRMED;
use crate::network::TestNetwork;
use crate::store::PASSPHRASE;
use crate::tokens::generate_voucher;
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

#[tokio::test(start_paused = true)]
async fn a_follower_sends_a_move_notice_at_once_although_a_delayed_confirmation_has_its_record() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.mint_tokens(1);
    bob.mint_tokens(4);
    alice.send_message("bob", b"text", &CONFIRMED, TIMEOUT).await.unwrap();
    bob.run_poll(Routine).await;
    let retire_mailbox = async {
        sleep(Duration::from_secs(5)).await;
        assert_eq!(bob.list_outbox().unwrap().len(), 1, "the confirmation is not delayed");
        bob.create_mailbox("new").unwrap();
        bob.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(bob.list_outbox().unwrap().is_empty(), "the notice waits for the confirmation");
    };
    let (_, ()) = tokio::join!(timeout(Duration::from_secs(30), bob.follow()), retire_mailbox);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_interrupted_during_its_token_check_opens_no_connection() {
    let (network, alice, _bob) = create_conversation();
    alice.add_voucher(&generate_voucher(&network)).unwrap();
    let file = OutgoingFile { name: "photo.jpg".into(), media_type: None, content: vec![0; 300_000] };
    let suspend = async {
        alice.interrupt_sends();
        alice.suspend();
    };
    let options = SendOptions::default();
    let (reports, ()) = tokio::join!(biased; alice.send_file("bob", &file, &options, TIMEOUT), suspend);
    assert_eq!(reports.unwrap().remove(0).result.unwrap().status, SendStatus::Pending);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(network.lock().open_link_count, 0);
}

#[tokio::test(start_paused = true)]
async fn an_interruption_ends_the_send_of_a_call_that_has_not_committed_its_message_yet() {
    let (network, alice, _bob) = create_conversation();
    alice.mint_tokens(2);
    let call = alice.bind_interruption();
    alice.interrupt_sends();
    assert_eq!(call.send("bob", b"first", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    assert_eq!(network.lock().open_link_count, 0);
    assert_eq!(alice.bind_interruption().send("bob", b"second", TIMEOUT).await.unwrap().status, SendStatus::Saved);
}

/// Each purge that has waited for its whole timeout makes the next one return at once.
#[tokio::test(start_paused = true)]
async fn a_poll_does_not_wait_for_the_snapshot_of_a_suspended_process() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    let user = User::create_on_disk(&network, directory.path());
    user.run_poll(Full).await;
    let reader = SqliteStore::open(directory.path(), PASSPHRASE).unwrap();
    let mut snapshot = reader.begin_transaction(AccessMode::Read).unwrap();
    snapshot.count_records("records").unwrap();
    user.add_contact("self", &user.get_link(None).unwrap()).unwrap();
    user.run_poll(Routine).await;
    // So this purge outlasts the reader only if that of the poll has not waited so long.
    let store = &user.store;
    std::thread::scope(|scope| {
        let purge = scope.spawn(|| store.purge_deleted_records());
        std::thread::sleep(Duration::from_millis(300));
        drop(snapshot);
        purge.join().unwrap().expect("the poll has waited for the reader");
    });
}

/// Counts the purges that wait for a suspended process.
struct CountingStore {
    store: Arc<dyn Store>,
    waiting_purge_count: AtomicUsize,
}

impl Store for CountingStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        self.store.begin_transaction(mode)
    }

    fn purge_deleted_records(&self) -> Result<(), StoreError> {
        self.waiting_purge_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn try_purge_deleted_records(&self) -> Result<(), StoreError> {
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_that_erases_a_message_does_not_wait_for_a_suspended_process() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.mint_tokens(1);
    alice.set_timer("bob", Some(60), TIMEOUT).await.unwrap();
    alice.save_text("bob", "secret").await;
    bob.run_poll(Full).await;
    sleep(Duration::from_secs(120)).await;
    let store = Arc::new(CountingStore { store: bob.store.clone(), waiting_purge_count: 0.into() });
    let user = User::open(&network, store.clone(), 3);
    let (message_count, purge_count) =
        (user.count_messages().unwrap(), store.waiting_purge_count.load(Ordering::Relaxed));
    user.run_poll(Routine).await;
    assert_eq!(user.count_messages().unwrap(), message_count - 1);
    assert_eq!(store.waiting_purge_count.load(Ordering::Relaxed), purge_count);
}

#[tokio::test(start_paused = true)]
async fn an_answered_poll_ends_the_outage_that_a_follower_has_reported() {
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.is_device_offline = true;
    let end_outage = async {
        sleep(Duration::from_secs(600)).await;
        assert_eq!(bob.is_connected(), Some(false));
        let events = bob.record_events();
        network.lock().faults.is_device_offline = false;
        bob.run_poll(Routine).await;
        assert_eq!(bob.is_connected(), Some(true));
        sleep(Duration::from_secs(300)).await;
        assert_eq!(Vec::from_iter(events.try_iter()), [Event::ConnectionChanged { is_connected: true }]);
    };
    tokio::select! {
        result = bob.follow() => panic!("the follower has ended: {result:?}"),
        () = end_outage => {}
    }
}

/// Counts the records that its transactions list.
struct ListingStore(Arc<dyn Store>, AtomicUsize);

struct ListingTransaction<'a>(Box<dyn Transaction + 'a>, &'a AtomicUsize);

impl Store for ListingStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        Ok(Box::new(ListingTransaction(self.0.begin_transaction(mode)?, &self.1)))
    }
}

impl Transaction for ListingTransaction<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        self.0.get_record(table, key)
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        self.0.put_record(table, key, value)
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        self.0.delete_record(table, key)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        self.0.list_records(table, limit).inspect(|records| _ = self.1.fetch_add(records.len(), Ordering::Relaxed))
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        self.0.count_records(table)
    }

    fn commit(self: Box<Self>) -> Result<(), StoreError> {
        self.0.commit()
    }
}

#[tokio::test(start_paused = true)]
async fn no_mailbox_of_an_idle_follower_lists_the_others_every_second() {
    const MAILBOX_COUNT: usize = 60;
    const DURATION_S: usize = 200;
    let (network, _alice, bob) = create_conversation();
    (1..MAILBOX_COUNT).for_each(|index| _ = bob.create_mailbox(&format!("mailbox {index}")).unwrap());
    let store = Arc::new(ListingStore(bob.store.clone(), 0.into()));
    timeout(Duration::from_secs(DURATION_S as u64), User::open(&network, store.clone(), 3).follow()).await.unwrap_err();
    let record_rate = store.1.load(Ordering::Relaxed) / (MAILBOX_COUNT * DURATION_S);
    assert!(record_rate < MAILBOX_COUNT / 4, "{record_rate} records were listed per mailbox and second");
}
