//! The `[[event]]` tables of a workload.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

use super::{MAX_VALUE, VALIDATOR_COUNT, Workload, WorkloadError, check_range};
use crate::time::Time;

const MIN_KBIT_PER_S: f64 = 0.001;

/// The effect of an event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// Multiplies the message rate.
    Rate,
    /// Directs a share of new conversations to the devices.
    HotRecipient,
    /// The devices are offline.
    Offline,
    /// The relays are killed, and restart with their storage.
    Crash,
    /// The relays are killed, and restart with an empty disk.
    Wipe,
    /// The relays are killed, and replaced by new identities.
    Destroy,
    /// The relays stop executing.
    Pause,
    /// The relays and devices reach only each other.
    Partition,
    /// Adds milliseconds to everything that the relays and devices send.
    Delay,
    /// Adds a uniform number of milliseconds to each packet that the relays and devices send.
    Jitter,
    /// Loses a fraction of the packets that the relays and devices send, each independently.
    Loss,
    /// Loses a fraction of the packets that the relays and devices send, in short outages.
    BurstLoss,
    /// Limits the link of each of the relays and devices to a number of kbit/s in each direction.
    Bandwidth,
    /// Drops the datagrams of the relays and devices in both directions.
    BlockUdp,
    /// Adds milliseconds to each sync of the relays, and runs a relay's syncs one at a time.
    SlowDisk,
    /// Destroys a number of founding validators one after another. The others vote for a replacement of each.
    ReplaceValidators,
    /// Adds simulated hours to the calendar clocks of the relays and devices.
    ClockSkew,
    /// Advances every calendar clock by a number of simulated hours, evenly over the interval.
    FastForward,
    /// The relays acknowledge fragments without storing them.
    DiscardWrites,
    /// The relays flip a bit in each fragment that they serve.
    CorruptReads,
    /// The relays forward no request as a guard or middle.
    DropForwarding,
    /// At the end, the relays and devices restart with the storage that was durable at the start.
    Rollback,
    /// The relays claim to hold whichever index of a token is being repaired.
    BlockRepair,
    /// The relays claim an invented receipt for each real one.
    ForgeClaims,
    /// Each relay also claims the receipts of the next.
    DuplicateClaims,
    /// The devices copy each fragment to a second relay and pay that relay too.
    DuplicateReceipts,
}

/// The index ranges that a kind takes.
enum Targets {
    None,
    Relays,
    Devices,
    RelaysOrDevices,
}

impl EventKind {
    /// The kinds that hold a relay down, in ascending order of what they erase.
    pub const DEPARTURES: [Self; 3] = [Self::Crash, Self::Wipe, Self::Destroy];

    /// The kinds that postpone neither the deletion deadline nor a qualifying poll.
    pub const IMPAIRMENTS: [Self; 6] =
        [Self::Jitter, Self::Loss, Self::BurstLoss, Self::Bandwidth, Self::BlockUdp, Self::SlowDisk];

    fn get_arguments(self) -> (Targets, Option<RangeInclusive<f64>>) {
        match self {
            Self::Rate | Self::FastForward => (Targets::None, Some(0.0..=MAX_VALUE)),
            Self::ReplaceValidators => (Targets::None, Some(1.0..=VALIDATOR_COUNT.into())),
            Self::HotRecipient => (Targets::Devices, Some(0.0..=1.0)),
            Self::Offline | Self::DuplicateReceipts => (Targets::Devices, None),
            Self::Partition | Self::Rollback | Self::BlockUdp => (Targets::RelaysOrDevices, None),
            Self::Delay | Self::Jitter => (Targets::RelaysOrDevices, Some(0.0..=MAX_VALUE)),
            Self::Loss | Self::BurstLoss => (Targets::RelaysOrDevices, Some(0.0..=1.0)),
            Self::Bandwidth => (Targets::RelaysOrDevices, Some(MIN_KBIT_PER_S..=MAX_VALUE)),
            Self::SlowDisk => (Targets::Relays, Some(0.0..=MAX_VALUE)),
            Self::ClockSkew => (Targets::RelaysOrDevices, Some(-MAX_VALUE..=MAX_VALUE)),
            Self::Crash
            | Self::Wipe
            | Self::Destroy
            | Self::Pause
            | Self::DiscardWrites
            | Self::CorruptReads
            | Self::DropForwarding
            | Self::BlockRepair
            | Self::ForgeClaims
            | Self::DuplicateClaims => (Targets::Relays, None),
        }
    }
}

/// An effect on some relays and devices during an interval.
#[derive(Debug, Clone, PartialEq)]
pub struct Event {
    /// The effect.
    pub kind: EventKind,
    /// When it applies.
    pub interval: Range<Time>,
    /// The selected relay indexes. May be empty.
    pub relays: Range<u32>,
    /// The selected device indexes. May be empty.
    pub devices: Range<u32>,
    /// The parameter of `kind`, or zero if it has none.
    pub value: f64,
}

impl Event {
    /// Returns an event without a value that selects `relays` only.
    pub fn for_relays(kind: EventKind, interval: Range<Time>, relays: Range<u32>) -> Self {
        Self { kind, interval, relays, devices: 0..0, value: 0.0 }
    }

    /// Returns an event without a value that selects `devices` only.
    pub fn for_devices(kind: EventKind, interval: Range<Time>, devices: Range<u32>) -> Self {
        Self { kind, interval, relays: 0..0, devices, value: 0.0 }
    }
}

#[derive(Debug, Clone, PartialEq, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EventTable {
    pub(super) kind: EventKind,
    #[serde(default)]
    start_s: f64,
    end_s: Option<f64>,
    relay_range: Option<Vec<u32>>,
    device_range: Option<Vec<u32>>,
    value: Option<f64>,
}

impl EventTable {
    pub(super) fn validate(&self, workload: &Workload) -> Result<(), WorkloadError> {
        let (targets, value_range) = self.kind.get_arguments();
        let given = (self.relay_range.is_some(), self.device_range.is_some());
        let (has_expected_ranges, expected) = match targets {
            Targets::None => (given == (false, false), "neither relay_range nor device_range"),
            Targets::Relays => (given == (true, false), "relay_range and no device_range"),
            Targets::Devices => (given == (false, true), "device_range and no relay_range"),
            Targets::RelaysOrDevices => (given != (false, false), "relay_range, device_range or both"),
        };
        let reject = |expected| Err(WorkloadError::Invalid(format!("this kind takes {expected}")));
        match (self.value, value_range) {
            _ if !has_expected_ranges => reject(expected),
            (Some(value), _) if self.kind == EventKind::ReplaceValidators && value.fract() != 0.0 => {
                reject("an integer value")
            }
            (Some(value), Some(range)) => check_range("value", value, range),
            (Some(_), None) => reject("no value"),
            (None, Some(_)) => reject("a value"),
            (None, None) => Ok(()),
        }?;
        check_range("start_s", self.start_s, 0.0..self.end_s.unwrap_or(workload.duration_s + workload.drain_s))?;
        check_index_range("relay_range", self.relay_range.as_deref(), workload.relay_count)?;
        check_index_range("device_range", self.device_range.as_deref(), workload.device_count)
    }

    pub(super) fn to_event(&self, drain_end: Time) -> Event {
        let to_range = |bounds: &Option<Vec<u32>>| bounds.as_ref().map_or(0..0, |bounds| bounds[0]..bounds[1]);
        let is_claim_event = matches!(self.kind, EventKind::ForgeClaims | EventKind::DuplicateClaims);
        // In the settle stage, claim events stay in force and all others end.
        let last_end = if is_claim_event { Time::MAX } else { drain_end };
        let end = self.end_s.map(Time::from_seconds).filter(|end| *end < drain_end).unwrap_or(last_end);
        Event {
            kind: self.kind,
            interval: Time::from_seconds(self.start_s).min(end)..end,
            relays: to_range(&self.relay_range),
            devices: to_range(&self.device_range),
            value: self.value.unwrap_or_default(),
        }
    }
}

fn check_index_range(key: &str, bounds: Option<&[u32]>, count: u32) -> Result<(), WorkloadError> {
    match bounds {
        None => Ok(()),
        Some(&[start, end]) if start < end && end <= count => Ok(()),
        Some(bounds) => Err(WorkloadError::Invalid(format!(
            "{key} is {bounds:?}, expected [start, end] with start < end <= {count}"
        ))),
    }
}
