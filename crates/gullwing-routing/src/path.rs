//! One guard and middle of a circuit, with the onion channels that run through them.

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_transport::cell::{Cell, CircuitTag, Destination, Forward};
use gullwing_transport::onion::{ClientChannel, DestinationLayer, EphemeralKey, MiddleLayer, SequenceNumber};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::error::RoutingError;
use crate::guard_link::LinkId;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PathId {
    pub guard: RelayIndex,
    pub middle: RelayIndex,
}

/// Identifies one transmission of a request on its circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct AttemptId {
    pub sequence_number: SequenceNumber,
    pub destination: Destination,
    pub path_id: PathId,
}

pub(crate) struct Path {
    pub id: PathId,
    /// The arrival of the last authentic cell from the middle.
    pub last_response_at: Option<Instant>,
    /// Drawn again for each connection.
    pub tag: Option<(LinkId, CircuitTag)>,
    pub middle_channel: ClientChannel<MiddleLayer>,
    /// That of all `destination_channels`, of which none is ever removed.
    destination_key: EphemeralKey,
    destination_channels: Vec<(Destination, ClientChannel<DestinationLayer>)>,
}

impl Path {
    pub fn new(id: PathId, directory: &DirectoryView, rng: &mut StdRng) -> Result<Self, RoutingError> {
        let middle = directory.get_relay(id.middle).ok_or(RoutingError::NoMiddle)?;
        let middle_channel = ClientChannel::new(&middle.node, rng)?;
        let (destination_key, destination_channels) = (EphemeralKey::generate(rng), Vec::new());
        Ok(Self { id, last_response_at: None, tag: None, middle_channel, destination_key, destination_channels })
    }

    pub fn get_channel(&mut self, destination: Destination) -> Option<&mut ClientChannel<DestinationLayer>> {
        self.destination_channels.iter_mut().find(|(other, _)| *other == destination).map(|(_, channel)| channel)
    }

    pub fn get_or_create_channel(
        &mut self,
        destination: Destination,
        directory: &DirectoryView,
    ) -> Result<&mut ClientChannel<DestinationLayer>, RoutingError> {
        if self.get_channel(destination).is_none() {
            let node = match destination {
                Destination::Relay(index) => directory.get_relay(index).map(|relay| &relay.node),
                Destination::Issuer(index) => directory.get_issuer(index).map(|issuer| &issuer.node),
            };
            let channel =
                ClientChannel::with_key(node.ok_or(RoutingError::UnknownDestination)?, &self.destination_key)?;
            self.destination_channels.reserve_exact(1);
            self.destination_channels.push((destination, channel));
        }
        Ok(self.get_channel(destination).expect("the channel was just inserted"))
    }

    /// Returns the cell that carries `forwards` to the middle on link `link_id`.
    pub fn seal_cell(
        &mut self,
        forwards: Vec<Forward>,
        link_id: LinkId,
        rng: &mut StdRng,
    ) -> Result<Cell, RoutingError> {
        self.tag.take_if(|(other_id, _)| *other_id != link_id);
        let (_, tag) = *self.tag.get_or_insert_with(|| (link_id, CircuitTag(rng.random())));
        let (_, layer) = self.middle_channel.seal_request(&forwards)?;
        Ok(Cell::ToGuard { tag, middle: self.id.middle, layer })
    }
}
