//! Sees all that a site sends, inside TLS: it poses as each node to the site, and as the site to that node.

use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use tokio::task::JoinSet;
use wardround_identity::{Kit, Root, Terms};
use wardround_net::{Limits, client, listen, serve};

pub struct Tap {
    /// The site's kit, with the tap's addresses.
    pub kit: Kit,
    sent: Arc<Mutex<Vec<Vec<u8>>>>,
    _servers: JoinSet<std::io::Result<()>>,
}

impl Tap {
    pub fn on(site: &Kit, root: &Root) -> Self {
        let (mut kit, sent, mut servers) = (site.clone(), Arc::<Mutex<Vec<_>>>::default(), JoinSet::new());
        for node in &mut kit.nodes {
            let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
            let real =
                std::mem::replace(&mut node.url, format!("https://{}", listener.local_addr().unwrap()));
            let (sent, onward) = (sent.clone(), client(site, Some(node.id)));
            let pass_on = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
                sent.lock()
                    .unwrap()
                    .push([format!("{method} {uri} {headers:?}\n").as_bytes(), &body].concat());
                let reply = onward.request(method, format!("{real}{uri}")).body(body).send().await;
                let reply = reply.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
                let (status, headers) = (reply.status(), reply.headers().clone());
                let body = reply.bytes().await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
                Ok::<_, StatusCode>((status, headers, body))
            };
            let router = Router::new().fallback(move |method, uri, headers, body| {
                let pass_on = pass_on.clone();
                async move { pass_on(method, uri, headers, body).await }
            });
            servers.spawn(serve(
                listener,
                &root.node_kit(node.id, &Terms::default()),
                router,
                Limits::default(),
            ));
        }
        Self { kit, sent, _servers: servers }
    }

    /// Each request's line, headers and body.
    pub fn requests(&self) -> Vec<Vec<u8>> {
        self.sent.lock().unwrap().clone()
    }
}
