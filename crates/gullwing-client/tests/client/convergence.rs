//! The property that two contacts agree on their links and messages after random actions at both ends.

mod revisions;
mod routes;
mod unused_routes;
pub mod used_routes;

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::DeliveryState::{Confirmed, Unconfirmed};
use gullwing_client::MessageDirection::{Incoming, Outgoing};
use gullwing_client::PollMode::Immediate;
use gullwing_client::{Message, MessageDirection, MessageId, Retirement};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::moves::{get_contact, has_mailbox};
use crate::network::{HOUR, TOKEN_SIGNER, TestNetwork};
use crate::user::{TIMEOUT, User};

const SCENARIO_COUNT: u64 = 64;
const ACTION_COUNT: usize = 30;
/// The name of each user at the other.
const PEER: &str = "peer";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Send,
    Enqueue,
    Poll,
    Lose,
    Delete,
    Resend,
    Move,
    Retire,
    Return,
    Backup,
    Restore,
    Block,
}

struct Party {
    user: User,
    backup: User,
    /// The messages that any copy of this identity has received.
    received_ids: BTreeSet<MessageId>,
    missing_count: usize,
    /// Draws the tokens, whose ids decide the order in which a poll opens envelopes.
    token_rng: StdRng,
}

impl Party {
    fn list_messages(&self, direction: MessageDirection) -> Vec<Message> {
        self.user.list_history(None).unwrap().into_iter().filter(|message| message.direction == direction).collect()
    }

    fn refill_tokens(&mut self) {
        let required_count = 2 * self.user.list_outbox().unwrap().len() + 8;
        let indexes = self.user.count_tokens().unwrap()..required_count;
        self.user.import_tokens(indexes.map(|_| TOKEN_SIGNER.mint_token(&mut self.token_rng)).collect()).unwrap();
    }

    async fn run_poll(&mut self, network: &TestNetwork) {
        self.refill_tokens();
        network.publish_directory(&[]);
        let report = self.user.run_poll(Immediate).await;
        self.received_ids.extend(report.delivered.iter().map(|delivery| delivery.message.id));
        self.missing_count += report.missing.len();
    }

    async fn run_action(&mut self, network: &TestNetwork, action: Action, label: &str, rng: &mut StdRng) {
        self.refill_tokens();
        let (user, length) = (&self.user, *[1, 1, 1024, 1500].choose(rng).unwrap());
        let (text, message) = (format!("{label:length$}"), self.list_messages(Outgoing).choose(rng).cloned());
        match action {
            Action::Send => _ = user.send(PEER, text.as_bytes(), TIMEOUT).await.unwrap(),
            Action::Enqueue => _ = user.enqueue_message(PEER, text.as_bytes()).unwrap(),
            Action::Poll => self.run_poll(network).await,
            Action::Lose => {
                user.retry_outbox(TIMEOUT).await.unwrap();
                let fragments = network.lock().nodes.fragments.clone();
                user.send(PEER, text.as_bytes(), TIMEOUT).await.unwrap();
                network.lock().nodes.fragments = fragments;
            }
            Action::Delete => message.into_iter().for_each(|message| user.delete_message(message.id).unwrap()),
            Action::Resend => {
                if let Some(message) = message.filter(|message| message.delivery != Some(Confirmed)) {
                    user.resend_message(message.id, TIMEOUT).await.unwrap();
                }
            }
            Action::Move | Action::Retire | Action::Return => {
                let mut mailboxes = user.list_mailboxes().unwrap();
                mailboxes.retain(|mailbox| mailbox.last_epoch.is_none());
                let target = if action == Action::Return { &mailboxes.choose(rng).unwrap().name } else { label };
                user.get_link(Some(target)).or_else(|_| user.create_mailbox(target)).unwrap();
                match action {
                    Action::Retire => {
                        user.retire_mailbox(&get_contact(user, PEER).mailbox, Some(target), Retirement::Graceful)
                    }
                    _ => user.move_contact(PEER, target),
                }
                .unwrap();
                // A backup must have the mailbox at which the peer's messages wait.
                self.backup = user.copy_identity(rng.random());
            }
            Action::Backup => self.backup = user.copy_identity(rng.random()),
            Action::Restore => {
                self.user = self.backup.restore_identity(rng.random());
                self.user.confirm_contact_list().unwrap();
            }
            Action::Block => user.block_contact(PEER).and_then(|()| user.unblock_contact(PEER)).unwrap(),
        }
    }
}

async fn list_violations(seed: u64) -> Vec<String> {
    use Action::*;
    let (mut rng, network) = (StdRng::seed_from_u64(seed), TestNetwork::new());
    let users = [1, 2].map(|seed| User::new(&network, seed));
    for index in 0..2 {
        users[index].add_contact(PEER, &users[1 - index].get_link(None).unwrap()).unwrap();
    }
    let mut parties = users.map(|user| Party {
        backup: user.copy_identity(3),
        user,
        received_ids: BTreeSet::new(),
        missing_count: 0,
        token_rng: StdRng::seed_from_u64(rng.random()),
    });
    let mut actions = vec![Send, Send, Send, Enqueue, Poll, Poll];
    for group in [&[Lose][..], &[Delete], &[Resend], &[Move], &[Retire], &[Move, Return], &[Backup, Restore], &[Block]]
    {
        actions.extend(if rng.random_ratio(2, 5) { group } else { &[] });
    }
    let mut trace = Vec::new();
    for label in (0..ACTION_COUNT).map(|index| index.to_string()) {
        let (index, action, mut action_rng) =
            (rng.random_range(0..2), *actions.choose(&mut rng).unwrap(), StdRng::seed_from_u64(rng.random()));
        parties[index].run_action(&network, action, &label, &mut action_rng).await;
        trace.push((label, index, action));
        sleep(Duration::from_secs(5)).await;
    }
    for index in [0, 1].repeat(4) {
        let party = &mut parties[index];
        party.run_poll(&network).await;
        party.refill_tokens();
        party.user.send(PEER, b"reply", TIMEOUT).await.unwrap();
        sleep(HOUR / 4).await;
        party.run_poll(&network).await;
    }

    let mut violations = Vec::new();
    // A key change ends the automatic repeats, and a block postpones them to the next epoch.
    let has_key_change_or_block = trace.iter().any(|(.., action)| matches!(action, Move | Retire | Return | Block));
    let has_loss = trace.iter().any(|(.., action)| matches!(action, Lose | Restore));
    for (index, sender, recipient) in [0, 1].map(|index| (index, &parties[index], &parties[1 - index])) {
        let mut check_condition = |condition: bool, description: &str| {
            violations
                .extend((!condition).then(|| format!("{description}: sender={index}, seed={seed}, trace={trace:?}")));
        };
        let (contact, reverse_contact) = (get_contact(&sender.user, PEER), get_contact(&recipient.user, PEER));
        check_condition(
            has_mailbox(&reverse_contact, &sender.user.get_link(Some(&contact.mailbox)).unwrap()),
            "wrong link",
        );
        check_condition(!reverse_contact.has_conflict, "false conflict");
        check_condition(!contact.has_unacknowledged_move, "unacknowledged move");
        check_condition(sender.user.list_outbox().unwrap().is_empty(), "pending message");
        check_condition(has_loss || recipient.missing_count == 0, "false missing report");
        let (sent, received) = (sender.list_messages(Outgoing), recipient.list_messages(Incoming));
        let mut indexes = Vec::new();
        for message in sent.iter().filter(|message| message.body != b"reply") {
            let label = String::from_utf8_lossy(message.body.trim_ascii_end());
            let is_confirmed = message.delivery == Some(Confirmed);
            if let Some(index) = received.iter().position(|other| other.id == message.id) {
                check_condition(received[index].contact == PEER, &format!("wrong sender: label={label}"));
                check_condition(is_confirmed || message.is_failed, &format!("no confirmation: label={label}"));
                indexes.push(index);
            } else {
                let was_received = recipient.received_ids.contains(&message.id);
                check_condition(!is_confirmed || was_received, &format!("false confirmation: label={label}"));
                check_condition(
                    message.is_failed || has_key_change_or_block || message.delivery != Some(Unconfirmed),
                    &format!("no repeat: label={label}"),
                );
            }
        }
        // A resend gives a new sequence number to a message that a block has withdrawn.
        check_condition(indexes.is_sorted() || (actions.contains(&Block) && actions.contains(&Resend)), "wrong order");
    }
    violations
}

#[tokio::test(start_paused = true)]
async fn both_ends_agree_after_random_sends_moves_restores_and_blocks() {
    for seed in 0..SCENARIO_COUNT {
        assert_eq!(list_violations(seed).await, [""; 0]);
    }
}
