//! Turns the frozen ledger into the data from which today's starts. No other code knows both.
//!
//! What is not named here ends with the upgrade: the rounds under way, the open inquests, the retry rule's waivers and
//! weights, the moving cap and its permits, the forecast of units, and the count of failed attempts at the next version.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wardround_identity::Signed;
use wardround_ledger::import;
use wardround_legacy_0_5::ledger as old;
use wardround_protocol::{Charter, Patience};

use crate::teams::counted;

pub(crate) fn alliance(old: &old::Ledger) -> Result<import::Alliance> {
    Ok(import::Alliance {
        format: old.format(),
        roster: roster(old.roster.clone()),
        cluster_config: by_field_names(&old.nodes.cluster_config)?,
        former_replicas: by_field_names(&old.nodes.former_replicas)?,
        rotation: old.rotation.clone(),
        requires_validation: old.requires_validation,
        restored_at: old.restored_at,
        same_values: old.studies.comparisons.same_values.clone(),
        audit_frontier: old.audit.frontier.clone(),
        signed_audit_size: old.audit.signed_size,
        last_line_at: old.audit.last_at,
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

pub(crate) fn study(old: &old::Study, ledger: &old::Ledger) -> Result<import::Study> {
    let old::Study { course, versions, rounds, suspicions, calibration, scores, .. } = old;
    let charter: Signed<Charter> = by_field_names(&old.charter)?;
    ensure!(charter.body.digest() == old.digest, "its charter would change, which is a bug");
    let sites = rounds.participation.0.iter().map(|(site, record)| {
        let record = import::SiteRecord {
            participation: by_field_names(&record.participation)?,
            uploads: record.uploads,
            last_acceptance: record.last_acceptance.map(|last| (last.round, last.hash, last.seq)),
            last_version: record.last_version,
        };
        Ok((site.clone(), record))
    });
    let spoiled_versions = versions.lineage.spoiled.iter().map(|(&version, mark)| {
        (version, import::Spoiled { sites: mark.sites.clone(), is_accepted: mark.is_accepted })
    });
    Ok(import::Study {
        charter,
        settings: by_field_names(course.amendment.as_ref().unwrap_or(&course.settings))?,
        turn: ledger.studies.turns.get(&old.digest).copied(),
        versions: by_field_names(&versions.list)?,
        returns: by_field_names(&versions.lineage.returns)?,
        archived_before: versions.archived.before,
        kept_on_nodes: versions.archived.passed_over.clone(),
        deletions: deletions(&versions.deletions)?,
        optimizer_state: versions.optimizer_state,
        clipping: by_field_names(&calibration.clipping())?,
        encoding_status: by_field_names(&calibration.status)?,
        recently_clipped: calibration.recently_clipped,
        scores: self::scores(scores)?,
        records_counted_thousandths: rounds.records_counted_thousandths,
        recent_rounds_ms: rounds.times.recent_ms,
        time_spent: by_field_names(&rounds.times.spent)?,
        finished: course.is_finished,
        pause_at_version: course.pause_at_version,
        target_reached_by: course.target_reached_by,
        at_target: course.at_target.0.clone(),
        undone: *course.undone,
        last_round: rounds.last,
        has_open_round: rounds.open.is_some(),
        barred_aggregators: rounds.barred_aggregators.clone(),
        opened_sums: opened_sums(&old.opened_sums)?,
        counted: counted(old, &ledger.roster),
        sites: sites.collect::<Result<_>>()?,
        suspensions_served: suspicions.inquests.served.clone(),
        implicated: import::Implicated {
            sites: suspicions.rejected_sums.implicated.clone(),
            bench_versions: suspicions.rejected_sums.bench_versions,
            until_version: suspicions.rejected_sums.until_version,
        },
        spoiled_versions: spoiled_versions.collect(),
    })
}

fn deletions(old: &old::versions::deletion::Deletions) -> Result<import::Deletions> {
    Ok(import::Deletions {
        rule: by_field_names(&old.rule)?,
        deleted: old.deleted.clone(),
        judged_before: old.judged_before,
        spared: old.spared.clone(),
        is_suspended: *old.is_suspended,
        backed_up_before: *old.backed_up_before,
        only_in_backups: old.only_in_backups.0.clone(),
    })
}

fn scores(old: &old::study::scores::Scores) -> Result<import::Scores> {
    let mut bests = Vec::from_iter(
        old.panel.figures.iter().filter(|it| it.was_the_best).map(|it| (it.version, it.value)),
    );
    // After going back, the best may be a version that never was.
    bests.extend(
        old.best.map(|(version, ranked)| (version, ranked.figure)).filter(|best| bests.last() != Some(best)),
    );
    Ok(import::Scores {
        latest: by_field_names(&old.latest)?,
        scored: old.scored,
        shown: by_field_names(&old.shown_figures())?,
        patience: Patience { lost: old.patience.to_beat.map(|_| old.patience.waited) },
        bests,

        given_up: old.given_up.0.clone(),
    })
}

fn opened_sums(old: &old::disclosure::opened_sums::OpenedSums) -> Result<import::OpenedSums> {
    let eras = (0..old.eras.len()).map(|index| {
        let era = &old.eras[index];
        Ok(import::Era {
            opened: by_field_names(&era.opened)?,
            clipping: by_field_names(&era.clipping)?,
            was_trained_on: era.opened.len() > era.scorings as usize,
            was_scored: *era.scored > 0,
            is_still: *era.is_still,
        })
    });
    Ok(import::OpenedSums {
        lineage: (0..old.setbacks.len()).map(|index| old.era_number(index) as u32).collect(),
        eras: eras.collect::<Result<_>>()?,
        last_learned: by_field_names(&old.last_learned)?,
        restored_at: old.restored_at,
        model_taken_by: old.model_taken_by.0.clone(),
    })
}

/// Converts a frozen type to its namesake through JSON. So today's type may drop a field, or add one with a default.
fn by_field_names<New: DeserializeOwned>(old: &impl Serialize) -> Result<New> {
    serde_json::from_str(&serde_json::to_string(old)?).with_context(|| {
        format!("{} no longer reads its old form, which is a bug", std::any::type_name::<New>())
    })
}
