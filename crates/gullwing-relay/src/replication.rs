//! Anti-entropy, repair, catch-up and hand-over among the storage relays of each placement group.
//!
//! A relay runs a *round* for each group in which it stores anything. A round asks the group's other relays for
//! digests, fetches the tombstones that this relay lacks, finds the envelopes that lack an index, and rebuilds those that
//! are this relay's to rebuild. A relay only ever changes its own store, so there is no coordinator to trust.

mod abandoned_seals;
mod audit;
mod catch_up;
mod gaps;
mod group_view;
mod helper;
mod hint_table;
mod hints;
mod index_scan;
mod index_selection;
mod maintenance;
mod metrics;
mod node;
mod probe;
mod repair;
mod repair_time;
mod reservations;
mod rollback;
mod round;
mod rpc;
mod scheduler;
mod server;
mod tombstones;
mod turns;
pub mod wire;

use std::sync::Arc;

use bytes::Bytes;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::traffic_budget::TrafficBudget;
use rand::rngs::StdRng;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

pub use self::catch_up::CatchUpStatus;
pub use self::hint_table::{AddressTag, HintTable};
pub use self::metrics::ReplicationMetrics;
pub(crate) use self::repair_time::extend_repair_time;
use crate::store::Store;

/// The inputs of [`run_replication`].
pub struct ReplicationContext {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// The relay's identity key.
    pub identity: SigningKey,
    /// The relay's store.
    pub store: Arc<dyn Store>,
    /// The calendar.
    pub clock: Arc<dyn Clock>,
    /// The source of nonces, samples and timer phases.
    pub rng: StdRng,
    /// The current directory.
    pub directory: watch::Receiver<Arc<DirectoryView>>,
    /// The content of each peer cell, with the authenticated identity of its sender.
    pub inbound: mpsc::Receiver<(NodeId, Bytes)>,
    /// The content of the peer cells to send. They may be dropped.
    pub outbound: mpsc::Sender<(RelayIndex, Bytes)>,
    /// Shared with the relay's links. Requests wait for its repair window.
    pub budget: TrafficBudget,
    /// Tells the mailbox service which fetches it may answer.
    pub catch_up: CatchUpStatus,
    /// Traffic and repair counters.
    pub metrics: ReplicationMetrics,
    /// Starts the hand-over. From then on the caller must refuse puts.
    pub retirement: CancellationToken,
}

/// Maintains the store and replicates its content. Returns when, after `context.retirement` is cancelled, other
/// relays hold everything that this one must hand over, and it has erased its fragments.
pub async fn run_replication(mut context: ReplicationContext) {
    let node = node::Node::new(&mut context);
    node.replica().initialize_repair_times(node.get_directory().timestamp());
    let catch_up = catch_up::CatchUp::new(&node, context.catch_up);
    let scheduler = scheduler::Scheduler::new(&node, context.genesis.directory.timestamp, catch_up);
    tokio::select! {
        biased;
        () = server::serve_peers(&node, context.inbound) => {}
        () = scheduler.run_rounds(context.directory) => {}
        () = node.rpc.send_packets(context.outbound, || node.build_header()) => {}
        () = hints::exchange_hints(&node) => {}
        () = rollback::raise_versions(&node) => {}
        () = maintenance::maintain_store(&node) => {}
    }
    let commit_error = node.store.commit().await.err().map(|error| error.to_string());
    for fault in commit_error.into_iter().chain(node.replica().list_faults()) {
        tracing::warn!(fault, "fragments may remain on the disk; destroy the state directory after `relay claim`");
    }
}
