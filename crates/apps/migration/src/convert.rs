//! Turns the old ledger into the data from which release 0.4.0's starts. Both are frozen, and so is this.
//!
//! What is not named here ends with the migration: the rounds under way, the open inquests with their debts and strikes,
//! strict mode, the search for a sender of garbage, the packing of tensors, and the count of failed attempts at the next
//! version.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wardround_identity::Signed;
use wardround_legacy::ledger as old;
use wardround_legacy_0_5::ledger::import;
use wardround_legacy_0_5::protocol::{Charter, EncodingStatus, RepeatedRound, UploadSize};

use crate::clipping::OldClipping;

pub(crate) fn alliance(mut old: old::Ledger) -> Result<import::Alliance> {
    let from_format =
        old.format().context("the old cluster never formed; start this release on empty folders")?;
    old.bring_studies_to_format_7();
    old.note_weights_of_open_rounds();
    let convert =
        |it: &old::Study| study(it).with_context(|| format!("cannot convert the study {}", it.name()));
    Ok(import::Alliance {
        from_format,
        cluster_config: by_field_names(old.cluster_config())?,
        rotation: old.rotation().cloned(),
        studies: old.studies().iter().map(convert).collect::<Result<_>>()?,
        requires_validation: old.requires_validation,
        restored_at: old.restored_at,
        audit_frontier: old.audit.frontier,
        last_line_at: old.audit.last_at,
        roster: roster(old.roster),
    })
}

fn roster(old: old::Roster) -> import::Roster {
    let mut sites = Vec::from_iter(old.sites.into_values());
    sites.sort_by_key(|site| site.number);
    import::Roster {
        sites: sites.into_iter().map(|site| site.membership).collect(),
        keys: old.keys,
        revoked_sites: old.revoked,
        convicted_sites: old.convicted,
        revoked_staff: old.revoked_staff,
        revoked_nodes: old.revoked_nodes,
    }
}

fn study(old: &old::Study) -> Result<import::Study> {
    let charter: Signed<Charter> = by_field_names(&old.charter)?;
    ensure!(charter.body.digest() == old.digest, "its charter would change, which is a bug");
    let sites = old.participation.0.iter().map(|(site, record)| {
        let record = import::SiteRecord {
            participation: by_field_names(&record.participation)?,
            uploads: record.uploads,
            last_acceptance: record.last_acceptance.map(|last| (last.round, last.hash, last.seq)),
            last_version: record.last_version,
        };
        Ok((site.clone(), record))
    });
    let spoiled_versions = old.spoiled_versions.marks.iter().map(|(&version, mark)| {
        (version, import::Spoiled { sites: mark.sites.clone(), is_accepted: mark.is_accepted })
    });
    Ok(import::Study {
        charter,
        settings: by_field_names(old.amendment.as_ref().unwrap_or(&old.settings))?,
        versions: by_field_names(&old.versions)?,
        returns: by_field_names(&old.returns)?,
        archived_before: old.archived_before,
        kept_on_nodes: old.kept_on_nodes.clone(),
        optimizer_state: old.optimizer_state,
        clipping: by_field_names::<OldClipping>(&old.calibration.clipping())?.converted(),
        encoding_status: encoding_status(old),
        metrics: by_field_names(&old.metrics)?,
        records_counted_thousandths: old.records_counted_thousandths,
        recent_rounds_ms: old.recent_rounds_ms,
        finished: old.finished,
        pause_at_version: old.pause_at_version,
        target_reached_by: old.target_reached_by,
        last_round: old.last_round,
        has_open_round: old.round.is_some(),
        opened_sums: opened_sums(old)?,
        sites: sites.collect::<Result<_>>()?,
        suspects: old.suspects(),
        implicated: import::Implicated {
            sites: old.rejected_sums.implicated.clone(),
            bench_versions: old.rejected_sums.bench_versions,
            until_version: old.rejected_sums.until_version,
        },
        spoiled_versions: spoiled_versions.collect(),
    })
}

fn encoding_status(old: &old::Study) -> EncodingStatus {
    let old = old.encoding_record.status;
    EncodingStatus {
        clipped_sites: old.clipped_sites,
        clipped_versions: old.clipped_versions,
        recently_clipped_versions: old.recently_clipped_versions,
        clip_norm: old.clip_norm,
        upload: old.upload.map(|it| UploadSize { bytes: 4 * it.words, parameters: it.parameters }),
        repeated_rounds: old.repeated_rounds,
        // A cause that no longer exists is left to the audit log.
        last_repeat: old.last_repeat.and_then(|it| by_field_names::<RepeatedRound>(&it).ok()),
    }
}

fn opened_sums(old: &old::Study) -> Result<import::OpenedSums> {
    let eras = old.opened_sums.eras.iter().map(|era| {
        let clipping: Option<OldClipping> = by_field_names(&era.clipping)?;
        let can_be_repeated = !clipping.as_ref().is_some_and(OldClipping::may_have_cut_a_tensor);
        Ok(import::Era {
            opened: by_field_names(&era.opened)?,
            outdated: if can_be_repeated { era.outdated } else { era.opened.len() as u32 },
            weights: era.weights.clone(),
            clipping: clipping.as_ref().map(OldClipping::converted),
            exempt: by_field_names(&era.exempt)?,
        })
    });
    Ok(import::OpenedSums {
        lineage: old.opened_sums.lineage.clone(),
        eras: eras.collect::<Result<_>>()?,
        restored_at: old.opened_sums.restored_at,
    })
}

/// Converts a frozen type to its namesake through JSON. So today's type may drop a field, or add one with a default.
fn by_field_names<New: DeserializeOwned>(old: &impl Serialize) -> Result<New> {
    serde_json::from_str(&serde_json::to_string(old)?).with_context(|| {
        format!("{} no longer reads its old form, which is a bug", std::any::type_name::<New>())
    })
}
