//! A hospital reads a lead's mandate, and agrees to it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::{Kit, Role, Time};
use wardround_program::output::Output;
use wardround_protocol::Mandate;
use wardround_site::mandates::{LeadFile, Record};
use wardround_site::policy::Policy;

use crate::commands::budget::ChargeArgs;
use crate::plain_words::mandate::describe;
use crate::plain_words::teams::describe_team;

/// The caller has checked the root's signature.
pub fn run(
    mandate: &Mandate,
    kit: &Kit,
    kit_dir: &Path,
    show: bool,
    budget: &ChargeArgs,
    output: Output,
) -> Result<()> {
    let (lead, site, policy) = (&mandate.lead, kit.name(), Policy::in_kit(kit_dir)?);
    let before = Record::read(kit_dir, lead)?;
    let was_approved = before.mandate.as_ref() == Some(mandate);
    let outcome = match show {
        true if was_approved => "This hospital has approved this mandate.".into(),
        true => "Nothing was approved. To approve this mandate, run this again without --show.".into(),
        false => {
            ensure!(
                kit.role() == Role::Site,
                "this is a kit for the role of {}; only a site's kit can approve a mandate",
                kit.role()
            );
            ensure!(
                mandate.sites.contains_key(&site),
                "the mandate does not name {site}; ask the alliance to sign one that does"
            );
            mandate.check_in_force(Time::now()).ok().with_context(|| {
                format!("the mandate expired at {}; ask the alliance for a new one", mandate.expires_at)
            })?;
            let data_set = budget.for_mandate(kit_dir, mandate)?;
            let charged = data_set
                .as_ref()
                .map(|it| format!(" Her studies are also charged to the budget of the data set {it}."));
            LeadFile::lock(kit_dir, lead)?.approve(mandate.clone(), data_set)?;
            format!(
                "Approved the mandate of {lead}.{} To undo this, and leave all her studies, run `wardround approve --withdraw {lead}`.",
                charged.unwrap_or_default()
            )
        }
    };
    let team_in = |mandate: &Mandate| mandate.weighed_teams().find(|team| team.0.contains_key(&site));
    let mut notes =
        vec![format!("Her studies have taken {} rounds at this hospital so far.", before.claims.rounds())];
    if let Some(old) = before
        .mandate
        .as_ref()
        .and_then(team_in)
        .filter(|old| team_in(mandate).is_some_and(|new| new != *old))
    {
        notes.push(format!(
            "RISK: under her earlier mandate, this hospital's team was {}. She can subtract the sums over the two teams, and may \
             get this hospital's update.",
            describe_team(&old)
        ));
    }
    if !policy.data.contains_key(&mandate.data) {
        notes.push(format!(
            "No code of hers will start until [data] in the policy says where the records {} are.",
            mandate.data
        ));
    }
    output.print(
        json!({ "lead": lead, "digest": mandate.digest(), "approved": !show || was_approved, "terms": mandate, "rounds_taken": before.claims.rounds() }),
        format!(
            "{}\n\nYour policy ({}), which holds for each of her studies too: {policy}.\n\n{}\n\n{outcome}",
            describe(mandate),
            kit_dir.join(Policy::FILE).display(),
            notes.join("\n")
        ),
    )
}
