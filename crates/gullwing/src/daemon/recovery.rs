//! The methods that recover from the loss of a device. The daemon's follower sends their announcements.

use gullwing_client::{Client, ContactLink, RecoveryCode, RecoveryOptions, RecoveryReport};
use serde::Deserialize;
use serde_json::Value;

use super::json_rpc::RpcError;
use super::methods::parse_timeout;
use crate::records::{DEFAULT_RECOVERY_TIMEOUT, build_plan_record, build_recovery_record};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RecoveryParameters {
    recovery_code: Option<String>,
    mailbox: Option<String>,
    links: Option<Vec<String>>,
    dry_run: Option<bool>,
    timeout: Option<f64>,
}

pub(super) async fn recover_identity(client: &Client, parameters: RecoveryParameters) -> Result<Value, RpcError> {
    let RecoveryParameters { recovery_code, mailbox, links, dry_run, timeout } = parameters;
    let links = links.iter().flatten().map(|link| ContactLink::parse(link, &client.network_id()));
    let links = links.collect::<Result<_, _>>().map_err(RpcError::from_parameter_error)?;
    let options = RecoveryOptions { mailbox, successor: None, links };
    if dry_run == Some(true) {
        return Ok(build_plan_record(&client.plan_recovery(&options)?));
    }
    run_recovery(client, recovery_code, &options, timeout).await
}

/// Runs the procedure for a lost device that predates `recover`. If the store has no code either, it creates one.
pub(super) async fn retire_restored_mailbox(
    client: &Client,
    name: String,
    successor: Option<String>,
    recovery_code: Option<String>,
) -> Result<Value, RpcError> {
    let options = RecoveryOptions { mailbox: Some(name), successor, links: Vec::new() };
    if recovery_code.is_some() || client.get_status()?.has_recovery_code {
        return run_recovery(client, recovery_code, &options, None).await;
    }
    let code = RecoveryCode::generate(&mut rand::rng());
    let report = match client.recover(&code, &options, DEFAULT_RECOVERY_TIMEOUT).await {
        // The code may be in effect, so the caller must get it.
        Err(error) if client.get_status().map_or(true, |status| status.has_recovery_code) => RecoveryReport {
            is_certified: false,
            is_code_unconfirmed: true,
            link: None,
            pending_reason: Some(error.to_string()),
        },
        result => result?,
    };
    let mut record = build_recovery_record(&report, true, &client.network_id());
    record["recovery_code"] = code.encode().as_str().into();
    Ok(record)
}

async fn run_recovery(
    client: &Client,
    recovery_code: Option<String>,
    options: &RecoveryOptions,
    timeout_s: Option<f64>,
) -> Result<Value, RpcError> {
    let timeout = parse_timeout(timeout_s.or(Some(DEFAULT_RECOVERY_TIMEOUT.as_secs_f64())))?;
    let report = match recovery_code.map(zeroize::Zeroizing::new) {
        Some(text) => client.recover(&text.parse().map_err(RpcError::from_parameter_error)?, options, timeout).await?,
        None if client.plan_recovery(options)?.is_resumed => client.resume_recovery(options, timeout).await?,
        None => return Err(RpcError::from_parameter_error("missing field `recovery_code`")),
    };
    Ok(build_recovery_record(&report, false, &client.network_id()))
}
