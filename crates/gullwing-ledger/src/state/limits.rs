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

    pub(super) fn check_change_count(&self, node: &NodeId, now: Timestamp) -> Result<(), Rejection> {
        let mut changes = self.address_changes.iter().rev().filter(|(id, _)| id == node);
        changes.nth(MAX_ADDRESS_CHANGE_COUNT - 1).map_or(Ok(()), |(_, expiry)| {
            Err(Rejection::TooManyAddressChanges { delay_s: expiry.saturating_duration_since(now).as_secs() + 1 })
        })
    }

    pub(super) fn record_address_change(&mut self, node: NodeId, expiry: Timestamp) {
        self.address_changes.push_back((node, expiry));
    }

    /// Returns the node and the expiry of each recent change.
    pub(super) fn list_changes(&self) -> impl Iterator<Item = &(NodeId, Timestamp)> {
        self.address_changes.iter()
    }

    pub(super) fn expire_address_changes(&mut self, now: Timestamp) {
        self.address_changes.retain(|(_, expiry)| *expiry > now);
    }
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
