//! Each saved model is worked out again, in the clear, from the updates under the uploads that the log accepted.

use std::collections::BTreeMap;

use wardround_encoding::Encoding;
use wardround_identity::Digest;
use wardround_model::{Model, is_pooled};
use wardround_protocol::Event;
use wardround_protocol::privacy::Privacy;

use super::{Finding, ensure};
use crate::cast::MAX_WEIGHT;
use crate::env::Env;
use crate::history::{Transcript, Update};

/// Of the largest update. Leaving out the lightest site moves the mean by some twenty times more.
const TOLERANCE: f64 = 1e-3;

pub fn check(env: &Env) -> Finding {
    let mut uploads = BTreeMap::new();
    let mut last_step = vec![0.0; env.plan.parameters + env.plan.frozen_values];
    for event in env.history.events() {
        match event {
            Event::Accepted { round, site, hash, .. } => _ = uploads.insert((round, site), hash),
            Event::Restored { .. } => last_step.fill(0.0),
            Event::Saved { round, version, hash, parent, sites, clipped_sites, .. } => {
                let transcript = &env.history.study.rounds[round];
                let counted = sites.iter().map(|site| transcript.updates.get(uploads.get(&(round, site))?));
                let counted: Vec<_> =
                    counted.collect::<Option<_>>().ok_or("an upload is counted that no site made")?;
                let (new, old) = (weights(hash, env)?, weights(parent, env)?);
                if let Some(terms) = &env.cast.charter.body.privacy {
                    let step = Vec::from_iter(new.iter().zip(old).map(|(new, old)| new - old));
                    let mean =
                        step.iter().zip(&last_step).map(|(step, last)| step - env.plan.momentum * last);
                    check_noised_mean(mean.collect(), &counted, terms)
                        .map_err(|it| format!("version {version} {it}"))?;
                    last_step = step;
                    continue;
                }
                let (mean, size) =
                    weighted_mean(&counted, clipping(transcript, *clipped_sites, env).as_ref(), env);
                for (index, last) in last_step.iter_mut().enumerate() {
                    let (step, expected) = (new[index] - old[index], mean[index] + env.plan.momentum * *last);
                    let rounding = 2.0 * f64::from(f32::EPSILON) * (new[index].abs() + old[index].abs());
                    let is_close = (step - expected).abs() <= TOLERANCE * size + rounding;
                    ensure!(is_close, "weight {index} of version {version} moved by {step}, not {expected}");
                    *last = step;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// What is left of the mean without the clipped updates must be as large as the noise of all counted sites, and no larger.
fn check_noised_mean(mut mean: Vec<f64>, updates: &[&Update], terms: &Privacy) -> Finding {
    let (sites, len) = (updates.len() as f64, mean.len() as f64);
    for update in updates {
        let values = || update.values.iter().map(|&value| f64::from(value));
        let clip = (terms.clip / values().map(|value| value * value).sum::<f64>().sqrt()).min(1.0);
        mean.iter_mut().zip(values()).for_each(|(left, value)| *left -= clip * value / sites);
    }
    let step = terms.clip / f64::from(terms.clips_per_site) / f64::from(terms.clip_steps);
    let variance = (f64::from(terms.noise_steps) * step).powi(2) / sites;
    let squares = mean.iter().map(|left| left * left).sum::<f64>() / variance;
    // This is a chi-squared variable, which leaves the range with a chance below 1e-12 (Laurent and Massart, lemma 1).
    // The least of 0.1 holds as surely for the smallest model.
    let spread = 2.0 * (30.0 * len).sqrt();
    let is_noise = ((len - spread).max(0.1)..=len + spread + 60.0).contains(&squares);
    ensure!(is_noise, "is off the mean by {:.3} times the variance of its sites' noise", squares / len);
    Ok(())
}

/// And the largest value that went into it, after clipping.
fn weighted_mean(updates: &[&Update], clipping: Option<&Encoding>, env: &Env) -> (Vec<f64>, f64) {
    let mandate = env.cast.charter.body.mandate().filter(|_| env.cast.charter.body.has_teams());
    let weight = |update: &Update| match mandate {
        Some(mandate) => f64::from(mandate.sites[&update.upload.site]),
        None => update.samples.min(MAX_WEIGHT.into()) as f64,
    };
    let total: f64 = updates.iter().map(|update| weight(update)).sum();
    let (mut mean, mut largest) = (vec![0.0; env.plan.parameters + env.plan.frozen_values], 0.0);
    let bound = clipping.map_or(f64::INFINITY, Encoding::bound);
    for update in updates {
        let values = || update.values.iter().map(|&value| f64::from(value));
        let clip = (bound / values().map(|value| value * value).sum::<f64>().sqrt()).min(1.0);
        largest = values().map(|value| clip * value.abs()).fold(largest, f64::max);
        let share = clip * weight(update) / total;
        mean.iter_mut().zip(values()).for_each(|(sum, value)| *sum += share * value);
    }
    (mean, largest)
}

/// What sets the bound. No site may be clipped unless the log says that some were.
fn clipping(round: &Transcript, clipped_sites: u32, env: &Env) -> Option<Encoding> {
    let context = &round.holding.as_ref().filter(|_| clipped_sites > 0)?.context;
    context.format(env.cast.first_model.layout(), &env.cast.charter.body).ok()?.planned().cloned()
}

fn weights(file: &Digest, env: &Env) -> Result<Vec<f64>, String> {
    let bytes = env.history.files.get(file).ok_or("a saved version was never on a disk")?;
    let model = Model::parse(bytes.clone()).expect("a saved version is a model");
    Ok(model
        .tensors()
        .filter(|(tensor, _)| !is_pooled(&tensor.name))
        .flat_map(|(tensor, bytes)| tensor.dtype.values(bytes))
        .collect())
}
