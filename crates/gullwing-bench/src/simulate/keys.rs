//! The private keys of a world, and the genesis that lists their public halves.

use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisError, GenesisPlan, Parameters, ValidatorEntry, build_genesis,
};
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::Epoch;
use gullwing_testnet::network::Machine;
use gullwing_transport::onion;
use gullwing_validator::SoloKey;
use rand::rngs::StdRng;

use super::credentials::get_signer;

const FOUNDING_ESCROW: u64 = 100_000;
const FOUNDING_BALANCE: u64 = 1 << 40;

/// The keys of one relay.
#[derive(Debug, Clone)]
pub struct RelayKeys {
    /// Its identity, from which [`onion::OnionSecret::derive`] yields its onion key.
    pub identity: SigningKey,
    /// Its operator's account key.
    pub operator: SigningKey,
}

impl RelayKeys {
    pub(crate) fn generate(rng: &mut StdRng) -> Self {
        Self { identity: SigningKey::generate(rng), operator: SigningKey::generate(rng) }
    }
}

/// The current keys of every machine.
#[derive(Debug, Clone)]
pub struct WorldKeys {
    /// By machine index, which for a founding relay is also its directory index.
    pub relays: Vec<RelayKeys>,
    /// The first mailbox of each device.
    pub mailboxes: Vec<MailboxSecret>,
    /// The issuer's identity.
    pub issuer: SigningKey,
    /// The validator's identity.
    pub validator: SigningKey,
    /// The key that certifies directories and ledger state.
    pub group_key: SoloKey,
}

pub(crate) fn build_descriptor(machine: Machine, identity: &SigningKey) -> NodeDescriptor {
    onion::build_descriptor(identity, &machine.get_address())
}

impl WorldKeys {
    pub(crate) fn generate(relay_count: u32, client_count: u32, rng: &mut StdRng) -> Self {
        Self {
            relays: (0..relay_count).map(|_| RelayKeys::generate(rng)).collect(),
            mailboxes: (0..client_count).map(|_| MailboxSecret::generate(rng)).collect(),
            issuer: SigningKey::generate(rng),
            validator: SigningKey::generate(rng),
            group_key: SoloKey::generate(rng),
        }
    }

    /// Returns every machine of the world.
    pub fn list_machines(&self) -> impl Iterator<Item = Machine> + use<> {
        [Machine::Observer, Machine::Validator, Machine::Issuer]
            .into_iter()
            .chain((0..).map(Machine::Relay).take(self.relays.len()))
            .chain((0..).map(Machine::Client).take(self.mailboxes.len()))
    }

    /// Returns the identity of `machine`, if it is a server.
    pub fn get_node_id(&self, machine: Machine) -> Option<NodeId> {
        self.get_identity(machine).map(|identity| NodeId(identity.public_key()))
    }

    pub(crate) fn get_identity(&self, machine: Machine) -> Option<&SigningKey> {
        match machine {
            Machine::Relay(index) => Some(&self.relays[index as usize].identity),
            Machine::Issuer => Some(&self.issuer),
            Machine::Validator => Some(&self.validator),
            Machine::Client(_) | Machine::Observer => None,
        }
    }

    pub(crate) fn build_genesis(&self, parameters: Parameters) -> Result<Genesis, GenesisError> {
        let build_relay = |(index, keys): (u32, &RelayKeys)| FoundingRelay {
            node: build_descriptor(Machine::Relay(index), &keys.identity),
            operator: AccountId(keys.operator.public_key()),
        };
        let NodeDescriptor { id, address, .. } = build_descriptor(Machine::Validator, &self.validator);
        build_genesis(GenesisPlan {
            timestamp: parameters.calendar.origin,
            parameters,
            group_key: self.group_key.get_group_key(),
            validators: vec![ValidatorEntry { id, consensus_address: address.clone(), address }],
            relays: (0..).zip(&self.relays).map(build_relay).collect(),
            issuers: vec![FoundingIssuer {
                node: build_descriptor(Machine::Issuer, &self.issuer),
                keys: vec![get_signer(Epoch(0)).public_key().clone()],
                escrow: FOUNDING_ESCROW,
                balance: FOUNDING_BALANCE,
            }],
            treasury: FOUNDING_BALANCE,
        })
    }
}
