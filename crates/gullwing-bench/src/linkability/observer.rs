//! Records what each operator sees, decrypting the layers for which it has the key.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use gullwing_client::{Client, ClientError};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::request::Request;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::{Cell, CircuitTag};
use gullwing_transport::link::LinkProtocol;
use gullwing_transport::onion::{ChannelId, DestinationLayer, Layer, MiddleLayer, OnionSecret, ServerChannel};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use super::{Experiment, Rule};
use crate::simulate::world::World;

/// Packets of one subject that are closer than this are one event.
const EVENT_RESOLUTION_MS: u64 = 200;
/// How much of a ciphertext is compared. Two that are equal anywhere under AES-GCM are equal here.
const CIPHERTEXT_PREFIX_LENGTH: usize = 56;
/// A cell above this length carries a fragment.
pub(super) const FRAGMENT_CELL_LENGTH: usize = 700;
/// One relay in this many interferes. It is coprime to the period of the class assignment.
const ACTIVE_RELAY_STRIDE: usize = 5;
const DROP_PROBABILITY: f64 = 0.25;
const DELAY_PROBABILITY: f64 = 0.5;
const MAX_DELAY: Duration = Duration::from_secs(6);

/// Something that an operator can tell apart from others of its kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    /// An IP address, seen as a guard. It never changes, which is the operator's best case.
    Client(u32),
    /// A channel, seen as a middle.
    Circuit(ChannelId),
    /// A mailbox address, seen as storage.
    Address(Epoch, MailboxAddress),
}

/// All that one operator saw of one subject.
#[derive(Debug, Clone, Default)]
pub(super) struct Trace {
    /// The client that the subject belongs to. Used only to check guesses.
    pub owner: u32,
    /// The address that a circuit fetches. Used only to select the candidates.
    pub circuit_address: Option<MailboxAddress>,
    /// Whether the subject is an address that its owner has asked about.
    has_owner_request: bool,
    /// When the subject's owner showed activity, and when the operator released a packet that it had delayed.
    pub times_ms: Vec<u64>,
    /// When a fragment passed to or from a client, or was put at an address.
    pub message_times_ms: Vec<u64>,
    /// When the owner last updated its directory before it first asked about this address. Used only by a control.
    pub directory_update_ms: Option<u64>,
    /// When the onion key that opened that request was the newest one, if the operator has had several.
    pub key_date_ms: Option<u64>,
    /// The 8-byte strings in its cells and decrypted layers.
    pub fingerprints: HashSet<[u8; 8]>,
}

impl Trace {
    /// Skips strings with two zero bytes, which are lengths, counters and padding. To save memory only a quarter
    /// of the others are kept, chosen by content so that both copies of a string keep the same ones.
    fn add_bytes(&mut self, bytes: &[u8]) {
        let is_sampled = |window: &&[u8; 8]| window[0] % 4 == 1 && window.iter().filter(|&&byte| byte == 0).count() < 2;
        self.fingerprints.extend(bytes.array_windows().filter(is_sampled));
    }

    fn add_layer(&mut self, tag: CircuitTag, layer: &[u8]) {
        self.fingerprints.insert(tag.0.to_le_bytes());
        self.add_ciphertext(layer);
    }

    fn add_ciphertext(&mut self, layer: &[u8]) {
        self.add_bytes(&layer[..layer.len().min(CIPHERTEXT_PREFIX_LENGTH)]);
        if layer.len() > FRAGMENT_CELL_LENGTH {
            // A put ends with a second ciphertext.
            self.add_bytes(&layer[layer.len() - CIPHERTEXT_PREFIX_LENGTH..]);
        }
    }

    fn sort_events(&mut self) {
        for times in [&mut self.times_ms, &mut self.message_times_ms] {
            times.sort_unstable();
            times.dedup_by(|later, earlier| *later - *earlier < EVENT_RESOLUTION_MS);
        }
    }
}

/// One operator's observations.
pub(super) type Record = BTreeMap<Subject, Trace>;

/// Returns the record of one operator that runs the relays of all `records`.
pub(super) fn merge_records(records: &[Record]) -> Record {
    let mut merged = Record::new();
    for (&subject, trace) in records.iter().flatten() {
        let total = merged.entry(subject).or_insert_with(|| Trace {
            owner: trace.owner,
            circuit_address: trace.circuit_address,
            ..Trace::default()
        });
        total.times_ms.extend(&trace.times_ms);
        total.message_times_ms.extend(&trace.message_times_ms);
        total.fingerprints.extend(&trace.fingerprints);
    }
    merged.values_mut().for_each(Trace::sort_events);
    merged
}

/// Returns `record` as it would be if the requests of a mailbox's owner carried an identifier of the client.
pub(super) fn add_client_identifiers(mut record: Record) -> Record {
    for trace in record.values_mut().filter(|trace| trace.has_owner_request) {
        trace.fingerprints.insert(u64::from(trace.owner).to_le_bytes());
    }
    record
}

/// What no operator knows: the client behind each channel and address.
#[derive(Default)]
struct Owners {
    channels: HashMap<ChannelId, u32>,
    addresses: HashMap<MailboxAddress, u32>,
    /// When each client last received a directory update.
    directory_updates_ms: HashMap<u32, u64>,
    /// That time at the first use of each middle's channel.
    channel_updates_ms: HashMap<ChannelId, Option<u64>>,
    /// The middle's channel that carries each channel of a storage relay.
    middle_channels: HashMap<ChannelId, ChannelId>,
    /// The address that each middle's channel fetches.
    circuit_addresses: HashMap<ChannelId, MailboxAddress>,
}

struct Operator {
    secret: OnionSecret,
    record: Record,
    middle_channels: HashMap<ChannelId, ServerChannel<MiddleLayer>>,
    destination_channels: HashMap<ChannelId, ServerChannel<DestinationLayer>>,
    /// The address whose responses carry each tag.
    /// The request for which a renewal on each channel stands.
    last_fetches: HashMap<ChannelId, Request>,
    tag_addresses: HashMap<CircuitTag, Subject>,
    /// The address of each fragment that it was given, by the first bytes of the token id.
    token_addresses: HashMap<[u8; 8], Subject>,
}

fn open_layer<L: Layer>(
    secret: &OnionSecret,
    channels: &mut HashMap<ChannelId, ServerChannel<L>>,
    layer: &[u8],
) -> Option<(ChannelId, L::Request)> {
    let id = ServerChannel::<L>::read_channel_id(layer).ok()?;
    let channel = channels.entry(id).or_insert_with(|| ServerChannel::accept(secret, &id).expect("clients are honest"));
    Some((id, channel.open_request(layer).ok()?.1))
}

impl Operator {
    fn get_trace(&mut self, subject: Subject, owner: u32) -> &mut Trace {
        self.record.entry(subject).or_insert_with(|| Trace { owner, ..Trace::default() })
    }

    fn observe_as_guard(&mut self, client: u32, cell: Option<&Cell>, time_ms: u64, owners: &mut Owners) {
        let trace = self.get_trace(Subject::Client(client), client);
        trace.times_ms.push(time_ms);
        if let Some(Cell::ToGuard { tag, layer, .. } | Cell::FromGuard { tag, layer: Ok(layer) }) = cell {
            trace.add_layer(*tag, layer);
            trace.message_times_ms.extend((layer.len() > FRAGMENT_CELL_LENGTH).then_some(time_ms));
        }
        if let Some(Cell::ToGuard { layer, .. }) = cell
            && let Ok(id) = ServerChannel::<MiddleLayer>::read_channel_id(layer)
        {
            owners.channels.insert(id, client);
            owners.channel_updates_ms.entry(id).or_insert(owners.directory_updates_ms.get(&client).copied());
        }
        if let Some(Cell::DirectoryChunk { .. }) = cell {
            owners.directory_updates_ms.insert(client, time_ms);
        }
    }

    fn observe_as_middle(&mut self, tag: CircuitTag, layer: &[u8], time_ms: u64, owners: &mut Owners) -> Option<()> {
        let (id, forwards) = open_layer(&self.secret, &mut self.middle_channels, layer)?;
        let client = *owners.channels.get(&id)?;
        let trace = self.get_trace(Subject::Circuit(id), client);
        trace.add_layer(tag, layer);
        trace.times_ms.push(time_ms);
        for forward in forwards {
            trace.add_ciphertext(&forward.layer);
            let destination_id = ServerChannel::<DestinationLayer>::read_channel_id(&forward.layer).ok()?;
            owners.channels.insert(destination_id, client);
            owners.middle_channels.insert(destination_id, id);
        }
        Some(())
    }

    fn observe_as_storage(&mut self, tag: CircuitTag, layer: &[u8], time_ms: u64, owners: &mut Owners) -> Option<()> {
        let (channel_id, request) = open_layer(&self.secret, &mut self.destination_channels, layer)?;
        let mut request = request.expand();
        match request {
            Request::Fetch { .. } => drop(self.last_fetches.insert(channel_id, request.clone())),
            Request::RenewLease { .. } => request = self.last_fetches.get(&channel_id)?.clone(),
            _ => {}
        }
        let (epoch, address, token_id) = match &mut request {
            Request::Put(fragment) => {
                let (public, private) = (&mut fragment.manifest.public, &fragment.manifest.private);
                let token_id = public.token.compute_id();
                // The directory publishes this id, and all the issuer's tokens of an epoch share it.
                public.token.issuer_key_id = IssuerKeyId([0; _]);
                (public.epoch, private.address, Some(token_id))
            }
            Request::Fetch { authorization, .. } | Request::Acknowledge { authorization, .. } => {
                owners
                    .circuit_addresses
                    .extend(owners.middle_channels.get(&channel_id).map(|&id| (id, authorization.address)));
                (authorization.epoch, authorization.address, None)
            }
            _ => return None,
        };
        let subject = Subject::Address(epoch, address);
        self.tag_addresses.insert(tag, subject);
        self.token_addresses.extend(token_id.and_then(|id| Some((*id.0.first_chunk()?, subject))));
        let trace = self.get_trace(subject, *owners.addresses.get(&address)?);
        trace.add_layer(tag, layer);
        trace.add_bytes(&encode_value(&request));
        if token_id.is_some() { &mut trace.message_times_ms } else { &mut trace.times_ms }.push(time_ms);
        if token_id.is_none() && !trace.has_owner_request {
            trace.directory_update_ms =
                owners.middle_channels.get(&channel_id).and_then(|id| owners.channel_updates_ms[id]);
        }
        trace.has_owner_request |= token_id.is_none();
        Some(())
    }

    /// A peer's tombstone shows when the recipient was online, even to a holder that it did not ask.
    fn observe_peer_message(&mut self, bytes: &[u8], time_ms: u64) {
        for subject in bytes.array_windows().filter_map(|window| self.token_addresses.get(window)) {
            self.record.get_mut(subject).into_iter().for_each(|trace| trace.times_ms.push(time_ms));
        }
    }
}

/// Sees every packet of a world, and shows each to the operators at its two ends.
pub(super) struct Observer {
    experiment: Experiment,
    start: Instant,
    operators: Vec<Operator>,
    owners: Owners,
    rng: StdRng,
}

impl Observer {
    pub(super) fn new(world: &mut World, experiment: Experiment) -> Self {
        let operators = world.keys.relays.iter().map(|keys| Operator {
            secret: OnionSecret::derive(&keys.identity),
            record: Record::new(),
            middle_channels: HashMap::new(),
            destination_channels: HashMap::new(),
            last_fetches: HashMap::new(),
            tag_addresses: HashMap::new(),
            token_addresses: HashMap::new(),
        });
        Self {
            experiment,
            start: Instant::now(),
            operators: operators.collect(),
            owners: Owners::default(),
            rng: world.fork_rng(),
        }
    }

    /// Learns the addresses of every mailbox of `client`, whose index is `owner`, up to `last_epoch`.
    pub(super) fn add_mailboxes(&mut self, owner: u32, client: &Client, last_epoch: Epoch) -> Result<(), ClientError> {
        for mailbox in client.list_mailboxes()? {
            let keys = *client.get_link(Some(&mailbox.name))?.mailbox();
            let addresses = (0..=last_epoch.0).map(|epoch| keys.derive_address(&client.network_id(), Epoch(epoch)));
            self.owners.addresses.extend(addresses.map(|address| (address, owner)));
        }
        Ok(())
    }

    pub(super) fn inspect_packet(&mut self, route: Route, packet: Packet<'_>, transit: &mut Transit) {
        // What a guard sends in a client's session is observed, and interfered with, as the session's frames.
        let is_guard_datagram = matches!((packet, route.destination), (Packet::Datagram { .. }, Machine::Client(_)));
        if route.protocol == LinkProtocol::Ledger || is_guard_datagram {
            return;
        }
        let mut cells: Vec<_> = packet.list_frames().iter().map(|frame| Cell::decode(frame).ok()).collect();
        if cells.is_empty() {
            cells.push(None);
        }
        let is_delayed = cells.iter().any(|cell| self.is_interfering(route, cell.as_ref())) && self.interfere(transit);
        let time_ms = (self.start.elapsed() + transit.delay).as_millis() as u64;
        if transit.copy_count > 0 {
            cells.into_iter().for_each(|cell| self.observe_cell(route, cell, time_ms, is_delayed));
        }
    }

    /// `cell` is `None` for a packet without one, such as a handshake.
    fn observe_cell(&mut self, route: Route, cell: Option<Cell>, time_ms: u64, is_delayed: bool) {
        match (route.source, route.destination, cell) {
            (Machine::Client(client), Machine::Relay(guard), cell)
            | (Machine::Relay(guard), Machine::Client(client), cell) => {
                self.operators[guard as usize].observe_as_guard(client, cell.as_ref(), time_ms, &mut self.owners);
            }
            (
                Machine::Relay(source),
                _,
                Some(Cell::FromDestination { tag, .. } | Cell::ToChain { tag, .. } | Cell::FromChain { tag, .. }),
            ) if is_delayed => {
                let Operator { record, tag_addresses, .. } = &mut self.operators[source as usize];
                let trace = tag_addresses.get(&tag).and_then(|subject| record.get_mut(subject));
                trace.into_iter().for_each(|trace| trace.times_ms.push(time_ms));
            }
            (_, Machine::Relay(relay), Some(cell)) => self.observe_relayed_cell(relay, cell, time_ms),
            _ => {}
        }
    }

    fn observe_relayed_cell(&mut self, relay: u32, cell: Cell, time_ms: u64) {
        let operator = &mut self.operators[relay as usize];
        match cell {
            Cell::ToMiddle { tag, layer } => drop(operator.observe_as_middle(tag, &layer, time_ms, &mut self.owners)),
            Cell::ToDestination { tag, layer } => {
                operator.observe_as_storage(tag, &layer, time_ms, &mut self.owners);
            }
            Cell::ToChain { tag, layer, chain } => {
                operator.observe_as_storage(tag, &layer, time_ms, &mut self.owners);
                let trace = operator.tag_addresses.get(&tag).and_then(|subject| operator.record.get_mut(subject));
                if let Some(trace) = trace {
                    let requests = chain.requests.iter().chain(&chain.conditional_requests);
                    requests.chain(&chain.responses).for_each(|entry| trace.add_ciphertext(&entry.layer));
                }
            }
            Cell::Peer(bytes) => operator.observe_peer_message(&bytes, time_ms),
            _ => {}
        }
    }

    fn is_interfering(&self, route: Route, cell: Option<&Cell>) -> bool {
        let is_on_circuit = matches!(route.destination, Machine::Client(_))
            || matches!(
                cell,
                Some(
                    Cell::ToMiddle { .. }
                        | Cell::ToDestination { .. }
                        | Cell::FromDestination { .. }
                        | Cell::FromMiddle { .. }
                        | Cell::ToChain { .. }
                        | Cell::FromChain { .. }
                )
            );
        let is_from_active_relay =
            matches!(route.source, Machine::Relay(index) if (index as usize).is_multiple_of(ACTIVE_RELAY_STRIDE));
        self.experiment.is_active && is_from_active_relay && is_on_circuit
    }

    /// Drops or delays a packet at random, and returns whether it was delayed.
    fn interfere(&mut self, transit: &mut Transit) -> bool {
        transit.copy_count = (!self.rng.random_bool(DROP_PROBABILITY)).into();
        let is_delayed = self.rng.random_bool(DELAY_PROBABILITY);
        if is_delayed {
            transit.delay += self.rng.random_range(Duration::ZERO..MAX_DELAY);
            transit.is_ordered = false;
        }
        is_delayed
    }

    /// Returns the records of the operators whose guesses count: with interference, those that interfered.
    pub(super) fn take_records(&mut self) -> Vec<Record> {
        let are_merged = self.experiment.removed_rule == Some(Rule::OneClassPerOperator);
        let stride = if self.experiment.is_active && !are_merged { ACTIVE_RELAY_STRIDE } else { 1 };
        let mut records: Vec<_> =
            self.operators.iter_mut().step_by(stride).map(|operator| std::mem::take(&mut operator.record)).collect();
        for (subject, trace) in records.iter_mut().flatten() {
            if let Subject::Circuit(id) = subject {
                trace.circuit_address = self.owners.circuit_addresses.get(id).copied();
                if trace.circuit_address.is_none() {
                    trace.times_ms.clear();
                }
            }
            trace.sort_events();
        }
        records
    }
}
