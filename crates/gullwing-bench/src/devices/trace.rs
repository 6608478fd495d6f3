//! Records the connections and cells of a device's operations, to show where their time went.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_client::Environment;
use gullwing_protocol::directory::{Direction, NodeDescriptor, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::{Cell, ForwardFailure};
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{DatagramLink, Greeting, Handshake, Link, LinkProtocol, Network, SessionOptions};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::Worker;
use crate::phases::{OperationKind, PhaseSample};
use crate::time::Time;

/// An operation that takes longer from its scheduled time is reported.
const MAX_NORMAL_SEND_DURATION: Duration = Duration::from_millis(600);
const MAX_NORMAL_POLL_DURATION: Duration = Duration::from_secs(3);
/// The most events that a device keeps. Later ones are dropped.
const MAX_EVENT_COUNT: usize = 400;
/// The most operations of each kind that one worker reports for one minute of the schedule.
const MAX_REPORTS_PER_MINUTE: u32 = 20;

/// One in this many devices reports its phases. It is prime, so that they are spread over the workers.
const PHASE_SAMPLE_INTERVAL: u32 = 13;

#[derive(Clone, Copy)]
enum LinkEvent {
    Step(&'static str),
    Error(io::ErrorKind),
    Request { middle: RelayIndex, length: usize },
    Response(Result<usize, ForwardFailure>),
    Status { queueing_delay_ms: u16 },
}

impl LinkEvent {
    fn from_frame(frame: &[u8]) -> Self {
        match Cell::decode(frame) {
            Ok(Cell::ToGuard { middle, layer, .. }) => Self::Request { middle, length: layer.len() },
            Ok(Cell::FromGuard { layer, .. }) => Self::Response(layer.map(|layer| layer.len())),
            Ok(Cell::Status { queueing_delay_ms, .. }) => Self::Status { queueing_delay_ms },
            Ok(Cell::StatusRequest) => Self::Step("probe"),
            Ok(_) => Self::Step("directory"),
            Err(error) => Self::Error(error.kind()),
        }
    }

    fn format_text(self) -> String {
        match self {
            Self::Step(name) => name.to_owned(),
            Self::Error(kind) => format!("error {kind:?}"),
            Self::Request { middle, length } => format!("request middle={} length={length}", middle.0),
            Self::Response(Ok(length)) => format!("response length={length}"),
            Self::Response(Err(failure)) => format!("refusal {failure:?}"),
            Self::Status { queueing_delay_ms } => format!("status queueing_delay_ms={queueing_delay_ms}"),
        }
    }
}

#[derive(Default)]
struct TraceState {
    /// Events are recorded while this is positive.
    operation_count: usize,
    events: Vec<(Time, NodeId, LinkEvent)>,
    last_delivery_time: Time,
}

/// The events on one device's links, since it last had no running operation.
pub(super) struct DeviceTrace {
    worker: Arc<Worker>,
    device: u32,
    state: Mutex<TraceState>,
}

impl DeviceTrace {
    /// Starts to observe the network of `environment`, if the run has traces or `device` reports its phases.
    pub(super) fn attach_to(environment: &mut Environment, worker: &Arc<Worker>, device: u32) -> Option<Arc<Self>> {
        let plan = &worker.emulator.plan;
        if (!plan.has_traces || plan.has_sampled_traces) && !device.is_multiple_of(PHASE_SAMPLE_INTERVAL) {
            return None;
        }
        let trace = Arc::new(Self { worker: Arc::clone(worker), device, state: Mutex::default() });
        environment.network =
            Arc::new(TracedNetwork { network: Arc::clone(&environment.network), trace: Arc::clone(&trace) });
        Some(trace)
    }

    pub(super) fn record_delivery(&self) {
        self.state.lock().last_delivery_time = self.worker.emulator.clock.now();
    }

    /// Reports an operation that started at `start` and ends now, if it belongs to a rollover window.
    pub(super) fn record_phases(&self, kind: OperationKind, scheduled_time: Time, start: Time) {
        let Worker { emulator, directions_by_id, records, .. } = &*self.worker;
        let mut windows = emulator.plan.workload.list_rollover_windows();
        if !self.device.is_multiple_of(PHASE_SAMPLE_INTERVAL) || !windows.any(|span| span.contains(&scheduled_time)) {
            return;
        }
        let other_direction = if kind == OperationKind::Send { Direction::Receive } else { Direction::Send };
        let (state, end) = (self.state.lock(), emulator.clock.now());
        let events = state.events.iter().filter(|(_, guard, _)| directions_by_id.get(guard) != Some(&other_direction));
        let find_event = |since: Time, is_match: fn(&LinkEvent) -> bool| {
            events.clone().find(|(time, _, event)| *time >= since && is_match(event)).map(|(time, ..)| *time)
        };
        let request = find_event(start, |event| matches!(event, LinkEvent::Request { .. }));
        let link = find_event(start, |event| matches!(event, LinkEvent::Step("session_open" | "tls_open")));
        let link = request.map_or(end, |request| link.filter(|link| *link <= request).unwrap_or(start));
        let request = request.unwrap_or(end);
        let response = find_event(request, |event| matches!(event, LinkEvent::Response(Ok(_)))).unwrap_or(end);
        let result = if kind == OperationKind::DeliveringPoll { state.last_delivery_time.max(response) } else { end };
        let ends_ms =
            [start, link, request, response, result, end].map(|time| (time - scheduled_time).as_secs_f32() * 1e3);
        records.lock().phase_samples.push(PhaseSample { kind, ends_ms });
    }

    /// Records events until the result is dropped.
    pub(super) fn start_operation(&self, kind: &'static str, scheduled_time: Time) -> TracedOperation<'_> {
        self.state.lock().operation_count += 1;
        TracedOperation { trace: self, kind, scheduled_time, start: self.worker.emulator.clock.now() }
    }

    fn record_event(&self, guard: NodeId, build_event: impl FnOnce() -> LinkEvent) {
        let mut state = self.state.lock();
        if state.operation_count > 0 && state.events.len() < MAX_EVENT_COUNT {
            state.events.push((self.worker.emulator.clock.now(), guard, build_event()));
        }
    }

    fn record_result<T>(&self, guard: NodeId, step: &'static str, result: io::Result<T>) -> io::Result<T> {
        let error_kind = result.as_ref().err().map(io::Error::kind);
        self.record_event(guard, || error_kind.map_or(LinkEvent::Step(step), LinkEvent::Error));
        result
    }

    fn wrap_link(self: &Arc<Self>, guard: NodeId, Link { peer, sink, stream }: Link) -> Link {
        let [writer, reader] = [self; 2].map(Arc::clone);
        let sink = sink.with(move |frame: Bytes| {
            writer.record_event(guard, || LinkEvent::from_frame(&frame));
            std::future::ready(Ok(frame))
        });
        let stream = stream.inspect(move |frame| {
            reader.record_event(guard, || match frame {
                Ok(frame) => LinkEvent::from_frame(frame),
                Err(error) => LinkEvent::Error(error.kind()),
            });
        });
        Link { peer, sink: Box::pin(sink), stream: stream.boxed() }
    }
}

/// A running send or poll. Dropping it reports the operation if it was slow.
pub(super) struct TracedOperation<'a> {
    trace: &'a DeviceTrace,
    kind: &'static str,
    scheduled_time: Time,
    start: Time,
}

impl TracedOperation<'_> {
    fn reserve_report(&self) -> bool {
        let mut counts = self.trace.worker.trace_counts.lock();
        let count = counts.entry((self.kind, self.scheduled_time.as_seconds() as u32 / 60)).or_default();
        *count += 1;
        *count <= MAX_REPORTS_PER_MINUTE
    }

    fn build_row(&self, duration: Duration, events: &[(Time, NodeId, LinkEvent)]) -> Value {
        let events = events.iter().filter(|(time, ..)| *time >= self.start).map(|(time, guard, event)| {
            let guard = self.trace.worker.access.relays.get(guard).map(|relay| relay.index);
            json!([(*time - self.scheduled_time).as_millis() as u64, guard, event.format_text()])
        });
        json!({
            "kind": self.kind,
            "device": self.trace.device,
            "time_s": self.scheduled_time.as_seconds(),
            "lag_ms": (self.start - self.scheduled_time).as_millis() as u64,
            "duration_ms": duration.as_millis() as u64,
            "events": events.collect::<Value>(),
        })
    }
}

impl Drop for TracedOperation<'_> {
    fn drop(&mut self) {
        let DeviceTrace { worker, state, .. } = self.trace;
        let (mut state, duration) = (state.lock(), worker.emulator.clock.now() - self.scheduled_time);
        let max_duration = if self.kind == "send" { MAX_NORMAL_SEND_DURATION } else { MAX_NORMAL_POLL_DURATION };
        if worker.emulator.plan.has_traces && duration > max_duration && self.reserve_report() {
            worker.records.lock().traces.push(self.build_row(duration, &state.events).to_string());
        }
        state.operation_count -= 1;
        if state.operation_count == 0 {
            state.events = Vec::new();
        }
    }
}

struct TracedNetwork {
    network: Arc<dyn Network>,
    trace: Arc<DeviceTrace>,
}

#[async_trait]
impl Network for TracedNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        let trace = Arc::clone(&self.trace);
        trace.record_event(peer, || LinkEvent::Step("tcp_dial"));
        let handshake = trace.record_result(peer, "tcp_connected", self.network.dial(peer, address, protocol).await)?;
        Ok(Box::pin(async move { Ok(trace.wrap_link(peer, trace.record_result(peer, "tls_open", handshake.await)?)) }))
    }

    async fn connect_datagrams(
        &self,
        peer: &NodeDescriptor,
        options: SessionOptions,
        ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        self.trace.record_event(peer.id, || LinkEvent::Step(if ticket.is_some() { "resume" } else { "hello" }));
        let result = self.network.connect_datagrams(peer, options, ticket).await;
        let session = self.trace.record_result(peer.id, "session_open", result)?;
        Ok(DatagramLink { link: self.trace.wrap_link(peer.id, session.link), ..session })
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
