//! Moves of mailboxes, whose envelopes arrive in any order.

use std::collections::BTreeMap;

use gullwing_client::ContactChangeReason::{Conflict, Moved};
use gullwing_client::DeliveryState::{Confirmed, FormerMailbox, Unconfirmed};
use gullwing_client::PollMode::Full;
use gullwing_client::{ClientError, Contact, ContactLink, Event, Retirement};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, Fragment};
use gullwing_protocol::message::{MessageKind, MessageSeed, split_message};
use gullwing_protocol::token_signer::TokenSigner;
use itertools::Itertools as _;
use tokio::time::sleep;

use crate::contacts::{list_changes, move_alice};
use crate::delivery::{list_delivery_states, request_confirmation};
use crate::identity::{receive_message, store_part};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts};

/// The fragments of one envelope, by relay.
pub type Envelope = BTreeMap<RelayIndex, Vec<Fragment>>;

/// Removes all envelopes from the relays.
pub fn take_envelopes(network: &TestNetwork) -> Vec<Envelope> {
    let stored = std::mem::take(&mut network.lock().nodes.fragments);
    let get_id = |fragment: &Fragment| EnvelopeId::from(&fragment.manifest.public);
    let select_envelope = |id| {
        let mut envelope = stored.clone();
        envelope.values_mut().for_each(|fragments| fragments.retain(|fragment| get_id(fragment) == id));
        envelope
    };
    stored.values().flatten().map(get_id).unique().map(select_envelope).collect()
}

/// Lets `recipient` fetch `envelopes`, one per poll.
pub async fn deliver_envelopes(network: &TestNetwork, recipient: &User, envelopes: &[Envelope]) {
    for envelope in envelopes {
        network.lock().nodes.fragments = envelope.clone();
        recipient.run_poll(Full).await;
    }
}

/// Returns a text that needs two envelopes.
pub fn pad_text(text: &str) -> String {
    format!("{text:1500}")
}

/// Returns the name under which the history of `user` has `text`, with or without padding.
pub fn find_sender(user: &User, text: &str) -> Option<String> {
    let mut messages = user.list_history(None).unwrap().into_iter();
    messages.find(|message| message.body.trim_ascii_end() == text.as_bytes()).map(|message| message.contact)
}

pub fn get_contact(user: &User, name: &str) -> Contact {
    user.list_recipients(name).unwrap().remove(0)
}

/// Returns whether `contact` is at the mailbox of `link`. A moved contact keeps its identity, so the links can differ.
pub fn has_mailbox(contact: &Contact, link: &ContactLink) -> bool {
    contact.link.is_some_and(|other| other.mailbox() == link.mailbox())
}

/// Returns whether the messages of `user` to `name` go to the mailbox of `link`.
pub fn writes_to(user: &User, name: &str, link: &ContactLink) -> bool {
    has_mailbox(&get_contact(user, name), link)
}

/// Retires `mailbox` to the new mailbox `successor`, and returns its link.
pub async fn retire_mailbox(user: &User, mailbox: &str, successor: &str) -> ContactLink {
    user.create_mailbox(successor).unwrap();
    user.retire_mailbox(mailbox, Some(successor), Retirement::Immediate).unwrap();
    flush_outbox(user).await;
    user.get_link(Some(successor)).unwrap()
}

/// Waits until the automatic messages of `user` are due, and lets a poll send them.
pub async fn send_delayed_messages(user: &User) {
    user.mint_tokens(user.list_outbox().unwrap().len());
    sleep(HOUR).await;
    user.run_poll(Full).await;
}

pub async fn flush_outbox(user: &User) {
    user.mint_tokens(2 * user.list_outbox().unwrap().len());
    user.retry_outbox(TIMEOUT).await.unwrap();
    assert_eq!(user.list_outbox().unwrap(), []);
}

/// Gives Alice the mailbox `tips`, which Bob knows as `tip-line`.
pub fn create_tip_line(alice: &User, bob: &User) {
    bob.add_contact("tip-line", &alice.create_mailbox("tips").unwrap()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn joins_the_parts_of_a_message_that_arrive_on_both_sides_of_a_move() {
    let (network, alice, lost_phone) = create_mutual_contacts();
    let bob = lost_phone.copy_identity(3);
    lost_phone.save_text("alice", &pad_text("long")).await;
    let mut envelopes = take_envelopes(&network);
    retire_mailbox(&bob, "default", "new").await;
    envelopes.insert(1, take_envelopes(&network).remove(0));
    deliver_envelopes(&network, &alice, &envelopes).await;
    assert_eq!(alice.list_received_texts(), [pad_text("long")]);
    assert!(alice.run_poll(Full).await.pending.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_message_that_was_pending_at_a_move_does_not_disown_its_successors() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.enqueue_message("alice", b"pending").unwrap();
    bob.save_text("alice", "saved").await;
    let saved_envelopes = take_envelopes(&network);
    bob.create_mailbox("new").unwrap();
    bob.move_contact("alice", "new").unwrap();
    bob.mint_tokens(1);
    bob.transmit_message(bob.list_outbox().unwrap()[0].id, TIMEOUT).await.unwrap();
    deliver_envelopes(&network, &alice, &[take_envelopes(&network), saved_envelopes].concat()).await;
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    assert_eq!(alice.list_history(Some("bob")).unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn follows_a_notice_that_precedes_the_first_message_or_the_added_link() {
    for (has_message, is_added) in [(true, false), (false, true), (true, true)] {
        let (network, alice, bob) = create_mutual_contacts();
        alice.remove_contact("bob").unwrap();
        let former_link = bob.get_link(None).unwrap();
        if has_message {
            bob.save_text("alice", "first").await;
        }
        let envelopes = take_envelopes(&network);
        let (events, link) = (alice.record_events(), retire_mailbox(&bob, "default", "new").await);
        deliver_envelopes(&network, &alice, &[take_envelopes(&network), envelopes].concat()).await;
        if is_added {
            alice.add_contact("bob", &former_link).unwrap();
        }
        let [contact] = alice.list_contacts().unwrap().try_into().unwrap();
        // A user who adds a link that its owner has left is told so.
        assert!(has_mailbox(&contact, &link));
        assert_eq!(list_changes(&events), vec![Moved; usize::from(is_added)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrected_link_belongs_only_to_the_name_that_gets_it() {
    let (network, alice, bob) = create_mutual_contacts();
    let carol = User::new(&network, 3);
    carol.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    for (name, user) in [("bob", &carol), ("bob", &bob), ("carol", &carol)] {
        alice.add_contact(name, &user.get_link(None).unwrap()).unwrap();
    }
    alice.block_contact("bob").unwrap();
    carol.save_text("alice", "hello").await;
    assert_eq!(receive_message(&alice).await.contact, "carol");
    alice.unblock_contact("bob").unwrap();
    let (events, link) = (alice.record_events(), move_alice(&carol, "new").await);
    alice.run_poll(Full).await;
    assert_eq!((writes_to(&alice, "carol", &link), list_changes(&events)), (true, vec![Moved]));
}

#[tokio::test(start_paused = true)]
async fn an_earlier_link_of_a_contact_gets_no_second_name_and_undoes_no_move() {
    let (_network, alice, bob) = create_mutual_contacts();
    let (former_link, link) = (bob.get_link(None).unwrap(), move_alice(&bob, "new").await);
    alice.run_poll(Full).await;
    assert!(matches!(alice.add_contact("other", &former_link), Err(ClientError::DuplicateLink(_))));
    alice.add_contact("bob", &former_link).unwrap();
    assert!(writes_to(&alice, "bob", &link));
    bob.save_text("alice", "text").await;
    assert_eq!(receive_message(&alice).await.contact, "bob");
}

#[tokio::test(start_paused = true)]
async fn a_shared_mailbox_stays_with_the_contact_that_remains() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.add_contact("bob-work", &bob.create_mailbox("work").unwrap()).unwrap();
    bob.retire_mailbox("default", Some("work"), Retirement::Immediate).unwrap();
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    alice.remove_contact("bob-work").unwrap();
    bob.save_text("alice", "hello").await;
    assert_eq!(receive_message(&alice).await.contact, "bob");
}

#[tokio::test(start_paused = true)]
async fn follows_a_notice_to_a_mailbox_from_before_two_local_moves() {
    let (network, alice, bob) = create_mutual_contacts();
    for mailbox in ["second", "third"] {
        move_alice(&bob, mailbox).await;
    }
    take_envelopes(&network);
    let link = retire_mailbox(&alice, "default", "new").await;
    bob.run_poll(Full).await;
    assert!(writes_to(&bob, "alice", &link));
}

#[tokio::test(start_paused = true)]
async fn reports_a_move_during_a_block_at_the_unblock() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.block_contact("bob").unwrap();
    move_alice(&bob, "new").await;
    alice.run_poll(Full).await;
    let events = alice.record_events();
    alice.unblock_contact("bob").unwrap();
    assert_eq!(list_changes(&events), [Moved]);
}

#[tokio::test(start_paused = true)]
async fn a_notice_redirects_only_the_identity_to_which_it_was_sent() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    let link = bob.create_mailbox("new").unwrap();
    bob.move_contact("tip-line", "new").unwrap();
    flush_outbox(&bob).await;
    let events = alice.record_events();
    alice.run_poll(Full).await;
    alice.run_poll(Full).await;
    assert_eq!((get_contact(&alice, "bob").link, list_changes(&events)), (bob.get_link(None).ok(), vec![]));
    bob.save_text("tip-line", "selects the other conversation").await;
    alice.run_poll(Full).await;
    assert_eq!((writes_to(&alice, "bob", &link), list_changes(&events)), (true, vec![Moved]));
}

#[tokio::test(start_paused = true)]
async fn does_not_request_the_messages_that_a_block_discarded() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.block_contact("bob").unwrap();
    alice.remove_contact("bob").unwrap();
    bob.save_text("alice", "blocked").await;
    alice.run_poll(Full).await;
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    bob.save_text("alice", "unblocked").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "reply").await;
    bob.run_poll(Full).await;
    assert!(bob.list_outbox().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_replies_to_a_stranger_are_sent_and_confirmed_after_it_gets_an_existing_name() {
    let (network, alice, _) = create_mutual_contacts();
    let bob = User::new(&network, 3);
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    bob.save_text("alice", "new phone").await;
    let stranger = receive_message(&alice).await.contact;
    alice.save_text(&stranger, "saved").await;
    alice.enqueue_message(&stranger, b"pending").unwrap();
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    flush_outbox(&alice).await;
    alice.save_text("bob", "later").await;
    assert_eq!(bob.receive_texts(Full).await, ["saved", "pending", "later"]);
    bob.save_text("alice", "reply").await;
    alice.run_poll(Full).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_retirement_notifies_a_contact_that_last_wrote_to_another_mailbox() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    bob.save_text("tip-line", "tip").await;
    alice.run_poll(Full).await;
    let links = [retire_mailbox(&alice, "default", "new").await, retire_mailbox(&alice, "tips", "new-tips").await];
    bob.run_poll(Full).await;
    assert!(writes_to(&bob, "alice", &links[0]) && writes_to(&bob, "tip-line", &links[1]));
}

#[tokio::test(start_paused = true)]
async fn replies_from_the_mailbox_last_written_to_after_a_move_and_in_any_arrival_order() {
    for (names, is_reversed) in
        [["alice", "tip-line"], ["tip-line", "alice"]].into_iter().cartesian_product([false, true])
    {
        let (network, alice, bob) = create_mutual_contacts();
        create_tip_line(&alice, &bob);
        retire_mailbox(&alice, "default", "new").await;
        bob.run_poll(Full).await;
        let mut envelopes = Vec::new();
        for name in names {
            bob.save_text(name, name).await;
            envelopes.extend(take_envelopes(&network));
        }
        envelopes.rotate_left(is_reversed.into());
        deliver_envelopes(&network, &alice, &envelopes).await;
        alice.save_text("bob", "reply").await;
        assert_eq!(receive_message(&bob).await.contact, names[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_to_another_mailbox_does_not_stop_confirmations() {
    let (network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    request_confirmation(&bob, "alice").await;
    alice.mint_tokens(2);
    let send_confirmation = async || {
        alice.run_poll(Full).await;
        sleep(HOUR).await;
        alice.run_poll(Full).await;
        take_envelopes(&network).len()
    };
    assert_eq!(send_confirmation().await, 1);
    bob.save_text("tip-line", "tip").await;
    alice.run_poll(Full).await;
    bob.mint_tokens(1);
    bob.resend_message(bob.list_history(None).unwrap()[0].id, TIMEOUT).await.unwrap();
    assert_eq!(send_confirmation().await, 1);
}

#[tokio::test(start_paused = true)]
async fn the_successor_of_the_default_mailbox_is_the_default() {
    let (_network, alice, _) = create_mutual_contacts();
    alice.create_mailbox("untrusted").unwrap();
    let certificate = *alice.get_link(None).unwrap().certificate();
    let link = retire_mailbox(&alice, "default", "new").await;
    assert_eq!((link, *link.certificate()), (alice.get_link(None).unwrap(), certificate));
}

#[tokio::test(start_paused = true)]
async fn a_retirement_under_a_slow_clock_keeps_the_waiting_messages() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    sleep(3 * DAY).await;
    bob.save_text("tip-line", "tip").await;
    let alice = alice.restart_with_clock_delay(30 * DAY);
    alice.retire_mailbox("tips", None, Retirement::Immediate).unwrap();
    assert!(!alice.list_mailboxes().unwrap()[1].has_pending_notices);
    assert_eq!(alice.receive_texts(Full).await, ["tip"]);
    sleep(2 * DAY).await;
    bob.save_text("tip-line", "too late").await;
    assert!(alice.receive_texts(Full).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn moves_a_contact_from_an_erased_mailbox() {
    let (network, alice, bob) = create_mutual_contacts();
    let link = bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", None, Retirement::Immediate).unwrap();
    bob.run_poll(Full).await;
    skip_retention(&network, &bob).await;
    assert_eq!(bob.list_mailboxes().unwrap().len(), 1);
    assert!(matches!(bob.send("alice", b"", TIMEOUT).await, Err(ClientError::ContactWithoutMailbox(_))));
    bob.move_contact("alice", "new").unwrap();
    bob.retry_outbox(TIMEOUT).await.unwrap();
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &link));
}

#[tokio::test(start_paused = true)]
async fn reports_a_message_that_was_saved_at_a_mailbox_that_its_contact_has_left() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "received").await;
    bob.run_poll(Full).await;
    retire_mailbox(&bob, "default", "new").await;
    sleep(2 * DAY).await;
    alice.save_text("bob", "too late").await;
    let events = alice.record_events();
    alice.run_poll(Full).await;
    alice.run_poll(Full).await;
    assert!(bob.receive_texts(Full).await.is_empty());
    assert_ne!(list_delivery_states(&alice)[1], Unconfirmed, "the sender is not told");
    let get_state = |event| if let Event::DeliveryChanged(message) = event { message.delivery } else { None };
    assert_eq!(Vec::from_iter(events.try_iter().filter_map(get_state)), [Confirmed, FormerMailbox]);
    assert!(alice.list_outbox().unwrap().is_empty());

    alice.mint_tokens(1);
    alice.resend_message(alice.list_history(None).unwrap()[1].id, TIMEOUT).await.unwrap();
    assert_eq!(list_delivery_states(&alice), [Confirmed, Unconfirmed]);
    assert_eq!(bob.receive_texts(Full).await, ["too late"]);
}

#[tokio::test(start_paused = true)]
async fn a_contact_follows_moves_from_mailboxes_that_were_erased_during_its_absence() {
    let (one_move, two_moves) = (&["default", "new"][..], &["default", "second", "new"][..]);
    for (mailboxes, is_restored) in [(one_move, false), (two_moves, false), (one_move, true)] {
        let (network, alice, bob) = create_mutual_contacts();
        for (mailbox, successor) in mailboxes.iter().tuple_windows() {
            retire_mailbox(&bob, mailbox, successor).await;
        }
        if is_restored {
            let lost_copy = alice.copy_identity(3);
            lost_copy.run_poll(Full).await;
            lost_copy.save_text("bob", "acknowledged").await;
        }
        for _ in 0..2 {
            bob.run_poll(Full).await;
            sleep(11 * DAY).await;
            network.publish_directory(&[]);
            take_envelopes(&network);
        }
        bob.run_poll(Full).await;
        assert_eq!(bob.list_mailboxes().unwrap().len(), 1);
        let key = include_bytes!("../../../gullwing-protocol/tests/message_path/test-issuer-key.der");
        let signer = TokenSigner::from_pkcs8(FIRST_EPOCH + 22, key).unwrap();
        network.publish_version(|directory| {
            directory.issuers[0].keys.push(signer.public_key().clone());
            directory.issuers[0].updated_at = directory.timestamp;
        });
        for user in [&alice, &bob] {
            user.run_poll(Full).await;
            user.import_tokens((0..4).map(|_| signer.mint_token(&mut rand::rng())).collect()).unwrap();
        }
        bob.save_text("alice", "hello").await;
        alice.run_poll(Full).await;
        assert_eq!(find_sender(&alice, "hello").unwrap(), "bob", "mailboxes={mailboxes:?}");
        alice.save_text("bob", "reply").await;
        assert_eq!(bob.receive_texts(Full).await, ["reply"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_blocked_contacts_earlier_message_is_discarded_before_the_notice_of_its_move() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.block_contact("bob").unwrap();
    bob.save_text("alice", "abuse").await;
    move_alice(&bob, "new").await;
    take_envelopes(&network);
    bob.mint_tokens(1);
    bob.resend_message(bob.list_history(None).unwrap()[0].id, TIMEOUT).await.unwrap();
    assert_eq!(alice.receive_texts(Full).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn confirms_a_message_that_is_opened_after_the_notice_of_its_senders_move() {
    let (network, alice, bob) = create_mutual_contacts();
    request_confirmation(&bob, "alice").await;
    let envelopes = take_envelopes(&network);
    move_alice(&bob, "new").await;
    alice.run_poll(Full).await;
    deliver_envelopes(&network, &alice, &envelopes).await;
    send_delayed_messages(&alice).await;
    bob.run_poll(Full).await;
    assert_eq!(list_delivery_states(&bob), [Confirmed]);
}

#[tokio::test(start_paused = true)]
async fn repeats_a_notice_that_was_saved_at_a_mailbox_that_its_contact_has_left() {
    let (_network, alice, bob) = create_mutual_contacts();
    retire_mailbox(&bob, "default", "new").await;
    sleep(2 * DAY).await;
    let link = retire_mailbox(&alice, "default", "new").await;
    alice.run_poll(Full).await;
    send_delayed_messages(&alice).await;
    bob.run_poll(Full).await;
    assert!(writes_to(&bob, "alice", &link));
    send_delayed_messages(&bob).await;
    alice.run_poll(Full).await;
    assert!(alice.list_outbox().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_contact_follows_moves_whose_notices_expired() {
    for (move_count, fetched_count) in [(1, 0), (2, 0), (3, 0), (3, 1)] {
        let (network, alice, bob) = create_mutual_contacts();
        for index in 0..move_count {
            move_alice(&bob, &format!("mailbox-{index}")).await;
            if index < fetched_count {
                alice.run_poll(Full).await;
            }
        }
        take_envelopes(&network);
        sleep(DAY).await;

        bob.save_text("alice", "hello").await;
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        assert_eq!(find_sender(&alice, "hello").unwrap(), "bob", "move_count={move_count}");
        alice.save_text("bob", "reply").await;
        assert_eq!(bob.receive_texts(Full).await, ["reply"]);
        sleep(DAY).await;
        bob.save_text("alice", "acknowledged").await;
        assert!(bob.list_outbox().unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_contact_follows_a_move_that_it_had_acknowledged() {
    let (_network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    let link = retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "noted").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", &pad_text("hello")).await;
    assert_eq!(receive_message(&restored).await.contact, "bob");
    assert!(writes_to(&restored, "bob", &link));
}

#[tokio::test(start_paused = true)]
async fn another_text_with_the_same_seed_suppresses_no_message() {
    let (network, alice, bob) = create_mutual_contacts();
    let (impostor, coding) = (User::new(&network, 3), network.genesis.parameters.coding);
    for (sender, text) in [(&impostor, "forged"), (&bob, "genuine"), (&bob, "genuine")] {
        let parts = split_message(MessageSeed([1; 16]), MessageKind::TEXT, network.get_time(), text.as_bytes(), coding);
        store_part(&network, sender, &alice, "default", &parts.unwrap()[0], 5);
        alice.run_poll(Full).await;
    }
    assert_eq!(alice.list_received_texts(), ["forged", "genuine"]);
}

#[tokio::test(start_paused = true)]
async fn clearing_the_history_or_removing_the_contact_erases_its_partial_messages() {
    for is_removed in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        bob.save_text("alice", &pad_text("long")).await;
        let first_seal = take_envelopes(&network);
        if !is_removed {
            move_alice(&bob, "new").await;
            bob.mint_tokens(2);
            bob.resend_message(bob.list_history(None).unwrap()[0].id, TIMEOUT).await.unwrap();
        }
        deliver_envelopes(&network, &alice, &[&first_seal[..1], &take_envelopes(&network)].concat()).await;
        let count_partial_messages =
            || alice.store.read(|transaction| transaction.count_records("partial_messages_v4")).unwrap();
        assert_eq!(count_partial_messages(), usize::from(is_removed));
        match is_removed {
            true => alice.remove_contact("bob").unwrap(),
            false => assert_eq!(alice.delete_conversation("bob").unwrap(), 1),
        }
        assert_eq!(count_partial_messages(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_back_and_on_is_no_conflict_in_any_order() {
    for is_reversed in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        move_alice(&bob, "second").await;
        alice.run_poll(Full).await;
        bob.move_contact("alice", "default").unwrap();
        flush_outbox(&bob).await;
        let mut envelopes = take_envelopes(&network);
        let link = move_alice(&bob, "third").await;
        envelopes.extend(take_envelopes(&network));
        if is_reversed {
            envelopes.reverse();
        }
        let events = alice.record_events();
        deliver_envelopes(&network, &alice, &envelopes).await;
        assert!(writes_to(&alice, "bob", &link));
        assert_eq!(list_changes(&events), vec![Moved; if is_reversed { 1 } else { 2 }], "is_reversed={is_reversed}");
    }
}

#[tokio::test(start_paused = true)]
async fn follows_a_move_to_a_link_that_the_user_once_replaced() {
    let (_network, alice, bob) = create_mutual_contacts();
    let (default_link, work_link) = (bob.get_link(None).unwrap(), bob.create_mailbox("work").unwrap());
    alice.remove_contact("bob").unwrap();
    for link in [work_link, default_link] {
        alice.add_contact("bob", &link).unwrap();
    }
    bob.retire_mailbox("default", Some("work"), Retirement::Graceful).unwrap();
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &work_link));
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_was_blocked_during_a_retirement_is_moved_at_its_unblock() {
    for mailboxes in [&["default", "new"][..], &["default", "second", "new"]] {
        let (_network, alice, bob) = create_mutual_contacts();
        bob.block_contact("alice").unwrap();
        for (mailbox, successor) in mailboxes.iter().tuple_windows() {
            retire_mailbox(&bob, mailbox, successor).await;
        }
        bob.unblock_contact("alice").unwrap();
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        assert!(writes_to(&alice, "bob", &bob.get_link(Some("new")).unwrap()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_notice_outlasts_a_block() {
    let (_network, alice, bob) = create_mutual_contacts();
    let link = bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", Some("new"), Retirement::Immediate).unwrap();
    bob.block_contact("alice").unwrap();
    assert!(bob.list_outbox().unwrap().is_empty());
    bob.unblock_contact("alice").unwrap();
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &link));
}

#[tokio::test(start_paused = true)]
async fn a_stranger_is_moved_when_it_is_added_after_a_retirement() {
    let (_network, alice, bob) = create_mutual_contacts();
    bob.remove_contact("alice").unwrap();
    alice.save_text("bob", "hello").await;
    let name = receive_message(&bob).await.contact;
    let link = retire_mailbox(&bob, "default", "new").await;
    bob.rename_contact(&name, "alice").unwrap();
    assert!(bob.list_outbox().unwrap().is_empty() && get_contact(&bob, "alice").has_unacknowledged_move);
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &link));
}

/// Lets the retention pass and `user` erase what has expired. Gives it a token of the new epoch.
pub async fn skip_retention(network: &TestNetwork, user: &User) {
    sleep(10 * DAY).await;
    let key = include_bytes!("../../../gullwing-protocol/tests/message_path/test-issuer-key.der");
    let signer = TokenSigner::from_pkcs8(FIRST_EPOCH + 10, key).unwrap();
    network.publish_version(|directory| {
        directory.issuers[0].keys = vec![signer.public_key().clone()];
        directory.issuers[0].updated_at = directory.timestamp;
    });
    user.run_poll(Full).await;
    user.import_tokens(vec![signer.mint_token(&mut rand::rng())]).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_contact_is_moved_at_an_unblock_after_the_erasure_of_the_retired_mailbox() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.block_contact("alice").unwrap();
    let link = retire_mailbox(&bob, "default", "new").await;
    bob.run_poll(Full).await;
    skip_retention(&network, &bob).await;
    assert_eq!(bob.list_mailboxes().unwrap().len(), 1);
    bob.unblock_contact("alice").unwrap();
    bob.retry_outbox(TIMEOUT).await.unwrap();
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &link));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_reported_after_a_block_that_outlasts_the_retention() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.block_contact("bob").unwrap();
    move_alice(&bob.copy_identity(3), "new").await;
    sleep(2 * DAY).await;
    bob.save_text("alice", "from the other copy").await;
    alice.run_poll(Full).await;
    skip_retention(&network, &alice).await;
    let events = alice.record_events();
    alice.unblock_contact("bob").unwrap();
    assert_eq!(list_changes(&events), [Moved, Conflict]);
}

#[tokio::test(start_paused = true)]
async fn a_blocked_contact_whose_link_changes_after_the_erasure_is_moved_at_its_unblock() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.block_contact("alice").unwrap();
    let link = retire_mailbox(&bob, "default", "new").await;
    bob.run_poll(Full).await;
    skip_retention(&network, &bob).await;
    bob.add_contact("alice", &alice.create_mailbox("other").unwrap()).unwrap();
    alice.add_contact_to_mailbox("bob", &get_contact(&alice, "bob").link.unwrap(), Some("other")).unwrap();
    bob.unblock_contact("alice").unwrap();
    bob.retry_outbox(TIMEOUT).await.unwrap();
    alice.run_poll(Full).await;
    assert!(get_contact(&bob, "alice").has_unacknowledged_move);
    assert!(writes_to(&alice, "bob", &link), "the contact kept the erased link");
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_is_added_to_a_mailbox_after_a_retirement_is_moved_or_marked() {
    for mailbox in ["new", "other"] {
        let (_network, alice, bob) = create_mutual_contacts();
        bob.remove_contact("alice").unwrap();
        alice.save_text("bob", "hello").await;
        bob.run_poll(Full).await;
        let link = retire_mailbox(&bob, "default", "new").await;
        bob.create_mailbox("other").unwrap();
        bob.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), Some(mailbox)).unwrap();
        assert!(get_contact(&bob, "alice").has_unacknowledged_move, "mailbox={mailbox}");
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        assert_eq!(writes_to(&alice, "bob", &link), mailbox == "new");
        alice.add_contact("bob", &bob.get_link(Some(mailbox)).unwrap()).unwrap();
        alice.save_text("bob", "has the link").await;
        bob.run_poll(Full).await;
        assert!(!get_contact(&bob, "alice").has_unacknowledged_move, "mailbox={mailbox}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_notice_leaves_the_outbox_if_the_mailbox_that_it_announces_is_erased() {
    let (network, _alice, bob) = create_mutual_contacts();
    bob.create_mailbox("separate").unwrap();
    bob.move_contact("alice", "separate").unwrap();
    bob.block_contact("alice").unwrap();
    bob.retire_mailbox("separate", None, Retirement::Immediate).unwrap();
    bob.run_poll(Full).await;
    skip_retention(&network, &bob).await;
    bob.unblock_contact("alice").unwrap();
    bob.retry_outbox(TIMEOUT).await.unwrap();
    assert_eq!(bob.list_outbox().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_message_from_before_a_return_does_not_acknowledge_it() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.save_text("alice", "old").await;
    let old_message = take_envelopes(&network);
    alice.create_mailbox("other").unwrap();
    alice.move_contact("bob", "other").unwrap();
    flush_outbox(&alice).await;
    bob.run_poll(Full).await;
    let link = move_alice(&bob, "new").await;
    let envelopes = [old_message, take_envelopes(&network)].concat();
    alice.move_contact("bob", "default").unwrap();
    flush_outbox(&alice).await;
    for envelopes in envelopes.into_iter().permutations(2) {
        let alice = alice.copy_identity(3);
        deliver_envelopes(&network, &alice, &envelopes).await;
        let contact = get_contact(&alice, "bob");
        assert!(
            has_mailbox(&contact, &link) && !contact.has_conflict && contact.has_unacknowledged_move,
            "{contact:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_for_a_confirmation_is_answered_once_a_move_identifies_its_sender() {
    let (network, alice, phone) = create_mutual_contacts();
    let bob = phone.copy_identity(3);
    retire_mailbox(&alice, "default", "second").await;
    phone.run_poll(Full).await;
    phone.save_text("alice", "acknowledges the move").await;
    alice.run_poll(Full).await;
    retire_mailbox(&bob, "default", "new").await;
    request_confirmation(&bob, "alice").await;
    for user in [&alice, &bob, &alice, &bob] {
        network.publish_directory(&[]);
        user.run_poll(Full).await;
        send_delayed_messages(user).await;
    }
    assert_eq!(list_delivery_states(&bob), [Confirmed]);
    assert!(!get_contact(&bob, "alice").has_unacknowledged_move);
}
