//! Each version's named sums are worked out again from the sites that the log counts.

use wardround_model::{Model, is_pooled};
use wardround_protocol::Event;

use super::{Finding, ensure};
use crate::env::Env;

/// What a site adds in a training. A total shows which sites are in it, and from which training.
pub fn part(site: usize, training: u64) -> [f64; 2] {
    [f64::from(1 << site), training as f64 - 1e15]
}

pub fn check(env: &Env) -> Finding {
    for event in env.history.events().filter(|_| env.plan.has_sums) {
        let Event::Saved { round, version, hash, sites, .. } = event else { continue };
        let mut expected = [0.0, 0.0, sites.len() as f64];
        for site in sites.iter().filter_map(|site| env.cast.number_of(site)) {
            expected
                .iter_mut()
                .zip(part(site, env.history.study.rounds[round].training))
                .for_each(|(total, value)| *total += value);
        }
        let bytes = env.history.files.get(hash).ok_or("a saved version was never on a disk")?;
        let model =
            Model::parse(bytes.clone()).expect("a saved version is a model").only(|it| is_pooled(&it.name));
        let found = Vec::from_iter(model.tensors().flat_map(|(tensor, bytes)| tensor.dtype.values(bytes)));
        ensure!(found == expected, "version {version} has the sums {found:?}, not {expected:?}");
    }
    Ok(())
}
