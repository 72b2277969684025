//! A hospital's own rules keep its agent out of rounds, and never make it a suspect.

use std::sync::Arc;

use tokio::time::sleep;
use wardround_identity::Digest;
use wardround_protocol::{
    Confirmation, Endorsement, PendingQuestions, Reply, SealSummary, SiteMessage, SiteQuestion, Stage,
};
use wardround_secagg::mask_words;
use wardround_site::{Stopped, stored_memory};

use crate::fake::State;
use crate::play::*;
use crate::rig::*;

/// The true question about the agent's first row, in a round that counted every site.
pub fn question(rig: &Rig, formed: &Formed) -> SiteQuestion {
    let (play, context) = (&rig.play, formed.context.digest());
    let seal = SealSummary { counted: vec![true; SITES].into(), uploads: Digest::default(), side: None };
    let confirmation =
        Confirmation { study: formed.context.study, round: ROUND, context, seal: seal.digest() };
    let sign =
        |holder: usize| (holder_index_of(holder), play.kits[holder].key.sign(confirmation.clone()).signature);
    let (format, memory) =
        (play.format(formed), stored_memory(&rig.path("")).unwrap().decrypted(&play.kits[0].key));
    let secrets = memory.secrets_for_inquest(ROUND).unwrap();
    let own_masks = secrets.masks(context.as_bytes(), play.ring_index_of(formed, 0), &[]).unwrap();
    let row = wardround_proofs::Question::new(format.layout(), *context.as_bytes(), 0).unwrap();
    SiteQuestion {
        placement: play.placement(formed, 0),
        committee: Arc::new(play.committee()),
        seal: Arc::new(seal),
        endorsement: Arc::new(Endorsement { signatures: (0..HOLDERS).map(sign).collect() }),
        side_key: None,
        statement: format.statement(play.sent.deals[&0].dealing.body.weight),
        row: 0,
        opened: row.opened_masks(&own_masks.seeds(), &mask_words).unwrap(),
        wants_answer: true,
        dispute: None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_whose_rules_now_refuse_the_study_still_answers_the_inquest_into_its_last_round() {
    for (rules, refuses_for_good) in [("least_quorum = 50", true), ("hours = []", false)] {
        let mut rig = Rig::new();
        rig.boot();
        let formed = rig.upload().await;
        let questions = vec![question(&rig, &formed)];
        rig.cut_power().await;
        rig.policy = toml::from_str(rules).unwrap();
        rig.state().messages.clear();
        rig.state().pending_questions = PendingQuestions {
            digest: Digest::of(b"asked"),
            rounds: vec![ROUND],
            unanswered: vec![ROUND],
            questions,
        };
        rig.next_round();
        rig.announce(Stage::Keys, [rig.play.invitation()]);
        rig.boot();

        let is_answer = |message: &SiteMessage| matches!(message, SiteMessage::Reply(Reply::Answer(_)));
        rig.until(|state: &State| state.messages.iter().any(is_answer)).await;
        sleep(60 * SECOND).await;
        assert!(rig.is_running() && rig.state().messages.iter().all(is_answer), "{rules}");

        rig.state().pending_questions = PendingQuestions::default();
        rig.state().finished = !refuses_for_good;
        assert_eq!(matches!(rig.exit().await, Err(Stopped::Policy(_))), refuses_for_good, "{rules}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_outside_its_hours_keeps_asking_for_the_invitation_that_it_has_put_off() {
    let mut rig = Rig::new();
    rig.policy = toml::from_str("hours = []").unwrap();
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    rig.boot();
    sleep(60 * SECOND).await;
    let state = rig.state();
    assert!(state.messages.is_empty() && (2..200).contains(&state.polls.len()), "{}", state.polls.len());
    let last = state.polls.iter().rfind(|poll| poll.hold_ms > 0).unwrap();
    assert!(last.resting && last.after.round < ROUND, "{last:?}");
}
