//! The lies that a workload requires of one relay process.

use std::path::PathBuf;
use std::sync::Arc;

use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_relay::RelayInputs;
use gullwing_relay::store::{Store, StoreError, list_stored_receipts};

use super::byzantine_responses::ByzantineStrategy;
use super::dishonest_replication::run_dishonest_replication;
use super::dishonest_store::{DishonestStore, StoreFaults};
use crate::emulation::Emulator;
use crate::machine::open_state_directory;
use crate::plan::Defect;
use crate::time::Time;
use crate::timeline::Endpoint;
use crate::workload::EventKind::{
    self, BlockRepair, CorruptReads, DiscardWrites, DropForwarding, DuplicateClaims, ForgeClaims,
};

pub(super) struct RelayFaults {
    pub(super) emulator: Arc<Emulator>,
    pub(super) relay: u32,
    pub(super) run_directory: PathBuf,
}

impl RelayFaults {
    /// Leaves `inputs` unchanged if the relay never blocks repairs.
    pub(super) fn wrap_replication(&self, inputs: &mut RelayInputs) {
        let (emulator, endpoint) = (Arc::clone(&self.emulator), Endpoint::Relay(self.relay));
        if emulator.timeline.has_event(endpoint, &[BlockRepair], &(Time::ZERO..Time::MAX)) {
            let get_strategy =
                move || emulator.is_active(endpoint, BlockRepair).then_some(ByzantineStrategy::BlockRepair);
            inputs.run_replication =
                Box::new(move |context| Box::pin(run_dishonest_replication(context, get_strategy.clone())));
        }
    }

    /// Leaves `inputs` unchanged if the relay always forwards.
    pub(super) fn wrap_forwarding(&self, inputs: &mut RelayInputs) {
        let (emulator, endpoint) = (Arc::clone(&self.emulator), Endpoint::Relay(self.relay));
        if emulator.timeline.has_event(endpoint, &[DropForwarding], &(Time::ZERO..Time::MAX)) {
            inputs.is_forwarding = Arc::new(move || !emulator.is_active(endpoint, DropForwarding));
        }
    }

    /// Returns `store` unchanged if the relay is honest throughout the run.
    pub(super) fn wrap_store(self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        let kinds = [DiscardWrites, CorruptReads, ForgeClaims, DuplicateClaims];
        let has_event = self.emulator.timeline.has_event(Endpoint::Relay(self.relay), &kinds, &(Time::ZERO..Time::MAX));
        if !has_event && self.emulator.plan.defect.is_none() {
            return store;
        }
        Arc::new(DishonestStore::new(store, Box::new(self)))
    }
}

impl StoreFaults for RelayFaults {
    fn is_active(&self, kind: EventKind) -> bool {
        self.emulator.is_active(Endpoint::Relay(self.relay), kind)
    }

    fn has_defect(&self, defect: Defect) -> bool {
        self.emulator.plan.defect == Some(defect)
    }

    /// Reads the files of the next relay in the range of each active `duplicate_claims` event.
    fn copy_receipts(&self) -> Result<Vec<ReceiptRecord>, StoreError> {
        let Emulator { timeline, layout, clock, .. } = &*self.emulator;
        let mut receipts = Vec::new();
        for event in timeline.list_active_events(Endpoint::Relay(self.relay), DuplicateClaims, clock.now()) {
            let next_relay = if self.relay + 1 < event.relays.end { self.relay + 1 } else { event.relays.start };
            for node in layout.nodes.iter().filter(|node| node.role.to_endpoint() == Endpoint::Relay(next_relay)) {
                receipts.extend(list_stored_receipts(&open_state_directory(&self.run_directory, node.role)?)?);
            }
        }
        Ok(receipts)
    }
}
