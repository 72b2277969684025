//! Sites that no inquest convicts. Their sums are saved exactly or not at all.

use std::time::Duration;

use wardround_fixtures::{CurrentStudy, root};
use wardround_identity::Name;
use wardround_protocol::{Event, InquestCause, Operation, RetryWaiver, Settings, Steering};
use wardround_secagg::encoding::UploadFormat;

use crate::alliance::{Alliance, ELEMENTS};
use crate::assert_clean;
use crate::hospital::STEP;
use crate::plot::{Defence, Garbage, Plot};

/// Several times the leader's timeout.
const LONG: Duration = Duration::from_secs(60);

#[test]
fn a_lie_within_the_bound_costs_one_round_and_its_sums_are_then_saved_exactly() {
    let mut alliance = attacked(10, 8, [3], Garbage::Understated);
    let before = mean_weight(&alliance);
    alliance.save(3);
    // The liar adds half of the bound to a sum of ten honest steps.
    alliance.run_until(|alliance| alliance.ledger.round().is_some_and(|round| round.context().is_some()));
    let Some(UploadFormat::Learned(encoding)) =
        alliance.ledger.round().unwrap().encoding(alliance.model.layout())
    else {
        panic!("the study has no noise")
    };
    let bound = encoding.outlier_bound() / (ELEMENTS as f64).sqrt() / f64::from(STEP);
    let step = (mean_weight(&alliance) - before) / 3.0;
    assert!((step / (1.0 + bound / 2.0 / 10.0) - 1.0).abs() < 1e-2, "{step} honest steps");
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![]));
    assert_eq!(alliance.count(|event| matches!(event, Event::Understated { .. })), 3);
    let cause = InquestCause::Understated;
    assert!((3..=5).all(|round| alliance.events.contains(&Event::InquestOpened { round, cause })));
    alliance.export();
}

#[test]
fn the_log_tells_of_an_understated_sum_even_if_it_is_the_last_version() {
    let mut alliance = attacked(10, 8, [3], Garbage::Understated);
    let settings = Settings { rounds: 2, ..alliance.ledger.study().unwrap().settings.clone() };
    alliance.steer(Steering::Amend(settings));
    alliance.save(1);
    assert!(alliance.events.contains(&Event::Understated { round: 3 }));
    alliance.export();
}

#[test]
fn a_site_beyond_its_bound_that_passes_every_inquest_is_found_and_none_of_its_sums_is_saved() {
    for (sites, quorum, liar, garbage) in [
        (20, 8, 3, Garbage::SlightlyOversized),
        (16, 12, 15, Garbage::SlightlyOversized),
        (12, 8, 0, Garbage::SlightlyOversized),
    ] {
        let mut alliance = attacked(sites, quorum, [liar], garbage);
        alliance.save(8);
        // Two rounds are lost before the search begins, and each further one clears at least two sites.
        let lost = alliance.rounds_lost();
        assert!(
            lost <= 2 + sites / 2 && alliance.convicted().is_empty(),
            "{lost} rounds lost among {sites} sites"
        );
        let liar = &alliance.hospitals[liar].me.name;
        let has_liar =
            |event: &Event| matches!(event, Event::Saved { version: 2.., sites, .. } if sites.contains(liar));
        assert_eq!(alliance.count(has_liar), 0);
        assert_clean(&mut alliance);
    }
}

/// The noise is drawn afresh, so an inquest may convict the site by chance, and the search may take other turns.
#[test]
fn with_noise_a_site_that_spoils_every_sum_is_done_without_or_named_and_none_of_its_sums_is_saved() {
    let privacy = "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01\nuploads = 40";
    let study = format!("invite = 12\nquorum = 6\ncolluders = 1\nspot_check_rate = 0\n{privacy}");
    let mut alliance = Alliance::new(12, &study);
    let terms = alliance.ledger.study().unwrap().charter.body.privacy.unwrap();
    alliance.plot = Plot::new([3], Garbage::Bias(4 * terms.noise_steps), Defence::Bluff);
    (alliance.plot.trusts_honest_proofs, alliance.counts_all) = (true, true);
    let liar = alliance.hospitals[3].me.name.clone();
    alliance.run_until(|alliance| {
        let is_named = suspects(alliance).is_some_and(|suspects| suspects.contains(&liar));
        alliance.version() == 3 || is_named || alliance.convicted() == [3]
    });
    let has_liar = |event: &Event| matches!(event, Event::Saved { sites, .. } if sites.contains(&liar));
    assert!(alliance.count(has_liar) == 0 && alliance.rounds_lost() <= 14, "{} lost", alliance.rounds_lost());
    alliance.export();
}

#[test]
fn a_study_that_cannot_search_names_the_suspects_and_waits_for_an_operator() {
    let mut alliance = attacked(5, 4, [3], Garbage::SlightlyOversized);
    assert_eq!(wait_for_an_operator(&mut alliance).len(), 5);
    assert_eq!((alliance.version(), alliance.rounds_lost()), (1, 2));

    alliance.steer(Steering::Resume);
    assert_eq!(wait_for_an_operator(&mut alliance).len(), 5);
    assert_eq!((alliance.version(), alliance.rounds_lost()), (1, 3));

    let liar = alliance.hospitals[3].me.name.clone();
    alliance.operate(Operation::Revoke(liar.clone()));
    assert_eq!(suspects(&alliance), None);
    waive(&mut alliance, liar);
    alliance.save(2);
    assert_eq!(alliance.rounds_lost(), 3);
    assert_clean(&mut alliance);
}

#[test]
fn a_waiver_for_a_suspect_lets_the_search_go_on_without_it() {
    let mut alliance = attacked(5, 4, [3], Garbage::SlightlyOversized);
    let suspects = wait_for_an_operator(&mut alliance);
    waive(&mut alliance, suspects[3].clone());
    alliance.save(1);
    assert_clean(&mut alliance);
}

#[test]
fn several_liars_do_not_make_the_search_go_round_for_ever() {
    let mut alliance = attacked(12, 8, 0..5, Garbage::SlightlyOversized);
    let suspects = wait_for_an_operator(&mut alliance);
    assert!(alliance.hospitals[..5].iter().any(|liar| suspects.contains(&liar.me.name)));
    assert!(alliance.version() == 1 && alliance.rounds_lost() <= 8, "{} lost", alliance.rounds_lost());
}

/// All sites are counted, one colluder is tolerated, and the first version is saved before anyone attacks.
fn attacked(
    sites: usize,
    quorum: usize,
    liars: impl IntoIterator<Item = usize>,
    garbage: Garbage,
) -> Alliance {
    let study = format!("invite = {sites}\nquorum = {quorum}\ncolluders = 1\nspot_check_rate = 0");
    let mut alliance = Alliance::new(sites, &study);
    alliance.counts_all = true;
    alliance.save(1);
    alliance.plot = Plot::new(liars, garbage, Defence::Bluff);
    alliance.plot.trusts_honest_proofs = true;
    alliance
}

/// Returns the suspects, once the study has shown that it starts no round by itself.
fn wait_for_an_operator(alliance: &mut Alliance) -> Vec<Name> {
    alliance.run_until(|alliance| suspects(alliance).is_some());
    let round = alliance.ledger.cursor().round;
    alliance.run_for(LONG);
    assert_eq!(alliance.ledger.cursor().round, round);
    suspects(alliance).unwrap()
}

fn suspects(alliance: &Alliance) -> Option<Vec<Name>> {
    let wait = alliance.ledger.study().unwrap().search_wait(alliance.ledger.roster(), alliance.now, |_| true);
    wait.map(|wait| wait.suspects)
}

fn waive(alliance: &mut Alliance, site: Name) {
    let (study, version) = (alliance.study(), alliance.version());
    let waiver = RetryWaiver { study, version, sites: vec![site], after_backup: None };
    alliance.steer(Steering::AllowRetry(root().sign(waiver)));
}

/// In honest steps.
pub fn mean_weight(alliance: &Alliance) -> f64 {
    let (_, bytes) = alliance.model.tensors().next().unwrap();
    let weights = bytes.as_chunks().0.iter().map(|&weight| f64::from(f32::from_le_bytes(weight)));
    weights.sum::<f64>() / ELEMENTS as f64 / f64::from(STEP)
}
