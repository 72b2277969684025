//! The HTTP proxy that the environment names, if any.

use std::{fmt, io};

use hyper::{StatusCode, Uri};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use reqwest::{NoProxy, Proxy, Url};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use wardround_identity::{Kit, Role};

/// The variable that should name a proxy. The message leaves out its value, which may hold a password.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0} is not the address of an HTTP proxy; write it as http://USER:PASSWORD@HOST:PORT, and percent-encode any \
     punctuation in the password"
)]
pub struct BadProxy(&'static str);

/// Fails if this kit's calls to a node must go through a proxy whose address cannot be read. No client sends such a call.
pub fn check_proxy(kit: &Kit) -> Result<(), BadProxy> {
    let Some(setting) = Setting::of(kit) else { return Ok(()) };
    kit.nodes.iter().try_for_each(|node| setting.check(&node.url))
}

/// Asks the proxy for a tunnel to `url`, and returns the status of its answer.
///
/// It is for diagnosis. The HTTP library tells only whether the status was 407, but some proxies answer a wrong
/// password with 401, and that must not be mistaken for a forbidden port.
pub async fn proxy_answer(kit: &Kit, url: &str) -> io::Result<StatusCode> {
    let target: Uri = url.parse().map_err(io::Error::other)?;
    let proxy = Setting::of(kit)
        .and_then(|setting| setting.intercept(setting.address.as_ref().ok()?.as_str(), &target))
        .ok_or(io::ErrorKind::NotFound)?;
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

/// What the environment says about a proxy.
pub(crate) struct Setting {
    address: Result<Url, BadProxy>,
    /// The hosts that are reached without it, as in `NO_PROXY`.
    exceptions: String,
}

impl Setting {
    pub fn of(kit: &Kit) -> Option<Self> {
        Self::read(kit.role(), environment)
    }

    /// `variable` reads the environment. A node passes over `HTTPS_PROXY`, which a server often has for its way to the
    /// internet: all of Raft's traffic would then depend on that one machine.
    pub fn read(role: Role, variable: impl Fn(&str) -> Option<String>) -> Option<Self> {
        let address = |name| variable(name).map(|text| parse(text.trim()).ok_or(BadProxy(name)));
        if let Some(address) = address("WARDROUND_PROXY") {
            return Some(Self { address, exceptions: String::new() });
        }
        let address = address("HTTPS_PROXY").filter(|_| !matches!(role, Role::Node { .. }))?;
        let hosts = format!("localhost,127.0.0.0/8,::1,{}", variable("NO_PROXY").unwrap_or_default());
        Some(Self { address, exceptions: hosts.trim_end_matches(',').into() })
    }

    /// Fails if a call to `url` needs the proxy, and its address cannot be read.
    pub fn check(&self, url: &str) -> Result<(), BadProxy> {
        let Err(bad) = self.address else { return Ok(()) };
        let is_exception = url.parse().is_ok_and(|url| self.intercept("http://localhost", &url).is_none());
        if is_exception { Ok(()) } else { Err(bad) }
    }

    /// The proxy for the calls that [`Self::check`] lets through.
    pub fn proxy(&self) -> Option<Proxy> {
        let proxy = Proxy::https(self.address.clone().ok()?).expect("it is an HTTP address with a host");
        Some(proxy.no_proxy(NoProxy::from_string(&self.exceptions)))
    }

    fn intercept(&self, address: &str, target: &Uri) -> Option<Intercept> {
        Matcher::builder().https(address).no(&self.exceptions).build_lossy().intercept(target)
    }
}

/// It leaves out the address, which may hold a password.
impl fmt::Debug for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Setting").field("exceptions", &self.exceptions).finish_non_exhaustive()
    }
}

/// A bare `HOST:PORT` is an HTTP proxy too, as for curl. Anything after the port comes from punctuation in a password,
/// which has made the user's name look like the host.
fn parse(text: &str) -> Option<Url> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    let url = Url::parse(&format!("{scheme}{text}")).ok()?;
    ((url.scheme(), url.path(), url.query(), url.fragment()) == ("http", "/", None, None)).then_some(url)
}

fn environment(name: &str) -> Option<String> {
    let names = [name, &name.to_lowercase()];
    let value = names.into_iter().find_map(|name| std::env::var_os(name).filter(|set| !set.is_empty()))?;
    Some(value.to_string_lossy().into())
}

fn host_and_port(uri: &Uri, default_port: u16) -> String {
    format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(default_port))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: &str = "https://node.test:443";

    fn setting(role: Role, variable: &str, text: &str) -> Option<Setting> {
        Setting::read(role, |name| (name == variable).then(|| text.into()))
    }

    #[test]
    fn whatever_the_password_holds_a_call_goes_to_the_proxy_or_is_refused() {
        for mark in (' '..='~').chain(['é']) {
            for (scheme, start) in [("http://", "top"), ("http://", "80"), ("", "top"), ("HTTP://", "")] {
                let text = format!(" {scheme}mercy:{start}{mark}secret@proxy.test:3128/\n");
                let setting = setting(Role::Site, "HTTPS_PROXY", &text).unwrap();
                let Ok(address) = &setting.address else {
                    assert_eq!(setting.check(NODE), Err(BadProxy("HTTPS_PROXY")));
                    assert!(!mark.is_alphanumeric(), "{text}");
                    continue;
                };
                let proxy = setting.intercept(address.as_str(), &NODE.parse().unwrap()).expect(&text);
                assert_eq!(host_and_port(proxy.uri(), 80), "proxy.test:3128", "{text}");
            }
        }
    }

    #[test]
    fn a_proxy_of_another_kind_stops_only_the_calls_that_need_it() {
        let setting = setting(Role::Site, "HTTPS_PROXY", "socks5://proxy.test").unwrap();
        assert!(setting.check(NODE).is_err());
        assert!(setting.check("https://127.0.0.1:7001").is_ok());
    }

    #[test]
    fn a_node_uses_only_a_proxy_that_was_named_for_wardround() {
        assert!(setting(Role::Node { id: 1 }, "HTTPS_PROXY", "proxy.test:3128").is_none());
        assert!(setting(Role::Node { id: 1 }, "WARDROUND_PROXY", "proxy.test:3128").is_some());
    }
}
