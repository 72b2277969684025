//! What the checkers get to see: the audit log, and all that any site sent or was told in any of its boots.
//!
//! What sites sent includes all that any node received, so privacy that holds here holds against every node at once.

mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use wardround_fixtures::readings;
use wardround_identity::{Digest, Name, codec};
use wardround_ledger::{Authority, NodeId};
use wardround_protocol::{
    AllianceEvent, Committee, Confirmation, Deal, Event, Holding, Line, Refusal, Release, Reply, SiteEvent,
    SiteMessage, Upload, Version,
};
use wardround_secagg::{RingIndex, SideKey};

pub use self::requests::{Answer, Answered, Probe, Requests, Subject};
use crate::Violation;

#[derive(Default)]
pub struct History {
    /// The study in view.
    pub study: Observed,
    pub export: String,
    pub lines: Vec<Line>,
    /// Every saved file that was seen on a disk.
    pub files: BTreeMap<Digest, Bytes>,
    pub answers: Vec<Answered>,
    pub probes: Vec<Probe>,
    pub outsiders: BTreeMap<Name, Requests>,
    /// The refusals that the intruder has earned, each with the name that it used.
    pub provoked: BTreeSet<(Name, Refusal)>,
    /// The lies that sites with right clocks accused the coordinator of, each with the site's number.
    pub accusations: Vec<(usize, String)>,
    pub exports: Vec<Export>,
    /// Sites send a message again until it is answered, and each is recorded once.
    messages: BTreeSet<Digest>,
    /// Those that were noticed as they happened.
    pub violations: Vec<Violation>,
}

/// The part of the history that belongs to one study.
#[derive(Default)]
pub struct Observed {
    pub name: Option<Name>,
    pub rounds: BTreeMap<u64, Transcript>,
    /// Each with the audit line that the site was told of.
    pub receipts: Vec<(Upload, u64)>,
    /// The versions that nodes gave the operator: the number, the hash, and how many audit lines there were by then.
    pub downloads: Vec<(u64, Digest, usize)>,
}

/// The audit log as one node gave it at the end of the run.
pub struct Export {
    pub node: NodeId,
    /// How many lines the log had when the node was asked.
    pub lines_due: usize,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Transcript {
    /// The number of its training, and whether trainers at work were overdue when it ended, as sites have heard them.
    pub training: u64,
    pub is_overdue: bool,
    /// The version that each invitation named.
    pub bases: Vec<Version>,
    pub committee: Option<Arc<Committee>>,
    /// Any holder's, for the context and the cohort.
    pub holding: Option<Holding>,
    pub deals: Vec<Deal>,
    /// By the hash of the masked bytes.
    pub updates: BTreeMap<Digest, Update>,
    /// The sites that have begun to send their upload, or the rest of it, without the storm damaging it.
    pub sent_intact: BTreeSet<Name>,
    pub confirmations: Vec<(Name, Confirmation)>,
    /// With noise, the nodes' key for the side that the seal hides.
    pub side_key: Option<SideKey>,
    /// A locked one is here as whatever the nodes can make of each of its sides.
    pub releases: Vec<(Name, Release)>,
    /// The sites that opened a ciphertext to the public, or their mask with the neighbour at this ring index.
    pub disclosers: Vec<(Name, Option<RingIndex>)>,
    /// Whether a node whose clock was wrong refused an upload, so that its site rightly gave up.
    pub misjudged: bool,
}

/// What lies under an upload's masks.
pub struct Update {
    pub upload: Upload,
    pub samples: u64,
    pub values: Vec<f32>,
}

impl Observed {
    pub fn of(study: &Name) -> Self {
        Self { name: Some(study.clone()), ..Self::default() }
    }
}

impl History {
    pub fn of(study: &Name) -> Self {
        Self { study: Observed::of(study), ..Self::default() }
    }

    pub fn round(&mut self, number: u64) -> &mut Transcript {
        self.study.rounds.entry(number).or_default()
    }

    /// The lines from this one on that concern the study in view. Any refusal does, whichever study it names.
    pub fn lines_from(&self, first: usize) -> impl DoubleEndedIterator<Item = &Line> + Clone {
        self.lines[first..].iter().filter(|line| {
            line.study.is_none()
                || line.study == self.study.name
                || matches!(line.event, Event::Refused { .. })
        })
    }

    /// Those that came since the last call with this counter.
    pub fn new_lines(&self, seen: &mut usize) -> Vec<&Line> {
        self.lines_from(std::mem::replace(seen, self.lines.len())).collect()
    }

    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.lines_from(0).map(|line| &line.event)
    }

    pub fn event(&self, seq: u64) -> Option<&Event> {
        self.lines.get(seq as usize).map(|line| &line.event)
    }

    pub fn is_revoked(&self, name: &Name) -> bool {
        self.events().any(
            |event| matches!(event, Event::Alliance(AllianceEvent::Revoked { site, .. }) if site == name),
        )
    }

    pub fn has_withdrawn(&self, name: &Name, number: u64) -> bool {
        self.events().any(
            |event| matches!(event, Event::Withdrew { site, round, .. } if (site, *round) == (name, number)),
        )
    }

    pub fn sent(&mut self, site: &Name, message: &SiteMessage) {
        let is_of_a_round = !matches!(message, SiteMessage::Consent(_));
        if !is_of_a_round || !self.messages.insert(Digest::of(&codec::encode(&(site, message)))) {
            return;
        }
        let round = self.round(message.round());
        match message {
            SiteMessage::Deal(deal) => round.deals.push(deal.clone()),
            SiteMessage::Confirm(confirm) => {
                round.confirmations.push((site.clone(), confirm.confirmation.body.clone()));
                round.releases.push((site.clone(), confirm.report_seeds.body.clone()));
            }
            SiteMessage::Release(signed) => round.releases.push((site.clone(), signed.body.clone())),
            SiteMessage::LockedRelease(signed) => {
                let key = round.side_key.expect("a holder has heard the seal");
                round.releases.extend(readings(&signed.body, &key).map(|release| (site.clone(), release)));
            }
            SiteMessage::Complain(_) => round.disclosers.push((site.clone(), None)),
            SiteMessage::Reply(Reply::Disclosure(edge)) => {
                round.disclosers.push((site.clone(), Some(edge.other)))
            }
            SiteMessage::Keys(_)
            | SiteMessage::Withdraw(_)
            | SiteMessage::Consent(_)
            | SiteMessage::Reply(Reply::Answer(_) | Reply::Edges(_)) => {}
        }
    }

    pub fn heard(&mut self, round: u64, event: &SiteEvent, authority: &Authority) {
        let round = self.round(round);
        match event {
            SiteEvent::Invited(invitation) => {
                round.bases.push(invitation.base);
                round.training = invitation.training.number;
            }
            SiteEvent::Committee(committee) => round.committee = Some(committee.clone()),
            SiteEvent::Holding(holding) => round.holding = Some(holding.clone()),
            SiteEvent::Sealed(seal) => round.side_key = seal.side.map(|_| authority.side_key(seal)),
            SiteEvent::Placement(_)
            | SiteEvent::Closed
            | SiteEvent::Endorsed(_)
            | SiteEvent::Opened(_)
            | SiteEvent::KeepUp(_) => {}
        }
    }
}
