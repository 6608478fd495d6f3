//! The cases in which a contact can keep a route at which the user no longer receives.

use gullwing_client::store::{StoreError, Transaction};
use gullwing_protocol::hash::encode_value;

use super::used_routes::{exchange_automatic_messages, pass_retirements, refill_tokens, run_poll};
use crate::absences::skip_days;
use crate::moves::{find_sender, retire_mailbox, writes_to};
use crate::network::{DAY, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

/// Asserts that a saved message of Alice reaches Bob, who has not written to her.
async fn assert_delivery(network: &TestNetwork, alice: &User, bob: &User) {
    exchange_automatic_messages(network, &[bob, alice]).await;
    refill_tokens(network, alice);
    assert_eq!(alice.send("bob", b"probe", TIMEOUT).await.unwrap().status, gullwing_client::SendStatus::Saved);
    exchange_automatic_messages(network, &[bob, alice]).await;
    assert!(find_sender(bob, "probe").is_some(), "the message went to an unused route");
}

/// Returns a backup of Alice, her device and that of Bob, who has since retired his mailbox and moved her.
async fn create_moved_contacts() -> (TestNetwork, User, User, User) {
    let (network, alice, bob) = create_mutual_contacts();
    let backup = alice.copy_identity(20);
    let link = retire_mailbox(&bob, "default", "new").await;
    exchange_automatic_messages(&network, &[&alice, &bob]).await;
    assert!(writes_to(&alice, "bob", &link));
    alice.save_text("bob", "confirms the move").await;
    pass_retirements(&network, &[&bob, &alice]).await;
    (network, backup, alice, bob)
}

/// Lets `users` poll on each of `day_count` days. Returns the number of messages that the first has queued by itself.
async fn poll_daily(network: &TestNetwork, users: &[&User], day_count: u32) -> usize {
    let mut message_count = 0;
    for _ in 0..day_count {
        skip_days(network, 1).await;
        for user in users {
            run_poll(network, user).await;
        }
        message_count += users[0].list_outbox().unwrap().len();
    }
    message_count
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_restored_to_before_a_move_reaches_the_new_mailbox() {
    for day_count in [0, 10, 17, 24, 55] {
        let (network, backup, lost_device, bob) = create_moved_contacts().await;
        poll_daily(&network, &[&bob, &lost_device], day_count).await;
        let alice = backup.restore_identity(21);
        alice.confirm_contact_list().unwrap();
        exchange_automatic_messages(&network, &[&alice]).await;
        alice.save_text("bob", "probe").await;
        poll_daily(&network, &[&bob, &alice], 31).await;
        assert!(find_sender(&bob, "probe").is_some(), "the message went to an unused route: day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the message went to an unused route")]
async fn a_contact_that_is_restored_to_before_a_move_reaches_the_new_mailbox_within_an_hour() {
    let (network, backup, _lost_device, bob) = create_moved_contacts().await;
    let alice = backup.restore_identity(21);
    alice.confirm_contact_list().unwrap();
    assert_delivery(&network, &alice, &bob).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_moved_contact_that_is_silent_and_unblocked_is_sent_the_route_again() {
    let (network, _backup, alice, bob) = create_moved_contacts().await;
    for _ in 0..2 {
        refill_tokens(&network, &alice);
        alice.save_text("bob", "text").await;
        assert_eq!(poll_daily(&network, &[&bob], 20).await, 0);
    }
    assert_eq!(poll_daily(&network, &[&bob], 21).await, 1);
    bob.block_contact("alice").unwrap();
    assert_eq!(poll_daily(&network, &[&bob], 30).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_removed_and_added_just_after_a_restore_reaches_the_restored_mailbox() {
    let (network, alice, lost_device) = create_mutual_contacts();
    let backup = lost_device.copy_identity(20);
    let link = retire_mailbox(&lost_device, "default", "new").await;
    exchange_automatic_messages(&network, &[&alice, &lost_device]).await;
    assert!(writes_to(&alice, "bob", &link));
    let bob = backup.restore_identity(21);
    bob.confirm_contact_list().unwrap();
    bob.remove_contact("alice").unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    assert_delivery(&network, &alice, &bob).await;
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_the_backup_lacks_reaches_the_restored_mailbox_once_its_link_is_added() {
    let (network, alice, lost_device) = create_conversation();
    let (backup, alice_link) = (lost_device.copy_identity(20), alice.get_link(None).unwrap());
    lost_device.add_contact("alice", &alice_link).unwrap();
    let link = retire_mailbox(&lost_device, "default", "new").await;
    exchange_automatic_messages(&network, &[&alice, &lost_device]).await;
    assert!(writes_to(&alice, "bob", &link));
    let bob = backup.restore_identity(21);
    bob.confirm_contact_list().unwrap();
    bob.add_contact("alice", &alice_link).unwrap();
    assert_delivery(&network, &alice, &bob).await;
    bob.add_contact("alice", &alice_link).unwrap();
    assert_eq!(bob.list_outbox().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_stranger_of_the_backup_reaches_the_restored_mailbox_once_it_is_named() {
    for is_renamed in [false, true] {
        let (network, alice, lost_device) = create_conversation();
        alice.save_text("bob", "hello").await;
        exchange_automatic_messages(&network, &[&lost_device]).await;
        let (backup, name) = (lost_device.copy_identity(20), find_sender(&lost_device, "hello").unwrap());
        lost_device.rename_contact(&name, "alice").unwrap();
        let link = retire_mailbox(&lost_device, "default", "new").await;
        exchange_automatic_messages(&network, &[&alice, &lost_device]).await;
        assert!(writes_to(&alice, "bob", &link));
        let bob = backup.restore_identity(21);
        bob.confirm_contact_list().unwrap();
        if is_renamed { bob.rename_contact(&name, "alice") } else { bob.accept_contact(&name).map(drop) }.unwrap();
        assert_delivery(&network, &alice, &bob).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_does_not_make_the_revision_of_a_fast_clock_final() {
    let (network, alice, bob) = create_mutual_contacts();
    let backup = bob.copy_without_tokens(20);
    backup.store.write(|transaction| transaction.put_record("pending_restore", &[], &[])).unwrap();
    drop(backup.restart_with_clock_advance(DAY));
    let delete_local_records = |transaction: &mut dyn Transaction| {
        for table in ["public_revisions", "provisional_times"] {
            if transaction.get_record("backup_catalog", &encode_value(&table))?.is_none() {
                for (key, _) in transaction.list_records(table, usize::MAX)? {
                    transaction.delete_record(table, &key)?;
                }
            }
        }
        Ok::<_, StoreError>(())
    };
    backup.store.write(delete_local_records).unwrap();
    let lost_device = backup.restore_identity(22);
    lost_device.confirm_contact_list().unwrap();
    exchange_automatic_messages(&network, &[&lost_device, &alice]).await;
    let link = lost_device.create_mailbox("new").unwrap();
    lost_device.move_contact("alice", "new").unwrap();
    exchange_automatic_messages(&network, &[&lost_device, &alice]).await;
    assert!(writes_to(&alice, "bob", &link));
    let bob = backup.restore_identity(23);
    bob.confirm_contact_list().unwrap();
    assert_delivery(&network, &alice, &bob).await;
}
