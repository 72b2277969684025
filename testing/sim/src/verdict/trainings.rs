//! Follows each call of a trainer through the attempts at its version, to the round in which it was last of use.

use std::collections::BTreeMap;

use wardround_identity::Name;

use crate::record::{Entry, Fact};

/// In the order in which they began.
pub struct Trainings<'a>(Vec<Training<'a>>);

pub struct Training<'a> {
    pub site: &'a Name,
    pub base_version: u64,
    /// The last round that could have counted it.
    pub last_round: u64,
    /// How long it took, if it finished. A sleep that ends late on a busy machine has trained no longer than drawn.
    pub seconds: Option<f64>,
    pub fate: Fate,
    began_us: u64,
    drawn_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its site had it, or was still at work on it, when the last attempt at its version ended.
    Kept,
    /// Its site lost it in a restart.
    Restarted,
    /// Its site trained on that version again without a restart, or a further attempt invited other sites in its place.
    Repeated,
}

/// An attempt, with how long each invited site's whole training would take.
struct Attempt<'a> {
    version: u64,
    drawn_s: BTreeMap<&'a Name, f64>,
}

impl<'a> Trainings<'a> {
    pub fn of(record: &'a [Entry]) -> Self {
        let attempts = attempts(record);
        // For each site, the index of its newest training, and the round in which it first restarted after that began.
        let (mut all, mut newest) = (Vec::<Training>::new(), BTreeMap::<&Name, (usize, Option<u64>)>::new());
        for Entry { at_us, fact } in record {
            match fact {
                Fact::BeganTraining { site, round, version } => {
                    if let Some((earlier, restarted_in)) = newest.insert(site, (all.len(), None))
                        && all[earlier].base_version == *version
                    {
                        let earlier = &mut all[earlier];
                        earlier.fate = if restarted_in.is_some() { Fate::Restarted } else { Fate::Repeated };
                        earlier.follow(&attempts, restarted_in.unwrap_or(round - 1));
                    }
                    let drawn_s = attempts.get(round).and_then(|it| it.drawn_s.get(site).copied());
                    all.push(Training {
                        site,
                        base_version: *version,
                        last_round: *round,
                        seconds: None,
                        fate: Fate::Kept,
                        began_us: *at_us,
                        drawn_s: drawn_s.unwrap_or(f64::INFINITY),
                    });
                }
                Fact::Trained { site, .. } => {
                    let Some(training) = newest.get(site).map(|(index, _)| &mut all[*index]) else {
                        continue;
                    };
                    training.seconds = Some(training.drawn_s.min((at_us - training.began_us) as f64 / 1e6));
                }
                Fact::Struck { site, round, blow, .. } if blow.starts_with("reboot") => {
                    newest.entry(site).and_modify(|(_, restarted_in)| _ = restarted_in.get_or_insert(*round));
                }
                _ => {}
            }
        }
        for training in all.iter_mut().filter(|it| it.fate == Fate::Kept) {
            training.follow(&attempts, u64::MAX);
            let next = attempts.range(training.last_round + 1..).next();
            if next.is_some_and(|(_, next)| next.version == training.base_version + 1) {
                training.fate = Fate::Repeated;
            }
        }
        Self(all)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Training<'a>> {
        self.0.iter()
    }

    /// By round and site, how long the finished training took that the site had when that round ended.
    pub fn seconds(&self) -> BTreeMap<(u64, &'a Name), f64> {
        self.0.iter().filter_map(|it| Some(((it.last_round, it.site), it.seconds?))).collect()
    }
}

impl Training<'_> {
    /// Moves `last_round` on to the last attempt at its version that invited its site, up to the round `until`.
    fn follow(&mut self, attempts: &BTreeMap<u64, Attempt>, until: u64) {
        let later = attempts.range(self.last_round..);
        let later = later.take_while(|(round, it)| **round <= until && it.version == self.base_version + 1);
        let last = later.filter(|(_, it)| it.drawn_s.contains_key(self.site)).last();
        self.last_round = last.map_or(self.last_round, |(round, _)| *round);
    }
}

fn attempts(record: &[Entry]) -> BTreeMap<u64, Attempt<'_>> {
    let attempts = record.iter().filter_map(|entry| {
        let Fact::Attempt { round, version, training_s, .. } = &entry.fact else { return None };
        let drawn_s = training_s.iter().map(|(site, seconds)| (site, *seconds)).collect();
        Some((*round, Attempt { version: *version, drawn_s }))
    });
    attempts.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::site_name;

    fn attempt(round: u64, version: u64, sites: &[usize]) -> Fact {
        let training_s = sites.iter().map(|&site| (site_name(site), 1.0)).collect();
        Fact::Attempt { round, version, attempt: 0, ideal_s: 0.0, training_s, dropouts: Vec::new() }
    }

    fn began(site: usize, round: u64) -> Fact {
        Fact::BeganTraining { site: site_name(site), round, version: 0 }
    }

    fn finished(site: usize, round: u64) -> Fact {
        Fact::Trained { site: site_name(site), round }
    }

    fn reboot(site: usize, round: u64) -> Fact {
        Fact::Struck { site: site_name(site), round, event: String::new(), blow: "reboot".into() }
    }

    fn fates(facts: impl IntoIterator<Item = Fact>) -> Vec<(Fate, u64)> {
        let record = Vec::from_iter(facts.into_iter().map(|fact| Entry { at_us: 0, fact }));
        Trainings::of(&record).iter().map(|it| (it.fate, it.last_round)).collect()
    }

    #[test]
    fn a_training_that_was_under_way_is_repeated_and_a_restarted_sites_own_is_told_apart() {
        let first = [attempt(1, 1, &[0, 1]), began(0, 1), began(1, 1), finished(0, 1), reboot(0, 1)];
        let second = [attempt(2, 1, &[0, 1]), began(0, 2), began(1, 2)];
        let expected = [(Fate::Restarted, 1), (Fate::Repeated, 1), (Fate::Kept, 2), (Fate::Kept, 2)];
        assert_eq!(fates(first.into_iter().chain(second)), expected);
    }

    #[test]
    fn a_training_goes_on_through_further_attempts_unless_those_invite_other_sites() {
        let first = [attempt(1, 1, &[0, 1]), began(0, 1), began(1, 1), finished(1, 1)];
        let later = [attempt(2, 1, &[0, 2]), began(2, 2), finished(0, 1), attempt(3, 2, &[0, 1, 2])];
        let expected = [(Fate::Kept, 2), (Fate::Repeated, 1), (Fate::Kept, 2)];
        assert_eq!(fates(first.into_iter().chain(later)), expected);
    }
}
