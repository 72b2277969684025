//! Pools all that sites ever sent with the secrets of every possible set of colluders, and sees what can be unmasked.
//!
//! An honest site's upload is tied to each neighbour's by a mask, unless the mask key of either is known. The sum
//! over a group with no ties to the outside is bare once all its self seeds are known. A group of one is one site's
//! update, and the protocol allows none smaller than the quorum less the colluders. The same holds for the size reports, with
//! report seeds in place of self seeds.

use std::collections::{BTreeMap, BTreeSet};

use wardround_protocol::{Committee, Dealing, Event, Holding};
use wardround_secagg::{HolderIndex, RingIndex, Secret};

use super::pool::Pool;
use super::{Finding, ensure};
use crate::env::Env;
use crate::plan::Lie;

/// The coordinator and its colluders, in one round.
struct Adversary<'a> {
    pool: &'a Pool,
    holding: &'a Holding,
    /// The colluders hold these, and can open all shares in each of their encrypted shares.
    holder_indices: BTreeSet<HolderIndex>,
    ring_indices: BTreeSet<RingIndex>,
    threshold: usize,
}

pub fn check(env: &Env) -> Finding {
    shares_are_all_there_is(env)?;
    let (least, everyone) = ((env.plan.quorum - env.plan.colluders) as usize, 1u32 << env.plan.sites);
    for (number, round) in &env.history.study.rounds {
        let (Some(committee), Some(holding)) = (&round.committee, &round.holding) else { continue };
        let pool = Pool::of(round);
        let is_opened =
            env.history.events().any(|event| matches!(event, Event::Opened { round, .. } if round == number));
        ensure!(
            is_opened || !pool.has_any(Secret::SelfSeed),
            "self seeds were released in round {number}, which the log never opened"
        );
        if holding.context.rotation.is_some() && pool.has_any(Secret::ReportSeed) {
            ensure!(is_opened, "a side's seeds were released in round {number}, which the log never opened");
            ensure!(!pool.has_any(Secret::SelfSeed), "seeds of both sides were released in round {number}");
        }
        for colluders in (0..everyone).filter(|set| set.count_ones() == env.plan.colluders) {
            let adversary = Adversary::new(colluders, &pool, committee, holding, env);
            for seed in [Secret::SelfSeed, Secret::ReportSeed] {
                for group in holding
                    .context
                    .ring
                    .indices()
                    .filter_map(|ring_index| adversary.bare_group(ring_index, seed))
                {
                    ensure!(
                        group.len() >= least,
                        "in round {number}, what lies under the {seed:?} of places {group:?} can be summed"
                    );
                }
            }
        }
    }
    Ok(())
}

/// Pooling round by round leaves nothing out only if no secret serves twice, as in a retry, and none leaves by another way.
fn shares_are_all_there_is(env: &Env) -> Finding {
    let mut first_used = BTreeMap::new();
    let elsewhere = env.other_study.iter().flat_map(|other| other.observed.rounds.values());
    let elsewhere =
        BTreeSet::from_iter(elsewhere.flat_map(|round| &round.deals).map(|it| &it.dealing.body.mask_key));
    for (number, round) in &env.history.study.rounds {
        for (site, neighbour) in &round.disclosers {
            // A cheat knows its own masks in any case.
            let neighbour =
                round.holding.as_ref().zip(*neighbour).map(|(it, at)| it.cohort.members[at].site());
            let is_disputed =
                env.plan.lie == Some(Lie::FalseEdge) && neighbour.is_some_and(|it| env.is_liar(it));
            ensure!(is_disputed, "{site} disclosed a key in round {number}");
        }
        for Dealing { site, mask_key, .. } in round.deals.iter().map(|deal| &deal.dealing.body) {
            ensure!(!elsewhere.contains(mask_key), "{site} dealt the same secrets in both studies");
            let first = *first_used.entry(mask_key).or_insert(number);
            ensure!(first == number, "{site} dealt the same secrets in rounds {first} and {number}");
        }
    }
    Ok(())
}

impl<'a> Adversary<'a> {
    /// `colluders` has a bit for each site.
    fn new(colluders: u32, pool: &'a Pool, committee: &Committee, holding: &'a Holding, env: &Env) -> Self {
        let sites = env.cast.hospitals.iter().enumerate().filter(|(number, _)| colluders >> number & 1 == 1);
        let names: Vec<_> = sites.map(|(_, hospital)| &hospital.name).collect();
        Self {
            pool,
            holding,
            holder_indices: names.iter().filter_map(|name| committee.holder_index_of(name)).collect(),
            ring_indices: holding
                .cohort
                .members
                .indices_where(|member| names.contains(&member.site()))
                .collect(),
            threshold: (committee.holders.len() + env.plan.colluders as usize) / 2 + 1,
        }
    }

    fn knows(&self, ring_index: RingIndex, secret: Secret) -> bool {
        self.ring_indices.contains(&ring_index)
            || self.pool.holder_indices(ring_index, secret).union(&self.holder_indices).count()
                >= self.threshold
    }

    /// The honest sites that are tied to this one, if every mask can be taken off their sum where `seed` masks it.
    fn bare_group(&self, first: RingIndex, seed: Secret) -> Option<BTreeSet<RingIndex>> {
        let (mut group, mut unvisited) = (BTreeSet::from([first]), vec![first]);
        while let Some(ring_index) = unvisited.pop() {
            if self.ring_indices.contains(&ring_index) || !self.knows(ring_index, seed) {
                return None;
            }
            let is_tied = |&other: &RingIndex| {
                !self.knows(ring_index, Secret::MaskKey) && !self.knows(other, Secret::MaskKey)
            };
            let tied = self.holding.context.ring.neighbours(ring_index).filter(is_tied);
            unvisited.extend(tied.filter(|&other| group.insert(other)));
        }
        Some(group)
    }
}
