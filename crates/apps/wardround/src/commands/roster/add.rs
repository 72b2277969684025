//! `wardround roster add`. A folder of admissions may hold old ones, so it takes nothing from a member unless asked to.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::json;
use wardround_identity::{Membership, Name, Signed};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Operation, Standing};

use crate::commands::enrol::read_admission;
use crate::session::Session;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: Session,
    /// Files or folders, made by `wardround alliance admit` or `renew`
    #[arg(required = true)]
    admissions: Vec<PathBuf>,
    /// Also take an admission that ends before the site's present membership does
    #[arg(long)]
    shorten: bool,
}

pub async fn run(Args { session, admissions, shorten }: Args, output: Output) -> Result<()> {
    let given = read_memberships(&admissions)?;
    let roster = super::current(&session).await?;
    let roster = BTreeMap::from_iter(roster.iter().map(|site| (&site.membership.name, site)));
    let (mut memberships, mut kept, given_count) = (Vec::new(), Vec::<Name>::new(), given.len());
    for membership in given {
        let Membership { name, key, not_after, .. } = &membership.body;
        match roster.get(name).filter(|site| site.standing != Standing::Revoked) {
            Some(site) if site.membership.key != *key => bail!(
                "nothing was added, because {name} is on the roster with another key. If this admission is an old one \
                 or another hospital's, leave it out. If {name} has a new key, first run `wardround roster revoke {name}`"
            ),
            Some(site) if *not_after < site.membership.not_after && !shorten => kept.push(name.clone()),
            // Sending it would undo a renewal that another operator has added meanwhile.
            Some(site) if site.membership == membership.body => {}
            _ => memberships.push(membership),
        }
    }
    let added = given_count - kept.len();
    session.operate(Operation::Enrol(memberships)).await?;
    let (mut result, mut text) = (json!({ "added": added }), format!("Added {added} site(s)."));
    if !kept.is_empty() {
        let names = Vec::from_iter(kept.iter().map(Name::as_str)).join(", ");
        text += &format!("\nThese keep their memberships, which last longer than the ones given: {names}.");
        result["kept"] = json!(kept);
    }
    output.print(result, text)
}

fn read_memberships(places: &[PathBuf]) -> Result<Vec<Signed<Membership>>> {
    let mut memberships = Vec::new();
    for place in places {
        for path in files::file_or_files_in(place)? {
            memberships.push(read_admission(&path)?.certificate.membership().clone());
        }
    }
    Ok(memberships)
}
