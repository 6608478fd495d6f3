//! The methods. Each makes the client call of the subcommand with its name, and returns what `--json` prints.

use std::path::{Path, PathBuf};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use gullwing_client::{
    Client, ClientOptions, ContactLink, HistoryQuery, Invitation, MessageId, OutgoingFile, PollMode, RecipientReport,
    RecoveryCode, Retirement, SendOptions, Voucher,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::oneshot;

use super::groups::call_group_method;
use super::json_rpc::{Parameters, RpcError};
use super::recovery::{RecoveryParameters, recover_identity, retire_restored_mailbox};
use crate::records::{
    build_change_record, build_code_record, build_contact_record, build_cost_record, build_list_record,
    build_mailbox_record, build_member_record, build_message_record, build_missing_record, build_outbox_record,
    build_pending_record, build_send_record, build_status_record, build_token_record,
};

const DEFAULT_TIMEOUT_S: f64 = 30.0;

/// Variants without parameters have braces, because only those reject unknown fields.
#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case", deny_unknown_fields)]
enum Call {
    Invite {
        mailbox: Option<String>,
        single_use: Option<bool>,
        name: Option<String>,
        voucher: Option<Voucher>,
    },
    Join {
        link: String,
        name: String,
        timeout: Option<f64>,
    },
    #[serde(rename = "contact.accept")]
    AcceptContact {
        name: String,
    },
    Send {
        name: String,
        text: Option<String>,
        base64: Option<String>,
        file: Option<FileParameter>,
        timeout: Option<f64>,
        confirm: Option<bool>,
        idempotency_key: Option<String>,
    },
    #[serde(rename = "send.cost")]
    ComputeCost {
        name: String,
        length: usize,
    },
    #[serde(rename = "history.export")]
    ExportFile {
        id: MessageId,
        path: Option<PathBuf>,
    },
    #[serde(rename = "timer.set")]
    SetTimer {
        name: String,
        seconds: u32,
        timeout: Option<f64>,
    },
    #[serde(rename = "timer.clear")]
    ClearTimer {
        name: String,
        timeout: Option<f64>,
    },
    Wipe {
        yes: bool,
    },
    Resend {
        id: MessageId,
        timeout: Option<f64>,
    },
    Status {},
    Receive {
        timeout: Option<f64>,
        no_wait: Option<bool>,
        mailbox: Option<String>,
    },
    Outbox {},
    History {
        contact: Option<String>,
        limit: Option<usize>,
        before: Option<MessageId>,
        after: Option<MessageId>,
        search: Option<String>,
    },
    #[serde(rename = "history.delete")]
    DeleteMessage {
        id: MessageId,
    },
    #[serde(rename = "history.clear")]
    DeleteConversation {
        name: String,
    },
    #[serde(rename = "contact.add")]
    AddContact {
        name: String,
        link: String,
        mailbox: Option<String>,
    },
    #[serde(rename = "contact.list")]
    ListContacts {},
    #[serde(rename = "contact.rename")]
    RenameContact {
        name: String,
        new_name: String,
    },
    #[serde(rename = "contact.remove")]
    RemoveContact {
        name: String,
    },
    #[serde(rename = "contact.block")]
    BlockContact {
        name: String,
    },
    #[serde(rename = "contact.unblock")]
    UnblockContact {
        name: String,
    },
    #[serde(rename = "contact.verify")]
    VerifyContact {
        name: String,
    },
    #[serde(rename = "list.create")]
    CreateList {
        name: String,
        contacts: Vec<String>,
    },
    #[serde(rename = "list.add")]
    AddListMember {
        name: String,
        contact: String,
    },
    #[serde(rename = "list.drop")]
    RemoveListMember {
        name: String,
        contact: String,
    },
    #[serde(rename = "confirmations.set")]
    SetConfirmations {
        name: String,
        is_immediate: bool,
    },
    #[serde(rename = "list.show")]
    ShowLists {
        name: Option<String>,
    },
    #[serde(rename = "list.remove")]
    RemoveList {
        name: String,
    },
    #[serde(rename = "passphrase.change")]
    ChangePassphrase {
        passphrase: String,
        new_passphrase: String,
    },
    #[serde(rename = "proxy.show")]
    ShowProxy {},
    #[serde(rename = "proxy.set")]
    SetProxy {
        passphrase: String,
        address: String,
    },
    #[serde(rename = "proxy.clear")]
    ClearProxy {
        passphrase: String,
    },
    #[serde(rename = "mailbox.list")]
    ListMailboxes {},
    #[serde(rename = "mailbox.create")]
    CreateMailbox {
        name: String,
    },
    #[serde(rename = "mailbox.publish")]
    PublishMailbox {
        name: String,
        voucher: Option<Voucher>,
    },
    #[serde(rename = "mailbox.move")]
    MoveContact {
        contact: String,
        mailbox: String,
    },
    #[serde(rename = "mailbox.retire")]
    RetireMailbox {
        name: String,
        move_to: Option<String>,
        immediately: Option<bool>,
        recovery_code: Option<String>,
    },
    #[serde(rename = "mailbox.reports")]
    SetAutomaticReports {
        name: String,
        is_enabled: bool,
    },
    #[serde(rename = "recovery.create")]
    CreateRecoveryCode {
        recovery_code: Option<String>,
    },
    #[serde(rename = "recovery.generate")]
    GenerateRecoveryCode {},
    Recover(RecoveryParameters),
    #[serde(rename = "voucher.add")]
    AddVoucher {
        code: Voucher,
    },
    Backup {
        passphrase: String,
    },
    #[serde(other)]
    Unknown,
}

/// Whether a caller may name the files that this process reads and writes.
#[derive(Clone, Copy)]
pub(crate) enum PathAccess {
    Allowed,
    Denied,
}

pub(crate) async fn call_method(
    client: &Client,
    data_directory: &Path,
    path_access: PathAccess,
    method: String,
    mut parameters: Parameters,
) -> Result<Value, RpcError> {
    parameters.insert("method".into(), method.clone().into());
    if method.starts_with("group.") {
        return call_group_method(client, method, parameters).await;
    }
    let network_id = client.network_id();
    let build_link_record = |link: ContactLink| json!({"link": link.encode(&network_id)});
    Ok(match serde_json::from_value(parameters.into()).map_err(RpcError::from_parameter_error)? {
        Call::Invite { mailbox, single_use: None | Some(false), name: None, voucher: None } => {
            build_link_record(client.get_link(mailbox.as_deref())?)
        }
        Call::Invite { mailbox, single_use: Some(true), name: Some(name), voucher } => {
            json!({"link": client.create_invitation(&name, voucher, mailbox.as_deref()).await?.encode()})
        }
        Call::Invite { .. } => {
            return Err(RpcError::from_parameter_error("single_use needs name, and name and voucher need single_use"));
        }
        Call::Join { link, name, timeout } => {
            let invitation = Invitation::parse(&link).map_err(RpcError::from_parameter_error)?;
            build_send_record(&client.join(&invitation, &name, parse_timeout(timeout)?).await?)
        }
        Call::AcceptContact { name } => json!({"name": client.accept_contact(&name)?}),
        Call::Send { name, text, base64, file, timeout, confirm, idempotency_key } => {
            let options = SendOptions { requests_confirmation: confirm == Some(true), idempotency_key };
            let timeout = parse_timeout(timeout)?;
            convert_reports(match (file, text.is_some() || base64.is_some()) {
                (Some(file), false) => {
                    client.send_file(&name, &file.load_file(path_access).await?, &options, timeout).await?
                }
                (Some(_), true) => return Err(RpcError::from_parameter_error("file excludes text and base64")),
                (None, _) => client.send_message(&name, &parse_body(text, base64)?, &options, timeout).await?,
            })?
        }
        Call::ComputeCost { name, length } => {
            build_cost_record(client.compute_file_cost(&name, length)?, &client.get_status()?)
        }
        Call::ExportFile { id, path: Some(path) } => {
            client.export_file(id, check_path(&path, path_access)?).map(Value::from)?
        }
        Call::ExportFile { id, path: None } => json!({"base64": BASE64_STANDARD.encode(client.read_file(id)?)}),
        Call::SetTimer { name, seconds, timeout } => {
            build_change_record(&client.set_timer(&name, Some(seconds), parse_timeout(timeout)?).await?)
        }
        Call::ClearTimer { name, timeout } => {
            build_change_record(&client.set_timer(&name, None, parse_timeout(timeout)?).await?)
        }
        Call::Wipe { yes: true } => Client::wipe(data_directory).map(|()| json!({"status": "wiped"}))?,
        Call::Wipe { yes: false } => return Err(RpcError::from_parameter_error("yes is false, expected true")),
        Call::Resend { id, timeout } => build_send_record(&client.resend_message(id, parse_timeout(timeout)?).await?),
        Call::Status {} => {
            let mut record =
                build_status_record(&client.get_status()?, &client.list_outbox()?, client.has_unchecked_contacts()?);
            record["is_connected"] = json!(client.is_connected());
            record
        }
        Call::Receive { timeout, no_wait, mailbox } => {
            let mode = if no_wait == Some(true) { PollMode::Immediate } else { PollMode::Full };
            receive_messages(client, mailbox, mode, parse_timeout(timeout)?).await?
        }
        Call::Outbox {} => client.list_outbox()?.iter().map(build_outbox_record).collect(),
        Call::History { contact, limit, before, after, search } => {
            let query = HistoryQuery { contact, before, after, search, limit };
            client.query_history(&query)?.iter().map(build_message_record).collect()
        }
        Call::DeleteMessage { id } => client.delete_message(id).map(Value::from)?,
        Call::DeleteConversation { name } => json!({"deleted_count": client.delete_conversation(&name)?}),
        Call::AddContact { name, link, mailbox } => {
            let link = ContactLink::parse(&link, &network_id).map_err(RpcError::from_parameter_error)?;
            client.add_contact_to_mailbox(&name, &link, mailbox.as_deref()).map(Value::from)?
        }
        Call::ListContacts {} => {
            let contacts = client.list_contacts()?;
            client.confirm_contact_list()?;
            contacts.iter().map(|contact| build_contact_record(contact, &network_id)).collect()
        }
        Call::RenameContact { name, new_name } => client.rename_contact(&name, &new_name).map(Value::from)?,
        Call::RemoveContact { name } => client.remove_contact(&name).map(Value::from)?,
        Call::BlockContact { name } => client.block_contact(&name).map(Value::from)?,
        Call::UnblockContact { name } => client.unblock_contact(&name).map(Value::from)?,
        Call::VerifyContact { name } => json!({"name": name, "safety_number": client.get_safety_number(&name)?}),
        Call::CreateList { name, contacts } => client.create_broadcast_list(&name, &contacts).map(Value::from)?,
        Call::AddListMember { name, contact } => client.add_list_member(&name, &contact).map(Value::from)?,
        Call::RemoveListMember { name, contact } => client.remove_list_member(&name, &contact).map(Value::from)?,
        Call::SetConfirmations { name, is_immediate } => {
            client.set_immediate_confirmations(&name, is_immediate).map(Value::from)?
        }
        Call::ShowLists { name } => {
            client.list_broadcast_lists(name.as_deref())?.iter().map(build_list_record).collect()
        }
        Call::RemoveList { name } => client.remove_broadcast_list(&name).map(Value::from)?,
        Call::ChangePassphrase { passphrase, new_passphrase } => {
            Client::change_passphrase(data_directory, &passphrase, &new_passphrase).await.map(Value::from)?
        }
        Call::ShowProxy {} => json!({"address": client.read_options(data_directory)?.socks5_proxy}),
        Call::SetProxy { passphrase, address } => change_proxy(data_directory, &passphrase, Some(address)).await?,
        Call::ClearProxy { passphrase } => change_proxy(data_directory, &passphrase, None).await?,
        Call::ListMailboxes {} => client.list_mailboxes()?.iter().map(build_mailbox_record).collect(),
        Call::CreateMailbox { name } => build_link_record(client.create_mailbox(&name)?),
        Call::PublishMailbox { name, voucher } => {
            build_link_record(client.check_and_publish_mailbox(&name, voucher).await?)
        }
        Call::MoveContact { contact, mailbox } => client.move_contact(&contact, &mailbox).map(Value::from)?,
        Call::RetireMailbox { name, move_to, immediately, recovery_code } => {
            let retirement = if immediately == Some(true) { Retirement::Immediate } else { Retirement::Graceful };
            if client.requires_recovery(&name, move_to.as_deref(), retirement)? {
                return retire_restored_mailbox(client, name, move_to, recovery_code).await;
            }
            client.retire_mailbox(&name, move_to.as_deref(), retirement).map(Value::from)?
        }
        Call::SetAutomaticReports { name, is_enabled } => {
            client.set_automatic_reports(&name, is_enabled).map(Value::from)?
        }
        Call::GenerateRecoveryCode {} => json!({"recovery_code": *RecoveryCode::generate(&mut rand::rng()).encode()}),
        Call::CreateRecoveryCode { recovery_code: None } => build_code_record(&client.create_recovery_code()?),
        Call::CreateRecoveryCode { recovery_code: Some(text) } => {
            let code = text.parse().map_err(RpcError::from_parameter_error)?;
            client.set_recovery_code(&code).map(|()| build_code_record(&code))?
        }
        Call::Recover(parameters) => recover_identity(client, parameters).await?,
        Call::AddVoucher { code } => {
            client.redeem_voucher(&code).await?;
            build_token_record(&client.get_status()?)
        }
        Call::Backup { passphrase } => {
            Client::verify_passphrase(data_directory, &passphrase).await?;
            json!({"base64": BASE64_STANDARD.encode(client.create_backup(&passphrase).await?)})
        }
        Call::Unknown => return Err(RpcError::UnknownMethod(method)),
    })
}

async fn change_proxy(
    data_directory: &Path,
    passphrase: &str,
    socks5_proxy: Option<String>,
) -> Result<Value, RpcError> {
    let change_options = |options| ClientOptions { socks5_proxy, ..options };
    Ok(Client::change_options(data_directory, passphrase, change_options).await?.into())
}

/// Returns one result for a contact, and an array for a list or group.
pub(crate) fn convert_reports(mut reports: Vec<RecipientReport>) -> Result<Value, RpcError> {
    match reports.pop_if(|report| report.list.is_none()) {
        Some(RecipientReport { id, result, .. }) => {
            Ok(build_send_record(&result.map_err(|cause| RpcError::FailedSend { id, cause })?))
        }
        None => Ok(reports.iter().map(build_member_record).collect()),
    }
}

async fn receive_messages(
    client: &Client,
    mailbox: Option<String>,
    mode: PollMode,
    timeout: Duration,
) -> Result<Value, RpcError> {
    let report = match &mailbox {
        Some(name) => client.poll_mailbox(name, mode, timeout).await?,
        None => client.poll(mode, timeout).await?,
    };
    let delivered: Value = report.delivered.iter().map(|delivery| build_message_record(&delivery.message)).collect();
    let pending: Value = report.pending.iter().map(build_pending_record).collect();
    Ok(json!({
        "delivered": delivered,
        "pending": pending,
        "missing": report.missing.iter().map(build_missing_record).collect::<Value>(),
        "is_complete": report.is_complete,
        "retry_deadline_ms": report.retry_deadline,
    }))
}

fn parse_body(text: Option<String>, base64: Option<String>) -> Result<Vec<u8>, RpcError> {
    match (text, base64) {
        (Some(text), None) => Ok(text.into_bytes()),
        (None, Some(base64)) => {
            BASE64_STANDARD.decode(base64).map_err(|error| RpcError::InvalidParameters(format!("base64: {error}")))
        }
        _ => Err(RpcError::from_parameter_error("expected exactly one of text and base64")),
    }
}

pub(super) fn parse_timeout(timeout_s: Option<f64>) -> Result<Duration, RpcError> {
    Duration::try_from_secs_f64(timeout_s.unwrap_or(DEFAULT_TIMEOUT_S))
        .map_err(|error| RpcError::InvalidParameters(format!("timeout: {error}")))
}

/// A file to send: its `path`, or its `name` and its content in `base64`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileParameter {
    path: Option<PathBuf>,
    base64: Option<String>,
    name: Option<String>,
    media_type: Option<String>,
}

impl FileParameter {
    async fn load_file(self, path_access: PathAccess) -> Result<OutgoingFile, RpcError> {
        let file = match (self.path, self.base64, &self.name) {
            (Some(path), None, _) => read_file(check_path(&path, path_access)?.to_owned()).await?,
            (None, base64 @ Some(_), Some(name)) => {
                OutgoingFile { name: name.clone(), media_type: None, content: parse_body(None, base64)? }
            }
            _ => return Err(RpcError::from_parameter_error("file: expected either path, or name and base64")),
        };
        Ok(OutgoingFile { name: self.name.unwrap_or(file.name), media_type: self.media_type, ..file })
    }
}

/// A FIFO or a stalled mount can block the read forever. A thread of the runtime would then delay its shutdown.
async fn read_file(path: PathBuf) -> Result<OutgoingFile, RpcError> {
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new().spawn(move || sender.send(OutgoingFile::read(&path)).is_ok());
    thread.map_err(|error| RpcError::InvalidParameters(format!("path: cannot start a thread to read it: {error}")))?;
    Ok(receiver.await.expect("the thread sends a result")?)
}

/// The caller does not know the daemon's working directory.
fn check_path(path: &Path, access: PathAccess) -> Result<&Path, RpcError> {
    if let PathAccess::Denied = access {
        Err(RpcError::from_parameter_error("this caller cannot name a path: expected base64"))
    } else if path.is_absolute() {
        Ok(path)
    } else {
        Err(RpcError::from_parameter_error("path is relative, expected an absolute one"))
    }
}
