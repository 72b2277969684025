//! What a site sends in a scoring round, and where it puts its figures.

use wardround_model::Evaluation;
use wardround_protocol::{BadShownSites, Charter, SiteEvent, Stage, metric_words};
use wardround_site_machine::{Effect, Input, Misbehaviour};

use crate::play::*;
use crate::{assert_caught, kinds};

#[test]
fn a_site_scores_only_if_the_charter_says_so_and_never_trains_on_the_last_version() {
    // The site is invited to version 3.
    let invite = |max_rounds, scores_last, is_scoring| {
        let mut play =
            Play::under(|charter| (charter.max_rounds, charter.scores_last) = (max_rounds, scores_last));
        play.invitation.is_scoring = is_scoring;
        play.tell(0, Stage::Keys, [play.invitation()])
    };
    assert!(kinds(&invite(3, true, true)).contains(&"train"));
    assert_caught(&invite(3, false, true), Misbehaviour::UnsignedScoring);
    assert_caught(&invite(3, true, false), Misbehaviour::TooManyVersions { max: 3 });
    assert_caught(&invite(2, true, true), Misbehaviour::TooManyVersions { max: 2 });
}

#[test]
fn a_charter_that_could_pool_only_two_sites_is_refused_even_if_the_root_signed_it() {
    let invite = |least_quorum| -> Vec<Effect> {
        let shown_sites = ["held-out".parse().unwrap()].into();
        let mut play =
            Play::under(|charter| *charter = Charter { least_quorum, shown_sites, ..charter.clone() });
        play.tell(0, Stage::Keys, [play.invitation()])
    };
    assert!(kinds(&invite(4)).contains(&"train"));
    assert_caught(
        &invite(3),
        Misbehaviour::UnsoundDisclosure(BadShownSites::TooFewOthers { least_quorum: 4 }),
    );
}

#[test]
fn only_a_site_that_the_charter_names_fills_a_slot_of_its_own_and_no_update_goes_with_a_score() {
    let mut play = Play::new();
    let shown = play.kits[1].name();
    play.sign_charter(|charter| (charter.shown_sites, charter.scores_last) = ([shown].into(), true));
    play.invitation.is_scoring = true;
    play.invite_and_deal();
    let formed = play.form();
    assert!(play.format(&formed).layout().value_rows().is_empty());
    for (site, filled) in [(0, [true, false]), (1, [false, true])] {
        play.tell(site, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, site))]);
        let mut input = play.trained(0.5);
        let Input::Trained { trained, .. } = &mut input else { unreachable!() };
        trained.evaluation = Evaluation::new(100, Some(0.3)).ok();
        play.step(site, input);
        let words = metric_words(play.unmasked_rows(&formed, site, |_| true).last().unwrap());
        let slots = words.chunks(Evaluation::WORDS).map(|slot| slot.iter().any(|&word| word != 0));
        assert_eq!(Vec::from_iter(slots), filled);
    }
}

/// A round may pool only three sites here, so zeros from one of them would leave a figure of two.
#[test]
fn a_silent_site_does_not_count_on_the_shown_ones_to_hide_the_pooled_figure() {
    let mut play = Play::new();
    let shown = play.kits[..16].iter().map(|kit| kit.name()).collect();
    play.sign_charter(|charter| {
        *charter = Charter { shown_sites: shown, least_quorum: 19, scores_last: true, ..charter.clone() }
    });
    play.invitation.is_scoring = true;
    play.invite_and_deal();
    let formed = play.form();
    play.upload_all(&formed);
    for site in 16..SITES {
        let words = metric_words(play.unmasked_rows(&formed, site, |_| true).last().unwrap());
        assert!(words[..2].iter().any(|&word| word > 1), "site {site} has left the loss readable");
    }
}
