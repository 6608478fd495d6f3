//! The property that the order in which envelopes are opened changes no message, link or reply mailbox.

use std::collections::BTreeMap;

use gullwing_client::PollMode::Full;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::moves::{deliver_envelopes, find_sender, flush_outbox, pad_text, retire_mailbox, take_envelopes};
use crate::user::create_mutual_contacts;

const SCENARIO_COUNT: u64 = 24;
const ACTION_COUNT: u64 = 8;
const ORDER_COUNT: u64 = 4;

/// Bob writes to one or two mailboxes of Alice, moves and loses his phone. Copies of Alice fetch the envelopes in
/// random orders.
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

    for order_index in 0..ORDER_COUNT {
        let (recipient, context) =
            (alice.copy_identity(100 + order_index), format!("seed={seed}, order={order_index}"));
        envelopes.shuffle(&mut rng);
        deliver_envelopes(&network, &recipient, &envelopes).await;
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
