//! Limits on what one operator or node can put in the directory.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::address_prefix::{AddressPrefix, MAX_RELAYS_PER_PREFIX};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;

use super::registry::{Registration, Registry};
use crate::rejection::{Rejection, require_condition};

/// The most relays of an operator for which the validators have set no other limit. Without a limit, an operator
/// that bonds all its pay grows until it is on every preference list of its phase.
const DEFAULT_RELAY_LIMIT: u32 = 16;
/// The most address changes of a node within the length of an epoch. The address that a client dials tells the node
/// between which two changes that client last updated its directory.
const MAX_ADDRESS_CHANGE_COUNT: usize = 2;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Limits {
    relay_limits: BTreeMap<AccountId, u32>,
    /// Each recent address change or report of stranded fragments, with the time until which it counts, oldest first.
    /// A report has the [`invert_id`] of its relay, which keeps the snapshot format of release 0.2.0.
    address_changes: VecDeque<(NodeId, Timestamp)>,
}

impl Limits {
    pub(super) fn get_relay_limit(&self, operator: AccountId) -> u32 {
        self.relay_limits.get(&operator).copied().unwrap_or(DEFAULT_RELAY_LIMIT)
    }

    pub(super) fn set_relay_limit(&mut self, operator: AccountId, relay_count: u32) {
        self.relay_limits.insert(operator, relay_count);
    }

    pub(super) fn check_registration(
        &self,
        registry: &Registry,
        operator: AccountId,
        node: &NodeDescriptor,
    ) -> Result<(), Rejection> {
        let limit = self.get_relay_limit(operator);
        let relay_count = count_relays(registry, |relay| relay.operator == operator);
        require_condition(relay_count < limit as usize, Rejection::OperatorLimit { limit })?;
        check_prefix(registry, node)
    }

    /// Checks the replacement of the descriptor `current` by `node` at the time `now`.
    pub(super) fn check_update(
        &self,
        registry: &Registry,
        current: &NodeDescriptor,
        node: &NodeDescriptor,
        now: Timestamp,
    ) -> Result<(), Rejection> {
        require_condition(node.onion_key == current.onion_key, Rejection::OnionKeyChanged)?;
        require_condition(node != current, Rejection::AlreadyApplied)?;
        if let Some(relay) = registry.relays.get(&node.id) {
            require_condition(relay.retired_at.is_none(), Rejection::Unauthorized)?;
            if AddressPrefix::from_address(&node.address) != AddressPrefix::from_address(&current.address) {
                check_prefix(registry, node)?;
            }
        }
        self.check_change_count(&node.id, now)
    }

    /// Checks a report of stranded fragments. Reports have the same limit as address changes, and are counted separately.
    pub(super) fn check_report(&self, relay: &NodeId, now: Timestamp) -> Result<(), Rejection> {
        require_condition(self.check_change_count(&invert_id(*relay), now).is_ok(), Rejection::TooManyReports)
    }

    fn check_change_count(&self, node: &NodeId, now: Timestamp) -> Result<(), Rejection> {
        let mut changes = self.address_changes.iter().rev().filter(|(id, _)| id == node);
        changes.nth(MAX_ADDRESS_CHANGE_COUNT - 1).map_or(Ok(()), |(_, expiry)| {
            Err(Rejection::TooManyAddressChanges { delay_s: expiry.saturating_duration_since(now).as_secs() + 1 })
        })
    }

    pub(super) fn record_address_change(&mut self, node: NodeId, expiry: Timestamp) {
        self.address_changes.push_back((node, expiry));
    }

    pub(super) fn record_report(&mut self, relay: NodeId, expiry: Timestamp) {
        self.address_changes.push_back((invert_id(relay), expiry));
    }

    /// Returns the relay and the expiry of each recent address change or report of a relay in `registry`.
    pub(super) fn list_changes<'a>(
        &self,
        registry: &'a Registry,
    ) -> impl Iterator<Item = (&'a Registration, Timestamp)> {
        self.address_changes.iter().filter_map(|&(id, expiry)| {
            Some((registry.relays.get(&id).or_else(|| registry.relays.get(&invert_id(id)))?, expiry))
        })
    }

    pub(super) fn expire_address_changes(&mut self, now: Timestamp) {
        self.address_changes.retain(|(_, expiry)| *expiry > now);
    }
}

/// Returns the bitwise complement of `id`. Nobody can have the private keys of both.
fn invert_id(id: NodeId) -> NodeId {
    NodeId(id.0.map(|byte| !byte))
}

/// Counts the relays that have not retired and satisfy `predicate`.
fn count_relays(registry: &Registry, predicate: impl Fn(&Registration) -> bool) -> usize {
    registry.relays.values().filter(|relay| relay.retired_at.is_none() && predicate(relay)).count()
}

/// The ledger cannot resolve a host name. Each validator applies the same limit to the addresses that it reaches.
fn check_prefix(registry: &Registry, node: &NodeDescriptor) -> Result<(), Rejection> {
    let Some(prefix) = AddressPrefix::from_address(&node.address) else { return Ok(()) };
    let relay_count = count_relays(registry, |relay| AddressPrefix::from_address(&relay.node.address) == Some(prefix));
    require_condition(relay_count < MAX_RELAYS_PER_PREFIX, Rejection::PrefixLimit(prefix.to_string()))
}
