//! The page's files, which hold no data, and its calls, which need a session.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;

use crate::search::{self, Found, Search};
use crate::view::{self, View};
use crate::{Dashboard, runbook};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/audit.js", SCRIPT, include_str!("../page/audit.js")),
    ("/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/dom.js", SCRIPT, include_str!("../page/dom.js")),
    ("/round.js", SCRIPT, include_str!("../page/round.js")),
    ("/standing.js", SCRIPT, include_str!("../page/standing.js")),
    ("/study.js", SCRIPT, include_str!("../page/study.js")),
];

const GUARDS: [(header::HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

type Shared = State<Arc<Dashboard>>;

/// A person may have typed it, so it need not be a valid name.
#[derive(Deserialize)]
struct Choice {
    study: Option<String>,
}

pub fn router(dashboard: Arc<Dashboard>) -> Router {
    let calls = Router::new()
        .route("/api/view", get(show))
        .route("/api/audit", get(search_audit_log))
        .route("/api/sign-out", post(sign_out))
        .route_layer(from_fn_with_state(dashboard.clone(), require_session))
        .route("/api/sign-in", post(sign_in))
        .route("/runbook", get(async || Html(runbook::page())));
    let with_file = |router: Router<_>, (path, kind, text)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    };
    let router = FILES.into_iter().fold(calls, with_file);
    router.layer(DefaultBodyLimit::max(256)).layer(from_fn(guard)).with_state(dashboard)
}

/// Another site can point its own name at this address, but cannot make the browser send our name for it.
async fn guard(request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    if !host.is_some_and(|host| is_loopback(host.host())) {
        return (StatusCode::MISDIRECTED_REQUEST, "use the address that the dashboard printed")
            .into_response();
    }
    let mut response = next.run(request).await;
    response.headers_mut().extend(GUARDS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

async fn require_session(State(dashboard): Shared, request: Request, next: Next) -> Response {
    if dashboard.sign_in.admits(session(request.headers())) {
        next.run(request).await
    } else {
        NOT_SIGNED_IN.into_response()
    }
}

const NOT_SIGNED_IN: (StatusCode, &str) =
    (StatusCode::UNAUTHORIZED, "sign in with the newest link that `wardround dashboard` printed");

async fn sign_in(State(dashboard): Shared, token: String) -> Result<String, (StatusCode, &'static str)> {
    dashboard.sign_in.redeem(&token).ok_or(NOT_SIGNED_IN)
}

async fn sign_out(State(dashboard): Shared, headers: HeaderMap) {
    dashboard.sign_in.end(session(&headers));
}

async fn show(State(dashboard): Shared, Query(Choice { study }): Query<Choice>) -> Json<View> {
    Json(view::of(&dashboard, study.as_deref().filter(|name| !name.is_empty())).await)
}

async fn search_audit_log(
    State(dashboard): Shared,
    Query(search): Query<Search>,
) -> Result<Json<Found>, (StatusCode, String)> {
    let end = dashboard.history.lock().lines_read;
    let found = search::run(&dashboard.client, &search, end).await;
    found.map(Json).map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))
}

fn session(headers: &HeaderMap) -> &str {
    let authorization = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    authorization.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default()
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}
