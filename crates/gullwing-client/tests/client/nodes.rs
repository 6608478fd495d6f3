//! Minimal guards, middles, storage relays and an issuer, which record what they observe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::{BlindedToken, TokenId};
use gullwing_protocol::token_reuse::ReuseProof;
use gullwing_protocol::voucher::Voucher;
use gullwing_transport::cell::{
    Cell, Destination, Forward, ForwardFailure, MAX_CHUNK_LENGTH, PushedUpdate, ResponseEntry,
};
use gullwing_transport::onion::{
    ChannelId, DestinationLayer, Layer, MiddleLayer, OnionSecret, PrefixTable, PutId, ServerChannel,
};

use crate::network::{Faults, TOKEN_SIGNER};
use crate::revocation_log::{LogFault, TestLog};
use crate::storage::StorageState;

const RELAY_ROUND_TRIP_TIME: Duration = Duration::from_millis(50);
/// From the guard and back, for a chain of three relays.
const CHAIN_NOTICE_DELAY: Duration = Duration::from_millis(265);

/// A request cell that reached its middle.
#[derive(Debug, Clone)]
pub struct Observation {
    pub guard: RelayIndex,
    pub middle: RelayIndex,
    pub destinations: Vec<Destination>,
    pub is_chained: bool,
    /// Those of the middle's layer and of each destination's.
    pub channel_ids: Vec<ChannelId>,
}

pub struct Nodes {
    pub directory: Arc<DirectoryView>,
    pub log: TestLog,
    pub observations: Vec<Observation>,
    unpaired_puts: BTreeMap<PutId, Forward>,
    pub fragments: BTreeMap<RelayIndex, Vec<Fragment>>,
    pub storage: StorageState,
    pub refused_cell_count: usize,
    /// The guard and the `since` of the last directory request.
    pub last_directory_request: Option<(RelayIndex, Timestamp)>,
    /// The guard of each directory request.
    pub directory_request_guards: Vec<RelayIndex>,
    /// How many request cells reach their middle before one is lost.
    pub cells_until_loss: Option<usize>,
    /// The bytes in a directory chunk. By default every update needs several requests.
    pub chunk_length: usize,
    pub voucher_quota: u64,
    /// Until then the issuer sheds every request.
    pub issuer_overload_end: Timestamp,
    pub voucher_refusals: Vec<(Voucher, Refusal)>,
    /// The index of a token that a relay has started to repair.
    pub reserved_indexes: BTreeMap<(RelayIndex, TokenId), u8>,
    prefixes: PrefixTable<ChannelId>,
    debited_tokens: BTreeSet<BlindedToken>,
    relay_secrets: Vec<OnionSecret>,
    issuer_secret: OnionSecret,
}

fn accept_channel<L: Layer>(secret: &OnionSecret, layer: &[u8]) -> ServerChannel<L> {
    ServerChannel::accept(secret, &read_channel_id(layer)).unwrap()
}

fn read_channel_id(layer: &[u8]) -> ChannelId {
    ChannelId(*layer.first_chunk().unwrap())
}

fn build_page_chunks(
    request_id: u32,
    version: u64,
    page: &[u8],
    chunk_length: usize,
    first_chunk_index: u16,
) -> Vec<(Duration, Cell)> {
    let chunk_count = page.len().div_ceil(chunk_length) as u16;
    let chunks = (0..).zip(page.chunks(chunk_length).map(Bytes::copy_from_slice));
    let build_cell = |(chunk_index, bytes)| Cell::PageChunk { request_id, version, chunk_index, chunk_count, bytes };
    chunks.skip(first_chunk_index.into()).take(64).map(|chunk| (Duration::ZERO, build_cell(chunk))).collect()
}

impl Nodes {
    pub fn new(directory: Arc<DirectoryView>, relay_secrets: Vec<OnionSecret>, issuer_secret: OnionSecret) -> Self {
        let (observations, fragments, storage, debited_tokens) = Default::default();
        Self {
            unpaired_puts: BTreeMap::new(),
            directory,
            log: TestLog::default(),
            observations,
            fragments,
            storage,
            refused_cell_count: 0,
            last_directory_request: None,
            directory_request_guards: Vec::new(),
            cells_until_loss: None,
            chunk_length: 1,
            voucher_quota: 1000,
            issuer_overload_end: Timestamp(0),
            voucher_refusals: Vec::new(),
            reserved_indexes: BTreeMap::new(),
            prefixes: PrefixTable::default(),
            debited_tokens,
            relay_secrets,
            issuer_secret,
        }
    }

    pub fn build_status(&self, guard: RelayIndex, faults: &Faults, time: Timestamp, is_greeting: bool) -> Cell {
        let time = time + faults.clock_advances.get(&guard).copied().unwrap_or_default();
        let guard_delay_ms = faults.guard_delays.get(&guard).map(|delay| delay.as_millis() as u16);
        Cell::Status {
            time,
            directory_version: faults.stale_directories.get(&guard).unwrap_or(&self.directory).version(),
            queueing_delay_ms: guard_delay_ms.unwrap_or(faults.reported_queueing_delay_ms),
            silent_relays: faults.reported_relays.iter().copied().collect(),
            revocations: self.log.build_suffix(guard).filter(|_| is_greeting),
        }
    }

    fn serve_update(&mut self, guard: RelayIndex, since: Timestamp, faults: &Faults) -> Vec<u8> {
        self.last_directory_request = Some((guard, since));
        self.directory_request_guards.push(guard);
        let mut update = self.directory.encode_update(since).unwrap();
        *update.last_mut().unwrap() ^= u8::from(faults.forging_guard == Some(guard));
        update
    }

    /// Returns the push of `guard` to a subscriber that has the changes up to `since`, and advances that.
    pub fn build_push(&mut self, guard: RelayIndex, since: &mut Timestamp, faults: &Faults) -> Option<Cell> {
        if faults.stale_directories.contains_key(&guard) || *since >= self.directory.timestamp() {
            return None;
        }
        let (since, version) = (std::mem::replace(since, self.directory.timestamp()), self.directory.version());
        let is_short = self.directory.encode_update(since).unwrap().len() <= self.chunk_length;
        let build_update = || PushedUpdate { since, version, bytes: self.serve_update(guard, since, faults).into() };
        Some(Cell::DirectoryPush(is_short.then(build_update).map(Box::new)))
    }

    /// Returns the responses of `guard` to `cell`, each with the time that relays add.
    pub fn handle_cell(
        &mut self,
        guard: RelayIndex,
        cell: Cell,
        faults: &Faults,
        time: Timestamp,
    ) -> Vec<(Duration, Cell)> {
        match cell {
            Cell::StatusRequest => vec![(Duration::ZERO, self.build_status(guard, faults, time, false))],
            Cell::SuffixRequest | Cell::SegmentRequest { .. }
                if matches!(self.log.faults.get(&guard), Some(LogFault::Silent)) =>
            {
                Vec::new()
            }
            Cell::SuffixRequest => vec![(Duration::ZERO, Cell::Suffix(self.log.build_suffix(guard)))],
            Cell::SegmentRequest { request_id, query, first_chunk_index } => {
                self.log.segment_lengths.push(query.entry_count);
                let mut segment = self.log.get_replica(guard).log().get_segment(query);
                if let (Some(segment), Some(LogFault::ForgedSegment)) = (&mut segment, self.log.faults.get(&guard)) {
                    segment.entries[0].0[0] ^= 1;
                }
                build_page_chunks(request_id, 1, &encode_value(&segment), MAX_CHUNK_LENGTH, first_chunk_index)
            }
            Cell::DirectoryRequest { since, first_chunk_index } => {
                let update = self.serve_update(guard, since, faults);
                let (version, chunk_count) =
                    (self.directory.version(), update.len().div_ceil(self.chunk_length) as u16);
                let chunks = (0..).zip(update.chunks(self.chunk_length).map(Bytes::copy_from_slice));
                let cells = chunks.map(|(chunk_index, bytes)| Cell::DirectoryChunk {
                    version,
                    chunk_index,
                    chunk_count,
                    bytes,
                });
                cells.skip(first_chunk_index.into()).take(64).map(|cell| (Duration::ZERO, cell)).collect()
            }
            Cell::PageRequest { request_id, query, length, first_chunk_index } => {
                let page = self.directory.directory().encode_page(query, length.into());
                build_page_chunks(request_id, self.directory.version(), &page, self.chunk_length, first_chunk_index)
            }
            Cell::ToGuard { .. } if faults.dropping_guards.contains(&guard) => Vec::new(),
            Cell::ToGuard { tag, .. } if faults.guards_refusing_sessions.contains(&guard) => {
                self.refused_cell_count += 1;
                vec![(
                    Duration::ZERO,
                    Cell::FromGuard { tag, layer: Err(ForwardFailure::NotAdmitted(faults.get_congestion())) },
                )]
            }
            Cell::ToGuard { tag, .. } if faults.shedding_guards.contains(&guard) => {
                vec![(Duration::ZERO, Cell::FromGuard { tag, layer: Err(ForwardFailure::Overloaded) })]
            }
            Cell::ToGuard { tag, middle, .. } if faults.is_unreachable(guard, middle) => {
                let refusal = Cell::FromGuard { tag, layer: Err(ForwardFailure::Unreachable) };
                Vec::from_iter(faults.is_silence_detected.then_some((Duration::ZERO, refusal)))
            }
            Cell::ToGuard { tag, middle, layer } => {
                if self.cells_until_loss.take_if(|count| *count == 0).is_some() {
                    return Vec::new();
                }
                self.cells_until_loss = self.cells_until_loss.map(|count| count - 1);
                let mut channel = accept_channel::<MiddleLayer>(&self.relay_secrets[middle.0 as usize], &layer);
                let (_, mut forwards) = channel.open_request(&layer).unwrap();
                // No spare responds, so every late put needs the client's own hedge.
                let spares: Vec<_> = forwards.extract_if(.., |forward| forward.is_spare()).collect();
                let conditional_forwards: Vec<_> = forwards.extract_if(.., |forward| forward.is_conditional).collect();
                let destinations = forwards.iter().map(|forward| forward.destination).collect();
                let forwards = self.prefixes.restore_followers(read_channel_id(&layer), forwards);
                if faults.spare_sending_middle == Some(middle) {
                    self.send_spares(middle, forwards.iter().cloned().chain(spares), time);
                }
                let layers = forwards.iter().map(|forward| &forward.layer).chain([&layer]);
                let channel_ids = layers.map(|layer| read_channel_id(layer)).collect();
                let is_chained = forwards.iter().any(|forward| forward.is_chained);
                self.observations.push(Observation { guard, middle, destinations, is_chained, channel_ids });
                let seal_entries = |entries| Ok(channel.seal_response(&entries, &mut rand::rng()).unwrap());
                self.forward_requests(middle, (forwards, conditional_forwards), faults, time)
                    .into_iter()
                    .map(|(delay, entries)| {
                        (delay + faults.queueing_delay, Cell::FromGuard { tag, layer: seal_entries(entries) })
                    })
                    .collect()
            }
            other => panic!("a client sent {other:?}"),
        }
    }

    /// Sends each spare as soon as it and its put have been among `forwards`, and drops the response.
    fn send_spares(&mut self, middle: RelayIndex, forwards: impl Iterator<Item = Forward>, time: Timestamp) {
        for forward in forwards {
            let Some(id) = forward.get_put_id() else { continue };
            if let Some(other) = self.unpaired_puts.insert(id, forward.clone()) {
                let (put, spare) = if forward.is_spare() { (other, forward) } else { (forward, other) };
                self.forward_request(middle, put.restore_spare(&spare), &Faults::default(), time);
            }
        }
    }

    /// Returns the content of each response cell. A silent relay loses a chain, unless the middle knows of it or an
    /// earlier relay has had a fragment.
    fn forward_requests(
        &mut self,
        middle: RelayIndex,
        (forwards, conditional_forwards): (Vec<Forward>, Vec<Forward>),
        faults: &Faults,
        time: Timestamp,
    ) -> Vec<(Duration, Vec<ResponseEntry>)> {
        let (mut cells, mut chain, mut is_split) = (Vec::new(), Vec::new(), false);
        let (forger, mut chain_delay) = (faults.chain_forger.map(Destination::Relay), RELAY_ROUND_TRIP_TIME * 3 / 2);
        let is_forged = forwards.iter().any(|forward| forward.is_chained && Some(forward.destination) == forger);
        let mut is_lost = false;
        for forward in forwards {
            let (destination, is_carried) = (forward.destination, forward.is_chained && !is_split);
            if forward.is_chained && is_forged && Some(destination) != forger {
                let Destination::Relay(relay) = destination else { panic!("a client chained {destination:?}") };
                let mut channel =
                    accept_channel::<DestinationLayer>(&self.relay_secrets[relay.0 as usize], &forward.layer);
                let refusal =
                    (channel.open_request(&forward.layer).unwrap().0, Response::Refused(Refusal::NotCandidate));
                let layer = channel.seal_response(&refusal, &mut rand::rng()).unwrap();
                chain.push(ResponseEntry {
                    destination,
                    layer: Ok(if faults.is_chain_refused { layer } else { vec![0; 56].into() }),
                });
            } else if !(is_carried && is_lost) {
                let mut responses = self.forward_request(middle, forward, faults, time);
                is_split |= is_carried && responses.len() > 1;
                is_lost |= is_carried && responses.is_empty();
                if let Some((delay, entry)) =
                    responses.pop_if(|(_, entry)| is_carried && !is_split && entry.layer.is_ok())
                {
                    chain_delay += delay - RELAY_ROUND_TRIP_TIME * 3 / 2;
                    chain.push(entry);
                }
                cells.extend(responses.into_iter().map(|(delay, entry)| (delay, vec![entry])));
            }
        }
        for forward in conditional_forwards.into_iter().filter(|_| is_split) {
            let observation = self.observations.last_mut().unwrap();
            observation.destinations.push(forward.destination);
            let responses = self.forward_request(middle, forward, faults, time);
            cells.extend(responses.into_iter().map(|(delay, entry)| (delay, vec![entry])));
        }
        cells.extend((is_lost || chain_delay > CHAIN_NOTICE_DELAY).then_some((CHAIN_NOTICE_DELAY, Vec::new())));
        cells.extend((!is_lost && !chain.is_empty()).then_some((chain_delay, chain)));
        cells
    }

    fn forward_request(
        &mut self,
        middle: RelayIndex,
        forward: Forward,
        faults: &Faults,
        time: Timestamp,
    ) -> Vec<(Duration, ResponseEntry)> {
        let Forward { destination, layer, .. } = forward;
        let secret = match destination {
            Destination::Relay(relay) if faults.is_unreachable(middle, relay) => {
                let refusal = ResponseEntry { destination, layer: Err(ForwardFailure::Unreachable) };
                return Vec::from_iter(faults.is_silence_detected.then_some((RELAY_ROUND_TRIP_TIME, refusal)));
            }
            Destination::Relay(relay) => &self.relay_secrets[relay.0 as usize],
            Destination::Issuer(_) if time < self.issuer_overload_end => {
                let refusal = ResponseEntry { destination, layer: Err(ForwardFailure::Overloaded) };
                return vec![(2 * RELAY_ROUND_TRIP_TIME, refusal)];
            }
            Destination::Issuer(_) => &self.issuer_secret,
        };
        let mut channel = accept_channel::<DestinationLayer>(secret, &layer);
        let (sequence_number, request) = channel.open_request(&layer).unwrap();
        let seal_response =
            |response| Ok(channel.seal_response(&(sequence_number, response), &mut rand::rng()).unwrap());
        let responses =
            self.handle_request(destination, request.expand(), time + faults.storage_clock_advance).into_iter();
        let storage_delay = match destination {
            Destination::Relay(relay) => faults.storage_delays.get(&relay).copied().unwrap_or_default(),
            Destination::Issuer(_) => Duration::ZERO,
        };
        responses
            .map(|response| {
                (
                    2 * RELAY_ROUND_TRIP_TIME + storage_delay,
                    ResponseEntry { destination, layer: seal_response(response) },
                )
            })
            .collect()
    }

    fn handle_request(&mut self, destination: Destination, request: Request, time: Timestamp) -> Vec<Response> {
        match (destination, request) {
            (Destination::Relay(relay), Request::Put(fragment)) => vec![self.store_fragment(relay, *fragment, time)],
            (Destination::Relay(relay), request @ (Request::LookUpRevocation(_) | Request::PayRevocation(_))) => {
                vec![self.handle_revocation_request(relay, request, time)]
            }
            (Destination::Relay(relay), request) => self.handle_recipient_request(relay, request, time),
            (Destination::Issuer(_), Request::GetAllowance { .. }) => vec![Response::Allowance(None)],
            (Destination::Issuer(_), Request::IssueTokens { voucher, blinded_tokens, .. }) => {
                match self.voucher_refusals.iter().find(|(refused, _)| refused.secret == voucher) {
                    // An issuer answers a query of the quota without its key.
                    Some((_, Refusal::UnknownIssuerKey)) if blinded_tokens.is_empty() => vec![self.issue_tokens(&[])],
                    Some(&(_, refusal)) => vec![Response::Refused(refusal)],
                    None => vec![self.issue_tokens(&blinded_tokens)],
                }
            }
            other => panic!("a client sent {other:?}"),
        }
    }

    fn store_fragment(&mut self, relay: RelayIndex, fragment: Fragment, time: Timestamp) -> Response {
        let (calendar, epoch) = (self.directory.parameters().calendar, fragment.manifest.public.epoch);
        if !(calendar.get_put_opening(epoch)..calendar.get_put_cutoff(epoch)).contains(&time) {
            return Response::Refused(Refusal::EpochClosed);
        }
        let manifest = &fragment.manifest.public;
        if self.directory.get_issuer_key(&manifest.token.issuer_key_id).is_some_and(|key| key.is_suspended) {
            return Response::Refused(Refusal::IssuerSuspended);
        }
        if *self.storage.spent_tokens.entry((relay, manifest.token.compute_id())).or_insert(manifest.into())
            != manifest.into()
        {
            let mut manifests = self.fragments.get(&relay).into_iter().flatten().map(|stored| &stored.manifest.public);
            let proof = manifests.find(|stored| stored.token == manifest.token).cloned().map(ReuseProof::Manifest);
            return proof.map_or(Response::Refused(Refusal::TokenReused), |proof| Response::TokenReused(proof.into()));
        }
        if self
            .reserved_indexes
            .get(&(relay, manifest.token.compute_id()))
            .is_some_and(|&index| index != fragment.index)
        {
            return Response::Refused(Refusal::IndexReserved);
        }
        let fragments = self.fragments.entry(relay).or_default();
        if !fragments.contains(&fragment) {
            fragments.push(fragment);
        }
        Response::Saved
    }

    fn issue_tokens(&mut self, tokens: &[BlindedToken]) -> Response {
        let new_count = tokens.iter().filter(|token| !self.debited_tokens.contains(token)).count() as u64;
        let Some(remaining_count) = self.voucher_quota.checked_sub(new_count) else {
            return Response::Refused(Refusal::VoucherExhausted);
        };
        self.voucher_quota = remaining_count;
        self.debited_tokens.extend(tokens);
        let signatures = tokens.iter().map(|token| TOKEN_SIGNER.sign_blinded(token).unwrap()).collect();
        Response::Tokens { signatures, remaining_count, bound_epoch: None }
    }
}
