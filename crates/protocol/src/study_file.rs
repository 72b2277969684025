//! `study.toml`, and the defaults for all that it leaves out.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Time};
use wardround_model::{Model, ModelError, OptimizerError, OptimizerSettings};

use crate::{Charter, Graph, InvalidStudy, Settings, Target, usual_colluders};

const DEFAULT_MAX_SAMPLES: u32 = 1_000_000;
/// Enough to wait out the rush at the end of a time box, and too little to wait for a long tail.
const DEFAULT_INCLUSION: f64 = 0.5;
const DEFAULT_SPOT_CHECK_RATE: f64 = 0.01;
const MAX_TRAINER_SETTINGS_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StudyFile {
    pub name: Name,
    /// The first model. In the file it is relative to the file's folder.
    pub model: PathBuf,
    /// Versions to save.
    pub rounds: u64,
    pub invite: u32,
    pub quorum: u32,
    pub expected_training_s: f64,
    pub max_abs_update: f32,
    /// Default: [`usual_colluders`].
    pub colluders: Option<u32>,
    /// A site with more samples weighs this much. Default: a million.
    pub max_samples: Option<u32>,
    /// How many percent longer a round may take to count 1% more sites. 0 closes at the quorum. Default: 0.5.
    pub inclusion: Option<f64>,
    /// Halves downloads, and adds an error of about 1e-4 of each step. Default: true.
    pub compact_steps: Option<bool>,
    /// Clip the few sites, at most `colluders`, whose updates are far larger than the rest's. Without this the mean is
    /// always the plain one, but one broken or hostile trainer can move it as far as `max_abs_update` lets it. Default: true.
    pub clip_outliers: Option<bool>,
    /// The share of saved rounds after which each site must prove that it kept to its bounds. That costs it a second
    /// or two of one core. Default: 0.01.
    pub spot_check_rate: Option<f64>,
    #[serde(default)]
    pub graph: Graph,
    #[serde(default)]
    pub optimizer: OptimizerSettings,
    #[serde(default)]
    pub target: TargetTable,
    /// Handed to every trainer.
    #[serde(default)]
    pub settings: toml::Table,
}

/// The study stops as soon as the sites' evaluation reaches any of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TargetTable {
    pub auroc: Option<f64>,
    pub auprc: Option<f64>,
    pub loss: Option<f64>,
}

/// A checked study, ready for the root to sign its charter.
#[derive(Clone, Debug)]
pub struct Definition {
    pub charter: Charter,
    pub settings: Settings,
    pub first_model: Model,
}

#[derive(Debug, thiserror::Error)]
pub enum StudyFileError {
    #[error("cannot read {}: {error}; check the path", path.display())]
    Unreadable { path: PathBuf, error: io::Error },
    #[error("{} is not a valid study file: {error}", path.display())]
    Syntax { path: PathBuf, error: Box<toml::de::Error> },
    #[error("the first model {} cannot be used: {error}", path.display())]
    Model { path: PathBuf, error: ModelError },
    #[error("expected_training_s must be a number of seconds from 0 to a week")]
    TrainingTime,
    #[error("spot_check_rate must be from 0 (never) to 1 (after every round)")]
    SpotCheckRate,
    #[error("inclusion must be from 0 (close at the quorum) to 1000 (wait for nearly every site)")]
    Inclusion,
    #[error("in [target], auroc and auprc must be from 0 to 1, and loss must not be negative")]
    Target,
    #[error("[settings] is over 64 KiB; give trainers large inputs some other way")]
    SettingsTooLarge,
    #[error(transparent)]
    Optimizer(#[from] OptimizerError),
    #[error(transparent)]
    Invalid(#[from] InvalidStudy),
}

impl StudyFile {
    pub fn load(path: &Path) -> Result<Self, StudyFileError> {
        let text = fs::read_to_string(path)
            .map_err(|error| StudyFileError::Unreadable { path: path.into(), error })?;
        let mut file: Self = toml::from_str(&text)
            .map_err(|error| StudyFileError::Syntax { path: path.into(), error: error.into() })?;
        file.model = path.parent().unwrap_or(Path::new("")).join(&file.model);
        Ok(file)
    }

    /// Reads the first model, and checks everything.
    pub fn define(&self, now: Time) -> Result<Definition, StudyFileError> {
        let first_model = self.first_model()?;

        let charter = Charter {
            name: self.name.clone(),
            signed_at: now,
            first_model: Digest::of(first_model.bytes()),
            model_bytes: first_model.bytes().len() as u64,
            least_quorum: self.quorum,
            colluders: self.colluders.unwrap_or(usual_colluders(self.invite, self.quorum)),
            max_weight: self.max_samples.unwrap_or(DEFAULT_MAX_SAMPLES),
            max_abs_update: self.max_abs_update,
        };
        let settings = self.operator_settings()?;
        settings.check(&charter)?;
        Ok(Definition { charter, settings, first_model })
    }

    fn first_model(&self) -> Result<Model, StudyFileError> {
        let path = || self.model.clone();
        let bytes =
            fs::read(&self.model).map_err(|error| StudyFileError::Unreadable { path: path(), error })?;
        let model = Model::parse(bytes).and_then(|model| model.check_finite().map(|()| model));
        model.map_err(|error| StudyFileError::Model { path: path(), error })
    }

    /// All that the charter does not fix.
    pub fn operator_settings(&self) -> Result<Settings, StudyFileError> {
        const WEEK_S: f64 = 7.0 * 24.0 * 3600.0;
        if !(0.0..=WEEK_S).contains(&self.expected_training_s) {
            return Err(StudyFileError::TrainingTime);
        }
        let spot_check_rate = self.spot_check_rate.unwrap_or(DEFAULT_SPOT_CHECK_RATE);
        if !(0.0..=1.0).contains(&spot_check_rate) {
            return Err(StudyFileError::SpotCheckRate);
        }
        let inclusion = self.inclusion.unwrap_or(DEFAULT_INCLUSION);
        if !(0.0..=1000.0).contains(&inclusion) {
            return Err(StudyFileError::Inclusion);
        }
        let trainer_settings = serde_json::to_string(&self.settings).ok();
        Ok(Settings {
            rounds: self.rounds,
            invite: self.invite,
            quorum: self.quorum,
            expected_training_ms: (self.expected_training_s * 1e3).round() as u64,
            spot_check_millionths: (spot_check_rate * 1e6).round() as u32,
            inclusion_hundredths: (inclusion * 100.0).round() as u32,
            compact_steps: self.compact_steps.unwrap_or(true),
            clip_outliers: self.clip_outliers.unwrap_or(true),
            graph: self.graph,
            optimizer: self.optimizer.validate()?,
            target: self.target.validate()?,
            trainer_settings: trainer_settings
                .filter(|json| json.len() <= MAX_TRAINER_SETTINGS_BYTES)
                .ok_or(StudyFileError::SettingsTooLarge)?,
        })
    }
}

impl TargetTable {
    fn validate(&self) -> Result<Target, StudyFileError> {
        let millionths = |value: Option<f64>, most: f64| match value {
            Some(value) if !(0.0..=most).contains(&value) => Err(StudyFileError::Target),
            _ => Ok(value.map(|value| (value * 1e6).round() as u64)),
        };
        Ok(Target {
            auroc_millionths: millionths(self.auroc, 1.0)?.map(|value| value as u32),
            auprc_millionths: millionths(self.auprc, 1.0)?.map(|value| value as u32),
            loss_millionths: millionths(self.loss, f64::MAX)?,
        })
    }
}
