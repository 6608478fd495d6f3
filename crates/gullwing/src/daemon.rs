//! A JSON-RPC 2.0 server for one identity, on a Unix socket. `docs/daemon.md` is its reference.

mod connection;
mod json_rpc;
mod methods;
mod socket;

use gullwing_client::{Client, Event};
use serde_json::Value;
use tokio::sync::broadcast;
use tokio::task::JoinSet;

use self::connection::serve_connection;
use self::json_rpc::build_notification;
pub(crate) use self::socket::PrivateListener;
use crate::records::{build_message_record, build_missing_record, build_pending_record, build_send_record};

/// Further connections wait until one closes.
const MAX_CONNECTION_COUNT: usize = 256;

/// How many notifications a connection may be behind. It exceeds the deliveries of one transaction.
const NOTIFICATION_CAPACITY: usize = 1024;

/// Receives messages and serves connections until the future is dropped, or the store or the listener fails.
pub(crate) async fn serve_client(client: Client, listener: PrivateListener) -> anyhow::Result<()> {
    let notifications = broadcast::Sender::new(NOTIFICATION_CAPACITY);
    let sender = notifications.clone();
    // A message that arrives while nothing is connected is still in the history.
    client.set_event_handler(move |event| drop(sender.send(convert_event(&event))));
    tokio::select! {
        result = client.follow() => Ok(result?),
        result = accept_connections(&client, &listener, &notifications) => result,
    }
}

async fn accept_connections(
    client: &Client,
    listener: &PrivateListener,
    notifications: &broadcast::Sender<Value>,
) -> anyhow::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            stream = listener.accept_connection(), if connections.len() < MAX_CONNECTION_COUNT => {
                connections.spawn(serve_connection(client.clone(), stream?, notifications.subscribe()));
            }
            Some(result) = connections.join_next() => {
                if let Err(error) = result? {
                    tracing::debug!(%error, "a daemon connection failed");
                }
            }
        }
    }
}

fn convert_event(event: &Event) -> Value {
    match event {
        Event::Delivered(delivery) => build_notification("receive", build_message_record(&delivery.message)),
        Event::Pending(pending) => build_notification("receive", build_pending_record(pending)),
        Event::Missing(missing) => build_notification("receive", build_missing_record(missing)),
        Event::Saved(report) => build_notification("saved", build_send_record(report)),
        Event::Waiting(wait) => build_notification(
            "waiting",
            serde_json::json!({"seconds": wait.duration.as_secs_f64(), "may_deliver_messages": wait.may_deliver_messages}),
        ),
    }
}
