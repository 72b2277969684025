//! The retry rule, over every set that was opened, or for which any holder released a share of a self seed.
//!
//! Some combination of the sets weighs only two sites exactly if hiding those two lowers the sets' rank.

use wardround_protocol::Event;

use super::pool::Pool;
use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    opened_on_newest_model(env).map(drop)
}

/// Whether no quorum of the sites in good standing could be opened, even if all were online. It tries every set.
///
/// The last opened set can always be opened again, so this takes a site of it that was revoked or whose membership
/// has ended. Going on would expose that site, so the study rightly waits for the root's waiver.
pub fn allows_no_set(env: &Env) -> bool {
    let opened = opened_on_newest_model(env).unwrap_or_default();
    let roster = env.log.ledger.roster();
    let stands = |site: usize| roster.standing(&env.cast.hospitals[site].name, env.true_time()).is_ok();
    let sites = 0..env.plan.sites;
    let sets = (0..1_i64 << sites.end).map(|bits| Vec::from_iter(sites.clone().map(|site| bits >> site & 1)));
    let mut quorums = sets.filter(|set| {
        set.iter().sum::<i64>() >= env.plan.quorum.into()
            && sites.clone().all(|site| set[site] == 0 || stands(site))
    });
    !opened.is_empty() && quorums.all(|set| isolated_pair(&[&opened[..], &[set]].concat()).is_some())
}

/// Checks the rule on the way. A set that the log calls opened binds later retries even if nothing was released.
fn opened_on_newest_model(env: &Env) -> Result<Vec<Vec<i64>>, String> {
    let mut opened: Vec<Vec<i64>> = Vec::new();
    let is_open = |round: &u64| {
        Pool::of(&env.history.rounds[round]).has_self_seeds()
            || env.history.events().any(|event| *event == Event::Opened { round: *round })
    };
    for event in env.history.events() {
        match event {
            Event::Saved { .. } => opened.clear(),
            Event::Sealed { round, sites } if is_open(round) => {
                let hospitals = env.cast.hospitals.iter();
                opened.push(hospitals.map(|hospital| sites.contains(&hospital.name).into()).collect());
                let pair = isolated_pair(&opened);
                ensure!(pair.is_none(), "round {round} and those before it isolate sites among {pair:?}");
            }
            _ => {}
        }
    }
    Ok(opened)
}

/// Each set has a 1 or a 0 for each site.
fn isolated_pair(sets: &[Vec<i64>]) -> Option<[usize; 2]> {
    let sites = sets[0].len();
    let mut pairs = (0..sites).flat_map(|second| (0..second).map(move |first| [first, second]));
    pairs.find(|pair| rank(sets, (0..sites).filter(|site| !pair.contains(site))) < rank(sets, 0..sites))
}

/// By fraction-free elimination, in which every division is exact.
fn rank(sets: &[Vec<i64>], columns: impl Iterator<Item = usize>) -> usize {
    let (mut rows, mut divisor) = (sets.to_vec(), 1);
    for column in columns {
        let Some(index) = rows.iter().position(|row| row[column] != 0) else { continue };
        let pivot = rows.swap_remove(index);
        for row in &mut rows {
            let factor = row[column];
            row.iter_mut()
                .zip(&pivot)
                .for_each(|(cell, above)| *cell = (*cell * pivot[column] - factor * above) / divisor);
        }
        divisor = pivot[column];
    }
    sets.len() - rows.len()
}

#[cfg(test)]
mod tests {
    use super::isolated_pair;

    #[test]
    fn sets_that_differ_by_one_or_two_sites_isolate_them() {
        assert_eq!(isolated_pair(&[vec![1, 1, 1, 0], vec![1, 1, 1, 1]]), Some([0, 3]));
        assert_eq!(isolated_pair(&[vec![1, 1, 1, 0], vec![1, 1, 0, 1]]), Some([2, 3]));
    }

    #[test]
    fn three_sets_can_isolate_a_site_that_no_two_do() {
        let sets = [vec![1, 1, 1, 0, 0, 0, 0], vec![0, 0, 0, 1, 1, 1, 0], vec![1, 1, 1, 1, 1, 1, 1]];
        assert_eq!([&sets[..2], &sets[1..]].map(isolated_pair), [None, None]);
        assert_eq!(isolated_pair(&sets), Some([0, 6]));
    }

    #[test]
    fn the_same_set_again_isolates_nobody() {
        assert_eq!(isolated_pair(&[vec![1, 1, 1, 0], vec![1, 1, 1, 0]]), None);
    }
}
