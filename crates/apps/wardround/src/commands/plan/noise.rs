//! The noise that a privacy budget takes, for each unit, and which unit suits the alliance.

use anyhow::Result;
use serde::Serialize;
use wardround_protocol::privacy::{BadPrivacy, Privacy, Request, Rho, StudySize, Unit};

use super::sizes::noised_upload;
use crate::plain_words::privacy::LEAST_SITES_FOR_HOSPITAL_UNIT;

#[derive(Clone, clap::Args)]
pub struct NoiseArgs {
    /// Show the noise that differential privacy with this budget takes
    #[arg(long)]
    epsilon: Option<f64>,
    #[arg(long, default_value_t = 1e-6, requires = "epsilon")]
    delta: f64,
    /// The versions that the budget must last for
    #[arg(long, default_value_t = 100, requires = "epsilon")]
    rounds: u64,
    /// The most uploads of one site, as in study.toml [default: 5% more than --rounds]
    #[arg(long, requires = "epsilon")]
    uploads: Option<u32>,
}

#[derive(Serialize)]
pub struct NoisePlan {
    suitable_unit: Unit,
    /// Empty without a budget.
    noise: Vec<UnitPlan>,
}

#[derive(Serialize)]
struct UnitPlan {
    unit: Unit,
    #[serde(flatten)]
    figures: Option<Figures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<String>,
}

#[derive(Serialize)]
struct Figures {
    terms: Privacy,
    sensitivity_steps: f64,
    /// The deviation in each value of a usual round's sum.
    noise_in_clips: f64,
    /// The most that a usual round's updates add up to.
    signal_in_clips: f64,
    upload_mb: f64,
}

/// The patients of a site, if the cap is not given.
const USUAL_PATIENTS: u32 = 1000;

impl NoiseArgs {
    pub fn is_asked_for(&self) -> bool {
        self.epsilon.is_some()
    }

    /// `size` is the study's but for its versions, with 0 for an unknown cap. `counted` sites are in a usual round.
    pub fn plan(&self, size: StudySize, sites: u32, counted: u32) -> Result<NoisePlan> {
        let max_samples = if size.max_samples == 0 { USUAL_PATIENTS } else { size.max_samples };
        let size = StudySize { versions: self.rounds, max_samples, ..size };
        let mut noise = Vec::new();
        for (unit, epsilon) in
            [Unit::Hospital, Unit::Patient].into_iter().filter_map(|unit| Some((unit, self.epsilon?)))
        {
            let request = Request { unit, epsilon, delta: self.delta, clip: 1.0, uploads: self.uploads };
            noise.push(match Privacy::new(request, size) {
                Ok(terms) => UnitPlan { unit, figures: Some(Figures::of(terms, counted)?), problem: None },
                Err(problem @ BadPrivacy::DoesNotFit) => {
                    UnitPlan { unit, figures: None, problem: Some(problem.to_string()) }
                }
                Err(mistake) => return Err(mistake.into()),
            });
        }
        let suitable_unit =
            if sites >= LEAST_SITES_FOR_HOSPITAL_UNIT { Unit::Hospital } else { Unit::Patient };
        Ok(NoisePlan { suitable_unit, noise })
    }
}

impl Figures {
    fn of(terms: Privacy, counted: u32) -> Result<Self> {
        Ok(Self {
            sensitivity_steps: terms.sensitivity_steps(),
            noise_in_clips: terms.noise_in_clips(counted),
            signal_in_clips: f64::from(counted) * f64::from(terms.clips_per_site),
            upload_mb: noised_upload(&terms)? / 1e6,
            terms,
        })
    }
}

impl NoisePlan {
    pub fn describe(&self) -> String {
        let advice = match self.suitable_unit {
            Unit::Hospital => format!(
                "unit = \"hospital\" suits {LEAST_SITES_FOR_HOSPITAL_UNIT} sites or more, and works with any trainer"
            ),
            Unit::Patient => format!(
                "unit = \"patient\" suits this alliance; hiding whole hospitals takes about {LEAST_SITES_FOR_HOSPITAL_UNIT} sites"
            ),
        };
        let Some(Figures { terms, .. }) = self.noise.iter().find_map(|plan| plan.figures.as_ref()) else {
            let why = self.noise.iter().find_map(|plan| plan.problem.as_deref());
            let why = why.unwrap_or(
                "none, so the sums of many rounds reveal single hospitals and patients; try --epsilon",
            );
            return format!("noise        {why}\nunit         {advice}");
        };
        let Privacy { epsilon, delta, uploads, .. } = *terms;
        let guess = (100.0 * Rho::within(epsilon, delta).best_guess()).ceil();
        let units: String = self.noise.iter().map(UnitPlan::describe).collect();
        format!(
            "budget       epsilon {epsilon} at delta {delta:e} over {uploads} uploads: no test finds a unit more than {guess}% of the time\n\
             {units}unit         {advice}"
        )
    }
}

impl UnitPlan {
    fn describe(&self) -> String {
        let label = format!("by {}", self.unit);
        let Some(Figures { terms, noise_in_clips, signal_in_clips, upload_mb, .. }) = &self.figures else {
            return format!("{label:<12} {}\n", self.problem.as_deref().unwrap_or_default());
        };
        let patients = match self.unit {
            Unit::Hospital => String::new(),
            Unit::Patient => format!(" with {} patients a site", terms.clips_per_site),
        };
        format!(
            "{label:<12} noise of {noise_in_clips:.2} clips in each value of a sum, whose updates reach {signal_in_clips:.0} clips \
             in norm{patients}; each upload then has {upload_mb:.1} MB\n",
        )
    }
}
