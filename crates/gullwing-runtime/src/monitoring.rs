//! The HTTP endpoint with `/health`, `/metrics` and `/status`.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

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
    if let Err(error) = axum::serve(listener, router.with_state(monitor)).await {
        tracing::warn!(%error, "the monitoring endpoint stopped");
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
