//! The deletion of seals with fewer than k fragments.

use std::mem::{replace, take};

use gullwing_client::Event;
use gullwing_client::PollMode::{self, Full, Immediate, Routine};
use gullwing_client::store::AccessMode;
use gullwing_protocol::fragment::{Manifest, sign_manifest};
use gullwing_protocol::message::{MessageKind, MessagePart, MessageSeed, split_message};
use itertools::{Itertools as _, iproduct};
use tokio::time::sleep;

use crate::delivery::lose_text;
use crate::identity::{store_part, store_part_for_link};
use crate::moves::{flush_outbox, get_contact};
use crate::network::{DAY, HOUR, TOKEN_SIGNER, TestNetwork};
use crate::receive::assert_acknowledged;
use crate::user::{User, create_conversation, create_mutual_contacts};

fn build_parts(network: &TestNetwork, seed: u8, part_count: usize) -> Vec<MessagePart> {
    let coding = network.genesis.parameters.coding;
    let body = vec![b'x'; coding.body_capacity() * part_count];
    split_message(MessageSeed([seed; 16]), MessageKind::TEXT, network.get_time(), &body, coding).unwrap()
}

/// Polls twice, and returns the numbers of deliveries, of pending reports and of fragments on the relays.
async fn poll_and_count(network: &TestNetwork, user: &User) -> (usize, usize, usize) {
    let report = user.run_poll(Full).await;
    user.run_poll(Routine).await;
    (report.delivered.len(), report.pending.len(), network.lock().nodes.count_fragments())
}

async fn skip_days(network: &TestNetwork, user: &User, day_count: u32) {
    user.suspend();
    sleep(DAY * day_count).await;
    network.publish_directory(&[]);
}

#[tokio::test(start_paused = true)]
async fn deletes_an_abandoned_seal_of_an_open_or_closed_epoch_after_the_delivery() {
    for is_closed in [false, true] {
        let (network, alice, bob) = create_conversation();
        let part = &build_parts(&network, 1, 1)[0];
        store_part(&network, &alice, &bob, "default", part, 2);
        skip_days(&network, &bob, 1).await;
        if is_closed {
            assert_eq!(poll_and_count(&network, &bob).await, (0, 1, 2));
        }
        store_part(&network, &alice, &bob, "default", part, 5);
        assert_eq!(poll_and_count(&network, &User::open(&network, bob.store.clone(), 3)).await, (1, 0, 0));
        assert_acknowledged(&network, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_an_abandoned_seal_within_ten_minutes_of_the_delivery() {
    for (mode, is_seen_before) in iproduct!([Full, Immediate, Routine], [false, true]) {
        let (network, alice, bob) = create_conversation();
        let part = &build_parts(&network, 1, 1)[0];
        for _ in 0..2 {
            bob.run_poll(Routine).await;
        }
        store_part(&network, &alice, &bob, "default", part, 2);
        skip_days(&network, &bob, 1).await;
        if is_seen_before {
            bob.run_poll(Full).await;
        }
        store_part(&network, &alice, &bob, "default", part, 5);
        assert_eq!(bob.run_poll(mode).await.delivered.len(), 1);
        if mode == Routine {
            let delay = bob.draw_poll_delay(100 * DAY);
            assert!(delay <= HOUR / 6 || network.lock().nodes.count_fragments() == 0, "delay={delay:?}");
            sleep(delay.min(HOUR / 6)).await;
            bob.run_poll(mode).await;
        }
        assert_eq!(network.lock().nodes.count_fragments(), 0, "{mode:?}: is_seen_before={is_seen_before}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_a_later_incomplete_seal_pays_a_complete_one_and_keeps_another_message() {
    let (network, alice, bob) = create_conversation();
    let part = &build_parts(&network, 1, 1)[0];
    store_part(&network, &alice, &bob, "default", part, 5);
    assert_eq!(poll_and_count(&network, &bob).await, (1, 0, 0));
    skip_days(&network, &bob, 1).await;
    for (part, fragment_count) in [(part, 1), (part, 5), (&build_parts(&network, 2, 1)[0], 2)] {
        store_part(&network, &alice, &bob, "default", part, fragment_count);
    }
    assert_eq!(poll_and_count(&network, &bob).await, (0, 1, 2));
    assert_eq!(network.lock().nodes.storage.receipts.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn keeps_every_incomplete_part_until_the_whole_message_is_delivered() {
    let (network, alice, bob) = create_conversation();
    let parts = build_parts(&network, 1, 2);
    for (part_index, fragment_count) in [(0, 2), (1, 2), (0, 5)] {
        store_part(&network, &alice, &bob, "default", &parts[part_index], fragment_count);
    }
    assert_eq!(poll_and_count(&network, &bob).await, (0, 3, 9));
    store_part(&network, &alice, &bob, "default", &parts[1], 5);
    assert_eq!(poll_and_count(&network, &bob).await, (1, 0, 0));
}

#[tokio::test(start_paused = true)]
async fn deletions_in_one_mailbox_do_not_show_a_delivery_in_another() {
    for is_delivered_elsewhere in [false, true] {
        let (network, alice, bob) = create_conversation();
        bob.create_mailbox("pseudonym").unwrap();
        let parts = build_parts(&network, 1, 2);
        store_part(&network, &alice, &bob, "pseudonym", &parts[0], 1);
        bob.run_poll(Full).await;
        for part in parts.iter().filter(|_| is_delivered_elsewhere) {
            store_part(&network, &alice, &bob, "default", part, 5);
        }
        bob.run_poll(Full).await;
        store_part(&network, &alice, &bob, "pseudonym", &parts[1], 1);
        for (part, expected_fragment_count) in std::iter::zip(&parts, [7, 0]) {
            store_part(&network, &alice, &bob, "pseudonym", part, 5);
            // With two mailboxes a tombstone may be deferred, and only a full poll waits for it.
            bob.run_poll(Full).await;
            assert_eq!(poll_and_count(&network, &bob).await.2, expected_fragment_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copied_tag_does_not_show_that_its_message_was_delivered() {
    let (network, alice, bob) = create_conversation();
    let holder = alice.save_text("bob", "hello").await[0];
    let mut copy = network.lock().nodes.fragments[&holder][0].clone();
    let (token, public) = (TOKEN_SIGNER.mint_token(&mut rand::rng()), copy.manifest.public);
    copy.manifest = sign_manifest(&token, public.epoch, public.group, public.receipt_hashes, copy.manifest.private);
    network.lock().nodes.fragments.entry(holder).or_default().push(copy);
    assert_eq!(poll_and_count(&network, &bob).await, (1, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn erases_the_tag_keys_with_the_retention() {
    let (network, alice, bob) = create_conversation();
    for (seed, part_count, fragment_count) in [(1, 1, 5), (2, 2, 5), (3, 1, 2)] {
        store_part(&network, &alice, &bob, "default", &build_parts(&network, seed, part_count)[0], fragment_count);
    }
    for (day_count, expected_count) in [(0, 1), (9, 0)] {
        skip_days(&network, &bob, day_count).await;
        bob.run_poll(Full).await;
        let mut transaction = bob.store.begin_transaction(AccessMode::Read).unwrap();
        for table in ["tag_keys", "next_tag_key_indexes", "opened_parts", "incomplete_seals"] {
            assert_eq!(transaction.count_records(table).unwrap(), expected_count, "{table}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_an_abandoned_seal_only_in_the_mailbox_from_which_its_sender_was_moved() {
    for (is_moved_sender, is_seal_first) in iproduct!([true, false], [true, false]) {
        let (network, alice, bob) = create_mutual_contacts();
        bob.create_mailbox("replacement").unwrap();
        bob.move_contact("alice", "replacement").unwrap();
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        let mut seals = [(get_contact(&alice, "bob").link.unwrap(), 5), (bob.get_link(Some("default")).unwrap(), 2)];
        let (sender, part) =
            (if is_moved_sender { alice } else { User::new(&network, 3) }, &build_parts(&network, 1, 1)[0]);
        seals.rotate_left(is_seal_first.into());
        for (link, fragment_count) in seals {
            store_part_for_link(&network, &sender, &link, part, fragment_count);
            bob.run_poll(Full).await;
        }
        bob.run_poll(Full).await;
        let expected = if is_moved_sender { (0, 0, 0) } else { (0, 1, 2) };
        assert_eq!(poll_and_count(&network, &bob).await, expected, "is_seal_first={is_seal_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_seal_or_part_is_missing_only_if_no_later_seal_waits() {
    for (is_resealed, is_long, is_follower) in iproduct!([true, false], [false, true], [true, false]) {
        let (network, alice, bob) = create_mutual_contacts();
        let parts = build_parts(&network, 1, if is_long { 2 } else { 1 });
        store_part(&network, &alice, &bob, "default", &parts[0], if is_long { 5 } else { 2 });
        assert_eq!(bob.run_poll(Full).await.pending.len(), 1);
        skip_days(&network, &bob, 5).await;
        for part in parts.iter().filter(|_| is_resealed) {
            store_part(&network, &alice, &bob, "default", part, 5);
        }
        skip_days(&network, &bob, 4).await;
        let events = bob.record_events();
        let holders = Vec::from_iter(
            network
                .lock()
                .nodes
                .fragments
                .iter()
                .filter(|(_, fragments)| !fragments.is_empty())
                .map(|(relay, _)| *relay),
        );
        network.set_silent_relays(&holders);
        bob.run_poll(Immediate).await;
        network.set_silent_relays(&[]);
        if is_follower {
            tokio::time::timeout(HOUR, bob.follow()).await.unwrap_err();
        } else {
            bob.run_poll(Immediate).await;
        }
        let missing_count = events.try_iter().filter(|event| matches!(event, Event::Missing(_))).count();
        assert_eq!(
            (bob.list_received_texts().len(), missing_count),
            if is_resealed { (1, 0) } else { (0, 1) },
            "is_long={is_long}, is_follower={is_follower}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_reports_an_expired_seal() {
    let (network, alice, bob) = create_conversation();
    store_part(&network, &alice, &bob, "default", &build_parts(&network, 1, 1)[0], 2);
    bob.run_poll(Full).await;
    skip_days(&network, &bob, 9).await;
    let events = bob.record_events();
    tokio::time::timeout(HOUR / 3, bob.follow()).await.unwrap_err();
    assert_eq!(events.try_iter().filter(|event| matches!(event, Event::Missing(_))).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_envelope_that_a_relay_has_invented_is_not_reported_as_missing() {
    // On the first day, an envelope without a link mark may be of an earlier release.
    for (is_invented, is_first_day) in iproduct!([false, true], [false, true]) {
        let (network, alice, bob) = create_conversation();
        bob.run_poll(Full).await;
        skip_days(&network, &bob, (!is_first_day).into()).await;
        store_part(&network, &alice, &bob, "default", &build_parts(&network, 1, 1)[0], 1);
        let token = TOKEN_SIGNER.mint_token(&mut network.lock().token_rng);
        for fragment in network.lock().nodes.fragments.values_mut().flatten().filter(|_| is_invented) {
            let Manifest { public, private } = fragment.manifest.clone();
            fragment.manifest = sign_manifest(&token, public.epoch, public.group, public.receipt_hashes, private);
        }
        assert_eq!(bob.run_poll(Full).await.pending.len(), 1);
        skip_days(&network, &bob, 9).await;
        let is_reported = !bob.run_poll(Full).await.missing.is_empty();
        assert_eq!(is_reported, !is_invented || is_first_day, "is_invented={is_invented}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_hides_no_expired_seal_of_another_sender() {
    let (network, alice, bob) = create_mutual_contacts();
    store_part(&network, &User::new(&network, 3), &bob, "default", &build_parts(&network, 1, 1)[0], 2);
    bob.run_poll(Full).await;
    skip_days(&network, &bob, 5).await;
    lose_text(&network, &alice, "lost").await;
    alice.save_text("bob", "next").await;
    skip_days(&network, &bob, 4).await;
    let messages = bob.run_poll(Immediate).await.missing;
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.contact.as_deref())), [Some("alice"), None]);
}

#[tokio::test(start_paused = true)]
async fn an_expired_seal_is_not_missing_if_another_mailbox_has_delivered_its_message() {
    for is_delivered in [false, true] {
        let (network, alice, bob) = create_conversation();
        bob.create_mailbox("other").unwrap();
        let part = &build_parts(&network, 1, 1)[0];
        store_part(&network, &alice, &bob, "default", part, 2);
        store_part(&network, &alice, &bob, "other", part, if is_delivered { 5 } else { 0 });
        bob.run_poll(Full).await;
        skip_days(&network, &bob, 9).await;
        assert_eq!(bob.run_poll(Full).await.missing.len(), usize::from(!is_delivered));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an abandoned seal outlasts the delivery")]
async fn deletes_an_abandoned_seal_whose_message_was_delivered_to_another_mailbox() {
    let (network, alice, bob) = create_conversation();
    bob.create_mailbox("replacement").unwrap();
    let part = &build_parts(&network, 1, 1)[0];
    store_part(&network, &alice, &bob, "default", part, 2);
    store_part(&network, &alice, &bob, "replacement", part, 5);
    assert_eq!(poll_and_count(&network, &bob).await.0, 1);
    assert_eq!(poll_and_count(&network, &bob).await.2, 0, "an abandoned seal outlasts the delivery");
}

/// Asserts that a catch-up in `mode` and one more poll delete an abandoned seal, whichever two spare relays have it.
async fn assert_catch_up_deletes_seal(mode: PollMode) {
    // The token key of the test network is valid for six further days.
    for (day_count, (first_rank, second_rank)) in iproduct!(0..6, (5..10).tuple_combinations()) {
        let (network, alice, bob) = create_conversation();
        for message_seed in 2..2 + day_count {
            skip_days(&network, &bob, 1).await;
            store_part(&network, &alice, &bob, "default", &build_parts(&network, message_seed, 1)[0], 5);
        }
        let (part, earlier_fragments) = (&build_parts(&network, 1, 1)[0], take(&mut network.lock().nodes.fragments));
        store_part(&network, &alice, &bob, "default", part, 2);
        {
            let nodes = &mut network.lock().nodes;
            let fragments = replace(&mut nodes.fragments, earlier_fragments).into_values().flatten();
            for (fragment, rank) in fragments.zip::<[usize; 2]>([first_rank, second_rank]) {
                let manifest = &fragment.manifest.public;
                let placement = nodes.directory.get_placement(manifest.epoch, manifest.group);
                nodes.fragments.entry(placement.preference_list[rank]).or_default().push(fragment);
            }
        }
        skip_days(&network, &bob, 1).await;
        store_part(&network, &alice, &bob, "default", part, 5);
        assert_eq!(bob.run_poll(mode).await.delivered.len(), usize::from(day_count) + 1);
        bob.run_poll(mode).await;
        assert_eq!(network.lock().nodes.count_fragments(), 0, "an abandoned seal remains: day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_catch_up_deletes_an_abandoned_seal_at_any_two_relays() {
    assert_catch_up_deletes_seal(Full).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an abandoned seal remains")]
async fn an_immediate_catch_up_deletes_an_abandoned_seal_at_any_two_relays() {
    assert_catch_up_deletes_seal(Immediate).await;
}
