//! What the polls and subscriptions of one client share in memory.

use super::delivery_queue::DeliveryQueue;
use super::key_cache::KeyCache;
use super::poll_gate::PollGate;

#[derive(Default)]
pub(crate) struct ReceiveState {
    pub(super) poll_gate: PollGate,
    pub(super) key_cache: KeyCache,
    pub(super) deliveries: DeliveryQueue,
}
