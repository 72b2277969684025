//! What TLS proves to each end. The checks of the certificates are the product's own, by each machine's own clock.
//!
//! A real connection carries many requests, and outlives the moment of its handshake. So does a handshake here.

use std::collections::BTreeMap;
use std::io;

use wardround_identity::{Caller, Certificate, Digest};
use wardround_net::Client;

use super::Route;
use crate::env::{self, Env, Ms, Party};

/// The handshakes that still count, each with its end.
#[derive(Default)]
pub struct Handshakes {
    servers_trusted: BTreeMap<Connection, Ms>,
    callers_proved: BTreeMap<Connection, (Ms, Caller)>,
}

/// A client that has renewed its certificate makes new connections, so that certificate is part of the key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Connection {
    ends: [Party; 2],
    certificate: Digest,
}

const LONGEST_CONNECTION: Ms = 10_000;

/// Call it on the client's machine. A server that is down shows no certificate, and the request finds that out.
pub(super) fn check_server(client: &Client, route: Route) -> io::Result<()> {
    let connection = Connection::new(route, &client.kit().certificate());
    let shown = env::with(|env| {
        let is_open =
            env.network.handshakes.servers_trusted.get(&connection).is_some_and(|&end| env.now < end);
        Some(env.process(route.server).filter(|_| !is_open)?.kit.certificate())
    });
    let Some(certificate) = shown else { return Ok(()) };
    client
        .check_server(&certificate)
        .inspect_err(|_| env::with(|env| env.coverage.reach("tls: server refused")))?;
    env::with(|env| {
        let end = env.after(1..LONGEST_CONNECTION);
        env.network.handshakes.servers_trusted.insert(connection, end);
    });
    Ok(())
}

/// Call it on the server's machine.
pub(super) fn identify_client(certificate: &Certificate, route: Route) -> Caller {
    let connection = Connection::new(route, certificate);
    env::with(|env| match env.network.handshakes.callers_proved.get(&connection) {
        Some((end, caller)) if env.now < *end => caller.clone(),
        _ => {
            let caller = Caller::proved_by(certificate.der(), &env.cast.authority.root);
            // A server keeps no stranger's connection open.
            if caller != Caller::Stranger {
                let end = env.after(1..LONGEST_CONNECTION);
                env.network.handshakes.callers_proved.insert(connection, (end, caller.clone()));
            }
            caller
        }
    })
}

impl Env {
    pub fn close_connections_of(&mut self, party: Party) {
        let Handshakes { servers_trusted, callers_proved } = &mut self.network.handshakes;
        servers_trusted.retain(|connection, _| !connection.ends.contains(&party));
        callers_proved.retain(|connection, _| !connection.ends.contains(&party));
    }
}

impl Connection {
    fn new(route: Route, certificate: &Certificate) -> Self {
        Self { ends: [route.client, route.server], certificate: Digest::of(certificate.der()) }
    }
}
