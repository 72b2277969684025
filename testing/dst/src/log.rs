//! The one true log, pieced together from what the nodes apply. The first node to apply an entry adds it.
//!
//! Each entry also goes to a ledger of the simulation's own, which never starts from a snapshot. Every node must agree with that.

use wardround_identity::{Digest, codec};
use wardround_ledger::{
    Applied, Backup, BootId, Command, Decision, Entry, Ledger, NodeId, Outcome, ProvenUpload, Round, Study,
    Verdict,
};
use wardround_protocol::{AbortReason, Line, Refusal};

use crate::Promise;
use crate::check::judge_entry;
use crate::env::Env;
use crate::env::log::Committed;

impl Env {
    pub fn node_applied(
        &mut self,
        node: NodeId,
        index: u64,
        entry: Entry,
        applied: &Applied,
        ledger: &Ledger,
    ) {
        let theirs = Committed::new(Digest::of(&codec::encode(&entry)), applied, ledger);
        if self.log.entries.last_key_value().is_none_or(|(&last, _)| last < index) {
            self.log.ledger.enter_history(ledger.history());
            let applied = self.commit(entry);
            self.log.entries.insert(index, Committed::new(theirs.entry, &applied, &self.log.ledger));
        }
        match self.log.entries.get(&index) {
            Some(ours) if *ours == theirs => {}
            Some(ours) if ours.entry == theirs.entry => {
                self.violate(Promise::Agreement, format!("node {node} differs after entry {index}"));
            }
            _ => self.violate(Promise::Agreement, format!("node {node} has another log at entry {index}")),
        }
        self.note_ledger(node, theirs.ledger, ledger);
    }

    pub fn node_restored(&mut self, node: NodeId, ledger: &Ledger) {
        let digest = digest_of(ledger);
        let is_known = self.log.entries.values().any(|committed| committed.ledger == digest);
        if !is_known && digest != digest_of(&Ledger::default()) {
            self.violate(Promise::Agreement, format!("node {node} restored a state that the log never had"));
        }
        // The first snapshot of a boot may have come from the node's own disk.
        if self.note_ledger(node, digest, ledger).is_some() {
            self.coverage.reach("node: snapshot installed");
        }
    }

    /// The cluster is lost, and the nodes are about to form a new one from this backup.
    pub fn begin_a_log_from(&mut self, backup: Backup) {
        let (ledger, lines) = backup.restore(&self.cast.authority);
        lines.iter().for_each(|text| self.append_to_audit(text));
        let start = Committed::new(Digest::default(), &Applied { outcome: Outcome::Done, lines }, &ledger);
        (self.log.entries, self.log.ledger, self.log.boots) =
            ([(0, start)].into(), ledger, Default::default());
        self.nodes.values_mut().skip(1).for_each(|node| node.is_damaged = true);
    }

    /// Ends the simulation's copy of the audit log with a checkpoint, so that it can be verified.
    pub fn sign_audit_log(&mut self) {
        self.commit(Entry::new(self.true_time(), Command::Checkpoint));
    }

    /// Returns the digest that it had before, in this boot.
    fn note_ledger(&mut self, node: NodeId, digest: Digest, ledger: &Ledger) -> Option<Digest> {
        let process = self.node(node).process.as_mut()?;
        process.audit_lines = ledger.audit_frontier().size();
        process.ledger.replace(digest)
    }

    fn commit(&mut self, entry: Entry) -> Applied {
        let command = entry.command.clone();
        let path = self.path_if_done(&command);
        let applied = self.log.ledger.apply(&self.cast.authority, entry);
        self.log.aggregators.extend(&self.log.ledger.cluster_config().aggregators);
        if let Command::Site { shares: wardround_ledger::ShareCheck::InLog, .. } = &command {
            self.coverage.reach("quick: shares went in the log");
        }
        if let Command::Batch(batch) = &command {
            if batch.sum.is_some() {
                self.coverage.reach("quick: a sum went in the log");
            }
            for sum in &batch.relayed {
                self.coverage.reach("aggregator: its sum joined a batch");
                if sum.sites.len() > 1 {
                    self.coverage.reach("aggregator: added several uploads");
                }
                if sum.sites.iter().any(|site| self.is_liar(site)) {
                    self.coverage.reach("aggregator: added a cheat's upload");
                }
                if self.aggregator_faults.liar == Some(sum.aggregator) {
                    self.coverage.reach("aggregator: a false sum joined a batch");
                }
            }
            self.log.last_batch = Some((batch.id(), batch.maker.node));
        }
        let is_stale = matches!(command, Command::Decide { term, .. } if self.is_superseded(term));
        let paths = match &applied.outcome {
            Outcome::Done => [path, is_stale.then_some("log: deposed leader obeyed")],
            Outcome::NoOp if is_stale => [Some("log: deposed leader ignored"), None],
            Outcome::NotKept => [Some("log: a storing node had restarted"), None],
            Outcome::Judged(verdicts) if verdicts.contains(&Verdict::Again) => {
                [Some("node: upload put in another batch"), None]
            }
            _ => [None, None],
        };
        paths.into_iter().flatten().for_each(|path| self.coverage.reach(path));
        if matches!(&applied.outcome, Outcome::Judged(it) if it.contains(&Verdict::Refused(Refusal::Revoked)))
        {
            self.coverage.reach("log: a batch had a revoked site");
        }
        self.tell(|| format!("log: {:.90} -> {:?}", describe(command.clone()), applied.outcome));
        applied.lines.iter().for_each(|text| self.append_to_audit(text));
        let lines = &self.history.lines[self.history.lines.len() - applied.lines.len()..];
        if let Err(detail) = self.log.boots.judge(&command, &applied.outcome, lines, &self.log.ledger) {
            self.violate(Promise::EnoughCopies, detail);
        }
        if let Err(detail) = judge_entry(&command, &applied.outcome, self) {
            self.violate(Promise::Verdicts, detail);
        }
        applied
    }

    /// The rare path that this command shows, if it takes effect now.
    fn path_if_done(&self, command: &Command) -> Option<&'static str> {
        let ledger = &self.log.ledger;
        let study = match command {
            Command::Decide { study, .. } => ledger.studies().get(*study),
            _ => self.log.study(),
        };
        let mut batches = study.and_then(Study::round).into_iter().flat_map(Round::batches);
        let has_restarted =
            |storing_node: &BootId| ledger.boot_id_of(storing_node.node) != Some(*storing_node);
        let is_running =
            |storing_node: &BootId| self.nodes[&storing_node.node].boot_id() == Some(*storing_node);
        match command {
            Command::Decide { decision: Decision::Save(_), .. } => batches
                .any(|(_, kept)| kept.storing_nodes.iter().all(has_restarted))
                .then_some("round: saved after every storing node of a sealed batch restarted"),
            Command::Decide {
                decision:
                    Decision::Repeat { .. }
                    | Decision::Investigate(..)
                    | Decision::Abort(
                        AbortReason::Garbage | AbortReason::TooFewMoved | AbortReason::OneSiteOutweighs,
                    ),
                ..
            } => study?.can_review().then_some("round: ended by its size reports"),
            Command::Stored { storing_node, batches: stored, .. } => batches
                .filter(|(id, kept)| stored.contains(id) && !ledger.is_stored(kept))
                .any(|(_, kept)| {
                    !kept.storing_nodes.contains(storing_node) && kept.storing_nodes.iter().all(is_running)
                })
                .then_some("node: stored a batch for a slow storing node"),
            _ => None,
        }
    }

    fn append_to_audit(&mut self, text: &str) {
        let line: Line = serde_json::from_str(text).expect("the ledger writes lines that parse");
        self.tell(|| format!("    audit: {text:.160}"));
        self.coverage.note(&line.event);
        self.history.export.extend([text, "\n"]);
        self.history.lines.push(line);
    }
}

impl Committed {
    fn new(entry: Digest, Applied { outcome, lines }: &Applied, ledger: &Ledger) -> Self {
        Self {
            entry,
            outcome_and_lines: Digest::of(&codec::encode(&(outcome, lines))),
            ledger: digest_of(ledger),
        }
    }
}

fn digest_of(ledger: &Ledger) -> Digest {
    Digest::of(&codec::encode(ledger))
}

fn describe(command: Command) -> String {
    match command {
        Command::Site { sender, message, .. } => {
            format!("{sender} in round {}: {:.8}", message.round(), format!("{message:?}"))
        }
        Command::Batch(batch) => {
            let sites: Vec<_> = batch.uploads.iter().map(ProvenUpload::site).collect();
            let storing_nodes: Vec<_> = batch.storing_nodes.iter().map(|boot_id| boot_id.node).collect();
            format!(
                "batch {:.8}, no. {} of node {}: {sites:?} on {storing_nodes:?}",
                batch.id(),
                batch.serial,
                batch.maker.node
            )
        }
        other => format!("{other:?}"),
    }
}
