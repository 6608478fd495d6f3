//! The JSON objects that `--json` prints and the daemon returns.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use gullwing_client::{
    Contact, Mailbox, Message, MessageDirection, MissingMessage, OutboxEntry, PendingMessage, SendReport, SendStatus,
};
use gullwing_protocol::genesis::NetworkId;
use serde_json::{Value, json};

/// Returns the result of a send.
pub(crate) fn build_send_record(report: &SendReport) -> Value {
    match report.status {
        SendStatus::Saved => json!({"id": report.id, "status": "saved", "relays": report.relays}),
        SendStatus::Pending => {
            json!({"id": report.id, "status": "pending", "relays": report.relays, "reason": report.pending_reason})
        }
    }
}

/// Returns a received message, or an entry of the history.
pub(crate) fn build_message_record(message: &Message) -> Value {
    let mut record = match message.direction {
        MessageDirection::Incoming => json!({"status": "delivered", "from": message.contact}),
        MessageDirection::Outgoing => {
            json!({"status": if message.is_pending { "pending" } else { "saved" }, "to": message.contact})
        }
    };
    record["id"] = json!(message.id);
    record["mailbox"] = json!(message.mailbox);
    record["timestamp_ms"] = json!(message.timestamp);
    match str::from_utf8(&message.body) {
        Ok(text) => record["text"] = text.into(),
        Err(_) => record["base64"] = BASE64_STANDARD.encode(&message.body).into(),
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
    json!({"id": entry.id, "status": "pending", "to": entry.contact, "relays": entry.relays})
}

/// Returns a contact.
pub(crate) fn build_contact_record(contact: &Contact, network_id: &NetworkId) -> Value {
    json!({"name": contact.name, "link": contact.link.encode(network_id), "mailbox": contact.mailbox})
}

/// Returns a mailbox.
pub(crate) fn build_mailbox_record(mailbox: &Mailbox) -> Value {
    json!({
        "name": mailbox.name,
        "is_default": mailbox.is_default,
        "is_published": mailbox.is_published,
        "is_retired": mailbox.last_epoch.is_some(),
        "last_epoch": mailbox.last_epoch,
    })
}
