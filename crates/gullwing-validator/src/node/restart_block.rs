//! The first block after a restart. It has the time to which the ledger's numbers jump, and the newest certified
//! directory, on which saved messages depend.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_consensus::MAX_PAYLOAD_LENGTH;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::ledger_client::LedgerClient;

use super::Node;
use crate::application::MAX_CLOCK_LEAD;
use crate::service::Service;

const MAX_DIRECTORY_LENGTH: usize = MAX_PAYLOAD_LENGTH - size_of::<Timestamp>() - size_of::<u32>();

/// Like every payload, it starts with its timestamp.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct RestartPayload {
    timestamp: Timestamp,
    /// A directory file. One that is empty or invalid has no effect.
    directory: Vec<u8>,
}

impl Node {
    /// Returns the newest directory of this validator and of the relays, unless it exceeds a block.
    pub(super) async fn find_newest_directory(&self) -> Option<Arc<DirectoryView>> {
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

    pub(super) fn build_restart_payload(&self, newest: Option<&DirectoryView>) -> Bytes {
        let directory = newest.map(DirectoryView::encode_file).unwrap_or_default();
        encode_value(&RestartPayload { timestamp: self.inputs.clock.now(), directory }).into()
    }

    /// Refuses a directory that is older than `newest`, and a past timestamp, which could repeat lost numbers.
    pub(super) async fn verify_restart_payload(&self, payload: &[u8], newest: Option<&DirectoryView>) -> bool {
        let Ok(payload) = RestartPayload::try_from_slice(payload) else { return false };
        self.decode_directory(&payload).map(|view| view.version()) >= newest.map(DirectoryView::version)
            && self.verify_timestamp(payload.timestamp, self.inputs.clock.now() - MAX_CLOCK_LEAD).await
    }

    pub(super) async fn apply_restart_block(&self, payload: &[u8]) {
        let payload = RestartPayload::try_from_slice(payload).unwrap_or_default();
        let newest = self.decode_directory(&payload);
        self.ledger
            .write()
            .await
            .apply_restart_block(payload.timestamp, newest.as_deref().map(DirectoryView::directory));
    }
}
