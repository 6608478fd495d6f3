//! The `ui` command, and `demo --ui`.

use std::path::Path;

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, ClientOptions, RecoveryCode};
use gullwing_runtime::files::{NETWORK_FILE_NAME, read_genesis};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::context::Context;
use super::identity::CLIENT_ROLE;
use super::output::Output;
use crate::localnet::VOUCHER_FILE_NAME;
use crate::process::{watch_hangup_signal, watch_termination_signals};
use crate::ui::{AppServer, LaunchFiles, run_browser};

const DEMO_PASSPHRASE: &str = "demo";

#[derive(Debug, clap::Args)]
pub(super) struct UiArguments {
    /// Start no browser, and print the URL, which works once
    #[arg(long)]
    no_open: bool,
}

pub(super) async fn run_app(context: &Context, arguments: UiArguments) -> anyhow::Result<()> {
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let shutdown = watch_termination_signals()?;
    watch_hangup_signal(&shutdown)?;
    let files = LaunchFiles::create(&data_directory)?;
    if files.has_server() {
        let options = &context.client_options;
        ensure!(
            *options == ClientOptions::default() || files.has_options(options)?,
            "the app is running without this --socks5 or --tcp-only: quit it first"
        );
        return show_page(&files, arguments.no_open, None, &shutdown).await;
    }
    let server = AppServer::bind(&data_directory, context.client_options.clone(), shutdown.clone()).await?;
    serve_and_show(server, &files, arguments.no_open, None, &shutdown).await
}

/// Runs `server` until the shutdown, or until the window that this call opens is closed.
async fn serve_and_show(
    server: AppServer,
    files: &LaunchFiles,
    no_open: bool,
    user_name: Option<&str>,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    let (page_result, server_result) = tokio::join!(
        async {
            let result = show_page(files, no_open, user_name, shutdown).await;
            if !no_open || result.is_err() {
                shutdown.cancel();
            }
            result
        },
        async {
            let _guard = shutdown.drop_guard_ref();
            server.serve().await
        }
    );
    server_result.and(page_result)
}

/// Prints the URL if `no_open`, and otherwise runs a browser until its window is closed.
async fn show_page(
    files: &LaunchFiles,
    no_open: bool,
    user_name: Option<&str>,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    if !no_open {
        let result = run_browser(&files.get_page_path(), shutdown).await;
        return result.context("cannot open a window (--no-open prints a URL for any browser)");
    }
    let mut record = json!({"url": files.read_url()?});
    if let Some(name) = user_name {
        record["name"] = name.into();
    }
    Ok(Output { is_json: true }.print_record(&record, "")?)
}

/// Serves the apps of two new contacts on the local network in `directory`, until the shutdown or the closing of both.
pub(super) async fn run_demo_apps(directory: &Path, no_open: bool, shutdown: &CancellationToken) -> anyhow::Result<()> {
    let genesis = read_genesis(&directory.join(NETWORK_FILE_NAME))?;
    let voucher = std::fs::read_to_string(directory.join(VOUCHER_FILE_NAME))?.parse()?;
    let create_client = async |name| {
        let client =
            Client::create(&directory.join(name), DEMO_PASSPHRASE, genesis.clone(), ClientOptions::default()).await?;
        client.set_first_recovery_code(&RecoveryCode::generate(&mut rand::rng()))?;
        client.redeem_voucher(&voucher).await.map(|()| client)
    };
    let (alice, bob) = tokio::try_join!(create_client("Alice"), create_client("Bob"))?;
    alice.add_contact("Bob", &bob.get_link(None)?)?;
    bob.add_contact("Alice", &alice.get_link(None)?)?;
    eprintln!("Alice and Bob have the passphrase {DEMO_PASSPHRASE:?}. Ctrl-C deletes them and their network.");
    let serve_user = async |name, client| {
        let (data_directory, shutdown) = (directory.join(name), shutdown.child_token());
        let server = AppServer::bind(&data_directory, ClientOptions::default(), shutdown.clone()).await?;
        server.unlock(client)?;
        serve_and_show(server, &LaunchFiles::create(&data_directory)?, no_open, Some(name), &shutdown).await
    };
    let (alice_result, bob_result) = tokio::join!(serve_user("Alice", alice), serve_user("Bob", bob));
    alice_result.and(bob_result)
}
