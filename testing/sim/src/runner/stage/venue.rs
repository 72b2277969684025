//! Where a run takes place: all on this machine, or on a fleet of them. See `testing/sim/README.md`.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;

use anyhow::{Context, ensure};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use wardround_identity::Root;

use crate::control::Welcome;
use crate::folder::RunFolder;
use crate::record::json_line;
use crate::runner::process::{Launcher, MOST_PROCESSES};
use crate::scenario::{CredentialAction, Scenario, SiteAction};
use crate::world::site_name;

pub enum Venue {
    /// The runner starts every node and site, and so can inflict any fault on them.
    Here(Launcher),
    Fleet(Box<Fleet>),
}

/// Nodes that somebody else has started, and machines that will call in to host the sites.
pub struct Fleet {
    /// Of a new alliance, made for this run alone.
    pub root: Root,
    pub listen: SocketAddr,
    pub hosts: usize,
}

impl Venue {
    pub(in crate::runner) fn notes(&self, scenario: &Scenario) -> Vec<String> {
        match self {
            Self::Here(_) if scenario.study.enrolled <= MOST_PROCESSES => Vec::new(),
            Self::Here(_) => vec!["several sites shared each process".into()],
            Self::Fleet(fleet) => vec![
                format!("the sites shared {} processes, so their memory is a whole host's", fleet.hosts),
                "the nodes were started by others, so their costs were not measured".into(),
            ],
        }
    }
}

impl Fleet {
    /// Fails if the scenario is for another cluster, or needs a hand on another machine's power or disk.
    pub(in crate::runner) fn check(&self, scenario: &Scenario) -> anyhow::Result<()> {
        let replicas = self.root.nodes.iter().filter(|node| node.voter).count() as u64;
        let aggregators = self.root.nodes.len() as u64 - replicas;
        ensure!(
            (replicas, aggregators) == (scenario.study.replicas, scenario.study.aggregators),
            "the alliance has {replicas} replicas and {aggregators} aggregators; say so in the scenario's [study]"
        );
        let is_local = |action| {
            matches!(
                action,
                SiteAction::Reboot(_) | SiteAction::Credential(CredentialAction::RevokeAndEnrolNewSite)
            )
        };
        ensure!(
            scenario.coordinator_faults.is_empty()
                && scenario.upkeep.is_empty()
                && scenario.network.coordinator_mbit.is_none()
                && scenario.network.replica_rtt_ms == 0.0
                && !scenario.site_events.iter().any(|event| is_local(event.action)),
            "on a fleet the simulator cannot fault, slow or maintain the nodes, reboot sites or add new ones; \
             take those out of the scenario"
        );
        Ok(())
    }

    /// Waits for the next host, and gives it all that it needs to play these sites.
    pub(in crate::runner) async fn welcome(
        listener: &TcpListener,
        folder: &RunFolder,
        sites: impl Iterator<Item = usize>,
    ) -> anyhow::Result<TcpStream> {
        let mut files = BTreeMap::new();
        let kits = sites.map(|site| fs::read_dir(folder.kit(&site_name(site))));
        let kits = kits.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().map(|file| Ok(file?.path()));
        for path in kits.chain([anyhow::Ok(folder.scenario())]) {
            let path = path?;
            files.insert(path.strip_prefix(&folder.root)?.to_owned(), fs::read_to_string(&path)?);
        }
        let (mut host, address) = listener.accept().await?;
        host.set_nodelay(true)?;
        let sent = host.write_all(&json_line(&Welcome { files })).await;
        sent.with_context(|| format!("the host at {address} hung up"))?;
        Ok(host)
    }
}
