//! The shortest way from what a site has to the version that it wants. Every call may block.
//!
//! A site that has a version needs only a *compact step* to the next, which it applies as it arrives. A site whose downlink
//! is too thin to fetch a whole file in one round goes on with that older file, and collects the steps from it meanwhile.
//! If it began each new version afresh, it would never finish one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, mem};

use parking_lot::Mutex;
use tracing::warn;
use wardround_model::{BaseError, Header, StepReader, Stored, TensorTerms};
use wardround_protocol::{ModelQuery, Version};

use super::model_file::ModelFile;
use crate::agent::space::{Scratch, Space};

pub struct Way {
    pub file: ModelFile,
    /// Bytes of the answer to [`Self::query`] that are not stored yet. A transfer adds to them while earlier ones are being
    /// stored. When its bytes are of no more use, it is left with a list that the way no longer reads.
    pub arrived: Arc<Mutex<Vec<u8>>>,
    /// An empty list, which takes the place of those bytes while they are stored.
    spare: Vec<u8>,
    /// The compact steps from the file's version on, in order. All but the last have ended.
    steps: VecDeque<Step>,
    tensors: TensorTerms,
    space: Space,
}

/// What became of the bytes that a node sent.
#[derive(PartialEq)]
pub enum Taken {
    Stored,
    /// The step was of no use, so the way now leads through a whole file.
    NoStep,
    /// The file was false, and has been begun again.
    FalseFile,
}

/// The step that leads to one version from the version before it.
struct Step {
    to: Version,
    received: u64,
    has_ended: bool,
    /// Its bytes, if they began to come before the file was ready for them.
    queued: Option<Scratch>,
    reader: Option<StepReader>,
}

/// It is enough for a site whose steps each take up to about 80% of a round.
const MOST_STEPS: usize = 4;
/// The name is removed at once, since no later run could use the file.
const STEP_FILE: &str = "step";

impl Way {
    pub fn open(space: Space, version: Version, tensors: TensorTerms) -> io::Result<Self> {
        let file = ModelFile::open(space.clone(), version, tensors.fixed_bytes)?;
        Ok(Self { file, arrived: Arc::default(), spare: Vec::new(), steps: VecDeque::new(), tensors, space })
    }

    /// Makes `version` the end of the way, by a step if that is shorter. Otherwise it begins that version's file if it may.
    pub fn lead_to(&mut self, version: Version, may_begin_file: bool) -> io::Result<()> {
        self.store()?;
        let newest = self.end();
        let is_next = version.bytes == newest.bytes && version.number.checked_sub(1) == Some(newest.number);
        // Nodes keep only the newest step, so an unfinished one cannot be finished now.
        let is_shorter = self.file.missing() < self.file.changing_bytes() / 2
            && self.steps.iter().all(|step| step.has_ended);
        if is_next && is_shorter && self.steps.len() < MOST_STEPS {
            let mut step = Step { to: version, received: 0, has_ended: false, queued: None, reader: None };
            if self.file.missing() > 0 || self.has_steps() {
                step.queued = Some(self.space.create(STEP_FILE, self.file.changing_bytes())?);
            }
            if step.queued.as_ref().and_then(Scratch::file).is_some() {
                _ = self.space.disk.remove(STEP_FILE);
            }
            self.steps.push_back(step);
        } else if version != newest && may_begin_file {
            self.begin_file(version)?;
        }
        Ok(())
    }

    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// What to ask a node for. A step comes before the rest of the file, because the nodes will not keep it.
    pub fn query(&self) -> Option<ModelQuery> {
        let (version, offset, compact) = match self.steps.back().filter(|step| !step.has_ended) {
            Some(step) => (step.to.number, step.received, true),
            None if self.file.missing() > 0 => (self.file.version.number, self.file.parts().size(), false),
            None => return None,
        };
        Some(ModelQuery { version, offset, compact })
    }

    /// Stores the bytes that have arrived.
    pub fn store(&mut self) -> io::Result<Taken> {
        let mut bytes = mem::replace(&mut *self.arrived.lock(), mem::take(&mut self.spare));
        let taken = match self.steps.back_mut().filter(|step| !step.has_ended) {
            _ if bytes.is_empty() => Ok(Taken::Stored),
            Some(step) => {
                step.received += bytes.len() as u64;
                let stored = match &step.queued {
                    // No step is as long as what it replaces.
                    Some(_) if step.received > self.file.changing_bytes() => Ok(false),
                    Some(queued) => queued.append(&bytes).map(|()| true),
                    None => step.apply(&bytes, &mut self.file, &self.tensors),
                };
                if stored? { Ok(Taken::Stored) } else { self.give_up_steps() }
            }
            None if bytes.len() as u64 > self.file.missing() => self.start_over(),
            None => self.file.append(&bytes).map(|()| Taken::Stored),
        };
        bytes.clear();
        self.spare = bytes;
        if !matches!(taken, Ok(Taken::Stored)) {
            self.arrived = Arc::default();
        }
        taken
    }

    /// Like [`Self::store`], once a node has sent all that it has for the query.
    pub fn end_transfer(&mut self) -> io::Result<Taken> {
        let taken = self.store()?;
        (self.arrived, self.spare) = Default::default();
        match self.steps.back_mut().filter(|step| !step.has_ended) {
            _ if taken != Taken::Stored => {}
            Some(step) if step.received == 0 => return self.give_up_steps(),
            Some(step) => step.has_ended = true,
            None if self.file.missing() == 0 && !self.file.matches_its_hash()? => return self.start_over(),
            None => {}
        }
        Ok(taken)
    }

    /// Does all that needs no node. If there is no query afterwards, the file is the last version's, and matches its hash.
    pub fn advance(&mut self) -> io::Result<()> {
        self.store()?;
        if self.query().is_none() && !self.apply_steps()? {
            self.give_up_steps()?;
        }
        match self.query() {
            None if !self.file.matches_its_hash()? => self.start_over().map(drop),
            // This can take minutes after a reboot, for which no node would wait.
            Some(ModelQuery { compact: false, .. }) => self.file.hash_what_is_stored(),
            _ => Ok(()),
        }
    }

    /// Returns whether they have led to the last version's hash.
    fn apply_steps(&mut self) -> io::Result<bool> {
        while let Some(step) = self.steps.front_mut() {
            if !step.finish(&mut self.file, &self.tensors)? {
                return Ok(false);
            }
            self.steps.pop_front();
        }
        self.file.matches_its_hash()
    }

    fn end(&self) -> Version {
        self.steps.back().map_or(self.file.version, |step| step.to)
    }

    fn begin_file(&mut self, version: Version) -> io::Result<()> {
        self.steps.clear();
        self.file.begin(version)
    }

    /// Begins the last version's file in place of the steps that lead to it.
    pub fn give_up_steps(&mut self) -> io::Result<Taken> {
        self.begin_file(self.end()).map(|()| Taken::NoStep)
    }

    fn start_over(&mut self) -> io::Result<Taken> {
        let version = self.file.version;
        warn!(
            version = version.number,
            "the model's bytes do not match its hash; fetching them from another node"
        );
        self.file.start_over(version).map(|()| Taken::FalseFile)
    }
}

impl Step {
    /// Applies its next bytes, and returns whether they fit the file.
    fn apply(&mut self, bytes: &[u8], file: &mut ModelFile, tensors: &TensorTerms) -> io::Result<bool> {
        let mut feed = || {
            let reader = match &mut self.reader {
                Some(reader) => reader,
                none => {
                    file.unshare()?;
                    let header =
                        Header::read(&mut (file.parts() as &dyn Stored), file.version.bytes as usize)?;
                    none.insert(StepReader::new(tensors.stepped_header(header)))
                }
            };
            reader.feed(bytes, file.parts())
        };
        has_fitted(feed())
    }

    fn finish(&mut self, file: &mut ModelFile, tensors: &TensorTerms) -> io::Result<bool> {
        let mut fits = Ok(true);
        if let Some(queued) = self.queued.take() {
            queued.visit(0..queued.size(), &mut |bytes| {
                if matches!(fits, Ok(true)) {
                    fits = self.apply(bytes, file, tensors);
                }
            })?;
        }
        let fits = fits?
            && self.reader.take().map_or(Ok(false), |reader| has_fitted(reader.finish(file.parts())))?;
        if fits {
            file.become_version(self.to);
        }
        Ok(fits)
    }
}

fn has_fitted(applied: Result<(), BaseError>) -> io::Result<bool> {
    match applied {
        Err(BaseError::Unreadable(error)) => Err(error),
        applied => Ok(applied.is_ok()),
    }
}
