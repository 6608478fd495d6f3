//! The routes, and the guards that keep other sites, programs and users away from the identity.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State, WebSocketUpgrade};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse as _, Response};
use axum::routing::{get, post};

use super::assets::find_asset;
use super::connection::serve_page;
use super::launch::{LaunchCode, Secret};
use super::session::App;

/// A page cannot set a header of a WebSocket request, so it offers this subprotocol and then the session token.
const SUBPROTOCOL: &str = "gullwing";
/// Bounds a backup in Base64. A browser has no longer string.
const MAX_REQUEST_LENGTH: usize = 512 << 20;
const MAX_LAUNCH_CODE_LENGTH: usize = 256;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src 'self' blob:; media-src blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const RESPONSE_HEADERS: [(&str, &str); 7] = [
    ("content-security-policy", CONTENT_SECURITY_POLICY),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("x-dns-prefetch-control", "off"),
];

struct Server {
    app: Arc<App>,
    host: String,
    launch_code: Arc<LaunchCode>,
    /// A cookie would also go to the other ports of this host.
    session_token: Secret,
}

pub(super) fn build_router(app: Arc<App>, launch_code: Arc<LaunchCode>, address: SocketAddr) -> Router {
    let server = Arc::new(Server { app, host: address.to_string(), launch_code, session_token: Secret::generate() });
    Router::new()
        .route("/session", post(create_session).layer(DefaultBodyLimit::max(MAX_LAUNCH_CODE_LENGTH)))
        .route("/rpc", get(upgrade_connection))
        .fallback(get(serve_asset))
        .layer(middleware::from_fn_with_state(server.clone(), check_request))
        .with_state(server)
}

/// Refuses a host name that resolves to loopback, and every request of another origin except for an asset.
async fn check_request(State(server): State<Arc<Server>>, request: Request, next: Next) -> Response {
    let headers = request.headers();
    let has_header = |name, expected: &str| headers.get(name).is_some_and(|value| value == expected);
    let is_asset_request = request.method() == Method::GET && find_asset(request.uri().path()).is_some();
    let mut response = if !has_header(header::HOST, &server.host) {
        StatusCode::MISDIRECTED_REQUEST.into_response()
    } else if !is_asset_request && !has_header(header::ORIGIN, &format!("http://{}", server.host)) {
        StatusCode::FORBIDDEN.into_response()
    } else {
        next.run(request).await
    };
    let headers =
        RESPONSE_HEADERS.map(|(name, value)| (HeaderName::from_static(name), HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}

async fn serve_asset(uri: Uri) -> Response {
    let build_response = |(media_type, content)| ([(header::CONTENT_TYPE, media_type)], content);
    find_asset(uri.path()).map(build_response).ok_or(StatusCode::NOT_FOUND).into_response()
}

async fn create_session(State(server): State<Arc<Server>>, code: Bytes) -> Result<String, StatusCode> {
    let token = server.launch_code.redeem(&code).then(|| server.session_token.as_str().to_owned());
    token.ok_or(StatusCode::UNAUTHORIZED)
}

async fn upgrade_connection(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    let protocols = headers.get(header::SEC_WEBSOCKET_PROTOCOL).and_then(|value| value.to_str().ok());
    let token = protocols.and_then(|protocols| protocols.split_once(',')).map(|(_, token)| token.trim());
    if !token.is_some_and(|token| server.session_token.matches(token.as_bytes())) {
        return StatusCode::UNAUTHORIZED.into_response();
    }
    let upgrade = upgrade.protocols([SUBPROTOCOL]).max_message_size(MAX_REQUEST_LENGTH);
    let app = server.app.clone();
    upgrade.max_frame_size(MAX_REQUEST_LENGTH).on_upgrade(async move |socket| {
        if let Err(error) = serve_page(app, socket).await {
            tracing::debug!(%error, "the connection of a page failed");
        }
    })
}
