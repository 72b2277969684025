//! Whether a study of an earlier release has in effect had one team, and so can go on without a revision.

use wardround_ledger::import::Counted;
use wardround_legacy_0_5::ledger::{Roster, Study};
use wardround_legacy_0_5::protocol::{OpenedSum, capped};

pub(crate) fn counted(study: &Study, roster: &Roster) -> Counted {
    let (sums, charter) = (&study.opened_sums, &study.charter.body);
    let Some(first) = sums.all_opened().next() else { return Counted::Freely };
    let sites = Vec::from_iter(roster.sites().filter(|(_, site)| first.contains(site.number)));
    let is_needed = |weight: Option<u32>| weight != Some(0);
    // A site keeps the weight that it last had, under the cap that the next round would have had.
    let weight_of = |site: u32| {
        let declared = sums.weights.opened.get(&site).or(sums.weights.dealt.get(&site))?;
        Some(capped(*declared, sums.weight_cap()))
    };
    let needed = sites.iter().filter(|(_, site)| is_needed(weight_of(site.number))).count();
    if sums.all_opened().any(|sum| sum != first) || (study.settings().quorum as usize) < needed {
        return Counted::Otherwise;
    }

    // The next rounds repeat the sums that were not saved, and those that going back has undone. Other weights in two such
    // sums would show the site whose weight differs.
    let has_these_weights = |sum: Option<&OpenedSum>| {
        let Some(&OpenedSum::Recorded { period, cap, .. }) = sum else { return false };
        sites.iter().all(|(_, site)| {
            let then = sums.weights.history.weight(site.number, period).map(|weight| capped(weight, cap));
            then.is_some() && then == weight_of(site.number)
        })
    };
    let mut repeated = sums.eras.distinct(sums.newest()..sums.eras.len());
    if !repeated.all(|era| {
        (*era.scored as usize..era.opened.len()).all(|it| has_these_weights(era.terms.sums.get(it)))
    }) {
        return Counted::Otherwise;
    }

    let weights = sites.iter().map(|&(name, site)| Some((name.clone(), weight_of(site.number)?)));
    match weights.collect() {
        Some(weights) => Counted::Always(weights),
        // Releases 0.2.0 and 0.3.0 kept no weights of saved sums. A study that needs all its sites forms one team anyway.
        None => {
            let members = roster
                .sites()
                .filter(|(name, _)| charter.members.has_site(name) && !roster.revoked.contains(*name));
            if members.count() <= charter.least_quorum as usize {
                Counted::Freely
            } else {
                Counted::Otherwise
            }
        }
    }
}
