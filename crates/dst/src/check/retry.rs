//! The retry rule, over every set for which any holder released anything.
//!
//! Some combination of the sets weighs only two sites exactly if hiding those two lowers the sets' rank.

use wardround_protocol::Event;

use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    let mut opened: Vec<Vec<i64>> = Vec::new();
    for event in env.history.events() {
        match event {
            Event::Saved { .. } | Event::RetryAllowed { .. } => opened.clear(),
            Event::Sealed { round, sites } if !env.history.rounds[round].releases.is_empty() => {
                let hospitals = env.cast.hospitals.iter();
                opened
                    .push(hospitals.map(|hospital| sites.contains(&hospital.identity.name).into()).collect());
                let pair = isolated_pair(&opened);
                ensure!(pair.is_none(), "round {round} and those before it isolate sites among {pair:?}");
            }
            _ => {}
        }
    }
    Ok(())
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
