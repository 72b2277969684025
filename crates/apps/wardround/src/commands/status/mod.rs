//! `wardround status`: how far the study has got.

mod teams;
mod upkeep;
mod waiting;

use std::time::Duration;

use anyhow::{Result, bail};
use console::Term;
use serde::Serialize;
use wardround_client::{Client, Error};
use wardround_identity::{Name, Time};
use wardround_model::Metrics;
use wardround_program::output::{self, Output};
use wardround_protocol::privacy::Privacy;
use wardround_protocol::{
    ClusterStatus, Coverage, FailingSite, NodeStatus, PrivacySpent, Stage, Standing, Status,
};

use self::waiting::Waiting;
use crate::commands::{cluster, metrics};
use crate::session::{Session, StudySession, obvious_study};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: StudySession,
    /// Show each change until the study ends, through any outage
    #[arg(long)]
    watch: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    look: Look,
    nodes: Vec<NodeStatus>,
}

/// One look at the cluster.
#[derive(Serialize)]
struct Look {
    /// There is none if every node that runs is waiting.
    #[serde(flatten)]
    status: Option<Status>,
    waits_for_operator: Option<Waiting>,
}

pub async fn run(Args { session, watch }: Args, output: Output) -> Result<()> {
    let StudySession { session, study } = session;
    if watch {
        return output::until_reader_leaves(follow(&session, study, output).await);
    }
    let client = study.iter().fold(session.client()?, Client::about);
    let look = Look::take(&session, &client).await?;
    let Some(status) = &look.status else {
        output.print(&look, look.describe())?;
        bail!("no node can show the study while the cluster waits for an operator");
    };
    if study.is_none() {
        obvious_study(status)?;
    }
    let cluster = cluster_status(&client, status).await;
    let nodes = cluster.map(|cluster| cluster.nodes).unwrap_or_default();
    let row = |node: &NodeStatus| {
        format!("\n{:<8} release {}, {}", format!("node {}", node.id), node.release, cluster::space(node))
    };
    let text = look.describe() + &nodes.iter().map(row).collect::<String>() + &look.last_line();
    output.print(Report { look, nodes }, text)
}

impl Look {
    async fn take(session: &Session, client: &Client) -> Result<Self, Error> {
        let status = client.status().await;
        session.remember(client).map_err(|error| Error::Rejected(format!("{error:#}")))?;
        let waits_for_operator = match &status {
            Ok(Status { leader: None, .. }) | Err(Error::Unavailable(_)) => Waiting::find(client).await,
            Ok(status) => Waiting::find_lost_files(client, status.node).await,
            Err(_) => None,
        };
        match status {
            Err(error) if waits_for_operator.is_none() => Err(error),
            status => Ok(Self { status: status.ok(), waits_for_operator }),
        }
    }

    fn describe(&self) -> String {
        let waiting = self.waits_for_operator.iter();
        let waiting =
            waiting.map(|waiting| format!("waiting  {}", waiting.advice.replace('\n', "\n         ")));
        self.status.iter().map(describe).chain(waiting).collect::<Vec<_>>().join("\n")
    }

    /// The line that follows all others once a study has ended without some of its sites, or else nothing.
    fn last_line(&self) -> String {
        let ended = self.status.as_ref().filter(|status| status.finished);
        let text = ended.and_then(|status| status.coverage.as_ref()?.describe_never_counted());
        text.map(|text| format!("\nmissing  {text}")).unwrap_or_default()
    }
}

/// The nodes' status, from the node that has just answered. The study's status is worth showing without it.
async fn cluster_status(client: &Client, status: &Status) -> Option<ClusterStatus> {
    let node = client.prefer(status.node)?;
    tokio::time::timeout(client.timing().delayed_answer(), node.cluster()).await.ok()?.ok()
}

async fn follow(session: &Session, mut study: Option<Name>, output: Output) -> Result<()> {
    // An outage should show at once, and not leave the last good news standing.
    let mut client = study.iter().fold(session.client()?, Client::about).with_timeout(Duration::ZERO);
    let mut screen = Screen::new(output);
    loop {
        match Look::take(session, &client).await {
            // Scripts expect a status on every line.
            Ok(Look { status: None, waits_for_operator: Some(waiting) }) if output.json => {
                tracing::warn!("{}", waiting.advice);
            }
            Ok(look) => {
                // It keeps to the first study that it sees, even if the next starts between two looks.
                if let (None, Some(status)) = (&study, &look.status) {
                    study = obvious_study(status)?;
                    client = study.iter().fold(client, Client::about);
                }
                screen.show(if output.json {
                    serde_json::to_string(&look)?
                } else {
                    look.describe() + &look.last_line()
                })?;
                if look.status.is_some_and(|status| status.finished) {
                    return Ok(());
                }
            }
            Err(Error::Unavailable(trouble)) if output.json => tracing::warn!("{trouble}"),
            Err(Error::Unavailable(trouble)) => screen.show(trouble)?,
            Err(verdict) => return Err(verdict.into()),
        }
        tokio::time::sleep(client.timing().prompt_answer()).await;
    }
}

/// Shows each new text: in the last one's place for a person at a terminal, and otherwise after it.
struct Screen {
    stdout: Term,
    json: bool,
    shown: String,
}

impl Screen {
    fn new(Output { json }: Output) -> Self {
        Self { stdout: Term::buffered_stdout(), json, shown: String::new() }
    }

    fn show(&mut self, text: String) -> Result<()> {
        if text == self.shown {
            return Ok(());
        }
        if !self.json && self.stdout.is_term() {
            let columns = usize::from(self.stdout.size().1).max(1);
            let rows = self.shown.lines().map(|line| console::measure_text_width(line).div_ceil(columns));
            self.stdout.clear_last_lines(rows.sum())?;
        } else if !self.json && !self.shown.is_empty() {
            self.stdout.write_line("")?;
        }
        self.stdout.write_line(&text)?;
        self.shown = text;
        Ok(self.stdout.flush()?)
    }
}

fn describe(status: &Status) -> String {
    let study = match &status.study {
        Some(name) => format!("{name}, version {} of {}", status.version, status.rounds),
        None => "none yet; start one with `wardround study start`".into(),
    };
    let others = status.studies.iter().filter(|&name| status.study.as_ref() != Some(name));
    let others = Vec::from_iter(others.map(Name::as_str));
    let missing = Vec::from_iter(status.missing_figures.iter().map(ToString::to_string));
    let rows = [
        ("study", Some(study)),
        ("now", status.study.is_some().then(|| activity(status))),
        ("spoiled", status.spoiled.as_ref().map(ToString::to_string)),
        ("aborts", status.aborts.as_ref().filter(|_| !status.finished).map(ToString::to_string)),
        ("lost", status.local_tensors_wait()),
        ("model", quality(status)),
        ("metrics", named_metrics(status)),
        ("by site", own_figures(status)),
        ("missing", (!missing.is_empty()).then(|| missing.join(". "))),
        ("best", status.best.as_ref().map(ToString::to_string)),
        ("privacy", status.privacy.as_ref().map(privacy)),
        ("clipping", status.encoding.describe_clipping()),
        ("blurring", status.encoding.describe_blurring()),
        ("repeats", status.encoding.describe_repeats()),
        ("uploads", status.encoding.describe_uploads()),
        ("sites", Some(sites(status))),
        ("failing", failing_sites(status)),
        ("teams", teams::describe(status)),
        ("mates", teams::describe_notes(status)),
        ("records", status.coverage.as_ref().map(records)),
        ("training", status.coverage.as_ref().and_then(training)),
        (
            "stretch",
            status
                .stretch
                .map(|it| format!("{it:.2} times the slowest sites' training; {}", status.time_spent)),
        ),
        ("charter", status.revision.as_ref().map(ToString::to_string)),
        ("left out", status.coverage.as_ref().and_then(Coverage::warning)),
        ("deleting", upkeep::suspended_rule(status)),
        ("backup", upkeep::backup(status, Time::now())),
        ("revoked", upkeep::revoked_in_kits(status)),
        ("others", (!others.is_empty()).then(|| others.join(", "))),
        ("cluster", Some(cluster(status))),
        ("down", silent_nodes(status)),
    ];
    let rows = rows.into_iter().filter_map(|(label, text)| Some(format!("{label:<8} {}", text?)));
    rows.collect::<Vec<_>>().join("\n")
}

/// What the study is doing now.
pub fn activity(status: &Status) -> String {
    let Status { round, invited, accepted, quorum, .. } = status;
    let debtors = sites_that_are(Standing::Suspect, status) + sites_that_are(Standing::Suspended, status);
    match status.stage {
        _ if let Some(standstill) = standstill(status) => standstill,
        stage
            if stage != Stage::Ended
                && let Some(wait) = &status.site_wait =>
        {
            let limit = humantime::format_duration(std::time::Duration::from_secs(wait.max_wait_s));
            let outlook = match status.sites_online < *quorum {
                true => format!("It stays open for up to {limit}, so that no training is lost"),
                false => "If that takes long, a new round invites other sites".into(),
            };
            format!("round {round}: waiting for {} to come back online. {outlook}", wait.whom())
        }
        stage if stage != Stage::Ended && status.scoring => {
            format!(
                "round {round}: scoring the last version, with {accepted} evaluations from {invited} sites, {quorum} needed"
            )
        }
        Stage::Keys | Stage::Deal => format!("round {round}: {invited} sites are exchanging keys"),
        Stage::Upload => format!("round {round}: {accepted} updates from {invited} sites, {quorum} needed"),
        Stage::Confirm | Stage::Reports | Stage::Unmask => status
            .validation_wait()
            .unwrap_or_else(|| format!("round {round}: unmasking the sum of {accepted} updates")),
        Stage::Ended if debtors > 0 => format!(
            "between rounds; {debtors} site(s) owe an inquest an answer. An online one is awaited once, for one time box \
             or up to 30 s if that is longer, and the study then goes on by itself. `wardround roster list` names them"
        ),
        Stage::Ended => "between rounds".into(),
    }
}

/// Why the study does not go on until somebody acts or a site comes online, if that is so.
pub fn standstill(status: &Status) -> Option<String> {
    let (quorum, suspects) = (status.quorum, sites_that_are(Standing::Suspect, status));
    Some(match status.stage {
        _ if status.finished => match status.target_reached_by {
            Some(version) => format!("finished; version {version} is the one that reached the target"),
            None if status.patience_ran_out => "finished, because its patience ran out".into(),
            None => "finished".into(),
        },
        _ if let Some(wait) = status.target_wait() => format!("paused, because {wait}"),
        _ if status.retry_blocked => match &status.retry_wait {
            Some(wait) => format!("held up. {wait}"),
            None => "held up, since its next step could expose a site; an operator can see why".into(),
        },
        Stage::Ended if let Some(wait) = status.spoiled_wait() => format!("waiting for an operator. {wait}"),
        Stage::Ended if status.paused => {
            let waiver = status.retry_wait.as_ref().map(|wait| format!(". {wait}"));
            format!("paused; go on with `wardround study resume`{}", waiver.unwrap_or_default())
        }
        _ if let Some(wait) = &status.room_wait => format!("paused for lack of room. {wait}"),
        _ if let Some(wait) = status.weights_wait() => format!("waiting. {wait}"),
        _ if let Some(wait) = status.team_wait() => format!("waiting. {wait}"),
        Stage::Ended if suspects > 0 && status.sites_online < quorum + suspects => format!(
            "between rounds; the next needs {quorum} sites online that are no suspects. A suspect is cleared by its \
             answer to the inquest, or by `wardround roster reinstate` if it has lost its state. A study without \
             differential privacy also asks it again after a pause. `wardround roster list` names them"
        ),
        Stage::Ended if status.sites_online < quorum => {
            let whom = status.site_wait.as_ref().map(|wait| format!(", and waits for {}", wait.whom()));
            format!("between rounds; the next needs {quorum} sites online{}", whom.unwrap_or_default())
        }
        Stage::Ended if let Some(wait) = &status.site_wait => {
            format!("between rounds; the next needs whole teams, and waits for {}", wait.whom())
        }
        _ => return None,
    })
}

fn sites_that_are(standing: Standing, status: &Status) -> u32 {
    status.standings.get(&standing).copied().unwrap_or(0)
}

fn privacy(PrivacySpent { terms, most_uploads, epsilon_spent }: &PrivacySpent) -> String {
    let Privacy { unit, epsilon, delta, uploads, .. } = terms;
    let spent = format!("epsilon {epsilon_spent:.2} of {epsilon} spent, for the {unit} at delta {delta:e}");
    if *epsilon_spent > PrivacySpent::after(*terms, *most_uploads).epsilon_spent {
        format!(
            "up to {spent}; the cluster was restored from a backup, so only each site knows what it has left"
        )
    } else if *most_uploads < u64::from(*uploads) {
        format!("{spent}; no site has made more than {most_uploads} of its {uploads} uploads")
    } else {
        format!("{spent}; sites that have made their {uploads} uploads now send only noise")
    }
}

fn sites(status: &Status) -> String {
    let others = status.standings.iter().filter(|(standing, _)| **standing != Standing::Clear);
    let others: String = others.map(|(standing, count)| format!("; {count} {}", standing.word())).collect();
    format!("{} online of {} enrolled{others}", status.sites_online, status.sites_enrolled)
}

fn failing_sites(status: &Status) -> Option<String> {
    FailingSite::describe_all(&status.failing_sites)
        .into_iter()
        .reduce(|all, line| all + "\n         " + &line)
}

fn silent_nodes(status: &Status) -> Option<String> {
    let nodes = Vec::from_iter(status.silent_nodes.iter().map(|id| format!("node {id}"))).join(", ");
    (!nodes.is_empty())
        .then(|| format!("{nodes}: no answer to node {}; see NodeDown in docs/runbook.md", status.node))
}

fn records(coverage: &Coverage) -> String {
    format!("the last version counted {:.1}% of its cohort's records", 100.0 * coverage.records_counted)
}

fn training(coverage: &Coverage) -> Option<String> {
    let percent = 100.0 * coverage.training_kept?;
    Some(format!("{percent:.0}% of what the sites could have trained in their last rounds was kept"))
}

fn quality(status: &Status) -> Option<String> {
    let metrics = status.metrics.as_ref()?;
    let provenance = metrics.provenance.as_ref();
    let scores = [("AUROC", metrics.auroc()), ("AUPRC", metrics.auprc()), ("loss", metrics.loss())];
    let describe = |(label, score)| metrics::describe_score(label, score, provenance);
    let records = format!("{}{}", metrics.records, metrics::margin("records", "", provenance));
    let extent =
        (metrics.sites > 0).then(|| format!("evaluated on {records} records at {} sites", metrics.sites));
    let mut text =
        scores.into_iter().filter_map(describe).chain(extent).reduce(|all, part| all + ", " + &part)?;
    if let Some(provenance) = provenance {
        text = format!("version {}: {text}", provenance.evaluated_version);
    }
    let error = |&(label, score): &(&str, Option<f64>)| {
        let error = score.and(metrics.error(&label.to_lowercase()))?;
        Some(format!("the {label} by at most {:.4}", (error * 1e4).ceil() / 1e4))
    };
    let errors = Vec::from_iter(scores.iter().filter_map(error));
    if !errors.is_empty() {
        let cause = match (metrics.auroc().is_some(), provenance.is_some_and(|it| it.blurred)) {
            (true, true) => "binning the scores and blurring the counts",
            (false, true) => "blurring the counts",
            (_, false) => "binning the scores",
        };
        text += &format!("\n         {cause} moved {}", errors.join(" and "));
    }
    if provenance.is_some_and(|it| it.blurred) {
        text += "\n         the sites blur their counts, and ± is the most that this can have moved a figure";
    }
    Some(text)
}

fn own_figures(status: &Status) -> Option<String> {
    let lines = status
        .metrics
        .as_ref()?
        .by_site
        .iter()
        .map(|(site, own)| format!("{site}:{}", metrics::Figures::from(own.clone())));
    lines.reduce(|all, line| all + "\n         " + &line)
}

fn named_metrics(status: &Status) -> Option<String> {
    let Metrics { named, provenance, .. } = status.metrics.as_ref()?;
    let describe =
        |(name, figure): (&String, &Option<_>)| metrics::describe(name, figure.as_ref(), provenance.as_ref());
    let mut lines = Vec::from_iter(named.iter().map(describe));
    if let Some(provenance) = provenance.as_ref().filter(|_| !named.is_empty()) {
        lines.push(format!(
            "(of version {}, at {} sites)",
            provenance.evaluated_version, provenance.counted_sites
        ));
    }
    (!lines.is_empty()).then(|| lines.join("\n         "))
}

fn cluster(status: &Status) -> String {
    let lead = match status.leader {
        Some(leader) if status.in_touch => format!("node {leader} leads"),
        _ => format!("node {} hears from no majority, so this may be out of date", status.node),
    };
    let sick = status.sick_nodes.iter().map(ToString::to_string);
    let troubles = sick.chain(status.cannot_validate.iter().map(ToString::to_string));
    let troubles = troubles.chain(status.cannot_finish.iter().map(ToString::to_string));
    troubles.fold(lead, |text, trouble| format!("{text}\n         {trouble}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn between_rounds_it_says_that_a_site_owes_an_answer() {
        let status = serde_json::json!({"study": "sepsis", "studies": [], "unfinished": [], "version": 3, "rounds": 9,
            "round": 4, "stage": "ended", "invited": 0, "accepted": 0, "quorum": 3, "finished": false, "paused": false,
            "retry_blocked": false, "silent_nodes": [], "sites_enrolled": 4, "sites_online": 4,
            "standings": {"clear": 3, "suspended": 1}, "node": 1, "in_touch": true, "term": 1, "sick_nodes": []});
        let text = describe(&serde_json::from_value(status).unwrap());
        assert!(text.contains("between rounds; 1 site(s) owe an inquest an answer."), "{text}");
    }
}
