//! The property that the order in which envelopes are opened changes no message, link or reply mailbox.

use std::collections::BTreeMap;
use std::sync::Arc;

use gullwing_client::ContactChangeReason::Conflict;
use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::PollMode::Full;
use gullwing_client::store::{AccessMode, Store, StoreError, Transaction, Value};
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::contacts::list_changes;
use crate::conversation_logs::{deliver_backlog, move_to_mailbox};
use crate::delivery::list_delivery_states;
use crate::moves::{
    Envelope, deliver_envelopes, find_sender, flush_outbox, get_contact, pad_text, retire_mailbox, take_envelopes,
};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_mutual_contacts};

const SCENARIO_COUNT: u64 = 24;
const ACTION_COUNT: u64 = 8;
const ORDER_COUNT: u64 = 4;

/// Bob writes to one or two mailboxes of Alice, moves and loses his phone. Copies of Alice fetch the envelopes in
/// random orders, the last copy as one backlog.
async fn check_scenario(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (network, alice, mut bob) = create_mutual_contacts();
    let (is_named, has_tip_line, is_blocked) = (seed & 1 == 0, seed & 2 == 0, seed % 12 == 4 || seed % 12 == 6);
    if !is_named {
        alice.remove_contact("bob").unwrap();
    } else if is_blocked {
        alice.block_contact("bob").unwrap();
    }
    if has_tip_line {
        bob.add_contact("tip-line", &alice.create_mailbox("tips").unwrap()).unwrap();
    }
    bob.save_text("alice", "first").await;
    // Whether each text is in Bob's last backup. Any other cannot be told from a thief's.
    let mut texts = BTreeMap::from([("first".to_owned(), true)]);
    let (mut bob_mailbox, mut reply_mailbox) = ("default".to_owned(), "default");
    for index in 0..ACTION_COUNT {
        let (label, action) = (index.to_string(), rng.random_range(0..5));
        let text = if rng.random() { pad_text(&label) } else { label.clone() };
        if action < 3 && has_tip_line {
            reply_mailbox = if rng.random() { "tips" } else { "default" };
        }
        let recipient = if reply_mailbox == "tips" { "tip-line" } else { "alice" };
        match action {
            0 | 1 => _ = bob.save_text(recipient, &text).await,
            2 => _ = bob.enqueue_message(recipient, text.as_bytes()).unwrap(),
            3 => {
                let restored = bob.copy_identity(10 + index);
                std::mem::replace(&mut bob, restored).save_text(recipient, &text).await;
            }
            _ => {}
        }
        texts.extend((action < 4).then(|| (label.clone(), action < 3)));
        if action >= 3 {
            retire_mailbox(&bob, &std::mem::replace(&mut bob_mailbox, label.clone()), &label).await;
        }
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    }
    flush_outbox(&bob).await;
    let (mut envelopes, link) = (take_envelopes(&network), bob.get_link(None).unwrap());

    for order_index in 0..=ORDER_COUNT {
        let (recipient, context) =
            (alice.copy_identity(100 + order_index), format!("seed={seed}, order={order_index}"));
        envelopes.shuffle(&mut rng);
        match order_index < ORDER_COUNT {
            true => deliver_envelopes(&network, &recipient, &envelopes).await,
            false => deliver_backlog(&network, &recipient, &envelopes).await,
        }
        let contacts = recipient.list_contacts().unwrap();
        let owners = Vec::from_iter(contacts.iter().filter(|contact| contact.link == link));
        assert!(owners.len() == 1 && (owners[0].name == "bob") == is_named, "{context}: {contacts:?}");
        assert!(contacts.iter().all(|contact| !contact.has_conflict), "{context}: {contacts:?}");
        if is_blocked {
            assert!(contacts.iter().all(|contact| contact.is_blocked), "{context}");
            continue;
        }
        assert_eq!(owners[0].mailbox, reply_mailbox, "{context}");
        assert_eq!(recipient.list_received_texts().len(), texts.len(), "{context}");
        for (text, is_in_backup) in &texts {
            let sender = find_sender(&recipient, text).unwrap();
            assert!(!is_in_backup || sender == owners[0].name, "wrong sender: {context}, text={text}, sender={sender}");
        }
        assert!(recipient.run_poll(Full).await.pending.is_empty(), "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_arrival_order_gives_the_same_messages_link_and_reply_mailbox() {
    for seed in 0..SCENARIO_COUNT {
        check_scenario(seed).await;
    }
}

/// Returns `move_count` random targets among `mailboxes` for consecutive moves from `default`.
pub fn draw_moves(rng: &mut StdRng, mailboxes: &[&'static str], move_count: usize) -> Vec<&'static str> {
    let targets = std::iter::repeat_with(|| mailboxes[rng.random_range(0..mailboxes.len())]);
    std::iter::once("default").chain(targets).dedup().skip(1).take(move_count).collect()
}

/// Removes and returns the stored envelopes. If there is a `reader`, it acknowledges their moves to `sender`, whose next
/// envelopes then prove only one move, like those of 0.2.0.
async fn take_and_acknowledge(network: &TestNetwork, sender: &User, reader: Option<&User>) -> Vec<Envelope> {
    let envelopes = take_envelopes(network);
    if let Some(reader) = reader {
        deliver_envelopes(network, reader, &envelopes).await;
        reader.save_text("bob", "acknowledges the move").await;
        sender.run_poll(Full).await;
        take_envelopes(network);
    }
    envelopes
}

/// Skips the deletions that make moves final, so each poll orders them again, like a follower before its next round.
struct NonFinalizingStore(Arc<dyn Store>);

struct NonFinalizingTransaction<'a> {
    inner: Box<dyn Transaction + 'a>,
    is_finalizing: bool,
}

impl Store for NonFinalizingStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        Ok(Box::new(NonFinalizingTransaction { inner: self.0.begin_transaction(mode)?, is_finalizing: false }))
    }
}

impl Transaction for NonFinalizingTransaction<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        self.inner.get_record(table, key)
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        self.inner.put_record(table, key, value)
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        // `finalize_moves` starts with `recent_departures`.
        self.is_finalizing |= table == "recent_departures";
        if self.is_finalizing
            && ["recent_departures", "recent_proofs", "move_origins", "endpoint_logs"].contains(&table)
        {
            return Ok(true);
        }
        self.inner.delete_record(table, key)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        self.inner.list_records(table, limit)
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        self.inner.count_records(table)
    }

    fn commit(self: Box<Self>) -> Result<(), StoreError> {
        self.inner.commit()
    }
}

/// One device of Bob moves among four mailboxes and writes. Copies of Alice open that backlog in random orders.
async fn check_returning_moves(seed: u64, repeats_ordering: bool) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (network, alice, bob) = create_mutual_contacts();
    let (is_named, has_texts, reader) = (seed & 1 == 0, seed & 2 == 0, (seed & 4 == 0).then(|| alice.copy_identity(3)));
    if !is_named {
        alice.remove_contact("bob").unwrap();
    }
    bob.save_text("alice", "first").await;
    alice.run_poll(Full).await;
    alice.save_text(&find_sender(&alice, "first").unwrap(), "question").await;
    bob.run_poll(Full).await;
    let (move_count, fetched_count) = (rng.random_range(3..8), rng.random_range(0..3));
    let mailboxes = draw_moves(&mut rng, &["default", "b", "c", "d"], move_count);
    let (mut envelopes, mut texts) = (Vec::new(), vec!["first".to_owned()]);
    for (index, mailbox) in mailboxes.iter().enumerate() {
        bob.get_link(Some(mailbox)).or_else(|_| bob.create_mailbox(mailbox)).unwrap();
        bob.move_contact("alice", mailbox).unwrap();
        // A full envelope can leave a delayed confirmation in the outbox.
        bob.mint_tokens(2);
        bob.retry_outbox(TIMEOUT).await.unwrap();
        if has_texts && rng.random() {
            texts.push(index.to_string());
            bob.save_text("alice", &format!("{index:<width$}", width = if rng.random() { 1 } else { 1000 })).await;
        }
        envelopes.extend(take_and_acknowledge(&network, &bob, reader.as_ref()).await);
        if index < fetched_count {
            deliver_envelopes(&network, &alice, &std::mem::take(&mut envelopes)).await;
        }
    }
    let link = bob.get_link(mailboxes.last().copied()).unwrap();
    for order_index in 0..ORDER_COUNT {
        let mut recipient = alice.copy_identity(100 + order_index);
        if repeats_ordering {
            recipient = User::open(&network, Arc::new(NonFinalizingStore(recipient.store.clone())), 100 + order_index);
        }
        let events = recipient.record_events();
        let order = deliver_shuffled_backlog(&network, &recipient, &envelopes, &mut rng).await;
        if repeats_ordering {
            assert!(recipient.run_poll(Full).await.is_complete);
        }
        let context = format!(
            "seed={seed}, mailboxes={mailboxes:?}, fetched_count={fetched_count}, texts={texts:?}, order={order:?}"
        );
        assert!(!list_changes(&events).contains(&Conflict), "false conflict: {context}");
        let contacts = recipient.list_contacts().unwrap();
        let name = find_sender(&recipient, "first").unwrap();
        assert!(get_contact(&recipient, &name).link == link && (name == "bob") == is_named, "wrong link: {context}");
        for text in &texts {
            assert_eq!(find_sender(&recipient, text).unwrap(), name, "wrong sender: text={text}, {context}");
        }
        // The messages of `reader` reuse the number of Alice's.
        assert!(reader.is_some() || list_delivery_states(&recipient) == [Confirmed], "no confirmation: {context}");
        assert_eq!(contacts.len(), 1, "additional contact: {context}");
    }
}

/// Lets `recipient` open `envelopes` in a random order as one backlog. Returns their indexes in that order.
async fn deliver_shuffled_backlog(
    network: &TestNetwork,
    recipient: &User,
    envelopes: &[Envelope],
    rng: &mut StdRng,
) -> Vec<usize> {
    let mut order = Vec::from_iter(0..envelopes.len());
    order.shuffle(rng);
    deliver_backlog(network, recipient, &Vec::from_iter(order.iter().map(|index| envelopes[*index].clone()))).await;
    order
}

#[tokio::test(start_paused = true)]
async fn every_order_of_a_backlog_follows_the_returning_moves_of_one_device() {
    for seed in 0..SCENARIO_COUNT {
        check_returning_moves(seed, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_ordering_of_returning_moves_changes_no_sender() {
    // The additional seeds are those below 600 that fail if the first ordering drops its proofs.
    for seed in (0..SCENARIO_COUNT).chain([25, 401, 412]) {
        check_returning_moves(seed, true).await;
    }
}

/// Either Bob's backup or his lost phone lacks moves that led back to `default`. Bob leaves that mailbox, and then the
/// phone moves and writes. Copies of Alice open that backlog in random orders.
async fn check_competing_moves(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (network, alice, mut phone) = create_mutual_contacts();
    let mut bob = phone.copy_identity(3);
    for mailbox in [&[][..], &["travel", "default"], &["travel", "work", "default"]][rng.random_range(0..3)] {
        move_to_mailbox(&phone, mailbox).await;
        take_and_acknowledge(&network, &phone, Some(&alice)).await;
    }
    if seed & 3 == 0 {
        std::mem::swap(&mut bob, &mut phone);
    }
    let (owner_mailboxes, move_count) = (&["new", "last", "new"][..rng.random_range(1..4)], rng.random_range(1..5));
    let thief_mailboxes = draw_moves(&mut rng, &["default", "default", "thief", "other", "travel"], move_count);
    let (mut envelopes, mut texts) = (Vec::new(), Vec::new());
    for (sender, mailboxes, is_owner) in [(&bob, owner_mailboxes, true), (&phone, &thief_mailboxes, false)] {
        let reader = (seed & 4 == 0).then(|| alice.copy_identity(4 + u64::from(is_owner)));
        for mailbox in mailboxes {
            move_to_mailbox(sender, mailbox).await;
            if rng.random() {
                let text = format!("{mailbox} {}", envelopes.len());
                sender.save_text("alice", &text).await;
                texts.push((text, is_owner));
            }
            envelopes.extend(take_and_acknowledge(&network, sender, reader.as_ref()).await);
        }
    }
    let link = bob.get_link(owner_mailboxes.last().copied()).unwrap();
    for order_index in 0..ORDER_COUNT {
        let recipient = alice.copy_identity(100 + order_index);
        let order = deliver_shuffled_backlog(&network, &recipient, &envelopes, &mut rng).await;
        let context = format!(
            "seed={seed}, mailboxes={owner_mailboxes:?} and {thief_mailboxes:?}, texts={texts:?}, order={order:?}"
        );
        let contact = get_contact(&recipient, "bob");
        assert!(contact.link == link, "wrong link: {context}");
        assert!(contact.has_conflict, "no conflict: {context}");
        for (text, is_owner) in &texts {
            assert_eq!(
                find_sender(&recipient, text).unwrap() == "bob",
                *is_owner,
                "wrong sender: text={text}, {context}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_order_of_a_backlog_follows_the_owner_that_moved_before_its_lost_phone() {
    for seed in 0..SCENARIO_COUNT {
        check_competing_moves(seed).await;
    }
}
