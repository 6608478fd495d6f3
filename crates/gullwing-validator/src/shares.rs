//! This validator's key share, and its part in each resharing. It uses no network and no clock.
//!
//! Every secret is durable before the message that depends on it is returned: a seed before its dealings, a dealing
//! before its acknowledgement, and a new share before its confirmation. So a crash at any point loses nothing.

mod files;
#[cfg(test)]
mod simulation;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_consensus::{Dealer, Dealing, KeyShare, ResharingRound, ValidatorKey};
use gullwing_ledger::membership::{Membership, Resharing, ResharingStep, SharingId};
use gullwing_protocol::genesis::{GroupKey, ValidatorEntry};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;
use rand::rngs::StdRng;
use zeroize::{Zeroize as _, Zeroizing};

pub(crate) use self::files::SecretFiles;

pub(crate) const KEY_SHARE_FILE_NAME: &str = "key-share.key";
const ROUND_FILE_NAME: &str = "resharing.key";
const ROUND_FILE_PREFIX: [u8; 22] = *b"gullwing-resharing-v1:";
/// A round that lasts this long is replaced, since a participant may have lost its secrets of that round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(60);

/// Durable storage for named secrets. Its methods may block the thread.
pub(crate) trait SecretStore: Send {
    fn read_secret(&self, name: &str) -> io::Result<Option<Zeroizing<Vec<u8>>>>;
    /// Atomically replaces the secret, or removes it if `content` is `None`. The former content is erased.
    fn write_secret(&self, name: &str, content: Option<&[u8]>) -> io::Result<()>;
}

/// A message that is due. [`ShareManager::advance_resharing`] returns it until it has had its effect.
pub(crate) enum Outgoing {
    Dealing { player: ValidatorEntry, dealing: Dealing },
    Step(ResharingStep),
}

/// The content of `ROUND_FILE_NAME`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct RoundSecrets {
    term: u64,
    round: u64,
    dealer_seed: [u8; 32],
    /// The first valid one of each dealer. A dealer that could replace it could publish a log for the replaced one.
    dealings: BTreeMap<ValidatorKey, Vec<u8>>,
    next_share: Option<Vec<u8>>,
}

impl Drop for RoundSecrets {
    fn drop(&mut self) {
        self.dealer_seed.zeroize();
        self.dealings.values_mut().chain(&mut self.next_share).for_each(Vec::zeroize);
    }
}

impl RoundSecrets {
    fn decode_file(bytes: &[u8]) -> io::Result<Self> {
        let secrets = bytes.strip_prefix(&ROUND_FILE_PREFIX).and_then(|content| borsh::from_slice(content).ok());
        secrets.ok_or_else(|| io::Error::other(format!("{ROUND_FILE_NAME} is damaged or has a newer format")))
    }

    fn decode_next_share(&self) -> io::Result<Option<KeyShare>> {
        self.next_share.as_deref().map(KeyShare::decode_file).transpose()
    }
}

/// What is recomputed from [`RoundSecrets`] and the ledger after a restart.
struct ActiveRound {
    parameters: ResharingRound,
    dealer: Option<Dealer>,
    log: Option<Vec<u8>>,
    /// The number of logs that did not suffice for a share.
    insufficient_log_count: usize,
}

pub(crate) struct ShareManager {
    identity: SigningKey,
    group_key: GroupKey,
    resharing_interval: Duration,
    store: Box<dyn SecretStore>,
    rng: StdRng,
    /// It may belong to an earlier term.
    share: Option<KeyShare>,
    secrets: RoundSecrets,
    active_round: Option<ActiveRound>,
}

fn compute_sharing_id(share: &KeyShare) -> SharingId {
    SharingId(share.compute_sharing_id())
}

impl ShareManager {
    /// `group_keys` are all keys that the network is known to have had, starting with that of the genesis.
    pub(crate) fn open(
        identity: SigningKey,
        group_keys: &[GroupKey],
        resharing_interval: Duration,
        store: Box<dyn SecretStore>,
        rng: StdRng,
    ) -> io::Result<Self> {
        let share = store.read_secret(KEY_SHARE_FILE_NAME)?.map(|bytes| KeyShare::decode_file(&bytes)).transpose();
        let share = share.map_err(|error| io::Error::other(format!("{KEY_SHARE_FILE_NAME}: {error}")))?;
        if share.as_ref().is_some_and(|share| !group_keys.contains(&GroupKey(share.get_group_key()))) {
            return Err(io::Error::other(
                "the key share is not for the group key in network.toml or network.directory",
            ));
        }
        let secrets = store.read_secret(ROUND_FILE_NAME)?.map(|bytes| RoundSecrets::decode_file(&bytes)).transpose()?;
        let (secrets, group_key) = (secrets.unwrap_or_default(), group_keys[0]);
        Ok(Self { identity, group_key, resharing_interval, store, rng, share, secrets, active_round: None })
    }

    /// After a restart of the ledger, a term of the lost history may have the same number.
    fn get_share(&self, membership: &Membership) -> Option<&KeyShare> {
        let share = self.share.as_ref().filter(|share| share.get_term() == membership.term);
        share.filter(|share| membership.sharing_id.is_none_or(|id| id == compute_sharing_id(share)))
    }

    fn update_secrets(&mut self, update: impl FnOnce(&mut RoundSecrets)) -> io::Result<()> {
        let mut secrets = self.secrets.clone();
        update(&mut secrets);
        self.store
            .write_secret(ROUND_FILE_NAME, Some(&Zeroizing::new(encode_value(&(ROUND_FILE_PREFIX, &secrets)))))?;
        self.secrets = secrets;
        Ok(())
    }

    /// Uses `group_key` from the term of `membership` on, whose handover must be durable. Replaces the share by the
    /// `pending_share` of a recovery, if that term starts with it.
    pub(crate) fn adopt_group_key(
        &mut self,
        group_key: GroupKey,
        membership: &Membership,
        pending_share: Option<KeyShare>,
    ) -> io::Result<()> {
        self.group_key = group_key;
        if let Some(share) = pending_share.filter(|share| Some(compute_sharing_id(share)) == membership.sharing_id) {
            self.store.write_secret(KEY_SHARE_FILE_NAME, Some(&share.encode_file()))?;
            self.share = Some(share);
        }
        Ok(())
    }

    /// Replaces the share by the one confirmed for the term of `membership`, whose handover must be durable. Returns
    /// the share of that term, if this validator has one.
    pub(crate) fn enter_term(&mut self, membership: &Membership) -> io::Result<Option<KeyShare>> {
        self.active_round = None;
        if self.secrets.term < membership.term {
            let next_share = self.secrets.decode_next_share()?;
            if let Some(share) = next_share.filter(|share| Some(compute_sharing_id(share)) == membership.sharing_id) {
                self.store.write_secret(KEY_SHARE_FILE_NAME, Some(&share.encode_file()))?;
                self.share = Some(share);
            }
            self.store.write_secret(ROUND_FILE_NAME, None)?;
            self.secrets = RoundSecrets::default();
        }
        Ok(self.get_share(membership).cloned())
    }

    /// Returns the messages that are due. `membership` and `now` are from a state that the committee of the entered
    /// term has certified, which proves that the shares of earlier terms are no longer needed.
    pub(crate) fn advance_resharing(&mut self, membership: &Membership, now: Timestamp) -> io::Result<Vec<Outgoing>> {
        let is_obsolete =
            |share: &KeyShare| share.get_term() < membership.term || share.get_group_key() != self.group_key.0;
        if self.share.as_ref().is_some_and(is_obsolete) {
            self.store.write_secret(KEY_SHARE_FILE_NAME, None)?;
            self.share = None;
            tracing::info!(term = membership.term, "erased the key share of an earlier term");
        }
        let id = NodeId(self.identity.public_key());
        let mut messages = Vec::new();
        if membership.round < self.secrets.round || !(membership.is_member(&id) || membership.is_player(&id)) {
            return Ok(messages);
        }
        let mut steps = Vec::new();
        match &membership.resharing {
            None if self.get_share(membership).is_none() || now >= membership.started_at + self.resharing_interval => {
                steps.push(ResharingStep::Start);
            }
            None => {}
            // No share can be dealt to such a player, so the round stalls until a quorum removes it.
            Some(resharing) if !resharing.players.iter().all(ValidatorEntry::has_valid_id) => {}
            Some(resharing) => {
                let mut round = match self.active_round.take() {
                    Some(round) if round.parameters.number == membership.round => round,
                    _ => self.join_round(membership)?,
                };
                if membership.is_player(&id) {
                    steps.extend(self.select_player_step(&id, &mut round, resharing, now)?);
                }
                steps.extend(round.log.clone().map(ResharingStep::Log));
                messages.extend(resharing.players.iter().filter_map(|player| {
                    let dealing = round.dealer.as_ref()?.get_unacknowledged_dealings().get(&player.id.0)?;
                    Some(Outgoing::Dealing { player: player.clone(), dealing: dealing.clone() })
                }));
                self.active_round = Some(round);
            }
        }
        steps.retain(|step| membership.check_step(&id, membership.round, step, now).is_ok());
        messages.extend(steps.into_iter().map(Outgoing::Step));
        Ok(messages)
    }

    /// An earlier round of this term can no longer complete, so its secrets are replaced.
    fn join_round(&mut self, membership: &Membership) -> io::Result<ActiveRound> {
        if self.secrets.round != membership.round {
            let (term, round, dealer_seed) = (membership.term, membership.round, self.rng.random());
            self.update_secrets(|secrets| {
                *secrets = RoundSecrets { term, round, dealer_seed, dealings: BTreeMap::new(), next_share: None };
            })?;
        }
        let list_keys = |validators: &[ValidatorEntry]| validators.iter().map(|validator| validator.id.0).collect();
        let parameters = ResharingRound {
            group_key: self.group_key.0,
            number: membership.round,
            next_term: membership.term + 1,
            dealers: list_keys(&membership.members),
            players: list_keys(membership.get_players()),
        };
        let start_dealer = |share| parameters.start_dealer(&self.identity.to_seed(), share, &self.secrets.dealer_seed);
        let dealer = self.get_share(membership).map(start_dealer).transpose()?;
        Ok(ActiveRound { parameters, dealer, log: None, insufficient_log_count: 0 })
    }

    fn select_player_step(
        &mut self,
        id: &NodeId,
        round: &mut ActiveRound,
        resharing: &Resharing,
        now: Timestamp,
    ) -> io::Result<Option<ResharingStep>> {
        if self.secrets.next_share.is_none() && resharing.logs.len() > round.insufficient_log_count {
            let logs = resharing.logs.iter().map(|(dealer, log)| (dealer.0, &log[..]));
            match round.parameters.derive_key_share(&self.identity.to_seed(), &self.secrets.dealings, logs) {
                Ok(Some(share)) => {
                    self.update_secrets(|secrets| secrets.next_share = Some(share.encode_file().to_vec()))?
                }
                Ok(None) => round.insufficient_log_count = resharing.logs.len(),
                // This validator's disk is older than its acknowledgements.
                Err(_) => return Ok(Some(ResharingStep::Start)),
            }
        }
        Ok(match self.secrets.next_share.is_some() && !resharing.confirmations.contains_key(id) {
            true => self.secrets.decode_next_share()?.map(|share| ResharingStep::Confirm(compute_sharing_id(&share))),
            false => (now >= resharing.started_at + ROUND_TIMEOUT).then_some(ResharingStep::Start),
        })
    }

    fn get_active_round(&mut self, number: u64) -> io::Result<&mut ActiveRound> {
        let round = self.active_round.as_mut().filter(|round| round.parameters.number == number);
        round.ok_or_else(|| io::Error::other(format!("the validator is not in resharing round {number}")))
    }

    /// Verifies and stores the `dealing` of the authenticated `dealer`, and returns its acknowledgement.
    pub(crate) fn handle_dealing(&mut self, dealer: &NodeId, round: u64, dealing: &[u8]) -> io::Result<Vec<u8>> {
        let identity_seed = self.identity.to_seed();
        let acknowledgement =
            self.get_active_round(round)?.parameters.acknowledge_dealing(&identity_seed, &dealer.0, dealing)?;
        match self.secrets.dealings.get(&dealer.0) {
            Some(stored) if stored != dealing => {
                return Err(io::Error::other("the dealer sent another dealing before"));
            }
            Some(_) => {}
            None => self.update_secrets(|secrets| drop(secrets.dealings.insert(dealer.0, dealing.to_vec())))?,
        }
        Ok(acknowledgement)
    }

    /// Verifies and records the result of [`Self::handle_dealing`] at `player`.
    pub(crate) fn handle_acknowledgement(
        &mut self,
        player: &NodeId,
        round: u64,
        acknowledgement: &[u8],
    ) -> io::Result<()> {
        let round = self.get_active_round(round)?;
        round.dealer.as_mut().map_or(Ok(()), |dealer| dealer.record_acknowledgement(&player.0, acknowledgement))?;
        if let Some(dealer) = round.dealer.take_if(|dealer| dealer.get_unacknowledged_dealings().is_empty()) {
            round.log = Some(dealer.into_log());
        }
        Ok(())
    }
}
