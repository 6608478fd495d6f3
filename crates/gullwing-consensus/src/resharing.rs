//! Deals the group key again, to the same or to other validators, with commonware's Feldman-Desmedt resharing.
//!
//! Each *dealer* holds a current share, and sends each *player* a private dealing. It then publishes a log with the
//! players' acknowledgements. The first quorum of valid logs determines the new shares.
//!
//! The library lets a log reveal the dealing of a player that did not answer. Here such a log is invalid: f revealed
//! shares and f dishonest validators could certify two conflicting blocks with one honest vote each.

use std::collections::BTreeMap;
use std::io;

use commonware_codec::{Copying, Decode as _, DecodeExt as _, Encode as _, Write as _};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    self, DealerLog, DealerLogSummary, DealerPrivMsg, DealerPubMsg, Logs, Player, Reveal, SignedDealerLog,
};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::N3f1;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use crate::ValidatorKey;
use crate::key_share::{
    KeyShare, MAX_COMMITTEE_SIZE, OUTPUT_CODEC_CONFIG, Output, decode_identity, decode_validator_key,
    decode_validator_keys, encode_validator_key,
};

const NAMESPACE: &[u8] = b"gullwing/v1/resharing";

type Info = feldman_desmedt::Info<MinSig, PublicKey>;

/// What one dealer sends to one player. It is secret, and needs an encrypted, authenticated channel.
pub type Dealing = Zeroizing<Vec<u8>>;

/// One attempt at a resharing. All participants must agree on every field.
#[derive(Debug, Clone)]
pub struct ResharingRound {
    /// The key that is shared.
    pub group_key: [u8; 96],
    /// Distinguishes this attempt from every other with `group_key`.
    pub number: u64,
    /// The term of the new shares.
    pub next_term: u64,
    /// The holders of the current shares.
    pub dealers: Vec<ValidatorKey>,
    /// The holders of the new shares.
    pub players: Vec<ValidatorKey>,
}

/// One validator's dealings, while it collects their acknowledgements.
pub struct Dealer {
    inner: feldman_desmedt::Dealer<MinSig, PrivateKey>,
    current_output: Output,
    unacknowledged_dealings: BTreeMap<ValidatorKey, Dealing>,
}

impl Dealer {
    /// Returns the dealings that must still be delivered, by player.
    pub fn get_unacknowledged_dealings(&self) -> &BTreeMap<ValidatorKey, Dealing> {
        &self.unacknowledged_dealings
    }

    /// Verifies and records the result of [`ResharingRound::acknowledge_dealing`] at `player`.
    pub fn record_acknowledgement(&mut self, player: &ValidatorKey, acknowledgement: &[u8]) -> io::Result<()> {
        let acknowledgement = feldman_desmedt::PlayerAck::decode(Copying(acknowledgement)).map_err(io::Error::other)?;
        self.inner.receive_player_ack(decode_validator_key(player)?, acknowledgement).map_err(io::Error::other)?;
        self.unacknowledged_dealings.remove(player);
        Ok(())
    }

    /// Returns the log to publish. It is valid, and free of secrets, only if no dealing is unacknowledged.
    pub fn into_log(self) -> Vec<u8> {
        (self.current_output, self.inner.finalize::<N3f1>()).encode().into()
    }
}

fn decode_dealing(dealing: &[u8]) -> io::Result<(Output, DealerPubMsg<MinSig>, DealerPrivMsg)> {
    <_>::decode_cfg(Copying(dealing), &(OUTPUT_CODEC_CONFIG, MAX_COMMITTEE_SIZE, ())).map_err(io::Error::other)
}

impl ResharingRound {
    /// Deals `key_share`. Equal values of the secret `seed` give equal dealings, so a dealer can resume after a crash.
    pub fn start_dealer(&self, identity_seed: &[u8; 32], key_share: &KeyShare, seed: &[u8; 32]) -> io::Result<Dealer> {
        let (inner, commitment, messages) = feldman_desmedt::Dealer::start::<N3f1>(
            StdRng::from_seed(*seed),
            self.build_info(&key_share.output)?,
            decode_identity(identity_seed),
            Some(key_share.share.clone()),
        )
        .map_err(io::Error::other)?;
        let encode_dealing = |(player, message): (PublicKey, DealerPrivMsg)| {
            let mut dealing = Dealing::default();
            (key_share.output.clone(), commitment.clone(), message).write(&mut *dealing);
            (encode_validator_key(&player), dealing)
        };
        let unacknowledged_dealings = messages.into_iter().map(encode_dealing).collect();
        Ok(Dealer { inner, current_output: key_share.output.clone(), unacknowledged_dealings })
    }

    /// Verifies the `dealing` of `dealer`, and returns its acknowledgement. Store the dealing before sending that.
    pub fn acknowledge_dealing(
        &self,
        identity_seed: &[u8; 32],
        dealer: &ValidatorKey,
        dealing: &[u8],
    ) -> io::Result<Vec<u8>> {
        let (current_output, commitment, message) = decode_dealing(dealing)?;
        let acknowledgement = Player::new(self.build_info(&current_output)?, decode_identity(identity_seed))
            .map_err(io::Error::other)?
            .dealer_message::<N3f1>(decode_validator_key(dealer)?, commitment, message)
            .map_err(io::Error::other)?;
        Ok(acknowledgement.expect("a new player has no earlier dealing").encode().into())
    }

    /// Returns this player's new share, or `None` if `logs` have no quorum of valid ones. Later logs do not change the
    /// result. Fails if `dealings` lacks one that this player acknowledged.
    pub fn derive_key_share<'a>(
        &self,
        identity_seed: &[u8; 32],
        dealings: &BTreeMap<ValidatorKey, Vec<u8>>,
        logs: impl IntoIterator<Item = (ValidatorKey, &'a [u8])>,
    ) -> io::Result<Option<KeyShare>> {
        let Some((info, logs)) = self.select_logs(logs) else { return Ok(None) };
        let mut player = Player::new(info, decode_identity(identity_seed)).map_err(io::Error::other)?;
        for (dealer, dealing) in dealings {
            let (_, commitment, message) = decode_dealing(dealing)?;
            // This fails for a dealing under a false polynomial, whose log is not selected.
            let _ = player.dealer_message::<N3f1>(decode_validator_key(dealer)?, commitment, message);
        }
        let (output, share) = player.finalize::<N3f1>(&mut rand::rng(), logs, &Sequential).map_err(io::Error::other)?;
        Ok(Some(KeyShare { term: self.next_term, output, share }))
    }

    /// A new player does not know the current public polynomial, so each log states it, and a quorum must agree.
    fn select_logs<'a>(
        &self,
        logs: impl IntoIterator<Item = (ValidatorKey, &'a [u8])>,
    ) -> Option<(Info, Logs<MinSig, PublicKey, N3f1>)> {
        let mut logs_by_output = BTreeMap::new();
        for (dealer, bytes) in logs {
            let Some((current_output, dealer, log)) = self.authenticate_log(&dealer, bytes) else { continue };
            let info = self.build_info(&current_output).expect("the log was authenticated with it");
            let logs = logs_by_output.entry(current_output.encode()).or_insert_with(|| Logs::new(info.clone()));
            logs.record(dealer, log);
            logs.pre_verify(&mut rand::rng(), &Sequential);
            if feldman_desmedt::observe(&mut rand::rng(), logs.clone(), &Sequential).is_ok() {
                return Some((info, logs.clone()));
            }
        }
        None
    }

    fn authenticate_log(
        &self,
        expected_dealer: &ValidatorKey,
        bytes: &[u8],
    ) -> Option<(Output, PublicKey, DealerLog<MinSig, PublicKey>)> {
        let (current_output, log): (Output, SignedDealerLog<MinSig, PublicKey>) =
            <_>::decode_cfg(Copying(bytes), &(OUTPUT_CODEC_CONFIG, MAX_COMMITTEE_SIZE)).ok()?;
        let (dealer, log) = log.check(&self.build_info(&current_output).ok()?)?;
        let is_acknowledged_by_all =
            matches!(log.summary(), DealerLogSummary::Ok { reveals, .. } if reveals.is_empty());
        (is_acknowledged_by_all && encode_validator_key(&dealer) == *expected_dealer).then_some((
            current_output,
            dealer,
            log,
        ))
    }

    fn build_info(&self, current_output: &Output) -> io::Result<Info> {
        let (dealers, players) = (decode_validator_keys(&self.dealers)?, decode_validator_keys(&self.players)?);
        if *current_output.players() != dealers || current_output.public().public().encode()[..] != self.group_key {
            return Err(io::Error::other("the public polynomial is for another committee or group key"));
        }
        let current_output = Some(current_output.clone());
        Info::new::<N3f1>(NAMESPACE, self.number, current_output, Mode::NonZeroCounter, Reveal::V1, dealers, players)
            .map_err(io::Error::other)
    }
}
