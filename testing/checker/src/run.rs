//! The evidence of one study in one run: its record, and each node's audit export.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use crate::cluster_config::ClusterConfig;
use crate::faults::Faults;
use crate::hostile::Hostile;
use crate::log::Log;
use crate::record::{Alliance, Entry, Exchange, Fact, Forgery, Reply, Request, Upload};

pub struct Run {
    pub(crate) alliance: Alliance,
    /// In order of time.
    pub(crate) record: Vec<Entry>,
    pub(crate) cluster_config: ClusterConfig,
    pub(crate) faults: Faults,
    pub(crate) hostile: Hostile,
    pub(crate) exports: BTreeMap<u64, String>,
    /// The longest export, or with none the lines seen during the run. Exports that differ or are missing are a
    /// violation of their own.
    pub(crate) log: Log,
}

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("cannot read {path}: {cause}; give the folder of a run that was kept")]
    File { path: PathBuf, cause: io::Error },
    #[error("line {line} of the record cannot be read: {cause}; use the release that made the run")]
    Entry { line: usize, cause: serde_json::Error },
    #[error("the record has no `founded` entry, so the run never began or the record was cut")]
    NotFounded,
}

impl Run {
    /// For a run of one study. A missing export is for [`check`](crate::check) to report.
    pub fn parse(record: &str, export_of: impl Fn(u64) -> Option<String>) -> Result<Self, Unreadable> {
        Self::parse_study(record.lines().zip(1..), None, export_of)
    }

    /// `lines` are those of the record that concern the study, each with its number.
    pub(crate) fn parse_study<'a>(
        lines: impl Iterator<Item = (&'a str, usize)>,
        study: Option<&str>,
        export_of: impl Fn(u64) -> Option<String>,
    ) -> Result<Self, Unreadable> {
        let entries = lines.map(|(text, line)| {
            serde_json::from_str::<Entry>(text).map_err(|cause| Unreadable::Entry { line, cause })
        });
        let mut record = entries.collect::<Result<Vec<_>, _>>()?;
        record.sort_by_key(|entry| entry.at_us);
        let alliance = record.iter().find_map(|entry| match &entry.fact {
            Fact::Founded(alliance) => Some(alliance.clone()),
            _ => None,
        });
        let alliance = alliance.ok_or(Unreadable::NotFounded)?;
        let cluster_config = ClusterConfig::of(&alliance, &record);
        let exports: BTreeMap<_, _> =
            cluster_config.last_nodes().filter_map(|node| Some((node, export_of(node)?))).collect();
        let longest = exports.values().max_by_key(|export| export.len());
        let mut log = longest.map_or_else(|| Log::parse(&lines_seen(&record)), |export| Log::parse(export));
        study.iter().for_each(|study| log.set_other_studies_aside(study));
        let faults = Faults::of(&record);
        let errors_ms = faults.errors_of_the_cluster_ms(alliance.replicas);
        log.lines.iter_mut().for_each(|line| line.allow_for(&errors_ms, &span_us(&record)));
        Ok(Self { alliance, cluster_config, faults, hostile: Hostile::of(&record), record, exports, log })
    }

    /// Each with the time at which its reply came.
    pub(crate) fn exchanges(&self) -> impl Iterator<Item = (u64, &Exchange)> {
        self.record.iter().filter_map(|entry| match &entry.fact {
            Fact::Exchange(exchange) => Some((entry.at_us, &**exchange)),
            _ => None,
        })
    }

    /// Those of [`Self::exchanges`] in which an agent offered or sent its own upload.
    pub(crate) fn honest_uploads(&self) -> impl Iterator<Item = (u64, &Exchange, &Upload)> {
        let uploads = self
            .exchanges()
            .filter_map(|(at_us, exchange)| Some((at_us, exchange, exchange.request.upload()?)));
        uploads.filter(|(at_us, exchange, upload)| {
            !self.hostile.may_have_forged(&exchange.party, upload, *at_us)
        })
    }

    /// The time and sender of each request that could change something, whether or not it arrived.
    pub(crate) fn sent(&self) -> impl Iterator<Item = (u64, &str, &Request)> {
        self.record.iter().filter_map(|entry| match &entry.fact {
            Fact::Sent { party, request } => Some((entry.at_us, party.as_str(), request)),
            _ => None,
        })
    }

    pub(crate) fn forgeries(&self) -> impl Iterator<Item = &Forgery> {
        self.record.iter().filter_map(|entry| match &entry.fact {
            Fact::Forged(forgery) => Some(forgery),
            _ => None,
        })
    }

    pub(crate) fn rebooted(&self, party: &str, span_us: Range<u64>) -> bool {
        let first = self.record.partition_point(|entry| entry.at_us < span_us.start);
        self.record[first..].iter().take_while(|entry| entry.at_us < span_us.end).any(|entry| {
            matches!(&entry.fact, Fact::Struck { site, blow, .. } if site == party && blow.starts_with("reboot"))
        })
    }

    pub(crate) fn colluders(&self) -> usize {
        self.log.charter().map_or(0, |charter| charter.body.colluders)
    }
}

fn lines_seen(record: &[Entry]) -> String {
    let mut seen: Vec<&str> = Vec::new();
    for entry in record {
        if let Fact::Exchange(exchange) = &entry.fact
            && let (Request::Audit { from }, Reply::Lines { lines }) = (&exchange.request, &exchange.reply)
            && let Some(known) = seen.len().checked_sub(*from)
        {
            seen.extend(lines.iter().skip(known).map(String::as_str));
        }
    }
    seen.join("\n")
}

/// From the first entry of a sorted record to its last.
pub(crate) fn span_us(record: &[Entry]) -> Range<u64> {
    record.first().map_or(0, |entry| entry.at_us)..record.last().map_or(0, |entry| entry.at_us)
}
