//! The retry rule, over every set that was opened, or for which any holder released a share of a self seed.
//!
//! Some combination of the sets weighs only two sites exactly if hiding those two lowers the sets' rank.

use wardround_identity::Name;
use wardround_protocol::Event;

use super::pool::Pool;
use super::{Finding, ensure};
use crate::env::Env;

/// A set that the log calls opened binds later retries even if nothing was released.
pub fn check(env: &Env) -> Finding {
    let mut exempt = Vec::new();
    let mut opened: Vec<&Vec<Name>> = Vec::new();
    for event in env.history.events() {
        match event {
            Event::Saved { .. } => (opened, exempt) = Default::default(),
            // `audit verify` checks that the deadline had passed.
            Event::RetryDeadlinePassed { sites } => {
                exempt.extend(sites);
                let last = opened.last().ok_or("the deadline exempted sites though no sum was opened")?;
                exempts_few_enough(sites, last, &exempt, env)?;
            }
            Event::RetryDeadlineRestarted => exempt.clear(),
            Event::Sealed { round, sites } if is_open(*round, env) => {
                opened.push(sites);
                let pair = newly_isolated_pair(&rows(&opened, &exempt, env));
                ensure!(pair.is_none(), "round {round} and those before it isolate sites among {pair:?}");
            }
            _ => {}
        }
    }
    Ok(())
}

/// What the opened sums isolate when nobody is exempt. If [`check`] passes, it is the price of the retry's deadline.
pub fn exposure(env: &Env) -> Option<String> {
    let mut opened = Vec::new();
    for event in env.history.events() {
        match event {
            Event::Saved { .. } => opened.clear(),
            Event::Sealed { round, sites } if is_open(*round, env) => {
                opened.push(sites);
                let sets = rows(&opened, &[], env);
                let alone = (0..env.plan.sites).find(|&site| revealed(&sets, &[site]) > 0);
                let pair =
                    newly_isolated_pair(&sets).map(|[a, b]| format!("the sum of site-{a} and site-{b}"));
                if let Some(exposed) = alone.map(|site| format!("the update of site-{site}")).or(pair) {
                    return Some(format!("round {round} and those before it expose {exposed}"));
                }
            }
            _ => {}
        }
    }
    None
}

fn is_open(round: u64, env: &Env) -> bool {
    Pool::of(&env.history.study.rounds[&round]).has_self_seeds()
        || env.history.events().any(|event| *event == Event::Opened { round })
}

/// A row for each set, with a 1 for each of its sites that is not exempt.
fn rows(sets: &[&Vec<Name>], exempt: &[&Name], env: &Env) -> Vec<Vec<i64>> {
    let names = || env.cast.hospitals.iter().map(|hospital| &hospital.name);
    let row =
        |set: &&Vec<_>| names().map(|site| (set.contains(site) && !exempt.contains(&site)).into()).collect();
    sets.iter().map(row).collect()
}

/// The deadline may exempt only the absent sites of the `last` opened set, and the stand-ins that the quorum then lacks.
/// It applies only while a quorum is online, which limits how many can be absent.
fn exempts_few_enough(named: &[Name], last: &[Name], exempt: &[&Name], env: &Env) -> Finding {
    let (absent, stand_ins): (Vec<_>, Vec<_>) = named.iter().partition(|site| last.contains(site));
    let (staying, quorum) =
        (last.iter().filter(|site| !exempt.contains(site)).count(), env.plan.quorum as usize);
    ensure!(
        absent.len() + quorum <= env.plan.sites && stand_ins.len() <= quorum.saturating_sub(staying),
        "the deadline exempted {named:?}, which is more than a retry of {last:?} can need"
    );
    Ok(())
}

/// A pair of which the last set reveals more than the earlier sets did. Each set has a 1 or a 0 for each site.
///
/// The earlier sets can isolate a pair by themselves, both while a site is exempt and after its exemption has ended.
fn newly_isolated_pair(sets: &[Vec<i64>]) -> Option<[usize; 2]> {
    let (sites, known) = (sets[0].len(), sets.len() - 1);
    let mut pairs = (0..sites).flat_map(|second| (0..second).map(move |first| [first, second]));
    pairs.find(|pair| revealed(sets, pair) > revealed(&sets[..known], pair))
}

/// How many independent combinations of the sets weigh only these sites.
fn revealed(sets: &[Vec<i64>], among: &[usize]) -> usize {
    let sites = 0..sets.first().map_or(0, Vec::len);
    rank(sets, sites.clone()) - rank(sets, sites.filter(|site| !among.contains(site)))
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
    use super::newly_isolated_pair as isolated_pair;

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

    #[test]
    fn a_site_that_was_isolated_while_exempt_excuses_no_other() {
        let after_the_exemption = |set| isolated_pair(&[vec![1, 1, 1, 1, 1], vec![0, 1, 1, 1, 1], set]);
        assert_eq!(after_the_exemption(vec![0, 1, 1, 1, 1]), None);
        assert_eq!(after_the_exemption(vec![0, 1, 1, 1, 0]), Some([0, 4]));
    }
}
