//! Accepted means kept: the failure of a minority of nodes voids nothing, and costs no site a second upload or training.
//! Once a round is sealed, its updates outlast the crash of all nodes too.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::{Fact, Reply, Request};
use crate::rounds::{self, Rounds};

pub fn check(run: &Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    outlasts_a_minority(run, &rounds, found);
    sealed_is_stored(run, &rounds, found);
    sent_once(run, &rounds, found);
    trained_once(run, found);
}

/// Nodes that fail one after another add up, since one that comes back has lost what it held in memory.
///
/// A batch is also voided to leave a site out. If that is for its team's sake, the batch must hold no site of a whole team,
/// unless a node has failed, which may have lost a parked upload, or a mate was shut out after its acceptance.
fn outlasts_a_minority(run: &Run, rounds: &Rounds, found: &mut Findings) {
    let (mut shut_out, mut of_broken_teams) = (BTreeSet::new(), BTreeSet::new());
    for line in &run.log.lines {
        let (round, sites) = match &line.event {
            Event::LeftOut { round, sites } => {
                let Some(its_round) = rounds.get(round) else { continue };
                let all_shut_out = its_round.shut_out(&run.log, line.seq);
                let named = sites.iter().map(|site| (round, site));
                let mates = Vec::from_iter(all_shut_out.iter().flat_map(|it| run.log.mates_of(it, line.seq)));
                let has_no_place =
                    |site: &String| all_shut_out.contains(site.as_str()) || mates.contains(&site);
                shut_out.extend(named.clone().filter(|(_, site)| has_no_place(site)));
                let standing = BTreeSet::from_iter(its_round.standing(line.seq).map(|upload| &upload.site));
                if sites.iter().any(|site| !standing.contains(site) || all_shut_out.contains(site.as_str())) {
                    of_broken_teams.extend(named);
                }
                continue;
            }
            Event::Voided { round, sites } if sites.iter().any(|site| shut_out.contains(&(round, site))) => {
                continue;
            }
            Event::Voided { round, sites } => (round, sites.as_slice()),
            Event::Aborted { round, reason } if reason == "batch_lost" => (round, [].as_slice()),
            _ => continue,
        };
        let formed = rounds[round].cohort.and_then(|(seq, _)| run.log.lines.get(seq)).unwrap_or(line);
        let failed = run.faults.nodes_hit(formed.proposed_us()..line.proposed_us().saturating_add(1000));
        let broken = sites.iter().filter(|site| of_broken_teams.contains(&(round, *site))).count();
        if broken > 0 && (broken == sites.len() || !failed.is_empty()) {
            continue;
        }
        require!(
            found,
            "kept.outlasts_minority",
            failed.len() as u64 > run.alliance.replicas.saturating_sub(1) / 2,
            "round {round} lost accepted updates at line {}, though only nodes {failed:?} had failed",
            line.seq
        );
    }
}

/// A sealed round's batches are on a majority's disks, so no crash that leaves those disks can lose the round.
fn sealed_is_stored(run: &Run, rounds: &Rounds, found: &mut Findings) {
    for line in &run.log.lines {
        let Event::Aborted { round, reason } = &line.event else { continue };
        let formed = rounds[round].cohort.and_then(|(seq, _)| run.log.lines.get(seq)).unwrap_or(line);
        let lost = run.faults.disks_unavailable(formed.proposed_us()..line.proposed_us());
        require!(
            found,
            "kept.sealed_is_stored",
            reason != "batch_lost" || lost.len() as u64 > run.alliance.replicas.saturating_sub(1) / 2,
            "round {round} lost a sealed batch, though only the disks of nodes {lost:?} were lost"
        );
    }
}

fn sent_once(run: &Run, rounds: &Rounds, found: &mut Findings) {
    let mut told = BTreeMap::new();
    for (at_us, exchange, upload) in run.honest_uploads() {
        let (site, number) = (&upload.site, upload.round);
        let has_body = matches!(exchange.request, Request::Upload { .. }) && exchange.up_bytes > 0;
        if let Some(&(told_us, seq)) = told.get(upload).filter(|(at, _)| has_body && *at < exchange.sent_us) {
            require!(
                found,
                "kept.sent_once",
                rounds.get(&number).is_some_and(|round| round.was_voided(site, seq..usize::MAX))
                    || run.rebooted(site, told_us..exchange.sent_us),
                "{site} sent its upload for round {number} again after it was accepted"
            );
        }
        if let Reply::Accepted { receipt } = &exchange.reply {
            told.insert(upload, (at_us, receipt.seq()));
        }
    }
}

fn trained_once(run: &Run, found: &mut Findings) {
    let mut trained = BTreeMap::new();
    for entry in &run.record {
        if let Fact::Trained { site, round } = &entry.fact
            && let Some(earlier_us) = trained.insert((site, round), entry.at_us)
        {
            let rebooted = run.rebooted(site, earlier_us..entry.at_us);
            require!(found, "kept.trained_once", rebooted, "{site} trained twice in round {round}");
        }
    }
}
