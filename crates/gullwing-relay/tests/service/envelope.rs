//! Mailboxes and envelopes on a running network.

use std::sync::Arc;

use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, PlacementGroup, RelayEntry};
use gullwing_protocol::envelope::{SealInput, open_envelope, seal_envelope};
use gullwing_protocol::fragment::{Fragment, verify_fragment};
use gullwing_protocol::identity::{Certificate, Credentials, SignedRoute};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::{EpochKey, MailboxSecret};
use gullwing_protocol::message::{MessageKind, MessageSeed, split_message};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::ReceiptSigner;
use gullwing_protocol::request::Response;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::{SpendableToken, TokenId};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::tombstone::TombstoneTarget;
use gullwing_transport::tls::TlsNetwork;

use super::circuit::Circuit;

/// A network under test, as a client that holds its issuer's keys sees it.
pub struct Target {
    pub network: TlsNetwork,
    pub directory: Arc<DirectoryView>,
    /// The epoch that accepts puts.
    pub epoch: Epoch,
    pub signer: TokenSigner,
    /// A listed key whose tokens' lifetime does not include `epoch`.
    pub expired_signer: TokenSigner,
}

pub struct Envelope {
    pub id: TokenId,
    pub target: TombstoneTarget,
    pub fragments: Vec<Fragment>,
    pub receipt_signer: ReceiptSigner,
}

/// A new mailbox, with the first relay of its preference list.
pub struct Mailbox {
    pub key: EpochKey,
    pub group: PlacementGroup,
    pub storage: RelayEntry,
    pub sender: MailboxSecret,
    secret: MailboxSecret,
}

impl Target {
    pub fn create_mailbox(&self) -> Mailbox {
        let [secret, sender] = [(); 2].map(|()| MailboxSecret::generate(&mut rand::rng()));
        let key = secret.derive_epoch_key(self.directory.network_id(), self.epoch);
        let group = compute_placement_group(self.epoch, &key.address(), self.directory.parameters().group_count);
        let index = self.directory.get_placement(self.epoch, group).preference_list[0];
        Mailbox { key, group, storage: self.directory.get_relay(index).unwrap().clone(), sender, secret }
    }

    /// Returns a guard and a middle for `direction`.
    pub fn get_forwarders(&self, direction: Direction) -> [&RelayEntry; 2] {
        let indexes = self.directory.get_active_relays(OperatorClass { phase: (self.epoch + 1).phase(), direction });
        [0, 1].map(|position| self.directory.get_relay(indexes[position]).unwrap())
    }

    pub async fn open_circuit(&self, direction: Direction, storage: &RelayEntry) -> Circuit {
        let [guard, middle] = self.get_forwarders(direction);
        Circuit::open(&self.network, [guard, middle, storage]).await
    }

    pub fn seal_envelope(&self, mailbox: &Mailbox) -> Envelope {
        self.seal_with_token(mailbox, &self.signer.mint_token(&mut rand::rng()))
    }

    pub fn seal_with_token(&self, mailbox: &Mailbox, token: &SpendableToken) -> Envelope {
        let coding = self.directory.parameters().coding;
        let parts = split_message(MessageSeed(rand::random()), MessageKind::TEXT, Timestamp(0), b"text", coding);
        let input = SealInput {
            network_id: self.directory.network_id(),
            coding,
            epoch: self.epoch,
            group: mailbox.group,
            sender: &Credentials::from_mailbox(&mailbox.sender),
            sender_route: &SignedRoute::from_mailbox(mailbox.sender.keys()),
            is_route_included: true,
            recipient_id: Certificate::from_mailbox(mailbox.secret.keys()).identity_id(),
            route_proof: None,
            advertised_key: None,
            recipient: mailbox.secret.keys(),
            recipient_key: None,
            part: &parts.unwrap()[0],
        };
        let fragments = seal_envelope(&input, token, &mut rand::rng()).unwrap();
        let verified: Vec<_> = fragments.iter().map(|item| verify_fragment(item.clone(), coding).unwrap()).collect();
        let key_chain = KeyChain::generate(self.epoch, &mut rand::rng());
        let receipt_signer = open_envelope(&verified, coding, &mailbox.secret, &key_chain).unwrap().receipt_signer;
        Envelope {
            id: token.token().compute_id(),
            target: (&fragments[0].manifest.public).into(),
            fragments,
            receipt_signer,
        }
    }

    /// Stores fragment 0 of a new envelope on the mailbox's relay.
    pub async fn store_envelope(&self, mailbox: &Mailbox) -> Envelope {
        let envelope = self.seal_envelope(mailbox);
        let mut circuit = self.open_circuit(Direction::Send, &mailbox.storage).await;
        assert_eq!(circuit.put_fragment(&envelope.fragments[0]).await, Ok(Response::Saved));
        envelope
    }
}
