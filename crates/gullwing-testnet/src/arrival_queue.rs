//! Packets in flight.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::time::{Instant, Sleep, sleep_until};

/// Yields each item at its arrival time. Items with equal times keep their order.
pub struct ArrivalQueue<T> {
    items: VecDeque<(Instant, T)>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<T> Default for ArrivalQueue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), timer: None }
    }
}

impl<T> ArrivalQueue<T> {
    /// Returns whether `item` is the next to arrive, in which case the queue must be polled again.
    pub fn insert_item(&mut self, arrival: Instant, item: T) -> bool {
        let index = self.items.partition_point(|(time, _)| *time <= arrival);
        self.items.insert(index, (arrival, item));
        index == 0
    }

    /// Returns whether no item is in flight.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns the next item that has arrived. An empty queue registers no waker.
    pub fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<T> {
        let Some(&(arrival, _)) = self.items.front() else { return Poll::Pending };
        if arrival > Instant::now() {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(arrival)));
            if timer.deadline() != arrival {
                timer.as_mut().reset(arrival);
            }
            ready!(timer.as_mut().poll(context));
        }
        self.items.pop_front().map_or(Poll::Pending, |(_, item)| Poll::Ready(item))
    }
}
