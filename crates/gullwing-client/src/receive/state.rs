//! What the polls and subscriptions of one client share in memory.

use std::collections::BTreeMap;

use gullwing_protocol::time::Timestamp;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::address::AddressId;
use super::delivery_queue::DeliveryQueue;
use super::key_cache::KeyCache;
use super::listings::Listings;
use super::poll_gate::PollGate;

#[derive(Default)]
pub(crate) struct ReceiveState {
    pub(super) poll_gate: PollGate,
    pub(super) key_cache: KeyCache,
    /// When a round last asked other guards for a newer directory.
    pub(super) directories_compared_at: Mutex<Option<Timestamp>>,
    pub(super) listings: Listings,
    pub(super) deliveries: DeliveryQueue,
    /// Each has a receiver for every deferred visit that is running for its address.
    pub(super) running_visits: Mutex<BTreeMap<AddressId, watch::Sender<()>>>,
}
