//! Works out the training kept: the share of the training that sites could have done which ended up in a saved version.

use std::collections::BTreeMap;
use std::iter::Sum;

use super::timeline::Saved;
use super::trainings::Trainings;
use crate::record::{Entry, Fact};
use crate::world::{World, site_index};

/// What each site could have trained in each saved round, and what was kept of that.
pub struct Training(Vec<Row>);

/// One site in one saved round.
struct Row {
    round: u64,
    region: Option<String>,
    seconds: Seconds,
}

#[derive(Clone, Copy, Default)]
struct Seconds {
    kept: f64,
    possible: f64,
}

impl Training {
    /// Empty unless the trainers can stop early.
    pub fn of(world: &World, record: &[Entry], trainings: &Trainings, saved: &[Saved]) -> Self {
        let (trained_s, mut rows) = (trainings.seconds(), Vec::new());
        for entry in record.iter().filter(|_| world.scenario.training.interruptible) {
            let Fact::Attempt { round, training_s, dropouts, .. } = &entry.fact else { continue };
            let Some(saved) = saved.iter().find(|saved| saved.round == *round) else { continue };
            for (site, drawn_s) in training_s {
                let is_counted = saved.sites.contains(site);
                if !is_counted && dropouts.contains(site) {
                    continue;
                }
                let possible = drawn_s.min(world.scenario.declared.median_training_s);
                let trained = trained_s.get(&(*round, site)).filter(|_| is_counted);
                // A sleep that ends late on a busy machine has done no more training.
                let kept = trained.map_or(0.0, |trained| trained.min(possible));
                let region = site_index(site).and_then(|site| world.region(site));
                let region = region.map(|region| region.name.clone());
                rows.push(Row { round: *round, region, seconds: Seconds { kept, possible } });
            }
        }
        Self(rows)
    }

    /// Over the whole run, or in one round.
    pub fn kept(&self, round: Option<u64>) -> Option<f64> {
        self.rows(round).map(|row| row.seconds).sum::<Seconds>().share()
    }

    /// Like [`Self::kept`], for each region.
    pub fn kept_by_region(&self, round: Option<u64>) -> BTreeMap<String, f64> {
        let mut regions = BTreeMap::<&String, Vec<Seconds>>::new();
        for row in self.rows(round) {
            row.region.iter().for_each(|region| regions.entry(region).or_default().push(row.seconds));
        }
        let share = |(region, seconds): (&String, Vec<Seconds>)| {
            Some((region.clone(), seconds.into_iter().sum::<Seconds>().share()?))
        };
        regions.into_iter().filter_map(share).collect()
    }

    fn rows(&self, round: Option<u64>) -> impl Iterator<Item = &Row> {
        self.0.iter().filter(move |row| round.is_none_or(|round| row.round == round))
    }
}

impl Seconds {
    fn share(self) -> Option<f64> {
        (self.possible > 0.0).then(|| self.kept / self.possible)
    }
}

impl Sum for Seconds {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self { kept: a.kept + b.kept, possible: a.possible + b.possible })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::scenario;
    use crate::world::site_name;

    #[test]
    fn a_site_that_is_left_out_loses_its_training_and_one_that_drops_had_none_to_lose() {
        let more = "[declared]\nmedian_training_s = 10\n[training]\nmedian_s = 10\ninterruptible = true";
        let world = World::new(scenario(more));
        // Site 0 finishes early, 1 is stopped after 7 s, 2 is left out, and 3 drops.
        let training_s = (0..).map(site_name).zip([4.0, 50.0, 6.0, 9.0]).collect();
        let dropouts = vec![site_name(3)];
        let attempt = Fact::Attempt { round: 1, version: 1, attempt: 0, ideal_s: 0.0, training_s, dropouts };
        let mut record = vec![Entry { at_us: 0, fact: attempt }];
        for (site, seconds) in (0..).map(site_name).zip([4, 7, 6, 9]) {
            record.push(Entry {
                at_us: 0,
                fact: Fact::BeganTraining { site: site.clone(), round: 1, version: 0 },
            });
            record.push(Entry { at_us: seconds * 1_000_000, fact: Fact::Trained { site, round: 1 } });
        }
        let saved = Saved { round: 1, sites: vec![site_name(0), site_name(1)], ..Saved::default() };
        let training = Training::of(&world, &record, &Trainings::of(&record), &[saved]);
        assert_eq!(training.kept(None), Some((4.0 + 7.0) / (4.0 + 10.0 + 6.0)));
        assert_eq!(training.kept(Some(2)), None);
    }
}
