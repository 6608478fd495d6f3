//! Counts or prevents the resumption of devices' sessions, so that each kind of connection can be measured.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use async_trait::async_trait;
use futures::stream::BoxStream;
use gullwing_client::Environment;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{DatagramLink, Greeting, Handshake, Link, LinkProtocol, Network, SessionOptions};

#[derive(Default)]
pub(crate) struct ResumptionControl {
    /// Whether every session starts with a handshake.
    pub discards_tickets: AtomicBool,
    /// The sessions that were resumed with a send guard.
    pub resumed_send_count: AtomicU64,
}

impl ResumptionControl {
    /// Returns `environment` with its network under this control.
    pub(crate) fn attach_to(self: &Arc<Self>, environment: Environment) -> Environment {
        let network = Arc::new(ControlledNetwork { network: environment.network, control: Arc::clone(self) });
        Environment { network, ..environment }
    }
}

struct ControlledNetwork {
    network: Arc<dyn Network>,
    control: Arc<ResumptionControl>,
}

#[async_trait]
impl Network for ControlledNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        self.network.dial(peer, address, protocol).await
    }

    async fn connect_datagrams(
        &self,
        peer: &NodeDescriptor,
        options: SessionOptions,
        ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        let ticket = ticket.filter(|_| !self.control.discards_tickets.load(Ordering::Relaxed));
        let session = self.network.connect_datagrams(peer, options, ticket).await?;
        self.control
            .resumed_send_count
            .fetch_add((session.is_resumed && options.is_redundant).into(), Ordering::Relaxed);
        Ok(session)
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
