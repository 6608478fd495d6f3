//! The first block after a restart. It has the time to which the ledger's numbers jump, the newest certified
//! directory, on which saved messages depend, the newest certified credits and the lost entries of the revocation log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::{join, join_all};
use gullwing_consensus::MAX_PAYLOAD_LENGTH;
use gullwing_ledger::report::CertifiedCredits;
use gullwing_ledger::{RestartEvidence, Rules};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::revocation_log::{LogCertificate, LogSegment, LogSuffix};
use gullwing_protocol::time::Timestamp;
use gullwing_transport::ledger_client::LedgerClient;

use super::Node;
use super::credits::decode_credits;
use crate::application::MAX_CLOCK_LEAD;
use crate::revocation_archive::MAX_RESTART_ENTRY_COUNT;
use crate::service::Service;

/// The revocations get what the directory leaves of it, and the credits the rest.
const MAX_DIRECTORY_LENGTH: usize =
    MAX_PAYLOAD_LENGTH - size_of::<Timestamp>() - size_of::<Rules>() - 3 * size_of::<u32>();
/// The time allowed for the relays to serve entries that no validator has.
const REVOCATION_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Like every payload, it starts with its timestamp.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct RestartPayload {
    timestamp: Timestamp,
    /// A directory file. One that is empty or invalid has no effect.
    directory: Vec<u8>,
    /// Encoded [`CertifiedCredits`], with the same rule.
    credits: Vec<u8>,
    #[borsh(deserialize_with = "read_extension")]
    extension: Extension,
}

/// What a payload of [`Rules::V3`] lacks.
#[derive(BorshSerialize, BorshDeserialize)]
struct Extension {
    rules: Rules,
    /// An encoded [`LogSuffix`]. One that is empty or invalid has no effect.
    revocations: Vec<u8>,
}

impl Default for Extension {
    fn default() -> Self {
        Self { rules: Rules::V3, revocations: Vec::new() }
    }
}

fn read_extension(reader: &mut impl io::Read) -> io::Result<Extension> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 { Ok(Extension::default()) } else { borsh::from_slice(&bytes) }
}

/// Returns whether a restart with the verified `suffix` keeps every entry that one with `other` does.
fn covers_suffix(suffix: &LogSuffix, other: &LogSuffix) -> bool {
    let (head, other_head, segment) = (suffix.compute_head(), other.compute_head(), &suffix.segment);
    let first_length = other.segment.start.length;
    (head.timestamp >= other_head.timestamp || head.end == other_head.end)
        && (other.segment.entries.is_empty()
            || segment.start.length <= first_length
            || segment.entries.len() >= MAX_RESTART_ENTRY_COUNT)
}

/// The newest certified values that this validator has found. It votes for no restart block with older ones.
pub(super) struct RestartInputs {
    directory: Option<Arc<DirectoryView>>,
    credits: Option<Arc<CertifiedCredits>>,
    revocations: Option<LogSuffix>,
}

impl Node {
    /// Returns `newest_directory` and what `members` have, as far as the group key of the service's ledger certifies them.
    pub(super) async fn find_restart_inputs(
        &self,
        members: &[ValidatorEntry],
        newest_directory: impl Future<Output = Arc<DirectoryView>>,
    ) -> RestartInputs {
        let peers = members.iter().filter(|member| member.id != self.service.get_id());
        let requests = join_all(peers.map(|peer| self.fetch_credits(peer.clone())));
        let (directory, responses) = join(newest_directory, requests).await;
        let view = Arc::clone(self.service.ledger.read().await.directory());
        let mut directory = Some(directory).filter(|directory| directory.group_key() == view.group_key());
        if directory.take_if(|directory| directory.encode_file().len() > MAX_DIRECTORY_LENGTH).is_some() {
            tracing::error!(
                "the directory exceeds a block, so a restart drops the relays and issuer keys of lost blocks"
            );
        }
        let candidates = responses.into_iter().flatten().map(Arc::new).chain(self.credits_file.get_credits());
        let mut credits = candidates.max_by_key(|credits| credits.summary().height);
        let mut max_length = MAX_DIRECTORY_LENGTH - directory.as_ref().map_or(0, |view| view.encode_file().len());
        let mut revocations = self.find_lost_revocations(members, &view, directory.as_ref()).await;
        if revocations.take_if(|suffix| encode_value(suffix).len() > max_length).is_some() {
            tracing::error!(max_length, "the revocations of lost blocks exceed a block, so a restart drops them");
        }
        max_length -= revocations.as_ref().map_or(0, |suffix| encode_value(suffix).len());
        if credits.take_if(|credits| encode_value(&**credits).len() > max_length).is_some() {
            tracing::error!(max_length, "the credits exceed a block, so a restart undoes the payments of lost blocks");
        }
        RestartInputs { directory, credits, revocations }
    }

    pub(super) async fn read_archive(&self, start_length: u32) -> Option<LogSuffix> {
        self.service.revocation_archive.get()?.build_suffix(start_length).await
    }

    /// Returns the certified entries beyond the ledger's, from the newest archive of a validator. If `directory` has later
    /// ones, they come from the relays.
    async fn find_lost_revocations(
        &self,
        members: &[ValidatorEntry],
        own_view: &DirectoryView,
        directory: Option<&Arc<DirectoryView>>,
    ) -> Option<LogSuffix> {
        let start_length = self.service.ledger.read().await.revocation_log().end().length;
        let peers = members.iter().filter(|member| member.id != self.service.get_id());
        let responses = join_all(peers.map(|peer| self.fetch_archive(peer.clone(), start_length))).await;
        let is_complete = |suffix: &LogSuffix| {
            let LogSegment { start, entries } = &suffix.segment;
            (start.length <= start_length && entries.len() < MAX_RESTART_ENTRY_COUNT)
                || entries.len() == MAX_RESTART_ENTRY_COUNT
        };
        let candidates =
            responses.into_iter().chain([self.read_archive(start_length).await]).flatten().filter(is_complete);
        let candidates = candidates.filter_map(|suffix| Some((suffix.verify(own_view).ok()?, suffix)));
        let (archived_head, archived) = candidates.max_by_key(|(head, _)| head.timestamp).unzip();
        let is_later = |LogCertificate { head, .. }: &LogCertificate| {
            archived_head.is_none_or(|other| other.timestamp < head.timestamp && other.end != head.end)
        };
        let certificate = directory.and_then(|view| LogCertificate::from_directory(view)).filter(is_later);
        let Some((view, certificate)) = directory.zip(certificate) else { return archived };
        let end = certificate.head.end;
        let start_length = start_length.max(end.length.saturating_sub(MAX_RESTART_ENTRY_COUNT as u32));
        self.ledger.adopt_directory(view);
        let download = self.ledger.fetch_revocations(end, start_length, |position| position.length <= start_length);
        let Ok(Ok(segment)) = tokio::time::timeout(REVOCATION_DOWNLOAD_TIMEOUT, download).await else {
            tracing::error!(
                length = end.length,
                "no validator or relay has the revocation log, so a restart drops its newest entries"
            );
            return archived;
        };
        Some(certificate.build_suffix(segment))
    }

    /// Returns the newest certified directory of this validator and of the relays.
    pub(super) async fn search_directory(&self) -> Arc<DirectoryView> {
        let inputs = &self.service.inputs;
        // A new client has no backoff from earlier searches.
        let client = LedgerClient::new(
            Arc::clone(&inputs.genesis),
            Arc::clone(&inputs.network),
            Arc::clone(&inputs.clock),
            &mut rand::make_rng(),
        );
        client.adopt_directory(&self.bootstrap_directory);
        client.adopt_directory(&self.service.certified_directory.borrow());
        client.search_directory().await
    }
}

impl Service {
    /// Returns the parts of `payload` that the ledger's own group key has certified.
    async fn decode_inputs(&self, payload: &RestartPayload) -> RestartInputs {
        let view = Arc::clone(self.ledger.read().await.directory());
        let directory = DirectoryView::decode_file(&self.inputs.genesis, &payload.directory).ok();
        let suffix = LogSuffix::try_from_slice(&payload.extension.revocations).ok();
        RestartInputs {
            directory: directory.filter(|directory| directory.group_key() == view.group_key()),
            credits: decode_credits(&payload.credits, &view).map(Arc::new),
            revocations: suffix.filter(|suffix| suffix.verify(&view).is_ok()),
        }
    }

    pub(super) fn build_restart_payload(&self, inputs: &RestartInputs) -> Bytes {
        let directory = inputs.directory.as_deref().map(DirectoryView::encode_file).unwrap_or_default();
        let credits = inputs.credits.as_deref().map(encode_value).unwrap_or_default();
        let revocations = inputs.revocations.as_ref().map(encode_value).unwrap_or_default();
        let extension = Extension { rules: Rules::CURRENT, revocations };
        encode_value(&RestartPayload { timestamp: self.inputs.clock.now(), directory, credits, extension }).into()
    }

    /// Refuses values that are older than `inputs`, and a past timestamp, which could repeat lost numbers.
    pub(super) async fn verify_restart_payload(&self, payload: &[u8], inputs: &RestartInputs) -> bool {
        let Ok(payload) = RestartPayload::try_from_slice(payload) else { return false };
        let get_height = |credits: &CertifiedCredits| credits.summary().height;
        let RestartInputs { directory, credits, revocations } = self.decode_inputs(&payload).await;
        let is_covered = |own| revocations.is_some_and(|suffix| covers_suffix(&suffix, own));
        payload.extension.rules == Rules::CURRENT
            && inputs.revocations.as_ref().is_none_or(is_covered)
            && directory.map(|view| view.version()) >= inputs.directory.as_deref().map(DirectoryView::version)
            && credits.as_deref().map(get_height) >= inputs.credits.as_deref().map(get_height)
            && self.verify_timestamp(payload.timestamp, self.inputs.clock.now() - MAX_CLOCK_LEAD).await
    }

    pub(super) async fn apply_restart_block(&self, payload: &[u8]) {
        let payload = RestartPayload::try_from_slice(payload).unwrap_or_default();
        let RestartInputs { directory, credits, revocations } = self.decode_inputs(&payload).await;
        let directory = directory.as_deref().map(DirectoryView::directory);
        let evidence = RestartEvidence { directory, credits: credits.as_deref(), revocations: revocations.as_ref() };
        self.ledger.write().await.apply_restart_block_with_rules(payload.extension.rules, payload.timestamp, evidence);
    }
}
