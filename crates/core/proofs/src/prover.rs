//! A site's side of an upload. It commits to the integers and proves their norm, in ring rows if the layout has any.

use std::fmt;

use rand::CryptoRng;

use crate::commit::{Engine, ProveError};
use crate::noise::Noised;
use crate::noise_signs::NoiseSigns;
use crate::ring::{self, Instructions, Sources};
use crate::row_prover::{Proven, RowProver};
use crate::rows::Rows;
use crate::seeds::Seeds;
use crate::statement::Statement;

/// All the randomness of one upload's proof, which a site can make while it trains. It depends on the statement alone.
///
/// Two proofs from the same randomness would reveal the update. So this cannot be stored, proving consumes it, and it
/// cannot be cloned:
///
/// ```compile_fail,E0277
/// fn twice(prover: &wardround_proofs::Prover) -> wardround_proofs::Prover {
///     Clone::clone(prover)
/// }
/// ```
pub struct Prover {
    statement: Statement,
    kind: Kind,
}

enum Kind {
    Rows(Box<RowProver>),
    Ring(Box<ring::Prover>),
}

impl Prover {
    pub fn prepare(statement: &Statement, rng: &mut dyn CryptoRng) -> Self {
        Self::prepare_with(Engine::fastest(), Instructions::fastest(), statement, rng)
    }

    /// Ring rows use the `instructions`, and all commitments the `engine`.
    pub fn prepare_with(
        engine: Engine,
        instructions: Instructions,
        statement: &Statement,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let kind = match statement.in_ring_rows() {
            Some(it) => Kind::Ring(ring::Prover::prepare_with(instructions, engine, &it, rng).into()),
            None => Kind::Rows(RowProver::prepare(engine, statement, rng).into()),
        };
        Self { statement: statement.clone(), kind }
    }

    /// A slower prover that takes all the integers which the statement allows, and not only those within the layout's
    /// `value_bits`. No honest site has others, so this is for simulating one that is not. Ring rows take no others.
    pub fn prepare_for_any_values(statement: &Statement, rng: &mut dyn CryptoRng) -> Self {
        if statement.layout().has_ring_rows() {
            return Self::prepare(statement, rng);
        }
        let rows = RowProver::prepare_for_any_values(statement, rng);
        Self { statement: statement.clone(), kind: Kind::Rows(rows.into()) }
    }

    /// What it was prepared for.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// Commits to `values`, which are the site's true integers before any modulus or mask, and proves the statement.
    /// `class` is the one that the site's size report names, if the layout has one. `seeds` are all of the site's.
    ///
    /// It reads the value rows three times, or four in a very large upload, on the current `rayon` pool. It verifies its
    /// own result, so a fault on the site's machine gives an error and not evidence against the site.
    pub fn prove(
        self,
        seeds: &Seeds,
        class: Option<usize>,
        values: &dyn Rows,
        rng: &mut dyn CryptoRng,
    ) -> Result<Proven, ProveError> {
        match self.kind {
            Kind::Rows(prover) => prover.run(seeds, class, values, None, None, rng),
            Kind::Ring(prover) => {
                let sources = Sources::new(self.statement.layout(), values);
                prover.prove(&sources, seeds, class, &sources, rng)
            }
        }
    }

    /// The same for a statement with [noise](crate::Limits::Noised).
    pub fn prove_noised(
        self,
        seeds: &Seeds,
        noised: &Noised<impl Rows, impl Rows>,
        rng: &mut dyn CryptoRng,
    ) -> Result<Proven, ProveError> {
        match self.kind {
            Kind::Rows(prover) if noised.signs == NoiseSigns::of(seeds) => {
                prover.run(seeds, None, &noised.update, Some(&noised.proven), None, rng)
            }
            _ => Err(ProveError::OtherStatement),
        }
    }
}

impl fmt::Debug for Prover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Prover(redacted)")
    }
}
