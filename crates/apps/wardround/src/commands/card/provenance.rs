//! The facts of one version's card. Its JSON is these types.

use std::collections::BTreeMap;
use std::iter::successors;

use anyhow::{Context, Result};
use serde::Serialize;
use wardround_audit::Report;
use wardround_identity::{Digest, Name, PublicKey, Signed, Time};
use wardround_protocol::privacy::Unit;
use wardround_protocol::{Charter, Checkpoint, Mandate};

use super::history::{EarlierVersion, Evaluation, History, Origin, Version};

#[derive(Serialize)]
pub struct Card<'a> {
    /// The number of this layout. It comes first, and marks a file as a card.
    model_card: u32,
    pub study: &'a Name,
    pub version: u64,
    pub hash: Digest,
    pub at: Time,
    pub origin: Origin,
    pub purpose: Option<&'a str>,
    pub first_model: Digest,
    /// The versions of earlier studies that have the first model's hash.
    pub started_from: Vec<&'a EarlierVersion>,
    /// The versions whose rounds led to this one, oldest first. Those that the study went back on are not among them.
    pub stretches: Vec<Stretch>,
    pub hospitals: BTreeMap<&'a Name, Hospital<'a>>,
    pub figures: Vec<&'a Evaluation>,
    pub privacy: Option<Spending>,
    /// The first charter and its revisions, up to the one in force for this version.
    pub terms: Vec<Terms<'a>>,
    pub log: Log,
    pub cannot_show: Vec<String>,
}

/// Versions in a row that were made under one charter.
#[derive(Serialize)]
pub struct Stretch {
    pub first: u64,
    pub last: u64,
    pub revision: usize,
    pub code: Option<Digest>,
}

#[derive(Serialize)]
pub struct Hospital<'a> {
    /// How many versions of the stretches counted it.
    pub versions: u64,
    /// The team and the weight are those of this version.
    pub last_version: u64,
    pub team: Option<Vec<&'a Name>>,
    pub weight: u32,
    pub least_weight: u32,
    pub most_weight: u32,
    /// Whether this study has convicted it, at any time up to the log's end.
    pub convicted: bool,
}

#[derive(Serialize)]
pub struct Spending {
    pub unit: Unit,
    pub signed_epsilon: f64,
    pub delta: f64,
    pub epsilon_spent: f64,
    pub epsilon_spent_by_end_of_log: f64,
}

#[derive(Serialize)]
pub struct Terms<'a> {
    pub revision: usize,
    pub digest: Digest,
    pub since: Time,
    /// The lead who signed them and the digest of her mandate, unless the root signed them.
    pub lead: Option<&'a Name>,
    pub mandate: Option<Digest>,
    pub charter: &'a Signed<Charter>,
}

#[derive(Serialize)]
pub struct Log {
    pub root: PublicKey,
    pub checkpoint: Checkpoint,
    pub until: Time,
    pub withheld: u64,
}

impl<'a> Card<'a> {
    pub fn new(history: &'a History, number: u64, root: PublicKey, report: &Report) -> Result<Self> {
        let History { study, versions, charters, .. } = history;
        let newest =
            *versions.keys().next_back().with_context(|| format!("no line of the log starts {study}"))?;
        let version = versions.get(&number).with_context(|| {
            format!("the audit log has no version {number} of {study}; its newest is {newest}")
        })?;
        let charter = &charters[version.charter].1.body;
        let parent = |(_, child): &(&u64, &Version)| versions.get_key_value(&child.origin.parent()?);
        let ancestors = successors(versions.get_key_value(&number), parent);
        let mut rounds =
            Vec::from_iter(ancestors.filter(|(_, it)| matches!(it.origin, Origin::Round { .. })));
        rounds.reverse();
        let original = history.original_of(number);
        let terms = charters[..=version.charter].iter().enumerate();
        Ok(Self {
            model_card: 1,
            study,
            version: number,
            hash: version.hash,
            at: version.at,
            origin: version.origin,
            purpose: charter.purpose.as_deref(),
            first_model: charter.first_model,
            started_from: history.earlier.iter().filter(|it| it.hash == charter.first_model).collect(),
            stretches: stretches(history, &rounds),
            hospitals: hospitals(history, &rounds),
            figures: history
                .evaluations
                .iter()
                .filter(|it| history.original_of(it.version) == original)
                .collect(),
            privacy: charter.privacy.map(|terms| Spending {
                unit: terms.unit,
                signed_epsilon: terms.epsilon,
                delta: terms.delta,
                epsilon_spent: version.epsilon_spent.unwrap_or(terms.epsilon),
                epsilon_spent_by_end_of_log: history.epsilon_spent(newest).unwrap_or(terms.epsilon),
            }),
            terms: Vec::from_iter(terms.map(|(revision, (since, charter))| Terms {
                revision,
                digest: charter.body.terms_digest(),
                since: *since,
                lead: charter.body.lead(),
                mandate: charter.body.mandate().map(Mandate::digest),
                charter,
            })),
            log: Log { root, checkpoint: report.checkpoint, until: report.until, withheld: report.withheld },
            cannot_show: cannot_show(history, report),
        })
    }
}

fn stretches(history: &History, rounds: &[(&u64, &Version)]) -> Vec<Stretch> {
    let mut stretches = Vec::<Stretch>::new();
    for &(&number, &Version { charter: revision, .. }) in rounds {
        match stretches.last_mut() {
            Some(stretch) if (stretch.last + 1, stretch.revision) == (number, revision) => {
                stretch.last = number
            }
            _ => {
                // The verifier has checked that each `saved` line names its charter's code.
                let code = history.charters[revision].1.body.code();
                stretches.push(Stretch { first: number, last: number, revision, code });
            }
        }
    }
    stretches
}

fn hospitals<'a>(history: &History, rounds: &[(&u64, &'a Version)]) -> BTreeMap<&'a Name, Hospital<'a>> {
    let mut hospitals = BTreeMap::new();
    for &(&number, version) in rounds.iter().rev() {
        for &(ref site, weight) in &version.sites {
            let hospital = hospitals.entry(site).or_insert_with(|| Hospital {
                versions: 0,
                last_version: number,
                team: version.teams.team_of(site).map(|team| team.sites().collect()),
                weight,
                least_weight: weight,
                most_weight: weight,
                convicted: history.convicted.contains(site),
            });
            hospital.versions += 1;
            hospital.least_weight = hospital.least_weight.min(weight);
            hospital.most_weight = hospital.most_weight.max(weight);
        }
    }
    hospitals
}

fn cannot_show(history: &History, report: &Report) -> Vec<String> {
    let mut limits = Vec::from(
        [
            "Which records a hospital used, or that it really ran the signed code. The log has no digest of any records.",
            "That the model really is the mean of the masked updates, or that the times, weights and figures are true.",
            "Who trained the first model, and what privacy that or any other study has spent on the same records.",
            "That the log was not cut at a checkpoint, or rewritten and signed afresh. To rule that out, give the same \
             export to `wardround audit verify --against`, with a site's receipts or an earlier export.",
        ]
        .map(String::from),
    );
    if history.charters.iter().any(|(_, it)| !it.body.tensors.local.is_empty()) {
        limits.push("The local tensors, which each hospital keeps. The figures depend on them, and the hash does not cover them.".into());
    }
    if report.withheld > 0 {
        limits.push(format!("What the {} line(s) say that are withheld from this kit.", report.withheld));
    }
    if history.was_restored {
        limits.push(
            "What happened after the backup from which the cluster was restored. From then on, the whole of any signed \
             epsilon counts as spent."
                .into(),
        );
    }
    if history.was_upgraded || history.charters.iter().any(|(_, it)| it.body.as_old().is_some()) {
        limits.push(
            "The rules of the earlier release under which the study began. That may have capped the weights, and terms \
             that were added since have values that nobody signed."
                .into(),
        );
    }
    if !history.retired_kinds.is_empty() {
        let kinds = Vec::from_iter(history.retired_kinds.iter().map(|kind| format!("`{kind}`"))).join(", ");
        limits.push(format!("What an earlier release's lines of these kinds mean for this version: {kinds}. Read them in the log."));
    }
    limits
}
