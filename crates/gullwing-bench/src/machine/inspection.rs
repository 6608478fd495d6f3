//! Reads what the relays of one machine hold from their files, without asking them.

use std::io;
use std::path::Path;
use std::time::Instant;

use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_relay::store::list_stored_receipts;
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::STATE_DIRECTORY_NAME;

use super::MachineState;
use super::supervisor::{NodeState, get_node_state};
use crate::checker::HeldReceipts;
use crate::history::Inventory;
use crate::plan::NodeRole;
use crate::time::Time;

/// Opens the directory of everything that the node with `role` has written.
pub fn open_state_directory(run_directory: &Path, role: NodeRole) -> io::Result<SystemDisk> {
    SystemDisk::open(&run_directory.join(role.format_name()).join(STATE_DIRECTORY_NAME)).map_err(io::Error::other)
}

impl MachineState {
    /// Lists the fragments of each relay that runs in the last instant of the drain. Blocks the thread.
    pub fn list_inventories(&self) -> anyhow::Result<Vec<Inventory>> {
        let last_time = Time(self.emulator.plan.workload.get_drain_end().0 - 1);
        let mut inventories = Vec::new();
        for (node, _) in &self.nodes {
            if let Some(instance) = node.role.to_relay()
                && get_node_state(&self.emulator.timeline, node.role, last_time) == NodeState::Running
            {
                inventories
                    .push(Inventory::read(instance.index, &open_state_directory(&self.run_directory, node.role)?)?);
            }
        }
        Ok(inventories)
    }

    /// Reads each relay's stored receipts. Blocks the thread.
    pub fn read_receipts(&self) -> anyhow::Result<Vec<(NodeId, Vec<ReceiptRecord>)>> {
        let mut lists = Vec::new();
        for (&relay, &instance) in &self.assignment.access.relays {
            let role = NodeRole::Relay(instance);
            if self.nodes.iter().any(|(node, _)| node.role == role) {
                lists.push((relay, list_stored_receipts(&open_state_directory(&self.run_directory, role)?)?));
            }
        }
        Ok(lists)
    }

    /// Lists each relay's receipts for `key_id` that have the recipient's preimage and signature. Blocks the thread.
    pub fn list_receipts(&self, key_id: IssuerKeyId) -> anyhow::Result<Vec<HeldReceipts>> {
        // Relays remove receipts at settlement, which can come before verification ends, so every file is read first.
        let (start, lists) = (Instant::now(), self.read_receipts()?);
        let read_duration = start.elapsed();
        let receipts = lists.into_iter().map(|(relay, records)| HeldReceipts::verify(records, relay, key_id)).collect();
        tracing::debug!(?read_duration, total_duration = ?start.elapsed(), "verified the relays' receipts");
        Ok(receipts)
    }
}
