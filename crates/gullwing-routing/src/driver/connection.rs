//! Opens one guard link, as a datagram session or over TCP.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt as _, StreamExt as _};
use gullwing_protocol::directory::{Direction, NodeDescriptor};
use gullwing_transport::cell::Cell;
use gullwing_transport::datagram::Ticket;
use gullwing_transport::late_timer::run_with_timeout;
use gullwing_transport::link::{FrameStream, Link, LinkProtocol, SessionOptions};
use tokio::time::{Instant, sleep};

use super::shared::Shared;
use crate::context::Context;
use crate::guard_link::{LinkPlan, Transport};

/// A guard whose host has accepted the fallback dial gets the dial's duration divided by this to respond to the hello.
/// An overloaded guard would otherwise do both handshakes.
const HELLO_GRACE_DIVISOR: u32 = 2;
/// A connection waits for its own duration divided by this for that of a preferred guard. Otherwise the order of the
/// sample would not decide between two guards that were dialed together.
const PREFERENCE_DELAY_DIVISOR: u32 = 16;

pub(super) struct Dialer<'a> {
    pub shared: &'a Shared,
    pub plan: LinkPlan,
    pub node: &'a NodeDescriptor,
}

impl Dialer<'_> {
    /// Connects to the guard and reads its greeting, unless `ticket` resumes a session.
    pub async fn open_link(self, ticket: Option<Ticket>) -> io::Result<Link> {
        let (lookup_started_at, has_ticket) = (Instant::now(), ticket.is_some());
        if !has_ticket {
            self.shared.network.prefetch_address(&self.node.address).await?;
        }
        let started_at = Instant::now();
        let mut link = self.connect_to_guard(ticket, started_at - lookup_started_at).await?;
        if has_ticket && self.shared.read_context(|context| context.links.is_resuming(self.plan.id)) {
            return Ok(link);
        }
        let mut greeting = read_cell(&mut link.stream).await?;
        let received_at = self.shared.update_context(|context| {
            context.links.record_connection(lookup_started_at, context.now);
            context.get_clock_reading()
        });
        if self.keeps_other_dials() {
            self.wait_for_preferred_guard(started_at).await;
        }
        self.shared.receive_suffix(&self.plan, &mut greeting, true);
        self.shared.update_state(|state| {
            state.handle_cell(self.plan.id, greeting, received_at);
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

    async fn connect_to_guard(&self, ticket: Option<Ticket>, lookup_duration: Duration) -> io::Result<Link> {
        let LinkPlan { id, transport, backoff_factor, .. } = self.plan;
        let hello_timeout =
            self.shared.update_context(|context| context.links.handle_task_start(id, lookup_duration, context.now));
        if transport == Transport::Tcp {
            return self.connect_tcp(false).await;
        }
        let hello_timeout = hello_timeout * backoff_factor;
        let dial_delay = if transport == Transport::Datagrams { hello_timeout } else { Duration::ZERO };
        let mut session = pin!(self.connect_datagrams(hello_timeout, ticket).fuse());
        // A refusal is the guard's response too, so TCP is not tried after it.
        let is_response = |result: &io::Result<Link>| {
            result.as_ref().err().is_none_or(|error| error.kind() == io::ErrorKind::ResourceBusy)
        };
        let has_sent_hello = match run_with_timeout(dial_delay, &mut session).await {
            Some(result) if is_response(&result) => return result,
            Some(Err(error)) => error.kind() != io::ErrorKind::Unsupported,
            _ => true,
        };
        tokio::select! {
            biased;
            Some(result) = session.map(|result| Some(result).filter(is_response)) => result,
            result = self.connect_tcp(has_sent_hello) => result,
        }
    }

    async fn connect_datagrams(&self, hello_timeout: Duration, ticket: Option<Ticket>) -> io::Result<Link> {
        // Polls are many, and no user waits for most. An overloaded guard needs no further packets.
        let is_redundant = self.plan.set.class.direction == Direction::Send && !self.plan.follows_refusal;
        let options = SessionOptions { hello_timeout, is_redundant };
        let result = self.shared.network.connect_datagrams(self.node, options, ticket).await;
        self.shared.update_context(|Context { links, now, has_changed, .. }| {
            let link = links.get_link_mut(self.plan.id).ok_or(io::ErrorKind::ConnectionAborted)?;
            match &result {
                Ok(session) => {
                    link.record_handshake(session.round_trip_time, Some(session.loss.clone()));
                    if session.is_resumed {
                        link.record_resumption(*now);
                        *has_changed = true;
                    } else {
                        links.network.record_step(session.round_trip_time, *now);
                        links.network.may_block_datagrams = false;
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => links.network.may_block_datagrams = false,
                Err(error) if error.kind() == io::ErrorKind::Unsupported => links.network.has_proxy = true,
                Err(_) => (link.has_failed_hello, *has_changed) = (self.plan.transport == Transport::Datagrams, true),
            }
            let session = result?;
            links.keep_ticket(&self.plan, session.next_ticket);
            Ok(session.link)
        })
    }

    async fn connect_tcp(&self, has_sent_hello: bool) -> io::Result<Link> {
        let (NodeDescriptor { id, address, .. }, started_at) = (self.node, Instant::now());
        let isolation_key = self.shared.derive_isolation_key(Some(self.plan.set));
        let handshake = self.shared.network.dial_isolated(*id, address, LinkProtocol::Cells, isolation_key).await?;
        self.shared.update_context(|context| context.links.network.record_step(context.now - started_at, context.now));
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
        let handshake_started_at = Instant::now();
        // An overloaded guard delays hellos too, and the kernel of a stopped one accepts dials. Only a completed
        // handshake therefore says something about datagrams.
        let link = handshake.await?;
        self.shared.update_context(|Context { links, now, .. }| {
            if has_sent_hello {
                links.network.may_block_datagrams = true;
                links.record_session_failure(self.plan.guard);
            }
            links.network.record_step(*now - handshake_started_at, *now);
            if let Some(link) = links.get_link_mut(self.plan.id) {
                link.record_handshake(*now - handshake_started_at, None);
            }
        });
        Ok(link)
    }
}

pub(super) async fn read_cell(stream: &mut FrameStream) -> io::Result<Cell> {
    Cell::from_frame(stream.next().await.ok_or(io::ErrorKind::UnexpectedEof)??)
}
