//! Plays scenarios with the simulator's own program.

#![allow(dead_code, reason = "each suite uses a part")]

use std::fs;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::Mutex;

use serde_json::Value;

pub const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

pub fn pass(scenario: &str) -> Value {
    let (output, report) = play(&Path::new(SCENARIOS).join(scenario), &[]);
    assert!(output.status.success(), "{report:#}\n{}", String::from_utf8_lossy(&output.stderr));
    report
}

pub fn pass_with_audit(scenario: &str) -> (Value, Vec<Value>) {
    pass_and_read(scenario, "audit/node-3.jsonl")
}

/// With the lines of a file in the run's folder.
pub fn pass_and_read(scenario: &str, file: &str) -> (Value, Vec<Value>) {
    let run = tempfile::tempdir().unwrap();
    let (output, report) = play(&Path::new(SCENARIOS).join(scenario), &["--keep".as_ref(), run.path()]);
    assert!(output.status.success(), "{report:#}\n{}", String::from_utf8_lossy(&output.stderr));
    let text = fs::read_to_string(run.path().join(file)).unwrap();
    (report, text.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

/// The same for a scenario that is not in a file.
pub fn pass_text_and_read(scenario: &str, file: &str) -> (Value, Vec<Value>) {
    let path = tempfile::NamedTempFile::new().unwrap();
    fs::write(&path, scenario).unwrap();
    pass_and_read(path.path().to_str().unwrap(), file)
}

/// The aborted rounds. It also checks that a round sent only samples at most at first, and after each new bound.
pub fn rounds_lost(report: &Value) -> u64 {
    let repeats = |cause: &str| report["repeated_rounds"][cause].as_u64().unwrap_or(0);
    let new_bounds: u64 =
        ["no_median", "updates_grew", "bounds_fixed", "no_bound", "outlier"].map(repeats).iter().sum();
    assert!(
        report["measuring_rounds"].as_u64().unwrap() <= 1 + new_bounds,
        "the levels were measured again: {report:#}"
    );
    report["aborted_rounds"].as_u64().unwrap()
}

/// One at a time, since each is dozens of processes.
pub fn play(scenario: &Path, options: &[&Path]) -> (Output, Value) {
    play_with(scenario, options, &[])
}

/// The nodes and the sites inherit these `variables`.
pub fn play_with(scenario: &Path, options: &[&Path], variables: &[(&str, &str)]) -> (Output, Value) {
    static TURN: Mutex<()> = Mutex::new(());
    let (_turn, report) = (TURN.lock(), tempfile::NamedTempFile::new().unwrap());
    let mut command = Command::new(env!("CARGO_BIN_EXE_wardround-sim"));
    command.envs(variables.iter().copied());
    let output =
        command.arg("sim").arg(scenario).args(options).arg("--report").arg(report.path()).output().unwrap();
    (output, serde_json::from_slice(&fs::read(report.path()).unwrap()).unwrap_or_default())
}
