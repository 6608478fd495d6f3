//! Runs the founders' key generation over TLS links between their consensus addresses.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{SinkExt as _, StreamExt as _, TryStreamExt as _};
use gullwing_consensus::{RoundExchange, ValidatorKey, generate_key_share};
use gullwing_protocol::genesis::{GroupKey, ValidatorEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::files;
use gullwing_transport::host::Host;
use gullwing_transport::link::{Link, LinkProtocol, Network};
use gullwing_transport::tls::TlsNetwork;
use tokio::time::timeout;

use crate::ValidatorError;
use crate::data_directory::read_config;
use crate::shares::KEY_SHARE_FILE_NAME;

/// How long a founder waits for the others to start.
const START_TIMEOUT: Duration = Duration::from_secs(600);
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Generates the group key together with the other `founders`, who all run this at the same time, and stores this
/// validator's share. `listen_address` overrides the configured consensus listen address. The result does not depend
/// on any address. It replaces an earlier share only while `data_directory` has no network file.
pub async fn run_key_generation(
    data_directory: &Path,
    listen_address: Option<&str>,
    founders: &[ValidatorEntry],
) -> Result<GroupKey, ValidatorError> {
    let _lock = files::lock_node_directory(data_directory)?;
    let (network_path, share_path) =
        (data_directory.join(files::NETWORK_FILE_NAME), data_directory.join(KEY_SHARE_FILE_NAME));
    if network_path.exists() && share_path.exists() {
        return Err(ValidatorError::AlreadyFounded(network_path));
    }
    let (identity, config) = (files::read_identity(data_directory)?, read_config(data_directory)?);
    let id = NodeId(identity.public_key());
    if !founders.iter().any(|founder| founder.id == id) {
        return Err(ValidatorError::NotMember(id));
    }
    let peers =
        founders.iter().filter(|founder| founder.id != id).map(|peer| (peer.id, &*peer.consensus_address)).collect();
    let network = TlsNetwork::for_node(Host::default().sockets, &identity);
    let address = listen_address.unwrap_or(&config.consensus_listen_address);
    let listener = network.listen(address, LinkProtocol::Ledger, None).await.map_err(ValidatorError::Listen)?;
    let mut links = FounderLinks::connect(&network, listener, &peers).await?;

    let committee: Vec<_> = founders.iter().map(|founder| founder.id.0).collect();
    let key_share = generate_key_share(&identity.to_seed(), &committee, &mut links).await?;
    files::replace_file(&share_path, &key_share.encode_file())?;
    links.close().await;
    Ok(GroupKey(key_share.get_group_key()))
}

/// A link in each direction with each other founder, which proves that every consensus address is reachable.
#[derive(Default)]
struct FounderLinks {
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

impl FounderLinks {
    async fn connect(
        network: &dyn Network,
        mut listener: BoxStream<'static, Link>,
        peers: &BTreeMap<NodeId, &str>,
    ) -> Result<Self, ValidatorError> {
        let mut links = Self::default();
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
                return Err(ValidatorError::FoundersUnreachable { timeout: START_TIMEOUT, addresses });
            }
            tokio::select! {
                Some((peer, link)) = connections.next() => drop(links.outgoing.insert(peer, link)),
                Some(link) = listener.next() => {
                    links.incoming.extend(link.peer.filter(|peer| peers.contains_key(peer)).map(|peer| (peer, link)));
                }
                () = tokio::time::sleep(PROGRESS_INTERVAL) => tracing::info!(?addresses, "waiting for other founders"),
            }
        }
    }

    /// Waits until each peer has read the last message, which an early close could discard.
    async fn close(self) {
        drop(self.incoming);
        for mut link in self.outgoing.into_values() {
            let _ = timeout(CONNECT_TIMEOUT, link.stream.next()).await;
        }
    }
}

#[async_trait]
impl RoundExchange for FounderLinks {
    async fn exchange_messages(
        &mut self,
        outgoing: BTreeMap<ValidatorKey, Bytes>,
    ) -> io::Result<BTreeMap<ValidatorKey, Bytes>> {
        let describe_failure = |peer: &NodeId, error: io::Error| {
            io::Error::other(format!(
                "the link with validator {peer} failed, so all founders must start again: {error}"
            ))
        };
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
