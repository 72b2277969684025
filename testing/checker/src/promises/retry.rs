//! No retry lets the sums opened on one model be combined so as to isolate one or two sites, unless the root's waiver
//! names them. And no step that is repeated after a restore shows only how the sites' records have changed.
//!
//! The algebra is modulo a prime of 61 bits. It differs from the rationals only if that prime divides a determinant
//! of zeros and ones, which takes more than thirty sets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::terms::{WeightedSum, dominant_site};
use super::weights::cap_called_for;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::{Run, eras, rounds};

const PRIME: u128 = (1 << 61) - 1;

/// The non-zero coordinates, by site.
type Vector<'a> = BTreeMap<&'a str, u128>;

/// The combinations of some sets, in reduced echelon form: each row under its pivot.
#[derive(Clone, Default)]
struct Span<'a>(BTreeMap<&'a str, Vector<'a>>);

/// The sums on the models of one [era](crate::eras).
#[derive(Default)]
struct Era<'a> {
    opened: Vec<&'a [String]>,
    /// How many of them had been opened when a version was last saved.
    outdated: usize,
    waived: BTreeSet<&'a str>,
}

/// A study that waits after aborted sums on one model, as the simulator's root sees it.
#[derive(Default)]
pub struct Retry {
    pub opened: Vec<Vec<String>>,
    pub waived: Vec<String>,
    /// The sites that could be counted now.
    pub usable: Vec<String>,
    /// What each site counts for, as far as the log shows.
    pub weights: BTreeMap<String, u64>,
}

/// The most sets that are tried. A study with more has sites to spare.
const MOST_SETS: usize = 20_000;

impl Retry {
    /// Whether there are sets of usable sites with these sizes, and every one of them would isolate somebody or be
    /// too unequal to be opened.
    pub fn needs_a_waiver(&self, sizes: RangeInclusive<usize>) -> bool {
        let opened = self.opened.iter().map(Vec::as_slice).collect();
        let era = Era { opened, outdated: 0, waived: self.waived.iter().map(String::as_str).collect() };
        // Each entry is a set, and the index from which more of its sites may be left out.
        let (mut sets, mut tried) = (vec![(self.usable.clone(), 0)], 0);
        for _ in 0..MOST_SETS {
            let Some((set, first)) = sets.pop() else { return tried > 0 };
            if sizes.contains(&set.len()) {
                tried += 1;
                if era.isolated_by(&set).is_none()
                    && !self.differs_lopsidedly(&set)
                    && !self.is_lopsided(&set)
                {
                    return false;
                }
            }
            for index in (first..set.len()).filter(|_| set.len() > *sizes.start()) {
                sets.push(([&set[..index], &set[index + 1..]].concat(), index));
            }
        }
        false
    }

    fn is_lopsided(&self, set: &[String]) -> bool {
        let weights: Option<_> = set.iter().map(|site| self.weights.get(site).copied()).collect();
        weights.and_then(cap_called_for).is_some()
    }

    /// Whether one site outweighs the others in some combination of this set with the opened ones.
    fn differs_lopsidedly(&self, set: &[String]) -> bool {
        let weigh = |set: &[String]| {
            let weights = set
                .iter()
                .map(|site| self.weights.get_key_value(site).map(|(site, &it)| (site.as_str(), it)));
            Some(WeightedSum { weights: weights.collect::<Option<_>>()?, idle: 0 })
        };
        let opened: Option<Vec<_>> = self.opened.iter().map(|set| weigh(set)).collect();
        let waived = self.waived.iter().map(String::as_str).collect();
        opened.zip(weigh(set)).is_some_and(|(opened, new)| dominant_site(&opened, &new, &waived).is_some())
    }
}

pub fn check<'a>(run: &'a Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    let mut eras: BTreeMap<u64, Era<'a>> = BTreeMap::new();
    for (line, era, next_era) in eras::of(&run.log) {
        match &line.event {
            Event::RetryAllowed { waiver } => {
                for (_, era) in eras.range_mut(era..).filter(|(_, era)| !era.opened.is_empty()) {
                    era.waived.extend(waiver.body.sites.iter().map(String::as_str));
                    // A waiver that names nothing lets the same sites repeat their steps.
                    if waiver.body.sites.is_empty() && waiver.body.after_backup.is_none() {
                        era.outdated = 0;
                    }
                }
            }
            Event::Saved(_) if next_era != era => {
                let ended = eras.entry(era).or_default();
                (ended.outdated, ended.waived) = (ended.opened.len(), BTreeSet::new());
            }
            Event::Sealed { round, sites } => {
                let era = eras.entry(era).or_default();
                let isolated = era.isolated_by(sites);
                require!(
                    found,
                    "retry.isolates_nobody",
                    isolated.is_none(),
                    "round {round}'s seal isolates {:?}",
                    isolated.unwrap_or_default()
                );
                require!(
                    found,
                    "retry.hides_changes",
                    !era.shows_only_changes(sites),
                    "round {round}'s seal repeats sums from before a restore"
                );
                if rounds[round].opened.is_some() {
                    era.opened.push(sites);
                }
            }
            _ => {}
        }
    }
}

impl<'a> Era<'a> {
    /// A waived site hides nobody, and the waiver must not lay bare a site that it does not name.
    fn isolated_by(&self, sites: &'a [String]) -> Option<BTreeSet<&'a str>> {
        if self.opened.is_empty() {
            return None;
        }
        let before = self.span(&self.opened);
        let among_the_protected = before.with(self.protected(sites)).isolates_anew(&before, &self.waived);
        among_the_protected.or_else(|| {
            let before = self.opened.iter().fold(Span::default(), |span, set| span.with(*set));
            before.with(sites).isolates_anew(&before, &self.waived)
        })
    }

    fn shows_only_changes(&self, sites: &'a [String]) -> bool {
        let adds_nothing = |span: Span<'a>| span.with(self.protected(sites)).0.len() == span.0.len();
        adds_nothing(self.span(&self.opened)) && !adds_nothing(self.span(&self.opened[self.outdated..]))
    }

    fn span(&self, sets: &[&'a [String]]) -> Span<'a> {
        sets.iter().fold(Span::default(), |span, set| span.with(self.protected(set)))
    }

    fn protected(&self, sites: &'a [String]) -> Vec<&'a String> {
        sites.iter().filter(|site| !self.waived.contains(site.as_str())).collect()
    }
}

impl<'a> Span<'a> {
    fn with(&self, sites: impl IntoIterator<Item = &'a String>) -> Self {
        let (mut span, row) =
            (self.clone(), self.residue(sites.into_iter().map(|site| (site.as_str(), 1)).collect()));
        if let Some(&pivot) = row.keys().next() {
            span.0.values_mut().for_each(|other| eliminate(other, pivot, &row));
            span.0.insert(pivot, row);
        }
        span
    }

    /// A combination lies on two sites exactly if their unit vectors are dependent modulo the span, and any such
    /// combination touches a pivot.
    fn isolates_anew(&self, before: &Self, waived: &BTreeSet<&str>) -> Option<BTreeSet<&'a str>> {
        let sites: BTreeSet<_> = self.0.values().flat_map(|row| row.keys().copied()).collect();
        let residues = |span: &Self| -> BTreeMap<_, _> {
            sites.iter().map(|site| (*site, span.residue([(*site, 1)].into()))).collect()
        };
        let (old, new) = (residues(before), residues(self));
        let pairs = self.0.keys().flat_map(|a| sites.iter().map(move |b| [*a, *b]));
        // What a pair shows of its waived site alone does no harm.
        let harm = |residues: &BTreeMap<&str, Vector>, [a, b]: [&str; 2]| {
            let is_shown_freely = |site: &&str| waived.contains(site) && residues[site].is_empty();
            2 - rank(&residues[a], &residues[b]) - [a, b].into_iter().filter(is_shown_freely).count()
        };
        let mut protected = pairs.filter(|pair| pair.iter().any(|site| !waived.contains(site)));
        protected.find(|&pair| harm(&new, pair) > harm(&old, pair)).map(BTreeSet::from)
    }

    /// What is left of a vector modulo the span, scaled to begin with 1.
    fn residue(&self, mut vector: Vector<'a>) -> Vector<'a> {
        self.0.iter().for_each(|(pivot, row)| eliminate(&mut vector, pivot, row));
        let scale = vector.values().next().map_or(1, |first| inverse(*first));
        vector.into_iter().map(|(site, value)| (site, value * scale % PRIME)).collect()
    }
}

fn eliminate<'a>(vector: &mut Vector<'a>, pivot: &str, row: &Vector<'a>) {
    let Some(&factor) = vector.get(pivot) else { return };
    for (site, value) in row {
        let entry = vector.entry(site).or_default();
        *entry = (*entry + (PRIME - factor) * value) % PRIME;
    }
    vector.retain(|_, value| *value != 0);
}

/// Of two residues, which are dependent only if one is zero or they are equal.
fn rank(a: &Vector, b: &Vector) -> usize {
    usize::from(!a.is_empty()) + usize::from(!b.is_empty() && a != b)
}

/// By Fermat's little theorem.
fn inverse(value: u128) -> u128 {
    (0..61).rev().fold(1, |power, bit| {
        let squared = power * power % PRIME;
        if (PRIME - 2) >> bit & 1 == 1 { squared * value % PRIME } else { squared }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the last set isolates sites anew. Each letter is a site.
    fn last_isolates(sets: &[&str]) -> bool {
        let sets: Vec<Vec<String>> = sets.iter().map(|set| set.chars().map(String::from).collect()).collect();
        let (last, earlier) = sets.split_last().unwrap();
        let before = earlier.iter().fold(Span::default(), |span, set| span.with(set));
        before.with(last).isolates_anew(&before, &BTreeSet::new()).is_some()
    }

    #[test]
    fn sets_that_differ_in_one_or_two_sites_isolate_them() {
        assert!(last_isolates(&["abcdef", "abcde"]));
        assert!(last_isolates(&["abcdef", "abcdeg"]));
        assert!(!last_isolates(&["abcdef", "abcdef"]));
        assert!(!last_isolates(&["abcdef", "abc"]));
    }

    #[test]
    fn a_waiver_is_needed_only_if_every_quorum_of_the_usable_sites_isolates_somebody() {
        let sites = |letters: &str| Vec::from_iter(letters.chars().map(String::from));
        let needs_a_waiver = |usable, waived, quorum| {
            let retry = Retry {
                opened: vec![sites("abcdefg")],
                waived: sites(waived),
                usable: sites(usable),
                ..Retry::default()
            };
            retry.needs_a_waiver(quorum..=7)
        };
        assert!(needs_a_waiver("abcdef", "", 5));
        assert!(!needs_a_waiver("abcdef", "", 4), "three sites can sit out");
        assert!(!needs_a_waiver("abcdefg", "", 5), "the same sites can send again");
        assert!(!needs_a_waiver("abcdefx", "", 5), "two can sit out for a newcomer");
        assert!(!needs_a_waiver("abcdef", "g", 5), "it has one already");
        assert!(!needs_a_waiver("abcd", "", 5), "no waiver would help");
        let weights = sites("abcdefg").into_iter().zip([1, 1, 1, 1, 1, 1, 9]).collect();
        let retry =
            Retry { opened: vec![sites("abcdefg")], waived: Vec::new(), usable: sites("abcdef"), weights };
        assert!(retry.needs_a_waiver(4..=7), "no two sites can hide the one that has left");
    }

    #[test]
    fn three_sets_can_isolate_a_site_that_no_two_of_them_do() {
        assert!(!last_isolates(&["abcdefg", "abc"]));
        assert!(last_isolates(&["abcdefg", "abc", "def"]));
    }

    #[test]
    fn what_was_already_isolated_is_not_held_against_a_later_set() {
        assert!(!last_isolates(&["abcdef", "abcde", "abcdefxyz"]));
    }
}
