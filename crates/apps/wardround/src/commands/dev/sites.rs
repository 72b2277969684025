//! The sites of a trial. Each is a real `wardround site` process, whose log says how its trainer is doing.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::{env, thread};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Map, Value};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use wardround_local::LocalAlliance;
use wardround_protocol::Charter;
use wardround_trainer::Watchdog;

/// One agent for each of a study's sites. Dropping this kills them and their trainers.
pub struct Sites {
    /// The numbers of the study's sites.
    pub numbers: Vec<usize>,
    folder: PathBuf,
    reports: mpsc::Receiver<(usize, Report)>,
    _watchers: JoinSet<()>,
}

/// What became of one site.
pub enum Report {
    /// The trainer has reached its loop for the first time.
    Ready,
    /// The trainer did not start or gave no usable update. The agent goes on.
    Failed(Failure),
    /// The same in a study with noise, where this round goes on with zeros in place of the update.
    SentZeros(u64, Failure),
    /// The study's terms do not let the site send the kind of update that its trainer makes. The text has the remedy.
    Unsendable(String),
    /// The agent has exited, with this failure unless the study has ended.
    Exited(Option<Failure>),
}

pub struct Failure {
    pub message: String,
    /// The trainer's traceback, or else the last lines that it printed.
    pub output: String,
}

impl Sites {
    /// Starts the agents. Their state folders and logs go in `folder`.
    pub fn spawn(
        alliance: &LocalAlliance,
        charter: &Charter,
        trainer: &[String],
        folder: &Path,
        watchdog: &Watchdog,
    ) -> Result<Self> {
        let (study, count) = (&charter.name, alliance.sites.len());
        let numbers =
            Vec::from_iter((0..count).filter(|&site| charter.members.has_site(&alliance.sites[site].name())));
        // Numerical libraries start a thread for each core, which is very slow when many trainers share the cores.
        let threads = (thread::available_parallelism()?.get() / count).max(1);
        let (sender, reports) = mpsc::channel(count);
        let mut watchers = JoinSet::new();
        for &site in &numbers {
            let fill = |word: &String| {
                word.replace("{site}", &site.to_string())
                    .replace("{sites}", &count.to_string())
                    .replace("{study}", study.as_str())
            };
            let mut command = Command::new(env::current_exe()?);
            command
                .args(["site", "--study", study.as_str(), "--kit"])
                .arg(alliance.kit_dir(&alliance.sites[site]));
            command.arg("--state").arg(folder.join(format!("state-{site}")));
            command.arg("--").args(trainer.iter().filter(|_| charter.trainer.is_none()).map(fill));
            command.env("OMP_NUM_THREADS", env::var("OMP_NUM_THREADS").unwrap_or(threads.to_string()));
            // With these, the adapters give each site what the simulators of Flower and FLARE would.
            command.env("WARDROUND_TRIAL_SITES", count.to_string());
            command.env(
                "WARDROUND_TRIAL_WORKSPACE",
                std::path::absolute(folder.join(format!("workspace-{site}")))?,
            );
            let agent =
                Agent::spawn(command, &log_path(folder, site), watchdog).context("cannot start a site")?;
            watchers.spawn(agent.watch(site, sender.clone()));
        }
        Ok(Self { numbers, folder: folder.into(), reports, _watchers: watchers })
    }

    /// The next report, with its site's number. There is none once every agent has exited.
    pub async fn next(&mut self) -> Option<(usize, Report)> {
        self.reports.recv().await
    }

    pub fn log(&self, site: usize) -> PathBuf {
        log_path(&self.folder, site)
    }
}

fn log_path(folder: &Path, site: usize) -> PathBuf {
    folder.join(format!("site-{site}.log"))
}

struct Agent {
    child: Child,
    /// The agent's log and all that its trainer prints, in one pipe so that they stay in order.
    output: BufReader<pipe::Receiver>,
    log: File,
    /// What the trainer has printed since its last failure.
    printed: VecDeque<String>,
    last_error: Option<String>,
}

/// One line of the agent's log.
#[derive(Deserialize)]
struct Entry {
    timestamp: String,
    level: String,
    message: String,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

const LONGEST_LINE_BYTES: u64 = 64 << 10;
const LONGEST_TRACEBACK_LINES: usize = 200;
const LINES_WITHOUT_TRACEBACK: usize = 10;

impl Agent {
    fn spawn(mut command: Command, log: &Path, watchdog: &Watchdog) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // The reports need the agent's `info` lines, so a quieter filter of the user's must not apply.
        let filter = env::var("WARDROUND_LOG").unwrap_or("warn".into());
        let is_verbose = filter.contains("debug") || filter.contains("trace");
        let filter = if is_verbose { &filter } else { "warn,wardround=info" };
        command.envs([
            ("WARDROUND_LOG", filter),
            ("WARDROUND_LOG_FORMAT", "json"),
            ("PYTHONUNBUFFERED", "1"),
        ]);
        command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer);
        Ok(Self {
            log: File::create(log)?,
            output: BufReader::new(pipe::Receiver::from_owned_fd(reader.into())?),
            child: watchdog.spawn(&mut command)?,
            printed: VecDeque::new(),
            last_error: None,
        })
    }

    async fn watch(mut self, site: usize, reports: mpsc::Sender<(usize, Report)>) {
        let mut line = Vec::new();
        while let Ok(1..) = (&mut self.output).take(LONGEST_LINE_BYTES).read_until(b'\n', &mut line).await {
            if let Some(report) = self.read(&String::from_utf8_lossy(&line)) {
                let _ = reports.send((site, report)).await;
            }
            line.clear();
        }
        let trouble = match self.child.wait().await {
            Ok(status) if status.success() => None,
            Ok(status) => Some(self.last_error.take().unwrap_or(format!("its agent stopped ({status})"))),
            Err(error) => Some(error.to_string()),
        };
        let failure = trouble.map(|message| Failure { message, output: String::new() });
        let _ = reports.send((site, Report::Exited(failure))).await;
    }

    /// Copies a line to the log file, and returns what it reports. A progress bar may have left its own line unfinished.
    fn read(&mut self, line: &str) -> Option<Report> {
        let entry = line
            .find("{\"timestamp\"")
            .and_then(|start| Some((&line[..start], serde_json::from_str::<Entry>(&line[start..]).ok()?)));
        let Some((unfinished, Entry { timestamp, level, message, fields })) = entry else {
            self.note_printed(line);
            return None;
        };
        if !unfinished.is_empty() {
            self.note_printed(unfinished);
        }
        let details: String = fields.iter().map(|(name, value)| format!(" {name}={value}")).collect();
        let _ = writeln!(self.log, "{timestamp} {level:>5} {message}{details}");
        if matches!(fields.get("cause").and_then(Value::as_str), Some("FewValues" | "Unencodable")) {
            return Some(Report::Unsendable(message));
        }
        if let Some(cause) = fields.get("cause") {
            let failure = Failure { message, output: self.take_traceback() };
            return Some(
                match fields.get("round").and_then(Value::as_u64).filter(|_| cause == "SentZeros") {
                    Some(round) => Report::SentZeros(round, failure),
                    None => Report::Failed(failure),
                },
            );
        }
        if level == "ERROR" {
            self.last_error = Some(message);
        }
        fields.contains_key("samples").then_some(Report::Ready)
    }

    fn note_printed(&mut self, line: &str) {
        let line = line.trim_end();
        let _ = writeln!(self.log, "{line}");
        if self.printed.len() == LONGEST_TRACEBACK_LINES {
            self.printed.pop_front();
        }
        self.printed.push_back(line.into());
    }

    fn take_traceback(&mut self) -> String {
        let traceback =
            self.printed.iter().position(|line| line.contains("Traceback (most recent call last)"));
        let start = traceback.unwrap_or(self.printed.len().saturating_sub(LINES_WITHOUT_TRACEBACK));
        self.printed.drain(..).skip(start).map(|line| format!("    {line}\n")).collect()
    }
}
