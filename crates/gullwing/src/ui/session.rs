//! Whether the identity is unlocked. Locking drops every reference to the client, and with the last one its keys.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use gullwing_client::{Client, ClientError, ClientOptions, UnfinishedSetup};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::daemon::Notifier;

/// How long the identity stays unlocked without a page. A reload takes less.
const UNATTENDED_TIMEOUT: Duration = Duration::from_secs(20);
const RESTORE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// An unlocked identity.
#[derive(Clone)]
pub(super) struct Session {
    pub client: Client,
    pub notifier: Notifier,
    /// Ends every task that has a clone of the session.
    pub cancellation: CancellationToken,
}

#[derive(Clone)]
pub(super) enum LockState {
    /// `error` is the failure of the store that has ended the last session.
    Locked {
        error: Option<String>,
    },
    Unlocked(Session),
}

/// What the pages of one server share.
pub(super) struct App {
    pub data_directory: PathBuf,
    pub options: ClientOptions,
    pub shutdown: CancellationToken,
    pub lock_state: watch::Sender<LockState>,
    pub page_count: watch::Sender<usize>,
    /// Admits one attempt to open the store at a time. Each takes 64 MiB.
    opening: Mutex<()>,
}

impl App {
    pub(super) fn new(data_directory: &Path, options: ClientOptions, shutdown: CancellationToken) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            options,
            shutdown,
            lock_state: watch::Sender::new(LockState::Locked { error: None }),
            page_count: watch::Sender::new(0),
            opening: Mutex::default(),
        }
    }

    pub(super) fn get_session(&self) -> Option<Session> {
        match &*self.lock_state.borrow() {
            LockState::Unlocked(session) => Some(session.clone()),
            LockState::Locked { .. } => None,
        }
    }

    /// Starts a session with the client that `opening` returns.
    pub(super) async fn open_session(
        &self,
        opening: impl Future<Output = Result<Client, ClientError>>,
    ) -> Result<(), ClientError> {
        let _guard = self.opening.lock().await;
        self.start_session(opening.await?)
    }

    pub(super) fn start_session(&self, client: Client) -> Result<(), ClientError> {
        client.enable_event_retention();
        client.enable_own_notices();
        let (notifier, cancellation) = (Notifier::install(&client)?, CancellationToken::new());
        let session = Session { client: client.clone(), notifier, cancellation: cancellation.clone() };
        replace_state(&self.lock_state, LockState::Unlocked(session));
        // The page that has started the session may have closed meanwhile.
        self.page_count.send_modify(|_| {});
        let lock_state = self.lock_state.clone();
        tokio::spawn(async move {
            if let Some(Err(error)) = cancellation.run_until_cancelled(receive_messages(&client)).await {
                replace_state(&lock_state, LockState::Locked { error: Some(error.to_string()) });
            }
        });
        Ok(())
    }

    pub(super) fn lock(&self) {
        replace_state(&self.lock_state, LockState::Locked { error: None });
    }

    /// Locks the identity whenever its last page has been closed for [`UNATTENDED_TIMEOUT`].
    pub(super) async fn lock_while_unattended(&self) -> Infallible {
        let mut page_count = self.page_count.subscribe();
        loop {
            _ = page_count.changed().await;
            while *page_count.borrow_and_update() == 0 {
                if timeout(UNATTENDED_TIMEOUT, page_count.changed()).await.is_err() {
                    self.lock();
                    break;
                }
            }
        }
    }
}

fn replace_state(lock_state: &watch::Sender<LockState>, new_state: LockState) {
    if let LockState::Unlocked(session) = lock_state.send_replace(new_state) {
        session.cancellation.cancel();
        session.client.suspend();
    }
}

/// Follows the mailboxes. A restored identity first waits for the user to say whether its device was lost, because
/// only a recovery marks the messages that a thief can have forged.
async fn receive_messages(client: &Client) -> Result<(), ClientError> {
    while client.has_unchecked_contacts()? || client.get_unfinished_setup()? == Some(UnfinishedSetup::Restore) {
        sleep(RESTORE_CHECK_INTERVAL).await;
    }
    tokio::select! {
        result = client.follow() => result,
        never = client.follow_revocations() => match never {},
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use gullwing_client::Genesis;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn locks_a_session_that_starts_without_a_page() {
        let genesis = Genesis::from_toml(include_str!("../../../gullwing-validator/tests/fixtures/v1/network.toml"));
        let (directory, silent_proxy) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let socks5_proxy = Some(silent_proxy.local_addr().unwrap().to_string());
        let options = ClientOptions { socks5_proxy, is_tcp_only: false };
        let client = Client::create(directory.path(), "passphrase", genesis.unwrap(), options).await.unwrap();
        let app = App::new(directory.path(), ClientOptions::default(), CancellationToken::new());
        let start_late = async {
            app.page_count.send_replace(0);
            sleep(2 * UNATTENDED_TIMEOUT).await;
            app.start_session(client).unwrap();
            sleep(UNATTENDED_TIMEOUT / 2).await;
            assert!(app.get_session().is_some());
            sleep(UNATTENDED_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            never = app.lock_while_unattended() => match never {},
            () = start_late => assert!(app.get_session().is_none()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn locks_only_after_the_last_page_has_stayed_closed() {
        let app = App::new(Path::new("unused"), ClientOptions::default(), CancellationToken::new());
        let lock_state = app.lock_state.subscribe();
        let change_pages = async {
            for (page_count, duration) in
                [(1, 2 * UNATTENDED_TIMEOUT), (0, UNATTENDED_TIMEOUT / 2), (1, UNATTENDED_TIMEOUT)]
            {
                app.page_count.send_replace(page_count);
                sleep(duration).await;
                assert!(!lock_state.has_changed().unwrap(), "page_count={page_count}");
            }
            app.page_count.send_replace(0);
            sleep(2 * UNATTENDED_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            never = app.lock_while_unattended() => match never {},
            () = change_pages => assert!(lock_state.has_changed().unwrap()),
        }
    }
}
