//! The JSON objects that `--json` prints and the daemon returns.

use std::collections::BTreeMap;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use gullwing_client::{
    BroadcastList, Contact, ContactChange, DeliveryState, Group, GroupState, Mailbox, Message, MessageCopy,
    MessageDirection, MissingMessage, OutboxEntry, PendingMessage, RecipientReport, RecoveryCode, RecoveryPlan,
    RecoveryReport, SendReport, SendStatus, Status,
};
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::message::MessageKind;
use serde_json::{Value, json};

/// The validators certify a revocation with a directory, which they publish once a minute.
pub(crate) const DEFAULT_RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);

/// Returns the result of a send.
pub(crate) fn build_send_record(report: &SendReport) -> Value {
    match report.status {
        SendStatus::Saved => json!({"id": report.id, "status": "saved", "relays": report.relays}),
        SendStatus::Pending => {
            json!({"id": report.id, "status": "pending", "relays": report.relays, "reason": report.pending_reason})
        }
    }
}

/// Returns the result of a send whose message is in the history, although it may have failed.
pub(crate) fn build_result_record(report: &RecipientReport) -> Value {
    match &report.result {
        Ok(report) => build_send_record(report),
        Err(error) => json!({"id": report.id, "status": "failed", "relays": [], "reason": error.to_string()}),
    }
}

/// Returns the result of a send for one member of a list or group.
pub(crate) fn build_member_record(report: &RecipientReport) -> Value {
    let mut record = build_result_record(report);
    record["to"] = json!(report.contact);
    record
}

fn describe_status(is_pending: bool, is_failed: bool) -> &'static str {
    match (is_pending, is_failed) {
        (true, _) => "pending",
        (_, true) => "failed",
        _ => "saved",
    }
}

/// Returns a received message, or an entry of the history.
pub(crate) fn build_message_record(message: &Message) -> Value {
    let mut record = match message.direction {
        MessageDirection::Incoming => {
            json!({"status": "delivered", "from": message.contact, "may_be_forged": message.may_be_forged})
        }
        MessageDirection::Outgoing => {
            let status = describe_status(message.is_pending, message.is_failed);
            json!({"status": status, "to": message.contact, "delivery": message.delivery, "list": message.list})
        }
    };
    record["id"] = json!(message.id);
    record["mailbox"] = json!(message.mailbox);
    record["timestamp_ms"] = json!(message.timestamp);
    if let Some(name) = &message.revoked_contact {
        record["revoked_contact"] = json!(name);
    }
    if let Some(name) = &message.suggested_name {
        record["suggested_name"] = json!(name);
    }
    if let Some(name) = &message.group {
        record["group"] = json!(name);
        if message.direction == MessageDirection::Outgoing {
            let build_copy_record = |MessageCopy { id, contact, is_pending, is_failed, delivery }: &MessageCopy| json!({"id": id, "to": contact, "status": describe_status(*is_pending, *is_failed), "delivery": delivery});
            record["recipients"] = message.copies.iter().map(build_copy_record).collect();
            record["confirmed_count"] =
                json!(message.copies.iter().filter(|copy| copy.delivery == DeliveryState::Confirmed).count());
        }
    }
    if let Some(time) = message.expires_at {
        record["expires_at_ms"] = json!(time);
    }
    if let Some(file) = &message.file {
        record["file"] = json!(file);
        if let Some(length) = message.saved_length {
            record["progress"] = json!({"saved_length": length, "total_length": file.length});
        }
        return record;
    }
    if let Some(notice) = &message.notice {
        (record["status"], record["notice"]) = (json!("notice"), json!(notice));
        return record;
    }
    let is_text = message.content_kind == MessageKind::TEXT.0;
    if !is_text {
        record["content_kind"] = json!(message.content_kind);
    }
    match str::from_utf8(&message.body) {
        Ok(text) if is_text => record["text"] = text.into(),
        _ => record["base64"] = BASE64_STANDARD.encode(&message.body).into(),
    }
    record
}

/// Returns an incoming message that cannot be rebuilt yet.
pub(crate) fn build_pending_record(pending: &PendingMessage) -> Value {
    json!({
        "status": "pending",
        "id": pending.id,
        "epoch": pending.epoch,
        "available_count": pending.available_count,
        "required_count": pending.required_count,
    })
}

/// Returns an incoming message that can no longer arrive.
pub(crate) fn build_missing_record(missing: &MissingMessage) -> Value {
    let mut record = json!({"status": "missing", "id": missing.id, "epoch": missing.epoch});
    if let Some(contact) = &missing.contact {
        record["from"] = json!(contact);
    }
    record
}

/// Returns an entry of the outbox.
pub(crate) fn build_outbox_record(entry: &OutboxEntry) -> Value {
    json!({"id": entry.id, "status": "pending", "to": entry.contact, "relays": entry.relays, "reason": entry.pending_reason})
}

/// Returns a contact.
pub(crate) fn build_contact_record(contact: &Contact, network_id: &NetworkId) -> Value {
    json!({
        "name": contact.name,
        "link": contact.link.map(|link| link.encode(network_id)),
        "mailbox": contact.mailbox,
        "is_stranger": contact.is_stranger,
        "is_verified": contact.is_verified,
        "is_blocked": contact.is_blocked,
        "has_conflict": contact.has_conflict,
        "has_unacknowledged_move": contact.has_unacknowledged_move,
        "is_revoked": contact.is_revoked,
        "revoked_contact": contact.revoked_contact,
        "suggested_name": contact.suggested_name,
        "confirms_immediately": contact.confirms_immediately,
        "timer_seconds": contact.timer_seconds,
    })
}

/// Returns a change of a contact's keys, or a conflicting claim to them.
pub(crate) fn build_contact_change_record(change: &ContactChange, network_id: &NetworkId) -> Value {
    json!({
        "status": "contact_changed",
        "name": change.name,
        "reason": change.reason,
        "link": change.link.encode(network_id),
        "other_link": change.other_link.encode(network_id),
        "claimant": change.claimant,
        "is_recovery": change.is_recovery,
    })
}

/// Returns a group.
pub(crate) fn build_group_record(group: &Group) -> Value {
    let members = group.members.iter();
    let suggestions = members.clone().filter_map(|member| Some((&member.name, member.suggested_name.as_ref()?)));
    json!({
        "name": group.name,
        "members": Vec::from_iter(members.clone().map(|member| &member.name)),
        "invited": Vec::from_iter(members.filter(|member| member.is_invited).map(|member| &member.name)),
        "suggested_names": BTreeMap::from_iter(suggestions),
        "administrator": group.administrator,
        "state": group.state,
        "is_accepted": group.state == GroupState::Member,
        "is_administrator_revoked": group.is_administrator_revoked,
        "confirms_immediately": group.confirms_immediately,
        "timer_seconds": group.timer_seconds,
    })
}

/// Returns whether the messages that tell others of a change are saved.
pub(crate) fn build_change_record(reports: &[SendReport]) -> Value {
    let pending = Vec::from_iter(reports.iter().filter(|report| report.status == SendStatus::Pending));
    match pending.first() {
        None => json!({"status": "saved", "pending_count": 0}),
        Some(report) => json!({"status": "pending", "pending_count": pending.len(), "reason": report.pending_reason}),
    }
}

/// Returns what a send would cost.
pub(crate) fn build_cost_record(token_count: usize, status: &Status) -> Value {
    json!({"token_count": token_count, "available_count": status.count_available_tokens()})
}

/// Returns a broadcast list.
pub(crate) fn build_list_record(list: &BroadcastList) -> Value {
    json!({"name": list.name, "contacts": list.members})
}

/// Returns how many envelopes an identity can pay for.
pub(crate) fn build_token_record(status: &Status) -> Value {
    json!({"token_count": status.token_count, "available_count": status.count_available_tokens()})
}

/// Returns the state of an identity.
pub(crate) fn build_status_record(status: &Status, outbox: &[OutboxEntry], has_unchecked_contacts: bool) -> Value {
    let vouchers = status.vouchers.iter();
    let mut record = build_token_record(status);
    record["is_low_on_tokens"] = json!(status.is_low_on_tokens());
    record["vouchers"] =
        vouchers.map(|voucher| json!({"issuer": voucher.issuer, "remaining_count": voucher.remaining_count})).collect();
    record["outbox"] = outbox.iter().map(build_outbox_record).collect();
    record["last_complete_poll_ms"] = json!(status.last_complete_poll);
    record["has_recovery_code"] = json!(status.has_recovery_code);
    record["is_revoked"] = json!(status.is_revoked);
    record["has_pending_revocations"] = json!(status.has_pending_revocations);
    record["has_unchecked_contacts"] = json!(has_unchecked_contacts);
    record
}

/// Returns a new recovery code.
pub(crate) fn build_code_record(code: &RecoveryCode) -> Value {
    json!({"status": "code_created", "recovery_code": *code.encode()})
}

/// Returns what a recovery would do.
pub(crate) fn build_plan_record(plan: &RecoveryPlan) -> Value {
    json!({"status": "planned", "mailboxes": plan.mailboxes, "recipients": plan.recipients, "is_resumed": plan.is_resumed})
}

/// Returns the result of a recovery. If `is_code_new`, the user has stated that the lost device has no code.
pub(crate) fn build_recovery_record(report: &RecoveryReport, is_code_new: bool, network_id: &NetworkId) -> Value {
    let link = report.link.map(|link| link.encode(network_id));
    match report.is_certified {
        true if report.is_code_unconfirmed => {
            let status = if is_code_new { "recovered" } else { "unconfirmed" };
            json!({"status": status, "link": link, "is_code_unconfirmed": true})
        }
        true => json!({"status": "recovered", "link": link}),
        false => json!({"status": "pending", "link": link, "reason": report.pending_reason}),
    }
}

/// Returns a mailbox.
pub(crate) fn build_mailbox_record(mailbox: &Mailbox) -> Value {
    json!({
        "name": mailbox.name,
        "is_default": mailbox.is_default,
        "is_published": mailbox.is_published,
        "is_retired": mailbox.last_epoch.is_some(),
        "last_epoch": mailbox.last_epoch,
        "has_pending_notices": mailbox.has_pending_notices,
    })
}
