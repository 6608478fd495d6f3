//! The single task that handles every cell.
//!
//! Each iteration takes all the input that has arrived. An idle relay therefore answers at once, and a busy one
//! batches its signature verification, commits and link writes.

mod dispatch;
mod timer;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt as _, StreamExt as _};
use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::Cell;
use tokio::sync::{mpsc, watch};
use tokio::task::coop::unconstrained;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::timer::LoopTimer;
use crate::context::RelayContext;
use crate::cpu_priority::{CpuPriority, PrioritySetter};
use crate::guard::Guard;
use crate::links::{LinkEvent, TICK_INTERVAL};
use crate::mailbox::MailboxService;
use crate::middle::Middle;
use crate::pacer::{InputCounts, Pacer};
use crate::request_queue::{RequestQueue, SealedRequest};

/// The queueing delays after which a request is refused. A refused poll costs its client less than a refused put.
const MAX_SEND_DELAY: Duration = Duration::from_secs(2);
const MAX_RECEIVE_DELAY: Duration = Duration::from_secs(1);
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
    pub(crate) shutdown: CancellationToken,
}

/// Input from the relay's other tasks.
enum TaskEvent {
    Directory(Arc<DirectoryView>),
    Replication((RelayIndex, Bytes)),
    Shutdown,
}

/// Dispatches cells to the relay's roles.
pub(crate) struct EventLoop {
    context: RelayContext,
    /// Polls only the sources that have woken it. They are rare, so their state is not in the CPU's caches.
    task_events: SelectAll<BoxStream<'static, TaskEvent>>,
    to_replication: mpsc::Sender<(NodeId, Bytes)>,
    is_stopping: bool,
    guard: Guard,
    middle: Middle,
    mailboxes: MailboxService,
    /// Requests on senders' circuits. They have their own queue, so polls cannot starve them.
    send_requests: RequestQueue,
    receive_requests: RequestQueue,
    /// Empty between batches, and kept for its allocation.
    storage_requests: Vec<SealedRequest>,
    idle_tick_interval: Duration,
    /// Whether the relay was a guard and middle for recipients at the last tick. It then stores no epoch that accepts
    /// puts, so a sender's request is a validator's probe.
    forwards_polls: bool,
    priority: CpuPriority,
    set_priority: PrioritySetter,
}

impl EventLoop {
    pub(crate) fn new(
        mut context: RelayContext,
        sources: EventSources,
        mailboxes: MailboxService,
        set_priority: PrioritySetter,
    ) -> Self {
        let epoch_duration = context.directory.parameters().calendar.epoch_duration();
        let EventSources { directory, to_replication, mut from_replication, shutdown } = sources;
        let directories = stream::unfold(directory, |mut directory| async {
            directory.changed().await.ok()?;
            let view = Arc::clone(&directory.borrow_and_update());
            Some((TaskEvent::Directory(view), directory))
        });
        Self {
            task_events: stream::select_all([
                directories.boxed(),
                stream::poll_fn(move |task| from_replication.poll_recv(task)).map(TaskEvent::Replication).boxed(),
                shutdown.cancelled_owned().map(|()| TaskEvent::Shutdown).into_stream().boxed(),
            ]),
            idle_tick_interval: MAX_IDLE_TICK_INTERVAL.min(epoch_duration / MIN_TICKS_PER_EPOCH).max(TICK_INTERVAL),
            middle: Middle::new(context.directory.parameters().coding, &mut context.rng),
            context,
            to_replication,
            is_stopping: false,
            forwards_polls: false,
            priority: CpuPriority::Normal,
            set_priority,
            storage_requests: Vec::new(),
            guard: Guard::default(),
            mailboxes,
            send_requests: RequestQueue::new(MAX_SEND_DELAY),
            receive_requests: RequestQueue::new(MAX_RECEIVE_DELAY),
        }
    }

    /// Serves until the shutdown, then answers the requests whose writes have started.
    pub(crate) async fn run(mut self, mut pacer: Option<Pacer>) {
        let mut timer = LoopTimer::new();
        let mut events = Vec::new();
        loop {
            if self.has_backlog() {
                // Lets the other tasks run, and the runtime poll the sockets.
                tokio::task::yield_now().await;
            }
            // The sources have their own limits, so Tokio's budget does not apply.
            unconstrained(poll_fn(|task| self.poll_input(task, &mut timer, &mut events))).await;
            if self.is_stopping {
                break;
            }
            self.run_iteration(&mut events, pacer.as_mut());
            // The tick follows the input, so that a response that has arrived does not count as silence.
            if timer.start_tick_if_due(self.get_max_tick_interval(), self.context.now) {
                self.handle_tick();
            }
            let pause = pacer.as_ref().filter(|_| !self.has_backlog()).and_then(|pacer| {
                let time = pacer.get_next_iteration_time(self.context.now, Instant::now())?;
                Some((pacer.sleep_thread, time.max(self.mailboxes.get_next_put_time())))
            });
            if pause.is_some() {
                // The responses of a commit that ends at once share their packets with the iteration's other cells.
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

    /// Appends the input of the links to `events`, and applies that of the other sources. Ready if there was any, or if
    /// a deadline has passed. The timer is set only before a wait.
    fn poll_input(&mut self, task: &mut Context<'_>, timer: &mut LoopTimer, events: &mut Vec<LinkEvent>) -> Poll<()> {
        let mut has_input = false;
        while let Poll::Ready(Some(event)) = self.task_events.poll_next_unpin(task) {
            has_input = true;
            match event {
                TaskEvent::Directory(directory) => {
                    self.context.links.forget_former_addresses(&self.context.directory, &directory);
                    self.context.directory = directory;
                }
                TaskEvent::Replication(message) => self.send_peer_cell(message),
                TaskEvent::Shutdown => self.is_stopping = true,
            }
        }
        if self.mailboxes.is_committing() {
            let commit = pin!(self.mailboxes.wait_for_commit()).poll(task);
            has_input |= commit.map(|responses| self.mailboxes.finish_commit(&mut self.context, responses)).is_ready();
        }
        has_input |= self.context.links.poll_events(task, &self.context.directory, events).is_ready();
        if has_input || self.has_backlog() {
            return Poll::Ready(());
        }
        let deadlines = [
            self.middle.get_flush_deadline(),
            self.mailboxes.get_response_deadline(),
            self.context.links.get_flush_deadline(),
        ];
        timer.poll_wake_up(task, self.get_max_tick_interval(), deadlines.into_iter().flatten().min())
    }

    fn get_max_tick_interval(&self) -> Duration {
        let interval = self.context.links.get_tick_interval().unwrap_or(self.idle_tick_interval);
        if self.context.admission.needs_ticks() { interval.min(TICK_INTERVAL) } else { interval }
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
        has_send_request
    }

    fn run_iteration(&mut self, events: &mut Vec<LinkEvent>, pacer: Option<&mut Pacer>) {
        let (input, now) = (count_input(events), Instant::now());
        let is_forwarding = events.iter().any(may_be_forwarded);
        let has_send_request = self.handle_batch(now, events);
        let carries_sends = (has_send_request && !self.forwards_polls) || self.context.links.is_forwarding_sends();
        if let Some(pacer) = pacer {
            pacer.record_input(input, carries_sends, now, || self.context.links.get_round_trip_time());
            if is_forwarding {
                pacer.record_forwarding(now);
            }
            self.context.links.set_deferral_interval(pacer.get_deferral_interval(now));
        }
    }

    async fn stop(self) {
        let Self { mut context, mut mailboxes, task_events, to_replication, .. } = self;
        drop((task_events, to_replication));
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

    fn handle_tick(&mut self) {
        let now = Instant::now();
        let RelayContext { id, directory, clock, links, status_source, admission, .. } = &mut self.context;
        links.handle_tick(directory, Duration::from_millis(admission.get_queueing_delay_ms().into()), now);
        if let Some(entry) = directory.find_relay(id) {
            let phase = directory.parameters().calendar.get_forwarding_phase(clock.now());
            self.forwards_polls = entry.class == OperatorClass { phase, direction: Direction::Receive };
            let priority = CpuPriority::for_class(entry.class, &directory.parameters().calendar, clock.now());
            if std::mem::replace(&mut self.priority, priority) != priority {
                (self.set_priority)(priority);
            }
            links.set_class(entry.class, &directory.parameters().calendar, clock.now());
            links.warm_up_links(entry, directory, clock.now());
            links.monitor_next_hops(entry, directory, clock.now());
            if let Some(relay) = admission.start_storage_probe(entry, directory, clock.now(), links.get_network_delay())
            {
                // A refusal means that the relay is known to be unreachable, so the probe times out.
                links.send_request(&relay.node, Cell::StatusRequest).ok();
            }
            status_source.set_silent_relays(links.list_silent_relays(entry, directory, clock.now()));
        }
        self.mailboxes.push_hints(&mut self.context);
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

/// Returns whether `event` can be a request to a guard or middle.
fn may_be_forwarded(event: &LinkEvent) -> bool {
    matches!(event, LinkEvent::Received(..) | LinkEvent::Datagram(_, Cell::ToMiddle { .. }, _))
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
