//! A path that begins to drop large packets still carries a plain poll, though no update or model would get through.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use wardround_client::failover::Picker;

use crate::cluster::Cluster;
use crate::office::eventually;
use crate::sites::run_site;

/// The largest packet that the faulty path carries, as in a tunnel whose ICMP messages are filtered.
const MTU: usize = 1400;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_leaves_a_node_that_its_large_packets_do_not_reach() {
    leaves_its_node_when(|path| &path.to_node).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_leaves_a_node_whose_large_packets_do_not_reach_it() {
    leaves_its_node_when(|path| &path.to_site).await;
}

/// The study lacks its quorum, so the site has nothing large of its own to send or to fetch.
async fn leaves_its_node_when(drops_large_packets: fn(&Path) -> &Direction) {
    let cluster = Cluster::start("1h").await;
    cluster.enrol("a").await;
    cluster.start_study().await;
    let (kit, mut addresses) = (cluster.office.kit("a"), cluster.office.read("a/cluster.toml"));
    let mut paths = Vec::new();
    for node in Picker::rank_for(&kit.name(), kit.nodes.iter().enumerate().map(|(index, _)| index).collect())
    {
        let (listener, path) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Path>::default());
        let address = kit.nodes[node].url.trim_start_matches("https://").to_owned();
        addresses = addresses.replace(&address, &listener.local_addr().unwrap().to_string());
        tokio::spawn(path.clone().forward(listener, address));
        paths.push(path);
    }
    cluster.office.write("a/cluster.toml", addresses);
    let _agent = run_site(&cluster, "a");
    eventually("it is online", async || (cluster.status("").await.sites_online == 1).then_some(())).await;
    let answers = |path: &Path| path.to_site.packets.load(Relaxed);
    let until_polled = async |path: &Path| {
        // A greeting on a new connection takes fewer answers.
        let enough = answers(path) + 6;
        eventually("the site polls on this path", async || (answers(path) >= enough).then_some(())).await;
    };
    until_polled(&paths[0]).await;

    drops_large_packets(&paths[0]).is_faulty.store(true, Relaxed);
    until_polled(&paths[1]).await;
}

#[derive(Default)]
struct Path {
    to_node: Direction,
    to_site: Direction,
}

#[derive(Default)]
struct Direction {
    is_faulty: AtomicBool,
    packets: AtomicUsize,
}

impl Path {
    async fn forward(self: Arc<Self>, listener: TcpListener, address: String) {
        while let Ok((mut site, _)) = listener.accept().await {
            let (path, address) = (self.clone(), address.clone());
            tokio::spawn(async move {
                let mut node = TcpStream::connect(address).await?;
                let ((from_site, to_site), (from_node, to_node)) = (site.split(), node.split());
                tokio::select! {
                    ended = path.to_node.carry(from_site, to_node) => ended,
                    ended = path.to_site.carry(from_node, to_site) => ended,
                }
            });
        }
    }
}

impl Direction {
    /// TCP delivers nothing that follows a lost packet, so the first large one is the last.
    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut packet = vec![0; 1 << 16];
        while let len @ 1.. = from.read(&mut packet).await? {
            if len > MTU && self.is_faulty.load(Relaxed) {
                return std::future::pending().await;
            }
            self.packets.fetch_add(1, Relaxed);
            to.write_all(&packet[..len]).await?;
        }
        Ok(())
    }
}
