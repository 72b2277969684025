//! Starts the trainer as the agent would, and may give it one task.

use std::ffi::OsString;
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::timeout;
use wardround_model::{Blurred, Change};
use wardround_protocol::Definition;
use wardround_protocol::Risk;
use wardround_trainer::{ChildTrainer, Task, Timeouts, Trainer};

use super::{Finding, Level};
use wardround_site::studies::Variables;

pub async fn check(
    command: &[OsString],
    variables: Variables,
    start_within: Duration,
    study: Option<&Definition>,
) -> Result<Vec<Finding>> {
    let mut trainer = match ChildTrainer::spawn_with(command, variables, Timeouts::default()) {
        Ok(trainer) => trainer,
        Err(error) => return Ok(vec![missing(error)]),
    };
    let mut findings = vec![start(&mut trainer, start_within).await];
    if findings[0].level == Level::Ok {
        if let Some(study) = study {
            findings.extend(train(&mut trainer, study).await);
        }
        trainer.finish().await;
    }
    Ok(findings)
}

pub fn missing(error: impl Display) -> Finding {
    let fix = "Give the program's whole path. A service has a shorter PATH than a shell.";
    Finding::problem("trainer_missing", error, fix)
}

async fn start(trainer: &mut ChildTrainer, limit: Duration) -> Finding {
    match timeout(limit, trainer.samples()).await {
        Ok(Ok(samples)) => Finding::ok("trainer_ok", format!("it reaches its loop, with {samples} samples")),
        Ok(Err(failure)) => {
            let fix =
                "Check that this Python has the wardround package, and that this user can read the records.";
            Finding::problem("trainer_does_not_start", failure, fix)
        }
        Err(_) => Finding::problem(
            "trainer_silent",
            format!("it has not reached its loop in {limit:?}"),
            "It must loop over `wardround.connect(...)`. If it is only slow to load, raise --start-within.",
        ),
    }
}

/// What the trainer would be given in the study's first round.
pub fn first_task(study: &Definition, time_left: Option<Duration>) -> Task {
    let Definition { charter, settings, first_model } = study;
    Task {
        earlier_trainings: 0,
        last_counted: None,
        returns: Vec::new(),
        samples: 0..=u64::MAX,
        study: charter.name.to_string(),
        version: 0,
        round: 0,
        rounds: charter.max_rounds,
        model: charter.tensors.unfrozen(first_model.clone()),
        local: Vec::new(),
        is_scoring: false,
        needs_noted_ties: charter.needs_noted_ties(),
        settings_json: settings.trainer_settings.clone(),
        time_left,
        least_time: Duration::from_millis(charter.least_training_ms),
        privacy: charter.privacy,
        metrics: charter.metrics.clone(),
        sums: charter.sums.clone(),
        copied: charter.copies(first_model.layout()).names(),
    }
}

async fn train(trainer: &mut ChildTrainer, study: &Definition) -> Vec<Finding> {
    let Definition { charter, settings, first_model } = study;
    let time_left = Some(Duration::from_millis(settings.expected_training_ms)).filter(|time| !time.is_zero());
    let (began, task) = (Instant::now(), first_task(study, time_left));
    let (unfrozen, first_model) =
        (task.model.layout().clone(), first_model.clone().only(|it| charter.tensors.is_averaged(it)));
    let mut trained = match trainer.train(task).await {
        Ok(trained) => trained,
        Err(failure) => {
            return vec![Finding::problem(
                "trainer_fails",
                failure,
                "Mend the script; docs/trainer.md says what it must do.",
            )];
        }
    };
    charter.tensors.take_local(&unfrozen, &mut trained.update);
    first_model.layout().drop_copies(&mut trained.update);
    let within = charter.limits.check(first_model.layout(), &trained.update);
    charter.add_copies(&mut trained, &first_model, None, &[0; 32]);
    let mut update = trained.update;
    let (took, largest) = (began.elapsed(), update.changes().iter().map(Change::peak).fold(0.0, f64::max));
    let largest =
        if largest == 0.0 || largest >= 0.1 { format!("{largest:.3}") } else { format!("{largest:.2e}") };
    let found = format!("it trains in {took:.1?}, and moves a weight by up to {largest}");
    // Differential privacy has noise of its own, in place of these two.
    let (noise, blurred) = match charter.privacy {
        Some(_) => (None, Blurred::default()),
        None => (
            first_model.relative_noise(&charter.limits, &update),
            charter.blur().apply(&first_model, &mut update, &[0; 32]),
        ),
    };
    let spoiled =
        first_model.check_noise(&charter.limits, &update).err().filter(|_| charter.privacy.is_none());
    let verdict = if charter.privacy.is_some() && time_left.is_some_and(|time_box| took > time_box) {
        let fix = "This site would send zeros in every round. Stop training when `task.should_stop` says so.";
        Finding::problem("trainer_slow", found, fix)
    } else if let (Err(beyond), None) = (within, charter.privacy) {
        let found = format!("this site would withdraw from the round, because {beyond}");
        Finding::problem("trainer_steps_too_far", found, beyond.advice())
    } else if let Err(beyond) = charter.sums.check_values(&trained.sums) {
        Finding::problem(
            "trainer_steps_too_far",
            "this site would withdraw from the round, because of a named sum",
            beyond.to_string(),
        )
    } else if let Some(few) = &blurred.left {
        if charter.accepts(Risk::FewValues) {
            Finding::warning(
                "trainer_few_values",
                few,
                "The charter accepts that risk. Approve it only if the hospital does too.",
            )
        } else {
            Finding::problem(
                "trainer_few_values",
                format!("this site would withdraw from the round, because {few}"),
                few.advice(),
            )
        }
    } else if let Some(error) = spoiled {
        Finding::problem(
            "trainer_fails",
            "this site would withdraw from the round, because of a tensor's number format",
            error.to_string(),
        )
    } else if time_left.is_some_and(|expected| took > 2 * expected) {
        Finding::warning(
            "trainer_slow",
            found,
            "Rounds will often close without this site. Stop training when `task.should_stop` says so.",
        )
    } else {
        Finding::ok("trainer_trains", found)
    };
    let mut findings = vec![verdict];
    findings.extend(blurred.describe().map(|found| Finding::ok("trainer_blurred", found)));
    findings.extend(noise.map(format_noise));
    findings
}

/// The share of an update from which its noise gets a warning. Fine-tuning in bfloat16 is above it, and in float32 far below.
const NOTABLE_NOISE: f64 = 0.05;

fn format_noise(share: f64) -> Finding {
    let percent = if share < 1e-4 { "under 0.01".into() } else { format!("{:.2}", 100.0 * share) };
    let found = format!("the noise that hides the weights' last digits is {percent}% of this update");
    if share < NOTABLE_NOISE {
        return Finding::ok("trainer_format_noise", found);
    }
    let fix = "The number format is coarse for steps of this size, and its own rounding is as large. Keep the weights and \
        the first model in float32, and get half precision's speed with torch.autocast.";
    Finding::warning("trainer_format_noise", found, fix)
}
