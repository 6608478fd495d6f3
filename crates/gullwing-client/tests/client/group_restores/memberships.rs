//! Backups from before or after a change of a membership that the other end has not fetched.

use gullwing_client::{GroupState, Notice};

use super::{has_link, recover_backup, restore_backup};
use crate::convergence::used_routes::exchange_automatic_messages;
use crate::group_delivery::{accept_invitation, poll_notices};
use crate::groups::{create_team, create_users, get_state, list_members, list_team_texts, poll_users, write_to_team};
use crate::moves::take_envelopes;
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User};

/// Asserts that each of `members` lists the others, and that its message reaches exactly those.
async fn assert_membership(members: &[&User]) {
    for (index, author) in members.iter().enumerate() {
        let text = format!("probe {index}");
        author.mint_tokens(members.len());
        assert_eq!(list_members(author).len(), members.len() - 1, "index={index}");
        assert_eq!(write_to_team(author, &text).await, members.len() - 1, "index={index}");
        poll_users(members).await;
        let reader_count = members.iter().filter(|member| list_team_texts(member).contains(&text)).count();
        assert_eq!(reader_count, members.len() - 1, "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_leaves_backs_up_and_recovers_before_the_administrators_poll_is_no_member() {
    for (is_deleted, is_leave_lost) in [(false, false), (false, true), (true, false)] {
        let network = TestNetwork::new();
        let [gusta, lost_device, carol] = create_team(&network).await;
        lost_device.leave_group("team", TIMEOUT).await.unwrap();
        if is_deleted {
            lost_device.delete_group("team").unwrap();
        }
        if is_leave_lost {
            take_envelopes(&network);
        }
        let bob = recover_backup(&lost_device, 1).await;
        exchange_automatic_messages(&network, &[&bob, &gusta, &carol]).await;
        let context = format!("is_deleted={is_deleted}, is_leave_lost={is_leave_lost}");
        assert_eq!([&gusta, &carol].map(list_members), [["carol"], ["gusta"]], "{context}");
        assert_ne!(get_state(&bob), Some(GroupState::Member), "{context}");
        assert_membership(&[&gusta, &carol]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_recovers_from_a_backup_without_the_group_is_invited_again() {
    let network = TestNetwork::new();
    let [gusta, lost_device, carol] = create_users(&network);
    let backup = lost_device.copy_identity(20);
    gusta.create_group("team", &["bob", "carol"], TIMEOUT).await.unwrap();
    for user in [&lost_device, &carol] {
        accept_invitation(user).await;
    }
    poll_users(&[&gusta, &lost_device, &carol]).await;
    let bob = recover_backup(&backup, 1).await;
    exchange_automatic_messages(&network, &[&bob, &gusta, &carol]).await;
    assert_eq!(get_state(&bob), Some(GroupState::Invited));
    accept_invitation(&bob).await;
    exchange_automatic_messages(&network, &[&bob, &gusta, &carol]).await;
    assert_membership(&[&gusta, &bob, &carol]).await;
}

#[tokio::test(start_paused = true)]
async fn an_administrator_that_is_restored_to_before_a_members_recovery_gets_its_new_link() {
    let network = TestNetwork::new();
    let [old_device, lost_device, carol] = create_team(&network).await;
    let backup = old_device.copy_identity(20);
    let bob = recover_backup(&lost_device, 1).await;
    exchange_automatic_messages(&network, &[&bob, &old_device, &carol]).await;
    let gusta = restore_backup(&backup);
    exchange_automatic_messages(&network, &[&gusta, &bob, &carol]).await;
    assert!(has_link(&gusta, &bob) && has_link(&carol, &bob));
    assert_membership(&[&gusta, &bob, &carol]).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_is_told_of_both_changes_when_the_administrator_is_restored_to_before_its_acceptance() {
    let network = TestNetwork::new();
    let [lost_device, bob, carol] = create_users(&network);
    lost_device.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    let backup = lost_device.copy_identity(20);
    lost_device.add_group_member("team", "carol", TIMEOUT).await.unwrap();
    lost_device.set_timer("team", Some(600), TIMEOUT).await.unwrap();
    for user in [&bob, &carol] {
        accept_invitation(user).await;
    }
    poll_users(&[&lost_device, &bob]).await;
    assert_eq!(list_members(&bob), ["carol", "gusta"]);
    let gusta = restore_backup(&backup);
    let mut notices = Vec::new();
    for _ in 0..2 {
        poll_users(&[&gusta]).await;
        notices.extend(poll_notices(&bob).await);
    }
    assert!(
        matches!(&notices[..], [Notice::TimerChanged { seconds: None }, Notice::MembersChanged { added, removed }]
            if added.is_empty() && removed.len() == 1),
        "{notices:?}"
    );
    assert_membership(&[&gusta, &bob]).await;
}
