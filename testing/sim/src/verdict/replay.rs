//! A `[task]` once more without masks or rounding: the same sites in each version, and plain float64 means.

use std::fs;

use serde::Serialize;
use wardround_model::Model;

use super::averages::mean;
use super::clipping::clip_to;
use super::contributions::Contributions;
use super::timeline::Saved;
use crate::folder::RunFolder;
use crate::scenario::{Expect, Task};
use crate::world::{Course, World};

/// On held-out records.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Auroc {
    pub first: f64,
    pub saved: f64,
    pub plain_replay: f64,
}

impl Auroc {
    pub fn of(
        world: &World,
        folder: &RunFolder,
        contributions: &Contributions,
        saved: &[Saved],
    ) -> anyhow::Result<Option<Self>> {
        let (Some(course), Some(last)) = (Course::of(world), saved.last()) else { return Ok(None) };
        let mut plain = course.first_network();
        let first = course.auroc(&plain);
        for saved in saved {
            let mut counted = contributions.to(saved, Some(&plain))?;
            // The replay's own updates differ a little from the sites', so it takes the logged clip on trust.
            if let Some(clip) = saved.clip_norm {
                clip_to(clip.into(), &mut counted);
            }
            for (name, weights) in Task::TENSORS.iter().zip(&mut plain.0) {
                let tensor = world.scenario.tensors.partition_point(|tensor| tensor.name.as_str() < *name);
                let step = mean(world, &counted, tensor, 0, weights.len());
                weights
                    .iter_mut()
                    .zip(step)
                    .for_each(|(weight, by)| *weight = (f64::from(*weight) + by) as f32);
            }
        }
        let newest = world.network_in(&Model::parse(fs::read(folder.model(last.version))?)?);
        Ok(newest.map(|newest| Self {
            first,
            saved: course.auroc(&newest),
            plain_replay: course.auroc(&plain),
        }))
    }

    pub fn violation(self, expect: &Expect) -> Option<String> {
        let (Self { saved, plain_replay, .. }, limit) = (self, expect.max_auroc_gap_to_plain_replay?);
        ((saved - plain_replay).abs() > limit).then(|| {
            format!("the AUROC is {saved:.5}, and that of a plain replay {plain_replay:.5} (limit {limit})")
        })
    }
}
