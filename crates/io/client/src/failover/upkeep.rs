//! The background tasks that keep a site able to reach the cluster.

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::backoff::jittered;
use super::link::Link;
use super::nodes::{Nodes, Setback, ShutOut};
use super::picker::Picker;

/// The time between two greetings, in longest holds: ten minutes by default. An idle connection is dropped after one
/// such hold, so each greeting makes a new handshake.
const HOLDS_BETWEEN_GREETINGS: u32 = 30;

/// Runs all the tasks. It returns only if the site is shut out.
pub async fn run(nodes: &Nodes<impl Link>) -> ShutOut {
    tokio::select! {
        shut_out = renew_at_half_life(nodes) => shut_out,
        never = fail_back(nodes) => never,
        never = follow_the_cluster_config(nodes) => never,
        never = greet_other_nodes(nodes) => never,
        never = nodes.stay_online() => never,
        never = nodes.watch_aggregator() => never,
    }
}

async fn renew_at_half_life(nodes: &Nodes<impl Link>) -> ShutOut {
    loop {
        nodes.renewal.until_due().await;
        let mut backoff = nodes.backoff();
        while nodes.renewal.is_due() {
            match nodes.renew(nodes.current()).await {
                Err(shut_out) => return shut_out,
                Ok(Setback::Again) if !nodes.renewal.is_due() => {}
                Ok(Setback::Trouble(trouble)) => {
                    debug!("the certificate is not renewed yet: {trouble}");
                    sleep(backoff.after_trouble()).await;
                }
                Ok(_) => sleep(backoff.after_refusal()).await,
            }
        }
    }
}

/// Returns to the site's first choice of node once that answers again. Otherwise each failure would leave the nodes'
/// load more uneven. A newly advised leader, or a team's new node, is tried at once, and after that as rarely as any other.
async fn fail_back(nodes: &Nodes<impl Link>) -> ! {
    let mut tried = None;
    loop {
        let is_newly_advised =
            move |picker: &Picker| picker.named_choice().is_some_and(|node| Some(node) != tried);
        nodes.until(|picker| picker.current() != picker.first_choice() || is_newly_advised(picker)).await;
        _ = timeout(jittered(nodes.timing.outage()), nodes.until(is_newly_advised)).await;
        tried = nodes.picker().named_choice().or(tried);
        let first_choice = nodes.picker().first_choice();
        if first_choice != nodes.current() && nodes.is_alive(first_choice).await {
            nodes.fail_back_to(first_choice);
        }
    }
}

/// Asks who the nodes are, when the site events say that they have changed or the site has to leave one.
async fn follow_the_cluster_config(nodes: &Nodes<impl Link>) -> ! {
    if nodes.addresses.are_pinned() {
        std::future::pending().await
    }
    let (mut picker, mut revision) =
        (nodes.picker.subscribe(), nodes.polls.cluster_config_revision.subscribe());
    loop {
        tokio::select! {
            _ = picker.changed() => {}
            () = async { _ = revision.wait_for(|&named| named > nodes.addresses.revision()).await } => {}
        }
        picker.mark_unchanged();
        nodes.follow_the_cluster().await;
        sleep(nodes.timing.new_connection()).await;
    }
}

/// Connects to every other node now and then, since the handshake tells the kit of a new cluster key. A stolen node could
/// otherwise keep the site to itself for ever, just by answering its polls.
async fn greet_other_nodes(nodes: &Nodes<impl Link>) -> ! {
    loop {
        sleep(jittered(nodes.polls.longest_hold * HOLDS_BETWEEN_GREETINGS)).await;
        let others = nodes.addresses.links().enumerate().filter(|(node, _)| *node != nodes.current());
        join_all(others.map(|(_, link)| timeout(nodes.timing.give_up(), link.cluster_config()))).await;
    }
}
