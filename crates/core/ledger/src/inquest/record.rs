//! One inquest: who has yet to answer, and which edges have found no match.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{Attestation, Endorsement, Event, InquestCause, Member, Question, SealSummary};
use wardround_secagg::inquest::Claim;
use wardround_secagg::{End, RingIndex};

use crate::audit::Audit;
use crate::round::{Dealt, Phase, Releasing};
use crate::{Inquiry, Roster, Round};

/// Sites have this many further rounds to answer for a saved round, so that the study need not wait. After a change of
/// size they have none, or a forger could use the bound that it has lifted.
const ROUNDS_OF_GRACE: u64 = 2;

/// What the ledger keeps of a round for its inquest. It holds no share and no sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub question: Question,
    /// The round's cohort and committee, without the encrypted shares.
    pub dealt: Dealt,
    pub seal: Arc<SealSummary>,
    pub endorsement: Arc<Endorsement>,
    pub cause: InquestCause,
    /// The counted sites, by ring index, but for those that were excused.
    pub respondents: BTreeMap<RingIndex, Respondent>,
    /// The signed edges that have found no match yet, by signer and then by the other end. An edge that both ends sign
    /// alike is forgotten.
    pub unmatched: BTreeMap<(RingIndex, RingIndex), Attestation>,
    /// Edges whose ends differ, the later to answer first. Only that one owes the opening, so a site that has
    /// answered need not keep its secrets for a neighbour that may never return.
    pub disputes: BTreeSet<(RingIndex, RingIndex)>,
}

/// A counted site that the inquest asks for a proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Respondent {
    pub claim: Claim,
    pub has_answered: bool,
    /// Whether the site has yet to answer, or to open the edges that it must.
    pub owes: bool,
    is_suspended: bool,
}

impl Record {
    /// `None` unless the round's seal was endorsed, and the inquiry is of the sites that it counts.
    pub fn new(round: Round, Inquiry { cause, shape, scope, claims, .. }: Inquiry) -> Option<Self> {
        let Phase::Unmask(Releasing { sealed, endorsement, .. }) = round.phase else { return None };
        let (mut dealt, seal) = (sealed.intake.dealt, sealed.seal.summary());
        (dealt.share_places, dealt.share_files) = Default::default();
        let (context, challenge) = (dealt.context_digest, dealt.challenge);
        let question = Question {
            study: dealt.context.study,
            round: dealt.context.round,
            context,
            challenge,
            shape,
            scope,
        };
        let counted = seal.counted.indices_where(|&counted| counted);
        let respondent = |(ring_index, claim)| {
            (ring_index, Respondent { claim, has_answered: false, owes: true, is_suspended: false })
        };
        counted.eq(claims.keys().copied()).then(|| Self {
            question,
            dealt,
            seal: Arc::new(seal),
            endorsement,
            cause,
            respondents: claims.into_iter().map(respondent).collect(),
            unmatched: BTreeMap::new(),
            disputes: BTreeSet::new(),
        })
    }

    pub fn member(&self, ring_index: RingIndex) -> &Member {
        &self.dealt.cohort.members[ring_index]
    }

    pub fn end(&self, ring_index: RingIndex) -> End {
        self.member(ring_index).end(ring_index)
    }

    pub fn respondent(&self, site: &Name) -> Option<(RingIndex, &Respondent)> {
        let ring_index = *self.dealt.ring_indices.get(site)?;
        Some((ring_index, self.respondents.get(&ring_index)?))
    }

    pub fn concerns(&self, site: &Name) -> bool {
        self.respondent(site).is_some()
    }

    pub fn counted_neighbours(&self, ring_index: RingIndex) -> impl Iterator<Item = RingIndex> {
        self.dealt.context.ring.neighbours(ring_index).filter(|&other| self.seal.counted[other])
    }

    /// The neighbours whose match this site's edges have not found.
    pub fn unmatched_with(&self, ring_index: RingIndex) -> impl Iterator<Item = RingIndex> {
        self.unmatched.range(pairs_from(ring_index)).map(|(&(_, other), _)| other)
    }

    pub fn is_disputed(&self, one: RingIndex, other: RingIndex) -> bool {
        self.disputes.contains(&(one, other)) || self.disputes.contains(&(other, one))
    }

    /// The last round to which its debtors may be invited.
    pub fn due_after(&self) -> u64 {
        self.question.round
            + match self.cause {
                InquestCause::SpotCheck | InquestCause::Understated => ROUNDS_OF_GRACE,
                InquestCause::Garbage | InquestCause::SizeChange => 0,
            }
    }

    pub fn debtors(&self) -> impl Iterator<Item = &Name> {
        self.respondents
            .iter()
            .filter(|(_, respondent)| respondent.owes)
            .map(|(&ring_index, _)| self.member(ring_index).site())
    }

    /// The sites whose proofs rest on an edge that nobody else has vouched for.
    pub fn uncleared(&self) -> impl Iterator<Item = &Name> {
        let ring_indices =
            self.respondents.keys().filter(|&&ring_index| self.unmatched_with(ring_index).next().is_some());
        ring_indices.map(|&ring_index| self.member(ring_index).site())
    }

    pub fn is_awaited(&self) -> bool {
        self.debtors().next().is_some()
    }

    pub fn has_unmatched_edges(&self) -> bool {
        self.uncleared().next().is_some()
    }

    /// Returns how many disputes it raised, or `None` if no answer was wanted.
    pub fn take_answer(
        &mut self,
        ring_index: RingIndex,
        edges: Vec<(RingIndex, Attestation)>,
    ) -> Option<usize> {
        self.respondents.get_mut(&ring_index).filter(|respondent| !respondent.has_answered)?.has_answered =
            true;
        let before = self.disputes.len();
        for (other, own) in edges {
            let theirs = self.unmatched.get(&(other, ring_index)).map(|theirs| theirs.commitments);
            if theirs == Some(own.commitments) {
                self.unmatched.remove(&(other, ring_index));
                continue;
            }
            self.unmatched.insert((ring_index, other), own);
            if theirs.is_some() && self.respondents.contains_key(&other) {
                self.disputes.insert((ring_index, other));
            }
        }
        Some(self.disputes.len() - before)
    }

    /// Ends the site's debts and disputes, and says whether it was a respondent. Its edges stay unmatched.
    pub fn excuse(&mut self, site: &Name) -> bool {
        let Some((ring_index, _)) = self.respondent(site) else { return false };
        self.disputes.retain(|&(later, earlier)| later != ring_index && earlier != ring_index);
        self.respondents.remove(&ring_index).is_some()
    }

    pub fn settle(&mut self, roster: &Roster, audit: &mut Audit) {
        let members = self.respondents.keys().map(|&ring_index| &self.member(ring_index).membership.body);
        let gone: Vec<_> =
            members.filter(|member| !roster.still_has(member)).map(|member| member.name.clone()).collect();
        gone.iter().for_each(|site| _ = self.excuse(site));
        for (&ring_index, respondent) in &mut self.respondents {
            let must_open = || self.disputes.range(pairs_from(ring_index)).next().is_some();
            if respondent.owes && respondent.has_answered && !must_open() {
                respondent.owes = false;
                let site = self.dealt.cohort.members[ring_index].site().clone();
                audit.record(Event::Answered { round: self.question.round, site });
            }
        }
    }

    pub fn suspend(&mut self, audit: &mut Audit) {
        for (&ring_index, respondent) in
            self.respondents.iter_mut().filter(|(_, respondent)| respondent.owes && !respondent.is_suspended)
        {
            respondent.is_suspended = true;
            let site = self.dealt.cohort.members[ring_index].site().clone();
            audit.record(Event::Suspended { round: self.question.round, site });
        }
    }
}

/// The range of all pairs that begin with this ring index.
fn pairs_from(first: RingIndex) -> RangeInclusive<(RingIndex, RingIndex)> {
    (first, RingIndex(0))..=(first, RingIndex(u32::MAX))
}
