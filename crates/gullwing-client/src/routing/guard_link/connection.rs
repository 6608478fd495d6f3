//! Opens one guard link, as a datagram session or over TCP.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt as _;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_transport::link::{DatagramLink, Link, LinkProtocol, LossMonitor};
use tokio::time::{Instant, sleep, timeout};

use super::OVERLOAD_BACKOFF_FACTOR;
use super::task::LinkTask;
use super::transport::Transport;

/// A guard whose host has answered the fallback dial gets the dial's duration divided by this to answer the hello.
/// An overloaded guard would otherwise do both handshakes.
const HELLO_GRACE_DIVISOR: u32 = 2;

/// A link whose handshake is complete.
pub(super) struct Connection {
    pub link: Link,
    pub round_trip_time: Duration,
    /// `None` over TCP.
    pub loss: Option<LossMonitor>,
}

/// The reason that a hello opened no session.
enum HelloFailure {
    Unsupported,
    Undelivered,
}

impl LinkTask {
    pub(super) async fn connect_to_guard(&self, node: &NodeDescriptor) -> io::Result<Connection> {
        let hello_timeout = self.core.state.lock().links.record_task_start(self.id);
        if self.transport == Transport::Tcp {
            return self.connect_tcp(node, false).await;
        }
        let hello_timeout = hello_timeout * if self.has_backoff { OVERLOAD_BACKOFF_FACTOR } else { 1 };
        let dial_delay = if self.transport == Transport::Datagrams { hello_timeout } else { Duration::ZERO };
        let mut session = pin!(self.connect_datagrams(node, hello_timeout).fuse());
        let has_sent_hello = match timeout(dial_delay, &mut session).await {
            Ok(Ok(result)) => return result,
            Ok(Err(HelloFailure::Unsupported)) => false,
            Ok(Err(HelloFailure::Undelivered)) | Err(_) => true,
        };
        tokio::select! {
            biased;
            Ok(result) = session => result,
            result = self.connect_tcp(node, has_sent_hello) => result,
        }
    }

    /// Returns the session, or the guard's refusal.
    async fn connect_datagrams(
        &self,
        node: &NodeDescriptor,
        hello_timeout: Duration,
    ) -> Result<io::Result<Connection>, HelloFailure> {
        let result = self.core.network.connect_datagrams(node, hello_timeout).await;
        match result.as_ref().map_err(io::Error::kind) {
            Ok(_) | Err(io::ErrorKind::ResourceBusy) => {}
            Err(io::ErrorKind::Unsupported) => return Err(HelloFailure::Unsupported),
            Err(_) => {
                if let Some(link) = self.core.state.lock().links.get_link_mut(self.id) {
                    link.has_failed_hello = self.transport == Transport::Datagrams;
                }
                self.core.link_changes.send_replace(());
                return Err(HelloFailure::Undelivered);
            }
        }
        self.core.record_hello_outcome(true);
        Ok(result.map(|DatagramLink { link, round_trip_time, loss }| Connection {
            link,
            round_trip_time,
            loss: Some(loss),
        }))
    }

    async fn connect_tcp(&self, node: &NodeDescriptor, has_sent_hello: bool) -> io::Result<Connection> {
        let started_at = Instant::now();
        let handshake = self.core.network.dial(node.id, &node.address, LinkProtocol::Cells).await?;
        let is_fallback = has_sent_hello && self.transport == Transport::Datagrams;
        self.handle_answer(started_at, is_fallback).await;
        if is_fallback {
            sleep(started_at.elapsed() / HELLO_GRACE_DIVISOR).await;
        }
        if has_sent_hello {
            self.core.state.lock().links.transports.record_failure(self.guard);
        }
        let handshake_started_at = Instant::now();
        // An overloaded guard delays hellos too, so its refusal says nothing about the device's network.
        let link = handshake.await?;
        let round_trip_time = handshake_started_at.elapsed();
        if has_sent_hello {
            self.core.record_hello_outcome(false);
        }
        Ok(Connection { link, round_trip_time, loss: None })
    }
}
