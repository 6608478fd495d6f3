//! The envelope of JSON-RPC 2.0: requests, batches, responses and error codes.

use gullwing_client::{ClientError, ErrorKind, MessageId};
use serde_json::{Map, Value, json};

/// A request's parameters, by name.
pub(crate) type Parameters = Map<String, Value>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum RpcError {
    #[error("invalid JSON: {0}")]
    Parse(String),
    #[error("invalid request: expected an object with jsonrpc=\"2.0\", a method, and a string or number as id")]
    InvalidRequest,
    #[error("unknown method {0:?}")]
    UnknownMethod(String),
    #[error("invalid params: {0}")]
    InvalidParameters(String),
    /// Only the app can be locked.
    #[error("the identity is locked")]
    Locked,
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The history keeps the message `id` as failed.
    #[error("{cause}")]
    FailedSend { id: MessageId, cause: ClientError },
}

impl RpcError {
    pub(crate) fn from_parameter_error(error: impl ToString) -> Self {
        Self::InvalidParameters(error.to_string())
    }

    fn get_code(&self) -> i32 {
        match self {
            Self::Parse(_) => -32700,
            Self::InvalidRequest => -32600,
            Self::UnknownMethod(_) => -32601,
            Self::InvalidParameters(_) => -32602,
            Self::Locked => -32008,
            Self::Client(cause) | Self::FailedSend { cause, .. } => match cause.kind() {
                ErrorKind::NotFound => -32000,
                ErrorKind::AlreadyExists => -32001,
                ErrorKind::InvalidArgument => -32002,
                ErrorKind::InvalidState => -32003,
                ErrorKind::VoucherRequired => -32004,
                ErrorKind::Network => -32005,
                ErrorKind::Storage => -32006,
                ErrorKind::IncorrectPassphrase => -32007,
            },
        }
    }

    fn build_object(&self) -> Value {
        let mut object = json!({"code": self.get_code(), "message": self.to_string()});
        if let Self::FailedSend { id, .. } = self {
            object["data"] = json!({"id": id});
        }
        object
    }
}

pub(crate) fn build_notification(method: &str, parameters: Value) -> Value {
    json!({"jsonrpc": "2.0", "method": method, "params": parameters})
}

pub(super) fn build_response(id: Value, result: Result<Value, RpcError>) -> Value {
    match result {
        Ok(result) => json!({"jsonrpc": "2.0", "id": id, "result": result}),
        Err(error) => {
            json!({"jsonrpc": "2.0", "id": id, "error": error.build_object()})
        }
    }
}

/// Runs a request, or the requests of a batch in order. Returns `None` if no response is due.
pub(crate) async fn handle_line<F: Future<Output = Result<Value, RpcError>>>(
    line: &str,
    call_method: impl Fn(String, Parameters) -> F,
) -> Option<Value> {
    match serde_json::from_str(line) {
        Ok(Value::Array(batch)) if !batch.is_empty() => {
            let mut responses = Vec::new();
            for request in batch {
                responses.extend(handle_request(&request, &call_method).await);
            }
            (!responses.is_empty()).then(|| responses.into())
        }
        Ok(request) => handle_request(&request, &call_method).await,
        Err(_) if line.trim().is_empty() => None,
        Err(error) => Some(build_response(Value::Null, Err(RpcError::Parse(error.to_string())))),
    }
}

async fn handle_request<F: Future<Output = Result<Value, RpcError>>>(
    request: &Value,
    call_method: impl Fn(String, Parameters) -> F,
) -> Option<Value> {
    let has_valid_id = matches!(request["id"], Value::Null | Value::Number(_) | Value::String(_));
    let Some(method) = request["method"].as_str().filter(|_| has_valid_id && request["jsonrpc"] == "2.0") else {
        let id = if has_valid_id { request["id"].clone() } else { Value::Null };
        return Some(build_response(id, Err(RpcError::InvalidRequest)));
    };
    let result = match &request["params"] {
        Value::Object(parameters) => call_method(method.to_owned(), parameters.clone()).await,
        other if other.is_null() || *other == json!([]) => call_method(method.to_owned(), Parameters::new()).await,
        _ => Err(RpcError::from_parameter_error("expected an object")),
    };
    request.get("id").map(|id| build_response(id.clone(), result))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn echo_line(line: &str) -> Option<Value> {
        handle_line(line, |_, parameters| async { Ok(parameters.into()) }).await
    }

    #[tokio::test]
    async fn responds_to_the_requests_of_a_batch_but_not_its_notifications() {
        let notification = build_notification("a", json!({}));
        let batch = json!([notification, {"jsonrpc": "2.0", "id": "x", "method": "b", "params": {"c": 1}}]);
        assert_eq!(
            echo_line(&batch.to_string()).await,
            Some(json!([{"jsonrpc": "2.0", "id": "x", "result": {"c": 1}}]))
        );
        assert_eq!(echo_line(&json!([notification]).to_string()).await, None);
    }

    #[tokio::test]
    async fn responds_to_malformed_requests_with_the_standard_codes() {
        for (line, expected_code) in [
            ("{", -32700),
            ("[]", -32600),
            ("7", -32600),
            (r#"{"id": 1, "method": "a"}"#, -32600),
            (r#"{"jsonrpc": "2.0", "id": [], "method": "a"}"#, -32600),
            (r#"{"jsonrpc": "2.0", "id": 1, "method": "a", "params": [1]}"#, -32602),
        ] {
            assert_eq!(echo_line(line).await.unwrap()["error"]["code"], expected_code, "{line}");
        }
    }

    proptest::proptest! {
        #[test]
        fn returns_any_id_and_rejects_any_truncation(id: String, method: String, length: proptest::sample::Index) {
            let line = json!({"jsonrpc": "2.0", "id": id, "method": method}).to_string();
            let prefix = &line[..line.floor_char_boundary(length.index(line.len())).max(1)];
            let [complete, truncated] = [&line, prefix].map(|line| futures::executor::block_on(echo_line(line)).unwrap());
            proptest::prop_assert_eq!(&complete["id"], &id);
            proptest::prop_assert_eq!(&truncated["error"]["code"], -32700);
        }
    }
}
