//! What the root signs for a study, on the offline machine: its charter, going back to an earlier version, or
//! going on after a restore from a backup.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use wardround_identity::{Name, Root, Signed, Time};
use wardround_ledger::Rejection;
use wardround_plan::ClipNorm;
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::code::Selected;
use wardround_protocol::{
    Charter, Definition, Restoration, RestoreWaiver, RevisionOptions, StudyFile, TrainerTable,
};

use super::series::Run;
use crate::charter_file;
use crate::plain_words::weight_cap::TypicalSite;
use crate::plain_words::{self, privacy, teams};
use crate::session::Session;

#[derive(clap::Args)]
pub struct RevisionArgs {
    /// Sign a revision of a running study, to take the place of this charter, for `study revise`
    #[arg(long, value_name = "CHARTER")]
    revises: Option<PathBuf>,
    /// The only hospitals whose updates the revision may expose. By default it names all that the change could concern
    #[arg(long, value_name = "NAME,NAME,...", value_delimiter = ',', num_args = 0..=1, requires = "revises")]
    expose: Option<Vec<Name>>,
    /// Have the named hospitals' teams follow their present samples, and take in those that came late. A file that changes
    /// no term does that too
    #[arg(long, requires = "revises")]
    renew_teams: bool,
    #[command(flatten)]
    run: Run,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The study's charter, made by `wardround study sign`
    charter: PathBuf,
    #[command(flatten)]
    run: Run,
    /// The version whose model the study is to go on from
    #[arg(long, value_name = "N")]
    from_version: u64,
    /// The study's newest version. The permission is void once there is a newer one
    #[arg(long, value_name = "N")]
    at_version: u64,
    /// The folder made by `wardround alliance create`
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// The signed permission
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct WaiverArgs {
    /// The study's charter, made by `wardround study sign`
    charter: PathBuf,
    #[command(flatten)]
    run: Run,
    /// The study's newest version.
    #[arg(long, value_name = "N")]
    at_version: u64,
    /// `wardround status` gives the number, which names that one restore
    #[arg(long, value_name = "NUMBER")]
    after_backup: u64,
    /// The folder made by `wardround alliance create`
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// The signed waiver
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn charter(
    study: &Path,
    root: &Path,
    out: &Path,
    typical_site: TypicalSite,
    samples: &[u64],
    revision: RevisionArgs,
    output: Output,
) -> Result<()> {
    let root = Root::load(root)?;
    let (file, definition) = define(study, revision, &root)?;
    let cap = describe_cap_for(&definition, samples)? + &teams::describe_price(&definition, samples);
    let (charter, files) = sign_and_write(&root, &file, definition.charter, out)?;
    let heaviest = typical_site.beside_the_heaviest(charter.body.max_weight, charter.body.least_quorum);
    heaviest.warn_if_it_carries_most();
    let act = if charter.body.revision.is_some() { "revise" } else { "start" };
    let (terms, share, out) =
        (plain_words::charter::describe(&charter.body), heaviest.describe(), out.display());
    let text = format!(
        "{terms}\n- One hospital has {share}.{cap}\n\n\
         {files}Give {out} to the operator for `study {act}`. Hospitals then find it with `approve --pending`."
    );
    output.print(&charter.body, text)
}

/// Signs for `study start --root`. A name that is in use is refused first, so that its charter's file stays.
pub async fn for_a_start(study: &Path, root: &Path, out: &Path, session: &Session) -> Result<()> {
    let (root, file) = (Root::load(root)?, StudyFile::load(study)?);
    ensure!(
        file.runs.is_none(),
        "one signature covers all runs of a series; sign it with `wardround study sign`"
    );
    let charter = file.define(Time::now())?.charter;
    let started = session.client()?.through_a_majority().status().await?.studies;
    ensure!(!started.contains(&charter.name), Rejection::NameTaken(charter.name));
    let (_, files) = sign_and_write(&root, &file, charter, out)?;
    eprintln!("{files}The signed charter is in {}. Keep it, since a revision needs it.", out.display());
    Ok(())
}

/// Also returns a paragraph on the files of the code, which is empty if there is none.
fn sign_and_write(
    root: &Root,
    file: &StudyFile,
    charter: Charter,
    out: &Path,
) -> Result<(Signed<Charter>, String)> {
    let selected = read_code(file, &charter)?;
    let code = selected.as_ref().map(|it| &it.code);
    let charter = root.sign(charter);
    keep_earlier_charter(out, &charter.body)?;
    charter_file::write(out, &charter, code)?;
    if matches!(charter.body.limits.clip_norm, ClipNorm::Median { ceiling: f32::MAX, .. }) {
        eprintln!(
            "warning: clip_norm = \"median\" has no ceiling. Sites cannot check the median that they are told, so a \
             coordinator that lies can have nobody clipped. To prevent that, add clip_norm_range = [0, CEILING], with \
             about four times the `clip_norm` that the audit log of a trial gives for its first version."
        );
    }
    privacy::warn_if_unsuitable(&charter.body);
    Ok((charter, selected.map(|it| plain_words::code::describe_selection(&it) + "\n").unwrap_or_default()))
}

/// The files of the code that this file's charter names.
pub fn read_code(file: &StudyFile, charter: &Charter) -> Result<Option<Selected>> {
    let selected = file.trainer.as_ref().map(TrainerTable::read).transpose()?;
    ensure!(
        selected.as_ref().map(|it| it.code.digest()) == charter.code(),
        "the code changed while it was being signed; sign it again"
    );
    Ok(selected)
}

fn define(study: &Path, args: RevisionArgs, root: &Root) -> Result<(StudyFile, Definition)> {
    let RevisionArgs { revises, expose, renew_teams, run } = args;
    let Some(path) = revises else {
        ensure!(!run.is_given(), "one signature covers all runs of a series; give --run only with --revises");
        let file = StudyFile::load(study)?;
        let definition = file.define(Time::now())?;
        return Ok((file, definition));
    };
    let old = run.charter(&path)?;
    ensure!(
        old.verify(&root.public()).is_ok(),
        "{} was not signed by this root, or was changed since; give the study's charter as it was signed",
        path.display()
    );
    let options = RevisionOptions { exposes: expose.map(FromIterator::from_iter), renews_teams: renew_teams };
    let file = run.file(study)?;
    let definition = file.define_revision(&old.body, options, Time::now())?;
    Ok((file, definition))
}

/// Copies a charter that `out` holds already to a name of its own. Its study may be running, and needs it for every
/// later waiver and rule, since signing again gives another digest.
fn keep_earlier_charter(out: &Path, new: &Charter) -> Result<()> {
    let Some(path) = files::file_behind(out).ok().flatten() else { return Ok(()) };
    let Ok(earlier) = files::read_json::<Signed<Charter>>(&path, "a charter") else { return Ok(()) };
    let [old, new] =
        [&earlier.body, new].map(|it| it.series.as_ref().map_or(&it.name, |series| &series.name));
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    // Whoever later takes such a file would believe it to be that study's.
    ensure!(
        old == new || !stem.contains(old.as_str()) || stem.contains(new.as_str()),
        "{} is the charter of {old}; choose another name, such as {new}.json",
        out.display()
    );
    let copy = path.with_file_name(format!("{stem}.earlier-{:.12}.json", earlier.body.terms_digest()));
    let code = charter_file::read_code(&path, &earlier.body).ok().flatten();
    charter_file::write(&copy, &earlier, code.as_ref())?;
    eprintln!("note: the charter of {old} that was in {} is now {}", out.display(), copy.display());
    Ok(())
}

/// Parses one hospital's number of samples.
pub fn samples(text: &str) -> Result<u64> {
    let samples = text.trim().parse().ok().filter(|_| !text.trim().starts_with('0'));
    samples.context("give whole numbers above 0, with commas only between hospitals, as in 18250,4100,800")
}

/// A line on hospitals with these samples. Fails if their weights are lopsided.
fn describe_cap_for(Definition { charter, settings, .. }: &Definition, samples: &[u64]) -> Result<String> {
    ensure!(
        samples.is_empty() || samples.len() >= settings.quorum as usize,
        "--samples has fewer numbers than the quorum; give one for each hospital"
    );
    let weights = samples.iter().map(|&samples| charter.weight_of(samples));
    // A comma between thousands makes two hospitals of one, so this says what it has read.
    let hospitals = match (samples.iter().min(), samples.iter().max()) {
        (Some(least), Some(most)) => {
            format!("\n- --samples names {} hospitals, with {least} to {most} samples.", samples.len())
        }
        _ => return Ok(String::new()),
    };
    if let Some(cap) = charter.needed_cap(weights) {
        bail!(
            "nothing was signed, because the sum of these hospitals would show the update of the largest; set \
             max_samples = {cap} or less, or keep the true weights with accepted_risks = [\"dominant_site\"]"
        );
    }
    Ok(format!("{hospitals} None of them outweighs the rest."))
}

pub fn restore(args: RestoreArgs, output: Output) -> Result<()> {
    let RestoreArgs { charter, run, from_version, at_version, root, out } = args;
    ensure!(from_version <= at_version, "--from-version must not be later than --at-version");
    let charter = run.charter(&charter)?;
    let (study, version) = (charter.body.digest(), at_version.saturating_add(1));
    let restoration = Root::load(&root)?.sign(Restoration { study, from_version, version });
    files::write_json(&out, &restoration)?;
    let (name, out) = (&charter.body.name, out.display());
    let text = format!(
        "Signed one restore of {name}: version {version} is to be the model of version {from_version}.\n\n\
         What you risk: the hospitals will train again on models that they have trained on before, and anyone who can \
         read versions can subtract the two results. An operator who shortens the time box or revokes sites in between \
         can make that difference one hospital's update, almost exactly. Afterwards, have the auditor look for \
         `amended` and `revoked` lines on both sides of the restore.\n\n\
         If you accept that, give {out} to the operator for `study restore`. If not, delete it."
    );
    output.print(&restoration.body, text)
}

pub fn waiver(args: WaiverArgs, output: Output) -> Result<()> {
    let WaiverArgs { charter, run, at_version: version, after_backup, root, out } = args;
    let charter = run.charter(&charter)?;
    let waiver = Root::load(&root)?.sign(RestoreWaiver {
        study: charter.body.digest(),
        revision: charter.body.revision_number(),
        version,
        after_backup: Time(after_backup),
    });
    files::write_json(&out, &waiver)?;
    let (name, out) = (&charter.body.name, out.display());
    let text = format!(
        "Signed a waiver for version {version} of {name}.\n\nWhat you give up: the cluster does not know which sums were \
         opened after its backup. If a step is made again by other hospitals than the first time, anyone who kept the lost \
         version can get one hospital's whole update. Have all hospitals online before the study goes on.\n\n\
         If you accept that, give {out} to the operator for `study allow-retry`. If not, delete it."
    );
    output.print(&waiver.body, text)
}
