//! The `ui` command.

use std::num::NonZeroUsize;

use anyhow::{Context as _, ensure};
use gullwing_client::ClientOptions;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::context::Context;
use super::identity::CLIENT_ROLE;
use super::output::Output;
use crate::process::{watch_hangup_signal, watch_termination_signals};
use crate::ui::{AppServer, LaunchFiles, run_browser, run_decoder};

#[derive(Debug, clap::Args)]
pub(super) struct UiArguments {
    /// Start no browser, and print the URL, which works once
    #[arg(long)]
    no_open: bool,
    /// Run as the app's child process that decodes an image of this width
    #[arg(long, hide = true, value_name = "WIDTH")]
    decode_qr_code: Option<NonZeroUsize>,
}

pub(super) async fn run_app(context: &Context, arguments: UiArguments) -> anyhow::Result<()> {
    if let Some(width) = arguments.decode_qr_code {
        return Ok(run_decoder(width)?);
    }
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let shutdown = watch_termination_signals()?;
    watch_hangup_signal(&shutdown)?;
    let files = LaunchFiles::create(&data_directory)?;
    if files.has_server() {
        let options = &context.client_options;
        ensure!(
            *options == ClientOptions::default() || files.has_options(options),
            "the app is running without this --socks5 or --tcp-only: quit it first"
        );
        return show_page(&files, arguments.no_open, None, &shutdown).await;
    }
    let server = AppServer::bind(&data_directory, context.client_options.clone(), shutdown.clone()).await?;
    serve_and_show(server, &files, arguments.no_open, None, &shutdown).await
}

/// Runs `server` until the shutdown, or until the window that this call opens is closed.
pub(super) async fn serve_and_show(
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
