//! The one place where a study's trainer is chosen.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tracing::warn;
use wardround_identity::{Approval, Approvals, Name};
use wardround_protocol::code::Code;
use wardround_protocol::{Charter, StartFailure};

use super::signed_code::{self, SignedCode};
use super::variables::{Variables, naming};
use crate::approved_code::ApprovedCode;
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
    /// Set if the charter names the trainer.
    pub code: Option<SignedCode>,
}

/// What an agent was told of its trainers when it was started.
pub struct Given<'a> {
    pub site: &'a Name,
    pub command: &'a [OsString],
    pub state: &'a Path,
    /// The study's own state folder.
    pub folder: &'a Path,
    pub serves_all: bool,
}

impl Recipe {
    /// `signed` is the study's charter, if that names code. No other command is then run.
    pub fn choose(
        approval: &Approval,
        signed: Option<&Charter>,
        policy: &Policy,
        given: Given,
    ) -> Result<Self> {
        let own = rules_for(approval, policy)?;
        let mut recipe = match signed {
            None => Self::for_own_command(approval, policy, own, &given)?,
            Some(charter) => {
                if own.is_some_and(|own| own.command.is_some())
                    || !given.serves_all && !given.command.is_empty()
                {
                    warn!(
                        "{} runs the code that its charter names, and not the hospital's own command",
                        charter.name
                    );
                }
                let code = ApprovedCode::in_kit(approval.kit()).code_of(charter)?;
                Self::for_code(charter, code, policy, approval.kit(), &given)?
            }
        };
        recipe.keeps_running = !given.serves_all || own.is_some_and(|own| own.keep_running);
        recipe
            .variables
            .extend((!recipe.keeps_running).then(|| ("WARDROUND_STOPS_BETWEEN_ROUNDS", "1".into())));
        Ok(recipe)
    }

    /// The trainer that this charter names, with its `code`.
    pub fn for_code(
        charter: &Charter,
        code: Code,
        policy: &Policy,
        kit: &Path,
        given: &Given,
    ) -> Result<Self> {
        let terms = charter.trainer.as_ref().context("the charter names no code")?;
        let series = charter.series.as_ref().map(|series| &series.name);
        let own = [Some(&charter.name), series].into_iter().find_map(|name| policy.studies.get(name?));
        let (rules, mut variables, records) = signed_code::surroundings(charter, policy, own)?;
        let folder = given.folder.join(signed_code::FOLDER);
        variables.extend(naming(given.site));
        variables
            .extend([("WARDROUND_STUDY", charter.name.to_string()), ("PWD", folder.display().to_string())]);
        Ok(Self {
            command: terms.command.iter().map(OsString::from).collect(),
            variables,
            rules,
            kit: kit.into(),
            state: given.state.into(),
            keeps_running: true,
            code: Some(SignedCode { code, packages: terms.packages.clone(), folder, records }),
        })
    }

    /// The most specific command counts. That is the command line's if it is for this study alone, then the policy's for
    /// this study or its series, and then the command line's for all studies.
    fn for_own_command(
        approval: &Approval,
        policy: &Policy,
        own: Option<&StudyRules>,
        given: &Given,
    ) -> Result<Self> {
        let study = &approval.study;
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
        let mut variables = naming(given.site);
        variables.push(("WARDROUND_STUDY", study.to_string()));
        let mut rules = policy.trainer.clone();
        rules.network = own.and_then(|own| own.network).or(rules.network);
        let (kit, state) = (approval.kit().into(), given.state.into());
        Ok(Self { command, variables, rules, kit, state, keeps_running: true, code: None })
    }

    /// What makes two studies' trainers the same program, which may keep its files in the same place.
    pub(super) fn identity(&self) -> impl serde::Serialize {
        let code = self.code.iter().map(|signed| signed.code.digest().to_string());
        Vec::from_iter(self.command.iter().map(|word| word.to_string_lossy().into_owned()).chain(code))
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
