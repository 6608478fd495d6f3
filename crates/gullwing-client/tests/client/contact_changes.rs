//! Moves that follow a block, a rename, a removal or a withdrawal.

use std::time::Duration;

use gullwing_client::ContactChangeReason::{Conflict, Moved};
use gullwing_client::DeliveryState::{Confirmed, Unconfirmed};
use gullwing_client::PollMode::Full;
use gullwing_client::Retirement;
use itertools::iproduct;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::arrival_order::draw_moves;
use crate::contacts::list_changes;
use crate::delivery::list_delivery_states;
use crate::identity::receive_message;
use crate::move_backlogs::{check_backlog_orders, move_to_mailbox};
use crate::moves::{find_sender, flush_outbox, get_contact, pad_text, retire_mailbox, take_envelopes, writes_to};
use crate::network::{DAY, HOUR};
use crate::user::{TIMEOUT, User, create_mutual_contacts};

#[tokio::test(start_paused = true)]
async fn the_block_of_an_old_link_discards_no_message_of_an_unblocked_contact() {
    for (is_notice_first, has_second_move) in iproduct!([false, true], [false, true]) {
        let (network, alice, bob) = create_mutual_contacts();
        let thief = bob.copy_identity(3);
        alice.add_contact("bob-new", &bob.create_mailbox("new").unwrap()).unwrap();
        bob.move_contact("alice", "new").unwrap();
        flush_outbox(&bob).await;
        bob.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), Some("new")).unwrap();
        if is_notice_first {
            alice.run_poll(Full).await;
        }
        alice.block_contact("bob").unwrap();
        thief.save_text("alice", "stolen").await;
        bob.save_text("alice", "saved").await;
        bob.enqueue_message("alice", b"pending").unwrap();
        if has_second_move {
            retire_mailbox(&bob, "new", "last").await;
        }
        flush_outbox(&bob).await;
        check_backlog_orders(&network, &alice, async |alice, _, seed| {
            assert_eq!(
                ["stolen", "saved", "pending"].map(|text| find_sender(alice, text).unwrap_or_default()),
                ["", "bob-new", "bob-new"],
                "is_notice_first={is_notice_first}, has_second_move={has_second_move}, seed={seed}"
            );
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_return_is_followed_after_its_sender_has_removed_and_added_the_contact() {
    let cases = [
        (&["work"][..], &["default"][..]),
        (&["work"], &["default", "new"]),
        (&["travel", "work"], &["travel"]),
        (&["work", "default"], &["work"]),
    ];
    for ((earlier_mailboxes, later_mailboxes), has_text) in iproduct!(cases, [false, true]) {
        let (network, alice, bob) = create_mutual_contacts();
        for mailbox in earlier_mailboxes {
            move_to_mailbox(&bob, mailbox).await;
            alice.run_poll(Full).await;
        }
        bob.remove_contact("alice").unwrap();
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        for mailbox in earlier_mailboxes.last().into_iter().chain(later_mailboxes) {
            bob.get_link(Some(mailbox)).or_else(|_| bob.create_mailbox(mailbox)).unwrap();
            bob.move_contact("alice", mailbox).unwrap();
        }
        flush_outbox(&bob).await;
        if has_text {
            bob.save_text("alice", "text").await;
        }
        let link = bob.get_link(later_mailboxes.last().copied()).unwrap();
        check_backlog_orders(&network, &alice, async |alice, changes, seed| {
            let context = format!("{earlier_mailboxes:?}, {later_mailboxes:?}, has_text={has_text}, seed={seed}");
            assert!(writes_to(alice, "bob", &link) && !changes.contains(&Conflict), "not followed: {context}");
            assert_eq!(find_sender(alice, "text").as_deref(), has_text.then_some("bob"), "{context}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_is_repeated_in_a_later_epoch_undoes_no_return() {
    let (network, alice, bob) = create_mutual_contacts();
    let events = alice.record_events();
    for mailbox in ["work", "default"] {
        move_to_mailbox(&bob, mailbox).await;
        alice.run_poll(Full).await;
    }
    assert_eq!(list_changes(&events), [Moved; 2]);
    sleep(DAY).await;
    bob.save_text("alice", "repeats the first notice").await;
    flush_outbox(&bob).await;
    check_backlog_orders(&network, &alice, async |_, changes, seed| assert_eq!(changes, [], "seed={seed}")).await;
}

#[tokio::test(start_paused = true)]
async fn an_unblock_moves_a_renamed_stranger_only_if_the_retirement_would_have() {
    for (is_renamed_first, is_added) in iproduct!([false, true], [false, true]) {
        let (_network, alice, bob) = create_mutual_contacts();
        bob.remove_contact("alice").unwrap();
        alice.save_text("bob", "abuse").await;
        let name = receive_message(&bob).await.contact;
        bob.block_contact(&name).unwrap();
        if is_renamed_first {
            bob.rename_contact(&name, "abuser").unwrap();
        }
        let link = retire_mailbox(&bob, "default", "new").await;
        bob.rename_contact(if is_renamed_first { "abuser" } else { &name }, "alice").unwrap();
        if is_added {
            bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        }
        bob.unblock_contact("alice").unwrap();
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        assert_eq!(writes_to(&alice, "bob", &link), is_renamed_first || is_added);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_from_the_new_mailbox_keeps_its_name_with_the_number_of_a_withdrawn_one() {
    let (network, alice, bob) = create_mutual_contacts();
    let id = bob.enqueue_message("alice", b"withdrawn").unwrap();
    bob.create_mailbox("new").unwrap();
    bob.move_contact("alice", "new").unwrap();
    bob.delete_message(id).unwrap();
    bob.save_text("alice", "text").await;
    flush_outbox(&bob).await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        assert_eq!(find_sender(alice, "text").unwrap(), "bob", "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_retirement_notifies_a_corrected_link_only_of_a_mailbox_that_it_has_used() {
    for usage in ["none", "pending", "resend", "incoming", "stranger"] {
        let (network, alice, _) = create_mutual_contacts();
        let (bob, id) = (User::new(&network, 3), alice.enqueue_message("bob", b"text").unwrap());
        if usage != "pending" {
            flush_outbox(&alice).await;
        }
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        let write_to_default = async |expected_usage| {
            if usage == expected_usage {
                bob.save_text("alice", "has the link").await;
                alice.run_poll(Full).await;
            }
        };
        write_to_default("stranger").await;
        bob.add_contact("work", &alice.create_mailbox("work").unwrap()).unwrap();
        alice.add_contact_to_mailbox("bob", &bob.get_link(None).unwrap(), Some("work")).unwrap();
        write_to_default("incoming").await;
        if usage == "resend" {
            alice.resend_message(id, TIMEOUT).await.unwrap();
        }
        bob.save_text("work", "selects the mailbox of replies").await;
        alice.run_poll(Full).await;
        let (link, is_used) =
            (retire_mailbox(&alice, "default", "new").await, ["incoming", "stranger"].contains(&usage));
        bob.run_poll(Full).await;
        let expected_sender = ["pending", "resend"].contains(&usage).then_some("work");
        assert_eq!(find_sender(&bob, "text").as_deref(), expected_sender, "usage={usage}");
        assert_eq!(writes_to(&bob, "alice", &link), is_used, "usage={usage}");
        assert_eq!(get_contact(&alice, "bob").has_unacknowledged_move, is_used, "usage={usage}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_exchange_of_links_clears_the_mark_of_a_contact_that_knew_two_mailboxes() {
    for successor in ["new", "new-tips"] {
        let (_network, alice, bob) = create_mutual_contacts();
        bob.add_contact("tip-line", &alice.create_mailbox("tips").unwrap()).unwrap();
        for name in ["tip-line", "alice"] {
            bob.save_text(name, "text").await;
            alice.run_poll(Full).await;
        }
        alice.create_mailbox("new-tips").unwrap();
        retire_mailbox(&alice, "default", "new").await;
        alice.retire_mailbox("tips", Some(successor), Retirement::Immediate).unwrap();
        flush_outbox(&alice).await;
        bob.run_poll(Full).await;
        bob.save_text("alice", "acknowledges one move").await;
        alice.run_poll(Full).await;
        assert!(get_contact(&alice, "bob").has_unacknowledged_move);
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        assert!(!get_contact(&alice, "bob").has_unacknowledged_move, "successor={successor}");
        retire_mailbox(&alice, successor, "last").await;
        assert!(get_contact(&alice, "bob").has_unacknowledged_move);
    }
}

#[tokio::test(start_paused = true)]
async fn a_notice_that_skips_a_mailbox_does_not_conflict_with_the_moves_through_it() {
    let (network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    for mailbox in ["second", "third"] {
        move_to_mailbox(&bob, mailbox).await;
    }
    let notices = network.lock().nodes.fragments.clone();
    alice.run_poll(Full).await;
    bob.mint_tokens(1);
    for sender in [&alice, &restored] {
        sender.save_text("bob", "text").await;
        bob.run_poll(Full).await;
    }
    sleep(HOUR).await;
    bob.run_poll(Full).await;
    for (relay, fragments) in notices {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
    let link = bob.get_link(Some("third")).unwrap();
    check_backlog_orders(&network, &restored, async |alice, changes, seed| {
        assert!(writes_to(alice, "bob", &link), "seed={seed}");
        assert!(!changes.contains(&Conflict), "false conflict: seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_later_proof_at_another_local_mailbox_disowns_no_message() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.copy_identity(3).save_text("alice", "other branch").await;
    alice.run_poll(Full).await;
    bob.save_text("alice", "owner").await;
    retire_mailbox(&bob, "default", "new").await;
    alice.run_poll(Full).await;
    bob.save_text("alice", "lost").await;
    network.lock().nodes.fragments.clear();
    retire_mailbox(&alice, "default", "new").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "repeats the proof").await;
    alice.run_poll(Full).await;
    assert_eq!(find_sender(&alice, "owner").unwrap(), "bob");
}

/// Complements `outbox::an_attempt_commits_only_against_the_state_that_it_read` with the writers that keep a message.
#[tokio::test(start_paused = true)]
async fn a_long_message_survives_a_move_at_each_point_of_its_attempt() {
    for (writer, delay_ms) in iproduct!(["move", "retire", "resend", "rename", "notice"], (10..1500).step_by(25)) {
        let case = format!("writer={writer}, delay_ms={delay_ms}");
        let (network, alice, bob) = create_mutual_contacts();
        let other_process = User::open(&network, alice.store.clone(), 3);
        if writer == "notice" {
            move_to_mailbox(&bob, "new").await;
        }
        alice.mint_tokens(5);
        let id = alice.enqueue_message("bob", pad_text("text").as_bytes()).unwrap();
        let run_writer = async {
            sleep(Duration::from_millis(delay_ms)).await;
            let create_mailbox = || other_process.create_mailbox("new").map(|_| "new").unwrap();
            match writer {
                "move" => other_process.move_contact("bob", create_mailbox()),
                "retire" => other_process.retire_mailbox("default", Some(create_mailbox()), Retirement::Immediate),
                "resend" => other_process.resend_message(id, TIMEOUT).await.map(drop),
                "rename" => other_process.rename_contact("bob", "robert"),
                _ => other_process.poll(Full, TIMEOUT).await.map(drop),
            }
        };
        let run_attempt = async {
            // A poll must start first to open the notice during the attempt.
            sleep(Duration::from_millis(700)).await;
            alice.transmit_message(id, TIMEOUT).await
        };
        tokio::try_join!(run_attempt, run_writer).unwrap();
        flush_outbox(&alice).await;
        let message = receive_message(&bob).await;
        assert!(message.contact == "alice" && message.body == pad_text("text").as_bytes(), "{case}");
        let is_misdirected = writer == "notice" && message.mailbox == "default";
        assert!(is_misdirected || list_delivery_states(&alice) == [Unconfirmed], "{case}");
        bob.save_text("alice", "reply").await;
        alice.run_poll(Full).await;
        assert_eq!(list_delivery_states(&alice), [Confirmed], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn returning_moves_that_are_repeated_at_a_second_mailbox_are_no_conflict() {
    let paths = [&["work", "field", "default", "new"][..], &["work", "field", "default", "press", "default", "new"]];
    for seed in 0..16 {
        let (mut rng, names) = (StdRng::seed_from_u64(seed), ["default", "work", "field", "new"]);
        let random_path = draw_moves(&mut rng, &names, 3 + seed as usize % 5);
        let mailboxes = paths.get(seed as usize % 4).copied().unwrap_or(&random_path);
        let (network, alice, bob) = create_mutual_contacts();
        let (bob, mut envelopes) = (bob.copy_identity(10 + seed), Vec::new());
        for (index, mailbox) in mailboxes.iter().enumerate() {
            move_to_mailbox(&bob, mailbox).await;
            if index == 2 {
                bob.save_text("alice", &pad_text("long")).await;
            }
            envelopes.extend(take_envelopes(&network));
        }
        retire_mailbox(&alice, "default", "new").await;
        bob.mint_tokens(mailboxes.len());
        tokio::time::timeout(HOUR / 3, bob.follow()).await.unwrap_err();
        for (relay, fragments) in envelopes.into_iter().flatten() {
            network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
        }
        let link = bob.get_link(mailboxes.last().copied()).unwrap();
        check_backlog_orders(&network, &alice, async |alice, changes, order| {
            let context = format!("mailboxes={mailboxes:?}, seed={seed}, order={order}, changes={changes:?}");
            assert!(writes_to(alice, "bob", &link) && !changes.contains(&Conflict), "not followed: {context}");
            assert_eq!(find_sender(alice, "long").unwrap(), "bob", "{context}");
        })
        .await;
    }
}
