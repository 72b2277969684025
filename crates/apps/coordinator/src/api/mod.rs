//! The node's one port. Every handler begins by saying whom it serves.

mod audit;
mod call;
mod cluster;
mod download;
mod failure;
mod operator;
mod peer;
mod read;
mod release;
mod site;
mod testimony;
mod upload;

use std::sync::Arc;

use axum::Router;
use axum::routing::{get, post, put};
use wardround_protocol::route;

use crate::node::Node;
use crate::peers;

pub fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route(route::POLL, post(site::poll))
        .route(route::MESSAGE, post(site::message))
        .route(route::OFFER, post(upload::offer))
        .route(route::UPLOAD, put(upload::receive))
        .route(route::RENEW, post(operator::renew))
        .route(route::MODEL, get(read::model))
        .route(route::VERSION, get(read::version))
        .route(route::STATUS, get(read::status))
        .route(route::HEALTH, get(read::health))
        .route(route::ROUND, get(read::round))
        .route(route::SITES, get(read::sites))
        .route(route::AUDIT, get(audit::export))
        .route(route::CONSISTENCY, get(audit::consistency))
        .route(route::OPERATE, post(operator::operate))
        .route(route::STUDY, post(operator::start_study))
        .route(route::NODES, get(cluster::lineup))
        .route(route::RECOVERY, get(cluster::recovery))
        .route(route::CLUSTER, get(cluster::status))
        .route(route::ARCHIVE, post(cluster::archive))
        .route(route::BACKUP, post(cluster::backup))
        .route(peers::route::ARCHIVED, get(peer::archived))
        .route(peers::route::RAFT, post(peer::raft))
        .route(peers::route::REPORT, get(peer::report))
        .route(peers::route::BARRIER, get(peer::barrier))
        .route(peers::route::ROTATION, get(peer::rotation))
        .route(peers::route::FILES, get(peer::files))
        .route(peers::route::FILE, get(peer::file).put(peer::keep_file))
        .route(peers::route::BATCH, get(peer::batch).put(peer::keep_batch))
        .route(peers::route::STRIP, post(peer::strip))
        .route(peers::route::RELAY, put(peer::relay))
        .route(peers::route::AUDIT, get(peer::audit))
        .fallback(call::no_such_route)
        .method_not_allowed_fallback(call::no_such_route)
        .layer(axum::middleware::from_fn(release::check))
        .with_state(node)
}
