//! At every moment each saved file would outlast a power cut, and the loss of as many more disks as may still be lost.

use super::{Finding, ensure};
use crate::env::Env;

pub fn look(env: &Env) -> Finding {
    // A restored cluster has no replicas until it has formed.
    let study = env.log.study().filter(|_| !env.replicas().is_empty());
    for file in study.into_iter().flat_map(|study| study.versions().files().chain(study.charter.body.code()))
    {
        let (having, lacking): (Vec<_>, Vec<_>) = env
            .replicas()
            .iter()
            .map(|id| &env.nodes[id])
            .partition(|node| node.disk.durable_model(&file).is_some());
        let (copies, excused) = (having.len(), lacking.iter().filter(|node| node.is_damaged).count());
        ensure!(
            copies + excused > env.replicas().len() / 2,
            "the saved file {file:.8} is on {copies} disk(s)"
        );
    }
    Ok(())
}
