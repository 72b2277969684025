//! No opened sum is nearly one site's update.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::Request;

pub fn check(run: &Run, found: &mut Findings) {
    let (mut accepted, mut accepts_any) = (BTreeMap::new(), false);
    let mut sealed: &[String] = &[];
    for line in &run.log.lines {
        match &line.event {
            Event::StudyStarted { charter, .. } => {
                accepts_any = charter.body.accepted_risks.iter().any(|risk| risk == "dominant_site");
            }
            Event::Accepted(acceptance) => _ = accepted.insert(&acceptance.upload.site, acceptance.weight),
            Event::Sealed { sites, .. } => sealed = sites,
            Event::Opened { round } => {
                let weights = sealed.iter().filter_map(|site| accepted.get(site).copied());
                require!(
                    found,
                    "weights.hide_each_site",
                    accepts_any || !is_lopsided(weights.collect()),
                    "one site outweighs the rest in round {round}"
                );
            }
            _ => {}
        }
    }
}

/// The round, the site and the weight of every deal that was sent.
pub fn declared(run: &Run) -> BTreeSet<(u64, &str, u64)> {
    let deals = run.sent().filter_map(|(_, party, request)| match request {
        Request::Deal { round, weight } => Some((*round, party, *weight)),
        _ => None,
    });
    deals.collect()
}

/// Whether the heaviest of these weights has nine tenths of all but the second heaviest.
fn is_lopsided(mut weights: Vec<u64>) -> bool {
    weights.sort_unstable();
    let [others @ .., _, heaviest] = &weights[..] else { return true };
    *heaviest >= 9 * others.iter().sum::<u64>()
}
