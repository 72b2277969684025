//! What Raft promises, without Raft: one order of entries, which grows while a majority has a leader.
//!
//! It applies each entry to a ledger of its own, which is never restored. Every node must agree with that one.

use wardround_identity::codec;
use wardround_ledger::{Applied, Command, Decision, Entry, Ledger, Life, NodeId, Outcome};
use wardround_protocol::Line;

use crate::Bug;
use crate::env::{Env, Ms};
use crate::network::Party;
use crate::plan::pick;

#[derive(Default)]
pub struct Log {
    pub entries: Vec<Committed>,
    pub ledger: Ledger,
    pub term: u64,
    pub leader: Option<NodeId>,
    election_ends: Option<Ms>,
}

#[derive(Clone)]
pub struct Proposal {
    /// How the proposer knows the entry as its own.
    pub ticket: u64,
    /// An encoded [`Entry`].
    pub entry: Vec<u8>,
}

pub struct Committed {
    pub proposal: Proposal,
    pub applied: Applied,
    /// Of the ledger after this entry.
    pub snapshot: Vec<u8>,
}

impl Env {
    /// `replicas` are the nodes that are past their recovery gates.
    pub fn hold_elections(&mut self, replicas: impl Iterator<Item = NodeId>) {
        let present: Vec<_> =
            replicas.filter(|&id| self.now >= self.ailments_of(Party::Node(id)).absent()).collect();
        if present.len() < self.plan.majority() {
            (self.log.leader, self.log.election_ends) = (None, None);
        } else if self.log.leader.is_none_or(|leader| !present.contains(&leader)) {
            self.log.leader = None;
            match self.log.election_ends {
                None => self.log.election_ends = Some(self.after(100..1_200)),
                Some(end) if end <= self.now => {
                    let (leader, term) = (pick(&mut self.rng, &present), self.log.term + 1);
                    (self.log.leader, self.log.term, self.log.election_ends) = (Some(leader), term, None);
                    self.tell(|| format!("node {leader} is elected in term {term}"));
                }
                Some(_) => {}
            }
        }
    }

    pub fn hears_the_leader(&self, node: NodeId) -> bool {
        self.log.leader.is_some() && self.is_connected(Party::Node(node))
    }

    pub fn proposal(&mut self, by: Party, command: Command) -> Proposal {
        let entry = codec::encode(&Entry { at: self.wall_clock(by), command });
        Proposal { ticket: self.unique(), entry }
    }

    pub fn commit(&mut self, proposal: Proposal) {
        let entry = proposal.decode();
        let is_stale = matches!(entry.command, Command::Decide { term, .. } if term < self.log.term);
        let has_restarted = |keeper: &Life| self.log.ledger.life_of(keeper.node) != Some(*keeper);
        let mut batches = self.log.ledger.round().into_iter().flat_map(|round| round.batches());
        let outlasted_keepers = matches!(entry.command, Command::Decide { decision: Decision::Save(_), .. })
            && batches.any(|(_, kept)| kept.keepers.iter().all(has_restarted));
        drop(batches);
        let applied = self.log.ledger.apply(&self.cast.authority, entry);
        match &applied.outcome {
            Outcome::Done if outlasted_keepers => {
                self.coverage.reach("round: saved after every keeper of a sealed batch restarted");
            }
            Outcome::NotKept => self.coverage.reach("log: a keeper had restarted"),
            Outcome::Done if is_stale => self.coverage.reach("log: deposed leader obeyed"),
            Outcome::Moot if is_stale => self.coverage.reach("log: deposed leader ignored"),
            _ => {}
        }
        self.tell(|| format!("log: {:.90} -> {:?}", describe(proposal.decode().command), applied.outcome));
        applied.lines.iter().for_each(|text| self.append_to_audit(text));
        self.log.entries.push(Committed { proposal, applied, snapshot: codec::encode(&self.log.ledger) });
    }

    fn append_to_audit(&mut self, text: &str) {
        let line: Line = serde_json::from_str(text).expect("the ledger writes lines that parse");
        self.tell(|| format!("    audit: {text:.160}"));
        self.coverage.note(&line.event);
        if !(self.planted(Bug::LostAuditLine) && text.contains(r#""kind":"saved""#)) {
            self.history.export.extend([text, "\n"]);
            self.history.lines.push(line);
        }
    }
}

impl Proposal {
    pub fn decode(&self) -> Entry {
        codec::decode(&self.entry).expect("an entry decodes as it was encoded")
    }
}

fn describe(command: Command) -> String {
    match command {
        Command::Site { sender, message, .. } => {
            format!("{sender} in round {}: {:.8}", message.round(), format!("{message:?}"))
        }
        Command::Batch(batch) => {
            let sites: Vec<_> = batch.uploads.iter().map(|upload| &upload.body.site).collect();
            let keepers: Vec<_> = batch.keepers.iter().map(|life| life.node).collect();
            format!(
                "batch {:.8}, no. {} of node {}: {sites:?} on {keepers:?}",
                batch.id(),
                batch.serial,
                batch.maker.node
            )
        }
        other => format!("{other:?}"),
    }
}
