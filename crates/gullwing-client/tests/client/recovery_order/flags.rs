//! The property that a recovery flags exactly the messages of the lost device that the recovered store lacks.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::MessageDirection::Incoming;
use gullwing_client::PollMode::Full;
use gullwing_client::RecoveryOptions;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::convergence::used_routes::exchange_automatic_messages;
use crate::group_delivery::restore_envelopes;
use crate::groups::{create_team, get_code, write_to_team};
use crate::lost_devices::REVOCATION_DELAY;
use crate::moves::{deliver_envelopes, get_contact, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{User, create_recoverable_contacts};

const SCENARIO_COUNT: u64 = 96;

/// Lets `device` write up to three texts, and returns them.
async fn write_texts(device: &User, prefix: &str, rng: &mut StdRng) -> Vec<String> {
    let texts = Vec::from_iter((0..rng.random_range(0..4)).map(|index| format!("{prefix} {index}")));
    for text in &texts {
        device.save_text("alice", text).await;
        sleep(Duration::from_secs(1)).await;
    }
    texts
}

async fn deliver_in_random_order(network: &TestNetwork, alice: &User, rng: &mut StdRng) {
    let mut envelopes = take_envelopes(network);
    envelopes.shuffle(rng);
    deliver_envelopes(network, alice, &envelopes).await;
}

async fn check_scenario(seed: u64) {
    let (rng, network, code) = (&mut StdRng::seed_from_u64(seed), TestNetwork::new(), get_code(0));
    let (alice, mut phone) = (User::new(&network, 1), User::new(&network, 2));
    let (has_code, is_in_backup, is_copy) = (rng.random(), rng.random_ratio(3, 4), rng.random_ratio(1, 4));
    if has_code {
        phone.set_first_recovery_code(&code).unwrap();
    }
    let (alice_link, mut backup) = (alice.get_link(None).unwrap(), phone.copy_identity(3));
    alice.add_contact("bob", &phone.get_link(None).unwrap()).unwrap();
    phone.add_contact("alice", &alice_link).unwrap();
    let (mut earlier_texts, mut forged_texts) = (write_texts(&phone, "first stream", rng).await, Vec::new());
    if rng.random() {
        phone = phone.restore_identity(4);
        earlier_texts.extend(write_texts(&phone, "second stream", rng).await);
    }
    match is_in_backup {
        true => backup = phone.copy_without_tokens(5),
        false => forged_texts.append(&mut earlier_texts),
    }
    forged_texts.extend(write_texts(&phone, "thief", rng).await);
    if rng.random() {
        phone.remove_contact("alice").unwrap();
        phone.add_contact("alice", &alice_link).unwrap();
        forged_texts.extend(write_texts(&phone, "thief's stream", rng).await);
    }
    if !has_code && rng.random() {
        phone.set_recovery_code(&get_code(1)).unwrap();
        forged_texts.extend(write_texts(&phone, "thief's successor", rng).await);
    }
    // The owner of a copied store uses the same numbers as its thief.
    let bob = if is_copy { backup } else { backup.restore_identity(6) };
    if is_in_backup {
        write_texts(&bob, "before the recovery", rng).await;
    }
    deliver_in_random_order(&network, &alice, rng).await;

    bob.run_recovery(&code, &RecoveryOptions::default()).await;
    if !is_in_backup {
        bob.add_contact("alice", &alice_link).unwrap();
        bob.save_text("alice", "added again").await;
    }
    write_texts(&bob, "after the recovery", rng).await;
    let is_link_first = rng.random_ratio(1, 4);
    if is_link_first {
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    }
    deliver_in_random_order(&network, &alice, rng).await;
    for _ in 0..2 {
        sleep(HOUR).await;
        network.publish_directory(&[]);
        alice.run_poll(Full).await;
        if get_contact(&alice, "bob").has_conflict {
            alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        }
    }

    let context = format!("seed={seed}, has_code={has_code}, is_in_backup={is_in_backup}, is_copy={is_copy}");
    let flagged_texts = BTreeSet::from_iter(list_flagged_texts(&alice));
    assert_eq!(flagged_texts, BTreeSet::from_iter(forged_texts), "{context}");
}

#[tokio::test(start_paused = true)]
async fn a_recovery_flags_exactly_the_messages_that_its_store_lacks_in_any_order() {
    for seed in 0..SCENARIO_COUNT {
        check_scenario(seed).await;
    }
}

fn list_flagged_texts(alice: &User) -> Vec<String> {
    let messages = alice.list_history(Some("bob")).unwrap().into_iter();
    let flagged = messages.filter(|message| message.direction == Incoming && message.may_be_forged);
    flagged.map(|message| String::from_utf8(message.body).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn the_message_of_a_copy_is_flagged_even_if_the_announcement_precedes_the_genuine_messages() {
    for order in (0..3).permutations(3) {
        let (network, alice, bob, code) = create_recoverable_contacts();
        bob.save_text("alice", "before the copy").await;
        bob.copy_without_tokens(3).save_text("alice", "forged").await;
        deliver_envelopes(&network, &alice, &take_envelopes(&network)).await;
        let mut batches = Vec::new();
        for text in ["first", "second"] {
            bob.save_text("alice", text).await;
            batches.push(take_envelopes(&network));
        }
        bob.run_recovery(&code, &RecoveryOptions::default()).await;
        batches.push(take_envelopes(&network));
        for (position, index) in order.iter().enumerate() {
            deliver_envelopes(&network, &alice, &batches[*index]).await;
            if order[..=position].contains(&2) {
                assert_eq!(list_flagged_texts(&alice), ["forged"], "order={order:?}, position={position}");
            }
        }
        assert_eq!(list_flagged_texts(&alice), ["forged"], "order={order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_flags_all_messages_until_an_announcement_vouches_for_some() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    phone.save_text("alice", "genuine").await;
    let backup = phone.copy_without_tokens(3);
    phone.save_text("alice", "forged").await;
    deliver_envelopes(&network, &alice, &take_envelopes(&network)).await;
    backup.recover_identity(&code, 4).await;
    let announcement = take_envelopes(&network);
    sleep(REVOCATION_DELAY).await;
    alice.run_poll(Full).await;
    assert!(get_contact(&alice, "bob").is_revoked);
    assert_eq!(list_flagged_texts(&alice), ["genuine", "forged"]);

    deliver_envelopes(&network, &alice, &announcement).await;
    assert_eq!(list_flagged_texts(&alice), ["forged"]);
}

#[tokio::test(start_paused = true)]
async fn the_message_of_a_copy_is_flagged_however_many_genuine_messages_are_missing() {
    for (is_restored, fetched_count) in [(false, 0), (false, 10), (true, 0)] {
        let (network, alice, mut bob, code) = create_recoverable_contacts();
        bob.save_text("alice", "confirmed").await;
        alice.run_poll(Full).await;
        alice.save_text("bob", "confirmation").await;
        bob.run_poll(Full).await;
        bob.save_text("alice", "unconfirmed").await;
        bob.copy_without_tokens(3).save_text("alice", "forged").await;
        alice.run_poll(Full).await;
        let mut batches = Vec::new();
        for _ in 0..if is_restored { 2 } else { 70 } {
            bob.save_text("alice", "genuine").await;
            batches.push(take_envelopes(&network));
        }
        if is_restored {
            bob = bob.restore_identity(4);
            bob.save_text("alice", "restored").await;
        }
        batches.iter().rev().take(fetched_count).for_each(|batch| restore_envelopes(&network, batch.clone()));
        alice.run_poll(Full).await;
        bob.run_recovery(&code, &RecoveryOptions::default()).await;
        alice.run_poll(Full).await;
        let context = format!("is_restored={is_restored}, fetched_count={fetched_count}");
        assert_eq!(list_flagged_texts(&alice), ["unconfirmed", "forged"], "{context}");
        deliver_envelopes(&network, &alice, &batches.concat()).await;
        assert_eq!(list_flagged_texts(&alice), ["forged"], "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_message_of_a_copy_is_flagged_for_a_member_that_gets_no_statement() {
    for order in (0..2).permutations(2) {
        let network = TestNetwork::new();
        let [gusta, bob, carol] = create_team(&network).await;
        write_to_team(&bob, "before the copy").await;
        let copy = bob.copy_without_tokens(20);
        copy.mint_tokens(4);
        write_to_team(&copy, "forged").await;
        carol.run_poll(Full).await;
        write_to_team(&bob, "genuine").await;
        let genuine_envelopes = take_envelopes(&network);
        bob.run_recovery(&get_code(1), &RecoveryOptions::default()).await;
        exchange_automatic_messages(&network, &[&bob, &gusta]).await;
        write_to_team(&bob, "recovered").await;
        let batches = [genuine_envelopes, take_envelopes(&network)];
        for &index in &order {
            deliver_envelopes(&network, &carol, &batches[index]).await;
        }
        let history = carol.list_history(Some("team")).unwrap();
        assert!(history.iter().find(|message| message.body == b"forged").unwrap().may_be_forged, "order={order:?}");
    }
}

/// Returns a client of a copy of the store of `user`, which converts it as one of release 0.4.0 without groups.
fn upgrade_store(user: &User) -> User {
    user.store.write(|transaction| transaction.put_record("record_version", &[], &4_u32.to_le_bytes())).unwrap();
    user.copy_identity(30)
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_flags_the_messages_of_a_device_whose_revocation_is_known() {
    let (network, alice, phone, _) = create_recoverable_contacts();
    phone.save_text("alice", "forged").await;
    alice.run_poll(Full).await;
    let logs = alice.store.read(|transaction| transaction.list_records("conversation_logs", 1)).unwrap();
    network.certify_revocations(&[phone.get_link(None).unwrap().certificate().revocation_id()]);
    sleep(REVOCATION_DELAY).await;
    alice.run_poll(Full).await;
    // Release 0.4.0 left the streams as they were.
    alice.store.write(|transaction| transaction.put_record("conversation_logs", &logs[0].0, &logs[0].1)).unwrap();
    assert!(get_contact(&alice, "bob").is_revoked && list_flagged_texts(&alice).is_empty());
    assert_eq!(list_flagged_texts(&upgrade_store(&alice)), ["forged"]);
}

#[tokio::test(start_paused = true)]
async fn the_first_message_after_an_upgrade_vouches_for_the_streams_that_an_announcement_has_omitted() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    phone.save_text("alice", "first").await;
    let bob = phone.restore_identity(3);
    bob.save_text("alice", "second").await;
    alice.run_poll(Full).await;
    bob.run_recovery(&code, &RecoveryOptions::default()).await;
    // Like an announcement of release 0.4.0, a text has no statement.
    take_envelopes(&network);
    bob.save_text("alice", "recovered").await;
    alice.run_poll(Full).await;
    assert_eq!(list_flagged_texts(&alice), ["first"]);
    let bob = upgrade_store(&bob);
    assert_eq!(bob.list_outbox().unwrap(), []);
    bob.save_text("alice", "upgraded").await;
    exchange_automatic_messages(&network, &[&bob, &alice]).await;
    assert_eq!(list_flagged_texts(&alice), [""; 0]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the message of the copy has no flag")]
async fn the_message_of_a_copy_is_flagged_for_a_member_that_lacks_the_genuine_one() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    write_to_team(&bob, "before the copy").await;
    let copy = bob.copy_without_tokens(20);
    copy.mint_tokens(4);
    write_to_team(&copy, "forged").await;
    carol.run_poll(Full).await;
    write_to_team(&bob, "genuine").await;
    take_envelopes(&network);
    bob.run_recovery(&get_code(1), &RecoveryOptions::default()).await;
    exchange_automatic_messages(&network, &[&bob, &gusta]).await;
    write_to_team(&bob, "recovered").await;
    carol.run_poll(Full).await;
    let history = carol.list_history(Some("team")).unwrap();
    let message = history.iter().find(|message| message.body == b"forged").unwrap();
    assert!(message.may_be_forged, "the message of the copy has no flag");
}
