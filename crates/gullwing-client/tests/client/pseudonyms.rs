//! No contact can tell that two identities have one owner.

use gullwing_client::PollMode::Full;
use gullwing_client::{ContactLink, SendStatus};
use gullwing_protocol::identity::{Credentials, Route};
use gullwing_protocol::mailbox::MailboxSecret;
use itertools::{Itertools as _, iproduct};

use crate::identity::receive_message;
use crate::moves::{deliver_envelopes, flush_outbox, get_contact, retire_mailbox, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

#[tokio::test(start_paused = true)]
async fn two_tip_lines_see_no_common_key_of_one_source() {
    for has_code in [false, true] {
        let network = TestNetwork::new();
        let source = User::new(&network, 1);
        if has_code {
            source.create_recovery_code().unwrap();
        }
        let mut links = vec![source.get_link(None).unwrap()];
        for (name, seed) in [("first", 2), ("second", 3)] {
            let newsroom = User::new(&network, seed);
            for _ in 0..2 {
                source.add_contact(name, &newsroom.publish_mailbox("default", None).unwrap()).unwrap();
            }
            source.save_text(name, "tip").await;
            let stranger = receive_message(&newsroom).await.contact;
            links.extend(get_contact(&newsroom, &stranger).link);
            newsroom.save_text(&stranger, "answer").await;
            assert_eq!(receive_message(&source).await.contact, name);
        }
        assert!(links.iter().map(|link| link.certificate().identity_id()).all_unique());
        assert!(links.iter().map(ContactLink::mailbox).all_unique());
        assert_eq!((links.len(), source.list_mailboxes().unwrap().len()), (3, 3));
        source.publish_mailbox("default", None).unwrap();
        assert!(source.list_mailboxes().unwrap()[0].is_default, "a pseudonym became the default");
    }
}

#[tokio::test(start_paused = true)]
async fn a_published_link_gets_no_pseudonym_if_the_user_names_a_mailbox() {
    let (network, alice, _) = create_mutual_contacts();
    let link = User::new(&network, 3).publish_mailbox("default", None).unwrap();
    alice.add_contact_to_mailbox("newsroom", &link, Some("default")).unwrap();
    assert_eq!((alice.list_mailboxes().unwrap().len(), get_contact(&alice, "newsroom").mailbox), (1, "default".into()));
}

/// Mallory gives Alice a link that names Bob's mailbox.
#[tokio::test(start_paused = true)]
async fn a_message_that_was_meant_for_another_identity_is_not_delivered_under_its_senders_name() {
    let (_network, alice, bob) = create_mutual_contacts();
    let mallory = Credentials::from_mailbox(&MailboxSecret::generate(&mut rand::rng()));
    let route = mallory.sign_route(Route { revision: 1, mailbox: *bob.get_link(None).unwrap().mailbox() });
    alice.add_contact("mallory", &route.into()).unwrap();
    alice.save_text("mallory", "I quit").await;
    let message = receive_message(&bob).await;
    assert!(message.contact.starts_with("stranger-") && message.revoked_contact.is_none());
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    assert_eq!(bob.list_history(Some("alice")).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn the_revisions_of_two_identities_do_not_show_that_they_moved_together() {
    let (network, alice, bob, _) = create_recoverable_contacts();
    let carol = User::new(&network, 3);
    carol.add_contact("bob", &bob.create_mailbox("other").unwrap()).unwrap();
    bob.add_contact_to_mailbox("carol", &carol.get_link(None).unwrap(), Some("other")).unwrap();
    for name in ["alice", "carol"] {
        bob.create_mailbox(name).unwrap();
        bob.move_contact(name, name).unwrap();
    }
    flush_outbox(&bob).await;
    let mut revisions = Vec::new();
    for user in [&alice, &carol] {
        user.run_poll(Full).await;
        revisions.push(get_contact(user, "bob").link.unwrap().route.route().revision);
    }
    assert!(revisions[0].abs_diff(revisions[1]) > 86_400, "revisions={revisions:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stranger_whose_full_envelope_has_no_route_gets_a_reply_after_its_announcement() {
    for (has_code, is_announcement_first) in iproduct!([false, true], [false, true]) {
        let (network, alice, bob) = create_mutual_contacts();
        alice.remove_contact("bob").unwrap();
        if has_code {
            bob.create_recovery_code().unwrap();
            flush_outbox(&bob).await;
            take_envelopes(&network);
            bob.remove_contact("alice").unwrap();
            bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        }
        bob.mint_tokens(1);
        bob.save_text("alice", &"x".repeat(1024)).await;
        flush_outbox(&bob).await;
        let mut envelopes = take_envelopes(&network);
        envelopes.rotate_left(is_announcement_first.into());
        deliver_envelopes(&network, &alice, &envelopes).await;
        let [stranger] = alice.list_contacts().unwrap().try_into().unwrap();
        alice.mint_tokens(1);
        assert_eq!(alice.send(&stranger.name, b"reply", TIMEOUT).await.unwrap().status, SendStatus::Saved);
        assert_eq!(bob.receive_texts(Full).await, ["reply"]);
    }
}

#[tokio::test(start_paused = true)]
async fn all_contacts_get_one_link_which_for_the_default_identity_is_the_one_that_its_owner_sees() {
    for (mailbox, is_recovery) in iproduct!(["default", "other"], [false, true]) {
        let (network, _alice, mut bob, code) = create_recoverable_contacts();
        bob.create_mailbox("other").unwrap();
        let users = [3, 4].map(|seed| User::new(&network, seed));
        for (user, name) in users.iter().zip(["carol", "dave"]) {
            user.add_contact("bob", &bob.get_link(Some(mailbox)).unwrap()).unwrap();
            bob.add_contact_to_mailbox(name, &user.get_link(None).unwrap(), Some(mailbox)).unwrap();
        }
        let link = if is_recovery {
            bob = bob.recover_identity(&code, 5).await;
            bob.get_link(Some(mailbox)).unwrap()
        } else {
            retire_mailbox(&bob, mailbox, "new").await
        };
        for user in &users {
            user.run_poll(Full).await;
        }
        let links = users.map(|user| get_contact(&user, "bob").link.unwrap());
        assert!(links[0] == links[1] && links[0].mailbox() == link.mailbox());
        assert_eq!(links[0] == link, is_recovery || mailbox == "default");
    }
}
