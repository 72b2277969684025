//! `wardround node`: runs one node of the coordinator.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};
use wardround_coordinator::{
    Config, UpkeepConfig, check_that_it_is_for_a_node, check_unopened_folder, witness_of,
};
use wardround_disk::Disk;
use wardround_identity::{Kit, Role, Time};

use crate::commands::alliance;

#[derive(clap::Args)]
pub struct Args {
    /// Made by `wardround alliance issue node`
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Where this node keeps its log, its models and the audit log
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// [default: the port in this node's address, on every interface unless that address is loopback]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serve /metrics, /healthz and /readyz here, in plain HTTP and to anyone. Keep it off the internet
    #[arg(long, value_name = "IP:PORT")]
    monitor: Option<SocketAddr>,
    /// Have /metrics name each site that is failing, so that an alert can. Whoever reaches that port then learns it too
    #[arg(long, requires = "monitor")]
    monitor_names_sites: bool,
    /// Vouch that --data is neither wiped nor an old copy, so that the node need not hear from peers that are gone
    /// for good. If that is untrue, a saved model can be lost. An empty folder is refused. Never leave it in a
    /// service file
    #[arg(long)]
    trust_disk: bool,
    /// A shell command that must succeed before a model is saved; the model's file is its last argument. It must
    /// also pass the newest saved version. Once one replica has had it, a node without it saves nothing
    #[arg(long, value_name = "CMD")]
    validate: Option<String>,
    /// How long the certificates last that this node renews for others
    #[arg(long, default_value = "24h", value_parser = alliance::certificate_lifetime, value_name = "TIME")]
    certificate_lifetime: Duration,
    /// Where `wardround cluster archive` puts old versions: a folder that all nodes share, or s3://BUCKET/PREFIX with
    /// the usual AWS_ variables
    #[arg(long, env = "WARDROUND_ARCHIVE", value_name = "STORE")]
    archive: Option<String>,
    /// Another such store, which should not fail together with the first. Nothing is archived without it
    #[arg(long, env = "WARDROUND_SECOND_ARCHIVE", value_name = "STORE")]
    second_archive: Option<String>,
    /// Warn once the disk has room for fewer versions than this
    #[arg(long, default_value_t = UpkeepConfig::default().warn_below_versions, value_name = "N")]
    warn_below_versions: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let Args {
        kit,
        data,
        listen,
        monitor,
        monitor_names_sites,
        trust_disk,
        validate,
        certificate_lifetime,
        archive,
        second_archive,
        warn_below_versions,
    } = args;
    wardround_program::log_queue::start();
    let kit = Kit::load(kit)?;
    wardround_net::check_proxy(&kit)?;
    let url = own_url(&kit)?;
    let listen =
        listen.or_else(|| default_listen(url)).with_context(|| format!("no port in {url}; give --listen"))?;
    check_that_it_is_for_a_node(&data)?;
    check_unopened_folder(&data)?;
    let disk = Disk::open(&data).with_context(|| format!("cannot use {} for --data", data.display()))?;
    let validate =
        validate.map(|command| vec!["sh".into(), "-c".into(), format!("{command} \"$@\""), "sh".into()]);
    let upkeep = UpkeepConfig { archive, second_archive, warn_below_versions };
    let mut terminate = signal(SignalKind::terminate())?;
    let witness = witness_of(&disk)?;
    let config = Config {
        kit,
        disk,
        witness,
        listen,
        monitor,
        monitor_names_sites,
        trust_disk,
        validate,
        certificate_lifetime,
        upkeep,
        on_sum: None,
    };
    #[cfg(target_os = "linux")]
    wardround_program::allocator::keep_spares();
    wardround_coordinator::run(config, async { _ = terminate.recv().await }).await
}

fn own_url(kit: &Kit) -> Result<&str> {
    let member = kit.membership().body;
    let Role::Node { id } = member.role else {
        bail!("this kit's role is {}; make a node's with `wardround alliance issue node`", member.role)
    };
    if member.not_after < Time::now() {
        bail!("this node's membership ended at {}; issue it a new kit", member.not_after);
    }
    let own = kit.nodes.iter().find(|node| node.id == id);
    Ok(&own.with_context(|| format!("the kit's cluster.toml does not list node {id}; add it"))?.url)
}

fn default_listen(url: &str) -> Option<SocketAddr> {
    let authority = url.strip_prefix("https://")?;
    let (host, port) = match authority.rsplit_once(':') {
        Some((host, port)) if !port.ends_with(']') => (host, port.parse().ok()?),
        _ => (authority, 443),
    };
    Some(match format!("{host}:{port}").parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
        _ if host == "localhost" => (Ipv4Addr::LOCALHOST, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_listens_on_every_interface_unless_its_address_is_loopback() {
        for (url, listen) in [
            ("https://one.example.org", "0.0.0.0:443"),
            ("https://10.0.0.1:7001", "0.0.0.0:7001"),
            ("https://[2001:db8::1]", "[::]:443"),
            ("https://127.0.0.2:7001", "127.0.0.2:7001"),
            ("https://localhost:7001", "127.0.0.1:7001"),
        ] {
            assert_eq!(default_listen(url), listen.parse().ok());
        }
    }
}
