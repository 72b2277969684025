//! What a mandate lets its lead do, and what she can learn.

use std::collections::BTreeSet;

use wardround_identity::Name;
use wardround_protocol::{Mandate, TotalPrivacy};

use super::charter::{describe_clipping, describe_risk};
use super::code::quote;
use super::teams::describe_team;

pub fn describe(mandate: &Mandate) -> String {
    // Listing every field makes the compiler ask for the words of any new limit.
    let Mandate {
        lead,
        signed_at,
        expires_at,
        purpose,
        data,
        sites,
        teams: _,
        readers,
        total_rounds,
        privacy,
        least_quorum,
        least_colluders,
        least_cell,
        least_training_ms,
        max_model_bytes,
        clip_norm,
        outlier_factor,
        allow_sums,
        allow_exact_metrics,
        accepted_risks,
    } = mandate;
    let protection = match privacy {
        Some(TotalPrivacy { unit, epsilon, delta }) => format!(
            "- They may have these hospitals: {}.\n\
             - Each adds noise. Together they spend at most epsilon {epsilon} at each hospital, for the {unit} at delta {delta:e}.",
            list(&sites.keys().cloned().collect())
        ),
        None => format!(
            "- They count only whole ones of these teams, always with these weights:{}\n\
             - {}\n\
             - They add no noise. The lead chooses each first model, the settings and the time for training, and can compare her \
             studies. So she can learn each team's updates. With a crafted model, or a setting that affects one hospital alone, \
             she may learn about that hospital and its patients.",
            String::from_iter(mandate.weighed_teams().map(|team| format!("\n  {}", describe_team(&team)))),
            describe_clipping(*clip_norm, *outlier_factor, *least_colluders)
        ),
    };
    let may = |may: bool| if may { "may" } else { "may not" };
    let risks =
        accepted_risks.iter().map(|&risk| format!("\n- RISK THAT SHE MAY ACCEPT: {}", describe_risk(risk)));
    format!(
        "The mandate of the lead {lead}, signed by the alliance's root at {signed_at}.\n\
         It has the digest {}.\n\
         \n\
         Its purpose\n\
         {}\n\
         What she may start\n\
         - She signs studies herself, with names that begin with {lead}-. They end at {expires_at}, or when she is revoked.\n\
         - They use only the records called {data}, and have at most {total_rounds} rounds together.\n\
         - A hospital's agent for all studies joins them by itself, if the hospital has approved their code in a study of hers, \
         or has her in trusted_leads. Otherwise it waits for `wardround approve`.\n\
         - She gets their models and figures. She may also give the models to these readers: {}.\n\
         - A model has at most {} MiB, and a trainer gets at least {} s in each round.\n\
         \n\
         Privacy\n\
         - Each sum is over at least {least_quorum} hospitals, and withstands {least_colluders} that collude(s) with the coordinator.\n\
         {protection}\n\
         - Pooled counts of fewer than {least_cell} records are hidden. Counts {} be exact, and a study {} have named sums.{}",
        mandate.digest(),
        quote(purpose),
        list(readers),
        max_model_bytes >> 20,
        least_training_ms / 1000,
        may(*allow_exact_metrics),
        may(*allow_sums),
        String::from_iter(risks)
    )
}

fn list(names: &BTreeSet<Name>) -> String {
    if names.is_empty() { "none".into() } else { Vec::from_iter(names.iter().map(Name::as_str)).join(", ") }
}
