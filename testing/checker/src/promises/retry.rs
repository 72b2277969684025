//! No retry lets the sums opened on one model be combined so as to isolate one or two sites, unless
//! they were convicted or the log names them as exempt.
//!
//! The algebra is modulo a prime of 61 bits. It differs from the rationals only if that prime divides a determinant
//! of zeros and ones, which takes more than thirty sets.

use std::collections::{BTreeMap, BTreeSet};

use crate::findings::{Findings, require};
use crate::log::Event;
use crate::{Run, rounds};

const PRIME: u128 = (1 << 61) - 1;

/// The non-zero coordinates, by site.
type Vector<'a> = BTreeMap<&'a str, u128>;

/// The combinations of some sets, in reduced echelon form: each row under its pivot.
#[derive(Clone, Default)]
struct Span<'a>(BTreeMap<&'a str, Vector<'a>>);

pub fn check<'a>(run: &'a Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    let mut opened: BTreeMap<u64, Vec<&[String]>> = BTreeMap::new();
    let (mut enrolled, mut last_opened) = (BTreeSet::new(), None);
    // The sites that the rule does not protect: by a conviction, by the root's waiver, and by the deadline.
    let (mut convicted, mut waived, mut overdue) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for line in &run.log.lines {
        let is_protected =
            |site: &&String| [&convicted, &waived, &overdue].iter().all(|sites| !sites.contains(site));
        match &line.event {
            Event::Enrolled { site, .. } => _ = enrolled.insert(site),
            Event::RetryAllowed { waiver } => waived.extend(&waiver.body.sites),
            Event::RetryDeadlinePassed { sites } => {
                let may_need =
                    |last| can_need(sites, last, is_protected, enrolled.len(), run.alliance.quorum);
                require!(
                    found,
                    "retry.exempts_few",
                    last_opened.is_some_and(may_need),
                    "line {} exempts {sites:?}, which is more than a retry can need",
                    line.seq
                );
                overdue.extend(sites);
            }
            Event::RetryDeadlineRestarted => overdue.clear(),
            Event::Saved(_) => (waived, overdue, last_opened) = Default::default(),
            Event::Convicted { site } => _ = convicted.insert(site),
            Event::Reinstated { site } => _ = convicted.remove(site),
            Event::Sealed { round: number, sites } => {
                let round = &rounds[number];
                let earlier = opened.entry(round.base_version).or_default();
                let innocent = |set: &'a [String]| set.iter().filter(is_protected);
                let before = earlier.iter().fold(Span::default(), |span, set| span.with(innocent(set)));
                let after = before.with(innocent(sites));
                let isolated = if before.0.is_empty() { None } else { after.isolates_anew(&before) };
                require!(
                    found,
                    "retry.isolates_nobody",
                    isolated.is_none(),
                    "round {number}'s seal isolates {:?}",
                    isolated.unwrap_or_default()
                );
                if round.opened.is_some() {
                    earlier.push(sites);
                    last_opened = Some(&sites[..]);
                }
            }
            _ => {}
        }
    }
}

/// The deadline may exempt only the absent sites of the `last` opened set, and the stand-ins that the quorum then lacks.
/// It applies only while a quorum is online, which limits how many can be absent.
fn can_need(
    named: &[String],
    last: &[String],
    is_protected: impl Fn(&&String) -> bool,
    enrolled: usize,
    quorum: usize,
) -> bool {
    let (absent, stand_ins): (Vec<_>, Vec<_>) = named.iter().partition(|site| last.contains(site));
    let staying = last.iter().filter(is_protected).filter(|site| !named.contains(site)).count();
    absent.len() + quorum <= enrolled && stand_ins.len() <= quorum.saturating_sub(staying)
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
    fn isolates_anew(&self, before: &Self) -> Option<BTreeSet<&'a str>> {
        let sites: BTreeSet<_> = self.0.values().flat_map(|row| row.keys().copied()).collect();
        let residues = |span: &Self| -> BTreeMap<_, _> {
            sites.iter().map(|site| (*site, span.residue([(*site, 1)].into()))).collect()
        };
        let (old, new) = (residues(before), residues(self));
        let mut pairs = self.0.keys().flat_map(|a| sites.iter().map(move |b| [*a, *b]));
        pairs.find(|[a, b]| rank(&new[a], &new[b]) < rank(&old[a], &old[b])).map(BTreeSet::from)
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
        before.with(last).isolates_anew(&before).is_some()
    }

    #[test]
    fn sets_that_differ_in_one_or_two_sites_isolate_them() {
        assert!(last_isolates(&["abcdef", "abcde"]));
        assert!(last_isolates(&["abcdef", "abcdeg"]));
        assert!(!last_isolates(&["abcdef", "abcdef"]));
        assert!(!last_isolates(&["abcdef", "abc"]));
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
