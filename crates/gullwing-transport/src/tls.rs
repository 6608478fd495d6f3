//! Links over TLS 1.3, authenticated by raw Ed25519 public keys (RFC 7250).

mod config;
mod framing;
mod handshakes;
mod last_flight;
mod refusal;
mod version;

use std::io::{self, Write as _};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt as _, StreamExt as _};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::{NodeId, SigningKey};
use rustls::server::Acceptor;
use rustls::sign::CertifiedKey;
use tokio::io::AsyncWriteExt as _;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use self::config::ServerConfigs;
use self::framing::{build_link, encode_length};
use self::handshakes::{MAX_CONCURRENT_HANDSHAKES, run_handshakes};
use self::last_flight::LastFlightBuffer;
use self::version::{MismatchLog, is_mismatch};
use crate::datagram::client_handshake::{connect_to_guard, resume_session};
use crate::datagram::noise::RelayIdentity;
use crate::datagram::{DatagramEndpoint, Ticket};
use crate::descriptor_budget::DescriptorBudget;
use crate::dialer::Dialer;
use crate::link::{DatagramLink, Greeting, Handshake, Link, LinkProtocol, Network, SessionOptions, VersionMismatch};
use crate::socket::{ByteStream, IsolationKey, Sockets};

/// Prevents a busy loop while `accept` fails, as it does at the file descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The production [`Network`].
pub struct TlsNetwork {
    sockets: Arc<dyn Sockets>,
    dialer: Dialer,
    mismatch_log: Arc<MismatchLog>,
    /// For links, and for datagram sessions.
    identity: Option<(Arc<CertifiedKey>, RelayIdentity)>,
    max_handshake_count: usize,
    budget: DescriptorBudget,
}

impl TlsNetwork {
    /// Returns a network that presents no identity and cannot listen.
    pub fn for_client(sockets: Arc<dyn Sockets>) -> Self {
        Self {
            dialer: Dialer::new(Arc::clone(&sockets)),
            sockets,
            mismatch_log: Arc::default(),
            identity: None,
            max_handshake_count: MAX_CONCURRENT_HANDSHAKES,
            budget: DescriptorBudget::new(None),
        }
    }

    /// Returns a network that proves `identity` on incoming and outgoing links.
    pub fn for_node(sockets: Arc<dyn Sockets>, identity: &SigningKey) -> Self {
        let identity = Some((config::build_certified_key(identity), RelayIdentity::new(identity)));
        Self { identity, ..Self::for_client(sockets) }
    }

    /// Lowers the number of unfinished handshakes of each listener to `max_count`, but not below 1.
    #[must_use]
    pub fn with_handshake_limit(self, max_count: usize) -> Self {
        Self { max_handshake_count: max_count.clamp(1, MAX_CONCURRENT_HANDSHAKES), ..self }
    }

    /// Applies `budget` to the handshakes, and reports it to the users of this network.
    #[must_use]
    pub fn with_descriptor_budget(self, budget: DescriptorBudget) -> Self {
        Self { budget, ..self.with_handshake_limit(budget.max_handshake_count) }
    }

    fn prepare_handshake(
        &self,
        stream: Box<dyn ByteStream>,
        peer: NodeId,
        address: &str,
        protocol: LinkProtocol,
    ) -> Handshake {
        let identity = self.identity.as_ref().map(|(key, _)| Arc::clone(key));
        let stream = LastFlightBuffer::new(stream, identity.is_none());
        // A client reports the error to its user, and logs no guard's address.
        let mismatch_log = identity.is_some().then(|| (Arc::clone(&self.mismatch_log), address.to_owned()));
        let decode_error = move |error| match mismatch_log {
            _ if !is_mismatch(&error) => refusal::decode_alert(error),
            Some((log, address)) => log.report_mismatch(&address, protocol),
            None => VersionMismatch(protocol).into(),
        };
        Box::pin(async move {
            let connector = TlsConnector::from(config::build_client_config(identity, peer, protocol));
            let mut stream = match connector.connect(config::SERVER_NAME.into(), stream).into_fallible().await {
                Ok(stream) => stream,
                Err((error, mut stream)) => {
                    // The buffer holds the alert that tells the listener the reason.
                    let _ = stream.shutdown().now_or_never();
                    return Err(decode_error(error));
                }
            };
            stream.get_mut().0.finish_handshake();
            Ok(build_link(Some(peer), stream, protocol.max_response_length(), protocol.max_request_length()))
        })
    }

    fn get_identity(&self) -> io::Result<(Arc<CertifiedKey>, RelayIdentity)> {
        self.identity.clone().ok_or_else(|| io::Error::other("listening requires an identity"))
    }
}

#[async_trait]
impl Network for TlsNetwork {
    fn get_descriptor_budget(&self) -> DescriptorBudget {
        self.budget
    }

    async fn prefetch_address(&self, address: &str) -> io::Result<()> {
        self.dialer.prefetch_address(address).await
    }

    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        let stream = self
            .dialer
            .race_candidates(address, |candidate| async move { self.sockets.connect(&candidate).await })
            .await?;
        Ok(self.prepare_handshake(stream, peer, address, protocol))
    }

    async fn dial_isolated(
        &self,
        peer: NodeId,
        address: &str,
        protocol: LinkProtocol,
        key: IsolationKey,
    ) -> io::Result<Handshake> {
        let connect = |candidate: String| async move { self.sockets.connect_isolated(&candidate, key).await };
        Ok(self.prepare_handshake(self.dialer.race_candidates(address, connect).await?, peer, address, protocol))
    }

    async fn connect_datagrams(
        &self,
        peer: &NodeDescriptor,
        options: SessionOptions,
        ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        // Another of the guard's addresses may still have a route.
        if let Some(ticket) = ticket
            && let Ok(session) = resume_session(&*self.sockets, peer, ticket, options).await
        {
            return Ok(session);
        }
        let connect = |candidate| connect_to_guard(&*self.sockets, peer, candidate, options);
        self.dialer.race_candidates(&peer.address, connect).await
    }

    fn without_identity(&self) -> Option<Arc<dyn Network>> {
        Some(Arc::new(Self::for_client(Arc::clone(&self.sockets))))
    }

    async fn listen(
        &self,
        address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>> {
        let configs = ServerConfigs::new(&self.get_identity()?.0, protocol);
        let acceptor = LinkAcceptor { configs, protocol, greeting, mismatch_log: Arc::clone(&self.mismatch_log) };
        let streams = self.sockets.listen(address).await?.filter_map(|accepted| async {
            if let Err(error) = &accepted {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
            accepted.ok()
        });
        let handshakes = streams.map(move |stream| acceptor.clone().accept_link(stream));
        Ok(run_handshakes(handshakes, self.max_handshake_count).boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<DatagramEndpoint>> {
        let (_, identity) = self.get_identity()?;
        Ok(self.sockets.bind_datagrams(address).await?.map(|socket| DatagramEndpoint::new(socket, identity)))
    }
}

#[derive(Clone)]
struct LinkAcceptor {
    configs: ServerConfigs,
    protocol: LinkProtocol,
    greeting: Option<Greeting>,
    mismatch_log: Arc<MismatchLog>,
}

impl LinkAcceptor {
    async fn accept_link(self, stream: Box<dyn ByteStream>) -> io::Result<Link> {
        let mut handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let is_node = handshake.client_hello().client_cert_types().is_some();
        let mut early_bytes = Vec::new();
        if let Some(build_greeting) = self.greeting.filter(|_| !is_node) {
            let greeting = match build_greeting() {
                Ok(greeting) => greeting,
                Err(congestion) => {
                    handshake.io.write_all(&refusal::encode_alert(congestion)).await?;
                    return Err(congestion.into());
                }
            };
            early_bytes = [&encode_length(&greeting, self.protocol.max_response_length())?, &greeting[..]].concat();
        }
        let config = if is_node { self.configs.for_nodes } else { self.configs.for_clients };
        let mut write_result = Ok(());
        let handshake =
            handshake.into_stream_with(config, |connection| write_result = connection.writer().write_all(&early_bytes));
        write_result?;
        let stream = handshake.await.map_err(|error| match is_mismatch(&error) {
            true => self.mismatch_log.report_mismatch(if is_node { "a node" } else { "a client" }, self.protocol),
            false => error,
        })?;
        let peer = config::get_peer_identity(stream.get_ref().1);
        Ok(build_link(peer, stream, self.protocol.max_request_length(), self.protocol.max_response_length()))
    }
}
