use std::net::{Ipv4Addr, TcpListener, UdpSocket};

use anyhow::{Result, ensure};

/// Loopback ports for servers that may start later, or stop for a while.
///
/// They lie below the range from which the system picks for outgoing connections, which on some systems starts at
/// 16,384. So no site takes a node's port while the node is down. Nor does another local alliance: each port stays
/// claimed until this process ends.
pub fn free_ports(count: usize) -> Result<Vec<u16>> {
    let draws = (0..count + 1000).map(|_| rand::random_range(10_000..16_384));
    let ports: Vec<_> = draws.filter(|&port| claim(port)).take(count).collect();
    ensure!(ports.len() == count, "cannot find {count} free ports on 127.0.0.1; stop other servers");
    Ok(ports)
}

/// The claim is a hold on the UDP port of the same number, which does not hinder a TCP server.
fn claim(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    let hold = UdpSocket::bind(address).ok().filter(|_| TcpListener::bind(address).is_ok());
    hold.map(std::mem::forget).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_not_handed_out_again_while_its_server_is_down() {
        let port = free_ports(1).unwrap()[0];
        assert!(!claim(port));
    }
}
