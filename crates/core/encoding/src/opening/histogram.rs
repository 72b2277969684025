//! The sum of the size reports, and the bound on outliers that suits it. Every report is proven, so a site casts exactly one.

use std::iter;

use wardround_plan::classes::{Class, TOP_CLASS};
use wardround_plan::{Clipping, Median};

/// A site within this many classes of the rest, which is four times, is no outlier unless a smaller factor is signed.
const OUTLIER_GAP: Class = 4;

/// A wide bound lies this many classes, which is 45 times, above the rest of the sites.
const ROOM_TO_RISE: Class = 11;

/// A site that is no outlier can rise by this many classes, which is sixteen times, within any bound.
const LEAST_ROOM_TO_RISE: Class = 8;

#[derive(Debug)]
pub(super) struct Histogram {
    /// Each site's class, largest first. It is not empty.
    classes: Vec<Class>,
    /// How many sites may be outliers, or may overstate their size, without moving the bound.
    tolerated: u32,
}

impl Histogram {
    /// `None` unless `counts` are the reports of so many sites, and of at least one.
    pub fn read(counts: &[i64], sites: usize, tolerated: u32) -> Option<Self> {
        let are_counts = counts.len() == usize::from(TOP_CLASS) + 1
            && counts.iter().all(|it| (0..=sites as i64).contains(it));
        if !are_counts || counts.iter().sum::<i64>() != sites as i64 || sites == 0 {
            return None;
        }
        let sites = |class: Class| iter::repeat_n(class, counts[usize::from(class)] as usize);
        Some(Self { classes: (0..=TOP_CLASS).rev().flat_map(sites).collect(), tolerated })
    }

    pub fn sites(&self) -> u32 {
        self.classes.len() as u32
    }

    /// The number of sites in classes above `class`.
    pub fn above(&self, class: Class) -> u32 {
        self.classes.partition_point(|&it| it > class) as u32
    }

    /// The number of sites that moved enough to hide each other. Class 1 has those that moved only integers, such as a
    /// count of batches, or by next to nothing. They hide nobody from a higher class.
    pub fn movers(&self) -> u32 {
        self.above(if self.above(1) > 0 { 1 } else { 0 })
    }

    /// Leaves out the reports of so many sites that have no weight. Those are the smallest, unless such a site lies.
    pub fn without_smallest(mut self, sites: usize) -> Self {
        self.classes.truncate(self.classes.len().saturating_sub(sites).max(1));
        self
    }

    /// The largest class once the `sites` largest are set aside.
    pub fn largest_without(&self, sites: u32) -> Class {
        self.classes.get(sites as usize).copied().unwrap_or(0)
    }

    /// The median of all sites, if those of its class are spread evenly.
    pub fn median(&self) -> Median {
        let sites = self.classes.len() as u32;
        let class = self.largest_without((sites - 1) / 2);
        let below = sites - self.classes.partition_point(|&it| it >= class) as u32;
        let inside = sites - self.above(class) - below;
        Median { class, position: (255 * (sites - 2 * below) / (2 * inside)) as u8 }
    }

    /// Whether `bound` clipped more sites than the charter allows, or one that is not far beyond the rest. `gap` is the signed
    /// factor, in classes. Without it only their number counts.
    pub fn is_clipped_unfairly(&self, bound: Class, gap: Option<Class>) -> bool {
        let outliers = self.above(bound);
        let is_near = |gap: Class| self.largest_without(outliers - 1) <= self.rest() + gap.min(OUTLIER_GAP);
        outliers > self.tolerated || outliers > 0 && gap.is_some_and(is_near)
    }

    /// The wide bound that suits these reports. It falls by only one class a version, so that large sites which take turns do
    /// not outgrow it again and again.
    pub fn wide_bound(&self, old: Clipping) -> Option<Class> {
        let rest = self.rest();
        if rest == 0 {
            return old.bound;
        }
        let largest_inlier = self.largest_without(self.above(rest + OUTLIER_GAP));
        let least = if old.bound.is_some() { old.bound() - 1 } else { 0 };
        Some((rest + ROOM_TO_RISE).max(largest_inlier + LEAST_ROOM_TO_RISE).max(least).min(TOP_CLASS))
    }

    /// The class of the *rest*: the largest site once the tolerated number is set aside.
    pub fn rest(&self) -> Class {
        self.largest_without(self.tolerated)
    }
}
