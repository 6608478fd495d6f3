//! What the users have done and have been shown, and the checks of that record.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_client::{DeliveryState, Message, MessageDirection, MessageId};

use super::scenario::{USER_COUNT, are_contacts};
use crate::groups::NAMES;

#[derive(Default)]
pub struct Verdict {
    /// The first failure of each check.
    pub violations: BTreeMap<&'static str, String>,
    /// For each saved copy, `shown` or the documented reason that it need not be.
    pub outcomes: Vec<&'static str>,
    pub trace: Vec<String>,
}

/// One copy of a message, which the sender's device has reported as saved.
pub struct SavedCopy {
    pub label: String,
    pub sender: usize,
    pub recipient: usize,
    pub is_for_group: bool,
    pub is_file: bool,
    /// Whether it is a file of which the recipient can have erased a part before it was shown.
    pub may_be_erased: bool,
    /// The key of the mailbox at which it waits.
    pub mailbox: Vec<u8>,
    pub excuse: Option<&'static str>,
}

#[derive(Default)]
pub struct Oracle {
    pub verdict: Verdict,
    pub copies: BTreeMap<MessageId, SavedCopy>,
    /// The author of each label, and the users that had to be left out.
    pub authors: BTreeMap<String, (usize, BTreeSet<usize>)>,
    /// The labels that any device of each user has shown.
    pub shown_labels: [BTreeSet<String>; USER_COUNT],
    /// The pairs in which the first has blocked the second.
    pub blocks: BTreeSet<(usize, usize)>,
    /// The users that Gusta has invited and that have accepted, with Gusta.
    pub members: BTreeSet<usize>,
    pub removed_users: BTreeSet<usize>,
    /// The mailboxes that a restored backup lacked.
    pub lost_mailboxes: BTreeSet<Vec<u8>>,
    pub has_recovered: [bool; USER_COUNT],
    pub has_rolled_back: [bool; USER_COUNT],
}

pub fn get_label(message: &Message) -> String {
    message.file.as_ref().map_or_else(|| String::from_utf8_lossy(&message.body).into_owned(), |file| file.name.clone())
}

impl Oracle {
    pub fn check_condition(&mut self, name: &'static str, condition: bool, describe_failure: impl FnOnce() -> String) {
        if !condition {
            self.verdict.violations.entry(name).or_insert_with(describe_failure);
        }
    }

    /// Gives `reason` to the copies that `is_affected` selects.
    pub fn excuse_copies(&mut self, reason: &'static str, is_affected: impl Fn(&SavedCopy) -> bool) {
        self.copies
            .values_mut()
            .filter(|copy| is_affected(copy))
            .for_each(|copy| _ = copy.excuse.get_or_insert(reason));
    }

    /// Records that the recipient has erased its parts of the incomplete files that `is_affected` selects.
    pub fn record_erasure(&mut self, is_affected: impl Fn(&SavedCopy) -> bool) {
        for copy in self.copies.values_mut().filter(|copy| copy.is_file && is_affected(copy)) {
            copy.may_be_erased |= !self.shown_labels[copy.recipient].contains(&copy.label);
        }
    }

    pub fn record_copy(&mut self, id: MessageId, mut copy: SavedCopy) {
        let are_members = [copy.sender, copy.recipient].iter().all(|user| self.members.contains(user));
        copy.excuse = if self.blocks.contains(&(copy.recipient, copy.sender)) {
            Some("blocked")
        } else {
            (copy.is_for_group && !are_members).then_some("no member")
        };
        self.copies.insert(id, copy);
    }

    /// Checks the history of a current device of `user`.
    pub fn check_history(&mut self, user: usize, history: &[Message]) {
        let (name, mut labels) = (NAMES[user], BTreeSet::new());
        for message in history.iter().filter(|message| message.notice.is_none()) {
            let label = get_label(message);
            let Some((author, excluded_users)) = self.authors.get(&label).cloned() else { continue };
            if message.direction == MessageDirection::Outgoing {
                self.check_confirmations(message);
                continue;
            }
            self.check_condition("uniqueness", labels.insert(label.clone()), || format!("{name} has {label} twice"));
            self.check_condition("audience", !excluded_users.contains(&user), || format!("{name} has {label}"));
            let is_named = message.contact == NAMES[author]
                || !are_contacts(user, author)
                || (self.has_recovered[author] && message.revoked_contact.is_some());
            self.check_condition("name", is_named, || format!("{name} has {label} from {}", message.contact));
            let is_flag_justified = !message.may_be_forged || self.has_recovered[user] || self.has_recovered[author];
            self.check_condition("flag", is_flag_justified, || format!("{name} has {label} as forged"));
            self.shown_labels[user].insert(label);
        }
    }

    fn check_confirmations(&mut self, message: &Message) {
        let states = message.copies.iter().map(|copy| (copy.id, Some(copy.delivery)));
        for (id, state) in states.chain(message.copies.is_empty().then_some((message.id, message.delivery))) {
            if let Some(SavedCopy { label, recipient, .. }) = self.copies.get(&id) {
                let is_true = state != Some(DeliveryState::Confirmed) || self.shown_labels[*recipient].contains(label);
                let description = format!("{} was never shown {label}", NAMES[*recipient]);
                self.check_condition("confirmation", is_true, || description);
            }
        }
    }

    /// Checks that every saved copy has been shown, unless the manual says that it need not be.
    pub fn check_deliveries(&mut self) {
        for copy in std::mem::take(&mut self.copies).into_values() {
            let outcome = match self.shown_labels[copy.recipient].contains(&copy.label) {
                true => Some("shown"),
                false if self.lost_mailboxes.contains(&copy.mailbox) => Some("lost mailbox"),
                false => copy.excuse,
            };
            let name = if copy.is_for_group { "group delivery" } else { "delivery" };
            self.check_condition(name, outcome.is_some(), || format!("{} lacks {}", NAMES[copy.recipient], copy.label));
            self.verdict.outcomes.extend(outcome);
        }
    }
}
