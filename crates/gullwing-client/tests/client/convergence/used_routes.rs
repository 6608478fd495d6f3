//! Both ends select the same route, and none to a retired mailbox outranks one in use.

use gullwing_client::PollMode::{Full, Immediate};
use gullwing_client::{RecoveryOptions, Retirement, SendStatus};
use gullwing_protocol::identity::{Credentials, Route, SignedRoute};
use gullwing_protocol::mailbox::MailboxSecret;
use tokio::time::sleep;

use crate::absences::{self, skip_days};
use crate::groups::create_team;
use crate::identity::receive_message;
use crate::moves::{
    deliver_envelopes, find_sender, flush_outbox, get_contact, retire_mailbox, take_envelopes, writes_to,
};
use crate::network::{FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts, create_recoverable_contacts};

/// Gives `user` enough tokens of the current key.
pub fn refill_tokens(network: &TestNetwork, user: &User) {
    let token_count = (2 * user.list_outbox().unwrap().len() + 8).saturating_sub(user.count_tokens().unwrap());
    match network.genesis.parameters.calendar.get_epoch(network.get_time()) == FIRST_EPOCH {
        true => user.mint_tokens(token_count),
        false => absences::refill_tokens(network, user, token_count.max(2)),
    }
}

pub async fn run_poll(network: &TestNetwork, user: &User) {
    refill_tokens(network, user);
    network.publish_directory(&[]);
    user.run_poll(Immediate).await;
}

/// Lets `users` poll until their delayed messages have been sent and answered.
pub async fn exchange_automatic_messages(network: &TestNetwork, users: &[&User]) {
    for _ in 0..4 {
        for user in users {
            run_poll(network, user).await;
        }
        sleep(HOUR / 4).await;
    }
}

/// Lets `users` poll until their retired mailboxes have stopped receiving.
pub async fn pass_retirements(network: &TestNetwork, users: &[&User]) {
    for _ in 0..3 {
        skip_days(network, 3).await;
        for user in users {
            run_poll(network, user).await;
        }
    }
}

/// Asserts that a message of `sender` to Bob arrives, and returns its sender's name.
async fn send_probe(network: &TestNetwork, sender: &User, bob: &User) -> String {
    run_poll(network, sender).await;
    assert_eq!(sender.send("bob", b"probe", TIMEOUT).await.unwrap().status, SendStatus::Saved);
    run_poll(network, bob).await;
    find_sender(bob, "probe").expect("the probe was lost")
}

#[tokio::test(start_paused = true)]
async fn a_recovery_revokes_an_identity_whose_only_route_is_that_of_a_removed_contact() {
    for mailbox in [None, Some("default".to_owned())] {
        let (network, alice, phone, code) = create_recoverable_contacts();
        alice.add_contact("work", &phone.create_mailbox("work").unwrap()).unwrap();
        phone.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), Some("work")).unwrap();
        phone.retire_mailbox("work", Some("default"), Retirement::Immediate).unwrap();
        exchange_automatic_messages(&network, &[&phone, &alice]).await;
        phone.remove_contact("alice").unwrap();
        pass_retirements(&network, &[&phone]).await;
        pass_retirements(&network, &[&phone]).await;
        assert_eq!(phone.list_mailboxes().unwrap().len(), 1);
        let bob = phone.restore_identity(3);
        run_poll(&network, &bob).await;
        bob.run_recovery(&code, &RecoveryOptions { mailbox, ..Default::default() }).await;
        exchange_automatic_messages(&network, &[&alice]).await;
        assert_eq!(alice.send("work", b"secret", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    }
}

#[tokio::test(start_paused = true)]
async fn the_current_link_outranks_every_route_to_a_retired_mailbox() {
    for is_moved in [false, true] {
        let (network, alice, bob) = create_conversation();
        if is_moved {
            bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
            bob.create_mailbox("work").unwrap();
            bob.move_contact("alice", "work").unwrap();
            flush_outbox(&bob).await;
            bob.retire_mailbox("work", None, Retirement::Graceful).unwrap();
        } else {
            bob.create_mailbox("new").unwrap();
            bob.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
            alice.save_text("bob", "hello").await;
            bob.save_text(&receive_message(&bob).await.contact, "use my new link").await;
        }
        alice.run_poll(Full).await;
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        pass_retirements(&network, &[&bob]).await;
        let sender = send_probe(&network, &alice, &bob).await;
        assert_eq!(alice.get_safety_number("bob").unwrap(), bob.get_safety_number(&sender).unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_added_after_a_retirement_is_told_once_it_writes_to_the_retired_mailbox() {
    let (network, alice, bob) = create_conversation();
    let link = retire_mailbox(&bob, "default", "new").await;
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "hello").await;
    exchange_automatic_messages(&network, &[&bob, &alice]).await;
    assert!(writes_to(&alice, "bob", &link));
}

#[tokio::test(start_paused = true)]
async fn the_link_of_a_restored_identity_outranks_the_moves_that_its_backup_lacks() {
    let (network, alice, phone) = create_conversation();
    let backup = phone.copy_identity(3);
    alice.add_contact("bob", &retire_mailbox(&phone, "default", "new").await).unwrap();
    sleep(HOUR).await;
    let bob = backup.restore_identity(4);
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    send_probe(&network, &alice, &bob).await;
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_has_added_a_later_link_follows_its_retirement() {
    for has_written in [false, true] {
        let (network, alice, bob, _) = create_recoverable_contacts();
        bob.create_mailbox("work").unwrap();
        bob.move_contact("alice", "work").unwrap();
        let link = retire_mailbox(&bob, "default", "second").await;
        alice.run_poll(Full).await;
        alice.add_contact("bob", &link).unwrap();
        if has_written {
            alice.save_text("bob", "to the link").await;
            bob.run_poll(Full).await;
            assert_eq!(alice.get_safety_number("bob").unwrap(), bob.get_safety_number("alice").unwrap());
        }
        retire_mailbox(&bob, "second", "third").await;
        pass_retirements(&network, &[&bob, &alice]).await;
        assert_eq!(send_probe(&network, &alice, &bob).await, "alice");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_a_move_or_the_code_recognizes_its_contacts() {
    for has_moved in [false, true] {
        let (network, alice, phone) = create_mutual_contacts();
        phone.create_mailbox("work").unwrap();
        let backup = phone.copy_identity(3);
        match has_moved {
            true => phone.move_contact("alice", "work").unwrap(),
            false => _ = phone.create_recovery_code().unwrap(),
        }
        flush_outbox(&phone).await;
        alice.run_poll(Full).await;
        sleep(HOUR).await;
        assert_eq!(send_probe(&network, &alice, &backup.restore_identity(4)).await, "alice");
    }
}

/// The notice may as well be from the thief of a backup, who must not move the contacts of generation 1.
#[tokio::test(start_paused = true)]
async fn the_move_of_a_backup_from_before_the_code_is_a_conflict_that_its_link_decides() {
    let (network, alice, phone) = create_mutual_contacts();
    let backup = phone.copy_identity(3);
    phone.create_recovery_code().unwrap();
    flush_outbox(&phone).await;
    alice.run_poll(Full).await;
    let bob = backup.restore_identity(4);
    bob.confirm_contact_list().unwrap();
    exchange_automatic_messages(&network, &[&bob, &alice]).await;
    assert!(!get_contact(&alice, "bob").has_conflict);
    bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap();
    pass_retirements(&network, &[&bob, &alice]).await;
    assert!(get_contact(&alice, "bob").has_conflict && writes_to(&alice, "bob", &phone.get_link(None).unwrap()));
    assert_eq!(alice.send("bob", b"held", TIMEOUT).await.unwrap().status, SendStatus::Pending);

    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    assert_eq!(send_probe(&network, &alice, &bob).await, "alice");
}

#[tokio::test(start_paused = true)]
async fn a_route_that_only_the_administrator_was_given_works_for_a_named_member_until_its_retirement() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    let users = [&bob, &gusta, &carol];
    bob.create_mailbox("work").unwrap();
    bob.move_contact("gusta", "work").unwrap();
    exchange_automatic_messages(&network, &users).await;
    carol.accept_contact("bob").unwrap();
    let other_bob = bob.copy_identity(9);
    other_bob.accept_contact("carol").unwrap();
    assert_eq!(send_probe(&network, &carol, &other_bob).await, "carol");

    bob.retire_mailbox("work", Some("default"), Retirement::Immediate).unwrap();
    exchange_automatic_messages(&network, &users).await;
    pass_retirements(&network, &users).await;
    send_probe(&network, &carol, &bob).await;
}

#[tokio::test(start_paused = true)]
async fn a_sender_without_a_conversation_causes_no_missing_report_by_creating_a_code() {
    for is_misaddressed in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        let mailbox = *bob.create_mailbox("other").unwrap().mailbox();
        bob.move_contact("alice", "other").unwrap();
        flush_outbox(&bob).await;
        bob.remove_contact("alice").unwrap();
        alice.run_poll(Full).await;
        if is_misaddressed {
            let mallory = Credentials::from_mailbox(&MailboxSecret::from_bytes([7; 32]));
            alice.add_contact("bob", &mallory.sign_route(Route { revision: 1, mailbox }).into()).unwrap();
        }
        for text in ["first", "second", "third"] {
            alice.save_text("bob", text).await;
        }
        bob.run_poll(Full).await;
        alice.create_recovery_code().unwrap();
        alice.save_text("bob", "last").await;
        for _ in 0..3 {
            network.publish_directory(&[]);
            assert_eq!(bob.run_poll(Full).await.missing, []);
            sleep(HOUR).await;
        }
        assert_eq!(bob.list_contacts().unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_revision_of_a_reply_does_not_show_when_its_question_was_fetched() {
    let network = TestNetwork::new();
    let original = User::new(&network, 1);
    let (link, bob) = (original.get_link(None).unwrap(), original.restore_identity(2));
    let mut links = Vec::new();
    for stranger in [3, 4].map(|seed| User::new(&network, seed)) {
        sleep(HOUR).await;
        network.publish_directory(&[]);
        stranger.add_contact("bob", &link).unwrap();
        stranger.save_text("bob", "question").await;
        bob.save_text(&receive_message(&bob).await.contact, "reply").await;
        stranger.run_poll(Full).await;
        links.push(get_contact(&stranger, "bob").link.unwrap());
    }
    assert_eq!(links, [bob.get_link(None).unwrap(); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_block_covers_a_replaced_identity_that_has_written() {
    let (network, alice, earlier_device) = create_mutual_contacts();
    alice.add_contact("bob", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
    earlier_device.save_text("alice", "before the block").await;
    alice.run_poll(Full).await;
    alice.block_contact("bob").unwrap();
    earlier_device.save_text("alice", "during the block").await;
    assert_eq!(alice.receive_texts(Full).await, [""; 0]);
    alice.unblock_contact("bob").unwrap();
    earlier_device.save_text("alice", "after the block").await;
    assert_eq!(alice.receive_texts(Full).await, ["after the block"]);
}

#[tokio::test(start_paused = true)]
async fn a_retirement_tells_a_moved_contact_that_was_removed_and_added_again() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.create_mailbox("work").unwrap();
    bob.move_contact("alice", "work").unwrap();
    flush_outbox(&bob).await;
    bob.remove_contact("alice").unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    retire_mailbox(&bob, "work", "office").await;
    pass_retirements(&network, &[&bob, &alice]).await;
    assert_eq!(send_probe(&network, &alice, &bob).await, "alice");
}

#[tokio::test(start_paused = true)]
async fn a_retirement_tells_a_contact_that_has_the_mailbox_from_a_group_that_was_left() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    let users = [&bob, &gusta, &carol];
    bob.accept_contact("carol").unwrap();
    carol.save_text(&carol.accept_contact("bob").unwrap(), "acknowledges the default mailbox").await;
    bob.create_mailbox("work").unwrap();
    bob.move_contact("gusta", "work").unwrap();
    exchange_automatic_messages(&network, &users).await;
    bob.leave_group("team", TIMEOUT).await.unwrap();
    exchange_automatic_messages(&network, &users).await;
    retire_mailbox(&bob, "work", "office").await;
    pass_retirements(&network, &users).await;
    assert_eq!(send_probe(&network, &carol, &bob).await, "carol");
}

/// Mallory knows Bob's default link, and suspects that `tips` is his too.
#[tokio::test(start_paused = true)]
async fn the_holder_of_two_links_cannot_prove_a_route_that_combines_them() {
    let (network, mallory, bob) = create_mutual_contacts();
    let (link, tips_link) = (bob.get_link(None).unwrap(), bob.create_mailbox("tips").unwrap());
    bob.add_contact("carol", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
    bob.move_contact("carol", "tips").unwrap();
    // The implicit route ends with its revision, its mailbox and an absent signature.
    let (mut bytes, mailbox) = (borsh::to_vec(&link.route).unwrap(), borsh::to_vec(tips_link.mailbox()).unwrap());
    let end = bytes.len() - 1;
    bytes[end - mailbox.len() - 4] = 1;
    bytes[end - mailbox.len()..end].copy_from_slice(&mailbox);
    let route: SignedRoute = borsh::from_slice(&bytes).unwrap();
    mallory.add_contact("bob", &route.into()).unwrap();
    assert!(writes_to(&mallory, "bob", &tips_link));
    let sender = send_probe(&network, &mallory, &bob).await;
    assert!(sender.starts_with("stranger-"));
    bob.save_text(&sender, "reply").await;
    assert!(receive_message(&mallory).await.contact.starts_with("stranger-"));
}

#[tokio::test(start_paused = true)]
async fn two_named_members_have_one_safety_number_after_one_has_moved_the_administrator() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    bob.accept_contact("carol").unwrap();
    carol.accept_contact("bob").unwrap();
    let link = bob.create_mailbox("work").unwrap();
    bob.move_contact("gusta", "work").unwrap();
    exchange_automatic_messages(&network, &[&bob, &gusta, &carol]).await;
    assert!(writes_to(&carol, "bob", &link));
    assert_eq!(carol.get_safety_number("bob").unwrap(), bob.get_safety_number("carol").unwrap());
}

/// The attempt of the announcement sends the member's report first, beside the attempt of that report.
#[tokio::test(start_paused = true)]
async fn the_notices_of_a_members_move_are_all_reported_as_saved() {
    let network = TestNetwork::new();
    let [_gusta, bob, _carol] = create_team(&network).await;
    bob.create_mailbox("work").unwrap();
    bob.move_contact("gusta", "work").unwrap();
    let reports = bob.send_move_notices(TIMEOUT).await.unwrap();
    assert_eq!(Vec::from_iter(reports.iter().map(|report| report.status)), [SendStatus::Saved; 2]);
}

#[tokio::test(start_paused = true)]
async fn the_thief_of_a_revoked_generation_0_cannot_prove_a_route_to_another_mailbox() {
    let network = TestNetwork::new();
    let (mallory, bob) = (User::new(&network, 1), User::new(&network, 2));
    let records = bob.store.read(|transaction| transaction.list_records("mailbox_secrets", 1)).unwrap();
    let secret = <MailboxSecret as borsh::BorshDeserialize>::deserialize(&mut &records[0].1[..]).unwrap();
    assert_eq!(secret.keys(), bob.get_link(None).unwrap().mailbox());
    let code = bob.create_recovery_code().unwrap();
    let tips_link = bob.create_mailbox("tips").unwrap();
    let route = Credentials::from_mailbox(&secret).sign_route(Route { revision: 1, mailbox: *tips_link.mailbox() });
    mallory.add_contact("bob", &route.into()).unwrap();
    // The probe is sealed first, so that it is the same as if the thief ignored the log.
    mallory.save_text("bob", "probe").await;
    let envelopes = take_envelopes(&network);
    bob.run_recovery(&code, &RecoveryOptions { mailbox: Some("default".into()), ..Default::default() }).await;
    deliver_envelopes(&network, &bob, &envelopes).await;
    bob.save_text(&find_sender(&bob, "probe").unwrap(), "reply").await;
    mallory.run_poll(Full).await;
    let replier = get_contact(&mallory, &find_sender(&mallory, "reply").unwrap());
    assert_eq!(replier.link.unwrap().certificate(), tips_link.certificate());
}
