//! Writes the audit log out, as a node has it.

use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde::Deserialize;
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
    site: Option<Name>,
    /// A list of names in most kinds, and a count in some.
    #[serde(default)]
    sites: serde_json::Value,
    round: Option<u64>,
    reason: Option<String>,
}

impl Filter {
    fn keeps(&self, line: &[u8]) -> Result<bool> {
        if *self == Self::default() {
            return Ok(true);
        }
        let line: Fields =
            serde_json::from_slice(line).context("the node sent a damaged line; try another --replica")?;
        let listed =
            |site: &Name| line.sites.as_array().into_iter().flatten().any(|name| name == site.as_str());
        Ok(self.site.as_ref().is_none_or(|site| line.site == self.site || listed(site))
            && (self.round.is_none() || self.round == line.round)
            && (self.reason.is_none() || self.reason == line.reason)
            && (self.kind.is_none() || self.kind == line.kind))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
