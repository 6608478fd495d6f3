//! A stand-in for the validators that certifies the directory of a fleet under churn.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt as _, TryStreamExt as _};
use gullwing_consensus::Committee as _;
use gullwing_ledger::api::{Frame, MAX_CONCURRENT_REQUESTS, Request, Response, get_directory_poll_timeout};
use gullwing_protocol::directory::{CertifiedDirectory, Directory, DirectoryView, RelayEntry, RelayIndex, RelaySalt};
use gullwing_protocol::genesis::GroupSignature;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::revocation_log::{LogSegment, LogSummary, RevocationLog, SegmentQuery};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Timestamp;
use gullwing_testnet::network::Machine;
use gullwing_transport::link::Link;
use gullwing_validator::SoloKey;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::sync::watch;

use crate::simulate::keys::{RelayKeys, WorldKeys, build_descriptor};

/// The churn of `workloads/fleet.toml`.
const DEPARTURES_PER_HOUR: f64 = 0.05;
const RETURNS_PER_HOUR: f64 = 1.0;
const REPLACEMENT_PROBABILITY: f64 = 0.04;

/// The keys of every relay that has ever been listed, by relay index.
pub(crate) struct Population {
    pub keys: WorldKeys,
    pub replaced_relays: BTreeSet<RelayIndex>,
    pub has_churn: bool,
    pub revocations: Option<RevocationSource>,
    pub rng: StdRng,
}

/// A revocation log that grows at random.
pub(crate) struct RevocationSource {
    pub log: RevocationLog,
    entries_per_second: f64,
    rng: StdRng,
}

impl RevocationSource {
    /// Starts with the fewest entries that a greeting has, so that no download precedes the steady state.
    pub(crate) fn new(entries_per_year: u32, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let log = RevocationLog::from_entries(&[(); 8].map(|()| RevocationId(rng.random())));
        Self { log, entries_per_second: f64::from(entries_per_year) / (365.0 * 86_400.0), rng }
    }

    fn append_entries(&mut self, duration: Duration) -> LogSummary {
        for _ in 0..duration.as_secs() {
            if self.rng.random_bool(self.entries_per_second) {
                self.log.append_entries(&[RevocationId(self.rng.random())]);
            }
        }
        self.log.build_summary(1, None)
    }
}

impl Population {
    /// Returns the newest version that follows `current` by `time`, if there is one.
    pub(crate) fn build_successor(&mut self, current: &DirectoryView, time: Timestamp) -> Option<Directory> {
        let interval = current.parameters().directory_interval();
        let mut directory = current.directory().clone();
        while directory.timestamp + interval <= time {
            directory.version += 1;
            directory.timestamp = directory.timestamp + interval;
            if self.has_churn {
                self.apply_churn(&mut directory, interval.as_secs_f64() / 3600.0);
            }
            directory.revocations = self.revocations.as_mut().map(|source| source.append_entries(interval));
        }
        (directory.version > current.version()).then_some(directory)
    }

    fn apply_churn(&mut self, directory: &mut Directory, hours: f64) {
        let mut replacements = Vec::new();
        for relay in &mut directory.relays {
            let rate = if relay.is_active() { DEPARTURES_PER_HOUR } else { RETURNS_PER_HOUR };
            if !self.rng.random_bool(rate * hours) || self.replaced_relays.contains(&relay.index) {
                continue;
            }
            if !relay.is_active() && self.rng.random_bool(REPLACEMENT_PROBABILITY) {
                replacements.push(self.replace_relay(relay, directory.timestamp));
            } else {
                relay.activity_changes.push(directory.timestamp);
            }
        }
        directory.relays.extend(replacements);
    }

    fn replace_relay(&mut self, relay: &RelayEntry, time: Timestamp) -> RelayEntry {
        self.replaced_relays.insert(relay.index);
        let (index, keys) = (self.keys.relays.len() as u32, RelayKeys::generate(&mut self.rng));
        self.keys.relays.push(keys.clone());
        RelayEntry {
            index: RelayIndex(index),
            node: build_descriptor(Machine::Relay(index), &keys.identity),
            operator: AccountId(keys.operator.public_key()),
            class: relay.class,
            guard_half: relay.guard_half,
            salt: RelaySalt(self.rng.random()),
            updated_at: time,
            activity_changes: vec![time],
        }
    }
}

pub(crate) async fn certify_directory(
    current: &DirectoryView,
    directory: Directory,
    key: &SoloKey,
) -> anyhow::Result<Arc<DirectoryView>> {
    let message = directory.compute_statement().compute_message(current.network_id());
    let signature = GroupSignature(key.sign_message(message).await);
    Ok(current.verify_successor(CertifiedDirectory { directory, signature })?)
}

/// Answers the heartbeats, directory requests and revocation requests of one node.
pub(crate) async fn serve_link(
    link: Link,
    subscribe_to_directory: impl Fn() -> watch::Receiver<Arc<DirectoryView>>,
    get_segment: impl Fn(SegmentQuery) -> Option<LogSegment>,
) -> io::Result<()> {
    let get_segment = &get_segment;
    let respond_to_frame = |frame: bytes::Bytes| {
        let directory = subscribe_to_directory();
        async move {
            let Frame { request_id, body } = borsh::from_slice(&frame)?;
            let body = match body {
                Request::GetRevocations(query) => {
                    get_segment(query).map_or(Response::CatchingUp, Response::Revocations)
                }
                request => respond_to_request(request, directory).await,
            };
            Ok(encode_value(&Frame { request_id, body }).into())
        }
    };
    link.stream.map_ok(respond_to_frame).try_buffer_unordered(MAX_CONCURRENT_REQUESTS).forward(link.sink).await
}

async fn respond_to_request(request: Request, mut directory: watch::Receiver<Arc<DirectoryView>>) -> Response {
    match request {
        Request::GetDirectory { since } => {
            let timeout = get_directory_poll_timeout(directory.borrow().parameters());
            let newer = tokio::time::timeout(timeout, directory.wait_for(|view| view.timestamp() > since)).await;
            Response::Directory(newer.ok().and_then(|view| view.ok()?.encode_update(since)))
        }
        Request::Heartbeat | Request::Ping => Response::Acknowledged,
        _ => Response::CatchingUp,
    }
}
