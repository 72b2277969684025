//! Each kind of garbage, and each way of denying it.

use wardround_fixtures::{CurrentStudy, admit, root, zeros};
use wardround_protocol::{AbortReason, Conviction, Event, InquestCause, Offence, Steering};
use wardround_secagg::encoding::SMALL_MODEL;
use wardround_site::machine::Input;

use crate::alliance::{Alliance, ELEMENTS};
use crate::plot::{Defence, Garbage, Plot};
use crate::{assert_clean, small, small_with};

/// So that whichever site stays away is the liar's neighbour.
pub const ALL_NEIGHBOURS: &str = "graph = 'complete'";

fn convictions(alliance: &Alliance) -> Vec<Conviction> {
    let conviction = |event: &Event| match event {
        Event::Convicted { conviction, .. } => Some(conviction.clone()),
        _ => None,
    };
    alliance.events.iter().filter_map(conviction).collect()
}

fn strict_rounds(alliance: &Alliance) -> usize {
    alliance.count(|event| matches!(event, Event::Strict { .. }))
}

#[test]
fn noise_a_corrupted_word_or_a_false_histogram_costs_one_round_and_convicts_its_sender() {
    for garbage in [Garbage::Noise, Garbage::OneWord, Garbage::ExtraHistogram, Garbage::NegativeHistograms] {
        let mut alliance = small([3], garbage, Defence::Bluff);
        alliance.save(2);
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![3]), "{garbage:?}");
        assert!(matches!(convictions(&alliance)[0].offence, Offence::FailedProof(_)));
        assert_eq!((alliance.suspended(), strict_rounds(&alliance)), (vec![], 0));
        assert_eq!(alliance.count(|event| matches!(event, Event::InquestClosed { .. })), 1);
        assert_clean(&mut alliance);
    }
}

#[test]
fn a_corrupted_word_before_any_bound_is_learned_is_never_saved() {
    let mut alliance = Alliance::new(20, "invite = 20\nquorum = 17\nspot_check_rate = 0");
    alliance.plot = Plot::new([3], Garbage::OneWord, Defence::Bluff);
    alliance.plot.trusts_honest_proofs = true;
    alliance.save(2);
    assert_eq!((alliance.convicted(), strict_rounds(&alliance)), (vec![3], 0));
    assert_eq!(
        alliance
            .count(|event| matches!(event, Event::InquestOpened { cause: InquestCause::Understated, .. })),
        0
    );
    assert_clean(&mut alliance);
}

#[test]
fn the_round_after_an_understated_one_has_all_its_sites_while_they_owe_their_answers() {
    let mut alliance = small([3], Garbage::Understated, Defence::Bluff);
    alliance.plot.ignored_round = Some(3);
    alliance.save(2);
    assert!(alliance.events.contains(&Event::InquestOpened { round: 3, cause: InquestCause::Understated }));
    assert_eq!(alliance.count(|event| matches!(event, Event::Invited { sites, .. } if sites.len() < 20)), 0);
}

#[test]
fn silence_or_an_answer_to_another_question_suspends_the_site_by_name() {
    for defence in [Defence::Silence, Defence::OtherResidue] {
        let mut alliance = small([3], Garbage::Noise, defence);
        alliance.save(3);
        assert_eq!(
            (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
            (1, vec![], vec![3])
        );
        assert_eq!(alliance.count(|event| matches!(event, Event::Suspended { .. })), 1);
        assert_clean(&mut alliance);
    }
}

#[test]
fn a_false_edge_convicts_the_liar_and_not_its_neighbour() {
    for liar in [0, 19] {
        let mut alliance = small([liar], Garbage::Noise, Defence::FalseEdge);
        alliance.save(2);
        assert_eq!(
            (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
            (1, vec![liar], vec![])
        );
        assert!(matches!(convictions(&alliance)[0].offence, Offence::FalseEdge(_)));
        assert_clean(&mut alliance);
    }
}

#[test]
fn evidence_convicts_no_other_site_and_in_no_other_round() {
    for defence in [Defence::Bluff, Defence::FalseEdge] {
        let mut alliance = small([3], Garbage::Noise, defence);
        alliance.save(1);
        let (conviction, charter) =
            (convictions(&alliance).remove(0), &alliance.ledger.study().unwrap().charter.body);
        let is_proved = |conviction: Conviction| conviction.is_proved(&root().public(), charter);
        assert!(is_proved(conviction.clone()));
        assert!(!is_proved(Conviction { round: conviction.round + 1, ..conviction.clone() }));
        let other = &alliance.hospitals[4].me;
        let membership = admit(other.name.as_str(), conviction.membership.body.role, &other.key);
        assert!(!is_proved(Conviction { membership, ..conviction }));
    }
}

#[test]
fn four_neighbours_who_pool_their_bounds_have_no_room_for_noise_in_the_length_rows() {
    let mut alliance = small(0..4, Garbage::Noise, Defence::Pool);
    alliance.plot.trusts_honest_proofs = true;
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (4, vec![0, 1, 2, 3]));
    assert_clean(&mut alliance);
}

#[test]
fn twice_the_bound_costs_one_round_and_convicts_its_sender() {
    let mut alliance = small_with("", [3], Garbage::Oversized, Defence::Bluff);
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![3]));
    assert_clean(&mut alliance);
}

/// Four of twenty sites collude. One sends random words, and they share the blame out. With three sites
/// to spare, the search for a spoiler would part them.
#[test]
fn colluders_who_pool_their_bounds_in_a_study_with_noise_are_convicted() {
    let privacy = "[privacy]\nunit = 'patient'\nepsilon = 3\ndelta = 1e-6\nclip = 1.0";
    let terms = "invite = 20\nquorum = 18\ncolluders = 4\nmax_samples = 20000";
    let mut alliance = Alliance::new(20, &format!("{terms}\n{ALL_NEIGHBOURS}\n{privacy}"));
    alliance.counts_all = true;
    alliance.save(1);
    alliance.plot = Plot::new(0..4, Garbage::PairedNoise, Defence::Pool);
    alliance.plot.trusts_honest_proofs = true;
    alliance.run_until(|alliance| !alliance.convicted().is_empty());
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![0]));
}

#[test]
fn a_site_that_makes_it_seem_that_too_few_moved_costs_one_round_and_is_convicted() {
    let mut alliance = small([3], Garbage::CancelledReports, Defence::Bluff);
    alliance.save(2);
    assert!(alliance.events.contains(&Event::Aborted { round: 2, reason: AbortReason::TooFewMoved }));
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![3]));
    assert_clean(&mut alliance);
}

/// The review's attack F5.
#[test]
fn a_site_that_forges_histograms_to_lift_a_bound_is_shut_out_before_the_next_round_and_costs_none() {
    for (defence, convicted, suspended) in
        [(Defence::Bluff, vec![3], vec![]), (Defence::Silence, vec![], vec![3])]
    {
        let mut alliance = small([3], Garbage::LiftedHistograms, defence);
        alliance.save(1);
        if !convicted.is_empty() {
            alliance.resume_once_spoiled();
        }
        alliance.save(2);
        assert!(
            alliance.events.contains(&Event::InquestOpened { round: 2, cause: InquestCause::SizeChange })
        );
        assert_eq!(
            (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
            (0, convicted, suspended)
        );
        let forger = &alliance.hospitals[3].me.name;
        assert_eq!(
            alliance.count(|event| matches!(event, Event::Invited { sites, .. } if sites.contains(forger))),
            2
        );
        assert_clean(&mut alliance);
    }
}

/// With random rows in place of counts, eight such sites repeated 15 rounds in a row and were never named.
#[test]
fn colluders_who_pool_their_histogram_rows_cannot_forge_one_histogram_more_than_they_have() {
    for garbage in [Garbage::SpreadHighHistograms, Garbage::SpreadNegativeHistograms] {
        let mut alliance = Alliance::new(30, "invite = 30\nquorum = 20\ncolluders = 8\nspot_check_rate = 0");
        alliance.save(1);
        alliance.plot = Plot::new(0..8, garbage, Defence::PoolHistograms);
        (alliance.plot.together, alliance.plot.trusts_honest_proofs) = (true, true);
        alliance.save(1);
        assert_eq!((alliance.rounds_lost(), alliance.convicted().len()), (1, 1), "{garbage:?}");
    }
}

#[test]
fn a_boost_that_the_sum_hides_is_caught_by_a_spot_check_and_costs_no_round() {
    let mut alliance = Alliance::new(20, "invite = 20\nquorum = 19\nspot_check_rate = 0");
    // The sum has room for a giant at its bound, and so for a small site at ten times that.
    alliance.hospitals[..3].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(5000)));
    // Without one of the giants, each of the other two could read the other's update.
    alliance.counts_all = true;
    alliance.save(1);
    alliance.plot = Plot::new([3], Garbage::AdmittedBoost, Defence::Bluff);
    alliance.steer(Steering::SpotCheck);
    alliance.resume_once_spoiled();
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (0, vec![3]));
    assert_eq!(
        alliance.count(|event| matches!(event, Event::InquestOpened { cause: InquestCause::SpotCheck, .. })),
        1
    );
    alliance.export();
}

#[test]
fn a_study_with_sites_to_spare_gets_over_a_swamping_boost_with_no_operator() {
    let mut alliance = Alliance::new(24, "invite = 20\nquorum = 19\nspot_check_rate = 0");
    alliance.hospitals[..2].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(200)));
    alliance.save(1);
    alliance.plot = Plot::new([3], Garbage::Boost, Defence::Bluff);
    alliance.save(3);
    assert!(alliance.events.contains(&Event::InquestOpened { round: 2, cause: InquestCause::Garbage }));
    assert_eq!((alliance.rounds_lost(), alliance.convicted(), strict_rounds(&alliance)), (1, vec![3], 0));
    assert_clean(&mut alliance);
}

#[test]
fn a_boost_that_costs_a_round_convicts_its_sender() {
    let mut alliance = Alliance::new(20, "invite = 20\nquorum = 19\nspot_check_rate = 0");
    alliance.hospitals[..2].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(200)));
    alliance.save(1);
    alliance.plot = Plot::new([3], Garbage::Boost, Defence::Bluff);
    alliance.run_until(|alliance| !alliance.convicted().is_empty() && alliance.ledger.round().is_none());
    assert!(alliance.events.contains(&Event::InquestOpened { round: 2, cause: InquestCause::Garbage }));
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![3]));
    // The next quorum is every honest site, so the two sums differ by the convicted site and the one that replaces it.
    let named = alliance.waive_as_asked();
    assert!(named.len() == 2 && named.contains(&3), "{named:?}");
    alliance.save(2);
    assert_eq!((alliance.convicted(), strict_rounds(&alliance)), (vec![3], 0));
    assert_eq!(alliance.count(|event| matches!(event, Event::InquestOpened { .. })), 1);
    assert_eq!(alliance.rounds_lost(), 1);
    assert_clean(&mut alliance);
}

/// Site 3 spoils a round, in which an honest site is counted and then stays away for so many more.
pub fn spoil_with_one_away(alliance: &mut Alliance, rounds: u64) {
    let liar = alliance.hospitals[3].me.name.clone();
    let accepted = |alliance: &Alliance| alliance.ledger.round().unwrap().progress().accepted;
    alliance.run_until(|alliance| alliance.ledger.can_unmask() && accepted(alliance).contains(&liar));
    let (counted, round) = (accepted(alliance), alliance.ledger.cursor().round);
    let away =
        alliance.hospitals.iter_mut().find(|site| site.me.name != liar && counted.contains(&site.me.name));
    away.unwrap().away_through = round + rounds;
    alliance.lead();
}

#[test]
fn a_site_that_hides_behind_an_absent_neighbour_is_convicted_when_that_returns() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [3], Garbage::Noise, Defence::FalseEdge);
    (0..2).for_each(|_| spoil_with_one_away(&mut alliance, 1));
    assert_eq!(alliance.convicted(), [0; 0]);
    alliance.save(3);
    assert_eq!((alliance.rounds_lost(), alliance.convicted(), alliance.suspended()), (2, vec![3], vec![]));
    assert_clean(&mut alliance);
}

#[test]
fn a_site_that_hides_behind_neighbours_who_never_return_is_rested() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [3], Garbage::Noise, Defence::FalseEdge);
    (0..2).for_each(|_| spoil_with_one_away(&mut alliance, 1_000_000));
    alliance.save(8);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (2, vec![]));
    assert_clean(&mut alliance);
}

/// Round 1 has no learned bounds, so its words fill the ring and its inquest cannot show who boosted.
#[test]
fn a_boost_that_the_first_inquest_could_not_prove_is_convicted_and_never_saved() {
    let study = "invite = 24\nquorum = 19\nspot_check_rate = 0";
    for (parameters, rounds_lost) in [(ELEMENTS, 1), (SMALL_MODEL + 1, 2)] {
        let mut alliance = Alliance::with_model(24, study, zeros(parameters));
        alliance.hospitals[4..12].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(200)));
        alliance.plot = Plot::new([3], Garbage::Boost, Defence::Bluff);
        alliance.save(2);
        assert_eq!(
            alliance.count(|event| matches!(
                event,
                Event::InquestOpened { cause: InquestCause::Understated, .. }
            )),
            0
        );
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (rounds_lost, vec![3]));
        assert_clean(&mut alliance);
    }
}

/// The same for a model that is not packed, as in `wardround sim --any 41383`. Its first inquest has tight bounds, but
/// they are only the charter's limits.
#[test]
fn a_boost_that_passes_an_inquest_before_any_bound_is_learned_is_never_saved() {
    let mut alliance = Alliance::new(24, "invite = 24\nquorum = 16\ncolluders = 1\nspot_check_rate = 0");
    alliance.hospitals[4..12].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(50)));
    alliance.plot = Plot::new([3], Garbage::GrowingBoost, Defence::Bluff);
    (alliance.plot.trusts_honest_proofs, alliance.counts_all) = (true, true);
    alliance.run_until(|alliance| alliance.count(|event| matches!(event, Event::InquestClosed { .. })) == 1);
    assert_eq!((alliance.version(), alliance.convicted()), (0, vec![]));
    alliance.run_until(|alliance| alliance.version() >= 2 && alliance.convicted() == [3]);
    assert_clean(&mut alliance);
}
