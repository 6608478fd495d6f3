//! Bounds the incoming links of a server, so that unregistered peers cannot displace a registered node.

use std::collections::{BTreeMap, VecDeque};

use gullwing_protocol::signature::NodeId;
use tokio::task::{AbortHandle, JoinSet};

const MAX_LINKS_PER_NODE: usize = 4;

/// One task per link. Each registered node is a group, and all other peers share one, because anyone can generate
/// an identity. A new link beyond its group's limit closes the oldest of that group. Dropping this closes every link.
pub struct LinkTasks {
    tasks: JoinSet<()>,
    groups: BTreeMap<Option<NodeId>, VecDeque<AbortHandle>>,
    max_unregistered_count: usize,
}

impl LinkTasks {
    /// Returns an empty set that keeps at most `max_unregistered_count` links of unregistered peers.
    pub fn new(max_unregistered_count: usize) -> Self {
        Self { tasks: JoinSet::new(), groups: BTreeMap::new(), max_unregistered_count }
    }

    /// Runs `task`, which serves a link of `registered_node`, or of an unregistered peer if that is `None`.
    pub fn spawn_task(&mut self, registered_node: Option<NodeId>, task: impl Future<Output = ()> + Send + 'static) {
        if self.groups.len() > 2 * self.tasks.len() {
            self.groups.retain(|_, group| !group.iter().all(AbortHandle::is_finished));
        }
        let group = self.groups.entry(registered_node).or_default();
        group.retain(|task| !task.is_finished());
        if group.len() >= registered_node.map_or(self.max_unregistered_count, |_| MAX_LINKS_PER_NODE) {
            group.pop_front().inspect(AbortHandle::abort);
        }
        group.push_back(self.tasks.spawn(task));
    }

    /// Waits for a link to close and frees its task. Returns `None` if there is no link. Cancel-safe.
    pub async fn join_next(&mut self) -> Option<()> {
        self.tasks.join_next().await.map(drop)
    }

    /// Returns the number of links that have not been joined.
    pub fn count_links(&self) -> usize {
        self.tasks.len()
    }
}
