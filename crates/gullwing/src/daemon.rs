//! A JSON-RPC 2.0 server for one identity, on a Unix socket. `docs/daemon.md` is its reference.

mod connection;
mod groups;
mod json_rpc;
mod methods;
mod notifications;
mod recovery;
mod socket;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::Client;
use rustix::process::{Resource, getrlimit};
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use self::connection::serve_connection;
pub(crate) use self::json_rpc::{Parameters, RpcError, build_notification, handle_line};
pub(crate) use self::methods::{PathAccess, call_method, convert_reports};
pub(crate) use self::notifications::{Notifier, Subscription};
pub(crate) use self::socket::PrivateListener;

/// Further connections wait until one closes.
const MAX_CONNECTION_COUNT: usize = 256;

/// The pause after a failure to accept a connection, such as a lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A `wipe` holds it until its response is written. Its first write ends the reception, which must not end the process yet.
type ExitLock = Arc<RwLock<()>>;

/// Receives messages and serves connections until the future is dropped or the store is corrupt.
pub(crate) async fn serve_client(
    client: Client,
    data_directory: &Path,
    listener: PrivateListener,
) -> anyhow::Result<()> {
    let (notifier, follower) = (Notifier::install(&client)?, client.clone());
    // On a task of its own, a wait for the store's lock delays neither connections nor the shutdown.
    let reception = AbortOnDropHandle::new(tokio::spawn(async move { follower.follow().await }));
    let exit_lock = ExitLock::default();
    tokio::select! {
        (result, _exit_guard) = async { (reception.await, exit_lock.write().await) } => Ok(result??),
        result = accept_connections(&client, data_directory, &listener, &notifier, &exit_lock) => result,
    }
}

async fn accept_connections(
    client: &Client,
    data_directory: &Path,
    listener: &PrivateListener,
    notifier: &Notifier,
    exit_lock: &ExitLock,
) -> anyhow::Result<()> {
    // The other half of the descriptors is for the store and the links.
    let max_count = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 2);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            stream = listener.accept_connection(), if connections.len() < MAX_CONNECTION_COUNT.min(max_count) => {
                let subscribe = || anyhow::Ok((stream?, notifier.subscribe(client.clone())?));
                match subscribe() {
                    Ok((stream, subscription)) => {
                        let (client, exit_lock) = (client.clone(), exit_lock.clone());
                        connections.spawn(serve_connection(client, data_directory.into(), exit_lock, stream, subscription));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "a daemon connection was not accepted");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
            Some(result) = connections.join_next() => {
                if let Err(error) = result? {
                    tracing::debug!(%error, "a daemon connection failed");
                }
            }
        }
    }
}
