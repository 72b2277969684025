//! A site's own link, as its region describes it. The proxies run in the site's process, so they scale with sites.

use std::collections::BTreeMap;
use std::net::ToSocketAddrs;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use anyhow::Context;
use parking_lot::Mutex;
use rand::RngExt;
use rand_distr::Exp1;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use wardround_identity::NodeAddress;

use crate::network::{Direction, Path, Proxy, Rate};
use crate::world::{Draws, World, seconds};

const MOST_ON_ONE_ADDRESS: usize = 400;

/// The links of one process's sites. A site's agents share its link, which lasts for as long as one of them runs.
#[derive(Default)]
pub struct LastMiles(Mutex<BTreeMap<usize, Weak<LastMile>>>);

#[derive(Default)]
pub struct LastMile {
    /// By node.
    proxies: BTreeMap<u64, Proxy>,
    resetting: JoinSet<()>,
    /// When the site last had bytes waiting for its uplink.
    pub backlog_us: Arc<AtomicU64>,
}

impl LastMiles {
    /// Points `nodes` at proxies that share the link's capacity. A site outside every region needs none.
    pub fn connect(
        &self,
        world: &World,
        site: usize,
        nodes: &mut [NodeAddress],
    ) -> anyhow::Result<Arc<LastMile>> {
        let mut links = self.0.lock();
        let link = match links.get(&site).and_then(Weak::upgrade) {
            Some(link) => link,
            None => Arc::new(LastMile::lay(world, site, nodes)?),
        };
        links.insert(site, Arc::downgrade(&link));
        for node in nodes {
            link.proxies
                .get(&node.id)
                .iter()
                .for_each(|proxy| node.url = format!("https://{}", proxy.address));
        }
        Ok(link)
    }
}

impl LastMile {
    fn lay(world: &World, site: usize, nodes: &[NodeAddress]) -> anyhow::Result<Self> {
        let mut last_mile = Self::default();
        let Some(region) = world.region(site) else { return Ok(last_mile) };
        let direction = |mbit: Option<f64>| Direction {
            rates: mbit.map(Rate::mbit).into_iter().collect(),
            delay: seconds(region.rtt_ms / 2e3),
            ..Direction::default()
        };
        let path = Path {
            outbound: direction(region.up_mbit),
            inbound: direction(region.down_mbit),
            has_own_address: world.scenario.study.enrolled > MOST_ON_ONE_ADDRESS,
            ..Path::default()
        };
        last_mile.backlog_us = path.outbound.backlog_us.clone();
        for node in nodes {
            let address = node.url.trim_start_matches("https://").to_socket_addrs()?.next();
            let proxy = Proxy::start(address.context("a node's host has no address")?, path.clone())?;
            last_mile.proxies.insert(node.id, proxy);
        }
        if let Some(mean_gap_s) = region.connection_reset_mean_gap_s {
            last_mile.resetting.spawn(reset_now_and_then(
                path.resets,
                mean_gap_s,
                world.common_draws.of("resets").site(site),
            ));
        }
        Ok(last_mile)
    }
}

async fn reset_now_and_then(resets: Arc<Notify>, mean_gap_s: f64, draws: Draws) {
    let mut rng = draws.rng();
    loop {
        tokio::time::sleep(seconds(mean_gap_s * rng.sample::<f64, _>(Exp1))).await;
        resets.notify_waiters();
    }
}
