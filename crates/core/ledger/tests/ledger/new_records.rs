//! Two or more evaluations of one model do not give the few records that have come in between.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_model::{Figure, Metrics, Provenance};
use wardround_protocol::{Event, Settings, SiteMessage, Stage, Steering};

use crate::figures_apart::for_many_rounds;
use crate::rig::*;

#[test]
fn the_whole_and_its_regions_do_not_give_a_new_patient_in_any_order() {
    for [first, second, last] in [[0..8, 0..4, 4..8], [0..4, 0..8, 4..8], [0..4, 4..8, 0..8]] {
        for (weight, records) in [(1, 0), (0, 1), (0, 0)] {
            let mut rig = for_many_rounds(Rig::sized(12, 4));
            assert_eq!(shown(&mut rig, first.clone(), 0, 0), 2);
            assert_eq!(shown(&mut rig, second.clone(), weight, records), 2);
            let expected = if weight + records == 0 { 2 } else { 0 };
            assert_eq!(shown(&mut rig, last.clone(), weight, records), expected, "{first:?} {weight}");
        }
    }
}

#[test]
fn a_sum_is_hidden_if_another_figure_has_a_few_more_records() {
    let mut rig = for_many_rounds(Rig::sized(12, 4));
    assert_eq!([0, 1, 50, 51, 0].map(|records| shown(&mut rig, 0..8, 0, records)), [2, 0, 2, 0, 2]);
}

#[test]
fn figures_of_format_6_are_kept_apart_too() {
    let mut rig = for_many_rounds(Rig::signed(12, 4, |_| {}));
    save(&mut rig, 0..8, 0, Metrics { loss_millionths: Some(500_000), records: 800, ..Default::default() });

    let losses = [7, 8].map(|n| save(&mut rig, 0..n as usize, 0, metrics(n, 100 * u64::from(n))).loss);
    assert_eq!(losses, [None, Some(0.5)]);
}

#[test]
fn a_scoring_round_is_remembered_when_its_version_is_evaluated_again_and_again() {
    for (weight, records) in [(1, 0), (0, 1)] {
        let mut rig = Rig::signed(12, 4, |charter| charter.scores_last = true);
        let settings = rig.ledger.study().unwrap().settings().clone();
        rig.steer(Steering::Amend(Settings { rounds: 1, ..settings }));
        save(&mut rig, 0..8, 0, Metrics::default());
        rig.seal_with(0..8);
        rig.play_until(Stage::Unmask);
        rig.send_releases(0..12).order(Decision::Score(Some(metrics(8, 800)), None));
        rig = for_many_rounds(rig);
        assert_eq!([(); 2].map(|()| shown(&mut rig, 0..8, weight, records)), [0, 0]);
        assert_eq!(shown(&mut rig, 0..8, 0, 0), 2);
    }
}

#[test]
fn a_shown_sites_own_figures_are_hidden_if_it_has_a_few_more_records() {
    let mut rig = for_many_rounds(Rig::signed(12, 4, |charter| charter.shown_sites = [name(7)].into()));
    let figures = [311, 312, 311, 400].map(|records| {
        let by_site = [(name(7).to_string(), metrics(1, records).into())].into();
        let logged = save(&mut rig, 0..8, 0, Metrics { by_site, ..metrics(7, 700) });
        let own = &logged.by_site[name(7).as_str()];
        assert!(logged.loss.is_some());
        (own.records, own.loss.and(own.value("age")).is_some(), own.loss.or(own.value("age")).is_some())
    });
    assert_eq!(figures, [(311, true, true), (0, false, false), (311, true, true), (400, true, true)]);
}

#[test]
fn a_site_that_is_shown_only_once_does_not_cover_a_new_record() {
    for (more, expected) in [(0, 2), (1, 0)] {
        let mut rig = for_many_rounds(Rig::sized(12, 4));
        assert_eq!(shown(&mut rig, 0..8, 0, 0), 2);
        let by_site = [(name(7).to_string(), metrics(1, 100).into())].into();
        let logged = save(&mut rig, 0..8, 0, Metrics { by_site, ..metrics(7, 700 + more) });
        assert_eq!(logged.shown().count(), expected);
    }
    let mut rig = for_many_rounds(Rig::sized(12, 4));
    let by_site = [(name(7).to_string(), metrics(1, 100).into())].into();
    save(&mut rig, 0..8, 0, Metrics { by_site, ..metrics(7, 700) });
    assert_eq!([1, 0].map(|more| shown(&mut rig, 0..8, 0, more)), [0, 2]);
}

#[test]
fn nor_do_the_new_records_of_a_site_that_is_shown_both_times() {
    let own = |site, records| (name(site).to_string(), metrics(1, records).into());
    let one = Metrics { by_site: [own(6, 100)].into(), ..metrics(7, 700) };
    let two = Metrics { by_site: [own(6, 125), own(7, 100)].into(), ..metrics(6, 601) };
    for both in [[one.clone(), two.clone()], [two, one]] {
        let mut rig = for_many_rounds(Rig::sized(12, 4));
        assert_eq!(both.map(|it| save(&mut rig, 0..8, 0, it).shown().count()), [2, 0]);
    }
}

#[test]
fn nor_does_a_shown_site_that_is_new_or_whose_own_figures_are_hidden() {
    let own = |site, records| (name(site).to_string(), metrics(1, records).into());
    for (sites, more, expected) in [(7, 1, 0), (8, 1, 0), (7, 0, 2), (8, 0, 2)] {
        let one = Metrics { by_site: (7..sites).map(|site| own(site, 100)).collect(), ..metrics(7, 700) };
        let two = Metrics {
            by_site: [own(6, 100 + more), own(7, 102 + 50 * u64::from(sites == 7))].into(),
            ..metrics(6, 600)
        };
        for both in [[(sites, one.clone()), (8, two.clone())], [(8, two), (sites, one)]] {
            let mut rig = for_many_rounds(Rig::signed(12, 4, |it| it.shown_sites = [name(7)].into()));
            assert_eq!(
                both.map(|(sites, it)| save(&mut rig, 0..sites, 0, it).shown().count()),
                [2, expected]
            );
        }
    }
}

#[test]
fn the_blur_of_an_earlier_count_is_not_taken_for_new_records() {
    assert_eq!(shown_after_a_blur_of(2, 0), 2);
}

#[test]
#[should_panic(expected = "known issue: figures-of-one-model")]
fn nor_does_it_cover_a_new_record() {
    assert!(shown_after_a_blur_of(30, 1) == 0, "known issue: figures-of-one-model");
}

#[test]
fn a_region_and_the_whole_that_are_each_evaluated_twice_do_not_give_a_new_record() {
    for (elsewhere, last) in [(0, 2), (1, 0), (50, 2)] {
        let (region, whole) = ((0..4, 100), (0..8, 100 + elsewhere));
        for [third, fourth] in [[region.clone(), whole.clone()], [whole, region]] {
            let mut rig = for_many_rounds(Rig::sized(12, 4));
            let rounds = [(0..4, 0), (0..8, 0), third, fourth];
            assert_eq!(rounds.map(|(sites, more)| shown(&mut rig, sites, 0, more)), [2, 2, 2, last]);
        }
    }
}

fn shown_after_a_blur_of(blur: u64, more_records: u32) -> usize {
    let (mut rig, mut blurred) = (for_many_rounds(Rig::sized(12, 4)), metrics(8, 800 + blur));
    blurred.provenance.as_mut().unwrap().blurred = true;
    save(&mut rig, 0..8, 0, blurred);
    shown(&mut rig, 0..8, 0, more_records)
}

/// How many of two figures are shown if site 0 has so much less weight and so many more records.
fn shown(rig: &mut Rig, sites: Range<usize>, less_weight: u32, more_records: u32) -> usize {
    let count = sites.len() as u32;
    let records = 100 * count + if sites.contains(&0) { more_records } else { 0 };
    save(rig, sites, less_weight, metrics(count, records.into())).shown().count()
}

fn metrics(counted_sites: u32, records: u64) -> Metrics {
    let sites = ["loss", "age"].map(|name| (name.into(), counted_sites)).into();
    let provenance = Some(Provenance { counted_sites, sites, ..Default::default() });
    let named = [("age".into(), Some(Figure::Sum { value: 5000.0 }))].into();
    Metrics { loss: Some(0.5), records, named, provenance, ..Default::default() }
}

/// Saves the same model again, and returns the figures that were logged.
fn save(rig: &mut Rig, sites: Range<usize>, less_weight: u32, metrics: Metrics) -> Metrics {
    rig.play_until(Stage::Deal);
    rig.send(0, SiteMessage::Deal(rig.deal(0, |dealing| dealing.weight -= less_weight)));
    rig.send_deals(1..12).order(Decision::FormCohort);
    rig.seal_with(sites);
    rig.play_until(Stage::Unmask);
    let hash = rig.ledger.study().unwrap().newest().hash;
    let new = rig.send_releases(0..12).numbered_version();
    rig.order(Decision::Save(edited(new, |it| (it.version.hash, it.metrics) = (hash, Some(metrics)))));
    let logged = rig.events.iter().rev().find_map(|event| match event {
        Event::Saved { metrics, .. } => metrics.clone(),
        _ => None,
    });
    logged.unwrap()
}
