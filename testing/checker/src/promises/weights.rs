//! The cap on weights changes only when the sites' own weights call for it. No saved sum is nearly one site's update, and nor
//! is any combination of the sums on one model.

use std::collections::{BTreeMap, BTreeSet};

use super::terms::{WeightedSum, dominant_site};
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::Request;
use crate::{Run, eras};

pub fn check(run: &Run, found: &mut Findings) {
    let declared = declared(run);
    // The cap of the first sum that was opened on each step, which a restore leads back to.
    let mut cap_of_step = BTreeMap::new();
    let (mut lowest, mut accepted, mut is_waived, mut accepts_any) =
        (u64::MAX, BTreeMap::new(), false, false);
    // For each step, its opened sums and the sites that waivers name.
    let mut sums: BTreeMap<u64, (Vec<WeightedSum>, BTreeSet<&str>)> = BTreeMap::new();
    let mut sealed: &[String] = &[];
    let mut was_zero = false;
    let mut cap_of_version = BTreeMap::from([(0, u64::MAX)]);
    for (line, step, next_step) in eras::of(&run.log) {
        let (cap, seq) = (cap_of_step.get(&step).copied().unwrap_or(lowest), line.seq);
        match &line.event {
            Event::StudyStarted { charter, .. } => {
                accepts_any = charter.body.accepted_risks.iter().any(|risk| risk == "dominant_site");
            }
            Event::Accepted(acceptance) => _ = accepted.insert(&acceptance.upload.site, acceptance.weight),
            Event::RetryAllowed { waiver } => {
                is_waived = true;
                for (_, (_, waived)) in sums.range_mut(step..) {
                    waived.extend(waiver.body.sites.iter().map(String::as_str));
                }
            }
            Event::Sealed { sites, .. } => sealed = sites,
            Event::CapRaised { round, weight_cap, weights } => {
                let are_true =
                    weights.iter().all(|(site, weight)| declared.contains(&(*round, site.as_str(), *weight)));
                let higher = weight_cap.unwrap_or(u64::MAX);
                let [before, after] = [cap, higher].map(|cap| WeightedSum {
                    weights: weights.iter().map(|(site, weight)| (site.as_str(), cap.min(*weight))).collect(),
                    idle: 0,
                });
                let is_safe = dominant_site(&[before], &after, &BTreeSet::new()).is_none();
                require!(
                    found,
                    "weights.cap_called_for",
                    are_true && is_safe && cap_called_for(weights.values().copied().collect()) == *weight_cap,
                    "line {seq} raises the cap although the weights do not allow that"
                );
                require!(
                    found,
                    "weights.one_cap_on_a_model",
                    !cap_of_step.contains_key(&step),
                    "line {seq} changes the cap after a sum was opened"
                );
                lowest = higher;
            }
            Event::CapRestored { weight_cap } => {
                lowest = weight_cap.unwrap_or(u64::MAX);
                let before = step.checked_sub(1).and_then(|before| cap_of_step.get(&before));
                require!(
                    found,
                    "weights.cap_called_for",
                    cap_of_version.values().next_back() == Some(&lowest)
                        || before.is_some_and(|&last| last <= lowest)
                            && cap_of_step.range(..step).any(|(_, &cap)| cap == lowest),
                    "line {seq} does not go back to an earlier version's cap"
                );
                // Sums under two caps must still hide each site, which is checked when the second is opened.
                cap_of_step.entry(step).and_modify(|cap| *cap = lowest);
            }
            Event::CapLowered { round, weight_cap, weights } => {
                let are_true =
                    weights.iter().all(|(site, weight)| declared.contains(&(*round, site.as_str(), *weight)));
                let called_for = cap_called_for(weights.values().map(|weight| cap.min(*weight)).collect());
                let is_needed = are_true && !accepts_any && called_for == Some(*weight_cap);
                require!(
                    found,
                    "weights.cap_called_for",
                    is_needed,
                    "line {seq} has a cap that the weights did not call for"
                );
                let is_free = cap_of_step.remove(&step).is_none() || is_waived;
                require!(
                    found,
                    "weights.one_cap_on_a_model",
                    is_free,
                    "line {seq} changes the cap after a sum was opened"
                );
                lowest = lowest.min(*weight_cap);
            }
            Event::Opened { idle_sites, .. } => {
                cap_of_step.insert(step, cap);
                was_zero = idle_sites.last() == Some(&sealed.len());
                let (opened, waived) = sums.entry(step).or_default();
                let weights =
                    sealed.iter().filter_map(|site| Some((site.as_str(), cap.min(*accepted.get(site)?))));
                opened.push(WeightedSum { weights: weights.filter(|it| it.1 > 0).collect(), idle: 0 });
                opened.iter_mut().zip(idle_sites).for_each(|(sum, &idle)| sum.idle = idle);
                let (new, earlier) = opened.split_last().expect("it has just been added");
                let dominant = dominant_site(earlier, new, waived).filter(|_| !accepts_any);
                require!(
                    found,
                    "weights.hide_each_site",
                    dominant.is_none(),
                    "the sum of line {seq} and those before it show {dominant:?}"
                );
            }
            Event::Saved(saved) => {
                let is_in_force = saved.weight_cap.unwrap_or(u64::MAX) == cap;
                require!(
                    found,
                    "weights.cap_called_for",
                    is_in_force,
                    "line {seq} does not have the cap that is in force"
                );
                let weights = saved.sites.iter().filter_map(|site| Some(cap.min(*accepted.get(site)?)));
                let hides_each = accepts_any || cap_called_for(weights.collect()).is_none();
                require!(
                    found,
                    "weights.hide_each_site",
                    hides_each,
                    "one site outweighs the rest in line {seq}"
                );
                if next_step != step {
                    sums.entry(step).or_default().1.clear();
                    is_waived = false;
                }
                // A fall of the cap for a sum of zeros binds no later step.
                let before = cap_of_version.values().next_back().copied().filter(|_| was_zero);
                cap_of_version.insert(saved.version, cap.max(before.unwrap_or(0)));
            }
            Event::Restored { version, from_version } => {
                cap_of_version.extend(
                    cap_of_version.range(..=from_version).next_back().map(|(_, &cap)| (*version, cap)),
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

/// The third heaviest of these weights, if the heaviest has nine tenths of all but the second heaviest.
pub fn cap_called_for(mut weights: Vec<u64>) -> Option<u64> {
    weights.sort_unstable();
    let [others @ .., _, heaviest] = &weights[..] else { return None };
    others.last().copied().filter(|_| *heaviest >= 9 * others.iter().sum::<u64>())
}
