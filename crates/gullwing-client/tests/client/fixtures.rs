//! Samples of the store and backup formats, which every later release must open.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize as _;
use gullwing_client::ContactChangeReason::{self, Moved};
use gullwing_client::PollMode::{Full, Immediate};
use gullwing_client::store::{SqliteStore, Store, Transaction};
use gullwing_client::{Client, ClientOptions, ContactLink, Event};
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::message::{
    ConversationHeader, MessageKind, MessagePart, MessageReference, MessageSeed, split_message,
};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use crate::contacts::list_changes;
use crate::conversation_logs::deliver_backlog;
use crate::identity::{read_stored_keys, store_part_from};
use crate::moves::{Envelope, find_sender, flush_outbox, get_contact, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::storage::StorageFault;
use crate::store::{PASSPHRASE, create_client, restore_backup};
use crate::user::{User, create_mutual_contacts};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn open_user(network: &TestNetwork, directory: &Path) -> User {
    User::open(network, Arc::new(SqliteStore::open(directory, PASSPHRASE).unwrap()), rand::random())
}

#[tokio::test(start_paused = true)]
#[ignore = "overwrites the fixtures, which is only right before their format version is released"]
async fn writes_the_fixtures() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    create_client(directory.path()).await.unwrap();
    let (alice, bob) = (User::new(&network, 1), open_user(&network, directory.path()));
    alice.add_contact("bob", &bob.create_mailbox("second").unwrap()).unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    network.set_storage_fault(&alice.save_text("bob", "question").await[..1], StorageFault::RefusesAcknowledgements);
    bob.run_poll(Full).await;
    bob.enqueue_message("alice", b"answer").unwrap();
    fs::write(get_fixture_path("backup-v1"), bob.create_backup(PASSPHRASE).await.unwrap()).unwrap();
    bob.store.purge_deleted_records().unwrap();
    fs::copy(directory.path().join("client.db"), get_fixture_path("client-v1.db")).unwrap();
}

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
        let (alice, bob) = (User::new(&network, 1), open_user(&network, directory.path()));
        // The network id differs between runs, so the stored acknowledgement cannot verify here.
        let relays: Vec<_> = network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
        network.set_storage_fault(&relays, StorageFault::RefusesAcknowledgements);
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
        assert_eq!(
            client.list_recipients("Jos\u{e9}-2").unwrap()[0].link,
            client.get_link(Some("buz\u{f3}n")).unwrap()
        );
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
        let mailboxes = client.list_contacts().unwrap().into_iter().map(|contact| contact.mailbox);
        assert_eq!(Vec::from_iter(mailboxes), ["work", "tips", "default"]);
        client.retire_mailbox("default", Some("work"), gullwing_client::Retirement::Graceful).unwrap();
        assert_eq!(Vec::from_iter(client.list_outbox().unwrap().into_iter().map(|entry| entry.contact)), ["carol"]);
    }
}

/// Version 1 has followed Alice to `second`. After the upgrade, Bob opens a move from her first mailbox to `third`.
async fn open_move_after_upgrade(
    header: Option<ConversationHeader>,
    is_thief: bool,
) -> (Vec<ContactChangeReason>, bool) {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    fs::copy(get_fixture_path("client-v1.db"), directory.path().join("client.db")).unwrap();
    let alice = User::new(&network, 1);
    let (thief, first_keys) = (alice.copy_identity(3), alice.get_link(None).unwrap().keys);
    let second_link = alice.create_mailbox("second").unwrap();
    let [first_id, second_id] =
        [first_keys, second_link.keys].map(|keys| compute_hash("gullwing/v1/mailbox-id", &keys));
    let follow_move = |transaction: &mut dyn Transaction| {
        type Prefix = ([u8; 32], String, bool, ContactLink, Option<AdvertisedKey>, Timestamp, Option<[u8; 32]>);
        let (key, value) = transaction.list_records("contacts", 1)?.remove(0);
        let mut suffix = value.as_slice();
        let (id, name, ..) = Prefix::deserialize(&mut suffix).unwrap();
        let prefix: Prefix = (id, name, false, second_link, None, network.get_time() - HOUR, Some(first_id));
        transaction.put_record("contacts", &key, &[&encode_value(&prefix), suffix].concat())?;
        transaction.put_record("contacts_by_mailbox", &second_id, &id)
    };
    let store: Arc<dyn Store> = Arc::new(SqliteStore::open(directory.path(), PASSPHRASE).unwrap());
    store.write(follow_move).unwrap();
    let (bob, sender) = (User::open(&network, store, 2), if is_thief { &thief } else { &alice });
    let (link, events) = (sender.create_mailbox("third").unwrap(), bob.record_events());
    let (secrets, coding) = (read_stored_keys(sender), network.genesis.parameters.coding);
    let part =
        split_message(MessageSeed([1; 16]), MessageKind::Control, network.get_time(), &[], coding).unwrap().remove(0);
    let senders = (&secrets.last().unwrap().0, Some(&secrets[0].0));
    store_part_from(&network, senders, &bob, "second", &MessagePart { header, ..part }, 5);
    bob.run_poll(Full).await;
    (list_changes(&events), get_contact(&bob, "alice").link == link)
}

#[tokio::test(start_paused = true)]
async fn follows_a_second_move_if_version_1_has_followed_the_first() {
    for header in [None, Some(ConversationHeader { move_count: 1, ..ConversationHeader::default() })] {
        assert_eq!(open_move_after_upgrade(header, false).await, (vec![Moved], true));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the thief's move was followed")]
async fn a_thiefs_move_is_a_conflict_if_version_1_has_followed_the_owners() {
    assert!(!open_move_after_upgrade(None, true).await.1, "the thief's move was followed");
}

/// Version 1 proves each unacknowledged move from the first mailbox. Its sender may upgrade between two moves.
/// Returns Alice, Bob after he has opened both notices, his reported changes and his data directory.
async fn open_two_version_1_moves(has_header: bool) -> (User, User, Vec<ContactChangeReason>, tempfile::TempDir) {
    let header = has_header.then(|| ConversationHeader { move_count: 1, ..ConversationHeader::default() });
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    fs::copy(get_fixture_path("client-v1.db"), directory.path().join("client.db")).unwrap();
    let (alice, bob) = (User::new(&network, 1), open_user(&network, directory.path()));
    for name in ["second", "third"] {
        alice.create_mailbox(name).unwrap();
    }
    let (secrets, events) = (read_stored_keys(&alice), bob.record_events());
    let relays = Vec::from_iter(network.genesis.directory.relays.iter().map(|relay| relay.index));
    // Polls then stay incomplete, as within one backlog.
    network.set_storage_fault(&relays, StorageFault::RefusesAcknowledgements);
    for (index, header) in [(1, None), (2, header)] {
        let (seed, coding) = (MessageSeed([index; 16]), network.genesis.parameters.coding);
        let part = split_message(seed, MessageKind::Control, network.get_time(), &[], coding).unwrap().remove(0);
        let senders = (&secrets[usize::from(index)].0, Some(&secrets[0].0));
        store_part_from(&network, senders, &bob, "second", &MessagePart { header, ..part }, 5);
        bob.run_poll(Full).await;
    }
    network.set_storage_fault(&[], StorageFault::RefusesAcknowledgements);
    (alice, bob, list_changes(&events), directory)
}

async fn assert_second_move_is_followed(has_header: bool) {
    let (alice, bob, changes, _directory) = open_two_version_1_moves(has_header).await;
    assert!(changes == [Moved; 2], "the second move was not followed: changes={changes:?}");
    assert_eq!(get_contact(&bob, "alice").link, alice.get_link(Some("third")).unwrap());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the second move was not followed: changes=[Moved, Conflict]")]
async fn follows_the_second_of_two_moves_that_a_version_1_contact_began() {
    assert_second_move_is_followed(false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the second move was not followed: changes=[Moved, Conflict]")]
async fn follows_the_second_of_two_moves_whose_sender_upgraded_between_them() {
    assert_second_move_is_followed(true).await;
}

#[tokio::test(start_paused = true)]
async fn adding_the_final_link_resolves_the_conflict_of_two_version_1_moves() {
    for has_header in [false, true] {
        let (alice, bob, changes, _directory) = open_two_version_1_moves(has_header).await;
        assert_eq!(changes, [Moved, ContactChangeReason::Conflict]);
        assert_eq!(get_contact(&bob, "alice").link, alice.get_link(Some("second")).unwrap());
        bob.add_contact("alice", &alice.get_link(Some("third")).unwrap()).unwrap();
        assert!(!get_contact(&bob, "alice").has_conflict);
        alice.add_contact_to_mailbox("bob", &bob.get_link(Some("second")).unwrap(), Some("third")).unwrap();
        for (sender, name, recipient, sender_name) in [(&alice, "bob", &bob, "alice"), (&bob, "alice", &alice, "bob")] {
            sender.save_text(name, sender_name).await;
            recipient.run_poll(Full).await;
            assert_eq!(find_sender(recipient, sender_name).unwrap(), sender_name, "has_header={has_header}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the superseded move was not ignored: changes=[Moved, Moved, Conflict]")]
async fn ignores_a_superseded_version_1_move_that_is_opened_last() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    fs::copy(get_fixture_path("client-v1.db"), directory.path().join("client.db")).unwrap();
    let (alice, bob) = (User::new(&network, 1), open_user(&network, directory.path()));
    let [_, link] = ["second", "third"].map(|name| alice.create_mailbox(name).unwrap());
    let (secrets, events, start_time) = (read_stored_keys(&alice), bob.record_events(), network.get_time());
    let relays = Vec::from_iter(network.genesis.directory.relays.iter().map(|relay| relay.index));
    network.set_storage_fault(&relays, StorageFault::RefusesAcknowledgements);
    for (index, time) in [(2, start_time), (1, start_time - HOUR)] {
        let (seed, coding) = (MessageSeed([index; 16]), network.genesis.parameters.coding);
        let part = split_message(seed, MessageKind::Control, time, &[], coding).unwrap().remove(0);
        store_part_from(&network, (&secrets[usize::from(index)].0, Some(&secrets[0].0)), &bob, "second", &part, 5);
        bob.run_poll(Full).await;
    }
    network.set_storage_fault(&[], StorageFault::RefusesAcknowledgements);
    network.publish_directory(&[]);
    assert!(bob.run_poll(Full).await.is_complete);
    let changes = list_changes(&events);
    assert!(changes == [Moved], "the superseded move was not ignored: changes={changes:?}");
    assert_eq!(get_contact(&bob, "alice").link, link);
}

#[tokio::test(start_paused = true)]
async fn a_later_version_1_move_of_a_thief_is_a_conflict_in_either_order() {
    for is_thief_opened_last in [false, true] {
        let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
        fs::copy(get_fixture_path("client-v1.db"), directory.path().join("client.db")).unwrap();
        let (alice, bob) = (User::new(&network, 1), open_user(&network, directory.path()));
        let thief = alice.copy_identity(3);
        let [link, thief_link] = [&alice, &thief].map(|user| user.create_mailbox("second").unwrap());
        assert_ne!(link, thief_link);
        let (events, start_time) = (bob.record_events(), network.get_time());
        let relays = Vec::from_iter(network.genesis.directory.relays.iter().map(|relay| relay.index));
        network.set_storage_fault(&relays, StorageFault::RefusesAcknowledgements);
        let mut notices = [(1, &alice, start_time - HOUR), (2, &thief, start_time)];
        if !is_thief_opened_last {
            notices.reverse();
        }
        for (index, sender, time) in notices {
            let (seed, coding) = (MessageSeed([index; 16]), network.genesis.parameters.coding);
            let part = split_message(seed, MessageKind::Control, time, &[], coding).unwrap().remove(0);
            let secrets = read_stored_keys(sender);
            store_part_from(&network, (&secrets[1].0, Some(&secrets[0].0)), &bob, "second", &part, 5);
            bob.run_poll(Full).await;
        }
        network.set_storage_fault(&[], StorageFault::RefusesAcknowledgements);
        network.publish_directory(&[]);
        assert!(bob.run_poll(Full).await.is_complete);
        let (contact, changes) = (get_contact(&bob, "alice"), list_changes(&events));
        assert!(contact.has_conflict, "no conflict: is_thief_opened_last={is_thief_opened_last}, changes={changes:?}");
        assert_eq!(contact.link, link);
    }
}

/// Version 2 gave a move count to a message that was pending at the move, so its predecessor is not the last one.
/// Returns Alice and the envelopes of that message, its two successors, the notice and a thief's message.
fn create_version_2_backlog() -> (TestNetwork, User, Vec<Envelope>) {
    let (network, alice, bob) = create_mutual_contacts();
    bob.create_mailbox("new").unwrap();
    let (secrets, coding) = (read_stored_keys(&bob), network.genesis.parameters.coding);
    let envelopes = [("first", 1, 0, 1), ("second", 2, 1, 0), ("third", 3, 2, 0), ("", 0, 3, 1), ("thief", 2, 1, 0)];
    let mut backlog = Vec::new();
    for (seed, (text, sequence, previous_sequence, move_count)) in (1..).zip(envelopes) {
        let kind = if sequence == 0 { MessageKind::Control } else { MessageKind::Content };
        let mut part = split_message(MessageSeed([seed; 16]), kind, network.get_time(), text.as_bytes(), coding)
            .unwrap()
            .remove(0);
        let id = MessageSeed([previous_sequence; 16]).derive_id();
        let previous = (previous_sequence > 0).then_some(MessageReference { sequence: previous_sequence.into(), id });
        part.header = Some(ConversationHeader { sequence, previous, move_count, ..ConversationHeader::default() });
        let senders = (&secrets[usize::from(move_count)].0, (move_count > 0).then_some(&secrets[0].0));
        store_part_from(&network, senders, &alice, "default", &part, 5);
        backlog.extend(take_envelopes(&network));
    }
    (network, alice, backlog)
}

#[tokio::test(start_paused = true)]
async fn a_version_2_notice_vouches_for_the_successors_of_a_message_that_was_pending_at_the_move() {
    let (network, alice, envelopes) = create_version_2_backlog();
    for order in (0..envelopes.len()).permutations(envelopes.len()) {
        let alice = alice.copy_identity(3);
        deliver_backlog(&network, &alice, &Vec::from_iter(order.iter().map(|index| envelopes[*index].clone()))).await;
        let has_name = ["first", "second", "third", "thief"].map(|text| find_sender(&alice, text).unwrap() == "bob");
        assert_eq!(has_name, [true, true, true, false], "order={order:?}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a message from before the move was announced as a stranger's: order=[0, 3, 1, 2]")]
async fn announces_a_message_from_before_a_version_2_move_under_its_senders_name() {
    let (network, alice, envelopes) = create_version_2_backlog();
    // The first order is the control: the chain from the notice arrives before the message "second".
    for order in [[0, 3, 2, 1], [0, 3, 1, 2]] {
        let alice = alice.copy_identity(3);
        let events = alice.record_events();
        deliver_backlog(&network, &alice, &order.map(|index| envelopes[index].clone())).await;
        let get_sender =
            |event| if let Event::Delivered(delivery) = event { Some(delivery.message.contact) } else { None };
        let senders = Vec::from_iter(events.try_iter().filter_map(get_sender));
        assert_eq!(senders.len(), 3, "order={order:?}");
        assert_eq!(
            senders, ["bob"; 3],
            "a message from before the move was announced as a stranger's: order={order:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_message_from_after_a_version_2_move_keeps_its_senders_name_after_the_upgrade() {
    let (network, alice, bob) = create_mutual_contacts();
    let links = [bob.get_link(None).unwrap(), bob.create_mailbox("new").unwrap()];
    let [old_id, new_id] = links.map(|link| compute_hash("gullwing/v1/mailbox-id", &link.keys));
    bob.move_contact("alice", "new").unwrap();
    flush_outbox(&bob).await;
    let mut envelopes = take_envelopes(&network);
    bob.enqueue_message("alice", b"pending").unwrap();
    let link = alice.get_link(None).unwrap();
    // Writes the fields of `ContactV2`, with an unacknowledged move from `old_id` to `new_id`.
    let downgrade_contact = |transaction: &mut dyn Transaction| {
        let (key, _) = transaction.list_records("contacts_v3", 1)?.remove(0);
        let fields = ("alice", [false; 4], link, None::<AdvertisedKey>, new_id, vec![old_id], [true; 2], new_id);
        transaction.put_record("contacts_v2", &key, &[key.as_slice(), &encode_value(&fields)].concat())?;
        transaction.delete_record("contacts_v3", &key)?;
        transaction.put_record("record_version", &[], &encode_value(&2u32))
    };
    bob.store.write(downgrade_contact).unwrap();
    flush_outbox(&bob.copy_identity(3)).await;
    envelopes.extend(take_envelopes(&network));
    for order in (0..envelopes.len()).permutations(envelopes.len()) {
        let alice = alice.copy_identity(4);
        deliver_backlog(&network, &alice, &Vec::from_iter(order.iter().map(|index| envelopes[*index].clone()))).await;
        assert_eq!(find_sender(&alice, "pending").unwrap(), "bob", "order={order:?}");
    }
}
