//! The single task that handles every cell.
//!
//! Each iteration takes all the input that has arrived. An idle relay therefore answers at once, and a busy one
//! batches its signature verification, commits and link writes.

mod dispatch;
mod timer;

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt as _;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::signature::NodeId;
use tokio::sync::{mpsc, watch};
use tokio::task::coop::unconstrained;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::timer::{LoopTimer, TimerEvent};
use crate::context::RelayContext;
use crate::directory_server::DirectoryServer;
use crate::guard::Guard;
use crate::links::{LinkEvent, TICK_INTERVAL};
use crate::mailbox::MailboxService;
use crate::middle::Middle;
use crate::pacer::{InputCounts, Pacer};
use crate::request_queue::RequestQueue;

/// The queueing delays after which a request is refused. A refused poll costs its client less than a refused put.
const MAX_SEND_DELAY: Duration = Duration::from_secs(2);
const MAX_RECEIVE_DELAY: Duration = Duration::from_millis(500);
/// The time between ticks while no input arrives and no peer is awaited. Short epochs reduce it, for the warm-up.
const MAX_IDLE_TICK_INTERVAL: Duration = Duration::from_secs(3);
const MIN_TICKS_PER_EPOCH: u32 = 32;
/// How long a stopping relay waits for its last commit and link writes.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// The event loop's ends of its queues to the other tasks.
pub(crate) struct EventSources {
    pub(crate) directory: watch::Receiver<Arc<DirectoryView>>,
    pub(crate) to_replication: mpsc::Sender<(NodeId, Bytes)>,
    pub(crate) from_replication: mpsc::Receiver<(RelayIndex, Bytes)>,
}

/// Dispatches cells to the relay's roles.
pub(crate) struct EventLoop {
    context: RelayContext,
    sources: EventSources,
    guard: Guard,
    middle: Middle,
    mailboxes: MailboxService,
    directory_server: DirectoryServer,
    /// Requests on senders' circuits. They have their own queue, so polls cannot starve them.
    send_requests: RequestQueue,
    receive_requests: RequestQueue,
    idle_tick_interval: Duration,
}

impl EventLoop {
    pub(crate) fn new(mut context: RelayContext, sources: EventSources, mailboxes: MailboxService) -> Self {
        let epoch_duration = context.directory.parameters().calendar.epoch_duration();
        Self {
            idle_tick_interval: MAX_IDLE_TICK_INTERVAL.min(epoch_duration / MIN_TICKS_PER_EPOCH).max(TICK_INTERVAL),
            middle: Middle::new(context.directory.parameters().coding, &mut context.rng),
            context,
            sources,
            guard: Guard::default(),
            mailboxes,
            directory_server: DirectoryServer::new(),
            send_requests: RequestQueue::new(MAX_SEND_DELAY),
            receive_requests: RequestQueue::new(MAX_RECEIVE_DELAY),
        }
    }

    /// Serves until `shutdown`, then answers the requests whose writes have started.
    pub(crate) async fn run(mut self, mut pacer: Option<Pacer>, shutdown: CancellationToken) {
        let mut timer = LoopTimer::new();
        let mut shutdown = std::pin::pin!(shutdown.cancelled());
        let mut events = Vec::new();
        loop {
            let has_backlog = self.has_backlog();
            if has_backlog {
                // Lets the other tasks run, and the runtime poll the sockets.
                tokio::task::yield_now().await;
            }
            let deadlines = [
                self.middle.get_flush_deadline(),
                self.mailboxes.get_response_deadline(),
                self.context.links.get_flush_deadline(),
            ];
            timer.schedule_wake_up(self.get_max_tick_interval(), deadlines.into_iter().flatten().min());
            let mut is_tick_due = false;
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                event = poll_fn(|task| timer.poll_event(task)) => is_tick_due = event == TimerEvent::Tick,
                result = self.mailboxes.wait_for_commit() => self.mailboxes.finish_commit(&mut self.context, result),
                Some(message) = self.sources.from_replication.recv() => self.send_peer_cell(message),
                () = receive_events(&mut self.context, &mut events) => {}
                () = std::future::ready(()), if has_backlog => {}
            }
            self.run_iteration(&mut events, pacer.as_mut());
            // The tick follows the input, so that a response that has arrived does not count as silence.
            if is_tick_due {
                self.handle_tick();
            }
            let pause = pacer.as_ref().filter(|_| !self.has_backlog()).and_then(|pacer| {
                Some((pacer.sleep_thread, pacer.get_next_iteration_time(self.context.now, Instant::now())?))
            });
            if pause.is_some() {
                // The answers of a commit that ends at once share their packets with the iteration's other cells.
                while let Some(responses) = self.mailboxes.wait_for_commit().now_or_never() {
                    self.mailboxes.finish_commit(&mut self.context, responses);
                }
            }
            self.context.links.flush_cells(&self.context.directory, self.context.now);
            if let Some((sleep_thread, time)) = pause {
                // The other tasks run before the pause, and the runtime polls the sockets after it.
                tokio::task::yield_now().await;
                self.context.admission.record_pause(time);
                sleep_thread(time - Instant::now());
                tokio::task::yield_now().await;
            }
        }
        self.stop().await;
    }

    fn get_max_tick_interval(&self) -> Duration {
        self.context.links.get_tick_interval().unwrap_or(self.idle_tick_interval)
    }

    fn has_backlog(&self) -> bool {
        !self.send_requests.is_empty() || !self.receive_requests.is_empty() || self.context.links.has_unread_input()
    }

    /// Handles the `events` that have arrived by `now`, and queues the resulting cells. Each stage runs over the whole
    /// batch. It reads no socket and waits for nothing. Returns whether the batch had a sender's request.
    fn handle_batch(&mut self, now: Instant, events: &mut Vec<LinkEvent>) -> bool {
        self.context.now = now;
        events.drain(..).for_each(|event| self.handle_link_event(event));
        let has_send_request = !self.send_requests.is_empty();
        self.serve_requests();
        while let Ok(message) = self.sources.from_replication.try_recv() {
            self.send_peer_cell(message);
        }
        has_send_request
    }

    fn run_iteration(&mut self, events: &mut Vec<LinkEvent>, pacer: Option<&mut Pacer>) {
        self.refresh_directory();
        if events.is_empty() {
            // Another source that is always ready must not starve the links.
            receive_events(&mut self.context, events).now_or_never();
        }
        let (input, now) = (count_input(events), Instant::now());
        let carries_sends = self.handle_batch(now, events) || self.context.links.is_forwarding_sends();
        if let Some(pacer) = pacer {
            pacer.record_input(input, carries_sends, now, || self.context.links.get_round_trip_time());
            self.context.links.set_deferral_interval(pacer.get_deferral_interval(now));
        }
    }

    async fn stop(self) {
        let Self { mut context, mut mailboxes, sources, .. } = self;
        drop(sources);
        let flush = async {
            mailboxes.flush_writes(&mut context);
            while mailboxes.is_committing() {
                let result = mailboxes.wait_for_commit().await;
                mailboxes.finish_commit(&mut context, result);
            }
            context.links.flush_and_close(&context.directory).await;
        };
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, flush).await.is_err() {
            tracing::debug!(timeout = ?SHUTDOWN_TIMEOUT, "stopped with unsent cells");
        }
    }

    fn refresh_directory(&mut self) {
        if self.sources.directory.has_changed().unwrap_or(false) {
            self.context.directory = Arc::clone(&self.sources.directory.borrow_and_update());
        }
    }

    fn handle_tick(&mut self) {
        let now = Instant::now();
        let RelayContext { id, directory, clock, links, status_source, admission, .. } = &mut self.context;
        links.handle_tick(directory, Duration::from_millis(admission.get_queueing_delay_ms().into()), now);
        if let Some(entry) = directory.find_relay(id) {
            links.set_direction(entry.class.direction);
            links.warm_up_links(entry, directory, clock.now());
            links.monitor_next_hops(entry, directory, clock.now());
            status_source.set_silent_relays(links.list_silent_relays(entry, directory, clock.now()));
        }
        self.remove_expired(now);
    }

    fn remove_expired(&mut self, now: Instant) {
        self.middle.remove_expired(now);
        self.mailboxes.remove_expired(now);
    }

    fn send_peer_cell(&mut self, (index, bytes): (RelayIndex, Bytes)) {
        let RelayContext { directory, links, metrics, .. } = &mut self.context;
        if directory.get_relay(index).is_none_or(|relay| links.send_replication(&relay.node, bytes).is_err()) {
            metrics.dropped_cells.inc();
        }
    }
}

fn count_input(events: &[LinkEvent]) -> InputCounts {
    /// A cell with one compact fragment of 3 of 5. The request of a routine poll is shorter.
    const MIN_FRAGMENT_CELL_LENGTH: usize = 662;
    let is_fragment = |event: &&LinkEvent| match event {
        LinkEvent::Received(_, frame) => frame.len() >= MIN_FRAGMENT_CELL_LENGTH,
        LinkEvent::Datagram(_, _, length) => *length >= MIN_FRAGMENT_CELL_LENGTH,
        _ => false,
    };
    InputCounts { event_count: events.len(), fragment_count: events.iter().filter(is_fragment).count() }
}

/// Waits for the input of the links. They have their own limits, so Tokio's budget does not apply.
fn receive_events(context: &mut RelayContext, events: &mut Vec<LinkEvent>) -> impl Future<Output = ()> {
    unconstrained(poll_fn(|task| context.links.poll_events(task, &context.directory, events)))
}
