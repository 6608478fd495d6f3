//! The constants of a network.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::coding::Coding;
use crate::time::Calendar;

/// The constants of a network.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Epoch length, grace and retention.
    pub calendar: Calendar,
    /// k and n.
    pub coding: Coding,
    /// The number of relays on a placement group's preference list.
    pub preference_list_length: u8,
    /// The number of placement groups.
    pub group_count: u32,
    /// The intended number of relays in a receive class for each relay in a send class.
    pub receive_class_weight: u8,
    /// The time between directory versions.
    pub directory_interval_ms: u64,
    /// The number of epochs, from its key's epoch, in which a token pays for an envelope.
    pub token_lifetime_epochs: u32,
    /// The most receipts that the bucket audits of one epoch are expected to open.
    pub audit_budget: u64,
    /// The length of the claim window.
    pub claim_window_epochs: u32,
    /// The length of the audit window.
    pub audit_window_epochs: u32,
    /// The number of leaves sampled from each claim.
    pub spot_check_count: u32,
    /// The share of a fragment's cost that its relay earns.
    pub payout_percent: u8,
    /// The units that an operator bonds for each relay.
    pub relay_bond: u64,
}

impl Parameters {
    /// Returns the default parameters for `calendar`.
    pub fn new(calendar: Calendar) -> Self {
        Self {
            calendar,
            coding: Coding { required_count: 3, fragment_count: 5 },
            preference_list_length: 14,
            group_count: 8192,
            receive_class_weight: 2,
            directory_interval_ms: (calendar.epoch_ms / 1440).clamp(1_000, 60_000),
            token_lifetime_epochs: 7,
            audit_budget: 1 << 21,
            claim_window_epochs: 2,
            audit_window_epochs: 2,
            spot_check_count: 32,
            payout_percent: 90,
            relay_bond: 100_000,
        }
    }

    /// Returns `directory_interval_ms` as a duration.
    pub fn directory_interval(&self) -> Duration {
        Duration::from_millis(self.directory_interval_ms)
    }
}
