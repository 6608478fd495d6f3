//! A seeded property test: whatever a stranger, a blocked contact or a removed member sends, nothing is sealed for it, it
//! gets no new link, and only a message that the user reads changes the identity of the replies to it.

use std::collections::BTreeMap;

use gullwing_client::PollMode::Full;
use gullwing_client::{ClientError, ContactLink, Retirement};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::consent::{exchange_messages, restore_backup};
use crate::groups::{CONFIRMED, get_code, poll_users};
use crate::moves::{Envelope, has_mailbox, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

const SEED_COUNT: u64 = 20;
const STEP_COUNT: usize = 50;
/// The last two are removed from Bob's group and from that of another administrator.
const ADVERSARY_NAMES: [&str; 4] = ["stranger", "blocked", "removed", "former peer"];
const RECIPIENT_NAMES: [&str; 5] = ["bob", "tips", "own", "foreign", "trap"];

struct Adversary {
    device: User,
    backup: User,
}

/// Returns Bob, the link of the mailbox to which he has moved, and the adversaries, who have only his other links.
async fn create_scenario(network: &TestNetwork) -> (User, ContactLink, Vec<Adversary>) {
    let users @ [bob, gusta, _, _, removed, former_peer] = &[1, 2, 3, 4, 5, 6].map(|seed| User::new(network, seed));
    for (index, user) in users.iter().enumerate() {
        user.set_first_recovery_code(&get_code(index)).unwrap();
        user.mint_tokens(60);
    }
    bob.create_mailbox("tips").unwrap();
    let links = [("bob", bob.get_link(None).unwrap()), ("tips", bob.publish_mailbox("tips").unwrap())];
    for (user, (name, link)) in itertools::iproduct!(&users[1..], &links) {
        user.add_contact_to_mailbox(name, link, Some("default")).unwrap();
    }
    for (index, name) in [(3, "blocked"), (4, "removed")] {
        bob.add_contact(name, &users[index].get_link(None).unwrap()).unwrap();
    }
    gusta.add_contact("former peer", &former_peer.get_link(None).unwrap()).unwrap();
    bob.create_group("own", &["blocked", "removed"], TIMEOUT).await.unwrap();
    gusta.create_group("foreign", &["bob", "former peer"], TIMEOUT).await.unwrap();
    for (user, name) in [(&users[3], "own"), (removed, "own"), (bob, "foreign"), (former_peer, "foreign")] {
        poll_users(&[user]).await;
        user.accept_group(name, TIMEOUT).await.unwrap();
    }
    exchange_messages(&users.each_ref()).await;
    let backups = Vec::from_iter(users[2..].iter().map(|user| user.copy_identity(0)));
    bob.remove_group_member("own", "removed", TIMEOUT).await.unwrap();
    bob.block_contact("blocked").unwrap();
    gusta.remove_group_member("foreign", "former peer", TIMEOUT).await.unwrap();
    exchange_messages(&users.each_ref()).await;
    bob.remove_contact("removed").unwrap();
    let private_link = bob.create_mailbox("private").unwrap();
    bob.retire_mailbox("default", Some("private"), Retirement::Graceful).unwrap();
    exchange_messages(&[bob, gusta]).await;
    // Gusta's message acknowledges Bob's, so that no repeat is due.
    gusta.save_text("bob", "text").await;
    exchange_messages(&[bob]).await;
    let build_adversary = |(user, backup): (&User, _)| Adversary { device: user.copy_identity(7), backup };
    (bob.copy_identity(8), private_link, Vec::from_iter(users[2..].iter().zip(backups).map(build_adversary)))
}

/// Runs a random command of `adversary`, whose recovery code has `code_index`, and returns its name.
async fn run_command(adversary: &mut Adversary, code_index: usize, rng: &mut StdRng) -> &'static str {
    let (Adversary { device, backup }, name, seed) = (adversary, *RECIPIENT_NAMES.choose(rng).unwrap(), rng.random());
    let member_name = RECIPIENT_NAMES[rng.random_range(0..2)];
    device.mint_tokens(12_usize.saturating_sub(device.count_tokens().unwrap()));
    // A command may be impossible in the state that its device has.
    let (command, _): (_, Result<(), ClientError>) = match rng.random_range(0..14) {
        0..=2 => ("send", device.send_message(name, b"text", &CONFIRMED, TIMEOUT).await.map(drop)),
        3 => ("set timer", device.set_timer(name, rng.random_bool(0.5).then_some(3600), TIMEOUT).await.map(drop)),
        4 | 5 => match device.create_group("trap", &[member_name], TIMEOUT).await {
            Ok(_) => ("create group", Ok(())),
            Err(_) => ("add member", device.add_group_member("trap", member_name, TIMEOUT).await.map(drop)),
        },
        6 => ("remove member", device.remove_group_member("trap", member_name, TIMEOUT).await.map(drop)),
        7 => ("leave", device.leave_group(name, TIMEOUT).await.map(drop)),
        8 => {
            let mailbox = format!("mailbox {seed}");
            device.create_mailbox(&mailbox).unwrap();
            ("move", device.move_contact(member_name, &mailbox))
        }
        9 => {
            *backup = device.copy_identity(seed);
            ("back up", Ok(()))
        }
        10 | 11 => {
            *device = restore_backup(backup, seed);
            ("restore", Ok(()))
        }
        12 => {
            *device = backup.recover_identity(&get_code(code_index), seed).await;
            ("recover", Ok(()))
        }
        _ => ("poll", Ok(())),
    };
    poll_users(&[device]).await;
    command
}

fn list_reply_mailboxes(user: &User) -> BTreeMap<String, String> {
    user.list_contacts().unwrap().into_iter().map(|contact| (contact.name, contact.mailbox)).collect()
}

async fn run_scenario(seed: u64) {
    let (network, mut rng) = (TestNetwork::new(), StdRng::seed_from_u64(seed));
    let (bob, private_link, mut adversaries) = create_scenario(&network).await;
    let (token_count, mut trace) = (bob.count_tokens().unwrap(), Vec::new());
    let mut delayed_envelopes = Vec::<Envelope>::new();
    for step in 0..STEP_COUNT {
        let index = rng.random_range(0..adversaries.len());
        trace.push((ADVERSARY_NAMES[index], run_command(&mut adversaries[index], index + 2, &mut rng).await));
        delayed_envelopes.extend(take_envelopes(&network));
        let probability = if step + 1 == STEP_COUNT { 1.0 } else { 0.6 };
        for (relay, fragments) in delayed_envelopes.extract_if(.., |_| rng.random_bool(probability)).flatten() {
            network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
        }
        let previous_mailboxes = list_reply_mailboxes(&bob);
        let messages = Vec::from_iter(bob.run_poll(Full).await.delivered.into_iter().map(|other| other.message));
        for (name, mailbox) in list_reply_mailboxes(&bob).into_iter().filter(|(_, mailbox)| !mailbox.is_empty()) {
            let is_read = messages
                .iter()
                .any(|other| other.contact == name && other.notice.is_none() && other.mailbox == mailbox);
            let is_unchanged = previous_mailboxes.get(&name).is_none_or(|previous| *previous == mailbox);
            assert!(is_unchanged || is_read, "seed={seed}, name={name}, mailbox={mailbox}, trace={trace:?}");
        }
        sleep(HOUR / 4).await;
        network.publish_directory(&[]);
        poll_users(&[&bob]).await;
        let spending = (bob.count_tokens().unwrap(), bob.list_outbox().unwrap());
        assert_eq!(spending, (token_count, vec![]), "seed={seed}, trace={trace:?}");
    }
    for (Adversary { device, .. }, name) in adversaries.iter().zip(ADVERSARY_NAMES) {
        poll_users(&[device]).await;
        let has_link = device.list_contacts().unwrap().iter().any(|contact| has_mailbox(contact, &private_link));
        assert!(!has_link, "seed={seed}, name={name}, trace={trace:?}");
    }
}

/// `CONSENT_SEEDS=100..200` selects other seeds.
#[tokio::test(start_paused = true)]
async fn no_stranger_blocked_contact_or_removed_member_provokes_a_message_or_changes_a_route() {
    let seeds = std::env::var("CONSENT_SEEDS").map_or(0..SEED_COUNT, |range| {
        let (start, end) = range.split_once("..").expect("CONSENT_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        run_scenario(seed).await;
    }
}
