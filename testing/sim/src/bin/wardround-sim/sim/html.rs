//! The report as one page, which needs no script and no other file.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use wardround_sim::{Auroc, FaultReport, Report, VersionReport};

use super::chart::{Bar, chart};

pub fn page(name: &str, scenario: &str, report: &Report) -> String {
    let (class, verdict) = if report.passed() { ("passed", "passed") } else { ("failed", "did not pass") };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "wardround sim: " (name) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { "Scenario " (name) ": " span class=(class) { (verdict) } }
                (list("Violations", &report.violations))
                (list("Not run", &report.not_run))
                (figures(&outcome(report)))
                (durations(report))
                (stalls(report))
                (counted(report))
                (regions(report))
                h2 { "Costs" }
                p.caption { "Memory and scratch are the highest peaks. Transfers are for one round." }
                (figures(&costs(report)))
                (list("Convicted", &report.convicted))
                (list("Notes", &report.notes))
                details { summary { "The scenario" } pre { (scenario) } }
            }
        }
    };
    page.into_string()
}

fn outcome(report: &Report) -> Vec<(&'static str, String)> {
    let mut figures = vec![
        ("Versions saved", report.saved_versions.to_string()),
        ("Rounds aborted", report.aborted_rounds.to_string()),
        ("Time taken (ideal)", format!("{:.1} s ({:.1} s)", report.wall_s, report.ideal_s)),
        ("Largest relative error", format!("{:.1e}", report.max_rel_l2_error)),
        ("Sites never counted", report.sites_never_counted.to_string()),
    ];
    figures.push(("Trainings lost", report.trainings_lost.to_string()));
    figures.extend(report.training_kept.map(|kept| ("Training kept", format!("{:.0}%", 100.0 * kept))));
    if let Some(Auroc { first, saved, plain_replay }) = report.auroc {
        figures.push(("AUROC, first to last", format!("{first:.3} to {saved:.3}")));
        figures.push(("AUROC without masks", format!("{plain_replay:.3}")));
    }
    figures
}

fn costs(Report { coordinator, site, .. }: &Report) -> [(&'static str, String); 9] {
    [
        ("Nodes' CPU", format!("{:.1} s", coordinator.cpu_s)),
        ("Of that, unmasking", format!("{:.2} s", coordinator.unmask_cpu_s)),
        ("A node's memory", format!("{:.0} MB", coordinator.peak_rss_mb)),
        ("A node's scratch", format!("{:.0} MB", coordinator.peak_scratch_mb)),
        ("Nodes' disk writes", format!("{:.0} MB", coordinator.disk_written_mb)),
        ("A site's CPU a round", format!("{:.3} s", site.cpu_s_per_round)),
        ("A site's memory", format!("{:.0} MB", site.peak_rss_mb)),
        ("A site's upload", format!("{:.2} MB", site.up_mb_per_round)),
        ("A site's download", format!("{:.2} MB", site.down_mb_per_round)),
    ]
}

fn durations(report: &Report) -> Markup {
    let bar = |&VersionReport { version, seconds, ideal_s, close_to_saved_s, .. }| {
        let detail = format!(
            "Version {version}: {seconds:.2} s, of which {close_to_saved_s:.2} s after the last upload; ideal {ideal_s:.2} s"
        );
        let highlighted = report.faults.iter().any(|fault| fault.round == version);
        Bar { reference: Some(ideal_s), highlighted, ..Bar::new(version, seconds, detail) }
    };
    let caption =
        "The line is when a quorum could have uploaded at best. Orange versions met a coordinator fault.";
    chart("Seconds for each version", caption, &report.versions.iter().map(bar).collect::<Vec<_>>())
}

fn stalls(report: &Report) -> Markup {
    let bar = |FaultReport { round, action, at, nodes, stalled_s, accepted_uploads_resent }: &FaultReport| {
        let detail = format!(
            "{action:?} of nodes {nodes:?} at {at}: {stalled_s:.2} s; {accepted_uploads_resent} accepted uploads sent again"
        );
        Bar { highlighted: true, ..Bar::new(format!("{round}: {action:?}"), *stalled_s, detail) }
    };
    let caption = "From the fault until a round's next step, by version and kind of fault.";
    chart("Seconds stalled by each fault", caption, &report.faults.iter().map(bar).collect::<Vec<_>>())
}

fn counted(report: &Report) -> Markup {
    let bar = |&VersionReport { version, counted, .. }| {
        Bar::new(version, counted as f64, format!("Version {version}: {counted} sites"))
    };
    chart("Sites counted", "In each version.", &report.versions.iter().map(bar).collect::<Vec<_>>())
}

fn regions(report: &Report) -> Markup {
    let bar = |(region, share): (&String, &f64)| {
        Bar::new(region, 100.0 * share, format!("{region}: {:.1}%", 100.0 * share))
    };
    let bars: Vec<_> = report.counted_share_by_region.iter().map(bar).collect();
    chart("Who is heard", "Percent of each region's invitations that were counted.", &bars)
}

fn figures(figures: &[(&str, String)]) -> Markup {
    html! { dl { @for (name, value) in figures { div { dt { (name) } dd { (value) } } } } }
}

fn list(title: &str, items: &[String]) -> Markup {
    html! {
        @if !items.is_empty() {
            h2 { (title) }
            ul { @for item in items { li { (item) } } }
        }
    }
}
