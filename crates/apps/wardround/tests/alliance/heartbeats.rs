use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::future::join_all;
use wardround_client::Node;
use wardround_protocol::Poll;

use crate::cluster::Cluster;
use crate::office::eventually;

#[tokio::test]
async fn a_node_with_many_sites_for_their_hold_sends_heartbeats_and_then_an_answer() {
    let cluster = Cluster::start("1h").await;
    let names = ["a", "b", "c", "d"];
    for name in names {
        cluster.enrol(name).await;
    }
    let [quick, patient @ ..] = names.map(|name| Node::all(&cluster.office.kit(name)).remove(0));
    let waiting = join_all(patient.iter().map(async |node| {
        loop {
            _ = node.poll(&Poll { hold_ms: 30_000, ..Poll::default() }).await;
        }
    }));
    // Three sites are worth a hold of 7 ms, which is seven times what this poll asks for.
    let heartbeats = eventually("a poll gets heartbeats", async || {
        let (poll, heartbeats) = (Poll { hold_ms: 1, ..Poll::default() }, AtomicU32::new(0));
        let answer = quick.poll_with_heartbeats(&poll, || _ = heartbeats.fetch_add(1, Relaxed)).await;
        answer.ok().filter(|_| heartbeats.into_inner() > 0)
    });
    tokio::select! {
        site_events = heartbeats => assert!(site_events.events.is_empty()),
        _ = waiting => {}
    }
}
