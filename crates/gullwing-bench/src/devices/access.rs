//! Creates simulated devices, and converts what their clients report into history records.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_client::store::MemoryStore;
use gullwing_client::{Client, ClientError, ContactLink, DirectoryCache, Environment, RoutingOptions, SendReport};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::SpendableToken;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_transport::host::Host;
use gullwing_transport::tls::TlsNetwork;
use rand::RngExt as _;

use crate::plan::RunPlan;
use crate::random::{Stream, derive_rng};
use crate::schedule::ScheduledMessage;
use crate::time::Time;
use crate::timeline::RelayInstance;
use crate::workload::EventKind;

/// The epochs between the issuer keys that setup uses. It leaves two epochs of a token's lifetime for retries.
const KEY_INTERVAL_EPOCHS: u32 = 4;

/// What devices need to know of a provisioned network.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct NetworkAccess {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// Every founding and replacement relay.
    pub relays: BTreeMap<NodeId, RelayInstance>,
    /// The issuer's private keys as PKCS #8, so that each machine can sign its own devices' tokens in setup.
    pub token_keys: BTreeMap<Epoch, Vec<u8>>,
}

/// Returns the number of tokens of each issuer key that `messages` may need.
pub(crate) fn count_tokens(plan: &RunPlan, messages: &[ScheduledMessage]) -> BTreeMap<Epoch, usize> {
    let (first_epoch, body_capacity) = (plan.get_epoch(Time::ZERO), plan.build_parameters().coding.body_capacity());
    // An envelope is sealed again, with a new token, if its epoch closes or was chosen by a wrong clock.
    // A rolled-back device also uses its spent tokens once more.
    let events = [EventKind::ClockSkew, EventKind::Rollback].into_iter().filter(|&kind| plan.workload.has_event(kind));
    let seal_count = 1 + plan.workload.list_rollovers().take(2).count() + events.count();
    let mut counts = BTreeMap::new();
    for message in messages {
        let age = (plan.get_epoch(message.time) - 1).0.saturating_sub(first_epoch.0);
        let key_epoch = first_epoch + (age - age % KEY_INTERVAL_EPOCHS);
        *counts.entry(key_epoch).or_default() += seal_count * usize::from(message.length).div_ceil(body_capacity);
    }
    counts
}

/// Signs tokens with the issuer's keys.
pub(crate) struct TokenMint(BTreeMap<Epoch, TokenSigner>);

impl TokenMint {
    /// Parses the keys of `access`.
    pub(crate) fn new(access: &NetworkAccess) -> anyhow::Result<Self> {
        let signers = access.token_keys.iter().map(|(&epoch, key)| Ok((epoch, TokenSigner::from_pkcs8(epoch, key)?)));
        Ok(Self(signers.collect::<anyhow::Result<_>>()?))
    }

    /// Signs the given number of tokens with the key of each epoch.
    pub(crate) fn mint_tokens(&self, counts: &BTreeMap<Epoch, usize>) -> anyhow::Result<Vec<SpendableToken>> {
        let mut tokens = Vec::new();
        for (epoch, &count) in counts {
            let signer = self.0.get(epoch).with_context(|| format!("the issuer key of epoch {epoch} is missing"))?;
            tokens.extend((0..count).map(|_| signer.mint_token(&mut rand::rng())));
        }
        Ok(tokens)
    }
}

/// Returns the mailbox of `device`. Every process derives the same, which replaces an exchange of links.
pub(crate) fn derive_mailbox(seed: u64, device: u32) -> MailboxSecret {
    MailboxSecret::from_bytes(derive_rng(seed, Stream::Mailbox, device).random())
}

/// Returns the production environment of a client on `host`, except that its store is in memory.
pub(crate) fn build_environment(host: Host, directory_cache: &Arc<DirectoryCache>) -> Environment {
    Environment {
        clock: host.clock,
        network: Arc::new(TlsNetwork::for_client(host.sockets)),
        store: Arc::new(MemoryStore::default()),
        rng: rand::make_rng(),
        directory_cache: Arc::clone(directory_cache),
        routing_options: RoutingOptions { persist_directory: false, ..RoutingOptions::default() },
    }
}

/// Sends `payload` to the device `recipient`, whose mailbox has `keys`.
pub(crate) async fn send_payload(
    client: &Client,
    recipient: u32,
    keys: MailboxKeys,
    payload: &[u8],
    timeout: Duration,
) -> Result<SendReport, ClientError> {
    let name = format!("device-{recipient}");
    client.add_contact(&name, &ContactLink::from_mailbox(&keys))?;
    client.send(&name, payload, timeout).await
}
