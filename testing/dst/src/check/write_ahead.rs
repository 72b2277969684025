//! What a site may do only once in a round, however often it reboots.

use std::collections::{BTreeMap, BTreeSet};

use wardround_secagg::{ListIndex, RingIndex, Secret};

use super::pool::Pool;
use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    for (number, round) in &env.history.study.rounds {
        let mut masked = BTreeSet::new();
        for site in round.updates.values().map(|update| &update.upload.site) {
            ensure!(masked.insert(site), "{site} masked two updates alike in round {number}");
        }
        let mut confirmed = BTreeMap::new();
        for (site, set) in &round.confirmations {
            ensure!(
                *confirmed.entry(site).or_insert(set) == set,
                "{site} confirmed two sets in round {number}"
            );
        }
        let pool = Pool::of(round);
        for dealer in RingIndex::all().take(env.plan.sites) {
            let seeds = &pool.holder_indices(dealer, Secret::SelfSeed)
                | &pool.holder_indices(dealer, Secret::ReportSeed);
            let both = &seeds & &pool.holder_indices(dealer, Secret::MaskKey);
            ensure!(
                both.is_empty(),
                "holder indices {both:?} gave a seed and the mask key of dealer {dealer} in round {number}"
            );
        }
    }
    Ok(())
}
