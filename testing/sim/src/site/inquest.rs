//! How a site answers for an upload that the simulator forged.
//!
//! The agent would see that the question is about other bytes than its own, and keep silent. So the simulator answers:
//! truly if the row allows that, and otherwise with a proof that does not hold.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use wardround_identity::{Digest, Kit};
use wardround_protocol::{
    Answer, Edges, FullAnswer, Question, Reply, SiteEvents, SiteMessage, SiteQuestion, Slice,
};
use wardround_secagg::mask_words;

use super::actor::{Actor, Forged};
use crate::garbage::Sender;

/// Takes the questions about forged uploads out of the agent's site events, and answers them.
pub fn intercept(actor: &Arc<Actor>, site_events: &mut SiteEvents) {
    let (Some(pending), state) = (&mut site_events.pending_questions, actor.state.borrow()) else { return };
    let forged = |asked: &SiteQuestion| state.forged.get(&asked.placement.context.round).cloned();
    for asked in pending.questions.extract_if(.., |asked| forged(asked).is_some()) {
        let forged = forged(&asked).filter(|forged| forged.answers && asked.wants_answer);
        if let Some((kit, forged)) = state.kit.clone().zip(forged) {
            tokio::spawn(send_answer(actor.clone(), kit, forged, asked));
        }
    }
}

async fn send_answer(actor: Arc<Actor>, kit: Kit, forged: Arc<Forged>, asked: SiteQuestion) -> Option<()> {
    let sender = Sender::new(actor.name.clone(), kit.clone(), actor.host.recorder.clone());
    let answer = tokio::task::spawn_blocking(move || answer(&kit, &forged, asked)).await.ok()??;
    let message = SiteMessage::Reply(Reply::Answer(Box::new(answer)));
    for turn in actor.site.. {
        if sender.send(turn, &message).await {
            break;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Some(())
}

fn answer(kit: &Kit, forged: &Forged, asked: SiteQuestion) -> Option<FullAnswer> {
    let SiteQuestion { placement, seal, statement, row, opened, .. } = asked;
    let (context, layout) = (&placement.context, statement.layout().clone());
    let (study, round) = (context.study, context.round);
    let question =
        Question { study, round, context: context.digest(), layout: *layout.digest(), row, side: None };
    let counted = placement.neighbours.iter().filter(|other| seal.counted[other.ring_index]);
    let ends = BTreeSet::from_iter(counted.map(|other| other.end()));
    let slice = Slice::of(&forged.words, question.bytes_in(&layout));
    let mut answer = Answer {
        question,
        ring_index: placement.own.ring_index,
        statement,
        commitments: forged.commitments.clone(),
        words: question.words_in(&layout, &slice, &Digest::of(&forged.words))?,
        opened,
        counted_neighbours: ends.iter().map(|end| end.ring_index.0).collect(),
        proof: Bytes::new(),
    };
    let (asked, case) = (question.in_layout(&layout)?, answer.case());
    let points = asked.edges(&forged.seeds, case.counted_neighbours, &mask_words)?;
    let bluff = |_| {
        let mut bytes = [&asked.digest(&case)[..], points.as_flattened()].concat();
        bytes.resize(asked.answer_bytes(points.len()), 0);
        bytes
    };
    let true_answer = asked.answer(&case, &forged.seeds, &mask_words, &mut rand::rng());
    answer.proof = true_answer.map_or_else(bluff, |answer| answer.bytes).into();
    let edges = Edges { question, own: placement.own.end(), points: ends.into_iter().zip(points).collect() };
    Some(FullAnswer { answer: kit.key.sign(answer), edges: kit.key.sign(edges), slice })
}
