//! Distributed key generation (Joint-Feldman), without a dealer.
//!
//! Every founder must take part, and any invalid message aborts the run. So no share is ever revealed, and a final
//! comparison of the outputs replaces the broadcast channel that the protocol otherwise needs.

use std::collections::BTreeMap;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use commonware_codec::Codec;
use commonware_cryptography::Signer as _;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{Dealer, Info, Logs, Player, Reveal, SignedDealerLog};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::N3f1;
use commonware_utils::ordered::Set;

use crate::ValidatorKey;
use crate::key_share::{
    KeyShare, MAX_COMMITTEE_SIZE, OUTPUT_CODEC_CONFIG, decode_identity, decode_validator_keys, encode_validator_key,
};

const NAMESPACE: &[u8] = b"gullwing/v1/key-generation";

/// Private, authenticated channels between the founders.
#[async_trait]
pub trait RoundExchange: Send {
    /// Sends each other founder its message, and returns the message that each sent in the same round.
    async fn exchange_messages(
        &mut self,
        outgoing: BTreeMap<ValidatorKey, Bytes>,
    ) -> io::Result<BTreeMap<ValidatorKey, Bytes>>;
}

/// The reason that a key generation was aborted. The founders can run it again.
#[derive(Debug, thiserror::Error)]
pub enum KeyGenerationError {
    /// The list of founders is unusable.
    #[error("invalid committee: {0}")]
    Committee(String),
    /// A founder did not follow the protocol, or has another list of founders.
    #[error("invalid key generation message from validator {validator}: {reason}")]
    Message {
        /// The sender's identity key, in hexadecimal.
        validator: String,
        /// The check that failed.
        reason: String,
    },
    /// The dealer logs do not yield a key whose shares are all secret.
    #[error("key generation failed: {0}")]
    Output(String),
    /// A channel failed.
    #[error(transparent)]
    Exchange(#[from] io::Error),
}

impl KeyGenerationError {
    fn from_committee(reason: impl fmt::Display) -> Self {
        Self::Committee(reason.to_string())
    }

    fn from_message(validator: &PublicKey, reason: impl fmt::Display) -> Self {
        Self::Message { validator: validator.to_string(), reason: reason.to_string() }
    }
}

/// Runs the key generation as the member of `committee` whose Ed25519 seed is `identity_seed`.
pub async fn generate_key_share(
    identity_seed: &[u8; 32],
    committee: &[ValidatorKey],
    exchange: &mut dyn RoundExchange,
) -> Result<KeyShare, KeyGenerationError> {
    let members = decode_validator_keys(committee).map_err(KeyGenerationError::from_committee)?;
    let info =
        Info::new::<N3f1>(NAMESPACE, 0, None, Mode::NonZeroCounter, Reveal::V1, members.clone(), members.clone())
            .map_err(KeyGenerationError::from_committee)?;
    let identity = decode_identity(identity_seed);
    let mut player = Player::new(info.clone(), identity.clone()).map_err(KeyGenerationError::from_committee)?;
    let mut session = Session { identity, members, info, exchange };

    let log = session.exchange_dealings(&mut player).await?;
    let logs = session.exchange_logs(log).await?;
    let (output, share) = player
        .finalize::<N3f1>(&mut rand::rng(), logs, &Sequential)
        .map_err(|error| KeyGenerationError::Output(error.to_string()))?;
    if let Some(validator) = output.revealed().iter().next() {
        return Err(KeyGenerationError::Output(format!("the share of validator {validator} was revealed")));
    }
    let outputs = session.broadcast_value(&output, &OUTPUT_CODEC_CONFIG).await?;
    if let Some((validator, _)) = outputs.iter().find(|(_, other_output)| *other_output != output) {
        return Err(KeyGenerationError::from_message(validator, "it computed another group key"));
    }
    Ok(KeyShare { term: 0, output, share })
}

struct Session<'a> {
    identity: PrivateKey,
    members: Set<PublicKey>,
    info: Info<MinSig, PublicKey>,
    exchange: &'a mut dyn RoundExchange,
}

impl Session<'_> {
    /// Deals a share of a new secret to each member, and acknowledges each member's dealing.
    async fn exchange_dealings(
        &mut self,
        player: &mut Player<MinSig, PrivateKey>,
    ) -> Result<SignedDealerLog<MinSig, PublicKey>, KeyGenerationError> {
        let (mut dealer, commitment, dealings) =
            Dealer::start::<N3f1>(rand::rng(), self.info.clone(), self.identity.clone(), None)
                .map_err(KeyGenerationError::from_committee)?;
        let dealings = dealings.into_iter().map(|(member, dealing)| (member, (commitment.clone(), dealing))).collect();
        let mut acknowledgements = Vec::new();
        for (member, (commitment, dealing)) in self.exchange_values(dealings, &(MAX_COMMITTEE_SIZE, ())).await? {
            let acknowledgement = player
                .dealer_message::<N3f1>(member.clone(), commitment, dealing)
                .map_err(|error| KeyGenerationError::from_message(&member, error))?
                .expect("each member deals once");
            acknowledgements.push((member, acknowledgement));
        }
        for (member, acknowledgement) in self.exchange_values(acknowledgements, &()).await? {
            dealer
                .receive_player_ack(member.clone(), acknowledgement)
                .map_err(|error| KeyGenerationError::from_message(&member, error))?;
        }
        Ok(dealer.finalize::<N3f1>())
    }

    async fn exchange_logs(
        &mut self,
        log: SignedDealerLog<MinSig, PublicKey>,
    ) -> Result<Logs<MinSig, PublicKey, N3f1>, KeyGenerationError> {
        let mut logs = Logs::new(self.info.clone());
        for (member, log) in self.broadcast_value(&log, &MAX_COMMITTEE_SIZE).await? {
            let (dealer, log) = log
                .check(&self.info)
                .filter(|(dealer, _)| *dealer == member)
                .ok_or_else(|| KeyGenerationError::from_message(&member, "invalid dealer log signature"))?;
            logs.record(dealer, log);
        }
        Ok(logs)
    }

    async fn broadcast_value<T: Codec + Clone>(
        &mut self,
        value: &T,
        codec_config: &T::Cfg,
    ) -> Result<Vec<(PublicKey, T)>, KeyGenerationError> {
        let values = self.members.iter().map(|member| (member.clone(), value.clone())).collect();
        self.exchange_values(values, codec_config).await
    }

    /// Runs one round. `values` and the result have one entry per member, including this one.
    async fn exchange_values<T: Codec>(
        &mut self,
        values: Vec<(PublicKey, T)>,
        codec_config: &T::Cfg,
    ) -> Result<Vec<(PublicKey, T)>, KeyGenerationError> {
        let mut outgoing: BTreeMap<_, _> =
            values.iter().map(|(member, value)| (encode_validator_key(member), value.encode())).collect();
        let own_message = outgoing.remove_entry(&encode_validator_key(&self.identity.public_key()));
        let mut incoming = self.exchange.exchange_messages(outgoing).await?;
        incoming.extend(own_message);
        let decode_message = |member: &PublicKey| {
            let message = incoming.remove(&encode_validator_key(member)).unwrap_or_default();
            let value = T::decode_cfg(message, codec_config);
            Ok((member.clone(), value.map_err(|error| KeyGenerationError::from_message(member, error))?))
        };
        self.members.iter().map(decode_message).collect()
    }
}
