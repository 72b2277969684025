//! The HTTP client with which a member calls a node, over mutual TLS.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use reqwest::header::{HeaderMap, HeaderName};
use reqwest::{IntoUrl, Method, Proxy, Request, RequestBuilder, Response};
use wardround_identity::{Certificate, Kit};
use wardround_protocol::release;

use crate::lanes::{LANES, Lane, MOST_MISSES};
use crate::proxy::Setting;
use crate::threads::{BETWEEN_NODES, run_on};
use crate::tls::{self, Target};

/// Every request says in this header which versions of the protocol its sender speaks.
pub const PROTOCOL_HEADER: HeaderName = HeaderName::from_static("wardround-protocol");

/// A client that talks only to nodes of the kit's alliance, and with `expect_node` only to that one.
///
/// It goes through `WARDROUND_PROXY` without exception. Otherwise, unless it is a node's, it goes through `HTTPS_PROXY`,
/// except to loopback and the hosts in `NO_PROXY`.
///
/// Requests have no time limit unless the caller sets one, since long polls and uploads take minutes.
pub fn client(kit: &Kit, expect_node: Option<u64>) -> Client {
    Client::new(kit, expect_node.map_or(Target::AnyNode, Target::Node))
}

/// A [`client`] for Raft's calls to this node. Its connections live on threads apart, whoever opens them, so a caller's
/// runtime that is held up does not hold up the heartbeats.
pub fn urgent_client(kit: &Kit, node: u64) -> Client {
    Client { is_urgent: true, ..client(kit, Some(node)) }
}

/// Clients for a load balancer's address, each of which keeps to another of the nodes behind it.
pub fn lanes(kit: &Kit) -> [Client; LANES] {
    Lane::all().map(|lane| Client::new(kit, Target::Lane(lane)))
}

/// Carries a client's request, in place of TLS and sockets.
pub type SimulatedNetwork = fn(&Client, Request) -> BoxFuture<'static, io::Result<Response>>;

/// Has [`Client::send`] use `network` for all requests from this thread. Only the deterministic simulation calls it.
pub fn simulate(network: SimulatedNetwork) {
    SIMULATED_NETWORK.set(Some(network));
}

thread_local! {
    static SIMULATED_NETWORK: Cell<Option<SimulatedNetwork>> = const { Cell::new(None) };
}

/// Clones share connections. After a renewal, no request uses a connection made with the old certificate; and
/// once the kit has heard of a new cluster key, none uses a connection that was made before.
#[derive(Debug, Clone)]
pub struct Client {
    shared: Arc<Shared>,
    is_urgent: bool,
}

impl Client {
    pub fn get(&self, url: impl IntoUrl) -> RequestBuilder {
        self.request(Method::GET, url)
    }

    pub fn post(&self, url: impl IntoUrl) -> RequestBuilder {
        self.request(Method::POST, url)
    }

    pub fn put(&self, url: impl IntoUrl) -> RequestBuilder {
        self.request(Method::PUT, url)
    }

    pub fn request(&self, method: Method, url: impl IntoUrl) -> RequestBuilder {
        self.http().request(method, url)
    }

    /// Sends a request that this client made. Nodes and agents must send this way, or the simulation cannot run them.
    pub async fn send(&self, request: RequestBuilder) -> io::Result<Response> {
        let (http, request) = request.build_split();
        let request = request.map_err(io::Error::other)?;
        if let Some(network) = SIMULATED_NETWORK.get() {
            return network(self, request).await;
        }
        if let Some(proxy) = &self.shared.proxy {
            proxy.check(request.url().as_str()).map_err(io::Error::other)?;
        }
        let response = match &self.shared.target {
            _ if self.is_urgent => {
                run_on(&BETWEEN_NODES.handle(), async move { http.execute(request).await }).await
            }
            Target::Lane(lane) => self.send_in_lane(lane, request).await,
            _ => http.execute(request).await,
        };
        response.map_err(io::Error::other)
    }

    pub fn kit(&self) -> &Kit {
        &self.shared.kit
    }

    /// The check that this client makes of a server's certificate in a handshake, for a [`SimulatedNetwork`].
    pub fn check_server(&self, certificate: &Certificate) -> io::Result<()> {
        let (kit, target) = (self.shared.kit.clone(), self.shared.target.clone());
        let verifier = tls::NodeOfAlliance { kit, epoch: target.epoch(), target };
        verifier.check(certificate.der()).map_err(|why| io::Error::other(why.to_string()))
    }

    /// A lane dials again when it has reached the wrong node, unless the body is a stream. Nothing was sent by then.
    async fn send_in_lane(&self, lane: &Lane, request: Request) -> reqwest::Result<Response> {
        // As long as it takes to give up on its own node, and then on finding a free one.
        for _ in 0..2 * (MOST_MISSES + 1) {
            let Some(copy) = request.try_clone() else { break };
            let turned_away = lane.turned_away();
            match self.http().execute(copy).await {
                Err(error) if error.is_connect() && lane.turned_away() > turned_away => {}
                outcome => return outcome,
            }
        }
        self.http().execute(request).await
    }

    /// Later requests use new connections. Those under way go on.
    pub fn hang_up(&self) {
        self.connections().open = None;
    }

    /// Uses no connection again that has been idle for longer, since a firewall may have dropped it without a word.
    pub fn limit_idleness(&self, limit: Duration) {
        *self.connections() = Connections { idle_limit: limit.min(LONGEST_IDLE), open: None };
    }

    fn new(kit: &Kit, target: Target) -> Self {
        let connections = Mutex::new(Connections { idle_limit: LONGEST_IDLE, open: None });
        let shared = Shared { kit: kit.clone(), target, proxy: Setting::of(kit), connections };
        Self { shared: Arc::new(shared), is_urgent: false }
    }

    fn http(&self) -> reqwest::Client {
        let Connections { idle_limit, open } = &mut *self.connections();
        let Shared { kit, target, proxy, .. } = &*self.shared;
        let (certificate, epoch) = (kit.certificate(), target.epoch());
        let key_epoch = kit.epoch();
        open.take_if(|open| {
            (&open.certificate, open.epoch, open.key_epoch) != (&certificate, epoch, key_epoch)
        });
        let open = open.get_or_insert_with(|| {
            let http = build(
                tls::client_config(kit, &certificate, target.clone(), epoch),
                proxy.as_ref().and_then(Setting::proxy),
                *idle_limit,
            );
            Open { certificate, epoch, key_epoch, http }
        });
        open.http.clone()
    }

    fn connections(&self) -> MutexGuard<'_, Connections> {
        self.shared.connections.lock()
    }
}

/// How long an idle connection is kept. That is well under the server's idle timeout, so that a request never races the
/// server's closing.
const LONGEST_IDLE: Duration = Duration::from_secs(45);

#[derive(Debug)]
struct Shared {
    kit: Kit,
    target: Target,
    proxy: Option<Setting>,
    connections: Mutex<Connections>,
}

#[derive(Debug)]
struct Connections {
    idle_limit: Duration,
    open: Option<Open>,
}

#[derive(Debug)]
struct Open {
    certificate: Certificate,
    epoch: u64,
    key_epoch: u32,
    http: reqwest::Client,
}

fn build(tls: rustls::ClientConfig, proxy: Option<Proxy>, idle_limit: Duration) -> reqwest::Client {
    let protocols = release::protocols().to_string().parse().expect("digits and a hyphen");
    let builder = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .default_headers(HeaderMap::from_iter([(PROTOCOL_HEADER, protocols)]))
        .https_only(true)
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(Duration::from_secs(20))
        .pool_idle_timeout(idle_limit)
        .pool_max_idle_per_host(32)
        // Keeps long polls alive through firewalls that cut idle connections.
        .tcp_keepalive(Duration::from_secs(15))
        .tcp_nodelay(true)
        .no_proxy();
    let builder = proxy.into_iter().fold(builder, reqwest::ClientBuilder::proxy);
    builder.build().expect("reqwest and this crate use one version of rustls")
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use wardround_identity::{Role, Root, Terms};

    use super::*;

    /// Whether a request for `host` goes to the proxy that `setting` names. Nothing listens at the host itself.
    async fn is_proxied(setting: &str, no_proxy: &str, host: &str) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let variable = |name: &str| {
            (name == setting).then(|| url.clone()).or((name == "NO_PROXY").then(|| no_proxy.into()))
        };
        let kit = Root::generate(vec![]).node_kit(1, &Terms::default());
        let http = build(
            tls::client_config(&kit, &kit.certificate(), Target::AnyNode, 0),
            Setting::read(Role::Site, variable).and_then(|setting| setting.proxy()),
            LONGEST_IDLE,
        );
        tokio::select! {
            _ = listener.accept() => true,
            _ = http.get(format!("https://{host}:1")).send() => false,
        }
    }

    #[tokio::test]
    async fn the_proxy_is_used_but_not_for_loopback_or_exceptions_unless_forced() {
        // Dialled directly, the unspecified address is this machine, but it does not look like loopback.
        assert!(is_proxied("HTTPS_PROXY", "", "0.0.0.0").await);
        assert!(!is_proxied("HTTPS_PROXY", "0.0.0.0", "0.0.0.0").await);
        assert!(!is_proxied("HTTPS_PROXY", "", "127.0.0.1").await);
        assert!(is_proxied("WARDROUND_PROXY", "127.0.0.1", "127.0.0.1").await);
    }
}
