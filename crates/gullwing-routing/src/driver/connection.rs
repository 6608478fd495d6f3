//! Opens one guard link, as a datagram session or over TCP.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt as _, StreamExt as _};
use gullwing_protocol::directory::{Direction, NodeDescriptor};
use gullwing_transport::cell::Cell;
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{DatagramLink, FrameStream, Link, LinkProtocol, LossMonitor, SessionOptions};
use tokio::time::{Instant, sleep, timeout};

use super::shared::Shared;
use crate::guard_link::LinkPlan;
use crate::link_table::OVERLOAD_BACKOFF_FACTOR;
use crate::transport::Transport;

/// A guard whose host has accepted the fallback dial gets the dial's duration divided by this to respond to the hello.
/// An overloaded guard would otherwise do both handshakes.
const HELLO_GRACE_DIVISOR: u32 = 2;
/// A connection waits for its own duration divided by this for that of a preferred guard. Otherwise the order of the
/// sample would not decide between two guards that were dialed together.
const PREFERENCE_DELAY_DIVISOR: u32 = 16;

/// A link whose handshake is complete, or was replaced by a ticket.
struct Connection {
    link: Link,
    round_trip_time: Duration,
    /// `None` over TCP.
    loss: Option<LossMonitor>,
    is_resumed: bool,
}

/// The reason that a hello opened no session.
enum HelloFailure {
    Unsupported,
    Undelivered,
}

pub(super) struct Dialer<'a> {
    pub shared: &'a Shared,
    pub plan: LinkPlan,
    pub node: &'a NodeDescriptor,
}

impl Dialer<'_> {
    /// Connects to the guard and reads its greeting, unless `ticket` resumes a session.
    pub async fn open_link(self, ticket: Option<Ticket>) -> io::Result<Link> {
        let lookup_started_at = Instant::now();
        if ticket.is_none() {
            self.shared.network.prefetch_address(&self.node.address).await?;
        }
        let started_at = Instant::now();
        let Connection { mut link, round_trip_time, loss, is_resumed } =
            self.connect_to_guard(ticket, started_at - lookup_started_at).await?;
        if is_resumed {
            self.shared.update_context(|context| {
                if let Some(link) = context.links.get_link_mut(self.plan.id) {
                    link.record_handshake(round_trip_time, loss);
                    link.record_resumption(context.now);
                }
                context.has_changed = true;
            });
            return Ok(link);
        }
        self.shared.update_context(|context| {
            context.links.transports.record_step(round_trip_time, context.now);
            if let Some(link) = context.links.get_link_mut(self.plan.id) {
                link.record_handshake(round_trip_time, loss);
            }
        });
        let greeting = read_cell(&mut link.stream).await?;
        let received_at = self.shared.update_context(|context| context.get_clock_reading());
        if self.keeps_other_dials() {
            self.wait_for_preferred_guard(started_at).await;
        }
        self.shared.update_state(|state| {
            state.handle_cell(self.plan.id, greeting, received_at);
            state.context.links.close_if_unlisted(self.plan.id, state.context.now);
            state.context.handle_open(&self.plan);
        });
        Ok(link)
    }

    fn keeps_other_dials(&self) -> bool {
        self.plan.set.get_dial_count() > 1
    }

    /// Gives a preferred guard that is still connecting slightly more time than this one took.
    async fn wait_for_preferred_guard(&self, started_at: Instant) {
        if self.shared.update_context(|context| context.has_preferred_link(&self.plan)) {
            sleep(started_at.elapsed() / PREFERENCE_DELAY_DIVISOR).await;
        }
    }

    async fn connect_to_guard(&self, ticket: Option<Ticket>, lookup_duration: Duration) -> io::Result<Connection> {
        let LinkPlan { id, transport, has_backoff, .. } = self.plan;
        let hello_timeout =
            self.shared.update_context(|context| context.links.handle_task_start(id, lookup_duration, context.now));
        if transport == Transport::Tcp {
            return self.connect_tcp(false).await;
        }
        let hello_timeout = hello_timeout * if has_backoff { OVERLOAD_BACKOFF_FACTOR } else { 1 };
        let dial_delay = if transport == Transport::Datagrams { hello_timeout } else { Duration::ZERO };
        let mut session = pin!(self.connect_datagrams(hello_timeout, ticket).fuse());
        let has_sent_hello = match timeout(dial_delay, &mut session).await {
            Ok(Ok(result)) => return result,
            Ok(Err(HelloFailure::Unsupported)) => false,
            Ok(Err(HelloFailure::Undelivered)) | Err(_) => true,
        };
        tokio::select! {
            biased;
            Ok(result) = session => result,
            result = self.connect_tcp(has_sent_hello) => result,
        }
    }

    /// Returns the session, or the guard's refusal.
    async fn connect_datagrams(
        &self,
        hello_timeout: Duration,
        ticket: Option<Ticket>,
    ) -> Result<io::Result<Connection>, HelloFailure> {
        // Polls are many, and no user waits for most. An overloaded guard needs no further packets.
        let is_redundant = self.plan.set.class.direction == Direction::Send && !self.plan.follows_refusal;
        let options = SessionOptions { hello_timeout, is_redundant };
        let result = self.shared.network.connect_datagrams(self.node, options, ticket).await;
        match result.as_ref().map_err(io::Error::kind) {
            Ok(_) | Err(io::ErrorKind::ResourceBusy) => {}
            Err(io::ErrorKind::Unsupported) => {
                self.shared.update_context(|context| context.links.transports.has_proxy = true);
                return Err(HelloFailure::Unsupported);
            }
            Err(_) => {
                self.shared.update_context(|context| {
                    if let Some(link) = context.links.get_link_mut(self.plan.id) {
                        link.has_failed_hello = self.plan.transport == Transport::Datagrams;
                    }
                    context.has_changed = true;
                });
                return Err(HelloFailure::Undelivered);
            }
        }
        if !result.as_ref().is_ok_and(|session| session.is_resumed) {
            self.shared.update_context(|context| context.links.transports.record_hello_outcome(true));
        }
        Ok(result.map(|DatagramLink { link, round_trip_time, loss, is_resumed, next_ticket }| {
            self.shared.update_context(|context| context.keep_ticket(&self.plan, next_ticket));
            Connection { link, round_trip_time, loss: Some(loss), is_resumed }
        }))
    }

    async fn connect_tcp(&self, has_sent_hello: bool) -> io::Result<Connection> {
        let (NodeDescriptor { id, address, .. }, started_at) = (self.node, Instant::now());
        let isolation_key = self.shared.derive_isolation_key(Some(self.plan.set));
        let handshake = self.shared.network.dial_isolated(*id, address, LinkProtocol::Cells, isolation_key).await?;
        self.shared
            .update_context(|context| context.links.transports.record_step(context.now - started_at, context.now));
        let is_fallback = has_sent_hello && self.plan.transport == Transport::Datagrams;
        if !self.keeps_other_dials() {
            self.wait_for_preferred_guard(started_at).await;
        }
        self.shared.update_context(|context| {
            let cancelled_guards =
                if self.keeps_other_dials() { Vec::new() } else { context.split_sample(&self.plan).1 };
            context.links.handle_dial(self.plan.id, is_fallback, &cancelled_guards, context.now);
            context.has_changed = is_fallback;
        });
        if is_fallback {
            sleep(started_at.elapsed() / HELLO_GRACE_DIVISOR).await;
        }
        if has_sent_hello {
            self.shared.update_context(|context| context.links.transports.record_failure(self.plan.guard));
        }
        let handshake_started_at = Instant::now();
        // An overloaded guard delays hellos too, so its refusal says nothing about the device's network.
        let link = handshake.await?;
        let round_trip_time = handshake_started_at.elapsed();
        if has_sent_hello {
            self.shared.update_context(|context| context.links.transports.record_hello_outcome(false));
        }
        Ok(Connection { link, round_trip_time, loss: None, is_resumed: false })
    }
}

pub(super) async fn read_cell(stream: &mut FrameStream) -> io::Result<Cell> {
    Cell::from_frame(stream.next().await.ok_or(io::ErrorKind::UnexpectedEof)??)
}
