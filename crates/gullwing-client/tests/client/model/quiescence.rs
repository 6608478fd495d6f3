//! The checks of the state in which nobody has anything left to send.

use std::collections::BTreeSet;

use gullwing_client::PollMode::Immediate;
use gullwing_client::{ClientError, DeliveryState, Event, GroupState};
use itertools::Itertools as _;
use tokio::time::sleep;

use super::oracle::{Verdict, get_label};
use super::scenario::{GUSTA, Scenario, USER_COUNT, are_contacts, get_mailbox_key, list_mailbox_keys, refill_tokens};
use crate::groups::{NAMES, get_state};
use crate::moves::get_contact;
use crate::network::HOUR;

const MAX_ROUND_COUNT: usize = 12;

fn list_pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..USER_COUNT).cartesian_product(0..USER_COUNT).filter(|&(first, second)| are_contacts(first, second))
}

impl Scenario {
    /// Lets the users poll until none of them sends anything.
    async fn run_rounds(&mut self) {
        self.release_envelopes(|| true);
        let mut idle_round_count = 0;
        for _ in 0..MAX_ROUND_COUNT {
            sleep(HOUR / 4).await;
            self.network.publish_directory(&[]);
            idle_round_count += 1;
            for index in 0..USER_COUNT {
                refill_tokens(&self.users[index]);
                let token_count = self.users[index].count_tokens().unwrap();
                self.run_poll(index).await;
                if self.users[index].count_tokens().unwrap() < token_count {
                    idle_round_count = 0;
                }
            }
            if idle_round_count == 2 {
                return;
            }
        }
        self.oracle.check_condition("quiescence", false, String::new);
    }

    /// Two devices that have only each other's revoked link, or one of a mailbox that a restore has lost, exchange links.
    fn replace_unusable_links(&mut self) {
        let is_unusable = |user: usize, other: usize| {
            let contact = get_contact(&self.users[user], NAMES[other]);
            let is_lost = contact.link.is_some_and(|link| self.oracle.lost_mailboxes.contains(&get_mailbox_key(&link)));
            contact.is_revoked || is_lost
        };
        let pairs = list_pairs().filter(|&(user, other)| is_unusable(user, other) && self.oracle.has_rolled_back[user]);
        for (user, other) in Vec::from_iter(pairs) {
            let (owner, known_link) = (&self.users[other], get_contact(&self.users[user], NAMES[other]).link.unwrap());
            let mailboxes = owner.list_mailboxes().unwrap().into_iter().filter(|mailbox| mailbox.last_epoch.is_none());
            let links = mailboxes.map(|mailbox| owner.get_link(Some(&mailbox.name)).unwrap());
            let link =
                links.max_by_key(|link| link.certificate().identity_id() == known_link.certificate().identity_id());
            let link = link.unwrap();
            self.oracle.verdict.trace.push(format!("{} adds the link of {}", NAMES[user], NAMES[other]));
            self.users[user].add_contact(NAMES[other], &link).unwrap();
        }
    }

    /// Runs `resend` for each file of which the recipient has erased a part, because nothing repeats that part after a
    /// recovery or a restore that has lost its descriptor.
    async fn resend_erased_files(&mut self) {
        for (id, copy) in self.oracle.copies.iter_mut().filter(|(_, copy)| copy.may_be_erased) {
            if self.oracle.shown_labels[copy.recipient].contains(&copy.label) {
                continue;
            }
            refill_tokens(&self.users[copy.sender]);
            let result = self.users[copy.sender].resend_message(*id, crate::user::TIMEOUT).await;
            self.oracle.verdict.trace.push(format!("{} resends {}", NAMES[copy.sender], copy.label));
            // The sender has cleared its history too, or its backup lacks the file.
            if matches!(result, Err(ClientError::UnknownMessage(_))) {
                copy.excuse.get_or_insert("erased at both ends");
            }
            let is_member = |user| self.oracle.members.contains(user);
            if matches!(result, Err(ClientError::EndedMembership(_))) && !is_member(&copy.sender) {
                copy.excuse.get_or_insert("erased after its sender's membership");
            }
        }
    }

    fn check_agreement(&mut self, user: usize, other: usize) {
        let [contact, reverse_contact] =
            [(user, other), (other, user)].map(|(user, other)| get_contact(&self.users[user], NAMES[other]));
        let describe_pair = || format!("{} and {}", NAMES[user], NAMES[other]);
        let is_in_use = list_mailbox_keys(&self.users[other]).contains(&get_mailbox_key(&contact.link.unwrap()));
        self.oracle.check_condition("route", is_in_use, describe_pair);
        self.oracle.check_condition("timer", contact.timer_seconds == reverse_contact.timer_seconds, describe_pair);
        let [number, reverse_number] =
            [(user, other), (other, user)].map(|(user, other)| self.users[user].get_safety_number(NAMES[other]).ok());
        self.oracle.check_condition("safety number", number == reverse_number, describe_pair);
    }

    /// Sends a text in each direction and to the group. That repairs routes, so it comes last.
    async fn send_probes(&mut self) {
        let is_member = |index: &usize| get_state(&self.users[*index]) == Some(GroupState::Member);
        let members = BTreeSet::from_iter((0..USER_COUNT).filter(is_member));
        let has_lost_member = !self.oracle.members.is_subset(&members);
        self.oracle.check_condition("membership", !has_lost_member, || format!("the members are {members:?}"));
        self.oracle.members.clone_from(&members);
        let direct_probes = list_pairs().map(|(user, other)| (user, NAMES[other], BTreeSet::from([other])));
        let group_probes = members.iter().map(|&user| (user, "team", &members - &BTreeSet::from([user])));
        for (user, name, expected) in direct_probes.chain(group_probes).filter(|(.., expected)| !expected.is_empty()) {
            refill_tokens(&self.users[user]);
            let result = self.send_label(user, name, &format!("probe of {} to {name}", NAMES[user]), false).await;
            // Gusta also writes to her invitees.
            let is_expected = |recipients: &BTreeSet<_>| {
                *recipients == expected || (user == GUSTA && recipients.is_superset(&expected))
            };
            let is_saved = result.as_ref().is_ok_and(is_expected);
            let check_name = if name == "team" { "group probe" } else { "probe" };
            self.oracle.check_condition(check_name, is_saved, || format!("{} to {name}: {result:?}", NAMES[user]));
        }
    }

    pub async fn check_quiescence(mut self) -> Verdict {
        for (user, other) in std::mem::take(&mut self.oracle.blocks) {
            self.users[user].unblock_contact(NAMES[other]).unwrap();
        }
        self.run_rounds().await;
        self.replace_unusable_links();
        self.run_rounds().await;
        list_pairs().for_each(|(user, other)| self.check_agreement(user, other));
        for (user, name) in self.users.iter().zip(NAMES) {
            let outbox = user.list_outbox().unwrap();
            self.oracle.check_condition("outbox", outbox.is_empty(), || format!("{name} has {outbox:?}"));
        }
        self.resend_erased_files().await;
        self.send_probes().await;
        for device in &self.lost_devices {
            device.poll(Immediate, crate::user::TIMEOUT).await.ok();
            let mut labels = device.list_history(None).unwrap().iter().map(get_label).collect_vec();
            labels.retain(|label| label.starts_with("probe"));
            self.oracle.check_condition("lockout", labels.is_empty(), || format!("a lost device has {labels:?}"));
        }
        self.run_rounds().await;
        self.oracle.check_deliveries();

        let events = self.stranger.record_events();
        self.stranger.run_poll(Immediate).await;
        // A recovery changes a delivery state through the public revocation log.
        let is_reply = |event: &Event| match event {
            Event::DeliveryChanged(message) => message.delivery == Some(DeliveryState::Confirmed),
            _ => matches!(event, Event::Delivered(_) | Event::ContactChanged(_)),
        };
        let reply = events.try_iter().find(is_reply);
        self.oracle.check_condition("consent", reply.is_none(), || format!("the stranger gets {reply:?}"));
        self.oracle.verdict
    }
}
