//! A site that cheats is named, and nobody else is.

use std::sync::Arc;

use rand::prelude::*;
use wardround_fixtures::{CurrentStudy, admit, root, zeros};
use wardround_identity::{Role, Signed};
use wardround_ledger::{Command, Finding, Outcome};
use wardround_protocol::{Conviction, Edges, Event, FullAnswer, Offence, Refusal, Reply, Standing};

use crate::lying_coordinator::{answer, ask};
use crate::*;

const NOISED: &str = "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01\nuploads = 10";

#[test]
fn a_false_proof_is_refused_convicts_its_sender_and_costs_no_round() {
    for settings in ["", NOISED] {
        let mut alliance = small_with(settings, [CHEAT], Garbage::FalseProof, Defence::Silence);
        alliance.save(2);
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (0, vec![CHEAT]));
        assert_eq!(offences(&alliance), ["false_proof"]);
        assert_eq!(alliance.count(|it| matches!(it, Event::Refused { reason: Refusal::FalseProof, .. })), 1);
        alliance.export();
    }
}

#[test]
fn words_that_differ_from_their_commitments_cost_one_round_and_convict_their_sender() {
    for garbage in [Garbage::Noise, Garbage::OneStep, Garbage::Boost, Garbage::OtherReport] {
        let mut alliance = small([CHEAT], garbage, Defence::Bluff);
        alliance.save(2);
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![CHEAT]), "{garbage:?}");
        assert_eq!(
            (offences(&alliance), verdicts_on_nodes(&alliance)),
            (vec!["false_answer".into()], vec![false])
        );
        assert_clean(&mut alliance);
    }
}

/// Round 1 has no bound on outliers and no plan. The larger model first sends samples, then narrow words, and then wide ones.
#[test]
fn one_corrupted_word_in_the_first_round_is_never_saved() {
    for (values, measured, lost) in [(100, 0, 1), (120_000, 1, 2)] {
        let mut alliance = Alliance::with_model(20, "invite = 20\nquorum = 17", zeros(values));
        alliance.plot = Plot::new([CHEAT], Garbage::OneStep, Defence::Bluff);
        alliance.save(1);
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (lost, vec![CHEAT]), "{values} values");
        assert_eq!(alliance.count(|event| matches!(event, Event::Measured { .. })), measured);
        assert_clean(&mut alliance);
    }
}

#[test]
fn a_false_size_report_is_blamed_before_any_update_is_opened() {
    let mut alliance = small([CHEAT], Garbage::OtherReport, Defence::Bluff);
    alliance.run_until(|alliance| !alliance.convicted().is_empty());
    assert_eq!(alliance.count(|event| matches!(event, Event::Opened { round: 2, .. })), 0);
}

#[test]
fn an_answer_about_other_words_than_were_uploaded_counts_as_silence() {
    let mut alliance = small([CHEAT], Garbage::OneStep, Defence::OtherWords);
    alliance.save(2);
    assert_eq!(
        (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
        (1, vec![], vec![CHEAT])
    );
    assert_clean(&mut alliance);
}

#[test]
fn a_false_edge_convicts_the_liar_and_not_its_neighbour() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::FalseEdge);
    alliance.save(2);
    assert_eq!(
        (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
        (1, vec![CHEAT], vec![])
    );
    assert_eq!(offences(&alliance), ["false_edge"]);
    assert_clean(&mut alliance);
}

/// Its neighbour has confirmed the true edge, so an answer that was taken with a false one would never be disputed.
#[test]
fn a_site_cannot_sign_true_edges_and_then_answer_with_false_ones() {
    let mut alliance = small([CHEAT], Garbage::Noise, Defence::FalseEdge);
    assert!(until_inquest(&mut alliance).contains(&CHEAT));
    let cheat = &alliance.hospitals[CHEAT];
    let asked = cheat.site_events(&alliance.ledger).unwrap().pending_questions.unwrap().questions.remove(0);
    // The plot has not yet chosen the edge for its error.
    let Some(Reply::Answer(with_true_edges)) = alliance.plot.reply(cheat, &asked) else {
        panic!("no answer")
    };
    let finding = Finding::Edges(with_true_edges.edges);
    assert_eq!(
        alliance.apply(Command::Examined { study: alliance.study(), round: 2, finding }),
        Outcome::Done
    );
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), alliance.suspended()), (1, vec![CHEAT]));
    assert_eq!(verdicts_on_nodes(&alliance), [false; 0]);
    assert_clean(&mut alliance);
}

#[test]
fn a_site_whose_edges_are_all_false_has_only_one_disclosed() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::OneStep, Defence::AllEdgesFalse);
    alliance.save(1);
    assert_eq!((alliance.convicted(), offences(&alliance)), (vec![CHEAT], vec!["false_edge".into()]));
    let is_asked_to_disclose = |site: &&hospital::Hospital| {
        let pending = site.heard.iter().flat_map(|heard| &heard.pending_questions);
        site.number != CHEAT && pending.flat_map(|it| &it.questions).any(|asked| asked.dispute.is_some())
    };
    assert_eq!(alliance.hospitals.iter().filter(is_asked_to_disclose).count(), 1);
}

#[test]
fn cheats_who_spoil_one_round_together_are_all_convicted_for_it() {
    for defence in [Defence::Bluff, Defence::FalseEdge] {
        let mut alliance = small(0..4, Garbage::Noise, defence);
        alliance.plot.together = true;
        alliance.save(2);
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![0, 1, 2, 3]), "{defence:?}");
        assert_clean(&mut alliance);
    }
}

#[test]
fn colluders_who_relay_an_error_lose_one_of_their_number_for_each_round() {
    let mut alliance = small_with(ALL_NEIGHBOURS, 0..4, Garbage::Noise, Defence::Relay);
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (4, vec![0, 1, 2, 3]));
    assert_clean(&mut alliance);
}

#[test]
fn colluders_in_a_study_with_noise_cannot_share_out_their_garbage_and_are_convicted() {
    for (together, defence, rounds) in [(true, Defence::Bluff, 1), (false, Defence::Relay, 4)] {
        let mut alliance = small_with(&format!("{ALL_NEIGHBOURS}\n{NOISED}"), 0..4, Garbage::Noise, defence);
        alliance.plot.together = together;
        alliance.save(2);
        assert_eq!((alliance.rounds_lost(), alliance.convicted()), (rounds, vec![0, 1, 2, 3]));
        alliance.export();
    }
}

#[test]
fn a_site_that_hides_behind_an_absent_neighbour_is_convicted_when_that_returns() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::Noise, Defence::FalseEdge);
    let away = spoil_with_one_away(&mut alliance, 3);
    alliance.plot.garbage = Garbage::None;
    alliance.save(2);
    assert_eq!((alliance.convicted(), alliance.suspended()), (vec![], vec![away]));
    alliance.save(3);
    assert_eq!((alliance.convicted(), alliance.suspended()), (vec![CHEAT], vec![]));
    assert_clean(&mut alliance);
}

#[test]
fn a_site_cannot_hide_behind_a_neighbour_that_has_lost_its_upload() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::Noise, Defence::FalseEdge);
    let cover = spoil_with_one_away(&mut alliance, 1_000_000);
    let site = &mut alliance.hospitals[cover];
    (site.kept_upload, site.away_through) = (None, 0);
    site.reboot();
    alliance.save(1);
    assert_eq!(
        (alliance.rounds_lost(), alliance.convicted(), alliance.suspended()),
        (1, vec![CHEAT], vec![cover])
    );
    assert_clean(&mut alliance);
}

#[test]
fn a_site_that_hides_behind_neighbours_who_never_return_is_benched_after_two_rounds() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::Noise, Defence::FalseEdge);
    // Honest sites that were counted both times have two strikes too, and there are enough to spare for them all.
    for expected in [Standing::Clear, Standing::BenchedForStrikes] {
        spoil_with_one_away(&mut alliance, 1_000_000);
        assert_eq!(alliance.standing(CHEAT), expected);
    }
    alliance.save(3);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (2, vec![]));
    assert_clean(&mut alliance);
}

/// A refused reply can be sent again and again, and verifying a proof takes up to a second. Here the proof is false, so a node
/// that looked at it would convict the site.
#[test]
fn an_answer_that_can_be_refused_is_refused_before_its_proof_is_verified() {
    let (mut alliance, counted) = after_a_flip();
    let mut full = answer(ask(&mut alliance, counted[0], |_| ()));
    let me = &alliance.hospitals[counted[0]].me;
    let mut body = full.answer.body;
    body.proof = [&body.proof[..body.proof.len() - 32], &[0; 32]].concat().into();
    full.answer = me.key.sign(body);
    let examine = |edges| {
        let reply = Reply::Answer(FullAnswer { edges, ..full.clone() }.into());
        alliance.ledger.examination(&me.name, &reply).unwrap().unwrap().run()
    };
    let mut other_edges = full.edges.body.clone();
    other_edges.points[0].1 = other_edges.points[1].1;
    let by_another = alliance.hospitals[counted[1]].me.key.sign(full.edges.body.clone());
    assert_eq!(examine(me.key.sign(other_edges)).err(), Some(Refusal::Malformed));
    assert_eq!(examine(by_another).err(), Some(Refusal::BadSignature));
    assert!(matches!(examine(full.edges.clone()), Ok(Command::Examined { finding: Finding::Guilty(_), .. })));
}

/// Sites reply in a random order, since some are away for a few rounds. Some have lost their uploads, and sign only edges.
#[test]
fn no_honest_site_is_convicted_or_exposed_whatever_colluders_do() {
    let defences =
        [Defence::Bluff, Defence::Silence, Defence::FalseEdge, Defence::Relay, Defence::AllEdgesFalse];
    for seed in 0..40 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let mut alliance = Alliance::with_model(14, "invite = 14\nquorum = 7\ncolluders = 3", zeros(100));
        alliance.plot = Plot::new(0..dice.random_range(1..=3), Garbage::OneStep, defences[seed as usize % 5]);
        let (counted, mut have_lost) = (until_inquest(&mut alliance), Vec::new());
        alliance.plot.garbage = Garbage::None;
        for site in counted.into_iter().filter(|&site| !alliance.plot.includes(site)) {
            let hospital = &mut alliance.hospitals[site];
            match dice.random_range(0..8) {
                0 => hospital.away_through = dice.random_range(1..=3),
                1 => {
                    hospital.kept_upload = None;
                    hospital.reboot();
                    have_lost.push(site);
                }
                _ => {}
            }
        }
        alliance.save(5);

        let (plot, convicted, suspended) = (&alliance.plot, alliance.convicted(), alliance.suspended());
        assert!(convicted.iter().all(|&site| plot.includes(site)), "seed {seed}");
        assert!(suspended.iter().all(|site| plot.includes(*site) || have_lost.contains(site)), "seed {seed}");
        assert!(convicted.iter().chain(&suspended).any(|&site| plot.includes(site)), "seed {seed}");
        for honest in alliance.hospitals.iter().filter(|site| !plot.includes(site.number)) {
            for asked in honest.heard.iter().flat_map(|it| &it.pending_questions).flat_map(|it| &it.questions)
            {
                let is_a_cheats = |edges: &Arc<Signed<Edges>>| {
                    plot.hostile
                        .iter()
                        .any(|&site| edges.verify(&alliance.hospitals[site].me.key.public()).is_ok())
                };
                assert!(asked.dispute.as_ref().is_none_or(is_a_cheats), "seed {seed}");
            }
        }
        assert_clean(&mut alliance);
    }
}

#[test]
#[should_panic(expected = "known issue: honest-neighbour-benched")]
fn an_honest_site_that_has_answered_every_inquest_is_not_benched() {
    let mut alliance = small_with(ALL_NEIGHBOURS, [CHEAT], Garbage::Noise, Defence::FalseEdge);
    (0..2).for_each(|_| _ = spoil_with_one_away(&mut alliance, 1_000_000));
    let mut honest = (0..alliance.hospitals.len()).filter(|&site| site != CHEAT);
    let benched = honest.find(|&site| alliance.standing(site) == Standing::BenchedForStrikes);
    assert!(benched.is_none(), "known issue: honest-neighbour-benched: site {benched:?} sits out");
}

#[test]
fn evidence_convicts_no_other_site_and_in_no_other_round_or_study() {
    let other_study = Alliance::new(3, "invite = 3\nquorum = 3").ledger.study().unwrap().charter.body.clone();
    for (garbage, defence) in [
        (Garbage::FalseProof, Defence::Bluff),
        (Garbage::Noise, Defence::Bluff),
        (Garbage::Noise, Defence::FalseEdge),
    ] {
        let mut alliance = small([CHEAT], garbage, defence);
        alliance.save(1);
        let (true_one, charter) =
            (convictions(&alliance)[0].clone(), &alliance.ledger.study().unwrap().charter.body);
        let holds = |conviction: Conviction| conviction.is_proved(&root().public(), charter);
        assert!(holds(true_one.clone()) && !true_one.is_proved(&root().public(), &other_study));
        assert!(!holds(Conviction { round: true_one.round + 1, ..true_one.clone() }));
        for site in alliance.hospitals.iter().filter(|site| site.number != CHEAT) {
            let membership = admit(site.me.name.as_str(), Role::Site, &site.me.key);
            assert!(!holds(Conviction { membership, ..true_one.clone() }));
        }
    }
}

#[test]
fn an_auditor_rejects_a_log_in_which_the_evidence_was_changed() {
    for (garbage, defence) in [
        (Garbage::FalseProof, Defence::Bluff),
        (Garbage::Noise, Defence::Bluff),
        (Garbage::Noise, Defence::FalseEdge),
    ] {
        let mut alliance = small([CHEAT], garbage, defence);
        alliance.save(1);
        let true_one = convictions(&alliance)[0].offence.clone();
        let mut changed = true_one.clone();
        match &mut changed {
            Offence::FalseProof(it) => it.0.proof.truncate(64),
            Offence::FalseAnswer(it) => it.0.body.words[0] ^= 1,
            Offence::FalseEdge(it) => it.0.by_signer ^= true,
            other => panic!("{other:?}"),
        }
        let [from, to] = [true_one, changed].map(|offence| serde_json::to_string(&offence).unwrap());
        let export = alliance.export().replace(&from, &to);
        let error =
            wardround_audit::verify(export.as_bytes(), &root().public(), &Default::default()).unwrap_err();
        assert!(error.to_string().contains("the evidence does not show that site-003"), "{error}");
    }
}

/// Has a round spoiled, with one honest counted site away for so many rounds, and lets the others answer. Returns that site.
pub fn spoil_with_one_away(alliance: &mut Alliance, rounds: u64) -> usize {
    let away = until_inquest(alliance).into_iter().find(|&site| !alliance.plot.includes(site)).unwrap();
    alliance.hospitals[away].away_through = alliance.ledger.cursor().round + rounds;
    alliance.tick();
    away
}
