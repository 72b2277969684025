//! A card as Markdown. Users' text appears only in code blocks, where it can be neither markup nor a terminal's command.

use std::collections::BTreeMap;

use wardround_identity::Name;
use wardround_model::SiteMetrics;

use super::history::{Evaluation, Origin};
use super::provenance::{Card, Hospital, Log, Spending, Stretch, Terms};
use crate::commands::metrics::{Figures, margin};
use crate::plain_words::charter::{describe, describe_risk};
use crate::plain_words::code::visible;

pub const TITLE: &str = "# Model card";

pub fn write(card: &Card) -> String {
    let sections = [
        ("Purpose", card.purpose.map_or("The charter states none.".into(), verbatim)),
        ("First model", first_model(card)),
        ("Code", stretches(card)),
        ("Hospitals", hospitals(card)),
        ("Figures", figures(card)),
        ("Privacy spent", privacy(card)),
        ("Accepted risks", risks(card)),
        ("What this card cannot show", lines(&card.cannot_show, |limit| format!("- {limit}"))),
        ("Signed terms", terms(card)),
    ];
    summary(card) + &String::from_iter(sections.map(|(title, text)| format!("\n\n## {title}\n\n{text}")))
}

fn summary(Card { study, version, hash, at, origin, log, .. }: &Card) -> String {
    let origin = match origin {
        Origin::FirstModel => "It is the study's first model".into(),
        Origin::Round { round, parent } => format!("Round {round} made it from version {parent}"),
        Origin::WentBack { parent } => {
            format!("It is the model of version {parent}, to which the study went back")
        }
        Origin::Renumbered { parent } => {
            format!("It is the model of version {parent}, with a new number after a restore from a backup")
        }
    };
    let Log { root, checkpoint, until, .. } = log;
    format!(
        "{TITLE}: version {version} of `{study}`\n\n\
         - Its file has the BLAKE3 hash `{hash}`.\n\
         - {origin}. The log dates it {at}.\n\
         - This card comes from {} lines of the audit log, up to {until}. They verify under the root key `{root}`.",
        checkpoint.size + 1
    )
}

fn first_model(card: &Card) -> String {
    let sources = lines(&card.started_from, |it| {
        format!("- That is version {} of `{}`, whose own card tells how it was made.", it.version, it.study)
    });
    let sources = or(sources, "- No earlier version that this log shows has that hash.");
    format!("- The study started from the file with the hash `{}`.\n{sources}", card.first_model)
}

fn stretches(card: &Card) -> String {
    if card.stretches.is_empty() {
        return "No round of this study led to this version.".into();
    }
    let rows = lines(&card.stretches, |&Stretch { first, last, revision, code }| {
        let code =
            code.map_or("None was signed, so each hospital chose its own.".into(), |it| format!("`{it}`"));
        format!("| {} | {} | {code} |", range(first, last), terms_name(revision))
    });
    let trains = card.terms.iter().any(|it| it.charter.body.trains());
    format!(
        "The rounds of these versions led to this one. Versions that the study went back on are left out.{}\n\n\
         | Versions | Terms | Digest of the code |\n|---|---|---|\n{rows}",
        if trains { "" } else { " The study trains nothing, so hospitals sent only figures and named sums." }
    )
}

fn hospitals(card: &Card) -> String {
    if card.hospitals.is_empty() {
        return "None of this study's hospitals was counted in this version.".into();
    }
    let all: u64 = card.stretches.iter().map(|it| it.last - it.first + 1).sum();
    let rows = lines(&card.hospitals, |(site, hospital)| {
        let &Hospital { versions, last_version, ref team, weight, least_weight, most_weight, convicted } =
            hospital;
        let quoted = |team: &[&Name]| Vec::from_iter(team.iter().map(|it| format!("`{it}`"))).join(", ");
        let team = team.as_deref().map_or("none".into(), quoted);
        let weights = range(least_weight.into(), most_weight.into());
        let convicted = if convicted { " (convicted)" } else { "" };
        format!(
            "| `{site}`{convicted} | {versions} of {all} | {last_version} | {team} | {weight} | {weights} |"
        )
    });
    format!(
        "| Hospital | Versions that counted it | The last of them | Its team then | Its weight then | Range of its weights |\n\
         |---|---|---|---|---|---|\n{rows}"
    )
}

fn figures(card: &Card) -> String {
    let evaluations = Vec::from_iter(card.figures.iter().copied().map(evaluation)).join("\n\n");
    or(
        evaluations,
        "This study logged none for this model. Hospitals evaluate a version in the round after it.",
    )
}

fn evaluation(Evaluation { version, round, metrics }: &Evaluation) -> String {
    let mut text = figures_of("Pooled", metrics.clone().into());
    text.extend(
        metrics
            .by_site
            .iter()
            .map(|(site, own)| format!("\n{}", figures_of(&format!("{site} alone"), own.clone()))),
    );
    format!("The hospitals evaluated it as version {version}, in round {round}:\n\n{}", verbatim(&text))
}

fn figures_of(whose: &str, metrics: SiteMetrics) -> String {
    let mut notes = String::new();
    if let Some(provenance) = &metrics.provenance {
        let errors =
            provenance.errors.keys().map(|name| format!("{name}{}", margin(name, "", Some(provenance))));
        notes += &format!("\n  Stated errors: {}", or(Vec::from_iter(errors).join(", "), "none"));
        if provenance.blurred {
            notes += "\n  Each hospital blurred its counts, which moves a figure by up to about its sampling error.";
        }
    }
    let records = if metrics.records > 0 { format!(" ({} records)", metrics.records) } else { String::new() };
    format!("{whose}{records}:{}{notes}", or(Figures::from(metrics).to_string(), " none"))
}

fn privacy(card: &Card) -> String {
    let Some(Spending { unit, signed_epsilon, delta, epsilon_spent, epsilon_spent_by_end_of_log }) =
        &card.privacy
    else {
        return "The study has no differential privacy, so nothing bounds what this model reveals about a record.".into();
    };
    format!(
        "- The study has differential privacy for the {unit}, with epsilon {signed_epsilon} and delta {delta:e}.\n\
         - Up to this version, the hospital with the most uploads had spent at most epsilon {epsilon_spent}. That includes aborted \
         rounds, and versions that the study went back on.\n\
         - By the end of the log it was at most {epsilon_spent_by_end_of_log}."
    )
}

fn risks(card: &Card) -> String {
    let mut accepted = BTreeMap::<_, Vec<_>>::new();
    for Terms { revision, charter, .. } in &card.terms {
        for &risk in &charter.body.accepted_risks {
            accepted.entry(risk).or_default().push(terms_name(*revision));
        }
    }
    let risks =
        lines(accepted, |(risk, terms)| format!("- In {}: {}", terms.join(", "), describe_risk(risk)));
    or(risks, "No charter up to this version accepts any.")
}

fn terms(card: &Card) -> String {
    let rows = lines(&card.terms, |Terms { revision, digest, since, lead, mandate, .. }| {
        let signer = lead.zip(*mandate).map_or("The root".into(), |(lead, mandate)| {
            format!("The lead `{lead}`, under the root's mandate `{mandate}`")
        });
        format!("| {} | {since} | `{digest}` | {signer} |", terms_name(*revision))
    });
    let in_force = lines(card.terms.last(), |it| verbatim(&describe(&it.charter.body)));
    format!(
        "| Terms | In force from | Digest | Signed by |\n|---|---|---|---|\n{rows}\n\n\
         The last of these was in force for this version, and `--json` has them all.\n\n{in_force}"
    )
}

fn terms_name(revision: usize) -> String {
    if revision == 0 { "the first charter".into() } else { format!("revision {revision}") }
}

/// An indented code block, which no text can end. It must not follow a list, which would take it as a paragraph.
fn verbatim(text: &str) -> String {
    lines(
        text.split('\n'),
        |line| if line.is_empty() { String::new() } else { format!("    {}", visible(line)) },
    )
}

fn lines<T>(items: impl IntoIterator<Item = T>, line: impl FnMut(T) -> String) -> String {
    Vec::from_iter(items.into_iter().map(line)).join("\n")
}

fn range(first: u64, last: u64) -> String {
    if first == last { first.to_string() } else { format!("{first} to {last}") }
}

fn or(text: String, if_empty: &str) -> String {
    if text.is_empty() { if_empty.into() } else { text }
}
