//! The unfinished handshakes of a listener.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::{FutureExt as _, Stream, StreamExt as _, stream};
use tokio::task::coop::unconstrained;
use tokio::task::{AbortHandle, JoinSet};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory of unfinished handshakes to about 40 MB. A further connection ends the oldest, so
/// stalled handshakes cannot block new ones.
pub(super) const MAX_CONCURRENT_HANDSHAKES: usize = 2048;

/// Runs up to `max_count` of `handshakes` concurrently, and yields the results of those that succeed.
///
/// Each is a task. Within one task, a backlog of connections would spend the runtime's I/O budget on `accept`, and
/// every handshake would be displaced before it had read anything.
pub(super) fn run_handshakes<T: Send + 'static>(
    handshakes: impl Stream<Item: Future<Output = io::Result<T>> + Send + 'static>,
    max_count: usize,
) -> impl Stream<Item = T> {
    // The connections accepted before the unfinished handshakes run again, and the aborted ones close their sockets.
    let batch_length = max_count.div_ceil(2);
    let mut handshakes = Box::pin(handshakes.enumerate().fuse());
    let (mut tasks, mut unfinished) = (JoinSet::new(), BTreeMap::<usize, AbortHandle>::new());
    stream::poll_fn(move |context| {
        for _ in 0..batch_length {
            while let Poll::Ready(Some(result)) = pin!(unconstrained(tasks.join_next())).poll(context) {
                let Ok((index, output)) = result else { continue };
                unfinished.remove(&index);
                if let Ok(Ok(output)) = output {
                    return Poll::Ready(Some(output));
                }
            }
            // A connection in the kernel's backlog is neither served nor refused, so its client would dial again.
            let Some((index, handshake)) = std::task::ready!(unconstrained(handshakes.next()).poll_unpin(context))
            else {
                return if tasks.is_empty() { Poll::Ready(None) } else { Poll::Pending };
            };
            if unfinished.len() >= max_count {
                unfinished.pop_first().inspect(|(_, task)| task.abort());
            }
            let task = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).map(move |output| (index, output));
            unfinished.insert(index, tasks.spawn(task));
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexes of the successful handshakes, of which the first takes a second and the others `delay`.
    async fn list_successes(delay: Option<Duration>) -> Vec<usize> {
        let run_handshake = move |index| async move {
            if let Some(delay) = if index == 0 { Some(Duration::from_secs(1)) } else { delay } {
                tokio::time::sleep(delay).await;
            }
            if index % 10_000 == 0 { Ok(index) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
        };
        let handshakes = stream::iter(0..=10_000).map(run_handshake);
        tokio::spawn(run_handshakes(handshakes, MAX_CONCURRENT_HANDSHAKES).collect()).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn finishes_a_handshake_while_many_short_connections_arrive() {
        assert_eq!(list_successes(None).await, [10_000, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn replaces_the_oldest_of_too_many_unfinished_handshakes() {
        assert_eq!(list_successes(Some(Duration::from_secs(5))).await, [10_000]);
    }
}
