//! What a node does for an aggregator, whose word it does not take. `docs/threat-model.md` says what that leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wardround_identity::{Digest, Name, Time};
use wardround_ledger::{CohortShares, Command, Entry, Ledger, NodeId, ShareCheck};
use wardround_net::blocking;
use wardround_protocol::{Dealing, RoundId, SiteMessage};
use wardround_secagg::EncryptedShares;

use super::failure::{Failure, Reply};
use crate::intake::Intake;
use crate::log::Log;
use crate::peers::{BatchLabel, FileLabel};
use crate::refusals::AggregatorAllowance;
use crate::shares::Shares;

/// How many times over an aggregator may have the shares of every invited site stored. Sites deal again after trouble.
const DEALS_PER_SITE: usize = 8;
/// The most that a file takes for each holder beside the shares, and for each dealer.
const OVERHEAD_BYTES: usize = 128;
/// How many of one aggregator's batches a node keeps in a round. Each usually replaces the one before.
const MOST_BATCHES: usize = 8;
/// How many of one aggregator's bodies of each kind a node holds in memory at once.
const AT_ONCE: usize = 8;

/// The kinds of body that take turns. They do so apart, so that no proposal waits for a long transfer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Proposal,
    Shares,
    Fetch,
    Batch,
}

/// What each aggregator has had this node keep.
#[derive(Default)]
pub struct Quotas {
    /// In the open round of each study.
    used: Mutex<BTreeMap<(NodeId, Digest), Used>>,
    refusals: Mutex<BTreeMap<NodeId, AggregatorAllowance>>,
    turns: Mutex<BTreeMap<(NodeId, Work), Arc<Semaphore>>>,
}

#[derive(Default)]
struct Used {
    round: u64,
    share_bytes: usize,
    batches: BTreeSet<Digest>,
}

/// The entries as the leader logs them if this aggregator proposes them, or `None` if any must not be logged.
pub async fn vet(
    log: Arc<Log>,
    shares: Arc<Shares>,
    quotas: Arc<Quotas>,
    node: NodeId,
    entries: Vec<Entry>,
) -> Option<Vec<Entry>> {
    let mut commands = {
        let log = log.clone();
        blocking(move || {
            let key_of = |site: &Name| Some(log.ledger().roster().get(site)?.membership.body.key);
            let vetted = entries.into_iter().map(|entry| entry.command.heard_from_aggregator(node, key_of));
            vetted.collect::<Option<Vec<_>>>()
        })
        .await?
    };
    for command in &mut commands {
        command.check_limits().ok()?;
        let lines = refused_lines(&log.ledger(), command, log.now());
        if lines > 0 && !quotas.refusals.lock().entry(node).or_default().admits(lines) {
            return None;
        }
        if let Command::Refuse { id, refusals } = command
            && log.ledger().has_format_7()
        {
            *command = Command::RefuseAt { aggregator: node, id: *id, refusals: mem::take(refusals) };
        }
        if let Command::Site { message, shares: check, .. } = command
            && CohortShares::are_needed_to_check(message)
        {
            *check = shares.prepare(message).await.ok()?;
        }
        if let Command::Site { message: SiteMessage::Deal(deal), shares: check, .. } = command {
            *check = check_deal(&log, &shares, &quotas, node, &deal.dealing.body, mem::take(check)).await?;
        }
    }
    let at = log.now();
    Some(commands.into_iter().map(|command| Entry { at, command }).collect())
}

/// The aggregator has put this dealer's shares into a file, by which the holders will be judged. So the leader looks there.
async fn check_deal(
    log: &Log,
    shares: &Shares,
    quotas: &Quotas,
    node: NodeId,
    dealing: &Dealing,
    claimed: ShareCheck,
) -> Option<ShareCheck> {
    let (round, ShareCheck::Stored { place, .. }) =
        (RoundId { study: dealing.study, number: dealing.round }, &claimed)
    else {
        return None;
    };
    let Some((_, max_bytes)) = share_sizes(log, round).ok()? else { return Some(ShareCheck::Unchecked) };
    let holders = log.ledger().open_round(round)?.holders()?.clone();
    let label = FileLabel { hash: place.file, study: round.study, round: round.number };
    let admits = |bytes| quotas.admit_shares(log, node, round, bytes).unwrap_or(false);
    let _turn = quotas.turn(node, Work::Fetch).await;
    let file = shares.proposed_file(label, max_bytes, admits).await.ok()?;
    file.has_shares_of(place.index, dealing, &holders.committee, holders.threshold).then_some(claimed)
}

/// The most bytes that one deal takes in a file, and that one aggregator's files may take in all. It is `None` if the
/// round has ended.
pub fn share_sizes(log: &Log, round: RoundId) -> Reply<Option<(usize, usize)>> {
    let Some(invited) = invited_to(log, round)? else { return Ok(None) };
    let holders = log.ledger().open_round(round).and_then(|round| Some(round.holders()?.committee.size()));
    let each_deal = (holders.unwrap_or(0) as usize + 1) * (EncryptedShares::BYTES + OVERHEAD_BYTES);
    Ok(Some((each_deal, DEALS_PER_SITE * invited * each_deal)))
}

impl Quotas {
    /// Waits until the aggregator has few enough of these under way. It may have thousands of connections.
    pub async fn turn(&self, node: NodeId, work: Work) -> OwnedSemaphorePermit {
        let turns =
            self.turns.lock().entry((node, work)).or_insert_with(|| Semaphore::new(AT_ONCE).into()).clone();
        turns.acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Whether to keep this file of encrypted shares. It is of no use once its round has ended.
    pub fn admit_shares(&self, log: &Log, node: NodeId, round: RoundId, bytes: usize) -> Reply<bool> {
        let Some((each_deal, most)) = share_sizes(log, round)? else { return Ok(false) };
        self.spend(node, round, |used| {
            // A small file takes a whole block of the disk, so it counts as a deal.
            let total = used.share_bytes + bytes.max(each_deal);
            let fits = total <= most;
            if fits {
                used.share_bytes = total;
            }
            fits
        })
    }

    /// Whether to keep this batch. It is of no use once its round has ended.
    pub async fn admit_batch(
        &self,
        log: &Log,
        intake: &Intake,
        node: NodeId,
        label: &BatchLabel,
    ) -> Reply<bool> {
        let round = RoundId { study: label.study, number: label.round };
        if invited_to(log, round)?.is_none() {
            return Ok(false);
        }
        let is_its_own = log.ledger().boot_id_of(node).is_some_and(|boot| boot.nonce == label.maker_nonce);
        let words = intake.shapes.of_round(round).await?.words();
        if !is_its_own || label.words != words {
            return Err(Failure::unavailable(format_args!(
                "it keeps only this node's own batches, of {words} words"
            )));
        }
        self.spend(node, round, |used| {
            let is_held = |id: &Digest| intake.batches.get(id).is_some();
            used.batches.retain(is_held);
            // It must not replace the bytes of another node's batch.
            let fits =
                used.batches.contains(&label.id) || !is_held(&label.id) && used.batches.len() < MOST_BATCHES;
            used.batches.extend(fits.then_some(label.id));
            fits
        })
    }

    fn spend(&self, node: NodeId, round: RoundId, fits: impl FnOnce(&mut Used) -> bool) -> Reply<bool> {
        let mut quotas = self.used.lock();
        let used = quotas.entry((node, round.study)).or_default();
        if used.round < round.number {
            *used = Used { round: round.number, ..Used::default() };
        }
        match fits(used) {
            true => Ok(true),
            false => {
                Err(Failure::unavailable(format_args!("it keeps no more for node {node} in this round")))
            }
        }
    }
}

/// How many `refused` lines the command is expected to add. A revoked site's old message adds one each time it is passed on.
fn refused_lines(ledger: &Ledger, command: &Command, now: Time) -> usize {
    match command {
        Command::Refuse { refusals, .. } => refusals.len(),
        Command::Site { sender, message, .. } => (ledger.roster().authorize(sender, now).is_err()
            || ledger.screen(sender, message).is_err())
        .into(),
        Command::Proved { .. } => refused_lines(ledger, &command.clone().opened().0, now),
        _ => 0,
    }
}

/// How many sites the round has invited, or `None` if it has ended.
fn invited_to(log: &Log, round: RoundId) -> Reply<Option<usize>> {
    let ledger = log.ledger();
    match ledger.open_round(round) {
        Some(open) => Ok(Some(open.invited())),
        None if ledger.studies().cursors().has_ended(round) => Ok(None),
        None => Err(Failure::unavailable("it has not heard of that round yet")),
    }
}
