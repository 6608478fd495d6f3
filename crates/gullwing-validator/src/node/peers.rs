//! The requests between validators that do not depend on a term's consensus network: handovers, dealings and
//! restarts.
//!
//! They use the ledger API. A dealer connects to the player's registered address, so a stolen identity key without
//! that address obtains no share.

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_ledger::api::{Request, Response};
use gullwing_ledger::report::CertifiedCredits;
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::revocation_log::LogSuffix;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::ledger_client::ValidatorConnection;
use zeroize::Zeroizing;

use super::Node;
use super::credits::decode_credits;
use super::handover::{ChainNumber, Handover, HandoverCertificate, HandoverHeader};

use crate::service::PeerHandler;

const HANDOVER_POLL_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const CHUNK_LENGTH: u64 = 256 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
enum PeerRequest {
    /// Answered by the certificate of a later chain's handover, or by `None` after `HANDOVER_POLL_TIMEOUT`.
    WaitForHandover {
        current_chain: ChainNumber,
    },
    HandoverChunk {
        chain: ChainNumber,
        offset: u64,
    },
    /// Answered by its acknowledgement.
    Dealing {
        round: u64,
        dealing: Vec<u8>,
    },
    /// Answered by the header of the state from which the validator would restart the ledger, or by `None`.
    RestartOffer,
    /// Answered by the newest certified credits, or by no bytes.
    Credits,
    /// Answered by the time of the last restart of the validator's history.
    RestartTime,
    /// Answered by the optional suffix of the certified revocation log.
    Revocations {
        start_length: u32,
    },
}

async fn send_request(connection: &ValidatorConnection, request: &PeerRequest) -> io::Result<Vec<u8>> {
    match connection.send_request(&Request::Peer(encode_value(request)), REQUEST_TIMEOUT).await? {
        Response::Peer(result) => result.map_err(|reason| io::Error::other(reason.escape_default().to_string())),
        _ => Err(io::Error::other("the response does not match the request")),
    }
}

#[async_trait]
impl PeerHandler for Node {
    fn is_peer(&self, id: &NodeId) -> bool {
        *id == self.service.get_id() || self.peers.borrow().contains_key(id)
    }

    async fn handle_request(&self, peer: NodeId, request: Vec<u8>) -> io::Result<Bytes> {
        match borsh::from_slice(&Zeroizing::new(request))? {
            PeerRequest::WaitForHandover { current_chain } => {
                let get_certificate = |handover: &Option<Handover>| {
                    Some(handover.as_ref()?.certificate)
                        .filter(|certificate| certificate.header.get_chain_number() > current_chain)
                };
                let mut handover = self.handover.subscribe();
                let wait = handover.wait_for(|handover| get_certificate(handover).is_some());
                let _ = tokio::time::timeout(HANDOVER_POLL_TIMEOUT, wait).await;
                Ok(encode_value(&get_certificate(&self.handover.borrow())).into())
            }
            PeerRequest::HandoverChunk { chain, offset } => match &*self.handover.borrow() {
                Some(Handover { certificate: HandoverCertificate { header, .. }, state })
                    if header.get_chain_number() == chain && offset < header.length =>
                {
                    Ok(state.slice(offset as usize..header.length.min(offset + CHUNK_LENGTH) as usize))
                }
                _ => Err(io::Error::other(format!("no handover has chain={chain:?} and offset={offset}"))),
            },
            PeerRequest::RestartOffer => Ok(encode_value(&*self.restart_offer.lock()).into()),
            PeerRequest::RestartTime => Ok(encode_value(&self.get_restart_time().await).into()),
            PeerRequest::Credits | PeerRequest::Revocations { .. } if !self.is_peer(&peer) => {
                Err(io::Error::other("the validator is unknown"))
            }
            PeerRequest::Revocations { start_length } => {
                Ok(encode_value(&self.read_archive(start_length).await).into())
            }
            PeerRequest::Credits => {
                Ok(self.credits_file.get_credits().as_deref().map(encode_value).unwrap_or_default().into())
            }
            PeerRequest::Dealing { .. } if !self.is_peer(&peer) => Err(io::Error::other("the dealer is unknown")),
            PeerRequest::Dealing { round, dealing } => self
                .use_shares(move |shares| shares.handle_dealing(&peer, round, &Zeroizing::new(dealing)))
                .await
                .map(Bytes::from),
        }
    }
}

impl Node {
    fn create_connection(&self, peer: ValidatorEntry) -> ValidatorConnection {
        ValidatorConnection::new(peer, self.service.inputs.network.clone())
    }

    /// Delivers `dealing` to `player`, and records its acknowledgement.
    pub(super) async fn deliver_dealing(&self, player: ValidatorEntry, round: u64, dealing: &[u8]) -> io::Result<()> {
        let (id, request) = (player.id, PeerRequest::Dealing { round, dealing: dealing.to_vec() });
        let acknowledgement = match id == self.service.get_id() {
            true => self.handle_request(id, encode_value(&request)).await?.into(),
            false => send_request(&self.create_connection(player), &request).await?,
        };
        self.use_shares(move |shares| shares.handle_acknowledgement(&id, round, &acknowledgement)).await
    }

    pub(super) async fn fetch_restart_offer(&self, peer: ValidatorEntry) -> Option<HandoverHeader> {
        let response = send_request(&self.create_connection(peer), &PeerRequest::RestartOffer).await.ok()?;
        borsh::from_slice(&response).ok()?
    }

    pub(super) async fn fetch_restart_time(&self, peer: ValidatorEntry) -> Option<Timestamp> {
        let response = send_request(&self.create_connection(peer), &PeerRequest::RestartTime).await.ok()?;
        borsh::from_slice(&response).ok()
    }

    pub(super) async fn fetch_credits(&self, peer: ValidatorEntry) -> Option<CertifiedCredits> {
        let response = send_request(&self.create_connection(peer), &PeerRequest::Credits).await.ok()?;
        decode_credits(&response, self.service.ledger.read().await.directory())
    }

    /// Returns the unverified entries of the archive of `peer` after the first `start_length`.
    pub(super) async fn fetch_archive(&self, peer: ValidatorEntry, start_length: u32) -> Option<LogSuffix> {
        let response =
            send_request(&self.create_connection(peer), &PeerRequest::Revocations { start_length }).await.ok()?;
        borsh::from_slice(&response).ok()?
    }

    /// Returns the first verified handover after `current_chain` that any peer delivers.
    pub(super) async fn fetch_handover(&self, current_chain: ChainNumber) -> Handover {
        let poll_peer = async |peer: ValidatorEntry| {
            let connection = self.create_connection(peer);
            loop {
                match self.download_handover(&connection, current_chain).await {
                    Ok(Some(handover)) => return handover,
                    Ok(None) => {}
                    Err(error) => {
                        tracing::debug!(%error, validator = connection.address(), "cannot poll for a handover")
                    }
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        let mut peers = self.peers.subscribe();
        loop {
            let mut polls: FuturesUnordered<_> = peers.borrow_and_update().values().cloned().map(&poll_peer).collect();
            tokio::select! {
                Some(handover) = polls.next() => return handover,
                _ = peers.changed() => {}
            }
        }
    }

    async fn download_handover(
        &self,
        connection: &ValidatorConnection,
        current_chain: ChainNumber,
    ) -> io::Result<Option<Handover>> {
        let response = send_request(connection, &PeerRequest::WaitForHandover { current_chain }).await?;
        let certificate: Option<HandoverCertificate> = borsh::from_slice(&response)?;
        let Some(certificate) = certificate.filter(|certificate| certificate.header.get_chain_number() > current_chain)
        else {
            return Ok(None);
        };
        // No directory has the key of a recovery whose completion was interrupted after a peer had saved its handover.
        let (network_id, term) = (&self.service.network_id, self.current_term.get_term());
        let successor = term.as_ref().and_then(|term| term.pending_recovery.as_ref()?.get_successor());
        if successor.is_none_or(|(group_key, _)| certificate.verify(network_id, group_key).is_err()) {
            certificate.verify(network_id, self.ledger.get_directory().group_key())?;
        }
        let (header, mut state) = (certificate.header, Vec::new());
        for offset in (0..header.length).step_by(CHUNK_LENGTH as usize) {
            let chunk =
                send_request(connection, &PeerRequest::HandoverChunk { chain: header.get_chain_number(), offset })
                    .await?;
            state.extend(chunk.into_iter().take(CHUNK_LENGTH as usize));
        }
        let handover = Handover::new(certificate, state.into())?;
        self.check_handover_history(&handover).await?;
        Ok(Some(handover))
    }
}
