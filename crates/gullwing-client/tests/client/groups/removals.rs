//! The messages of removed members.

use gullwing_protocol::hash::encode_value;
use tokio::time::sleep;

use super::{create_team, create_users, list_members, list_team_texts, poll_users, write_to_team};
use crate::consent::{exchange_messages, restore_backup};
use crate::group_delivery::{accept_invitation, restore_envelopes};
use crate::moves::take_envelopes;
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a message from after the removal is shown")]
async fn a_message_that_follows_and_overtakes_the_removal_of_its_sender_is_not_shown() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    let removal = take_envelopes(&network);
    sleep(HOUR / 60).await;
    assert_eq!(write_to_team(&carol, "after").await, 2);
    poll_users(&[&bob]).await;
    restore_envelopes(&network, removal);
    poll_users(&[&bob]).await;
    assert_eq!(list_members(&bob), ["gusta"]);
    assert!(list_team_texts(&bob).is_empty(), "a message from after the removal is shown");
}

#[tokio::test(start_paused = true)]
async fn a_poll_that_fetches_a_removal_shows_no_later_message_of_that_member() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    write_to_team(&carol, "before").await;
    sleep(HOUR / 60).await;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    sleep(HOUR / 60).await;
    for _ in 0..12 {
        assert_eq!(write_to_team(&carol, "after").await, 2);
    }
    poll_users(&[&bob]).await;
    assert_eq!(list_team_texts(&bob), ["before"]);
}

#[tokio::test(start_paused = true)]
async fn a_removal_precedes_a_later_message_of_the_other_receive_half() {
    // Each day gives the two senders new halves.
    for day_count in 0..7 {
        let network = TestNetwork::new();
        sleep(24 * HOUR * day_count).await;
        network.publish_directory(&[]);
        let [gusta, bob, carol] = create_team(&network).await;
        gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
        sleep(HOUR / 60).await;
        write_to_team(&carol, "after").await;
        poll_users(&[&bob]).await;
        assert!(list_team_texts(&bob).is_empty(), "day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_between_two_memberships_of_its_sender_is_not_shown() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    poll_users(&[&bob]).await;
    sleep(HOUR / 60).await;
    assert_eq!(write_to_team(&carol, "after").await, 2);
    poll_users(&[&bob, &gusta, &carol]).await;
    assert_eq!(list_team_texts(&bob), [""; 0]);
    sleep(HOUR / 60).await;
    gusta.add_group_member("team", "carol", TIMEOUT).await.unwrap();
    accept_invitation(&carol).await;
    poll_users(&[&gusta, &bob]).await;
    assert_eq!(list_members(&bob), ["carol", "gusta"]);
    assert!(list_team_texts(&bob).is_empty(), "a message from after the removal is shown");
    poll_users(&[&carol]).await;
    // She writes offline with a slow clock, which is set right before the message leaves.
    network.lock().faults.is_device_offline = true;
    carol.restart_with_clock_delay(HOUR).send_message("team", b"again", &Default::default(), TIMEOUT).await.unwrap();
    network.lock().faults.is_device_offline = false;
    poll_users(&[&carol, &gusta, &bob]).await;
    assert_eq!([list_team_texts(&gusta), list_team_texts(&bob)], [["again"], ["again"]]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_member_shows_the_message_of_one_that_joined_and_was_removed_after_the_backup() {
    let network = TestNetwork::new();
    let [gusta, lost_device, carol] = create_users(&network);
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    accept_invitation(&lost_device).await;
    poll_users(&[&gusta, &lost_device]).await;
    let backup = lost_device.copy_identity(20);
    gusta.add_group_member("team", "carol", TIMEOUT).await.unwrap();
    accept_invitation(&carol).await;
    poll_users(&[&gusta, &carol, &lost_device]).await;
    assert_eq!(write_to_team(&carol, "report").await, 2);
    let report = take_envelopes(&network);
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    poll_users(&[&lost_device]).await;

    let bob = backup.restore_identity(21);
    bob.confirm_contact_list().unwrap();
    bob.mint_tokens(30);
    restore_envelopes(&network, report);
    poll_users(&[&bob, &gusta, &bob, &gusta]).await;
    let pending = bob.run_poll(gullwing_client::PollMode::Full).await.pending;
    assert!(pending.is_empty(), "the message stays pending");
    assert_eq!(list_team_texts(&bob), ["report"]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_member_is_not_given_the_link_of_one_that_was_removed_before_it_joined() {
    let network = TestNetwork::new();
    let [gusta, lost_device, carol] = create_users(&network);
    gusta.create_group("team", &["carol"], TIMEOUT).await.unwrap();
    accept_invitation(&carol).await;
    poll_users(&[&gusta, &carol]).await;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    gusta.add_group_member("team", "bob", TIMEOUT).await.unwrap();
    accept_invitation(&lost_device).await;
    poll_users(&[&gusta, &lost_device]).await;
    let bob = restore_backup(&lost_device, 21);
    exchange_messages(&[&bob, &gusta]).await;
    let key = encode_value(carol.get_link(None).unwrap().mailbox());
    let has_link = |user: &User| {
        let records = user.store.read(|transaction| transaction.list_records("groups", usize::MAX)).unwrap();
        records.iter().any(|(_, value)| value.windows(key.len()).any(|bytes| bytes == key))
    };
    assert_eq!([&gusta, &bob].map(has_link), [true, false]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a message from between two memberships is shown")]
async fn an_addition_by_a_new_process_shows_no_message_from_between_two_memberships() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    poll_users(&[&bob]).await;
    sleep(HOUR / 60).await;
    assert_eq!(write_to_team(&carol, "after").await, 2);
    sleep(HOUR / 60).await;
    let gusta = gusta.copy_without_tokens(20);
    gusta.mint_tokens(20);
    gusta.add_group_member("team", "carol", TIMEOUT).await.unwrap();
    accept_invitation(&carol).await;
    poll_users(&[&gusta, &bob]).await;
    assert!(list_team_texts(&bob).is_empty(), "a message from between two memberships is shown");
}
