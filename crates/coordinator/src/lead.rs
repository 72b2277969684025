//! The leader's work: to move each round along, and to turn its sum into a saved version.
//!
//! None of it is state that a successor would miss. All that matters is in the log or in other nodes' batches.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};
use wardround_identity::Time;
use wardround_ledger::{Command, Conductor, Decision, Life, NodeId, Outcome, Sight, Unmasked, Unmasking};
use wardround_model::Model;
use wardround_protocol::{AbortReason, Lineup, Stage};

use crate::node::{Node, RETRY_PAUSE, blocking};
use crate::peers::spread::spread;
use crate::peers::{FileLabel, Peer, relay};
use crate::strip::{self, Part};
use crate::upkeep::steward;
use crate::validate;

const TICK: Duration = Duration::from_millis(50);

pub async fn run(node: Arc<Node>) {
    node.until_caught_up().await;
    let mut status = node.replica.status();
    while let Ok(term) = status.wait_for(|status| status.is_leader).await.map(|status| status.term) {
        info!("node {} leads in term {term}", node.life.node);
        tokio::select! {
            () = conduct(&node, term) => {}
            () = finish_rounds(&node, term) => {}
            () = steward::run(&node, term) => {}
            _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
        }
    }
    // The replica has stopped, and its error is the one to report.
    std::future::pending().await
}

/// Returns the lives in which a majority of the voters have all of `files` on disk.
pub async fn keep_on_majority(node: &Node, files: &[(FileLabel, Bytes)]) -> io::Result<Vec<Life>> {
    let here = async {
        for (label, bytes) in files {
            node.files.keep(*label, bytes.clone()).await?;
        }
        Ok(())
    };
    let elsewhere = async {
        loop {
            let lineup = node.ledger().lineup().clone();
            tokio::select! {
                keepers = keep_elsewhere(node, &lineup, files) => return Ok(keepers),
                () = node.machine.past_revision(lineup.revision) => {}
            }
        }
    };
    let ((), mut keepers) = tokio::try_join!(here, elsewhere).map_err(|error: io::Error| error)?;
    keepers.push(node.life);
    Ok(keepers)
}

async fn keep_elsewhere(node: &Node, lineup: &Lineup, files: &[(FileLabel, Bytes)]) -> Vec<Life> {
    let mut keepers: Vec<Life> = Vec::new();
    for voters in lineup.electorates() {
        let has_it = |id| id == node.life.node || keepers.iter().any(|keeper| keeper.node == id);
        let needed = (voters.len() / 2 + 1).saturating_sub(voters.iter().filter(|&&id| has_it(id)).count());
        let others: Vec<_> =
            node.peers.all().filter(|peer| voters.contains(&peer.id) && !has_it(peer.id)).collect();
        keepers.extend(spread(node, &others, needed, |peer| keep_at(peer, files)).await);
    }
    keepers
}

async fn keep_at(peer: &Peer, files: &[(FileLabel, Bytes)]) -> io::Result<Life> {
    let mut lives = BTreeSet::new();
    for (label, bytes) in files {
        lives.insert(peer.keep_file(*label, bytes.clone()).await?);
    }
    lives.pop_first().filter(|_| lives.is_empty()).ok_or_else(|| io::Error::other("it restarted meanwhile"))
}

async fn conduct(node: &Node, term: u64) {
    let (mut conductor, began) = (Conductor::new(term, rand::random()), Instant::now());
    let mut changes = node.machine.changes();
    loop {
        changes.mark_unchanged();
        let looked = Instant::now();
        let command = if node.in_touch() { look(node, &mut conductor, began.elapsed()) } else { None };
        match command {
            Some(command) => {
                if node.propose(command).await != Ok(Outcome::Done) {
                    sleep(TICK).await;
                }
            }
            None => {
                // A look costs time in proportion to the sites, and so would each of their thousands of entries.
                let cost = looked.elapsed();
                if cost > Duration::from_micros(250) {
                    sleep((cost * 8).min(TICK)).await;
                }
                _ = timeout(TICK, changes.changed()).await;
            }
        }
    }
}

fn look(node: &Node, conductor: &mut Conductor, now: Duration) -> Option<Command> {
    let mut holdings = node.gossip.holdings();
    holdings.insert(node.life, node.intake.batches.ids());
    let online = node.presence.online();
    let sight = Sight {
        now,
        wall_clock: Time::now(),
        online: &|site| online.get(site as usize) == Some(&true),
        alive: &holdings.keys().copied().collect(),
        held: &holdings.into_values().flatten().collect(),
    };
    conductor.decide(&node.ledger(), &sight)
}

async fn finish_rounds(node: &Node, term: u64) {
    let mut changes = node.machine.changes();
    loop {
        changes.mark_unchanged();
        let Some(unmasking) = node.ledger().unmasking() else {
            _ = changes.changed().await;
            continue;
        };
        let round = unmasking.round;
        tokio::select! {
            finished = finish(node, term, unmasking) => if let Err(error) = finished {
                warn!("cannot finish round {round} yet: {error}");
                sleep(10 * RETRY_PAUSE).await;
            },
            () = node.machine.past(round, Stage::Unmask) => {}
        }
    }
}

async fn finish(node: &Node, term: u64, unmasking: Unmasking) -> io::Result<()> {
    let round = unmasking.round;
    let decide = |decision| node.insist(Command::Decide { term, round, decision });
    let outcome = match unmask(node, unmasking).await? {
        Ok(Unmasked { files, compact_step, mut new }) => {
            if let Some((hash, step)) = new.compact_step.zip(compact_step.map(Bytes::from)) {
                node.files.remember(hash, step.clone());
                relay::begin(node, &relay_chain(node, 0), hash, step);
            }
            let model = Bytes::from(files.model);
            if validate::passes(node, new.version.number, &model).await {
                let keepers = node.ledger().lineup().voters.len() / 2;
                relay::begin(node, &relay_chain(node, keepers), new.version.hash, model.clone());
                let state = new.optimizer_state.zip(files.state.map(Bytes::from));
                let files = [(new.version.hash, model)].into_iter().chain(state);
                let files: Vec<_> = files.map(|(hash, bytes)| (FileLabel { hash, round }, bytes)).collect();
                new.keepers = keep_on_majority(node, &files).await?;
                decide(Decision::Save(new)).await
            } else {
                decide(Decision::Abort(AbortReason::HeldBack)).await
            }
        }
        Err(failure) => decide(failure).await,
    };
    if outcome == Outcome::Done {
        Ok(())
    } else {
        Err(io::Error::other(format!("the log answered {outcome:?}")))
    }
}

async fn unmask(node: &Node, unmasking: Unmasking) -> io::Result<Result<Unmasked, Decision>> {
    let base = Model::parse(node.files.load(unmasking.base.hash).await?).map_err(io::Error::other)?;
    let state = match unmasking.optimizer_state {
        Some(hash) => Some(node.files.load(hash).await?),
        None => None,
    };
    let (masks, unmasking) = match blocking(move || (unmasking.masks(), unmasking)).await {
        (Ok(masks), unmasking) => (masks, unmasking),
        (Err(failure), _) => return Ok(Err(failure)),
    };
    let (round, batches, words) =
        (unmasking.round, unmasking.batches.clone(), 0..base.layout().upload_words());
    let sum = strip::share_out(node, Part { round, batches, masks, words }).await;
    Ok(blocking(move || unmasking.finish(sum, &base, state.as_deref())).await)
}

/// The peers that seem alive, less the first `keepers` voters, which [`keep_on_majority`] will send to itself.
fn relay_chain(node: &Node, keepers: usize) -> Vec<NodeId> {
    let alive = node.peers.all().filter(|peer| node.gossip.is_alive(peer.id));
    let voting = node.ledger().lineup().voters.clone();
    let (voters, others): (Vec<_>, Vec<_>) = alive.partition(|peer| voting.contains(&peer.id));
    voters.into_iter().skip(keepers).chain(others).map(|peer| peer.id).collect()
}
