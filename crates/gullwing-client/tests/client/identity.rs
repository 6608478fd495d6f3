//! Contacts, mailboxes, the outbox and forward secrecy.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::store::StoreError;
use gullwing_client::{ClientError, ContactLink, Message, Retirement, SendStatus};
use gullwing_protocol::envelope::{SealInput, open_envelope, seal_envelope};
use gullwing_protocol::fragment::{VerifiedFragment, verify_fragment};
use gullwing_protocol::identity::{Credentials, SignedRoute};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::message::{MessageKind, MessagePart, MessageSeed, split_message};
use gullwing_protocol::placement::compute_placement_group;
use tokio::time::sleep;

use crate::moves::writes_to;
use crate::network::{DAY, TOKEN_SIGNER, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation};

pub async fn receive_message(user: &User) -> Message {
    let [delivery] = user.run_poll(Full).await.delivered.try_into().unwrap();
    delivery.message
}

#[tokio::test(start_paused = true)]
async fn replies_to_a_stranger_from_the_mailbox_that_it_wrote_to() {
    let (_network, alice, bob) = create_conversation();
    bob.create_mailbox("tips").unwrap();
    alice.add_contact("tip line", &bob.publish_mailbox("tips").unwrap()).unwrap();
    alice.save_text("tip line", "question").await;
    let question = receive_message(&bob).await;
    assert!(question.contact.starts_with("stranger-") && question.mailbox == "tips");
    bob.save_text(&question.contact, "answer").await;
    assert_eq!(receive_message(&alice).await.contact, "tip line");

    bob.add_contact("alice", &alice.get_link(Some("pseudonym-1")).unwrap()).unwrap();
    assert_eq!(bob.list_history(Some("alice")).unwrap().len(), 2);
    assert_eq!(bob.list_contacts().unwrap()[0].mailbox, "tips");
    bob.remove_contact("alice").unwrap();
    assert!(bob.list_history(None).unwrap().is_empty() && bob.list_contacts().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_notice_to_another_mailbox_does_not_change_a_conversation() {
    let (_network, alice, bob) = create_conversation();
    alice.add_contact("pseudonym", &bob.create_mailbox("pseudonym").unwrap()).unwrap();
    alice.save_text("bob", "question").await;
    let question = receive_message(&bob).await;

    alice.create_mailbox("probe").unwrap();
    alice.move_contact("pseudonym", "probe").unwrap();
    alice.mint_tokens(1);
    assert_eq!(alice.retry_outbox(TIMEOUT).await.unwrap()[0].status, SendStatus::Saved);
    assert!(bob.receive_texts(Full).await.is_empty());

    bob.save_text(&question.contact, "answer").await;
    let reply = receive_message(&alice).await;
    assert_eq!([reply.contact, reply.mailbox], ["bob", "default"]);
}

/// Stores `fragment_count` fragments of a seal of `part` by generation 0 of `sender` on the relays of the `mailbox` of `recipient`.
pub fn store_part(
    network: &TestNetwork,
    sender: &User,
    recipient: &User,
    mailbox: &str,
    part: &MessagePart,
    fragment_count: usize,
) {
    store_part_for_link(network, sender, &recipient.get_link(Some(mailbox)).unwrap(), part, fragment_count);
}

/// Like [`store_part`], for the identity and the mailbox of `link`.
pub fn store_part_for_link(
    network: &TestNetwork,
    sender: &User,
    link: &ContactLink,
    part: &MessagePart,
    fragment_count: usize,
) {
    let secret = &read_stored_keys(sender)[0].0;
    let (network_id, parameters) = (&sender.network_id(), &network.genesis.parameters);
    let epoch = parameters.calendar.get_epoch(network.get_time());
    let recipient = link.mailbox();
    let group = compute_placement_group(epoch, &recipient.derive_address(network_id, epoch), parameters.group_count);
    let input = SealInput {
        network_id,
        coding: parameters.coding,
        epoch,
        group,
        sender: &Credentials::from_mailbox(secret),
        sender_route: &SignedRoute::from_mailbox(secret.keys()),
        is_route_included: true,
        recipient_id: link.certificate().identity_id(),
        route_proof: None,
        advertised_key: None,
        recipient,
        recipient_key: None,
        part,
    };
    let fragments = seal_envelope(&input, &TOKEN_SIGNER.mint_token(&mut rand::rng()), &mut rand::rng()).unwrap();
    let nodes = &mut network.lock().nodes;
    for (relay, fragment) in
        nodes.directory.get_placement(epoch, group).preference_list.iter().zip(fragments).take(fragment_count)
    {
        nodes.fragments.entry(*relay).or_default().push(fragment);
    }
}

#[tokio::test(start_paused = true)]
async fn parts_in_two_mailboxes_neither_form_a_message_nor_change_a_conversation() {
    let (network, alice, bob) = create_conversation();
    bob.create_mailbox("pseudonym").unwrap();
    let coding = network.genesis.parameters.coding;
    let body = vec![b'x'; coding.body_capacity() + 1];
    let parts = split_message(MessageSeed([1; 16]), MessageKind::TEXT, network.get_time(), &body, coding).unwrap();
    for (mailbox, part) in std::iter::zip(["default", "pseudonym"], &parts) {
        store_part(&network, &alice, &bob, mailbox, part, 5);
        assert!(bob.receive_texts(Full).await.is_empty());
    }
    assert_eq!(bob.run_poll(Full).await.pending.len(), 2);
    assert_eq!(bob.list_contacts().unwrap()[0].mailbox, "default");

    store_part(&network, &alice, &bob, "pseudonym", &parts[0], 5);
    assert_eq!(receive_message(&bob).await.body, body);
    assert!(bob.run_poll(Full).await.pending.is_empty());
    assert_eq!(bob.list_contacts().unwrap()[0].mailbox, "pseudonym");
}

#[tokio::test(start_paused = true)]
async fn rejects_invalid_input_and_keeps_nothing_of_a_failed_send() {
    let (_network, alice, bob) = create_conversation();
    let (own_link, bob_link) = (alice.get_link(None).unwrap(), bob.get_link(None).unwrap());
    alice.add_contact("bob", &bob_link).unwrap();
    alice.add_contact("me", &own_link).unwrap();
    assert!(matches!(alice.rename_contact("me", "bob"), Err(ClientError::DuplicateContact(_))));
    assert!(matches!(alice.add_contact("robert", &bob_link), Err(ClientError::DuplicateLink(_))));
    assert!(matches!(alice.rename_contact("bob", "a\nb"), Err(ClientError::InvalidName(_))));
    assert!(matches!(alice.retire_mailbox("default", None, Retirement::Graceful), Err(ClientError::LastMailbox(_))));
    assert!(matches!(alice.send("carol", b"", TIMEOUT).await, Err(ClientError::UnknownContact(_))));
    assert!(matches!(alice.send("bob", &[0; 65_537], TIMEOUT).await, Err(ClientError::MessageTooLong(_))));
    assert!(alice.send("bob", b"", TIMEOUT).await.unwrap_err().to_string().contains("voucher"));
    assert!(alice.list_outbox().unwrap().is_empty() && alice.list_history(None).unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn delivers_once_a_message_that_was_sealed_in_two_epochs() {
    let (network, alice, bob) = create_conversation();
    alice.mint_tokens(2);
    // The timeout ends between the puts and their acknowledgements.
    let report = alice.send("bob", b"hello", Duration::from_millis(400)).await.unwrap();
    assert_eq!(report.status, SendStatus::Pending);
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
    sleep(DAY).await;

    let restarted = User::open(&network, alice.store.clone(), 3);
    restarted.run_poll(Routine).await;
    assert!(restarted.list_outbox().unwrap().is_empty());
    assert_eq!(network.lock().nodes.count_fragments(), 5);
    assert!(bob.receive_texts(Full).await.is_empty());
    assert_eq!(network.lock().nodes.count_fragments(), 0);
    assert_eq!(alice.transmit_message(report.id, TIMEOUT).await.unwrap().relays.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn moves_contacts_through_two_retirements_and_erases_the_retired_mailboxes() {
    let (network, alice, bob) = create_conversation();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    bob.mint_tokens(2);
    for (retired, successor) in [("default", "second"), ("second", "third")] {
        bob.create_mailbox(successor).unwrap();
        bob.retire_mailbox(retired, Some(successor), Retirement::Graceful).unwrap();
        assert_eq!(bob.retry_outbox(TIMEOUT).await.unwrap()[0].status, SendStatus::Saved);
    }
    sleep(3 * DAY).await;
    alice.save_text("bob", "before the notice").await;
    assert_eq!(receive_message(&bob).await.mailbox, "default");

    assert!(alice.receive_texts(Full).await.is_empty());
    assert_eq!(alice.list_contacts().unwrap().len(), 1);
    assert!(writes_to(&alice, "bob", &bob.get_link(Some("third")).unwrap()));
    alice.save_text("bob", "after the notice").await;
    assert_eq!(receive_message(&bob).await.mailbox, "third");

    sleep(12 * DAY).await;
    network.publish_directory(&[]);
    bob.run_poll(Full).await;
    assert_eq!(bob.list_mailboxes().unwrap().len(), 1);
    assert_eq!(read_stored_keys(&bob).len(), 1);
}

/// Returns the keys that someone with the device and its passphrase finds.
pub fn read_stored_keys(user: &User) -> Vec<(MailboxSecret, KeyChain)> {
    let records =
        user.store.read::<_, StoreError>(|transaction| transaction.list_records("mailbox_secrets", usize::MAX));
    records.unwrap().iter().map(|(_, value)| borsh::from_slice(value).unwrap()).collect()
}

fn record_envelope(network: &TestNetwork) -> Vec<VerifiedFragment> {
    let fragments = network.lock().nodes.fragments.clone().into_values().flatten();
    fragments.map(|fragment| verify_fragment(fragment, network.genesis.parameters.coding).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn erases_the_key_of_a_reply_once_certified_time_passes_its_retention() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "first contact").await;
    bob.save_text(&receive_message(&bob).await.contact, "reply").await;
    let envelope = record_envelope(&network);
    let can_open_envelope = || {
        let (secret, key_chain) = &read_stored_keys(&alice)[0];
        open_envelope(&envelope, network.genesis.parameters.coding, secret, key_chain).is_ok()
    };
    assert_eq!(alice.receive_texts(Full).await, ["reply"]);

    sleep(15 * DAY).await;
    alice.run_poll(Full).await;
    assert!(can_open_envelope(), "an uncertified clock must not erase keys");
    network.publish_directory(&[]);
    alice.run_poll(Full).await;
    assert!(!can_open_envelope());
}
