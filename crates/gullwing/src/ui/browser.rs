//! Starts a browser with a profile of its own, so that no extension, synchronization or saved password sees the page.

use std::ffi::OsString;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio_util::sync::CancellationToken;

const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Engine {
    Chromium,
    Firefox,
}

/// The programs to look for in `PATH`, in this order.
const BROWSERS: [(&str, Engine); 7] = [
    ("chromium", Engine::Chromium),
    ("chromium-browser", Engine::Chromium),
    ("brave-browser", Engine::Chromium),
    ("firefox", Engine::Firefox),
    ("firefox-esr", Engine::Firefox),
    ("google-chrome", Engine::Chromium),
    ("microsoft-edge", Engine::Chromium),
];

/// The profile reaches nothing but loopback, because its proxy for all other hosts has port 0. So its
/// background requests cannot show when the app is opened, or bypass the identity's proxy.
const CHROMIUM_ARGUMENTS: [&str; 10] = [
    "--incognito",
    "--no-first-run",
    "--no-default-browser-check",
    "--disable-extensions",
    "--disable-sync",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-features=Translate",
    "--proxy-server=socks5://127.0.0.1:0",
    "--window-size=1100,760",
];

/// The same for Firefox, whose offline mode still reaches loopback.
const FIREFOX_ARGUMENTS: [&str; 3] = ["--no-remote", "--offline", "--private-window"];

/// Without this, a new profile opens a second tab with a privacy notice.
const FIREFOX_PREFERENCES: &str = "user_pref(\"datareporting.policy.dataSubmissionEnabled\", false);\n";

fn build_arguments(engine: Engine, profile_directory: &Path, page_path: &Path) -> anyhow::Result<Vec<OsString>> {
    let page_url = url::Url::from_file_path(page_path).ok().context("the path of the launch page is not absolute")?;
    let mut arguments = Vec::new();
    match engine {
        Engine::Chromium => {
            arguments.extend(CHROMIUM_ARGUMENTS.map(OsString::from));
            arguments.push(OsString::from_iter(["--user-data-dir=".as_ref(), profile_directory.as_os_str()]));
            arguments.push(format!("--app={page_url}").into());
        }
        Engine::Firefox => {
            arguments.extend(["--profile".into(), profile_directory.into()]);
            arguments.extend(FIREFOX_ARGUMENTS.map(OsString::from));
            arguments.push(page_url.as_str().into());
        }
    }
    Ok(arguments)
}

/// Shows the page at `page_path` until its window is closed or `shutdown` is cancelled, and deletes the profile.
pub(crate) async fn run_browser(page_path: &Path, shutdown: &CancellationToken) -> anyhow::Result<()> {
    let profile =
        tempfile::Builder::new().prefix("gullwing-browser-").permissions(Permissions::from_mode(0o700)).tempdir()?;
    std::fs::write(profile.path().join("user.js"), FIREFOX_PREFERENCES)
        .context("cannot write the browser's profile")?;
    for (program, engine) in BROWSERS {
        let mut command = Command::new(program);
        command.args(build_arguments(engine, profile.path(), page_path)?).kill_on_drop(true);
        let mut browser = match command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result.with_context(|| format!("cannot start {program}"))?,
        };
        if let Some(status) = shutdown.run_until_cancelled(browser.wait()).await.transpose()? {
            ensure!(status.success(), "{program} ended with {status}");
        } else if let Some(pid) = browser.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            // After SIGKILL, its child processes would keep writing to the profile.
            kill_process(pid, Signal::TERM)?;
            _ = tokio::time::timeout(EXIT_TIMEOUT, browser.wait()).await;
        }
        return Ok(());
    }
    bail!("neither Chromium nor Firefox is installed")
}
