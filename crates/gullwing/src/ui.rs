//! The app: a page in the binary, and the loopback server that connects it to one identity. `docs/app.md` is its
//! reference.

mod assets;
mod browser;
mod connection;
mod http;
mod launch;
mod methods;
mod qr_code;
mod session;
mod setup;

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use gullwing_client::{Client, ClientOptions};
use gullwing_runtime::files::{DirectoryLock, lock_directory};
use gullwing_runtime::monitoring::serve_http;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub(crate) use self::browser::run_browser;
use self::launch::LaunchCode;
pub(crate) use self::launch::LaunchFiles;
pub(crate) use self::qr_code::run_decoder;
use self::session::App;

/// The server of one data directory.
pub(crate) struct AppServer {
    app: Arc<App>,
    listener: TcpListener,
    launch_code: LaunchCode,
    _lock: DirectoryLock,
}

impl AppServer {
    /// Listens on a random loopback port. The page can cancel `shutdown`.
    pub(crate) async fn bind(
        data_directory: &Path,
        options: ClientOptions,
        shutdown: CancellationToken,
    ) -> anyhow::Result<Self> {
        let files = LaunchFiles::create(data_directory)?;
        // The app and a daemon would each report only some of the messages.
        let lock = lock_directory(data_directory).context("cannot start the app beside a daemon")?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.context("cannot listen on loopback")?;
        let launch_code = LaunchCode::publish(files, listener.local_addr()?, &options)?;
        Ok(Self { app: Arc::new(App::new(data_directory, options, shutdown)), listener, launch_code, _lock: lock })
    }

    /// Makes the page start with `client` instead of the prompt for the passphrase.
    pub(crate) fn unlock(&self, client: Client) -> anyhow::Result<()> {
        Ok(self.app.start_session(client)?)
    }

    /// Serves until the shutdown.
    pub(crate) async fn serve(self) -> anyhow::Result<()> {
        let launch_code = Arc::new(self.launch_code);
        let router = http::build_router(self.app.clone(), launch_code.clone(), self.listener.local_addr()?);
        tokio::select! {
            never = serve_http(self.listener, router, None) => match never {},
            never = launch_code.retry_failed_writes() => match never {},
            never = self.app.lock_while_unattended() => match never {},
            () = self.app.shutdown.cancelled() => {}
        }
        self.app.lock();
        launch_code.remove_files();
        Ok(())
    }
}
