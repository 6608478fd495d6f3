//! Moves that follow a block, a rename, a removal or a withdrawal.

use gullwing_client::ContactChangeReason::{Conflict, Moved};
use gullwing_client::PollMode::Full;
use itertools::iproduct;
use tokio::time::sleep;

use crate::contacts::list_changes;
use crate::conversation_logs::{check_backlog_orders, move_to_mailbox};
use crate::identity::receive_message;
use crate::moves::{find_sender, flush_outbox, get_contact, retire_mailbox};
use crate::network::DAY;
use crate::user::create_mutual_contacts;

#[tokio::test(start_paused = true)]
async fn the_block_of_an_old_link_discards_no_message_of_an_unblocked_contact() {
    for (is_notice_first, has_second_move) in iproduct!([false, true], [false, true]) {
        let (network, alice, bob) = create_mutual_contacts();
        let thief = bob.copy_identity(3);
        alice.add_contact("bob-new", &retire_mailbox(&bob, "default", "new").await).unwrap();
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
async fn a_return_is_followed_after_its_sender_has_lost_its_move_count() {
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
        bob.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), earlier_mailboxes.last().copied()).unwrap();
        for mailbox in later_mailboxes {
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
            assert!(get_contact(alice, "bob").link == link && !changes.contains(&Conflict), "not followed: {context}");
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
        assert_eq!(get_contact(&alice, "bob").link == link, is_renamed_first || is_added);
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
