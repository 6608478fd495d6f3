//! The HTTP endpoint with `/health`, `/metrics` and `/status`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

/// The most open connections. Another closes the oldest, so that none can take the descriptors that files need.
const MAX_CONNECTION_COUNT: usize = 64;
/// The time within which a connection must send its one request and read the response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Prevents a busy loop while `accept` fails.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a node reports to its operator. It never includes a mailbox address or a client's IP address.
pub trait Monitor: Send + Sync + 'static {
    /// Returns the reason that the node cannot serve, if there is one.
    fn check_health(&self) -> Result<(), String>;
    /// Describes a condition that will keep the node from serving unless someone acts.
    fn get_warning(&self) -> Option<String> {
        None
    }
    /// Updates and returns the node's metrics.
    fn collect_metrics(&self) -> &Registry;
    /// Returns the node's state as a JSON object.
    fn get_status_json(&self) -> String;
}

/// Defines a struct of metrics and its constructor `register`. Each metric has the name and description of its field.
#[macro_export]
macro_rules! define_metrics {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident { $($field:ident: $type:ty = $description:literal,)* }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Default)]
        $visibility struct $name {
            $(#[doc = $description] pub(crate) $field: $type,)*
        }

        impl $name {
            /// Adds new metrics to `registry`.
            $visibility fn register(registry: &mut prometheus_client::registry::Registry) -> Self {
                let metrics = Self::default();
                $(registry.register(stringify!($field), $description, metrics.$field.clone());)*
                metrics
            }
        }
    };
}

type MonitorState = State<Arc<dyn Monitor>>;

/// Serves `monitor` on `listener` until the future is dropped. A failure is logged, and does not stop the node.
pub async fn serve_monitoring(listener: TcpListener, monitor: Arc<dyn Monitor>) {
    let router = Router::new()
        .route("/health", get(get_health))
        .route("/metrics", get(get_metrics))
        .route("/status", get(get_status));
    match serve_http(listener, router.with_state(monitor), Some(CONNECTION_TIMEOUT)).await {}
}

/// Serves `router` with a bounded number of connections. One that is upgraded, as to a WebSocket, no longer counts. With
/// a `connection_timeout`, each has one request.
pub async fn serve_http(listener: TcpListener, router: Router, connection_timeout: Option<Duration>) -> Infallible {
    let service = TowerToHyperService::new(router);
    let (mut tasks, mut connections) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => TokioIo::new(stream),
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        connections.retain(|connection| !connection.is_finished());
        if tasks.len() >= MAX_CONNECTION_COUNT {
            connections.pop_front().inspect(|connection| connection.abort());
            tasks.join_next().await;
        }
        let connection = http1::Builder::new()
            .keep_alive(connection_timeout.is_none())
            .serve_connection(stream, service.clone())
            .with_upgrades();
        connections.push_back(tasks.spawn(timeout(connection_timeout.unwrap_or(Duration::MAX), connection)));
    }
}

async fn get_health(State(monitor): MonitorState) -> impl IntoResponse {
    match monitor.check_health() {
        Ok(()) => {
            (StatusCode::OK, monitor.get_warning().map_or("ok\n".to_owned(), |text| format!("ok\nwarning: {text}\n")))
        }
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn get_metrics(State(monitor): MonitorState) -> impl IntoResponse {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, monitor.collect_metrics())
        .expect("a string accepts every write");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

async fn get_status(State(monitor): MonitorState) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], monitor.get_status_json())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    use tokio::net::TcpStream;

    use super::*;

    impl Monitor for Registry {
        fn check_health(&self) -> Result<(), String> {
            Ok(())
        }

        fn collect_metrics(&self) -> &Registry {
            self
        }

        fn get_status_json(&self) -> String {
            "{}".to_owned()
        }
    }

    #[tokio::test]
    async fn closes_answered_and_excess_connections_and_serves_a_new_one() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut silent_streams) = (listener.local_addr().unwrap(), Vec::new());
        tokio::spawn(serve_monitoring(listener, Arc::new(Registry::default())));
        let check_connections = async {
            for _ in 0..2 * MAX_CONNECTION_COUNT {
                silent_streams.push(TcpStream::connect(address).await.unwrap());
            }
            let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
            stream.write_all(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
            stream.read_to_string(&mut response).await.unwrap();
            assert!(response.starts_with("HTTP/1.1 200 OK"), "{response}");
            for stream in &mut silent_streams[..MAX_CONNECTION_COUNT] {
                assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
            }
        };
        timeout(CONNECTION_TIMEOUT / 2, check_connections).await.expect("no connection waits for its timeout");
    }
}
