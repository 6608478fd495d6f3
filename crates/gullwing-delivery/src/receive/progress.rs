//! What the client remembers about one address between polls.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, Fragment};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::placement::Placement;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_runtime::store::{StoreError, Table, Transaction};

use super::address::AddressId;
use super::retry_schedule::RetrySchedule;
use crate::inbox::PendingMessage;

/// A record is always replaced whole. Merging two concurrent polls' records could keep a relay's final response
/// without the fragments that it served.
pub(crate) const PROGRESS: Table<AddressId, FetchState> = Table::local("receive_progress");

/// The fewer than k fragments of one envelope, each with the relay that served it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingEnvelope(pub Vec<(RelayIndex, Fragment)>);

impl PendingEnvelope {
    pub(crate) fn compute_id(&self) -> Option<EnvelopeId> {
        self.0.first().map(|(_, fragment)| EnvelopeId::from(&fragment.manifest.public))
    }

    fn count_indexes(&self) -> usize {
        count_distinct(self.0.iter().map(|(_, fragment)| fragment.index))
    }

    pub(crate) fn build_report(&self, epoch: Epoch, coding: Coding) -> PendingMessage {
        PendingMessage {
            id: None,
            epoch,
            available_count: self.count_indexes(),
            required_count: coding.required_count.into(),
        }
    }
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FetchState {
    /// Whether polls no longer depend on the address. Its [closure](super::closure) decides whether it is listed again.
    pub is_closed: bool,
    /// The relays that gave a final response, all of whose fragments were then delivered or in `pending`.
    ///
    /// Such a response excludes later puts, but not repairs. So these are the relays of a single fetch, and are asked
    /// again, until one fetch has had enough final responses to see every saved envelope. It also has the former
    /// members that had handed their fragments over before that fetch.
    pub final_relays: BTreeSet<RelayIndex>,
    pub pending: Vec<PendingEnvelope>,
    /// When all members are asked again, for `pending` or for what inactive members may hide.
    pub pending_retry: RetrySchedule,
    /// The start of the last fetch that saw every envelope saved before it.
    pub last_full_poll: Option<Timestamp>,
    /// Unused. Stored records have a value at this position.
    pub reserved: Option<Timestamp>,
    /// The relays that listed their fragments in the last full poll.
    #[borsh(deserialize_with = "deserialize_trailing_field")]
    pub listed_relays: BTreeSet<RelayIndex>,
    /// The last query of each relay that has a [`QueryResult`]. It only schedules later requests, and is no evidence
    /// that an envelope is absent. Empty once one fetch has had enough final responses.
    #[borsh(deserialize_with = "deserialize_trailing_field")]
    pub last_queries: BTreeMap<RelayIndex, Query>,
    /// The repair time that the relays last reported, if inactive members may hide a message by it.
    #[borsh(deserialize_with = "deserialize_trailing_field")]
    pub repair_time: Option<Timestamp>,
    /// The timestamp of the directory of the last fetch that had enough final responses by itself. A closed address
    /// keeps it if k members gave none.
    #[borsh(deserialize_with = "deserialize_trailing_field")]
    pub final_listing_time: Option<Timestamp>,
}

/// A listing that was requested from one relay.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Query {
    pub time: Timestamp,
    pub result: QueryResult,
}

/// A result that a prompt repetition of the query would probably have too.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum QueryResult {
    /// An active relay listed its fragments, in a fetch that asked all members.
    Listed { is_final: bool },
    /// An inactive relay did not respond.
    Departed,
}

/// Returns the default if the record ends before the field, as those of earlier releases do.
fn deserialize_trailing_field<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut io::Read::chain(first_byte.as_slice(), reader)),
    }
}

impl FetchState {
    /// Makes the next poll ask every member, for an address with `put_cutoff`.
    pub(crate) fn clear_final_responses(&mut self, put_cutoff: Timestamp) {
        self.final_relays.clear();
        self.last_queries.clear();
        self.final_listing_time = None;
        self.last_full_poll.take_if(|time| *time >= put_cutoff);
    }

    /// Returns whether no undelivered envelope, seen or not, can still reach k fragments.
    ///
    /// A saved envelope has at least k honest holders. Each has either given its fragment with a final response or
    /// is counted here as outstanding, so n-k false "empty" responses cannot satisfy this condition.
    pub(crate) fn is_exhausted(&self, placement: &Placement, coding: Coding) -> bool {
        let candidates = placement.members.iter().chain(&placement.preference_list);
        let outstanding_count = count_distinct(candidates.filter(|relay| !self.final_relays.contains(relay)));
        let held_count = self.pending.iter().map(PendingEnvelope::count_indexes).max().unwrap_or(0);
        held_count + outstanding_count < coding.required_count.into()
    }
}

/// Makes the next poll ask every member of each open address. Version 2 accumulated final responses over several polls.
pub fn clear_final_responses(transaction: &mut dyn Transaction, calendar: &Calendar) -> Result<(), StoreError> {
    for (address, mut progress) in PROGRESS.list(transaction)? {
        progress.clear_final_responses(calendar.get_put_cutoff(address.epoch));
        PROGRESS.put(transaction, &address, &progress)?;
    }
    Ok(())
}

pub(crate) fn count_distinct<T: Ord>(items: impl Iterator<Item = T>) -> usize {
    items.collect::<BTreeSet<_>>().len()
}

#[cfg(test)]
mod tests {
    use gullwing_client::store::MemoryStore;
    use gullwing_runtime::store::{AccessMode, Store as _};

    use super::*;
    use crate::inbox::MailboxId;

    #[test]
    fn the_migration_clears_final_responses_that_several_polls_accumulated() {
        let (store, calendar) = (MemoryStore::default(), Calendar::new(Timestamp(0), 1_000));
        let mut transaction = store.begin_transaction(AccessMode::Write).unwrap();
        let address = AddressId { mailbox_id: MailboxId([0; _]), epoch: Epoch(0) };
        let (final_relays, last_full_poll) = ([RelayIndex(1)].into(), Some(calendar.get_put_cutoff(address.epoch)));
        let progress = FetchState { final_relays, last_full_poll, ..FetchState::default() };
        PROGRESS.put(transaction.as_mut(), &address, &progress).unwrap();
        clear_final_responses(transaction.as_mut(), &calendar).unwrap();
        assert!(PROGRESS.get(transaction.as_mut(), &address).unwrap() == Some(FetchState::default()));
    }

    #[test]
    fn reads_records_with_and_without_listed_relays() {
        let mut progress = FetchState { last_full_poll: Some(Timestamp(1)), ..FetchState::default() };
        let FetchState { is_closed, final_relays, pending, pending_retry, last_full_poll, reserved, .. } = &progress;
        let old_record = borsh::to_vec(&(is_closed, final_relays, pending, pending_retry, last_full_poll, reserved));
        assert!(borsh::from_slice::<FetchState>(&old_record.unwrap()).unwrap() == progress);
        progress.listed_relays.insert(RelayIndex(2));
        assert!(borsh::from_slice::<FetchState>(&borsh::to_vec(&progress).unwrap()).unwrap() == progress);
    }
}
