//! The first block after a restart. It has the time to which the ledger's numbers jump, the newest certified
//! directory, on which saved messages depend, and the newest certified credits.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::{join, join_all};
use gullwing_consensus::MAX_PAYLOAD_LENGTH;
use gullwing_ledger::report::CertifiedCredits;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::ledger_client::LedgerClient;

use super::Node;
use super::credits::decode_credits;
use super::term::Term;
use crate::application::MAX_CLOCK_LEAD;
use crate::service::Service;

/// The credits get what the directory leaves of it.
const MAX_DIRECTORY_LENGTH: usize = MAX_PAYLOAD_LENGTH - size_of::<Timestamp>() - 2 * size_of::<u32>();

/// Like every payload, it starts with its timestamp.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct RestartPayload {
    timestamp: Timestamp,
    /// A directory file. One that is empty or invalid has no effect.
    directory: Vec<u8>,
    /// Encoded [`CertifiedCredits`], with the same rule.
    credits: Vec<u8>,
}

/// The newest certified values that this validator has found. It votes for no restart block with older ones.
pub(super) struct RestartInputs {
    directory: Option<Arc<DirectoryView>>,
    credits: Option<Arc<CertifiedCredits>>,
}

impl Node {
    pub(super) async fn find_restart_inputs(&self, term: &Term) -> RestartInputs {
        let peers = term.membership.members.iter().filter(|member| member.id != self.service.get_id());
        let requests = join_all(peers.map(|peer| self.fetch_credits(peer.clone())));
        let (directory, responses) = join(self.find_newest_directory(), requests).await;
        let candidates = responses.into_iter().flatten().map(Arc::new).chain(self.credits_file.get_credits());
        let mut credits = candidates.max_by_key(|credits| credits.summary().height);
        let max_length = MAX_DIRECTORY_LENGTH - directory.as_ref().map_or(0, |view| view.encode_file().len());
        if credits.take_if(|credits| encode_value(&**credits).len() > max_length).is_some() {
            tracing::error!(max_length, "the credits exceed a block, so a restart undoes the payments of lost blocks");
        }
        RestartInputs { directory, credits }
    }

    /// Returns the newest directory of this validator and of the relays, unless it exceeds a block.
    async fn find_newest_directory(&self) -> Option<Arc<DirectoryView>> {
        let inputs = &self.service.inputs;
        // A new client has no backoff from earlier searches.
        let client = LedgerClient::new(Arc::clone(&inputs.genesis), Arc::clone(&inputs.network), &mut rand::make_rng());
        client.adopt_directory(&self.bootstrap_directory);
        client.adopt_directory(&self.service.certified_directory.borrow());
        let directory = client.search_directory().await;
        let length = directory.encode_file().len();
        if length > MAX_DIRECTORY_LENGTH {
            tracing::error!(
                length,
                "the directory exceeds a block, so a restart drops the relays and issuer keys of lost blocks"
            );
            return None;
        }
        Some(directory)
    }
}

impl Service {
    fn decode_directory(&self, payload: &RestartPayload) -> Option<Arc<DirectoryView>> {
        DirectoryView::decode_file(&self.inputs.genesis, &payload.directory).ok()
    }

    pub(super) fn decode_credits(&self, bytes: &[u8]) -> Option<CertifiedCredits> {
        decode_credits(bytes, &self.network_id, &self.inputs.genesis.group_key)
    }

    pub(super) fn build_restart_payload(&self, inputs: &RestartInputs) -> Bytes {
        let directory = inputs.directory.as_deref().map(DirectoryView::encode_file).unwrap_or_default();
        let credits = inputs.credits.as_deref().map(encode_value).unwrap_or_default();
        encode_value(&RestartPayload { timestamp: self.inputs.clock.now(), directory, credits }).into()
    }

    /// Refuses values that are older than `inputs`, and a past timestamp, which could repeat lost numbers.
    pub(super) async fn verify_restart_payload(&self, payload: &[u8], inputs: &RestartInputs) -> bool {
        let Ok(payload) = RestartPayload::try_from_slice(payload) else { return false };
        let get_height = |credits: &CertifiedCredits| credits.summary().height;
        self.decode_directory(&payload).map(|view| view.version())
            >= inputs.directory.as_deref().map(DirectoryView::version)
            && self.decode_credits(&payload.credits).as_ref().map(get_height)
                >= inputs.credits.as_deref().map(get_height)
            && self.verify_timestamp(payload.timestamp, self.inputs.clock.now() - MAX_CLOCK_LEAD).await
    }

    pub(super) async fn apply_restart_block(&self, payload: &[u8]) {
        let payload = RestartPayload::try_from_slice(payload).unwrap_or_default();
        let (newest, credits) = (self.decode_directory(&payload), self.decode_credits(&payload.credits));
        let directory = newest.as_deref().map(DirectoryView::directory);
        self.ledger.write().await.apply_restart_block(payload.timestamp, directory, credits.as_ref());
    }
}
