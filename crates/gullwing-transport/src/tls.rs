//! Links over TLS 1.3, authenticated by raw Ed25519 public keys (RFC 7250).

mod config;

use std::collections::VecDeque;
use std::io::{self, Write as _};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::BytesMut;
use futures::future::AbortHandle;
use futures::stream::BoxStream;
use futures::{StreamExt as _, TryStreamExt as _, future};
use gullwing_protocol::signature::{NodeId, SigningKey};
use rustls::ConnectionCommon;
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use rustls::sign::CertifiedKey;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};
use tokio_util::codec::{Encoder as _, FramedRead, FramedWrite, LengthDelimitedCodec};
use zeroize::Zeroizing;

use self::config::ServerConfigs;
use crate::cell::MAX_CELL_LENGTH;
use crate::datagram::{self, DatagramEndpoint};
use crate::link::{Greeting, Handshake, Link, LinkProtocol, Network};
use crate::socket::{ByteStream, Sockets};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory of unfinished handshakes to about 40 MB. A further connection ends the oldest, so
/// stalled handshakes cannot block new ones.
const MAX_CONCURRENT_HANDSHAKES: usize = 2048;
/// Prevents a busy loop while `accept` fails, as it does at the file descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The buffered bytes at which a sink writes without waiting for a flush: one full TLS record.
const WRITE_BATCH_LENGTH: usize = 16 << 10;

/// The production [`Network`].
pub struct TlsNetwork {
    sockets: Arc<dyn Sockets>,
    identity: Option<Arc<CertifiedKey>>,
    datagrams: Option<Arc<DatagramEndpoint>>,
}

impl TlsNetwork {
    /// Returns a network that presents no identity and cannot listen.
    pub fn for_client(sockets: Arc<dyn Sockets>) -> Self {
        Self { sockets, identity: None, datagrams: None }
    }

    /// Returns a network that proves `identity` on incoming and outgoing links.
    pub fn for_node(sockets: Arc<dyn Sockets>, identity: &SigningKey) -> Self {
        Self { sockets, identity: Some(config::build_certified_key(identity)), datagrams: None }
    }

    /// Returns a network whose cell links move to `endpoint` if their peer has one too.
    pub fn with_datagrams(self, endpoint: DatagramEndpoint) -> Self {
        Self { datagrams: Some(Arc::new(endpoint)), ..self }
    }

    /// Returns the ALPN identifiers for `protocol`, preferred first.
    fn list_protocol_names(&self, protocol: LinkProtocol) -> Vec<Vec<u8>> {
        let has_datagrams = self.datagrams.is_some() && protocol == LinkProtocol::Cells;
        has_datagrams.then(|| datagram::PROTOCOL_NAME.into()).into_iter().chain([protocol.name().into()]).collect()
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        let stream = self.sockets.connect(address).await?;
        let (identity, names) = (self.identity.clone(), self.list_protocol_names(protocol));
        let datagrams = self.datagrams.clone().map(|endpoint| (endpoint, address.to_owned()));
        Ok(Box::pin(async move {
            let connector = TlsConnector::from(config::build_client_config(identity, peer, names));
            // The verifier ignores the name, and an IP address is never sent as SNI.
            let stream = connector.connect(ServerName::from(Ipv4Addr::UNSPECIFIED), stream).await?;
            let secret = export_datagram_secret(stream.get_ref().1);
            let link = build_link(Some(peer), stream, protocol.max_response_length(), protocol.max_request_length());
            match datagrams.zip(secret) {
                Some(((endpoint, address), secret)) => endpoint.upgrade_link(link, &secret, Some(&address)).await,
                None => Ok(link),
            }
        }))
    }

    async fn listen(
        &self,
        address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>> {
        let identity = self.identity.clone().ok_or_else(|| io::Error::other("listening requires an identity"))?;
        let configs = ServerConfigs::new(identity, &self.list_protocol_names(protocol));
        let acceptor = LinkAcceptor { configs, protocol, greeting, datagrams: self.datagrams.clone() };
        let streams = self.sockets.listen(address).await?.filter_map(|accepted| async {
            if let Err(error) = &accepted {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
            accepted.ok()
        });
        let mut recent_handshakes = VecDeque::<AbortHandle>::new();
        let start_handshake = move |stream| {
            let (handshake, handle) = future::abortable(acceptor.clone().accept_link(stream));
            recent_handshakes.push_back(handle);
            if recent_handshakes.len() >= MAX_CONCURRENT_HANDSHAKES {
                recent_handshakes.pop_front().inspect(AbortHandle::abort);
            }
            tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)
        };
        Ok(streams
            .map(start_handshake)
            .buffer_unordered(MAX_CONCURRENT_HANDSHAKES)
            .filter_map(|result| future::ready(result.ok().and_then(|result| result.ok()?.ok())))
            .boxed())
    }
}

#[derive(Clone)]
struct LinkAcceptor {
    configs: ServerConfigs,
    protocol: LinkProtocol,
    greeting: Option<Greeting>,
    datagrams: Option<Arc<DatagramEndpoint>>,
}

impl LinkAcceptor {
    async fn accept_link(self, stream: Box<dyn ByteStream>) -> io::Result<Link> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let is_node = handshake.client_hello().client_cert_types().is_some();
        let mut early_bytes = BytesMut::new();
        if let Some(build_greeting) = self.greeting.filter(|_| !is_node) {
            build_codec(self.protocol.max_response_length()).encode(build_greeting(), &mut early_bytes)?;
        }
        let config = if is_node { self.configs.for_nodes } else { self.configs.for_clients };
        let mut write_result = Ok(());
        let handshake =
            handshake.into_stream_with(config, |connection| write_result = connection.writer().write_all(&early_bytes));
        write_result?;
        let stream = handshake.await?;
        let peer = stream.get_ref().1.peer_certificates().and_then(|keys| config::parse_node_id(keys.first()?));
        let secret = export_datagram_secret(stream.get_ref().1);
        let link = build_link(peer, stream, self.protocol.max_request_length(), self.protocol.max_response_length());
        match self.datagrams.zip(secret) {
            Some((endpoint, secret)) => endpoint.upgrade_link(link, &secret, None).await,
            None => Ok(link),
        }
    }
}

/// Returns the secret of a datagram link, if the handshake negotiated one.
fn export_datagram_secret<Side>(connection: &ConnectionCommon<Side>) -> Option<Zeroizing<[u8; 32]>> {
    connection.alpn_protocol().filter(|&name| name == datagram::PROTOCOL_NAME)?;
    connection.export_keying_material(Zeroizing::new([0; 32]), datagram::EXPORTER_LABEL, None).ok()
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
