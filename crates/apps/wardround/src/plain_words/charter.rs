//! The text that the alliance reads before signing a charter, and a hospital before approving it.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_identity::{Digest, Name};
use wardround_model::{Disclosure, MetricTerms, TensorTerms, UpdateLimits};
use wardround_plan::ClipNorm;
use wardround_protocol::{Charter, Hyperparameters, LocalFrom, Members, Risk, RoundLimits, Series};

use super::{choosing, privacy, sums, teams};

/// Every term of a charter, for a person who must decide whether to agree to it.
pub fn describe(charter: &Charter) -> String {
    // Listing every field makes the compiler ask for a sentence about any new one.
    let Charter {
        name,
        signed_at,
        first_model,
        model_bytes,
        tensors,
        blur,
        layout,
        fixed_part,
        least_quorum,
        colluders,
        max_weight,
        limits: UpdateLimits { max_abs_update, by_name, clip_norm },
        outlier_factor,
        precision,
        max_rounds,
        least_training_ms,
        round_limits,
        hyperparameters: Hyperparameters { optimizer, trainer_settings, amendable },
        members,
        series,
        privacy,
        metrics,
        sums: _,
        schedule,
        best: _,
        scores_last: _,
        shown_sites: _,
        disclosure,
        accepted_risks,
        local_from,
        purpose: _,
        data: _,
        trainer: _,
        revision: _,
        delegation: _,
        read_from: _,
    } = charter;
    let signer = charter.mandate().map_or("the alliance's root".into(), |mandate| {
        format!("the lead {}, under the root's mandate {},", mandate.lead, mandate.digest())
    });
    let risks = String::from_iter(
        accepted_risks.iter().map(|&risk| format!("\n- ACCEPTED RISK: {}", describe_risk(risk))),
    );
    let (members, series) =
        (describe_members(members), series.as_ref().map(describe_series).unwrap_or_default());
    let trainer_settings = printable(trainer_settings);
    let least_training = humantime::format_duration(Duration::from_millis(*least_training_ms));
    let round_limits = round_limits.map(describe_round_limits).unwrap_or_default();
    let lopsided = if charter.forbids_lopsided_sums() { NO_LOPSIDED_SUM } else { "" };
    let teams = teams::describe(charter);
    let blur = describe_blur(blur);
    let clipping = describe_clipping(*clip_norm, *outlier_factor, *colluders);
    let by_name = by_name.iter().map(|(pattern, limit)| format!("{} by {limit}", pattern.escape_debug()));
    let exceptions = match Vec::from_iter(by_name).join("; ") {
        none if none.is_empty() => none,
        limits => format!(" Tensors with these names, where * is any text, have their own limits: {limits}."),
    };
    let hyperparameters = optimizer.settings().into_iter().map(|(key, value)| format!("{key} = {}", value.0));
    let (optimizer, hyperparameters) = (optimizer.name(), Vec::from_iter(hyperparameters).join(", "));
    let schedule = schedule.map(|schedule| format!(" {schedule}")).unwrap_or_default();
    let ranges = amendable.iter().map(|(name, range)| format!("{} {range}", name.escape_debug()));
    let changes = match Vec::from_iter(ranges).join("; ") {
        none if none.is_empty() => "The operator may change none of these settings.".into(),
        ranges => format!("The operator may change only these settings: {ranges}."),
    };
    let (protection, movement) = match privacy {
        Some(terms) => (
            privacy::describe(charter, terms),
            format!(
                "- Every hospital weighs the same. Its update is scaled down as described above, and it never withdraws for its size.\n\
                 - The average with its noise may move a weight by at most {max_abs_update} in one round.{exceptions}\n\
                 - The study saves at most {max_rounds} versions of the model."
            ),
        ),
        None => (
            format!(
                "- A hospital's update is masked. Within one round, it is only ever opened in a sum over at least {least_quorum} hospitals (the least quorum).\n\
                 - Within that round, this holds even if the coordinator lies and {colluders} hospital(s) collude with it. Those know their own part of the sum.\n\
                 - The sum still shows weights that only one hospital moves. It would also show an update that has only a few distinct values, such as signs. \
                 The agent withdraws if it recognizes one, unless that risk is accepted below.{blur}\n\
                 - No sum is opened in which only one or two hospitals moved the model, or in which one could have nine tenths of the weight once another has taken off its own part.\n\
                 {teams}\n\
                 - The study adds no noise, so a coordinator that lies can run two rounds on one model, with and without one hospital, and subtract the sums. \
                 That can give it the hospital's exact update, and an update can reveal patients' records. \
                 The agent cannot prevent this. It warns in its log whenever it uploads again for the same model.\n\
                 - A coordinator that lies can also send out a model that is crafted to reveal records. The agent cannot tell such a model from a true one.\n\
                 - Even if nobody lies, the sums of many rounds together reveal much about each hospital's updates, and can show whether a given patient was there. No noise is added to limit that.\n\
                 - The study saves at most {max_rounds} versions of the model. That does not limit how many sums a coordinator that lies can open.\n\
                 - A round that fails after its sum was opened is repeated. \
                 The nodes have seen the failed sum, and so has any program with which the operator checks new models.\n\
                 - Only the root can let the study go back to an earlier version. A repeated step can show what has changed at one hospital since.\n\
                 - The agent trains on no model that it has trained on in another study, unless one of the two charters accepts that risk. \
                 It cannot recognize a model that is only nearly the same.\n\
                 - The coordinator sees how many samples each hospital has, up to {max_weight}. None weighs more than that in the average.{lopsided}"
            ),
            format!(
                "- It may move a weight by at most {max_abs_update} in one round.{exceptions}\n\
                 - If its update moves further, it withdraws from that round. The coordinator sees that it withdrew, but not which weight moved. \
                 A coordinator that lies could craft a model so that this depends on one patient.\n\
                 - {clipping}\n\
                 - It proves that its update is within the round's bound on size, and no sum is saved unless it matches those proofs."
            ),
        ),
    };
    let movement = if charter.trains() {
        movement
    } else {
        "- The study trains nothing. A hospital sends only its metrics and any named sums, and withdraws if its trainer changes a weight.".into()
    };
    let metrics = if privacy.is_some() {
        "- A hospital sends none.".into()
    } else {
        describe_metrics(metrics, *disclosure)
    };
    format!(
        "The study {name}, signed by {signer} at {signed_at}.\n\
         Its charter has the digest {digest}.\n\
         \n\
         {code}{series}{members}{revision}\n\
         \n\
         Privacy\n\
         {protection}{risks}\n\
         \n\
         Metrics\n\
         {metrics}{choosing}{sums}\n\
         \n\
         Training\n\
         - It starts from a model of {model_bytes} bytes, with the hash {first_model}.\n\
         - Every version must have the same tensor names, shapes and number formats, whose digest is {layout}.\n\
         {tensors}\
         - Every trainer gets these settings: {trainer_settings}\n\
         - The average update is applied with {optimizer} ({hyperparameters}).{schedule}\n\
         - Rounding for transport changes each tensor's step by at most {precision} times its size (the precision).\n\
         - {changes}\n\
         - A trainer is given at least {least_training} in each round.{round_limits}\n\
         \n\
         How far one hospital may move the model\n\
         {movement}",
        digest = charter.terms_digest(),
        code = super::code::describe_terms(charter),
        revision = super::revision::describe(charter),
        choosing = choosing::describe(charter),
        sums = sums::describe(charter),
        tensors = describe_tensors(tensors, *fixed_part)
            + &local_from.as_ref().map(describe_local_from).unwrap_or_default(),
    )
}

/// Escapes every character with which text could move a terminal's cursor, or be shown in another order.
fn printable(text: &str) -> String {
    let escaped = |character: char| match character {
        '"' | '\'' | '\\' => character.to_string(),
        _ => character.escape_debug().to_string(),
    };
    text.chars().map(escaped).collect()
}

fn describe_round_limits(RoundLimits { max_wait_s, max_deadline_boxes }: RoundLimits) -> String {
    let wait = match max_wait_s {
        Some(signed) => humantime::format_duration(Duration::from_secs(signed.into())).to_string(),
        None => {
            "a day if every invited hospital is required, or else six times the expected training time".into()
        }
    };
    format!(
        "\n- If a round has to wait for slow links, trainers may use that time, up to {max_deadline_boxes} times the expected training time.\n\
         - If the study cannot go on without a missing hospital, the round stays open for it for up to {wait}."
    )
}

fn describe_blur(patterns: &[String]) -> String {
    if patterns.is_empty() {
        return String::new();
    }
    let names = Vec::from_iter(patterns.iter().map(|pattern| pattern.escape_debug().to_string())).join(", ");
    format!(
        "\n- In place of that, the agent blurs a tensor with few values if it has one of these names, where * is any text: {names}. \
         It multiplies each value of that tensor's update by a secret factor between 0 and 2. This noise has a mean of zero, \
         and is 58% of the size of the hospital's update of that tensor. The precision below does not cover it, \
         and it can take a step in such a tensor to twice the limit."
    )
}

const NO_LOPSIDED_SUM: &str = "\n- No sum is opened in which one hospital has nine tenths of the weight, not counting the \
    second heaviest. The study then waits, and only the root can change the weights.";

pub fn describe_risk(risk: Risk) -> &'static str {
    match risk {
        Risk::SameModel => {
            "The study may train on the same model as another study, such as a pilot. Anyone who reads both can then \
             subtract their steps or figures, and get those of a hospital that took part in only one of them."
        }
        Risk::DominantSite => {
            "The study keeps the true weights, even if one hospital outweighs all the rest. Anyone who reads the versions \
             can then read nearly that hospital's whole update from a single one."
        }
        Risk::ChangingSites => {
            "A round counts whoever delivers, and not fixed teams. Whenever a hospital drops out, joins or is left out, the \
             coordinator and every other hospital can subtract two sums, and get that hospital's exact update. An update can \
             reveal patients' records. The same goes for its part of any named sums."
        }
        Risk::FewValues => {
            "The agent sends an update even if it has only a few distinct values, such as signs. Anyone who reads the \
             versions may then be able to read this hospital's whole update from a single one."
        }
    }
}

fn describe_metrics(
    MetricTerms { named, exact }: &MetricTerms,
    Disclosure { least_cell }: Disclosure,
) -> String {
    let named: String =
        named.iter().map(|(name, kind)| format!("- It sends `{}`: {kind}.\n", name.escape_debug())).collect();
    let counts = if *exact {
        "Counts are exact. The sums of two rounds or studies that differ in one hospital give that hospital's own figures, \
         and many sums can be solved for every hospital's."
    } else {
        "The agent moves each count by a secret amount of about its square root, so that many rounds cannot be solved \
         for the exact count. Its rough size can still be worked out."
    };
    let hidden = if least_cell > 1 {
        let few = if least_cell > 2 { "one or two hospitals" } else { "one hospital" };
        format!(
            "A pooled count of fewer than {least_cell} records (the least cell) is neither logged nor shown. Nor is a named \
             count, sum or mean to which all but {few} added zero."
        )
    } else {
        "The least cell is 1, so the permanent log can show a count of a single patient, and a cell that only one hospital \
         fills. Only a sum or mean to which all other hospitals added zero is hidden."
            .into()
    };
    format!(
        "- A hospital sends its loss and histograms of its scores, if its trainer reports them.\n\
         {named}\
         - These are masked like the update. The study's hospitals, operators and auditors can read the pooled figures of \
         every round in the audit log. A reader gets the latest.\n\
         - {hidden} The node that unmasks still sees these, and could pass them on.\n\
         - {counts}"
    )
}

fn describe_local_from(local_from: &LocalFrom) -> String {
    match local_from {
        LocalFrom::Unstated => String::new(),
        LocalFrom::FirstModel => "- No local tensors are carried over from an earlier study.\n".into(),
        LocalFrom::Studies { studies, version } => format!(
            "- Each hospital's trainer begins with the local tensors that the hospital trained in {}, for {}. So keep that \
             study's state folder.\n",
            Vec::from_iter(studies.iter().map(Name::as_str)).join(", or before that in "),
            version.map_or("the version that the first model is".into(), |it| format!("version {it}")),
        ),
    }
}

/// Whole lines, or nothing if every tensor is averaged.
fn describe_tensors(
    TensorTerms { trainable, frozen, local, fixed_bytes }: &TensorTerms,
    fixed_part: Digest,
) -> String {
    let line = |patterns: &[String], before: &str, after: &str| {
        let names =
            Vec::from_iter(patterns.iter().map(|pattern| pattern.escape_debug().to_string())).join(", ");
        if patterns.is_empty() {
            names
        } else {
            format!("- {before}, where * is any text: {names}. {after}\n")
        }
    };
    let mut lines = [
        line(trainable, "Only tensors with these names are averaged", "No others are uploaded."),
        line(frozen, "Tensors with these names are frozen", "They are never uploaded."),
        line(
            local,
            "Each hospital trains its own copy of the tensors with these names",
            "They stay in its state folder, unencrypted, and can reveal its records. A coordinator that lies can spoil \
             them with a crafted model, and so change this hospital's later updates.",
        ),
    ]
    .concat();
    if *fixed_bytes > 0 {
        lines += &format!(
            "- The agent downloads {fixed_bytes} of the model's bytes only once, and keeps them on disk. \
             It trains on no version in which they differ from the first model's, whose hash is {fixed_part}.\n"
        );
    }
    lines
}

fn describe_members(Members { sites, readers }: &Members) -> String {
    let list = |names: &Option<BTreeSet<Name>>, all: &str| match names {
        None => format!("every {all} that the alliance has admitted or will admit"),
        Some(names) if names.is_empty() => "none".into(),
        Some(names) => Vec::from_iter(names.iter().map(Name::as_str)).join(", "),
    };
    format!(
        "Who takes part\n\
         - The hospitals that may train and fetch the models: {}.\n\
         - The readers that may fetch the models: {}. The operators may too.",
        list(sites, "hospital"),
        list(readers, "reader"),
    )
}

fn describe_series(series: &Series) -> String {
    let Series { name, run: _, first_models, expected_training_ms } = series;
    let (runs, time_box) = (first_models.len(), Duration::from_millis(*expected_training_ms));
    let models = Vec::from_iter(first_models.iter().map(|model| model.hash.to_string())).join(", ");
    let risk = if series.repeats_a_model() {
        "Some runs start from the same model. Anyone who reads both can subtract their first steps, and get the update \
         of a hospital that took part in only one of them."
    } else {
        "Each run starts from a different model."
    };
    format!(
        "A series of {runs} runs\n\
         - The signature and your approval cover {runs} studies, {name}-1 to {name}-{runs}. The operator starts each, with settings from the ranges below.\n\
         - Every limit below holds for each run by itself. Together they may save {runs} times as many versions, and reveal that much more.\n\
         - {risk} The hashes of the first models are {models}.\n\
         - A round's time box is {}, unless a range for it is given below.\n\n",
        humantime::format_duration(time_box)
    )
}

/// An update's size is its L2 norm.
pub fn describe_clipping(clip_norm: ClipNorm, outlier_factor: u32, colluders: u32) -> String {
    match clip_norm {
        ClipNorm::Outliers => {
            format!(
                "Up to {colluders} update(s) that are over about {outlier_factor} times as large as the rest are scaled down before averaging."
            )
        }
        ClipNorm::Median { floor, ceiling } => {
            let floor =
                if floor > 0.0 { format!(" That size is never below {floor}.") } else { String::new() };
            let ceiling = if ceiling < f32::MAX {
                format!(" It is never above {ceiling}.")
            } else {
                " The charter sets no ceiling on it (clip_norm_range), so a coordinator that lies about the median \
                 can let a very large update through."
                    .into()
            };
            format!(
                "An update that is larger than the median of recent updates is scaled down to that size (its L2 norm) \
                 before averaging, so about half are.{floor}{ceiling}"
            )
        }
        ClipNorm::Fixed(norm) => {
            format!(
                "An update whose size (its L2 norm) is above {norm} is scaled down to that size before averaging."
            )
        }
        ClipNorm::None => "No update is scaled down, however much larger than the rest it is.".into(),
    }
}
