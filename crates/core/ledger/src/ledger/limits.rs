//! The limits that a command must keep to before it may be proposed.
//!
//! A committed entry cannot be skipped. If applying it fails, it stops every node, and again at each restart. These
//! limits depend on the command alone, so they still hold however the ledger changes before the entry is applied.

use std::collections::BTreeSet;
use std::io::{self, Write};

use wardround_identity::{NodeAddress, codec};
use wardround_protocol::release::formats;
use wardround_protocol::{Line, NodeChange, Operation, Packed, Steering};

use crate::study::small::MAX_LOGGED_SUM_BYTES;
use crate::{Batch, Command, Decision, Entry, Rejection};

/// Every node and site stores each address. This is four times the longest host name.
const MAX_URL_BYTES: usize = 1024;
/// An audit line copies parts of its command, and adds far less than this: its number, time, study, salt and some hashes.
const LINE_FRAME_BYTES: usize = 64 << 10;

impl Entry {
    /// Rejects an entry that could stop the nodes which apply it.
    pub fn check_limits(&self) -> Result<(), Rejection> {
        check_format(self.format.0).map_err(Rejection::BeyondLimits)?;
        // The line also holds the signature, in hexadecimal.
        let authorship_bytes =
            self.authorship.as_ref().map_or(0, |authorship| 2 * codec::encode(authorship).len());
        self.command.check_limits_beside(authorship_bytes)
    }
}

impl Command {
    pub(crate) fn check_limits_beside(&self, authorship_bytes: usize) -> Result<(), Rejection> {
        let room = (Line::MAX_BYTES - LINE_FRAME_BYTES).saturating_sub(authorship_bytes);
        self.check_values().and_then(|()| self.check_length(room)).map_err(Rejection::BeyondLimits)
    }

    fn check_values(&self) -> Result<(), String> {
        match self {
            Self::Found { format, .. } => check_format(*format),
            Self::StartStudy { settings, .. } => settings.check_ranges().map_err(|error| error.to_string()),
            Self::Operate { operation, .. } => check_operation(operation),
            Self::Batch(Batch { sum: Some(sum), .. }) if sum.len() as u64 > MAX_LOGGED_SUM_BYTES => {
                Err("the sum is too long for the log; store it beside the log".into())
            }
            Self::Batch(batch) => check_relayed(batch),
            _ => Ok(()),
        }
    }

    /// Audit lines are JSON, which can be many times longer than the command's own encoding.
    fn check_length(&self, room: usize) -> Result<(), String> {
        // These can be long or are frequent, but each of their lines holds only one site's name and what it signed.
        if matches!(self, Self::Site { .. } | Self::Batch(_) | Self::Stored { .. }) {
            return Ok(());
        }
        let written = match self {
            // A forecast grows with the model, and an inquiry with the cohort. Neither is in any line.
            Self::Decide {
                decision: Decision::OpenSum { .. } | Decision::Repeat { .. } | Decision::Investigate(_),
                ..
            } => Ok(()),
            // Each dealer's evidence has a line of its own.
            Self::Decide { decision: Decision::BlameDealers(evidence), .. } => {
                evidence.iter().try_for_each(|wrong| serde_json::to_writer(Room(room), &Packed::from(wrong)))
            }
            Self::Decide { decision: Decision::Save(new), .. } => {
                serde_json::to_writer(Room(room), &new.metrics)
            }
            _ => serde_json::to_writer(Room(room), self),
        };
        match written {
            // Any other error means that a part has no JSON, and such a part is in no line.
            Err(error) if error.is_io() => {
                Err("the request is too long for the audit log; split it up".into())
            }
            _ => Ok(()),
        }
    }
}

/// Each relayed site must be another of the batch's, so the ledger keeps no more of them than it accepts.
fn check_relayed(batch: &Batch) -> Result<(), String> {
    let mut sites = BTreeSet::from_iter(batch.uploads.iter().map(|upload| upload.site()));
    let fits =
        batch.relayed.iter().all(|sum| !sum.sites.is_empty() && sum.sites.iter().all(|it| sites.remove(it)));
    fits.then_some(()).ok_or_else(|| "an aggregator's sum names a site that its batch lacks".into())
}

fn check_operation(operation: &Operation) -> Result<(), String> {
    match operation {
        Operation::MoveNode { node: id, url }
        | Operation::ChangeNodes(NodeChange { add: Some(NodeAddress { id, url, .. }), .. })
            if url.len() > MAX_URL_BYTES || url.contains(char::is_control) =>
        {
            Err(format!(
                "the url of node {id} has over {MAX_URL_BYTES} bytes or a control character; give https://HOST:PORT"
            ))
        }
        Operation::Steer { act: Steering::Retain(rule), .. } => rule.body.check(),
        Operation::Steer { act: Steering::Revise(charter), .. } => {
            let mut revision = charter.body.revision.iter();
            revision.try_for_each(|it| it.settings.check_ranges()).map_err(|error| error.to_string())
        }
        Operation::Steer { act: Steering::Amend(settings), .. } => {
            settings.check_ranges().map_err(|error| error.to_string())
        }
        _ => Ok(()),
    }
}

fn check_format(format: u32) -> Result<(), String> {
    let newest = formats().newest;
    if format == newest {
        Ok(())
    } else {
        Err(format!("this release writes only format {newest}, and not {format}"))
    }
}

/// Discards what is written, and fails once that is more than this many bytes.
struct Room(usize);

impl Write for Room {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 = self.0.checked_sub(bytes.len()).ok_or(io::ErrorKind::FileTooLarge)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
