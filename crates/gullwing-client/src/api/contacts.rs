//! Adding, changing and listing contacts.

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::hash::compute_truncated_hash;
use itertools::Itertools as _;

use crate::contacts::{self, ContactRecord, RouteStatus, find_contact};
use crate::event_log::delete_contact_events;
use crate::messaging::group_changes::{GroupChanges, renew_dismissals, update_memberships};
use crate::messaging::outbox::shared_values::resume_timer;
use crate::messaging::{
    announcements, contact_changes, deletion, lifecycle, links, moves, reassembly, removed_conversations, routes,
};
use crate::names::{self, Namespace};
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError, history, identities, lists, timers};

/// A safety number has this many groups of five digits, or 199 bits.
const SAFETY_NUMBER_GROUP_COUNT: u8 = 12;

/// A contact, as the application sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contact {
    /// The local name. A sender that was not added is named `stranger-` and some hexadecimal digits.
    pub name: String,
    /// The contact's latest link. Absent if it has only written messages that had no room for it.
    pub link: Option<ContactLink>,
    /// The local mailbox that messages to the contact come from. Empty once that mailbox has been erased.
    pub mailbox: String,
    /// Whether the user has neither added nor renamed it.
    pub is_stranger: bool,
    /// Whether its safety number is the one of [`Client::set_verified_number`], and it is neither revoked nor in conflict.
    pub is_verified: bool,
    /// Whether its messages are discarded.
    pub is_blocked: bool,
    /// Whether a second party has claimed to be this contact. Messages wait until [`Client::add_contact`] resolves that.
    pub has_conflict: bool,
    /// Whether it may still have an old link: it has not written to the mailbox to which it was moved, or `mailbox` is retired.
    pub has_unacknowledged_move: bool,
    /// Whether the device of `link` is revoked. Messages wait for the link of a later one.
    pub is_revoked: bool,
    /// If this stands for a revoked device, the name of the contact whose device it was.
    pub revoked_contact: Option<String>,
    /// The name that [`Client::accept_contact`] would give it.
    pub suggested_name: Option<String>,
    /// See [`Client::set_immediate_confirmations`].
    pub confirms_immediately: bool,
    /// After how many seconds the messages to it disappear.
    pub timer_seconds: Option<u32>,
}

pub(crate) fn build_contacts(
    transaction: &mut dyn Transaction,
    records: Vec<ContactRecord>,
) -> Result<Vec<Contact>, StoreError> {
    let build_contact = |record: ContactRecord| {
        let reply_conversation = record.get_reply_conversation();
        let is_link_known = reply_conversation.route_status == RouteStatus::Acknowledged;
        let mut has_unacknowledged_move = false;
        for conversation in &record.conversations {
            let may_be_in_use = conversation.id == reply_conversation.id || (conversation.is_used && !is_link_known);
            let mailbox = identities::get_mailbox(transaction, conversation.mailbox_id)?;
            has_unacknowledged_move |= conversation.is_moved()
                || (may_be_in_use && mailbox.is_none_or(|mailbox| mailbox.last_epoch.is_some()));
        }
        let mailbox = identities::get_mailbox(transaction, reply_conversation.mailbox_id)?;
        Ok(Contact {
            link: record.get_link(),
            mailbox: mailbox.map(|mailbox| mailbox.name).unwrap_or_default(),
            is_stranger: record.is_stranger,
            is_verified: is_verified(transaction, &record)?,
            is_blocked: record.is_blocked,
            has_conflict: record.has_open_claim() || record.has_state_conflict(),
            has_unacknowledged_move,
            is_revoked: routes::is_contact_revoked(transaction, &record)?,
            revoked_contact: contacts::find_device_owner(transaction, &record)?,
            suggested_name: contacts::suggestions::get_suggested_name(transaction, &record)?,
            confirms_immediately: contacts::confirms_immediately(
                transaction,
                record.id,
                reply_conversation.identity_id,
            )?,
            timer_seconds: timers::get_setting(transaction, reply_conversation.id)?.seconds,
            name: record.name,
        })
    };
    records.into_iter().map(build_contact).collect()
}

fn compute_safety_number(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<String, ClientError> {
    let conversation = contact.get_reply_conversation();
    let Some(secrets) = identities::get_secrets(transaction, conversation.mailbox_id)? else {
        return Err(ClientError::ContactWithoutMailbox(contact.name.clone()));
    };
    let link = contact.get_link().ok_or_else(|| ClientError::ContactWithoutLink(contact.name.clone()))?;
    let identity = identities::get_identity(transaction, conversation.identity_id)?;
    let mut ends = [
        (identity.credentials.certificate().identity_id(), *secrets.secret.keys()),
        (link.certificate().identity_id(), *link.mailbox()),
    ];
    ends.sort();
    let format_group = |index: u8| {
        let number = u64::from_le_bytes(compute_truncated_hash("gullwing/v4/safety-number", &(ends, index)));
        format!("{:05}", number % 100_000)
    };
    Ok((0..SAFETY_NUMBER_GROUP_COUNT).map(format_group).join(" "))
}

fn is_verified(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<bool, StoreError> {
    let Some(verified_number) = contacts::get_verified_number(transaction, contact.id)? else { return Ok(false) };
    if contact.has_open_claim() || contact.has_state_conflict() || routes::is_contact_revoked(transaction, contact)? {
        return Ok(false);
    }
    match compute_safety_number(transaction, contact) {
        Err(ClientError::Store(error)) => Err(error),
        result => Ok(result.is_ok_and(|number| number == verified_number)),
    }
}

impl Client {
    /// Gives `name` to the owner of `link`, also if it has already written as a stranger. Repeating the call has
    /// no effect. Messages to the contact come from the default mailbox until the contact writes to another. To a
    /// published link they come from a new mailbox, so that two recipients cannot recognize one sender.
    ///
    /// If `name` has a link of the same identity, the later of the two counts. If it has another identity's, `link`
    /// replaces that, and the history stays. Either change emits [`crate::Event::ContactChanged`].
    pub fn add_contact(&self, name: &str, link: &ContactLink) -> Result<(), ClientError> {
        self.add_contact_to_mailbox(name, link, None)
    }

    /// Like [`Client::add_contact`], but if `mailbox` is given, messages to the contact come from it until the
    /// contact writes to another.
    pub fn add_contact_to_mailbox(
        &self,
        name: &str,
        link: &ContactLink,
        mailbox: Option<&str>,
    ) -> Result<(), ClientError> {
        self.write_with_events(|transaction| {
            let events = links::add_contact(self.router(), transaction, name, link, mailbox)?;
            Ok(update_memberships(self.router(), transaction).map(|()| events)?)
        })
    }

    /// Changes the name of a contact, in the history too.
    pub fn rename_contact(&self, name: &str, new_name: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mut contact = find_contact(transaction, name)?;
            links::rename_contact(self.router(), transaction, &mut contact, new_name)
        })
    }

    /// Erases a contact with its history, also in groups, and its pending messages. A blocked contact stays blocked until its link is
    /// added again. The end of a membership that it has not been sent stays in the outbox, with its link.
    pub fn remove_contact(&self, name: &str) -> Result<(), ClientError> {
        self.emit_events(self.store().erase(|transaction| {
            // That queues the endings of a block.
            let mut changes = GroupChanges::new(self.router(), false);
            changes.synchronize_groups(transaction)?;
            let events = self.log_events(transaction, changes.events)?;
            let contact = find_contact(transaction, name)?;
            for partition in history::list_contact_partitions(contact.id) {
                deletion::delete_thread(self.router(), transaction, partition)?;
            }
            for conversation in &contact.conversations {
                removed_conversations::detach_endings(self.router(), transaction, &contact, conversation)?;
                lifecycle::delete_conversation(self.router(), transaction, conversation.id)?;
            }
            reassembly::delete_contact_parts(transaction, contact.id)?;
            delete_contact_events(transaction, contact.id)?;
            lists::replace_list_member(transaction, contact.id, None)?;
            names::release_name(transaction, Namespace::Recipient, &contact.name)?;
            contacts::delete_contact(transaction, contact.id)?;
            if contact.is_blocked {
                contacts::retain_block(transaction, &contact)?;
            }
            update_memberships(self.router(), transaction)?;
            removed_conversations::delete_link_tokens(transaction, &contact)?;
            Ok::<_, ClientError>(events)
        })?);
        Ok(())
    }

    /// Discards the later messages of a contact, and withdraws the pending ones to it. The contact is not told,
    /// except that a membership ends if either of the two administers the group: see [`Client::send_move_notices`].
    pub fn block_contact(&self, name: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let contact = ContactRecord { is_blocked: true, ..find_contact(transaction, name)? };
            for conversation in &contact.conversations {
                lifecycle::withdraw_conversation_messages(transaction, conversation.id)?;
            }
            contacts::update_replaced_blocks(transaction, &contact)?;
            contacts::save_contact(transaction, &contact)?;
            Ok(update_memberships(self.router(), transaction)?)
        })
    }

    /// Receives the later messages of a blocked contact again. Emits [`crate::Event::ContactChanged`] if its keys changed during
    /// the block, and applies the last timer that it has set. A named contact is told the successor of a mailbox that was retired meanwhile.
    pub fn unblock_contact(&self, name: &str) -> Result<(), ClientError> {
        let (router, mut events) = (self.router(), Vec::new());
        self.write_with_events(|transaction| {
            let mut contact = find_contact(transaction, name)?;
            if std::mem::take(&mut contact.is_blocked) {
                contacts::update_replaced_blocks(transaction, &contact)?;
                contact_changes::save_changes(transaction, &mut contact, &mut events)?;
                moves::move_to_successors(router, transaction, &mut contact)?;
                renew_dismissals(transaction, &contact)?;
                for conversation in &contact.conversations {
                    resume_timer(router, transaction, (&contact, conversation.id), &mut events)?;
                    lifecycle::queue_deferred_control(router, transaction, conversation.id)?;
                    links::report_restored_route(router, transaction, conversation)?;
                    if conversation.is_moved() {
                        announcements::queue_announcement(router, transaction, conversation.id, false)?;
                    }
                }
            }
            Ok(events)
        })
    }

    /// Returns 60 digits that are equal at both ends if each has the other's identity and mailbox, and not an
    /// intermediary's or a thief's.
    pub fn get_safety_number(&self, name: &str) -> Result<String, ClientError> {
        self.store().read(|transaction| {
            let contact = find_contact(transaction, name)?;
            compute_safety_number(transaction, &contact)
        })
    }

    /// Records the `safety_number` that the user has compared with that of the contact, or with `None` forgets it. The
    /// contact is verified while [`Client::get_safety_number`] returns it.
    pub fn set_verified_number(&self, name: &str, safety_number: Option<String>) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let id = find_contact(transaction, name)?.id;
            Ok(contacts::set_verified_number(transaction, id, safety_number.as_ref())?)
        })
    }

    /// Returns the contacts in the order in which they were added.
    pub fn list_contacts(&self) -> Result<Vec<Contact>, ClientError> {
        Ok(self.store().read(|transaction| {
            let records = contacts::list_contacts(transaction)?;
            build_contacts(transaction, records)
        })?)
    }
}
