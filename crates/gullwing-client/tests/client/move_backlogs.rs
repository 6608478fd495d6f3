//! The moves of one device, whose envelopes wait together and are opened in any order.

use gullwing_client::ContactChangeReason;
use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::PollMode::Full;
use gullwing_client::Retirement;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{sleep, timeout};

use crate::contacts::{list_changes, move_alice};
use crate::delivery::{list_delivery_states, request_confirmation};
use crate::identity::receive_message;
use crate::moves::{
    Envelope, deliver_envelopes, find_sender, flush_outbox, get_contact, has_mailbox, retire_mailbox, take_envelopes,
    writes_to,
};
use crate::network::{DAY, HOUR, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_mutual_contacts};

const SCENARIO_COUNT: u64 = 24;

/// Lets `recipient` open `envelopes` in their order, and then complete its first poll.
pub async fn deliver_backlog(network: &TestNetwork, recipient: &User, envelopes: &[Envelope]) {
    for envelope in envelopes {
        network.lock().nodes.fragments = envelope.clone();
        let holders = envelope.iter().filter(|(_, fragments)| !fragments.is_empty()).map(|(relay, _)| *relay);
        let holders = Vec::from_iter(holders.take(3));
        let relays = network.genesis.directory.relays.iter().map(|relay| relay.index);
        let other_relays = Vec::from_iter(relays.filter(|relay| !holders.contains(relay)));
        network.set_storage_fault(&other_relays, StorageFault::RefusesFetches);
        network.publish_directory(&[]);
        assert!(!recipient.run_poll(Full).await.is_complete);
    }
    network.set_storage_fault(&[], StorageFault::RefusesFetches);
    network.lock().nodes.fragments.clear();
    network.publish_directory(&[]);
    let report = recipient.run_poll(Full).await;
    assert!(report.is_complete, "{report:?}");
}

/// Runs `check` with copies of `recipient` that have opened the stored envelopes in random orders, and in every
/// order if there are at most three.
pub async fn check_backlog_orders(
    network: &TestNetwork,
    recipient: &User,
    check: impl AsyncFn(&User, Vec<ContactChangeReason>, u64),
) {
    let mut envelopes = take_envelopes(network);
    let mut permutations = envelopes.clone().into_iter().permutations(envelopes.len());
    for seed in 0..12 {
        let copy = recipient.copy_identity(100 + seed);
        let events = copy.record_events();
        match permutations.next().filter(|_| envelopes.len() <= 3) {
            Some(permutation) => envelopes = permutation,
            None => envelopes.shuffle(&mut StdRng::seed_from_u64(seed)),
        }
        deliver_backlog(network, &copy, &envelopes).await;
        check(&copy, list_changes(&events), seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_return_and_a_later_move_are_no_conflict() {
    let (network, alice, bob) = create_mutual_contacts();
    move_alice(&bob, "travel").await;
    bob.move_contact("alice", "default").unwrap();
    flush_outbox(&bob).await;
    let link = retire_mailbox(&bob, "default", "new").await;
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        assert!(!changes.contains(&ContactChangeReason::Conflict), "seed={seed}");
        assert!(writes_to(alice, "bob", &link), "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_message_from_before_a_move_is_confirmed() {
    let (network, alice, bob) = create_mutual_contacts();
    let other = User::new(&network, 3);
    other.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    other.save_text("alice", "from a removed contact").await;
    alice.remove_contact(&receive_message(&alice).await.contact).unwrap();
    request_confirmation(&bob, "alice").await;
    bob.save_text("alice", "second").await;
    retire_mailbox(&bob, "default", "new").await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        assert_eq!(alice.list_outbox().unwrap().len(), 1, "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_restore_of_a_sender_reports_no_blocked_message_as_missing() {
    let (_network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    alice.save_text("bob", "before").await;
    bob.run_poll(Full).await;
    bob.block_contact("alice").unwrap();
    for _ in 0..3 {
        alice.save_text("bob", "blocked").await;
    }
    bob.run_poll(Full).await;
    bob.unblock_contact("alice").unwrap();
    for sender in [&alice, &restored] {
        sender.save_text("bob", "after").await;
        assert_eq!(bob.run_poll(Full).await.missing, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_contact_follows_a_return_after_two_moves_that_its_backup_lacks() {
    let (network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    let link = move_alice(&bob, "second").await;
    move_alice(&bob, "third").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "acknowledges both moves").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "from the third mailbox").await;
    restored.run_poll(Full).await;
    bob.move_contact("alice", "second").unwrap();
    flush_outbox(&bob).await;
    restored.run_poll(Full).await;

    restored.save_text("bob", "to the first mailbox").await;
    bob.run_poll(Full).await;
    sleep(HOUR).await;
    bob.mint_tokens(2);
    bob.run_poll(Full).await;
    network.publish_directory(&[]);
    check_backlog_orders(&network, &restored, async |alice, _, seed| {
        let contact = get_contact(alice, "bob");
        assert!(has_mailbox(&contact, &link) && !contact.has_conflict, "seed={seed}");
    })
    .await;
}

async fn check_overtaken_notice(text: &str) {
    let (network, alice, bob) = create_mutual_contacts();
    move_alice(&bob, "second").await;
    let first_notice = take_envelopes(&network);
    move_alice(&bob, "third").await;
    bob.save_text("alice", text).await;
    let name = receive_message(&alice).await.contact;
    deliver_envelopes(&network, &alice, &first_notice).await;
    assert_eq!(find_sender(&alice, text).unwrap(), "bob");
    assert_eq!(name, "bob", "the message was reported under another name");
}

#[tokio::test(start_paused = true)]
async fn a_message_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name() {
    for length in [4, 850, 1500] {
        check_overtaken_notice(&"x".repeat(length)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_envelope_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name() {
    check_overtaken_notice(&"x".repeat(1000)).await;
}

/// After the notices of Bob's three moves are lost, he sends a full envelope with `spare_token_count` further tokens.
async fn check_queued_notices(spare_token_count: usize) {
    let (network, alice, bob) = create_mutual_contacts();
    for mailbox in ["second", "third", "fourth"] {
        move_alice(&bob, mailbox).await;
    }
    take_envelopes(&network);
    sleep(DAY).await;
    network.publish_directory(&[]);
    bob.add_contact("carol", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
    while bob.count_tokens().unwrap() > 0 {
        bob.send("carol", b"spends a token", TIMEOUT).await.unwrap();
    }
    bob.mint_tokens(spare_token_count);
    bob.save_text("alice", &"x".repeat(1000)).await;
    assert_eq!(receive_message(&alice).await.contact, "bob", "the message was reported under another name");
}

#[tokio::test(start_paused = true)]
async fn a_full_envelope_is_saved_after_the_queued_notices_of_earlier_moves() {
    check_queued_notices(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_envelope_without_tokens_for_its_notices_is_reported_under_its_senders_name() {
    check_queued_notices(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_message_proves_all_unacknowledged_moves() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, alice, bob) = create_mutual_contacts();
        let mailboxes = ["default", "second", "third", "fourth"];
        mailboxes[1..].iter().for_each(|name| _ = bob.create_mailbox(name).unwrap());
        let (mut index, fetched_count, events) = (0, rng.random_range(0..3), alice.record_events());
        for move_index in 0..5 {
            index = (index + rng.random_range(1..mailboxes.len())) % mailboxes.len();
            bob.move_contact("alice", mailboxes[index]).unwrap();
            flush_outbox(&bob).await;
            if move_index < fetched_count {
                alice.run_poll(Full).await;
            }
        }
        let (mut notices, link) = (take_envelopes(&network), bob.get_link(Some(mailboxes[index])).unwrap());
        notices.shuffle(&mut rng);
        bob.save_text("alice", "text").await;
        assert_eq!(receive_message(&alice).await.contact, "bob", "seed={seed}");
        for notice in notices {
            deliver_envelopes(&network, &alice, &[notice]).await;
            assert!(writes_to(&alice, "bob", &link), "seed={seed}");
        }
        assert!(!list_changes(&events).contains(&ContactChangeReason::Conflict), "seed={seed}");
        bob.save_text("alice", "repeats the proofs").await;
        assert_eq!(receive_message(&alice).await.contact, "bob", "seed={seed}");
        assert_eq!(list_changes(&events), [], "seed={seed}");
    }
}

/// Lets Bob move through `mailboxes`, and checks every copy of Alice after the backlog of his notices.
async fn check_move_sequence(mailboxes: &[&str]) {
    let (network, alice, bob) = create_mutual_contacts();
    for mailbox in mailboxes {
        bob.get_link(Some(mailbox)).or_else(|_| bob.create_mailbox(mailbox)).unwrap();
        bob.move_contact("alice", mailbox).unwrap();
        flush_outbox(&bob).await;
    }
    let link = bob.get_link(mailboxes.last().copied()).unwrap();
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        let is_followed = writes_to(alice, "bob", &link) && !changes.contains(&ContactChangeReason::Conflict);
        assert!(is_followed, "the moves were not followed: mailboxes={mailboxes:?}, seed={seed}, changes={changes:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn five_moves_with_returns_are_followed_in_every_order() {
    for mailboxes in std::iter::repeat_n(["b", "c", "d", "e"], 3).multi_cartesian_product() {
        let mailboxes = [&["b", "c"][..], &mailboxes].concat();
        if mailboxes.iter().dedup().count() == mailboxes.len() {
            check_move_sequence(&mailboxes).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn moves_that_return_to_the_first_mailbox_are_followed_in_every_order() {
    for mailboxes in [["b", "c", "default", "d", "e"], ["b", "default", "c", "b", "d"]] {
        check_move_sequence(&mailboxes).await;
    }
}

/// Moves Alice to `mailbox` of `user`, which is created if necessary.
pub async fn move_to_mailbox(user: &User, mailbox: &str) {
    user.get_link(Some(mailbox)).or_else(|_| user.create_mailbox(mailbox)).unwrap();
    user.move_contact("alice", mailbox).unwrap();
    flush_outbox(user).await;
}

#[tokio::test(start_paused = true)]
async fn moves_that_lead_to_an_added_link_are_no_conflict() {
    for (mailboxes, has_texts) in
        [&["b", "c"][..], &["b", "d", "c"], &["b", "c", "d"]].into_iter().cartesian_product([false, true])
    {
        let (network, alice, bob) = create_mutual_contacts();
        let mut added_link = None;
        for (previous, mailbox) in ["default"].iter().chain(mailboxes).tuple_windows() {
            let link = retire_mailbox(&bob, previous, mailbox).await;
            added_link = added_link.or((*mailbox == "c").then_some(link));
            if has_texts {
                bob.save_text("alice", mailbox).await;
            }
        }
        alice.add_contact("bob", &added_link.unwrap()).unwrap();
        let link = bob.get_link(mailboxes.last().copied()).unwrap();
        check_backlog_orders(&network, &alice, async |alice, changes, seed| {
            let context = format!("mailboxes={mailboxes:?}, has_texts={has_texts}, seed={seed}");
            assert!(
                !changes.contains(&ContactChangeReason::Conflict),
                "the moves were reported as a conflict: {context}"
            );
            assert!(writes_to(alice, "bob", &link), "{context}");
            assert!(alice.list_contacts().unwrap().len() == 1, "{context}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_return_before_the_move_of_a_restored_backup_is_no_conflict() {
    let (network, alice, bob) = create_mutual_contacts();
    let (restored, mut envelopes) = (bob.copy_identity(3), Vec::new());
    for (user, mailbox) in [(&bob, "travel"), (&bob, "default"), (&restored, "new"), (&restored, "last")] {
        sleep(HOUR / 60).await;
        move_to_mailbox(user, mailbox).await;
        user.save_text("alice", mailbox).await;
        envelopes.extend(take_envelopes(&network));
    }
    deliver_backlog(&network, &alice, &envelopes).await;
    let has_name = ["travel", "default", "new", "last"].map(|text| find_sender(&alice, text).unwrap() == "bob");
    assert_eq!(has_name, [true; 4]);
    let contact = get_contact(&alice, "bob");
    assert!(has_mailbox(&contact, &restored.get_link(Some("last")).unwrap()) && !contact.has_conflict, "{contact:?}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_completes_a_retirement() {
    let (_network, alice, bob) = create_mutual_contacts();
    bob.add_contact("tip-line", &alice.create_mailbox("tips").unwrap()).unwrap();
    alice.retire_mailbox("tips", None, Retirement::Immediate).unwrap();
    timeout(TIMEOUT, alice.follow()).await.unwrap_err();
    sleep(2 * DAY).await;
    bob.save_text("tip-line", "too late").await;
    assert_eq!(alice.receive_texts(Full).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_outlasts_two_moves_in_every_order_of_a_backlog() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "question").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "reply").await;
    move_alice(&bob, "second").await;
    move_alice(&bob, "third").await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        assert_eq!(list_delivery_states(alice), [Confirmed], "seed={seed}");
    })
    .await;
}
