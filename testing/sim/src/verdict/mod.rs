//! Judges a finished run from its folder, outside the timed part.

mod averages;
mod clipping;
mod contributions;
mod costs;
mod elections;
mod expect;
mod figures;
mod growth;
mod optimizer;
mod records;
mod replay;
mod report;
mod studies;
mod timeline;
mod training;
mod trainings;
mod variances;
mod waste;

use std::path::Path;

use wardround_identity::Name;
use wardround_protocol::Event;

use self::contributions::Contributions;
use self::costs::Costs;
pub use self::costs::KindCost;
pub use self::growth::Growth;
use self::records::Records;
pub use self::replay::Auroc;
pub use self::report::{CoordinatorReport, FaultReport, Report, SiteReport, StudyReport, VersionReport};
use self::timeline::Timeline;
use self::training::Training;
use self::trainings::Trainings;
use crate::flip;
use crate::folder::RunFolder;
use crate::record::{self, Entry, Fact};
use crate::runner::Outcome;
use crate::scenario::{GarbageKind, Moment};
use crate::site::skips_writes;
use crate::tally::Tally;
use crate::world::{World, study_name};

pub fn judge(folder: &RunFolder, outcome: Outcome) -> anyhow::Result<Report> {
    let whole = folder.whole_scenario()?;
    let mut costs = Costs::default();
    let of_studies =
        (0..whole.studies().count()).map(|study| judge_study(&folder.of_study(study), &outcome, &mut costs));
    let mut report = studies::in_one(of_studies.collect::<anyhow::Result<_>>()?);
    report.violations.extend(expect::saved_versions(&whole.expect, report.saved_versions));
    (report.fault_costs, report.node_growth) = (costs.by_kind(), Growth::of(&outcome.footprints));
    report.violations.extend(expect::trainings_lost(&whole.expect, costs.trainings_lost_to_nodes()));
    report.violations.extend(expect::node_growth(&whole.expect, report.node_growth));
    report.violations.splice(..0, [broken_promises(&folder.root)?, outcome.violations].concat());
    report.notes.splice(..0, outcome.notes);
    report.not_run = outcome.not_run;
    report.footprints = outcome.footprints;
    if !outcome.own_failures.is_empty() {
        report.unconfirmed = std::mem::take(&mut report.violations);
        report
            .not_run
            .extend(outcome.own_failures.iter().map(|failure| format!("the simulator failed: {failure}")));
    }
    Ok(report)
}

/// The report of one study. It leaves out the checker's findings and the runner's, which cover the whole run.
fn judge_study(folder: &RunFolder, outcome: &Outcome, costs: &mut Costs) -> anyhow::Result<Report> {
    let name = study_name(folder.study);
    let (world, record) = (folder.world()?, record::read(&folder.record(), &name)?);
    let timeline = Timeline::of_study(name, &record);
    let contributions = Contributions::new(&world, &record, &timeline);
    let averages = averages::check(&world, folder, &contributions, &timeline.saved);
    // A scenario's rounds are those of the first study.
    let mut unmet =
        if folder.study == 0 { expect::unmet(&world.scenario, &timeline, &record) } else { Vec::new() };
    let auroc = Auroc::of(&world, folder, &contributions, &timeline.saved).unwrap_or_else(|error| {
        unmet.push(format!("the task cannot be replayed: {error:#}"));
        None
    });
    unmet.extend(auroc.and_then(|auroc| auroc.violation(&world.scenario.expect)));
    let (convicted, framed) = convictions(&timeline, &record);
    let trainings = Trainings::of(&record);
    let lost = waste::trainings_lost(&trainings, &timeline);
    let (trainings_repeated, trainings_repeated_after_own_restart) = waste::trainings_repeated(&trainings);
    let training = Training::of(&world, &record, &trainings, &timeline.saved);
    let records = Records::of(&world, &record, &timeline.saved);
    let versions = figures::versions(&world, &trainings, &timeline, &training, &records);
    costs.add(&record, &timeline, &Vec::from_iter(versions.iter().map(|version| version.overhead_s)));
    let last_stall_s = figures::last_stall_s(&timeline, outcome.broke_off_us);
    let wall_s = versions.iter().map(|version| version.seconds).sum::<f64>() + last_stall_s;
    Ok(Report {
        coordinator: CoordinatorReport::of(outcome, Tally::BytesBetweenNodes.millions(folder)),
        violations: [timeline.failures.clone(), unmet, averages.violations].concat(),
        not_run: Vec::new(),
        unconfirmed: Vec::new(),
        notes: notes(&world, folder, &timeline),
        by_study: Vec::new(),
        saved_versions: timeline.saved.len() as u64,
        aborted_rounds: timeline.aborted_rounds(),
        measuring_rounds: timeline.measuring_rounds(),
        repeated_rounds: figures::repeats(&timeline, None),
        clipped_versions: timeline.saved.iter().filter(|saved| saved.clipped_sites > 0).count(),
        trainings_repeated,
        trainings_repeated_after_own_restart,
        trainings_lost: lost.len(),
        trainings_lost_by_region: figures::count_by_region(&world, &lost),
        training_kept: training.kept(None),
        training_kept_by_region: training.kept_by_region(None),
        sums_discarded: waste::sums_discarded(&record, &timeline),
        max_rel_l2_error: averages.max_rel_l2_error,
        auroc,
        wall_s,
        stretch: figures::stretch(wall_s, &versions),
        ideal_s: versions.iter().map(|version| version.ideal_s).sum(),
        versions,
        faults: figures::faults(&timeline),
        stepped_aside: timeline.stepped_aside.clone(),
        elections: elections::unexplained(&world.scenario, &timeline, &record),
        site: figures::site(&timeline, outcome.sites, Tally::ProvingMicroseconds.millions(folder)),
        footprints: Vec::new(),
        node_growth: None,
        fault_costs: Default::default(),
        records_counted: records.counted(),
        heaviest_counted: records.heaviest_counted(),
        counted_share_by_region: figures::counted_share_by_region(&world, &timeline),
        sites_never_counted: figures::sites_never_counted(&world, &timeline),
        convicted: convicted.iter().map(ToString::to_string).collect(),
        suspended: figures::suspended(&timeline),
        honest_sites_convicted: framed.len(),
    })
}

/// What the promise checker finds in a run's folder.
pub fn broken_promises(folder: &Path) -> anyhow::Result<Vec<String>> {
    Ok(wardround_checker::check_folder(folder)?)
}

/// The convicted sites, and those of them that had not broken the protocol, which the checker reports.
fn convictions(timeline: &Timeline, record: &[Entry]) -> (Vec<Name>, Vec<Name>) {
    let convicted = timeline.lines.iter().filter_map(|(_, line)| match &line.event {
        Event::Convicted { site, .. } => Some(site.clone()),
        _ => None,
    });
    let spoils_shares =
        |blow: &str| serde_json::from_value(blow.into()).is_ok_and(GarbageKind::spoils_shares);
    let is_honest = |name: &Name| {
        !record.iter().any(|entry| match &entry.fact {
            Fact::Struck { site, blow, .. } => site == name && spoils_shares(blow),
            Fact::Forged(forgery) => forgery.site == *name && forgery.flaw.is_some(),
            _ => false,
        })
    };
    (convicted.clone().collect(), convicted.filter(is_honest).collect())
}

fn notes(world: &World, folder: &RunFolder, timeline: &Timeline) -> Vec<String> {
    let in_memory =
        (!folder.site_states.starts_with(&folder.root)).then(|| "sites kept their state in memory".into());
    let late = timeline
        .faults
        .iter()
        .filter(|outage| folder.study == 0 && outage.fault.moment != Moment::Saved.to_string())
        .filter(|outage| {
            timeline
                .saved
                .iter()
                .any(|saved| saved.round == outage.fault.round && saved.proposed_us + 1000 < outage.from_us)
        });
    let late =
        late.map(|outage| format!("{} came after its round's version was proposed", outage.fault.event));
    let unkept = skips_writes(&world.scenario).then(|| {
        "the sites shared one disk and none was to reboot, so their uploads were not written to it. Each held its \
         model in memory, and masked its upload a second time as it sent it".into()
    });
    let faults = timeline.faults.iter().map(|outage| outage.fault);
    let unused = faults.filter(|it| it.nodes.iter().all(|&node| flip::is_waiting(folder, node, it)));
    let unused =
        unused.map(|it| format!("{}: its target used no such sum again, so no bit mattered", it.event));
    in_memory.into_iter().chain(unused).chain(unkept).chain(late).collect()
}
