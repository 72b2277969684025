//! A Python package that the code needs, with the versions that will do.

use std::fmt;
use std::str::FromStr;

use pep440_rs::{Version, VersionSpecifiers};
use serde::{Deserialize, Serialize};

const MAX_BYTES: usize = 100;

/// A name and any version specifiers, as in `torch>=2.5,<3`. It keeps the text as it was typed, which the root signs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Package(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a package's name with its versions, such as \"numpy\" or \"torch>=2.5,<3\". Extras, markers and \
     addresses cannot be checked, so list each package by its own name"
)]
pub struct BadPackage(String);

impl Package {
    /// The name by which pip knows it.
    pub fn name(&self) -> &str {
        let is_in_name = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
        self.0.split(|it| !is_in_name(it)).next().unwrap_or_default()
    }

    pub fn check(&self) -> Result<(), BadPackage> {
        let is_plain =
            self.0.len() <= MAX_BYTES && self.0.bytes().all(|it| it == b' ' || it.is_ascii_graphic());
        let has_name = self.0.starts_with(|it: char| it.is_ascii_alphanumeric());
        if is_plain && has_name && self.versions().is_some() {
            Ok(())
        } else {
            Err(BadPackage(self.0.clone()))
        }
    }

    pub fn is_met_by(&self, installed: &str) -> bool {
        self.versions().is_some_and(|wanted| {
            wanted.is_empty() || Version::from_str(installed).is_ok_and(|it| wanted.contains(&it))
        })
    }

    fn versions(&self) -> Option<VersionSpecifiers> {
        self.0[self.name().len()..].trim().parse().ok()
    }
}

impl From<&str> for Package {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for Package {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_debug().fmt(f)
    }
}
