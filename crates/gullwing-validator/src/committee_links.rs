//! TLS links between the consensus addresses of stopped validators, for a key generation or a recovery.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{SinkExt as _, StreamExt as _, TryStreamExt as _};
use gullwing_consensus::{RoundExchange, ValidatorKey};
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::host::Host;
use gullwing_transport::link::{Link, LinkProtocol, Network};
use gullwing_transport::tls::TlsNetwork;
use tokio::time::timeout;

use crate::ValidatorError;

/// How long a validator waits for the others to start.
const START_TIMEOUT: Duration = Duration::from_secs(600);
/// Covers another validator's search for the inputs of a restart block.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const CHUNK_LENGTH: usize = 256 << 10;
/// Bounds the memory that a faulty validator can make another use.
const MAX_DISTRIBUTED_LENGTH: usize = 1 << 30;

/// A link in each direction with each other validator, which proves that every consensus address is reachable.
pub(crate) struct CommitteeLinks {
    id: NodeId,
    outgoing: BTreeMap<NodeId, Link>,
    incoming: BTreeMap<NodeId, Link>,
}

async fn connect_with_retries(network: &dyn Network, peer: NodeId, address: &str) -> (NodeId, Link) {
    loop {
        if let Ok(Ok(link)) = timeout(CONNECT_TIMEOUT, network.connect(peer, address, LinkProtocol::Ledger)).await {
            return (peer, link);
        }
        tokio::time::sleep(CONNECT_RETRY_DELAY).await;
    }
}

fn describe_failure(peer: &NodeId, error: io::Error) -> io::Error {
    io::Error::other(format!("the link with validator {peer} failed, so all validators must start again: {error}"))
}

impl CommitteeLinks {
    /// Connects to the other `members`, runs `operation`, and closes the links so that the others get every message.
    pub(crate) async fn run_session<T>(
        identity: &SigningKey,
        listen_address: &str,
        members: &[ValidatorEntry],
        operation: impl AsyncFnOnce(&mut Self) -> Result<T, ValidatorError>,
    ) -> Result<T, ValidatorError> {
        let id = NodeId(identity.public_key());
        if !members.iter().any(|member| member.id == id) {
            return Err(ValidatorError::NotMember(id));
        }
        let peers =
            members.iter().filter(|member| member.id != id).map(|peer| (peer.id, &*peer.consensus_address)).collect();
        let network = TlsNetwork::for_node(Host::default().sockets, identity);
        let listener =
            network.listen(listen_address, LinkProtocol::Ledger, None).await.map_err(ValidatorError::Listen)?;
        let mut links = Self::connect_peers(id, &network, listener, &peers).await?;
        let result = operation(&mut links).await;
        links.close_links().await;
        result
    }

    async fn connect_peers(
        id: NodeId,
        network: &dyn Network,
        mut listener: BoxStream<'static, Link>,
        peers: &BTreeMap<NodeId, &str>,
    ) -> Result<Self, ValidatorError> {
        let mut links = Self { id, outgoing: BTreeMap::new(), incoming: BTreeMap::new() };
        let mut connections: FuturesUnordered<_> =
            peers.iter().map(|(peer, address)| connect_with_retries(network, *peer, address)).collect();
        let started_at = tokio::time::Instant::now();
        loop {
            let is_missing = |peer| !links.outgoing.contains_key(peer) || !links.incoming.contains_key(peer);
            let addresses: Vec<_> =
                peers.iter().filter(|(peer, _)| is_missing(*peer)).map(|(_, address)| address.to_string()).collect();
            if addresses.is_empty() {
                return Ok(links);
            }
            if started_at.elapsed() >= START_TIMEOUT {
                return Err(ValidatorError::ValidatorsUnreachable { timeout: START_TIMEOUT, addresses });
            }
            tokio::select! {
                Some((peer, link)) = connections.next() => drop(links.outgoing.insert(peer, link)),
                Some(link) = listener.next() => {
                    let Some(peer) = link.peer.filter(|peer| peers.contains_key(peer)) else { continue };
                    // The peer's command was interrupted and has started again, so the link to it is closed too.
                    if links.incoming.insert(peer, link).is_some() && links.outgoing.remove(&peer).is_some() {
                        connections.push(connect_with_retries(network, peer, peers[&peer]));
                    }
                }
                () = tokio::time::sleep(PROGRESS_INTERVAL) => tracing::info!(?addresses, "waiting for other validators"),
            }
        }
    }

    /// Waits until each peer has read the last message, which an early close could discard.
    async fn close_links(self) {
        drop(self.incoming);
        for mut link in self.outgoing.into_values() {
            let _ = timeout(CONNECT_TIMEOUT, link.stream.next()).await;
        }
    }

    /// Sends `value` to every other validator, and returns each validator's value, including this one's.
    pub(crate) async fn exchange_values<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        value: T,
    ) -> io::Result<BTreeMap<NodeId, T>> {
        let message = Bytes::from(encode_value(&value));
        let outgoing = self.outgoing.keys().map(|peer| (peer.0, message.clone())).collect();
        let mut values = BTreeMap::from([(self.id, value)]);
        for (peer, message) in self.exchange_messages(outgoing).await? {
            let peer = NodeId(peer);
            values.insert(peer, borsh::from_slice(&message).map_err(|error| describe_failure(&peer, error))?);
        }
        Ok(values)
    }

    /// Returns the result of `build_content` at `sender`, once every validator has called this.
    pub(crate) async fn distribute_content(
        &mut self,
        sender: NodeId,
        build_content: impl FnOnce() -> Vec<u8>,
    ) -> io::Result<Vec<u8>> {
        self.exchange_values(0_u8).await?;
        let own_content = if sender == self.id { build_content() } else { Vec::new() };
        let (mut chunks, mut content) = (own_content.chunks(CHUNK_LENGTH), Vec::new());
        while content.len() <= MAX_DISTRIBUTED_LENGTH {
            let mut values = self.exchange_values(chunks.next().map(<[u8]>::to_vec)).await?;
            match values.remove(&sender).flatten().filter(|chunk| !chunk.is_empty()) {
                Some(chunk) => content.extend(chunk),
                None => return Ok(content),
            }
        }
        Err(describe_failure(&sender, io::Error::other(format!("it sent over {MAX_DISTRIBUTED_LENGTH} bytes"))))
    }
}

#[async_trait]
impl RoundExchange for CommitteeLinks {
    async fn exchange_messages(
        &mut self,
        outgoing: BTreeMap<ValidatorKey, Bytes>,
    ) -> io::Result<BTreeMap<ValidatorKey, Bytes>> {
        for (peer, link) in &mut self.outgoing {
            link.sink.send(outgoing[&peer.0].clone()).await.map_err(|error| describe_failure(peer, error))?;
        }
        let mut incoming = BTreeMap::new();
        for (peer, link) in &mut self.incoming {
            incoming.insert(peer.0, receive_message(link).await.map_err(|error| describe_failure(peer, error))?);
        }
        Ok(incoming)
    }
}

async fn receive_message(link: &mut Link) -> io::Result<Bytes> {
    timeout(MESSAGE_TIMEOUT, link.stream.try_next()).await??.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}
