//! `wardround study restore`: goes on from an earlier version, with the waivers that this needs.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;
use wardround_identity::{Name, Signed};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{Restoration, RetryWaiver, Steering};

use super::outlook::Outlook;
use crate::session::StudySession;

pub async fn run(path: &Path, waivers: &[PathBuf], session: &StudySession, output: Output) -> Result<()> {
    let restoration: Signed<Restoration> =
        files::read_json(path, "the root's permission from `wardround study sign-restore`")?;
    let Restoration { study, from_version, version } = restoration.body;
    let root = session.session.kit()?.root;
    let waivers = waivers.iter().map(|path| {
        let waiver: Signed<RetryWaiver> =
            files::read_json(path, "a waiver from `wardround study sign-waiver`")?;
        // The ledger would refuse it too, but only after the restore.
        ensure!(
            waiver.verify(&root).is_ok(),
            "{} is not signed by this alliance's root; make it with `wardround study sign-waiver`",
            path.display()
        );
        ensure!(
            (waiver.body.study, waiver.body.version) == (study, version),
            "{} is not for the version that this restore makes; have it signed with --at-version {version}",
            path.display()
        );
        Ok(waiver)
    });
    let waivers = waivers.collect::<Result<Vec<_>>>()?;
    check_that_it_can_go_on(&restoration.body, &waivers, session).await?;
    session.steer(Steering::Restore(restoration)).await?;
    for waiver in waivers {
        session.steer(Steering::AllowRetry(waiver)).await?;
    }
    let outlook = Outlook::ask(session).await?;
    let next = outlook.obstacle().map_or("and the study goes on from it.".into(), |it| format!("but {it}"));
    let text = format!("Version {version} is the model of version {from_version}, {next}");
    output.print(outlook.beside(json!({ "version": version, "from_version": from_version })), text)
}

/// A restore cannot be undone, so the root must learn beforehand whose protection it costs. The ledger keeps the retry
/// rule with or without this check.
async fn check_that_it_can_go_on(
    &Restoration { study, from_version, version }: &Restoration,
    waivers: &[Signed<RetryWaiver>],
    session: &StudySession,
) -> Result<()> {
    let (_, client) = session.open().await?;
    let status = client.status().await?;
    // The ledger says what is wrong with any other restore, or that it has been carried out.
    if status.charter != Some(study) || status.version + 1 != version {
        return Ok(());
    }
    let exposed = client.exposed_by_going_back(from_version).await?;
    let names = Vec::from_iter(exposed.iter().map(Name::as_str));
    ensure!(
        exposed.iter().all(|site| waivers.iter().any(|waiver| waiver.body.sites.contains(site))),
        "nothing was changed, because no round could start after this restore. Since version {from_version}, a site \
         has left, changed its samples or been idle, the cluster has been upgraded, or an update may have been clipped. \
         So repeating that step could expose the update of {}. Enrol more sites, or ask those \
         hospitals, have the root run `wardround study sign-waiver` with `--at-version {version} --site {}`, and add that \
         file to this command with --waiver",
        names.join(", "),
        names.join(" --site ")
    );
    Ok(())
}
