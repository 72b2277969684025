//! Writes the audit log out, as a node has it.

use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde::Deserialize;
use serde_json::Value;
use wardround_identity::Name;
use wardround_program::output;

use super::each_line;
use crate::session::Session;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: Session,
    /// Take the lines as they stand. Otherwise the export ends on a checkpoint
    #[arg(long)]
    unsigned: bool,
    #[command(flatten)]
    filter: Filter,
}

pub async fn run(Args { session, unsigned, filter }: Args) -> Result<()> {
    let mut out = BufWriter::new(io::stdout());
    // A bar would be drawn over the lines.
    let bar = if io::stdout().is_terminal() {
        ProgressBar::hidden()
    } else {
        output::progress("audit log".into(), None)
    };
    let mut print = |line: &[u8]| {
        bar.inc(line.len() as u64);
        if filter.keeps(line)? { Ok(out.write_all(line)?) } else { Ok(()) }
    };
    let outcome = each_line(&session.client()?, unsigned, &mut print).await.and_then(|()| Ok(out.flush()?));
    output::until_reader_leaves(outcome)
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Filters (a filtered export cannot be verified)")]
struct Filter {
    /// Only lines that name this site, alone or in a list
    #[arg(long, value_name = "NAME")]
    site: Option<Name>,
    /// Only lines about this round
    #[arg(long, value_name = "N")]
    round: Option<u64>,
    /// Only refusals and aborts with this reason, such as `late`
    #[arg(long)]
    reason: Option<String>,
    /// Only lines of this kind, such as `saved`
    #[arg(long)]
    kind: Option<String>,
}

/// The fields that filters look at, in a line of any kind.
#[derive(Deserialize)]
struct Fields {
    kind: Option<String>,
    round: Option<u64>,
    reason: Option<String>,
}

impl Filter {
    fn keeps(&self, line: &[u8]) -> Result<bool> {
        if *self == Self::default() {
            return Ok(true);
        }
        let damaged = "the node sent a damaged line; try another --replica";
        let whole: Value = serde_json::from_slice(line).context(damaged)?;
        let line = Fields::deserialize(&whole).context(damaged)?;
        Ok(self.site.as_ref().is_none_or(|site| names(&whole, site.as_str()))
            && (self.round.is_none() || self.round == line.round)
            && (self.reason.is_none() || self.reason == line.reason)
            && (self.kind.is_none() || self.kind == line.kind))
    }
}

/// Whether a line names the site at any depth, as a waiver, a charter or a table of weights may.
fn names(value: &Value, site: &str) -> bool {
    let is_about_sites = |key: &str| key.ends_with("site") || key.ends_with("sites") || key == "weights";
    let lists = |value: &Value| {
        value == site
            || value.get(site).is_some()
            || value.as_array().is_some_and(|all| all.iter().any(|it| it == site))
    };
    match value {
        Value::Object(fields) => {
            fields.iter().any(|(key, value)| (is_about_sites(key) && lists(value)) || names(value, site))
        }
        Value::Array(items) => items.iter().any(|item| names(item, site)),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_found_in_a_waiver_a_charter_and_a_table_of_weights() {
        let lines = [
            r#"{"kind":"retry_allowed","waiver":{"body":{"sites":["a"]}}}"#,
            r#"{"kind":"study_started","charter":{"body":{"members":{"sites":["a","b"]}}}}"#,
            r#"{"kind":"cap_lowered","weights":{"a":7}}"#,
            r#"{"kind":"paused","study":"a","by":"a"}"#,
        ];
        let filter = Filter { site: "a".parse().ok(), ..Filter::default() };
        assert_eq!(lines.map(|line| filter.keeps(line.as_bytes()).unwrap()), [true, true, true, false]);
    }

    #[test]
    fn filters_combine_and_find_a_site_in_lists() {
        let lines = [
            r#"{"kind":"refused","round":1,"site":"a","reason":"late"}"#,
            r#"{"kind":"refused","round":2,"site":null,"reason":"unknown_credential"}"#,
            r#"{"kind":"cohort_formed","round":2,"sites":3}"#,
            r#"{"kind":"saved","round":2,"sites":["b","a"]}"#,
            r#"{"kind":"saved","round":3,"sites":["aa"]}"#,
        ];
        let kept = |filter: Filter| lines.map(|line| u8::from(filter.keeps(line.as_bytes()).unwrap()));
        let site = || "a".parse().ok();
        assert_eq!(kept(Filter { site: site(), ..Filter::default() }), [1, 0, 0, 1, 0]);
        assert_eq!(kept(Filter { site: site(), round: Some(2), ..Filter::default() }), [0, 0, 0, 1, 0]);
        assert_eq!(kept(Filter { reason: Some("late".into()), ..Filter::default() }), [1, 0, 0, 0, 0]);
        assert_eq!(kept(Filter { kind: Some("saved".into()), ..Filter::default() }), [0, 0, 0, 1, 1]);
    }
}
