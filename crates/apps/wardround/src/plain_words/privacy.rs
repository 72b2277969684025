//! What a study's differential privacy promises and what it does not, for a person who must decide whether to agree.

use wardround_protocol::Charter;
use wardround_protocol::privacy::{Privacy, Rho, Unit};

/// Below this many hospitals, noise that hides a whole hospital leaves a poor model.
pub const LEAST_SITES_FOR_HOSPITAL_UNIT: u32 = 200;

pub fn describe(charter: &Charter, terms: &Privacy) -> String {
    let Privacy { unit, epsilon, delta, clip, uploads, .. } = *terms;
    let (quorum, colluders) = (charter.least_quorum, charter.colluders);
    let guess = (100.0 * Rho::within(epsilon, delta).best_guess()).ceil();
    let promise = match unit {
        Unit::Hospital => format!(
            "- Whatever the coordinator and up to {colluders} hospital(s) do, all that they receive in the whole study is much \
             like what they would receive if this hospital had always sent zeros. No test tells the two apart more than \
             {guess}% of the time, where a guess is right 50% of the time.\n\
             - That holds with any trainer. The agent scales each update down to a size (its L2 norm) of {clip}.\n\
             - One patient could reverse the hospital's update, so for a single patient the worst case is epsilon {:.1}.",
            (terms.cost(Unit::Patient).unwrap_or_default() * uploads.into()).epsilon(delta),
        ),
        Unit::Patient => format!(
            "- Whatever the coordinator and up to {colluders} hospital(s) do, all that they receive in the whole study is much \
             like what they would receive if any one patient had not been in this hospital's records. No test tells the two \
             apart more than {guess}% of the time, where a guess is right 50% of the time.\n\
             - It does not hide the hospital. What its patients have in common can be learned, and a patient who is also in \
             another hospital's records counts at both.\n\
             - It rests on this hospital's trainer, which must scale each patient's gradient down to a size (its L2 norm) of \
             {clip}, and finish in its time. `wardround doctor --study-file` tests both on the first model.\n\
             - If the trainer runs out of time, the promise fails. A crafted model can slow it down, so it must limit \
             each patient's time, and the agent stops unless all patients fit. docs/privacy.md has the rules."
        ),
    };
    format!(
        "- The study has differential privacy for the {unit}, with epsilon {epsilon} and delta {delta:e}. Each hospital adds \
         a share of the noise, and masks its update. It is only ever opened in a sum over at least {quorum} hospitals.\n\
         {promise}\n\
         - The noise covers repeated rounds, crafted models and the trained model itself. The agent makes at most {uploads} uploads \
         that hold an update, counts them itself, and sends only noise after that.\n\
         - The agent sends no metrics and no number of samples, and uploads at a fixed time. If the trainer fails or is late, \
         it sends zeros. The coordinator still sees that this hospital takes part, and when it is online.\n\
         - The promise fails if more than {colluders} hospital(s) side with the coordinator, since they need add no noise.\n\
         - Each hospital proves that its update is within the clip. It commits to its noise before it could aim that, so a \
         hospital that changes its agent can steer the model only as far as the largest honest update does. It gains \
         somewhat more by dropping out of the rounds in which its noise would work against it.",
    )
}

/// Warns whoever signs a study if its privacy terms do not suit it.
pub fn warn_if_unsuitable(charter: &Charter) {
    if charter.privacy.is_some_and(|terms| terms.unit == Unit::Hospital)
        && charter.least_quorum < LEAST_SITES_FOR_HOSPITAL_UNIT / 2
    {
        eprintln!(
            "warning: noise that hides a whole hospital leaves a poor model in an alliance of fewer than about \
             {LEAST_SITES_FOR_HOSPITAL_UNIT}. Consider `unit = \"patient\"`; `wardround plan --epsilon` compares them."
        );
    }
}
