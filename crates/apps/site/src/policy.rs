//! A hospital's own rules, from `policy.toml` in its kit. They hold whatever the alliance signs or the operator asks.

mod misnamed;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use chrono::{Local, NaiveTime};
use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time, typed_toml};
use wardround_protocol::Charter;
use wardround_protocol::privacy::Unit;

/// Every key is optional. An unknown one is an error, so that a misspelt rule is not silently dropped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The charter must promise at least this many hospitals in every sum.
    pub least_quorum: u32,
    /// The charter must withstand at least this many hospitals that side with the coordinator.
    pub least_colluders: u32,
    /// The charter must hide every pooled count of fewer records than this.
    pub least_cell: u32,
    /// Whether a study may have named sums. By default it may, unless `least_cell` is set, which does not cover them.
    pub allow_sums: Option<bool>,
    /// Whether a study may show this hospital's own figures. By default it may, once the hospital has approved its charter.
    pub allow_own_figures: Option<bool>,
    /// The study must have differential privacy.
    pub require_privacy: bool,
    /// The study must have differential privacy that hides this unit. One that hides the hospital hides its patients.
    pub privacy_unit: Option<Unit>,
    /// The charter must name its code.
    pub require_signed_code: bool,
    /// The leads whose new code needs no approval, within a mandate that the hospital has approved.
    pub trusted_leads: BTreeSet<Name>,
    /// When the site joins rounds. With `None` it always does.
    pub hours: Option<Vec<Hours>>,
    /// How many trainers an agent for all studies runs at once, which bounds the memory that they take. By default there is
    /// no limit, since a study must wait for its turn. Set it if the trainers share a GPU. See `journal/waiting-for-a-turn.md`.
    pub max_trainers: Option<NonZeroU32>,
    pub trainer: TrainerRules,
    /// Where the records are, by the names that charters give them. Many files have a line `data = `, so `misnamed` must
    /// not find this key.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub data: BTreeMap<Name, PathBuf>,
    /// By the name of a study or a series.
    pub studies: BTreeMap<Name, StudyRules>,
}

/// A table `[studies.NAME]`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StudyRules {
    /// The trainer's program and its arguments.
    pub command: Option<Vec<String>>,
    /// Whether its trainer is never stopped between tasks, which spares it a restart. It is off because an idle trainer keeps
    /// its GPU. Turn it on for a trainer that keeps something in memory between rounds. See `journal/one-agent.md`.
    pub keep_running: bool,
    /// These two take the place of the same keys in [`TrainerRules`].
    pub network: Option<bool>,
    pub environment: Option<PathBuf>,
}

/// The table `[trainer]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrainerRules {
    /// By default a hospital's own command has the network, and signed code does not.
    pub network: Option<bool>,
    /// The virtual or conda environment whose programs signed code finds first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub environment: Option<PathBuf>,
    /// Whether a trainer without the network may still connect to the Unix sockets of other programs. It is off because such a
    /// program could send records out. Turn it on for a local database, or for PyTorch's data workers on an older kernel.
    /// See `journal/bugs/trainer-escapes.md`.
    pub local_services: bool,
    pub confinement: Demand,
    /// Folders to keep from the trainer, beside the kit and the state folders. A relative path starts at the kit.
    pub hide: Vec<PathBuf>,
}

/// Whether the agent's folders must be hidden from the trainer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Demand {
    Required,
    IfPossible,
    Off,
}

/// A part of every day in the machine's time zone, such as `22:00-06:00`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hours {
    from: NaiveTime,
    until: NaiveTime,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read the hospital's policy in {}: {why}", file.display())]
pub struct UnreadablePolicy {
    file: PathBuf,
    why: String,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the policy does not say where the records called {0} are. Add a line such as \"{0}\" = \"/srv/{0}\" below [data] in \
     the kit's {file}",
    file = Policy::FILE
)]
pub struct UnknownRecords(Name);

/// Every rule that a charter breaks.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this hospital's policy refuses the study: {}. Ask the alliance for other terms, or change {} in the kit",
    .0.join("; "),
    Policy::FILE
)]
pub struct AgainstPolicy(Vec<String>);

impl Policy {
    pub const FILE: &str = "policy.toml";

    /// A kit without the file has no rules of its own. One with rules in another file is an error.
    pub fn in_kit(kit: &Path) -> Result<Self, UnreadablePolicy> {
        let misnamed = misnamed::find(kit);
        if let Some(file) =
            misnamed.map_err(|error| UnreadablePolicy { file: kit.into(), why: error.to_string() })?
        {
            let why = format!(
                "rules count only in the file {}. Move this one there, or else away",
                kit.join(Self::FILE).display()
            );
            return Err(UnreadablePolicy { file, why });
        }
        let file = kit.join(Self::FILE);
        let policy = match std::fs::read_to_string(&file) {
            Ok(text) => Self::parse(&text),
            // A link to a missing file is no sign that the hospital has no rules.
            Err(error) if error.kind() == ErrorKind::NotFound && !file.is_symlink() => Ok(Self::default()),
            Err(error) => Err(error.to_string()),
        };
        policy.map_err(|why| UnreadablePolicy { file, why })
    }

    /// A file without a rule may be what a failed copy has left, so it does not pass for a hospital's choice.
    fn parse(text: &str) -> Result<Self, String> {
        let policy: Self = typed_toml::parse(text)?;
        let environments =
            policy.studies.values().flat_map(|it| &it.environment).chain(&policy.trainer.environment);
        if let Some(path) = policy.data.values().chain(environments).find(|path| !path.is_absolute()) {
            return Err(format!("{} must be a whole path that begins with /", path.display()));
        }
        let keys: toml::Table = typed_toml::parse(text)?;
        if keys.values().all(|value| value.as_table().is_some_and(toml::Table::is_empty)) {
            return Err(
                "it is empty, or sets no rule. Restore its rules, or delete it if the hospital has none"
                    .into(),
            );
        }
        Ok(policy)
    }

    /// Judges the signed terms, and by this machine's clock any mandate. The state machine holds every invitation to those.
    pub fn check(&self, charter: &Charter, site: &Name) -> Result<(), AgainstPolicy> {
        let mut broken = Vec::new();
        if charter.least_quorum < self.least_quorum {
            broken.push(format!(
                "it allows sums over only {} hospitals, and least_quorum is {}",
                charter.least_quorum, self.least_quorum
            ));
        }
        // The hospitals whose own figures are shown can be subtracted from the others' pooled ones.
        let pooled = charter.least_pooled_sites();
        if pooled < self.least_quorum.min(charter.least_quorum) && !charter.shown_sites.contains(site) {
            broken.push(format!(
                "it pools this hospital's figures over as few as {pooled} hospitals, and least_quorum is {}",
                self.least_quorum
            ));
        }
        if charter.colluders < self.least_colluders {
            broken.push(format!(
                "it withstands only {} colluding hospital(s), and least_colluders is {}",
                charter.colluders, self.least_colluders
            ));
        }
        // A study with differential privacy sends no metrics.
        if charter.disclosure.least_cell < self.least_cell && charter.privacy.is_none() {
            broken.push(format!(
                "it shows counts of only {} record(s), and least_cell is {}",
                charter.disclosure.least_cell, self.least_cell
            ));
        }
        if let Some(mandate) = charter.mandate().filter(|it| it.check_in_force(Time::now()).is_err()) {
            broken.push(format!("the mandate of its lead expired at {}", mandate.expires_at));
        }
        if self.require_signed_code && charter.trainer.is_none() {
            broken.push("it names no code, and require_signed_code is true".into());
        }
        if self.allow_own_figures == Some(false) && charter.shown_sites.contains(site) {
            broken.push("it shows this hospital's own figures, and allow_own_figures is false".into());
        }
        match self.allow_sums {
            _ if charter.sums.is_empty() => {}
            Some(false) => broken.push("it has named sums, and allow_sums is false".into()),
            None if self.least_cell > 1 => broken.push(
                "it has named sums, which least_cell does not cover, and allow_sums is not true".into(),
            ),
            _ => {}
        }
        match (charter.privacy.map(|terms| terms.unit), self.privacy_unit) {
            (None, unit) if self.require_privacy || unit.is_some() => {
                broken.push("it has no differential privacy, which the policy requires".into());
            }
            (Some(Unit::Patient), Some(Unit::Hospital)) => {
                broken.push("its noise hides single patients, and privacy_unit is \"hospital\"".into());
            }
            _ => {}
        }
        if broken.is_empty() { Ok(()) } else { Err(AgainstPolicy(broken)) }
    }

    /// Where this charter's signed code finds its records, if it has such code and names any.
    pub fn records_for(&self, charter: &Charter) -> Result<Option<&PathBuf>, UnknownRecords> {
        let name = charter.data.as_ref().filter(|_| charter.trainer.is_some());
        name.map(|name| self.data.get(name).ok_or_else(|| UnknownRecords(name.clone()))).transpose()
    }

    pub fn trains_now(&self) -> bool {
        self.hours.as_ref().is_none_or(|hours| hours.iter().any(|hours| hours.contain(Local::now().time())))
    }

    /// The hours as a person would write them, if there are any.
    pub fn hours_in_words(&self) -> Option<String> {
        let hours = Vec::from_iter(self.hours.as_ref()?.iter().copied().map(String::from));
        Some(if hours.is_empty() { "no hours".into() } else { hours.join(" and ") })
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            least_quorum,
            least_colluders,
            least_cell,
            allow_sums,
            allow_own_figures,
            require_privacy,
            privacy_unit,
            require_signed_code,
            trusted_leads,
            hours: _,
            max_trainers,
            trainer,
            data,
            studies,
        } = self;
        // Listing every field makes the compiler ask for the words of any new rule.
        let &TrainerRules { network, ref environment, local_services, confinement, ref hide } = trainer;
        let with_network = studies.iter().filter(|(_, rules)| rules.network == Some(true));
        let with_network = Vec::from_iter(with_network.map(|(study, _)| study.as_str())).join(", ");
        let records = data.iter().map(|(name, path)| format!("{name} at {}", path.display()));
        let hidden = Vec::from_iter(hide.iter().map(|folder| folder.display().to_string())).join(" and ");
        let rules = [
            (*least_quorum > 0).then(|| format!("sums over at least {least_quorum} hospitals")),
            (*least_colluders > 0).then(|| format!("safe against {least_colluders} colluder(s)")),
            (*least_cell > 0).then(|| format!("no counts of fewer than {least_cell} records")),
            allow_sums.map(|may| if may { "named sums are allowed" } else { "no named sums" }.into()),
            allow_own_figures
                .map(|may| if may { "own figures may be shown" } else { "no own figures are shown" }.into()),
            privacy_unit
                .map(|unit| format!("differential privacy for the {unit}"))
                .or(require_privacy.then(|| "differential privacy".into())),
            require_signed_code.then(|| "only signed code".into()),
            (!trusted_leads.is_empty()).then(|| {
                format!(
                    "any code from {}",
                    Vec::from_iter(trusted_leads.iter().map(Name::as_str)).join(" and ")
                )
            }),
            (!data.is_empty()).then(|| format!("the records {}", Vec::from_iter(records).join(" and "))),
            self.hours_in_words().map(|hours| format!("rounds only in {hours}")),
            max_trainers.map(|most| format!("at most {most} trainer(s) at once")),
            (!studies.is_empty()).then(|| {
                format!(
                    "trainers of their own for {}",
                    Vec::from_iter(studies.keys().map(Name::as_str)).join(", ")
                )
            }),
            network.map(|may| {
                if may { "signed code may use the network" } else { "no network for the trainer" }.into()
            }),
            (!with_network.is_empty()).then(|| format!("the network for {with_network}")),
            environment.as_ref().map(|folder| format!("signed code runs in {}", folder.display())),
            (network != Some(true) && local_services).then(|| "the trainer may use local services".into()),
            (confinement == Demand::IfPossible).then(|| "the trainer is confined only if possible".into()),
            (confinement == Demand::Off).then(|| "the trainer is not confined".into()),
            (!hide.is_empty()).then(|| format!("the trainer may not see {hidden}")),
        ];
        match Vec::from_iter(rules.into_iter().flatten()).join("; ") {
            none if none.is_empty() => f.write_str("this hospital has set no rules of its own"),
            rules => f.write_str(&rules),
        }
    }
}

impl Default for TrainerRules {
    fn default() -> Self {
        Self {
            network: None,
            environment: None,
            local_services: false,
            confinement: Demand::Required,
            hide: Vec::new(),
        }
    }
}

impl Hours {
    fn contain(self, time: NaiveTime) -> bool {
        let Self { from, until } = self;
        if from < until { from <= time && time < until } else { from <= time || time < until }
    }
}

impl TryFrom<String> for Hours {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let time =
            |part: &str| NaiveTime::parse_from_str(&part.trim().replace("24:00", "00:00"), "%H:%M").ok();
        let hours = text
            .split_once('-')
            .and_then(|(from, until)| Some(Self { from: time(from)?, until: time(until)? }));
        let hours = hours.filter(|hours| hours.from != hours.until);
        hours.ok_or(format!(
            "`{text}` is not a part of the day; write two different times, as in \"22:00-06:00\""
        ))
    }
}

impl From<Hours> for String {
    fn from(Hours { from, until }: Hours) -> Self {
        format!("{}-{}", from.format("%H:%M"), until.format("%H:%M"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hours_include_their_start_and_may_span_midnight() {
        let times = ["00:00", "05:59", "06:00", "21:59", "22:00"].map(|time| time.parse().unwrap());
        let inside =
            |text: &str| times.map(|time| u8::from(Hours::try_from(text.to_owned()).unwrap().contain(time)));
        assert_eq!(inside("22:00-06:00"), [1, 1, 0, 0, 1]);
        assert_eq!(inside("06:00-22:00"), [0, 0, 1, 1, 0]);
        assert_eq!(inside("22:00-24:00"), [0, 0, 0, 0, 1]);
        for wrong in ["22-6", "nights", "06:00-06:00", "25:00-06:00"] {
            assert!(Hours::try_from(wrong.to_owned()).is_err(), "{wrong}");
        }
    }
}
