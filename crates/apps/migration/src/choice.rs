//! From the nodes' reports to the seed, unless that could lose something that the old cluster had committed.
//!
//! The seed comes from the log whose last entry has the highest term and index, as a leader's would. Every replica must
//! report, unless the operator has declared it lost, and those that report must be a majority.
//!
//! All machines choose alike. They use only reports that name the same lost replicas, a folder never takes a lost replica
//! back, and it cannot change while it is held. So two nodes that count each other have chosen among the same logs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use wardround_identity::{Digest, Kit, Name};
use wardround_legacy_0_5::ledger::{Ledger, import};

use crate::convert;
use crate::old_log::Membership;
use crate::replay::Log;
use crate::report::{Content, Report};
use crate::seed::{Seed, StudySummary, Summary};

pub(crate) fn seed_from(reports: &[Report], kit: &Kit) -> Result<Seed> {
    check_one_cluster(reports)?;
    let of_replicas = without_aggregators(reports, kit);
    let mut seeds = of_replicas.iter().copied().chain(reports.first()).filter_map(Report::seed);
    let seed = match seeds.next() {
        Some(seed) => seed.clone(),
        None => make_seed(&of_replicas, kit)?,
    };
    for report in reports {
        let (node, (lines, root)) = (report.node, report.audit);
        ensure!(
            report.seed().is_none_or(|own| own.snapshot == seed.snapshot),
            "node {node} was migrated from other logs than the rest; keep the folders that most replicas agree on, and \
             start the other nodes with empty ones"
        );
        ensure!(
            lines < seed.audit.start.size() || seed.audit.root_at(lines) == Some(root),
            "node {node} has audit lines that the other replicas' logs do not make, so their folders may be old copies. \
             Put the right folders back. If there are none, run `wardround migrate --cancel` on every node, and let the \
             old release recover the cluster first"
        );
    }
    Ok(seed)
}

/// Refuses to hold a folder with a report that could be of no use.
pub(crate) fn check_alone(report: &Report, kit: &Kit) -> Result<()> {
    let Some(log) = report.log() else { return Ok(()) };
    check_majority(&log.membership, &report.lost)?;
    log.replay(kit).map(drop)
}

/// The replicas never took an aggregator's word for anything. A kit may list a newer replica as one, so a node also counts
/// as a replica if this machine's first folder or another replica says that it votes.
fn without_aggregators<'a>(reports: &'a [Report], kit: &Kit) -> Vec<&'a Report> {
    let may_vote = |report: &&Report| kit.nodes.iter().all(|node| node.id != report.node || node.voter);
    let vouched_for =
        BTreeSet::from_iter(reports.iter().filter(may_vote).chain(reports.first()).flat_map(Report::voters));
    reports.iter().filter(|report| may_vote(report) || vouched_for.contains(&report.node)).collect()
}

fn make_seed(reports: &[&Report], kit: &Kit) -> Result<Seed> {
    let (best, lost) = best_log(reports)?;
    let (old, mut audit) = best.replay(kit)?;
    ensure!(
        !old.cluster_config().replicas.is_empty(),
        "the old cluster never ran on these folders; start this release on empty ones, or restore the backup with it"
    );
    // A power cut takes the lines after a node's own snapshot, which may be older than the best log's.
    let mut tails =
        Vec::from_iter(reports.iter().filter_map(|report| Some(report.log()?.replay(kit).ok()?.1)));
    tails.sort_by_key(|tail| tail.start.size());
    tails.into_iter().rev().for_each(|earlier| audit.reach_back(earlier));
    let counted = |report: &&&Report| !lost.contains(&report.node);
    let reports = Vec::from_iter(reports.iter().filter(counted));
    ensure!(
        reports.iter().any(|report| report.audit.0 >= audit.start.size()),
        "no replica has a whole audit log. Run `wardround migrate --cancel` on every node, and start the old release \
         once, so that the nodes mend each other's"
    );
    let authority = wardround_coordinator::seed::authority(kit, old.rotation())?;
    let nodes = old.cluster_config().nodes();
    let alliance = convert::alliance(old)?;
    let files = reports.iter().flat_map(|report| &report.files).copied().collect();
    let (from_format, studies) = (alliance.from_format, summarize(&alliance, &files)?);
    let (ledger, lines) = Ledger::import(alliance, &wardround_upgrade::old_authority(&authority));
    audit.lines.extend(lines);
    // In the middle of a change, Raft may go over to the next voters, since they had every model before it began.
    let voters = best.membership.electorates.last().cloned().unwrap_or_default();
    Ok(Seed {
        snapshot: ledger.to_snapshot(),
        learners: &best.membership.nodes - &voters,
        summary: Summary {
            replicas: voters,
            from_format,
            audit_lines: audit.end(),
            nodes,
            lost: lost.clone(),
            studies,
        },
        audit,
    })
}

/// The log that has every committed entry, and the replicas that were done without.
fn best_log<'a>(reports: &[&'a Report]) -> Result<(&'a Log, &'a BTreeSet<u64>)> {
    let lost = BTreeSet::from_iter(reports.iter().flat_map(|report| &report.lost).copied());
    let logs =
        reports.iter().filter(|report| !lost.contains(&report.node)).filter_map(|it| Some((it, it.log()?)));
    let (owner, best) = logs.max_by_key(|(_, log)| log.last).context(
        "no replica's log is among these folders and reports; name them all, or restore a backup with `wardround \
         cluster restore`",
    )?;
    check_majority(&best.membership, &lost)?;
    let needed = &owner.voters() - &lost;
    let silent = &needed - &reports.iter().map(|report| report.node).collect();
    ensure!(
        silent.is_empty(),
        "every replica must take part, and these are missing: {}. Name each one's folder, or give --with the report \
         that `wardround migrate --out` makes on its machine. If a folder is gone for good, name its node with --lost",
        list(&silent)
    );
    for Report { node, lost: own, content, .. } in reports.iter().filter(|it| needed.contains(&it.node)) {
        if let Content::NoLog(reason) = content {
            bail!(
                "node {node} cannot say what it has confirmed, because {reason}. Check that this is its folder. To go \
                 on with the other replicas' logs, give every node `--lost {node}`"
            );
        }
        ensure!(
            *own == lost,
            "node {node} was told of other lost replicas; give every node `--lost {}`",
            list(&lost)
        );
    }
    if let Some(Report { node, .. }) = reports.iter().find(|report| report.milestone > Some(best.last.index))
    {
        bail!("these folders are old copies: the kit of node {node} knows of a later change of replicas");
    }
    check_election(best, reports, &needed)?;
    Ok((best, &owner.lost))
}

/// A majority entered the term of the best log's last entry, or nobody could have written it. If the reports deny that,
/// some are out of date, and the best of them may lag too.
fn check_election(best: &Log, reports: &[&Report], needed: &BTreeSet<u64>) -> Result<()> {
    let is_behind = |report: &&&Report| report.log().is_some_and(|log| log.term < best.last.term);
    let behind = needed & &reports.iter().filter(is_behind).map(|report| report.node).collect();
    ensure!(
        best.membership.electorates.iter().any(|voters| (voters - &behind).len() > voters.len() / 2),
        "the reports or folders of the nodes {} are from before the old cluster's last election, so at least one is out \
         of date. Copy the reports that were made after the cluster last ran. If a folder is an old copy, put the right \
         one back, or name its node with --lost",
        list(&behind)
    );
    Ok(())
}

fn check_majority(members: &Membership, lost: &BTreeSet<u64>) -> Result<()> {
    ensure!(
        members.electorates.iter().all(|voters| (voters - lost).len() > voters.len() / 2),
        "without the replicas {}, no majority is left, and the other logs may lack a saved version. Restore a backup \
         with `wardround cluster restore`, or let the old release recover the cluster first",
        list(lost)
    );
    Ok(())
}

fn check_one_cluster(reports: &[Report]) -> Result<()> {
    let mut seen = BTreeSet::new();
    if let Some(Report { node, .. }) = reports.iter().find(|report| !seen.insert(report.node)) {
        bail!("node {node} is named twice; give each node's folder or report once");
    }
    let mut clusters = reports.iter().filter_map(|report| Some((report.node, report.cluster.as_ref()?)));
    if let Some((one, id)) = clusters.next()
        && let Some((other, _)) = clusters.find(|(_, other)| *other != id)
    {
        bail!(
            "the folders of the nodes {one} and {other} belong to different clusters, as after a `cluster restore`; put \
             the right folder back, or leave the wrong one out and name its node with --lost"
        );
    }
    Ok(())
}

/// Fails if a study could not go on. The nodes fetch from each other any file that only some of them have.
fn summarize(alliance: &import::Alliance, files: &BTreeSet<Digest>) -> Result<BTreeMap<Name, StudySummary>> {
    let mut summaries = BTreeMap::new();
    for (index, study) in alliance.studies.iter().enumerate() {
        let (name, newest) =
            (&study.charter.body.name, study.versions.last().context("a study has no version")?);
        let is_archived = |number| number < study.archived_before && !study.kept_on_nodes.contains(&number);
        let archived =
            BTreeSet::from_iter(study.versions.iter().filter(|it| is_archived(it.number)).map(|it| it.hash));
        let is_missing = |hash: &Digest| !files.contains(hash) && !archived.contains(hash);
        // No node serves without the newest version of the last study, even if that has finished.
        let is_in_use = !study.finished || index + 1 == alliance.studies.len();
        let state = study.optimizer_state.filter(|_| !study.finished);
        let mut needed = is_in_use.then_some(newest.hash).into_iter().chain(state);
        if let Some(hash) = needed.find(is_missing) {
            bail!(
                "the study {name} needs the file {hash}, and no replica has it; copy it from a backup into a replica's \
                 folder `models`"
            );
        }
        let summary = StudySummary {
            version: newest.number,
            aborted_round: study.has_open_round.then_some(study.last_round),
            excused: study.suspects.keys().filter(|_| !study.finished).cloned().collect(),
            missing_versions: study
                .versions
                .iter()
                .filter(|it| is_missing(&it.hash))
                .map(|it| it.number)
                .collect(),
        };
        summaries.insert(name.clone(), summary);
    }
    Ok(summaries)
}

fn list(nodes: &BTreeSet<u64>) -> String {
    Vec::from_iter(nodes.iter().map(u64::to_string)).join(",")
}
