//! No contact can tell that two identities have one owner.

use gullwing_client::ContactChangeReason::Moved;
use gullwing_client::PollMode::Full;
use gullwing_client::{ContactLink, ErrorKind, SendStatus};
use gullwing_protocol::identity::{Credentials, Route};
use gullwing_protocol::mailbox::MailboxSecret;
use itertools::{Itertools as _, iproduct};

use crate::contacts::list_changes;
use crate::identity::receive_message;
use crate::moves::{
    create_tip_line, deliver_envelopes, find_sender, flush_outbox, get_contact, retire_mailbox, take_envelopes,
};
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
                source.add_contact(name, &newsroom.publish_mailbox("default").unwrap()).unwrap();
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
        source.publish_mailbox("default").unwrap();
        assert!(source.list_mailboxes().unwrap()[0].is_default, "a pseudonym became the default");
    }
}

#[tokio::test(start_paused = true)]
async fn a_published_link_gets_no_pseudonym_if_the_user_names_a_mailbox() {
    let (network, alice, _) = create_mutual_contacts();
    let link = User::new(&network, 3).publish_mailbox("default").unwrap();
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

/// Bob has written to Alice's default identity and then to her tip line. His backup lacks the second.
#[tokio::test(start_paused = true)]
async fn a_contacts_recovery_does_not_change_the_identity_of_replies() {
    for has_replied in [false, true] {
        let (_network, alice, phone, code) = create_recoverable_contacts();
        let backup = phone.copy_identity(3);
        create_tip_line(&alice, &phone);
        phone.save_text("tip-line", "who runs this?").await;
        alice.run_poll(Full).await;
        if has_replied {
            alice.save_text("bob", "first reply").await;
        }
        let (bob, events) = (backup.recover_identity(&code, 4).await, alice.record_events());
        alice.run_poll(Full).await;
        alice.mint_tokens(2);
        let report = alice.send("bob", b"reply of the tip line", TIMEOUT).await.unwrap();
        bob.run_poll(Full).await;
        assert_eq!((report.status, find_sender(&bob, "reply of the tip line")), (SendStatus::Pending, None));
        assert_eq!(list_changes(&events), [Moved]);

        alice.add_contact_to_mailbox("bob", &bob.get_link(None).unwrap(), Some("tips")).unwrap();
        flush_outbox(&alice).await;
        assert!(receive_message(&bob).await.contact.starts_with("stranger-"));
    }
}

/// Returns a source, a newsroom that has the source's default link as `suspect`, and the newsroom's published link.
fn create_suspected_source() -> (TestNetwork, User, User, ContactLink) {
    let network = TestNetwork::new();
    let (source, newsroom) = (User::new(&network, 1), User::new(&network, 2));
    let link = newsroom.publish_mailbox("default").unwrap();
    newsroom.add_contact("suspect", &source.get_link(None).unwrap()).unwrap();
    (network, source, newsroom, link)
}

#[tokio::test(start_paused = true)]
async fn a_published_link_gets_a_pseudonym_although_its_owner_has_written_as_a_stranger() {
    for (has_replied, is_name_taken) in iproduct!([false, true], [false, true]) {
        let (network, source, newsroom, link) = create_suspected_source();
        newsroom.save_text("suspect", "newsletter").await;
        let stranger = receive_message(&source).await.contact;
        if has_replied {
            source.save_text(&stranger, "unsubscribe").await;
            newsroom.run_poll(Full).await;
        }
        if is_name_taken {
            source.add_contact("newsroom", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
        }
        source.add_contact("newsroom", &link).unwrap();
        source.save_text("newsroom", "tip").await;
        assert!(receive_message(&newsroom).await.contact.starts_with("stranger-"));
        // An announcement of the default identity would show that its owner has named the newsroom.
        source.create_recovery_code().unwrap();
        assert_eq!(source.list_outbox().unwrap().len(), 1, "has_replied={has_replied}, is_name_taken={is_name_taken}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_newsroom_cannot_select_the_default_identity_of_its_source() {
    for (mailbox, is_suspect) in [(None, false), (Some("pseudonym-1"), false), (Some("default"), true)] {
        let (_network, source, newsroom, link) = create_suspected_source();
        source.add_contact("newsroom", &link).unwrap();
        newsroom.save_text("suspect", "is it you?").await;
        source.run_poll(Full).await;
        source.rename_contact("newsroom", "press").unwrap();
        // A tip from the default identity, or an answer from the pseudonym, would link the two.
        source.mint_tokens(1);
        let result = source.send("press", b"ambiguous", TIMEOUT).await;
        assert!(result.is_err_and(|error| error.kind() == ErrorKind::InvalidState));

        source.add_contact_to_mailbox("press", &link, mailbox).unwrap();
        source.save_text("press", "text").await;
        assert_eq!(receive_message(&newsroom).await.contact == "suspect", is_suspect, "mailbox={mailbox:?}");
    }
}
