//! The order of the moves of one backlog.
//!
//! Proofs are applied as they are opened, in any order. That can give a wrong result if a move returns to a mailbox, so
//! the end of a backlog establishes this invariant: the contact has made the earliest move from each mailbox that it
//! reached, and no later move from a mailbox that it has left.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::{Epoch, Timestamp};
use itertools::Itertools as _;

use super::attribution::attribute_outstanding_messages;
use super::moves::{
    Departure, FORMER_MAILBOXES, FormerMailbox, MoveProof, PENDING_PROOFS, PROOF_SOURCES, RECENT_PROOFS, apply_proofs,
    find_former_owner, find_move_target, insert_proof, list_proofs, store_proof,
};
use super::recent_messages::{list_stranger_messages, reattribute_later_messages};
use super::{CONTACTS, ContactId, ContactRecord, REPORTED_CLAIMS, list_contacts_at};
use crate::event::Event;
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The state before the current backlog of each contact whose mailboxes it has changed.
pub(crate) const MOVE_ORIGINS: Table<ContactId, MoveOrigin> = Table::new("move_origins");

/// The most moves of one contact that are ordered, because `move_count` saturates.
const MAX_PATH_LENGTH: usize = u8::MAX as usize;

/// A proof, and the mailbox that it leaves.
type Move = (MailboxId, MoveProof);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct MoveOrigin {
    mailbox_id: MailboxId,
    former_mailboxes: Vec<(MailboxId, Vec<Departure>)>,
    /// Identifies the conversation of the last followed move. Move counts are comparable only within one conversation.
    local_mailbox: MailboxId,
}

impl ContactRecord {
    /// Stores the current state as the origin, unless there is one, before a proof to `local_mailbox` changes that state.
    pub(super) fn record_move_origin(
        &self,
        transaction: &mut dyn Transaction,
        local_mailbox: MailboxId,
        is_followed: bool,
    ) -> Result<(), StoreError> {
        if let Some(origin) = MOVE_ORIGINS.get(transaction, &self.id)? {
            let local_mailbox = if is_followed { local_mailbox } else { origin.local_mailbox };
            return MOVE_ORIGINS.put(transaction, &self.id, &MoveOrigin { local_mailbox, ..origin });
        }
        let mut former_mailboxes = Vec::new();
        for id in &self.former_mailboxes {
            former_mailboxes.extend(FORMER_MAILBOXES.get(transaction, id)?.map(|former| (*id, former.departures)));
        }
        let origin = MoveOrigin { mailbox_id: self.get_mailbox_id(), former_mailboxes, local_mailbox };
        MOVE_ORIGINS.put(transaction, &self.id, &origin)
    }
}

impl MoveOrigin {
    pub(super) fn find_departures(&self, mailbox_id: MailboxId) -> Option<&[Departure]> {
        self.former_mailboxes.iter().find(|(id, _)| *id == mailbox_id).map(|(_, departures)| departures.as_slice())
    }

    /// Returns whether the contact had left the target of `proof` after that move from `source_id`.
    fn is_outdated(&self, source_id: MailboxId, proof: &MoveProof) -> bool {
        match self.find_departures(proof.get_target_id()) {
            None => false,
            Some([]) => self.mailbox_id == source_id || self.find_departures(source_id).is_some(),
            Some(departures) => !departures.iter().all(|departure| proof.follows_departure(departure)),
        }
    }
}

impl MoveProof {
    fn get_target_id(&self) -> MailboxId {
        (&self.keys).into()
    }

    fn get_time(&self) -> (Epoch, Timestamp) {
        (self.departure.epoch, self.departure.announced_at)
    }
}

/// Establishes the invariant of this module for every contact in [`MOVE_ORIGINS`].
pub(super) fn order_moves(transaction: &mut dyn Transaction, events: &mut Vec<Event>) -> Result<(), StoreError> {
    if MOVE_ORIGINS.count(transaction)? == 0 {
        return Ok(());
    }
    // The oldest of the strangers on one path takes over the others, and so keeps its name.
    for (id, _) in CONTACTS.list(transaction)? {
        if let Some(origin) = MOVE_ORIGINS.get(transaction, &id)?
            && let Some(contact) = CONTACTS.get(transaction, &id)?
        {
            MovePath { contact, origin, moves: Vec::new() }.correct_contact(transaction, events)?;
        }
    }
    Ok(())
}

/// The moves that `contact` has made since `origin`.
struct MovePath {
    contact: ContactRecord,
    origin: MoveOrigin,
    moves: Vec<Move>,
}

impl MovePath {
    fn correct_contact(mut self, transaction: &mut dyn Transaction, events: &mut Vec<Event>) -> Result<(), StoreError> {
        let mut mailbox_id = self.find_first_mailbox(transaction)?;
        while self.moves.len() < MAX_PATH_LENGTH
            && let Some(proof) = self.find_next_move(transaction, mailbox_id)?
        {
            self.moves.push((std::mem::replace(&mut mailbox_id, proof.get_target_id()), proof));
        }
        if !self.contains_mailbox(self.origin.mailbox_id) {
            return Ok(());
        }
        let (branches, current_id) = (self.list_competing_branches(transaction)?, self.contact.get_mailbox_id());
        // Otherwise the proofs of another conversation or an earlier backlog have led to `current_id`.
        let has_current_mailbox =
            self.contains_mailbox(current_id) || branches.iter().any(|branch| branch.mailbox_ids.contains(&current_id));
        let may_be_misordered = current_id != mailbox_id
            || !self.list_mailboxes().all_unique()
            || self.list_mailboxes().any(|id| self.origin.find_departures(id).is_some());
        if !has_current_mailbox || (branches.is_empty() && !may_be_misordered) {
            return Ok(());
        }
        if may_be_misordered && self.can_follow_moves(transaction, branches.is_empty())? {
            self.follow_moves(transaction, events)?;
        } else if current_id != mailbox_id {
            return Ok(());
        }
        branches.into_iter().try_for_each(|branch| self.revert_branch(transaction, branch, events))?;
        self.list_mailboxes().unique().try_for_each(|id| apply_proofs(transaction, id, events))
    }

    fn list_mailboxes(&self) -> impl Iterator<Item = MailboxId> {
        self.moves.iter().map(|(id, _)| *id).chain(self.moves.last().map(|(_, proof)| proof.get_target_id()))
    }

    fn contains_mailbox(&self, mailbox_id: MailboxId) -> bool {
        self.list_mailboxes().contains(&mailbox_id)
    }

    /// Returns the last move from each mailbox other than the final one.
    fn list_last_departures(&self) -> Vec<Move> {
        let final_id = self.list_mailboxes().last();
        self.moves.iter().rev().copied().unique_by(|(id, _)| *id).filter(|(id, _)| Some(*id) != final_id).collect()
    }

    /// Returns whether `departure` has a move count of the conversation of `origin`.
    fn is_comparable(&self, departure: &Departure) -> bool {
        let get_id = |mailbox_id| self.contact.get_conversation_id_at(mailbox_id);
        departure.move_count > 0 && get_id(departure.local_mailbox) == get_id(self.origin.local_mailbox)
    }

    /// Returns the known moves to `target_id` with `move_count`.
    fn list_arrivals(
        &self,
        transaction: &mut dyn Transaction,
        target_id: MailboxId,
        move_count: u8,
    ) -> Result<Vec<Move>, StoreError> {
        let mut moves = Vec::new();
        for id in PROOF_SOURCES.get(transaction, &target_id)?.unwrap_or_default() {
            moves.extend(list_proofs(transaction, id)?.into_iter().map(|proof| (id, proof)));
        }
        moves.retain(|(_, proof)| {
            proof.departure.move_count == move_count
                && proof.get_target_id() == target_id
                && self.is_comparable(&proof.departure)
        });
        Ok(moves)
    }

    /// Returns the moves with consecutive counts that lead up to `last_move`, the latest first.
    fn list_predecessors(&self, transaction: &mut dyn Transaction, last_move: Move) -> Result<Vec<Move>, StoreError> {
        let mut moves = Vec::new();
        loop {
            let (source_id, proof) = moves.last().unwrap_or(&last_move);
            let arrivals = self.list_arrivals(transaction, *source_id, proof.departure.move_count - 1)?;
            match arrivals.into_iter().min_by_key(|(_, proof)| proof.get_time()) {
                Some(arrival) => moves.push(arrival),
                None => return Ok(moves),
            }
        }
    }

    /// Returns the mailbox at which the path starts. The user has vouched for none of a stranger, which the backlog may
    /// have created at any of its mailboxes.
    fn find_first_mailbox(&self, transaction: &mut dyn Transaction) -> Result<MailboxId, StoreError> {
        let mut first_id = self.origin.mailbox_id;
        if self.contact.is_stranger
            && let Some(proof) = self.find_next_move(transaction, first_id)?
        {
            for (id, _) in self.list_predecessors(transaction, (first_id, proof))? {
                if self.origin.find_departures(id).is_some()
                    || find_move_target(transaction, id)?.is_some_and(|owner| !owner.is_stranger)
                {
                    break;
                }
                first_id = id;
            }
        }
        Ok(first_id)
    }

    /// Returns the first move from `source_id` after `self.moves`.
    fn find_next_move(
        &self,
        transaction: &mut dyn Transaction,
        source_id: MailboxId,
    ) -> Result<Option<MoveProof>, StoreError> {
        let previous = self.moves.last().map(|(_, proof)| proof);
        let is_candidate = |proof: &MoveProof| {
            let (target_id, move_count) = (proof.get_target_id(), proof.departure.move_count);
            self.is_comparable(&proof.departure)
                && !self.origin.is_outdated(source_id, proof)
                && self.moves.iter().all(|(id, other)| *id != target_id || proof.follows_departure(&other.departure))
                // A restored backup continues with a lower count.
                && previous.is_none_or(|other| other.departure.move_count < move_count || other.get_time() < proof.get_time())
        };
        let candidates = Vec::from_iter(list_proofs(transaction, source_id)?.into_iter().filter(is_candidate));
        let earliest = candidates.iter().copied().min_by_key(|proof| (proof.get_time(), proof.departure.move_count));
        let Some(earliest) = earliest.filter(|_| candidates.len() > 1) else { return Ok(earliest) };
        // One device can seal its notices in any order, so consecutive counts take precedence over times. A thief can
        // choose its counts, so they must be above the last known one, or else not of a later epoch.
        let known_count = previous.map(|proof| proof.departure.move_count).or_else(|| {
            let departures = self.origin.former_mailboxes.iter().flat_map(|(_, departures)| departures);
            departures.filter(|departure| self.is_comparable(departure)).map(|departure| departure.move_count).max()
        });
        let precedes_earliest = |Departure { move_count, epoch, .. }| {
            known_count.map_or(epoch <= earliest.departure.epoch, |count| count < move_count)
        };
        let mut moves = self.list_predecessors(transaction, (source_id, earliest))?.into_iter();
        let first_move =
            moves.rfind(|(id, proof)| *id == source_id && is_candidate(proof) && precedes_earliest(proof.departure));
        Ok(Some(first_move.map_or(earliest, |(_, proof)| proof)))
    }

    /// Returns the branches that start after the contact's last move from their source.
    fn list_competing_branches(&self, transaction: &mut dyn Transaction) -> Result<Vec<CompetingBranch>, StoreError> {
        let mut branches = Vec::new();
        let leaves_path = |source_id, proof: &MoveProof| {
            !self.contains_mailbox(proof.get_target_id())
                && !self.origin.is_outdated(source_id, proof)
                && proof.departure.move_count > 0
        };
        for (source_id, followed) in self.list_last_departures() {
            for claimant in list_proofs(transaction, source_id)? {
                if claimant.get_time() <= followed.get_time() || !leaves_path(source_id, &claimant) {
                    continue;
                }
                let (mut mailbox_ids, mut index) = (vec![claimant.get_target_id()], 0);
                while let Some(&id) = mailbox_ids.get(index) {
                    for proof in list_proofs(transaction, id)? {
                        if leaves_path(id, &proof) && !mailbox_ids.contains(&proof.get_target_id()) {
                            mailbox_ids.push(proof.get_target_id());
                        }
                    }
                    index += 1;
                }
                branches.push(CompetingBranch { source_id, followed, claimant, mailbox_ids });
            }
        }
        Ok(branches)
    }

    /// Returns whether every move is in the contact's conversation, and no mailbox is that of an unrelated contact.
    /// If the path `is_uncontested`, the time of a proof decides nothing, so its repeat at another local mailbox counts too.
    fn can_follow_moves(&self, transaction: &mut dyn Transaction, is_uncontested: bool) -> Result<bool, StoreError> {
        for (source_id, proof) in &self.moves {
            let mut is_in_conversation = proof.restore_conversation(transaction, &mut self.contact.clone())?;
            for other in list_proofs(transaction, *source_id)? {
                is_in_conversation = is_in_conversation
                    || (is_uncontested
                        && (other.keys, other.departure.move_count) == (proof.keys, proof.departure.move_count)
                        && other.restore_conversation(transaction, &mut self.contact.clone())?);
            }
            if !is_in_conversation {
                return Ok(false);
            }
        }
        for id in self.list_mailboxes() {
            let former_owner = find_former_owner(transaction, id)?.map(|(owner, _)| owner);
            let mut owners = find_move_target(transaction, id)?.into_iter().chain(former_owner);
            if owners.any(|owner| owner.id != self.contact.id && !self.contains_stranger(&owner)) {
                return Ok(false);
            }
        }
        // A repeated proof must not undo the move of a stranger that the contact has taken over.
        let Some((_, last_proof)) = self.moves.last() else { return Ok(false) };
        let former = FORMER_MAILBOXES.get(transaction, &last_proof.get_target_id())?;
        let mut departures = former.into_iter().flat_map(|former| former.departures);
        Ok(departures.all(|departure| last_proof.follows_departure(&departure)))
    }

    /// Returns whether `other` is another stranger, all of whose mailboxes are on the path.
    fn contains_stranger(&self, other: &ContactRecord) -> bool {
        let mut mailbox_ids = other.former_mailboxes.iter().copied().chain([other.get_mailbox_id()]);
        other.is_stranger && other.id != self.contact.id && mailbox_ids.all(|id| self.contains_mailbox(id))
    }

    /// Gives the contact the mailboxes of the path, the final one as its link, and what they wrote as strangers.
    fn follow_moves(&mut self, transaction: &mut dyn Transaction, events: &mut Vec<Event>) -> Result<(), StoreError> {
        let Some(&(_, last_proof)) = self.moves.last() else { return Ok(()) };
        let (departures, mut strangers) =
            (self.list_last_departures(), list_contacts_at(transaction, last_proof.get_target_id())?);
        for id in self.list_mailboxes() {
            strangers.extend(find_move_target(transaction, id)?);
            // A stranger that was created at a former mailbox may be its thief.
            let others = list_contacts_at(transaction, id)?.into_iter();
            strangers.extend(others.filter(|other| !other.former_mailboxes.is_empty()));
        }
        strangers.retain(|other| self.contains_stranger(other));
        let contact = &mut self.contact;
        if contact.link.keys != last_proof.keys {
            last_proof.restore_conversation(transaction, contact)?;
        }
        for id in strangers.iter().map(|stranger| stranger.id) {
            if let Some(stranger) = CONTACTS.get(transaction, &id)? {
                contact.merge_stranger(transaction, stranger, false)?;
                // The stranger's key may be that of another mailbox.
                contact.endpoints.iter_mut().for_each(|endpoint| endpoint.advertised_key = None);
                contact.save(transaction)?;
            }
        }
        if contact.link.keys != last_proof.keys {
            contact.replace_keys(transaction, last_proof.keys, Some(last_proof.departure), events)?;
        }
        FORMER_MAILBOXES.delete(transaction, &contact.get_mailbox_id())?;
        for (source_id, proof) in &self.moves {
            if !contact.former_mailboxes.contains(source_id) {
                contact.former_mailboxes.push(*source_id);
            }
            if let Some(mut proofs) = PENDING_PROOFS.get(transaction, source_id)? {
                proofs.retain(|other| other.keys != proof.keys || other.departure != proof.departure);
                PENDING_PROOFS.put(transaction, source_id, &proofs)?;
                // A follower orders these moves again until they are final.
                insert_proof(transaction, &RECENT_PROOFS, *source_id, *proof)?;
            }
        }
        contact.save(transaction)?;
        for (source_id, MoveProof { keys, departure, .. }) in departures {
            let mut former = FormerMailbox::new(contact.id, Some(departure));
            if let Some(stored) = FORMER_MAILBOXES.get(transaction, &source_id)? {
                former.unattributed_messages = stored.unattributed_messages;
            }
            // The notices of this move to other local mailboxes.
            for other in list_proofs(transaction, source_id)? {
                let is_other_conversation = contact.get_conversation_id_at(other.departure.local_mailbox)
                    != contact.get_conversation_id_at(departure.local_mailbox);
                if other.keys == keys
                    && (is_other_conversation || other.departure.move_count == departure.move_count)
                    && !former.departures.iter_mut().any(|known| known.merge(&other.departure))
                {
                    former.departures.push(Departure { epoch: departure.epoch, ..other.departure });
                }
            }
            let messages = list_stranger_messages(transaction, source_id, &former)?;
            former.unattributed_messages.extend(messages);
            attribute_outstanding_messages(transaction, contact.clone(), &mut former)?;
            FORMER_MAILBOXES.put(transaction, &source_id, &former)?;
            reattribute_later_messages(transaction, source_id)?;
            if let Some(stored) = CONTACTS.get(transaction, &contact.id)? {
                *contact = stored;
            }
        }
        Ok(())
    }

    /// Takes the mailboxes of `branch` and their messages from the contact, and reports the conflict.
    fn revert_branch(
        &self,
        transaction: &mut dyn Transaction,
        CompetingBranch { source_id, followed, claimant, mut mailbox_ids }: CompetingBranch,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let Some(mut contact) = CONTACTS.get(transaction, &self.contact.id)? else { return Ok(()) };
        let mut is_reported = false;
        for id in &mailbox_ids {
            if let Some(owner) = find_move_target(transaction, *id)? {
                is_reported |= REPORTED_CLAIMS.contains(transaction, &[contact.id, owner.id])?;
            }
        }
        mailbox_ids.retain(|id| contact.former_mailboxes.contains(id));
        followed.detach_mailboxes(transaction, &mut contact, &mailbox_ids)?;
        if is_reported {
            return Ok(());
        }
        // The conflict of a blocked contact is reported from the pending proof at the unblock.
        store_proof(transaction, source_id, claimant)?;
        claimant.report_conflict(transaction, contact, events)
    }
}

/// The moves that start with `claimant` from `source_id`, which the contact had left with `followed`.
struct CompetingBranch {
    source_id: MailboxId,
    followed: MoveProof,
    claimant: MoveProof,
    /// Their targets outside the contact's path.
    mailbox_ids: Vec<MailboxId>,
}
