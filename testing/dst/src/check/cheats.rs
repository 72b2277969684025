//! A site that cheats in its upload gets no step saved, and costs the study at most two rounds.

use std::collections::BTreeSet;

use wardround_protocol::{AbortReason, AllianceEvent, Event, Refusal};

use super::{Finding, ensure};
use crate::env::Env;
use crate::plan::Lie;

const MOST_LOST_ROUNDS: usize = 2;

pub fn check(env: &Env) -> Finding {
    let Some(lie) = env.plan.lie.filter(|lie| lie.is_in_uploads()) else { return Ok(()) };
    let (mut sealed, mut lost) = (BTreeSet::new(), BTreeSet::new());
    let (mut was_refused, mut is_convicted, mut is_revoked) = (false, false, false);
    for event in env.history.events() {
        match event {
            Event::Accepted { round, site, .. } if env.is_liar(site) => {
                ensure!(lie != Lie::FalseProof, "round {round} accepted a false proof");
            }
            Event::Sealed { round, sites } if sites.iter().any(|site| env.is_liar(site)) => {
                sealed.insert(round);
            }
            Event::Opened { round, .. } if sealed.contains(round) => {
                ensure!(lie != Lie::FalseReport, "round {round} was opened on a false size report");
            }
            Event::Saved { round, version, .. } => {
                ensure!(!sealed.contains(round), "version {version} has the upload of a cheat ({lie:?})");
            }
            Event::Aborted { round, reason: AbortReason::Garbage } => _ = lost.insert(round),
            Event::Alliance(AllianceEvent::Revoked { site, .. }) => is_revoked |= env.is_liar(site),
            // A key that was revoked while its proof was verified is shut out already.
            Event::Refused { reason: Refusal::FalseProof, .. } => was_refused |= !is_revoked,
            Event::Convicted { site, .. } => is_convicted |= env.is_liar(site),
            _ => {}
        }
    }
    ensure!(lost.len() <= MOST_LOST_ROUNDS, "a cheat ({lie:?}) has spoiled the rounds {lost:?}");
    ensure!(is_convicted || !was_refused, "a false proof was refused, and its site was not convicted");
    Ok(())
}
