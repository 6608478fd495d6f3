//! Downloads the genesis of a network of which only the id is known.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::{Request, Response};
use gullwing_protocol::directory::{DirectoryView, Mirror};
use gullwing_protocol::genesis::{Genesis, NetworkId, ValidatorEntry};

use crate::ledger_client::ValidatorConnection;
use crate::link::Network;

/// Covers the directory of 3,000 relays at 64 kbit/s.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(90);
/// The timeout of each source's connection, by round. The first skips a dead source, and the second covers a slow proxy.
const CONNECT_TIMEOUTS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];

/// Returns the genesis of `network_id`, and a later certified directory if its source has one. Each of `sources` sees
/// the caller's address, so the next one is asked only after a failure.
pub async fn download_genesis(
    network: Arc<dyn Network>,
    network_id: &NetworkId,
    sources: &[Mirror],
) -> io::Result<(Genesis, Option<Arc<DirectoryView>>)> {
    let mut last_error = io::Error::other("sources is empty");
    let mut attempts = VecDeque::from_iter(sources.iter().map(|source| (source, 0)));
    while let Some((source @ Mirror { id, address }, round)) = attempts.pop_front() {
        let entry = ValidatorEntry { id: *id, address: address.clone(), consensus_address: String::new() };
        let connection =
            ValidatorConnection::new(entry, Arc::clone(&network)).with_connect_timeout(CONNECT_TIMEOUTS[round]);
        let error = match connection.send_request(&Request::GetGenesis, DOWNLOAD_TIMEOUT).await {
            Ok(Response::Genesis(genesis)) if genesis.compute_network_id() == *network_id => {
                genesis.validate().map_err(io::Error::other)?;
                let directory = download_directory(&connection, &genesis).await;
                return Ok((*genesis, directory));
            }
            Ok(_) => io::Error::other("it serves another network"),
            Err(error) => error,
        };
        if error.kind() == io::ErrorKind::TimedOut && round + 1 < CONNECT_TIMEOUTS.len() {
            attempts.push_back((source, round + 1));
        }
        last_error = io::Error::new(error.kind(), format!("{address:?}: {error}"));
    }
    Err(last_error)
}

async fn download_directory(connection: &ValidatorConnection, genesis: &Genesis) -> Option<Arc<DirectoryView>> {
    let base = DirectoryView::from_genesis(genesis);
    match connection.send_request(&Request::GetDirectory { since: base.timestamp() }, DOWNLOAD_TIMEOUT).await {
        Ok(Response::Directory(update)) => base.apply_update(&update?).ok(),
        _ => None,
    }
}
