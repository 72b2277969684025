//! `wardround alliance renew`: extends the memberships of the sites on the roster, with no request from them.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::{Membership, Name, Signed};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{SiteStatus, Standing};

use super::Grant;
use super::admitter::{Admitter, Site};

#[derive(clap::Args)]
pub struct Args {
    /// A fresh `wardround roster list --json`. It tells the root which sites have been revoked or convicted
    roster: PathBuf,
    /// Renew only these sites
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<Name>,
    /// Let these sites' memberships end
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    except: Vec<Name>,
    #[command(flatten)]
    grant: Grant,
    /// A folder for the new admissions; they hold no secret
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// The roster comes from the operator, so the root takes no key from it that it has not signed for that name.
pub fn run(Args { roster, only, except, grant, out }: Args, output: Output) -> Result<()> {
    let listed: Vec<SiteStatus> = files::read_json(&roster, "the output of `wardround roster list --json`")?;
    for name in only.iter().chain(&except) {
        ensure!(
            listed.iter().any(|site| site.membership.name == *name),
            "{name} is not on the roster; check the spelling"
        );
    }
    let admitter = Admitter::new(&grant)?;
    let (mut sites, mut left_out, mut notes) = (Vec::new(), Vec::new(), String::new());
    for SiteStatus { membership: body, signature, standing, .. } in listed {
        let name = body.name.clone();
        if except.contains(&name) || !(only.is_empty() || only.contains(&name)) {
            continue;
        }
        let member =
            signature.and_then(|signature| admitter.own_membership(&name, &Signed { body, signature }));
        let Membership { key, region, .. } = member.with_context(|| {
            format!("this root did not sign the membership of {name}; ask for a fresh roster")
        })?;
        let reason = match admitter.record_of(&name)? {
            _ if matches!(standing, Standing::Revoked | Standing::Convicted) => {
                format!("it is {}", standing.word())
            }
            Some(record) if record.key != key => "the root has since admitted another key for it".into(),
            record => {
                sites.push(Site { name, key, region: record.map_or(region, |record| record.region) });
                continue;
            }
        };
        notes += &format!("Left out {name}, since {reason}.\n");
        left_out.push(name);
    }
    ensure!(!sites.is_empty(), "{notes}there is no site to renew");
    let memberships = admitter.admit_into(sites, &out)?;
    let text = format!(
        "{notes}Renewed {} site(s), until {}.\nGive {} to the operator for `roster add`. The hospitals need to do nothing.",
        memberships.len(),
        memberships[0].not_after,
        out.display()
    );
    output.print(json!({ "memberships": memberships, "left_out": left_out }), text)
}
