//! The number of records that each call accesses must not grow with the contacts and messages that it does not concern.

use std::collections::BTreeMap;
use std::sync::Arc;

use gullwing_client::PollMode::Full;
use gullwing_client::store::MemoryStore;
use gullwing_client::{ContactLink, HistoryQuery};
use gullwing_protocol::mailbox::MailboxSecret;
use parking_lot::Mutex;

use super::observed_store::ObservedStore;
use crate::network::{DAY, TestNetwork};
use crate::user::User;

const SMALL_SIZE: usize = 20;
const LARGE_SIZE: usize = 600;

/// The accessed records of each table.
type Cost = BTreeMap<String, usize>;

/// Returns the cost of each call of Bob, who has `size` further contacts, and `size` messages to and from Alice.
async fn measure_calls(size: usize) -> Vec<(&'static str, Cost)> {
    let (network, cost) = (
        TestNetwork::with_parameters(|parameters| parameters.token_lifetime_epochs = 14),
        Arc::new(Mutex::new(Cost::new())),
    );
    let shared_cost = cost.clone();
    let store = ObservedStore::new(Arc::new(MemoryStore::default()), move |_, table, record_count| {
        *shared_cost.lock().entry(table.to_owned()).or_default() += record_count;
        Ok(())
    });
    let (alice, bob, carol) =
        (User::new(&network, 1), User::open(&network, Arc::new(store), 2), User::new(&network, 3));
    bob.open_event_log().unwrap();
    let create_link = || ContactLink::from_mailbox(MailboxSecret::generate(&mut rand::rng()).keys());
    (0..size).for_each(|index| bob.add_contact(&format!("contact-{index}"), &create_link()).unwrap());
    for (name, user, message_count) in [("carol", &carol, SMALL_SIZE), ("alice", &alice, size)] {
        bob.add_contact(name, &user.get_link(None).unwrap()).unwrap();
        user.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        for index in 1..=message_count {
            user.save_text("bob", "question").await;
            bob.save_text(name, "answer").await;
            if index % SMALL_SIZE == 0 {
                tokio::join!(bob.run_poll(Full), user.run_poll(Full));
            }
        }
    }
    // The records of the envelopes expire with them.
    for _ in 0..10 {
        tokio::time::sleep(DAY).await;
        network.publish_directory(&[]);
        tokio::join!(bob.run_poll(Full), alice.run_poll(Full));
    }
    alice.save_text("bob", "last question").await;
    let ids = Vec::from_iter(bob.list_history(Some("alice")).unwrap().iter().map(|message| message.id));
    let query_page = |contact: Option<&str>, before| {
        let query =
            HistoryQuery { contact: contact.map(str::to_owned), before, limit: Some(SMALL_SIZE), ..Default::default() };
        assert_eq!(bob.query_history(&query).unwrap().len(), SMALL_SIZE);
    };

    let mut costs = Vec::new();
    cost.lock().clear();
    macro_rules! measure {
        ($call:expr) => {
            $call;
            costs.push((stringify!($call), std::mem::take(&mut *cost.lock())));
        };
    }
    measure!(query_page(None, None));
    measure!(query_page(Some("alice"), Some(ids[ids.len() / 2])));
    measure!(query_page(Some("carol"), None));
    measure!(assert_eq!(bob.receive_texts(Full).await, ["last question"]));
    measure!(bob.run_poll(Full).await);
    measure!(bob.save_text("alice", "last answer").await);
    measure!(bob.get_status().unwrap());
    measure!(bob.list_contacts().unwrap());
    measure!(bob.list_outbox().unwrap());
    measure!(bob.read_event_log(Some(0), 20).unwrap());
    measure!(bob.create_mailbox("second").unwrap());
    measure!(bob.move_contact("alice", "second").unwrap());
    measure!(bob.list_mailboxes().unwrap());
    measure!(bob.delete_message(ids[0]).unwrap());
    measure!(bob.delete_message(ids[1]).unwrap());
    measure!(bob.add_contact("dave", &create_link()).unwrap());
    measure!(bob.rename_contact("alice", "alicia").unwrap());
    measure!(bob.block_contact("alicia").unwrap());
    measure!(bob.unblock_contact("alicia").unwrap());
    measure!(bob.add_contact("carol", &create_link()).unwrap());
    measure!(bob.delete_conversation("carol").unwrap());
    measure!(bob.remove_contact("carol").unwrap());
    tokio::time::sleep(DAY).await;
    network.publish_directory(&[]);
    measure!(bob.run_poll(Full).await);
    costs
}

#[tokio::test(start_paused = true)]
async fn no_call_on_one_contact_or_page_scans_the_others() {
    let (small_costs, large_costs) = (measure_calls(SMALL_SIZE).await, measure_calls(LARGE_SIZE).await);
    let mut scans = Vec::new();
    for ((call, small_cost), (_, large_cost)) in small_costs.into_iter().zip(large_costs) {
        for (table, record_count) in large_cost {
            // An index gains a level, and a poll varies with its relays.
            let limit = 2 * small_cost.get(&table).unwrap_or(&0) + LARGE_SIZE / 10;
            scans.extend((record_count > limit).then(|| format!("{call}: {record_count} records of {table}")));
        }
    }
    let (listings, scans): (Vec<_>, Vec<_>) = scans.into_iter().partition(|scan| scan.contains("list_contacts"));
    assert!(!listings.is_empty(), "the listing of all contacts was not detected");
    assert!(scans.is_empty(), "{scans:#?}");
}
