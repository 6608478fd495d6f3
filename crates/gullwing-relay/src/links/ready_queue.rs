//! The links that can make progress, so that one task serves thousands without polling them all.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;

use super::LinkId;

#[derive(Default)]
pub(super) struct ReadyQueue {
    /// In order of readiness, each at most once.
    links: Mutex<VecDeque<Arc<LinkWaker>>>,
    pub(super) task: AtomicWaker,
}

struct LinkWaker {
    id: LinkId,
    is_queued: AtomicBool,
    queue: Weak<ReadyQueue>,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel)
            && let Some(queue) = self.queue.upgrade()
        {
            queue.links.lock().push_back(self);
            queue.task.wake();
        }
    }
}

impl ReadyQueue {
    /// Returns a waker that queues link `id` and wakes the registered task.
    pub(super) fn create_waker(self: &Arc<Self>, id: LinkId) -> Waker {
        Arc::new(LinkWaker { id, is_queued: AtomicBool::new(false), queue: Arc::downgrade(self) }).into()
    }

    pub(super) fn len(&self) -> usize {
        self.links.lock().len()
    }

    pub(super) fn pop_link(&self) -> Option<LinkId> {
        let link = self.links.lock().pop_front()?;
        link.is_queued.swap(false, Ordering::AcqRel);
        Some(link.id)
    }
}
