use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Result, ensure};

/// Loopback ports that are free now. They lie below the range from which the system picks for outgoing
/// connections, so that no site takes a node's port while the node is down.
pub fn free_ports(count: usize) -> Result<Vec<u16>> {
    let held: Vec<TcpListener> = (0..count + 1000)
        .filter_map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, rand::random_range(10_000..32_768))).ok())
        .take(count)
        .collect();
    ensure!(held.len() == count, "cannot find {count} free ports on 127.0.0.1; stop other servers");
    held.iter().map(|listener| Ok(listener.local_addr()?.port())).collect()
}
