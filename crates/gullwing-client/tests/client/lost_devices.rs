//! What the thief of a device can do to its contacts, before and after its owner's recovery.

mod successions;

use std::sync::mpsc::Receiver;
use std::time::Duration;

use gullwing_client::ContactChangeReason::{Conflict, Moved, Replaced};
use gullwing_client::DeliveryState::{Confirmed, FormerMailbox};
use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_client::{ContactChange, Event, Message, RecoveryOptions, SendStatus};
use itertools::iproduct;
use tokio::time::{sleep, timeout};

use crate::consent::exchange_messages;
use crate::contacts::{list_changes, move_alice};
use crate::delivery::{list_delivery_states, request_confirmation};
use crate::groups::{create_users, get_code};
use crate::identity::receive_message;
use crate::move_backlogs::{check_backlog_orders, move_to_mailbox};
use crate::moves::{
    create_tip_line, deliver_envelopes, find_sender, flush_outbox, get_contact, retire_mailbox, send_delayed_messages,
    take_envelopes, writes_to,
};
use crate::network::{DAY, HOUR};
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

/// The time within which a certified revocation takes effect.
pub const REVOCATION_DELAY: Duration = Duration::from_secs(120);

/// Returns whether `message` is under a stranger's name, and says that it is from a revoked device of Bob.
fn is_from_lost_device(message: &Message) -> bool {
    message.contact.starts_with("stranger-") && message.revoked_contact.as_deref() == Some("bob")
}

fn list_contact_changes(events: &Receiver<Event>) -> Vec<ContactChange> {
    let get_change = |event| if let Event::ContactChanged(change) = event { Some(*change) } else { None };
    events.try_iter().filter_map(get_change).collect()
}

fn find_message(user: &User, text: &str) -> Message {
    user.list_history(None).unwrap().into_iter().find(|message| message.body == text.as_bytes()).unwrap()
}

/// Asserts that a message of `alice` to Bob stays pending with a reason that has `cause`, and is not sealed.
async fn assert_held(alice: &User, cause: &str) {
    alice.mint_tokens(1);
    let token_count = alice.count_tokens().unwrap();
    let report = alice.send("bob", b"secret", TIMEOUT).await.unwrap();
    assert!(
        report.status == SendStatus::Pending && report.pending_reason.as_ref().unwrap().contains(cause),
        "{report:?}"
    );
    assert_eq!(alice.count_tokens().unwrap(), token_count);
}

#[tokio::test(start_paused = true)]
async fn a_message_to_a_revoked_device_waits_for_the_announcement_of_the_next() {
    let (network, alice, thief, code) = create_recoverable_contacts();
    alice.save_text("bob", "before the loss").await;
    thief.run_poll(Full).await;
    let bob = thief.recover_identity(&code, 3).await;
    let (announcement, events) = (take_envelopes(&network), alice.record_events());
    sleep(REVOCATION_DELAY).await;
    assert_held(&alice, "revoked").await;
    alice.run_poll(Full).await;
    assert!(take_envelopes(&network).is_empty() && get_contact(&alice, "bob").is_revoked);

    deliver_envelopes(&network, &alice, &announcement).await;
    flush_outbox(&alice).await;
    assert_eq!(thief.receive_texts(Full).await, [""; 0]);
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
    let [change] = list_contact_changes(&events).try_into().unwrap();
    assert!(change.reason == Moved && change.is_recovery && !get_contact(&alice, "bob").is_revoked);
    assert_eq!(alice.get_safety_number("bob").unwrap(), bob.get_safety_number("alice").unwrap());
    assert!(thief.get_status().unwrap().is_revoked && !bob.get_status().unwrap().is_revoked);
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_is_announced_as_a_stranger_before_the_notice_is_fetched() {
    for (mode, is_connected) in iproduct!([Some(Routine), Some(Full), Some(Immediate), None], [false, true]) {
        let (network, alice, thief, code) = create_recoverable_contacts();
        alice.save_text("bob", "urgent").await;
        alice.run_poll(Full).await;
        thief.recover_identity(&code, 3).await;
        take_envelopes(&network);
        sleep(REVOCATION_DELAY).await;
        thief.save_text("alice", "forged").await;
        if !is_connected {
            alice.suspend();
        }
        let events = alice.record_events();
        match mode {
            Some(mode) => drop(alice.run_poll(mode).await),
            None => drop(timeout(TIMEOUT, alice.follow()).await),
        }
        let get_message = |event| if let Event::Delivered(delivery) = event { Some(delivery.message) } else { None };
        let [message] = Vec::from_iter(events.try_iter().filter_map(get_message)).try_into().unwrap();
        assert!(is_from_lost_device(&message), "mode={mode:?}, is_connected={is_connected}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_outranks_every_move_of_the_thief_in_every_order() {
    let paths = [&[][..], &["thief"], &["thief", "default"], &["other", "default", "thief"]];
    for (thief_mailboxes, is_thief_first) in iproduct!(paths, [false, true]) {
        let (network, alice, phone, code) = create_recoverable_contacts();
        // The thief's clock is ahead, so its revisions exceed all of Bob's.
        let (backup, thief) = (phone.copy_identity(3), phone.restart_with_clock_advance(365 * DAY));
        let mut bob = None;
        for is_thief in [is_thief_first, !is_thief_first] {
            if is_thief {
                for mailbox in thief_mailboxes {
                    move_to_mailbox(&thief, mailbox).await;
                }
                thief.save_text("alice", "thief").await;
            } else {
                bob.insert(backup.recover_identity(&code, 4).await).save_text("alice", "owner").await;
            }
        }
        let link = bob.unwrap().get_link(None).unwrap();
        check_backlog_orders(&network, &alice, async |alice, changes, seed| {
            let case = format!("thief_mailboxes={thief_mailboxes:?}, is_thief_first={is_thief_first}, seed={seed}");
            assert!(writes_to(alice, "bob", &link) && changes == [Moved], "{case}: {changes:?}");
            assert!(is_from_lost_device(&find_message(alice, "thief")), "{case}");
            assert_eq!(find_sender(alice, "owner").unwrap(), "bob", "{case}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_announcement_alone_locks_out_the_thief_while_the_validators_are_down() {
    let (network, alice, thief, code) = create_recoverable_contacts();
    network.certify_revocations(&[]);
    network.lock().nodes.log.is_ledger_stopped = true;
    let bob = thief.restore_identity(3);
    bob.mint_tokens(2);
    assert!(!bob.recover(&code, &RecoveryOptions::default(), TIMEOUT).await.unwrap().is_certified);
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    move_alice(&thief, "stolen").await;
    thief.save_text("alice", "forged").await;
    assert!(is_from_lost_device(&receive_message(&alice).await));
    alice.save_text("bob", "reply").await;
    assert_eq!(bob.receive_texts(Full).await, ["reply"]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_takes_the_name_with_no_number_of_300_unfetched_messages() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    let thief = phone.copy_identity(3);
    for _ in 0..300 {
        phone.save_text("alice", "unfetched").await;
        take_envelopes(&network);
    }
    phone.recover_identity(&code, 4).await;
    thief.save_text("alice", "thief").await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        assert!(is_from_lost_device(&find_message(alice, "thief")), "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn only_the_owners_confirmations_count_in_every_order() {
    for is_control_message in [false, true] {
        let (network, alice, thief, code) = create_recoverable_contacts();
        alice.save_text("bob", "in the backup").await;
        thief.run_poll(Full).await;
        let backup = thief.copy_identity(3);
        request_confirmation(&alice, "bob").await;
        thief.run_poll(Full).await;
        let (id, bob) = (alice.list_history(None).unwrap()[1].id, backup.recover_identity(&code, 4).await);
        if is_control_message {
            send_delayed_messages(&thief).await;
        } else {
            thief.save_text("alice", "forged").await;
        }
        check_backlog_orders(&network, &alice, async |alice, _, seed| {
            assert_eq!(list_delivery_states(alice), [Confirmed, FormerMailbox], "seed={seed}");
            assert!(alice.list_outbox().unwrap().is_empty());
            let bob = bob.copy_identity(200 + seed);
            alice.mint_tokens(1);
            alice.resend_message(id, TIMEOUT).await.unwrap();
            assert_eq!(bob.receive_texts(Full).await, ["alert"]);
            bob.save_text("alice", "reply").await;
            alice.run_poll(Full).await;
            assert_eq!(list_delivery_states(alice), [Confirmed; 2], "seed={seed}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_messages_after_the_backup_are_flagged_once_its_owner_has_recovered() {
    let (_network, alice, phone, code) = create_recoverable_contacts();
    phone.save_text("alice", "in the backup").await;
    let backup = phone.copy_identity(3);
    phone.save_text("alice", "by the thief").await;
    alice.run_poll(Full).await;
    let list_flags =
        || Vec::from_iter(alice.list_history(Some("bob")).unwrap().iter().map(|message| message.may_be_forged));
    assert_eq!(list_flags(), [false, false]);
    backup.recover_identity(&code, 4).await.save_text("alice", "from the new device").await;
    alice.run_poll(Full).await;
    assert_eq!(list_flags(), [false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_message_in_a_revoked_mailbox_is_flagged_and_confirms_nothing() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    phone.save_text("alice", "question").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "cannot be told from a forgery").await;
    let (envelopes, bob) = (take_envelopes(&network), phone.recover_identity(&code, 3).await);
    deliver_envelopes(&network, &bob, &envelopes).await;
    let message = find_message(&bob, "cannot be told from a forgery");
    assert!(message.contact == "alice" && message.may_be_forged && message.mailbox == "revoked-1");
    assert_ne!(list_delivery_states(&bob), [Confirmed]);
    assert!(get_contact(&bob, "alice").has_unacknowledged_move);
}

#[tokio::test(start_paused = true)]
async fn a_thief_that_wrote_to_another_mailbox_gets_no_reply_after_the_recovery() {
    let (_network, alice, thief, code) = create_recoverable_contacts();
    let backup = thief.copy_identity(3);
    create_tip_line(&alice, &thief);
    thief.save_text("tip-line", "selects the mailbox of replies").await;
    alice.run_poll(Full).await;
    let bob = backup.recover_identity(&code, 4).await;
    alice.run_poll(Full).await;
    assert_held(&alice, "has not told").await;
    bob.save_text("alice", "selects the default mailbox").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "reply").await;
    assert_eq!(thief.receive_texts(Full).await, [""; 0]);
    assert_eq!(receive_message(&bob).await.contact, "alice");
}

#[tokio::test(start_paused = true)]
async fn a_revoked_device_has_a_block_of_its_own_and_is_covered_by_its_owners() {
    let (_network, alice, thief, code) = create_recoverable_contacts();
    let bob = thief.recover_identity(&code, 3).await;
    alice.block_contact("bob").unwrap();
    thief.save_text("alice", "blocked with Bob").await;
    assert_eq!(alice.receive_texts(Full).await, [""; 0]);
    alice.unblock_contact("bob").unwrap();
    thief.save_text("alice", "stolen").await;
    let stranger = receive_message(&alice).await.contact;
    assert_eq!(get_contact(&alice, &stranger).revoked_contact.as_deref(), Some("bob"));
    alice.mint_tokens(1);
    assert_eq!(alice.send(&stranger, b"reply", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    alice.block_contact(&stranger).unwrap();
    alice.remove_contact(&stranger).unwrap();
    thief.save_text("alice", "blocked").await;
    bob.save_text("alice", "genuine").await;
    assert_eq!(alice.receive_texts(Full).await, ["genuine"]);
}

#[tokio::test(start_paused = true)]
async fn a_link_that_is_added_later_gives_a_revoked_device_no_name() {
    let (_network, alice, thief, code) = create_recoverable_contacts();
    alice.remove_contact("bob").unwrap();
    let (old_link, backup) = (thief.get_link(None).unwrap(), thief.copy_identity(3));
    backup.remove_contact("alice").unwrap();
    let bob = backup.recover_identity(&code, 4).await;
    thief.save_text("alice", "forged").await;
    assert_eq!(receive_message(&alice).await.revoked_contact, None);
    alice.add_contact("bob", &old_link).unwrap();
    assert!(is_from_lost_device(&find_message(&alice, "forged")));
    assert_held(&alice, "revoked").await;
    for link in [bob.get_link(None).unwrap(), old_link] {
        alice.add_contact("bob", &link).unwrap();
    }
    flush_outbox(&alice).await;
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_reaches_a_contact_that_was_moved_after_the_backup() {
    for (mailboxes, is_in_backup) in iproduct!([&["work"][..], &["work", "travel"]], [false, true]) {
        let (_network, alice, phone, code) = create_recoverable_contacts();
        mailboxes.iter().filter(|_| is_in_backup).for_each(|name| _ = phone.create_mailbox(name).unwrap());
        let backup = phone.copy_identity(3);
        for mailbox in mailboxes {
            move_to_mailbox(&phone, mailbox).await;
            alice.run_poll(Full).await;
        }
        let (bob, events) = (backup.recover_identity(&code, 4).await, alice.record_events());
        alice.run_poll(Full).await;
        assert_eq!(
            (writes_to(&alice, "bob", &bob.get_link(None).unwrap()), list_changes(&events)),
            (true, vec![Moved])
        );
    }
}

/// Alice moves after Bob's backup. His announcement goes to her former mailbox, while the thief keeps polling.
#[tokio::test(start_paused = true)]
async fn a_contact_whose_move_the_backup_lacks_reconnects_by_itself_or_with_one_link() {
    for (move_count, is_mailbox_closed) in iproduct!(1..4, [false, true]) {
        let (network, alice, thief, code) = create_recoverable_contacts();
        let (backup, mailboxes) = (thief.copy_identity(3), ["default", "second", "third", "fourth"]);
        for index in 0..move_count {
            retire_mailbox(&alice, mailboxes[index], mailboxes[index + 1]).await;
            thief.run_poll(Full).await;
            thief.save_text("alice", "acknowledges the move").await;
            alice.run_poll(Full).await;
        }
        sleep(if is_mailbox_closed { 2 * DAY } else { HOUR }).await;
        network.publish_directory(&[]);
        let bob = backup.recover_identity(&code, 4).await;
        sleep(REVOCATION_DELAY).await;
        if is_mailbox_closed {
            assert_held(&alice, "revoked").await;
            alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
            flush_outbox(&alice).await;
        }
        for user in [&alice, &bob, &alice, &bob] {
            network.publish_directory(&[]);
            assert_eq!(thief.receive_texts(Full).await, [""; 0]);
            user.run_poll(Full).await;
            send_delayed_messages(user).await;
        }
        for (user, name, other) in [(&alice, "bob", &bob), (&bob, "alice", &alice)] {
            let case = format!("move_count={move_count}, is_mailbox_closed={is_mailbox_closed}, name={name}");
            assert!(writes_to(user, name, &other.get_link(None).unwrap()), "{case}");
            assert!(!get_contact(user, name).has_conflict && user.list_outbox().unwrap().is_empty(), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_contacts_that_have_both_lost_their_devices_reconnect_with_one_link() {
    let (_network, alice_phone, bob_phone, bob_code) = create_recoverable_contacts();
    let alice_code = alice_phone.create_recovery_code().unwrap();
    flush_outbox(&alice_phone).await;
    bob_phone.run_poll(Full).await;
    let bob = bob_phone.recover_identity(&bob_code, 3).await;
    alice_phone.run_poll(Full).await;
    // Her backup lacks his recovery, and her thief has fetched its announcement.
    let alice = alice_phone.recover_identity(&alice_code, 4).await;
    bob.run_poll(Full).await;
    alice.save_text("bob", "to Bob").await;
    bob.save_text("alice", "to Alice").await;
    for (user, texts) in [(&alice_phone, &[][..]), (&bob_phone, &[]), (&alice, &["to Alice"]), (&bob, &["to Bob"])] {
        assert_eq!(user.receive_texts(Full).await, texts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_contact_writes_to_no_device_that_was_revoked_after_its_backup() {
    let (_network, alice, thief, code) = create_recoverable_contacts();
    alice.run_poll(Full).await;
    let backup = alice.copy_identity(3);
    let bob = thief.recover_identity(&code, 4).await;
    alice.run_poll(Full).await;
    let restored = backup.restore_identity(5);
    assert_held(&restored, "revoked").await;
    bob.save_text("alice", "has the route").await;
    restored.run_poll(Full).await;
    flush_outbox(&restored).await;
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_moves_is_reported_as_a_move_or_a_conflict_which_a_recovery_ends() {
    for is_thief_last in [false, true] {
        let (network, alice, bob, code) = create_recoverable_contacts();
        let (thief, events) = (bob.copy_identity(3), alice.record_events());
        let devices = if is_thief_last { [&bob, &thief] } else { [&thief, &bob] };
        for device in devices {
            sleep(HOUR).await;
            network.publish_directory(&[]);
            move_alice(device, "new").await;
            alice.run_poll(Full).await;
        }
        let are_numbers_equal = alice.get_safety_number("bob").unwrap() == bob.get_safety_number("alice").unwrap();
        assert_eq!((list_changes(&events), are_numbers_equal), (vec![Moved; 2], !is_thief_last));
        sleep(2 * DAY).await;
        network.publish_directory(&[]);
        for _ in 0..2 {
            devices[0].save_text("alice", "with the replaced route").await;
            alice.run_poll(Full).await;
        }
        assert!(list_changes(&events) == [Conflict] && get_contact(&alice, "bob").has_conflict);
        assert_held(&alice, "two parties").await;
        alice.resend_message(alice.list_outbox().unwrap()[0].id, TIMEOUT).await.unwrap();

        bob.run_recovery(&code, &RecoveryOptions::default()).await;
        alice.run_poll(Full).await;
        alice.retry_outbox(TIMEOUT).await.unwrap();
        assert_eq!(thief.receive_texts(Full).await, [""; 0]);
        assert_eq!(bob.receive_texts(Full).await, ["secret"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_contact_pins_a_new_recovery_code_and_follows_its_recovery_in_every_order() {
    let (network, alice, phone) = create_mutual_contacts();
    let old_copy = phone.copy_identity(3);
    phone.save_text("alice", "before the code").await;
    let code = phone.create_recovery_code().unwrap();
    flush_outbox(&phone).await;
    phone.save_text("alice", "after the code").await;
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        assert_eq!((alice.list_history(Some("bob")).unwrap().len(), changes), (2, vec![Moved]), "seed={seed}");
        assert_eq!(alice.get_safety_number("bob").unwrap(), phone.get_safety_number("alice").unwrap());
    })
    .await;

    phone.save_text("alice", "pins the code").await;
    alice.run_poll(Full).await;
    // The backup predates the code.
    let bob = old_copy.recover_identity(&code, 4).await;
    for (thief, text) in [(&old_copy, "generation 0"), (&phone, "generation 1")] {
        thief.save_text("alice", text).await;
    }
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        assert!(writes_to(alice, "bob", &bob.get_link(None).unwrap()) && changes == [Moved], "seed={seed}");
        for text in ["generation 0", "generation 1"] {
            assert!(is_from_lost_device(&find_message(alice, text)), "text={text}, seed={seed}");
        }
    })
    .await;
}

/// Without a code at the time of the loss, the thief can endorse a successor as well as the owner.
#[tokio::test(start_paused = true)]
async fn the_successors_of_a_device_without_a_code_conflict_until_the_user_adds_a_link() {
    for is_thief_first in [false, true] {
        let (_network, alice, thief) = create_mutual_contacts();
        let (bob, events) = (thief.restore_identity(3), alice.record_events());
        for is_thief in [is_thief_first, !is_thief_first] {
            if is_thief {
                thief.create_recovery_code().unwrap();
                flush_outbox(&thief).await;
            } else {
                bob.run_recovery(&bob.create_recovery_code().unwrap(), &RecoveryOptions::default()).await;
                sleep(REVOCATION_DELAY).await;
            }
            alice.run_poll(Full).await;
        }
        let changes = list_contact_changes(&events);
        let reasons = Vec::from_iter(changes.iter().map(|change| change.reason));
        assert_eq!(reasons, [if is_thief_first { Moved } else { Conflict }, Conflict]);
        bob.save_text("alice", "before the link").await;
        let name = receive_message(&alice).await.contact;
        assert_eq!(changes[usize::from(is_thief_first)].claimant, Some(name));
        assert_held(&alice, "two parties").await;

        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        thief.save_text("alice", "forged").await;
        assert_ne!(receive_message(&alice).await.contact, "bob");
        flush_outbox(&alice).await;
        assert_eq!(thief.receive_texts(Full).await, [""; 0]);
        assert_eq!(bob.receive_texts(Full).await, ["secret"]);
        assert_eq!(list_changes(&events), [Replaced]);
        assert_eq!(find_sender(&alice, "before the link").unwrap(), "bob");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_link_does_not_lead_to_the_successor_that_its_revoked_device_endorses() {
    let (network, alice, thief) = create_mutual_contacts();
    let old_link = thief.get_link(None).unwrap();
    alice.remove_contact("bob").unwrap();
    network.certify_revocations(&[old_link.certificate().revocation_id()]);
    thief.create_recovery_code().unwrap();
    thief.save_text("alice", "forged").await;
    alice.run_poll(Full).await;
    alice.add_contact("bob", &old_link).unwrap();
    assert_held(&alice, "revoked").await;
    assert_ne!(find_sender(&alice, "forged").unwrap(), "bob");
}

#[tokio::test(start_paused = true)]
async fn a_code_that_the_thief_has_created_is_not_reported_as_a_recovery() {
    let (network, alice, thief) = create_mutual_contacts();
    let (code, events) = (thief.create_recovery_code().unwrap(), alice.record_events());
    // The announcement overtakes the revocation of generation 0.
    network.certify_revocations(&[]);
    network.lock().nodes.log.is_ledger_stopped = true;
    thief.mint_tokens(2);
    thief.recover(&code, &RecoveryOptions::default(), TIMEOUT).await.unwrap();
    flush_outbox(&thief).await;
    alice.run_poll(Full).await;
    let [change] = list_contact_changes(&events).try_into().unwrap();
    assert_eq!((change.reason, change.link.certificate().generation(), change.is_recovery), (Moved, 2, false));
}

#[tokio::test(start_paused = true)]
async fn the_link_of_generation_0_does_not_decide_a_conflict_of_its_successors() {
    let (_network, alice, thief) = create_mutual_contacts();
    let (bob, old_link) = (thief.restore_identity(3), thief.get_link(None).unwrap());
    thief.create_recovery_code().unwrap();
    flush_outbox(&thief).await;
    alice.run_poll(Full).await;
    bob.run_recovery(&bob.create_recovery_code().unwrap(), &RecoveryOptions::default()).await;
    alice.run_poll(Full).await;
    alice.add_contact("bob", &old_link).unwrap();
    assert_held(&alice, "two parties").await;

    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    flush_outbox(&alice).await;
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn the_announcement_of_a_code_counts_even_if_it_is_fetched_after_the_revocation() {
    for is_owner_first in [false, true] {
        let (network, alice, thief) = create_mutual_contacts();
        let code = thief.create_recovery_code().unwrap();
        flush_outbox(&thief).await;
        let (announcement, bob) = (take_envelopes(&network), User::new(&network, 3));
        // Without a backup, the log gets no entry for generation 0.
        bob.run_recovery(&code, &RecoveryOptions::default()).await;
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        sleep(REVOCATION_DELAY).await;
        if is_owner_first {
            bob.save_text("alice", "recovered").await;
            alice.run_poll(Full).await;
        }
        deliver_envelopes(&network, &alice, &announcement).await;
        assert_held(&alice, if is_owner_first { "two parties" } else { "revoked" }).await;

        if is_owner_first {
            alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        } else {
            bob.save_text("alice", "recovered").await;
            alice.run_poll(Full).await;
        }
        flush_outbox(&alice).await;
        assert_eq!(find_sender(&alice, "recovered").unwrap(), "bob");
        assert_eq!(thief.receive_texts(Full).await, [""; 0]);
        assert_eq!(bob.receive_texts(Full).await, ["secret"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_conversation_that_the_thief_has_started_without_a_route_is_left_by_adding_the_old_link() {
    let (network, alice, thief, code) = create_recoverable_contacts();
    let backup = thief.copy_identity(3);
    thief.remove_contact("alice").unwrap();
    thief.add_contact("alice", &alice.create_mailbox("work").unwrap()).unwrap();
    // The route does not fit a full envelope, and no token is left for the announcement.
    thief.save_text("alice", &"x".repeat(network.genesis.parameters.coding.body_capacity())).await;
    assert_eq!(receive_message(&alice).await.mailbox, "work");
    assert_eq!(get_contact(&alice, "bob").link, None);

    let bob = backup.recover_identity(&code, 4).await;
    alice.run_poll(Full).await;
    assert_held(&alice, "has not told").await;
    alice.add_contact_to_mailbox("bob", &backup.get_link(None).unwrap(), Some("default")).unwrap();
    alice.save_text("bob", "reply").await;
    assert_eq!(bob.receive_texts(Full).await, ["reply"]);
}

/// Alice's announcement waits in the mailbox that Bob revokes.
#[tokio::test(start_paused = true)]
async fn the_messages_of_a_recovered_contact_are_not_flagged_after_the_recipients_own_recovery() {
    let (_network, alice_phone, bob_phone, bob_code) = create_recoverable_contacts();
    let alice_code = alice_phone.create_recovery_code().unwrap();
    flush_outbox(&alice_phone).await;
    bob_phone.run_poll(Full).await;
    let alice = alice_phone.recover_identity(&alice_code, 3).await;
    let bob = bob_phone.recover_identity(&bob_code, 4).await;
    bob.run_poll(Full).await;
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "from the new device").await;
    bob.run_poll(Full).await;
    let message = find_message(&bob, "from the new device");
    assert!(message.contact == "alice" && !message.may_be_forged);
}

/// Returns Gusta and Bob, each of whom has recovered before either has announced that.
async fn recover_both_contacts() -> [User; 2] {
    let network = crate::network::TestNetwork::new();
    let lost_devices = create_users::<2>(&network);
    let users = [0, 1].map(|index| lost_devices[index].restore_identity(20 + index as u64));
    for (index, user) in users.iter().enumerate() {
        user.mint_tokens(20);
        assert!(user.recover(&get_code(index), &RecoveryOptions::default(), TIMEOUT).await.unwrap().is_certified);
    }
    sleep(REVOCATION_DELAY).await;
    exchange_messages(&users.each_ref()).await;
    users
}

#[tokio::test(start_paused = true)]
async fn two_contacts_that_have_both_recovered_are_told_to_exchange_links() {
    let [gusta, bob] = recover_both_contacts().await;
    let report = bob.send("gusta", b"text", TIMEOUT).await.unwrap();
    assert!(report.pending_reason.as_ref().is_some_and(|reason| reason.contains("exchange links")), "{report:?}");
    bob.add_contact("gusta", &gusta.get_link(None).unwrap()).unwrap();
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!(find_sender(&gusta, "text"), Some("bob".into()));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "neither has the other's link")]
async fn two_contacts_that_have_both_recovered_reach_each_other() {
    let [gusta, bob] = recover_both_contacts().await;
    bob.send("gusta", b"text", TIMEOUT).await.unwrap();
    exchange_messages(&[&bob, &gusta]).await;
    assert_eq!(find_sender(&gusta, "text"), Some("bob".into()), "neither has the other's link");
}
