//! Search, unread counts, warnings and the verified state.

use gullwing_client::PollMode::Full;
use gullwing_client::{Event, HistoryQuery, MessageId};

use crate::user::{User, create_mutual_contacts};

fn query_ids(user: &User, query: HistoryQuery) -> Vec<MessageId> {
    user.query_history(&query).unwrap().iter().map(|message| message.id).collect()
}

#[tokio::test(start_paused = true)]
async fn a_search_pages_in_both_directions_across_its_batches() {
    let (_network, alice, _) = create_mutual_contacts();
    let mut ids = Vec::new();
    for index in 0..1200 {
        let id = alice.enqueue_message("bob", if index % 300 == 0 { "Le Café" } else { "other" }.as_bytes()).unwrap();
        ids.extend((index % 300 == 0).then_some(id));
    }
    alice.enqueue_message("bob", b"cafe\xff").unwrap();
    let search = || HistoryQuery { search: Some("CAFE".into()), ..Default::default() };
    assert_eq!(query_ids(&alice, search()), ids);
    assert_eq!(query_ids(&alice, HistoryQuery { limit: Some(3), ..search() }), ids[1..]);
    assert_eq!(query_ids(&alice, HistoryQuery { before: Some(ids[3]), limit: Some(2), ..search() }), ids[1..3]);
    assert_eq!(query_ids(&alice, HistoryQuery { after: Some(ids[0]), limit: Some(2), ..search() }), ids[1..3]);
    assert_eq!(query_ids(&alice, HistoryQuery { limit: Some(0), ..search() }), []);
}

#[tokio::test(start_paused = true)]
async fn counts_unread_messages_until_they_are_read_or_deleted() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.enable_event_retention();
    for text in ["1", "2", "3", "4"] {
        bob.save_text("alice", text).await;
    }
    alice.run_poll(Full).await;
    let ids = query_ids(&alice, HistoryQuery::default());
    let get_unread = || alice.list_conversations().unwrap().pop().map(|row| (row.unread_count, row.first_unread_id));
    assert_eq!(get_unread(), Some((4, Some(ids[0]))));
    assert_eq!(alice.list_conversations().unwrap()[0].last_message.as_ref().unwrap().id, ids[3]);
    alice.mark_read(ids[1]).unwrap();
    assert_eq!(get_unread(), Some((2, Some(ids[2]))));
    alice.delete_message(ids[2]).unwrap();
    assert_eq!(get_unread(), Some((1, Some(ids[3]))));
    alice.mark_read(alice.enqueue_message("bob", b"reply").unwrap()).unwrap();
    assert_eq!(get_unread(), Some((0, None)));
}

#[tokio::test(start_paused = true)]
async fn a_change_of_keys_ends_the_verification_and_warns_until_it_is_dismissed() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.enable_event_retention();
    let is_verified = || alice.list_contacts().unwrap()[0].is_verified;
    assert!(!is_verified());
    alice.set_verified_number("bob", Some(bob.get_safety_number("alice").unwrap())).unwrap();
    assert!(is_verified());
    alice.add_contact("bob", &bob.create_mailbox("other").unwrap()).unwrap();
    assert!(!is_verified());

    alice.rename_contact("bob", "robert").unwrap();
    let [warning] = &alice.list_warnings().unwrap()[..] else { panic!("expected one warning") };
    assert!(matches!(&warning.event, Event::ContactChanged(change) if change.name == "robert"));
    alice.dismiss_warning(warning.key).unwrap();
    assert_eq!(alice.list_warnings().unwrap(), []);
}
