//! Sends the cells of two polls or two sends of a client through a chosen guard and middle.
//!
//! The connection has no identity and the mailbox is new. Only the storage relays can seal the responses, so neither
//! hop can answer without forwarding.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures::{SinkExt as _, TryStreamExt as _};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::{Direction, DirectoryView, NodeDescriptor, PlacementGroup, RelayEntry};
use gullwing_protocol::fragment::{Fragment, FragmentHash, Manifest, PrivateManifest, PublicManifest};
use gullwing_protocol::mailbox::{EpochKey, MailboxSecret};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::ReceiptHash;
use gullwing_protocol::request::{ChannelBinding, FIRST_PAGE_LENGTH, FragmentForm, Request};
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, Token};
use gullwing_transport::cell::{Cell, CircuitTag, Destination, Forward, ResponseEntry};
use gullwing_transport::datagram::{Ticket, TicketSlot};
use gullwing_transport::link::{Link, LinkProtocol, Network, SessionOptions};
use gullwing_transport::onion::{
    ClientChannel, DestinationLayer, EphemeralKey, MiddleLayer, OnionError, RequestBatch, pack_entries,
};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

const HELLO_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies to the TCP connection, and to each transmission of the requests.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
const TRANSMISSION_COUNT: usize = 2;
const MAX_RECONNECTION_DELAY: Duration = Duration::from_secs(5);
/// The share of probes that use TCP, as followers and clients behind a proxy do.
const TCP_PROBABILITY: f64 = 0.25;

/// The requests of one probe. Every path that carries them has the same destinations.
pub(super) struct CircuitProbe<'a> {
    view: &'a DirectoryView,
    direction: Direction,
    key: EpochKey,
    group: PlacementGroup,
    /// The first n relays. Those from `request_count` on get only the conditional requests of a poll.
    destinations: Vec<&'a RelayEntry>,
    request_count: usize,
    uses_tcp: bool,
}

/// The client's end of one path.
struct Circuit {
    tag: CircuitTag,
    middle: ClientChannel<MiddleLayer>,
    destinations: Vec<(Destination, ClientChannel<DestinationLayer>)>,
}

impl Circuit {
    /// Returns the destinations that have an authentic response in the middle's `layer`.
    fn list_responders(&self, layer: &[u8]) -> impl Iterator<Item = Destination> {
        self.middle.open_response(layer).into_iter().flatten().filter_map(|ResponseEntry { destination, layer }| {
            let (_, channel) = self.destinations.iter().find(|(other, _)| *other == destination)?;
            channel.open_response(&layer.ok()?).ok().map(|_| destination)
        })
    }
}

impl<'a> CircuitProbe<'a> {
    pub(super) fn new(view: &'a DirectoryView, epoch: Epoch, direction: Direction, rng: &mut StdRng) -> Self {
        let (key, parameters) =
            (MailboxSecret::generate(rng).derive_epoch_key(view.network_id(), epoch), view.parameters());
        let group = compute_placement_group(epoch, &key.address(), parameters.group_count);
        let request_count = match direction {
            Direction::Send => parameters.coding.fragment_count,
            Direction::Receive => parameters.coding.required_count,
        };
        let placement = view.get_placement(epoch, group);
        let relays = placement.preference_list.iter().filter_map(|&index| view.get_relay(index));
        let destinations: Vec<_> = relays.take(parameters.coding.fragment_count.into()).collect();
        let request_count = destinations.len().min(request_count.into());
        Self { view, direction, key, group, destinations, request_count, uses_tcp: rng.random_bool(TCP_PROBABILITY) }
    }

    /// Succeeds if most destinations respond through `guard` and `middle`, and do so again on a resumed connection.
    pub(super) async fn test_path(
        &self,
        network: &dyn Network,
        guard: &NodeDescriptor,
        middle: &RelayEntry,
        rng: &mut StdRng,
    ) -> io::Result<()> {
        let mut circuit = self.create_circuit(middle, rng).map_err(io::Error::other)?;
        let (link, ticket_slot) = self.connect_to_guard(network, guard, None).await?;
        self.exchange_requests(link, &mut circuit, middle).await?;

        sleep(rng.random_range(Duration::ZERO..MAX_RECONNECTION_DELAY)).await;
        circuit.tag = CircuitTag(rng.random());
        let (link, _) = self.connect_to_guard(network, guard, ticket_slot.take_ticket()).await?;
        match self.exchange_requests(link, &mut circuit, middle).await {
            // A guard may have evicted the ticket.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => {
                let (link, _) = self.connect_to_guard(network, guard, None).await?;
                self.exchange_requests(link, &mut circuit, middle).await
            }
            result => result,
        }
    }

    async fn exchange_requests(&self, mut link: Link, circuit: &mut Circuit, middle: &RelayEntry) -> io::Result<()> {
        let mut responders = BTreeSet::new();
        for index in 0..TRANSMISSION_COUNT {
            // As in a routine poll, only the first attempt is a chain.
            let is_chained = index == 0 && self.direction == Direction::Receive;
            let cells = self.seal_requests(circuit, middle, is_chained).map_err(io::Error::other)?;
            let exchange_cells = async {
                link.sink.send_all(&mut futures::stream::iter(cells.iter().map(Cell::encode).map(Ok))).await?;
                while 2 * responders.len() <= self.request_count {
                    let frame = link.stream.try_next().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
                    if let Cell::FromGuard { layer: Ok(layer), .. } = Cell::decode(&frame)? {
                        responders.extend(circuit.list_responders(&layer));
                    }
                }
                Ok(())
            };
            if let Ok(result) = timeout(STEP_TIMEOUT, exchange_cells).await {
                return result;
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Returns the link, and the slot for the ticket that follows `ticket`.
    async fn connect_to_guard(
        &self,
        network: &dyn Network,
        guard: &NodeDescriptor,
        ticket: Option<Ticket>,
    ) -> io::Result<(Link, TicketSlot)> {
        let options =
            SessionOptions { hello_timeout: HELLO_TIMEOUT / 2, is_redundant: self.direction == Direction::Send };
        if !self.uses_tcp
            && let Ok(Ok(session)) = timeout(HELLO_TIMEOUT, network.connect_datagrams(guard, options, ticket)).await
        {
            return Ok((session.link, session.next_ticket));
        }
        let link = timeout(STEP_TIMEOUT, network.connect(guard.id, &guard.address, LinkProtocol::Cells)).await??;
        Ok((link, TicketSlot::default()))
    }

    fn create_circuit(&self, middle: &RelayEntry, rng: &mut StdRng) -> Result<Circuit, OnionError> {
        let key = EphemeralKey::generate(rng);
        let create_channel = |relay: &&RelayEntry| {
            ClientChannel::with_key(&relay.node, &key).map(|channel| (Destination::Relay(relay.index), channel))
        };
        let destinations = self.destinations.iter().map(create_channel).collect::<Result<_, _>>()?;
        Ok(Circuit { tag: CircuitTag(rng.random()), middle: ClientChannel::new(&middle.node, rng)?, destinations })
    }

    fn seal_requests(
        &self,
        circuit: &mut Circuit,
        middle: &RelayEntry,
        is_chained: bool,
    ) -> Result<Vec<Cell>, OnionError> {
        let (mut batch, mut forwards) = (RequestBatch::default(), Vec::new());
        for (rank, (destination, channel)) in circuit.destinations.iter_mut().enumerate() {
            let (_, layer) =
                channel.seal_batched_request(&self.build_request(rank, channel.binding()).abbreviate(), &mut batch)?;
            let is_conditional = rank >= self.request_count;
            if is_chained || !is_conditional {
                forwards.push(Forward { is_chained, is_conditional, ..Forward::new(*destination, layer) });
            }
        }
        let seal_cell = |entries| {
            Ok(Cell::ToGuard {
                tag: circuit.tag,
                middle: middle.index,
                layer: circuit.middle.seal_request(&entries)?.1,
            })
        };
        pack_entries(forwards).map(seal_cell).collect()
    }

    fn build_request(&self, rank: usize, binding: ChannelBinding) -> Request {
        match self.direction {
            Direction::Send => Request::Put(Box::new(self.build_unpaid_fragment(rank as u8))),
            Direction::Receive => Request::Fetch {
                authorization: self.key.sign_authorization(&binding),
                start: TokenPrefix::MIN,
                last_byte: u8::MAX,
                limit: FIRST_PAGE_LENGTH,
                lease_s: 0,
                cover: CoverRequest::default(),
                form: FragmentForm::Compact,
            },
        }
    }

    /// A storage relay refuses it, and a sealed refusal has the length of an acknowledgement.
    fn build_unpaid_fragment(&self, index: u8) -> Fragment {
        let coding = self.view.parameters().coding;
        let public = PublicManifest {
            token: Token { issuer_key_id: IssuerKeyId([0; _]), one_time_key: [0; _], signature: [0; _] },
            epoch: self.key.epoch(),
            group: self.group,
            receipt_hashes: vec![ReceiptHash([0; _]); coding.fragment_count.into()],
            private_hash: [0; _],
            signature: Signature([0; _]),
        };
        let private = PrivateManifest {
            address: self.key.address(),
            fragment_hashes: vec![FragmentHash([0; _]); coding.fragment_count.into()],
            seal_tag: SealTag([0; _]),
        };
        Fragment { manifest: Manifest { public, private }, index, data: vec![0; coding.shard_length()] }
    }
}
