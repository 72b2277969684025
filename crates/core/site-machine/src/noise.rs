//! A site's noise in a study with differential privacy, from its draw until it is masked.
//!
//! A site commits to its noise before it deals, which is before anyone knows the round's rotation. That takes long for a
//! large model, so each round's noise is drawn while the round before trains. Noise stays in memory, and is masked once.
//! Until then only the digest of its hiding commitments has left the site, so an aborted round hands it on to the next.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use rand::CryptoRng;
use wardround_model::noised_encoding;
use wardround_plan::Terms;
use wardround_proofs::{CommittedNoise, NoisePledge, ProveError, Statement};
use wardround_protocol::Charter;
use wardround_protocol::privacy::{Noise, Privacy};

/// An order to draw one upload's noise.
#[derive(Clone)]
pub struct NoiseJob {
    terms: Privacy,
    statement: Statement,
}

/// Noise that has been drawn, and has yet to be committed to.
pub struct Drawn {
    noise: Noise,
    statement: Statement,
}

/// What a [`NoiseJob`] made.
pub struct Committed(Result<CommittedNoise<Noise>, ProveError>);

/// The noise that the site has ready, oldest first. A dealing pledges the oldest.
#[derive(Default)]
pub(crate) struct NoiseStock {
    /// Known once the site has seen its study's charter, if that has noise.
    job: Option<NoiseJob>,
    ready: VecDeque<CommittedNoise<Noise>>,
    is_drawing: bool,
}

impl NoiseJob {
    /// How many integers it works on.
    pub fn values(&self) -> u64 {
        self.terms.values
    }

    /// How long [`Self::draw`] must seem to take, since a dealing may be waiting for it.
    pub fn fixed_delay(&self) -> Duration {
        Noise::longest_draw(&self.terms)
    }

    /// `sample` must give one exact, secret sample of the discrete Gaussian with that deviation.
    pub fn draw(self, sample: fn(u32) -> i64) -> Drawn {
        Drawn { noise: Noise::draw(&self.terms, sample), statement: self.statement }
    }
}

impl Drawn {
    pub(crate) fn committed(self, rng: &mut impl CryptoRng) -> Committed {
        Committed(CommittedNoise::new(&self.statement, self.noise, rng))
    }
}

impl NoiseStock {
    /// `charter` is the approved one. The statement depends only on the number of values, so it needs no model.
    pub fn learn(&mut self, charter: &Charter) {
        if let (None, Some(terms), Ok(())) = (&self.job, charter.privacy, charter.check_privacy()) {
            let encoding = noised_encoding(&terms, &Terms::uniform([terms.values as usize], 1.0)).ok();
            self.job = encoding.map(|encoding| NoiseJob { terms, statement: encoding.statement().clone() });
        }
    }

    /// Noise that exceeded its bound is dropped, and drawn again. That has a chance below 2^-100.
    pub fn receive(&mut self, Committed(noise): Committed) {
        self.is_drawing = false;
        self.ready.extend(noise);
    }

    /// The order for more noise, if the next dealing would have none and none is being drawn.
    pub fn refill(&mut self, oldest_is_pledged: bool) -> Option<NoiseJob> {
        let is_short = self.ready.len() <= usize::from(oldest_is_pledged) && !self.is_drawing;
        let job = self.job.as_ref().filter(|_| is_short)?.clone();
        self.is_drawing = true;
        Some(job)
    }

    pub fn pledge(&self) -> Option<NoisePledge> {
        self.ready.front().map(CommittedNoise::pledge)
    }

    /// The noise that [`Self::pledge`] named.
    pub fn take(&mut self) -> Option<CommittedNoise<Noise>> {
        self.ready.pop_front()
    }
}

impl fmt::Debug for NoiseJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NoiseJob({} values)", self.terms.values)
    }
}
