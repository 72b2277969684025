//! What each site is told of the open inquests.

use wardround_identity::{Digest, Name};
use wardround_protocol::{PendingQuestions, SiteQuestion};
use wardround_secagg::RingIndex;

use super::Inquests;
use super::record::{Record, Respondent};

/// The most inquests that are listed to one site. It must stay below the site's `MOST_CASES`.
const MOST_ROUNDS: usize = 6;

/// A site's part in one inquest.
struct Duty<'a> {
    record: &'a Record,
    ring_index: RingIndex,
    respondent: &'a Respondent,
    dispute: Option<RingIndex>,
}

impl Inquests {
    /// `heard` is the digest of the last list that the site got.
    ///
    /// A suspended site is asked again in each round, since a node's fault may have cost it its reply.
    pub fn pending_questions(&self, site: &Name, heard: Digest, last_round: u64) -> PendingQuestions {
        let mut duties: Vec<_> = self.open.values().rev().filter_map(|record| record.duty(site)).collect();
        duties.sort_by_key(|duty| !duty.respondent.owes);
        duties.truncate(MOST_ROUNDS);
        let asked = Vec::from_iter(duties.iter().map(|duty| {
            let Respondent { has_answered, suspended_at, .. } = duty.respondent;
            (duty.round(), has_answered, duty.dispute, suspended_at.map(|_| last_round))
        }));
        let digest = if asked.is_empty() {
            Digest::default()
        } else {
            Digest::of_value("wardround pending questions v1", &asked)
        };
        let pressing = duties.iter().filter(|duty| digest != heard && duty.respondent.owes);
        PendingQuestions {
            digest,
            rounds: duties.iter().map(Duty::round).collect(),
            unanswered: duties.iter().filter(|it| !it.respondent.has_answered).map(Duty::round).collect(),
            questions: pressing.map(Duty::question).collect(),
        }
    }
}

impl Record {
    /// `None` once nothing can be asked of the site any more.
    fn duty(&self, site: &Name) -> Option<Duty<'_>> {
        let (ring_index, respondent) = self.respondent(site)?;
        (respondent.owes || self.has_unconfirmed_edge(ring_index)).then(|| Duty {
            record: self,
            ring_index,
            respondent,
            dispute: self.disputes().get(&ring_index).copied(),
        })
    }
}

impl Duty<'_> {
    fn round(&self) -> u64 {
        self.record.question.round
    }

    fn question(&self) -> SiteQuestion {
        let Self { record, ring_index, respondent, dispute } = *self;
        SiteQuestion {
            placement: record.dealt.placement(ring_index),
            committee: record.dealt.holders.committee.clone(),
            seal: record.seal.clone(),
            endorsement: record.endorsement.clone(),
            side_key: record.side_key,
            statement: record.statement(respondent),
            row: record.question.row,
            opened: respondent.opened,
            wants_answer: !respondent.has_answered,
            dispute: dispute.and_then(|other| record.respondents[&other].edges.clone()),
        }
    }
}
