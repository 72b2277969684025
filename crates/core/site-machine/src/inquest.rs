//! After a round: keep what an inquest would need, and check a question before replying to it.
//!
//! A reply shows nothing of the update. The site takes no fact on trust: it checks the round against the context that it
//! signed, and the counted set against the holders' signatures. It considers one row for each round, and records which
//! before it replies.

use std::collections::BTreeMap;

use wardround_identity::{Digest, Signed};
use wardround_protocol::{Cursor, Edges, PendingQuestions, SiteQuestion, Stage};
use wardround_secagg::RingIndex;

use crate::case::{Case, Cases};
use crate::kept::Kept;
use crate::memory::only;
use crate::misbehaviour::require;
use crate::reply::{ReplyJob, Task};
use crate::{Effect, Identity, Misbehaviour};

/// The most rounds for which a site keeps what an inquest needs. An honest coordinator lists fewer.
const MOST_CASES: usize = 8;

/// A site's part in inquests since it booted.
#[derive(Default)]
pub(crate) struct Respondent {
    /// The digest of the last list of pending questions.
    pub heard: Digest,
    /// The last upload, for as long as an answer may need it.
    pub upload: Option<Kept>,
    /// For each reply so far, the round that was under way when the site gave it. A reply is named by its inquest's round,
    /// and by the neighbour if it is a disclosure. The site gives it again if it is still asked in a later round.
    given: BTreeMap<(u64, Option<RingIndex>), u64>,
}

impl Respondent {
    pub fn keep(&mut self, cases: &mut Cases, round: u64, case: Case) {
        cases.retain(|_, case| case.row.is_some());
        cases.insert(round, case);
        if cases.len() > MOST_CASES {
            cases.pop_first();
        }
        self.upload = None;
    }

    /// `cursor` is that of the site events which brought the list, since its node may lag.
    pub fn hear(
        &mut self,
        me: &Identity,
        cases: &mut Cases,
        cursor: Cursor,
        pending: PendingQuestions,
    ) -> Vec<Effect> {
        self.heard = pending.digest;
        let mut effects = Vec::new();
        // One question for each round, so that no list has the site disclose two seeds of one upload at once.
        let questions = pending.questions.into_iter().map(|asked| (asked.placement.context.round, asked));
        for (round, asked) in BTreeMap::from_iter(questions) {
            match cases.get_mut(&round).map(|case| self.jobs(me, case, asked, cursor.round)) {
                Some(Ok(jobs)) => effects.extend(jobs.into_iter().map(|job| Effect::Reply(Box::new(job)))),
                Some(Err(lie)) => effects.push(Effect::Caught { round, lie }),
                None => effects.push(Effect::CannotAnswer { round }),
            }
        }
        // If nothing is asked as a round ends, nothing will be later.
        let is_over = |round| (cursor.round, cursor.stage) >= (round, Stage::Ended);
        cases.retain(|&round, case| !is_over(round) || case.row.is_some() && pending.rounds.contains(&round));
        self.upload.take_if(|kept| is_over(kept.round) && !pending.unanswered.contains(&kept.round));
        self.upload.take_if(|kept| !cases.contains_key(&kept.round));
        self.given.retain(|(round, _), _| cases.contains_key(round));
        effects
    }

    fn jobs(
        &mut self,
        me: &Identity,
        case: &mut Case,
        asked: SiteQuestion,
        now: u64,
    ) -> Result<Vec<ReplyJob>, Misbehaviour> {
        case.check(me, &asked)?;
        require(only(&mut case.row, &asked.row), Misbehaviour::SecondRow)?;
        let round = asked.placement.context.round;
        let mut tasks = Vec::new();
        if let Some(theirs) = &asked.dispute {
            tasks.push((Some(theirs.body.own.ring_index), disclosure(&asked, theirs)?));
        }
        if asked.wants_answer {
            let upload = self.upload.clone().filter(|kept| kept.round == round);
            tasks.push((None, Task::Answer(upload.map(Box::new))));
        }
        tasks.retain(|&(neighbour, _)| {
            let is_due = self.given.get(&(round, neighbour)).is_none_or(|&given| given < now);
            if is_due {
                self.given.insert((round, neighbour), now);
            }
            is_due
        });
        let job = |(_, task)| ReplyJob {
            asked: asked.clone(),
            secrets: case.secrets.clone(),
            key: me.key.clone(),
            task,
        };
        Ok(tasks.into_iter().map(job).collect())
    }
}

/// Checks that a counted neighbour has signed a point for its edge with this site, in this very row.
fn disclosure(asked: &SiteQuestion, theirs: &Signed<Edges>) -> Result<Task, Misbehaviour> {
    let (own, ring_index) = (asked.placement.own.end(), theirs.body.own.ring_index);
    let signed_point = || {
        let other = asked.counted_neighbours().find(|other| other.ring_index == ring_index)?;
        let edges = theirs.verify(&other.member.membership.body.key).ok()?;
        let (end, point) = edges.with(own.ring_index)?;
        // A key that the neighbour does not own could be a third site's, whose seed with this one would be disclosed.
        let is_genuine = (edges.question, edges.own, end) == (asked.question(), other.end(), own)
            && other.member.dealing.body.owns_mask_key();
        is_genuine.then_some(Task::Disclose { other: other.end(), theirs: point })
    };
    signed_point().ok_or(Misbehaviour::FalseDispute { ring_index })
}
