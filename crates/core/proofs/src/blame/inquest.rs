//! The record of the sites' replies to one question, and the verdict that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::answer::Judged;
use super::edge::{Edge, TrueEdge};
use super::{NotEvidence, Question};

/// The state of one inquest. It is deterministic, so a ledger can keep it and an auditor can replay it. Recording a reply
/// twice changes nothing, and a reply may come after a verdict was taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquest {
    context: [u8; 32],
    row: u32,
    sites: BTreeMap<u32, Site>,
}

/// What a site signed that no honest site does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    /// An answer whose proof does not hold.
    FalseAnswer,
    /// An edge that is not what its seed makes, or two versions of one edge.
    FalseEdge,
}

/// What the replies so far show. Sites are named by ring index, and none is in two of the lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    pub convicted: BTreeMap<u32, Offence>,
    /// Sites that owe an answer or a disclosure. They may be honest, but must sit out until they give it.
    pub suspended: BTreeSet<u32>,
    /// Sites that answered, with an edge that a suspended neighbour has not confirmed. An error could hide there, but
    /// every honest neighbour of a silent site is here too. So it is a strike, and only repeated strikes mean anything.
    pub unmatched: BTreeSet<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Site {
    neighbours: BTreeSet<u32>,
    /// A hash of the points of all the edges that it signed.
    signed: Option<[u8; 32]>,
    /// By neighbour, those of its points that are neither confirmed by that neighbour nor settled by a disclosure.
    unmatched: BTreeMap<u32, [u8; 32]>,
    has_answered: bool,
    /// The neighbour whose shared seed it has been asked to disclose.
    dispute: Option<u32>,
    offence: Option<Offence>,
}

impl Inquest {
    /// An inquest among the `counted` sites. `are_neighbours` is asked about each pair once, the lower index first.
    pub fn new(
        question: &Question,
        counted: &BTreeSet<u32>,
        are_neighbours: impl Fn(u32, u32) -> bool,
    ) -> Self {
        let sites = counted.iter().map(|&site| (site, Site::default())).collect();
        let mut inquest = Self { context: question.context, row: question.row.index as u32, sites };
        for &high in counted {
            for &low in counted.range(..high).filter(|&&low| are_neighbours(low, high)) {
                inquest.site(low).neighbours.insert(high);
                inquest.site(high).neighbours.insert(low);
            }
        }
        inquest
    }

    /// What belongs in a site's [`Case`](crate::Case). There are none for a site that is not counted.
    pub fn counted_neighbours(&self, ring_index: u32) -> Option<&BTreeSet<u32>> {
        self.sites.get(&ring_index).map(|site| &site.neighbours)
    }

    /// The caller must have checked the site's signature on each of [`Judged::edges`], since a dispute needs it.
    pub fn record_answer(&mut self, judged: &Judged) -> Result<(), NotEvidence> {
        if (judged.context, judged.row) != (self.context, self.row)
            || !self.sites.contains_key(&judged.ring_index)
        {
            return Err(NotEvidence);
        }
        if let Some(edges) = judged.edges() {
            self.record_edges(judged.ring_index, edges)?;
            self.site(judged.ring_index).has_answered = true;
        } else {
            self.convict(judged.ring_index, Offence::FalseAnswer);
            self.raise_all_disputes();
        }
        Ok(())
    }

    /// Records all the [edges](Question::edges) that a site has signed without an answer.
    pub fn record_edges(&mut self, ring_index: u32, edges: &[Edge]) -> Result<(), NotEvidence> {
        let neighbours = self.counted_neighbours(ring_index).ok_or(NotEvidence)?.clone();
        let expected = neighbours
            .iter()
            .map(|&other| (self.context, self.row, [ring_index.min(other), ring_index.max(other)]));
        if !edges.iter().map(|edge| (edge.context, edge.row, edge.ends)).eq(expected) {
            return Err(NotEvidence);
        }
        let points = Vec::from_iter(edges.iter().map(|edge| edge.point));
        let hash = blake3::hash(points.as_flattened()).into();
        match self.site(ring_index).signed {
            Some(earlier) if earlier == hash => {}
            Some(_) => {
                self.convict(ring_index, Offence::FalseEdge);
                self.raise_all_disputes();
            }
            None => {
                self.site(ring_index).signed = Some(hash);
                for (other, point) in neighbours.into_iter().zip(points) {
                    if self.sites[&other].unmatched.get(&ring_index) == Some(&point) {
                        self.site(other).unmatched.remove(&ring_index);
                    } else {
                        self.site(ring_index).unmatched.insert(other, point);
                    }
                }
                self.raise_dispute(ring_index);
            }
        }
        Ok(())
    }

    /// The edges whose seed either end must now disclose, the lower end first. A site is in one at a time, and in none
    /// once it is convicted. So a site whose masks are all faulty loses one edge, and its update stays hidden.
    pub fn disputes(&self) -> impl Iterator<Item = [u32; 2]> {
        self.sites
            .iter()
            .filter_map(|(&low, site)| site.dispute.filter(|&high| low < high).map(|high| [low, high]))
    }

    /// Settles an edge on which the two ends differ, and convicts each that signed a false one.
    pub fn record_disclosure(&mut self, TrueEdge(edge): &TrueEdge) -> Result<(), NotEvidence> {
        let [low, high] = edge.ends;
        let signed = |own: u32, other: u32| self.sites.get(&own)?.unmatched.get(&other).copied();
        let points = signed(low, high).zip(signed(high, low));
        let (low_point, high_point) =
            points.filter(|_| (edge.context, edge.row) == (self.context, self.row)).ok_or(NotEvidence)?;
        for (own, other, point) in [(low, high, low_point), (high, low, high_point)] {
            self.site(own).unmatched.remove(&other);
            if point != edge.point {
                self.convict(own, Offence::FalseEdge);
            }
        }
        self.raise_all_disputes();
        Ok(())
    }

    /// The verdict if nothing more arrived. It is final once nobody is suspended. Otherwise take it at a deadline, which
    /// must leave time for the latest of the [disputes](Self::disputes).
    pub fn verdict(&self) -> Verdict {
        let mut verdict = Verdict::default();
        for (&ring_index, site) in &self.sites {
            if let Some(offence) = site.offence {
                verdict.convicted.insert(ring_index, offence);
            } else if !site.has_answered || site.dispute.is_some() {
                verdict.suspended.insert(ring_index);
            } else if site.unmatched.keys().any(|other| self.sites[other].offence.is_none()) {
                verdict.unmatched.insert(ring_index);
            }
        }
        verdict
    }

    fn convict(&mut self, ring_index: u32, offence: Offence) {
        self.site(ring_index).offence.get_or_insert(offence);
        if let Some(other) = self.site(ring_index).dispute.take() {
            self.site(other).dispute = None;
        }
    }

    fn raise_all_disputes(&mut self) {
        Vec::from_iter(self.sites.keys().copied()).into_iter().for_each(|site| self.raise_dispute(site));
    }

    fn raise_dispute(&mut self, own: u32) {
        let is_free = |site: &Site| site.offence.is_none() && site.dispute.is_none();
        let differs =
            |other: &u32| is_free(&self.sites[other]) && self.sites[other].unmatched.contains_key(&own);
        if is_free(&self.sites[&own])
            && let Some(other) = self.sites[&own].unmatched.keys().copied().find(differs)
        {
            self.site(own).dispute = Some(other);
            self.site(other).dispute = Some(own);
        }
    }

    fn site(&mut self, ring_index: u32) -> &mut Site {
        self.sites.get_mut(&ring_index).expect("only counted sites are recorded")
    }
}

impl Verdict {
    /// Whether every site has answered and all edges match. The sites' words then add up to their commitments, so a node
    /// added or unmasked them wrongly.
    pub fn blames_a_node(&self) -> bool {
        *self == Self::default()
    }
}
