//! The methods of an unlocked identity: the daemon's, and those that depend on the app's record of what the user has seen.

use std::path::Path;
use std::time::Duration;

use gullwing_client::{
    Client, ClientError, ContactLink, Event, IncomingFile, Invitation, Message, MessageId, NetworkId, OutgoingFile,
    RecoveryCode, SendOptions, UnfinishedSetup, Voucher, Warning, clean_name,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::setup::decode_base64;
use crate::daemon::{Parameters, PathAccess, RpcError, call_method, convert_reports};
use crate::records::{
    build_contact_change_record, build_contact_record, build_group_record, build_message_record, build_missing_record,
};

/// The characters of a last message that a row of the list can show.
const PREVIEW_LENGTH: usize = 160;

/// After this, the follower sends the message to the inviter.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
/// After this without a token, a file is queued anyway.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(15);
/// After this without progress, the follower sends a file.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// In bytes. It is 16 times the limit of a message, so that a text which is too long can be shortened later.
const MAX_DRAFT_LENGTH: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(tag = "method", deny_unknown_fields)]
enum Call {
    #[serde(rename = "conversation.list")]
    ListConversations {},
    #[serde(rename = "conversation.mark_read")]
    MarkRead { id: MessageId },
    #[serde(rename = "conversation.incoming_files")]
    ListIncomingFiles {},
    #[serde(rename = "warning.list")]
    ListWarnings {},
    #[serde(rename = "warning.dismiss")]
    DismissWarning { key: String },
    /// Like `contact.add`, or for an invitation `join`. It fails instead of replacing the link of an existing contact,
    /// and adds no link of the user.
    #[serde(rename = "contact.create")]
    CreateContact { name: String, link: String, mailbox: Option<String> },
    #[serde(rename = "contact.set_verified")]
    SetVerified { name: String, safety_number: Option<String> },
    #[serde(rename = "draft.save")]
    SaveDraft { id: String, text: String },
    /// Queues nothing, so the page offers to cancel it.
    #[serde(rename = "file.prepare")]
    PrepareFile { name: String, length: usize },
    #[serde(rename = "file.send")]
    SendFile {
        name: String,
        file_name: String,
        media_type: Option<String>,
        base64: String,
        needs_prefetch: bool,
        confirm: bool,
        idempotency_key: String,
    },
    /// Fails if `recover` would refuse the code, so that the page blocks nobody first.
    #[serde(rename = "recovery.check")]
    CheckRecovery { recovery_code: String, links: Vec<String> },
    /// Stores nothing, so the page offers to cancel it. With `is_for_link`, it returns false for one of the user's own.
    #[serde(rename = "voucher.check")]
    CheckVoucher { code: Voucher, is_for_link: bool },
    #[serde(rename = "tip_line.create")]
    CreateTipLine { name: String, voucher: Option<Voucher> },
    #[serde(rename = "tip_line.check")]
    CheckTipLine { name: String },
    #[serde(rename = "invitation.exists")]
    HasInvitation { name: String },
    #[serde(rename = "setup.show")]
    ShowSetup {},
    #[serde(rename = "setup.finish")]
    FinishSetup {},
    #[serde(other)]
    Daemon,
}

/// Replaces each id by the current name. Another program can give a name to another conversation before the page has
/// refreshed.
fn resolve_conversation_ids(client: &Client, parameters: &mut Parameters) -> Result<(), RpcError> {
    let get_name = |id: &Value| -> Result<Value, RpcError> {
        Ok(client.get_conversation_name(&String::deserialize(id).map_err(RpcError::from_parameter_error)?)?.into())
    };
    for (id_key, name_key) in [("conversation_id", "name"), ("contact_id", "contact"), ("contact_ids", "contacts")] {
        let names = match parameters.remove(id_key) {
            Some(Value::Array(ids)) => ids.iter().map(get_name).collect::<Result<_, _>>()?,
            Some(id) => get_name(&id)?,
            None => continue,
        };
        parameters.insert(name_key.into(), names);
    }
    Ok(())
}

pub(super) async fn call_session_method(
    client: &Client,
    data_directory: &Path,
    method: String,
    mut parameters: Parameters,
) -> Result<Value, RpcError> {
    parameters.insert("method".into(), method.clone().into());
    resolve_conversation_ids(client, &mut parameters)?;
    let network_id = &client.network_id();
    Ok(match Call::deserialize(&parameters).map_err(RpcError::from_parameter_error)? {
        Call::ListConversations {} => list_conversations(client)?,
        Call::MarkRead { id } => client.mark_read(id)?.into(),
        Call::ListIncomingFiles {} => client.list_incoming_files()?.into_iter().map(build_incoming_record).collect(),
        Call::ListWarnings {} => {
            client.list_warnings()?.iter().filter_map(|warning| build_warning_record(warning, network_id)).collect()
        }
        Call::DismissWarning { key } => {
            client.dismiss_warning(key.parse().map_err(RpcError::from_parameter_error)?)?.into()
        }
        Call::CreateContact { name, link, mailbox } => {
            if let Ok(invitation) = Invitation::parse(&link) {
                match client.join(&invitation, &name, JOIN_TIMEOUT).await {
                    Err(ClientError::OwnInvitation) => return Ok(json!({"is_own_link": true})),
                    result => result?,
                };
                return Ok(json!({"name": clean_name(&name)}));
            }
            let link = ContactLink::parse(&link, network_id).map_err(RpcError::from_parameter_error)?;
            if client.list_contacts()?.iter().any(|contact| clean_name(&contact.name) == clean_name(&name)) {
                return Err(ClientError::DuplicateContact(name).into());
            }
            if client.is_own_link(&link)? {
                return Ok(json!({"is_own_link": true}));
            }
            client.add_contact_to_mailbox(&name, &link, mailbox.as_deref())?;
            json!({"name": clean_name(&name)})
        }
        Call::SetVerified { name, safety_number } => client.set_verified_number(&name, safety_number)?.into(),
        Call::SaveDraft { text, .. } if text.len() > MAX_DRAFT_LENGTH => {
            let reason = format!("text has {} bytes, expected at most {MAX_DRAFT_LENGTH}", text.len());
            return Err(RpcError::from_parameter_error(reason));
        }
        Call::SaveDraft { id, text } => client.save_draft_by_id(&id, text)?.into(),
        Call::PrepareFile { name, length } => client.prepare_file(&name, length, PREPARATION_TIMEOUT).await?.into(),
        Call::SendFile { name, file_name, media_type, base64, needs_prefetch, confirm, idempotency_key } => {
            let file = OutgoingFile { name: file_name, media_type, content: decode_base64(&base64)? };
            let options = SendOptions { requests_confirmation: confirm, idempotency_key: Some(idempotency_key) };
            convert_reports(client.send_prepared_file(&name, &file, needs_prefetch, &options, SEND_TIMEOUT).await?)?
        }
        Call::CheckRecovery { recovery_code, links } => {
            let code: RecoveryCode = recovery_code.parse().map_err(RpcError::from_parameter_error)?;
            let links = links.iter().map(|link| ContactLink::parse(link, network_id));
            let links: Vec<_> = links.collect::<Result<_, _>>().map_err(RpcError::from_parameter_error)?;
            client.check_recovery_code(&code, &links)?.into()
        }
        Call::CheckVoucher { code, is_for_link: true } if client.has_voucher(&code)? => false.into(),
        Call::CheckVoucher { code, .. } => client.check_voucher(&code).await.map(|()| true)?.into(),
        Call::CreateTipLine { name, voucher } => {
            json!({"link": client.create_published_mailbox(&name, voucher).await?.encode(network_id)})
        }
        Call::CheckTipLine { name } => json!({"can_pay": client.check_published_voucher(&name).await?}),
        Call::HasInvitation { name } => client.has_invitation(&name)?.into(),
        Call::ShowSetup {} => client.get_unfinished_setup()?.map(build_setup_record).into(),
        Call::FinishSetup {} => client.set_unfinished_setup(None)?.into(),
        Call::Daemon => call_method(client, data_directory, PathAccess::Denied, method, parameters).await?,
    })
}

fn list_conversations(client: &Client) -> Result<Value, ClientError> {
    // This can create the contacts of new members.
    let groups = client.list_group_conversations()?.into_iter().map(|summary| {
        let group = build_group_record(&summary.group);
        let record = json!({
            "id": summary.id,
            "draft": summary.draft,
            "is_draft_expired": summary.is_draft_expired,
            "name": group["name"],
            "confirms_immediately": group["confirms_immediately"],
            "timer_seconds": group["timer_seconds"],
            "group": group,
        });
        add_summary(record, summary.last_message, summary.unread_count, summary.first_unread_id)
    });
    let contacts = client.list_conversations()?.into_iter().map(|summary| {
        let mut record = build_contact_record(&summary.contact, &client.network_id());
        record["id"] = summary.id.into();
        record["draft"] = summary.draft.into();
        record["is_draft_expired"] = summary.is_draft_expired.into();
        add_summary(record, summary.last_message, summary.unread_count, summary.first_unread_id)
    });
    Ok(contacts.chain(groups).collect())
}

fn add_summary(
    mut record: Value,
    last_message: Option<Message>,
    unread_count: usize,
    first_unread_id: Option<MessageId>,
) -> Value {
    record["unread_count"] = json!(unread_count);
    record["first_unread_id"] = json!(first_unread_id);
    record["last_message"] = last_message.as_ref().map(build_message_record).into();
    if let Some(message) = record["last_message"].as_object_mut() {
        message.remove("base64");
        if let Some(Value::String(text)) = message.get_mut("text") {
            *text = text.chars().take(PREVIEW_LENGTH).collect();
        }
    }
    record
}

fn build_setup_record(setup: UnfinishedSetup) -> Value {
    match setup {
        UnfinishedSetup::Join { invitation, name } => json!({"type": "join", "link": invitation, "name": name}),
        UnfinishedSetup::Restore => json!({"type": "restore"}),
        UnfinishedSetup::Lockout => json!({"type": "lockout"}),
        UnfinishedSetup::RecoveryWithoutBackup => json!({"type": "recovery_without_backup"}),
    }
}

fn build_incoming_record(IncomingFile { contact, group, received_length, total_length }: IncomingFile) -> Value {
    json!({"from": contact, "group": group, "received_length": received_length, "total_length": total_length})
}

/// The key is a string, because a number of JavaScript has 53 bits.
fn build_warning_record(warning: &Warning, network_id: &NetworkId) -> Option<Value> {
    let mut record = match &warning.event {
        Event::Missing(missing) => build_missing_record(missing),
        Event::ContactChanged(change) => build_contact_change_record(change, network_id),
        _ => return None,
    };
    record["key"] = warning.key.to_string().into();
    Some(record)
}
