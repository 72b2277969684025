//! The HTTP proxy that the environment names, if any.

use std::io;

use hyper::{StatusCode, Uri};
use hyper_util::client::proxy::matcher::Matcher;
use reqwest::{NoProxy, Proxy};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

/// Asks the proxy for a tunnel to `url`, and returns the status of its answer.
///
/// It is for diagnosis. The HTTP library tells only whether the status was 407, but some proxies answer a wrong
/// password with 401, and that must not be mistaken for a forbidden port.
pub async fn proxy_answer(url: &str) -> io::Result<StatusCode> {
    let target: Uri = url.parse().map_err(io::Error::other)?;
    let (address, _) = setting(environment).ok_or(io::ErrorKind::NotFound)?;
    let proxy =
        Matcher::builder().https(address).build_lossy().intercept(&target).ok_or(io::ErrorKind::NotFound)?;
    let mut socket = TcpStream::connect(host_and_port(proxy.uri(), 80)).await?;
    let target = host_and_port(&target, 443);
    let credentials = proxy.basic_auth().and_then(|value| value.to_str().ok());
    let credentials =
        credentials.map(|value| format!("Proxy-Authorization: {value}\r\n")).unwrap_or_default();
    socket
        .write_all(format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{credentials}\r\n").as_bytes())
        .await?;
    let mut line = String::new();
    BufReader::new(socket.take(LONGEST_STATUS_LINE_BYTES)).read_line(&mut line).await?;
    line.split_whitespace().nth(1).unwrap_or_default().parse().map_err(io::Error::other)
}

const LONGEST_STATUS_LINE_BYTES: u64 = 1024;

/// `variable` reads the environment.
pub(crate) fn proxy(variable: impl Fn(&str) -> Option<String>) -> Option<Proxy> {
    let (url, exceptions) = setting(variable)?;
    let proxy =
        Proxy::https(url).inspect_err(|_| tracing::warn!("the proxy's address is not a URL, and is ignored"));
    Some(proxy.ok()?.no_proxy(exceptions))
}

pub(crate) fn environment(name: &str) -> Option<String> {
    [name, &name.to_lowercase()]
        .into_iter()
        .find_map(|name| std::env::var(name).ok().filter(|set| !set.is_empty()))
}

/// The proxy's URL, and the hosts that are reached without it.
fn setting(variable: impl Fn(&str) -> Option<String>) -> Option<(String, Option<NoProxy>)> {
    if let Some(url) = variable("WARDROUND_PROXY") {
        return Some((url, None));
    }
    let hosts = format!("localhost,127.0.0.0/8,::1,{}", variable("NO_PROXY").unwrap_or_default());
    Some((variable("HTTPS_PROXY")?, NoProxy::from_string(hosts.trim_end_matches(','))))
}

fn host_and_port(uri: &Uri, default_port: u16) -> String {
    format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(default_port))
}
