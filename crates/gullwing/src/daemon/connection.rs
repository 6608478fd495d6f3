//! One connection, which carries one JSON value per line in each direction.

use futures::stream::FuturesUnordered;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_client::Client;
use serde_json::{Value, json};
use tokio::net::UnixStream;
use tokio::sync::broadcast::{Receiver, error::RecvError};
use tokio_util::codec::{Framed, LinesCodec, LinesCodecError};

use super::json_rpc::{RpcError, build_notification, build_response, handle_line};
use super::methods::call_method;

/// Fits a message of 64 KiB in which every byte is escaped.
const MAX_LINE_LENGTH: usize = 1 << 20;

/// With this many requests running, the connection is not read.
const MAX_RUNNING_REQUEST_COUNT: usize = 32;

/// Answers requests, in the order in which they complete, until the peer has no more.
pub(super) async fn serve_connection(
    client: Client,
    stream: UnixStream,
    mut notifications: Receiver<Value>,
) -> anyhow::Result<()> {
    let mut lines = Framed::new(stream, LinesCodec::new_with_max_length(MAX_LINE_LENGTH));
    let mut requests = FuturesUnordered::new();
    let mut is_reading = true;
    while is_reading || !requests.is_empty() {
        let output = tokio::select! {
            line = lines.next(), if is_reading && requests.len() < MAX_RUNNING_REQUEST_COUNT => {
                is_reading = matches!(line, Some(Ok(_)));
                match line {
                    Some(Ok(line)) => {
                        let client = client.clone();
                        // A task of its own keeps running while a write to the peer blocks or fails.
                        requests.push(tokio::spawn(async move {
                            handle_line(&line, |method, parameters| call_method(&client, method, parameters)).await
                        }));
                        None
                    }
                    Some(Err(error)) => Some(build_response(Value::Null, Err(convert_line_error(error)))),
                    None => None,
                }
            }
            Some(response) = requests.next() => response?,
            notification = notifications.recv() => Some(match notification {
                Err(RecvError::Lagged(missed_count)) => build_notification("overflow", json!({"missed_count": missed_count})),
                notification => notification?,
            }),
        };
        if let Some(output) = output {
            lines.send(output.to_string()).await?;
        }
    }
    Ok(())
}

fn convert_line_error(error: LinesCodecError) -> RpcError {
    RpcError::Parse(match error {
        LinesCodecError::MaxLineLengthExceeded => format!("the line exceeds {MAX_LINE_LENGTH} bytes"),
        LinesCodecError::Io(error) => error.to_string(),
    })
}
