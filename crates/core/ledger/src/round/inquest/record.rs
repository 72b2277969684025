//! One inquest: what each site has signed, and so who still owes a reply.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed, codec};
use wardround_proofs::{Layout, Limits, OpenedMasks, Statement};
use wardround_protocol::{Edges, Endorsement, Event, Member, Question, SealSummary};
use wardround_secagg::{End, RingIndex, SideKey};

use crate::alliance::audit::Audit;
use crate::round::{Dealt, Phase, Releasing};
use crate::{Inquiry, Roster, Round};

/// What the ledger keeps of a round for its inquest. It holds no share and no sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub question: Question,
    pub layout: Layout,
    /// The round's cohort and committee, without the encrypted shares.
    pub dealt: Dealt,
    pub seal: Arc<SealSummary>,
    pub endorsement: Arc<Endorsement>,
    pub side_key: Option<SideKey>,
    /// The counted sites, but for those that were shut out or excused.
    pub respondents: BTreeMap<RingIndex, Respondent>,
    /// The pairs of respondents that signed different points for their edge, in the order in which that was found.
    differences: Vec<[RingIndex; 2]>,
    /// How much longer than other messages an answer may be.
    pub answer_allowance: usize,
}

/// A counted site that the inquest asks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Respondent {
    limits: Limits,
    pub opened: OpenedMasks,
    /// The hashes that the site signed with its upload.
    pub words: Digest,
    pub commitments: Digest,
    pub edges: Option<Arc<Signed<Edges>>>,
    pub has_answered: bool,
    /// Whether it has yet to answer, or is in a dispute.
    pub owes: bool,
    /// The newest version when the first round was invited without its reply.
    pub suspended_at: Option<u64>,
}

impl Record {
    /// `None` unless the round's seal was endorsed, and the inquiry fits the uploads that it counts and is one that honest sites
    /// can answer.
    pub fn new(round: Round, Inquiry { layout, row, sites, .. }: Inquiry) -> Option<Self> {
        let Phase::Unmask(Releasing { sealed, endorsement, .. }) = round.phase else { return None };
        let (side, side_key) = (sealed.side(), sealed.side_key);
        let (mut dealt, seal, uploads) = (sealed.intake.dealt, sealed.seal.summary(), sealed.intake.accepted);
        (dealt.share_places, dealt.share_files) = Default::default();
        let (study, round, context) = (dealt.context.study, dealt.context.round, dealt.context_digest);
        let question = Question { study, round, context, layout: *layout.digest(), row, side };
        if !seal.counted.indices_where(|&counted| counted).eq(sites.keys().copied()) {
            return None;
        }
        let (asked, degree) = (question.in_layout(&layout)?, dealt.context.ring.degree() as usize);
        let mut respondents = BTreeMap::new();
        for (ring_index, (limits, opened)) in sites {
            let signed = &uploads.get(dealt.cohort.members[ring_index].site())?.trailer().body;
            let statement = Statement::new(&layout, limits.clone()).ok()?;
            if statement.digest() != *signed.statement.as_bytes() || !asked.can_be_answered(&statement) {
                return None;
            }
            let respondent = Respondent {
                limits,
                opened,
                words: signed.words,
                commitments: signed.commitments,
                edges: None,
                has_answered: false,
                owes: true,
                suspended_at: None,
            };
            respondents.insert(ring_index, respondent);
        }
        Some(Self {
            answer_allowance: asked.answer_bytes(degree) + answer_allowance(&asked, &layout, degree),
            question,
            layout,
            dealt,
            seal: Arc::new(seal),
            endorsement,
            side_key,
            respondents,
            differences: Vec::new(),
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

    pub fn statement(&self, respondent: &Respondent) -> Statement {
        Statement::new(&self.layout, respondent.limits.clone()).expect("it was made when the inquest opened")
    }

    /// By ascending ring index.
    pub fn counted_neighbours(&self, ring_index: RingIndex) -> BTreeSet<RingIndex> {
        self.dealt.context.ring.neighbours(ring_index).filter(|&other| self.seal.counted[other]).collect()
    }

    pub fn differ(&self, one: RingIndex, other: RingIndex) -> bool {
        self.differences.contains(&[one, other]) || self.differences.contains(&[other, one])
    }

    /// For each site that must disclose a seed now, the other end of that edge.
    ///
    /// A difference is disputed once it is the oldest of both its ends. Each disclosure convicts an end, which ends its other
    /// differences. So a site whose masks are all faulty loses one edge, and its update stays hidden.
    pub fn disputes(&self) -> BTreeMap<RingIndex, RingIndex> {
        let (mut seen, mut disputes) = (BTreeSet::new(), BTreeMap::new());
        for &[one, other] in &self.differences {
            if [one, other].map(|end| seen.insert(end)) == [true; 2] {
                disputes.extend([(one, other), (other, one)]);
            }
        }
        disputes
    }

    /// Whether a neighbour has yet to sign its edge with this site, or has signed another point.
    pub fn has_unconfirmed_edge(&self, ring_index: RingIndex) -> bool {
        let is_silent = |other| self.respondents.get(&other).is_some_and(|other| other.edges.is_none());
        self.differences.as_flattened().contains(&ring_index)
            || self.dealt.context.ring.neighbours(ring_index).any(is_silent)
    }

    pub fn debtors(&self) -> impl Iterator<Item = &Name> {
        let debtors = self.respondents.iter().filter(|(_, respondent)| respondent.owes);
        debtors.map(|(&ring_index, _)| self.member(ring_index).site())
    }

    /// The sites that have answered, but could be hiding an error in an edge.
    pub fn unconfirmed(&self) -> impl Iterator<Item = &Name> {
        let silent = self.respondents.iter().filter(|(_, respondent)| respondent.edges.is_none());
        let mut sites = BTreeSet::from_iter(self.differences.as_flattened().iter().copied());
        sites.extend(silent.flat_map(|(&ring_index, _)| self.dealt.context.ring.neighbours(ring_index)));
        sites.retain(|site| self.respondents.get(site).is_some_and(|respondent| respondent.has_answered));
        sites.into_iter().map(|ring_index| self.member(ring_index).site())
    }

    /// Each suspended site, with the version at which it was suspended.
    pub fn suspensions(&self) -> Vec<(Name, u64)> {
        let of = |(&ring_index, respondent): (&RingIndex, &Respondent)| {
            respondent.suspended_at.map(|since| (self.member(ring_index).site().clone(), since))
        };
        self.respondents.iter().filter_map(of).collect()
    }

    /// The version at which the latest of those was suspended.
    pub fn last_suspension(&self) -> Option<u64> {
        self.respondents.values().filter_map(|respondent| respondent.suspended_at).max()
    }

    /// Whether no counted site was shut out or excused.
    pub fn has_all_its_sites(&self) -> bool {
        self.respondents.len() == self.seal.counted.indices_where(|&counted| counted).count()
    }

    /// Takes edges that [fit](Self::fits), and returns whether they or the answer are new.
    pub fn take(&mut self, edges: Signed<Edges>, is_answer: bool) -> bool {
        let own = edges.body.own.ring_index;
        let Some(respondent) = self.respondents.get_mut(&own) else { return false };
        let is_new_answer = is_answer && !respondent.has_answered;
        respondent.has_answered |= is_answer;
        if respondent.edges.is_some() {
            return is_new_answer;
        }
        let edges = respondent.edges.insert(Arc::new(edges)).clone();
        for &(End { ring_index: other, .. }, point) in &edges.body.points {
            let theirs = self.respondents.get(&other).and_then(|other| other.edges.as_ref()?.body.with(own));
            if theirs.is_some_and(|(_, theirs)| theirs != point) {
                self.differences.push([own, other]);
            }
        }
        true
    }

    /// Whether these are a respondent's edges for this question, and the only ones that it has given.
    pub fn fits(&self, edges: &Edges) -> bool {
        let own = edges.own.ring_index;
        self.respondents.get(&own).is_some_and(|respondent| {
            let ends = self.counted_neighbours(own).into_iter().map(|other| self.end(other));
            (edges.question, edges.own) == (self.question, self.end(own))
                && ends.eq(edges.points.iter().map(|&(end, _)| end))
                && respondent.edges.as_ref().is_none_or(|earlier| earlier.body == *edges)
        })
    }

    /// Ends the site's debts and differences, and says whether it was a respondent.
    pub fn dismiss(&mut self, site: &Name) -> bool {
        let Some((ring_index, _)) = self.respondent(site) else { return false };
        self.differences.retain(|ends| !ends.contains(&ring_index));
        self.respondents.remove(&ring_index).is_some()
    }

    pub fn dismiss_shut_out_sites(&mut self, roster: &Roster) {
        let members = self.respondents.keys().map(|&ring_index| &self.member(ring_index).membership.body);
        let gone = members.filter(|member| !roster.still_has(member)).map(|member| member.name.clone());
        Vec::from_iter(gone).iter().for_each(|site| _ = self.dismiss(site));
    }

    /// Works out who owes a reply, and returns whether there is a dispute.
    pub fn settle(&mut self, audit: &mut Audit) -> bool {
        let (round, disputes) = (self.question.round, self.disputes());
        for (&ring_index, respondent) in &mut self.respondents {
            let site = self.dealt.cohort.members[ring_index].site();
            let owes = !respondent.has_answered || disputes.contains_key(&ring_index);
            if respondent.owes && !owes {
                respondent.suspended_at = None;
                audit.record(Event::Answered { round, site: site.clone() });
            }
            respondent.owes = owes;
        }
        !disputes.is_empty()
    }

    pub fn suspend(&mut self, version: u64, audit: &mut Audit) {
        for (&ring_index, respondent) in &mut self.respondents {
            if respondent.owes && respondent.suspended_at.is_none() {
                respondent.suspended_at = Some(version);
                let site = self.dealt.cohort.members[ring_index].site().clone();
                audit.record(Event::Suspended { round: self.question.round, site });
            }
        }
    }
}

/// A bound on the parts of an answer that grow with the model or the cohort, but for its proof.
fn answer_allowance(question: &wardround_proofs::Question, layout: &Layout, neighbours: usize) -> usize {
    /// A word takes at most 10 bytes in the answer, and under 9 in the slice.
    const WORD_BYTES: usize = 19;
    /// A row has a second commitment if there is noise.
    const ROW_BYTES: usize = 2 * 32;
    /// An edge is listed with its other end, which is also among the answer's neighbours.
    const EDGE_BYTES: usize = 80;
    WORD_BYTES * question.row().len
        + ROW_BYTES * layout.row_count()
        + EDGE_BYTES * neighbours
        + codec::encode(layout).len()
}
