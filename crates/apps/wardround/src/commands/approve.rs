//! `wardround approve`: a hospital reads a study's signed terms, and agrees to them or withdraws its agreement.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::{Approvals, Kit, Name, Role, Signed};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Charter, runs_of};
use wardround_site::policy::Policy;

use crate::commands::budget::ChargeArgs;
use crate::plain_words;

#[derive(clap::Args)]
#[command(
    after_help = "It asks no questions: running it is the hospital's consent. Read the terms first with --show."
)]
pub struct Args {
    /// The study's signed terms, as the alliance sent them
    #[arg(required_unless_present = "withdraw")]
    charter: Option<PathBuf>,
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Only show the terms, and approve nothing
    #[arg(long)]
    show: bool,
    /// Withdraw the approval of this study, or of every run of this series. A running agent stops when it is next invited
    #[arg(long, value_name = "STUDY", conflicts_with_all = ["charter", "show"])]
    withdraw: Option<Name>,
    #[command(flatten)]
    budget: ChargeArgs,
}

pub fn run(Args { charter, kit: kit_dir, show, withdraw, budget }: Args, output: Output) -> Result<()> {
    let (kit, approvals) = (Kit::load(&kit_dir)?, Approvals::in_kit(&kit_dir));
    if let Some(study) = withdraw {
        approvals.withdraw(&study)?;
        let text = format!(
            "Withdrew the approval of {study}. A running agent joins no further round; stop it to leave the one under way."
        );
        return output.print(json!({ "study": study, "approved": false }), text);
    }
    let signed = read_charter(&charter.expect("clap requires a charter or --withdraw"), &kit)?;
    let (charter, runs) = (&signed.body, runs_of(&signed));
    let (study, digest) = (&charter.name, charter.digest());
    // An unreadable approval counts as none, so that approving again mends it.
    let before = approvals.get(study).ok().flatten().map(|approval| approval.charter);
    let policy = Policy::in_kit(&kit_dir)?;
    let verdict = policy.check(charter, &kit.name());
    let outcome = if show {
        match before {
            _ if let Err(refusal) = &verdict => format!("Nothing was approved, and {refusal}."),
            Some(before) if before == digest => "This hospital has approved these terms.".into(),
            _ => "Nothing was approved. To approve these terms, run this again without --show.".into(),
        }
    } else {
        let role = kit.role();
        ensure!(
            role == Role::Site,
            "this is a kit for the role of {role}; only a site's kit can approve a study"
        );
        ensure!(
            charter.members.has_site(&kit.name()),
            "the charter does not name {} among the study's sites; ask the alliance to sign one that does",
            kit.name()
        );
        verdict?;
        let mut charged = Vec::new();
        for run in &runs {
            charged.push(budget.charge(&kit_dir, &run.body)?);
            approvals.add(&run.body.name, run.body.digest())?;
        }
        let study = charter.series.as_ref().map_or(study, |series| &series.name);
        let approved = match before.filter(|&before| before != digest) {
            Some(before) => {
                format!("Approved {study}, in place of its charter {before}. Start the agent again.")
            }
            None => format!("Approved {study}. To undo this, run `wardround approve --withdraw {study}`."),
        };
        approved + &charged[0]
    };
    let consent = if kit.role() == Role::Site && charter.shown_sites.contains(&kit.name()) {
        format!("{}\n\n", plain_words::choosing::consent(&kit.name()))
    } else {
        String::new()
    };
    let approved = !show || before == Some(digest);
    output.print(
        json!({ "study": study, "digest": digest, "approved": approved, "shows_own_figures": !consent.is_empty(), "terms": charter }),
        format!(
            "{}\n\nYour policy ({}): {policy}.\n\n{consent}{outcome}",
            plain_words::charter::describe(charter),
            kit_dir.join(Policy::FILE).display()
        ),
    )
}

fn read_charter(path: &Path, kit: &Kit) -> Result<Signed<Charter>> {
    let signed: Signed<Charter> = files::read_json(path, "a charter from `wardround study sign`")?;
    signed.verify(&kit.root).is_ok().then_some(signed).with_context(|| {
        format!(
            "{} was not signed by this alliance's root, or was changed since; do not use it",
            path.display()
        )
    })
}
