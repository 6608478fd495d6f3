//! The proofs of contacts' moves. A proof is stored until it has a consequence, so their order does not matter.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageReference};
use gullwing_protocol::time::{Epoch, Timestamp};
use itertools::Itertools as _;

use super::attribution::{UnattributedMessage, attribute_outstanding_messages};
use super::move_order::{MOVE_ORIGINS, order_moves};
use super::recent_messages::{list_stranger_messages, reattribute_later_messages};
use super::{BLOCKED_MAILBOXES, CONTACTS, ContactId, ContactRecord, REPORTED_CLAIMS, find_owner, list_contacts_at};
use crate::event::{ContactChange, ContactChangeReason, Event};
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::migration::AWAITS_VERSION_1_MESSAGES;
use crate::store::{StoreError, Table, Transaction};

/// The proofs that have moved no contact, by the mailbox that they leave.
pub(crate) const PENDING_PROOFS: Table<MailboxId, Vec<MoveProof>> = Table::new("pending_proofs");
/// The mailboxes from which proofs that were pending lead to a mailbox.
pub(super) const PROOF_SOURCES: Table<MailboxId, Vec<MailboxId>> = Table::new("proof_sources");
/// The current mailboxes of contacts that have a pending proof, which the next complete poll reports.
pub(crate) const UNREVIEWED_MAILBOXES: Table<MailboxId, ()> = Table::new("unreviewed_mailboxes");
/// The mailboxes that contacts have left since the last complete poll. An earlier move from one may still be waiting.
pub(crate) const RECENT_DEPARTURES: Table<MailboxId, ()> = Table::new("recent_departures");
/// The proofs that have been applied in the current backlog, by the mailbox that they leave.
pub(super) const RECENT_PROOFS: Table<MailboxId, Vec<MoveProof>> = Table::new("recent_proofs");
/// The mailboxes that contacts have left. Their secrets may be stolen, so they authorize no further move.
pub(crate) const FORMER_MAILBOXES: Table<MailboxId, FormerMailbox> = Table::new("former_mailboxes_v3");

/// The most pending proofs, and the most departures, of one mailbox. Only a holder of its secret can add one.
const MAX_PROOF_COUNT: usize = 64;

/// An envelope's evidence that its sender has left a mailbox for `keys`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct MoveProof {
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    pub keys: MailboxKeys,
    pub departure: Departure,
    /// Whether its sender had made no further move when it wrote the proof.
    pub is_latest_move: bool,
}

/// The point of a conversation at which a contact left a mailbox.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Departure {
    pub local_mailbox: MailboxId,
    /// 0 if a version 1 message announced the move.
    pub move_count: u8,
    /// The last message that was written before the move.
    pub last_sequence: u32,
    /// Its id, unless a released version stored the move.
    pub last_id: Option<MessageId>,
    /// The last message according to the earliest notice. Version 2 also put a proof in a message that was pending at
    /// the move, which makes `last_sequence` too low.
    pub notice_predecessor: Option<MessageReference>,
    pub epoch: Epoch,
    /// When the earliest proof was written. The maximum if a released version stored the move.
    pub announced_at: Timestamp,
    /// The time of the move, if version 1 followed it and left the mailbox authorized to make a later one.
    pub version_1_time: Option<Timestamp>,
    /// The mailbox to which it led, unless a released version stored the move.
    pub target_id: Option<MailboxId>,
    /// Whether the user has vouched only for a later mailbox, so that this one never writes under the chosen name.
    pub precedes_added_link: bool,
}

impl Departure {
    /// Narrows this departure and returns true, if `other` is from another proof of the same move.
    pub(super) fn merge(&mut self, other: &Self) -> bool {
        let is_same_move = (self.local_mailbox, self.move_count) == (other.local_mailbox, other.move_count);
        if is_same_move {
            if other.last_sequence < self.last_sequence {
                (self.last_sequence, self.last_id) = (other.last_sequence, other.last_id);
            }
            self.notice_predecessor = self
                .notice_predecessor
                .into_iter()
                .chain(other.notice_predecessor)
                .min_by_key(|message| message.sequence);
            self.announced_at = self.announced_at.min(other.announced_at);
            self.epoch = self.epoch.min(other.epoch);
            self.version_1_time = self.version_1_time.map(|time| time.max(other.announced_at));
        }
        is_same_move
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FormerMailbox {
    pub contact_id: ContactId,
    /// One for each conversation that has had a proof. Empty if the user replaced the link.
    pub departures: Vec<Departure>,
    /// The messages in conversations whose proof has not arrived yet.
    pub(super) unattributed_messages: Vec<UnattributedMessage>,
}

impl FormerMailbox {
    pub(crate) fn new(contact_id: ContactId, departure: Option<Departure>) -> Self {
        Self { contact_id, departures: departure.into_iter().collect(), unattributed_messages: Vec::new() }
    }
}

/// Returns the contact that has left `mailbox_id`.
pub(super) fn find_former_owner(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
) -> Result<Option<(ContactRecord, FormerMailbox)>, StoreError> {
    let Some(former) = FORMER_MAILBOXES.get(transaction, &mailbox_id)? else { return Ok(None) };
    Ok(CONTACTS.get(transaction, &former.contact_id)?.map(|contact| (contact, former)))
}

/// Returns the contact that a move to `mailbox_id` leads to. A stranger at a mailbox that another contact has left may
/// be its thief.
pub(super) fn find_move_target(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
) -> Result<Option<ContactRecord>, StoreError> {
    match find_owner(transaction, mailbox_id)? {
        Some(owner) if owner.is_stranger => {
            Ok(Some(find_former_owner(transaction, mailbox_id)?.map_or(owner, |(contact, _)| contact)))
        }
        owner => Ok(owner),
    }
}

pub(super) fn insert_proof(
    transaction: &mut dyn Transaction,
    table: &Table<MailboxId, Vec<MoveProof>>,
    source_id: MailboxId,
    proof: MoveProof,
) -> Result<(), StoreError> {
    let mut proofs = table.get(transaction, &source_id)?.unwrap_or_default();
    if !proofs.iter_mut().any(|stored| stored.keys == proof.keys && stored.departure.merge(&proof.departure)) {
        proofs.truncate(MAX_PROOF_COUNT - 1);
        proofs.push(proof);
    }
    table.put(transaction, &source_id, &proofs)
}

pub(crate) fn store_proof(
    transaction: &mut dyn Transaction,
    source_id: MailboxId,
    proof: MoveProof,
) -> Result<(), StoreError> {
    let target_id = MailboxId::from(&proof.keys);
    let mut source_ids = PROOF_SOURCES.get(transaction, &target_id)?.unwrap_or_default();
    if !source_ids.contains(&source_id) {
        source_ids.truncate(MAX_PROOF_COUNT - 1);
        source_ids.push(source_id);
        PROOF_SOURCES.put(transaction, &target_id, &source_ids)?;
    }
    insert_proof(transaction, &PENDING_PROOFS, source_id, proof)
}

/// Returns the recent and the pending proofs from `source_id`.
pub(super) fn list_proofs(
    transaction: &mut dyn Transaction,
    source_id: MailboxId,
) -> Result<Vec<MoveProof>, StoreError> {
    let proofs = [RECENT_PROOFS.get(transaction, &source_id)?, PENDING_PROOFS.get(transaction, &source_id)?];
    Ok(proofs.into_iter().flatten().flatten().collect())
}

/// Applies the pending proofs from `mailbox_id`, and those that adjoin them, until nothing changes.
pub(super) fn apply_proofs(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    apply_adjoining_proofs(transaction, mailbox_id, false, events)
}

/// Like [`apply_proofs`]. Unless `is_backlog_complete`, a proof that skips a move waits for that move's notice.
fn apply_adjoining_proofs(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    is_backlog_complete: bool,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let mut source_ids = vec![mailbox_id];
    while let Some(source_id) = source_ids.pop() {
        let Some(mut proofs) = PENDING_PROOFS.get(transaction, &source_id)? else { continue };
        proofs.sort_by_key(|proof| proof.departure.move_count);
        let mut pending_proofs = Vec::new();
        for proof in proofs {
            if !is_backlog_complete && proof.skips_move(transaction, source_id)? {
                UNREVIEWED_MAILBOXES.put(transaction, &source_id, &())?;
                pending_proofs.push(proof);
            } else if proof.apply(transaction, source_id, events)? {
                insert_proof(transaction, &RECENT_PROOFS, source_id, proof)?;
                source_ids.extend(PROOF_SOURCES.get(transaction, &source_id)?.into_iter().flatten());
                source_ids.extend([(&proof.keys).into(), source_id]);
            } else {
                pending_proofs.push(proof);
            }
        }
        if pending_proofs.is_empty() {
            PENDING_PROOFS.delete(transaction, &source_id)?;
            continue;
        }
        PENDING_PROOFS.put(transaction, &source_id, &pending_proofs)?;
        if !list_contacts_at(transaction, source_id)?.is_empty() {
            UNREVIEWED_MAILBOXES.put(transaction, &source_id, &())?;
        }
    }
    Ok(())
}

/// Applies the pending proofs that lead to the first mailbox of `contact`, or leave its current one.
pub(super) fn apply_related_proofs(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let mailbox_id = contact.get_mailbox_id();
    let source_ids = PROOF_SOURCES.get(transaction, contact.former_mailboxes.first().unwrap_or(&mailbox_id))?;
    source_ids.into_iter().flatten().chain([mailbox_id]).try_for_each(|id| apply_proofs(transaction, id, events))
}

/// Erases the pending and recent proofs that satisfy `predicate`, which also gets the mailbox that they leave.
pub(crate) fn delete_proofs(
    transaction: &mut dyn Transaction,
    predicate: impl Fn(MailboxId, &MoveProof) -> bool,
) -> Result<(), StoreError> {
    RECENT_PROOFS.delete_matching(transaction, |id, proofs| proofs.iter().any(|proof| predicate(*id, proof)))?;
    PROOF_SOURCES.delete_matching(transaction, |_, _| true)?;
    for (source_id, proofs) in PENDING_PROOFS.list(transaction)? {
        PENDING_PROOFS.delete(transaction, &source_id)?;
        let mut proofs = proofs.into_iter().filter(|proof| !predicate(source_id, proof));
        proofs.try_for_each(|proof| store_proof(transaction, source_id, proof))?;
    }
    Ok(())
}

/// Reports, after a complete poll, the moves that were announced only outside a contact's conversation.
pub(crate) fn report_unfollowed_moves(transaction: &mut dyn Transaction) -> Result<Vec<Event>, StoreError> {
    let mut events = Vec::new();
    for (source_id, ()) in UNREVIEWED_MAILBOXES.list(transaction)? {
        apply_adjoining_proofs(transaction, source_id, true, &mut events)?;
    }
    order_moves(transaction, &mut events)?;
    while let Some((source_id, ())) = UNREVIEWED_MAILBOXES.list_first(transaction, 1)?.pop() {
        apply_adjoining_proofs(transaction, source_id, true, &mut events)?;
        UNREVIEWED_MAILBOXES.delete(transaction, &source_id)?;
        for proof in PENDING_PROOFS.get(transaction, &source_id)?.unwrap_or_default() {
            if let Some((contact, former)) = find_former_owner(transaction, source_id)?
                && !contact.has_had_mailbox((&proof.keys).into())
                && proof.precedes_followed_move(transaction, source_id, &contact, &former)?
            {
                proof.replace_later_move(transaction, source_id, contact, &mut events)?;
                apply_proofs(transaction, (&proof.keys).into(), &mut events)?;
            } else if let Some((contact, _)) = find_former_owner(transaction, source_id)?
                && proof.is_competing_return(transaction, source_id, &contact)?
            {
                let owner = find_owner(transaction, (&proof.keys).into())?.filter(|owner| owner.id != contact.id);
                proof.report_claimant(transaction, contact, owner, &mut events)?;
            } else if let Some(contact) = find_move_target(transaction, source_id)?
                && !proof.retain_path_to_added_link(transaction, source_id, &contact)?
            {
                proof.report_conflict(transaction, contact, &mut events)?;
            }
        }
    }
    // The contact's own chain has now arrived, and shows which of two messages with one number is not its own.
    for (source_id, ()) in RECENT_DEPARTURES.list(transaction)? {
        reattribute_later_messages(transaction, source_id)?;
    }
    Ok(events)
}

impl MoveProof {
    /// Returns whether this move was made after `departure` from its target.
    ///
    /// A sender that has removed the contact or was restored counts its moves again, so a later time also shows that,
    /// unless this may be the repeated notice of an earlier move.
    pub(super) fn follows_departure(&self, departure: &Departure) -> bool {
        let Departure { local_mailbox, move_count, epoch, announced_at, .. } = self.departure;
        let reuses_count = (local_mailbox, move_count) == (departure.local_mailbox, departure.move_count)
            && (1..u8::MAX).contains(&move_count);
        let is_later = match departure.announced_at {
            Timestamp(u64::MAX) => epoch > departure.epoch,
            time => announced_at > time,
        };
        move_count > departure.move_count || (is_later && (self.is_latest_move || reuses_count))
    }

    /// Returns this proof and those that continue it with increasing `move_count`, each with the mailbox that it leaves.
    /// A branch ends before a return to `source_id`, and at `MAX_PROOF_COUNT` proofs.
    fn list_branch_proofs(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
    ) -> Result<Vec<(MailboxId, Self)>, StoreError> {
        let (mut branch, mut index) = (vec![(source_id, *self)], 0);
        while let Some(&(_, previous)) = branch.get(index) {
            let mailbox_id = MailboxId::from(&previous.keys);
            let proofs = list_proofs(transaction, mailbox_id)?;
            for proof in proofs.into_iter().sorted_by_key(|proof| proof.departure.move_count) {
                if branch.len() < MAX_PROOF_COUNT
                    && previous.departure.move_count < proof.departure.move_count
                    && MailboxId::from(&proof.keys) != source_id
                    && branch.iter().all(|(_, other)| other.keys != proof.keys)
                {
                    branch.push((mailbox_id, proof));
                }
            }
            index += 1;
        }
        Ok(branch)
    }

    /// Returns whether the user replaced the link of `source_id`, and this move leads on to a later mailbox of `contact`.
    /// If so, the proofs in between stay pending, so that a repeated notice gets the same result.
    fn retain_path_to_added_link(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
        contact: &ContactRecord,
    ) -> Result<bool, StoreError> {
        let former = FORMER_MAILBOXES.get(transaction, &source_id)?;
        if !former.is_some_and(|former| former.contact_id == contact.id && former.departures.is_empty()) {
            return Ok(false);
        }
        let later_ids = contact.former_mailboxes.iter().copied().skip_while(|id| *id != source_id).skip(1);
        let later_ids = Vec::from_iter(later_ids.chain([contact.get_mailbox_id()]));
        let branch = self.list_branch_proofs(transaction, source_id)?;
        if !branch.iter().any(|(_, proof)| later_ids.contains(&(&proof.keys).into())) {
            return Ok(false);
        }
        let mut proofs = branch.into_iter().filter(|(id, _)| !contact.has_had_mailbox(*id));
        proofs.try_for_each(|(id, proof)| store_proof(transaction, id, proof)).map(|()| true)
    }

    /// Returns whether `move_count` shows unknown moves since the last one of the named owner of `source_id` in this
    /// conversation. They led back to `source_id`, so their notices would compete with this one if it were followed first.
    fn skips_move(&self, transaction: &mut dyn Transaction, source_id: MailboxId) -> Result<bool, StoreError> {
        let Some(contact) = find_move_target(transaction, source_id)?.filter(|contact| !contact.is_stranger) else {
            return Ok(false);
        };
        let (conversation_id, mut known_count) = (contact.get_conversation_id_at(self.departure.local_mailbox), None);
        for id in &contact.former_mailboxes {
            let Some(FormerMailbox { departures, .. }) = FORMER_MAILBOXES.get(transaction, id)? else { continue };
            // A replaced link and a version 1 move have no count.
            if departures.iter().all(|departure| departure.move_count == 0) {
                return Ok(false);
            }
            let departures = departures.iter();
            let departures = departures
                .filter(|departure| contact.get_conversation_id_at(departure.local_mailbox) == conversation_id);
            known_count = known_count.max(departures.map(|departure| departure.move_count).max());
        }
        Ok(known_count.is_some_and(|count| count.saturating_add(1) < self.departure.move_count))
    }

    /// Draws the consequences of this move from `source_id`. Returns false if it may have further ones later.
    fn apply(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
        events: &mut Vec<Event>,
    ) -> Result<bool, StoreError> {
        let target_id = MailboxId::from(&self.keys);
        let former_owner = find_former_owner(transaction, source_id)?;
        let mut contacts = list_contacts_at(transaction, source_id)?;
        // A stranger at a mailbox that another contact has or had may be its thief.
        if former_owner.is_some() || contacts.iter().any(|contact| !contact.is_stranger) {
            contacts.retain(|contact| !contact.is_stranger);
        }
        // The first contact that follows the move becomes the former owner of `source_id`.
        contacts.sort_by_key(|contact| contact.is_blocked);
        match former_owner {
            Some((mut contact, former)) if self.is_later_version_1_move(transaction, &contact, &former)? => {
                let version_1_time = (self.departure.move_count == 0).then_some(self.departure.announced_at);
                let departure = Departure { version_1_time, ..self.departure };
                FORMER_MAILBOXES.put(transaction, &source_id, &FormerMailbox::new(contact.id, Some(departure)))?;
                return contact.replace_keys(transaction, self.keys, Some(self.departure), events).map(|()| true);
            }
            // A named contact has reached this mailbox after a stranger that has left it, so it makes the same move.
            Some((stranger, _)) if stranger.is_stranger && !contacts.is_empty() => {}
            // The notice of a return to `source_id` may still be waiting, so the end of the backlog reports the conflict.
            Some((contact, _)) if self.is_competing_return(transaction, source_id, &contact)? => {
                return UNREVIEWED_MAILBOXES.put(transaction, &source_id, &()).map(|()| false);
            }
            Some((contact, former)) if contact.has_had_mailbox(target_id) => {
                // A stranger's proof stays, because a named contact may still reach this mailbox.
                let is_final = !contact.is_stranger;
                return self.record_repetition(transaction, source_id, contact, former).map(|()| is_final);
            }
            // The contact may have moved back to this mailbox, with a notice that has not been opened yet.
            Some((_, former))
                if former.departures.iter().any(|departure| {
                    departure.move_count.saturating_add(1) < self.departure.move_count
                        || self.departure.move_count.saturating_add(1) < departure.move_count
                }) =>
            {
                UNREVIEWED_MAILBOXES.put(transaction, &source_id, &())?;
            }
            Some((contact, former)) if self.precedes_followed_move(transaction, source_id, &contact, &former)? => {
                return self.replace_later_move(transaction, source_id, contact, events).map(|()| true);
            }
            // A notice that has not been opened yet may lead on to the link that the user added.
            Some((_, former)) if former.departures.is_empty() => {
                UNREVIEWED_MAILBOXES.put(transaction, &source_id, &())?
            }
            Some((contact, _)) => self.report_conflict(transaction, contact, events)?,
            None if contacts.is_empty() => return self.record_earlier_mailbox(transaction, source_id),
            None => {}
        }
        // The user has since given the mailbox that this proof left to another contact.
        if list_contacts_at(transaction, target_id)?
            .iter()
            .any(|contact| !contact.is_stranger && contact.has_had_mailbox(source_id))
        {
            return Ok(true);
        }
        // A delayed proof must not undo a later move, and a repeated one must not undo the user's return to its source.
        if let Some(former) = FORMER_MAILBOXES.get(transaction, &target_id)?
            && let Some(contact) = contacts.iter().find(|contact| contact.id == former.contact_id)
            && match former.departures.as_slice() {
                [] => contact.former_mailboxes.contains(&source_id),
                departures => !departures.iter().all(|departure| self.follows_departure(departure)),
            }
        {
            return Ok(true);
        }
        let mut is_followed = false;
        for contact in &mut contacts {
            is_followed |= self.restore_conversation(transaction, contact)?;
        }
        for mut contact in contacts.into_iter().filter(|_| is_followed) {
            contact.replace_keys(transaction, self.keys, Some(self.departure), events)?;
        }
        if is_followed {
            RECENT_DEPARTURES.put(transaction, &source_id, &())?;
            reattribute_later_messages(transaction, source_id)?;
        }
        Ok(is_followed)
    }

    /// Returns whether this move leads from `source_id` back to another former mailbox of `contact`, and is none that
    /// the contact made. The contact had left `source_id` for a third mailbox, and had left the target with a lower count.
    fn is_competing_return(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
        contact: &ContactRecord,
    ) -> Result<bool, StoreError> {
        let Departure { local_mailbox, move_count, epoch, announced_at, .. } = self.departure;
        let (target_id, conversation_id) = (MailboxId::from(&self.keys), contact.get_conversation_id_at(local_mailbox));
        let mut list_departures = |id| {
            let former = FORMER_MAILBOXES.get(transaction, &id)?.filter(|former| former.contact_id == contact.id);
            let mut departures = former.map(|former| former.departures).unwrap_or_default();
            departures.retain(|departure| contact.get_conversation_id_at(departure.local_mailbox) == conversation_id);
            Ok::<_, StoreError>(departures)
        };
        let (source_departures, target_departures) = (list_departures(source_id)?, list_departures(target_id)?);
        Ok(target_departures
            .iter()
            .map(|departure| departure.move_count)
            .max()
            .is_some_and(|count| (1..move_count).contains(&count))
            && !source_departures.is_empty()
            && source_departures.iter().all(|departure| {
                departure.target_id.is_some_and(|id| id != target_id)
                    && (departure.epoch, departure.announced_at) < (epoch, announced_at)
            }))
    }

    /// Returns whether this move is earlier than the one from `source_id` that `contact` made in the same backlog. Within
    /// one epoch only the timestamps tell, and a thief that forges one has moved first.
    fn precedes_followed_move(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
        contact: &ContactRecord,
        former: &FormerMailbox,
    ) -> Result<bool, StoreError> {
        let time = (self.departure.epoch, self.departure.announced_at);
        Ok(RECENT_DEPARTURES.contains(transaction, &source_id)?
            && former
                .departures
                .iter()
                .all(|departure| !departure.precedes_added_link && time < (departure.epoch, departure.announced_at))
            && self.restore_conversation(transaction, &mut contact.clone())?)
    }

    /// Follows this move in place of a later one from `source_id`, which the same backlog opened first.
    fn replace_later_move(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
        mut contact: ContactRecord,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let claimant = Self { keys: contact.link.keys, ..*self };
        let claimant_index =
            contact.former_mailboxes.iter().position(|id| *id == source_id).map_or(0, |index| index + 1);
        let mut claimant_ids = contact.former_mailboxes.split_off(claimant_index);
        claimant_ids.push(contact.get_mailbox_id());
        claimant_ids.retain(|id| *id != source_id);
        self.restore_conversation(transaction, &mut contact)?;
        contact.replace_keys(transaction, self.keys, Some(self.departure), events)?;
        self.detach_mailboxes(transaction, &mut contact, &claimant_ids)?;
        FORMER_MAILBOXES.put(transaction, &source_id, &FormerMailbox::new(contact.id, Some(self.departure)))?;
        reattribute_later_messages(transaction, source_id)?;
        claimant.report_conflict(transaction, contact, events)
    }

    /// Removes `claimant_ids` from the mailboxes of `contact`, reverts what they did after this move, and saves `contact`.
    pub(super) fn detach_mailboxes(
        &self,
        transaction: &mut dyn Transaction,
        contact: &mut ContactRecord,
        claimant_ids: &[MailboxId],
    ) -> Result<(), StoreError> {
        let origin = MOVE_ORIGINS.get(transaction, &contact.id)?;
        for id in claimant_ids {
            let other_record = FORMER_MAILBOXES.get(transaction, id)?.filter(|former| former.contact_id != contact.id);
            FORMER_MAILBOXES.put(transaction, id, &FormerMailbox::new(contact.id, Some(self.departure)))?;
            reattribute_later_messages(transaction, *id)?;
            // A mailbox that the contact had left before this backlog stays a former one.
            if let Some(departures) = origin.as_ref().and_then(|origin| origin.find_departures(*id)) {
                let former = FormerMailbox { departures: departures.to_vec(), ..FormerMailbox::new(contact.id, None) };
                FORMER_MAILBOXES.put(transaction, id, &former)?;
                if !contact.former_mailboxes.contains(id) {
                    contact.former_mailboxes.push(*id);
                }
            } else {
                FORMER_MAILBOXES.delete(transaction, id)?;
                contact.former_mailboxes.retain(|other_id| other_id != id);
            }
            other_record.map_or(Ok(()), |former| FORMER_MAILBOXES.put(transaction, id, &former))?;
        }
        contact.save(transaction)
    }

    /// Returns whether the proof is in the conversation with `contact`, if necessary after reverting the effects of the
    /// later envelopes that the same backlog opened first. The caller then follows the move, which saves `contact`.
    pub(super) fn restore_conversation(
        &self,
        transaction: &mut dyn Transaction,
        contact: &mut ContactRecord,
    ) -> Result<bool, StoreError> {
        if self.is_in_conversation(transaction, contact)? {
            return Ok(true);
        }
        let reverted_contact = contact.revert_later_updates(transaction, &self.departure)?;
        let is_in_conversation = self.is_in_conversation(transaction, &reverted_contact)?;
        if is_in_conversation {
            *contact = reverted_contact;
        }
        Ok(is_in_conversation)
    }

    /// Returns whether the proof arrived where replies to `contact` come from. A reply that followed another proof
    /// would show that two mailboxes have one owner.
    fn is_in_conversation(
        &self,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
    ) -> Result<bool, StoreError> {
        let (endpoint, mailbox_id) = (contact.get_reply_endpoint(), self.departure.local_mailbox);
        // The thief of a retired mailbox can forge a contact that never wrote there.
        let is_in_use = MAILBOXES.get(transaction, &mailbox_id)?.is_some_and(|mailbox| mailbox.last_epoch.is_none());
        let is_trusted = contact.find_endpoint(mailbox_id).map_or(is_in_use, |endpoint| {
            endpoint.expects_envelopes_at(mailbox_id) && (is_in_use || endpoint.is_accepted || contact.is_stranger)
        });
        // What the new mailbox has written as a stranger joins the contact, and may be the latest message.
        let stranger = find_move_target(transaction, (&self.keys).into())?.filter(|owner| owner.is_stranger);
        let later_endpoint = stranger.as_ref().map(ContactRecord::get_reply_endpoint);
        let later_endpoint = later_endpoint.filter(|other| other.last_written_at > endpoint.last_written_at);
        let later_endpoint = later_endpoint.map(|other| contact.find_endpoint(other.get_mailbox()).unwrap_or(other));
        Ok(is_trusted && later_endpoint.unwrap_or(endpoint).mailboxes.contains(&mailbox_id))
    }

    fn is_later_version_1_move(
        &self,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
        former: &FormerMailbox,
    ) -> Result<bool, StoreError> {
        // A move that version 1 had not announced or got acknowledged is the first for its upgraded sender.
        let time = (self.departure.move_count <= 1).then_some(self.departure.announced_at);
        let times = former.departures.first().and_then(|first| first.version_1_time).zip(time);
        Ok(times.is_some_and(|(first_time, time)| first_time < time)
            && contact.link.keys != self.keys
            && AWAITS_VERSION_1_MESSAGES.contains(transaction, &())?)
    }

    /// Adds this proof to those with which `contact` has left `source_id`.
    fn record_repetition(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
        contact: ContactRecord,
        mut former: FormerMailbox,
    ) -> Result<(), StoreError> {
        let known_departures = former.departures.clone();
        let Some(&Departure { move_count, epoch, precedes_added_link, .. }) = known_departures.first() else {
            return Ok(());
        };
        if !former.departures.iter_mut().any(|departure| departure.merge(&self.departure))
            && (contact.link.keys == self.keys || move_count == self.departure.move_count)
            && known_departures.len() < MAX_PROOF_COUNT
        {
            former.departures.push(Departure { epoch, precedes_added_link, ..self.departure });
        }
        if former.departures != known_departures {
            contact.record_move_origin(transaction, self.departure.local_mailbox, false)?;
            if former
                .departures
                .iter()
                .any(|departure| departure.precedes_notice(departure.last_sequence.saturating_add(1)))
            {
                let messages = list_stranger_messages(transaction, source_id, &former)?;
                former.unattributed_messages.extend(messages);
            }
            attribute_outstanding_messages(transaction, contact, &mut former)?;
            FORMER_MAILBOXES.put(transaction, &source_id, &former)?;
            reattribute_later_messages(transaction, source_id)?;
        }
        Ok(())
    }

    /// Makes the unknown `source_id` a former mailbox of the contact that was first known by this proof's keys.
    fn record_earlier_mailbox(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
    ) -> Result<bool, StoreError> {
        let target_id = MailboxId::from(&self.keys);
        let Some(mut contact) = find_move_target(transaction, target_id)? else { return Ok(false) };
        if !contact.begins_at(transaction, target_id, Some(self.departure))? {
            return Ok(false);
        }
        contact.record_move_origin(transaction, self.departure.local_mailbox, false)?;
        let later_departures = FORMER_MAILBOXES.get(transaction, &target_id)?.map(|former| former.departures);
        let later_epochs = later_departures.into_iter().flatten().map(|departure| departure.epoch);
        let (epoch, precedes_added_link) = (later_epochs.fold(self.departure.epoch, Epoch::min), !contact.is_stranger);
        let former = FormerMailbox::new(contact.id, Some(Departure { epoch, precedes_added_link, ..self.departure }));
        FORMER_MAILBOXES.put(transaction, &source_id, &former)?;
        contact.former_mailboxes.insert(0, source_id);
        contact.save(transaction).map(|()| true)
    }

    /// Reports the owner of this proof's keys as a second party that claims to be `contact`, once.
    pub(super) fn report_conflict(
        &self,
        transaction: &mut dyn Transaction,
        contact: ContactRecord,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let owner = find_move_target(transaction, (&self.keys).into())?;
        self.report_claimant(transaction, contact, owner, events)
    }

    /// Like [`Self::report_conflict`], with the `owner` of the keys, or else a new stranger.
    fn report_claimant(
        &self,
        transaction: &mut dyn Transaction,
        mut contact: ContactRecord,
        owner: Option<ContactRecord>,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let target_id = MailboxId::from(&self.keys);
        if contact.is_blocked || BLOCKED_MAILBOXES.contains(transaction, &target_id)? {
            return Ok(());
        }
        let claimant = match owner {
            Some(owner)
                if owner.id == contact.id || REPORTED_CLAIMS.contains(transaction, &[contact.id, owner.id])? =>
            {
                return Ok(());
            }
            Some(owner) => owner,
            None => ContactRecord::insert_stranger(transaction, self.keys, self.departure.local_mailbox)?,
        };
        REPORTED_CLAIMS.put(transaction, &[contact.id, claimant.id], &())?;
        // The claimant may have moved on.
        UNREVIEWED_MAILBOXES.put(transaction, &target_id, &())?;
        contact.claimant_ids.push(claimant.id);
        contact.save(transaction)?;
        let change = contact.describe_change(ContactChangeReason::Conflict, claimant.link);
        events.push(Event::ContactChanged(ContactChange { claimant: Some(claimant.name), ..change }.into()));
        Ok(())
    }
}
