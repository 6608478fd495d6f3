//! Links over TLS 1.3, authenticated by raw Ed25519 public keys (RFC 7250).

pub(crate) mod config;
mod handshakes;
mod last_flight;
mod refusal;

use std::io::{self, Write as _};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::BytesMut;
use futures::stream::BoxStream;
use futures::{StreamExt as _, TryStreamExt as _};
use gullwing_protocol::signature::{NodeId, SigningKey};
use rustls::server::Acceptor;
use rustls::sign::CertifiedKey;
use tokio::io::AsyncWriteExt as _;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};
use tokio_util::codec::{Encoder as _, FramedRead, FramedWrite, LengthDelimitedCodec};

use self::config::ServerConfigs;
use self::handshakes::run_handshakes;
use self::last_flight::LastFlightBuffer;
use crate::cell::MAX_CELL_LENGTH;
use crate::datagram::DatagramEndpoint;
use crate::datagram::client_handshake::connect_to_guard;
use crate::link::{DatagramLink, Greeting, Handshake, Link, LinkProtocol, Network};
use crate::socket::{ByteStream, Sockets};

/// Prevents a busy loop while `accept` fails, as it does at the file descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The buffered bytes at which a sink writes without waiting for a flush: one full TLS record.
const WRITE_BATCH_LENGTH: usize = 16 << 10;

/// The production [`Network`].
pub struct TlsNetwork {
    sockets: Arc<dyn Sockets>,
    identity: Option<Arc<CertifiedKey>>,
}

impl TlsNetwork {
    /// Returns a network that presents no identity and cannot listen.
    pub fn for_client(sockets: Arc<dyn Sockets>) -> Self {
        Self { sockets, identity: None }
    }

    /// Returns a network that proves `identity` on incoming and outgoing links.
    pub fn for_node(sockets: Arc<dyn Sockets>, identity: &SigningKey) -> Self {
        Self { sockets, identity: Some(config::build_certified_key(identity)) }
    }

    fn get_identity(&self) -> io::Result<Arc<CertifiedKey>> {
        self.identity.clone().ok_or_else(|| io::Error::other("listening requires an identity"))
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        let stream = self.sockets.connect(address).await?;
        let identity = self.identity.clone();
        let stream = LastFlightBuffer::new(stream, identity.is_none());
        Ok(Box::pin(async move {
            let connector = TlsConnector::from(config::build_client_config(identity, peer, protocol.name()));
            let mut stream =
                connector.connect(config::SERVER_NAME.into(), stream).await.map_err(refusal::decode_alert)?;
            stream.get_mut().0.finish_handshake();
            Ok(build_link(Some(peer), stream, protocol.max_response_length(), protocol.max_request_length()))
        }))
    }

    async fn connect_datagrams(
        &self,
        peer: NodeId,
        address: &str,
        retransmission_timeout: Duration,
    ) -> io::Result<DatagramLink> {
        connect_to_guard(self.sockets.connect_datagrams(address).await?, peer, retransmission_timeout).await
    }

    async fn listen(
        &self,
        address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>> {
        let acceptor =
            LinkAcceptor { configs: ServerConfigs::new(self.get_identity()?, protocol.name()), protocol, greeting };
        let streams = self.sockets.listen(address).await?.filter_map(|accepted| async {
            if let Err(error) = &accepted {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
            accepted.ok()
        });
        Ok(run_handshakes(streams.map(move |stream| acceptor.clone().accept_link(stream))).boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<DatagramEndpoint>> {
        let identity = self.get_identity()?;
        Ok(self.sockets.bind_datagrams(address).await?.map(|socket| DatagramEndpoint::new(socket, identity)))
    }
}

#[derive(Clone)]
struct LinkAcceptor {
    configs: ServerConfigs,
    protocol: LinkProtocol,
    greeting: Option<Greeting>,
}

impl LinkAcceptor {
    async fn accept_link(self, stream: Box<dyn ByteStream>) -> io::Result<Link> {
        let mut handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let is_node = handshake.client_hello().client_cert_types().is_some();
        let mut early_bytes = BytesMut::new();
        if let Some(build_greeting) = self.greeting.filter(|_| !is_node) {
            let greeting = match build_greeting() {
                Ok(greeting) => greeting,
                Err(congestion) => {
                    handshake.io.write_all(&refusal::encode_alert(congestion)).await?;
                    return Err(congestion.into());
                }
            };
            build_codec(self.protocol.max_response_length()).encode(greeting, &mut early_bytes)?;
        }
        let config = if is_node { self.configs.for_nodes } else { self.configs.for_clients };
        let mut write_result = Ok(());
        let handshake =
            handshake.into_stream_with(config, |connection| write_result = connection.writer().write_all(&early_bytes));
        write_result?;
        let stream = handshake.await?;
        let peer = config::get_peer_identity(stream.get_ref().1);
        Ok(build_link(peer, stream, self.protocol.max_request_length(), self.protocol.max_response_length()))
    }
}

fn build_codec(max_frame_length: usize) -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder().max_frame_length(max_frame_length).new_codec()
}

fn build_link(peer: Option<NodeId>, stream: impl ByteStream, max_read_length: usize, max_write_length: usize) -> Link {
    let (reader, writer) = tokio::io::split(stream);
    // Most links are idle, so their buffers start small and grow with use.
    let mut sink = FramedWrite::with_capacity(writer, build_codec(max_write_length), 0);
    sink.set_backpressure_boundary(WRITE_BATCH_LENGTH);
    let stream =
        FramedRead::with_capacity(reader, build_codec(max_read_length), MAX_CELL_LENGTH).map_ok(BytesMut::freeze);
    Link { peer, sink: Box::pin(sink), stream: stream.boxed() }
}
