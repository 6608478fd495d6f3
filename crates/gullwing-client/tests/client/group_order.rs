//! A seeded property test: whatever the order of a group's changes, restores, recoveries and deliveries, its members end
//! up with the administrator's list and write to nobody else, and each text is shown once to those for whom it was written.

mod oracle;

use std::time::Duration;

use gullwing_client::{ClientError, GroupState, SendOptions, SendStatus};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::runtime::{Builder, RngSeed};
use tokio::time::sleep;

use self::oracle::{Action, Oracle, TEXT_PREFIX};
use crate::group_delivery::restore_envelopes;
use crate::groups::{
    NAMES, create_users, get_code, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::moves::{Envelope, get_contact, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

const SEED_COUNT: u64 = 24;
/// 174: Gusta's backup has answered a member that she has since invited again. 1099 and 1233: a member deletes the group,
/// and a recovery loses its leave. 707: a recovered member sends a late copy again, to a member that has left and rejoined.
const REGRESSION_SEEDS: [u64; 4] = [174, 707, 1099, 1233];
const STEP_COUNT: usize = 80;
const USER_COUNT: usize = 5;
/// This user is invited and removed like the others, and never accepts.
const INVITEE_INDEX: usize = USER_COUNT - 1;

struct Scenario {
    seed: u64,
    network: TestNetwork,
    rng: StdRng,
    users: [User; USER_COUNT],
    /// Each with whether a recovery has since revoked its generation.
    backups: [(User, bool); USER_COUNT],
    lost_devices: Vec<User>,
    /// The envelopes that are saved, and that no poll can see yet.
    delayed_envelopes: Vec<Envelope>,
    oracle: Oracle,
}

fn refill_tokens(user: &User) {
    user.mint_tokens(16_usize.saturating_sub(user.count_tokens().unwrap()));
}

/// A step may be impossible in the state that its user has.
fn check_result<T>(result: Result<T, ClientError>) {
    use ClientError::{EmptyGroup, NotMember, RevokedAdministrator, UnknownContact, UnknownGroup, UnknownMember};
    if let Err(error) = result {
        assert!(
            matches!(
                error,
                NotMember { .. }
                    | UnknownGroup(_)
                    | UnknownMember(_)
                    | UnknownContact(_)
                    | EmptyGroup(_)
                    | RevokedAdministrator(_)
            ),
            "{error}"
        );
    }
}

impl Scenario {
    fn release_envelopes(&mut self, probability: f64) {
        restore_envelopes(&self.network, self.delayed_envelopes.extract_if(.., |_| self.rng.random_bool(probability)));
    }

    /// Lets the user `index` poll, and accept an invitation with `probability`.
    async fn poll_user(&mut self, index: usize, probability: f64) {
        let user = &self.users[index];
        poll_users(&[user]).await;
        self.oracle
            .record_action(if self.delayed_envelopes.is_empty() { Action::Poll } else { Action::PartialPoll }, index);
        if index != INVITEE_INDEX && get_state(user) == Some(GroupState::Invited) && self.rng.random_bool(probability) {
            user.accept_group("team", TIMEOUT).await.unwrap();
            self.oracle.record_acceptance(index, self.delayed_envelopes.is_empty(), &self.users[0]);
        }
    }

    fn restore_device(&mut self, index: usize, device: User) {
        device.confirm_contact_list().unwrap();
        self.users[index] = device;
    }

    async fn run_step(&mut self) {
        let (index, seed) = (self.rng.random_range(0..USER_COUNT), self.rng.random());
        let member_index = self.rng.random_range(1..USER_COUNT);
        self.users.iter().for_each(refill_tokens);
        let (gusta, user, member_name) = (&self.users[0], &self.users[index], NAMES[member_index]);
        match self.rng.random_range(0..28) {
            0..=2 => {
                let is_listed =
                    gusta.list_groups(None).unwrap()[0].members.iter().any(|other| other.name == member_name);
                check_result(gusta.add_group_member("team", member_name, TIMEOUT).await);
                self.oracle.record_action(if is_listed { Action::Confirm } else { Action::Invite }, member_index);
            }
            3 => {
                match self.rng.random() {
                    true => check_result(gusta.remove_group_member("team", member_name, TIMEOUT).await),
                    false => {
                        gusta.block_contact(member_name).and_then(|()| gusta.unblock_contact(member_name)).unwrap()
                    }
                }
                self.oracle.record_action(Action::Remove, member_index);
            }
            4 if (1..INVITEE_INDEX).contains(&index) => {
                check_result(user.leave_group("team", TIMEOUT).await);
                self.oracle.record_action(Action::Leave, index);
                if self.rng.random_bool(0.3) {
                    check_result(user.delete_group("team"));
                    self.oracle.record_action(Action::Delete, index);
                }
            }
            5..=9 => {
                let body = format!("{TEXT_PREFIX}{seed}");
                match user.send_message("team", body.as_bytes(), &SendOptions::default(), TIMEOUT).await {
                    Ok(_) => self.oracle.record_text(index, body, gusta),
                    result => check_result(result),
                }
            }
            10 | 11 => {
                self.backups[index] = (user.copy_identity(seed), false);
                self.oracle.record_action(Action::BackUp, index);
            }
            12 if self.rng.random() => {
                self.restore_device(index, user.restore_identity(seed));
                self.oracle.record_action(Action::Migrate, index);
            }
            // A backup of a revoked generation needs another recovery.
            13 if self.rng.random() && !self.backups[index].1 => {
                self.restore_device(index, self.backups[index].0.restore_identity(seed));
                self.oracle.record_action(Action::Restore, index);
            }
            13 => {
                let device = self.backups[index].0.recover_identity(&get_code(index), seed).await;
                self.backups[index].1 = true;
                self.lost_devices.push(std::mem::replace(&mut self.users[index], device));
                self.oracle.record_action(Action::Recover, index);
            }
            _ => {
                let probability = if self.rng.random() { 0.5 } else { 1.0 };
                self.release_envelopes(probability);
                self.poll_user(index, 0.7).await;
            }
        }
        self.oracle.check_histories(&self.users);
        self.delayed_envelopes.extend(take_envelopes(&self.network));
        sleep(Duration::from_secs(5)).await;
    }

    /// A backup that predates a recovery has only a revoked link, which the next message of its owner replaces. If both
    /// ends have such a link, and no member can pass on another, they must exchange links.
    async fn replace_revoked_links(&self, index: usize) {
        let ends = [(&self.users[0], "gusta"), (&self.users[index], NAMES[index])];
        for [(user, name), (other, other_name)] in [ends, [ends[1], ends[0]]] {
            if get_contact(other, name).is_revoked
                && user.send(other_name, b"direct", TIMEOUT).await.unwrap().status == SendStatus::Pending
            {
                user.add_contact(other_name, &other.get_link(None).unwrap()).unwrap();
                other.add_contact(name, &user.get_link(None).unwrap()).unwrap();
            }
        }
    }

    /// Ends all delays, and lets the users go online until nobody has anything left to send.
    async fn settle(&mut self) {
        self.release_envelopes(1.0);
        for _ in 0..12 {
            let mut token_count = 0;
            sleep(HOUR / 4).await;
            self.network.publish_directory(&[]);
            for index in 0..USER_COUNT {
                refill_tokens(&self.users[index]);
                let initial_count = self.users[index].count_tokens().unwrap();
                self.poll_user(index, 1.0).await;
                self.oracle.check_histories(&self.users);
                let user = &self.users[index];
                token_count += initial_count - user.count_tokens().unwrap();
                token_count +=
                    user.list_outbox().unwrap().iter().filter(|entry| entry.pending_reason.is_none()).count();
            }
            if token_count == 0 {
                return;
            }
        }
        panic!("the users never stop sending");
    }

    async fn check_group(&self) -> usize {
        let mut names = [list_members(&self.users[0]), vec!["gusta".into()]].concat();
        names.sort();
        let users = || self.users.iter().zip(NAMES);
        let is_listed = |name: &str| names.iter().any(|other| other == name);
        let list_others = |name: &str| Vec::from_iter(names.iter().filter(|other| *other != name).cloned());
        for (user, name) in users().filter(|(_, name)| is_listed(name) && names.len() > 1) {
            assert_eq!((get_state(user), list_members(user)), (Some(GroupState::Member), list_others(name)), "{name}");
            refill_tokens(user);
            let invitee_count = user.list_groups(None).unwrap()[0].members.len() + 1 - names.len();
            assert_eq!(write_to_team(user, name).await, names.len() - 1 + invitee_count, "{name}");
        }
        for (user, name) in users().filter(|(_, name)| !is_listed(name)) {
            assert_ne!(get_state(user), Some(GroupState::Member), "{name}");
        }
        let lost_devices = self.lost_devices.iter().map(|device| (device, "a lost device"));
        for (user, name) in users().chain(lost_devices) {
            poll_users(&[user]).await;
            let mut texts = list_team_texts(user);
            texts.retain(|text| !text.starts_with(TEXT_PREFIX));
            texts.sort();
            assert_eq!(texts, if is_listed(name) { list_others(name) } else { Vec::new() }, "{name}");
        }
        let invitee = &self.users[INVITEE_INDEX];
        let has_link = |user: &User, other: &User| {
            let id = other.get_link(None).unwrap().certificate().identity_id();
            user.list_contacts()
                .unwrap()
                .iter()
                .filter_map(|contact| contact.link)
                .any(|link| link.certificate().identity_id() == id)
        };
        assert!(self.users[1..INVITEE_INDEX].iter().all(|user| !has_link(user, invitee) && !has_link(invitee, user)));
        names.len()
    }
}

impl Drop for Scenario {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "GROUP_SEEDS={}..{} repeats the failure after {:?}",
                self.seed,
                self.seed + 1,
                self.oracle.actions
            );
        }
    }
}

/// Returns the number of members that the scenario of `seed` ends with, the number of texts that one was owed, and a
/// hash of its course.
async fn run_scenario(seed: u64) -> (usize, usize, [u8; 32]) {
    let (network, mut rng) = (TestNetwork::new(), StdRng::seed_from_u64(seed));
    // A token determines the id of its envelope, and so the order of a listing.
    network.lock().token_rng = StdRng::from_rng(&mut rng);
    let users = create_users::<USER_COUNT>(&network);
    users[0].create_group("team", &NAMES[1..USER_COUNT], TIMEOUT).await.unwrap();
    let mut scenario = Scenario {
        seed,
        delayed_envelopes: take_envelopes(&network),
        network,
        backups: users.each_ref().map(|user| (user.copy_identity(rng.random()), false)),
        rng,
        users,
        lost_devices: Vec::new(),
        oracle: Oracle::default(),
    };
    for _ in 0..STEP_COUNT {
        scenario.run_step().await;
    }
    scenario.settle().await;
    for index in 1..USER_COUNT {
        scenario.replace_revoked_links(index).await;
    }
    scenario.settle().await;
    let (text_count, member_count) = (scenario.oracle.check_texts(), scenario.check_group().await);
    let histories = scenario.users.each_ref().map(|user| user.list_history(None).unwrap());
    let entries = Vec::from_iter(histories.iter().flatten().map(|message| (message.id, message.timestamp)));
    (member_count, text_count, gullwing_protocol::hash::compute_hash("test", &entries))
}

/// Runs [`run_scenario`] on a scheduler that `seed` determines too.
fn run_seed(seed: u64) -> (usize, usize, [u8; 32]) {
    eprintln!("seed={seed}");
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().unwrap().block_on(run_scenario(seed))
}

/// `GROUP_SEEDS=100..200` selects other seeds.
#[test]
fn every_order_of_changes_and_recoveries_gives_all_members_one_list_and_their_texts() {
    let seeds = std::env::var("GROUP_SEEDS").map_or(0..SEED_COUNT, |range| {
        let (start, end) = range.split_once("..").expect("GROUP_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let results = Vec::from_iter(seeds.map(run_seed));
    let (member_count, text_count) = results.iter().fold((0, 0), |sums, result| (sums.0 + result.0, sums.1 + result.1));
    eprintln!("member_count={member_count}, text_count={text_count}");
    assert!(member_count > 2 * results.len() && text_count > 2 * results.len(), "the scenarios check too little");
}

#[test]
fn the_orders_that_once_failed_give_all_members_one_list_and_their_texts() {
    for seed in REGRESSION_SEEDS {
        run_seed(seed);
    }
}

#[test]
fn a_seed_determines_its_scenario() {
    assert_eq!(run_seed(SEED_COUNT), run_seed(SEED_COUNT));
}
