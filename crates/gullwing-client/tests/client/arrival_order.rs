//! The property that the order in which envelopes are opened changes no message, link or reply mailbox.

use std::collections::BTreeSet;

use gullwing_client::ContactChangeReason::Conflict;
use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::PollMode::Full;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::contacts::list_changes;
use crate::delivery::list_delivery_states;
use crate::move_backlogs::deliver_backlog;
use crate::moves::{
    Envelope, deliver_envelopes, find_sender, flush_outbox, has_mailbox, pad_text, retire_mailbox, take_envelopes,
    writes_to,
};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_mutual_contacts};

const SCENARIO_COUNT: u64 = 24;
const ACTION_COUNT: u64 = 8;
const ORDER_COUNT: u64 = 4;

/// Bob writes to one or two mailboxes of Alice, moves, and changes to a copy of his store. Copies of Alice fetch the envelopes in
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
    let mut texts = BTreeSet::from(["first".to_owned()]);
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
        texts.extend((action < 4).then(|| label.clone()));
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
        let owners = Vec::from_iter(contacts.iter().filter(|contact| has_mailbox(contact, &link)));
        assert!(owners.len() == 1 && (owners[0].name == "bob") == is_named, "{context}: {contacts:?}");
        assert!(contacts.iter().all(|contact| !contact.has_conflict), "{context}: {contacts:?}");
        if is_blocked {
            assert!(contacts.iter().all(|contact| contact.is_blocked), "{context}");
            continue;
        }
        assert_eq!(owners[0].mailbox, reply_mailbox, "{context}");
        assert_eq!(recipient.list_received_texts().len(), texts.len(), "{context}");
        for text in &texts {
            let sender = find_sender(&recipient, text).unwrap();
            assert!(sender == owners[0].name, "wrong sender: {context}, text={text}, sender={sender}");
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
/// envelopes may then omit the route.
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

/// One device of Bob moves among four mailboxes and writes. Copies of Alice open that backlog in random orders.
async fn check_returning_moves(seed: u64) {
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
        let recipient = alice.copy_identity(100 + order_index);
        let events = recipient.record_events();
        let order = deliver_shuffled_backlog(&network, &recipient, &envelopes, &mut rng).await;
        let context = format!(
            "seed={seed}, mailboxes={mailboxes:?}, fetched_count={fetched_count}, texts={texts:?}, order={order:?}"
        );
        assert!(!list_changes(&events).contains(&Conflict), "false conflict: {context}");
        let contacts = recipient.list_contacts().unwrap();
        let name = find_sender(&recipient, "first").unwrap();
        assert!(writes_to(&recipient, &name, &link) && (name == "bob") == is_named, "wrong link: {context}");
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
        check_returning_moves(seed).await;
    }
}
