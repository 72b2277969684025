//! A coordinator that asks again and again, and takes no answer, cannot make the agent's work pile up.

use std::cell::Cell;

use tokio::runtime::Handle;
use tokio::time::sleep;
use wardround_identity::Digest;
use wardround_protocol::{Cursor, KeepUp, PendingQuestions, Reply, SiteEvent, SiteMessage, Stage};

use crate::fake::TICK;
use crate::play::*;
use crate::policy::question;
use crate::rig::*;

const REPEATS: usize = 100;
/// The first of each kind of work may be under way.
const MOST_NEW_TASKS: usize = 3;

/// Each task holds what it is to send or to work on.
fn tasks() -> usize {
    Handle::current().metrics().num_alive_tasks()
}

/// Each poll brings the event again.
async fn repeat(rig: &Rig, stage: Stage, event: SiteEvent) {
    for voidings in 0..REPEATS as u32 {
        let cursor = Cursor { round: ROUND, stage, voidings };
        rig.state().cursor = cursor;
        rig.state().events.push((cursor, event.clone()));
        sleep(4 * TICK).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_is_repeated_while_no_message_is_taken_is_confirmed_once() {
    let (mut rig, _) = Rig::running().await;
    let formed = rig.upload().await;
    let play = &mut rig.play;
    play.tell_each(1..SITES, Stage::Upload, |play, site| SiteEvent::Placement(play.placement(&formed, site)));
    (1..SITES).for_each(|site| drop(play.train(site, 0.1)));
    let sealed = SiteEvent::Sealed(play.seal(&formed, &[play.ring_index_of(&formed, 0)]).into());
    let before = tasks();
    rig.state().messages.clear();
    rig.state().takes_no_messages = true;
    repeat(&rig, Stage::Confirm, sealed).await;
    assert!(tasks() <= before + MOST_NEW_TASKS, "{before} tasks have become {}", tasks());

    rig.state().takes_no_messages = false;
    sleep(60 * SECOND).await;
    assert!(matches!(rig.state().messages[..], [SiteMessage::Confirm(_)]));
}

#[tokio::test(start_paused = true)]
async fn advice_that_is_repeated_is_taken_once() {
    let (rig, _) = Rig::running().await;
    let (before, base) = (tasks(), rig.play.invitation.base);
    repeat(&rig, Stage::Upload, SiteEvent::KeepUp(KeepUp { base, after_ms: 1_000_000 })).await;
    assert!(tasks() <= before + MOST_NEW_TASKS, "{before} tasks have become {}", tasks());
}

/// A site answers again in each later round, and a coordinator may number rounds as fast as it likes.
#[tokio::test(start_paused = true)]
async fn a_question_that_is_repeated_in_made_up_rounds_has_one_answer_under_way_until_it_is_dropped() {
    let (mut rig, _) = Rig::running().await;
    let formed = rig.upload().await;
    sleep(SECOND).await;
    let (before, questions) = (tasks(), vec![question(&rig, &formed)]);
    rig.state().pending_questions = PendingQuestions {
        digest: Digest::of(b"asked"),
        rounds: vec![ROUND],
        unanswered: vec![ROUND],
        questions,
    };
    rig.state().takes_no_messages = true;
    for _ in 0..REPEATS {
        rig.state().cursor.round += 1;
        sleep(4 * TICK).await;
    }
    assert!(tasks() <= before + MOST_NEW_TASKS, "{before} tasks have become {}", tasks());

    let is_answer = |message: &&SiteMessage| matches!(message, SiteMessage::Reply(Reply::Answer(_)));
    let answers = || rig.state().messages.iter().filter(is_answer).count();
    rig.state().takes_no_messages = false;
    sleep(60 * SECOND).await;
    assert_eq!(answers(), 1);

    // The next round gets the answer again, unless the inquest has ended before a node took it.
    for (is_taken, expected) in [(true, 2), (false, 2)] {
        rig.state().takes_no_messages = !is_taken;
        rig.state().cursor.round += 1;
        sleep(SECOND).await;
        assert_eq!(answers(), expected);
    }
    rig.state().pending_questions = PendingQuestions::default();
    sleep(60 * SECOND).await;
    rig.state().takes_no_messages = false;
    sleep(60 * SECOND).await;
    assert_eq!(answers(), 2);
}

thread_local! {
    /// How many pieces of blocking work end at once, before one takes a day.
    static QUICK_PIECES: Cell<i32> = const { Cell::new(-1) };
}

/// Each piece of a round's blocking work hangs in turn. A task that went on waiting for it would keep the site's update.
#[tokio::test(start_paused = true)]
async fn no_job_is_waited_for_once_its_round_has_ended() {
    wardround_threads::simulate(|| {
        let is_slow = QUICK_PIECES.replace(QUICK_PIECES.get() - 1) == 0;
        86_400 * SECOND * is_slow.into()
    });
    let mut still_awaited = Vec::new();
    for piece in 0.. {
        let (mut rig, _) = Rig::running().await;
        let formed = rig.form_cohort().await;
        sleep(SECOND).await;
        let before = tasks();
        QUICK_PIECES.set(piece);
        rig.open_uploads(&formed);
        sleep(5 * SECOND).await;
        if !rig.receipts().is_empty() {
            break;
        }
        assert!(QUICK_PIECES.get() < 0, "the upload failed although nothing hung");
        rig.next_round();
        sleep(60 * SECOND).await;
        // The piece that hangs is a task too.
        still_awaited.extend((tasks() > before + 1).then_some(piece));
    }
    // The upload's file can be erased only after its write has ended.
    assert!(still_awaited.len() <= 1, "the pieces {still_awaited:?} are still waited for");
}
