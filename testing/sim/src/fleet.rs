//! What the other machines of a fleet do, and how their faults get into the record. See `testing/sim/README.md`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::path::{Component, Path};
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::io::AsyncReadExt;

use crate::child::exit_on_panic;
use crate::control::Welcome;
use crate::folder::RunFolder;
use crate::record::{self, Fact, Fault, Recorder};
use crate::scenario::FaultAction;
use crate::site;

const CALLS: u32 = 600;
const BETWEEN_CALLS: Duration = Duration::from_millis(500);

/// Plays a share of the sites for the runner at `runner`, until the run ends. They keep their state in `folder`.
pub async fn host_sites(runner: &str, folder: &Path) -> anyhow::Result<()> {
    wardround_net::raise_open_file_limit();
    exit_on_panic();
    let folder = RunFolder::fresh(folder)?;
    let connection = call(runner).await?;
    connection.set_nodelay(true)?;
    let (mut input, mut welcome) = (BufReader::new(connection.try_clone()?), String::new());
    tokio::task::block_in_place(|| input.read_line(&mut welcome))?;
    unpack(serde_json::from_str(&welcome).context("the runner hung up; see its output")?, &folder)?;
    let early_orders = std::io::Cursor::new(input.buffer().to_vec());
    // As a file, the socket stays blocking, which is how a host writes to it.
    let orders = tokio::fs::File::from_std(OwnedFd::from(input.into_inner()).into());
    site::host(folder, early_orders.chain(orders), connection).await
}

/// Adds a fault that has just taken hold to the record of a run that is under way.
pub fn note_fault(
    folder: &Path,
    action: FaultAction,
    nodes: Vec<u64>,
    hours: Option<f64>,
) -> anyhow::Result<()> {
    let (facts, recorder) = open_record(folder)?;
    let fault = facts.iter().filter(|fact| matches!(fact, Fact::Fault(_))).count();
    let attempt = facts.iter().rev().find_map(|fact| match fact {
        Fact::Attempt { round, version, .. } => Some((*round, *version)),
        _ => None,
    });
    let (round, version) = attempt.unwrap_or_default();
    recorder.note(Fact::Fault(Fault { fault, round, version, hours, ..Fault::by_hand(action, nodes) }));
    Ok(())
}

/// Adds to the record that all faults are about to be lifted.
pub fn note_healing(folder: &Path) -> anyhow::Result<()> {
    let (facts, recorder) = open_record(folder)?;
    let healings = facts.iter().filter_map(|fact| match fact {
        Fact::Fault(Fault { fault, .. }) => Some(Fact::Healed { fault: *fault }),
        _ => None,
    });
    healings.filter(|healed| !facts.contains(healed)).for_each(|healed| recorder.note(healed));
    Ok(())
}

async fn call(runner: &str) -> anyhow::Result<TcpStream> {
    for _ in 1..CALLS {
        match TcpStream::connect(runner) {
            Ok(connection) => return Ok(connection),
            Err(_) => tokio::time::sleep(BETWEEN_CALLS).await,
        }
    }
    TcpStream::connect(runner).with_context(|| format!("no runner answers at {runner}; start it there"))
}

fn unpack(Welcome { files }: Welcome, folder: &RunFolder) -> anyhow::Result<()> {
    for (path, text) in files {
        let is_inside = path.components().all(|part| matches!(part, Component::Normal(_)));
        ensure!(is_inside, "the runner sent {}, which is outside the folder", path.display());
        let path = folder.root.join(path);
        path.parent().map(fs::create_dir_all).transpose()?;
        fs::write(path, text)?;
    }
    Ok(())
}

/// With all facts but the requests, of which there are too many to parse while a fault waits to be noted.
fn open_record(folder: &Path) -> anyhow::Result<(Vec<Fact>, Recorder)> {
    let path = RunFolder::at(folder).record();
    let text = fs::read_to_string(&path).with_context(|| format!("no run in {}", folder.display()))?;
    let is_of_a_further_study = |line: &str| line.starts_with(r#"{"study":"simulation-"#);
    let lines = text.lines().filter(|line| !line.contains(r#""party":"#) && !is_of_a_further_study(line));
    let entries = lines.filter_map(|line| serde_json::from_str::<record::Entry>(line).ok());
    Ok((entries.map(|entry| entry.fact).collect(), Recorder::append_to(&path)?))
}
