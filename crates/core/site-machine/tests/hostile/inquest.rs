//! A coordinator that lies about the residue of a site's upload in an inquest.
//!
//! A site answers only if the residue shows an update within its bounds. So a site that considers a residue which the
//! coordinator has shifted reveals one bit of its update, by answering or by keeping silent.

use std::sync::Arc;

use wardround_protocol::{Cursor, Docket, News, Notice, Stage, Summons};
use wardround_secagg::inquest::{Challenge, Projection, Scope};
use wardround_site_machine::{Effect, Input, Misbehaviour};

use crate::coordinator::VICTIM;
use crate::play::*;

/// The site keeps the bytes of one upload only, so after the next round it could no longer check the residue.
#[test]
fn it_names_a_false_residue_now_and_asks_for_the_answer_after_the_next_upload() {
    let (mut play, summons) = summons_with_false_residue();
    let mut effects =
        tell_victim(&mut play, Stage::Ended, None, Some(Summons { wants_answer: false, ..summons.clone() }));

    play.invitation.round += 1;
    let invitation = play.invitation();
    play.tell_each(0..VICTIM, Stage::Keys, |_, _| invitation.clone());
    tell_victim(&mut play, Stage::Keys, Some(invitation), None);
    let committee = Notice::Committee(play.committee().into());
    play.tell_each(0..VICTIM, Stage::Deal, |_, _| committee.clone());
    tell_victim(&mut play, Stage::Deal, Some(committee), None);
    let placement = Notice::Placement(play.placement(&play.form(), VICTIM));
    tell_victim(&mut play, Stage::Upload, Some(placement), None);
    play.train(VICTIM, 0.5);
    assert_eq!(play.sent.uploads[&VICTIM].upload.body.round, ROUND + 1);

    effects.extend(tell_victim(&mut play, Stage::Upload, None, Some(summons)));
    assert_never_considered(&effects);
}

#[test]
fn it_is_caught_with_a_false_residue_and_asks_again_after_a_reboot() {
    let (mut play, summons) = summons_with_false_residue();
    let mut effects = tell_victim(&mut play, Stage::Ended, None, Some(summons.clone()));
    play.reboot(VICTIM);
    effects.extend(tell_victim(&mut play, Stage::Ended, None, Some(summons)));
    assert_never_considered(&effects);
}

/// A round that was played honestly to its end, and a summons for the victim in which only the residue is false.
fn summons_with_false_residue() -> (Play, Summons) {
    let (play, formed) = Play::confirmed(&[]);
    let summons = Summons {
        placement: play.placement(&formed, VICTIM),
        committee: Arc::new(play.committee()),
        seal: Arc::new(play.seal(&formed, &[]).summary()),
        endorsement: Arc::new(play.endorsement()),
        challenge: Challenge([7; 32]),
        scope: Scope { votes: Default::default(), update: true },
        residue: Projection::from_fn(|_| 0),
        wants_answer: true,
        disputes: Vec::new(),
    };
    (play, summons)
}

/// Every docket lists the first round, so that the victim keeps its secrets.
fn tell_victim(
    play: &mut Play,
    stage: Stage,
    notice: Option<Notice>,
    summons: Option<Summons>,
) -> Vec<Effect> {
    let cursor = Cursor { round: play.invitation.round, stage, voidings: 0 };
    let docket = Docket { rounds: vec![ROUND], summonses: Vec::from_iter(summons), ..Docket::default() };
    let news = News { notices: Vec::from_iter(notice), docket: Some(docket), ..News::nothing(cursor) };
    play.step(VICTIM, Input::News(news))
}

#[track_caller]
fn assert_never_considered(effects: &[Effect]) {
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::Testify(_))));
    assert!(
        effects.iter().any(|effect| matches!(effect, Effect::Caught { lie: Misbehaviour::FalseResidue, .. }))
    );
}
