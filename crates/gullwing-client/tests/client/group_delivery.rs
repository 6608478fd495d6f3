//! Which messages of a group are shown, pending and confirmed, in any order of arrival.

use std::time::Duration;

use gullwing_client::DeliveryState::{Confirmed, Unconfirmed};
use gullwing_client::PollMode::Full;
use gullwing_client::{DeliveryState, MessageDirection};
use tokio::time::sleep;

use crate::groups::{NAMES, create_team, create_users, list_team_texts, poll_users, write_to_team};
use crate::moves::{Envelope, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User};

/// Lets later polls see `envelopes`.
pub fn restore_envelopes(network: &TestNetwork, envelopes: impl IntoIterator<Item = Envelope>) {
    for (relay, fragments) in envelopes.into_iter().flatten() {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
}

/// Returns the state of the copy for `contact` of the last message that `user` has written to the group.
fn get_delivery(user: &User, contact: &str) -> DeliveryState {
    let mut messages = user.list_history(Some("team")).unwrap().into_iter();
    let message = messages.rfind(|message| message.direction == MessageDirection::Outgoing).unwrap();
    message.copies.iter().find(|copy| copy.contact == contact).unwrap().delivery
}

/// Returns Gusta, Bob and Carol, and the update that tells Bob of Carol, which has not reached him.
async fn create_team_with_late_update(network: &TestNetwork) -> ([User; 3], Vec<Envelope>) {
    let [gusta, bob, carol] = create_users(network);
    bob.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    carol.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    gusta.create_group("team", &NAMES[1..3], TIMEOUT).await.unwrap();
    for user in [&bob, &carol] {
        user.run_poll(Full).await;
        user.accept_group("team", TIMEOUT).await.unwrap();
        poll_users(&[&gusta, user]).await;
    }
    ([gusta, bob, carol], take_envelopes(network))
}

#[tokio::test(start_paused = true)]
async fn a_message_that_overtakes_the_update_with_its_sender_is_confirmed_only_once_it_is_shown() {
    let network = TestNetwork::new();
    let ([_gusta, bob, carol], update) = create_team_with_late_update(&network).await;
    write_to_team(&carol, "early").await;
    carol.save_text("bob", "direct").await;
    let report = bob.run_poll(Full).await;
    assert_eq!((report.delivered.len(), report.missing.len()), (1, 0));
    bob.save_text("carol", "any news?").await;
    carol.run_poll(Full).await;
    assert_eq!(get_delivery(&carol, "bob"), Unconfirmed);

    restore_envelopes(&network, update);
    bob.run_poll(Full).await;
    bob.save_text("carol", "thanks").await;
    carol.run_poll(Full).await;
    assert_eq!((list_team_texts(&bob), get_delivery(&carol, "bob")), (vec!["early".into()], Confirmed));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_listed_in_the_order_of_writing_and_a_later_poll_follows_it() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    bob.accept_contact("dave").unwrap();
    write_to_team(&carol, "late").await;
    let late_envelopes = take_envelopes(&network);
    let texts = Vec::from_iter((0..12).map(|number| number.to_string()));
    for (text, writer) in texts.iter().zip([&gusta, &bob, &gusta].into_iter().cycle()) {
        write_to_team(writer, text).await;
        bob.save_text("dave", "direct").await;
        sleep(Duration::from_secs(1)).await;
    }
    let deliveries = dave.run_poll(Full).await.delivered.into_iter().filter(|other| other.message.group.is_some());
    assert_eq!(Vec::from_iter(deliveries.map(|other| String::from_utf8(other.message.body).unwrap())), texts);

    // A sender could otherwise hide a message among those that the user has read.
    restore_envelopes(&network, late_envelopes);
    dave.run_poll(Full).await;
    assert_eq!(list_team_texts(&dave), [texts, vec!["late".into()]].concat());
}
