//! A node's download of the revocation log, from validators or else from relays.
//!
//! Segments are fetched from the certified end backwards, so that each is verified when it arrives.

use std::io;
use std::time::Duration;

use futures::future::select_ok;
use futures::{FutureExt as _, StreamExt as _, stream};
use gullwing_ledger::api::{Request, Response};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::revocation_log::{LogPosition, LogSegment, MAX_SEGMENT_LENGTH, SegmentQuery};
use tokio::time::{sleep, timeout};

use super::{LedgerClient, LedgerError, REQUEST_TIMEOUT, SEARCH_DELAY, call_in_turn, describe_refusal};
use crate::directory_download::download_segment_from_relay;
use crate::link::LinkProtocol;

const CONCURRENT_RELAY_COUNT: usize = 3;
/// The time allowed for one relay's connection and segment.
const RELAY_TIMEOUT: Duration = Duration::from_secs(20);

impl LedgerClient {
    /// Returns the entries up to the certified `end`, from a position that the caller has or from the start of the log.
    /// The caller's log has `known_length` entries.
    pub async fn fetch_revocations(
        &self,
        mut end: LogPosition,
        known_length: u32,
        has_position: impl Fn(LogPosition) -> bool,
    ) -> Result<LogSegment, LedgerError> {
        let mut runs = Vec::new();
        while end.length > 0 && !has_position(end) {
            let missing_count = Some(end.length.saturating_sub(known_length)).filter(|count| *count > 0);
            let segment = self.fetch_segment(end, missing_count.unwrap_or(MAX_SEGMENT_LENGTH)).await?;
            end = segment.start;
            runs.push(segment.entries);
        }
        Ok(LogSegment { start: end, entries: runs.into_iter().rev().flatten().collect() })
    }

    async fn fetch_segment(&self, end: LogPosition, entry_count: u32) -> Result<LogSegment, LedgerError> {
        let query = SegmentQuery { end_length: end.length, entry_count };
        let verify_segment =
            |segment: LogSegment| segment.verify(end, entry_count).map(|()| segment).map_err(io::Error::other);
        let (connections, request) = (self.0.committee.get_connections(), Request::GetRevocations(query));
        let mut check_response = |_, response| match response {
            Response::Revocations(segment) => verify_segment(segment),
            response => Err(describe_refusal(&response)),
        };
        let ask_validators =
            call_in_turn(&connections, &self.0.revocation_cursor, &request, REQUEST_TIMEOUT, &mut check_response);
        let ask_relays = async {
            sleep(SEARCH_DELAY).await;
            let ask_relay =
                async |relay| verify_segment(timeout(RELAY_TIMEOUT, self.query_relay(relay, query)).await??);
            let requests = Vec::from_iter(self.0.committee.draw_relays().into_iter().map(ask_relay));
            let mut results = stream::iter(requests).buffer_unordered(CONCURRENT_RELAY_COUNT);
            while let Some(result) = results.next().await {
                if let Ok(segment) = result {
                    return Ok(segment);
                }
            }
            let last_failure = format!("no relay has the revocation log up to length={}", end.length);
            Err(LedgerError::Unavailable { validator_count: connections.len(), last_failure })
        };
        Ok(select_ok([ask_validators.boxed(), ask_relays.boxed()]).await?.0)
    }

    async fn query_relay(&self, relay: NodeDescriptor, query: SegmentQuery) -> io::Result<LogSegment> {
        let network = self.0.committee.get_anonymous_network().ok_or(io::ErrorKind::Unsupported)?;
        download_segment_from_relay(network.connect(relay.id, &relay.address, LinkProtocol::Cells).await?, query).await
    }
}
