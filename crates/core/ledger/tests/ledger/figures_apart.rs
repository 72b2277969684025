//! A figure is hidden if an earlier one of the same model covers the same sites but for one or two.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_model::{Metrics, Provenance};
use wardround_protocol::{Event, Settings, Stage, Steering};

use crate::rig::*;

#[test]
fn rounds_on_one_model_show_a_figure_only_for_the_same_sites_or_three_others() {
    let mut rig = for_many_rounds(Rig::sized(12, 6));
    let shown = [0..12, 0..11, 0..12, 1..11, 0..9, 0..8, 0..9].map(|sites| shows_its_loss(&mut rig, sites));
    assert_eq!(shown, [true, false, true, false, true, false, true]);
}

#[test]
fn a_site_that_shows_its_own_figures_may_be_missing() {
    let mut rig = for_many_rounds(Rig::signed(12, 6, |charter| charter.shown_sites = [name(11)].into()));
    assert_eq!([0..12, 0..11, 0..10].map(|sites| shows_its_loss(&mut rig, sites)), [true, true, false]);
}

#[test]
fn a_site_that_is_counted_but_has_not_reported_is_missing_from_the_figure() {
    let mut rig = for_many_rounds(Rig::sized(12, 6));
    let rounds = [(0..12, 1), (0..12, 0), (0..12, 1), (0..9, 0), (0..8, 0)];
    let shown = rounds.map(|(sites, silent)| shows_its_loss_without(&mut rig, sites, silent));
    assert_eq!(shown, [true, false, true, false, true]);
}

#[test]
fn so_it_is_when_the_same_sites_repeat_a_step_after_going_back() {
    for silent in [0, 1] {
        let mut rig = for_many_rounds(Rig::sized(12, 6));
        assert!(shows_its_loss(&mut rig, 0..12));
        restore(&mut rig, 0);
        assert_eq!(shows_its_loss_without(&mut rig, 0..12, silent), silent == 0);
    }
}

#[test]
fn several_figures_do_not_combine_into_that_of_one_or_two_sites() {
    for (all, is_shown) in [(0..8, true), (0..9, false), (0..10, false), (0..11, true)] {
        let mut rig = for_many_rounds(Rig::sized(12, 4));
        assert_eq!([0..4, 4..8, all].map(|sites| shows_its_loss(&mut rig, sites)), [true, true, is_shown]);
    }
    let mut rig = for_many_rounds(Rig::sized(12, 4));
    let rounds = [0..12, 0..7, 5..12, 7..12, 0..12];
    assert_eq!(rounds.map(|sites| shows_its_loss(&mut rig, sites)), [true, true, false, true, true]);
}

pub fn for_many_rounds(mut rig: Rig) -> Rig {
    rig.steer(Steering::Amend(Settings { rounds: 9, ..rig.ledger.study().unwrap().settings().clone() }));
    rig
}

fn shows_its_loss(rig: &mut Rig, sites: Range<usize>) -> bool {
    shows_its_loss_without(rig, sites, 0)
}

/// Saves a version that is the same model again, as a study that trains nothing does.
fn shows_its_loss_without(rig: &mut Rig, sites: Range<usize>, silent: u32) -> bool {
    let counted_sites = sites.len() as u32;
    let provenance = Provenance {
        counted_sites,
        sites: [("loss".into(), counted_sites - silent)].into(),
        ..Default::default()
    };
    let metrics = Metrics { loss: Some(0.5), provenance: Some(provenance), ..Default::default() };
    rig.seal_with(sites);
    rig.play_until(Stage::Unmask);
    let hash = rig.ledger.study().unwrap().newest().hash;
    let new = rig.send_releases(0..12).numbered_version();
    rig.order(Decision::Save(edited(new, |it| (it.version.hash, it.metrics) = (hash, Some(metrics)))));
    let logged = rig.events.iter().rev().find_map(|event| match event {
        Event::Saved { metrics, .. } => metrics.as_ref(),
        _ => None,
    });
    logged.unwrap().loss.is_some()
}
