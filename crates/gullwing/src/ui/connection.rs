//! The WebSocket of one page, which carries the daemon's JSON-RPC with one value per message.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::methods::call_session_method;
use super::session::App;
use super::setup::{call_setup_method, describe_state};
use crate::daemon::{Parameters, RpcError, Subscription, build_notification, handle_line};

const RETRY_DELAY: Duration = Duration::from_secs(1);

type OutputSender = mpsc::UnboundedSender<Value>;

/// Answers requests and sends notifications until the page closes. The first notification is `state`.
pub(super) async fn serve_page(app: Arc<App>, socket: WebSocket) -> anyhow::Result<()> {
    app.page_count.send_modify(|count| *count += 1);
    let result = exchange_messages(&app, socket).await;
    app.page_count.send_modify(|count| *count -= 1);
    result
}

async fn exchange_messages(app: &Arc<App>, mut socket: WebSocket) -> anyhow::Result<()> {
    let (output_sender, mut output_receiver) = mpsc::unbounded_channel();
    let (mut lock_state, mut subscription) = (app.lock_state.subscribe(), None);
    lock_state.mark_changed();
    loop {
        let outputs = tokio::select! {
            biased;
            () = app.shutdown.cancelled() => return Ok(()),
            _ = lock_state.changed() => {
                subscription = app.get_session().map(|session| session.notifier.subscribe(session.client)).transpose()?;
                vec![build_notification("state", describe_state(app))]
            }
            Some(output) = output_receiver.recv() => vec![output],
            message = socket.recv() => match message.transpose()? {
                Some(Message::Text(request)) => {
                    let (app, output_sender) = (app.clone(), output_sender.clone());
                    tokio::spawn(async move { respond_to_request(&app, &request, &output_sender).await });
                    continue;
                }
                Some(Message::Close(_)) | None => return Ok(()),
                Some(_) => continue,
            },
            notifications = receive_notifications(&mut subscription) => notifications,
        };
        for output in outputs {
            let message = Message::text(output.to_string());
            let Some(session) = app.get_session() else {
                socket.send(message).await?;
                continue;
            };
            // A page that does not read must not keep the client of its subscription beyond a lock.
            tokio::select! {
                biased;
                result = socket.send(message) => result?,
                () = session.cancellation.cancelled() => return Ok(()),
            }
        }
    }
}

/// A failure of the store, such as a full disk, does not end the connection. The page's own calls report it.
async fn receive_notifications(subscription: &mut Option<Subscription>) -> Vec<Value> {
    let Some(subscription) = subscription else { return std::future::pending().await };
    loop {
        match subscription.receive_notifications().await {
            Ok(notifications) => return notifications,
            Err(error) => tracing::warn!(%error, "the notifications of a page are paused"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn respond_to_request(app: &App, request: &str, output_sender: &OutputSender) {
    let dispatch_method = |method: String, parameters: Parameters| async move {
        if method.starts_with("app.") {
            return call_setup_method(app, method, parameters).await;
        }
        let session = app.get_session().ok_or(RpcError::Locked)?;
        let mut unreported_key = parameters.get("idempotency_key").and_then(Value::as_str).map(str::to_owned);
        let mut call = pin!(call_session_method(&session.client, &app.data_directory, method, parameters));
        let reporting_call = poll_fn(|context| {
            let poll = call.as_mut().poll(context);
            // Once the history has the message of a send, the page can show it, and submit the next.
            if let Some(key) = unreported_key.take_if(|key| session.client.has_submission(key).unwrap_or(false)) {
                _ = output_sender.send(build_notification("submitted", json!({"idempotency_key": key})));
            }
            poll
        });
        session.cancellation.run_until_cancelled(reporting_call).await.unwrap_or(Err(RpcError::Locked))
    };
    if let Some(response) = handle_line(request, dispatch_method).await {
        _ = output_sender.send(response);
    }
}
