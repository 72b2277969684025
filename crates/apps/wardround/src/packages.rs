//! Checks that this machine has the programs and the Python packages that a study's signed code needs.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::timeout;
use wardround_protocol::StartFailure;
use wardround_protocol::code::Package;
use wardround_site::studies::Recipe;

use crate::confinement::Plan;

/// It reads the packages' records, and imports none of them. The code's own folder is not searched.
const ASK: &str = "
import sys
sys.path[:] = [folder for folder in sys.path if folder]
import importlib.metadata, json, re
plain = lambda name: re.sub('[-_.]+', '-', name or '').lower()
found = {plain(it.metadata['Name']): it.version for it in reversed(list(importlib.metadata.distributions()))}
print(json.dumps({'python': sys.executable, 'versions': {name: found.get(plain(name)) for name in sys.argv[1:]}}))
";
const LONGEST_WAIT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
struct Installed {
    python: String,
    versions: BTreeMap<String, Option<String>>,
}

/// It does nothing for a hospital's own command.
pub async fn check(recipe: &Recipe, plan: &Plan) -> Result<()> {
    let Some(signed) = &recipe.code else { return Ok(()) };
    plan.command(&recipe.command)?;
    let check = async {
        if signed.packages.is_empty() {
            return Ok(());
        }
        let Installed { python, versions } = ask(recipe, plan, &signed.packages).await?;
        let lack = |package: &Package| match versions.get(package.name()).and_then(Option::as_deref) {
            None => Some(format!("{package}, which is not installed")),
            Some(version) if !package.is_met_by(version) => {
                Some(format!("{package}, and {version:?} is installed"))
            }
            Some(_) => None,
        };
        let lacking = Vec::from_iter(signed.packages.iter().filter_map(lack));
        ensure!(
            lacking.is_empty(),
            "the study's code needs {}. Install that for {python:?}, or name another `environment` in the kit's policy.toml",
            lacking.join("; ")
        );
        Ok(())
    };
    check.await.context(StartFailure::MissingPackage)
}

/// Asks the command's own Python or, for a launcher such as `torchrun`, the first on its path. The charter chooses that
/// program, so it is confined as the trainer is.
async fn ask(recipe: &Recipe, plan: &Plan, packages: &[Package]) -> Result<Installed> {
    let is_python = |program: &&OsString| {
        Path::new(program).file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"python"))
    };
    let python = recipe.command.first().filter(is_python).cloned().unwrap_or("python3".into());
    let words = plan.command(&[python.clone(), "-c".into(), ASK.into()])?;
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).args(packages.iter().map(Package::name)).envs(recipe.variables.clone());
    let answer = timeout(LONGEST_WAIT, command.stdin(Stdio::null()).kill_on_drop(true).output()).await;
    let answer =
        answer.with_context(|| format!("{python:?} did not list its packages in {LONGEST_WAIT:?}"))??;
    let (printed, errors) =
        (String::from_utf8_lossy(&answer.stdout), String::from_utf8_lossy(&answer.stderr));
    serde_json::from_str(printed.lines().last().unwrap_or_default())
        .ok()
        .with_context(|| format!("{python:?} cannot list its packages: {:?}", errors.trim()))
}
