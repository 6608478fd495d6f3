//! Reads a node's monitoring endpoint.

use std::time::Duration;

use anyhow::Context as _;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the body of a successful `GET` of `url`. Blocks the thread.
pub fn fetch_text(url: &str) -> anyhow::Result<String> {
    // The endpoint is local, so a proxy from the environment must not receive the request.
    let request = ureq::get(url).config().proxy(None).timeout_global(Some(REQUEST_TIMEOUT)).build();
    request.call().and_then(|response| response.into_body().read_to_string()).with_context(|| format!("GET {url}"))
}
