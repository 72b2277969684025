use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::time::timeout;
use wardround_identity::Name;
use wardround_protocol::AuditQuery;
use wardround_protocol::client::Client;

use crate::session::Session;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: Session,
    /// Take the lines as they stand, without a closing checkpoint; this needs no majority
    #[arg(long)]
    unsigned: bool,
    #[command(flatten)]
    filter: Filter,
}

pub async fn run(Args { session, unsigned, filter }: Args) -> Result<()> {
    let mut out = BufWriter::new(io::stdout());
    let mut print = |line: &[u8]| if filter.keeps(line)? { Ok(out.write_all(line)?) } else { Ok(()) };
    let outcome = each_line(&session.client()?, unsigned, &mut print).await.and_then(|()| Ok(out.flush()?));
    match outcome {
        // A reader such as `head` has seen enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => Ok(()),
        outcome => outcome,
    }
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

const SILENCE: Duration = Duration::from_secs(10);
const MAX_LINE_BYTES: usize = 16 << 20;
const MAX_BREAKS_WITHOUT_A_LINE: u32 = 10;

/// All replicas hold the same lines, so a broken download goes on at any of them.
async fn each_line(
    client: &Client,
    unsigned: bool,
    visit: &mut impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let (mut from, mut breaks) = (0, 0);
    loop {
        let mut download = client.retry(SILENCE, |node| node.audit(AuditQuery { from, unsigned })).await?;
        let mut line = Vec::new();
        while let Ok(Ok(piece)) = timeout(SILENCE, download.next()).await {
            let Some(piece) = piece else {
                ensure!(line.is_empty(), "the log ends in the middle of line {from}; try another --replica");
                return Ok(());
            };
            for part in piece.split_inclusive(|byte| *byte == b'\n') {
                line.extend_from_slice(part);
                ensure!(line.len() <= MAX_LINE_BYTES, "line {from} has no end; try another --replica");
                if line.ends_with(b"\n") {
                    visit(&line)?;
                    line.clear();
                    (from, breaks) = (from + 1, 0);
                }
            }
        }
        breaks += 1;
        ensure!(
            breaks < MAX_BREAKS_WITHOUT_A_LINE,
            "the download keeps breaking at line {from}; try another --replica"
        );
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
