//! The outcome of one check, as it is printed.

use std::fmt::{self, Display};

use console::style;
use serde::Serialize;

#[derive(Serialize)]
pub struct Finding {
    /// Stable, for scripts. Its first word is the part that was checked.
    pub code: &'static str,
    pub level: Level,
    pub found: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fix: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Ok,
    /// Work can go on for now.
    Warning,
    Problem,
}

impl Finding {
    pub fn ok(code: &'static str, found: impl Display) -> Self {
        Self { code, level: Level::Ok, found: found.to_string(), fix: None }
    }

    pub fn warning(code: &'static str, found: impl Display, fix: impl Display) -> Self {
        Self { level: Level::Warning, ..Self::problem(code, found, fix) }
    }

    pub fn problem(code: &'static str, found: impl Display, fix: impl Display) -> Self {
        Self { code, level: Level::Problem, found: found.to_string(), fix: Some(fix.to_string()) }
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let level = match self.level {
            Level::Ok => style("ok").green(),
            Level::Warning => style("warning").yellow(),
            Level::Problem => style("PROBLEM").red().bold(),
        };
        let part = self.code.split('_').next().unwrap_or_default();
        write!(f, "{level:<8} {part:<8} {}", self.found)?;
        self.fix.iter().try_for_each(|fix| write!(f, "\n{:<17} {}", "", style(fix).bold()))
    }
}
