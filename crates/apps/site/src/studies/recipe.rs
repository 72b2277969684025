//! The one place where a study's trainer is chosen.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tracing::warn;
use wardround_identity::{Approval, Approvals, Name};
use wardround_protocol::StartFailure;

use crate::policy::{Policy, StudyRules, TrainerRules};

/// All that it takes to start a study's trainer.
pub struct Recipe {
    pub command: Vec<OsString>,
    pub variables: Variables,
    pub rules: TrainerRules,
    /// These two are hidden from it.
    pub kit: PathBuf,
    pub state: PathBuf,
    /// Whether it runs for as long as its study does, even while it has nothing to do.
    pub keeps_running: bool,
}

/// Further variables in a trainer's environment.
pub type Variables = Vec<(&'static str, String)>;

/// What an agent was told of its trainers when it was started.
pub struct Given<'a> {
    pub site: &'a Name,
    pub command: &'a [OsString],
    pub state: &'a Path,
    pub serves_all: bool,
}

/// Tells a trainer its site's name. A script may need that to load its records, before it asks for a task.
pub fn naming(site: &Name) -> Variables {
    vec![("WARDROUND_SITE", site.to_string())]
}

impl Recipe {
    /// The most specific command counts. That is the command line's if it is for this study alone, then the policy's for
    /// this study or its series, and then the command line's for all studies.
    pub fn choose(approval: &Approval, policy: &Policy, given: Given) -> Result<Self> {
        let (study, own) = (&approval.study, rules_for(approval, policy)?);
        let in_policy =
            own.and_then(|own| own.command.as_ref()).map(|words| words.iter().map(OsString::from).collect());
        let on_command_line = Some(given.command.to_vec()).filter(|words| !words.is_empty());
        let command = match given.serves_all {
            true => in_policy.or(on_command_line).map(|words| with_name(words, study)),
            false => on_command_line.or(in_policy.map(|words| with_name(words, study))),
        };
        let command = command.filter(|words| !words.is_empty()).with_context(|| {
            format!(
                "there is no trainer for {study}. Give its command after `--`, or in the kit's {} below \
                 [studies.\"{study}\"], as in command = [\"python\", \"train.py\"]",
                Policy::FILE
            )
        });
        let command = command.context(StartFailure::NoTrainer)?;
        let keeps_running = !given.serves_all || own.is_some_and(|own| own.keep_running);
        let mut variables = naming(given.site);
        variables.push(("WARDROUND_STUDY", study.to_string()));
        variables.extend((!keeps_running).then(|| ("WARDROUND_STOPS_BETWEEN_ROUNDS", "1".into())));
        let (kit, state) = (approval.kit().into(), given.state.into());
        Ok(Self { command, variables, rules: policy.trainer.clone(), kit, state, keeps_running })
    }
}

impl Recipe {
    /// What makes two studies' trainers the same program, which may keep its files in the same place.
    pub(super) fn identity(&self) -> impl serde::Serialize {
        Vec::from_iter(self.command.iter().map(|word| word.to_string_lossy().into_owned()))
    }
}

fn rules_for<'a>(approval: &Approval, policy: &'a Policy) -> Result<Option<&'a StudyRules>> {
    if let Some(own) = policy.studies.get(&approval.study) {
        return Ok(Some(own));
    }
    let (approvals, mut unknown) = (Approvals::in_kit(approval.kit()), Vec::new());
    let approved = approvals.studies()?;
    for (name, rules) in &policy.studies {
        let runs = approvals.runs_of(name)?;
        if runs.contains(&approval.study) {
            return Ok(Some(rules));
        }
        unknown.extend((runs.is_empty() && !approved.contains(name)).then_some(name.as_str()));
    }
    if !unknown.is_empty() {
        let (study, unknown) = (&approval.study, unknown.join(", "));
        warn!(
            "the policy has no table for {study}. It has one for {unknown}, which is not approved; check the spelling"
        );
    }
    Ok(None)
}

fn with_name(words: Vec<OsString>, study: &Name) -> Vec<OsString> {
    let fill = |word: OsString| {
        word.to_str().map_or(word.clone(), |it| it.replace("{study}", study.as_str()).into())
    };
    words.into_iter().map(fill).collect()
}
