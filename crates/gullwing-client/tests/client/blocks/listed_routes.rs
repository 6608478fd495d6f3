//! Each member reaches each other one, and a blocked contact gets no later link through the group, whenever it joins.

use std::collections::BTreeSet;

use gullwing_client::Retirement;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::consent::{knows_mailbox, restore_backup};
use crate::convergence::used_routes::{exchange_automatic_messages, pass_retirements, refill_tokens};
use crate::groups::{NAMES, create_team, create_users, get_code, list_team_texts, poll_users, write_to_team};
use crate::moves::{has_mailbox, retire_mailbox};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

const SEED_COUNT: u64 = 20;
const CAROL: usize = 2;

/// Returns the name under which `user` has the identity of `other`.
fn find_name(user: &User, other: &User) -> Option<String> {
    let id = other.get_link(None).unwrap().certificate().identity_id();
    let mut contacts = user.list_contacts().unwrap().into_iter().filter(|contact| contact.revoked_contact.is_none());
    Some(contacts.find(|contact| contact.link.is_some_and(|link| link.certificate().identity_id() == id))?.name)
}

fn block_carol(user: &User, carol: &User) {
    user.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    user.block_contact("carol").unwrap();
}

/// Lets `user` poll, and accept an invitation.
async fn run_poll(network: &TestNetwork, user: &User) {
    refill_tokens(network, user);
    poll_users(&[user]).await;
    user.accept_group("team", TIMEOUT).await.ok();
}

/// Asserts that `text`, which `sender` writes now, reaches `recipient` once `users` have polled.
async fn assert_delivery(network: &TestNetwork, users: &[&User], (sender, recipient): (&User, &User), text: &str) {
    refill_tokens(network, sender);
    write_to_team(sender, text).await;
    exchange_automatic_messages(network, users).await;
    assert!(list_team_texts(recipient).iter().any(|other| other == text), "the recipient lacks {text:?}");
}

#[tokio::test(start_paused = true)]
async fn a_blocked_contact_that_joins_a_group_later_gets_no_new_link() {
    for (is_move_first, is_carol_first, is_removed) in itertools::iproduct!([false, true], [false, true], [false, true])
    {
        let network = TestNetwork::new();
        let [gusta, bob, carol, dave] = create_users(&network);
        block_carol(&bob, &carol);
        is_removed.then(|| bob.remove_contact("carol").unwrap());
        if is_move_first {
            retire_mailbox(&bob, "default", "new").await;
            poll_users(&[&gusta]).await;
        }
        gusta.create_group("team", &NAMES[1..4], TIMEOUT).await.unwrap();
        for user in if is_carol_first { [&carol, &bob, &dave] } else { [&bob, &carol, &dave] } {
            run_poll(&network, user).await;
            if std::ptr::eq(user, &bob) && !is_move_first {
                retire_mailbox(&bob, "default", "new").await;
            }
            exchange_automatic_messages(&network, &[&gusta, user]).await;
        }
        let context =
            format!("is_move_first={is_move_first}, is_carol_first={is_carol_first}, is_removed={is_removed}");
        assert_delivery(&network, &[&bob, &gusta, &carol, &dave], (&dave, &bob), &context).await;
        assert!(!knows_mailbox(&carol, &bob), "the blocked contact has the new link: {context}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_added_again_or_has_removed_the_contact_writes_to_no_retired_mailbox() {
    for is_added_again in [false, true] {
        let network = TestNetwork::new();
        let [gusta, bob, carol, dave] = create_team(&network).await;
        let users = [&gusta, &bob, &carol, &dave];
        if is_added_again {
            gusta.remove_group_member("team", "dave", TIMEOUT).await.unwrap();
            poll_users(&users).await;
        }
        block_carol(&bob, &carol);
        retire_mailbox(&bob, "default", "new").await;
        exchange_automatic_messages(&network, &users).await;
        pass_retirements(&network, &users).await;
        match is_added_again {
            true => _ = gusta.add_group_member("team", "dave", TIMEOUT).await.unwrap(),
            false => dave.remove_contact(&find_name(&dave, &bob).unwrap()).unwrap(),
        }
        run_poll(&network, &dave).await;
        exchange_automatic_messages(&network, &[&gusta, &dave]).await;
        assert_delivery(&network, &users, (&dave, &bob), &format!("is_added_again={is_added_again}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_members_that_withhold_their_routes_reach_each_other_after_both_have_recovered() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    [&bob, &dave].iter().for_each(|user| block_carol(user, &carol));
    let (bob, dave) = (bob.recover_identity(&get_code(1), 20).await, dave.recover_identity(&get_code(3), 21).await);
    let users = [&gusta, &bob, &carol, &dave];
    exchange_automatic_messages(&network, &users).await;
    assert_delivery(&network, &users, (&dave, &bob), "from dave").await;
    assert_delivery(&network, &users, (&bob, &dave), "from bob").await;
    assert!(!knows_mailbox(&carol, &bob) && !knows_mailbox(&carol, &dave));
}

/// Bob and Dave may block Carol. All then join, move, restore, recover and poll in a random order.
async fn check_scenario(seed: u64) {
    let (network, rng) = (TestNetwork::new(), &mut StdRng::seed_from_u64(seed));
    let mut users = create_users::<5>(&network);
    let blocking_indexes = Vec::from_iter([1, 3].into_iter().filter(|_| rng.random_ratio(3, 4)));
    blocking_indexes.iter().for_each(|&index| block_carol(&users[index], &users[CAROL]));
    users[0].create_group("team", &NAMES[1..5], TIMEOUT).await.unwrap();
    for user in users.iter().skip(1).chain(&users) {
        if rng.random_ratio(3, 4) {
            run_poll(&network, user).await;
        }
    }
    let (mut backups, mut steps) = (users.each_ref().map(|user| user.copy_identity(0)), Vec::new());
    let (mut secret_links, mut recovered_indexes) = (Vec::new(), BTreeSet::new());
    for step_index in 0..16 {
        let (operation, mut index) = (rng.random_range(0..12), [1, 3, 4][rng.random_range(0..3)]);
        refill_tokens(&network, &users[index]);
        let old_links = users.each_ref().map(|user| user.get_link(None).unwrap());
        match operation {
            0 | 1 => {
                let mailboxes = users[index].list_mailboxes().unwrap();
                let mailbox = mailboxes.iter().find(|mailbox| mailbox.last_epoch.is_none()).unwrap();
                let successor = format!("mailbox-{step_index}");
                users[index].create_mailbox(&successor).unwrap();
                users[index].retire_mailbox(&mailbox.name, Some(&successor), Retirement::Graceful).unwrap();
                users[index].send_move_notices(TIMEOUT).await.unwrap();
            }
            2 => users[index] = restore_backup(&backups[index], rng.random()),
            3 if recovered_indexes.insert(index) => {
                users[index] = backups[index].recover_identity(&get_code(index), rng.random()).await;
                backups[index] = users[index].copy_identity(0);
            }
            4 => {
                let other = &users[[1, 3][rng.random_range(0..2)]];
                find_name(&users[index], other).iter().for_each(|name| users[index].remove_contact(name).unwrap());
            }
            _ => {
                index = rng.random_range(0..users.len());
                run_poll(&network, &users[index]).await;
            }
        }
        let link = users[index].get_link(None).unwrap();
        if matches!(operation, 0 | 1 | 3)
            && blocking_indexes.contains(&index)
            && link.mailbox() != old_links[index].mailbox()
        {
            secret_links.push(link);
        }
        steps.push((operation, NAMES[index]));
        sleep(HOUR / 600).await;
    }
    let context = format!("seed={seed}, blocking_indexes={blocking_indexes:?}, steps={steps:?}");
    for user in users.iter().cycle().take(6 * users.len()) {
        run_poll(&network, user).await;
        sleep(HOUR / 20).await;
    }
    pass_retirements(&network, &users.each_ref()).await;
    for index in [0, 1, 3, 4] {
        refill_tokens(&network, &users[index]);
        write_to_team(&users[index], NAMES[index]).await;
    }
    poll_users(&users.each_ref()).await;
    for index in [0, 1, 3, 4] {
        let expected_texts = [0, 1, 3, 4].into_iter().filter(|other| *other != index).map(|other| NAMES[other]);
        let texts = BTreeSet::from_iter(list_team_texts(&users[index]));
        assert!(texts == expected_texts.map(String::from).collect(), "{} has {texts:?}: {context}", NAMES[index]);
    }
    for contact in users[CAROL].list_contacts().unwrap() {
        assert!(!secret_links.iter().any(|link| has_mailbox(&contact, link)), "Carol has a new link: {context}");
    }
}

/// `LISTING_SEEDS=20..400` selects other seeds.
#[tokio::test(start_paused = true)]
async fn the_members_reach_each_other_and_a_blocked_one_gets_no_new_link_in_any_order() {
    let seeds = std::env::var("LISTING_SEEDS").map_or(0..SEED_COUNT, |range| {
        let (start, end) = range.split_once("..").expect("LISTING_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        check_scenario(seed).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the recipient lacks")]
async fn a_member_that_has_lost_the_report_of_a_withheld_route_is_told_again() {
    let network = TestNetwork::new();
    let [gusta, bob, carol, dave] = create_team(&network).await;
    let (users, old_link) = ([&gusta, &bob, &carol, &dave], bob.get_link(None).unwrap());
    let name = find_name(&dave, &bob).unwrap();
    dave.block_contact(&name).and_then(|()| dave.remove_contact(&name)).unwrap();
    block_carol(&bob, &carol);
    retire_mailbox(&bob, "default", "new").await;
    exchange_automatic_messages(&network, &users).await;
    dave.add_contact("bob", &old_link).unwrap();
    assert_delivery(&network, &users, (&dave, &bob), "text").await;
}
