use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use reqwest::{IntoUrl, Method, NoProxy, Proxy, RequestBuilder};
use wardround_identity::{Certificate, Kit};

use crate::tls;

/// A client that talks only to nodes of the kit's alliance, and with `expect_node` only to that one.
///
/// It goes through `HTTPS_PROXY`, except to loopback and the hosts in `NO_PROXY`; or through `WARDROUND_PROXY` without
/// exception. Requests have no time limit unless the caller sets one, since long polls and uploads take minutes.
pub fn client(kit: &Kit, expect_node: Option<u64>) -> Client {
    Client(Arc::new(Shared { kit: kit.clone(), expect_node, current: Mutex::new(None) }))
}

/// Clones share connections. After a renewal, no request uses a connection made with the old certificate.
#[derive(Debug, Clone)]
pub struct Client(Arc<Shared>);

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
        let Shared { kit, expect_node, current } = &*self.0;
        let mut current = current.lock().unwrap_or_else(PoisonError::into_inner);
        let certificate = kit.certificate();
        current.take_if(|(used, _)| *used != certificate);
        let (_, http) = current.get_or_insert_with(|| {
            let http = build(tls::client_config(kit, &certificate, *expect_node), proxy(environment));
            (certificate, http)
        });
        http.request(method, url)
    }
}

#[derive(Debug)]
struct Shared {
    kit: Kit,
    expect_node: Option<u64>,
    current: Mutex<Option<(Certificate, reqwest::Client)>>,
}

fn build(tls: rustls::ClientConfig, proxy: Option<Proxy>) -> reqwest::Client {
    let builder = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .https_only(true)
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(Duration::from_secs(20))
        // Well under the server's idle timeout, so that a request never races the server's closing.
        .pool_idle_timeout(Duration::from_secs(45))
        .pool_max_idle_per_host(32)
        // Keeps long polls alive through firewalls that cut idle connections.
        .tcp_keepalive(Duration::from_secs(15))
        .tcp_nodelay(true)
        .no_proxy();
    let builder = proxy.into_iter().fold(builder, reqwest::ClientBuilder::proxy);
    builder.build().expect("reqwest and this crate use one version of rustls")
}

fn proxy(variable: impl Fn(&str) -> Option<String>) -> Option<Proxy> {
    let (url, exceptions) = match variable("WARDROUND_PROXY") {
        Some(url) => (url, None),
        None => {
            let hosts = format!("localhost,127.0.0.0/8,::1,{}", variable("NO_PROXY").unwrap_or_default());
            (variable("HTTPS_PROXY")?, NoProxy::from_string(hosts.trim_end_matches(',')))
        }
    };
    let proxy =
        Proxy::https(url).inspect_err(|_| tracing::warn!("the proxy's address is not a URL, and is ignored"));
    Some(proxy.ok()?.no_proxy(exceptions))
}

fn environment(name: &str) -> Option<String> {
    [name, &name.to_lowercase()]
        .into_iter()
        .find_map(|name| std::env::var(name).ok().filter(|set| !set.is_empty()))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use wardround_identity::{Root, Terms};

    use super::*;

    /// Whether a request for `host` goes to the proxy that `setting` names. Nothing listens at the host itself.
    async fn is_proxied(setting: &str, no_proxy: &str, host: &str) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let variable = |name: &str| {
            (name == setting).then(|| url.clone()).or((name == "NO_PROXY").then(|| no_proxy.into()))
        };
        let kit = Root::generate(vec![]).node_kit(1, &Terms::default());
        let http = build(tls::client_config(&kit, &kit.certificate(), None), proxy(variable));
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
