//! What a round's pooled figures do to a study that has a target.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome, Study};
use wardround_model::{Metrics, Provenance};
use wardround_protocol::{Event, Settings, Stage, Steering, Target};

use crate::deletion::{kept, retain};
use crate::rig::*;

const TARGET: Target =
    Target { auroc_millionths: Some(900_000), auprc_millionths: None, loss_millionths: Some(1) };

#[test]
fn a_target_pauses_the_study_and_names_the_version_that_was_measured() {
    let mut rig = after_a_round(Rig::new(), Some(figures(0.0, 0.5)));
    assert!(rig.events.contains(&Event::TargetReached { version: 0 }));
    assert_eq!(
        (study(&rig).target_reached_by(), study(&rig).paused(), study(&rig).is_finished()),
        (Some(0), true, false)
    );
    assert_eq!(rig.decide(Decision::Invite((0..INVITED).map(name).collect())), Outcome::NoOp);

    rig.steer(Steering::Stop);
    rig.steer(Steering::Resume);
    assert_eq!(
        (study(&rig).target_reached_by(), study(&rig).paused(), study(&rig).is_finished()),
        (Some(0), false, true)
    );
}

#[test]
fn the_version_that_reached_the_target_is_not_deleted() {
    let mut rig = after_a_round(Rig::new(), Some(figures(0.0, 0.5)));
    rig.steer(Steering::Stop);
    assert_eq!(retain(&mut rig, |rule| (rule.last, rule.finished_at) = (1, Some(1))), Outcome::Done);
    assert_eq!(kept(&rig), [0, 1]);
}

#[test]
fn the_version_that_reached_the_target_is_kept_when_the_study_goes_on() {
    let mut rig = Rig::new();
    rig.steer(Steering::Amend(Settings { rounds: 9, ..study(&rig).settings().clone() }));
    retain(&mut rig, |_| {});
    rig = after_a_round(rig, Some(figures(0.0, 0.5)));
    rig.steer(Steering::Resume);
    rig = after_a_round(after_a_round(rig, None), None);
    assert_eq!(kept(&rig), [0, 2, 3]);
}

#[test]
fn going_past_the_target_leaves_a_pause_that_was_ordered_for_a_later_version() {
    let mut rig = Rig::new();
    rig.steer(Steering::Amend(Settings { rounds: 9, ..study(&rig).settings().clone() }));
    rig.steer(Steering::Pause { at_version: 2 });
    rig = after_a_round(rig, Some(figures(0.0, 0.5)));
    rig.steer(Steering::Resume);
    assert!(study(&after_a_round(rig, None)).paused());
}

#[test]
fn a_study_goes_on_from_its_target_when_it_is_resumed_or_gets_another() {
    for amends in [false, true] {
        let mut rig = after_a_round(Rig::new(), Some(figures(0.0, 0.5)));
        let settings = Settings { target: Target::default(), ..study(&rig).settings().clone() };
        rig.steer(if amends { Steering::Amend(settings) } else { Steering::Resume });
        assert_eq!(study(&rig).target_reached_by(), None);
        rig.play_until(Stage::Keys);
    }
}

#[test]
fn a_figure_reaches_a_target_only_with_every_site_and_beyond_its_error() {
    let reaches = |metrics| study(&after_a_round(Rig::new(), Some(metrics))).target_reached_by().is_some();
    assert!(reaches(figures(1e-6, 0.5)) && reaches(figures(-3.0, 0.5)) && reaches(figures(1.0, 0.902)));
    assert!(!reaches(figures(1.4e-6, 0.5)) && !reaches(figures(1.0, 0.901)));
    let mut partial = figures(0.0, 1.0);
    partial.provenance.as_mut().unwrap().counted_sites += 1;
    assert!(!reaches(partial));
}

#[test]
fn a_round_without_figures_leaves_none_from_before() {
    let rig = after_a_round(after_a_round(Rig::new(), Some(figures(1.0, 0.5))), None);
    assert_eq!(study(&rig).metrics(), None);
}

fn study(rig: &Rig) -> &Study {
    rig.ledger.study().unwrap()
}

fn after_a_round(mut rig: Rig, metrics: Option<Metrics>) -> Rig {
    rig.steer(Steering::Amend(Settings { target: TARGET, ..study(&rig).settings().clone() }));
    rig.play_until(Stage::Unmask);
    let new = rig.send_releases(0..THRESHOLD).new_version(&[0, 1]);
    rig.order(Decision::Save(edited(new, |it| it.metrics = metrics)));
    rig
}

/// Figures from all of five sites. The AUROC may be off by 0.002.
fn figures(loss: f64, auroc: f64) -> Metrics {
    let sites = ["loss", "auroc"].map(|name| (name.into(), 5)).into();
    Metrics {
        sites: 5,
        records: 500,
        loss_millionths: Some((loss * 1e6).round() as u64),
        auroc_millionths: Some((auroc * 1e6).round() as u32),
        auprc_millionths: None,
        named: Default::default(),
        by_site: Default::default(),
        loss: Some(loss),
        provenance: Some(Provenance {
            evaluated_version: 0,
            counted_sites: 5,
            hidden: [].into(),
            sites,
            errors: [("auroc".into(), 0.002)].into(),
            blurred: false,
        }),
    }
}
