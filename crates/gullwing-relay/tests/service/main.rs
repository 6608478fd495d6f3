//! A network of relays in one process, linked by TLS and driven one request at a time.

mod admission;
mod circuit;
mod datagrams;
mod envelope;
mod forwarding;
mod lifecycle;
mod mailbox;
mod network;
mod refusals;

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
