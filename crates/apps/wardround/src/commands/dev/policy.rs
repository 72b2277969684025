//! The policies that `dev` writes into its sites' kits.

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use wardround_identity::{Digest, Name};
use wardround_local::LocalAlliance;
use wardround_site::policy::{Demand, Policy, TrainerRules};
use wardround_trainer::Method;

use crate::confinement::Plan;

const UNCONFINED: &str = "[trainer]\nconfinement = \"off\"\n";

/// `records` is the path of each of these data sets, with `{site}` for the site's number.
///
/// A trial's kits usually lie below the working or the temporary folder, where Landlock alone would stop the trainer
/// from making files. Their keys are worth nothing, so on a system without namespaces they are left unprotected.
pub fn write_all(alliance: &LocalAlliance, records: Option<&str>, data_sets: &BTreeSet<Name>) -> Result<()> {
    let kits = Vec::from_iter(alliance.sites.iter().map(|site| alliance.kit_dir(site)));
    let Some(first) = kits.first() else { return Ok(()) };
    let rules = TrainerRules { confinement: Demand::IfPossible, ..TrainerRules::default() };
    let has_namespaces = Plan::new(&rules, first, None, &[])?.confinement.method == Some(Method::Namespace);
    for (site, kit) in kits.iter().enumerate() {
        let mut text = String::from(if has_namespaces { "" } else { UNCONFINED });
        if let Some(records) = records {
            let path = std::path::absolute(records.replace("{site}", &site.to_string()))?;
            let path = toml::Value::try_from(path)?;
            text += "[data]\n";
            text.extend(data_sets.iter().map(|name| format!("\"{name}\" = {path}\n")));
            text = with_mark(&text);
        }
        if !text.is_empty() && !kit.join(Policy::FILE).exists() {
            fs::write(kit.join(Policy::FILE), text)?;
        }
    }
    Ok(())
}

/// Whether `dev` wrote this policy, and nobody has changed it.
pub fn is_own(text: &str) -> bool {
    text == UNCONFINED || text.split_once('\n').is_some_and(|(_, rules)| text == with_mark(rules))
}

fn with_mark(rules: &str) -> String {
    format!("# Written by wardround dev ({:.12}).\n{rules}", Digest::of(rules.as_bytes()))
}
