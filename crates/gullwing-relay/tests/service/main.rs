//! A network of relays in one process, linked by TLS and driven one request at a time.

mod admission;
mod batching;
mod chains;
mod circuit;
mod datagrams;
mod envelope;
mod forwarding;
mod lifecycle;
mod mailbox;
mod network;
mod refusals;
mod status_updates;

use gullwing_protocol::directory::{Direction, Directory};
use gullwing_protocol::request::{Refusal, Request};

use self::network::TestNetwork;

#[tokio::test]
async fn serves_and_deletes_only_for_the_mailbox_owner() {
    refusals::check_mailbox_access(&TestNetwork::start().await.target).await;
}

#[tokio::test]
async fn refuses_forged_expired_and_reused_tokens() {
    refusals::check_tokens(&TestNetwork::start().await.target).await;
}

#[tokio::test]
async fn accepts_receipts_only_from_the_recipient() {
    refusals::check_receipts(&TestNetwork::start().await.target).await;
}

#[tokio::test]
async fn a_relay_that_its_directory_lists_as_inactive_refuses_puts_and_serves_fetches() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let envelope = network.target.store_envelope(&mailbox).await;
    let relay = &mailbox.storage;
    let unlist_relay = |directory: &mut Directory| {
        directory.relays[relay.index.0 as usize].activity_changes.push(directory.timestamp);
    };
    network.certify_directory(relay, unlist_relay).await;
    let target = &network.target;
    let fragment = target.seal_with_token(&mailbox, &target.signer.mint_token(&mut rand::rng())).fragments.remove(0);
    let mut circuit = target.open_circuit(Direction::Send, relay).await;
    refusals::assert_refused(&mut circuit, Request::Put(Box::new(fragment)), Refusal::NotCandidate).await;
    let mut circuit = target.open_circuit(Direction::Receive, relay).await;
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
}
