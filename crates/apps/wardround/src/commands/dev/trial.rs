//! One study with the user's trainer at every site: starts it, shows its progress, and keeps its last and its best version.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tokio::time::{Instant, interval, sleep, timeout};
use wardround_audit::Logged;
use wardround_client::Client;
use wardround_identity::Name;
use wardround_model::Base;
use wardround_program::output::Output;
use wardround_protocol::{
    AbortReason, AuditQuery, Coverage, Event, NewStudy, Operation, Status, Steering, TeamCause, TeamNote,
    Timing,
};

use super::folder::{make_room_for_results, note_result};
use super::sites::{Failure, Report, Sites};
use crate::commands::metrics::Row;
use crate::commands::model::download;
use crate::commands::status;
use crate::pretrained::Original;

pub struct Trial {
    study: Name,
    quorum: usize,
    has_best_rule: bool,
    client: Client,
    output: Output,
    sites: Sites,
    /// The Hugging Face folder that the first model came from, if any.
    original: Option<Original>,
    /// The sites whose agent runs, and whose trainer has started at least once.
    ready: BTreeSet<usize>,
    /// The sites that have failed at least once.
    failed: BTreeSet<usize>,
    /// The sites whose agent has exited because the study has ended.
    done: BTreeSet<usize>,
    /// The failures that have been printed, without their digits, so that each is printed only once.
    shown: BTreeSet<String>,
    /// Whether a trainer has failed since the last saved version.
    has_trainer_failed: bool,
    /// A site that could not send its kind of update since the last saved version, and why.
    unsendable: Option<(usize, String)>,
    aborts: u32,
    /// How many sites have sent zeros with their noise, by round.
    sent_zeros: BTreeMap<u64, usize>,
    /// How many versions there are, while each of them has only noise.
    versions_of_noise: Option<u32>,
}

/// A real study would go on trying. A trial gives up after this many aborted rounds in a row, if a trainer is failing.
const MOST_ABORTS: u32 = 4;
const MOST_FAILURES_SHOWN: usize = 10;
/// After this long without anything to print, the trial says what it is waiting for.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// Longer than an agent waits for its trainer to exit.
const WIND_UP: Duration = Duration::from_secs(30);

impl Trial {
    pub fn new(
        study: &NewStudy<Base>,
        client: Client,
        sites: Sites,
        original: Option<Original>,
        output: Output,
    ) -> Self {
        let name = study.charter.body.name.clone();
        Self {
            client: client.about(&name),
            study: name,
            quorum: study.settings.quorum as usize,
            has_best_rule: study.charter.body.best.is_some(),
            output,
            sites,
            original,
            ready: BTreeSet::new(),
            failed: BTreeSet::new(),
            done: BTreeSet::new(),
            shown: BTreeSet::new(),
            has_trainer_failed: false,
            unsendable: None,
            aborts: 0,
            sent_zeros: BTreeMap::new(),
            versions_of_noise: Some(0),
        }
    }

    /// Waits until each trainer is ready or has failed. Otherwise the first to load would train the first versions alone.
    pub async fn wait_for_trainers(&mut self) -> Result<()> {
        while let Some(site) = self.first_loading_site() {
            match timeout(LONGEST_SILENCE, self.sites.next()).await {
                Ok(Some((site, report))) => self.note(site, report),
                Ok(None) => break,
                Err(_) => eprintln!(
                    "Waiting for the trainer of site-{site} to reach its loop over wardround.connect(); see {}",
                    self.sites.log(site).display()
                ),
            }
        }
        self.require_quorum()
    }

    /// Follows the running study to its end. Its history and its model go in `folder`, under its name.
    pub async fn finish(mut self, folder: &Path) -> Result<()> {
        let ([model, history, pretrained], [best_model, best_pretrained]) =
            make_room_for_results(folder, &self.study)?;
        let file = File::create(&history).with_context(|| format!("cannot write {}", history.display()))?;
        let last = self.follow(file).await?;
        self.require_training(1)?;
        // The log's last line can come from a node that is ahead of the one that would be asked for the version.
        let Status { coverage, best, .. } = self.final_status().await?;
        let mut text = format!(
            "{}: finished. Version {last} is {}",
            self.study,
            self.keep(last, folder, &model, &pretrained).await?
        );
        if let Some(best) = &best {
            let places = self.keep(best.version, folder, &best_model, &best_pretrained).await?;
            text += &format!("\nThe best is {best}. It is {places}");
        } else if self.has_best_rule {
            text += "\nNo version is the best, because too few sites reported the figure that [best] names.";
        }
        // A script may do more after its loop, such as writing a report.
        let _ = timeout(WIND_UP, self.wait_for_agents()).await;

        if !self.failed.is_empty() {
            text += &format!(
                "\n{} of {} sites failed at least once.",
                self.failed.len(),
                self.sites.numbers.len()
            );
        }
        if let Some(never_counted) = coverage.as_ref().and_then(Coverage::describe_never_counted) {
            text += &format!("\n{never_counted}");
        }
        let mut result = json!({
            "study": self.study,
            "finished": true,
            "version": last,
            "model": model,
            "history": history,
            "never_counted": coverage.map(|coverage| coverage.never_counted).unwrap_or_default(),
        });
        if !self.failed.is_empty() {
            result["failed_sites"] = json!(self.failed);
        }
        if self.original.is_some() {
            result["pretrained"] = json!(pretrained);
        }
        if let Some(best) = best {
            result["best"] = json!(best);
            result["best"]["model"] = json!(best_model);
        }
        self.output.print(result, text)
    }

    /// Writes a version to its file and any Hugging Face folder, and says where it is.
    async fn keep(&self, number: u64, folder: &Path, model: &Path, pretrained: &Path) -> Result<String> {
        let version = self.client.version(Some(number)).await?;
        download(&self.client, version, model, |_| {}).await?;
        note_result(folder, &self.study, model)?;
        let Some(original) = &self.original else { return Ok(format!("in {}", model.display())) };
        original.download(&self.client, version, pretrained, |_| {}).await?;
        note_result(folder, &self.study, pretrained)?;
        Ok(format!("in {}, and for from_pretrained in {}", model.display(), pretrained.display()))
    }

    /// A node that has not heard of the study's end yet could name an earlier version as the best.
    async fn final_status(&self) -> Result<Status> {
        loop {
            let status = self.client.status().await?;
            if status.finished {
                return Ok(status);
            }
            sleep(Timing::default().retry_pause()).await;
        }
    }

    /// Prints each version as the audit log records it, and returns the number of the last, or of the one that
    /// reached the target.
    async fn follow(&mut self, mut history: File) -> Result<u64> {
        let (began, mut looks, mut next_line) =
            (Instant::now(), interval(Timing::default().retry_pause()), 0);
        let (mut last_printed, mut reached_target, mut would_expose) = (began, None, false);
        loop {
            tokio::select! {
                Some((site, report)) = self.sites.next() => {
                    self.note(site, report);
                    continue;
                }
                _ = looks.tick() => {}
            }
            for event in self.new_events(&mut next_line).await? {
                match event {
                    Event::Saved { version, .. } | Event::Scored { version, .. } => {
                        let seconds = began.elapsed().as_millis() as f64 / 1e3;
                        let row =
                            Row::of(&self.study, seconds, &event).expect("it is a saved or scored version");
                        writeln!(history, "{}", serde_json::to_string(&row)?)?;
                        self.output.print(&row, &row)?;
                        if let Event::Saved { zeroed_variances: Some(count), .. } = event {
                            eprintln!(
                                "{}: version {version} has zero for {count} running variance(s) that the sites' mean \
                                 would have made negative",
                                self.study
                            );
                        }
                        if let Event::Saved { round, sites, .. } = &event {
                            let has_only_noise = self.sent_zeros.remove(round).unwrap_or(0) >= sites.len();
                            self.versions_of_noise =
                                self.versions_of_noise.filter(|_| has_only_noise).map(|it| it + 1);
                            self.require_training(MOST_ABORTS)?;
                        }
                        (self.aborts, self.has_trainer_failed, self.unsendable) = (0, false, None);
                        // The first model's scores often differ too little for an AUROC.
                        if version == 2 {
                            for figure in self.client.status().await?.missing_figures {
                                eprintln!("{}: {figure}", self.study);
                            }
                        }
                    }
                    Event::Aborted { round, reason, .. } => {
                        would_expose = matches!(
                            reason,
                            AbortReason::TooFewMoved
                                | AbortReason::SomeIdle
                                | AbortReason::SitesDisagree
                                | AbortReason::OneSiteOutweighs
                        );
                        let reason = json!(reason).as_str().unwrap_or_default().replace('_', " ");
                        let context = if self.has_trainer_failed { " after a trainer failed" } else { "" };
                        eprintln!("{}: round {round} was aborted{context} ({reason})", self.study);
                        self.aborts += 1;
                    }
                    Event::TargetReached { version } => {
                        // A real study waits here for its operator. In a trial all the sites are the user's own.
                        eprintln!("{}: version {version} has reached the target", self.study);
                        reached_target = Some(version);
                        let stop = Operation::Steer { study: self.study.clone(), act: Steering::Stop };
                        self.client.operate(&stop).await?;
                    }
                    Event::PatienceRanOut { version } => {
                        eprintln!(
                            "{}: the patience has run out, so version {version} is the last",
                            self.study
                        )
                    }
                    Event::StudyFinished { version } => return Ok(reached_target.unwrap_or(version)),
                    _ => continue,
                }
                last_printed = Instant::now();
            }
            self.require_quorum()?;
            if let Some((site, why)) = self.unsendable.as_ref().filter(|_| self.aborts > 0) {
                bail!("{} loses rounds as it is set up. site-{site} is {why}", self.study);
            }
            if self.aborts >= MOST_ABORTS && self.has_trainer_failed {
                bail!(
                    "{} rounds in a row were aborted while trainers failed; {}",
                    self.aborts,
                    self.advice()
                );
            }
            if self.aborts > MOST_ABORTS
                && would_expose
                && let Some(aborts) =
                    self.client.status().await?.aborts.filter(|aborts| aborts.rounds > MOST_ABORTS)
            {
                bail!("{aborts}");
            }
            if last_printed.elapsed() > LONGEST_SILENCE {
                let status = self.client.status().await?;
                if let Some(wait) = status.weights_wait().or_else(|| self.lasting_team_wait(&status)) {
                    bail!(
                        "{} cannot go on with the sites that run, and a real study would wait here. {wait}",
                        self.study
                    );
                }
                eprintln!("{}: {}", self.study, status::activity(&status));
                last_printed = Instant::now();
            }
        }
    }

    /// This study's events in the audit log from `next_line` on.
    async fn new_events(&self, next_line: &mut u64) -> Result<Vec<Event>> {
        let mut lines = Vec::new();
        let read = |line: &[u8]| {
            lines.push(Logged::read(line));
            ControlFlow::<()>::Continue(())
        };
        let _ = self.client.each_audit_line(AuditQuery { from: *next_line, unsigned: true }, read).await?;
        *next_line += lines.len() as u64;
        let lines = lines.into_iter().collect::<Result<Vec<_>, _>>()?;
        let ours = lines
            .into_iter()
            .filter_map(Logged::into_line)
            .filter(|line| line.study.as_ref() == Some(&self.study));
        Ok(ours.map(|line| line.event).collect())
    }

    async fn wait_for_agents(&mut self) {
        while !self.ready.is_subset(&self.done)
            && let Some((site, report)) = self.sites.next().await
        {
            self.note(site, report);
        }
    }

    fn note(&mut self, site: usize, report: Report) {
        match report {
            Report::Ready => {
                self.ready.insert(site);
            }
            Report::Failed(failure) => self.show(site, failure),
            Report::SentZeros(round, failure) => {
                *self.sent_zeros.entry(round).or_default() += 1;
                self.show(site, failure);
            }
            Report::Unsendable(message) => {
                self.unsendable = Some((site, message.clone()));
                self.show(site, Failure { message, output: String::new() });
            }
            Report::Exited(None) => {
                self.done.insert(site);
            }
            Report::Exited(Some(failure)) => {
                self.ready.remove(&site);
                self.show(site, failure);
            }
        }
    }

    fn show(&mut self, site: usize, Failure { message, output }: Failure) {
        self.failed.insert(site);
        self.has_trainer_failed = true;
        let kind = format!("{message}{}", output.lines().last().unwrap_or_default());
        if self.shown.len() < MOST_FAILURES_SHOWN && self.shown.insert(kind.replace(char::is_numeric, "")) {
            eprintln!("site-{site}: {message}\n{output}    (from {})", self.sites.log(site).display());
        }
    }

    fn first_loading_site(&self) -> Option<usize> {
        self.sites
            .numbers
            .iter()
            .copied()
            .find(|site| !self.ready.contains(site) && !self.failed.contains(site))
    }

    fn require_quorum(&self) -> Result<()> {
        let (running, sites, quorum) = (self.ready.len(), self.sites.numbers.len(), self.quorum);
        ensure!(
            running >= quorum,
            "{running} of {sites} trainers are running, and the study's quorum is {quorum}; {}",
            self.advice()
        );
        Ok(())
    }

    /// Why the teams cannot make a quorum, if no site that still runs could end that.
    fn lasting_team_wait(&self, status: &Status) -> Option<String> {
        let teams = status.team_status.as_ref()?;
        let has_lost_a_site = self.ready.len() < self.sites.numbers.len();
        let is_lasting = |note: &&TeamNote| match note.cause {
            TeamCause::Offline => has_lost_a_site && status.site_wait.is_some(),
            TeamCause::AwaitedForSums => has_lost_a_site,
            TeamCause::Awaited | TeamCause::Idle => false,
            _ => note.holds_study,
        };
        Some(format!("{} {}", teams.notes.iter().find(is_lasting)?, self.advice()))
    }

    /// With noise, a trainer that fails aborts no round. This gives up once so many versions have had nothing else.
    fn require_training(&self, most_versions: u32) -> Result<()> {
        match self.versions_of_noise.filter(|&versions| versions >= most_versions) {
            Some(versions) => {
                bail!(
                    "every trainer failed in each of the first {versions} round(s), so the model is only noise; {}",
                    self.advice()
                )
            }
            None => Ok(()),
        }
    }

    fn advice(&self) -> String {
        let log = self.sites.log(self.failed.first().copied().unwrap_or_default());
        format!("see {}. To debug the trainer, run it by itself beside study.toml", log.display())
    }
}
