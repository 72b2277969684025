//! Finds lines and entries of the story by pattern, changes them, and asks the checker.

use serde_json::Value;
use wardround_checker::{Run, check};

use crate::story::Story;

/// Doctors the honest story, and requires the checker to name the rule.
#[track_caller]
pub fn breaks(rule: &str, doctor: impl FnOnce(&mut Story)) {
    let broken = broken_by(doctor);
    assert!(broken.contains(&rule), "{rule} is not among {broken:?}");
}

pub fn broken_by(doctor: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    let mut story = Story::honest();
    doctor(&mut story);
    story.broken_with(|_| Some(story.export()))
}

impl Story {
    pub fn export(&self) -> String {
        self.lines().join("\n") + "\n"
    }

    pub fn broken_with(&self, export_of: impl Fn(u64) -> Option<String>) -> Vec<&'static str> {
        let record: String = self.record.iter().map(|entry| format!("{entry}\n")).collect();
        check(&Run::parse(&record, export_of).unwrap()).iter().map(|violation| violation.rule).collect()
    }

    /// The first line that has all of the pattern's fields.
    pub fn line(&mut self, pattern: Value) -> &mut Value {
        self.log.iter_mut().find(|line| fits(line, &pattern)).unwrap()
    }

    pub fn entry(&mut self, pattern: Value) -> &mut Value {
        self.record.iter_mut().find(|entry| fits(entry, &pattern)).unwrap()
    }

    pub fn entries(&mut self, pattern: Value) -> impl Iterator<Item = &mut Value> {
        self.record.iter_mut().filter(move |entry| fits(entry, &pattern))
    }

    pub fn forget(&mut self, pattern: Value) {
        self.record.retain(|entry| !fits(entry, &pattern));
    }

    /// Puts a line above the first that fits, at the same time, and numbers the log afresh.
    pub fn insert_above(&mut self, pattern: Value, mut line: Value) {
        let seq = self.log.iter().position(|line| fits(line, &pattern)).unwrap();
        line["at"] = self.log[seq]["at"].clone();
        self.log.insert(seq, line);
        self.log.iter_mut().enumerate().for_each(|(seq, line)| line["seq"] = seq.into());
    }
}

fn fits(value: &Value, pattern: &Value) -> bool {
    match pattern.as_object() {
        Some(fields) => fields.iter().all(|(key, pattern)| fits(&value[key], pattern)),
        None => value == pattern,
    }
}
