//! Tests a trainer for a study that protects single patients: removing one must move its update by at most one clip.
//!
//! The agent cannot see whether a trainer keeps to that. The usual mistake is a step that looks at all patients at once,
//! such as scaling the inputs by their mean. So the patient is removed as the records are loaded.

use std::ffi::OsString;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::timeout;
use wardround_protocol::Definition;
use wardround_protocol::privacy::Privacy;
use wardround_trainer::{ChildTrainer, Timeouts, Trainer};

use super::Finding;
use super::trainer::first_task;

/// Where the removed patients are in the trainer's list, as shares of its length.
const POSITIONS: [f64; 3] = [0.0, 0.5, 1.0];
/// Allows for the rounding of floats, as the study's noise does.
const TOLERANCE: f64 = 1.001;
/// A trainer should finish in this share of the charter's least training time.
const SHARE_OF_TIME: f64 = 0.25;

/// The words that confine a trainer, which must come first, and the trainer's own.
pub type Command<'a> = (&'a [OsString], &'a [OsString], &'a wardround_site::studies::Variables);

struct Run {
    samples: u64,
    update: Vec<f32>,
    took: Duration,
}

pub async fn check(
    command: Command<'_>,
    start_within: Duration,
    study: &Definition,
    terms: &Privacy,
) -> Finding {
    compare(command, start_within, study, terms).await.unwrap_or_else(|error| {
        let fix = "Mend the script; docs/privacy.md says what it must do.";
        Finding::problem("trainer_fails", format!("{error:#}"), fix)
    })
}

async fn compare(
    command: Command<'_>,
    start_within: Duration,
    study: &Definition,
    terms: &Privacy,
) -> Result<Finding> {
    let in_clips = |one: &Run, other: &Run| {
        let squares =
            one.update.iter().zip(&other.update).map(|(&a, &b)| (f64::from(a) - f64::from(b)).powi(2));
        squares.sum::<f64>().sqrt() * f64::from(terms.clips_per_site) / terms.clip
    };
    let (all, again) =
        (run(command, None, start_within, study).await?, run(command, None, start_within, study).await?);
    let (by_chance, mut furthest) = (in_clips(&all, &again), 0.0_f64);
    for position in POSITIONS {
        let without = run(command, Some(position), start_within, study).await?;
        if without.samples >= all.samples {
            return Ok(Finding::warning(
                "patients_not_removed",
                "its samples did not fall when it was told to leave a patient out, so nothing was tested",
                "Pass the patients through `wardround.patients(...)` as soon as they are loaded, and count them in `samples`.",
            ));
        }
        furthest = furthest.max(in_clips(&all, &without));
    }
    let least = Duration::from_millis(study.charter.least_training_ms);
    Ok(if furthest > TOLERANCE && by_chance > 0.01 {
        Finding::warning(
            "patients_random",
            format!(
                "two runs on the same patients differ by {by_chance:.2} clips, so removing one shows nothing"
            ),
            "For this test, switch dropout off, or seed each patient's randomness by that patient alone.",
        )
    } else if furthest > TOLERANCE {
        Finding::problem(
            "patient_moves_too_far",
            format!(
                "removing one patient moved the update by {furthest:.2} clips, so the study's epsilon would be untrue"
            ),
            "Each patient's gradient must depend only on that patient and on task.weights. Look for scaling by this \
             hospital's own means, class weights, batch normalization, and weights that change between patients.",
        )
    } else if all.took > least.mul_f64(SHARE_OF_TIME) {
        Finding::warning(
            "patients_slow",
            format!("it takes {:.1?}, and a round may give it only {least:?}", all.took),
            "Epsilon holds only while the trainer gets through all its patients. Ask for a higher least_training_s.",
        )
    } else {
        Finding::ok(
            "patients_clipped",
            format!("removing one patient moves the update by at most {furthest:.3} clips"),
        )
    })
}

async fn run(
    (confine, trainer, variables): Command<'_>,
    without: Option<f64>,
    start_within: Duration,
    study: &Definition,
) -> Result<Run> {
    let mut variables = variables.clone();
    variables.extend(without.map(|position| ("WARDROUND_WITHOUT_PATIENT", position.to_string())));
    let mut trainer = ChildTrainer::spawn_with(&[confine, trainer].concat(), variables, Timeouts::default())?;
    let samples =
        timeout(start_within, trainer.samples()).await.context("it did not reach its loop in time")??;
    // With no time set, a slow trainer still takes every patient.
    let (began, task) = (Instant::now(), first_task(study, None));
    let update = trainer.train(task).await?.update.to_flat();
    let took = began.elapsed();
    trainer.finish().await;
    Ok(Run { samples, update, took })
}
