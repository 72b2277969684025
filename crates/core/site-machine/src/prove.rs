//! Commits to an upload's integers and proves their norm, while its words are on their way.
//!
//! The prover's randomness is drawn while the site trains. It stays in memory and serves one proof, since two proofs
//! from it would reveal the update.

use std::fmt;
use std::sync::{Arc, Weak};

use rand::CryptoRng;
use wardround_proofs::{self as proofs, ProveError, Prover, Row, Rows, Statement, Stopped};

use crate::mask::{Integers, Witness};

/// An order to draw the randomness for one round's proof.
#[derive(Clone)]
pub struct PrepareJob {
    pub(super) round: u64,
    pub(super) statement: Statement,
    /// The length of this round's upload.
    pub body_bytes: u64,
}

/// What [`PrepareJob::run`] made.
pub struct Prepared {
    pub(super) round: u64,
    pub(super) prover: Box<Prover>,
}

/// An unmasked update with all that it takes to prove it, so that it can be run on any thread.
pub struct ProveJob {
    pub(super) round: u64,
    pub(super) prover: Box<Prover>,
    pub(super) witness: Arc<Witness>,
    /// The round holds the other end for as long as it needs the proof.
    pub(super) wanted: Weak<()>,
}

/// What [`ProveJob::run`] made. It is out of reach until the state machine has signed it.
pub struct Proven {
    pub(super) round: u64,
    pub(super) result: Result<proofs::Proven, ProveError>,
}

impl PrepareJob {
    /// How many integers it works on.
    pub fn values(&self) -> u64 {
        self.statement.layout().values()
    }

    pub(crate) fn prepare(self, rng: &mut impl CryptoRng) -> Prepared {
        Prepared { round: self.round, prover: Prover::prepare(&self.statement, rng).into() }
    }
}

impl ProveJob {
    /// How many integers it works on.
    pub fn values(&self) -> u64 {
        self.witness.body.format.layout().values()
    }

    pub(crate) fn prove(self, rng: &mut impl CryptoRng) -> Proven {
        let Self { round, prover, witness, wanted } = self;
        let Witness { body, integers } = &*witness;
        let result = match integers {
            Integers::Planned(planned) => {
                let while_wanted =
                    WhileWanted { rows: &planned.rows(&body.format), witness: &witness, wanted };
                let class = planned.upload(&body.format).class();
                prover.prove(&body.seeds(), Some(class.into()), &while_wanted, rng)
            }
            Integers::Noised(noised) => prover.prove_noised(&body.seeds(), noised, rng),
        };
        Proven { round, result }
    }
}

/// An update's integers. They stop once the round no longer wants the proof, or if the model cannot be read.
struct WhileWanted<'a> {
    rows: &'a dyn Rows,
    witness: &'a Witness,
    wanted: Weak<()>,
}

impl WhileWanted<'_> {
    fn may_go_on(&self) -> Result<(), Stopped> {
        if self.wanted.strong_count() > 0 && self.witness.check_reads().is_ok() {
            Ok(())
        } else {
            Err(Stopped)
        }
    }
}

impl Rows for WhileWanted<'_> {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.rows.read(row, values).and_then(|()| self.may_go_on())
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        self.rows.read_narrow(row, values).and_then(|()| self.may_go_on())
    }
}

impl Proven {
    pub fn is_made(&self) -> bool {
        self.result.is_ok()
    }

    /// Why there is no proof, unless it was no longer wanted. For the site's own log only.
    pub fn fault(&self) -> Option<ProveError> {
        self.result.as_ref().err().copied().filter(|error| !matches!(error, ProveError::Stopped(_)))
    }
}

impl fmt::Debug for PrepareJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PrepareJob(round {})", self.round)
    }
}

impl fmt::Debug for ProveJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ProveJob(round {}, redacted)", self.round)
    }
}
