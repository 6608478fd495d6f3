//! Who must be shown which text, from the users' actions alone.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_client::{DeliveryState, MessageDirection, MessageId};
use itertools::Itertools as _;

use super::USER_COUNT;
use crate::groups::{NAMES, list_members};
use crate::user::User;

pub const TEXT_PREFIX: &str = "text ";

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Action {
    Invite,
    /// `group add` for someone who is invited or a member.
    Confirm,
    Accept,
    Remove,
    Leave,
    Delete,
    Write,
    Poll,
    /// A poll while some saved envelopes are delayed.
    PartialPoll,
    BackUp,
    /// The restore of a current backup, which loses nothing.
    Migrate,
    Restore,
    Recover,
}

/// An accepted invitation that has not ended.
#[derive(Clone)]
struct Membership {
    /// The index of the invitation among the actions.
    start_index: usize,
    /// The members that Gusta listed at the acceptance, each with its `start_index`.
    listed_members: BTreeMap<usize, usize>,
}

struct Text {
    body: String,
    author_index: usize,
    action_index: usize,
    /// The memberships when it was written, by the index of their user.
    memberships: BTreeMap<usize, Membership>,
    /// The users for which a copy was saved.
    saved_indexes: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Oracle {
    /// Each with the index of the user that it concerns.
    pub actions: Vec<(Action, usize)>,
    memberships: BTreeMap<usize, Membership>,
    texts: Vec<Text>,
    /// The ids and the bodies that any device of a user has shown.
    shown_texts: [BTreeSet<(MessageId, Vec<u8>)>; USER_COUNT],
}

impl Oracle {
    pub fn record_action(&mut self, action: Action, index: usize) {
        self.actions.push((action, index));
        if matches!(action, Action::Remove | Action::Leave) {
            self.memberships.remove(&index);
        }
    }

    /// Returns whether one of `actions` has concerned the user `index` since the action `start_index`.
    fn has_action(&self, index: usize, actions: &[Action], start_index: usize) -> bool {
        self.actions[start_index..].iter().any(|(action, other)| *other == index && actions.contains(action))
    }

    fn list_joined_members(&self, gusta: &User) -> BTreeMap<usize, usize> {
        let names = list_members(gusta);
        let members = self.memberships.iter().filter(|(index, _)| names.iter().any(|name| name == NAMES[**index]));
        members.map(|(index, membership)| (*index, membership.start_index)).chain([(0, self.actions.len())]).collect()
    }

    /// Records an acceptance. Unless the user `has_all_envelopes`, it may be that of an invitation which has ended.
    pub fn record_acceptance(&mut self, index: usize, has_all_envelopes: bool, gusta: &User) {
        let start_index = self.actions.iter().rposition(|action| *action == (Action::Invite, index)).unwrap_or(0);
        if !self.has_action(index, &[Action::Remove, Action::Leave], if has_all_envelopes { start_index } else { 0 }) {
            self.memberships.insert(index, Membership { start_index, listed_members: self.list_joined_members(gusta) });
        }
        self.record_action(Action::Accept, index);
    }

    pub fn record_text(&mut self, author_index: usize, body: String, gusta: &User) {
        let (action_index, mut memberships) = (self.actions.len(), self.memberships.clone());
        memberships
            .insert(0, Membership { start_index: action_index, listed_members: self.list_joined_members(gusta) });
        self.texts.push(Text { body, author_index, action_index, memberships, saved_indexes: BTreeSet::new() });
        self.record_action(Action::Write, author_index);
    }

    /// Records what is saved and shown. Checks that no text is shown twice, and that none is confirmed unseen.
    pub fn check_histories(&mut self, users: &[User]) {
        let mut sent_messages = Vec::new();
        for (user, shown_texts) in users.iter().zip(&mut self.shown_texts) {
            let texts = user
                .list_history(None)
                .unwrap()
                .into_iter()
                .filter(|other| other.body.starts_with(TEXT_PREFIX.as_bytes()));
            let (received, sent): (Vec<_>, Vec<_>) =
                texts.partition(|message| message.direction == MessageDirection::Incoming);
            assert!(received.iter().map(|message| &message.body).all_unique(), "{received:?}");
            shown_texts.extend(received.into_iter().map(|message| (message.id, message.body)));
            let contacts = user.list_contacts().unwrap().into_iter();
            let names = BTreeMap::from_iter(
                contacts.map(|other| (other.name.clone(), other.suggested_name.unwrap_or(other.name))),
            );
            sent_messages.extend(sent.into_iter().map(|message| (message, names.clone())));
        }
        for (message, names) in sent_messages {
            let text = self.texts.iter_mut().find(|text| text.body.as_bytes() == message.body).unwrap();
            for copy in message.copies.iter().filter(|copy| !copy.is_pending && !copy.is_failed) {
                let index = NAMES.iter().position(|name| *name == names[&copy.contact]).unwrap();
                let is_shown = self.shown_texts[index].contains(&(copy.id, message.body.clone()));
                assert!(is_shown || copy.delivery != DeliveryState::Confirmed, "confirmed unseen: {message:?}");
                text.saved_indexes.insert(index);
            }
        }
    }

    /// Returns whether the author of `text` has not polled between its acceptance and `text`, and its next poll has
    /// fetched all updates that were saved.
    fn precedes_first_list(&self, text: &Text) -> bool {
        let select_action = |&(action, index): &(Action, usize)| {
            let is_selected = matches!(action, Action::Accept | Action::Poll | Action::PartialPoll);
            (is_selected && index == text.author_index).then_some(action)
        };
        let (earlier, later) = self.actions.split_at(text.action_index);
        earlier.iter().rev().find_map(select_action) == Some(Action::Accept)
            && later.iter().find_map(select_action) == Some(Action::Poll)
    }

    /// Checks the texts that were written while both ends were members, and returns the number of the checks.
    ///
    /// A saved copy is owed even if either is removed afterwards. If neither is, a copy is also owed to everyone who had
    /// joined before the author, or before a text that precedes the author's first list.
    /// An old backup can lack a membership or an unsent copy, and a recovery abandons a mailbox.
    pub fn check_texts(&self) -> usize {
        use Action::{Delete, Leave, Recover, Remove, Restore};
        let mut check_count = 0;
        for text @ Text { body, author_index, .. } in &self.texts {
            let Some(author) = text.memberships.get(author_index) else { continue };
            let listed_members =
                &if self.precedes_first_list(text) { &text.memberships[&0] } else { author }.listed_members;
            for (&index, recipient) in text.memberships.iter().filter(|(index, _)| *index != author_index) {
                let start_index = author.start_index.min(recipient.start_index);
                let has_lost_device = |index| self.has_action(index, &[Restore, Recover], start_index);
                let has_ended = |index| self.has_action(index, &[Remove, Leave], text.action_index);
                let is_addressed = (index == 0
                    || [&author.listed_members, listed_members]
                        .iter()
                        .any(|members| members.get(&index) == Some(&recipient.start_index)))
                    && !(has_ended(*author_index) || has_ended(index) || has_lost_device(*author_index));
                if (is_addressed || text.saved_indexes.contains(&index))
                    && !(has_lost_device(0)
                        || has_lost_device(index)
                        || self.has_action(index, &[Delete], text.action_index))
                {
                    let is_shown = self.shown_texts[index].iter().any(|(_, other)| other == body.as_bytes());
                    assert!(
                        is_shown,
                        "{} lacks the text of action {}: {:?}",
                        NAMES[index], text.action_index, text.saved_indexes
                    );
                    check_count += 1;
                }
            }
        }
        check_count
    }
}
