//! The charters and revisions that the cluster has for a hospital, so that nobody need send it a file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_client::Client;
use wardround_identity::{Approvals, Digest, Kit, Name, Signed};
use wardround_program::output::Output;
use wardround_protocol::code::Code;
use wardround_protocol::{Charter, Charters, Mandate};

use wardround_site::mandates::Record;

use crate::plain_words::code::quote;

/// Lists what the hospital has not approved, in the studies that have not finished.
pub async fn list(kit_dir: &Path, output: Output) -> Result<()> {
    let (kit, approvals) = (Kit::load(kit_dir)?, Approvals::in_kit(kit_dir));
    let (mut pending, mut lines) = (Vec::new(), Vec::new());
    for charters in ask(&kit).await?.iter().filter(|it| !it.finished) {
        let current = charters.current().filter(|it| it.verify(&kit.root).is_ok()).map(|it| &it.body);
        for charter in current.filter(|it| it.members.has_site(&kit.name())) {
            let approved = approvals.get(&charter.name).ok().flatten().map(|it| it.terms).unwrap_or_default();
            if charters.is_approved(charter, &approved) {
                continue;
            }
            let (study, digest, revision) =
                (&charter.name, charter.terms_digest(), charter.revision_number());
            let what =
                if revision == 0 { study.to_string() } else { format!("Revision {revision} of {study}") };
            let mut entry = json!({ "study": study, "digest": digest, "revision": revision });
            if let Some(mandate) = charter.mandate() {
                let (lead, digest) = (&mandate.lead, mandate.digest());
                let is_approved = Record::read(kit_dir, lead)?.mandate.as_ref() == Some(mandate);
                entry["mandate"] = json!({ "lead": lead, "digest": digest, "approved": is_approved });
                let line = format!(
                    "The mandate of {lead}: read it with `wardround approve --mandate {lead} --digest {digest} --show`, and approve it without --show."
                );
                lines.extend(Some(line).filter(|line| !is_approved && !lines.contains(line)));
            }
            pending.push(entry);
            lines.push(format!(
                "{what}: read it with `wardround approve --study {study} --digest {digest} --show`, and approve it without --show."
            ));
            lines.extend(charter.purpose.as_deref().map(|it| quote(it).trim_end().into()));
        }
    }
    let text = if lines.is_empty() {
        "Nothing waits for this hospital's approval.".into()
    } else {
        lines.join("\n")
    };
    output.print(json!({ "pending": pending }), text)
}

/// The study's charter or revision that has this digest, and its code. No node could give other terms under it.
pub async fn fetch(kit: &Kit, study: &Name, digest: Digest) -> Result<(Signed<Charter>, Option<Code>)> {
    let mut all = ask(kit).await?.into_iter().flat_map(|it| it.history.into_iter().chain(it.proposed));
    let signed = all.find(|it| it.body.name == *study && it.body.terms_digest() == digest).with_context(|| {
        format!("the cluster has no charter of {study} with that digest for this hospital; see `wardround approve --pending`")
    })?;
    ensure!(
        signed.verify(&kit.root).is_ok(),
        "that charter was not signed by this alliance's root; tell the alliance"
    );
    let Some(code) = signed.body.code() else { return Ok((signed, None)) };
    let archive = Client::new(kit).code(code).await?;
    Ok((
        signed,
        Some(Code::read_signed(archive, code).context("the signed code cannot be used; tell the alliance")?),
    ))
}

/// The lead's mandate that has this digest, out of one of her charters.
pub async fn fetch_mandate(kit: &Kit, lead: &Name, digest: Digest) -> Result<Signed<Mandate>> {
    let all = ask(kit).await?.into_iter().flat_map(|it| it.history.into_iter().chain(it.proposed));
    let mut mandates = all.filter_map(|it| Some(it.body.delegation?.mandate));
    let is_it = |it: &Mandate| it.lead == *lead && it.digest() == digest;
    mandates.find(|it| it.verify(&kit.root).is_ok_and(is_it)).with_context(|| {
        format!("the cluster has no mandate of {lead} with that digest for this hospital; ask the alliance for its file")
    })
}

async fn ask(kit: &Kit) -> Result<Vec<Charters>> {
    wardround_net::check_proxy(kit)?;
    Ok(Client::new(kit).charters().await?)
}
