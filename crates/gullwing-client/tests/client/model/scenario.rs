//! The users' devices, and the commands that they run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_client::PollMode::Immediate;
use gullwing_client::{ClientError, OutgoingFile, RecipientReport, Retirement, SendOptions, SendStatus};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::hash::encode_value;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use super::oracle::{Oracle, SavedCopy};
use crate::groups::{NAMES, create_team, get_code};
use crate::moves::{Envelope, get_contact, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User};

pub const USER_COUNT: usize = 4;
pub const GUSTA: usize = 0;
const TIMER_SECONDS: u32 = 1_000_000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Operation {
    SendText,
    SendFile,
    WriteToGroup,
    Poll,
    ClearHistory,
    Move,
    Retire,
    AddLink,
    Block,
    Unblock,
    SetTimer,
    AddMember,
    RemoveMember,
    Leave,
    BackUp,
    Restore,
    Recover,
    WriteAsStranger,
}

#[derive(Clone, Copy)]
pub struct Step {
    pub operation: Operation,
    pub user: usize,
    /// Decides the step's arguments, so that they do not depend on the other steps.
    pub seed: u64,
}

struct Backup {
    store: User,
    /// Whether it has a revoked generation, and so can only be recovered.
    is_revoked: bool,
    /// The mailboxes that the user has created since.
    lacking_mailboxes: BTreeSet<Vec<u8>>,
    blocks: BTreeSet<(usize, usize)>,
}

pub struct Scenario {
    pub network: TestNetwork,
    pub users: [User; USER_COUNT],
    pub lost_devices: Vec<User>,
    pub stranger: User,
    pub oracle: Oracle,
    backups: [Backup; USER_COUNT],
    /// Each user's first link.
    links: [ContactLink; USER_COUNT],
    /// The owner of each mailbox.
    owners: BTreeMap<Vec<u8>, usize>,
    /// The envelopes that are saved, and that no poll can see yet.
    delayed_envelopes: Vec<Envelope>,
}

/// Gusta has named everyone, and Bob and Carol each other. The other pairs know each other only through the group.
pub fn are_contacts(first: usize, second: usize) -> bool {
    first != second && (first.min(second) == GUSTA || first + second == 3)
}

pub fn get_mailbox_key(link: &ContactLink) -> Vec<u8> {
    encode_value(link.mailbox())
}

pub fn refill_tokens(user: &User) {
    user.mint_tokens(24_usize.saturating_sub(user.count_tokens().unwrap()));
}

/// Omits the retired mailboxes.
pub fn list_mailbox_keys(user: &User) -> BTreeSet<Vec<u8>> {
    let mailboxes = user.list_mailboxes().unwrap().into_iter().filter(|mailbox| mailbox.last_epoch.is_none());
    mailboxes.map(|mailbox| get_mailbox_key(&user.get_link(Some(&mailbox.name)).unwrap())).collect()
}

impl Scenario {
    pub async fn new() -> Self {
        let network = TestNetwork::new();
        let users = create_team::<USER_COUNT>(&network).await;
        let (links, stranger) = (users.each_ref().map(|user| user.get_link(None).unwrap()), User::new(&network, 99));
        for (user, other) in [(1, 2), (2, 1)] {
            users[user].add_contact(NAMES[other], &links[other]).unwrap();
        }
        links.iter().zip(NAMES).for_each(|(link, name)| stranger.add_contact(name, link).unwrap());
        let create_backup = |user: &User| Backup {
            store: user.copy_identity(0),
            is_revoked: false,
            lacking_mailboxes: BTreeSet::new(),
            blocks: BTreeSet::new(),
        };
        Self {
            backups: users.each_ref().map(create_backup),
            owners: links.iter().map(get_mailbox_key).zip(0..).collect(),
            oracle: Oracle { members: (0..USER_COUNT).collect(), ..Oracle::default() },
            delayed_envelopes: Vec::new(),
            lost_devices: Vec::new(),
            network,
            users,
            stranger,
            links,
        }
    }

    pub fn release_envelopes(&mut self, mut is_released: impl FnMut() -> bool) {
        for (relay, fragments) in self.delayed_envelopes.extract_if(.., |_| is_released()).flatten() {
            self.network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
        }
    }

    pub async fn run_step(&mut self, step: &Step) {
        self.users.iter().chain([&self.stranger]).for_each(refill_tokens);
        self.network.publish_directory(&[]);
        let label = format!("m{:04x}", step.seed as u16) + &self.oracle.verdict.trace.len().to_string();
        let result = self.run_operation(step, &label).await;
        let outcome = result.unwrap_or_else(|error| format!("was refused: {error}"));
        self.oracle.verdict.trace.push(format!("{} {:?} {outcome}", NAMES[step.user], step.operation));
        self.check_user(step.user);
        self.delayed_envelopes.extend(take_envelopes(&self.network));
        sleep(Duration::from_secs(5)).await;
    }

    pub fn check_user(&mut self, index: usize) {
        let user = &self.users[index];
        let new_keys =
            list_mailbox_keys(user).into_iter().filter(|key| self.owners.insert(key.clone(), index).is_none());
        self.backups[index].lacking_mailboxes.extend(new_keys);
        self.oracle.check_history(index, &user.list_history(None).unwrap());
        let conflict = user.list_contacts().unwrap().into_iter().find(|contact| contact.has_conflict);
        self.oracle.check_condition("conflict", conflict.is_none(), || format!("{} has {conflict:?}", NAMES[index]));
    }

    /// Polls, and accepts an invitation of Gusta.
    pub async fn run_poll(&mut self, index: usize) {
        let missing = self.users[index].run_poll(Immediate).await.missing;
        // A delayed envelope is saved and not found, and a rollback loses what the device had fetched.
        let is_possible = !self.delayed_envelopes.is_empty() || self.oracle.has_rolled_back[index];
        self.oracle.check_condition("missing", missing.is_empty() || is_possible, || format!("{missing:?}"));
        self.users[index].accept_group("team", TIMEOUT).await.ok();
        self.check_user(index);
    }

    /// Sends the text or the file `label` to the contact or group `name`. Returns the users for which it is saved.
    pub async fn send_label(
        &mut self,
        sender: usize,
        name: &str,
        label: &str,
        is_file: bool,
    ) -> Result<BTreeSet<usize>, ClientError> {
        let (user, options, is_for_group) = (&self.users[sender], SendOptions::default(), name == "team");
        let excluded_users = match is_for_group {
            true if sender == GUSTA => self.oracle.removed_users.clone(),
            true => BTreeSet::new(),
            false => (0..USER_COUNT).filter(|&index| NAMES[index] != name).collect(),
        };
        self.oracle.authors.insert(label.to_owned(), (sender, excluded_users));
        let file = OutgoingFile { name: label.to_owned(), media_type: None, content: vec![7; 1500] };
        let reports = match is_file {
            true => user.send_file(name, &file, &options, TIMEOUT).await?,
            false => user.send_message(name, label.as_bytes(), &options, TIMEOUT).await?,
        };
        let mut recipients = BTreeSet::new();
        for RecipientReport { contact, result, .. } in reports {
            if let Some(report) = result.ok().filter(|report| report.status == SendStatus::Saved) {
                let mailbox = get_mailbox_key(&get_contact(user, &contact).link.unwrap());
                let (label, recipient) = (label.to_owned(), self.owners[&mailbox]);
                recipients.insert(recipient);
                let copy = SavedCopy {
                    label,
                    sender,
                    recipient,
                    is_for_group,
                    is_file,
                    mailbox,
                    may_be_erased: false,
                    excuse: None,
                };
                self.oracle.record_copy(report.id, copy);
            }
        }
        Ok(recipients)
    }

    /// Records that `user` may no longer be a member. The copies that it has not fetched need not be shown.
    fn end_membership(&mut self, user: usize) {
        self.oracle.members.remove(&user);
        self.oracle.excuse_copies("no member", |copy| copy.is_for_group && copy.recipient == user);
    }

    async fn replace_device(&mut self, index: usize, is_recovery: bool, seed: u64) {
        let Backup { store, is_revoked, lacking_mailboxes, blocks } = &mut self.backups[index];
        let device = store.restore_identity(seed);
        self.oracle.lost_mailboxes.extend(lacking_mailboxes.iter().cloned());
        self.oracle.has_rolled_back[index] = true;
        self.oracle.record_erasure(|copy| copy.recipient == index);
        self.oracle.blocks.retain(|block| block.0 != index);
        self.oracle.blocks.extend(&*blocks);
        let is_blocked = |copy: &SavedCopy| blocks.contains(&(copy.recipient, copy.sender));
        self.oracle.excuse_copies("blocked", is_blocked);
        if index == GUSTA {
            // Her backup decides who is a member, except for the removals that she learns again.
            self.oracle.removed_users.clear();
        }
        if is_recovery || *is_revoked {
            device.run_recovery(&get_code(index), &Default::default()).await;
            (*is_revoked, self.oracle.has_recovered[index]) = (true, true);
            self.oracle
                .excuse_copies("revoked", |copy| copy.is_for_group && [copy.sender, copy.recipient].contains(&index));
            self.lost_devices.push(std::mem::replace(&mut self.users[index], device));
        } else {
            device.confirm_contact_list().unwrap();
            self.users[index] = device;
        }
    }

    async fn run_operation(&mut self, step: &Step, label: &str) -> Result<String, ClientError> {
        let (index, rng) = (step.user, &mut StdRng::seed_from_u64(step.seed));
        let other = (0..USER_COUNT).filter(|&other| are_contacts(index, other)).choose(rng).unwrap();
        let (user, name, member) = (&self.users[index], NAMES[other], rng.random_range(1..USER_COUNT));
        match step.operation {
            Operation::SendText | Operation::SendFile | Operation::WriteToGroup => {
                let is_file = step.operation == Operation::SendFile;
                let is_for_group = step.operation == Operation::WriteToGroup || (is_file && rng.random_ratio(1, 3));
                let name = if is_for_group { "team" } else { name };
                let recipients = self.send_label(index, name, label, is_file).await?;
                return Ok(format!("{label} to {name}, saved for {recipients:?}"));
            }
            Operation::Poll => {
                let probability = if rng.random() { 1.0 } else { 0.6 };
                self.release_envelopes(|| rng.random_bool(probability));
                self.run_poll(index).await;
                return Ok(format!("with {} delayed envelopes", self.delayed_envelopes.len()));
            }
            Operation::ClearHistory => {
                user.delete_conversation(name)?;
                self.oracle.record_erasure(|copy| (copy.sender, copy.recipient) == (other, index));
            }
            Operation::Move => user.create_mailbox(label).and_then(|_| user.move_contact(name, label))?,
            Operation::Retire => {
                let mailbox = get_contact(user, name).mailbox;
                user.create_mailbox(label)?;
                user.retire_mailbox(&mailbox, Some(label), Retirement::Graceful)?;
                return Ok(format!("{mailbox} to {label}"));
            }
            Operation::AddLink => user.add_contact(name, &self.links[other])?,
            Operation::Block => {
                user.block_contact(name)?;
                self.oracle.blocks.insert((index, other));
                self.oracle.excuse_copies("blocked", |copy| (copy.recipient, copy.sender) == (index, other));
                (index.min(other) == GUSTA).then(|| self.end_membership(index.max(other)));
            }
            Operation::Unblock => {
                user.unblock_contact(name)?;
                self.oracle.blocks.remove(&(index, other));
            }
            Operation::SetTimer => {
                let seconds = rng.random_ratio(2, 3).then(|| TIMER_SECONDS + rng.random_range(0..1000));
                user.set_timer(name, seconds, TIMEOUT).await?;
                return Ok(format!("{name} to {seconds:?}"));
            }
            Operation::AddMember => {
                self.users[GUSTA].add_group_member("team", NAMES[member], TIMEOUT).await?;
                self.oracle.removed_users.remove(&member);
                return Ok(format!("is done by gusta, for {}", NAMES[member]));
            }
            Operation::RemoveMember => {
                self.users[GUSTA].remove_group_member("team", NAMES[member], TIMEOUT).await?;
                self.oracle.removed_users.insert(member);
                self.end_membership(member);
                return Ok(format!("is done by gusta, for {}", NAMES[member]));
            }
            Operation::Leave => {
                self.users[member].leave_group("team", TIMEOUT).await?;
                self.end_membership(member);
                return Ok(format!("is done by {}", NAMES[member]));
            }
            Operation::BackUp => {
                let blocks = self.oracle.blocks.iter().copied().filter(|block| block.0 == index).collect();
                let store = user.copy_identity(step.seed);
                self.backups[index] = Backup { store, is_revoked: false, lacking_mailboxes: BTreeSet::new(), blocks };
                return Ok(String::new());
            }
            Operation::Restore | Operation::Recover => {
                self.replace_device(index, step.operation == Operation::Recover, step.seed).await;
                return Ok(String::new());
            }
            Operation::WriteAsStranger => {
                self.write_as_stranger(NAMES[index], label, rng).await?;
                return Ok(String::new());
            }
        }
        Ok(name.to_owned())
    }

    async fn write_as_stranger(&mut self, name: &str, label: &str, rng: &mut StdRng) -> Result<(), ClientError> {
        match rng.random_range(0..3) {
            0 => _ = self.stranger.send_message(name, b"text", &crate::groups::CONFIRMED, TIMEOUT).await?,
            1 => _ = self.stranger.set_timer(name, Some(TIMER_SECONDS), TIMEOUT).await?,
            _ => {
                self.stranger.create_group(label, &[name], TIMEOUT).await?;
                let backup = self.stranger.copy_identity(0);
                self.stranger.remove_group_member(label, name, TIMEOUT).await?;
                self.stranger = backup.restore_identity(rng.random());
                refill_tokens(&self.stranger);
                self.stranger.confirm_contact_list()?;
                self.stranger.retry_outbox(TIMEOUT).await?;
            }
        }
        Ok(())
    }
}
