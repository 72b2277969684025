//! The clipping that a study's charter asks for, worked out again from the true updates.
//!
//! The bounds are those that the sites were told. This checks that they are what the charter allows: the signed norm,
//! or one near the true median; and no more outliers than there may be colluders, each far beyond the rest.

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use wardround_plan::ClipNorm;

use super::contributions::Counted;
use super::timeline::Saved;
use crate::world::World;

/// A median is learned from a histogram whose buckets are half an octave wide.
const MEDIAN_TOLERANCE: f64 = 1.42;
/// An outlier is at least this many times as large as the rest, which is all sites but as many as may be outliers.
const LEAST_OUTLIER: f64 = 4.0;

/// It takes a study's versions in order, since each one's median sets the next one's clip.
pub struct Clipper<'a> {
    world: &'a World,
    /// The norms of the whole updates that the previous version counted, in ascending order.
    previous_norms: Option<Vec<f64>>,
}

impl<'a> Clipper<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, previous_norms: None }
    }

    /// Scales the updates down as the charter asks. The error says how the version went beyond that.
    pub fn apply(
        &mut self,
        saved: &Saved,
        bound: Option<f64>,
        counted: &mut [Counted],
    ) -> anyhow::Result<()> {
        self.clip_whole_updates(saved, counted)?;
        // Without a word of it in the audit log, the step is held to the mean with no outlier clipped.
        if saved.clipped_sites > 0 {
            self.clip_outliers(bound.context("no site heard the round's bound")?, counted)?;
        }
        Ok(())
    }

    fn clip_whole_updates(&mut self, saved: &Saved, counted: &mut [Counted]) -> anyhow::Result<()> {
        let clip = match (self.world.scenario.declared.clip_norm, saved.clip_norm) {
            (ClipNorm::Outliers | ClipNorm::None, None) => return Ok(()),
            (ClipNorm::Fixed(signed), Some(clip)) if clip == signed => f64::from(clip),
            (ClipNorm::Median { .. }, Some(clip)) => f64::from(clip),
            (signed, used) => bail!("the charter has the clip norm {signed:?}, and the audit log {used:?}"),
        };
        let mut norms = clip_to(clip, counted);
        norms.sort_by(f64::total_cmp);
        let (low, high) = match self.previous_norms.replace(norms.clone()) {
            Some(previous) => (previous[(previous.len() - 1) / 2], previous[previous.len() / 2]),
            // The first version's median comes from an attempt that may have counted other sites.
            None => (norms[0], norms[norms.len() - 1]),
        };
        let is_median = matches!(self.world.scenario.declared.clip_norm, ClipNorm::Median { .. });
        let is_near = (low / MEDIAN_TOLERANCE..=high * MEDIAN_TOLERANCE).contains(&clip);
        ensure!(
            !is_median || is_near || high == 0.0,
            "updates were clipped to {clip:e}, and their median is {high:e}"
        );
        Ok(())
    }

    /// An outlier is scaled down as a whole. No other site is touched.
    fn clip_outliers(&self, bound: f64, counted: &mut [Counted]) -> anyhow::Result<()> {
        let (norms, allowed) = (clip_to(bound, counted), self.world.outliers_allowed());
        ensure!(allowed > 0, "the audit log has outliers, and the charter allows 0");
        let outliers = Vec::from_iter(norms.iter().copied().filter(|&norm| norm > bound));
        let clipped = outliers.len();
        ensure!(
            clipped <= allowed,
            "{clipped} sites were clipped as outliers, and the charter allows {allowed}"
        );
        let is_fair = are_far_beyond_the_rest(&outliers, norms, allowed);
        ensure!(is_fair, "a site was clipped that was not far beyond the rest");
        Ok(())
    }
}

/// `norms` has all sites, the outliers among them.
fn are_far_beyond_the_rest(outliers: &[f64], mut norms: Vec<f64>, allowed: usize) -> bool {
    norms.sort_by(|a, b| b.total_cmp(a));
    let rest = norms.get(allowed).copied().unwrap_or(0.0);
    outliers.iter().all(|&norm| norm >= 0.999 * LEAST_OUTLIER * rest)
}

/// Clips each whole update to the norm `clip`, and returns the norms that they had.
pub fn clip_to(clip: f64, counted: &mut [Counted]) -> Vec<f64> {
    let clip_one = |site: &mut Counted| {
        let norm = site.update.norm();
        site.update.scale_down(clip / norm);
        norm
    };
    counted.par_iter_mut().map(clip_one).collect()
}

#[cfg(test)]
mod tests {
    use super::are_far_beyond_the_rest;

    #[test]
    fn an_outlier_may_have_no_site_near_it_if_only_one_may_collude() {
        assert!(are_far_beyond_the_rest(&[40.0], vec![1.0, 40.0, 10.0], 1));
        assert!(!are_far_beyond_the_rest(&[40.0], vec![1.0, 40.0, 10.1], 1));
        assert!(are_far_beyond_the_rest(&[40.0], vec![1.0, 39.0, 40.0, 10.0], 2));
    }
}
