//! The report in plain words.

use std::collections::BTreeMap;

use indicatif::DecimalBytes;
use wardround_identity::Name;

use super::Report;
use super::account::{BytesSent, Outcome, Study};
use super::audit_log::AuditCheck;

pub fn describe(Report { site, policy, studies, budgets, audit_log }: &Report, lists_rounds: bool) -> String {
    let mut parts = vec![format!("The hospital {site}\nIts policy: {policy}.")];
    parts.extend(studies.iter().map(|(name, study)| describe_study(name, study, lists_rounds)));
    if studies.is_empty() {
        parts.push("It has approved no study.".into());
    }
    parts.extend(budgets.iter().map(|budget| format!("Privacy budget\n{budget}")));
    if budgets.is_empty() {
        parts.push("Privacy budget\nNone is set, so no study here has had differential privacy.".into());
    }
    parts.push(match audit_log {
        AuditCheck::Verified { lines, withheld, until } => format!(
            "Audit log\nIt verifies up to {until}, and holds every verified receipt. Of its {lines} lines, {withheld} \
             are not about this hospital's studies, and were withheld."
        ),
        AuditCheck::Failed { why } => format!("Audit log\nIT DOES NOT VERIFY: {why}"),
        AuditCheck::NotChecked { why } => {
            format!("Audit log\nIt was not checked, so this cannot show which accepted updates were counted: {why}")
        }
    });
    parts.join("\n\n")
}

fn describe_study(name: &Name, study: &Study, lists_rounds: bool) -> String {
    let mut lines = vec![format!("The study {name}")];
    let mut row = |label: &str, text: String| lines.push(format!("  {label:<10}{text}"));
    let approval = study.approved_charter.map(|charter| format!("yes, with the charter {charter}"));
    row("approved", approval.unwrap_or("not any more".into()));
    for folder in &study.state_folders {
        row("records", folder.display().to_string());
    }
    for folder in &study.missing_state_folders {
        row(
            "records",
            format!(
                "{} is gone, or now serves another study; if it was moved, give --state {name}=DIR",
                folder.display()
            ),
        );
    }
    let times = study.rounds.values().map(|round| round.began);
    let Some((first, last)) = times.clone().min().zip(times.max()) else {
        row("rounds", "none".into());
        return lines.join("\n");
    };
    row("rounds", format!("{}, from {first} to {last}", study.rounds.len()));
    let mut outcomes = BTreeMap::<String, u64>::new();
    study.rounds.values().for_each(|round| *outcomes.entry(in_words(round.outcome)).or_default() += 1);
    outcomes.iter().for_each(|(outcome, count)| row("", format!("{count} {outcome}")));
    let BytesSent { masked_updates, keys_shares_and_proofs, speed_tests } = study.bytes_sent;
    row("sent", format!("{} of masked updates", DecimalBytes(masked_updates)));
    row("", format!("{} of keys, shares and proofs", DecimalBytes(keys_shares_and_proofs)));
    row("", format!("{} of speed tests, which hold no data", DecimalBytes(speed_tests)));
    row("receipts", format!("{} verified", study.receipts_verified));
    if study.receipts_false > 0 {
        row("", format!("{} DO NOT VERIFY", study.receipts_false));
    }
    if study.inquests_answered > 0 {
        row("inquests", format!("{} answered", study.inquests_answered));
    }
    study.warnings.iter().for_each(|warning| row("warning", warning.clone()));
    for (number, round) in study.rounds.iter().filter(|_| lists_rounds) {
        let (began, sent, outcome) = (round.began, DecimalBytes(round.bytes_sent), in_words(round.outcome));
        row("round", format!("{number} at {began}: sent {sent}, {outcome}"));
    }
    lines.join("\n")
}

fn in_words(outcome: Outcome) -> String {
    match outcome {
        Outcome::NotJoined => "invited, and did not join".into(),
        Outcome::NotAccepted => "joined, with no update accepted".into(),
        Outcome::Withdrew { cause } => {
            format!("withdrawn from, as {}", serde_json::to_string(&cause).unwrap_or_default())
        }
        Outcome::Refused { reason } => format!("refused, because {reason}"),
        Outcome::Accepted => "accepted".into(),
        Outcome::AcceptedBeforeRestore => {
            "accepted before a restore, and perhaps counted in a lost version".into()
        }
        Outcome::Voided => "accepted, and then dropped by the coordinator".into(),
        Outcome::Aborted => "accepted in a round that was aborted".into(),
        Outcome::Measured => "counted in a round that only measured the large tensors' steps".into(),
        Outcome::Scored { .. } => "counted in the score of the last version".into(),
        Outcome::Counted { .. } => "counted in a saved version".into(),
    }
}
