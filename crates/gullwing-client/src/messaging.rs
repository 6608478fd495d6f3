//! The transactions of sending and receiving. Each loads records, applies [`crate::model`], and stores the results.

pub(crate) mod accept;
pub(crate) mod active_sends;
pub(crate) mod announcements;
mod attribution;
pub(crate) mod compose;
pub(crate) mod contact_changes;
pub(crate) mod content;
pub(crate) mod delivery_queue;
pub(crate) mod events;
pub(crate) mod headers;
mod legacy_moves;
pub(crate) mod lifecycle;
pub(crate) mod links;
pub(crate) mod messages;
pub(crate) mod moves;
pub(crate) mod outbox;
pub(crate) mod reassembly;
pub(crate) mod recipients;
pub(crate) mod recovery;
mod repeats;
pub(crate) mod reports;
pub(crate) mod revocations;
pub(crate) mod routes;
pub(crate) mod sent_messages;
pub(crate) mod submission;
