//! A charter's terms for scoring and choosing versions, and for showing single hospitals' figures.

use wardround_identity::Name;
use wardround_protocol::{BestRule, Charter, Mode};

/// What a hospital must know before it approves a charter that names it among the shown sites.
pub fn consent(site: &Name) -> String {
    format!(
        "THIS HOSPITAL'S OWN FIGURES WILL BE SHOWN. The charter names {site}, so its loss, AUROC, AUPRC, number of records \
         and named metrics are not pooled with any other hospital's. They appear under its name in each round, to every \
         member of the study, and stay in the audit log for good. Approving the charter is your consent to that."
    )
}

/// Lines that each begin with a line break, or nothing if the charter has none of these terms.
pub(super) fn describe(charter: &Charter) -> String {
    let scoring = "After the last version, one more round scores it. A hospital then sends only its metrics, and no update.";
    let lines = [
        describe_shown_sites(charter),
        charter.best.as_ref().map(describe_best),
        charter.scores_last.then(|| scoring.into()),
    ];
    lines.into_iter().flatten().map(|line| format!("\n- {line}")).collect()
}

fn describe_shown_sites(charter: &Charter) -> Option<String> {
    let names = Vec::from_iter(charter.shown_sites.iter().map(Name::as_str));
    let others = if charter.shows_every_site() {
        "No figure is pooled.".into()
    } else {
        let others = charter.least_pooled_sites();
        format!(
            "The pooled figures leave them out, and come from rounds with at least {others} other hospitals."
        )
    };
    (!names.is_empty()).then(|| {
        format!(
            "NOT POOLED: the figures of these hospitals are logged and shown under their names: {}. {others} \
             Their updates are masked like any other.",
            names.join(", ")
        )
    })
}

fn describe_best(BestRule { metric, site, mode, patience, min_delta }: &BestRule) -> String {
    let (metric, end) = (metric.escape_debug(), if *mode == Mode::Min { "lower" } else { "higher" });
    let margin = if *min_delta > 0.0 { format!(" by more than {min_delta}") } else { String::new() };
    let voters =
        site.as_ref().map_or("Each hospital whose figures are pooled".into(), |site| format!("Only {site}"));
    let patience =
        patience.map(|count| format!(" Training ends once {count} version(s) in a row have lost."));
    format!(
        "{voters} votes on whether a version's `{metric}` is {end}{margin} on its own records than that of the best \
         version so far. The vote is masked, and the log shows only which version won. The node that unmasks sees the \
         tally, which shows every vote if all agree. A trainer may be asked to score the best version again.{}",
        patience.unwrap_or_default()
    )
}
