//! The signed code of a charter that a hospital is reading or approving.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use wardround_protocol::Charter;
use wardround_protocol::code::Code;
use wardround_site::approved_code::ApprovedCode;
use wardround_site::policy::Policy;

use crate::plain_words::code::{difference, list, show};

/// The code as a person reads it.
pub struct Review {
    files: String,
    lines: String,
    /// `None` if the hospital has no other code to compare it with.
    difference: Option<String>,
}

impl Review {
    pub fn new(kit: &Path, charter: &Charter, code: &Code) -> Self {
        let approved = ApprovedCode::in_kit(kit);
        let compare = |earlier: Charter| {
            let (name, old) = (&earlier.name, approved.code_of(&earlier).ok()?);
            let mut text = match difference(&old, code) {
                none if none.is_empty() => {
                    format!("These are the files that this hospital approved for {name}.\n")
                }
                changes => {
                    format!("How it differs from the code that this hospital approved for {name}\n{changes}")
                }
            };
            let (old, new) = earlier.trainer.as_ref().zip(charter.trainer.as_ref())?;
            if old.command != new.command {
                text += &format!("\nThe command has changed. It was {:?}.\n", old.command);
            }
            if (&old.packages, &earlier.data) != (&new.packages, &charter.data) {
                text += "\nThe packages or the records that it uses have changed.\n";
            }
            Some(text)
        };
        Self {
            files: list(code),
            lines: show(code),
            difference: approved.approved_before(charter).and_then(compare),
        }
    }

    /// Paragraphs, each of which ends with an empty line.
    pub fn describe(&self, in_full: bool) -> String {
        let Self { files, lines, difference } = self;
        let difference =
            difference.as_deref().unwrap_or("This hospital has no earlier code to compare it with.\n");
        format!("The code's files\n{files}{}\n{difference}\n", if in_full { lines } else { "" })
    }

    pub fn to_json(&self) -> Value {
        json!({ "text": self.lines, "difference": self.difference })
    }
}

pub fn unpack(code: Option<&Code>, folder: &Path) -> Result<()> {
    let code = code.context("the charter names no code, so there is nothing to unpack")?;
    code.unpack(folder)
        .with_context(|| format!("cannot unpack the code; {} must be a new folder", folder.display()))
}

/// A sentence on where the policy lets this code find its records. It is empty if the charter names none.
pub fn describe_records(policy: &Policy, charter: &Charter) -> String {
    match policy.records_for(charter) {
        Ok(Some(path)) => format!("The code will be told that its records are at {}.\n\n", path.display()),
        Ok(None) => String::new(),
        Err(missing) => format!("The trainer will not start, because {missing}.\n\n"),
    }
}
