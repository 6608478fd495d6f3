//! The `validator` and `network` commands that recover the ledger with a new group key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::key_recovery::{RecoveryId, RecoveryKey};
use gullwing_protocol::signature::Signature;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{self, WithPath as _};
use gullwing_transport::host::Host;
use gullwing_validator::{Approvals, PreparedRecovery, complete_recovery, prepare_recovery};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::context::Context;
use crate::founding::read_committee;

#[derive(Debug, clap::Args)]
pub(super) struct PrepareArguments {
    /// The descriptions of all validators of the next committee, including this one
    #[arg(value_name = "DESCRIPTION", required = true)]
    description_paths: Vec<PathBuf>,
    /// The request for the recovery quorum, which is written
    #[arg(long = "output", value_name = "FILE", default_value = "recovery.request")]
    output_path: PathBuf,
    /// Continue from this height although the ledger had later blocks. The command names it if that is necessary
    #[arg(long, value_name = "N")]
    height: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub(super) struct ApproveArguments {
    /// The file of `validator prepare-recovery`
    #[arg(value_name = "REQUEST")]
    request_path: PathBuf,
    /// The network's network.toml
    #[arg(long = "network", value_name = "FILE")]
    network_path: PathBuf,
    /// The file of `network create-recovery-key`
    #[arg(long = "key", value_name = "FILE")]
    key_path: PathBuf,
    /// The request's id, as the validators' operators have told you. Without it, the request is only shown
    #[arg(long, value_name = "ID")]
    id: Option<RecoveryId>,
    /// The id of a request that you have approved for the same group key, and that no validator has completed
    #[arg(long = "replace", value_name = "ID", requires = "id")]
    replaced_id: Option<RecoveryId>,
    /// The approval, which is written
    #[arg(long = "output", value_name = "FILE", default_value = "recovery.approval")]
    output_path: PathBuf,
}

/// The content of an approval file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    key: RecoveryKey,
    signature: Signature,
}

/// The request that a key has approved last, by the network and the number of earlier recoveries.
type ApprovalLog = BTreeMap<String, RecoveryId>;

/// Fails if `path` exists and `is_replaceable` does not hold, so that a mistyped output destroys no key.
fn check_output(path: &Path, is_replaceable: impl FnOnce(&[u8]) -> bool) -> anyhow::Result<()> {
    if path.try_exists().with_path(path)? && !is_replaceable(&std::fs::read(path).with_path(path)?) {
        bail!("{} exists and has other content: pass another --output", path.display());
    }
    Ok(())
}

/// Returns the record and the text that describe `prepared`, without its id.
fn describe_request(prepared: &PreparedRecovery) -> anyhow::Result<(Value, String)> {
    let (request, number) = (&prepared.request, prepared.earlier_recoveries.len() + 1);
    let stopped_at = request.basis.timestamp();
    let time = jiff::Timestamp::from_millisecond(stopped_at.0.try_into()?)?;
    let validators = String::from_iter(request.validators.iter().map(|id| format!("\n  {id}")));
    let text = format!(
        "Recovery {number} resumes the ledger from height {}. Its last directory is of {time:.0}.\n\
         These validators have the new group key:{validators}",
        request.height
    );
    let record = json!({
        "number": number, "height": request.height, "stopped_at": stopped_at, "group_key": request.group_key,
        "validators": request.validators,
    });
    Ok((record, text))
}

pub(super) async fn run_preparation(
    context: &Context,
    data_directory: &Path,
    PrepareArguments { description_paths, output_path, height }: PrepareArguments,
) -> anyhow::Result<()> {
    let members = read_committee(&description_paths)?;
    check_output(&output_path, |bytes| PreparedRecovery::decode_file(bytes).is_ok())?;
    let prepared = prepare_recovery(data_directory, Host::default(), &members, height).await?;
    files::replace_file(&output_path, &prepared.encode_file())?;
    let ((mut record, text), id) = (describe_request(&prepared)?, prepared.compute_id());
    let (threshold, path) = (prepared.request.basis.quorum().threshold, output_path.display());
    record["id"] = json!(id);
    let text = format!(
        "{text}\nSend {path} to the recovery quorum, of which {threshold} must approve. Tell them this id yourself:\n{id}"
    );
    Ok(context.output.print_record(&record, text)?)
}

pub(super) async fn run_completion(context: &Context, data_directory: &Path, paths: &[PathBuf]) -> anyhow::Result<()> {
    let mut approvals = Approvals::new();
    for path in paths {
        // A parser's message would quote the content, and this may be a recovery key by mistake.
        let approval = decode_approval(&std::fs::read(path).with_path(path)?).with_context(|| {
            format!("{}: expected a file that `network approve-recovery` has written", path.display())
        })?;
        approvals.insert(approval.key, approval.signature);
    }
    let id = complete_recovery(data_directory, Host::default(), approvals).await?;
    let text = "The recovery is complete. Start the validator. The ledger resumes once a quorum runs.";
    Ok(context.output.print_record(&json!({"id": id}), text)?)
}

fn decode_approval(bytes: &[u8]) -> Option<Approval> {
    toml::from_slice(bytes).ok()
}

pub(super) fn create_recovery_key(context: &Context, path: &Path) -> anyhow::Result<()> {
    let key =
        if path.try_exists().with_path(path)? { files::read_key_file(path)? } else { files::create_key_file(path)? };
    let key = RecoveryKey(key.public_key());
    let text = format!("Keep {} offline. Send this public key to the validators:\n{key}", path.display());
    Ok(context.output.print_record(&json!({"key": key}), text)?)
}

pub(super) fn approve_recovery(context: &Context, arguments: &ApproveArguments) -> anyhow::Result<()> {
    let ApproveArguments { request_path, network_path, key_path, output_path, .. } = arguments;
    let (genesis, signing_key) = (files::read_genesis(network_path)?, files::read_key_file(key_path)?);
    let bytes = std::fs::read(request_path).with_path(request_path)?;
    let prepared = PreparedRecovery::decode_file(&bytes).with_path(request_path)?;
    let (view, request, key) =
        (DirectoryView::from_genesis(&genesis), &prepared.request, RecoveryKey(signing_key.public_key()));
    ensure!(prepared.network_id == *view.network_id(), "the request is for network {}", prepared.network_id);
    request.verify_after(&prepared.earlier_recoveries, &view)?;
    ensure!(request.basis.quorum().keys.contains(&key), "the key {key} is not in the request's recovery quorum");
    request.basis.quorum().check_delay(request.basis.timestamp(), SystemClock.now())?;
    let (mut record, text) = describe_request(&prepared)?;
    record["is_approved"] = json!(arguments.id.is_some());
    // The id is not shown, so that it must come from the operators, and not from whoever has sent the file.
    let Some(id) = arguments.id else {
        let text = format!(
            "{text}\nCheck that `gullwing ledger status` fails. Ask these validators' operators for the request's id, \
             and repeat this command with --id."
        );
        return Ok(context.output.print_record(&record, text)?);
    };
    ensure!(id == prepared.compute_id(), "{} has another id than {id}: do not approve it", request_path.display());
    check_output(output_path, |bytes| decode_approval(bytes).is_some())?;
    record_approval(arguments, &prepared)?;
    files::write_toml(output_path, &Approval { key, signature: id.sign_approval(&signing_key) })?;
    let text = format!("{text}\nApproved. Send {} to the validators.", output_path.display());
    Ok(context.output.print_record(&record, text)?)
}

/// Durably records the approval beside the key, unless it competes with an earlier one.
fn record_approval(arguments: &ApproveArguments, prepared: &PreparedRecovery) -> anyhow::Result<()> {
    let path = &arguments.key_path.with_added_extension("approvals");
    let mut log = if path.try_exists().with_path(path)? { files::read_toml(path)? } else { ApprovalLog::new() };
    let (id, number) = (prepared.compute_id(), prepared.earlier_recoveries.len() + 1);
    if let Some(other_id) = log.insert(format!("{}-{number}", prepared.network_id), id)
        && ![Some(id), arguments.replaced_id].contains(&Some(other_id))
    {
        bail!(
            "this key has approved request {other_id} as recovery {number}, and two completed recoveries would split the \
             network. If that request's validators confirm that they have not completed it, pass --replace {other_id}"
        );
    }
    Ok(files::write_toml(path, &log)?)
}
