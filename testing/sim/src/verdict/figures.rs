//! The report's figures. `testing/sim/README.md` defines each.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Name;
use wardround_protocol::Event;

use super::records::Records;
use super::report::{FaultReport, SiteReport, VersionReport};
use super::timeline::{Outage, Saved, Timeline, proposed_us};
use super::training::Training;
use super::trainings::{self, Fate, Trainings};
use super::waste;
use crate::record::{Exchange, Reply, Request};
use crate::usage::Usage;
use crate::world::{World, site_index, site_name};

/// The length of a body, by its round or version and its site.
type Bodies<'a> = BTreeMap<(u64, &'a Name), u64>;

pub fn versions(
    world: &World,
    trainings: &Trainings,
    timeline: &Timeline,
    training: &Training,
    records: &Records,
) -> Vec<VersionReport> {
    let lost = waste::trainings_lost(trainings, timeline);
    let trained_s = trainings.seconds();
    let training_s = |saved: &Saved| {
        saved.sites.iter().filter_map(|site| trained_s.get(&(saved.round, site)).copied()).fold(0.0, f64::max)
    };
    let repeated = Vec::from_iter(trainings.iter().filter(|it| it.fate != Fate::Kept));
    let (up, down) = longest_bodies(timeline);
    let bits = |bodies: &Bodies, number: u64, saved: &Saved| {
        let bytes =
            Vec::from_iter(saved.sites.iter().filter_map(|site| bodies.get(&(number, site)).copied()));
        8.0 * bytes.iter().sum::<u64>() as f64 / (bytes.len().max(1) * world.scenario.parameters()) as f64
    };
    let previous_us = [0].into_iter().chain(timeline.saved.iter().map(|saved| saved.seen_us));
    let report = |(saved, previous_us): (&Saved, u64)| VersionReport {
        version: saved.version,
        seconds: timeline.charged_s(previous_us, saved.seen_us),
        training_s: training_s(saved),
        overhead_s: timeline.charged_s(previous_us, saved.seen_us) - training_s(saved),
        ideal_s: timeline.ideal_s.get(&saved.round).copied().unwrap_or(0.0),
        close_to_saved_s: timeline
            .charged_s(close_us(world, timeline, saved).unwrap_or(saved.seen_us), saved.seen_us),
        counted: saved.sites.len(),
        training_kept: training.kept(Some(saved.round)),
        training_kept_by_region: training.kept_by_region(Some(saved.round)),
        trainings_repeated: repeated.iter().filter(|it| it.base_version + 1 == saved.version).count(),
        trainings_lost: lost.iter().filter(|lost| lost.base_version + 1 == saved.version).count(),
        records_counted: records.counted_in(saved.version),
        repeated_rounds: repeats(timeline, Some(saved.version)).values().sum(),
        bits_up: bits(&up, saved.round, saved),
        bits_down: bits(&down, saved.version - 1, saved),
    };
    timeline.saved.iter().zip(previous_us).map(report).collect()
}

/// How many rounds were repeated for each cause: in the attempts at one version, or in all.
pub fn repeats(timeline: &Timeline, version: Option<u64>) -> BTreeMap<String, usize> {
    let (mut counts, mut making) = (BTreeMap::new(), 0);
    for (_, line) in &timeline.lines {
        match &line.event {
            Event::Invited { base_version, .. } => making = base_version + 1,
            Event::Recalibrated { cause, .. } if version.is_none_or(|version| version == making) => {
                let cause = serde_json::json!(cause);
                *counts.entry(cause.as_str().unwrap_or_default().into()).or_default() += 1;
            }
            _ => {}
        }
    }
    counts
}

pub fn suspended(timeline: &Timeline) -> Vec<String> {
    let sites = timeline.lines.iter().filter_map(|(_, line)| match &line.event {
        Event::Suspended { site, .. } => Some(site.to_string()),
        _ => None,
    });
    Vec::from_iter(BTreeSet::from_iter(sites))
}

/// The wall time over the time that each version's slowest counted site trained, if any did.
pub fn stretch<'a>(wall_s: f64, versions: impl IntoIterator<Item = &'a VersionReport>) -> Option<f64> {
    let training_s: f64 = versions.into_iter().map(|version| version.training_s).sum();
    (training_s > 0.0).then(|| wall_s / training_s)
}

/// The time from the last saved version until the study broke off, if it did.
pub fn last_stall_s(timeline: &Timeline, broke_off_us: Option<u64>) -> f64 {
    let last_saved_us = timeline.saved.last().map_or(0, |saved| saved.seen_us);
    let stall_s = |until_us| timeline.charged_s(last_saved_us, until_us);
    broke_off_us.filter(|_| timeline.has_started()).map_or(0.0, stall_s)
}

pub fn count_by_region(world: &World, trainings: &[&trainings::Training]) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for region in trainings.iter().filter_map(|training| world.region(site_index(training.site)?)) {
        *counts.entry(region.name.clone()).or_default() += 1;
    }
    counts
}

pub fn faults(timeline: &Timeline) -> Vec<FaultReport> {
    let resent_us = resent_us(timeline);
    let report = |outage: &Outage| {
        let later =
            timeline.faults.iter().map(|other| other.from_us).filter(|from_us| *from_us > outage.from_us);
        let until_next = outage.from_us..later.min().unwrap_or(u64::MAX);
        FaultReport {
            round: outage.fault.version,
            action: outage.fault.action,
            at: outage.fault.moment.clone(),
            nodes: outage.fault.nodes.clone(),
            stalled_s: progress_us(timeline, outage.from_us)
                .map_or(0.0, |us| timeline.charged_s(outage.from_us, us)),
            accepted_uploads_resent: resent_us.iter().filter(|us| until_next.contains(us)).count(),
        }
    };
    timeline.faults.iter().map(report).collect()
}

/// CPU time is for each invitation. Bytes are for each time that a site was counted, and so leave out stragglers'.
/// What a site fetches while it sits a round out is charged to the next.
pub fn site(timeline: &Timeline, used: Usage, proving_s: Option<f64>) -> SiteReport {
    let mut traffic = BTreeMap::<(u64, &Name), (u64, u64)>::new();
    let began: Vec<_> = invitations(timeline).collect();
    for (at_us, exchange) in &timeline.exchanges {
        let Some(last) = began.partition_point(|(began_us, ..)| began_us <= at_us).checked_sub(1) else {
            continue;
        };
        let (_, round, invited) = began[last];
        let is_ahead =
            matches!(exchange.request, Request::Model { .. }) && !invited.contains(&exchange.party);
        let (up, down) = traffic.entry((round + u64::from(is_ahead), &exchange.party)).or_default();
        (*up, *down) = (*up + exchange.up_bytes, *down + exchange.down_bytes);
    }
    let counted = timeline.saved.iter().flat_map(|saved| saved.sites.iter().map(|site| (saved.round, site)));
    let counted: Vec<_> = counted.filter_map(|key| traffic.get(&key)).collect();
    let mean_mb = |bytes: u64| bytes as f64 / 1e6 / counted.len().max(1) as f64;
    let invited: usize = began.iter().map(|(.., sites)| sites.len()).sum();
    SiteReport {
        cpu_s_per_round: used.cpu_s / invited.max(1) as f64,
        prove_cpu_s_per_round: proving_s.map(|seconds| seconds / invited.max(1) as f64),
        peak_rss_mb: used.peak_rss_mb,
        up_mb_per_round: mean_mb(counted.iter().map(|(up, _)| up).sum()),
        down_mb_per_round: mean_mb(counted.iter().map(|(_, down)| down).sum()),
    }
}

/// Of each region's invitations to rounds that were saved, the share that was counted.
pub fn counted_share_by_region(world: &World, timeline: &Timeline) -> BTreeMap<String, f64> {
    let mut tallies = BTreeMap::<String, (f64, f64)>::new();
    for (_, round, invited) in invitations(timeline) {
        let Some(saved) = timeline.saved.iter().find(|saved| saved.round == round) else { continue };
        for site in invited {
            if let Some(region) = site_index(site).and_then(|site| world.region(site)) {
                let (counted, all) = tallies.entry(region.name.clone()).or_default();
                (*counted, *all) = (*counted + f64::from(saved.sites.contains(site)), *all + 1.0);
            }
        }
    }
    tallies.into_iter().map(|(region, (counted, all))| (region, counted / all)).collect()
}

pub fn sites_never_counted(world: &World, timeline: &Timeline) -> usize {
    let counted: BTreeSet<_> = timeline.saved.iter().flat_map(|saved| &saved.sites).collect();
    (0..world.scenario.study.enrolled).filter(|site| !counted.contains(&site_name(*site))).count()
}

fn invitations<'a>(timeline: &'a Timeline) -> impl Iterator<Item = (u64, u64, &'a [Name])> {
    timeline.lines.iter().filter_map(|(_, line)| match &line.event {
        Event::Invited { round, sites, .. } => Some((proposed_us(line), *round, &sites[..])),
        _ => None,
    })
}

/// The requests that carried bytes of an upload, with their rounds.
fn uploads<'a>(timeline: &'a Timeline) -> impl Iterator<Item = (u64, &'a Exchange)> {
    timeline.exchanges.iter().filter_map(|(_, exchange)| match &exchange.request {
        Request::Upload { upload, .. } if exchange.up_bytes > 0 => Some((upload.round, *exchange)),
        _ => None,
    })
}

/// Uploads by round, and downloads by version. Bytes that were sent twice count once.
fn longest_bodies<'a>(timeline: &Timeline<'a>) -> (Bodies<'a>, Bodies<'a>) {
    let (mut up, mut down) = (Bodies::new(), Bodies::new());
    for &(_, exchange) in &timeline.exchanges {
        let (bodies, number, end) = match &exchange.request {
            Request::Upload { upload, offset } => (&mut up, upload.round, offset + exchange.up_bytes),
            Request::Model { version, offset } => (&mut down, *version, offset + exchange.down_bytes),
            _ => continue,
        };
        let longest = bodies.entry((number, &exchange.party)).or_default();
        *longest = end.max(*longest);
    }
    (up, down)
}

/// When the last counted upload's last byte was out. A socket takes bytes faster than a thin link sends them.
fn close_us(world: &World, timeline: &Timeline, saved: &Saved) -> Option<u64> {
    let counted = uploads(timeline)
        .filter(|(round, upload)| *round == saved.round && saved.sites.contains(&upload.party));
    let last_byte_us = |(_, upload): (u64, &Exchange)| {
        let sending_s = world.upload_s(site_index(&upload.party)?, upload.up_bytes);
        Some(upload.last_byte_us?.max(upload.sent_us + (sending_s * 1e6) as u64))
    };
    counted.filter_map(last_byte_us).filter(|us| *us <= saved.seen_us).max()
}

/// When a client first knew of a step that was taken after the fault.
fn progress_us(timeline: &Timeline, fault_us: u64) -> Option<u64> {
    use Event::{Accepted, CohortFormed, Invited, Opened, Saved, Sealed};
    let is_a_step = |event: &Event| {
        matches!(
            event,
            Invited { .. }
                | CohortFormed { .. }
                | Accepted { .. }
                | Sealed { .. }
                | Opened { .. }
                | Saved { .. }
        )
    };
    let mut steps = timeline.lines.iter().filter(|(_, line)| is_a_step(&line.event));
    let (seen_us, line) = steps.find(|(_, line)| proposed_us(line) > fault_us)?;
    let CohortFormed { round, .. } = line.event else { return Some(*seen_us) };
    // Deals have no audit lines, but one that is acknowledged before its cohort forms has gone into the log.
    let deals = timeline
        .exchanges
        .iter()
        .filter(|(_, deal)| matches!(deal.request, Request::Deal { round: of, .. } if of == round));
    let under_way: BTreeSet<_> =
        deals.clone().filter(|(_, deal)| deal.sent_us <= fault_us).map(|(_, deal)| &deal.party).collect();
    let mut logged = deals.filter(|(_, deal)| deal.reply == Reply::Done && !under_way.contains(&deal.party));
    Some(
        logged.next().map(|(at_us, _)| *at_us).filter(|at_us| *at_us < proposed_us(line)).unwrap_or(*seen_us),
    )
}

/// When sites began to send bytes again although their upload was known to be accepted. Once for each upload.
fn resent_us(timeline: &Timeline) -> Vec<u64> {
    let mut accepted_us = BTreeMap::new();
    for (seen_us, line) in &timeline.lines {
        if let Event::Accepted { round, site, .. } = &line.event {
            accepted_us.entry((*round, site)).or_insert(*seen_us);
        }
    }
    let resent = uploads(timeline).filter_map(|(round, upload)| {
        let key = (round, &upload.party);
        (*accepted_us.get(&key)? < upload.sent_us).then_some((key, upload.sent_us))
    });
    resent.collect::<BTreeMap<_, _>>().into_values().collect()
}
