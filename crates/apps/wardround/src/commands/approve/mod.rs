//! `wardround approve`: a hospital reads a study's signed terms, and agrees to them or withdraws its agreement.

mod code;
mod earlier;
mod mandate;
mod pending;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::{Approvals, Digest, Kit, Name, NoApproval, Role, Signed, Time};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Charter, runs_of};
use wardround_site::approved_code::ApprovedCode;
use wardround_site::mandates::{self, LeadFile, Record};
use wardround_site::policy::Policy;
use wardround_site::studies::erase_secrets_of_left_studies;

use self::code::Review;
use self::earlier::Earlier;
use crate::commands::budget::ChargeArgs;
use crate::{charter_file, mandate_file, plain_words};

#[derive(clap::Args)]
#[command(
    after_help = "It asks no questions: running it is the hospital's consent. Read the terms first with --show."
)]
pub struct Args {
    /// The study's signed terms or a lead's mandate, as the alliance sent them
    #[arg(required_unless_present_any = ["withdraw", "pending", "fetched"])]
    charter: Option<PathBuf>,
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// List the charters and revisions that the cluster has, and that this hospital has not approved
    #[arg(long, conflicts_with_all = ["charter", "fetched", "show", "withdraw"])]
    pending: bool,
    /// Fetch this study's charter or revision from the cluster, in place of reading a file
    #[arg(long, value_name = "NAME", group = "fetched", requires = "digest", conflicts_with_all = ["charter", "withdraw"])]
    study: Option<Name>,
    /// Fetch this lead's mandate from the cluster, which has it once she has started a study
    #[arg(long, value_name = "LEAD", group = "fetched", requires = "digest", conflicts_with_all = ["charter", "withdraw"])]
    mandate: Option<Name>,
    /// The digest of that charter or mandate, which the alliance has announced
    #[arg(long, requires = "fetched")]
    digest: Option<Digest>,
    /// Only show the terms and any code, and approve nothing
    #[arg(long)]
    show: bool,
    /// Also write the code's files into this new folder, to read them with other tools
    #[arg(long, value_name = "DIR", requires = "show")]
    unpack: Option<PathBuf>,
    /// Withdraw the approval of this study, of every run of this series, or of this lead and all her studies. A running agent stops at once
    #[arg(long, value_name = "STUDY", conflicts_with_all = ["charter", "show"])]
    withdraw: Option<Name>,
    #[command(flatten)]
    budget: ChargeArgs,
}

pub async fn run(
    Args {
        charter,
        kit: kit_dir,
        pending,
        study,
        mandate: lead,
        digest,
        show,
        unpack,
        withdraw: withdrawn,
        budget,
    }: Args,
    output: Output,
) -> Result<()> {
    let approvals = Approvals::in_kit(&kit_dir);
    if pending {
        return pending::list(&kit_dir, output).await;
    }
    if let Some(study) = withdrawn {
        return withdraw(&kit_dir, &study, output).inspect(|()| tidy(&kit_dir));
    }
    let kit = Kit::load(&kit_dir)?;
    let mandate = match (lead.zip(digest), charter.as_deref().filter(|path| mandate_file::is_one(path))) {
        (Some((lead, digest)), _) => Some(pending::fetch_mandate(&kit, &lead, digest).await?),
        (None, path) => path.map(|path| mandate_file::read_signed(path, &kit.root)).transpose()?,
    };
    if let Some(mandate) = mandate {
        ensure!(unpack.is_none(), "a mandate has no code; leave out --unpack");
        return mandate::run(&mandate.body, &kit, &kit_dir, show, &budget, output);
    }
    let is_fetched = study.is_some();
    let (signed, code) = match study.zip(digest) {
        Some((study, digest)) => pending::fetch(&kit, &study, digest).await?,
        None => {
            let path = charter.expect("clap requires a charter or another option");
            let signed = read_charter(&path, &kit)?;
            let code = charter_file::read_code(&path, &signed.body)?;
            (signed, code)
        }
    };
    let (charter, runs) = (&signed.body, runs_of(&signed));
    let (study, digest) = (&charter.name, charter.terms_digest());
    let runs = Vec::from_iter(runs.iter().map(|run| &run.body));
    let approved_before = runs.iter().filter(|run| {
        approvals.get(&run.name).ok().flatten().is_some_and(|it| it.terms.contains(&run.terms_digest()))
    });
    let approved_before = Vec::from_iter(approved_before.map(|run| run.name.clone()));
    let policy = Policy::in_kit(&kit_dir)?;
    let verdict = policy.check(charter, &kit.name()).map_err(anyhow::Error::from).and_then(|()| {
        let Some(lead) = charter.lead().filter(|_| kit.role() == Role::Site) else { return Ok(()) };
        Record::read(&kit_dir, lead)?.claims_with(charter, Time::now()).map(drop)
    });
    let review = code.as_ref().map(|code| Review::new(&kit_dir, charter, code));
    unpack.map(|folder| code::unpack(code.as_ref(), &folder)).transpose()?;
    let outcome = if show {
        let standing = match approved_before.len() {
            0 => "Nothing was approved".into(),
            all if all == runs.len() => "This hospital has approved these terms".into(),
            _ => format!("This hospital has approved these terms only for {}", list(&approved_before)),
        };
        match verdict {
            Err(refusal) => format!("{standing}, and {refusal}."),
            Ok(()) if approved_before.len() == runs.len() => format!("{standing}."),
            Ok(()) => format!("{standing}. To approve these terms, run this again without --show."),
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
        // A hospital without another study may not be on the roster yet, and has nothing that this could collide with.
        let has_others =
            approvals.studies()?.iter().any(|it| approved_as(&approvals, it) != Some(charter.digest()));
        let earlier = if has_others && charter.revision.is_none() {
            Earlier::ask(&kit).await
        } else {
            Earlier::default()
        };
        earlier.check_can_start(charter)?;
        let mut lead_file = charter.lead().map(|lead| LeadFile::lock(&kit_dir, lead)).transpose()?;
        let budget = budget.or_data_set(lead_file.as_ref().and_then(|it| it.record.data_set.clone()));
        let charged = budget.charge(&kit_dir, &runs)?;
        let kept = code.as_ref().map(|code| ApprovedCode::in_kit(&kit_dir).keep(&runs, code)).transpose()?;
        lead_file.iter_mut().try_for_each(|file| file.take(charter, true))?;
        let mut outcome = approve(&approvals, &runs)? + &charged;
        drop((kept, lead_file));
        let ended = if is_fetched { earlier.end_used_up_approvals(&kit_dir, &runs)? } else { Vec::new() };
        if !ended.is_empty() {
            outcome += &format!(
                "\nThese studies have had all their rounds, so their approvals have ended: {}.",
                list(&ended)
            );
            tidy(&kit_dir);
        }
        outcome
    };
    let consent = if kit.role() == Role::Site && charter.shown_sites.contains(&kit.name()) {
        format!("{}\n\n", plain_words::choosing::consent(&kit.name()))
    } else {
        String::new()
    };
    let approved = !show || !approved_before.is_empty();
    output.print(
        json!({ "study": study, "digest": digest, "approved": approved, "shows_own_figures": !consent.is_empty(), "terms": charter, "code": review.as_ref().map(Review::to_json) }),
        format!(
            "{}\n\n{}Your policy ({}): {policy}.\n\n{}{consent}{outcome}",
            plain_words::charter::describe(charter),
            review.as_ref().map(|it| it.describe(show)).unwrap_or_default(),
            kit_dir.join(Policy::FILE).display(),
            code::describe_records(&policy, charter)
        ),
    )
}

/// Removes the secrets and the code of studies that are no longer approved.
fn tidy(kit: &Path) {
    erase_secrets_of_left_studies(kit);
    if let Err(error) = ApprovedCode::in_kit(kit).tidy() {
        eprintln!("warning: code that is no longer approved stays in the kit: {error:#}");
    }
}

/// It needs nothing else of the kit, so that no damage there keeps a hospital in a study.
fn withdraw(kit: &Path, name: &Name, output: Output) -> Result<()> {
    let approvals = Approvals::in_kit(kit);
    let (of_a_lead, own) = (mandates::withdraw(kit, name), approvals.withdraw(name));
    let withdrawn = match (of_a_lead?, own) {
        (of_a_lead, Ok(own)) => [of_a_lead, own].concat(),
        (of_a_lead, Err(NoApproval::NotThisStudy { .. })) if !of_a_lead.is_empty() => of_a_lead,
        (_, Err(error)) => return Err(error.into()),
    };
    let others = approvals.studies()?;
    let mut text = format!(
        "Withdrew the approval of {}. A running agent stops, but an upload that was already accepted may still count.",
        list(&withdrawn)
    );
    if !others.is_empty() {
        text += &format!("\nStill approved: {}.", list(&others));
    }
    output.print(json!({ "study": name, "approved": false, "withdrawn": withdrawn }), text)
}

/// Approves one study, or all runs of a series. Returns what to tell the hospital.
fn approve(approvals: &Approvals, runs: &[&Charter]) -> Result<String> {
    let wanted = Vec::from_iter(runs.iter().map(|run| (run.name.clone(), run.digest())));
    let replaced =
        wanted.iter().find_map(|(run, digest)| approved_as(approvals, run).filter(|before| before != digest));
    let (name, dropped) = match &runs[0].series {
        series if runs[0].revision.is_some() => {
            let series = series.as_ref().map(|series| &series.name);
            approvals.add_terms(&runs[0].name, wanted[0].1, runs[0].terms_digest(), series)?;
            (&runs[0].name, Vec::new())
        }
        Some(series) => (&series.name, approvals.add_series(&series.name, &wanted)?),
        None => (&runs[0].name, approvals.add(&runs[0].name, wanted[0].1).map(|()| Vec::new())?),
    };
    let dropped = match list(&dropped) {
        none if none.is_empty() => none,
        dropped => format!(" That ends the approval of {dropped}."),
    };
    Ok(match replaced {
        Some(before) => {
            format!(
                "Approved {name}, in place of its charter {before}.{dropped} Start the agent again, unless it runs with --all."
            )
        }
        None if runs[0].revision.is_some() => format!(
            "Approved revision {} of {name}. A running agent follows it by itself. To leave the study, run `wardround approve \
             --withdraw {name}`.",
            runs[0].revision_number()
        ),
        None => format!("Approved {name}.{dropped} To undo this, run `wardround approve --withdraw {name}`."),
    })
}

/// An unreadable approval counts as none, so that approving again mends it.
fn approved_as(approvals: &Approvals, study: &Name) -> Option<Digest> {
    approvals.get(study).ok().flatten().map(|approval| approval.charter)
}

fn list(studies: &[Name]) -> String {
    Vec::from_iter(studies.iter().map(Name::as_str)).join(", ")
}

fn read_charter(path: &Path, kit: &Kit) -> Result<Signed<Charter>> {
    let signed: Signed<Charter> = files::read_json(path, "a charter from `wardround study sign`")?;
    signed.body.mandate().map_or(Ok(()), |mandate| mandate.check(&signed.body))?;
    signed.verify(&kit.root).is_ok().then_some(signed).with_context(|| {
        format!(
            "{} was not signed by this alliance's root, or was changed since; do not use it",
            path.display()
        )
    })
}
