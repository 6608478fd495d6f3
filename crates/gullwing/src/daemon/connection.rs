//! One connection, which carries one JSON value per line in each direction.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use futures::stream::FuturesUnordered;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_client::Client;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt as _;
use tokio::net::UnixStream;
use tokio::sync::OwnedRwLockReadGuard;
use tokio_util::codec::{Framed, LinesCodec, LinesCodecError};

use super::ExitLock;
use super::json_rpc::{Parameters, RpcError, build_response, handle_line};
use super::methods::{PathAccess, call_method};
use super::notifications::Subscription;

/// Fits a message of 64 KiB in which every byte is escaped.
const MAX_LINE_LENGTH: usize = 1 << 20;

/// With this many requests running, the connection is not read.
const MAX_RUNNING_REQUEST_COUNT: usize = 32;

/// Answers requests, in the order in which they complete, until the peer has no more. A failure of the output ends
/// only the output, because the peer may have closed the connection after requests that are not read yet.
pub(super) async fn serve_connection(
    client: Client,
    data_directory: Arc<Path>,
    exit_lock: ExitLock,
    stream: UnixStream,
    mut subscription: Subscription,
) -> anyhow::Result<()> {
    let mut lines = Framed::new(stream, LinesCodec::new_with_max_length(MAX_LINE_LENGTH));
    let mut requests = FuturesUnordered::new();
    let (mut is_reading, mut output_result) = (true, Ok(()));
    while is_reading || !requests.is_empty() {
        let mut _exit_guard = None;
        let outputs = tokio::select! {
            line = lines.next(), if is_reading && requests.len() < MAX_RUNNING_REQUEST_COUNT => {
                is_reading = matches!(line, Some(Ok(_)));
                match line {
                    Some(Ok(line)) => {
                        // A task of its own keeps running while a write to the peer blocks or fails.
                        let request = respond_to_line(client.clone(), data_directory.clone(), exit_lock.clone(), line);
                        requests.push(tokio::spawn(request));
                        continue;
                    }
                    Some(Err(error)) => Ok(vec![build_response(Value::Null, Err(convert_line_error(error)))]),
                    None => continue,
                }
            }
            Some(result) = requests.next() => {
                let Outcome { response, cursor, exit_guard } = result?;
                _exit_guard = exit_guard;
                if let Some(cursor) = cursor {
                    subscription.set_cursor(cursor);
                }
                Ok(response.into_iter().collect())
            }
            notifications = subscription.receive_notifications(), if output_result.is_ok() => notifications,
        };
        if output_result.is_ok() {
            let write_outputs = async {
                Ok(lines.send_all(&mut futures::stream::iter(outputs?).map(|output| Ok(output.to_string()))).await?)
            };
            output_result = write_outputs.await;
            if output_result.is_err() {
                lines.get_mut().shutdown().await.ok();
            }
        }
    }
    output_result
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubscribeParameters {
    cursor: Option<u64>,
}

/// The result of one line.
struct Outcome {
    response: Option<Value>,
    /// That of a `subscribe` request, which takes effect after the response.
    cursor: Option<u64>,
    exit_guard: Option<OwnedRwLockReadGuard<()>>,
}

async fn respond_to_line(client: Client, data_directory: Arc<Path>, exit_lock: ExitLock, line: String) -> Outcome {
    let mut exit_guard = OnceLock::new();
    let (exit_lock, shared_exit_guard) = (&exit_lock, &exit_guard);
    let (client, data_directory, requested_cursor) = (&client, &data_directory, &OnceLock::new());
    let dispatch_method = |method: String, parameters: Parameters| async move {
        if method == "wipe" && shared_exit_guard.get().is_none() {
            shared_exit_guard.set(exit_lock.clone().read_owned().await).ok();
        }
        if method != "subscribe" {
            return call_method(client, data_directory, PathAccess::Allowed, method, parameters).await;
        }
        let SubscribeParameters { cursor } =
            serde_json::from_value(parameters.into()).map_err(RpcError::from_parameter_error)?;
        let page = client.read_event_log(cursor, 0)?;
        Ok(json!({"cursor": requested_cursor.get_or_init(|| cursor.unwrap_or(page.cursor))}))
    };
    let response = handle_line(&line, dispatch_method).await;
    Outcome { response, cursor: requested_cursor.get().copied(), exit_guard: exit_guard.take() }
}

fn convert_line_error(error: LinesCodecError) -> RpcError {
    RpcError::Parse(match error {
        LinesCodecError::MaxLineLengthExceeded => format!("the line exceeds {MAX_LINE_LENGTH} bytes"),
        LinesCodecError::Io(error) => error.to_string(),
    })
}
