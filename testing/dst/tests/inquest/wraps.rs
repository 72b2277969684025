//! A sum that may have wrapped has an inquest too, and an honest wrap harms nobody.

use wardround_plan::RepeatCause;
use wardround_protocol::Standing;

use crate::*;

/// Spikes that wrap the sum if every site has them, although each site's own values fit.
const TOGETHER: f32 = 40.0;
/// Spikes that one site's own words cannot hold.
pub const BEYOND_ITS_WORDS: f32 = 300.0;
const SITES: usize = 12;

/// The inquest has just opened. Every site is counted, and neighbours all the others.
fn after_a_wrap(spiky: usize, spikes: f32) -> Alliance {
    let study = format!("invite = {SITES}\nquorum = 5\ncolluders = 1\n{ALL_NEIGHBOURS}");
    let mut alliance = Alliance::with_model(SITES, &study, wardround_fixtures::zeros(120_000));
    alliance.counts_all = true;
    alliance.save(3);
    alliance.hospitals[..spiky].iter_mut().for_each(|site| site.spikes = spikes);
    assert_eq!(until_inquest(&mut alliance).len(), SITES);
    alliance.hospitals.iter_mut().for_each(|site| site.spikes = 1.0);
    assert_eq!(alliance.count(|it| matches!(it, Event::Recalibrated { cause: RepeatCause::Wrapped, .. })), 1);
    alliance
}

/// The sites whose files hold wraps, and so are longer than the last site's.
fn with_own_wraps(alliance: &Alliance) -> Vec<usize> {
    let length = |site: usize| alliance.hospitals[site].kept_upload.as_ref().unwrap().len();
    (0..SITES).filter(|&site| length(site) > length(SITES - 1) + 1000).collect()
}

#[track_caller]
fn assert_harmless(alliance: &mut Alliance) {
    assert_eq!((alliance.rounds_lost(), verdicts_on_nodes(alliance)), (1, vec![false]));
    assert_eq!(alliance.count(|it| matches!(it, Event::Answered { .. })), SITES);
    assert!((0..SITES).all(|site| alliance.standing(site) == Standing::Clear));
    assert_clean(alliance);
}

#[test]
fn an_honest_wrap_blames_no_site_and_no_node_even_if_a_sites_own_values_wrapped() {
    for (spiky, spikes, own) in [(SITES - 1, TOGETHER, vec![]), (1, BEYOND_ITS_WORDS, vec![0])] {
        let mut alliance = after_a_wrap(spiky, spikes);
        assert_eq!(with_own_wraps(&alliance), own);
        alliance.save(1);
        assert_eq!(alliance.count(|it| matches!(it, Event::Suspended { .. })), 0);
        assert_harmless(&mut alliance);
    }
}

#[test]
fn a_site_that_is_away_after_a_wrap_answers_from_its_disk_and_is_clear_at_once() {
    let mut alliance = after_a_wrap(1, BEYOND_ITS_WORDS);
    // The retry rule needs three sites to stay away.
    alliance.hospitals[..3].iter_mut().for_each(|site| site.away_through = u64::MAX);
    alliance.save(1);
    assert_eq!(alliance.suspended(), [0, 1, 2]);
    for site in &mut alliance.hospitals[..3] {
        site.away_through = 0;
        site.reboot();
    }
    alliance.tick();
    assert_eq!(alliance.suspended(), NO_SITE);
    alliance.save(1);
    assert_harmless(&mut alliance);
}

/// Two strikes would bench them. The other is for a flipped bit in wide words, with another absent neighbour.
#[test]
fn the_neighbours_of_a_site_that_is_away_after_a_wrap_get_no_strike() {
    let mut alliance = after_a_wrap(1, BEYOND_ITS_WORDS);
    alliance.hospitals[..3].iter_mut().for_each(|site| site.away_through = u64::MAX);
    alliance.flips = 1;
    until_inquest(&mut alliance);
    alliance.hospitals[3].away_through = u64::MAX;
    alliance.tick();
    assert_eq!(alliance.suspended(), [0, 1, 2, 3]);
    assert!((4..SITES).all(|site| alliance.standing(site) == Standing::Clear));
}
