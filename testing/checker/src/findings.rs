//! Broken rules, each reported once however often it was broken.

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// `promise.rule`, as in `spec/promises.md`.
    pub rule: &'static str,
    /// The first case.
    pub detail: String,
    pub cases: usize,
}

#[derive(Default)]
pub(crate) struct Findings(Vec<Violation>);

/// Notes a violation of the rule unless the condition holds.
macro_rules! require {
    ($found:expr, $rule:literal, $holds:expr, $($detail:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            $found.add($rule, format!($($detail)+));
        }
    }};
}
pub(crate) use require;

impl Findings {
    pub fn add(&mut self, rule: &'static str, detail: String) {
        match self.0.iter_mut().find(|violation| violation.rule == rule) {
            Some(violation) => violation.cases += 1,
            None => self.0.push(Violation { rule, detail, cases: 1 }),
        }
    }

    pub fn into_violations(self) -> Vec<Violation> {
        self.0
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.rule, self.detail)?;
        if self.cases > 1 {
            write!(f, " (and {} more)", self.cases - 1)?;
        }
        Ok(())
    }
}
