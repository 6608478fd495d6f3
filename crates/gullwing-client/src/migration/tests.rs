//! The conversion of records that the fixtures of real releases lack.

use std::sync::Arc;

use borsh::BorshSerialize;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageReference};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::clock::SystemClock;
use gullwing_transport::socket::SystemSockets;
use gullwing_transport::tls::TlsNetwork;
use itertools::Itertools as _;
use rand::SeedableRng as _;

use super::released::LogId;
use super::*;
use crate::model::ids::{ContactId, MailboxId};
use crate::model::message::MessageDirection::{Incoming, Outgoing};
use crate::store::MemoryStore;
use crate::{Client, DeliveryState, DirectoryCache, Environment, Genesis, RoutingOptions};

const CONTACT_ID: ContactId = ContactId([1; 32]);
/// The encoding of an absent value of any type.
const ABSENT: Option<()> = None;

/// Opens `store` on a network whose epoch 0 has long expired.
fn open_client(store: Arc<dyn Store>) -> Client {
    let mut genesis =
        Genesis::from_toml(include_str!("../../../gullwing-ledger/tests/fixtures/network-v1.toml")).unwrap();
    genesis.parameters.calendar = gullwing_protocol::time::Calendar::new(Timestamp(0), 86_400_000);
    let client = Client::new(Environment {
        clock: Arc::new(SystemClock),
        network: Arc::new(TlsNetwork::for_client(Arc::new(SystemSockets::default()))),
        store,
        rng: StdRng::seed_from_u64(0),
        routing_options: RoutingOptions::default(),
        directory_cache: DirectoryCache::new(Arc::new(genesis)),
    });
    client.unwrap()
}

/// Returns a store with only a mailbox, whose tables all formats share, and the id of that mailbox.
fn create_released_store() -> (Arc<dyn Store>, MailboxId) {
    let (client, store) = (open_client(Arc::new(MemoryStore::default())), Arc::new(MemoryStore::default()));
    for table in ["mailboxes", "mailbox_secrets"] {
        for (key, value) in client.store().read(|transaction| transaction.list_records(table, usize::MAX)).unwrap() {
            <dyn Store>::write(&*store, |transaction| transaction.put_record(table, &key, &value)).unwrap();
        }
    }
    (store, client.get_link(None).unwrap().mailbox().into())
}

fn put_record(store: &Arc<dyn Store>, table: &str, key: impl BorshSerialize, value: impl BorshSerialize) {
    let (key, value) = (encode_value(&key), encode_value(&value));
    store.write(|transaction| transaction.put_record(table, &key, &value)).unwrap();
}

fn build_link() -> (MailboxKeys, Option<()>) {
    (*MailboxSecret::from_bytes([2; 32]).keys(), ABSENT)
}

#[test]
fn a_message_that_version_1_saved_does_not_expire() {
    let (store, mailbox_id) = create_released_store();
    let contact = (CONTACT_ID, "bob", false, build_link(), ABSENT, Timestamp(0), ABSENT, mailbox_id, ABSENT, false);
    put_record(&store, "contacts", CONTACT_ID, contact);
    let message = (CONTACT_ID, FIRST_MAILBOX_NAME, Timestamp(0), Vec::<u8>::new());
    put_record(&store, "history", (Outgoing, MessageId([3; 16])), message);

    let client = open_client(store);
    assert!(client.router().get_current_epoch() > Epoch(100));
    let states = client.list_history(Some("bob")).unwrap().into_iter().map(|message| message.delivery);
    assert_eq!(Vec::from_iter(states), [Some(DeliveryState::Unconfirmed)]);
}

/// The message with the number 0 is one of version 1. The timestamps contradict the numbers.
#[test]
fn a_version_2_history_is_in_the_order_of_its_numbers_in_every_order_of_commits() {
    for sequences in (0..=3u8).permutations(4) {
        let (store, mailbox_id) = create_released_store();
        put_record(&store, "record_version", (), 2u32);
        let local_mailboxes = (mailbox_id, Vec::<MailboxId>::new(), [false; 2], mailbox_id);
        put_record(
            &store,
            "contacts_v2",
            CONTACT_ID,
            (CONTACT_ID, "bob", [false; 4], build_link(), ABSENT, local_mailboxes),
        );
        let log_id = LogId { contact_id: CONTACT_ID, first_mailbox: mailbox_id };
        let range = (1u32, MessageReference { sequence: 3, id: MessageId([3; 16]) }, 0u64, ABSENT, false);
        let sent_log = (0u32, ABSENT, Vec::<u32>::new(), 0u32, ABSENT);
        put_record(&store, "conversations", log_id, (log_id, sent_log, vec![range], [0u32; 3]));
        for &sequence in &sequences {
            let order = match sequence {
                0 => (log_id.compute_numbering_id(None), 1u64 << 40),
                _ => (log_id.compute_numbering_id(Some(0)), sequence.into()),
            };
            let message = (CONTACT_ID, FIRST_MAILBOX_NAME, Timestamp(10 - u64::from(sequence)), Some(order));
            put_record(&store, "history_v2", (Incoming, MessageId([sequence; 16])), message);
        }

        let history = open_client(store).list_history(Some("bob")).unwrap();
        assert_eq!(
            Vec::from_iter(history.iter().map(|message| message.id.0[0])),
            [0, 1, 2, 3],
            "sequences={sequences:?}"
        );
    }
}

#[test]
fn a_version_4_store_refuses_an_immediate_move_only_if_it_was_migrated() {
    for was_migrated in [false, true] {
        let store: Arc<dyn Store> = Arc::new(MemoryStore::default());
        open_client(store.clone()).create_mailbox("new").unwrap();
        put_record(&store, "record_version", (), 4_u32);
        if was_migrated {
            put_record(&store, "backup_catalog", "blocked_mailboxes", ());
        }
        let result = open_client(store).retire_mailbox(FIRST_MAILBOX_NAME, Some("new"), crate::Retirement::Immediate);
        match was_migrated {
            true => assert!(matches!(result, Err(ClientError::AmbiguousRetirement(_))), "{result:?}"),
            false => result.unwrap(),
        }
    }
}
