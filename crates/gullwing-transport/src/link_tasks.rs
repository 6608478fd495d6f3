//! Bounds the incoming links of a server, so that unregistered peers cannot displace a registered node.

use std::collections::{BTreeMap, VecDeque};

use gullwing_protocol::signature::NodeId;
use tokio::task::{AbortHandle, JoinSet};

const MAX_LINKS_PER_NODE: usize = 4;
/// The links that registered nodes leave to other peers, such as an operator's commands.
const MIN_UNREGISTERED_COUNT: usize = 16;

/// One task per link. Each registered node is a group, and all other peers share one, because anyone can generate
/// an identity. A new link beyond its group's limit closes the oldest of that group. Dropping this closes every link.
pub struct LinkTasks {
    tasks: JoinSet<()>,
    groups: BTreeMap<Option<NodeId>, VecDeque<AbortHandle>>,
    max_unregistered_count: usize,
    max_total_count: usize,
    has_refused_node: bool,
}

impl LinkTasks {
    /// Returns an empty set that keeps at most `max_unregistered_count` links of unregistered peers, and fewer if the
    /// links of registered nodes would otherwise exceed `max_total_count`.
    pub fn new(max_unregistered_count: usize, max_total_count: usize) -> Self {
        Self {
            tasks: JoinSet::new(),
            groups: BTreeMap::new(),
            max_unregistered_count,
            max_total_count,
            has_refused_node: false,
        }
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
        if self.tasks.len() + MIN_UNREGISTERED_COUNT > self.max_total_count {
            self.close_excess_links(registered_node);
        }
    }

    /// Restores `max_total_count` after the group of `newest_peer` has gained a link.
    fn close_excess_links(&mut self, newest_peer: Option<NodeId>) {
        self.groups.values_mut().for_each(|group| group.retain(|task| !task.is_finished()));
        let registered_groups = self.groups.iter().filter(|(node, _)| node.is_some());
        let registered_count: usize = registered_groups.map(|(_, group)| group.len()).sum();
        let free_count = self.max_total_count.saturating_sub(registered_count);
        let is_node_refused = newest_peer.is_some() && free_count < MIN_UNREGISTERED_COUNT;
        if is_node_refused && !std::mem::replace(&mut self.has_refused_node, true) {
            tracing::warn!(registered_count, "closing links of registered nodes: raise the limit on open files");
        }
        let group = self.groups.entry(newest_peer.filter(|_| is_node_refused)).or_default();
        if is_node_refused || group.len() > free_count {
            group.pop_front().inspect(AbortHandle::abort);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn registered_nodes_displace_all_but_the_minimum_of_other_links() {
        let mut tasks = LinkTasks::new(512, 100);
        let mut add_links = |nodes: Vec<Option<NodeId>>| {
            nodes.into_iter().for_each(|node| tasks.spawn_task(node, std::future::pending()));
            (tasks.groups.values().map(VecDeque::len).sum::<usize>(), tasks.groups[&None].len())
        };
        let list_nodes = |bytes: std::ops::Range<u8>| bytes.map(|byte| Some(NodeId([byte; 32]))).collect();
        assert_eq!(add_links(vec![None; 200]), (100, 100));
        assert_eq!(add_links(list_nodes(0..60)), (100, 40));
        assert_eq!(add_links(vec![None; 200]), (100, 40));
        assert_eq!(add_links(list_nodes(60..200)), (100, MIN_UNREGISTERED_COUNT));
    }
}
