//! A backup is the state at one entry: its newest version is the last that its part of the audit log saves.

use crate::Run;
use crate::findings::{Findings, require};
use crate::record::Fact;

pub fn check(run: &Run, found: &mut Findings) {
    for entry in &run.record {
        let Fact::BackedUp { audit_lines, newest } = &entry.fact else { continue };
        let last_saved = run.log.saves().take_while(|(line, _)| line.seq < *audit_lines).last();
        let agrees = last_saved.map_or(newest.number == 0, |(_, saved)| {
            (saved.version, &saved.hash) == (newest.number, &newest.hash)
        });
        require!(
            found,
            "backups.one_state",
            agrees && *audit_lines <= run.log.lines.len(),
            "a backup of {audit_lines} audit lines has version {} as its newest, which those lines do not",
            newest.number
        );
    }
}
