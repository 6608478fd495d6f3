//! A seeded property test: whatever the order of a group's changes, restores, recoveries and deliveries, its members end
//! up with the administrator's list, and write to nobody else.

use std::time::Duration;

use gullwing_client::{ClientError, GroupState, SendOptions, SendStatus};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::groups::{
    NAMES, create_users, get_code, get_state, list_members, list_team_texts, poll_users, write_to_team,
};
use crate::moves::{Envelope, get_contact, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

const SEED_COUNT: u64 = 24;
/// 69 and 192: a member leaves, backs up and recovers before Gusta's poll. 91: its backup predates the group.
/// 284 and 381: Gusta's backup predates a member's recovery.
const REGRESSION_SEEDS: [u64; 5] = [69, 91, 192, 284, 381];
const STEP_COUNT: usize = 60;
const USER_COUNT: usize = 5;
/// This user is invited and removed like the others, and never accepts.
const INVITEE_INDEX: usize = USER_COUNT - 1;

struct Scenario {
    network: TestNetwork,
    rng: StdRng,
    users: [User; USER_COUNT],
    backups: [User; USER_COUNT],
    lost_devices: Vec<User>,
    /// The envelopes that are saved, and that no poll can see yet.
    delayed_envelopes: Vec<Envelope>,
    trace: Vec<(&'static str, &'static str)>,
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
        for envelope in self.delayed_envelopes.extract_if(.., |_| self.rng.random_bool(probability)) {
            for (relay, fragments) in envelope {
                self.network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
            }
        }
    }

    async fn run_step(&mut self) {
        let (index, seed) = (self.rng.random_range(0..USER_COUNT), self.rng.random());
        let member_name = NAMES[self.rng.random_range(1..USER_COUNT)];
        self.users.iter().for_each(refill_tokens);
        let (gusta, user) = (&self.users[0], &self.users[index]);
        let is_member = (1..INVITEE_INDEX).contains(&index);
        let step = match self.rng.random_range(0..20) {
            0 | 1 => {
                check_result(gusta.add_group_member("team", member_name, TIMEOUT).await);
                ("add", member_name)
            }
            2 => {
                check_result(gusta.remove_group_member("team", member_name, TIMEOUT).await);
                ("remove", member_name)
            }
            3 if is_member => {
                check_result(user.leave_group("team", TIMEOUT).await);
                ("leave", NAMES[index])
            }
            4 => {
                check_result(user.send_message("team", b"text", &SendOptions::default(), TIMEOUT).await);
                ("write", NAMES[index])
            }
            5 | 6 => {
                self.backups[index] = user.copy_identity(seed);
                ("back up", NAMES[index])
            }
            // After a recovery, an earlier backup has a revoked generation.
            7 if self.rng.random() && !self.trace.contains(&("recover", NAMES[index])) => {
                self.users[index] = self.backups[index].restore_identity(seed);
                self.users[index].confirm_contact_list().unwrap();
                ("restore", NAMES[index])
            }
            7 => {
                let device = self.backups[index].recover_identity(&get_code(index), seed).await;
                self.lost_devices.push(std::mem::replace(&mut self.users[index], device));
                ("recover", NAMES[index])
            }
            _ => {
                self.release_envelopes(0.7);
                let user = &self.users[index];
                poll_users(&[user]).await;
                if is_member && self.rng.random_bool(0.7) {
                    check_result(user.accept_group("team", TIMEOUT).await);
                }
                ("poll", NAMES[index])
            }
        };
        self.trace.push(step);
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
            for (index, user) in self.users.iter().enumerate() {
                refill_tokens(user);
                let initial_count = user.count_tokens().unwrap();
                poll_users(&[user]).await;
                if (1..INVITEE_INDEX).contains(&index) {
                    check_result(user.accept_group("team", TIMEOUT).await);
                }
                token_count += initial_count - user.count_tokens().unwrap();
                token_count +=
                    user.list_outbox().unwrap().iter().filter(|entry| entry.pending_reason.is_none()).count();
            }
            if token_count == 0 {
                return;
            }
        }
        panic!("the users never stop sending: {:?}", self.trace);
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
            texts.retain(|text| text != "text");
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
            eprintln!("steps: {:?}", self.trace);
        }
    }
}

/// Returns the number of members that the scenario of `seed` ends with.
async fn run_scenario(seed: u64) -> usize {
    eprintln!("seed={seed}");
    let network = TestNetwork::new();
    let users = create_users::<USER_COUNT>(&network);
    users[0].create_group("team", &NAMES[1..USER_COUNT], TIMEOUT).await.unwrap();
    let mut scenario = Scenario {
        delayed_envelopes: take_envelopes(&network),
        network,
        rng: StdRng::seed_from_u64(seed),
        backups: users.each_ref().map(|user| user.copy_identity(0)),
        users,
        lost_devices: Vec::new(),
        trace: Vec::new(),
    };
    for _ in 0..STEP_COUNT {
        scenario.run_step().await;
    }
    scenario.settle().await;
    for index in 1..USER_COUNT {
        scenario.replace_revoked_links(index).await;
    }
    scenario.settle().await;
    scenario.check_group().await
}

/// `GROUP_SEEDS=100..200` selects other seeds.
#[tokio::test(start_paused = true)]
async fn every_order_of_changes_and_recoveries_gives_all_members_one_list() {
    let seeds = std::env::var("GROUP_SEEDS").map_or(0..SEED_COUNT, |range| {
        let (start, end) = range.split_once("..").expect("GROUP_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let mut member_count = 0;
    for seed in seeds.clone() {
        member_count += run_scenario(seed).await;
    }
    assert!(member_count > 2 * seeds.count(), "the scenarios have too few members: member_count={member_count}");
}

#[tokio::test(start_paused = true)]
async fn the_orders_that_once_failed_give_all_members_one_list() {
    for seed in REGRESSION_SEEDS {
        run_scenario(seed).await;
    }
}
