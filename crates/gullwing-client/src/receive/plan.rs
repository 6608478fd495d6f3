//! The decision of what to ask about one address.

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, PlacementGroup, RelayEntry, RelayIndex};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::mailbox::EpochKey;
use gullwing_protocol::placement::{Placement, compute_placement_group};
use gullwing_protocol::time::{Epoch, Phase, Timestamp};
use rand::RngExt as _;

use super::PollMode;
use super::acknowledgements::{ACKNOWLEDGEMENTS, Acknowledgement};
use super::deferral::{DEFERRALS, Deferral};
use super::departures::{Departures, find_departures};
use super::progress::{AddressId, PROGRESS, Progress};
use crate::Client;
use crate::mailboxes::{MAILBOX_SECRETS, MAILBOXES, MailboxRecord, MailboxSecrets};
use crate::store::{StoreError, Transaction};

/// The range, in epochs, of the time after which a routine poll becomes a full one.
const FULL_POLL_INTERVAL: std::ops::Range<f64> = 0.25..0.5;

/// An epoch that expires within this many epochs gets its relays first, and only a full poll waits for its messages.
pub(super) const EXPIRY_MARGIN_EPOCHS: u32 = 2;

/// Why an address is visited.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Poll(PollMode),
    Follow,
}

/// Which relays are asked before any fragment is seen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// This many from the top of the preference list.
    Top(usize),
    /// The active put candidates and the preference list.
    All,
}

/// Returns the addresses that can hold a message now, newest first for each mailbox.
pub(crate) fn list_addresses(client: &Client, purpose: Purpose) -> Result<Vec<AddressId>, StoreError> {
    let (calendar, now) = (client.parameters().calendar, client.router().now());
    // Before its start, an epoch gets puts only from senders whose clock is ahead. Routine polls leave those for later.
    let is_routine = purpose == Purpose::Poll(PollMode::Routine);
    let newest_epoch = if is_routine { calendar.get_epoch(now) } else { calendar.get_newest_open_epoch(now) };
    let mailboxes = client.store().read(|transaction| MAILBOXES.list_values(transaction))?;
    let addresses = mailboxes.iter().flat_map(|mailbox| {
        let first_epoch = mailbox.first_epoch.max(calendar.get_oldest_retained_epoch(now));
        let last_epoch = mailbox.last_epoch.unwrap_or(newest_epoch).min(newest_epoch);
        (first_epoch.0..=last_epoch.0).rev().map(|epoch| AddressId { mailbox_id: mailbox.id, epoch: Epoch(epoch) })
    });
    Ok(addresses.collect())
}

/// The inputs of one session, all from one instant and one directory version.
pub(crate) struct Plan {
    pub address: AddressId,
    pub mailbox: MailboxRecord,
    pub secrets: MailboxSecrets,
    pub key: Arc<EpochKey>,
    pub directory: Arc<DirectoryView>,
    pub group: PlacementGroup,
    pub placement: Arc<Placement>,
    pub now: Timestamp,
    pub progress: Progress,
    pub(super) departures: Departures,
    /// The queued acknowledgements that are due.
    pub acknowledgements: Vec<Acknowledgement>,
    pub scope: Scope,
    /// Whether the pending envelopes are searched for again, at relays with a final answer too.
    pub is_retrying_pending: bool,
    pub is_subscription: bool,
    /// Whether the caller requested a full poll.
    pub is_explicit: bool,
    /// The phase of the guard and the middle, if the poll has chosen one for all its addresses.
    pub forwarding_phase: Option<Phase>,
    /// Whether the guards of a reply are deferred, so that it needs no others.
    pub avoids_reply_guards: bool,
    /// The relays that this session must not ask.
    pub deferral: Option<Deferral>,
    /// The stored deferral, if it no longer applies. This session completes what it left undone.
    pub ended_deferral: Option<Deferral>,
}

impl Plan {
    /// Returns `None` if there is nothing to send for `address`.
    pub(crate) fn load(client: &Client, address: AddressId, purpose: Purpose) -> Result<Option<Self>, StoreError> {
        let is_explicit = matches!(purpose, Purpose::Poll(PollMode::Full | PollMode::Immediate));
        let Some(mut plan) = Self::read(client, address, is_explicit)? else { return Ok(None) };
        plan.is_subscription = purpose == Purpose::Follow && !plan.mailbox.is_published && !plan.is_past_cutoff();
        plan.scope = plan.select_scope(client.router().fork_rng().random_range(FULL_POLL_INTERVAL));
        if plan.scope == Scope::Top(0) && plan.acknowledgements.is_empty() {
            if plan.deferral.take().is_some() {
                client.store().write(|transaction| DEFERRALS.delete(transaction, &address))?;
            }
            // A newer directory may be all that closing the epoch was waiting for.
            plan.save_progress(client, plan.progress.clone())?;
            return Ok(None);
        }
        if plan.deferral.as_ref().is_some_and(|deferral| deferral.get_remaining_delay(client).is_zero()) {
            plan.end_deferral();
        }
        Ok(Some(plan))
    }

    /// Lets the session ask the deferred relays.
    pub(crate) fn end_deferral(&mut self) {
        let Some(deferral) = self.deferral.take() else { return };
        if deferral.needs_visit() && matches!(self.scope, Scope::Top(1..)) {
            self.scope = Scope::Top(self.coding().fragment_count.into());
        }
        self.is_retrying_pending |= deferral.may_hide_messages && !self.progress.pending.is_empty();
        self.ended_deferral = Some(deferral);
    }

    pub(crate) fn is_deferred(&self, relay: RelayIndex) -> bool {
        self.deferral.as_ref().is_some_and(|deferral| deferral.relays.contains(&relay))
    }

    /// Returns whether a session has asked the other relays since the cutoff, so that only the deferred visit is left.
    pub(crate) fn is_awaiting_deferred_visit(&self) -> bool {
        !self.is_unvisited() && self.deferral.as_ref().is_some_and(Deferral::needs_visit)
    }

    pub(crate) fn needs_deferred_visit(&self) -> bool {
        self.deferral.iter().chain(&self.ended_deferral).any(Deferral::needs_visit)
    }

    /// Returns the stored state of `address`, or `None` if it is closed and owes nothing.
    pub(super) fn read(client: &Client, address: AddressId, is_explicit: bool) -> Result<Option<Self>, StoreError> {
        let (directory, now) = (client.router().get_directory(), client.router().now());
        client.store().read(|transaction| Self::read_state(client, transaction, address, directory, now, is_explicit))
    }

    fn read_state(
        client: &Client,
        transaction: &mut dyn Transaction,
        address: AddressId,
        directory: Arc<DirectoryView>,
        now: Timestamp,
        is_explicit: bool,
    ) -> Result<Option<Self>, StoreError> {
        let progress = PROGRESS.get(transaction, &address)?.unwrap_or_default();
        let mut acknowledgements = ACKNOWLEDGEMENTS.list_values(transaction)?;
        acknowledgements.retain(|entry| {
            entry.address == address
                && is_relay_active(&directory, entry.relay)
                && (is_explicit || entry.retry.is_due(now))
        });
        let deferral = DEFERRALS.get(transaction, &address)?;
        if progress.is_closed && acknowledgements.is_empty() && deferral.is_none() {
            return Ok(None);
        }
        let Some(mailbox) = MAILBOXES.get(transaction, &address.mailbox_id)? else { return Ok(None) };
        let Some(secrets) = MAILBOX_SECRETS.get(transaction, &address.mailbox_id)? else { return Ok(None) };
        let oldest_epoch = directory.parameters().calendar.get_oldest_retained_epoch(now);
        let derive_key = || secrets.secret.derive_epoch_key(directory.network_id(), address.epoch);
        let key = client.key_cache().get_or_derive_key(address, oldest_epoch, derive_key);
        let group = compute_placement_group(address.epoch, &key.address(), directory.parameters().group_count);
        let placement = directory.get_placement(address.epoch, group);
        let first_use = mailbox.created_at.min(now).max(directory.parameters().calendar.get_put_opening(address.epoch));
        let departures = match progress.is_closed {
            true => Departures::default(),
            false => find_departures(&directory, &placement, &progress.final_relays, first_use),
        };
        Ok(Some(Self {
            placement,
            departures,
            is_retrying_pending: !progress.pending.is_empty() && (is_explicit || progress.pending_retry.is_due(now)),
            is_subscription: false,
            is_explicit,
            forwarding_phase: None,
            ended_deferral: None,
            avoids_reply_guards: false,
            scope: Scope::Top(0),
            deferral,
            address,
            mailbox,
            secrets,
            key,
            directory,
            group,
            now,
            progress,
            acknowledgements,
        }))
    }

    fn select_scope(&self, full_poll_interval: f64) -> Scope {
        let Coding { required_count, fragment_count } = self.coding();
        if self.progress.is_closed {
            Scope::Top(0)
        } else if self.is_past_cutoff() {
            let is_open = self.is_explicit
                || self.needs_deferred_visit()
                || !self.progress.is_exhausted(&self.placement, self.coding());
            if is_open && self.list_relays().iter().any(|relay| self.is_candidate(*relay)) {
                Scope::All
            } else {
                Scope::Top(0)
            }
        } else if self.is_explicit || self.is_retrying_pending || self.is_full_poll_due(full_poll_interval) {
            Scope::All
        } else if self.is_subscription {
            Scope::Top(fragment_count.into())
        } else {
            // The fewest holders of which one is sure to be honest.
            Scope::Top((fragment_count - required_count + 1).into())
        }
    }

    fn is_full_poll_due(&self, interval_epochs: f64) -> bool {
        let calendar = self.directory.parameters().calendar;
        let first_use = self.mailbox.created_at.max(calendar.get_start(self.address.epoch));
        let elapsed_ms = self.now.0.abs_diff(self.progress.last_full_poll.unwrap_or(first_use).0);
        elapsed_ms as f64 >= calendar.epoch_ms as f64 * interval_epochs
    }

    /// Returns whether a fragment that a relay outside the first n had at `time` may be unseen.
    pub(crate) fn is_hint_new(&self, time: Timestamp) -> bool {
        let put_opening = self.directory.parameters().calendar.get_put_opening(self.address.epoch);
        let listed_until = self.progress.last_full_poll.unwrap_or(self.mailbox.created_at.max(put_opening));
        listed_until < time || listed_until > self.now
    }

    pub(crate) fn coding(&self) -> Coding {
        self.directory.parameters().coding
    }

    fn get_put_cutoff(&self) -> Timestamp {
        self.directory.parameters().calendar.get_put_cutoff(self.address.epoch)
    }

    pub(crate) fn is_past_cutoff(&self) -> bool {
        self.now >= self.get_put_cutoff()
    }

    /// Returns whether the address is open and has no final answer yet.
    pub(crate) fn is_unvisited(&self) -> bool {
        !self.progress.is_closed && self.progress.final_relays.is_empty()
    }

    /// Returns whether no poll since the cutoff has proved that every saved message was seen.
    pub(super) fn may_have_unseen_messages(&self) -> bool {
        let is_listed = self.progress.last_full_poll >= Some(self.get_put_cutoff()) && self.progress.pending.is_empty();
        !self.progress.is_closed && (!is_listed || self.departures.may_hide_messages)
    }

    /// Returns whether the device may not poll again before the epoch expires.
    pub(crate) fn is_near_expiry(&self) -> bool {
        self.directory.parameters().calendar.expires_within(self.address.epoch, EXPIRY_MARGIN_EPOCHS, self.now)
    }

    /// Returns whether the epoch had ended when the mailbox was created. Nobody has used such an address, unless the
    /// device's clock was ahead, so linking it reveals nothing.
    pub(crate) fn predates_mailbox(&self) -> bool {
        (self.get_put_cutoff()..=self.now).contains(&self.mailbox.created_at)
    }

    /// Returns whether `relay` is among the first n of the preference list, which hold every envelope without a hedge.
    pub(crate) fn is_first_choice(&self, relay: RelayIndex) -> bool {
        self.placement.preference_list.iter().take(self.coding().fragment_count.into()).any(|other| *other == relay)
    }

    /// Returns whether `relay` belongs to [`Scope::All`].
    pub(crate) fn is_candidate(&self, relay: RelayIndex) -> bool {
        self.placement.preference_list.contains(&relay) || self.placement.put_candidates.contains(&relay)
    }

    /// Returns whether this plan needs the answer of a relay that was not active in `old_directory`.
    pub(crate) fn has_returned_candidate(&self, old_directory: &DirectoryView) -> bool {
        let has_returned = |relay| self.is_candidate(relay) && !is_relay_active(old_directory, relay);
        self.scope == Scope::All && self.list_relays().into_iter().any(has_returned)
    }

    /// Returns the active relays that may hold an unseen fragment, the most likely first.
    pub(crate) fn list_relays(&self) -> Vec<RelayIndex> {
        let Placement { preference_list, members, .. } = &*self.placement;
        let is_finality_used = self.is_past_cutoff() && !self.is_retrying_pending;
        let relays = preference_list.iter().chain(members.iter().filter(|relay| !preference_list.contains(relay)));
        relays
            .copied()
            .filter(|relay| is_relay_active(&self.directory, *relay))
            .filter(|relay| !(is_finality_used && self.progress.final_relays.contains(relay)))
            .collect()
    }

    /// Stores `progress`, and closes the epoch if nothing more can arrive. Only a directory that is newer than the
    /// cutoff lists all put candidates.
    pub(crate) fn save_progress(&mut self, client: &Client, mut progress: Progress) -> Result<(), StoreError> {
        if self.directory.timestamp() >= self.get_put_cutoff()
            && !self.needs_deferred_visit()
            && progress.is_exhausted(&self.placement, self.coding())
        {
            progress = Progress { is_closed: true, ..Progress::default() };
        }
        if progress != self.progress {
            client.store().write(|transaction| PROGRESS.put(transaction, &self.address, &progress))?;
            self.progress = progress;
        }
        Ok(())
    }
}

fn is_relay_active(directory: &DirectoryView, relay: RelayIndex) -> bool {
    directory.get_relay(relay).is_some_and(RelayEntry::is_active)
}
