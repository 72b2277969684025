//! Turns what happened into lines of the audit tree.

use std::mem;

use crate::protocol::release::Format;
use crate::protocol::{AllianceEvent, Authorship, Checkpoint, Event, Line, Subject};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, PublicKey, Signed, SigningKey, Time};
use wardround_merkle::{Frontier, Hash};

/// What all nodes are given alike with an entry. The cluster key is that of `Ledger::rotation`, or else the first.
#[derive(Clone, Debug)]
pub struct Authority {
    pub root: PublicKey,
    pub cluster_key: SigningKey,
    pub cluster_membership: Signed<Membership>,
}

/// All that the ledger keeps of the audit log. The lines themselves go to the node's store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    pub frontier: Frontier,
    /// The size of the log just after its last checkpoint.
    pub signed_size: u64,
    pub last_at: Time,
}

/// Collects one entry's lines.
pub struct Audit {
    pub at: Time,
    /// Says by which rules the entry is applied.
    pub format: Format,
    /// The study that is acting, which its lines name.
    pub study: Option<Name>,
    /// Shows who asked for what is recorded next. It goes on that one line.
    pub authorship: Option<Authorship>,
    pub tail: Tail,
    /// Comes from the cluster key, so every node gives a line the same salt.
    pub salt_key: [u8; 32],
    pub lines: Vec<String>,
}

impl Audit {
    pub fn new(tail: Tail, at: Time, format: Format, authority: &Authority) -> Self {
        let salt_key = *authority.cluster_key.derive_secret("wardround audit salt key v1");
        Self { at, format, study: None, authorship: None, tail, salt_key, lines: Vec::new() }
    }

    /// Has the lines that `act` records name this study.
    pub fn about<T>(&mut self, study: Option<&Name>, act: impl FnOnce(&mut Self) -> T) -> T {
        let outer = mem::replace(&mut self.study, study.cloned());
        let result = act(self);
        self.study = outer;
        result
    }

    pub fn next_seq(&self) -> u64 {
        self.tail.frontier.size()
    }

    pub fn root(&self) -> Hash {
        self.tail.frontier.root()
    }

    pub fn record(&mut self, event: impl Into<Event>) -> u64 {
        let event = event.into();

        self.tail.last_at = self.at;
        self.push(event)
    }

    /// Ed25519 is deterministic and all nodes share the key, so all write the same line. It repeats the time of the
    /// line above, because nothing else would vouch for the time on an export's last line.
    pub fn checkpoint(&mut self, authority: &Authority) {
        let Tail { frontier, signed_size, .. } = &self.tail;
        if *signed_size < frontier.size() {
            let checkpoint =
                authority.cluster_key.sign(Checkpoint { size: frontier.size(), root: frontier.root() });
            self.push(Event::Alliance(AllianceEvent::Checkpoint {
                checkpoint,
                signer: authority.cluster_membership.clone(),
            }));
            self.tail.signed_size = self.next_seq();
        }
    }

    pub fn finish(self) -> (Tail, Vec<String>) {
        (self.tail, self.lines)
    }

    fn push(&mut self, event: Event) -> u64 {
        let seq = self.next_seq();
        let study = match event.subject() {
            Subject::Alliance => None,
            Subject::Study => {
                Some(self.study.clone().expect("a study's lines are recorded inside `Audit::about`"))
            }
            Subject::Request => self.study.clone(),
        };
        let mut line = Line { seq, at: self.tail.last_at, study, event, authorship: None, salt: None };
        if !matches!(line.event, Event::Alliance(AllianceEvent::Checkpoint { .. })) {
            line.authorship = self.authorship.take().map(Into::into);
            line.salt = Some(self.salt_for(&line));
        }
        let line = line.to_json();
        self.tail.frontier.push(line.as_bytes());
        self.lines.push(line);
        seq
    }

    /// 128 bits of a keyed hash of the whole line. Its `seq` alone would not do: a restore from a backup uses numbers
    /// again, and a site may have been shown the line that had this number before.
    fn salt_for(&self, line: &Line) -> String {
        format!("{:.32}", Digest::of_value("wardround audit salt v1", &(self.salt_key, line.to_json())))
    }
}
