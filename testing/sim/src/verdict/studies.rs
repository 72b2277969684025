//! Makes one report of those of a run's studies.

use super::figures;
use super::report::{Report, StudyReport};
use crate::world::study_name;

/// Counts and times are summed, and `training_kept` and `records_counted` are means over the studies. The other
/// figures, such as those by region and by fault, stay the first study's.
pub fn in_one(mut reports: Vec<Report>) -> Report {
    let by_study = reports.iter().enumerate().map(|(study, report)| summary(study, report)).collect();
    let training_kept = mean(reports.iter().filter_map(|report| report.training_kept));
    let records_counted = mean(reports.iter().map(|report| report.records_counted)).unwrap_or_default();
    // Each study has divided the CPU time of all agents by its own invitations, which must be added up.
    let invitations_per_cpu_s: f64 = reports.iter().map(|report| 1.0 / report.site.cpu_s_per_round).sum();
    let wall_s = reports.iter().map(|report| report.wall_s).sum();
    let stretch = figures::stretch(wall_s, reports.iter().flat_map(|report| &report.versions));

    let mut all = Report { by_study, wall_s, stretch, training_kept, records_counted, ..reports.remove(0) };
    let proving_share = all.site.prove_cpu_s_per_round.map(|seconds| seconds / all.site.cpu_s_per_round);
    all.site.cpu_s_per_round = 1.0 / invitations_per_cpu_s;
    all.site.prove_cpu_s_per_round = proving_share.map(|share| share * all.site.cpu_s_per_round);
    for (study, report) in (1..).map(study_name).zip(reports) {
        all.violations.extend(report.violations.iter().map(|violation| format!("{violation} (in {study})")));
        let new_notes = Vec::from_iter(report.notes.into_iter().filter(|note| !all.notes.contains(note)));
        all.notes.extend(new_notes);
        all.saved_versions += report.saved_versions;
        all.aborted_rounds += report.aborted_rounds;
        all.measuring_rounds += report.measuring_rounds;
        for (cause, rounds) in report.repeated_rounds {
            *all.repeated_rounds.entry(cause).or_default() += rounds;
        }
        all.clipped_versions += report.clipped_versions;
        all.trainings_repeated += report.trainings_repeated;
        all.trainings_repeated_after_own_restart += report.trainings_repeated_after_own_restart;
        all.trainings_lost += report.trainings_lost;
        for (region, lost) in report.trainings_lost_by_region {
            *all.trainings_lost_by_region.entry(region).or_default() += lost;
        }
        all.sums_discarded += report.sums_discarded;
        all.max_rel_l2_error = all.max_rel_l2_error.max(report.max_rel_l2_error);
        all.ideal_s += report.ideal_s;
        all.convicted.extend(report.convicted);
        all.suspended.extend(report.suspended);
        all.honest_sites_convicted += report.honest_sites_convicted;
    }
    all
}

fn summary(study: usize, report: &Report) -> StudyReport {
    let &Report { saved_versions, aborted_rounds, wall_s, ideal_s, training_kept, records_counted, .. } =
        report;
    let (study, seconds) =
        (study_name(study).to_string(), report.versions.iter().map(|it| it.seconds).collect());
    StudyReport {
        study,
        saved_versions,
        aborted_rounds,
        wall_s,
        stretch: report.stretch,
        ideal_s,
        training_kept,
        records_counted,
        seconds,
    }
}

fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let values = Vec::from_iter(values);
    (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
}
