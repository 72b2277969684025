//! How much of its machine's memory a node may fill with uploads.
//!
//! An upload that is held in memory until it is added to a sum is never written. `journal/upload-memory.md` has the figures.

use std::env::{self, VarError};
use std::fs::read_to_string;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result};
use wardround_identity::NodeAddress;
use wardround_ledger::NodeId;
use wardround_net::reqwest::Url;

/// What uploads get on any machine, unless the operator says otherwise.
pub const LEAST_FOR_UPLOADS: usize = 640 << 20;
const VARIABLE: &str = "WARDROUND_UPLOAD_MEMORY_MIB";
/// Uploads get one part in so many of the machine. Five nodes in containers cannot tell that they share it, and still fit.
const MACHINE_PARTS: usize = 8;
/// A container's limit is meant for this node, but also covers its `--validate` command and its cached files.
const CONTAINER_PARTS: usize = 4;

/// The bytes for uploads at the node `own`, which is one of `nodes`.
pub fn for_uploads(own: NodeId, nodes: &[NodeAddress]) -> Result<usize> {
    match env::var(VARIABLE) {
        Err(VarError::NotPresent) if wardround_threads::is_simulated() || shares_its_machine(own, nodes) => {
            Ok(LEAST_FOR_UPLOADS)
        }
        Err(VarError::NotPresent) => Ok(by_the_system_in(Path::new("/"))),
        value => {
            let bytes = value.ok().and_then(|mib| mib.trim().parse::<usize>().ok()?.checked_mul(1 << 20));
            bytes.with_context(|| format!("{VARIABLE} must be a whole number of MiB, such as 4096"))
        }
    }
}

/// Whether another node has the same host, or the node listens on loopback and so runs beside its sites' trainers.
fn shares_its_machine(own: NodeId, nodes: &[NodeAddress]) -> bool {
    let host_of = |node: &NodeAddress| Some(Url::parse(&node.url).ok()?.host_str()?.to_owned());
    let Some(host) = nodes.iter().find(|node| node.id == own).and_then(host_of) else { return true };
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost"
        || address.is_ok_and(|address| address.is_loopback())
        || nodes.iter().any(|node| node.id != own && host_of(node).as_ref() == Some(&host))
}

/// `root` is the folder that has Linux's `proc` and `sys`.
fn by_the_system_in(root: &Path) -> usize {
    let of_machine = machine_bytes(root).unwrap_or(0) / MACHINE_PARTS;
    let of_container = container_bytes(root).unwrap_or(usize::MAX) / CONTAINER_PARTS;
    of_machine.min(of_container).max(LEAST_FOR_UPLOADS)
}

fn machine_bytes(root: &Path) -> Option<usize> {
    let text = read_to_string(root.join("proc/meminfo")).ok()?;
    let total = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    total.trim_end_matches("kB").trim().parse::<usize>().ok()?.checked_mul(1 << 10)
}

/// The lowest limit of this process's control group and of those above it, in either version of control groups.
fn container_bytes(root: &Path) -> Option<usize> {
    let lowest_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            "memory" => ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit_of =
            |group| read_to_string(root.join(mount).join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(limit_of).min()
    };
    read_to_string(root.join("proc/self/cgroup")).ok()?.lines().filter_map(lowest_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MiB for uploads on a machine of 32 GiB with these further files.
    fn mib_with(files: &[(&str, &str)]) -> usize {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in
            [("proc/meminfo", "MemTotal:       33554432 kB\nMemFree: 1 kB\n")].iter().chain(files)
        {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        by_the_system_in(root.path()) >> 20
    }

    #[test]
    fn uploads_get_an_eighth_of_the_machine_or_a_quarter_of_the_lowest_limit_above_the_node() {
        let (unified, eight_gib) = (("proc/self/cgroup", "0::/pod/node\n"), "8589934592\n");
        let unlimited = ("sys/fs/cgroup/pod/node/memory.max", "max\n");
        assert_eq!(mib_with(&[unified, unlimited]), 4096);
        assert_eq!(mib_with(&[unified, unlimited, ("sys/fs/cgroup/pod/memory.max", eight_gib)]), 2048);
        assert_eq!(
            mib_with(&[("proc/self/cgroup", "0::/\n"), ("sys/fs/cgroup/memory.max", "2000000000\n")]),
            640
        );
        // A container sees its own group at the top, under the name that it has outside.
        let old = ("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/1f\n0::/\n");
        assert_eq!(mib_with(&[old, ("sys/fs/cgroup/memory/memory.limit_in_bytes", eight_gib)]), 2048);
        assert_eq!(mib_with(&[("proc/meminfo", "")]), 640);
    }

    #[test]
    fn a_node_knows_by_the_addresses_that_it_shares_its_machine() {
        let shares = |hosts: &[&str]| {
            let node = |(id, host)| NodeAddress { id, url: format!("https://{host}"), voter: true };
            shares_its_machine(1, &Vec::from_iter((1..).zip(hosts).map(node)))
        };
        assert!(["localhost:7001", "127.0.0.2:7001", "[::1]:7001"].iter().all(|host| shares(&[host])));
        assert!(shares(&["a.example:1", "b.example:1", "a.example:2"]));
        assert!(!shares(&["a.example:1", "b.example:1", "b.example:2"]));
    }
}
