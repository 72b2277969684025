//! A coordinator that lies to a site in an inquest, with holders who sign any set and neighbours who sign any edge.
//!
//! `testing/dst/tests/inquest` has the lies that need no accomplice, against the real ledger.

use std::sync::Arc;

use wardround_fixtures::key_of_side;
use wardround_identity::{Digest, codec};
use wardround_proofs::NoAnswer;
use wardround_protocol::{
    Cohort, Confirmation, Context, Cursor, Dealing, Edges, Endorsement, PendingQuestions, Reply, SealSummary,
    SiteEvent, SiteEvents, SiteQuestion, Stage, Trailer, UploadProof,
};
use wardround_secagg::{ListIndex, Ring, RingIndex, Side, mask_words};
use wardround_site_machine::{Effect, Input, Misbehaviour, Replied};

use crate::coordinator::VICTIM;
use crate::plans::lying_plans;
use crate::play::*;

#[test]
fn a_site_answers_after_a_reboot_if_it_kept_its_upload_and_otherwise_signs_the_same_edges() {
    for play in [Play::new(), Play::private(8.0, 10)] {
        let (mut play, _, asked) = asked_in(play);
        let file = play.kept_file(VICTIM);
        play.reboot(VICTIM);
        let Replied { reply, no_answer } = only_reply(&mut play, &asked);
        assert_eq!(no_answer, Some(NoAnswer::OtherUpload));

        play.reboot(VICTIM);
        assert_eq!(play.sites[VICTIM].take_back_upload(file), Some(ROUND));
        let Reply::Answer(full) = only_reply(&mut play, &asked).reply else { panic!("no answer") };
        assert!(full.answer.body.judge().unwrap().edges().is_some());
        assert_eq!(reply, Reply::Edges(full.edges));
    }
}

/// Its machine is played as having flipped a bit between masking and hashing.
#[test]
fn a_site_whose_own_words_are_wrong_never_signs_the_answer_that_would_convict_it() {
    let (mut play, formed, asked) = asked_in(Play::new());
    let mut words = play.sent.uploads[&VICTIM].words.as_deref().unwrap().to_vec();
    words[0] ^= 1;
    let (hash, trailer) = (Digest::of(&words), play.trailer(&formed, VICTIM));
    let signed = play.kits[VICTIM].key.sign(UploadProof { words: hash, ..trailer.signed.body.clone() });
    let record = codec::encode(&Trailer { signed, ..trailer });
    let mut stored = serde_json::to_value(&play.stored[VICTIM]).unwrap();
    stored["cases"][ROUND.to_string()]["words"] = serde_json::to_value(hash).unwrap();
    play.stored[VICTIM] = serde_json::from_value(stored).unwrap();
    play.reboot(VICTIM);
    let file = [&words[..], &record, &(record.len() as u64).to_le_bytes()].concat();
    assert_eq!(play.sites[VICTIM].take_back_upload(bytes::Bytes::from(file)), Some(ROUND));
    let Replied { reply, no_answer } = only_reply(&mut play, &asked);
    assert!(matches!((reply, no_answer), (Reply::Edges(_), Some(NoAnswer::WordsDiffer))));
}

#[test]
fn the_row_is_on_disk_before_the_site_replies() {
    let (mut play, _, asked) = asked_in(Play::new());
    let effects = play.sites[VICTIM].step(events(vec![asked]), wardround_identity::Time(0), &mut rand::rng());
    assert!(matches!(&effects[..], [Effect::Persist(_), .., Effect::Reply(_)]), "{effects:?}");
}

#[test]
fn the_holders_sign_a_set_that_has_the_wrong_size_or_does_not_count_the_victim() {
    for (places, expected) in [(SITES + 1, Misbehaviour::SealSize), (SITES, Misbehaviour::NotCounted)] {
        let (mut play, formed, _) = asked_in(Play::new());
        let own = play.ring_index_of(&formed, VICTIM);
        let asked =
            question(&play, &formed, RingIndex::all().take(places).map(|other| other != own).collect());
        assert_eq!(replies(&mut play, vec![asked]).unwrap_err(), expected);
    }
}

#[test]
fn a_list_with_many_disputes_gets_one_seed_and_that_is_a_liars_own() {
    let (mut play, formed, asked) = asked_in(Play::new());
    let liars =
        Vec::from_iter(asked.counted_neighbours().map(|other| play.site_at(&formed, other.ring_index)));
    let list = liars.iter().map(|&liar| disputed_by(liar, &play, &formed, &asked)).collect();
    let [Replied { reply: Reply::Disclosure(disclosed), .. }] = &replies(&mut play, list).unwrap()[..] else {
        panic!("not one disclosure")
    };
    let (own, context) = (asked.placement.own.end(), formed.context.digest());
    let opened = asked
        .counted_neighbours()
        .filter(|other| disclosed.disclosure.edge_seed(context.as_bytes(), (own, other.end())).is_some());
    assert_eq!(Vec::from_iter(opened.map(|other| other.ring_index)), [disclosed.other]);
}

/// To disclose its seed with the colluder, the victim would show the secret that it shares with the key's true owner.
#[test]
fn a_colluder_deals_an_honest_sites_mask_key_and_disputes_its_edge_with_the_victim() {
    const COLLUDER: usize = 0;
    let mut play = Play::dealt();
    let mut members = play.members();
    let mask_key = members[1].dealing.body.mask_key;
    members[COLLUDER].dealing =
        play.kits[COLLUDER].key.sign(Dealing { mask_key, ..members[COLLUDER].dealing.body.clone() });
    let mut formed = play.form_of(Cohort::arrange(members));
    formed.context.ring = Ring::complete(SITES as u32);
    play.tell(VICTIM, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, VICTIM))]);
    play.train(VICTIM, 0.5);

    let asked = disputed_by(COLLUDER, &play, &formed, &question(&play, &formed, vec![true; SITES]));
    let ring_index = play.ring_index_of(&formed, COLLUDER);
    assert_eq!(replies(&mut play, vec![asked]).unwrap_err(), Misbehaviour::FalseDispute { ring_index });
}

/// An inquest asks only about wide words.
#[test]
fn under_any_plan_a_site_gives_a_true_answer_of_one_length_whatever_the_size_of_its_update() {
    for plan in lying_plans().split_off(2) {
        let lengths = [0.0, 1e-4, -1.0].map(|value| {
            let mut play = Play::with_parameters(PARAMETERS + 1);
            play.invite_and_deal();
            let mut formed = play.form();
            formed.context.plan = wardround_plan::Plan {
                words: wardround_plan::Words::Wide,
                rotation: formed.context.plan.rotation,
                ..plan.clone()
            };
            play.tell(VICTIM, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, VICTIM))]);
            play.train(VICTIM, value);
            play.prove(VICTIM);
            let asked = question(&play, &formed, vec![true; SITES]);
            let Replied { reply, no_answer } = only_reply(&mut play, &asked);
            let Reply::Answer(full) = reply else { panic!("{plan:?}, {value}: {no_answer:?}") };
            assert!(full.answer.body.judge().unwrap().edges().is_some(), "{plan:?}, {value}");
            full.answer.body.proof.len()
        });
        assert_eq!(lengths, [lengths[0]; 3], "{plan:?}");
    }
}

#[test]
fn a_site_answers_about_no_other_side_than_the_one_that_the_holders_signed() {
    let mut turned = key_of_side(Side::Minus);
    turned.side = Side::Plus;
    for side_key in [Some(key_of_side(Side::Plus)), Some(turned), None] {
        let (mut play, _, asked) = asked_in(Play::private(8.0, 10));
        let lie = replies(&mut play, vec![SiteQuestion { side_key, ..asked }]).unwrap_err();
        assert_eq!(lie, Misbehaviour::OtherSide);

        let (mut play, formed, asked) = asked_in(Play::private(8.0, 10));
        let side = side_key.map(|key| key.hidden(formed.context.digest().as_bytes()));
        let seal = Arc::new(SealSummary { side, ..(*asked.seal).clone() });
        let lie = replies(&mut play, vec![SiteQuestion { seal, side_key, ..asked }]).unwrap_err();
        assert!(matches!(lie, Misbehaviour::ForgedConfirmation { .. }), "{lie:?}");
    }
}

/// A round in which the victim has proven its upload, and a true question about it.
fn asked_in(mut play: Play) -> (Play, Formed, SiteQuestion) {
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    play.draw_noise();
    play.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
    let formed = play.form();
    play.upload_all(&formed);
    play.prove(VICTIM);
    let asked = question(&play, &formed, vec![true; SITES]);
    (play, formed, asked)
}

/// A question to the victim about the first row, and a counted set that every holder has signed.
fn question(play: &Play, formed: &Formed, counted: Vec<bool>) -> SiteQuestion {
    let side_key = formed.context.rotation.map(|_| key_of_side(Side::Minus));
    let (side, hidden) =
        side_key.map(|key| (key.side, key.hidden(formed.context.digest().as_bytes()))).unzip();
    let seal = SealSummary { counted: counted.into(), uploads: Digest::default(), side: hidden };
    let (Context { study, round, .. }, context) = (&formed.context, formed.context.digest());
    let confirmation = Confirmation { study: *study, round: *round, context, seal: seal.digest() };
    let sign =
        |holder: usize| (holder_index_of(holder), play.kits[holder].key.sign(confirmation.clone()).signature);
    let placement = play.placement(formed, VICTIM);
    let statement = play.format(formed).statement(placement.own.member.dealing.body.weight);
    let secrets = play.stored[VICTIM].secrets_for_inquest(ROUND).unwrap();
    let opened = secrets.masks(context.as_bytes(), placement.own.ring_index, &[]).unwrap().seeds().on(side);
    let row = wardround_proofs::Question::new(statement.layout(), *context.as_bytes(), 0).unwrap().on(side);
    SiteQuestion {
        placement,
        committee: Arc::new(play.committee()),
        seal: Arc::new(seal),
        endorsement: Arc::new(Endorsement { signatures: (0..HOLDERS).map(sign).collect() }),
        side_key,
        statement,
        row: 0,
        opened: row.opened_masks(&opened, &mask_words).unwrap(),
        wants_answer: true,
        dispute: None,
    }
}

/// The same question, with a false edge that `liar` has signed.
fn disputed_by(liar: usize, play: &Play, formed: &Formed, asked: &SiteQuestion) -> SiteQuestion {
    let (own, points) = (play.placement(formed, liar).own.end(), vec![(asked.placement.own.end(), [7; 32])]);
    let edges = play.kits[liar].key.sign(Edges { question: asked.question(), own, points });
    SiteQuestion { wants_answer: false, dispute: Some(edges.into()), ..asked.clone() }
}

fn events(questions: Vec<SiteQuestion>) -> Input {
    let pending =
        PendingQuestions { rounds: vec![ROUND], unanswered: vec![ROUND], questions, ..Default::default() };
    let cursor = Cursor { round: ROUND, stage: Stage::Ended, voidings: 0 };
    Input::SiteEvents(SiteEvents { pending_questions: Some(pending), ..SiteEvents::nothing(cursor) })
}

fn replies(play: &mut Play, questions: Vec<SiteQuestion>) -> Result<Vec<Replied>, Misbehaviour> {
    let react = |effect| match effect {
        Effect::Reply(job) => Some(job.run(&mut rand::rng())),
        Effect::Caught { lie, .. } => Some(Err(lie)),
        _ => None,
    };
    play.step(VICTIM, events(questions)).into_iter().filter_map(react).collect()
}

fn only_reply(play: &mut Play, asked: &SiteQuestion) -> Replied {
    let [replied] = replies(play, vec![asked.clone()]).unwrap().try_into().unwrap();
    replied
}
