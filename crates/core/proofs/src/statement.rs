//! What one site must prove. All of it is public.

use serde::{Deserialize, Serialize};

use crate::hash::Label;
use crate::layout::{Layout, Row};

/// The largest limit, which is the square of a norm of `2^62`.
pub const MAX_LIMIT: u128 = 1 << 124;

/// One site's limits. A *limit* is the most that the squares of a part's weighted integers may add up to, so it must
/// include the room for rounding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limits {
    /// For a layout with a size report: the first part's limit under each class, and the limit of each further part.
    Reported { classes: Vec<u128>, further: Vec<u128> },
    /// For a layout without a size report: the limit of each part.
    Public(Vec<u128>),
    /// For differential privacy, whose layout has one part and no size report.
    Noised { update: u128, noise: u128 },
}

/// A layout with one site's limits. The site and the nodes each make it for themselves, from what the round has agreed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "(Layout, Limits)", try_from = "(Layout, Limits)")]
pub struct Statement {
    layout: Layout,
    limits: Limits,
}

/// Why limits cannot be proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LimitsError {
    #[error("the limits do not match the layout's parts and classes")]
    Shape,
    #[error("a norm's bound is above 2^62; choose a coarser unit")]
    TooLarge,
}

impl Statement {
    pub fn new(layout: &Layout, limits: Limits) -> Result<Self, LimitsError> {
        let (parts, classes, largest) = match &limits {
            Limits::Reported { classes, .. } if classes.is_empty() => return Err(LimitsError::Shape),
            Limits::Reported { classes, further } => {
                (1 + further.len(), classes.len(), classes.iter().chain(further).max())
            }
            Limits::Public(parts) => (parts.len(), 0, parts.iter().max()),
            Limits::Noised { update, noise } => (1, 0, Some(update.max(noise))),
        };
        if (parts, classes) != (layout.parts().len(), layout.classes()) {
            return Err(LimitsError::Shape);
        }
        if layout.has_ring_rows() && matches!(limits, Limits::Noised { .. }) {
            return Err(LimitsError::Shape);
        }
        if largest > Some(&MAX_LIMIT) {
            return Err(LimitsError::TooLarge);
        }
        Ok(Self { layout: layout.clone(), limits })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// The largest magnitude that the proofs leave to a value of `row`, times the row's weight. A sum cannot wrap in
    /// that row if its sites' bounds together [fit](Row::holds).
    pub fn weighted_bound(&self, row: &Row) -> u128 {
        match self.layout.part_of(row.index) {
            Some(part) => self.norm_bound(part),
            None => 1,
        }
    }

    /// The largest norm of what is masked in `part`, which includes any noise.
    pub(crate) fn norm_bound(&self, part: usize) -> u128 {
        self.largest_limit(part).isqrt() + self.noise_limit().map_or(0, u128::isqrt)
    }

    /// A part's limit under any class. Whatever others can see is sized by this, and never by the site's own class.
    pub(crate) fn largest_limit(&self, part: usize) -> u128 {
        match &self.limits {
            Limits::Reported { classes, .. } if part == 0 => classes.iter().copied().fold(0, u128::max),
            Limits::Reported { further, .. } => further[part - 1],
            Limits::Public(parts) => parts[part],
            Limits::Noised { update, .. } => *update,
        }
    }

    pub(crate) fn class_limits(&self) -> Option<&[u128]> {
        if let Limits::Reported { classes, .. } = &self.limits { Some(classes) } else { None }
    }

    pub(crate) fn noise_limit(&self) -> Option<u128> {
        if let Limits::Noised { noise, .. } = self.limits { Some(noise) } else { None }
    }

    /// A hash of the layout and the limits.
    pub fn digest(&self) -> [u8; 32] {
        let (kind, limits) = match &self.limits {
            Limits::Reported { classes, further } => (0, [&classes[..], further].concat()),
            Limits::Public(parts) => (1, parts.clone()),
            Limits::Noised { update, noise } => (2, vec![*update, *noise]),
        };
        let limits = Vec::from_iter(limits.into_iter().flat_map(u128::to_le_bytes));
        Label::Statement.digest(&[self.layout.digest(), &[kind], &limits])
    }
}

impl From<Statement> for (Layout, Limits) {
    fn from(statement: Statement) -> Self {
        (statement.layout, statement.limits)
    }
}

impl TryFrom<(Layout, Limits)> for Statement {
    type Error = LimitsError;

    fn try_from((layout, limits): (Layout, Limits)) -> Result<Self, LimitsError> {
        Self::new(&layout, limits)
    }
}
