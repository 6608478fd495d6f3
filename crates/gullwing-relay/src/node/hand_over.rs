//! The last step of a retirement: the statement by which clients know that the relay took no fragment with it.

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_ledger::report::{Query, RelayState};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::{DirectoryView, OnionKey, RelayEntry};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use tokio::sync::watch;
use tokio::time::sleep;

/// Returns once `directory` shows that the relay with `identity` has handed over, or does not list it.
pub async fn publish_hand_over(
    identity: &SigningKey,
    ledger: &LedgerClient,
    mut directory: watch::Receiver<Arc<DirectoryView>>,
) {
    let (id, retry_delay) = (NodeId(identity.public_key()), get_heartbeat_interval(directory.borrow().parameters()));
    certify_statement(identity, ledger, retry_delay).await;
    // A restart of the ledger undoes a statement that no directory lists.
    let maintain_statement = async {
        loop {
            sleep(retry_delay).await;
            certify_statement(identity, ledger, retry_delay).await;
        }
    };
    tokio::select! {
        () = maintain_statement => {}
        // The sender lives as long as the relay.
        _ = directory.wait_for(|view| view.find_relay(&id).is_none_or(RelayEntry::has_handed_over)) => {}
    }
}

async fn certify_statement(identity: &SigningKey, ledger: &LedgerClient, retry_delay: Duration) {
    loop {
        match submit_statement(identity, ledger).await {
            Ok(true) => break,
            Ok(false) => {}
            Err(error) => tracing::debug!(%error, "cannot publish the hand-over"),
        }
        sleep(retry_delay).await;
    }
}

/// Returns whether the certified state needs no statement any more.
async fn submit_statement(identity: &SigningKey, ledger: &LedgerClient) -> Result<bool, LedgerError> {
    let query = Query::Relays(KeyPrefix::from_key(identity.public_key()));
    let is_done = async || {
        let report = ledger.query_state(query).await?.relays.pop();
        let is_withdrawn = |state, onion_key| state == RelayState::Retired && onion_key == OnionKey::WITHDRAWN;
        Ok(report.is_none_or(|report| is_withdrawn(report.state, report.node.onion_key)))
    };
    if is_done().await? {
        return Ok(true);
    }
    ledger.submit_transaction(&Transaction::sign(Action::CompleteHandOver, identity, ledger.network_id())).await?;
    is_done().await
}
