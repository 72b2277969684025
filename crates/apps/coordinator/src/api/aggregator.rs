//! What a node does for an aggregator, whose word it does not take. `docs/threat-model.md` says what that leaves.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wardround_identity::{Digest, Name, Time};
use wardround_ledger::{CohortShares, Command, Entry, Ledger, NodeId, ShareCheck};
use wardround_net::blocking;
use wardround_protocol::{Dealing, Refusal, RoundId, SiteMessage};
use wardround_secagg::EncryptedShares;

use super::failure::{Failure, Reply};
use crate::log::Log;
use crate::peers::FileLabel;
use crate::store::shares::Shares;

/// How many times over an aggregator may have the shares of every invited site stored. Sites deal again after trouble.
const DEALS_PER_SITE: usize = 8;
/// The most that a file takes for each holder beside the shares, and for each dealer.
const OVERHEAD_BYTES: usize = 128;
/// How many of one aggregator's bodies of each kind a node holds in memory at once.
const AT_ONCE: usize = 8;
/// Each sum also takes an upload's room on the disk.
const SUMS_AT_ONCE: usize = 2;

/// The kinds of body that take turns. They do so apart, so that no proposal waits for a long transfer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Proposal,
    Shares,
    Fetch,
    /// An answer with chunks of a model.
    Chunks,
    /// A sum of uploads.
    Sum,
}

/// What each aggregator has had this node keep.
#[derive(Default)]
pub struct Quotas {
    /// In the open round of each study.
    used: Mutex<BTreeMap<(NodeId, Digest), Used>>,
    turns: Mutex<BTreeMap<(NodeId, Work), Arc<Semaphore>>>,
}

#[derive(Default)]
struct Used {
    round: u64,
    share_bytes: usize,
}

/// The entries as the leader logs them if this aggregator proposes them, or `None` if any must not be logged.
pub async fn vet(
    log: Arc<Log>,
    shares: Arc<Shares>,
    quotas: Arc<Quotas>,
    node: NodeId,
    entries: Vec<Entry>,
) -> Option<Vec<Entry>> {
    let mut entries = {
        let log = log.clone();
        blocking(move || {
            let key_of = |site: &Name| Some(log.ledger().roster().get(site)?.membership.body.key);
            let vetted = entries.into_iter().map(|entry| entry.heard_from_aggregator(node, key_of));
            vetted.collect::<Option<Vec<_>>>()
        })
        .await?
    };
    for entry in &mut entries {
        entry.check_limits().ok()?;
        let command = &mut entry.command;
        if would_be_refused(&log.ledger(), command, log.now()) {
            return None;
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
    Some(entries.into_iter().map(|entry| Entry { at, ..entry }).collect())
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
    let label = FileLabel::of_round(place.file, round.study, round.number);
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
        let at_once = if work == Work::Sum { SUMS_AT_ONCE } else { AT_ONCE };
        let turns =
            self.turns.lock().entry((node, work)).or_insert_with(|| Semaphore::new(at_once).into()).clone();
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

/// Whether the command would add a `refused` line. An aggregator could get any number by passing on a site's old message.
fn would_be_refused(ledger: &Ledger, command: &Command, now: Time) -> bool {
    match command {
        Command::Site { sender, message, .. } => {
            // A deal's shares have been taken out by now, and put into a file.
            let is_excused = |reason| reason == Refusal::Malformed && matches!(message, SiteMessage::Deal(_));
            ledger.roster().authorize(sender, now).is_err()
                || ledger.screen(sender, message).is_err_and(|reason| !is_excused(reason))
        }
        _ => false,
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
