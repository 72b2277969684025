//! The jobs that sites hand out. Proofs and noise are slow, so a play puts them off until a test needs them.

use std::mem;

use bytes::Bytes;
use rayon::prelude::*;
use wardround_site_machine::{Effect, Input};

use super::Play;

impl Play {
    /// Steps a site, and records what it stores and sends. It runs the site's mask job, and puts its other jobs off.
    pub fn step(&mut self, site: usize, input: Input) -> Vec<Effect> {
        let mut effects = Vec::new();
        for effect in self.step_only(site, input) {
            match effect {
                Effect::Mask(job) => effects.extend(self.step(site, job.run())),
                Effect::DrawNoise(job) => self.noise_jobs.push((site, job)),
                Effect::Prepare(_) | Effect::Prove(_) => self.proof_jobs.push((site, effect)),
                other => effects.push(other),
            }
        }
        effects
    }

    /// Gives every site the noise that it has asked for.
    pub fn draw_noise(&mut self) {
        let jobs = mem::take(&mut self.noise_jobs).into_par_iter();
        let drawn: Vec<_> =
            jobs.map(|(site, job)| (site, job.run(wardround_gaussian::sample, &mut rand::rng()))).collect();
        drawn.into_iter().for_each(|(site, noise)| drop(self.step(site, noise)));
    }

    /// Runs this site's jobs until it has proven its upload, or asks for no more.
    pub fn prove(&mut self, site: usize) -> Vec<Effect> {
        let mut effects = Vec::new();
        while let Some(result) = self.run_proof_job(site) {
            effects.extend(self.step(site, result));
        }
        effects
    }

    /// Runs the oldest of this site's jobs, which prepares or proves. The site does not get the result.
    pub fn run_proof_job(&mut self, site: usize) -> Option<Input> {
        let oldest = self.proof_jobs.iter().position(|(owner, _)| *owner == site)?;
        Some(match self.proof_jobs.remove(oldest).1 {
            Effect::Prepare(job) => job.run(&mut rand::rng()),
            Effect::Prove(job) => job.run(&mut rand::rng()),
            other => unreachable!("{other:?}"),
        })
    }

    /// What the site's agent would have on disk: the words, and the trailer's record if there is one yet.
    pub fn kept_file(&self, site: usize) -> Bytes {
        let words = self.sent.uploads[&site].words.as_deref().unwrap();
        [words, self.sent.records.get(&site).map_or(&[][..], |record| record)].concat().into()
    }
}
