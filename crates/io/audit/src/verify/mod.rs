//! Checking an export offline, trusting nothing but the alliance's root key.
//!
//! One pass does it, remembering only the tree's right edge, its checkpoints, the roster, and each study's versions and open round.
//! The signatures show that the coordinator wrote these lines; the rules show that what it wrote keeps its promises.

mod authors;
mod eras;
mod evidence;
mod flaw;
mod history;
mod inquests;
mod leads;
mod revisions;
mod roster;
mod round;
mod rules;
mod study;
mod teams;
mod training;

use std::fmt;
use std::io::BufRead;

use wardround_identity::{Anchor, FIRST_EPOCH, Membership, PublicKey, Rotation, Signed, Time};
use wardround_merkle::Frontier;
use wardround_protocol::Checkpoint;

pub use self::evidence::Evidence;
use self::evidence::Signer;
use self::flaw::ensure;
pub use self::flaw::{Flaw, VerifyError};
use self::rules::{Frame, Rules};
pub use self::study::Tally;
use crate::line::{is_withheld, read_line};
use crate::withhold::Withheld;

/// Checks a whole export, from `seq` 0 to a checkpoint.
///
/// An export that was cut right after a checkpoint is a true earlier export. Only `evidence` from later can
/// show that it was cut, or that others were shown another log.
pub fn verify(
    export: impl BufRead,
    root_key: &PublicKey,
    evidence: &Evidence,
) -> Result<Report, VerifyError> {
    let mut verifier = Verifier {
        root_key,
        evidence,
        frontier: Frontier::default(),
        at: Some(Time::default()),
        withheld: 0,
        checkpoints: Vec::new(),
        signer: Signer { epoch: FIRST_EPOCH, anchored: 0 },
        by_retired_keys: 0,
        rules: Rules::default(),
    };
    for_each_line(export, |text| verifier.check(text))?;
    let line = verifier.frontier.size().max(1);
    verifier.finish().map_err(|flaw| VerifyError::Rejected { line, flaw })
}

/// What a sound export holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The last line, which signs all the others.
    pub checkpoint: Checkpoint,
    /// The time of the last line.
    pub until: Time,
    /// The key epoch of the cluster key that signed the last line.
    pub epoch: u32,
    /// Checkpoints in the evidence that a cluster key signed for lines after its replacement. They do not count.
    /// One that disagrees with the log fails the check, unless [`Evidence::waive_retired_keys`] was called.
    pub by_retired_keys: u64,
    /// The lines of which a site's export has only the hashes. The tally leaves them out.
    pub withheld: u64,
    pub tally: Tally,
}

struct Verifier<'a> {
    root_key: &'a PublicKey,
    evidence: &'a Evidence,
    frontier: Frontier,
    /// The time of the line above, unless that was withheld.
    at: Option<Time>,
    withheld: u64,
    /// Every checkpoint so far, since a rotation may name any of them.
    checkpoints: Vec<Checkpoint>,
    signer: Signer,
    by_retired_keys: u64,
    rules: Rules,
}

#[derive(serde::Deserialize)]
struct Numbered {
    seq: u64,
}

impl Verifier<'_> {
    fn check(&mut self, text: &[u8]) -> Result<(), Flaw> {
        if is_withheld(text) {
            self.check_withheld(text)?;
        } else {
            self.check_line(text)?;
        }
        self.by_retired_keys += self.evidence.check_prefix(&self.frontier, self.signer)?;
        Ok(())
    }

    fn check_withheld(&mut self, text: &[u8]) -> Result<(), Flaw> {
        let withheld: Withheld = serde_json::from_slice(text)?;
        ensure(serde_json::to_vec(&withheld)? == text, Flaw::NotCanonical)?;
        let expected = self.frontier.size();
        ensure(withheld.seq == expected, Flaw::OutOfSequence { expected, found: withheld.seq })?;
        self.evidence.check_withheld(withheld.seq)?;
        self.rules.note_withheld_line(withheld.convicted.as_ref());
        self.frontier.push_hash(withheld.leaf, |_| {});
        (self.at, self.withheld) = (None, self.withheld + 1);
        Ok(())
    }

    fn check_line(&mut self, text: &[u8]) -> Result<(), Flaw> {
        let expected = self.frontier.size();
        // A filtered export may lack the line that names its format, and then that gap is what to report.
        let line = self.rules.parse(text).map_err(|flaw| match serde_json::from_slice(text) {
            Ok(Numbered { seq }) if seq != expected => Flaw::OutOfSequence { expected, found: seq },
            _ => flaw,
        })?;
        let Frame { seq, at, checkpoint, rotation } = line.frame();
        ensure(seq == expected, Flaw::OutOfSequence { expected, found: seq })?;
        if let Some((checkpoint, signer)) = checkpoint {
            self.check_checkpoint(&checkpoint, signer)?;
            ensure(self.at.is_none_or(|above| above == at), Flaw::CheckpointTime)?;
        }
        if let Some(rotation) = rotation {
            self.check_rotation(rotation)?;
        }
        self.at = Some(at);
        self.frontier.push(text);
        self.rules.judge(line, self.root_key, || self.frontier.root())
    }

    fn check_checkpoint(
        &mut self,
        signed: &Signed<Checkpoint>,
        signer: &Signed<Membership>,
    ) -> Result<(), Flaw> {
        let checkpoint =
            *Checkpoint::verify(signed, signer, self.root_key).or(Err(Flaw::CheckpointSignature))?;
        let (current, found) = (self.signer.epoch, signer.body.role.epoch().unwrap_or_default());
        ensure(found == current, Flaw::WrongEpoch { current, found })?;
        let truth = Checkpoint { size: self.frontier.size(), root: self.frontier.root() };
        let from_line = self.checkpoints.last().map_or(0, |signed| signed.size) + 1;
        ensure(checkpoint == truth, Flaw::CheckpointRoot { from_line })?;
        self.checkpoints.push(checkpoint);
        Ok(())
    }

    fn check_rotation(&mut self, signed: &Signed<Rotation>) -> Result<(), Flaw> {
        let rotation = signed.verify(self.root_key).or(Err(Flaw::ForgedRotation))?;
        let epoch = rotation.epoch();
        ensure(epoch > self.signer.epoch, Flaw::ForgedRotation)?;
        let is_above = |anchor: &Anchor| self.checkpoints.iter().rev().any(|&known| *anchor == known.into());
        let anchor = rotation.anchor.filter(is_above).ok_or(Flaw::MovedRotation)?;
        self.signer = Signer { epoch, anchored: anchor.size };
        Ok(())
    }

    fn finish(self) -> Result<Report, Flaw> {
        let lines = self.frontier.size();
        let checkpoint = *self
            .checkpoints
            .last()
            .filter(|signed| signed.size + 1 == lines)
            .ok_or(Flaw::NoFinalCheckpoint)?;
        let by_retired_keys = self.by_retired_keys + self.evidence.check_end(lines, self.signer)?;
        Ok(Report {
            checkpoint,
            until: self.at.unwrap_or_default(),
            withheld: self.withheld,
            epoch: self.signer.epoch,
            by_retired_keys,
            tally: self.rules.into_tally(),
        })
    }
}

fn for_each_line(
    mut input: impl BufRead,
    mut check: impl FnMut(&[u8]) -> Result<(), Flaw>,
) -> Result<(), VerifyError> {
    let (mut text, mut line) = (Vec::new(), 1);
    while read_line(&mut input, &mut text)? {
        check(&text).map_err(|flaw| VerifyError::Rejected { line, flaw })?;
        line += 1;
    }
    if text.is_empty() { Ok(()) } else { Err(VerifyError::Rejected { line, flaw: Flaw::Unfinished }) }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { checkpoint: Checkpoint { size, root }, until, epoch, withheld, tally, .. } = self;
        let Tally {
            saved,
            aborted,
            accepted,
            counted,
            in_aborted_rounds,
            voided,
            pending,
            refused,
            newest,
            ..
        } = tally;
        writeln!(f, "lines     {}, until {until}", size + 1)?;
        if *withheld > 0 {
            writeln!(
                f,
                "withheld  {withheld} lines that are not about this site's studies; only their hashes were checked"
            )?;
        }
        writeln!(f, "root      {root} over the first {size}")?;
        writeln!(f, "signed    by the cluster key of key epoch {epoch}")?;
        writeln!(f, "rounds    {saved} saved, {aborted} aborted")?;
        if tally.measured > 0 {
            writeln!(f, "measured  in {} more, which sent only samples", tally.measured)?;
        }
        for (study, (version, hash)) in newest {
            writeln!(f, "newest    version {version} of {study}, {hash}")?;
        }
        writeln!(
            f,
            "accepted  {accepted}: {counted} counted, {in_aborted_rounds} in aborted rounds, {voided} voided, \
             {pending} in open rounds"
        )?;
        write!(f, "refused   {refused}")
    }
}
