//! Nobody is counted twice, or dropped without a line that says so.

use std::collections::BTreeSet;

use wardround_protocol::{AllianceEvent, Event, Upload};

use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    log_adds_up(env)?;
    receipts_name_their_lines(env)
}

fn log_adds_up(env: &Env) -> Finding {
    let (mut open, mut accepted, mut revoked) = (None, BTreeSet::new(), BTreeSet::new());
    for event in env.history.events() {
        match event {
            Event::Alliance(AllianceEvent::Revoked { site, .. }) => _ = revoked.insert(site),
            Event::Invited { round, .. } => {
                ensure!(open.replace(round).is_none(), "round {round} began before the last had ended");
            }
            Event::Accepted { round, site, .. } => {
                ensure!(open == Some(round), "{site} was accepted outside round {round}");
                ensure!(!revoked.contains(site), "{site} was accepted after its revocation");
                ensure!(accepted.insert(site), "{site} was accepted twice in round {round}");
            }
            Event::Voided { round, sites } => {
                ensure!(
                    sites.iter().all(|site| accepted.remove(site)),
                    "round {round} voided the unaccepted"
                );
            }
            Event::Saved { round, sites, .. } | Event::Scored { round, sites, .. } => {
                ensure!(
                    sites.iter().eq(accepted.iter().copied()),
                    "round {round} counted {sites:?} of {accepted:?}"
                );
                ensure!(sites.len() >= env.plan.quorum as usize, "round {round} was saved below the quorum");
                (open, accepted) = Default::default();
            }
            Event::Measured { .. } | Event::Aborted { .. } => (open, accepted) = Default::default(),
            _ => {}
        }
    }
    Ok(())
}

fn receipts_name_their_lines(env: &Env) -> Finding {
    for (Upload { round, site, hash, .. }, seq) in &env.history.study.receipts {
        let is_logged = matches!(env.history.event(*seq),
            Some(Event::Accepted { round: r, site: s, hash: h, .. }) if (r, s, h) == (round, site, hash));
        ensure!(is_logged, "{site} was told that line {seq} accepts it in round {round}");
    }
    Ok(())
}
