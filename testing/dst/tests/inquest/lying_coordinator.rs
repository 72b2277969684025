//! An inquest must not be a way to learn about an update, or to frame a site.

use std::sync::Arc;

use wardround_fixtures::{CurrentStudy, admit, root, zeros};
use wardround_identity::{Digest, Role, Signed};
use wardround_model::Model;
use wardround_proofs::NoAnswer;
use wardround_protocol::{Edges, FalseEdge, FullAnswer, Offence, Poll, Reply, SiteQuestion};
use wardround_secagg::End;
use wardround_site::machine::{Effect, Input, Misbehaviour, Replied};

use crate::*;

type Reaction = Result<Vec<Replied>, Misbehaviour>;

/// What the site makes of its question, once `tamper` has been at it.
pub fn ask(alliance: &mut Alliance, site: usize, tamper: impl FnOnce(&mut SiteQuestion)) -> Reaction {
    let poll = Poll { study: alliance.study(), ..Poll::default() };
    let hospital = &mut alliance.hospitals[site];
    let mut site_events = alliance.ledger.site_events(&hospital.me.name, poll).unwrap();
    tamper(&mut site_events.pending_questions.as_mut().unwrap().questions[0]);
    let react = |effect| match effect {
        Effect::Reply(job) => Some(job.run(&mut rand::rng())),
        Effect::Caught { lie, .. } => Some(Err(lie)),
        _ => None,
    };
    hospital.step(Input::SiteEvents(site_events)).into_iter().filter_map(react).collect()
}

pub fn answer(reaction: Reaction) -> FullAnswer {
    match reaction.unwrap().remove(0).reply {
        Reply::Answer(full) => *full,
        other => panic!("{other:?}"),
    }
}

/// The first counted neighbour of the site that signed these edges.
fn neighbour_of(edges: &Signed<Edges>, alliance: &Alliance) -> usize {
    let key = edges.body.points[0].0.key;
    let has_key =
        |site: &hospital::Hospital| site.stored.secrets_for_inquest(2).is_some_and(|it| it.mask_key() == key);
    alliance.hospitals.iter().position(has_key).unwrap()
}

#[test]
fn a_site_answers_about_one_row_even_across_reboots() {
    let (mut alliance, counted) = after_a_flip();
    let first = answer(ask(&mut alliance, counted[0], |_| ()));
    assert!(ask(&mut alliance, counted[0], |_| ()).unwrap().is_empty());
    for _ in 0..2 {
        assert_eq!(
            ask(&mut alliance, counted[0], |asked| asked.row += 1).unwrap_err(),
            Misbehaviour::SecondRow
        );
        alliance.hospitals[counted[0]].reboot();
    }
    assert_eq!(answer(ask(&mut alliance, counted[0], |_| ())).edges, first.edges);
}

/// An answer would then be false, and would convict the site. Its edges hide their masks, so they are safe to give.
#[test]
fn a_site_that_is_told_false_opened_masks_signs_only_its_true_edges() {
    let (mut alliance, counted) = after_a_flip();
    let opened = answer(ask(&mut alliance, counted[1], |_| ())).answer.body.opened;
    let Replied { reply, no_answer } =
        ask(&mut alliance, counted[0], |asked| asked.opened = opened).unwrap().remove(0);
    assert_eq!(no_answer, Some(NoAnswer::FalseOpenedMasks));
    alliance.hospitals[counted[0]].reboot();
    assert_eq!(reply, Reply::Edges(answer(ask(&mut alliance, counted[0], |_| ())).edges));
}

/// Only site 0 has values that do not fit their words.
#[test]
fn a_false_question_about_a_narrow_row_is_refused_whether_or_not_the_values_fit() {
    let mut alliance =
        Alliance::with_model(6, "invite = 6\nquorum = 5\ncolluders = 1", wardround_fixtures::zeros(120_000));
    alliance.save(3);
    alliance.plot = Plot::new([CHEAT], Garbage::OtherReport, Defence::Silence);
    alliance.counts_all = true;
    alliance.hospitals[0].spikes = 300.0;
    alliance.run_until(|alliance| alliance.ledger.can_review());
    alliance.lead();
    let replies = [0, 1].map(|site| ask(&mut alliance, site, |asked| asked.row = 0).unwrap().remove(0));
    for Replied { reply, no_answer } in replies {
        assert!(matches!((reply, no_answer), (Reply::Edges(_), Some(NoAnswer::NarrowWords))));
    }
}

#[test]
fn a_site_checks_every_other_fact_in_a_question() {
    type Lie = (fn(&mut SiteQuestion), fn(&Misbehaviour) -> bool);
    let lies: [Lie; 10] = [
        (
            |asked| _ = Arc::make_mut(&mut asked.endorsement).signatures.pop(),
            |lie| matches!(lie, Misbehaviour::TooFewConfirmations { .. }),
        ),
        (
            |asked| {
                let signatures = &mut Arc::make_mut(&mut asked.endorsement).signatures;
                signatures[1] = signatures[0];
            },
            |lie| matches!(lie, Misbehaviour::TooFewConfirmations { .. }),
        ),
        (
            |asked| Arc::make_mut(&mut asked.seal).counted.fill(true),
            |lie| matches!(lie, Misbehaviour::ForgedConfirmation { .. }),
        ),
        (
            |asked| Arc::make_mut(&mut asked.committee).holders.reverse(),
            |lie| matches!(lie, Misbehaviour::SecondContext),
        ),
        (|asked| asked.placement.context.quorum += 1, |lie| matches!(lie, Misbehaviour::SecondContext)),
        (
            |asked| asked.placement.neighbours[0].member = asked.placement.neighbours[1].member.clone(),
            |lie| matches!(lie, Misbehaviour::NotInCohort { .. }),
        ),
        (|asked| asked.placement.neighbours.truncate(1), |lie| matches!(lie, Misbehaviour::WrongNeighbours)),
        (
            |asked| asked.placement.own = asked.placement.neighbours[0].clone(),
            |lie| matches!(lie, Misbehaviour::WrongRingIndex { .. }),
        ),
        (
            |asked| {
                let (layout, mut limits) = asked.statement.clone().into();
                let wardround_proofs::Limits::Reported { classes, .. } = &mut limits else { unreachable!() };
                classes.fill(1);
                asked.statement = wardround_proofs::Statement::new(&layout, limits).unwrap();
            },
            |lie| matches!(lie, Misbehaviour::OtherStatement),
        ),
        (|asked| asked.row = 1000, |lie| matches!(lie, Misbehaviour::NoSuchRow)),
    ];
    let (mut alliance, counted) = after_a_flip();
    answer(ask(&mut alliance, counted[0], |_| ()));
    for (tamper, is_named) in lies {
        let lie = ask(&mut alliance, counted[0], tamper).unwrap_err();
        assert!(is_named(&lie), "{lie:?}");
    }
}

#[test]
fn no_seed_between_honest_sites_is_disclosed_even_if_they_were_asked_about_different_rows() {
    for other_row in [0, 1] {
        let (mut alliance, counted) = after_a_flip();
        let own = answer(ask(&mut alliance, counted[0], |_| ())).edges;
        let neighbour = neighbour_of(&own, &alliance);
        let genuine =
            match ask(&mut alliance, neighbour, |asked| asked.row += other_row).unwrap().remove(0).reply {
                Reply::Answer(full) => full.edges,
                Reply::Edges(edges) => edges,
                other => panic!("{other:?}"),
            };
        let (mut forged, mut relabelled) = (genuine.clone(), genuine.clone());
        forged.body.points.iter_mut().for_each(|(_, point)| point[0] ^= 1);
        relabelled.body.question = own.body.question;
        let by_another = alliance.hospitals[counted[0]].me.key.sign(forged.body.clone());
        for edges in [forged, by_another, relabelled, genuine, own] {
            alliance.hospitals[counted[0]].reboot();
            let ring_index = edges.body.own.ring_index;
            let reaction = ask(&mut alliance, counted[0], |asked| asked.dispute = Some(edges.into()));
            assert_eq!(reaction.unwrap_err(), Misbehaviour::FalseDispute { ring_index });
        }
    }
}

#[test]
fn an_honest_answer_or_edge_is_no_evidence() {
    let (mut alliance, counted) = after_a_flip();
    let FullAnswer { answer, edges, .. } = answer(ask(&mut alliance, counted[0], |_| ()));
    let site = &alliance.hospitals[counted[0]];
    let [(one, _), (another, _)] = [0, 1].map(|index| edges.body.points[index]);
    let false_edge = |disclosed: End, by_signer| {
        let context = edges.body.question.context;
        let disclosure = site
            .stored
            .secrets_for_inquest(2)
            .unwrap()
            .open_edge(context.as_bytes(), &disclosed.key)
            .unwrap();
        let layout = answer.body.statement.layout().clone();
        FalseEdge { edges: edges.clone(), other: one.ring_index, layout, disclosure, by_signer }
    };
    let run = wardround_proofs::Run { values: 6000, word_bits: 7, value_bits: 64, weight: 1 };
    let layout = wardround_proofs::Layout::new(&[vec![run]], 0).unwrap();
    let mut stripped = answer.clone();
    stripped.body.proof.truncate(32);
    let offences = [
        Offence::FalseAnswer(answer.clone().into()),
        Offence::FalseAnswer(stripped.into()),
        Offence::FalseEdge(false_edge(one, true).into()),
        Offence::FalseEdge(false_edge(one, false).into()),
        Offence::FalseEdge(false_edge(another, true).into()),
        Offence::FalseEdge(FalseEdge { layout, ..false_edge(one, true) }.into()),
    ];
    for offence in offences {
        let conviction = Conviction {
            round: 2,
            membership: admit(site.me.name.as_str(), Role::Site, &site.me.key),
            offence,
        };
        assert!(!conviction.is_proved(&root().public(), &alliance.ledger.study().unwrap().charter.body));
    }
}

/// The leader adds the true sum to a model of its own choice. Nobody can notice that, as the threat model says.
#[test]
fn a_version_that_is_not_the_mean_is_in_the_signed_log_and_costs_no_site_its_good_name() {
    let mut alliance = Alliance::with_model(3, "invite = 3\nquorum = 3", zeros(100));
    alliance.save(1);
    let tensor = alliance.model.tensors().next().unwrap().0.clone();
    alliance.model = Model::from_tensors([(tensor, (-0.5f32).to_le_bytes().repeat(100))]).unwrap();
    alliance.save(1);
    let (tensor, bytes) = alliance.model.tensors().next().unwrap();
    assert!(tensor.dtype.values(bytes)[0] < -0.4);
    let hash = Digest::of(alliance.model.bytes()).to_string();
    alliance.save(1);
    assert!(alliance.export().lines().any(|line| line.contains(r#""kind":"saved""#) && line.contains(&hash)));
    assert_eq!((alliance.convicted(), alliance.suspended()), (vec![], vec![]));
}
