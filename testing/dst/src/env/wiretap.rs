//! Records each request as a node receives it, and the answer as the node gives it, whether or not that arrives.
//!
//! From these and the audit log, `check::verdicts` works out which verdict each request was owed.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Query;
use axum::http::{Request, Response, StatusCode};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tower_service::Service;
use wardround_identity::{Caller, codec};
use wardround_protocol::{Offer, Problem, route};

use crate::env::{self};
use crate::history::{Answer, Answered, Subject};

/// Has the node that is running answer the request.
pub async fn serve(mut router: Router, request: Request<Body>) -> Response<Body> {
    let (uri, copy) = (request.uri().clone(), Arc::new(Mutex::new(Some(Vec::new()))));
    let caller = request.extensions().get().and_then(Caller::membership).map(|member| member.name.clone());
    let (node, began, lines_before) = env::with(|env| (env.running, env.now, env.history.lines.len() as u64));
    let is_about_an_upload = [route::OFFER, route::UPLOAD].contains(&uri.path());
    let sender = caller.as_ref().filter(|_| uri.path() == route::UPLOAD);
    let sender = sender.and_then(|name| env::with(|env| env.cast.number_of(name)));
    let request = if is_about_an_upload { request.map(|body| copied(body, &copy, sender)) } else { request };
    let Ok(response) = router.call(request).await;
    if !is_about_an_upload && response.status() != StatusCode::FORBIDDEN {
        return response;
    }

    let (head, body) = response.into_parts();
    let reply = to_bytes(body, usize::MAX).await.expect("a verdict is not streamed");
    let subject = match (uri.path(), copy.lock().take()) {
        (route::OFFER, Some(bytes)) => codec::decode(&bytes).map_or(Subject::Other, Subject::Offer),
        (route::UPLOAD, Some(_)) => {
            Query::try_from_uri(&uri).map_or(Subject::Other, |it| Subject::Bytes(it.0))
        }
        _ => Subject::Other,
    };
    let answer = match (head.status, serde_json::from_slice(&reply)) {
        (_, Ok(Problem { reason: Some(reason), seq, .. })) => Answer::Refused(reason, seq),
        (StatusCode::OK, _) => match codec::decode(&reply) {
            Ok(Offer::Accepted(_)) => Answer::Receipt,
            Ok(Offer::SendFrom(_) | Offer::Parked) => Answer::Welcome,
            _ => Answer::NoVerdict(StatusCode::OK),
        },
        (status, _) => Answer::NoVerdict(status),
    };
    env::with(|env| {
        let lines_known = env.process(node).map_or(0, |process| process.audit_lines);
        let was_quiet = env.has_been_quiet_since(began);
        env.history.answers.push(Answered {
            node,
            caller,
            subject,
            answer,
            lines_before,
            lines_known,
            was_quiet,
        });
    });
    Response::from_parts(head, reply.into())
}

/// Keeps in `copy` what the handler reads of the body. It becomes `None` if the connection breaks.
///
/// `sender` is the site whose upload this is.
fn copied(body: Body, copy: &Arc<Mutex<Option<Vec<u8>>>>, sender: Option<usize>) -> Body {
    let (read, broken) = (copy.clone(), copy.clone());
    let pieces = body.into_data_stream().inspect_ok(move |piece| {
        let Some(read) = &mut *read.lock() else { return };
        read.extend(piece);
        if let Some(site) = sender {
            env::with(|env| {
                env.sites[site].sending = (env.now, env.sites[site].sending.1.max(read.len() as u64))
            });
        }
    });
    Body::from_stream(pieces.inspect_err(move |_| *broken.lock() = None))
}
