//! An *era* is a number of steps from the first model. After going back, both passes through a model must have the same one.
//! So a step of zeros that only one of them makes is not counted.

use std::collections::{BTreeMap, BTreeSet};

use crate::log::{Event, Line, Log};

/// Each line, with the era of the newest model before it and after it.
pub fn of(log: &Log) -> impl Iterator<Item = (&Line, u64, u64)> {
    let counts_every_step = log.charter().is_some_and(|charter| charter.body.counts_steps_of_zeros());
    let (mut era, mut of_version) = (0, BTreeMap::new());
    // The eras in which some sum has moved, and those whose saved step was zero like all their sums.
    let (mut moved, mut still) = (BTreeSet::new(), BTreeSet::new());
    let (mut sealed, mut is_zero) = (0, false);
    log.lines.iter().map(move |line| {
        let before = era;
        let mut new_version = None;
        match &line.event {
            Event::Sealed { sites, .. } => sealed = sites.len(),
            Event::Opened { idle_sites, .. } => {
                is_zero = !counts_every_step && idle_sites.last().is_some_and(|&idle| idle >= sealed);
                moved.extend((!is_zero).then_some(era));
            }
            Event::Saved(saved) => {
                if !is_zero {
                    era += 1;
                } else if !moved.contains(&era) {
                    still.insert(era);
                }
                new_version = Some(saved.version);
            }
            Event::Restored { version, from_version } => {
                era = of_version.get(from_version).copied().unwrap_or(0);
                new_version = Some(*version);
            }
            _ => {}
        }
        while still.contains(&era) {
            era += 1;
        }
        of_version.extend(new_version.map(|version| (version, era)));
        (line, before, era)
    })
}
