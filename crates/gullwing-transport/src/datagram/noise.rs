//! The two flights of a session's Noise handshake. A relay's static key is its onion key.
//!
//! ```text
//! client (NK)   -> e, es                            <- e, ee, greeting
//! relay (IK)    -> e, es, s, ss, initiator's id     <- e, ee, se
//! ```
//!
//! A first flight can be replayed and has no forward secrecy, so it carries no cells. The responder uses the keys only
//! after a data packet has opened under them, which proves the initiator's keys and that it receives at its address.

mod primitives;

use gullwing_protocol::directory::{NodeDescriptor, OnionKey};
use gullwing_protocol::signature::{NodeId, SigningKey};
use snow::{Builder, HandshakeState};
use zeroize::Zeroizing;

use self::primitives::{KEY_LENGTH, Primitives, TAG_LENGTH};
use super::cipher::{PacketCipher, Side};
use super::packet::SessionId;
use crate::onion::OnionSecret;

const CLIENT_PROTOCOL_NAME: &str = "Noise_NK_25519_AESGCM_SHA256";
const RELAY_PROTOCOL_NAME: &str = "Noise_IK_25519_AESGCM_SHA256";
/// Carries the version of the wire format.
const PROLOGUE_LABEL: &[u8] = b"gullwing/v5/datagram-session";
/// The length of the responder's flight without its payload.
pub(super) const RESPONSE_OVERHEAD_LENGTH: usize = KEY_LENGTH + TAG_LENGTH;
const MAX_OVERHEAD_LENGTH: usize = 2 * (KEY_LENGTH + TAG_LENGTH);

/// What a relay proves in a handshake.
#[derive(Clone)]
pub(crate) struct RelayIdentity {
    id: NodeId,
    secret: OnionSecret,
}

/// The responder's result of a handshake.
pub(super) struct HandshakeResponse {
    pub flight: Vec<u8>,
    pub cipher: PacketCipher,
}

impl RelayIdentity {
    pub(crate) fn new(identity: &SigningKey) -> Self {
        Self { id: NodeId(identity.public_key()), secret: OnionSecret::derive(identity) }
    }

    /// Answers a client's `flight` with `payload`.
    pub(super) fn respond_to_client(&self, id: SessionId, flight: &[u8], payload: &[u8]) -> Option<HandshakeResponse> {
        let mut state = build_state(CLIENT_PROTOCOL_NAME, &build_prologue(id, &self.id), Some(self), None).ok()?;
        read_flight(&mut state, flight)?;
        build_response(&mut state, payload)
    }

    /// Answers a relay's `flight` if `is_relay` holds for its id and static key, and returns that id.
    pub(super) fn respond_to_relay(
        &self,
        id: SessionId,
        flight: &[u8],
        is_relay: impl FnOnce(&NodeId, &OnionKey) -> bool,
    ) -> Option<(NodeId, HandshakeResponse)> {
        let mut state = build_state(RELAY_PROTOCOL_NAME, &build_prologue(id, &self.id), Some(self), None).ok()?;
        let peer = NodeId(read_flight(&mut state, flight)?.try_into().ok()?);
        if !is_relay(&peer, &OnionKey(state.get_remote_static()?.try_into().ok()?)) {
            return None;
        }
        Some((peer, build_response(&mut state, &[])?))
    }
}

/// A handshake that waits for the responder's flight.
pub(super) struct Initiator(Box<HandshakeState>);

impl Initiator {
    /// Returns the handshake with its first flight, or `None` if the onion key of `peer` has low order. A client has
    /// no `identity`.
    pub(super) fn start(
        identity: Option<&RelayIdentity>,
        id: SessionId,
        peer: &NodeDescriptor,
    ) -> Option<(Self, Vec<u8>)> {
        let (protocol_name, payload) = match identity {
            Some(identity) => (RELAY_PROTOCOL_NAME, identity.id.0.as_slice()),
            None => (CLIENT_PROTOCOL_NAME, [].as_slice()),
        };
        let state = build_state(protocol_name, &build_prologue(id, &peer.id), identity, Some(&peer.onion_key)).ok()?;
        let mut initiator = Self(Box::new(state));
        let flight = write_flight(&mut initiator.0, payload)?;
        Some((initiator, flight))
    }

    /// Reads the responder's `flight`, and returns the cipher and the payload.
    pub(super) fn finish(mut self, flight: &[u8]) -> Option<(PacketCipher, Vec<u8>)> {
        let payload = read_flight(&mut self.0, flight)?;
        Some((derive_cipher(&mut self.0, Side::Initiator), payload))
    }
}

impl Drop for Initiator {
    /// Overwrites the chaining key, which `snow` would leave in freed memory. A responder's is only on the stack.
    fn drop(&mut self) {
        *self.0 = build_state(CLIENT_PROTOCOL_NAME, &[], None, Some(&OnionKey([0; KEY_LENGTH])))
            .expect("the initiator of NK needs only the responder's key");
        std::hint::black_box(&mut *self.0);
    }
}

/// Includes `responder`, because a relay can register another's onion key and then forward handshakes to it.
fn build_prologue(id: SessionId, responder: &NodeId) -> Vec<u8> {
    [PROLOGUE_LABEL, &id.get().to_le_bytes(), &responder.0].concat()
}

/// Returns an initiator's state if there is a `responder_key`, and otherwise a responder's.
fn build_state(
    protocol_name: &str,
    prologue: &[u8],
    identity: Option<&RelayIdentity>,
    responder_key: Option<&OnionKey>,
) -> Result<HandshakeState, snow::Error> {
    let static_key = identity.map(|identity| identity.secret.key_pair());
    let primitives = Box::new(Primitives { static_key: static_key.cloned() });
    let mut builder = Builder::with_resolver(protocol_name.parse()?, primitives).prologue(prologue)?;
    if let Some(key) = static_key {
        builder = builder.local_private_key(key.as_secret_bytes())?;
    }
    match responder_key {
        Some(key) => builder.remote_public_key(&key.0)?.build_initiator(),
        None => builder.build_responder(),
    }
}

fn read_flight(state: &mut HandshakeState, flight: &[u8]) -> Option<Vec<u8>> {
    let mut payload = vec![0; flight.len()];
    let length = state.read_message(flight, &mut payload).ok()?;
    payload.truncate(length);
    Some(payload)
}

fn write_flight(state: &mut HandshakeState, payload: &[u8]) -> Option<Vec<u8>> {
    let mut flight = vec![0; MAX_OVERHEAD_LENGTH + payload.len()];
    let length = state.write_message(payload, &mut flight).ok()?;
    flight.truncate(length);
    Some(flight)
}

fn build_response(state: &mut HandshakeState, payload: &[u8]) -> Option<HandshakeResponse> {
    Some(HandshakeResponse { flight: write_flight(state, payload)?, cipher: derive_cipher(state, Side::Responder) })
}

fn derive_cipher(state: &mut HandshakeState, side: Side) -> PacketCipher {
    assert!(state.is_handshake_finished(), "the keys are secret only after both flights");
    PacketCipher::new(side, Zeroizing::new(state.dangerously_get_raw_split().into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::onion::build_descriptor;

    const ID: SessionId = SessionId::MIN;

    fn create_relay(seed: u8) -> (RelayIdentity, NodeDescriptor) {
        let key = SigningKey::from_seed(&[seed; 32]);
        (RelayIdentity::new(&key), build_descriptor(&key, ""))
    }

    #[test]
    fn rejects_a_flight_for_another_session_or_another_relay_with_the_same_key() {
        let (identity, node) = create_relay(1);
        let impostor = NodeDescriptor { id: NodeId([2; 32]), ..node.clone() };
        for (id, peer, is_valid) in [(ID, &node, true), (SessionId::MAX, &node, false), (ID, &impostor, false)] {
            let (_, flight) = Initiator::start(None, id, peer).unwrap();
            assert_eq!(identity.respond_to_client(ID, &flight, &[]).is_some(), is_valid);
        }
    }

    #[test]
    fn rejects_a_relay_that_claims_the_id_of_another() {
        let [(responder, node), (_, listed)] = [1, 2].map(create_relay);
        for (seed, expected_peer) in [(2, Some(listed.id)), (3, None)] {
            let initiator = RelayIdentity { id: listed.id, ..create_relay(seed).0 };
            let (_, flight) = Initiator::start(Some(&initiator), ID, &node).unwrap();
            let response =
                responder.respond_to_relay(ID, &flight, |id, key| (id, key) == (&listed.id, &listed.onion_key));
            assert_eq!(response.map(|(peer, _)| peer), expected_peer);
        }
    }

    #[test]
    fn rejects_a_low_order_onion_key_and_any_changed_byte_of_a_response() {
        let (identity, node) = create_relay(1);
        assert!(Initiator::start(None, ID, &NodeDescriptor { onion_key: OnionKey([0; 32]), ..node.clone() }).is_none());
        for byte_index in 0..=RESPONSE_OVERHEAD_LENGTH {
            let (initiator, flight) = Initiator::start(None, ID, &node).unwrap();
            let mut response = identity.respond_to_client(ID, &flight, &[7]).unwrap();
            response.flight[byte_index] ^= 0x80;
            assert!(initiator.finish(&response.flight).is_none());
        }
    }

    #[test]
    fn draws_new_ephemeral_keys_at_both_ends() {
        let (identity, node) = create_relay(1);
        let flights = [(); 2].map(|()| Initiator::start(None, ID, &node).unwrap().1);
        let responses = [(); 2].map(|()| identity.respond_to_client(ID, &flights[0], &[]).unwrap().flight);
        for [first, second] in [flights, responses] {
            assert_ne!(first[..KEY_LENGTH], second[..KEY_LENGTH]);
        }
    }
}
