//! Moves of mailboxes, whose envelopes arrive in any order.

use std::collections::BTreeMap;

use gullwing_client::ContactChangeReason::{Conflict, Moved};
use gullwing_client::DeliveryState::{Confirmed, FormerMailbox, Unconfirmed};
use gullwing_client::PollMode::Full;
use gullwing_client::store::Transaction;
use gullwing_client::{Contact, ContactLink, Event, Retirement};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, Fragment};
use gullwing_protocol::message::{MessageKind, MessageSeed, split_message};
use gullwing_protocol::time::{Calendar, Epoch};
use gullwing_protocol::token_signer::TokenSigner;
use itertools::{Itertools as _, iproduct};
use tokio::time::sleep;

use crate::contacts::{list_changes, move_alice};
use crate::delivery::{list_delivery_states, request_confirmation};
use crate::identity::{receive_message, store_part};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::storage::StorageFault;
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

/// Retires `mailbox` to the new mailbox `successor`, as after the loss of a phone. Returns the new link.
pub async fn retire_mailbox(user: &User, mailbox: &str, successor: &str) -> ContactLink {
    let link = user.create_mailbox(successor).unwrap();
    user.retire_mailbox(mailbox, Some(successor), Retirement::Immediate).unwrap();
    flush_outbox(user).await;
    link
}

/// Waits until the automatic messages of `user` are due, and lets a poll send them.
async fn send_delayed_messages(user: &User) {
    user.mint_tokens(user.list_outbox().unwrap().len());
    sleep(HOUR).await;
    user.run_poll(Full).await;
}

pub async fn flush_outbox(user: &User) {
    user.mint_tokens(2 * user.list_outbox().unwrap().len());
    user.retry_outbox(TIMEOUT).await.unwrap();
    assert!(user.list_outbox().unwrap().is_empty());
}

/// Gives Alice the mailbox `tips`, which Bob knows as `tip-line`.
fn create_tip_line(alice: &User, bob: &User) {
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
async fn blocking_and_removing_the_thief_does_not_block_the_contact() {
    let (_network, alice, thief) = create_mutual_contacts();
    let bob = thief.copy_identity(3);
    retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    thief.save_text("alice", "stolen").await;
    let stranger = receive_message(&alice).await.contact;
    alice.block_contact(&stranger).unwrap();
    alice.remove_contact(&stranger).unwrap();
    thief.save_text("alice", "blocked").await;
    bob.save_text("alice", "genuine").await;
    assert_eq!(alice.receive_texts(Full).await, ["genuine"]);
}

#[tokio::test(start_paused = true)]
async fn a_former_mailbox_cannot_use_a_number_of_an_earlier_generation() {
    let (_network, alice, lost_phone) = create_mutual_contacts();
    let [bob, thief] = [3, 4].map(|seed| lost_phone.copy_identity(seed));
    for text in ["1", "2"] {
        lost_phone.save_text("alice", text).await;
    }
    alice.run_poll(Full).await;
    bob.enqueue_message("alice", b"withdrawn").unwrap();
    bob.save_text("alice", "other 2").await;
    bob.delete_message(bob.list_outbox().unwrap()[0].id).unwrap();
    alice.run_poll(Full).await;
    retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    thief.save_text("alice", "other 1").await;
    assert_ne!(receive_message(&alice).await.contact, "bob");
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_former_mailbox_takes_over_no_contact_and_hides_no_conflict() {
    let (_network, alice, bob) = create_mutual_contacts();
    let [thief, claimant] = [3, 4].map(|seed| bob.copy_identity(seed));
    retire_mailbox(&bob, "default", "new").await;
    thief.remove_contact("alice").unwrap();
    thief.create_mailbox("first").unwrap();
    thief.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), Some("first")).unwrap();
    thief.save_text("alice", "stranger").await;
    alice.run_poll(Full).await;
    move_alice(&thief, "second").await;
    alice.run_poll(Full).await;
    thief.move_contact("alice", "default").unwrap();
    flush_outbox(&thief).await;
    alice.run_poll(Full).await;

    bob.save_text("alice", "genuine").await;
    assert_eq!(receive_message(&alice).await.contact, "bob");
    retire_mailbox(&claimant, "default", "other").await;
    alice.run_poll(Full).await;
    assert!(get_contact(&alice, "bob").has_conflict);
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
        let expected_changes = vec![Moved; usize::from(has_message) + usize::from(is_added)];
        assert_eq!((contact.link, list_changes(&events)), (link, expected_changes));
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
    assert_eq!((get_contact(&alice, "carol").link, list_changes(&events)), (link, vec![Moved]));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_proof_does_not_move_the_name_that_the_user_gave_to_the_former_link() {
    let (_network, alice, bob) = create_mutual_contacts();
    move_alice(&bob, "new").await;
    alice.run_poll(Full).await;
    alice.add_contact("lost-phone", &bob.get_link(None).unwrap()).unwrap();
    bob.save_text("alice", "with the proof").await;
    assert_eq!(receive_message(&alice).await.contact, "bob");
    assert_eq!(get_contact(&alice, "lost-phone").link, bob.get_link(None).unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_shared_link_stays_with_the_contact_that_remains() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.add_contact("bob-work", &retire_mailbox(&bob, "default", "work").await).unwrap();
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
    assert_eq!(get_contact(&bob, "alice").link, link);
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
async fn reports_a_notice_outside_the_conversation_without_following_it() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    bob.create_mailbox("new").unwrap();
    bob.move_contact("tip-line", "new").unwrap();
    flush_outbox(&bob).await;
    let events = alice.record_events();
    alice.run_poll(Full).await;
    alice.run_poll(Full).await;
    assert_eq!((get_contact(&alice, "bob").link, list_changes(&events)), (bob.get_link(None).unwrap(), vec![Conflict]));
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
    assert_eq!(["alice", "tip-line"].map(|name| get_contact(&bob, name).link), links);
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
    assert_eq!(retire_mailbox(&alice, "default", "new").await, alice.get_link(None).unwrap());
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
async fn refuses_a_move_from_an_erased_mailbox() {
    let (network, _alice, bob) = create_mutual_contacts();
    bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", None, Retirement::Immediate).unwrap();
    bob.run_poll(Full).await;
    sleep(11 * DAY).await;
    network.publish_directory(&[]);
    bob.run_poll(Full).await;
    assert_eq!(bob.list_mailboxes().unwrap().len(), 1);
    assert!(bob.move_contact("alice", "new").is_err(), "the move cannot be proved");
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
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        assert_eq!(find_sender(&alice, "hello").unwrap(), "bob", "mailboxes={mailboxes:?}");
        alice.save_text("bob", "reply").await;
        assert_eq!(bob.receive_texts(Full).await, ["reply"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_the_lost_phone_wrote_after_the_move_is_a_strangers_in_every_order() {
    for (delay, reuses_sequence, is_notice_first) in
        iproduct!([HOUR / 60, DAY / 2 + HOUR / 60], [false, true], [false, true])
    {
        let (network, alice, lost_phone) = create_mutual_contacts();
        let early_copy = lost_phone.copy_identity(4);
        lost_phone.save_text("alice", "received").await;
        alice.run_poll(Full).await;
        lost_phone.save_text("alice", "outstanding").await;
        let mut batches = vec![take_envelopes(&network)];
        let restored = lost_phone.copy_identity(3);
        retire_mailbox(&restored, "default", "new").await;
        batches.push(take_envelopes(&network));
        sleep(delay).await;
        network.publish_directory(&[]);
        if reuses_sequence { &early_copy } else { &lost_phone }.save_text("alice", "forged").await;
        batches.push(take_envelopes(&network));
        if !is_notice_first {
            batches.swap(1, 2);
        }
        deliver_envelopes(&network, &alice, &batches.concat()).await;
        let case = format!("delay={delay:?} reuses_sequence={reuses_sequence} is_notice_first={is_notice_first}");
        assert!(find_sender(&alice, "forged").unwrap().starts_with("stranger-"), "{case}");
        assert_eq!(["received", "outstanding"].map(|text| find_sender(&alice, text).unwrap()), ["bob"; 2], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_cannot_use_the_numbers_of_a_removed_conversation() {
    for order in (0..3).permutations(3) {
        let (network, alice, bob) = create_mutual_contacts();
        let (thief, link) = (bob.copy_identity(3), bob.get_link(None).unwrap());
        for text in ["1", "2"] {
            bob.save_text("alice", text).await;
        }
        alice.run_poll(Full).await;
        alice.remove_contact("bob").unwrap();
        alice.add_contact("bob", &link).unwrap();
        let mut envelopes = Vec::new();
        for (sender, text) in [(&bob, "3"), (&bob, "4"), (&thief, "forged")] {
            sender.save_text("alice", text).await;
            envelopes.extend(take_envelopes(&network));
        }
        retire_mailbox(&bob, "default", "new").await;
        alice.run_poll(Full).await;
        deliver_envelopes(&network, &alice, &Vec::from_iter(order.iter().map(|index| envelopes[*index].clone()))).await;
        assert!(find_sender(&alice, "forged").unwrap().starts_with("stranger-"), "order={order:?}");
        assert_eq!(["3", "4"].map(|text| find_sender(&alice, text).unwrap()), ["bob"; 2], "order={order:?}");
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
    assert_eq!(get_contact(&bob, "alice").link, link);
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
    assert_eq!(get_contact(&restored, "bob").link, link);
}

#[tokio::test(start_paused = true)]
async fn another_text_with_the_same_seed_suppresses_no_message() {
    let (network, alice, bob) = create_mutual_contacts();
    let (impostor, coding) = (User::new(&network, 3), network.genesis.parameters.coding);
    for (sender, text) in [(&impostor, "forged"), (&bob, "genuine"), (&bob, "genuine")] {
        let parts =
            split_message(MessageSeed([1; 16]), MessageKind::Content, network.get_time(), text.as_bytes(), coding);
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
        match is_removed {
            true => alice.remove_contact("bob").unwrap(),
            false => assert_eq!(alice.delete_conversation("bob").unwrap(), 1),
        }
        assert_eq!(alice.store.read(|transaction| transaction.count_records("partial_messages_v3")).unwrap(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_earlier_of_two_waiting_moves_is_followed_and_the_outbox_waits_for_the_user() {
    check_competing_moves(false).await;
}

#[tokio::test(start_paused = true)]
async fn the_earlier_of_two_moves_is_followed_if_a_second_poll_fetches_it() {
    check_competing_moves(true).await;
}

async fn check_competing_moves(needs_second_poll: bool) {
    let (network, alice, thief) = create_mutual_contacts();
    let bob = thief.copy_identity(3);
    let link = retire_mailbox(&bob, "default", "new").await;
    let notice = take_envelopes(&network).remove(0);
    sleep(DAY / 2 + HOUR / 60).await;
    network.publish_directory(&[]);
    move_alice(&thief, "stolen").await;
    thief.save_text("alice", "forged").await;
    // The holders of the earlier notice respond late.
    network.set_silent_relays(&Vec::from_iter(notice.keys().copied()));
    let events = alice.record_events();
    for (relay, fragments) in notice {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
    if needs_second_poll {
        assert_eq!(alice.receive_texts(Full).await, ["forged"]);
    }
    alice.mint_tokens(1);
    alice.enqueue_message("bob", b"secret").unwrap();
    let mut poll = std::pin::pin!(alice.poll(Full, 10 * TIMEOUT));
    if !needs_second_poll {
        assert!(tokio::time::timeout(TIMEOUT / 1000, &mut poll).await.is_err());
    }
    network.set_silent_relays(&[]);
    assert!(poll.await.unwrap().is_complete);

    assert_eq!(list_changes(&events).last(), Some(&Conflict));
    assert_eq!(get_contact(&alice, "bob").link, link);
    assert!(find_sender(&alice, "forged").unwrap().starts_with("stranger-"));
    assert!(alice.list_outbox().unwrap()[0].pending_reason.is_some());
    alice.add_contact("bob", &link).unwrap();
    flush_outbox(&alice).await;
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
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
        // A missing quorum keeps the first poll incomplete, as within one backlog.
        let members = network.genesis.directory.relays.iter().map(|relay| relay.index);
        let is_holder = |relay: &RelayIndex| envelopes[0].get(relay).is_some_and(|fragments| !fragments.is_empty());
        network.set_storage_fault(&Vec::from_iter(members.filter(is_holder)), StorageFault::RefusesAcknowledgements);
        deliver_envelopes(&network, &alice, &envelopes).await;
        assert_eq!(get_contact(&alice, "bob").link, link);
        assert_eq!(list_changes(&events), [Moved; 2], "is_reversed={is_reversed}");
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
    assert_eq!(get_contact(&alice, "bob").link, work_link);
}

#[tokio::test(start_paused = true)]
async fn a_mailbox_before_an_added_link_does_not_write_under_its_name_in_epoch_0() {
    let network = TestNetwork::with_parameters(|parameters| {
        parameters.calendar = Calendar::new(parameters.calendar.get_start(FIRST_EPOCH), DAY.as_millis() as u64);
    });
    let key = include_bytes!("../../../gullwing-protocol/tests/message_path/test-issuer-key.der");
    let signer = TokenSigner::from_pkcs8(Epoch(0), key).unwrap();
    sleep(HOUR).await;
    network.publish_version(|directory| {
        directory.issuers[0].keys = vec![signer.public_key().clone()];
        directory.issuers[0].updated_at = directory.timestamp;
    });
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    let thief = bob.copy_identity(3);
    for user in [&bob, &thief] {
        user.run_poll(Full).await;
        user.import_tokens((0..3).map(|_| signer.mint_token(&mut rand::rng())).collect()).unwrap();
    }
    for _ in 0..2 {
        bob.send("alice", b"lost", TIMEOUT).await.unwrap();
    }
    take_envelopes(&network);
    alice.add_contact("bob", &bob.create_mailbox("new").unwrap()).unwrap();
    bob.move_contact("alice", "new").unwrap();
    bob.retry_outbox(TIMEOUT).await.unwrap();
    alice.run_poll(Full).await;
    assert_eq!(thief.send("alice", b"forged", TIMEOUT).await.unwrap().pending_reason, None);
    assert_ne!(receive_message(&alice).await.contact, "bob");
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
        assert_eq!(get_contact(&alice, "bob").link, bob.get_link(Some("new")).unwrap());
    }
}

/// Alice moves after Bob's backup, and his phone acknowledges that. After `delay` he retires the phone's mailbox.
async fn check_notice_to_former_mailbox(delay: std::time::Duration) {
    let (network, alice, phone) = create_mutual_contacts();
    let bob = phone.copy_identity(3);
    retire_mailbox(&alice, "default", "second").await;
    phone.run_poll(Full).await;
    phone.save_text("alice", "acknowledges the move").await;
    alice.run_poll(Full).await;
    sleep(delay).await;
    network.publish_directory(&[]);
    let link = retire_mailbox(&bob, "default", "new").await;
    for user in [&alice, &bob] {
        user.run_poll(Full).await;
        send_delayed_messages(user).await;
    }
    alice.run_poll(Full).await;
    let contact = get_contact(&alice, "bob");
    alice.save_text("bob", "reply").await;
    bob.run_poll(Full).await;
    assert_eq!(get_contact(&bob, "alice").has_unacknowledged_move, contact.link != link);
    assert!(contact.link == link && !contact.has_conflict, "the contact kept the lost phone's link");
}

#[tokio::test(start_paused = true)]
async fn a_notice_to_a_former_mailbox_is_answered_with_the_move_from_it() {
    check_notice_to_former_mailbox(HOUR).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the contact kept the lost phone's link")]
async fn a_notice_reaches_a_contact_whose_mailbox_in_the_backup_has_stopped_receiving() {
    check_notice_to_former_mailbox(2 * DAY).await;
}

#[tokio::test(start_paused = true)]
async fn notices_to_two_former_mailboxes_are_answered_once_each() {
    let (network, alice_phone, bob_phone) = create_mutual_contacts();
    let (alice, bob) = (alice_phone.copy_identity(3), bob_phone.copy_identity(4));
    let mut notice = Vec::new();
    for (user, phone, name) in [(&alice, &bob_phone, "alice"), (&bob, &alice_phone, "bob")] {
        retire_mailbox(user, "default", "new").await;
        notice = take_envelopes(&network);
        deliver_envelopes(&network, phone, &notice).await;
        phone.save_text(name, "acknowledges the move").await;
        user.run_poll(Full).await;
    }
    let events = [alice.record_events(), bob.record_events()];
    deliver_envelopes(&network, &alice, &notice).await;
    for user in [&alice, &bob, &alice, &bob] {
        network.publish_directory(&[]);
        user.run_poll(Full).await;
        send_delayed_messages(user).await;
    }
    assert_eq!(events.map(|events| events.try_iter().filter(|event| matches!(event, Event::Saved(_))).count()), [1, 1]);
}

/// Alice moves after Bob's backup. He retires his lost phone's mailbox, and that phone fetches all that it can.
async fn check_answer_that_lost_phone_fetches(message_count: usize) {
    let (network, alice, phone) = create_mutual_contacts();
    let bob = phone.copy_identity(3);
    retire_mailbox(&alice, "default", "second").await;
    phone.run_poll(Full).await;
    phone.save_text("alice", "acknowledges the move").await;
    alice.run_poll(Full).await;
    sleep(HOUR).await;
    network.publish_directory(&[]);
    let link = retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    send_delayed_messages(&alice).await;
    phone.run_poll(Full).await;
    for index in 0..2 {
        if index < message_count {
            bob.save_text("alice", "from the new phone").await;
        }
        for user in [&alice, &bob] {
            user.run_poll(Full).await;
            send_delayed_messages(user).await;
        }
    }
    alice.run_poll(Full).await;
    assert!(get_contact(&alice, "bob").link == link, "the contact kept the lost phone's link");
}

#[tokio::test(start_paused = true)]
async fn a_message_to_a_former_mailbox_is_answered_after_the_lost_phone_has_fetched_the_first_answer() {
    for message_count in [1, 2] {
        check_answer_that_lost_phone_fetches(message_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_notice_reaches_a_contact_whose_answer_the_lost_phone_has_fetched() {
    check_answer_that_lost_phone_fetches(0).await;
}

#[tokio::test(start_paused = true)]
async fn the_notices_of_one_move_are_answered_at_each_former_mailbox() {
    let (network, alice, phone) = create_mutual_contacts();
    phone.add_contact("tips", &alice.create_mailbox("tips").unwrap()).unwrap();
    let moves = [("alice", "default", "second"), ("tips", "tips", "third")];
    for (name, ..) in moves {
        phone.save_text(name, "before the backup").await;
    }
    alice.run_poll(Full).await;
    let bob = phone.copy_identity(3);
    for (name, mailbox, successor) in moves {
        retire_mailbox(&alice, mailbox, successor).await;
        phone.run_poll(Full).await;
        phone.save_text(name, "acknowledges the move").await;
        alice.run_poll(Full).await;
    }
    sleep(HOUR).await;
    network.publish_directory(&[]);
    retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    send_delayed_messages(&alice).await;
    bob.run_poll(Full).await;
    for (name, _, successor) in moves {
        assert!(get_contact(&bob, name).link == alice.get_link(Some(successor)).unwrap(), "{name} has an old link");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_backup_and_a_moved_contact_exchange_links_while_the_lost_phone_polls() {
    for (acknowledged_count, has_further_move, bob_move_count, has_text) in
        iproduct!(1..3, [false, true], 1..3, [false, true])
    {
        let case = (acknowledged_count, has_further_move, bob_move_count, has_text);
        let (network, alice, phone) = create_mutual_contacts();
        let (bob, mailboxes) = (phone.copy_identity(3), ["default", "second", "third", "fourth"]);
        for index in 0..acknowledged_count + usize::from(has_further_move) {
            retire_mailbox(&alice, mailboxes[index], mailboxes[index + 1]).await;
            phone.run_poll(Full).await;
            if index < acknowledged_count {
                phone.save_text("alice", "acknowledges the move").await;
                alice.run_poll(Full).await;
            }
        }
        for index in 0..bob_move_count {
            retire_mailbox(&bob, mailboxes[index], mailboxes[index + 1]).await;
        }
        if has_text {
            bob.save_text("alice", "from the new phone").await;
        }
        for user in [&alice, &bob, &alice, &bob] {
            network.publish_directory(&[]);
            phone.run_poll(Full).await;
            user.run_poll(Full).await;
            send_delayed_messages(user).await;
        }
        for (user, name, other) in [(&alice, "bob", &bob), (&bob, "alice", &alice)] {
            let contact = get_contact(user, name);
            assert!(contact.link == other.get_link(None).unwrap() && !contact.has_conflict, "{case:?}: {contact:?}");
            assert!(user.list_outbox().unwrap().is_empty(), "{case:?}");
        }
    }
}

/// The holder of Alice's former mailbox can forge a notice from Bob. Such a claimant lacks the secret of Bob's link. A
/// copy of Bob that has removed Alice has both secrets, and must not show that to a sender that it has not moved.
#[tokio::test(start_paused = true)]
async fn an_answer_opens_only_with_the_contacts_secret_and_only_from_a_moved_contact() {
    let (network, alice, phone) = create_mutual_contacts();
    let bob = phone.copy_identity(3);
    retire_mailbox(&alice, "default", "second").await;
    phone.run_poll(Full).await;
    phone.save_text("alice", "acknowledges the move").await;
    alice.run_poll(Full).await;
    sleep(HOUR).await;
    network.publish_directory(&[]);
    retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    send_delayed_messages(&alice).await;
    let (answer, forger, unrelated_owner) = (take_envelopes(&network), bob.copy_identity(4), bob.copy_identity(5));
    let erase_first_mailbox = |transaction: &mut dyn Transaction| {
        ["mailboxes", "mailbox_secrets"].into_iter().try_for_each(|table| {
            let (key, _) = transaction.list_records(table, 1)?.remove(0);
            transaction.delete_record(table, &key).map(drop)
        })
    };
    forger.store.write(erase_first_mailbox).unwrap();
    unrelated_owner.remove_contact("alice").unwrap();
    for (user, discarded_count) in [(&forger, 1), (&unrelated_owner, 1), (&bob, 0)] {
        deliver_envelopes(&network, user, &answer).await;
        assert_eq!(user.count_discarded_envelopes().unwrap(), discarded_count);
    }
}

/// Follows "A lost or seized phone" in `docs/safety.md`, with and without the repetition of a later block.
#[tokio::test(start_paused = true)]
async fn the_lost_phone_procedure_withholds_the_link_from_a_contact_that_is_blocked_again() {
    for repeats_block in [true, false] {
        let (network, abuser, phone) = create_mutual_contacts();
        let (bob, old_link) = (phone.copy_identity(3), phone.get_link(None).unwrap());
        phone.block_contact("alice").unwrap();
        assert!(!get_contact(&bob, "alice").is_blocked);
        if repeats_block {
            bob.block_contact("alice").unwrap();
        }
        let link = retire_mailbox(&bob, "default", "new").await;
        request_confirmation(&abuser, "bob").await;
        retire_mailbox(&abuser, "default", "other").await;
        network.publish_directory(&[]);
        bob.run_poll(Full).await;
        send_delayed_messages(&bob).await;
        abuser.run_poll(Full).await;
        assert_eq!(get_contact(&abuser, "bob").link, if repeats_block { old_link } else { link });
    }
}

#[tokio::test(start_paused = true)]
async fn a_followers_outbox_waits_for_a_notice_after_a_brief_outage_and_in_a_later_mailbox() {
    for (has_outage, seed) in iproduct!([false, true], 10..14) {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, seed), User::new(&network, 2));
        let mailbox = if has_outage { "default" } else { alice.create_mailbox("work").map(|_| "work").unwrap() };
        alice.add_contact_to_mailbox("bob", &bob.get_link(None).unwrap(), Some(mailbox)).unwrap();
        bob.add_contact("alice", &alice.get_link(Some(mailbox)).unwrap()).unwrap();
        alice.mint_tokens(2);
        move_alice(&bob, "new").await;
        let notice = take_envelopes(&network).remove(0);
        let queue_message = async {
            if has_outage {
                sleep(TIMEOUT / 12).await;
                network.lock().faults.is_device_offline = true;
            }
            alice.enqueue_message("bob", b"secret").unwrap();
            network.lock().nodes.fragments = notice;
            sleep(TIMEOUT / 12).await;
            network.lock().faults.is_device_offline = false;
        };
        tokio::join!(biased; queue_message, tokio::time::timeout(2 * TIMEOUT, alice.follow())).1.unwrap_err();
        assert_eq!(receive_message(&bob).await.mailbox, "new", "has_outage={has_outage}, seed={seed}");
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
    assert_eq!(get_contact(&alice, "bob").link, link);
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
    assert_eq!(get_contact(&alice, "bob").link, link);
}

/// Lets the retention pass and `user` erase what has expired. Gives it a token of the new epoch.
async fn skip_retention(network: &TestNetwork, user: &User) {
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
    assert_eq!(get_contact(&alice, "bob").link, link);
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_reported_after_a_block_that_outlasts_the_retention() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.block_contact("bob").unwrap();
    for sender in [&bob.copy_identity(3), &bob] {
        move_alice(sender, "new").await;
        alice.run_poll(Full).await;
    }
    skip_retention(&network, &alice).await;
    let events = alice.record_events();
    alice.unblock_contact("bob").unwrap();
    assert_eq!(list_changes(&events), [Moved, Conflict]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_resend_leaves_a_message_waiting_for_the_end_of_a_conflict() {
    let (_network, alice, bob) = create_mutual_contacts();
    let (thief, id) = (bob.copy_identity(3), alice.enqueue_message("bob", b"secret").unwrap());
    move_alice(&thief, "stolen").await;
    let link = move_alice(&bob, "new").await;
    alice.mint_tokens(1);
    alice.run_poll(Full).await;
    for _ in 0..2 {
        alice.resend_message(id, TIMEOUT).await.ok();
    }
    assert_eq!(thief.receive_texts(Full).await, [""; 0]);
    alice.add_contact("bob", &link).unwrap();
    flush_outbox(&alice).await;
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn one_claimant_is_reported_once_for_each_of_two_contacts() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    bob.save_text("tip-line", "tip").await;
    alice.run_poll(Full).await;
    let (thief, events) = (alice.copy_identity(3), bob.record_events());
    retire_mailbox(&thief, "default", "first").await;
    retire_mailbox(&thief, "tips", "second").await;
    bob.run_poll(Full).await;
    retire_mailbox(&alice, "default", "new").await;
    alice.retire_mailbox("tips", Some("new"), Retirement::Immediate).unwrap();
    flush_outbox(&alice).await;
    bob.run_poll(Full).await;
    alice.save_text("bob", "repeats a proof").await;
    bob.run_poll(Full).await;
    assert_eq!(list_changes(&events), [Moved, Moved, Conflict, Conflict]);
    assert!(get_contact(&bob, "alice").has_conflict && get_contact(&bob, "tip-line").has_conflict);
}

#[tokio::test(start_paused = true)]
async fn the_lost_phone_procedure_reaches_a_contact_whose_later_move_it_repeats() {
    let (_network, alice, phone) = create_mutual_contacts();
    phone.create_mailbox("work").unwrap();
    let bob = phone.copy_identity(3);
    for sender in [&phone, &bob] {
        sender.move_contact("alice", "work").unwrap();
        flush_outbox(sender).await;
        alice.run_poll(Full).await;
    }
    retire_mailbox(&bob, "default", "new").await;
    let link = retire_mailbox(&bob, "work", "new-work").await;
    alice.run_poll(Full).await;
    let contact = get_contact(&alice, "bob");
    assert!(contact.link == link && !contact.has_conflict);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the contact kept the erased link")]
async fn a_blocked_contact_whose_link_changes_after_the_erasure_is_moved_at_its_unblock() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.block_contact("alice").unwrap();
    let link = retire_mailbox(&bob, "default", "new").await;
    bob.run_poll(Full).await;
    skip_retention(&network, &bob).await;
    bob.add_contact("alice", &alice.create_mailbox("other").unwrap()).unwrap();
    alice.add_contact_to_mailbox("bob", &get_contact(&alice, "bob").link, Some("other")).unwrap();
    bob.unblock_contact("alice").unwrap();
    bob.retry_outbox(TIMEOUT).await.unwrap();
    alice.run_poll(Full).await;
    assert!(get_contact(&bob, "alice").has_unacknowledged_move);
    assert!(get_contact(&alice, "bob").link == link, "the contact kept the erased link");
}

#[tokio::test(start_paused = true)]
async fn the_outbox_waits_for_a_notice_whose_holders_refuse_fetches() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.mint_tokens(1);
    alice.enqueue_message("bob", b"secret").unwrap();
    move_alice(&bob, "new").await;
    let holders = Vec::from_iter(network.lock().nodes.fragments.keys().copied());
    for relays in [&holders[..], &[]] {
        network.set_storage_fault(relays, StorageFault::RefusesFetches);
        alice.run_poll(Full).await;
    }
    assert!(receive_message(&bob).await.mailbox == "new", "the outbox overtook the notice");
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
        assert_eq!(get_contact(&alice, "bob").link == link, mailbox == "new");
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
        assert!(contact.link == link && !contact.has_conflict && contact.has_unacknowledged_move, "{contact:?}");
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
