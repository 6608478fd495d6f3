//! Reads a node's monitoring endpoint.

use std::time::Duration;

use anyhow::Context as _;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the body of a successful `GET` of `url`. Blocks the thread.
pub fn fetch_text(url: &str) -> anyhow::Result<String> {
    let (status, body) = fetch_response(url)?;
    anyhow::ensure!(status.is_success(), "GET {url}: {status}: {}", body.trim_end());
    Ok(body)
}

/// Returns the status code and the body of a `GET` of `url`. Blocks the thread.
pub(crate) fn fetch_response(url: &str) -> anyhow::Result<(ureq::http::StatusCode, String)> {
    // The endpoint is local, so a proxy from the environment must not receive the request.
    let config = ureq::get(url).config().proxy(None).timeout_global(Some(REQUEST_TIMEOUT)).http_status_as_error(false);
    let response =
        config.build().call().and_then(|response| Ok((response.status(), response.into_body().read_to_string()?)));
    response.with_context(|| format!("GET {url}"))
}

/// Returns the sum over all labels of the Prometheus metric `name` at `metrics_url`. Blocks the thread.
pub fn fetch_metric(metrics_url: &str, name: &str) -> anyhow::Result<u64> {
    sum_metric(&fetch_text(metrics_url)?, name).with_context(|| format!("{metrics_url} has no metric {name}"))
}

/// Returns the sum over all samples of the metric `name` in the Prometheus exposition `text`, if there are any.
pub fn sum_metric(text: &str, name: &str) -> Option<u64> {
    text.lines()
        .filter(|line| line.strip_prefix(name).is_some_and(|rest| rest.starts_with([' ', '{'])))
        .filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok())
        .reduce(u64::saturating_add)
}
